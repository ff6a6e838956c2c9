//! Builds the replies that describe the cluster and the plan.

use std::collections::BTreeMap;

use rushkv_placement::{Move, Plan};
use rushkv_types::retention::RetentionPolicy;
use rushkv_types::standby::InactivePartitions;
use rushkv_types::{Address, EntryId, PartitionId, REPLICA_COUNT, StoreId, StoreState};

use super::archive::list_archive_warnings;
use super::health::add_health;
use super::managers::is_group_complete;
use super::progress::PROGRESS_TIMEOUT;
use super::space::{describe_exhausted_disks, has_full_disk, list_space_warnings};
use super::superseded::{
    count_returns, describe_returns, describe_superseded, describe_uncompared_stores, list_superseded,
};
use super::upgrade::add_versions;
use super::users::describe_differing_users;
use super::{
    AdminReply, ClusterStatus, CopyStatus, ManagerStatus, PartitionStatus, PlannedMove, ServerStatus,
};
use crate::client_addresses::list_address_conflicts;
use crate::leader::HEARTBEAT_WINDOW;
use crate::liveness::StoreView;
use crate::recovery::{
    Assessment, Evidence, assess_partition, check_faulty_stores, find_unwitnessed_member, list_lost_slots,
    plan_data_loss,
};
use crate::state::ForcedRecovery;
use crate::view::ClusterView;

/// Describes the cluster.
pub fn build_status(
    view: &ClusterView,
    manager_leader: Address,
    managers: Vec<ManagerStatus>,
) -> ClusterStatus {
    let state = &view.state;
    let plan = view.compute_plan(state.is_balance_paused);
    let inactive_partitions = InactivePartitions::read_from(&state.map).0;
    let partitions: Vec<_> = (view.iter_partitions())
        .map(|partition| PartitionStatus {
            is_inactive: inactive_partitions.contains(&partition),
            ..describe_partition(view, &plan, partition)
        })
        .collect();
    let mut warnings = Vec::new();
    if partitions.is_empty() {
        warnings.push(format!("the initial placement waits for {} servers", state.initial_size.server_count));
    }
    if plan.is_repair_suspended {
        warnings.push(
            "many servers are down, so only urgent repairs run; start them, or `rushkv admin remove` each"
                .to_owned(),
        );
    }
    let superseded = list_superseded(view);
    warnings.extend(describe_superseded(view));
    warnings.extend(describe_returns(view));
    warnings.extend(describe_uncompared_stores(view));
    warnings.extend(list_space_warnings(view));
    warnings.extend(describe_expiring_certificates(view));
    warnings.extend(describe_overload(view));
    warnings.extend(list_archive_warnings(view).chain(describe_differing_users(view)));
    let initial_manager_count = state.initial_size.manager_count;
    if managers.len() < initial_manager_count as usize {
        warnings.push(format!(
            "the group has {} of {initial_manager_count} managers; start another",
            managers.len()
        ));
    }
    warnings.extend(managers.iter().filter_map(describe_manager_problem));
    let address_conflicts = list_address_conflicts(view);
    warnings.extend(
        [&view.history_warnings, &view.follower_warnings, &view.registration_warnings, &address_conflicts]
            .into_iter()
            .flatten()
            .cloned(),
    );
    let status = ClusterStatus {
        cluster: state.group.map(|group| group.cluster.to_string()).unwrap_or_default(),
        revision: state.map.revision,
        healthy: !partitions.is_empty()
            && partitions.iter().all(|partition| partition.problem.is_none())
            && view.follower_warnings.is_empty()
            && address_conflicts.is_empty()
            && is_group_complete(state, &managers),
        pending_moves: (plan.in_progress_count + plan.ready.len() + plan.deferred.len()) as u64,
        is_balance_paused: state.is_balance_paused,
        is_load_unknown: view.iter_partitions().any(|partition| find_recent_rate(view, partition).is_none()),
        manager_leader,
        warnings,
        counters: state.counters,
        managers,
        servers: describe_servers(view, &partitions),
        partitions,
        superseded,
        retention: RetentionPolicy::read_from(&view.state.map).unwrap_or_default(),
        disabled_archive: state.find_disabled_archive(),
        events: state.events.iter_events().cloned().collect(),
        ..ClusterStatus::default()
    };
    add_versions(view, add_health(view, &plan, status))
}

