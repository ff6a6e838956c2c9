# Short leases on real machines

**Problem.** The fence rule, short leases and log replicas had run only in the simulator, where a frozen primary cost 48 ms. All figures here
are measured, and are the longest request in milliseconds unless they say otherwise. docs/results/outages.md has the method and the current tables.

| Build | Content |
|---|---|
| Release | e7d3e26 |
| A | 24e10c6, the protocol as simulated |
| B | A with the timeout changes below, and one lease length for all peers. Not kept |
| C | f3445e0: B with a lease length per peer again |
| D | 9541fc3 with the retry interval of db8faaf. Only D was compiled without incremental compilation |

## Timeouts that outlived their cause

The first trial of A was as simulated, and the following ones were not. Six servers on 6 cores of an 8-core machine, 100,000 ops/s, five trials each:

| Build | Frozen primary | Killed primary | Frozen backup, writes |
|---|---|---|---|
| Release | 341-488 | 314-382 | 125-198 |
| A | 75, then 252-262 | 162-891 | 78-649 |
| A, with debug logs | 91-920 | 152-1,014 | |
| B, on two machines | 101-195 | 168-358 | At most 211 |

The logs of health changes showed three causes. They were fixed together, so their separate gains are unknown.

| Cause | Rule now |
|---|---|
| Every failover saturates its successors for a moment. That set their timeouts to 480 ms for a second, their leases to 600 ms and the next fence to 733 ms | Saturation doubles the timeout that the measured latency gives |
| That longer timeout turned an unreachable peer into a slow one, which interrupted failovers | Only an answer ends a failure |
| A resumed peer answers its queued frames one by one. Those under 480 ms counted as latency, and set its timeout to 120 ms and its fence to 244 ms for seconds | The frames of an outage do not raise the peak |

The addition for brief failures now ends at 48 ms instead of 120, because outages rose during a series of 20 restarts on 30 machines. Its share
in that rise is a guess: the restarts were also only 3 s apart. The regression plan of a lossy primary failed for 3 of 600 seeds with A and 2 of 600
with B. A backup now keeps its suspicion of a flapping primary, after which 1 of 1,500 failed (seed 802545, not fixed).

**Tried and reverted.** B took the lease length from the common timeout, so that one late backup would not lengthen its fence. Its worst freeze on 30 machines
was 138 against 165 for C, which is within the noise. But reads then paused beside a backup with a lossy link, and the simulated overload had a read outage of 46 ms
against a limit of 42.

## Retransmissions filled a link

With two of seven servers dead for 150 s, five partitions of 1.5 GB had a second copy after 18 to 51 s, and two had none at the end. Their sender dropped 22,459
frames. Copies that share a link wait for each other's window of 8 MiB, which took longer than the retry interval of 200 ms. Each retry queued another window. The release has
the same interval, and four of its seven partitions were still down after 99 s; its drops were not examined.

Each duplicate chunk now doubles the interval of its copy, up to 3.2 s. Doubling at every retry was rejected by reasoning, because it slows a lossy link. With the change, two
such copies over one link of 400 Mbit/s took 65 s, which is its capacity, and no server received more than 180 duplicates.

## One machine, 32 cores

| Build | Scenario | Result |
|---|---|---|
| C | 12 servers; freeze and kill, 7 trials each | 52-56; 54-58 |
| C, debug logs | Backup and primary freezes, 4 each | Writes 44-48, reads 7-11; 54-63. One write took 129 during a 45 ms sync of all managers |
| D and the release, three runs each | Freeze; kill; frozen backup | 50-54 against 209-249; 52-57 against 212-257; writes 39-45 against 40-44, reads 5-13 against 4-9 |
| D | The manager leader and a server die | 237, 248, 237, 562, 559. The last two presumably include the 0.5 s for a flapping manager link |
| C, pinned loops | Freeze at 600,000 ops/s | One run exceeded its 100 s and printed nothing. With debug logs: 445, 394, 557 and 2,670, the last with 239,641 failed requests |
| D and the release, pinned loops | The same | 1,137, 308, 184 against 359, 466, 454. The preload of D had 342 false failovers |
| D and the release | The same, default settings | 73, 156, 122 against 250, 284, 269 |
| D, whose cores waited 475 s for the host in 190 s | The same | 247, 203, 148, 360, 462, 187, 152, 454, 5,131 (6.2 million failed), 2,446, 2,960, 1,049; stopped at its time limit |
| Release, 59 s in 91 s | The same | 566, 483, 818, 356, 580, 463, 319, 334 |
| D and the release, three runs each, whose cores waited 60 to 190 s for the host in 36 s | The same; all stopped at their time limit | 1,276 and 1,313 against 900 and 1,509, each with 200,000 to 480,000 failed requests. One run of each finished no trial |
| D | Frozen backup at 600,000 ops/s | Writes 43, 44, 93, 105; reads 33, 12, 77, 8 |

