//! Tells the leader which entries every working follower has synced by now.

use std::collections::VecDeque;

use rushkv_types::{Duration, Instant};

/// A follower that has not synced an entry of this age is stalled.
const MAX_SYNC_LAG: Duration = Duration::from_secs(1);

/// The ages of a leader's latest entries.
#[derive(Default)]
pub struct EntryAges {
    /// The last index of the log at each time, oldest first.
    samples: VecDeque<(u64, Instant)>,
    /// The latest index that is older than [`MAX_SYNC_LAG`].
    pub overdue_index: u64,
}

impl EntryAges {
    /// Records that the log ends at `last_index`.
    pub fn record_index(&mut self, last_index: u64, now: Instant) {
        self.samples.push_back((last_index, now));
        while let Some((index, _)) = self.samples.pop_front_if(|(_, time)| now - *time >= MAX_SYNC_LAG) {
            self.overdue_index = index;
        }
    }
}
