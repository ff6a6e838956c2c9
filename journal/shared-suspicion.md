# One server's timeout counts for all

**Problem.** On 300 machines, one server's fault cost 351 ms in the median trial, against a target of 150. A rolling restart cost 3.6 s, and healthy servers lost partitions several times per second.

## Where the time went

The fifth fleet run (a79fa6c6) logged every change of health, proposal and configuration, and the clients recorded each wait of 100 ms or more. These figures are measured, over eight freezes, in milliseconds:

| Median / p90 / worst | Until the proposal | The managers' commit | The map's delivery | Reconciliation | In all |
|---|---|---|---|---|---|
| 53 failovers | 58 / 185 / 698 | 11 / 24 / 25 | 7 / 22 / 37 | 22 / 105 / 220 | 118 / 288 / 893 |
| 94 evictions | 59 / 120 / 283 | 13 / 24 / 47 | | | 79 / 134 / 330 |

- A trial lasts as long as its slowest partition: 190 ms in the median. Each of the victim's six peers had its own timeout, from 40 to 240 ms, and **the longest one set the outage**. A peer's own stalls lengthen all its timeouts.
- A backup that is not also a primary of the victim first waits for up to five sixths of that timeout before it probes. In the worst trial, the successor then held back for 390 ms more, probably because its own link was suspect.
- The fleet's report takes the longest wait of any client anywhere. **15 of the 150 load machines had 76% of the waits over 400 ms**, and 30 servers had 96% of the rest. That figure is 860 ms without any fault, so no failure detector can bring it to 150.

The scenario `stalling-machines` shows the same spread of timeouts: in a typical trial, four peers had noticed the fault after 45 ms, and the last after 110.

## The rule

A server already told its peers of an unreachable one, so that idle pairs start a check. If it has just heard from a third server, and its pair is dense or has lost the connection, that message is now an *accusation*. The receiver probes at once, and waits for only half of the common
timeout, or all of it if the pair is sparse or either side is saturated. If it has lost the connection too, it does not wait. An accusation also shows that the receiver's own link is not the cause, so it does not hold back.

The outage then follows the shortest timeout among the peers. So does the cost of a stall, which now moves all partitions of a server or none.

| Simulated: 27 servers, 4 seeds of 10 or 11 trials | Median trial of each seed, ms | Failovers, evictions in 15 s without a fault | Write p99.9, ms |
|---|---|---|---|
| Before | 142 to 155 | 183, 557 | 80 to 122 |
| First version: saturated suspects kept their timeouts | 87 to 112 | 211, 614 | 70 to 103 |
| All rules; sparse pairs still accused | 90 to 103 | 246, 659 | 69 to 275 |
| **Final**, 2 seeds | 96, 103 | 143, 321 (before: 108, 287) | 68, 70 |

The worst trial of a seed took 218 to 408 ms before, and 132 to 176 in the last two rows. The longest of the former coincided with a stall of a second member. The p99 stayed at about 26 ms for reads and 40 for writes.

A timeout now also ends at its deadline instead of the next tick. A probe leaves in a tick, so 24 ms and two round trips had always taken 28.

## Options

