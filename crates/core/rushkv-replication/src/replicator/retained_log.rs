//! The access of the change feed and of the archive to the committed entries of a primary.

use rushkv_types::retention::{LogCursor, LogGap, LogRetention, RetentionPolicy};
use rushkv_types::storage::{SpaceLevel, is_continuation_payload};
use rushkv_types::{Duration, EntryId, PartitionId};

use super::Replicator;
use crate::Arrival;
use crate::clock::RunTime;
use crate::protocol::state::ReplicaState;
use crate::storage::retained_log::{RetainedLog, RetentionUpdate, TRIM_DIVISOR};

/// All retained logs together take at most this fraction of the capacity of the disk.
const CAPACITY_DIVISOR: u64 = 4;
/// A disk that is low on space keeps this fraction of that, and of [`LogRetention::max_bytes`].
const LOW_SPACE_DIVISOR: u64 = 8;
/// A full disk keeps the entries of this many intervals of the archive, which may not have been uploaded yet.
const FULL_DISK_INTERVAL_COUNT: u64 = 6;

/// Returns the highest limit at which logs of the sizes `log_bytes` take at most `budget_bytes`, so that only the largest are trimmed.
fn compute_log_limit(mut log_bytes: Vec<u64>, mut budget_bytes: u64) -> u64 {
    log_bytes.sort_unstable();
    for (remaining_count, byte_count) in (1..=log_bytes.len() as u64).rev().zip(log_bytes) {
        if byte_count > budget_bytes / remaining_count {
            return budget_bytes / remaining_count;
        }
        budget_bytes -= byte_count;
    }
    u64::MAX
}

/// When the retained logs of idle replicas were last trimmed, and to which bounds. Then the first checkpoint with a policy.
#[derive(Default)]
pub(super) struct TrimSchedule(Option<(RunTime, Option<LogRetention>)>, Option<RunTime>);

/// The state of a cursor in the log of a primary.
pub enum LogProgress {
    /// No write after it has committed here.
    UpToDate,
    /// The entries after it are in memory, and have this many bytes.
    Recent(u64),
    /// [`Replicator::open_retained_log`] must read the entries after it from the engine.
    Stored,
    /// It is from a later primary, or from another history if this primary is confirmed afterwards.
    Ahead,
    /// It is from another history, or does not end a write.
    Diverged,
}

impl Replicator {
    /// Returns the policy of the latest map that this store knows, unless the cluster has never had one.
    pub fn get_retention_policy(&self) -> Option<RetentionPolicy> {
        RetentionPolicy::read_from(self.context.log.map.select_latest(&self.context.map))
    }

    fn get_space_divisor(&self) -> u64 {
        if self.context.checkpoint.disk_space.level == SpaceLevel::Ample { 1 } else { LOW_SPACE_DIVISOR }
    }

    /// Returns the bounds of each log under `policy`, at the current level of disk space.
    fn compute_bounds(&self, policy: RetentionPolicy) -> Option<LogRetention> {
        let LogRetention { duration_ms, max_bytes } = policy.log?;
        let duration_ms = match self.context.checkpoint.disk_space.level {
            SpaceLevel::Full => {
                duration_ms.min(policy.archive?.interval_ms.saturating_mul(FULL_DISK_INTERVAL_COUNT))
            }
            _ => duration_ms,
        };
        Some(LogRetention { duration_ms, max_bytes: max_bytes / self.get_space_divisor() })
    }

