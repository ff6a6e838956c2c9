//! Scans over the stored headers of a partition, for `SCAN` and for the [expiry sweep](crate::sweep). Both run in jobs.

use std::collections::BTreeMap;

use rushkv_commands::{Change, FIELD_DEADLINES_START, Header, Keyspace, Mutation, ObjectType};
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageResult};
use rushkv_types::{ReplicaId, Version, WallTime};

use crate::elements::build_successor;
use crate::fragments::FragmentJoiner;
use crate::layout;
use crate::object::{HeaderFields, strip_value};
use crate::partition::{Partition, read_stored_state};
use crate::payload::Payload;
use crate::{KeyPage, KeyScan, PayloadSource};

/// A step of a scan ends once it has read this many bytes.
pub(crate) const MAX_STEP_BYTES: usize = 4 << 20;
/// A scan reads this many bytes of the elements of a collection before it seeks past them. A seek reads a block of
/// every sorted run.
pub(crate) const MAX_SKIPPED_BYTES: usize = if cfg!(test) { 256 } else { 32 << 10 };
/// The limits of [`RecentWrites::from_cache`], which runs on the event loop.
const MAX_COPIED_HEADERS: u64 = 512;
const MAX_COPIED_NAME_BYTES: usize = 64 << 10;

/// The position at which a step of a scan starts, and the amounts after which it ends.
#[derive(Clone, Copy)]
pub(crate) struct HeaderScan {
    pub keyspace: Keyspace,
    pub cursor: u64,
    pub header_count: usize,
    pub byte_count: usize,
}

/// Visits the headers of one step in `snapshot`, and returns the cursor of the next step. `visit` may end the step
/// early by returning false, but a step never ends between two keys that have the same position. `visit_damaged_hash` gets
/// the engine key of the header of each hash that has deadline elements although that header has no deadline. It also gets
/// that key for each visited *orphan*, which is an element whose header is absent or that of a string.
pub(crate) fn scan_headers(
    engine: &dyn Engine,
    (replica, snapshot): (ReplicaId, SnapshotId),
    step: HeaderScan,
    mut visit: impl FnMut(u64, &[u8], Header<'_>) -> bool,
    mut visit_damaged_hash: impl FnMut(&[u8]),
) -> StorageResult<Option<u64>> {
    let range = layout::build_keyspace_range(replica, step.keyspace, step.cursor);
    let (mut visit_count, mut byte_count, mut last_position) = (0, 0, None);
    let (mut header_key, mut skipped_bytes, mut has_room) = (Vec::new(), 0, true);
    let (mut is_plain_hash, mut is_collection) = (false, false);
    let mut visit_entry = |engine_key: &[u8], value: &[u8]| {
        byte_count += engine_key.len() + value.len();
        let Some((position, name)) = layout::decode_header_key(engine_key)? else {
            skipped_bytes += engine_key.len() + value.len();
            let is_large = skipped_bytes > MAX_SKIPPED_BYTES && !header_key.is_empty();
            let element = engine_key.strip_prefix(&header_key[..]).and_then(|rest| rest.get(1..));
            if is_plain_hash && element.is_some_and(|element| element >= FIELD_DEADLINES_START) {
                is_plain_hash = false;
                visit_damaged_hash(&header_key);
            } else if !is_collection || element.is_none() {
                let (name, _) = layout::split_object_key(engine_key)?;
                visit_damaged_hash(&engine_key[..layout::NAME_OFFSET + name.len()]);
            }
            return Ok(is_large.then(|| {
                Interruption::Seek(match is_plain_hash && element.is_some() {
                    true => layout::build_element_key(&header_key, FIELD_DEADLINES_START),
                    false => layout::build_prefix_end(&header_key).max(build_successor(engine_key)),
                })
            }));
        };
        let is_full = !has_room || visit_count >= step.header_count || byte_count >= step.byte_count;
        if last_position.replace(position).is_some_and(|last| last != position) && is_full {
            return Ok(Some(Interruption::Finish(position)));
        }
        let header = layout::decode_header(value)?;
        is_plain_hash = header.object_type == ObjectType::Hash && header.value.is_empty();
        is_collection = header.object_type != ObjectType::String;
        has_room &= visit(position, name, header);
        (visit_count, skipped_bytes) = (visit_count + 1, 0);
        engine_key.clone_into(&mut header_key);
        Ok(None)
    };
    let (mut start, mut end, mut end_position) = (range.start, range.end, None);
    let (mut last_key, mut is_bounded) = (Vec::new(), false);
    loop {
        let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: Some(snapshot) };
        let mut interruption: StorageResult<_> = Ok(None);
        let visit = &mut |engine_key: &[u8], value: &[u8]| {
            interruption = visit_entry(engine_key, value);
            engine_key.clone_into(&mut last_key);
            matches!(interruption, Ok(None))
        };
        let is_complete = match is_bounded {
            true => engine.scan_range(scan, visit).map(|()| true)?,
            false => engine.scan_until_deletions(scan, visit)?,
        };
        match interruption? {
            Some(Interruption::Seek(engine_key)) => start = engine_key,
            Some(Interruption::Finish(position)) => return Ok(Some(position)),
            None if is_complete => return Ok(end_position),
            // Deleted entries are not visited, so a range of the step's stored size limits the work instead.
            None => {
                last_key.push(0);
                start = start.max(std::mem::take(&mut last_key));
                let build_key =
                    |position| layout::build_keyspace_range(replica, step.keyspace, position).start;
                end_position = find_step_end(engine, &start, build_key, step);
                (end, is_bounded) = (end_position.map_or(end, build_key), true);
            }
        }
    }
}

