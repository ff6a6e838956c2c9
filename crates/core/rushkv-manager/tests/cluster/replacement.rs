//! Managers whose disks are replaced or damaged, and the status on which an operator's script relies.

use std::collections::BTreeMap;

use rushkv_manager::admin::{AdminReply, AdminRequest, RebuildOptions};
use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Epoch, PartitionId};

use crate::disk::{MemoryDisk, UNREADABLE_CONTENTS};
use crate::group::{advance_epoch, assert_error, wait_for_voters};
use crate::harness::{Cluster, ManagerNode};

/// Returns the state that `admin status` shows for the manager `index`.
fn fetch_manager_state(cluster: &mut Cluster, index: usize) -> String {
    let mut managers = cluster.fetch_status().managers.into_iter();
    managers.find(|manager| manager.address == format!("manager-{index}")).unwrap().state
}

/// The managers' part of the loop in `docs/operations/procedures.md`, without its pause.
fn wait_for_followers(cluster: &mut Cluster) {
    let is_ready = |_: &_| match cluster.run_admin(&AdminRequest::Status) {
        AdminReply::Status(status) => {
            status.managers.iter().all(|manager| ["leader", "follower"].contains(&manager.state.as_str()))
        }
        _ => false,
    };
    (0..100).find(is_ready).expect("the managers did not become followers");
}

/// Returns a log segment that differs between `old_files` and `new_files`, and the offset of its last differing byte.
fn find_last_change(
    old_files: &BTreeMap<String, Vec<u8>>,
    new_files: &BTreeMap<String, Vec<u8>>,
) -> (String, usize) {
    let find_change = |(name, bytes): (&String, &Vec<u8>)| {
        let offset = bytes.iter().zip(old_files.get(name)?).rposition(|(new, old)| new != old)?;
        name.starts_with("log-").then(|| (name.clone(), offset))
    };
    new_files.iter().find_map(find_change).unwrap()
}

/// Commits three epochs, and then stops the managers `indexes` and damages their records of the first one.
fn damage_logs(cluster: &mut Cluster, indexes: &[usize]) -> Epoch {
    let copy_disks = |cluster: &Cluster| -> Vec<_> {
        indexes.iter().map(|&index| cluster.managers[index].disk.0.borrow().clone()).collect()
    };
    let old_disks = copy_disks(cluster);
    advance_epoch(cluster);
    let new_disks = copy_disks(cluster);
    advance_epoch(cluster);
    let epoch = advance_epoch(cluster);
    for ((&index, old_files), new_files) in indexes.iter().zip(old_disks).zip(new_disks) {
        let (name, offset) = find_last_change(&old_files, &new_files);
        cluster.managers[index].manager = None;
        cluster.managers[index].disk.0.borrow_mut().get_mut(&name).unwrap()[offset] ^= 1;
    }
    epoch
}

#[test]
fn leader_may_lose_its_disk_as_soon_as_a_replacement_votes() {
    for seed in 0..10 {
        let mut cluster = Cluster::create(seed, 3, 3, 4);
        let leader = cluster.find_leader().unwrap();
        let epoch = advance_epoch(&mut cluster);
        let (replaced, other) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.start_manager_with_disk(replaced, MemoryDisk::default());
        wait_for_voters(&mut cluster, 3);
        // The restarts discard every commit index that is not durable.
        cluster.start_manager_with_disk(leader, MemoryDisk::default());
        [replaced, other].into_iter().for_each(|index| cluster.start_manager(index));
        wait_for_voters(&mut cluster, 3);
        assert_eq!(advance_epoch(&mut cluster), epoch + 1);
    }
}

#[test]
fn five_managers_survive_the_loss_of_the_leader_at_any_moment_of_a_replacement() {
    for delay_ms in (0..160).step_by(2) {
        let mut cluster = Cluster::create(delay_ms, 5, 3, 4);
        let leader = cluster.find_leader().unwrap();
        let epoch = advance_epoch(&mut cluster);
        cluster.start_manager_with_disk((leader + 1) % 5, MemoryDisk::default());
        cluster.run_for(delay_ms);
        cluster.start_manager_with_disk(leader, MemoryDisk::default());
        wait_for_voters(&mut cluster, 5);
        assert_eq!(advance_epoch(&mut cluster), epoch + 1);
    }
}

