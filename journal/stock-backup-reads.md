# Showing backups to Redis clients

**Problem.** A Redis Cluster node is either a primary or a replica. Ours are both, and clients key their nodes by address. With backups
listed at their ordinary addresses, a scan of 60 keys had returned 3 in redis-py and 9 in GLIDE, without an error.

| Option | Outcome |
|---|---|
| Ordinary addresses, only on `READONLY` connections, with a first entry per server that fixes its role | Rejected after reading the libraries. ioredis loads the map on a connection that is never `READONLY`, and sends no `READONLY` to a node that is also a primary. After a role swap of one partition, redis-py takes the former primary for a replica and omits it from scans |
| Another spelling of the host, such as `::ffff:10.0.0.1` | Not built: it fails the TLS name check |
| A second port per server, with a node id of its own | Chosen. All four tested libraries work with their ordinary settings |

The port is an offset and not an address, because `StoreInfo` is a stored format. It is off by default: some clients connect to
every listed node, so a port that the firewall blocks would harm users who never read from replicas. `dev` and the sample configuration set it.

`CLUSTER SHARDS` and `NODES` say that a replica follows one primary in all its slots, which is false here, so they list no backups.

## What further clients did

Each figure is one run with 600 keys on six servers.

| Reply | GLIDE 2.7 with `PREFER_REPLICA` | valkey-py 6.2 with `read_from_replicas` |
|---|---|---|
| The true backups of each range | The scan found 295 keys, without an error. GLIDE appears to use a primary's first range for all its slots, and to scan at the replicas | The scan found 297 while the backups still answered `MOVED`: a redirect to the known primary demotes it. redis-py 8 ignores such a redirect |
| No replicas in each primary's first slot | Not recorded | `IndexError`: its round-robin index is per primary, and outruns a shorter list |
| Always two replicas; the primary's own replica port fills gaps and its first slot | 600 keys, no redirect, but no read at a backup | With `reinitialize_steps=1`: 600 keys, 397 reads at backups, no redirect |
