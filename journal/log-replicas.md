# Log replicas

**Problem.** A write needs two members. After the loss of two, the partition waited for a whole copy: 8.7 s for 0.5 GB on one
machine, and 22 to 69 s on seven (measured at e7d3e26). Faster copies (copy-pipeline.md) only change the slope.

| Option | Why not, or why |
|---|---|
| Serve from one member | Acknowledges writes that have one copy |
| Four or five replicas | A third more hardware, and the same problem one failure later |
| **A member that has only the log** (chosen) | New writes get their second copy after one round trip to the managers, whatever the size |

## Decisions

**The log starts at the primary's applied version, not at its commit point.** A snapshot has the applied version. A log that starts
there attaches to any snapshot that is opened later, with no gap to fill. The cost is up to one checkpoint of entries to send first.

**If the primary fails, the log replica takes over without serving.** The first design let a former member supply it with a snapshot.
That needs a copy in the reverse direction, from a store that is not a primary, and takes as long as the copy that we wanted to avoid.
As a primary, the log replica uses only existing rules: it replicates its log to a store whose own log reaches it, admits it and hands over.

**Any learner can become one.** The first design allowed only empty stores. In a cluster of three servers the only candidates often
hold an outdated copy, and erasing it would destroy what a recovery with data loss needs. The engine keeps it until the snapshot arrives.

**The log stays in memory too,** like every unapplied entry, so no read path was added. It is bounded at two checkpoints.

## What the swarm found

| Seed | Failure | Rule that changed |
|---|---|---|
| 4045 | Two log replicas counted as working members, so `admin recover` saw nothing to recover | Only a member that can serve counts |
| 5301, 7399, 7690 | A primary with a stalled disk was never relieved by its log replica | It takes over like any backup, 0.5 s later |
| 7033 | The store with the earlier data was no target, so the log replica never contacted it | Holders stay targets while a log replica exists |
| 3781, 3895 | The only verified member had a lossy link, and never admitted two restarted ones | The managers recover from two logs after 2 s |
| 21640 | A primary accused a dead incarnation for ever, which kept its restarted store from becoming a target | Only current incarnations are accused |
| 2981 | The link between the log replica and the only full copy was cut | None. The oracle was wrong to expect service: a relay through a third server is not built, and e7d3e26 needs an operator in the same state |
| 512916 | A recovery appointed a restarted member that had become a log replica as a learner. The managers took it for a full copy, and refused `admin recover` | A primary corrects its own entry in either direction |
| 513143 | Of two log replicas, only the backup could reach the full copy | They take turns as the primary every 2 s, or after 250 ms if the other one's log starts earlier |
| `overload` | Slow backups that still committed caused 51 needless copies | A partition is blocked only if its commit version stands still |

Seed numbers refer to the generator at the time. The plans that matter are in `crates/rushkv-sim/tests/regressions`.

## Gain

Simulated, 12 servers: the loss of two members costs 378 ms, of which 250 ms is the wait for a backup to return.
Real measurements are in outage-measurements.md.

## A full log replica stopped all writes

With writes of 1 MiB and the least memory, the bound of 7.5 MiB was reached at once, and the partition held all writes for 11.7 s while its copy was stalled.
The audit had first been changed to pause its large writes, which an independent review rejected: nothing bounds that hold.

| Option | Verdict |
|---|---|
| Keep the tail on disk only | It raises the bound but does not remove it. The snapshot's last step and a takeover would both have to read it back in jobs, with a new stored form. Not built |
| Pace all writes | A large write then holds the short ones behind it for its whole share of the time |
| **From half of the bound, long writes wait, and short ones are paced to a twentieth of the free space per second** | Short writes slow down exponentially and do not stop. Long writes can still wait for the whole copy |

Simulated, with the copy withheld for 15 s, back-to-back writes of 2 kB each took under 200 ms.

## The rules at a79fa6c6

A partition that has had no working backup for 250 ms asks the manager for another target, and makes it a *log replica*: a member that
has the log from the primary's last checkpoint on, but not the data before it. It is admitted as soon as it is level, and then counts
for commits and leases. An urgent copy follows and turns it into a backup, which keeps the later entries.

