//! What the cache knows about one key: its committed state, and the writes that are pending on top of it.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use rushkv_commands::{Change, Header, Miss, decode_mutations};
use rushkv_types::Version;

use crate::chunk::{Chunk, Point};
use crate::elements::{Elements, KeyRange, ScanEnd};
use crate::pin::Pin;

/// The allocator's rounding and metadata, per object.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

/// A header without its value.
type HeaderFields = Header<'static>;

fn strip_value(header: Header<'_>) -> HeaderFields {
    let Header { object_type, expires_at, version, member_count, value: _ } = header;
    Header { object_type, expires_at, version, member_count, value: &[] }
}

/// A header that owns its value.
#[derive(Debug)]
pub(crate) struct OwnedHeader {
    fields: HeaderFields,
    value: Box<[u8]>,
}

impl OwnedHeader {
    pub fn new(header: Header<'_>) -> Self {
        Self { fields: strip_value(header), value: header.value.into() }
    }

    pub fn as_header(&self) -> Header<'_> {
        Header { value: &self.value, ..self.fields }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HeaderState {
    Unknown,
    Absent,
    Present,
}

/// See the module documentation.
#[derive(Debug)]
pub(crate) struct Object {
    /// The name, followed by the encoded header if it is present. A string is read from this one allocation.
    bytes: Box<[u8]>,
    name_length: u32,
    header_state: HeaderState,
    /// While `elements` is `None`: whether the key is known to have no elements, or nothing is known.
    is_known_empty: bool,
    pub is_referenced: Cell<bool>,
    /// Covers every segment of `elements`.
    pub pin: Pin,
    pub elements: Option<Box<Elements>>,
    pub overlay: Option<Box<Overlay>>,
}

impl Object {
    /// Returns an object that is known to have been absent since `absent_version`, or else unknown.
    pub fn new(name: &[u8], absent_version: Option<Version>) -> Self {
        let is_known = absent_version.is_some();
        Self {
            bytes: name.into(),
            name_length: name.len() as u32,
            header_state: if is_known { HeaderState::Absent } else { HeaderState::Unknown },
            is_known_empty: is_known,
            is_referenced: Cell::new(false),
            pin: Pin { version: absent_version.unwrap_or(0), ticket: 0 },
            elements: None,
            overlay: None,
        }
    }

    #[inline]
    pub fn get_name(&self) -> &[u8] {
        &self.bytes[..self.name_length as usize]
    }

    /// Returns the name and the encoded header.
    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the heap size of the committed state. The queue of pending payloads accounts for the overlay.
    pub fn get_byte_count(&self) -> usize {
        let element_bytes = self.elements.as_ref().map_or(0, |elements| elements.get_byte_count());
        ALLOCATION_OVERHEAD_BYTES + self.bytes.len() + self.bytes.len() / 16 + element_bytes
    }

    pub fn is_absent(&self) -> bool {
        self.header_state == HeaderState::Absent
    }

    /// Returns the committed header.
    #[inline]
    pub fn get_header(&self) -> Result<Option<Header<'_>>, Miss> {
        match self.header_state {
            HeaderState::Unknown => Err(Miss),
            HeaderState::Absent => Ok(None),
            HeaderState::Present => {
                let header = Header::decode_from(&self.bytes[self.name_length as usize..]);
                Ok(Some(header.expect("the object holds its own encoding")))
            }
        }
    }

