# Simulating the fleet

The problem: show the targets for stalls, copies and balance at 300 servers, 3 TB and 850,000 ops/s, on one thread, at 0.1
times real time and in 16 GB. The first version took 15.6 s of user time per loaded simulated second, and 10.7 GB for 2 s
of load. It had no bulk data, no replica oracles and no targets. All times here are CPU times on a machine with a load
average of 40 to 110 on 16 cores, from single runs, so they are noisy and pessimistic.

## Memory: the log's padding

The log pads each batch to 4 KiB, the fleet syncs about 400,000 batches per second, and the simulated file system kept
a cached and a durable copy. Clearing new pages was 29% of the profile. Files now store pages without their trailing zeros
and share them between the two copies: 2.4 GB for 5 s of load. That also made the default segment size affordable.

## Speed

The profile is flat and bound by memory latency, because each turn runs on a server that no cache holds. With the oracles
back on, `fleet` took 98 s. These changes together brought it to 66 s; they were not timed separately:

- A received frame found its peer through two B-trees (`is_current`, then the peer index). That was 5% of the loaded
  profile and 15% at a low rate. It is now a binary search of about 30 linked peers, in the product too.
- An idle event loop wakes after 50 µs and clients send every 100 µs, as the real ones roughly do. This batches inputs.
- 4 clients instead of 16, and 16 watched partitions instead of 64 where there are no faults.
- No table of 330 × 330 arrival times, no string comparison per frame, and a prefetch of the node and of the next event.

An idle fleet still costs about 0.7 s per second, nearly all of it beacons. That bounds the long scenarios: lowering the rate
below a twentieth gains little.

### A second attempt, which failed

Under load the fleet takes 14 to 20 s per simulated second, and the target is 10. A simulated second has 1.49 million turns:
795,000 reads from clients, 300,000 prepares, 287,000 acknowledgements, 198,000 beacons and 341,000 log writes. Nothing in that
list is waste, and turns with only a beacon are 8%.

| Measurement | Result |
|---|---|
| The same rate per server on 12 servers | 5.9 µs per operation, against 16 to 20 on 300 |
| A dependent load in a sparse working set of 4 MB, on this virtual machine | 290 ns; 32 ns if the lines are adjacent, and 5 ns if the loads are independent |
| 300 servers on otherwise idle cores | No faster: 18 to 20 s per second |
| The largest single line of the profile, other than the heap and the kernel's page clearing | 2.5% |

So two thirds of the time are cache and TLB misses, about 45 per operation, spread over the whole product. Separate runs differ
by more than any one change, so most rows below come from one process that switched each change on and off every 2 simulated
milliseconds. The noise is then about 2%.

| Change | Gain |
|---|---|
| A timing wheel instead of the binary heap (separate runs) | None; 5.9% of the profile became 4.6% |
| Three prefetch stages for the driver's data of the next events | None |
| Prefetching the node two events earlier, as well as at its turn | 1 to 2% |
| Prefetching everything that a word of the node points to (separate runs) | 15% slower |
| A LIFO cache of small blocks in front of mimalloc | None |
| Prefetching the peer and the replica of a frame | None |
| Prefetching the object of a single request | 3% slower |
| The prefetch stages and the last three together | 6% |

The first three are commit e4d85f8, which the next commit reverts. We had expected each prefetch to gain what the profile charged
to its line. Presumably the misses already overlap, so removing one exposes the next. The prefetch of the node at its turn, which
was there before, gains 5 to 8% and stays.

What could reach the target is running the turns of different servers on several threads. They are independent for 17 µs, the
shortest network latency, which is about 25 turns. That needs 59,000 barriers per simulated second, and gives up the single
thread on which replay and the oracles rest, so it was not built.

### Turns on worker threads

The objections to threads assumed barriers and a divided world. Neither is needed if only the turns leave the main thread.

| Option | Verdict |
|---|---|
| Huge pages | 99% of the heap already had them |
| Running a server's events together within the lookahead | A server has a turn every 200 µs and the lookahead is 17.5 µs, so there is nothing to group. Not built |
| Generating and checking requests on other threads | About 5% of the profile. Not built |
| Link-time optimization | Not tried. It gained 1 to 4% on real servers (`throughput.md`), and slows every build |
| One world per thread, with barriers | The network, the faults and the oracles would all be divided. Not built |
| A pipeline of turns (chosen) | See below |

