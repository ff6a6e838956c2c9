# Two runs of `admin restore` overlap after a `FLUSHALL`

- **Found by** a tester (a model). The operator flushed the cluster after a stalled restore, as the manual says, and both runs exited 0 with 71,232 items instead of 40,000.
- **Cause:** the flush deletes the lock key, which the first run never read again.
- **Fix:** the run also holds a lease, and starts no write more than 2 s after a renewal. A new run waits longer than that before it checks that the cluster is empty.
- **Test:** `restore_stops_when_the_cluster_is_flushed`.
- **Cost:** 2.5 s per restore.
- **A regression of the first fix,** found by a second tester (a model): the lease had a TTL, so an outage of 13 s failed a restore that cannot be resumed. Here the lease only detects a flush.
  It now has no TTL, and the run waits 60 s for its check. Test: `restore_continues_after_an_outage_of_all_servers`.
