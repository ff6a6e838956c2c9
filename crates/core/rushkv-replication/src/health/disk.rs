//! Measures the local disk by the latency of log writes, the only storage jobs with a fixed cost.
//!
//! A checkpoint, a copy or a scan may be slow on a healthy disk. An overdue job of any kind therefore proves
//! nothing by itself, but makes an idle log write probe records. See [`super::engine`] for jobs that hang.

use rushkv_types::Duration;

use super::window::LatencyWindow;
use crate::clock::RunTime;

/// A disk whose writes take less than this is never an outlier.
pub(crate) const HARMLESS_DISK_LATENCY: Duration = Duration::from_millis(15);
/// Jobs are overdue when some have been pending for this long without interruption.
const JOB_TIMEOUT: Duration = Duration::from_millis(50);
/// The time between the sync of a log write and the next probe record.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct DiskMonitor {
    pub window: LatencyWindow,
    synced_at: RunTime,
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

    /// Records whether any storage job other than a log write is pending.
    #[inline]
    pub fn record_jobs(&mut self, has_pending_job: bool, now: RunTime) {
        self.busy_since = has_pending_job.then(|| self.busy_since.unwrap_or(now));
    }

    /// Returns whether an idle log should write a probe record: a sync is awaited, a job is overdue, or the latest write
    /// took longer than `max_floor`, which further samples must confirm or refute.
    pub fn needs_probe(&self, max_floor: Duration, now: RunTime) -> bool {
        let is_overdue = self.busy_since.is_some_and(|since| now - since >= JOB_TIMEOUT);
        self.is_sync_awaited
            || (is_overdue || self.window.get_latest() > Some(max_floor))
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
