//! The layout of a list as elements.
//!
//! Each item is one element, named `0` and a 64-bit *position*. Positions ascend from left to right. A push
//! leaves [`POSITION_STRIDE`] to the previous item, so that an insertion between two items moves neither.
//!
//! The header holds the [`Extent`] of the positions. A push therefore reads no element, and a pop never scans
//! the deletion markers of earlier pops.

use rushkv_types::{Version, WallTime};
use smallvec::SmallVec;

use crate::collection::{Collection, MEMBERS_START};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, CommandError, Result};
use crate::mutation::Change;
use crate::view::{ElementScan, Header, Key, ObjectType};

const POSITION_STRIDE: u64 = 1 << 16;
/// The number of items from which a renumbering no longer widens the gaps that it requires.
const MAX_REQUIRED_GAP: u64 = 256;
/// It takes 2^47 pushes at one end of a list that is never empty.
const POSITIONS_EXHAUSTED: CommandError =
    CommandError::new_refusal("ERR the list has no position left at this end; empty it once");

/// One end of a list.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Left,
    Right,
}

/// An item and its position.
#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    pub(crate) position: u64,
    pub(crate) value: &'a [u8],
}

pub(crate) type Items<'a> = SmallVec<[Item<'a>; 4]>;

/// A half-open range that contains all positions of a list.
#[derive(Clone, Copy)]
struct Extent {
    start: u64,
    end: u64,
    /// The item at index i has the position `start + i * POSITION_STRIDE`, so an index needs no scan. An
    /// insertion or a removal between two items ends that.
    is_regular: bool,
}

impl Extent {
    const EMPTY: Self = Self { start: 1 << 63, end: 1 << 63, is_regular: true };

    fn encode_bytes(self) -> [u8; 17] {
        let mut bytes = [self.is_regular.into(); 17];
        bytes[..8].copy_from_slice(&self.start.to_be_bytes());
        bytes[8..16].copy_from_slice(&self.end.to_be_bytes());
        bytes
    }

    fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let (&[start, end], &[is_regular]) = bytes.as_chunks() else { return None };
        Some(Self {
            start: u64::from_be_bytes(start),
            end: u64::from_be_bytes(end),
            is_regular: is_regular == 1,
        })
    }
}

fn encode_position(position: u64) -> [u8; 9] {
    let mut element = [MEMBERS_START[0]; 9];
    element[1..].copy_from_slice(&position.to_be_bytes());
    element
}

/// A list during one command. An absent key is an empty list.
///
/// Reads see the stored items within the current extent, so a command reads before it adds items.
pub(crate) struct List<'a> {
    collection: Collection<'a>,
    extent: Extent,
    pub(crate) length: u64,
}

impl<'a> List<'a> {
    /// Returns the list in `key`. Fails if the key has another type.
    #[inline]
    pub(crate) fn open(context: &Context<'a>, key: &'a [u8]) -> Result<Self> {
        let collection = context.open_collection(key, ObjectType::List)?;
        let extent = match collection.member_count {
            0 => Extent::EMPTY,
            _ => Extent::decode_bytes(collection.header_value).ok_or(CORRUPT_DATA)?,
        };
        Ok(Self { collection, extent, length: collection.member_count })
    }

    /// Returns an empty list in `key`, whose previous contents the caller has deleted.
    pub(crate) fn create(context: &Context<'a>, key: Key<'a>, expires_at: Option<WallTime>) -> Self {
        let (view, object_type) = (context.view, ObjectType::List);
        let collection =
            Collection { view, key, object_type, member_count: 0, expires_at, header_value: &[] };
        Self { collection, extent: Extent::EMPTY, length: 0 }
    }

    /// Converts an index that counts from the right if it is negative. Returns `None` if it is out of range.
    pub(crate) fn resolve_index(&self, index: i64) -> Option<u64> {
        let index = if index < 0 { self.length.checked_add_signed(index)? } else { index as u64 };
        (index < self.length).then_some(index)
    }

