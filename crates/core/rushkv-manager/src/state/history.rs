//! The term ids of the revisions, and the rule that makes a rollback of the managers detectable.
//!
//! A revision is *stable* once half of the servers have stored it. Restarted managers wait for more than half, so they never
//! act on a state below the stable revision. They may still act on any later one, and recover a partition from any two of
//! its members there. A partition therefore commits only on members that lack at most one store of each such configuration:
//! a second store leaves only once the departure of the first is stable. Stores whose data is gone do not count.
//!
//! Such a store may lack stable revisions, and rolled-back managers would count its report. So it becomes a server again only
//! once it has stored that it was gone, which reveals every rollback to a revision at which it counted.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::extension::Extension;
use rushkv_types::history::{AwaitedRevision, HistoryPoint};
use rushkv_types::survey::LOST_HISTORY_INCREMENT;
use rushkv_types::{Configuration, PartitionId, StoreId};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Effects};

/// The range of the random part of the increment between two incarnations.
const INCARNATION_INCREMENT_RANGE: u64 = 1 << 16;

/// The current term, and the changes that are not known to be stable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryState {
    /// The id of the following revisions, or 0 before the first [`super::Command::StartTerm`].
    term_id: u64,
    /// The stores that have ceased to be members, each with the revision of that change.
    departures: BTreeMap<PartitionId, Vec<(StoreId, u64)>>,
    /// The revision at which each store has joined the cluster.
    arrivals: BTreeMap<StoreId, u64>,
}

impl Extension for HistoryState {
    const TAG: &'static str = "history-state";
}

impl ClusterState {
    pub(super) fn start_term(&mut self, term_id: u64, effects: &mut Effects) {
        self.history.term_id = term_id;
        // After an upgrade, this change makes the servers store the map.
        if self.map.history.is_empty() && !self.map.stores.is_empty() {
            self.map.revision += 1;
            self.announce_revision(self.map.revision, effects);
        }
    }

    /// Assigns the revisions after `previous_revision` to the current term.
    pub(super) fn label_revisions(&mut self, previous_revision: u64) {
        let term_id = self.history.term_id;
        if self.map.revision > previous_revision && term_id != 0 {
            self.map.history.append_term(HistoryPoint { revision: previous_revision + 1, term_id });
        }
    }

    /// Returns the incarnation of the process `boot_id`, which follows `previous`. Frames between servers name no term id,
    /// so the processes of two histories must not share an incarnation.
    pub(super) fn choose_incarnation(&self, previous: u64, boot_id: u64) -> u64 {
        if previous == 0 || self.history.term_id == 0 {
            return previous + 1;
        }
        let incarnation = previous + 1 + boot_id % INCARNATION_INCREMENT_RANGE;
        incarnation + u64::from(incarnation.is_multiple_of(LOST_HISTORY_INCREMENT))
    }

    /// Returns whether the map has data that a rollback could lose, and term ids that reveal a rollback.
    pub fn needs_server_quorum(&self) -> bool {
        !self.map.history.is_empty() && !self.map.partitions.is_empty()
    }

    /// Returns whether `store` is gone, and its `stored_revision` does not show that yet. It may not register until then.
    pub fn lacks_own_departure(&self, store: StoreId, stored_revision: u64) -> bool {
        self.needs_server_quorum()
            && self.map.stores.contains_key(&store)
            && self.map.get_current_member(store).is_none()
            && stored_revision < self.get_store_revision(store)
    }

    /// Records that the next revision makes `store` one of the cluster's servers, unless it is one.
    pub(super) fn record_arrival(&mut self, store: StoreId) {
        if self.needs_server_quorum() && self.map.get_current_member(store).is_none() {
            self.history.arrivals.insert(store, self.map.revision + 1);
        }
    }

    /// Records the stores that cease to be members when the next revision installs `next`.
    pub(super) fn record_departures(&mut self, partition: PartitionId, next: &Configuration) {
        if !self.needs_server_quorum() {
            return;
        }
        let stores: Vec<_> = self.iter_leaving_stores(partition, next).collect();
        for store in stores {
            let departures = self.history.departures.entry(partition).or_default();
            departures.retain(|departure| departure.0 != store);
            departures.push((store, self.map.revision + 1));
        }
    }

