//! The leader's part in a finalization. See [`rushkv_types::FeatureVersion`].

use std::collections::BTreeMap;

use rushkv_types::control::{FromManager, ManagerGroup, ManagerReply, ManagerRequest, ToManager};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::extension::Extensions;
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{
    Address, ClusterId, Duration, FeatureVersion, Instant, Member, NodeVersions, ReleaseRefusal, StoreId,
};

use crate::consensus::Consensus;
use crate::state::{ClusterState, Command};

/// A check scans all stores, so it does not run in every turn.
const ACTIVATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The versions that the nodes have reported to one leader.
#[derive(Clone)]
pub struct VersionReports {
    /// The highest version that the leader supports.
    pub target: FeatureVersion,
    servers: BTreeMap<StoreId, (Member, NodeVersions)>,
    /// The managers that answer, also those that are no members.
    pub managers: BTreeMap<Address, NodeVersions>,
}

impl VersionReports {
    /// Returns the versions of the process `member`, if it has sent a heartbeat.
    pub fn find_server(&self, member: Member) -> Option<NodeVersions> {
        self.servers.get(&member.store).filter(|(sender, _)| *sender == member).map(|(_, versions)| *versions)
    }

    /// Names each manager, and each server whose data is not gone, that has no report that satisfies `is_ready`.
    pub fn list_unready_nodes(
        &self,
        state: &ClusterState,
        is_ready: impl Fn(Option<StoreId>, NodeVersions) -> bool,
    ) -> Vec<String> {
        let managers = state.managers.values().map(|record| &record.address);
        let managers = managers
            .filter(|address| !self.managers.get(*address).is_some_and(|&versions| is_ready(None, versions)));
        let servers = state.map.stores.values().filter(|record| {
            state.map.is_current(record.member)
                && !self
                    .find_server(record.member)
                    .is_some_and(|versions| is_ready(Some(record.member.store), versions))
        });
        (managers.map(|address| format!("manager {address}")))
            .chain(servers.map(|record| format!("server {}", record.info.client_address)))
            .collect()
    }

    /// Names the nodes that have not stored the prepared version.
    pub fn list_unprepared_nodes(&self, state: &ClusterState) -> Vec<String> {
        let prepared = state.map.get_versions().prepared;
        self.list_unready_nodes(state, |_, versions| versions.stored >= prepared)
    }
}

/// Collects the reports, keeps out older releases, and activates a prepared version.
pub struct UpgradeCoordinator {
    reports: VersionReports,
    next_check_at: Instant,
    /// The Raft index of the latest activation command.
    proposed_index: u64,
}

impl UpgradeCoordinator {
    /// Creates the coordinator of a leader whose highest version is `target`.
    pub fn new(target: FeatureVersion) -> Self {
        let reports = VersionReports { target, servers: BTreeMap::new(), managers: BTreeMap::new() };
        Self { reports, next_check_at: Instant::ZERO, proposed_index: 0 }
    }

    /// Records the versions in `message`, and returns whether the leader at `own_address` may process it.
    pub fn admit_message(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        message: &ToManager,
    ) -> bool {
        let extensions = match &message.request {
            ManagerRequest::Heartbeat(heartbeat) => &heartbeat.extensions,
            ManagerRequest::Register { extensions, .. } => extensions,
            _ => return true,
        };
        let Ok(versions) = NodeVersions::read_from(extensions) else {
            host.count_event("manager_frame_invalid");
            return false;
        };
        let get_prepared_version = || state.map.get_versions().prepared;
        if matches!(message.request, ManagerRequest::Register { .. }) {
            return versions.stored >= get_prepared_version();
        }
        let sender = message.sender;
        if state.map.is_current(sender) {
            self.reports.servers.insert(sender.store, (sender, versions));
        } else if sender.incarnation == 0
            && versions.supported == FeatureVersion::V0
            && get_prepared_version() > FeatureVersion::V0
            && message
                .cluster
                .is_some_and(|cluster| state.group.is_some_and(|group| group.cluster == cluster))
        {
            refuse_release(host, own_address, message, get_prepared_version());
        }
        true
    }

    /// Returns the current reports.
    pub fn collect_reports(&mut self, consensus: &Consensus, now: Instant) -> &VersionReports {
        self.reports.managers = consensus.collect_manager_versions(now);
        &self.reports
    }

    /// Proposes the activation of the prepared version once all nodes have stored it.
    pub fn advance_activation(&mut self, host: &mut dyn Host, consensus: &mut Consensus, now: Instant) {
        if now < self.next_check_at || self.proposed_index > consensus.get_applied_index() {
            return;
        }
        self.next_check_at = now + ACTIVATION_CHECK_INTERVAL;
        let state = consensus.get_state();
        let versions = state.map.get_versions();
        if versions.active < versions.prepared
            && self.collect_reports(consensus, now).list_unprepared_nodes(state).is_empty()
        {
            let command =
                Command::ActivateVersion { version: versions.prepared, map_revision: state.map.revision };
            self.proposed_index = consensus.propose_command(host, &command).unwrap_or(0);
        }
    }
}

/// Stops the unregistered server of release 0.3.0 that has sent `message`. That release knows no feature version, but it exits
/// at a reply from another cluster, and prints "… but manager {sender} serves cluster {cluster}".
fn refuse_release(host: &mut dyn Host, own_address: &str, message: &ToManager, version: FeatureVersion) {
    tracing::warn!("server {} does not support feature version {version}; upgrade it", message.reply_address);
    host.count_event("manager_old_release_refused");
    let reply = ManagerReply::Heartbeat {
        store: message.sender.store,
        sent_at: Instant::ZERO,
        suspects: Vec::new(),
        wall_time: 0,
        group: ManagerGroup::default(),
        link_check_id: None,
        extensions: Extensions::default().with(&ReleaseRefusal),
    };
    let sender = format!(
        "{own_address} requires feature version {version}. Run a newer release; for this one, that manager only"
    );
    let frame =
        encode_frame(FrameKind::FromManager, &FromManager { cluster: Some(ClusterId(0)), sender, reply });
    host.send_frame(&message.reply_address, FrameLane::Control, &frame);
}

/// Describes a command in `frame` that release 0.3.0 cannot apply. The simulator runs it at feature version 0.
pub fn find_newer_command(frame: &[u8]) -> Option<String> {
    Consensus::find_newer_command(frame)
}
