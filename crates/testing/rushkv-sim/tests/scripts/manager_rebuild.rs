//! `admin recover --managers`, after the managers have lost their state or their quorum.

use rushkv_manager::admin::{AdminReply, AdminRequest, RebuildOptions};
use rushkv_sim::Simulation;
use rushkv_sim::driver::{Device, Endpoint, LinkEffect, SECOND};
use rushkv_sim::plan::{DataLoss, FaultKind, Plan};
use rushkv_types::Random;
use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::frame::{FrameKind, split_frame, take_value};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script};
use crate::rollback::{damage_value, expect_refusal};

pub fn use_four_servers(plan: &mut Plan) {
    plan.topology.server_count = 4;
}

/// Restarts the managers on `disks`, and returns their previous disks.
pub fn swap_manager_disks(script: &mut Script, mut disks: [Device; 3]) -> [Device; 3] {
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    for (machine, disk) in MANAGERS.into_iter().zip(&mut disks) {
        std::mem::swap(&mut script.simulation.world.machines[machine].device, disk);
    }
    disks
}

pub fn copy_manager_disks(script: &mut Script) -> [Device; 3] {
    MANAGERS.map(|machine| script.simulation.world.machines[machine].device.create_durable_image())
}

pub fn erase_managers(script: &mut Script) -> [Device; 3] {
    swap_manager_disks(script, Default::default())
}

pub fn restart_all_servers(script: &mut Script) {
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    script.inject_fault(&servers, POWER_LOSS, 50);
    script.run_for(300);
}

/// Sends the request through `gateway`, and returns the message of the reply.
pub fn request_rebuild(
    script: &mut Script,
    gateway: Endpoint,
    options: RebuildOptions,
) -> Result<String, String> {
    let Simulation { operator, world, .. } = &mut script.simulation;
    let ticket = operator.send_request(world, gateway, &AdminRequest::RecoverManagers(options));
    script.wait_until(|script| script.simulation.operator.is_finished(ticket));
    let Simulation { operator, world, .. } = &mut script.simulation;
    match operator.take_result(world, ticket)? {
        AdminReply::Done { message } => Ok(message),
        AdminReply::Error { message } => Err(message),
        reply => panic!("unexpected reply {reply:?}"),
    }
}

#[track_caller]
pub fn assert_refused(script: &mut Script, gateway: Endpoint, options: RebuildOptions, expected_text: &str) {
    let message = request_rebuild(script, gateway, options).unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}

pub fn declare_gone(script: &Script, machines: &[Endpoint]) -> RebuildOptions {
    let get_address = |&machine: &Endpoint| script.simulation.world.machines[machine].client_address.clone();
    RebuildOptions { gone_servers: machines.iter().map(get_address).collect(), ..RebuildOptions::default() }
}

#[test]
fn running_servers_keep_their_roles_and_serve_throughout() {
    run_script(|script| {
        let old_configuration = script.get_configuration().clone();
        let (primary, demotion_count) =
            (script.get_primary(), script.count_probe("replication_failover_proposed"));
        script.set_load_enabled(true);
        erase_managers(script);
        let message = request_rebuild(script, primary, RebuildOptions::default()).unwrap();
        assert!(message.contains("1 of 1 partitions kept their primary"), "{message}");
        script.run_for(2_000);
        let configuration = script.get_configuration();
        assert!(configuration.epoch > old_configuration.epoch + (1 << 29));
        assert_eq!(configuration.primary_epoch, old_configuration.primary_epoch);
        assert_eq!(configuration.backups, old_configuration.backups);
        assert_eq!(script.count_probe("replication_failover_proposed"), demotion_count);
        script.inject_fault(&[primary], CRASH, 2_000);
        script.wait_until(|script| script.get_primary() != primary);
    });
}

