//! Slow and lossy networks.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::frame::{FrameKind, split_frame};

use crate::harness::{MANAGERS, Script, run_adjusted_script, run_script, use_lease};

fn list_machines(script: &Script) -> Vec<Endpoint> {
    (0..script.simulation.world.machines.len()).collect()
}

#[test]
fn lease_grows_with_round_trips_that_exceed_it() {
    run_adjusted_script(use_lease, |script| {
        let machines = list_machines(script);
        script.impair_link(&machines, &machines, LinkEffect::DelayMs(90), 9_000);
        script.run_load(4_000);
        let (primary, epoch) = (script.get_primary(), script.get_configuration().epoch);
        script.set_load_enabled(true);
        script.assert_throughout(2_000, |script| script.has_lease(primary));
        assert_eq!(script.get_configuration().epoch, epoch);
        // The oracles check that the successor outlasts the longer lease.
        script.inject_fault(&[primary], FaultKind::Freeze, 2_000);
        assert!(script.wait_for_probe("replication_failover_proposed") > 600);
    });
}

/// Makes the link of the primary lossy, and returns that server 3 s after it has been replaced.
fn replace_lossy_primary(script: &mut Script) -> Endpoint {
    let (primary, machines) = (script.get_primary(), list_machines(script));
    script.impair_link(&[primary], &machines, LinkEffect::LosePercent(60), 12_000);
    script.impair_link(&machines, &[primary], LinkEffect::LosePercent(60), 12_000);
    script.set_load_enabled(true);
    script.wait_until(|script| script.get_primary() != primary);
    script.run_for(3_000);
    primary
}

#[test]
fn primary_on_a_lossy_link_leaves_its_configuration_until_the_link_recovers() {
    run_adjusted_script(use_lease, |script| {
        let primary = replace_lossy_primary(script);
        script.assert_throughout(2_000, |script| script.get_primary() != primary && script.is_serving());
    });
}

#[test]
fn former_primary_on_a_lossy_link_delays_no_read_without_a_lease() {
    run_script(|script| {
        let primary = replace_lossy_primary(script);
        let session = script.open_session(script.get_primary());
        for _ in 0..400 {
            // The manager confirms the read if the lossy server is a member, which `is_serving` does not show.
            let sent_at = script.simulation.world.now;
            assert_eq!(script.execute_in_session(session, "EXISTS {lossy}"), "0");
            let latency_ms = (script.simulation.world.now - sent_at) / MILLISECOND;
            assert!(latency_ms < 40, "a read took {latency_ms} ms");
            script.assert_throughout(5, |script| script.get_primary() != primary);
        }
    });
}

#[test]
#[should_panic(expected = "the condition became false")]
fn known_issue_server_on_a_lossy_link_is_readmitted() {
    // About two seeds in 100 show it.
    for seed in 401..=2_000 {
        let mut script = Script::start_cluster(seed, |_| {});
        let primary = replace_lossy_primary(&mut script);
        script.assert_throughout(2_000, |script| !script.list_members().contains(&primary));
    }
}

#[test]
fn server_whose_network_pauses_repeatedly_loses_its_roles_until_that_ends() {
    for member_index in 0..2 {
        run_script(|script| {
            let (server, machines) = (script.get_members()[member_index], list_machines(script));
            script.set_load_enabled(true);
            for period_index in 0..80 {
                script.impair_link(&[server], &machines, LinkEffect::Hold, 60);
                script.run_for(100);
                assert!(
                    period_index < 50 || !script.list_members().contains(&server),
                    "period {period_index}"
                );
            }
        });
    }
}

#[test]
fn network_that_is_lossy_everywhere_makes_no_server_unfit() {
    run_script(|script| {
        let machines = list_machines(script);
        script.impair_link(&machines, &machines, LinkEffect::LosePercent(60), 12_000);
        script.run_load(10_000);
        assert_eq!(script.count_probe("replication_handover_proposed"), 0);
    });
}

#[test]
fn idle_servers_exchange_no_frame_until_the_next_request() {
    check_idle_servers(|_| {});
}

#[test]
fn idle_servers_answer_a_read_within_3_ms_without_latency_outliers() {
    let disable_network_outliers = |plan: &mut Plan| {
        let mut calibration = plan.hardware.get_calibration();
        calibration.network_tail.frequency = 0;
        plan.hardware.calibration = Some(calibration);
    };
    check_idle_servers(disable_network_outliers);
}

