//! Scripted tests of the properties that the comparison with the model cannot see: waits, loads and memory.

use rushkv_types::storage::{Engine, PartWriter, StorageError, WriteBatch};
use rushkv_types::{PartitionId, Version};

use super::harness::{Harness, PARTITION, REPLICA, dump_replica, with_request};
use crate::{Call, KeyScan, MemoryEngine, Outcome, StoreEvent, StoreSettings, Ticket, apply_payloads};

pub fn open_harness(memory_bytes: usize) -> Harness {
    let mut harness = Harness::new(StoreSettings { memory_bytes, ..StoreSettings::default() }, 1);
    harness.run_turn();
    harness
}

/// Persists everything and empties the cache.
pub fn restart_cold(harness: &mut Harness) {
    harness.run_checkpoint();
    harness.promote_again();
    harness.run_turn();
}

/// Makes one attempt of a `command` that must wait, and returns its ticket.
pub fn attempt_command(harness: &mut Harness, command: &str, ticket: Option<Ticket>) -> Ticket {
    let call = harness.build_call(ticket);
    match with_request(command, |request| harness.store.execute_request(call, request, &mut Vec::new())) {
        Outcome::Waiting(ticket) => ticket,
        outcome => panic!("{command} yielded {outcome:?}"),
    }
}

fn get_used_bytes(harness: &Harness) -> usize {
    harness.store.get_statistics().used_bytes
}

fn count_misses(harness: &Harness) -> u64 {
    harness.store.get_statistics().miss_count
}

fn append_message(harness: &mut Harness, index: usize) {
    assert_eq!(harness.run_command(&format!("ZADD inbox {index} message-{index:032}")), ":1\r\n");
}

#[test]
fn reads_ignore_pending_writes_and_dependent_replies_wait() {
    let mut harness = open_harness(1 << 20);
    assert_eq!(harness.submit_command("SET a 1"), ("+OK\r\n".into(), Version(1)));
    assert_eq!(harness.submit_command("SET b 1"), ("+OK\r\n".into(), Version(2)));
    assert_eq!(harness.submit_command("GET a"), ("$-1\r\n".into(), Version(0)));
    assert_eq!(harness.submit_command("SETNX a 2"), (":0\r\n".into(), Version(1)));
    assert_eq!(harness.submit_command("DEL c"), (":0\r\n".into(), Version(0)));
    assert_eq!(count_misses(&harness), 0, "a partition that started empty needs no load");
}

#[test]
fn key_scan_does_not_read_a_log_that_is_longer_than_the_cache() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("MSET stored 1 deleted 1");
    restart_cold(&mut harness);
    harness.run_command("DEL deleted");
    (0..10).for_each(|index| append_message(&mut harness, index));
    for expected_keys in [&["inbox", "stored"][..], &["inbox"]] {
        let wall_time = harness.wall_time;
        let scan = KeyScan {
            partition: PARTITION,
            cursor: 0,
            key_count: 10,
            pattern: None,
            wall_time,
            doubt_end: 0,
        };
        harness.store.start_key_scan(&mut harness.host, scan, Box::new(|_| panic!("the log was read")));
        let events = harness.run_turn();
        let [StoreEvent::KeysScanned(_, page)] = &events[..] else { panic!("unexpected events {events:?}") };
        let mut keys: Vec<_> = page.keys.iter().map(|(name, _)| str::from_utf8(name).unwrap()).collect();
        keys.sort_unstable();
        assert_eq!(keys, expected_keys);
        harness.run_command("DEL stored");
    }
}

#[test]
fn an_expired_key_is_reported_only_through_a_write() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("SET a 1 PX 10");
    harness.wall_time += 10;
    let (call, mut reply) = (Call { next_version: None, ..harness.build_call(None) }, Vec::new());
    let outcome = with_request("GET a", |request| harness.store.execute_request(call, request, &mut reply));
    assert_eq!((outcome, reply.len()), (Outcome::WriteRefused, 0));
    assert_eq!(harness.submit_command("GET a"), ("$-1\r\n".into(), Version(2)));
}

