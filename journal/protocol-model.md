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

| Larger search, without a violation | States | Measured time with 4 threads on a shared machine |
|---|---|---|
| `--member-count 3 --change-count 3 --reader 0` | 2.7 million | 9 s |
| `--change-count 3 --reader 0 --copy-count 1` | 5.2 million | 13 s |
| `--store-count 4 --reader 0` | 7.7 million | 20 s |
| `--member-count 3 --reader 0 --other-change-count 2` | 17 million | 63 s |
| `--member-count 3 --reader 5 --restart-count 2 --old-disk-count 1` | 3.4 million | 7 s |
| `--change-count 3 --copy-count 1 --restart-count 2 --old-disk-count 1` | 11 million | 39 s |
| `--change-count 4 --write-count 1 --copy-count 2` | 22 million | 51 s |
| `--member-count 3 --change-count 3 --write-count 1 --restart-count 2 --old-disk-count 1` | 36 million | 141 s |
| `--store-count 4 --change-count 3 --copy-count 2` | 49 million | 113 s |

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

## Confirmed reads

Reads at backups add two kinds of confirmation, a cache that lags behind the commit point, and keys.

| Option | Verdict |
|---|---|
| Two keys, with a value for each | Not built. It doubles the states for each write, and the first entry of a new primary already is an entry that leaves the read alone |
| A commit point and a cache version for each follower | Not built. The invariant instead tries every committed prefix of the reader's log, which adds no state |
| Messages to and from the manager | Not built. Reading the manager at the arrival permits the most, and the reader acts after any delay |
| One bit per entry, "changes the answer", and one stored confirmation | Chosen. It adds 5 to 8% to the states of a search with a lease, so two of those now check confirmations too |

A flush, an expiry and a write beside a keyless read are the same entry here, and differ only in the rule that detects them. Their
broken variants show that each rule is needed. They do not show that the list of effects is complete, or that code detects them.

Both kinds reduce to one rule. A confirmation gives a *read version*, and a replica answers from a committed prefix unless an entry
between that prefix and the read version touches the read. The searches show that these conditions, which are weaker than the design's, suffice:

- The manager need not confirm the epoch of the arrival. The reader needs that epoch or a later one, and membership in its own map. A
  confirmation therefore survives the failover that it is meant to bridge, and a map revision can carry it.
- Entries that follow the read version touch nothing, so a key that is written all the time is not starved.
- A read that the primary confirms needs no membership. A learner may answer, also after later changes of primary.
- A read that the manager confirms needs no lease and no fence, and at a reconciled primary no check of the log.

The weaker form needs two rules that "the same epoch" had implied:

| Broken rule | Counterexample |
|---|---|
| The read version is taken only by a confirmed member | An evicted backup misses a write, takes its read version, catches up and is admitted again. Its cache still lacks the write |
| The read version ends with the replica | A confirmed backup is evicted and deletes its replica. The empty log of the next replica touches nothing |

The first variant of "a backup confirms" took only the peer's epoch, and failed with three stores because the peer's map was old. That
proved too little. With the peer's entries too, the counterexample needs both backups replaced, and so a fourth store.

Reading the first implementation against these rules found one stale read that the model cannot express. A rebuild lists a log that lacks
committed entries with incarnation 0, and a process has that incarnation until it registers, so it took itself for that member. The swarm has
no rebuilds; a script in `manager_rebuild.rs` covers it.

All 17 new broken rules are caught. The tests took 211 CPU-seconds before and 150 after; the machine's load differed, and the states grew from 15 to 18 million.

| Larger search with `--write-count 1`, without a violation | States | Measured time with 4 threads on a shared machine |
|---|---|---|
| `--confirmer manager --member-count 3 --reader 1 --change-count 3` | 5.9 million | 27 s |
| `--confirmer manager --reader 1 --deletion-count 1 --change-count 3` | 7.2 million | 16 s |
| `--confirmer manager --store-count 4 --member-count 3 --reader 1` | 13 million | 67 s |
| `--confirmer manager --reader 2 --copy-count 1 --change-count 3` | 15 million | 41 s |
| `--confirmer manager --reader 5 --member-count 3 --restart-count 2 --old-disk-count 1` | 8.7 million | 36 s |
| `--confirmer manager --member-count 3 --reader 1`, with two writes | 1.1 million | 3 s |
| `--confirmer primary --reader 0 --copy-count 1` | 1.9 million | 6 s |
| `--confirmer primary --reader 0 --member-count 3 --has-zero-lease` | 0.5 million | 2 s |
| `--confirmer primary --reader 1 --member-count 3 --change-count 3` | 9.2 million | 46 s |
| `--confirmer primary --reader 0 --member-count 3 --restart-count 1 --old-disk-count 1` | 21 million | 90 s |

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

That explained only the rows without silence. A delay that starts at once causes a failover, in which the two backups exchange their first
frames, so the script with the delay never tested a first contact. With the delay raised in ten steps, 320 ms of silence causes no failover
and 360 ms causes one, which is the timeout of 120 ms plus the allowance of 240 ms. Without delay, the figures are 240 and 280 ms. The script
now requires 240 and 320 ms. The former 400 ms exceed the allowance that the shorter timeouts give.

## What the model leaves out

- **The code.** Only the scripts and the swarm check that the two agree.
- **Progress.** A partition that never serves again satisfies every invariant.
- **Clock arithmetic.** A grantor's count of a lease outlasts the holder's. An expiry is an entry that changes the answer without naming the key.
- **Storage.** A step syncs what it writes. There are no caches, checkpoints, fragments, or trimmed or damaged logs. An old disk
  holds a prefix of its store's log, and a store restarts at most once.
- **A second partition's log.** Only its revocations appear.
- **Targets, recovery with data loss, and the managers' consensus and rebuild.**
