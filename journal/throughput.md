# Throughput at the peak rate

**Problem.** 850,000 ops/s of `peak.json` on 9 cores, with read and write p99 each under 5 ms.

Figures marked *quiet* come from an otherwise idle 32-core virtual machine. The others come from a machine with a load
average of 35 to 90, where only CPU time is meaningful. Latencies are p50/p99 in milliseconds. The cluster has 6 servers
with `--memory 4GiB` and one disk.

## Roofline

| Cost at 850,000 ops/s | Estimate | Measured at the end |
|---|---|---|
| Executing requests, with cache misses | 2 µs each: 1.7 cores | 3.3 cores of user time in the event loops, replication included |
| 460,000 replica appends and acknowledgements | 0.5 µs each: 0.2 cores | |
| Sockets: 6 loops, 2,500 turns/s, 11 connections each, about 10 µs per send and receive | 1.7 cores | 1.9 cores |
| Log: 6 x 1,500 batches/s at 50 µs | 0.5 cores | 0.5 to 0.7 cores |
| Checkpoints | 1.5 µs per write: 0.7 cores | 0.4 to 0.6 cores |
| Compaction, averaged | 1 core | 1.2 cores |

CPU fits. A write needs three one-way hops, the rest of the backup's current sync, and a sync of its own, on the slowest
of three replicas. The six logs share one virtual disk with a single queue, on which a sync alone has a p99 of about 1 ms
with six writers. Checkpoints and compaction write to the same queue. So the limit is the write tail, not the rate. The next two
sections are the first attempt at it.

## What each change gained

| Change | Result | Kept |
|---|---|---|
| Review membership only when something changed | The review was 4% of the profile | Yes |
| Prefetch the objects of the next 16 requests | User time of the loops fell from 3.9 to 3.1 cores (one run each). On a single hot key, where nothing misses, saturation fell from 2.0 to 1.6 million reads/s, mostly for this reason | Yes |
| Pace turns: a busy loop starts one turn per 400 µs and sleeps without watching sockets (commit 95ff7e0) | CPU at 600,000 ops/s fell from 7.7 to 6.6 cores. *Quiet*, at 850,000: writes rose from 2.7-2.9/7.1-7.3 to 4.1-4.2/9.4-10.2, reads from 0.45/1.2-1.4 to 0.7/2.7-3.0 | No |
| Rate-limited compaction, 128 MiB checkpoints, 256 KiB writeback, heap populated in the background | *Quiet*, two runs each: read p99 fell from 325-470 to 5-96 in the first 15 s after the preload, and from 5.6-12.6 to 2.7-3.0 in the next 15 s. The four were measured only together | Yes |
| Universal compaction and default time slices, together | *Quiet*: write p99 rose from 7.1-7.3 to 11.4-11.8 | No |
| Five servers, 200 µs pacing and universal compaction, together | *Quiet*: reads 0.75/3.9, writes 4.5/10.5-10.9 | No |
| Fat link-time optimization | *Quiet*, five pairs: CPU time within 1 to 4%, write p99 lower in three pairs. It adds minutes to every build of the tests | No |
| Short scheduler time slices for the loop and the log thread | Not measured alone | Yes |
| Log blocks that never grow | Not measured alone | Yes |
| Handling job completions again before a turn ends | Not measured alone. Before it, the log thread idled for 300 µs (p50) between writes of 300 µs | Yes |

## Wrong guesses

- **Pacing.** Half of an unpaced loop's time is system calls and wake-ups, and on the loaded machine pacing lowered p99
  (36 to 12 ms) because cores were scarce. On a quiet machine the saved core is not needed, and a write pays the delay at
  each of its hops.
- **Idle priority makes compaction free.** All servers reach eight level-0 files within seconds of each other, and then
  used 2.4 to 3.4 cores for 9 s. With no idle core left, the event loops waited for cores, and read p99 reached 165 ms.
- **A rate limit suits every server.** At `--memory 256MiB` checkpoints are small and frequent. A preload took 37 s with
  the limit against 30 s on an earlier build without it, and stopped for whole seconds. Small budgets have no limit.

- **Huge pages are simply faster.** On this kind of virtual machine the host backs each fresh huge page on demand. Just
  after a preload, at 400,000 ops/s, a cluster with them (`--memory 4GiB`) had made 1,498 evictions and even delayed the
  load generator by 105 ms at p99; without them (`--memory 1900MiB`), 124 and 7 ms. Without them, however, the loops were
  saturated at 850,000 ops/s (writes 7.8/98). They stay on from 2 GiB. The larger checkpoints probably make the seconds
  after a bulk load worse than they were in the baseline, since they need more fresh memory; that was not isolated.