A `Turn` takes the inbox, the sockets and the clock of its machine, and records effects instead of applying them. The main thread
sends it to a worker and continues with other events. It applies the effects when the lookahead ends, or before an
event for that machine. That point depends only on the events, so a run is the same on any number of threads, and a test compares
them. Managers and the primaries of watched partitions stay on the main thread, because their checks read other nodes.

The model changes in one way: a timer that falls within the lookahead of its own turn fires up to 13.5 µs late. `fleet --duration 3`
has a p99 of 0.560 and 3.561 ms, against 0.558 and 3.555 before. Clusters below 100 servers defer nothing, and 200 swarm seeds had
exactly the same number of events. Recording the effects costs the swarm about 5% (8.0 to 9.0 s against 7.5 to 8.1, three pairs).

Wall seconds per loaded simulated second; the target is 10. The load average was 50 to 100 throughout, and the same build varied by
a factor of two or more, so no row is from a quiet machine.

| Build | Threads | Difference of two durations | Span of the load in a profile |
|---|---|---|---|
| Before | 1 | 7.4, 12.8, 14.4, 18.0; just before the last row 21.8, 22.6, 24.9 | |
| Deferred turns | 1 | 15.8, 16.3, 18.9 | |
| Deferred turns | 4 | 6.8, 8.8, 13.3, 14.6 | 7.7, 10.0 |
| Also building the pages of a log write in its turn | 4, then 7 | | 11.5, then 10.2 |
| The same | 5 | 9.7, 9.7, 13.6 | |

On one core, `--duration 4` took 82 to 88 s against 57 to 77 s at the same time, with other changes of the product in between. Moving the
pages cut page clearing from 9.3 to 5.3% of the main thread. It also bypassed the product's write job, so that two planted bugs
escaped until that was corrected.

With four threads and before that change, the main thread was the limit: the event queue was 16% of its profile, the simulated files about 10%, waiting for workers 13%,
and the clients most of the rest. The workers are idle for two thirds of their time, and spin, so a run uses more CPU time than
before. A worker without a core would stall everything, so the main thread runs all turns itself for a while when it has been
blocked for half of 100 ms.

The first lookahead was 19 µs, since every send costs 4 µs of CPU before its latency starts. Closing a connection costs nothing,
and one run scheduled an event 1.1 µs in the past. The check for that had been a debug assertion, and now always runs.

## 3 TB

| Option | Verdict |
|---|---|
| Report 1.5 GB to the planner, and copy only the stored bytes | Rejected: copies take no time, so nothing is learned about pacing |
| Pass 1.5 GB of zeros through the product per copy | Kept for the two scenarios about one copy. 86 such copies cost very roughly 150 s, so 540 are too many |
| The same chunks at 1/256 of their size, charged at full size | Kept for the rest. `scale-out` takes 500 s |

A wrong guess: that sizes needed no preparation. A replica learns its size at its first checkpoint, and checkpoints have
jitter, so for 10 s some partitions had 1.5 GB and others 0, and the planner moved data to balance bytes. Before that
checkpoint the log also reaches back to version 0, so a "copy" took no snapshot. Every scenario now idles for 20 s first,
with the balancer paused.

The disk and the link were single queues, so a digest of 1.5 GB would have blocked the log for 1.5 s. Real devices
interleave requests, and so does the model now.

## Trials

Twenty runs of 4.5 s would take about 20 minutes. Twenty trials in one run, on servers that share no partition, take 9 s of
simulated time. They are harder than isolated trials, because the balancer returns primaries to earlier victims while
later ones fail.

## What the scenarios found in the product

