//! The in-memory Raft log and the state built from it.

use std::sync::Arc;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use rushkv_types::WallTime;
use rushkv_types::frame::append_value;
use serde::{Deserialize, Serialize};

use super::wire::{StoredEntry, get_payload};
use crate::state::{ClusterState, Command, ManagerId};

/// Identifies a Raft entry. The derived order, term first, ranks logs by their last entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPoint {
    pub term: u64,
    pub index: u64,
}

/// Raft's `HardState` in the stored format.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub vote: ManagerId,
    pub commit_index: u64,
}

/// Everything that a manager keeps durably.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub id: ManagerId,
    pub ballot: Ballot,
    /// Recovery lost synced records, and no other manager has confirmed the state since.
    pub is_damaged: bool,
    /// The last entry that `state` includes.
    pub applied: LogPoint,
    pub state: Arc<ClusterState>,
    /// The entries after `applied`.
    pub entries: Vec<StoredEntry>,
}

impl Image {
    /// Returns an image that consists of `state` at `applied`.
    pub fn from_state(id: ManagerId, applied: LogPoint, state: ClusterState) -> Self {
        let ballot = Ballot { term: applied.term, vote: 0, commit_index: applied.index };
        Self { id, ballot, applied, state: Arc::new(state), ..Self::default() }
    }
}

/// The storage that `raft` reads.
pub struct RaftStorage {
    pub ballot: Ballot,
    pub is_damaged: bool,
    /// Jobs share the state; the next command copies it if one of them is still running.
    pub state: Arc<ClusterState>,
    pub applied: LogPoint,
    /// The entry that precedes `entries`.
    compacted: LogPoint,
    entries: Vec<Entry>,
}

impl RaftStorage {
    /// Loads `image`.
    pub fn new(image: Image) -> Self {
        Self {
            ballot: image.ballot,
            is_damaged: image.is_damaged,
            state: image.state,
            applied: image.applied,
            compacted: image.applied,
            entries: image.entries.into_iter().map(Entry::from).collect(),
        }
    }

    /// Returns the durable form of this storage.
    pub fn build_image(&self, id: ManagerId) -> Image {
        Image {
            id,
            ballot: self.ballot,
            is_damaged: self.is_damaged,
            applied: self.applied,
            state: self.state.clone(),
            entries: self.get_unapplied_entries().iter().map(StoredEntry::from).collect(),
        }
    }

    /// Returns the entries that the state does not include.
    pub fn get_unapplied_entries(&self) -> &[Entry] {
        &self.entries[self.get_offset(self.applied.index + 1)..]
    }

    /// Replaces the log from the first index of `entries`.
    pub fn append_entries(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        assert!(first.index > self.applied.index, "entry {} replaces an applied entry", first.index);
        self.entries.truncate(self.get_offset(first.index));
        self.entries.extend_from_slice(entries);
    }

    /// Replaces the state and the log with `snapshot`.
    pub fn install_snapshot(&mut self, snapshot: &Snapshot) {
        self.state = postcard::from_bytes(&snapshot.data).expect("the codec has validated the snapshot");
        self.applied = LogPoint { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
        self.compacted = self.applied;
        self.entries.clear();
    }

    /// Drops old applied entries, keeping between `retained_count` and twice as many.
    pub fn compact_entries(&mut self, retained_count: usize) {
        let applied_count = self.get_offset(self.applied.index + 1);
        if applied_count > 2 * retained_count {
            let last = self.entries.drain(..applied_count - retained_count).next_back();
            self.compacted =
                last.map_or(self.compacted, |entry| LogPoint { term: entry.term, index: entry.index });
        }
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.compacted.index - 1) as usize
    }
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Ballot { term, vote, commit_index } = self.ballot;
        let hard_state = HardState { term, vote, commit: commit_index, ..HardState::default() };
        Ok(RaftState::new(hard_state, build_membership(&self.state)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.compacted.index {
            return Err(StorageError::Compacted.into());
        }
        let mut entries = self.entries[self.get_offset(low)..self.get_offset(high)].to_vec();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.compacted.index {
            return Err(StorageError::Compacted.into());
        }
        if index == self.compacted.index {
            return Ok(self.compacted.term);
        }
        Ok(self.entries.get(self.get_offset(index)).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut data = Vec::new();
        append_value(&mut data, &self.state);
        Ok(build_snapshot(self.applied, &self.state, data))
    }
}

/// Returns the Raft snapshot of `state`, whose encoding is `data`.
pub fn build_snapshot(point: LogPoint, state: &ClusterState, data: Vec<u8>) -> Snapshot {
    let mut snapshot = Snapshot { data: data.into(), ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    metadata.term = point.term;
    metadata.index = point.index;
    metadata.set_conf_state(build_membership(state));
    snapshot
}

/// Returns the command in `entry` and the time of its proposal, unless the entry is empty.
pub fn decode_command(entry: &Entry) -> Result<Option<(WallTime, Command)>, String> {
    let payload = get_payload(entry);
    let command = (!payload.is_empty()).then(|| postcard::from_bytes(payload)).transpose();
    command.map_err(|error| format!("Raft entry {} is invalid: {error}", entry.index))
}

fn build_membership(state: &ClusterState) -> ConfState {
    let select_ids = |is_voter: bool| {
        state.managers.iter().filter(move |(_, record)| record.is_voter == is_voter).map(|(id, _)| *id)
    };
    ConfState::from((select_ids(true), select_ids(false)))
}