/// Returns the first position beyond the key `start` before which the engine stores the bytes of `step`, if there is one.
pub(crate) fn find_step_end(
    engine: &dyn Engine,
    start: &[u8],
    build_key: impl Fn(u64) -> Vec<u8>,
    step: HeaderScan,
) -> Option<u64> {
    let (mut low, mut high) = (step.cursor, 1 << layout::POSITION_BITS);
    while low + 1 < high {
        let (middle, key) = (low.midpoint(high), build_key(low.midpoint(high)));
        let is_beyond = *key > *start && engine.estimate_size(start, &key) > step.byte_count as u64;
        *(if is_beyond { &mut high } else { &mut low }) = middle;
    }
    (high < 1 << layout::POSITION_BITS).then_some(high)
}

/// The reason why [`scan_headers`] stops an engine scan.
enum Interruption {
    Seek(Vec<u8>),
    Finish(u64),
}

/// Runs `read` on a snapshot of the latest state. A read without the snapshot may see an earlier or a later state.
pub(crate) fn read_snapshot<T>(engine: &dyn Engine, read: impl FnOnce(SnapshotId) -> T) -> T {
    let snapshot = engine.open_snapshot();
    let result = read(snapshot);
    engine.close_snapshot(snapshot);
    result
}

/// Runs [`scan_headers`] on the latest state. The snapshot keeps it from displacing blocks in the engine's cache.
fn scan_latest_headers(
    engine: &dyn Engine,
    replica: ReplicaId,
    step: HeaderScan,
    visit: impl FnMut(u64, &[u8], Header<'_>) -> bool,
) -> StorageResult<Option<u64>> {
    read_snapshot(engine, |snapshot| scan_headers(engine, (replica, snapshot), step, visit, |_| {}))
}

/// Returns `header` without its value. That has the deadlines of the fields, so `expires_at` becomes the time at which the key is gone.
fn summarize_header(header: Header<'_>) -> HeaderFields {
    HeaderFields { expires_at: header.get_deadline(), ..strip_value(header) }
}

/// The headers, without values, of the positions that one step of a key scan covers. `None` is a deleted key.
struct KeyWindow {
    start: u64,
    end: Option<u64>,
    headers: BTreeMap<(u64, Vec<u8>), Option<HeaderFields>>,
    /// The window shrinks when it has more headers.
    max_header_count: usize,
    /// The time of the last committed write.
    time: Option<WallTime>,
}

impl KeyWindow {
    fn apply_recent_writes(&mut self, recent_writes: RecentWrites) -> StorageResult<()> {
        let (mut joiner, mut result) = (FragmentJoiner::default(), Ok(()));
        match recent_writes {
            RecentWrites::CachedHeaders { headers, time, .. } => {
                self.time = Some(time);
                headers.iter().for_each(|(name, header)| self.update_header(name, *header));
            }
            RecentWrites::Payloads(payloads, committed_version) => payloads(&mut |version, entry| {
                if version <= committed_version && result.is_ok() {
                    result = joiner
                        .push_entry(entry)
                        .and_then(|payload| payload.map_or(Ok(()), |bytes| self.apply_payload(&bytes)));
                }
            }),
        }
        result
    }

    /// Applies the changes of `payload` to the headers within the window. Its other mutations are only decoded.
    fn apply_payload(&mut self, payload: &[u8]) -> StorageResult<()> {
        let payload = Payload::decode_payload(payload)?;
        self.time = Some(payload.state.time);
        if payload.clears_partition {
            (self.end, self.headers) = (None, BTreeMap::new());
        }
        for mutation in payload.iter_mutations() {
            let Mutation { key, change } = mutation?;
            let header = match (key.keyspace, change) {
                (Keyspace::User, Change::PutHeader(header)) => Some(summarize_header(header)),
                (Keyspace::User, Change::DeleteHeader) => None,
                _ => continue,
            };
            self.update_header(key.name, header);
        }
        Ok(())
    }

    fn update_header(&mut self, name: &[u8], header: Option<HeaderFields>) {
        let position = layout::compute_position(name);
        if position >= self.start && self.end.is_none_or(|end| position < end) {
            self.headers.insert((position, name.to_vec()), header);
            self.shrink_window();
        }
    }

    /// Removes the last position of a window that is too large, unless it is the only one.
    fn shrink_window(&mut self) {
        let [first, last] =
            [self.headers.keys().next(), self.headers.keys().next_back()].map(|key| key.map(|key| key.0));
        if let Some(end) = last.filter(|_| self.headers.len() > self.max_header_count && first != last) {
            self.end = Some(end);
            self.headers.split_off(&(end, Vec::new()));
        }
    }
}

/// What a key scan needs besides the engine, which lacks the latest committed writes.
pub(crate) enum RecentWrites {
    /// The unapplied log, of which the entries up to this version are committed.
    Payloads(PayloadSource, Version),
    /// The committed headers in the cache, which holds every key with an unpersisted write. `None` is an absent key.
    CachedHeaders { headers: Vec<(Vec<u8>, Option<HeaderFields>)>, is_complete: bool, time: WallTime },
}

impl RecentWrites {
    /// Copies the headers of `partition` if they are few, and fewer than its unpersisted log entries.
    pub fn from_cache(partition: &Partition) -> Option<Self> {
        let entry_count = partition.committed_version.0.saturating_sub(partition.persisted_version.0);
        let cache = partition.is_open.then_some(&partition.cache)?;
        if cache.get_object_count() as u64 >= entry_count.min(MAX_COPIED_HEADERS) {
            return None;
        }
        let (mut headers, mut remaining_bytes) = (Vec::new(), MAX_COPIED_NAME_BYTES);
        for (_, object) in cache.iter_objects().filter(|(keyspace, _)| *keyspace == Keyspace::User) {
            remaining_bytes = remaining_bytes.checked_sub(object.get_name().len())?;
            headers.push((object.get_name().to_vec(), object.get_header().ok()?.map(summarize_header)));
        }
        let (is_complete, time) = (cache.is_complete(Keyspace::User), cache.state.time);
        Some(Self::CachedHeaders { headers, is_complete, time })
    }
}

/// Returns one step of `scan`: the stored keys, corrected by `recent_writes`.
pub(crate) fn scan_keys(
    engine: &dyn Engine,
    replica: ReplicaId,
    scan: &KeyScan,
    recent_writes: RecentWrites,
) -> StorageResult<KeyPage> {
    let step = HeaderScan {
        keyspace: Keyspace::User,
        cursor: scan.cursor,
        header_count: scan.key_count,
        byte_count: MAX_STEP_BYTES,
    };
    let (mut headers, mut end) = (BTreeMap::new(), None);
    // A complete cache also stands for a flush that the engine has not applied.
    if !matches!(recent_writes, RecentWrites::CachedHeaders { is_complete: true, .. }) {
        end = scan_latest_headers(engine, replica, step, |position, name, header| {
            headers.insert((position, name.to_vec()), Some(summarize_header(header)));
            true
        })?;
    }
    let max_header_count = 2 * scan.key_count.max(1);
    let mut window = KeyWindow { start: scan.cursor, end, headers, max_header_count, time: None };
    window.apply_recent_writes(recent_writes)?;
    // The cache does not know this time while a job builds it or commits to it.
    let committed_time =
        window.time.map_or_else(|| read_stored_state(engine, replica).map(|state| state.time), Ok)?;

    let mut page = KeyPage { next_cursor: window.end, ..KeyPage::default() };
    let mut last_position = None;
    for ((position, name), header) in window.headers {
        if last_position.replace(position) != Some(position) && page.keys.len() >= scan.key_count.max(1) {
            page.next_cursor = Some(position);
            break;
        }
        match header {
            Some(header) if !header.is_expired(scan.wall_time.max(committed_time)) => {
                page.is_time_doubtful |= header.is_expired(scan.doubt_end);
                page.keys.push((name, header.object_type))
            }
            _ => page.needs_time_commit |= header.is_some_and(|header| !header.is_expired(committed_time)),
        }
    }
    Ok(page)
}

#[cfg(test)]
mod tests {
    use rushkv_commands::Key;
    use rushkv_types::storage::WriteBatch;

    use super::*;
    use crate::MemoryEngine;

    #[test]
    fn entries_that_are_not_visited_count_toward_the_size_of_a_step() {
        // Elements without a header stand for deletions: the engine stores them, and they end no step.
        let (engine, replica, mut keys) = (MemoryEngine::new(), ReplicaId(1), Vec::new());
        for name in (0..1_000).map(|index| format!("{index:03}")) {
            let (key, mut engine_key) = (Key { keyspace: Keyspace::User, name: name.as_bytes() }, Vec::new());
            layout::write_header_key(&mut engine_key, replica, key, layout::compute_position(key.name));
            keys.push([&engine_key[..], &[layout::ELEMENT_TAG]].concat());
        }
        keys.sort();
        let mut batch = WriteBatch::default();
        keys.iter().for_each(|key| batch.push_operation(&[key], Some(&[])));
        engine.write_batch(&batch).unwrap();
        let step = HeaderScan {
            keyspace: Keyspace::User,
            cursor: 0,
            header_count: 10,
            byte_count: 96 * keys[0].len(),
        };
        let scan_step = |&cursor: &u64| {
            scan_latest_headers(&engine, replica, HeaderScan { cursor, ..step }, |_, _, _| true).unwrap()
        };
        assert_eq!(std::iter::successors(Some(0), scan_step).count(), 1 + 1_000 / (3 + 97));
    }
}
