//! The limit for the unsent messages that the pub/sub hubs of all threads and users share.
//!
//! A hub may take what the others leave, and at least an equal share. So an excess evicts only subscribers of the largest hubs.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The sizes are rounded down to this, so that a hub without a backlog writes no shared cache line.
const UNIT_BYTES: usize = 1 << 20;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// The sum of all [`MessageShare`] values, and the number of those that are not zero.
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);
static SHARE_COUNT: AtomicUsize = AtomicUsize::new(0);

pub fn set_message_limit(limit_bytes: usize) {
    LIMIT_BYTES.store(limit_bytes, Relaxed);
}

/// The size of the unsent messages of one hub.
#[derive(Default)]
pub struct MessageShare(usize);

impl MessageShare {
    /// Records that the hub has `byte_count` bytes, and returns its limit.
    pub fn update_share(&mut self, byte_count: usize) -> usize {
        let new_bytes = byte_count - byte_count % UNIT_BYTES;
        let old_bytes = std::mem::replace(&mut self.0, new_bytes);
        if new_bytes != old_bytes {
            USED_BYTES.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
            SHARE_COUNT
                .fetch_add(usize::from(new_bytes > 0).wrapping_sub(usize::from(old_bytes > 0)), Relaxed);
        }
        let (limit_bytes, other_bytes) = (LIMIT_BYTES.load(Relaxed), USED_BYTES.load(Relaxed) - new_bytes);
        let share_count = SHARE_COUNT.load(Relaxed) + usize::from(new_bytes == 0);
        limit_bytes.saturating_sub(other_bytes).max(limit_bytes / share_count)
    }
}

impl Drop for MessageShare {
    fn drop(&mut self) {
        self.update_share(0);
    }
}
