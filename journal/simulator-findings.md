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
| `former_manager_leader_transfers_leadership` | A leader that servers cannot reach has just been deposed. 1 of 30,000 seeds | It still requests a transfer, which Raft forwards in a message that the codec rejects with a panic. The request now needs the leader role |
| `repaired_replica_still_reported_damaged` | A store with a damaged log is readmitted, then restarts while the other members lose their disks. Probably also a second seed of the 30,000 | The damage flag belongs to the store and outlives the repair of one replica, so recovery refuses the only intact log. See "Damage belongs to an incarnation" |
| `separated_members_get_no_third_target` | Two members reach the manager but not each other, and the third target is unavailable. 1 of 560 seeds, once that outage existed | The planner saw two working targets, and the members took the role from each other every 230 ms, which would also abort any longer copy. The manager now detects a stalled partition, adds a target and spaces the failovers. The first version used `is_serving` alone, and missed a primary that holds its lease from a backup with a stalled disk |
| The same plan, and the script `learner_whose_disk_stalls_during_an_urgent_copy_is_replaced` | A learner's disk stalls during its snapshot. 3 of 3,000 seeds after the previous fix | A learner logs nothing during a copy, so it never became unfit and the copy waited forever. An overdue engine write now logs a probe record |
| `separated_members_copy_to_stalled_learner` | As above, with all three faults. 1 of 3,000 seeds | Each new primary started a copy, and any copy counted as an explanation of the outage. Only one that advances does now. A copy that crawls over a link with 69% loss still counts, and exceeded the deadline in 1 of those 3,000 seeds; that is not fixed |
| `offloaded_request_outlives_demotion` | A request waits in a job on a slow disk while its primary is demoted and applies its successor's entries. 1 of 3,000 seeds | The job mixed the old cache with the new engine state, and its key count underflowed: a panic, although the result would have been discarded. The job now ends at the first read after a demotion. Reading this code also showed that a key scan could outlive a demotion and a second promotion; it is now repeated |
| `lost_heartbeats_keep_deaf_primary` | The primary receives nothing, and the manager leader loses 40% of its frames. 1 of 20,000 seeds | Backups stop granting leases after three grace periods in which they reach a manager, and one lost heartbeat restarted that period. They now tolerate three, and send heartbeats faster meanwhile |
| `cluster_id_announced_before_sync` | A sole manager answers `admin init`, and the sync of the new cluster fails. 1 of 9,000 seeds | The reply carried the cluster id, so a server joined a cluster that no manager had, and `admin init` was refused from then on. Only a leader's frames carry the id now |
| `open/lossy_primary_keeps_its_role` | The primary loses 52% of its frames for good. 1 of 50,000 seeds | **Reduced, not fixed.** The plan failed with 14% of its latency seeds. Resending a rejected entry without a second probe gave 9%. A saturated server also probed four times less often; without that, 0.25%. No silence lasts for a grace period, so the backups never take over, and the primary evicts and readmits them in turn. A primary that is often without its lease should count as unfit and hand over; that is untried |
| `activation_revives_removed_store` | `activate` is decided for a removed store just before an empty disk registers at its address. 1 of 6,000 seeds | Two stores were current at one address, and recovery waited for the one that was gone. A removed store now stays removed while its address is taken |
| Script `primary_appointed_with_data_loss_is_an_intact_member_after_a_restart` | The primary that an operator appointed restarts before its next checkpoint. Found by reading; 3,000 seeds did not reach it | It had adopted the recovery epoch only in memory, so it reported its log as part of the abandoned history. The adoption is now a log record |
| Script `native_writes_succeed_while_partition_time_is_an_hour_ahead` | All wall clocks jump an hour ahead and return | Partition time never decreases, so every envelope was expired on arrival. The client now dates envelopes from the time in the refusal |

The first, second and fifth rows share a pattern: a failure detector that watches only the work that the failure itself prevents. They were
found by the phase that leaves one machine broken and still demands service. Healing everything first hides all three.

## Damage belongs to an incarnation

The obvious fix was a flag per replica, cleared when the learner has caught up. It has two holes. A replica that existed
only in the lost part of the log has no record to flag. And the learner cannot tell when it has caught up: the primary
may still advance its commit point on an acknowledgement of the previous incarnation, after the message that the learner
took as proof. Clearing the flag at the admission is too late, because the restart in the plan comes 17 ms after it.

