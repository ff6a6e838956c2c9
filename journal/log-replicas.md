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
