//! Comparing the members' data at one version.
//!
//! The primary names a version that no member has applied past. Each member ends its next checkpoint
//! exactly there, opens an engine snapshot, and hashes its replica in the background.
//!
//! After a difference, each member stops serving unless two independent members have its digest. It gives no snapshot, and
//! one from a remaining member supersedes its data. If none remains, the partition waits for a replica that can catch up
//! from the log, or for a forced recovery.

use rushkv_types::driver::JobLane;
use rushkv_types::superseded::SupersessionReason;
use rushkv_types::{Duration, FeatureVersion, Member, REPLICA_COUNT, StoreId, Version};

use super::context::Context;
use super::follower::Follower;
use super::messages::Message;
use super::primary::Primary;
use super::replica::{Replica, Role};
use super::state::ReplicaState;
use crate::jobs::Completion;
use crate::snapshot::digest::{Comparison, DigestJob, DigestState, MemberDigest, compute_digest};
use crate::storage::copy_origin::UnverifiedCopy;
use crate::{Notification, Verification};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// The time that a primary allows for a comparison of digests.
pub const COMPARISON_TIMEOUT: Duration = Duration::from_secs(120);
/// A comparison whose entry has not committed after this time is abandoned, because the partition does not serve.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A digest occupies a worker of [`JobLane::Bulk`] for a whole replica, so one of its three workers stays free for short jobs.
const MAX_RUNNING_DIGESTS: usize = 2;

impl Context {
    pub fn submit_digest_job(&mut self, job: DigestJob) {
        if self.digests.running_count >= MAX_RUNNING_DIGESTS {
            self.count_event("replication_digest_queued");
            return self.digests.waiting_jobs.push_back(job);
        }
        self.digests.running_count += 1;
        let DigestJob { partition, replica, version, snapshot } = job;
        self.submit_job(JobLane::Bulk, move |storage| {
            let result = compute_digest(storage.engine, replica, snapshot);
            storage.engine.close_snapshot(snapshot);
            Completion::DigestComputed { partition, replica, version, result }
        });
    }

    /// Follows the completion of a digest, and starts the next one.
    pub fn finish_digest_job(&mut self) {
        self.digests.running_count -= 1;
        if let Some(job) = self.digests.waiting_jobs.pop_front() {
            self.submit_digest_job(job);
        }
    }
}

impl ReplicaState {
    fn get_unverified_origin(&self) -> Option<UnverifiedCopy> {
        self.extensions.get().unwrap_or(Some(UnverifiedCopy::default()))
    }

    /// Records that two other members have this replica's digest at `version`. A snapshot since then has reset the digest.
    pub fn confirm_copy(&mut self, context: &mut Context, version: Version) {
        if self.get_unverified_origin().is_some()
            && matches!(self.digest, DigestState::Finished(finished, _) if finished == version)
        {
            self.extensions.remove::<UnverifiedCopy>();
            (self.is_dirty, context.checkpoint.has_changes) = (true, true);
            context.count_event("replication_copy_verified");
        }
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
                let (store, origin) = (context.member.store, state.get_unverified_origin());
                primary.record_digest(state, context, version, Some(MemberDigest { store, digest, origin }))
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
        let origin =
            state.get_unverified_origin().filter(|_| context.get_feature_version() >= FeatureVersion::V2);
        let message = match (digest, origin) {
            (Some(digest), Some(UnverifiedCopy { source })) => {
                Message::CopyDigestReply { version, digest, source }
            }
            _ => Message::DigestReply { version, digest },
        };
        state.send_message(context, self.primary, message);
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
            if !comparison.diverged_stores.is_empty() {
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
            diverged_stores: Vec::new(),
        };
        self.comparison = Some(Box::new(comparison));
        state.digest = DigestState::Requested(version);
        self.drive_comparison(state, context);
    }

