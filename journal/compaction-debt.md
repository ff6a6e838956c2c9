# Compaction debt and write overload

**Problem.** Ingestion is exempt from RocksDB's write stalls. A checkpoint waited 2 s at 32 level-0 tables and then went ahead, compaction
had a rate limit that needed a minute to rise, and writers ran at full speed until three checkpoints were unapplied, and then stopped.
After a bulk load, level 0 made a miss cost 140 µs, and the read threads then starved the compaction that would have cured it.

Unless a figure says otherwise, it is measured on a *scale model*: half the keys of `peak.json` times ten (3.3 GB per server), three servers
of 1 GiB on five cores of an 8-core virtual machine, and one run. Such machines vary by a factor of two. Latencies are p99 of reads / writes in ms.

## Roofline of a written byte

| Step | Times per byte | CPU per GB |
|---|---|---|
| Log | 1 | In the event loops' 35 s, with the requests |
| Checkpoint | 1 | 20 s |
| Level 0 into the base level | 1 + base ÷ batch, about 2.2 | 20 to 25 s each time, with entries of about 60 bytes |
| Each further level | 1 + about half the ratio of the sizes: 3.5 at 3.3 GB, and 11 at 30 GB (calculated) | The same |

A preload wrote 27 GB to the disks before the change, and left its debt unpaid. It now writes 58 to 60 GB. Compaction is bound by CPU, not by
the disk, and its profile is flat. One core therefore sustains about 8 MB/s of small entries at 3.3 GB, and 3.5 MB/s at 30 GB (calculated).

## Options for the shape

| Option | Result | Kept |
|---|---|---|
| Size-tiered runs with our own picker | Calculated: 8 rewrites instead of 13 at 30 GB, and 4 during a pure load. It needs 1.5 times the disk instead of 1.15, and each load consults up to six runs instead of three | Not built. It is the way to a constant preload rate |
| RocksDB's universal style | A full compaction needs the size of the data in free space | No |
| A base level of 16 or 20 checkpoints instead of 8 | A preload of 98 s against 109 s, and 82 s against 99 s. But one compaction of level 0 then took a minute, with 13 to 17 tables for loads to consult | No |
| Level 0 compacted at 4 or at 10 tables | 4: no gain. 10: requests failed right after the preload | 6 |
| LZ4 only in the last level | LZ4 was a sixth of a checkpoint's CPU time. Tables grew by a tenth. Not measured alone | Yes |
| Three subcompactions | Level 0 was compacted by one thread, for 17 s at a time. Not measured alone | Yes |

## The controller

A compaction filter that keeps every entry is the hook through which compactions sleep and change their priority.

| Rule for urgency | 100,000 ops/s right after the preload |
|---|---|
| The release | 499 / 534 and 671 / 729, after 13 s at half that rate |
| Checkpoints use half, or a quarter, of the permitted rate | Mostly 80 to 2,000, and failed requests in about half of the runs. The average rate outlasts the load by seconds, during which unlimited compaction meets a cold cache |
| The server has just held a write (kept) | 5.3 / 11, 21 / 28, 12 / 19, 22 / 34, 2.4 / 17, 7.6 / 22. These builds also have io_uring and the last changes of `cold-reads.md` |

A debt that holds no writer and is not in level 0 harms nobody, so it is paid slowly.

The first law halved the write rate per unit of debt, and counted each level's excess separately. Moving level 0 into the base level then
*raised* the debt by up to two units. With 512 MiB of memory the rate fell below 5 MB/s, and a preload failed. The excess is now that of the
sum of the upper levels, the law is quadratic, and a unit is at least 512 MiB.

## Admission

Memory for new entries is released during a checkpoint, linearly up to two thirds at the duration of the previous one, and then
hyperbolically. It needs no progress report from the job, so it also works with one partition, and in the simulator.

Longest time for which a partition completed none of 2,000 small writes per second, beside the preload (`benchmarks/write_overload.py`):

| Version | Stall | Requests held for 4 s |
|---|---|---|
| The release, which never pays its debt | 2.7 s | Not counted |
| Release in every turn | Not measured | 0 to 2,155. New writes took each byte before a held one woke |
| Steps of 40 ms | 7.5 s; one preload of two failed | 1,444 to 5,761 |
| Also arrival order across partitions, and no passing | 8.0 and 11.6 s | 59 and 2,083 |
| Steps of 300 ms, and the quadratic law (kept) | 1.6, 1.7, 1.8 and 7.9 s. In the last, the small client refused its own calls as overloaded | 0 |

The wrong guess was that smaller steps are smoother. The slowest member's own primaries use up a small step before the other primaries
hear of it. What remains is the queue of the bulk load itself, 13 MB at 10 to 25 MB/s, behind which a small write waits. Fair queues per
connection would remove that, and were not built.

