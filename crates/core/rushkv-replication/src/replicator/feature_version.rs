//! A server's part in a finalization: it learns the cluster's feature versions, stores them, and reports its own.

use rushkv_types::control::ManagerReply;
use rushkv_types::driver::Host;
use rushkv_types::extension::Extensions;
use rushkv_types::frame::FrameError;
use rushkv_types::{ClusterVersions, FeatureVersion, NodeVersions, ReleaseRefusal};

use super::Replicator;

impl Replicator {
    /// Returns the cluster's active feature version, as far as this store has learned it.
    #[inline]
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.context.get_feature_version()
    }

    /// Returns the extensions that report this server's versions to the managers.
    pub(super) fn build_version_extensions(&self) -> Extensions {
        let (settings, checkpoint) = (&self.context.settings, &self.context.checkpoint);
        NodeVersions { supported: settings.max_feature_version, stored: checkpoint.stored_version }
            .build_extensions()
    }

    /// Records `versions`, which the managers have committed, and requests a checkpoint if they are new.
    pub(super) fn adopt_versions(&mut self, versions: ClusterVersions) {
        let checkpoint = &mut self.context.checkpoint;
        let versions = versions.merge_with(checkpoint.versions);
        // Activation waits for a registered server that does not support the prepared version.
        if versions != checkpoint.versions && versions.prepared <= self.context.settings.max_feature_version {
            tracing::info!(prepared = %versions.prepared, active = %versions.active, "learned the feature version");
            (checkpoint.versions, checkpoint.is_requested) = (versions, true);
        }
    }

    /// Processes the versions in a `reply` of this cluster's managers, and returns whether the reply may be used.
    pub(super) fn check_manager_versions(
        &mut self,
        host: &mut dyn Host,
        reply: &ManagerReply,
    ) -> Result<bool, FrameError> {
        let result = match reply {
            // A registered server follows the map, which orders the activation with the other changes.
            ManagerReply::Heartbeat { store, extensions, .. }
                if *store == self.context.member.store && !self.is_registered() =>
            {
                let versions = ClusterVersions::read_from(extensions)?;
                self.adopt_versions(versions);
                let result =
                    self.context.settings.max_feature_version.check_support(versions.prepared, "the cluster");
                result.map_err(|message| host.stop_node(Err(message)))
            }
            ManagerReply::Survey(request) => {
                let supported = NodeVersions::read_from(&request.extensions)?.supported;
                let result =
                    supported.check_support(self.context.checkpoint.versions.prepared, "the cluster");
                result.map_err(|message| tracing::error!("ignoring a rebuild by an older manager: {message}"))
            }
            _ => Ok(()),
        };
        Ok(result.is_ok())
    }
}

/// Returns whether `reply` is meant for a process of release 0.3.0.
pub(super) fn is_release_refusal(reply: &ManagerReply) -> bool {
    matches!(reply, ManagerReply::Heartbeat { extensions, .. } if matches!(extensions.get(), Ok(Some(ReleaseRefusal))))
}
