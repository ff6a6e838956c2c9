//! The cached, partially known elements of one collection.
//!
//! The key space is divided into consecutive *segments*, each holding one [`Chunk`]. A small collection is one
//! segment, stored inline. A large one adds a [`SegmentList`], so every operation is O(log n) and the cold
//! parts of a collection can be evicted while its hot parts stay.

use std::cell::Cell;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use rushkv_types::Version;

use crate::Ticket;
use crate::chunk::{Chunk, Entry, Point, SearchKey};
use crate::pin::{Horizon, Pin};
use crate::segments::{Bounded, Segment, SegmentList};

/// A chunk of at least two entries is split when its keys and values exceed this size.
const MAX_CHUNK_BYTES: usize = 16 << 10;

/// A count of this many elements protects its whole collection from one revolution of the eviction.
const MIN_REFERENCING_COUNT: u64 = 4096;

/// The segments after the first, by lower bound.
#[derive(Debug, Default)]
struct Tree {
    segments: SegmentList,
    byte_count: usize,
    /// The lower bound of the segment at which eviction continues.
    eviction_cursor: Box<[u8]>,
    /// The reference bit of the segments that a long count has passed over.
    is_counted: Cell<bool>,
}

/// A range of element keys and a direction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyRange<'a> {
    /// The inclusive lower bound.
    pub start: &'a [u8],
    /// The exclusive upper bound. `None` is above all keys.
    pub end: Option<&'a [u8]>,
    pub is_reverse: bool,
}

impl KeyRange<'_> {
    pub fn is_empty(&self) -> bool {
        self.end.is_some_and(|end| self.start >= end)
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.start <= key && self.end.is_none_or(|end| key < end)
    }

    /// Returns the result of a scan of a collection that is either known to be empty or unknown.
    pub fn scan_uniformly(&self, is_known: bool) -> ScanEnd {
        if is_known || self.is_empty() {
            return ScanEnd::Exhausted;
        }
        ScanEnd::Unknown { start: self.start.to_vec(), end: self.end.map(<[u8]>::to_vec) }
    }
}

/// The reason why [`Elements::scan_range`] returned.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ScanEnd {
    /// The range has no further element.
    Exhausted,
    /// The visitor returned false.
    Stopped,
    /// The scan reached unknown keys. The rest of the range has these bounds.
    Unknown { start: Vec<u8>, end: Option<Vec<u8>> },
}

/// See the module documentation.
#[derive(Debug)]
pub(crate) struct Elements {
    first: Segment,
    tree: Option<Box<Tree>>,
}

