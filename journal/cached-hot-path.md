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

## Where the time goes

These are measured on an idle 32-vCPU machine with an older EPYC, with commit dce9c068, which traces each turn and every eighth write. Six servers share nine cores.

| CPU per operation, µs | Floor | 1,000,000 ops/s | Saturated, at 1,170,000 | Redis protocol, 850,000 ops/s |
|---|---|---|---|---|
| Kernel, in the loops: sockets and the log | 0.4 | 1.72 | 1.06 | 2.00 |
| Server: admission, held reads, replies, monitoring | 0.5, with the next row | 0.87 | 0.83 | 1.22 |
| Parsing and commands | | 0.80 | 0.76 | 0.78 |
| Store | 0.3, with the next row | 0.64 | 0.63 | 0.61 |
| Stalls in prefetches | | 0.33 | 0.33 | 0.28 |
| Replication and log | 0.2 | 0.70 | 0.61 | 0.70 |
| `memcpy` and `memcmp` | | 0.48 | 0.45 | 0.67 |
| Allocator | | 0.14 | 0.13 | 0.35 |
| Clock, driver and other | | 0.35 | 0.27 | 0.48 |
| **Event loops** | **1.4** | **6.1** | **5.1** | **7.1** |
| Other threads and managers | 0.9 | 2.7, beside the checkpoint of the preload | 0.5 | 0.5 |
| **Total** | **2.3** | **8.8** | **5.6** | **7.6** |

Each column is one profile of 3 to 5 s, without a compaction. The floor counts 1,700 cycles of work, 20 overlapped cache misses, 0.05 sends and 0.54 copies of a write per operation.

| Stage of a write at 1,000,000 ops/s, mean in ms | Median write | Slowest 1% | The same for the Redis protocol at 850,000 | Slowest 1% |
|---|---|---|---|---|
| From parsing to execution: the round trip of a TTL, and predecessors | 0.62 | 2.9 | 0.58 | 4.8 |
| Until the slowest member has read the entry | 0.33 | 0.9 | 0.58 | 1.7 |
| Until its previous log write has ended, and it submits the next | 0.45 | 3.0 | 0.76 | 1.9 |
| The sync, until the loop notices its end | 0.66 | 2.9 | 0.81 | 1.2 |
| Until the primary commits | 0.41 | 1.5 | 0.72 | 1.9 |
| Until the end of that turn | 0.40 | 1.0 | 0.62 | 1.5 |
| **In the servers** | **2.9** | **12.3** | **4.1** | **12.8** |
| p50 and p99 at the client | 3.4 | 14.7 | 6.7 | 63 |

A mean turn lasts 470 µs: 260 for requests and commits, 50 for frames, 125 for sends, and 27 for the submission of the log. Its p99 is 1.7 ms.

| What the slowest 1% of the native writes waited for | Share |
|---|---|
| A turn of over 2 ms in which a member worked off a backlog | 48% |
| Seven shorter turns that were each above the mean | 30% |
| The disk | 21% |
| The review of all replicas, once per second | 1% |
| A core: the loops were in the run queue for under 0.1% of the time | None |

So the tail is queueing at loops that are 60% busy with operations, and 100% in episodes. Three quarters of those writes fell into four of 14 seconds, two of them directly after the preload.
In two further runs, writes waited 1.0 to 1.7 s before their execution, once with evictions, probably for the checkpoint of the preload. Redis connections spend most of their p99 in the input of a loop that has fallen behind: an operation costs a fifth more, partly because no reads are shared.

## A measurement that resolves 3%

Alternating runs differ by 15% or more, which is why the attempts above showed nothing. In a *paired* run, each build has its own cluster of three servers, the loops of both are pinned to the same three cores,
and both get their load at the same time. They then meet the same neighbours. Two copies of one build differed by at most 2.6% in user time per operation, and 4% with the kernel's. The script is in commit 22ea2a63.

