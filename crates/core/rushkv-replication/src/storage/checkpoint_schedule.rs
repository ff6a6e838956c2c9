//! When a checkpoint is due, and how far the engine may fall behind the log.

mod incomplete_writes;

use std::collections::BTreeMap;

use self::incomplete_writes::IncompleteWrites;
use super::checkpoint::Checkpoint;
use super::superseded::SupersededUpdate;
use super::write_limit::{WriteLimit, WritePacer};
use crate::ReplicationSettings;
use crate::clock::RunTime;
use rushkv_log::{BatchNumber, LogPosition};
use rushkv_types::extension::Extensions;
use rushkv_types::storage::{DiskSpace, SpaceLevel, TOMBSTONE_BUDGET_BYTES, compute_tombstone_budget};
use rushkv_types::superseded::SupersededReplica;
use rushkv_types::{ClusterId, ClusterVersions, Duration, FeatureVersion, ReplicaId};

/// Writes wait while the unapplied entries have this many times [`ReplicationSettings::checkpoint_bytes`].
const MAX_UNAPPLIED_CHECKPOINTS: u64 = 3;
/// Writes have a rate limit while the memory left for entries is below this fraction of a checkpoint.
const LIMITED_MEMORY_DIVISOR: u64 = 8;
/// A checkpoint waits for incomplete writes above this fraction of its size, until other writes would have to wait for it.
const MAX_TAIL_DIVISOR: u64 = 4;
/// How long the space of a retired replica may stay in use, so that many retirements share one write.
const RETIREMENT_DELAY: Duration = Duration::from_secs(2);
/// The least time between two checkpoints for digests. Each checkpoint adds a table to the engine, and writes
/// wait for compaction when there are many.
const DIGEST_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) enum Stage {
    #[default]
    Idle,
    /// Waiting for a log batch to be synced and for a time.
    Waiting(Box<Checkpoint>, BatchNumber, RunTime),
    Writing,
}

/// Keeps the log within [`DiskSpace::max_log_bytes`]. The size of the entries does not, because a small write fills a whole sector.
#[derive(Default)]
pub(crate) struct LogSpace {
    /// [`rushkv_log::Log::get_appended_bytes`] at the last capture, and at that of the last stored checkpoint.
    pub captured_offset: u64,
    pub stored_offset: u64,
    needs_checkpoint: bool,
    write_limit: Option<WriteLimit>,
}

impl LogSpace {
    /// Demands a checkpoint at half of `max_bytes`, and limits the writes in the last quarter.
    #[inline]
    pub fn update_usage(&mut self, end_offset: u64, max_bytes: Option<u64>) {
        let max_bytes = max_bytes.unwrap_or(u64::MAX);
        let free_bytes = max_bytes.saturating_sub(end_offset - self.stored_offset);
        self.needs_checkpoint = end_offset - self.captured_offset >= max_bytes / 2;
        self.write_limit = (free_bytes < max_bytes / 4).then(|| WriteLimit::from_free_memory(free_bytes));
    }
}

#[derive(Default)]
pub(crate) struct CheckpointState {
    pub cluster: Option<ClusterId>,
    pub stored_cluster: Option<ClusterId>,
    pub versions: ClusterVersions,
    /// The prepared version in the stored record.
    pub stored_version: FeatureVersion,
    /// Stored with the store record, from feature version 1 on.
    pub extensions: Extensions,
    pub stored_extensions: Extensions,
    /// See [`StoreRecord::first_intact_incarnation`].
    pub first_intact_incarnation: u64,
    /// The stored record still marks the current incarnation as damaged, so it must not become a member.
    pub has_unbounded_damage: bool,
    /// The bytes logged since the last checkpoint was captured, without those of `incomplete_writes`.
    pub logged_bytes: u64,
    pub incomplete_writes: IncompleteWrites,
    /// The bytes that the checkpoint in progress covers.
    pub captured_bytes: u64,
    /// The part of the memory for entries that may not be used yet. See [`Self::release_memory`].
    pub withheld_bytes: u64,
    /// Applies [`Self::compute_write_limit`] to the local primaries.
    pub write_pacer: WritePacer,
    /// The clock of all write pacers. It advances only in a tick, which also wakes every partition that holds a write, so
    /// that none of them gets new capacity before the others.
    pub pacing_time: RunTime,
    /// The duration of the previous checkpoint, or half of the previous value if that is more.
    pub expected_duration: Duration,
    pub has_changes: bool,
    pub is_requested: bool,
    pub has_due_digest: bool,
    pub is_out_of_space: bool,
    pub disk_space: DiskSpace,
    pub log_space: LogSpace,
    /// The most free bytes at a checkpoint since the disk has become full.
    pub max_free_bytes: u64,
    /// A stored position before which the log has not been trimmed yet.
    pub stored_position: Option<LogPosition>,
    pub retired: Vec<ReplicaId>,
    /// The replicas that have been superseded since the last capture.
    pub superseded: Vec<SupersededUpdate>,
    /// The number of superseded replicas that no checkpoint has stored yet, without the unconfirmed ones.
    pub unstored_superseded_count: usize,
    pub stored_superseded: BTreeMap<ReplicaId, SupersededReplica>,
    pub captured_at: RunTime,
    /// The random percentage by which the limits of age and size are lowered for the next checkpoint. Without it,
    /// servers under equal load would occupy the cores and the disk of their host at the same moment.
    pub jitter_percent: u32,
    /// When the sizes of the replicas are estimated next, if a checkpoint has changed them.
    pub estimation_time: RunTime,
    pub has_changed_sizes: bool,
    pub stage: Stage,
}

