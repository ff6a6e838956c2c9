//! The manager node: routes events to Raft and, while it leads, to the leader's soft state.

use rushkv_types::control::ToManager;
use rushkv_types::driver::{Event, Host, JobOutput, Node};
use rushkv_types::frame::{FrameError, FrameKind, split_frame, take_value};
use rushkv_types::storage::{Storage, StorageResult};
use rushkv_types::{ClusterMap, Instant, PartitionId, Random, StoreId};

use crate::ManagerSettings;
use crate::admin::{LeaderlessHandler, ManagerProbe};
use crate::consensus::Consensus;
use crate::leader::{Leader, LeaderOutput};
use crate::reach::ReachCounter;
use crate::state::Effects;

/// One manager.
pub struct Manager {
    settings: ManagerSettings,
    consensus: Consensus,
    leader: Option<Leader>,
    /// The number of times that `leader` has been created. Identifies the owner of a job.
    leadership_count: u64,
    leaderless: LeaderlessHandler,
    probe: ManagerProbe,
    reach: ReachCounter,
    /// The time by which a requested shutdown happens, even if the leadership has not passed on.
    shutdown_deadline: Option<Instant>,
    is_stopped: bool,
}

impl Manager {
    /// Recovers the manager's state from `storage`. `seed` must differ at every start.
    pub fn open(settings: ManagerSettings, storage: Storage<'_>, seed: u64) -> StorageResult<Self> {
        Ok(Self {
            consensus: Consensus::open(settings.clone(), storage.disk, Random::new(seed))?,
            settings,
            leader: None,
            leadership_count: 0,
            leaderless: LeaderlessHandler::default(),
            probe: ManagerProbe::default(),
            reach: ReachCounter::default(),
            shutdown_deadline: None,
            is_stopped: false,
        })
    }

    /// Returns the map as of the last applied Raft entry.
    pub fn get_map(&self) -> &ClusterMap {
        &self.consensus.get_state().map
    }

    /// Returns the counts of configuration changes as of the last applied Raft entry.
    pub fn get_counters(&self) -> crate::admin::Counters {
        self.consensus.get_state().counters
    }

    /// Returns whether this manager knows that the group was not rolled back.
    pub fn is_history_verified(&self) -> bool {
        self.consensus.is_history_verified()
    }

    /// Returns whether a further member of `partition` may leave only once half of the servers have stored the map.
    pub fn has_unstable_departure(&self, partition: PartitionId) -> bool {
        self.consensus.get_state().has_unstable_departure(partition)
    }

    /// Returns the first revision after the latest restart of all managers, or 0.
    pub fn get_restart_revision(&self) -> u64 {
        self.consensus.get_state().witnesses.restart_revision
    }

    /// Returns whether `partition` has not had two witnesses since the latest restart of all managers.
    pub fn lacks_witnesses(&self, partition: PartitionId) -> bool {
        self.consensus.get_state().lacks_witnesses(partition)
    }

    /// Returns the servers of which half must store the map.
    pub fn list_established_stores(&self) -> Vec<StoreId> {
        self.consensus.get_state().iter_established_stores().collect()
    }

    /// Returns whether this manager leads and answers servers.
    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Returns whether this manager is a voter that has caught up since its start.
    pub fn is_voting(&self) -> bool {
        self.consensus.is_voting()
    }

    /// Returns whether `store` is not released because it may have the only copy of some writes.
    pub fn may_hold_only_copy(&self, store: StoreId) -> bool {
        self.consensus.get_state().may_hold_only_copy(store)
    }

    /// On the leader, returns a function that builds the status. It scans every partition, so run it off the event loop.
    pub fn prepare_status(&mut self) -> Option<impl FnOnce() -> crate::admin::ClusterStatus + use<>> {
        Some(self.leader.as_mut()?.prepare_status(&self.consensus))
    }

    fn handle_frame(&mut self, host: &mut dyn Host, frame: &[u8]) -> Result<(), FrameError> {
        match split_frame(frame)? {
            (FrameKind::ToManager, mut body) => {
                let message: ToManager = take_value(&mut body)?;
                // Forwarded frames do not count: each follower would add its own reach to that of the leader.
                self.reach.record_store(message.sender.store);
                self.consensus.forward_to_leader(host, frame, message.sender.incarnation != 0);
                self.handle_server_message(host, message);
                Ok(())
            }
            (FrameKind::Consensus, body) => {
                let Some(forwarded) = self.consensus.handle_frame(host, body)? else { return Ok(()) };
                match split_frame(&forwarded)? {
                    (FrameKind::ToManager, mut body) => {
                        take_value(&mut body).map(|message| self.handle_server_message(host, message))
                    }
                    _ => Err(FrameError::InvalidEnvelope),
                }
            }
            _ => Err(FrameError::InvalidEnvelope),
        }
    }

