# Distribution of the map

## Problem

The leader sent every restarted server the whole map, and then every change of it, at 64 MB/s. A restart of 300 servers cost 164 MB (measured), and one of 1,000 an outage of 25 s (simulated).
The target was 50 kB per server. A restart changes every store record once and every configuration two or three times, so storing the map alone would save only about a quarter.

## Options

| Option | Estimate for 16,384 partitions | Outcome |
|---|---|---|
| Each server follows only its own partitions, and gets routes separately | Under 50 kB, routes included | Not built. Fences, confirmations, the stable revision and rebuilds all rely on a revision meaning a whole map |
| Whole records through relays | 5 MB per server | Frees the leader, but every server still decodes and logs all of it |
| Patches from the leader | 600 MB for 3,000 servers, or 9 s of its link | Too slow |
| Patches by a compressor with the old records as its dictionary | 25 to 30 bytes per change | Not built. References by position need a third of that |
| **Patches through relays** | | Chosen |

The leader cuts a patch only when it sends, so a burst shares one. Servers keep, store and forward the bytes that they received. The leader names each recipient's revision and the relay builds
the delta: with one frame per group, each late starter would have made its whole group receive the backlog again.

The parts were not measured separately. By the estimates above, patches divide the bytes by about 25, and relays divide the leader's share by √N.

## What real processes showed

The simulator met every target at the first attempt (1,000 servers: 1.4 s and 14 kB; 3,000: 2.0 s and 32 kB). 300 processes on 6 cores did not. Their turns took 100 ms, so most timeouts of deltas were false.

| Design; measured, 2 runs each | Until healthy | Sent by the managers, per server | Deltas that left a gap |
|---|---|---|---|
| A missed delta is repeated directly, and its relay is avoided for 5 s | 6.3, 9.0 s | 140, 185 kB | Not counted |
| Repetitions count toward the direct budget, and otherwise use relays | 12.4, 13.9 s | 103, 115 kB | 67,000 |
| **Also: a delta on another way repeats all unconfirmed ones; only a silent relay is replaced; timeouts double; groups follow the map; sweeps of a burst are 25 ms apart** | 6.0, 6.2 s | 38, 40 kB | 300, the leader's announcement |

The second row was a wrong guess: changing relays overtook each other, each gap asked for a heartbeat, and each heartbeat looked like a loss. The simulator's `congested` hardware
showed no such collapse (39, 24 and 22 kB for the three rows with 150 servers), because its servers do not share processors. The last row raises the simulated total that a server
receives from 165 to 252 kB with 1,000 servers. That total, which includes the reconciliation of its replicas, is not within 50 kB.

A restarted server can now register before it has heard a delta. A delayed request of a dead store then replaced its suspended successor in one seed of the swarm. A registration now replaces only stores that its sender's map has.

The oracle that compares each server's map with the managers' found that a relay noted a record only if it differed. One that had skipped a drain and its cancellation thus left the drain on a server that had seen it.

## Confirmations

A read waited for the whole map, and requests were 20 µs per store record apart. The request could list partitions and epochs, but the leader already knows which stores each change involves, so its
answer names the last such revision. The interval now follows the number of servers that ask.

A read asked the manager after 2 ms plus three of the shortest round trips, which a busy machine exceeds all the time. The timeout now includes the recurring tail of that link. On `small-machines` the manager confirms
0.5% of the reads with 300 servers, but 2.5 to 3% with 18 and 60 (simulated). Those runs have stalls that also cause false failovers.

## The idle leader

With 3,000 mock servers over TCP the leader used 0.43 cores, against a target of 0.3 (measured, 1 run). Heartbeats every 280 instead of 200 ms gave 0.40. Wake-ups of the leader and of its receivers are the largest part of the profile,
and a lower rate makes each one rarer but not cheaper. Intervals above 300 ms would change every liveness timeout, and were not tried. Neither were heartbeats through the relays.

## Packets per request

On `small-machines` the servers' event loops saturate, not the packet queues or the leader: 90%, 55% and 29% busy with 60 servers. An experiment held each frame to a peer until a share of the link's round trip had passed since the last.

| Gap, simulated | 60 servers: packets per request | Read p50 / p99, ms | 18 servers with fast processors: packets | Read p50 / p99, ms |
|---|---|---|---|---|
| None | 4.6 | 8.3 / 28 | 5.5 | 4.2 / 5.1 |
| Half a round trip | 4.1 | 6.9 / 24 | 4.6 | 4.4 / 5.6 |
| One | 3.4 | 7.2 / 24 | 3.7 | 5.1 / 6.5 |
| One and a half | | | 3.1 | 5.8 / 7.5 |

With 300 servers, half a round trip lowers the read p99 from 43 to 38 ms, which meets its target, and the packets from 4.3 to 3.8. Three packets per request cost about 40% of latency where
processors are spare. The product has no gap yet: the experiment, commit d28ca171 on the branch `wip/map`, has not run under faults.

The read p99 of 340 ms with 300 servers was the start of the load: it falls to about 40 ms after 1.5 s. The cause of that transient is unknown.

`frame-pacing.md` continues both subjects.

## Why a server receives more than 50 kB

A restart with 16,384 partitions gave each server 122 kB with 300 servers, and 182 kB with 1,000 (simulated). The id and the boot id of a restarted store are 17 random bytes, so with 3,000 servers those alone exceed
50 kB. No encoding meets the target while every server holds the whole map. That map also takes about 8 MB per server, so the simulator needs over 25 GB for 3,000.

## Sweeps after a failover

The first run of `fleet-3000` had an outage of 109 ms against its limit of 80. The first failover of the lost server started a sweep, and the others waited 75 ms for the next one, from which clients learn their routes.
Four sweeps may now follow at 10 ms, and the mean rate stays bounded as before. The cause was derived from the intervals. A later run with 12,288 partitions had 52 ms (simulated, seed 1).
