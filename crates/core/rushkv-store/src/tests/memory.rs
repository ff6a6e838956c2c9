//! The bounds on the memory of the cache, of loads and of scripts.

use std::collections::BTreeMap;

use rushkv_commands::{Key, Request, RequestBody, ScriptAccess, ScriptEngine, resolve_command};
use rushkv_resp::Protocol;
use rushkv_types::storage::{Engine, WriteBatch};
use rushkv_types::superseded::{SupersededReplica, SupersessionReason};
use rushkv_types::{Duration, PartitionId};

use super::harness::{Harness, PARTITION, REPLICA, with_request};
use super::scenarios::{open_harness, restart_cold};
use crate::{Call, DetailsCursor, Outcome, StoreEvent, StoreSettings, layout};

const BUDGET_BYTES: usize = 8 << 20;

/// Promotes `partition_count` partitions with the persisted data of the harness, and returns them.
fn promote_copies(harness: &mut Harness, partition_count: u32) -> Vec<PartitionId> {
    restart_cold(harness);
    let ids: Vec<_> = (1..=partition_count).map(|offset| PartitionId(PARTITION.0 + offset)).collect();
    for &id in &ids {
        let entries = harness.build_unapplied_entries();
        harness.store.promote_partition(&mut harness.host, id, entries);
    }
    harness.run_turn();
    ids
}

/// What [`run_concurrent_reads`] has observed.
#[derive(Default)]
struct ReadResults {
    replies: Vec<String>,
    peak_used_bytes: usize,
    /// The most requests that got their replies in one turn.
    peak_reply_count: usize,
}

/// Submits all `reads` at once, and runs until they have finished. All jobs of a turn run before any result arrives.
fn run_concurrent_reads(harness: &mut Harness, reads: &[(PartitionId, Vec<String>)]) -> ReadResults {
    let (engine, mut results) = (ScriptEngine::default(), ReadResults::default());
    let mut waiting_reads = BTreeMap::new();
    let mut ready_reads: Vec<_> = reads.iter().map(|read| (read, None)).collect();
    for _ in 0..2_000 {
        let old_reply_count = results.replies.len();
        for (read @ (partition, words), ticket) in ready_reads.drain(..) {
            let arguments: Vec<_> = words.iter().map(String::as_bytes).collect();
            let body = RequestBody::Command(resolve_command(&arguments).unwrap());
            let (mut request, mut reply) = (Request::new(body, None, Protocol::Resp2), Vec::new());
            request.options.scripts = Some(ScriptAccess { engine: &engine, key_prefixes: &[] });
            let call = Call { partition: *partition, ..harness.build_call(ticket) };
            match harness.store.execute_request(call, &request, &mut reply) {
                Outcome::Waiting(ticket) => assert!(waiting_reads.insert(ticket, read).is_none()),
                Outcome::WaitForCommit(version) => panic!("a read waits for the commit of version {version}"),
                _ => results.replies.push(String::from_utf8(reply).unwrap()),
            }
        }
        results.peak_reply_count = results.peak_reply_count.max(results.replies.len() - old_reply_count);
        if waiting_reads.is_empty() {
            return results;
        }
        harness.finish_turn();
        let outputs: Vec<_> = (0..harness.host.jobs.len()).map(|_| harness.run_job(0)).collect();
        outputs.into_iter().for_each(|output| harness.deliver_output(output));
        results.peak_used_bytes = results.peak_used_bytes.max(harness.store.get_statistics().used_bytes);
        while let Some(StoreEvent::Ready(ticket)) = harness.store.poll_event() {
            ready_reads.push((waiting_reads.remove(&ticket).unwrap(), Some(ticket)));
        }
    }
    panic!("{} reads still wait", waiting_reads.len());
}

fn split_words(command: &str) -> Vec<String> {
    command.split(' ').map(str::to_owned).collect()
}

