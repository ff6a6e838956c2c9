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

## Speed

Measured on a shared 32-core machine with a load average of 42 to 62; `docs/migration.md` has the ranges.

The keys of a file are in random slots, and a batch holds one slot. The importer therefore queues 262,144 commands before it sends any, which
gives 16 per batch. Collections travel in commands of 512 members, so their size is not limited by that of a request.

| Change, 2 million strings | Time outside loading and comparing | Whole import |
|---|---|---|
| The search for extra keys scans one partition after another | 4.2 s | 13.8 s, one run |
| It scans 64 at a time | 1.2-1.6 s | 8.4-10.9 s, three runs |

Loading meets the target of 200,000 small keys per second. The whole import straddles it for strings, and misses it for small hashes.
The worst gap is large collections: one key is one partition, so one event loop per replica does the work. A list of a million loaded in
1.8 s and a hash in 3.2 s, but those two with a set and a sorted set took 21.7 s. That was not profiled.

A live comparison reaches only 80,000 keys/s per primary: it takes five commands per key on the source, and does not overlap them with the
reads of the cluster. That is the downtime of a cut-over, hence `--skip-final-verification`.

`DUMP` and `RESTORE` were timed with redis-py, one call at a time, through the proxy and with three durable copies. Valkey had no persistence.
Medians of 200 and 5 calls, in ms:

| Key | `DUMP`: RushKV, Valkey | `RESTORE`: RushKV, Valkey |
|---|---|---|
| Hash of 8 fields | 0.53, 0.15 | 1.3, 0.15 |
| Sorted set of 8 members | 0.48, 0.14 | 1.2, 0.13 |
| Hash of 100,000 fields | 37, 35 | 135, 34 |
| Sorted set of 100,000 members | 27, 34 | 234, 43 |
