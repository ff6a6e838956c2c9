//! Engine jobs that hang while the log works.

use rushkv_sim::driver::EngineOperation;
use rushkv_sim::plan::{FaultKind, Plan};

use crate::harness::{Script, run_adjusted_script};

const STALL_MS: u64 = 30_000;

/// Makes the load reach the write limit, and miss the cache, within a second.
fn use_little_memory(plan: &mut Plan) {
    (plan.tuning.checkpoint_bytes, plan.tuning.cache_bytes) = (4 << 10, 1 << 10);
}

/// Runs load until a server has found its engine stalled, which must take less than 10 s.
fn wait_for_detection(script: &mut Script) {
    script.set_load_enabled(true);
    script.wait_for_probe("replication_engine_stalled");
}

#[test]
fn member_whose_checkpoint_hangs_leaves_until_it_ends() {
    for (index, cache_bytes) in [(0, 1 << 10), (0, 4 << 20), (2, 4 << 20)] {
        let adjust_plan = |plan: &mut Plan| {
            use_little_memory(plan);
            plan.tuning.cache_bytes = cache_bytes;
        };
        run_adjusted_script(adjust_plan, |script| {
            let member = script.get_members()[index];
            script.inject_fault(&[member], FaultKind::StallEngine(EngineOperation::Write), STALL_MS);
            wait_for_detection(script);
            script.wait_until(|script| !script.list_members().contains(&member));
            script.check_service();
            script.assert_throughout(5_000, |script| !script.list_members().contains(&member));
        });
    }
}

#[test]
fn primary_whose_loads_hang_leaves_until_they_end() {
    run_adjusted_script(use_little_memory, |script| {
        let primary = script.get_primary();
        script.inject_fault(&[primary], FaultKind::StallEngine(EngineOperation::Read), STALL_MS);
        wait_for_detection(script);
        script.wait_until(|script| script.get_primary() != primary);
        script.check_service();
        script.assert_throughout(5_000, |script| script.get_primary() != primary);
    });
}

#[test]
fn members_whose_engines_hang_together_serve_again_afterwards() {
    for operation in [EngineOperation::Read, EngineOperation::Write] {
        run_adjusted_script(use_little_memory, |script| {
            let members = script.get_members();
            script.inject_fault(&members, FaultKind::StallEngine(operation), 12_000);
            script.run_load(12_000);
            script.check_service();
        });
    }
}
