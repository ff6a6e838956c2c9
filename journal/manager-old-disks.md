# Managers with old or empty disks

**Problem.** Raft assumes that synced data stays. A manager restored from an old disk has forgotten votes and
acknowledgements, and `raft` 0.7 panics when a heartbeat's commit index is beyond its log.

## Options

1. A new id at every start, joining as a learner. Simple, but a whole-cluster restart then has no voter.
2. Trust a restarted manager once a leader has sent it entries. Unsafe: a deposed leader and the old disk
   form a majority of three in a term that the disk has forgotten leaving.
3. Compare term and log with a majority of the others. Still unsafe alone: a vote or acknowledgement from
   before the restart may be in flight, or already counted, and complete a quorum after the comparison.

We chose 3, with two additions. Frames echo the receiver's clock and expire after 500 ms, and a restarted
manager waits 640 ms, so nothing from its previous run is in flight. An acknowledgement that a leader has
already counted is voided either by that leader, which resets the follower's progress, or by moving the
answering majority to a higher term. The price is 640 ms per restart, and no Raft over links slower than about
400 ms per round trip, where the election timeout would fail anyway. Option 1 is used for empty disks.

A group is created with one voter, and the others join as replacements do. Creation, replacement and the
operator's override therefore share one path.

## What random faults found

The test restarts, freezes, isolates, stalls, wipes and rolls back managers under message loss and delay. It
found no lost or conflicting configuration, and four deadlocks, all in our additions:

- **Dropped pre-votes** (within 100 seeds). We refused pre-votes for terms in which the manager may have voted.
  The only manager with the latest log was three terms behind, and learns of a term only from a rejection.
- **A stale member list** (3 in about 3,000 seeds). The leader had joined after the old disk's image, so its
  answer was not counted. The comparison now uses the most recent list that anyone has applied.
- **A learner's uncommitted entries** (1 in about 3,000). They set the bound for votes, but a learner cannot
  campaign. Only voters' logs count now.
- **Two restarted managers fenced each other** (2 in about 6,000). Each saw the other's term above the working
  leader's, and neither took part in Raft to depose it. A majority at or below the leader's term suffices now.

After the last fix, about 4,200 fresh seeds passed.

## Elections

Random timeouts of 11 to 17 ticks gave p50 235 ms and p99 855 ms with three managers (515 ms with five), over
500 simulated runs with aligned ticks; we attribute the tail to split votes. Distinct timeouts by rank, two ticks apart,
gave 195 ms (215 ms) in every run. Retries stay random.

## Wrong guesses about liveness

- "A leader with a stalled disk notices at its next write." An idle one writes nothing, while its planning job
  waits behind the same disk, so it never repaired a partition. A late job now causes a write.
- "A server that sends heartbeats works." Behind a one-way split it cannot take over or be appointed, and it
  blocked recovery. A map revision that does not advance now counts as unfit.
- "The request was checked, so the command is valid." A drain that raced with a replacement made a dead store
  active. State transitions are checked when they are applied.

The cluster simulator found all three.

## A survivor that no server lists

Following `docs/operations/procedures.md` in order on real processes, a manager was replaced at a new address and then three of five were
destroyed. `admin recover --managers` timed out. Only the survivor with the most recent log rebuilds the group, but servers send to
the addresses that they were started with, and managers forwarded only to a leader.

| Option | Outcome |
|---|---|
| Document that a server must first restart with the new list | Rejected. Without managers, a restarted server stops its partitions |
| Forward every server frame to unlisted managers while there is no leader | Rejected. It fails once the forwarder has the new list and the servers do not |
| Forward this request to the manager with the most recent log | Chosen. `operator_rebuilds_the_group_from_a_survivor_that_servers_do_not_list` fails without it |

## Damaged logs as witnesses

A review found that a hello did not say whether its log is known to be damaged. With five managers, two damaged logs and a silent third
holder of an entry, each damaged manager counted the other and the two lagging ones, and the entry was lost.
`damaged_logs_are_no_witnesses_for_each_other` reproduced it. A damaged manager now answers like an empty one. Three more changes followed
from writing the test:

- With three managers, ignoring the other damaged log left one lagging witness, which sufficed. A damaged manager now waits for the
  operator if it and the other lost voters are a majority (`damaged_majority_elects_nobody`).
- The flag was cleared by the comparison, while the log was still short. It is now cleared when the log has caught up.
- The cleared flag became durable only with the next checkpoint. That was harmless while nobody else read it. It is now a log record.

## A repair that was not durable yet

A manager with a damaged log counted as voting once it had caught up, a few milliseconds before the record that clears the damage was synced. Seed 300085100 emptied a second manager
and cut the first one's power in that window, which left one witness of three and needed `admin recover --managers`. An operator who waits for `follower` could have done the same. A manager now
reports that state only when the record is durable.