#[test]
fn restarted_servers_know_the_size_of_the_cluster() {
    run_adjusted_script(use_four_servers, |script| {
        script.execute_command("SET {s}:key acknowledged");
        let [gateway, late, _] = script.get_members();
        erase_managers(script);
        script.inject_fault(&[late], POWER_LOSS, 9_000);
        restart_all_servers(script);
        let address = script.simulation.world.machines[late].client_address.clone();
        assert_refused(script, gateway, RebuildOptions::default(), &format!("have not answered: {address}."));
        script.wait_until(|script| script.simulation.cluster.get_replicator(late).is_some());
        request_rebuild(script, gateway, RebuildOptions::default()).unwrap();
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
fn backup_whose_eviction_only_a_restarted_primary_knew_does_not_take_over() {
    run_script(|script| {
        let [primary, evicted, other] = script.get_members();
        script.cut_link(&MANAGERS, &[evicted, other], 1_500);
        script.cut_link(&[evicted], &[primary, other], 1_500);
        script.execute_command("SET {s}:key acknowledged");
        assert_eq!(script.list_members(), [primary, other]);
        erase_managers(script);
        script.inject_fault(&[primary], CRASH, 100);
        assert!(
            [evicted, other]
                .iter()
                .all(|&backup| script.get_replica(backup).epoch < script.get_configuration().epoch)
        );
        script.run_for(1_500);
        let message = request_rebuild(script, evicted, RebuildOptions::default()).unwrap();
        assert!(message.contains("0 of 1 partitions kept their primary"), "{message}");
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
fn primary_that_missed_its_replacement_does_not_return() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.inject_fault(&[primary], FaultKind::Freeze, 1_500);
        script.cut_link(&[primary], &[0, 1, 2, first, second], 1_600);
        script.execute_command("SET {s}:key acknowledged");
        erase_managers(script);
        script.inject_fault(&[first, second], POWER_LOSS, 100);
        script.run_for(1_600);
        request_rebuild(script, primary, RebuildOptions::default()).unwrap();
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
fn silent_server_must_answer_or_be_declared_gone() {
    run_adjusted_script(use_four_servers, |script| {
        script.execute_command("SET {s}:key acknowledged");
        let [primary, first, second] = script.get_members();
        erase_managers(script);
        script.inject_fault(&[primary, first], POWER_LOSS, 9_000);
        assert_refused(script, second, declare_gone(script, &[primary]), "have not answered");
        assert_refused(
            script,
            second,
            declare_gone(script, &[primary, first]),
            "may have been the only members",
        );
        script.inject_fault(&[primary], POWER_LOSS, 14_000);
        script.simulation.world.machines[primary].device = Device::default();
        script.wait_until(|script| script.simulation.cluster.get_replicator(first).is_some());
        assert_refused(
            script,
            second,
            declare_gone(script, &[primary, first]),
            "is running, so it is not gone",
        );
        request_rebuild(script, second, declare_gone(script, &[primary])).unwrap();
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
fn primary_that_two_gone_servers_may_have_replaced_needs_the_acceptance_of_data_loss() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        erase_managers(script);
        script.inject_fault(&[first, second], POWER_LOSS, 6_000);
        assert_refused(script, primary, declare_gone(script, &[first, second]), "--accept-data-loss");
        script.wait_until(|script| script.simulation.cluster.get_replicator(first).is_some());
        request_rebuild(script, primary, RebuildOptions::default()).unwrap();
    });
}

#[test]
fn former_managers_do_not_act_even_after_all_servers_have_restarted() {
    run_script(|script| {
        let gateway = script.get_primary();
        let old_disks = erase_managers(script);
        request_rebuild(script, gateway, RebuildOptions::default()).unwrap();
        script.execute_command("SET {s}:key acknowledged");
        let first_epoch = script.get_configuration().epoch;
        swap_manager_disks(script, old_disks);
        restart_all_servers(script);
        script.assert_throughout(4_000, |script| {
            let cluster = &script.simulation.cluster;
            let mut replicators = cluster.get_servers().filter_map(|server| cluster.get_replicator(server));
            replicators.all(|replicator| replicator.get_map().revision == 0)
        });
        request_rebuild(script, gateway, RebuildOptions::default()).unwrap();
        assert!(script.get_configuration().epoch > first_epoch + (1 << 29));
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
fn managers_whose_disks_are_older_than_the_logs_of_restarted_servers_do_not_act() {
    run_script(|script| {
        let (images, primary) = (copy_manager_disks(script), script.get_primary());
        script.inject_fault(&[primary], CRASH, 500);
        script.run_for(5_000);
        assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
        swap_manager_disks(script, images);
        restart_all_servers(script);
        script.run_for(5_000);
        request_rebuild(script, primary, RebuildOptions::default()).unwrap();
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
fn refused_rebuild_leaves_the_former_managers_able_to_return() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let old_disks = erase_managers(script);
        script.inject_fault(&[backup], CRASH, 6_000);
        assert_refused(script, primary, RebuildOptions::default(), "have not answered");
        swap_manager_disks(script, old_disks);
        script.execute_command("SET {s}:key 1");
    });
}

#[test]
fn managers_that_do_not_reach_each_other_rebuild_at_most_one_group() {
    run_script(|script| {
        let gateway = script.get_primary();
        erase_managers(script);
        script.cut_link(&MANAGERS[..1], &MANAGERS[1..], 8_000);
        let result = request_rebuild(script, gateway, RebuildOptions::default());
        script.run_for(1_000);
        assert_eq!(script.count_probe("manager_group_rebuilt"), u64::from(result.is_ok()), "{result:?}");
        if let Err(message) = result {
            assert!(message.contains("that all managers reach each other"), "{message}");
            script.run_for(3_000);
            request_rebuild(script, gateway, RebuildOptions::default()).unwrap();
        }
    });
}

#[test]
fn logs_that_were_known_to_be_damaged_are_no_witnesses_after_a_rebuild() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, first, second] = script.get_members();
    script.execute_command("SET {s}:key acknowledged");
    script.execute_command("SET {s}:later 1");
    script.inject_fault(&[primary], CRASH, 60_000);
    script.inject_fault(&[first, second], CRASH, 10);
    [first, second].into_iter().for_each(|machine| damage_value(&mut script, machine, "acknowledged"));
    script.run_for(2_000);
    erase_managers(&mut script);
    let options = declare_gone(&script, &[primary]);
    assert_refused(
        &mut script,
        first,
        options.clone(),
        "only 0 of 3 servers have answered with an intact log",
    );
    request_rebuild(&mut script, first, RebuildOptions { accept_data_loss: true, ..options }).unwrap();
    let problem = expect_refusal(&mut script);
    assert!(problem.contains("are damaged"), "{problem}");
    // A further rebuild keeps the members of the first.
    erase_managers(&mut script);
    request_rebuild(
        &mut script,
        first,
        RebuildOptions { accept_data_loss: true, ..RebuildOptions::default() },
    )
    .unwrap();
    let problem = expect_refusal(&mut script);
    assert!(problem.contains("are damaged"), "{problem}");
}

#[test]
fn evicted_backup_does_not_confirm_an_old_disk_after_a_rebuild() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, restored, evicted] = script.get_members();
    script.inject_fault(&[restored], FaultKind::SaveDiskImage, 0);
    script.cut_link(&[evicted], &[primary, restored], 2_000);
    script.execute_command("SET {s}:key acknowledged");
    script.run_for(500);
    erase_managers(&mut script);
    script.inject_fault(&[primary], CRASH, 60_000);
    script.inject_fault(&[restored], FaultKind::LoseData(DataLoss::OldDisk), 10);
    assert_eq!(script.count_probe("sim_old_disk"), 1);
    script.run_for(2_000);
    let options = declare_gone(&script, &[primary]);
    request_rebuild(&mut script, evicted, options).unwrap();
    let problem = expect_refusal(&mut script);
    assert!(problem.contains("--accept-data-loss"), "{problem}");
}

#[test]
fn store_that_a_rebuild_has_left_out_does_not_register() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let [gone, gateway, _] = script.get_members();
    script.inject_fault(&[gone], POWER_LOSS, 8_000);
    erase_managers(&mut script);
    restart_all_servers(&mut script);
    let options = declare_gone(&script, &[gone]);
    let message = request_rebuild(&mut script, gateway, options).unwrap();
    assert!(message.contains("0 of 1 partitions kept their primary"), "{message}");
    let violation = script.simulation.run_until(script.simulation.world.now + 10 * SECOND).unwrap_err();
    assert!(violation.to_string().contains("was removed from the cluster"), "{violation}");
}

#[test]
fn rebuild_from_restarted_servers_needs_no_acceptance_of_data_loss_for_one_gone_server() {
    let mut script = Script::start_cluster(1, |_| {});
    let [gone, gateway, _] = script.get_members();
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    erase_managers(&mut script);
    script.inject_fault(&[gone], POWER_LOSS, 600_000);
    restart_all_servers(&mut script);
    let options = declare_gone(&script, &[gone]);
    request_rebuild(&mut script, gateway, options).unwrap();
    script.run_for(5_000);
    assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
}

/// Draws a fault that ends within 1.5 s.
fn inject_random_fault(script: &mut Script, random: &mut Random) {
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    let targets: Vec<_> = servers.iter().copied().filter(|_| random.draw_chance(1, 3)).collect();
    let duration_ms = random.draw_between(10, 1_500);
    match random.draw_below(6) {
        0 => script.inject_fault(&targets, CRASH, duration_ms),
        1 => script.inject_fault(&targets, POWER_LOSS, duration_ms),
        2 => script.inject_fault(&targets, FaultKind::Freeze, duration_ms),
        3 => script.cut_link(&targets, &MANAGERS, duration_ms),
        4 => script.cut_link(&targets, &servers, duration_ms),
        _ => script.impair_link(&servers, &targets, LinkEffect::DuplicatePercent(50), duration_ms),
    }
    script.run_for(random.draw_below(400));
}

#[test]
fn rebuild_amid_random_faults_loses_no_write() {
    let seed_count = std::env::var("RUSHKV_SEED_COUNT").map_or(40, |value| value.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let mut script = Script::start_cluster(seed, use_four_servers);
        script.set_load_enabled(true);
        (0..random.draw_below(6)).for_each(|_| inject_random_fault(&mut script, &mut random));
        erase_managers(&mut script);
        let is_rebuilt = (0..10).any(|_| {
            (0..random.draw_below(3)).for_each(|_| inject_random_fault(&mut script, &mut random));
            let gateway = MANAGERS.len() + random.draw_below(4) as usize;
            let result = request_rebuild(&mut script, gateway, RebuildOptions::default());
            result.unwrap_or_else(|message| message).contains("rebuilt")
        });
        assert!(is_rebuilt);
        (0..random.draw_below(3)).for_each(|_| inject_random_fault(&mut script, &mut random));
        script.check_final_state();
    }
}

#[test]
fn unregistered_process_is_not_the_member_that_a_rebuild_lists_without_an_incarnation() {
    run_script(|script| {
        let [primary, evicted, other] = script.get_members();
        script.execute_command("SET {s}:key old");
        script.run_load(300);
        script.cut_link(&[evicted], &[primary, other], 9_000);
        script.cut_link(&[evicted], &MANAGERS, 1_000);
        script.execute_command("SET {s}:key new");
        script.run_load(500);
        erase_managers(script);
        restart_all_servers(script);
        script.simulation.world.network.frame_filter = Some(Box::new(|_, frame| {
            if let Ok((FrameKind::ToManager, mut body)) = split_frame(frame)
                && let Ok(ToManager { request: ManagerRequest::Register { .. }, .. }) = take_value(&mut body)
            {
                frame.clear();
            }
        }));
        request_rebuild(script, primary, RebuildOptions::default()).unwrap();
        script.run_for(2_000);
        assert!(script.get_configuration().backups.iter().any(|member| member.incarnation == 0));
        let session = script.open_session(evicted);
        script.execute_in_session(session, "READONLY");
        assert_eq!(script.execute_in_session(session, "GET {s}:key"), "MOVED");
        script.simulation.world.network.frame_filter = None;
    });
}

#[test]
fn backups_that_the_map_of_an_outdated_manager_lacks_are_witnesses() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 5);
    let [primary, retired, drained] = script.get_members();
    let images = copy_manager_disks(&mut script);
    for backup in [retired, drained] {
        let server = script.simulation.world.machines[backup].client_address.clone();
        script.execute_admin_request(&AdminRequest::Drain { server });
    }
    script.run_for(20_000);
    assert!(script.get_primary() == primary && !script.get_members().contains(&drained));
    script.inject_fault(&[retired], CRASH, 600_000);
    swap_manager_disks(&mut script, images);
    for machine in &MANAGERS[1..] {
        script.simulation.world.machines[*machine].device = Device::default();
    }
    restart_all_servers(&mut script);
    script.run_for(5_000);
    let options = declare_gone(&script, &[retired]);
    request_rebuild(&mut script, primary, options).unwrap();
    script.run_for(10_000);
    let reply = script.execute_admin_request(&AdminRequest::Status);
    let AdminReply::Status(status) = reply else { panic!("unexpected reply {reply:?}") };
    assert!(status.healthy, "three intact logs do not recover the partition");
}

/// Commits a write after the eviction of both backups, and stops the primary. Returns an evicted backup,
/// the primary and its new backup.
pub fn write_after_evictions(script: &mut Script) -> [Endpoint; 3] {
    let [primary, first, second] = script.get_members();
    script.inject_fault(&[first, second], CRASH, 8_000);
    script.run_for(5_000);
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    let backup = script.list_members()[1];
    assert!(script.list_members() == [primary, backup] && ![first, second].contains(&backup));
    script.inject_fault(&[primary], CRASH, 600_000);
    [first, primary, backup]
}

fn remove_server(script: &mut Script, machine: Endpoint) {
    script.inject_fault(&[machine], CRASH, 600_000);
    script.run_for(5_000);
    let server = script.simulation.world.machines[machine].client_address.clone();
    let reply = script.execute_admin_request(&AdminRequest::Remove { server });
    assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
    script.run_for(1_000);
}

#[test]
fn evicted_backups_are_no_witnesses_after_a_rebuild_without_any_member() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let [evicted, primary, backup] = write_after_evictions(&mut script);
    remove_server(&mut script, backup);
    erase_managers(&mut script);
    let options = declare_gone(&script, &[primary]);
    request_rebuild(&mut script, evicted, options).unwrap();
    let problem = expect_refusal(&mut script);
    assert!(problem.contains("--accept-data-loss"), "{problem}");
}

#[test]
fn restarted_servers_know_that_an_empty_server_has_replaced_a_member() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let [evicted, primary, backup] = write_after_evictions(&mut script);
    script.inject_fault(&[backup], POWER_LOSS, 50);
    script.simulation.world.machines[backup].device = Device::default();
    script.run_for(5_000);
    erase_managers(&mut script);
    let servers: Vec<_> =
        script.simulation.cluster.get_servers().filter(|&server| server != primary).collect();
    script.inject_fault(&servers, CRASH, 50);
    script.run_for(300);
    let options = declare_gone(&script, &[primary]);
    request_rebuild(&mut script, evicted, options).unwrap();
    assert!(expect_refusal(&mut script).contains("--accept-data-loss"));
}

