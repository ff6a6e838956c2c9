# When to evict a member

**Problem.** A write waits for every member, so a frozen backup must be evicted within 60 ms. A timeout that short also
fires without a fault: a preload caused 1,400 to 2,100 partition evictions.

All figures are measured with `benchmarks/outages.py`: 12 servers on 12 cores of a virtual machine, 100,000 ops/s. The other
cores were overloaded, and the disk was shared. Each row is one run, so small differences mean nothing.

## Most needless evictions were our own pauses

The first guess was overload, and the first change made a saturated server wait 480 ms. Preload evictions stayed at 1,749.
The logs showed event loop turns of 20 to 60 ms, and `perf` samples within those turns showed two causes.

- mimalloc returns freed pages on whichever thread finds them expired. After a checkpoint, the event loop spent 20 to 60 ms in
  `madvise`. The memory monitor now purges before the expiry.
- The first touch of a huge page took 3.2 ms on average and up to 8.9 ms. The same 2 MiB in small pages took 1.2 ms, spread over
  512 faults. Huge pages are now used only from a budget of 2 GiB, so larger servers still have these pauses.

| Data in tmpfs | Evictions in a preload | Longest request in a rolling restart, 2 trials |
|---|---|---|
| Neither change | 1,749 | 7 and 99 ms; the second server was down for a minute, by a bug of the benchmark |
| No huge pages | 213 | 14 and 11 ms |
| Purge on the monitor thread | 1,093 | 8 and 6 ms |
| Both | 24; later 0 to 38, and 516 on 6 cores | 9 and 9 ms |

Before handovers were paced, the same restart took 48 and 33 ms. The purge change came with a rewrite of the memory
monitor, so its row is not strictly isolated.

## Fixed or adaptive

The adaptive timeout is 1.5 times the peer's recent peak latency, between 30 and 120 ms. The data was on the disk.

| Timeout | Evictions in the preload | Evictions in 20 s without a fault | Longest write with a frozen backup, 5 trials |
|---|---|---|---|
| Fixed, 30 ms | 2,665, and 155 handovers | 1,909, and 1,419 handovers or swaps | 43, 46, 47, 47, 59 ms |
| Adaptive | 484 | 0 | 48, 53, 54, 55, 109 ms |
| Fixed, 120 ms | 0 | 0 | 105, 107, 109, 113, 130 ms |

A compilation ran on the other cores during the first row, which overstates its evictions. The upper bound also sets the
timeout for a server's own disk, which explains its handovers. With 120 ms, the 100 ms silence timeout fires first.

We keep the adaptive timeout: it is the only one with no eviction in steady state and a median below 60 ms. It misses the 60 ms
when the disk has just been slow, as in the trial of 109 ms. In tmpfs, 12 trials took 40 to 59 ms.

## Adapting tolerates a slow server for ever

With 50 ms added to each log write of one server, the timeout rose above the lag. Writes were delayed for all 20 s of the fault,
and 81,217 requests took over 5 ms (on the disk). No peer can tell such a disk from a noisy period by its peaks, but the server can by its
*fastest* write. It now declares itself unfit when that takes 15 ms and four times as long as on three quarters of its peers.
The delay then lasted 1.1 s, with 5,524 slow requests (in tmpfs). The comparison keeps a cluster of equally slow disks in service.

## Overload

An eviction under overload shortens nobody's wait, and the catch-up adds work. A saturated server therefore waits four times
the upper bound. We have no run that isolates this change: before it, the generator had too few cores for three times the peak.

The balancer first ignored rates only while half of the servers were saturated. It still made 39 swaps under overload, and one
server had turns of up to 183 ms right after some of them; we did not find out why. A client with a bounded backlog
accumulates it at the slowest servers, so the rest look idle. The threshold is now a twelfth, and the samples from the onset are
discarded too. With servers on 6 cores and three times their peak of 605,000 ops/s for 30 s, one run then had no eviction, swap or
failover, 92% goodput, at most 371 MiB per server, and normal latency after 1.7 s. An earlier run had 357 evictions and 76% of a peak
that was measured in a burst of 2 s.

## A back-off that punished independent faults

The third failover of a partition within 4 s waits longer, to end cascades on a congested network. With a different server frozen
every 2 s, 6 of 10 trials took 360 to 405 ms instead of 230. The delay now applies only if the primary went silent within
1.5 s of the previous failover. The worst of 12 trials is now 251 ms.

## The readmission delay and the local disk

An eviction was counted toward the readmission delay again if one of its proposals came more than 100 ms after the first. One
freeze could thus count as two, which is the probable cause of a readmission after 1.12 s. It now counts once per period of
suspicion. A server that is evicted within 1 s of its return waits at once, so a flapping server should stall its partitions twice
instead of three times.

A primary waited twice the eviction timeout for its own disk, which left 40 ms of the 100 ms target for the handover of 170
partitions. It now waits 1.5 times.

Measured with 12 servers on cores 0-11 and the data on the disk, in one run of six trials each: a frozen backup delayed writes by 43
to 59 ms, and a primary's stalled disk delayed requests by 64 to 99 ms. One readmission took 1.06 s, probably because an eviction in
the preload had counted. An eviction whose subject catches up within the longest timeout no longer counts; that was not measured.

## How much slack an eviction needs

On an overloaded host, a frozen backup delayed writes by 250 to 300 ms, and we suspected a regression from the slack
(`gray-failures.md`). The same commit on an idle host, with the servers on 24 cores, measured 48 ms as the worst of 20 trials, and
all 417 accusations had no slack. So the slack was doing what it was designed to do, and the question was whether an eviction needs
as much of it as a lease.

Simulated with 60 servers on `congested` hardware, seeds 1 and 2. The first three columns are `endurance` for 40 s at 60,000 ops/s,
and the last is `frozen-backup` at 30,000 ops/s.

| Share of the slack | Evictions | Write p99.9, ms | Longest write outage, ms | Frozen backup, worst of 20, ms |
|---|---|---|---|---|
| All | 148, 123 | 165, 164 | 418, 327 | 423, 333 |
| A third | 348, 266 | 158, 134 | 317, 254 | 416, 214 |
| A sixth | 544, 577 | 140, 217 | 271, 361 | 232, 243 |
| None | 712, 730 | 142, 164 | 267, 476 | |
| A third, and no adaptation to the peer's peak | 459, 498 | 148, 174 | 489, 446 | |

We take a third: it improved the three latency columns in both seeds, for 2.3 times the evictions. A sixth has the best worst case
for a real fault, but four times the evictions, whose map changes cost CPU on machines that lack it. Two seeds are weak evidence for
the choice between these two. Dropping the peak would have removed a mechanism, but was worse.

A wrong lead: on a shared machine, handovers took 100 to 170 ms, and event loops waited 20 ms in run queues. That happened only while
the *other* cores were oversubscribed; we suppose that the kernel then stops looking for an idle core. A profile of the 25 ms after a
handover had no symbol of ours above 3%.

## Disks that become slow together

With 20 ms added to the disks of all three servers at once, one of them declared itself unfit. Frames carried the fastest write of the
last complete second, so the first server to finish a slow second compared it with the others' fast one. Frames now carry the fastest
of the last three writes. Requiring two slow seconds would also work, but would double the stall that one slow disk causes.
