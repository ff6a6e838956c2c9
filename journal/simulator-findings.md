# What the simulator found

Each product bug has a plan in `crates/rushkv-sim/tests/regressions/`. The first runs of the whole system, 3,000 seeds,
had 13 failures. All of them broke liveness. A later run of 30,000 seeds had 9 failures, one of them a safety violation.

## Product bugs

| Plan | Events | Cause |
|---|---|---|
| `deaf_member_blocks_recovery`, `deaf_server_appointed_by_recovery` | A server sends but receives nothing. It is the only verified member, or recovery appoints it | The manager took heartbeats as proof that a server works. It now needs proof that the server hears it |
| `stalled_read_keeps_primary` | The primary's disk stalls while every write waits for a cache load. One fault | Only a late log write marked a disk as stalled, and no log write was ever issued. An overdue load now probes the disk |
| `wall_clock_jump_enters_partition_time` | One server's clock jumps an hour ahead, and that server restarts | The median of the peers' clocks counted its old and its new incarnation. Partition time jumped, and exactly-once writes were refused as expired |
| `drain_revives_replaced_store`, `activation_revives_replaced_store` | `drain` or `activate` is decided just before an empty disk replaces the store, and applied just after | The command overwrote the state `Replaced`, so recovery waited forever for a store that was gone |
| `stalled_manager_leader`, `stalled_manager_leader_after_restart` | The leader's disk stalls while it has nothing to log | It stepped down only after a late log write, but did not recover the partition either |
| `restarted_managers_elect_nobody` | All three managers restart, and one restarts again during their verification. 1 of 15,000 seeds | No election succeeded. The plan has passed since restarted managers answer pre-votes from an older term |
| `old_manager_disk_stays_unverified` | A manager returns with a disk from before another manager was replaced. 1 of 15,000 seeds | It never finished its verification. The plan has passed since verification uses the latest voter list |
| `transaction_continues_after_work_limit` | A transaction reaches the event loop's work limit. Found within 5 seeds of the change that added the limit | `ZADD NX` added a member that existed, which the history check reported as not linearizable |
| `offloaded_read_of_expired_key_never_ends` | A read that runs in a job meets an expired key. 3 of 32 seeds | The read becomes a write. Its result was discarded with the request for a version, so it was offloaded again, forever |
| `snapshot_after_failed_checkpoint` | A checkpoint's sync fails although the batch has reached the engine, and a snapshot was queued behind it. 1 of 30,000 seeds | **Safety.** The snapshot was labelled with the previous applied version, and the learner installed it. The `state` oracle found it at the installation. A failed store now opens no snapshot |
| `consecutive_wall_clock_jumps` | A server dies with its clock an hour ahead. 430 ms later another server's clock jumps | The dead server's sample counted for 1 s, so two wrong clocks outvoted the primary. A sample now ends when its peer is silent, which shortens the window but does not close it |
| `former_manager_leader_transfers_leadership` | A leader that servers cannot reach has just been deposed. 1 of 30,000 seeds | It still requests a transfer, which Raft forwards in a message that the codec rejects with a panic |
| `repaired_replica_still_reported_damaged` | A store with a damaged log is readmitted, then restarts while the other members lose their disks. Probably also a second seed of the 30,000 | The damage flag belongs to the store and outlives the repair of one replica, so recovery refuses the only intact log |

The first, second and fifth rows share a pattern: a failure detector that watches only the work that the failure itself prevents. They were
found by the phase that leaves one machine broken and still demands service. Healing everything first hides all three.

## Bugs in the simulator

- **Inconclusive histories.** 11 of the first 500 seeds ended without a verdict, with up to 91 uncertain writes on one
  hash key, and the 500 seeds took 57 s on 12 processes. Clients now stop writing to a hash key that has 8 unresolved
  writes. 3,000 seeds then took 12 s. With up to 48 unfinished reads per client, 2 of 30,000 seeds exceeded 5 million
  search steps again, so the limit is now 200 million.
- **Two clocks far ahead.** The policy tested the current offsets, so a jump of +1 h that cancelled a jump of -1 h let a
  second server jump. It now permits one jump at a time.
- **A drain before the placement.** A drain request overtook the request that ends it, and `admin init` rightly waited for
  the server. The simulated operator now repeats the activation during `admin init` too, and before the final
  availability check.
- **A status reply that never arrived.** Through a 64-byte socket buffer it took longer than the operator's 1 s timeout.

## What the planted bugs changed

The first run caught 25 of 30 through a safety check, most of them within 10 seeds.

- Four were "caught" only by missed deadlines, which may have come from the open liveness bugs above. The script now
  counts only safety violations in seeds that pass without the bug.
- Trusting one log in recovery, choosing the wrong log, and a restarted manager that votes at once need all members to
  fail together, one with an old disk. The generator now draws such group failures. They were then caught after 69, 15
  and 1,005 seeds.
- Reporting a position before the previous run's lease has ended was dropped from the list. Recovery waits 500 ms for an
  absent member, which exceeds every lease that the swarm draws, so the swarm cannot observe the change.
- Checking the lease with the clock reading from the start of the event is not a bug: the request had arrived before that
  reading. The planted bug now uses the reading of the previous turn. That also escaped 4,000 seeds, for two reasons in
  the simulator. A thawed node received its inputs in arrival order, so it always saw its demotion before a newer read;
  and clients reached their limit of unfinished requests before the failover. Requests may now overtake frames, and the
  limit applies only to writes. It is now caught after 4,919 seeds, by far the most of any planted bug, because only
  the history check can see it.
