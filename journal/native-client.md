# The native protocol and client

**Problem.** Stock clients re-send writes after a broken connection, never leave a frozen primary, and let one stalled
partition block a whole connection. The outage target for a frozen primary is 300 ms, and the grace period takes 200 ms of
it, so the client has to add almost nothing.

## Framing

Options: a RESP command that wraps each call, or length-prefixed frames around RESP bodies. Frames were chosen without a
comparison by measurement. With a length, the client finds the end of a reply without parsing it, and the proxy forwards
it untouched. The cost is one round trip per connection: the client may not send frames before the handshake reply, or a
server that refused the handshake would parse value bytes as inline commands.

## Finding the new primary

A request timeout cannot meet the target: it would have to be below 100 ms, and would then fire under load. Instead three
servers push routes, and a route change re-sends the partition's calls in the same turn. Two subscriptions would cover one
frozen server; the third covers an alias in the seed list or a second fault.

The first sketch followed `MOVED`. That fails in one ordinary case: the client hears of the new primary B from a third
server before B has the new map, B answers `MOVED A`, and the call goes back to the frozen A and stays there. Redirects
therefore carry the epoch, and one without a higher epoch only causes a backoff (`outdated_redirect_is_not_followed`).

A server cut off from the managers answers pings but pushes nothing, so liveness alone does not prove a subscription
useful. While a call is older than 500 ms, one subscription is rotated every 500 ms.

Measured on 6 servers at 50,000 ops/s with one server frozen for 2 s, on a machine with a load average of 25 to 50 on 32
cores: the longest read outage was 348, 244 and 1,129 ms in three trials. In the last, the generator's own lag reached
117 ms. In the model cluster the call completes within two turns of the route change.

## Exactly-once retry

- One record per request id would grow with the write rate: 150,000 writes/s for 45 s is 6.75 million records. Session
  slots keep one record per concurrent write and partition. The lowest free slot is used, so a burst leaves no long tail.
- The expiry time may be renewed only while every earlier attempt is known to have failed. After an unanswered attempt the
  record may expire at the old time, and a later expiry would apply the write twice.
- A refusal that did not consult the record (no permission, disk full) says nothing about an earlier unanswered attempt.
  The client reports it as uncertain. It tells a refusal from a logged error by the version, which is 0 for a refusal.
- The expiry comes from the median of the servers' clocks. If the only known server is an hour behind, the first write is
  refused as expired, which is a definite failure, and the retry uses the latest clock instead.

## Ordering

Keeping pipelined calls ordered across retries needs either one call in flight per partition, or sequence gaps that the
server waits on. The first caps a partition at about 1,000 writes/s per client; the second brings back head-of-line
blocking. Concurrent calls are therefore unordered, and the proxy adds order per slot.

## Stock libraries under faults, before 0.3.0

The table gives the longest request with its repetitions, as the range of three runs, and the most errors that the
application saw in one run. The cluster had four servers on loopback, on a shared AMD EPYC machine under heavy other load. The figures predate release 0.3.0.

| Library | Primary killed | Primary frozen | Rolling restart |
|---|---|---|---|
| redis-py 8.2.1 | 1.1–1.3 s, 1 error | 1.1–1.2 s, no error | 0.02–0.07 s, no error |
| ioredis 6.2.0 | 0.2–0.3 s, no error | 1.1–1.2 s, no error | 0.03–0.18 s, no error |
| node-redis 6.4.0 | 0.2–0.5 s, 2 errors | 2.3–2.4 s, 2 errors | 0.03–0.18 s, no error |
| redis-rs 1.8.6, async | 0.2–0.3 s, no error | 2.0 s, 1 error | 0.02–0.08 s, no error |

These runs had timeouts of 1 s. With the recommended 2 s, a frozen primary costs about 1 s more.

## Failure handling at a79fa6c6

| Event | Reaction |
|---|---|
| A route with a higher epoch arrives | The partition's unfinished calls go to the new primary at once |
| A redirect without a higher epoch, `TRYAGAIN`, `CLUSTERDOWN`, `UNCERTAIN` | Retry after 1 ms, doubling to 250 ms, with jitter. While a partition refuses calls, its reads and its writes are each limited to a burst of 64 retries plus one per 5 ms |
| A server has a backlog | Its connection carries at most 256 unread calls, plus as many as it answered in the last 250 ms. The others wait in the client, which sends the oldest first. A call lets 16,384 later ones pass for each 256 KiB of its size |
| Connection refused or reset, or the server has no map yet | Calls wait in the server's queue; only the connection is retried, at most 500 ms apart |
| A call is 100 ms old, and a subscribed server or one with unanswered calls has been silent that long | Ping |
| Reads to one server take over 2 ms longer than its fastest | Calls to that server are batched, with packets at most 25 ms apart |
| A subscribed server leaves a ping unanswered for 200 ms | Another server takes over its subscription |
| A call is older than 500 ms | One subscription is replaced every 500 ms, in case its server is cut off from the managers |

These times and the hedge delay are at least four times the client's typical latency, up to 2 s, so clients add little traffic to a congested cluster.
