//! Servers that return with an intact, an old or an empty disk.

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_sim::Simulation;
use rushkv_sim::plan::{DataLoss, FaultKind, Plan};
use rushkv_types::control::{FromManager, ManagerReply};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{ClusterId, MapDelta, PartitionId, StoreState};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script};

#[test]
fn empty_disk_is_no_member_until_it_has_caught_up() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.execute_command("SET {s}:a acknowledged");
        script.inject_fault(&[first, second], CRASH, 5_000);
        script.inject_fault(&[primary], FaultKind::LoseData(DataLoss::EmptyDisk), 10);
        script.assert_throughout(4_900, |script| !script.is_verified_member(primary) && !script.is_serving());
        assert_eq!(script.count_probe("manager_store_replaced"), 1);
        assert_eq!(script.execute_command("GET {s}:a"), "acknowledged");
    });
}

#[test]
fn empty_server_does_not_join_a_cluster_that_sends_to_its_address() {
    run_script(|script| {
        let [_, _, emptied] = script.get_members();
        script.cut_link(&[emptied], &MANAGERS, 500);
        script.inject_fault(&[emptied], FaultKind::LoseData(DataLoss::EmptyDisk), 10);
        script.run_for(100);
        let reply = ManagerReply::Map(MapDelta { revision: 1_000, ..MapDelta::default() });
        let message = FromManager { cluster: Some(ClusterId(1)), sender: "foreign:7300".to_owned(), reply };
        let Simulation { world, cluster, .. } = &mut script.simulation;
        let frame = encode_frame(FrameKind::FromManager, &message);
        assert_eq!(world.run_turn_with_frame(emptied, cluster.get_node(emptied).unwrap(), &frame), None);
        script.wait_until(|script| script.is_verified_member(emptied));
    });
}

/// The map is injected, because the oracles reject managers that continue from an earlier revision.
#[test]
fn removed_server_exits_although_its_log_is_later_than_the_map() {
    // At feature version 0, no stored map contradicts the earlier one.
    let mut script = Script::start_cluster(1, |plan| plan.has_upgrade = true);
    let ([primary, _, removed], map) = (script.get_members(), script.simulation.cluster.map.clone());
    script.inject_fault(&[primary], CRASH, 500);
    script.run_for(5_000);
    assert_eq!(script.execute_command("SET {s}:a abandoned"), "OK");
    script.cut_link(&[removed], &MANAGERS, 5_000);
    script.inject_fault(&[removed], POWER_LOSS, 10);
    script.run_for(1_000);
    let Simulation { world, cluster, .. } = &mut script.simulation;
    let mut stores: Vec<_> = map.stores.values().cloned().collect();
    let address = &world.machines[removed].client_address;
    stores.iter_mut().find(|record| record.info.client_address == *address).unwrap().state =
        StoreState::Removed;
    let partitions = map.iter_partition_ids().zip(map.partitions.iter().cloned()).collect();
    let message = FromManager {
        cluster: cluster.get_replicator(removed).unwrap().get_cluster(),
        sender: "manager:7300".to_owned(),
        reply: ManagerReply::Map(MapDelta {
            base_revision: 0,
            revision: map.revision,
            stores,
            partitions,
            ..MapDelta::default()
        }),
    };
    let frame = encode_frame(FrameKind::FromManager, &message);
    let exit = world.run_turn_with_frame(removed, cluster.get_node(removed).unwrap(), &frame);
    assert!(format!("{exit:?}").contains("was removed from the cluster"), "{exit:?}");
    assert!(format!("{exit:?}").contains("admin drain --cancel"), "{exit:?}");
}

#[test]
fn old_disk_alone_recovers_nothing_and_loses_against_a_second_log() {
    run_script(|script| {
        let [old, intact, absent] = script.get_members();
        script.inject_fault(&[old], FaultKind::SaveDiskImage, 0);
        script.execute_command("SET {s}:a acknowledged");
        let version = script.get_replica(old).commit_version;
        script.inject_fault(&[intact], POWER_LOSS, 4_000);
        script.inject_fault(&[absent], POWER_LOSS, 12_000);
        script.inject_fault(&[old], FaultKind::LoseData(DataLoss::OldDisk), 10);
        script.assert_throughout(3_900, |script| !script.is_verified_member(old));
        assert!(script.get_replica(old).last_entry.version < version);

        script.wait_for_probe("manager_partition_recovered");
        assert_eq!(script.get_primary(), intact);
        assert_eq!(script.execute_command("GET {s}:a"), "acknowledged");
    });
}

