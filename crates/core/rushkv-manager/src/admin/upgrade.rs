//! The decision on a finalization request, and the feature versions in the status.

use std::collections::BTreeMap;

use rushkv_types::{FeatureVersion, StoreId};

use super::{AdminReply, ClusterStatus};
use crate::view::ClusterView;

/// The number of nodes that a message names.
const MAX_NAMED_NODE_COUNT: usize = 8;

/// Returns the reply to a finalization request if the finalization has started.
pub fn describe_finalization(view: &ClusterView) -> Option<AdminReply> {
    let versions = view.state.map.get_versions();
    if let Some(message) = describe_pending_activation(view) {
        return Some(AdminReply::Pending { message });
    }
    let message = format!("feature version {} is active", versions.active);
    (versions.active >= view.version_reports.target).then_some(AdminReply::Done { message })
}

/// Returns the version to prepare. Fails unless every node is up and supports it.
pub fn check_finalization(view: &ClusterView) -> Result<FeatureVersion, String> {
    let target = view.version_reports.target;
    let is_up = |store: Option<StoreId>| store.is_none_or(|store| view.stores[&store].is_up);
    let absent_nodes = view.version_reports.list_unready_nodes(&view.state, |store, _| is_up(store));
    if !absent_nodes.is_empty() {
        return Err(format!(
            "these nodes are down, so their release is unknown: {}. Start or remove them; nothing was changed",
            join_nodes(&absent_nodes)
        ));
    }
    let old_nodes =
        view.version_reports.list_unready_nodes(&view.state, |_, versions| versions.supported >= target);
    if !old_nodes.is_empty() {
        return Err(format!(
            "these nodes do not support feature version {target}: {}. Upgrade them; nothing was changed",
            join_nodes(&old_nodes)
        ));
    }
    Ok(target)
}

/// Adds the feature versions and their warnings to `status`.
pub fn add_versions(view: &ClusterView, mut status: ClusterStatus) -> ClusterStatus {
    let (map, reports) = (&view.state.map, &view.version_reports);
    let versions = map.get_versions();
    (status.feature_version, status.prepared_feature_version) = (versions.active, versions.prepared);
    let members: BTreeMap<_, _> =
        map.stores.iter().map(|(store, record)| (store.to_string(), record.member)).collect();
    for server in &mut status.servers {
        server.max_feature_version =
            reports.find_server(members[&server.store]).map(|versions| versions.supported);
    }
    for manager in &mut status.managers {
        manager.max_feature_version =
            reports.managers.get(&manager.address).map(|versions| versions.supported);
    }
    status.warnings.extend(describe_pending_activation(view));
    let prepared = versions.prepared;
    for (address, _) in reports.managers.iter().filter(|(_, versions)| versions.supported < prepared) {
        status
            .warnings
            .push(format!("manager {address} does not support feature version {prepared}; upgrade it"));
    }
    status
}

fn describe_pending_activation(view: &ClusterView) -> Option<String> {
    let versions = view.state.map.get_versions();
    (versions.active < versions.prepared).then(|| {
        let nodes = view.version_reports.list_unprepared_nodes(&view.state);
        let subject = if nodes.is_empty() { "the managers' commit".to_owned() } else { join_nodes(&nodes) };
        format!("the activation of feature version {} waits for {subject}", versions.prepared)
    })
}

fn join_nodes(nodes: &[String]) -> String {
    match nodes.split_at_checked(MAX_NAMED_NODE_COUNT) {
        Some((named, rest)) if !rest.is_empty() => format!("{} and {} more", named.join(", "), rest.len()),
        _ => nodes.join(", "),
    }
}
