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