#[test]
fn one_round_loads_many_keys_a_small_collection_or_an_absent_key() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("MSET a 1 b 2 c 3");
    harness.run_command("HSET profile name x city y");
    restart_cold(&mut harness);
    for (index, command) in (1..).zip(["MGET a b c", "HGETALL profile", "GET absent"]) {
        assert_eq!(harness.run_command(command), harness.run_command(command));
        assert_eq!(count_misses(&harness), index, "{command}");
    }
}

#[test]
fn one_load_completes_a_small_collection_whose_writes_were_replayed() {
    let mut harness = open_harness(1 << 20);
    (0..30).for_each(|index| append_message(&mut harness, index));
    harness.run_checkpoint();
    append_message(&mut harness, 30);
    harness.promote_again();
    harness.run_turn();
    assert!(harness.run_command("ZREVRANGE inbox 0 19").starts_with("*20"));
    (31..50).for_each(|index| append_message(&mut harness, index));
    assert_eq!(count_misses(&harness), 1);
}

#[test]
fn a_random_command_chooses_the_same_member_after_its_load() {
    let mut harness = open_harness(1 << 30);
    (0..20_000).for_each(|index| append_message(&mut harness, index));
    restart_cold(&mut harness);
    assert!(harness.run_command("ZRANDMEMBER inbox").contains("message"));
    assert!(count_misses(&harness) <= 3, "the header and one or two pages");
}

#[test]
fn concurrent_requests_share_a_load() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("SET a 1");
    restart_cold(&mut harness);
    let (call, job_count) = (harness.build_call(None), harness.host.job_count);
    for _ in 0..100 {
        let outcome =
            with_request("GET a", |request| harness.store.execute_request(call, request, &mut Vec::new()));
        assert!(matches!(outcome, Outcome::Waiting(_)));
    }
    assert_eq!(harness.run_turn().len(), 100);
    assert_eq!(harness.host.job_count, job_count + 1);
}

#[test]
fn a_hot_collection_larger_than_the_budget_stays_within_it() {
    let budget = 256 << 10;
    let mut harness = open_harness(budget);
    for index in 0..30_000 {
        append_message(&mut harness, index);
        let miss_count = count_misses(&harness);
        assert!(harness.run_command("ZREVRANGE inbox 0 19").contains(&format!("{index:032}")));
        assert_eq!(count_misses(&harness), miss_count, "the newest page stays cached");
        if index % 200 == 0 {
            harness.run_checkpoint();
        }
        harness.run_turn();
        assert!(get_used_bytes(&harness) <= budget, "{} bytes at message {index}", get_used_bytes(&harness));
    }
    assert_eq!(harness.run_command("ZRANGE inbox 0 -1").matches("message").count(), 30_000);
    for _ in 0..200 {
        harness.run_turn();
    }
    assert!(get_used_bytes(&harness) <= budget);
}

#[test]
fn long_requests_and_large_commits_run_in_jobs() {
    let mut harness = open_harness(1 << 30);
    (0..20_000).for_each(|index| append_message(&mut harness, index));
    let call = harness.build_call(None);
    let run_inline = |harness: &mut Harness, command| {
        with_request(command, |request| {
            harness.store.execute_request(call, request, &mut Vec::new()) == Outcome::Read
        })
    };
    assert!(run_inline(&mut harness, "ZCOUNT inbox 0 999"));
    assert!(!run_inline(&mut harness, "ZINTERCARD 1 inbox"));
    assert!(!run_inline(&mut harness, "ZCARD inbox"), "the partition is closed");
    assert_eq!(harness.run_turn().len(), 2);
    restart_cold(&mut harness);
    assert_eq!(harness.run_command("ZCOUNT inbox 1 +inf"), ":19999\r\n");
    assert_eq!(harness.run_command("RENAME inbox archive"), "+OK\r\n");
    assert_eq!(harness.store.get_key_count(PARTITION), None, "a job applies the commit");
    assert_eq!(harness.run_command("ZREMRANGEBYSCORE archive 0 4999"), ":5000\r\n");
    assert_eq!(harness.run_command("ZCARD archive"), ":15000\r\n");
    assert_eq!(harness.store.get_key_count(PARTITION), Some(1));
}

