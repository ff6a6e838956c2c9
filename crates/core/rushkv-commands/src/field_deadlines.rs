//! The deadlines of the fields of a hash.
//!
//! | Element | Name | Value |
//! |---|---|---|
//! | deadline of a field | `1`, the name of its member element | the deadline |
//! | index | `1`, `1`, deadline, field | nothing |
//!
//! The header's value is a [`DeadlineSummary`], or empty if no field has a deadline. A command that finds its earliest
//! deadline passed first deletes the expired fields, like an expired key. So no handler sees an expired field.
//! The sweep deletes those of a hash that gets no command.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::ops::Range;

use rushkv_types::{Version, WallTime};
use smallvec::SmallVec;

use crate::collection::{
    Collection, ElementName, SCORES_END, SCORES_START, decode_member_element, encode_member_element,
};
use crate::context::{Context, Environment, MAX_MUTATION_BYTES};
use crate::error::{Failure, Result};
use crate::mutation::{Change, MutationBuffer, read_varint, write_varint};
use crate::view::{ElementScan, Header, Key, Miss, ObjectType, View};

/// The end of the deadline elements, and the start of the index.
pub(crate) const INDEX_START: &[u8] = &[1, 1];
/// One command deletes at most this many expired fields of a hash, and only while its write is below this size.
const MAX_PURGED_FIELDS: u64 = 1 << 17;
const MAX_PURGE_BYTES: usize = MAX_MUTATION_BYTES / 3;
/// The size of the deletion of an element, without its key and its field.
const MIN_DELETION_BYTES: usize = 10;
/// The cost of the three deletions of a field, each of which is encoded and added to an overlay.
const WORK_UNITS_PER_PURGED_FIELD: u64 = 3 * 16;
/// A command looks up the deadline elements of this many fields before it purges them. Each may need a load.
const MAX_VERIFIED_FIELDS: usize = 256;

/// The number of fields that have a deadline, and the exact range of their deadlines.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct DeadlineSummary {
    pub(crate) field_count: u64,
    pub(crate) earliest: WallTime,
    pub(crate) latest: WallTime,
}

impl DeadlineSummary {
    pub(crate) fn decode_value(mut value: &[u8]) -> Option<Self> {
        let mut read_number = || read_varint(&mut value);
        Some(Self { field_count: read_number()?, earliest: read_number()?, latest: read_number()? })
    }

    /// Returns `summary` with `deadline`, which is not before its deadlines.
    pub(crate) fn append_deadline(summary: Option<Self>, deadline: WallTime) -> Self {
        let summary = summary.unwrap_or(Self { field_count: 0, earliest: deadline, latest: deadline });
        Self { field_count: summary.field_count + 1, latest: deadline, ..summary }
    }

    /// Returns the range of the index elements.
    fn get_index_range(self) -> Range<ElementName> {
        encode_index_element(self.earliest, &[])
            ..self.latest.checked_add(1).map_or(SCORES_END.into(), |time| encode_index_element(time, &[]))
    }

    pub(crate) fn encode_value(self) -> Vec<u8> {
        let mut value = Vec::new();
        if self.field_count > 0 {
            [self.field_count, self.earliest, self.latest]
                .into_iter()
                .for_each(|number| write_varint(&mut value, number));
        }
        value
    }
}

fn encode_deadline_element(field: &[u8]) -> ElementName {
    let mut element = encode_member_element(field);
    element.insert(0, SCORES_START[0]);
    element
}

/// Returns the field of a deadline element, or `None` for any other element.
pub(crate) fn decode_deadline_element(element: &[u8]) -> Option<&[u8]> {
    let member_element = element.strip_prefix(SCORES_START).filter(|_| element < INDEX_START)?;
    Some(decode_member_element(member_element, &[])?.name)
}

pub(crate) fn decode_deadline(value: &[u8]) -> Option<WallTime> {
    value.try_into().ok().map(WallTime::from_be_bytes)
}

