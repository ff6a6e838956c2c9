//! The leader's use of the servers' reports: it excludes those of another history, and advances the stable revision.

use std::collections::BTreeMap;

use rushkv_types::control::{ManagerReply, ManagerRequest, ToManager};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::extension::Extensions;
use rushkv_types::history::HistoryPoint;
use rushkv_types::{Address, Duration, Instant, Member, StoreId};

use super::witnesses::Witnesses;
use super::{MAX_REPORT_COUNT, find_report, join_addresses};
use crate::consensus::Consensus;
use crate::leader::encode_server_frame;
use crate::liveness::Liveness;
use crate::state::{ClusterState, Command};

/// The interval of the replies to the servers of another history. Each round visits every partition.
const FORK_REPLY_INTERVAL: Duration = Duration::from_millis(200);
/// A server of another history is forgotten after this silence.
const FORK_RETENTION: Duration = Duration::from_secs(2);
/// The least time between two computations of the stable revision, per store.
const STABILITY_INTERVAL_PER_STORE: Duration = Duration::from_micros(5);

/// A server whose point this leader's history lacks.
struct Fork {
    point: HistoryPoint,
    address: Address,
    heard_at: Instant,
    /// An entry that was proposed after the report. Until it commits, a successor may have created `point`.
    index: u64,
}

/// The servers' reports to one leader.
#[derive(Default)]
pub struct HistoryMonitor {
    pub witnesses: Witnesses,
    forks: BTreeMap<StoreId, Fork>,
    next_reply_at: Instant,
    stored_revisions: BTreeMap<StoreId, u64>,
    /// The applied index at the last computation of the stable revision. It is absent if a later report has changed it.
    computed_index: Option<u64>,
    next_computation_at: Instant,
    /// The index of the last [`Command::RecordStableRevision`].
    proposed_index: u64,
}

impl HistoryMonitor {
    /// Records the report in `message`, and returns whether the leader may act on the message.
    pub fn admit_message(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        message: &ToManager,
        now: Instant,
    ) -> bool {
        let (state, store) = (consensus.get_state(), message.sender.store);
        if message.cluster != state.group.map(|group| group.cluster) {
            return true;
        }
        let Some(report) = find_report(message) else {
            let contains_point = |extensions: &Extensions| {
                extensions.get().is_ok_and(|point| point.is_none_or(|point| state.map.contains_point(point)))
            };
            return match &message.request {
                ManagerRequest::Admin { .. } => true,
                ManagerRequest::Confirmation { extensions, .. } => {
                    contains_point(extensions) && !state.may_be_replaced(message.sender)
                }
                ManagerRequest::Register { extensions, .. } => {
                    contains_point(extensions)
                        && !self.forks.contains_key(&store)
                        && !state.lacks_own_departure(store, self.get_stored_revision(store))
                }
                _ => !self.forks.contains_key(&store),
            };
        };
        if state.map.contains_point(report.point) {
            self.forks.remove(&store);
            self.witnesses.record_report(state, message.sender, report);
            let revision = report.stored_revision.min(report.point.revision);
            if state.map.stores.contains_key(&store)
                && self.stored_revisions.insert(store, revision) != Some(revision)
            {
                self.computed_index = None;
            }
            return true;
        }
        if let Some(fork) = self.forks.get_mut(&store).filter(|fork| fork.point == report.point) {
            fork.heard_at = now;
        } else if self.forks.len() < MAX_REPORT_COUNT
            && let Some(index) = consensus.propose_command(host, &Command::ProbeDisk)
        {
            let address = message.reply_address.clone();
            self.forks.insert(store, Fork { point: report.point, address, heard_at: now, index });
        }
        false
    }

