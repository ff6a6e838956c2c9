//! The feature versions of the managers.

use std::collections::BTreeMap;

use rushkv_types::frame::{FrameKind, split_frame, take_value};
use rushkv_types::{Address, ClusterVersions, FeatureVersion, Instant, NodeVersions, WallTime};

use super::Consensus;
use super::durability::DurableLog;
use super::raft::{Content, Entry, Message};
use super::wire::{Body, Envelope};
use crate::state::{AdminAction, Command};

/// The numbers of enum variants in release 0.3.0.
const COMMAND_COUNT: u32 = 11;
const ADMIN_ACTION_COUNT: u32 = 5;

impl Consensus {
    /// Returns the versions of this manager and of those that answer.
    pub fn collect_manager_versions(&self, now: Instant) -> BTreeMap<Address, NodeVersions> {
        let peers = self
            .peers
            .iter_announcements(now)
            .map(|(address, peer)| (address.clone(), peer.hello.get_versions()));
        peers.chain([(self.settings.address.clone(), self.get_own_versions())]).collect()
    }

    /// Describes the first command in `frame` that is newer than feature version 0, except those of a finalization.
    pub fn find_newer_command(frame: &[u8]) -> Option<String> {
        let Ok((FrameKind::Consensus, mut body)) = split_frame(frame) else { return None };
        let Body::Raft(Message { content: Content::Append { entries, .. }, .. }) =
            take_value::<Envelope>(&mut body).ok()?.body
        else {
            return None;
        };
        entries.iter().find_map(describe_newer_command)
    }

    pub(super) fn get_own_versions(&self) -> NodeVersions {
        let stored = self.log.as_ref().map_or(FeatureVersion::V0, DurableLog::get_stored_version);
        NodeVersions { supported: self.settings.max_feature_version, stored }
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

fn describe_newer_command(entry: &Entry) -> Option<String> {
    let (_, command): (WallTime, Command) = take_value(&mut &entry.payload[..]).ok()?;
    let mut bytes = &entry.payload[..];
    let (_, command_index): (WallTime, u32) = take_value(&mut bytes).ok()?;
    let is_newer = match command {
        Command::ActivateVersion { .. } | Command::Admin { action: AdminAction::PrepareVersion(_), .. } => {
            false
        }
        // The request id precedes the index of the action's variant.
        Command::Admin { .. } => take_value::<(u64, u32)>(&mut bytes).ok()?.1 >= ADMIN_ACTION_COUNT,
        _ => command_index >= COMMAND_COUNT,
    };
    is_newer.then(|| format!("the manager command {command:?}"))
}

#[cfg(test)]
#[macro_use]
#[path = "../../../../base/rushkv-types/tests/golden/samples.rs"]
mod samples;

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rushkv_log::LogPosition;
    use rushkv_types::FeatureVersion;
    use rushkv_types::frame::append_value;

    use super::*;
    use crate::consensus::raft::{Image, LogPoint, Record};
    use crate::state::ClusterState;

    #[test]
    fn frames_and_records_keep_their_encoding() {
        assert_postcard_samples_match!("ManagerEnvelope", Envelope);
        assert_postcard_samples_match!("Command", (WallTime, Command));
        assert_postcard_samples_match!("ManagerRecord", Record);
        assert_postcard_samples_match!("StateFile", (LogPosition, Image));
    }

    #[test]
    fn snapshot_carries_extensions_from_version_one_on() {
        for version in [FeatureVersion::V0, FeatureVersion::V1] {
            let (mut state, versions) =
                (ClusterState::default(), ClusterVersions { prepared: version, active: version });
            versions.write_to(&mut state.map.extensions);
            state.extensions.set(&NodeVersions::default());
            let content = Content::Snapshot { point: LogPoint::default(), state: Arc::new(state) };
            let mut bytes = Vec::new();
            append_value(&mut bytes, &Body::from_message(Message { receiver: 1, term: 1, content }));
            let body = take_value::<Body>(&mut &bytes[..]).unwrap().resolve_extensions().unwrap();
            let Body::Raft(Message { content: Content::Snapshot { state, .. }, .. }) = body else {
                panic!("{body:?}")
            };
            assert_eq!(state.map.get_versions(), versions);
            assert_eq!(state.extensions.is_empty(), version == FeatureVersion::V0);
        }
    }
}
