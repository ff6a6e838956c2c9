//! Draws the upgrade of a cluster that starts at an earlier feature version.

use rushkv_types::{FeatureVersion, Random};

use super::{choose_value, create_fault, draw_magnitude};
use crate::plan::{FaultKind, Plan, StopKind, Target};

/// Makes one plan in six start at an earlier feature version. Some nodes run the previous release for a while, and the operator
/// repeats the finalization from a random time on, so it also races with their rollbacks.
pub(super) fn add_upgrade(plan: &mut Plan) {
    let mut random = Random::new(plan.seed ^ 0x0b9a_ade5_0b9a_ade5);
    if !random.draw_chance(1, 6) {
        return;
    }
    plan.has_upgrade = true;
    plan.upgrade_source = if plan.seed.is_multiple_of(2) { FeatureVersion::V1 } else { FeatureVersion::V0 };
    let finalization_ms = random.draw_below(plan.fault_phase_ms * 3 / 4);
    plan.faults.push(create_fault(
        finalization_ms,
        Target::Manager(0),
        FaultKind::FinalizeUpgrade,
        plan.fault_phase_ms,
    ));
    let rollback_percent = choose_value(&mut random, &[0, 0, 15, 50]);
    let managers = (0..plan.topology.manager_count).map(Target::Manager);
    for target in managers.chain((0..plan.topology.server_count).map(Target::Server)) {
        if !random.draw_chance(rollback_percent, 100) {
            continue;
        }
        let racing_ms = finalization_ms + random.draw_below(60);
        let earlier_ms = random.draw_below(finalization_ms + 1);
        let rollback_ms = choose_value(&mut random, &[earlier_ms, racing_ms.saturating_sub(30)]);
        let upgrade_ms = (rollback_ms + draw_magnitude(&mut random, 50, 2_000)).min(plan.fault_phase_ms - 10);
        for (at_ms, version) in [(rollback_ms, plan.upgrade_source), (upgrade_ms, FeatureVersion::LATEST)] {
            let restart = choose_value(&mut random, &[FaultKind::Shutdown, FaultKind::Stop(StopKind::Crash)]);
            plan.faults.push(create_fault(at_ms, target.clone(), FaultKind::InstallRelease(version), 0));
            plan.faults.push(create_fault(
                at_ms + 1,
                target.clone(),
                restart,
                draw_magnitude(&mut random, 1, 100),
            ));
        }
    }
    plan.faults.sort_by_key(|fault| fault.at_ms);
}
