//! The feature versions and the extensions of the replicated state.

use rushkv_types::extension::{Extension, Extensions};
use rushkv_types::frame::FrameError;
use rushkv_types::{ClusterVersions, FeatureVersion};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Effects};

/// Holds [`ClusterState::extensions`] beside those of the map.
#[derive(Default, Serialize, Deserialize)]
struct StateExtensions(Extensions);

impl Extension for StateExtensions {
    const TAG: &'static str = "manager-state";
}

impl ClusterState {
    /// Returns the active feature version.
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.map.get_feature_version()
    }

    /// Returns the extensions that are stored and sent after the state. There are none at feature version 0.
    pub fn collect_extensions(&self) -> Extensions {
        if !self.map.get_versions().has_extensible_storage() {
            return Extensions::default();
        }
        self.map
            .collect_extensions()
            .with(&StateExtensions(self.extensions.clone()))
            .with(&self.history)
            .with(&self.witnesses)
    }

    /// Completes a decoded state with the result of [`Self::collect_extensions`].
    pub fn restore_extensions(&mut self, extensions: &Extensions) -> Result<(), FrameError> {
        self.extensions = extensions.get::<StateExtensions>()?.unwrap_or_default().0;
        self.history = extensions.get()?.unwrap_or_default();
        self.witnesses = extensions.get()?.unwrap_or_default();
        self.map.restore_extensions(extensions)
    }

    pub(super) fn prepare_version(&mut self, version: FeatureVersion) {
        let versions = self.map.get_versions();
        if version > versions.prepared {
            self.set_versions(ClusterVersions { prepared: version, ..versions });
        }
    }

    /// Activates `version`, unless a store has registered since the leader checked the stores at `map_revision`.
    pub(super) fn activate_version(
        &mut self,
        version: FeatureVersion,
        map_revision: u64,
        effects: &mut Effects,
    ) {
        let versions = self.map.get_versions();
        if version == versions.prepared
            && version > self.get_feature_version()
            && self.store_revisions.values().all(|revision| *revision <= map_revision)
        {
            self.set_versions(ClusterVersions { active: version, ..versions });
            self.events.record_event(format!("feature version {version} is active"), None, effects);
            effects.event_names.push("manager_feature_version_activated");
        }
    }

    fn set_versions(&mut self, versions: ClusterVersions) {
        versions.write_to(&mut self.map.extensions);
        self.map.revision += 1;
    }
}
