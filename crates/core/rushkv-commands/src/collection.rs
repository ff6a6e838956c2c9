//! The layout of hashes, sets and sorted sets as elements.
//!
//! | Element | Name | Value |
//! |---|---|---|
//! | member element | `0`, 32-bit hash of the member, member | the field's value, nothing, or the score |
//! | score element (sorted sets only) | `1`, score, member | nothing |
//!
//! A hash's fields count as members. Ordering members by hash makes a 32-bit number a valid scan cursor, and
//! makes a seek to a random hash a random sample. Scores are encoded so that byte order is numeric order.

use rushkv_types::{Version, WallTime};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::arguments::ArgumentMap;
use crate::context::Context;
use crate::error::{CORRUPT_DATA, Failure, Result};
use crate::mutation::Change;
use crate::view::{ElementScan, Header, Key, ObjectType, View};

/// The lower bound of member elements.
pub(crate) const MEMBERS_START: &[u8] = &[0];
/// The upper bound of member elements, and the lower bound of score elements.
pub(crate) const SCORES_START: &[u8] = &[1];
/// The upper bound of all elements.
pub(crate) const SCORES_END: &[u8] = &[2];

const SIGN_BIT: u64 = 1 << 63;

/// The name of an element. It is on the heap only for long members.
pub(crate) type ElementName = SmallVec<[u8; 96]>;

#[inline]
fn join_element_name<const N: usize>(prefix: &[u8], number: [u8; N], member: &[u8]) -> ElementName {
    let mut bytes = [0; 96];
    let length = 1 + N + member.len();
    if length > bytes.len() {
        return ElementName::from_vec([prefix, &number, member].concat());
    }
    bytes[0] = prefix[0];
    bytes[1..=N].copy_from_slice(&number);
    bytes[1 + N..length].copy_from_slice(member);
    ElementName::from_buf_and_len(bytes, length)
}

/// Returns the hash by which member elements are ordered.
#[inline]
pub(crate) fn hash_member(member: &[u8]) -> u32 {
    xxh3_64(member) as u32
}

#[inline]
pub(crate) fn encode_member_element(member: &[u8]) -> ElementName {
    join_element_name(MEMBERS_START, hash_member(member).to_be_bytes(), member)
}

#[inline]
pub(crate) fn encode_score_element(encoded_score: u64, member: &[u8]) -> ElementName {
    join_element_name(SCORES_START, encoded_score.to_be_bytes(), member)
}

/// Maps scores to integers in the same order. Negative zero becomes zero.
#[inline]
pub(crate) fn encode_score(score: f64) -> u64 {
    let bits = (score + 0.0).to_bits();
    if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits }
}

#[inline]
fn decode_score(bytes: [u8; 8]) -> f64 {
    let encoded = u64::from_be_bytes(bytes);
    f64::from_bits(if encoded & SIGN_BIT == 0 { !encoded } else { encoded ^ SIGN_BIT })
}

/// A decoded member element.
#[derive(Clone, Copy)]
pub(crate) struct Member<'a> {
    pub(crate) hash: u32,
    pub(crate) name: &'a [u8],
    pub(crate) value: &'a [u8],
}

impl Member<'_> {
    pub(crate) fn get_score(&self) -> f64 {
        decode_member_score(self.value)
    }
}

#[inline]
pub(crate) fn decode_member_element<'a>(element: &'a [u8], value: &'a [u8]) -> Option<Member<'a>> {
    let (&[_, hash @ ..], name) = element.split_first_chunk::<5>()?;
    Some(Member { hash: u32::from_be_bytes(hash), name, value })
}

/// Returns the score in the `value` of a member element. The members of a set have the score 1.
#[inline]
fn decode_member_score(value: &[u8]) -> f64 {
    value.try_into().map_or(1.0, decode_score)
}

/// A member with its score.
pub(crate) type ScoredMember<'a> = (&'a [u8], f64);

/// A collection as it was when the command started. An absent key is a collection without members.
#[derive(Clone, Copy)]
pub(crate) struct Collection<'a> {
    pub(crate) view: &'a dyn View,
    pub(crate) key: Key<'a>,
    pub(crate) object_type: ObjectType,
    pub(crate) member_count: u64,
    pub(crate) expires_at: Option<WallTime>,
    /// See [`Header::value`].
    pub(crate) header_value: &'a [u8],
}

