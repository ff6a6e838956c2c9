# Forwarding after a planned change of primary

## Problem

Libraries mishandle `MOVED`. redis-rs repeats a whole pipeline, so its applied start is applied twice. ioredis and node-redis send new requests to the new primary before they have repeated
all redirected ones. Release 0.3.0 answered with errors, chosen by library names and five timers. It still duplicated after a gap of 500 ms, and failed many requests.

## Result

Measured on one busy machine, one run per cell, with `tests/clients/test_planned_moves.py` repeated: each library appends numbers to one list, with and without reads of other keys.
The "after" runs predate the limit of one write per batch. GLIDE ran through its Python binding before, and its Node.js binding after.

| | 20 drains, 0.3.0 | After | 12 graceful restarts, 0.3.0 | After |
|---|---|---|---|---|
| Inversions, ioredis | 15 | 0 | 5 | 1 |
| Inversions, node-redis | 21 | 0 | 14 | 3 |
| Failed pipelines, redis-rs | 1,939 | 0 | 629 | 0 |
| Any fault of redis-py or GLIDE, and any duplicate | 0 | 0 | 0 | 0 |

Loopback does not split pipelines, so only the simulator shows the duplicates. The remaining inversions are those of clients with one slot, which must get `MOVED` before the exit.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Transport | The native client over a byte stream in frames. The primary sees an ordinary connection, with its limits and permissions | One frame per call needs another retry loop. A real client connection needs the password, of which servers have only a hash |
| Which request gets `MOVED` | One without an earlier write in its run, in a slot that has shown no concurrency | Only reads: clients that only write never move, and the writes behind such a read are reordered anyway |
| Barrier | Per connection and slot, renewed by each forwarded write | Per partition: libraries move slot by slot. For every request: one forwarder would slow all clients |
| A stopping server | Redirects at a burst boundary after half of its time | Forwarding until the exit: the close made libraries repeat pipelines or fail |
| A redirected pipeline at a server that becomes the primary | `TRYAGAIN` until it has ended, see below | Closing the connection: redis-py then repeats the writes of other slots. `MOVED` to itself: ioredis replaces the connection and repeats all its requests |
| Versions | One write per batch | Shared entries, as in the proxy: the history check of a chaos run failed, because direct connections promise a version per write |

## The end of a pipeline

The first rule guessed from sizes: a burst of several requests and 512 bytes might continue. A shorter one that paused between two requests was duplicated by redis-rs or reordered by redis-py.

| Option | Result |
|---|---|
| One `TIMEDOUT` before the first `MOVED`, so that the first error of a pipeline is final | The async redis-rs repeats for *any* retryable reply |
| Refuse every client's first request after an old redirect | ioredis repeats it 100 ms later, behind newer writes: inversions in planned moves |
| `ASK` to the server itself, whose `ASKING` marks a boundary | redis-py's transactions and plain connections never send it, and its async pool may send it on another connection. redis-rs has already repeated the write by then |
| Refuse for a fixed time, as 0.3.0 did | Errors at each graceful stop: 629 failed pipelines in 12 restarts |
| **redis-rs: hold until the client is silent** | Chosen. One delay of 250 ms at a stop, and one `TIMEDOUT` where forwarding is impossible |
| **redis-py: refuse until it repeats a request alone** | Chosen. One more `TRYAGAIN`, which it repeats at once |

Both rules need the library's name, because equal bytes call for opposite replies to ioredis and redis-py. The size heuristic is deleted. That was a mistake:
it also protected clients without a name.
A held request at first got `TIMEDOUT` instead of `TRYAGAIN`, because a write waited behind it; the library workload under drains found that.

### Clients without a name

Two scripts showed the regression: an applied write followed by `MOVED`, and a new primary that executed the rest of a redirected pipeline.

