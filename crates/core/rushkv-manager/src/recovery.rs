//! Chooses a primary for a partition that has no working verified member.
//!
//! A restarted member may have an old disk, so one log alone proves nothing. Two do: every committed entry
//! was on every member, and at most one disk is assumed to be old. Any two members also include a backup,
//! whose restart ended the old primary's lease and its ability to commit.
//!
//! An empty, removed or damaged disk says nothing about the others, so it never stands in for the second log. Neither
//! does the commit floor, which lags behind the last acknowledged write. It only refuses logs.
//!
//! An invalid last batch may be a torn write or damage. If every witness has dropped one, a remaining member must answer.

use std::collections::BTreeMap;
use std::ops::Range;

use rushkv_types::control::ReplicaPosition;
use rushkv_types::{
    Configuration, Duration, EntryId, Epoch, Member, PartitionId, Slot, StoreId, get_slot_range,
};

use crate::liveness::StoreView;
use crate::state::{ForcedRecovery, Recovery};
use crate::view::{ClusterView, FindPosition};

/// How long two witnesses wait for a third member that is down, and for one that is up.
const ABSENT_WITNESS_TIMEOUT: Duration = Duration::from_millis(500);
const STARTING_WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

/// How long two witnesses wait for a verified member that works.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

const IGNORE_ADVICE: &str = "or stop it and `rushkv admin remove` it to ignore its data";

/// The state of one partition, with respect to recovery.
#[derive(Debug, PartialEq, Eq)]
pub enum Assessment {
    /// A verified member works. It serves, or takes over by itself.
    NotNeeded,
    /// The recovery is safe. It should wait for `delay`, in case another member answers.
    Possible { recovery: Recovery, delay: Duration },
    /// Another member must answer, or an operator must accept the risk of data loss.
    Blocked(Evidence),
}

/// What the members of a blocked partition have reported.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The member with the latest log, and the last entry of that log.
    pub latest_log: Option<(StoreId, EntryId)>,
    /// Members that have not answered.
    pub silent_stores: Vec<StoreId>,
    /// Members that are replaced or removed.
    pub gone_stores: Vec<StoreId>,
    /// Members whose logs are damaged.
    pub damaged_stores: Vec<StoreId>,
    /// The undamaged witnesses that reach the commit floor, if all have dropped their last batch and another member has not answered.
    pub truncated_stores: Vec<StoreId>,
}

/// Decides whether and how `partition` can be recovered without data loss.
pub fn assess_partition(view: &ClusterView, partition: PartitionId) -> Assessment {
    if find_unwitnessed_member(view, partition).is_some() {
        let mut evidence = Evidence::default();
        let stores = view.state.map.partitions[partition].iter_members().map(|member| member.store);
        evidence.silent_stores.extend(stores.filter(|&store| {
            !view.stores[&store].is_up && view.state.map.get_current_member(store).is_some()
        }));
        return Assessment::Blocked(evidence);
    }
    let configuration = &view.state.map.partitions[partition];
    // A log replica takes over by itself too, but then needs a store that has the earlier data.
    let has_log_primary = configuration.log_replicas.contains(&configuration.primary.store)
        && view.is_working_member(configuration.primary);
    let can_serve = |member: Member| {
        view.is_working_member(member)
            && !(has_log_primary && configuration.log_replicas.contains(&member.store))
    };
    let has_working_member = configuration.iter_members().any(can_serve);
    if has_working_member
        && configuration.iter_members().filter(|&member| !view.state.map.is_current(member)).count() < 2
    {
        return Assessment::NotNeeded;
    }
    let assessment = assess_witnesses(view, partition, StoreView::find_position);
    match assessment {
        // The verified member should admit the restarted ones at once. Its link may prevent that.
        Assessment::Possible { recovery, .. } if has_working_member => {
            Assessment::Possible { recovery, delay: ADMISSION_TIMEOUT }
        }
        _ if has_working_member => Assessment::NotNeeded,
        // An unfit store may be unable to serve, so its log counts only if the partition would otherwise wait.
        Assessment::Blocked(_)
            if let Assessment::Possible { recovery, .. } =
                assess_witnesses(view, partition, StoreView::find_reported_position) =>
        {
            Assessment::Possible { recovery, delay: STARTING_WITNESS_TIMEOUT }
        }
        _ => assessment,
    }
}

