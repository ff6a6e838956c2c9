# Import from Redis, `DUMP` and `RESTORE`

## Problem

There was no way to bring data in. redis-shake failed on `RESTORE`, and exited at the first `MOVED`. A migration must not end with a
difference that nobody is told of, and the source keeps serving until the cut-over.

## The decoder

| Option | Result |
|---|---|
| The `rdb` crate, 0.4.0 | Accepts only the signature `REDIS` up to version 13. Valkey 9 writes `VALKEY080`, and Redis 8.8 writes version 14. It also depends on the `lzf` crate, which is deprecated |
| Our own, `rushkv-rdb` | Chosen. It borrows from a mapped file, and `RESTORE` and the import share it |

- Type 22 means different things in Redis and Valkey, so the version selects the meaning. Otherwise any version is accepted: type numbers
  keep their encodings, and an unknown one is an error.
- Streams, module values and expiring hashes are parsed only to be skipped, so that one pass can list all of them.
- Wrong guess: that streams had three encodings. A file saved by Redis 8.8 had type 27. Files of three servers are now test inputs.
  No test has a module value.
- LZF expands up to 88-fold, so a `RESTORE` of 8 MiB could allocate 700 MiB. Decoded strings count against 48 MiB before they are allocated,
  and a payload is charged as work by its size, so a large one leaves the event loop.
- `DUMP` writes the plain encodings of version 9. Listpacks would be smaller, but would need an encoder and a newer reader.

## Following the source

| Option | For | Against |
|---|---|---|
| Replay every command | Cheap | Fails on cross-slot and unsupported commands, and is silently wrong about expiry |
| Use the stream only to learn which keys changed, and copy those | Handles every command | Copies a list of a million items after each push |
| Replay, and copy the keys of whatever cannot be replayed | Both | Needs an order between copies and the stream. Chosen |

The options were compared by reasoning; only the last was built.

**Order.** `MULTI; DUMP; PEXPIRETIME; ROLE; EXEC` returns a key's state together with its replication offset. The follower inserts the copy
into the stream at that offset. The same sample verifies a key while the source is being written.

**Expiry.** A Redis replica never expires a key by itself; our cluster does. With `HSET s a 1; PEXPIRE s 1000; HSET s b 2; EXPIRE s 3600` and
2 s of lag, every command succeeds in the cluster, and the field `a` is gone. Sliding sessions do exactly this.

| Option | Result |
|---|---|
| Shift all deadlines far ahead, and back at the cut-over | Exact, but rewrites every expiring key during the downtime, and an aborted import leaves wrong TTLs |
| Detect it from the replies | `HSET` recreates the key, and `RPOPLPUSH` of an absent key is no error |
| Keep each deadline in the importer, by key hash | Chosen. A command that finishes later than 5 s before a deadline of its keys makes them stale |

With that rule disabled, two tests fail: a session ends as `b=2` instead of `a=1 b=2`.

Staleness spreads through commands with several keys. It is computed after each round, in stream order, so one error reply needs no rollback.

**Other cases.**

- `FLUSHALL` becomes a scan with `DEL`. A flush of a partition has no exactly-once record, and a partition can span two source shards.
- A slot migration is `RESTORE` in one stream and `DEL` in another, in no common order. A key in a foreign slot, or another slot map, fails the import.
- A thread spools the stream to disk. Otherwise the source would buffer it during the load, and drop the link at `client-output-buffer-limit`.
- A difference during the cut-over is not repaired: an application may already be writing to the cluster.
- The first version sampled 2,000 keys at once. With values of 1 MB, the source would have buffered 2 GB. The count now follows the recent sizes.

## Restarts and failovers of the source

The first tests of these cases found two defects. A restart was already detected, by `run_id`.

| Case | Before | Now |
|---|---|---|
| `REPLICAOF NO ONE` on a replica, while the old primary keeps its role | The old primary looked idle, and the cut-over exited with 0 without the new writes | The end of the cut-over asks each replica that `ROLE` has ever listed. It fails if `master_replid2` there is the primary's id |
| `FAILOVER` without `TO` | The real replica was not promoted within 90 s. The source chooses the first replica that has acknowledged everything, which was the import | The import acknowledges one byte less |