#[test]
fn a_write_that_waited_for_a_load_precedes_later_blocked_writes() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("SET a 1");
    restart_cold(&mut harness);
    let earlier_ticket = attempt_command(&mut harness, "INCR a", None);
    let Outcome::Write(payload) =
        harness.store.clear_partition(harness.build_call(None), None, &mut Vec::new())
    else {
        panic!()
    };
    harness.log.push(payload.to_vec());
    let later_ticket = attempt_command(&mut harness, "INCR b", None);
    assert_eq!(harness.run_turn(), [StoreEvent::Ready(earlier_ticket)]);
    assert_eq!(attempt_command(&mut harness, "INCR a", Some(earlier_ticket)), earlier_ticket);
    harness.commit_version(harness.get_last_version());
    assert_eq!(harness.run_turn(), [earlier_ticket, later_ticket].map(StoreEvent::Ready));
}

#[test]
fn a_long_request_that_is_not_allowed_has_no_effect() {
    let mut harness = open_harness(1 << 30);
    (0..20_000).for_each(|index| append_message(&mut harness, index));
    let (call, mut reply) = (Call { allows_long_request: false, ..harness.build_call(None) }, Vec::new());
    // The first needs a job. The second runs on the event loop, but has too many mutations for overlays.
    for command in ["ZINTERCARD 1 inbox", "ZPOPMIN inbox 600"] {
        with_request(command, |request| {
            assert_eq!(harness.store.execute_request(call, request, &mut reply), Outcome::LongRequestRefused)
        });
        assert!(reply.is_empty() && !harness.store.is_partition_occupied(PARTITION), "{command}");
    }
    assert_eq!(harness.run_command("ZCARD inbox"), ":20000\r\n");
}

#[test]
fn a_request_that_would_load_more_than_the_cache_holds_is_refused() {
    let mut harness = Harness::new(
        StoreSettings { memory_bytes: 8 << 20, max_inline_work: 100, ..StoreSettings::default() },
        1,
    );
    for index in 0..20_000 {
        harness.run_command(&format!("ZADD inbox {index} {index:01000}"));
    }
    restart_cold(&mut harness);
    assert_eq!(harness.run_command("ZCOUNT inbox 0 5999"), ":6000\r\n");
    assert_eq!(harness.run_command("ZRANGE inbox 6000 11999 BYSCORE").matches("$1000").count(), 6_000);
    restart_cold(&mut harness);
    assert!(harness.run_command("ZRANGE inbox 1 +inf BYSCORE").starts_with("-ERR uncached data size of"));
    assert!(get_used_bytes(&harness) < 12 << 20);
}

#[test]
fn counts_and_ranks_need_no_memory_for_their_members() {
    let mut harness = Harness::new(
        StoreSettings { memory_bytes: 8 << 20, max_inline_work: 100, ..StoreSettings::default() },
        1,
    );
    for index in 0..30_000 {
        harness.run_command(&format!("ZADD inbox {index} {index:01000}"));
    }
    restart_cold(&mut harness);
    // The engine lacks these writes. The second is a run of cached members between two stored ones.
    harness.run_command("ZREMRANGEBYSCORE inbox 20000 20009");
    (0..1_500).for_each(|index| drop(harness.run_command(&format!("ZADD inbox 25000.5 m{index}"))));
    harness.promote_again();
    harness.run_turn();
    assert_eq!(harness.run_command("ZCOUNT inbox 1 +inf"), ":31489\r\n");
    assert_eq!(harness.run_command(&format!("ZRANK inbox {:01000}", 15_000)), ":15000\r\n");
    assert!(get_used_bytes(&harness) < 6 << 20, "{} bytes", get_used_bytes(&harness));
}

