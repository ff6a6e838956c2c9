//! Scripted and randomized tests of the client's state machine against a model cluster.

mod backlogs;
mod cluster;
mod pipelines;
mod reads;
mod reply_timeouts;

use rushkv_client::{CallError, Cause, ClusterPin, ReferralPolicy, Request};
use rushkv_types::{Duration, PartitionId, Random, get_slot_range};

use self::cluster::{Cluster, PARTITION_COUNT, SERVER_COUNT, Server};

#[track_caller]
fn assert_reply(cluster: &Cluster, call_index: usize, expected: &str) {
    assert_eq!(cluster.results[call_index], Some(Ok(expected.to_owned())));
}

#[test]
fn calls_of_one_turn_share_one_write_and_reuse_session_slots() {
    let mut cluster = Cluster::start_connected();
    for _ in 0..5 {
        let write_count = cluster.network.write_count;
        (0..10).for_each(|_| _ = cluster.submit_call(2, true));
        cluster.advance_time(1);
        assert!(
            cluster.network.write_count <= write_count + 1 + 3,
            "more writes than one batch and three pings"
        );
    }
    assert_eq!((cluster.partitions[2].log.len(), cluster.partitions[2].sessions.len()), (50, 10));
}

#[test]
fn call_to_any_frozen_primary_is_resent_when_the_route_changes() {
    for frozen_index in 0..SERVER_COUNT {
        let mut cluster = Cluster::start_connected();
        cluster.servers[frozen_index].is_frozen = true;
        let call = cluster.submit_call(frozen_index as u32, true);
        cluster.advance_time(150);
        cluster.move_primary(frozen_index, (frozen_index + 1) % SERVER_COUNT);
        cluster.advance_time(2);
        assert_reply(&cluster, call, ":1");
    }
}

#[test]
fn server_of_another_cluster_receives_no_call() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].cluster = rushkv_types::ClusterId(2);
    cluster.break_connections_silently(3);
    let call = cluster.submit_call(3, true);
    cluster.advance_time(3_000);
    assert_eq!((cluster.partitions[3].log.len(), &cluster.results[call]), (0, &None));
    cluster.move_primary(3, 4);
    cluster.advance_time(1_000);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn write_whose_reply_is_lost_is_applied_once() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].loses_output = true;
    let call = cluster.submit_call(3, true);
    cluster.advance_time(10);
    assert_eq!((cluster.partitions[3].log.len(), &cluster.results[call]), (1, &None));
    cluster.move_primary(3, 4);
    cluster.advance_time(10);
    assert_reply(&cluster, call, ":1");
    assert_eq!(cluster.partitions[3].log.len(), 1);
}

#[test]
fn silently_dead_connection_is_replaced() {
    let mut cluster = Cluster::start_connected();
    cluster.break_connections_silently(3);
    let call = cluster.submit_call(3, true);
    cluster.advance_time(1200);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn outdated_redirect_is_not_followed() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[3].is_frozen, cluster.servers[4].is_isolated) = (true, true);
    cluster.move_primary(3, 4);
    let call = cluster.submit_call(3, true);
    cluster.advance_time(1000);
    assert_eq!(cluster.client.get_primary_address(3), Some("s4:1"));
    assert!(cluster.servers[4].call_count < 20, "{} attempts", cluster.servers[4].call_count);
    cluster.servers[4].is_isolated = false;
    cluster.advance_time(251);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn successful_call_restarts_the_timeout_of_a_disputed_route() {
    let mut cluster = Cluster::start_connected();
    let former_route = (cluster.partitions[3].epoch, cluster.partitions[3].primary_index);
    cluster.move_primary(3, 4);
    cluster.advance_time(100);
    let current_route = (cluster.partitions[3].epoch, cluster.partitions[3].primary_index);
    for _ in 0..2 {
        (cluster.partitions[3].epoch, cluster.partitions[3].primary_index) = former_route;
        let call = cluster.submit_call(3, true);
        cluster.advance_time(500);
        assert_eq!(cluster.client.get_primary_address(3), Some("s4:1"));
        (cluster.partitions[3].epoch, cluster.partitions[3].primary_index) = current_route;
        cluster.advance_time(5_000);
        assert!(matches!(cluster.results[call], Some(Ok(_))));
    }
}

