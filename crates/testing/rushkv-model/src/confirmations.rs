//! A read that the primary or the manager confirms.
//!
//! Either confirmation gives a *read version*, at or before which every entry lies that had committed at the arrival.
//! A replica may answer from any committed prefix of its log, unless an entry between the end of that prefix and the
//! read version touches the read.
//!
//! The initial entry and the writes change the answer. The first entry of a new primary does not, and so also stands for
//! a write of another key. The manager is read at the arrival, because a later read could only name a later epoch.

use crate::settings::{Confirmer, WriteEffect};
use crate::state::{Epoch, State, Store, Version, get_store_index, get_store_members, iter_members};
use crate::{Protocol, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ConfirmationAction {
    /// The primary names its committed entry. Any store may have asked, and receives the reply after any delay.
    NameCommittedEntry,
    /// The read arrives, and its reader is told that the partition has this epoch.
    ConfirmEpoch { epoch: Epoch },
    /// The reader has a map with that epoch or a later one, and takes its read version from its own log.
    RecordReadVersion,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub(crate) enum Confirmation {
    ByPrimary { epoch: Epoch, read_version: Version },
    ByManager { epoch: Epoch, read_version: Option<Version> },
}

/// One way in which a store may answer the read.
pub(crate) struct Answer<'a> {
    pub store: &'a Store,
    /// The last entry that the answer reflects.
    pub version: Version,
    /// The number of writes that the answer shows.
    pub write_count: u32,
}

impl Protocol {
    pub(crate) fn list_confirmation_actions(
        &self,
        state: &State,
        add_action: &mut impl FnMut(ConfirmationAction),
    ) {
        let Some((confirmer, reader)) = self.bounds.confirmer.zip(self.find_reader(state)) else { return };
        match (confirmer, state.confirmation) {
            (Confirmer::Primary, None) if self.can_name_committed_entry(state, reader) => {
                add_action(ConfirmationAction::NameCommittedEntry)
            }
            (Confirmer::Manager, None) => {
                let latest_epoch = state.get_latest_map().epoch;
                add_action(ConfirmationAction::ConfirmEpoch { epoch: latest_epoch });
                if !self.obeys(Rule::ManagerReadFollowsArrival) {
                    add_action(ConfirmationAction::ConfirmEpoch { epoch: latest_epoch - 1 });
                }
                if !self.obeys(Rule::BackupConfirmsNothing) {
                    let peers = iter_members(state.get_map(reader).backups & !(1 << reader.member));
                    let peers = peers.map(|member| &state.stores[get_store_index(member)]);
                    for peer in peers.filter(|peer| reader.log.starts_with(&peer.log)) {
                        add_action(ConfirmationAction::ConfirmEpoch { epoch: state.get_map(peer).epoch });
                    }
                }
            }
            (_, Some(Confirmation::ByManager { epoch, read_version: None }))
                if self.is_confirmed_member(state, reader, epoch)
                    || !self.obeys(Rule::ReadVersionFollowsAdmission) =>
            {
                add_action(ConfirmationAction::RecordReadVersion)
            }
            _ => {}
        }
    }

    fn can_name_committed_entry(&self, state: &State, store: &Store) -> bool {
        let is_reconciled = store.primary.is_some_and(|primary| self.is_serving(store, &primary));
        match self.broken_rule {
            Some(Rule::ConfirmationFollowsArrival) => is_reconciled && state.arrival_version.is_none(),
            Some(Rule::ConfirmationNeedsLease) => is_reconciled && state.arrival_version.is_some(),
            _ => self.find_covered_reader(state).is_some(),
        }
    }

    fn is_confirmed_member(&self, state: &State, reader: &Store, epoch: Epoch) -> bool {
        let map = state.get_map(reader);
        let identities = match self.broken_rule {
            Some(Rule::ReaderIsMember) => u8::MAX,
            Some(Rule::MembershipNamesIncarnation) => get_store_members(get_store_index(reader.member)),
            _ => 1 << reader.member,
        };
        map.get_members() & identities != 0
            && (map.epoch >= epoch || !self.obeys(Rule::ReaderHasConfirmedEpoch))
    }

    pub(crate) fn apply_confirmation_action(&self, state: &mut State, action: ConfirmationAction) {
        let reader = *self.find_reader(state).expect("a confirmation has a reader");
        match (action, &mut state.confirmation) {
            (ConfirmationAction::NameCommittedEntry, confirmation) => {
                let read_version = reader.primary.expect("a primary confirms").commit_version;
                *confirmation =
                    Some(Confirmation::ByPrimary { epoch: reader.log.get_epoch(read_version), read_version });
            }
            (ConfirmationAction::ConfirmEpoch { epoch }, confirmation) => {
                *confirmation = Some(Confirmation::ByManager { epoch, read_version: None });
                state.arrival_version = Some(state.committed.last_version);
            }
            (ConfirmationAction::RecordReadVersion, Some(Confirmation::ByManager { read_version, .. })) => {
                // Only a reconciled primary knows that nobody else has committed the rest of its log.
                let primary = reader.primary.filter(|primary| self.is_serving(&reader, primary));
                *read_version =
                    Some(primary.map_or(reader.log.last_version, |primary| primary.commit_version));
            }
            (_, confirmation) => unreachable!("{action:?} cannot follow {confirmation:?}"),
        }
    }

    /// Voids the read version that the store at `index` took from the replica that it deletes.
    pub(crate) fn discard_read_version(&self, state: &mut State, index: usize) {
        if let Some(Confirmation::ByManager { read_version, .. }) = &mut state.confirmation
            && self.bounds.reader == Some(state.stores[index].member)
            && self.obeys(Rule::ReadVersionEndsWithReplica)
        {
            *read_version = None;
        }
    }

    /// Returns whether `condition` holds for any answer that a store may give now.
    pub(crate) fn has_answer(&self, state: &State, condition: impl Fn(&Answer<'_>) -> bool) -> bool {
        let Some(confirmation) = state.confirmation.filter(|_| state.arrival_version.is_some()) else {
            return false;
        };
        state.stores[..self.bounds.store_count.into()].iter().any(|store| {
            let Some(read_version) = self.find_read_version(state, store, confirmation) else { return false };
            let log = &store.log;
            // The store may have learned of any commit of an entry in its log, and its cache may lag behind that.
            let is_applied = |&version: &Version| {
                state.committed.starts_with(&log.copy_ids(version))
                    || (version == read_version && !self.obeys(Rule::ConfirmationNamesEpoch))
            };
            let clock_expiry_count = u32::from(!self.obeys(Rule::ExpiryNeedsCommittedTime));
            (log.last_version.min(1)..=log.last_version)
                .filter(is_applied)
                .filter(|&version| !self.is_touched(state, store, version, read_version))
                .any(|version| {
                    let write_count = log.count_writes(version) + clock_expiry_count;
                    condition(&Answer { store, version, write_count })
                })
        })
    }

    fn find_read_version(&self, state: &State, store: &Store, confirmation: Confirmation) -> Option<Version> {
        let log = &store.log;
        if log.is_log_replica() && self.obeys(Rule::LogReplicaServesNothing) {
            return None;
        }
        match confirmation {
            Confirmation::ByPrimary { epoch, read_version } => {
                let has_entry = log.last_version >= read_version
                    && (log.get_epoch(read_version) == epoch || !self.obeys(Rule::ConfirmationNamesEpoch));
                (has_entry || !self.obeys(Rule::ReaderHasNamedEntry)).then_some(read_version)
            }
            Confirmation::ByManager { epoch, read_version } => read_version.filter(|_| {
                self.bounds.reader == Some(store.member)
                    && (self.obeys(Rule::ReadVersionFollowsAdmission)
                        || self.is_confirmed_member(state, store, epoch))
            }),
        }
    }

    /// Returns whether `store` finds an entry after `version`, and up to `read_version`, that touches the read.
    fn is_touched(&self, state: &State, store: &Store, version: Version, read_version: Version) -> bool {
        let rule = match self.bounds.write_effect {
            WriteEffect::Mutation => Rule::MutationTouchesKey,
            WriteEffect::Flush => Rule::FlushTouchesEveryKey,
            WriteEffect::Expiry => Rule::TimeTouchesExpiringKey,
            WriteEffect::KeyCount => Rule::WriteTouchesKeylessRead,
        };
        let is_examined = |version: Version| {
            store.log.get_epoch(version) >= state.get_map(store).primary_epoch
                || self.obeys(Rule::InheritedEntryTouchesRead)
        };
        self.obeys(rule)
            && (version + 1..=read_version.min(store.log.last_version))
                .any(|version| store.log.is_write(version) && is_examined(version))
    }
}
