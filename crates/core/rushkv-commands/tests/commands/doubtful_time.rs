//! Requests while the true time may be anywhere from 1,000 to 5,000. An empty reply means that the request waits.

use rushkv_commands::Watch;
use rushkv_types::Version;

use crate::partition::Partition;

/// Returns a partition whose deadlines are before, in, just after and far after the doubt.
fn create_partition() -> Partition {
    let mut partition = Partition::default();
    for line in
        ["SET past v PXAT 1000", "SET doubtful v PXAT 5000", "SET near v PXAT 5001", "SET far v PXAT 45000"]
    {
        partition.run_line(line);
    }
    partition.check_script(&[("RPUSH list a", ":1"), ("PEXPIREAT list 1001", ":1"), ("SET plain v", "+OK")]);
    (partition.now, partition.latest_wall_time) = (1_000, 5_000);
    partition
}

#[test]
fn request_that_depends_on_the_doubt_has_no_reply_and_no_effect() {
    for line in [
        "GET doubtful",
        "EXISTS plain doubtful",
        "DEL plain doubtful",
        "APPEND doubtful x",
        "PERSIST doubtful",
        "SET doubtful w NX",
        "SET doubtful w KEEPTTL",
        "SET doubtful w GET",
        "RENAME doubtful other",
        "RKV.VERSION doubtful",
        "RKV.ONCE doubtful id APPEND doubtful x",
        "LPOP list",
        "BLPOP list 0",
        "EVAL redis.call([[SET]],[[{doubtful}:a]],1);pcall(redis.pcall,[[GET]],KEYS[1]) 1 doubtful",
        "PTTL near",
        "SET other v PX 39999",
        "PEXPIRE plain 39999",
        "GETEX plain EX 39",
        "PEXPIRE far 42000 GT",
    ] {
        let mut partition = create_partition();
        assert_eq!(partition.run_line(line), "", "{line}");
        assert!(partition.mutations.is_empty(), "{line}");
    }
}

#[test]
fn request_that_is_far_from_the_doubt_is_answered() {
    for (line, expected) in [
        ("EXISTS past", ":0"),
        ("EXISTS near far plain", ":3"),
        ("PEXPIRETIME near", ":5001"),
        ("PTTL far", ":40000"),
        ("SET doubtful w", "+OK"),
        ("MSET doubtful w list w", "+OK"),
        ("SET other v PX 40000", "+OK"),
        ("SET other v PXAT 3000", "+OK"),
        ("PEXPIRE absent 10", ":0"),
        ("PEXPIRE plain 0", ":1"),
        ("RKV.ONCE n id INCR n", ":1"),
    ] {
        assert_eq!(create_partition().run_line(line), expected, "{line}");
    }
}

#[test]
fn long_ttl_waits_while_the_doubt_is_new() {
    let mut partition = create_partition();
    partition.is_doubt_new = true;
    partition.check_script(&[("PTTL far", ""), ("SET other v EX 3600", ""), ("EXISTS far", ":1")]);
}

#[test]
fn transaction_waits_for_a_watched_key_whose_deadline_is_doubtful() {
    let mut partition = create_partition();
    let watch = Watch { key: b"doubtful", key_version: Version(2), partition_version: partition.version };
    assert_eq!(partition.run_lines(&["INCR n"], &[watch]), "");
    partition.latest_wall_time = partition.now;
    assert_eq!(partition.run_lines(&["INCR n"], &[watch]), "*1 :1");
}

#[test]
fn timestamp_waits_unless_the_doubt_is_indefinite() {
    let mut partition = create_partition();
    partition.check_script(&[("XADD s 1 f v", "$3 1-0"), ("XGROUP CREATE s g 0", "+OK")]);
    for line in [
        "TIME",
        "EVAL return(redis.call('TIME')) 1 s",
        "XREADGROUP GROUP g first STREAMS s >",
        "XCLAIM s g first 0 1 FORCE",
        "XAUTOCLAIM s g first 0 0",
    ] {
        assert_eq!(partition.run_line(line), "", "{line}");
        assert!(partition.mutations.is_empty(), "{line}");
    }
    partition.is_doubt_indefinite = true;
    assert_eq!(partition.run_line("TIME"), "*2 $1 1 $1 0");
    partition.run_line("XREADGROUP GROUP g first STREAMS s >");
    partition.now = 1_100;
    partition.check_script(&[
        ("XCLAIM s g second 101 1 JUSTID", "*0"),
        ("XCLAIM s g second 100 1 JUSTID", "*1 $3 1-0"),
    ]);
}

