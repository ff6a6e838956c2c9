//! A stream during one command.
//!
//! The header holds the first and the last id. So an append reads no element, and no scan steps over the deletion markers
//! that trimming leaves in the engine.

pub(crate) mod changes;
pub(crate) mod export;
pub(crate) mod group;
pub(crate) mod layout;
pub(crate) mod value;

use std::ops::RangeInclusive;

use rushkv_rdb::StreamId;
use rushkv_types::{Version, WallTime};
use smallvec::SmallVec;

use self::layout::{ENTRY_PREFIX, MARKER_ELEMENT, StreamState, decode_state, encode_state, join_name};
use crate::collection::{Collection, SCORES_START};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, Result};
use crate::mutation::{Change, write_bytes};
use crate::view::{ElementScan, Header, Key, ObjectType};

pub(crate) const ALL_IDS: RangeInclusive<StreamId> = StreamId::ZERO..=StreamId::MAX;

/// An id with the value of its element.
pub(crate) type Entry<'a> = (StreamId, &'a [u8]);

/// Reads see the elements as they were before the command.
pub(crate) struct Stream<'a> {
    collection: Collection<'a>,
    element_count: u64,
    pub(crate) state: StreamState,
    /// Whether [`Self::save_header`] must write.
    pub(crate) is_changed: bool,
}

impl<'a> Stream<'a> {
    /// Returns the stream in `key`, or `None` if the key is absent. Fails if it has another type.
    #[inline]
    pub(crate) fn open(context: &Context<'a>, key: &'a [u8]) -> Result<Option<Self>> {
        let collection = context.open_collection(key, ObjectType::Stream)?;
        if collection.member_count == 0 {
            return Ok(None);
        }
        let state = decode_state(collection.header_value)?;
        Ok(Some(Self { collection, element_count: collection.member_count, state, is_changed: false }))
    }

    /// Creates an empty stream in `key`, which has no elements.
    pub(crate) fn create<'c: 'a>(
        context: &mut Context<'c>,
        key: &'a [u8],
        expires_at: Option<WallTime>,
    ) -> Result<Self> {
        context.require_feature_version("a stream")?;
        let (view, key, object_type) = (context.view, Key::from_user(key), ObjectType::Stream);
        let collection =
            Collection { view, key, object_type, member_count: 0, expires_at, header_value: &[] };
        let mut stream =
            Self { collection, element_count: 0, state: StreamState::default(), is_changed: true };
        stream.put_element(context, MARKER_ELEMENT, &[], true)?;
        Ok(stream)
    }

