# Shedding load

[Admission by queue delay](admission.md) has replaced the client's rule that this entry describes.

**Problem.** After 30 s at three times the peak, latency must be normal within 2 s. In the simulated fleet the read p99 was still
5,848 times its baseline, and 0.2% of the requests had reached the 15 s timeout. Servers had backpressure and bounded memory, but
that only moved the queue into the clients, which held up to 262,144 calls and sent every one of them in the end.

## Where to shed

These options were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The server refuses requests while it is saturated | A refusal costs a read, a parse and a write, which is most of a cached `GET`. The server also cannot see how long a request waited in the client or in the sockets |
| A shorter call timeout, or a smaller `max_call_count` | An outage may last 10 s, and its calls should succeed. A write that times out after it was sent is uncertain |
| Refuse while the oldest call is older than a limit | Also refuses during an outage. The delay then peaks at the limit times the overload factor |
| Limit the backlog of each server in the client, once it is proven to grow | Costs the server nothing, and a refused call was certainly not applied |

The limit is the number of replies in the last 250 ms, so by Little's law the delay is 250 ms at any overload factor. Adding 8
lets it grow, as in FAST TCP. At half load, 250 ms of backlog drain in 0.5 s.

The difficulty is the trigger, because three harmless situations also have late replies:

| Situation | What distinguishes it |
|---|---|
| The backlog after an outage or a burst | It shrinks. Periods end only with a reply, so the outage itself is at most one period |
| One held partition on a healthy server | The mean latency of the replies stays low |
| A bulk loader with a fixed concurrency, whose calls collect at the slowest server | The client's total does not grow |

Proving growth takes four periods. By then a threefold overload has queued about 3 s of work, and nearly all calls are refused until
that has drained. An overload that ends just then takes those 3 s to recover from. Reads and writes share one limit, because with
separate ones the slower writes would be starved.

## Evictions of a hot server

