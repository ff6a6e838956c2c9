# A scan, count or flush is complete, or it fails

**Problem.** A library sends `SCAN`, `KEYS`, `DBSIZE` or `FLUSHALL` to each server of its slot map. The rules of `cluster-scans.md`, `bug-W3-*` and `bug-K22-*` assumed that this map is at most
10 minutes older than a connection, that a count takes 2 s, and that a scan pauses for 60 s. Outside those limits, keys were missed without an error: an idle client counted 745 of 1,000.
Inside them, new clients got `UNCERTAIN` for 10 minutes after each restart. The goal was a rule without timers or library names.

## No exact count can keep working

A rolling restart of A, B and C serves the lists {A, B}, {A, C}, {B, C} and {A, B, C}. A client with any of them opens new connections, and sends the same bytes as any other. So the replies would have to satisfy
a + b = a + c = b + c = a + b + c = total, which has no solution. `DBSIZE` must fail for good after such a restart, or assume an age of the map. Growth alone forces c = 0.

For `SCAN` the same lists need each key at two of the three servers. node-redis also takes its next server from its current map, and skips one that has left, so only the first server is sure to be asked.

## Options

| Option | Outcome |
|---|---|
| One listed address answers for all, and new shard ports answer 0 or `OK` | Exact and cheap on a mock, but `valkey-cli -c` gets that 0 after a redirect. All library traffic moves to ports that firewalls block. By reading, redis-py adds the target of a `MOVED` and keeps the former node, so it would count twice |
| The same with a third port for tools | Removes the first objection only |
| Keep a dead server in the slot map | node-redis waits for each listed server when it connects. Growth remains |
| Each server covers what its address has ever led | Complete for one fixed map, but not for node-redis. It needs a history that survives the loss of a disk, and tends to the whole cluster |
| Refuse only hosts that were served an outdated list | The rarest refusal. It needs a durable, replicated record before each `CLUSTER SLOTS`, during failovers, and fails behind NAT. Application hosts stay refused anyway |
| Trust a connection that has sent `CLUSTER SLOTS` | Libraries reload on pooled connections, also between two servers of one count. Few connections would qualify |
| Refuse `KEYS` like `DBSIZE` | redis-rs has no other listing, and duplicates between servers were already documented |
| Always the whole cluster, and never `DBSIZE` | No gap, but even a new cluster would fail `DBSIZE` |
| The server's partitions until the first change of primary, then the whole cluster or a refusal | The first version. It had the two gaps below |
| `KEYS` for the server's partitions once the manager confirms the first map | A client that drops a server between two `KEYS` still misses its keys |
| `SCAN` and `KEYS` always for the whole cluster. `DBSIZE` for the server's partitions until the first change, once the manager confirms the map | **Chosen** |

A flush may repeat within one call, so it always covers the whole cluster. Each forwarded part has an envelope, which expires at the reply timeout. A flush that waited out a freeze is refused: before, a resumed
server had lost its partitions and could delete nothing, but now it would delete everything that the application had written since its retry.

The rule needs only the primary epochs of the map. It deleted `scan_coverage.rs`, `recent_primaries.rs` with its file, `check_slot_map` and the plans of cursors. `CLUSTER NODES` on the same connection
keeps `valkey-cli --cluster info` working.

The first version had two gaps, both during the first change of primary of a cluster. A client dropped a server that it had not asked, after the others had scanned only their shares.
Or its map came from a server that leads nothing, and no listed server had heard of the change. Scans of the whole cluster close both for `SCAN` and `KEYS`, and need no cursors for shares and no restart.
The manager's confirmation closes the second for `DBSIZE`. No server can detect a program that removes a server from its list in the middle of its own sum.

So the exception for a new cluster was removed later. It also let a program pass its tests and fail after the first restart in production. `DBSIZE` now needs `CLUSTER NODES` on its connection, and counts exactly the slots of that reply.

## Cost

The first version, measured with redis-py, 50,000 keys, `COUNT 1000` and four servers, at a load average of about 30. Ranges cover three runs; single figures one.

| Seconds | 256 partitions | 2,048 | 16,384 |
|---|---|---|---|
| `scan_iter` of the cluster client, new cluster: 50,000 keys | 0.27 | 0.33 | 2.3 |
| The same after a restart: 200,000 keys | 1.2-1.7 | 5.2-6.0 | 39 |
| One server after a restart: 50,000 keys | 0.28-0.31 | 1.0-1.7 | not measured |
| The proxy: 50,000 keys | 0.27-0.33 | 0.29-0.58 | not measured |
| `RKV.DBSIZE` | 0.004-0.006 | 0.008-0.012 | 0.06-0.07 |
| `FLUSHALL` at one server | 0.012-0.017 | 0.015-0.017 | 0.09-0.13 |
| `FLUSHALL` at all servers in parallel | 0.03-0.05 | 0.06-0.07 | 0.35-0.59 |

That version fetched one page after another: a round trip to the primary, one for its confirmation and a job, 0.6 ms per partition. Now a scan has up to 64 pages in progress. `SCAN` requests as many as it
estimates `COUNT` to need, but at most four per page that it has used, because a partition with more than `COUNT` keys ends the call and discards the rest. Measured likewise, three runs:

| Seconds | 2,048 partitions | 16,384 |
|---|---|---|
| `scan_iter` of the cluster client: 200,000 keys | 1.5-2.0 | 1.6-2.7 |
| One server: 50,000 keys | 0.42-0.53 | 0.38-0.58 |
| The proxy, in the same runs | 0.54-0.78 | 1.1-1.3 |
| `KEYS *` at one server | 0.14-0.17 | 0.37-0.41 |

Extrapolated to 300 servers and 2,048 partitions, a library's scan reads the data 300 times, and its flush logs 614,400 entries.

## Flushes

A flush had one `--reply-timeout` for all partitions. Now each batch of 2,048 has its own. No batch starts after a freeze, or after the client has left a flush that is older than that timeout.
Measured with 12 servers, redis-py's `flushall()` succeeded five times out of five: in 0.09-0.13 s with 2,048 partitions, and 1.1-1.7 s with 16,384. Twelve parallel flushes took 0.07-0.10 s and 0.38-0.53 s.
The version without batches also succeeded in these runs, so only the simulator shows their effect.

Servers of 0.3.0 drop the message for counts and flushes, so a flush at an upgraded server was partial. A refusal at feature version 0 would also hit a cluster that only awaits its finalization.
Instead, such a flush first counts all partitions, and starts only if all have answered. Measured with two of four servers upgraded and 1,000 keys: at an upgraded server, `SCAN` and `KEYS` returned all keys,
`DBSIZE`, `RKV.DBSIZE` and `FLUSHALL` failed, and all keys remained. The proxy's flush succeeded. With all four upgraded and no finalization, only `DBSIZE` failed.

## The proxy as one shard

Cluster libraries get exact results through the proxy, whose slot map never changes. Its address is the local one of the connection, with the TLS server name, so that the client's verification succeeds.
The first version also repeated `rushkv`, the name that the project's own tools send, and broke `rushkv bench` through a proxy with TLS. An empty host was not tried: redis-py accepts it, but it still needs the port.
