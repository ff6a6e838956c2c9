//! What Valkey cannot be the reference for: partition time, versions, watches and exactly-once execution.

use rushkv_commands::{
    ONCE_RETENTION_MS, RequestBody, Watch, decode_mutations, find_command, get_commands, resolve_command,
};
use rushkv_resp::Protocol;
use rushkv_resp::native::{Batch, Envelope, MAX_ENVELOPE_LIFETIME_MS, parse_expired_reply};
use rushkv_types::{Random, Version, compute_slot};

use crate::generator::generate_command;
use crate::partition::{Partition, format_reply, split_words};

fn watch_key<'a>(partition: &mut Partition, key: &'a str) -> Watch<'a> {
    let key_version = partition.run_line(&format!("RKV.VERSION {key}"))[1..].parse().unwrap();
    Watch { key: key.as_bytes(), key_version, partition_version: partition.version }
}

fn increment_counter(partition: &mut Partition, sequence: u64, expires_at: u64) -> String {
    let envelope = Envelope { client_id: 7, session_slot: 1, sequence, expires_at };
    format_reply(&partition.run_command(&split_words("INCR counter"), Some(envelope)))
}

#[test]
fn expiry_ahead_of_partition_time_is_logged_even_if_the_reply_is_an_error() {
    for (line, expected) in [("GET k", "$-1"), ("RENAME k j", "-ERR no such key"), ("MGET k k", "*2 $-1 $-1")]
    {
        let mut partition = Partition::default();
        partition.run_line("SET k v PX 100");
        partition.now = 99;
        partition.check_script(&[("PTTL k", ":1")]);
        partition.now = 100;
        partition.check_script(&[(line, expected)]);
        assert_eq!((partition.version, partition.partition_time), (Version(2), 100), "after {line}");
    }
}

#[test]
fn expiry_behind_partition_time_is_a_plain_read() {
    let mut partition = Partition::default();
    partition.run_line("SET k v PX 100");
    (partition.now, partition.partition_time) = (100, 100);
    partition.check_script(&[("GET k", "$-1"), ("RKV.VERSION k", ":0")]);
    assert_eq!(partition.version, Version(1));
}

#[test]
fn ttl_counts_from_the_latest_time_and_ends_by_the_earliest() {
    let mut partition = Partition::default();
    (partition.now, partition.latest_wall_time) = (1_000, 1_100);
    partition.check_script(&[
        ("SET relative v PX 100", "+OK"),
        ("PTTL relative", ":100"),
        ("PEXPIRETIME relative", ":1200"),
        ("PEXPIRE relative 0", ":1"),
        ("EXISTS relative", ":0"),
        ("SET absolute v PXAT 1050", "+OK"),
        ("PTTL absolute", ":0"),
        ("EXISTS absolute", ":1"),
    ]);
}

/// A partition whose keys have all expired must answer like an empty one.
#[test]
fn expired_keys_behave_like_absent_keys() {
    let mut random = Random::new(1);
    for _ in 0..3000 {
        let (mut expired, mut empty) = (Partition::default(), Partition::default());
        for line in ["SET s1 1", "HSET h1 a 1 b 2", "SADD t1 a b", "ZADD z1 1 a 2 b", "ZADD mixed 1 a"] {
            expired.run_line(line);
            expired.run_line(&format!("PEXPIRE {} 10", line.split(' ').nth(1).unwrap()));
        }
        (expired.now, empty.now, expired.partition_time) = (10, 10, random.draw_between(9, 10));
        expired.is_cold = random.draw_chance(1, 2);
        let mut commands: Vec<_> = (0..8).map(|_| generate_command(&mut random)).collect();
        commands.retain(|arguments| resolve_command(arguments).is_ok());
        let (transaction, single_commands) =
            commands.split_at(random.draw_below(commands.len() as u64) as usize);
        assert_eq!(expired.run_transaction(transaction, &[]), empty.run_transaction(transaction, &[]));
        for arguments in single_commands {
            assert_eq!(expired.run_command(arguments, None), empty.run_command(arguments, None));
        }
    }
}

