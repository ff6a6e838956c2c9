# Two runs of `admin restore` overlap after a `FLUSHALL`

- **Found by** a tester (a model). The operator flushed the cluster after a stalled restore, as the manual says, and both runs exited 0 with 71,232 items instead of 40,000.
- **Cause:** the flush deletes the lock key, which the first run never read again.
- **Fix:** the run also holds a lease, and starts no write more than 2 s after a renewal. A new run waits longer than that before it checks that the cluster is empty.
- **Test:** `restore_stops_when_the_cluster_is_flushed`.
- **Cost:** 2.5 s per restore.
