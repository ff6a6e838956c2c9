# A switchover or attachment ends before the managers know of it

- **Found by** the author (a model) of [the map's list of inactive partitions](0.4.0-A4-recovered-standby-serves-clients.md), which a primary updates asynchronously. If it fails first, or its managers are down, a
  forced recovery from an earlier replica makes the partition active beside the other cluster. Its acknowledged writes are later abandoned.
- **Fix:** each transfer reply says whether the primary's map contradicts its record. While it does, the standby does not become `Drained`, and an attachment does not continue. A seal waits too, because a
  late report of the previous activation could otherwise undo an entry that seems to record it. Nothing waits [while the managers are down](0.5.0-switchover-needs-the-managers.md).
- **Rejected:** a report before the seal commits, which would hide its latency. If a failover discards that seal, the next primary of a partition with an earlier forced recovery deactivates it.
- **Tests:** the oracle of `standby-swarm` requires the entry before each activation, and failed for 6 of 12 seeds without the fix. The planted bug is `standby_is_drained_before_the_seal_is_in_the_map`.
  `attachment_ends_only_once_the_managers_know_that_the_standby_is_inactive`, `switchover_starts_only_once_the_managers_know_that_the_source_is_active` and `switchover_that_cannot_end_is_cancelled` test the agent.
- **Cost:** a partition's pause gains a heartbeat, a commit of the managers and up to one round trip of the agent. On loopback and a busy machine, the median of 18 switchovers rose from 64 to 94 ms (measured, three alternating runs).
  The pause at a round trip of 80 ms was not measured again.
- **Promotions** at first did not wait, because the former cluster's managers may be what has failed. The exemption for lost managers removed that reason, so `standby promote` now reports the stop of the former side only once
  its managers know of it. The activation itself does not wait. `supersession_ends_only_once_the_managers_know_of_it` failed without that.
- **Open:** an agent of 0.4.0 does not wait, and there is no list before feature version 2. Nothing can record a change while the managers are down: `known_issue_forced_recovery_activates_a_partition_that_has_stopped_without_managers`.
  In the other direction, the entry of a partition that is promoted without managers is outdated, and a forced recovery before their return deactivates it. Its data stays, and `standby promote` activates it again. A generation
  in each entry would tell a later activation from an earlier one, but it multiplies the size of the list, and was not built:
  `known_issue_forced_recovery_stops_a_partition_that_was_promoted_without_managers`.
