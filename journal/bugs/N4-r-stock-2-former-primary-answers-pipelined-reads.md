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
  `test_request_of_node_redis_survives_a_pause_of_its_primary` is expected to fail. The library destroys the connection when it reloads the map from another server.
  Rejected, without an implementation: listing failed servers with an empty range, because the library would then connect to dead ones and scan them. The fault tests keep their timeouts.

## Review of the changed tests

By another tester (a model).

- **`ioredis.mjs` was weaker.** No scan ran concurrently, or on connections with earlier commands. That scan is restored beside the new one. It starts again only after `Connection is closed.` from a server
  that has left the library's slot map. Under pauses, 41 connections closed in that way, and all 6,523 scans were complete.
- **`test_command_line_and_benchmark` holds.** It injects no fault, and its assertions are stricter. The cause is known: the tool exits at a primary that had no slots at its start.
  The timeouts would hide that, so `test_benchmark_survives_the_return_of_a_server` is expected to fail with the default ones, like `test_bigkeys_after_a_restart`.
- **`backup_names_the_primary_with_moved_once_...` holds.** Its assertions are unchanged, and `supports_ask` treats both names alike. The new simulator test covers the plain name.

## Review of the restored scan

By a fixer (a model) that did not write it. **It is as strict as the original,** apart from the documented close: the connections, the concurrency and the assertion are the same.
In five runs each, a missing key and a closed connection to a server with slots failed the program. A server that left the slot map caused one restart and a complete scan.
