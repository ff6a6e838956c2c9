//! Per-pair state: batched output, leases in both directions, and failure suspicion.
//!
//! Two linked servers send each other a frame at least once per beacon interval. Each frame echoes the
//! latest send time received from the other side. The echo is a promise: its sender will not propose to
//! replace the receiver as primary, in any partition that it has acknowledged under the frame's
//! generation, until a grace period, plus the frame's slack, after it received the echoed frame. A backup starts a new generation
//! before it proposes itself, so beacons that resume afterwards revive no partition by themselves.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, append_frame, append_value};
use rushkv_types::{Address, ClusterMap, Duration, Instant, Member, PartitionId, StoreId, Version};

use crate::ReplicationSettings;
use crate::clock::{Clock, LatencyPeak, RunTime};
use crate::link_health::{
    LinkHealth, LinkSample, MAX_SLACK, SLACK_PER_BEACON, compute_grace_slack, compute_max_lease,
};
use crate::messages::{Envelope, FrameHeader};
use crate::wall_clock::WallSample;

/// A peer that has stayed admitted this long is no longer considered to be flapping.
const FLAP_RESET_PERIOD: Duration = Duration::from_secs(15);
/// The number of evictions from which the readmission is delayed.
const DELAYED_FLAP_COUNT: u32 = 3;
/// An eviction this soon after a readmission delays the next one, whatever the number.
const RELAPSE_PERIOD: Duration = Duration::from_secs(1);
const MAX_READMISSION_DELAY: Duration = Duration::from_secs(32);
/// Output buffers above this capacity are released after use.
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// A late peer that does not acknowledge the entry in question is reassessed after this period.
const LATENESS_TIMEOUT: Duration = Duration::from_secs(1);

/// A longer silence says nothing about the quality of the link.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type PeerIndex = usize;

#[derive(Clone, Copy, Debug)]
pub(crate) struct TimedEntry {
    pub partition: PartitionId,
    pub version: Version,
    pub time: RunTime,
}

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub member: Member,
    pub address: Address,
    /// Some local replica follows this peer or is followed by it.
    pub is_linked: bool,
    /// The map names this incarnation as the latest of a usable store.
    pub is_current: bool,
    pub last_sent_at: Instant,
    output: Vec<u8>,
    is_queued: bool,

    /// The latest `sent_at` received, on the peer's clock.
    peer_sent_at: Instant,
    /// When `peer_sent_at` was received.
    received_at: Instant,
    /// The slack of the lease that is granted for `peer_sent_at`.
    slack: Duration,
    /// When this server last received a frame for which it granted a lease, plus the slack of that lease.
    pub granted_at: RunTime,
    granted_generation: u64,
    /// Since when the peer has been unable to act as a primary although its frames arrive.
    ineffective_since: Option<RunTime>,
    is_refusing: bool,
    /// Half of the grace period has passed since `granted_at`.
    pub is_lapsing: bool,

    /// The peer's latest lease generation for this server.
    pub held_generation: u64,
    pub lease_deadline: Instant,
    latest_echo: Instant,
    /// When a frame last proved that both directions work, plus the slack.
    answered_at: RunTime,
    /// The slack of the latest lease from the peer.
    held_slack: Duration,
    pub network_slack_ms: u16,
    round_trip: Duration,
    pub link_sample: LinkSample,

    pub is_suspect: bool,
    is_unreachable: bool,
    /// An entry that the peer alone failed to sync in time, and when that was last observed.
    pub late_entry: Option<TimedEntry>,
    /// When the peer began to lag behind the other members, while there is a `late_entry`.
    pub lagging_since: RunTime,
    is_unfit: bool,
    is_isolated: bool,
    pub is_saturated: bool,
    is_backlogged: bool,
    pub disk_latency_ms: u8,
    flap_count: u32,
    is_eviction_counted: bool,
    pub readmit_at: RunTime,
    /// One prepare whose acknowledgement is being timed.
    pub latency_sample: Option<TimedEntry>,
    pub latency_peak: LatencyPeak,
    pub wall_sample: Option<WallSample>,
}