pub(crate) fn encode_index_element(deadline: WallTime, field: &[u8]) -> ElementName {
    [INDEX_START, &deadline.to_be_bytes(), field].into_iter().flatten().copied().collect()
}

pub(crate) fn decode_index_element(element: &[u8]) -> Option<(WallTime, &[u8])> {
    let (&deadline, field) = element.strip_prefix(INDEX_START)?.split_first_chunk()?;
    Some((WallTime::from_be_bytes(deadline), field))
}

/// Visits up to `limit` deadlines with their fields from one end, until `visit` returns false.
fn scan_index<'a>(
    (view, key): (&'a dyn View, Key<'_>),
    summary: DeadlineSummary,
    is_reverse: bool,
    limit: u64,
    mut visit: impl FnMut(WallTime, &'a [u8]) -> bool,
) -> std::result::Result<(), Miss> {
    let Range { start, end } = summary.get_index_range();
    let scan = ElementScan {
        start: &start,
        end: &end,
        is_reverse,
        limit: limit.min(summary.field_count.saturating_add(1)),
    };
    view.scan_elements(key, scan, &mut |element, _| {
        decode_index_element(element).is_some_and(|(deadline, field)| visit(deadline, field))
    })
}

/// Returns whether exactly `expected_count` fields have a deadline element.
fn has_deadline_count(
    (view, key): (&dyn View, Key<'_>),
    expected_count: u64,
) -> std::result::Result<bool, Miss> {
    let scan =
        ElementScan { start: SCORES_START, end: INDEX_START, is_reverse: false, limit: expected_count + 1 };
    Ok(view.count_scanned_elements(key, scan)? == expected_count)
}

/// The deletion of expired fields from a hash that also has a field that has not expired.
#[derive(Debug)]
pub struct FieldPurge {
    summary: DeadlineSummary,
    time: WallTime,
    fields: Vec<(WallTime, Vec<u8>)>,
    /// The earliest deadline that remains.
    next_deadline: Option<WallTime>,
    member_count: u64,
    key_bytes: usize,
    /// The size of the mutations that may still be added, after those of the first field.
    remaining_bytes: usize,
}

impl FieldPurge {
    /// Returns an empty purge if a field in the hash `key` with `header` has expired at `time`. Its mutations will have
    /// about `max_bytes` at most.
    pub fn new(key: Key<'_>, header: Header<'_>, time: WallTime, max_bytes: usize) -> Option<Self> {
        let summary = header.get_field_deadlines().filter(|summary| summary.earliest <= time)?;
        Some(Self {
            summary,
            time,
            fields: Vec::new(),
            next_deadline: None,
            member_count: header.member_count,
            key_bytes: key.name.len(),
            remaining_bytes: max_bytes,
        })
    }

    /// Returns the bounds of the elements that [`Self::visit_element`] needs, in ascending order.
    pub fn get_element_range(&self) -> Range<Vec<u8>> {
        let Range { start, end } = self.summary.get_index_range();
        start.to_vec()..end.to_vec()
    }

    /// Returns the time at which the fields have expired.
    pub fn get_time(&self) -> WallTime {
        self.time
    }

    /// Returns the part of `max_bytes` that is unused.
    pub fn get_remaining_bytes(&self) -> usize {
        self.remaining_bytes
    }

    /// Takes the next element of the index, and returns whether another one is needed.
    pub fn visit_element(&mut self, element: &[u8]) -> bool {
        decode_index_element(element).is_some_and(|(deadline, field)| self.visit_field(deadline, field))
    }

    fn visit_field(&mut self, deadline: WallTime, field: &[u8]) -> bool {
        let has_room = self.fields.is_empty()
            || (self.remaining_bytes > 0 && (self.fields.len() as u64) < MAX_PURGED_FIELDS);
        let is_purged = deadline <= self.time && has_room;
        if is_purged {
            let byte_count = 3 * (MIN_DELETION_BYTES + self.key_bytes + field.len());
            self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
            self.fields.push((deadline, field.to_vec()));
        } else {
            self.next_deadline = Some(deadline);
        }
        is_purged
    }

    /// Returns whether the visited elements agree with the header. Otherwise the hash needs a [`crate::HashRepair`].
    pub fn is_consistent(&self) -> bool {
        let purged_count = self.fields.len() as u64;
        self.fields.first().is_some_and(|&(deadline, _)| deadline == self.summary.earliest)
            && purged_count < self.member_count
            && match self.next_deadline {
                Some(_) => purged_count < self.summary.field_count,
                None => purged_count == self.summary.field_count,
            }
    }

    /// Returns whether the first fields have the deadlines that the index gives them, and whether none is left if the header says so.
    fn verify_deadlines(&self, view: &dyn View, key: Key<'_>) -> std::result::Result<bool, Miss> {
        let mut result = match self.next_deadline {
            Some(_) => Ok(true),
            None => has_deadline_count((view, key), self.summary.field_count),
        };
        for (deadline, field) in self.fields.iter().take(MAX_VERIFIED_FIELDS) {
            // The loop continues after a miss, so that all misses share a round of loads.
            let value = view.get_element(key, &encode_deadline_element(field));
            result = result
                .and_then(|is_equal| Ok(is_equal & (value?.and_then(decode_deadline) == Some(*deadline))));
        }
        result
    }

    /// Appends the write at `version`, if [`Self::is_consistent`]. `key` and `header` are those of [`Self::new`].
    pub fn push_mutations(
        &self,
        key: Key<'_>,
        header: Header<'_>,
        version: Version,
        mutations: &mut MutationBuffer,
    ) {
        for (deadline, field) in &self.fields {
            for element in [
                encode_member_element(field),
                encode_deadline_element(field),
                encode_index_element(*deadline, field),
            ] {
                mutations.push_change(key, Change::DeleteElement { element: &element });
            }
        }
        let purged_count = self.fields.len() as u64;
        let field_count = self.summary.field_count - purged_count;
        let earliest = self.next_deadline.unwrap_or(self.summary.latest);
        let value = &DeadlineSummary { field_count, earliest, ..self.summary }.encode_value();
        let member_count = header.member_count - purged_count;
        mutations.push_change(key, Change::PutHeader(Header { version, member_count, value, ..header }));
    }
}

/// Appends the deletion of the expired fields of the hash with `header`, which also has a field that has not expired.
/// If they are very many, some remain. Returns false, and appends nothing, if the hash is damaged.
pub(crate) fn purge_expired_fields(
    (view, key): (&dyn View, Key<'_>),
    header: Header<'_>,
    environment: &Environment,
    mutations: &mut MutationBuffer,
) -> std::result::Result<bool, Miss> {
    let max_bytes = MAX_PURGE_BYTES.saturating_sub(mutations.as_bytes().len());
    let Some(mut purge) = FieldPurge::new(key, header, environment.now, max_bytes) else { return Ok(true) };
    scan_index((view, key), purge.summary, false, MAX_PURGED_FIELDS + 1, |deadline, field| {
        purge.visit_field(deadline, field)
    })?;
    view.charge_work(WORK_UNITS_PER_PURGED_FIELD * purge.fields.len() as u64)?;
    let is_consistent = purge.is_consistent() && purge.verify_deadlines(view, key)?;
    if is_consistent {
        purge.push_mutations(key, header, environment.get_write_version(), mutations);
    }
    Ok(is_consistent)
}

/// A field that exists.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Field<'a> {
    pub(crate) value: &'a [u8],
    pub(crate) deadline: Option<WallTime>,
}

/// A hash during a command that reads or changes deadlines. Lookups see the command's changes.
pub(crate) struct ExpiringHash<'a> {
    hash: Collection<'a>,
    summary: Option<DeadlineSummary>,
    /// The stored and the current state of each field that has been looked up.
    fields: BTreeMap<&'a [u8], [Option<Field<'a>>; 2]>,
}

