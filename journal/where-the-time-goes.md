# Where the time goes

## Question, written before the run

At 850,000 ops/s on 300 machines, reads take 10 ms and writes 17 ms, with a p99 of 73 and 104 ms. Earlier runs recorded no division of that time, and never offered more load to today's read path.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| In the bulk load, at the peak rate and in a restart: how much of the time do machines compute, send, sync or wait, and why are the last ones last? | 300 processes on 32 cores collapse at 2,000 ops/s, and have free packets and one disk | The main job itself: 300 servers and 150 load machines. 60 servers have a fifth of the hottest partition's load, and of the slow machines |
| What gives way first at two, four and eight times that rate, and under one hot key, only writes, or large values? | The same | The same machines, in the same run |

The plan `limits` answers both in 250 s, without spare machines.

## Question of a second, small run

The first run shows that 70% of a request's time is the round trip from the primary to its backups, which takes 3.5 times as long as a bare one. Does frame pacing cause that, or does it prevent worse?
One machine has no expensive packets, and the simulator's cost of a packet is a fit. Traffic between servers stays within placement groups, so 36 servers and 18 load machines answer it: the three values of
`--frame-pacing`, three times each, alternating on the same machines.

## Before the speed work

Measured in one run of commit a79fa6c6 with the instruments of c558166e: 300 servers, 5 managers and 150 load machines, all virtual with 3 cores. `benchmarks/fleet/breakdown.py` prints the figures.
The nodes logged at the debug level. A bare round trip under load took 3.9 ms, with a p99 of 45. Machine time is in shares of its three cores: *RushKV* is the server process, *sending* is all other
work (mostly the platform's tunnel, but also the sampler and the echo service), and *stolen* is time that the host withheld.

| Phase | Took | Limit, and how it is counted | Half / 90% / last | Server machines up to the 90% | Why the last were last |
|---|---|---|---|---|---|
| Bulk load of 97.5 million keys, 46 GiB | 94 s | 2.2 s: a server sends 450 MB, and one sent 207 MB/s in this run | Load machines: 67 / 75 / 94 s | 23% RushKV, 42% sending or stolen, 3% disk, 32% idle | Slower machines: the last four used 2.2 cores against 1.2, for two thirds of the packets |
| A read at 850,000 ops/s | 19.7 ms | 12.4 ms: the echo service with the same messages. Two bare round trips are 7.8 | Typical 19.7, slowest 1% 160 ms (limit 121) | 12% RushKV, 31% sending, 18% stolen, 4% disk, 35% idle. In the primary, a read waits 14.0 ms for its backups, and 0.2 for the loop and the disk | Waiting for others: above 50 ms, 90% of the time in the primary is the confirmation. No server has over 6% of those requests |
| A write at that rate | 32.2 ms | 16.0 ms: the same with three syncs | Typical 32.2, slowest 1% 213 ms (limit 138) | The same machines. In the primary, 22.6 ms for the commit, 7.1 for the round trip of a TTL, 0.3 for the rest | The same: 69% commit, 29% round trip of a TTL |
| One server freezes, 8 trials | 196 ms | About 60 ms: a timeout at the p99 of a round trip, and four round trips | Its partitions, in the median trial: 196 / 426 / 519 ms. Worst 1,261 | Waiting. Medians from the logs: detection 58 ms, the manager's commit 11, the map 7, reconciliation 22 | The peer with the longest timeout, and slow load machines |
| All restart after 1 s | 4.1 s | 1.4 s: the processes have opened their stores at 1.35 s, and need six round trips | Started 1.35 / 1.62 / 2.15 s. Registered 2.66 / 2.71 / 2.75. Partitions served 2.93 / 3.12 / 3.32. Clients 3.96 / 4.10 / 4.14 | From 1 s to 4 s: 12% RushKV, 33% sending or stolen, 1% disk, 54% idle | Everyone waits 1.4 s for the managers' verification and election. Each client then waits for the slowest reconciliation |

So the machines are not busy, and no phase has a long tail except the bulk load's. **They wait,** and the coordination must change: the round trip to the backups, the second one of a TTL, the timeouts after a fault,
and the managers' start. The bulk load waits too: its generator keeps 2,048 commands in flight, sends each in its own packet, and pauses for the slowest server.

Pushed further, for 8 s each:

| Offered | Served | Failed | p50, read / write | p99 of those that succeeded | What gives way |
|---|---|---|---|---|---|
| 1,700,000 ops/s | All | None | 20 / 32 ms | 185 / 229 ms | Nothing: requests share packets |
| 3,400,000 | 3,386,000 | 0.13% | 39 / 55 | 911 / 2,892 | The machines of the hottest partitions, at 20,000 packets/s. Clients queue for seconds before they shed |
| 6,800,000 | 6,621,000 | 2.9% | 87 / 114 | 954 / 983 | The same, and the load machines' tunnels. A server still uses only 0.7 cores |
| 102,000 writes/s to one key | 52,000 | 51% | | 835 | One primary's machine, and a failover of that partition |
| 1,700,000 skewed writes/s | 1,540,000 | 8.4% | 35 | 7,930 | The hottest partitions. The seconds pass before the server: its slow requests take 170 ms |
| 42,000 ops/s of 16 to 64 KiB | All | None | 7.4 / 10.4 | 58 / 75 | Nothing, at 207 MB/s from one server |

No reply was wrong, the histories were linearizable, and all members were identical afterwards.

Wrong guesses: we first blamed the clients' backoff for the last second of the restart, but [the logs](shared-suspicion.md#restarts) show replies 70 ms after each reconciliation. The outage of 4.9 s in the restart of one zone was that of the next phase, in an interval that spanned both (1.4 s is right). And the stalls that hurt most are the load machines':
15 of them had 76% of all waits over 400 ms.

### Pacing on the same machines

36 servers at 102,000 ops/s, 16 s per run, alternating. Each cell has the three runs, in milliseconds. The floor's medians were 5.0 to 6.1 for a read, and 6.3 to 7.8 for a write.

| `--frame-pacing` | Read p50 | Read p99 | Write p50 | Write p99 | Packets/s per server | Cores per machine |
|---|---|---|---|---|---|---|
| `all` | 8.2, 7.6, 7.8 | 51, 36, 37 | 14.0, 12.3, 12.2 | 102, 61, 60 | 7,300 | 1.57 |
| `reads` | 8.8, 8.2, 8.3 | 45, 45, 50 | 13.1, 12.2, 12.2 | 92, 71, 68 | 8,200 | 1.62 |
| `off` | 5.8, 7.5, 6.6 | 35, 49, 56 | 9.5, 12.4, 10.4 | 50, 85, 75 | 12,000 | 1.67 |

Pacing costs about 15% of the median, saves 39% of the packets and little CPU time, and has no clear effect on the p99. The bulk load of one machine failed with *overloaded* in this run.

## Question of the run after the speed work

Failure detection, pacing, shedding and the table writer have changed. Do the promises still hold at 300 servers through every fault, and what did each phase gain? The changes concern slow machines, expensive packets and 150
clients at one hot server, which neither one machine nor 36 show. The cluster is the same as before, with 30 spare machines for the growth. The plan is `all-faults`, followed by the same loads beyond the capacity.

## After the speed work

Measured in one run of commit 00ac91c7, by the same method. **These were other machines,** with a bare round trip of 2.8 ms instead of 3.9 and a third of the stolen time, so only the ratios to the limit compare.

| Phase | Took | Limit | Ratio, and before | Half / 90% / last | Server machines up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Bulk load | 74 s | 2.2 s | 34, 43 | Load machines: 45 / 48 / 74 s | 25% RushKV, 35% sending, 7% stolen, 3% disk, 30% idle | Slower machines: the host withheld 1.0 to 1.6 cores from the last four load machines, and 0.13 from the median one |
| A read at 850,000 ops/s | 10.5 ms | 7.1 ms | 1.5, 1.6 | Typical 10.5, slowest 1% 116 ms (limit 90) | 12% RushKV, 38% sending, 6% stolen, 3% disk, 40% idle. In the primary, 8.1 ms for its backups and 0.1 for the rest | Outside the servers: only 0.2% of the reads spent over 50 ms in one. The two busiest servers had a quarter of the slow requests |
| A write at that rate | 17.3 ms | 8.4 ms | 2.1, 2.0 | Typical 17.3, slowest 1% 140 ms (limit 105) | The same machines. In the primary, 12.9 ms for the commit, 3.9 for the round trip of a TTL, 0.1 for the rest | Above 50 ms: 66% commit, 33% round trip of a TTL |
| One server freezes, 10 trials | 127 ms | About 35 ms, counted as before | 3.6, 3.3 | Its partitions, in the median trial: 127 / 180 / 191 ms. Worst 298 | Waiting for the timeout; not divided again | The last partition now follows the typical one by 64 ms, instead of 323 |
| All lose power | 9.3 s | 4.8 s: the platform had started half of the servers | 1.9 | Started 4.8 / 5.1 / 6.1 s. Registered 5.7 / 5.7 / 6.2. Partitions served 6.1 / 6.6 / 9.3 | Not sampled, because the power loss stops the sampler | Not diagnosed. Eight times the load arrived meanwhile |

| Offered, to 330 servers | Served | Failed | p99 of those that succeeded | Before |
|---|---|---|---|---|
| 1,700,000 ops/s | All | None | 75 / 112 ms | 185 / 229 |
| 3,400,000 | 3,391,000 | 0.33% | 809 / 1,984 | 911 / 2,892 |
| 1,700,000 skewed writes/s | 1,539,000 | 9.6% | 1,173 | 7,930 |
| 42,000 ops/s of 16 to 64 KiB | All | None | 598 / 731 | 58 / 75 |

**A mistake spoiled two steps.** The platform's plan keeps the gaps between its steps, and the replacement of a machine took 64 s. So the power loss of all came 83 s late: after the recorded histories, and just before the
step of 6,800,000 ops/s. That step had 1.2% failures and latencies of up to 15 s. Its backlog reached into the step with one hot key, which served 35,000 writes/s with a p99 of 1.7 s. Neither compares with the first run.
The large values were ten times slower in the tail than before. Two servers had 95% of their slow requests; the cause is not diagnosed.

### What stands in the way

| Aim | Obstacle | Measurement |
|---|---|---|
| A write within twice its limit | 45% of the writes wait for a second round trip, and [every design without it](ttl-round-trip.md) gave a wrong expiry in the model | 3.9 of 16.9 ms in the primary |
| The same, and reads | These links are congested, so `auto` paces them as `all` did | 6,240 packets/s per server against 6,150. A confirmation takes 2.9 bare round trips |
| The p99 | The host withholds cores from a few machines, and every client meets them | The floor's own p99 is 13 times its median. A tenth of the machines lose over 0.5 cores |
| 3 packets per request | Each client sends 19 requests/s to each server, so they share no packet | 1.5 packets from the client, and 2.2 from the servers |
| A freeze within twice its limit | A shorter timeout fires on the ordinary stalls | 342 false failovers in 30 s already |
| The bulk load | Its generator: one command per packet, and a pause for the slowest server. We did not change it | 14,000 packets/s for 13,700 commands/s |
| 100 ms under overload | Requests queue in the tunnel of a hot machine, before the server can refuse them | Slow requests take 140 ms in the server, and the p99 is 0.8 to 2 s |

## Question of a last, small run

The platform delayed the power loss of all machines until the recorded histories had ended. The table writer is new: does a power loss of all, which drops unsynced data, lose an acknowledged write? A killed process
keeps the page cache, so one machine cannot show it. Six servers and three load machines can: a power loss during the bulk load, one right after it, and three under a recorded history.

Commit e840c8fe lost nothing in five power losses: one as the last load machine finished its bulk load, one right after it, and three under load. The histories had 50,520 completed and 109,237 checked requests without a violation.
All 1.3 million replies were valid, no preloaded key that was read was missing, and the members were identical. The longest outage was 2.8 s.

The four clusters used 351, 22, 494 and 2 core-hours.
