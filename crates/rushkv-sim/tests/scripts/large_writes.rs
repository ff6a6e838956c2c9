//! Writes that are logged in fragments.

use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::Version;

use crate::harness::{Script, run_adjusted_script};

const FRAGMENT_COUNT: Version = 6;
const HOLD_TIMEOUT_MS: u64 = 150;
const ROUND_TRIP_MS: u64 = 60;

/// Gives a write `FRAGMENT_COUNT` fragments, of which one is in flight.
fn adjust_plan(plan: &mut Plan) {
    (plan.tuning.page_elements, plan.tuning.hold_timeout_ms) = (4, HOLD_TIMEOUT_MS);
}

fn get_last_version(script: &Script) -> Version {
    script.get_replica(script.get_primary()).last_entry.version
}

/// Runs until a write of 60 fields has logged its first fragment. Returns the operation and the version before it.
fn start_large_write(script: &mut Script) -> (usize, Version) {
    let [primary, backups @ ..] = script.get_members();
    script.impair_link(&[primary], &backups, LinkEffect::DelayMs(ROUND_TRIP_MS), 1_000);
    let fields: String = (0..60).map(|index| format!(" field{index} {index}")).collect();
    let version = get_last_version(script);
    let write = script.submit_command(&format!("HSET {{s}}:large{fields}"));
    script.wait_for_probe("store_write_fragmented");
    assert_eq!(get_last_version(script), version + 1);
    (write, version)
}

#[test]
fn write_that_keeps_logging_fragments_outlasts_the_hold_timeout() {
    run_adjusted_script(adjust_plan, |script| {
        let (write, version) = start_large_write(script);
        script.assert_throughout(2 * HOLD_TIMEOUT_MS, |script| !script.is_finished(write));
        assert_eq!(script.wait_for_reply(write), "60");
        assert_eq!(get_last_version(script), version + FRAGMENT_COUNT, "the write ran more than once");
    });
}

#[test]
fn write_of_a_closed_connection_logs_no_further_fragment() {
    run_adjusted_script(adjust_plan, |script| {
        let (write, version) = start_large_write(script);
        let (primary, auditor) = (script.get_primary(), script.get_auditor());
        script.simulation.world.reset_connections(auditor);
        script.impair_link(&[primary], &[auditor], LinkEffect::Drop, 800);
        script.run_for(700);
        // The second entry is empty, and ends the sequence.
        assert_eq!(get_last_version(script), version + 2);
        assert_eq!(script.wait_for_reply(write), "60");
    });
}

#[test]
fn write_whose_fragments_stop_committing_is_refused_and_has_no_effect() {
    run_adjusted_script(adjust_plan, |script| {
        let (write, _) = start_large_write(script);
        script.inject_fault(&script.list_members(), FaultKind::StallDisk, 250);
        assert!(script.wait_for_probe("server_hold_timeout") <= HOLD_TIMEOUT_MS + 50);
        assert_eq!(script.execute_command("EXISTS {s}:large"), "0");
        assert_eq!(script.wait_for_reply(write), "60");
    });
}