#[test]
fn a_trimmed_inbox_accumulates_nothing() {
    let mut harness = open_harness(1 << 30);
    (0..1_000).for_each(|index| append_message(&mut harness, index));
    restart_cold(&mut harness);
    let mut sizes = Vec::new();
    for index in 1_000..20_000 {
        // Every commit leaves a write pending, so the overlay never drains.
        harness.submit_command(&format!("ZADD inbox {index} message-{index:032}"));
        assert!(harness.submit_command("ZPOPMIN inbox").0.contains(&format!("{:032}", index - 1_000)));
        harness.commit_version(harness.get_last_version() - 1);
        sizes.push(get_used_bytes(&harness));
    }
    assert!(sizes[15_000..].iter().max() <= sizes[..5_000].iter().max().map(|size| size * 5 / 4).as_ref());
    assert!(count_misses(&harness) < 200, "read-ahead makes the collection known again");
}

#[test]
fn unpersisted_writes_stay_and_throttle_later_writes() {
    let mut harness = open_harness(64 << 10);
    for index in 0..2_000 {
        harness.run_command(&format!("SET key{index} {}", "v".repeat(1_000)));
        harness.run_turn();
        let store = &harness.store;
        assert!(
            store.is_mostly_unpersisted() || !store.is_write_throttled(),
            "no checkpoint was due before write {index}"
        );
    }
    assert!(harness.store.is_write_throttled());
    assert_eq!(harness.store.get_statistics().eviction_count, 0);
    harness.run_checkpoint();
    assert!(!harness.store.is_write_throttled() && !harness.store.is_mostly_unpersisted());
    for _ in 0..50 {
        harness.run_turn();
    }
    assert!(get_used_bytes(&harness) <= 64 << 10);
}

#[test]
fn the_sweep_deletes_expired_keys_that_nobody_reads() {
    let mut harness = open_harness(1 << 20);
    for index in 0..2_000 {
        harness.run_command(&format!("SET key{index} v PX 100"));
    }
    harness.run_command("SET permanent v");
    restart_cold(&mut harness);
    harness.wall_time += 100;
    for _ in 0..20 {
        if !harness.run_turn().is_empty() {
            let call = harness.build_call(None);
            harness.log.extend(harness.store.delete_expired_keys(call, false).map(<[u8]>::to_vec));
        }
    }
    harness.run_checkpoint();
    assert_eq!(dump_replica(&harness.engine).len(), 2, "the state and the permanent key remain");
}

#[test]
fn the_sweep_deletes_expired_fields_that_nobody_reads() {
    let mut harness = open_harness(1 << 20);
    for (key, field_count) in [("large", 300), ("small", 2), ("rewritten", 2)] {
        harness.run_command(&format!("HSET {key} permanent v later v"));
        harness.run_command(&format!("HPEXPIRE {key} 5000 FIELDS 1 later"));
        for index in 0..field_count {
            harness.run_command(&format!("HSET {key} field{index} v"));
            harness.run_command(&format!("HPEXPIRE {key} 100 FIELDS 1 field{index}"));
        }
    }
    restart_cold(&mut harness);
    harness.run_command("HPERSIST rewritten FIELDS 1 field0");
    harness.wall_time += 100;
    for turn_index in 1..=200 {
        harness.run_turn();
        let call = harness.build_call(None);
        harness.log.extend(harness.store.delete_expired_keys(call, false).map(<[u8]>::to_vec));
        if turn_index % 20 == 0 {
            harness.run_checkpoint();
        }
    }
    // Each hash has a header, one element for `permanent` and three for `later`. The others are the state and `field0`.
    assert_eq!(dump_replica(&harness.engine).len(), 3 * 5 + 2);
    assert_eq!(harness.run_command("HLEN rewritten"), ":3\r\n");
    assert_eq!(harness.run_command("HPTTL large FIELDS 2 later field0"), "*2\r\n:4900\r\n:-2\r\n");
    harness.wall_time += 4_900;
    assert_eq!(harness.run_command("HLEN large"), ":1\r\n");
}

