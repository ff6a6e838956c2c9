//! The readers of the retained log.

pub(crate) mod feed;
mod tuning;
