//! Physical mutations, and their encoding.
//!
//! Commands encode mutations as they produce them, so that the same bytes go to the log and to the backups.
//! A mutation is a tag byte, the key unless the tag says that it repeats, and the operands. Integers and the
//! lengths of byte strings are LEB128. A container of these bytes stores [`MUTATION_FORMAT_VERSION`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rushkv_types::Version;

use crate::context::MAX_MUTATION_BYTES;
use crate::publications::Publication;
use crate::view::{Header, Key, Keyspace, MAX_ELEMENT_NAME_BYTES, ObjectType};

/// The version of the encoding of mutations and headers, and of the layout of elements.
pub const MUTATION_FORMAT_VERSION: u8 = 1;

const TAG_PUT_HEADER: u8 = 1;
const TAG_DELETE_HEADER: u8 = 2;
const TAG_PUT_ELEMENT: u8 = 3;
const TAG_DELETE_ELEMENT: u8 = 4;
const TAG_CLEAR_ELEMENTS: u8 = 5;
/// The type byte of a hash whose header has a value. It exists from feature version 1 on.
const EXPIRING_HASH: u8 = 6;
const FLAG_HIDDEN: u8 = 0x40;
const FLAG_REPEATED_KEY: u8 = 0x80;
/// The engine stores the name with each element. So that the limits on the size of a write also bound its stored size, a
/// name above this length is encoded again whenever its elements have omitted [`MAX_OMITTED_NAME_BYTES`].
const MAX_SHORT_NAME_BYTES: usize = 256;
const MAX_OMITTED_NAME_BYTES: usize = 4096;

/// Returns the most bytes that a key name of `name_bytes` adds to each element of a large write.
pub(crate) fn compute_repeated_name_bytes(name_bytes: usize) -> usize {
    match name_bytes {
        ..=MAX_SHORT_NAME_BYTES => 0,
        _ => name_bytes.div_ceil(MAX_OMITTED_NAME_BYTES / name_bytes + 1),
    }
}

/// A change to one key. Applying it needs no read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    /// Creates or replaces the header, and leaves the elements. Every write to a key that survives the
    /// command has one, which may come before or after the changes to its elements.
    PutHeader(Header<'a>),
    /// Deletes the header, if it exists. Earlier changes have removed all elements.
    DeleteHeader,
    /// Creates or replaces an element.
    PutElement {
        /// The element's name.
        element: &'a [u8],
        /// The element's value.
        value: &'a [u8],
    },
    /// Deletes an element, which exists.
    DeleteElement {
        /// The element's name.
        element: &'a [u8],
    },
    /// Deletes all elements.
    ClearElements {
        /// The number of elements that are deleted.
        element_count: u64,
    },
}

/// A change and its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mutation<'a> {
    /// The object that changes.
    pub key: Key<'a>,
    /// The change.
    pub change: Change<'a>,
}

/// Bytes that are not a valid encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding of a mutation or header")]
pub struct DecodeError;

impl<'a> Header<'a> {
    /// Appends the encoded header to `output`.
    #[inline]
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        let is_expiring_hash = self.object_type == ObjectType::Hash && !self.value.is_empty();
        output.push(if is_expiring_hash { EXPIRING_HASH } else { self.object_type as u8 });
        write_varint(output, self.expires_at.map_or(0, |expires_at| expires_at.saturating_add(1)));
        write_varint(output, self.version.0);
        match self.object_type {
            ObjectType::String => write_bytes(output, self.value),
            _ if is_expiring_hash || matches!(self.object_type, ObjectType::List | ObjectType::Stream) => {
                write_varint(output, self.member_count);
                write_bytes(output, self.value);
            }
            _ => write_varint(output, self.member_count),
        }
    }

    /// Decodes the output of [`Header::encode_into`].
    #[inline]
    pub fn decode_from(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        read_header(&mut bytes).filter(|_| bytes.is_empty()).ok_or(DecodeError)
    }
}

/// A position in a [`MutationBuffer`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MutationMark {
    pub(crate) byte_count: usize,
    publication_count: usize,
}

/// The encoded mutations of one request, in order, and its publications. Reusing a buffer avoids allocation.
#[derive(Clone, Debug, Default)]
pub struct MutationBuffer {
    bytes: Vec<u8>,
    /// The position in `bytes` of the name of the last key, if the next mutation may refer to it.
    last_name: Option<Range<usize>>,
    /// The bytes of that name, if it is long, that elements have omitted since.
    omitted_name_bytes: usize,
    /// Whether a reply reveals the version that these mutations will get.
    pub(crate) is_version_reported: bool,
    /// They are not logged, so a request may have some and no mutation.
    publications: Vec<Publication>,
    pub(crate) publication_bytes: usize,
    /// The position in `bytes` of the receipt of a pop.
    pub(crate) receipt_range: Range<usize>,
}