fn check_idle_servers(adjust_plan: impl Fn(&mut Plan)) {
    run_adjusted_script(adjust_plan, |script| {
        let primary = script.get_primary();
        script.run_for(3_000);
        let frame_count = Rc::new(Cell::new(0));
        let counter = frame_count.clone();
        script.simulation.world.network.frame_filter = Some(Box::new(move |_, frame| {
            counter.set(counter.get() + u32::from(matches!(split_frame(frame), Ok((FrameKind::Peer, _)))));
        }));
        script.assert_throughout(5_000, |script| !script.is_serving_primary(primary));
        assert_eq!(frame_count.get(), 0);
        script.simulation.world.network.outlier_delay = 0;
        let start_time = script.simulation.world.now;
        let read = script.submit_command("GET {s}:a");
        script.wait_until(|script| script.is_finished(read));
        // One outlier on the client's link takes up to 3.15 ms, which alone exceeds the limit.
        let world = &script.simulation.world;
        assert!(world.now - start_time < 3 * MILLISECOND + world.network.outlier_delay);
        // The manager may have confirmed the read before a delayed backup.
        script.wait_until(|script| script.is_serving_primary(primary));
        assert!(frame_count.get() >= 4);
    });
}

#[test]
fn idle_primary_is_replaced_after_it_misses_its_heartbeats() {
    run_script(|script| {
        let primary = script.get_primary();
        script.run_for(3_000);
        script.inject_fault(&[primary], FaultKind::Freeze, 2_000);
        let outage_ms = script.wait_until(|script| script.get_primary() != primary);
        assert!(outage_ms <= 560, "the failover took {outage_ms} ms");
    });
}

#[test]
fn handover_on_a_network_that_became_slow_causes_no_failover() {
    run_script(|script| {
        let machines = list_machines(script);
        script.impair_link(&machines, &machines, LinkEffect::DelayMs(30), 9_000);
        script.run_load(5_000);
        let primary = script.get_primary();
        let failover_count = script.count_probe("replication_failover_proposed");
        script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
        script.wait_until(|script| script.get_primary() != primary);
        script.run_for(1_500);
        assert_eq!(script.count_probe("replication_failover_proposed"), failover_count);
    });
}

#[test]
fn new_primary_has_time_for_its_first_frame() {
    // A first contact has 240 ms beyond the timeout, which a round trip of 60 ms raises from 24 to 120 ms.
    for (lease_period_ms, delay_step_ms, silence_ms) in [(40, 0, 240), (40, 3, 320), (0, 0, 240), (0, 3, 320)]
    {
        let set_lease = |plan: &mut Plan| plan.tuning.lease_period_ms = lease_period_ms;
        run_adjusted_script(set_lease, |script| {
            let machines = list_machines(script);
            // A sudden delay would cause a failover, in which the two backups exchange their first frames.
            for step_index in 0..10 {
                let effect = LinkEffect::DelayMs(delay_step_ms);
                script.impair_link(&machines, &machines, effect, 9_000 - 500 * step_index);
                script.run_load(500);
            }
            script.set_load_enabled(true);
            let [primary, first, second] = script.get_members();
            script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
            script.wait_until(|script| script.get_primary() != primary);
            script.cut_link(&[first], &[second], silence_ms);
            script.run_for(1_500);
            assert_eq!(script.count_probe("replication_failover_proposed"), 0);
        });
    }
}

#[test]
fn manager_leader_keeps_its_role_if_all_managers_are_far_apart() {
    run_script(|script| {
        let election_count = script.count_probe("manager_leader_elected");
        script.impair_link(&MANAGERS, &MANAGERS, LinkEffect::DelayMs(80), 5_000);
        script.run_load(5_000);
        assert_eq!(script.count_probe("manager_leader_elected"), election_count);
    });
}

fn find_manager_leader(script: &Script) -> Option<Endpoint> {
    let cluster = &script.simulation.cluster;
    MANAGERS
        .into_iter()
        .find(|&machine| cluster.get_manager(machine).is_some_and(|manager| manager.is_leader()))
}

