//! An in-memory [`Engine`] for the simulator and for tests.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};

use rushkv_types::storage::{Engine, PartSource, Scan, SnapshotId, StorageError, StorageResult, WriteBatch};

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

/// An [`Engine`] on a `BTreeMap`. Every write is durable at once. Snapshots and clones are copy-on-write.
#[derive(Debug, Default)]
pub struct MemoryEngine {
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    entries: Arc<Entries>,
    snapshots: BTreeMap<SnapshotId, Arc<Entries>>,
    last_snapshot: SnapshotId,
}

impl MemoryEngine {
    /// Creates an empty engine.
    pub fn new() -> Self {
        Self::default()
    }

    /// Applies the joined parts of a write.
    pub fn apply_batch(&self, batch: &WriteBatch) {
        let mut state = self.lock_state();
        let entries = Arc::make_mut(&mut state.entries);
        for range in batch.get_deleted_ranges().iter().filter(|range| !range.is_empty()) {
            entries.extract_if(range.clone(), |_, _| true).for_each(drop);
        }
        for (key, value) in batch.iter_operations() {
            match value {
                Some(value) => entries.insert(key.to_vec(), value.to_vec()),
                None => entries.remove(key),
            };
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the engine lock")
    }
}

impl Clone for MemoryEngine {
    /// Copies the entries but not the snapshots, like a restart.
    fn clone(&self) -> Self {
        let entries = Arc::clone(&self.lock_state().entries);
        Self { state: Mutex::new(State { entries, ..State::default() }) }
    }
}

fn iter_range<'a>(
    entries: &'a Entries,
    start: &[u8],
    end: &[u8],
) -> impl DoubleEndedIterator<Item = (&'a Vec<u8>, &'a Vec<u8>)> + use<'a> {
    entries.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))))
}

impl Engine for MemoryEngine {
    fn get_value(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        Ok(self.lock_state().entries.get(key).cloned())
    }

    fn scan_range(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()> {
        let entries = match scan.snapshot {
            None => Arc::clone(&self.lock_state().entries),
            Some(id) => (self.lock_state().snapshots.get(&id).cloned())
                .ok_or_else(|| StorageError::Io(format!("snapshot {id} is not open")))?,
        };
        let mut range = iter_range(&entries, scan.start, scan.end);
        while let Some((key, value)) = if scan.is_reverse { range.next_back() } else { range.next() } {
            if !visit(key, value) {
                break;
            }
        }
        Ok(())
    }

    /// Acts as if many deletions followed the third entry of each scan.
    #[cfg(test)]
    fn scan_until_deletions(
        &self,
        scan: Scan<'_>,
        visit: rushkv_types::storage::Visit<'_>,
    ) -> StorageResult<bool> {
        let mut entry_count = 0;
        self.scan_range(scan, &mut |key, value| {
            entry_count += 1;
            entry_count <= 3 && visit(key, value)
        })?;
        Ok(entry_count <= 3)
    }

    fn write_parts(&self, parts: PartSource<'_>) -> StorageResult<()> {
        WriteBatch::join_parts(parts).map(|batch| self.apply_batch(&batch))
    }

    fn open_snapshot(&self) -> SnapshotId {
        let mut state = self.lock_state();
        state.last_snapshot += 1;
        let (id, entries) = (state.last_snapshot, Arc::clone(&state.entries));
        state.snapshots.insert(id, entries);
        id
    }

    fn close_snapshot(&self, snapshot: SnapshotId) {
        self.lock_state().snapshots.remove(&snapshot);
    }

    fn estimate_size(&self, start: &[u8], end: &[u8]) -> u64 {
        let state = self.lock_state();
        iter_range(&state.entries, start, end).map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }
}
