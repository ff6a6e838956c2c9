//! The state of the manager, the stores and the messages in flight.

use crate::confirmations::Confirmation;
use crate::held_reads::HeldReply;
use crate::log::Log;
use crate::settings::Bounds;

pub(crate) const MAX_STORE_COUNT: usize = 4;
pub(crate) const MAX_CHANGE_COUNT: usize = 5;
pub(crate) const MAX_OTHER_CHANGE_COUNT: usize = 2;
pub(crate) const MAX_WRITE_COUNT: usize = 2;
/// Each store restarts at most once.
pub(crate) const MEMBER_COUNT: usize = 2 * MAX_STORE_COUNT;

pub(crate) type Epoch = u8;
pub(crate) type Version = u8;
pub(crate) type Revision = u8;
/// One run of a store: its index, plus [`MAX_STORE_COUNT`] after the restart.
pub(crate) type Member = u8;
/// One bit for each [`Member`].
pub(crate) type MemberSet = u8;

pub(crate) fn get_store_index(member: Member) -> usize {
    usize::from(member) % MAX_STORE_COUNT
}

/// Returns both runs of the store at `index`.
pub(crate) fn get_store_members(index: usize) -> MemberSet {
    (1 | 1 << MAX_STORE_COUNT) << index
}

pub(crate) fn iter_members(members: MemberSet) -> impl Iterator<Item = Member> {
    (0..MEMBER_COUNT as Member).filter(move |member| members & 1 << member != 0)
}

/// Iterates over the non-empty subsets of `members`.
pub(crate) fn iter_subsets(members: MemberSet) -> impl Iterator<Item = MemberSet> {
    std::iter::successors(Some(members), move |subset| Some(subset.wrapping_sub(1) & members))
        .take_while(|&subset| subset != 0)
}

/// One revision of the cluster map.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct Map {
    pub epoch: Epoch,
    pub primary_epoch: Epoch,
    pub primary: Member,
    pub backups: MemberSet,
    /// The number of changes of the second partition, which all stores follow. It has no log.
    pub other_epoch: Epoch,
    pub is_reader_other_primary: bool,
}

impl Map {
    pub fn get_members(&self) -> MemberSet {
        self.backups | 1 << self.primary
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct Primary {
    pub first_version: Version,
    pub commit_version: Version,
    /// The members that proposals at the epoch in this primary's map add.
    pub proposed: MemberSet,
    /// The last version that each member has acknowledged. The primary may act on it at any later time.
    pub acknowledged: [Version; MEMBER_COUNT],
    /// The epoch in that acknowledgement. It stays 0 if no learner deletes its replica.
    pub acknowledged_epochs: [Epoch; MEMBER_COUNT],
}

impl Primary {
    pub fn is_reconciled(&self) -> bool {
        self.commit_version >= self.first_version
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct Store {
    pub member: Member,
    pub revision: Revision,
    pub log: Log,
    pub primary: Option<Primary>,
    pub is_follower: bool,
    pub has_old_disk: bool,
    /// The last entry that the manager knows from this restarted member, at the current epoch.
    pub position: Option<(Epoch, Version)>,
    /// This store's next grant to the reader needs a map with this revision.
    pub min_revision: Revision,
    /// The revision with which the reader acknowledges the change, while a fence lasts.
    pub fence: Option<Revision>,
}

/// What one primary has sent. A follower can receive any of it until it learns of the next primary.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct Tenure {
    pub log: Log,
    /// Snapshots end, and log replicas start, at or before this version. It stays 0 if the bounds permit no copy.
    pub applied_version: Version,
}

/// The grant of one member that covers the read.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub(crate) struct Grant {
    pub min_revision: Revision,
    /// The grantor's count of the lease has ended.
    pub is_expired: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct State {
    /// Indexed by revision. A store can receive any later revision than its own.
    pub maps: [Map; 1 + MAX_CHANGE_COUNT + MAX_OTHER_CHANGE_COUNT],
    pub revision: Revision,
    /// The members that proposals in flight add. The manager may accept any of those proposals.
    pub proposed: MemberSet,
    pub stores: [Store; MAX_STORE_COUNT],
    /// Indexed by the epoch of the appointment.
    pub tenures: [Tenure; 2 + MAX_CHANGE_COUNT],
    pub grants: [Option<Grant>; MEMBER_COUNT],
    /// The last committed version at the arrival of the read.
    pub arrival_version: Option<Version>,
    pub confirmation: Option<Confirmation>,
    pub held_reply: Option<HeldReply>,
    /// The longest history that any primary has committed. Only the invariants depend on it.
    pub committed: Log,
    pub write_count: u8,
    pub copy_count: u8,
    pub deletion_count: u8,
}

impl State {
    pub fn new(bounds: &Bounds) -> Self {
        assert!(bounds.member_count <= bounds.store_count, "member_count exceeds store_count in {bounds:?}");
        let mut state = Self::default();
        state.committed.append_entry(1, bounds.confirmer.is_some());
        let backups = (1 << bounds.member_count) - 2;
        state.maps[0] = Map { epoch: 1, primary_epoch: 1, backups, ..Map::default() };
        for (member, store) in (0..).zip(&mut state.stores) {
            (store.member, store.is_follower) = (member, member > 0);
            if member < bounds.member_count {
                store.log = state.committed;
            }
        }
        state.stores[0].primary = Some(Primary { first_version: 1, commit_version: 1, ..Primary::default() });
        state.tenures[1] = Tenure { log: state.committed, applied_version: (bounds.copy_count > 0).into() };
        state
    }

    pub fn get_latest_map(&self) -> &Map {
        &self.maps[usize::from(self.revision)]
    }

    pub fn get_map(&self, store: &Store) -> &Map {
        &self.maps[usize::from(store.revision)]
    }

    /// Returns the store on which `member` runs, unless it has restarted since or has not restarted yet.
    pub fn find_store(&self, member: Member) -> Option<&Store> {
        Some(&self.stores[get_store_index(member)]).filter(|store| store.member == member)
    }

    /// Clears the maps and tenures that no store can receive any more, so that equivalent states are equal.
    pub fn erase_unreachable_history(&mut self, bounds: &Bounds) {
        let stores = &self.stores[..bounds.store_count.into()];
        let min_revision = stores.iter().map(|store| store.revision).min().expect("there are stores").into();
        self.maps[..min_revision].fill(Map::default());
        self.tenures[..self.maps[min_revision].primary_epoch.into()].fill(Tenure::default());
    }
}