/// Delays the frames between the leader and the other managers, and returns the leader and the others.
fn delay_manager_leader(script: &mut Script, duration_ms: u64) -> (Endpoint, Vec<Endpoint>) {
    let leader = find_manager_leader(script).unwrap();
    let followers: Vec<_> = MANAGERS.into_iter().filter(|&machine| machine != leader).collect();
    script.impair_link(&[leader], &followers, LinkEffect::DelayMs(120), duration_ms);
    script.impair_link(&followers, &[leader], LinkEffect::DelayMs(120), duration_ms);
    (leader, followers)
}

#[test]
fn slow_manager_leader_keeps_its_role_if_no_other_manager_reaches_the_servers() {
    run_script(|script| {
        let (leader, followers) = delay_manager_leader(script, 9_000);
        let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
        script.cut_link(&followers, &servers, 9_000);
        script.assert_throughout(9_000, |script| find_manager_leader(script) == Some(leader));
    });
}

#[test]
fn slow_manager_leader_yields_once_to_a_manager_that_reaches_the_servers() {
    run_script(|script| {
        let (leader, _) = delay_manager_leader(script, 15_000);
        script.wait_until(|script| find_manager_leader(script).is_some_and(|machine| machine != leader));
        let successor = find_manager_leader(script);
        script.assert_throughout(5_000, |script| find_manager_leader(script) == successor);
    });
}

#[test]
fn two_members_that_hear_only_each_other_do_not_remove_the_third() {
    for healthy_index in 0..3 {
        run_adjusted_script(
            |plan| plan.topology.server_count = 4,
            |script| {
                let mut pair = script.list_members();
                let healthy = pair.remove(healthy_index);
                let mut others = list_machines(script);
                others.retain(|machine| !pair.contains(machine));
                script.run_load(100);
                script.impair_link(&others, &pair, LinkEffect::Drop, 12_000);
                script.set_load_enabled(true);
                script.run_for(100);
                let write = script.submit_command("SET {s}:a 1");
                script.wait_until(|script| script.is_finished(write));
                assert_eq!((script.wait_for_reply(write).as_str(), script.get_primary()), ("OK", healthy));
            },
        );
    }
}

#[test]
fn nodes_ignore_what_a_later_release_appends_to_their_frames() {
    run_script(|script| {
        script.simulation.world.network.frame_filter =
            Some(Box::new(|_, frame| frame.extend([0, 1, 100, 7])));
        let primary = script.get_primary();
        script.inject_fault(&[primary, MANAGERS[0]], FaultKind::Freeze, 2_000);
        script.execute_command("SET {s}:a 1");
        assert_ne!(script.get_primary(), primary);
        assert_eq!(script.count_probe("replication_invalid_frame"), 0);
        assert!(script.count_probe("replication_unknown_message_ignored") > 0);
    });
}

#[test]
fn two_members_that_cannot_reach_each_other_exchange_the_role_slowly() {
    run_script(|script| {
        script.run_load(5_000);
        let [primary, first, second] = script.get_members();
        script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
        script.wait_until(|script| script.get_primary() != primary);
        script.cut_link(&[first], &[second], 600);
        script.run_for(1_500);
        let failover_count = script.count_probe("replication_failover_proposed");
        assert!(failover_count <= 8, "{failover_count} failovers");
    });
}

#[test]
fn target_that_only_the_managers_reach_is_replaced() {
    let add_spare_server = |plan: &mut Plan| {
        (plan.topology.server_count, plan.tuning.replacement_timeout_ms) = (4, 4_000);
    };
    run_adjusted_script(add_spare_server, |script| {
        let [_, _, isolated] = script.get_members();
        let peers: Vec<_> =
            script.simulation.cluster.get_servers().filter(|&server| server != isolated).collect();
        script.cut_link(&[isolated], &peers, 20_000);
        script.execute_command("SET {s}:key 1");
        script.run_for(2_000);
        let AdminReply::Status(status) = script.execute_admin_request(&AdminRequest::Status) else {
            panic!("no status")
        };
        let problem = status.partitions[0].problem.as_ref().expect("the partition has a problem");
        assert!(problem.contains("the primary does not reach"), "{problem}");
        script.wait_until(|script| script.list_members().len() == 3);
        script.assert_throughout(5_000, |script| {
            script.list_members().len() == 3 && script.get_configuration().targets.len() == 3
        });
    });
}

