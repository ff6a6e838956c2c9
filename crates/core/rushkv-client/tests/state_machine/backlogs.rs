//! Backlogs that are due to a fault, and the traffic that a client adds to a congested cluster.

use rushkv_client::{CallError, Cause};
use rushkv_resp::native::DeclineReason;
use rushkv_types::{Duration, Random};

use crate::cluster::{Cluster, PARTITION_COUNT};

/// Submits a write to each of `partitions` in every millisecond of `duration_ms`.
fn send_writes(cluster: &mut Cluster, partitions: &[u32], duration_ms: u64) {
    for _ in 0..duration_ms {
        partitions.iter().for_each(|&partition| _ = cluster.submit_call(partition, true));
        cluster.advance_time(1);
    }
}

/// Returns a cluster whose client has sent writes to `partitions` for 10 s. Server 1 then executes one call per millisecond.
fn start_steady_load(partitions: &[u32]) -> Cluster {
    let mut cluster = Cluster::start_connected();
    send_writes(&mut cluster, partitions, 10_000);
    (cluster.servers[1].is_slow, cluster.servers[1].reports_load) = (true, true);
    cluster
}

/// Lets the backlog drain, and returns the errors of all calls.
fn collect_errors(mut cluster: Cluster) -> Vec<CallError> {
    cluster.servers[1].is_slow = false;
    cluster.advance_time(2_000);
    cluster.results.into_iter().filter_map(|result| result.expect("the call has finished").err()).collect()
}

#[test]
fn backlog_of_a_new_primary_without_spare_capacity_is_served() {
    let mut cluster = start_steady_load(&[1, 2, 3]);
    cluster.move_primary(2, 1);
    cluster.move_primary(3, 1);
    send_writes(&mut cluster, &[1, 2, 3], 8_000);
    assert_eq!(collect_errors(cluster).len(), 0);
}

#[test]
fn random_arrivals_for_a_single_slowed_partition_are_served() {
    for seed in 0..8 {
        let (mut cluster, mut random) = (Cluster::start_connected(), Random::new(seed));
        for time_ms in 0..22_000 {
            (cluster.servers[1].is_slow, cluster.servers[1].reports_load) = (time_ms >= 10_000, true);
            let call_count = (0..20).filter(|_| random.draw_chance(1, 10)).count();
            send_writes(&mut cluster, &vec![1; call_count], 1);
        }
        assert_eq!(collect_errors(cluster).len(), 0, "seed {seed}");
    }
}

#[test]
fn calls_that_a_pause_of_the_caller_has_delayed_are_served() {
    let mut cluster = start_steady_load(&[1, 1]);
    send_writes(&mut cluster, &[1, 1], 1_000);
    cluster.now += Duration::from_millis(400);
    send_writes(&mut cluster, &[1; 6], 200);
    send_writes(&mut cluster, &[1, 1], 1_000);
    assert_eq!(collect_errors(cluster).len(), 0);
}

#[test]
fn shift_of_the_demand_to_one_partition_is_shed() {
    let mut cluster = start_steady_load(&[1, 2, 3]);
    send_writes(&mut cluster, &[1, 1, 1], 500);
    assert!(cluster.client.get_call_count() < 200, "{} calls wait", cluster.client.get_call_count());
    assert!(collect_errors(cluster).len() > 500);
}

#[test]
fn lasting_loss_of_capacity_is_shed_before_a_call_times_out() {
    let mut cluster = start_steady_load(&[1, 1, 1]);
    send_writes(&mut cluster, &[1, 1, 1], 25_000);
    assert!(cluster.client.get_call_count() < 200, "{} calls wait", cluster.client.get_call_count());
    let errors = collect_errors(cluster);
    assert!(errors.iter().all(|error| *error == CallError::NotApplied(Cause::Overloaded)));
}

#[test]
fn reports_do_not_shrink_the_window_below_the_rate_of_the_replies() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[1].delay_ms, cluster.servers[1].always_reports_load) = (8, true);
    send_writes(&mut cluster, &[1; 20], 1_000);
    assert!(cluster.client.get_call_count() < 400, "{} calls wait", cluster.client.get_call_count());
    assert_eq!(collect_errors(cluster).len(), 0);
}

