# One classifier, one backoff and one policy

**Problem.** The liveness logic of e7d3e26 had grown by one rule for each failing seed: 24 detectors, 6 backoffs and 81 durations.
Each rule decided for itself, so they interfered: the stall rule added urgent copies while the balancer swapped the same partitions.

**Design.** Since the fence rule (leases.md), no timeout affects safety, so detection can be one replaceable part. Each peer, the
manager and the disk get one of four ranks. Two pure functions turn ranks into a change. Ranks are only compared, so no rule needs an
exception for a partition that has nothing better. `timeout-swarm` draws every timeout from zero upward and checks safety alone.

**Method.** The plan was to remove the detectors one at a time. The fence changed what most of them meant, so they were replaced at
once, and the regression plans and scripts then showed which cases still mattered. The gain of each removal is therefore unknown.

| Failure after the replacement | Rule that changed |
|---|---|
| The second backup won a failover, because both used the timer of their shared peer | Each later backup waits two timeouts more |
| A lossy link to the manager restarted the takeover timer for ever (seed 5097) | The timer measures how long the cause has lasted |
| A backup with a lossy link deposed healthy primaries | It is a poor successor if the manager or most of its peers look late too |
| A penalty of 1 s for a flapping manager link made one failover take 1,039 ms | 0.5 s |
| Two members on a very slow link deposed each other every 2.4 s (`outage-swarm` 1572). One never backed off: its suspicion ended before the decision arrived | A failover counts toward the backoff if it was proposed |
| A blocked primary relied on a learner that it had never probed (the same seed) | A blocked primary watches all its followers |
| With an absence timeout near zero, a recovery with data loss ignored a running server (`timeout-swarm` 173) | That decision needs 1 s of silence, whatever the policy. It was the only timeout that affected data |

**Members that receive nothing.** The audit cut the inbound links of a primary and one backup, which still heard each other. They
evicted the third member, never learned of it, and the partition was down for the whole split (12 s, 4 of 4). The swarm could not see it: it
isolated single machines, and it judges recoverability by the current configuration, which the eviction had already ruined.

| Option | Verdict |
|---|---|
| The 0.5 s penalty of a poor successor for evictions too | It needs three late peers or a manager that is 120 ms late, and the eviction comes after 24 ms. It also only delays the race |
| The manager accepts only proposals that echo one of its recent timestamps | Heartbeats are 200 ms apart, so the echo can predate the split |
| Ask for a heartbeat as soon as a peer is not prompt, to hide the round trip | On noisy machines every server would send 40 heartbeats per second |
| **A removal waits for the answer to one more heartbeat, which is sent at once** | One round trip to the manager, without a sync. For a failover, the fence hides it |

The same rule covers a pair of backups that would replace a healthy primary, which the audit had not tried. The forced heartbeat exposed a
second flaw: a primary reported when it stopped being *blocked*, which is before it serves, so status said "not serving" for a second more.
It now reports when its availability differs from the reported one.

**A log replica and a lossy primary alternated** (seed 100068429, 10 of 300 latency seeds). The log replica took over, and a healthy store
with the data was level within milliseconds. But an admission waits for the fence, and a handover to the former primary does not, so each
answer of that primary won the race. A log replica now waits for a working learner unless its backup is healthy, and every handover picks the
healthiest backup: 0 of 300.

The same alternation had a second form (seed 13169): the only full member took 992 ms per write, and its log replica replaced it every 2 s, just before its first
commit. A stronger backoff would have needed four rounds. A log replica now relieves a primary that answers only if it has no recent failover of its own.

**Two members exchanged the role 152 times in 250 ms.** The backoff merged all failures within 250 ms into one, which suits a flapping peer but
made every one of those failovers the free first one. Failovers are now counted singly: at most 8 in the same script.

**Disks that stall together.** The preload of `peak-10x.json` on six servers with one device counted 11,870 to 33,000 partition evictions (e7d3e26: 133 to 1,073),
and none under the load that followed. 0.46% of its log writes took over 20 ms, on all servers at once, and the last to finish was evicted or handed over.
The timeouts of the network already followed the median link, but those of disks did not. They now follow the median peak, and a server reports the age of
its pending write, so that the first stall counts too. Later runs counted 500 to 950 evictions, and one had 339 failovers. They also had a new compaction and new
timeouts for peers, so the share of this change is unknown.

**Idle pairs.** Pairwise beacons grow with the number of peers, so an idle pair now exchanges nothing. The manager already gets a
heartbeat from every server, and names the silent ones in its replies. The failover of an idle primary takes 150 to 550 ms, or
starts as soon as a client tries a backup.

**Size.** The goal was a crate no larger than before. It had 7,562 lines, and had 8,575 after the change. Log replicas, their
stored form and the clock checks add more than the withdrawal protocol and the detectors had.

**Import cycles.** They came from files that held both a data type and the methods of the type that owns it. The state and the storage jobs of copies,
digests and checkpoints now lie below `protocol/`, and all methods of `Replicator` above it. `scripts/check_imports.py` checks files and directories.
Methods of `Primary` in different files still call each other, which needs no import.

**Slow and lossy primaries with one backup.** All figures are simulated.

