# Review of withdrawn proposals

**Problem.** A primary may resume after a proposal that no manager has decided. That had been judged safe among mixed builds,
because an earlier build drops the new messages and the partition "waits for a manager, as before". It did not. A withdrawal ends
the retransmission of its proposal, so when the managers returned, nothing changed the epoch, and the primary waited forever for the
earlier build's confirmation.

We reproduced it with one new and two old server processes: kill the managers, stall the new server's disk for 0.3 s, and restart
the managers. Its partition had not served after 30 s. The manager's remedy for a stalled partition is another target, which three
servers do not have.

| Option | Outcome |
|---|---|
| Retransmit the proposal until all backups have confirmed | It covers a primary's proposal. A backup must drop its failover in order to confirm |
| Propose the unchanged configuration | It needs a new `ChangeReason`, which an earlier manager cannot decode |
| Propose a role swap after 1 s without all confirmations | Chosen. It adds one condition to an existing path |

With the swap, the same experiment had a new primary 3.1 s after the managers restarted (one trial).

## A recovery that one learner blocked

`admin recover` waits until every running server has reported its logs. A server counted its whole report as incomplete while any
of its non-member logs had an unsynced tail. A learner under load nearly always has one, and a server with a slow disk stays a
learner. In a simulation with one such server, 40 of 40 recoveries were refused. The heartbeat now names those partitions, and only
their own recovery waits.

## What showed no defect

The swarm rarely repeats a withdrawal, so a temporary script caused 2 to 9 proposals per run and interrupted the managers at each.
It added duplicated and reordered frames, freezes, restarts and clock drift, and checked every 50 µs that at most one server had a
lease for the partition under test. Half of the runs ended without managers and required every partition to serve.

| Runs | Further faults | Withdrawals | Fences | Failed runs |
|---|---|---|---|---|
| 3,000 | None | 11,028 | 11,146 | 0 |
| 3,500 | Fragmented writes (33,750), short hold timeouts, connection resets, one wrong wall clock after another | 12,474 | 12,410 | 0 |
