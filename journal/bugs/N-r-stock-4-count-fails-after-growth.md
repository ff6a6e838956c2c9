# New clients fail `DBSIZE` and `FLUSHALL` for 10 minutes after a server was added

- **Found by** a tester (a model): GLIDE, node-redis, phpredis and `valkey-cli --bigkeys` failed `DBSIZE` with a current slot map. redis-py repeats the command, and succeeded.
- **Cause:** the fix of W3 warns each connection that has not itself requested the map.
- **Open.** A server cannot tell these clients from one with an outdated map, whose flush would silently leave keys. No fix was implemented.
- **Rejected designs:** exempting libraries by name, or hosts that have requested the map, makes the flush of a lazy or second client silently incomplete again. A sum that is
  right for both maps needs an added server to count 0, which is wrong for anyone who asks that server alone.
- **Test:** `known_issue_client_that_loads_the_slot_map_on_another_connection_...`.
