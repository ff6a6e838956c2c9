//! The state that a partition keeps through a salvage, a forced recovery, a restore and a promotion.

use std::ops::Range;

use rushkv_commands::{Keyspace, ONCE_RETENTION_MS, Request, RequestBody, resolve_command};
use rushkv_resp::Protocol;
use rushkv_resp::native::Envelope;
use rushkv_types::retention::LogCursor;
use rushkv_types::standby::{Activation, ControlHistory, ControlRecord, Location, ReplicaPosition, Role};
use rushkv_types::storage::{Engine, LostTables, StorageResult, WriteBatch};
use rushkv_types::{ClusterId, Epoch, ReplicaId};

use super::harness::{Harness, PARTITION, REPLICA};
use crate::{Call, Mode, Outcome, Store, StoreSettings, Ticket, layout, remove_damaged_slots};

const HOUR_MS: u64 = 3_600_000;
const POSITION: fn() -> ReplicaPosition = || ReplicaPosition { cursor: LogCursor::default(), time: 0 };

/// The engine keys that a lost table has held.
struct LostRange(Range<Vec<u8>>);

impl LostTables for LostRange {
    fn overlaps_range(&self, range: &Range<Vec<u8>>) -> bool {
        self.0.start < range.end && range.start < self.0.end
    }

    fn may_hold_latest_value(&self, key: &[u8]) -> StorageResult<bool> {
        Ok(self.0.contains(&key.to_vec()))
    }
}

fn create_harness() -> Harness {
    let mut harness = Harness::new(StoreSettings::default(), 1);
    harness.wall_time = 1_800_000_000_000;
    harness.run_turn();
    harness
}

fn build_state_range() -> Range<Vec<u8>> {
    layout::build_state_key(REPLICA)..layout::build_object_prefix(REPLICA)
}

fn salvage_replica(harness: &mut Harness, lost_range: Range<Vec<u8>>) {
    harness.run_checkpoint();
    let mut batch = WriteBatch::default();
    batch.delete_range(lost_range.clone());
    harness.engine.write_batch(&batch).unwrap();
    remove_damaged_slots(&harness.engine, REPLICA, ReplicaId(1), &LostRange(lost_range)).unwrap();
    harness.promote_again();
    harness.run_turn();
}

/// Repeats `attempt` through its loads.
fn run_with_loads<T>(harness: &mut Harness, attempt: impl Fn(&mut Store, Call) -> Result<T, Ticket>) -> T {
    let mut ticket = None;
    loop {
        let call = harness.build_call(ticket);
        match attempt(&mut harness.store, call) {
            Ok(result) => return result,
            Err(new_ticket) => ticket = Some(new_ticket),
        }
        harness.run_turn();
    }
}

/// Returns whether the recovery has needed an entry.
fn record_recovery(harness: &mut Harness, epoch: u64) -> bool {
    let payload = run_with_loads(harness, |store, call| {
        Ok(store.record_forced_recovery(call, (ClusterId(1), Epoch(epoch as _)))?.map(<[u8]>::to_vec))
    });
    harness.log.extend(payload.clone());
    harness.commit_version(harness.get_last_version());
    payload.is_some()
}

fn read_record(harness: &mut Harness) -> Option<ControlRecord> {
    run_with_loads(harness, Store::read_control_record).0
}

fn write_role(harness: &mut Harness, role: Role) {
    write_record(harness, role, 1);
}

fn write_record(harness: &mut Harness, role: Role, generation: u64) {
    let peer = Location { cluster: ClusterId(2), addresses: vec!["peer:1".to_owned()] };
    let (old_record, record) = (read_record(harness), ControlRecord { sequence: 0, generation, peer, role });
    let (call, history) = (harness.build_call(None), ControlHistory::default());
    let Ok(Outcome::Write(payload)) =
        harness.store.write_control_record(call, (old_record.as_ref(), &record), &history, None)
    else {
        panic!("the record {record:?} was not written")
    };
    harness.log.push(payload.to_vec());
    harness.commit_version(harness.get_last_version());
    harness.run_turn();
}

fn write_key(harness: &mut Harness) -> u64 {
    harness.run_command("INCR key");
    harness.run_command("RKV.VERSION key")[1..].trim().parse().unwrap()
}

