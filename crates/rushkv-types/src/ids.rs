//! Identifier types.

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, AddAssign, Index, IndexMut, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A network address in `host:port` form.
pub type Address = String;

/// The position of an entry in its partition's log. The first version is 1.
pub type Version = u64;

/// Defines a distinct type that is encoded, formatted and parsed exactly like the integer that it wraps.
macro_rules! define_number {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[repr(transparent)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the fixed-width little-endian encoding.
            #[inline]
            pub const fn to_le_bytes(self) -> [u8; size_of::<$integer>()] {
                self.0.to_le_bytes()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

/// Lets a position in a sequence move by a count. Two positions cannot be added.
macro_rules! implement_offsets {
    ($name:ident) => {
        impl Add<u64> for $name {
            type Output = Self;

            #[inline]
            fn add(self, count: u64) -> Self {
                Self(self.0 + count)
            }
        }

        impl AddAssign<u64> for $name {
            #[inline]
            fn add_assign(&mut self, count: u64) {
                self.0 += count;
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            #[inline]
            fn sub(self, count: u64) -> Self {
                Self(self.0 - count)
            }
        }
    };
}

define_number! {
    /// The index of a partition, below the cluster's partition count.
    PartitionId(u32)
}

impl PartitionId {
    /// The partition with the lowest slots.
    pub const FIRST: Self = Self(0);

    /// Returns the partition at `index` of a table with one element per partition.
    #[inline]
    pub const fn from_index(index: usize) -> Self {
        Self(index as u32)
    }

    /// Returns the index of this partition in a table with one element per partition.
    #[inline]
    pub const fn to_index(self) -> usize {
        self.0 as usize
    }

    /// Returns the ids below `partition_count` in ascending order.
    pub fn iter_all(partition_count: u32) -> impl Iterator<Item = Self> + Clone {
        (0..partition_count).map(Self)
    }
}

macro_rules! implement_partition_index {
    ($table:ty) => {
        impl<T> Index<PartitionId> for $table {
            type Output = T;

            #[inline]
            fn index(&self, partition: PartitionId) -> &T {
                &self[partition.to_index()]
            }
        }

        impl<T> IndexMut<PartitionId> for $table {
            #[inline]
            fn index_mut(&mut self, partition: PartitionId) -> &mut T {
                &mut self[partition.to_index()]
            }
        }
    };
}

implement_partition_index!([T]);
implement_partition_index!(Vec<T>);

define_number! {
    /// The version of a partition's configuration.
    Epoch(u64)
}

implement_offsets!(Epoch);

impl Epoch {
    /// Precedes every epoch, and stands for the absence of one.
    pub const NONE: Self = Self(0);
    /// The epoch of the first configuration of a new cluster.
    pub const FIRST: Self = Self(1);
}

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

define_id! {
    /// A random id made by `admin init`.
    ClusterId
}

define_id! {
    /// A random id made when a data directory is formatted.
    StoreId
}

define_id! {
    /// Identifies one copy of a partition within one store, and prefixes its engine keys. Later copies have higher ids.
    ReplicaId
}

/// One run of one store. A restart yields a different member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The data directory.
    pub store: StoreId,
    /// The number that the manager assigned to this run. It starts at 1.
    pub incarnation: u64,
}

/// Identifies a log entry. The derived order, epoch first, ranks logs by their last entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// The epoch at which the primary that created the entry was appointed.
    pub epoch: Epoch,
    /// The position in the log.
    pub version: Version,
}