#[test]
fn a_job_purges_thousands_of_cached_fields() {
    let mut harness = open_harness(1 << 30);
    harness.run_command("HSET h permanent v");
    for index in 0..2_000 {
        harness.run_command(&format!("HSETEX h PX 100 FIELDS 1 field{index} v"));
    }
    harness.wall_time += 100;
    attempt_command(&mut harness, "HLEN h", None);
}

#[test]
fn the_sweep_reaches_all_keys_if_promotions_are_more_frequent_than_passes() {
    let mut harness = Harness::new(StoreSettings { sweep_headers: 10, ..StoreSettings::default() }, 1);
    harness.run_turn();
    for index in 0..1_000 {
        harness.run_command(&format!("SET key{index} v{}", if index % 50 == 0 { " PX 100" } else { "" }));
    }
    harness.wall_time += 100;
    for _ in 0..50 {
        restart_cold(&mut harness);
        run_sweep_turns(&mut harness, 100);
    }
    harness.run_checkpoint();
    assert_eq!(harness.store.get_key_count(PARTITION), Some(980));
}

#[test]
#[should_panic(expected = "expired keys remain")]
fn known_issue_large_values_slow_the_sweep() {
    let (mut harness, value) = (open_harness(1 << 30), "v".repeat(24_000));
    for index in 0..500 {
        harness
            .run_command(&format!("SET key{index} {value}{}", if index % 50 == 0 { " PX 100" } else { "" }));
    }
    restart_cold(&mut harness);
    harness.wall_time += 100;
    run_sweep_turns(&mut harness, 50);
    harness.run_checkpoint();
    assert_eq!(harness.store.get_key_count(PARTITION), Some(490), "expired keys remain");
}

#[test]
fn the_sweep_aims_at_the_duration_of_a_pass_while_it_finds_expired_keys() {
    let sweep_pass_duration = rushkv_types::Duration::from_secs(2);
    let settings = StoreSettings { sweep_headers: 20, sweep_pass_duration, ..StoreSettings::default() };
    let mut harness = Harness::new(settings, 1);
    harness.run_turn();
    for index in 0..4_000 {
        let ttl_ms = if index % 100 == 0 { 100 } else { 1_000_000 };
        harness.run_command(&format!("SET key{index} v PX {ttl_ms}"));
    }
    restart_cold(&mut harness);
    let mut count_steps = |elapsed_ms| {
        let job_count = harness.host.job_count;
        harness.wall_time += elapsed_ms;
        run_sweep_turns(&mut harness, 500);
        harness.run_checkpoint();
        (harness.host.job_count - job_count, harness.store.get_key_count(PARTITION))
    };
    // A pass has 200 steps, and the usual pause is five turns.
    assert!(matches!(count_steps(0), (..=101, Some(4_000))));
    assert_eq!(count_steps(100).1, Some(3_960));
    count_steps(0);
    assert!(count_steps(0).0 <= 101);
}

fn run_sweep_turns(harness: &mut Harness, turn_count: usize) {
    for _ in 0..turn_count {
        harness.run_turn();
        let call = harness.build_call(None);
        harness.log.extend(harness.store.delete_expired_keys(call, false).map(<[u8]>::to_vec));
    }
}

#[test]
fn small_partitions_hardly_delay_the_sweep_of_a_large_one() {
    // One pass has 20 steps of five turns each.
    check_sweep_duration(10_000, 5, 200);
}

#[test]
fn short_passes_take_little_time_from_a_long_one() {
    // The 30 short passes take five turns each before the long one has started, and one turn each while it is interrupted.
    // The long one has 40 steps of five turns.
    check_sweep_duration(20_000, 30, 420);
}