| Option | Verdict |
|---|---|
| Probe dense pairs at the common interval, whatever their timeout | Not built. It removes only the wait before the probe, and the accusation does that too |
| Do not learn from stalls that hit all peers at once | Not built. It needs a second estimator, and leaves the timeouts that saturation has raised |
| No shorter timeout for a saturated suspect | Rejected. Slow machines often report saturation, and two of the four longest simulated trials had timeouts above 120 ms. A suspect whose frames still arrive keeps its timeout instead |
| A pair is sparse if it is idle for 12 ms between round trips | Rejected. On the `congested` network of [timeouts.md](timeouts.md#pairs-with-little-traffic), failovers rose from 76 to 282; to 105 without accusations |
| **Sparse as before, but only if a third of the gap is idle** | Chosen. Long round trips no longer give a busy pair the timeouts of a sparse one |
| Sparse pairs accuse too | Rejected late. One seed had shown 86 failovers on that network, but the finished rule had 237 and 168, against 76 and 94 before. Without their accusations it has 75 and 66 |

We expected a killed server to be replaced within a few milliseconds, as it is in the simulator. On real processes its connections closed 37 and 54 ms *after* the timeout had ended (measured on a busy machine), probably because the kernel first frees
its memory. That rule therefore helps only small processes, and links with long timeouts.

## False failovers are not what the clients wait for

We expected the 524 failovers, 2,242 evictions and 782 role swaps of 68 s to cause the long waits. Leaving out the 15 slow load machines (measured):

| Waits of | During a change of primary, or in the second after it | On a primary that had held its role for over 5 s |
|---|---|---|
| 100 ms or more | About 5% | 87% |
| 200 ms or more | About 12% | 78% |

They gather on about 30 machines whose event loops pause for 20 to 60 ms several times per second, or that hold a hot partition. Longer timeouts would keep the primaries there, so dense pairs still do not learn from other peers.

Holding back the balancer after evictions was not built either. The 17% of the servers with two or more faults in the last minute received 45% of the swaps, but had only 32% of the long waits and 27% of the later failovers.

## Restarts

The restart of a zone, at five servers per second, seemed to cost 4.9 s. Those waits began 0.15 s before the marker of the next fault, the restart of all. Its own longest was 1.4 s, without any failover from a stopping server. A server was away
for 1.4 s, and got its first primary back after 2.3 s (p90 8 s).

The 1.4 s followed the handover of a partition with 12,000 ops/s to one of the slowest machines, which then queued the requests of all its partitions for 5 s. A handover took the first healthy backup. It now prefers one that is not saturated,
which does not help if both are. The 3.6 s of the fourth run have no logs, and the simulator does not show them (130 to 290 ms), so the same cause is only probable.

After the restart of all, a client's first reply followed its partition's reconciliation by 70 ms (p90 190, p99 420), so the clients' backoff is not the cause. Of the 1.9 s from the start of the processes to service, the managers' verification
took 1.05 s, their election 0.35, the registrations 0.15 and the recoveries 0.3. The waits of 5 s after the fourth run's power loss did not recur after this kill, and stay undiagnosed.

## One machine

Measured with `benchmarks/outages.py` on an idle machine with 32 cores, in one run per build, so small differences mean nothing. Each figure is the longest request of a trial in milliseconds. None failed.

| Fault | Target | a79fa6c6 | e2f0b127 |
|---|---|---|---|
| One of 12 servers freezes at 100,000 ops/s | 30 | 38, 41, 45, 40, 38 | 38, 35, 38, 43, 37 |
| It is killed | 30 | 49, 48, 44, 40, 40 | 39, 37, 36, 38, 37 |
| One of six freezes at 600,000 ops/s on nine cores | 60 | Not run | 116, 64, 93, 151, 288 |
| One of six freezes at 50,000 ops/s, beside two busy loops per core | | 157, 155 | 122, 107, 114 |

At 600,000 ops/s, 89,000 to 836,000 requests took over 5 ms (target 10,000). Its preload had 1,764 failovers without a fault, and the victim of the second trial had no primary left.

One of four pinned servers lost three quarters of its core at half of their capacity. The longest request took 191 ms, and the next second had 33; later seconds reached 116. Two runs on a busy machine took 734 and 402 ms, and the latter failed
5,490 requests. Both became slow again seconds after the relief. A deficit that lasts while the server waits for half of its demand was not built: on the fleet, the median server does that.

## What stands in the way

On one machine, 24 of the 38 ms are the timeout. On a busy one, the last of a server's 170 partitions reconciled 27 to 59 ms after the first verdict. The target of 30 needs a shorter timeout, and so more false failovers.

The planner assumes that all servers have the same capacity, and a saturated server keeps its hot partition. On these machines, whose speeds differ by a factor of two, the tail needs a placement by measured capacity.
