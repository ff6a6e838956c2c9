//! A consumer group during one command. Its lookups see the command's own changes, and [`Group::save_changes`] writes them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::ops::RangeInclusive;

use rushkv_rdb::{ConsumerTimes, GroupPosition, StreamId};
use rushkv_resp::limits::{MAX_KEY_BYTES, check_limit};
use rushkv_types::WallTime;

use super::Stream;
use super::layout::{
    CONSUMER_TAG, ConsumerState, GROUP_PREFIX, GroupState, INDEX_TAG, PENDING_TAG, PendingEntry,
    build_prefix, decode_state, encode_state, join_name,
};
use crate::collection::ElementName;
use crate::context::Context;
use crate::error::{CORRUPT_DATA, Result};

/// An attempt without a result updates the time at which its consumer was seen only after this long, so that polls
/// are not logged.
const SEEN_TIME_RESOLUTION_MS: u64 = 50;
/// The number of changed entries that [`Group::limit_changed_entries`] permits. Each takes twice the memory of its mutations.
const MAX_CHANGED_ENTRIES: usize = if cfg!(test) { 2 } else { 1024 };

/// A value before the command and now. `None` means absent.
#[derive(Clone, Copy)]
struct Versions<T> {
    stored: Option<T>,
    current: Option<T>,
}

pub(crate) struct Group<'a> {
    pub(crate) name: &'a [u8],
    stored_state: Option<GroupState>,
    pub(crate) state: GroupState,
    consumers: BTreeMap<&'a [u8], Versions<ConsumerState>>,
    changed_entries: BTreeMap<StreamId, Versions<PendingEntry<'a>>>,
}

impl<'a> Stream<'a> {
    /// Returns the group `name`, if it exists.
    pub(crate) fn open_group(&self, name: &'a [u8]) -> Result<Option<Group<'a>>> {
        let is_possible = self.state.group_count > 0 && name.len() <= MAX_KEY_BYTES;
        let value = if is_possible { self.get_element(&join_name(GROUP_PREFIX, name))? } else { None };
        value.map(|value| Ok(Group::new(name, Some(decode_state(value)?)))).transpose()
    }

    /// Returns a new group, whose `name` is not taken.
    pub(crate) fn create_group(&mut self, name: &'a [u8], position: GroupPosition) -> Result<Group<'a>> {
        check_limit("group name", name.len(), MAX_KEY_BYTES)?;
        self.state.group_count += 1;
        Ok(Group { state: GroupState { position, ..GroupState::default() }, ..Group::new(name, None) })
    }

    /// Returns all groups, by name.
    pub(crate) fn read_groups(&self) -> Result<Vec<Group<'a>>> {
        let elements = self.read_named_elements(GROUP_PREFIX, self.state.group_count)?;
        elements.into_iter().map(|(name, value)| Ok(Group::new(name, Some(decode_state(value)?)))).collect()
    }
}

impl<'a> Group<'a> {
    fn new(name: &'a [u8], stored_state: Option<GroupState>) -> Self {
        let state = stored_state.unwrap_or_default();
        Self { name, stored_state, state, consumers: BTreeMap::new(), changed_entries: BTreeMap::new() }
    }

    fn build_consumer_element(&self, consumer: &[u8]) -> ElementName {
        join_name(&build_prefix(CONSUMER_TAG, &[self.name]), consumer)
    }

    fn build_pending_element(&self, id: StreamId) -> ElementName {
        join_name(&build_prefix(PENDING_TAG, &[self.name]), &id.to_bytes())
    }

    fn build_index_element(&self, consumer: &[u8], id: StreamId) -> ElementName {
        join_name(&build_prefix(INDEX_TAG, &[self.name, consumer]), &id.to_bytes())
    }

    /// Returns the state of the consumer `name`, which is `None` if it does not exist.
    pub(crate) fn load_consumer(
        &mut self,
        stream: &Stream<'a>,
        name: &'a [u8],
    ) -> Result<&mut Option<ConsumerState>> {
        check_limit("consumer name", name.len(), MAX_KEY_BYTES)?;
        let element = self.build_consumer_element(name);
        let versions = match self.consumers.entry(name) {
            Occupied(entry) => entry.into_mut(),
            Vacant(entry) => {
                let has_consumers = self.stored_state.is_some_and(|state| state.consumer_count > 0);
                let value = if has_consumers { stream.get_element(&element)? } else { None };
                let stored = value.map(decode_state).transpose()?;
                entry.insert(Versions { stored, current: stored })
            }
        };
        Ok(&mut versions.current)
    }

