//! The committed entries that a replica keeps in the engine after it has applied them.
//!
//! ```text
//! index  replica 0xfe               -> marks
//! block  replica 0xfe last version  -> the preceding entry, and the epoch and payload of each entry
//! ```
//!
//! A checkpoint writes them together with the data, so every full member has them, and so does every copy. Members divide
//! and trim them differently. See `journal/change-feed.md`.

use rushkv_types::frame::{append_value, take_value};
use rushkv_types::history::HistoryPoint;
use rushkv_types::retention::{LogCursor, LogGap, LogRetention};
use rushkv_types::storage::{
    Engine, PartWriter, Scan, StorageError, StorageResult, get_replica_data_range, get_replica_range,
    is_continuation_payload, is_continued_payload,
};
use rushkv_types::{EntryId, Epoch, ReplicaId, Version, WallTime};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::entries::EntryRange;

const BLOCK_BYTES: usize = 64 << 10;
/// A trim deletes about this fraction of the bounds, because each range deletion burdens the engine.
pub(crate) const TRIM_DIVISOR: u64 = 8;

/// The end of a write, at which the log can be trimmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    entry: EntryId,
    /// When the entry was stored. It is absent until the server knows the time.
    time: Option<WallTime>,
    /// The size of the payloads since an arbitrary entry.
    total_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Block<'a> {
    previous: EntryId,
    #[serde(borrow)]
    entries: Vec<(Epoch, &'a Bytes)>,
}

fn build_index_key(replica: ReplicaId) -> Vec<u8> {
    get_replica_data_range(replica).end
}

fn build_block_key(replica: ReplicaId, last_version: Version) -> Vec<u8> {
    [&build_index_key(replica)[..], &last_version.0.to_be_bytes()].concat()
}

fn decode_value<'a, T: Deserialize<'a>>(mut value: &'a [u8]) -> StorageResult<T> {
    take_value(&mut value).map_err(|error| StorageError::Corrupt(format!("retained log: {error}")))
}

/// Returns the marks of `replica`. The blocks have the entries between the first and the last.
fn read_marks(engine: &dyn Engine, replica: ReplicaId) -> StorageResult<Vec<Mark>> {
    engine.get_value(&build_index_key(replica))?.map_or(Ok(Vec::new()), |value| decode_value(&value))
}

/// How one checkpoint changes the retained logs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetentionUpdate {
    /// Without it, the checkpoint deletes them.
    pub bounds: Option<LogRetention>,
    pub now: Option<WallTime>,
    /// Without it, only the size bound trims.
    pub is_age_limited: bool,
}

impl RetentionUpdate {
    /// Appends `entries`, which follow `previous`, to the retained log of `replica`, trims it, and returns the size of its payloads.
    pub fn write_entries(
        &self,
        engine: &dyn Engine,
        replica: ReplicaId,
        (previous, entries): (EntryId, &EntryRange),
        writer: &mut PartWriter<'_>,
    ) -> StorageResult<u64> {
        let old_marks = read_marks(engine, replica)?;
        let Some(bounds) = self.bounds else {
            if !old_marks.is_empty() {
                writer.delete_range(build_index_key(replica)..get_replica_range(replica).end);
            }
            return Ok(0);
        };
        let marks = self.advance_marks(old_marks.clone(), bounds, previous, entries);
        let retained_bytes = marks[marks.len() - 1].total_bytes - marks[0].total_bytes;
        if marks == old_marks {
            return Ok(retained_bytes);
        }
        let first_version = marks[0].entry.version;
        if old_marks.first().is_some_and(|mark| mark.entry.version < first_version) {
            writer.delete_range(
                build_block_key(replica, Version::NONE)..build_block_key(replica, first_version + 1),
            );
        }
        let mut value = Vec::new();
        append_value(&mut value, &marks);
        writer.push_operation(&[&build_index_key(replica)], Some(&value))?;
        let previous = if first_version > previous.version { marks[0].entry } else { previous };
        let (mut block, mut byte_count) = (Block { previous, entries: Vec::new() }, 0);
        for (entry, payload) in entries.iter_entries().filter(|(entry, _)| entry.version > first_version) {
            block.entries.push((entry.epoch, Bytes::new(payload)));
            byte_count += payload.len() + 1;
            if byte_count >= BLOCK_BYTES || entry.version == entries.get_last_version() {
                value.clear();
                append_value(&mut value, &block);
                writer.push_operation(&[&build_block_key(replica, entry.version)], Some(&value))?;
                block.entries.clear();
                (block.previous, byte_count) = (entry, 0);
            }
        }
        Ok(retained_bytes)
    }

