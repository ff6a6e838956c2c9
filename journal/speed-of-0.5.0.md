# The speed of 0.5.0

[The comparison with 0.4.0](../docs/results/performance.md#this-release) shows no gain beyond the spread of its runs. This entry has the method, where the time goes, and what stands in the way. All figures are measured unless marked.

## Method

Commits b4d11203 and 26e2be92 alternated three times on an idle 32-vCPU EPYC virtual machine, with validated replies:

```sh
benchmarks/throughput.py --load-cpus 10-25 --warmup 2 --rates 850000:8 1700000:5
benchmarks/throughput.py --load-cpus 10-25 --warmup 2 --bench-options=--stock --rates 600000:6 850000:6
benchmarks/outages.py primary-freeze --trials 2 --pause 3 --servers 6 --rate 600000 --server-cpus 0-8 --load-cpus 10-29 --dev-options="--memory 4GiB"
benchmarks/large_data.py --directory DATA --load-cpus 14-27 preload restart sleep:2 300000:6 500000:8
```

The changes were developed on a second machine, whose cores and disk were slower and varied by a third. Three of its verdicts did not carry over: the bulk load without failovers, the gain of huge pages for `peak-10x.json`,
and the shorter tail of Redis connections. The 300 machines were not run again, since no change concerns them; [their table](where-the-time-goes.md) stands.

## Where the time goes

| Phase | Took | Limit, and how it is counted | Typical / slowest 1% | What the machine did | Why the last were last |
|---|---|---|---|---|---|
| A native write at 850,000 ops/s | 2.8 ms | About 0.5 ms: two round trips and a sync (calculated) | 2.8 / 6.7 ms | Six loops that never sleep, and 0.4 further cores. A fifth to a quarter of a loop is the kernel | Queues at the loops: a write spans five to seven turns |
| A request of a Redis connection there | 6.3 ms | The same | 6.3 / 81 ms | The same | Probably the nine role swaps of a run, each of which stalls all connections of a server, and the busiest loop |
| Bulk load of `peak-10x.json` | 107 s | About 25 s: 30 GB of log and tables without any rewrite, at 1.2 GB/s (estimated) | Not divided by server | Of 963 core-seconds: loops 360, compactions 153, checkpoints 107, other 40, idle 300. A third of the log writes took over 2 ms | Writes were held 4 million times for checkpoints. The second machine wrote 85 GB for 19 GB of tables |
| A request at 500,000 ops/s on that data | 2.8 ms for a write | 2.3 µs of CPU, plus 2.2 for its misses (calculated) | 2.8 / 9.7 ms | Per request: loops 12.1 µs, of which 4.7 in the kernel; loads 1.6; compaction 1.2; checkpoint 0.7 | The loops, and loads that wait for the three shared cores |
| One server freezes, on the second machine at 400,000 ops/s, with debug logs | 101 ms | About 30 ms: the timeout and four round trips | Partitions, after the verdict: half 25 ms, last 30 ms | After the verdict: commit 8 ms, map 1 to 13, reconciliation 5 to 10. Replays meanwhile filled the shared cores, which the managers need | The backlog. One successor stayed saturated for over a second |

## The customer's data

One run of 26e2be92 on the idle machine: three servers of 4 GiB with `direct-io`, 15.5 GB each, and 85,000 ops/s for 13 minutes. The bulk load before it took 368 s, with 221 evictions and 98 failovers.
The target was 30 minutes, with a p99 under 5 ms throughout. It is missed.

| Step | Seconds | p99 of reads / writes, ms | Longest request, ms | MB/s read |
|---|---|---|---|---|
| After a restart | 30 | 1.7 / 5.7 | 18 | 376 |
| Warm | 150 and 120 | 1.2 / 2.8 and 1.3 / 2.9 | 77 | 255 and 194 |
| One server freezes | 30 | 5.2 / 8.0 | 47 | 392 |
| Afterwards | 60 | 5.1 / 6.9 | 18 | 232 |
| One server is replaced | 60 | 6.2 / 20 | 177 | Not measured |
| Its repair, which had not finished at the end | 330 | 5.5 to 6.0 / 7.4 to 8.1 | 32 | 245 to 321 |

The p99 does not recover after the freeze, and the cause is not established. During the repair, the read threads take up to 14 µs per request. One guess is the reader's cap of 768 descriptors at this
machine's file limit of 20,000: the servers had 727, 750 and 1,977 tables. No run has tested it.

### A cache that is too small

The same rate ran on the second machine with 4.2 GB and 1,100 MiB per server, so the inboxes outgrew the cache four times as fast. The simulator ran on other cores. It was meant to last 30 minutes, and was stopped after 21.

| Minutes | p99 of reads / writes, ms | Failed requests | MB/s read |
|---|---|---|---|
| 0 to 1, after the bulk load | 221 / 600 | 41,000 | 250 |
| 1 to 5 | 7.7 / 23 | None | 233 |
| 5 to 10 | 83 / 141 | None | 326 |
| 10 to 11, with a freeze | 18,000 / 18,000 | 850,000 | 436 |
| 11 to 15 | Failed | 456,000 | 449 |
| 15 to 20, with the loss of a server | Failed | Half of all | 492 |

The compaction debt stayed level, and so did the memory, at 1,004 MiB. The device did not: [a new member of an uncached collection](member-filters.md) costs seven reads. With untrimmed inboxes, the full size should reach this state
after about 40 minutes (extrapolated), unless each server has a device of its own.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 5 ms with the customer's data, for 30 minutes | The reads of large collections, on a device that three servers share | Above. The attempt to remove them [was undone](member-filters.md#why-they-were-removed) |
| Half the time for the bulk load | Its CPU time alone is 73 s of nine cores, and no function has over 8% of it | Profiles of the phases of strings and of collections |
| No failover in it | A shared disk that stalls one server's log for longer than the others' | [The causes that were found](bugs/0.4.0-U2-false-failovers-under-load.md) left as many as before. [Five more](bugs/0.4.0-U2-busy-shared-disk.md) were fixed later |
| A freeze of 50 ms and 30,000 requests | The timeout and the change take about 55 ms on shared cores, and five servers work off the backlog slowly | The table above |
| 5 ms at 850,000 ops/s, and a goodput of 2,200,000 | [A flat profile](cache-misses.md#what-stands-in-the-way), and ordered replies during role swaps | No function of a loop has over 3.3% |

One regression is not diagnosed: with a cold cache on a saturated device, 26e2be92 served an eighth less than 301d2af5.

## The tail of Redis connections

At 600,000 ops/s, the three runs above had a write p99 of 25, 15 and 8.3 ms, against 6.4, 7.9 and 5.8 for 0.4.0. That looked like a regression. It did not repeat in five alternating runs of b4d11203 and e7a13d44
with `--bench-options=--stock --rates 600000:6 600000:6 600000:6 600000:6`:

| Write p99 of the 20 periods, ms | Least | Median | Second highest | Highest | Periods with a p99.9 over 15 ms |
|---|---|---|---|---|---|
| 0.4.0 | 3.8 | 5.6 | 8.5 | 8.8 | 4 |
| e7a13d44 | 4.2 | 5.2 | 7.7 | 35 | 4 |

One stall of 50 to 80 ms decides the p99 of a period of 6 s, and both builds had one. Most of the longer tails are in periods with role swaps, which the first period of a run usually has. The stall behind the 35 ms had none, and its cause is unknown.

## The cost of the fixes at the limits

Commits e7a13d44 and 2b55a581 alternated four times with [the same commands](#method), without the Redis connections at 850,000 ops/s. Cells are the median and the range. The host was contended in the first two runs of e7a13d44.

| Figure, latencies in ms | e7a13d44 | 2b55a581 |
|---|---|---|
| Native write p99 at 850,000 ops/s | 7.8 (6.8 to 16.9) | 7.1 (5.1 to 8.5) |
| Millions served of 1,700,000 ops/s | 1.21 (1.10 to 1.31) | 1.32 (1.25 to 1.43) |
| Read p99 of Redis connections at 600,000 ops/s | 6.2 (5.2 to 7.9) | **10.5 (5.7 to 40)** |
| Longest write in a freeze | 73 (58 to 377) | 78 (65 to 100) |
| Thousands of requests over 5 ms in it | 103 (33 to 1,204) | 164 (38 to 216) |
| Bulk load of `peak-10x.json`, seconds | 111 (103 to 117) | 109 (105 to 116) |
| Its evictions, per run | 683, 1,785, 0, 1,062 | None |
| Its failovers, per run | 0, 218, 0, 0 | None |
| Read p50 on that data at 500,000 ops/s | 1.76 (1.49 to 1.84) | **1.93 (1.65 to 2.17)** |
| Read p99 there | 7.5 (5.8 to 29) | 7.0 (4.2 to 19) |

The two bold figures may be regressions, and are not diagnosed. The first is one period of 6 s per run, whose spread [misled an earlier comparison](#the-tail-of-redis-connections).

Six more bulk loads ran on the code of b576da35. Five took 110 to 123 s without an eviction or a failover. The sixth had 415 evictions and 342 failovers, while the host withheld 740 vCPU-seconds.

[Four alternating runs of the optimized executables](../docs/results/performance.md#this-release) of b4d11203 and b576da35 do not show the first regression: the median read p99 of eight periods of 10 s was 5.7 ms against 5.3,
and the worst 31 against 134. The native write p99 had a median of 6.4 ms against 5.5, inside the range of 0.4.0. The 3.5 to 4.0 ms that 0.4.0 had on an earlier host did not repeat, so the README no longer claims them.

## The cost of the last fixes

Commits b576da35 and b4af13ac alternated three times on the idle machine, with [the same commands](#method), one freeze per run, and `client_paths.py --load-cpus 10-19 --proxy-cpus 20-25 --threads 8 --duration 2`. No figure is worse beyond the spread.

| Figure, latencies in ms | b576da35 | b4af13ac |
|---|---|---|
| Native write p99 at 850,000 ops/s | 7.8, 6.9, 8.8 | 6.4, 6.7, 7.7 |
| Goodput of `peak` in thousands: native | 1,045, 1,050, 1,016 | 1,183, 1,030, 1,277 |
| Redis protocol | 894, 853, 829 | 1,172, 962, 848 |
| Proxy | 885, 896, 969 | 1,020, 950, 958 |
| `large-values` through the proxy | 40, 35, 31 | 33, 35, 39 |
| `streams`, native | 452, 421, 385 | 476, 474, 450 |
| Longest write in a freeze | 99, 87, 86 | 49, 64, 73 |
| Thousands of requests over 5 ms in it | 171, 37, 331 | 35, 40, 36 |
| Bulk load of `peak-10x.json`, seconds, each without an eviction or a failover | 111, 106, 117 | 104, 111, 107 |
