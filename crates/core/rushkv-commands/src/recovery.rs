//! What a partition does when it continues from an incomplete history: after a forced recovery, a salvage, a restore or the
//! promotion of a standby.
//!
//! 1. Its versions continue above those of the lost writes: [`KnownHistory::compute_version_offset`].
//! 2. If it has kept writes without their `RKV.ONCE` records, it refuses the requests that may be their retries: [`LostRecords`].

use std::ops::Range;

use rushkv_types::{ClusterId, Epoch, SLOT_COUNT, Slot, Version, WallTime, compute_slot};

use crate::arguments::parse_count;
use crate::command::Command;
use crate::context::{Context, Environment};
use crate::error::{NOT_AN_INTEGER, Result, SYNTAX_ERROR, fail_with};
use crate::mutation::{Change, MutationBuffer};
use crate::once::ONCE_RETENTION_MS;
use crate::view::{Header, Key, Keyspace, Miss, ObjectType, View};

/// A write of this key makes the version in its header the partition's version offset. The key itself expires at once.
pub const VERSION_OFFSET_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"v" };
/// The key of [`LostRecords`].
pub const LOST_RECORDS_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"l" };
/// Starts the name of the hidden key with the last recovery epoch that has raised the versions. The cluster id follows.
const RECOVERY_TAG: u8 = b'e';
/// Exceeds the number of log entries that one partition can lose: those of 8 days at 100,000 per second.
const MAX_LOST_ENTRY_COUNT: u64 = 1 << 36;
/// Lua and JavaScript hold the versions below this one exactly.
const MAX_EXACT_VERSION: u64 = 1 << 53;

/// The end of the part of a history that has survived.
#[derive(Clone, Copy, Debug)]
pub struct KnownHistory {
    /// No write of that part has a higher version.
    pub version: Version,
    /// The time of its last write, or 0 if that is unknown.
    pub time: WallTime,
}

impl KnownHistory {
    /// Returns an offset with which the entry at `next_version` exceeds every version of the lost part, whatever `now` is.
    ///
    /// The lost part may also have raised its own offset by this function. `now` covers that case, unless that offset is still ahead of it.
    pub fn compute_version_offset(self, now: WallTime, next_version: Version) -> u64 {
        let elapsed_ms = if self.time == 0 { 0 } else { now.saturating_sub(self.time) };
        let offset = self.version.0.saturating_add(elapsed_ms.saturating_mul(1000));
        offset.saturating_add(MAX_LOST_ENTRY_COUNT).max(compute_time_offset(now, next_version))
    }
}

/// Returns the offset with which the versions continue at `now` in microseconds.
pub fn compute_time_offset(now: WallTime, next_version: Version) -> u64 {
    now.saturating_mul(1000).saturating_sub(next_version.0)
}

/// The hidden keys that are lost although the effects of their requests may exist. It expires with the last of them.
#[derive(Debug, Default)]
pub struct LostRecords {
    /// The slots of their names, after a salvage, or of the keys of their requests, after a restore.
    pub slots: Vec<Range<Slot>>,
    /// It is `None` from a salvage that has lost the partition's time until the forced recovery.
    pub expires_at: Option<WallTime>,
}

impl LostRecords {
    /// Decodes the header of [`LOST_RECORDS_KEY`].
    pub fn decode_header(header: &Header<'_>) -> Self {
        let decode_range = |&[a, b, c, d]: &[u8; 4]| Slot::from_le_bytes([a, b])..Slot::from_le_bytes([c, d]);
        Self {
            slots: header.value.as_chunks().0.iter().map(decode_range).collect(),
            expires_at: header.expires_at,
        }
    }

    /// Calls `visit` with the header of [`LOST_RECORDS_KEY`].
    pub fn encode_header<T>(&self, version: Version, visit: impl FnOnce(Header<'_>) -> T) -> T {
        let bounds = self.slots.iter().flat_map(|slots| [slots.start, slots.end]);
        let value: Vec<_> = bounds.flat_map(Slot::to_le_bytes).collect();
        visit(build_header(&value, self.expires_at, version))
    }

    fn push_mutation(&self, version: Version, mutations: &mut MutationBuffer) {
        self.encode_header(version, |header| {
            mutations.push_change(LOST_RECORDS_KEY, Change::PutHeader(header))
        });
    }

    /// Returns the milliseconds for which the absence of the hidden key `name` for `key` proves nothing, if there are any.
    pub(crate) fn find_remaining_time(
        view: &dyn View,
        (name, key): (&[u8], &[u8]),
        now: WallTime,
    ) -> std::result::Result<Option<u64>, Miss> {
        let header = view.get_header(LOST_RECORDS_KEY)?.filter(|header| !header.is_expired(now));
        let records = header.as_ref().map(Self::decode_header);
        let records = records.filter(|records| {
            let own_slots = [name, key].map(compute_slot);
            records.slots.iter().any(|slots| own_slots.iter().any(|slot| slots.contains(slot)))
        });
        Ok(records
            .map(|records| records.expires_at.map_or(ONCE_RETENTION_MS, |time| time.saturating_sub(now))))
    }
}

fn build_header(value: &[u8], expires_at: Option<WallTime>, version: Version) -> Header<'_> {
    Header { object_type: ObjectType::String, expires_at, version, member_count: 0, value }
}

