//! Placement groups on the real protocol.

use std::collections::BTreeSet;

use rushkv_sim::plan::Plan;

use crate::harness::{MANAGERS, POWER_LOSS, Script};

fn configure_two_groups(plan: &mut Plan) {
    (plan.topology.server_count, plan.topology.zone_count, plan.topology.partition_count) = (18, 3, 72);
}

fn count_most_peers(script: &Script) -> usize {
    let map = &script.simulation.cluster.map;
    let peer_counts = map.iter_current_stores().map(|store| {
        let configurations =
            map.partitions.iter().filter(|configuration| configuration.contains_store(store));
        let members = configurations.flat_map(|configuration| configuration.iter_members());
        members.filter(|member| member.store != store).collect::<BTreeSet<_>>().len()
    });
    peer_counts.max().unwrap()
}

#[test]
fn new_cluster_keeps_its_groups_through_a_restart_of_the_managers() {
    let mut script = Script::start_cluster(1, configure_two_groups);
    assert_eq!(count_most_peers(&script), 6);
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    script.run_for(3_000);
    let assignment_count = script.count_probe("manager_groups_assigned");
    script.run_for(3_000);
    assert_eq!(script.count_probe("manager_groups_assigned"), assignment_count);
    assert_eq!(count_most_peers(&script), 6);
}

#[test]
fn upgraded_cluster_forms_groups_after_the_finalization_and_keeps_its_data() {
    let mut script = Script::start_cluster(1, |plan| {
        configure_two_groups(plan);
        plan.has_upgrade = true;
    });
    (0..200).for_each(|index| assert_eq!(script.execute_command(&format!("SET k{index} {index}")), "OK"));
    script.run_for(3_000);
    assert!(count_most_peers(&script) > 6 && script.count_probe("manager_groups_assigned") == 0);
    script.simulation.finish_upgrade().unwrap();
    script.wait_until(|script| count_most_peers(script) == 6);
    (0..200)
        .for_each(|index| assert_eq!(script.execute_command(&format!("GET k{index}")), index.to_string()));
}