fn describe_expiring_certificates(view: &ClusterView) -> Option<String> {
    let lifetimes =
        view.stores.iter().filter_map(|(id, store)| Some((*id, store.details.certificate_lifetime_s?)));
    let (stores, lifetimes): (Vec<_>, Vec<_>) = lifetimes.unzip();
    Some(format!(
        "the certificate of {} expires within {} h, and then no new connection opens; renew it, and send SIGHUP to \
         every process",
        join_addresses(view, &stores),
        lifetimes.into_iter().min()?.div_ceil(3600)
    ))
}

fn describe_overload(view: &ClusterView) -> Option<String> {
    let (mut stores, mut user_rates) = (Vec::new(), std::collections::BTreeMap::<&str, u64>::new());
    for (&id, store) in view.stores.iter().filter(|(_, store)| !store.details.shed_rates.is_empty()) {
        stores.push(id);
        store
            .details
            .shed_rates
            .iter()
            .for_each(|(user, rate)| *user_rates.entry(user).or_default() += u64::from(*rate));
    }
    let (user, _) = user_rates.iter().max_by_key(|(_, rate)| **rate)?;
    Some(format!(
        "{} requests per second are shed on {}, most of them of the user {user}; it exceeds its limits or their capacity",
        user_rates.values().sum::<u64>(),
        join_addresses(view, &stores)
    ))
}

fn describe_manager_problem(ManagerStatus { address, state, .. }: &ManagerStatus) -> Option<String> {
    let problem = match state.as_str() {
        "down" => &format!("is down; start it, or start a replacement and `rushkv admin remove {address}`"),
        "learner" => "is joining; stop no other manager until it is a follower",
        "stalled" => "does not store new entries; check its disk and its network, and stop no other manager",
        _ => return None,
    };
    Some(format!("manager {address} {problem}"))
}

/// Describes the moves that the planner would make, even while the balancer is paused.
pub fn build_plan(view: &ClusterView) -> AdminReply {
    let state = &view.state;
    let describe_move = |planned: Move| {
        let old_targets = &state.map.partitions[planned.partition].targets;
        let list_difference = |left: &[StoreId], right: &[StoreId]| {
            left.iter()
                .filter(|store| !right.contains(store))
                .map(|store| state.get_address(*store).to_owned())
                .collect()
        };
        PlannedMove {
            partition: planned.partition,
            reason: planned.reason.to_string(),
            removed: list_difference(old_targets, &planned.targets),
            added: list_difference(&planned.targets, old_targets),
            new_primary: planned.preferred_primary.map(|store| state.get_address(store).to_owned()),
        }
    };
    let plan = view.compute_plan(false);
    let moves = plan.ready.into_iter().chain(plan.deferred).map(describe_move).collect();
    AdminReply::Plan { is_paused: state.is_balance_paused, moves }
}

fn describe_servers(view: &ClusterView, partitions: &[PartitionStatus]) -> Vec<ServerStatus> {
    let map = &view.state.map;
    let mut totals: BTreeMap<StoreId, ServerStatus> = BTreeMap::new();
    for (configuration, partition) in map.partitions.iter().zip(partitions) {
        for member in configuration.iter_members() {
            let server = totals.entry(member.store).or_default();
            server.replica_count += 1;
            server.size_bytes += partition.size_bytes;
            if member == configuration.primary {
                server.primary_count += 1;
                server.operation_rate += partition.operation_rate;
            }
        }
        configuration.targets.iter().for_each(|store| _ = totals.entry(*store).or_default());
    }
    let kept_data = view.state.get_kept_data();
    let servers = map.stores.iter().filter_map(|(store, record)| {
        let (totals, activity) = (totals.remove(store), &view.stores[store]);
        let primary_rate = totals.as_ref().map_or(0, |totals| totals.operation_rate);
        let state = match record.state {
            StoreState::Replaced | StoreState::Removed if totals.is_none() => return None,
            StoreState::Replaced => "replaced",
            StoreState::Removed => "removed",
            StoreState::Draining if totals.is_none() => "drained",
            _ if view.is_down(*store) => "down",
            _ if activity.is_unfit => "unfit",
            StoreState::Draining => "draining",
            StoreState::Active => "up",
        };
        Some(ServerStatus {
            pending_return_count: count_returns(view, &kept_data, *store),
            address: record.info.client_address.clone(),
            peer_address: record.info.peer_address.clone(),
            store: store.to_string(),
            host: record.info.host.clone(),
            zone: record.info.zone.clone(),
            state: state.to_owned(),
            operation_rate: primary_rate + u64::from(activity.backup_read_rate),
            free_bytes: activity.report.disk_space.free_bytes.filter(|_| activity.is_up),
            ..totals.unwrap_or_default()
        })
    });
    let mut servers: Vec<_> = servers.collect();
    servers.sort_by(|left, right| {
        (left.address.len(), &left.address).cmp(&(right.address.len(), &right.address))
    });
    servers
}

