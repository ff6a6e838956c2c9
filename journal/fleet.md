# Running on separate machines

**Problem.** Everything had been tuned on one machine, where a round trip takes 0.07 ms and packets are free. The
test machines have round trips of 2 ms and more, stall for 30-100 ms now and then, and pass every packet through a
single-threaded tunnel. [docs/results/fleet.md](../docs/results/fleet.md) has the current figures. All figures here are measured, from
single runs, because the fleet is expensive; the builds also differ in unrelated changes. Only large effects are claimed.

## A stale read that was not ours

The first run reported a stale read after a network split, and the isolated machine's counters showed 21 reads served
after its lease had ended. A review of the lease generations found no path to it. The executable had been copied from
another working tree, to save a build, eight seconds after that tree had reverted a planted infinite lease, which almost
certainly was still in it. Later runs
with clean builds repeated the split without a violation. It was an accidental positive control: the recorder finds this
bug on separate machines in one split. Always build what you measure.

The same run had a 12 s outage in a rolling restart. The script started a server as soon as `/proc/PID/exe` had
vanished, which is before the last thread releases the directory lock. Five servers on two machines stayed down.

## Evictions without faults

With 30 servers at 85,000 ops/s, an ordinary second had tens of evictions and the second after a checkpoint had 350.

| Cause | Change |
|---|---|
| All servers start together, so all checkpoints ran at the same moment, three per disk | Each interval is shortened by a random 0-50% |
| The timeout follows one peer's recent peak, but each stall hits a different peer | `TimeoutFloor`: an eviction whose subject catches up within `max-eviction-timeout` raises the server's timeout by a quarter, and the increase decays in a minute |
| Each eviction doubled the time for which the balancer avoids a server, up to 256 s | An eviction restarts that period and does not lengthen it |
| Each change was pushed to all servers within 15 ms | Only failovers are. Other changes ride on heartbeat replies |

Together they gave 65 evictions in 40 s, and 230 in 30 s on other machines. They were not measured separately. A server-wide peak with a long half-life was
considered and dropped: one outlier would have doubled the outage of the next real fault.

The floor has a price. On these machines it rises toward its bound, so a frozen backup should stall writes for about 120 ms
and not 60; that was not measured alone. At 300 servers 37 evictions per second remain, since the 99.9th percentile of a bare round trip is 112 ms there.

## Congestion collapse from beacons

300 idle servers on 10 machines send about 32,000 beacons per second and machine, more than a machine can pass. The
cluster then made 70,280 failovers in 45 s. Nearly all were between the last two members of a partition, back and forth,
and each brought probes, map pushes, and heartbeats to all five managers.

- From the third failover of a partition within 4 s, the backup waits longer, up to 1.5 s. A longer grace period is always
  safe.
- A server that has just lost three quarters of its peers waits 600 ms longer. After its own link stalls, the manager's
  reply can arrive before the primary's beacon.
- A follower was probed after 10 ms, which is less than an ordinary write here. The delay is now a third of the learned
  eviction timeout.

The repeated run made 27,269 failovers in the same time, and did not recover: 285 partitions served after 30 s, against
764 before. Damping reduces the storm, but it is no cure for a network that cannot carry the beacons.

Leases and beacon intervals have since been made to [follow the network](gray-failures.md). This test was not repeated.

## Hot keys run out of packets

The hottest key of the workload takes 25,000 requests per second. Its machine's three servers used about one core, but each request was
its own packet. Queueing delayed the beacons beyond the lease, and reads stalled until the queue drained.

| 300 servers, 850,000 ops/s | Round trip p50 / p99, ms | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|
| 50 load machines | 10.6 / 65 | 16.5 / 293 | 32 / 356 |
| 90 load machines | 4.7 / 59 | 7.2 / 979 | 25 / 1,427 |
| 90 load machines, with `SendPacer` | 4.8 / 49 | 7.3 / 65 | 25 / 160 |

The first row includes 0.35% of reads that count as failed, because one machine's preload was cut short.

The first guess was that the load machines were the limit. They were, for the median, but adding more made the tail three
times worse: congested load machines had been batching by accident. TCP does not help, since each of the 90 senders is far
below its window. The client now times one read per connection, and spaces its packets by two thirds of the queueing
delay above 2 ms. Nagle's algorithm was rejected because it adds up to a round trip on an uncongested link.

## The first map of 1,000 servers

