# The hot path of cached operations

**Problem.** The targets for `peak.json` on nine cores were 1,000,000 ops/s with a p99 under 5 ms, and a goodput of 1,700,000. Both are still missed. A feature was suspected of taxing every request.

All figures are measured on a 32-vCPU AMD EPYC virtual machine with other tenants, with six servers on nine cores and alternating runs of 2 to 4 s per rate. The loops' user time per
operation varied from 2.8 to 5.0 µs *for the same build*, so a gain below 10% shows only in a figure that does not follow it.

## A model of a busy loop

A turn costs about 340 µs whatever it does: twelve sends, twelve receives and a log write take 270 µs in the kernel. An operation adds about 3.3 µs, against a floor of 1.4. The loops never
sleep from 600,000 ops/s on, so a turn lasts 340 µs / (1 - utilization by operations), which is 0.75 ms at 1,000,000. A read spans three to four turns, a write five, and a write with a TTL seven.
These are estimates from the CPU times at four rates. A write p99 of 5 ms at that rate needs turns of about 0.4 ms, and so both costs halved.

## Changes

| Change | Goodput at 1,700,000 offered, in thousands | Write p99 at 1,000,000, ms |
|---|---|---|
| Before (56b9e709) | 1,142, 1,158, 1,229 | 89, 107, 92 |
| Only the forwarding barriers that are flushing are visited | 1,126, 1,280, 1,217 | 123, 79, 142 |
| And: [writes with a TTL](ttl-round-trip.md) share queues, committed partitions get no tick, and `RunTime` has 8 bytes | 1,278, 1,304, 1,528 | 39, 22, 12 |
| The same, on another machine | 989, 1,201, 1,580 | Failed, 198, 14 |
| And: pipelining connections stay on the loop | 925, 1,467, 1,221 | 106, 13, 71 |
| And: a second poll after the client work | 1,007, 1,259, 971 | Failed, 156, failed |
| And: a budget of 1 ms per turn instead of 0.5 | 1,362, 1,529, 1,223 | 11, 8.0, 18 |
| A budget of 2 ms, not kept | 1,434, 1,626, 1,332 | 9.5, 8.5, 13 |
| Before, on a third machine; the first preload caused evictions | 1,165, 1,131, 1,246 | 224, 92, 77 |
| All kept changes, there | 1,481, 1,634, 1,556 | 63, 6.8, 6.7 |

- **Barriers.** For 10 s after a role swap, each turn rebuilt the map of all barriers. That was up to 7% of a profile at 8,500 ops/s after a preload. The runs above had no swaps, and so show no gain.
- **The three changes of the third row** were timed only together. In a profile, parking and waking had been about 5% of a loop, and the ticks 3.5%.
- **Pipelining connections.** The seventh connection of a turn went to an I/O thread, which delayed its next read by a turn. That took 0.35 µs per operation at 1,000,000 and 0.7 at saturation, and
  saved the loop nothing. Now it takes 0 to 0.1 and about 0.1.
- **The second poll** answers the frames that arrive during a turn in that turn. Among runs with equal user time at 850,000 ops/s, the median write was about 10% faster. It gains no goodput.
- **The budget** was the limit of the goodput. The kernel time per operation at saturation is 1.35, 0.99 and 0.70 µs with 0.5, 1 and 2 ms. With 0.5 ms the busiest loop also fell behind at
  1,000,000. A saturated turn grows with the budget, and so does the wait of a light client under overload, which was not measured. So 2 ms was not kept.

## Not kept

| Attempt | Result |
|---|---|
| Profile-guided optimization, one code generation unit | Goodput 1,123, 1,300 and 1,490, against the third row. The guess was 20%. The loop mainly waits for memory |
| Fat link-time optimization | 1,340, 1,302 and 1,412. The build takes twice as long |
| Prefetching the end of a backup's log | 1,385, 1,483 and 1,163, against the row with 1 ms |
| Spreading the review of all replicas, which stops a loop for about 2 ms per second, over 16 ticks | Write p99 of 11, 34 and 9.0 ms, against the last row |
| Prefetching 16 entries ahead in a scan, which misses the cache for 22% of `large-pages.json` | 164, 203 and 198 thousand ops/s, against 185, 180 and 179 |

No single feature taxes the requests. Admission, command statistics, the change feed and field expiry were each below 1% of the profile.

## Longer runs

These single runs had the last two attempts in the build. For 30 s, the write p99 was 6.2 ms at 850,000 ops/s, and 10.2 ms at 1,000,000 with `--no-sharing`. For 60 s at 1,000,000 it was 37 ms;
the balancer swapped 776 roles in that run, and 5 in the other.

## The customer's rate

At 2,833 ops/s per server, a loop still takes about 190 µs per operation, two thirds of them in the kernel. None of the changes or build settings moved that by more than 5%. A read needs six packets, each of which
wakes a sleeping core, and at that rate it shares them with almost no other read. Only [a delay](frame-pacing.md) merges them, and on a fast network that would be most of the latency.

## Client paths

[The largest gap](../docs/results/performance.md#client-paths) is the proxy with large replies, at about a third of the native rate. Its two threads are saturated, and copy each reply three to five times
in user space, which is 18 to 29% of their profile. Vectored writes of uncopied replies would save one copy. They were written, but neither tested nor timed, and are not in the product.
