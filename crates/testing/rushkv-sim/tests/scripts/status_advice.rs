//! The status agrees with what clients experience.

use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus};
use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::FaultKind;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script};

pub fn fetch_status(script: &mut Script) -> ClusterStatus {
    match script.execute_admin_request(&AdminRequest::Status) {
        AdminReply::Status(status) => *status,
        reply => panic!("the reply is {reply:?}; expected a status"),
    }
}

#[track_caller]
fn assert_problem(status: &ClusterStatus, expected_text: &str) {
    let problem = &status.partitions[0].problem;
    assert!(problem.as_ref().is_some_and(|problem| problem.contains(expected_text)), "{problem:?}");
}

#[test]
fn service_of_a_primary_that_only_the_managers_miss_is_unknown() {
    run_script(|script| {
        script.cut_link(&[script.get_primary()], &MANAGERS, 30_000);
        script.run_for(4_000);
        assert_eq!(script.execute_command("SET {s}:a 1"), "OK");
        let status = fetch_status(script);
        assert!(status.partitions[0].is_service_unknown);
        assert_problem(&status, "service unknown");
        assert_problem(&status, "cannot reach the managers");
    });
}

#[test]
fn server_with_a_stalled_disk_is_shown_as_running() {
    run_script(|script| {
        script.inject_fault(&[script.get_members()[1]], FaultKind::StallDisk, 80_000);
        script.run_load(5_000);
        assert_problem(&fetch_status(script), "is unfit; read the cause");
        script.run_for(65_000);
        let warnings = fetch_status(script).warnings;
        assert!(warnings.iter().any(|warning| warning.contains("runs but is unfit")), "{warnings:?}");
    });
}

#[test]
fn rates_include_reads_at_backups() {
    run_script(|script| {
        let session = script.open_session(script.get_members()[1]);
        script.execute_in_session(session, "READONLY");
        for _ in 0..250 {
            assert_eq!(script.execute_in_session(session, "EXISTS absent"), "0");
            script.run_for(10);
        }
        let status = fetch_status(script);
        let busiest_server = status.servers.iter().max_by_key(|server| server.operation_rate).unwrap();
        assert_eq!(busiest_server.primary_count, 0);
        assert!(status.sum_operation_rates() > Some(50), "{status:?}");
    });
}

#[test]
fn rate_neither_jumps_at_a_failover_nor_drops_after_an_election() {
    run_adjusted_script(
        |plan| plan.load.max_pending_count = 8,
        |script| {
            script.set_load_enabled(true);
            script.run_for(2_500);
            let expected_rate = fetch_status(script).sum_operation_rates().unwrap();
            for (machines, min_rate) in [(&[script.get_primary()][..], 0), (&MANAGERS, expected_rate / 4)] {
                script.inject_fault(machines, CRASH, 100);
                for _ in 0..8 {
                    script.run_for(50);
                    let rate = fetch_status(script).sum_operation_rates();
                    assert!(
                        rate.is_none_or(|rate| (min_rate..2 * expected_rate).contains(&rate)),
                        "{rate:?}, expected {expected_rate}"
                    );
                }
                script.run_for(3_000);
            }
        },
    );
}

#[test]
fn idle_cluster_is_not_healthy_while_two_members_do_not_reach_each_other() {
    for (source_index, destination_index) in [(0, 1), (2, 0), (1, 2)] {
        run_script(|script| {
            script.run_for(5_000);
            assert!(fetch_status(script).healthy);
            let (members, epoch) = (script.get_members(), script.get_configuration().epoch);
            script.impair_link(
                &[members[source_index]],
                &[members[destination_index]],
                LinkEffect::Drop,
                3_000,
            );
            let status = fetch_status(script);
            assert!(!status.healthy);
            assert_problem(&status, "do not reach each other");
            script.run_for(3_000);
            assert!(fetch_status(script).healthy);
            assert_eq!(script.get_configuration().epoch, epoch);
        });
    }
}

