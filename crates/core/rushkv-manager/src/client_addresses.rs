//! Keeps two running servers from advertising one client address, at which clients would reach only one of them.

use std::collections::BTreeMap;

use rushkv_types::{Address, Duration, Instant, StoreId, StoreInfo, StoreRecord};

use crate::liveness::Liveness;
use crate::state::ClusterState;
use crate::view::ClusterView;

/// Another store may take the client address of one that has been silent for this long.
const OWNERSHIP_TIMEOUT: Duration = Duration::from_secs(1);
/// A refused server repeats its request several times within this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

/// The registrations that one leader has refused for their client address.
#[derive(Default)]
pub struct ClientAddresses {
    /// For each owner of an address, the peer address and the time of the latest refused request.
    refusals: BTreeMap<StoreId, (Address, Instant)>,
}

impl ClientAddresses {
    /// Returns whether `store` asks for the client address of another running store. A restart with an unchanged address
    /// is never refused, and a store at the same peer address is replaced by the registration.
    pub fn refuse_duplicate(
        &mut self,
        state: &ClusterState,
        liveness: &Liveness,
        store: StoreId,
        info: &StoreInfo,
        now: Instant,
    ) -> bool {
        let is_owner = |record: &&StoreRecord| {
            record.info.client_address == info.client_address && state.map.is_current(record.member)
        };
        if state.map.stores.get(&store).as_ref().is_some_and(is_owner) {
            return false;
        }
        let Some(owner) = state.map.stores.values().filter(is_owner).find(|record| {
            record.info.peer_address != info.peer_address
                && liveness.is_recently_active(record.member.store, OWNERSHIP_TIMEOUT, now)
        }) else {
            return false;
        };
        self.refusals.insert(owner.member.store, (info.peer_address.clone(), now));
        true
    }

    /// Returns a warning for each address for which a server waits.
    pub fn list_warnings(&self, state: &ClusterState, now: Instant) -> Vec<String> {
        let refusals = self.refusals.iter().filter(|(_, (_, time))| now - *time < REFUSAL_LIFETIME);
        let warnings = refusals.map(|(owner, (peer_address, _))| {
            let address = state.get_address(*owner);
            format!("the server at {peer_address} cannot join, because another one advertises {address}; correct its `advertise`")
        });
        warnings.collect()
    }
}

/// Describes the running servers that share a client address, because one registered while the other was down.
pub fn list_address_conflicts(view: &ClusterView) -> Vec<String> {
    let (map, mut owners) = (&view.state.map, BTreeMap::new());
    let records = map
        .stores
        .values()
        .filter(|record| map.is_current(record.member) && view.stores[&record.member.store].is_up);
    let conflicts = records.filter_map(|record| {
        let StoreInfo { client_address, peer_address, .. } = &record.info;
        let other_address = owners.insert(client_address, peer_address)?;
        Some(format!("the servers at {other_address} and {peer_address} both advertise {client_address}; correct `advertise` on one"))
    });
    conflicts.collect()
}
