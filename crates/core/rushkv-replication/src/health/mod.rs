//! Failure detection and the choice of configuration changes. Nothing here can affect safety.
//!
//! | Step | Module |
//! |---|---|
//! | Measure: one latency window per peer, for the manager and for the disk | [`window`], [`tail`], [`stalls`], [`peer`], [`disk`], [`engine`], [`saturation`], [`starvation`] |
//! | Classify: compare each resource with the others of its kind | [`classifier`], [`server`] |
//! | Decide: a pure function from the view of a partition to a change | [`policy`], [`backoff`] |

pub(crate) mod backoff;
pub(crate) mod classifier;
pub(crate) mod disk;
pub(crate) mod engine;
pub(crate) mod peer;
pub(crate) mod policy;
pub(crate) mod saturation;
pub(crate) mod server;
pub(crate) mod stalls;
pub(crate) mod starvation;
pub(crate) mod tail;
pub(crate) mod window;
