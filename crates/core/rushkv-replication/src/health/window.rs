//! The recent latencies of one resource.

use rushkv_types::Duration;

use super::tail::LatencyTail;
use crate::clock::RunTime;

/// The floor is the minimum over one to two periods of at least this length and this many samples.
const FLOOR_PERIOD: Duration = Duration::from_millis(500);
const FLOOR_SAMPLE_COUNT: u32 = 2;
const PEAK_HALF_LIFE: Duration = Duration::from_secs(2);
/// A longer latency is an outage, and says nothing about the timeout that a working resource needs.
pub(crate) const MAX_WORKING_LATENCY: Duration = Duration::from_millis(480);

#[derive(Clone, Debug, Default)]
pub(crate) struct LatencyWindow {
    /// The start of the oldest request that has no answer.
    pub pending_since: Option<RunTime>,
    latest: Option<Duration>,
    sampled_at: RunTime,

    current_minimum: Duration,
    previous_minimum: Duration,
    period_started_at: RunTime,
    sample_count: u32,
    peak: Duration,
    peak_recorded_at: RunTime,
    tail: LatencyTail,
}

impl LatencyWindow {
    #[inline]
    pub fn record_sample(&mut self, latency: Duration, now: RunTime) {
        self.record_floor_sample(latency, now);
        if latency > MAX_WORKING_LATENCY {
            return;
        }
        self.tail.record_sample(latency, now);
        if latency >= self.get_peak(now) {
            (self.peak, self.peak_recorded_at) = (latency, now);
        }
    }

    /// Records a `latency` that must not raise the peak or the tail unless it lasts.
    #[inline]
    pub fn record_floor_sample(&mut self, latency: Duration, now: RunTime) {
        let is_period_over =
            self.sample_count >= FLOOR_SAMPLE_COUNT && now - self.period_started_at >= FLOOR_PERIOD;
        if is_period_over || self.latest.is_none() {
            self.previous_minimum = std::mem::replace(&mut self.current_minimum, latency);
            (self.period_started_at, self.sample_count) = (now, 0);
        }
        self.current_minimum = self.current_minimum.min(latency);
        self.sample_count = self.sample_count.saturating_add(1);
        (self.latest, self.sampled_at) = (Some(latency), now);
    }

    pub fn get_latest(&self) -> Option<Duration> {
        self.latest
    }

    /// Returns whether the window describes the present. That of an idle resource does not.
    pub fn is_current(&self, now: RunTime) -> bool {
        self.latest.is_some() && now - self.sampled_at <= PEAK_HALF_LIFE
    }

    /// Returns the latency that every recent request had at least. A burst of slow requests does not raise it.
    #[inline]
    pub fn get_floor(&self) -> Duration {
        self.current_minimum.min(self.previous_minimum)
    }

    /// Returns the largest recent latency of the working resource.
    #[inline]
    pub fn get_peak(&self, now: RunTime) -> Duration {
        let exponent = (now - self.peak_recorded_at).as_secs() / PEAK_HALF_LIFE.as_secs();
        let peak = if exponent == 0 { self.peak } else { self.peak / (1 << exponent.min(31)) };
        peak.max(self.get_floor())
    }

    /// Returns the latency that the working resource has reached repeatedly.
    #[inline]
    pub fn get_tail(&self, now: RunTime) -> Duration {
        self.tail.get_latency(now).max(self.get_floor())
    }

    /// Returns the age of the oldest request that has no answer.
    pub fn get_pending_duration(&self, now: RunTime) -> Duration {
        self.pending_since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one sample per 100 ms, and returns the floor and the peak in milliseconds.
    fn measure_latencies(latencies_ms: &[u64]) -> (u128, u128) {
        let (mut window, mut now) = (LatencyWindow::default(), RunTime::default());
        for &latency_ms in latencies_ms {
            now = now + Duration::from_millis(100);
            window.record_sample(Duration::from_millis(latency_ms), now);
        }
        (window.get_floor().as_millis(), window.get_peak(now).as_millis())
    }

    #[test]
    fn floor_rises_only_with_lasting_latency_and_falls_at_once() {
        assert_eq!(measure_latencies(&[1, 1, 1, 1, 1, 50, 50, 50]).0, 1);
        assert_eq!(measure_latencies(&[50; 6]).0, 50);
        assert_eq!(measure_latencies(&[50, 50, 50, 50, 50, 50, 2]).0, 2);
    }

    #[test]
    fn peak_decays_and_ignores_an_outage() {
        assert_eq!(measure_latencies(&[1, 80, 3_000, 1]).1, 80);
        assert_eq!(measure_latencies(&[&[80], &[1; 20][..]].concat()).1, 40);
    }
}
