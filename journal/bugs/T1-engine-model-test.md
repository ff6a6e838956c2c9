# No random test reached the engine's own rules

- **Found by** testers (models), whose finds in the engine all lay below the simulator.
- **Test:** `random_steps_match_the_model` drives RocksDB with at most 50 keys and shards of a few values. It runs each compaction itself, in three phases between other steps, and replaces
  `fsync` and `fdatasync` to fail them with `EIO` or `ENOSPC`. It does not simulate a power loss.
- **Strength:** with [the duplicate boundary](L1-duplicate-shard-boundary.md) restored, the first version failed in 2 of 200 seeds. Varying the shard size at restarts did not help.
  With steps that rebalance the shards at a random size, 12 of the 32 seeds of CI fail.

## Its finds

**A compaction dropped a value that a snapshot still read.** A table that overlapped nothing got the sequence number 0, and RocksDB takes a snapshot at 0 for none. Reading showed a second effect:
a snapshot that is opened during an ingestion later sees its tables of number 0. Neither was shown on a server. Ingestions now hold a snapshot, which forces a new number.
The tests are `a_snapshot_of_the_first_write_survives_a_compaction` and `a_snapshot_that_is_opened_during_a_write_never_changes`; both failed before.

**A store did not reopen** after two failed syncs; see [the manifest](L5-failed-manifest-sync.md).

**Closing the database hung** in 3 of 2,240 seeds, in RocksDB's wait for background work, with no thread working. By reading, its automatic recovery from `ENOSPC` had raced with the engine's own, and stayed
marked as running. That recovery is now off. The race depends on timing, so it has no test of its own.
