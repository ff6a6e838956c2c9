# `standby switch` stopped all partitions for 30 s while the active side had no managers

- **Found by** a tester (a model), as a regression of [the wait for the report of the seal](0.5.0-switchover-precedes-the-report-of-its-seal.md). Such a region could no longer be evacuated without a loss.
- **Cause:** the report never arrived. The agent cancelled the seal after 5 s, and sealed again.
- **Fix:** a server that has had no answer from a manager for the takeover delay reports no outdated map, so the switchover continues as it did before that wait.
- **Rejected:** a refusal of the switchover. It prevents a loss that needs the failure of all later replicas and a forced recovery, but leaves the operator only `promote`, which loses writes at once.
- **Oracle:** `standby-swarm` requires the map's entry unless the sealed primary has lost its managers. That is less strict than the first version, because the rule itself has changed. A reviewer (a model) had the exemption narrowed from any server to that one.
  A second one found that it still covered an isolated primary that had been replaced before the seal. It now requires that the primary has committed the seal.
- **Test:** `switchover_leaves_a_cluster_whose_managers_are_down`.
