//! Pub/sub. Its oracle checks every push.

use rushkv_sim::driver::{LinkEffect, MILLISECOND};
use rushkv_sim::plan::FaultKind;

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script};

#[test]
fn delivery_resumes_within_200_ms_of_the_failure_of_a_primary() {
    for fault in [CRASH, POWER_LOSS] {
        run_script(|script| {
            script.simulation.start_pubsub(1).unwrap();
            script.inject_fault(&[script.get_primary()], fault.clone(), 2_000);
            let start_time = script.simulation.world.now;
            script.simulation.wait_for_hub_messages().unwrap();
            assert!(script.simulation.world.now - start_time < 200 * MILLISECOND);
            script.run_for(2_000);
            assert_eq!(script.simulation.get_hub_eviction_count(), 0);
            script.simulation.finish_pubsub().unwrap();
        });
    }
}

#[test]
fn subscription_outlasts_the_handover_of_a_primary_with_a_stalled_or_slow_disk() {
    for fault in [FaultKind::StallDisk, FaultKind::SlowDiskMs(300)] {
        run_script(|script| {
            script.simulation.start_pubsub(1).unwrap();
            let primary = script.get_primary();
            script.inject_fault(&[primary], fault.clone(), 2_000);
            script.wait_until(|script| script.get_primary() != primary);
            script.run_for(4_000);
            assert_eq!(script.simulation.get_hub_eviction_count(), 0);
            script.simulation.finish_pubsub().unwrap();
        });
    }
}

#[test]
fn messages_of_scripts_and_transactions_are_relayed_in_order() {
    run_adjusted_script(
        |plan| (plan.topology.partition_count, plan.topology.server_count) = (8, 5),
        |script| {
            script.simulation.start_pubsub(1).unwrap();
            script.simulation.require_relay_order();
            script.run_load(1_000);
            assert!(script.count_probe("server_pubsub_relayed") > 0);
            script.simulation.finish_pubsub().unwrap();
        },
    );
}

#[test]
fn lost_registration_is_repeated_although_its_link_keeps_delivering() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let (publisher, subscriber) = (script.open_session(primary), script.open_session(backup));
        assert_eq!(script.execute_in_session(subscriber, "SUBSCRIBE busy"), r#"["subscribe","busy",1]"#);
        script.impair_link(&[backup], &[primary], LinkEffect::Drop, 3);
        script.send_lines(subscriber, "SUBSCRIBE late");
        for _ in 0..10 {
            script.run_for(100);
            script.execute_in_session(publisher, "PUBLISH busy m");
        }
        assert_eq!(script.execute_in_session(publisher, "PUBLISH late m"), "1");
    });
}