/// Returns the smallest key above `key`.
pub(crate) fn build_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl Elements {
    /// Returns a collection that is either known to be empty or unknown.
    pub fn new(is_known: bool, pin: Pin) -> Self {
        Self { first: Segment::new(Chunk::new(&[], is_known, pin.version), pin.ticket), tree: None }
    }

    /// Returns a collection that consists of a copy of `chunk`, unless that is too large for one segment.
    pub fn from_chunk(chunk: &Chunk, ticket: Ticket, chunk_entries: usize) -> Option<Self> {
        (!is_oversized(chunk, chunk_entries))
            .then(|| Self { first: Segment::new(chunk.clone(), ticket), tree: None })
    }

    /// Returns the segments after the first.
    pub fn into_later_segments(self) -> impl Iterator<Item = Segment> {
        self.tree.into_iter().flat_map(|tree| tree.segments.into_segments())
    }

    pub fn get_byte_count(&self) -> usize {
        let tree_bytes = self.tree.as_ref().map_or(0, |tree| size_of::<Tree>() + tree.byte_count);
        size_of::<Self>() + self.first.chunk.get_allocated_bytes() + tree_bytes
    }

    /// Returns the chunk that holds all of a small collection, or the highest scores of a large one.
    #[inline]
    pub fn get_last_chunk(&self) -> &Chunk {
        &self.find_segment(Unbounded).chunk
    }

    /// Returns the chunk that holds all of a small collection, or the lowest member elements of a large one.
    #[inline]
    pub fn get_first_chunk(&self) -> &Chunk {
        &self.first.chunk
    }

    /// Returns the segments after the first, without reading them.
    #[inline]
    pub fn get_later_segments(&self) -> Option<&SegmentList> {
        self.tree.as_ref().map(|tree| &tree.segments)
    }

    #[inline]
    pub fn prefetch_for_drop(&self) {
        self.first.chunk.prefetch_for_drop();
    }

    pub fn get_segment_count(&self) -> usize {
        1 + self.tree.as_ref().map_or(0, |tree| tree.segments.get_segment_count())
    }

    #[inline]
    pub fn get_point(&self, key: &[u8]) -> Point<'_> {
        let segment = self.find_segment(Included(key));
        segment.is_referenced.set(true);
        segment.chunk.get_point(key)
    }

    /// Visits the elements of `range` in its direction until `visit` returns false or an unknown key is next.
    #[inline]
    pub fn scan_range<'a>(
        &'a self,
        range: KeyRange<'_>,
        visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        match range {
            _ if range.is_empty() => ScanEnd::Exhausted,
            KeyRange { is_reverse: false, .. } => self.scan_forward(range, visit),
            KeyRange { is_reverse: true, .. } => self.scan_backward(range, visit),
        }
    }

    /// Returns the number of elements in `start..end`, which is not empty, and subtracts the cost from `remaining_work`.
    /// Returns `None` if a key is unknown or that work does not suffice.
    pub fn count_range(&self, start: &[u8], end: &[u8], remaining_work: &mut u64) -> Option<u64> {
        let scan_count = |start, end, remaining_work: &mut u64| {
            let mut count = 0;
            let scan_end = self.scan_range(KeyRange { start, end: Some(end), is_reverse: false }, |_, _| {
                count += 1;
                true
            });
            *remaining_work = remaining_work.checked_sub(count)?;
            (scan_end == ScanEnd::Exhausted).then_some(count)
        };
        // Only the first and the last segment are scanned.
        let middle_end = self.find_segment(Excluded(end)).get_lower_bound();
        let (Some(tree), true) = (&self.tree, start < middle_end) else {
            return scan_count(start, end, remaining_work);
        };
        let middle_start = self.find_next_segment(start)?.get_lower_bound();
        let outer_count =
            scan_count(start, middle_start, remaining_work)? + scan_count(middle_end, end, remaining_work)?;
        let middle_count = tree.segments.count_elements(start, middle_end, remaining_work)?;
        tree.is_counted.update(|is_counted| is_counted || middle_count >= MIN_REFERENCING_COUNT);
        Some(outer_count + middle_count)
    }

    /// Iterates over the chunks that overlap `range`, in ascending order.
    pub fn iter_chunks<'a>(&'a self, range: KeyRange<'_>) -> impl Iterator<Item = &'a Chunk> {
        let first = self.find_segment(Included(range.start));
        std::iter::successors(Some(first), |segment| self.find_next_segment(segment.get_lower_bound()))
            .take_while(move |segment| range.end.is_none_or(|end| segment.get_lower_bound() < end))
            .map(|segment| &segment.chunk)
    }

    /// Records a committed put or deletion.
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>, version: Version, chunk_entries: usize) {
        let (is_oversized, entry_count) = self.update_segment(key, |segment| {
            segment.chunk.set_value(key, value, version);
            (is_oversized(&segment.chunk, chunk_entries), segment.chunk.get_entry_count())
        });
        if is_oversized {
            self.split_segment(key, chunk_entries);
        } else if value.is_none() && entry_count <= chunk_entries.div_ceil(4) {
            self.merge_with_previous(key, chunk_entries);
        }
    }

    /// Fills the unknown parts of `start..end` from `page`, and pins the segments in that range for `ticket`.
    pub fn merge_page(
        &mut self,
        page: &Chunk,
        start: &[u8],
        end: Option<&[u8]>,
        ticket: Ticket,
        chunk_entries: usize,
    ) {
        let mut position = Some(start.to_vec());
        while let Some(key) = position.filter(|key| end.is_none_or(|end| key.as_slice() < end)) {
            position = self.find_next_segment(&key).map(|segment| segment.get_lower_bound().to_vec());
            let segment = self.find_segment(Included(&key));
            let ticket = segment.ticket.max(ticket);
            let mut builder = ChunkBuilder {
                full: Vec::new(),
                current: Chunk::with_capacity(2 * chunk_entries.min(128)),
                chunk_entries,
            };
            segment.chunk.merge_over(page, position.as_deref(), |entry| builder.push_entry(entry));
            let mut chunks = builder.finish_chunks();
            let first = chunks.next().expect("a merge keeps the lower bound");
            self.update_segment(&key, |segment| (segment.chunk, segment.ticket) = (first, ticket));
            chunks.for_each(|chunk| self.insert_segment(Segment::new(chunk, ticket)));
        }
    }

    /// Advances a clock sweep over at most `segment_count` segments. Returns the number of segments that it
    /// reduced to their unpersisted entries, and whether it reached the end of the collection.
    pub fn evict_segments(
        &mut self,
        horizon: Horizon,
        segment_count: usize,
        chunk_entries: usize,
    ) -> (u64, bool) {
        if self.tree.as_ref().is_some_and(|tree| tree.eviction_cursor.is_empty() && tree.is_counted.take()) {
            return (0, true);
        }
        let mut cursor = self.tree.as_mut().map(|tree| std::mem::take(&mut tree.eviction_cursor));
        let mut evicted_count = 0;
        for _ in 0..segment_count {
            let Some(key) = cursor else { break };
            cursor = self.find_next_segment(&key).map(|segment| segment.get_lower_bound().into());
            let segment = self.find_segment(Included(&key));
            if segment.is_referenced.replace(false) || segment.ticket >= horizon.oldest_ticket {
                continue;
            }
            let chunk = segment.chunk.copy_unpersisted_entries(horizon.persisted_version);
            evicted_count += u64::from(chunk.get_allocated_bytes() < segment.chunk.get_allocated_bytes());
            self.update_segment(&key, |segment| segment.chunk = chunk);
            self.merge_with_previous(&key, chunk_entries);
        }
        let (Some(tree), Some(cursor)) = (&mut self.tree, cursor) else { return (evicted_count, true) };
        tree.eviction_cursor = cursor;
        (evicted_count, false)
    }

    fn scan_forward<'a>(
        &'a self,
        range: KeyRange<'_>,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        let report_unknown = |start| ScanEnd::Unknown { start, end: range.end.map(<[u8]>::to_vec) };
        let mut segment = self.find_segment(Included(range.start));
        let (mut index, mut is_gap_known) = match segment.chunk.search_key(range.start) {
            Ok(index) => (index, true),
            Err(index) => (index, segment.chunk.get_entry(index - 1).is_gap_known),
        };
        if !is_gap_known {
            return report_unknown(range.start.to_vec());
        }
        let (mut previous_key, end): (&[u8], _) = (&[], range.end.map(SearchKey::new));
        loop {
            segment.is_referenced.set(true);
            for index in index..segment.chunk.get_entry_count() {
                let entry = segment.chunk.get_entry(index);
                if !is_gap_known && !is_gap_empty(previous_key, Some(entry.key), range.end) {
                    return report_unknown(build_successor(previous_key));
                }
                match entry.point {
                    _ if end.is_some_and(|end| segment.chunk.compare_key(index, end).is_ge()) => {
                        return ScanEnd::Exhausted;
                    }
                    Point::Unknown => return report_unknown(entry.key.to_vec()),
                    Point::Present(value) if !visit(entry.key, value) => return ScanEnd::Stopped,
                    _ => (previous_key, is_gap_known) = (entry.key, entry.is_gap_known),
                }
            }
            (segment, index) = match self.find_next_segment(segment.get_lower_bound()) {
                Some(next) => (next, 0),
                None if is_gap_known || is_gap_empty(previous_key, None, range.end) => {
                    return ScanEnd::Exhausted;
                }
                None => return report_unknown(build_successor(previous_key)),
            };
        }
    }

    fn scan_backward<'a>(
        &'a self,
        range: KeyRange<'_>,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        let report_unknown = |end| ScanEnd::Unknown { start: range.start.to_vec(), end };
        let mut segment = self.find_segment(range.end.map_or(Unbounded, Excluded));
        let mut end_index = match range.end {
            Some(end) => segment.chunk.search_key(end).unwrap_or_else(|index| index),
            None => segment.chunk.get_entry_count(),
        };
        let (start, mut end) = (SearchKey::new(range.start), range.end);
        loop {
            segment.is_referenced.set(true);
            for index in (0..end_index).rev() {
                let entry = segment.chunk.get_entry(index);
                if !entry.is_gap_known && !is_gap_empty(entry.key, end, None) {
                    return report_unknown(end.map(<[u8]>::to_vec));
                }
                let order = segment.chunk.compare_key(index, start);
                match entry.point {
                    _ if order.is_lt() => return ScanEnd::Exhausted,
                    Point::Unknown => return report_unknown(Some(build_successor(entry.key))),
                    Point::Present(value) if !visit(entry.key, value) => return ScanEnd::Stopped,
                    _ if order.is_eq() => return ScanEnd::Exhausted,
                    _ => end = Some(entry.key),
                }
            }
            // The first segment starts at the empty key, so the loop above returns before it runs out.
            segment = self.find_segment(Excluded(segment.get_lower_bound()));
            end_index = segment.chunk.get_entry_count();
        }
    }

    /// Returns the last segment whose lower bound is within `limit`, or else the first segment.
    #[inline]
    fn find_segment(&self, limit: Bound<&[u8]>) -> &Segment {
        self.tree.as_ref().and_then(|tree| tree.segments.find_segment(limit)).unwrap_or(&self.first)
    }

    fn find_next_segment(&self, key: &[u8]) -> Option<&Segment> {
        self.tree.as_ref()?.segments.find_next_segment(key)
    }

    /// Runs `update` on the segment that contains `key`, and keeps the byte count of the tree.
    fn update_segment<T>(&mut self, key: &[u8], update: impl FnOnce(&mut Segment) -> T) -> T {
        let Some(tree) = &mut self.tree else { return update(&mut self.first) };
        let Some(segment) = tree.segments.find_segment_mut(key) else { return update(&mut self.first) };
        tree.byte_count -= segment.chunk.get_allocated_bytes();
        let result = update(segment);
        tree.byte_count += segment.chunk.get_allocated_bytes();
        result
    }

    fn insert_segment(&mut self, segment: Segment) {
        let tree = self.tree.get_or_insert_default();
        tree.byte_count += SegmentList::BYTES_PER_SEGMENT + segment.chunk.get_allocated_bytes();
        tree.segments.insert_segment(segment);
    }

    /// Halves the segment that contains `key` until the part that contains `key` is small enough.
    fn split_segment(&mut self, key: &[u8], chunk_entries: usize) {
        while is_oversized(&self.find_segment(Included(key)).chunk, chunk_entries) {
            let upper = self.update_segment(key, |segment| {
                let chunk = segment.chunk.split_off(segment.chunk.get_entry_count() / 2);
                let upper = Segment::new(chunk, segment.ticket);
                upper.is_referenced.set(segment.is_referenced.get());
                upper
            });
            self.insert_segment(upper);
        }
    }

    /// Appends the segment that contains `key` to the one before it, if that adds nothing or the result has room to grow.
    fn merge_with_previous(&mut self, key: &[u8], chunk_entries: usize) {
        let segment = self.find_segment(Included(key));
        if segment.get_lower_bound().is_empty() {
            return;
        }
        let previous = &self.find_segment(Excluded(segment.get_lower_bound())).chunk;
        let (added_count, added_bytes) = previous.measure_append(&segment.chunk);
        if added_count > 0
            && (previous.get_entry_count() + added_count > (chunk_entries * 3 / 4).max(2)
                || previous.get_live_bytes() + added_bytes > MAX_CHUNK_BYTES)
        {
            return;
        }
        let tree = self.tree.as_mut().expect("only the first segment is outside the tree");
        let segment = tree.segments.remove_segment(key).expect("the segment was just found");
        tree.byte_count -= SegmentList::BYTES_PER_SEGMENT + segment.chunk.get_allocated_bytes();
        if tree.segments.get_segment_count() == 0 {
            self.tree = None;
        }
        self.update_segment(key, |previous| {
            previous.chunk.append_chunk(&segment.chunk);
            previous.ticket = previous.ticket.max(segment.ticket);
        });
    }
}

