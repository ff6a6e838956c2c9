//! Draws the readers of the retained log.

use rushkv_types::Random;

use super::choose_value;
use crate::plan::Plan;

/// Gives one plan in four a consumer of the change feed. Half of those retain so little that it meets gaps.
pub(super) fn add_retention(plan: &mut Plan) {
    let mut random = Random::new(plan.seed ^ 0x0fee_d0fe_ed0f_eed0);
    if random.draw_chance(1, 4) && !plan.has_upgrade && !plan.has_faults_during_init {
        plan.retained_log_bytes = Some(choose_value(&mut random, &[u64::MAX, u64::MAX, 4 << 10, 32 << 10]));
    }
}
