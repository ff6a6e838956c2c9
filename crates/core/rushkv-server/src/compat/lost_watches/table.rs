//! The records of the partitions that this server leads, and the rule that selects those which may concern a transaction.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rushkv_commands::{WatchRecord, WatchRecordId};
use rushkv_replication::TransactionToken;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, PartitionId, Slot, Version};

use crate::executor::request::RequestHeader;
use crate::forwarding::tunnel::is_tunnel;

/// The longest time that a library is assumed to need for a reconnect, while the partition has one primary.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest time that a client is assumed to need from the loss of its watch to `EXEC`.
const LOST_RECORD_LIFETIME: Duration = Duration::from_secs(600);
/// The longest time that a library is assumed to need from its connect until it uses the connection. Some open two at once
/// after a redirect, and keep the one that is ready last.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A deletion waits this long for another record whose entry it can share.
const DELETION_DELAY: Duration = Duration::from_millis(2);
/// The memory that is charged for a record, besides its keys, and for each key, besides its bytes.
const RECORD_BYTES: usize = 384;
const KEY_BYTES: usize = 48;
/// A record whose keys need more memory stores none, and counts as changed.
const MAX_KEY_LIST_BYTES: usize = 2 << 10;
/// The number of sessions per user and slot whose latest transaction is remembered. A forgotten one can be refused again.
const MAX_CHECKED_SESSION_COUNT: usize = 1 << 16;

/// The connection that will end a watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Owner {
    /// A RESP connection of this server, or a native connection of the proxy.
    Connection(ConnectionId),
    /// A proxy that has opened the watch at an earlier primary, and may have stopped.
    Unknown,
    /// The watch is lost.
    None,
}

pub(super) struct Entry {
    pub record: WatchRecord,
    pub owner: Owner,
    /// The version of the log entry that has stored `record`, or `None` once its deletion has been queued.
    pub stored_version: Option<Version>,
    /// The time of the first `WATCH`, or `None` if that was at an earlier primary.
    pub opened_at: Option<Instant>,
    /// The time of the latest `WATCH`, of the loss or of the promotion.
    pub updated_at: Instant,
    /// Delays a planned change of primary, after which a RESP connection could not delete the record.
    pub token: Option<TransactionToken>,
}

/// The connection that has sent a transaction.
pub(super) struct Session {
    /// The slot of the transaction, or if it has no keys, each slot of the partition in which the user has records.
    pub slots: Vec<Slot>,
    pub user: String,
    pub id: u64,
    pub connected_at: Instant,
    /// A library that has lost its connection to the primary tries the other servers, on connections of any age.
    pub is_forwarded: bool,
    /// Identifies a transaction whose request may arrive again. It is the age in its annotation.
    pub request_id: Option<Duration>,
}

/// The latest transaction of a session that was checked against a record.
#[derive(Clone, Copy, Default)]
struct CheckedTransaction {
    checked_at: Instant,
    /// The [`Session::request_id`] of the latest refusal. The reply to a read is not stored, so its retry is checked again.
    refused_request_id: Option<Duration>,
}

/// What a record with a changed key means for a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Conflict {
    /// The watch is lost.
    Refuse,
    /// The watch appears open, but is older than the session. The end of its connection may never arrive.
    AwaitThenRefuse,
    /// The watch appears open, and is slightly newer than the session. A library that has two connections closes the other one.
    AwaitThenAdmit,
}

#[derive(Default)]
pub(super) struct PartitionWatches {
    promoted_at: Instant,
    /// Whether `entries` has all stored records.
    pub is_loaded: bool,
    pub last_loaded_id: Option<WatchRecordId>,
    pub entries: BTreeMap<WatchRecordId, Entry>,
    /// The stored records that are to be deleted.
    pub deletions: BTreeMap<WatchRecordId, Option<TransactionToken>>,
    /// The time from which loads and deletions need no request.
    pub synchronize_at: Instant,
    /// For each slot and user with a record, each session that was checked against one.
    checked_sessions: BTreeMap<(Slot, String), BTreeMap<u64, CheckedTransaction>>,
}

/// Lacks the promoted partitions that are known to have no records.
#[derive(Default)]
pub(super) struct WatchTable {
    pub partitions: BTreeMap<PartitionId, PartitionWatches>,
    user_bytes: BTreeMap<String, usize>,
}

pub(super) fn compute_record_bytes(record: &WatchRecord) -> usize {
    RECORD_BYTES + record.keys.iter().flatten().map(|(key, _)| KEY_BYTES + key.len()).sum::<usize>()
}

/// Adds those of `keys` that `record` lacks, at `version`. Returns whether there were any.
pub(super) fn add_keys<'a>(
    record: &mut WatchRecord,
    keys: impl Iterator<Item = &'a [u8]>,
    version: Version,
) -> bool {
    let mut has_added = false;
    for key in keys {
        let Some(stored_keys) = &mut record.keys else { break };
        if stored_keys.iter().all(|(stored_key, _)| stored_key != key) {
            stored_keys.push((key.to_vec(), version));
            has_added = true;
            if compute_record_bytes(record) > RECORD_BYTES + MAX_KEY_LIST_BYTES {
                record.keys = None;
            }
        }
    }
    has_added
}

