//! The object model that commands read.
//!
//! Each key has a [`Header`]. A collection also has *elements*: an ordered map from bytes to bytes, whose
//! contents are opaque to the view. A key that is absent, or that holds a string, has no elements.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rushkv_resp::limits::{LimitError, MAX_KEY_BYTES};
use rushkv_types::{Version, WallTime};

/// The limit of the name of an element. The longest ones have the names of a group and of a consumer.
pub const MAX_ELEMENT_NAME_BYTES: usize = 2 * MAX_KEY_BYTES + 64;

/// Separates the keys of users from the records of exactly-once requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Keyspace {
    /// Keys that commands name.
    User = 0,
    /// Exactly-once records. They are strings with an expiry. They belong to the partition that executes the
    /// request, whatever the slot of their names, and key counts, key scans and flushes skip them.
    Hidden = 1,
}

/// The identity of an object within one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key<'a> {
    /// The namespace of `name`.
    pub keyspace: Keyspace,
    /// Arbitrary bytes.
    pub name: &'a [u8],
}

impl<'a> Key<'a> {
    /// Returns the user key `name`.
    #[inline]
    pub fn from_user(name: &'a [u8]) -> Self {
        Self { keyspace: Keyspace::User, name }
    }

    /// Returns the hidden key `name`.
    #[inline]
    pub fn from_hidden(name: &'a [u8]) -> Self {
        Self { keyspace: Keyspace::Hidden, name }
    }
}

/// The type of an object. The discriminants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum ObjectType {
    /// A string, held in the header.
    String = 0,
    /// A hash, with one element per field.
    Hash = 1,
    /// A set, with one element per member.
    Set = 2,
    /// A sorted set, with two elements per member. The highest scores are the last elements.
    SortedSet = 3,
    /// A list, with one element per item, in order.
    List = 4,
    /// A stream, with elements for its entries and groups. It exists from feature version 1 on.
    Stream = 5,
}

impl ObjectType {
    /// Returns the type whose discriminant is `byte`.
    #[inline]
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::String, Self::Hash, Self::Set, Self::SortedSet, Self::List, Self::Stream]
            .get(usize::from(byte))
            .copied()
    }

    /// Returns whether blocking pops take items from this type.
    pub(crate) fn is_queue(self) -> bool {
        matches!(self, Self::List | Self::SortedSet)
    }

    /// Returns the name that `TYPE` reports.
    pub fn get_name(self) -> &'static str {
        ["string", "hash", "set", "zset", "list", "stream"][self as usize]
    }
}

/// What is stored for every key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header<'a> {
    /// The type.
    pub object_type: ObjectType,
    /// The first partition time at which the key is expired.
    pub expires_at: Option<WallTime>,
    /// The version of the last write.
    pub version: Version,
    /// The number of fields, members or items of a collection, or of elements of a stream, at least 1. It is 0 for a string.
    pub member_count: u64,
    /// The value of a string. For a list it holds the range of its elements, for a stream its counters, and for a
    /// hash the range of its fields' deadlines, if any. Otherwise it is empty.
    pub value: &'a [u8],
}

impl Header<'_> {
    /// Returns true if the key is expired at `time`.
    #[inline]
    pub fn is_expired(&self, time: WallTime) -> bool {
        self.get_deadline().is_some_and(|deadline| deadline <= time)
    }

    /// Returns the number of elements.
    #[inline]
    pub fn get_element_count(&self) -> u64 {
        let deadline_count = self.get_field_deadlines().map_or(0, |summary| summary.field_count);
        self.member_count.saturating_mul(if self.object_type == ObjectType::SortedSet { 2 } else { 1 })
            + 2 * deadline_count
    }
}

/// The view does not hold the requested data in memory.
///
/// The view records what was missing. A request may go on to make further reads, so that one round of loads
/// covers all its keys and elements. It is then abandoned, and runs again after the loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Miss;

/// A scan over the elements in `start..end`. It always has `start < end` and `limit > 0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ElementScan<'a> {
    /// The inclusive lower bound.
    pub start: &'a [u8],
    /// The exclusive upper bound.
    pub end: &'a [u8],
    /// Whether the scan descends from `end`.
    pub is_reverse: bool,
    /// The maximum number of elements to visit.
    pub limit: u64,
}

