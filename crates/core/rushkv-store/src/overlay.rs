//! The combined effect of the pending writes of one key.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use rushkv_commands::{Change, ElementVisitor, Header, decode_mutations};
use rushkv_types::{Version, prefetch_value};

use crate::chunk::Point;
use crate::elements::{KeyRange, ScanEnd};
use crate::object::{HeaderFields, strip_value};

/// A reused buffer keeps at most this capacity.
pub(crate) const MAX_REUSED_BYTES: usize = 1 << 10;
/// With fewer pending elements, a scan does not record the range that it found empty.
const MIN_ELEMENTS_FOR_EMPTY_RANGE: usize = if cfg!(test) { 1 } else { 16 };

/// See the module documentation.
#[derive(Default)]
pub(crate) struct Overlay {
    /// The newest pending write.
    pub last_version: Version,
    /// `Some(None)` if the key is deleted.
    header: Option<Option<HeaderFields>>,
    header_value: Vec<u8>,
    /// The newest pending write that clears the elements. It hides the committed elements.
    clear_version: Option<Version>,
    /// The encoded mutations of a write whose changes to its first key belong in `elements`, and its version.
    /// Most writes commit before another request reads their elements, and are then never indexed.
    unindexed_mutations: Vec<u8>,
    unindexed_version: Version,
    elements: OnceCell<PendingElements>,
    /// Keys that have no element after all pending writes. Without it, each trim of a collection would step over
    /// the elements that all pending trims delete.
    empty_range: Cell<Option<Box<Range<Vec<u8>>>>>,
}

type PendingElements = BTreeMap<Box<[u8]>, PendingElement>;

struct PendingElement {
    version: Version,
    value: Option<Box<[u8]>>,
}

