//! Comparing the members' data at one version.
//!
//! The primary names a version that no member has applied past. Each member ends its next checkpoint
//! exactly there, opens an engine snapshot, and hashes its replica in the background.
//!
//! A member whose digest differs from two equal ones stops serving and leaves. A snapshot then supersedes its data.

use rushkv_types::driver::JobLane;
use rushkv_types::storage::SnapshotId;
use rushkv_types::superseded::SupersessionReason;
use rushkv_types::{Duration, Member, PartitionId, ReplicaId, StoreId, Version};

use super::context::Context;
use super::follower::Follower;
use super::messages::Message;
use super::primary::Primary;
use super::progress::Progress;
use super::replica::{Replica, Role};
use super::state::ReplicaState;
use crate::jobs::Completion;
use crate::snapshot::digest::{Comparison, DigestState, compute_digest};
use crate::{Notification, Verification};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// The time that a primary allows for a comparison of digests.
pub const COMPARISON_TIMEOUT: Duration = Duration::from_secs(120);
/// A comparison whose entry has not committed after this time is abandoned, because the partition does not serve.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);

impl Context {
    pub fn submit_digest_job(
        &mut self,
        partition: PartitionId,
        replica: ReplicaId,
        version: Version,
        snapshot: SnapshotId,
    ) {
        self.submit_job(JobLane::Bulk, move |storage| {
            let result = compute_digest(storage.engine, replica, snapshot);
            storage.engine.close_snapshot(snapshot);
            Completion::DigestComputed { partition, replica, version, result }
        });
    }
}

impl Replica {
    pub fn handle_local_digest(&mut self, context: &mut Context, version: Version, digest: u64) {
        let state = &mut self.state;
        if state.digest != DigestState::Computing(version) {
            return;
        }
        state.digest = DigestState::Finished(version, digest);
        match &mut self.role {
            Role::Primary(primary) => {
                primary.record_digest(state, context, context.member.store, version, Some(digest))
            }
            Role::Follower(follower) => follower.handle_digest_request(state, context, version),
            Role::Detached => {}
        }
    }
}

impl Follower {
    pub fn handle_digest_request(&self, state: &mut ReplicaState, context: &mut Context, version: Version) {
        let digest = match state.digest {
            DigestState::Finished(finished, digest) if finished == version => Some(digest),
            DigestState::Requested(current) | DigestState::Computing(current) if current >= version => return,
            _ if state.applying_version > version || state.is_log_replica() => None,
            _ => {
                state.digest = DigestState::Requested(version);
                context.checkpoint.has_due_digest |= state.digest.is_due(state.commit_version);
                return;
            }
        };
        state.send_message(context, self.primary, Message::DigestReply { version, digest });
    }

    /// Stops acknowledging, so that the primary evicts this backup. A snapshot since `version` has reset the digest.
    pub fn handle_digest_mismatch(&self, state: &mut ReplicaState, context: &mut Context, version: Version) {
        if matches!(state.digest, DigestState::Finished(finished, _) if finished == version) {
            state.mark_diverged(context, SupersessionReason::DigestMismatch);
        }
    }
}

impl Primary {
    pub fn start_comparison(&mut self, state: &mut ReplicaState, context: &mut Context) {
        if let Some(comparison) = &self.comparison {
            if comparison.diverged_store.is_some() {
                context
                    .notify_server(Notification::Verified { partition: state.partition, verification: None });
            }
            return;
        }
        // An empty entry makes the version unique, so no member answers with an earlier result.
        let (version, now) = (self.append_entry(state, context, &[]).version, context.get_run_time());
        let comparison = Comparison {
            version,
            digests: Vec::new(),
            started_at: now,
            next_request_at: now,
            diverged_store: None,
        };
        self.comparison = Some(Box::new(comparison));
        state.digest = DigestState::Requested(version);
        self.drive_comparison(state, context);
    }

    /// Repeats the requests of a comparison, and returns whether one is in progress.
    pub fn drive_comparison(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let Some(comparison) = &mut self.comparison else { return false };
        let (version, now) = (comparison.version, context.get_run_time());
        if let Some(store) = comparison.diverged_store {
            let is_due = now >= comparison.next_request_at;
            if is_due {
                comparison.next_request_at = now + REQUEST_INTERVAL;
            }
            return self.exclude_backup(state, context, (store, version), is_due);
        }
        let timeout = if state.commit_version < version { COMMIT_TIMEOUT } else { COMPARISON_TIMEOUT };
        if now - comparison.started_at > timeout {
            self.record_digest(state, context, context.member.store, version, None);
        } else if now >= comparison.next_request_at {
            comparison.next_request_at = now + REQUEST_INTERVAL;
            for follower in self.iter_required() {
                state.send_message(context, follower.peer, Message::DigestRequest { version });
            }
        }
        true
    }

    /// Tells the backup `store` of the mismatch at `version` if that `is_due`, and returns whether it is still a member.
    fn exclude_backup(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        (store, version): (StoreId, Version),
        is_due: bool,
    ) -> bool {
        let backup = self.iter_required().find(|follower| context.peers[follower.peer].member.store == store);
        let Some(&Progress { peer, .. }) = backup else {
            (self.comparison, self.has_digest_mismatch) = (None, false);
            return false;
        };
        if is_due {
            state.send_message(context, peer, Message::DigestMismatch { version });
            // Only an unacknowledged entry causes the eviction.
            if state.log.get_last().version == state.commit_version {
                self.append_entry(state, context, &[]);
            }
        }
        true
    }

    /// Adds one member's digest to the comparison. `None` abandons the comparison.
    pub fn record_digest(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        store: StoreId,
        version: Version,
        digest: Option<u64>,
    ) {
        let partition = state.partition;
        let Some(mut comparison) = self
            .comparison
            .take_if(|comparison| comparison.version == version && comparison.diverged_store.is_none())
        else {
            return;
        };
        let Some(digest) = digest else {
            return context.notify_server(Notification::Verified { partition, verification: None });
        };
        comparison.digests.retain(|known| known.0 != store);
        comparison.digests.push((store, digest));
        let has_digest = |member: Member| comparison.digests.iter().any(|known| known.0 == member.store);
        if !context.map.partitions[partition].iter_members().all(has_digest) {
            self.comparison = Some(comparison);
            return;
        }
        comparison.diverged_store =
            comparison.find_diverged_store().filter(|_| context.can_supersede_replicas());
        let digests = std::mem::take(&mut comparison.digests);
        self.has_digest_mismatch = digests.iter().any(|known| known.1 != digest);
        if self.has_digest_mismatch {
            let (partition, version) = (partition.0, version.0);
            tracing::error!(partition, version, ?digests, "the members of a partition hold different data");
            context.count_event("replication_digest_mismatch");
        }
        context.notify_server(Notification::Verified {
            partition,
            verification: Some(Verification { version, digests }),
        });
        if comparison.diverged_store == Some(context.member.store) {
            self.stop_serving(state, context);
            state.mark_diverged(context, SupersessionReason::DigestMismatch);
            state.request_review(context);
        } else if comparison.diverged_store.is_some() {
            comparison.next_request_at = context.get_run_time();
            self.comparison = Some(comparison);
            state.request_tick(context);
        }
    }
}