    fn handle_server_message(&mut self, host: &mut dyn Host, message: ToManager) {
        let now = host.read_clock();
        self.leaderless.observe_message(&self.consensus, &message, now);
        self.update_leadership(host, now);
        if let Some(leader) = &mut self.leader {
            if let Some(message) = self.probe.hold_request(host, &mut self.consensus, leader, message, now) {
                leader.handle_message(host, &mut self.consensus, message, now);
            }
        } else {
            self.leaderless.handle_message(host, &mut self.consensus, &self.settings, &message, now);
        }
    }

    fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) {
        let output = match self.consensus.handle_job(host, output) {
            Ok(Some(output)) => output.downcast::<LeaderOutput>().expect("every job has a known owner"),
            Ok(None) => return,
            Err(error) => return self.stop_manager(host, Err(format!("the manager's disk failed: {error}"))),
        };
        let now = host.read_clock();
        self.update_leadership(host, now);
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.id == output.leader_id) {
            leader.handle_job(host, &mut self.consensus, output.result, now);
        }
    }

    /// Creates or drops the leader's soft state, to match the state of Raft.
    fn update_leadership(&mut self, host: &mut dyn Host, now: Instant) {
        let may_lead =
            self.consensus.get_state().is_formed && !self.leaderless.is_behind_servers(&self.consensus);
        let term = self.consensus.get_leader_term();
        let term = term.filter(|&term| {
            may_lead && self.leaderless.history.verify_history(host, &mut self.consensus, term, now)
        });
        let state = self.consensus.get_state();
        if term != self.leader.as_ref().map(|leader| leader.term) {
            if self.leader.is_some() {
                self.reach.reset_message_count();
            }
            self.leadership_count += 1;
            self.probe = ManagerProbe::default();
            self.leader =
                term.map(|term| Leader::new(host, &self.settings, state, self.leadership_count, term, now));
        }
    }

    fn stop_manager(&mut self, host: &mut dyn Host, result: Result<(), String>) {
        self.is_stopped = true;
        self.leader = None;
        host.stop_node(result);
    }
}

impl Node for Manager {
    fn handle_event(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            _ if self.is_stopped => {}
            Event::Frame(frame) => {
                if let Err(error) = self.handle_frame(host, frame) {
                    host.count_event("manager_frame_invalid");
                    tracing::warn!(%error, "dropped a frame");
                }
            }
            Event::JobFinished(output) => self.handle_job(host, output),
            Event::ClientConnected(connection, _) => host.close_client(connection),
            Event::ShutdownRequested if self.consensus.transfer_leadership(host.read_clock()) => {
                self.shutdown_deadline.get_or_insert(host.read_clock() + self.settings.election_timeout);
            }
            Event::ShutdownRequested => self.stop_manager(host, Ok(())),
            Event::PeerUnreachable(_)
            | Event::ClientData(..)
            | Event::ClientWritable(_)
            | Event::ClientInputEnding(_)
            | Event::ClientInputEnded(_)
            | Event::ClientClosed(_) => {}
        }
    }

    fn finish_turn(&mut self, host: &mut dyn Host) -> Instant {
        if self.is_stopped {
            return Instant::NEVER;
        }
        let now = host.read_clock();
        let mut effects = Effects::default();
        self.consensus.run_timers(host, self.reach.measure_reach(now), now);
        if let Some(leader) = &mut self.leader {
            self.probe.request_hellos(host, &self.consensus, now);
            for message in self.probe.take_ready_requests(&self.consensus, leader, now) {
                leader.handle_message(host, &mut self.consensus, message, now);
            }
            leader.run_timers(host, &mut self.consensus, now);
        }
        let result = self.consensus.check_cluster(now);
        if let Err(error) = result.and_then(|()| self.consensus.process_output(host, now, &mut effects)) {
            self.stop_manager(host, Err(error));
            return Instant::NEVER;
        }
        let mut deadline = self.consensus.flush_writes(host);
        self.update_leadership(host, now);
        if let Some(leader) = &mut self.leader {
            deadline = deadline.min(leader.finish_turn(host, &self.consensus, &effects, now));
        }
        // The old leader stays until it has a successor, whose election may need its vote.
        if self.shutdown_deadline.is_some_and(|time| now >= time || self.consensus.is_following()) {
            self.stop_manager(host, Ok(()));
        }
        deadline
    }
}
