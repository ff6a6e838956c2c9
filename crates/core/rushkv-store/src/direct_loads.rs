//! Loads that a job performs at the miss, so that its request continues instead of starting again.
//!
//! A script whose next key depends on its last reply reveals one miss per run, and would otherwise take quadratic time.
//! The running request borrows from the cache, so the results are kept beside it until the run ends. As in a merge, they
//! count only where the cache knows nothing.

use std::cell::Cell;

use elsa::FrozenBTreeMap;
use rushkv_commands::{ElementVisitor, Header, Key, Miss};

use crate::chunk::Point;
use crate::elements::{KeyRange, ScanEnd};
use crate::load::{Load, Loaded, Page, PageRequest};
use crate::object::{Object, OwnedHeader};

/// Beyond this size of the results, a read misses. The job then merges them, and checks its memory limits.
const MAX_RESULT_BYTES: usize = 4 << 20;
/// The number of elements in the first page of a scan. Each further page is twice as long.
const FIRST_PAGE_ELEMENTS: usize = if cfg!(test) { 1 } else { 16 };
/// A scan misses if the range of one page has more cached elements than this, because each scan would sort them.
const MAX_INTERLEAVED_ELEMENTS: usize = 1024;

/// Performs a load. `None` turns it into a miss.
pub(crate) type LoadReader<'a> = &'a dyn Fn(&Load) -> Option<Loaded>;

/// See the module documentation.
pub(crate) struct DirectLoads<'a> {
    read_load: LoadReader<'a>,
    results: FrozenBTreeMap<Load, Box<Loaded>>,
    result_bytes: Cell<usize>,
}

impl<'a> DirectLoads<'a> {
    pub fn new(read_load: LoadReader<'a>) -> Self {
        Self { read_load, results: FrozenBTreeMap::new(), result_bytes: Cell::new(0) }
    }

    pub fn into_results(self) -> Vec<(Load, Box<Loaded>)> {
        self.results.into_map().into_iter().collect()
    }

    /// Returns a header that the cache does not know.
    pub fn load_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        match self.run_load(Load::new(key, None)) {
            Some(Loaded::Header(header, _)) => Ok(header.as_ref().map(OwnedHeader::as_header)),
            _ => Err(Miss),
        }
    }

    /// Returns an element that the cache does not know.
    pub fn load_element(&self, key: Key<'_>, element: &[u8]) -> Point<'_> {
        let page = self.load_page(key, PageRequest::for_element(element, 1));
        page.map_or(Point::Unknown, |page| page.chunk.get_point(element))
    }

    /// Scans the committed elements of `key`. `object` is what the cache knows about it.
    pub fn scan_elements<'b>(
        &'b self,
        key: Key<'_>,
        object: Option<&'b Object>,
        range: KeyRange<'_>,
        visit: ElementVisitor<'_, 'b>,
    ) -> ScanEnd {
        let is_reverse = range.is_reverse;
        let scan_cache = |range: KeyRange<'_>, visit: ElementVisitor<'_, 'b>| match object {
            Some(object) => object.scan_elements(range, visit),
            None => range.scan_uniformly(false),
        };
        let (mut scan_end, mut limit) = (scan_cache(range, visit), FIRST_PAGE_ELEMENTS);
        while let ScanEnd::Unknown { start, end } = &scan_end {
            let request =
                PageRequest { start: start.clone(), end: end.clone(), is_reverse, limit, required_count: 1 };
            let Some(page) = self.load_page(key, request) else { break };
            let page_end = [end, &page.end].into_iter().flatten().min().map(Vec::as_slice);
            let page_range = KeyRange { start: start.max(&page.start), end: page_end, is_reverse };
            let Some(elements) = interleave_elements(object, page, page_range) else { break };
            if !elements.into_iter().all(|(element, value)| visit(element, value)) {
                return ScanEnd::Stopped;
            }
            let remaining_range = match page_end {
                _ if is_reverse => KeyRange { start, end: Some(page_range.start), is_reverse },
                Some(page_end) => KeyRange { start: page_end, end: end.as_deref(), is_reverse },
                None => return ScanEnd::Exhausted,
            };
            (scan_end, limit) = (scan_cache(remaining_range, visit), limit.saturating_mul(2));
        }
        scan_end
    }

    /// Returns the page of `request`, or all elements if they were loaded with the header.
    fn load_page(&self, key: Key<'_>, request: PageRequest) -> Option<&Page> {
        let header_page = self.results.get(&Load::new(key, None)).and_then(Loaded::get_page);
        header_page
            .filter(|page| page.is_whole())
            .or_else(|| self.run_load(Load::new(key, Some(request)))?.get_page())
    }

    fn run_load(&self, load: Load) -> Option<&Loaded> {
        if let Some(loaded) = self.results.get(&load) {
            return Some(loaded);
        }
        if self.result_bytes.get() > MAX_RESULT_BYTES {
            return None;
        }
        let loaded = (self.read_load)(&load)?;
        self.result_bytes.update(|bytes| bytes + load.get_byte_count() + loaded.get_byte_count());
        Some(self.results.insert(load, Box::new(loaded)))
    }
}

/// Returns the elements of `range` in its direction: those of `object`, and those of `page` that it does not know.
fn interleave_elements<'a>(
    object: Option<&'a Object>,
    page: &'a Page,
    range: KeyRange<'_>,
) -> Option<Vec<(&'a [u8], &'a [u8])>> {
    let cached_elements = object.and_then(|object| object.elements.as_deref());
    let chunks = cached_elements.into_iter().flat_map(|elements| elements.iter_chunks(range));
    let mut elements = Vec::new();
    for chunk in chunks {
        elements.extend(chunk.iter_elements().filter(|(element, _)| range.contains_key(element)));
        if elements.len() > MAX_INTERLEAVED_ELEMENTS {
            return None;
        }
    }
    elements.extend(page.chunk.iter_elements().filter(|(element, _)| {
        range.contains_key(element)
            && object.is_none_or(|object| object.get_element(element) == Point::Unknown)
    }));
    elements.sort();
    if range.is_reverse {
        elements.reverse();
    }
    Some(elements)
}