An unreachable replica only causes a warning, because failing would discard a whole import whenever a replica is retired. One byte less delays
a `SHUTDOWN` of the source by `shutdown-timeout` (from Valkey's documentation; not timed). Watching `master_failover_state` instead would be a race.

## Speed

Measured on a shared 32-core machine with a load average of 42 to 62; `docs/guide/migration.md` has the ranges.

The keys of a file are in random slots, and a batch holds one slot. The importer therefore queues 262,144 commands before it sends any, which
gives 16 per batch. Collections travel in commands of 512 members, so their size is not limited by that of a request.

| Change, 2 million strings | Time outside loading and comparing | Whole import |
|---|---|---|
| The search for extra keys scans one partition after another | 4.2 s | 13.8 s, one run |
| It scans 64 at a time | 1.2-1.6 s | 8.4-10.9 s, three runs |

Loading meets the target of 200,000 small keys per second. The whole import straddles it for strings, and misses it for small hashes.
The worst gap is large collections: one key is one partition, so one event loop per replica does the work. A list of a million loaded in
1.8 s and a hash in 3.2 s, but those two with a set and a sorted set took 21.7 s. That was not profiled.

The first live comparison reached only 80,000 keys/s per primary, which is the downtime of a cut-over. It took five commands per key on the
source, did not overlap them with the reads of the cluster, and had one key per batch. Now 64 keys share a transaction and its `ROLE`, a second
connection samples the next round meanwhile, and a round of the cut-over has 65,536 keys. Wrong guess: that any keys can share a transaction.
A Redis Cluster answers `CROSSSLOT`, so there the groups follow the slots.

For hashes, one thread had 72% of the import's CPU time, with a flat profile. Four threads now divide the slots, and each decodes the whole file.

Three alternating runs, with a load average of 67 to 129, in seconds. The three changes to the comparison were measured only together.

| Stage | Before | After |
|---|---|---|
| Cut-over of 2 million strings | 43.1, 33.4, 26.8 | 9.9, 21.3, 15.9 |
| Its comparison | 38.4, 31.4, 25.3 | 8.1, 14.1, 8.1 |
| Loading those strings | 4.3, 8.8, 10.7 | 2.7, 8.2, 3.1 |
| Loading 500,000 hashes | 2.0, 4.4, 4.5 | 1.6, 5.8, 4.4 |
| Verifying them | 1.9, 4.3, 4.0 | 1.0, 3.7, 1.1 |
| Their whole import | 4.8, 12.1, 14.4 | 3.6, 14.1, 6.6 |

Loading hashes gained nothing measurable on that machine, and their whole import still misses 200,000 keys/s. The source's `commandstats` show
2.5 µs per compared key, which bounds the comparison near 400,000 keys/s per primary. A second snapshot would avoid that, at the cost of a fork.

`DUMP` and `RESTORE` were timed with redis-py, one call at a time, through the proxy and with three durable copies. Valkey had no persistence.
Medians of 200 and 5 calls, in ms:

| Key | `DUMP`: RushKV, Valkey | `RESTORE`: RushKV, Valkey |
|---|---|---|
| Hash of 8 fields | 0.53, 0.15 | 1.3, 0.15 |
| Sorted set of 8 members | 0.48, 0.14 | 1.2, 0.13 |
| Hash of 100,000 fields | 37, 35 | 135, 34 |
| Sorted set of 100,000 members | 27, 34 | 234, 43 |

## Each value is decoded once per pass

The whole import of small hashes still missed its target. On 12 cores, a million hashes of 5 fields took 6.4 s: about 3 s to load, 1.8 s to
verify, and the rest in two serial stages, the inspection and the scan for extra keys. The profile showed nine decodings and checksums of the file.

- A thread now skips the values of other threads without decompressing them, and only the inspection computes the checksum.
- The inspection has four threads, like the other passes.
- The scan for extra keys runs during the verification, with the key hashes from the load.

The three were measured only together, in six alternating pairs.

| | Before | After |
|---|---|---|
| Whole import, s | 6.79, 5.67, 6.22, 5.39, 6.55, 7.21 | 4.30, 4.27, 4.32, 3.67, 5.15, 3.79 |
| Outside loading and verifying, s | 1.1-1.7 | 0.3-0.5 |
| CPU time of the import, s | 13-18 | 10-13 |

The servers use about 26 s of CPU time either way, so they are now the limit. Comparing `DBSIZE` instead of scanning was rejected by reasoning:
it proves nothing once a key expires during the import.

Earlier single runs loaded collections of a million members at 180,000 members/s, and replayed about 300,000 changes/s over TLS with a lag
below 1 s. Memory peaked at 465 MiB.

## Release 0.2.0

Measured with release 0.2.0 on a shared AMD EPYC machine that also ran the cluster: six servers with `--memory 2GiB`, and 2,048 partitions.

| Data, half with a TTL | Result |
|---|---|
| A file of a million hashes of 5 fields, on 12 cores | Imported and verified at 233,000 keys/s (median of six runs; the worst had 194,000) |
| A live source of 2 million strings of 100 bytes, with the machine overloaded | Loads at 240,000-740,000 keys/s. The cut-over takes 10-21 s (three runs) |

## The rules at a79fa6c6

| On the source | In the import |
|---|---|
| A supported command on one slot; `DEL` and `MSET` on any keys | Is replayed. Transactions and scripts arrive as their commands, and are not atomic in the cluster |
| Any other write, such as `PFADD`, `MOVE` or a `RENAME` across slots | Its keys are copied whole with `DUMP`, for at most a quarter of the time. That is slow for large collections |
| A write to a key that expires within 5 s of the replay, or earlier | The key is copied. The cluster's clocks must be at most 5 s ahead of the importing machine's |
| `FLUSHALL`, `FLUSHDB` | Deletes that primary's keys |
| A broken connection, `BUSY` or `OOM` | Retries for 30 s, and resumes if `repl-backlog-size` covers the gap. A silent connection counts as broken after 60 s |
| A restart, a failover, resharding, `SWAPDB` | Fails. So does an outage of 120 s in the cluster |
| A replica is promoted, and the old primary does not know | Fails at the end of the cut-over, which asks every replica that it has seen. So does one that is not synchronized, or unreachable at the address that the source lists, unless `--ignore-unreachable-replicas` is set |