    #[inline]
    pub(crate) fn get_element(&self, element: &[u8]) -> Result<Option<&'a [u8]>> {
        let Collection { view, key, member_count, .. } = self.collection;
        Ok(if member_count == 0 { None } else { view.get_element(key, element)? })
    }

    #[inline]
    pub(crate) fn put_element(
        &mut self,
        context: &mut Context<'_>,
        element: &[u8],
        value: &[u8],
        is_new: bool,
    ) -> Result {
        (self.element_count, self.is_changed) = (self.element_count + u64::from(is_new), true);
        context.mutations.push_change(self.collection.key, Change::PutElement { element, value });
        context.check_output_size()
    }

    #[inline]
    pub(crate) fn delete_element(&mut self, context: &mut Context<'_>, element: &[u8]) -> Result {
        (self.element_count, self.is_changed) =
            (self.element_count.checked_sub(1).ok_or(CORRUPT_DATA)?, true);
        context.mutations.push_change(self.collection.key, Change::DeleteElement { element });
        context.check_output_size()
    }

    /// Returns the rest of the name and the value of the `count` elements that start with `prefix`.
    pub(crate) fn read_named_elements(&self, prefix: &[u8], count: u64) -> Result<Vec<(&'a [u8], &'a [u8])>> {
        let mut elements = Vec::new();
        let scan = ElementScan { start: prefix, end: SCORES_START, is_reverse: false, limit: count };
        self.collection.scan_elements(scan, |element, value| {
            elements.push((element.strip_prefix(prefix).ok_or(CORRUPT_DATA)?, value));
            Ok(())
        })?;
        Ok(elements)
    }

    /// Returns up to `limit` elements whose names are `prefix` and one of `ids`.
    #[inline]
    pub(crate) fn read_id_elements(
        &self,
        prefix: &[u8],
        ids: RangeInclusive<StreamId>,
        is_reverse: bool,
        limit: u64,
    ) -> Result<Vec<Entry<'a>>> {
        let (start, mut end) =
            (&join_name(prefix, &ids.start().to_bytes()), join_name(prefix, &ids.end().to_bytes()));
        end.push(0);
        let mut entries = Vec::new();
        self.collection.scan_elements(
            ElementScan { start, end: &end, is_reverse, limit },
            |element, value| {
                entries.push((StreamId::from_bytes(*element.last_chunk().ok_or(CORRUPT_DATA)?), value));
                Ok(())
            },
        )?;
        Ok(entries)
    }

    /// Returns up to `limit` entries with `ids`.
    #[inline]
    pub(crate) fn read_entries(
        &self,
        ids: RangeInclusive<StreamId>,
        is_reverse: bool,
        limit: u64,
    ) -> Result<Vec<Entry<'a>>> {
        let counters = &self.state.counters;
        let ids = counters.first_id.max(*ids.start())..=counters.last_id.min(*ids.end());
        self.read_id_elements(ENTRY_PREFIX, ids, is_reverse, limit.min(counters.length))
    }

    /// Returns up to `limit` entries above `id`.
    #[inline]
    pub(crate) fn read_entries_after(&self, id: StreamId, limit: u64) -> Result<Vec<Entry<'a>>> {
        id.add_distance(1)
            .map_or(Ok(Vec::new()), |start| self.read_entries(start..=StreamId::MAX, false, limit))
    }

    /// Returns the value of the entry `id`.
    pub(crate) fn get_entry(&self, id: StreamId) -> Result<Option<&'a [u8]>> {
        let counters = &self.state.counters;
        match counters.length > 0 && (counters.first_id..=counters.last_id).contains(&id) {
            true => self.get_element(&join_name(ENTRY_PREFIX, &id.to_bytes())),
            false => Ok(None),
        }
    }

    /// Adds the entry `id`, which is above all others.
    #[inline]
    pub(crate) fn append_entry(
        &mut self,
        context: &mut Context<'_>,
        id: StreamId,
        strings: &[impl AsRef<[u8]>],
    ) -> Result {
        let mut value = Vec::with_capacity(strings.iter().map(|string| string.as_ref().len() + 4).sum());
        strings.iter().for_each(|string| write_bytes(&mut value, string.as_ref()));
        let counters = &mut self.state.counters;
        if counters.length == 0 {
            counters.first_id = id;
        }
        counters.length += 1;
        self.put_element(context, &join_name(ENTRY_PREFIX, &id.to_bytes()), &value, true)
    }

    /// Adds `strings` to the stored entry `id`.
    pub(crate) fn extend_entry(
        &mut self,
        context: &mut Context<'_>,
        id: StreamId,
        strings: &[&[u8]],
    ) -> Result {
        let mut value = self.get_entry(id)?.ok_or("ERR the stream has no entry with this id")?.to_vec();
        strings.iter().for_each(|string| write_bytes(&mut value, string));
        self.put_element(context, &join_name(ENTRY_PREFIX, &id.to_bytes()), &value, false)
    }

    /// Deletes the stored entries `ids`. `first_id` is that of the first remaining entry.
    pub(crate) fn delete_entries(
        &mut self,
        context: &mut Context<'_>,
        mut ids: impl ExactSizeIterator<Item = StreamId>,
        first_id: Option<StreamId>,
    ) -> Result {
        self.state.counters.length -= ids.len() as u64;
        self.state.counters.first_id = first_id.unwrap_or(StreamId::ZERO);
        ids.try_for_each(|id| self.delete_element(context, &join_name(ENTRY_PREFIX, &id.to_bytes())))
    }

    /// Deletes the first `removed_count` entries. It rewrites the other elements if those are few, so that it need not
    /// read the entries.
    pub(crate) fn remove_first_entries(&mut self, context: &mut Context<'_>, removed_count: u64) -> Result {
        /// Writing an element costs about this many deletions.
        const DELETIONS_PER_REWRITE: u64 = 4;
        /// Up to this many entries are always deleted by id, which the change feed then reports.
        const MAX_LISTED_COUNT: u64 = 512;

        let kept_count = self.element_count - removed_count;
        if removed_count == 0 {
            return Ok(());
        } else if removed_count <= MAX_LISTED_COUNT.max(kept_count * DELETIONS_PER_REWRITE) {
            let entries = self.read_entries(ALL_IDS, false, removed_count + 1)?;
            let (removed, kept) = entries.split_at_checked(removed_count as usize).ok_or(CORRUPT_DATA)?;
            return self.delete_entries(
                context,
                removed.iter().map(|entry| entry.0),
                kept.first().map(|entry| entry.0),
            );
        }
        let mut elements = SmallVec::<[_; 8]>::new();
        let scan =
            ElementScan { start: ENTRY_PREFIX, end: SCORES_START, is_reverse: true, limit: kept_count - 1 };
        self.collection.scan_elements(scan, |element, value| {
            elements.push((element, value));
            Ok(())
        })?;
        let element_count = std::mem::take(&mut self.element_count);
        context.mutations.push_change(self.collection.key, Change::ClearElements { element_count });
        let first_id = elements.last().and_then(|(name, _)| name.strip_prefix(ENTRY_PREFIX)?.try_into().ok());
        self.state.counters.first_id = first_id.map_or(StreamId::ZERO, StreamId::from_bytes);
        self.state.counters.length -= removed_count;
        elements.push((MARKER_ELEMENT, &[]));
        elements
            .into_iter()
            .rev()
            .try_for_each(|(element, value)| self.put_element(context, element, value, true))
    }

    /// Writes the header if anything has changed.
    #[inline]
    pub(crate) fn save_header(&self, context: &mut Context<'_>) {
        if self.is_changed {
            let Collection { key, object_type, expires_at, .. } = self.collection;
            let (member_count, value) = (self.element_count, &encode_state(&self.state));
            context.put_header(
                key,
                Header { object_type, expires_at, version: Version::NONE, member_count, value },
            );
        }
    }
}
