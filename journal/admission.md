# Admission by queue delay

**Problem.** At three times the capacity, requests took 4 to 13 s, the proxy never shed, and a light client waited for 3.9 s. Only the native client shed, after [guessing](overload.md) from its latencies for 3 s.

## Options

| Option | Outcome |
|---|---|
| Refuse every request that has waited 30 ms | Rejected. A long pipeline or a bulk load has such a queue by design |
| Serve the newest first, and refuse the old ones late | Rejected. It starves a closed loop, and RESP replies are ordered |
| The server refuses native calls | Rejected. A refusal in the client costs the server nothing |
| A window from the reply rate and a fixed delay | Rejected for native connections. It collapses when a busy machine lengthens the round trip |
| **A fair queue, and shedding only for a backlog that keeps growing** | Chosen. Fairness protects the others, so shedding can err toward backpressure |

A surge and a streaming loader have the same bytes. The three exemptions (only writes, a burst, a single connection) cover the loaders that we know. Reading ahead is needed to see the growth, because backpressure hides it.

The `Load` frame is a `Reply` with a reserved tag, which clients of 0.3.0 ignore. A server reports a *standing* backlog, one that has not been empty for 5 ms, because it cannot see the delay in the socket.
Each report lowers the client's window by up to a quarter. Retries had a rate per partition already, and a shed call is not retried, so no further budget was added.

## What each step gained

Measured with four servers on two cores of a busy machine, one run each, 200 direct connections per client. Runs of one build differ by up to a third.

| Build | Goodput | Admitted p99 of the surge | Light read p99 |
|---|---|---|---|
| Fair queue and shedding; reads still parked | 45 and 59% | Over 10 s | 3.6 and 5.7 s |
| Reads execute on arrival | 48 and 84% | 2.9 and 6.2 s | 1.1 and 5.1 s |
| A begun chunk is refused after 45 ms | 46 and 50% | 4.2 and 4.7 s | 1.3 and 2.4 s |
| Cost by requests and bytes; a separate loop for refusals; one read per 8 ms | 49% | 6.3 s | 2.6 s |
| Woken requests get 7/8 of a turn instead of half | 67% | 369 ms | 35 ms |
| Rounds of 12 requests, and of 36 for a shedding connection | 85% | 123 ms | 24 ms |

From the third row on, the light client has 16 connections. With one per server it exceeded its fair share beside 400 others, and the proxy shed it.

Two causes hid each other:

- **Measured time as the cost.** A preemption of 5 ms was charged to the connection that happened to run, which then waited for a hundred cycles. `CLIENT LIST` showed connections with 800 kB of input and no parked request.
- **Parking is cheaper than executing.** With half of each turn for new input, the backlog moved from the fair queue into the one queue of woken requests, where everyone waited alike.

The proxy read ahead only within an eighth of its budget, which the reply reservations of 200 connections filled, so it saw no growth. With a quarter, its admitted p99 fell from 10 s to 192 ms.

## Limits through the proxy

A tester loaded 8 pipelines of 600 writes at a limit of 500 per second, and 3,600 got `UNCERTAIN`: the first pipelines went to the server whole, and the others reached their reply timeout behind them. A slow start for
everyone would cost every pipeline several round trips. So the server tells a subscriber that its user has a limit, and only such connections keep 50 ms of work in progress.

## Simulator

The calibrated hardware charges a request when it is read, so its backlog is in the socket, and no report was sent. Consecutive full reads now count as a backlog too. The longest turn of the small `overload` scenario is
35.5 ms, against over 42 ms before (simulated).

The scripted surge first showed 74 to 79% goodput on one seed, which we blamed on the cost of refusals. The balancer had swapped the primary, and the senders were forwarded.

## Not solved

- A client that exceeds its share by less than 30% is shed only after 2 s, so its p99 reaches 400 ms.
- The proxy's light client waits for several passes of a saturated thread, whose tasks have no priorities.
- When the storage is the bottleneck, a RESP connection parks up to 4,096 requests before its input grows. That case was not measured.
