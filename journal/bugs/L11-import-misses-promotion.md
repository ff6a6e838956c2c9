# L11: a live import exited with 0 without the writes of a promoted replica

**Found by** a tester (a model); the unreachable case was already in `import.md`.

**Cause.** The check looked for evidence of a promotion, `master_replid2`, which a restart or the release of the backlog clears. An unreachable replica only caused a warning.

**Fix** (`import/replicas.rs`). Each replica must now prove the opposite: `role:slave` with the primary's `master_replid`. Replicas of replicas are asked too. A replica that proves
nothing fails the cut-over, after the verification, so that an operator who knows its state need not import again. The same check runs before the load, where it warns.
`--ignore-unreachable-replicas` accepts the risk. A check at every topology poll would only fail earlier: the final one decides in every case, and a frozen replica would hold the poll.

**Tests.** `fails_if_a_promoted_replica_has_forgotten_its_former_primary`, and `unreachable_replica_fails_the_cut_over_unless_it_is_ignored`. The second replaces
`only_warns_of_an_unreachable_replica`, which required the bug, and keeps its assertions for the option.

**Cost.** An import whose machine cannot reach the source's replicas now exits with 1 unless it passes the option. A replica that was promoted before the import started is unknown to it.
