# Membership, restart and reconciliation

**Problem.** The initial design had separate rules for restarted backups, restarted primaries, empty disks, old
disks, learners and rejected proposals. Each separate code path is a place for one of the published
failures of this protocol family.

## A restarted server is a new member

Option 1: keep the member, mark it unverified, and add a verification exchange. Option 2: name members by
(store, incarnation), treat the old incarnation as dead, and let the new one return as a learner. We chose
2. Verification is then the ordinary admission, and no acknowledgement or lease of the old run can count.
The cost is that a restart always needs a manager.

An incarnation counter on disk repeats after a rollback, so the manager assigns it, by compare-and-swap on
the previous value. A delayed registration of a dead process therefore cannot supersede a live one.

## Reconciliation is one empty entry

The paper sends a truncation order. We let the new primary append an empty entry and wait for it to commit.
It conflicts with whatever a member holds beyond the primary's log, so "truncate only at a proven
divergence" is the only truncation rule. It also makes "highest (epoch, version)" a correct way to compare
logs: without an entry of the new epoch, a log with a higher stale epoch could win over committed entries.

Entries and messages carry the epoch at which the primary was appointed, not the current epoch. With the
current epoch, a backup that learned of an eviction before its primary would refuse writes.

## A rejection increments the epoch

A rejection message is not final: a duplicate of the proposal can arrive later, when the reason has gone.
The manager therefore rejects by incrementing the epoch. The proposer waits for one thing only, a higher
epoch in its map.

## The epoch replaces attempt numbers for log catch-up

A learner drops its replica only after it sees an epoch at which it is not a target, and changes of targets
increment the epoch. An acknowledgement that names the epoch of the proposal therefore proves that the data
still exists if the proposal succeeds. Snapshots do have attempt numbers.

## Followers obey only their own map

First idea: accept a higher primary epoch from any prepare, to save a round trip when the prepare overtakes
the map. It was dropped, because a follower would then append before it knows of a recovery with data loss.
The follower instead reports its position when its map arrives, which costs one round trip in that race.

## Leases

Beacons are symmetric and unanswered: each frame echoes the last send time received. That is two frames
per pair and interval instead of four, and the lease starts up to one interval earlier.

Found while reasoning: acknowledgements queued before a backup starts a new lease generation would be sent
under the new generation in the same turn, and would confirm a partition that the backup is taking over.
`start_generation` drops the queue.

A primary that sends but cannot receive, or that reaches its backups but no manager, would block its
partitions for ever, because its beacons keep the backups waiting. Simply not echoing such a peer deadlocks
after a split heals, since each side waits for the other's echo. Frames therefore have a separate
`is_granting` flag.

All accusations use a run clock that stops while the process is frozen.
