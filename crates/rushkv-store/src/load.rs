//! Reads of missing data from the engine, and their merge beneath what the cache already knows.
//!
//! A load needs no snapshot. A checkpoint may change the engine while it runs, but only where the cache holds
//! newer knowledge, and the merge ignores those parts. See [`crate::pin`].

use rushkv_commands::{Key, Keyspace};
use rushkv_types::ReplicaId;
use rushkv_types::storage::{Engine, Scan, StorageResult};

use crate::Ticket;
use crate::cache::Cache;
use crate::chunk::{Chunk, Entry, Point};
use crate::elements::build_successor;
use crate::layout::{self, Area};
use crate::object::{OwnedHeader, Workspace};

/// A page ends early once it has this many bytes per requested element, or [`MAX_PAGE_BYTES`].
const PAGE_BYTES_PER_ELEMENT: usize = 2048;
const MAX_PAGE_BYTES: usize = 2 << 20;

/// Up to `limit` elements from one end of `start..end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageRequest {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
    pub is_reverse: bool,
    pub limit: usize,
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
    chunk: Chunk,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

/// The result of a [`Load`].
pub(crate) enum Loaded {
    /// A header, and the elements of a small collection.
    Header(Option<OwnedHeader>, Option<Page>),
    Page(Page),
}

impl Load {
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

    /// Returns the load of the elements that `loaded` lacks because it reached [`MAX_PAGE_BYTES`].
    pub fn continue_after(mut self, loaded: Loaded) -> Option<Self> {
        let (Some(request), Loaded::Page(page)) = (&mut self.page, loaded) else { return None };
        request.limit = request.limit.checked_sub(page.chunk.get_entry_count()).filter(|&limit| limit > 0)?;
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
        let build_key = |area| {
            let mut engine_key = Vec::new();
            layout::write_object_key(
                &mut engine_key,
                replica,
                area,
                self.get_key(),
                layout::compute_position(&self.name),
            );
            engine_key
        };
        if let Some(request) = &self.page {
            return read_page(engine, &build_key(Area::Elements), request).map(Loaded::Page);
        }
        let value = engine.get_value(&build_key(Area::Headers))?;
        let header = value.as_deref().map(layout::decode_header).transpose()?;
        let element_count = header.map_or(0, |header| header.get_element_count());
        let mut page = None;
        if (1..=whole_load_elements as u64).contains(&element_count) {
            let request = PageRequest {
                start: Vec::new(),
                end: None,
                is_reverse: false,
                limit: whole_load_elements + 1,
            };
            page = Some(read_page(engine, &build_key(Area::Elements), &request)?);
        }
        Ok(Loaded::Header(header.map(OwnedHeader::new), page))
    }
}

impl Loaded {
    /// Adds the data to `cache`, pinned for the requests up to `ticket`.
    pub fn merge_into(&self, cache: &mut Cache, key: Key<'_>, ticket: Ticket, workspace: &mut Workspace) {
        if cache.is_complete(key.keyspace) && cache.find_object(key).is_none() {
            // The partition was cleared during the load.
            return;
        }
        cache.update_object(key, |object| {
            object.pin.ticket = object.pin.ticket.max(ticket);
            let page = match self {
                Self::Page(page) => Some(page),
                Self::Header(header, page) => {
                    let header = header.as_ref().map(OwnedHeader::as_header);
                    object.merge_header(header, workspace);
                    if header.is_none_or(|header| header.member_count == 0) {
                        object.merge_empty_elements();
                    }
                    page.as_ref()
                }
            };
            let Some(Page { chunk, start, end }) = page else { return };
            let is_whole = start.is_empty() && end.is_none();
            if !(is_whole && object.adopt_elements(chunk, workspace.chunk_entries)) {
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

/// Reads a page of the elements whose engine keys start with `prefix`.
fn read_page(engine: &dyn Engine, prefix: &[u8], request: &PageRequest) -> StorageResult<Page> {
    let scan = Scan {
        start: &[prefix, &request.start].concat(),
        end: &request
            .end
            .as_ref()
            .map_or_else(|| layout::build_prefix_end(prefix), |end| [prefix, end].concat()),
        is_reverse: request.is_reverse,
        snapshot: None,
    };
    let max_bytes = request.limit.saturating_mul(PAGE_BYTES_PER_ELEMENT).min(MAX_PAGE_BYTES);
    let (mut found, mut element_count, mut is_truncated) =
        (Chunk::with_capacity(request.limit.min(64)), 0, false);
    // The entries are in scan order. With this marker, those of a whole collection already form its chunk.
    let has_marker = request.start.is_empty() && !request.is_reverse;
    engine.scan_range(scan, &mut |key, value| {
        let key = &key[prefix.len()..];
        if has_marker && element_count == 0 && !key.is_empty() {
            found.push_entry(Entry::new_marker(&[], true));
        }
        found.push_entry(Entry { key, point: Point::Present(value), is_gap_known: true, version: 0 });
        element_count += 1;
        is_truncated = element_count >= request.limit || found.get_live_bytes() >= max_bytes;
        !is_truncated
    })?;
    if has_marker && element_count > 0 && !is_truncated && request.end.is_none() {
        return Ok(Page { chunk: found, start: Vec::new(), end: None });
    }
    let entry_count = found.get_entry_count();
    let (mut start, mut end) = (request.start.clone(), request.end.clone());
    if is_truncated {
        let last_key = found.get_entry(entry_count - 1).key;
        if request.is_reverse { start = last_key.to_vec() } else { end = Some(build_successor(last_key)) }
    }
    let get_entry = |index| found.get_entry(if request.is_reverse { entry_count - 1 - index } else { index });
    let mut chunk = if start.is_empty() { Chunk::default() } else { Chunk::new(&[], false, 0) };
    if entry_count == 0 || get_entry(0).key != start {
        chunk.push_entry(Entry::new_marker(&start, true));
    }
    (0..entry_count).for_each(|index| chunk.push_entry(get_entry(index)));
    end.iter().for_each(|end| chunk.push_entry(Entry::new_marker(end, false)));
    Ok(Page { chunk, start, end })
}
