# Loads without RocksDB's iterators

**Problem.** `peak-10x.json` at 200,000 ops/s saturated nine cores, and 400,000 collapsed. Right after the preload 28% of the requests miss,
and still 17% after 45 s. These misses are mostly first accesses, so no admission or eviction policy avoids them. Only their cost can fall.

A profile at 38,000 misses per second, on a busy machine:

| Cores | Where |
|---|---|
| 2.7 | The kernel, under the event loops: sockets, wake-ups, the log. This part shrinks as batches grow |
| 1.2 | RocksDB's read path on the event loops: 31 µs per miss, and about 40 with its system calls and allocations |
| 1.6 | The rest of the event loops |
| 0.6 to 0.9 | Compaction |
| 0.1 | Checkpoints |

No function of RocksDB had more than 2%. A seek creates an iterator for one table of each level, with its index and filter readers, looks up
five or more blocks in the block cache, and seeks in every table of level 0, also for a string that the first table has.

**Roofline.** About 12 filter lines and 20 other misses of the processor's cache, partly overlapped (2 µs). One `preadv2` of 16 KiB from the page cache
(3 µs), its checksum (1 µs) and, in the last level, its decompression (3 µs). A sorted set adds 60 entries (3 µs). That is 9 to 12 µs.

## Options

| Option | Result | Kept |
|---|---|---|
| Huge pages (`--memory 2GiB` on the same data) | 32 µs in RocksDB against 31. The guess that TLB misses dominate was wrong | No |
| `Get` for strings on the event loop | Not built. It can take the mutex of the database, and helps no collection. On the read threads it cost about 35 µs | No |
| Writes without a prior read | Not built. Plain `SET` is 8% of these requests. Each payload has the exact key counts, and replacing a collection must delete its elements, so backups would have to read instead | No |
| Blocks of 8 or 4 KiB | Calculated: 2.5 to 4 µs less. But a sorted set of 3 KB then spans two blocks in 40 to 75% of the loads instead of 20%, and a device limits reads before bytes | No |
| One engine value per small collection | It would also cut compaction. It needs a new layout, a migration, and reads at each checkpoint of a backup | Not built |
| Our own reader of the table files | See below | Yes |

## The reader

It knows one format, and one kind of scan. Anything else is declined, and RocksDB continues after the last visited key. So RocksDB
still decides what is damage, and tables in any other format stay readable. A range deletion that overlaps the scan is declined too, since its
effect depends on sequence numbers and on the bounds of its table. Reverse scans were left out for a similar reason: they meet the oldest version of a key first.

The reader replaced the pool of iterators, their backoff, and the definition of `pread` that had kept RocksDB from blocking. It also made the
hint unnecessary that a command expects a collection, because it stops at the first table that has a string.

The cost is about 800 lines that depend on RocksDB's format. The format version is set explicitly, and `tests/object_scans.rs` fails if fewer than 90% of its scans run inline.

One thread, 3.3 GB in the page cache, random keys, on a busy machine, before filters were prefetched. RocksDB's column includes a snapshot and a new iterator per load.

| Object | RocksDB, µs | The reader, µs |
|---|---|---|
| String | 39 | 14 to 19 |
| Hash of 8 fields | 58 | 16 to 17 |
| Sorted set of 30 members | 60 | 23 to 24 |

In the server, the user time of the engine fell from 31 to 11 µs per miss. More than half of what remains is proportional to the block size.

| Change | Gain by itself |
|---|---|
| The reader on the event loop only, with `Get` for strings on the read threads | 400,000 ops/s still collapsed: a turn with more than 10 loads sent all to the threads, which used 2.6 cores |
| The reader on the threads too, 32 loads per turn, and a prefetch of all filters | Measured only together. On an idle machine, 400,000 ops/s with 99% of the loads inline, and 0.03 cores of read threads |

## Writes after a failover

A promotion replays the unapplied writes, which leaves collections with a known header and mostly unknown elements. Each new member then loaded
its own page in a job. The first miss in a collection of at most 256 elements now loads all of it, and forward pages run on the event loop. In
`one_load_completes_a_small_collection_whose_writes_were_replayed`, a page and 19 appends need one load.

## Other workloads

Six servers of 256 MiB on nine idle cores, 15 s right after the preload, with the reader and leveled compaction, one run each:

