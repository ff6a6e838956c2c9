//! The data of a primary: an object cache over the engine, pending writes, and the engine's key layout.
//!
//! Storage is write-behind. A write becomes a *payload* in the replicated log. At a checkpoint, every replica
//! turns its committed payloads into one engine batch with [`apply_payloads`]. A primary, and a backup that
//! answers reads, has a [`Store`] entry for a partition, and its state is three layers deep:
//!
//! | Layer | Holds | Read by |
//! |---|---|---|
//! | overlays | writes that are logged but not committed | writes |
//! | cache | committed state, known only in part; everything newer than the checkpoint is pinned | reads and writes |
//! | engine | committed state at the last checkpoint | loads, in jobs |
//!
//! A request runs against the upper layers without blocking. If it needs something that the cache does not know,
//! it is abandoned, a job loads the missing part, and the request runs again. A load only fills what is unknown,
//! so it never has to be ordered against writes or checkpoints.
//!
//! The modules build on each other: `chunk`, `segments` and `elements` hold partially known collections, `object`
//! adds the header and the `overlay`, `cache` holds the objects of a partition in a `table`, `partition` adds the pending
//! writes and the waiting requests, and `store` joins all partitions under one memory budget. `pin` states the
//! invariant behind eviction.

mod api;
mod apply;
mod batch_index;
mod cache;
mod chunk;
mod count_loads;
mod direct_loads;
mod elements;
mod export;
mod export_details;
mod fragments;
mod garbage;
mod job_memory;
mod layout;
mod load;
mod load_memory;
mod log_export;
mod memory_engine;
mod object;
mod overlay;
mod pages;
mod partition;
mod payload;
mod pin;
mod record_horizon;
mod salvage;
mod scan;
mod segments;
mod store;
mod sweep;
mod table;
#[cfg(test)]
mod tests;
mod transfer;
mod view;
mod write_reader;

pub use api::{
    Call, KeyPage, KeyScan, Outcome, PayloadSource, StoreEvent, StoreSettings, StoreStatistics, Ticket,
    UnappliedEntries,
};
pub use apply::apply_payloads;
pub use export::ExportCursor;
pub use export_details::DetailsCursor;
pub use fragments::FragmentJoiner;
pub use job_memory::{JobMemory, Reservation};
pub use log_export::export_log;
pub use memory_engine::MemoryEngine;
pub use pages::{
    Page, PageCursor, StoredProgress, WriteApplier, find_max_key_version, has_selected_key,
    read_stored_progress,
};
pub use payload::{Mode, iter_entry_mutations};
pub use salvage::{decode_version, remove_damaged_slots};
pub use store::{
    CONTROL_KEY, MalformedPayload, PREFETCH_KEYS, Store, compute_untouched_time, iter_written_keys,
};
pub use transfer::{LogBatch, read_transfer_page};
pub use write_reader::{WriteReader, count_write_separators};
