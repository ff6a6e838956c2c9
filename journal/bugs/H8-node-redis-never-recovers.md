# H8: node-redis never recovered

**Found by** a tester (a model), with node-redis 6.4.0 and the documented settings.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Every command threw a `TypeError` for ever, after a restart of all nodes | A server without a map answered `CLUSTER SLOTS` with an empty array | `CLUSTERDOWN`, so that the library asks the next server | `server_without_a_map_refuses_topology_requests` |
| Every request timed out while its primary was cut off from the other nodes | The library reloads its map only after `MOVED` or a failed connect, and asks the same server first | An isolated server redirects to a backup, and refuses `CLUSTER SLOTS` and `SHARDS` | `isolated_primary_sends_clients_away_...`, `test_isolated_primary` |
| `connect()` hung while a server of its first map stayed down | The first connection to a node is retried without limit, and triggers no reload | A documented `node-error` handler ends that attempt and reloads the map | `test_node_redis_starts_with_a_dead_server_in_its_slot_map` |

A server is isolated after 5 s without a report of a manager, if all backups of one of its partitions have been silent for 1 s. So the client needs up to 6 s; in one run its last error came after 5.2 s.

## Wrong guesses and rejected options

- **Redirecting only held requests** did nothing: without a lease, a read at an isolated primary awaits a confirmation instead.
- **Defining isolation as "no partition serves"**, like `CLUSTER INFO`. An idle partition does not probe its backups, so a server of a large cluster would never qualify.
- **Refusing `HELLO`.** It would also lock out the operator's tools.
- **A `reconnectStrategy` that gives up.** It cannot tell a first connection from a later one. After a long outage the library would keep a closed client for a server that stays in the map.
- **`minimizeConnections`.** A scan could then open its connections long after the map was loaded, which is the case in which scans can miss keys.

No server can fix the third case: a dead primary is in every map until its failover.

**Cost.** With no manager and two dead servers, each primary of a partition on those two refuses `CLUSTER SLOTS`, so in a small cluster new clients cannot reach the partitions that still serve. A request for that partition
gets `MOVED` to a dead server instead of `TRYAGAIN`.

The tester's script for the third case still reports 2 of 10 clients, because it lacks the `node-error` handler. A copy with the documented handler passed 6 of 6 runs.