#[test]
fn unconfirmed_time_delays_only_requests_that_depend_on_a_future_deadline() {
    for (line, expected) in [
        ("RPUSH list b", ""),
        ("PERSIST far", ""),
        ("SET far w KEEPTTL", ""),
        ("PEXPIREAT far 90000", ""),
        ("RENAME far other", ""),
        ("HPERSIST hash FIELDS 1 f", ""),
        ("HINCRBY hash f 1", ""),
        ("SET far w", "+OK"),
        ("APPEND past w", ":1"),
        ("APPEND plain w", ":2"),
        ("PEXPIREAT plain 90000", ":1"),
    ] {
        let mut partition = create_partition();
        partition.latest_wall_time = partition.now;
        assert_eq!(partition.run_line("HSETEX hash PXAT 45000 FIELDS 1 f 1"), ":1");
        partition.is_time_unconfirmed = true;
        assert_eq!(partition.run_line(line), expected, "{line}");
    }
}

#[test]
fn doubtful_field_delays_only_requests_that_depend_on_it() {
    for (line, expected) in [
        ("HGET hash plain", "$1 1"),
        ("HMGET hash far absent", "*2 $1 1 $-1"),
        ("HSET hash new 1", ":1"),
        ("HINCRBY hash plain 1", ":2"),
        ("HDEL hash plain", ":1"),
        ("HGET hash doubtful", ""),
        ("HSET hash new 1 doubtful 2", ""),
        ("HDEL hash plain doubtful", ""),
        ("HLEN hash", ""),
        ("HGETALL hash", ""),
        // The write would keep the TTL of a key that may have expired with its last field.
        ("HSET only new 1", ""),
        ("HGET list field", ""),
    ] {
        let mut partition = create_partition();
        partition.latest_wall_time = partition.now;
        partition.check_script(&[
            ("HSET hash plain 1", ":1"),
            ("HSETEX hash PXAT 3000 FIELDS 1 doubtful 1", ":1"),
            ("HSETEX hash PXAT 45000 FIELDS 1 far 1", ":1"),
            ("HSETEX only PXAT 3000 FIELDS 1 doubtful 1", ":1"),
        ]);
        partition.latest_wall_time = 5_000;
        assert_eq!(partition.run_line(line), expected, "{line}");
    }
}

/// Returns a partition with a hash that has more expired fields than one write can delete, and the key of that hash.
fn create_hash_with_long_key() -> (Partition, String) {
    let (mut partition, key) = (Partition::default(), "k".repeat(1_000));
    partition.run_line(&format!("HSET {key} plain 1"));
    for start in (0..20_000).step_by(1_000) {
        let fields: String = (start..start + 1_000).map(|index| format!(" {index} 1")).collect();
        assert_eq!(partition.run_line(&format!("HSETEX {key} PXAT 5000 FIELDS 1000{fields}")), ":1");
    }
    partition.now = 5_000;
    (partition, key)
}

#[test]
#[should_panic(expected = "the first attempt fails")]
fn known_issue_long_key_lowers_the_purge_limit_for_a_command_on_the_whole_hash() {
    let (mut partition, key) = create_hash_with_long_key();
    assert_eq!(partition.run_line(&format!("HLEN {key}")), ":1", "the first attempt fails");
}

#[test]
fn unexpired_field_is_usable_while_a_purge_is_incomplete() {
    let (mut partition, key) = create_hash_with_long_key();
    assert_eq!(partition.run_line(&format!("HGET {key} plain")), "$1 1");
    assert_eq!(partition.run_line(&format!("HINCRBY {key} plain 1")), ":2");
    assert!(partition.run_line(&format!("HGET {key} 9999")).starts_with("-ERR"));
    assert_eq!(partition.run_line(&format!("HGETALL {key}")), "*2 $5 plain $1 2");
}

#[test]
#[should_panic(expected = "the entry is claimed early")]
fn known_issue_delivery_is_dated_early_while_half_of_the_clocks_are_behind() {
    let mut partition = create_partition();
    partition.is_doubt_indefinite = true;
    for line in ["XADD s 1 f v", "XGROUP CREATE s g 0", "XREADGROUP GROUP g first STREAMS s >"] {
        partition.run_line(line);
    }
    partition.now = partition.latest_wall_time;
    assert_eq!(partition.run_line("XCLAIM s g second 3000 1 JUSTID"), "*0", "the entry is claimed early");
}