    /// Returns the bounds of the next checkpoint, and includes the replicas in it whose logs exceed them.
    pub(super) fn capture_retention(&mut self) -> Option<RetentionUpdate> {
        let mut bounds = self.compute_bounds(self.get_retention_policy()?);
        if let Some((LogRetention { max_bytes, .. }, capacity_bytes)) =
            bounds.as_mut().zip(self.context.checkpoint.disk_space.capacity_bytes)
        {
            let states =
                self.replicas.iter().map(|replica| &replica.state).filter(|state| state.log_start.is_none());
            let log_bytes = states.map(|state| {
                let [applied_bytes, committed_bytes] = [state.applied_version, state.commit_version]
                    .map(|version| state.log.get_bytes_through(version));
                (state.retained_bytes + committed_bytes - applied_bytes).min(*max_bytes)
            });
            let budget_bytes = capacity_bytes / CAPACITY_DIVISOR / self.get_space_divisor();
            *max_bytes = compute_log_limit(log_bytes.collect(), budget_bytes).min(*max_bytes);
            self.replicas
                .visit_all(|replica| replica.state.is_dirty |= replica.state.retained_bytes > *max_bytes);
        }
        let now = self.is_registered().then(|| self.get_wall_time(self.context.clock.now));
        // Nobody could read the logs while the cluster was down, so they last for a whole retention after a restart.
        let run_time = self.context.get_run_time();
        let uptime = run_time - *self.trim_schedule.1.get_or_insert(run_time);
        let is_age_limited = self.context.checkpoint.disk_space.level == SpaceLevel::Full
            || bounds.is_some_and(|bounds| uptime >= Duration::from_millis(bounds.duration_ms));
        Some(RetentionUpdate { bounds, now, is_age_limited })
    }

    /// Returns the size that each log retains even if all others grow, and the disk becomes almost full.
    pub fn compute_guaranteed_log_bytes(&self) -> u64 {
        let max_bytes =
            self.get_retention_policy().and_then(|policy| policy.log).unwrap_or_default().max_bytes;
        let capacity_bytes = self.context.checkpoint.disk_space.capacity_bytes.unwrap_or(u64::MAX);
        max_bytes.min(capacity_bytes / CAPACITY_DIVISOR / self.replicas.get_count().max(1) as u64)
            / LOW_SPACE_DIVISOR
    }

    /// Returns a counter of the bytes that a promoted partition has logged.
    pub fn count_logged_bytes(&self, partition: PartitionId) -> u64 {
        self.get_promoted_state(partition).log.get_total_bytes()
    }

    /// Includes the idle replicas in a checkpoint if the bounds have changed, or if a part of their logs may have expired.
    pub(super) fn trim_retained_logs(&mut self) {
        let Some(policy) = self.get_retention_policy() else { return };
        let (bounds, now) = (self.compute_bounds(policy), self.context.get_run_time());
        let interval = bounds.map(|bounds| Duration::from_millis(bounds.duration_ms / TRIM_DIVISOR));
        let is_due = |(trimmed_at, old_bounds): (RunTime, _)| {
            old_bounds != bounds || interval.is_some_and(|interval| now - trimmed_at >= interval)
        };
        if self.trim_schedule.0.is_none_or(is_due) {
            self.trim_schedule.0 = Some((now, bounds));
            self.replicas.visit_all(|replica| replica.state.is_dirty = true);
            self.context.checkpoint.is_requested = true;
        }
    }

    /// Returns whether no other primary had committed anything at `arrival`. If not, a later call may.
    pub fn confirm_primary(&mut self, partition: PartitionId, arrival: Arrival) -> bool {
        let primary = self.replicas.find_primary(partition);
        primary
            .is_some_and(|(primary, state)| primary.require_confirmation(state, &mut self.context, arrival))
    }

    fn get_promoted_state(&self, partition: PartitionId) -> &ReplicaState {
        &self.replicas.get(partition).expect("a promoted partition has a replica").state
    }

    /// Returns the cursor after the last committed write of a promoted partition.
    pub fn get_commit_cursor(&self, partition: PartitionId) -> LogCursor {
        let state = self.get_promoted_state(partition);
        let entry =
            state.log.get_id(state.find_last_complete_version()).expect("the applied entry is in the log");
        LogCursor { recovery_epoch: state.recovery_epoch, entry, point: self.context.map.get_point() }
    }