`admin init` with 16,384 partitions never finished. The map takes many seconds to reach everyone. Its first recipients
evicted or replaced the peers that were still waiting, so each later delta was nearly the whole map. The resend timeout
also assumed that a frame has the link to itself. The leader sent 5.3 GB in 70 s, and reached revision 227,899.

The leader now sends at most 64 MB/s. After the initial placement, servers accuse nobody and the planner waits, for 2 µs
per partition and server (33 s here, 25 ms for a development cluster). The cluster then served after 24 s, with no
eviction and no failover.

## The second fleet run

The first run had fixed timeouts, 100 machines of 6 cores with 3 servers each, and 64 GiB per copy. The second had
[adaptive timeouts](gray-failures.md), prepared role swaps and load shedding, on 150 machines of 3 cores with 2 servers each.
Build and layout changed together, so no difference can be assigned to one of them.

| Read / write, ms | First run | Second run |
|---|---|---|
| 30 servers: p99; floor; evictions/s | 15 / 38; 12 / 21; 8 | 17 / 40; 12 / 21; 2.8 |
| 300 servers: p50 | 7.3 / 25 | 6.7 / 21 |
| p99; floor | 65 / 160; 49 / 80 | 69 / 145; 32 / 56 |
| Evictions/s | 37 | 5.0 |
| Longest outage without a fault | 2,600 | 798 |
| Freeze | 857 / 933 | 538 / 547 |
| Power loss of one machine | 850 / 843 | 539 / 582 |
| Slow disk | 464 / 554 | 349 / 508 |
| Isolation | 1,073 / 1,154 | 578 / 652 |
| Split | 5,685 / 5,698 | 6,137 / 6,205 |
| Manager leader killed | 682 / 680 | 381 / 437 |
| Machine destroyed | 611 / 647 | 1,229 / 1,249 |
| Replacement | 465 / 492 | 279 / 331 |
| 30 servers added | 929 / 1,021 | 405 / 493 |
| Restart in turn, a machine every 1.4 s and 1 s | 1,244 / 1,246 | 3,933 / 8,106 |
| Power loss of all | 7,401 / 7,603 | 10,131 / 11,524 |
| Failed requests | 0 of 391 million | 69,305 of 353 million |
| Manager leader, peak cores | 0.87 | 0.75 |
| Ops/s per server core, 30 and 300 servers | 8,400 and 9,600 | 11,300 and 13,700 |

Wrong guesses and mistakes:

- More and smaller machines were expected to relieve the tunnels. The floor improved, but our p99 did not. Sizing used the
  CPU time seen inside the machines, about 2 of 3 cores, while their hosts counted 96%. Load machines with 2 cores had
  already shown the effect: a scheduling lag with a p99 of 15-22 ms, against 1.5 ms with 3 cores.
- The client shed the bulk load on 17 of 81 machines within 3 s, although it was meant never to shed a closed loop. Commit
  171f418 addresses that, and has not run on the fleet.
- In a rehearsal, seven running servers lost roles 1-4 s after their restart. A restarted server had no slack, and now adopts that of its
  peers. The fleet run had this change, and still 15 such failovers.
- `bench --history-rate 8` seemed to hang. It waited for its clients' last pauses, of up to 46 s.
- The steps above the peak rate started 20 s apart. A load machine that missed a start went on to the next workload at once, so
  the steps above 3.7 million ops/s overlapped. Start each step separately.

## Clocks that looked like violations

The rehearsal's history, merged from 8 machines, had 20 violations with `--clock-error` 0.05 and 0.08, one with 0.1, and none with 0.12.
Raising a tolerance until a check passes proves nothing, and those clocks were not measured, so that history is inconclusive.
The evidence points to the clocks: no two writes of one machine were out of order, and the inversions between machines fit one
constant offset each. `clock.py` then measured offsets of up to 98 ms on fresh machines. With the clocks corrected, all later
histories passed at 0.05.

## Not solved

- Outages of up to 8 s in a rolling restart, and of 11.5 s after a power loss of all machines, with many failovers between running
  servers, and requests that the client shed while the backlog drained. They were [reproduced and fixed](restarts-under-load.md) later.
- One machine in the first 110 needed a whole core for 4,000 packets per second. Its servers stayed without primaries, and
  were evicted and readmitted for as long as it ran. Nothing replaces such a machine automatically; we removed it.

## The fourth fleet run

### Questions, written before the run

