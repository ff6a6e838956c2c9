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