#[test]
fn publication_waits_for_no_backup_but_an_isolated_primary_stops_publishing() {
    run_script(|script| {
        let [primary, first_backup, second_backup] = script.get_members();
        let (publisher, subscriber) = (script.open_session(primary), script.open_session(primary));
        assert_eq!(script.execute_in_session(subscriber, "SUBSCRIBE news"), r#"["subscribe","news",1]"#);
        assert_eq!(script.execute_in_session(publisher, "SET key 1"), "OK");
        script.cut_link(&[primary], &[&MANAGERS[..], &[first_backup, second_backup]].concat(), 6_000);
        assert_eq!(script.execute_in_session(publisher, "PUBLISH news early"), "1");
        assert_eq!(script.read_session_text(subscriber), r#"["message","news","early"]"#);
        script.run_for(50);
        assert_ne!(script.execute_in_session(publisher, "PUBLISH news late"), "1");
    });
}

#[test]
#[should_panic(expected = "the relayed message was overtaken")]
fn known_issue_slow_relay_is_overtaken() {
    run_adjusted_script(
        |plan| {
            plan.topology.partition_count = 3;
            (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (3_000, 3_000);
        },
        |script| {
            let (source, subscriber) = (script.get_primary(), script.open_session(script.get_primary()));
            // The key `b` is in the first partition, and the channel `a` in the last.
            let relay_command = |payload| format!("EVAL redis.call('PUBLISH','a','{payload}') 1 b");
            script.execute_in_session(subscriber, "SUBSCRIBE a");
            script.execute_command(&relay_command("zeroth"));
            assert!(script.read_session_text(subscriber).contains("zeroth"));
            script.impair_link(&[source], &script.get_members()[1..], LinkEffect::DelayMs(600), 2_000);
            script.execute_command(&relay_command("first"));
            script.execute_command("PUBLISH a second");
            let pushes = [(); 2].map(|()| script.read_session_text(subscriber));
            assert!(pushes[0].contains("first"), "the relayed message was overtaken: {pushes:?}");
        },
    );
}

#[test]
fn backlog_of_relays_delays_scripts_instead_of_dropping_their_messages() {
    let script = &mut Script::start_cluster(1, |plan| {
        plan.topology.partition_count = 3;
        (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (3_000, 3_000);
    });
    let source = script.get_primary();
    let sessions = [(); 24].map(|()| script.open_session(source));
    script.impair_link(&[source], &script.get_members()[1..], LinkEffect::DelayMs(5), 10_000);
    // The key `b` is in the first partition, and the channel `a` in the last.
    let command = r#"EVAL "redis.call('PUBLISH','a',string.rep('x',4000000))" 1 b"#;
    sessions.iter().for_each(|&session| script.send_lines(session, command));
    let acknowledged_count =
        sessions.iter().filter(|&&session| script.read_session_text(session) == "null").count();
    script.run_for(10_000);
    assert!(acknowledged_count > 8, "only {acknowledged_count} scripts have succeeded");
    assert_eq!(script.count_probe("server_pubsub_relayed"), acknowledged_count as u64);
}

/// Drains or stops the primary repeatedly, each time after `impair_cluster`, and requires the hub to get every acknowledged message.
fn check_planned_changes(duration_ms: u64, impair_cluster: impl Fn(&mut Script)) {
    for fault in [FaultKind::Drain, FaultKind::Shutdown] {
        run_adjusted_script(
            |plan| (plan.topology.server_count, plan.tuning.min_failure_timeout_ms) = (4, 100),
            |script| {
                script.simulation.start_pubsub(1).unwrap();
                let start_time = script.simulation.world.now;
                for _ in 0..6 {
                    let primary = script.get_primary();
                    impair_cluster(script);
                    script.inject_fault(&[primary], fault.clone(), duration_ms);
                    script.wait_until(|script| script.get_primary() != primary);
                    script.run_for(duration_ms + 2_000);
                }
                let end_time = script.simulation.world.now;
                script.run_for(500);
                assert_eq!(script.simulation.get_hub_eviction_count(), 0);
                script.simulation.check_hub_completeness(start_time..end_time).unwrap();
                script.simulation.finish_pubsub().unwrap();
            },
        );
    }
}

#[test]
fn planned_change_loses_no_message_whose_commit_is_slower_than_the_managers() {
    check_planned_changes(1_000, |script| {
        script.inject_fault(&script.list_members(), FaultKind::SlowDiskMs(8), 1_000)
    });
}

#[test]
fn planned_change_loses_no_message_although_the_managers_are_slow() {
    check_planned_changes(10_000, |script| {
        script.inject_fault(&script.list_members(), FaultKind::SlowDiskMs(8), 3_000);
        script.inject_fault(&MANAGERS, FaultKind::SlowDiskMs(300), 3_000);
    });
}

#[test]
fn planned_change_that_loses_messages_disconnects_their_subscriber() {
    for (fault, slow_machines, delay_ms) in [
        (FaultKind::Shutdown, None, 700),
        (FaultKind::Drain, None, 700),
        (FaultKind::Shutdown, Some(MANAGERS), 2_000),
    ] {
        let script = &mut Script::start_cluster(1, |plan| {
            plan.topology.server_count = 4;
            (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (3_000, 3_000);
        });
        script.simulation.start_pubsub(1).unwrap();
        let (start_time, primary) = (script.simulation.world.now, script.get_primary());
        let slow_machines = slow_machines.map_or_else(|| script.list_members(), Vec::from);
        script.inject_fault(&slow_machines, FaultKind::SlowDiskMs(delay_ms), 5_000);
        script.run_for(100);
        script.inject_fault(&[primary], fault, 30_000);
        script.wait_until(|script| script.get_primary() != primary);
        script.run_for(5_000);
        let end_time = script.simulation.world.now;
        script.run_for(500);
        // A subscriber that is disconnected knows that it may have missed messages.
        if script.simulation.get_hub_eviction_count() == 0 {
            script
                .simulation
                .check_hub_completeness(start_time..end_time)
                .expect("a connected subscriber has missed a message");
        }
        script.simulation.finish_pubsub().unwrap();
    }
}

#[test]
fn subscribers_of_a_failed_server_are_no_longer_counted() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let (publisher, subscriber) = (script.open_session(primary), script.open_session(backup));
        script.execute_in_session(subscriber, "SUBSCRIBE news");
        assert_eq!(script.execute_in_session(publisher, "PUBLISH news m"), "1");
        script.inject_fault(&[backup], POWER_LOSS, 8_000);
        script.run_for(6_000);
        assert_eq!(script.execute_in_session(publisher, "PUBLISH news m"), "0");
    });
}

#[test]
fn subscription_replies_do_not_pass_an_earlier_error() {
    run_script(|script| {
        let session = script.open_session(script.get_primary());
        script.send_lines(session, "SUBSCRIBE a\nUNKNOWN\nSUBSCRIBE b");
        let replies = [(); 3].map(|()| script.read_session_text(session));
        assert_eq!(replies, [r#"["subscribe","a",1]"#, "ERR", r#"["subscribe","b",2]"#]);
    });
}

#[test]
fn ioredis_has_sharded_subscriptions_only_at_their_primary() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let [primary, backup, _] = script.get_members();
            let [subscriber, misrouted] =
                [primary, backup].map(|server| script.open_library_session(server, "ioredis"));
            assert_eq!(script.execute_in_session(misrouted, "SSUBSCRIBE a"), "MOVED");
            assert_eq!(script.execute_in_session(subscriber, "SSUBSCRIBE a"), r#"["ssubscribe","a",1]"#);
            script.inject_fault(&[primary], FaultKind::Drain, 5_000);
            script.wait_for_session_end(subscriber);
        },
    );
}

#[test]
fn planned_change_loses_no_message_that_arrives_after_those_of_the_successor() {
    check_planned_changes(1_000, |script| {
        let hub = script.simulation.operator.endpoint;
        script.impair_link(&[script.get_primary()], &[hub], LinkEffect::DelayMs(30), 1_000);
    });
}

/// Requires an `expired` event within 300 ms of its deadline, which passes after `fault` at the primary. The key is written before
/// the subscription unless there is a fault.
fn check_expired_event(fault: Option<FaultKind>) {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let [primary, backup, _] = script.get_members();
    let [writer, subscriber] = [primary, backup].map(|server| script.open_session(server));
    let write_key =
        |script: &mut Script| assert_eq!(script.execute_in_session(writer, "SET {e} 1 PX 3000"), "OK");
    if fault.is_none() {
        write_key(&mut script);
    }
    assert_eq!(script.execute_in_session(subscriber, "CONFIG SET notify-keyspace-events Ex"), "OK");
    script.execute_in_session(subscriber, "SUBSCRIBE __keyevent@0__:expired");
    if let Some(fault) = fault {
        script.run_for(500);
        write_key(&mut script);
        script.inject_fault(&[primary], fault, 600_000);
    }
    script.run_for(2_800);
    assert!(script.simulation.operator.sessions[&subscriber].0.is_empty(), "the expired event is early");
    script.run_for(500);
    assert!(!script.simulation.operator.sessions[&subscriber].0.is_empty(), "the expired event is late");
}

#[test]
fn expired_event_is_on_time_after_a_change_of_primary() {
    check_expired_event(Some(FaultKind::Drain));
}

#[test]
fn expired_event_is_on_time_for_a_key_from_before_the_subscription() {
    check_expired_event(None);
}

#[test]
#[should_panic(expected = "the connected subscriber has missed the relayed message")]
fn known_issue_slow_relay_of_a_stopping_server_is_lost() {
    let script = &mut Script::start_cluster(1, |plan| {
        plan.topology.partition_count = 3;
        (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (3_000, 3_000);
    });
    let [source, first, second] = script.get_members();
    let [publisher, subscriber] = [source, first].map(|server| script.open_session(server));
    // The key `b` is in the first partition, and the channel `a` in the last.
    let command = r#"EVAL "redis.call('PUBLISH','a','message')" 1 b"#;
    script.execute_in_session(subscriber, "SUBSCRIBE a");
    script.execute_in_session(publisher, command);
    assert!(script.read_session_text(subscriber).contains("message"));
    script.impair_link(&[source], &[first, second], LinkEffect::DelayMs(600), 10_000);
    assert_eq!(script.execute_in_session(publisher, command), "null");
    script.inject_fault(&[source], FaultKind::Shutdown, 30_000);
    script.run_for(20_000);
    let session = &script.simulation.operator.sessions[&subscriber];
    assert!(session.1 || !session.0.is_empty(), "the connected subscriber has missed the relayed message");
}
