//! The replicated state and the commands in format 1, and their conversion to the current types.
//!
//! Postcard has no optional fields, so these definitions must never change. A type that is imported here has the same
//! encoding in both formats; copy its definition here before changing it.

use std::collections::{BTreeMap, VecDeque};

use rushkv_placement::Move;
use rushkv_types::control::ChangeReason;
use rushkv_types::{EntryId, Epoch, Member, PartitionId, StoreId, StoreInfo, StoreRecord};
use serde::Deserialize;

use super::events::EventLog;
use super::{AdminAction, GroupId, InitialSize, ManagerChange, ManagerId, ManagerRecord, Recovery};
use crate::admin::Counters;

#[derive(Deserialize)]
struct Configuration {
    epoch: Epoch,
    primary_epoch: Epoch,
    recovery_epoch: Epoch,
    primary: Member,
    backups: Vec<Member>,
    targets: Vec<StoreId>,
    preferred_primary: Option<StoreId>,
    committed: EntryId,
}

impl From<Configuration> for rushkv_types::Configuration {
    fn from(old: Configuration) -> Self {
        Self {
            epoch: old.epoch,
            primary_epoch: old.primary_epoch,
            recovery_epoch: old.recovery_epoch,
            primary: old.primary,
            backups: old.backups,
            log_replicas: Vec::new(),
            targets: old.targets,
            preferred_primary: old.preferred_primary,
            extensions: Default::default(),
            committed: old.committed,
        }
    }
}

#[derive(Deserialize)]
pub struct Proposal {
    partition: PartitionId,
    base_epoch: Epoch,
    primary: Member,
    backups: Vec<Member>,
    committed: EntryId,
    reason: ChangeReason,
}

impl From<Proposal> for rushkv_types::control::Proposal {
    fn from(old: Proposal) -> Self {
        Self {
            partition: old.partition,
            base_epoch: old.base_epoch,
            primary: old.primary,
            backups: old.backups,
            log_replicas: Vec::new(),
            committed: old.committed,
            reason: old.reason,
        }
    }
}

#[derive(Deserialize)]
struct ClusterMap {
    revision: u64,
    stores: BTreeMap<StoreId, StoreRecord>,
    partitions: Vec<Configuration>,
}

impl From<ClusterMap> for rushkv_types::ClusterMap {
    fn from(old: ClusterMap) -> Self {
        Self {
            revision: old.revision,
            stores: old.stores,
            partitions: convert_all(old.partitions),
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
pub struct ClusterState {
    group: Option<GroupId>,
    managers: BTreeMap<ManagerId, ManagerRecord>,
    initial_size: InitialSize,
    is_formed: bool,
    map: ClusterMap,
    former_members: BTreeMap<PartitionId, Vec<StoreId>>,
    snapshot_counts: BTreeMap<StoreId, (u64, u64)>,
    succession_counts: BTreeMap<(StoreId, StoreId), u32>,
    partition_revisions: Vec<u64>,
    store_revisions: BTreeMap<StoreId, u64>,
    is_balance_paused: bool,
    counters: Counters,
    events: EventLog,
    admin_replies: VecDeque<(u64, String)>,
}

impl From<ClusterState> for super::ClusterState {
    fn from(old: ClusterState) -> Self {
        Self {
            group: old.group,
            managers: old.managers,
            initial_size: old.initial_size,
            is_formed: old.is_formed,
            map: old.map.into(),
            former_members: old.former_members,
            snapshot_counts: old.snapshot_counts,
            succession_counts: old.succession_counts,
            partition_revisions: old.partition_revisions,
            store_revisions: old.store_revisions,
            is_balance_paused: old.is_balance_paused,
            counters: old.counters,
            events: old.events,
            admin_replies: old.admin_replies,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
pub enum Command {
    Register { store: StoreId, info: StoreInfo, boot_id: u64, previous_incarnation: u64 },
    Place(Vec<Vec<StoreId>>),
    Propose { proposer: Member, proposals: Vec<Proposal> },
    Move(Vec<Move>),
    Recover(Vec<Recovery>),
    CountSnapshots { member: Member, snapshot_count: u64 },
    Admin { request_id: u64, action: AdminAction },
    ChangeManagers(ManagerChange),
    ProbeDisk,
}

impl From<Command> for super::Command {
    fn from(old: Command) -> Self {
        match old {
            Command::Register { store, info, boot_id, previous_incarnation } => {
                Self::Register { store, info, boot_id, previous_incarnation }
            }
            Command::Place(placement) => Self::Place(placement),
            Command::Propose { proposer, proposals } => {
                Self::Propose { proposer, proposals: convert_all(proposals) }
            }
            Command::Move(moves) => Self::Move(moves),
            Command::Recover(recoveries) => Self::Recover(recoveries),
            Command::CountSnapshots { member, snapshot_count } => {
                Self::CountSnapshots { member, snapshot_count }
            }
            Command::Admin { request_id, action } => Self::Admin { request_id, action },
            Command::ChangeManagers(change) => Self::ChangeManagers(change),
            Command::ProbeDisk => Self::ProbeDisk,
        }
    }
}

fn convert_all<Old: Into<New>, New>(values: Vec<Old>) -> Vec<New> {
    values.into_iter().map(Into::into).collect()
}
