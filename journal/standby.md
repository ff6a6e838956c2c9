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
| A switchover is [cancelled](bugs/0.4.0-U4-switchover-stops-both-sides.md) only with the standby's consent. Otherwise `promote` undoes a seal | A standby that does not answer may be active |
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

That machine could not serve the target's rate even without a standby. Overloaded at 40,000 writes/s, the lag reached 318 ms.

## At 150,000 writes/s (f61113cd)

All figures are measured with `benchmarks/standby.py --switch-rate 150000` on 14 cores. The lag is the agent's metric, sampled every 250 ms, so the p99 of a run is its largest or second largest sample.
It includes the 40 ms that the standby's acknowledgement needs to return.

| Data | Run | Lag p50 / p90 / p99, ms | Write p99, ms | Longest request in the switchover, and on the way back |
|---|---|---|---|---|
| tmpfs, 6 MiB of log per partition | 15 s | 183 / 188 / 265 | 8.4 | 463, 292 |
| | 15 s | 181 / 187 / 191 | 7.0 | 397, 294 |
| | 30 s | 184 / 191 / 210 | 7.6 | 453, 277 |
| | 30 s | 184 / 194 / 221 | 8.5 | 397, 320 |
| A disk shared with builds, at a79fa6c6, 512 MiB | 15 s | 200 / 413 / 807 | 478 | 1,533; 10,169 requests failed on the way back |
| The same disk, before f61113cd, 8 MiB | 15 s | 4,491 / 11,304 / 12,718 | Over half were shed | Refused: a partition was stranded |

Six replicas write each byte to the log, to the retained log and in compactions. In the last run the active side already shed writes before the standby was attached, while its event loops were half idle and the machine stalled
on I/O. So the disk is the probable limit, and the rate is unproven on disks.

The median lag does not depend on the rate: it is the poll interval plus a round trip. The standby's event loops took 0.6 cores against 2.9 on the active side, and the agent 0.15.
The first switchover is slower because the client has no connection to the other region. By the code, TCP, TLS, `RKV.CLUSTER`, the handshake and the request take five round trips, or 400 ms.

## The feed and the archive of a standby

`tests/audit/recovery_audit.py switchovers` found that a cluster's feed skipped writes while it was the standby, for 91 of 96 hash keys, and that a restore from its archive was early for 10.
A batch is one payload, so its readers saw one write with the net effect and the time of the last. No test read either on a standby, and the simulator still does not.

| Option | Verdict |
|---|---|
| One entry per copied write | The control record must change in the entry that has its data |
| A marker mutation between writes | One more mutation per write, for the cache and the checkpoint |
| A new payload format | Every reader of the log would have to know it |
| **One hidden key with the sizes and times, put and deleted at the start of the payload** | Chosen. It takes about 3 bytes per write, and only `WriteReader` knows it |

The writes of a batch still share the standby's version. A standby's archive still dates its end by its own clock, so it overstates that by the lag.

After the fix, 12 switchovers beside kills, freezes, restarts of all servers, and kills of the agent and of the command gave no violation: 14,479 answered operations were linearizable, and the feed had all 18,446 typed writes.
An earlier run reported five failed requests during a restart of all servers, because its proxy lacked the `--reply-timeout=15000` that the audit's check of availability assumes.

## Reads on a slow link

Seed 846 of `standby-swarm` never caught up (simulated). Its links carried about 13 KB/s, so each log read of 128 KiB exceeded the call timeout of 5 s, and the agent repeated it with the same size.
A longer timeout would only move the limit. From the second timeout without a stored batch, the agent now divides the size by four, and each write of under 1 s multiplies it again.
Growth after a fast *read* was rejected, because it would undo each reduction if only the standby's link is slow. A single large write is [read in parts](bugs/0.4.0-U8-large-write-stops-standby.md).
