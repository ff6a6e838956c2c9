//! Draws the plans of the `standby-swarm` scenario.

use rushkv_types::Random;

use super::{FaultGenerator, choose_value, draw_plan};
use crate::plan::{Fault, FaultKind, Plan, StandbyPlan};

/// Returns the plan of the `standby-swarm` scenario for `seed`. The first cluster is that of the `swarm` scenario.
pub fn draw_standby_plan(seed: u64) -> Plan {
    let mut random = Random::new(seed ^ 0x57a9_db11_57a9_db11);
    let mut plan = Plan {
        has_faults_during_init: false,
        has_upgrade: false,
        retained_log_bytes: None,
        archive: None,
        lost_partition: None,
        rollback: None,
        outages: Vec::new(),
        ..draw_plan(seed)
    };
    // The oracle reads all keys of a partition after each of its writes on the standby.
    plan.load.max_value_bytes = plan.load.max_value_bytes.min(128 << 10);
    let mut generator =
        FaultGenerator { random: random.fork_stream(), plan: &plan, partition: Default::default() };
    let mut faults = generator.draw_schedule();
    // Lost disks often make a partition unrecoverable, which ends the run before its final checks.
    let has_data_loss = random.draw_chance(1, 4);
    let is_supported = |fault: &Fault| match fault.kind {
        // The polling clients know one cluster, and have their own history.
        FaultKind::PollPartition(_) | FaultKind::InstallRelease(_) => false,
        FaultKind::LoseData(_) | FaultKind::DamageTable => has_data_loss,
        _ => true,
    };
    faults.retain(is_supported);
    plan.faults.retain(is_supported);
    plan.standby = Some(StandbyPlan {
        faults,
        latency_ms: choose_value(&mut random, &[0, 0, 5, 40]),
        retained_log_bytes: choose_value(&mut random, &[u64::MAX, u64::MAX, u64::MAX, 8 << 10]),
        max_read_bytes: choose_value(&mut random, &[512, 4 << 10, 1 << 20])
            .max(plan.load.max_value_bytes as u32 / 8),
        daemon_count: choose_value(&mut random, &[1, 2]),
        has_promotion: random.draw_chance(1, 2),
    });
    plan
}
