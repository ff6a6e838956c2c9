//! Fetches the map from a peer that has a later one.
//!
//! The managers may fail after they have sent a configuration to only some members of a partition, which then ignore
//! each other. Every frame therefore names its sender's revision, and a server fetches that map if it has no manager, or
//! if it cannot use the frame without it.

use rushkv_types::control::Proposal;
use rushkv_types::{Duration, MapDelta, Member};
use serde::{Deserialize, Serialize};

use crate::clock::RunTime;

#[derive(Serialize, Deserialize)]
pub(crate) struct RelayFrame {
    pub sender: Member,
    pub receiver: Member,
    pub message: RelayMessage,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    Request {
        base_revision: u64,
    },
    Delta(MapDelta),
    /// A server that reaches a manager answers as to [`Self::Request`], and adds a [`Self::ForwarderOffer`].
    ForwarderQuery {
        base_revision: u64,
    },
    ForwarderOffer,
    /// See [`super::proposal_relay`].
    Proposals {
        map_revision: u64,
        proposals: Vec<Proposal>,
    },
}

#[derive(Default)]
pub(crate) struct MapRelay {
    pub next_request_at: RunTime,
    /// Postpones `next_request_at` while the latest request is unanswered.
    pub reply_timeout: Duration,
}
