# H6: managers with slow disks elected nobody

**Found by** a tester (a model), with 250 ms for each write on all managers.

**Causes.** The leader gave up after any write of 200 ms, although its successor was as slow. Replies wait for syncs, so its check for a
majority failed after 300 ms. An election needed two syncs in sequence, and a candidacy lasted at most 340 ms.

**Fix.**

- The leader yields only if the others have committed the entry without it, and it has waited three times as long as they needed, or after 3 s in any case.
- A follower's hello, which waits for no sync, satisfies the check for a majority. It confirms no entry and no read.
- A candidate asks for votes while its own write is in progress. It sends nothing as the leader before its term is durable, as before.
- A candidate that times out asks again in the same term, and asks for pre-votes for the next. A voter answers in order, so a slow vote
  arrives before the pre-vote, and only a split vote starts a new term.

**The trap.** A longer candidacy would count a vote whose sender has since restarted on an old disk, ended its quarantine and voted again.
So each round discards its votes. That alone is not enough: a frame may be 500 ms old, and a round lasts 340 ms, which together exceed the
quarantine of 640 ms. A vote therefore counts only if the stamp that it echoes proves that it was sent during the current round.

**Test.** `managers_with_slow_disks_keep_their_leader_and_elect_another`, with 250, 400 and 700 ms.

**Cost.** A candidate whose disk has just stalled can win, and then delays the next election by one timeout. A leader keeps its role while the
other disks are stalled, and the status shows those managers as `stalled`.
