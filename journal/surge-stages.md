# Where the time goes in a surge

**Problem.** At three times the capacity, admitted requests took 0.1 to 3.9 s, and the proxy served 62 to 78% of its capacity. Earlier changes had been made without knowing where requests wait.
The native client also shed load that the servers could have served, and sometimes a bulk load.

## The stages

The commit "Add a patch for a79fa6c6 that traces the stages of sampled requests", which the next one reverts, logs the time at which one request in 256 passes each stage, and has the script
that joins those logs. The load is `benchmarks/surge.py surge`: three servers
on three cores, a proxy on one, and ten for the generators. These cores were reserved, but compilers used the other 18 of the virtual machine. Each cell is the mean and the p99 in ms of the
admitted **writes** of all three clients, from one run (measured). Reads have too few unique commands to be traced; they skip the partition queue, and wait 7.5 ms for their confirmation instead of the commit.

| Stage | Native | After | Direct, 200 connections | After | Direct, 18 connections of 4,096 | Proxy | After the rounds |
|---|---|---|---|---|---|---|---|
| Load generator | 3.0 / 38 | 0.3 / 4 | 0.2 / 2 | 0.1 / 0 | 1.8 / 38 | 0.1 / 0 | 0.1 / 1 |
| Client queue | **127 / 876** | 14 / 48 | 0 | 0 | **2,405 / 6,176** | 0 | 0 |
| Socket to the proxy | | | | | | 8.1 / 30 | 9.5 / 31 |
| Proxy input | | | | | | **13 / 102** | 1.0 / 28 |
| Socket to the server | 2.7 / 15 | 2.6 / 13 | 9.3 / 22 | 9.2 / 22 | 4.7 / 13 | 1.2 / 5 | 1.8 / 4 |
| Server input | 4.4 / 56 | 4.8 / 35 | **17 / 45** | 9.5 / 29 | 131 / 305 | 0 | 0 / 1 |
| Partition queue, mostly the round trip of a TTL | 3.3 / 19 | 3.1 / 14 | 7.2 / 25 | 7.3 / 22 | 8.5 / 32 | 0.3 / 3 | 0.5 / 3 |
| Commit | 11 / 27 | 11 / 24 | 9.9 / 18 | 9.9 / 18 | 7.0 / 15 | 1.3 / 6 | 2.0 / 8 |
| Reply, including the wait for earlier ones | 2.5 / 12 | 2.0 / 7 | 2.9 / 14 | 2.7 / 16 | 4.9 / 33 | 11 / 72 | 4.3 / 18 |
| **Total** | 155 / 892 | 38 / 94 | 47 / 86 | 39 / 68 | 2,563 / 6,313 | 34 / 156 | 19 / 62 |

The columns "After" are intermediate builds. The limit is the time behind the input, about 17 ms on saturated servers, plus the queue delay at which requests are refused. That delay was 30 ms and is now 20 ms.

## The native window

The steady client, which the servers prefer, waited for 1 s in its own queue. Reading the code gave four causes. The first three were changed together, and the two in the client have tests that fail on the former code.

| Cause | Change |
|---|---|
| A server reported any input that had waited for 5 ms. On a saturated or preempted server all input does, so the window fell to 2 | The backlog must have outlasted the connection's own rounds, so a smaller window ends the reports |
| Reports continue for a round trip, and each 10 ms of them took a quarter | The window keeps the replies of the last 15 ms |
| The pacer delays a small output by up to 25 ms. Calls that wait for the window are not encoded yet, so their output was always small | 32 queued calls are a full batch |
| A new client counted as a surge for 3 s, so any slow 120 ms at the start of a benchmark began the shedding | Its first whole second sets the usual rate |

The steady client went from a p99 of 980 ms and 63,338 refusals to 65 ms and none. Requiring rounds in four turns was too much: a connection that sheds gets few rounds, and its calls waited for 216 ms in the
server. Two turns, rounds of the ordinary size, and no doubling of the window while shedding brought that to 35 ms.

A delay in the report, from which the client computes its window as in TCP Vegas, was not built. The server reads only 80 kB ahead, so it cannot see that delay.

## Who is shed

**A bulk load was**, on 36 real servers. The preload pauses while a call is older than 500 ms, and its calls grow again when it resumes, which looks like a surge. No longer proof helps, because any
ramp can outlast it. But such a caller reaches exactly the same number of calls again and again. After eight times that number is its bound, and it is not shed until it exceeds it.

**One of 150 clients of a hot server was not**: on 300 machines, admitted writes took 7.9 s. The causes come from its logs and the code. A model of one such client reproduces them (no refusal in 3 s with the third seed before, and over 300 of
750 excess calls with each of eight after), but the gain of each change is unknown.

- It gets 150 replies per second, in rounds. A period of 50 ms without one ended the proof. A period now lasts for 24 replies.
- The growth of 10 calls was compared with that of a total that fluctuates by hundreds. A sample now lasts for a change of 128.
- The proof also ended with the reports, which the shrinking window ends. A report now stays valid for 500 ms while calls are queued.
- After 3 s the overload was the usual rate. A rate is no longer learned beside a backlog. Alone, that made the benchmark's steady client a surge for good (189,765 refusals), which the fourth row above ended.

## The proxy

The thread was saturated, with 46% in the kernel. Each of 200 connections made a read and a write per 16 ms for 3.6 commands, because the limits fell whenever a cycle was long, which made it no shorter.

