//! The [`View`] of a cache for one attempt of one request.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rushkv_commands::{
    ElementScan, ElementVisitor, Header, Key, MAX_ELEMENT_NAME_BYTES, MemoryObserver, Miss, View,
};
use rushkv_resp::limits::LimitError;
use rushkv_types::Version;

use crate::StoreSettings;
use crate::cache::Cache;
use crate::chunk::Point;
use crate::count_loads::CountLoads;
use crate::direct_loads::DirectLoads;
use crate::elements::{KeyRange, ScanEnd, build_successor};
use crate::job_memory::Reservation;
use crate::load::{Load, PageRequest, is_loaded_whole};
use crate::object::Object;
use crate::partition::WORK_UNITS_PER_MUTATION;

/// A write may have this fraction of the budget of the cache, about an eighth of the memory. It is at once in its request, the
/// copy for its job, the mutations, the log, the cache and a checkpoint.
const WRITE_LIMIT_DIVISOR: usize = 5;
/// The first element misses of an attempt read ahead. A request with more names scattered elements.
const MAX_READ_AHEAD_LOADS: usize = 4;
/// A forward scan of at least this many elements first loads no more than its own length.
const MIN_WHOLE_PAGE_ELEMENTS: u64 = 16;
/// A page of elements doubles with each wait of its request, this many times.
const MAX_PAGE_DOUBLINGS: u32 = 6;
/// The total size of the names and bounds in the loads of one attempt. A later attempt finds the remaining misses.
const MAX_LOAD_LIST_BYTES: usize = 16 << 20;
/// The cost of a lookup, relative to that of one element of a scan.
const WORK_UNITS_PER_LOOKUP: u64 = 4;

/// The bounds on the work and on the loads of one attempt.
#[derive(Clone, Copy)]
pub(crate) struct ViewLimits {
    /// See [`crate::StoreSettings::max_inline_work`].
    work_units: u64,
    /// See [`crate::StoreSettings::max_inline_bytes`].
    value_bytes: usize,
    /// The two limits above on the event loop. They end a batch in a job too.
    inline_work_units: u64,
    inline_value_bytes: usize,
    /// The number of elements that a load reads from the first missing one on.
    page_elements: usize,
    /// A miss in a collection with at most this many elements loads all of them. That may not reach the missing one, since
    /// the engine can have more, so only the first attempt does it.
    whole_load_elements: usize,
    /// The same as `page_elements` for scattered elements.
    scattered_page_elements: usize,
    /// A scan that misses loads the rest of its elements at once, instead of a growing page.
    loads_whole_scans: bool,
    /// The most loads that one attempt starts. A later attempt finds the remaining misses.
    load_count: usize,
    is_first_attempt: bool,
    /// See [`View::get_max_write_bytes`].
    write_bytes: usize,
}

impl ViewLimits {
    /// `wait_count` is the number of times that the request has waited.
    #[inline]
    pub fn for_event_loop(wait_count: u32, settings: &StoreSettings) -> Self {
        Self {
            work_units: settings.max_inline_work,
            value_bytes: settings.max_inline_bytes,
            inline_work_units: settings.max_inline_work,
            inline_value_bytes: settings.max_inline_bytes,
            page_elements: settings.page_elements << wait_count.saturating_sub(1).min(MAX_PAGE_DOUBLINGS),
            whole_load_elements: if wait_count == 0 { settings.whole_load_elements } else { 0 },
            scattered_page_elements: 1,
            loads_whole_scans: false,
            load_count: 4096,
            is_first_attempt: wait_count == 0,
            write_bytes: settings.memory_bytes / WRITE_LIMIT_DIVISOR,
        }
    }

    /// An attempt in a job is expensive, so it loads more in order to be repeated less often.
    pub fn for_job(page_elements: usize, settings: &StoreSettings) -> Self {
        Self {
            work_units: u64::MAX,
            value_bytes: usize::MAX,
            page_elements,
            whole_load_elements: 0,
            scattered_page_elements: 16,
            loads_whole_scans: true,
            load_count: 65_536,
            is_first_attempt: false,
            ..Self::for_event_loop(0, settings)
        }
    }
}

