# What the fixes of 0.5.0 cost

Several fixes add work to every write: the fence's table of written keys and its extra polls, the deadline of a native write, and the confirmation of the time for a write that meets a deadline.
None was timed by itself, so this compares all of them together.

Measured on an idle 32-core virtual machine, in three alternating runs of `cargo build --release` of b4d11203 and 038326bb:
`benchmarks/throughput.py --load-cpus 10-25 --warmup 2 --rates 600000:10 850000:10 1700000:8`. All replies were validated.

| | 0.4.0 | With the fixes |
|---|---|---|
| Read p99 at 600,000 ops/s, ms | 2.75, 1.80, 2.02 | 2.10, 2.50, 2.38 |
| Write p99 | 4.53, 3.19, 3.94 | 3.68, 4.17, 4.78 |
| Read p99 at 850,000 ops/s | 5.82, 3.80, 3.75 | 3.42, 4.58, 3.88 |
| Write p99 | 9.34, 6.19, 6.02 | 5.38, 7.49, 6.32 |
| Thousands served of 1,700,000 ops/s | 1,527, 1,466, 1,353 | 1,353, 1,328, 1,327 |

The latencies do not differ by more than the runs of one build. The median goodput is 9% lower, and no run exceeded the worst one of 0.4.0. Under that overload, the median read took 20 to 33 ms
before, and 27, 28 and 460 ms after. The cause of the last figure is unknown. The first preload of 0.4.0 had 949 failovers, and no other run had any.

## Second comparison

Three alternating runs of b4d11203 and 127ca113, on a noisier host, with faults and `--history-rate 500`:

| | 0.4.0 | With the fixes |
|---|---|---|
| Thousands served of 1,700,000 ops/s | 1,193, 1,413, 1,123 | 1,309, 1,234, 1,139 |
| Write p99 at 850,000 ops/s, ms | 12.1, 6.9, 147 | 8.2, 7.1, 82 |
| Longest write during a freeze at 600,000 ops/s, ms | 77, 92, 90 | 89, 177, 629 |
| Longest write during a kill, ms | 3,494, 270, 250 | 181, 165, 138 |

The goodput does not differ here, so the cost lies between 0 and 9%. The freeze may have become worse; three runs do not settle that. In the first run of 0.4.0, 849,215 operations failed during the kill.
None failed with the fixes.

## Scripts, pops and deadlines

Testers had measured four costs outside the main job in single runs. These are three alternating runs each, on three servers with one partition in memory. Eight cores had a load average of about 25,
so the rates vary twofold. The cells are the CPU time of the servers and the proxy per operation, in µs (measured). The two series ran at different times.

| Case | 301d2af5 | Changed | Second series: 0.4.0 | Changed |
|---|---|---|---|---|
| 8,000 forwarded `EVALSHA` of 200 kB | 1,141, 1,370, 1,147 | 81, 86, 80 | 51, 61, 72 | 94, 94 |
| 20,000 pipelined scripts at the proxy, beside a blocked client | 99, 111, 89 | 8, 10, 13 | 11, 13, 14 | 10, 14, 15 |

One run of the first row was redirected instead of forwarded. Its rate rose from 430-530 to 6,300-10,600 per second, and that of the second row from 3,900-6,000 to 34,000-48,000.

**Forwarded scripts.** A batch now ends before an `EVALSHA` of an unknown script, and no successor executes. So the forwarder sends the digest, and replaces it by the source at the same position
after `NOSCRIPT`. Sending the source once per primary would need no refusal, but a failover or an eviction would then fail a call in the middle of a pipeline. Transactions and wrapped
scripts still carry the source, and so does every call before feature version 2, and every call of the proxy. The cost is one round trip per `NOSCRIPT` in a pipeline.

**Scripts beside a blocked client.** A batch ends after a script only if its mutations name an awaited key. A job cannot read those keys, so there any mutation counts.

**A pipeline of `INCR` on a key with a TTL, through the proxy.** While a batch waited for the confirmation of the time, its successor ran at once and was refused, so the proxy sent one batch at a time.
The successor now waits too. With pipelines of 2,000, the rate was 114,000 to 146,000 per second before, against 388,000 to 499,000 for 0.4.0. It is now 570,000 to 584,000, against 557,000 to 639,000.

These costs remain:

| Case, µs of CPU | 0.4.0 | Now |
|---|---|---|
| `INCR` of one key with a TTL, 50 direct clients | 52, 48, 56 | 30, 67, 72 |
| The same, four direct pipelines of 50 | 6.8, 5.0, 5.0 | 8.0, 7.1, 9.0 |
| The same, 50 clients of the proxy | 44, 56, 51 | 60, 54, 55 |
| `BLPOP` of a full list, 8 direct clients | 100, 145, 94 | 126, 155, 143 |
| The same, 50 clients | 58, 52, 53 | 72, 80, 89 |
| The same, 8 clients of the proxy | 145, 110, 145 | 124, 173, 132 |

A client that awaits each reply pays the round trip of a deadline, [which cannot be removed](ttl-round-trip.md#writes-that-meet-a-deadline). A pop has no additional round trip. Its profile is flat: the servers spend
2.5 times the user time, on a second entry and six further mutations, and over a quarter of the increase is in checkpoints and background jobs. One confirmation for the receipts of a turn, and
checkpoints that omit a key which was created and deleted between them, were not built.