fn describe_partition(view: &ClusterView, plan: &Plan, partition: PartitionId) -> PartitionStatus {
    let state = &view.state;
    let configuration = &state.map.partitions[partition];
    let report = view.find_report(partition);
    let is_serving = view.is_serving(partition);
    let describe_copy = |&(receiver, sent_bytes): &(StoreId, u64)| CopyStatus {
        receiver: state.get_address(receiver).to_owned(),
        sent_bytes,
    };
    PartitionStatus {
        id: partition,
        epoch: configuration.epoch,
        recovery_epoch: configuration.recovery_epoch,
        primary: state.get_address(configuration.primary.store).to_owned(),
        backups: configuration
            .backups
            .iter()
            .map(|backup| state.get_address(backup.store).to_owned())
            .collect(),
        is_serving,
        is_service_unknown: is_service_unknown(view, partition),
        has_full_disk: has_full_disk(view, partition),
        operation_rate: find_recent_rate(view, partition)
            .filter(|_| !view.is_down(configuration.primary.store))
            .unwrap_or(0),
        backup_read_rate: (configuration.backups.iter())
            .flat_map(|backup| &view.stores[&backup.store].details.backup_read_rates)
            .filter_map(|&(other, rate)| (other == partition).then_some(u64::from(rate)))
            .sum(),
        missing_members: (configuration.targets.iter())
            .filter(|&&store| configuration.iter_members().all(|member| member.store != store))
            .map(|&store| state.get_address(store).to_owned())
            .collect(),
        size_bytes: view.loads.get(partition.to_index()).map_or(0, |load| load.size_bytes),
        copies: report.iter().flat_map(|report| &report.copies).map(describe_copy).collect(),
        problem: diagnose_partition(view, plan, partition, is_serving),
        ..PartitionStatus::default()
    }
}

fn find_recent_rate(view: &ClusterView, partition: PartitionId) -> Option<u64> {
    *view.recent_rates.get(partition.to_index())?
}

/// Working backups replace a dead primary before the managers call it down.
fn is_service_unknown(view: &ClusterView, partition: PartitionId) -> bool {
    let configuration = &view.state.map.partitions[partition];
    view.is_down(configuration.primary.store)
        && view.state.map.is_current(configuration.primary)
        && configuration.backups.len() + 1 >= REPLICA_COUNT
        && configuration.backups.iter().all(|backup| view.is_working_member(*backup))
}

/// Says why the targets `absent` do not work, and what to do.
fn describe_absent_targets(view: &ClusterView, absent: &[StoreId]) -> String {
    let (unfit, silent): (Vec<_>, Vec<_>) = absent.iter().partition(|store| view.stores[store].is_up);
    let cause = match silent.is_empty() {
        true => format!("{} is unfit; read the cause in its log", join_addresses(view, &unfit)),
        false => format!(
            "{} is down or cannot reach the managers; start it or repair its network",
            join_addresses(view, &silent)
        ),
    };
    format!("{cause}, or wait for the automatic repair, which needs a spare server")
}

/// Says whether the working targets `joining` of `partition` catch up, and what to do otherwise.
fn describe_learners(view: &ClusterView, partition: PartitionId, joining: &[StoreId]) -> String {
    let primary = view.state.map.partitions[partition].primary.store;
    let join_selected = |is_selected: &dyn Fn(StoreId) -> bool| {
        let stores: Vec<_> = joining.iter().copied().filter(|&store| is_selected(store)).collect();
        (!stores.is_empty()).then(|| join_addresses(view, &stores))
    };
    if let Some(addresses) = join_selected(&|store| view.links.failing.contains(&(primary, store))) {
        format!(
            "the primary does not reach {addresses}; repair the network, or wait for the automatic repair, which needs a spare server"
        )
    } else if let Some(addresses) = join_selected(&|store| view.stuck_learners.contains(&(partition, store)))
    {
        format!(
            "{addresses} has made no progress for {PROGRESS_TIMEOUT:?}; check its disk, its log and its link to the primary, or `rushkv admin drain` it"
        )
    } else {
        format!("{} is catching up; no action needed", join_addresses(view, joining))
    }
}

