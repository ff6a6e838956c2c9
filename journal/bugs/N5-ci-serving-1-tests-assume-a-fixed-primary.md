# Tests that assume a fixed primary failed on a busy disk

**Found by** a model that ran the tests of the proxy, the server and the native client in loops with 32 threads, beside other loops on the same disk.

**Symptom.** Five failures in eight runs of those executables. Three tests got `MOVED`, one never saw its script start, and one got the item of a pop for a frozen server. In those last two, the logs show an unfit server; the change of primary is inferred.

**Cause.** These tests look up the primary once and follow no redirect, or expect a reply that a new primary may not give. No promise says that a primary stays. It changes for two reasons that a test does not control:

- Syncs above 15 ms on a shared disk make a server unfit, and it hands over. Eviction timeouts of 60 s, which four of the five tests had, do not prevent that.
- A pause of 220 ms causes a failover. `users_get_only_their_role_and_their_keys` had the default timeout of 24 ms.

**Fix.** The setup was wrong. Tests that need no failover use `TestCluster::start_without_failover`: data in tmpfs, eviction timeouts of 60 s and a paused balancer.
The server's tests that inject a fault, the restricted scans and three proxy tests that each write 700 MB have their data in tmpfs and keep their timeouts. No assertion has changed.

**Cost.** These tests no longer write to a disk. `tests/faults.rs`, and the proxy's and native client's tests of writes across failovers and restarts, still do.
With less than 8 GiB free in `/dev/shm`, the data stays on the disk, and the first cause remains.

## Review

By a model that did not write the change. **The old setup was wrong, and the assertions are as strict.** With their fixes reverted, `script_that_has_waited_for_memory_gets_a_new_hold_timeout` and `unsent_slot_maps_do_not_fill_the_client_buffers` each failed in 2 of 2 runs.
No test in tmpfs checks a sync. Their disk faults are injected, so they do not depend on the file system.

Two implicit checks are lost:

- The tests without failover no longer fail if a request blocks the event loop for 220 ms. For the largest requests, that is a known issue, which `test_requests_at_the_limits_move_no_primary` shows.
- The server's fault tests no longer run with the latency of a disk, so fewer writes are uncommitted at the fault.