/// What a frame header changed.
#[derive(Default)]
pub(crate) struct HeaderChanges {
    pub has_new_generation: bool,
    pub needs_wall_clock_vote: bool,
    pub has_become_unfit: bool,
}

impl Peer {
    /// Returns whether writes must wait for a checkpoint of this peer. They never wait for a suspect.
    pub fn needs_backpressure(&self) -> bool {
        self.is_backlogged && !self.is_suspect
    }

    pub fn handle_header(
        &mut self,
        header: &FrameHeader,
        clock: &Clock,
        link_health: &LinkHealth,
        settings: &ReplicationSettings,
    ) -> HeaderChanges {
        let mut changes = HeaderChanges::default();
        let lease = settings.lease_period + Duration::from_millis(header.slack_ms.into()).min(MAX_SLACK);
        self.is_unreachable = false;
        if header.echo > self.latest_echo {
            self.latest_echo = header.echo;
            let echo_age = clock.now - header.echo;
            if header.echo >= clock.resumed_at {
                self.round_trip = echo_age.saturating_sub(Duration::from_micros(header.echo_delay_us.into()));
                self.link_sample.record_round_trip(self.round_trip);
            }
            // The silence timeout must end before the lease does.
            let slack = link_health
                .compute_slack(self.round_trip, header, settings)
                .min(lease - settings.lease_period);
            self.answered_at = self.answered_at.max(clock.run_time + slack);
            // A recent echo bounds the frame's age, so a frame that waited in a queue is not sampled.
            if echo_age < lease && self.is_linked {
                // The peer's clock may measure the delay 11/9 times as long as the local one.
                let max_age =
                    echo_age.saturating_sub(Duration::from_micros(u64::from(header.echo_delay_us) * 9 / 11));
                let previous =
                    self.wall_sample.replace(WallSample::new(header.wall_time, max_age, clock.now));
                changes.needs_wall_clock_vote = clock.wall.is_vote_due(clock.now)
                    || previous.is_none_or(|previous| !previous.is_recent(clock.now));
            }
        }
        if header.sent_at > self.peer_sent_at {
            (self.peer_sent_at, self.received_at) = (header.sent_at, clock.now);
            self.slack = link_health.compute_slack(self.round_trip, header, settings);
            self.held_slack = lease - settings.lease_period;
            changes.has_become_unfit = header.is_unfit && !self.is_unfit;
            self.is_unfit = header.is_unfit;
            self.is_isolated = header.is_isolated;
            self.network_slack_ms = header.network_slack_ms;
            self.is_saturated = header.is_saturated;
            self.is_backlogged = header.is_backlogged;
            self.link_sample.is_peer_impaired = Some(header.is_impaired);
            self.disk_latency_ms = header.disk_latency_ms;
            if !self.is_refusing {
                self.record_grant(clock.run_time);
            }
        }
        if header.generation > self.held_generation {
            self.held_generation = header.generation;
            self.lease_deadline = Instant::ZERO;
            changes.has_new_generation = true;
        }
        if header.generation == self.held_generation && header.is_granting && header.echo > Instant::ZERO {
            self.lease_deadline = self.lease_deadline.max(header.echo + lease);
        }
        changes
    }

    /// Starts the grace period of the lease that the next frame grants. An earlier one may end later.
    #[inline]
    fn record_grant(&mut self, now: RunTime) {
        let grace_slack = if self.slack.is_zero() { Duration::ZERO } else { compute_grace_slack(self.slack) };
        self.granted_at = self.granted_at.max(now + grace_slack);
    }

    /// Returns the slack that both ends consider necessary.
    fn get_common_slack(&self) -> Duration {
        self.slack.min(self.held_slack)
    }

    /// Returns the addition to the eviction timeout. A single slow link adds nothing, because its backup delays
    /// every write. It is a third of the slack, because a needless eviction costs less than a needless failover.
    pub fn get_lag_slack(&self, link_health: &LinkHealth) -> Duration {
        link_health.get_network_slack(self.network_slack_ms).min(self.get_common_slack()) / 3
    }