impl Overlay {
    /// Forgets all writes, and keeps small buffers.
    #[inline]
    pub fn clear_writes(&mut self) {
        (self.header, self.clear_version) = (None, None);
        for buffer in [&mut self.header_value, &mut self.unindexed_mutations] {
            buffer.clear();
            if buffer.capacity() > MAX_REUSED_BYTES {
                *buffer = Vec::new();
            }
        }
        self.elements.take();
        self.empty_range.take();
    }

    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_value(self);
    }

    /// Returns the header if a pending write has changed it: `Some(None)` if it is deleted.
    #[inline]
    pub fn get_header(&self) -> Option<Option<Header<'_>>> {
        self.header.map(|header| header.map(|fields| Header { value: &self.header_value, ..fields }))
    }

    /// Returns an element if a pending write has changed it.
    #[inline]
    pub fn get_element(&self, key: &[u8]) -> Option<Point<'_>> {
        let element = self.get_elements().get(key);
        element
            .map(|element| Point::from_value(element.value.as_deref()))
            .or(self.clear_version.map(|_| Point::Absent))
    }

    /// Scans the elements after all pending writes. `scan_committed` scans the committed ones.
    pub fn scan_elements<'a>(
        &'a self,
        range: KeyRange<'_>,
        scan_committed: impl FnOnce(KeyRange<'_>, ElementVisitor<'_, 'a>) -> ScanEnd,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        if range.is_reverse || self.get_elements().len() < MIN_ELEMENTS_FOR_EMPTY_RANGE {
            return self.merge_elements(range, scan_committed, visit);
        }
        let mut empty_range = self.empty_range.take().unwrap_or_default();
        let start = if contains_key(&empty_range, range.start) { &empty_range.end } else { range.start };
        let mut first_key = None;
        let end = self.merge_elements(KeyRange { start, ..range }, scan_committed, |key, value| {
            first_key.get_or_insert(key);
            visit(key, value)
        });
        if let Some(first_key) = first_key {
            range.start.clone_into(&mut empty_range.start);
            first_key.clone_into(&mut empty_range.end);
        }
        self.empty_range.set(Some(empty_range));
        end
    }

    /// Returns by how much the pending writes change the number of elements in `range`, or `None` if they clear the
    /// collection or `remaining_work` does not suffice. `is_committed` looks up an element without them.
    pub fn compute_count_change(
        &self,
        range: Range<&[u8]>,
        remaining_work: &mut u64,
        is_committed: impl Fn(&[u8]) -> bool,
    ) -> Option<i64> {
        let changes = self.get_elements().range::<[u8], _>((Included(range.start), Excluded(range.end)));
        let differences = changes.map(|(key, element)| {
            *remaining_work = remaining_work.checked_sub(1)?;
            Some(i64::from(element.value.is_some()) - i64::from(is_committed(key)))
        });
        self.clear_version.is_none().then(|| differences.sum::<Option<_>>())?
    }

    /// Adds a change of the pending write at `version`. `mutations` may be the encoding of that write if the
    /// overlay was created for the changes that it starts with, and `change` is one of those.
    #[inline]
    pub fn stage_change(&mut self, change: Change<'_>, version: Version, mutations: Option<&[u8]>) {
        self.last_version = version;
        match change {
            Change::PutHeader(header) => {
                header.value.clone_into(&mut self.header_value);
                return self.header = Some(Some(strip_value(header)));
            }
            Change::DeleteHeader => return self.header = Some(None),
            Change::ClearElements { .. } => self.clear_version = Some(version),
            Change::PutElement { element, .. } => {
                self.empty_range.get_mut().take_if(|range| contains_key(range, element));
            }
            Change::DeleteElement { .. } => {}
        }
        match mutations {
            Some(bytes) if self.unindexed_mutations.is_empty() => {
                self.unindexed_mutations.extend_from_slice(bytes);
                self.unindexed_version = version;
            }
            Some(_) => {}
            None => index_change(self.get_elements_mut(), change, version),
        }
    }

    /// Removes a change that has been committed at `version`, so that the overlay stays small on a key that always
    /// has pending writes.
    pub fn remove_change(&mut self, change: Change<'_>, version: Version) {
        match change {
            Change::PutHeader(_) | Change::DeleteHeader => {}
            Change::PutElement { element, .. } | Change::DeleteElement { element } => {
                let elements = self.get_elements_mut();
                if let Some((key, newer)) =
                    elements.remove_entry(element).filter(|entry| entry.1.version != version)
                {
                    elements.insert(key, newer);
                }
            }
            Change::ClearElements { .. } => _ = self.clear_version.take_if(|cleared| *cleared == version),
        }
    }

    fn merge_elements<'a>(
        &'a self,
        range: KeyRange<'_>,
        scan_committed: impl FnOnce(KeyRange<'_>, ElementVisitor<'_, 'a>) -> ScanEnd,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        if range.is_empty() {
            return ScanEnd::Exhausted;
        }
        let mut changes = self
            .get_elements()
            .range::<[u8], _>((Included(range.start), range.end.map_or(Unbounded, Excluded)));
        let next_change = || if range.is_reverse { changes.next_back() } else { changes.next() };
        let mut changes = std::iter::from_fn(next_change)
            .map(|(key, element)| (&**key, element.value.as_deref()))
            .peekable();
        if self.clear_version.is_none() {
            let end = scan_committed(range, &mut |key, value| {
                let is_due = |&(changed, _): &(&[u8], _)| {
                    if range.is_reverse { changed >= key } else { changed <= key }
                };
                let mut is_replaced = false;
                while let Some((changed_key, changed_value)) = changes.next_if(is_due) {
                    if changed_value.is_some_and(|value| !visit(changed_key, value)) {
                        return false;
                    }
                    is_replaced = changed_key == key;
                }
                is_replaced || visit(key, value)
            });
            if end != ScanEnd::Exhausted {
                return end;
            }
        }
        let is_exhausted = changes.all(|(key, value)| value.is_none_or(|value| visit(key, value)));
        if is_exhausted { ScanEnd::Exhausted } else { ScanEnd::Stopped }
    }

    fn get_elements(&self) -> &PendingElements {
        self.elements.get_or_init(|| {
            let (mut elements, mut first_key) = (PendingElements::new(), None);
            decode_mutations(&self.unindexed_mutations)
                .map(|mutation| mutation.expect("the store encoded the mutations"))
                .take_while(|mutation| *first_key.get_or_insert(mutation.key) == mutation.key)
                .for_each(|mutation| index_change(&mut elements, mutation.change, self.unindexed_version));
            elements
        })
    }

    fn get_elements_mut(&mut self) -> &mut PendingElements {
        self.get_elements();
        self.elements.get_mut().expect("the elements were just indexed")
    }
}

fn contains_key(range: &Range<Vec<u8>>, key: &[u8]) -> bool {
    range.start.as_slice() <= key && key < range.end.as_slice()
}

fn index_change(elements: &mut PendingElements, change: Change<'_>, version: Version) {
    match change {
        Change::PutHeader(_) | Change::DeleteHeader => {}
        Change::PutElement { element, value } => {
            elements.insert(element.into(), PendingElement { version, value: Some(value.into()) });
        }
        Change::DeleteElement { element } => {
            elements.insert(element.into(), PendingElement { version, value: None });
        }
        Change::ClearElements { .. } => elements.clear(),
    }
}
