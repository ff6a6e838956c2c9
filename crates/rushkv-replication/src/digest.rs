//! Comparing the members' data at one version.
//!
//! The primary names a version that no member has applied past. Each member ends its next checkpoint
//! exactly there, opens an engine snapshot, and hashes its replica in the background.

use rushkv_types::driver::JobLane;
use rushkv_types::storage::{REPLICA_PREFIX_BYTES, Scan, SnapshotId, get_replica_range};
use rushkv_types::{Duration, Member, PartitionId, ReplicaId, StoreId, Version};
use xxhash_rust::xxh3::Xxh3Default;

use crate::clock::RunTime;
use crate::context::Context;
use crate::jobs::Completion;
use crate::messages::Message;
use crate::replica::{Replica, Role};
use crate::{Notification, Verification};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// The time that a primary allows for a comparison of digests.
pub const COMPARISON_TIMEOUT: Duration = Duration::from_secs(120);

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
    version: Version,
    digests: Vec<(StoreId, u64)>,
    started_at: RunTime,
    next_request_at: RunTime,
}

impl Context {
    pub fn submit_digest_job(
        &mut self,
        partition: PartitionId,
        replica: ReplicaId,
        version: Version,
        snapshot: SnapshotId,
    ) {
        self.submit_job(JobLane::Bulk, move |storage| {
            let range = get_replica_range(replica);
            let scan =
                Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: Some(snapshot) };
            let mut hasher = Xxh3Default::new();
            let result = storage.engine.scan_range(scan, &mut |key, value| {
                for field in [&key[REPLICA_PREFIX_BYTES..], value] {
                    hasher.update(&(field.len() as u32).to_le_bytes());
                    hasher.update(field);
                }
                true
            });
            storage.engine.close_snapshot(snapshot);
            Completion::DigestComputed {
                partition,
                replica,
                version,
                result: result.map(|()| hasher.digest()),
            }
        });
    }
}

impl Replica {
    pub fn start_comparison(&mut self, context: &mut Context) {
        let primary = self.role.expect_primary();
        if primary.comparison.is_some() {
            return;
        }
        // An empty entry makes the version unique, so no member answers with an earlier result.
        let version = self.append_as_primary(context, &[]).version;
        let now = context.get_run_time();
        let comparison = Comparison { version, digests: Vec::new(), started_at: now, next_request_at: now };
        self.role.expect_primary().comparison = Some(Box::new(comparison));
        self.digest = DigestState::Requested(version);
        self.drive_comparison(context);
    }

    /// Repeats the requests of a comparison, and returns whether one is in progress.
    pub fn drive_comparison(&mut self, context: &mut Context) -> bool {
        let now = context.get_run_time();
        let primary = self.role.expect_primary();
        let Some(comparison) = &mut primary.comparison else { return false };
        let version = comparison.version;
        if now - comparison.started_at > COMPARISON_TIMEOUT {
            self.record_digest(context, context.member.store, version, None);
        } else if now >= comparison.next_request_at {
            comparison.next_request_at = now + REQUEST_INTERVAL;
            let required = primary.followers.iter().filter(|follower| follower.is_required());
            for peer in required.map(|follower| follower.peer).collect::<Vec<_>>() {
                self.send_message(context, peer, Message::DigestRequest { version });
            }
        }
        true
    }

    pub fn handle_digest_request(&mut self, context: &mut Context, version: Version) {
        let digest = match self.digest {
            DigestState::Finished(finished, digest) if finished == version => Some(digest),
            DigestState::Requested(current) | DigestState::Computing(current) if current >= version => return,
            _ if self.applying_version > version => None,
            _ => {
                self.digest = DigestState::Requested(version);
                context.checkpoint.has_due_digest |= self.digest.is_due(self.commit_version);
                return;
            }
        };
        let peer = self.role.expect_follower().primary;
        self.send_message(context, peer, Message::DigestReply { version, digest });
    }

    pub fn handle_local_digest(&mut self, context: &mut Context, version: Version, digest: u64) {
        if self.digest != DigestState::Computing(version) {
            return;
        }
        self.digest = DigestState::Finished(version, digest);
        match self.role {
            Role::Primary(_) => self.record_digest(context, context.member.store, version, Some(digest)),
            Role::Follower(_) => self.handle_digest_request(context, version),
            Role::Detached => {}
        }
    }

    /// Adds one member's digest to the comparison. `None` abandons the comparison.
    pub fn record_digest(
        &mut self,
        context: &mut Context,
        store: StoreId,
        version: Version,
        digest: Option<u64>,
    ) {
        let (partition, primary) = (self.partition, self.role.expect_primary());
        let Some(mut comparison) = primary.comparison.take_if(|comparison| comparison.version == version)
        else {
            return;
        };
        let Some(digest) = digest else {
            return context.notify_server(Notification::Verified { partition, verification: None });
        };
        comparison.digests.retain(|known| known.0 != store);
        comparison.digests.push((store, digest));
        let has_digest = |member: Member| comparison.digests.iter().any(|known| known.0 == member.store);
        if !context.map.partitions[partition as usize].iter_members().all(has_digest) {
            primary.comparison = Some(comparison);
            return;
        }
        let digests = comparison.digests;
        primary.has_digest_mismatch = digests.iter().any(|known| known.1 != digest);
        if primary.has_digest_mismatch {
            tracing::error!(partition, version, ?digests, "the members of a partition hold different data");
            context.count_event("replication_digest_mismatch");
        }
        context.notify_server(Notification::Verified {
            partition,
            verification: Some(Verification { version, digests }),
        });
    }
}