    /// Returns the longest interval between two frames to the peer. A congested network gets fewer beacons.
    pub fn get_beacon_interval(&self, settings: &ReplicationSettings) -> Duration {
        settings.beacon_interval + self.get_common_slack() / SLACK_PER_BEACON
    }

    /// Counts the `elapsed` time before `now` against the link, as far as an answer was overdue.
    pub fn check_link(&mut self, now: RunTime, elapsed: Duration, settings: &ReplicationSettings) {
        let overdue_duration = self.get_silence(now).saturating_sub(settings.beacon_interval * 3 / 2);
        self.link_sample.overdue_duration += overdue_duration.min(elapsed);
    }

    /// Ends a period, and returns its measurements unless the peer may be down.
    pub fn take_link_sample(&mut self, now: RunTime) -> Option<LinkSample> {
        let sample = std::mem::take(&mut self.link_sample);
        self.is_answering(now).then_some(sample)
    }

    /// Returns whether the peer has answered recently enough for its reports and its link's measurements to count.
    pub fn is_answering(&self, now: RunTime) -> bool {
        self.is_current && self.get_silence(now) < LINK_TIMEOUT
    }

    /// Notes that the peer has synced `partition` up to `version`. If it thereby stops being late, returns
    /// how long it has lagged.
    #[inline]
    pub fn record_progress(
        &mut self,
        partition: PartitionId,
        version: Version,
        now: RunTime,
    ) -> Option<Duration> {
        let is_covered = |entry: &mut TimedEntry| entry.partition == partition && entry.version <= version;
        if let Some(sample) = self.latency_sample.take_if(is_covered) {
            self.latency_peak.record_latency(now - sample.time, now);
        }
        self.late_entry.take_if(is_covered).map(|_| now - self.lagging_since)
    }

    /// Returns whether any frame of this incarnation has arrived.
    pub fn has_sent_frame(&self) -> bool {
        self.peer_sent_at > Instant::ZERO
    }

    /// Returns the time since a frame last proved that both directions work.
    pub fn get_silence(&self, now: RunTime) -> Duration {
        now - self.answered_at
    }

    pub fn is_silent(&self, now: RunTime, settings: &ReplicationSettings) -> bool {
        self.get_silence(now) > settings.get_silence_timeout()
    }

    /// Returns whether the peer has answered as recently as two unsynchronized beacon timers allow.
    pub fn is_prompt(&self, now: RunTime, settings: &ReplicationSettings) -> bool {
        self.get_silence(now) + settings.beacon_interval + settings.get_tick_interval()
            < settings.get_silence_timeout()
    }

    /// Reassesses the peer, and returns whether anything changed that replicas act on.
    pub fn update_suspicion(&mut self, now: RunTime, settings: &ReplicationSettings) -> bool {
        self.late_entry.take_if(|entry| now - entry.time > LATENESS_TIMEOUT);
        self.latency_sample.take_if(|sample| now - sample.time > settings.max_eviction_timeout);
        let is_lapsing = now - self.granted_at > settings.grace_period / 2;
        let has_started_lapsing = !std::mem::replace(&mut self.is_lapsing, is_lapsing) && is_lapsing;
        let is_suspect = !self.is_current
            || self.is_unfit
            || self.is_unreachable
            || self.late_entry.is_some()
            || self.round_trip > compute_max_lease(settings)
            || self.is_silent(now, settings);
        if is_suspect == self.is_suspect {
            return has_started_lapsing;
        }
        self.is_suspect = is_suspect;
        if is_suspect {
            self.is_eviction_counted = false;
            if now - self.readmit_at > FLAP_RESET_PERIOD {
                self.flap_count = 0;
            }
        } else {
            let exponent = self.flap_count.checked_sub(DELAYED_FLAP_COUNT);
            let delay = exponent.map_or(Duration::ZERO, |exponent| Duration::from_secs(1 << exponent.min(8)));
            self.readmit_at = self.readmit_at.max(now + delay.min(MAX_READMISSION_DELAY));
        }
        true
    }