One machine with 32 cores runs 300 servers only at a few thousand requests per second, because every packet and wake-up takes the same cores. It has round
trips of 0.07 ms, one disk and one page cache. It cannot answer these:

| Question | Smallest cluster that answers it |
|---|---|
| Does the default read path, without leases, hold at 2,833 ops/s per server when packets are expensive and round trips take 2.4 ms? How many cores does a machine need, so that its tunnel leaves some to spare? Does the plan `all-faults` pass? | 60 servers on their own machines |
| Do the promises hold at 850,000 ops/s, where the hottest partition has five times that load, and is latency within 1.25 times that of 60 servers? | 300 servers on their own machines, only after the 60 have passed |
| Do 1,000 servers serve within 10 s of a restart of all? | 1,000 servers, ten per machine |

### 300 processes on one machine

Fifteen network namespaces held 20 servers each, beside compilers and simulators that took most of the 32 cores. At 2,000 ops/s the managers had turns of 0.3 to 2.7 s. They elected 378 leaders in
11 minutes, each of which assumed that every store still ran and so refused the restarted ones. The cluster served almost nothing after the rolling restart. A leader also relieved about 75 "outliers" in one pass when all servers were starved.
Outliers are now [relative to their peers](slow-servers.md). Followers wait up to six times longer while leaders keep changing: in a test that stalls each leader for 400 ms, 100 stalls took under 25 terms instead of 102.
The rounds of candidates stay fixed, because the quarantine of a restarted manager depends on them. The starved run was not repeated, so that these changes cure it is not shown.

### 60 servers

| Build | Read p50 / p99 | Write | Bare round trip | Packets/s per server | False failovers, evictions in 30 s |
|---|---|---|---|---|---|
| 56b9e709, 66 servers after the plan | 5.8 / 41 | 9.7 / 72 | 1.9 / 14 | 11,600 | 25, 90 |
| e0d4fe61, with paced frames, on other machines | 8.3 / 95 | 14 / 108 | 2.4 / 13 | 7,270 | 18, 98 |

Pacing saves 37% of the packets, but the medians rose by 2.5 and 4.3 ms, and the machines' CPU use stayed at 1.7 cores. The second p99 follows a slow machine (floor 77 ms); its median load machine had 33 and 61 ms, against 28 and 66.
Whether pacing gains anything on machines with spare CPU is therefore open. Compare both on the same machines.

The first build ran the whole plan: no violation, and medians of 158, 173 and 170 ms for a freeze, a power loss and a slow disk; 218 ms for a zone; 5.4 s for the power loss of all. Clients shed 1,655 requests when two members of the
large partition were killed, which led to [shedding only in a surge](admission.md). It had 139 reliefs of outliers and 3,631 role swaps, and 223 copies for six new servers where 111 suffice.
The hosts counted 48 to 81% of 3 cores, so the large run had 3 cores too.

### 300 servers

`docs/results/fleet.md` of commit a79fa6c6 has the figures, and [later runs](where-the-time-goes.md) their own entry. The run took 19 minutes of 1,464 cores, of which 6 were the start of the machines.

- The old floor had one round trip for a read, which suited leases. Against it the read p99 is 3.9 times as high. The echo service now waits for two backups. The floor is a closed loop per server, so it omits some of each stall.
- The first choice for comparing with the floor was the median load machine. Its floor samples ten servers and its load 300, so it misses the slow machines that every client meets. Both ratios are reported.
- After the power loss of all, most requests resumed about 2 s after the last start. A few per client still took 5 s for another 8 s.
- The manager leader changed three times: at its kill, at the split and at the power loss.
- 1,000 servers left one superseded replica after their restart: an uncommitted entry of a member that had missed the recovery. It blocks that server's removal until an operator discards it.

| Open | Candidate |
|---|---|
| One server's fault costs 350 ms, but so do the stalls of 300 machines without a fault (384 ms) | Report the outage of the victim's partitions alone. Then shorten the path from the decision to the client |
| 91 false failovers and 422 evictions per 30 s, and the swaps that follow | Dense pairs do not learn from the stalls of other peers, as sparse ones do |
| A rolling restart has outages of 3.6 s and triples the p99 | Not diagnosed. Its restarts overlap, five per second |
| The load machines send 1.7 packets per request | Pace the client like the peers |
| The write median is twice the floor's | Pacing, and the further round trip of a TTL |

