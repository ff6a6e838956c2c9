//! Shows whether several sources are active at once, in constant space.

use rushkv_types::Instant;

use crate::tuning::CONTENTION_PERIOD;

/// The latest activity of any source, and that of any other one.
#[derive(Clone, Copy, Default)]
pub struct Contention {
    latest: Option<(u64, Instant)>,
    other_active_at: Option<Instant>,
}

impl Contention {
    /// Records that `source` is active. Returns whether another one has recently been.
    #[inline]
    pub fn record_activity(&mut self, source: u64, now: Instant) -> bool {
        if let Some((_, time)) = self.latest.replace((source, now)).filter(|latest| latest.0 != source) {
            self.other_active_at = Some(time);
        }
        self.other_active_at.is_some_and(|time| now - time < CONTENTION_PERIOD)
    }
}
