//! Frees large structures a few allocations at a time.
//!
//! A job must not do it. The allocator hands blocks that another thread has freed back to the thread that allocated
//! them, which then visits them all in one call: 35 ms for 200,000 objects. See `journal/role-changes.md`.

use crate::elements::Elements;
use crate::object::Object;
use crate::segments::Segment;
use crate::table::Table;

/// The objects and segments that one turn frees, in about 0.1 ms.
const ITEMS_PER_TURN: usize = 256;

type Remainder<T> = Box<dyn Iterator<Item = T> + Send>;

/// Tables and collections that are no longer reachable.
#[derive(Default)]
pub(crate) struct Garbage {
    tables: Vec<Remainder<Object>>,
    collections: Vec<Remainder<Segment>>,
}

impl Garbage {
    pub fn discard_table(&mut self, table: Table<Object>) {
        self.tables.push(Box::new(table.into_entries()));
    }

    /// Frees a collection at once if it has one segment.
    pub fn discard_elements(&mut self, elements: Elements) {
        if elements.get_segment_count() > 1 {
            self.collections.push(Box::new(elements.into_later_segments()));
        }
    }

    /// Frees the share of one turn, and returns whether more may remain.
    #[inline]
    pub fn free_items(&mut self) -> bool {
        for _ in 0..ITEMS_PER_TURN {
            if take_item(&mut self.collections).is_none() {
                let Some(object) = take_item(&mut self.tables) else { return false };
                object.elements.into_iter().for_each(|elements| self.discard_elements(*elements));
            }
        }
        true
    }
}

fn take_item<T>(remainders: &mut Vec<Remainder<T>>) -> Option<T> {
    loop {
        match remainders.last_mut()?.next() {
            None => drop(remainders.pop()),
            item => return item,
        }
    }
}
