//! The state, messages and storage jobs of a copy of a replica's engine data, and of a comparison of its digests.

pub(crate) mod digest;
pub(crate) mod incoming;
pub(crate) mod messages;
pub(crate) mod outgoing;
pub(crate) mod pacing;
