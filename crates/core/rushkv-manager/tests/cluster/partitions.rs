//! Proposals, recovery, repair and the operator's commands.

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_types::{EntryId, Epoch, Member, PartitionId, Version};

use crate::harness::Cluster;

/// Creates a cluster of one partition, and returns its primary, its backups and one spare server.
fn create_cluster(seed: u64) -> (Cluster, [usize; 4]) {
    let cluster = Cluster::create(seed, 3, 4, 1);
    let mut servers = cluster.list_members(PartitionId(0));
    servers.push((0..4).find(|server| !servers.contains(server)).unwrap());
    (cluster, servers.try_into().unwrap())
}

fn list_members(cluster: &Cluster, servers: &[usize]) -> Vec<Member> {
    servers.iter().map(|server| cluster.servers[*server].member).collect()
}

fn propose_servers(cluster: &mut Cluster, proposer: usize, servers: &[usize]) -> bool {
    let members = list_members(cluster, servers);
    cluster.run_proposal(proposer, PartitionId(0), &members)
}

fn restart_at_version(cluster: &mut Cluster, server: usize, version: u64, is_damaged: bool) {
    cluster.restart_server(server);
    cluster.servers[server].position =
        Some((EntryId { epoch: Epoch(1), version: Version(version) }, is_damaged));
}

fn wait_for_primary(cluster: &mut Cluster, server: usize) {
    cluster.wait_until(3_000, "the primary is appointed", |cluster| {
        cluster.get_configuration(PartitionId(0)).primary == cluster.servers[server].member
    });
}

fn assert_no_recovery(cluster: &mut Cluster) {
    let primary = cluster.get_configuration(PartitionId(0)).primary;
    cluster.run_for(4_000);
    assert_eq!(cluster.get_configuration(PartitionId(0)).primary, primary);
}

#[test]
fn competing_proposals_have_one_winner() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(1);
    let (eviction, failover) =
        (list_members(&cluster, &[primary, second]), list_members(&cluster, &[first, second]));
    cluster.send_proposal(primary, PartitionId(0), &eviction);
    cluster.send_proposal(first, PartitionId(0), &failover);
    cluster.run_for(20);
    assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, Epoch(2));
    assert_eq!(cluster.list_members(PartitionId(0)), [primary, second]);
    assert_eq!(cluster.servers[first].map.partitions[0], cluster.get_configuration(PartitionId(0)));
}

#[test]
fn ineligible_proposals_are_rejected_by_a_new_epoch() {
    let (mut cluster, [primary, first, second, spare]) = create_cluster(2);
    assert!(!propose_servers(&mut cluster, primary, &[primary, first, spare]), "not a target");
    assert!(!propose_servers(&mut cluster, primary, &[spare, first]), "not a member");
    assert!(!propose_servers(&mut cluster, primary, &[primary, primary]), "duplicate store");
    assert!(!propose_servers(&mut cluster, primary, &[primary]), "one member");
    assert!(!propose_servers(&mut cluster, first, &[primary, first]), "eviction by a backup");
    assert!(propose_servers(&mut cluster, primary, &[primary, first]));

    let delayed_admission = list_members(&cluster, &[primary, first, second]);
    let delayed_handover = list_members(&cluster, &[first, primary]);
    cluster.restart_server(first);
    cluster.restart_server(second);
    cluster.run_for(500);
    assert!(!cluster.run_proposal(primary, PartitionId(0), &delayed_admission), "old incarnation");
    assert!(!cluster.run_proposal(primary, PartitionId(0), &delayed_handover), "unverified primary");
    assert!(propose_servers(&mut cluster, primary, &[primary, first, second]));
    assert_eq!(cluster.fetch_status().counters.copies, 0, "returning stores had the data");
}

#[test]
fn recovery_needs_two_witnesses_and_takes_the_latest_log() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(3);
    let old_members = list_members(&cluster, &[primary, second]);
    cluster.servers[first].is_stopped = true;
    cluster.servers[second].is_stopped = true;
    restart_at_version(&mut cluster, primary, 5, false);
    assert_no_recovery(&mut cluster);
    restart_at_version(&mut cluster, first, 9, false);
    wait_for_primary(&mut cluster, first);
    let backups = cluster.get_configuration(PartitionId(0)).backups;
    assert!(old_members.iter().all(|member| backups.contains(member)));
}