/// Returns whether a write succeeds after its partition has returned to an earlier epoch, in which server 4 is not the primary.
fn try_write_after_rollback(is_former_primary_down: bool) -> bool {
    let mut cluster = Cluster::start_connected();
    let (epoch, primary_index) = (cluster.partitions[3].epoch, cluster.partitions[3].primary_index);
    cluster.move_primary(3, 4);
    cluster.advance_time(100);
    (cluster.partitions[3].epoch, cluster.partitions[3].primary_index) = (epoch, primary_index);
    cluster.servers[4].is_down = is_former_primary_down;
    let call = cluster.submit_call(3, true);
    cluster.advance_time(10_000);
    matches!(cluster.results[call], Some(Ok(_)))
}

#[test]
fn route_that_its_server_disputes_for_seconds_is_replaced_by_an_earlier_one() {
    assert!(try_write_after_rollback(false));
}

#[test]
#[should_panic(expected = "the client has kept its route")]
fn known_issue_route_to_a_stopped_server_outlasts_a_rollback() {
    assert!(try_write_after_rollback(true), "the client has kept its route");
}

#[test]
fn retry_limit_does_not_delay_calls_after_a_short_refusal() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[4].is_isolated = true;
    cluster.move_primary(3, 4);
    (0..10).for_each(|_| _ = cluster.submit_call(3, true));
    cluster.advance_time(5);
    assert!(cluster.servers[4].call_count > 10 && cluster.partitions[3].log.is_empty());
    cluster.servers[4].is_isolated = false;
    cluster.advance_time(5);
    assert_eq!(cluster.partitions[3].log.len(), 10);
}

#[test]
fn subscriptions_rotate_away_from_servers_without_new_routes() {
    let mut cluster = Cluster::start_connected();
    cluster.servers.iter_mut().take(SERVER_COUNT - 1).for_each(|server| server.is_isolated = true);
    cluster.servers[3].is_frozen = true;
    cluster.move_primary(3, SERVER_COUNT - 1);
    let call = cluster.submit_call(3, true);
    cluster.advance_time(5000);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn backups_supply_routes_if_no_seed_or_primary_does() {
    let faults: [fn(&mut Server); 3] = [
        |server| server.is_down = true,
        |server| server.is_frozen = true,
        |server| server.is_isolated = true,
    ];
    for inject_fault in faults {
        let mut cluster = Cluster::new(1, |_| {});
        (0..PARTITION_COUNT as usize).for_each(|partition| cluster.move_primary(partition, 3));
        cluster.advance_time(100);
        cluster.servers[0].is_down = true;
        cluster.advance_time(2000);
        inject_fault(&mut cluster.servers[3]);
        cluster.move_primary(0, 4);
        let call = cluster.submit_call(0, true);
        cluster.advance_time(1000);
        assert_reply(&cluster, call, ":1");
    }
}

#[test]
fn shared_addresses_list_the_primaries_and_then_the_backups() {
    let pin = ClusterPin::default();
    let mut cluster = Cluster::start_configured(|settings| settings.cluster = pin.clone());
    (0..PARTITION_COUNT as usize).for_each(|partition| cluster.move_primary(partition, 3 + partition % 2));
    cluster.advance_time(10);
    assert_eq!(pin.list_addresses(), ["s3:1", "s4:1", "s0:1", "s5:1"]);
}

#[test]
fn calls_for_a_dead_server_wait_without_retries_and_fail_as_not_applied() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].is_down = true;
    cluster.advance_time(1);
    let calls: Vec<_> = (0..1000).map(|_| cluster.submit_call(3, true)).collect();
    cluster.advance_time(15_001);
    let expected = CallError::NotApplied(Cause::TimedOut("connection to s3:1: refused".to_owned()));
    assert!(calls.iter().all(|&call| cluster.results[call] == Some(Err(expected.clone()))));
    assert_eq!(cluster.client.get_counters().retry_count, 0);
    assert!(
        cluster.servers[3].connect_count < 80,
        "{} connection attempts",
        cluster.servers[3].connect_count
    );
}

#[test]
fn unanswered_write_is_uncertain_and_unanswered_read_is_not() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3..].iter_mut().for_each(|server| server.is_frozen = true);
    let (write, read) = (cluster.submit_call(3, true), cluster.submit_call(3, false));
    cluster.advance_time(15_001);
    assert!(matches!(cluster.results[write], Some(Err(CallError::Uncertain(Cause::TimedOut(_))))));
    assert!(matches!(cluster.results[read], Some(Err(CallError::NotApplied(Cause::TimedOut(_))))));
}