impl<'a> ExpiringHash<'a> {
    pub(crate) fn new(hash: Collection<'a>) -> Self {
        Self { hash, summary: DeadlineSummary::decode_value(hash.header_value), fields: BTreeMap::new() }
    }

    /// Looks up `names`, so that their misses share a round of loads.
    pub(crate) fn load_fields(&mut self, names: impl Iterator<Item = &'a [u8]>) -> Result {
        names.map(|name| self.load_field(name).map(drop)).fold(Ok(()), Result::and)
    }

    /// Returns the current state of the field `name`, for reading and writing.
    pub(crate) fn load_field(&mut self, name: &'a [u8]) -> Result<&mut Option<Field<'a>>> {
        let [_, current] = match self.fields.entry(name) {
            Occupied(entry) => entry.into_mut(),
            Vacant(entry) => {
                let Collection { view, key, .. } = self.hash;
                let deadline =
                    self.summary.map_or(Ok(None), |_| view.get_element(key, &encode_deadline_element(name)));
                let (value, deadline) = (self.hash.get_value(name)?, deadline?.and_then(decode_deadline));
                if let Some((deadline, summary)) = deadline.zip(self.summary)
                    && (value.is_none() || !(summary.earliest..=summary.latest).contains(&deadline))
                {
                    return Err(Failure::DamagedHash);
                }
                entry.insert([value.map(|value| Field { value, deadline }); 2])
            }
        };
        Ok(current)
    }

    /// Replaces the field `name`. It is deleted if its deadline has passed at `now`.
    pub(crate) fn set_field(&mut self, name: &'a [u8], field: Option<Field<'a>>, now: WallTime) -> Result {
        *self.load_field(name)? = field.filter(|field| field.deadline.is_none_or(|deadline| deadline > now));
        Ok(())
    }

    /// Returns all fields that have a deadline, with that.
    pub(crate) fn read_deadlines(&self) -> Result<BTreeMap<&'a [u8], WallTime>> {
        let mut deadlines = BTreeMap::new();
        if let Some(summary) = self.summary {
            let location = (self.hash.view, self.hash.key);
            scan_index(location, summary, false, u64::MAX, |deadline, field| {
                deadlines.insert(field, deadline).is_none()
            })?;
        }
        Ok(deadlines)
    }

