# L17, for managers: damaged last batches lost a committed change of the map

**Found by** the project's own records, and first reproduced by the test below.

**Symptom.** A bare majority of the managers committed an epoch and stopped. With one bit flipped in the last batch of each, the group restarted at the previous epoch.

**Cause.** Replay drops an invalid last batch as a torn write. The empty batch that proves the sync of its predecessor followed only 100 ms after the acknowledgement.

**Fix.** A manager writes the next batch at once, and counts or acknowledges a record only when that one is synced. The last batch therefore holds no promise, and a torn write needs no operator.
Damage to an earlier batch is detected, and the rules for damaged logs apply. A disk that loses both batches without a trace is an old disk.

**Test.** `damaged_last_batches_of_a_majority_lose_no_committed_change`, which failed without the fix.

**Cost.** Each vote and each change of the map, and so each failover, takes one more sync. A manager is `stalled` from about 0.5 s per sync instead of 1 s.
[The leader's disk timeout](N4-r-rebuild-1-slow-manager-disks.md) grew from 3 to 4.5 s. No format changes.

**Rejected.** The partitions' rule, to wait for the remaining member. Raft commits on a majority, so the remaining managers may lack the entry too.

**A changed test.** The new syncs shifted the simulator's random draws, and `idle_servers_exchange_no_frame_until_the_next_request` met a latency outlier of the network. Its limit failed for
2 of 600 seeds without the fix and for 6 with it. Without outliers, both versions give the same distribution, all under 2 ms. The author therefore disabled them.

**Review** by another model. The original limit was wrong: in each of the 6 failing seeds, outliers add at least 1.8 ms, and without that excess no read of the 600 takes over 1.7 ms.
But the replacement was less strict. Its other assertions also lost the outliers, and a `calibration` also disables the random order of inputs and the warm page caches.
The test again has its original hardware and seeds, and its limit grows only by the excess that outliers inject during the read. That includes unrelated frames, so
`idle_servers_answer_a_read_within_3_ms_without_latency_outliers` keeps the fixed limit.

On real processes, with 5 trials each, a dead primary cost 39 to 58 ms (before: 33 to 53), and 202 to 255 ms with a dead manager leader (before: 221 to 246).
A rolling upgrade of the managers from 0.2.0, with a leader and a server killed at each step, lost no write.

**Review of the replaced test** by a third model: accepted. The original was wrong: at 0822573, its limit fails for seeds 201 and 487 of 600, each with over 2 ms of injected outliers.
Now seed 2 takes 3.95 ms with 2.42 ms of outliers. Less the outliers, the slowest of 600 reads took 1.75 ms then and takes 1.70 ms now, so the read is no slower.
Seeds, hardware and the other assertions are the original ones, and `< 3 ms` equals the former `<= 2` in whole milliseconds.
The first test alone is looser for a read with an outlier (seeds 1 and 2), so it is as strict only together with the second.