#[test]
fn stopped_manager_is_never_shown_as_a_follower() {
    let mut cluster = Cluster::create(1, 3, 3, 4);
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    assert_eq!(fetch_manager_state(&mut cluster, follower), "follower");
    cluster.managers[follower].manager = None;
    assert_eq!(fetch_manager_state(&mut cluster, follower), "down");
}

#[test]
fn scripted_replacement_of_every_manager_keeps_the_state() {
    for seed in 0..12 {
        let manager_count = [3, 5][seed as usize % 2];
        let mut cluster = Cluster::create(seed, manager_count, 3, 4);
        let epoch = advance_epoch(&mut cluster);
        for index in 0..manager_count {
            cluster.start_manager_with_disk(index, MemoryDisk::default());
            // The script asks for the status while the process is still starting.
            cluster.managers[index].is_frozen = true;
            if cluster.find_leader().is_some() {
                assert_eq!(fetch_manager_state(&mut cluster, index), "down");
            }
            cluster.managers[index].is_frozen = false;
            wait_for_followers(&mut cluster);
            assert_eq!(cluster.count_voters(), manager_count);
        }
        assert_eq!(advance_epoch(&mut cluster), epoch + 1);
    }
}

#[test]
fn removal_that_leaves_two_voters_is_refused_until_the_replacement_votes() {
    let mut cluster = Cluster::create(2, 3, 3, 4);
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    let removal = AdminRequest::Remove { server: format!("manager-{follower}") };
    cluster.managers[follower].manager = None;
    cluster.run_for(1_000);
    assert_error(cluster.run_admin(&removal), "would leave 2 voters");
    cluster.managers.push(ManagerNode::default());
    cluster.start_manager(3);
    cluster.managers[3].is_disk_stalled = true;
    cluster.run_for(1_000);
    assert_eq!(fetch_manager_state(&mut cluster, 3), "learner");
    assert_error(cluster.run_admin(&removal), "would leave 2 voters");
    cluster.managers[3].is_disk_stalled = false;
    wait_for_voters(&mut cluster, 3);
    assert!(matches!(cluster.run_admin(&removal), AdminReply::Done { .. }));
}

#[test]
fn damaged_logs_are_no_witnesses_for_each_other() {
    let mut cluster = Cluster::create(3, 5, 3, 4);
    let leader = cluster.find_leader().unwrap();
    let [first, second, lagging @ ..] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    lagging.iter().for_each(|&index| cluster.managers[index].is_isolated = true);
    let epoch = damage_logs(&mut cluster, &[first, second]);
    cluster.servers.iter_mut().for_each(|server| server.is_stopped = true);
    cluster.managers[leader].manager = None;
    lagging.iter().for_each(|&index| cluster.managers[index].is_isolated = false);
    [first, second].into_iter().for_each(|index| cluster.start_manager(index));
    cluster.run_for(5_000);
    assert_eq!(cluster.find_leader(), None);
    cluster.start_manager(leader);
    wait_for_voters(&mut cluster, 5);
    assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
}

