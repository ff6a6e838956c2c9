//! Finds the partitions that have two witnesses of a restart of all managers. `state::witnesses` has the rule.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::driver::Host;
use rushkv_types::history::HistoryReport;
use rushkv_types::{Duration, Instant, Member, PartitionId, StoreId};

use crate::consensus::Consensus;
use crate::state::{ClusterState, Command};

const REQUIRED_WITNESS_COUNT: usize = 2;
/// The least time between two searches, per pending partition.
const SEARCH_INTERVAL_PER_PARTITION: Duration = Duration::from_micros(3);

/// The stores that have followed the restarted managers, as one leader has heard.
#[derive(Default)]
pub struct Witnesses {
    /// A store with a damaged log has the incarnation that reported. It is a witness only where that one is a member.
    stores: BTreeMap<StoreId, Option<u64>>,
    has_new_witness: bool,
    next_search_at: Instant,
}

impl Witnesses {
    /// Records the `report` of `sender`, whose point the history of `state` contains.
    pub fn record_report(&mut self, state: &ClusterState, sender: Member, report: HistoryReport) {
        if !state.witnesses.pending_partitions.is_empty()
            && report.point.revision >= state.witnesses.restart_revision
            && state.map.stores.contains_key(&sender.store)
            && self.stores.get(&sender.store) != Some(&None)
        {
            let incarnation = report.is_damaged.then_some(sender.incarnation);
            self.has_new_witness |= self.stores.insert(sender.store, incarnation) != Some(incarnation);
        }
    }

    /// Proposes the pending partitions that have enough witnesses.
    pub fn propose_partitions(&mut self, host: &mut dyn Host, consensus: &mut Consensus, now: Instant) {
        if !self.has_new_witness || now < self.next_search_at {
            return;
        }
        let state = consensus.get_state();
        let (restart_revision, pending) =
            (state.witnesses.restart_revision, &state.witnesses.pending_partitions);
        self.next_search_at = now + SEARCH_INTERVAL_PER_PARTITION * pending.len() as u32;
        let partitions: Vec<_> = pending
            .iter()
            .copied()
            .filter(|&partition| self.has_enough_witnesses(state, partition))
            .collect();
        self.has_new_witness = !partitions.is_empty()
            && consensus
                .propose_command(host, &Command::RecordWitnesses { restart_revision, partitions })
                .is_none();
    }

    /// Returns the pending partitions for which too few witnesses have reported.
    pub fn list_unwitnessed_partitions(&self, state: &ClusterState) -> BTreeSet<PartitionId> {
        let pending = state.witnesses.pending_partitions.iter().copied();
        pending.filter(|&partition| !self.has_enough_witnesses(state, partition)).collect()
    }

    fn has_enough_witnesses(&self, state: &ClusterState, partition: PartitionId) -> bool {
        let is_witness = |member: &Member| {
            let report = self.stores.get(&member.store);
            member.incarnation != 0
                && report.is_some_and(|damaged| {
                    damaged.is_none_or(|incarnation| incarnation == member.incarnation)
                })
        };
        state.map.partitions[partition].iter_members().filter(is_witness).count() >= REQUIRED_WITNESS_COUNT
    }
}
