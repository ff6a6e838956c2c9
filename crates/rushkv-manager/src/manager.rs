//! The manager node.

use rushkv_types::driver::{Event, Host, Node};
use rushkv_types::storage::{Storage, StorageResult};
use rushkv_types::{ClusterMap, Instant};

use crate::ManagerSettings;

/// One manager.
pub struct Manager {
    map: ClusterMap,
}

impl Manager {
    /// Recovers the manager's state from `storage`. `seed` must differ at every start.
    pub fn open(_settings: ManagerSettings, _storage: Storage<'_>, _seed: u64) -> StorageResult<Self> {
        Ok(Self { map: ClusterMap::default() })
    }

    /// Returns the map as of the last applied Raft entry.
    pub fn get_map(&self) -> &ClusterMap {
        &self.map
    }

    /// Returns whether this manager leads and answers servers.
    pub fn is_leader(&self) -> bool {
        false
    }
}

impl Node for Manager {
    fn handle_event(&mut self, _host: &mut dyn Host, _event: Event<'_>) {}

    fn finish_turn(&mut self, _host: &mut dyn Host) -> Instant {
        Instant::NEVER
    }
}
