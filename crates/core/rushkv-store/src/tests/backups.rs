//! A backup's cache, which follows the log of a primary.

use rushkv_types::storage::is_continued_payload;
use rushkv_types::{Random, Version};

use super::harness::{Harness, PARTITION, with_request};
use crate::{Call, Outcome, StoreEvent, StoreSettings, compute_untouched_time};

const READS: [&str; 4] = ["MGET a b", "HGETALL h", "HGET h 3", "ZRANGE z 0 -1"];

/// Runs `command`, and the job that may apply it.
fn run_write(primary: &mut Harness, command: &str) {
    primary.run_command(command);
    primary.run_turn();
}

fn open_primary(settings: StoreSettings, commands: &[&str]) -> Harness {
    let mut primary = Harness::new(settings, 1);
    commands.iter().for_each(|command| run_write(&mut primary, command));
    primary
}

/// Returns a backup of `primary` whose engine and cache are at version 0.
fn open_backup(settings: StoreSettings, primary: &Harness) -> Harness {
    let mut backup = Harness::new(settings, 2);
    backup.store.demote_partition(PARTITION);
    backup.log = primary.log.clone();
    let entries = backup.build_unapplied_entries();
    backup.store.open_backup(&mut backup.host, PARTITION, entries);
    backup
}

fn commit_next_entry(backup: &mut Harness) {
    let entry = backup.log[backup.committed_version.0 as usize].clone();
    backup.committed_version += 1;
    backup.store.commit_backup_entry(PARTITION, backup.committed_version, entry);
}

fn promote_backup(backup: &mut Harness) {
    let entries = backup.build_unapplied_entries();
    backup.store.promote_partition(&mut backup.host, PARTITION, entries);
}

/// Returns a primary after random writes, and the replies to [`READS`] at each of its versions.
fn run_random_writes(random: &mut Random) -> (Harness, Vec<[String; 4]>) {
    let settings = StoreSettings { max_inline_bytes: 60, fragment_count: 3, ..Default::default() };
    let (mut primary, mut replies) = (open_primary(settings, &[]), Vec::new());
    for index in 0..150 {
        replies.push(READS.map(|read| primary.run_command(read)));
        let member = random.draw_below(8);
        run_write(
            &mut primary,
            &match random.draw_below(12) {
                0..3 => format!("MSET a {index} b {index}"),
                3..6 => {
                    format!("HSET h {member} {index} last {}", "x".repeat(random.draw_below(80) as usize + 1))
                }
                6..8 => format!("HDEL h {member}"),
                8..11 => format!("ZADD z {index} {member}"),
                _ => "DEL h z a b".to_owned(),
            },
        );
        // A fragment changes nothing, and a write without an effect has no version.
        replies.resize(primary.log.len(), replies[replies.len() - 1].clone());
    }
    replies.push(READS.map(|read| primary.run_command(read)));
    (primary, replies)
}

