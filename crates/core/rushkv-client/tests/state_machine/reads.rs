//! Shared reads, hedges, hot slots and zones.

use rushkv_client::{CallError, Cause, Request};
use rushkv_resp::encode_request;
use rushkv_resp::native::DeclineReason;
use rushkv_types::{Random, compute_slot};

use crate::cluster::{Cluster, PARTITION_COUNT, Server};
use crate::{assert_reply, inject_random_fault};

/// A key of each partition.
const KEYS: [&str; PARTITION_COUNT as usize] = ["k2", "b", "c", "k0", "d", "a"];

fn submit_command(cluster: &mut Cluster, name: &str, partition: usize) -> usize {
    let mut commands = Vec::new();
    encode_request(&mut commands, &[name, KEYS[partition]]);
    let slot = compute_slot(KEYS[partition].as_bytes());
    assert_eq!(rushkv_types::get_partition(slot, PARTITION_COUNT).to_index(), partition);
    cluster.submit_request(Request { slot, commands: &commands, ..Request::default() })
}

/// Submits one read per millisecond for each of `partitions`. Returns the greatest age of an unfinished one.
fn run_reads(cluster: &mut Cluster, partitions: &[u32], duration_ms: u64) -> u64 {
    let (mut unfinished_reads, mut max_age_ms) = (Vec::new(), 0);
    for time_ms in 0..duration_ms {
        unfinished_reads
            .extend(partitions.iter().map(|&partition| (cluster.submit_call(partition, false), time_ms)));
        cluster.advance_time(1);
        unfinished_reads.retain(|&(call, _)| cluster.results[call].is_none());
        max_age_ms =
            unfinished_reads.first().map_or(0, |&(_, start_ms)| time_ms + 1 - start_ms).max(max_age_ms);
    }
    max_age_ms
}

const ALL_PARTITIONS: [u32; 6] = [0, 1, 2, 3, 4, 5];

#[test]
fn identical_unsent_reads_share_one_request() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[2].call_count = 0;
    let calls: Vec<_> =
        (0..100).map(|index| submit_command(&mut cluster, ["GET", "STRLEN"][index % 2], 2)).collect();
    assert_eq!(cluster.client.get_call_count(), 100);
    cluster.advance_time(1);
    calls.into_iter().for_each(|call| assert_reply(&cluster, call, ":0"));
    assert_eq!((cluster.servers[2].call_count, cluster.client.get_call_count()), (2, 0));
}

#[test]
fn read_does_not_share_a_request_that_has_been_sent() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[2].delay_ms = 2;
    let first_read = submit_command(&mut cluster, "GET", 2);
    cluster.advance_time(1);
    cluster.partitions[2].log.push(b"the write of another client".to_vec());
    let second_read = submit_command(&mut cluster, "GET", 2);
    cluster.advance_time(3);
    assert_reply(&cluster, first_read, ":0");
    assert_reply(&cluster, second_read, ":1");
}

#[test]
fn read_does_not_share_a_queued_request_whose_hedge_has_been_sent() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[2].is_down, cluster.servers[3].delay_ms) = (true, 10);
    cluster.advance_time(1);
    let first_read = submit_command(&mut cluster, "GET", 2);
    cluster.advance_time(7);
    cluster.partitions[2].log.push(b"the write of another client".to_vec());
    let second_read = submit_command(&mut cluster, "GET", 2);
    cluster.advance_time(20);
    assert_reply(&cluster, first_read, ":0");
    assert_reply(&cluster, second_read, ":1");
}

#[test]
fn random_blocking_and_unknown_commands_are_not_shared() {
    let mut cluster = Cluster::start_connected();
    for name in ["SRANDMEMBER", "hrandfield", "ZRANDMEMBER", "EVAL_RO", "RKV.AWAIT", "RKV.PARTITION", "OTHER"]
    {
        (0..2).for_each(|_| _ = submit_command(&mut cluster, name, 2));
        assert_eq!(cluster.client.get_counters().shared_count, 0, "{name}");
    }
}

