//! The replicated state, and the commands that change it.
//!
//! A command carries its own preconditions (an epoch, an incarnation or a request id), which are checked
//! when it is applied. A command that was built from stale soft state, or proposed twice, has no effect.

mod archive_policy;
mod commit_floors;
mod configuration;
mod dead_records;
mod events;
mod feature_version;
pub mod format1;
mod history;
mod inactive_partitions;
mod kept_data;
mod managers;
mod placement_groups;
mod rebuild;
mod recovery_points;
mod stores;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_placement::{GroupAssignment, Move};
use rushkv_types::change_log::ChangeLog;
use rushkv_types::control::Proposal;
use rushkv_types::extension::Extensions;
use rushkv_types::retention::RetentionPolicy;
use rushkv_types::standby::ActivityChanges;
use rushkv_types::{
    Address, ClusterId, ClusterMap, EntryId, Epoch, FeatureVersion, Member, PartitionId, StoreId, StoreInfo,
    StoreState, WallTime,
};
use serde::{Deserialize, Serialize};

pub use self::kept_data::KeptData;
use crate::admin::{AdminReply, Counters, encode_reply};
use events::EventLog;
use history::HistoryState;
pub use managers::{LeavingManager, ManagerChange, ManagerId, ManagerRecord, Members, is_voter, iter_voters};
use witnesses::WitnessState;

/// The number of administrative replies kept for retransmitted requests.
const MAX_ADMIN_REPLY_COUNT: usize = 64;

/// Identifies one Raft history. Managers of different groups exchange no Raft messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupId {
    pub cluster: ClusterId,
    /// Increases each time that an operator rebuilds the group.
    pub generation: u64,
}

/// The parameters of `admin init`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct InitialSize {
    pub partition_count: u32,
    pub server_count: u32,
    pub manager_count: u32,
}

/// The appointment of a primary for a partition that has no working verified member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub partition: PartitionId,
    pub base_epoch: Epoch,
    pub primary: Member,
    pub last_entry: EntryId,
}

/// A [`Recovery`] that an operator forces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecovery {
    pub recovery: Recovery,
    /// The store that has the data before the primary's log, if the primary stays a log replica.
    pub full_copy: Option<StoreId>,
}

/// The permission to delete the data of a damaged store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub store: StoreId,
    /// The members that were up and fit when the leader proposed the command.
    pub working_members: BTreeSet<Member>,
    pub reply_address: Address,
    pub request_id: u64,
}

/// An operator's change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminAction {
    SetStoreState(StoreId, StoreState),
    SetBalancePaused(bool),
    SetInitialSize {
        partition_count: u32,
        server_count: u32,
    },
    /// How format 2 stores [`Self::ForceRecoveries`].
    AcceptDataLoss(Vec<Recovery>),
    ForceRecoveries(Vec<ForcedRecovery>),
    /// Starts a finalization.
    PrepareVersion(FeatureVersion),
    SetRetention(RetentionPolicy),
}

/// The body of a Raft entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Register {
        store: StoreId,
        info: StoreInfo,
        boot_id: u64,
        previous_incarnation: u64,
    },
    /// The initial placement: the stores of each partition, primary first.
    Place(Vec<Vec<StoreId>>),
    Propose {
        proposer: Member,
        proposals: Vec<Proposal>,
    },
    Move(Vec<Move>),
    Recover(Vec<Recovery>),
    /// The number of snapshots that `member` has installed over existing replicas.
    CountSnapshots {
        member: Member,
        snapshot_count: u64,
    },
    Admin {
        request_id: u64,
        action: AdminAction,
    },
    ChangeManagers(ManagerChange),
    /// Changes nothing. Writing it reveals whether the leader's disk is stalled.
    ProbeDisk,
    /// Committed entries that primaries have reported. Changes no epoch and no revision.
    RecordCommits(Vec<(PartitionId, EntryId)>),
    Release(Release),
    /// Ends a finalization. Every store of the map at `map_revision` has stored `version`.
    ActivateVersion {
        version: FeatureVersion,
        map_revision: u64,
    },
    /// Gives the following revisions a new term id.
    StartTerm {
        term_id: u64,
    },
    /// Half of the servers have stored this revision.
    RecordStableRevision(u64),
    /// The data that only `member` has.
    RecordKeptData {
        member: Member,
        data: KeptData,
    },
    /// Replaces the placement groups.
    AssignGroups(GroupAssignment),
    /// All managers have restarted, so their disks may be old.
    RecordRestart,
    /// Two members of each of `partitions` have followed the restart at `restart_revision`.
    RecordWitnesses {
        restart_revision: u64,
        partitions: Vec<PartitionId>,
    },
    /// The partitions of `primary` that have become active or inactive.
    RecordActivity {
        primary: Member,
        changes: ActivityChanges,
    },
}

