//! Who gets the stored reply of `RKV.ONCE`, and which releases read its records.

use rushkv_commands::{Change, Header, Key, MutationBuffer, ObjectType, View};
use rushkv_resp::Protocol;
use rushkv_types::Version;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::partition::{Partition, format_reply};

/// The name of the record of `RKV.ONCE k id`.
const RECORD_NAME: &[u8] = b"r\x01kid";
const LONG_DIGEST_MARKER: [u8; 8] = *b"script\0\x01";

fn hash_parts(parts: &[&str]) -> u64 {
    parts.iter().fold(0, |digest, part| xxh3_64_with_seed(part.as_bytes(), digest))
}

/// Returns a partition whose record has the long digest of `lists`, and the reply 7.
fn create_long_record(lists: &[&[&str]]) -> Partition {
    let mut hasher = sha1_smol::Sha1::new();
    for &parts in lists {
        hasher.update(&(parts.len() as u64).to_le_bytes());
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part.as_bytes());
        }
    }
    let value = [&[0][..], &LONG_DIGEST_MARKER, &hasher.digest().bytes(), b"\x04:7\r\n"].concat();
    create_partition_from_record(&value)
}

/// Returns a partition in which the record of `RKV.ONCE k id` has the stored `value`.
pub fn create_partition_from_record(value: &[u8]) -> Partition {
    let header = Header {
        object_type: ObjectType::String,
        expires_at: Some(100),
        version: Version::NONE,
        member_count: 0,
        value,
    };
    let (mut partition, mut mutations) = (Partition::default(), MutationBuffer::default());
    mutations.push_change(Key::from_hidden(RECORD_NAME), Change::PutHeader(header));
    partition.apply_mutations(&mutations);
    partition
}

fn set_key_prefixes(partition: &mut Partition, key_prefixes: &str) {
    partition.key_prefixes = key_prefixes.split_whitespace().map(Into::into).collect();
}

#[test]
fn record_of_any_command_has_the_format_of_release_0_2() {
    for parts in [&["incr", "k"][..], &["incr", "{k}other"], &["eval", "return(1)", "1", "k"]] {
        let mut partition = Partition::default();
        partition.check_script(&[(&format!("RKV.ONCE k id {}", parts.join(" ")), ":1")]);
        let record = partition.get_header(Key::from_hidden(RECORD_NAME)).unwrap().unwrap();
        assert_eq!(
            record.value,
            [&[0][..], &hash_parts(parts).to_le_bytes(), b"\x04:1\r\n"].concat(),
            "{parts:?}"
        );
    }
}

#[test]
fn record_with_a_long_digest_is_repeated() {
    create_long_record(&[&["incr"], &["{k}other"]]).check_script(&[("RKV.ONCE k id INCR {k}other", ":7")]);
    let script_digest = sha1_smol::Sha1::from("return(1)").digest().to_string();
    let mut partition = create_long_record(&[&["j", "k"], &[], &[&script_digest, "\x01"], &["1", "k"]]);
    set_key_prefixes(&mut partition, "k j");
    partition.check_script(&[("RKV.ONCE k id EVAL return(1) 1 k", ":7")]);
    set_key_prefixes(&mut partition, "k");
    assert!(partition.run_line("RKV.ONCE k id EVAL return(1) 1 k").starts_with("-ERR request id"));
}

#[test]
fn retry_of_a_script_needs_only_the_keys_that_it_has_used() {
    let line = "RKV.ONCE k id EVAL redis.call('GET','{k}a1')return(redis.call('INCR','{k}a2')) 1 k";
    let error = "-ERR request id 'id' has been executed, but its script may have used keys outside the user's key prefixes";
    for initial_prefixes in ["", "k {k}a {k}b"] {
        let mut partition = Partition::default();
        partition.is_cold = true;
        for (key_prefixes, expected) in [
            (initial_prefixes, ":1"),
            ("k {k}a", ":1"),
            ("k {k} other", ":1"),
            ("", ":1"),
            ("k {k}a1", error),
            ("k {k}a2", error),
        ] {
            set_key_prefixes(&mut partition, key_prefixes);
            partition.check_script(&[(line, expected), ("GET {k}a2", "$1 1")]);
        }
    }
}

#[test]
fn command_whose_short_digest_is_the_marker_matches_no_long_digest() {
    let value = 0xd116_c7bf_4f34_02ee_u64.to_le_bytes();
    assert_eq!(xxh3_64_with_seed(&value, hash_parts(&["set", "k"])).to_le_bytes(), LONG_DIGEST_MARKER);
    let mut partition = create_long_record(&[&["incr"], &["{k}secret"]]);
    partition.protocol = Protocol::Resp3;
    let reply = partition.run_command(&[b"RKV.ONCE", b"k", b"id", b"SET", b"k", &value], None);
    assert_eq!(format_reply(&reply), "-ERR request id 'id' was used for a different command");
}

#[test]
fn equal_short_digest_does_not_reveal_the_reply_for_another_key() {
    let value = 0x9464_6d93_e34a_5398_u64.to_le_bytes();
    assert_eq!(xxh3_64_with_seed(&value, hash_parts(&["set", "k"])), hash_parts(&["incr", "{k}secret"]));
    let mut partition = Partition::default();
    partition.check_script(&[("RKV.ONCE k id INCR {k}secret", ":1")]);
    let reply = partition.run_command(&[b"RKV.ONCE", b"k", b"id", b"SET", b"k", &value], None);
    assert_eq!(format_reply(&reply), "-ERR request id 'id' was used for a different command");
}

#[test]
fn command_with_another_key_than_that_of_its_record_has_a_guard() {
    for (line, has_guard) in [
        ("INCR k", false),
        ("GETDEL {k}b", true),
        ("LMOVE {k}b k LEFT LEFT", true),
        ("RKV.IFVERSION k 1 GETDEL {k}b", true),
    ] {
        let mut partition = Partition::default();
        partition.run_line(&format!("RKV.ONCE k id {line}"));
        assert_eq!(
            partition.get_header(Key::from_hidden(b"g\x01kid")).unwrap().is_some(),
            has_guard,
            "{line}"
        );
    }
}
