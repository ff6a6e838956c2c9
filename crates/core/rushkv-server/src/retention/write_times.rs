//! Notices the writes whose time differs from the clock of their primary.
//!
//! A write has the time of its partition, which is a lower bound for expiry: it lags during a doubt, and never goes back.

use rushkv_archive::{Exclusion, ExclusionCause};
use rushkv_clock::{Doubt, WallClock};
use rushkv_types::{Instant, WallTime};

use super::tuning::archive::MAX_TIME_ERROR_MS;

/// The misdated periods of one promoted partition.
#[derive(Default)]
pub(super) struct WriteTimes {
    /// The counter of the log at the last sample.
    logged_bytes: Option<u64>,
    /// The period that must be stored before any further log object.
    pub pending: Option<Exclusion>,
    stored: Option<Exclusion>,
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
        let earliest = clock.get_earliest_time(now);
        let write_time = earliest.max(partition_time);
        let clock_time = if clock.get_doubt() >= Doubt::Confirmed {
            clock.get_local_time(now)
        } else {
            write_time.min(clock.get_latest_time(now))
        };
        if write_time.abs_diff(clock_time) <= MAX_TIME_ERROR_MS {
            // The time of a new primary's partition is unknown at first.
            self.logged_bytes = Some(logged_bytes).filter(|_| partition_time > 0);
            return;
        }
        let (start, end) = (write_time.min(clock_time), write_time.max(clock_time));
        let is_stored =
            self.stored.is_some_and(|stored| stored.contains_time(start) && stored.contains_time(end));
        if self.logged_bytes.replace(logged_bytes) != Some(logged_bytes) && !is_stored {
            let (start, end) =
                (start.saturating_sub(MAX_TIME_ERROR_MS), end.saturating_add(MAX_TIME_ERROR_MS));
            let pending =
                self.pending.get_or_insert(Exclusion { cause: ExclusionCause::WrongClock, start, end });
            (pending.start, pending.end) = (pending.start.min(start), pending.end.max(end));
        }
    }

    /// Records that the store has `exclusion`, which was pending.
    pub fn record_upload(&mut self, exclusion: Exclusion) {
        self.stored = Some(exclusion);
        self.pending.take_if(|pending| *pending == exclusion);
    }
}