#[test]
fn verified_member_has_two_seconds_to_admit_two_restarted_ones() {
    let (mut cluster, [primary, first, ..]) = create_cluster(4);
    restart_at_version(&mut cluster, primary, 5, false);
    assert_no_recovery(&mut cluster);
    let epoch = cluster.get_configuration(PartitionId(0)).primary_epoch;
    restart_at_version(&mut cluster, first, 6, false);
    cluster.run_for(1_900);
    assert_eq!(cluster.get_configuration(PartitionId(0)).primary_epoch, epoch);
    wait_for_primary(&mut cluster, first);
}

#[test]
fn member_that_receives_nothing_does_not_block_recovery() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(12);
    cluster.servers[second].is_receive_blocked = true;
    restart_at_version(&mut cluster, primary, 5, false);
    restart_at_version(&mut cluster, first, 6, false);
    cluster.run_for(1_000);
    wait_for_primary(&mut cluster, first);
}

#[test]
fn damaged_log_is_no_second_log() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(5);
    cluster.servers[second].is_stopped = true;
    restart_at_version(&mut cluster, primary, 3, true);
    restart_at_version(&mut cluster, first, 5, false);
    assert_no_recovery(&mut cluster);
    let problem = cluster.fetch_status().partitions.remove(0).problem.unwrap();
    assert!(problem.contains(&format!("the log of client-{primary} is damaged")), "{problem}");
    restart_at_version(&mut cluster, second, 4, false);
    wait_for_primary(&mut cluster, first);
}

#[test]
fn one_witness_needs_the_operator_when_the_others_came_back_empty() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(6);
    cluster.wipe_server(primary);
    cluster.wipe_server(first);
    restart_at_version(&mut cluster, second, 5, false);
    assert_no_recovery(&mut cluster);
    force_recovery(&mut cluster);
    wait_for_primary(&mut cluster, second);
    cluster.wait_until(1_000, "both replicas are replaced", |cluster| {
        let targets = cluster.get_configuration(PartitionId(0)).targets;
        targets.iter().all(|store| cluster.servers.iter().any(|server| server.member.store == *store))
    });
}

#[test]
fn two_logs_below_the_recorded_commit_need_the_operator() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(13);
    let revision = cluster.fetch_status().revision;
    for (server, version) in [(primary, 20), (first, 99)] {
        cluster.servers[server].reported_partitions = vec![PartitionId(0)];
        cluster.servers[server].committed = Some(EntryId { epoch: Epoch(1), version: Version(version) });
    }
    cluster.run_for(1_500);
    assert_eq!(cluster.fetch_status().revision, revision);
    cluster.servers[second].is_stopped = true;
    restart_at_version(&mut cluster, primary, 18, false);
    restart_at_version(&mut cluster, first, 19, false);
    assert_no_recovery(&mut cluster);
    // The backup's report of version 99 does not count.
    restart_at_version(&mut cluster, second, 20, false);
    wait_for_primary(&mut cluster, second);
}

#[test]
fn log_below_a_committed_entry_needs_the_operator() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(7);
    assert!(propose_servers(&mut cluster, primary, &[primary, first]), "records version 10 as committed");
    assert!(matches!(force_recovery(&mut cluster), AdminReply::Error { .. }));
    cluster.wipe_server(primary);
    restart_at_version(&mut cluster, first, 4, false);
    restart_at_version(&mut cluster, second, 7, false);
    assert_no_recovery(&mut cluster);
    assert!(cluster.fetch_status().partitions[0].problem.as_ref().unwrap().contains("--accept-data-loss"));

    let AdminReply::Recovery { is_applied: false, partitions, .. } = preview_recovery(&mut cluster) else {
        panic!("expected a preview");
    };
    assert_eq!(
        (partitions[0].last_version, partitions[0].known_committed_version),
        (Version(7), Version(10))
    );
    assert_no_recovery(&mut cluster);
    assert!(matches!(force_recovery(&mut cluster), AdminReply::Recovery { is_applied: true, .. }));
    let configuration = cluster.get_configuration(PartitionId(0));
    assert_eq!(configuration.primary, cluster.servers[second].member);
    assert_eq!(configuration.recovery_epoch, configuration.primary_epoch);
}

