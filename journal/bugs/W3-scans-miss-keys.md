# W3: scans, `DBSIZE` and `FLUSHALL` silently missed keys

**Found by** testers (models) with node-redis, GLIDE, redis-py and phpredis. `cluster-scans.md` has the design that this extends.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| node-redis 4 missed 3% of the keys without a fault | It keeps the cursor in a double, and cursors had 63 bits | The proxy's cursor is the position (46 bits). A server keeps each scan's partitions in memory, and adds a 7-bit tag | `scan_page` in both suites checks every cursor |
| A restarted server missed partitions whose replica had left | Its losses were only in memory | The file `recent-primaries` | `restarted_server_covers_a_lost_partition_that_it_no_longer_stores` |
| node-redis missed the partitions of a stopped server | It takes the next server from its current map, and only the former primary covered them | Every server covers these *orphans*: at the start of a scan for 60 s, and in a later pass if they arise during it | `every_server_briefly_covers_...`, `scan_in_progress_adds_...` |
| GLIDE did the same | It repeats a server's scan only if `cluster_my_epoch` has changed, which was always 0 | It is the revision of the last gain | `every_server_briefly_covers_...` |
| phpredis missed half of the keys with replica reads | A replica port answered for its own server | It covers the whole cluster, and refuses counts and flushes | `replica_port_stands_for_every_primary_...` |
| redis-py's `FLUSHALL` left the keys of an added server | A new connection was assumed to have a new map | One `CLUSTERDOWN` per connection, for 10 minutes after an addition | `new_connection_is_warned_of_an_added_server` |

## What was rejected

- **Covering all partitions for 10 minutes after a start,** instead of the file. After a restart of all, each of 300 servers would scan the whole cluster.
- **Covering orphans for 10 minutes, or since the connection's previous scan.** The same multiplication follows each rolling restart. A client is always within some server's scan, or
  between two, so the scan in progress and a short window suffice.
- **An error when a server leaves during a scan.** redis-py and redis-rs keep their list, and complete such scans today.
- **A start revision or a coarse time in the 7 bits.** A later pass also needs to know which partitions have been scanned. A table indexed by the tag alone would give a cursor
  of another server or process the wrong state, so the key is the whole cursor. An unknown cursor continues with everything that the server has ever led.
- **An error for scans at a replica port.** As far as I know, phpredis turns an error of `KEYS` into an empty list; I did not try it. GLIDE with replica reads scans the primary's own replica port, and asks for `CLUSTER INFO` first.
- **Repeating `CLUSTERDOWN` until the connection requests the map.** redis-py requests it from one server only, so its `FLUSHALL` would fail for 10 minutes.
- **Forwarding a count or a flush to the unknown server.** A client that does know it would count or flush twice.

## What remains (K22)

A server cannot know the age of a client's slot map. `DBSIZE` and `FLUSHALL` still miss a server if the client repeats `CLUSTERDOWN` only on the same connection, or uses a new connection
with a map from before a server returned. Scans keep their limits of 10 minutes and 60 s. `known_issue_count_with_an_outdated_slot_map_...` shows it.

**Cost.** More duplicates for 60 s after a server leaves; not timed. With replica reads, each scan of phpredis reads the whole cluster. `valkey-cli DBSIZE` on a new connection gets
`CLUSTERDOWN` for 10 minutes after its server has lost a partition to an added one. One small synced file write when a server gains a partition that the file lacks.
