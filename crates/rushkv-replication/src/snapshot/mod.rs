//! The copy of a replica's engine data from its primary to a learner or a log replica.

pub(crate) mod pacing;
pub(crate) mod receiver;
pub(crate) mod sender;