    /// Returns whether the proposed configuration `next` may be installed now. If several stores would leave at once, it
    /// keeps all but one of them, and the primary later proposes their removal again.
    pub(super) fn limit_departures(
        &mut self,
        partition: PartitionId,
        next: &mut Configuration,
        effects: &mut Effects,
    ) -> bool {
        if !self.needs_server_quorum() {
            return true;
        }
        let mut departures = self.history.departures.get(&partition).cloned().unwrap_or_default();
        departures.retain(|&(store, _)| self.is_absent_from(next, store));
        let leaving_stores: Vec<_> = self.iter_leaving_stores(partition, next).collect();
        let stores: BTreeSet<_> =
            departures.iter().map(|departure| &departure.0).chain(&leaving_stores).collect();
        if stores.len() < 2 {
            return true;
        }
        if let Some(revision) = departures.iter().map(|departure| departure.1).max() {
            if revision > self.map.get_awaited_revision() {
                self.map.revision += 1;
                self.await_revision(self.map.revision, effects);
            }
            return false;
        }
        let current = &self.map.partitions[partition];
        let kept_stores = &leaving_stores[1..];
        next.backups.extend(current.iter_members().filter(|member| kept_stores.contains(&member.store)));
        next.log_replicas.extend(current.log_replicas.iter().filter(|store| kept_stores.contains(store)));
        self.await_revision(self.map.revision + 1, effects);
        true
    }

    fn await_revision(&mut self, revision: u64, effects: &mut Effects) {
        self.announce_revision(revision, effects);
        effects.event_names.push("manager_stable_revision_awaited");
    }

    /// Makes all servers store and report `revision` at once.
    pub(super) fn announce_revision(&mut self, revision: u64, effects: &mut Effects) {
        self.map.extensions.set(&AwaitedRevision(revision));
        effects.has_awaited_revision = true;
    }

    fn iter_leaving_stores(
        &self,
        partition: PartitionId,
        next: &Configuration,
    ) -> impl Iterator<Item = StoreId> {
        let members = self.map.partitions[partition].iter_members().filter(|member| member.incarnation != 0);
        members.map(|member| member.store).filter(|&store| self.is_absent_from(next, store))
    }

    /// Returns whether `store` may return with a log that lacks what `configuration` commits.
    fn is_absent_from(&self, configuration: &Configuration, store: StoreId) -> bool {
        self.map.get_current_member(store).is_some()
            && configuration.iter_members().all(|member| member.store != store || member.incarnation == 0)
    }

    pub(super) fn record_stable_revision(&mut self, stable_revision: u64) {
        self.history.arrivals.retain(|_, revision| *revision > stable_revision);
        self.history.departures.retain(|_, departures| {
            departures.retain(|departure| departure.1 > stable_revision);
            !departures.is_empty()
        });
    }

    /// Returns the revision of the earliest arrival or departure that is not known to be stable.
    pub fn find_first_unstable_revision(&self) -> Option<u64> {
        let departures = self.history.departures.values().flatten().map(|departure| departure.1);
        departures.chain(self.history.arrivals.values().copied()).min()
    }

    /// Returns whether a change of the members of `partition` may be waiting for a stable revision.
    pub fn has_unstable_departure(&self, partition: PartitionId) -> bool {
        self.history.departures.contains_key(&partition)
    }

    /// Iterates over the servers whose arrival is stable. Half of them must store the next revision.
    pub fn iter_established_stores(&self) -> impl Iterator<Item = StoreId> {
        self.map.iter_current_stores().filter(|store| !self.history.arrivals.contains_key(store))
    }

    /// Returns the stable revision. Managers that lack the arrival of a server do not wait for it, so it counts only for
    /// the revisions after its arrival.
    pub fn compute_stable_revision(&self, get_stored_revision: impl Fn(StoreId) -> u64) -> u64 {
        let find_median = |revisions: &mut [u64]| match revisions.len() {
            0 => self.map.revision,
            count => *revisions.select_nth_unstable(count / 2).1,
        };
        let mut revisions: Vec<_> = self.iter_established_stores().map(&get_stored_revision).collect();
        let mut stable_revision = find_median(&mut revisions);
        let arrivals = self.history.arrivals.iter().map(|(&store, &revision)| (revision, store));
        for (revision, store) in arrivals.collect::<BTreeSet<_>>() {
            if revision <= stable_revision && self.map.get_current_member(store).is_some() {
                revisions.push(get_stored_revision(store));
                stable_revision = find_median(&mut revisions).max(revision);
            }
        }
        stable_revision
    }
}
