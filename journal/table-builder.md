# Tables without RocksDB's builder and iterators

**Problem.** With data beyond the cache, checkpoints and compactions took a fifth of the CPU time under load, and over half of it in a bulk load. A restore cost 121 CPU-seconds per GB against a target of 30.
All figures are measured unless marked. *Busy* means 14 cores of a machine with a load average of 40 to 60, where one run varies by a third. CPU time is comparable there, and latency is not.

## Where the time went

`peak-10x.json` with 40% of its keys on six servers of 512 MiB and nine busy cores, at saturation, with 22% misses, before this change. The cells are percent of the servers' CPU time.

| Thread | All | Kernel | RocksDB | LZ4 | Allocator and copies | The rest |
|---|---|---|---|---|---|---|
| Event loop | 58 | 15 | 0.3 | 0.1 | 9 | Store 12, server 8, replication 6, commands 3 |
| Loads | 18 | 6 | 0.1 | 1.3 | 3 | Table reader 5 |
| Compaction | 12 | 2 | 6 | 1.8 | 1 | |
| Checkpoint | 9 | 3 | 3 | | 1.4 | Store and commands 1 |
| Sweep, memory monitor | 3 | 1 | 1 | | | |

About a third of the loop's time belongs to misses: eviction 4, the merge of loads 4, the second attempt and its parking about 6, immediate loads 2.5, and waking threads 2.
The estimate of garbage was 30% of a checkpoint. The bulk load before it took 208 CPU-seconds in the loops, 128 in checkpoints and 160 in compactions.

**Roofline of a rewritten GB** with 13 million entries (calculated): 0.7 s to copy from and to the page cache, 0.2 for checksums, 0.6 for the entries, and 1.5 + 0.2 for LZ4. That is 3.2 s. RocksDB needed 8.

## Design

The tables keep RocksDB's format, so 0.3.0 opens them. One builder writes those of checkpoints, imports and compactions.

| Option | Verdict |
|---|---|
| Replace RocksDB | No. A rollback needs its manifest |
| Merge by ingesting the output and deleting the inputs | No. It is not atomic, and ingestion goes above the newer runs |
| **RocksDB's interface for remote compactions, served on the same thread** | Chosen. RocksDB gives the inputs and the snapshots, checks the numbers of entries, and installs the result |
| Merge range deletions too | Not built. Their bounds depend on those of each table. Such a compaction is left to RocksDB, like one that meets damage or a full disk |
| LZ4 with an acceleration of 2, 4 or 8 | No. 1.28, 1.02 and 0.77 s per GB against 1.48, but 76%, 80% and 89% of the size against 74% |
| No LZ4 in small merges | Not built. It would save about 3% of a bulk load (calculated), and write more to the disk |
| Sort the elements of a checkpoint by their first 8 bytes | Dropped unmeasured: the profile bounds its gain at 0.5% |

Owning the builder also gave these:

- A block ends between objects, and its separator follows all keys of the last one. A load of a small object reads one block.
- The first key does not count toward the size of a block. A set of 8,000 members with a name of 17 kB takes under 1 MB instead of 270.
- A table records its largest value, so a checkpoint searches for overwritten large values only in shards that have one. It samples five keys per shard and part instead of about 20, with the same variance (calculated).
- The outputs of a merge end at the boundaries of the shards, and the copy through a memory file is gone.

One test failed at first: a table could now end with a large value, and the estimate for a deleted range omitted the boundary key. It had always done so.

## Each change's gain

| Change | Load | Before | After |
|---|---|---|---|
| Builder and merge | The bulk load above, busy: CPU-seconds of checkpoints, and of compactions | 128, 160 | 70, 74 |
| The same | µs per operation at 500,000 offered, busy: checkpoints, compactions | 1.5 to 1.8, 2.4 to 3.0 | 1.0 to 1.2, 0.8 to 1.4 |
| The cheaper estimate; prefetches in the eviction; a checkpoint leaves `SCHED_IDLE` after half of its interval | Not measured alone | | |

## `peak-10x.json` on an idle machine

Six servers of 1 GiB on nine EPYC cores, `benchmarks/large_data.py`, a79fa6c6 against bc40a6f3. Each build has its own preload, and three alternating runs that start with an empty cache.

