//! The hash of a replica's data, and the state of its comparison with the other members.

use crate::clock::RunTime;
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::storage::{REPLICA_PREFIX_BYTES, Scan, SnapshotId, get_replica_data_range};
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
    /// The comparison has ended, and continues until this backup, whose digest differs, is no longer a member.
    pub diverged_store: Option<StoreId>,
}

impl Comparison {
    /// Returns the only store whose digest differs, if at least two others agree.
    pub fn find_diverged_store(&self) -> Option<StoreId> {
        let is_outlier = |&&(store, digest): &&(StoreId, u64)| {
            let others: Vec<_> =
                self.digests.iter().filter(|other| other.0 != store).map(|other| other.1).collect();
            others.len() >= 2 && others.iter().all(|&other| other == others[0] && other != digest)
        };
        self.digests.iter().find(is_outlier).map(|outlier| outlier.0)
    }
}

pub(crate) fn compute_digest(
    engine: &dyn Engine,
    replica: ReplicaId,
    snapshot: SnapshotId,
) -> StorageResult<u64> {
    let range = get_replica_data_range(replica);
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