impl CheckpointState {
    pub fn retire_replica(&mut self, replica: ReplicaId) {
        self.retired.push(replica);
    }

    #[inline]
    pub fn get_unapplied_bytes(&self) -> u64 {
        self.logged_bytes + self.captured_bytes
    }

    /// Counts a write of several entries that has ended. It may stop further writes, but never makes the server overfull.
    pub fn record_ended_write(&mut self, byte_count: u64, settings: &ReplicationSettings) {
        let max_bytes = settings.checkpoint_bytes * MAX_UNAPPLIED_CHECKPOINTS;
        self.logged_bytes += byte_count.min(max_bytes.saturating_sub(self.get_unapplied_bytes()));
    }

    /// Returns a limit if the engine is so far behind that the partitions of this server must slow their writes.
    #[inline]
    pub fn compute_write_limit(&self, settings: &ReplicationSettings) -> Option<WriteLimit> {
        let free_bytes = (settings.checkpoint_bytes * MAX_UNAPPLIED_CHECKPOINTS)
            .saturating_sub(self.get_unapplied_bytes() + self.withheld_bytes);
        if free_bytes >= settings.checkpoint_bytes / LIMITED_MEMORY_DIVISOR {
            return self.log_space.write_limit;
        }
        let limit = WriteLimit::from_free_memory(free_bytes);
        Some(self.log_space.write_limit.map_or(limit, |log_limit| limit.min(log_limit)))
    }

    /// Releases the memory that the checkpoint in progress leaves for new entries in step with its expected progress.
    /// Writers that outrun the engine are thus slowed evenly, instead of being stopped until it ends.
    pub fn release_memory(&mut self, now: RunTime, settings: &ReplicationSettings) {
        let free_bytes =
            (settings.checkpoint_bytes * MAX_UNAPPLIED_CHECKPOINTS).saturating_sub(self.captured_bytes);
        let elapsed = now - self.captured_at;
        self.withheld_bytes = match self.stage {
            Stage::Idle => 0,
            _ => compute_withheld_bytes(free_bytes / 8 * 7, elapsed, self.expected_duration),
        };
    }

    /// Returns whether the engine is so far behind that the server must stop accepting entries.
    #[inline]
    pub fn is_overfull(&self, settings: &ReplicationSettings) -> bool {
        self.get_unapplied_bytes() > settings.checkpoint_bytes * 4 + (64 << 20)
    }

    #[inline]
    pub fn is_disk_full(&self) -> bool {
        self.disk_space.level == SpaceLevel::Full
    }

    /// Returns the tombstone budget of the next checkpoint. On a full disk, compactions keep half of the working space, however
    /// many checkpoints precede them.
    pub fn update_tombstone_budget(&mut self) -> usize {
        if !self.is_disk_full() {
            self.max_free_bytes = 0;
            return compute_tombstone_budget(self.disk_space.free_bytes).max(TOMBSTONE_BUDGET_BYTES);
        }
        let free_bytes = self.disk_space.free_bytes.unwrap_or(0);
        self.max_free_bytes = self.max_free_bytes.max(free_bytes);
        compute_tombstone_budget(Some((2 * free_bytes).saturating_sub(self.max_free_bytes)))
    }

    pub fn has_reached_age(&self, now: RunTime, limit: Duration) -> bool {
        now - self.captured_at >= limit * (100 - self.jitter_percent) / 100
    }

    pub fn is_due(&self, now: RunTime, settings: &ReplicationSettings) -> bool {
        let age = now - self.captured_at;
        let is_due = (self.has_due_digest && age >= DIGEST_DELAY)
            || self.logged_bytes >= settings.checkpoint_bytes * u64::from(100 - self.jitter_percent) / 100
            || (!self.retired.is_empty() && age >= RETIREMENT_DELAY)
            || ((self.has_changes || self.logged_bytes > 0)
                && self.has_reached_age(now, settings.checkpoint_interval));
        self.is_requested
            || self.log_space.needs_checkpoint
            || (is_due && !self.waits_for_incomplete_writes(settings))
    }

    fn waits_for_incomplete_writes(&self, settings: &ReplicationSettings) -> bool {
        self.incomplete_writes.sum_bytes() > settings.checkpoint_bytes / MAX_TAIL_DIVISOR
            && self.logged_bytes < settings.checkpoint_bytes * (MAX_UNAPPLIED_CHECKPOINTS - 1)
    }
}

/// Returns the part of `byte_count` that is still withheld after `elapsed`. It falls linearly to a third at
/// `expected_duration`, and then ever more slowly, so that writes continue however long the checkpoint takes.
fn compute_withheld_bytes(byte_count: u64, elapsed: Duration, expected_duration: Duration) -> u64 {
    let (elapsed, expected) = (elapsed.as_micros(), expected_duration.as_micros());
    let (numerator, denominator) = match elapsed < expected {
        true => (3 * expected - 2 * elapsed, 3 * expected),
        false => (expected, 3 * (2 * elapsed - expected)),
    };
    (u128::from(byte_count) * numerator).checked_div(denominator).unwrap_or(0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tombstones_take_at_most_half_of_the_working_space() {
        let (mut state, mut free_bytes) = (CheckpointState::default(), 64 << 20);
        for _ in 0..1_000 {
            state.disk_space =
                DiskSpace { level: SpaceLevel::Full, free_bytes: Some(free_bytes), ..DiskSpace::default() };
            free_bytes -= state.update_tombstone_budget() as u64;
        }
        assert_eq!(free_bytes >> 20, 32);
    }
}