    /// Returns the times of the consumer `name`, after creating it at `now` if it does not exist.
    pub(crate) fn require_consumer(
        &mut self,
        stream: &Stream<'a>,
        name: &'a [u8],
        now: WallTime,
    ) -> Result<&mut ConsumerTimes> {
        let new_state =
            ConsumerState { times: ConsumerTimes { seen_at: now, active_at: None }, pending_count: 0 };
        Ok(&mut self.load_consumer(stream, name)?.get_or_insert(new_state).times)
    }

    /// Records an attempt of the consumer `name` to read or claim. It `is_active` if that has added pending entries.
    pub(crate) fn record_attempt(
        &mut self,
        stream: &Stream<'a>,
        name: &'a [u8],
        now: WallTime,
        is_active: bool,
    ) -> Result {
        let times = self.require_consumer(stream, name, now)?;
        if is_active {
            *times = ConsumerTimes { seen_at: now, active_at: Some(now) };
        } else if now.saturating_sub(times.seen_at) >= SEEN_TIME_RESOLUTION_MS {
            times.seen_at = now;
        }
        Ok(())
    }

    /// Returns the stored consumers, by name.
    pub(crate) fn read_consumers(&self, stream: &Stream<'a>) -> Result<Vec<(&'a [u8], ConsumerState)>> {
        let prefix = build_prefix(CONSUMER_TAG, &[self.name]);
        let elements = stream.read_named_elements(&prefix, self.state.consumer_count)?;
        elements.into_iter().map(|(name, value)| Ok((name, decode_state(value)?))).collect()
    }

    /// Returns the part of `ids` that can have stored pending entries, and their total number.
    fn restrict_ids(&self, ids: RangeInclusive<StreamId>) -> (RangeInclusive<StreamId>, u64) {
        let GroupState { pending_bounds: (low, high), pending_count, .. } =
            self.stored_state.unwrap_or_default();
        (low.max(*ids.start())..=high.min(*ids.end()), pending_count)
    }

    pub(crate) fn get_pending_entry(
        &self,
        stream: &Stream<'a>,
        id: StreamId,
    ) -> Result<Option<PendingEntry<'a>>> {
        let (ids, pending_count) = self.restrict_ids(id..=id);
        match self.changed_entries.get(&id) {
            Some(versions) => Ok(versions.current),
            None if ids.is_empty() || pending_count == 0 => Ok(None),
            None => stream.get_element(&self.build_pending_element(id))?.map(decode_state).transpose(),
        }
    }

    /// Returns up to `limit` stored pending entries with `ids`.
    pub(crate) fn read_pending_entries(
        &self,
        stream: &Stream<'a>,
        ids: RangeInclusive<StreamId>,
        is_reverse: bool,
        limit: u64,
    ) -> Result<Vec<(StreamId, PendingEntry<'a>)>> {
        let ((ids, pending_count), prefix) =
            (self.restrict_ids(ids), build_prefix(PENDING_TAG, &[self.name]));
        let elements = stream.read_id_elements(&prefix, ids, is_reverse, limit.min(pending_count))?;
        elements.into_iter().map(|(id, value)| Ok((id, decode_state(value)?))).collect()
    }

    /// Like [`Self::read_pending_entries`], for those of `consumer`.
    pub(crate) fn read_consumer_entries(
        &self,
        stream: &Stream<'a>,
        consumer: &[u8],
        ids: RangeInclusive<StreamId>,
        limit: u64,
    ) -> Result<Vec<(StreamId, PendingEntry<'a>)>> {
        let ((ids, pending_count), prefix) =
            (self.restrict_ids(ids), build_prefix(INDEX_TAG, &[self.name, consumer]));
        let elements = stream.read_id_elements(&prefix, ids, false, limit.min(pending_count))?;
        // All lookups precede the first failure, so that they share a round of loads.
        let entries: Vec<_> =
            elements.iter().map(|&(id, _)| (id, self.get_pending_entry(stream, id))).collect();
        entries.into_iter().map(|(id, entry)| Ok((id, entry?.ok_or(CORRUPT_DATA)?))).collect()
    }