#[test]
fn data_loss_is_refused_while_a_running_server_may_have_a_later_log() {
    for (is_unregistered, withholds_positions, is_unfit) in
        [(true, false, false), (false, true, false), (false, false, true)]
    {
        let (mut cluster, [primary, first, second, _]) = create_cluster(7);
        assert!(propose_servers(&mut cluster, primary, &[primary, first]));
        cluster.wipe_server(primary);
        cluster.wipe_server(first);
        restart_at_version(&mut cluster, second, 7, false);
        let server = &mut cluster.servers[second];
        (server.is_receive_blocked, server.withholds_positions, server.is_unfit) =
            (is_unregistered, withholds_positions, is_unfit);
        cluster.run_for(5_000);
        let reply = force_recovery(&mut cluster);
        let expected =
            format!("server client-{second} has {}", if is_unfit { "a later log" } else { "not reported" });
        assert!(
            matches!(&reply, AdminReply::Error { message } if message.starts_with(&expected)),
            "{reply:?}"
        );

        let server = &mut cluster.servers[second];
        (server.is_receive_blocked, server.withholds_positions, server.is_unfit) = (false, false, false);
        cluster.run_for(1_000);
        assert!(matches!(force_recovery(&mut cluster), AdminReply::Recovery { is_applied: true, .. }));
        assert_eq!(cluster.get_configuration(PartitionId(0)).primary, cluster.servers[second].member);
    }
}

/// Stops the server with the only log of partition 0, and asserts that a forced recovery is refused for a minute.
fn stop_only_copy(is_member: bool, has_new_leader: bool) -> (Cluster, usize) {
    let (mut cluster, [primary, first, second, spare]) = create_cluster(7);
    cluster.wipe_server(primary);
    cluster.wipe_server(first);
    if !is_member {
        cluster.wipe_server(second);
    }
    let server = if is_member { second } else { spare };
    restart_at_version(&mut cluster, server, 7, false);
    assert_no_recovery(&mut cluster);
    cluster.servers[server].is_stopped = true;
    if has_new_leader {
        let leader = cluster.find_leader().unwrap();
        cluster.managers[leader].manager = None;
        cluster.wait_until(5_000, "a leader is elected", |cluster| cluster.find_leader().is_some());
    }
    for duration_ms in [1_200, 4_000, 15_000, 40_000] {
        cluster.run_for(duration_ms);
        let (reply, expected) = (force_recovery(&mut cluster), format!("server client-{server} may have"));
        assert!(
            matches!(&reply, AdminReply::Error { message } if message.starts_with(&expected)),
            "is_member {is_member}, has_new_leader {has_new_leader}: {reply:?}"
        );
    }
    (cluster, server)
}

fn preview_recovery(cluster: &mut Cluster) -> AdminReply {
    cluster.run_admin(&AdminRequest::Recover { partitions: vec![PartitionId(0)], accept_data_loss: false })
}

fn fetch_plan_id(cluster: &mut Cluster) -> Option<String> {
    if let AdminReply::Recovery { plan, .. } = preview_recovery(cluster) { plan } else { None }
}

fn confirm_recovery(cluster: &mut Cluster, plan: String) -> AdminReply {
    cluster.run_admin(&AdminRequest::ConfirmRecovery { partitions: vec![PartitionId(0)], plan })
}

/// Confirms the current preview. If that has no plan id, the reply is the refusal.
fn force_recovery(cluster: &mut Cluster) -> AdminReply {
    let plan_id = fetch_plan_id(cluster).unwrap_or_default();
    confirm_recovery(cluster, plan_id)
}

#[track_caller]
fn assert_refusal(reply: &AdminReply, expected: &str) {
    assert!(matches!(reply, AdminReply::Error { message } if message.contains(expected)), "{reply:?}");
}

#[test]
fn data_loss_is_refused_while_the_only_copy_is_paused() {
    for (is_member, has_new_leader) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut cluster, server) = stop_only_copy(is_member, has_new_leader);
        cluster.servers[server].is_stopped = false;
        cluster.run_for(2_000);
        assert!(matches!(force_recovery(&mut cluster), AdminReply::Recovery { is_applied: true, .. }));
        assert_eq!(cluster.get_configuration(PartitionId(0)).primary, cluster.servers[server].member);
    }
}