impl ElementScan<'_> {
    /// Returns a bound that is at most one byte above [`MAX_ELEMENT_NAME_BYTES`], and compares with every element like `bound`.
    #[inline]
    pub fn truncate_bound(bound: &[u8]) -> &[u8] {
        &bound[..bound.len().min(MAX_ELEMENT_NAME_BYTES + 1)]
    }

    /// Returns the number of elements of `key` that [`View::scan_elements`] visits.
    pub fn count_visits(self, view: &(impl View + ?Sized), key: Key<'_>) -> Result<u64, Miss> {
        let mut count = 0;
        view.scan_elements(key, self, &mut |_, _| {
            count += 1;
            true
        })?;
        Ok(count)
    }
}

/// Receives the name and the value of an element. It returns false to stop the scan.
pub type ElementVisitor<'v, 'a> = &'v mut dyn FnMut(&'a [u8], &'a [u8]) -> bool;

/// Receives the memory that a script or `RESTORE` uses, in bytes. It may set the flag of [`View::get_cancellation`].
pub type MemoryObserver = Box<dyn Fn(usize) + Send>;

/// Read access to one partition at one version. It returns expired keys like any others.
pub trait View {
    /// Returns the header of `key`.
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss>;

    /// Returns the value of `element`. It is called only if the header of `key` is that of a collection.
    fn get_element(&self, key: Key<'_>, element: &[u8]) -> Result<Option<&[u8]>, Miss>;

    /// Calls `visit` for the elements of `scan`, in order. It is called only if the header of `key` is that
    /// of a collection. It may return [`Miss`] after some calls of `visit`.
    fn scan_elements<'a>(
        &'a self,
        key: Key<'_>,
        scan: ElementScan<'_>,
        visit: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss>;

    /// Returns the number of elements in `range` if the view can tell that faster than by a scan. It is called only if the
    /// header of `key` is that of a collection.
    fn count_elements(&self, _key: Key<'_>, _range: Range<&[u8]>) -> Option<u64> {
        None
    }

    /// Returns the number of elements that `scan` visits. A view need not keep them in memory for this.
    fn count_scanned_elements(&self, key: Key<'_>, scan: ElementScan<'_>) -> Result<u64, Miss> {
        scan.count_visits(self, key)
    }

    /// Returns an upper bound of the version, with its offset, at which the absent `key` was last deleted. It detects that a
    /// watched key was created and deleted again. A loose bound only aborts transactions needlessly.
    fn get_deletion_version(&self, key: Key<'_>) -> Version;

    /// Announces work that the other calls do not reveal, in units of one visited element. A view that limits
    /// the work of a request returns [`Miss`] from any call that exceeds the limit.
    fn charge_work(&self, _work_units: u64) -> Result<(), Miss> {
        Ok(())
    }

    /// Returns whether a request that has produced `mutation_count` mutations can run further commands without
    /// approaching the limit of its work.
    fn has_spare_work(&self, _mutation_count: u64) -> bool {
        true
    }

    /// Returns the work that the request may still do, or `u64::MAX` less its work so far if there is no limit.
    fn get_remaining_work(&self) -> u64 {
        u64::MAX
    }

    /// Returns a flag that another thread sets once nobody waits for the result. It ends a script, and makes
    /// [`Self::charge_work`] fail.
    fn get_cancellation(&self) -> Option<Arc<AtomicBool>> {
        None
    }

    /// Returns the observer of the request's memory, if that has a limit which other requests share.
    fn get_memory_observer(&self) -> Option<MemoryObserver> {
        None
    }

    /// Reserves memory for mutations of `byte_count`. It fails like [`Self::charge_work`] if the request must wait for that.
    fn reserve_write(&self, _byte_count: usize) -> Result<(), Miss> {
        Ok(())
    }

    /// Returns the limit that the memory of the server sets for the mutations of a request, with the reply that it records.
    fn get_max_write_bytes(&self) -> usize {
        usize::MAX
    }

    /// Is called after a [`Miss`]. An error refuses the request, because no more data can be loaded for it.
    fn check_load_limit(&self) -> Result<(), LimitError> {
        Ok(())
    }
}
