//! Measures how well a manager hears the servers, so that a leader with a failed or lossy link steps down.
//!
//! Raft's quorum check does not cover these cases, because the managers may still reach each other. A server sends
//! every message to the leader, and to the other managers as well if the leader is late. A follower therefore
//! receives more than the leader only if the leader loses messages, however slow the leader is.

use std::collections::BTreeSet;

use rushkv_types::{Duration, Instant, StoreId};
use serde::{Deserialize, Serialize};

const WINDOW: Duration = Duration::from_millis(500);
const MAX_SERVER_COUNT: usize = 16_384;
/// The message count loses a sixteenth per interval, so it covers about two seconds.
const DECAY_INTERVAL: Duration = Duration::from_millis(125);
/// The message count is kept in units of this fraction of a message.
const MESSAGE_SCALE: u32 = 16;

/// What one manager has recently received from servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    server_count: u32,
    scaled_message_count: u32,
}

impl Reach {
    /// Returns the number of distinct servers.
    pub fn get_server_count(self) -> usize {
        self.server_count as usize
    }

    /// Returns whether a follower with this reach should replace a leader with the reach `leader`.
    pub fn is_better_than(self, leader: Self) -> bool {
        let message_limit = u64::from(leader.scaled_message_count) * 5 / 4 + u64::from(4 * MESSAGE_SCALE);
        self.server_count > leader.server_count.saturating_mul(2)
            || (self.server_count >= leader.server_count
                && u64::from(self.scaled_message_count) > message_limit)
    }
}

/// Counts distinct servers in consecutive windows, and messages with an exponential decay.
#[derive(Default)]
pub struct ReachCounter {
    stores: BTreeSet<StoreId>,
    window_end: Instant,
    previous_count: usize,
    scaled_message_count: u32,
    next_decay_at: Instant,
}

impl ReachCounter {
    /// Records a message from `store`.
    pub fn record_store(&mut self, store: StoreId) {
        self.scaled_message_count = self.scaled_message_count.saturating_add(MESSAGE_SCALE);
        if self.stores.len() < MAX_SERVER_COUNT {
            self.stores.insert(store);
        }
    }

    /// Forgets the messages of a leadership that has ended, most of which the successor was not sent.
    pub fn reset_message_count(&mut self) {
        self.scaled_message_count = 0;
    }

    /// Returns the reach. Its server count is that of the current or the previous window, whichever is higher.
    pub fn measure_reach(&mut self, now: Instant) -> Reach {
        if now >= self.window_end {
            self.window_end = now + WINDOW;
            self.previous_count = std::mem::take(&mut self.stores).len();
        }
        if now >= self.next_decay_at {
            self.next_decay_at = now + DECAY_INTERVAL;
            self.scaled_message_count -= self.scaled_message_count.div_ceil(16);
        }
        let server_count = self.previous_count.max(self.stores.len()) as u32;
        Reach { server_count, scaled_message_count: self.scaled_message_count }
    }
}