fn build_id_range(slot: Slot, user: &str, session_ids: RangeInclusive<u64>) -> RangeInclusive<WatchRecordId> {
    let build_id =
        |&session_id, watch_number| WatchRecordId { slot, user: user.to_owned(), session_id, watch_number };
    build_id(session_ids.start(), 0)..=build_id(session_ids.end(), u64::MAX)
}

impl Session {
    /// Returns the session with `id`, whose connection had `age` at the arrival of `header`.
    pub fn new(header: &RequestHeader, slots: Vec<Slot>, user: String, id: u64, age: Duration) -> Self {
        let connected_at = Instant(header.received_at.0.saturating_sub(age.as_nanos() as u64));
        let is_forwarded = is_tunnel(header.origin.connection);
        Self {
            slots,
            user,
            id,
            connected_at,
            is_forwarded,
            request_id: (!header.origin.is_ordered()).then_some(age),
        }
    }
}

impl PartitionWatches {
    /// Yields the records whose watch `session` may be continuing. A session that has finished a transaction since the
    /// `WATCH` continues none.
    pub fn iter_conflicts(
        &self,
        session: &Session,
        slot: Slot,
        is_connected: impl Fn(ConnectionId) -> bool,
    ) -> impl Iterator<Item = (Conflict, &WatchRecord)> {
        let checked_at = (self.checked_sessions.get(&(slot, session.user.clone())))
            .and_then(|sessions| sessions.get(&session.id))
            .filter(|checked| {
                session.request_id.is_none() || checked.refused_request_id != session.request_id
            })
            .map(|checked| checked.checked_at);
        let entries = self.entries.range(build_id_range(slot, &session.user, 0..=u64::MAX));
        entries.filter_map(move |(id, entry)| {
            // After a change of primary, a library continues on a connection of any age.
            let opened_at = entry.opened_at.unwrap_or(Instant::ZERO);
            let is_unrelated = id.session_id == session.id
                || checked_at > Some(opened_at)
                || !session.is_forwarded && session.connected_at + HANDSHAKE_TIMEOUT < opened_at;
            let conflict = match entry.owner {
                _ if is_unrelated => return None,
                // The sweep has not noticed this loss yet.
                Owner::Connection(connection) if !is_connected(connection) => Conflict::Refuse,
                // A connection that appears open may have been lost at any time until now.
                Owner::Unknown | Owner::None
                    if session.connected_at > entry.updated_at + RECONNECT_TIMEOUT =>
                {
                    return None;
                }
                Owner::None => Conflict::Refuse,
                _ if session.is_forwarded || session.connected_at >= opened_at => Conflict::AwaitThenRefuse,
                _ => Conflict::AwaitThenAdmit,
            };
            Some((conflict, &entry.record))
        })
    }

    /// Returns the record of the latest watch of `session` in `slot`.
    pub fn find_own_record(&self, session: &Session, slot: Slot) -> Option<&WatchRecord> {
        let range = build_id_range(slot, &session.user, session.id..=session.id);
        self.entries.range(range).next_back().map(|(_, entry)| &entry.record)
    }

    /// Returns the slots in which `user` has records.
    pub fn list_slots(&self, user: &str) -> Vec<Slot> {
        let mut slots: Vec<_> = self.entries.keys().filter(|id| id.user == user).map(|id| id.slot).collect();
        slots.dedup();
        slots
    }

    pub fn record_transaction(&mut self, session: Session, is_refused: bool, now: Instant) {
        for slot in session.slots {
            let sessions = self.checked_sessions.entry((slot, session.user.clone())).or_default();
            if sessions.len() >= MAX_CHECKED_SESSION_COUNT {
                sessions.pop_first();
            }
            let checked = sessions.entry(session.id).or_default();
            checked.checked_at = now;
            if is_refused {
                checked.refused_request_id = session.request_id;
            }
        }
    }

    fn queue_deletion(&mut self, id: WatchRecordId, token: Option<TransactionToken>, now: Instant) {
        if self.deletions.is_empty() {
            self.synchronize_at = now + DELETION_DELAY;
        }
        self.deletions.insert(id, token);
    }

    /// Forgets the transactions that precede all records of their slot and user.
    fn prune_checked_sessions(&mut self) {
        self.checked_sessions.retain(|(slot, user), sessions| {
            let entries = self.entries.range(build_id_range(*slot, user, 0..=u64::MAX));
            let first_opened_at = entries.map(|(_, entry)| entry.opened_at.unwrap_or(Instant::ZERO)).min();
            sessions.retain(|_, checked| first_opened_at.is_some_and(|time| checked.checked_at > time));
            !sessions.is_empty()
        });
    }
}

impl WatchTable {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    pub fn add_partition(&mut self, partition: PartitionId, now: Instant) {
        self.remove_partition(partition);
        // The first requests after a promotion have the disk to themselves.
        let synchronize_at = now + super::SWEEP_INTERVAL;
        self.partitions
            .insert(partition, PartitionWatches { promoted_at: now, synchronize_at, ..Default::default() });
    }

