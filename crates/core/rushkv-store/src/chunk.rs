//! A sorted run of elements that also records which parts of its key range are known.
//!
//! Each entry describes its own key (a [`Point`]) and the *gap* between that key and the next entry, which is
//! either known to be empty or unknown. The first entry is the chunk's lower bound and is never removed. Any
//! other entry that has no value and adds no information is removed, so a deletion inside a known range leaves
//! no tombstone.
//!
//! An entry also has the version of the last write to its key or inside its gap. Members are ordered by hash, so
//! writes to a large collection touch all its chunks, and eviction must be able to keep just the written entries.
//!
//! The layout is a slotted page: keys and values are appended to one buffer, and a sorted array of slots
//! points into it. An insertion moves only slots, and a scan reads independent addresses.

use std::cmp::Ordering;

use rushkv_types::{Version, prefetch_start, prefetch_value};

/// The knowledge about one element key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Point<'a> {
    Unknown,
    Absent,
    Present(&'a [u8]),
}

impl<'a> Point<'a> {
    pub fn from_value(value: Option<&'a [u8]>) -> Self {
        value.map_or(Self::Absent, Self::Present)
    }

    /// Returns the knowledge about a key that lies inside a gap.
    pub fn from_gap(is_gap_known: bool) -> Self {
        if is_gap_known { Self::Absent } else { Self::Unknown }
    }
}

/// One decoded entry of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub point: Point<'a>,
    /// No element exists between `key` and the next entry, both excluded.
    pub is_gap_known: bool,
    /// An upper bound of the versions of the writes that this entry records, or 0.
    pub version: Version,
}

impl<'a> Entry<'a> {
    /// Returns an entry that starts a known or an unknown range at `key`.
    pub fn new_marker(key: &'a [u8], is_known: bool) -> Self {
        Self { key, point: Point::from_gap(is_known), is_gap_known: is_known, version: Version::NONE }
    }

    fn is_redundant(&self, is_previous_gap_known: bool) -> bool {
        self.is_gap_known == is_previous_gap_known && self.point == Point::from_gap(is_previous_gap_known)
    }
}

/// A key and its first four bytes as an integer, which decides most comparisons without reading the other key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SearchKey<'a> {
    bytes: &'a [u8],
    prefix: u32,
}

impl<'a> SearchKey<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let pad_with_zeros = || std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0));
        Self {
            bytes,
            prefix: u32::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(pad_with_zeros)),
        }
    }
}

/// The number of slots between two samples of a search.
const SEARCH_STRIDE: usize = 6;
const GAP_KNOWN: u32 = 1 << 31;
const POINT_KNOWN: u32 = 1 << 30;
const PRESENT: u32 = 1 << 29;
const LENGTH_MASK: u32 = PRESENT - 1;
const KEY_LENGTH_BITS: u32 = 18;
/// Larger versions are stored as this one, and are never considered persisted.
const MAX_STORED_VERSION: Version = Version(u64::MAX >> KEY_LENGTH_BITS);

#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Slot {
    /// See [`SearchKey`].
    key_prefix: u32,
    /// The version, above the key length.
    version_and_key_length: u64,
    offset: u32,
    /// The value length and the three flags.
    state: u32,
}

impl Slot {
    fn get_key_length(self) -> usize {
        self.version_and_key_length as usize & ((1 << KEY_LENGTH_BITS) - 1)
    }

    fn get_version(self) -> Version {
        Version(self.version_and_key_length >> KEY_LENGTH_BITS)
    }

    fn raise_version(&mut self, version: Version) {
        let version = version.min(MAX_STORED_VERSION).max(self.get_version());
        self.version_and_key_length = version.0 << KEY_LENGTH_BITS | self.get_key_length() as u64;
    }

    fn get_byte_count(self) -> usize {
        self.get_key_length() + (self.state & LENGTH_MASK) as usize
    }

    fn is_gap_known(self) -> bool {
        self.state & GAP_KNOWN != 0
    }
}

/// See the module documentation.
#[derive(Clone, Debug, Default)]
pub(crate) struct Chunk {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    /// The number of bytes that the slots refer to. The rest of `bytes` is garbage.
    live_bytes: usize,
}