#[test]
fn pacing_does_not_delay_a_full_batch_of_queued_calls() {
    let mut cluster = Cluster::start_connected();
    cluster.servers.iter_mut().for_each(|server| server.delay_ms = 40);
    for _ in 0..100 {
        cluster.submit_call(1, false);
        cluster.advance_time(50);
    }
    cluster.servers.iter_mut().for_each(|server| server.delay_ms = 0);
    cluster.advance_time(100);
    // One call stays in flight. The window takes several round trips to send the others.
    cluster.move_primary(3, 1);
    cluster.servers[1].held_partition = Some(3);
    cluster.submit_call(3, true);
    (0..5_000).for_each(|_| _ = cluster.submit_call(1, true));
    cluster.advance_time(30);
    assert_eq!(cluster.client.get_call_count(), 1);
}

/// One of hundreds of clients gets a small share of a hot server, in rounds, beside a fluctuating number of calls for other servers.
#[test]
fn surge_of_one_of_many_clients_at_a_hot_server_is_shed() {
    for seed in 0..8 {
        let (mut cluster, mut random) = (Cluster::start_connected(), Random::new(seed));
        (cluster.servers[1].is_slow, cluster.servers[1].reports_load) = (true, true);
        cluster.servers[2].delay_ms = 100;
        for time_ms in 0..3_000 {
            cluster.servers[1].is_frozen = time_ms % 80 >= 12;
            let mut partitions = vec![2; if random.draw_chance(1, 10) { 10 } else { 0 }];
            partitions.extend(random.draw_chance(2, 5).then_some(1));
            send_writes(&mut cluster, &partitions, 1);
        }
        let shed_count = cluster.client.get_counters().shed_count;
        assert!(shed_count > 300, "seed {seed}: {shed_count} of about 750 excess calls were shed");
    }
}

#[test]
fn bulk_load_that_resumes_after_pauses_is_not_shed() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[1].is_slow, cluster.servers[1].reports_load) = (true, true);
    for time_ms in 0..6_000 {
        // The first calls fill the bound at once. After a pause, the caller needs some time for that.
        let max_count = match time_ms % 2_000 {
            _ if time_ms == 0 => 1_000,
            ..1_200 => 4,
            _ => 0,
        };
        let call_count = max_count.min(1_000 - cluster.client.get_call_count());
        send_writes(&mut cluster, &vec![1; call_count], 1);
    }
    assert_eq!(collect_errors(cluster).len(), 0);
}

#[test]
fn replaced_subscriptions_end() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].held_partition = Some(3);
    cluster.submit_call(3, true);
    cluster.advance_time(10_100);
    assert_eq!(cluster.count_subscriptions(), 3);
}

#[test]
fn client_with_few_calls_adds_few_packets_at_any_latency() {
    for delay_ms in [1, 30, 300] {
        let mut cluster = Cluster::start_connected();
        cluster.servers.iter_mut().for_each(|server| server.delay_ms = delay_ms);
        let mut measure_writes = |call_count: u32| {
            let first_count = cluster.network.write_count;
            for index in 0..call_count {
                cluster.submit_call(index % PARTITION_COUNT, index % 5 == 0);
                cluster.advance_time(100);
            }
            cluster.network.write_count - first_count
        };
        measure_writes(20);
        // Each of three subscriptions has one ping per second.
        let write_count = measure_writes(50);
        assert!(write_count <= 50 + 18, "{write_count} writes for 50 calls at a delay of {delay_ms} ms");
    }
}

#[test]
fn backup_that_keeps_declining_at_once_is_avoided() {
    let mut cluster = Cluster::start_configured(|settings| settings.zone = Some("z1".to_owned()));
    let mut send_reads = |decline_reason| {
        cluster.servers[4].decline_reason = decline_reason;
        for _ in 0..500 {
            cluster.submit_call(3, false);
            cluster.advance_time(20);
        }
        cluster.client.get_counters()
    };
    let decline_count = send_reads(Some(DeclineReason::Overloaded)).decline_count;
    assert!((1..15).contains(&decline_count), "{decline_count} of 500 reads were declined");
    assert!(send_reads(None).backup_reply_count > 250);
}
