//! What the cache knows about one key: its committed state, and the writes that are pending on top of it.

use std::cell::Cell;

use rushkv_commands::{Change, Header, Miss};
use rushkv_types::Version;

use crate::chunk::{Chunk, Point};
use crate::elements::{Elements, KeyRange, ScanEnd};
use crate::garbage::Garbage;
use crate::overlay::{MAX_REUSED_BYTES, Overlay};
use crate::pin::Pin;

/// The number of overlays, and of payload buffers, that a [`Workspace`] keeps for later writes.
const MAX_SPARE_COUNT: usize = 512;
/// The allocator's rounding and metadata, per object.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

/// A header with a value of this size is encoded in its own allocation, without a copy in the [`Workspace`].
const MIN_UNBUFFERED_VALUE_BYTES: usize = 256 << 10;

/// A header without its value.
pub(crate) type HeaderFields = Header<'static>;

pub(crate) fn strip_value(header: Header<'_>) -> HeaderFields {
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
pub(crate) struct Object {
    /// The name, followed by the encoded header if it is present. A string is read from this one allocation.
    bytes: Box<[u8]>,
    name_length: u32,
    /// The unused bytes at the end of `bytes`. They spare most overwrites an allocation.
    spare_length: u8,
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
            spare_length: 0,
            header_state: if is_known { HeaderState::Absent } else { HeaderState::Unknown },
            is_known_empty: is_known,
            is_referenced: Cell::new(false),
            pin: Pin { version: absent_version.unwrap_or(Version::NONE), ticket: 0 },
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
        &self.bytes[..self.bytes.len() - usize::from(self.spare_length)]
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
                let header = Header::decode_from(&self.get_bytes()[self.name_length as usize..]);
                Ok(Some(header.expect("the object holds its own encoding")))
            }
        }
    }

    /// Returns the header after all pending writes.
    #[inline]
    pub fn get_pending_header(&self) -> Result<Option<Header<'_>>, Miss> {
        self.overlay.as_ref().and_then(|overlay| overlay.get_header()).map_or_else(|| self.get_header(), Ok)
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
        self.overlay
            .as_ref()
            .and_then(|overlay| overlay.get_element(key))
            .unwrap_or_else(|| self.get_element(key))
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
        visit: impl FnMut(&'a [u8], &'a [u8]) -> bool,
    ) -> ScanEnd {
        match &self.overlay {
            Some(overlay) => {
                overlay.scan_elements(range, |range, visit| self.scan_elements(range, visit), visit)
            }
            None => self.scan_elements(range, visit),
        }
    }

    /// Returns the overlay, after creating an empty one if there is none.
    #[inline]
    pub fn get_or_create_overlay(&mut self, workspace: &mut Workspace) -> &mut Overlay {
        self.overlay.get_or_insert_with(|| workspace.spare_overlays.pop().unwrap_or_default())
    }

    /// Applies a change of the write at `version` to the committed state, and removes it from the overlay.
    pub fn commit_change(&mut self, change: Change<'_>, version: Version, workspace: &mut Workspace) {
        if let Some(overlay) = self.overlay.take_if(|overlay| overlay.last_version == version) {
            workspace.recycle_overlay(overlay);
        }
        let chunk_entries = workspace.chunk_entries;
        match change {
            Change::PutHeader(header) => self.set_header(Some(header), workspace),
            Change::DeleteHeader => self.set_header(None, workspace),
            Change::PutElement { element, value } => {
                self.get_or_create_elements().set_value(element, Some(value), version, chunk_entries)
            }
            Change::DeleteElement { element } => {
                self.get_or_create_elements().set_value(element, None, version, chunk_entries)
            }
            Change::ClearElements { .. } => {
                self.discard_elements(workspace);
                self.is_known_empty = true;
            }
        }
        if let Some(overlay) = &mut self.overlay {
            overlay.remove_change(change, version);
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

    fn discard_elements(&mut self, workspace: &mut Workspace) {
        self.elements.take().into_iter().for_each(|elements| workspace.garbage.discard_elements(*elements));
    }

    fn set_header(&mut self, header: Option<Header<'_>>, workspace: &mut Workspace) {
        self.header_state = if header.is_some() { HeaderState::Present } else { HeaderState::Absent };
        if let Some(header) = header.filter(|header| header.value.len() >= MIN_UNBUFFERED_VALUE_BYTES) {
            // The old value is freed first.
            self.bytes = self.get_name().into();
            let mut bytes =
                Vec::with_capacity(self.bytes.len() + size_of::<Header<'_>>() + header.value.len());
            bytes.extend_from_slice(&self.bytes);
            header.encode_into(&mut bytes);
            return (self.bytes, self.spare_length) = (bytes.into(), 0);
        }
        let encoded = &mut workspace.header_buffer;
        encoded.clear();
        header.inspect(|header| header.encode_into(encoded));
        let (name, old_header) = self.bytes.split_at_mut(self.name_length as usize);
        let spare_length =
            old_header.len().checked_sub(encoded.len()).filter(|&spare| spare <= encoded.len());
        if let Some(spare_length) = spare_length.and_then(|spare| u8::try_from(spare).ok()) {
            old_header[..encoded.len()].copy_from_slice(encoded);
            self.spare_length = spare_length;
        } else {
            (self.bytes, self.spare_length) = ([&*name, encoded].concat().into(), 0);
        }
    }
}

/// What changes to objects need besides the objects.
#[derive(Default)]
pub(crate) struct Workspace {
    /// See [`crate::StoreSettings::chunk_entries`].
    pub chunk_entries: usize,
    pub garbage: Garbage,
    pub header_buffer: Vec<u8>,
    /// The allocations of committed writes. The most recent ones are still in the processor's cache, unlike the
    /// blocks that the allocator would return.
    #[expect(clippy::vec_box, reason = "the boxes are the allocations that are reused")]
    spare_overlays: Vec<Box<Overlay>>,
    spare_payloads: Vec<Vec<u8>>,
}

impl Workspace {
    pub fn new(chunk_entries: usize) -> Self {
        Self { chunk_entries, ..Self::default() }
    }

    /// Returns an empty buffer for a payload.
    #[inline]
    pub fn take_payload_buffer(&mut self) -> Vec<u8> {
        self.spare_payloads.pop().unwrap_or_default()
    }

    #[inline]
    pub fn recycle_payload(&mut self, mut payload: Vec<u8>) {
        if self.spare_payloads.len() < MAX_SPARE_COUNT && payload.capacity() <= MAX_REUSED_BYTES {
            payload.clear();
            self.spare_payloads.push(payload);
        }
    }

    #[inline]
    fn recycle_overlay(&mut self, mut overlay: Box<Overlay>) {
        if self.spare_overlays.len() < MAX_SPARE_COUNT {
            overlay.clear_writes();
            self.spare_overlays.push(overlay);
        }
    }
}