/// Reads committed state, or committed plus pending state, and records what it lacks and what it depends on.
pub(crate) struct CacheView<'a> {
    cache: &'a Cache,
    sees_pending: bool,
    limits: ViewLimits,
    /// At 0, every call misses.
    remaining_work: Cell<u64>,
    /// The size of the values that have been returned.
    value_bytes: Cell<usize>,
    /// The size that large mutations have reached. A job that repeats the attempt reserves it before it starts.
    pub write_bytes: Cell<usize>,
    /// Set once the request has loaded too much.
    pub load_error: Option<&'a LimitError>,
    /// The memory and the cancellation flag of a request in a job.
    pub reservation: Option<&'a Arc<Reservation>>,
    /// Answers the reads that would miss.
    pub direct_loads: Option<&'a DirectLoads<'a>>,
    /// Present in a job.
    pub count_loads: Option<&'a CountLoads<'a>>,
    /// The last lookup. A command on a collection reads the header and then the elements of the same key.
    last_object: Cell<Option<(Key<'a>, &'a Object)>>,
    /// The newest pending write that was read, or 0.
    pub dependency: Cell<Version>,
    loads: RefCell<Vec<Load>>,
    load_list_bytes: Cell<usize>,
}

impl<'a> CacheView<'a> {
    #[inline]
    pub fn new(cache: &'a Cache, sees_pending: bool, limits: ViewLimits) -> Self {
        let (last_object, dependency, loads) = Default::default();
        let remaining_work = Cell::new(limits.work_units);
        Self {
            cache,
            sees_pending,
            limits,
            remaining_work,
            value_bytes: Cell::new(0),
            write_bytes: Cell::new(0),
            load_error: None,
            reservation: None,
            direct_loads: None,
            count_loads: None,
            last_object,
            dependency,
            loads,
            load_list_bytes: Cell::new(0),
        }
    }

    /// Returns what the attempt lacked.
    pub fn take_loads(&self) -> Vec<Load> {
        self.loads.take()
    }

    /// Returns whether the attempt has used up the work that its limits allow.
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.remaining_work.get() == 0
    }

    #[inline]
    fn count_value(&self, value: &[u8]) {
        self.value_bytes.set(self.value_bytes.get().saturating_add(value.len()));
    }

    /// Charges `work_units`, or all remaining work if the earlier values have exceeded their limit.
    #[inline]
    fn charge_read(&self, work_units: u64) -> Result<(), Miss> {
        self.charge_work(if self.has_spare_bytes() { work_units } else { u64::MAX })
    }

    #[inline]
    fn has_spare_bytes(&self) -> bool {
        self.value_bytes.get() <= self.limits.value_bytes
    }

    #[inline]
    fn find_object(&self, key: Key<'_>) -> Option<&'a Object> {
        if let Some((_, object)) = self.last_object.get().filter(|(last_key, _)| *last_key == key) {
            return Some(object);
        }
        let object = self.cache.find_object(key)?;
        self.last_object.set(Some((Key { keyspace: key.keyspace, name: object.get_name() }, object)));
        object.is_referenced.set(true);
        if self.sees_pending
            && let Some(overlay) = &object.overlay
        {
            self.dependency.set(self.dependency.get().max(overlay.last_version));
        }
        Some(object)
    }

    #[cold]
    fn scan_with_loads<'b>(
        &'b self,
        direct_loads: &'b DirectLoads<'_>,
        key: Key<'_>,
        object: Option<&'b Object>,
        range: KeyRange<'_>,
        visit: ElementVisitor<'_, 'b>,
    ) -> ScanEnd {
        let scan_committed = |range: KeyRange<'_>, visit: ElementVisitor<'_, 'b>| {
            direct_loads.scan_elements(key, object, range, visit)
        };
        match object.map(|object| object.overlay.as_ref()) {
            None if self.cache.is_complete(key.keyspace) => ScanEnd::Exhausted,
            Some(Some(overlay)) if self.sees_pending => overlay.scan_elements(range, scan_committed, visit),
            _ => scan_committed(range, visit),
        }
    }

    #[cold]
    fn record_miss(&self, key: Key<'_>, page: Option<PageRequest>) -> Miss {
        let element_limit = self.limits.whole_load_elements;
        // After a promotion, the cache has the headers of the replayed writes, but not the other elements of their keys.
        let page = page.map(|page| match self.find_object(key).map(Object::get_header) {
            Some(Ok(Some(header))) if is_loaded_whole(header, element_limit) => {
                PageRequest::for_whole_collection(element_limit)
            }
            _ => page,
        });
        let load = Load::new(key, page);
        let mut loads = self.loads.borrow_mut();
        if loads.len() < self.limits.load_count
            && self.load_list_bytes.get() < MAX_LOAD_LIST_BYTES
            && loads.last() != Some(&load)
        {
            self.load_list_bytes.update(|bytes| bytes + load.get_byte_count());
            loads.push(load);
        }
        Miss
    }
}