#[test]
fn abandoned_write_finishes_its_attempt_and_starts_no_other() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[3].is_down, cluster.servers[4].is_frozen, cluster.servers[5].delay_ms) =
        (true, true, 20);
    cluster.advance_time(1);
    let first_index = cluster.results.len();
    let ids = [3, 4, 5].map(|partition| {
        let slot = get_slot_range(PartitionId(partition), PARTITION_COUNT).start;
        let commands = partition.to_string();
        let request = Request { slot, is_write: true, commands: commands.as_bytes(), ..Request::default() };
        cluster.results.push(None);
        cluster
            .client
            .submit_abandonable_call(cluster.now, request, cluster.results.len() - 1)
            .unwrap()
            .unwrap()
    });
    cluster.advance_time(5);
    ids.into_iter().for_each(|id| cluster.client.abandon_write(id));
    [3, 4].into_iter().for_each(|partition| cluster.move_primary(partition, 0));
    cluster.advance_time(100);
    let errors =
        [CallError::NotApplied, CallError::Uncertain].map(|create| Some(Err(create(Cause::Abandoned))));
    assert_eq!(cluster.results[first_index..first_index + 2], errors);
    assert_reply(&cluster, first_index + 2, ":1");
    assert!(cluster.partitions[3].log.is_empty() && cluster.partitions[4].log.is_empty());

    // These calls reuse the entries of the abandoned ones.
    let calls = [3; 3].map(|partition| cluster.submit_call(partition, true));
    ids.into_iter().for_each(|id| cluster.client.abandon_write(id));
    cluster.move_primary(3, 1);
    cluster.advance_time(100);
    assert!(calls.iter().all(|&call| matches!(cluster.results[call], Some(Ok(_)))));
}

#[test]
fn abandoned_call_fails_at_once_and_others_of_its_connection_are_repeated() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].is_frozen = true;
    let (abandoned, other) = (cluster.submit_call(3, true), cluster.submit_call(3, true));
    cluster.advance_time(5);
    cluster.client.abandon_calls(cluster.now, |&token| token == abandoned);
    cluster.advance_time(1);
    assert_eq!(cluster.results[abandoned], Some(Err(CallError::Uncertain(Cause::Abandoned))));
    cluster.move_primary(3, 0);
    cluster.advance_time(100);
    assert_reply(&cluster, other, ":1");
}

#[test]
fn credentials_count_as_refused_only_if_no_subscribed_server_accepts_them() {
    let mut cluster = Cluster::start_connected();
    for (refusing_count, expected) in [(2, false), (SERVER_COUNT, true), (0, false)] {
        for (index, server) in cluster.servers.iter_mut().enumerate() {
            server.is_down = true;
            server.handshake_error = (index < refusing_count).then_some("-WRONGPASS invalid\r\n");
        }
        cluster.advance_time(1);
        cluster.servers.iter_mut().for_each(|server| server.is_down = false);
        cluster.advance_time(3_000);
        assert_eq!(cluster.client.are_credentials_refused(), expected, "{refusing_count} servers refuse");
    }
}

#[test]
fn large_call_that_takes_seconds_to_arrive_is_sent_once() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].is_frozen = true;
    let (slot, commands) = (get_slot_range(PartitionId(3), PARTITION_COUNT).start, vec![b'3'; 1 << 20]);
    let call =
        cluster.submit_request(Request { slot, is_write: true, commands: &commands, ..Request::default() });
    cluster.advance_time(3_000);
    cluster.servers[3].is_frozen = false;
    cluster.advance_time(5);
    assert_reply(&cluster, call, ":1");
    assert_eq!(cluster.client.get_counters().retry_count, 0);
}

#[test]
fn refusal_after_an_unanswered_attempt_is_uncertain() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].loses_output = true;
    cluster.servers[4].call_error = Some("-OOM disk is full\r\n");
    let (retried_call, first_call) = (cluster.submit_call(3, true), cluster.submit_call(4, true));
    cluster.advance_time(5);
    cluster.move_primary(3, 4);
    cluster.advance_time(5);
    let expected = CallError::Uncertain(Cause::Refused("OOM disk is full".to_owned()));
    assert_eq!(cluster.results[retried_call], Some(Err(expected)));
    assert_reply(&cluster, first_call, "-OOM disk is full");
}