| Workload | Data per server | Misses | Read p99 | Write p99 |
|---|---|---|---|---|
| `documents.json`, 15,000 ops/s | 1.1 GB | 56% | 0.62 | 4.8 |
| `timelines.json`, 40,000 ops/s | 0.4 GB | 29% | 0.81 | 5.7 |
| `tokens.json`, 70,000 ops/s | 0.35 GB | 71% | 1.3 | 48 |

Loads were no longer the problem in any of them. The tail of writes came from a few log writes of 20 to 100 ms. In a block trace of `peak-10x.json`, nearly all
pauses of the device above 1.5 ms ended with a discard. The reclaimer freed tables at once whenever two compactions were queued, and otherwise at a fixed 128 MiB/s per server.
It now queues 512 tables, and its rate follows its backlog from 32 MiB/s on.
With that and size-tiered compaction, measured only together, `timelines.json` had 1.2 / 3.4 and `tokens.json` 0.97 / 3.9.

## The search for the tables of an object

In a profile of `peak-10x.json`, a sixth of a load was cache misses on the way to the filters. Each shard uses its own levels, so a load searched every
level, and fetched the filters of tables that did not contain its key. One search now yields the tables that overlap the object, and each step of their
filter lookups is prefetched for all of them. Indexes store a shared prefix once, and compare the eight bytes after it.

`cargo run --release --example load_cost DIRECTORY` measures loads from the page cache. These are µs of one thread on a busy Xeon, in the last two or three rounds of one run:

| Change | Data | String | Collection of 25 entries | Tables |
|---|---|---|---|---|
| Before | 3.5 GB | 22.1, 23.3 | 26.2, 26.3 | |
| One search, overlapped lookups and shorter heads | The same | 13.4, 13.8 | 18.0, 19.8 | |
| That with blocks of 16 KiB | 0.5 GB | 6.7 to 9.3 | 11.2 to 14.0 | 500 MiB |
| **8 KiB** | The same keys | 4.8 to 5.6 | 7.9 to 10.2 | 536 MiB |
| 4 KiB | The same keys | 4.5 to 4.7 | 7.1 to 7.4 | 609 MiB, and 30% more compaction time |

The earlier objection to smaller blocks was a second round trip to the device. The index shows whether an object continues in the next block, so both are now requested together.
Tables may have 64 MiB, because 16 GB in tables of 32 MiB need more than the 768 descriptors of a small file limit (calculated). Neither change was measured alone.

## Immediate loads

A miss parked its request, and ran it again in a later turn. In a RESP pipeline of one partition, each miss thus cost a turn and a confirmation. A load from the page cache now ends within the attempt.

`peak-10x.json` on six servers with nine idle EPYC cores, three alternating runs, each 4 s after a restart with an empty cache:

| Loads | Goodput of 800,000 ops/s | µs per operation: loops + read threads | p99 of reads / writes at 300,000 ops/s |
|---|---|---|---|
| Parked, and on threads above 8 per turn | 724,000, 738,000, 560,000 | 7.5 + 2.7, 7.3 + 3.0, 9.4 + 4.2 | 2.2 / 4.2, 4.2 / 7.2, 2.8 / 5.3 |
| Always immediate | 544,000, 607,000, 409,000 | 11.2, 10.0, 14.9 | 1.9 / 3.4, 2.6 / 4.6, 3.6 / 6.7 |
| Immediate unless busy (chosen), on another machine and with other changes | 709,000, 620,000, 688,000 | 7.8 + 2.8, 8.8 + 3.5, 7.7 + 3.3 | 2.4 / 4.7, 3.5 / 6.0, 2.3 / 4.1 |

The guess that parking was a large part of a miss was wrong: the total is the same, and six saturated loops then left three cores to compaction. So loads are immediate only up to the
same 8 per turn, and not for 16 turns after a busier one. That gains nothing measurable here, and is kept for pipelines. At 500,000 ops/s its p99 was 145 / 144, 31 / 34 and 9.2 / 12.

At 300,000 ops/s, compaction took 4 to 7 µs per operation, and the loops were always busy. The write p99 is at 5 ms there, so the target of 500,000 under 5 ms is missed.
The profile at saturation is flat: no function but `memmove` has over 3.5%.