    /// Returns the earliest or the latest stored deadline that remains after the removal of `removed_deadlines`.
    fn find_remaining_deadline(
        &self,
        removed_deadlines: &[WallTime],
        is_latest: bool,
    ) -> Result<Option<WallTime>> {
        let Some(summary) =
            self.summary.filter(|summary| summary.field_count > removed_deadlines.len() as u64)
        else {
            return Ok(None);
        };
        let mut result = if is_latest { summary.latest } else { summary.earliest };
        if removed_deadlines.contains(&result) {
            let limit = removed_deadlines.len() as u64 + 1;
            scan_index((self.hash.view, self.hash.key), summary, is_latest, limit, |deadline, field| {
                result = deadline;
                self.fields
                    .get(field)
                    .is_some_and(|[_, current]| current.and_then(|field| field.deadline) != Some(deadline))
            })?;
        }
        Ok(Some(result))
    }

    /// Returns the number of deadlines that remain after the removal of `removed_count`. Before the header loses its last
    /// deadline or gets its first one, this verifies that it has counted all.
    fn count_kept_deadlines(&self, removed_count: u64) -> Result<u64> {
        let stored_count = self.summary.map_or(0, |summary| summary.field_count);
        let Collection { view, key, member_count, .. } = self.hash;
        match stored_count.checked_sub(removed_count) {
            Some(0) if member_count > 0 && !has_deadline_count((view, key), stored_count)? => {
                Err(Failure::DamagedHash)
            }
            kept_count => kept_count.ok_or(Failure::DamagedHash),
        }
    }

