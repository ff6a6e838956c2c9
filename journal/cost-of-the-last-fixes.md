# The cost of the fixes from 5cd07a2 to 45209df

Measured with `benchmarks/throughput.py --warmup 2 --rates 200000:8 600000:8` on an otherwise idle machine with 32 cores. Each of two series ran two commits in turn, three times each.
Latencies are in milliseconds.

| Rate | Figure | First series: 0822573 | 45209df | Second series: 5cd07a2 | 45209df |
|---|---|---|---|---|---|
| 200,000 ops/s | Read p99 | 1.51, 1.35, 1.22 | 1.26, 1.26, 1.31 | 1.26, 1.30, 1.06 | 1.13, 1.12, 1.09 |
| | Write p99 | 3.47, 3.39, 2.71 | 2.63, 2.57, 2.85 | 2.48, 2.84, 2.27 | 2.35, 2.27, 2.23 |
| 600,000 ops/s | Read p99 | 1,653, 797, 291 | 10,002, 42, 92 | 14, 67, 12 | 74, 39, 1,762 |
| | Write p99 | 540, 297, 65 | 10,002, 19, 32 | 10, 54, 9.5 | 62, 18, 496 |

At 200,000 ops/s, no cost is visible. At 600,000 every commit is close to saturation, and the first run of 45209df shed 129,894 calls.
The first run of each series had failovers without a fault (614 on 0822573, and 70 on 5cd07a2), which is the known issue K4.

The second series was run because both commits of the first were far slower than [the earlier measurement](cost-of-the-later-fixes.md) of 5cd07a2. That commit again had the lower median,
so a change between it and 0822573 may have a cost at this rate. The extra probes of e7ce4d3 are a guess that was not tested. Three runs with this spread do not establish it.

## A third series, of 0822573 and 932a258

| Rate | Figure | 0822573 | 932a258 |
|---|---|---|---|
| 200,000 ops/s | Read p99 | 1.25, 1.18, 1.09 | 1.17, 1.13, 1.23 |
| | Write p99 | 2.56, 2.44, 2.31 | 2.32, 3.90, 2.76 |
| 600,000 ops/s | Read p99 | 54, 51, 17 | 37, 8.2, 5.4 |
| | Write p99 | 36, 18, 12 | 14, 8.2, 6.7 |

0822573 was far faster at 600,000 ops/s than in the first series, so the spread between series exceeds that between commits.