## The tail, second attempt

The first attempt ended with a p99 of 21 to 104 ms and blamed the shared disk. That was mostly wrong. This time each stall
was traced before anything changed: per-second scheduler statistics of each thread, and kernel tracepoints for wake-ups,
block requests and system calls.

**The disk alone.** Six writers of 12 KiB with a sync each had a p99 of 0.87 ms. A background writer changed that to 0.87 at
100 MB/s and to 1.3 at 400 MB/s, buffered or direct, in 64 or 256 KiB pieces. Deleting a file of 64 MB stalled them for 26 ms,
because the file system is mounted with `discard`.

| Cause | Evidence | Change |
|---|---|---|
| Two event loops shared a core while others were idle | During checkpoints, loops spent 30-39% of a second in the run queue with 0.9 cores idle. A loop needs half of a core for its requests, so it fell behind by 300 ms | `--loop-cpu` |
| All six checkpoints ran at once | Only the interval had jitter, and under load the limits of size and of replay trigger | Jitter on every limit |
| The loops took faults of fresh huge pages, 10 ms each | About 50 turns over 5 ms per run, all in the kernel's page clearing | See below |
| A log write needs three wake-ups of its thread | 4% of those wake-ups waited over 0.5 ms for a core. The device answered 99% of requests within 1 ms | `--io-uring` |
| Compaction read its inputs from the device | RocksDB's table writer evicts its file from the page cache. Reads into fresh pages block the device's single host thread | Tables are written through a file in memory; disk reads fell from 2,500 to 28 MB per run of 45-50 s |
| Deleting compacted tables | The discards above | They are truncated by 1 MiB every 8 ms |
| A checkpoint built one batch of up to 256 MiB | Fresh memory for each | One replica at a time |

**The heap reserve did the opposite of its purpose.** It allocated a probe of 64 MiB to find where the heap grows, and then
populated that range. mimalloc returns any block of 32 MiB or more to the system as soon as it is freed, so each probe
discarded the previous reserve, and the thread used 0.17 cores for nothing. The purge every 30 s added more faults. Now
nothing is purged below the budget, and the whole arena up to the probe is populated. Faults of the event loops fell from
18,000 to under 5 per run. The price is that resident memory does not shrink after a load ends, and is about 250 MB higher.

*Quiet*, 850,000 ops/s for 25 s right after the preload, one run each, with the new reserve, the jitter and the streamed
checkpoints, and before the two changes to tables. Those three were not measured separately.

| Loops pinned | Log writes | Other | Reads | Writes |
|---|---|---|---|---|
| No | Thread | | 0.53/1.6 | 2.6/7.6 |
| No | io_uring | | 0.42/1.2 | 1.7/4.3 |
| Yes | Thread | | 0.39/1.1 | 1.8/3.8 |
| Yes | io_uring | | 0.41/1.1 | 1.6/3.6 |
| Yes | io_uring | The generator polls without sleeping | 0.34/3.6 | 1.7/6.4 |
| Yes | io_uring | The same, with 7 servers | 0.33/1.1 | 1.6/3.7 |
| Yes | Thread | Polling generator; background threads in `SCHED_IDLE` | 0.36/1.3 | 2.1/4.7 |
| No | io_uring, always through a kernel worker | Background threads in `SCHED_IDLE` | 0.43/1.4 | 2.1/6.2 |
| Yes | The same | Polling generator | 0.33/1.4 | 1.9/6.2 |
| Yes | The same | Polling generator; output is also flushed before clients are served | 0.38/1.4 | 1.9/5.6 |
| Yes | The same | Polling generator; `--direct-io` | 0.33/1.1 | 1.8/5.2 |

In the fifth row the balancer made no role swap, so the busiest loop kept more load; polling is probably not the cause.

**Why both are options.** Pinning is right only if the core is free, which a process cannot know. A submission to io_uring
runs the file system's write path on the event loop, and ext4 updates the file's time there, which with a journal can wait for
the disk. Forcing a kernel worker avoids that, but brings the wake-up back and lost most of the gain. The test machine's file
system has no journal. With io_uring, the kernel issues the flush on the core that takes the disk's interrupts, which is
not among the nine; that core was about a third busy.

