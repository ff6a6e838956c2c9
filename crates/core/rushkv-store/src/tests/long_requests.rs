//! Requests that run in jobs: their loads, their cancellation and their threads.

use rushkv_commands::{Request, RequestBody, ScriptAccess, ScriptEngine, resolve_command};
use rushkv_resp::Protocol;
use rushkv_resp::native::Batch;
use rushkv_types::Version;
use rushkv_types::driver::JobLane;

use super::harness::{Harness, PARTITION, with_request};
use super::host::TestHost;
use super::scenarios::{attempt_command, open_harness, restart_cold};
use crate::{Call, KeyScan, Outcome, StoreEvent, StoreSettings};

fn add_members(harness: &mut Harness, command: &str, member_count: usize) {
    for start in (0..member_count).step_by(100) {
        let arguments: String = (start..start + 100).map(|index| format!(" {index} m{index}")).collect();
        harness.run_command(&format!("{command}{arguments}"));
    }
}

#[test]
fn statistics_count_the_keys_of_a_partition_that_a_job_holds() {
    let mut harness = open_harness(1 << 30);
    let get_key_counts = |harness: &Harness| {
        let statistics = harness.store.get_statistics();
        assert!(harness.store.is_partition_occupied(PARTITION));
        (statistics.key_count, statistics.expiring_key_count)
    };
    add_members(&mut harness, "ZADD inbox", 20_000);
    let (_, version) = harness.submit_command("SET session 1 EX 100");
    attempt_command(&mut harness, "ZINTERCARD 1 inbox", None);
    assert_eq!(get_key_counts(&harness), (1, 0));
    harness.commit_version(version);
    assert_eq!(get_key_counts(&harness), (2, 1), "the commit is deferred");
    harness.run_turn();
    harness.run_command("COPY inbox archive");
    assert_eq!(get_key_counts(&harness), (3, 1), "a job applies the commit");
}

#[test]
fn job_of_a_long_request_reports_its_loads_as_steps() {
    let mut harness = open_harness(1 << 30);
    (0..100).for_each(|index| drop(harness.run_command(&format!("SET {{t}}{index} 1"))));
    restart_cold(&mut harness);
    harness.store.take_submitted_reads().for_each(drop);
    let keys: String = (0..20_000).map(|index| format!(" {{t}}{index}")).collect();
    attempt_command(&mut harness, &format!("EXISTS{keys}"), None);
    harness.finish_turn();
    assert_eq!(harness.host.last_lane, Some(JobLane::Script));
    let progress = harness.store.take_submitted_reads().last().expect("the job has no progress");
    harness.run_turn();
    assert_eq!(progress.get_current_step(), None);
    progress.begin_step();
    assert!(progress.get_current_step() > Some(1), "the job reported no step");
}

#[test]
fn read_ahead_does_not_make_a_write_exceed_the_load_limit() {
    for (field_count, value_bytes, new_field_count) in [(100, 200_000, 5), (10_000, 2_000, 3_000)] {
        let mut harness = open_harness(4 << 20);
        let value = "v".repeat(value_bytes);
        (0..field_count).for_each(|index| drop(harness.run_command(&format!("HSET hash {index} {value}"))));
        restart_cold(&mut harness);
        harness.run_command("HLEN hash");
        let value = "v".repeat(2_500_000 / new_field_count);
        let pairs: String = (0..new_field_count).map(|index| format!(" new{index} {value}")).collect();
        assert_eq!(harness.submit_command(&format!("HSET hash{pairs}")).0, format!(":{new_field_count}\r\n"));
        assert!(harness.store.get_statistics().used_bytes < 5 << 20);
    }
}

#[test]
fn script_that_depends_on_each_uncached_reply_runs_in_one_pass() {
    // With one run per key, these would make 200 million calls.
    const KEY_COUNT: usize = 20_000;
    let mut harness = Harness::new(StoreSettings { max_inline_work: 200, ..StoreSettings::default() }, 1);
    for index in 1..=KEY_COUNT {
        harness.run_command(&format!("SET {{t}}s{index} 1"));
        harness.run_command(&format!("ZADD {{t}}z{index} 2 stored 4 removed"));
    }
    harness.run_checkpoint();
    for index in 1..=KEY_COUNT {
        harness.run_command(&format!("ZADD {{t}}z{index} 3 replayed"));
        harness.run_command(&format!("ZREM {{t}}z{index} removed"));
    }
    for (term, value) in [
        ("redis.call('GET', '{t}s' .. i)", 1),
        ("redis.call('ZSCORE', '{t}z' .. i, 'stored')", 2),
        ("redis.call('ZREVRANGE', '{t}z' .. i, 0, -1, 'WITHSCORES')[2]", 3),
    ] {
        harness.promote_again();
        harness.run_turn();
        let source = format!("local sum = 0 for i = 1, {KEY_COUNT} do sum = sum + {term} end return sum");
        let scripts = ScriptAccess { engine: &ScriptEngine::default(), key_prefixes: &[] };
        let arguments = ["EVAL_RO", &source, "1", "{t}"].map(str::as_bytes);
        let (reply, _) = harness.submit_arguments(&arguments, Some(scripts), 1);
        assert_eq!(reply, format!(":{}\r\n", value * KEY_COUNT).as_bytes());
    }
}

