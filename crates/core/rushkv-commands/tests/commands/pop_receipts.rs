//! The receipts of blocking pops, and the three writes that decide them.

use rushkv_commands::{Environment, MutationBuffer, admit_clear, list_open_receipts};
use rushkv_resp::limits::MAX_VALUE_BYTES;
use rushkv_types::{Epoch, Version};

use crate::partition::Partition;

const POP: &str = "RKV.POP {q} WITHRECEIPT BLPOP {q} 0";
const CONFIRM: &str = "RKV.CONFIRM {q} 2";
const RELEASE: &str = "RKV.RELEASE {q} 2 LPUSH {q} a";
const ABANDON: &str = "RKV.ABANDON {q} 2";

/// Returns a partition in which the pop with version 2 has taken the only item `a` of `{q}`.
fn pop_only_item() -> Partition {
    let mut partition = Partition::default();
    partition.is_cold = true;
    partition.check_script(&[("RPUSH {q} a", ":1"), (POP, "*2 $3 {q} $1 a")]);
    partition
}

fn count_open_receipts(partition: &mut Partition) -> usize {
    partition.is_cold = false;
    list_open_receipts(partition, 100).unwrap().len()
}

/// Runs `writes` after that pop. Returns how often `a` is in an open receipt, in its queue and in a dead letter.
fn count_copies(writes: &[&str]) -> [usize; 3] {
    let mut partition = pop_only_item();
    for write in writes {
        assert!(!partition.run_line(write).starts_with('-'), "{write}");
    }
    let [queued_count, dead_letter_count] = ["LRANGE {q} 0 -1", "HVALS {q}:rkv-undelivered"]
        .map(|read| partition.run_line(read).matches("$1 a").count());
    [count_open_receipts(&mut partition), queued_count, dead_letter_count]
}

#[test]
fn item_has_one_location_after_any_order_of_decisions() {
    for (writes, expected) in [
        (&[][..], [1, 0, 0]),
        (&[CONFIRM], [0, 0, 0]),
        (&[CONFIRM, ABANDON, RELEASE, CONFIRM], [0, 0, 0]),
        (&[RELEASE], [0, 1, 0]),
        (&[RELEASE, RELEASE, ABANDON, CONFIRM], [0, 1, 0]),
        (&[ABANDON], [0, 0, 1]),
        (&[ABANDON, ABANDON], [0, 0, 1]),
        (&[ABANDON, CONFIRM, ABANDON], [0, 0, 0]),
        (&[ABANDON, RELEASE, RELEASE, ABANDON], [0, 1, 0]),
        // An operator has processed the dead letter.
        (&[ABANDON, "DEL {q}:rkv-undelivered", RELEASE], [0, 0, 0]),
        (&["RKV.CONFIRM {q}:other 2", "RKV.ABANDON {q}:other 2", "RKV.CONFIRM {q} 1"], [1, 0, 0]),
        (&["DEL {q}", RELEASE], [0, 0, 0]),
        (&["DEL {q}", ABANDON], [0, 0, 0]),
        (&[ABANDON, "DEL {q}", RELEASE], [0, 0, 0]),
        (&["ZUNIONSTORE {q} 2 {q} {q}:new", RELEASE], [0, 0, 1]),
        (&["RPUSH {q} b", "RENAME {q} {q}:old", RELEASE], [0, 0, 1]),
        (&["RPUSH {q}:new b", "COPY {q}:new {q}", ABANDON, RELEASE], [0, 0, 1]),
    ] {
        assert_eq!(count_copies(writes), expected, "{writes:?}");
    }
}

#[test]
fn release_of_a_pop_that_has_not_committed_changes_nothing() {
    let mut partition = Partition::default();
    partition.pop_epoch = Some(Epoch(8));
    partition.check_script(&[
        ("RPUSH {q} a", ":1"),
        ("RKV.RELEASE {q} 2@7 LPUSH {q} a", ":0"),
        (POP, "*2 $3 {q} $1 a"),
        ("RKV.RELEASE {q} 2@7 LPUSH {q} a", ":0"),
        ("EXISTS {q} {q}:rkv-undelivered", ":0"),
        ("RKV.RELEASE {q} 2@8 LPUSH {q} a", ":1"),
    ]);
}

#[test]
fn released_item_regains_the_deadline_of_its_key_unless_that_has_passed() {
    for (elapsed_ms, expected) in [(20, ":30"), (50, ":-2")] {
        let mut partition = Partition::default();
        for line in ["RPUSH {q} a", "PEXPIRE {q} 50", POP] {
            partition.run_line(line);
        }
        partition.now += elapsed_ms;
        partition.run_line("RKV.RELEASE {q} 3 LPUSH {q} a");
        partition.check_script(&[("PTTL {q}", expected), ("EXISTS {q}:rkv-undelivered", ":0")]);
    }
}

#[test]
fn flush_cancels_an_open_receipt() {
    let mut partition = pop_only_item();
    (partition.version, partition.is_cold) = (partition.version + 1, false);
    let environment = Environment { next_version: partition.version, ..Environment::default() };
    let mut mutations = MutationBuffer::default();
    admit_clear(&partition, None, &environment, &mut Vec::new(), &mut mutations).unwrap();
    partition.apply_mutations(&mutations);
    partition.check_script(&[(ABANDON, ":0"), ("EXISTS {q}:rkv-undelivered", ":0")]);
    assert_eq!(count_open_receipts(&mut partition), 0);
}