fn is_oversized(chunk: &Chunk, chunk_entries: usize) -> bool {
    let entry_count = chunk.get_entry_count();
    entry_count > chunk_entries || (entry_count > 1 && chunk.get_live_bytes() > MAX_CHUNK_BYTES)
}

/// Returns whether no key can lie above `key` and below both bounds, because one of them is its successor.
fn is_gap_empty(key: &[u8], first_bound: Option<&[u8]>, second_bound: Option<&[u8]>) -> bool {
    [first_bound, second_bound].into_iter().flatten().any(|bound| bound.strip_suffix(&[0]) == Some(key))
}

/// Divides an ascending sequence of entries into chunks of the permitted size.
struct ChunkBuilder {
    full: Vec<Chunk>,
    /// A buffer for the next chunk, whose clones have no spare capacity.
    current: Chunk,
    chunk_entries: usize,
}

impl ChunkBuilder {
    fn push_entry(&mut self, entry: Entry<'_>) {
        let value_bytes = if let Point::Present(value) = entry.point { value.len() } else { 0 };
        let entry_count = self.current.get_entry_count();
        let is_full = entry_count >= self.chunk_entries
            || self.current.get_live_bytes() + entry.key.len() + value_bytes > MAX_CHUNK_BYTES;
        if is_full && entry_count > 0 {
            self.full.push(self.current.clone());
            self.current.clear();
        }
        self.current.push_entry(entry);
    }

    fn finish_chunks(self) -> impl Iterator<Item = Chunk> {
        self.full.into_iter().chain([self.current.clone()])
    }
}