#[test]
fn backup_reads_its_committed_state_while_checkpoints_and_loads_overlap() {
    for seed in 0..200 {
        let mut random = Random::new(seed);
        let (primary, expected_replies) = run_random_writes(&mut random);
        let settings = StoreSettings {
            memory_bytes: [0, 1 << 20][random.draw_below(2) as usize],
            max_inline_bytes: [50, 1 << 20][random.draw_below(2) as usize],
            chunk_entries: 2,
            whole_load_elements: random.draw_below(6) as usize,
            page_elements: 2,
            ..Default::default()
        };
        let mut backup = open_backup(settings, &primary);
        let (mut outputs, mut tickets, mut reply_count) = (Vec::new(), [None; READS.len()], 0);
        while backup.committed_version < backup.get_last_version() {
            let mut attempts = Vec::new();
            match random.draw_below(12) {
                0 => commit_next_entry(&mut backup),
                1 => _ = backup.apply_version(backup.committed_version),
                2 => backup.report_persisted(),
                3..5 => backup.finish_turn(),
                5..7 if !backup.host.jobs.is_empty() => outputs.push(backup.run_job(0)),
                7..9 if !outputs.is_empty() => {
                    backup.deliver_output(outputs.remove(random.draw_below(outputs.len() as u64) as usize))
                }
                _ => attempts
                    .extend(Some(random.draw_below(4) as usize).filter(|&index| tickets[index].is_none())),
            }
            while let Some(StoreEvent::Ready(ticket)) = backup.store.poll_event() {
                attempts.extend(tickets.iter().position(|&other| other == Some(ticket)));
            }
            for index in attempts {
                let call = backup.build_call(tickets[index].take());
                let (call, mut reply) =
                    (Call { next_version: None, allows_long_request: false, ..call }, Vec::new());
                match with_request(READS[index], |request| {
                    backup.store.execute_request(call, request, &mut reply)
                }) {
                    Outcome::Waiting(ticket) => tickets[index] = Some(ticket),
                    Outcome::LongRequestRefused => {}
                    outcome => {
                        let expected = &expected_replies[backup.committed_version.0 as usize][index];
                        assert_eq!(
                            (outcome, &reply[..]),
                            (Outcome::Read, expected.as_bytes()),
                            "seed {seed}"
                        );
                        reply_count += 1;
                    }
                }
            }
        }
        assert!(reply_count > 50, "seed {seed} has only {reply_count} replies");
        outputs.into_iter().for_each(|output| backup.deliver_output(output));
        (0..3).for_each(|_| drop(backup.run_turn()));
        promote_backup(&mut backup);
        backup.run_command("SET c 1");
        assert_eq!(&READS.map(|read| backup.run_command(read)), expected_replies.last().unwrap());
    }
}

#[test]
fn promotion_keeps_the_keys_that_a_backup_has_loaded_across_checkpoints() {
    let primary = open_primary(StoreSettings::default(), &["SET a 1", "HSET b x 1 y 2", "GET a", "HDEL b x"]);
    let mut backup = open_backup(StoreSettings::default(), &primary);
    backup.store.demote_partition(PARTITION);
    backup.committed_version = Version(2);
    backup.apply_version(Version(2));
    backup.persisted_version = Version(2);
    let entries = backup.build_unapplied_entries();
    backup.store.open_backup(&mut backup.host, PARTITION, entries);
    backup.store.load_keys(PARTITION, primary.store.list_cached_keys(PARTITION));
    let events: Vec<_> = (0..3).flat_map(|_| backup.run_turn()).collect();
    assert_eq!(
        (events, backup.store.get_key_count(PARTITION)),
        (vec![StoreEvent::KeysLoaded(PARTITION)], None)
    );
    commit_next_entry(&mut backup);
    backup.run_checkpoint();
    promote_backup(&mut backup);
    assert_eq!(backup.run_command("GET a"), "$1\r\n1\r\n");
    assert_eq!(backup.run_command("HGETALL b"), "*2\r\n$1\r\ny\r\n$1\r\n2\r\n");
    assert_eq!(backup.store.get_statistics().miss_count, 0);
}

#[test]
fn uncommitted_entries_touch_their_keys_and_a_flush_or_a_fragment_touches_all() {
    let settings = StoreSettings { max_inline_bytes: 60, fragment_count: 2, ..Default::default() };
    let mut primary = open_primary(settings, &["HSET h x 1", &format!("SET large {}", "x".repeat(100))]);
    assert!(is_continued_payload(&primary.log[1]));
    let call = primary.build_call(None);
    let Outcome::Write(flush) = primary.store.clear_partition(call, None, &mut Vec::new()) else {
        panic!("the flush waits")
    };
    let (flush, log) = (flush.to_vec(), &primary.log);
    let compute_time = |read, entries: &[&Vec<u8>]| {
        with_request(read, |request| compute_untouched_time(request, entries.iter().map(|entry| &entry[..])))
    };
    assert_eq!(compute_time("GET a", &[&Vec::new()]), Some(0));
    assert_eq!(compute_time("GET a", &[&log[0]]), Some(primary.wall_time));
    for (read, entry) in [("EXISTS z h a", &log[0]), ("GET a", &log[2]), ("GET a", &flush)] {
        assert_eq!(compute_time(read, &[entry]), None, "{read}");
    }
}
