//! Temporary trace points.
#![allow(missing_docs)]
use std::cell::RefCell;
thread_local! { pub static RECORDS: RefCell<Vec<[u64; 4]>> = const { RefCell::new(Vec::new()) }; }
#[inline]
pub fn record(tag: u64, time: u64, a: u64, b: u64) {
    RECORDS.with_borrow_mut(|records| if records.len() < records.capacity() { records.push([tag, time, a, b]) })
}