At 600,000 ops/s, the median partition was reconciled 12 ms after its proposal, and the slowest after 85. The rest is loads into cold caches, whose threads wait for a core. A backup
that kept a warm cache would remove that, and was not built. Under equal contention, D and the release both collapse.

Read and write p99 at 850,000 ops/s, for 10 or 12 s. No run had a failover or an eviction.

| Build | Default settings | Pinned loops |
|---|---|---|
| Release | 2.3, 7.3 and 1.1, 6.2; 7.1 to 7.2 cores | 9.0, 15 |
| C | 7.1, 10 | 207, 209 |
| D | 1.3, 4.3 and 1.4, 4.8; 7.4 to 7.8 cores. For 170 s: 3.8, 11 | 1.3, 3.8 |

C looked like a regression. Incremental compilation is the likely cause, but D also has later commits. On 3 cores, the overload scenario found a lower peak for D (350,000 to 447,000 ops/s) than for the
release (426,000 to 543,000). That was not explained. Neither had a failover during the overload. Two of six preloads with C and D had false evictions, and one had failovers.

## 30 machines

Each run has 30 quiet seconds and 20 trials per fault, in this order. Kills were 3 s apart for the first three runs, and then 5 s.

| Build | False failovers, evictions | Worst freeze | Worst kill | Over 5 ms before the kills, millions |
|---|---|---|---|---|
| A | 185, 368 | 150 | 405 | Incomplete |
| Release | 0, 103 | 326 | 295 | 3.2 |
| B | 91, 177 | 138 | 319 | 2.4 |
| C | 119, 255 | 165 | 211 | 4.3 |
| D, with a write p99 of 58 ms instead of 26 | 82, 549 | 370 | 305 | 3.9 |
| Release | 0, 330 | 310 | | 3.7 |
| D | 15, 123 | 160 | | 3.3 |

These machines stall for 50 to 145 ms without any fault. The timeouts follow those stalls, and the worst trial adds one of them. In the sweep below, the rows
(0, 24), (20, 12) and (80, 48) are build B, and the others C, as are power loss and splits. One run per row cannot rank neighboring rows.

A power loss cost 119 ms and an isolation 158 (3 trials each), and a split of two servers 590. Each row of the sweep is one run: 30 s without a fault, and then 8 freezes.
The default was 40 and 24 ms. [The timeouts now follow the stalls](timeouts.md), which replaced the advice to set 80 and 48 on such machines.

| Lease, timeout | Worst outage | False failovers, evictions (partitions) | Median read, by load machine | Packets per second and server |
|---|---|---|---|---|
| 0, 24 | 120 | 201, 542 | 7.6 to 8.6 | 14,800 |
| 20, 12 | 122 | 333, 958 | 2.6 to 4.6 | 9,100 |
| 20, 24 | 212 | 63, 191 | 3.5 to 6.6 | 8,400 |
| 40, 24 | 122 | 187, 396 | 2.9 to 5.2 | 8,000 |
| 80, 24 | 161 | 139, 503 | 3.0 to 5.8 | 7,700 |
| 80, 48 | 123 | 40, 111 | 2.6 to 4.0 | 6,400 |
| 160, 96 | 222 | 0, 0 | 3.0 to 5.6 | 5,500 |
| 0.1.1 | 294 | 0, 58 | 3.1 to 4.3 | 5,900 |

## Two members, and idle servers

| Build | Seven machines, seven partitions of 1.5 GB | Longest request |
|---|---|---|
| A | Killed together, twice; 2 s apart; together, with busy loops | 697, 354; 374; 405 |
| A | Frozen together; 1 s apart; together, with busy loops | 417; 404; 869 |
| D | Killed together, with two and three such partitions | 325, 665 |
| Release | Killed together | Three partitions served again within 99 s |

