//! A view that shows the mutations of a request on top of the partition.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rushkv_types::Version;

use crate::mutation::{Change, MutationBuffer};
use crate::view::{ElementScan, ElementVisitor, Header, Key, Miss, View};

/// The changes to one key.
#[derive(Default)]
struct ChangedObject {
    /// The encoded header, or nothing if the key is deleted. Every command that changes a key sets it.
    header: Vec<u8>,
    /// Whether the elements of the base view must be ignored.
    hides_base: bool,
    /// `None` marks a deleted element.
    elements: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

pub(crate) struct Overlay<'a> {
    base: &'a dyn View,
    /// The changed objects of each keyspace, by name.
    objects: [BTreeMap<Vec<u8>, ChangedObject>; 2],
    /// The offset in the mutation buffer up to which `objects` reflects it.
    absorbed_offset: usize,
}

impl<'a> Overlay<'a> {
    #[inline]
    pub(crate) fn new(base: &'a dyn View) -> Self {
        Self { base, objects: Default::default(), absorbed_offset: 0 }
    }

    pub(crate) fn get_base(&self) -> &'a dyn View {
        self.base
    }

    /// Returns the overlay, or the faster base view while the two are equal.
    #[inline]
    pub(crate) fn get_view(&self) -> &dyn View {
        if self.absorbed_offset == 0 { self.base } else { self }
    }

    /// Makes the mutations that were added since the last call visible.
    pub(crate) fn absorb_mutations(&mut self, mutations: &mut MutationBuffer) -> Result<(), Miss> {
        for mutation in mutations.iter_from(self.absorbed_offset) {
            let key = mutation.key;
            let object = match self.objects[key.keyspace as usize].entry(key.name.to_vec()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    // The command has read this header, so it misses only if the view limits the work.
                    let is_collection =
                        matches!(self.base.get_header(key)?, Some(Header { member_count: 1.., .. }));
                    entry.insert(ChangedObject { hides_base: !is_collection, ..ChangedObject::default() })
                }
            };
            match mutation.change {
                Change::PutHeader(header) => {
                    object.header.clear();
                    header.encode_into(&mut object.header);
                }
                Change::DeleteHeader | Change::ClearElements { .. } => {
                    *object = ChangedObject { hides_base: true, ..ChangedObject::default() };
                }
                Change::PutElement { element, value } => {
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

    fn get_object(&self, key: Key<'_>) -> Option<&ChangedObject> {
        self.objects[key.keyspace as usize].get(key.name)
    }
}

impl View for Overlay<'_> {
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        match self.get_object(key) {
            Some(object) => Ok(Header::decode_from(&object.header).ok()),
            None => self.base.get_header(key),
        }
    }

    fn get_element(&self, key: Key<'_>, element: &[u8]) -> Result<Option<&[u8]>, Miss> {
        match self.get_object(key).map(|object| (object.elements.get(element), object.hides_base)) {
            Some((Some(value), _)) => Ok(value.as_deref()),
            Some((None, true)) => Ok(None),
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
        let mut range =
            object.elements.range::<[u8], _>((Bound::Included(scan.start), Bound::Excluded(scan.end)));
        let mut changes =
            std::iter::from_fn(|| if scan.is_reverse { range.next_back() } else { range.next() }).peekable();
        let mut remaining_count = scan.limit;
        let mut visit_if_present = |element: &'a [u8], value: Option<&'a [u8]>| {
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
        Ok(())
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
