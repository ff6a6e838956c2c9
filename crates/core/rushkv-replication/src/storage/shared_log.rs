//! The records of the log that all replicas share, and the tracking of which of them are synced.

use std::collections::VecDeque;

use rushkv_log::{BatchNumber, Log};
use rushkv_types::frame::append_value;
use rushkv_types::superseded::SupersededReplica;
use rushkv_types::{Duration, EntryId, Epoch, PartitionId, ReplicaId, Version};
use serde::{Deserialize, Serialize};

use super::stored_map::StoredMap;
use super::sync_pacing::SyncPacer;
use crate::clock::RunTime;

/// The header of a log record. The format version is in the catalog's store record.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    /// Replaces the entries of the partition's replica from `entry.version` on. The payload follows.
    Append { partition: PartitionId, entry: EntryId, commit_version: Version },
    /// Makes `replica`, whose engine keys hold the entries up to `applied`, the partition's replica.
    Install { partition: PartitionId, replica: ReplicaId, applied: EntryId, recovery_epoch: Epoch },
    /// Makes the replica's history that of the recovery with data loss at `recovery_epoch`. A log replica returns to
    /// the data in its engine.
    Adopt { partition: PartitionId, recovery_epoch: Epoch },
    /// Has no effect. A disk that does not sync it is stalled.
    Probe,
    /// Makes the replica a log replica whose log follows `base`. Its engine keys stay as they are.
    StartLog { partition: PartitionId, base: EntryId, recovery_epoch: Epoch },
    /// Gives a log replica the engine keys of `replica`, which hold the entries up to `applied`. Later entries stay.
    Attach { partition: PartitionId, replica: ReplicaId, applied: EntryId },
    /// Changes the stored map. A delta follows.
    Map,
    /// Keeps the data of the partition's replica, which ends unless only its log is kept. It needs feature version 1.
    Supersede(SupersededReplica),
}

/// Becomes the replica's durable version when its batch is synced.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SyncMark {
    pub partition: PartitionId,
    /// The replica's log generation. A truncation or a replacement voids earlier marks.
    pub generation: u64,
    pub version: Version,
}

pub(crate) struct SharedLog {
    pub file: Log,
    pub pacer: SyncPacer,
    pub map: StoredMap,
    marks: VecDeque<(BatchNumber, SyncMark)>,
    /// Each unsynced batch, with the time of its first record.
    batches: VecDeque<(BatchNumber, RunTime)>,
    last_generation: u64,
    header: Vec<u8>,

    /// The local disk lags behind the backups until this batch is synced.
    pub late_batch: BatchNumber,
}

impl SharedLog {
    pub fn new(file: Log, map: StoredMap) -> Self {
        Self {
            file,
            map,
            pacer: SyncPacer::default(),
            marks: VecDeque::new(),
            batches: VecDeque::new(),
            last_generation: 0,
            header: Vec::new(),

            late_batch: 0,
        }
    }

    pub fn start_generation(&mut self) -> u64 {
        self.last_generation += 1;
        self.last_generation
    }

    /// Buffers a record and returns its size.
    #[inline]
    pub fn append_record(&mut self, record: &LogRecord, payload: &[u8], mark: SyncMark, now: RunTime) -> u64 {
        if self.map.has_deferred_deltas() {
            self.append_map_records(now);
        }
        self.header.clear();
        append_value(&mut self.header, record);
        let batch = self.file.append_record(&[&self.header, payload]);
        match self.marks.back_mut() {
            Some(last) if last.0 == batch && last.1.generation == mark.generation => last.1 = mark,
            _ => self.marks.push_back((batch, mark)),
        }
        record_batch(&mut self.batches, batch, now);
        (self.header.len() + payload.len()) as u64
    }

    /// Buffers the deferred changes of the map.
    #[cold]
    pub fn append_map_records(&mut self, now: RunTime) {
        self.header.clear();
        append_value(&mut self.header, &LogRecord::Map);
        self.map.log_deferred_deltas(|delta| {
            let batch = self.file.append_record(&[&self.header, &delta]);
            record_batch(&mut self.batches, batch, now);
            batch
        });
    }

    /// Buffers a [`LogRecord::Probe`] and returns its size.
    pub fn append_probe(&mut self, now: RunTime) -> u64 {
        // The default mark has the generation 0, which no replica has.
        self.append_record(&LogRecord::Probe, &[], SyncMark::default(), now)
    }

    pub fn pop_synced_mark(&mut self) -> Option<SyncMark> {
        let synced_batch = self.file.get_synced_batch();
        std::iter::from_fn(|| self.marks.pop_front_if(|(batch, _)| *batch <= synced_batch))
            .map(|(_, mark)| mark)
            .find(|mark| mark.generation != 0)
    }

    /// Returns the time from the first record to the sync of a batch that has just been synced.
    pub fn pop_synced_latency(&mut self, now: RunTime) -> Option<Duration> {
        let synced_batch = self.file.get_synced_batch();
        self.batches.pop_front_if(|(batch, _)| *batch <= synced_batch).map(|(_, started_at)| now - started_at)
    }

    /// Returns the oldest unsynced batch and the time of its first record.
    pub fn get_oldest_unsynced(&self) -> Option<(BatchNumber, RunTime)> {
        self.batches.front().copied()
    }
}

#[inline]
fn record_batch(batches: &mut VecDeque<(BatchNumber, RunTime)>, batch: BatchNumber, now: RunTime) {
    if batches.back().is_none_or(|last| last.0 != batch) {
        batches.push_back((batch, now));
    }
}