| Scenario | Finding | Change | Result |
|---|---|---|---|
| `rebalance` | 300 swaps at once paused partitions for 19 ms. Each involved store receives the changes of all | At most 64 swaps in progress | 7.6 ms against a baseline of 6.4; balancing takes 0.96 s instead of 0.21 |
| `zone-loss` | 119 copies when the zone returned after 70 s. The last servers were lost, and no longer a mass failure | The replacement timeout restarts when a mass failure ends | 0 copies, with the returns spread over 5 s |
| `partition-copy` | Read p99 rose 1.73 times. A tick released a burst of chunks in one turn, and pacing watches only the log | One chunk per call, clocked by the learner's replies | 1.10 times; 255 MB/s instead of 238 |
| `shifting-load`, small | After a shift the busiest server stayed at up to 1.19 in 4 of 6 seeds. Rates that changed by about their tolerance stayed stale | A shift restarts all estimates | 1.07 to 1.15 in the 6 seeds |
| `flapping-server` | The eviction timeout adapted to a disk that was always 50 ms slow: 15 to 23 of 40 seconds had a stall | See below | 5 of 40 |
| `fleet-1000` | A primary that failed 20 s after `admin init` was replaced only 14 to 25 s later. For 33 s after receiving the first map, a server accused nobody | That allowance covers only peers that have sent no frame | 220 ms |

For the slow disk I first gave a member the minimum timeout if its last four samples were all four times those of the
others. That left 10 to 12 stalled seconds. It was dropped for `slow_disk.rs`, in which the server declares itself unfit. The
comparison was not fair: the scenario then left a gap between its one-second faults, in which the disk was fast.

## What was wrong in the model or the scripts

- The execution cost per byte was also charged for sending frames. The manager sends one cached frame to 300 servers, so
  mass swaps seemed to pause partitions for 52 to 71 ms.
- A turn read a client's whole backlog, so `overload` had long turns and 251 evictions. With the runtime's bounds of 32 KiB
  per read and 1 ms per turn it had none, though the product's tolerance of saturation arrived in the same step.
- The small `shifting-load` called the load steady 20 s after a shift, when the estimates were still converging. It now waits
  40 s, like the full size.
- The small `partition-copy` drained 24 replicas from 11 senders, so the measured copy shared its sender's rate (92 to
  97 MB/s). It now has 12 partitions.

## Review of the corrected scripts

A model that wrote none of the scripts compared them with their earlier versions.

| Change | Verdict |
|---|---|
| The slow disk of `flapping-server` has no gaps | The same limits, and the fault that the scenario names |
| The small `shifting-load` waits 40 s | The same assertions. It no longer requires convergence within 20 s, which the product does not promise |
| The small `partition-copy` has 12 partitions | The same limits, but an easier load: it no longer covers a copy that shares its sender. With `--partitions 96`, seed 1 misses the target, at 67 MB/s |
| A backup that is promoted during its fault has a limit of 300 ms, not 10 and 60 | Weaker, and not needed: the runs that were checked had no such swap, and no limit applied to their number. The scenario now requires that number to be 0 |
| `shifting-load` gives the balancer 12 s, not 4 and 8 | Weaker. It agrees with the 8 s for which the load must be steady before the planner sees it |

Both weaker checks were later made strict again, and the product failed both (`planner.md` has the fixes):

- The small `partition-copy` has 96 partitions, and drains the backup that leaves the sender the most copies, 3. It also
  requires the 2,000 writes/s of the target; the small size had only 160.
- `shifting-load` requires balance 10 s after a shift, the limit for uneven primary counts, and no move from 20 s on. The
  original 4 and 8 s were not restored. No target names them, and 4 s would contradict ignoring a burst of 6 s.

## Calibration

From the bare round trip and sync times of the small machines alone, the model predicted p50/p99 of 2.5/5.0 ms for reads and
6.2/9.4 ms for writes. The cluster measured 2.8/17 and 8.4/41. The medians were near; the tails are network stalls of tens of
milliseconds, which delay everything behind them on a connection. One message in 1,024 with a delay of up to 45 ms
reproduces p99. Two to three with up to 60 ms gave a read p99 of 47 ms. The fitted sync time of 1 ms is five times the
measured one, and stands for three servers competing for a machine's cores.

### Both fleets with one profile

That profile did not extend to 300 servers, whose real read p99 was 65 ms. The rate per machine is the same in both fleets, about
33,000 messages per second, so a plain limit on packets cannot tell them apart. Two things differ. The hottest machine gets ten
times the requests, and a machine talks to about 190 others instead of 20, so fewer of its messages can travel together. The model
therefore has one queue per host, with a cost per message and a larger one per batch for one destination, and the 90 load machines
of the real run. All rows are simulated with the product as it was measured (8454de4). Latencies are p50 / p99 in ms, seed 1.

