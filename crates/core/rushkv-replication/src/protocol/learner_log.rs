//! The entries that a primary keeps for its learners, and the pacing of writes that makes them fit in memory.
//!
//! The limits are multiples of [`crate::ReplicationSettings::retained_log_bytes`], for all partitions of the server together.
//!
//! | Entries of the learners that make progress | Effect |
//! |---|---|
//! | Above one budget | Their copies are urgent |
//! | Above two | Their partitions slow their writes, until the learner has caught up |
//! | Above four | The entries are freed, so that a copy starts again |
//!
//! The busy [`SizeClass`]es of a partition share its rate equally.

use rushkv_types::storage::is_continued_payload;
use rushkv_types::{Duration, Version};

use super::context::Context;
use super::primary::{LearnerPacer, Primary};
use super::progress::{Progress, Stream};
use super::state::ReplicaState;
use crate::SizeClass;
use crate::clock::RunTime;
use crate::settings::TICK_INTERVAL;

/// A learner that has confirmed no chunk and no entry for this long delays no write, and may lose its entries.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The pacing continues for this long after a working learner was last behind, which is enough for its admission.
const PACING_TIMEOUT: Duration = Duration::from_secs(1);
/// Writes would use up the free memory in this time plus the duration of the pacing. That memory thus falls in inverse
/// proportion to the time, and the rate falls below that of any learner.
const MIN_MEMORY_LIFETIME: Duration = Duration::from_secs(10);
/// These two keep the partition available, however slow its learner is.
const MIN_BYTES_PER_SECOND: f64 = 4096.0;
const MAX_WRITE_DELAY: Duration = Duration::from_secs(2);

impl Progress {
    /// Returns the last version that this learner does not need from the log, or `None` if it needs no entry yet.
    pub fn get_log_floor(&self) -> Option<Version> {
        match self.stream {
            _ if self.is_required() => None,
            Stream::Replicating | Stream::Probing => Some(self.acknowledged.matched_version),
            Stream::Disconnected => {
                self.copy.as_ref().map(|copy| copy.get_snapshot_version().unwrap_or(Version::NONE))
            }
        }
    }

    pub fn is_progressing(&self, now: RunTime) -> bool {
        self.progressed_at.is_some_and(|time| now - time < PROGRESS_TIMEOUT)
    }
}

impl Context {
    /// Returns whether the entries of the learners exceed `budget_count` budgets, and can still be kept.
    pub fn is_learner_log_above(&self, budget_count: u64) -> bool {
        let min_bytes = self.settings.retained_log_bytes * budget_count;
        (min_bytes..self.settings.get_max_learner_log_bytes()).contains(&self.memory_use.learner_log_bytes)
    }
}

impl Primary {
    /// Returns the least [`Progress::get_log_floor`] of the learners that make progress.
    pub fn find_progressing_floor(&self, now: RunTime) -> Option<Version> {
        let learners = self.followers.iter().filter(|learner| learner.is_progressing(now));
        learners.filter_map(Progress::get_log_floor).min()
    }

    pub fn measure_learner_log(&self, state: &ReplicaState, context: &mut Context) {
        if let Some(floor) = self.find_progressing_floor(context.get_run_time()) {
            context.memory_use.learner_log_bytes += state.log.get_bytes_after(floor);
            context.memory_use.learner_partition_count += 1;
        }
    }

    /// Starts or continues the pacing if a working learner is behind.
    pub fn review_learner_pacing(&mut self, state: &ReplicaState, context: &mut Context) {
        let now = context.get_run_time();
        let is_behind = |learner: &Progress| {
            learner.get_log_floor().is_some()
                && learner.is_progressing(now)
                && learner.get_health(context).is_working()
                && (learner.stream == Stream::Disconnected
                    || learner.next_version <= state.log.get_last().version)
        };
        if !self.followers.iter().any(is_behind) {
            return;
        }
        if self.learner_pacer.ends_at <= now {
            if !context.is_learner_log_above(2) {
                return;
            }
            context.count_event("replication_writes_paced_for_learner");
            self.learner_pacer = LearnerPacer { started_at: now, ..LearnerPacer::default() };
        }
        self.learner_pacer.ends_at = now + PACING_TIMEOUT;
    }
}

impl LearnerPacer {
    /// Returns whether a request of `class` may write now. If so, the next entry is charged to that class.
    #[inline]
    pub fn admit_write(&mut self, class: SizeClass, now: RunTime) -> bool {
        let is_admitted = self.ends_at <= now || self.busy_until[class.to_index()] <= now + TICK_INTERVAL * 2;
        if is_admitted {
            self.admitted_class = class;
        }
        is_admitted
    }

    #[inline]
    pub fn charge_write(&mut self, context: &Context, payload: &[u8]) {
        let (now, memory_use) = (context.get_run_time(), &context.memory_use);
        if self.ends_at <= now {
            return;
        }
        let free_bytes =
            context.settings.get_max_learner_log_bytes().saturating_sub(memory_use.learner_log_bytes);
        let share_bytes = free_bytes / memory_use.learner_partition_count.max(1);
        let rate = share_bytes as f64 / (MIN_MEMORY_LIFETIME + (now - self.started_at)).as_secs_f64();
        let delay = Duration::from_secs_f64(payload.len() as f64 / rate.max(MIN_BYTES_PER_SECOND));
        let was_inside_write = std::mem::replace(&mut self.is_inside_write, is_continued_payload(payload));
        let class =
            if was_inside_write || self.is_inside_write { SizeClass::LARGEST } else { self.admitted_class };
        let start_time = std::mem::take(&mut self.busy_until[class.to_index()]).max(now);
        let class_count = 1 + self.busy_until.iter().filter(|&&time| time > now).count() as u32;
        self.busy_until[class.to_index()] = (start_time + delay * class_count).min(now + MAX_WRITE_DELAY);
    }
}
