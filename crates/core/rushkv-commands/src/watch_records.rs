//! The stored records of open watches, and the annotations by which the proxy names the session of a transaction.
//!
//! All records of a partition are elements of one hidden hash, so key scans, counts, flushes and backups skip them.
//!
//! | Part | Encoding |
//! |---|---|
//! | element | slot, session id, watch number, user |
//! | value | flags, then each key with the version of the entry that added it |

use rushkv_resp::encode_request;
use rushkv_types::{Duration, Slot, Version, WallTime};

use crate::command::Command;
use crate::mutation::{Change, MutationBuffer, read_bytes, read_varint, write_bytes, write_varint};
use crate::view::{ElementScan, Header, Key, Keyspace, Miss, ObjectType, View};

/// The number of keys whose versions one request of a `WATCH` reads. It keeps that request short.
pub const WATCH_CHUNK_KEY_COUNT: usize = 1024;

/// The reply to a transaction without watches that may have lost one. A library may be repeating a transaction that its former
/// connection has applied, so the code is `UNCERTAIN`.
pub const LOST_WATCH_ERROR: &str = "UNCERTAIN the transaction may have lost a WATCH of its slot to a reconnect or a change of primary; this attempt was not applied";

/// The name ends with the format version of the records.
const RECORDS_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"w1" };
const FLAG_PROXIED: u8 = 1;
const FLAG_HAS_KEYS: u8 = 2;
const ANNOTATION_PREFIX: &[u8] = b"rkv.session";

/// Identifies the watches of one transaction in one slot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WatchRecordId {
    /// The slot of the watched keys.
    pub slot: Slot,
    /// The name of the authenticated user.
    pub user: String,
    /// The random id of the client's connection to a server or to the proxy.
    pub session_id: u64,
    /// Increases with each watched transaction of the session.
    pub watch_number: u64,
}

/// The stored state of a watch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WatchRecord {
    /// Whether the session belongs to the proxy, so that it outlasts a change of primary.
    pub is_proxied: bool,
    /// Each key, with a version that is not later than its `WATCH`. `None` stands for keys that are too large to be stored.
    pub keys: Option<Vec<(Vec<u8>, Version)>>,
}

impl WatchRecordId {
    fn encode_element(&self) -> Vec<u8> {
        let (session_id, watch_number) = (self.session_id.to_be_bytes(), self.watch_number.to_be_bytes());
        [&self.slot.to_be_bytes()[..], &session_id, &watch_number, self.user.as_bytes()].concat()
    }

    fn decode_element(element: &[u8]) -> Option<Self> {
        let (slot, rest) = element.split_first_chunk()?;
        let (session_id, rest) = rest.split_first_chunk()?;
        let (watch_number, user) = rest.split_first_chunk()?;
        Some(Self {
            slot: Slot::from_be_bytes(*slot),
            user: String::from_utf8(user.to_vec()).ok()?,
            session_id: u64::from_be_bytes(*session_id),
            watch_number: u64::from_be_bytes(*watch_number),
        })
    }
}

impl WatchRecord {
    fn encode_value(&self) -> Vec<u8> {
        let mut value = vec![
            (u8::from(self.is_proxied) * FLAG_PROXIED) | (u8::from(self.keys.is_some()) * FLAG_HAS_KEYS),
        ];
        for (key, version) in self.keys.iter().flatten() {
            write_bytes(&mut value, key);
            write_varint(&mut value, version.0);
        }
        value
    }

    fn decode_value(mut value: &[u8]) -> Option<Self> {
        let (flags, mut keys) = (*value.split_off_first()?, Vec::new());
        while !value.is_empty() {
            keys.push((read_bytes(&mut value)?.to_vec(), Version(read_varint(&mut value)?)));
        }
        Some(Self {
            is_proxied: flags & FLAG_PROXIED != 0,
            keys: (flags & FLAG_HAS_KEYS != 0).then_some(keys),
        })
    }
}

/// Returns up to `limit` records that follow `previous_id` in the stored order. A malformed value gives a record without keys.
pub fn read_watch_records(
    view: &dyn View,
    previous_id: Option<&WatchRecordId>,
    limit: u64,
) -> Result<Vec<(WatchRecordId, WatchRecord)>, Miss> {
    let Some(header) = view.get_header(RECORDS_KEY)? else { return Ok(Vec::new()) };
    let start = previous_id.map_or_else(Vec::new, |id| [id.encode_element(), vec![0]].concat());
    let scan = ElementScan {
        start: &start,
        end: &[u8::MAX],
        is_reverse: false,
        limit: limit.min(header.member_count),
    };
    let mut records = Vec::new();
    view.scan_elements(RECORDS_KEY, scan, &mut |element, value| {
        let record = WatchRecord::decode_value(value).unwrap_or_default();
        records.extend(WatchRecordId::decode_element(element).map(|id| (id, record)));
        true
    })?;
    Ok(records)
}

