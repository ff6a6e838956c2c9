# Running on separate machines

**Problem.** Everything had been tuned on one machine, where a round trip takes 0.07 ms and packets are free. The
test machines have round trips of 2 ms and more, stall for 30-100 ms now and then, and pass every packet through a
single-threaded tunnel. [docs/fleet.md](../docs/fleet.md) has the current figures. All figures here are measured, from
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