## The third fleet run

All runs used machines with 2 cores, one server each and 2,833 ops/s per server. `docs/results/fleet.md` of commit 56b9e709 has the figures of the second rehearsal and of the two large runs.
The large runs and the simulated ones are of commit 4691321; the others are of builds from the hour before it.

### 30 servers, with the final timeout rules

| Build | Read p50 / p99 (floor p99) | Write (floor p99) | False failovers, evictions | 20 trials: read outage, median / worst | Write | Packets/s | Over 5 ms, millions |
|---|---|---|---|---|---|---|---|
| New, freezes | 3.0 / 15.9 (11.7) | 9.2 / 31.0 (21.7) | 0, 3 | 108 / 140 | 136 / 174 | 5,666 | 2.278 |
| e7d3e26, freezes | 2.8 / 16.9 (11.7) | 8.8 / 32.1 | 0, 9 | 280 / 432 | 281 / 447 | 5,596 | 2.264 |
| New, kills | 2.7 / 15.1 (10.8) | | 0, 1 | 107 / 123 | 118 / 154 | | |

The new build had 635 syncs and 3,227 turns per second and server. Its check on one machine ran only under heavy load from other jobs, and confirms nothing: writes
waited 54 to 86 ms for a frozen primary and 40 to 151 for a frozen backup, against 64 to 264 and 47 to 56 at c38a4ce.

### Rehearsals