impl MutationBuffer {
    /// Returns an empty buffer that holds `byte_count` bytes without a reallocation.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), ..Self::default() }
    }

    /// Removes all mutations, and returns their encoding.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        self.last_name = None;
        self.receipt_range = 0..0;
        std::mem::take(&mut self.bytes)
    }

    /// Returns the encoding, for [`decode_mutations`].
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns true if there is no mutation.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Removes all mutations.
    #[inline]
    pub fn clear(&mut self) {
        self.truncate(MutationMark::default());
        self.is_version_reported = false;
    }

    /// Returns the mutations.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Mutation<'_>> {
        self.iter_from(MutationMark::default())
    }

    /// Appends `change` of `key`.
    #[inline]
    pub fn push_change(&mut self, key: Key<'_>, change: Change<'_>) {
        let tag = match change {
            Change::PutHeader(_) => TAG_PUT_HEADER,
            Change::DeleteHeader => TAG_DELETE_HEADER,
            Change::PutElement { .. } => TAG_PUT_ELEMENT,
            Change::DeleteElement { .. } => TAG_DELETE_ELEMENT,
            Change::ClearElements { .. } => TAG_CLEAR_ELEMENTS,
        };
        if key.name.len() > MAX_SHORT_NAME_BYTES && matches!(tag, TAG_PUT_ELEMENT | TAG_DELETE_ELEMENT) {
            self.omitted_name_bytes += key.name.len();
            // A larger write will be refused, and must not grow any faster until then.
            if self.omitted_name_bytes > MAX_OMITTED_NAME_BYTES && self.bytes.len() <= MAX_MUTATION_BYTES {
                self.last_name = None;
            }
        }
        if let Change::PutElement { element, .. } | Change::DeleteElement { element } = change {
            // This fails only the request. The commit of such a name would end every replica.
            assert!(element.len() <= MAX_ELEMENT_NAME_BYTES, "an element name has {} bytes", element.len());
        }
        self.write_tag_and_key(tag, key);
        match change {
            Change::PutHeader(header) => header.encode_into(&mut self.bytes),
            Change::DeleteHeader => {}
            Change::PutElement { element, value } => {
                write_bytes(&mut self.bytes, element);
                write_bytes(&mut self.bytes, value);
            }
            Change::DeleteElement { element } => write_bytes(&mut self.bytes, element),
            Change::ClearElements { element_count } => write_varint(&mut self.bytes, element_count),
        }
    }

    /// Appends the deletion of the elements of `key`, if its current `header` has any.
    #[inline]
    pub fn push_element_deletion(&mut self, key: Key<'_>, header: &Header<'_>) {
        if header.object_type != ObjectType::String {
            self.push_change(key, Change::ClearElements { element_count: header.get_element_count() });
        }
    }

    /// Appends the deletion of `key`, whose current header is `header`.
    pub fn push_key_deletion(&mut self, key: Key<'_>, header: &Header<'_>) {
        self.push_element_deletion(key, header);
        self.push_change(key, Change::DeleteHeader);
    }

    /// Appends `publication`.
    pub fn push_publication(&mut self, publication: Publication) {
        self.publication_bytes += publication.get_memory_bytes();
        self.publications.push(publication);
    }

    /// Removes and returns the publications.
    #[inline]
    pub fn take_publications(&mut self) -> Vec<Publication> {
        self.publication_bytes = 0;
        std::mem::take(&mut self.publications)
    }

    /// Appends the mutations and publications of `other`.
    pub(crate) fn append_mutations(&mut self, other: Self) {
        other.publications.into_iter().for_each(|publication| self.push_publication(publication));
        self.bytes.extend_from_slice(&other.bytes);
        self.is_version_reported |= other.is_version_reported;
        self.last_name = None;
    }

    /// Removes each string from `start` on whose key gets another string as its next change.
    #[cold]
    pub(crate) fn remove_superseded_strings(&mut self, start: MutationMark) {
        if start.byte_count < self.receipt_range.end {
            return;
        }
        let (mut last_indexes, mut superseded_indexes) = (BTreeMap::new(), BTreeSet::new());
        for (index, Mutation { key, change }) in self.iter_from(start).enumerate() {
            match change {
                Change::PutHeader(header) if header.object_type == ObjectType::String => {
                    superseded_indexes.extend(last_indexes.insert(key, index))
                }
                _ => _ = last_indexes.remove(&key),
            }
        }
        let mut remaining = Self::default();
        for (index, Mutation { key, change }) in self.iter_from(start).enumerate() {
            if !superseded_indexes.contains(&index) {
                remaining.push_change(key, change);
            }
        }
        self.bytes.truncate(start.byte_count);
        self.append_mutations(remaining);
    }

    /// Returns the size that counts toward the limits of a write. The limit of a pop's reply bounds its receipt instead.
    #[inline]
    pub(crate) fn count_limited_bytes(&self) -> usize {
        self.bytes.len().saturating_sub(self.receipt_range.len())
    }

    /// Returns an offset for `truncate` and `iter_from`.
    #[inline]
    pub(crate) fn mark_offset(&mut self) -> MutationMark {
        self.last_name = None;
        MutationMark { byte_count: self.bytes.len(), publication_count: self.publications.len() }
    }

    #[inline]
    pub(crate) fn truncate(&mut self, offset: MutationMark) {
        self.bytes.truncate(offset.byte_count);
        if offset.byte_count < self.receipt_range.end {
            self.receipt_range = 0..0;
        }
        self.last_name = None;
        while self.publications.len() > offset.publication_count {
            self.publication_bytes -= self.publications.pop().map_or(0, |each| each.get_memory_bytes());
        }
    }

    #[inline]
    pub(crate) fn iter_from(&self, offset: MutationMark) -> impl Iterator<Item = Mutation<'_>> {
        decode_mutations(&self.bytes[offset.byte_count..])
            .map(|mutation| mutation.expect("the buffer holds its own encoding"))
    }

    #[inline]
    fn write_tag_and_key(&mut self, tag: u8, key: Key<'_>) {
        let tag = if key.keyspace == Keyspace::Hidden { tag | FLAG_HIDDEN } else { tag };
        if self.last_name.clone().is_some_and(|range| &self.bytes[range] == key.name) {
            self.bytes.push(tag | FLAG_REPEATED_KEY);
        } else {
            self.bytes.push(tag);
            write_bytes(&mut self.bytes, key.name);
            self.omitted_name_bytes = 0;
            self.last_name = Some(self.bytes.len() - key.name.len()..self.bytes.len());
        }
    }
}

