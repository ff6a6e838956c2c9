//! The servers that keep superseded replicas. The state lists them, so that a new leader knows those that are down.

use std::collections::BTreeMap;

use rushkv_types::control::Heartbeat;
use rushkv_types::extension::Extension;
use rushkv_types::superseded::SupersededReplicas;
use rushkv_types::{FeatureVersion, Member, StoreId};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Command};

/// The number of superseded replicas that may hold acknowledged writes, for each store that has any.
#[derive(Default, Serialize, Deserialize)]
struct SupersededCounts(BTreeMap<StoreId, u32>);

impl Extension for SupersededCounts {
    const TAG: &'static str = "superseded-counts";
}

impl ClusterState {
    /// Returns the last reported number of confirmed superseded replicas of each store that has any.
    pub fn get_superseded_counts(&self) -> BTreeMap<StoreId, u32> {
        let counts =
            self.extensions.get::<SupersededCounts>().expect("only this module writes the extension");
        counts.unwrap_or_default().0
    }

    /// Returns the command that records the superseded replicas in `heartbeat`, if their number has changed.
    pub fn find_superseded_change(&self, member: Member, heartbeat: &Heartbeat) -> Option<Command> {
        heartbeat.report.as_ref().filter(|_| self.get_feature_version() >= FeatureVersion::V1)?;
        let replicas = heartbeat.extensions.get::<SupersededReplicas>().ok()?.unwrap_or_default().0;
        let count = replicas.iter().filter(|replica| !replica.is_unconfirmed).count() as u32;
        let recorded_count = self.get_superseded_counts().get(&member.store).copied().unwrap_or(0);
        (count != recorded_count).then_some(Command::CountSuperseded { member, count })
    }

    pub(super) fn record_superseded_count(&mut self, member: Member, count: u32) {
        if self.map.is_current(member) {
            let mut counts = self.get_superseded_counts();
            counts.insert(member.store, count);
            counts.retain(|store, count| *count > 0 && self.map.stores.contains_key(store));
            self.extensions.set(&SupersededCounts(counts));
        }
    }
}
