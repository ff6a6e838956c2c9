//! Byte streams over frames, with which one server is a native client of another.
//!
//! The server end is an ordinary connection with the identity of the user whose requests it carries, so permissions, memory
//! limits and backpressure apply as to any client. A stream retransmits nothing. A lost or reordered frame closes it, and the
//! native client then connects again and repeats its calls.

use std::collections::BTreeMap;

use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, Slot, get_partition};
use serde::{Deserialize, Serialize};

use super::{Message, Peer};
use crate::Server;
use crate::frontend::connection::Identity;

/// The most bytes in flight in each direction. They share a lane with probes, which must not wait behind them for long.
const WINDOW_BYTES: u64 = 256 << 10;
/// The server end closes after this time without a frame, because the close of the client end may have been lost.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for the link of a pub/sub hub, which sends a heartbeat every second. Its registrations count as receivers until then.
const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The bit that separates the connection ids of tunnels from those of the driver.
const TUNNEL_ID_FLAG: ConnectionId = 1 << 62;

/// A random number.
pub(super) type TunnelId = u64;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum TunnelEnd {
    Client,
    Server,
}

/// Whose requests a tunnel carries.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Principal {
    /// The clients of a server that has no users.
    Anonymous,
    /// A user whose password the sending server has verified.
    User(String),
    /// The sending server itself.
    Server,
}

#[derive(Serialize, Deserialize)]
pub(super) enum TunnelMessage<'a> {
    Open(Principal),
    /// `bytes` start at `offset` in their stream. The sender has consumed `consumed_bytes` of the opposite stream.
    Data {
        offset: u64,
        consumed_bytes: u64,
        bytes: &'a [u8],
    },
    Close,
    /// Asks the client end whether the tunnel is still open. See [`super::holds`].
    Challenge {
        slot: Slot,
        challenge: u64,
    },
    ChallengeAnswer {
        slot: Slot,
        challenge: u64,
    },
    /// A challenge that also states for how long `slot` has had no write. It needs feature version 2.
    IdleChallenge {
        slot: Slot,
        challenge: u64,
        idle_duration: Duration,
    },
}

/// Returns whether `id` is that of the server end of a tunnel.
#[inline]
pub(crate) fn is_tunnel(id: ConnectionId) -> bool {
    id / TUNNEL_ID_FLAG == 1
}

/// One end of a tunnel.
pub(crate) struct Tunnel {
    pub(super) id: TunnelId,
    pub(super) peer: Peer,
    remote_end: TunnelEnd,
    sent_bytes: u64,
    /// The part of `sent_bytes` that the other end has consumed.
    acknowledged_bytes: u64,
    received_bytes: u64,
    /// The part of `received_bytes` that has been reported as consumed.
    reported_bytes: u64,
    pub(super) is_paused: bool,
}

impl Tunnel {
    pub(super) fn new(id: TunnelId, peer: Peer, remote_end: TunnelEnd) -> Self {
        let (sent_bytes, acknowledged_bytes, received_bytes, reported_bytes, is_paused) = Default::default();
        Self {
            id,
            peer,
            remote_end,
            sent_bytes,
            acknowledged_bytes,
            received_bytes,
            reported_bytes,
            is_paused,
        }
    }

    pub(super) fn send_message(&self, host: &mut dyn Host, message: TunnelMessage<'_>) {
        self.peer.send_message(host, &Message::Tunnel { id: self.id, receiver: self.remote_end, message });
    }

    /// Sends the prefix of `bytes` that fits into the window, and returns its length.
    pub(crate) fn write_bytes(&mut self, host: &mut dyn Host, bytes: &[u8]) -> usize {
        let length = bytes.len().min((self.acknowledged_bytes + WINDOW_BYTES - self.sent_bytes) as usize);
        if length > 0 {
            self.send_data(host, &bytes[..length]);
        }
        length
    }

    fn send_data(&mut self, host: &mut dyn Host, bytes: &[u8]) {
        if !self.is_paused {
            self.reported_bytes = self.received_bytes;
        }
        let (offset, consumed_bytes) = (self.sent_bytes, self.reported_bytes);
        self.send_message(host, TunnelMessage::Data { offset, consumed_bytes, bytes });
        self.sent_bytes += bytes.len() as u64;
    }

    /// Stops or resumes the acknowledgements. At most one window arrives during a pause.
    pub(crate) fn set_paused(&mut self, host: &mut dyn Host, is_paused: bool) {
        self.is_paused = is_paused;
        self.acknowledge_input(host);
    }

    fn acknowledge_input(&mut self, host: &mut dyn Host) {
        if !self.is_paused && self.received_bytes - self.reported_bytes >= WINDOW_BYTES / 4 {
            self.send_data(host, &[]);
        }
    }

    /// States the length of the stream again if some bytes are unacknowledged, so that the other end notices a lost last frame.
    pub(super) fn probe_tail(&mut self, host: &mut dyn Host) {
        if self.acknowledged_bytes < self.sent_bytes {
            self.send_data(host, &[]);
        }
    }

    pub(crate) fn close_tunnel(&self, host: &mut dyn Host) {
        self.send_message(host, TunnelMessage::Close);
    }