With six servers of 512 MiB on the five cores, the release took 135 s with a stall of 0.3 s, and this version 162 s with 7.5 s. The minimum
unit of 512 MiB followed from that run, and has not been measured there.

## 15 GB per server

Three servers of 4 GiB, each on its own 8-core machine, with 10 partitions, before the quadratic law. The preload took 350 s.
Tables grew by 55 MB/s in the first minute, and by 25 MB/s during the sorted sets at the end. Level 0 never had more than 9 tables.
With the page cache then limited to about 4 GiB, and a network whose round trip is 2 ms at least:

| Load per server | Reads p50 / p99 | Writes p50 / p99 | Level 0 | Data directory |
|---|---|---|---|---|
| 2,833 ops/s for 100 s | 2.6 / 8.4 | 7.4 / 17 | 10 to 14 | 15.6 to 16.9 GB |
| 28,333 ops/s for 240 s | 4.3 / 19 | 13 / 33 | 5 to 17 | 14.6 to 17.6 GB |

No request failed, and the peak resident size was 3,970 MiB. After `SIGKILL`, a server was ready in 0.3 s.

## The whole change on 9 cores

[The figures](earlier-performance.md#default-settings) include the new failure detection, which was written at the same time. With the earlier
detection and an earlier controller, single runs at 200,000 ops/s had 1.4 / 4.6 and 1.6 / 4.9 once the first seconds had passed, and 5.6 / 14 at 300,000.
Whether the evictions during the preload come from the detectors, from io_uring or from unlimited compaction was not traced.

## Admission by rate

The sections above describe the leveled tree, which [compaction-shape.md](compaction-shape.md) replaced, and admission in steps of 300 ms.

Steps failed because a member only said *stop* or *go*, and its own primaries heard it first. A member now offers every primary the same rate: its
free memory per 200 ms. That memory falls until the rates add up to that of the engine, so no member needs to know how many primaries write.
A connection with a backlog yields to lighter ones, so a small write no longer waits behind the queue of a bulk load.

`benchmarks/write_overload.py` on the scale model, with the builds alternating:

| Version | Longest stall | p99 of the small writes |
|---|---|---|
| Steps of 300 ms (c38a4ce) | 1.42, 1.76 and 1.41 s | 1.06 to 1.24 s |
| Rates, with the leveled tree | 0.60 s | 267 ms |
| Rates, with the tiered tree | 0.61, 0.50, 0.79 and 0.60 s | 153 to 220 ms |

Writes of 7 MB timed out beside a bulk load on a large cluster. Capacity is now renewed only in the tick that wakes the held writes, and a new write
does not pass a woken one. That failure was not reproduced, so it is unknown whether this cures it. The clients of one proxy still share a backlog.

## The rules at a79fa6c6

The keys are divided into about 32 *shards*, and more once these would exceed a third of the largest compaction (2 GiB from 3 GiB of
memory on). Keys of kilobytes make fewer shards, because each table keeps two keys in memory. A checkpoint adds one sorted *run* to each shard, and a compaction merges runs of one shard.

| A shard is compacted | What is merged |
|---|---|
| With more than 8 runs, or 9 during a bulk load | The newest runs |
| While deleted and overwritten data exceed an eighth of all tables, and 8 checkpoints | All runs, in the shard with the highest share of it |
| If two thirds of it are garbage, or its tables extend into other shards, as after a split or an upgrade | All runs |

The *debt* is a third of the runs beyond 10, in the shard that has the most.

| What | Rule |
|---|---|
| Checkpoints | Are written at up to 256 MiB/s ÷ (1 + debt)², and at least 1 MiB/s |
| Client writes | May use three checkpoints of memory, whose free part is released as the current checkpoint proceeds. When little is free, a member lets each primary write five times that amount per second |
| Held writes | Continue every 16 ms, oldest first. A connection with a backlog yields to lighter ones, by 3 s at 512 KiB |
| Compaction while writes are held, or with 20 runs | Has no rate limit, and up to 4 compactions run at nice 5 |
| A compaction of long keys or large values | Starts beside another such one only if their estimated buffers fit in twice the block cache |
| Any other compaction | At most two large ones run at once. All share 8 MiB/s, plus 2 MiB/s per run beyond 9, plus 4 + 2 × debt times the rate of checkpoints. Excess garbage multiplies that by up to 16 |

Checkpoints and compactions that hold no writes, and copies, digests and scans, run in the scheduling class `SCHED_IDLE`, so that
they never keep an event loop from a core. If one gets no CPU time for 50 ms, all return to the normal class for 500 ms.
This needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20, which the systemd unit sets (Docker: `--ulimit nice=20`). A plain start without root has neither, and they then only have nice values.
