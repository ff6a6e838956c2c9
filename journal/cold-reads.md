# The cost of a load

## Problem

Every new primary starts with an empty cache, and data larger than the memory misses all the time. A miss cost about
50 µs of CPU on the read threads.

The figures are from `benchmarks/cold_reads.py` with 40% of the keys of `flat.json`, on 16 cores with a load average of
about 50. Latency was dominated by the run queue, so only CPU time is compared. The first three rows ran at the same time.

| Variant | Read threads, µs per miss |
|---|---|
| Filters by whole key, compaction at nice 19 | 47.0 |
| Filters by object prefix, compaction at nice 5 (chosen) | 44.1 |
| The same with blocks of 4 KiB instead of 8 | 46.5 |
| Chosen variant with `--direct-io`, in a later run | 96.4 |

## Decisions

**Filters by object prefix.** A scan cannot use a whole-key filter, so the load of a collection read a block of every
level-0 table. The first 17 bytes of an engine key identify the object, so one filter entry serves its header or all its
elements. The gain, 6%, is far below the guess of half, and within the noise. The filters are also smaller.

**The profile is flat.** A quarter of the read threads' time was context switches, a seventh malloc, and the rest spread
over index and filter lookups. A job therefore gets at least four loads if that many are queued, and a small collection
enters the cache as one copy instead of a merge. Neither was measured alone. Not tried: mimalloc for RocksDB, and waking
the most recently used thread first.

**Compaction at nice 5.** RocksDB's "low" priority is nice 19, which leaves 1.5% of a contended core, also to a thread
that holds the mutex of the database or of the block cache. During the measured load, compaction got 0.6 s of CPU at
nice 19, and 2.7 and 2.0 s at nice 5. The slowest write took 3.2 s against 1.6 and 1.2 s. Time under the mutex was not
measured.

**Direct I/O is a switch, off by default.** It doubles the CPU time of a load. It makes `--memory` the only cache, which
suits a shared machine and measurements.

## What failed

Each append to a collection that is larger than the cache must load its member, to learn that it is new. On a million
members with `--memory 128MiB`, an append and a trim cost 257 to 324 µs of CPU per command, against 17 to 20 µs on 30
members. The guess was the read-ahead of 64 unrelated members. Without it (the commit "Load no neighbors of a named element
when the cache is nearly full") the cost was 324 to 352 µs, so it was reverted. The next suspects are the seek in every
level-0 table, which a whole-key filter would avoid, and compaction after small checkpoints.
