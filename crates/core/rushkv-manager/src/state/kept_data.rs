//! The servers that keep data which no partition has. The state lists them, so that a new leader knows those that are down.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::control::Heartbeat;
use rushkv_types::extension::Extension;
use rushkv_types::server_details::PendingReturnCount;
use rushkv_types::superseded::{ObsoleteReplicaCount, SupersededReplicas};
use rushkv_types::{FeatureVersion, Member, StoreId};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Command};

/// What the removal of a store would abandon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptData {
    /// The superseded replicas that may hold acknowledged writes, and the obsolete ones that will become such.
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

/// The stores that have not reported since the last forced recovery. Any of them may have a replica that it has abandoned.
#[derive(Default, Serialize, Deserialize)]
struct UnreportedStores {
    /// The revision of the map with that recovery.
    revision: u64,
    stores: BTreeSet<StoreId>,
}

impl Extension for UnreportedStores {
    const TAG: &'static str = "unreported-stores";
}

impl ClusterState {
    /// Returns whether `store` has, or may have, writes that no member has. Its data must then not be released.
    ///
    /// The leader checks this before it proposes a release, because release 0.4.0 applies that command without it.
    pub fn may_hold_only_copy(&self, store: StoreId) -> bool {
        self.has_recovery_point(store)
            || self.get_unreported_stores().stores.contains(&store)
            || self.get_kept_data().get(&store).is_some_and(|data| data.superseded_count > 0)
    }

    fn get_unreported_stores(&self) -> UnreportedStores {
        self.extensions.get().expect("only this module writes the extension").unwrap_or_default()
    }

    /// Follows a forced recovery, which makes the kept data of every store unknown until its next report.
    pub(super) fn invalidate_kept_data(&mut self) {
        if self.get_feature_version() >= FeatureVersion::V2 {
            let stores = self.map.stores.keys().copied().collect();
            self.extensions.set(&UnreportedStores { revision: self.map.revision, stores });
        }
    }

    /// Returns the last reported kept data of each store that has any.
    pub fn get_kept_data(&self) -> BTreeMap<StoreId, KeptData> {
        let table = self.extensions.get::<KeptDataTable>().expect("only this module writes the extension");
        table.unwrap_or_default().0
    }

    /// Returns the command that records the kept data in `heartbeat`, if that has changed.
    pub fn find_kept_data_change(&self, member: Member, heartbeat: &Heartbeat) -> Option<Command> {
        heartbeat.report.as_ref().filter(|_| self.get_feature_version() >= FeatureVersion::V1)?;
        let replicas = heartbeat.extensions.get::<SupersededReplicas>().ok()?.unwrap_or_default().0;
        let obsolete_count = heartbeat.extensions.get::<ObsoleteReplicaCount>().ok()?.unwrap_or_default().0;
        let confirmed_count = replicas.iter().filter(|replica| !replica.is_unconfirmed).count() as u32;
        let data = KeptData {
            superseded_count: confirmed_count.saturating_add(obsolete_count),
            return_count: heartbeat.extensions.get::<PendingReturnCount>().ok()?.unwrap_or_default().0,
        };
        let recorded_data = self.get_kept_data().get(&member.store).copied().unwrap_or_default();
        let unreported = self.get_unreported_stores();
        let is_due = match unreported.stores.contains(&member.store) {
            // Only the map with the recovery shows a server that its replicas are obsolete.
            true => heartbeat.positions_revision >= unreported.revision,
            false => data != recorded_data,
        };
        is_due.then_some(Command::RecordKeptData { member, data })
    }

    pub(super) fn record_kept_data(&mut self, member: Member, data: KeptData) {
        if self.map.is_current(member) {
            let mut table = self.get_kept_data();
            table.insert(member.store, data);
            table.retain(|store, data| *data != KeptData::default() && self.map.stores.contains_key(store));
            self.extensions.set(&KeptDataTable(table));
            let mut unreported = self.get_unreported_stores();
            if unreported.stores.remove(&member.store) {
                self.extensions.set(&unreported);
            }
        }
    }
}
