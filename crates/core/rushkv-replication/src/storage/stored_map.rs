//! The durable copy of the cluster map: a sequence of deltas, of which the first is a whole map.
//!
//! Each change is a log record, which precedes every entry that is logged under it. A checkpoint moves the logged deltas into
//! one catalog record. Once these records rival the whole map, that replaces them, so the bytes written are proportional to
//! the changes. The map belongs to a [history](rushkv_types::history), which is therefore known after a restart.

use std::collections::VecDeque;
use std::ops::Range;

use rushkv_log::BatchNumber;
use rushkv_types::change_log::{ChangeLog, CheckedDelta, MapChange};
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::storage::{Engine, PartWriter, Scan, StorageError, StorageResult};
use rushkv_types::{ClusterMap, MapDelta};
use serde_bytes::ByteBuf;

/// Precedes the index of a catalog record. The keys sort before those of the replica records.
const KEY_PREFIX: &[u8] = b"\0m";
const KEY_END: &[u8] = b"\0n";
/// The whole map replaces the deltas once they exceed this size.
const MIN_COMPACTION_BYTES: usize = 16 << 10;
const COMPACTION_BYTES_PER_RECORD: usize = 64;

/// The change of the catalog records in one checkpoint.
#[derive(Default)]
pub(crate) struct MapUpdate {
    /// The index and the deltas of the new record.
    record: Option<(u32, Vec<ByteBuf>)>,
    deleted_indices: Range<u32>,
}

impl MapUpdate {
    pub fn write_to(&self, writer: &mut PartWriter<'_>) -> StorageResult<()> {
        let Some((index, deltas)) = &self.record else { return Ok(()) };
        let mut value = Vec::new();
        append_value(&mut value, deltas);
        writer.push_operation(&[KEY_PREFIX, &index.to_be_bytes()], Some(&value))?;
        let delete_record = |index: u32| writer.push_operation(&[KEY_PREFIX, &index.to_be_bytes()], None);
        self.deleted_indices.clone().try_for_each(delete_record)
    }
}

pub(crate) struct StoredMap {
    /// The stored map, until this process follows one.
    recovered: Option<ClusterMap>,
    /// The changes of `recovered`, and later those of the map that this process follows.
    pub changes: ChangeLog,
    /// The revision after all deltas, synced or not.
    revision: u64,
    synced_revision: u64,
    /// The deltas that wait for another log record, so that they delay no write by a sync of their own.
    deferred_deltas: Vec<ByteBuf>,
    unsynced_revisions: VecDeque<(BatchNumber, u64)>,
    /// The logged deltas that no checkpoint has captured, and whether the first is a whole map.
    uncaptured_deltas: Vec<ByteBuf>,
    has_uncaptured_map: bool,
    record_count: u32,
    /// The size of the deltas after the latest whole map.
    delta_bytes: usize,
}

impl Default for StoredMap {
    fn default() -> Self {
        Self {
            recovered: Some(ClusterMap::default()),
            changes: ChangeLog::default(),
            revision: 0,
            synced_revision: 0,
            deferred_deltas: Vec::new(),
            unsynced_revisions: VecDeque::new(),
            uncaptured_deltas: Vec::new(),
            has_uncaptured_map: false,
            record_count: 0,
            delta_bytes: 0,
        }
    }
}

impl StoredMap {
    /// Reads the catalog records.
    pub fn read_from(engine: &dyn Engine) -> StorageResult<Self> {
        let (mut stored, mut result) = (Self::default(), Ok(()));
        let scan = Scan { start: KEY_PREFIX, end: KEY_END, is_reverse: false, snapshot: None };
        engine.scan_range(scan, &mut |key, value| {
            result = stored.load_record(key, value);
            result.is_ok()
        })?;
        (stored.uncaptured_deltas, stored.has_uncaptured_map) = (Vec::new(), false);
        result.map(|()| stored)
    }

    fn load_record(&mut self, key: &[u8], mut value: &[u8]) -> StorageResult<()> {
        let index = key[KEY_PREFIX.len()..].try_into().map(u32::from_be_bytes).map_err(describe_damage)?;
        self.record_count = index.saturating_add(1);
        let deltas: Vec<&[u8]> = take_value(&mut value).map_err(describe_damage)?;
        deltas.into_iter().try_for_each(|delta| self.replay_delta(delta))
    }

    /// Applies a stored delta. One that does not connect follows a record that a salvage has lost, and is skipped.
    pub fn replay_delta(&mut self, bytes: &[u8]) -> StorageResult<()> {
        let delta: MapDelta = take_value(&mut &*bytes).map_err(describe_damage)?;
        let (map, is_whole) = (self.recovered.get_or_insert_default(), delta.base_revision == 0);
        if is_whole {
            (*map, self.changes) = Default::default();
        }
        if let Ok(Some(update)) = map.check_delta(delta) {
            self.changes.apply_update(map, update);
            (self.revision, self.synced_revision) = (map.revision, map.revision);
            self.add_delta(bytes.to_vec().into(), is_whole);
        }
        Ok(())
    }

