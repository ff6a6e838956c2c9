//! The segments of a large collection, sorted by their lower bounds.
//!
//! It is a two-level array. Each level keeps the first 24 bytes of the lower bounds in a separate array, so a
//! search of 20,000 segments reads a few cache lines and almost never follows a pointer.
//!
//! A count of a range remembers the counts of its segments and blocks until they change. So it reads the blocks of the range
//! and the segments of two of them, and a write only resets two numbers.

use std::cell::Cell;
use std::ops::Bound;

use rushkv_types::prefetch_value;

use crate::Ticket;
use crate::chunk::Chunk;

/// A block is halved when it has more segments than this.
const MAX_BLOCK_SEGMENTS: usize = if cfg!(test) { 4 } else { 128 };

/// The cost of counting the slots of a chunk, relative to that of one element of a scan.
const WORK_UNITS_PER_COUNTED_CHUNK: u64 = 8;

/// Covers a collection of a few hundred elements.
const PREFETCHED_PREFIX_COUNT: usize = 8;

/// A chunk, and the state of its eviction.
#[derive(Debug)]
pub(crate) struct Segment {
    pub chunk: Chunk,
    /// See [`crate::pin::Pin::ticket`].
    pub ticket: Ticket,
    pub is_referenced: Cell<bool>,
    /// See [`Chunk::count_known_elements`]. `None` also if it has not been computed.
    element_count: Cell<Option<u16>>,
}

impl Segment {
    pub fn new(chunk: Chunk, ticket: Ticket) -> Self {
        Self { chunk, ticket, is_referenced: Cell::new(false), element_count: Cell::new(None) }
    }

    /// Subtracts its cost from `remaining_work`. Returns `None` if a key is unknown or that is used up.
    fn count_elements(&self, remaining_work: &mut u64) -> Option<u64> {
        if self.element_count.get().is_none() {
            *remaining_work = remaining_work.checked_sub(WORK_UNITS_PER_COUNTED_CHUNK)?;
            self.element_count.set(self.chunk.count_known_elements()?.try_into().ok());
        }
        self.element_count.get().map(u64::from)
    }
}

/// A value with a position in the order of element keys. That position never changes while it is in a [`Level`].
pub(crate) trait Bounded {
    fn get_lower_bound(&self) -> &[u8];
}

impl Bounded for Segment {
    #[inline]
    fn get_lower_bound(&self) -> &[u8] {
        self.chunk.get_entry(0).key
    }
}

impl Bounded for Level<Segment> {
    fn get_lower_bound(&self) -> &[u8] {
        self.items[0].get_lower_bound()
    }
}

/// Sorted items, and the prefix of each lower bound.
#[derive(Debug)]
struct Level<T> {
    prefixes: Vec<Prefix>,
    items: Vec<T>,
    /// For a block, the sum of the counts of its segments, if all have one.
    element_count: Cell<Option<u64>>,
}

impl<T> Default for Level<T> {
    fn default() -> Self {
        Self { prefixes: Vec::new(), items: Vec::new(), element_count: Cell::new(None) }
    }
}

/// The start of a key, padded with zeros. It covers the score of a member and the id of a stream entry.
type Prefix = [u64; 3];

#[inline]
fn compute_prefix(key: &[u8]) -> Prefix {
    let mut bytes = [[0; 8]; 3];
    let length = key.len().min(size_of::<Prefix>());
    bytes.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
    bytes.map(u64::from_be_bytes)
}

impl<T: Bounded> Level<T> {
    /// Returns the number of items whose lower bound is within the upper bound `limit`.
    #[inline]
    fn count_items(&self, limit: Bound<&[u8]>) -> usize {
        let (Bound::Included(key) | Bound::Excluded(key)) = limit else { return self.items.len() };
        let prefix = compute_prefix(key);
        // Appends and reads of the newest page end here.
        if self.prefixes.last().is_none_or(|&last| last < prefix) {
            return self.items.len();
        }
        let start = self.prefixes.partition_point(|&other| other < prefix);
        if self.prefixes[start] > prefix {
            return start;
        }
        let end = match self.prefixes.get(start + 1) == Some(&prefix) {
            true => self.prefixes.partition_point(|&other| other <= prefix),
            false => start + 1,
        };
        let is_included = matches!(limit, Bound::Included(_));
        start
            + self.items[start..end].partition_point(|item| {
                let order = item.get_lower_bound().cmp(key);
                order.is_lt() || (order.is_eq() && is_included)
            })
    }

    /// Prefetches the last item, and the prefixes with which a search starts.
    #[inline]
    fn prefetch_end(&self) {
        self.items.last().into_iter().for_each(prefetch_value);
        prefetch_value(&self.prefixes[self.prefixes.len().saturating_sub(PREFETCHED_PREFIX_COUNT)..]);
    }

    fn insert_item(&mut self, index: usize, item: T) {
        self.element_count.set(None);
        self.prefixes.insert(index, compute_prefix(item.get_lower_bound()));
        self.items.insert(index, item);
    }

    fn remove_item(&mut self, index: usize) -> T {
        self.element_count.set(None);
        self.prefixes.remove(index);
        let item = self.items.remove(index);
        if self.items.len() * 4 < self.items.capacity() {
            self.prefixes.shrink_to_fit();
            self.items.shrink_to_fit();
        }
        item
    }
}

/// See the module documentation. No block is empty.
#[derive(Debug, Default)]
pub(crate) struct SegmentList {
    blocks: Level<Level<Segment>>,
    segment_count: usize,
}