    /// Returns the new bytes in `message`, or `None` if the tunnel is closed or has lost a frame.
    pub(super) fn receive_message<'a>(
        &mut self,
        host: &mut dyn Host,
        message: TunnelMessage<'a>,
    ) -> Option<&'a [u8]> {
        let (offset, consumed_bytes, bytes) = match message {
            TunnelMessage::Data { offset, consumed_bytes, bytes } => (offset, consumed_bytes, bytes),
            TunnelMessage::Challenge { slot, challenge }
            | TunnelMessage::IdleChallenge { slot, challenge, .. } => {
                self.send_message(host, TunnelMessage::ChallengeAnswer { slot, challenge });
                return Some(&[]);
            }
            TunnelMessage::Open(_) | TunnelMessage::ChallengeAnswer { .. } => return Some(&[]),
            TunnelMessage::Close => return None,
        };
        if offset > self.received_bytes || consumed_bytes > self.sent_bytes {
            host.count_event("server_tunnel_frame_lost");
            return None;
        }
        self.acknowledged_bytes = self.acknowledged_bytes.max(consumed_bytes);
        if offset < self.received_bytes {
            return Some(&[]);
        }
        self.received_bytes += bytes.len() as u64;
        self.acknowledge_input(host);
        Some(bytes)
    }
}

/// The server ends of tunnels, which their connections own.
#[derive(Default)]
pub(super) struct AcceptedTunnels {
    /// The connection of each tunnel, and the time of its latest frame.
    connections: BTreeMap<TunnelId, (ConnectionId, Instant)>,
    accepted_count: u64,
    next_check_at: Instant,
}

impl Server {
    /// Processes a `message` from the client end of the tunnel `id`, which is at the peer address `sender`.
    pub(super) fn handle_tunnel_input(
        &mut self,
        host: &mut dyn Host,
        sender: &str,
        id: TunnelId,
        message: TunnelMessage<'_>,
    ) {
        let Some((connection_id, last_frame_at)) = self.forwarding.accepted_tunnels.connections.get_mut(&id)
        else {
            let tunnel = Tunnel::new(id, self.create_peer(sender), TunnelEnd::Client);
            return match message {
                TunnelMessage::Open(principal) => self.accept_tunnel(host, tunnel, &principal),
                TunnelMessage::Close => {}
                _ => tunnel.close_tunnel(host),
            };
        };
        let connection_id = *connection_id;
        let Some(connection) = self.clients.modify_connection(connection_id) else {
            // The earlier close may have been lost.
            self.forwarding.accepted_tunnels.connections.remove(&id);
            return self.handle_tunnel_input(host, sender, id, message);
        };
        *last_frame_at = self.now;
        if let TunnelMessage::ChallengeAnswer { slot, challenge } = message {
            let partition = get_partition(slot, self.replicator.get_map().get_partition_count());
            return self.handle_challenge_answer((partition, Some(slot)), challenge, true);
        }
        let tunnel = connection.tunnel.as_mut().expect("the connection has the id of a tunnel");
        let Some(bytes) = tunnel.receive_message(host, message) else {
            return self.clients.close_connection(host, connection_id);
        };
        // The next flush finds out whether the window has opened.
        connection.is_write_blocked = false;
        if !bytes.is_empty() {
            self.receive_client_data(host, connection_id, bytes);
        }
    }

    fn accept_tunnel(&mut self, host: &mut dyn Host, tunnel: Tunnel, principal: &Principal) {
        // A duplicated frame can open a tunnel again, and must not get the replies of its former connection.
        let AcceptedTunnels { connections, accepted_count, .. } = &mut self.forwarding.accepted_tunnels;
        let id = TUNNEL_ID_FLAG | *accepted_count;
        *accepted_count += 1;
        connections.insert(tunnel.id, (id, self.now));
        self.accept_connection(host, id, &tunnel.peer.address);
        let Some(connection) = self.clients.modify_connection(id) else { return tunnel.close_tunnel(host) };
        connection.tunnel = Some(Box::new(tunnel));
        let identity = match principal {
            Principal::Anonymous => None,
            Principal::User(name) => {
                self.settings.users.iter().position(|user| user.name == *name).map(Identity::User)
            }
            Principal::Server => Some(Identity::Unrestricted),
        };
        // Otherwise the connection keeps the identity of any client that has sent no password.
        if let Some(identity) = identity {
            self.clients.set_identity(id, identity, self.now);
        }
    }

    /// Closes the idle tunnels if a check is due, and returns the time of the next one.
    #[inline]
    pub(super) fn expire_tunnels(&mut self, host: &mut dyn Host) -> Instant {
        let AcceptedTunnels { connections, next_check_at, .. } = &mut self.forwarding.accepted_tunnels;
        if connections.is_empty() {
            return Instant::NEVER;
        }
        if self.now >= *next_check_at {
            *next_check_at = self.now + LINK_IDLE_TIMEOUT / 4;
            let is_idle = |_: &TunnelId, &mut (id, time): &mut (ConnectionId, Instant)| {
                let is_link =
                    self.clients.get_connection(id).is_some_and(|connection| connection.is_pubsub_link);
                self.now - time >= if is_link { LINK_IDLE_TIMEOUT } else { IDLE_TIMEOUT }
            };
            for (_, (id, _)) in connections.extract_if(.., is_idle).collect::<Vec<_>>() {
                self.clients.close_connection(host, id);
            }
        }
        *next_check_at
    }
}
