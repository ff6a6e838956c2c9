//! The tunnels that carry the links of the server's own pub/sub hub.

use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant};

use super::sessions::TunnelTransport;
use super::tunnel::{Principal, TunnelId, TunnelMessage};
use crate::Server;
use crate::pubsub::LocalHub;

/// A link that keeps receiving messages is never silent, so only a probe shows that its request has been lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Server {
    /// Processes a `message` from the server end of the tunnel `id`, or returns it unless that is the hub's.
    pub(super) fn handle_hub_output<'a>(
        &mut self,
        host: &mut dyn Host,
        id: TunnelId,
        message: TunnelMessage<'a>,
    ) -> Option<TunnelMessage<'a>> {
        let Some(LocalHub { hub, tunnels, .. }) = self.pubsub.local_hub.as_deref_mut() else {
            return Some(message);
        };
        let Some((&connection, tunnel)) = tunnels.iter_mut().find(|(_, tunnel)| tunnel.id == id) else {
            return Some(message);
        };
        if let Some(bytes) = tunnel.receive_message(host, message) {
            hub.handle_writable(connection);
            hub.handle_data(self.now, connection, bytes);
            tunnel.set_paused(host, !hub.accepts_data(connection));
        } else {
            tunnel.close_tunnel(host);
            tunnels.remove(&connection);
            hub.handle_closed(self.now, connection, "the tunnel was closed");
        }
        None
    }

    /// Closes the hub's tunnel to the server with the peer `address`.
    pub(super) fn close_hub_tunnel(&mut self, host: &mut dyn Host, address: &str) {
        let Some(LocalHub { hub, tunnels, .. }) = self.pubsub.local_hub.as_deref_mut() else { return };
        for (connection, tunnel) in tunnels.extract_if(.., |_, tunnel| tunnel.peer.address == address) {
            tunnel.close_tunnel(host);
            hub.handle_closed(self.now, connection, "the server is unreachable");
        }
    }

    /// Calls [`rushkv_pubsub::Hub::advance_hub`].
    pub(crate) fn advance_hub_tunnels(&mut self, host: &mut dyn Host, local_hub: &mut LocalHub) -> Instant {
        let LocalHub { hub, tunnels, next_probe_at, .. } = local_hub;
        if self.now >= *next_probe_at {
            *next_probe_at = self.now + PROBE_INTERVAL;
            tunnels.values_mut().for_each(|tunnel| tunnel.probe_tail(host));
        }
        let mut transport = TunnelTransport {
            host,
            map: self.replicator.get_map(),
            header: &self.encode_forwarding_header(),
            user: &Principal::Server,
            random: &mut self.forwarding.random,
            tunnels,
            refused_connections: Vec::new(),
        };
        let mut deadline = hub.advance_hub(self.now, &mut transport);
        for connection in transport.refused_connections {
            hub.handle_closed(self.now, connection, "the map has no such server");
            deadline = self.now;
        }
        for (&connection, tunnel) in tunnels.iter_mut().filter(|(_, tunnel)| tunnel.is_paused) {
            tunnel.set_paused(host, !hub.accepts_data(connection));
        }
        deadline
    }
}