The store now records the first incarnation that registered after the damage, and acknowledges nothing until that is
durable. A member is damaged if the configuration names an earlier incarnation. The admission itself thus clears the
mark, atomically and for one partition.

## Malformed input

Edits of real frames found no panic in the manager. Reading the server found assertions that a peer could trip: an
acknowledgement beyond the log, an entry from a future epoch, and a map delta that skips a partition or names an unknown
store. `validation.rs` and `is_delta_valid` now refuse these. Edits of log records with corrected checksums found two
panics within a second: a commit point beyond the entry that carries it, in the server's log and in the manager's.
libFuzzer added three that the seeded test had missed, all in a manager's image: no voter, and the id 0 in two fields.

Frames between nodes had no checksum, so without TLS one flipped bit that TCP missed would have been logged by a backup.
They now carry a CRC-32C. Its cost was not measured.

## Bugs in the simulator

- **Bit flips hit the padding.** A batch is padded to 4 KiB, so only 16 of 1,237 injected flips made a server report
  damage. They now start within the used bytes: 637 of 2,396.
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

## A slow link set the wall time back

Seed 13059 returned a key 263 ms after its deadline, while earlier reads were already waiting to report it as expired.
A peer's clock was sampled from any frame younger than the lease, as if the frame had no delay. With 310 ms of inbound
delay, both peers seemed 310 ms behind and outvoted the primary. A sample is now an interval, bounded by the age of the
echo, and a peer confirms the local clock if that lies within it (`slow_link_sets_wall_time_back.json`).

## The first 100,000 seeds

Seeds 5,000,000 to 5,099,999 had eight failures, none of them a wrong answer or a lost write.

| Seed | Cause | Outcome |
|---|---|---|
| 5083793 | The delayed registration of a wiped store replaced its successor, which had registered but not yet sent a heartbeat | Fixed: a registration counts as activity (`delayed_registration_replaces_a_new_store`) |
| 5036312 | A learner's disk stalled during a checkpoint. It logged nothing, so it counted as fit, and no other target was added | Fixed: an overdue checkpoint causes a log write (`stalled_learner_with_an_idle_log`) |
| 5091544 | The simulated stream delivered bytes that a client wrote after a reset, behind the gap. The server rightly refused them | Simulator fixed: TCP delivers nothing after a gap (`bytes_delivered_after_a_reset`) |
| 5028819, 5099104, 5074231, 5088299, 5035814 | A primary or a manager leader that loses 45 to 81% of its frames, or a disk at 303 ms per operation, keeps its role | Open; see `docs/design/testing.md`. Counting lost frames would recognize only the first. A detector based on late answers would cover real congestion too, but could mark a whole congested fleet as unfit, so it needs a fleet run |

After those fixes, seeds 7,000,000 to 7,099,999 had one failure: in 7061558 a primary whose disk takes 362 ms per operation
misses the deadline. It was shrunk but not diagnosed further.

[gray-failures.md](gray-failures.md) continues with the fixes of the open failures, whose plans are now regression plans.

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
  limit applies only to writes. It was then caught after 4,919 seeds, by far the most of any planted bug, because the
  history check sees it only if the successor has changed the very key that is read. An oracle now flags any read by a
  primary whose successor has been appointed.

## Two early expiries

Seeds 12,000,000 to 12,099,999 had two wrong answers and no other failure. [wall-clock.md](wall-clock.md) has the redesign that followed.

- **12045460** needs two faults: one server's wall clock is an hour behind, and another server restarts. From the plan and the
  code, the primary has two clocks to compare and no earlier trusted time, and `update_trusted_offset` takes the earlier one. That is
  safe for deciding that a deadline has passed, but not for setting one: the `RKV.ONCE` record was due 50 minutes ago once the time
  was corrected, and the retry ran again. The retention now adds the distance to the later clock. The plan failed 15 of 121
  latency seeds before, and none of 2,000 after. TTLs cannot be lengthened in that way; letting the manager's clock break the tie
  would cover them, and is untried.
- **12043425** has clock rates of 0.9 and 1.1 and no wall-clock fault. A key with a TTL of 683 ms was gone after about 425 ms. The
  suspect is the trusted time, which is extrapolated on the monotonic clock between samples.

## A recovery that lost more than it had to

An end-to-end test failed once with 54 of 200 keys. `admin recover --accept-data-loss` ran 0.3 s after the only server with data had
started. That server reports its logs only after the longest lease of its previous run, which had grown from 0.2 to 0.75 s, so the
manager appointed empty stores. The swarm cannot see this, since it accepts any loss in that phase. The command now refuses to run,
also as a preview, until the leader has known every running server for 2 s.