    /// Replaces the pending entry `id` with `entry`, whose consumer exists, or removes it. Returns whether it was pending.
    pub(crate) fn set_pending_entry(
        &mut self,
        stream: &Stream<'a>,
        id: StreamId,
        entry: Option<PendingEntry<'a>>,
    ) -> Result<bool> {
        let previous = self.get_pending_entry(stream, id)?;
        let (low, high) = if self.state.pending_count == 0 { (id, id) } else { self.state.pending_bounds };
        if entry.is_some() {
            self.state.pending_bounds = (low.min(id), high.max(id));
        } else if previous.is_some() && id == low {
            self.state.pending_bounds.0 = id.add_distance(1).unwrap_or(id);
        }
        for (entry, difference) in [(previous, -1), (entry, 1)] {
            let Some(PendingEntry { consumer, .. }) = entry else { continue };
            let count =
                &mut self.load_consumer(stream, consumer)?.as_mut().ok_or(CORRUPT_DATA)?.pending_count;
            *count = count.checked_add_signed(difference).ok_or(CORRUPT_DATA)?;
            self.state.pending_count =
                self.state.pending_count.checked_add_signed(difference).ok_or(CORRUPT_DATA)?;
        }
        self.changed_entries.entry(id).or_insert(Versions { stored: previous, current: None }).current =
            entry;
        Ok(previous.is_some())
    }

    /// Deletes the consumer `name` with its pending entries, and returns their number.
    pub(crate) fn delete_consumer(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut Stream<'a>,
        name: &'a [u8],
    ) -> Result<u64> {
        let pending_count = self.load_consumer(stream, name)?.map_or(0, |consumer| consumer.pending_count);
        for (id, _) in self.read_consumer_entries(stream, name, super::ALL_IDS, pending_count)? {
            self.set_pending_entry(stream, id, None)?;
            self.limit_changed_entries(context, stream)?;
        }
        *self.load_consumer(stream, name)? = None;
        Ok(pending_count)
    }

    /// Deletes the group, which the command has not changed. The caller saves the header of `stream`.
    pub(crate) fn delete_group(self, context: &mut Context<'_>, stream: &mut Stream<'a>) -> Result {
        for (id, entry) in self.read_pending_entries(stream, super::ALL_IDS, false, u64::MAX)? {
            stream.delete_element(context, &self.build_pending_element(id))?;
            stream.delete_element(context, &self.build_index_element(entry.consumer, id))?;
        }
        for (consumer, _) in self.read_consumers(stream)? {
            stream.delete_element(context, &self.build_consumer_element(consumer))?;
        }
        stream.state.group_count -= 1;
        stream.delete_element(context, &join_name(GROUP_PREFIX, self.name))
    }

    /// Writes the changed entries if they are many, which applies the limits of a write. The command must not use them again.
    #[inline]
    pub(crate) fn limit_changed_entries(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut Stream<'a>,
    ) -> Result {
        match self.changed_entries.len() < MAX_CHANGED_ENTRIES {
            true => Ok(()),
            false => self.save_entries(context, stream),
        }
    }

    fn save_entries(&mut self, context: &mut Context<'_>, stream: &mut Stream<'a>) -> Result {
        for (id, Versions { stored, current }) in std::mem::take(&mut self.changed_entries) {
            let element = self.build_pending_element(id);
            match current {
                Some(entry) => {
                    stream.put_element(context, &element, &encode_state(&entry), stored.is_none())?
                }
                None if stored.is_some() => stream.delete_element(context, &element)?,
                None => {}
            }
            let [old_owner, new_owner] = [stored, current].map(|entry| entry.map(|entry| entry.consumer));
            if let Some(consumer) = old_owner.filter(|_| old_owner != new_owner) {
                stream.delete_element(context, &self.build_index_element(consumer, id))?;
            }
            if let Some(consumer) = new_owner.filter(|_| old_owner != new_owner) {
                stream.put_element(context, &self.build_index_element(consumer, id), &[], true)?;
            }
        }
        Ok(())
    }

    /// Writes the changed elements. The caller saves the header of `stream`.
    pub(crate) fn save_changes(mut self, context: &mut Context<'_>, stream: &mut Stream<'a>) -> Result {
        self.save_entries(context, stream)?;
        for (name, &Versions { stored, current }) in &self.consumers {
            let element = self.build_consumer_element(name);
            match current {
                _ if stored == current => {}
                Some(state) => {
                    stream.put_element(context, &element, &encode_state(&state), stored.is_none())?
                }
                None => stream.delete_element(context, &element)?,
            }
            self.state.consumer_count =
                self.state.consumer_count + u64::from(current.is_some()) - u64::from(stored.is_some());
        }
        if self.stored_state != Some(self.state) {
            let element = join_name(GROUP_PREFIX, self.name);
            stream.put_element(context, &element, &encode_state(&self.state), self.stored_state.is_none())?;
        }
        Ok(())
    }
}