#[test]
fn shared_reads_all_fail_and_keep_their_timeouts() {
    let mut cluster = Cluster::start_configured(|settings| settings.hedges_reads = false);
    cluster.servers[2].is_down = true;
    cluster.advance_time(1);
    let early_reads = [0; 3].map(|_| submit_command(&mut cluster, "GET", 2));
    cluster.advance_time(1_000);
    let late_read = submit_command(&mut cluster, "GET", 2);
    cluster.advance_time(14_001);
    for read in early_reads {
        assert!(matches!(cluster.results[read], Some(Err(CallError::NotApplied(Cause::TimedOut(_))))));
    }
    assert_eq!(cluster.results[late_read], None);
}

#[test]
fn first_backup_serves_all_reads_of_a_frozen_primary_until_it_resumes() {
    let mut cluster = Cluster::start_connected();
    run_reads(&mut cluster, &ALL_PARTITIONS, 3_000);
    assert_eq!(cluster.client.get_counters().hedge_count, 0);
    cluster.servers[3].is_frozen = true;
    cluster.servers.iter_mut().for_each(|server| server.call_count = 0);
    assert!(run_reads(&mut cluster, &ALL_PARTITIONS, 10) <= 5);
    assert_eq!(run_reads(&mut cluster, &ALL_PARTITIONS, 490), 0);
    assert_eq!((cluster.servers[4].call_count, cluster.servers[5].call_count), (1_000, 500));
    cluster.servers[3].is_frozen = false;
    cluster.advance_time(1);
    assert!(cluster.servers[3].call_count <= 6, "{} reads went to both", cluster.servers[3].call_count);
    run_reads(&mut cluster, &ALL_PARTITIONS, 100);
    assert_eq!(cluster.client.get_counters().backup_reply_count, 500);
}

#[test]
fn single_read_is_hedged_to_a_backup_that_has_no_connection_yet() {
    let mut cluster = Cluster::start_configured(|settings| settings.subscription_count = 1);
    cluster.servers[3..].iter_mut().for_each(|server| server.is_down = true);
    cluster.advance_time(1);
    cluster.servers[4].is_down = false;
    let call = cluster.submit_call(3, false);
    cluster.advance_time(15);
    assert_reply(&cluster, call, ":0");
}

#[test]
fn read_that_a_responsive_primary_holds_is_hedged_later() {
    let mut cluster = Cluster::start_connected();
    cluster.move_primary(3, 4);
    cluster.servers[4].held_partition = Some(3);
    run_reads(&mut cluster, &[4], 10);
    let call = cluster.submit_call(3, false);
    run_reads(&mut cluster, &[4], 10);
    assert_eq!(cluster.results[call], None);
    run_reads(&mut cluster, &[4], 15);
    assert_reply(&cluster, call, ":0");
}

#[test]
fn declined_reads_go_to_the_other_backup_or_wait_for_the_primary() {
    use DeclineReason::*;
    for (reason, is_answered) in
        [(NotBackup, true), (Overloaded, true), (TouchedKey, false), (NeedsPrimary, false)]
    {
        let mut cluster = Cluster::start_connected();
        (cluster.servers[3].is_frozen, cluster.servers[4].decline_reason) = (true, Some(reason));
        let calls = [0; 2].map(|_| {
            let call = cluster.submit_call(3, false);
            cluster.advance_time(10);
            call
        });
        assert_eq!(calls.map(|call| cluster.results[call].is_some()), [is_answered; 2], "{reason:?}");
        assert_eq!(cluster.client.get_counters().decline_count, if is_answered { 1 } else { 2 });
        cluster.servers[3].is_frozen = false;
        cluster.advance_time(1);
        calls.into_iter().for_each(|call| assert_reply(&cluster, call, ":0"));
    }
}

#[test]
fn backup_that_declines_late_is_avoided_for_longer() {
    let mut cluster = Cluster::start_configured(|settings| {
        (settings.zone, settings.hedges_reads) = (Some("z1".to_owned()), false);
    });
    (cluster.servers[4].decline_reason, cluster.servers[4].delay_ms) = (Some(DeclineReason::Overloaded), 3);
    for _ in 0..1_000 {
        cluster.submit_call(3, false);
        cluster.advance_time(1);
    }
    let decline_count = cluster.client.get_counters().decline_count;
    assert!((1..150).contains(&decline_count), "{decline_count} of 1,000 reads were declined");
}

