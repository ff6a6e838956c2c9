//! The feature versions of the managers.

use std::collections::BTreeMap;

use rushkv_types::{Address, ClusterVersions, Instant, NodeVersions};

use super::Consensus;

impl Consensus {
    /// Returns the versions of this manager and of those that answer.
    pub fn collect_manager_versions(&self, now: Instant) -> BTreeMap<Address, NodeVersions> {
        let peers = self
            .peers
            .iter_announcements(now)
            .map(|(address, peer)| (address.clone(), peer.hello.get_versions()));
        peers.chain([(self.settings.address.clone(), self.get_own_versions())]).collect()
    }

    pub(super) fn get_own_versions(&self) -> NodeVersions {
        NodeVersions { supported: self.settings.max_feature_version, stored: self.log.get_stored_version() }
    }

    /// Returns the versions of a new cluster.
    pub(super) fn choose_initial_versions(&self, now: Instant) -> ClusterVersions {
        let supported_versions =
            self.collect_manager_versions(now).into_values().map(|versions| versions.supported);
        let version = supported_versions.fold(self.settings.initial_feature_version, Ord::min);
        ClusterVersions { prepared: version, active: version }
    }

    /// Fails if this release does not support the prepared version.
    pub(super) fn check_version_support(&self) -> Result<(), String> {
        self.settings
            .max_feature_version
            .check_support(self.get_state().map.get_versions().prepared, "the cluster")
    }
}