/// Requires the expired keys among `key_count` to be deleted within `turn_count`, beside an exactly-once record and
/// `small_count` small partitions.
fn check_sweep_duration(key_count: u64, small_count: u32, turn_count: usize) {
    let mut harness = open_harness(1 << 30);
    for index in 0..key_count {
        harness.run_command(&format!("SET key{index} v{}", if index % 100 == 0 { " PX 100" } else { "" }));
    }
    harness.run_command("RKV.ONCE key1 id SET key1 v");
    restart_cold(&mut harness);
    for offset in 1..=small_count {
        let payload = harness.log[0].clone();
        let entries = crate::UnappliedEntries {
            replica: rushkv_types::ReplicaId(1_000 + u64::from(offset)),
            applied_version: Version::NONE,
            last_version: Version(1),
            payloads: Box::new(move |visit| visit(Version(1), &payload)),
        };
        harness.store.promote_partition(&mut harness.host, PartitionId(PARTITION.0 + offset), entries);
    }
    harness.wall_time += 100;
    run_sweep_turns(&mut harness, turn_count);
    harness.run_checkpoint();
    assert_eq!(harness.store.get_key_count(PARTITION), Some(key_count / 100 * 99));
}

#[test]
fn a_checkpoint_merges_writes_and_deletes_only_large_collections_by_range() {
    let mut harness = open_harness(1 << 20);
    for _ in 0..100 {
        harness.run_command("HINCRBY small field 1");
    }
    assert_eq!(harness.run_checkpoint().iter_operations().len(), 3, "the state, the header and the field");
    (0..100).for_each(|index| append_message(&mut harness, index));
    harness.run_checkpoint();
    harness.run_command("DEL small inbox");
    let batch = harness.run_checkpoint();
    assert_eq!((batch.get_deleted_ranges().len(), batch.iter_operations().len()), (1, 4));
}

#[test]
fn a_damaged_header_is_reported() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("SET a 1");
    restart_cold(&mut harness);
    let mut batch = WriteBatch::default();
    batch.push_operation(&[&dump_replica(&harness.engine)[1].0], Some(&[0xff]));
    harness.engine.write_batch(&batch).unwrap();
    let call = harness.build_call(None);
    with_request("GET a", |request| harness.store.execute_request(call, request, &mut Vec::new()));
    assert!(matches!(harness.run_turn()[..], [StoreEvent::Failed(StorageError::Corrupt(_))]));
}

#[test]
fn a_damaged_payload_never_causes_a_panic() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("HSET profile name x city y");
    let apply_payload = |payload: &[u8]| {
        WriteBatch::collect_operations(|writer| {
            apply_payloads(&MemoryEngine::new(), REPLICA, &[payload], writer)
        })
        .map(drop)
    };
    let mut error_count = 0;
    for (index, byte) in
        (0..harness.log[0].len()).flat_map(|index| (0..=u8::MAX).map(move |byte| (index, byte)))
    {
        let mut payload = harness.log[0].clone();
        payload[index] = byte;
        error_count += usize::from(apply_payload(&payload).is_err());
    }
    assert!(error_count >= 255, "at least every other format version is refused");
}

#[test]
fn the_fragment_window_grows_with_the_age_of_the_request() {
    let count_fragments = |age_s| {
        let settings = StoreSettings { max_inline_work: 0, fragment_window_bytes: 200, ..Default::default() };
        let mut harness = Harness::new(settings, 1);
        harness.run_turn();
        let (call, command) = (harness.build_call(None), format!("HSET key field {}", "x".repeat(19_200)));
        with_request(&command, |request| _ = harness.store.execute_request(call, request, &mut Vec::new()));
        harness.finish_turn();
        let output = harness.run_job(0);
        harness.deliver_output(output);
        let age = rushkv_types::Duration::from_secs(age_s);
        (1..).map(Version).map_while(|version| harness.store.take_fragment(PARTITION, version, age)).count()
    };
    assert_eq!([0, 1, 3, 60].map(count_fragments), [2, 4, 16, 16]);
}

