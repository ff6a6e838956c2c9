# The cost of the rules against losses

**Question.** The stored map, the interval of time, forwarding, reply timeouts and the second catalog all touch the request path or the checkpoint. None was benchmarked by itself. Did they slow the main job together?

**Method.** bdb8bec (0.3.0) and 059bf65 alternated three times on an idle machine with 32 cores: `benchmarks/throughput.py --load-cpus 10-25 --warmup 2 --rates 200000:10 400000:10 1200000:6`. All figures are measured.

| | bdb8bec | 059bf65 |
|---|---|---|
| 200,000 ops/s: read p99, ms | 1.08, 1.21, 1.26 | 1.19, 1.18, 1.24 |
| Write p99 | 2.32, 2.53, 2.58 | 2.31, 2.71, 2.96 |
| Write p99.9 | 3.7, 6.1, 5.0 | 4.9, 6.8, 9.9 |
| 400,000 ops/s: read p99 | 2.42, 2.40, 3.06 | 1.94, 1.99, 2.60 |
| Write p99 | 4.36, 4.08, 5.32 | 3.33, 3.46, 4.47 |
| Served of 1,200,000 | 896,000, 785,000, 725,000 | 926,000, 751,000, 778,000 |

The capacity is unchanged within the noise. The write p99.9 at 200,000 ops/s was higher in all three pairs; the two extra syncs per checkpoint are a guess, not a finding. The lower latencies at 400,000 have no known cause, and
we claim no gain. The preload of the first run of bdb8bec had 137 false failovers, and no other run had any.

Only the native client was measured. The costs of watches and of scans are in their own entries.