/// What the leader must do after commands were applied.
#[derive(Debug, Default)]
pub struct Effects {
    /// Stores that need the new map at once, in priority order. May contain duplicates.
    pub involved_stores: Vec<StoreId>,
    /// The records of the map that have changed. They may contain duplicates.
    pub changed_stores: Vec<StoreId>,
    pub changed_partitions: Vec<PartitionId>,
    /// A partition has a new primary that its previous primary may not know, so cannot redirect clients to.
    pub has_unannounced_primary: bool,
    /// A change of members waits until half of the servers have stored the map.
    pub has_awaited_revision: bool,
    /// The initial placement was applied.
    pub has_placed_partitions: bool,
    /// Stores that lost a primary role through a fault.
    pub faulty_stores: Vec<StoreId>,
    /// Stores that were evicted as backups.
    pub evicted_stores: Vec<StoreId>,
    /// Releases that have taken effect.
    pub releases: Vec<Release>,
    /// The names of rare events, for `Host::count_event`.
    pub event_names: Vec<&'static str>,
    /// The descriptions of new entries in the reconfiguration log.
    pub descriptions: Vec<String>,
}

/// The state that Raft replicates.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterState {
    /// Absent while this manager has no state.
    pub group: Option<GroupId>,
    pub managers: Members,
    pub initial_size: InitialSize,
    /// All initial managers have joined. Servers are not answered earlier.
    pub is_formed: bool,
    pub map: ClusterMap,
    /// The last `Command::RecordCommits` of each partition. It may be shorter than the map.
    recorded_commits: Vec<EntryId>,
    /// Evicted stores that still hold the data of a partition.
    pub former_members: BTreeMap<PartitionId, Vec<StoreId>>,
    /// The last `Command::CountSnapshots` of each store, with its incarnation.
    snapshot_counts: BTreeMap<StoreId, (u64, u64)>,
    /// The number of partitions for each pair of primary and first backup.
    succession_counts: BTreeMap<(StoreId, StoreId), u32>,
    /// The revision of the last change to each record.
    partition_revisions: Vec<u64>,
    store_revisions: BTreeMap<StoreId, u64>,
    pub is_balance_paused: bool,
    pub counters: Counters,
    pub events: EventLog,
    admin_replies: VecDeque<(u64, String)>,
    #[serde(skip)]
    history: HistoryState,
    #[serde(skip)]
    pub witnesses: WitnessState,
    /// Stored and sent after the state, from feature version 1 on. See [`Self::collect_extensions`].
    #[serde(skip)]
    pub extensions: Extensions,
}

impl ClusterState {
    /// Returns the state of a new cluster whose only manager is `id`.
    pub fn create_cluster(cluster: ClusterId, size: InitialSize, id: ManagerId, address: Address) -> Self {
        Self {
            group: Some(GroupId { cluster, generation: 0 }),
            managers: BTreeMap::from([(id, ManagerRecord { address, is_voter: true })]),
            initial_size: size,
            is_formed: size.manager_count == 1,
            ..Self::default()
        }
    }

    /// Applies one committed command. `time` is the clock of the leader that proposed it.
    pub fn apply_command(&mut self, time: WallTime, command: Command, effects: &mut Effects) {
        self.events.set_time(time);
        let previous_revision = self.map.revision;
        match command {
            Command::StartTerm { term_id } => self.start_term(term_id, effects),
            Command::RecordStableRevision(revision) => self.record_stable_revision(revision),
            Command::RecordRestart => self.record_restart(effects),
            Command::RecordWitnesses { restart_revision, partitions } => {
                self.record_witnesses(restart_revision, &partitions)
            }
            Command::RecordKeptData { member, data } => self.record_kept_data(member, data),
            Command::RecordActivity { primary, changes } => self.record_activity(primary, changes, effects),
            Command::Register { store, info, boot_id, previous_incarnation } => {
                self.register_store(store, info, boot_id, previous_incarnation, effects);
            }
            Command::AssignGroups(groups) => self.set_placement_groups(groups, effects),
            Command::Place(placement) => self.place_partitions(placement, effects),
            Command::Propose { proposer, proposals } => {
                effects.involved_stores.push(proposer.store);
                proposals.into_iter().for_each(|proposal| self.apply_proposal(proposer, proposal, effects));
            }
            Command::Move(moves) => moves.into_iter().for_each(|planned| self.apply_move(planned, effects)),
            Command::Recover(mut recoveries) => {
                recoveries
                    .retain(|recovery| recovery.last_entry >= self.get_commit_floor(recovery.partition));
                recoveries.into_iter().for_each(|recovery| self.apply_recovery(recovery, effects));
            }
            Command::CountSnapshots { member, snapshot_count } => {
                let new_count = self.count_new_snapshots(member, snapshot_count);
                if new_count > 0 {
                    self.counters.copies += new_count;
                    self.snapshot_counts.insert(member.store, (member.incarnation, snapshot_count));
                }
            }
            Command::Admin { request_id, action } => {
                if self.find_admin_reply(request_id).is_none() {
                    let reply = self.apply_admin_action(action, effects);
                    self.store_admin_reply(request_id, &reply);
                }
            }
            Command::ChangeManagers(change) => self.change_managers(&change, effects),
            Command::ProbeDisk => {}
            Command::RecordCommits(commits) => self.record_commits(commits),
            Command::Release(release) => self.release_store(release, effects),
            Command::ActivateVersion { version, map_revision } => {
                self.activate_version(version, map_revision, effects)
            }
        }
        self.label_revisions(previous_revision);
    }

