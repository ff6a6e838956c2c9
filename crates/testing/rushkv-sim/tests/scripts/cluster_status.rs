//! What `CLUSTER` and `INFO` report.

use rushkv_sim::driver::Endpoint;
use rushkv_sim::plan::FaultKind;
use rushkv_types::driver::ConnectionId;
use rushkv_types::frame::{FrameKind, split_frame};

use crate::harness::{CRASH, MANAGERS, Script, run_script};

/// Requires each reply to contain its text the given number of times.
#[track_caller]
fn assert_occurrences(script: &mut Script, session: ConnectionId, checks: &[(&str, &str, usize)]) {
    for &(command, text, expected_count) in checks {
        let reply = script.execute_in_session(session, command);
        assert_eq!(reply.matches(text).count(), expected_count, "{text} in {reply}");
    }
}

#[test]
fn cluster_replies_show_dead_servers_and_partitions_that_do_not_serve() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(second);
        let assert_status = |script: &mut Script, down_count, state, failed_slot_count| {
            script.run_for(3_000);
            let checks = [
                ("CLUSTER NODES", "master,fail - 0 0 0 disconnected", down_count),
                ("CLUSTER SHARDS", "online", 3 - down_count),
                ("CLUSTER INFO", &format!("cluster_state:{state}"), 1),
                ("CLUSTER INFO", &format!("cluster_slots_fail:{failed_slot_count}"), 1),
            ];
            assert_occurrences(script, session, &checks);
        };
        script.inject_fault(&[primary], CRASH, 6_500);
        assert_status(script, 1, "ok", 0);
        script.inject_fault(&[first], CRASH, 3_500);
        assert_status(script, 2, "fail", 16_384);
        script.run_for(1_000);
        script.check_service();
        assert_status(script, 0, "ok", 0);
    });
}

#[test]
fn server_without_managers_reports_the_state_of_its_own_partitions() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        script.run_for(1_000);
        script.inject_fault(&MANAGERS, CRASH, 8_000);
        script.run_for(6_000);
        assert_occurrences(script, session, &[("CLUSTER INFO", "cluster_state:ok", 1)]);
        script.inject_fault(&[first, second], CRASH, 2_000);
        // An idle server does not contact its backups.
        script.submit_command("GET {s}:a");
        script.run_for(1_500);
        assert_occurrences(script, session, &[("CLUSTER INFO", "cluster_state:fail", 1)]);
    });
}

#[test]
fn information_counts_expiring_keys_and_blocked_clients() {
    // The flush would fail the history check, so this script ends without it.
    let script = &mut Script::start_cluster(1, |_| {});
    let [session, blocked_session] = [(); 2].map(|()| script.open_session(script.get_primary()));
    for command in ["FLUSHALL", "SET permanent 1", "SET expiring 1 EX 100"] {
        assert_eq!(script.execute_in_session(session, command), "OK");
    }
    script.send_lines(blocked_session, "BLPOP absent 0");
    script.run_for(50);
    assert_occurrences(
        script,
        session,
        &[("INFO", "keys=2,expires=1,", 1), ("INFO", "blocked_clients:1", 1)],
    );
}

#[test]
fn comparison_ends_if_its_entry_cannot_commit() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        script.inject_fault(&[first, second], FaultKind::Freeze, 15_000);
        script.run_for(1);
        script.send_lines(session, "RKV.VERIFY 0");
        script.run_for(12_000);
        assert!(script.simulation.operator.sessions[&session].0.starts_with(b"-TRYAGAIN"));
    });
}

#[test]
fn server_without_a_map_refuses_topology_requests() {
    run_script(|script| {
        let [_, _, server] = script.get_members();
        script.inject_fault(&[server], CRASH, 100);
        script.cut_link(&[server], &MANAGERS, 7_000);
        script.run_for(5_000);
        let session = script.open_session(server);
        for command in ["CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES"] {
            assert_eq!(script.execute_in_session(session, command), "CLUSTERDOWN");
        }
    });
}

#[test]
fn isolated_primary_sends_clients_away_and_withholds_its_slot_map() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        script.run_for(1_000);
        script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 7_000);
        assert_eq!(script.execute_in_session(session, "GET {s}:a"), "TRYAGAIN");
        script.run_for(1_100);
        for (command, expected) in
            [("GET {s}:a", "MOVED"), ("SET {s}:a 1", "MOVED"), ("CLUSTER SLOTS", "CLUSTERDOWN")]
        {
            assert_eq!(script.execute_in_session(session, command), expected);
        }
        script.run_for(4_000);
        assert_occurrences(script, session, &[("CLUSTER SLOTS", "16383", 1)]);
    });
}

