//! Counts the servers that a manager hears from, so that a leader that is cut off from them steps down.
//!
//! Raft's quorum check does not cover this case, because the managers may still reach each other. A server
//! whose leader is late sends its heartbeats to all managers, so the followers then hear more than it does.

use std::collections::BTreeSet;

use rushkv_types::{Duration, Instant, StoreId};

const WINDOW: Duration = Duration::from_millis(500);
const MAX_SERVER_COUNT: usize = 16_384;

/// Counts distinct servers in consecutive windows.
#[derive(Default)]
pub struct ReachCounter {
    stores: BTreeSet<StoreId>,
    window_end: Instant,
    previous_count: usize,
}

impl ReachCounter {
    /// Records a message from `store`.
    pub fn record_store(&mut self, store: StoreId) {
        if self.stores.len() < MAX_SERVER_COUNT {
            self.stores.insert(store);
        }
    }

    /// Returns the number of servers heard in the current or the previous window, whichever is higher.
    pub fn count_servers(&mut self, now: Instant) -> u32 {
        if now >= self.window_end {
            self.window_end = now + WINDOW;
            self.previous_count = std::mem::take(&mut self.stores).len();
        }
        self.previous_count.max(self.stores.len()) as u32
    }
}