| Run | Result |
|---|---|
| 27 servers | No failed request or violation. Two members lost: 713 ms; freezes 175 to 222; split 718; rolling restart 605; power loss of all 6.0 s. The closed-loop preloads timed out, so the data was partial, and the machine's replacement failed. The preload now pauses while a call is older than 0.5 s |
| 60 servers, first | [An outage of 13.4 s](timeouts.md#an-outage-of-13-s). 112,700 replies counted as wrong, because four load machines had not finished their preloads |
| 60 servers, second | Passed. Its largest partition had only 0.28 GB. Its 8 failovers without an injected fault were all of machines that had stalled |

Hedging was tuned on that cluster, one run per row. Hedges are 0.15 to 0.26% of the reads, because they mostly lose and are then throttled. The differences follow the floor, so nothing was adopted.

| Hedge delay | Read p99 | Floor p99 |
|---|---|---|
| Default, twice | 29.7, 27.8 | 19.0, 18.1 |
| About the p96 | 26.0 | 17.7 |
| Twice the p98 | 26.6 | 17.0 |
| Twice the p96 | 25.4 | 16.4 |

### 300 servers

The rehearsal passed and this run did not. Its hottest partition has five times the rehearsal's load, on machines of the same size: 19,000 ops/s, with 3,400 writes. On a slow
machine that took 1.8 to 2.0 cores, mostly in the tunnel. Two machines account for nearly all timeouts that the report attributes to a server. The balancer counts requests and assumes equal
capacity, so it swaps the partition back after a failover. Spread reads kept going to the overloaded backup, which declined up to 18,698 per second, and 2.15 million in all.

- Read / write outages, worst: no fault 402 / 451 ms, two members 703 / 814, freeze 2,114 / 2,418, power loss 945 / 1,446, slow disk 2,175 / 2,503, leader 1,195 / 1,422, split
  11,163 / 11,197, destroyed 3,432 / 5,588, growth 12,272 / 22,840, rolling restart 16,227 / 24,061, power loss of all 19,314 / 42,109.
- The plan reached the machines late, so its quiet phase was skipped. It ran after the faults instead, on 330 servers.
- The split took 8 s to take effect on all machines and 15 s to heal, instead of lasting 4 s.
- The load machines sent UDP packets to the spare machines beforehand, so that the setup of tunnels did not count as an outage.
- The clock offsets were between -30 and 2 ms. `admin init` took 10 s, and `admin verify` 11 s.
- The previous fleet run had 3 cores for two servers, 85 load machines and no cache misses, and had shorter outages. The runs do not show whether the hardware or the product explains the difference.

### 1,000 servers

30 load machines sent 127,500 ops/s. The failovers of the quiet phase were counted on about 120 of the 500 machines. After the restart of all, the last recovery was at 70 s and the
last registration at 72 s. The histories had only 10,997 and 7,812 completed requests. The plan's one freeze overlapped the restart, so it has no figure.

### Open after this run

| Problem | Candidate |
|---|---|
| A hot partition saturates a slow machine | Balance by measured saturation, and not only by requests |
| Reads keep going to a backup that declines them | Back off per backup in the client |
| The restart of 1,000 servers takes 73 s | Servers store the map or fetch it from peers; the leader limits what it sends |
| The simulator predicted none of these | A CPU limit that a host's network and server share, and preloaded data. It had 24 false failovers in 10 s with 60 servers, and 65 in 4 s with 300 |

## Figures of the second fleet run

These are of commit 32cc2f2 for 300 servers on 150 machines, ff5e2a7 for 90 on 45, and 5068893 for 30. The machines had 3 cores, the servers `--memory 4GiB`, and the keys of the load fit in memory.

### Without faults

Latencies are p50 / p99 in milliseconds. The floor is measured beside the load: one bare round trip for a read, and two
round trips and an fsync for a write. The target is a p99 within 1.25 times the floor's. No request failed.

| Servers | Source | Ops/s | Read | Read floor | Write | Write floor | Evictions/s | Failovers |
|---|---|---|---|---|---|---|---|---|
| 30 on 15 machines, 45 s | Measured | 85,023 | 3.3 / 17 | 2.5 / 12 | 12 / 40 | 6.9 / 21 | 2.8 | 0 |
| | Simulated | 85,000 | 2.7 / 16 | | 8.8 / 32 | | | |
| 90 on 45 machines, 20 s | Measured | 850,145 | 17 / 48 | 9.9 / 33 | 39 / 88 | 23 / 62 | | 0 |
| 300 on 150 machines, 45 s | Measured | 850,063 | 6.7 / 69 | 3.5 / 32 | 21 / 145 | 9.7 / 56 | 5.0 | 0 |
| 300 on 100 machines | Simulated | 850,000 | 7.4 / 51 | | 19 / 101 | | | |
| 1,000 on 200 machines, 30 s | Measured, earlier build | 10,001 | 8.2 / 63 | 3.9 / 44 | 22 / 118 | 10 / 65 | about 60 | 0 |

- With 300 servers, the p99 is 2.1 times the floor's for reads and 2.6 times for writes: **missed**. With 90 it is 1.5 and 1.4
  times, and with 30 it is 1.4 and 1.9.
- A write waits for the slowest of three machines, while the floor uses one path. The floor also samples all machines
  equally, while the load favors those with hot keys.
- The longest outage was 442 ms for reads and 798 ms for writes. The manager leader used 0.12 cores.
- The [simulator](../docs/results/scenarios.md#calibration), fitted to earlier runs, underestimates the p99 of 300 servers by 26-30%.

### Throughput per server

Measured, in steps of 8 s above the peak rate.

| Servers | Offered ops/s | Succeeded per second | Per server | Failed | Read / write p99, ms |
|---|---|---|---|---|---|
| 30 | 680,000 | 679,816 | 22,700 | 0 | 50 / 83 |
| 30 | 1,360,000 | 1,356,572 | 45,200 | 0 | 170 / 213 |
| 30 | 2,040,000 | 1,948,786 | 65,000 | 3.5% | |
| 330 | 1,870,000 | 1,868,284 | 5,700 | 0.01% | 172 / 223 |
| 330 | 3,700,000 (84 load machines) | 3,690,532 | 11,200 | 0.3% | 659 / 727 |

The target of 80% of the small cluster's throughput per server is **not shown**: the highest valid step of the fleet reached
17%. Its higher steps overlapped and are omitted, so its maximum is unknown. The hottest key takes 3% of the requests at
either size, and each load machine has a tenth as many requests to batch per server. At the equal rate of 2,833 ops/s per server, a server
core handles 11,300 ops/s with 30 servers and 13,700 with 300 (120%), without the tunnels.

### With faults

With 300 servers, 849,868 of 850,022 ops/s succeeded over 415 s. With 90, all 146 million requests of 172 s did; the plot shows that
run. An outage is the longest of any partition in the phase, so it includes the stalls of the first row. All figures are measured.

| Phase | Target without round trips, ms | 300 servers: read outage, ms | Write outage, ms | Peak manager cores | 90 servers: read / write, ms |
|---|---|---|---|---|---|
| No fault | | 449 | 549 | 0.20 | 588 / 615 |
| Freeze a machine for 3 s | 300 | 538 | 547 | 0.18 | 560 / 585 |
| Cut its power for 3 s | 300 | 539 | 582 | 0.21 | 512 / 512 |
| Limit a disk to 10 operations per second | 100 | 349 | 508 | 0.19 | 378 / 1,097 |
| Isolate a machine for 4 s | 300 | 578 | 652 | 0.21 | 828 / 937 |
| Split off 15 machines (of 90 servers: 5) and 2 managers for 4-6 s | | 6,137 | 6,205 | 0.22 | 2,420 / 2,461 |
| Kill the manager leader | 1,000 | 381 | 437 | 0.31 | 392 / 425 |
| Destroy a machine | 300 | 1,229 | 1,249 | 0.22 | 684 / 722 |
| Start its empty replacement | | 279 | 331 | 0.32 | 489 / 536 |
| Add a tenth more servers | | 405 | 493 | 0.51 | 442 / 533 |
| Restart all servers, one machine per second | 10 added | 3,933 | 8,106 | 0.55 | 582 / 812 |
| Cut the power of all servers and managers for 2-4 s | 10,000 | 10,131 | 11,524 | 0.75 | 8,047 / 9,038 |

- A partition with two members behind a split waits until the split heals.
- A restart takes more than a second and the script does not wait for health, so restarts overlap.
- With 300 servers, at least three without an injected fault lost a role by failover before the restarts, and dozens afterwards.
  With 90, three did during the preload, and the replaced machine's first server did once.
- With 300 servers, the busiest manager averaged 0.21 cores, and its peaks exceed the target of half a core in three phases. With
  90, its peak was 0.29.

| Check | Result |
|---|---|
| 300 servers: 353 million validated requests | No wrong reply. **69,305 failed**, 15,488 of them before the power loss of all machines. The client shed 69,008 as overload, and 297 timed out after 15 s on one server |
| One history of 304,345 completed requests from 85 machines | No violation with a clock error of 50 ms. The measured offsets were within 25 ms |
| Four `chaos` histories of 1.4 million requests, with every key read back after the power loss | No violation |
| `admin verify` afterwards | 2,048 partitions with identical members, in 17 s |
| 90 servers | No wrong reply. No violation in one history of 69,975 completed requests from 18 machines (clock error 50 ms, offsets within 7 ms), or in three `chaos` histories of 461,065. All members identical |
| 30 servers, `--io-uring` on every second machine, the same faults | Four `chaos` histories of 1.2 million requests without violation; identical members. The history merged from 8 machines [is inconclusive](fleet.md#clocks-that-looked-like-violations) |

The power loss drops writes that were not synced.

## Earlier simulated results

These were not repeated: `scale-out` was stopped after 18 minutes, `overload` ran out of 8 GiB, and `endurance` takes 44 minutes.

| Scenario | Build | Result |
|---|---|---|
| `overload` | c281d10 | 6 and 7 failovers against a target of none, 15 and 16 evictions, goodput 297% and 278% of the peak. The server that relays `admin status` pauses for 100 ms on the slowed processor, which probably explains the failovers |
| `scale-out` | 0.1.1 or earlier | 540 copies in 236 s; p99 1.02 and 0.98 times the baseline |
| `endurance` | The same | No failover in 30 minutes at 21,250 ops/s, in 3 minutes at 850,000 (17 GB, an hour), or in 30 minutes of 30 servers at 85,000 |
| `shifting-load`, 10 minutes | The same | Busiest server 1.07 to 1.09 times the bound; no move |

| Servers, machines, ops/s | Use | Read, measured | Simulated | Write, measured | Simulated |
|---|---|---|---|---|---|
| 30 on 10, 85,000 | Fit | 2.9 / 15 | 2.7 / 17 | 9.3 / 38 | 9.0 / 33 |
| 300 on 100, 850,000 | Fit | 7.3 / 65 | 7.7 / 65 | 25 / 160 | 22 / 132 |
| 1,000 on 200, 10,000 | Validation | 8.2 / 63 | 18 / 40 | 22 / 118 | 31 / 64 |
| 30 on 15, 85,000 | Validation | 3.3 / 17 | 2.7 / 16 | 12 / 40 | 8.8 / 32 |
| 30 on 15, 680,000 | Validation | 10.7 / 50 | 9.2 / 30 | 33 / 83 | 23 / 57 |

These rows are the fit of the `small-machines` profile. The fitted ones are medians of three seeds; with 300 servers, the read p99 of a seed ranged from 46 to 154 ms.
