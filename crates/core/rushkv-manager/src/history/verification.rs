//! Keeps managers that have all restarted from acting until the servers show that their disks are not old.

use std::collections::BTreeMap;

use rushkv_types::control::ToManager;
use rushkv_types::driver::Host;
use rushkv_types::history::HistoryReport;
use rushkv_types::{Address, Duration, Instant, StoreId};

use super::{MAX_REPORT_COUNT, find_report, join_addresses};
use crate::consensus::Consensus;
use crate::state::{ClusterState, Command};

/// Each check visits every store.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// The reports that this process has received before its verification.
#[derive(Default)]
pub struct HistoryVerification {
    /// The latest point of each store, and its peer address. It stays if the server stops.
    reports: BTreeMap<StoreId, (HistoryReport, Address)>,
    next_check_at: Instant,
    /// The Raft term and the index at which this manager has proposed [`Command::RecordRestart`].
    restart_entry: Option<(u64, u64)>,
}

impl HistoryVerification {
    /// Records the report in `message`, whose sender belongs to this cluster.
    pub fn record_message(&mut self, consensus: &Consensus, message: &ToManager) {
        let store = message.sender.store;
        if !consensus.is_history_verified()
            && let Some(report) = find_report(message)
            && match self.reports.get(&store) {
                Some((earlier, _)) => earlier.point.revision <= report.point.revision,
                None => self.reports.len() < MAX_REPORT_COUNT,
            }
        {
            self.reports.insert(store, (report, message.reply_address.clone()));
        }
    }

    /// Returns whether this manager, which Raft has elected in `term`, may act. Other managers adopt its verification, so
    /// that follows the commit of the restart.
    pub fn verify_history(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        term: u64,
        now: Instant,
    ) -> bool {
        match self.restart_entry.filter(|entry| entry.0 == term) {
            _ if consensus.is_history_verified() => {}
            Some((_, index)) if index <= consensus.get_applied_index() => {
                consensus.record_history_verification()
            }
            None if now >= self.next_check_at => {
                self.next_check_at = now + CHECK_INTERVAL;
                match self.check_reports(consensus.get_state()) {
                    Ok(()) if consensus.get_state().needs_server_quorum() => {
                        let index = consensus.propose_command(host, &Command::RecordRestart);
                        self.restart_entry = index.map(|index| (term, index));
                    }
                    Ok(()) => consensus.record_history_verification(),
                    Err(_) => {}
                }
            }
            _ => {}
        }
        if consensus.is_history_verified() {
            self.reports.clear();
        }
        consensus.is_history_verified()
    }

    /// Returns why this manager may not act, unless it is verified or can be.
    pub fn find_obstacle(&self, consensus: &Consensus) -> Option<String> {
        (!consensus.is_history_verified()).then(|| self.check_reports(consensus.get_state()).err())?
    }

    /// Fails unless `state` includes the map of every server that has reported, and more than half of them have. An empty
    /// disk is another store, and so does not count.
    fn check_reports(&self, state: &ClusterState) -> Result<(), String> {
        let map = &state.map;
        let later_servers = self.reports.values().filter(|(report, _)| !map.contains_point(report.point));
        let addresses = join_addresses(later_servers.map(|(_, address)| address.as_str()));
        if !addresses.is_empty() {
            return Err(format!(
                "the managers' disks lack changes that these servers have stored, as after a rollback: {addresses}. To keep \
                 those changes, run `rushkv admin recover --managers`. To abandon them, stop these servers, restart all \
                 managers, and start the servers again once the cluster serves"
            ));
        }
        let has_reported =
            |store: &StoreId| self.reports.get(store).is_some_and(|(report, _)| !report.is_damaged);
        let (reported_stores, missing_stores): (Vec<_>, Vec<_>) =
            map.iter_current_stores().partition(has_reported);
        if state.needs_server_quorum() && reported_stores.len() <= missing_stores.len() {
            return Err(format!(
                "all managers have restarted, and wait for more than half of the servers, which show whether their disks \
                 are old. These have not reported with an intact log: {}. Start them, or if their data is lost, run \
                 `rushkv admin recover --managers`",
                join_addresses(missing_stores.iter().map(|store| state.get_address(*store)))
            ));
        }
        Ok(())
    }
}
