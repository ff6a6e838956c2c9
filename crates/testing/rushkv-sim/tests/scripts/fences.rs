//! A new primary while the former one still holds a lease.

use rushkv_replication::ReplicaRole;
use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::FaultKind;
use rushkv_types::frame::{FrameKind, split_frame};

use crate::harness::{MANAGERS, Script, run_adjusted_script, use_long_lease};

/// The fence of a lease of 300 ms, less the time for which the primary was silent before its replacement.
const MIN_FENCE_MS: u64 = 290;

fn run_fence_script(steps: impl Fn(&mut Script)) {
    run_adjusted_script(use_long_lease, |script| {
        script.set_load_enabled(true);
        steps(script);
    });
}

/// Cuts the primary off from all other nodes for `duration_ms`, and returns it once `successor` knows that it is the primary.
fn replace_primary(script: &mut Script, successor: Endpoint, duration_ms: u64) -> Endpoint {
    let (primary, machines) = (script.get_primary(), 0..script.simulation.world.machines.len());
    script.cut_link(&[primary], &machines.collect::<Vec<_>>(), duration_ms);
    script.wait_until(|script| script.get_replica(successor).role == ReplicaRole::Primary);
    assert!(script.has_lease(primary));
    primary
}

#[test]
fn successor_waits_for_the_lease_of_the_former_primary() {
    run_fence_script(|script| {
        let [_, successor, _] = script.get_members();
        let primary = replace_primary(script, successor, 1_000);
        let fence_ms = script.wait_until(|script| script.get_replica(successor).is_reconciled);
        assert!((MIN_FENCE_MS..=340).contains(&fence_ms), "the fence lasted {fence_ms} ms");
        assert_eq!(script.get_replica(primary).role, ReplicaRole::Primary);
    });
}

#[test]
fn acknowledgement_of_the_former_primary_ends_the_fence() {
    run_fence_script(|script| {
        let [_, successor, _] = script.get_members();
        let primary = replace_primary(script, successor, 100);
        assert!(script.wait_until(|script| script.get_replica(successor).is_reconciled) <= 100);
        assert_ne!(script.get_replica(primary).role, ReplicaRole::Primary);
    });
}

#[test]
fn later_grants_do_not_renew_the_lease_of_a_primary_that_lacks_the_map() {
    run_fence_script(|script| {
        let [primary, successor, _] = script.get_members();
        script.cut_link(&[primary], &MANAGERS, 2_000);
        script.simulation.world.network.frame_filter = Some(Box::new(|_, frame| {
            if matches!(split_frame(frame), Ok((FrameKind::MapRelay, _))) {
                frame.clear();
            }
        }));
        replace_primary(script, successor, 100);
        script.wait_until(|script| script.get_replica(successor).is_reconciled);
        script.assert_throughout(1_000, |script| !script.has_lease(primary));
        assert_eq!(script.get_replica(primary).role, ReplicaRole::Primary);
    });
}

#[test]
fn fenced_primary_admits_no_learner() {
    run_fence_script(|script| {
        let [_, successor, learner] = script.get_members();
        script.evict_backup(learner, 100);
        replace_primary(script, successor, 1_000);
        let delay_ms = script.wait_for_probe("replication_admission_proposed");
        assert!(delay_ms >= MIN_FENCE_MS, "the admission was proposed {delay_ms} ms into the fence");
    });
}

#[test]
fn fence_passes_to_a_backup_that_takes_over_from_the_successor() {
    run_fence_script(|script| {
        let [_, successor, backup] = script.get_members();
        let primary = replace_primary(script, successor, 1_000);
        script.inject_fault(&[successor], FaultKind::Shutdown, 100);
        script.wait_until(|script| script.get_replica(backup).role == ReplicaRole::Primary);
        assert!(script.has_lease(primary));
        let commit_version = script.get_replica(backup).commit_version;
        script.assert_throughout(250, |script| script.get_replica(backup).commit_version == commit_version);
    });
}

#[test]
fn backup_keeps_serving_its_primary_while_its_own_proposal_is_undecided() {
    run_fence_script(|script| {
        let [primary, proposer, _] = script.get_members();
        script.impair_link(&[primary, proposer], &MANAGERS, LinkEffect::Hold, 1_000);
        script.impair_link(&[primary], &[proposer], LinkEffect::Drop, 60);
        script.wait_for_probe("replication_failover_proposed");
        let write = script.submit_command("SET {s}:a 1");
        assert!(script.wait_until(|script| script.is_finished(write)) <= 60);
        script.assert_throughout(800, |script| script.has_lease(primary));
        // Either proposal may now commit.
        script.run_for(500);
        assert_eq!(script.execute_command("GET {s}:a"), "1");
    });
}
