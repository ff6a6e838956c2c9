//! The table of other servers. It batches the messages to each one, and exchanges the header of every frame.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use rushkv_clock::{ClockSample, RemoteClock, SampleEffect};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, append_frame, append_value};
use rushkv_types::{Address, ClusterMap, Duration, Instant, Member, StoreId};

use super::frame_pacing::{FramePacer, LoopLoad};
use super::lease::{ClockComparison, LeaseGrantor, LeaseHolder};
use super::messages::{Envelope, FrameHeader};
use crate::clock::{Clock, RunTime};
use crate::cluster::frame_relay::Route;
use crate::health::classifier::Health;
use crate::health::peer::{PeerMonitor, SelfReport};
use crate::storage::write_limit::{WriteLimit, WritePacer};
use crate::{ClockStop, FramePacing, ReplicationSettings};

/// Output buffers above this capacity are released after use.
const RETAINED_BUFFER_BYTES: usize = 1 << 20;
/// A frame takes no further entry from this size on, which keeps it far below `MAX_FRAME_BYTES`.
const MAX_OUTPUT_BYTES: usize = 8 << 20;
/// The wall clock of a frame whose echo is older than this, plus the timeout, is not sampled.
const MAX_SAMPLED_ECHO_AGE: Duration = Duration::from_millis(125);

pub(crate) type PeerIndex = usize;

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub member: Member,
    pub address: Address,
    /// Some local replica follows this peer or is followed by it.
    pub is_linked: bool,
    /// The map names this incarnation as the latest of a usable store.
    pub is_current: bool,
    pub health: Health,
    /// The highest revision of the peer's map that a frame has named.
    pub map_revision: u64,
    pub holder: LeaseHolder,
    /// When a frame last extended the lease, and so yielded a sample of the wall clock.
    pub renewed_at: Instant,
    pub grantor: LeaseGrantor,
    pub monitor: PeerMonitor,
    /// The store that is probed for comparison when this primary of a local backup is late.
    pub reference: Option<StoreId>,
    pub route: Option<Box<Route>>,
    pub write_pacer: WritePacer,
    /// The uncommitted entries of the local primaries that this member has not synced.
    pub unacknowledged_bytes: u64,
    pub wall_clock: RemoteClock,
    clock_comparison: ClockComparison,
    frame_pacer: FramePacer,
    output: Vec<u8>,
    is_queued: bool,
}

/// What a frame header changed.
#[derive(Default)]
pub(crate) struct HeaderChanges {
    /// A lease was extended, or a fence may have ended.
    pub has_progress: bool,
    /// The peer's health must be classified again.
    pub has_health_change: bool,
    pub local_clock_stop: Option<ClockStop>,
    pub sample_effect: SampleEffect,
}

impl Peer {
    /// Returns the limit of writes while the engine of this peer is behind. The report of a silent peer is outdated.
    pub fn get_write_limit(&self) -> Option<WriteLimit> {
        self.monitor.report.write_limit.filter(|_| self.health != Health::Unreachable)
    }

    pub fn has_full_disk(&self) -> bool {
        self.monitor.report.is_disk_full && self.health != Health::Unreachable
    }

    /// Makes the route to this peer, which is created inactive if absent, pass through `relay`.
    pub fn set_relay(&mut self, relay: Member, map: &ClusterMap) -> &mut Route {
        let address = map.stores[&relay.store].info.peer_address.clone();
        let (local_request_at, remote_request_at) = self
            .route
            .as_ref()
            .map_or((None, None), |route| (route.local_request_at, route.remote_request_at));
        self.route.insert(Box::new(Route { relay, address, local_request_at, remote_request_at }))
    }

    /// Returns the longest time for which a frame waits for the answer to an earlier probe.
    #[inline]
    pub fn get_max_frame_delay(&self) -> Duration {
        self.frame_pacer.max_delay
    }

    /// Returns whether further entries must wait for a later frame.
    #[inline]
    pub fn is_output_full(&self) -> bool {
        self.output.len() >= MAX_OUTPUT_BYTES
    }