#[test]
fn data_loss_is_accepted_after_the_removal_of_the_only_copy() {
    let (mut cluster, server) = stop_only_copy(true, false);
    let (preview, server) = (preview_recovery(&mut cluster), format!("client-{server}"));
    assert!(
        matches!(&preview, AdminReply::Recovery { plan: None, silent_servers, .. } if *silent_servers == [server.clone()]),
        "{preview:?}"
    );
    cluster.run_admin(&AdminRequest::Remove { server });
    let reply = force_recovery(&mut cluster);
    assert!(matches!(reply, AdminReply::Recovery { is_applied: true, .. }), "{reply:?}");
}

#[test]
fn forced_recovery_is_refused_once_the_log_of_its_preview_is_silent_or_gone() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(7);
    cluster.wipe_server(primary);
    cluster.wipe_server(first);
    restart_at_version(&mut cluster, second, 7, false);
    assert_no_recovery(&mut cluster);
    let plan_id = fetch_plan_id(&mut cluster).expect("the preview has a plan id");
    cluster.servers[second].is_stopped = true;
    cluster.run_for(31_000);
    assert_refusal(&confirm_recovery(&mut cluster, plan_id.clone()), "may have a later log");
    cluster.wipe_server(second);
    cluster.run_for(3_000);
    assert_refusal(&confirm_recovery(&mut cluster, plan_id), "differs from plan");
    let unconfirmed = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: true };
    assert_refusal(&cluster.run_admin(&unconfirmed), "needs --plan");
    assert_eq!(cluster.get_configuration(PartitionId(0)).recovery_epoch, Epoch::NONE);
}

#[test]
fn forced_recovery_is_refused_while_a_verified_member_is_paused() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(7);
    cluster.wipe_server(first);
    cluster.wipe_server(second);
    cluster.servers[primary].is_stopped = true;
    for duration_ms in [2_500, 1_500, 60_000] {
        cluster.run_for(duration_ms);
        assert_refusal(&force_recovery(&mut cluster), &format!("client-{primary} may have a later log"));
    }
}

#[test]
fn data_loss_is_refused_while_an_unfit_member_runs() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(7);
    cluster.servers[second].is_unfit = true;
    cluster.wipe_server(primary);
    cluster.wipe_server(first);
    cluster.run_for(15_000);
    let reply = force_recovery(&mut cluster);
    let expected = format!("server client-{second} is a member but is unfit");
    assert!(matches!(&reply, AdminReply::Error { message } if message.starts_with(&expected)), "{reply:?}");
    let problem = cluster.fetch_status().partitions[0].problem.clone().unwrap();
    assert!(problem.contains(&expected) && !problem.contains("--accept-data-loss"), "{problem}");

    cluster.servers[second].is_unfit = false;
    restart_at_version(&mut cluster, second, 7, false);
    cluster.run_for(1_000);
    assert!(matches!(force_recovery(&mut cluster), AdminReply::Recovery { is_applied: true, .. }));
    assert_eq!(cluster.get_configuration(PartitionId(0)).primary, cluster.servers[second].member);
}

#[test]
fn new_leader_omits_no_blocked_partition_from_a_recovery() {
    let (mut cluster, [primary, first, second, _]) = create_cluster(7);
    (cluster.servers[primary].is_stopped, cluster.servers[first].is_stopped) = (true, true);
    restart_at_version(&mut cluster, second, 7, false);
    assert_no_recovery(&mut cluster);
    let leader = cluster.find_leader().unwrap();
    cluster.managers[leader].manager = None;
    cluster.wait_until(5_000, "a leader is elected", |cluster| cluster.find_leader().is_some());
    let preview = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
    let reply = cluster.run_admin(&preview);
    assert!(matches!(&reply, AdminReply::Recovery { partitions, .. } if partitions.len() == 1), "{reply:?}");
}

#[test]
fn absent_store_is_replaced_after_the_timeout_and_at_once_if_urgent() {
    let (mut cluster, [primary, first, second, spare]) = create_cluster(8);
    let spare_store = cluster.servers[spare].member.store;
    let has_spare =
        |cluster: &mut Cluster| cluster.get_configuration(PartitionId(0)).targets.contains(&spare_store);
    cluster.servers[first].is_stopped = true;
    cluster.run_for(3_000);
    assert!(!has_spare(&mut cluster));

    cluster.servers[second].is_stopped = true;
    cluster.wait_until(1_500, "the urgent repair starts", has_spare);
    cluster.servers[second].is_stopped = false;
    cluster.wait_until(1_000, "the copy is cancelled", |cluster| !has_spare(cluster));

    cluster.wait_until(7_000, "the absent store is replaced", has_spare);
    cluster.run_for(5);
    assert!(propose_servers(&mut cluster, primary, &[primary, second, spare]));
    assert_eq!(cluster.fetch_status().counters.copies, 1);
}