#[test]
fn versions_follow_writes() {
    Partition::default().check_script(&[
        ("RKV.IFVERSION k 0 HSET k a 1", ":1"),
        ("RKV.IFVERSION k 0 HSET k a 2", "-CONFLICT key is at version 1, expected 0"),
        ("HDEL k absent", ":0"),
        ("RKV.VERSION k", ":1"),
        ("RKV.IFVERSION k 1 EXPIRE k 100", ":1"),
        ("RENAME k j", "+OK"),
        ("RKV.VERSION k", ":0"),
        ("RKV.VERSION j", ":3"),
        ("RKV.IFVERSION k -1 GET k", "-ERR value is not an integer or out of range"),
        ("RKV.IFVERSION k 0 GET", "-ERR wrong number of arguments for 'get' command"),
        ("RKV.IFVERSION k 0 FLUSHALL", "-ERR 'flushall' cannot run inside 'rkv.ifversion'"),
        ("RKV.ONCE k id RKV.ONCE k id GET k", "-ERR 'rkv.once' cannot run inside 'rkv.once'"),
    ]);
}

#[test]
fn watch_detects_every_change() {
    let cases: [(&str, &[&str], &str); 6] = [
        ("present", &["SET other 1", "DEL other"], "*1 +PONG"),
        ("absent", &["SET other 1", "DEL other"], "*1 +PONG"),
        ("present", &["SET present 1"], "*-1"),
        ("present", &["DEL present"], "*-1"),
        ("absent", &["SET absent 1", "DEL absent"], "*-1"),
        ("absent", &["SET absent 1 PX 5"], "*-1"),
    ];
    for (key, lines, expected) in cases {
        let mut partition = Partition::default();
        partition.run_lines(&["SET present 1", "SET absent 1", "DEL absent"], &[]);
        let watch = watch_key(&mut partition, key);
        lines.iter().for_each(|line| drop(partition.run_line(line)));
        (partition.now, partition.is_cold) = (10, true);
        assert_eq!(partition.run_lines(&["PING"], &[watch]), expected, "{key} after {lines:?}");
    }
}

#[test]
fn watch_fails_when_the_key_expires() {
    let mut partition = Partition::default();
    partition.run_line("SET k v PX 5");
    let watch = watch_key(&mut partition, "k");
    partition.now = 5;
    assert_eq!(partition.run_lines(&["SET j 1"], &[watch]), "*-1");
    partition.check_script(&[("EXISTS j", ":0")]);
}

#[test]
fn expiry_that_fails_a_watch_survives_a_slower_clock() {
    for line in ["SET j 1", "PING"] {
        for is_cold in [false, true] {
            let mut partition = Partition::default();
            partition.run_lines(&["SET k v PX 5", "HSET h f v", "PEXPIRE h 5"], &[]);
            let watches = ["k", "absent", "h"].map(|key| watch_key(&mut partition, key));
            (partition.now, partition.is_cold) = (5, is_cold);
            assert_eq!(partition.run_lines(&[line], &watches), "*-1");
            // The time of a successor is only bounded by partition time.
            partition.now = partition.partition_time;
            partition.check_script(&[("EXISTS k h j", ":0")]);
        }
    }
}

#[test]
fn envelope_applies_a_write_once() {
    let mut partition = Partition::default();
    partition.is_cold = true;
    assert_eq!(increment_counter(&mut partition, 5, 1000), ":1");
    assert_eq!(partition.round_count, 1);
    partition.run_line("INCR counter");
    assert_eq!(increment_counter(&mut partition, 5, 1000), ":1");
    assert_eq!((partition.outcome_version, partition.version), (Version(1), Version(2)));
    assert_eq!(increment_counter(&mut partition, 6, 500), ":3");
    assert!(increment_counter(&mut partition, 5, 1000).starts_with("-EXPIRED"));
    let record = partition.run_line("RKV.VERSION s\0\0\0\0\0\0\0\x07\0\0\0\x01");
    assert_eq!(record, ":0", "the record is visible to users");
    partition.now = 1000;
    assert!(increment_counter(&mut partition, 7, 1000).starts_with("-EXPIRED"));
    partition.check_script(&[("GET counter", "$1 3")]);
}

#[test]
fn envelope_record_outlives_every_admitted_deadline() {
    let mut partition = Partition::default();
    increment_counter(&mut partition, 1, 1000);
    increment_counter(&mut partition, 2, 500);
    let record = partition.mutations.iter().last().unwrap().change;
    assert!(matches!(record, rushkv_commands::Change::PutHeader(header) if header.expires_at == Some(1000)));
}