    #[inline]
    pub fn handle_header(&mut self, header: &FrameHeader, clock: &mut Clock, revision: u64) -> HeaderChanges {
        let FrameHeader { sent_at, echo, .. } = *header;
        if let Some(request) = header.lease_request {
            self.grantor.grant_lease(request, sent_at, clock.now);
        }
        self.frame_pacer.record_received_frame(echo, header.receiver < header.sender, clock.now);
        let is_renewal = self.holder.accept_grant(header.grant, revision);
        let mut changes = HeaderChanges {
            local_clock_stop: (self.clock_comparison.detect_stop(echo.time, sent_at, clock.now))
                .then(|| self.clock_comparison.measure_stop(sent_at, clock.now)),
            has_progress: is_renewal || header.map_revision > self.map_revision,
            has_health_change: header.report.has_other_fitness(self.monitor.report),
            sample_effect: SampleEffect::None,
        };
        self.map_revision = self.map_revision.max(header.map_revision);
        let echo_age = clock.now - echo.time;
        // A recent echo bounds the frame's age, so a frame that waited in a queue is not sampled. Any sample is
        // better than none. A primary takes a renewal for a comparison of the clocks, so each one is sampled.
        if self.monitor.record_frame(sent_at, echo, header.report, clock)
            && (is_renewal
                || echo_age < MAX_SAMPLED_ECHO_AGE + self.monitor.timeout
                || clock.wall.needs_any_sample())
            && self.is_linked
        {
            // The peer's clock may measure the delay 11/9 times as long as the local one.
            let max_age = echo_age.saturating_sub(Duration::from_micros(u64::from(echo.delay_us) * 9 / 11));
            let sample = ClockSample::new(header.wall_time, Some(sent_at), max_age, clock.now);
            changes.sample_effect = clock.wall.record_sample(&mut self.wall_clock, sample);
        }
        if is_renewal {
            self.renewed_at = clock.now;
        }
        changes
    }

    fn build_header(&mut self, sender: &Sender<'_>) -> FrameHeader {
        let Sender { member, map_revision, report, clock, settings } = *sender;
        let echo = self.monitor.take_echo(clock);
        self.frame_pacer.record_sent_frame(echo, clock.now);
        let request_lease = || {
            let length = match clock.wall.is_local_clock_erratic() {
                true => Duration::ZERO,
                false => settings.compute_lease_length(self.monitor.timeout),
            };
            self.holder.request_lease(clock.now, length)
        };
        FrameHeader {
            sender: member,
            receiver: self.member,
            sent_at: clock.now,
            map_revision,
            lease_request: self.monitor.is_active(clock.run_time).then(request_lease),
            grant: self.grantor.get_grant(),
            echo,
            report,
            wall_time: clock.wall.get_local_time(clock.now),
        }
    }
}

/// The state of this server that goes into every header.
#[derive(Clone, Copy)]
pub(crate) struct Sender<'a> {
    pub member: Member,
    pub map_revision: u64,
    pub report: SelfReport,
    pub clock: &'a Clock,
    pub settings: &'a ReplicationSettings,
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    peers: Vec<Peer>,
    indexes: BTreeMap<Member, PeerIndex>,
    free_indexes: Vec<PeerIndex>,
    pub linked: Vec<PeerIndex>,
    /// The linked peers that are current, sorted. Every received frame is looked up here.
    current_links: Vec<(StoreId, PeerIndex)>,
    queued: Vec<PeerIndex>,
    /// The queued frames that wait for their [`FramePacer`].
    delayed: Vec<PeerIndex>,
    pub loop_load: LoopLoad,
    bulk_output: Vec<(PeerIndex, Vec<u8>)>,
    frame: Vec<u8>,
}

impl Peers {
    pub fn find_peer(&self, member: Member) -> Option<PeerIndex> {
        self.indexes.get(&member).copied()
    }

    /// Returns the latest incarnation of `store`, if it is linked.
    #[inline]
    pub fn find_link(&self, store: StoreId) -> Option<PeerIndex> {
        let position = self.current_links.binary_search_by_key(&store, |link| link.0).ok()?;
        Some(self.current_links[position].1)
    }

    pub fn get_linked_indices(&self) -> &[PeerIndex] {
        &self.linked
    }