| Case | Cause | Rule | Before, after |
|---|---|---|---|
| `only_copy_on_a_slow_link` | A backup replaced a slow primary only if there was another backup, since a slow link is slow in both directions. But the rank already compares the link with the manager's and with other servers | The exception is gone | 3 of 100 latency seeds, 0 |
| `only_copy_on_a_lossy_link` | We expected the same cause. The only backup was a full log replica, and reordering before the outage had probably raised the copy's retry interval, which never fell again | A retry for a gap halves it | That seed fails, passes |
| 60% loss on the primary | The timeout grows to 120 ms, and retransmissions every 10 ms hide the loss from the first backup | A peer that stalls in six of eight periods is slow | With it, 2 of 140 still kept the role for 11 s, and 68 were readmitted |
| The same | Only the sparse heartbeats show the loss | A server says that it keeps losing them. A peer whose own heartbeats arrive replaces it as the primary, and does not admit it | At most 1.8 s, and no readmission in 140 |

The first version of that report counted every failure of the manager link. By our estimate, two stalls of the leader of 250 ms would then have failed over a quarter of the partitions. Requiring four failures readmitted
9 of 100 lossy servers. Only a *loss* now counts: an answer whose round trip is much shorter than the wait before it. With two losses required, 100 seeds took at most 3.7 s, and one was readmitted.
With one loss, 40 seeds of the script passed, but only because the first election counted as a loss. It no longer does, and the readmission stays a known issue.

The rule for stalls stays, because TCP turns loss into stalls, and because it covers a network that pauses. Counting rejected entries as stalls was not built: 2% loss everywhere would make every primary slow.

## The rules at a79fa6c6

**Measure.** A server keeps one latency window for each peer, for the manager and for its disk. A primary is *active* toward its followers while its requests are at most 100 ms apart, and
for up to 2 s afterwards. An active pair probes after a silence of 4 ms if it is busy and has had no stall, and otherwise of 16 to 20 ms. These times run on a clock that stops
while the process is frozen or starved, so a server does not blame its peers for its own pause.

**Classify.** Each resource has one of four ranks.

| Rank | A peer | The own disk, which makes its server *unfit* |
|---|---|---|
| Unreachable | Leaves a probe unanswered for the timeout, or has restarted | A log write takes twice the largest timeout, or the backups have had an entry for 1.5 timeouts |
| Slow | Is unfit, or alone lacks an entry for 1.25 timeouts, or its connection was reset, or its shortest round trip exceeds 120 ms and four times the median, or it stalls for 1.5 common timeouts plus eight round trips in six of eight periods of 250 ms while neither server is saturated | Its fastest recent write exceeds 15 ms and four times the median of its peers. A full or failed disk, and a shutdown, count too |
| Flapping | Works again after its third recent failure, for 1 to 16 s, or keeps losing heartbeats while this server does not | |
| Healthy | Otherwise | Otherwise |

The median of the round trips is taken with and without the manager, and the lower one counts. A backup whose primary exceeds 120 ms also measures the other backups.

A log write is never late within twice the median peak of all disks, because disks that share a device stall together. A server is also unfit while one
load of a key, also within a long request, has run for 3 s, or while its checkpoint writes nothing after writes have waited 5 s for it, unless the engines of all its peers are behind too. So is a server that lacks CPU time.

The timeout is 24 ms on a quiet network. Probe intervals grow with it, and so does an optional lease, up to 600 ms. It follows the *tail* of a link:
the round trip that it has reached in three of the last 32 periods of 250 ms. A single stall therefore lengthens no failover.

| It grows to | When |
|---|---|
| Three times the median tail plus ten of the shortest round trips, at most 40 ms | The machines or the network stall often |
| Twice the median tail, at most 480 ms | The network is slow |
| 1.5 times the peer's tail, or its second longest stall of the last 16 s, at most 120 ms | That peer is often late. An answer after more than 120 ms and four timeouts ends an outage, and does not count |
| 48 ms, or 1.5 times the peer's peak latency up to 240 ms | The peer, or this server, has a backlog of requests half of the time |
| Twice the longest stall that two peers have had, which decays in 2 minutes, at most 240 ms | The frames of the pair are over 12 ms apart |
| 240 ms more | The pair has never exchanged a frame |

**Decide.** Two pure functions in `health/policy.rs` choose the change. Health only ranks the choices, so a partition that has
nothing better keeps a slow member.

| Who | Condition | Change |
|---|---|---|
| Primary | A backup is slow or unreachable, and a better one has just answered | Eviction |
| Primary | A level learner is healthy, or is better than every backup | Admission |
| Primary | It is unfit, and a full backup works | Handover. With one backup, it first waits 1 s for its disk |
| Primary | No backup works for 250 ms | A log replica |
| Backup | The primary is unreachable | Failover, at once. Each later backup waits two timeouts more |
| Backup | The primary is unfit, or slow, or keeps losing heartbeats, or needs a manager and reaches none, for 1 s | Failover |

A server proposes to remove a member, or to replace its primary, only after a manager has answered a further heartbeat. One that receives
nothing would otherwise remove the members that work.

For the same reason, a backup probes another server once its primary is late. If no server answers within one more timeout, its failover keeps all members, and
it starts no second one within 4 to 24 s. A new primary removes no silent member before a follower has acknowledged it.

A backup waits 0.5 s more if it is unfit, a log replica, or the likely cause: most of its peers, or the manager, are late too. From its
second recent failover of a partition, it waits 0.1 to 1.5 s more.

An idle pair exchanges nothing. A server checks a peer once for each hint:

| Hint | Failover of an idle primary |
|---|---|
| A client's request at a backup. The native client and the proxy send one when a primary is silent for 10 ms | Under 50 ms |
| Another peer has found it unreachable. One backup keeps watching a server for 2 s after a request of a stock client | One timeout later |
| The manager names it as silent for 300 ms, unfit, or cut off from its backups | 150 to 550 ms |

A server that has reached no manager for 1 s probes its idle primaries once per second. If it needs a change, it sends its proposals through a server that reaches one.
