//! The state that all replicas of a server share.

use std::collections::VecDeque;

use rushkv_types::driver::{Job, JobLane};
use rushkv_types::storage::{Storage, StorageError};
use rushkv_types::{ClusterMap, Duration, FeatureVersion, Instant, Member, PartitionId, Random, ReplicaId};

use super::peers::{PeerIndex, Peers};
use super::read_states::ReadStates;
use super::watch_list::WatchList;
use crate::clock::{Clock, RunTime};
use crate::cluster::confirmation::ManagerConfirmation;
use crate::cluster::manager_link::ManagerLink;
use crate::health::server::ServerHealth;
use crate::jobs::Completion;
use crate::memory_use::MemoryUse;
use crate::snapshot::digest::DigestQueue;
use crate::snapshot::incoming::PieceQueue;
use crate::snapshot::pacing::CopyScheduler;
use crate::start_pacing::{COPY_INTERVAL, SWAP_INTERVAL, StartPacer};
use crate::storage::checkpoint_schedule::CheckpointState;
use crate::storage::shared_log::SharedLog;
use crate::{Arrival, Notification, ReplicationSettings, mark_damage};

/// The part of [`Context::get_answer_timeout`] that does not depend on the network.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(2);

pub(crate) struct Context {
    pub settings: ReplicationSettings,
    /// The incarnation is 0 until the server has registered.
    pub member: Member,
    pub map: ClusterMap,
    pub clock: Clock,
    pub random: Random,
    /// No replica on the disk has a higher id.
    pub last_replica_id: ReplicaId,
    pub peers: Peers,
    pub log: SharedLog,
    pub manager: ManagerLink,
    /// The number of the current turn. See [`Arrival::round`].
    pub round: u64,
    pub confirmation: ManagerConfirmation,
    pub reads: ReadStates,
    /// The replicas for which the server holds reads that lack a confirmation.
    pub confirmation_waiters: Vec<PartitionId>,
    pub checkpoint: CheckpointState,
    pub copies: CopyScheduler,
    pub digests: DigestQueue,
    pub pieces: PieceQueue,
    pub memory_use: MemoryUse,
    pub health: ServerHealth,
    pub watched: WatchList,
    /// The primaries that wait for a lease or a fence.
    pub header_waiters: Vec<PartitionId>,
    /// The end of the earliest fence that a primary waits for.
    pub wake_at: Instant,
    /// The log bytes that may still be sent to learners before the next tick.
    pub catch_up_budget: u64,
    pub swap_pacer: StartPacer,
    pub copy_pacer: StartPacer,
    pub notifications: VecDeque<Notification>,
    pub jobs: Vec<(JobLane, Job)>,
    /// The submitted jobs that have not completed.
    pub pending_job_count: usize,
    pub events: Vec<&'static str>,
}

impl Context {
    pub fn new(settings: ReplicationSettings, member: Member, log: SharedLog, random: Random) -> Self {
        Self {
            settings,
            member,
            map: ClusterMap::default(),
            clock: Clock::default(),
            random,
            last_replica_id: ReplicaId::default(),
            peers: Peers::default(),
            log,
            manager: ManagerLink::default(),
            round: 1,
            confirmation: ManagerConfirmation::default(),
            reads: ReadStates::default(),
            confirmation_waiters: Vec::new(),
            checkpoint: CheckpointState::default(),
            copies: CopyScheduler::default(),
            digests: DigestQueue::default(),
            pieces: PieceQueue::default(),
            memory_use: MemoryUse::default(),
            health: ServerHealth::default(),
            header_waiters: Vec::new(),
            wake_at: Instant::NEVER,
            watched: WatchList::default(),
            catch_up_budget: 0,
            swap_pacer: StartPacer::new(SWAP_INTERVAL),
            copy_pacer: StartPacer::new(COPY_INTERVAL),
            notifications: VecDeque::new(),
            jobs: Vec::new(),
            pending_job_count: 0,
            events: Vec::new(),
        }
    }