/// Returns the range of `scan`. Its bounds may come from a client, and a load stores them in the cache.
#[inline]
fn build_key_range(scan: ElementScan<'_>) -> KeyRange<'_> {
    let [start, end] = [scan.start, scan.end].map(ElementScan::truncate_bound);
    KeyRange { start, end: Some(end), is_reverse: scan.is_reverse }
}

impl View for CacheView<'_> {
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        self.charge_read(WORK_UNITS_PER_LOOKUP)?;
        let header = match self.find_object(key) {
            Some(object) if self.sees_pending => object.get_pending_header(),
            Some(object) => object.get_header(),
            None if self.cache.is_complete(key.keyspace) => Ok(None),
            None => Err(Miss),
        };
        let header = header.or_else(|Miss| self.direct_loads.ok_or(Miss)?.load_header(key));
        let header = header.map_err(|Miss| self.record_miss(key, None))?;
        Ok(header.inspect(|header| self.count_value(header.value)))
    }

    fn get_element(&self, key: Key<'_>, element: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.charge_read(WORK_UNITS_PER_LOOKUP)?;
        if element.len() > MAX_ELEMENT_NAME_BYTES {
            return Ok(None);
        }
        let point = match self.find_object(key) {
            Some(object) if self.sees_pending => object.get_pending_element(element),
            Some(object) => object.get_element(element),
            None => Point::from_gap(self.cache.is_complete(key.keyspace)),
        };
        let point = match self.direct_loads {
            Some(direct_loads) if point == Point::Unknown => direct_loads.load_element(key, element),
            _ => point,
        };
        match point {
            Point::Present(value) => {
                self.count_value(value);
                Ok(Some(value))
            }
            Point::Absent => Ok(None),
            Point::Unknown => {
                let is_scattered = self.loads.borrow().len() >= MAX_READ_AHEAD_LOADS;
                let limit = if is_scattered {
                    self.limits.scattered_page_elements
                } else {
                    self.limits.page_elements
                };
                Err(self.record_miss(key, Some(PageRequest::for_element(element, limit))))
            }
        }
    }

    fn scan_elements<'b>(
        &'b self,
        key: Key<'_>,
        scan: ElementScan<'_>,
        visit: ElementVisitor<'_, 'b>,
    ) -> Result<(), Miss> {
        let range = build_key_range(scan);
        let (mut visit_count, max_visit_count) = (0, scan.limit.min(self.remaining_work.get()));
        let mut count_visit = |element, value| {
            visit_count += 1;
            self.count_value(value);
            visit(element, value) && (visit_count as u64) < max_visit_count && self.has_spare_bytes()
        };
        let end = match self.find_object(key) {
            object if let Some(direct_loads) = self.direct_loads => {
                self.scan_with_loads(direct_loads, key, object, range, &mut count_visit)
            }
            Some(object) if self.sees_pending => object.scan_pending_elements(range, count_visit),
            Some(object) => object.scan_elements(range, count_visit),
            None => range.scan_uniformly(self.cache.is_complete(key.keyspace)),
        };
        self.charge_read(visit_count as u64)?;
        let ScanEnd::Unknown { start, end } = end else { return Ok(()) };
        // Geometric growth keeps the total cost of the abandoned attempts linear in the length of the scan.
        let limit = match self.limits.loads_whole_scans {
            true => scan.limit as usize - visit_count,
            false => (3 * visit_count).min(self.remaining_work.get() as usize),
        };
        // Merging and evicting read-ahead costs more than the next load of such a page would.
        let is_whole_page =
            self.limits.is_first_attempt && !scan.is_reverse && scan.limit >= MIN_WHOLE_PAGE_ELEMENTS;
        let page_elements =
            self.limits.page_elements.min(if is_whole_page { scan.limit as usize } else { usize::MAX });
        let limit = limit.max(page_elements);
        let required_count = (scan.limit as usize - visit_count).clamp(1, limit);
        let page = PageRequest { start, end, is_reverse: scan.is_reverse, limit, required_count };
        Err(self.record_miss(key, Some(page)))
    }

    fn count_elements(&self, key: Key<'_>, range: Range<&[u8]>) -> Option<u64> {
        // A count that fails leaves half of the work to the scan that replaces it.
        let (object, allowed_work) = (self.find_object(key)?, self.remaining_work.get() / 2);
        let mut remaining_work = allowed_work;
        let count = object.elements.as_ref()?.count_range(range.start, range.end, &mut remaining_work);
        let count = match object.overlay.as_ref().filter(|_| self.sees_pending) {
            Some(overlay) => count.and_then(|count| {
                let is_committed = |element: &[u8]| matches!(object.get_element(element), Point::Present(_));
                count.checked_add_signed(overlay.compute_count_change(
                    range,
                    &mut remaining_work,
                    is_committed,
                )?)
            }),
            None => count,
        };
        self.charge_work(allowed_work - remaining_work).ok().and(count)
    }

    fn count_scanned_elements(&self, key: Key<'_>, scan: ElementScan<'_>) -> Result<u64, Miss> {
        let Some(count_loads) = self.count_loads else { return scan.count_visits(self, key) };
        let KeyRange { start, end, .. } = build_key_range(scan);
        let (object, mut start, mut count) = (self.find_object(key), start.to_vec(), 0);
        loop {
            // The count is the same in both directions, and forward loads are cheaper.
            let (range, old_count) = (KeyRange { start: &start, end, is_reverse: false }, count);
            let (scan_end, next_start) = count_loads.run_scan(|loads| {
                let mut last_element = None;
                let scan_end = self.scan_with_loads(loads, key, object, range, &mut |element, _| {
                    (count, last_element) = (count + 1, Some(element));
                    count < scan.limit
                });
                (scan_end, last_element.map(build_successor))
            });
            self.charge_work(count - old_count)?;
            match (scan_end, next_start) {
                (ScanEnd::Unknown { .. }, Some(next_start)) => start = next_start,
                (ScanEnd::Unknown { start, end }, None) => {
                    let limit = self.limits.page_elements;
                    let page = PageRequest { start, end, is_reverse: false, limit, required_count: 1 };
                    return Err(self.record_miss(key, Some(page)));
                }
                _ => return Ok(count),
            }
        }
    }

    fn get_deletion_version(&self, key: Key<'_>) -> Version {
        let write_version = self.find_object(key).map_or(Version::NONE, |object| match &object.overlay {
            Some(overlay) if self.sees_pending => overlay.last_version,
            _ => object.pin.version,
        });
        let log_version =
            if write_version > Version::NONE { write_version } else { self.cache.deletion_floor };
        log_version + self.cache.state.version_offset
    }

    fn has_spare_work(&self, mutation_count: u64) -> bool {
        let used_work = self.limits.work_units - self.remaining_work.get();
        self.value_bytes.get() <= self.limits.inline_value_bytes
            && used_work.saturating_add(mutation_count * WORK_UNITS_PER_MUTATION)
                < self.limits.inline_work_units.div_ceil(2)
    }

    fn get_remaining_work(&self) -> u64 {
        self.remaining_work.get()
    }

    fn get_cancellation(&self) -> Option<Arc<AtomicBool>> {
        self.reservation.map(|reservation| reservation.cancellation.clone())
    }

    fn get_memory_observer(&self) -> Option<MemoryObserver> {
        let reservation = Arc::downgrade(self.reservation?);
        Some(Box::new(move |script_bytes| {
            reservation.upgrade().inspect(|reservation| reservation.record_usage(0, script_bytes));
        }))
    }

    fn reserve_write(&self, byte_count: usize) -> Result<(), Miss> {
        self.reservation.inspect(|reservation| _ = reservation.reserve_writes(byte_count));
        self.write_bytes.set(byte_count);
        self.charge_work(if byte_count > self.limits.value_bytes { u64::MAX } else { 0 })
    }

    fn get_max_write_bytes(&self) -> usize {
        self.limits.write_bytes
    }

    fn check_load_limit(&self) -> Result<(), LimitError> {
        self.load_error.copied().map_or(Ok(()), Err)
    }

    #[inline]
    fn charge_work(&self, work_units: u64) -> Result<(), Miss> {
        let is_cancelled = self.reservation.is_some_and(|reservation| reservation.is_cancelled());
        let work_units = if is_cancelled { u64::MAX } else { work_units };
        self.remaining_work.set(self.remaining_work.get().saturating_sub(work_units));
        if self.is_exhausted() { Err(Miss) } else { Ok(()) }
    }
}
