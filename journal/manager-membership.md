# Manager membership takes effect when it is appended

**Problem.** One of 100,000 swarm seeds, and 3 of 30 trials on real processes, left three managers without a leader for ever. A replaced
follower had just become a voter, and the leader lost its disk. Both survivors held the promotion, but not its commit index. `raft` 0.7
changes the voters when an entry is *applied*, so for both of them the voters were still one survivor and the lost leader. The first
guess, that the survivors disagreed, was wrong.

## Options

| Option | Outcome |
|---|---|
| Report a voter only when a majority has synced the commit index of its promotion | Rejected. It moves the report, and the window stays |
| Call the library's `apply_conf_change` at append time | Rejected without a trial. It has no undo for a truncated entry, and we already edited its progress table, message queue and timers |
| `openraft` | Rejected without a trial. It is asynchronous and runs its own tasks, and the simulator needs a synchronous state machine |
| Our own Raft, with the rule of Ongaro's dissertation | Chosen. It has 860 lines, of which the log and its stored forms existed before. The stored format is unchanged, and `raft`, `protobuf`, `fxhash` and `slog` are gone |

The saved plan failed in 9 of 200 latency seeds before, and in 0 of 400 after. `leader_may_lose_its_disk_as_soon_as_a_replacement_votes`
fails at the release and passes now. The first build passed 6,000 swarm seeds, 2,000 of `outage-swarm` and 1,500 of the manager's random
test. An election takes at most 216 ms in 500 simulated runs with three managers and with five, as the slower case did before.

Our own Raft needs its own evidence. A test runs it alone with lost, duplicated and reordered messages, restarts, forced elections and
membership changes. 100,000 seeds of 10,000 steps pass, and CI runs 300. Of six planted bugs it catches five: a second vote, a vote for a
shorter log, two pending changes, a change before the first commit of a term, and a follower that commits beyond what it has matched. A
commit of an earlier term's entry needed a scripted test.

## What the rule needs elsewhere

- **Everybody answers.** A manager votes and acknowledges without consulting its own member list. Only one survivor may hold the promotion.
- **Two lists for the comparison after a restart.** The last change in the most recent log may or may not commit. With only the new list,
  a pending removal lets two of five witnesses suffice, and they can miss a quorum of the old list. The comparison now needs a
  majority in both.
- **A removal that no witness has seen** is the remaining case. With four voters, a leader that removes one commits with a single follower.
  If that follower returns with an old disk, and the removed manager returns and is one of its two witnesses, the entry is missed.
  Requiring the old majority too brings back the dependence on the commit index. Three witnesses would stop a group of four with one dead
  member at every restart. The manual states the assumption instead: a removed manager stays stopped.
- **A learner gets its first snapshot only after its addition is applied.** An earlier snapshot does not list it, so it would conclude
  that it has been removed.
- **Replacement at one address is one entry.** With a removal and an addition, the status between them showed two healthy managers.

## Side effects

- A leader applies an entry that two followers have synced without waiting for its own disk. The library waited. One test asserted that
  a leader with a stalled disk had stepped down by the time of the commit, and now waits up to 300 ms for that.
- Timers are deadlines, not counted ticks. Changed message timing broke one script whose duplicates reached a second copy attempt by chance.

## The scripted replacement

The documented loop (stop, erase, start, wait until every manager is a `follower`) broke a group of three in 4 of 4 runs. A hello counts for
500 ms, so the stopped manager was still a `follower`, the loop ended at once, and the script erased the next one.

| Option | Outcome |
|---|---|
| A shorter lifetime for the status | Rejected. Any lifetime is longer than a script needs |
| `healthy` is false while any manager is down | Rejected. Scripts rely on `healthy` during a manager's outage, and the loop already checks the states |
| The status waits for a hello that echoes a clock reading from after its arrival | Chosen. It costs one round trip, or up to 500 ms just after a manager has stopped |

## One ranking for the leadership

The leader yielded to a manager that hears the servers better, *or* to one with shorter round trips. When the only manager that hears the
servers was the slow one, each rule undid the other. Now the round trip decides only between managers whose reach is comparable.

That alone would never move a slow leader: servers send to followers only when the leader is late, so every follower looks deaf. A
leader that sees a faster follower therefore asks the servers, in its heartbeat replies, to send to all managers. Remembering failed
transfers would have needed a timer, and would only have slowed the alternation.

That request flickered when the leader's round trip was just below the lifetime of a hello (seed 502144: 888 ms of 1 s). For most of the time it had no current hello, saw
no faster follower and asked for nothing, so its own reach stayed 1.7 times theirs, and it led for 9 s. Our first guess, that an unknown round trip compared as the shortest, changed
nothing (22 of 100 latency seeds failed instead of 23). A leader without current hellos of a majority now asks too, which left 1 of 100. In that one, a log replica handed back before
the planner had listed a draining former member again. The planner now lists it as soon as no full member works.
