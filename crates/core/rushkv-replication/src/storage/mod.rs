//! The durable state of a store: the shared log, the catalog, checkpoints and recovery.

pub(crate) mod catalog;
pub(crate) mod catalog_copy;
pub(crate) mod checkpoint;
pub(crate) mod checkpoint_schedule;
pub(crate) mod copy_origin;
pub(crate) mod entries;
pub(crate) mod quarantine;
pub(crate) mod recovery;
pub(crate) mod retained_log;
pub(crate) mod salvage;
pub(crate) mod shared_log;
pub(crate) mod stored_map;
pub(crate) mod superseded;
pub(crate) mod sync_pacing;
mod unlisted;
pub(crate) mod write_limit;
