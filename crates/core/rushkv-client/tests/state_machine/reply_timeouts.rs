//! The reply timeout, and the fences of uncertain writes.

use rushkv_client::{CallError, FenceTable, Flow, Request};
use rushkv_commands::PopSource;
use rushkv_resp::encode_request;
use rushkv_resp::native::{Batch, DOUBTFUL_EXPIRY_REASON};
use rushkv_types::{
    Duration, FeatureVersion, PartitionId, Version, compute_slot, get_partition, get_slot_range,
};

use crate::cluster::{Cluster, PARTITION_COUNT};

const REPLY_TIMEOUT_MS: u64 = 1_500;

fn start_cluster(fences: &FenceTable) -> Cluster {
    Cluster::start_configured(|settings| {
        settings.reply_timeout = Some(Duration::from_millis(REPLY_TIMEOUT_MS));
        settings.fences = fences.clone();
    })
}

#[test]
fn write_fails_at_the_reply_timeout_if_its_primary_is_silent_or_holds_it() {
    for is_frozen in [true, false] {
        let mut cluster = start_cluster(&FenceTable::default());
        let server = &mut cluster.servers[2];
        (server.is_frozen, server.held_partition) = (is_frozen, Some(2));
        let write = cluster.submit_call(2, true);
        cluster.advance_time(REPLY_TIMEOUT_MS - 1);
        assert_eq!(cluster.results[write], None);
        cluster.advance_time(100);
        assert!(matches!(cluster.results[write], Some(Err(CallError::Uncertain(_)))));
        assert_eq!(cluster.client.get_call_count(), 0);
    }
}

#[test]
fn backlog_outlasts_the_reply_timeout_while_its_flow_gets_replies() {
    let mut cluster = start_cluster(&FenceTable::default());
    cluster.servers[2].is_slow = true;
    let slot = get_slot_range(PartitionId(2), PARTITION_COUNT).start;
    for call_count in 0..5_000 {
        let (flow, commands) =
            (Some(Flow { id: 1, call_count, is_continued: false }), format!("2 {call_count}"));
        let commands = commands.as_bytes();
        cluster.submit_request(Request { slot, is_write: true, flow, commands, ..Request::default() });
    }
    let mut finished_count = 0;
    for elapsed_ms in (0..6_000).step_by(100) {
        cluster.advance_time(100);
        let former_count = std::mem::replace(&mut finished_count, cluster.results.iter().flatten().count());
        assert!(elapsed_ms > 2 * REPLY_TIMEOUT_MS || finished_count < 5_000, "the backlog is too short");
        // The proxy does so.
        if finished_count > former_count {
            cluster.client.record_progress(cluster.now, 1);
        }
    }
    assert!(cluster.results.iter().all(|result| matches!(result, Some(Ok(_)))));
}

#[test]
fn write_has_a_deadline_unless_its_flow_has_a_large_backlog() {
    let mut cluster = start_cluster(&FenceTable::default());
    let slot = get_slot_range(PartitionId(2), PARTITION_COUNT).start;
    // Each case lists the flow ids and sizes of its writes, and whether the last one has a deadline.
    for (writes, has_deadline) in [
        (&[(1, 1_000_000)][..], true),
        (&[(1, 1_000_000), (1, 1_000_000)], false),
        (&[(1, 100_000), (1, 100_000)], true),
        (&[(1, 100_000), (1, 100_000), (1, 100_000), (1, 1)], false),
        (&[(1, 1_000_000), (2, 1)], true),
    ] {
        for &(id, size) in writes {
            let (flow, commands) =
                (Some(Flow { id, call_count: 0, is_continued: false }), format!("2 {}", "x".repeat(size)));
            let commands = commands.as_bytes();
            cluster.submit_request(Request { slot, is_write: true, flow, commands, ..Request::default() });
        }
        cluster.advance_time(100);
        assert!(cluster.results.iter().all(|result| matches!(result, Some(Ok(_)))));
        assert_eq!(
            cluster.servers[2].write_deadline < Duration::from_secs(3_600),
            has_deadline,
            "{writes:?}"
        );
    }
}