#[test]
fn backup_that_declines_after_a_silence_is_avoided_although_a_hedge_has_won() {
    let mut cluster = Cluster::start_configured(|settings| settings.zone = Some("z1".to_owned()));
    (cluster.servers[4].decline_reason, cluster.servers[4].is_frozen) =
        (Some(DeclineReason::Overloaded), true);
    let call = cluster.submit_call(3, false);
    cluster.advance_time(100);
    assert_reply(&cluster, call, ":0");
    cluster.servers[4].is_frozen = false;
    cluster.advance_time(500);
    let call_count = cluster.servers[4].call_count;
    cluster.submit_call(3, false);
    cluster.advance_time(5);
    assert_eq!(cluster.servers[4].call_count, call_count);
}

#[test]
fn hedge_whose_connection_ends_is_replaced() {
    let mut cluster = Cluster::start_connected();
    (cluster.servers[3].is_frozen, cluster.servers[4].is_frozen) = (true, true);
    let call = cluster.submit_call(3, false);
    cluster.advance_time(10);
    cluster.servers[4].is_down = true;
    cluster.advance_time(2);
    assert_reply(&cluster, call, ":0");
}

#[test]
fn error_of_a_backup_is_not_the_result() {
    let mut cluster = Cluster::start_configured(|settings| settings.zone = Some("z1".to_owned()));
    cluster.servers[4].call_error = Some("-ERR damaged table\r\n");
    let call = cluster.submit_call(3, false);
    cluster.advance_time(2);
    assert_reply(&cluster, call, ":0");
}

#[test]
fn hedges_stay_within_their_budget() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].is_frozen = true;
    run_reads(&mut cluster, &ALL_PARTITIONS, 5_000);
    let hedge_count = cluster.client.get_counters().hedge_count;
    assert!((1_000..=1_500).contains(&hedge_count), "{hedge_count} hedges for 30,000 reads");
}

#[test]
fn hedging_stops_under_overload() {
    let mut cluster = Cluster::start_connected();
    cluster.servers.iter_mut().for_each(|server| server.is_slow = true);
    let partitions = ALL_PARTITIONS.repeat(2);
    run_reads(&mut cluster, &partitions, 600);
    let hedge_count = cluster.client.get_counters().hedge_count;
    run_reads(&mut cluster, &partitions, 2_000);
    assert_eq!(cluster.client.get_counters().hedge_count, hedge_count);
}

#[test]
fn hedge_delay_follows_the_latency() {
    let mut cluster = Cluster::start_connected();
    for (delay_ms, max_freeze_ms) in [(20, 160), (0, 5)] {
        cluster.servers.iter_mut().for_each(|server| server.delay_ms = delay_ms);
        run_reads(&mut cluster, &ALL_PARTITIONS, 12_000);
        let hedge_count = cluster.client.get_counters().hedge_count;
        run_reads(&mut cluster, &ALL_PARTITIONS, 2_000);
        assert_eq!(cluster.client.get_counters().hedge_count, hedge_count, "with a delay of {delay_ms} ms");
        cluster.servers[3].is_frozen = true;
        let age_ms = run_reads(&mut cluster, &ALL_PARTITIONS, 300);
        assert!(age_ms <= max_freeze_ms, "a read took {age_ms} ms with a delay of {delay_ms} ms");
        cluster.servers[3].is_frozen = false;
    }
}

#[test]
fn pause_of_the_client_causes_no_hedge() {
    let mut cluster = Cluster::start_connected();
    cluster.servers[3].delay_ms = 1;
    cluster.submit_call(3, false);
    cluster.advance_time(1);
    cluster.now += rushkv_types::Duration::from_millis(50);
    cluster.advance_time(5);
    assert_eq!(cluster.client.get_counters().hedge_count, 0);
}

#[test]
fn hot_slot_gets_the_capacity_of_all_members() {
    let mut cluster = Cluster::start_configured(|settings| settings.hedges_reads = false);
    cluster.servers.iter_mut().for_each(|server| server.is_slow = true);
    for _ in 0..2_500 {
        run_reads(&mut cluster, &[3, 3], 1);
        run_reads(&mut cluster, &[3, 3, 3], 1);
    }
    assert!(cluster.client.get_call_count() < 100, "{} reads wait", cluster.client.get_call_count());
}