impl<'a> Collection<'a> {
    /// Returns the value of the member element of `member`.
    #[inline]
    pub(crate) fn get_value(&self, member: &[u8]) -> Result<Option<&'a [u8]>> {
        if self.member_count == 0 {
            return Ok(None);
        }
        Ok(self.view.get_element(self.key, &encode_member_element(member))?)
    }

    #[inline]
    pub(crate) fn get_score(&self, member: &[u8]) -> Result<Option<f64>> {
        Ok(self.get_value(member)?.map(decode_member_score))
    }

    /// Visits the names and values of elements, until `visit` fails.
    #[inline]
    pub(crate) fn scan_elements(
        &self,
        scan: ElementScan<'_>,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> Result,
    ) -> Result {
        if self.member_count == 0 || scan.limit == 0 || scan.start >= scan.end {
            return Ok(());
        }
        let mut failure = None;
        self.view.scan_elements(self.key, scan, &mut |element, value| {
            visit(element, value).map_err(|error| failure = Some(error)).is_ok()
        })?;
        failure.map_or(Ok(()), Err)
    }

    /// Returns the number of elements in `range`, if that needs no scan.
    #[inline]
    pub(crate) fn count_elements(&self, range: std::ops::Range<&[u8]>) -> Option<u64> {
        if self.member_count == 0 || range.is_empty() {
            Some(0)
        } else {
            self.view.count_elements(self.key, range)
        }
    }

    /// Returns the number of elements that `scan` visits.
    pub(crate) fn count_scanned_elements(&self, scan: ElementScan<'_>) -> Result<u64> {
        if self.member_count == 0 || scan.start >= scan.end {
            return Ok(0);
        }
        Ok(self.view.count_scanned_elements(self.key, scan)?)
    }

    /// Visits all members in hash order. Fails if their number is not that in the header.
    #[inline]
    pub(crate) fn visit_members(&self, mut visit: impl FnMut(Member<'a>) -> Result) -> Result {
        let visited_count =
            self.scan_counted_elements(SCORES_START, self.member_count, |element, value| {
                visit(decode_member_element(element, value).ok_or(CORRUPT_DATA)?)
            })?;
        if visited_count == self.member_count { Ok(()) } else { Err(CORRUPT_DATA.into()) }
    }

    /// Visits all elements. A command must call this before it copies them, or deletes the header of a hash without them.
    pub(crate) fn visit_all_elements(&self, visit: impl FnMut(&'a [u8], &'a [u8]) -> Result) -> Result {
        let &Self { object_type, member_count, expires_at, header_value: value, .. } = self;
        let header = Header { object_type, expires_at, version: Version::NONE, member_count, value };
        self.scan_counted_elements(SCORES_END, header.get_element_count(), visit).map(drop)
    }

    /// Visits the elements below `end`, of which the header counts `expected_count`, and returns their number. A hash that has more
    /// is damaged.
    #[inline]
    fn scan_counted_elements(
        &self,
        end: &[u8],
        expected_count: u64,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> Result,
    ) -> Result<u64> {
        let limit = expected_count.saturating_add(u64::from(self.object_type == ObjectType::Hash));
        let (scan, mut count) = (ElementScan { start: MEMBERS_START, end, is_reverse: false, limit }, 0);
        self.scan_elements(scan, |element, value| {
            count += 1;
            if count > expected_count { Err(Failure::DamagedHash) } else { visit(element, value) }
        })?;
        Ok(count)
    }

    /// Returns up to `limit` members, from the hash `start_hash` on.
    pub(crate) fn read_members(&self, start_hash: u32, limit: u64) -> Result<Vec<Member<'a>>> {
        let mut members = Vec::new();
        self.scan_members(
            &join_element_name(MEMBERS_START, start_hash.to_be_bytes(), &[]),
            limit,
            |member| {
                members.push(member);
                Ok(())
            },
        )?;
        Ok(members)
    }

    #[inline]
    fn scan_members(&self, start: &[u8], limit: u64, mut visit: impl FnMut(Member<'a>) -> Result) -> Result {
        let scan =
            ElementScan { start, end: SCORES_START, is_reverse: false, limit: limit.min(self.member_count) };
        self.scan_elements(scan, |element, value| {
            visit(decode_member_element(element, value).ok_or(CORRUPT_DATA)?)
        })
    }

    /// Visits the members of a sorted set whose score elements are in `scan`.
    #[inline]
    pub(crate) fn scan_scores(
        &self,
        scan: ElementScan<'_>,
        mut visit: impl FnMut(ScoredMember<'a>) -> Result,
    ) -> Result {
        self.scan_elements(ElementScan { limit: scan.limit.min(self.member_count), ..scan }, |element, _| {
            let (&[_, score @ ..], member) = element.split_first_chunk::<9>().ok_or(CORRUPT_DATA)?;
            visit((member, decode_score(score)))
        })
    }
}

impl<'a> Context<'a> {
    /// Returns the collection in `key`. Fails if the key has another type.
    #[inline]
    pub(crate) fn open_collection<'k>(&self, key: &'k [u8], object_type: ObjectType) -> Result<Collection<'k>>
    where
        'a: 'k,
    {
        let header = self.get_typed_header(key, object_type)?;
        Ok(Collection {
            view: self.view,
            key: Key::from_user(key),
            object_type,
            member_count: header.map_or(0, |header| header.member_count),
            expires_at: header.and_then(|header| header.expires_at),
            header_value: header.map_or(&[], |header| header.value),
        })
    }

    /// Writes the header of `collection` after a change of its members, or deletes it if none is left.
    #[inline]
    pub(crate) fn save_collection(&mut self, collection: &Collection<'_>, member_count: u64) {
        let &Collection { key, object_type, expires_at, header_value: value, .. } = collection;
        if member_count == 0 {
            self.mutations.push_change(key, Change::DeleteHeader);
        } else {
            self.put_header(
                key,
                Header { object_type, expires_at, version: Version::NONE, member_count, value },
            );
        }
    }

    /// Saves `collection` after the removal of `removed_count` members, if there were any.
    pub(crate) fn save_removals(&mut self, collection: &Collection<'_>, removed_count: u64) -> Result {
        if removed_count > 0 {
            if collection.object_type == ObjectType::Hash && removed_count >= collection.member_count {
                collection.visit_all_elements(|_, _| Ok(()))?;
            }
            self.save_collection(
                collection,
                collection.member_count.checked_sub(removed_count).ok_or(CORRUPT_DATA)?,
            );
        }
        Ok(())
    }

    /// Writes a member element.
    #[inline]
    pub(crate) fn put_member(&mut self, key: Key<'_>, member: &[u8], value: &[u8]) {
        self.mutations
            .push_change(key, Change::PutElement { element: &encode_member_element(member), value });
    }

    /// Writes both elements of a member of a sorted set.
    #[inline]
    pub(crate) fn put_scored_member(&mut self, key: Key<'_>, (member, score): ScoredMember<'_>) {
        let encoded_score = encode_score(score);
        self.put_member(key, member, &encoded_score.to_be_bytes());
        self.put_score_element(key, encoded_score, member);
    }

    #[inline]
    pub(crate) fn put_score_element(&mut self, key: Key<'_>, encoded_score: u64, member: &[u8]) {
        let element = &encode_score_element(encoded_score, member);
        self.mutations.push_change(key, Change::PutElement { element, value: &[] });
    }

    #[inline]
    pub(crate) fn delete_score_element(&mut self, key: Key<'_>, (member, score): ScoredMember<'_>) {
        let element = &encode_score_element(encode_score(score), member);
        self.mutations.push_change(key, Change::DeleteElement { element });
    }

    /// Deletes the elements of `member`. The `score` matters only in a sorted set.
    pub(crate) fn delete_member(&mut self, collection: &Collection<'_>, (member, score): ScoredMember<'_>) {
        self.mutations
            .push_change(collection.key, Change::DeleteElement { element: &encode_member_element(member) });
        if collection.object_type == ObjectType::SortedSet {
            self.delete_score_element(collection.key, (member, score));
        }
    }

    /// Executes `HDEL`, `SREM` or `ZREM`.
    pub(crate) fn remove_members(&mut self, arguments: &[&[u8]], object_type: ObjectType) -> Result {
        let collection = self.open_collection(arguments[1], object_type)?;
        let mut removed_members = ArgumentMap::new();
        let mut removed_count = 0;
        for &member in &arguments[2..] {
            if let Some(score) = collection.get_score(member)?
                && removed_members.insert_value(member, ())
            {
                self.delete_member(&collection, (member, score));
                removed_count += 1;
            }
        }
        self.reply.write_unsigned(removed_count);
        self.save_removals(&collection, removed_count)
    }

    /// Executes `HLEN`, `LLEN`, `SCARD` or `ZCARD`.
    pub(crate) fn write_member_count(&mut self, key: &[u8], object_type: ObjectType) -> Result {
        let member_count = self.open_collection(key, object_type)?.member_count;
        self.reply.write_unsigned(member_count);
        Ok(())
    }

    /// Replaces `key`, whatever its type, with a set or sorted set of the distinct `members`, and replies with
    /// their number.
    pub(crate) fn store_members(
        &mut self,
        key: &[u8],
        object_type: ObjectType,
        members: &[ScoredMember<'_>],
    ) -> Result {
        self.replace_key(key, self.get_header(key)?)?;
        let key = Key::from_user(key);
        for &member in members {
            match object_type {
                ObjectType::SortedSet => self.put_scored_member(key, member),
                _ => self.put_member(key, member.0, &[]),
            }
            self.check_output_size()?;
        }
        let member_count = members.len() as u64;
        if member_count > 0 {
            self.put_header(
                key,
                Header { object_type, expires_at: None, version: Version::NONE, member_count, value: &[] },
            );
        }
        self.reply.write_unsigned(member_count);
        Ok(())
    }

    /// Returns the length of the array that holds `member_count` calls of `write_scored_member`.
    #[inline]
    pub(crate) fn get_array_length(&self, member_count: usize, has_scores: bool) -> usize {
        if has_scores && !self.reply.is_resp3() { member_count * 2 } else { member_count }
    }

    /// Writes a member, or a member and its score. In RESP3 the two form a nested array.
    #[inline]
    pub(crate) fn write_scored_member(
        &mut self,
        (member, score): ScoredMember<'_>,
        has_scores: bool,
    ) -> Result {
        if has_scores && self.reply.is_resp3() {
            self.reply.write_array_header(2);
        }
        self.reply.write_bulk(member);
        if has_scores {
            self.reply.write_double(score);
        }
        self.check_output_size()
    }
}