#[test]
fn forced_recovery_reuses_no_version_and_a_later_failover_raises_none() {
    run_script(|script| {
        let write_key = |script: &mut Script| {
            script.execute_command("SET {s}:a 1");
            script.execute_command("RKV.VERSION {s}:a").parse::<u64>().unwrap()
        };
        // The phase loses far fewer writes.
        let lost_version = write_key(script) + 1_000_000;
        script.accept_data_loss();
        let version = write_key(script);
        assert!(version > lost_version, "{version}");
        script.inject_fault(&[script.get_primary()], POWER_LOSS, 10);
        assert!((version + 1..version + 1_000).contains(&write_key(script)));
    });
}

#[test]
fn primary_appointed_with_data_loss_is_an_intact_member_after_a_restart() {
    run_script(|script| {
        script.accept_data_loss();
        let [primary, first, second] = script.get_members();
        script.inject_fault(&[first], FaultKind::LoseData(DataLoss::EmptyDisk), 10);
        script.inject_fault(&[primary, second], POWER_LOSS, 10);
        assert_eq!(script.count_probe("sim_empty_disk"), 1);
        script.wait_until(Script::is_serving);
    });
}

#[test]
fn recovery_with_data_loss_waits_for_the_log_of_a_server_that_froze_after_its_start() {
    let add_empty_server = |plan: &mut Plan| plan.topology.server_count = 4;
    run_adjusted_script(add_empty_server, |script| {
        let [primary, first, evicted] = script.get_members();
        script.evict_backup(evicted, 1_000);
        let version = script.get_replica(evicted).durable_version;
        script.inject_fault(&[primary, first], CRASH, 15_000);
        script.inject_fault(&[evicted], CRASH, 100);
        script.run_for(450);
        script.inject_fault(&[evicted], FaultKind::Freeze, 4_000);
        script.run_for(4_250);
        let preview = AdminRequest::Recover { partitions: vec![PartitionId(0)], accept_data_loss: false };
        let reply = script.execute_admin_request(&preview);
        assert!(
            matches!(&reply, AdminReply::Error { message } if message.contains("not reported")),
            "{reply:?}"
        );
        script.run_for(500);
        let reply = script.execute_admin_request(&preview);
        assert!(
            matches!(&reply, AdminReply::Recovery { partitions, .. } if partitions[0].last_version == version),
            "{reply:?}"
        );
    });
}

#[test]
fn recovery_with_data_loss_does_not_wait_for_a_learner_of_another_partition() {
    let adjust_plan = |plan: &mut Plan| {
        (plan.topology.server_count, plan.topology.partition_count) = (7, 16);
        (plan.load.hash_key_count, plan.load.burst_interval_us) = (32, 2_000);
        (plan.load.call_timeout_ms, plan.load.max_pending_count) = (100, 8);
    };
    run_adjusted_script(adjust_plan, |script| {
        let members = script.list_members();
        let slow_server = script.simulation.cluster.get_servers().find(|server| !members.contains(server));
        script.set_load_enabled(true);
        script.inject_fault(&members, CRASH, 12_000);
        script.run_for(4_000);
        script.inject_fault(slow_server.as_slice(), FaultKind::SlowDiskMs(100), 8_000);
        script.run_for(3_000);
        let preview = AdminRequest::Recover { partitions: vec![PartitionId(0)], accept_data_loss: false };
        let reply = script.execute_admin_request(&preview);
        assert!(matches!(reply, AdminReply::Recovery { .. }), "{reply:?}");
    });
}

#[test]
fn recovery_with_data_loss_waits_for_an_unsynced_log_of_its_partition() {
    let add_empty_server = |plan: &mut Plan| plan.topology.server_count = 4;
    run_adjusted_script(add_empty_server, |script| {
        let [primary, first, evicted] = script.get_members();
        script.inject_fault(&[evicted], FaultKind::StallDisk, 6_000);
        script.execute_command("SET {s}:a 1");
        script.inject_fault(&[primary, first], CRASH, 6_000);
        script.run_for(4_000);
        let preview = AdminRequest::Recover { partitions: vec![PartitionId(0)], accept_data_loss: false };
        let reply = script.execute_admin_request(&preview);
        assert!(
            matches!(&reply, AdminReply::Error { message } if message.contains("not reported")),
            "{reply:?}"
        );
    });
}

#[test]
fn servers_that_restart_together_keep_their_roles_and_detect_a_failure() {
    run_script(|script| {
        let members = script.get_members();
        script.inject_fault(&members, POWER_LOSS, 500);
        script.set_load_enabled(true);
        script.wait_until(|script| members.iter().all(|&server| script.is_verified_member(server)));
        script.run_for(500);
        assert_eq!(script.count_probe("replication_failover_proposed"), 0);
        script.inject_fault(&[script.get_primary()], FaultKind::Freeze, 500);
        assert!(script.wait_for_probe("replication_failover_proposed") < 80);
    });
}