| | Before | After |
|---|---|---|
| Preload: CPU-seconds of loops, checkpoints, compactions | 396, 191, 340 | 395, 129, 190 |
| Its duration; its evictions and failovers | 124 s; 1,465 and 336 | 120 s; **3,567 and 503** |
| Goodput of 800,000 ops/s, thousands | 728, 648, 631 | 739, 691, 690 |
| 300,000 ops/s: p99 of reads / writes, ms | 2.2 / 4.3, 2.0 / 3.7, 2.1 / 4.3 | 2.0 / 3.7, 1.7 / 3.1, 2.3 / 4.1 |
| µs of compaction per operation there | 7.9, 6.2, 5.9 | 3.0, 1.8, 2.2 |
| 500,000 ops/s: p99 of reads / writes, ms | 5.5 / 9.4, 4.2 / 7.1, 4.9 / 8.2 | 5.5 / 9.1, 3.9 / 6.9, 4.9 / 9.1 |

The time of an operation at 500,000 ops/s, in µs, of the 18 that nine cores have:

| Thread | Before: on a core | After: on a core | Of that in the kernel | In a run queue |
|---|---|---|---|---|
| Event loops | 12.1 | 12.1 | 4.3 to 4.9 | 0.0 |
| Loads | 1.1 to 1.5 | 1.1 to 1.7 | 0.3 to 0.5 | 0.2 to 0.6 |
| Compaction | 2.6 to 3.1 | 1.1 to 1.8 | 0.2 to 0.4 | 1.3 to 3.3 |
| Checkpoint | 0.8 to 0.9 | 0.6 to 0.8 | 0.1 to 0.2 | 0.3 to 0.9 |

**The target of 500,000 under 5 ms is missed, and the guess that compaction caused the tail was wrong.** Halving it left the p99 as it was.
What stands in the way is the event loops. They never sleep at either rate, and need 7.2 to 7.7 µs per operation at saturation, so the median write already takes 2.7 to 3.5 ms, and the median read 1.5 to 2.0.
The slowest 1% also wait for the three shared cores: in 14 s, 761 jobs of the read threads took over 3 ms, and spent three quarters of that time in a run queue.

The preload did not get shorter although it used less of the cores, so the shared disk probably limits it; that was not measured. Its evictions rose in this single pair, and their cause was not traced.
A preload of 17 GB per server with `direct-io` did not end within the 330 s that it was given (it took 396 s before), so neither the run of 30 minutes nor the cost of a device miss was measured again.

## Restore

1.3 million keys of `peak.json`, 0.63 GB as commands, into three servers with 64 partitions on busy cores, with the following 12 s. One run each, in CPU-seconds per GB:

| | Tool | Loops | Checkpoints | Compactions | All | Duration |
|---|---|---|---|---|---|---|
| Before | 35 | 33 | 26 | 24 | 121 | 10.4 s |
| After | 22 | 26 | 18 | 9 | 78 | 7.3 s |

The tool's export opened an iterator for each collection, and now scans once per chunk. The flush of an empty partition left a range deletion, which would have sent the first merges to RocksDB; a checkpoint now omits it. No change touched the loops, so their difference is noise.

**The target of 30 is missed.** The first touch of the virtual machine's memory is a sixth of what remains. Three replicas need 3 × (3 + 3.2) s for a checkpoint and one rewrite at their rooflines (calculated), which leaves 11 s for the tool and the loops.
They need 48, because each member is parsed, executed, and put into two overlays and the cache. Only a restore that installs tables, as a copy does for 6.5 s per GB and replica, can reach the target.

## The failures after a restart

They were calls that the native client shed, all in the first second. Each request then misses. A load waited for a thread to open each of about ten tables with six dependent reads, and then for one read of the device per partition of a filter, run after run.
Now an open reads the whole filter and index in two sequential passes, a new table that overlaps an open one is opened before it is published, and a start opens tables with eight threads, up to a third of their budget.

Three servers with 4.4 GB each and `direct-io`, in the first second at 10,000 ops/s each, on busy cores, two alternating runs:

| Build | Shed of 30,000 | p99 of reads, ms |
|---|---|---|
| Before | 1,104 and 606 | Failed |
| Whole filters at each open | 0 and 0 | 67 and 103 |

With the opens at the start too, the write p99 of that second was 2.9, 4.6 and 3.1 ms, against 339, 68 and 81 before, in three alternating runs. Their preload had been shed at 95% on the overloaded machine, so 2% of the replies lacked their key, in both builds.
The fix has not run with 17 GB.
