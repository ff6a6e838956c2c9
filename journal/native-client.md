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