#[test]
fn long_members_leave_the_cache_after_their_removal_or_eviction() {
    let mut harness = open_harness(1 << 30);
    let add_member = |harness: &mut Harness, index| {
        harness.run_command(&format!("ZADD queue {index} {index:020000}"));
        harness.run_checkpoint();
        harness.run_turn();
    };
    for index in 0..500 {
        add_member(&mut harness, index);
        harness.run_command("ZREMRANGEBYRANK queue 0 -6");
    }
    assert!(harness.store.get_statistics().used_bytes < 1 << 20);
    let mut harness = open_harness(1 << 20);
    (0..500).for_each(|index| add_member(&mut harness, index));
    (0..100).for_each(|_| drop(harness.run_turn()));
    assert!(harness.store.get_statistics().used_bytes <= 1 << 20);
    assert_eq!(harness.run_command("ZCARD queue"), ":500\r\n");
}

/// Returns a harness with a list of about 7 MB in each of `keys`.
fn create_long_lists(keys: &[&str]) -> Harness {
    let settings = StoreSettings {
        memory_bytes: BUDGET_BYTES,
        max_inline_work: 2_000,
        max_inline_bytes: 128 << 10,
        ..Default::default()
    };
    let mut harness = Harness::new(settings, 1);
    let items = format!(" {}", "x".repeat(200)).repeat(100);
    for key in keys {
        (0..300).for_each(|_| drop(harness.run_command(&format!("RPUSH {key}{items}"))));
    }
    harness
}

#[test]
fn long_reads_of_many_partitions_share_one_budget() {
    let mut harness = create_long_lists(&["list"]);
    let ids = promote_copies(&mut harness, 12);
    let reads: Vec<_> = ids.into_iter().map(|id| (id, split_words("LPOS list absent"))).collect();
    let results = run_concurrent_reads(&mut harness, &reads);
    assert_eq!(results.replies, ["$-1\r\n"; 12]);
    // The lists have 85 MB. An aborted job has loaded one page of up to 2 MiB.
    assert!(results.peak_used_bytes < 6 * BUDGET_BYTES, "{} bytes", results.peak_used_bytes);
    assert_eq!(results.peak_reply_count, 1);
}

#[test]
fn long_read_that_lacks_memory_needs_no_commit() {
    let members: String = (0..2_000).map(|index| format!(" {index}")).collect();
    // The heap exceeds the shared budget of jobs unless the script sees the pending `SET`.
    let source = "local text, values = string.rep('a', 100000), {}
        for index = 1, redis.call('GET', KEYS[1]) or 200 do values[index] = text .. index end
        for index = 1, 200000 do end return #values + ARGV[1]";
    for (write, reply_index) in [("SET key 1", 6), ("SET key 199", 1), (&format!("SADD other{members}"), 1)] {
        let mut harness = open_harness(16 * BUDGET_BYTES);
        let mut ids = promote_copies(&mut harness, 6);
        ids.insert(1, PARTITION);
        harness.submit_command(write);
        let build_words = |id| {
            ["EVAL_RO", source, "1", "key", if id == PARTITION { "0" } else { "100" }].map(str::to_owned)
        };
        let reads: Vec<_> = ids.iter().map(|&id| (id, build_words(id).to_vec())).collect();
        // The replies are in the order of the first denials, so no read queues twice.
        let mut expected = [":300\r\n"; 7];
        expected[reply_index] = ":200\r\n";
        assert_eq!(run_concurrent_reads(&mut harness, &reads).replies, expected, "{write:.11}");
    }
}

#[test]
fn scripts_run_concurrently_only_if_their_heaps_fit_in_the_budget() {
    let mut harness = open_harness(16 * BUDGET_BYTES);
    let ids = promote_copies(&mut harness, 4);
    let source = "local text, values = string.rep('a', 100000), {}
        for index = 1, ARGV[1] do values[index] = text .. index end
        for index = 1, 200000 do end return #values";
    for (value_count, expected_concurrency) in [("5", 4), ("200", 1)] {
        let words = ["EVAL_RO", source, "1", "key", value_count].map(str::to_owned);
        let reads: Vec<_> = ids.iter().map(|&id| (id, words.to_vec())).collect();
        let results = run_concurrent_reads(&mut harness, &reads);
        assert_eq!(results.replies, vec![format!(":{value_count}\r\n"); 4]);
        assert_eq!(results.peak_reply_count, expected_concurrency);
    }
}

