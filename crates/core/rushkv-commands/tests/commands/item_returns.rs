//! `RKV.RETURN` after the writes that can follow a blocking pop.

use rushkv_commands::{
    Environment, Key, MutationBuffer, ONCE_RETENTION_MS, PopSource, View, admit_clear, build_session_name,
};
use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_resp::native::Envelope;
use rushkv_resp::split_arguments;
use rushkv_types::{Epoch, Version};

use crate::partition::{Partition, format_reply, split_words};

/// Runs `writes`, where `+N` advances the time by N ms and `POP` is a blocking pop of `a`. Then returns `a`, and gives the
/// replies of `LRANGE` and `PTTL`.
fn describe_list_after_return(writes: &[&str]) -> String {
    let (mut partition, mut pop_version) = (Partition::default(), 0);
    (partition.now, partition.is_cold) = (1_000_000, true);
    for &write in writes {
        if let Some(duration_ms) = write.strip_prefix('+') {
            partition.now += duration_ms.parse::<u64>().unwrap();
        } else if write == "POP" {
            assert_eq!(partition.run_line("BLPOP q 0"), "*2 $1 q $1 a");
            pop_version = partition.outcome_version.0;
        } else {
            assert!(!partition.run_line(write).starts_with('-'), "{write}");
        }
    }
    partition.run_line(&format!("RKV.RETURN q {pop_version} LPUSH q a"));
    format!("{} {}", partition.run_line("LRANGE q 0 -1"), partition.run_line("PTTL q"))
}

#[test]
fn deletion_or_expiry_cancels_the_return() {
    for writes in [
        &["RPUSH q a", "POP", "DEL q q"][..],
        &["RPUSH q a", "POP", "EVAL redis.call('UNLINK',KEYS[1]) 1 q"],
        &["RPUSH q a b", "POP", "PEXPIRE q 0"],
        &["RPUSH q a b", "POP", "SET q value PX 5", "+5"],
        &["RPUSH q a", "PEXPIRE q 5", "POP", "+5"],
        &["RPUSH q a b", "POP", "PEXPIRE q 5", "+5"],
        &["RPUSH q a", "POP", "DEL q", "RPUSH q b", "BLPOP q 0"],
        &["RPUSH q a", "PEXPIRE q 5", "POP", "+5", "RPUSH q b", "BLPOP q 0"],
        &["RPUSH q a", "PEXPIRE q 5", "POP", "+5", "RPUSH q b", "PEXPIRE q 50", "LPOP q"],
    ] {
        assert_eq!(describe_list_after_return(writes), "*0 :-2", "{writes:?}");
    }
}

/// The error makes the process that has the item store a dead letter.
#[test]
fn return_fails_after_its_key_is_replaced_or_renamed() {
    for write in ["RENAME {q} {q}2", "RENAME {q}2 {q}", "COPY {q}2 {q} REPLACE", "ZUNIONSTORE {q} 1 {q}3"] {
        let mut partition = Partition::default();
        for line in ["RPUSH {q} a b", "BLPOP {q} 0", "RPUSH {q}2 c", write] {
            assert!(!partition.run_line(line).starts_with('-'), "{line}");
        }
        assert!(
            partition.run_line("RKV.RETURN {q} 2 LPUSH {q} a").starts_with("-ERR the pop with version 2"),
            "{write}"
        );
    }
}

#[test]
fn item_returns_with_the_latest_deadline_of_its_key() {
    for (writes, expected) in [
        (&["RPUSH q a", "POP", "DEL other", "+599000"][..], "*1 $1 a :-1"),
        (&["RPUSH q b", "BLPOP q 0", "DEL q", "RPUSH q a", "POP"], "*1 $1 a :-1"),
        (&["RPUSH q a", "PEXPIRE q 50", "POP", "+20"], "*1 $1 a :30"),
        (&["RPUSH q a b", "POP", "PEXPIRE q 50", "LPOP q"], "*1 $1 a :50"),
        (&["RPUSH q a b", "PEXPIRE q 50", "POP", "PERSIST q", "+60"], "*2 $1 a $1 b :-1"),
        (&["RPUSH q a b", "POP", "BLMPOP 0 1 q LEFT"], "*1 $1 a :-1"),
    ] {
        assert_eq!(describe_list_after_return(writes), expected, "{writes:?}");
    }
}

#[test]
fn flush_cancels_the_return_of_a_member() {
    let mut partition = Partition::default();
    partition.check_script(&[
        ("ZADD q 1 a 2 b", ":2"),
        ("BZPOPMIN q 0", "*3 $1 q $1 a $1 1"),
        ("ZREMRANGEBYRANK q 0 -1", ":1"),
        ("RKV.RETURN q 2 ZADD q NX 1 a", ":1"),
        ("BZMPOP 0 1 q MIN", "*2 $1 q *1 *2 $1 a $1 1"),
        ("RKV.RETURN q 5 SET q a", "-ERR syntax error"),
    ]);
    partition.version += 1;
    let environment = Environment { next_version: partition.version, ..Environment::default() };
    let mut mutations = MutationBuffer::default();
    admit_clear(&partition, None, &environment, &mut Vec::new(), &mut mutations).unwrap();
    partition.apply_mutations(&mutations);
    partition.check_script(&[("RKV.RETURN q 5 ZADD q NX 1 a", ":0"), ("EXISTS q", ":0")]);
}