/// Returns the verified member of `partition` that would take over, if a second member had followed the restarted managers.
pub fn find_unwitnessed_member(view: &ClusterView, partition: PartitionId) -> Option<Member> {
    if !view.is_complete || !view.unwitnessed_partitions.contains(&partition) {
        return None;
    }
    let mut members = view.state.map.partitions[partition].iter_members();
    members.find(|&member| view.is_working_member(member) && view.stores[&member.store].is_up)
}

fn assess_witnesses(view: &ClusterView, partition: PartitionId, find_position: FindPosition) -> Assessment {
    let map = &view.state.map;
    let configuration = &map.partitions[partition];
    let (mut witnesses, mut evidence, mut has_working_member) = (Vec::new(), Evidence::default(), false);
    for member in configuration.iter_members().filter(|member| member.incarnation != 0) {
        let Some(current) = map.get_current_member(member.store) else {
            evidence.gone_stores.push(member.store);
            continue;
        };
        let is_recent =
            view.stores[&member.store].positions_revision >= Some(view.state.witnesses.restart_revision);
        match find_position(&view.stores[&member.store], partition) {
            Some(position) if position.epoch == configuration.epoch && current != member && is_recent => {
                witnesses.push((current, position));
                evidence.damaged_stores.extend(position.is_damaged.then_some(member.store));
            }
            _ if view.is_working_member(member) => has_working_member = true,
            _ => evidence.silent_stores.push(member.store),
        }
    }
    let intact_count = witnesses.len() - evidence.damaged_stores.len();
    let commit_floor = view.state.get_commit_floor(partition);
    // A log below the floor is from an old disk, so it says nothing about the last batch of another.
    let recent_stores = (witnesses.iter())
        .filter(|(_, position)| !position.is_damaged && position.last_entry >= commit_floor)
        .map(|(member, _)| member.store);
    if (has_working_member || !evidence.silent_stores.is_empty())
        && recent_stores.clone().all(|store| view.stores[&store].log_details.has_dropped_tail)
    {
        evidence.truncated_stores = recent_stores.collect();
    }
    // A damaged log is still a prefix of what its store held, so it may be chosen once all have answered.
    let candidates =
        witnesses.iter().filter(|(_, position)| !position.is_damaged || evidence.silent_stores.is_empty());
    let best =
        candidates.max_by_key(|(member, position)| rank_position(view, configuration, *member, position));
    let Some(&(primary, &ReplicaPosition { last_entry, .. })) = best else {
        return Assessment::Blocked(evidence);
    };
    if intact_count < 2 || !evidence.truncated_stores.is_empty() || last_entry < commit_floor {
        return Assessment::Blocked(Evidence { latest_log: Some((primary.store, last_entry)), ..evidence });
    }
    let get_delay = |store: &StoreId| match view.stores[store].is_up && !view.stores[store].is_unfit {
        true => STARTING_WITNESS_TIMEOUT,
        false => ABSENT_WITNESS_TIMEOUT,
    };
    Assessment::Possible {
        recovery: Recovery { partition, base_epoch: configuration.epoch, primary, last_entry },
        delay: evidence.silent_stores.iter().map(get_delay).max().unwrap_or_default(),
    }
}