#[test]
fn name_bound_of_any_length_selects_from_an_uncached_sorted_set() {
    let mut harness = open_harness(1 << 24);
    let (longest_name, bound) = ("m".repeat(64 << 10), "m".repeat(270_000));
    (0..200).for_each(|index| drop(harness.run_command(&format!("ZADD names 0 a{index} 0 z{index}"))));
    harness.run_command(&format!("ZADD names 0 {longest_name}"));
    for (range, expected) in [
        (format!("[{bound} +"), ":200\r\n"),
        (format!("({bound} +"), ":200\r\n"),
        (format!("- [{bound}"), ":201\r\n"),
        (format!("- ({bound}"), ":201\r\n"),
        (format!("[{longest_name} +"), ":201\r\n"),
        (format!("- ({longest_name}"), ":200\r\n"),
    ] {
        restart_cold(&mut harness);
        assert_eq!(harness.run_command(&format!("ZLEXCOUNT names {range}")), expected);
    }
}

/// Returns the parts of a checkpoint of the unapplied entries.
fn collect_parts(harness: &Harness, tombstone_budget_bytes: usize) -> Vec<WriteBatch> {
    let payloads: Vec<_> =
        harness.log[harness.applied_version.0 as usize..].iter().map(Vec::as_slice).collect();
    let mut parts = Vec::new();
    let mut push_part = |part: &WriteBatch| {
        parts.push(part.clone());
        Ok(())
    };
    PartWriter::write_parts(&mut push_part, tombstone_budget_bytes, |writer| {
        apply_payloads(&harness.engine, REPLICA, &payloads, writer)
    })
    .unwrap();
    parts
}

#[test]
fn the_elements_of_one_key_reach_the_engine_in_small_parts() {
    let mut harness = open_harness(64 << 20);
    let members: Vec<_> = (0..100).map(|index| index.to_string()).collect();
    harness.run_command(&format!("SADD {} {}", "k".repeat(60_000), members.join(" ")));
    let sizes: Vec<_> = collect_parts(&harness, 0).iter().map(WriteBatch::get_byte_count).collect();
    assert!(
        sizes.iter().sum::<usize>() > 6_000_000 && sizes.iter().all(|&size| size < 1_200_000),
        "{sizes:?}"
    );
}

#[test]
fn tombstones_beyond_their_budget_become_range_deletions() {
    let mut harness = open_harness(64 << 20);
    let members = ["a", "b", "c", "d", "e"].map(|letter| letter.repeat(1_000)).join(" ");
    (0..10).for_each(|index| drop(harness.run_command(&format!("SADD set{index} {members}"))));
    harness.run_checkpoint();
    (0..10).for_each(|index| drop(harness.run_command(&format!("DEL set{index}"))));
    for (budget_bytes, expected_range_count) in [(60_000, 0), (16_000, 7), (0, 10)] {
        let [batch] = &collect_parts(&harness, budget_bytes)[..] else { panic!("expected one part") };
        assert_eq!(batch.get_deleted_ranges().len(), expected_range_count);
        assert!(batch.get_byte_count() < budget_bytes + 1_000);
        let engine = harness.engine.clone();
        engine.write_batch(batch).unwrap();
        assert_eq!(dump_replica(&engine).len(), 1, "only the state remains");
    }
}

/// A disk with almost no free space has no budget, and the engine keeps about 280 bytes per range until a compaction.
#[test]
#[should_panic(expected = "each collection has a range deletion")]
fn known_issue_range_deletions_without_a_tombstone_budget_are_unbounded() {
    const COLLECTION_COUNT: usize = 5_000;
    let mut harness = open_harness(64 << 20);
    (0..COLLECTION_COUNT).for_each(|index| drop(harness.run_command(&format!("SADD set{index} a b c d"))));
    harness.run_checkpoint();
    (0..COLLECTION_COUNT).for_each(|index| drop(harness.run_command(&format!("DEL set{index}"))));
    let range_count: usize =
        collect_parts(&harness, 0).iter().map(|part| part.get_deleted_ranges().len()).sum();
    assert!(range_count < COLLECTION_COUNT, "each collection has a range deletion");
}

