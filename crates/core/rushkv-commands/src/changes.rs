//! Decodes the mutations of one write into its net effect on each user key. It reads no stored data.

use std::collections::BTreeMap;

use base64::Engine;
use rushkv_types::{PartitionId, Version, WallTime};
use serde::Serialize;
use serde::ser::SerializeMap;

use crate::collection::{Member, decode_member_element};
use crate::export::MEMBER_ELEMENTS;
use crate::field_deadlines::{decode_deadline, decode_deadline_element};
use crate::mutation::{Change, DecodeError, decode_mutations};
use crate::stream::changes::{StreamChanges, decode_stream_changes};
use crate::view::{Header, Keyspace, ObjectType};

/// A key, a member or a value. In JSON it is a string if it is valid UTF-8, and otherwise `{"base64": "..."}`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ByteString(pub Vec<u8>);

impl From<&[u8]> for ByteString {
    fn from(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }
}

impl Serialize for ByteString {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Ok(text) = str::from_utf8(&self.0) {
            return serializer.serialize_str(text);
        }
        let mut map = serializer.serialize_map(Some(1))?;
        map.serialize_entry("base64", &base64::engine::general_purpose::STANDARD.encode(&self.0))?;
        map.end()
    }
}

/// The score of a member. In JSON it is a string, because it may be infinite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Score(pub f64);

impl Serialize for Score {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:?}", self.0))
    }
}

/// Identifies an item within its list. Positions ascend from left to right, and have gaps.
pub type ListPosition = i64;

/// One effect of a committed write. The events of one write have the same `version`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ChangeEvent {
    /// The partition of the write.
    pub partition: PartitionId,
    /// The position of the write in the log of `partition`.
    pub version: Version,
    /// The partition time of the write, in Unix milliseconds.
    pub time_ms: WallTime,
    /// The effect.
    #[serde(flatten)]
    pub operation: Operation,
}

/// What a write has done to one key, or to its whole partition.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operation {
    /// All keys of the partition are deleted.
    Flush,
    /// A command or the expiry has deleted the key.
    Delete {
        /// The name of the key.
        key: ByteString,
    },
    /// The key is created or changed.
    Update {
        /// The name of the key.
        key: ByteString,
        /// The expiry after the write, in Unix milliseconds.
        expires_at_ms: Option<WallTime>,
        /// The type, and the new value or the changed members.
        #[serde(flatten)]
        contents: Contents,
    },
}

/// The type of a key after a write, with its value or the changes of its members.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Contents {
    /// A string replaces whatever the key held.
    String {
        /// The whole value.
        value: ByteString,
    },
    /// Fields with their values.
    Hash {
        /// The changes of the fields.
        #[serde(flatten)]
        fields: MemberChanges<(ByteString, ByteString), ByteString>,
        /// The fields whose deadline has changed, with that in Unix milliseconds. Other fields keep theirs.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        deadlines: Vec<(ByteString, Option<WallTime>)>,
    },
    /// Members.
    Set(MemberChanges<ByteString, ByteString>),
    /// Members with their scores.
    #[serde(rename = "zset")]
    SortedSet(MemberChanges<(ByteString, Score), ByteString>),
    /// Positions with their items.
    List(MemberChanges<(ListPosition, ByteString), ListPosition>),
    /// Entries, and the changes of groups.
    Stream(StreamChanges),
}

/// The changes of a collection. No member is both written and removed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MemberChanges<Written, Removed> {
    /// The number of members after the write.
    pub length: u64,
    /// All earlier members are deleted. They are also if the key had another type.
    pub is_replaced: bool,
    /// The members that are added or overwritten.
    pub written: Vec<Written>,
    /// The members that are removed, if they existed before the write.
    pub removed: Vec<Removed>,
}

/// The net effect of the mutations of one key.
#[derive(Default)]
struct KeyEffect<'a> {
    header: Option<Header<'a>>,
    is_replaced: bool,
    elements: BTreeMap<&'a [u8], Option<&'a [u8]>>,
}

