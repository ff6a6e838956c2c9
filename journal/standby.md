# Standby cluster

**Problem.** After the loss of a region, the only way back was a restore: minutes to hours, and up to ten seconds of writes. No planned move was possible without an outage.

**Invariant.** Without a promotion, at most one side of a partition is active, and it has every acknowledged write. Each side has a *control record* per partition, which changes only by a compare-and-set through its own log.
Leases, membership and recovery do not know about it.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| A stateless agent outside the servers reads one side and writes the other | Primaries that poll need credentials, routes and a job in the managers. The agent costs a second copy of each byte, but nothing when unused, and several can race safely |
| It polls each partition every 100 ms, with one call in flight | A subscription of the feed saves about 90 ms of lag, but filters the hidden keys, and needs its own flow control |
| The record is a hidden key, and the mode is in the partition's state | Copies, digests and recovery then handle both without new code |
| Pages are read without a snapshot. Seeding ends when a read of the log reaches its end | A snapshot would pin garbage for as long as a slow link takes |
| A large write is uploaded in parts, and logged as fragments | Applying parts separately would let a promotion expose half a transaction |
| Activation adds an offset to versions | Otherwise a `WATCH` or a versioned read could see one version with two values |
| An inactive partition names the other cluster in a `TRYAGAIN` | A new frame needs a new native protocol, and means nothing to stock clients |
| A client keeps the routes of each cluster apart | Ordering them by generation needs the generation in every map |
| A forced generation is the larger of the last plus two and the wall time | The last plus one can equal that of an unseen switchover |
| A switchover cannot be cancelled. `promote` undoes a seal | A cancellation needs the standby's consent, and is wanted when that does not answer |
| Lost writes are read from the former side's change feed | A second format and reader |
| A proxy's pub/sub hub probes partition 0 every second, and is replaced after a switchover | Keeping its subscriptions needs placements and epochs per cluster in the hub. Servers do not close their own subscribers yet |
| Clients do not follow a promotion | The only cluster that could refer them is gone |
| A stranded copy waits for the operator | Seeding it again destroys the only consistent state in that region |

Not built: reads at the standby, catching up from the archive, and warming the standby's cache.

## Tests

`standby-swarm` runs two clusters with separate faults, and agents and commands that are stalled and killed. After each commit on the standby, its oracle compares the partition with the source's history.
One history across all switchovers must be linearizable. After a promotion, no version may repeat. About a third of the seeds end after the check of the history, mostly because the faults have left a partition that needs `admin recover`.
That recovery, with a standby attached, is not simulated.

On real processes, `tests/standby.rs` checks one history across six switchovers with crashes, TLS and users.

The [results](../docs/results/performance.md#standby-cluster) have the measurements.

## Lag and pauses at a79fa6c6

`benchmarks/standby.py --rate 20000`: two clusters of three servers and 64 partitions, with TLS, on eight cores of a busy machine. A relay adds a round trip of 80 ms. This is one run of `writes.json`.

| | Measured | Target, at 150,000 writes/s |
|---|---|---|
| Lag of the worst partition, including 40 ms for the acknowledgement | Median 185 ms, at most 221 | p99 under 250 ms |
| Longest request during a switchover; none failed | 496 ms, and 267 on the way back | 500 ms |
| Switchover of all partitions | 1.5 s | |
| Promotion | 1.1 s | 5 s |
| Writes that it lost | Those of the last 15 to 122 ms, by partition | |
| Cores of the standby's servers, and of `replicate` | 0.54 and 0.11 | |

The target's rate is **not measured**: that machine could not serve it even without a standby. Overloaded at 40,000 writes/s, the lag reached 318 ms.
