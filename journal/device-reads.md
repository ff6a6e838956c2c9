# Loads from the device

## Problem

A load that missed the page cache blocked a read thread for each block: four context switches, and 60 to 140 µs of CPU depending on the machine. A saturated event loop
ran nearly all cached loads itself, because it passed them on only above 32 per turn. Filters and indexes had a fixed twentieth of the memory, and each load reread what did not fit.

**Roofline.** 8 µs for a batched read of 16 KiB, and 10 µs for the filters, the checksum, the decompression and the entries.

## Design

A scan that lacks a block requests it and fails. The driver reads the block through io_uring, and attempts the scan again; decoded blocks are kept between attempts.
Once the header of a collection is known, the blocks of all runs are requested together. The store sees only a `ScanJob`, which replaces its separate path for inline loads.

| Option | Result |
|---|---|
| An asynchronous table reader | Not built. A second attempt repeats only the searches, and the blocking reader stays the same code |
| A block cache that a prefetch fills | Not built. It needs a lock, and its own memory |
| Only read threads, each with a ring | At a moderate rate a batch has one or two loads, so it saves little: 45 µs instead of 60 |
| Only the event loop | The least CPU, but it saturates the loop |
| The loop for up to 8 loads per turn, otherwise threads with 16 to 32 each | Chosen. With one core, the limit stays 32 |

Without io_uring, the failed attempt of a buffered read still starts the read, so a batch overlaps its reads too.

Filters and indexes may take three times the engine's share, 28% of the memory, and the monitor shrinks the object cache by what they use. They need about 12 MB per GB of primaries' data (calculated).
No run here had enough data to exceed the former limit, so that gain is not measured.

## Results

Measured on an idle machine, one run each, before reads executed on arrival. One primary serves `workloads/cold.json` with `direct-io` and 256 MiB, and 97% of the requests miss.
A fully cached load of the same rate takes 28 µs of the loop, which is nearly always busy at this rate.

| At 28,333 ops/s | Loop, µs per operation | Read threads | p99 of reads / writes, ms | Saturation, ops/s |
|---|---|---|---|---|
| 0.3.0 | 36 | 60 | 3.2 / 5.3 | 30,000 |
| Only threads | 34 | 45 | 3.8 / 6.4 | 47,000 |
| Up to 8 on the loop, two runs | 36, 35 | 25, 33 | **4.4 / 5.7, 6.2 / 8.3** | 48,000 |
| Up to 32 on the loop | 36 | 3 | 5.7 / 6.7 | 51,000 |

At saturation, a miss takes the read threads 34 µs instead of 51. The tail at a moderate rate is worse. The untested guess is that a batch waits for its slowest read, and that the loop has more to do.

`peak-10x.json` on six servers with nine cores and 1 GiB each, from the page cache, misses the target of 500,000 ops/s, with all cores busy:

| Loads per turn on the loop | Saturation, ops/s |
|---|---|
| 8 | 301,000 to 355,000 |
| 32 | 174,000 to 207,000, with three times the compaction per operation, so the cause is uncertain |
| 2 | 240,000 to 269,000 |

With 8, an operation takes 18 µs of the loops, 6 of the read threads and 2.5 of compaction. The target allows 18 in total. [table-reader.md](table-reader.md#immediate-loads) has later figures.

## 17 GB per server

One run of `peak-25x.json` on an idle EPYC machine: three servers with `--memory 4GiB` and `direct-io`, 60 partitions, 12 cores and one shared virtual disk. The cluster was restarted after its preload.
`benchmarks/cold_reads.py` has the same setup. The rate of 28,333 ops/s ran for 7 minutes, not the 30 of the target.

| ops/s per server | Duration | p99 of reads / writes, ms | Misses | Device reads per second, and their mean time | Compaction debt at the end, per server |
|---|---|---|---|---|---|
| 10,000 | 20 s | 113 / 137; 2,696 requests failed | 45% | 21,000; 0.33 ms | 2.6 GB |
| 28,333 | 70 s | 9.9 / 15 | 27% | 28,000; 0.32 ms | 2.7 GB |
| 28,333 | 120 s | 6.3 / 11 | 19% | 20,000; 0.20 ms | 0.2 GB |
| 28,333 | 120 s | 1.3 / 2.7 | 15% | 16,000; 0.10 ms | 0.7 GB |
| 28,333 | 120 s | 3.4 / 4.8 | 15% | 16,000; 0.11 ms | 0.7 GB |
| 104,000 of 200,000 | 15 s | Overload | 16% | 58,000; 3.7 ms | 0.7 GB |

The target of 5 ms holds only in the last four minutes. Before, the tail follows the device's latency, which three servers with cold caches and the preload's compactions share.
At saturation the disk is the limit: the servers used five of their 12 cores. The read threads then took 49 µs per miss, against the target of 40.
The failures in the first 20 s were not diagnosed. One guess is that each table is opened by a blocking load, and each partition of a filter is read on first use.

## Overload and moves before release 0.3.0

Latencies are the p99 of reads / writes in ms. No request of the moves failed.

| Measured | Result |
|---|---|
| `write_overload.py`: 3.3 GB per server, five shared cores, four runs | Stalls of up to 0.5 to 0.8 s. The small writes have a p99 of 153 to 220 ms |
| `large_moves.py`: one machine, three runs | 0.8 to 2.2 / 4.1 to **6.9** before. At most 2.6 / **7.2** in a drain, a join or a repair, and 3.7 / **7.7** after a failover |