/// Sets the offset. The caller has read [`VERSION_OFFSET_KEY`].
fn push_version_offset(environment: &Environment, offset: u64, mutations: &mut MutationBuffer) {
    // A version therefore shows whether its write precedes the offset.
    if Version(offset) >= environment.get_write_version() {
        let header = build_header(&[], Some(environment.now), Version(offset));
        mutations.push_change(VERSION_OFFSET_KEY, Change::PutHeader(header));
    }
}

/// Adds the mutations that follow the forced recovery at `epoch` of `cluster`, unless an earlier entry has them.
pub fn record_forced_recovery(
    view: &dyn View,
    environment: &Environment,
    (cluster, epoch): (ClusterId, Epoch),
    mutations: &mut MutationBuffer,
) -> std::result::Result<(), Miss> {
    // A standby copies the hidden keys, and its epochs are unrelated.
    let (name, value) = ([&[RECOVERY_TAG][..], &cluster.0.to_be_bytes()].concat(), epoch.0.to_be_bytes());
    let keys = [Key::from_hidden(&name), LOST_RECORDS_KEY, VERSION_OFFSET_KEY];
    let [marker, lost_records, offset_header] = keys.map(|key| view.get_header(key));
    let (marker, lost_records, _) = (marker?, lost_records?, offset_header?);
    if marker.is_some_and(|marker| marker.value == value) {
        return Ok(());
    }
    let version = environment.get_write_version();
    let history = KnownHistory { version, time: environment.partition_time };
    let offset = history.compute_version_offset(environment.now, environment.next_version);
    push_version_offset(environment, offset, mutations);
    mutations.push_change(keys[0], Change::PutHeader(build_header(&value, None, version)));
    if let Some(header) = lost_records.filter(|header| header.expires_at.is_none()) {
        let expires_at = Some(environment.get_ttl_origin().saturating_add(ONCE_RETENTION_MS));
        LostRecords { expires_at, ..LostRecords::decode_header(&header) }.push_mutation(version, mutations);
    }
    Ok(())
}

impl Command<'_> {
    /// Returns whether only an admin may run the command.
    #[inline]
    pub fn needs_admin_role(&self) -> bool {
        self.spec.is_admin() || self.arguments.len() > 2 && self.spec.name == "rkv.advance"
    }
}

/// `RKV.ADVANCE key [version time [LOSTRECORDS [slot]]]` prepares the partition of `key` for the restore of a [`KnownHistory`]. With
/// `LOSTRECORDS`, clients may repeat requests of that history here, in `slot` or in any. Without a history, the versions continue at the current time.
pub(crate) fn execute_advance(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let environment @ Environment { now, next_version, .. } = context.environment;
    context.require_feature_version("RKV.ADVANCE")?;
    let (offset, loss) = match arguments[2..] {
        [] => (compute_time_offset(now, next_version), None),
        // The server checks the role only for the commands that it receives.
        _ if context.is_nested => {
            return fail_with("ERR RKV.ADVANCE takes no version in a script or a transaction");
        }
        [version, time, ref options @ ..] => {
            let version = Version(parse_count(version, 0, NOT_AN_INTEGER)?);
            let history = KnownHistory { version, time: parse_count(time, 0, NOT_AN_INTEGER)? };
            let lost_slots = match options {
                [] => None,
                [option, ..] if !option.eq_ignore_ascii_case(b"lostrecords") => {
                    return fail_with(SYNTAX_ERROR);
                }
                [_] => Some(0..SLOT_COUNT as Slot),
                [_, slot] => match parse_count(slot, 0, NOT_AN_INTEGER)? {
                    slot if slot < SLOT_COUNT as u64 => Some(slot as Slot..slot as Slot + 1),
                    _ => return fail_with(NOT_AN_INTEGER),
                },
                _ => return fail_with(SYNTAX_ERROR),
            };
            (history.compute_version_offset(now, next_version), lost_slots.map(|slots| (slots, history.time)))
        }
        _ => return fail_with(SYNTAX_ERROR),
    };
    if arguments.len() > 2 && offset >= MAX_EXACT_VERSION {
        return fail_with(format!("ERR the version offset {offset} is not below {MAX_EXACT_VERSION}"));
    }
    let [old_records, offset_header] =
        [LOST_RECORDS_KEY, VERSION_OFFSET_KEY].map(|key| context.view.get_header(key));
    let (old_records, _) = (old_records?.filter(|header| !header.is_expired(now)), offset_header?);
    let mut records = old_records.as_ref().map(LostRecords::decode_header).unwrap_or_default();
    push_version_offset(&environment, offset, context.mutations);
    if let Some((slots, time)) = loss
        && let deadline = time.min(environment.get_ttl_origin()).saturating_add(ONCE_RETENTION_MS)
        && deadline > now
    {
        records.slots.retain(|old| old.start < slots.start || slots.end < old.end);
        records.slots.push(slots);
        records.expires_at = records.expires_at.max(Some(deadline));
        records.push_mutation(environment.get_write_version(), context.mutations);
    }
    context.reply.write_ok();
    Ok(())
}