#[test]
fn each_forced_recovery_raises_the_versions_once_although_the_clock_is_behind() {
    let mut harness = create_harness();
    harness.run_command("RKV.ADVANCE key");
    harness.wall_time -= HOUR_MS;
    for epoch in [5, 9] {
        let lost_version = write_key(&mut harness) + 1_000_000_000;
        assert!(record_recovery(&mut harness, epoch));
        let version = write_key(&mut harness);
        assert!(version > lost_version);
        harness.run_checkpoint();
        harness.promote_again();
        assert!(!record_recovery(&mut harness, epoch));
        assert_eq!(write_key(&mut harness), version + 1);
    }
}

#[test]
#[should_panic(expected = "the version has decreased")]
fn known_issue_recovery_without_any_member_lowers_the_versions_of_a_recent_recovery() {
    let mut harness = create_harness();
    harness.run_command("RKV.ADVANCE key");
    assert!(record_recovery(&mut harness, 5));
    let lost_version = write_key(&mut harness);
    let mut harness = create_harness();
    harness.wall_time += HOUR_MS;
    assert!(record_recovery(&mut harness, 9));
    assert!(write_key(&mut harness) > lost_version, "the version has decreased");
}

#[test]
fn promotion_exceeds_the_lost_versions_although_the_clock_is_behind() {
    let mut harness = create_harness();
    harness.run_command("RKV.ADVANCE key");
    let lost_version = write_key(&mut harness) + 1_000_000_000;
    write_role(&mut harness, Role::Following(POSITION()));
    harness.wall_time -= HOUR_MS;
    write_role(&mut harness, Role::Active(Activation::Promotion(Some(POSITION()))));
    assert!(write_key(&mut harness) > lost_version);
}

#[test]
fn promotion_of_an_active_side_exceeds_the_versions_of_an_earlier_promotion() {
    let mut harness = create_harness();
    write_role(&mut harness, Role::Active(Activation::Attachment));
    let lost_version = harness.wall_time * 1000;
    assert!(write_key(&mut harness) < lost_version);
    harness.wall_time += HOUR_MS;
    write_record(&mut harness, Role::Active(Activation::Attachment), 2);
    assert!(write_key(&mut harness) > lost_version);
}

#[test]
fn restore_exceeds_the_versions_of_its_source_and_refuses_possible_retries() {
    let mut harness = create_harness();
    let (version, time) = ((harness.wall_time + HOUR_MS) * 1000, harness.wall_time - 1_000);
    assert_eq!(harness.run_command(&format!("RKV.ADVANCE key {version} {time} LOSTRECORDS")), "+OK\r\n");
    assert!(write_key(&mut harness) > version + 1_000_000_000);
    harness.wall_time = time + ONCE_RETENTION_MS - 1;
    assert!(harness.run_command("RKV.ONCE key id INCR key").contains("may have been executed"));
    harness.wall_time += 2;
    assert_eq!(harness.run_command("RKV.ONCE key id INCR key"), ":2\r\n");
    assert!(harness.run_command(&format!("RKV.ADVANCE key {} 0", 1u64 << 53)).starts_with("-ERR"));
}

#[test]
fn restores_of_single_slots_refuse_the_retries_of_only_their_keys() {
    let mut harness = create_harness();
    for hash_key in ["plain", "user:1"] {
        let (time, slot) = (harness.wall_time, rushkv_types::compute_slot(hash_key.as_bytes()));
        assert_eq!(harness.run_command(&format!("RKV.ADVANCE key 1 {time} LOSTRECORDS {slot}")), "+OK\r\n");
    }
    for (key, is_refused) in [("plain", true), ("{user:1}:count", true), ("{user:2}:count", false)] {
        let reply = harness.run_command(&format!("RKV.ONCE {key} id INCR {key}"));
        assert_eq!(reply.contains("may have been executed"), is_refused, "{key}: {reply}");
    }
    assert!(harness.run_command("RKV.ADVANCE key 1 1 LOSTRECORDS 16384").starts_with("-ERR"));
}

