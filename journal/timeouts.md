# Timeouts on machines that stall

**Problem.** On 30 separate machines, a freeze cost 160 to 370 ms at worst against a target of 130, and 15 to 119 partitions failed
over falsely in 30 s. All figures here are measured on machines with 2 cores, one server each, at 2,833 ops/s per server. Each row is
one run, on machines whose speed differs between runs. An outage is the longest of any partition, in milliseconds.

## What the machines do

A build that logged every round trip above 14 ms counted these in 30 quiet seconds, on 540 links:

| Above, ms | 14 | 20 | 24 | 32 | 40 | 48 |
|---|---|---|---|---|---|---|
| Round trips | 17,923 | 4,656 | 1,671 | 182 | 25 | 1 |

There are three kinds of stall. A process pauses for 20 to 27 ms at multiples of 100 ms, which looks like a CPU quota of the host. A
machine's network stops for 40 to 100 ms while its server runs, so that all its peers look late. And one machine in 60 did that every 5.2 s.

## The causes of the worst trials

An outage is the worst of about seven partitions, so the *longest* timeout among their successors sets it. False failovers come from the
*shortest* timeout anywhere. The old rule gave each link 1.5 times its own recent peak, and timeouts ranged from 27 to 96 ms (p10 to p99).

| Cause | Evidence | Rule now |
|---|---|---|
| One stall raised a timeout, and so the lease and the fence, for seconds | Successors with 72 and 88 ms in a trial of 200 ms | A latency counts once it has recurred (`LatencyTail`) |
| Links that had not stalled yet kept 24 to 30 ms | 14 of the quiet run's 19 late peers had such a timeout | The median tail and the round trip raise all timeouts together, to 40 ms. The backoff for brief failures is gone |
| Saturation doubled the timeout | About one server in 18 counted as saturated at 0.3 cores, probably because each `write` yields to the tunnel. Their timeouts of 80 ms fit the four trials of 190 to 230 ms in the fourth row below | Saturation doubles the bounds, and counts the peak |
| A stall every 5.2 s never recurred three times in 8 s | See below | A second tail, of the answers that exceed the common timeout: twice in 16 s |
| At the end of its own stall, a primary evicted the peers whose answers came last | Three evictions within the 11 ms in which 15 answers arrived | A peer is not prompt for half a timeout after a late answer |

| Build, 30 machines | False failovers, evictions in 30 s | 20 freezes: read outage, median / worst | Write | Over 5 ms in 71 s, millions |
|---|---|---|---|---|
| e7d3e26 | 0, 12 | 287 / 343 | 290 / 322 | 2.46 |
| c38a4ce | 2, 21 | 133 / 207 | 146 / 206 | 2.46 |
| c38a4ce, lease 80 ms, timeout fixed at 48 ms | 0, 0 | 116 / 217 | 127 / 219 | 2.08 |
| The first two rules, other machines | 0, 8 | 111 / 221 | 126 / 232 | 2.50 |
| With the log's pause; one load machine not counted | 0, 22 | 129 / 186 | 146 / 215 | |
| The same, 20 kills | 0, 2 | 122 / 205 | 122 / 213 | |

The last three rows lack the term for the round trip. It was added because a quieter run had timeouts of 31 ms and 6 false failovers: the rare stalls
do not shrink with the tail. The last three rules were measured only together, in [fleet.md](fleet.md#30-servers-with-the-final-timeout-rules). A first run of the fourth row started late, without
its quiet phase, and had 102 to 233 ms.

**A timeout near 40 ms bounds the result.** The fence is 2.04 timeouts, and the decision, the reconciliation and the redirect take about 30 ms
here. A worst case of 130 ms leaves 20 ms for a stall of any of a dozen machines, and the longest request without a fault already takes 50 to 145 ms.

## An outage of 13 s

The first rehearsal on 60 machines killed two members of a partition for 12 s. The third was the machine that stalled every 5.2 s. It had been evicted
0.7 s earlier, and as a flapping peer it was not admitted again, so the partition had no member left. A needless eviction costs redundancy, and not
only time. That is why a recurring stall now raises the timeout, although a real failure of such a machine then takes up to twice as long.

## Options that were not built

| Option | Why not |
|---|---|
| A quantile of all links with a memory of a minute | One flaky peer would raise every timeout, and a preload would lengthen failovers for a minute |
| A peak that rises by steps | Too slow for sudden congestion with small steps, and as jumpy as the peak with large ones |
| Other windows and ranks | Replayed against the logged round trips, seven variants had medians of 30 to 35 ms and a p99 of 50 to 60. The choice matters little |
| A few designated peers probe a server | Probes are 7% of the packets ([packets-and-syncs.md](packets-and-syncs.md)), and each pair needs its lease anyway |

## Pairs with little traffic

1,000 servers with 50 ops/s each had 2,594 failovers and 11,958 evictions of partitions in 30 s without a fault (measured; round trips of 3 ms, p99 41, p99.9 89). A tail is the third highest of 32 periods, so it is a
lower quantile the fewer samples a link has.

| Option | Failovers, evictions | Verdict |
|---|---|---|
| None | 487, 1,078 | |
| Raise all timeouts after refuted accusations | | Not built. 60 busy servers had only two to four times fewer of those per server, and their median outage was already above its target |
| Sparse pairs get twice the longest stall of two peers, at most 120 ms | 181, 380 | |
| **The same, at most 240 ms** | 94, 216 | Chosen. The p99 stayed at 74 and 98 ms, and the longest outage rose from 210 to 268 ms |

These are simulated, one seed each, and include the time of learning: `endurance --size small --hardware congested --servers 36 --partitions 576 --rate 1800 --duration 60`. Two peers are required so that one
faulty server raises nothing. A real failure of a server with little traffic now takes up to 440 ms on such machines.

Each false failover also doubled the stability period of its server, and 78 servers reached up to 256 s. A fault now lengthens it only within 20 s of its end.

The rule has not run on those 1,000 servers. 300 busy servers with it had 91 failovers and 422 evictions in 30 quiet seconds, and the leader decided nine freezes after 65 to 136 ms (measured). On one machine whose cores were all busy with other
work, three freezes cost 128 to 343 ms, against 119 to 173 before this round's changes. Round trips of over 12 ms make a busy pair count as sparse, which may be the cause.