| | |
|---|---|
| Durability | It is a second copy of new writes only. The partition has **one full copy**, as `admin status` says. If that is lost, the new writes can still be exported |
| Its log | Stays in memory and on disk until the snapshot arrives. The log replicas of a server share a bound of two checkpoints (about 90 MiB with `--memory 1GiB`, and at most 256 MiB); each may always reach half of an equal share. From half of the bound, short writes get a twentieth of the partition's free space per second. A request of 256 KiB or more starts if it needs at most a quarter of that space, and delays the next by up to 7 s. Other long writes wait for the snapshot |
| A copy is in progress | The log starts at its snapshot. If the later entries exceed three quarters of that bound, the copy starts again |
| Its log is full before it is level, as with a smaller `--memory` | The log and the copy start again at a later checkpoint, which the primary writes if necessary |
| Former members | Keep their data, and stay targets. A draining one becomes a target again while a log replica is the primary, or no full member works. So does any other server whose copy reaches the log of that primary |
| The primary fails first | After 0.5 s the log replica takes over, with a fence, but serves nothing. It sends its entries to a former member or to the restarted primary, admits that store and hands over to it. It prefers that store to a former primary that is flapping. Without such a store, it hands over to a log replica whose log starts earlier |
| It reaches no store that has the earlier data | After 250 ms it also sends its frames through a third server. Another log replica, if any, takes over within 2 s. The partition stays down until one does. `admin recover --accept-data-loss` uses the latest full copy, however old, including the outdated one of a log replica. The log then stays as a superseded replica |
| It restarts, and the primary stays away | One log needs the operator. `admin recover --accept-data-loss` joins it to a full copy that reaches it, and then loses nothing unless its disk is old |

A store with an outdated copy can become a log replica too. It first writes its committed entries to its engine, which keeps that copy until the snapshot replaces it.

### Learners

A learner catches up from the primary's log in memory, after a copy if that log no longer reaches it. A server keeps 61 MiB of
applied entries for absent replicas with `--memory 1GiB`. It keeps up to four times as much for learners that have confirmed a chunk or an entry
within 10 s, at the expense of its object cache.

| Their entries exceed | Effect |
|---|---|
| 61 MiB | Their copies run like urgent ones |
| 122 MiB | Their partitions slow their writes until the learner has caught up. The rate would use the remaining memory in 10 s plus the time since then: 12 MiB/s at first, and 250 KiB/s after a minute. It is at least 4 KiB/s. Seven size classes of requests share it equally, and each passes one write per 2 s. A write waits only for its own class |
| 244 MiB | The entries are freed, and the copy starts again. Only writes at that minimum rate can cause this |

Under steady writes, a learner always lacks the latest entries. Once it syncs them within 240 ms, commits wait for it, for at most twice its lag plus 10 ms.
It then has every committed entry, and is admitted. After a failed attempt, the primary waits ten times as long.

### Flow control

A primary holds the writes of a partition while one of these limits is reached. The sizes are those of `--memory 1GiB`.

| Limit | Size | Partitions that wait |
|---|---|---|
| Uncommitted entries of one partition | 8 MiB, or 16,384 entries | That one |
| Entries that the backups of all local primaries have not synced | Half a checkpoint, 23 MiB | Only those with a backup that lacks more than an equal share |
| Entries that the engine of a member has not stored | Three checkpoints | Those of that member, even if it is slow |

## The repair time in release 0.2.0

A partition with one member serves again within a second, through a log replica. It has one full copy until its
urgent copy has ended. That copy has the priority of foreground work, and costs about 6.5 CPU-seconds per GB: 2 to scan, 2.6 to
build tables, and up to 2 in the two event loops. Writes slow down once the log replica is half full.

Measured with partitions of 1.5 GB. The first row is `benchmarks/outages.py two-members-kill --servers 6 --server-cpus 0-3 --load-cpus 0-3 --rate 40000`.

| Cluster | Longest request | Second full copy after | Release 0.1.1: longest request |
|---|---|---|---|
| Six servers and the load generator on four cores, three trials | 0.41 to 0.69 s | Not measured | 6.4 to 8.5 s |
| Seven separate machines; two or three such partitions at once, two trials | 0.33 and 0.67 s | 31 to 65 s, with a link of 400 Mbit/s in the slowest case | |