    /// Returns the header after all pending writes.
    #[inline]
    pub fn get_pending_header(&self) -> Result<Option<Header<'_>>, Miss> {
        match self.overlay.as_ref().and_then(|overlay| overlay.header.as_ref()) {
            Some(header) => Ok(header.as_ref().map(OwnedHeader::as_header)),
            None => self.get_header(),
        }
    }

    /// Returns a committed element.
    #[inline]
    pub fn get_element(&self, key: &[u8]) -> Point<'_> {
        self.elements
            .as_ref()
            .map_or(Point::from_gap(self.is_known_empty), |elements| elements.get_point(key))
    }

    /// Returns an element after all pending writes.
    #[inline]
    pub fn get_pending_element(&self, key: &[u8]) -> Point<'_> {
        match self.overlay.as_deref().map(|overlay| (overlay.get_elements().get(key), overlay.clear_version))
        {
            Some((Some(element), _)) => Point::from_value(element.value.as_deref()),
            Some((None, Some(_))) => Point::Absent,
            _ => self.get_element(key),
        }
    }

    /// Scans the committed elements. See [`Elements::scan_range`].
    #[inline]
    pub fn scan_elements<'a>(
        &'a self,
        range: KeyRange<'_>,
        visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        match &self.elements {
            Some(elements) => elements.scan_range(range, visit),
            None => range.scan_uniformly(self.is_known_empty),
        }
    }

    /// Scans the elements after all pending writes.
    pub fn scan_pending_elements<'a>(
        &'a self,
        range: KeyRange<'_>,
        mut visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        let Some(overlay) = self.overlay.as_deref().filter(|_| !range.is_empty()) else {
            return self.scan_elements(range, visit);
        };
        let mut changes = overlay
            .get_elements()
            .range::<[u8], _>((Included(range.start), range.end.map_or(Unbounded, Excluded)));
        let next_change = || if range.is_reverse { changes.next_back() } else { changes.next() };
        let mut changes = std::iter::from_fn(next_change)
            .map(|(key, element)| (&**key, element.value.as_deref()))
            .peekable();
        if overlay.clear_version.is_none() {
            let end = self.scan_elements(range, |key, value| {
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

    /// Adds a change of the pending write at `version` to the overlay. `mutations` may be the encoding of that
    /// write if the overlay was created for the changes that it starts with, and `change` is one of those.
    #[inline]
    pub fn stage_change(&mut self, change: Change<'_>, version: Version, mutations: Option<&[u8]>) {
        let overlay = self.overlay.get_or_insert_default();
        overlay.last_version = version;
        match change {
            Change::PutHeader(header) => return overlay.header = Some(Some(OwnedHeader::new(header))),
            Change::DeleteHeader => return overlay.header = Some(None),
            Change::ClearElements { .. } => overlay.clear_version = Some(version),
            Change::PutElement { .. } | Change::DeleteElement { .. } => {}
        }
        match mutations {
            Some(bytes) => _ = overlay.unindexed_write.get_or_insert_with(|| (version, bytes.into())),
            None => index_change(overlay.get_elements_mut(), change, version),
        }
    }

    /// Applies a change of the write at `version` to the committed state, and removes it from the overlay, which
    /// therefore stays small on a key that always has pending writes.
    pub fn commit_change(&mut self, change: Change<'_>, version: Version, workspace: &mut Workspace) {
        self.overlay.take_if(|overlay| overlay.last_version == version);
        match change {
            Change::PutHeader(header) => self.set_header(Some(header), workspace),
            Change::DeleteHeader => self.set_header(None, workspace),
            Change::PutElement { element, value } => {
                self.commit_element(element, Some(value), version, workspace)
            }
            Change::DeleteElement { element } => self.commit_element(element, None, version, workspace),
            Change::ClearElements { .. } => {
                self.discard_elements(workspace);
                self.is_known_empty = true;
                if let Some(overlay) = &mut self.overlay {
                    overlay.clear_version.take_if(|clear_version| *clear_version == version);
                }
            }
        }
        self.pin.version = version;
    }

    /// Records a header from the engine, unless the cache knows the header.
    pub fn merge_header(&mut self, header: Option<Header<'_>>, workspace: &mut Workspace) {
        if self.header_state == HeaderState::Unknown {
            self.set_header(header, workspace);
        }
    }

    /// Records that the engine has no elements of this key. Knowledge that writes created is left alone.
    pub fn merge_empty_elements(&mut self) {
        self.is_known_empty |= self.elements.is_none();
    }

    /// Takes `chunk` as all elements if nothing is known about them and it is small. Returns whether it did.
    pub fn adopt_elements(&mut self, chunk: &Chunk, chunk_entries: usize) -> bool {
        if self.elements.is_some() || self.is_known_empty {
            return false;
        }
        self.elements = Elements::from_chunk(chunk, self.pin.ticket, chunk_entries).map(Box::new);
        self.elements.is_some()
    }

    pub fn get_or_create_elements(&mut self) -> &mut Elements {
        self.elements.get_or_insert_with(|| Box::new(Elements::new(self.is_known_empty, self.pin)))
    }

    /// Frees the elements, outside the event loop if there are many.
    fn discard_elements(&mut self, workspace: &mut Workspace) {
        if let Some(elements) = self.elements.take().filter(|elements| elements.get_segment_count() > 16) {
            workspace.garbage.push(elements);
        }
    }

    fn commit_element(
        &mut self,
        element: &[u8],
        value: Option<&[u8]>,
        version: Version,
        workspace: &Workspace,
    ) {
        self.get_or_create_elements().set_value(element, value, version, workspace.chunk_entries);
        if let Some(overlay) = &mut self.overlay
            && overlay.get_elements().get(element).is_some_and(|pending| pending.version == version)
        {
            overlay.get_elements_mut().remove(element);
        }
    }

    fn set_header(&mut self, header: Option<Header<'_>>, workspace: &mut Workspace) {
        self.header_state = if header.is_some() { HeaderState::Present } else { HeaderState::Absent };
        let encoded = &mut workspace.header_buffer;
        encoded.clear();
        header.inspect(|header| header.encode_into(encoded));
        let (name, old_header) = self.bytes.split_at_mut(self.name_length as usize);
        if old_header.len() == encoded.len() {
            old_header.copy_from_slice(encoded);
        } else {
            self.bytes = [&*name, encoded].concat().into();
        }
    }
}

/// What changes to objects need besides the objects.
#[derive(Default)]
pub(crate) struct Workspace {
    /// See [`crate::StoreSettings::chunk_entries`].
    pub chunk_entries: usize,
    /// Large structures that a job will free.
    pub garbage: Vec<Box<dyn Send>>,
    pub header_buffer: Vec<u8>,
}

/// The combined effect of the pending writes of one key.
#[derive(Debug, Default)]
pub(crate) struct Overlay {
    /// The newest pending write.
    pub last_version: Version,
    header: Option<Option<OwnedHeader>>,
    /// The newest pending write that clears the elements. It hides the committed elements.
    clear_version: Option<Version>,
    /// The version and the encoded mutations of a write whose changes to its first key belong in `elements`.
    /// Most writes commit before another request reads their elements, and are then never indexed.
    unindexed_write: Option<(Version, Box<[u8]>)>,
    elements: OnceCell<PendingElements>,
}

type PendingElements = BTreeMap<Box<[u8]>, PendingElement>;

impl Overlay {
    fn get_elements(&self) -> &PendingElements {
        self.elements.get_or_init(|| {
            let mut elements = PendingElements::new();
            if let Some((version, bytes)) = &self.unindexed_write {
                let mut first_key = None;
                decode_mutations(bytes)
                    .map(|mutation| mutation.expect("the store encoded the mutations"))
                    .take_while(|mutation| *first_key.get_or_insert(mutation.key) == mutation.key)
                    .for_each(|mutation| index_change(&mut elements, mutation.change, *version));
            }
            elements
        })
    }

    fn get_elements_mut(&mut self) -> &mut PendingElements {
        self.get_elements();
        self.unindexed_write = None;
        self.elements.get_mut().expect("the elements were just indexed")
    }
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

#[derive(Debug)]
struct PendingElement {
    version: Version,
    value: Option<Box<[u8]>>,
}
