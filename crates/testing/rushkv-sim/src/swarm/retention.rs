//! Draws the readers of the retained log.

use rushkv_types::Random;
use rushkv_types::retention::ArchivePolicy;

use super::choose_value;
use crate::plan::{ArchivePlan, Plan};

/// Gives one plan in four a consumer of the change feed. Half of those retain so little that it meets gaps.
/// Two thirds also have an archive.
pub(super) fn add_retention(plan: &mut Plan) {
    let mut random = Random::new(plan.seed ^ 0x0fee_d0fe_ed0f_eed0);
    if random.draw_chance(1, 4) && !plan.has_upgrade && !plan.has_faults_during_init {
        plan.retained_log_bytes = Some(choose_value(&mut random, &[u64::MAX, u64::MAX, 4 << 10, 32 << 10]));
        let retention_ms = choose_value(&mut random, &[1_500, 3_600_000]);
        let policy = ArchivePolicy { retention_ms, interval_ms: choose_value(&mut random, &[100, 700]) };
        let failure_percent = choose_value(&mut random, &[0, 5, 30]);
        plan.archive = random.draw_chance(2, 3).then_some(ArchivePlan { policy, failure_percent });
    }
}
