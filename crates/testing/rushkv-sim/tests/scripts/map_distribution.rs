//! The way of the map from the manager leader to the servers, and its size.

use rushkv_sim::driver::{Device, Endpoint, SECOND};
use rushkv_sim::plan::{FaultKind, Plan};

use crate::harness::{MANAGERS, POWER_LOSS, Script};

fn use_relays(plan: &mut Plan) {
    (plan.topology.server_count, plan.tuning.has_map_relays) = (16, true);
}

fn find_spare_server(script: &Script) -> Endpoint {
    let mut servers = script.simulation.cluster.get_servers();
    servers.find(|server| !script.list_members().contains(server)).unwrap()
}

fn has_latest_map(script: &Script, server: Endpoint) -> bool {
    let cluster = &script.simulation.cluster;
    cluster.get_replicator(server).is_some_and(|replicator| replicator.get_map() == &cluster.map)
}

#[test]
fn every_server_receives_a_change_although_any_one_is_frozen() {
    let mut script = Script::start_cluster(1, use_relays);
    let (servers, restarted) = (script.simulation.cluster.get_servers(), find_spare_server(&script));
    for frozen in servers.clone().filter(|&server| server != restarted) {
        let revision = script.simulation.cluster.map.revision;
        script.inject_fault(&[frozen], FaultKind::Freeze, 900);
        script.inject_fault(&[restarted], POWER_LOSS, 10);
        let elapsed_ms = script.wait_until(|script| {
            script.simulation.cluster.map.revision > revision
                && servers.clone().all(|server| server == frozen || has_latest_map(script, server))
        });
        assert!(elapsed_ms < 900, "the servers waited for the frozen one");
        script.run_for(6_000);
    }
    assert!(script.count_probe("replication_map_forwarded") > 0);
    script.check_final_state();
}

#[test]
fn restarted_server_receives_only_the_changes_since_its_stored_map() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.partition_count = 1_024);
    let server = script.get_primary();
    script.run_for(1_000);
    script.inject_fault(&[&MANAGERS[..], &script.list_members()].concat(), POWER_LOSS, 50);
    script.simulation.world.network.frame_bytes.fill((0, 0));
    script.wait_until(|script| {
        script.simulation.cluster.get_replicator(server).is_some_and(|run| run.get_member().incarnation > 0)
    });
    let received_bytes = script.simulation.world.network.frame_bytes[server].1;
    assert!(received_bytes < 10_000, "the server received {received_bytes} bytes until its registration");
}

#[test]
fn records_of_replaced_stores_are_deleted_and_their_disks_cannot_return() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 5);
    let machine = script.get_members()[2];
    script.run_for(1_000);
    let image = script.simulation.world.machines[machine].device.create_durable_image();
    let first_store = script.simulation.cluster.lineages[machine].store.unwrap();
    for _ in 0..140 {
        script.inject_fault(&[machine], POWER_LOSS, 400);
        script.simulation.world.machines[machine].device = Device::default();
        script.wait_until(|script| {
            script
                .simulation
                .cluster
                .get_replicator(machine)
                .is_some_and(|run| run.get_member().incarnation > 0)
        });
    }
    script.wait_until(|script| {
        script.simulation.cluster.get_servers().all(|server| has_latest_map(script, server))
    });
    let stores = &script.simulation.cluster.map.stores;
    assert_eq!((stores.len(), stores.contains_key(&first_store)), (5 + 140 - 64, false));
    script.check_service();

    script.inject_fault(&[machine], POWER_LOSS, 400);
    script.simulation.world.machines[machine].device = image;
    let violation = script.simulation.run_until(script.simulation.world.now + 5 * SECOND).unwrap_err();
    assert!(violation.message.contains("its record has been deleted"), "{violation}");
    assert!(!script.simulation.cluster.map.stores.contains_key(&first_store));
}
