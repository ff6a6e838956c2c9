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
| **A write without mutations, in the slot of the channel** | Chosen. Routes, pipelines, permissions, limits and exactly-once retries exist. A `PUBLISH` through the proxy waits for the commit of its retry record. A direct one [no longer waits](#where-the-time-goes) for a confirmation |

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

In RESP3, Valkey sends a connection's own message after the reply to its `PUBLISH`. This was first left out, because it seemed to need one publishing request at a time, or messages that wait behind a blocked command.
It needs neither: once a message arrives while such a request is unanswered, the connection starts no further command until it has its replies and the message.

After a switchover, a server that leads an inactive partition names it in its answer to each heartbeat of a server's hub, which closes the subscribers concerned. Refusing `SUBSCRIBE` was rejected: libraries do not repeat it,
and would be silent after a switch back. Proxies are not told, because their subscribers would reconnect before the proxy has found the active side.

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

## Where the time goes

All figures are measured by `benchmarks/pubsub.py`, in runs of 3 s without a missing message. Three servers and the proxy have nine cores. Six channels have 20 subscribers each, and `SPUBLISH` sends 100 bytes.
No other process used those cores, but the hypervisor withheld up to 16% of their time (steal time), and other programs used the disk.

The first runs, on five cores beside compilers, had a p99 of 28 to 65 ms at two million deliveries/s. Most of that was the machine: the same build had 5 ms on its own cores.

At that rate the loops are busy 85% of the time. Half of the CPU time is `send` to subscribers, and 40% of that wakes them; the hub's largest function has 2%. A turn writes once to each of its 40 subscribers,
so the load sets the batch size and hardly the latency. That is a number of such turns. A direct message took four, on three servers: the probe, the answers of both backups, the release, and the hub.
So a stall of any loop delayed all channels. The confirmation protected nothing, because `PUBLISH` reads no data, and hubs drop the messages of a former primary. Like any write, it still needs a lease that is under 40 ms old.

| Direct, two million deliveries/s, alternating | Median, ms | p99, ms | Steal time, % |
|---|---|---|---|
| With the confirmation | 0.9, 1.5, 1.8, 1.0, 3.7, 2.6 | 5.1, 7.9, 8.6, 6.9, 14, 14 | 0.9, 1.5, 0.7, 1.1, 15, 9 |
| Without it (c7be1aac) | 0.8, 0.8, 0.8, 0.9, 0.7, 0.8 | 2.0, 2.1, 2.4, 3.2, 2.1, 2.3 | 1.9, 2.1, 2.0, 6.3, 2.1, 5.2 |

The cost: a primary that is cut off acknowledges messages for up to 40 ms, which remote subscribers do not get. Without I/O threads, the p99 was 12 to 14 ms in three disturbed runs, so they are not the cause.

| Afterwards, alternating | Median, ms | p99, ms | Steal time, % |
|---|---|---|---|
| Direct | 0.6 to 1.4 | 1.7, 2.3, **6.6, 10**, 1.3, 2.4 | 2.1, 3.2, 16, 14, 0.9, 4.5 |
| Proxy | 1.2 to 3.4 | 4.5, 2.1, **9.8, 7.0, 7.2**, 4.7 | 2.0, 0.1, 5.0, 2.5, 3.4, 3.0 |
| Valkey Cluster | 0.5 to 1.1 | 1.9, 2.7, 2.0, 1.7, 1.5, 1.2 | 0.6, 3.3, 0.6, 0.4, 0.3, 0.2 |

The proxy meets the target of 5 ms only on a quiet machine. Its messages wait for the commit of their retry record, and so for three servers and their syncs. With the data in memory, the p99 was 7 to 28 ms against 8 to 38 on the disk,
both on a disturbed machine, so the disk's share is not established. Without the record, the proxy could not repeat a message, and a freeze would lose all that are sent until its detection. That was not built.

With `pubsub.py faults` at 100,000 deliveries/s through the proxy, the longest gap was 38, 39 and 36 ms after a kill, and 136, 134 and 140 ms after a freeze. Each fault lost 20 to 80 deliveries, which are 1 to 4 messages.
A rolling restart lost 0 of 1,559 messages in one run, and 1 of 1,533 in another, before the changes of the next sections. The cost while nobody subscribes is not measured.

## Relayed messages can still be overtaken

`known_issue_slow_relay_is_overtaken` shows it. No option is built.

| Option | Objection |
|---|---|
| The relay has a deadline in wall time, and a reply from a retry record waits for it too | While two clocks differ by 500 ms, every relayed message is dropped. So is each that waits for a slow commit or failover |
| The reply waits for its relay without a limit | A committed write gets `UNCERTAIN` because another partition is down. A successor still answers a retry too early |
| The log has the pending relay, and a successor repeats it under an id from its version | Correct for a failover, but a new format, and it has the first objection of the previous row |

## Compatibility

Of the 27 application checks, Valkey 9.1.0 passes 19 as a cluster of one node. A server that leads all slots passes the same ones except client-side caching, and the proxy also express-session.
The other seven need several slots in one request. Plain clients at one of several primaries get `MOVED`.

Valkey 9.1.0's suite ran in its external cluster mode, at such a server and through the proxy, with the same results unless the table has two. It omits the tests that need `DEBUG`, a replica, a restart or `maxmemory`.
`FUNCTION`, the `CONFIG` of encodings and the assertions on `keys_with_volatile_items` and most on `expired_fields` were stubbed. One test of `CLIENT PAUSE` and one that fuzzes the encoding of a HyperLogLog were skipped.

| File | Passed | Failures |
|---|---|---|
| `pubsub`, with keyspace events | 33 of 34 | `UNSUBSCRIBE` inside `MULTI` is refused. The test's own comment calls Valkey's reply broken |
| `pubsubshard` | 9 of 9 | |
| `stream` | 71 of 73 | Both set `stream-node-max-entries` |
| `stream-cgroups` | 55 of 57; proxy 54 | `INFO` lacks `total_blocking_keys` and `errorstats`. The proxy serves blocked clients in no fixed order |
| `hashexpire` | 295 of 328 | 17 compute with `expired_fields`. 12 use two slots or `MOVE`. One each needs `SYNC`, `OBJECT ENCODING`, `keys_with_volatile_items`, and command statistics that can be reset, which the proxy lacks altogether |
| `bitops`, `bitfield` | 49 of 50, 18 of 18 | One reads `rdb_changes_since_last_save` |
| `hyperloglog` | 17 of 25 | Seven need `PFDEBUG` or `PFSELFTEST`. One reads the byte of the cached count |

The suite found four gaps: `CLIENT REPLY`, the order of a connection's own message, `blocked_clients` at the proxy, and [a wrong event](field-expiry.md#events).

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
