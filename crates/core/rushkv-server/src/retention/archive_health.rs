//! What one server knows about the store of the archive, regardless of the partitions that it leads.

use std::collections::BTreeSet;

use rushkv_types::server_details::ArchiveReport;
use rushkv_types::{ClusterMap, Duration, Instant, StoreId};

use super::tuning::archive as tuning;

/// The result of the progress uploads, which every server makes, and the recent failures.
pub(super) struct ArchiveHealth {
    /// When this process learned that the archive is on.
    pub enabled_at: Instant,
    /// The start of the last progress upload to a shared store, or else `enabled_at`.
    pub reached_at: Instant,
    /// The store has the progress of more than half of the primaries. Otherwise it may be an empty mount point.
    pub is_shared: bool,
    /// The latest error since `reached_at`, or shortly before it.
    error: Option<(Instant, String)>,
    gap_at: Option<Instant>,
}

impl ArchiveHealth {
    pub fn new(now: Instant) -> Self {
        Self { enabled_at: now, reached_at: now, is_shared: false, error: None, gap_at: None }
    }

    /// Records a successful progress upload that began at `started_at`, and the `servers` in the store if it has listed them.
    pub fn record_upload(
        &mut self,
        started_at: Instant,
        servers: Option<BTreeSet<StoreId>>,
        map: &ClusterMap,
    ) {
        if let Some(servers) = servers {
            let primaries: BTreeSet<_> = map.partitions.iter().map(|each| each.primary.store).collect();
            let (count, total) = (primaries.intersection(&servers).count(), primaries.len());
            self.is_shared = 2 * count > total;
            if !self.is_shared {
                let message = format!(
                    "only {count} of the {total} servers with primaries have written to the location in this server's \
                     --archive, which all must share"
                );
                self.record_error(started_at, message);
            }
        }
        if self.is_shared {
            self.reached_at = self.reached_at.max(started_at);
        }
    }

    pub fn record_error(&mut self, now: Instant, mut message: String) {
        message.truncate(message.floor_char_boundary(tuning::MAX_ERROR_BYTES));
        self.error = Some((now, message));
    }

    pub fn record_gap(&mut self, now: Instant) {
        self.gap_at = Some(now);
    }

    /// Returns what the managers must tell the operator. `lag` and `is_pinned` are those of the server's partitions.
    pub fn build_report(
        &self,
        now: Instant,
        lag: Duration,
        interval: Duration,
        is_pinned: bool,
    ) -> Option<ArchiveReport> {
        let lag = lag.max(now - self.reached_at);
        let is_behind = lag > 2 * interval + tuning::REPORTED_LAG_MARGIN;
        let error = self.error.as_ref().filter(|(time, _)| is_behind && now - *time <= lag);
        let has_gap = self.gap_at.is_some_and(|time| now - time < tuning::GAP_REPORT_DURATION);
        (is_behind || has_gap || is_pinned).then(|| ArchiveReport {
            lag_s: is_behind.then_some(lag.as_secs()),
            error: error.map(|(_, message)| message.clone()),
            has_gap,
            is_pinned,
        })
    }
}