#[test]
fn write_succeeds_when_the_only_seed_has_a_slow_clock() {
    let mut cluster = Cluster::new(1, |_| {});
    cluster.servers[0].clock_offset_ms = -3_600_000;
    let call = cluster.submit_call(0, true);
    cluster.advance_time(200);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn write_succeeds_when_its_expiry_is_too_distant() {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

    for (call_timeout, clock_offset) in [(YEAR, Duration::ZERO), (Duration::from_secs(15), YEAR)] {
        let mut cluster = Cluster::new(1, |settings| settings.call_timeout = call_timeout);
        cluster
            .servers
            .iter_mut()
            .for_each(|server| server.clock_offset_ms = clock_offset.as_millis() as i64);
        let call = cluster.submit_call(0, true);
        cluster.advance_time(200);
        assert_reply(&cluster, call, ":1");
    }
}

#[test]
fn wrong_password_fails_calls_at_once() {
    let mut cluster = Cluster::new(1, |_| {});
    cluster.servers[0].handshake_error = Some("-WRONGPASS invalid\r\n");
    let call = cluster.submit_call(0, true);
    cluster.advance_time(2);
    let expected = CallError::NotApplied(Cause::Refused("WRONGPASS invalid".to_owned()));
    assert_eq!(cluster.results[call], Some(Err(expected)));
}

#[test]
fn calls_for_an_overloaded_server_are_shed_and_not_applied() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[1].is_slow, cluster.servers[1].reports_load) = (true, true);
    let first_call = cluster.results.len();
    for _ in 0..5_000 {
        (0..3).for_each(|_| _ = cluster.submit_call(1, true));
        cluster.advance_time(1);
    }
    let unaffected_call = cluster.submit_call(2, true);
    cluster.advance_time(10);
    assert_reply(&cluster, unaffected_call, ":1");
    cluster.advance_time(100);
    assert_eq!(cluster.client.get_call_count(), 0, "the backlog has outlasted the overload");
    let shed_result = Some(Err(CallError::NotApplied(Cause::Overloaded)));
    let results = &cluster.results[first_call..unaffected_call];
    let shed_count = results.iter().filter(|&result| *result == shed_result).count();
    assert!(shed_count > 5_000, "only {shed_count} calls were shed");
    assert_eq!(cluster.partitions[1].log.len(), results.len() - shed_count);
}

#[test]
fn burst_and_fixed_concurrency_at_a_saturated_server_are_not_shed() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[1].is_slow, cluster.servers[1].reports_load) = (true, true);
    let first_call = cluster.results.len();
    for time_ms in 0..6_000 {
        // The calls collect at the slow server.
        for index in cluster.client.get_call_count()..if time_ms < 4_000 { 1_000 } else { 0 } {
            cluster.submit_call(if index % 30 == 0 { 1 } else { 2 }, true);
        }
        cluster.advance_time(1);
    }
    assert!(cluster.results[first_call..].iter().all(|result| matches!(result, Some(Ok(_)))));
}

#[test]
fn rerouted_call_overtakes_the_younger_backlog_of_its_new_primary() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[3].is_frozen, cluster.servers[4].is_slow) = (true, true);
    let call = cluster.submit_call(3, true);
    (0..5_000).for_each(|_| _ = cluster.submit_call(4, false));
    cluster.advance_time(100);
    cluster.move_primary(3, 4);
    cluster.advance_time(600);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn held_calls_do_not_close_the_window_for_other_partitions() {
    let mut cluster = Cluster::start_connected();
    cluster.move_primary(3, 4);
    cluster.servers[4].held_partition = Some(3);
    cluster.advance_time(10);
    (0..4_000).for_each(|_| _ = cluster.submit_call(3, true));
    let call = cluster.submit_call(4, true);
    cluster.advance_time(20);
    assert_reply(&cluster, call, ":1");
}

#[test]
fn backlog_of_a_refusing_partition_is_not_retried_until_it_serves() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].call_error = Some("-TRYAGAIN busy\r\n");
    (0..1_000).for_each(|_| _ = cluster.submit_call(3, true));
    cluster.advance_time(3_000);
    assert!(cluster.servers[3].call_count < 2_000, "{} attempts", cluster.servers[3].call_count);
    cluster.servers[3].call_error = None;
    cluster.advance_time(270);
    assert_eq!(cluster.partitions[3].log.len(), 1_000);
}

#[test]
fn client_that_must_not_follow_a_referral_stays_in_its_cluster() {
    let referral = "-TRYAGAIN partition 3 is served by cluster 00000000000000000000000000000abc at other:1 since generation 2; \
                    the request was not applied\r\n";
    for policy in [ReferralPolicy::Retry, ReferralPolicy::Fail] {
        let mut cluster = Cluster::start_configured(|settings| settings.referral_policy = policy);
        cluster.servers[3].call_error = Some(referral);
        let call = cluster.submit_call(3, true);
        cluster.advance_time(100);
        cluster.servers[3].call_error = None;
        cluster.advance_time(500);
        match &cluster.results[call] {
            Some(Err(CallError::NotApplied(Cause::Refused(_)))) if policy == ReferralPolicy::Fail => {}
            Some(Ok(_)) if policy == ReferralPolicy::Retry => {}
            result => panic!("{policy:?}: {result:?}"),
        }
    }
}