Filling those partitions, with requests of 500 kB, caused 222 failovers with A and none with the release. On four starved cores, C took 570, 694 and 410, and the release 6,387, 8,304 and 8,519.

300 idle servers of A sent 16 packets per second each. A first count of 55 included the tunnel's own connections and the sampling of metrics. The release sent 675, and did not collapse
this time. The creation of that cluster caused 145 failovers with A and 3 with the release.

## With reads at backups

6b2da49 against the release, alternating, on an idle 32-core machine. Each row has seven trials. Each figure is the longer of the longest read and write.

| Scenario | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Freeze at 600,000 ops/s | 139, 110, 109, 62, 426, 221, 137 | 58, 66, 95, 105, 107, 139, 129 | 108, 95, 110, 151, 213, 305, 243 |
| The same, release | 291, 344, 857, 345, 1,074, 1,826, 554 | 259, 247, 322, 267, 1,230, 633, 315 | 260, 257, 288, 307, 342, 267, 835 |
| Its requests over 5 ms, worst trial; release | 574,000; 3.9 million | 493,000; 3.1 million | 675,000; 1.9 million |
| Freeze, 12 servers: worst | 52 | 51 | 53 |
| Frozen backup: worst read, write | 12, 45 | 9, 45 | 14, 79 |
| Rolling restart: worst read, write | 14, 22 | 8, 22 | 8, 22 |

Later trials of a run are slower with both builds. We did not find out why; the data and its compactions grow meanwhile. The third run's cores waited 30 s for the host.

**Thirty minutes at 850,000 ops/s** (d24ef09, one run). The servers had nine cores to themselves, but the host's load average was 40 to 60, the generator shared its cores, and tests
used the same disk. There were 2,932 failovers and 11,819 evictions of partitions, 4.8 million of 1.53 billion requests were shed, and the p99 was 1.5 s. No log was kept, so the share of the
other work is unknown. One of three short runs on an idle host had 780 failovers too (hedging.md).

## The results of release 0.2.0

A time is the longest request of a trial, in milliseconds. The runs of 0.1.1 (commit e7d3e26) alternated with the others.

A 32-vCPU AMD EPYC virtual machine with one disk, whose servers and managers share 24 cores. No request failed.

| Fault | Target | Trials | Worst | Median | 0.1.1: worst | Result |
|---|---|---|---|---|---|---|
| A server with primaries freezes | 80 | 21 | 53 | 50 | 249 | Met |
| It dies† | 80 | 21 | 57 | 55 | 257 | Met |
| Its disk stalls† | 80 | 5 | 54 | 52 | 67 | Met |
| A backup freezes: writes | 80 | 21 | 79 | 42 | 44 | Met |
| The same: reads | 10 | 21 | 14 | 7 | 9 | **Missed** |
| The manager leader and a server die† | 1,000 | 5 | 562 | 248 | 262 | Met |
| Rolling restart | 10 added | 21 | 22 | 15 | 25 | Met |
| No fault, for 2 s† | | 5 | 17 | 7 | | |

† Measured before reads at backups. The figures of 0.1.1 in this table are from separate runs.

These runs used `--lease-period 40`, whose fence of 49 ms is the lower bound of a failover. A backup is back 0.2 s after its freeze, or
1.1 s if it counts as flapping. The other scenarios have no current figures.

Six servers and three managers on 9 cores.

| Scenario | Target | Measured | 0.1.1 | Result |
|---|---|---|---|---|
| A primary freezes at 600,000 ops/s, 21 trials | 80 | 58 to 426; median 111 | 247 to 1,826; median 315, and 19,577 failed requests | **Missed** |
| No fault, 850,000 ops/s for 30 minutes, while other work loaded the host and its disk | No failover on a quiet host | 2,932 failovers and 11,819 evictions of partitions; 0.3% of the requests were shed | | **Missed**; a short run on an idle host had failovers too |

At 600,000 ops/s the five remaining servers are close to saturation, and start the lost partitions with cold caches. The change of
configuration takes about 12 ms, and most of the time is the backlog that follows. Without spare CPU, that backlog lasts for tens of seconds.
Caches that are always warm did not remove it.

The fleet has the outages on separate machines.