#[test]
fn once_refuses_a_different_command_under_the_same_request_id() {
    let error = "-ERR request id 'id' was used for a different command";
    Partition::default().check_script(&[
        ("RKV.ONCE k id HSET k ab c", ":1"),
        ("RKV.ONCE k id HSET k ab d", error),
        ("RKV.ONCE k id HSET k a bc", error),
        ("RKV.ONCE k id HSETNX k ab c", error),
        ("RKV.ONCE k id DEL k", error),
        ("RKV.ONCE k id hset k ab c", ":1"),
        ("HGETALL k", "*2 $2 ab $1 c"),
    ]);
}

#[test]
fn once_repeats_the_first_reply_in_either_protocol() {
    let mut partition = Partition::default();
    partition.check_script(&[
        ("ZADD z 1 a 2 b 3 c", ":3"),
        ("RKV.ONCE z id ZPOPMIN z 1", "*2 $1 a $1 1"),
        ("RKV.ONCE z id ZPOPMIN z 1", "*2 $1 a $1 1"),
        ("RKV.ONCE z failed RKV.IFVERSION z 3 DEL z", "-CONFLICT key is at version 2, expected 3"),
        ("RKV.ONCE zi d ZPOPMAX z", "*2 $1 c $1 3"),
        ("RKV.ONCE z failed RKV.IFVERSION z 3 DEL z", "-CONFLICT key is at version 2, expected 3"),
    ]);
    partition.protocol = Protocol::Resp3;
    partition.now = ONCE_RETENTION_MS - 1;
    partition.check_script(&[("RKV.ONCE z id ZPOPMIN z 1", "*1 *2 $1 a ,1")]);
    partition.now = ONCE_RETENTION_MS;
    partition.check_script(&[("RKV.ONCE z id ZPOPMIN z 1", "*1 *2 $1 b ,2")]);
    assert_eq!(
        partition.run_lines(&["RKV.ONCE n id INCR n", "RKV.ONCE n id INCR n", "INCR n"], &[]),
        "*3 :1 :1 :2"
    );
}

#[test]
fn table_finds_names_and_keys() {
    for (index, spec) in get_commands().iter().enumerate() {
        assert_eq!(find_command(spec.name.to_uppercase().as_bytes()).unwrap().index, index);
    }
    for (line, expected_keys) in [
        ("MSET a 1 b 2", "a b"),
        ("ZUNIONSTORE a 2 b c WEIGHTS 1 2", "a b c"),
        ("ZMPOP 3 a MIN", ""),
        ("MEMORY USAGE a SAMPLES 0", "a"),
        ("RKV.ONCE a id RKV.IFVERSION b 1 RENAME c d", "a b c d"),
    ] {
        let keys = resolve_command(&split_words(line)).unwrap().get_keys().join(&b' ');
        assert_eq!(format_reply(&keys), expected_keys);
    }
    let find_slot = |line| resolve_command(&split_words(line)).unwrap().compute_slot();
    assert_eq!(find_slot("MGET {a}1 {a}2"), Ok(Some(compute_slot(b"a"))));
    assert_eq!(find_slot("PING"), Ok(None));
    assert!(find_slot("RKV.ONCE a id GET b").unwrap_err().as_bytes().starts_with(b"CROSSSLOT"));
}

#[test]
fn damaged_mutations_never_decode_to_the_original() {
    let mut partition = Partition::default();
    partition.run_lines(&["ZADD z 1 a", "SET s v EX 9", "ZADD z 2 a", "DEL z"], &[]);
    let original: Vec<_> = partition.mutations.iter().map(Ok).collect();
    let bytes = partition.mutations.as_bytes();
    for index in 0..bytes.len() {
        assert_ne!(decode_mutations(&bytes[..index]).collect::<Vec<_>>(), original);
        let mut damaged = bytes.to_vec();
        damaged[index] ^= 0xff;
        assert_ne!(decode_mutations(&damaged).collect::<Vec<_>>(), original);
    }
}

/// Returns a watch whose partition version is older than all writes, as that of a connection's first `WATCH` may be.
fn watch_key_later<'a>(partition: &mut Partition, key: &'a str) -> Watch<'a> {
    let reply: i64 = partition.run_line(&format!("RKV.VERSION {key} WATCH"))[1..].parse().unwrap();
    Watch {
        key: key.as_bytes(),
        key_version: Version(reply.cast_unsigned()),
        partition_version: Version::NONE,
    }
}

