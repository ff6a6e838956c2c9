# Commands for all servers missed a partition after a reconnect

- **Found by** an audit and by testers (models). With a slot map from the downtime of a server and new connections, `DBSIZE` of redis-py, node-redis and GLIDE returned 750 of 1,000 keys.
- **Cause:** a new connection was assumed to have a new map, except for 10 minutes after the first entry of a server. A restart forgot all entries. Only redis-py reloaded its map after the warning.
- **Fix:** a library's connection that has not requested the map may have any earlier one. `SCAN` covers what that map would miss, from a second bitmap in `recent-primaries` (format 2). The other commands get an error
  that no library repeats on one server. node-redis and redis-rs first get a `MOVED` to the same server, which reloads their map. GLIDE still counted 758 after one error, so it is refused until its periodic reload.
- **Tests:** `new_connection_of_a_library_gets_all_keys_or_an_error_...`, `count_with_an_outdated_slot_map_...`, `count_of_glide_...`, `test_key_count_after_a_reconnect_...`.
- **Cost:** a new client sends the same bytes as one that has reconnected, so N-r-stock-4 has no time limit any more for named libraries, and also follows restarts. Their scans keep returning duplicates.
- **Rejected:** covering `KEYS` like `SCAN`, because it would return most keys twice for ever. Asking the added server whether the same host has just sent the same command, because a second client of that host would hide an outdated one.
- **Still open:** clients without a name keep the limit of 10 minutes. They cannot be told from `valkey-cli`, whose every `DBSIZE` would otherwise fail for ever.
  So does `SCAN` at a server with a replaced disk, which would otherwise scan the whole cluster for ever.

## Review

A second model restored the limit of 10 minutes for all clients: see `bug-N3-r-stock-1-counts-fail-without-a-time-limit.md`.

- `count_and_flush_fail_if_...` is as strict. It names redis-py, the only library that still gets `CLUSTERDOWN`, and its pauses of 250 ms end the repeated warning within the 2 s that it checks.
- `server/scans.rs` is stricter, because it now compares the message as well as the code.
- The longer eviction timeouts of `ValkeyToolTest` are removed. They hid a cost of this fix: `--bigkeys` fails after a failover. The test now accepts only the documented error, and only if the managers
  have counted a failover. `test_bigkeys_after_a_restart` shows that cost, and is expected to fail.

## Why the limit of 10 minutes stays

A process P loads the slot map, and a server is added later. Much later, a process Q on the same host loads the new map, on a connection that it then closes. In one run, P opens connections and sends `DBSIZE` to the servers
that it knows. In the other, Q does so, and asks the added server last. Until the last reply to P, **all servers together** have received the same bytes in both runs. P needs an error, or a sum that includes the added
server, which Q would count twice. So an exact rule fails Q, and every later process like it, for as long as P may exist. No server learns that P has ended.

The rule without a limit was implemented, and did fail new clients for ever (`bug-N3-r-stock-1-*`). The same two runs show that the errors within the 10 minutes cannot be removed without wrong counts.
