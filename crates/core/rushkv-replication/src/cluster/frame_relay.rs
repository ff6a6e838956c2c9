//! Carries the control frames of two servers through a third one, while a log replica needs a full copy that it does not reach.
//!
//! The third server passes each frame on unchanged and stores nothing. The frame also takes the direct link, so to the
//! protocol this is a network that duplicates frames.

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Address, Duration, Member};
use serde::{Deserialize, Serialize};

use crate::clock::RunTime;

/// A route outlasts its last request by this time, in which the full copy takes over and commits the log.
const ROUTE_LIFETIME: Duration = Duration::from_secs(2);

/// The start of the body of a [`FrameKind::FrameRelay`] frame. A whole [`FrameKind::Peer`] frame follows.
#[derive(Serialize, Deserialize)]
pub(crate) struct FrameRelayHeader {
    pub sender: Member,
    pub relay: Member,
    pub receiver: Member,
    /// The receiver should answer through `relay`.
    pub requests_route: bool,
}

/// The indirect route to one peer.
#[derive(Debug)]
pub(crate) struct Route {
    pub relay: Member,
    pub address: Address,
    /// When a local primary, and when the peer, last requested the route.
    pub local_request_at: Option<RunTime>,
    pub remote_request_at: Option<RunTime>,
}

fn is_recent(time: Option<RunTime>, now: RunTime) -> bool {
    time.is_some_and(|time| now - time < ROUTE_LIFETIME)
}

impl Route {
    pub fn is_active(&self, now: RunTime) -> bool {
        is_recent(self.local_request_at.max(self.remote_request_at), now)
    }

    /// Sends `frame` of `sender` to the relay, addressed to `receiver`.
    pub fn send_frame(
        &self,
        host: &mut dyn Host,
        sender: Member,
        receiver: Member,
        frame: &[u8],
        now: RunTime,
    ) {
        let requests_route = is_recent(self.local_request_at, now);
        let header = FrameRelayHeader { sender, relay: self.relay, receiver, requests_route };
        let mut outer_frame = encode_frame(FrameKind::FrameRelay, &header);
        outer_frame.extend_from_slice(frame);
        host.send_frame(&self.address, FrameLane::Control, &outer_frame);
    }
}