impl<'a> KeyEffect<'a> {
    fn apply_change(&mut self, change: Change<'a>) {
        match change {
            Change::PutHeader(header) => self.header = Some(header),
            Change::DeleteHeader => *self = Self { is_replaced: true, ..Self::default() },
            Change::PutElement { element, value } => _ = self.elements.insert(element, Some(value)),
            Change::DeleteElement { element } => _ = self.elements.insert(element, None),
            Change::ClearElements { .. } => (self.is_replaced, self.elements) = (true, BTreeMap::new()),
        }
    }

    fn decode_members<Written, Removed>(
        &self,
        length: u64,
        decode_written: impl Fn(&'a [u8], &'a [u8]) -> Option<Written>,
        decode_removed: impl Fn(&'a [u8]) -> Option<Removed>,
    ) -> Option<MemberChanges<Written, Removed>> {
        let (mut written, mut removed) = (Vec::new(), Vec::new());
        for (&element, value) in self.elements.range(MEMBER_ELEMENTS) {
            match value {
                Some(value) => written.push(decode_written(element, value)?),
                None => removed.push(decode_removed(element)?),
            }
        }
        Some(MemberChanges { length, is_replaced: self.is_replaced, written, removed })
    }

    fn decode_named_members<Written>(
        &self,
        length: u64,
        convert_member: impl Fn(Member<'a>) -> Written,
    ) -> Option<MemberChanges<Written, ByteString>> {
        self.decode_members(
            length,
            |element, value| decode_member_element(element, value).map(&convert_member),
            |element| Some(decode_member_element(element, &[])?.name.into()),
        )
    }

    fn decode_operation(&self, key: ByteString) -> Option<Operation> {
        let Some(header) = self.header else { return Some(Operation::Delete { key }) };
        let length = header.member_count;
        let contents = match header.object_type {
            ObjectType::String => Contents::String { value: header.value.into() },
            ObjectType::Hash => Contents::Hash {
                fields: self.decode_named_members(length, |field| (field.name.into(), field.value.into()))?,
                deadlines: (self.elements.iter())
                    .filter_map(|(element, value)| {
                        Some((decode_deadline_element(element)?.into(), value.and_then(decode_deadline)))
                    })
                    .collect(),
            },
            ObjectType::Set => Contents::Set(self.decode_named_members(length, |member| member.name.into())?),
            ObjectType::SortedSet => Contents::SortedSet(
                self.decode_named_members(length, |member| (member.name.into(), Score(member.get_score())))?,
            ),
            ObjectType::Stream => {
                let elements = self.elements.iter().map(|(&element, &value)| (element, value));
                Contents::Stream(decode_stream_changes(header.value, self.is_replaced, elements)?)
            }
            ObjectType::List => Contents::List(self.decode_members(
                length,
                |element, value| Some((decode_list_position(element)?, value.into())),
                decode_list_position,
            )?),
        };
        Some(Operation::Update { key, expires_at_ms: header.expires_at, contents })
    }
}

/// The first item of a list has the position 0, which keeps positions within the integers of a JSON parser.
fn decode_list_position(element: &[u8]) -> Option<ListPosition> {
    Some(i64::from_be_bytes(element.get(1..)?.try_into().ok()?) ^ i64::MIN)
}

/// Returns the operations of one write: a flush if it `clears_partition`, and then one for each user key in `mutations`,
/// in the order of their names.
pub fn decode_operations(clears_partition: bool, mutations: &[u8]) -> Result<Vec<Operation>, DecodeError> {
    let mut effects = BTreeMap::<&[u8], KeyEffect<'_>>::new();
    for mutation in decode_mutations(mutations) {
        let mutation = mutation?;
        if mutation.key.keyspace == Keyspace::User {
            effects.entry(mutation.key.name).or_default().apply_change(mutation.change);
        }
    }
    let operations =
        effects.iter().map(|(&key, effect)| effect.decode_operation(key.into()).ok_or(DecodeError));
    clears_partition.then_some(Ok(Operation::Flush)).into_iter().chain(operations).collect()
}
