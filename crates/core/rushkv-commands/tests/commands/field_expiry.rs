//! Fields whose deadlines pass. The comparison with Valkey covers the commands while none does.

use rushkv_commands::{Key, View, Watch};
use rushkv_types::Version;

use crate::partition::Partition;

fn create_sessions(is_cold: bool) -> Partition {
    let mut partition = Partition::default();
    (partition.now, partition.is_cold) = (1_000, is_cold);
    partition.check_script(&[
        ("HSETEX h PX 10 FIELDS 2 a 1 b 2", ":1"),
        ("HSETEX h PX 20 FIELDS 1 c 3", ":1"),
        ("HSETEX h PX 30 FIELDS 1 d 4", ":1"),
    ]);
    partition
}

#[test]
fn every_command_sees_a_field_expire_at_its_deadline() {
    for (line, before, after) in [
        ("HGET h a", "$1 1", "$-1"),
        ("HLEN h", ":4", ":2"),
        ("HPTTL h FIELDS 2 a c", "*2 :1 :11", "*2 :-2 :10"),
        ("HINCRBY h a 1", ":2", ":1"),
        ("HSET h a 5", ":0", ":1"),
        ("HDEL h a b", ":2", ":0"),
        ("RKV.VERSION h", ":3", ":4"),
        ("EVAL return(#redis.call('HKEYS',KEYS[1])) 1 h", ":4", ":2"),
    ] {
        for (now, expected, is_cold) in [(1_009, before, false), (1_010, after, false), (1_010, after, true)]
        {
            let mut partition = create_sessions(is_cold);
            partition.now = now;
            assert_eq!(partition.run_line(line), expected, "{line} at {now}");
        }
    }
}

#[test]
fn key_expires_with_its_last_field() {
    for (line, expected_deadline) in [
        ("HINCRBY h d 1", Some(1_030)),
        ("HDEL h d", Some(1_020)),
        ("HPEXPIRE h 5 FIELDS 2 c d", Some(1_010)),
        ("PEXPIRE h 15", Some(1_015)),
        ("HSET h a 1", None),
        ("HSETNX h e 1", None),
    ] {
        let mut partition = create_sessions(false);
        partition.run_line(line);
        let header = partition.get_header(Key::from_user(b"h")).unwrap().unwrap();
        assert_eq!(header.get_deadline(), expected_deadline, "{line}");
        partition.now = expected_deadline.unwrap_or(2_000);
        assert_eq!(
            partition.run_line("HLEN h"),
            if expected_deadline.is_some() { ":0" } else { ":1" },
            "{line}"
        );
    }
}

#[test]
fn expiry_of_a_field_fails_a_watch() {
    let mut partition = create_sessions(false);
    let watch = Watch { key: b"h", key_version: Version(3), partition_version: Version(3) };
    assert_eq!(partition.run_lines(&["GET other"], &[watch]), "*1 $-1");
    partition.now = 1_010;
    assert_eq!(partition.run_lines(&["GET other"], &[watch]), "*-1");
}

#[test]
fn doubtful_deadline_of_a_field_gives_no_reply() {
    let mut partition = create_sessions(false);
    partition.latest_wall_time = 100_000;
    partition.check_script(&[("HGET h a", ""), ("HSETEX other PX 10 FIELDS 1 a 1", "")]);
}

#[test]
fn repeated_reads_delete_any_number_of_expired_fields() {
    check_repeated_request(|partition| partition.run_line("HLEN h"), ":1");
    check_repeated_request(
        |partition| partition.run_line("EVAL return(redis.call('HLEN',KEYS[1])) 1 h"),
        ":1",
    );
    check_repeated_request(
        |partition| partition.run_line("RKV.ONCE h id EVAL return(redis.call('HLEN',KEYS[1])) 1 h"),
        ":1",
    );
    check_repeated_request(|partition| partition.run_lines(&["INCR n", "HLEN h"], &[]), "*2 :1 :1");
}

fn check_repeated_request(run_request: fn(&mut Partition) -> String, expected: &str) {
    let mut partition = Partition::default();
    for batch in 0..3 {
        let fields: String = (0..50_000).map(|index| format!(" {batch}.{index} v")).collect();
        assert_eq!(partition.run_line(&format!("HSETEX h PX 10 FIELDS 50000{fields}")), ":1");
    }
    partition.run_line("HSET h persistent v");
    partition.now = 10;
    assert!(run_request(&mut partition).starts_with("-ERR more fields have expired"));
    assert_eq!(run_request(&mut partition), expected);
}
