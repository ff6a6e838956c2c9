//! A server's view of its own health.

use super::classifier::HealthRecord;
use super::disk::DiskMonitor;
use super::engine::EngineMonitor;
use super::saturation::SaturationDetector;
use super::starvation::StarvationMeter;
use crate::clock::RunTime;
use rushkv_types::Duration;
use rushkv_types::server_details::{ArchiveReport, UsersDigest};
use rushkv_types::standby::ActivityChanges;
use rushkv_types::starvation::CpuUsage;
use rushkv_types::storage::StorageError;

#[derive(Default)]
pub(crate) struct ServerHealth {
    /// Since when the server has been stopping, failed, or waiting for its disk.
    pub unfit_since: Option<RunTime>,
    pub is_stopping: bool,
    /// The error that took the store out of service, and its time.
    pub failure: Option<(StorageError, RunTime)>,
    /// The marker of a damaged table is not durable yet.
    pub is_marking_damage: bool,
    pub disk: DiskMonitor,
    pub engine: EngineMonitor,
    pub saturation: SaturationDetector,
    pub starvation: StarvationMeter,
    /// The latest answer of a manager has told this server to leave while it lacks CPU time.
    pub is_excluded: bool,
    /// The number of pops whose undelivered items only this server has.
    pub pending_return_count: u32,
    pub activity_changes: ActivityChanges,
    pub archive_report: Option<ArchiveReport>,
    pub users_digest: Option<UsersDigest>,
    /// The entries that the followers have appended since the previous report.
    pub backup_write_count: u64,

    /// The timeout of a peer that has shown no latency of its own.
    pub common_timeout: Duration,
    /// The recent peak latency of the median disk among this server and its peers.
    pub median_disk_peak: Duration,
    pub manager: HealthRecord,
    /// When a partition last needed a reconfiguration.
    pub needed_manager_at: Option<RunTime>,
    /// Until this time, the latest failures were probably those of this server's own link.
    pub link_suspected_until: RunTime,
    /// No random server is probed for a working link before this time.
    pub next_random_probe_at: RunTime,
    /// Until then a peer that has sent nothing may still be waiting for the initial placement.
    pub placement_pending_until: RunTime,
    /// Some peer needs backpressure, so writes must check the members of their partition.
    pub has_backlogged_peer: bool,
    /// The same for a full disk.
    pub has_full_peer: bool,
    pub has_watched_peer: bool,
    /// The latest request of a stock client, until the idle timeout has passed.
    pub stock_request_at: Option<RunTime>,
    /// A primary has found a late member or disk since the last classification.
    pub has_new_lag: bool,
}

impl ServerHealth {
    /// Returns the usage in the `interval` since the previous report, and resets its counters.
    pub fn take_cpu_usage(&mut self, interval: Duration, now: RunTime) -> CpuUsage {
        let compute_share = |amount: u128, scale: u128| amount * scale / interval.as_micros().max(1);
        let take_percent =
            |duration: &mut Duration| compute_share(std::mem::take(duration).as_micros(), 100).min(100) as u8;
        let backup_write_rate = compute_share(std::mem::take(&mut self.backup_write_count).into(), 1_000_000);
        let demand_percent = take_percent(&mut self.starvation.unreported_demand);
        CpuUsage {
            wait_percent: take_percent(&mut self.starvation.unreported_wait),
            busy_percent: if self.saturation.is_saturated(now) { demand_percent } else { 0 },
            backup_write_rate: u32::try_from(backup_write_rate).unwrap_or(u32::MAX),
        }
    }
}
