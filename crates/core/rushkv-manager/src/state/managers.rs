//! The members of the manager group.

use std::collections::BTreeMap;

use rushkv_types::Address;
use rushkv_types::extension::{Extension, Extensions};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Effects};

/// A manager's Raft id. An empty disk gets a new one.
pub type ManagerId = u64;

/// The members of the manager group.
pub type Members = BTreeMap<ManagerId, ManagerRecord>;

/// One member of the manager group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManagerRecord {
    pub address: Address,
    pub is_voter: bool,
}

/// A change to the manager group. Each adds or removes at most one voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManagerChange {
    /// Adds a learner, and removes the member that had its address.
    AddLearner(ManagerId, Address),
    Promote(ManagerId),
    Remove(ManagerId),
    /// Commits the intent to remove a voter, which the leader then does. It needs feature version 1.
    ///
    /// A removal commits with a majority of the remaining voters, so the witnesses of a restarted manager may all lack it.
    /// They cannot all lack its announcement.
    AnnounceRemoval(ManagerId),
}

/// The extension of the state and of a hello that names the last [`ManagerChange::AnnounceRemoval`]. Ids are not reused.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LeavingManager(pub ManagerId);

impl Extension for LeavingManager {
    const TAG: &'static str = "leaving-manager";
}

impl LeavingManager {
    /// Returns the id in `extensions`.
    pub fn find_id(extensions: &Extensions) -> Option<ManagerId> {
        Some(extensions.get::<Self>().ok()??.0)
    }
}

impl ManagerChange {
    /// Changes `members`, and returns the address of the manager concerned unless it is unknown.
    pub fn apply_to(&self, members: &mut Members) -> Option<Address> {
        match self {
            Self::AddLearner(id, address) => {
                members.retain(|_, record| record.address != *address);
                members.insert(*id, ManagerRecord { address: address.clone(), is_voter: false });
                Some(address.clone())
            }
            Self::Promote(id) => members.get_mut(id).map(|record| {
                record.is_voter = true;
                record.address.clone()
            }),
            Self::Remove(id) => members.remove(id).map(|record| record.address),
            Self::AnnounceRemoval(id) => members.get(id).map(|record| record.address.clone()),
        }
    }
}

/// Returns whether `id` is a voter in `members`.
pub fn is_voter(members: &Members, id: ManagerId) -> bool {
    members.get(&id).is_some_and(|record| record.is_voter)
}

/// Iterates over the voters in `members`.
pub fn iter_voters(members: &Members) -> impl Iterator<Item = ManagerId> {
    members.iter().filter(|(_, record)| record.is_voter).map(|(id, _)| *id)
}

const REMOVAL_OUTCOME: &str = "was removed";

impl ClusterState {
    /// Returns whether the log of reconfigurations has the removal of a manager at `address`.
    pub fn is_removed_manager(&self, address: &str) -> bool {
        let description = format!("manager {address} {REMOVAL_OUTCOME}");
        self.events.iter_events().any(|event| event.description == description)
    }

    pub(super) fn change_managers(&mut self, change: &ManagerChange, effects: &mut Effects) {
        let Some(address) = change.apply_to(&mut self.managers) else { return };
        let outcome = match change {
            ManagerChange::AddLearner(..) => "joined as a learner",
            ManagerChange::Promote(_) => "became a voter",
            ManagerChange::Remove(_) => REMOVAL_OUTCOME,
            ManagerChange::AnnounceRemoval(id) => return self.extensions.set(&LeavingManager(*id)),
        };
        self.is_formed |= iter_voters(&self.managers).count() >= self.initial_size.manager_count as usize;
        self.events.record_event(format!("manager {address} {outcome}"), None, effects);
    }
}