/// A record to store.
pub struct WatchRecordWrite<'a> {
    /// It must not be among the deleted ones.
    pub id: &'a WatchRecordId,
    /// The new value.
    pub record: &'a WatchRecord,
    /// Whether no record with this id is stored.
    pub is_new: bool,
}

/// Appends the mutations of the entry at `version` that deletes the stored records `deleted_ids`, and stores that of `write`.
pub fn write_watch_records<'a>(
    view: &dyn View,
    mutations: &mut MutationBuffer,
    version: Version,
    deleted_ids: impl Iterator<Item = &'a WatchRecordId>,
    write: Option<WatchRecordWrite<'_>>,
) -> Result<(), Miss> {
    let mut member_count = view.get_header(RECORDS_KEY)?.map_or(0, |header| header.member_count);
    for id in deleted_ids {
        mutations.push_change(RECORDS_KEY, Change::DeleteElement { element: &id.encode_element() });
        member_count = member_count.checked_sub(1).expect("a deleted watch record is stored");
    }
    if let Some(WatchRecordWrite { id, record, is_new }) = write {
        let (element, value) = (id.encode_element(), record.encode_value());
        mutations.push_change(RECORDS_KEY, Change::PutElement { element: &element, value: &value });
        member_count += u64::from(is_new);
    }
    let header =
        Header { object_type: ObjectType::Hash, expires_at: None, version, member_count, value: &[] };
    mutations.push_change(
        RECORDS_KEY,
        if member_count == 0 { Change::DeleteHeader } else { Change::PutHeader(header) },
    );
    Ok(())
}

/// Returns whether any of `keys` may have been written after its version, or may be expired at `latest_time`.
pub fn has_changed_key<'a>(
    view: &dyn View,
    keys: impl Iterator<Item = (&'a [u8], Version)>,
    latest_time: WallTime,
) -> Result<bool, Miss> {
    let mut result = Ok(false);
    for (name, version) in keys {
        let key = Key::from_user(name);
        match view.get_header(key) {
            Ok(Some(header))
                if header.version > version
                    || header.get_next_deadline().is_some_and(|time| time <= latest_time) =>
            {
                return Ok(true);
            }
            Ok(None) if view.get_deletion_version(key) > version => return Ok(true),
            Ok(_) => {}
            // The remaining keys join the same round of loads.
            Err(Miss) => result = Err(Miss),
        }
    }
    result
}

/// What an annotated transaction means for its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionAction {
    /// It is a write transaction of a client whose connection has this age.
    Execute(Duration),
    /// It reads the versions of keys for the watch with this number.
    Watch(u64),
    /// The client has ended the watch with this number.
    End(u64),
    /// The client's connection has ended before the watch with this number.
    Lose(u64),
}

/// A command that the proxy adds to a native transaction. It is an `ECHO`, so that it has no effect of its own, also at a server
/// of 0.3.0. The proxy answers the `ECHO` commands of its clients itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionAnnotation {
    /// See [`WatchRecordId::session_id`].
    pub session_id: u64,
    /// The meaning of the transaction.
    pub action: SessionAction,
}

impl SessionAnnotation {
    /// Appends the encoded command to `output`.
    pub fn encode_command(self, output: &mut Vec<u8>) {
        let (tag, operand) = match self.action {
            SessionAction::Execute(age) => (b'x', age.as_micros() as u64),
            SessionAction::Watch(number) => (b'w', number),
            SessionAction::End(number) => (b'e', number),
            SessionAction::Lose(number) => (b'l', number),
        };
        let mut argument = [ANNOTATION_PREFIX, &[tag], &self.session_id.to_be_bytes()].concat();
        write_varint(&mut argument, operand);
        encode_request(output, &[b"ECHO", &argument[..]]);
    }

    /// Reverses [`Self::encode_command`].
    #[inline]
    pub fn parse_command(command: &Command<'_>) -> Option<Self> {
        let argument = (command.spec.name == "echo").then(|| command.arguments[1])?;
        let (tag, rest) = argument.strip_prefix(ANNOTATION_PREFIX)?.split_first()?;
        let (session_id, mut rest) = rest.split_first_chunk()?;
        let action = match (tag, read_varint(&mut rest)?) {
            (b'x', age_us) => SessionAction::Execute(Duration::from_micros(age_us)),
            (b'w', number) => SessionAction::Watch(number),
            (b'e', number) => SessionAction::End(number),
            (b'l', number) => SessionAction::Lose(number),
            _ => return None,
        };
        Some(Self { session_id: u64::from_be_bytes(*session_id), action })
    }
}

/// Appends a command for each of `keys` that reads the version for its watch.
pub fn encode_version_reads<'a>(output: &mut Vec<u8>, keys: impl Iterator<Item = &'a [u8]>) {
    keys.for_each(|key| encode_request(output, &[b"RKV.VERSION", key, b"WATCH"]));
}