    /// Counts an eviction toward the readmission delay, once per period of suspicion.
    pub fn record_eviction(&mut self, now: RunTime) {
        if !std::mem::replace(&mut self.is_eviction_counted, true) {
            let is_relapse = self.flap_count > 0 && now - self.readmit_at < RELAPSE_PERIOD;
            self.flap_count = (self.flap_count + 1).max(if is_relapse { DELAYED_FLAP_COUNT } else { 0 });
        }
    }

    /// Takes back the count of an eviction that a slightly longer timeout would have avoided.
    pub fn excuse_eviction(&mut self) {
        self.flap_count =
            self.flap_count.saturating_sub(std::mem::take(&mut self.is_eviction_counted).into());
    }

    /// Returns whether the peer is ineffective, but still receives leases for its frames.
    pub fn is_refusal_pending(&self, now: RunTime, settings: &ReplicationSettings) -> bool {
        self.ineffective_since.is_some() && now - self.granted_at < settings.grace_period / 2
    }

    /// Stops granting leases to a peer whose frames arrive but which cannot serve: it does not hear this
    /// server, its leases expire long before they arrive, or it needs a manager that only this server reaches. Its
    /// backups then take over. `manager_round_trip` is absent if no manager answers this server.
    pub fn update_refusal(
        &mut self,
        now: RunTime,
        manager_round_trip: Option<Duration>,
        settings: &ReplicationSettings,
    ) {
        let is_ineffective = manager_round_trip.is_some_and(|manager_round_trip| {
            // A delay on this server's own link is part of both round trips.
            let peer_delay = self.round_trip.saturating_sub(manager_round_trip);
            self.is_isolated
                || self.get_silence(now) > settings.grace_period
                || peer_delay > compute_max_lease(settings) * 3 / 2
        });
        let since = self.ineffective_since.unwrap_or(now);
        self.ineffective_since = is_ineffective.then_some(since);
        // A peer with a degraded link has already observed it for seconds.
        let is_confirmed = self.is_isolated && self.is_unfit || now - since > settings.grace_period * 3;
        let is_refusing = is_ineffective && is_confirmed;
        if self.is_refusing && !is_refusing {
            // The next frame grants a lease for a send time that was received during the refusal.
            self.record_grant(now);
        }
        self.is_refusing = is_refusing;
    }
}

/// The local flags that every frame carries.
#[derive(Clone, Copy)]
pub(crate) struct LocalState {
    pub member: Member,
    pub is_unfit: bool,
    pub network_slack: Duration,
    pub is_idle: bool,
    pub is_impaired: bool,
    pub is_backlogged: bool,
    pub is_isolated: bool,
    pub is_saturated: bool,
    pub disk_latency_ms: u8,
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
    bulk_output: Vec<(PeerIndex, Vec<u8>)>,
    last_generation: u64,
    frame: Vec<u8>,
}

impl Peers {
    pub fn find_peer(&self, member: Member) -> Option<PeerIndex> {
        self.indexes.get(&member).copied()
    }

    /// Returns the peer that sent a frame, or `None` if the map does not name that incarnation as current.
    #[inline]
    pub fn resolve_sender(&mut self, sender: Member, map: &ClusterMap, now: RunTime) -> Option<PeerIndex> {
        let position = self.current_links.binary_search_by_key(&sender.store, |link| link.0).ok();
        let linked = position.map(|position| self.current_links[position].1);
        (linked.filter(|&index| self.peers[index].member == sender))
            .or_else(|| map.is_current(sender).then(|| self.ensure_peer(sender, map, now)))
    }

