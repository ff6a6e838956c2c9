//! Relays the frames of two other servers, and accepts those that another server has relayed.

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameError, FrameKind, split_frame, take_value};

use super::Replicator;
use crate::cluster::frame_relay::FrameRelayHeader;

impl Replicator {
    /// Processes a [`FrameKind::FrameRelay`] `frame`, whose body is `body`.
    pub(crate) fn handle_relayed_frame(
        &mut self,
        host: &mut dyn Host,
        frame: &[u8],
        mut body: &[u8],
    ) -> Result<(), FrameError> {
        let FrameRelayHeader { sender, relay, receiver, requests_route } = take_value(&mut body)?;
        let (FrameKind::Peer, inner_body) = split_frame(body)? else {
            return Err(FrameError::InvalidEnvelope);
        };
        if sender == relay || relay == receiver || receiver == sender {
            return Err(FrameError::InvalidValue);
        }
        let context = &mut self.context;
        if relay == context.member && context.map.is_current(receiver) {
            host.count_event("replication_frame_relayed");
            host.send_frame(
                &context.map.stores[&receiver.store].info.peer_address,
                FrameLane::Control,
                frame,
            );
        }
        if receiver != context.member {
            return Ok(());
        }
        if context.map.is_current(relay)
            && let Some(peer) = context.peers.resolve_sender(sender, &context.map)
        {
            let route = context.peers[peer].set_relay(relay, &context.map);
            if requests_route {
                route.remote_request_at = Some(context.clock.run_time);
            }
        }
        self.handle_peer_frame(host, inner_body)
    }
}