    fn advance_marks(
        &self,
        mut marks: Vec<Mark>,
        bounds: LogRetention,
        previous: EntryId,
        entries: &EntryRange,
    ) -> Vec<Mark> {
        // An earlier checkpoint has applied entries without retaining them.
        if marks.last().is_none_or(|mark| mark.entry != previous) {
            marks = vec![Mark { entry: previous, time: self.now, total_bytes: 0 }];
        }
        marks.iter_mut().for_each(|mark| mark.time = mark.time.or(self.now));
        let mut end = marks[marks.len() - 1];
        let first_bytes = marks[0].total_bytes;
        // The size bound falls when other replicas grow, so a log that is far below it needs close marks too.
        let exceeds_size = |start: &Mark, end: &Mark| {
            let log_bytes = (end.total_bytes - first_bytes).max(BLOCK_BYTES as u64 * TRIM_DIVISOR);
            end.total_bytes - start.total_bytes >= log_bytes.min(bounds.max_bytes) / TRIM_DIVISOR
        };
        let exceeds_fraction = |start: &Mark, end: &Mark| {
            exceeds_size(start, end)
                || end
                    .time
                    .zip(start.time)
                    .is_none_or(|(end, start)| end.saturating_sub(start) >= bounds.duration_ms / TRIM_DIVISOR)
        };
        // A consumer that has read all writes is behind the empty entries of later primaries. A mark separates those, and they
        // expire only with the next write.
        let writes = entries
            .iter_entries()
            .filter(|(_, payload)| !payload.is_empty() && !is_continued_payload(payload));
        let last_write = writes.last().map(|(entry, _)| entry);
        for (entry, payload) in entries.iter_entries() {
            end = Mark { entry, time: self.now, total_bytes: end.total_bytes + payload.len() as u64 };
            let is_last = entry.version == entries.get_last_version() || Some(entry) == last_write;
            if is_last || (!is_continued_payload(payload) && exceeds_size(&marks[marks.len() - 1], &end)) {
                let is_replaced = match &marks[..] {
                    [.., start, last] if last.total_bytes == end.total_bytes => {
                        start.total_bytes == last.total_bytes
                    }
                    [.., start, _] => !exceeds_fraction(start, &end),
                    _ => false,
                };
                if is_replaced {
                    marks.pop();
                }
                marks.push(end);
            }
        }
        let is_expired = |mark: &Mark| {
            self.is_age_limited
                && self
                    .now
                    .zip(mark.time)
                    .is_some_and(|(now, time)| now.saturating_sub(time) > bounds.duration_ms)
        };
        while let Some(index) = marks.iter().position(|mark| mark.total_bytes > marks[0].total_bytes)
            && (is_expired(&marks[index]) || end.total_bytes - marks[0].total_bytes > bounds.max_bytes)
        {
            marks.drain(..index);
        }
        marks
    }
}

/// The committed entries of a replica up to the end of a write, for a job that reads them.
#[derive(Clone, Debug)]
pub struct RetainedLog {
    pub(crate) replica: ReplicaId,
    pub(crate) recovery_epoch: Epoch,
    pub(crate) point: HistoryPoint,
    /// The entry after which it is read, or `None` for the earliest that is retained.
    pub(crate) start: Option<EntryId>,
    /// The engine has the entries up to this one, and `recent_entries` follow it.
    pub(crate) base: EntryId,
    pub(crate) recent_entries: EntryRange,
}