#[test]
fn overloaded_hot_slot_keeps_all_members_busy() {
    let mut cluster = Cluster::start_connected();
    cluster.servers.iter_mut().for_each(|server| server.is_slow = true);
    run_reads(&mut cluster, &[3; 5], 3_000);
    cluster.servers.iter_mut().for_each(|server| server.call_count = 0);
    run_reads(&mut cluster, &[3; 5], 3_000);
    let call_counts = [3, 4, 5].map(|index| cluster.servers[index].call_count);
    assert!(call_counts.iter().all(|&count| count > 2_700), "{call_counts:?}");
}

#[test]
fn hot_slot_is_not_spread_where_that_is_slower() {
    for (primary_delay_ms, backup_delay_ms, max_spread_count) in [(0, 0, 0), (2, 4, 200)] {
        let mut cluster = Cluster::start_connected();
        run_reads(&mut cluster, &[3], 100);
        cluster.servers.iter_mut().for_each(|server| server.delay_ms = backup_delay_ms);
        cluster.servers[3].delay_ms = primary_delay_ms;
        run_reads(&mut cluster, &[3; 10], 2_000);
        let spread_count = cluster.client.get_counters().backup_reply_count;
        assert!(spread_count <= max_spread_count, "{spread_count} of 20,000 reads were spread");
    }
}

#[test]
fn reads_stay_in_the_zone_and_leave_its_frozen_backup() {
    for hedges_reads in [true, false] {
        let mut cluster = Cluster::start_configured(|settings| {
            (settings.zone, settings.hedges_reads) = (Some("z1".to_owned()), hedges_reads);
        });
        cluster.servers.iter_mut().for_each(|server| server.call_count = 0);
        run_reads(&mut cluster, &ALL_PARTITIONS, 100);
        let call_counts: Vec<_> = cluster.servers.iter().map(|server| server.call_count).collect();
        assert_eq!(call_counts, [0, 300, 0, 0, 300, 0]);
        cluster.servers[4].is_frozen = true;
        let age_ms = run_reads(&mut cluster, &[2, 3], 200);
        assert!(age_ms <= if hedges_reads { 5 } else { 75 }, "a read took {age_ms} ms");
    }
}

#[test]
fn random_faults_never_give_a_stale_read_or_lose_one() {
    let (mut backup_reply_count, mut shared_count) = (0, 0);
    for seed in 0..40 {
        let mut cluster =
            Cluster::new(seed, |settings| settings.zone = (seed % 2 == 0).then(|| "z0".to_owned()));
        let (mut random, mut reads) = (Random::new(!seed), Vec::new());
        for _ in 0..2_000 {
            let partition = random.draw_below(PARTITION_COUNT.into()) as usize;
            cluster.partitions[partition].log.push(Vec::new());
            for _ in 0..random.draw_below(3) {
                reads.push((
                    submit_command(&mut cluster, "GET", partition),
                    cluster.partitions[partition].log.len(),
                ));
            }
            if random.draw_chance(1, 40) {
                inject_random_fault(&mut cluster, &mut random);
                let server = &mut cluster.servers[partition];
                (server.delay_ms, server.is_slow) = (random.draw_below(8), random.draw_chance(1, 4));
                server.decline_reason =
                    [None, Some(DeclineReason::TouchedKey)][random.draw_below(2) as usize];
            }
            cluster.advance_time(random.draw_below(3));
        }
        cluster
            .servers
            .iter_mut()
            .for_each(|server| *server = Server { routes: server.routes.clone(), ..Server::default() });
        cluster.advance_time(6_000);
        for (read, min_value) in reads {
            let value =
                cluster.results[read].clone().and_then(|reply| reply.ok()?[1..].parse::<usize>().ok());
            assert!(
                value >= Some(min_value),
                "seed {seed}: read {read} returned {value:?}, expected {min_value} or more"
            );
        }
        backup_reply_count += cluster.client.get_counters().backup_reply_count;
        shared_count += cluster.client.get_counters().shared_count;
    }
    assert!(backup_reply_count > 1_000 && shared_count > 1_000, "{backup_reply_count}, {shared_count}");
}