impl SegmentList {
    /// Prefetches the end of the list of blocks.
    #[inline]
    pub fn prefetch_blocks(&self) {
        self.blocks.prefetch_end();
    }

    /// Prefetches the end of the last block.
    #[inline]
    pub fn prefetch_last_block(&self) {
        self.blocks.items.last().into_iter().for_each(Level::prefetch_end);
    }

    pub fn into_segments(self) -> impl Iterator<Item = Segment> {
        self.blocks.items.into_iter().flat_map(|block| block.items)
    }

    /// The share of one segment in the arrays, which are half full on average.
    pub const BYTES_PER_SEGMENT: usize = 2 * (size_of::<Segment>() + size_of::<Prefix>());

    pub fn get_segment_count(&self) -> usize {
        self.segment_count
    }

    /// Returns the last segment whose lower bound is within the upper bound `limit`.
    #[inline]
    pub fn find_segment(&self, limit: Bound<&[u8]>) -> Option<&Segment> {
        let (block_index, index) = self.locate_segment(limit)?;
        Some(&self.blocks.items[block_index].items[index])
    }

    /// Returns the segment that contains `key`. The caller must keep its lower bound.
    #[inline]
    pub fn find_segment_mut(&mut self, key: &[u8]) -> Option<&mut Segment> {
        let (block_index, index) = self.locate_segment(Bound::Included(key))?;
        let block = &mut self.blocks.items[block_index];
        block.element_count.set(None);
        block.items[index].element_count.set(None);
        Some(&mut block.items[index])
    }

    /// Returns the first segment whose lower bound is above `key`.
    pub fn find_next_segment(&self, key: &[u8]) -> Option<&Segment> {
        let (block_index, index) = self
            .locate_segment(Bound::Included(key))
            .map_or((0, 0), |(block_index, index)| (block_index, index + 1));
        let blocks = &self.blocks.items;
        blocks.get(block_index)?.items.get(index).or_else(|| blocks.get(block_index + 1)?.items.first())
    }

    /// Returns the number of elements in the segments whose lower bounds are above `start` and below `end`. See
    /// [`Segment::count_elements`] for the rest.
    pub fn count_elements(&self, start: &[u8], end: &[u8], remaining_work: &mut u64) -> Option<u64> {
        let Some((last_block_index, last_index)) = self.locate_segment(Bound::Excluded(end)) else {
            return Some(0);
        };
        let (first_block_index, first_index) = self
            .locate_segment(Bound::Included(start))
            .map_or((0, 0), |(block_index, index)| (block_index, index + 1));
        let mut total_count = 0;
        for block_index in first_block_index..=last_block_index {
            let block = &self.blocks.items[block_index];
            let start_index = if block_index == first_block_index { first_index } else { 0 };
            let end_index = if block_index == last_block_index { last_index + 1 } else { block.items.len() };
            let is_whole = (start_index, end_index) == (0, block.items.len());
            *remaining_work = remaining_work.checked_sub(1)?;
            let count = match block.element_count.get().filter(|_| is_whole) {
                Some(count) => count,
                None => block.items[start_index..end_index]
                    .iter()
                    .map(|segment| segment.count_elements(remaining_work))
                    .sum::<Option<_>>()?,
            };
            if is_whole {
                block.element_count.set(Some(count));
            }
            total_count += count;
        }
        Some(total_count)
    }

    /// Adds a segment whose lower bound is new.
    pub fn insert_segment(&mut self, segment: Segment) {
        self.segment_count += 1;
        let (block_index, index) = match self.locate_segment(Bound::Included(segment.get_lower_bound())) {
            Some((block_index, index)) => (block_index, index + 1),
            None if self.blocks.items.is_empty() => {
                let mut block = Level::default();
                block.insert_item(0, segment);
                return self.blocks.insert_item(0, block);
            }
            None => (0, 0),
        };
        let block = &mut self.blocks.items[block_index];
        block.insert_item(index, segment);
        self.blocks.prefixes[block_index] = block.prefixes[0];
        if block.items.len() > MAX_BLOCK_SEGMENTS {
            let half = block.items.len() / 2;
            let upper = Level {
                prefixes: block.prefixes.split_off(half),
                items: block.items.split_off(half),
                ..Level::default()
            };
            block.prefixes.shrink_to(MAX_BLOCK_SEGMENTS);
            block.items.shrink_to(MAX_BLOCK_SEGMENTS);
            self.blocks.insert_item(block_index + 1, upper);
        }
    }

    /// Removes the segment that contains `key`.
    pub fn remove_segment(&mut self, key: &[u8]) -> Option<Segment> {
        let (block_index, index) = self.locate_segment(Bound::Included(key))?;
        self.segment_count -= 1;
        let block = &mut self.blocks.items[block_index];
        let segment = block.remove_item(index);
        match block.prefixes.first() {
            Some(&prefix) => self.blocks.prefixes[block_index] = prefix,
            None => drop(self.blocks.remove_item(block_index)),
        }
        Some(segment)
    }

    /// Returns the index of the block and the index in it of the last segment within `limit`.
    #[inline]
    fn locate_segment(&self, limit: Bound<&[u8]>) -> Option<(usize, usize)> {
        let block_index = self.blocks.count_items(limit).checked_sub(1)?;
        Some((block_index, self.blocks.items[block_index].count_items(limit) - 1))
    }
}