#[test]
fn salvage_keeps_the_versions_whatever_it_loses() {
    for lost_range in [build_state_range(), layout::build_keyspace_range(REPLICA, Keyspace::Hidden, 0)] {
        let mut harness = create_harness();
        harness.run_command("RKV.ADVANCE key");
        harness.wall_time += HOUR_MS;
        write_role(&mut harness, Role::Following(POSITION()));
        write_role(&mut harness, Role::Active(Activation::Switchover(LogCursor::default())));
        let version = write_key(&mut harness);
        salvage_replica(&mut harness, lost_range);
        assert!(write_key(&mut harness) > version);
    }
}

#[test]
fn salvage_refuses_only_the_requests_whose_records_it_may_have_lost() {
    let mut harness = create_harness();
    let commands = (0..40).map(|index| format!("RKV.ONCE key{index} id INCR key{index}"));
    commands.clone().for_each(|command| drop(harness.run_command(&command)));
    salvage_replica(&mut harness, layout::build_keyspace_range(REPLICA, Keyspace::Hidden, 8192 << 32));
    let (refusals, repetitions): (Vec<_>, Vec<_>) = (commands.map(|command| harness.run_command(&command)))
        .partition(|reply| reply.contains("may have been executed"));
    assert!(!refusals.is_empty() && !repetitions.is_empty());
    assert!((0..40).all(|index| harness.run_command(&format!("GET key{index}")) == "$1\r\n1\r\n"));
}

/// Runs and commits an attempt of `INCR key` with `envelope`.
fn run_native_increment(harness: &mut Harness, envelope: Envelope) {
    let command = resolve_command(&[b"INCR", b"key"]).unwrap();
    let request = Request::new(RequestBody::Command(command), Some(envelope), Protocol::Resp2);
    let payload =
        run_with_loads(harness, |store, call| match store.execute_request(call, &request, &mut Vec::new()) {
            Outcome::Waiting(ticket) => Err(ticket),
            Outcome::Write(payload) => Ok(Some(payload.to_vec())),
            _ => Ok(None),
        });
    harness.log.extend(payload);
    harness.commit_version(harness.get_last_version());
}

#[test]
#[should_panic(expected = "the retry has been applied again")]
fn known_issue_native_retry_is_applied_twice_after_a_salvage() {
    let mut harness = create_harness();
    let envelope =
        Envelope { client_id: 7, session_slot: 0, sequence: 1, expires_at: harness.wall_time + 60_000 };
    (0..2).for_each(|_| run_native_increment(&mut harness, envelope));
    assert_eq!(harness.run_command("GET key"), "$1\r\n1\r\n");
    salvage_replica(&mut harness, layout::build_keyspace_range(REPLICA, Keyspace::Hidden, 0));
    run_native_increment(&mut harness, envelope);
    assert_ne!(harness.run_command("GET key"), "$1\r\n2\r\n", "the retry has been applied again");
}

#[test]
fn salvaged_standby_stays_inactive_and_no_longer_follows() {
    let [user_range, hidden_range] =
        [Keyspace::User, Keyspace::Hidden].map(|keyspace| layout::build_keyspace_range(REPLICA, keyspace, 0));
    for lost_range in [build_state_range(), user_range, hidden_range] {
        let mut harness = create_harness();
        write_key(&mut harness);
        write_role(&mut harness, Role::Following(POSITION()));
        salvage_replica(&mut harness, lost_range);
        assert_eq!(harness.store.get_mode(PARTITION), Mode::Inactive);
        assert!(matches!(read_record(&mut harness).unwrap().role, Role::Stranded(..) | Role::Superseded));
        assert!(!record_recovery(&mut harness, 5));
    }
}

#[test]
fn emptied_partition_forgets_a_future_time_and_its_keys() {
    let mut harness = create_harness();
    harness.wall_time += 24 * HOUR_MS;
    write_key(&mut harness);
    harness.wall_time -= 24 * HOUR_MS;
    write_role(&mut harness, Role::Empty);
    write_role(&mut harness, Role::Active(Activation::Promotion(None)));
    assert_eq!(harness.store.get_key_count(PARTITION), Some(0));
    harness.run_command(&format!("SET session 1 PXAT {}", harness.wall_time + HOUR_MS));
    assert_eq!(harness.run_command("EXISTS session key"), ":1\r\n");
}
