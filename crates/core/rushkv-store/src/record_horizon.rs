//! Keeps the hidden records through an outage of any length.
//!
//! A process may still need a record when the outage ends, for example to put back the items of a pop. So the sweep deletes only
//! records that had expired at a commit which is [`crate::StoreSettings::record_grace_period`] ago.

use rushkv_types::{Duration, Instant, WallTime};

/// The time up to which the sweep may delete the hidden keys of one promoted partition.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecordHorizon {
    pub time: WallTime,
    /// The next value of `time`, and when it takes effect.
    next: Option<(WallTime, Instant)>,
}

impl RecordHorizon {
    /// Advances the horizon, and returns the time at which a sweep step should look for expired keys. That is `wall_time` if
    /// the partition is idle, so that such a key causes a commit.
    pub fn begin_step(
        &mut self,
        committed_time: WallTime,
        wall_time: WallTime,
        now: Instant,
        grace_period: Duration,
    ) -> WallTime {
        if let Some((time, _)) = self.next.take_if(|(_, due_at)| *due_at <= now) {
            self.time = time;
        }
        if committed_time > self.time {
            self.next.get_or_insert((committed_time, now + grace_period));
        }
        if self.next.is_some() { self.time } else { wall_time }
    }
}
