//! The steps of one store. A step that changes a log also syncs it, and a follower's step also acknowledges it.

use crate::log::Log;
use crate::state::{
    MAX_STORE_COUNT, Member, Primary, Revision, State, Store, Tenure, Version, get_store_index,
    get_store_members, iter_members,
};
use crate::{Protocol, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum StoreAction {
    /// A store that is no member in that map may stop following, and delete its replica.
    ReceiveMap {
        revision: Revision,
        deletes_replica: bool,
    },
    AppendWrite,
    CommitEntries {
        version: Version,
    },
    ProposeMember {
        learner: Member,
    },
    DropProposals,
    AcknowledgeLog {
        version: Version,
    },
    ReceiveEntry {
        version: Version,
    },
    StartLog {
        version: Version,
    },
    ReceiveSnapshot {
        version: Version,
    },
    /// An old disk has the entries up to `old_version`.
    Restart {
        old_version: Option<Version>,
    },
    ReportPosition,
}

impl Protocol {
    pub(crate) fn list_store_actions(
        &self,
        state: &State,
        index: usize,
        add_action: &mut impl FnMut(StoreAction),
    ) {
        let store = &state.stores[index];
        for revision in store.revision + 1..=state.revision {
            add_action(StoreAction::ReceiveMap { revision, deletes_replica: false });
            let map = &state.maps[usize::from(revision)];
            if state.deletion_count < self.bounds.deletion_count
                && map.epoch != state.get_map(store).epoch
                && map.get_members() & get_store_members(index) == 0
            {
                add_action(StoreAction::ReceiveMap { revision, deletes_replica: true });
            }
        }
        if let Some(primary) = &store.primary {
            self.list_primary_actions(state, store, primary, add_action);
        } else if store.is_follower {
            self.list_follower_actions(state, store, add_action);
        }
        self.list_restart_actions(state, index, add_action);
    }

    fn list_primary_actions(
        &self,
        state: &State,
        store: &Store,
        primary: &Primary,
        add_action: &mut impl FnMut(StoreAction),
    ) {
        let (map, is_fenced) = (state.get_map(store), self.is_fenced(state, store));
        if self.is_serving(store, primary) && state.write_count < self.bounds.write_count {
            add_action(StoreAction::AppendWrite);
        }
        for version in primary.first_version.max(primary.commit_version + 1)..=store.log.last_version {
            let has_entry = |member: Member| primary.acknowledged[usize::from(member)] >= version;
            let mut backups = iter_members(map.backups);
            if (if self.obeys(Rule::CommitNeedsEveryBackup) {
                backups.all(has_entry)
            } else {
                backups.any(has_entry)
            }) && (iter_members(primary.proposed).all(has_entry)
                || !self.obeys(Rule::CommitNeedsProposedMembers))
                && (!is_fenced || !self.obeys(Rule::FenceDelaysCommit))
            {
                add_action(StoreAction::CommitEntries { version });
            }
        }
        if !self.obeys(Rule::ProposedMemberStaysRequired) {
            add_action(StoreAction::DropProposals);
        }
        // A proposal that the manager can no longer accept would only delay commits and reads.
        let can_take_effect =
            map.epoch == state.get_latest_map().epoch && map.epoch <= self.bounds.change_count;
        if !can_take_effect || (is_fenced && self.obeys(Rule::FenceDelaysAdmission)) {
            return;
        }
        let required_version = match self.broken_rule {
            Some(Rule::LearnerHasCommittedEntries) => primary.first_version,
            Some(Rule::LearnerHasInheritedEntries) => primary.commit_version,
            _ => primary.commit_version.max(primary.first_version),
        };
        let needs_epoch = self.bounds.deletion_count > 0 && self.obeys(Rule::LearnerAcknowledgedAtEpoch);
        for learner in iter_members(!(map.get_members() | primary.proposed)) {
            if primary.acknowledged[usize::from(learner)] >= required_version
                && (primary.acknowledged_epochs[usize::from(learner)] == map.epoch || !needs_epoch)
            {
                add_action(StoreAction::ProposeMember { learner });
            }
        }
    }

    fn list_follower_actions(&self, state: &State, store: &Store, add_action: &mut impl FnMut(StoreAction)) {
        let map = state.get_map(store);
        let Tenure { log: source, applied_version } = &state.tenures[usize::from(map.primary_epoch)];
        let min_version = if self.obeys(Rule::FollowerReachesLogStart) { source.start_version } else { 0 };
        let matched_version = (min_version..=source.last_version)
            .rev()
            .find(|&version| store.log.contains_entry(source, version));
        if let Some(version) = matched_version {
            add_action(StoreAction::AcknowledgeLog { version });
            if version < source.last_version {
                add_action(StoreAction::ReceiveEntry { version: version + 1 });
            }
        }
        if state.copy_count == self.bounds.copy_count {
            return;
        }
        let is_learner = map.backups & 1 << store.member == 0;
        for version in 1..=*applied_version {
            let has_entry = store.log.contains_entry(source, version);
            if is_learner
                && !source.is_log_replica()
                && (!has_entry || !self.obeys(Rule::LogStartKeepsLongerLog))
            {
                add_action(StoreAction::StartLog { version });
            }
            let needs_snapshot = match store.log.is_log_replica() {
                true => version >= store.log.start_version || !self.obeys(Rule::SnapshotReachesLogStart),
                false => !has_entry,
            };
            if needs_snapshot && (!source.is_log_replica() || !self.obeys(Rule::LogReplicaSuppliesNoSnapshot))
            {
                add_action(StoreAction::ReceiveSnapshot { version });
            }
        }
    }

    fn list_restart_actions(&self, state: &State, index: usize, add_action: &mut impl FnMut(StoreAction)) {
        let (store, first_run, map) = (&state.stores[index], index as Member, state.get_latest_map());
        if store.member != first_run {
            if map.get_members() & 1 << first_run != 0
                && state.get_map(store).epoch == map.epoch
                && map.epoch <= self.bounds.change_count
                && (!state.has_unexpired_grant(first_run) || !self.obeys(Rule::ReportFollowsLeaseExpiry))
            {
                add_action(StoreAction::ReportPosition);
            }
            return;
        }
        let count_stores =
            |is_counted: fn(&&Store) -> bool| state.stores.iter().filter(is_counted).count() as u8;
        // After a restart of the reader, nobody would answer the read.
        if count_stores(|store| usize::from(store.member) >= MAX_STORE_COUNT) == self.bounds.restart_count
            || self.bounds.reader == Some(first_run)
        {
            return;
        }
        add_action(StoreAction::Restart { old_version: None });
        if count_stores(|store| store.has_old_disk) < self.bounds.old_disk_count {
            for version in store.log.start_version..store.log.last_version {
                add_action(StoreAction::Restart { old_version: Some(version) });
            }
        }
    }

    pub(crate) fn apply_store_action(&self, state: &mut State, index: usize, action: StoreAction) {
        let map = *state.get_map(&state.stores[index]);
        let (store, tenure) = (&mut state.stores[index], &mut state.tenures[usize::from(map.primary_epoch)]);
        match (action, &mut store.primary) {
            (StoreAction::ReceiveMap { revision, deletes_replica }, _) => {
                self.receive_map(state, index, revision, deletes_replica)
            }
            (StoreAction::Restart { old_version }, _) => restart_store(state, index, old_version),
            (StoreAction::ReportPosition, _) => store.position = Some(store.log.get_last_entry()),
            (StoreAction::AppendWrite, _) => {
                store.log.append_entry(map.primary_epoch, self.bounds.confirmer.is_some());
                tenure.log = store.log;
                state.write_count += 1;
            }
            (StoreAction::CommitEntries { version }, Some(primary)) => {
                (primary.commit_version, store.fence) = (version, None);
                if self.bounds.copy_count > 0 {
                    tenure.applied_version = version;
                }
                let history = store.log.copy_ids(version);
                if history.starts_with(&state.committed) {
                    state.committed = history;
                }
            }
            (StoreAction::ProposeMember { learner }, Some(primary)) => {
                primary.proposed |= 1 << learner;
                state.proposed |= 1 << learner;
            }
            (StoreAction::DropProposals, Some(primary)) => primary.proposed = 0,
            (StoreAction::AcknowledgeLog { version }, _) => self.send_acknowledgement(state, index, version),
            (StoreAction::ReceiveEntry { version }, _) => {
                store.log = store.log.copy_prefix(version - 1);
                store.log.append_entry_of(&tenure.log, version);
                self.send_acknowledgement(state, index, version);
            }
            (StoreAction::StartLog { version }, _) => {
                store.log = tenure.log.create_log_replica(version);
                state.copy_count += 1;
                self.send_acknowledgement(state, index, version);
            }
            (StoreAction::ReceiveSnapshot { version }, _) => {
                let snapshot = tenure.log.create_snapshot(version);
                if store.log.contains_entry(&snapshot, version) && self.obeys(Rule::SnapshotKeepsLaterEntries)
                {
                    store.log.attach_snapshot(&snapshot);
                } else {
                    store.log = snapshot;
                }
                state.copy_count += 1;
                self.send_acknowledgement(state, index, version);
            }
            (_, None) => unreachable!("{action:?} needs a primary"),
        }
    }

    fn send_acknowledgement(&self, state: &mut State, index: usize, version: Version) {
        let (map, member) = (*state.get_map(&state.stores[index]), usize::from(state.stores[index].member));
        let receiver = &state.stores[get_store_index(map.primary)];
        if state.get_map(receiver).primary_epoch != map.primary_epoch {
            return;
        }
        let Some(primary) = &mut state.stores[get_store_index(map.primary)].primary else { return };
        // No rule acts on an earlier version, so recording it would only add states.
        if version >= primary.first_version || !self.obeys(Rule::LearnerHasInheritedEntries) {
            let epoch = if self.bounds.deletion_count > 0 { map.epoch } else { 0 };
            let is_newer = std::mem::replace(&mut primary.acknowledged_epochs[member], epoch) < epoch;
            primary.acknowledged[member] =
                if is_newer { version } else { version.max(primary.acknowledged[member]) };
        }
    }

    fn receive_map(&self, state: &mut State, index: usize, revision: Revision, deletes_replica: bool) {
        let (map, next) = (*state.get_map(&state.stores[index]), state.maps[usize::from(revision)]);
        self.revoke_lease(state, index, &next, revision);
        if deletes_replica {
            self.discard_read_version(state, index);
        }
        let store = &mut state.stores[index];
        store.revision = revision;
        if next.epoch == map.epoch {
            return;
        }
        store.is_follower = get_store_index(next.primary) != index && !deletes_replica;
        store.primary.take_if(|_| next.primary_epoch != map.primary_epoch);
        if deletes_replica {
            (store.log, store.fence) = (Log::default(), None);
            state.deletion_count += 1;
        }
        if let Some(primary) = &mut store.primary {
            primary.proposed = 0;
        } else if next.primary == store.member {
            // As a follower, it may have learned of every commit of an entry in its log, or of none but the first.
            let is_committed = |&version: &Version| state.committed.starts_with(&store.log.copy_ids(version));
            let applied_version = (1..=store.log.last_version).rev().find(is_committed);
            let applied_version = applied_version.filter(|_| self.bounds.copy_count > 0).unwrap_or(0);
            store.log.append_entry(next.primary_epoch, false);
            let first_version = store.log.last_version;
            store.primary = Some(Primary { first_version, commit_version: 1, ..Primary::default() });
            state.tenures[usize::from(next.primary_epoch)] = Tenure { log: store.log, applied_version };
        }
    }
}

/// Starts the next run of the store at `index`, which registers and so receives the latest map.
fn restart_store(state: &mut State, index: usize, old_version: Option<Version>) {
    let log = state.stores[index].log;
    state.stores[index] = Store {
        member: (index + MAX_STORE_COUNT) as Member,
        revision: state.revision,
        log: old_version.map_or(log, |version| log.copy_prefix(version)),
        is_follower: get_store_index(state.get_latest_map().primary) != index,
        has_old_disk: old_version.is_some(),
        ..Store::default()
    };
}
