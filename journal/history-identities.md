# Histories have identities

## Problem

After a rollback of the managers and two of three servers, the third returned with its newer disk, became a primary, and served abandoned values for 16 of 100
acknowledged keys (measured, 4 of 4 runs). Both histories used the same epochs and versions, so log matching joined different entries. Servers stored no map, so rolled-back
managers and a rebuild from restarted servers also had to guess from logs, marker files and the operator's `--servers`.

## Identity

| Option | Outcome |
|---|---|
| A hash chain over the revisions | Checking an old point needs one hash per revision, which is unbounded |
| A random id per leader, in a Raft entry of its own at the election | One more commit in front of the first failover |
| **The same id, proposed with the leader's first command** | Chosen. It shares that batch. A term enters the list only if it changes the map |
| The list in an extension of the map | Every delta would carry all of it. A delta now has the terms from its base on, normally one |
| The term id in every frame between servers | About 10 bytes on the path of each request |
| **A random increment of the incarnation** | Chosen instead. Only a restarted process can be confused with one of another history. The chance is 2^-16 per store |

The list keeps 4,096 terms. An older point counts as another history, which costs a copy and loses nothing.

A leader that lacks a point may merely be deposed. It therefore tells the server only after a later entry has committed.

## The stored map

| Option | Outcome |
|---|---|
| A file per change | A second sync, and no order with the entries |
| One catalog key per store and partition | Proportional too, but needs its own encoding for every extension of the map |
| **Deltas in the log; one catalog record of deltas per checkpoint; the whole map once they outweigh it** | Chosen. One decoder serves the wire, the log and the catalog, and the stored revision is a base for a later delta request |

A record is deferred until the next log record or heartbeat. Otherwise a backup would start a sync for the map, and the new primary's first entry would wait behind it.

## The quorum rule

The first design delayed three changes: adding a store, removing one, and a configuration that keeps one of three members. Two of these were wrong.

- It misses two steps. `{P, A, B}` to `{P, A}` to `{P, N}`, with `A` and `B` dead throughout, never keeps only one of three. The rule now counts all stores that have
  left since the stable revision, and permits one.
- "Takes effect later" would need a gate on the primary, which could block a healthy partition while the managers are down. The manager instead applies a double
  replacement in two steps, and holds the second. Keeping a member is always safe.
- A removal needs no delay, since a removed store never reports. `admin remove` is thus the override, and no new option exists.

The cost is availability when half of the servers are absent. Before the simulator knew the rule, about 50 of 2,000 swarm seeds failed: all managers restarted while half of three to six
servers had empty disks or were down (simulated). Counting empty disks would let two former members serve silently, so these runs now need a rebuild.

A failover does not wait for the servers, so managers that are rolled back can miss it if fewer than half had stored it and all of those are down.
A replaced member that had kept running then took over, and the manager confirmed its outdated reads.

| Option | Outcome |
|---|---|
| The failover waits for half of the servers | One more round trip and sync in each failover, and none while half are down |
| The restarted managers wait for all servers | An operator after each power loss that kills a server |
| **Each partition waits for two of its members** | Chosen. Whatever has committed did so on all members but one, so one of any two has stored it. A restart costs two more commits |

The pending partitions are replicated state: as soft state, a change of leader would either forget them or stop every partition with one survivor. A member counts only once it has
applied a revision of the restarted managers, because a report alone leaves it free to accept a delayed delta of the lost history. A removal is no override, since it may predate the rollback.
The cost: a partition with one surviving member needs `admin recover` after a restart of all managers, as one with a single restarted log already does.

The commit floor gains nothing from the stored map: while the managers are down, only the members know of a commit.

## Costs

Simulated with `--size small`, one run each, against release 0.3.0. The runs also include the other changes of this release.

| Scenario | 0.3.0 | Now |
|---|---|---|
| `frozen-primary`, worst outage | 41 ms | 37 ms |
| `double-failure`, worst outage | 408 ms | 405 ms |

The swarm catches the three planted bugs within 6, 21 and 102 seeds.

## Rebuilds at feature version 0

Servers store no map there. The mapless rebuild is deleted anyway, because such a cluster can still run release 0.3.0, which has it. A directory refuses 0.3.0 from the
*prepared* version on, so servers store the map from that point, before it has term ids.

## Detection before the finalization

A file that 0.3.0 ignores could hold the map at feature version 0. It is not built, because the stored map is only one of three parts (reasoned):

- The term ids, the stable revision and the witnesses are replicated state. They need Raft commands and a state format that a manager of 0.3.0 refuses. Without them, a rollback is visible only until the revisions catch up, and a second member may leave before any server has stored the first departure.
- Restarted managers must wait for half of the servers. A server of 0.3.0 has no such file, so they would either wait for ever in a mixed cluster or count it unchecked. A leader of 0.3.0 checks nothing.
- After a return to 0.3.0 the file becomes outdated without a sign, and would later vouch for rolled-back managers.

Comparing revisions alone would pass `known_issue_rollback_of_the_managers_is_not_detected_before_the_finalization` and leave these cases open.

## Found by the full swarm

Six of the first 17,000 seeds failed `convergence`, all after a restart of all managers with half of the servers' disks lost. Batches of 2,000 seeds had shown none.

- **A rebuild never started** (2 seeds). The elected leader lacked reports and refused to act. It passed the rebuild to the follower with the highest rank, which had heard a store before its disk was emptied, saw no
  obstacle, and ignored the request. Any unverified manager now accepts a rebuild. Plan: `rebuild_goes_to_a_follower_with_more_reports_than_its_leader`.
- **The simulated operator did not act** (4 seeds). A disk from before its server joined has the store's id, but no cluster and no map, so the managers rightly treat it as empty. The simulator counted it as intact.
  Its operator now empties that disk and names it in `--gone`, as the error advises. This widens the swarm's exemption for a lost quorum by that one case.

## Removed servers that return

A removal lowers the quorum at once. Seed 561 of `timeout-swarm` removed three of five servers and activated them again, so a majority lacked a departure that had counted as stable.
Commit 0758f490 called that an error of the oracle. A reviewer showed that the hazard is real: after a rollback, those three verify the managers, and two of them recover the partition. It is reverted.

| Option | Outcome (reasoned) |
|---|---|
| Keep the departures, and wait again after an activation | Misses two departures that both happen during the removal |
| Refuse the activation until the server has stored the map | A removed server exits at its start, and the documented order is to cancel first |
| **A cancelled removal leaves the store gone, like a replaced one, and a gone store registers only once it has stored that record** | Chosen. It needs no new state, and covers replaced stores, which had the same window |

Any revision from the removal on suffices: it reveals each rollback to a map in which the store counted. What remains is a removed directory that is first started after the rollback. It and the
managers then have the same disks as if the server had only been down. The return of a replaced store takes one more heartbeat.