A review by a model that had not written that rule found four cases in which it still appointed an empty store:

- The server's wait runs on a clock that stops in a freeze, and the leader's 2 s did not. A script reproduces this one: version 0 was
  chosen although a running server had a log. A log that is not yet synced is withheld for an unbounded time too.
- A server that has not yet received the map that evicts it takes itself for a member, and reports no position.
- A server that sends heartbeats but has not registered did not count as up.
- An unfit server, such as one with a full disk, was skipped although it had reported the latest log.

A heartbeat now names the map revision for which its positions are complete, and the command requires that of every running
process. The time threshold is gone. A server that is still replaying its log sends nothing, and cannot be told from a stopped one.

## Three checks that had become weaker

An audit named three changes that had made the swarm less strict.

| Change | Cause | Now |
|---|---|---|
| With a 64-byte socket buffer, the final reads ran in batches of 64 with 10 s each | A connection carries one buffer per round trip: 8 KB/s at the highest latency, for up to several hundred KB of replies. No product could pass. But the batches applied to a quarter of all seeds, and 15,000 seeds passed without them | One batch and one deadline of 10 s. The buffer grows to what the replies need in 5 s, if it is smaller (`final_reads_exceed_a_tiny_socket_buffer`) |
| The operator removed a quarantined server at any moment of the convergence check | In the plan, the two members restart after the availability check, and one finds a damaged table. The design forbids a recovery from one log unless the other store is gone. Without the step, 193 of 200 latency seeds never converge | The step comes once, after the 120 s have passed unaided, so it can hide nothing that would have ended or changed by itself. Runs that were in this state earlier used to skip convergence and the final reads, and now get both: at least 13 of 5,000 seeds |
| Table damage took a quarter of the failed syncs and reads | It was added as a variant of their class | They have their class to themselves again. Damage is added to a burst instead of replacing a fault |

The stricter checks found no product bug. They found that the simulated operator sent requests through quarantined servers. The
second row also showed that a graceful restart can outlast the availability check, so that check is now repeated after it.

## The last verified member receives nothing

Both backups restart while the primary is cut off from them, and then the primary stops receiving altogether. Its heartbeats arrive
and its map is current, so the manager saw a working member and never started a recovery. An outdated map had been its only evidence
of a receive failure. A server that is blocked and has had no answer from a manager for five heartbeats now reports itself as unfit.
`last_verified_member_receives_nothing` failed 13 of 40 latency seeds before, and none of 60 after.

## An optimization that removed coverage

To build log pages off the main thread, 19e5083 gave the simulator its own copy of "write, then sync". Every trace hash was unchanged,
and CI only checked that the planted bugs compile. The next full run missed `acknowledgement_before_sync` and `failed_sync_is_retried`
in 20,000 seeds each, because the product's job no longer ran. That job runs again, and the device only reuses the prepared pages. CI now
requires every planted bug to be caught, which adds under a minute.

## Watches, scans, large values and larger clusters

The swarm already logged fragments in 880 of 1,500 seeds, through its low work limit, so they only got two planted bugs. The other
gaps got new load. Watches, large values and larger clusters revealed no bug. Scans revealed two, and the changed seeds a third.

| Bug | Found | Fix | Test |
|---|---|---|---|
| A key scan judged expiry by the primary's clock. It missed a key whose TTL a pending write had removed in time | 1 of 6,000 seeds | A page that omits a key whose deadline is after the committed time is discarded. The step logs the time, and runs again | `key_scan_omits_a_key_only_once_its_expiry_has_committed` |
| A key scan took the committed time from the cache, which has time 0 while a new primary builds it. With a slow clock, expired keys came back | 5 of about 150,000 seeds | The job reads the time from the last committed payload, or from the engine | `key_scan_of_a_new_primary_with_a_slow_clock_revives_no_key` |
| A Raft snapshot with the index 2^64 - 1 made a manager panic | The edited frames of `malformed_input`, which come from swarm seeds | The decoder refuses it | `manager_survives_edited_frames` |

Rejected for the first bug: scanning the pending payloads too misses a write that still runs in a job, and a failover to a slower clock.
Using only the committed time lists expired keys of an idle partition until the sweep finds them. The chosen rule is that of every other read.
Its cost is that such a scan waits while the partition cannot write. The checker first allowed a scan to omit a key that later came back; it
no longer does, and `key_scan_trusts_uncommitted_time` is caught after 85 seeds.

