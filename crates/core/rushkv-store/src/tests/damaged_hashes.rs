//! The sweep of expiring fields beside a checkpoint, and the hashes that this damaged in release 0.4.0.

use std::collections::BTreeMap;

use rushkv_commands::{Change, HashAudit, Header, Key, MutationBuffer};
use rushkv_types::storage::{Engine, PartSource, Scan, SnapshotId, StorageResult, Visit};
use rushkv_types::{Random, WallTime};

use super::harness::{Harness, PARTITION, REPLICA, dump_replica};
use super::scenarios::restart_cold;
use crate::payload::{PartitionState, Payload};
use crate::{ExportCursor, MemoryEngine, StoreEvent, StoreSettings, layout};

const KEY: &[u8] = b"h";
const FIELD_COUNT: u64 = 6;

/// An engine during the ingestion of a checkpoint: snapshots already have it, and other reads do not.
struct IngestingEngine<'a> {
    before: &'a MemoryEngine,
    after: &'a MemoryEngine,
}

impl Engine for IngestingEngine<'_> {
    fn get_value(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.before.get_value(key)
    }
    fn scan_range(&self, scan: Scan<'_>, visit: Visit<'_>) -> StorageResult<()> {
        if scan.snapshot.is_some() { self.after } else { self.before }.scan_range(scan, visit)
    }
    fn write_parts(&self, _: PartSource<'_>) -> StorageResult<()> {
        unreachable!("the sweep writes through the log")
    }
    fn open_snapshot(&self) -> SnapshotId {
        self.after.open_snapshot()
    }
    fn close_snapshot(&self, snapshot: SnapshotId) {
        self.after.close_snapshot(snapshot);
    }
    fn estimate_size(&self, start: &[u8], end: &[u8]) -> u64 {
        self.after.estimate_size(start, end)
    }
}

fn create_harness(seed: u64) -> Harness {
    let mut harness = Harness::new(StoreSettings::default(), seed);
    harness.run_turn();
    harness
}

/// Logs what the last step of the sweep has found.
fn commit_sweep(harness: &mut Harness) {
    let call = harness.build_call(None);
    harness.log.extend(harness.store.delete_expired_keys(call, false).map(<[u8]>::to_vec));
    harness.commit_version(harness.get_last_version());
}

fn run_sweep(harness: &mut Harness) {
    for _ in 0..20 {
        if harness.run_turn().contains(&StoreEvent::KeysExpired(PARTITION)) {
            commit_sweep(harness);
        }
        harness.run_checkpoint();
    }
}

#[test]
fn a_sweep_during_a_checkpoint_keeps_a_persisted_field() {
    let mut harness = create_harness(0);
    harness.run_command("HSETEX h EX 3600 FIELDS 1 long 1");
    harness.run_command("HSETEX h PX 400 FIELDS 2 kept 1 short 1");
    harness.run_checkpoint();
    let before = harness.engine.clone();
    assert_eq!(harness.run_command("HPERSIST h FIELDS 1 kept"), "*1\r\n:1\r\n");
    harness.commit_version(harness.get_last_version());
    harness.apply_version(harness.committed_version);
    harness.wall_time += 500;
    while harness.host.jobs.is_empty() {
        harness.finish_turn();
    }
    let output = harness.host.run_job(0, &IngestingEngine { before: &before, after: &harness.engine });
    harness.deliver_output(output);
    assert!(harness.store.has_expired_keys(PARTITION));
    commit_sweep(&mut harness);
    harness.run_checkpoint();
    // A command would repair the hash.
    let stored = StoredHash::read_engine(&harness.engine);
    assert!(stored.is_consistent() && stored.list_fields().keys().eq(["kept", "long"]));
    assert_eq!(harness.run_command("HMGET h kept short long"), "*3\r\n$1\r\n1\r\n$-1\r\n$1\r\n1\r\n");
    assert_eq!(harness.run_command("HLEN h"), ":2\r\n");
}