/// Cuts the only server of one of three hosts from its peers until it is replaced, and expects its return within
/// 60 s after the links work again.
fn assert_spread_returns_after_a_link_failure(replacement_timeout_ms: u64) {
    let use_three_hosts = |plan: &mut Plan| {
        (plan.topology.server_count, plan.topology.servers_per_host) = (5, 2);
        plan.tuning.replacement_timeout_ms = replacement_timeout_ms;
    };
    run_adjusted_script(use_three_hosts, |script| {
        let mut peers: Vec<_> = script.simulation.cluster.get_servers().collect();
        let isolated = peers.pop().unwrap();
        assert!(script.list_members().contains(&isolated));
        let duration_ms = replacement_timeout_ms + 10_000;
        script.cut_link(&[isolated], &peers, duration_ms);
        script.execute_command("SET {s}:key 1");
        script.run_for(duration_ms);
        assert!(script.list_members().len() == 3 && !script.list_members().contains(&isolated));
        script.run_for(60_000);
        assert!(script.list_members().contains(&isolated), "two members stay on one host");
    });
}

#[test]
fn avoidance_of_a_link_scales_with_the_replacement_timeout() {
    assert_spread_returns_after_a_link_failure(4_000);
}

#[test]
#[should_panic(expected = "two members stay on one host")]
fn known_issue_restored_link_is_avoided_for_ten_minutes() {
    assert_spread_returns_after_a_link_failure(60_000);
}

#[test]
fn backups_that_reach_only_the_managers_do_not_remove_the_working_primary() {
    for server_count in [4, 5, 12] {
        run_adjusted_script(
            |plan| plan.topology.server_count = server_count,
            |script| {
                let [primary, first, second] = script.get_members();
                let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
                script.cut_link(&[first, second], &servers, 12_000);
                script.set_load_enabled(true);
                let write = script.submit_command("SET {s}:a 1");
                script.assert_throughout(9_000, |script| script.is_verified_member(primary));
                script.run_load(1_000);
                assert!(script.is_serving() && script.is_finished(write), "the partition is down after 10 s");
                assert_eq!(script.wait_for_reply(write), "OK");
            },
        );
    }
}

#[test]
fn network_that_is_slow_everywhere_causes_no_repeated_failover() {
    run_script(|script| {
        let machines = list_machines(script);
        script.impair_link(&machines, &machines, LinkEffect::DelayMs(250), 18_000);
        script.run_load(9_000);
        let primary_epoch = script.get_configuration().primary_epoch;
        script.set_load_enabled(true);
        script.assert_throughout(9_000, |script| script.get_configuration().primary_epoch == primary_epoch);
    });
}

#[test]
fn only_backup_takes_over_while_it_reaches_no_manager() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let [primary, backup, evicted] = script.get_members();
            let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
            script.evict_backup(evicted, 1_000);
            script.cut_link(&[backup], &MANAGERS, 12_000);
            script.cut_link(&[primary], &servers, 12_000);
            let write = script.submit_command("SET {s}:a 1");
            script.run_load(10_000);
            assert!(script.is_serving() && script.is_finished(write), "the partition is down after 10 s");
        },
    );
}

#[test]
fn idle_backup_that_reaches_no_manager_takes_over_and_admits_a_new_target() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let [primary, backup, evicted] = script.get_members();
            let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
            script.evict_backup(evicted, 16_000);
            script.cut_link(&[backup], &MANAGERS, 15_000);
            script.run_for(3_000);
            script.cut_link(&[primary], &servers, 12_000);
            let write = script.submit_command("SET {s}:a 1");
            script.run_for(10_000);
            assert!(script.is_finished(write), "the partition is down after 10 s");
            assert_eq!(script.wait_for_reply(write), "OK");
        },
    );
}

#[test]
fn manager_leader_that_stalls_repeatedly_causes_no_failover() {
    let add_servers = |plan: &mut Plan| (plan.topology.server_count, plan.topology.partition_count) = (9, 27);
    run_adjusted_script(add_servers, |script| {
        script.run_for(3_000);
        let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
        let failover_count = script.count_probe("replication_failover_proposed");
        script.set_load_enabled(true);
        for _ in 0..3 {
            script.impair_link(&MANAGERS, &servers, LinkEffect::Hold, 250);
            script.run_for(770);
        }
        script.run_for(2_000);
        assert_eq!(script.count_probe("replication_failover_proposed"), failover_count);
    });
}
