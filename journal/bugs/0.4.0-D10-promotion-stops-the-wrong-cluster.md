# A promotion stops the wrong cluster, or none

- **Found by** testers (models), with the symptoms below.

| Symptom | Cause | Fix |
|---|---|---|
| The cluster that was promoted last was stopped | `promote` wrote nothing to an active side | It always raises the generation |
| The former cluster kept serving once there was a new standby | The attachment replaced the record that named it | The server keeps former records. They can only stop the other side |
| `lost` failed after an interrupted switchover | The supersession overwrote the cursor of the activation | The server keeps that cursor |
| `lost` failed after a forced recovery | Every older cursor counted as diverged | It accepts an entry that the log still has, and continues after a gap |
| A reviewer of these fixes: `lost` printed flushes and copied writes after a second failover | The active side kept the position of a promotion that preceded the last attachment | It starts at the superseded side's activation if that is later, and ended its time as a standby. The later of the two alone would skip writes after a cancelled seal |
| `status` passed for a stranded copy | Only `replicate` read the log | `status` and `attach` check the cursor with an empty read |
| `status` advised deleting the only copy of lost writes | The advice ignored the kind of gap | Other advice, and the replacement needs `--accept-data-loss` |
| A seeding partition could never be promoted | No step led out of it | `promote --discard-seeding`. The tester's script was adapted to pass it, because `--partitions` alone must not delete keys |

- **Format:** the history is an extension after the stored record and the reply. Release 0.4.0 ignores it, and drops it at its next write, so no finalization is needed. New variants of the record were
  rejected, because they would need one.
- **Wrong guess:** turning a repeated promotion into `Activation::Promotion` would have superseded a sealed side that could follow without a copy.
- **Tests:** `rushkv-standby/src/tests.rs`, `tests/upgrade/test_standby.py`.
- **Open:** an [isolated former cluster](../isolated-former-cluster.md) keeps serving.