    /// Returns how many of the `snapshot_count` snapshots of `member` are not in the counters yet.
    pub fn count_new_snapshots(&self, member: Member, snapshot_count: u64) -> u64 {
        match self.snapshot_counts.get(&member.store) {
            Some(&(incarnation, _)) if incarnation > member.incarnation => 0,
            Some(&(incarnation, counted)) if incarnation == member.incarnation => {
                snapshot_count.saturating_sub(counted)
            }
            _ => snapshot_count,
        }
    }

    /// Returns the map revision that last changed the configuration of `partition`.
    pub fn get_partition_revision(&self, partition: PartitionId) -> u64 {
        self.partition_revisions[partition]
    }

    /// Returns the map revision that last changed the record of `store`.
    pub fn get_store_revision(&self, store: StoreId) -> u64 {
        self.store_revisions[&store]
    }

    /// Returns the log from which a new leader builds its deltas.
    pub fn create_change_log(&self) -> ChangeLog {
        ChangeLog::new(self.partition_revisions.clone(), self.store_revisions.clone())
    }

    /// Returns the JSON reply to a request that has been applied.
    pub fn find_admin_reply(&self, request_id: u64) -> Option<&str> {
        self.admin_replies.iter().find(|(id, _)| *id == request_id).map(|(_, body)| body.as_str())
    }

    /// Keeps `reply` for retransmissions of the request.
    pub fn store_admin_reply(&mut self, request_id: u64, reply: &AdminReply) {
        if self.admin_replies.len() == MAX_ADMIN_REPLY_COUNT {
            self.admin_replies.pop_front();
        }
        self.admin_replies.push_back((request_id, encode_reply(reply)));
    }

    /// Returns the client address of `store`.
    pub fn get_address(&self, store: StoreId) -> &str {
        self.map.stores.get(&store).map_or("unknown", |record| &record.info.client_address)
    }

    fn apply_admin_action(&mut self, action: AdminAction, effects: &mut Effects) -> AdminReply {
        let message = match action {
            // The store may have been replaced since the request was checked.
            AdminAction::SetStoreState(store, state) if !self.is_transition_permitted(store, state) => {
                let message = format!("server {} has been replaced or removed", self.get_address(store));
                return AdminReply::Error { message };
            }
            AdminAction::SetStoreState(store, state) => self.set_store_state(store, state, effects),
            AdminAction::SetBalancePaused(is_paused) => {
                self.is_balance_paused = is_paused;
                format!("the balancer is {}", if is_paused { "paused" } else { "running" })
            }
            AdminAction::SetRetention(policy) => {
                self.record_archive_policy();
                self.map.extensions.set(&policy);
                self.map.revision += 1;
                effects.involved_stores.extend(self.map.iter_current_stores());
                let [feed, archive] = [policy.log.is_some(), policy.archive.is_some()]
                    .map(|is_on| if is_on { "on" } else { "off" });
                format!("the change feed is {feed}, and the archive is {archive}")
            }
            AdminAction::SetInitialSize { partition_count, server_count } => {
                self.initial_size = InitialSize { partition_count, server_count, ..self.initial_size };
                return AdminReply::Pending { message: format!("waiting for {server_count} servers") };
            }
            AdminAction::PrepareVersion(version) => {
                self.prepare_version(version);
                let message = format!("preparing feature version {version}");
                self.events.record_event(format!("operator: {message}"), None, effects);
                return AdminReply::Pending { message };
            }
            AdminAction::AcceptDataLoss(recoveries) => {
                let plans =
                    recoveries.into_iter().map(|recovery| ForcedRecovery { recovery, full_copy: None });
                return self.apply_admin_action(AdminAction::ForceRecoveries(plans.collect()), effects);
            }
            AdminAction::ForceRecoveries(mut plans) => {
                plans.retain(|plan| self.is_recovery_applicable(&plan.recovery));
                let partitions = plans.iter().map(|plan| self.describe_recovery(plan)).collect();
                plans.into_iter().for_each(|plan| self.apply_data_loss(plan, effects));
                return AdminReply::Recovery {
                    is_applied: true,
                    partitions,
                    plan: None,
                    silent_servers: Vec::new(),
                };
            }
        };
        self.events.record_event(format!("operator: {message}"), None, effects);
        AdminReply::Done { message }
    }
}
