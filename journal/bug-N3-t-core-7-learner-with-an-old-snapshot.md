# A learner with an old snapshot never becomes a log replica

- **Found by** a tester (a model), in 3 of 3 runs on real servers. The last backup died during a repair under writes, and the partition refused writes for 21 s, until the copy ended.
- **Cause:** the log replica started at the version of the snapshot in transit. The later entries exceeded its bound, so it never got level.
- **Fix:** if those entries exceed three quarters of the bound, the log starts at the primary's last checkpoint. The tester's first write then succeeds after 0.4 s.
- **Cost:** that copy starts again, so the partition has one full copy for longer.
- **Not checked:** a learner with a smaller `--memory` than its primary, which assumes its own bound.
- **Test:** `learner_with_an_old_snapshot_becomes_a_log_replica_when_the_last_backup_fails`.
