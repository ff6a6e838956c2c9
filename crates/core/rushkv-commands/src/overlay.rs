//! A view that shows the mutations of a request on top of the partition.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rushkv_types::Version;

use crate::context::OUTPUT_BYTES_PER_WORK_UNIT;
use crate::mutation::{Change, MutationBuffer, MutationMark};
use crate::view::{ElementScan, ElementVisitor, Header, Key, MemoryObserver, Miss, ObjectType, View};

/// The cost of a lookup that the overlay answers, relative to that of one element of a scan.
const WORK_UNITS_PER_LOOKUP: u64 = 4;
/// With fewer changed elements, a scan does not record the range that it found empty.
const MIN_CHANGES_FOR_EMPTY_RANGE: usize = 4;
/// The size of the superseded strings at which they are removed from the mutations.
const MAX_SUPERSEDED_BYTES: usize = 4 << 20;

/// The changes to one key.
#[derive(Default)]
struct ChangedObject {
    /// The encoded header, or nothing if the key is deleted. Every command that changes a key sets it.
    header: Vec<u8>,
    /// Whether the elements of the base view must be ignored.
    hides_base: bool,
    /// `None` marks a deleted element.
    elements: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The range without elements at which the last ascending and the last descending scan started. Without them, each
    /// pop would step over the elements that all earlier pops have deleted.
    empty_ranges: [RefCell<Range<Vec<u8>>>; 2],
}

impl ChangedObject {
    /// Shrinks the empty ranges, so that they exclude the new `element`.
    fn exclude_from_empty_ranges(&mut self, element: &[u8]) {
        let is_inside = |range: &Range<Vec<u8>>| *range.start <= *element && *element < *range.end;
        let [ascending, descending] = self.empty_ranges.each_mut().map(RefCell::get_mut);
        if is_inside(ascending) {
            ascending.end = element.to_vec();
        }
        if is_inside(descending) {
            descending.start = [element, &[0]].concat();
        }
    }
}

pub(crate) struct Overlay<'a> {
    base: &'a dyn View,
    /// The changed objects of each keyspace, by name.
    objects: [BTreeMap<Vec<u8>, ChangedObject>; 2],
    /// The offset in the mutation buffer up to which `objects` reflects it.
    absorbed_offset: MutationMark,
    /// The size of the absorbed strings that later ones have replaced.
    superseded_bytes: usize,
}

impl<'a> Overlay<'a> {
    #[inline]
    pub(crate) fn new(base: &'a dyn View) -> Self {
        Self {
            base,
            objects: Default::default(),
            absorbed_offset: MutationMark::default(),
            superseded_bytes: 0,
        }
    }

    pub(crate) fn get_base(&self) -> &'a dyn View {
        self.base
    }

    /// Returns the overlay, or the faster base view while the two are equal.
    #[inline]
    pub(crate) fn get_view(&self) -> &dyn View {
        if self.absorbed_offset.byte_count == 0 { self.base } else { self }
    }

    /// Makes the mutations that were added since the last call visible.
    pub(crate) fn absorb_mutations(&mut self, mutations: &mut MutationBuffer) -> Result<(), Miss> {
        for mutation in mutations.iter_from(self.absorbed_offset) {
            let key = mutation.key;
            let object = match self.objects[key.keyspace as usize].entry(key.name.to_vec()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    // The command has read this header, so it misses only if the view limits the work.
                    let is_collection = self
                        .base
                        .get_header(key)?
                        .is_some_and(|header| header.object_type != ObjectType::String);
                    entry.insert(ChangedObject { hides_base: !is_collection, ..ChangedObject::default() })
                }
            };
            match mutation.change {
                Change::PutHeader(header) => {
                    if header.object_type == ObjectType::String {
                        self.superseded_bytes += object.header.len();
                    }
                    object.header.clear();
                    header.encode_into(&mut object.header);
                }
                Change::DeleteHeader | Change::ClearElements { .. } => {
                    *object = ChangedObject { hides_base: true, ..ChangedObject::default() };
                }
                Change::PutElement { element, value } => {
                    object.exclude_from_empty_ranges(element);
                    object.elements.insert(element.to_vec(), Some(value.to_vec()));
                }
                Change::DeleteElement { element } => {
                    object.elements.insert(element.to_vec(), None);
                }
            }
        }
        self.absorbed_offset = mutations.mark_offset();
        Ok(())
    }

    /// Removes the superseded strings from `start` on if they are large, so that they count toward no limit. All `mutations`
    /// must have been absorbed, and later marks become invalid.
    #[inline]
    pub(crate) fn compact_mutations(
        &mut self,
        mutations: &mut MutationBuffer,
        start: MutationMark,
    ) -> Result<(), Miss> {
        if self.superseded_bytes >= MAX_SUPERSEDED_BYTES {
            self.charge_work((mutations.as_bytes().len() / OUTPUT_BYTES_PER_WORK_UNIT) as u64)?;
            mutations.remove_superseded_strings(start);
            (self.superseded_bytes, self.absorbed_offset) = (0, mutations.mark_offset());
        }
        Ok(())
    }

    /// Scans the elements of the base view with the changes of `object`.
    fn merge_elements<'b>(
        &'b self,
        key: Key<'_>,
        object: &'b ChangedObject,
        scan: ElementScan<'_>,
        visit: ElementVisitor<'_, 'b>,
    ) -> Result<(), Miss> {
        let mut range =
            object.elements.range::<[u8], _>((Bound::Included(scan.start), Bound::Excluded(scan.end)));
        let mut changes =
            std::iter::from_fn(|| if scan.is_reverse { range.next_back() } else { range.next() }).peekable();
        let (mut remaining_count, mut step_count) = (scan.limit, 0);
        let mut visit_if_present = |element: &'b [u8], value: Option<&'b [u8]>| {
            step_count += 1;
            if let Some(value) = value {
                remaining_count = if visit(element, value) { remaining_count - 1 } else { 0 };
            }
            remaining_count > 0
        };
        let mut is_active = true;
        if !object.hides_base {
            // Each change hides at most one element of the base.
            let base_scan =
                ElementScan { limit: scan.limit.saturating_add(object.elements.len() as u64), ..scan };
            self.base.scan_elements(key, base_scan, &mut |element, value| {
                let is_reached =
                    |changed: &[u8]| if scan.is_reverse { changed >= element } else { changed <= element };
                let mut is_replaced = false;
                while is_active
                    && let Some((changed, value)) = changes.next_if(|(changed, _)| is_reached(changed))
                {
                    is_replaced = changed == element;
                    is_active = visit_if_present(changed, value.as_deref());
                }
                is_active = is_active && (is_replaced || visit_if_present(element, Some(value)));
                is_active
            })?;
        }
        while is_active && let Some((changed, value)) = changes.next() {
            is_active = visit_if_present(changed, value.as_deref());
        }
        self.charge_work(step_count)
    }

    fn get_object(&self, key: Key<'_>) -> Option<&ChangedObject> {
        self.objects[key.keyspace as usize].get(key.name)
    }
}

