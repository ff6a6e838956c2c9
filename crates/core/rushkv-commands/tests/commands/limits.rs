//! Size limits.

use std::sync::atomic::Ordering;

use rushkv_commands::{
    Environment, MAX_MUTATION_BYTES, MutationBuffer, Request, RequestBody, execute_request, resolve_command,
};
use rushkv_rdb::PayloadWriter;
use rushkv_resp::Protocol;
use rushkv_resp::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use rushkv_resp::native::Envelope;

use crate::hot_paths::MAX_ALLOCATION_BYTES;
use crate::partition::{Partition, format_reply};

#[test]
fn oversized_arguments_are_refused() {
    let mut partition = Partition::default();
    let (name, value) = ("n".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    let member_error = "-ERR field or member size of 65537 bytes exceeds the limit of 65536 bytes";
    let value_error = "-ERR value size of 8388609 bytes exceeds the limit of 8388608 bytes";
    partition.check_script(&[
        (&format!("HSET {name} {name} {value}"), ":1"),
        (&format!("SET k {value}"), "+OK"),
        (&format!("MGET k {name}n"), "-ERR key size of 65537 bytes exceeds the limit of 65536 bytes"),
        (&format!("HSET h a 1 {name}n 1"), member_error),
        (&format!("ZADD z NX 1 {name}n 2 b"), member_error),
        (&format!("RKV.ONCE z id ZADD z 1 {name}n"), member_error),
        (&format!("SET k {value}v"), value_error),
        ("APPEND k v", value_error),
        ("SETRANGE j 8388608 v", value_error),
    ]);
}

#[test]
fn blocking_pop_is_refused_if_its_dead_letter_would_exceed_a_write_with_its_long_key() {
    let (mut partition, key) = (Partition::default(), "k".repeat(60_000));
    for _ in 0..7 {
        partition.run_line(&format!("RPUSH {key}{}", format!(" {}", "v".repeat(40_000)).repeat(100)));
    }
    // The next primary may have less memory than this one, and then refuses a dead letter of 400 items.
    for item_count in [700, 400] {
        let reply = partition.run_line(&format!("BLMPOP 0 1 {key} LEFT COUNT {item_count}"));
        assert!(reply.starts_with("-ERR pop size of"), "{}", &reply[..40]);
    }
    let pop = format!("RKV.POP {key} WITHRECEIPT BLMPOP 0 1 {key} LEFT COUNT 324");
    assert!(partition.run_line(&pop).starts_with("*2"));
    partition.max_write_bytes = Some(0);
    assert_eq!(partition.run_line(&format!("RKV.ABANDON {key} {}", partition.version)), "+DEADLETTER");
}

#[test]
fn oversized_output_refuses_the_whole_request() {
    let mut partition = Partition::default();
    partition.run_line("SETRANGE k 8000000 v");
    let reply = partition.run_lines(&["SET j 1", "MGET k k k k k k k k k"], &[]);
    assert!(reply.starts_with("-ERR reply size of") && reply.ends_with("limit of 67108864 bytes"), "{reply}");
    let lines = ["k", "a", "b", "c", "d", "e", "f"].map(|key| format!("SETRANGE {key} 8000001 v"));
    let reply = partition.run_lines(&lines.each_ref().map(String::as_str), &[]);
    assert!(reply.starts_with("-ERR write size of") && reply.ends_with("limit of 50331648 bytes"), "{reply}");
    partition.check_script(&[("EXISTS j", ":0"), ("STRLEN k", ":8000001")]);
    partition.run_line(&format!("SADD t {}", "m".repeat(1000)));
    assert!(partition.run_line("SRANDMEMBER t -9223372036854775807").starts_with("-ERR reply size of"));
}

#[test]
fn memory_of_a_union_is_proportional_to_its_result() {
    let mut partition = Partition::default();
    let members: Vec<_> = (0..1000).map(|index| index.to_string()).collect();
    partition.run_line(&format!("SADD t {}", members.join(" ")));
    MAX_ALLOCATION_BYTES.set(0);
    partition.check_script(&[
        (&format!("SUNIONSTORE u{}", " t".repeat(1000)), ":1000"),
        (&format!("ZUNIONSTORE z 1000{}", " t".repeat(1000)), ":1000"),
        ("ZCOUNT z 1000 1000", ":1000"),
    ]);
    assert!(MAX_ALLOCATION_BYTES.get() < 1 << 20, "an allocation of {} bytes", MAX_ALLOCATION_BYTES.get());
}

#[test]
fn restore_accepts_the_dump_of_the_longest_list_that_one_request_can_write() {
    let run_restore = |item_count| {
        let mut writer = PayloadWriter::start_list(item_count);
        (0..item_count).for_each(|_| writer.write_string(b""));
        let arguments = [b"RESTORE", b"k".as_slice(), b"0", &writer.finish_payload()];
        let request =
            Request::new(RequestBody::Command(resolve_command(&arguments).unwrap()), None, Protocol::Resp2);
        let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
        execute_request(&Partition::default(), &request, &Environment::default(), &mut reply, &mut mutations)
            .unwrap();
        (format_reply(&reply), mutations.as_bytes().len())
    };
    let item_bytes = run_restore(2000).1 / 1000 - run_restore(1000).1 / 1000;
    let max_item_count = (MAX_MUTATION_BYTES / item_bytes) as u64;
    assert_eq!(run_restore(max_item_count - 100).0, "+OK");
    assert!(run_restore(max_item_count + 100).0.starts_with("-ERR write size of"));
}

#[test]
fn envelope_does_not_lower_the_limit_of_a_reply() {
    let mut partition = Partition::default();
    let item = "v".repeat(MAX_VALUE_BYTES - 100);
    (0..8).for_each(|_| drop(partition.run_line(&format!("RPUSH k {item}"))));
    let envelope = Envelope { client_id: 7, session_slot: 1, sequence: 1, expires_at: 100 };
    for _ in 0..2 {
        let reply = partition.run_command(&["LPOP", "k", "8"].map(str::as_bytes), Some(envelope));
        assert!(
            reply.starts_with(b"*8\r\n") && reply.len() > 8 * item.len(),
            "{}",
            format_reply(&reply[..80])
        );
    }
}

#[test]
fn long_padding_moves_a_request_to_a_job() {
    let mut partition = Partition::default();
    partition.work_limit = Some(16_384);
    assert!(partition.run_lines(&["SETRANGE k 1000000 v"; 7], &[]).ends_with(":1000001"));
    assert_eq!(partition.round_count, 1);
}

#[test]
fn restore_reserves_memory_for_its_decoded_payload() {
    let mut writer = PayloadWriter::start_set(100_000);
    (0..100_000u32).for_each(|index| writer.write_string(&index.to_le_bytes()));
    let (mut partition, payload) = (Partition::default(), writer.finish_payload());
    MAX_ALLOCATION_BYTES.set(0);
    assert_eq!(partition.run_command(&[b"RESTORE", b"k", b"0", &payload], None), b"+OK\r\n");
    let used_bytes = MAX_ALLOCATION_BYTES.get() + partition.mutations.as_bytes().len();
    let reserved_bytes = partition.reserved_bytes.load(Ordering::Relaxed);
    assert!(
        (used_bytes..4 * used_bytes).contains(&reserved_bytes),
        "{reserved_bytes} bytes reserved, {used_bytes} used"
    );
}

#[test]
fn repeated_changes_of_a_string_count_once() {
    let (mut partition, line) = (Partition::default(), format!("APPEND key {}", "v".repeat(100)));
    partition.work_limit = Some(16_384);
    let mut lines = vec![line.as_str(); 1100];
    lines.splice(1..1, ["SET other 1", "DEL other", "SADD other member", "SET deleted 1", "DEL deleted"]);
    assert!(partition.run_lines(&lines, &[]).ends_with(":110000"));
    assert_eq!(partition.round_count, 1, "the copies must move the transaction to a job");
    partition.check_script(&[("STRLEN key", ":110000"), ("SCARD other", ":1"), ("EXISTS deleted", ":0")]);

    let source = "for i = 1, 20 do redis.call('SETRANGE', KEYS[1], 4000000 + i, 'v') redis.call('EXPIRE', KEYS[1], i) end";
    partition.run_command(&["EVAL", source, "1", "key"].map(str::as_bytes), None);
    partition.check_script(&[("STRLEN key", ":4000021"), ("TTL key", ":20")]);
}

#[test]
fn long_stored_reply_moves_its_retry_to_a_job() {
    let envelope = Envelope { client_id: 7, session_slot: 1, sequence: 1, expires_at: 100 };
    for (line, envelope) in [("GETDEL k", Some(envelope)), ("RKV.ONCE k id GETDEL k", None)] {
        let (mut partition, arguments) = (Partition::default(), line.split(' ').map(str::as_bytes));
        let arguments: Vec<_> = arguments.collect();
        partition.run_line("SETRANGE k 4000000 v");
        let reply = partition.run_command(&arguments, envelope);
        partition.work_limit = Some(16_384);
        assert!(partition.run_command(&arguments, envelope) == reply && reply.len() > 4_000_000);
        assert_eq!(partition.round_count, 1, "{line}");
    }
}