#[test]
fn watch_of_an_expired_or_deleted_key_detects_only_later_changes() {
    let changes: [(&[&str], &str); 5] = [
        (&[], "*1 +PONG"),
        // This deletes an expired key, as the sweep does.
        (&["DEL k", "SET other 1"], "*1 +PONG"),
        (&["SET k 1"], "*-1"),
        (&["SET k 1", "DEL k"], "*-1"),
        (&["SET k 1 PX 5"], "*-1"),
    ];
    for (removal, partition_time) in [("PEXPIRE k 5", 0), ("PEXPIRE k 5", 10), ("DEL k", 10)] {
        for (lines, expected) in changes {
            let mut partition = Partition::default();
            partition.check_script(&[("SET k v", "+OK"), (removal, ":1")]);
            (partition.now, partition.partition_time) = (10, partition_time);
            let watch = watch_key_later(&mut partition, "k");
            lines.iter().for_each(|line| drop(partition.run_line(line)));
            partition.now = 20;
            assert_eq!(partition.run_lines(&["PING"], &[watch]), expected, "{removal}, then {lines:?}");
        }
    }
    let failing_watch = Watch { key: b"k", key_version: Version::MAX, partition_version: Version::MAX };
    assert_eq!(Partition::default().run_lines(&["PING"], &[failing_watch]), "*-1");
}

#[test]
fn full_disk_refuses_a_new_write_but_repeats_a_stored_reply() {
    for is_cold in [false, true] {
        let mut partition = Partition::default();
        partition.check_script(&[("RKV.ONCE n a INCR n", ":1")]);
        assert_eq!(increment_counter(&mut partition, 1, 1000), ":1");
        (partition.is_cold, partition.full_disk_error) = (is_cold, Some("OOM"));
        partition.check_script(&[("RKV.ONCE n a INCR n", ":1"), ("RKV.ONCE n b INCR n", "-OOM")]);
        assert_eq!(partition.run_lines(&["RKV.ONCE n a INCR n", "GET n"], &[]), "*2 :1 $1 1");
        assert_eq!(partition.run_lines(&["DEL n", "INCR n"], &[]), "-OOM");
        assert_eq!(increment_counter(&mut partition, 1, 1000), ":1");
        assert_eq!(increment_counter(&mut partition, 2, 1000), "-OOM");
        assert_eq!(partition.version, Version(2), "a refusal was recorded");
        partition.full_disk_error = None;
        partition.check_script(&[("RKV.ONCE n b INCR n", ":2")]);
        assert_eq!(increment_counter(&mut partition, 2, 1000), ":2");
    }
}

#[test]
fn envelope_with_a_distant_deadline_stores_nothing() {
    let mut partition = Partition::default();
    partition.now = 5;
    for expires_at in [u64::MAX, 6 + MAX_ENVELOPE_LIFETIME_MS] {
        let reply = increment_counter(&mut partition, 1, expires_at);
        assert_eq!(parse_expired_reply(reply.as_bytes()), Some(5), "{reply}");
        assert!(partition.mutations.is_empty());
    }
    assert_eq!(increment_counter(&mut partition, 1, 5 + MAX_ENVELOPE_LIFETIME_MS), ":1");
}

#[test]
fn batch_ends_before_a_ttl_that_depends_on_disagreeing_clocks() {
    for (text, expected, count) in [
        ("INCR n; MULTI; INCR n; PTTL k; EXEC; INCR n", "*1 :1", ":1"),
        ("PTTL k; INCR n", "", ":0"),
        ("TTL k; INCR n", "*2 :9 :1", ":1"),
    ] {
        for is_cold in [false, true] {
            let mut partition = Partition::default();
            partition.run_line("SET k v PXAT 10000");
            (partition.now, partition.latest_wall_time) = (1_000, 1_200);
            (partition.is_doubt_new, partition.is_cold) = (true, is_cold);
            let arguments: Vec<_> = text.split("; ").map(split_words).collect();
            let commands: Vec<_> = arguments.iter().map(|words| resolve_command(words).unwrap()).collect();
            let batch = Batch { max_reply_bytes: 1_000, predecessor: None };
            let reply = partition.run_request(RequestBody::Batch(&commands, batch), None);
            assert_eq!(format_reply(&reply), expected);
            assert_eq!(partition.run_line("INCRBY n 0"), count);
        }
    }
}