    /// Writes the changed fields and the header. With `is_touched`, the key gets a new version even without a change.
    pub(crate) fn save_changes(self, context: &mut Context<'_>, is_touched: bool) -> Result {
        let (key, mut member_count, mut is_changed) = (self.hash.key, self.hash.member_count, is_touched);
        let [mut removed_deadlines, mut added_deadlines] = [(); 2].map(|()| SmallVec::<[WallTime; 8]>::new());
        for (name, &[stored, current]) in
            self.fields.iter().filter(|(_, [stored, current])| stored != current)
        {
            let mut write_element = |element: ElementName, value: Option<&[u8]>| {
                let element = &element;
                context.mutations.push_change(
                    key,
                    value.map_or(Change::DeleteElement { element }, |value| Change::PutElement {
                        element,
                        value,
                    }),
                )
            };
            let [old_value, value] = [stored, current].map(|field| field.map(|field| field.value));
            if old_value != value {
                write_element(encode_member_element(name), value);
            }
            let [old_deadline, deadline] = [stored, current].map(|field| field?.deadline);
            if old_deadline != deadline {
                write_element(
                    encode_deadline_element(name),
                    deadline.map(WallTime::to_be_bytes).as_ref().map(|bytes| &bytes[..]),
                );
                old_deadline.inspect(|&time| write_element(encode_index_element(time, name), None));
                deadline.inspect(|&time| write_element(encode_index_element(time, name), Some(&[])));
                removed_deadlines.extend(old_deadline);
                added_deadlines.extend(deadline);
            }
            member_count = (member_count + u64::from(current.is_some()))
                .checked_sub(u64::from(stored.is_some()))
                .ok_or(Failure::DamagedHash)?;
            is_changed = true;
            context.check_output_size()?;
        }
        if !is_changed || member_count + self.hash.member_count == 0 {
            return Ok(());
        } else if !added_deadlines.is_empty() {
            context.require_feature_version("the expiry of a field")?;
        } else if member_count == 0 {
            self.hash.visit_all_elements(|_, _| Ok(()))?;
        }
        let [earliest, latest] =
            [false, true].map(|is_latest| self.find_remaining_deadline(&removed_deadlines, is_latest));
        let has_deadlines = self.summary.is_some() || !added_deadlines.is_empty();
        let kept_count =
            if has_deadlines { self.count_kept_deadlines(removed_deadlines.len() as u64)? } else { 0 };
        let summary = DeadlineSummary {
            field_count: kept_count + added_deadlines.len() as u64,
            earliest: added_deadlines.iter().copied().chain(earliest?).min().unwrap_or(0),
            latest: added_deadlines.iter().copied().chain(latest?).max().unwrap_or(0),
        };
        context.save_collection(
            &Collection { header_value: &summary.encode_value(), ..self.hash },
            member_count,
        );
        Ok(())
    }
}

impl Header<'_> {
    #[inline]
    pub(crate) fn get_field_deadlines(&self) -> Option<DeadlineSummary> {
        (self.object_type == ObjectType::Hash && !self.value.is_empty())
            .then(|| DeadlineSummary::decode_value(self.value))?
    }

    /// Returns the time at which the key expires, also through the deadline of its last field.
    #[inline]
    pub fn get_deadline(&self) -> Option<WallTime> {
        match self.get_field_deadlines() {
            Some(summary) if summary.field_count == self.member_count => {
                Some(summary.latest.min(self.expires_at.unwrap_or(WallTime::MAX)))
            }
            _ => self.expires_at,
        }
    }

    /// Returns the first time at which the key or one of its fields expires.
    #[inline]
    pub fn get_next_deadline(&self) -> Option<WallTime> {
        match self.get_field_deadlines() {
            Some(summary) => Some(summary.earliest.min(self.expires_at.unwrap_or(WallTime::MAX))),
            None => self.expires_at,
        }
    }
}
