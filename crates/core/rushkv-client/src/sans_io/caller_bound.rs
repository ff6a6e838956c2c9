//! Recognizes a caller that bounds its unfinished calls, such as a bulk load or a fixed number of tasks.
//!
//! The growth of its calls proves no overload: they also grow when it resumes after a pause. But it reaches exactly the same number again
//! and again, and never exceeds it.

use rushkv_types::{Duration, Instant};

/// The number of times that a maximum must be reached. Random arrivals rarely do that, and a surge then exceeds it.
const MIN_REPETITION_COUNT: u32 = 8;
/// A maximum that is not reached for this long is forgotten. A caller may pause for a whole outage.
const MAXIMUM_LIFETIME: Duration = Duration::from_secs(15);

/// The recent maximum of the unfinished calls.
#[derive(Default)]
pub(super) struct CallerBound {
    max_call_count: usize,
    reached_at: Instant,
    repetition_count: u32,
}

impl CallerBound {
    /// Records that a submission has raised the number of unfinished calls to `call_count`.
    #[inline]
    pub fn record_submission(&mut self, call_count: usize, now: Instant) {
        if call_count == self.max_call_count {
            (self.reached_at, self.repetition_count) = (now, self.repetition_count.saturating_add(1));
        } else if call_count > self.max_call_count || now >= self.reached_at + MAXIMUM_LIFETIME {
            *self = Self { max_call_count: call_count, reached_at: now, repetition_count: 0 };
        }
    }

    pub fn is_bounded(&self) -> bool {
        self.repetition_count >= MIN_REPETITION_COUNT
    }
}
