# After one restart, new clients failed `DBSIZE`, `KEYS` and the flushes for ever

- **Found by** the author of K22's fix, and confirmed by its reviewer (models). 605 s after a restart, new GLIDE, redis-rs, ioredis and node-redis clients failed both `DBSIZE` and `KEYS`, and a scan returned 1,400 keys for 1,000.
- **Cause:** a connection with a library name was assumed to have a slot map of any age.
- **Fix:** the map is assumed to be at most 10 minutes older than its connection, as for clients without a name. A connection that started before that limit keeps its one warning and its complete scans.
  In the same run, all new clients then counted 1,000 keys, and the scan had no duplicates.
  The unreleased format 2 of `recent-primaries` is removed. Such a file is read as all partitions, which is safe.
- **Test:** `errors_and_duplicates_end_for_connections_...`. `new_connection_of_a_library_gets_all_keys_...` now waits 580 s instead of 601 s.
- **Cost, open:** a client that reloads no map for 10 minutes and then reconnects can miss a partition (`known_issue_count_on_a_new_connection_...`). Idle redis-py, node-redis and redis-rs clients counted 745 of 1,000 keys. A redirect or a periodic reload prevents that.
- **Rejected:** there is no exact rule, because a new client and one that has reconnected send the same bytes. Exempting hosts that have requested the map does not end the errors, because a library need not ask every server.
  Counting the 10 minutes from the close of the last older connection would fail new clients at each deployment of an application, long after the restart.

## Review

By a third model, from reading.

- `new_connection_of_a_library_gets_all_keys_...` is **weaker**, because the guarantee is. Its assertions are unchanged, but it no longer requires an error after 10 minutes. The old test was not wrong:
  this fix reopens K22, a silent wrong answer, for named libraries. The README lists that. Its expected failure uses a client without a name, which now takes the same code path.
- `ValkeyToolTest.test_command_line_and_benchmark` is as strict without a failover, and runs with the default timeouts. After one, it accepts only `UNCERTAIN`, and still requires 0 keys after the flush.
  `test_bigkeys_after_a_restart` checks only the exit code, so any failure of `--bigkeys` satisfies that expected failure.