#[test]
fn counts_and_ranks_of_cached_members_stay_on_the_event_loop() {
    let mut harness = open_harness(1 << 30);
    (0..100_000).for_each(|index| append_message(&mut harness, index));
    harness.run_command("ZADD inbox 50000.5 middle");
    restart_cold(&mut harness);
    // The first loads the members, and the second counts their chunks in a job.
    (0..2).for_each(|_| assert_eq!(harness.run_command("ZCOUNT inbox -1 +inf"), ":100001\r\n"));
    harness.run_command("ZSCORE inbox middle");
    harness.run_command("ZRANGE inbox 0 0");
    harness.run_command("ZREVRANGE inbox 0 0");
    harness.run_command("ZREMRANGEBYSCORE inbox 70000 70099");
    harness.submit_command("ZADD inbox 60000.5 pending");
    for (command, sees_pending, expected) in [
        ("ZCOUNT inbox 1 +inf", false, 99_900),
        ("ZCOUNT inbox 1 +inf", true, 99_901),
        ("ZCOUNT inbox (20000 60000", false, 40_001),
        ("ZREVRANK inbox middle", false, 49_899),
        ("ZRANK inbox middle", true, 50_001),
    ] {
        let (call, mut reply) = (Call { sees_pending, ..harness.build_call(None) }, Vec::new());
        with_request(command, |request| _ = harness.store.execute_request(call, request, &mut reply));
        assert_eq!(String::from_utf8(reply).unwrap(), format!(":{expected}\r\n"), "{command}");
    }
}

#[test]
fn a_load_from_the_page_cache_needs_no_wait() {
    let mut harness = open_harness(1 << 20);
    harness.run_command("SET string 1");
    harness.run_command("HSET hash a 1 b 2");
    restart_cold(&mut harness);
    // Only a scan of one entry needs no device.
    harness.host.cached_engine = Some((Box::new(harness.engine.clone()), 1));
    let (call, mut reply) = (harness.build_call(None), Vec::new());
    let tickets = ["GET string", "HGET hash a", "HGET hash b"].map(|command| {
        let Harness { store, host, .. } = &mut harness;
        match with_request(command, |request| store.execute_with_loads(host, call, request, &mut reply)) {
            Outcome::Waiting(ticket) => Some(StoreEvent::Ready(ticket)),
            _ => None,
        }
    });
    assert_eq!((reply.as_slice(), harness.host.jobs.len()), (&b"$1\r\n1\r\n"[..], 1));
    assert_eq!(harness.run_turn(), tickets.into_iter().flatten().collect::<Vec<_>>());
}

#[test]
fn a_busy_event_loop_leaves_its_loads_to_threads() {
    let mut harness = Harness::new(StoreSettings { max_inline_loads: 4, ..StoreSettings::default() }, 1);
    harness.run_command("SET key 1");
    restart_cold(&mut harness);
    harness.host.cached_engine = Some((Box::new(harness.engine.clone()), 1));
    let mut key_indexes = 0..;
    // Returns how many reads of one turn got their reply at once.
    let mut run_reads = |read_count| {
        let (call, Harness { store, host, .. }) = (harness.build_call(None), &mut harness);
        let is_answered = |index: &u32| {
            with_request(&format!("GET key{index}"), |request| {
                store.execute_with_loads(host, call, request, &mut Vec::new()) == Outcome::Read
            })
        };
        let answered_count = key_indexes.by_ref().take(read_count).filter(is_answered).count();
        harness.run_turn();
        answered_count
    };
    assert_eq!([5, 5, 6, 1].map(&mut run_reads), [4, 4, 4, 0]);
    (0..15).for_each(|_| _ = run_reads(0));
    assert_eq!(run_reads(1), 1);
}
