# A backlog after a fault, and the client's own traffic

## Shedding needs a surge

**Problem.** The native client shed any backlog that grew for 2 s while its server reported one. A failover onto a busy server has such a backlog until the balancer acts, and no request may fail then.
With 200 clients and 300 servers, a connection also carries only 14 to 95 calls per second, so four periods of growth can be chance.

| Option | Outcome |
|---|---|
| The server's `is_degraded` flag decides | It existed. A new primary serves as much as before, so it is not degraded |
| Longer periods of growth | Rejected. Any fixed time is too long for a surge, or too short for some fault |
| Compare the client's total rate with its average | Rejected. A key that becomes hot saturates one server, and hardly changes the total |
| Compare the rate per server | Rejected. A failover raises it |
| **Keep the average per partition, and sum it per primary** | Chosen. A fault changes no partition's demand |

On 60 real machines, the former rule shed 1,655 writes of a client with a single partition while that was being repaired. One sample of 128 random arrivals exceeds 130% about once in 3,000 (computed), so a surge needs two.

A load generator that pauses submits the calls of that time at once. The client sees the pause in its own late tick, and lets one sample cover both.

The cost: an overload that builds up by less than about 4% per second, or a lasting loss of capacity, is shed only when calls have waited for two thirds of their timeout.

## Clients kept the cluster congested

**Problem.** 2,000 clients on 18 simulated `small-machines` with three servers per host failed 6% of their requests. The packet queues were full, and each reaction to a late reply added packets:

- Each client pinged three subscribed servers after 100 ms of silence, which is 60,000 pings per second beside 51,000 requests (computed). Subscriptions are now checked that often only while a call is late.
- The hedge delay needs 64 replies for each doubling from 4 ms, which is 3 s in such a client. Until then nearly every call caused a hint to a backup.
- A ping of 200 ms or a call of 500 ms replaced a subscription, which sends the whole map. The former subscription never ended, so eventually every server pushed every change to every client.

All those timeouts are now at least four times the typical latency. The changes were not measured separately.

| Simulated, seed 1, 18 servers at 51,000 ops/s | Before: failed; read p50 / p99 in ms | After |
|---|---|---|
| `fleet`, 2,000 clients, three servers per host | 16,172; 2,757 / 15,000 | 0; 303 / 1,115 |
| The same before the estimate started from the first handshake | | 0; 283 / 1,934 |
| `small-machines`, 2,000 clients, one server per host (seed 2) | 0; 19 / 248 | 0; 8.4 / 130 |

The first row stays slow, because each request of so many clients needs its own packets.