/// Returns the recovery that loses least, for each of `partitions`: from the latest state that the working stores hold,
/// members or not, or else from nothing on the store with the fewest such recoveries.
pub fn plan_data_loss(view: &ClusterView, partitions: &[PartitionId]) -> Vec<ForcedRecovery> {
    let map = &view.state.map;
    let is_usable = |store: &StoreId| view.stores[store].is_up && !view.stores[store].is_unfit;
    let members =
        map.stores.keys().filter(|store| is_usable(store)).filter_map(|store| map.get_current_member(*store));
    let mut assigned_counts: BTreeMap<Member, u32> = members.map(|member| (member, 0)).collect();
    let plans = partitions.iter().filter_map(|&partition| {
        let configuration = &map.partitions[partition];
        if let Some(primary) = find_unwitnessed_member(view, partition) {
            let last_entry = view.state.get_commit_floor(partition);
            let recovery = Recovery { partition, base_epoch: configuration.epoch, primary, last_entry };
            return Some(ForcedRecovery { recovery, full_copy: None });
        }
        let candidates =
            view.iter_positions(partition, StoreView::find_position).map(|(member, position)| {
                let full_copy = find_full_copy(view, member.store, partition, StoreView::find_position);
                (member, position, full_copy, get_recoverable_entry(position, full_copy))
            });
        let best = candidates.max_by_key(|&(member, position, full_copy, last_entry)| {
            (
                last_entry,
                position.epoch != Epoch::NONE,
                full_copy.is_none(),
                rank_position(view, configuration, member, position),
            )
        });
        let (primary, last_entry, full_copy) = match best {
            Some((member, _, full_copy, last_entry)) => (member, last_entry, full_copy),
            None => (*assigned_counts.iter().min_by_key(|(_, count)| **count)?.0, EntryId::default(), None),
        };
        *assigned_counts.get_mut(&primary)? += 1;
        let recovery = Recovery { partition, base_epoch: configuration.epoch, primary, last_entry };
        Some(ForcedRecovery { recovery, full_copy })
    });
    plans.collect()
}

/// Returns the store with the latest full copy of `partition` that reaches the log replica on `store`, if it is one.
pub fn find_full_copy(
    view: &ClusterView,
    store: StoreId,
    partition: PartitionId,
    find_position: FindPosition,
) -> Option<StoreId> {
    let base = view.stores[&store].find_log_base(partition)?;
    let find_suffix = |store: StoreId| view.stores[&store].log_suffixes.get(&partition);
    let full_copies = view.iter_positions(partition, find_position).filter(|(member, position)| {
        // A copy may have committed entries that an earlier forced recovery has abandoned.
        let suffixes = find_suffix(store).zip(find_suffix(member.store));
        // A diverged copy reports no epoch.
        position.stored_entry.is_none()
            && position.epoch != Epoch::NONE
            && position.last_entry >= base
            && position.last_entry.version >= base.version
            && suffixes.is_none_or(|(log, copy)| log.has_common_entry(copy))
    });
    full_copies.max_by_key(|(_, position)| position.last_entry).map(|(member, _)| member.store)
}

/// Returns the last entry of the state that a replica yields, alone or together with `full_copy`.
fn get_recoverable_entry(position: &ReplicaPosition, full_copy: Option<StoreId>) -> EntryId {
    if full_copy.is_some() { position.last_entry } else { position.get_last_usable_entry() }
}

/// Returns the slots of its partition that a salvage has removed from the replica that `recovery` uses.
pub fn list_lost_slots(view: &ClusterView, recovery: &Recovery) -> Vec<Range<Slot>> {
    let own_slots = get_slot_range(recovery.partition, view.state.map.get_partition_count());
    let removed = view.stores[&recovery.primary.store].salvaged.0.get(&recovery.partition);
    let ranges = removed.into_iter().flat_map(|removed| &removed.0);
    let ranges = ranges.map(|slots| slots.start.max(own_slots.start)..slots.end.min(own_slots.end));
    ranges.filter(|slots| !slots.is_empty()).collect()
}

/// Returns whether `recovery` uses a member's log that reaches the commit floor.
fn may_be_complete(view: &ClusterView, recovery: &Recovery) -> bool {
    let mut members = view.state.map.partitions[recovery.partition].iter_members();
    members.any(|member| member.store == recovery.primary.store)
        && recovery.last_entry >= view.state.get_commit_floor(recovery.partition)
        && list_lost_slots(view, recovery).is_empty()
}