/// The stored header and elements of [`KEY`].
#[derive(Default)]
struct StoredHash {
    header: Vec<u8>,
    elements: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl StoredHash {
    fn read_engine(engine: &MemoryEngine) -> Self {
        let mut hash = Self::default();
        for (key, value) in dump_replica(engine) {
            match layout::split_object_key(&key) {
                Ok((KEY, None)) => hash.header = value,
                Ok((KEY, Some(element))) => drop(hash.elements.insert(element.into(), value)),
                _ => {}
            }
        }
        hash
    }

    fn iter_index(&self) -> impl Iterator<Item = (WallTime, &[u8], &[u8])> {
        self.elements.keys().filter_map(|element| {
            let (&deadline, field) = element.strip_prefix(&[1, 1])?.split_first_chunk()?;
            Some((WallTime::from_be_bytes(deadline), field, element.as_slice()))
        })
    }

    /// Returns the deadline of each field.
    fn list_fields(&self) -> BTreeMap<String, Option<WallTime>> {
        let has_deadlines =
            Header::decode_from(&self.header).is_ok_and(|header| !header.ignores_field_deadlines());
        let members = self.elements.keys().filter(|element| element[0] == 0).map(|element| {
            let deadline = self.elements.get(&[&[1], &element[..]].concat()).filter(|_| has_deadlines);
            let deadline = deadline.map(|bytes| WallTime::from_be_bytes(bytes[..].try_into().unwrap()));
            (String::from_utf8(element[5..].to_vec()).unwrap(), deadline)
        });
        members.collect()
    }

    fn is_consistent(&self) -> bool {
        let mut audit = HashAudit::default();
        self.elements.keys().for_each(|element| audit.visit_element(element));
        Header::decode_from(&self.header)
            .map_or(self.elements.is_empty(), |header| audit.matches_header(&header))
    }
}

/// Logs the purge of release 0.4.0 for the stored header and the index of `outdated`. Returns `None` if that logs nothing.
fn log_outdated_purge(harness: &mut Harness, outdated: &StoredHash) -> Option<()> {
    let (stored, key, time) =
        (StoredHash::read_engine(&harness.engine), Key::from_user(KEY), harness.wall_time);
    let header = Header::decode_from(&stored.header).ok().filter(|header| !header.is_expired(time))?;
    let [mut field_count, earliest, latest]: [u64; 3] = postcard::from_bytes(header.value).ok()?;
    (earliest <= time).then_some(())?;
    let (mut mutations, mut member_count, mut next_deadline) =
        (MutationBuffer::default(), header.member_count, latest);
    for (deadline, field, index_element) in
        outdated.iter_index().filter(|entry| (earliest..=latest).contains(&entry.0))
    {
        next_deadline = deadline;
        if deadline > time {
            break;
        }
        let member = [&[0], &(xxhash_rust::xxh3::xxh3_64(field) as u32).to_be_bytes()[..], field].concat();
        for element in [&member, &[&[1], &member[..]].concat(), index_element] {
            mutations.push_change(key, Change::DeleteElement { element });
        }
        (field_count, member_count) = (field_count.checked_sub(1)?, member_count.checked_sub(1)?);
    }
    let mut buffer = [0; 30];
    let summary = postcard::to_slice(&[field_count, next_deadline, latest], &mut buffer).unwrap();
    let (value, version) = (if field_count > 0 { &*summary } else { &[] }, harness.get_last_version() + 1);
    let new_header = Header { version, member_count, value, ..header };
    mutations.push_change(key, Change::PutHeader(new_header));
    let mut state = Payload::decode_payload(harness.log.last()?).unwrap().state;
    state.count_header(key, &header, -1);
    state.count_header(key, &new_header, 1);
    persist_former_write(harness, state, &mutations);
    Some(())
}

/// Logs and persists a write of another primary, and promotes the partition again.
fn persist_former_write(harness: &mut Harness, state: PartitionState, mutations: &MutationBuffer) {
    harness
        .log
        .push(Payload { state, clears_partition: false, mutations: mutations.as_bytes() }.encode_payload());
    let version = harness.get_last_version();
    harness.store.demote_partition(PARTITION);
    harness.apply_version(version);
    (harness.committed_version, harness.persisted_version) = (version, version);
    harness.promote_again();
}

fn write_random_fields(harness: &mut Harness, random: &mut Random, command_count: usize) {
    for _ in 0..command_count {
        let field = random.draw_below(FIELD_COUNT);
        let reply = harness.run_command(&match random.draw_below(6) {
            0 => format!("HDEL h {field}"),
            1 => format!("HSET h {field} v"),
            _ => format!("HSETEX h PX {} FIELDS 1 {field} v", 100 * random.draw_between(1, 8)),
        });
        assert!(reply.starts_with(':'), "{reply}");
    }
}

/// Calls `check` with each of many damaged hashes, in a partition that the sweep has not read yet.
fn visit_damaged_hashes(mut check: impl FnMut(&mut Harness, StoredHash, &mut Random)) {
    let mut damaged_count = 0;
    for seed in 0..1_500 {
        let (mut harness, mut random) = (create_harness(seed), Random::new(seed));
        harness.run_command("SET other 1");
        write_random_fields(&mut harness, &mut random, 8);
        harness.run_checkpoint();
        let outdated = StoredHash::read_engine(&harness.engine);
        write_random_fields(&mut harness, &mut random, 5);
        harness.run_checkpoint();
        harness.wall_time += 100 * random.draw_between(1, 6);
        log_outdated_purge(&mut harness, &outdated);
        let stored = StoredHash::read_engine(&harness.engine);
        if !stored.is_consistent() {
            println!("seed {seed}");
            damaged_count += 1;
            check(&mut harness, stored, &mut random);
        }
    }
    assert!(damaged_count > 300, "only {damaged_count} hashes were damaged");
}

fn list_live_fields(stored: &StoredHash, time: WallTime) -> BTreeMap<String, Option<WallTime>> {
    let mut fields = stored.list_fields();
    fields.retain(|_, deadline| deadline.is_none_or(|deadline| deadline > time));
    fields
}

#[test]
fn the_sweep_repairs_a_damaged_hash() {
    visit_damaged_hashes(|harness, stored, random| {
        harness.wall_time += 100 * random.draw_below(4);
        run_sweep(harness);
        let repaired = StoredHash::read_engine(&harness.engine);
        assert!(repaired.is_consistent());
        assert_eq!(repaired.list_fields(), list_live_fields(&stored, harness.wall_time));
    });
}

#[test]
fn a_damaged_hash_accepts_writes_and_keeps_their_fields() {
    visit_damaged_hashes(|harness, _, random| {
        harness.wall_time += 100 * random.draw_below(4);
        write_random_fields(harness, random, 2);
        let field = random.draw_below(FIELD_COUNT);
        harness.run_command(&format!("HSET h {field} kept"));
        for _ in 0..8 {
            harness.wall_time += 100;
            assert_eq!(harness.run_command(&format!("HGET h {field}")), "$4\r\nkept\r\n");
            restart_cold(harness);
        }
        run_sweep(harness);
        assert!(StoredHash::read_engine(&harness.engine).is_consistent());
        assert_eq!(harness.run_command(&format!("HGET h {field}")), "$4\r\nkept\r\n");
    });
}

#[test]
fn a_damaged_hash_with_deadlines_is_repaired_while_it_is_written() {
    visit_damaged_hashes(|harness, stored, _| {
        if Header::decode_from(&stored.header).unwrap().value.is_empty() {
            return;
        }
        for _ in 0..10 {
            harness.run_command("HINCRBY h counter 1");
            harness.run_turn();
            commit_sweep(harness);
            harness.run_command("HINCRBY h counter 1");
            harness.run_checkpoint();
        }
        assert!(StoredHash::read_engine(&harness.engine).is_consistent());
    });
}

/// Calls `check` with each damaged hash whose header has lost all deadlines, and with the names of its fields.
fn visit_hashes_without_deadlines(mut check: impl FnMut(&mut Harness, Vec<String>)) {
    let mut hash_count = 0;
    visit_damaged_hashes(|harness, stored, _| {
        if Header::decode_from(&stored.header).unwrap().ignores_field_deadlines() {
            hash_count += 1;
            check(harness, stored.list_fields().into_keys().collect());
        }
    });
    assert!(hash_count > 20, "only {hash_count} headers have lost all deadlines");
}

#[test]
fn a_deletion_from_a_damaged_hash_keeps_the_other_fields_and_leaves_no_element() {
    for (command, expected) in [("HDEL h", ":1\r\n"), ("HGETDEL h FIELDS 1", "*1\r\n$1\r\nv\r\n")] {
        visit_hashes_without_deadlines(|harness, fields| {
            for field in fields {
                assert_eq!(harness.run_command(&format!("{command} {field}")), expected);
            }
            harness.run_checkpoint();
            assert!(StoredHash::read_engine(&harness.engine).elements.is_empty());
        });
    }
}

#[test]
fn a_damaged_hash_is_read_and_renamed_whole() {
    for command in ["HVALS h", "RENAME h h2", "COPY h h2"] {
        visit_hashes_without_deadlines(|harness, fields| {
            let mut reply = harness.run_command(command);
            if command.ends_with("h2") {
                reply = harness.run_command("HVALS h2");
            }
            assert_eq!(reply.matches("$1\r\nv\r\n").count(), fields.len(), "{command}");
        });
    }
}

/// Writes have ignored the deadlines, so a repair cannot tell them from those of overwritten values.
#[test]
#[should_panic(expected = "fields have lost their deadlines")]
fn known_issue_fields_do_not_expire_after_their_header_has_lost_all_deadlines() {
    visit_hashes_without_deadlines(|harness, fields| {
        let stored = StoredHash::read_engine(&harness.engine);
        let has_expiring_field =
            stored.iter_index().any(|(_, name, _)| fields.iter().any(|field| field.as_bytes() == name));
        harness.wall_time += 1_000;
        run_sweep(harness);
        let field_count = StoredHash::read_engine(&harness.engine).list_fields().len();
        assert!(!has_expiring_field || field_count < fields.len(), "fields have lost their deadlines");
    });
}

#[test]
#[should_panic(expected = "HLEN omits fields")]
fn known_issue_length_of_a_damaged_hash_is_too_low_until_its_repair() {
    visit_hashes_without_deadlines(|harness, fields| {
        assert_eq!(harness.run_command("HLEN h"), format!(":{}\r\n", fields.len()), "HLEN omits fields");
    });
}

#[test]
fn a_damaged_hash_can_be_exported_and_deleted() {
    visit_damaged_hashes(|harness, stored, _| {
        let mut cursor = ExportCursor::new(REPLICA, harness.engine.open_snapshot());
        let commands = String::from_utf8(cursor.read_chunk(&harness.engine, usize::MAX).unwrap()).unwrap();
        assert_eq!(commands.matches("$1\r\nv\r\n").count(), stored.list_fields().len());
        assert!(harness.run_command("DEL h").starts_with(':'));
        run_sweep(harness);
        assert!(StoredHash::read_engine(&harness.engine).elements.is_empty());
    });
}

/// Returns a partition in which release 0.4.0 has deleted the headers of `names`, and left `field_count` fields of each.
fn create_harness_with_orphans(names: &[String], field_count: usize) -> Harness {
    let mut harness = create_harness(0);
    harness.run_command("HSET other field kept");
    let fields: String = (0..field_count).map(|index| format!(" orphan{index} v")).collect();
    let mut mutations = MutationBuffer::default();
    for name in names {
        harness.run_command(&format!("HSET {name}{fields}"));
        mutations.push_change(Key::from_user(name.as_bytes()), Change::DeleteHeader);
    }
    harness.run_checkpoint();
    let state = Payload::decode_payload(harness.log.last().unwrap()).unwrap().state;
    persist_former_write(&mut harness, PartitionState { key_count: 1, ..state }, &mutations);
    harness
}

fn export_partition(harness: &Harness) -> StorageResult<Vec<u8>> {
    ExportCursor::new(REPLICA, harness.engine.open_snapshot()).read_chunk(&harness.engine, usize::MAX)
}

#[test]
fn the_sweep_deletes_fields_without_a_header() {
    for (name_count, field_count) in [(1, 1), (5, 100), (300, 2)] {
        let names: Vec<_> = (0..name_count).map(|index| format!("h{index}")).collect();
        let mut harness = create_harness_with_orphans(&names, field_count);
        run_sweep(&mut harness);
        for name in &names {
            assert_eq!(harness.run_command(&format!("SADD {name} member")), ":1\r\n");
        }
        harness.run_checkpoint();
        restart_cold(&mut harness);
        export_partition(&harness).unwrap();
        for name in &names {
            assert_eq!(harness.run_command(&format!("SISMEMBER {name} orphan0")), ":0\r\n");
        }
        assert_eq!(harness.run_command("HGET other field"), "$4\r\nkept\r\n");
        assert_eq!(harness.store.get_key_count(PARTITION), Some(1 + name_count));
    }
}

#[test]
fn the_sweep_deletes_fields_under_a_string_and_keeps_its_value_and_deadline() {
    for (ttl_ms, expected) in [(5_000, "$5\r\nvalue\r\n"), (500, "$-1\r\n")] {
        let mut harness = create_harness_with_orphans(&["h".to_owned()], 3);
        harness.run_command(&format!("SET h value PX {ttl_ms}"));
        harness.run_checkpoint();
        harness.promote_again();
        harness.wall_time += 1_000;
        run_sweep(&mut harness);
        assert!(StoredHash::read_engine(&harness.engine).elements.is_empty());
        assert_eq!(harness.run_command("GET h"), expected);
        harness.wall_time += 5_000;
        assert_eq!(harness.run_command("GET h"), "$-1\r\n");
    }
}

#[test]
fn the_deletion_of_orphans_keeps_a_collection_that_is_created_after_their_step() {
    for is_committed in [false, true] {
        let mut harness = create_harness_with_orphans(&["h".to_owned()], 3);
        assert!((0..20).any(|_| harness.run_turn().contains(&StoreEvent::KeysExpired(PARTITION))));
        harness.submit_command("HSET h new kept");
        if is_committed {
            harness.run_checkpoint();
        }
        commit_sweep(&mut harness);
        run_sweep(&mut harness);
        restart_cold(&mut harness);
        assert_eq!(harness.run_command("HGET h new"), "$4\r\nkept\r\n");
    }
}

#[test]
#[should_panic(expected = "the set has the fields of the deleted hash")]
fn known_issue_orphans_reappear_in_a_collection_that_precedes_the_sweep() {
    let mut harness = create_harness_with_orphans(&["h".to_owned()], 3);
    harness.run_command("SADD h member");
    run_sweep(&mut harness);
    assert!(export_partition(&harness).is_ok(), "the set has the fields of the deleted hash");
}
