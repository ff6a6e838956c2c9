//! The rules that keep stock Redis libraries correct across changes of primary, reconnects and timeouts.

pub(crate) mod abandoned_pops;
mod clock_checks;
pub(crate) mod forwarded_scans;
pub(crate) mod input_ages;
pub(crate) mod keyspace_scope;
pub(crate) mod late_writes;
pub(crate) mod lost_watches;
pub(crate) mod pop_receipts;
pub(crate) mod reply_timeouts;
mod saved_returns;
pub(crate) mod scan_cursors;
pub(crate) mod stock_redirects;
pub(crate) mod superseded_writes;
pub(crate) mod undelivered_items;
pub(crate) mod write_deadlines;