    pub fn iter_linked(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.linked.iter().map(|&index| &self.peers[index])
    }

    /// Iterates over the current peers, including those that are not linked.
    pub fn iter_current(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().filter(|peer| peer.is_current)
    }

    /// Returns the peer that sent a frame, or `None` if the map does not name that incarnation as current.
    #[inline]
    pub fn resolve_sender(&mut self, sender: Member, map: &ClusterMap) -> Option<PeerIndex> {
        (self.find_link(sender.store).filter(|&index| self.peers[index].member == sender))
            .or_else(|| map.is_current(sender).then(|| self.ensure_peer(sender, map)))
    }

    pub fn ensure_peer(&mut self, member: Member, map: &ClusterMap) -> PeerIndex {
        if let Some(index) = self.find_peer(member) {
            return index;
        }
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.peers.push(Peer::default());
            self.peers.len() - 1
        });
        let is_current = map.is_current(member);
        self.peers[index] = Peer {
            member,
            address: map.stores[&member.store].info.peer_address.clone(),
            is_current,
            health: if is_current { Health::Healthy } else { Health::Unreachable },
            ..Peer::default()
        };
        self.indexes.insert(member, index);
        index
    }

    /// Links exactly the peers in `linked`, and forgets unlinked peers that can never return.
    pub fn set_links(&mut self, mut linked: Vec<PeerIndex>, map: &ClusterMap) {
        linked.sort();
        linked.dedup();
        self.indexes.retain(|&member, &mut index| {
            let peer = &mut self.peers[index];
            let is_linked = linked.binary_search(&index).is_ok();
            if peer.is_linked && !is_linked {
                peer.monitor.restart_watch();
                peer.health = Health::Healthy;
            }
            peer.is_linked = is_linked;
            peer.is_current = map.is_current(member);
            let is_retained = is_linked || peer.is_current;
            if !is_retained {
                self.free_indexes.push(index);
            }
            is_retained
        });
        self.queued.retain(|index| !self.free_indexes.contains(index));
        self.delayed.retain(|index| !self.free_indexes.contains(index));
        self.bulk_output.retain(|(index, _)| !self.free_indexes.contains(index));
        let current = linked.iter().filter(|&&index| self.peers[index].is_current);
        self.current_links = current.map(|&index| (self.peers[index].member.store, index)).collect();
        self.current_links.sort_unstable();
        self.linked = linked;
    }

    /// Marks the linked peers at `address` as reset, and returns whether that is new for any.
    pub fn mark_reset(&mut self, address: &str, now: RunTime) -> bool {
        let peers = self.peers.iter_mut().filter(|peer| peer.is_linked && peer.address == address);
        // The direct link of a peer with a route is known to have failed.
        let peers = peers.filter(|peer| peer.route.as_ref().is_none_or(|route| !route.is_active(now)));
        peers.fold(false, |has_changes, peer| {
            has_changes | !std::mem::replace(&mut peer.monitor.is_reset, true)
        })
    }

    pub fn reset_unacknowledged_bytes(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.unacknowledged_bytes = 0);
    }

    pub fn drop_leases(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.holder.drop_lease());
    }

    /// Sends the peer a frame in this turn or after its delay, even if it has no messages.
    #[inline]
    pub fn queue_frame(&mut self, index: PeerIndex) {
        if !std::mem::replace(&mut self.peers[index].is_queued, true) {
            self.queued.push(index);
        }
    }

    pub fn queue_frames_to_all(&mut self) {
        (0..self.linked.len()).for_each(|position| self.queue_frame(self.linked[position]));
    }

    pub fn queue_probe(&mut self, index: PeerIndex, clock: &Clock) {
        self.peers[index].monitor.start_probe(clock);
        self.queue_frame(index);
    }

    pub fn queue_due_probes(&mut self, clock: &Clock) {
        for position in 0..self.current_links.len() {
            let index = self.current_links[position].1;
            let monitor = &self.peers[index].monitor;
            if monitor.is_watched(clock.run_time) && monitor.is_probe_due(clock) {
                self.queue_probe(index, clock);
            }
        }
    }

    #[inline]
    pub fn queue_message(&mut self, index: PeerIndex, envelope: &Envelope<'_>) {
        self.defer_message(index, envelope);
        self.queue_frame(index);
    }

    /// Adds a message to the next frame to the peer, whenever that is sent.
    #[inline]
    pub fn defer_message(&mut self, index: PeerIndex, envelope: &Envelope<'_>) {
        append_value(&mut self.peers[index].output, envelope);
    }

    /// Adds a message to each frame that leaves in this turn. Call [`Self::delay_frames`] first.
    pub fn append_to_queued_frames(&mut self, envelope: &Envelope<'_>) {
        self.queued.iter().for_each(|&index| append_value(&mut self.peers[index].output, envelope));
    }

    pub fn queue_bulk_message(&mut self, index: PeerIndex, envelope: &Envelope<'_>) {
        let mut output = Vec::new();
        append_value(&mut output, envelope);
        self.bulk_output.push((index, output));
        // A queued probe would otherwise leave on the bulk lane.
        self.peers[index].frame_pacer.release_frame();
    }

    /// Excludes the frames that must wait from the output of this turn, and returns the earliest time at which one is due.
    #[inline]
    pub fn delay_frames(&mut self, pacing: FramePacing, clock: &Clock) -> Instant {
        let mut deadline = Instant::NEVER;
        self.queued.append(&mut self.delayed);
        self.queued.retain(|&index| {
            let peer = &mut self.peers[index];
            let tail = peer.monitor.window.get_tail(clock.run_time);
            peer.frame_pacer.update_max_delay(pacing, tail, self.loop_load.is_busy, clock.now);
            let release_time = peer.frame_pacer.get_release_time(peer.output.len());
            if release_time > clock.now {
                self.delayed.push(index);
                deadline = deadline.min(release_time);
            }
            release_time <= clock.now
        });
        deadline
    }

    pub fn has_output(&self) -> bool {
        !self.queued.is_empty() || !self.bulk_output.is_empty()
    }

    /// Sends one frame to each peer with queued output, and one frame per bulk message.
    pub fn flush_output(&mut self, host: &mut dyn Host, sender: &Sender<'_>) {
        let mut send_frame = |header: FrameHeader, peer: &Peer, lane: FrameLane, messages: &[u8]| {
            self.frame.clear();
            append_frame(&mut self.frame, FrameKind::Peer, &header);
            self.frame.extend_from_slice(messages);
            host.send_frame(&peer.address, lane, &self.frame);
            if let Some(route) = &peer.route
                && lane == FrameLane::Control
                && route.is_active(sender.clock.run_time)
            {
                route.send_frame(host, sender.member, peer.member, &self.frame, sender.clock.run_time);
            }
        };
        for index in self.queued.drain(..) {
            let peer = &mut self.peers[index];
            if peer.is_current {
                send_frame(peer.build_header(sender), peer, FrameLane::Control, &peer.output);
            }
            peer.output.clear();
            peer.output.shrink_to(RETAINED_BUFFER_BYTES);
            peer.is_queued = false;
        }
        for (index, output) in self.bulk_output.drain(..) {
            let peer = &mut self.peers[index];
            send_frame(peer.build_header(sender), peer, FrameLane::Bulk, &output);
        }
        self.frame.clear();
        self.frame.shrink_to(RETAINED_BUFFER_BYTES);
    }
}

impl Index<PeerIndex> for Peers {
    type Output = Peer;

    fn index(&self, index: PeerIndex) -> &Peer {
        &self.peers[index]
    }
}

impl IndexMut<PeerIndex> for Peers {
    fn index_mut(&mut self, index: PeerIndex) -> &mut Peer {
        &mut self.peers[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_of_a_slow_member_apply() {
        let write_limit = Some(WriteLimit::from_free_memory(0));
        let mut peer = Peer { health: Health::Slow, ..Peer::default() };
        peer.monitor.report = SelfReport { is_disk_full: true, write_limit, ..SelfReport::default() };
        assert_eq!((peer.has_full_disk(), peer.get_write_limit()), (true, write_limit));
        peer.health = Health::Unreachable;
        assert_eq!((peer.has_full_disk(), peer.get_write_limit()), (false, None));
    }
}
