//! The loads of a request in a job that only counts elements.
//!
//! A count borrows nothing from its pages, so it reads them a few megabytes at a time, and needs no memory for its range.
//! The first pages are kept for the cache, where later counts are sublinear.

use std::cell::{Cell, RefCell};

use crate::direct_loads::{DirectLoads, LoadReader};
use crate::job_memory::Reservation;
use crate::load::{Load, Loaded};

/// See the module documentation.
pub(crate) struct CountLoads<'a> {
    read_load: LoadReader<'a>,
    reservation: &'a Reservation,
    kept_results: RefCell<Vec<(Load, Box<Loaded>)>>,
    kept_bytes: Cell<usize>,
    max_kept_bytes: usize,
}

impl<'a> CountLoads<'a> {
    pub fn new(read_load: LoadReader<'a>, reservation: &'a Reservation, max_kept_bytes: usize) -> Self {
        Self {
            read_load,
            reservation,
            kept_results: RefCell::default(),
            kept_bytes: Cell::new(0),
            max_kept_bytes,
        }
    }

    /// Calls `scan` with new loads, and then keeps those of their results that fit.
    pub fn run_scan<T>(&self, scan: impl FnOnce(&DirectLoads<'_>) -> T) -> T {
        let loads = DirectLoads::new(self.read_load);
        let result = scan(&loads);
        for (load, loaded) in loads.into_results() {
            let kept_bytes = self.kept_bytes.get() + load.get_byte_count() + loaded.get_byte_count();
            if kept_bytes <= self.max_kept_bytes {
                self.kept_bytes.set(kept_bytes);
                self.kept_results.borrow_mut().push((load, loaded));
            }
        }
        self.reservation.record_usage(self.kept_bytes.get(), 0);
        result
    }

    pub fn into_results(self) -> Vec<(Load, Box<Loaded>)> {
        self.kept_results.into_inner()
    }
}
