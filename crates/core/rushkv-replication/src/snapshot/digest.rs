//! The hash of a replica's data, and the state of its comparison with the other members.

use std::collections::VecDeque;

use crate::clock::RunTime;
use crate::storage::copy_origin::UnverifiedCopy;
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::storage::{REPLICA_PREFIX_BYTES, Scan, SnapshotId, get_replica_data_range};
use rushkv_types::{PartitionId, ReplicaId, StoreId, Version};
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

/// The digest of `replica` at `version`, from `snapshot`.
pub(crate) struct DigestJob {
    pub partition: PartitionId,
    pub replica: ReplicaId,
    pub version: Version,
    pub snapshot: SnapshotId,
}

/// The digests of a server that run or wait for a worker.
#[derive(Default)]
pub(crate) struct DigestQueue {
    pub waiting_jobs: VecDeque<DigestJob>,
    pub running_count: usize,
}

/// One member's answer in a comparison.
#[derive(Clone, Copy)]
pub(crate) struct MemberDigest {
    pub store: StoreId,
    pub digest: u64,
    pub origin: Option<UnverifiedCopy>,
}

/// The primary's record of a comparison in progress.
pub(crate) struct Comparison {
    pub version: Version,
    pub digests: Vec<MemberDigest>,
    pub started_at: RunTime,
    pub next_request_at: RunTime,
    /// The comparison has ended, and continues until these backups, whose data may be wrong, are no longer members.
    pub diverged_stores: Vec<StoreId>,
}

impl Comparison {
    /// Returns whether `member` cannot have repeated another member's error. A copy that differs from its source has not,
    /// unless that source is a copy too.
    fn is_independent(&self, member: &MemberDigest) -> bool {
        member.origin.is_none_or(|UnverifiedCopy { source }| {
            let source = self.digests.iter().find(|other| Some(other.store) == source);
            source.is_some_and(|source| source.origin.is_none() && source.digest != member.digest)
        })
    }

    /// Returns the stores whose data may be wrong. Only two independent votes for one digest clear the stores that have it.
    pub fn list_diverged_stores(&self) -> Vec<StoreId> {
        let is_confirmed = |member: &MemberDigest| {
            let votes = self.digests.iter().filter(|other| self.is_independent(other));
            let (equal, differing): (Vec<&MemberDigest>, Vec<_>) =
                votes.partition(|other| other.digest == member.digest);
            equal.len() >= 2 && equal.len() > differing.len()
        };
        let is_unanimous = self.digests.windows(2).all(|pair| pair[0].digest == pair[1].digest);
        let diverged = self.digests.iter().filter(|member| !is_unanimous && !is_confirmed(member));
        diverged.map(|member| member.store).collect()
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
