# A former primary answered the reads of a redis-py pipeline, and redirected its writes

- **Found by** a tester (a model): with pauses of 50 to 250 ms, `test_replica_read_of_redis_py_sees_an_earlier_write_of_its_pipeline` failed in 3 of 40 runs. All reads missed the preceding writes.
- **Cause:** with a replica strategy, the library sends `READONLY` to primaries too. One that had become a backup then answered the reads.
- **Fix:** the client port ignores `READONLY` from the libraries that get no replicas.
- **Test:** `backup_redirects_the_reads_of_a_redis_py_pipeline_together_with_its_writes`. None of 139 runs with pauses then failed. `backup_names_the_primary_with_moved_once_...` now uses the name `redis-py(unordered)`.
- **Cost:** a program that connects such a library to a backup must use the replica port, or have `unordered` in its library name.

## Other failures of `tests/clients` under these pauses

- The first scan of the ioredis program failed in 2 of 106 starts, because the library closes its connection to a server without slots. It now uses its own connections, like the later scans, and failed in none of 281.
- `valkey-benchmark` exited at an unknown primary in 10 of 28 runs. That test has no fault, so its cluster now has no failovers, and it no longer accepts `UNCERTAIN`. None of 38 runs failed.
- **Open:** node-redis fails its requests in flight with `Disconnects client` when a paused server leaves the slot map. That failed 4 of 185 starts and 2 of 24 graceful stops, and none without pauses.
