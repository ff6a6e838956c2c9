//! The first server that finds a peer unreachable shortens the timeouts of the others.

use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::FaultKind;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script};

/// Runs `steps` under load, on servers that are all primaries and backups of each other.
fn run_linked_script(steps: impl Fn(&mut Script)) {
    run_adjusted_script(
        |plan| {
            (plan.topology.server_count, plan.topology.partition_count) = (4, 12);
            (plan.load.hash_key_count, plan.load.burst_interval_us) = (64, 2_000);
        },
        |script| {
            script.set_load_enabled(true);
            script.run_for(300);
            steps(script);
        },
    );
}

/// Injects the fault `kind` at the primary, and returns the milliseconds until a successor serves.
fn measure_failover(script: &mut Script, kind: FaultKind) -> u64 {
    let primary = script.get_primary();
    script.inject_fault(&[primary], kind, 700);
    script.wait_until(|script| {
        script.get_primary() != primary && script.is_serving_primary(script.get_primary())
    })
}

/// Makes the primary and its successor tolerate stalls of 100 ms of each other. No role changes, because the proposals are lost.
fn lengthen_timeout_of_successor(script: &mut Script) {
    let [primary, successor, _] = script.get_members();
    for _ in 0..2 {
        script.impair_link(&[primary], &[successor], LinkEffect::Hold, 80);
        script.impair_link(&[primary, successor], &MANAGERS, LinkEffect::Drop, 85);
        script.run_for(700);
    }
    assert_eq!(script.get_members()[..2], [primary, successor]);
}

#[test]
fn successor_with_a_long_timeout_confirms_the_suspicion_of_another_server() {
    run_linked_script(|script| {
        lengthen_timeout_of_successor(script);
        let outage_ms = measure_failover(script, FaultKind::Freeze);
        assert!(outage_ms <= 60, "the failover took {outage_ms} ms");
    });
}

#[test]
fn primary_whose_connections_close_at_two_servers_is_replaced_without_a_timeout() {
    run_linked_script(|script| {
        let outage_ms = measure_failover(script, CRASH);
        assert!(outage_ms < 24, "the failover took {outage_ms} ms");
    });
}

#[test]
fn stalls_of_the_manager_leader_do_not_delay_a_confirmed_failover() {
    run_linked_script(|script| {
        let servers: Vec<Endpoint> = script.simulation.cluster.get_servers().collect();
        for _ in 0..4 {
            script.impair_link(&MANAGERS, &servers, LinkEffect::Hold, 400);
            script.run_for(700);
        }
        let outage_ms = measure_failover(script, FaultKind::Freeze);
        assert!(outage_ms <= 60, "the failover took {outage_ms} ms");
    });
}

#[test]
fn server_that_receives_nothing_shortens_no_timeout() {
    run_linked_script(|script| {
        lengthen_timeout_of_successor(script);
        let [primary, successor, isolated_server] = script.get_members();
        let machines: Vec<Endpoint> = (0..script.simulation.world.machines.len()).collect();
        script.impair_link(&machines, &[isolated_server], LinkEffect::Drop, 300);
        script.impair_link(&[primary], &[successor], LinkEffect::Hold, 90);
        script.assert_throughout(300, |script| script.list_members()[..2] == [primary, successor]);
    });
}
