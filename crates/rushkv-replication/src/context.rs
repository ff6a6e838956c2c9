//! The state that all replicas of a server share.

use std::collections::VecDeque;

use rushkv_types::driver::{Job, JobLane};
use rushkv_types::storage::{Storage, StorageError};
use rushkv_types::{ClusterMap, Duration, Member, PartitionId, Random, ReplicaId};

use crate::checkpoint::CheckpointState;
use crate::clock::{Clock, RunTime, TimeoutFloor};
use crate::copy_pacing::CopyScheduler;
use crate::copy_receiver::PieceQueue;
use crate::disk_health::DiskHealth;
use crate::jobs::Completion;
use crate::link_health::{LinkHealth, MAX_SLACK};
use crate::manager_link::ManagerLink;
use crate::peers::{PeerIndex, Peers};
use crate::saturation::SaturationDetector;
use crate::shared_log::SharedLog;
use crate::start_pacing::{COPY_INTERVAL, SWAP_INTERVAL, StartPacer};
use crate::{Notification, ReplicationSettings, mark_damage};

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
    pub checkpoint: CheckpointState,
    pub copies: CopyScheduler,
    pub pieces: PieceQueue,
    pub health: Health,
    pub timeout_floor: TimeoutFloor,
    /// The partitions that the next tick visits. All others cost nothing per tick.
    pub watched: Vec<PartitionId>,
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

/// Whether this server should be a member of anything.
#[derive(Default)]
pub(crate) struct Health {
    /// Since when the server has been stopping, failed, or waiting for its disk.
    pub unfit_since: Option<RunTime>,
    pub is_stopping: bool,
    /// The error that took the store out of service, and its time.
    pub failure: Option<(StorageError, RunTime)>,
    /// The marker of a damaged table is not durable yet.
    pub is_marking_damage: bool,

    /// When a primary last needed a reconfiguration in order to make progress.
    pub blocked_at: Option<RunTime>,
    /// Most peers have recently been silent at once, so the fault was probably on this server's own link.
    pub link_suspected_until: RunTime,
    /// Until then a peer that has sent nothing may still be waiting for the initial placement, and is not accused.
    pub placement_pending_until: RunTime,
    /// Some peer needs backpressure, so writes must check the members of their partition.
    pub has_backlogged_peer: bool,
    pub saturation: SaturationDetector,
    pub disk: DiskHealth,
    pub link: LinkHealth,
}

impl Context {
    pub fn new(settings: ReplicationSettings, member: Member, log: SharedLog, random: Random) -> Self {
        let disk = DiskHealth::new(settings.min_eviction_timeout / 2);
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
            checkpoint: CheckpointState::default(),
            copies: CopyScheduler::default(),
            pieces: PieceQueue::default(),
            health: Health { disk, ..Health::default() },
            timeout_floor: TimeoutFloor::default(),
            watched: Vec::new(),
            catch_up_budget: 0,
            swap_pacer: StartPacer::new(SWAP_INTERVAL),
            copy_pacer: StartPacer::new(COPY_INTERVAL),
            notifications: VecDeque::new(),
            jobs: Vec::new(),
            pending_job_count: 0,
            events: Vec::new(),
        }
    }

    pub fn get_run_time(&self) -> RunTime {
        self.clock.run_time
    }

    /// Returns whether this server needs a reconfiguration and receives no answer from a manager.
    pub fn is_cut_off(&self) -> bool {
        let (now, timeout) = (self.clock.run_time, self.settings.heartbeat_interval * 5);
        !self.manager.has_answered_within(timeout, now)
            && self.health.blocked_at.is_some_and(|blocked_at| now - blocked_at < timeout * 2)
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
        self.get_run_time() < self.health.placement_pending_until && !self.peers[peer].has_sent_frame()
    }

    /// Returns the slack for a peer that has yet to receive its map, to connect, and to send its first frame.
    pub fn get_initial_slack(&self) -> Duration {
        let announced = self.peers.linked.iter().map(|&index| self.peers[index].network_slack_ms);
        self.health.link.get_network_slack(announced.max().unwrap_or(0)).min(MAX_SLACK)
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

    /// Returns the upper bound of [`Self::compute_lag_timeout`].
    pub fn get_max_lag_timeout(&self) -> Duration {
        self.settings.max_eviction_timeout * self.health.saturation.get_tolerance_factor(self.get_run_time())
    }

    /// Returns how long a member whose recent latency peaked at `peak` may lag behind all others.
    pub fn compute_lag_timeout(&self, peak: Duration) -> Duration {
        if self.health.saturation.is_saturated(self.get_run_time()) {
            return self.get_max_lag_timeout();
        }
        let timeout = (peak * 3 / 2).max(self.timeout_floor.get_timeout());
        timeout.clamp(self.settings.min_eviction_timeout, self.settings.max_eviction_timeout)
    }

    /// Records that a late member has caught up after lagging for `lag_duration`.
    #[cold]
    pub fn record_recovery(&mut self, peer: PeerIndex, lag_duration: Duration) {
        tracing::debug!(?lag_duration, "a late backup has caught up");
        // No permitted timeout would have outlasted a longer stall.
        if lag_duration <= self.settings.max_eviction_timeout {
            self.count_event("replication_eviction_needless");
            self.peers[peer].excuse_eviction();
            let timeout = self.timeout_floor.get_timeout().max(self.settings.min_eviction_timeout);
            let timeout = timeout.min(self.settings.max_eviction_timeout);
            self.timeout_floor.record_needless_eviction(timeout, self.get_run_time());
        }
    }
}