| Change | CPU per operation in the loops, against the build without it, per pair | Kept |
|---|---|---|
| Narrower and earlier prefetches, one pass over a native call, and reused queues (22ea2a63) | Native: -1%, +2% | No. The misses moved into the prefetches |
| The same, and a ring buffer for replies that are ready before their turn | Redis protocol: -2%, -6% | Only the ring buffer, which was not timed alone. The allocator's share of a profile fell from 5.7 to 3.5% |
| Prefetching the session records of a hot key, and every write of a large commit | `hot-key-writes`, native: -9%, -12%, -10%, -13%. Redis protocol: -3%, -7%. The build had other commits too | Yes |
| An incremental build, with the trace points | +10%, +10%, +8% | Never time one |
| Profile-guided optimization, with a twentieth of the keys | Native: -14%, -1%, -10%. Redis protocol: -7%, -3%. User time alone: -7 to -20% | See below |

## The gaps of the native client

- **`documents`** had no gap. The table of client paths ran the native client first, beside the checkpoints of the preload. Alternating on one cluster, the paths served 125,000 (native), 123,000, 124,000 (native) and 34,000 ops/s,
  the last during a compaction. Log writes took 7 to 25 ms, so the disk is the limit.
- **`hot-key-writes`** cost 5.2 µs natively and 3.1 µs over the Redis protocol. A native write also stores its exactly-once record, which doubles its keys. The lookahead skipped those records, because all requests had the same user key.

## What stands in the way

- **No part is large.** After the kernel and `memcpy`, no function exceeds 5.3% of a saturated loop. Even loads from a table of 16 KiB stall, and a better prefetch only moved the stall.
  Halving the cost needs fewer bytes touched per operation everywhere: a replica has 27 cache lines, and a held read stores its header, its request and its reply.
- **A write spans five to seven turns.** A p99 of 5 ms needs turns below 0.7 ms in 99% of the time, and so loops that are less than half busy with operations (calculated).
- Not built: a thread for the sends to clients. It would take 84 of 470 µs from a turn, but need 0.6 to 1.7 of the three cores that checkpoints use (calculated), and only connections without TLS can be split.
- Not built: more polls of the peers than of the clients. With the measured costs per send, the best ratio shortens a write by 5% (calculated).

## Profile-guided optimization

The earlier verdict, that it gains nothing, was noise. Paired runs with half of the keys showed -12%, -12% and -10% for native calls, and -3%, 0% and -3% for Redis pipelines 2,048 deep.
[On the idle machine](../docs/results/performance.md#default-settings), the goodput rose from 1,447,000, 1,164,000 and 1,462,000 to 1,657,000, 1,632,000 and 1,664,000 ops/s, and the write p99 at 1,000,000 fell
from 8.5-16 ms to 4.7-5.2. The gain in latency exceeds that in CPU time because a turn grows with 1 / (1 - utilization). Both builds were driven by the unoptimized generator, and the optimized one always ran second.

| Option | Verdict |
|---|---|
| A profile in the repository, for every `cargo build` | Rejected. It is tied to one compiler, goes stale with each commit, and needs an absolute path |
| Link-time optimization in the release profile | Not timed in pairs. Every test executable of the CI would pay for it |
| A training run in `scripts/release` | Chosen. It adds 186 s on 32 cores, and nothing to the CI. The CI therefore tests another executable than the archive has |

The training includes `peak.json` itself, with other seeds. Code that it does not reach is optimized for size; the cost for scripts, streams and backups is not measured.
The allocator is unchanged: mimalloc takes 2 to 5% of a loop, nearly all of it in cache misses. A first training script hung, because servers end with `_exit` and a linker alias for it crashed them; they now write the profile themselves.

**Still missed.** At 1,000,000 ops/s, one run of three met 5 ms for 20 s, and 60 s was not run. The goodput is 2 to 4% below 1,700,000. Redis connections met 5 ms at 850,000 in one run of three.
With the unoptimized build they had a p99 of 4.7 s and of over 10 s in two runs, during which the balancer swapped 116 and 128 roles; the run without swaps had 13 ms. That was not traced.
In three runs of `hot-key-writes`, the native client served 289,000 to 325,000 ops/s, and Redis connections 386,000 to 433,000.