    /// Repeats the requests of a comparison, and returns whether one is in progress.
    pub fn drive_comparison(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let Some(comparison) = &mut self.comparison else { return false };
        let (version, now) = (comparison.version, context.get_run_time());
        if !comparison.diverged_stores.is_empty() {
            let is_due = now >= comparison.next_request_at;
            if is_due {
                comparison.next_request_at = now + REQUEST_INTERVAL;
            }
            return self.exclude_backups(state, context, version, is_due);
        }
        let timeout = if state.commit_version < version { COMMIT_TIMEOUT } else { COMPARISON_TIMEOUT };
        if now - comparison.started_at > timeout {
            self.record_digest(state, context, version, None);
        } else if now >= comparison.next_request_at {
            comparison.next_request_at = now + REQUEST_INTERVAL;
            for follower in self.iter_required() {
                state.send_message(context, follower.peer, Message::DigestRequest { version });
            }
        }
        true
    }

    /// Returns whether a comparison has found that the data of the backup `store` may be wrong.
    pub fn is_diverged(&self, store: StoreId) -> bool {
        self.comparison.as_ref().is_some_and(|comparison| comparison.diverged_stores.contains(&store))
    }

    /// Tells the diverged backups of the mismatch at `version` if that `is_due`, and returns whether one is still a member.
    fn exclude_backups(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        version: Version,
        is_due: bool,
    ) -> bool {
        let peers = self.iter_required().map(|follower| follower.peer);
        let peers: Vec<_> =
            peers.filter(|&peer| self.is_diverged(context.peers[peer].member.store)).collect();
        if peers.is_empty() {
            (self.comparison, self.has_digest_mismatch) = (None, state.divergence.is_some());
            return false;
        }
        if is_due {
            peers
                .iter()
                .for_each(|&peer| state.send_message(context, peer, Message::DigestMismatch { version }));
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
        version: Version,
        digest: Option<MemberDigest>,
    ) {
        let partition = state.partition;
        let Some(mut comparison) = self
            .comparison
            .take_if(|comparison| comparison.version == version && comparison.diverged_stores.is_empty())
        else {
            return;
        };
        let Some(digest) = digest else {
            return context.notify_server(Notification::Verified { partition, verification: None });
        };
        comparison.digests.retain(|known| known.store != digest.store);
        comparison.digests.push(digest);
        let has_digest = |member: Member| comparison.digests.iter().any(|known| known.store == member.store);
        if !context.map.partitions[partition].iter_members().all(has_digest) {
            self.comparison = Some(comparison);
            return;
        }
        let mut diverged_stores = comparison.list_diverged_stores();
        let digests: Vec<_> = comparison.digests.iter().map(|known| (known.store, known.digest)).collect();
        self.has_digest_mismatch = !diverged_stores.is_empty();
        if self.has_digest_mismatch {
            let (partition, version) = (partition.0, version.0);
            tracing::error!(partition, version, ?digests, "the members of a partition hold different data");
            context.count_event("replication_digest_mismatch");
        } else if digests.len() >= REPLICA_COUNT {
            self.confirm_copies(state, context, &comparison);
        }
        context.notify_server(Notification::Verified {
            partition,
            verification: Some(Verification { version, digests }),
        });
        let is_primary_diverged = diverged_stores.contains(&context.member.store);
        if is_primary_diverged {
            self.stop_serving(state, context);
        }
        // The repair would otherwise delete data that may be correct.
        if !context.can_supersede_replicas() {
            return;
        }
        if is_primary_diverged {
            diverged_stores.retain(|&store| store != context.member.store);
            state.mark_diverged(context, SupersessionReason::DigestMismatch);
            state.request_review(context);
        }
        if !diverged_stores.is_empty() {
            (comparison.diverged_stores, comparison.next_request_at) =
                (diverged_stores, context.get_run_time());
            self.comparison = Some(comparison);
            state.request_tick(context);
        }
    }

    /// Makes the copies in the unanimous `comparison` independent votes. The next comparison repeats a lost message.
    fn confirm_copies(&self, state: &mut ReplicaState, context: &mut Context, comparison: &Comparison) {
        let version = comparison.version;
        state.confirm_copy(context, version);
        for follower in self.iter_required() {
            let store = context.peers[follower.peer].member.store;
            if comparison.digests.iter().any(|known| known.store == store && known.origin.is_some()) {
                state.send_message(context, follower.peer, Message::DigestMatch { version });
            }
        }
    }
}