    /// Visits up to `limit` items from `end` on, until `visit` returns false.
    #[inline]
    pub(crate) fn scan_items(&self, end: End, limit: u64, visit: impl FnMut(Item<'a>) -> bool) -> Result {
        self.scan_positions(self.extent.start..self.extent.end, end, limit, visit)
    }

    #[inline]
    fn scan_positions(
        &self,
        positions: std::ops::Range<u64>,
        end: End,
        limit: u64,
        mut visit: impl FnMut(Item<'a>) -> bool,
    ) -> Result {
        let limit = limit.min(self.length);
        if limit == 0 || positions.is_empty() {
            return Ok(());
        }
        let (start, is_reverse) = (&encode_position(positions.start), end == End::Right);
        let scan = ElementScan { start, end: &encode_position(positions.end), is_reverse, limit };
        let Collection { view, key, .. } = self.collection;
        Ok(view.scan_elements(key, scan, &mut |element, value| {
            element
                .last_chunk()
                .is_some_and(|&bytes| visit(Item { position: u64::from_be_bytes(bytes), value }))
        })?)
    }

    /// Returns `count` items in the order from `end`, after skipping `offset`. They must exist.
    #[inline]
    pub(crate) fn read_items(&self, end: End, offset: u64, count: u64) -> Result<Items<'a>> {
        let opposite_offset = self.length - offset - count;
        let (left_count, right_count) =
            if end == End::Left { (offset, opposite_offset) } else { (opposite_offset, offset) };
        let Extent { start, end: extent_end, is_regular } = self.extent;
        let (positions, scanned_end, mut skipped_count) = match is_regular {
            true => {
                (start + left_count * POSITION_STRIDE..extent_end - right_count * POSITION_STRIDE, end, 0)
            }
            false if left_count <= right_count => (start..extent_end, End::Left, left_count),
            false => (start..extent_end, End::Right, right_count),
        };
        let mut items = Items::new();
        self.scan_positions(
            positions,
            scanned_end,
            if count == 0 { 0 } else { skipped_count + count },
            |item| {
                match skipped_count {
                    0 => items.push(item),
                    _ => skipped_count -= 1,
                }
                true
            },
        )?;
        if scanned_end != end {
            items.reverse();
        }
        if items.len() as u64 == count { Ok(items) } else { Err(CORRUPT_DATA.into()) }
    }

    /// Writes `item`, which replaces a stored one or is counted by the caller.
    #[inline]
    pub(crate) fn put_item(&self, context: &mut Context<'_>, item: Item<'_>) {
        let change = Change::PutElement { element: &encode_position(item.position), value: item.value };
        context.mutations.push_change(self.collection.key, change);
    }

    #[inline]
    fn delete_position(&self, context: &mut Context<'_>, position: u64) {
        let change = Change::DeleteElement { element: &encode_position(position) };
        context.mutations.push_change(self.collection.key, change);
    }

    #[inline]
    pub(crate) fn push_item(&mut self, context: &mut Context<'_>, end: End, value: &[u8]) -> Result {
        let extent = &mut self.extent;
        let position = if end == End::Left {
            extent.start = extent.start.checked_sub(POSITION_STRIDE).ok_or(POSITIONS_EXHAUSTED)?;
            extent.start
        } else {
            extent.end = extent.end.checked_add(POSITION_STRIDE).ok_or(POSITIONS_EXHAUSTED)?;
            extent.end - POSITION_STRIDE
        };
        self.length += 1;
        self.put_item(context, Item { position, value });
        Ok(())
    }

    /// Removes and returns up to `count` items at `end`.
    #[inline]
    pub(crate) fn pop_items(&mut self, context: &mut Context<'_>, end: End, count: u64) -> Result<Items<'a>> {
        let items = self.read_items(end, 0, count.min(self.length))?;
        self.remove_end_items(context, end, &items)?;
        Ok(items)
    }

    /// Removes `items`, which are the first ones from `end`.
    #[inline]
    pub(crate) fn remove_end_items(
        &mut self,
        context: &mut Context<'_>,
        end: End,
        items: &[Item<'_>],
    ) -> Result {
        match (items.last(), end) {
            (None, _) => {}
            (Some(item), End::Left) if self.extent.is_regular => {
                self.extent.start = item.position + POSITION_STRIDE
            }
            (Some(item), End::Left) => self.extent.start = item.position + 1,
            (Some(item), End::Right) => self.extent.end = item.position,
        }
        self.delete_items(context, items)
    }

    /// Removes `items`, which may be anywhere.
    pub(crate) fn remove_inner_items(&mut self, context: &mut Context<'_>, items: &[Item<'_>]) -> Result {
        self.extent.is_regular &= items.is_empty();
        self.delete_items(context, items)
    }

    #[inline]
    fn delete_items(&mut self, context: &mut Context<'_>, items: &[Item<'_>]) -> Result {
        self.length -= items.len() as u64;
        items.iter().try_for_each(|item| {
            self.delete_position(context, item.position);
            context.check_output_size()
        })
    }

    /// Removes all items but the `count` after the first `offset`. It rewrites those if they are few, so that
    /// it need not read the others.
    pub(crate) fn retain_range(&mut self, context: &mut Context<'_>, offset: u64, count: u64) -> Result {
        /// Writing an item costs about this many deletions.
        const DELETIONS_PER_REWRITE: u64 = 4;

        let removed_count = self.length - count;
        if count * DELETIONS_PER_REWRITE >= removed_count {
            self.pop_items(context, End::Left, offset)?;
            return self.pop_items(context, End::Right, removed_count - offset).map(drop);
        }
        let items = self.read_items(End::Left, offset, count)?;
        context
            .mutations
            .push_change(self.collection.key, Change::ClearElements { element_count: self.length });
        (self.extent, self.length) = (Extent::EMPTY, 0);
        items.iter().try_for_each(|item| {
            self.push_item(context, End::Right, item.value)?;
            context.check_output_size()
        })
    }

    /// Inserts `value` after the item at `previous_position`, which is not the last.
    ///
    /// If the next position is taken, the following items are spread over the shortest range in which their gaps
    /// exceed their number. That keeps the average number of moved items logarithmic (Dietz and Sleator, 1987).
    pub(crate) fn insert_item(
        &mut self,
        context: &mut Context<'_>,
        previous_position: u64,
        value: &[u8],
    ) -> Result {
        let (mut moved_items, mut next_position) = (Vec::new(), None);
        self.scan_positions(previous_position + 1..self.extent.end, End::Left, u64::MAX, |item| {
            let gap_count = moved_items.len() as u64 + 2;
            let required_gap = (gap_count - 1).min(MAX_REQUIRED_GAP);
            match item.position - previous_position >= gap_count * required_gap {
                true => next_position = Some(item.position),
                false => moved_items.push(item),
            }
            next_position.is_none()
        })?;
        let gap_count = moved_items.len() as u64 + 2;
        let gap =
            next_position.map_or(POSITION_STRIDE, |position| (position - previous_position) / gap_count);
        let range_end = previous_position.checked_add(gap * gap_count).ok_or(POSITIONS_EXHAUSTED)?;
        moved_items.iter().for_each(|item| self.delete_position(context, item.position));
        let values = std::iter::once(value).chain(moved_items.iter().map(|item| item.value));
        for (value, index) in values.zip(1..) {
            self.put_item(context, Item { position: previous_position + index * gap, value });
            context.check_output_size()?;
        }
        self.extent = Extent { end: self.extent.end.max(range_end), is_regular: false, ..self.extent };
        self.length += 1;
        Ok(())
    }

    /// Writes the header after a change, or deletes the key if no item is left.
    #[inline]
    pub(crate) fn save_header(&self, context: &mut Context<'_>) {
        let Collection { key, object_type, expires_at, .. } = self.collection;
        if self.length == 0 {
            return context.mutations.push_change(key, Change::DeleteHeader);
        }
        let value = &self.extent.encode_bytes();
        context.put_header(
            key,
            Header { object_type, expires_at, version: Version::NONE, member_count: self.length, value },
        );
    }
}