#[test]
fn cancelled_request_releases_its_partition_and_has_no_effect() {
    let mut harness = open_harness(1 << 30);
    add_members(&mut harness, "ZADD inbox", 20_000);
    let version = harness.get_last_version();
    let ticket = attempt_command(&mut harness, "RENAME inbox archive", None);
    harness.store.cancel_request(PARTITION, ticket);
    assert_eq!(harness.run_turn(), [StoreEvent::Ready(ticket)]);
    assert!(!harness.store.is_partition_occupied(PARTITION));
    assert_eq!(
        (harness.run_command("ZCARD inbox"), harness.get_last_version()),
        (":20000\r\n".into(), version)
    );
}

#[test]
fn cancellation_ends_a_running_request() {
    let mut harness = open_harness(1 << 30);
    add_members(&mut harness, "SADD set", 100_000);
    // This needs 4 billion lookups.
    let ticket = attempt_command(&mut harness, &format!("SINTERCARD 20000{}", " set".repeat(20_000)), None);
    harness.finish_turn();
    let (jobs, engine) = (std::mem::take(&mut harness.host.jobs), harness.engine.clone());
    let job = std::thread::spawn(move || TestHost { jobs, ..TestHost::default() }.run_job(0, &engine));
    std::thread::sleep(std::time::Duration::from_millis(200));
    harness.store.cancel_request(PARTITION, ticket);
    harness.deliver_output(job.join().unwrap());
    assert_eq!(harness.run_command("SCARD set"), ":200000\r\n");
}

#[test]
fn slow_key_scan_avoids_the_bulk_lane_and_yields_no_page_after_its_cancellation() {
    let mut harness = open_harness(1 << 30);
    harness.run_command(&format!("SET {} 1", "k".repeat(60_000)));
    let pattern = Some(format!("*[{}]x", "a".repeat(8_000_000)).into_bytes());
    let scan =
        KeyScan { partition: PARTITION, cursor: 0, key_count: 10, pattern, wall_time: 0, doubt_end: 0 };
    let payloads = harness.build_payload_source();
    let ticket = harness.store.start_key_scan(&mut harness.host, scan, payloads);
    assert_eq!(harness.host.last_lane, Some(JobLane::Script));
    harness.store.cancel_request(PARTITION, ticket);
    assert_eq!(harness.run_turn(), [StoreEvent::Ready(ticket)]);
}

#[test]
fn batch_in_a_job_avoids_the_read_lane_and_ends_after_its_first_long_step() {
    let mut harness = open_harness(1 << 30);
    add_members(&mut harness, "ZADD inbox", 20_000);
    let short_arguments = ["ZCARD", "inbox"].map(str::as_bytes);
    let long_arguments = ["ZINTERCARD", "1", "inbox"].map(str::as_bytes);
    let commands = [&short_arguments[..], &long_arguments, &long_arguments, &short_arguments]
        .map(|arguments| resolve_command(arguments).unwrap());
    let body = RequestBody::Batch(&commands, Batch { max_reply_bytes: 1_000, predecessor: None });
    let (request, mut reply) = (Request::new(body, None, Protocol::Resp2), Vec::new());
    let Outcome::Waiting(ticket) =
        harness.store.execute_request(harness.build_call(None), &request, &mut reply)
    else {
        panic!("the batch ran on the event loop")
    };
    harness.run_turn();
    assert_eq!(harness.host.last_lane, Some(JobLane::Script));
    harness.store.execute_request(harness.build_call(Some(ticket)), &request, &mut reply);
    assert_eq!(reply, b"*2\r\n:20000\r\n:20000\r\n");
}