With shedding, 25 evictions remained, and the limit was 20. They hit the one or two servers with the hottest partitions, as
backups of idle primaries. The timeline showed turns of 14 to 21 ms there (the scenario's processors are 20 times slower), most of
it in frames and in writing replies.

- Saturation was detected only from the execution budget of a turn, which those turns never used up. A turn that serves requests
  and takes four times the budget now counts too.
- Only a saturated primary was tolerant. Frames now carry the flag, and primaries give a saturated backup the longest timeout.
- The server saw every log completion a whole turn late, and declared its disk slow. It now divides those samples by four.

## Results

Simulated `overload`, full size, seed 1. The three changes of the last row were not measured separately.

| Version | Evictions | Read and write p99 after 2 s, relative to the baseline | Failed requests | Goodput, relative to the peak |
|---|---|---|---|---|
| Backpressure only | 110 | 5,848 and 2,378 | 21,927, after 15 s | 2.97 |
| Shedding | 25 | 1.01 and 1.01 | 110,534, at once | 2.97 |
| Tolerance of a saturated backup | 9 | 1.01 and 1.01 | | 2.97 |

The goodput exceeds the peak, which is the highest rate with a read p99 under 5 ms, because only the hottest servers saturate. The
scenario therefore got a second overload of three times that goodput. With 12 servers it saturates nearly all: less than half of the
requests succeed, at 1.4 times the first goodput.

## Real processes

Measured with `benchmarks/outages.py overload` on six server cores, one trial per row. The longest request and the recovery are those
of a second client that sends 100,000 ops/s throughout. Recovery ends when none of its requests is delayed by more than 10 ms.

| Servers | Version | Peak, ops/s | Goodput | Evictions | Longest request | Recovery |
|---|---|---|---|---|---|---|
| 12 | Backpressure only (and without other changes since 8454de4) | 752,000 | 74% | 29 | 7.0 s | 5.2 s |
| 12 | Shedding | 616,000 | 130% | 0 | 2.3 s | 6.2 s |
| 12 | Shedding | 620,000 | 120% | 0 | 2.4 s | 3.8 s |
| 3, each loop on its own core | Shedding | 806,000 | 103% | 0 | 0.6 s | 1.5 s |

With 12 servers the recovery is missed, but not because of a backlog. In the trial whose trace was kept, the longest request per second
fell from 1,145 ms to 71 ms within one second, and then stayed at 70 to 80 ms, against 30 to 55 before the load. Presumably the
compactions that the overload left behind compete with 12 event loops for the six cores. The two versions have different peaks, which
are noisy, so compare their goodput in absolute terms: about 560,000 before, and 740,000 to 800,000 ops/s with shedding.

The second client's delay there is not the intended 250 ms. It seems to keep up most of the time, so its limit ends, and each time that
it falls behind again the trigger needs a second. Keeping the limit for longer might help, and was not tried.

The benchmark had taken its peak from a cold 2 s probe, and found about half of it: 248,000 ops/s in a run with a goodput of 470,000.
Its 8 s probe now runs at a saturating rate.

## A closed loop was shed

On 300 real servers, the preload of 16 of 81 load machines failed with `Overloaded`, although it keeps a fixed number of calls
open. The client's total was sampled only when a call was submitted to the server in question. With many servers, the first
sample could fall into the filling of the window, and the full window then looked like growth. The total is now sampled at
replies too, and must grow by an eighth. This explanation was reproduced in a unit test; the fleet was not run again.

## A stall was shed

A primary that froze at 700,000 ops/s once cost 75,818 requests, and a stall of 1.2 s at the peak rate 252,000. Their logs were gone.
Reading the code gave three ways to fail a request in a stall, and a unit test reproduces the first two.

- A server with a cold cache still answers a few calls, so its periods end, and it looks like a tenfold overload after one second.
- Growth was measured against the first late period. A backlog that had peaked and was draining still counted as growing.
- `bench` allowed 500,000 unfinished requests, which are the arrivals of 0.6 s at the peak rate. Its default is now 3 s of arrivals,
  and the client's `max_call_count` is doubled.

In a stall the server is offered what it handled before, and in an overload it is offered more. So the proof now takes 3 s of *work*: the
calls offered during the growth, divided by the highest reply rate that the client has recently seen from any server. A threefold
overload is proven as fast as before. The rate is that of any server, because one that has just restarted has no history.

| Simulated `overload --size small` | Read p99 2 s after the second overload, relative to the baseline |
|---|---|
| 3 s of work | 4,586 (seed 1) |
| 4 s, and the calls queued in the client are shed once the overload is proven | 1,086 (seed 1) |
| The same with 3 s | 4,557 and 111; two more seeds passed |
| The reply rate is taken from the start of the growth | All four seeds passed |

The first guess was that the backlog of the longer proof drained too slowly. A trace showed instead that one connection was never
limited: other connections reached five times their earlier reply rate during the overload, and the threshold ran away. Shedding the
queued calls stayed, because the recovery then no longer depends on the length of the proof.

A client that shares overloaded servers with heavier ones can now take 8 s for its proof. With real processes it did so repeatedly, and
its requests took up to 8.7 s. Within 5 s of a limit, one second of growth therefore suffices again.

With real processes (8 servers on 4 cores of a busy machine, 30 s), the recovery was 2.8 and 6.2 s before these changes, and 3.7 to 6.7 s in four runs
with them, at a goodput of 90 to 110%. In the traces the backlog was gone after 1 to 2 s. Requests there exceed the 10 ms that define the recovery
even before the overload, so these runs cannot show the target. The first of them had many long turns and 81 evictions, for which we blamed the
[scaled turn budget](restarts-under-load.md). A budget of an eighth instead of a third of the turn then had as many long turns (397 against 390, and
439 without scaling), so the third stayed.

## Large replies raised their own budget

After the [scaled turn budget](restarts-under-load.md) was added, the simulated `overload` had up to 41 evictions instead of 8. The other suspect,
the smaller share of slack in the eviction timeout, was not involved: the slack was zero whenever a backup was late. The timeline showed two groups.

- 7 to 11 evictions follow each `admin status` of the script, whose reply takes one turn of 100 ms on a processor that is 20 times slower. They remain.
- The others hit saturated backups that lagged by 120 to 170 ms. A hot server's turns over 20 ms had a median of 27 ms and a maximum of 66 ms, and spent
  three quarters of that on output. `TurnShare` counted writing replies as other work. Replies cost about ten times as much as their requests, so a larger
  budget made the next one larger still.

Simulated, seed 1. The last column is the second overload of `--size small`, in which nearly all servers saturate.

| Version | Evictions in the two overloads | Saturated goodput ratio; longest read outage |
|---|---|---|
| 5a95fee | 11 and 41 | 1.63; 58 ms |
| Primaries tolerate a saturated backup for 480 ms instead of 120 | 10 and 28 | Not run |
| No write to a client extends the budget | Not run | 1.43; 29 ms |
| **Writes of 16 KiB or more do not extend it** | 10 and 9 | 1.45; 25 ms |

The third row undid the purpose of the scaling: with 90 clients and expensive system calls, the read p99 was back at the 169 ms of a fixed budget. A small
write has a fixed cost, which a larger budget amortizes. A large write has a cost per byte, which it does not.

The shorter turns cost 11% of the goodput when all servers saturate, and 0.4% at full size. With seed 2 there are 10 and 17 evictions, of which 6
occur during the overload. The change was not measured with real processes.

## The measurement caused the failovers

With timeouts of 24 ms, the full `overload` had 7 and 13 failovers, and 14 and 29 evictions. We blamed the detection of saturated servers, and planned a timeout
that grows with the duration of the saturation. But the script read its counters through `admin status`, whose reply stalls the relaying server for 100 ms on
processors that are 20 times slower, and such a server should lose its roles. With the counters read from a manager directly, the same seed has no failover, and 0 and 6
evictions (simulated). The timeout for shared devices landed between the two runs, so its share is unknown.