    fn add_delta(&mut self, bytes: ByteBuf, is_whole: bool) {
        if is_whole {
            self.uncaptured_deltas.clear();
            (self.has_uncaptured_map, self.delta_bytes) = (true, 0);
        } else {
            self.delta_bytes += bytes.len();
        }
        self.uncaptured_deltas.push(bytes);
    }

    /// Returns the stored map if it is later than `map`, which this process follows, and otherwise `map`.
    pub fn select_latest<'a>(&'a self, map: &'a ClusterMap) -> &'a ClusterMap {
        self.recovered.as_ref().filter(|recovered| recovered.revision > map.revision).unwrap_or(map)
    }

    /// Makes the next change replace the stored map, which belongs to an abandoned history.
    pub fn abandon_history(&mut self) {
        (self.recovered, self.revision, self.synced_revision) = (Some(ClusterMap::default()), 0, 0);
        self.changes = ChangeLog::default();
    }

    /// Returns the map to which the next delta must apply, given the `map` that this process follows. After a restart that is
    /// the stored one, unless it has no term ids, which would show whether the managers continue it.
    pub fn select_base<'a>(&'a self, map: &'a ClusterMap) -> &'a ClusterMap {
        self.recovered.as_ref().filter(|recovered| !recovered.history.is_empty()).unwrap_or(map)
    }

    /// Applies `update`, which [`Self::select_base`] has checked, and leaves the result in `map`.
    pub fn apply_update(&mut self, map: &mut ClusterMap, update: CheckedDelta) -> MapChange {
        let Some(recovered) = self.recovered.take() else { return self.changes.apply_update(map, update) };
        match recovered.history.is_empty() {
            true => (self.changes, self.revision) = (ChangeLog::default(), 0),
            false => *map = recovered,
        }
        self.changes.apply_update(map, update);
        let partitions = map.iter_partition_ids().collect();
        MapChange { partitions, has_store_changes: true, has_roster_changes: true, ..MapChange::default() }
    }

    /// Stores the changes of `map` since the previous call.
    pub fn record_changes(&mut self, map: &ClusterMap) {
        let delta = self.changes.build_delta(map, self.revision);
        let bytes = encode_delta(&delta);
        self.revision = map.revision;
        self.deferred_deltas.push(bytes.clone());
        self.add_delta(bytes, delta.base_revision == 0);
    }

    #[inline]
    pub fn has_deferred_deltas(&self) -> bool {
        !self.deferred_deltas.is_empty()
    }

    /// Passes each deferred delta to `append_record`, which returns its batch.
    pub fn log_deferred_deltas(&mut self, append_record: impl FnMut(ByteBuf) -> BatchNumber) {
        let last_batch = self.deferred_deltas.drain(..).map(append_record).max();
        self.unsynced_revisions.extend(last_batch.map(|batch| (batch, self.revision)));
    }

    /// Records that the log is durable through `synced_batch`, and returns the revisions that this has made durable.
    #[inline]
    pub fn record_sync(&mut self, synced_batch: BatchNumber) -> Range<u64> {
        let start = self.synced_revision + 1;
        while let Some((_, revision)) =
            self.unsynced_revisions.pop_front_if(|(batch, _)| *batch <= synced_batch)
        {
            self.synced_revision = revision;
        }
        start..self.synced_revision + 1
    }

    pub fn get_synced_revision(&self) -> u64 {
        self.synced_revision
    }

    /// Returns the update for a checkpoint whose log position follows all deltas. `map` is the one that this process follows.
    pub fn capture_update(&mut self, map: &ClusterMap) -> MapUpdate {
        let max_bytes =
            MIN_COMPACTION_BYTES + COMPACTION_BYTES_PER_RECORD * (map.stores.len() + map.partitions.len());
        if self.delta_bytes > max_bytes && self.recovered.is_none() {
            self.add_delta(encode_delta(&map.build_whole_delta()), true);
        }
        if self.uncaptured_deltas.is_empty() {
            return MapUpdate::default();
        }
        let index = if std::mem::take(&mut self.has_uncaptured_map) { 0 } else { self.record_count };
        let deleted_indices = index + 1..std::mem::replace(&mut self.record_count, index + 1);
        MapUpdate { record: Some((index, std::mem::take(&mut self.uncaptured_deltas))), deleted_indices }
    }
}

fn encode_delta(delta: &MapDelta) -> ByteBuf {
    let mut bytes = Vec::new();
    append_value(&mut bytes, delta);
    bytes.into()
}

fn describe_damage(error: impl std::fmt::Display) -> StorageError {
    StorageError::Corrupt(format!("stored map: {error}"))
}