impl View for Overlay<'_> {
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        match self.get_object(key) {
            Some(object) => {
                self.charge_work(WORK_UNITS_PER_LOOKUP).map(|()| Header::decode_from(&object.header).ok())
            }
            None => self.base.get_header(key),
        }
    }

    fn get_element(&self, key: Key<'_>, element: &[u8]) -> Result<Option<&[u8]>, Miss> {
        match self.get_object(key).map(|object| (object.elements.get(element), object.hides_base)) {
            Some((Some(value), _)) => self.charge_work(WORK_UNITS_PER_LOOKUP).map(|()| value.as_deref()),
            Some((None, true)) => self.charge_work(WORK_UNITS_PER_LOOKUP).map(|()| None),
            _ => self.base.get_element(key, element),
        }
    }

    fn scan_elements<'a>(
        &'a self,
        key: Key<'_>,
        scan: ElementScan<'_>,
        visit: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss> {
        let Some(object) = self.get_object(key) else { return self.base.scan_elements(key, scan, visit) };
        if object.elements.len() < MIN_CHANGES_FOR_EMPTY_RANGE {
            return self.merge_elements(key, object, scan, visit);
        }
        let recorded_range = &object.empty_ranges[usize::from(scan.is_reverse)];
        let empty_range = recorded_range.take();
        let (start, end) = (empty_range.start.as_slice(), empty_range.end.as_slice());
        let remaining_scan = match scan.is_reverse {
            false if start <= scan.start && scan.start < end => ElementScan { start: end, ..scan },
            true if start < scan.end && scan.end <= end => ElementScan { end: start, ..scan },
            _ => scan,
        };
        let mut first_element = None;
        if remaining_scan.start < remaining_scan.end {
            self.merge_elements(key, object, remaining_scan, &mut |element, value| {
                first_element.get_or_insert(element);
                visit(element, value)
            })?;
        }
        recorded_range.replace(match first_element {
            Some(element) if scan.is_reverse => [element, &[0]].concat()..scan.end.to_vec(),
            Some(element) => scan.start.to_vec()..element.to_vec(),
            None => scan.start.to_vec()..scan.end.to_vec(),
        });
        Ok(())
    }

    fn count_elements(&self, key: Key<'_>, range: Range<&[u8]>) -> Option<u64> {
        self.get_object(key).is_none().then(|| self.base.count_elements(key, range))?
    }

    fn count_scanned_elements(&self, key: Key<'_>, scan: ElementScan<'_>) -> Result<u64, Miss> {
        match self.get_object(key) {
            Some(_) => scan.count_visits(self, key),
            None => self.base.count_scanned_elements(key, scan),
        }
    }

    fn get_deletion_version(&self, key: Key<'_>) -> Version {
        self.base.get_deletion_version(key)
    }

    fn get_remaining_work(&self) -> u64 {
        self.base.get_remaining_work()
    }

    fn get_cancellation(&self) -> Option<Arc<AtomicBool>> {
        self.base.get_cancellation()
    }

    fn get_memory_observer(&self) -> Option<MemoryObserver> {
        self.base.get_memory_observer()
    }

    fn reserve_write(&self, byte_count: usize) -> Result<(), Miss> {
        self.base.reserve_write(byte_count)
    }

    fn charge_work(&self, work_units: u64) -> Result<(), Miss> {
        self.base.charge_work(work_units)
    }
}

/// A partition without keys.
pub(crate) struct EmptyView;

impl View for EmptyView {
    fn get_header(&self, _: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        Ok(None)
    }

    fn get_element(&self, _: Key<'_>, _: &[u8]) -> Result<Option<&[u8]>, Miss> {
        Ok(None)
    }

    fn scan_elements<'a>(
        &'a self,
        _: Key<'_>,
        _: ElementScan<'_>,
        _: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss> {
        Ok(())
    }

    fn get_deletion_version(&self, _: Key<'_>) -> Version {
        Version::NONE
    }
}