| Option | Result |
|---|---|
| Restore the size heuristic for them | Not built. A pipeline whose first segment has one request stays unprotected |
| Treat them as redis-rs | A request for another slot ends its pipeline, but not that of redis-py |
| Treat them as redis-py | Two equal requests end its pipeline, and those are common in a pipeline of redis-rs |
| **Apply the rules of all libraries, and accept only silence as the end of a redirected pipeline** | Chosen. The fast rule is now the one that needs a name |

After a planned change, a connection with concurrent requests gets `TIMEDOUT` there instead of `TRYAGAIN`, because an unnamed ioredis would let later writes pass. The cost for an unknown library is
one delay of 250 ms and one `TIMEDOUT` when a request behind a write of its slot cannot be forwarded, such as the next `BLPOP` or `WATCH` of a loop. Jedis and Lettuce keep the fast rule; neither was run.

A `--reply-timeout` below the hold ended requests one by one, and a first repair skipped the hold, which let two pauses duplicate a pipeline. A shorter silence would fall below TCP's retransmission timeout,
so the server refuses values below 500 ms.

## What went wrong

- A server that regained a partition forwarded to itself, and its flush waited for its own barrier: stalls of 1 s, timeouts and duplicates with real libraries.
- A duplicated `Open` frame reused a connection id, and the replies of the former connection caused a panic.
- The simulated library found three duplicates: a read that ended the rejection of its burst, a read behind a write that the next primary committed, and discarded writes that were rejected after later requests.
- An `UNCERTAIN` forwarded write took effect after a later direct read. The forwarder now holds its slot until the fence, and reads at the primary wait for logged forwarded writes.
- Observing 128 requests at a stopping server let node-redis learn of the stop elsewhere and drop its requests, in 3 of 4 rolling restarts. With 8 it passed 14 of 14.
- GLIDE failed one `GET` at nearly every stop. Forwarding was the first guess, and wrong. `strace` showed that the server kept the connection open for an unacknowledged `MOVED`, and that the delayed
  acknowledgment came with the next request, which the server discards. Now the server closes first, and only its exit waits. Answering that request would only repeat the state.

## What no server can do

- **Order after `MOVED`.** Request 2 is in flight behind the redirected request 1, and the library sends request 3 to the primary before it repeats 2. The servers receive the same bytes if the
  application sent 3 first. Forwarding 2 would duplicate it in a pipeline of redis-rs. Without any `MOVED`, the client stays until the connection closes.
- **Order across connections.** A request that is still in the network, or at a silent or dead server, cannot be told from one that is sent later.
- **The end of a pipeline.** A pause between two requests of one pipeline looks like two pipelines. A server that cannot forward must eventually redirect, or its client never reaches the
  primary. Likewise, a new primary must eventually stop refusing. Either moment can fall into such a pause.

Blocking commands could be forwarded, but are not, because the return of their items needs the client's connection.

## An uncertain write that the network delays

**Problem.** The forwarder reported `UNCERTAIN`, the client went on at the primary, and then the write arrived there. The barrier waited at most 1 s for a silent forwarder.

| Option | Outcome |
|---|---|
| A deadline in the write, before the time of the report | Rejected. It fails if the clocks of the primary stop |
| The barrier waits without a timeout | Rejected. A dead forwarder would block the slot, and the primary may not know that a write is on its way |
| Execute the write only if its slot was unused since a frame that it echoes | Rejected. It needs no further round trip, but a time per slot on the path of every request, and a hold anyway, or a busy slot starves it |
| A challenge per write, with a hold of its slot | Chosen. It uses no clock, and costs one round trip per 32 writes |

The forwarder's own hold of uncertain slots, with its exception for a stopping server, was then unnecessary and is deleted.

## The rules at a79fa6c6

After `MOVED`, some libraries repeat a whole pipeline, and others let new requests pass the redirected ones. So a server that is not the primary *forwards* a request, exactly once and with the
caller's permissions, unless a redirect is harmless. Libraries reload their slot map only after `MOVED`, so the first matching row applies:

