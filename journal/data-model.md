# Data model and command execution

## Problem

Commands must run on an event loop that never blocks, over data that may be on disk, and produce something that
backups can apply without executing commands. An append to an inbox of a million entries must cost the same as
one to an inbox of thirty.

## Decisions

**One generic object model.** A key is a header and an ordered map of elements. The cache, the engine and
snapshots know nothing about hashes or sorted sets. A sorted set has two elements per member.

**Members are ordered by a 32-bit hash.** Stock clients parse a scan cursor as an integer. Options:

| Option | Why not, or cost |
|---|---|
| Order by name, cursor = offset | O(n) per page, and it skips members after a deletion |
| Order by name, cursor = handle of server state | The state is lost in a failover and needs a bound |
| Order by hash, cursor = hash (chosen) | 4 bytes per member; `HGETALL` has no natural order |

The same order gives `SPOP` a seek to a random position. Taking the first member after a random hash would be
biased by the gaps between hashes, so a sample is drawn from a window of at least 128 members.

**No rank index.** Counts per subtree would make `ZRANK` O(log n), but add reads and writes to every `ZADD`,
and the main workload reads only the ends. Ranks are scanned from the nearer end. A test checks that 15
commands near the ends read and write the same number of elements at 200 and at 20,000 members.

**A miss abandons the run.** Execution has no side effects, so it needs neither futures nor locks. The danger
is one round of loads per element. After the first miss, the executor probes every key and member that the
command names, and a transaction runs its remaining commands anyway. Measured with a view in which every first
read misses: `MGET` of 200 keys takes 1 round; `HMGET` and `ZADD` of 200 members, and a transaction of 100
`SREM`, take at most 2. A hit pays nothing for this.

**Expired keys are deleted before the command runs.** The first design emitted the deletion inside the header
lookup. Reasoning through it showed two faults. An error reply discards the command's mutations, so `RENAME` of
an expired key would report it absent without logging the time. And a command that looks a key up twice would
delete its own write. Checking all keys beforehand would double the lookups of every request. Instead the lookup
fails, the executor deletes the expired keys through the transaction overlay, and the command runs again.

**`WATCH` of an absent key.** Version 0 before and after does not show that the key was created and deleted in
between. The view therefore gives an upper bound of the version of a key's last deletion, and the watch keeps
the partition's version. No per-connection state has to be notified on writes.

**`RKV.ONCE` stores two replies.** A retry may use the other protocol version. Transcoding does not work:
`ZPOPMIN key 1` is a flat array in RESP2 and a nested one in RESP3, but `ZMPOP` is nested in both. The first
attempt runs the command twice with the same seed. Native writes, which are the hot path, run once.

**`INCRBYFLOAT` uses 80-bit floats in software** (`rustc_apfloat`). With doubles, 0.1 + 0.2 would be stored as
`0.30000000000000004`, where Valkey stores `0.3`.

**An oversized request is skipped, not disconnected.** Closing a socket with unread input resets it, and the
client can lose the error. The parser discards the bytes as they arrive, and reports the size at the end.

## What the differential test found

Only Valkey 9.1.0 was available, so wrong guesses below may be differences between versions 8 and 9.

| Guess | Valkey 9.1.0 | Action |
|---|---|---|
| Scores accept hexadecimal, as `strtod` does | Refused; `INCRBYFLOAT` still accepts it | Followed |
| `GETEX` looks the key up before it validates the time | The reverse | Followed |
| Error messages quote whole arguments | They stop at a zero byte | Followed |
| A negative `LIMIT` offset selects nothing | It returns members in some cases | Kept ours; documented |
| Doubles print with the shortest digits | `2e23` prints as `199999999999999980000000`; `ZSCAN` may print `0.20000000000000001` | Kept ours; the test compares those as numbers |

## Speed

`docs/reference/commands.md` has the figures: 0.2 to 0.6 µs for a request of the main workload, against a budget of 10 µs.
The profile is flat (copying 8%, the slot's CRC 8%, comparisons 6%, framing 5%, command lookup 5%), so handlers
stay behind function pointers and `dyn View`, and framing and splitting stay two passes.

## The cost of the command layer

The next table gives the measured time from the bytes of a request to its reply and mutations, with an
exactly-once record for writes. The data is in a small in-memory test view, so the cache, the log and the network
are not included. None of these requests allocates. Figures are from 9 runs on one core of a shared AMD EPYC
machine: `cargo test --release -p rushkv-commands measure -- --ignored --nocapture`.

| Request | Median, ns | Worst run, ns |
|---|---|---|
| `GET`, 200 bytes | 245 | 251 |
| `SET` with `EX`, 200 bytes | 392 | 413 |
| `HGET` | 315 | 330 |
| `HGETALL`, 8 fields | 553 | 561 |
| `HSET` | 421 | 439 |
| `HSET`, 4 fields | 547 | 626 |
| `ZADD` | 348 | 360 |
| `ZREVRANGE 0 19` | 581 | 825 |
| `ZREVRANGE 0 19 WITHSCORES` | 974 | 1,211 |
| `ZREMRANGEBYRANK`, 1 member | 395 | 402 |

## The cost of commands in release 0.2.0

The table gives the primary's CPU time per pipelined command in µs, beside Valkey 9.1.0 with two replicas and `appendfsync always`: medians of
three runs of release 0.2.0 on a shared AMD EPYC machine, where they vary by up to a factor of two. `benchmarks/lists_and_scripts.py` measures the first six.
Since 0.3.0 counts Lua's library loops toward the instruction limit, long scripts take 1.5 to 5 times as long.

| Case | RushKV | Valkey |
|---|---|---|
| `RPUSH` and `LPOP`, a million items | 7.1 | 4.5 |
| `LINDEX`, middle of a million | 2.0 | 7.2 |
| `LREM` without a match, a million items | 43,000 | 19,000 |
| Script that takes or releases a lock | 27 | 11 |
| Script with 100 writes | 440 | 370 |
| Script with JSON of 10 objects | 65 | 16 |
| `COPY` of a list of 100 | 75 | 22 |
| `RESTORE` of a hash of 8 fields; of 100 | 10; 74 | 8; 37 |
| `RESTORE` of a hash of 100,000 fields; of a sorted set | 70,000; 109,000 | 36,000; 32,000 |
| `RANDOMKEY` in a partition with few keys | 92 | 1.4 |

`RANDOMKEY` is a key scan, and decodes its partition's log since the last checkpoint. It answered in 0.45 ms among a million keys in 2,048
partitions, but in 12 to 32 ms just after 200,000 writes to one partition.