| Also tried | Result | Kept |
|---|---|---|
| `SCHED_IDLE` for background threads, unpinned, on a busy machine | Read p99 fell from 211-312 to 11, because the scheduler treats such a core as idle. But an unprivileged thread cannot leave that class, and with scarce cores checkpoints starved until writes were held for 2 s | No |
| The log thread on the core of its loop, on a busy machine | No remote wake-up, but it takes 15% of that core: 0.60/9.9 and 3.7/22 | No |
| Seven servers with log threads, on a busy machine | Two cores were too few for the logs and checkpoints; writes were held for 5 s | No |
| An unshared open block in each replica's log; short integers without `memcpy` | They were 2.6% and about 2% of a loop's profile. Not measured alone | Yes |

## Other traffic

With these changes, four of the nine patterns clearly beat `baseline`, and two were clearly worse.

- **One hot key** saturated at 1.35 to 1.74 million reads/s against 2.0 to 2.2, because the prefetch parses each request twice.
  It now stops for the rest of a read when 16 requests name one key: 1.60 and 1.59 million against 1.40 and 1.27, alternating on
  a busy machine.
- **Unpipelined clients** had a p99 of up to 105 ms. That pattern starts 1 s after the preload, whose checkpoints still run and
  make unpinned loops share cores. Started one second later, its p99 was 1.6 to 2.0 ms for reads and 4.1 to 5.4 for writes in four
  runs. The benchmark keeps its early start, since a real bulk load has the same effect.

## Thirty minutes at the peak

One run on a busy machine (load average 30 to 85), with pinned loops and io_uring; [the figures](earlier-performance.md#thirty-minutes)
are recorded. The inboxes grew the tables to 4.5 GB per server, and compaction grew with them to 1.3 cores on average.
The loops took 522 page faults. That is the number of huge pages in the last 64 MiB of each arena, which the probe of the
reserve skips; they are now populated too. The stall in the 28th minute was not traced.

## One log or several

Measured at the device, not in the product: six servers' worth of writers in a closed loop, each with a direct write and a
sync, and 16 KiB per server and round. Three alternating runs on a busy machine, whose tails were noise.

| Logs per server | Median time of a synced write, ms |
|---|---|
| 1 | 0.41, 0.58, 0.48 |
| 2 | 0.59, 0.84, 0.56 |
| 4 | 0.91, 1.46, 0.78 |

A synced write costs the device about the same whatever its size, so more logs only lengthen its queue. One log stays.

## Not tried

- **A second log write queued behind the first.** It would close the rest of the log thread's gap, but recovery relies on
  a batch being written only after its predecessor has been synced successfully.

## The lookahead's second parse

A review asked that execution reuse the parse of `lookahead.rs`, and took the exception for a run of one key to hide its cost, as
the entry above does. That was a wrong guess. In a loop of its own, the lookahead's parse of a `GET` takes 8.5 ns for RESP and 7.8 ns
for a native call, about 2% of a request. What the exception saves is mainly the slot, the hash and the probe of each key.

Server CPU time per request on one hot key, in ns, as the median and range of seven alternating runs on a busy machine:

| Variant | RESP | Native |
|---|---|---|
| With the exception | 382 (359-462) | 601 (457-635) |
| Without it | 428 (331-549) | 640 (463-834) |
| Without it, parsing but prefetching nothing | 409 (335-578) | 533 (469-738) |

The noise exceeds the differences. Reuse was not built. It can gain only those 8 ns, and is not simpler: the RESP parser has state,
and a request can change the size limit or the protocol of the next one, so parsed requests would have to be invalidated.

## The queue of long requests and the budget for large replies

Both add work to every turn, so 5a95fee and a7310ea ran alternately on an idle machine, three times each.

| Rate | Write p99 before, ms | After | Cores before, after |
|---|---|---|---|
| 850,000 ops/s for 60 s | 3.7, 6.7, 7.9 | 3.6, 5.1, 4.1 | 7.0-7.2, 7.0-7.1 |
| 1,150,000 ops/s for 10 s | 5.7, 12.9, 11.9 | 9.9, 295, 7.2 | 7.8-7.9, 7.5-7.7 |

Five more pairs were meant to explain the 295 ms, but the host withheld CPU time in four of them, and both builds then took 100 ms or more.
The remaining pair had 12 ms before and 17 ms after. There is no evidence of a cost at the peak rate; the outlier is unexplained.