#[test]
fn idle_cluster_is_not_healthy_while_a_member_receives_nothing_from_the_managers() {
    run_script(|script| {
        script.run_for(5_000);
        let server = script.simulation.cluster.get_servers().last().unwrap();
        script.impair_link(&MANAGERS, &[server], LinkEffect::Drop, 60_000);
        assert_problem(&fetch_status(script), "does not answer the managers' link check");
    });
}

#[test]
fn idle_cluster_is_not_healthy_while_the_disk_of_a_member_is_stalled() {
    for member_index in [0, 1] {
        run_script(|script| {
            script.run_for(5_000);
            assert!(fetch_status(script).healthy);
            script.inject_fault(&[script.get_members()[member_index]], FaultKind::StallDisk, 3_000);
            assert!(!fetch_status(script).healthy);
            script.run_for(15_000);
            assert!(fetch_status(script).healthy);
        });
    }
}

/// Returns the manager leader and its followers, once the cluster is idle and healthy.
fn find_manager_roles(script: &mut Script) -> (Vec<Endpoint>, Vec<Endpoint>) {
    script.run_for(5_000);
    let status = fetch_status(script);
    assert!(status.healthy, "{:?}", status.warnings);
    let machines = &script.simulation.world.machines;
    MANAGERS.into_iter().partition(|&manager| machines[manager].peer_address == status.manager_leader)
}

#[test]
fn cluster_is_not_healthy_just_after_a_link_between_followers_fails() {
    for (delay_ms, is_one_way) in [(1, false), (50, false), (1, true)] {
        run_script(|script| {
            let (_, followers) = find_manager_roles(script);
            if is_one_way {
                script.impair_link(&[followers[0]], &[followers[1]], LinkEffect::Hold, 6_000);
            } else {
                script.cut_link(&[followers[0]], &[followers[1]], 6_000);
            }
            script.run_for(delay_ms);
            assert!(!fetch_status(script).healthy, "the status misses the failed link");
        });
    }
}

#[test]
fn cluster_is_not_healthy_while_a_successor_of_the_manager_leader_lacks_a_link() {
    for (is_server_link, expected_text) in [(false, "do not reach each other"), (true, "hears only 2 of 3")] {
        run_script(|script| {
            let (_, followers) = find_manager_roles(script);
            let peer = if is_server_link { script.get_primary() } else { followers[1] };
            script.cut_link(&[followers[0]], &[peer], 6_000);
            script.run_for(1_500);
            let ClusterStatus { healthy, warnings, .. } = fetch_status(script);
            assert!(!healthy && warnings.iter().any(|text| text.contains(expected_text)), "{warnings:?}");
            script.run_for(8_000);
            assert!(fetch_status(script).healthy);
        });
    }
}

#[test]
fn server_does_not_take_the_client_address_of_a_running_one() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let [owner, duplicate, _] = script.get_members();
    let machines = &mut script.simulation.world.machines;
    let address = machines[owner].client_address.clone();
    machines[duplicate].client_address = address.clone();
    script.inject_fault(&[duplicate], CRASH, 100);
    script.run_for(5_000);
    let ClusterStatus { servers, warnings, .. } = fetch_status(&mut script);
    assert_eq!(servers.iter().filter(|server| server.address == address).count(), 1);
    assert!(warnings.iter().any(|text| text.contains("cannot join")), "{warnings:?}");

    script.inject_fault(&[owner], CRASH, 3_000);
    script.run_for(10_000);
    let ClusterStatus { healthy, warnings, .. } = fetch_status(&mut script);
    assert!(!healthy && warnings.iter().any(|text| text.contains("both advertise")), "{warnings:?}");
}

#[test]
fn manager_leader_that_no_server_hears_is_replaced() {
    run_script(|script| {
        let (leader, _) = find_manager_roles(script);
        script.impair_link(&leader, &script.get_members(), LinkEffect::Drop, 600_000);
        script.inject_fault(&[script.get_primary()], CRASH, 600_000);
        script.run_for(2_000);
        assert_eq!(script.execute_command("SET {s}:a 1"), "OK");
    });
}