#[test]
fn dead_letter_avoids_a_key_of_another_type_and_one_that_expires() {
    let mut partition = pop_only_item();
    partition.check_script(&[
        ("SADD {q} member", ":1"),
        ("SET {q}:rkv-undelivered text", "+OK"),
        ("HSET {q}:rkv-undelivered-1 field value", ":1"),
        ("PEXPIRE {q}:rkv-undelivered-1 5", ":1"),
    ]);
    partition.now += 10;
    partition.check_script(&[(RELEASE, "+DEADLETTER"), ("HGETALL {q}:rkv-undelivered-2", "*2 $3 2:0 $1 a")]);
}

#[test]
fn full_disk_refuses_no_write_of_a_receipt() {
    let mut partition = Partition::default();
    partition.run_line("ZADD {q} 1 a 2 b 3 c");
    partition.full_disk_error = Some("OOM full");
    partition.check_script(&[
        ("RKV.POP {q} WITHRECEIPT BZMPOP 0 1 {q} MIN COUNT 2", "*2 $3 {q} *2 *2 $1 a $1 1 *2 $1 b $1 2"),
        ("RKV.POP {q} WITHRECEIPT BZPOPMIN {q} 0", "*3 $3 {q} $1 c $1 3"),
        (ABANDON, "+DEADLETTER"),
        ("HMGET {q}:rkv-undelivered 2:0:1 2:1:2", "*2 $1 a $1 b"),
        ("RKV.CONFIRM {q} 3", ":1"),
        ("RKV.RELEASE {q} 2 ZADD {q} NX 2 b 1 a", ":2"),
        ("EXISTS {q}:rkv-undelivered", ":0"),
    ]);
}

#[test]
fn request_has_at_most_one_receipt() {
    let mut partition = Partition::default();
    partition.run_line("RPUSH {q} a b");
    let reply = partition.run_lines(&[POP, POP, "LLEN {q}"], &[]);
    assert_eq!(reply, "*3 *2 $3 {q} $1 a -ERR a request may have only one pop with a receipt :1");
    assert_eq!(count_open_receipts(&mut partition), 1);
}

#[test]
fn largest_items_become_a_dead_letter() {
    let (mut partition, item) = (Partition::default(), vec![b'a'; MAX_VALUE_BYTES]);
    partition.run_command(&[b"RPUSH", b"{q}", &item, &item, &item], None);
    assert!(partition.run_line("RKV.POP {q} WITHRECEIPT BLMPOP 0 1 {q} LEFT COUNT 3").starts_with("*2"));
    partition.check_script(&[(ABANDON, "+DEADLETTER"), ("HLEN {q}:rkv-undelivered", ":3")]);
}

#[test]
fn receipt_does_not_count_toward_the_limit_of_a_write() {
    let mut partition = Partition::default();
    for index in 0..300 {
        partition.run_line(&format!("ZADD {{q}} 1 {index}{}", "m".repeat(60_000)));
    }
    let reply = partition.run_line("RKV.POP {q} WITHRECEIPT BZMPOP 0 1 {q} MIN COUNT 300");
    assert!(reply.starts_with("*2"), "{reply:.100}");
    assert_eq!(count_open_receipts(&mut partition), 1);
}

#[test]
fn dead_letter_with_the_longest_field_names_fits_in_the_lowest_write_limit() {
    let mut partition = Partition::default();
    (partition.version, partition.pop_epoch) = (Version(1 << 62), Some(Epoch(1 << 62)));
    partition.max_write_bytes = Some(0);
    for members in (0..225_000).collect::<Vec<_>>().chunks(25_000) {
        let pairs: String =
            members.iter().map(|member| format!(" -1.2345678901234567e-100 {member}")).collect();
        partition.run_line(&format!("ZADD q{pairs}"));
    }
    assert!(partition.run_line("RKV.POP q WITHRECEIPT BZMPOP 0 1 q MIN COUNT 225000").starts_with("*2"));
    assert_eq!(partition.run_line(&format!("RKV.ABANDON q {}", partition.version)), "+DEADLETTER");
}

#[test]
fn large_dead_letter_gets_its_own_hash_without_reading_fields() {
    let mut partition = Partition::default();
    partition.run_line("HSET {q}:rkv-undelivered earlier item");
    partition.run_line(&format!("RPUSH {{q}}{}", " a".repeat(5000)));
    assert!(partition.run_line("RKV.POP {q} WITHRECEIPT BLMPOP 0 1 {q} LEFT COUNT 5000").starts_with("*2"));
    assert_eq!(partition.run_line("RKV.ABANDON {q} 3"), "+DEADLETTER");
    assert!(partition.read_count.get() < 10, "read_count is {}", partition.read_count.get());
    partition.check_script(&[
        ("HLEN {q}:rkv-undelivered-1", ":5000"),
        ("RKV.CONFIRM {q} 3", ":1"),
        ("EXISTS {q}:rkv-undelivered-1", ":0"),
        ("HLEN {q}:rkv-undelivered", ":1"),
    ]);
}
