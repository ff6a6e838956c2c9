//! The decisions on the retention of the log.

use rushkv_types::retention::{ArchivePolicy, LogRetention, RetentionPolicy};
use rushkv_types::{ClusterMap, FeatureVersion};

use crate::state::AdminAction;

/// Below this, the replicas would be trimmed with a checkpoint every few seconds.
const MIN_DURATION_MS: u64 = 10_000;
const MIN_INTERVAL_MS: u64 = 100;
const MAX_INTERVAL_MS: u64 = 600_000;

/// Returns the action that sets the bounds of the retained logs of the cluster with `map`, or turns them off.
pub(super) fn decide_log_retention(
    map: &ClusterMap,
    log: Option<LogRetention>,
) -> Result<AdminAction, String> {
    let policy = read_policy(map)?;
    match log {
        Some(LogRetention { duration_ms, .. }) if duration_ms < MIN_DURATION_MS => {
            Err(format!("duration_ms is {duration_ms}; it must be at least {MIN_DURATION_MS}"))
        }
        Some(LogRetention { max_bytes: 0, .. }) => Err("max_bytes must be positive".to_owned()),
        None if policy.archive.is_some() => {
            Err("the archive needs the retained log; run `rushkv admin archive disable` first".to_owned())
        }
        _ => Ok(AdminAction::SetRetention(RetentionPolicy { log, ..policy })),
    }
}

/// Returns the action that sets the `archive` policy of the cluster with `map`. It also turns the retained log on.
pub(super) fn decide_archive(
    map: &ClusterMap,
    archive: Option<ArchivePolicy>,
) -> Result<AdminAction, String> {
    let log = read_policy(map)?.log;
    let Some(ArchivePolicy { retention_ms, interval_ms }) = archive else {
        return Ok(AdminAction::SetRetention(RetentionPolicy { log, archive }));
    };
    let log = log.unwrap_or_default();
    let max_interval_ms = (retention_ms.min(log.duration_ms) / 2).min(MAX_INTERVAL_MS);
    if !(MIN_INTERVAL_MS..=max_interval_ms).contains(&interval_ms) {
        return Err(format!(
            "interval_ms is {interval_ms}; it must be from {MIN_INTERVAL_MS} to {MAX_INTERVAL_MS}, and at most half of the \
             archive's retention of {retention_ms} ms and of the log's of {} ms",
            log.duration_ms
        ));
    }
    Ok(AdminAction::SetRetention(RetentionPolicy { log: Some(log), archive }))
}

fn read_policy(map: &ClusterMap) -> Result<RetentionPolicy, String> {
    match map.get_feature_version() {
        _ if map.partitions.is_empty() => {
            Err("the cluster has no partitions yet; run `rushkv admin init`".to_owned())
        }
        FeatureVersion::V0 => {
            Err("this needs feature version 1; run `rushkv admin upgrade finalize` first".to_owned())
        }
        _ => Ok(RetentionPolicy::read_from(map).unwrap_or_default()),
    }
}
