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
