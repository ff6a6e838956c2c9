# One disk stall of 300 ms disconnects the subscribers of the whole cluster

- **Found by** a model tester, as a regression of [another fix](0.5.0-planned-change-drops-messages-silently.md).
- **Cause:** each handover that a primary proposed counted as planned, also that of an unfit one. Its disk commits nothing, so it has unreleased messages.
- **Fix:** `is_change_planned` requires a role swap, a draining store or a stopping server. Any other handover is a failover, which subscriptions outlast.
- **Why the swarm missed it** (found by a reviewer): it allowed one eviction per announcement that the server itself counted.
  `check_hub_evictions` now uses only the injected stops and the managers' map. It runs every 5 ms, so a later role swap does not excuse an eviction.
  Each tenure of a primary permits one eviction if a swap or a drain was requested during it, and two after a stop. An unused permission does not expire, because faults can delay the announcement.
- **Test:** `subscription_outlasts_the_handover_of_a_primary_with_a_stalled_or_slow_disk`.
- **Cost:** as before that fix, such a failover can lose messages without notice.

A reviewer (a model) found the oracle `check_hub_evictions` sound, but weaker than its predecessor, which permitted no eviction. Its permissions are pooled over all partitions and never expire, so an early stop can hide a later wrong eviction. It has no planted bug.
