//! Detects a disk that works, but is always much slower than those of the peers.
//!
//! The eviction timeout adapts to such a disk, so it would delay every write of its partitions for ever. Only the
//! fastest log write of a period counts, which a burst of slow ones does not change. See `journal/eviction.md`.

use rushkv_types::Duration;

const MIN_SAMPLE_COUNT: u32 = 3;
/// A slow disk takes this many times as long as those of three quarters of the peers.
const SLOWNESS_FACTOR: u32 = 4;

#[derive(Default)]
pub(crate) struct SlowDiskDetector {
    min_latency: Option<Duration>,
    sample_count: u32,
    /// The fastest log write of the last period, rounded up, or 0 if there were too few. Frames carry it.
    pub latency_ms: u8,
    pub is_slow: bool,
}

impl SlowDiskDetector {
    pub fn record_latency(&mut self, latency: Duration) {
        self.min_latency = Some(self.min_latency.map_or(latency, |minimum| minimum.min(latency)));
        self.sample_count += 1;
    }

    /// Ends a period. A disk that is faster than `threshold` is never slow.
    pub fn finish_period(&mut self, peer_latencies_ms: impl Iterator<Item = u8>, threshold: Duration) {
        let has_samples = std::mem::take(&mut self.sample_count) >= MIN_SAMPLE_COUNT;
        let latency = self.min_latency.take().filter(|_| has_samples);
        self.latency_ms =
            latency.map_or(0, |latency| u8::try_from(latency.as_millis() + 1).unwrap_or(u8::MAX));
        let (mut peer_count, mut faster_count) = (0, 0);
        for peer_latency_ms in peer_latencies_ms.filter(|&milliseconds| milliseconds > 0) {
            peer_count += 1;
            faster_count +=
                u32::from(u32::from(peer_latency_ms) * SLOWNESS_FACTOR <= u32::from(self.latency_ms));
        }
        self.is_slow = latency >= Some(threshold) && faster_count >= 2 && faster_count * 4 >= peer_count * 3;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_slow(latencies_ms: &[u64], peer_latencies_ms: &[u8]) -> bool {
        let mut detector = SlowDiskDetector::default();
        latencies_ms.iter().for_each(|&latency| detector.record_latency(Duration::from_millis(latency)));
        detector.finish_period(peer_latencies_ms.iter().copied(), Duration::from_millis(15));
        detector.is_slow
    }

    #[test]
    fn disk_is_slow_only_if_every_write_is_and_the_peers_are_fast() {
        assert!(is_slow(&[50, 60, 55], &[1, 2, 0]));
        assert!(!is_slow(&[50, 60, 55, 2], &[1, 2]));
        assert!(!is_slow(&[50, 60], &[1, 2]));
        assert!(!is_slow(&[50, 60, 55], &[1, 2, 40, 50]));
        assert!(!is_slow(&[50, 60, 55], &[1]));
        assert!(!is_slow(&[10, 10, 10], &[1, 1]));
    }
}
