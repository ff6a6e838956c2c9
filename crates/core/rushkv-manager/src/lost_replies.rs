//! Detects that the servers receive nothing from a leader that hears them, which [`crate::reach`] cannot show.

use std::collections::BTreeMap;

use rushkv_types::{Duration, Instant, StoreId};

/// Any reply ends a server's wait, however late it is, so a leader that is merely slow passes each window.
const WINDOW: Duration = Duration::from_secs(2);
const MIN_UNANSWERED_DURATION: Duration = Duration::from_secs(1);

/// The heartbeats that one leader has answered, in consecutive windows.
pub struct LostReplies {
    /// For each store, whether all its heartbeats in this window reported [`MIN_UNANSWERED_DURATION`] or more.
    stores: BTreeMap<StoreId, bool>,
    window_end: Instant,
    is_majority_unanswered: bool,
}

impl LostReplies {
    /// Starts the first window at `now`.
    pub fn new(now: Instant) -> Self {
        Self { stores: BTreeMap::new(), window_end: now + WINDOW, is_majority_unanswered: false }
    }

    /// Records a heartbeat of `store`, which has had no reply for `unanswered_duration`.
    pub fn record_heartbeat(&mut self, store: StoreId, unanswered_duration: Duration) {
        *self.stores.entry(store).or_insert(true) &= unanswered_duration >= MIN_UNANSWERED_DURATION;
    }

    /// Returns whether most stores that were heard in the last complete window received no reply in it.
    pub fn detect_send_failure(&mut self, now: Instant) -> bool {
        if now >= self.window_end {
            self.window_end = now + WINDOW;
            let stores = std::mem::take(&mut self.stores);
            self.is_majority_unanswered =
                stores.values().filter(|is_unanswered| **is_unanswered).count() * 2 > stores.len();
        }
        self.is_majority_unanswered
    }
}
