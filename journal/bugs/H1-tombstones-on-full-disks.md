# Deleting sets on full disks stopped the cluster for good

- **Found by** a tester (a model), who followed the advice of `admin status`.
- **Cause:** a member is part of its engine key, so the tombstones of a set are as large as the set. No checkpoint fitted, including that of a restart.
- **Fix:** a checkpoint has 8 MiB for such tombstones, and uses range deletions beyond. The budget is 0 on a full disk, after `NoSpace` and in recovery. Replicas may choose differently, with equal contents.
- **Test:** `tombstones_beyond_their_budget_become_range_deletions`.
- **Cost:** a load of a key within such a range uses RocksDB's iterator until the next compaction.
