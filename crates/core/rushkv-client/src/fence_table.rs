//! The slots in which an uncertain write may still take effect.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use rushkv_types::Slot;

/// The keys that a call may touch: one slot of a partition, or all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Scope {
    pub partition_index: usize,
    pub slot: Option<Slot>,
}

impl Scope {
    /// Overlaps no call.
    pub const NONE: Self = Self { partition_index: usize::MAX, slot: None };
}

#[derive(Debug, Default)]
struct SharedFences {
    /// The number of guards with [`FenceGuard::has_items`].
    item_guard_count: AtomicUsize,
    /// The number of guards with [`Scope::NONE`]. `counts` lacks them, so that they cost the calls no lock.
    unscoped_guard_count: AtomicUsize,
    /// Whether `counts` has entries. Calls read it without the lock.
    has_fences: AtomicBool,
    counts: Mutex<BTreeMap<Scope, usize>>,
}

/// The unfinished fences of uncertain writes. Clones share them, so no thread or user of a program passes such a write.
#[derive(Clone, Debug, Default)]
pub struct FenceTable(Arc<SharedFences>);

impl FenceTable {
    /// Blocks the calls that overlap `scope` until the guard is dropped.
    pub(crate) fn add_fence(&self, scope: Scope, has_items: bool) -> FenceGuard {
        self.0.item_guard_count.fetch_add(has_items.into(), Ordering::SeqCst);
        if scope == Scope::NONE {
            self.0.unscoped_guard_count.fetch_add(1, Ordering::SeqCst);
        } else {
            let mut counts = self.lock_counts();
            *counts.entry(scope).or_default() += 1;
            self.0.has_fences.store(true, Ordering::SeqCst);
        }
        FenceGuard { table: self.clone(), scope, has_items }
    }

    /// Returns whether any uncertain write, or any return of popped items, is unfinished.
    #[inline]
    pub fn has_fences(&self) -> bool {
        self.0.has_fences.load(Ordering::SeqCst)
    }

    /// Returns whether [`Self::has_fences`] holds, or a confirmation or a dead letter of popped items is unfinished.
    pub fn has_unfinished_writes(&self) -> bool {
        self.has_fences() || self.0.unscoped_guard_count.load(Ordering::SeqCst) > 0
    }

    /// Returns whether the end of the program could lose the items of a pop without a receipt that no caller has received.
    pub fn has_undelivered_items(&self) -> bool {
        self.0.item_guard_count.load(Ordering::SeqCst) > 0
    }

    /// Returns whether a fence overlaps `scope`.
    pub(crate) fn is_blocked(&self, scope: Scope) -> bool {
        let (counts, whole_partition) = (self.lock_counts(), Scope { slot: None, ..scope });
        match scope.slot {
            Some(_) => counts.contains_key(&scope) || counts.contains_key(&whole_partition),
            None => counts.range(scope..=Scope { slot: Some(Slot::MAX), ..scope }).next().is_some(),
        }
    }

    fn lock_counts(&self) -> MutexGuard<'_, BTreeMap<Scope, usize>> {
        self.0.counts.lock().expect("the mutex of the fence table is poisoned")
    }
}

/// One entry of a [`FenceTable`].
pub(crate) struct FenceGuard {
    table: FenceTable,
    pub scope: Scope,
    /// Whether it belongs to a pop without a caller and a receipt, or to the return of its items.
    pub has_items: bool,
}

impl Drop for FenceGuard {
    fn drop(&mut self) {
        self.table.0.item_guard_count.fetch_sub(self.has_items.into(), Ordering::SeqCst);
        if self.scope == Scope::NONE {
            self.table.0.unscoped_guard_count.fetch_sub(1, Ordering::SeqCst);
            return;
        }
        let mut counts = self.table.lock_counts();
        let count = counts.get_mut(&self.scope).expect("a guard is counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.scope);
        }
        self.table.0.has_fences.store(!counts.is_empty(), Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fence_blocks_the_scopes_that_overlap_it_until_its_last_guard_is_dropped() {
        let table = FenceTable::default();
        let scopes = [(1, Some(7)), (1, Some(8)), (1, None), (2, None)]
            .map(|(partition_index, slot)| Scope { partition_index, slot });
        let list_blocked = || scopes.map(|scope| table.is_blocked(scope));
        let [first_guard, second_guard] = [(); 2].map(|()| table.clone().add_fence(scopes[0], false));
        drop(first_guard);
        assert_eq!(list_blocked(), [true, false, true, false]);
        drop(second_guard);
        assert!(!table.has_fences());
        let _guard = table.add_fence(scopes[2], false);
        assert_eq!(list_blocked(), [true, true, true, false]);
    }
}