    pub fn ensure_peer(&mut self, member: Member, map: &ClusterMap, now: RunTime) -> PeerIndex {
        if let Some(index) = self.find_peer(member) {
            return index;
        }
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.peers.push(Peer::default());
            self.peers.len() - 1
        });
        self.last_generation += 1;
        let is_current = map.is_current(member);
        self.peers[index] = Peer {
            member,
            address: map.stores[&member.store].info.peer_address.clone(),
            is_current,
            is_suspect: !is_current,
            granted_at: now,
            granted_generation: self.last_generation,
            ..Peer::default()
        };
        self.indexes.insert(member, index);
        index
    }

    /// Links exactly the peers in `linked`, and forgets unlinked peers that can never return.
    pub fn set_links(&mut self, mut linked: Vec<PeerIndex>, map: &ClusterMap, first_answer_at: RunTime) {
        linked.sort();
        linked.dedup();
        self.indexes.retain(|&member, &mut index| {
            let peer = &mut self.peers[index];
            let is_linked = linked.binary_search(&index).is_ok();
            if is_linked && !peer.is_linked {
                peer.answered_at = first_answer_at;
                (peer.round_trip, peer.link_sample) = Default::default();
                peer.ineffective_since = None;
                peer.is_unreachable = false;
                peer.is_unfit = false;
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
        self.bulk_output.retain(|(index, _)| !self.free_indexes.contains(index));
        let current = linked.iter().filter(|&&index| self.peers[index].is_current);
        self.current_links = current.map(|&index| (self.peers[index].member.store, index)).collect();
        self.current_links.sort_unstable();
        self.linked = linked;
    }

    /// Voids every lease granted to the peer. Queued acknowledgements are dropped, because they would
    /// otherwise travel under the new generation.
    pub fn start_generation(&mut self, index: PeerIndex) {
        self.last_generation += 1;
        self.peers[index].granted_generation = self.last_generation;
        self.peers[index].output.clear();
    }

    /// Marks the linked peers at `address` as unreachable, and returns whether that is new for any.
    pub fn mark_unreachable(&mut self, address: &str) -> bool {
        let peers = self.peers.iter_mut().filter(|peer| peer.is_linked && peer.address == address);
        peers
            .fold(false, |has_changes, peer| has_changes | !std::mem::replace(&mut peer.is_unreachable, true))
    }

    pub fn queue_beacon(&mut self, index: PeerIndex) {
        if !std::mem::replace(&mut self.peers[index].is_queued, true) {
            self.queued.push(index);
        }
    }

    #[inline]
    pub fn queue_message(&mut self, index: PeerIndex, envelope: &Envelope<'_>) {
        append_value(&mut self.peers[index].output, envelope);
        self.queue_beacon(index);
    }

    pub fn queue_bulk_message(&mut self, index: PeerIndex, envelope: &Envelope<'_>) {
        let mut output = Vec::new();
        append_value(&mut output, envelope);
        self.bulk_output.push((index, output));
    }

    /// Sends one frame to each peer with queued output, and one frame per bulk message.
    pub fn flush_output(&mut self, host: &mut dyn Host, clock: &Clock, local: LocalState) {
        let mut send_frame = |peer: &Peer, lane: FrameLane, messages: &[u8]| {
            let header = FrameHeader {
                sender: local.member,
                receiver: peer.member,
                sent_at: clock.now,
                echo: peer.peer_sent_at,
                echo_delay_us: u32::try_from((clock.now - peer.received_at).as_micros()).unwrap_or(u32::MAX),
                generation: peer.granted_generation,
                is_granting: !peer.is_refusing,
                slack_ms: peer.slack.as_millis() as u16,
                network_slack_ms: local.network_slack.as_millis() as u16,
                is_idle: local.is_idle,
                is_impaired: local.is_impaired,
                is_unfit: local.is_unfit,
                is_isolated: local.is_isolated,
                is_saturated: local.is_saturated,
                is_backlogged: local.is_backlogged,
                disk_latency_ms: local.disk_latency_ms,
                wall_time: clock.wall.get_local_time(clock.now),
            };
            self.frame.clear();
            append_frame(&mut self.frame, FrameKind::Peer, &header);
            self.frame.extend_from_slice(messages);
            host.send_frame(&peer.address, lane, &self.frame);
        };
        for index in self.queued.drain(..) {
            let peer = &mut self.peers[index];
            if peer.is_current {
                send_frame(peer, FrameLane::Control, &peer.output);
            }
            peer.output.clear();
            peer.output.shrink_to(RETAINED_BUFFER_BYTES);
            peer.is_queued = false;
            peer.last_sent_at = clock.now;
        }
        for (index, output) in self.bulk_output.drain(..) {
            send_frame(&self.peers[index], FrameLane::Bulk, &output);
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
