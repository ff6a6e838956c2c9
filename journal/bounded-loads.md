# Shedding that spares bounded loads

Written by a model. The figures are measured on 8 cores at a load average of about 25, unless they are marked.

## Prepared pipelines

**Problem.** Four pipelines of 50,000 reads got 59 to 92% `OVERLOADED`. The server reads 32 KiB per turn and executes less, so its own reading looked like a growing backlog.

| Option | Outcome |
|---|---|
| Count the socket's unread bytes as arrived | Rejected (reasoned). The receive buffer holds about 100 kB, and the rest is in the client's kernel |
| Ignore growth while every read is full | Built first. 60% still failed. `strace` showed reads of 32,768, 32,768 and 29,696 bytes, and then the read delay of 8 ms: every third read reached the end of the TCP window |
| **Ignore growth until two consecutive reads are partial, and delay no read meanwhile** | Chosen. No error in five runs of 600,000 reads |

The cost: a connection that lastingly sends more than 32 KiB per turn gets only backpressure.

## Pools

**Problem.** A caller that opens a window of 60,000 reads within 0.3 s has the bytes of a surge until the window is full. It then replaced each refused request at once, so 97% of its replies stayed errors.
Its ramp cannot be spared without delaying the shedding of every surge. But a pause of the refusals, a *probe*, tells the two apart afterwards: only an unbounded backlog keeps growing.

| Option | Outcome |
|---|---|
| Let shedding expire, and prove the growth again | Rejected (reasoned). A small excess needs 2 s for each proof |
| Answer nothing during the probe | Rejected (reasoned). It costs the goodput of that time |
| A probe of 60 ms after 0.25 s, at doubling intervals | The pool passed, but the admitted p99 of a surge rose from 44-56 to 83-86 ms, and two tests of that latency failed |
| A probe of 12 ms, which grows with its interval | The pool failed one run of five. A caller that sends 60 requests per ms needs longer to fill its window (simulated) |
| **A probe of 60 ms once the arrivals exceed 150% of their initial rate, and otherwise every 4 s** | Chosen. The pool had no error after its first 2 s in six runs. At a load average of 44 to 54, it had errors in one run of five |

Refusals accelerate a closed loop, and leave an open one unchanged. So a surge at a constant rate has its first probe after 4 s. In three alternating runs of 5 s at three times the capacity on 20 connections,
its admitted p50 was 28, 32 and 29 ms before and 27, 30 and 27 after. Its p99 was 69, 65 and 67 ms before and 87, 83 and 65 after.

## Not solved

- A pool is shed during a ramp of over 100 ms, and for at least 150 ms. Beside a real surge it is shed until up to 4 s after the end of that. So is a caller that needs over about 80 ms to fill its window.
- Through the proxy, slow reads of one slot wait for seconds in a surge: the admitted p99 was 3.8 to 4.3 s at 15,000 reads per second. Each connection may have 128 KiB in its pipeline, where nothing is refused.
  Pacing the connections that shed gave 2.5 to 4.3 s, because the pipeline fills before that, and was removed.
- The same queue keeps the pool shed through the proxy, where about 45% of its reads fail, as before. The refusals reach it 1.5 s late and together, so their replacements look like a new surge.
  Pacing every pipeline by time would end both, but limits it to one small window per round trip on a slow link. That needs the server's report of a backlog as a condition, and was not built.
- The goodput of a saturated proxy thread was not measured. Its generators need more idle cores than this machine had.
