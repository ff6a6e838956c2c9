# O7: stock clients got errors that the documents exclude

**Found by** a tester (a model).

## Replica reads ended in a redirect loop

A backup answered `MOVED` to a script, a long read or a read of an expired key. Libraries take that for news about the primary, and choose a replica again. It now answers `ASK`, which sends
one request to the named server. Each connection gets `MOVED` first, once per primary and revision of the map, so that the library knows the server that `ASK` names.
Forwarding the read between servers would have needed a new frame, with users' permissions and large replies.

Tests: `backup_names_the_primary_with_moved_once_...` and `test_replica_only_reads_reach_the_primary_if_they_need_it`. The checkers of the simulator and the audit now count `ASK` as a refusal.

## Requests of node-redis failed in a rolling restart

The library destroys the connection to a server that has left `CLUSTER SLOTS`, with its requests in flight. It reloads the map from the server that has sent `MOVED`, so a server without
slots now lists itself with the empty range 1 to 0. Only connections whose library name is node-redis get it: other libraries index ranges by their bounds or reject overlaps, and I did not want to depend on them.

Tests: `server_without_slots_stays_in_its_slot_map_for_node_redis`, and `test_concurrent_requests_of_node_redis_survive_a_graceful_stop`, which failed in 2 of 4 runs on the old build.

The error remains possible if a `MOVED` of another server causes the reload at the same moment.
