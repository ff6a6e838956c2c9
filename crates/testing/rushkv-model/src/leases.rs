//! One read, and the leases that can cover it.
//!
//! Reads change nothing, so any stale read is also stale as the only read of its execution. All grants that do not cover
//! it, and all grants to other holders, could only prolong fences, so the model leaves them out.
//!
//! Time is then an order of events. A lease covers the read if the holder's count ends after the arrival. The grantor's
//! count ends later still, so it cannot end before the arrival. The model ends it right after, because a later end
//! would only prolong a fence.

use crate::settings::Confirmer;
use crate::state::{Grant, Map, Member, Primary, State, Store, get_store_index, iter_members};
use crate::{Protocol, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum LeaseAction {
    ReceiveRead,
    /// The grant belongs to the pair of servers, so the grantor's role in the partition does not matter.
    GrantLease {
        grantor: Member,
    },
    ExpireLease {
        grantor: Member,
    },
}

impl Protocol {
    pub(crate) fn list_lease_actions(&self, state: &State, add_action: &mut impl FnMut(LeaseAction)) {
        let Some(reader) = self.find_reader(state).filter(|_| self.has_leases()) else { return };
        let has_arrived = state.arrival_version.is_some();
        if !has_arrived {
            add_action(LeaseAction::ReceiveRead);
        }
        let can_grant =
            has_arrived || !self.bounds.has_zero_lease || !self.obeys(Rule::ZeroLeaseFollowsArrival);
        for store in &state.stores[..self.bounds.store_count.into()] {
            if can_grant && store.member != reader.member && state.grants[usize::from(store.member)].is_none()
            {
                add_action(LeaseAction::GrantLease { grantor: store.member });
            }
        }
        if !self.obeys(Rule::GrantorOutlastsHolder) {
            for grantor in iter_members(u8::MAX).filter(|&grantor| state.has_unexpired_grant(grantor)) {
                add_action(LeaseAction::ExpireLease { grantor });
            }
        }
    }

    pub(crate) fn apply_lease_action(&self, state: &mut State, action: LeaseAction) {
        match action {
            LeaseAction::ReceiveRead => {
                state.arrival_version = Some(state.committed.last_version);
                iter_members(u8::MAX).for_each(|grantor| state.expire_lease(grantor));
            }
            LeaseAction::GrantLease { grantor } => {
                let min_revision = std::mem::take(&mut state.stores[get_store_index(grantor)].min_revision);
                let is_expired = self.bounds.has_zero_lease || state.arrival_version.is_some();
                state.grants[usize::from(grantor)] = Some(Grant { min_revision, is_expired });
            }
            LeaseAction::ExpireLease { grantor } => state.expire_lease(grantor),
        }
    }

    /// A read that the manager confirms must be fresh without any lease or fence.
    fn has_leases(&self) -> bool {
        self.bounds.confirmer != Some(Confirmer::Manager)
    }

    pub(crate) fn find_reader<'a>(&self, state: &'a State) -> Option<&'a Store> {
        state.find_store(self.bounds.reader?)
    }

    /// Revokes the reader's lease and starts a fence, as the step of the store at `index` to the map `next` requires.
    pub(crate) fn revoke_lease(&self, state: &mut State, index: usize, next: &Map, revision: u8) {
        let map = *state.get_map(&state.stores[index]);
        let member = state.stores[index].member;
        let (has_unexpired_grant, can_grant) =
            (state.has_unexpired_grant(member), state.grants[usize::from(member)].is_none());
        let store = &mut state.stores[index];
        let Some(reader) = self.bounds.reader.filter(|&reader| reader != member && self.has_leases()) else {
            return;
        };
        let has_new_primary = store.is_follower && next.primary_epoch != map.primary_epoch;
        if has_new_primary && !self.obeys(Rule::FenceOutlastsLaterChanges) {
            store.fence = None;
        }
        if next.other_epoch != map.other_epoch && can_grant {
            if map.is_reader_other_primary {
                store.min_revision = revision;
            } else if !self.obeys(Rule::RevocationOutlastsOtherPartitions) {
                store.min_revision = 0;
            }
        }
        if has_new_primary && map.primary == reader {
            if can_grant && self.obeys(Rule::NewPrimaryRevokesLease) {
                store.min_revision = revision;
            }
            if has_unexpired_grant {
                let is_exact = self.obeys(Rule::AcknowledgementNamesRevision);
                store.fence = Some(if is_exact { revision } else { store.revision + 1 });
            }
        }
    }

    /// Returns whether a fence of `store` lasts. A frame of the reader may arrive as soon as the reader has the map.
    pub(crate) fn is_fenced(&self, state: &State, store: &Store) -> bool {
        store.fence.zip(self.find_reader(state)).is_some_and(|(revision, reader)| reader.revision < revision)
    }

    pub(crate) fn is_serving(&self, store: &Store, primary: &Primary) -> bool {
        (primary.is_reconciled() || !self.obeys(Rule::ReadFollowsReconciliation))
            && (!store.log.is_log_replica() || !self.obeys(Rule::LogReplicaServesNothing))
    }

    /// Returns the reader if it may answer the read now, however long ago the read arrived.
    pub(crate) fn find_covered_reader<'a>(&self, state: &'a State) -> Option<(&'a Store, &'a Primary)> {
        let reader = self.find_reader(state).filter(|_| state.arrival_version.is_some())?;
        let primary = reader.primary.as_ref().filter(|primary| self.is_serving(reader, primary))?;
        let has_grant = |grantor: Member| state.has_valid_grant(reader, grantor);
        let mut backups = iter_members(state.get_map(reader).backups);
        let has_backup_grants = if self.obeys(Rule::LeaseNeedsEveryBackup) {
            backups.all(has_grant)
        } else {
            backups.any(has_grant)
        };
        let has_proposed_grants =
            iter_members(primary.proposed).all(has_grant) || !self.obeys(Rule::LeaseNeedsProposedMembers);
        (has_backup_grants && has_proposed_grants).then_some((reader, primary))
    }
}

impl State {
    fn expire_lease(&mut self, grantor: Member) {
        if let Some(grant) = &mut self.grants[usize::from(grantor)] {
            grant.is_expired = true;
        }
        let store = &mut self.stores[get_store_index(grantor)];
        store.fence.take_if(|_| store.member == grantor);
    }

    /// Returns whether `grantor` has made a grant that covers the read, and the map of `reader` permits its use.
    pub fn has_valid_grant(&self, reader: &Store, grantor: Member) -> bool {
        self.grants[usize::from(grantor)].is_some_and(|grant| grant.min_revision <= reader.revision)
    }

    pub fn has_unexpired_grant(&self, grantor: Member) -> bool {
        self.grants[usize::from(grantor)].is_some_and(|grant| !grant.is_expired)
    }
}