#[test]
fn frozen_leader_does_not_mistake_its_own_silence_for_absence() {
    let mut cluster = Cluster::create(9, 1, 4, 8);
    let revision = cluster.fetch_status().revision;
    (cluster.managers[0].is_frozen, cluster.managers[0].is_isolated) = (true, true);
    cluster.run_for(20_000);
    (cluster.managers[0].is_frozen, cluster.managers[0].is_isolated) = (false, false);
    cluster.run_for(3_000);
    assert_eq!(cluster.fetch_status().revision, revision);
}

#[test]
fn drain_swaps_the_primary_first_and_removal_waits_for_it() {
    let (mut cluster, [primary, first, ..]) = create_cluster(10);
    let name_server = |server: usize| format!("client-{server}");
    let removal = AdminRequest::Remove { server: name_server(primary) };
    assert!(matches!(cluster.run_admin(&removal), AdminReply::Error { .. }));
    assert!(matches!(
        cluster.run_admin(&AdminRequest::Drain { server: name_server(primary) }),
        AdminReply::Done { .. }
    ));
    let second_drain = cluster.run_admin(&AdminRequest::Drain { server: name_server(first) });
    assert!(matches!(second_drain, AdminReply::Error { .. }), "two servers would remain");
    cluster.run_for(1_000);
    let configuration = cluster.get_configuration(PartitionId(0));
    assert!(configuration.preferred_primary.is_some());
    assert!(!configuration.targets.contains(&configuration.primary.store));
}

#[test]
fn concurrent_drains_leave_three_servers() {
    let (mut cluster, _) = create_cluster(10);
    let drains = [0, 1, 2, 3].map(|server| AdminRequest::Drain { server: format!("client-{server}") });
    let replies = cluster.run_concurrent_admin(&drains);
    let accepted_count = replies.iter().filter(|reply| matches!(reply, AdminReply::Done { .. })).count();
    assert_eq!(accepted_count, 1, "{replies:?}");
}

#[test]
fn successors_of_one_primary_are_spread_over_its_peers() {
    let cluster = Cluster::create(11, 1, 6, 2048);
    let mut successor_counts = [0; 6];
    for members in PartitionId::iter_all(2048)
        .map(|partition| cluster.list_members(partition))
        .filter(|members| members[0] == 0)
    {
        successor_counts[members[1]] += 1;
    }
    assert!(successor_counts[1..].iter().all(|count| (60..=76).contains(count)), "{successor_counts:?}");
}

#[test]
fn learner_without_progress_needs_action() {
    let mut cluster = Cluster::create(1, 3, 3, 1);
    // These servers send no copies, so a backup that has restarted is never admitted again.
    let members = cluster.list_members(PartitionId::FIRST);
    let primary = &mut cluster.servers[members[0]];
    (primary.committed, primary.reported_partitions) = (Some(EntryId::default()), vec![PartitionId::FIRST]);
    cluster.restart_server(members[1]);
    for (milliseconds, expected_text) in [(5_000, "no action needed"), (30_000, "no progress for 30s")] {
        cluster.run_for(milliseconds);
        let problem = cluster.fetch_status().partitions[0].problem.clone().unwrap();
        assert!(problem.contains(expected_text), "{problem}");
    }
}

#[test]
fn copy_that_restarts_needs_action_only_if_it_restarts_again() {
    let mut cluster = Cluster::create(1, 3, 3, 1);
    let members = cluster.list_members(PartitionId::FIRST);
    let primary = &mut cluster.servers[members[0]];
    (primary.committed, primary.reported_partitions) = (Some(EntryId::default()), vec![PartitionId::FIRST]);
    cluster.restart_server(members[1]);
    let receiver = list_members(&cluster, &members)[1].store;
    for expected_text in ["no action needed", "no action needed", "no progress for 30s"] {
        for sent_bytes in 1..=8 {
            cluster.servers[members[0]].reported_copies = vec![(receiver, sent_bytes)];
            cluster.run_for(5_000);
        }
        let problem = cluster.fetch_status().partitions[0].problem.clone().unwrap();
        assert!(problem.contains(expected_text), "{problem}");
    }
}
