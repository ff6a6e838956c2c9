//! The hash of a replica's data, and the state of its comparison with the other members.

use crate::clock::RunTime;
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::storage::{REPLICA_PREFIX_BYTES, Scan, SnapshotId, get_replica_range};
use rushkv_types::{ReplicaId, StoreId, Version};
use xxhash_rust::xxh3::Xxh3Default;

/// A replica's own part in a comparison.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum DigestState {
    #[default]
    Idle,
    Requested(Version),
    Computing(Version),
    Finished(Version, u64),
}

impl DigestState {
    #[inline]
    pub fn is_due(self, commit_version: Version) -> bool {
        matches!(self, Self::Requested(version) if version <= commit_version)
    }

    /// Returns the version at which the next checkpoint must end.
    pub fn take_due_version(&mut self, commit_version: Version) -> Option<Version> {
        let Self::Requested(version) = *self else { return None };
        (version <= commit_version).then(|| {
            *self = Self::Computing(version);
            version
        })
    }
}

/// The primary's record of a comparison in progress.
pub(crate) struct Comparison {
    pub version: Version,
    pub digests: Vec<(StoreId, u64)>,
    pub started_at: RunTime,
    pub next_request_at: RunTime,
}

pub(crate) fn compute_digest(
    engine: &dyn Engine,
    replica: ReplicaId,
    snapshot: SnapshotId,
) -> StorageResult<u64> {
    let range = get_replica_range(replica);
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: Some(snapshot) };
    let mut hasher = Xxh3Default::new();
    engine.scan_range(scan, &mut |key, value| {
        for field in [&key[REPLICA_PREFIX_BYTES..], value] {
            hasher.update(&(field.len() as u32).to_le_bytes());
            hasher.update(field);
        }
        true
    })?;
    Ok(hasher.digest())
}