#[test]
fn first_write_of_a_bulk_load_has_no_deadline() {
    let mut cluster = start_cluster(&FenceTable::default());
    let (slot, commands) =
        (get_slot_range(PartitionId(2), PARTITION_COUNT).start, format!("2 {}", "x".repeat(1_000_000)));
    let flow = Some(Flow { id: 1, call_count: 0, is_continued: true });
    cluster.submit_request(Request {
        slot,
        is_write: true,
        flow,
        commands: commands.as_bytes(),
        ..Request::default()
    });
    cluster.advance_time(100);
    assert!(cluster.servers[2].write_deadline >= Duration::from_secs(3_600));
}

#[test]
fn calls_of_all_clients_that_share_a_fence_wait_for_it() {
    let fences = FenceTable::default();
    let [mut writer, mut reader] = [(); 2].map(|()| start_cluster(&fences));
    writer.servers[2].is_frozen = true;
    writer.submit_call(2, true);
    writer.advance_time(REPLY_TIMEOUT_MS + 100);
    let [fenced_read, other_read] = [2, 3].map(|partition| reader.submit_call(partition, false));
    reader.advance_time(500);
    assert_eq!([fenced_read, other_read].map(|read| reader.results[read].is_some()), [false, true]);
    // The fence outlasts the timeout of its own call.
    writer.advance_time(20_000);
    reader.advance_time(100);
    assert_eq!(reader.results[fenced_read], None);
    writer.servers[2].is_frozen = false;
    writer.advance_time(1_000);
    reader.advance_time(50);
    assert!(matches!(reader.results[fenced_read], Some(Ok(_))));
}

#[test]
fn write_with_a_doubtful_expiry_is_repeated_only_without_a_reply_timeout() {
    let error: &str = format!("-TRYAGAIN partition 2 {DOUBTFUL_EXPIRY_REASON}\r\n").leak();
    for (mut cluster, has_reply_timeout) in
        [(start_cluster(&FenceTable::default()), true), (Cluster::start_connected(), false)]
    {
        cluster.servers[2].call_error = Some(error);
        let write = cluster.submit_call(2, true);
        cluster.advance_time(100);
        assert_eq!(matches!(cluster.results[write], Some(Err(CallError::NotApplied(_)))), has_reply_timeout);
        cluster.servers[2].call_error = None;
        cluster.advance_time(1_000);
        assert_eq!(matches!(cluster.results[write], Some(Ok(_))), !has_reply_timeout);
    }
}

#[test]
fn items_of_an_uncertain_pop_are_returned_once_if_its_fence_shows_that_it_was_executed() {
    for is_executed in [true, false] {
        let mut cluster = start_cluster(&FenceTable::default());
        let (slot, mut commands) = (compute_slot(b"a"), Vec::new());
        let partition = get_partition(slot, PARTITION_COUNT).to_index();
        // The model has no lists. The strings in this reply are those of a pop.
        encode_request(&mut commands, &["MSET", "{a}:key", "a", "{a}:value", "item"]);
        encode_request(&mut commands, &["MGET", "{a}:key", "{a}:value"]);
        cluster.partitions[partition].store.version = Version(100);
        let batch = Some(Batch { max_reply_bytes: 1_000, predecessor: None });
        let pop_source = Some(PopSource::ListHead);
        let request =
            Request { slot, is_write: true, batch, pop_source, commands: &commands, ..Request::default() };
        let (server, pop) = (&mut cluster.servers[partition], cluster.results.len());
        (server.loses_output, server.is_frozen) = (is_executed, !is_executed);
        cluster.results.push(None);
        cluster.client.submit_abandonable_call(cluster.now, request, pop).unwrap();
        cluster.advance_time(REPLY_TIMEOUT_MS + 100);
        assert!(matches!(cluster.results[pop], Some(Err(CallError::Uncertain(_)))));
        cluster.move_primary(partition, (partition + 1) % 6);
        cluster.advance_time(2_000);
        let mut item_return = Vec::new();
        encode_request(&mut item_return, &["RKV.RETURN", "a", "101", "LPUSH", "a", "item"]);
        assert_eq!(cluster.partitions[partition].log, vec![item_return; usize::from(is_executed)]);
    }
}

