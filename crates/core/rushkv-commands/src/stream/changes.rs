//! The changes of a stream in the change feed.

use serde::Serialize;

use super::layout::{GroupState, PendingEntry, StreamElement, StreamState, decode_state, iter_entry_strings};
use crate::changes::{ByteString, MemberChanges};

/// The changes of a stream. An id is text, such as `1700000000000-0`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StreamChanges {
    /// Ids with their fields, each followed by its value.
    #[serde(flatten)]
    pub entries: MemberChanges<(String, Vec<ByteString>), String>,
    /// New entries have higher ids.
    pub last_id: String,
    /// The changes of consumer groups.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<GroupChange>,
}

/// One change of a consumer group.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GroupChange {
    /// The name of the group.
    pub group: ByteString,
    /// The change.
    #[serde(flatten)]
    pub effect: GroupEffect,
}

/// What has changed in a consumer group.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum GroupEffect {
    /// The group is created or changed.
    Position {
        /// The id of the last entry that the group has read.
        last_id: String,
    },
    /// The group is deleted.
    Destroyed,
    /// A consumer is created or was seen.
    Consumer {
        /// Its name.
        consumer: ByteString,
    },
    /// A consumer is deleted.
    ConsumerDeleted {
        /// Its name.
        consumer: ByteString,
    },
    /// An entry is delivered or claimed.
    Pending {
        /// The id of the entry.
        id: String,
        /// Its owner.
        consumer: ByteString,
        /// The number of its deliveries.
        delivery_count: u64,
    },
    /// An entry is no longer pending.
    Acknowledged {
        /// The id of the entry.
        id: String,
    },
}

/// Decodes the written and the deleted `elements` of a stream whose header has `header_value`.
pub(crate) fn decode_stream_changes<'a>(
    header_value: &[u8],
    is_replaced: bool,
    elements: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> Option<StreamChanges> {
    let counters = decode_state::<StreamState>(header_value).ok()?.counters;
    let mut entries =
        MemberChanges { length: counters.length, is_replaced, written: Vec::new(), removed: Vec::new() };
    let mut groups = Vec::new();
    for (name, value) in elements {
        let mut push_change = |group: &[u8], effect| groups.push(GroupChange { group: group.into(), effect });
        match (StreamElement::decode_name(name)?, value) {
            (StreamElement::Derived, _) => {}
            (StreamElement::Entry(id), Some(value)) => {
                entries.written.push((id.to_string(), iter_entry_strings(value).map(Into::into).collect()))
            }
            (StreamElement::Entry(id), None) => entries.removed.push(id.to_string()),
            (StreamElement::Group(group), Some(value)) => {
                let last_id = decode_state::<GroupState>(value).ok()?.position.last_id.to_string();
                push_change(group, GroupEffect::Position { last_id })
            }
            (StreamElement::Group(group), None) => push_change(group, GroupEffect::Destroyed),
            (StreamElement::Consumer { group, consumer }, Some(_)) => {
                push_change(group, GroupEffect::Consumer { consumer: consumer.into() })
            }
            (StreamElement::Consumer { group, consumer }, None) => {
                push_change(group, GroupEffect::ConsumerDeleted { consumer: consumer.into() })
            }
            (StreamElement::Pending { group, id }, Some(value)) => {
                let PendingEntry { consumer, delivery } = decode_state(value).ok()?;
                let (id, delivery_count) = (id.to_string(), delivery.delivery_count);
                push_change(group, GroupEffect::Pending { id, consumer: consumer.into(), delivery_count })
            }
            (StreamElement::Pending { group, id }, None) => {
                push_change(group, GroupEffect::Acknowledged { id: id.to_string() })
            }
        }
    }
    Some(StreamChanges { entries, last_id: counters.last_id.to_string(), groups })
}