impl Chunk {
    /// Returns a chunk that starts at `lower_bound` and is either known to be empty or unknown.
    pub fn new(lower_bound: &[u8], is_known: bool, version: Version) -> Self {
        let mut chunk = Self::default();
        chunk.push_entry(Entry { version, ..Entry::new_marker(lower_bound, is_known) });
        chunk
    }

    /// Returns a chunk without entries that has room for `entry_count` entries of a typical size.
    pub fn with_capacity(entry_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(64 * entry_count),
            slots: Vec::with_capacity(entry_count),
            live_bytes: 0,
        }
    }

    /// Removes all entries, and keeps the capacity.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.slots.clear();
        self.live_bytes = 0;
    }

    pub fn get_entry_count(&self) -> usize {
        self.slots.len()
    }

    /// Prefetches the last slots and the most recently written bytes, which a page of 20 entries reads.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch_value(&self.slots[self.slots.len().saturating_sub(24)..]);
        prefetch_value(&self.bytes[self.bytes.len().saturating_sub(1024)..]);
    }

    /// Prefetches the slots that a search reads.
    #[inline]
    pub fn prefetch_slots(&self) {
        prefetch_value(&self.slots[self.slots.len().saturating_sub(64)..]);
    }

    /// Prefetches the slots, and the bytes before and after the position of the next entry.
    #[inline]
    pub fn prefetch_for_write(&self) {
        self.prefetch_slots();
        let compared_bytes = if self.bytes.len() <= 1024 { 1024 } else { 128 };
        prefetch_value(&self.bytes[self.bytes.len().saturating_sub(compared_bytes)..]);
    }

    /// Prefetches the start of each allocation, to which the allocator writes when it frees it.
    #[inline]
    pub fn prefetch_for_drop(&self) {
        prefetch_start(&self.slots[..], 1);
        prefetch_start(&self.bytes[..], 1);
    }

    pub fn get_live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let slot = self.slots[index];
        let bytes = &self.bytes[slot.offset as usize..][..slot.get_byte_count()];
        let (key, value) = bytes.split_at(slot.get_key_length());
        let point = match slot.state & PRESENT {
            0 => Point::from_gap(slot.state & POINT_KNOWN != 0),
            _ => Point::Present(value),
        };
        Entry { key, point, is_gap_known: slot.is_gap_known(), version: slot.get_version() }
    }

    /// Returns the number of elements, unless a key from the lower bound to that of the next chunk is unknown.
    pub fn count_known_elements(&self) -> Option<u64> {
        let is_known =
            self.slots.iter().all(|slot| slot.is_gap_known() && slot.state & (POINT_KNOWN | PRESENT) != 0);
        is_known.then(|| self.slots.iter().filter(|slot| slot.state & PRESENT != 0).count() as u64)
    }

    /// Iterates over the keys and values of the present elements, in order.
    pub fn iter_elements(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        (0..self.slots.len()).filter_map(|index| match self.get_entry(index) {
            Entry { key, point: Point::Present(value), .. } => Some((key, value)),
            _ => None,
        })
    }

    /// Returns the index of the entry at `key`, or the index at which it would be inserted.
    #[inline]
    pub fn search_key(&self, key: &[u8]) -> Result<usize, usize> {
        let key = SearchKey::new(key);
        // Appends and reads of the newest page end here.
        if self.compare_key(self.slots.len() - 1, key).is_lt() {
            return Err(self.slots.len());
        }
        // The loads of a strided pass overlap, whereas each step of a binary search waits for a cache miss.
        let samples = self.slots.iter().step_by(SEARCH_STRIDE).map(|slot| slot.key_prefix);
        let (below_count, not_above_count) = samples.fold((0, 0), |(below, not_above), prefix| {
            (below + usize::from(prefix < key.prefix), not_above + usize::from(prefix <= key.prefix))
        });
        let start = below_count.saturating_sub(1) * SEARCH_STRIDE;
        let candidates = &self.slots[start..self.slots.len().min(not_above_count * SEARCH_STRIDE)];
        let position = candidates.binary_search_by(|&slot| self.compare_slot(slot, key));
        position.map(|index| start + index).map_err(|index| start + index)
    }

    /// Compares the key of the entry at `index` with `key`.
    #[inline]
    pub fn compare_key(&self, index: usize, key: SearchKey<'_>) -> Ordering {
        self.compare_slot(self.slots[index], key)
    }

    /// Returns the knowledge about `key`, which must not be below the lower bound.
    #[inline]
    pub fn get_point(&self, key: &[u8]) -> Point<'_> {
        match self.search_key(key) {
            Ok(index) => self.get_entry(index).point,
            Err(index) => Point::from_gap(self.slots[index - 1].is_gap_known()),
        }
    }

    /// Records that `key`, which must not be below the lower bound, has `value` or is absent.
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        let position = self.search_key(key);
        let (Ok(index) | Err(index)) = position;
        let is_gap_known = self.slots[position.unwrap_or_else(|index| index - 1)].is_gap_known();
        let entry = Entry { key, point: Point::from_value(value), is_gap_known, version };
        if position.is_ok() {
            self.live_bytes -= self.slots.remove(index).get_byte_count();
        }
        if index == 0 || !entry.is_redundant(self.slots[index - 1].is_gap_known()) {
            self.reserve_space(key.len() + value.map_or(0, <[u8]>::len));
            let slot = self.write_entry(entry);
            self.slots.insert(index, slot);
        } else {
            self.slots[index - 1].raise_version(version);
        }
        if self.bytes.capacity() > 2 * self.live_bytes + 128 {
            self.compact_bytes(self.live_bytes / 4);
        }
    }

    /// Appends `entry`, whose key must exceed all others, unless it is redundant.
    #[inline]
    pub fn push_entry(&mut self, entry: Entry<'_>) {
        if let Some(last) = self.slots.last_mut().filter(|last| entry.is_redundant(last.is_gap_known())) {
            last.raise_version(entry.version);
        } else {
            let slot = self.write_entry(entry);
            self.slots.push(slot);
        }
    }

    /// Appends the entries of `next`, whose range must follow the range of this chunk.
    pub fn append_chunk(&mut self, next: &Self) {
        let old_count = self.slots.len();
        (0..next.get_entry_count()).for_each(|index| self.push_entry(next.get_entry(index)));
        if self.slots.len() > old_count {
            self.compact_bytes(0);
        }
    }

    /// Returns the number of entries and of bytes that [`Self::append_chunk`] would add.
    pub fn measure_append(&self, next: &Self) -> (usize, usize) {
        let lower_bound = next.get_entry(0);
        match self.slots.last().is_some_and(|last| lower_bound.is_redundant(last.is_gap_known())) {
            true => (next.slots.len() - 1, next.live_bytes - lower_bound.key.len()),
            false => (next.slots.len(), next.live_bytes),
        }
    }

    /// Returns a chunk that knows only what the writes after `persisted_version` changed.
    pub fn copy_unpersisted_entries(&self, persisted_version: Version) -> Self {
        let mut copy = Self::default();
        for entry in (0..self.slots.len()).map(|index| self.get_entry(index)) {
            let is_persisted = entry.version <= persisted_version.min(MAX_STORED_VERSION - 1);
            copy.push_entry(if is_persisted { Entry::new_marker(entry.key, false) } else { entry });
        }
        copy.release_spare_capacity();
        copy
    }

    /// Moves the entries from `index` on into a new chunk.
    pub fn split_off(&mut self, index: usize) -> Self {
        let mut upper = Self::default();
        for index in index..self.slots.len() {
            let slot = upper.write_entry(self.get_entry(index));
            upper.slots.push(slot);
        }
        upper.release_spare_capacity();
        self.slots.truncate(index);
        self.live_bytes -= upper.live_bytes;
        self.compact_bytes(0);
        upper
    }

    pub fn release_spare_capacity(&mut self) {
        // `shrink_to_fit` is not enough: an allocator may keep a block that is at least half full.
        self.bytes = self.bytes.as_slice().to_vec();
        self.slots = self.slots.as_slice().to_vec();
    }

    /// Visits, in order, the entries that result from filling the unknown parts of this chunk from `lower`.
    /// `lower` must start at or below this chunk, whose exclusive upper bound is `upper_bound`.
    pub fn merge_over(&self, lower: &Self, upper_bound: Option<&[u8]>, mut visit: impl FnMut(Entry<'_>)) {
        let (Ok(mut lower_index) | Err(mut lower_index)) = lower.search_key(self.get_entry(0).key);
        let lower_end =
            upper_bound.map_or(lower.slots.len(), |key| lower.search_key(key).unwrap_or_else(|i| i));
        let mut index = 0;
        while index < self.slots.len() || lower_index < lower_end {
            let top = (index < self.slots.len()).then(|| self.get_entry(index));
            let bottom = (lower_index < lower_end).then(|| lower.get_entry(lower_index));
            let order = match (top, bottom) {
                (Some(top), Some(bottom)) => top.key.cmp(bottom.key),
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            let (top, bottom) = (top.filter(|_| order.is_le()), bottom.filter(|_| order.is_ge()));
            let key = top.or(bottom).expect("one of the chunks has an entry left").key;
            let top = top.unwrap_or_else(|| match self.slots[index - 1] {
                slot if slot.is_gap_known() => {
                    Entry { version: slot.get_version(), ..Entry::new_marker(key, true) }
                }
                _ => Entry::new_marker(key, false),
            });
            let bottom =
                bottom.unwrap_or_else(|| Entry::new_marker(key, lower.slots[lower_index - 1].is_gap_known()));
            let point = if top.point == Point::Unknown { bottom.point } else { top.point };
            visit(Entry {
                key,
                point,
                is_gap_known: top.is_gap_known || bottom.is_gap_known,
                version: top.version,
            });
            index += usize::from(order.is_le());
            lower_index += usize::from(order.is_ge());
        }
    }

    #[inline]
    fn compare_slot(&self, slot: Slot, key: SearchKey<'_>) -> Ordering {
        let compare_bytes = || self.bytes[slot.offset as usize..][..slot.get_key_length()].cmp(key.bytes);
        slot.key_prefix.cmp(&key.prefix).then_with(compare_bytes)
    }

    #[inline]
    fn write_entry(&mut self, entry: Entry<'_>) -> Slot {
        let (value, flags): (&[u8], u32) = match entry.point {
            Point::Unknown => (&[], 0),
            Point::Absent => (&[], POINT_KNOWN),
            Point::Present(value) => (value, POINT_KNOWN | PRESENT),
        };
        assert!(value.len() <= LENGTH_MASK as usize, "an element value has {} bytes", value.len());
        assert!(entry.key.len() >> KEY_LENGTH_BITS == 0, "an element key has {} bytes", entry.key.len());
        let offset = u32::try_from(self.bytes.len()).expect("a chunk is smaller than 4 GiB");
        self.bytes.extend_from_slice(entry.key);
        self.bytes.extend_from_slice(value);
        self.live_bytes += entry.key.len() + value.len();
        let state = flags | value.len() as u32 | if entry.is_gap_known { GAP_KNOWN } else { 0 };
        let mut slot = Slot {
            key_prefix: SearchKey::new(entry.key).prefix,
            version_and_key_length: entry.key.len() as u64,
            offset,
            state,
        };
        slot.raise_version(entry.version);
        slot
    }

    /// Makes room for one entry. Growth by a quarter wastes less of the cache budget than doubling.
    fn reserve_space(&mut self, byte_count: usize) {
        if self.bytes.capacity() - self.bytes.len() < byte_count {
            self.compact_bytes(byte_count + self.live_bytes / 4);
        }
        if self.slots.len() == self.slots.capacity() {
            self.slots.reserve_exact(self.slots.len() / 4 + 4);
        }
    }

    /// Rewrites the buffer in key order, without garbage and with `spare_bytes` of free capacity.
    fn compact_bytes(&mut self, spare_bytes: usize) {
        let mut bytes = Vec::with_capacity(self.live_bytes + spare_bytes);
        for slot in &mut self.slots {
            let offset = std::mem::replace(&mut slot.offset, bytes.len() as u32);
            bytes.extend_from_slice(&self.bytes[offset as usize..][..slot.get_byte_count()]);
        }
        self.bytes = bytes;
        if self.slots.capacity() > self.slots.len() * 3 / 2 + 8 {
            self.slots = self.slots.as_slice().to_vec();
        }
    }
}
