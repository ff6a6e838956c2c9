//! Iterators that are reused for the loads of whole objects. Creating one costs about 1 µs per table of level 0 and
//! per level. Creating or dropping one may wait for the mutex of the database, so the event loop does neither.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use rushkv_types::storage::{Scan, Visit};
use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};
use rust_rocksdb::{DB, DBRawIterator, ReadOptions};

use super::lock_mutex;
use super::nonblocking::forbid_blocking_reads;

/// A scan on the event loop gives up after this many deleted or overwritten entries in a row.
const MAX_INLINE_SKIPPED_ENTRIES: u64 = 256;
/// After failures, the event loop leaves up to this many scans in a row to the workers.
const MAX_BACKOFF_SCANS: u32 = 64;
/// A loaded object stays in the object cache, so its block is rarely needed again. Indexes and filters are, and enter
/// the block cache through one scan in this many.
const SCANS_PER_CACHE_FILL: u32 = 8;

type Iterator = DBRawIterator<'static>;

#[derive(Default)]
struct PoolState {
    /// Increases whenever the set of tables has changed.
    generation: u64,
    iterators: Vec<Iterator>,
}

#[derive(Default)]
struct InlineState {
    /// The first iterator fills the block cache, and the second does not.
    iterators: Option<[Iterator; 2]>,
    scan_count: u32,
    /// Doubles with each failure, and halves with each success. A failed attempt costs as much as a load.
    backoff_count: u32,
    remaining_backoff_count: u32,
}

/// An iterator sees, and keeps on the disk, the tables that existed at its creation. So the pool must be cleared
/// before a write returns, and after a compaction.
#[derive(Default)]
pub(super) struct IteratorPool {
    state: Mutex<PoolState>,
    inline: Mutex<InlineState>,
    /// The event loop has an iterator that has not failed.
    is_inline_ready: AtomicBool,
}

fn create_iterator(database: &'static DB, max_skipped_entries: u64, fills_cache: bool) -> Iterator {
    let mut options = ReadOptions::default();
    options.set_prefix_same_as_start(true);
    options.set_max_skippable_internal_keys(max_skipped_entries);
    options.fill_cache(fills_cache);
    database.raw_iterator_opt(options)
}

fn visit_entries(
    iterator: &mut Iterator,
    scan: Scan<'_>,
    visit: Visit<'_>,
) -> Result<(), rust_rocksdb::Error> {
    iterator.seek(scan.start);
    while iterator.item().is_some_and(|(key, value)| key < scan.end && visit(key, value)) {
        iterator.next();
    }
    iterator.status()
}

impl IteratorPool {
    /// Runs a forward scan within one object.
    pub fn scan_object(
        &self,
        database: &'static DB,
        scan: Scan<'_>,
        visit: Visit<'_>,
    ) -> Result<(), rust_rocksdb::Error> {
        let mut state = lock_mutex(&self.state);
        let (iterator, generation) = (state.iterators.pop(), state.generation);
        drop(state);
        let mut iterator = iterator.unwrap_or_else(|| create_iterator(database, 0, true));
        visit_entries(&mut iterator, scan, visit)?;
        let mut state = lock_mutex(&self.state);
        if generation == state.generation {
            state.iterators.push(iterator);
        }
        Ok(())
    }

    /// Like [`Self::scan_object`], but returns false instead of waiting for anything.
    pub fn scan_object_inline(&self, scan: Scan<'_>, visit: Visit<'_>) -> bool {
        let Ok(mut inline) = self.inline.try_lock() else { return false };
        if inline.remaining_backoff_count > 0 {
            inline.remaining_backoff_count -= 1;
            return false;
        }
        inline.scan_count = (inline.scan_count + 1) % SCANS_PER_CACHE_FILL;
        let index = usize::from(inline.scan_count > 0);
        let Some(iterators) =
            inline.iterators.as_mut().filter(|_| self.is_inline_ready.load(Ordering::Relaxed))
        else {
            return false;
        };
        let is_complete = forbid_blocking_reads(|| visit_entries(&mut iterators[index], scan, visit)).is_ok();
        if is_complete {
            inline.backoff_count /= 2;
        } else {
            self.is_inline_ready.store(false, Ordering::Relaxed);
            inline.remaining_backoff_count = inline.backoff_count;
            inline.backoff_count = (inline.backoff_count * 2).clamp(1, MAX_BACKOFF_SCANS);
        }
        is_complete
    }

    /// Gives the event loop a new iterator if it needs one. Workers call it.
    pub fn prepare_inline_iterator(&self, database: &'static DB) {
        if self.is_inline_ready.load(Ordering::Relaxed) {
            return;
        }
        let generation = lock_mutex(&self.state).generation;
        let mut iterators = Some(
            [true, false]
                .map(|fills_cache| create_iterator(database, MAX_INLINE_SKIPPED_ENTRIES, fills_cache)),
        );
        let state = lock_mutex(&self.state);
        if generation == state.generation {
            let mut inline = lock_mutex(&self.inline);
            std::mem::swap(&mut inline.iterators, &mut iterators);
            self.is_inline_ready.store(true, Ordering::Relaxed);
        }
    }

    pub fn clear_iterators(&self) {
        let mut state = lock_mutex(&self.state);
        state.generation += 1;
        let mut inline = lock_mutex(&self.inline);
        self.is_inline_ready.store(false, Ordering::Relaxed);
        let iterators = (std::mem::take(&mut state.iterators), inline.iterators.take());
        drop((inline, state));
        drop(iterators);
    }
}

/// Clears a pool after each compaction.
pub(super) struct PoolListener(pub Arc<IteratorPool>);

impl EventListener for PoolListener {
    fn on_compaction_completed(&self, _: &CompactionJobInfo) {
        self.0.clear_iterators();
    }
}
