//! Notices the writes whose time differs from the one on which the clocks agree.
//!
//! A write has the time of its partition, which is a lower bound for expiry: it lags during a doubt, and never goes back. A restore is
//! wrong for the times between that and the true one. A step of the clocks counts as true only once the cluster has accepted it.
//! Until then, a *tentative* exclusion covers a forward step, so that a failure of the primary cannot make those times restorable.

use rushkv_archive::{ArchiveResult, Exclusion, ExclusionCause, ObjectStore, PartitionDirectory};
use rushkv_clock::{Doubt, WallClock};
use rushkv_types::{Instant, WallTime};

use super::tuning::archive::MAX_TIME_ERROR_MS;

/// A tentative exclusion reaches this far beyond the stepped clock, so that it is rarely replaced.
const TENTATIVE_MARGIN_MS: u64 = 10_000;

/// The first and the last time.
type Period = (WallTime, WallTime);

fn join_periods(left: Option<Period>, right: Option<Period>) -> Option<Period> {
    left.into_iter().chain(right).reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

/// Returns the period between two times, if they differ by more than the permitted error.
fn find_difference(left: WallTime, right: WallTime) -> Option<Period> {
    (left.abs_diff(right) > MAX_TIME_ERROR_MS).then(|| (left.min(right), left.max(right)))
}

#[derive(Clone, Copy)]
struct Sample {
    instant: Instant,
    agreed_time: WallTime,
    doubt: Doubt,
    /// The times that a write at `instant` would make wrong.
    misdated_period: Option<Period>,
}

/// The changes that the store needs before any further log object or progress mark.
#[derive(Default, PartialEq, Eq)]
pub(super) struct ExclusionUpdate {
    pub permanent: Option<Exclusion>,
    tentative: Option<Exclusion>,
    obsolete: Vec<Exclusion>,
}

impl ExclusionUpdate {
    pub fn write_objects(&self, store: &dyn ObjectStore, directory: PartitionDirectory) -> ArchiveResult<()> {
        self.permanent
            .iter()
            .chain(&self.tentative)
            .try_for_each(|each| each.upload_object(store, directory))?;
        self.obsolete.iter().try_for_each(|each| each.delete_object(store, directory))
    }
}

/// The misdated periods of one promoted partition.
#[derive(Default)]
pub(super) struct WriteTimes {
    /// The counter of the log at the last sample.
    logged_bytes: Option<u64>,
    last_sample: Option<Sample>,
    /// The agreed times of the writes during the current doubt.
    doubtful_period: Option<Period>,
    /// The latest time up to which this primary has declared the archive complete.
    marked_time: WallTime,
    pending: Option<Exclusion>,
    stored: Option<Exclusion>,
    tentative: Option<Exclusion>,
    stored_tentative: Option<Exclusion>,
    /// The tentative exclusions that the store may have.
    attempted: Vec<Exclusion>,
}

impl WriteTimes {
    /// Examines the writes since the last call, if `logged_bytes` shows any.
    pub fn record_sample(
        &mut self,
        logged_bytes: u64,
        partition_time: WallTime,
        clock: &WallClock,
        now: Instant,
    ) {
        let (agreed_time, doubt) = (clock.get_estimated_time(now), clock.get_doubt());
        let misdated_period = self.find_misdated_period(partition_time, clock, now);
        let previous = self.last_sample.replace(Sample { instant: now, agreed_time, doubt, misdated_period });
        let has_writes = self.logged_bytes != Some(logged_bytes);
        // The time of a new primary's partition is unknown at first.
        self.logged_bytes = Some(logged_bytes).filter(|_| partition_time > 0);
        if has_writes {
            self.exclude_period(join_periods(
                misdated_period,
                previous.and_then(|each| each.misdated_period),
            ));
        }
        let Some(previous) = previous else { return };
        let expected_time = previous.agreed_time + (now - previous.instant).as_millis() as u64;
        if has_writes && doubt.max(previous.doubt) != Doubt::None {
            self.doubtful_period =
                join_periods(self.doubtful_period, Some((previous.agreed_time, expected_time)));
        }
        if previous.doubt >= Doubt::Confirmed && find_difference(expected_time, agreed_time).is_some() {
            // The cluster has accepted the step, so the writes of the doubt have happened at the shifted times.
            let shift_time = |time: WallTime| (time + agreed_time).saturating_sub(expected_time);
            let period = self.doubtful_period.take();
            self.exclude_period(join_periods(
                period,
                period.map(|(start, end)| (shift_time(start), shift_time(end))),
            ));
        }
        if doubt == Doubt::None {
            self.doubtful_period = None;
        }
        let local_time = clock.get_local_time(now);
        match self.doubtful_period {
            None => self.tentative = None,
            Some((start, _))
                if doubt >= Doubt::Confirmed
                    && local_time > agreed_time + MAX_TIME_ERROR_MS
                    && self.tentative.is_none_or(|tentative| tentative.end < local_time) =>
            {
                let (start, end) =
                    (start.saturating_sub(MAX_TIME_ERROR_MS), local_time + TENTATIVE_MARGIN_MS);
                self.tentative = Some(Exclusion { cause: ExclusionCause::WrongClock, start, end });
            }
            Some(_) => {}
        }
    }

    /// Returns the times that a write at `now` would make wrong.
    fn find_misdated_period(
        &self,
        partition_time: WallTime,
        clock: &WallClock,
        now: Instant,
    ) -> Option<Period> {
        let write_time = clock.get_earliest_time(now).max(partition_time);
        let true_time = match clock.get_doubt() {
            Doubt::None => write_time.min(clock.get_latest_time(now)),
            _ => clock.get_estimated_time(now),
        };
        // The archive advances by the earliest time, so this covers all that it reaches before the doubt ends.
        let is_disputed = clock.get_doubt() >= Doubt::Confirmed
            && find_difference(write_time, clock.get_local_time(now)).is_some();
        let periods = [
            find_difference(write_time, true_time),
            find_difference(write_time, write_time.max(self.marked_time)),
            is_disputed.then_some((write_time, write_time)),
        ];
        periods.into_iter().fold(None, join_periods).filter(|_| partition_time > 0)
    }

    fn exclude_period(&mut self, period: Option<Period>) {
        let Some((start, end)) = period else { return };
        if self.stored.is_some_and(|stored| stored.contains_time(start) && stored.contains_time(end)) {
            return;
        }
        let (start, end) = (start.saturating_sub(MAX_TIME_ERROR_MS), end.saturating_add(MAX_TIME_ERROR_MS));
        let pending = self.pending.get_or_insert(Exclusion { cause: ExclusionCause::WrongClock, start, end });
        (pending.start, pending.end) = (pending.start.min(start), pending.end.max(end));
    }

    /// Records that the archive has all writes up to `time`, which a later write with an earlier time would contradict.
    pub fn record_mark(&mut self, time: WallTime) {
        self.marked_time = self.marked_time.max(time);
    }

    fn build_update(&self) -> ExclusionUpdate {
        ExclusionUpdate {
            permanent: self.pending,
            tentative: self.tentative.filter(|_| self.tentative != self.stored_tentative),
            obsolete: self
                .attempted
                .iter()
                .copied()
                .filter(|&each| ![self.tentative, self.pending, self.stored].contains(&Some(each)))
                .collect(),
        }
    }

    /// Returns whether the store lacks a change.
    pub fn needs_update(&self) -> bool {
        self.build_update() != ExclusionUpdate::default()
    }

    /// Returns the changes that the caller now writes.
    pub fn start_update(&mut self) -> ExclusionUpdate {
        let update = self.build_update();
        self.attempted.extend(update.tentative.filter(|tentative| !self.attempted.contains(tentative)));
        update
    }

    /// Records that the store has `update`.
    pub fn finish_update(&mut self, update: &ExclusionUpdate) {
        self.stored = update.permanent.or(self.stored);
        self.stored_tentative = update.tentative.or(self.stored_tentative);
        self.pending.take_if(|pending| Some(*pending) == update.permanent);
        self.attempted.retain(|each| !update.obsolete.contains(each));
    }
}