| Request | Action |
|---|---|
| Its slot has already got `MOVED` on this connection | `MOVED` |
| It follows a write without `RKV.ONCE`, with no request for another slot in between | Forwarded |
| Its connection has never had two requests in flight | `MOVED` |
| It is among the connection's first 128 (8 after SIGTERM) since the server last lost a partition, or a forwarded write of its slot has overlapped another request | Forwarded |
| Any other | `MOVED` |

A client that writes only one slot thus keeps the extra hop until it reloads its map, with at most 32 writes per two round trips. The event `server_request_forwarded` counts these requests.

The primary keeps direct requests behind forwarded ones. For 10 s after a planned change or a forwarded write, a connection's first request for an affected slot waits until
the forwarding servers have finished what they had received. That takes one round trip and at most 1 s. A server that is silent for 250 ms is skipped.

These requests are not forwarded:

- Blocking commands, watches, late writes, and writes whose client has ended its input.
- All requests before an upgrade is finalized, while the server hears no manager, and after forwarding to the partition has failed.
- From 250 ms after SIGTERM (125 ms for redis-rs and unknown libraries), all but the rest of a pipeline.

They get `MOVED`, or `TIMEDOUT` if their pipeline has an applied write of their slot. Likewise, the rest of a pipeline gets `TRYAGAIN` behind a request that its library repeats.
RESP does not mark the end of a pipeline. It continues while input is pending, and then depending on the name that the library sends:

| Library | Its pipeline ends |
|---|---|
| redis-rs | At a request for another slot. Otherwise the server holds the requests until the client has been silent for 250 ms. If it keeps sending, they get `TIMEDOUT` for about 350 ms, or up to 5 s if they are long |
| redis-py, valkey-py | When it repeats a refused request alone, sends a transaction, or 5 s after the redirect |
| ioredis, node-redis, GLIDE, Jedis, Lettuce | As soon as no input is pending |
| Any other, or no name | Behind a write, as for redis-rs. Behind a retryable error, only at that silence or after 5 s |

A request that precedes a logged write of its connection and partition is redirected only together with that write, and gets `TIMEDOUT` if the write gets `UNCERTAIN`.
A request behind which such a write still waits gets `TIMEDOUT` instead of `TRYAGAIN`.

On SIGTERM or SIGINT, the proxy starts no further request, and neither does a server from 0.5 s after its handover. Each closes a connection after its last reply,
and exits once the clients' kernels have all replies and popped items are returned or saved, after 30 s, or at a second signal.

A close would make a library repeat a whole pipeline. So after a write, the rest of its pipeline gets `TIMEDOUT` or a redirect, and the connection stays open while a request is incomplete,
and for 500 ms after a read of 512 bytes or more. Other requests get no reply, and are not applied.

## Unnamed pipelines with two pauses

For an unknown library, one silence of 250 ms ended a redirected pipeline. That is the rule of redis-rs, and an unnamed redis-py that paused again had the rest executed before its start.

| Option | Outcome (reasoned) |
|---|---|
| Close the connection | redis-py repeats the applied writes of other slots |
| Refuse for the whole 5 s | Every retry of go-redis would fail |
| **Require the evidence of both libraries: a refused request is repeated behind a silence** | Chosen. A library that repeats its requests is refused once, as before |

A client that sends a different write after each error is now refused for up to 5 s in that slot, instead of once. Its bytes equal those of the paused pipeline.

## Open: role swaps under a continuous pipeline

`rushkv bench --stock` sends no library name, and never pauses. At 100,000 ops/s on four servers of a busy machine, three cancelled drains (50 to 60 role swaps) gave these write p99s, alternating: 3.0 and 6.6 s
at a79fa6c6, and 8.1 and 5.4 s at e840c8fe. One run of the latter had 24 calls that got `MOVED` until their timeout of 15 s. So the seconds are older than 6e7fee04, which may still lengthen them.
The probable cause is that a refusal of a slot lasts for `MAX_PIPELINE_DURATION` on a connection without a silence. That was not traced, and no run had an idle machine.