/// Fails if `recovery` may need the data of a running server that reports its log only after an operator's restart.
pub fn check_faulty_stores(view: &ClusterView, recovery: &Recovery) -> Result<(), String> {
    let (map, partition) = (&view.state.map, recovery.partition);
    let configuration = &map.partitions[partition];
    for record in map.stores.values().filter(|record| map.is_current(record.member)) {
        let store = &view.stores[&record.member.store];
        let is_member = || configuration.iter_full_members().any(|member| member == record.member);
        let advice = if store.is_up && store.is_unfit && is_member() {
            "is a member but is unfit; repair and restart it"
        } else if store.is_quarantined && !may_be_complete(view, recovery) {
            "has a damaged table, but may hold later writes; delete its file log/damaged (rename it to log/salvage if a \
             table is missing or truncated for good) and restart it"
        } else {
            continue;
        };
        return Err(format!("server {} {advice}, {IGNORE_ADVICE}", record.info.client_address));
    }
    Ok(())
}

/// Fails if a running server has, or may have, a later log than the one that `recovery` uses.
pub fn check_latest_log(view: &ClusterView, recovery: &Recovery) -> Result<(), String> {
    let (map, partition) = (&view.state.map, recovery.partition);
    check_faulty_stores(view, recovery)?;
    // That member has the latest log of its history, and reports no position.
    if find_unwitnessed_member(view, partition).is_some() {
        return Ok(());
    }
    for record in map.stores.values().filter(|record| map.is_current(record.member)) {
        let (store, address) = (&view.stores[&record.member.store], &record.info.client_address);
        let is_outdated = |revision| revision < view.state.get_partition_revision(partition);
        if store.positions_revision.is_some_and(is_outdated) || store.unsynced_partitions.contains(&partition)
        {
            return Err(format!("server {address} has not reported its logs yet; retry, {IGNORE_ADVICE}"));
        }
        let Some(position) = store.find_reported_position(partition) else { continue };
        let full_copy =
            find_full_copy(view, record.member.store, partition, StoreView::find_reported_position);
        if get_recoverable_entry(position, full_copy) > recovery.last_entry {
            let address =
                view.state.get_address(full_copy.filter(|_| !store.is_unfit).unwrap_or(record.member.store));
            return Err(format!(
                "server {address} has a later log of partition {partition} but is unfit; repair it, {IGNORE_ADVICE}"
            ));
        }
    }
    Ok(())
}

/// Returns the stores that do not answer, are not gone, and may have a later log than the one that `recovery` uses.
/// Unless that log may be complete, the outdated replica of any former member can be later.
pub fn list_silent_holders(view: &ClusterView, recovery: &Recovery) -> Vec<StoreId> {
    let (state, partition) = (&view.state, recovery.partition);
    let (configuration, former_members) =
        (&state.map.partitions[partition], state.former_members.get(&partition));
    let is_any_log_relevant = !may_be_complete(view, recovery);
    let may_have_later_log = |store: &StoreId| {
        is_any_log_relevant
            || configuration.contains_store(*store)
            || configuration.targets.contains(store)
            || former_members.is_some_and(|stores| stores.contains(store))
    };
    let is_silent =
        |store: &StoreId| !view.stores[store].is_up && state.map.get_current_member(*store).is_some();
    state.map.stores.keys().copied().filter(is_silent).filter(may_have_later_log).collect()
}

/// Ranks logs by their last entry. Ties go to a full replica, to a fit store, and then to the former primary, which keeps the cluster
/// balanced.
fn rank_position(
    view: &ClusterView,
    configuration: &Configuration,
    member: Member,
    position: &ReplicaPosition,
) -> impl Ord {
    let is_fit = !view.stores[&member.store].is_unfit;
    (
        position.last_entry,
        !position.is_damaged,
        position.stored_entry.is_none(),
        is_fit,
        member.store == configuration.primary.store,
    )
}