/// Returns a harness with 200 uncached strings of 500 kB, and their keys.
fn create_large_strings() -> (Harness, Vec<String>) {
    let settings =
        StoreSettings { memory_bytes: BUDGET_BYTES, max_inline_bytes: 512 << 10, ..Default::default() };
    let mut harness = Harness::new(settings, 1);
    let keys: Vec<_> = (0..200).map(|index| format!("{{t}}{index}")).collect();
    keys.iter().for_each(|key| drop(harness.run_command(&format!("SETRANGE {key} 500000 x"))));
    restart_cold(&mut harness);
    (harness, keys)
}

#[test]
fn short_requests_load_large_values_within_a_budget() {
    let (mut harness, keys) = create_large_strings();
    let reads: Vec<_> = keys.iter().map(|key| (PARTITION, split_words(&format!("TTL {key}")))).collect();
    let results = run_concurrent_reads(&mut harness, &reads);
    assert_eq!(results.replies, [":-1\r\n"; 200]);
    assert!(results.peak_used_bytes < 2 * BUDGET_BYTES, "{} bytes", results.peak_used_bytes);
}

#[test]
fn request_for_many_large_values_is_refused_before_it_has_loaded_them_all() {
    let (mut harness, keys) = create_large_strings();
    let build_read = |keys: &[String]| (PARTITION, split_words(&format!("EXISTS {}", keys.join(" "))));
    let results = run_concurrent_reads(&mut harness, &[build_read(&keys), build_read(&keys)]);
    assert!(results.replies.iter().all(|reply| reply.starts_with("-ERR uncached data size")));
    assert!(results.peak_used_bytes < 3 * BUDGET_BYTES, "{} bytes", results.peak_used_bytes);
    assert_eq!(run_concurrent_reads(&mut harness, &[build_read(&keys[100..114])]).replies, [":14\r\n"]);
}

#[test]
fn long_read_evicts_from_the_full_cache_that_its_job_holds() {
    let mut harness = create_long_lists(&["cached", "uncached"]);
    restart_cold(&mut harness);
    harness.run_command("LPOS cached absent");
    let read = (PARTITION, split_words("LPOS uncached absent"));
    let peak_bytes = run_concurrent_reads(&mut harness, &[read]).peak_used_bytes;
    assert!(peak_bytes <= BUDGET_BYTES / 2 * 3, "a cache of {peak_bytes} bytes exceeds the budget");
}

/// Submits `write` to each of `ids` at once, and logs all of them. Returns the most that had a payload at the same time.
fn run_concurrent_writes(harness: &mut Harness, ids: &[PartitionId], write: &str) -> usize {
    let mut last_versions: BTreeMap<_, _> = ids.iter().map(|&id| (id, harness.get_last_version())).collect();
    let mut ready_writes: Vec<_> = ids.iter().map(|&id| (id, None)).collect();
    let (mut waiting_writes, mut peak_count) = (BTreeMap::new(), 0);
    for _ in 0..2_000 {
        for (partition, ticket) in ready_writes.drain(..) {
            let next_version = Some(last_versions[&partition] + 1);
            let call = Call { partition, next_version, ..harness.build_call(ticket) };
            with_request(write, |request| {
                match harness.store.execute_request(call, request, &mut Vec::new()) {
                    Outcome::Waiting(ticket) => assert!(waiting_writes.insert(ticket, partition).is_none()),
                    outcome => assert!(matches!(outcome, Outcome::Write(_))),
                }
            });
        }
        if waiting_writes.is_empty() {
            return peak_count;
        }
        harness.finish_turn();
        let outputs: Vec<_> = (0..harness.host.jobs.len()).map(|_| harness.run_job(0)).collect();
        outputs.into_iter().for_each(|output| harness.deliver_output(output));
        let fragmented_writes = harness.store.list_fragmented_writes();
        peak_count = peak_count.max(fragmented_writes.len());
        for (id, _) in fragmented_writes {
            let version = last_versions.get_mut(&id).unwrap();
            if harness.store.take_fragment(id, *version + 1, Duration::ZERO).is_some() {
                *version += 1;
                harness.store.commit_version(id, *version);
            }
        }
        while let Some(StoreEvent::Ready(ticket)) = harness.store.poll_event() {
            ready_writes.push((waiting_writes.remove(&ticket).unwrap(), Some(ticket)));
        }
    }
    panic!("{} writes still wait", waiting_writes.len());
}