| Change, cumulative, one run each | Capacity, ops/s | Served in the surge | Admitted p99 of the surge, ms |
|---|---|---|---|
| Before, two runs | 224,000; 306,000 | 112,000; 129,000 | 267; 315 |
| Rounds whose size follows the cycle; the replies of a round share one write | 209,000 | 165,000 | 128 |
| Input that has waited in the socket is refused at once | 227,000 | 148,000 | 571 |
| A short pipeline reserves 2 KiB per command instead of 16 | 299,000 | 135,000 | 139 |
| Refusals without splitting or copying; one write per pipeline of the others; three runs | 297,000; 460,000; 417,000 | 255,000; 262,000; 208,000 | 119; 122; 220 |

These runs are too noisy for small gains: the same function's time per command varied by half within one run. We attribute the 571 ms to reservations: those of 8,000 commands take half of the budget (computed), from
which on reads have 4 KiB and the growth is invisible. It did not recur afterwards.

## Result on an idle machine

Measured on an idle 32-vCPU AMD EPYC virtual machine, three alternating runs of a79fa6c6 and 1d84caba, which differ by other changes too:
`benchmarks/surge.py surge --server-cpus 0-4 --proxy-cpus 5 --load-cpus 8-31 --surge-threads 12 --paths native proxy`. Latencies are the admitted p99 of reads in ms.

| | Native, before | After | Proxy, before | After |
|---|---|---|---|---|
| Capacity, thousands of ops/s | 703, 630, 780 | 631, 628, 793 | 345, 397, 387 | 430, 464, 514 |
| Goodput, % | 89, 102, 82 | 106, 111, **84** | 42, 34, 46 | **64, 66, 36** |
| Surge | 91, 83, 103 | 69, 81, 86 | 210, 253, 251 | 66, 97, **180** |
| Steady client | 56, 55, 58 | 63, 69, **108** | 17, 23, 49 | 18, 19, 14 |
| Its refusals | 627,358; 523,458; 750,060 | 0 | 0 | 1,489; 0; 0 |
| Light client, never refused | 13, 13, 13 | 16, 14, 14 | 28, 43, 69 | **21, 22, 22** |
| Its writes | 20, 20, 20 | 23, 21, 20 | 31, 30, 58 | 23, 23, 22 |
| Longest request 1 s later | 2, 4, 10 | 4, 8, 4 | 4, 5, 4 | 2, 3, 7 |

At 1,000,000 ops/s of `peak.json` (`benchmarks/throughput.py --load-cpus 10-25 --warmup 1 --rates 1000000:3`), a79fa6c6 shed 214,241 calls in one of three runs, whose cluster also counted 1,763 failovers since its start.
1d84caba shed none in three. That does not separate this change from those of the failure detector.

These have one run each on the shared machine:

| Case | Goodput before; after | Admitted p99 of the surge | Of the steady client | Of the light client |
|---|---|---|---|---|
| Direct, 200 connections (two runs before; after is an intermediate build) | 110 and 58%; 95% | 93 and 120; 70 | 43 and 96; 38 | 36 and 39; 36 |
| A proxy of four threads, so that the servers are the bottleneck | 101%; 86% | 622; 126 | 379; 196 | 241; 68 |

A preload of an eighth of `peak-10x.json` into six servers with 128 MiB each had no error, eviction or failover in three runs.

## Large replies

The proxy spent 55% of its time in the kernel and 20% in copies. It now reads up to 256 KiB from a server at once, copies only the frames that span reads, and writes several replies with one call and no copy. **No gain is shown**:
with two threads, `large-values` went from 18,000 and 19,000 ops/s to 20,000 and 18,000, where the servers gave the native client 23,000, and `large-pages` from 50,000 and 48,000 to 40,000 and 59,000. Its CPU time fell by 7 to 27%.

The default is now one thread per core, up to four; its gain is unmeasured. More would multiply the connections of every sidecar to every server. Each reply is still copied out of the read buffer, and moved by 4 bytes to drop its array header.

## Two tests

The fleet test of long turns took the longest outage of a partition for the length of a turn. Its 44 ms were the time between a refusal at the end of the overload and the next read, which took 0.8 ms. It now skips the intervals
in which shedding ends, and also checks the turns themselves.

The steady client of the scripted surge reached its limit of 30 ms. Over 12 seeds its longest request was 22 to 30 ms (simulated). Smaller shedding rounds gave 22 to 27, but need more writes, and a least cost per round 22 to 30.
Reading connections with their usual demand without the delay of 8 ms gave 23 to 28, and was kept. Its cost in system calls is unmeasured, and the margin is small.

## What stands in the way

- **The proxy's goodput.** A refusal costs about a tenth of a command, and there are two per command. The steady client has 3 commands per pass against 12 in the closed loop, so 30% of the capacity takes about 45% of the thread.
  The excess connections get half of it, and at 1.4 million ops/s refusals probably fill that. A longer slice would raise the light client's latency, which is about four passes through all tasks.
- **The light client** waits for two or three turns of saturated servers, 5 to 7.5 ms on average.
- **A library that bounds its pipeline** has its backlog in its own queue, and looks like a bulk load.
- **A bounded caller with a pool of RESP connections can be shed**, because its backlog moves among them: the benchmark's closed loop got 255,800 refusals from the proxy before, and 40,000 to 75,000 after.
