//! Identifier types.

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, AddAssign, Index, IndexMut, Sub, SubAssign};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A network address in `host:port` form.
pub type Address = String;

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

        impl SubAssign<u64> for $name {
            #[inline]
            fn sub_assign(&mut self, count: u64) {
                self.0 -= count;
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

define_number! {
    /// The position of an entry in its partition's log.
    Version(u64)
}

implement_offsets!(Version);

impl Version {
    /// Precedes every entry. It is the last version of an empty log.
    pub const NONE: Self = Self(0);
    /// The version of the first entry of a log.
    pub const FIRST: Self = Self(1);
    /// Follows every entry.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the number of entries after `earlier` through `self`, or 0 if `earlier` is later.
    #[inline]
    pub const fn count_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// Returns the versions from `self` through `last`, inclusive.
    #[inline]
    pub fn iter_through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (self.0..=last.0).map(Self)
    }
}

/// The difference of two versions is a number of entries.
impl Sub for Version {
    type Output = u64;

    #[inline]
    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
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

#[cfg(test)]
mod tests {
    use std::fmt::{Debug, Display};

    use super::*;

    fn assert_same_representation<T>(value: T, integer: impl Serialize + Display + Debug)
    where
        T: Serialize + for<'a> Deserialize<'a> + Display + Debug + FromStr<Err: Debug> + PartialEq,
    {
        let bytes = postcard::to_stdvec(&integer).unwrap();
        assert_eq!(postcard::to_stdvec(&value).unwrap(), bytes);
        assert_eq!(postcard::from_bytes::<T>(&bytes).unwrap(), value);
        assert_eq!(format!("{value:05} {value:#?}"), format!("{integer:05} {integer:#?}"));
        assert_eq!(integer.to_string().parse::<T>().unwrap(), value);
        assert_eq!(size_of_val(&value), size_of_val(&integer));
    }

    #[test]
    fn numbers_are_represented_like_their_integers() {
        for integer in [0, 1, 300, u64::MAX] {
            assert_same_representation(Epoch(integer), integer);
            assert_same_representation(Version(integer), integer);
            assert_same_representation(PartitionId(integer as u32), integer as u32);
        }
    }

    #[test]
    fn versions_move_by_counts_and_differ_by_counts() {
        assert_eq!((Version(5) + 2, Version(5) - 2, Version(5) - Version(2)), (Version(7), Version(3), 3));
        assert_eq!((Version(5).count_since(Version(2)), Version(2).count_since(Version(5))), (3, 0));
        assert_eq!(Version(2).iter_through(Version(4)).collect::<Vec<_>>(), [2, 3, 4].map(Version));
        assert_eq!(Version::FIRST.iter_through(Version::NONE).count(), 0);
    }
}
