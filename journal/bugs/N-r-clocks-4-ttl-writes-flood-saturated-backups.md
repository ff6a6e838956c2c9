# Writes with a TTL flooded saturated backups with probes

After the fix of L15, `overload_causes_no_reconfiguration_and_no_long_turn` failed with a read gap of 47 ms against a limit of 42, and the TTLs were removed from its workload.
The explanation was that a read waits behind a write with a TTL. A reviewer, a model, found that wrong: native calls have no order. The turns really were longer.

A write that waited for its round trip was retried at every renewal by any peer, because its lease already covered it. Each retry probed the follower that had not answered,
which is the saturated one. Now the write is woken only once all followers have answered, a probe that was sent after its arrival is not repeated, and a saturated peer
gets one such probe at a time. The condition for executing the write is unchanged.

Simulated `overload --size small` with a lease of 40 ms:

| Version | Seeds | Longest read gap, ms | Seeds with a failover | Peak, ops/s |
|---|---|---|---|---|
| Before, without TTLs | 2, 4, 5 | 25 to 36 | 0 | 42,653 |
| Before | 1 to 5 | 30 to 66 | 3 | 27,297 to 34,122 |
| Only without repeated probes | 1, 2, 4, 5 | 34 to 53 | 1 | 34,122 |
| All three changes | 1 to 6 | 25 to 39 | 0 | 34,122 to 42,653 |

The test has its original workload again. Its seed had begun to pass before the fix, through unrelated changes of the schedule, so
`probe_covers_earlier_arrivals_and_a_saturated_peer_gets_one_at_a_time` checks the rule itself. Cost: with a saturated backup, the wait can take two round trips.
