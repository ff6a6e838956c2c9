//! The latency that a link reaches repeatedly.
//!
//! A single stall says little about the next one, but would lengthen the lease, and so the next failover. See
//! `journal/timeouts.md`.

use rushkv_types::Duration;

use crate::clock::RunTime;

const PERIOD_COUNT: usize = 32;

/// The highest latency that `RECURRENCE_COUNT` of the recent periods of `PERIOD_MS` have reached.
#[derive(Clone, Debug, Default)]
pub(crate) struct LatencyTail<const RECURRENCE_COUNT: usize = 3, const PERIOD_MS: u64 = 250> {
    /// The highest latency of each period in microseconds, or 0 if it has no sample. The latest period is first.
    maxima_us: [u32; PERIOD_COUNT],
    period_ends_at: RunTime,
    tail: Duration,
}

impl<const RECURRENCE_COUNT: usize, const PERIOD_MS: u64> LatencyTail<RECURRENCE_COUNT, PERIOD_MS> {
    const PERIOD: Duration = Duration::from_millis(PERIOD_MS);

    #[inline]
    pub fn record_sample(&mut self, latency: Duration, now: RunTime) {
        let latency_us = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX).max(1);
        if now >= self.period_ends_at {
            let elapsed_count = (now - self.period_ends_at).as_millis() / Self::PERIOD.as_millis() + 1;
            let elapsed_count = elapsed_count.min(PERIOD_COUNT as u128) as usize;
            self.maxima_us.rotate_right(elapsed_count);
            self.maxima_us[..elapsed_count].fill(0);
            self.period_ends_at = now + Self::PERIOD;
        }
        if latency_us > self.maxima_us[0] {
            self.maxima_us[0] = latency_us;
            let mut sorted_us = self.maxima_us;
            sorted_us.sort_unstable();
            // With fewer sampled periods than the count, the lowest of them is the tail.
            let tail_us = sorted_us[PERIOD_COUNT - RECURRENCE_COUNT..].iter().find(|&&maximum| maximum > 0);
            self.tail = Duration::from_micros(tail_us.copied().unwrap_or_default().into());
        }
    }

    /// Returns zero if no recent period has a sample.
    #[inline]
    pub fn get_latency(&self, now: RunTime) -> Duration {
        if now - self.period_ends_at < Self::PERIOD * PERIOD_COUNT as u32 {
            self.tail
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(250);

    /// Records each latency twice in one period, and returns the tail in milliseconds after `idle_seconds`.
    fn measure_tail(latencies_ms: &[&[u64]], idle_seconds: u64) -> u128 {
        let (mut tail, mut now) = (<LatencyTail>::default(), RunTime::default());
        for &latency_ms in latencies_ms.concat().iter() {
            now = now + PERIOD;
            tail.record_sample(Duration::from_millis(latency_ms), now);
            tail.record_sample(Duration::from_millis(latency_ms), now + PERIOD / 2);
        }
        tail.get_latency(now + Duration::from_secs(idle_seconds)).as_millis()
    }

    #[test]
    fn latency_counts_from_its_third_period_until_the_first_has_left_the_window() {
        assert_eq!(measure_tail(&[&[2, 90, 2, 80, 2]], 0), 2);
        assert_eq!(measure_tail(&[&[2, 90, 2, 80, 2, 70]], 0), 70);
        assert_eq!(measure_tail(&[&[90, 80, 70], &[2; 29]], 0), 70);
        assert_eq!(measure_tail(&[&[90, 80, 70], &[2; 30]], 0), 2);
    }

    #[test]
    fn first_samples_count_at_once_and_an_idle_link_has_no_tail() {
        assert_eq!(measure_tail(&[&[50]], 0), 50);
        assert_eq!(measure_tail(&[&[50, 3]], 0), 3);
        assert_eq!(measure_tail(&[&[50]], 9), 0);
    }
}
