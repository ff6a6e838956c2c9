//! The settings that a disabled archive resumes with.

use rushkv_types::FeatureVersion;
use rushkv_types::extension::Extension;
use rushkv_types::retention::{ArchivePolicy, RetentionPolicy};
use serde::{Deserialize, Serialize};

use super::ClusterState;

/// It is part of the map, so that a rebuild of the managers keeps it.
#[derive(Serialize, Deserialize)]
struct FormerArchivePolicy(ArchivePolicy);

impl Extension for FormerArchivePolicy {
    const TAG: &'static str = "map-former-archive";
}

impl ClusterState {
    /// Keeps the current policy of the archive, if it has one. It precedes each change of the retention.
    pub(super) fn record_archive_policy(&mut self) {
        if let Some(policy) = RetentionPolicy::read_from(&self.map).and_then(|policy| policy.archive)
            && self.get_feature_version() >= FeatureVersion::V2
        {
            self.map.extensions.set(&FormerArchivePolicy(policy));
        }
    }

    /// Returns the last policy of the archive, if that is disabled.
    pub fn find_disabled_archive(&self) -> Option<ArchivePolicy> {
        let FormerArchivePolicy(policy) = self.map.extensions.get().ok()??;
        RetentionPolicy::read_from(&self.map)?.archive.is_none().then_some(policy)
    }
}
