//! The manager's steps: changes of the configuration, and recovery.
//!
//! Only a proposal that adds a member binds its proposer. The manager may therefore make any other change at any time,
//! which covers every set of proposals that are in flight, dropped or replaced.

use crate::state::{
    Map, Member, MemberSet, State, get_store_index, get_store_members, iter_members, iter_subsets,
};
use crate::{Protocol, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ManagerAction {
    AcceptProposal { primary: Member, backups: MemberSet },
    RecoverPartition { primary: Member },
    ChangeOtherPartition,
}

impl Protocol {
    pub(crate) fn list_manager_actions(&self, state: &State, add_action: &mut impl FnMut(ManagerAction)) {
        let map = state.get_latest_map();
        if map.other_epoch < self.bounds.other_change_count {
            add_action(ManagerAction::ChangeOtherPartition);
        }
        if map.epoch > self.bounds.change_count {
            return;
        }
        let stores = &state.stores[..self.bounds.store_count.into()];
        let running = stores.iter().fold(0, |members, store| members | 1 << store.member);
        let successors =
            if self.obeys(Rule::PrimaryWasMember) { map.get_members() & running } else { running };
        for primary in iter_members(successors) {
            let candidates =
                (map.get_members() | state.proposed & running) & !get_store_members(get_store_index(primary));
            let names_no_store_twice = |&backups: &MemberSet| {
                iter_members(backups)
                    .all(|backup| backups & get_store_members(get_store_index(backup)) == 1 << backup)
            };
            for backups in iter_subsets(candidates).filter(names_no_store_twice) {
                add_action(ManagerAction::AcceptProposal { primary, backups });
            }
        }
        // A recovery does not depend on whether a verified member works, and need not wait for a third witness.
        let min_witness_count = if self.obeys(Rule::RecoveryNeedsTwoLogs) { 2 } else { 1 };
        for store in stores.iter().filter(|store| store.position.is_some()) {
            let witnesses = stores.iter().filter(|other| {
                other.position.is_some()
                    && (other.position <= store.position || !self.obeys(Rule::RecoveryTakesLatestLog))
            });
            if witnesses.count() >= min_witness_count {
                add_action(ManagerAction::RecoverPartition { primary: store.member });
            }
        }
    }

    pub(crate) fn apply_manager_action(&self, state: &mut State, action: ManagerAction) {
        let map = *state.get_latest_map();
        let next = match action {
            ManagerAction::AcceptProposal { primary, backups } => self.start_epoch(state, primary, backups),
            ManagerAction::RecoverPartition { primary } => self.start_epoch(
                state,
                primary,
                map.get_members() & !get_store_members(get_store_index(primary)),
            ),
            ManagerAction::ChangeOtherPartition => Map {
                other_epoch: map.other_epoch + 1,
                is_reader_other_primary: !map.is_reader_other_primary,
                ..map
            },
        };
        state.revision += 1;
        state.maps[usize::from(state.revision)] = next;
    }

    /// Voids the proposals and the positions of the current epoch, and returns the map of the next one.
    fn start_epoch(&self, state: &mut State, primary: Member, backups: MemberSet) -> Map {
        if self.obeys(Rule::ProposalEndsWithEpoch) {
            state.proposed = 0;
        }
        state.stores.iter_mut().for_each(|store| store.position = None);
        let map = *state.get_latest_map();
        let epoch = map.epoch + 1;
        let primary_epoch = if primary == map.primary { map.primary_epoch } else { epoch };
        Map { epoch, primary_epoch, primary, backups, ..map }
    }
}
