//! Requests of stock clients at a server that is not the primary of their partition.
//!
//! A library repeats a request that gets `MOVED`. Some repeat its whole pipeline, which applies the earlier writes twice, and
//! others let newer requests pass it. So the server passes such a request on to the primary, and relays the reply.
//!
//! | Module | Job |
//! |---|---|
//! | `pipelines` | What the server knows about the pipelines of a connection |
//! | `policy` | The choice among forwarding, `MOVED` and an error |
//! | `run_ends` | Finds the end of a pipeline of a library that repeats whole pipelines |
//! | `sessions` | Executes the forwarded requests in order and exactly once, with the native client |
//! | `transactions` | The form in which a transaction is forwarded |
//! | `tunnel` | The connections of that client, as byte streams over frames |
//! | `hub_tunnels` | The same for the links of the server's pub/sub hub |
//! | `barrier` | Keeps a direct request behind the requests that its client has sent to the former primary |
//! | `holds` | Keeps a forwarded write or a flush from taking effect after a command that follows its `UNCERTAIN` |
//!
//! See `docs/reference/connections.md` and `journal/forwarding.md`.

mod barrier;
pub(crate) mod holds;
mod hub_tunnels;
pub(crate) mod pipelines;
mod policy;
mod run_ends;
mod sessions;
mod transactions;
pub(crate) mod tunnel;

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, append_value, encode_frame, take_value};
use rushkv_types::{Address, ClusterId, Duration, Epoch, Instant, PartitionId, Random};
use serde::{Deserialize, Serialize};

use self::barrier::Barriers;
use self::holds::Holds;
use self::sessions::Sessions;
use self::tunnel::{AcceptedTunnels, TunnelEnd, TunnelId, TunnelMessage};
use crate::Server;
use crate::executor::waiting::Wait;

/// The interval at which requests that wait for other requests are tried again, and frames are retransmitted.
const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// The start of the body of a [`FrameKind::Forwarding`] frame. A [`Message`] follows.
#[derive(Serialize, Deserialize)]
struct Header<'a> {
    cluster: Option<ClusterId>,
    /// The peer address of the sender.
    sender: &'a str,
}

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Tunnel {
        id: TunnelId,
        receiver: TunnelEnd,
        #[serde(borrow)]
        message: TunnelMessage<'a>,
    },
    /// Asks a server to finish the requests for `partition` that it has received so far.
    Flush {
        id: u64,
        partition: PartitionId,
    },
    FlushReply {
        id: u64,
        partition: PartitionId,
        is_complete: bool,
    },
}

/// Another server, or this one, as the receiver of messages.
struct Peer {
    address: Address,
    /// The start of each frame.
    header: Vec<u8>,
}

impl Peer {
    fn send_message(&self, host: &mut dyn Host, message: &Message<'_>) {
        let mut frame = self.header.clone();
        append_value(&mut frame, message);
        // The bulk lane would queue each request behind the copies of the drain that has caused it.
        host.send_frame(&self.address, FrameLane::Control, &frame);
    }
}

/// The forwarding state of a server.
pub(crate) struct Forwarding {
    sessions: Sessions,
    accepted_tunnels: AcceptedTunnels,
    barriers: Barriers,
    holds: Holds,
    /// The configuration of each partition in which a forwarded request has failed.
    failed_epochs: BTreeMap<PartitionId, Epoch>,
    /// The partitions that may have requests in [`Wait::Forwarding`].
    awaited_partitions: BTreeSet<PartitionId>,
    /// The number of partitions that this server has lost.
    pub demotion_count: u32,
    /// Whether input follows the request that is being parsed.
    pub has_following_input: bool,
    stopping_since: Option<Instant>,
    next_tick_at: Instant,
    random: Random,
}

impl Forwarding {
    pub(crate) fn new(random: Random) -> Self {
        Self {
            sessions: Sessions::default(),
            accepted_tunnels: AcceptedTunnels::default(),
            barriers: Barriers::default(),
            holds: Holds::default(),
            failed_epochs: BTreeMap::new(),
            awaited_partitions: BTreeSet::new(),
            demotion_count: 0,
            has_following_input: false,
            stopping_since: None,
            next_tick_at: Instant::ZERO,
            random,
        }
    }

    /// Returns the reason to wait for a request of `partition` that must follow forwarded ones.
    fn begin_wait(&mut self, partition: PartitionId) -> Wait {
        self.awaited_partitions.insert(partition);
        Wait::Forwarding(partition)
    }
}

impl Server {
    fn encode_forwarding_header(&self) -> Vec<u8> {
        let (cluster, sender) = (self.replicator.get_cluster(), &self.settings.replication.info.peer_address);
        encode_frame(FrameKind::Forwarding, &Header { cluster, sender })
    }

    fn create_peer(&self, address: &str) -> Peer {
        Peer { address: address.to_owned(), header: self.encode_forwarding_header() }
    }

    /// Processes the `body` of a [`FrameKind::Forwarding`] frame.
    pub(crate) fn handle_forwarding_frame(&mut self, host: &mut dyn Host, mut body: &[u8]) {
        let Ok((Header { cluster, sender }, message)) = take_value(&mut body) else {
            return host.count_event("server_invalid_frame");
        };
        if cluster != self.replicator.get_cluster() {
            return;
        }
        match message {
            Message::Tunnel { id, receiver: TunnelEnd::Server, message } => {
                self.handle_tunnel_input(host, sender, id, message)
            }
            Message::Tunnel { id, receiver: TunnelEnd::Client, message } => {
                if let Some(message) = self.handle_hub_output(host, id, message) {
                    self.handle_tunnel_output(host, sender, id, message)
                }
            }
            Message::Flush { id, partition } => self.handle_flush(host, sender, id, partition),
            Message::FlushReply { id, partition, is_complete } => {
                self.handle_flush_reply(sender, id, partition, is_complete)
            }
        }
    }

    /// Stops waiting for the server with the peer `address`, whose connection was refused or reset.
    pub(crate) fn forget_forwarding_peer(&mut self, host: &mut dyn Host, address: &str) {
        self.forwarding.barriers.remove_forwarder(address);
        self.close_hub_tunnel(host, address);
        self.forwarding.sessions.close_tunnels(host, address, self.now);
    }

    /// Sends this turn's forwarded requests, delivers their replies, and returns the time by which it must be called again.
    #[inline]
    pub(crate) fn advance_forwarding(&mut self, host: &mut dyn Host) -> Instant {
        if self.is_stopping() {
            self.forwarding.stopping_since.get_or_insert(self.now);
        }
        let is_tick = self.now >= self.forwarding.next_tick_at;
        if is_tick {
            self.forwarding.next_tick_at = self.now + TICK_INTERVAL;
            while let Some(partition) = self.forwarding.awaited_partitions.pop_first() {
                self.waiting.wake_whole_queue(Wait::Forwarding(partition));
            }
        }
        let deadline = (self.advance_sessions(host))
            .min(self.advance_flushes(host))
            .min(self.advance_barriers(host, is_tick))
            .min(self.expire_tunnels(host));
        let Forwarding { sessions, barriers, awaited_partitions, next_tick_at, .. } = &self.forwarding;
        let needs_tick = sessions.has_requests() || barriers.is_active() || !awaited_partitions.is_empty();
        if needs_tick { deadline.min(*next_tick_at) } else { deadline }
    }
}
