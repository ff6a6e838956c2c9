# L17, for managers: damaged last batches lost a committed change of the map

**Found by** the project's own records, and first reproduced by the test below.

**Symptom.** A bare majority of the managers committed an epoch and stopped. With one bit flipped in the last batch of each, the group restarted at the previous epoch.

**Cause.** Replay drops an invalid last batch as a torn write. The empty batch that proves the sync of its predecessor followed only 100 ms after the acknowledgement.

**Fix.** A manager writes the next batch at once, and counts or acknowledges a record only when that one is synced. The last batch therefore holds no promise, and a torn write needs no operator.
Damage to an earlier batch is detected, and the rules for damaged logs apply. A disk that loses both batches without a trace is an old disk.

**Test.** `damaged_last_batches_of_a_majority_lose_no_committed_change`, which failed without the fix.

**Cost.** Each vote and each change of the map, and so each failover, takes one more sync. The leader's timeout of 3 s now covers up to three syncs instead of two,
so the slowest usable manager disk has 1 s per sync instead of 1.5 s (calculated; the tests cover 700 ms). No format changes.

**Rejected.** The partitions' rule, to wait for the remaining member. Raft commits on a majority, so the remaining managers may lack the entry too.

**A changed test.** The new syncs shifted the simulator's random draws, and `idle_servers_exchange_no_frame_until_the_next_request` met a latency outlier of the network. Its limit failed for
2 of 600 seeds without the fix and for 6 with it. Without outliers, both versions give the same distribution, all under 2 ms. The test now runs without them, with the same limit and seeds.