/// Names a link that the members of `partition` would need after the stop of one, and that has failed its check.
fn describe_broken_link(view: &ClusterView, partition: PartitionId) -> Option<String> {
    let (state, results) = (&view.state, &view.link_results);
    let iter_stores = || state.map.partitions[partition].iter_members().map(|member| member.store);
    iter_stores().find_map(|store| {
        // A new leader assumes for a while that a silent store works.
        let is_silent = !view.stores[&store].is_up && view.stores[&store].absence >= HEARTBEAT_WINDOW;
        if is_silent || results.overdue_stores.contains(&store) {
            return Some(format!("{} does not answer the managers' link check", state.get_address(store)));
        }
        let peer = iter_stores().find(|&peer| results.is_link_broken(store, peer))?;
        Some(format!("{} do not reach each other", join_addresses(view, &[store, peer])))
    })
}

/// Returns what is wrong with `partition` and what to do about it.
fn diagnose_partition(
    view: &ClusterView,
    plan: &Plan,
    partition: PartitionId,
    is_serving: bool,
) -> Option<String> {
    let configuration = &view.state.map.partitions[partition];
    if let Some(cause) = describe_exhausted_disks(view, partition) {
        return Some(format!("{}: {cause}", if is_serving { "degraded" } else { "not serving" }));
    }
    match assess_partition(view, partition) {
        Assessment::NotNeeded => {}
        Assessment::Possible { .. } => {
            return Some("down: recovering from the members' logs; no action needed".to_owned());
        }
        Assessment::Blocked(evidence) => return Some(describe_blocked_partition(view, partition, &evidence)),
    }
    if view.find_report(partition).is_some_and(|report| report.has_digest_mismatch) {
        return Some(match is_serving {
            true => "the replicas differ: run `rushkv admin verify`, then replace the server that differs".to_owned(),
            false => "down: the replicas differ, and no two independent ones agree; start any former member, or restart \
                      the members and run `rushkv admin recover`, which keeps the other copies for an export"
                .to_owned(),
        });
    }
    let member_count =
        configuration.iter_full_members().filter(|member| view.is_working_member(*member)).count();
    if is_serving && member_count >= REPLICA_COUNT {
        // An unfit member counts as working until the absence timeout.
        if let Some(member) = configuration.iter_members().find(|member| view.stores[&member.store].is_unfit)
        {
            let address = view.state.get_address(member.store);
            return Some(format!(
                "degraded: {address} is unfit; read the cause in its log, and stop no other server"
            ));
        }
        return describe_broken_link(view, partition)
            .map(|cause| format!("degraded: {cause}; repair the network, and stop no other server"));
    }
    let is_working = |store: &StoreId| {
        view.stores[store].availability.is_working() && view.state.map.get_current_member(*store).is_some()
    };
    let (mut joining, absent): (Vec<_>, Vec<_>) = configuration.targets.iter().copied().partition(is_working);
    joining.retain(|store| {
        !configuration
            .iter_full_members()
            .any(|member| member.store == *store && view.is_working_member(member))
    });
    let action = if !joining.is_empty() {
        describe_learners(view, partition, &joining)
    } else if member_count >= REPLICA_COUNT {
        "the primary is reconciling or changing; check its log and the network if this lasts".to_owned()
    } else if absent.is_empty() {
        "there are too few servers; start another".to_owned()
    } else if plan.is_repair_suspended {
        format!("start or `rushkv admin remove` {}", join_addresses(view, &absent))
    } else {
        describe_absent_targets(view, &absent)
    };
    let condition = match (is_serving, is_service_unknown(view, partition)) {
        (true, _) => "degraded",
        (false, true) => "service unknown",
        (false, false) => "not serving",
    };
    if !configuration.log_replicas.is_empty() {
        let addresses = join_addresses(view, &configuration.log_replicas);
        return Some(format!(
            "{condition}, {member_count} of {REPLICA_COUNT} full copies work, and {addresses} has only the log: {action}"
        ));
    }
    Some(format!("{condition}, {member_count} of {REPLICA_COUNT} members work: {action}"))
}

