//! The two steps of a recovery that accepts data loss: a preview, and the confirmation of its plan id.
//!
//! No timeout decides that a silent server is lost, because a paused one looks the same. The operator removes it.

use std::collections::BTreeSet;

use rushkv_types::{PartitionId, Random};

use super::status::join_addresses;
use super::{AdminReply, PartitionRecovery};
use crate::recovery::{
    Assessment, assess_partition, check_latest_log, list_lost_slots, list_silent_holders, plan_data_loss,
};
use crate::state::ForcedRecovery;
use crate::view::ClusterView;

/// The refusal of a request that accepts data loss without a plan id.
pub(super) const MISSING_PLAN_MESSAGE: &str = "--accept-data-loss needs --plan ID; run `rushkv admin recover` without \
    the option, which shows the loss and prints that id";

/// Describes the recovery of `partitions`, or of all blocked partitions if that is empty.
pub(super) fn preview_recovery(
    view: &ClusterView,
    partitions: Vec<PartitionId>,
) -> Result<AdminReply, String> {
    let plans = plan_recoveries(view, partitions)?;
    let silent_stores: BTreeSet<_> =
        plans.iter().flat_map(|plan| list_silent_holders(view, &plan.recovery)).collect();
    let describe_plan = |plan: &ForcedRecovery| PartitionRecovery {
        lost_slots: list_lost_slots(view, &plan.recovery),
        ..view.state.describe_recovery(plan)
    };
    Ok(AdminReply::Recovery {
        is_applied: false,
        partitions: plans.iter().map(describe_plan).collect(),
        plan: (silent_stores.is_empty() && !plans.is_empty()).then(|| compute_plan_id(view, &plans)),
        silent_servers: silent_stores
            .into_iter()
            .map(|store| view.state.get_address(store).to_owned())
            .collect(),
    })
}

/// Returns the recoveries of `partitions` if they lose exactly what the preview with `plan_id` has shown.
pub(super) fn confirm_recovery(
    view: &ClusterView,
    partitions: Vec<PartitionId>,
    plan_id: &str,
) -> Result<Vec<ForcedRecovery>, String> {
    let plans = plan_recoveries(view, partitions)?;
    if plans.is_empty() {
        return Err("no partition needs this recovery; nothing was changed".to_owned());
    }
    for ForcedRecovery { recovery, .. } in &plans {
        let silent_stores = list_silent_holders(view, recovery);
        if !silent_stores.is_empty() {
            return Err(format!(
                "server {} may have a later log of partition {}; start it, or `rushkv admin remove` it if its disk \
                 is lost",
                join_addresses(view, &silent_stores),
                recovery.partition
            ));
        }
    }
    if view.state.get_feature_version() < view.version_reports.target {
        return Err(
            "before the upgrade is finalized, servers cannot keep the writes that a recovery abandons; run \
            `rushkv admin upgrade finalize` first, or roll the managers back"
                .to_owned(),
        );
    }
    if compute_plan_id(view, &plans) != plan_id {
        return Err(format!(
            "the recovery differs from plan {plan_id}, and nothing was changed; run `rushkv admin recover` again, \
             with the same --partitions"
        ));
    }
    Ok(plans)
}

fn plan_recoveries(
    view: &ClusterView,
    mut partitions: Vec<PartitionId>,
) -> Result<Vec<ForcedRecovery>, String> {
    let partition_count = view.state.map.partitions.len();
    let is_blocked =
        |partition: &PartitionId| matches!(assess_partition(view, *partition), Assessment::Blocked(_));
    partitions.sort_unstable();
    partitions.dedup();
    if let Some(partition) = partitions.iter().find(|partition| partition.to_index() >= partition_count) {
        return Err(format!("partition {partition} does not exist; the cluster has {partition_count}"));
    }
    if let Some(partition) = partitions.iter().find(|partition| !is_blocked(partition)) {
        return Err(format!("partition {partition} has a member from which it can recover without loss"));
    }
    if partitions.is_empty() {
        partitions = view.iter_partitions().filter(is_blocked).collect();
    }
    let plans = plan_data_loss(view, &partitions);
    if plans.len() < partitions.len() {
        return Err("no server is up and fit to become the primary".to_owned());
    }
    plans.iter().try_for_each(|plan| check_latest_log(view, &plan.recovery))?;
    Ok(plans)
}

/// Hashes what `plans` keep. An entry id identifies all earlier entries, so the choice among equal logs does not count.
fn compute_plan_id(view: &ClusterView, plans: &[ForcedRecovery]) -> String {
    let values = plans.iter().flat_map(|ForcedRecovery { recovery, .. }| {
        let slots = list_lost_slots(view, recovery).into_iter().flat_map(|slots| [slots.start, slots.end]);
        [u64::from(recovery.partition.0), recovery.last_entry.epoch.0, recovery.last_entry.version.0]
            .into_iter()
            .chain(slots.map(u64::from))
    });
    format!("{:016x}", values.fold(0, |hash, value| Random::new(hash ^ value).draw_u64()))
}