#[test]
fn return_with_an_epoch_needs_a_committed_pop_of_that_epoch() {
    let mut partition = Partition::default();
    assert!(partition.run_line("RKV.RETURN q 2@7 LPUSH q a").starts_with("-ERR the key has had no"));
    partition.check_script(&[("RPUSH q a b", ":2")]);
    for epoch in [7, 9] {
        partition.pop_epoch = Some(rushkv_types::Epoch(epoch));
        partition.run_line("BLPOP q 0");
    }
    partition.check_script(&[
        ("RKV.RETURN q 3@7 LPUSH q b", ":0"),
        ("RKV.RETURN q 2@8 LPUSH q a", ":0"),
        ("RKV.RETURN q 2@7 LPUSH q a", ":1"),
        ("RKV.RETURN q 2@7 LPUSH q a", ":0"),
        ("LRANGE q 0 -1", "*1 $1 a"),
    ]);
}

#[test]
fn return_with_an_epoch_that_precedes_those_of_a_full_record_fails() {
    let mut partition = Partition::default();
    for epoch in 1..=33 {
        partition.pop_epoch = Some(rushkv_types::Epoch(epoch));
        partition.run_line("RPUSH q a");
        partition.run_line("BLPOP q 0");
    }
    assert!(partition.run_line("RKV.RETURN q 2@1 LPUSH q a").starts_with("-ERR the pop with epoch 1"));
    partition.check_script(&[("RKV.RETURN q 4@2 LPUSH q a", ":1")]);
}

#[test]
fn repeated_return_has_no_effect_after_any_time() {
    let mut partition = Partition::default();
    partition.run_line("RPUSH q a b");
    let [first, second] = [(); 2].map(|()| {
        partition.run_line("BLPOP q 0");
        partition.outcome_version
    });
    for expected in [[":1", ":2"], [":0", ":0"]] {
        let replies = [(second, "b"), (first, "a")]
            .map(|(version, item)| partition.run_line(&format!("RKV.RETURN q {version} LPUSH q {item}")));
        assert_eq!(replies, expected);
        partition.now += 2 * ONCE_RETENTION_MS;
    }
    // The sweep deletes the list of returns, but further pops keep the record of the key.
    let mut mutations = MutationBuffer::default();
    let key = Key::from_hidden(b"uq");
    mutations.push_key_deletion(key, &partition.get_header(key).unwrap().unwrap());
    partition.apply_mutations(&mutations);
    assert!(partition.run_line(&format!("RKV.RETURN q {second} LPUSH q b")).starts_with("-ERR"));
    assert_eq!(partition.run_line("LRANGE q 0 -1"), "*2 $1 a $1 b");
}

#[test]
fn return_fails_if_a_later_pop_has_replaced_its_swept_record() {
    for swept_names in [&[&b"qq"[..]][..], &[b"qq", b"p"]] {
        let mut partition = Partition::default();
        partition.check_script(&[("RPUSH q a b", ":2"), ("BLPOP q 0", "*2 $1 q $1 a")]);
        let mut mutations = MutationBuffer::default();
        for key in swept_names.iter().map(|name| Key::from_hidden(name)) {
            mutations.push_key_deletion(key, &partition.get_header(key).unwrap().unwrap());
        }
        partition.apply_mutations(&mutations);
        partition.run_line("BLPOP q 0");
        assert!(partition.run_line("RKV.RETURN q 2 LPUSH q a").starts_with("-ERR the pop with version 2"));
        partition.check_script(&[("DEL q", ":0"), ("RKV.RETURN q 2 LPUSH q a", ":0")]);
    }
}

#[test]
fn reply_of_a_native_pop_is_kept_for_as_long_as_its_items_may_return() {
    let mut partition = Partition::default();
    partition.run_line("RPUSH q a");
    let envelope = Envelope { sequence: 1, expires_at: 1_000, ..Envelope::default() };
    partition.run_command(&split_words("BLPOP q 0"), Some(envelope));
    let record = partition.get_header(Key::from_hidden(&build_session_name(envelope))).unwrap().unwrap();
    assert_eq!(record.expires_at, Some(ONCE_RETENTION_MS));
}

#[test]
fn pop_is_refused_unless_its_return_and_its_dead_letter_fit_in_a_request() {
    for (is_list, item_bytes, fitting_count, item_count) in
        [(true, 8_000_000, 4, 5), (true, 6, 300_000, 310_000), (false, 20_000, 1_000, 1_700)]
    {
        let (mut partition, filler) = (Partition::default(), "x".repeat(item_bytes - 6));
        let (push, pop, end, source) = match is_list {
            true => ("RPUSH q", "BLMPOP", "LEFT", PopSource::ListHead),
            false => ("ZADD q 1", "BZMPOP", "MIN", PopSource::SortedSet),
        };
        for index in 0..item_count {
            partition.run_line(&format!("{push} {index:06}{filler}"));
        }
        let mut pop_items =
            |count| partition.run_command(&split_words(&format!("{pop} 0 1 q {end} COUNT {count}")), None);
        assert!(pop_items(item_count).starts_with(b"-ERR"), "{pop} has taken {item_count} items");
        let reply = pop_items(fitting_count);
        let item_return = source.build_return(&reply, Version(u64::MAX)).unwrap();
        let dead_letter = item_return.encode_dead_letter(Some(Epoch(u64::MAX)));
        assert!(item_return.command.len().max(dead_letter.len()) <= MAX_REQUEST_BYTES);
        let reply = partition.run_command(&split_arguments(&dead_letter), None);
        assert_eq!(format_reply(&reply), format!(":{fitting_count}"));
        assert!(partition.mutations.as_bytes().len() <= MAX_REQUEST_BYTES);
    }
}