| Event, message, batch cost in µs | 30 servers: read | write | 300 servers: read | write |
|---|---|---|---|---|
| Measured | 2.9 / 15 | 9.3 / 38 | 7.3 / 65 | 25 / 160 |
| 50, 10, 20 | 3.5 / 20 | 9.5 / 44 | 11.7 / 101 | 32 / 200 |
| 50, 10, 9 | 3.0 / 31 | 8.6 / 45 | 9.6 / 39 | 21 / 69 |
| 15, 7, 17 | 2.5 / 16 | 8.3 / 32 | 2.8 / 56 | 10 / 115 |
| 15, 4, 28 | | | 5.0 / 225 | 31 / 355 |
| 15, 3, 33 | | | Did not finish in 10 minutes | |
| 35, 7, 20 | 2.6 / 16 | 8.2 / 33 | 7.2 / 63 | 19 / 129 |

The rows also differ a little in the latencies and the stalls. We first lowered the packet costs to bring down the median of 300,
and it stayed near 10 ms: it came from the event loops of the hot servers, which read and write once per client. The packet costs
set the tail. The chosen costs are 36, 7 and 20 µs. The event cost is probably too high, since it gives about 230 µs per operation
and the real servers used 104.

The run with 1,000 servers was left out of the fit, as a validation. It needed 60 s for `admin init` instead of the script's 10.
The model predicts 18 / 40 ms for reads and 31 / 64 for writes, and the cluster measured 8.2 / 63 and 22 / 118. That is within a
factor of 2.2, with too high a median and too short a tail. It has no eviction, and the real one had 60 per second. Two later runs
of 30 servers on 15 machines, with the newer product, were predicted 9 to 39% too low in every percentile.

## The read pause of `frozen-backup`

At full size `frozen-backup` had one read outage of 137 to 150 ms, in a run whose longest write outage is 41 ms. Two guesses
were wrong. No role swap promoted the frozen server: the script now counts such swaps, and found none. And ending the 200 ms
allowance of a new link at the first acknowledgement, so that silence is noticed before the lease lapses, changed nothing; it
was reverted. A third guess is that clients still route to the frozen server as the former primary, since neither a swap nor an
eviction starts a sweep of the map. With a sweep after every change of the map, the same seed had a longest read outage of
2.0 ms. That is one run with different timing, so it is not proof. The change was not kept, because sweeps were made rare for
the sake of the real fleet. A former primary now pushes the new routes to its clients (`role-changes.md`).

## The read pause of `stalled-disk`

One partition that had lost only a backup paused its reads for 10.8 ms, against a limit of 10. The timeline shows a role swap 41 ms
after the disk of that backup had stalled. The partition had few writes, so the backup was not yet a suspect. The new primary could
not commit its first entry, and so answered nothing, until it had evicted the backup. In a script without writes the pause is 38 ms.

| Option | Verdict |
|---|---|
| No swap while a member lags | It misses a partition without a recent write |
| The successor serves reads before its first commit | It needs a new safety argument |
| The old primary commits an empty entry before it proposes the swap (chosen) | One more round trip per swap, during which it serves |

Seeds 1 and 2 then had 1.8 and 1.1 ms. A disk that stalls in the few milliseconds between the two entries still causes the pause.

## A second read pause of `frozen-backup`

A rerun had a read outage of 138 ms, just after a freeze had ended. The woken backup was readmitted within 27 ms, and a role swap
followed 3 ms later. The new primary then waited 140 ms to reconcile. The manager stops pushing maps to a server that has been silent
for 1 s, and the heartbeat timer stands still during a freeze, so a woken server learned of no change for up to 200 ms. A heartbeat is
now also due 900 ms of real time after the previous one. Pushing to silent servers instead would waste the leader's link in a zone loss.

## The model at a79fa6c6

### How a run works

1. The cluster is created and idles until every replica has had a checkpoint, which takes about 20 simulated seconds.
2. Four native clients, or up to 90 on `small-machines`, send Poisson arrivals, open-loop, and validate every reply. Three more clients record a history.
3. The script injects faults, and measures the requests of the affected partitions.
4. The history is checked, and the figures are compared with their targets.

