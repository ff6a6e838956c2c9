//! Reads of missing data from the engine, and their merge beneath what the cache already knows.
//!
//! A load needs no snapshot. A checkpoint may change the engine while it runs, but only where the cache holds
//! newer knowledge, and the merge ignores those parts. See [`crate::pin`].

use rushkv_commands::{Header, Key, Keyspace, ObjectType};
use rushkv_types::driver::{AttemptScan, ScanOutcome};
use rushkv_types::storage::{Engine, Scan, StorageResult, Visit};
use rushkv_types::{ReplicaId, Version};

use crate::Ticket;
use crate::cache::Cache;
use crate::chunk::{Chunk, Entry, Point};
use crate::elements::build_successor;
use crate::layout;
use crate::object::{OwnedHeader, Workspace};

/// A page ends early once it has this many bytes per requested element, or [`MAX_PAGE_BYTES`].
const PAGE_BYTES_PER_ELEMENT: usize = 2048;
const MAX_PAGE_BYTES: usize = 2 << 20;
/// Read-ahead ends before a larger element.
const MAX_READ_AHEAD_ELEMENT_BYTES: usize = if cfg!(test) { 4 << 10 } else { 128 << 10 };
/// An estimate of the memory of a chunk's entry, without its key and value.
const ENTRY_OVERHEAD_BYTES: usize = 24;
/// A larger object is left to a blocking read, and so never occupies the event loop.
const MAX_INLINE_BYTES: usize = 128 << 10;

/// Up to `limit` elements from one end of `start..end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageRequest {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
    pub is_reverse: bool,
    pub limit: usize,
    /// The number of elements that the request reads, or 0 if it reads only `start`. The others are read-ahead.
    pub required_count: usize,
}

impl PageRequest {
    /// Returns the request for all elements of a collection that has at most `element_limit`.
    pub fn for_whole_collection(element_limit: usize) -> Self {
        Self { start: Vec::new(), end: None, is_reverse: false, limit: element_limit + 1, required_count: 0 }
    }

    /// Returns the request for `element`, which reads ahead to up to `limit` elements.
    pub fn for_element(element: &[u8], limit: usize) -> Self {
        let end = (limit == 1).then(|| build_successor(element));
        Self { start: element.to_vec(), end, is_reverse: false, limit, required_count: 0 }
    }
}

/// What a request lacks: a page of elements, or else the header.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Load {
    pub keyspace: Keyspace,
    pub name: Vec<u8>,
    pub page: Option<PageRequest>,
}

/// All elements of `start..end`. The chunk starts at the empty key, and is unknown outside that range.
pub(crate) struct Page {
    pub chunk: Chunk,
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
    element_count: usize,
    /// The size of the elements beyond [`PageRequest::required_count`].
    pub read_ahead_bytes: usize,
}

impl Page {
    pub fn is_whole(&self) -> bool {
        self.start.is_empty() && self.end.is_none()
    }
}

/// The result of a [`Load`].
pub(crate) enum Loaded {
    /// A header, and the elements of a small collection.
    Header(Option<OwnedHeader>, Option<Page>),
    Page(Page),
}

impl Load {
    pub fn new(key: Key<'_>, page: Option<PageRequest>) -> Self {
        Self { keyspace: key.keyspace, name: key.name.to_vec(), page }
    }

    pub fn get_byte_count(&self) -> usize {
        let bounds = self.page.iter().flat_map(|page| page.end.iter().chain([&page.start]));
        size_of::<Self>() + self.name.len() + bounds.map(Vec::len).sum::<usize>()
    }

    /// Restricts a page to the elements that the request reads.
    pub fn remove_read_ahead(&mut self) {
        match &mut self.page {
            Some(page) if page.required_count == 0 => *page = PageRequest::for_element(&page.start, 1),
            Some(page) => page.limit = page.required_count,
            None => {}
        }
    }

