//! Judges the local disk by the latency of log writes, the only storage jobs with a fixed cost.
//!
//! A checkpoint, a copy or a scan may be slow on a healthy disk. An overdue job of any kind therefore proves
//! nothing by itself, but makes an idle log write probe records.
//!
//! The eviction timeout adapts to a disk that is always slow, which would then delay every write of its partitions
//! for ever. Only the fastest log write of a period counts, which a burst of slow ones does not change. See
//! `journal/eviction.md` and `journal/gray-failures.md`.

use rushkv_types::Duration;

use crate::clock::RunTime;

const MIN_SAMPLE_COUNT: u32 = 3;
/// A slow disk takes this many times as long as those of three quarters of the peers.
const SLOWNESS_FACTOR: u32 = 4;
/// No working disk is always this slow, so one faster peer suffices as evidence.
const FAULTY_LATENCY: Duration = Duration::from_millis(100);
/// Jobs are overdue when some have been pending for this long without interruption.
const JOB_TIMEOUT: Duration = Duration::from_millis(50);
/// The time between the sync of a log write and the next probe record.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct DiskHealth {
    /// A disk that is faster than this is never slow.
    threshold: Duration,
    min_latency: Option<Duration>,
    sample_count: u32,
    synced_at: RunTime,
    busy_since: Option<RunTime>,
    /// The latencies of the latest log writes, rounded up, or 0.
    recent_latencies_ms: [u8; MIN_SAMPLE_COUNT as usize],
    pub is_slow: bool,
}

fn round_up_milliseconds(latency: Duration) -> u8 {
    u8::try_from(latency.as_millis() + 1).unwrap_or(u8::MAX)
}

impl DiskHealth {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, ..Self::default() }
    }

    pub fn record_latency(&mut self, latency: Duration, now: RunTime) {
        self.min_latency = Some(self.min_latency.map_or(latency, |minimum| minimum.min(latency)));
        self.sample_count += 1;
        self.synced_at = now;
        self.recent_latencies_ms.rotate_right(1);
        self.recent_latencies_ms[0] = round_up_milliseconds(latency);
    }

    /// Returns the latency that frames carry, or 0 before the first log write. It follows a change within a few
    /// writes, so of several disks that become slow together, none is compared with the former speed of the others.
    pub fn get_announced_latency_ms(&self) -> u8 {
        self.recent_latencies_ms.into_iter().filter(|&milliseconds| milliseconds > 0).min().unwrap_or(0)
    }

    /// Records whether any storage job other than a log write is pending.
    #[inline]
    pub fn record_jobs(&mut self, has_pending_job: bool, now: RunTime) {
        self.busy_since = has_pending_job.then(|| self.busy_since.unwrap_or(now));
    }

    /// Returns whether an idle log should write a probe record: a job is overdue, or slowness needs more samples
    /// to be confirmed or refuted.
    pub fn needs_probe(&self, now: RunTime) -> bool {
        let is_overdue = self.busy_since.is_some_and(|since| now - since >= JOB_TIMEOUT);
        let is_unconfirmed = self.min_latency >= Some(self.threshold) && self.sample_count < MIN_SAMPLE_COUNT;
        (is_overdue || is_unconfirmed || self.is_slow) && now - self.synced_at >= PROBE_INTERVAL
    }

    /// Ends a period, unless it has too few samples and all of them are slow.
    pub fn finish_period(&mut self, peer_latencies_ms: impl Iterator<Item = u8>) {
        let Some(latency) = self.min_latency else { return };
        if latency >= self.threshold && self.sample_count < MIN_SAMPLE_COUNT {
            return;
        }
        (self.min_latency, self.sample_count) = (None, 0);
        let latency_ms = round_up_milliseconds(latency);
        let (mut peer_count, mut faster_count) = (0, 0);
        for peer_latency_ms in peer_latencies_ms.filter(|&milliseconds| milliseconds > 0) {
            peer_count += 1;
            faster_count += u32::from(u32::from(peer_latency_ms) * SLOWNESS_FACTOR <= u32::from(latency_ms));
        }
        // A server that has lost its roles or a link may have a single peer left.
        let min_faster_count = if self.is_slow || latency >= FAULTY_LATENCY { 1 } else { 2 };
        self.is_slow = latency >= self.threshold
            && faster_count >= min_faster_count
            && faster_count * 4 >= peer_count * 3;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_period(disk: &mut DiskHealth, latencies_ms: &[u64], peer_latencies_ms: &[u8]) -> bool {
        for &latency_ms in latencies_ms {
            disk.record_latency(Duration::from_millis(latency_ms), RunTime::default());
        }
        disk.finish_period(peer_latencies_ms.iter().copied());
        disk.is_slow
    }

    fn is_slow(latencies_ms: &[u64], peer_latencies_ms: &[u8]) -> bool {
        run_period(&mut DiskHealth::new(Duration::from_millis(15)), latencies_ms, peer_latencies_ms)
    }

    #[test]
    fn disk_is_slow_only_if_every_write_is_and_the_peers_are_fast() {
        assert!(is_slow(&[50, 60, 55], &[1, 2, 0]));
        assert!(!is_slow(&[50, 60, 55, 2], &[1, 2]));
        assert!(!is_slow(&[50, 60], &[1, 2]));
        assert!(!is_slow(&[50, 60, 55], &[1, 2, 40, 50]));
        assert!(!is_slow(&[50, 60, 55], &[1]));
        assert!(is_slow(&[300, 300, 300], &[1]));
        assert!(!is_slow(&[10, 10, 10], &[1, 1]));
    }

    #[test]
    fn probes_continue_until_slowness_is_refuted() {
        let mut disk = DiskHealth::new(Duration::from_millis(15));
        let now = RunTime::default() + PROBE_INTERVAL;
        assert!(!run_period(&mut disk, &[400, 400], &[1, 1]) && disk.needs_probe(now));
        assert!(run_period(&mut disk, &[400], &[1, 1]) && disk.needs_probe(now));
        assert!(run_period(&mut disk, &[], &[1, 1]) && disk.needs_probe(now));
        assert!(!run_period(&mut disk, &[1], &[1, 1]) && !disk.needs_probe(now));
    }

    #[test]
    fn only_an_overdue_job_starts_probes() {
        let (mut disk, now) =
            (DiskHealth::new(Duration::from_millis(15)), RunTime::default() + PROBE_INTERVAL);
        disk.record_jobs(true, now);
        assert!(!disk.needs_probe(now) && disk.needs_probe(now + JOB_TIMEOUT));
        disk.record_jobs(false, now);
        assert!(!disk.needs_probe(now + JOB_TIMEOUT));
    }
}