    /// Returns the cluster's active feature version, as far as this store has learned it.
    #[inline]
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.checkpoint.versions.active
    }

    pub fn get_run_time(&self) -> RunTime {
        self.clock.run_time
    }

    /// Records that a local primary needs `peer`, which keeps its lease renewed and its failure detectable for a while.
    #[inline]
    pub fn record_activity(&mut self, peer: PeerIndex) {
        self.peers[peer].monitor.record_use(self.settings.timeouts.idle_timeout, self.clock.run_time);
        self.health.has_watched_peer = true;
    }

    /// Checks once that `peer` answers, although the pair may be idle.
    pub fn watch_peer(&mut self, peer: PeerIndex) {
        self.peers[peer].monitor.start_check(&self.clock);
        self.health.has_watched_peer = true;
    }

    /// Calls [`Self::watch_peer`] for every peer that shares a partition with this server.
    pub fn watch_linked_peers(&mut self) {
        self.peers.get_linked_indices().to_vec().into_iter().for_each(|peer| self.watch_peer(peer));
    }

    /// Returns how long a read waits for `peer` before the manager is asked too. On a busy machine, round trips often exceed
    /// any multiple of their floor. A slow manager is asked later, because it gains less and may be overloaded.
    pub fn get_answer_timeout(&self, peer: PeerIndex) -> Duration {
        let (peer, now) = (&self.peers[peer], self.get_run_time());
        let (floor, tail) = (peer.monitor.window.get_floor(), peer.monitor.window.get_tail(now));
        let manager_tail = self.manager.window.get_tail(now).min(tail);
        MIN_ANSWER_TIMEOUT + peer.get_max_frame_delay() + (floor * 3).max(tail + manager_tail)
    }

    /// Returns whether `peer` has left the read of `arrival`, or a probe, unanswered for that long.
    pub fn is_answer_late(&self, peer: PeerIndex, arrival: Arrival) -> bool {
        let silence = self.peers[peer].monitor.window.get_pending_duration(self.get_run_time());
        silence.max(self.clock.now - arrival.time) >= self.get_answer_timeout(peer)
    }

    /// Returns an id above all others of this store. The tables of a snapshot then lie beyond all existing ones, and
    /// the engine adds them to its last level without a compaction (`journal/copy-pacing.md`). Each run registers at
    /// a new map revision, so the ids of deleted replicas are not used again either.
    pub fn allocate_replica_id(&mut self) -> ReplicaId {
        self.last_replica_id = ReplicaId((self.last_replica_id.0 + 1).max(self.map.revision << 24));
        self.last_replica_id
    }

    /// Returns whether `peer` may be silent only because the initial placement has not reached it.
    pub fn is_awaiting_placement(&self, peer: PeerIndex) -> bool {
        self.get_run_time() < self.health.placement_pending_until
            && !self.peers[peer].monitor.has_sent_frame()
    }

    pub fn count_event(&mut self, name: &'static str) {
        self.events.push(name);
    }

    pub fn notify_server(&mut self, notification: Notification) {
        self.notifications.push_back(notification);
    }

    pub fn submit_job(
        &mut self,
        lane: JobLane,
        job: impl FnOnce(Storage<'_>) -> Completion + Send + 'static,
    ) {
        self.pending_job_count += 1;
        self.jobs.push((lane, Box::new(|storage| Box::new(job(storage)))));
    }

    /// Takes the store out of service for good.
    pub fn fail_store(&mut self, error: StorageError) {
        if self.health.failure.is_none() && matches!(error, StorageError::DamagedTable(_)) {
            self.count_event("replication_table_damaged");
            self.health.is_marking_damage = true;
            let cause = error.clone();
            self.submit_job(JobLane::Read, move |storage| {
                mark_damage(storage.disk, &cause);
                Completion::DamageMarked
            });
        }
        if self.health.failure.is_none() {
            tracing::error!(%error, "store failed; handing over its partitions");
            self.count_event("replication_store_failed");
            self.health.failure = Some((error, self.get_run_time()));
        }
    }
}
