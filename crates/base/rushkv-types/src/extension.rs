//! Tagged, length-prefixed values at the end of a frame or of a stored record.
//!
//! Postcard is positional, so a type that a release has encoded never gains a field. It gains an [`Extension`].

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::frame::{FrameError, append_value, take_value};

/// The first byte of a section that has extensions.
const SECTION_MARKER: u8 = 0xE5;

/// A value that [`Extensions`] can hold. Once released, its encoding never changes.
pub trait Extension: Serialize + DeserializeOwned {
    /// A name that no other extension has.
    const TAG: &'static str;
}

/// A set of encoded extensions, sorted by tag. Those with unknown tags are kept.
///
/// The empty set has no bytes, so the set must be the last value of its frame or record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extensions(Vec<(String, ByteBuf)>);

impl Extensions {
    /// Returns whether the set has no extension.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Decodes the extension `T`. Returns `None` if it is absent, and an error if it is malformed.
    pub fn get<T: Extension>(&self) -> Result<Option<T>, FrameError> {
        let Some(mut bytes) = self.find_index(T::TAG).ok().map(|index| self.0[index].1.as_slice()) else {
            return Ok(None);
        };
        let value = take_value(&mut bytes).ok().filter(|_| bytes.is_empty());
        value.map(Some).ok_or(FrameError::InvalidExtension(T::TAG))
    }

    /// Adds or replaces the extension `T`.
    pub fn set<T: Extension>(&mut self, value: &T) {
        let mut bytes = Vec::new();
        append_value(&mut bytes, value);
        self.insert_bytes(T::TAG, bytes.into());
    }

    /// Returns the set with `value`.
    #[must_use]
    pub fn with<T: Extension>(mut self, value: &T) -> Self {
        self.set(value);
        self
    }

    /// Removes the extension `T`.
    pub fn remove<T: Extension>(&mut self) {
        self.0.retain(|(tag, _)| tag != T::TAG);
    }

    /// Adds or replaces each extension of `other` whose tag satisfies `is_selected`.
    pub fn copy_from(&mut self, other: &Self, is_selected: impl Fn(&str) -> bool) {
        let selected = other.0.iter().filter(|(tag, _)| is_selected(tag));
        selected.for_each(|(tag, bytes)| self.insert_bytes(tag, bytes.clone()));
    }

    fn find_index(&self, tag: &str) -> Result<usize, usize> {
        self.0.binary_search_by_key(&tag, |(tag, _)| tag)
    }

    fn insert_bytes(&mut self, tag: &str, bytes: ByteBuf) {
        match self.find_index(tag) {
            Ok(index) => self.0[index].1 = bytes,
            Err(index) => {
                // After a recovery, every configuration of the map has a set.
                self.0.reserve_exact(1);
                self.0.insert(index, (tag.to_owned(), bytes));
            }
        }
    }
}

impl Serialize for Extensions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.is_empty() {
            true => serializer.serialize_unit(),
            false => (SECTION_MARKER, &self.0).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Extensions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, SectionVisitor)
    }
}

struct SectionVisitor;

impl<'de> Visitor<'de> for SectionVisitor {
    type Value = Extensions;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an extension section or the end of the input")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut section: A) -> Result<Extensions, A::Error> {
        // Only the end of the input makes the decoding of a byte fail.
        match section.next_element::<u8>() {
            Err(_) | Ok(None) => Ok(Extensions::default()),
            Ok(Some(SECTION_MARKER)) => {
                let entries: BTreeMap<String, ByteBuf> =
                    section.next_element()?.ok_or_else(|| de::Error::invalid_length(1, &self))?;
                Ok(Extensions(entries.into_iter().collect()))
            }
            Ok(Some(byte)) => Err(de::Error::invalid_value(de::Unexpected::Unsigned(byte.into()), &self)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Count(u32);

    impl Extension for Count {
        const TAG: &'static str = "count";
    }

    #[derive(Serialize, Deserialize)]
    struct Text<const HAS_COUNT_TAG: bool>(String);

    impl<const HAS_COUNT_TAG: bool> Extension for Text<HAS_COUNT_TAG> {
        const TAG: &'static str = if HAS_COUNT_TAG { Count::TAG } else { "a-text" };
    }

    fn encode_message(extensions: &Extensions) -> Vec<u8> {
        postcard::to_stdvec(&(7_u8, extensions)).unwrap()
    }

    fn decode_message(mut bytes: &[u8]) -> Result<Extensions, FrameError> {
        take_value::<(u8, Extensions)>(&mut bytes).map(|(_, extensions)| extensions)
    }

    #[test]
    fn empty_set_has_no_bytes() {
        assert_eq!(encode_message(&Extensions::default()), [7]);
        assert_eq!(decode_message(&[7]).unwrap().get::<Count>().unwrap(), None);
    }

    #[test]
    fn unknown_tag_is_skipped_and_kept() {
        let bytes =
            encode_message(&Extensions::default().with(&Text::<false>("text".into())).with(&Count(300)));
        let extensions = decode_message(&bytes).unwrap();
        assert_eq!(extensions.get().unwrap(), Some(Count(300)));
        assert_eq!(encode_message(&extensions), bytes);
    }

    #[test]
    fn truncated_section_and_appended_field_are_errors() {
        let bytes = encode_message(&Extensions::default().with(&Count(300)));
        (2..bytes.len()).for_each(|length| assert!(decode_message(&bytes[..length]).is_err(), "{length}"));
        assert!(decode_message(&[7, 0]).is_err());
    }

    #[test]
    fn malformed_value_is_an_error() {
        let error = Extensions::default().with(&Text::<true>("text".into())).get::<Count>().unwrap_err();
        assert_eq!(error.to_string(), "the extension `count` is malformed");
    }
}
