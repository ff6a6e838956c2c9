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
| Always the whole cluster, and never `DBSIZE` | The only rule without a gap. Even a new cluster would fail `DBSIZE` and `--bigkeys`, and return each key N times |
| The server's partitions until the first change of primary, then the whole cluster or a refusal | **Chosen** |

A flush may repeat within one call, so it always covers the whole cluster. Each forwarded part has an envelope, which expires at the reply timeout. A flush that waited out a freeze is refused: before, a resumed
server had lost its partitions and could delete nothing, but now it would delete everything that the application had written since its retry.

The rule needs only the primary epochs of the map. It deleted `scan_coverage.rs`, `recent_primaries.rs` with its file, `check_slot_map` and the plans of cursors. `CLUSTER NODES` on the same connection
keeps `valkey-cli --cluster info` working.

**Two gaps remain, both during the first change of primary of a cluster,** and each has an expected failure. A client drops a server that it has not asked, after the others have scanned only their shares.
Or its map comes from a server that leads nothing, and no listed server has heard of the change. "Always the whole cluster" closes both.

## Cost

Measured with redis-py, 50,000 keys, `COUNT 1000` and four servers, at a load average of about 30. Ranges cover three runs; single figures one.

| Seconds | 256 partitions | 2,048 | 16,384 |
|---|---|---|---|
| `scan_iter` of the cluster client, new cluster: 50,000 keys | 0.27 | 0.33 | 2.3 |
| The same after a restart: 200,000 keys | 1.2-1.7 | 5.2-6.0 | 39 |
| One server after a restart: 50,000 keys | 0.28-0.31 | 1.0-1.7 | not measured |
| The proxy: 50,000 keys | 0.27-0.33 | 0.29-0.58 | not measured |
| `RKV.DBSIZE` | 0.004-0.006 | 0.008-0.012 | 0.06-0.07 |
| `FLUSHALL` at one server | 0.012-0.017 | 0.015-0.017 | 0.09-0.13 |
| `FLUSHALL` at all servers in parallel | 0.03-0.05 | 0.06-0.07 | 0.35-0.59 |

A server fetches the pages of other partitions one after another, and the proxy in parallel. Extrapolated to 300 servers and 2,048 partitions, a library's scan reads the data 300 times, and its flush logs 614,400 entries.

## The proxy as one shard

Cluster libraries get exact results through the proxy, whose slot map never changes. Its address is the local one of the connection, with the TLS server name, so that the client's verification succeeds.
The first version also repeated `rushkv`, the name that the project's own tools send, and broke `rushkv bench` through a proxy with TLS. An empty host was not tried: redis-py accepts it, but it still needs the port.
