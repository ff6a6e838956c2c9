# Five Python tests assumed that only their own fault changes a configuration

- **Found by** a fixer (a model), which read the tests and forced each interleaving.
- **Cause:** the tests were wrong. A short pause or a slow disk can cause a failover, an eviction or a handover at any time.
- **Cost:** `tests/monitoring` takes about 5 s longer.

| Test | Symptom | Fix |
|---|---|---|
| `test_pause_and_failover_are_logged_measured_and_explained` | After an earlier failover, it ended its freeze at once, and found no pause | It waits for a primary on the server, freezes that for at least 1 s, and requires the failover of those primaries and a further measurement |
| `test_repairs_after_the_loss_of_two_servers_stay_within_the_limit` | After an eviction, it could kill the only two members of a partition, and timed out | It waits for a healthy cluster before the kills |
| `test_requests_at_the_limits_move_no_primary` | A handover was not counted as a lost role, so the known issue showed with an unexpected message | It counts handovers |
| `test_long_reads_do_not_wait_for_write_capacity` | After a failover, it sent its writes to a former primary, and timed out | Its cluster has eviction timeouts of 5 s |
| `test_loss_of_three_servers_and_then_the_managers_is_reported` | It timed out if the survivor had been evicted, or became a learner between two kills | Its cluster has eviction timeouts of 5 s. It kills the servers together, and expects one single copy per membership of the survivor |

Each test failed with its forced interleaving before the fix, and no longer does.

## Review

By a model that did not write the change. **The old tests were wrong.**

- The test of the pause is stricter. The two known failures have the same limits and workloads.
- The test of long reads failed in 2 of 2 runs when those reads waited for write capacity.
- The test of three lost servers had dropped its check of the metric `replicas`. It now compares that with the memberships before the kills. It no longer runs with the default eviction timeouts.