#[test]
fn return_of_items_outlasts_the_expiry_of_its_envelope() {
    let mut cluster = start_cluster(&FenceTable::default());
    (0..PARTITION_COUNT).for_each(|partition| _ = cluster.submit_call(partition, false));
    cluster.advance_time(100);
    let item_return = PopSource::ListHead.build_return(b"*2\r\n$1\r\na\r\n$1\r\nb\r\n", Version(1)).unwrap();
    let partition = get_partition(item_return.slot, PARTITION_COUNT).to_index();
    cluster.servers[partition].held_partition = Some(partition);
    cluster.client.return_items(item_return.clone());
    cluster.advance_time(120_000);
    cluster.move_primary(partition, (partition + 1) % 6);
    cluster.advance_time(2_000);
    assert_eq!(cluster.partitions[partition].log, [item_return.command]);
}

#[test]
fn items_of_an_abandoned_pop_become_a_dead_letter_until_the_upgrade_is_finalized() {
    for version in [FeatureVersion::V0, FeatureVersion::V1] {
        let mut cluster = Cluster { feature_version: version, ..Cluster::new(1, |_| {}) };
        (0..PARTITION_COUNT).for_each(|partition| _ = cluster.submit_call(partition, false));
        cluster.advance_time(100);
        let (slot, mut commands) = (compute_slot(b"a"), Vec::new());
        let partition = get_partition(slot, PARTITION_COUNT).to_index();
        // The model has no lists. The strings in this reply are those of a pop.
        encode_request(&mut commands, &["MSET", "{a}:key", "a", "{a}:value", "item"]);
        encode_request(&mut commands, &["MGET", "{a}:key", "{a}:value"]);
        cluster.partitions[partition].store.version = Version(100);
        let batch = Some(Batch { max_reply_bytes: 1_000, predecessor: None });
        let pop_source = Some(PopSource::ListHead);
        let request =
            Request { slot, is_write: true, batch, pop_source, commands: &commands, ..Request::default() };
        let pop = cluster.results.len();
        cluster.results.push(None);
        cluster.servers[partition].is_frozen = true;
        let id = cluster.client.submit_abandonable_call(cluster.now, request, pop).unwrap().unwrap();
        cluster.advance_time(2);
        cluster.client.abandon_write(id);
        cluster.servers[partition].is_frozen = false;
        cluster.advance_time(100);
        assert!(matches!(cluster.results[pop], Some(Err(CallError::Uncertain(_)))), "{version:?}");
        let reply = b"*2\r\n$1\r\na\r\n$4\r\nitem\r\n";
        let item_return = PopSource::ListHead.build_return(reply, Version(101)).unwrap();
        let expected = if version == FeatureVersion::V0 {
            item_return.encode_dead_letter(None)
        } else {
            item_return.command
        };
        assert_eq!(cluster.partitions[partition].log, [expected], "{version:?}");
    }
}

#[test]
fn maximum_timeouts_do_not_overflow() {
    let mut cluster = Cluster::start_configured(|settings| {
        (settings.call_timeout, settings.connection_timeout) = (Duration::MAX, Duration::MAX);
        (settings.expiry_margin, settings.max_queue_delay) = (Duration::MAX, Duration::MAX);
        settings.reply_timeout = Some(Duration::MAX);
    });
    let calls = [true, false].map(|is_write| cluster.submit_call(2, is_write));
    cluster.advance_time(1_000);
    assert!(calls.iter().all(|&call| matches!(cluster.results[call], Some(Ok(_)))));
}
