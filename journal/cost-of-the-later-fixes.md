# The cost of the fixes from 7235ef7 to 5cd07a2

Measured with `benchmarks/throughput.py --warmup 2 --rates 200000:8 600000:8` on an otherwise idle machine with 32 cores, three runs of each commit in turn. Latencies are in milliseconds.

| Rate | Figure | 7235ef7 | 5cd07a2 |
|---|---|---|---|
| 200,000 ops/s | Read p99 | 1.20, 1.09, 1.29 | 1.10, 1.09, 1.11 |
| | Write p99 | 2.31, 2.19, 2.73 | 2.34, 2.18, 5.25 |
| 600,000 ops/s | Read p99 | 17.9, 14.6, 4.9 | 35.8, 7.0, 7.7 |
| | Write p99 | 10.4, 9.4, 6.8 | 17.7, 7.8, 8.1 |

Both served both rates without a failover, on 6.3 to 6.8 cores. The medians are about equal or lower, but the new commit has the worst single run in three rows.
Three runs cannot separate that from noise. The workload uses neither the proxy nor a stock library, so it omits the costs that their journal files name.
