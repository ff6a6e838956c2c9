//! The contents of a stream, and the estimates that Redis derives from its counters.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Bytes;

/// The id of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    /// Usually the Unix time of the entry.
    pub milliseconds: u64,
    /// Orders the entries with equal `milliseconds`.
    pub sequence: u64,
}

impl StreamId {
    /// No entry has this id.
    pub const ZERO: Self = Self::from_number(0);
    /// The highest id.
    pub const MAX: Self = Self::from_number(u128::MAX);

    const fn from_number(number: u128) -> Self {
        Self { milliseconds: (number >> 64) as u64, sequence: number as u64 }
    }

    fn to_number(self) -> u128 {
        u128::from(self.milliseconds) << 64 | u128::from(self.sequence)
    }

    /// Reverses [`Self::to_bytes`].
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self::from_number(u128::from_be_bytes(bytes))
    }

    /// Returns bytes that sort like the ids.
    pub fn to_bytes(self) -> [u8; 16] {
        self.to_number().to_be_bytes()
    }

    /// Returns the id that is `distance` steps higher, unless that overflows.
    pub fn add_distance(self, distance: i128) -> Option<Self> {
        self.to_number().checked_add_signed(distance).map(Self::from_number)
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.milliseconds, self.sequence)
    }
}

/// What a stream records about its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCounters {
    /// The number of entries.
    pub length: u64,
    /// The id of the first entry, or zero if there is none.
    pub first_id: StreamId,
    /// New entries have higher ids.
    pub last_id: StreamId,
    /// The highest id that `XDEL` has deleted.
    pub max_deleted_id: StreamId,
    /// The number of entries that were ever added.
    pub added_count: u64,
}

impl StreamCounters {
    /// Returns whether `XDEL` may have left a gap at or after `id`.
    pub fn has_gap_from(&self, id: StreamId) -> bool {
        self.length > 0 && self.max_deleted_id != StreamId::ZERO && id <= self.max_deleted_id
    }

    /// Returns the number of entries that were ever added up to `id`, if the counters determine it.
    pub fn estimate_read_count(&self, id: StreamId) -> Option<u64> {
        if self.added_count == 0 || (self.length == 0 && id <= self.last_id) {
            Some(self.added_count)
        } else if id != StreamId::ZERO && id < self.max_deleted_id {
            None
        } else if id >= self.last_id {
            (id == self.last_id).then_some(self.added_count)
        } else {
            let has_no_gap = self.max_deleted_id == StreamId::ZERO || self.max_deleted_id < self.first_id;
            (has_no_gap && id <= self.first_id)
                .then(|| self.added_count.saturating_sub(self.length) + u64::from(id == self.first_id))
        }
    }
}

/// How far a group has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPosition {
    /// The id of the last entry that was delivered.
    pub last_id: StreamId,
    /// The number of entries that were ever added up to that id, if it is known.
    pub read_count: Option<u64>,
}

/// The Unix times of a consumer, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerTimes {
    /// The last attempt to read or claim.
    pub seen_at: u64,
    /// The last attempt that got an entry.
    pub active_at: Option<u64>,
}

/// The deliveries of an entry that has not been acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The Unix time of the last one, in milliseconds.
    pub delivered_at: u64,
    /// Their number.
    pub delivery_count: u64,
}

/// A consumer of a group.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamConsumer<'a> {
    /// The name.
    pub name: Bytes<'a>,
    /// The times.
    pub times: ConsumerTimes,
    /// Its pending entries. No other consumer of the group has them.
    pub pending_entries: Vec<(StreamId, Delivery)>,
}

/// A consumer group.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamGroup<'a> {
    /// The name.
    pub name: Bytes<'a>,
    /// The position.
    pub position: GroupPosition,
    /// The consumers, with distinct names.
    pub consumers: Vec<StreamConsumer<'a>>,
}

/// A whole stream.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StreamValue<'a> {
    /// They agree with `entries`.
    pub counters: StreamCounters,
    /// The entries in ascending order. Each has one or more fields, each followed by its value.
    pub entries: Vec<(StreamId, Vec<Bytes<'a>>)>,
    /// The groups, with distinct names.
    pub groups: Vec<StreamGroup<'a>>,
}
