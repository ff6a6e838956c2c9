//! Names the stores that their idle peers should check, in the replies to those peers' heartbeats.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{ClusterMap, Duration, Instant, StoreId};

/// The interval between two searches, each of which visits every store.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(25);
const SEARCH_INTERVAL_PER_STORE: Duration = Duration::from_micros(25);
/// Up to this many suspects are named to every server, which saves the search for their peers.
const MAX_UNFILTERED_COUNT: usize = 8;

/// The result of the latest search.
#[derive(Default)]
pub struct Suspects {
    /// In ascending order.
    stores: Vec<StoreId>,
    /// The suspects that share a partition with each store, in the map at `map_revision`.
    stores_by_peer: BTreeMap<StoreId, BTreeSet<StoreId>>,
    map_revision: u64,
    next_search_at: Instant,
}

impl Suspects {
    /// Returns the stores that satisfy `is_suspect`. It may omit those that share no partition with `peer`.
    pub fn list_stores(
        &mut self,
        map: &ClusterMap,
        peer: StoreId,
        is_suspect: impl Fn(StoreId) -> bool,
        now: Instant,
    ) -> Vec<StoreId> {
        if now >= self.next_search_at {
            self.next_search_at =
                now + MIN_SEARCH_INTERVAL.max(SEARCH_INTERVAL_PER_STORE * map.stores.len() as u32);
            let stores: Vec<_> = map.iter_current_stores().filter(|&store| is_suspect(store)).collect();
            if (&stores, map.revision) != (&self.stores, self.map_revision) {
                (self.stores, self.map_revision) = (stores, map.revision);
                self.find_peers(map);
            }
        }
        match self.stores.len() {
            ..=MAX_UNFILTERED_COUNT => self.stores.clone(),
            _ => self.stores_by_peer.get(&peer).into_iter().flatten().copied().collect(),
        }
    }

    fn find_peers(&mut self, map: &ClusterMap) {
        self.stores_by_peer.clear();
        if self.stores.len() <= MAX_UNFILTERED_COUNT {
            return;
        }
        let mut pairs = Vec::new();
        for configuration in &map.partitions {
            let learners =
                configuration.targets.iter().copied().filter(|&store| !configuration.contains_store(store));
            let stores = configuration.iter_members().map(|member| member.store).chain(learners);
            let stores: Vec<_> = stores.collect();
            for &suspect in stores.iter().filter(|store| self.stores.binary_search(store).is_ok()) {
                pairs.extend(stores.iter().filter(|&&peer| peer != suspect).map(|&peer| (peer, suspect)));
            }
        }
        pairs.sort_unstable();
        let lists = pairs.chunk_by(|first, second| first.0 == second.0);
        self.stores_by_peer =
            lists.map(|pairs| (pairs[0].0, pairs.iter().map(|pair| pair.1).collect())).collect();
    }
}

#[cfg(test)]
mod tests {
    use rushkv_placement::build_first_configuration;
    use rushkv_types::{Member, StoreInfo, StoreRecord, StoreState};

    use super::*;

    #[test]
    fn mass_failure_names_only_the_peers_of_each_server() {
        let mut map = ClusterMap::default();
        for store in (0..60).map(StoreId) {
            let (member, info) = (Member { store, incarnation: 1 }, StoreInfo::default());
            map.stores.insert(store, StoreRecord { member, boot_id: 1, info, state: StoreState::Active });
        }
        let build_configuration =
            |first: u64| build_first_configuration(&map, &[first, first + 1, first + 2].map(StoreId));
        map.partitions = (0..58).map(build_configuration).collect();
        let stores =
            Suspects::default().list_stores(&map, StoreId(10), |store| store.0 % 3 == 0, Instant::ZERO);
        assert_eq!(stores, [StoreId(9), StoreId(12)]);
    }
}
