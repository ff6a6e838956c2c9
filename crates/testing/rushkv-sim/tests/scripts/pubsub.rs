//! Pub/sub. Its oracle checks every push.

use rushkv_sim::driver::{LinkEffect, MILLISECOND};
use rushkv_sim::plan::FaultKind;

use crate::harness::{CRASH, POWER_LOSS, Script, run_adjusted_script, run_script};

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

/// Drains or stops the primary repeatedly, each time after `impair_cluster`, and requires the hub to get every acknowledged message.
fn check_planned_changes(impair_cluster: impl Fn(&mut Script)) {
    for fault in [FaultKind::Drain, FaultKind::Shutdown] {
        run_adjusted_script(
            |plan| (plan.topology.server_count, plan.tuning.min_failure_timeout_ms) = (4, 100),
            |script| {
                script.simulation.start_pubsub(1).unwrap();
                let start_time = script.simulation.world.now;
                for _ in 0..6 {
                    let primary = script.get_primary();
                    impair_cluster(script);
                    script.inject_fault(&[primary], fault.clone(), 1_000);
                    script.wait_until(|script| script.get_primary() != primary);
                    script.run_for(3_000);
                }
                let end_time = script.simulation.world.now;
                script.run_for(500);
                script.simulation.check_hub_completeness(start_time..end_time).unwrap();
                script.simulation.finish_pubsub().unwrap();
            },
        );
    }
}

#[test]
fn planned_change_loses_no_message_whose_commit_is_slower_than_the_managers() {
    check_planned_changes(|script| {
        script.inject_fault(&script.list_members(), FaultKind::SlowDiskMs(8), 1_000)
    });
}

#[test]
fn planned_change_loses_no_message_that_arrives_after_those_of_the_successor() {
    check_planned_changes(|script| {
        let hub = script.simulation.operator.endpoint;
        script.impair_link(&[script.get_primary()], &[hub], LinkEffect::DelayMs(30), 1_000);
    });
}
