//! Measures the local disk by the latency of log writes, the only storage jobs with a fixed cost.
//!
//! A checkpoint, a copy or a scan may be slow on a healthy disk. An overdue job of any kind therefore proves
//! nothing by itself, but makes an idle log write probe records. See [`super::engine`] for jobs that hang.

use rushkv_types::Duration;

use super::classifier::{Baseline, Health, classify_resource};
use super::window::LatencyWindow;
use crate::clock::RunTime;

/// A disk whose writes take less than this is never an outlier.
pub(crate) const HARMLESS_DISK_LATENCY: Duration = Duration::from_millis(15);
/// A disk is slow once each of its writes has been an outlier for this long. Its floor needs twice as long to rise.
const MIN_OUTLIER_DURATION: Duration = Duration::from_millis(250);
/// A stall of all disks counts up to this length, and is forgotten within this multiple of its length.
const MAX_COMMON_STALL: Duration = Duration::from_secs(2);
const COMMON_STALL_LIFETIME_FACTOR: u32 = 8;
/// Jobs are overdue when some have been pending for this long without interruption.
const JOB_TIMEOUT: Duration = Duration::from_millis(50);
/// The time between the sync of a log write and the next probe record.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct DiskMonitor {
    pub window: LatencyWindow,
    /// The same latencies without the estimated share of long turns. They only pace the log, and are not comparable between servers.
    pub sync_costs: LatencyWindow,
    synced_at: RunTime,
    /// The latest time at which the latest write was no outlier among those of the peers.
    normal_at: RunTime,
    /// The longest recent stall that the disks of all peers have shared, and its end.
    pub common_stall: Duration,
    common_stall_at: RunTime,
    /// This disk has finished no normal write since that stall.
    pub is_in_common_stall: bool,
    busy_since: Option<RunTime>,
    /// A status request waits for the sync of a log write.
    pub is_sync_awaited: bool,
}

impl DiskMonitor {
    pub fn record_latency(&mut self, latency: Duration, now: RunTime) {
        self.window.record_sample(latency, now);
        self.synced_at = now;
        self.is_sync_awaited = false;
    }

    /// Returns the health of the disk. `baseline` describes the present and the floor the past, so the floor alone would make
    /// an outlier of the last disk to recover from a common slowdown.
    pub fn classify_disk(&mut self, baseline: Baseline, now: RunTime) -> Health {
        if self.window.get_latest() <= Some(baseline.max_floor) {
            self.normal_at = now;
        }
        match classify_resource(&self.window, baseline, now) {
            Health::Slow if now - self.normal_at < MIN_OUTLIER_DURATION => Health::Healthy,
            health => health,
        }
    }

    /// Records that the disks of all peers are stalled, so that the age of the pending write is normal.
    pub fn record_common_stall(&mut self, now: RunTime) {
        let duration = self.window.get_pending_duration(now).min(MAX_COMMON_STALL);
        if duration > self.get_common_stall(now) {
            (self.common_stall, self.common_stall_at) = (duration, now);
        }
    }

    pub fn get_common_stall(&self, now: RunTime) -> Duration {
        self.common_stall.saturating_sub((now - self.common_stall_at) / COMMON_STALL_LIFETIME_FACTOR)
    }

    /// Records whether any storage job other than a log write is pending.
    #[inline]
    pub fn record_jobs(&mut self, has_pending_job: bool, now: RunTime) {
        self.busy_since = has_pending_job.then(|| self.busy_since.unwrap_or(now));
    }

    /// Returns whether an idle log should write a probe record: a sync is awaited, a job is overdue, or the latest write
    /// took longer than `max_floor` or was part of a common stall, which further samples must confirm or refute.
    pub fn needs_probe(&self, max_floor: Duration, now: RunTime) -> bool {
        let is_overdue = self.busy_since.is_some_and(|since| now - since >= JOB_TIMEOUT);
        self.is_sync_awaited
            || (is_overdue || self.is_in_common_stall || self.window.get_latest() > Some(max_floor))
                && now - self.synced_at >= PROBE_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_continue_until_slowness_is_refuted() {
        let (mut disk, now) = (DiskMonitor::default(), RunTime::default() + PROBE_INTERVAL);
        for (latency_ms, needs_probe) in [(400, true), (1, false)] {
            disk.record_latency(Duration::from_millis(latency_ms), RunTime::default());
            assert_eq!(disk.needs_probe(HARMLESS_DISK_LATENCY, now), needs_probe);
        }
    }

    #[test]
    fn only_an_overdue_job_starts_probes() {
        let (mut disk, now) = (DiskMonitor::default(), RunTime::default() + PROBE_INTERVAL);
        disk.record_jobs(true, now);
        assert!(!disk.needs_probe(HARMLESS_DISK_LATENCY, now));
        assert!(disk.needs_probe(HARMLESS_DISK_LATENCY, now + JOB_TIMEOUT));
        disk.record_jobs(false, now);
        assert!(!disk.needs_probe(HARMLESS_DISK_LATENCY, now + JOB_TIMEOUT));
    }
}