/// Cuts the primary and the member at `reachable_index` off from all others, and expects a redirect after `delay_ms`.
fn check_redirect_of_minority(reachable_index: usize, delay_ms: u64) {
    let mut script = Script::start_cluster(1, |_| {});
    let members = script.get_members();
    let (primary, successor) = (members[0], members[3 - reachable_index]);
    let session = script.open_session(primary);
    script.run_for(1_000);
    let majority = [&MANAGERS[..], &[successor]].concat();
    script.cut_link(&[primary, members[reachable_index]], &majority, 60_000);
    script.execute_in_session(session, "GET {s}:a");
    script.run_for(delay_ms);
    script.send_lines(session, "SET {s}:a 1");
    script.run_for(2_000);
    let reply = String::from_utf8_lossy(&script.simulation.operator.sessions[&session].0).into_owned();
    let address = script.simulation.world.machines[successor].client_address.as_str();
    assert!(reply.starts_with("-MOVED") && reply.trim_end().ends_with(address), "no redirect: {reply}");
    // Without managers, a new client still needs the map to reach other partitions.
    let other_session = script.open_session(primary);
    assert_occurrences(&mut script, other_session, &[("CLUSTER SLOTS", "16383", 1)]);
}

#[test]
fn primary_that_reaches_only_one_backup_sends_clients_to_the_other() {
    check_redirect_of_minority(1, 28_000);
    check_redirect_of_minority(2, 28_000);
}

#[test]
#[should_panic(expected = "no redirect: -TIMEDOUT")]
fn known_issue_primary_that_reaches_only_one_backup_keeps_its_clients_for_over_10_s() {
    check_redirect_of_minority(1, 6_000);
}

#[test]
fn primary_that_is_isolated_before_its_first_health_report_sends_clients_away() {
    let mut script = Script::start_prepared_cluster(
        1,
        |_| {},
        |simulation| {
            simulation.world.network.frame_filter = Some(Box::new(|_, frame| {
                if let Ok((FrameKind::Health, body)) = split_frame(frame) {
                    frame.truncate(frame.len() - body.len());
                }
            }));
        },
    );
    let [primary, first, second] = script.get_members();
    script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 7_000);
    let session = script.open_session(primary);
    assert_eq!(script.execute_in_session(session, "GET {s}:a"), "TRYAGAIN");
    script.run_for(1_100);
    assert_eq!(script.execute_in_session(session, "GET {s}:a"), "MOVED");
    assert!(script.count_probe("server_isolated_redirect") > 0, "the redirect came only after the isolation");
}

/// Starts five servers, each of which leads partitions with several pairs of backups.
fn start_five_servers() -> (Script, Vec<Endpoint>) {
    let script = Script::start_cluster(1, |plan| {
        (plan.topology.server_count, plan.topology.partition_count) = (5, 256);
    });
    let servers = script.simulation.cluster.get_servers().collect();
    (script, servers)
}

#[test]
fn primary_of_a_working_partition_serves_its_slot_map_without_managers() {
    let (mut script, _) = start_five_servers();
    let [primary, first, second] = script.get_members();
    let session = script.open_session(primary);
    // The first report of a manager arrives.
    script.run_for(2_000);
    script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 20_000);
    script.run_for(100);
    assert_eq!(script.execute_in_session(session, "RKV.PARTITION 0 DBSIZE"), "TRYAGAIN");
    for _ in 0..4 {
        script.run_for(1_500);
        assert_occurrences(&mut script, session, &[("CLUSTER SLOTS", "16383", 1)]);
    }
}

#[test]
fn isolated_primary_probes_its_idle_backups_and_then_withholds_its_slot_map() {
    let (mut script, servers) = start_five_servers();
    let [primary, ..] = script.get_members();
    let others: Vec<_> = servers.into_iter().filter(|&server| server != primary).chain(MANAGERS).collect();
    let session = script.open_session(primary);
    script.run_for(5_000);
    script.cut_link(&[primary], &others, 20_000);
    assert_eq!(script.execute_in_session(session, "RKV.PARTITION 0 DBSIZE"), "TRYAGAIN");
    script.run_for(2_000);
    script.execute_in_session(session, "CLUSTER SLOTS");
    script.run_for(1_100);
    assert_eq!(script.execute_in_session(session, "CLUSTER SLOTS"), "CLUSTERDOWN");
}

#[test]
fn server_without_slots_stays_in_its_slot_map_for_node_redis() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        for (server, library, expected_range_count) in
            [(backup, "node-redis", 2), (backup, "ioredis", 1), (primary, "node-redis", 1)]
        {
            let session = script.open_session(server);
            script.execute_in_session(session, &format!("CLIENT SETINFO LIB-NAME {library}"));
            assert_occurrences(script, session, &[("CLUSTER SLOTS", &"0".repeat(24), expected_range_count)]);
        }
    });
}
