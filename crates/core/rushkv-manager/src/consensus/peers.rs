//! What this manager knows about the others, and the rule that bounds the age of their frames.
//!
//! Every frame echoes the latest clock reading that its sender received from the addressee. The addressee
//! therefore knows, on its own clock, a time before which the frame did not exist, and drops a frame that
//! may be older than the *message lifetime*. Nothing that a manager sent before a restart can take effect
//! later than one lifetime after it.

use std::collections::BTreeMap;

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Address, ClusterId, Duration, Instant};

use super::wire::{Body, Envelope, Hello, Stamp};
use crate::state::{GroupId, ManagerId};

const MAX_PEER_COUNT: usize = 32;
/// One hello raises [`Announcement::round_trip`] by at most this part of the message lifetime.
const ROUND_TRIP_RISE_DIVISOR: u32 = 25;

/// A peer that has been silent for this long is forgotten.
const PEER_RETENTION: Duration = Duration::from_secs(10);

/// The latest hello of another manager.
#[derive(Clone, Debug)]
pub struct Announcement {
    pub id: ManagerId,
    pub group: Option<GroupId>,
    pub hello: Hello,
    /// A reading of this manager's clock that precedes the hello.
    pub not_before: Instant,
    /// The round trip, plus up to one interval between hellos. It rises slowly, so a pause hardly changes it.
    pub round_trip: Duration,
    stamp: Stamp,
    /// The sender belongs to another cluster than this manager.
    is_foreign: bool,
}

#[derive(Default)]
struct Peer {
    stamp: Stamp,
    heard_at: Instant,
    announcement: Option<Announcement>,
}

/// The other managers, by address.
pub struct Peers {
    own_address: Address,
    boot_id: u64,
    lifetime: Duration,
    peers: BTreeMap<Address, Peer>,
}

impl Peers {
    /// Creates an empty table for the run `boot_id`.
    pub fn new(own_address: Address, boot_id: u64, lifetime: Duration) -> Self {
        Self { own_address, boot_id, lifetime, peers: BTreeMap::new() }
    }

    /// Records the sender's stamp, and returns whether it is from another run than the previous frame.
    pub fn record_stamp(&mut self, envelope: &Envelope, now: Instant) -> bool {
        if !self.peers.contains_key(&envelope.sender) {
            if self.peers.len() == MAX_PEER_COUNT {
                return true;
            }
            self.peers.insert(envelope.sender.clone(), Peer::default());
        }
        let peer = self.peers.get_mut(&envelope.sender).expect("the peer was just inserted");
        let is_other_run = peer.stamp.boot_id != envelope.stamp.boot_id;
        if is_other_run || peer.stamp.time < envelope.stamp.time {
            peer.stamp = envelope.stamp;
        }
        peer.heard_at = now;
        is_other_run
    }

    /// Returns whether `envelope` was provably sent to this run within the message lifetime.
    pub fn is_fresh(&self, envelope: &Envelope, now: Instant) -> bool {
        envelope.echo.boot_id == self.boot_id && now - envelope.echo.time < self.lifetime
    }

    /// Keeps the hello of a fresh `envelope`, unless a later one has arrived.
    pub fn record_hello(&mut self, envelope: &Envelope, hello: &Hello, is_foreign: bool, now: Instant) {
        let Some(peer) = self.peers.get_mut(&envelope.sender) else { return };
        let stamp = envelope.stamp;
        if peer
            .announcement
            .as_ref()
            .is_some_and(|old| old.stamp.boot_id == stamp.boot_id && old.stamp.time > stamp.time)
        {
            return;
        }
        let (id, group, not_before) = (envelope.sender_id, envelope.group, envelope.echo.time);
        let previous_round_trip = peer.announcement.as_ref().map_or(Duration::ZERO, |old| old.round_trip);
        let round_trip =
            (now - not_before).min(previous_round_trip + self.lifetime / ROUND_TRIP_RISE_DIVISOR);
        peer.announcement =
            Some(Announcement { id, group, hello: hello.clone(), not_before, round_trip, stamp, is_foreign });
    }

    /// Iterates over the announcements that are younger than the message lifetime. A manager of another cluster counts
    /// as silent.
    pub fn iter_announcements(&self, now: Instant) -> impl Iterator<Item = (&Address, &Announcement)> {
        self.iter_all_announcements(now).filter(|(_, announcement)| !announcement.is_foreign)
    }

    /// Returns how many of the managers at `addresses` belong to each cluster.
    pub fn count_clusters(&self, addresses: &[Address], now: Instant) -> BTreeMap<ClusterId, usize> {
        let mut counts = BTreeMap::new();
        let peers = self.iter_all_announcements(now).filter(|(address, _)| addresses.contains(address));
        peers
            .filter_map(|(_, peer)| peer.group)
            .for_each(|group| *counts.entry(group.cluster).or_default() += 1);
        counts
    }

    fn iter_all_announcements(&self, now: Instant) -> impl Iterator<Item = (&Address, &Announcement)> {
        self.peers.iter().filter_map(move |(address, peer)| {
            let announcement = peer.announcement.as_ref()?;
            (now - announcement.not_before < self.lifetime).then_some((address, announcement))
        })
    }

    /// Returns the announcement of the manager at `address`, if it is younger than the message lifetime.
    pub fn find_announcement(&self, address: &str, now: Instant) -> Option<&Announcement> {
        self.iter_announcements(now).find(|(candidate, _)| *candidate == address).map(|(_, found)| found)
    }

    /// Returns the longest time since a frame from a manager of [`Self::iter_announcements`].
    pub fn measure_link_silence(&self, now: Instant) -> Duration {
        let silences = self.iter_announcements(now).map(|(address, _)| now - self.peers[address].heard_at);
        silences.max().unwrap_or_default()
    }

    /// Forgets silent peers, and returns the addresses of the rest.
    pub fn list_recent_addresses(&mut self, now: Instant) -> Vec<Address> {
        self.peers.retain(|_, peer| now - peer.heard_at < PEER_RETENTION);
        self.peers.keys().cloned().collect()
    }

    /// Sends `body` to the manager at `address`.
    pub fn send_body(
        &self,
        host: &mut dyn Host,
        address: &str,
        identity: (ManagerId, Option<GroupId>),
        body: Body,
    ) {
        let envelope = Envelope {
            sender: self.own_address.clone(),
            sender_id: identity.0,
            group: identity.1,
            stamp: Stamp { boot_id: self.boot_id, time: host.read_clock() },
            echo: self.peers.get(address).map(|peer| peer.stamp).unwrap_or_default(),
            body,
        };
        host.send_frame(address, FrameLane::Control, &encode_frame(FrameKind::Consensus, &envelope));
    }
}
