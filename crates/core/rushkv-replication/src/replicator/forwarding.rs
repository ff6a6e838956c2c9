//! Forwards the frames of two other servers, and accepts those that another server has forwarded.

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameError, FrameKind, split_frame, take_value};

use super::Replicator;
use crate::cluster::forwarding::ForwardingHeader;

impl Replicator {
    /// Processes a [`FrameKind::Forwarded`] `frame`, whose body is `body`.
    pub(crate) fn handle_forwarded_frame(
        &mut self,
        host: &mut dyn Host,
        frame: &[u8],
        mut body: &[u8],
    ) -> Result<(), FrameError> {
        let ForwardingHeader { sender, forwarder, receiver, requests_route } = take_value(&mut body)?;
        let (FrameKind::Peer, inner_body) = split_frame(body)? else {
            return Err(FrameError::InvalidEnvelope);
        };
        if sender == forwarder || forwarder == receiver || receiver == sender {
            return Err(FrameError::InvalidValue);
        }
        let context = &mut self.context;
        if forwarder == context.member && context.map.is_current(receiver) {
            host.count_event("replication_frame_forwarded");
            host.send_frame(
                &context.map.stores[&receiver.store].info.peer_address,
                FrameLane::Control,
                frame,
            );
        }
        if receiver != context.member {
            return Ok(());
        }
        if context.map.is_current(forwarder)
            && let Some(peer) = context.peers.resolve_sender(sender, &context.map)
        {
            let route = context.peers[peer].set_forwarder(forwarder, &context.map);
            if requests_route {
                route.remote_request_at = Some(context.clock.run_time);
            }
        }
        self.handle_peer_frame(host, inner_body)
    }
}
