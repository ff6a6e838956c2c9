# Clients that leave, and processes that stop

**Problem.** Three restarts of the proxy lost 23 acknowledged list items under 16 consumers (measured, release 0.3.0; none now). A close during the commit of a pop lost its item. A stopping server discarded replies after 4.5 s.
An abandoned write could undo a later one after a pause that stopped all clocks. Each had been narrowed with a timer.

## Items

| Option | Outcome |
|---|---|
| Let a pop start for 100 ms after the end of the input | Deleted. It served `nc -N`, and lost the items of clients that had closed |
| Return an item when a reset follows its reply | Rejected. The client may have read it, so the item could be delivered twice |
| Withhold the reply, and put the items back with a second write | Chosen. A reply that was never written cannot have been received |
| Skip the return after a `DEL` | First rejected, because a pop of the last item leaves the same data. A review showed that the primary sees the command. It now remembers the keys of blocking pops for a minute, and which of them were deleted |

The native client returns the items, so the proxy's return is exactly-once and survives a failover. A server returns them only while it is the primary. In 1,000 swarm seeds servers returned 7 times,
and failed to twice (simulated). The returns join the history as uncertain pushes, and each must match a pop without a reply.

## Abandoned writes

The driver reports the end of an input before later bytes of other connections. A write of that connection is refused once a later arrival has written its hash key.

- A table by slot, or of fixed size, would refuse the tail of a half-closed bulk load whenever other clients write. So hash keys are recorded exactly, and only while an ended connection exists.
- Two clients that send and close must not refuse each other. A write therefore counts as later only for the connections that ended before its own.
- The round trip to the manager is deleted: it was the wait during which other writes passed. The cost: if both clocks of a busy primary stop and it keeps its role, the abandoned write is now applied before the later one instead of being refused.
- The ages of buffered input stay. They refuse a late write that no other has passed, which a library's repetition would otherwise duplicate.

## Stops

One predicate decides for servers and the proxy when a connection may close. Exiting once all connections are idle at the same moment never ends under load, so each closes by itself.

- **Wrong guess:** refusing new requests is enough. In 2 of 1,000 seeds, clients kept a stopping server alive for 10 s with reads at backups, scans and new connections, and delayed a recovery. A request without a write in its pipeline now ends its connection instead.
- A proxy has no redirect, so a client that sends large requests in a loop would get errors until the deadline. The proxy withholds its refusals until the input has paused for 500 ms, which such a client then does.
- A client that sends 512 bytes or more in every read, and never waits, looks like one long pipeline. It delays the exit for the whole 30 s.
- A pipeline that pauses for 500 ms exactly between two requests looks like an idle connection, and can still be repeated. Waiting for idle connections would make every stop take 30 s.

## A write behind a failed one

One client sends a write and then reads the error of an earlier one. Another reads the error and then sends the same write as its retry. The proxy receives the same segments at the same times, and the second must be applied.
Refusing the slot for the rest of the connection would break every pooled connection after one outage, and closing it makes libraries repeat the applied writes. The promise is withdrawn for writes that arrive after the errors have been read.