**Trials** start 300 ms or more apart on different servers, so they overlap in time, but no partition is in two at once.
The first hits the hottest partition. A server is a primary of some partitions and a backup of others, so the two groups
are measured separately. A backup that a role swap promotes just as its fault starts has the target of a primary.

**Data is accounted, not stored.** Every replica reports 1.5 GB, and a snapshot of it yields padding records up to that
size. They pass through the product's copy code and are charged to the disks, links and event loops, and the receiver
discards them. `partition-copy` and `double-failure` move every byte. In the other scenarios one byte stands for 256, and
the chunk size and the copy rates are divided by 256, which keeps the number and the timing of the chunks.

**Threads.** With 100 servers or more, up to six worker threads run the servers' turns, and the main thread runs everything else. The
effects of a turn are applied within the shortest latency of the model, so a timer can fire up to 13.5 µs late on `loopback`. The
result does not depend on the number of threads. A run with `--timeline` uses one, and so does a run that finds no spare cores.

**Oracles** check every configuration. The durability, order, state and lease checks cover the hottest partition and 64
others (16 in scenarios without faults), and the trials aim at those.

### Hardware model

| Parameter | `loopback` | `small-machines` |
|---|---|---|
| Hosts | One per server; 4 clients | One per 3 servers; 3 clients per 10 servers, each on its own host |
| One-way network latency | 35 µs; 1.6% of the messages up to 0.6 ms | 0.9 ms |
| Packet processing | Unlimited | One queue per host: 7 µs per message and 20 µs per batch, at each end. Hosts differ by a factor of 2. Each stalls every 300 ms, for 5 ms on average and with a heavy tail |
| Log write with sync | 0.4 ms; 0.8% up to 3.8 ms | 1.7 ms; 0.8% up to 16 ms |
| Event loop | 50 µs to wake, 4 µs per input or output, 6.5 ns per byte | The same, but 36 µs per input or output |
| Link, disk | 1,250 MB/s out of each server, 1,000 MB/s | The same |

Messages that wait at the same time for one destination host form a batch. A log write or a control frame waits for half a 256 KiB request of a running copy or checkpoint, not for all of it.

### One machine

The `loopback` profile was fitted to these measured rows, so the agreement is a fit and not a validation. Times are in ms.

| Cluster, ops/s | Source | Read p50 | p99 | p99.9 | Write p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| 12 servers on one machine, 5,000 | Measured | 0.19 | 0.47 | 0.97 | 1.04 | 3.3 | 7.9 |
| | Simulated | 0.19 | 0.55 | 0.70 | 0.97 | 3.0 | 4.1 |
| The same, 20,000 | Measured | 0.20 | 1.4 | 4.8 | 1.26 | 9.2 | 14 |
| | Simulated | 0.19 | 0.55 | 0.73 | 1.04 | 3.5 | 4.3 |
| The same, 100,000 | Measured | 0.29 | 1.7 | 8.1 | 1.65 | 7.7 | 17 |
| | Simulated | 0.19 | 0.56 | 0.73 | 1.19 | 3.8 | 4.5 |

    rushkv dev --servers 12 --partitions 96
    rushkv bench --address 127.0.0.1:7000 --workload workloads/peak.json --rate 5000 --duration 6 --warmup 1
    rushkv sim --scenario fleet --size small --rate 5000

The measured rows are single runs on 12 cores of a 32-core AMD EPYC machine, whose one disk served all the servers and
other jobs. The model gives each server its own core and disk. It matches the lightly loaded run up to p99, and
underestimates p99 by 2 to 3 times at the higher rates. A simulated p99 under 5 ms is therefore no evidence for shared hardware.

### Separate machines

The `small-machines` profile was fitted to earlier runs on real machines. With 300 servers, its read p99 is about half of the measured one.

    rushkv sim --scenario fleet --hardware small-machines --servers-per-host 1 --duration 4

The medians are within about 30%, but **the model underestimates the p99 by 1.6 to 4 times**. It has no preloaded data, and it missed the saturation of
the hottest partition's machine. It does not predict outages or false failovers: a frozen primary among 30 servers costs 891 ms in the model and 174 ms on real machines.
