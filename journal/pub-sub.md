# Pub/sub

Written by a model.

## Problem

Socket.IO, Celery and Django Channels need pub/sub. Valkey Cluster sends each classic message to every node, which 300 servers cannot afford, and a proxy has to keep its subscriptions through a failover.

## Publishing

The rejections on this page are by reasoning, unless they have numbers.

| Option | Outcome |
|---|---|
| A message path of its own, without a commit | The lowest latency. But it needs its own routing, order and forwarding, and without a record the proxy can only lose or duplicate a message at a failover |
| Messages in the log, sent by every member | The payload is written three times, and subscribers must remove duplicates |
| **A write without mutations, in the slot of the channel** | Chosen. Routes, pipelines, permissions, limits and exactly-once retries exist. A direct `PUBLISH` waits for a confirmation, and one through the proxy for the commit of its retry record |

An execution lists its messages beside its mutations, so a request that restarts, aborts or is repeated from its record publishes nothing. They leave with the reply.

A script may publish to a channel of another slot. Registering classic channels at all servers would let any server deliver, but Celery has a channel per task. So the server relays the message, and holds the reply.
That keeps the order only if the publisher waits, so a connection does not start two requests with different routes at once. A failover between the commit and the reply can still reorder a relayed message.

## Subscribing

| Option | Outcome |
|---|---|
| The proxy subscribes at one server, which relays | One more hop, and a frozen relay needs a detector of its own |
| Register at the primary, and again after a failover | Loses what is published before the new registration arrives |
| **Register at all members and targets** | Chosen. Three times the memory, and delivery resumes with the first message that the new primary releases |

A server's own hub reaches all servers, itself included, through the tunnels of forwarding. So the proxy and the server run one state machine, at the cost of a loopback hop.
Outboxes hold references to one encoding of a message, so 8 MiB to 300 subscribers raised no process above 162 MB (measured, one run).

In RESP3, Valkey sends a connection's own message after the reply to its `PUBLISH`. Doing so here would need either one publishing request at a time, or messages that wait behind a blocked command. It was left out.

## Notifications

A cluster-wide setting would need manager state. Instead each link states its flags, and a server derives events from a command and its mutations only while some link wants them.
The sweep took over 5 s to find one expired key among 64 idle partitions, so a primary keeps timers for the deadlines that it writes meanwhile.

## Mistakes

- The proxy let the error of a malformed command pass the reply of an earlier `PUBSUB`. The comparison with a server found it.
- A user with the key prefix `_` could subscribe to `_*`, and so to the events of all keys. The independent tester found it.
- About one in 1,000 simulated runs with pub/sub left a subscriber silent. The first guess was a gap in the hub's placement, after it had lost all links; that was possible and is fixed, but the trace had no such loss.
  The cause was a lost last frame of a tunnel, which only silence revealed, on a link that kept receiving messages. Tunnels with unacknowledged bytes are now probed. Two of the four failing seeds were replayed, and 301 new ones pass, too few for that failure rate.
- The simulated publishers first ran during the final repair, and wrote faster than one plan could copy. They now pause like all other load.
- A comparison of 30,000 random commands with Valkey found differences in the events of ten. `LTRIM`, `XGROUP SETID` and `HSETEX` without an effect, and a failing `BITFIELD`, still differ.

The swarm catches the planted bugs, a hub without the epoch check and the release of an uncommitted request, after 12 and 2 seeds.

## Measurements

The [only run](../docs/results/performance.md#pubsub), on a busy machine, reached two million deliveries/s and missed the latency target.
A rolling restart lost 0 of 1,559 messages in one run, and 1 of 1,533 in another.
The cost while nobody subscribes is not measured, and `benchmarks/pubsub.py faults` has never run.

## Compatibility

Through the proxy, 19 of the 27 application checks pass, against 6 in release 0.3.0. Seven of the others need several slots in one request, and one needs client tracking.

Of Valkey 9.1.0's tests, `pubsub.tcl` passes 27 of 34 and `pubsubshard.tcl` 9 of 10, without those that need `maxmemory` or a replica. Five failures send `CLIENT REPLY`, and three expect a reply before the connection's own message.

## Delivery latency at a79fa6c6

`benchmarks/pubsub.py rates`: three servers on five cores, which compilers also used. Six channels have 20 subscribers each, and `SPUBLISH` sends 100 bytes.
Each row is one run of 3 s, in which no message was missing. Such noisy runs do not rank the systems.

| Path | Deliveries/s | Median | p99 |
|---|---|---|---|
| Direct | 500,000 | 4.8 | 15 |
| Direct | 2,000,000 | 12 | 65 |
| Proxy | 500,000 | 5.8 | 19 |
| Proxy | 2,000,000 | 9.6 | 28 |
| Valkey Cluster | 500,000 | 0.76 | 5.0 |
| Valkey Cluster | 2,000,000 | 407 | 669 |

These runs **miss the target**, a p99 under 5 ms at two million deliveries/s. Its nine idle cores are not measured.
Delivery resumes within 200 ms of a crash in the simulator; with real processes that is not measured.

## Messages lost in a drain

A recorded run lost four `SPUBLISH` messages through the proxy around the cancellation of a drain, although their replies counted five subscribers. The oracle checked only duplicates and order, so no seed could show it.
Two scripts now require every acknowledged message through six drains or stops. Each found its own cause, and the record does not show which one the run had.

| Cause | Lost in the first subscription with a loss (simulated, seed 1) | Options | Choice |
|---|---|---|---|
| The manager appoints the successor before the entry commits. The successor answers the retry from its record, which has the count but no message | 5, with syncs of 8 ms | The former primary could release it later, but may leave the partition before it learns the outcome. Logging messages triples their bytes | The change waits for unreleased messages with the token of open transactions, and requests that may publish pause meanwhile |
| The first message of the successor overtakes the last ones of its predecessor, which use another link. The hub dropped those to keep the order | 3, with a delay of 30 ms | Delivering them late reorders a publisher. Not reading the successor's link deadlocks when two servers exchange partitions | The hub holds the new epoch until the predecessor's link reports the change |

On real processes (4 servers, 32 partitions, one proxy, 15 drains and cancellations, 520,000 to 680,000 messages, alternating runs on a busy machine), the former build lost 18 and 14 messages, and the new one 0 and 0 (measured).

A hub cannot tell a planned change from a failover, because a stopping server leaves the members too. So it waits in both cases, until that link closes or is silent for 100 ms. After a freeze or a power loss, the first
messages are that much later. A change that has waited for 100 ms, or whose manager needs over 250 ms, proceeds and can still lose messages.
