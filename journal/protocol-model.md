# An exhaustive model of the final replication rules

## Problem

The design was checked by a model before it was built, but the implementation differs from it in five ways:

1. Leases belong to pairs of servers, so a revocation cannot name a partition. It names a map revision instead.
2. A read is covered by its arrival time, and may take its value much later.
3. A proposer keeps acknowledging and granting, and may have several proposals in flight at one epoch.
4. A log replica can become a non-serving primary, and any learner can become a log replica.
5. The manager recovers from two restarted members although a verified member works.

The swarm samples these, but the executions that matter need three or four changes in a particular order.

## Options

| Option | Verdict |
|---|---|
| Stateright's actor model, with a set of messages in flight | Not built. Every subset of the messages is a state, and the implementation's messages are cumulative anyway |
| A discrete clock with lease deadlines | Not built. It multiplies the states by the clock's range, and only the order of two events matters |
| One tracked read, cumulative messages, and a manager that may make any change | Chosen |

Each abstraction permits more than the implementation does, so it can add a false violation but hide none:

- **Proposals.** Only the addition of a member binds the proposer. The manager may install any subset of the members and the
  proposed members, with any running member as the primary. No proposal is stored.
- **Messages.** A follower may take any entry or snapshot that its primary ever had, until it learns of the next primary. An
  acknowledgement arrives at once, and the primary acts on it at any later time.
- **Leases.** Only the one grant per member that covers the tracked read is kept. Every other grant could only prolong a fence.
- **Answers.** Freshness is checked in every state in which the reader may answer, so a late value needs no step of its own.
  Empty entries count as writes.

## Reductions

| Step | Effect, measured on a shared machine |
|---|---|
| First version, with one expiry step per grant | 3 members, 2 changes and a read: 371,354 states. A recovery beside a reader found no counterexample for its broken rule in 15 s |
| Ignore acknowledgements below a tenure's first entry, and end all leases right after the read arrives (measured only together) | That counterexample takes 9 s and 3.7 million states. 2 members, 3 changes and a read: from over 8 s to 3.7 s |

## Results

No search violates an invariant, so the five differences are safe within the bounds. All 28 broken rules are caught. With leases of
length zero, the searches also pass without the fence before commits and without any assumption about clocks.

Wrong guesses about the smallest counterexamples:

- With two members, no broken clock rule gives a stale read. The successor needs the former primary's acknowledgement, so that
  primary already knows. These rules need three members.
- A log replica that replicates to a store whose log does not reach its own needs a fourth store, an old disk or a deleted replica.
  With three stores, the one outsider is a former member and has the data.

## What the model could not show

Reading the code for progress found three bugs that no invariant of the model expresses. Each has a script in `log_replicas.rs`,
which failed before its fix.

| Bug | Fix |
|---|---|
| A draining primary with a log replica restarts. It is no target, so the log replica, now the primary, never reaches the only full copy | The planner lists a draining holder again while the primary is a log replica |
| A second log replica replaces a failed one, and the primary is lost. A former member reaches the first log but not the second, and the partition stays down although the three hold every write | A log replica hands over to one whose log starts earlier. The start decreases, so the handovers end |
| `admin recover --accept-data-loss` ignored the outdated copy of a running log replica, because verified members report no position. It recovered the partition as empty | A log replica with outdated data reports its position |

A checkpoint that is in flight while a log replica is appointed with data loss reported its former start as persisted. It now reports
the applied version. No script reaches that order.

Left as it is: a store that becomes a log replica drops its committed but unapplied entries, and cannot complete another log replica
afterwards. Both matter only once the one full copy is lost.

## A failover after a handover on a slow network

The script of a new primary's first frame used to run with 30 ms of delay on every link, and to tolerate 400 ms of silence. It now runs
without delay and with 200 ms. With the delay restored, these are the simulated failover proposals after the handover, for four seeds:

| Silence between the two remaining members | Proposals |
|---|---|
| None | 0, 0, 1, 0 |
| 100 ms | 1, 1, 1, 1 |
| 200 ms | 2, 2, 2, 2 |

The guess was that a latency window from before the delay cost the pair its allowance for a first contact. Clearing the window when a
peer is unlinked changed no figure. Members of one partition stay linked, so that never happened.

The cause was an old window after all. The common timeout is twice the median peak of all links, and the windows of idle pairs still
held the latencies from before the delay. They now count only for 2 s after a sample. A second script covers the handover without
silence. A silence longer than the timeout between two servers that have measured each other is a failure by design.
