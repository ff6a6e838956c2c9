# A learner with an old snapshot never becomes a log replica

- **Found by** a tester (a model), in 3 of 3 runs on real servers. The last backup died during a repair under writes, and the partition refused writes for 21 s, until the copy ended.
- **Cause:** the log replica started at the version of the snapshot in transit. The later entries exceeded its bound, so it never got level.
- **Fix:** if those entries exceed three quarters of the bound, the log starts at the primary's last checkpoint. The tester's first write then succeeds after 0.4 s.
- **Cost:** that copy starts again, so the partition has one full copy for longer.
- **Test:** `learner_with_an_old_snapshot_becomes_a_log_replica_when_the_last_backup_fails`.

## A learner with less memory

- **Found by** the same tester. A reviewer (a model) repeated it after the first fix: with 2 GiB on the primary and 256 MiB on the only spare server, writes stopped for 17 s.
- **Cause:** the entries after the primary's last checkpoint alone exceeded the learner's bound.
- **Fix:** if the learner of a blocked partition reports a full log, the primary writes a checkpoint, and starts that log again after it. The first write succeeds after
  1.3 to 1.8 s in three runs, and after 1.5 s with equal memory.
- **Cost:** one early checkpoint, and the copy starts again.
- **Not checked:** a learner that gets level with almost no free space. It is admitted, and limits writes like any full log replica.
- **Tests:** `server_with_less_memory_than_the_unapplied_log_becomes_a_log_replica`, `power_loss_while_a_full_log_starts_again_loses_no_write`.