#[test]
fn damaged_majority_elects_nobody() {
    let mut cluster = Cluster::create(4, 3, 3, 4);
    let leader = cluster.find_leader().unwrap();
    let (damaged, lagging) = ([leader, (leader + 1) % 3], (leader + 2) % 3);
    cluster.managers[lagging].is_isolated = true;
    damage_logs(&mut cluster, &damaged);
    cluster.servers.iter_mut().for_each(|server| server.is_stopped = true);
    cluster.managers[lagging].is_isolated = false;
    damaged.into_iter().for_each(|index| cluster.start_manager(index));
    cluster.run_for(5_000);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn damaged_last_batches_of_a_majority_lose_no_committed_change() {
    for manager_count in [3, 5] {
        let mut cluster = Cluster::create(4, manager_count, 3, 4);
        let leader = cluster.find_leader().unwrap();
        let indexes: Vec<_> = (0..manager_count).map(|offset| (leader + offset) % manager_count).collect();
        let (damaged, lagging) = indexes.split_at(manager_count / 2 + 1);
        lagging.iter().for_each(|&index| cluster.managers[index].is_isolated = true);
        let old_disks: Vec<_> = damaged.iter().map(|&index| cluster.managers[index].disk.clone()).collect();
        let epoch = advance_epoch(&mut cluster);
        cluster.servers.iter_mut().for_each(|server| server.is_stopped = true);
        for (&index, old_disk) in damaged.iter().zip(old_disks) {
            let mut files = cluster.managers[index].disk.0.borrow_mut();
            let (name, offset) = find_last_change(&old_disk.0.borrow(), &files);
            files.get_mut(&name).unwrap()[offset] ^= 1;
        }
        lagging.iter().for_each(|&index| cluster.managers[index].is_isolated = false);
        indexes.iter().for_each(|&index| cluster.start_manager(index));
        cluster.wait_until(5_000, "all managers vote", |cluster| cluster.count_voters() == manager_count);
        cluster.servers.iter_mut().for_each(|server| server.is_stopped = false);
        wait_for_voters(&mut cluster, manager_count);
        assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
    }
}

#[test]
fn manager_with_an_unreadable_file_rejoins() {
    for prefix in ["manager-state", "log-", ""] {
        let mut cluster = Cluster::create(5, 3, 3, 4);
        let epoch = advance_epoch(&mut cluster);
        let mut damaged_names = Vec::new();
        for (name, bytes) in cluster.managers[0].disk.0.get_mut() {
            if name.starts_with(prefix) {
                *bytes = UNREADABLE_CONTENTS.to_vec();
                damaged_names.push(format!("{name}.damaged"));
            }
        }
        assert!(!damaged_names.is_empty());
        for _ in 0..2 {
            cluster.start_manager(0);
            wait_for_followers(&mut cluster);
        }
        let files = cluster.managers[0].disk.0.get_mut();
        assert!(damaged_names.iter().all(|name| files.contains_key(name)));
        assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
    }
}

#[test]
fn read_errors_of_a_majority_lose_no_state() {
    for (manager_count, affected_count) in [(1, 1), (3, 2), (3, 3), (5, 3)] {
        for (prefix, contents) in [
            ("manager-state", UNREADABLE_CONTENTS),
            ("log-", UNREADABLE_CONTENTS),
            ("manager-state", b"garbled"),
        ] {
            let mut cluster = Cluster::create(5, manager_count, 3, 4);
            let epoch = advance_epoch(&mut cluster);
            let disks: Vec<_> = cluster.managers.iter().map(|manager| manager.disk.clone()).collect();
            for index in 0..affected_count {
                let files = cluster.managers[index].disk.0.get_mut().iter_mut();
                files
                    .filter(|(name, _)| name.starts_with(prefix))
                    .for_each(|(_, bytes)| *bytes = contents.to_vec());
            }
            let unreadable_disks: Vec<_> =
                cluster.managers.iter().map(|manager| manager.disk.clone()).collect();
            // A second start must change nothing either.
            for _ in 0..2 {
                (0..affected_count).for_each(|index| cluster.start_manager(index));
                cluster.run_for(6_000);
            }
            assert_eq!(cluster.find_leader(), None);
            for index in 0..affected_count {
                assert!(
                    cluster.managers[index].disk.0 == unreadable_disks[index].0,
                    "manager {index} changed its files"
                );
                cluster.managers[index].disk = disks[index].clone();
            }
            cluster.wait_until(5_000, "a leader is elected", |cluster| cluster.find_leader().is_some());
            wait_for_voters(&mut cluster, manager_count);
            assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
        }
    }
}

#[test]
fn repaired_log_is_a_witness_again_after_a_restart() {
    let mut cluster = Cluster::create(5, 3, 3, 4);
    for index in 0..3 {
        let epoch = damage_logs(&mut cluster, &[index]);
        cluster.start_manager(index);
        wait_for_voters(&mut cluster, 3);
        cluster.run_for(100);
        (0..3).for_each(|index| cluster.start_manager(index));
        wait_for_voters(&mut cluster, 3);
        assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
    }
}

#[test]
fn idle_follower_with_a_stalled_disk_is_shown_at_once() {
    let mut cluster = Cluster::create(6, 3, 3, 4);
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    cluster.managers[follower].is_disk_stalled = true;
    let status = cluster.fetch_status();
    assert_eq!(status.managers[follower].state, "stalled");
    assert!(status.warnings.iter().any(|warning| warning.contains("does not store new entries")));
    cluster.managers[follower].is_disk_stalled = false;
    wait_for_followers(&mut cluster);
}

#[test]
fn silent_server_is_never_shown_as_up() {
    let mut cluster = Cluster::create(7, 3, 3, 4);
    cluster.servers[2].is_stopped = true;
    assert_eq!(cluster.fetch_status().servers[2].state, "down");
}

#[test]
fn removal_succeeds_only_with_a_majority_of_the_former_voters_and_can_be_repeated() {
    let mut cluster = Cluster::create(8, 4, 3, 4);
    let leader = cluster.find_leader().unwrap();
    let (removed, stalled) = ((leader + 1) % 4, (leader + 2) % 4);
    let removal = AdminRequest::Remove { server: format!("manager-{removed}") };
    cluster.managers[removed].manager = None;
    cluster.run_for(1_000);
    for expected_text in ["was not removed", "is not complete"] {
        cluster.managers[stalled].is_disk_stalled = true;
        assert_error(cluster.run_admin(&removal), expected_text);
        cluster.managers[stalled].is_disk_stalled = false;
        cluster.run_for(100);
        assert!(matches!(cluster.run_admin(&removal), AdminReply::Done { .. }));
    }
    assert_error(
        cluster.run_admin(&AdminRequest::Remove { server: "manager-9".to_owned() }),
        "no server or manager",
    );
}

/// Stops the successor of the leader among four managers, and requests its removal once. Returns when the leader has tested
/// the disks, with the indexes of the leader and of the others.
fn start_manager_removal() -> (Cluster, [usize; 4]) {
    let mut cluster = Cluster::create(8, 4, 3, 4);
    let leader = cluster.find_leader().unwrap();
    let indexes = [0, 1, 2, 3].map(|offset| (leader + offset) % 4);
    cluster.managers[indexes[1]].manager = None;
    cluster.run_for(1_000);
    let request = AdminRequest::Remove { server: format!("manager-{}", indexes[1]) };
    let message = ToManager {
        cluster: cluster.servers[0].cluster,
        sender: cluster.servers[0].member,
        reply_address: "server-0".to_owned(),
        map_revision: cluster.servers[0].map.revision,
        request: ManagerRequest::Admin { request_id: 1, body: serde_json::to_string(&request).unwrap() },
    };
    cluster.send_frame(format!("manager-{leader}"), encode_frame(FrameKind::ToManager, &message));
    cluster.run_for(10);
    (cluster, indexes)
}

#[test]
fn manager_that_starts_during_its_removal_vouches_for_no_old_disk() {
    let (mut cluster, [leader, ..]) = start_manager_removal();
    let (start_time, disk) = (cluster.now, cluster.managers[leader].disk.clone());
    cluster.wait_until(5_000, "the removal starts", |cluster| cluster.managers[leader].disk.0 != disk.0);
    let start_ms = (cluster.now - start_time).as_millis() as u64;
    let mut committed_count = 0;
    for delay_ms in start_ms.saturating_sub(5)..start_ms + 30 {
        let (mut cluster, [leader, removed, lagging, restored]) = start_manager_removal();
        let old_disk = cluster.managers[restored].disk.clone();
        cluster.run_for(delay_ms);
        cluster.managers[lagging].is_isolated = true;
        cluster.run_for(100);
        let members: Vec<_> = cluster.get_configuration(PartitionId(0)).iter_members().collect();
        let base_epoch =
            cluster.send_proposal(cluster.find_server(members[0].store), PartitionId(0), &members);
        cluster.run_for(100);
        if cluster.servers.iter().all(|server| server.map.partitions[0].epoch == base_epoch) {
            continue;
        }
        committed_count += 1;
        cluster.managers[leader].manager = None;
        cluster.managers[lagging].is_isolated = false;
        cluster.start_manager(removed);
        cluster.start_manager_with_disk(restored, old_disk);
        cluster.run_for(3_000);
        assert_eq!(cluster.find_leader(), None, "delay_ms is {delay_ms}");
        cluster.start_manager(leader);
        cluster.wait_until(5_000, "a leader is elected", |cluster| cluster.find_leader().is_some());
        assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, base_epoch + 1);
    }
    assert!(committed_count > 0, "no removal took effect");
}

