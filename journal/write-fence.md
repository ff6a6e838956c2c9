# One fence for uncertain and abandoned writes

Written by a model.

## Problem

A client gives up on a write: it gets `UNCERTAIN`, or closes its connection. The application goes on, and the write then takes effect. Testers (models) showed that nine ways on 0.4.0,
because each origin had its own protection, or none:

| Origin | Protection in 0.4.0 | Gap |
|---|---|---|
| RESP connection | The order of its close and later writes | The driver reported some closes too late |
| Forwarded write | A challenge of the forwarder | It was answered for 700 ms after the client had closed |
| Flush | A wall clock deadline | A step of the clocks extends it |
| Proxy, native client | A fence in the client's process | Any other process passes it |

## The rule

The primary starts a write only with evidence that its client has not gone on, and from the moment at which a logged write may have been reported as uncertain, every primary read of its slot waits for it.
`refuse_abandoned_write` and `check_holds` apply the first half, and `executor/uncertain_writes.rs` the second. No wall clock can admit a write.

| Origin | Evidence | Clock | Round trips |
|---|---|---|---|
| RESP connection | No write of its hash key has arrived since its close | None | 0 |
| Forwarded write, flush | The sending server confirms a challenge, while later requests are held | None. After a close, the age of that close against the idle time of the slots | 1 |
| Proxy, native client | The write's deadline has not passed | The primary's monotonic one | 0 |

## Why the last row needs a clock

Take two runs in which the primary receives write B, acknowledges it, and then receives write A. In the first, A was sent long ago, and its `UNCERTAIN` preceded B. In the second, both were sent
just now. Without a clock, the primary sees the same events. So it must refuse A in both, or ask A's sender, and concurrent writes of a hot key would always cost a round trip.

| Option | Outcome (reasoned) |
|---|---|
| A challenge for each native write | Rejected. It doubles the network latency of the main job, and the answer would wait behind the backpressure of its own connection |
| A challenge only if the slot was used since a frame that the write echoes | Rejected. Under load, every slot was |
| The envelope's expiry | Rejected. It is wall time, and must outlast the call for exactly-once retries |
| `UNCERTAIN` only after the client's fence has a reply | Rejected. The reply timeout exists for the case in which nothing answers |
| A constant limit on the age of a write | Rejected. A retry may be sent just before its call fails |
| **A deadline per write, in the primary's monotonic time** | Chosen |

The server counts from the handshake, and reports that time twice per second while writes arrive. A report is old when it arrives, so the client's conversion errs toward a refusal. A refused
write gets `TRYAGAIN` and a fresh report, and is repeated if its caller still waits. One `Deadline` frame of 13 bytes serves all writes whose deadlines are within a sixteenth of their timeout.
A batch has the earliest deadline of its unfinished predecessors, because its pipeline fails with them.

The client's own fence stays. It covers dropped futures, for which no deadline has passed, servers of 0.4.0, and the items of pops.

## The order of a close and later bytes

| Option | Outcome (reasoned) |
|---|---|
| Date each close to the previous poll | Rejected. On a busy key, most writes of clients that send and close would be dropped |
| **Poll between a read and its delivery** | Chosen. One `epoll_wait` per 32 reads on the event loop, and one copy. I/O threads already had that order |
| Accept all queued connections before any bytes | Rejected. A storm of connections would stall the established ones |
| **Date the close of a queued connection to the start of the backlog** | Chosen. The length of the queue advances that start, so a lasting backlog does not age |

## Wrong guesses

- The deadline first allowed 0.1% of drift. The new phase of the swarm failed 8 of 227 seeds, because the fault model permits 10% per clock. A write now has 9/11 of its time, and the
  client requests a report once per timeout for a minute after a write, so that an idle connection needs no retry.
- Abandoning every forwarded write at its client's close dropped the writes of clients that send and close, which a test rightly requires. So the challenge states the idle time of the slot.
- That idle time first counted the forwarder's own writes and a planned promotion, so the writes of one half-closed pipeline superseded each other. The forwarder now judges what it has seen itself.
- Refusing all reads at an unreconciled primary stopped them for a whole lease. It is enough that every member has synced the primary's first entry.
- We took a refused write's repetition for a mere cost. In a backlog of over 1.2 s, the refusals were no progress, and the whole flow failed.
- The first tests of native writes passed without the fix, because the simulator's auditor has its own timeout, and its write never became uncertain.

## Costs

- A flush needs one more round trip, during which its partition is held. It fails if two round trips exceed the reply timeout.
- A write of the proxy that waits at the primary for over about 1.1 s is sent again. So is the first write on a connection that has had none for a minute, and for over 4.5 times the timeout.
- Native reads of a key wait for its uncertain write, like those of stock clients.
- Each write stores one time in a table of 128 KiB.

## Rejected fixes of the remaining cases

These were judged by reasoning, and not built.

| Case | Option | Why it fails |
|---|---|---|
| A backlog of 256 KiB | A late write is refused only if another connection has written its slot since the deadline | On a busy cluster every slot has, so bulk loads fail again. A table by key would add work to each write |
| The same | A deadline for a large write that is alone in its flow | A value whose transfer takes 1 to 1.5 s would never succeed, and a backlog stays open. [Built later](bugs/0.5.0-large-write-has-no-deadline.md) despite that |
| The same | The primary extends the deadline with each reply that it sends | A reply that the network delays extends the deadline at the primary, and not at the client |
| A closed client of a stalled proxy, and a write elsewhere | Refuse after any stall of 200 ms | It drops the writes of clients that send and close, and a shorter stall still passes |
| The same | The proxy asks the primary for the idle time of each slot, like a forwarding server | It needs a new request, and a busy slot always refuses. This is the option to build next |
| Two clients of one proxy that have both ended their input | Record the later write if `sock_diag` shows that its client still has the socket | Another thread can start the earlier write first, and a remote client shows nothing |

## What remains

- Deadlines, the challenge of a flush and the idle time need feature version 2. Until then, a closed connection's forwarded write is dropped, and the rest is as in 0.4.0. Clients of 0.4.0 send no deadline.
- A stop of both of the primary's clocks extends a deadline until a peer or the manager shows it. A stop of the forwarder's clock shortens the age of a close.
- A call that fails before its deadline has only the client's fence: a dropped future, a refusal after an unanswered attempt, or an `RKV.ONCE` that the proxy fails because a plain write waits behind it.
- The writes of a proxy's flow with a backlog of 256 KiB have no deadline, because it failed bulk loads. See `bugs/0.4.0-D12-write-deadlines-fail-bulk-loads.md`.
- A hedged or spread read at a backup does not wait for an uncertain write.
- A flush still has the wall clock expiry of its exactly-once record. It can only refuse, as the testers saw after a correction of clocks that were an hour ahead.
