//! The checks of the links between the members of each partition, which every status request starts.
//!
//! Idle servers exchange no frames, and two backups need their link only after a failover, so no heartbeat shows it.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::control::LinkReport;
use rushkv_types::{Duration, Random, StoreId};

/// A server may have to finish an earlier link check first, and each takes up to a second.
pub const LINK_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// The results of the latest checks.
#[derive(Clone, Default)]
pub struct LinkResults {
    /// The latest report of each store.
    reports: BTreeMap<StoreId, LinkReport>,
    /// The stores that send heartbeats, but have not finished a check in time.
    pub overdue_stores: BTreeSet<StoreId>,
}

impl LinkResults {
    /// Returns whether `receiver` has left the probes of `sender` unanswered.
    pub fn is_link_broken(&self, sender: StoreId, receiver: StoreId) -> bool {
        self.reports.get(&sender).is_some_and(|report| report.silent_stores.contains(&receiver))
    }
}

/// The checks of one leader.
pub struct LinkChecks {
    /// Starts at a random number, so that the result of another leader's check does not count.
    next_id: u64,
    pub latest_id: Option<u64>,
    pub results: LinkResults,
}

impl LinkChecks {
    /// `seed` must differ between leaders.
    pub fn new(seed: u64) -> Self {
        Self {
            next_id: Random::new(seed).draw_u64() / 2 + 1,
            latest_id: None,
            results: LinkResults::default(),
        }
    }

    /// Starts a check, which the replies to heartbeats announce, and returns its id.
    pub fn start_check(&mut self) -> u64 {
        self.next_id += 1;
        *self.latest_id.insert(self.next_id - 1)
    }

    /// Records the `report` in a heartbeat of `store`.
    pub fn record_report(&mut self, store: StoreId, report: Option<LinkReport>) {
        let LinkResults { reports, overdue_stores } = &mut self.results;
        let check_id = report.as_ref().map(|report| report.check_id);
        let former_report = match report {
            Some(report) => reports.insert(store, report),
            None => reports.remove(&store),
        };
        if former_report.map(|report| report.check_id) != check_id {
            overdue_stores.remove(&store);
        }
    }

    /// Returns whether `store` checks links, and has finished neither the check `check_id` nor a later one.
    pub fn is_pending(&self, store: StoreId, check_id: u64) -> bool {
        self.results
            .reports
            .get(&store)
            .is_some_and(|report| !(check_id..self.next_id).contains(&report.check_id))
    }
}
