//! Reduces a failing plan to a short one that fails in the same way.
//!
//! Removing a fault changes the timing of everything after it, so a smaller plan can pass by luck although
//! the removed fault was irrelevant. Each candidate is therefore also tried with other latency seeds.

use crate::plan::{Fault, Plan};

/// The numbers of seeds with which each candidate is tried, in successive passes.
const ATTEMPT_COUNTS: [u64; 2] = [1, 8];

/// Returns the smallest failing plan found. `find_failure` returns the first of its plans that fails in
/// the same way as `plan`.
pub fn shrink_plan(
    mut plan: Plan,
    mut find_failure: impl FnMut(Vec<Plan>) -> anyhow::Result<Option<Plan>>,
) -> anyhow::Result<Plan> {
    for attempt_count in ATTEMPT_COUNTS {
        loop {
            let candidates = list_reductions(&plan);
            let reseed = |attempt| {
                candidates
                    .iter()
                    .map(move |base| Plan { seed: base.seed.wrapping_add(attempt), ..base.clone() })
            };
            match find_failure((0..attempt_count).flat_map(reseed).collect())? {
                Some(smaller) => plan = smaller,
                None => break,
            }
        }
    }
    Ok(plan)
}

/// Returns plans that are strictly simpler than `plan`, largest reduction first.
fn list_reductions(plan: &Plan) -> Vec<Plan> {
    let mut reductions = Vec::new();
    let mut add_reduction = |change: &dyn Fn(&mut Plan)| {
        let mut reduced = plan.clone();
        change(&mut reduced);
        if reduced != *plan {
            reductions.push(reduced);
        }
    };
    let mut length = plan.faults.len();
    while length > 0 {
        for start in (0..plan.faults.len()).step_by(length).rev() {
            add_reduction(&|plan| drop(plan.faults.drain(start..plan.faults.len().min(start + length))));
        }
        length = if length == 1 { 0 } else { length.div_ceil(2) };
    }
    for index in 0..plan.outages.len() {
        add_reduction(&|plan| drop(plan.outages.remove(index)));
    }
    add_reduction(&|plan| {
        let get_end_ms = |fault: &Fault| fault.at_ms + fault.duration_ms + 500;
        plan.fault_phase_ms =
            plan.fault_phase_ms.min(plan.faults.iter().map(get_end_ms).max().unwrap_or(500));
    });
    add_reduction(&|plan| plan.has_faults_during_init = false);
    add_reduction(&|plan| plan.load.sequential_client_count = 0);
    add_reduction(&|plan| plan.load.library_pauses = None);
    add_reduction(&|plan| plan.load.has_surges = false);
    add_reduction(&|plan| plan.load.max_value_bytes = 0);
    add_reduction(&|plan| plan.load.has_streams = false);
    add_reduction(&|plan| plan.load.has_field_expiry = false);
    add_reduction(&|plan| plan.topology.servers_per_host = 1);
    add_reduction(&|plan| plan.topology.partition_count = 1);
    add_reduction(&|plan| plan.topology.server_count = 3.max(plan.topology.server_count - 1));
    add_reduction(&|plan| plan.topology.manager_count = 1.max(plan.topology.manager_count.saturating_sub(2)));
    reductions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::draw_plan;

    #[test]
    fn shrinking_keeps_exactly_the_required_faults() {
        let plan = (0..).map(draw_plan).find(|plan| plan.faults.len() > 30).unwrap();
        let required = [plan.faults[20].clone(), plan.faults[29].clone()];
        let is_failing = |plan: &Plan| required.iter().all(|fault| plan.faults.contains(fault));
        let shrunk = shrink_plan(plan, |plans| Ok(plans.into_iter().find(is_failing))).unwrap();
        assert_eq!(shrunk.faults, required);
        assert_eq!((shrunk.outages.len(), shrunk.topology.server_count), (0, 3));
    }
}