impl RetainedLog {
    /// Calls `visit` with each entry after the start until it returns false, and returns the start. The caller must check
    /// afterwards that the replica has not been replaced, and must discard the entries after a gap.
    pub fn visit_entries(
        &self,
        engine: &dyn Engine,
        visit: &mut dyn FnMut(EntryId, &[u8]) -> StorageResult<bool>,
    ) -> StorageResult<Result<LogCursor, LogGap>> {
        let start = match self.start {
            Some(start) => start,
            None => read_marks(engine, self.replica)?
                .first()
                .map(|mark| mark.entry)
                .filter(|entry| entry.version < self.base.version)
                .unwrap_or(self.base),
        };
        let (mut last_version, mut is_stopped, mut result) = (start.version, false, Ok(Ok(true)));
        if start.version < self.base.version {
            let (key, end) =
                (build_block_key(self.replica, start.version + 1), get_replica_range(self.replica).end);
            let mut visit_block = |value: &[u8]| {
                let Block { mut previous, entries } = decode_value(value)?;
                if previous.version > last_version {
                    return Ok(Err(LogGap::Trimmed));
                }
                for (epoch, payload) in entries {
                    if previous.version == start.version
                        && (previous != start || is_continuation_payload(payload))
                    {
                        return Ok(Err(LogGap::Diverged));
                    }
                    previous = EntryId { epoch, version: previous.version + 1 };
                    if !is_stopped && previous.version > last_version && previous.version <= self.base.version
                    {
                        (last_version, is_stopped) = (previous.version, !visit(previous, payload)?);
                    }
                }
                Ok(Ok(!is_stopped && last_version < self.base.version))
            };
            let snapshot = engine.open_snapshot();
            let scan = Scan { start: &key, end: &end, is_reverse: false, snapshot: Some(snapshot) };
            let scan_result = engine.scan_range(scan, &mut |_, value| {
                result = visit_block(value);
                result == Ok(Ok(true))
            });
            engine.close_snapshot(snapshot);
            scan_result?;
        }
        if let Err(gap) = result? {
            return Ok(Err(gap));
        }
        if !is_stopped {
            if last_version < self.base.version {
                return Ok(Err(LogGap::Trimmed));
            }
            for (entry, payload) in self.recent_entries.iter_entries() {
                if !visit(entry, payload)? {
                    break;
                }
            }
        }
        Ok(Ok(LogCursor { recovery_epoch: self.recovery_epoch, entry: start, point: self.point }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::entries::EntryLog;

    /// Returns the versions of the marks after one checkpoint per second, each with one entry of 100 bytes.
    fn list_mark_versions(bounds: LogRetention, checkpoint_count: u64) -> Vec<u64> {
        let (mut log, mut marks) = (EntryLog::default(), Vec::new());
        for second in 0..checkpoint_count {
            let (previous, entry) = (log.get_last(), log.push_entry(Epoch::FIRST, &[0; 100]));
            let update =
                RetentionUpdate { bounds: Some(bounds), now: Some(second * 1_000), is_age_limited: true };
            marks = update.advance_marks(
                marks,
                bounds,
                previous,
                &log.get_range(previous.version, entry.version),
            );
        }
        marks.iter().map(|mark| mark.entry.version.0).collect()
    }

    #[test]
    fn log_keeps_its_duration_and_at_most_an_eighth_more() {
        let versions = list_mark_versions(LogRetention { duration_ms: 80_000, max_bytes: u64::MAX }, 1_000);
        assert!((909..=920).contains(&versions[0]) && versions.len() < 20, "{versions:?}");
    }

    /// Returns the first retained version after one checkpoint of 1,000 entries of 10 kB, and one without entries.
    fn find_first_version(max_bytes: [u64; 2]) -> u64 {
        let mut log = EntryLog::default();
        let start = log.get_last();
        (0..1_000).for_each(|_| _ = log.push_entry(Epoch::FIRST, &[0; 10_000]));
        let marks = [start, log.get_last()].into_iter().zip(max_bytes).fold(
            Vec::new(),
            |marks, (previous, max_bytes)| {
                let bounds = LogRetention { duration_ms: u64::MAX, max_bytes };
                let entries = log.get_range(previous.version, log.get_last().version);
                RetentionUpdate { bounds: Some(bounds), now: Some(0), is_age_limited: true }
                    .advance_marks(marks, bounds, previous, &entries)
            },
        );
        marks[0].entry.version.0
    }

    #[test]
    fn checkpoint_above_the_size_bound_keeps_its_latest_entries() {
        assert!((200..=300).contains(&find_first_version([8_000_000; 2])));
    }

    #[test]
    fn lower_size_bound_keeps_the_latest_entries() {
        assert!((500..=625).contains(&find_first_version([u64::MAX, 5_000_000])));
    }

    #[test]
    fn log_keeps_at_most_its_size_and_at_least_seven_eighths() {
        let versions = list_mark_versions(LogRetention { duration_ms: u64::MAX, max_bytes: 8_000 }, 1_000);
        assert!((920..=930).contains(&versions[0]) && versions.len() < 20, "{versions:?}");
        assert_eq!(list_mark_versions(LogRetention { duration_ms: u64::MAX, max_bytes: 99 }, 10), [10]);
    }
}