    /// Returns the cursor after the entries that the engine holds of a promoted partition.
    pub fn get_applied_cursor(&self, partition: PartitionId) -> LogCursor {
        let state = self.get_promoted_state(partition);
        let entry = state.log.get_id(state.applied_version).expect("the applied entry is in the log");
        LogCursor { recovery_epoch: state.recovery_epoch, entry, point: self.context.map.get_point() }
    }

    /// Compares `cursor` with the log of a promoted partition.
    pub fn locate_cursor(&self, partition: PartitionId, cursor: LogCursor) -> LogProgress {
        let (state, map) = (self.get_promoted_state(partition), &self.context.map);
        let LogCursor { recovery_epoch, entry, point } = cursor;
        // The map of a primary follows every map in which a predecessor was the primary.
        if point.revision > map.revision {
            return LogProgress::Ahead;
        }
        // A salvage removes keys without an entry, so any recovery with data loss ends all cursors.
        if !map.contains_point(point) || recovery_epoch != state.recovery_epoch {
            return LogProgress::Diverged;
        }
        let is_inside_write = || {
            state
                .log
                .get_entry(entry.version + 1)
                .is_some_and(|(_, payload)| is_continuation_payload(payload))
        };
        match state.log.get_id(entry.version) {
            None if entry.version < state.log.get_base().version => LogProgress::Stored,
            Some(own_entry) if own_entry == entry && !is_inside_write() => {
                match state.find_last_complete_version() {
                    version if version <= entry.version => LogProgress::UpToDate,
                    version => LogProgress::Recent(
                        state.log.get_bytes_through(version) - state.log.get_bytes_through(entry.version),
                    ),
                }
            }
            _ => LogProgress::Diverged,
        }
    }

    /// Iterates over the entries of the committed writes after a cursor that is [`LogProgress::Recent`].
    pub fn iter_recent_entries(
        &self,
        partition: PartitionId,
        cursor: LogCursor,
    ) -> impl Iterator<Item = (EntryId, &[u8])> {
        let state = self.get_promoted_state(partition);
        (cursor.entry.version + 1).iter_through(state.find_last_complete_version()).map(|version| {
            let (epoch, payload) = state.log.get_entry(version).expect("the entry is in memory");
            (EntryId { epoch, version }, payload)
        })
    }

    /// Returns the committed writes of a promoted partition after `cursor`, or all that are retained. It returns `None`
    /// if `cursor` is [`LogProgress::Ahead`].
    pub fn open_retained_log(
        &self,
        partition: PartitionId,
        cursor: Option<LogCursor>,
    ) -> Option<Result<RetainedLog, LogGap>> {
        let state = self.get_promoted_state(partition);
        let base = match cursor.map(|cursor| (cursor.entry, self.locate_cursor(partition, cursor))) {
            Some((_, LogProgress::Ahead)) => return None,
            Some((_, LogProgress::Diverged)) => return Some(Err(LogGap::Diverged)),
            Some((entry, LogProgress::UpToDate | LogProgress::Recent(_))) => entry,
            Some((_, LogProgress::Stored)) => state.log.get_base(),
            // The base of the log in memory may be inside a write.
            None => self.get_applied_cursor(partition).entry,
        };
        Some(Ok(RetainedLog {
            replica: state.id,
            recovery_epoch: state.recovery_epoch,
            point: self.context.map.get_point(),
            start: cursor.map(|cursor| cursor.entry),
            base,
            recent_entries: state
                .log
                .get_range(base.version, state.find_last_complete_version().max(base.version)),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_trims_only_the_largest_logs() {
        assert_eq!(compute_log_limit(vec![10, 500, 20], 530), u64::MAX);
        assert_eq!(compute_log_limit(vec![10, 500, 20], 130), 100);
        assert_eq!(compute_log_limit(vec![10, 500, 200], 130), 60);
    }
}