    pub fn remove_partition(&mut self, partition: PartitionId) {
        for (id, entry) in self.partitions.remove(&partition).unwrap_or_default().entries {
            self.release_bytes(&id, &entry);
        }
    }

    /// Returns the state of a promoted partition.
    pub fn get_partition(&mut self, partition: PartitionId) -> &mut PartitionWatches {
        self.partitions
            .entry(partition)
            .or_insert_with(|| PartitionWatches { is_loaded: true, ..Default::default() })
    }

    pub fn get_user_bytes(&self, user: &str) -> usize {
        self.user_bytes.get(user).copied().unwrap_or(0)
    }

    pub fn insert_entry(&mut self, partition: PartitionId, id: WatchRecordId, entry: Entry) {
        *self.user_bytes.entry(id.user.clone()).or_default() += compute_record_bytes(&entry.record);
        if let Some(replaced_entry) = self.get_partition(partition).entries.insert(id.clone(), entry) {
            self.release_bytes(&id, &replaced_entry);
        }
    }

    /// Adds a record that an earlier primary has stored.
    pub fn insert_loaded_record(&mut self, partition: PartitionId, id: WatchRecordId, record: WatchRecord) {
        let owner = if record.is_proxied { Owner::Unknown } else { Owner::None };
        let (stored_version, updated_at) = (Some(Version::NONE), self.get_partition(partition).promoted_at);
        self.insert_entry(
            partition,
            id,
            Entry { record, owner, stored_version, opened_at: None, updated_at, token: None },
        );
    }

    pub fn set_owner(&mut self, partition: PartitionId, id: &WatchRecordId, owner: Owner, now: Instant) {
        if let Some(entry) =
            self.partitions.get_mut(&partition).and_then(|watches| watches.entries.get_mut(id))
        {
            (entry.owner, entry.updated_at) = (owner, now);
            entry.token.take_if(|_| owner == Owner::None);
        }
    }

    /// Removes the record of a watch that has ended. `token` delays a planned change of primary until the deletion is logged.
    pub fn remove_record(
        &mut self,
        partition: PartitionId,
        id: &WatchRecordId,
        token: Option<TransactionToken>,
        now: Instant,
    ) {
        let Some(watches) = self.partitions.get_mut(&partition) else { return };
        let Some(mut entry) = watches.entries.remove(id) else { return };
        if entry.stored_version.is_some() {
            watches.queue_deletion(id.clone(), entry.token.take().or(token), now);
        }
        self.release_bytes(id, &entry);
    }

    /// Notices the ends of connections, and ages the lost records. A record that concerns no new connection stays only in
    /// memory, so that changes of primary cannot prolong it for ever. An open watch never ends by age.
    pub fn sweep_records(&mut self, now: Instant, is_connected: impl Fn(ConnectionId) -> bool) {
        let mut expired_ids = Vec::new();
        for (&partition, watches) in &mut self.partitions {
            let mut deleted_ids = Vec::new();
            for (id, entry) in &mut watches.entries {
                match entry.owner {
                    Owner::Connection(connection) if is_connected(connection) => {}
                    Owner::Connection(_) => {
                        (entry.owner, entry.updated_at, entry.token) = (Owner::None, now, None)
                    }
                    _ if now - entry.updated_at > LOST_RECORD_LIFETIME => {
                        expired_ids.push((partition, id.clone()))
                    }
                    _ if now - entry.updated_at > RECONNECT_TIMEOUT => {
                        deleted_ids.extend(entry.stored_version.take().map(|_| id.clone()))
                    }
                    _ => {}
                }
            }
            deleted_ids.into_iter().for_each(|id| watches.queue_deletion(id, None, now));
            watches.prune_checked_sessions();
        }
        expired_ids.iter().for_each(|(partition, id)| self.remove_record(*partition, id, None, now));
        self.partitions.retain(|_, watches| {
            !(watches.is_loaded && watches.entries.is_empty() && watches.deletions.is_empty())
        });
    }

    fn release_bytes(&mut self, id: &WatchRecordId, entry: &Entry) {
        *self.user_bytes.get_mut(&id.user).expect("the record has been charged") -=
            compute_record_bytes(&entry.record);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_of_a_refused_request_conflicts_again_but_a_new_transaction_does_not() {
        let (mut table, partition) = (WatchTable::default(), PartitionId::FIRST);
        let id = WatchRecordId { slot: 7, user: "user".into(), session_id: 1, watch_number: 1 };
        table.insert_loaded_record(partition, id, WatchRecord::default());
        let build_session = |age_ms| Session {
            slots: vec![7],
            user: "user".into(),
            id: 2,
            connected_at: Instant(1),
            is_forwarded: false,
            request_id: Some(Duration::from_millis(age_ms)),
        };
        let watches = table.get_partition(partition);
        watches.record_transaction(build_session(10), true, Instant(2));
        watches.record_transaction(build_session(11), false, Instant(3));
        let count_conflicts = |age_ms| watches.iter_conflicts(&build_session(age_ms), 7, |_| true).count();
        assert_eq!([10, 11, 12].map(count_conflicts), [1, 0, 0]);
    }
}
