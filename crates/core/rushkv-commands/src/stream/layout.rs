//! The layout of a stream as elements. All names start with `0`, and [`Header::member_count`] counts all elements.
//!
//! | Element | Rest of the name | Value |
//! |---|---|---|
//! | marker, so that an empty stream has an element | | |
//! | entry | `1`, id | the fields and values |
//! | group | `2`, group | [`GroupState`] |
//! | consumer | `3`, group, consumer | [`ConsumerState`] |
//! | pending entry | `4`, group, id | [`PendingEntry`] |
//! | index of a consumer's pending entries | `5`, group, consumer, id | |
//!
//! A name that is not the last part of an element has its length before it. The header's value is a [`StreamState`].
//!
//! [`Header::member_count`]: crate::Header::member_count

use rushkv_rdb::{ConsumerTimes, Delivery, GroupPosition, StreamCounters, StreamId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::collection::ElementName;
use crate::error::{CORRUPT_DATA, Result};
use crate::mutation::read_bytes;

pub(crate) const MARKER_ELEMENT: &[u8] = &[0];
pub(crate) const ENTRY_PREFIX: &[u8] = &[0, 1];
pub(crate) const GROUP_PREFIX: &[u8] = &[0, 2];
pub(crate) const CONSUMER_TAG: u8 = 3;
pub(crate) const PENDING_TAG: u8 = 4;
pub(crate) const INDEX_TAG: u8 = 5;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StreamState {
    pub counters: StreamCounters,
    pub group_count: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupState {
    pub position: GroupPosition,
    pub consumer_count: u64,
    pub pending_count: u64,
    /// No pending entry has an id outside these bounds. They spare lookups, and scans of the engine's deletion markers.
    pub pending_bounds: (StreamId, StreamId),
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ConsumerState {
    pub times: ConsumerTimes,
    pub pending_count: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PendingEntry<'a> {
    pub consumer: &'a [u8],
    pub delivery: Delivery,
}

#[inline]
pub(crate) fn encode_state(state: &impl Serialize) -> SmallVec<[u8; 128]> {
    postcard::to_extend(state, SmallVec::new()).expect("a vector has room for any state")
}

#[inline]
pub(crate) fn decode_state<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| CORRUPT_DATA.into())
}

/// Returns the start of the elements with `tag` that belong to a group, or to a group and a consumer.
pub(crate) fn build_prefix(tag: u8, names: &[&[u8]]) -> ElementName {
    let mut prefix = ElementName::from_slice(&[0, tag]);
    for name in names {
        prefix.extend_from_slice(&(name.len() as u32).to_be_bytes());
        prefix.extend_from_slice(name);
    }
    prefix
}

#[inline]
pub(crate) fn join_name(prefix: &[u8], suffix: &[u8]) -> ElementName {
    let mut name = ElementName::from_slice(prefix);
    name.extend_from_slice(suffix);
    name
}

/// Iterates over the fields and values in the value of an entry.
#[inline]
pub(crate) fn iter_entry_strings(mut value: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || read_bytes(&mut value))
}

/// The decoded name of an element.
#[derive(Clone, Copy)]
pub(crate) enum StreamElement<'a> {
    /// The marker or an index element. The other elements determine them.
    Derived,
    Entry(StreamId),
    Group(&'a [u8]),
    Consumer {
        group: &'a [u8],
        consumer: &'a [u8],
    },
    Pending {
        group: &'a [u8],
        id: StreamId,
    },
}

impl<'a> StreamElement<'a> {
    pub(crate) fn decode_name(name: &'a [u8]) -> Option<Self> {
        let decode_id = |bytes: &[u8]| bytes.try_into().ok().map(StreamId::from_bytes);
        if let Some(id) = name.strip_prefix(ENTRY_PREFIX) {
            return decode_id(id).map(Self::Entry);
        } else if let Some(group) = name.strip_prefix(GROUP_PREFIX) {
            return Some(Self::Group(group));
        } else if name == MARKER_ELEMENT {
            return Some(Self::Derived);
        }
        let (&[_, tag, length @ ..], rest) = name.split_first_chunk::<6>()?;
        let (group, rest) = rest.split_at_checked(u32::from_be_bytes(length) as usize)?;
        match tag {
            CONSUMER_TAG => Some(Self::Consumer { group, consumer: rest }),
            PENDING_TAG => Some(Self::Pending { group, id: decode_id(rest)? }),
            _ => (tag == INDEX_TAG).then_some(Self::Derived),
        }
    }
}
