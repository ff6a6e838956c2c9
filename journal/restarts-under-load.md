# Restarts under load

**Problem.** On [300 servers](fleet.md#the-second-fleet-run), a power loss of all machines caused an outage of 11.5 s and dozens of false
failovers, and a rolling restart caused outages of 3 to 8 s. The client shed 69,008 requests. The logs of that run were gone.

## Reproduction

The simulator's new `power-loss` scenario passed with 30 and 60 servers on `small-machines`. With 300 it had an outage of 12.1 s, but one run took
24 minutes. It also charges almost nothing for the execution of a request, so it cannot show the first cause below.

Real machines reproduced both episodes in 72 s: 48 servers on 24 machines of 2 cores, 512 partitions, and 300,000 ops/s from 12 machines. That
is 2.2 times the fleet's rate per server on two thirds of its cores. One machine restarts per second, and later all lose power for 3.5 s. The first
partitions serve again after 5.5 to 6.3 s. An event loop there ran for 8 s and waited 28 s in a run queue, behind the network tunnel.

## Causes

| Evidence | Cause | Change |
|---|---|---|
| A machine completed 4,000 ops/s where it had served 12,000, in turns of 30 to 50 ms | A turn gave requests 0.5 ms and socket reads 1 ms, however long the rest took | `TurnShare` scales both budgets with the rest of the last two turns |
| 7.7 million retries for a backlog of 1.6 million calls; 17 server cores busy before the first reply | A server without a map accepted native connections, and answered each call with `CLUSTERDOWN` | The handshake waits for the map. While a partition refuses, the client repeats one call per 5 ms |
| 97 failovers in the 3 s after the power returned | Slack needs two seconds of measurements, and no peer had any to adopt | Two servers that have both just restarted use the longest slack |
| All 6 other false failovers followed an appointment within 0.4 s | Slack came with a frame, so the wait for the first frame had none | That wait has the network's slack |
| The partition with the 19 s outage served throughout, but changed its primary twice | Each move or refusal put its calls behind seconds of other calls in socket buffers | `SendWindow` keeps the backlog in the client, which sends the oldest call first |
| Partitions still took 4 s for their first reply | Up to 4,096 held requests per connection ran before any new input | Held requests and new input share a turn |

An outage is measured per client, and a failed request does not end it. Each of the fleet's 85 clients wrote to an average partition less than once
per second, so one shed write became a write outage of seconds. That would explain why writes stopped for longer than reads, and why an outage began
7 s after the power loss. It is an inference: the reproduction has ten times as many writes per client and partition.

## Results

One measured run per row. Rows with the same letter ran on the same machines, and other machines differ in speed, so only large differences
mean anything. No change was measured alone.

| Machines | Version | Rolling restart: read / write outage, ms | Power loss, ms | Failed requests | False failovers | Retries |
|---|---|---|---|---|---|---|
| A | 3fe2f00 | 3,474 / 4,590 | 18,948 / 19,131 | 167,610 | 103 | 7,700,632 |
| B | Turn budgets, handshake, slack, [later shedding](overload.md#a-stall-was-shed) | 5,082 / 5,243 | 10,918 / 11,303 | 47,715 | 2 | 763,560 |
| C | And the send window | 1,444 / 1,522 | 10,264 / 10,907 | 0 | 0 | 342,597 |
| D | And held requests only in the first half of a turn | 1,703 / 1,733 | 8,847 / 8,973 | 0 | 0 | 755,180 |
| D | 3fe2f00 | 2,455 / 3,110 | 15,271 / 15,395 | 50,563 | 57 | 4,721,194 |
| E | Held requests have their own half; further loads go first | 681 / 840 | 9,094 / 9,570 | 0 | 0 | 297,293 |

- The turn budget was expected to be the whole cure. In B, the machine with the hottest partition simply had no spare capacity, so the order of
  the backlog decided which calls timed out.
- In D, requests that resumed after a load used up the first half of the turn, and 500,000 held requests reached their timeout. With their own
  half it is 80,000. The native client repeats them, but a stock client gets `TRYAGAIN`.
- A window per partition was rejected: long writes would close it for the partition's reads. A window of unanswered calls per connection would let
  one held partition close it for all. So the window counts only calls that the server may not have read, and a pong proves that it has.
- With age as the priority, the calls of a partition that keeps refusing would crowd out all younger ones. That is why their retries are limited.

## A frozen primary at high load

Measured with `outages.py primary-freeze` at 600,000 ops/s, 6 servers on 9 cores, on a busy machine. Each run has four trials, and the figure is the
longest request in ms. No request failed in any of them.

| Version | Runs |
|---|---|
| 3fe2f00 | 358, 461, 510, 542; 527, 546, 674, 410 |
| With the changes up to D | 342, 429, 500, 937; 356, 388, 713, 747; 376, 507, 518, 649 |
| And further loads first | 332, 460, 418, 643; 348, 456, 451, 657 |

The partitions serve again after 220 ms. A profile of the next 250 ms shows the five event loops and all three worker cores busy, the latter with
cache misses. The slowest request was one of the oldest, which suggested that a request waits for the backlog of loads once per round of loads.
The store now submits at most 512 loads, and those of a request that has already waited go first. The gain is within the noise, and the target of
300 ms is still missed. Only a [warm cache on the first backup](role-changes.md#preparing-the-successor) or more cores would remove the misses.

On an idle machine at 700,000 ops/s, in three alternating runs of four trials, the worst trials of 3fe2f00 took 1,806, 1,662 and 1,143 ms, and 199,067
requests failed in the last. Those of fadde0a took 685, 700 and 748 ms, with no failure. The first trials of each run did not improve.

## The manager leader after a power loss

With all these changes, 90 real servers at 850,000 ops/s had an outage of 9.0 s and no failed request. But `power-loss` with 300 simulated servers on
`small-machines` still had 11.5 s, and also missed at a hundredth of the load, so the clients were not the cause. Every server that needed a manager
sent heartbeats and proposals to all five every 25 ms, which saturated the leader. A retry now waits for two round trips, up to 200 ms.

| Simulated, 300 servers, 8,500 ops/s | Longest outage in two seeds |
|---|---|
| Before | 10.5 and 12.4 s |
| Retries follow the round trip | 6.2 and 6.6 s |

A change that let the map publisher make up its idle link time was also tried, and not kept. At the full rate, the simulated outage
is 6.6 s at 5a95fee (seed 1), and 6.3 and 7.0 s at 17e9be2 (seeds 1 and 2), with no failed request. The fix has not run on real machines.

## The clients' queues in a simulated power loss

On `loopback`, `power-loss` failed 2.4 million requests. Its four clients each sent 212,500 ops/s, so their `max_call_count` held 2.5 s of a 6 s outage.
The same build failed none with the 90 clients of `small-machines`.

| Option | Verdict |
|---|---|
| A default of 2 million calls | It would suit only a process that sends a quarter of the whole peak, and would let every other client use up to four times the memory in an outage. Not built |
| A larger `max_call_count` in the scenario | The scenarios are meant to test the default settings. Not built |
| One client per 50,000 ops/s in this scenario (ba89b14) | With 17 clients the outage is 6.2 s and no request fails. Reverted, because it changes the workload of a failing test. The miss stands |

The documentation of the client now states the rate up to which the defaults cover an outage of 10 s.