/// Decodes the bytes of a [`MutationBuffer`]. The iterator ends after an error.
#[inline]
pub fn decode_mutations(mut bytes: &[u8]) -> impl Iterator<Item = Result<Mutation<'_>, DecodeError>> {
    let mut last_name = None;
    std::iter::from_fn(move || {
        let tag = *bytes.split_off_first()?;
        let mutation = read_mutation(tag, &mut bytes, &mut last_name);
        if mutation.is_none() {
            bytes = &[];
        }
        Some(mutation.ok_or(DecodeError))
    })
}

#[inline]
pub(crate) fn read_mutation<'a>(
    tag: u8,
    input: &mut &'a [u8],
    last_name: &mut Option<&'a [u8]>,
) -> Option<Mutation<'a>> {
    if tag & FLAG_REPEATED_KEY == 0 {
        *last_name = Some(read_bytes(input)?);
    }
    let keyspace = if tag & FLAG_HIDDEN == 0 { Keyspace::User } else { Keyspace::Hidden };
    let change = match tag & !(FLAG_HIDDEN | FLAG_REPEATED_KEY) {
        TAG_PUT_HEADER => Change::PutHeader(read_header(input)?),
        TAG_DELETE_HEADER => Change::DeleteHeader,
        TAG_PUT_ELEMENT => Change::PutElement { element: read_bytes(input)?, value: read_bytes(input)? },
        TAG_DELETE_ELEMENT => Change::DeleteElement { element: read_bytes(input)? },
        TAG_CLEAR_ELEMENTS => Change::ClearElements { element_count: read_varint(input)? },
        _ => return None,
    };
    Some(Mutation { key: Key { keyspace, name: (*last_name)? }, change })
}

#[inline]
fn read_header<'a>(input: &mut &'a [u8]) -> Option<Header<'a>> {
    let type_byte = *input.split_off_first()?;
    let object_type =
        if type_byte == EXPIRING_HASH { ObjectType::Hash } else { ObjectType::from_byte(type_byte)? };
    let expires_at = read_varint(input)?.checked_sub(1);
    let version = Version(read_varint(input)?);
    let (member_count, value) = match object_type {
        ObjectType::String => (0, read_bytes(input)?),
        _ if type_byte >= ObjectType::List as u8 => (read_varint(input)?, read_bytes(input)?),
        _ => (read_varint(input)?, &[][..]),
    };
    Some(Header { object_type, expires_at, version, member_count, value })
}

#[inline]
pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub(crate) fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

#[inline]
pub(crate) fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
pub(crate) fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read_varint(input)?).ok()?;
    input.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_elements(name_bytes: usize, element_count: u32) -> usize {
        let (name, mut buffer) = (vec![b'k'; name_bytes], MutationBuffer::default());
        for index in 0..element_count {
            buffer.push_change(
                Key::from_user(&name),
                Change::PutElement { element: &index.to_be_bytes(), value: &[] },
            );
        }
        assert_eq!(
            buffer.iter().filter(|mutation| mutation.key.name == name).count(),
            element_count as usize
        );
        buffer.as_bytes().len()
    }

    #[test]
    fn a_long_name_counts_towards_the_size_of_its_elements() {
        assert!(measure_elements(256, 1_000) < 8_000);
        assert!(measure_elements(1_000, 1_000) > 200_000);
        assert!(measure_elements(60_000, 100) > 6_000_000);
        assert!(
            (MAX_MUTATION_BYTES..MAX_MUTATION_BYTES + (1 << 20)).contains(&measure_elements(60_000, 16_000))
        );
    }
}