Two mistakes in the new load:

- The stock client expected one reply too many, so no watched transaction completed, and 1,500 seeds passed. The probe
  `sim_watched_transaction_committed` showed it, and is now required.
- With pauses of 125 ms on average, `watch_misses_deletion_on_other_primary` escaped 3,000 seeds. An idle client costs nothing, so there are
  now up to eight, and half of the watches stay open for seconds. It was then caught after 6, 27, 300, 446, 711 and over 1,000 seeds.

The prepared pages of log writes are gone. `--scenario fleet --duration 2`, alternating on a busy machine, took 59, 34 and 29 s
with them and 62, 33 and 61 s without, with equal trace hashes. The noise is far above the 4% of the main thread that they once saved.

## Two registrations at one address

A held link delivered the registration of a new store, and 2 ms later that of the dead store at the same address. The leader checked
the second against a state that lacked the first, so the dead store replaced the running one, whose server exited. Concurrent drains
had the same defect. The leader now allows one uncommitted registration per address, not per store
(`concurrent_registrations_at_one_address`).

## Four failures in 300,000 seeds

They came from the seeds from 90,000,000 and 91,000,000 at a7310ea. The [search below the deadline](gray-failures.md#searching-below-the-deadline)
had shown none of them, so it finds slow recoveries, but not the states that never end. Each plan also failed at 17e9be2.

| Plan | Cause | Fix |
|---|---|---|
| `manager_applies_its_own_removal` (1 of 100 latency seeds) | A manager that lost its disk during `admin init` was added and removed again. It rejoins when a manager with a *higher* applied index omits it, but a forming cluster logs nothing more. The removal is inferred from the fix; the timeline does not show it | An equal index counts too |
| `silent_peer_excuses_a_slow_disk` (40 of 100) | A peer had a slow disk just before it was cut off. Its last report kept the primary's disk, at 217 ms, from being an outlier | Only peers that have answered within 2 s count |
| `slow_reader_is_refused_after_waiting_for_output` (19 of 100) | A read that had waited for a slow client was past its hold timeout, so its next wait ended in a refusal. 1,995 refusals used up the link | The timeout of loads restarts after a wait for output. Restarting every timeout was wrong: an audit found that a pipeline to five unavailable partitions was then refused after 4, 8, 12, 16 and 20 s |
| `disk_delay_outlasts_its_fault` (1 of 100) | The simulator applied its tenfold outliers to an injected disk delay of 1,260 ms, so one job was still running 10 s after the fault had ended | Simulator: at the end of the fault, a job keeps at most 1.5 times the delay |

Three runs of 100,000 seeds then passed, one on each of the following builds. A fourth found `managers_elect_nobody_after_a_promotion`, which is open.
The leader loses its disk 5 ms after it has promoted a learner, and both survivors finish their verification but elect nobody. The suspect
is that they disagree about the promotion. The plan also fails at 309dc2f, before the changes to the leadership transfer and to `handle_hello`.

## Seeds to catch each planted bug at c38a4ce

All 58 were caught in 115 s without the build, measured with `--jobs 8` on a shared 32-core machine.

| Planted bug | Seeds to catch it, from seed 1 | Violation |
|---|---|---|
| `acknowledgement_before_sync` | 1 | durability |
| `segment_name_not_synced` | 1 | durability |
| `failed_sync_is_retried` | 21 | durability |
| `commit_ignores_local_sync` | 1 | durability |
| `backup_acknowledges_unsynced_entries` | 1 | durability |
| `stale_sync_after_truncation` | 48 | durability |
| `logs_matched_on_version_only` | 1 | durability |
| `backup_commits_unmatched_tail` | 1 | order |
| `restart_truncates_to_commit_point` | 2 | durability |
| `discarded_write_reported_as_committed` | 1 | history |
| `pending_write_reported_as_discarded` | 11 | history |
| `local_wall_clock_is_trusted` | 23 | history |
| `recovery_trusts_one_log` | 170 | durability |
| `empty_disk_counts_as_a_log` | 159 | durability |
| `recovery_prefers_former_primary` | 27 | durability |
| `proposal_epoch_not_compared` | 53 | durability |
| `restarted_manager_votes_at_once` | 885 | configuration |
| `retry_is_applied_again` | 3 | history |
| `pipelined_read_overtakes_write` | 3 | history |
| `watch_misses_deletion_on_other_primary` | 12 | history |
| `watch_misses_evicted_deletion` | 5 | history |
| `watch_misses_expired_key` | 12 | history |
| `key_scan_repeats_unapplied_keys` | 3 | history |
| `collection_scan_skips_member` | 2 | history |
| `abandoned_fragments_are_kept` | 2333 | order |
| `checkpoint_ends_between_fragments` | 1 | unexpected_stop |
| `planner_ignores_hosts` | 53 | configuration |
| `page_of_large_values_counts_as_complete` | 134 | history |
| `key_scan_trusts_uncommitted_time` | 2674 | history |
| `server_scan_skips_rest_of_partition` | 3 | history |
| `recovery_ranks_logs_by_version` | 163 | durability |
| `overtaken_retry_is_applied` | 10 | history |
| `expired_retry_is_applied` | 500 | history |
| `replay_outlives_promotion` | 322 | history |
| `watch_covers_one_key` | 3 | history |
| `no_lease_check_on_reads` | 5 | dual_primary |
| `arrival_time_precedes_the_request` | 35 | dual_primary |
| `failed_condition_needs_no_lease` | 42 | dual_primary |
| `lease_counted_from_receipt` | 33 | dual_primary |
| `lease_from_any_backup` | 18 | dual_primary |
| `fence_does_not_wait` | 9 | dual_primary |
| `fence_does_not_revoke_lease` | 11 | dual_primary |
| `fence_ignores_drift` | 35 | dual_primary |
| `any_frame_ends_the_fence` | 9 | dual_primary |
| `only_successor_keeps_fence` | 35 | dual_primary |
| `learner_admitted_during_fence` | 33 | dual_primary |
| `no_union_rule_for_admission` | 6 | durability |
| `commit_before_eviction_is_confirmed` | 1 | durability |
| `learner_admitted_at_stale_commit_point` | 37 | durability |
| `log_replica_serves` | 89 | history |
| `log_replica_supplies_snapshot` | 12 | state |
| `snapshot_drops_later_entries` | 6 | durability |
| `restart_forgets_missing_snapshot` | 6 | state |
| `replay_of_attachment_drops_later_entries` | 3 | durability |
| `new_fence_replaces_earlier_ones` | 273 | dual_primary |
| `log_replica_grants_no_lease` | 94 | dual_primary |
| `start_of_log_replica_is_not_logged` | 3 | durability |
| `snapshot_skips_segment` | 3 | state |

## A step of the wall clock that equals a stop

Seed 2562 reported two primaries. A suspended primary's wall clock was set back by 200 ms, and 198 ms into its suspension the oracle asked whether it would answer
a read. At that instant the two faults cancel, which no server can tell from a stop of both clocks, and that is outside the assumptions. The machine stayed
suspended for another second, and then dropped its leases. The oracle now reads a stopped machine's clocks at the time of its resumption.

## A second recovery used the data that the first had abandoned

In seed 300021313, a store whose history a recovery with data loss had abandoned became a log replica. All other copies were then lost, and a second such recovery
used its outdated data, as documented. The oracle had counted the store as part of the new history since its log started, and compared it with the wrong
reference. It now remembers the history of a log replica's engine.

## 100,000 seeds with reads at backups

Seeds 300,000,000 to 300,099,999 at 4691321 had three failures: the oracle's error above, a [repair that was not durable yet](manager-old-disks.md), and one [missed deadline](failure-detection.md), which is open.

## A planted bug that the product no longer reached

`abandoned_fragments_are_kept` made a first fragment continue an incomplete sequence. That needs two sequences with no entry between them. The swarm reached this after
2,333 seeds, probably through the discarded executions of `bug-N-clients-1`; after that fix it missed the bug in 20,000. The planted bug now also keeps the fragments across
other entries, which is the same rule. `first_fragment_or_any_whole_entry_abandons_an_incomplete_sequence` checks each half directly, because older logs can hold the first case.

## The operator removed a running server

timeout-swarm seed 2685 ended with `UnexpectedStop`. After a rebuild of the managers, the preview of a recovery named a server as silent 0.3 ms before it registered. The simulated operator removed it, and the server stopped, as a removed one
must. The refusal tells a real operator to start such a server or to remove it if its disk is lost. The simulated one now waits for a server that runs and is reachable, so one that never reports fails the run at the recovery's deadline.
