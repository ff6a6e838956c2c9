//! The connections to one peer on one lane, and the schedule for dialing it.

use rushkv_types::driver::FrameLane;
use rushkv_types::{Duration, Instant};

use super::PeerConnectionId;
use super::framing::SendQueue;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(160);

/// The state of the connection that this node opens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outbound {
    Absent,
    Resolving,
    Connecting(PeerConnectionId),
    Established(PeerConnectionId),
}

pub(super) struct Link {
    pub address: String,
    pub lane: FrameLane,
    /// If both nodes dial at once, both use the connection that the lower address opened.
    pub prefers_inbound: bool,
    pub outbound: Outbound,
    /// The latest authenticated connection that the peer opened.
    pub inbound: Option<PeerConnectionId>,
    /// Frames that wait for a connection.
    pub backlog: SendQueue,
    pub failure_count: u32,
    pub next_dial_time: Instant,
}

impl Link {
    pub fn new(address: &str, lane: FrameLane, own_address: &str) -> Self {
        Self {
            address: address.to_owned(),
            lane,
            prefers_inbound: address < own_address,
            outbound: Outbound::Absent,
            inbound: None,
            backlog: SendQueue::default(),
            failure_count: 0,
            next_dial_time: Instant::ZERO,
        }
    }

    /// Returns the connection on which frames are sent.
    #[inline]
    pub fn get_active_connection(&self) -> Option<PeerConnectionId> {
        match self.outbound {
            Outbound::Established(id) if !(self.prefers_inbound && self.inbound.is_some()) => Some(id),
            _ => self.inbound,
        }
    }

    /// Returns true if frames are waiting and no connection exists or is being opened.
    pub fn needs_dial(&self) -> bool {
        self.outbound == Outbound::Absent && self.backlog.get_byte_count() > 0
    }

    /// Drops the backlog and schedules the next attempt with exponential backoff.
    pub fn record_dial_failure(&mut self, now: Instant) {
        self.outbound = Outbound::Absent;
        self.backlog = SendQueue::default();
        self.next_dial_time = now + (MIN_BACKOFF * (1 << self.failure_count.min(10))).min(MAX_BACKOFF);
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Returns how long sent bytes may stay unacknowledged before the kernel drops the connection. Without
    /// this limit, TCP's retransmission backoff would keep a link down long after a network split heals.
    pub fn get_transmit_timeout(&self) -> Duration {
        Duration::from_secs(if self.lane == FrameLane::Control { 1 } else { 5 })
    }
}
