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
| All restart after 1 s | 4.1 s | 1.4 s: the processes have opened their stores at 1.35 s, and need six round trips | Started 1.35 / 1.62 / 2.15 s. Registered 2.66 / 2.71 / 2.75. Partitions served 2.93 / 3.12 / 3.32. Clients 3.96 / 4.10 / 4.14 | From 1 s to 4 s: 12% RushKV, 33% sending or stolen, 1% disk, 54% idle | Everyone waits: 1.3 s for the managers' quarantine and election, and clients 1 s for their own backoff |

So the machines are not busy, and no phase has a long tail except the bulk load's. **They wait,** and the coordination must change: the round trip to the backups, the second one of a TTL, the timeouts after a fault,
and the backoff after a restart. The bulk load waits too: its generator keeps 2,048 commands in flight, sends each in its own packet, and pauses for the slowest server.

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

Wrong guesses: the outage of 4.9 s in the restart of one zone was that of the next phase, in an interval that spanned both (1.4 s is right). And the stalls that hurt most are the load machines':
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
