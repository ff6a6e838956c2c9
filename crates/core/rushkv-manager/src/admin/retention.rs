//! The decisions on the retention of the log.

use rushkv_types::retention::{LogRetention, RetentionPolicy};
use rushkv_types::{ClusterMap, FeatureVersion};

use crate::state::AdminAction;

/// Below this, the replicas would be trimmed with a checkpoint every few seconds.
const MIN_DURATION_MS: u64 = 10_000;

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
        _ => Ok(AdminAction::SetRetention(RetentionPolicy { log, ..policy })),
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
