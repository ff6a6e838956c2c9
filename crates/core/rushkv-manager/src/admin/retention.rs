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
    check_policy(RetentionPolicy { log, ..read_policy(map)? }).map(AdminAction::SetRetention)
}

/// Returns the action that sets the `archive` policy of the cluster with `map`. It also turns the retained log on.
pub(super) fn decide_archive(
    map: &ClusterMap,
    archive: Option<ArchivePolicy>,
) -> Result<AdminAction, String> {
    let log = read_policy(map)?.log.or(archive.map(|_| LogRetention::default()));
    check_policy(RetentionPolicy { log, archive }).map(AdminAction::SetRetention)
}

/// Returns `policy` if each setting is valid, and the log outlasts the uploads of the archive.
fn check_policy(policy: RetentionPolicy) -> Result<RetentionPolicy, String> {
    match (policy.log, policy.archive) {
        (Some(LogRetention { duration_ms, .. }), _) if duration_ms < MIN_DURATION_MS => {
            Err(format!("duration_ms is {duration_ms}; it must be at least {MIN_DURATION_MS}"))
        }
        (Some(LogRetention { max_bytes: 0, .. }), _) => Err("max_bytes must be positive".to_owned()),
        (None, Some(_)) => {
            Err("the archive needs the retained log; run `rushkv admin archive disable` first".to_owned())
        }
        (Some(LogRetention { duration_ms, .. }), Some(ArchivePolicy { retention_ms, interval_ms }))
            if !(MIN_INTERVAL_MS..=(retention_ms.min(duration_ms) / 2).min(MAX_INTERVAL_MS))
                .contains(&interval_ms) =>
        {
            Err(format!(
                "the archive's interval_ms is {interval_ms}; it must be from {MIN_INTERVAL_MS} to {MAX_INTERVAL_MS}, and at most \
                 half of the archive's retention of {retention_ms} ms and of the log's of {duration_ms} ms"
            ))
        }
        _ => Ok(policy),
    }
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
