# The replica test waited for a read that redis-py never sent

- **Found by** a fixer (a model): with pauses of 50 to 250 ms, `test_reads_from_replicas_through_a_failover` saw no read of redis-py at a backup in 3 of 7 runs. It never failed without pauses.
- **Cause:** the test. After `MOVED`, the library keeps only the new primary for that slot until it reloads the slot map, and successful reads cause no reload.
  Of 22 instrumented runs, 10 had no such read for 5 s. Each had only the primary for the slot, and read at a backup after a reload.
- **Fix:** the redis-py program reloads its map before the test counts the reads. The failover, the key and the assertion are unchanged.
- **Test:** none of 20 runs with pauses failed.
- **Cost:** the test no longer requires redis-py to return to the replicas by itself.
- **Failed attempt:** waiting for the balancer did not reproduce the failure in 9 runs.

## Review

By a model that did not write the change. **The old test was wrong:** it depended on when the library reloads its slot map. The new one still requires that the map lists replicas after a failover, and that a backup answers.
It no longer checks that redis-py returns to the replicas by itself.
