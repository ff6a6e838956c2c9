//! The followers that do not work for their primary, although they may reach the manager.
//!
//! A primary that has no working backup names them in its reports. The planner then treats them as absent for that
//! partition alone, and adds another target.

use std::collections::BTreeMap;

use rushkv_types::control::PrimaryReport;
use rushkv_types::{Duration, Instant, PartitionId, StoreId};

/// An accusation outlasts the next report, and the brief periods of service that a lossy link allows.
const ACCUSATION_LIFETIME: Duration = Duration::from_millis(2500);

/// The time of the latest report that named each follower. This is soft state.
#[derive(Default)]
pub struct Accusations {
    reported_at: BTreeMap<(PartitionId, StoreId), Instant>,
}

impl Accusations {
    /// Records a report of the current primary.
    pub fn record_report(&mut self, report: &PrimaryReport, now: Instant) {
        self.reported_at.extend(report.failed_stores.iter().map(|&store| ((report.partition, store), now)));
    }

    /// Forgets old accusations, and returns the accused stores of each partition.
    pub fn list_failed_stores(&mut self, now: Instant) -> BTreeMap<PartitionId, Vec<StoreId>> {
        self.reported_at.retain(|_, time| now - *time < ACCUSATION_LIFETIME);
        let mut failed_stores: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.reported_at
            .keys()
            .for_each(|&(partition, store)| failed_stores.entry(partition).or_default().push(store));
        failed_stores
    }
}
