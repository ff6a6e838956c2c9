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

## The collapse at five times the memory

With 600 MiB or more of tables and `--memory 128MiB`, latency grew to seconds and requests failed. There were four causes.
The counts are from `workloads/cold.json` at 30,000 ops/s on three servers, with the data in memory and on busy cores, one
run per row.

| Version, each including the previous ones | File reads per request | Context switches | Read threads, µs |
|---|---|---|---|
| Start | 1.56 | 3.1 to 5.4 | 173 to 341 |
| RocksDB allocates with mimalloc | 1.59 to 1.72 | 0.5 | 83 to 110 |
| Pinned level-0 filters, and filters in reverse scans | 1.68 | 0.4 | 113 |
| Elements follow their header; blocks of 16 KiB; 16 filter bits | 1.06 | 0.4 | 88 to 91 |

**One malloc arena.** It had been chosen to save memory. Eight read threads slept on its lock, and the longer the queue, the
more of them ran, so each load cost more under a backlog.

**The device.** It serves about 52,000 reads per second of 4 to 12 KiB alike, and each costs 30 µs of CPU. Three servers at
1.6 reads per request, plus their logs, exceeded that. A collection cost two reads because its header was in another key
range. The first guess, that filters and indexes missed the block cache, was wrong, and pinning them gained nothing
measurable. A point read followed by a scan would also have found the block cached, but a block with a hit enters the cache's
high-priority pool and would displace the filters. So a command says that it expects a collection, and one scan loads it.
A second copy of each header beside its elements would have spared key scans the elements, at an estimated 20% more entries
per checkpoint. It was not built.

**Too few read threads.** At a device latency of 0.3 ms, eight threads with four loads per job gave a read p99 of 53 ms, and
32 threads with one load per job 2.7 ms (one run each). But 32 threads took about 13 MiB from each cache, so there are 16.

**Writes waited for checkpoints.** With a cache of under 10 MiB, unpersisted writes filled it, and only a waiting write
started a checkpoint. With 16 threads and an early checkpoint together, write p99 fell from 24 to 5.1 and 7.2 ms, and with
one primary from 10.4 to 2.3 and 2.5 ms.

`benchmarks/cold_reads.py --duration 20` on the device, p99 in milliseconds:

| Version | Reads | Writes | Cached reads, alone and beside | Peak resident, MiB |
|---|---|---|---|---|
| Start, `--tuning none`, two runs | 826, 15,008 | 837, 15,008 | 0.38 and 4.0; 1.2 and 1,943 | 108, 109 |
| Three primaries on one device | 1.9, 2.3, 75 | 5.1, 7.2, 102 | 0.37 and 0.46; 0.30 and 0.36; 4.0 and 19 | 105 to 106 |
| One primary (`--partitions 1`) | 1.1, 1.2, 2.2 | 2.3, 2.5, 7.2 | 0.30 and 0.36; 0.32 and 0.42; 0.40 and 0.66 | 104 to 106 |

The third runs, and the second of the old version, fell into a period in which cached reads alone were slower too. Three
primaries use about 85% of the device, so any other load queues them. The rows differ in `--tuning` as well.

Reads per miss rise as appends spread collections over the levels: 1.08 to 1.23 within a minute. With one partition they were
1.5 from the start, which was not diagnosed.

## Loads on the event loop

With ten times the keys of `peak.json`, 20 to 35% of the requests miss right after the preload. The figures are from the scale model of
`compaction-debt.md` at 100,000 ops/s, one run each, as p99 of reads / writes in ms.

**Roofline.** A miss in the page cache needs about 13 filter probes and 10 index probes, each a miss of the processor's cache and of the TLB
(0.3 µs in a virtual machine), and one copy, checksum and decompression of 16 KiB (6 µs): 13 µs. It took 140 µs on the read threads.
Half of that was the search for the filter partition, and the creation of an iterator, for each table of level 0. A seventh was wake-ups.

| Change | Result | Kept |
|---|---|---|
| Level 0 with unpartitioned filters and fewer tables, reused iterators, the lock-free block cache | 140 to 75-80 µs on the read threads. Measured only together | Yes |
| Loads on the event loop | Loops and read threads together: 3.0 to 2.3 cores. 11 / 25 and 7.6 / 19 became 7.4 / 19 and 6.0 / 17 | Yes |
| At most 4 instead of 16 per turn (six servers on 9 cores, 200,000 ops/s) | 1.5 / 4.4 against 1.6 / 4.9, and 3.5 / 8.5 against 2.3 / 7.8 with a cold cache | 10 |
| Run them after the turn's output; at least 6 loads per job while loads need no device | Not measured alone | Yes |
| Seven scans in eight do not fill the block cache | Within the noise | Yes |
| Blocks of 8 KiB; no partitions in any level | Within the noise | No |
| Huge pages at 1 GiB | The memory monitor splits them, or else shrinks the cache by a third | No |

A miss still costs about 50 µs, four times the roofline, spread evenly over RocksDB's read path.

The loop must never wait for the device. RocksDB's C API cannot replace its file system, and its "block cache only" mode would serve 3% of
the loads. With `mmap`, an evicted page blocks and a bad sector is a signal. So the executable defines `pread`, which uses `RWF_NOWAIT`
on the event loop. Workers create and drop the loop's iterator, since that takes the mutex of the database. The loop can still open a table that
no load has used since a restart.

Not built: writes without a prior read. A `SET` needs the old header for the key count, and to delete the elements of a collection.

[`table-reader.md`](table-reader.md) continues from here, and replaces the iterators and the definition of `pread`.