#[test]
fn restarted_servers_know_that_a_member_was_removed() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let [_, first, second] = script.get_members();
    let [evicted, primary, backup] = write_after_evictions(&mut script);
    remove_server(&mut script, backup);
    erase_managers(&mut script);
    script.inject_fault(&[first, second], CRASH, 50);
    script.run_for(300);
    let options = declare_gone(&script, &[primary]);
    request_rebuild(&mut script, evicted, options).unwrap();
    assert!(expect_refusal(&mut script).contains("--accept-data-loss"));
}

#[test]
fn rebuild_from_restarted_servers_ignores_removed_members_after_the_repair() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let members @ [primary, first, second] = script.get_members();
    let spare = script.simulation.cluster.get_servers().find(|server| !members.contains(server)).unwrap();
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    script.inject_fault(&[spare], CRASH, 14_000);
    script.inject_fault(&[first, second], CRASH, 600_000);
    [first, second].into_iter().for_each(|backup| remove_server(&mut script, backup));
    script.run_for(10_000);
    erase_managers(&mut script);
    script.inject_fault(&[primary, spare], POWER_LOSS, 50);
    script.run_for(300);
    request_rebuild(&mut script, primary, RebuildOptions::default()).unwrap();
    assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
}

#[test]
fn rebuild_waits_for_a_member_whose_removal_only_a_gone_server_saw() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let [primary, first, second] = script.get_members();
    script.inject_fault(&[first, second], CRASH, 16_000);
    script.run_for(5_000);
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    let backup = script.list_members()[1];
    remove_server(&mut script, backup);
    script.inject_fault(&[primary], CRASH, 600_000);
    erase_managers(&mut script);
    script.run_for(6_000);
    let options = declare_gone(&script, &[primary]);
    assert_refused(&mut script, first, options, "have not answered");
    let options = declare_gone(&script, &[primary, backup]);
    assert_refused(&mut script, first, options, "may have been the only members");
}