#[test]
fn full_queue_refuses_calls_until_earlier_ones_finish() {
    let mut cluster = Cluster::new(1, |settings| settings.max_call_count = 2);
    let calls = [0, 1, 2].map(|partition| cluster.submit_call(partition, true));
    assert_eq!(cluster.results[calls[2]], Some(Err(CallError::NotApplied(Cause::QueueFull))));
    cluster.advance_time(10);
    let call = cluster.submit_call(2, true);
    cluster.advance_time(10);
    assert_reply(&cluster, call, ":1");
}

fn inject_random_fault(cluster: &mut Cluster, random: &mut Random) {
    let [server_index, other_index] = [0; 2].map(|_| random.draw_below(SERVER_COUNT as u64) as usize);
    let server = &mut cluster.servers[server_index];
    match random.draw_below(16) {
        0 => server.is_frozen = true,
        1 => server.is_down = true,
        2 => server.loses_output = true,
        3 => server.is_isolated = true,
        4 => server.call_error = Some(["-UNCERTAIN lost\r\n", "-TRYAGAIN busy\r\n"][other_index % 2]),
        5 => server.clock_offset_ms = random.draw_below(20_000) as i64 - 10_000,
        6 => cluster.break_connections_silently(server_index),
        7 | 8 => cluster.move_primary(server_index, other_index),
        _ => *server = Server { routes: server.routes.clone(), ..Server::default() },
    }
}

/// Runs writes through random faults, checks each result against the logs, and returns the results.
fn run_random_faults(seed: u64) -> Vec<Option<Result<String, CallError>>> {
    let mut cluster = Cluster::new(seed, |settings| {
        (settings.call_timeout, settings.expiry_margin) =
            (Duration::from_secs(2), Duration::from_millis(100));
    });
    let mut random = Random::new(!seed);
    cluster.network.max_chunk_bytes = [usize::MAX, 37][seed as usize % 2];
    for _ in 0..1000 {
        cluster.submit_call(random.draw_below(PARTITION_COUNT.into()) as u32, true);
        if random.draw_chance(1, 8) {
            inject_random_fault(&mut cluster, &mut random);
        }
        cluster.advance_time(random.draw_below(20));
    }
    cluster
        .servers
        .iter_mut()
        .for_each(|server| *server = Server { routes: server.routes.clone(), ..Server::default() });
    cluster.advance_time(12_000);
    let final_calls: Vec<_> =
        (0..PARTITION_COUNT).map(|partition| cluster.submit_call(partition, true)).collect();
    cluster.advance_time(2001);
    let mut versions = vec![Vec::new(); cluster.results.len()];
    for (command, version) in cluster.partitions.iter().flat_map(|partition| partition.log.iter().zip(1..)) {
        versions[str::from_utf8(&command[2..]).unwrap().parse::<usize>().unwrap()]
            .push(format!(":{version}"));
    }
    for (index, (result, versions)) in cluster.results.iter().zip(&versions).enumerate() {
        let is_consistent = match result.as_ref().expect("every call finishes") {
            Ok(reply) => versions == std::slice::from_ref(reply),
            Err(_) if final_calls.contains(&index) => false,
            Err(CallError::NotApplied(_)) => versions.is_empty(),
            Err(CallError::Uncertain(_)) => versions.len() <= 1,
        };
        assert!(
            is_consistent,
            "seed {seed}: call {index} returned {result:?}, and was applied as {versions:?}"
        );
    }
    cluster.results
}

#[test]
fn random_faults_never_contradict_a_result() {
    let results: Vec<_> = (0..200).flat_map(run_random_faults).flatten().collect();
    assert!(results.iter().any(|result| matches!(result, Err(CallError::NotApplied(_)))));
    assert!(results.iter().any(|result| matches!(result, Err(CallError::Uncertain(_)))));
    assert!(results.iter().filter(|result| result.is_ok()).count() > results.len() / 2);
}

#[test]
fn equal_seeds_give_equal_results() {
    assert_eq!(run_random_faults(7), run_random_faults(7));
}