    pub fn get_key(&self) -> Key<'_> {
        Key { keyspace: self.keyspace, name: &self.name }
    }

    /// Returns whether `cache` knows the header, or the first element of a forward page.
    pub fn is_cached(&self, cache: &Cache) -> bool {
        cache.find_object(self.get_key()).is_some_and(|object| match &self.page {
            None => object.get_header().is_ok(),
            Some(page) => !page.is_reverse && object.get_element(&page.start) != Point::Unknown,
        })
    }

    /// Returns the load of the required elements that `loaded` lacks because it reached [`MAX_PAGE_BYTES`].
    pub fn continue_after(mut self, loaded: Loaded) -> Option<Self> {
        let (Some(request), Loaded::Page(page)) = (&mut self.page, loaded) else { return None };
        request.required_count =
            request.required_count.checked_sub(page.element_count).filter(|&count| count > 0)?;
        request.limit -= page.element_count;
        if request.is_reverse {
            request.end = Some(page.start);
        } else {
            request.start = page.end?;
        }
        request.end.as_ref().is_none_or(|end| request.start < *end).then_some(self)
    }

    pub fn read_engine(
        &self,
        engine: &dyn Engine,
        replica: ReplicaId,
        whole_load_elements: usize,
    ) -> StorageResult<Loaded> {
        self.read_scan(|scan, visit| engine.scan_range(scan, visit), replica, whole_load_elements)
    }

    /// Like [`Self::read_engine`], but never blocks. It declines in order to report an error.
    pub fn attempt_read(
        &self,
        attempt: AttemptScan<'_>,
        replica: ReplicaId,
        whole_load_elements: usize,
    ) -> Result<Loaded, ScanOutcome> {
        if self.page.as_ref().is_some_and(|page| page.is_reverse) {
            return Err(ScanOutcome::Declined);
        }
        let (mut outcome, mut byte_count) = (ScanOutcome::Declined, 0);
        let run_scan = |scan: Scan<'_>, visit: Visit<'_>| {
            outcome = attempt(scan, &mut |key, value| {
                byte_count += key.len() + value.len();
                byte_count <= MAX_INLINE_BYTES && visit(key, value)
            });
            Ok(())
        };
        let loaded = self.read_scan(run_scan, replica, whole_load_elements);
        match outcome {
            ScanOutcome::Complete => {
                loaded.ok().filter(|_| byte_count <= MAX_INLINE_BYTES).ok_or(ScanOutcome::Declined)
            }
            _ => Err(outcome),
        }
    }

    fn read_scan(
        &self,
        run_scan: impl FnOnce(Scan<'_>, Visit<'_>) -> StorageResult<()>,
        replica: ReplicaId,
        whole_load_elements: usize,
    ) -> StorageResult<Loaded> {
        let mut header_key = Vec::with_capacity(layout::NAME_OFFSET + self.name.len());
        layout::write_header_key(
            &mut header_key,
            replica,
            self.get_key(),
            layout::compute_position(&self.name),
        );
        match &self.page {
            Some(request) => read_page(run_scan, &header_key, request).map(Loaded::Page),
            None => read_object(run_scan, &header_key, whole_load_elements),
        }
    }
}

impl Loaded {
    pub fn get_page(&self) -> Option<&Page> {
        match self {
            Self::Header(_, page) => page.as_ref(),
            Self::Page(page) => Some(page),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        let value_bytes =
            if let Self::Header(Some(header), _) = self { header.as_header().value.len() } else { 0 };
        size_of::<Self>() + value_bytes + self.get_page().map_or(0, |page| page.chunk.get_allocated_bytes())
    }

    /// Adds the data to `cache`, pinned for the requests up to `ticket`.
    pub fn merge_into(&self, cache: &mut Cache, key: Key<'_>, ticket: Ticket, workspace: &mut Workspace) {
        if cache.is_complete(key.keyspace) && cache.find_object(key).is_none() {
            // The partition was cleared during the load.
            return;
        }
        cache.update_object(key, |object| {
            object.pin.ticket = object.pin.ticket.max(ticket);
            if let Self::Header(header, _) = self {
                let header = header.as_ref().map(OwnedHeader::as_header);
                object.merge_header(header, workspace);
                if header.is_none_or(|header| header.object_type == ObjectType::String) {
                    object.merge_empty_elements();
                }
            }
            let Some(page @ Page { chunk, start, end, .. }) = self.get_page() else { return };
            if !(page.is_whole() && object.adopt_elements(chunk, workspace.chunk_entries)) {
                object.get_or_create_elements().merge_page(
                    chunk,
                    start,
                    end.as_deref(),
                    ticket,
                    workspace.chunk_entries,
                );
            }
        });
    }
}

pub(crate) fn is_loaded_whole(header: Header<'_>, whole_load_elements: usize) -> bool {
    (1..=whole_load_elements as u64).contains(&header.get_element_count())
}

/// Reads the header at `header_key`, and the elements of a small collection, with one scan.
fn read_object(
    run_scan: impl FnOnce(Scan<'_>, Visit<'_>) -> StorageResult<()>,
    header_key: &[u8],
    whole_load_elements: usize,
) -> StorageResult<Loaded> {
    let request = PageRequest::for_whole_collection(whole_load_elements);
    let scan = Scan {
        start: header_key,
        end: &layout::build_prefix_end(header_key),
        is_reverse: false,
        snapshot: None,
    };
    let (mut header, mut builder) = (Ok(None), None);
    run_scan(scan, &mut |key, value| {
        if let Some(element) = key.get(header_key.len() + 1..) {
            return builder
                .as_mut()
                .is_some_and(|builder: &mut PageBuilder<'_>| builder.push_element(element, value));
        }
        header = layout::decode_header(value).map(|header| {
            builder = is_loaded_whole(header, whole_load_elements).then(|| PageBuilder::new(&request));
            Some(OwnedHeader::new(header))
        });
        builder.is_some()
    })?;
    Ok(Loaded::Header(header?, builder.map(PageBuilder::finish_page)))
}

/// Reads a page of the elements that follow `header_key`.
fn read_page(
    run_scan: impl FnOnce(Scan<'_>, Visit<'_>) -> StorageResult<()>,
    header_key: &[u8],
    request: &PageRequest,
) -> StorageResult<Page> {
    let build_key = |element: &[u8]| layout::build_element_key(header_key, element);
    let end = request.end.as_deref().map_or_else(|| layout::build_prefix_end(header_key), build_key);
    let scan =
        Scan { start: &build_key(&request.start), end: &end, is_reverse: request.is_reverse, snapshot: None };
    let mut builder = PageBuilder::new(request);
    run_scan(scan, &mut |key, value| builder.push_element(&key[header_key.len() + 1..], value))?;
    Ok(builder.finish_page())
}

/// Collects the elements of a [`PageRequest`].
struct PageBuilder<'a> {
    request: &'a PageRequest,
    /// The entries are in scan order. After a marker, those of a whole collection already form its chunk.
    found: Chunk,
    element_count: usize,
    read_ahead_bytes: usize,
    is_truncated: bool,
    /// The first element of the range, if it was too large for read-ahead.
    skipped_key: Option<Vec<u8>>,
}

impl<'a> PageBuilder<'a> {
    fn new(request: &'a PageRequest) -> Self {
        Self {
            request,
            found: Chunk::with_capacity(request.limit.min(64)),
            element_count: 0,
            read_ahead_bytes: 0,
            is_truncated: false,
            skipped_key: None,
        }
    }

