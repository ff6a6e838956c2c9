//! Limits the replies of one turn to what the server can write in [`MAX_OUTPUT_DURATION`].
//!
//! Replies are written at the end of a turn, so its time budget does not see their cost. That is therefore predicted from
//! the rate of earlier writes.

use rushkv_types::{Duration, Instant, LARGE_OUTPUT_BYTES};

const MAX_OUTPUT_DURATION: Duration = Duration::from_millis(10);
/// The lowest limit. It permits further writes that are large enough to be measured.
const MIN_LIMIT_BYTES: usize = 4 * LARGE_OUTPUT_BYTES;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

/// The writes of at least [`LARGE_OUTPUT_BYTES`] in one turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct LargeOutput {
    pub bytes: usize,
    pub duration: Duration,
}

pub(crate) struct ReplyBudget {
    /// The limits from the last two samples. The higher one counts, so a single pause changes nothing.
    limits_bytes: [usize; 2],
    sampled_at: Instant,
}

impl Default for ReplyBudget {
    fn default() -> Self {
        Self { limits_bytes: [usize::MAX; 2], sampled_at: Instant::ZERO }
    }
}

impl ReplyBudget {
    /// Records the `output` of the turn that ends at `now`.
    #[inline]
    pub(crate) fn record_turn(&mut self, output: LargeOutput, now: Instant) {
        if now - self.sampled_at >= SAMPLE_LIFETIME {
            *self = Self::default();
        }
        if output.bytes >= LARGE_OUTPUT_BYTES {
            let limit_bytes =
                output.bytes as u128 * MAX_OUTPUT_DURATION.as_nanos() / output.duration.as_nanos().max(1);
            let limit_bytes = usize::try_from(limit_bytes).unwrap_or(usize::MAX).max(MIN_LIMIT_BYTES);
            *self = Self { limits_bytes: [self.limits_bytes[1], limit_bytes], sampled_at: now };
        }
    }

    #[inline]
    pub(crate) fn get_limit_bytes(&self) -> usize {
        self.limits_bytes[0].max(self.limits_bytes[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_consecutive_slow_writes_and_expires() {
        let mut budget = ReplyBudget::default();
        for (time_ms, bytes, duration_ms, expected_bytes) in [
            (0, 200_000, 20, usize::MAX),
            (100, 200_000, 90, 100_000),
            (200, 200_000, 90, MIN_LIMIT_BYTES),
            (300, 0, 0, MIN_LIMIT_BYTES),
            (400, 200_000, 1, 2_000_000),
            (1_400, 0, 0, usize::MAX),
        ] {
            let output = LargeOutput { bytes, duration: Duration::from_millis(duration_ms) };
            budget.record_turn(output, Instant::ZERO + Duration::from_millis(time_ms));
            assert_eq!(budget.get_limit_bytes(), expected_bytes, "at {time_ms} ms");
        }
    }
}