#[test]
fn restarted_server_that_does_not_list_the_leader_registers() {
    let mut cluster = Cluster::create(9, 3, 3, 4);
    cluster.restart_server(0);
    cluster.servers[0].unlisted_manager = cluster.find_leader();
    cluster.wait_until(1_000, "the server registers", |cluster| cluster.servers[0].member.incarnation > 1);
}

#[test]
fn new_leader_refuses_a_drain_that_leaves_two_working_servers() {
    let mut cluster = Cluster::create(10, 3, 4, 4);
    cluster.servers[3].is_stopped = true;
    let leader = cluster.find_leader().unwrap();
    cluster.managers[leader].manager = None;
    assert_error(cluster.run_admin(&AdminRequest::Drain { server: "client-2".to_owned() }), "would leave 2");
}

#[test]
fn cancellation_by_address_restores_the_latest_removed_store() {
    for seed in 0..6 {
        let mut cluster = Cluster::create(seed, 1, 4, 4);
        for _ in 0..2 {
            cluster.wipe_server(3);
            cluster.run_for(1_500);
            cluster.servers[3].is_stopped = true;
            cluster.run_for(1_500);
            cluster.run_admin(&AdminRequest::Remove { server: "client-3".to_owned() });
        }
        let reply = cluster.run_admin(&AdminRequest::Activate { server: "client-3".to_owned() });
        let store = cluster.servers[3].member.store.to_string();
        assert!(matches!(&reply, AdminReply::Done { message } if message.contains(&store)), "{reply:?}");
    }
}

