//! The servers that keep data which no partition has. The state lists them, so that a new leader knows those that are down.

use std::collections::BTreeMap;

use rushkv_types::control::Heartbeat;
use rushkv_types::extension::Extension;
use rushkv_types::server_details::PendingReturnCount;
use rushkv_types::superseded::SupersededReplicas;
use rushkv_types::{FeatureVersion, Member, StoreId};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Command};

/// What the removal of a store would abandon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptData {
    /// The superseded replicas that may hold acknowledged writes.
    pub superseded_count: u32,
    /// See [`PendingReturnCount`].
    pub return_count: u32,
}

/// The kept data of each store that has any.
#[derive(Default, Serialize, Deserialize)]
struct KeptDataTable(BTreeMap<StoreId, KeptData>);

impl Extension for KeptDataTable {
    const TAG: &'static str = "kept-data";
}

impl ClusterState {
    /// Returns the last reported kept data of each store that has any.
    pub fn get_kept_data(&self) -> BTreeMap<StoreId, KeptData> {
        let table = self.extensions.get::<KeptDataTable>().expect("only this module writes the extension");
        table.unwrap_or_default().0
    }

    /// Returns the command that records the kept data in `heartbeat`, if that has changed.
    pub fn find_kept_data_change(&self, member: Member, heartbeat: &Heartbeat) -> Option<Command> {
        heartbeat.report.as_ref().filter(|_| self.get_feature_version() >= FeatureVersion::V1)?;
        let replicas = heartbeat.extensions.get::<SupersededReplicas>().ok()?.unwrap_or_default().0;
        let data = KeptData {
            superseded_count: replicas.iter().filter(|replica| !replica.is_unconfirmed).count() as u32,
            return_count: heartbeat.extensions.get::<PendingReturnCount>().ok()?.unwrap_or_default().0,
        };
        let recorded_data = self.get_kept_data().get(&member.store).copied().unwrap_or_default();
        (data != recorded_data).then_some(Command::RecordKeptData { member, data })
    }

    pub(super) fn record_kept_data(&mut self, member: Member, data: KeptData) {
        if self.map.is_current(member) {
            let mut table = self.get_kept_data();
            table.insert(member.store, data);
            table.retain(|store, data| *data != KeptData::default() && self.map.stores.contains_key(store));
            self.extensions.set(&KeptDataTable(table));
        }
    }
}
