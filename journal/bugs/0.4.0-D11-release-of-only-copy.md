# A repair or a removal destroyed the only copy

**Found by** a tester (a model), in three ways.

| How it showed | Cause |
|---|---|
| A server that started without its `log/` volume emptied `engine/`, with a superseded replica | The only guard was the file `log/superseded`, and its absence counted as proof |
| A damaged former member erased the last copy after a forced recovery | Recovery points name only the backups of the configuration |
| `admin remove` accepted a server with abandoned writes during a repair | An obsolete replica was reported only once it had been dropped |

**Fix.** The managers release a store only if they know that it holds nothing alone (`may_hold_only_copy`). Servers report obsolete replicas with the superseded ones.
A forced recovery makes that knowledge invalid for every store, until the store reports with the new map. That set needs feature version 2, as does the forced recovery itself.
The leader makes the check before it proposes the release. In the replicated command, it would make managers of 0.4.0 and 0.5.0 diverge.

**Rejected.** A recovery point for each former member: the managers forget those once a partition is complete, and a point for every store would enlarge every configuration.

**Tests.** In the simulator's `superseded.rs`: `damaged_store_with_a_superseded_replica_is_kept_without_its_marker`, `damaged_former_member_is_kept_after_a_forced_recovery` and
`obsolete_replica_prevents_the_removal_of_its_server_before_it_is_superseded`.

**Cost.** A damaged server that has not run since a forced recovery waits for an operator. Deleting `log/superseded` no longer discards the replicas; emptying the directory does.

**Not covered.** Managers that were rolled back or rebuilt do not know what a store held that has been damaged ever since, unless a recovery point or its marker shows it.
