# The cache misses of a cached request

Written by a model.

**Problem.** The targets for `peak.json` on nine cores were a p99 under 5 ms at 850,000 ops/s, also for Redis connections, and a goodput of 2,200,000. All are still missed.

All figures are measured on a 32-vCPU AMD EPYC (family 26) virtual machine whose host was busy. Commit 301d2af5 saturated there at about 600,000 ops/s over the Redis protocol, and at 730,000 to 910,000 natively.
A loop took 6.5 to 10 µs per operation, against 5.1 to 7.1 on [the earlier machines](cached-hot-path.md#where-the-time-goes), and its speed changed by a third within minutes. So the targets could not be tested there.

## Where the time went

| Share of a saturated loop at 301d2af5 | Redis protocol | Native |
|---|---|---|
| Kernel | 21% | 24% |
| `memcpy` | 10.7% | 7.8% |
| Of that, into and out of the ring of early replies | 2.9% | |
| Of that, moves of parked requests | 1.6% | |
| Stalls in the prefetch of objects | 4.5% | 6.3% |
| `malloc` | 2.7% | 1.8% |

The hottest instructions showed two causes that the earlier attempts had missed:

- **Data that is one round trip old has left the cache.** A write with a TTL was prefetched at its arrival, and executed two turns later. Held reads, reservations and waiting replies missed in the same way.
- **Stores miss too.** A store that misses blocks the later ones, so the stall appears at the next wide load of the stack, in another function. The end of a replica's log and the batches of held reads were such stores.

## Method

The [paired runs](cached-hot-path.md#a-measurement-that-resolves-3) used one incremental build in both clusters, with a switch per change in a memory-mapped file. Each pair lasted 2 s at saturation, and the
clusters took turns at having the change. That removes differences in code layout and data. Two equal clusters differed by 2% in user time.

For latency, steps of 2 s were useless: one variant had a p99 of 6 ms and of 113 ms. So a switch changed every 0.1 s during one run, and the figure is the median of the servers' mean latency in 20 to 37 such intervals.

## Changes

Each cell lists the loops' user time per operation against the same build without the change, per pair.

| Change | Redis protocol | Native | Kept |
|---|---|---|---|
| A held reply of up to 4 KiB is stored at its position in the connection's output, and adjacent replies leave in one copy | -4%, -5% | | Yes |
| Woken requests are prefetched again | -5%, -2% | -4%, -4% | Yes |
| The end of a replica's log is prefetched before an append, and the replicas of a finished sync | -1%, -1% | -3%, -5% | Yes |
| The state of a partition's reads, the fence's slot and the first uncommitted reply are prefetched | +1%, -7% | -1%, -5% | Yes |
| The segments of large collections are prefetched level by level, and a write gets the slots that it searches | 0%, 0% | -5%, 0% | Yes. With the kernel's time, -2% in all four pairs |
| The tail of a batch of held reads is prefetched, and a confirmed batch before its release | -3%, -4%, -5%, -4% | -8%, -4%, -7%, -8% | Yes |
| Parked requests and uncommitted replies are boxes from a stack, sequences are in a slab, and sparse rings shrink | Not measured alone | | Yes |
| A prefetch of the input | 0%, -1% | 0%, +1% | No |
| A prefetch of the tails of the reply rings | +3%, -4%, -5%, +4% | | No |
| A prefetch of the tails of the queues of pending writes and replies | | +2%, 0%, -3%, +5% | No |
| Fat link-time optimization with one code generation unit, against a default build | -3%, +4%, +3% | +1%, -2%, -5% | No. It would add minutes to `scripts/start` |

All kept changes lower the user time by 5 to 11% over the Redis protocol and by 5 to 12% natively, with a median of 10% for each, in six pairs each against 301d2af5. That is less than the sum of the rows. The new executable
was an incremental build, which has cost 10% before, and had other commits too. With six servers on nine cores, the balancer paused, and runs of 3 s in the order before, after, after, before:

| | 301d2af5 | With the changes |
|---|---|---|
| Write p99 of Redis connections at 450,000 ops/s, ms | 106, 12.6 | 7.3, 6.2 |
| Thousands served of 850,000 ops/s, Redis protocol | 583, 673 | 709, 736 |
| Thousands served of 1,700,000 ops/s, native | 1,148, 914 | 985, 1,033 |

The last row shows only the noise of the host.

Two changes remove turns from a pipelined write. They were measured at 450,000 ops/s, where a write took 2.06 ms in the server without them, 1.89 and 1.88 with one, and 1.92 with both. That is at the limit of the method.

- **Confirmed reads are released before the turn's last requests run.** The write behind such a read used to wait for the next turn. The wait for predecessors fell from 0.090 to 0.063 ms per write. The first version did
  this under a backlog too, where those writes took the budget of the fair queue. A script test caught it: the latency of a light client beside a surge rose from 24-27 to 27-33 ms (simulated).
- **The queue of a round trip is sorted by arrival.** A write that had waited for a predecessor or a load stood behind later arrivals, and waited for their probe. This replaced an extra probe after a load.

Submitting the log before the client work of a turn was not kept. It shortened a write by 9% and 5% in one run, and by -2% and 1% in the next. Polling for its completion after each client added nothing.

## What stands in the way

- **The profile is flat again.** After the kernel and `memcpy`, no function exceeds 3.3% of a loop. Each request follows four to seven pointers into different pages.
- **The busiest loop sets the p99 of all Redis connections.** They share no reads, so the hottest keys add up to a third to one server's load (calculated). In one run, the balancer made its first swap after 23 s.
- **A role swap stalls every Redis connection of its server,** because replies are ordered. Near saturation, 276 swaps in 8 s had a mean outage of 28 ms. A p99 of 5 ms permits about two such swaps per second (calculated).
- **About an eighth of the reads of Redis connections follow a write of their partition** (estimated from the wait totals). They are parked, executed and then wait for a commit, which is about 6% of a loop. Not changed.