    /// Answers the servers of another history, and proposes the stable revision if that has advanced.
    pub fn run_timers(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        (liveness, own_address): (&Liveness, &str),
        now: Instant,
    ) {
        if !self.forks.is_empty() && now >= self.next_reply_at {
            self.next_reply_at = now + FORK_REPLY_INTERVAL;
            self.forks.retain(|_, fork| now - fork.heard_at < FORK_RETENTION);
            let state = consensus.get_state();
            let may_rejoin = are_all_partitions_replicated(state, liveness, now);
            for (&store, fork) in self.iter_proven_forks(consensus) {
                let reply = ManagerReply::Fork { store, point: fork.point, may_rejoin };
                host.send_frame(
                    &fork.address,
                    FrameLane::Control,
                    &encode_server_frame(state, own_address, reply),
                );
            }
        }
        if consensus.get_state().map.history.is_empty() {
            consensus.label_term(host);
        }
        self.witnesses.propose_partitions(host, consensus, now);
        self.advance_stable_revision(host, consensus, now);
    }

    fn advance_stable_revision(&mut self, host: &mut dyn Host, consensus: &mut Consensus, now: Instant) {
        let (state, applied_index) = (consensus.get_state(), consensus.get_applied_index());
        if self.computed_index == Some(applied_index)
            || now < self.next_computation_at
            || applied_index < self.proposed_index
        {
            return;
        }
        self.computed_index = Some(applied_index);
        self.next_computation_at = now + STABILITY_INTERVAL_PER_STORE * state.map.stores.len() as u32;
        let Some(unstable_revision) = state.find_first_unstable_revision() else { return };
        let revision = state.compute_stable_revision(|store| self.get_stored_revision(store));
        if revision >= unstable_revision {
            match consensus.propose_command(host, &Command::RecordStableRevision(revision)) {
                Some(index) => self.proposed_index = index,
                None => self.computed_index = None,
            }
        }
    }

    fn get_stored_revision(&self, store: StoreId) -> u64 {
        self.stored_revisions.get(&store).copied().unwrap_or(0)
    }

    fn iter_proven_forks(&self, consensus: &Consensus) -> impl Iterator<Item = (&StoreId, &Fork)> {
        self.forks.iter().filter(|(_, fork)| {
            fork.index <= consensus.get_applied_index()
                && !consensus.get_state().map.contains_point(fork.point)
        })
    }

    /// Describes the excluded servers, and the servers that a change of members waits for.
    pub fn list_warnings(&self, consensus: &Consensus, liveness: &Liveness, now: Instant) -> Vec<String> {
        let (state, mut warnings) = (consensus.get_state(), Vec::new());
        let addresses =
            join_addresses(self.iter_proven_forks(consensus).map(|(_, fork)| fork.address.as_str()));
        if !addresses.is_empty() {
            warnings.push(format!(
                "these servers have a history that the managers lack, as after a rollback: {addresses}. They keep its data, \
                 and rejoin once every partition has two other working members"
            ));
        }
        if state
            .find_first_unstable_revision()
            .is_some_and(|revision| revision <= state.map.get_awaited_revision())
        {
            let (working_stores, absent_stores): (Vec<_>, Vec<_>) = (state.iter_established_stores())
                .partition(|store| liveness.is_working(state.map.stores[store].member, now));
            if working_stores.len() < absent_stores.len() {
                warnings.push(format!(
                    "a partition replaces a second member only once half of the servers have stored the map. Start enough of \
                     these, or `rushkv admin remove` those whose data is lost: {}",
                    join_addresses(absent_stores.iter().map(|store| state.get_address(*store)))
                ));
            }
        }
        warnings
    }
}

/// Returns whether every partition has two full members that are known to work. No operator then needs to choose another
/// history in order to recover one.
fn are_all_partitions_replicated(state: &ClusterState, liveness: &Liveness, now: Instant) -> bool {
    let is_working = |member: &Member| state.map.is_current(*member) && liveness.is_working(*member, now);
    !state.map.partitions.is_empty()
        && state
            .map
            .partitions
            .iter()
            .all(|configuration| configuration.iter_full_members().filter(is_working).count() >= 2)
}