#[test]
fn long_read_needs_no_commit() {
    let members: String = (0..2_000).map(|index| format!(" {index}")).collect();
    for write in ["ZREM inbox m7".to_owned(), format!("SADD other{members}")] {
        let mut harness = open_harness(1 << 30);
        add_members(&mut harness, "ZADD inbox", 20_000);
        restart_cold(&mut harness);
        harness.submit_command(&write);
        assert_eq!(harness.submit_command("ZCOUNT inbox 1 +inf"), (":19999\r\n".into(), Version::NONE));
    }
}

#[test]
fn commit_invalidates_a_long_read_that_ignores_pending_writes() {
    let members: String = (1..=2_000).map(|index| format!(" m{index}")).collect();
    let command = "ZINTERCARD 1 inbox";
    for is_job_finished in [false, true] {
        let mut harness = open_harness(1 << 30);
        add_members(&mut harness, "ZADD inbox", 30_000);
        harness.submit_command(&format!("ZREM inbox{members}"));
        let mut ticket = attempt_command(&mut harness, command, None);
        let short_ticket = attempt_command(&mut harness, "ZCARD inbox", None);
        if is_job_finished {
            assert_eq!(harness.run_turn(), [ticket, short_ticket].map(StoreEvent::Ready));
        }
        harness.run_checkpoint();
        let mut reply = Vec::new();
        for _ in 0..5 {
            let call = harness.build_call(Some(ticket));
            match with_request(command, |request| harness.store.execute_request(call, request, &mut reply)) {
                Outcome::Waiting(new_ticket) => ticket = new_ticket,
                _ => break,
            }
            harness.run_turn();
        }
        assert_eq!(reply, b":28000\r\n");
    }
}

#[test]
fn commit_cancels_the_loads_of_a_long_read_that_ignores_pending_writes() {
    let members: String = (0..2_000).map(|index| format!(" {index}")).collect();
    let keys: String = (0..20_000).map(|index| format!(" {{t}}{index}")).collect();
    let mut harness = open_harness(1 << 30);
    // The cache of an empty partition needs no loads.
    harness.run_command("SET other 1");
    restart_cold(&mut harness);
    harness.submit_command(&format!("SADD {{t}}0{members}"));
    attempt_command(&mut harness, &format!("EXISTS{keys}"), None);
    assert!(!harness.store.is_partition_open(PARTITION));
    harness.run_checkpoint();
    (0..2).for_each(|_| drop(harness.run_turn()));
    assert_eq!(harness.store.get_statistics().object_count, 1, "the job loaded keys after the checkpoint");
}

#[test]
fn long_read_with_sees_pending_returns_the_pending_write() {
    for removed_count in [1, 2_000] {
        let members: String = (1..=removed_count).map(|index| format!(" m{index}")).collect();
        let mut harness = open_harness(1 << 30);
        add_members(&mut harness, "ZADD inbox", 30_000);
        let (_, version) = harness.submit_command(&format!("ZREM inbox{members}"));
        let (mut ticket, mut reply) = (None, Vec::new());
        for _ in 0..5 {
            let call = Call { sees_pending: true, ..harness.build_call(ticket) };
            let outcome = with_request("ZINTERCARD 1 inbox", |request| {
                harness.store.execute_request(call, request, &mut reply)
            });
            let Outcome::Waiting(new_ticket) = outcome else { break };
            ticket = Some(new_ticket);
            if harness.run_turn().is_empty() {
                harness.commit_version(version);
                harness.run_turn();
            }
        }
        assert_eq!(reply, format!(":{}\r\n", 30_000 - removed_count).as_bytes());
    }
}

#[test]
fn read_behind_the_job_of_a_write_needs_no_commit() {
    let mut harness = open_harness(1 << 30);
    add_members(&mut harness, "ZADD inbox", 20_000);
    attempt_command(&mut harness, "RENAME inbox archive", None);
    attempt_command(&mut harness, "ZADD inbox 1 new", None);
    let ticket = attempt_command(&mut harness, "ZCARD inbox", None);
    harness.finish_turn();
    while !harness.host.jobs.is_empty() {
        let output = harness.run_job(0);
        harness.deliver_output(output);
    }
    let events: Vec<_> = std::iter::from_fn(|| harness.store.poll_event()).collect();
    assert_eq!(events, [StoreEvent::Ready(ticket)]);
    let (call, mut reply) = (harness.build_call(Some(ticket)), Vec::new());
    let outcome =
        with_request("ZCARD inbox", |request| harness.store.execute_request(call, request, &mut reply));
    assert!(matches!(outcome, Outcome::Read));
    assert_eq!(reply, b":20000\r\n");
}
