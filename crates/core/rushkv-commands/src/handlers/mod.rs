//! The handlers of commands. `execute_NAME` implements the command `NAME`.
//!
//! Where a request has several faults, a handler reports the one that Valkey reports, so the order of its
//! checks matters.

pub(crate) mod algebra;
pub(crate) mod bitmaps;
pub(crate) mod blocking;
pub(crate) mod dump;
pub(crate) mod expiry;
pub(crate) mod field_expiry;
pub(crate) mod hashes;
pub(crate) mod hyperloglog;
pub(crate) mod keyless;
pub(crate) mod keys;
pub(crate) mod lists;
pub(crate) mod ranges;
pub(crate) mod sampling;
mod selection;
pub(crate) mod sets;
pub(crate) mod sorted_sets;
pub(crate) mod streams;
pub(crate) mod strings;
pub(crate) mod versions;
