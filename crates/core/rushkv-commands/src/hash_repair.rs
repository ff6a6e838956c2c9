//! The detection and repair of hashes that the sweep of release 0.4.0 has damaged.
//!
//! That sweep could purge fields from an outdated index. It then left wrong counts in the header, index elements without a deadline,
//! and deadlines outside the range of the header. The members and their deadline elements are right, so a repair derives the rest from them.

use std::collections::BTreeSet;

use rushkv_types::Version;
use xxhash_rust::xxh3::xxh3_64;

use crate::collection::{MEMBERS_START, SCORES_END, SCORES_START};
use crate::field_deadlines::{
    DeadlineSummary, INDEX_START, decode_deadline, decode_deadline_element, decode_index_element,
    encode_index_element,
};
use crate::mutation::{Change, MutationBuffer};
use crate::view::{ElementScan, Header, Key, Miss, ObjectType, View};

/// The first element of a hash that belongs to a deadline.
pub const FIELD_DEADLINES_START: &[u8] = SCORES_START;

/// Compares the elements of a hash with its header, in constant memory.
#[derive(Default)]
pub struct HashAudit {
    member_count: u64,
    deadline_count: u64,
    index: Option<DeadlineSummary>,
}

impl HashAudit {
    /// Takes the next element, in ascending order.
    pub fn visit_element(&mut self, element: &[u8]) {
        if element < FIELD_DEADLINES_START {
            self.member_count += 1;
        } else if element < INDEX_START {
            self.deadline_count += 1;
        } else if let Some((deadline, _)) = decode_index_element(element) {
            self.index = Some(DeadlineSummary::append_deadline(self.index, deadline));
        }
    }

    /// Returns whether `header` describes the visited elements.
    pub fn matches_header(&self, header: &Header<'_>) -> bool {
        (self.member_count, self.index) == (header.member_count, header.get_field_deadlines())
            && self.deadline_count == self.index.map_or(0, |index| index.field_count)
    }
}

/// The write that makes a hash consistent. It deletes no member.
#[derive(Debug)]
pub struct HashRepair {
    keeps_deadlines: bool,
    member_count: u64,
    /// The hashes of the member elements, and of the index elements that their deadlines call for.
    element_hashes: BTreeSet<u64>,
    summary: Option<DeadlineSummary>,
    stale_elements: Vec<Vec<u8>>,
}

impl HashRepair {
    /// Returns the repair of the hash with `header`, which needs all its elements.
    pub fn new(header: &Header<'_>) -> Self {
        Self {
            keeps_deadlines: !header.ignores_field_deadlines(),
            member_count: 0,
            element_hashes: BTreeSet::new(),
            summary: None,
            stale_elements: Vec::new(),
        }
    }

    /// Takes the next element, in ascending order.
    pub fn visit_element(&mut self, element: &[u8], value: &[u8]) {
        if element < FIELD_DEADLINES_START {
            self.member_count += 1;
            self.element_hashes.insert(xxh3_64(element));
        } else if let Some((field, deadline)) = decode_deadline_element(element).zip(decode_deadline(value))
            && self.keeps_deadlines
            && self.element_hashes.contains(&xxh3_64(&element[FIELD_DEADLINES_START.len()..]))
        {
            self.element_hashes.insert(xxh3_64(&encode_index_element(deadline, field)));
        } else if let Some((deadline, _)) = decode_index_element(element)
            && self.element_hashes.contains(&xxh3_64(element))
        {
            self.summary = Some(DeadlineSummary::append_deadline(self.summary, deadline));
        } else {
            self.stale_elements.push(element.to_vec());
        }
    }

    /// Appends the write at `version`. `header` is that of [`Self::new`].
    pub fn push_mutations(
        &self,
        key: Key<'_>,
        header: Header<'_>,
        version: Version,
        mutations: &mut MutationBuffer,
    ) {
        if self.member_count == 0 {
            return mutations.push_key_deletion(key, &header);
        }
        for element in &self.stale_elements {
            mutations.push_change(key, Change::DeleteElement { element });
        }
        let value = &self.summary.map(DeadlineSummary::encode_value).unwrap_or_default();
        let member_count = self.member_count;
        mutations.push_change(key, Change::PutHeader(Header { version, member_count, value, ..header }));
    }

    /// Appends a write at `version` that makes the next command repair the hash with `header`, if that has deadlines. The sweep
    /// uses it for a hash that has been written since it was read. No purge finds the deadline 0 in an index.
    pub fn push_request(key: Key<'_>, header: Header<'_>, version: Version, mutations: &mut MutationBuffer) {
        if let Some(summary) = header.get_field_deadlines() {
            let value = &DeadlineSummary { earliest: 0, ..summary }.encode_value();
            mutations.push_change(key, Change::PutHeader(Header { version, value, ..header }));
        }
    }
}

/// Appends the repair of the hash with `header`, at `version`.
#[cold]
pub(crate) fn repair_hash(
    (view, key): (&dyn View, Key<'_>),
    header: Header<'_>,
    version: Version,
    mutations: &mut MutationBuffer,
) -> Result<(), Miss> {
    let mut repair = HashRepair::new(&header);
    let scan =
        ElementScan { start: MEMBERS_START, end: SCORES_END, is_reverse: false, limit: u32::MAX.into() };
    view.scan_elements(key, scan, &mut |element, value| {
        repair.visit_element(element, value);
        true
    })?;
    repair.push_mutations(key, header, version, mutations);
    Ok(())
}

impl Header<'_> {
    /// Returns whether writes have ignored any deadline elements, which may therefore belong to overwritten values.
    pub fn ignores_field_deadlines(&self) -> bool {
        self.value.is_empty() && !self.is_hash_without_members()
    }

    /// Returns whether this is a hash whose count has dropped to 0. It may still have members.
    #[inline]
    pub(crate) fn is_hash_without_members(&self) -> bool {
        self.member_count == 0 && self.object_type == ObjectType::Hash
    }
}