/// Returns a harness whose jobs share 16 MiB, and 12 further partitions.
fn create_write_harness() -> (Harness, Vec<PartitionId>) {
    let settings =
        StoreSettings { memory_bytes: 16 * BUDGET_BYTES, fragment_count: 16, ..Default::default() };
    let mut harness = Harness::new(settings, 1);
    let ids = promote_copies(&mut harness, 12);
    (harness, ids)
}

#[test]
fn large_writes_of_many_partitions_share_one_budget() {
    // The first fits twice besides the overdraft. The size of the last two is unknown before they run.
    let writes = [
        (format!("SET key {}", "x".repeat(2_500_000)), 3),
        (format!("SET key {}", "x".repeat(7_000_000)), 1),
        ("SETRANGE key 7000000 x".to_owned(), 1),
        ("SETRANGE key 2500000 x".to_owned(), 3),
    ];
    for (write, expected_count) in writes {
        let (mut harness, ids) = create_write_harness();
        assert_eq!(run_concurrent_writes(&mut harness, &ids, &write), expected_count, "{write:.20}");
    }
}

#[test]
fn stalled_write_leaves_the_overdraft_to_reads() {
    let (mut harness, ids) = create_write_harness();
    let call = Call { partition: ids[0], ..harness.build_call(None) };
    with_request("SETRANGE key 7000000 x", |request| {
        _ = harness.store.execute_request(call, request, &mut Vec::new())
    });
    harness.run_turn();
    assert_eq!(harness.store.list_fragmented_writes().len(), 1);
    let source = "local text, values = string.rep('a', 100000), {}
        for index = 1, 200 do values[index] = text .. index end
        for index = 1, 200000 do end return #values";
    let words = ["EVAL_RO", source, "1", "key"].map(str::to_owned);
    let reads: Vec<_> = ids[1..4].iter().map(|&id| (id, words.to_vec())).collect();
    assert_eq!(run_concurrent_reads(&mut harness, &reads).replies, [":200\r\n"; 3]);
}

#[test]
fn details_of_a_collection_without_its_header_are_read_in_parts() {
    let mut harness = open_harness(BUDGET_BYTES);
    for key in ["damaged", "intact"] {
        (0..100).for_each(|index| drop(harness.run_command(&format!("HSET {key} {index} value"))));
    }
    harness.run_checkpoint();
    let (mut header_key, mut batch) = (Vec::new(), WriteBatch::default());
    let key = Key::from_user(b"damaged");
    layout::write_header_key(&mut header_key, REPLICA, key, layout::compute_position(key.name));
    batch.push_operation(&[&header_key], None);
    harness.engine.apply_batch(&batch);
    let read_parts = |max_bytes| {
        let (snapshot, mut parts) = (harness.engine.open_snapshot(), Vec::new());
        let mut cursor = DetailsCursor::new(SupersededReplica {
            id: REPLICA,
            partition: PARTITION,
            reason: SupersessionReason::DamagedTable,
            log_start: None,
            last_entry: Default::default(),
            is_unconfirmed: false,
        });
        while !cursor.is_finished() {
            parts.push(
                String::from_utf8(cursor.read_lines(&harness.engine, snapshot, max_bytes).unwrap()).unwrap(),
            );
        }
        parts
    };
    let parts = read_parts(1);
    assert!(parts.iter().all(|part| part.lines().count() <= 1));
    assert_eq!(parts.concat().lines().count(), 101);
    assert_eq!([parts.concat()], read_parts(usize::MAX)[..]);
}