    fn has_marker(&self) -> bool {
        self.request.start.is_empty() && !self.request.is_reverse
    }

    /// Adds the next element in scan order, and returns whether the page has room for another.
    fn push_element(&mut self, key: &[u8], value: &[u8]) -> bool {
        if self.element_count >= self.request.required_count && key != self.request.start {
            if key.len() + value.len() > MAX_READ_AHEAD_ELEMENT_BYTES {
                match self.element_count {
                    0 => self.skipped_key = Some(key.to_vec()),
                    _ => self.is_truncated = true,
                }
                return false;
            }
            self.read_ahead_bytes += ENTRY_OVERHEAD_BYTES + key.len() + value.len();
        }
        if self.has_marker() && self.element_count == 0 && !key.is_empty() {
            self.found.push_entry(Entry::new_marker(&[], true));
        }
        self.found.push_entry(Entry {
            key,
            point: Point::Present(value),
            is_gap_known: true,
            version: Version::NONE,
        });
        self.element_count += 1;
        let max_bytes = self.request.limit.saturating_mul(PAGE_BYTES_PER_ELEMENT).min(MAX_PAGE_BYTES);
        self.is_truncated =
            self.element_count >= self.request.limit || self.found.get_live_bytes() >= max_bytes;
        !self.is_truncated
    }

    fn finish_page(self) -> Page {
        let Self { element_count, read_ahead_bytes, .. } = self;
        if self.has_marker() && self.element_count > 0 && !self.is_truncated && self.request.end.is_none() {
            return Page { chunk: self.found, start: Vec::new(), end: None, element_count, read_ahead_bytes };
        }
        let Self { request, found, is_truncated, skipped_key, .. } = self;
        let entry_count = found.get_entry_count();
        let (mut start, mut end) = (request.start.clone(), skipped_key.or_else(|| request.end.clone()));
        if is_truncated {
            let last_key = found.get_entry(entry_count - 1).key;
            if request.is_reverse { start = last_key.to_vec() } else { end = Some(build_successor(last_key)) }
        }
        let get_entry =
            |index| found.get_entry(if request.is_reverse { entry_count - 1 - index } else { index });
        let mut chunk =
            if start.is_empty() { Chunk::default() } else { Chunk::new(&[], false, Version::NONE) };
        if entry_count == 0 || get_entry(0).key != start {
            chunk.push_entry(Entry::new_marker(&start, true));
        }
        (0..entry_count).for_each(|index| chunk.push_entry(get_entry(index)));
        end.iter().for_each(|end| chunk.push_entry(Entry::new_marker(end, false)));
        Page { chunk, start, end, element_count, read_ahead_bytes }
    }
}