/// Says what the recovery of `partition` lacks, which command overrides that, and what the command risks. The text names
/// no version, so that partitions with the same servers share it.
fn describe_blocked_partition(view: &ClusterView, partition: PartitionId, evidence: &Evidence) -> String {
    let plan = plan_data_loss(view, &[partition]).pop();
    if let Some(Err(advice)) = plan.map(|plan| check_faulty_stores(view, &plan.recovery)) {
        return format!("down: {advice}");
    }
    let (cause, risk) = describe_forced_recovery(view, partition, plan, evidence);
    let describe_logs = |stores: &[StoreId], state: &str| match stores.len() {
        0 => String::new(),
        1 => format!(", and the log of {} is {state}", join_addresses(view, stores)),
        _ => format!(", and the logs of {} are {state}", join_addresses(view, stores)),
    };
    let details = describe_logs(&evidence.gone_stores, "gone")
        + &describe_logs(&evidence.damaged_stores, "damaged")
        + &describe_logs(&evidence.truncated_stores, "truncated after an invalid last batch");
    // A salvaged replica that lacks slots reports no log, although its server runs.
    let is_salvaged =
        |store: &StoreView| store.availability.is_working() && store.salvaged.0.contains_key(&partition);
    let mut stopped_stores = evidence.silent_stores.clone();
    stopped_stores.retain(|store| !is_salvaged(&view.stores[store]));
    let remedy = match stopped_stores.as_slice() {
        [] => "restore a member's disk".to_owned(),
        stores => format!("start {}", join_addresses(view, stores)),
    };
    format!(
        "down: {cause}{details}; {remedy}, or run `rushkv admin recover --accept-data-loss`, which {risk}"
    )
}

/// Returns why `partition` needs the recovery that [`plan_data_loss`] chooses, and what that recovery loses.
fn describe_forced_recovery(
    view: &ClusterView,
    partition: PartitionId,
    plan: Option<ForcedRecovery>,
    evidence: &Evidence,
) -> (String, String) {
    if let Some(member) = find_unwitnessed_member(view, partition) {
        let address = view.state.get_address(member.store);
        return (
            format!(
                "all managers have restarted, and no second member confirms that {address} was not replaced before"
            ),
            "loses acknowledged writes if the managers' disks are old".to_owned(),
        );
    }
    let last_entry = plan.map_or_else(EntryId::default, |plan| plan.recovery.last_entry);
    let discarded_logs = view
        .iter_positions(partition, StoreView::find_position)
        .filter(|(_, position)| position.stored_entry.is_some() && position.last_entry > last_entry);
    if let Some((member, _)) = discarded_logs.max_by_key(|(_, position)| position.last_entry) {
        let address = view.state.get_address(member.store);
        return (
            format!("{address} has only the recent log, and no running server has the data before it"),
            "loses every write that no running server has in a full copy".to_owned(),
        );
    }
    if let Some(plan) = plan.filter(|plan| !list_lost_slots(view, &plan.recovery).is_empty()) {
        let address = view.state.get_address(plan.recovery.primary.store);
        return (
            format!("the latest copy, on {address}, lacks the slots of a damaged table"),
            "empties them (omit the option to list them)".to_owned(),
        );
    }
    let is_member_log = |plan: &ForcedRecovery| {
        evidence.latest_log.is_some() || view.state.map.partitions[partition].primary == plan.recovery.primary
    };
    let Some(plan) = plan.filter(is_member_log) else {
        return (
            "no member has reported a usable log".to_owned(),
            "loses every write that no running server has".to_owned(),
        );
    };
    let address = view.state.get_address(plan.recovery.primary.store);
    if last_entry < view.state.get_commit_floor(partition) {
        return (
            format!("the latest log, on {address}, lacks acknowledged writes"),
            "loses them (omit the option to list the versions)".to_owned(),
        );
    }
    let risk = format!("loses acknowledged writes if the disk of {address} is old or damaged");
    match plan.full_copy.map(|store| view.state.get_address(store)) {
        Some(full_copy) if evidence.latest_log.is_none() => {
            (format!("{full_copy} has not received the recent log from {address} yet"), risk)
        }
        _ => (format!("no second log confirms that the log of {address} is complete"), risk),
    }
}

pub(super) fn join_addresses(view: &ClusterView, stores: &[StoreId]) -> String {
    let mut addresses: Vec<_> = stores.iter().map(|store| view.state.get_address(*store)).collect();
    addresses.sort_unstable();
    addresses.join(", ")
}