#[test]
fn cancellation_after_a_rebuild_restores_the_removed_store_and_not_a_replaced_one() {
    for seed in 0..6 {
        let mut cluster = Cluster::create(seed, 1, 4, 4);
        cluster.wipe_server(3);
        cluster.run_for(1_500);
        cluster.servers[3].is_stopped = true;
        cluster.run_for(1_500);
        cluster.run_admin(&AdminRequest::Remove { server: "client-3".to_owned() });
        cluster.run_for(500);
        cluster.start_manager_with_disk(0, MemoryDisk::default());
        cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default()));
        let reply = cluster.run_admin(&AdminRequest::Activate { server: "client-3".to_owned() });
        let store = cluster.servers[3].member.store.to_string();
        assert!(matches!(&reply, AdminReply::Done { message } if message.contains(&store)), "{reply:?}");
    }
}

#[test]
fn copy_that_advertises_the_address_of_its_running_original_does_not_register() {
    let mut cluster = Cluster::create(11, 3, 3, 4);
    let member = cluster.servers[0].member;
    for _ in 0..30 {
        cluster.send_registration_of_copy(0);
        cluster.run_for(100);
    }
    assert!(cluster.servers[1].map.is_current(member));
}

#[test]
fn rebuild_names_a_manager_whose_disk_is_stalled() {
    for is_leader_restarted in [false, true] {
        let mut cluster = Cluster::create(12, 3, 3, 4);
        let leader = cluster.find_leader().unwrap();
        cluster.managers[(leader + 1) % 3].manager = None;
        if is_leader_restarted {
            cluster.managers[(leader + 2) % 3].manager = None;
            cluster.start_manager(leader);
        }
        cluster.managers[leader].is_disk_stalled = true;
        cluster.run_for(2_000);
        let body = AdminRequest::RecoverManagers(RebuildOptions::default());
        let reply = cluster.run_admin(&body);
        assert_error(reply, &format!("the disk of manager manager-{leader} is stalled"));
    }
}

#[test]
fn rebuild_refuses_a_store_that_runs_twice() {
    let mut cluster = Cluster::create(13, 3, 4, 4);
    (0..3).for_each(|index| cluster.start_manager_with_disk(index, MemoryDisk::default()));
    cluster.servers[3].member.store = cluster.servers[2].member.store;
    cluster.restart_server(3);
    assert_error(
        cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default())),
        "runs at both",
    );
}
