//! Scans over the stored headers of a partition, for `SCAN` and for the expiry sweep. Both run in jobs.

use std::collections::BTreeMap;

use rushkv_commands::{Header, Keyspace};
use rushkv_types::storage::{Engine, Scan, StorageResult};
use rushkv_types::{ReplicaId, Version, WallTime};

use crate::apply::SortedWrites;
use crate::layout::{self, Area};
use crate::object::OwnedHeader;
use crate::{KeyPage, KeyScan, PayloadSource};

/// A step of a scan ends once it has read this many bytes.
const MAX_STEP_BYTES: usize = 4 << 20;

/// Visits about `header_count` headers from `cursor` on, and returns the cursor of the next step. It never stops
/// between two keys that have the same position.
fn scan_headers(
    engine: &dyn Engine,
    (replica, keyspace): (ReplicaId, Keyspace),
    (cursor, header_count): (u64, usize),
    mut visit: impl FnMut(u64, &[u8], Header<'_>),
) -> StorageResult<Option<u64>> {
    let range = layout::build_area_range(replica, Area::Headers, keyspace, cursor);
    let (mut visit_count, mut byte_count, mut last_position) = (0, 0, None);
    let mut visit_entry = |engine_key: &[u8], value: &[u8]| {
        let (position, name) = layout::decode_header_key(engine_key)?;
        let is_full = visit_count >= header_count.max(1) || byte_count >= MAX_STEP_BYTES;
        if last_position.replace(position) != Some(position) && is_full {
            return Ok(Some(position));
        }
        visit(position, name, layout::decode_header(value)?);
        visit_count += 1;
        byte_count += engine_key.len() + value.len();
        Ok(None)
    };
    // A snapshot keeps the scan from displacing hot blocks in the engine's cache.
    let snapshot = engine.open_snapshot();
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: Some(snapshot) };
    let mut next_cursor = Ok(None);
    let result = engine.scan_range(scan, &mut |engine_key, value| {
        next_cursor = visit_entry(engine_key, value);
        next_cursor == Ok(None)
    });
    engine.close_snapshot(snapshot);
    result.and(next_cursor)
}

/// Returns one step of `scan`: the stored keys, corrected by the `payloads` up to `committed_version`.
pub(crate) fn scan_keys(
    engine: &dyn Engine,
    replica: ReplicaId,
    scan: &KeyScan,
    payloads: PayloadSource,
    committed_version: Version,
) -> StorageResult<KeyPage> {
    let mut committed_payloads = Vec::new();
    payloads(&mut |version, payload| {
        committed_payloads.extend((version <= committed_version).then(|| payload.to_vec()))
    });
    let sorted = SortedWrites::new(&committed_payloads.iter().map(Vec::as_slice).collect::<Vec<_>>())?;

    let get_live_type =
        |header: Header<'_>| (!header.is_expired(scan.wall_time)).then_some(header.object_type);
    let mut types = BTreeMap::new();
    let mut next_cursor = None;
    if !sorted.is_cleared {
        let bounds = (scan.cursor, scan.key_count);
        next_cursor = scan_headers(engine, (replica, Keyspace::User), bounds, |position, name, header| {
            types.insert((position, name.to_vec()), get_live_type(header));
        })?;
    }
    let positions = scan.cursor..next_cursor.unwrap_or(u64::MAX);
    for writes in sorted.iter_keys() {
        let (key, position) = (writes[0].key, writes[0].get_position());
        if key.keyspace == Keyspace::User
            && positions.contains(&position)
            && let Some(header) = sorted.find_last_header(writes)
        {
            types.insert((position, key.name.to_vec()), header.and_then(get_live_type));
        }
    }
    let mut page = KeyPage { keys: Vec::new(), next_cursor };
    let mut last_position = None;
    for ((position, name), object_type) in types {
        if last_position.replace(position) != Some(position) && page.keys.len() >= scan.key_count.max(1) {
            page.next_cursor = Some(position);
            break;
        }
        page.keys.extend(object_type.map(|object_type| (name, object_type)));
    }
    Ok(page)
}

/// The result of one step of the sweep.
pub(crate) struct SweepPage {
    pub keyspace: Keyspace,
    /// The keys whose stored headers have expired. The cache may know of later writes to them.
    pub expired_keys: Vec<(Vec<u8>, OwnedHeader)>,
    /// The position of the next step, which is 0 after the last key.
    pub next_cursor: u64,
}

/// Reads about `header_count` headers from `cursor` on, and returns those that have expired at `time`.
pub(crate) fn find_expired_keys(
    engine: &dyn Engine,
    replica: ReplicaId,
    (keyspace, cursor): (Keyspace, u64),
    header_count: usize,
    time: WallTime,
) -> StorageResult<SweepPage> {
    let mut expired_keys = Vec::new();
    let next_cursor =
        scan_headers(engine, (replica, keyspace), (cursor, header_count), |_, name, header| {
            expired_keys.extend(header.is_expired(time).then(|| (name.to_vec(), OwnedHeader::new(header))));
        })?;
    Ok(SweepPage { keyspace, expired_keys, next_cursor: next_cursor.unwrap_or(0) })
}
