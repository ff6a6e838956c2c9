//! Pushes the changes of the map to the servers.
//!
//! The stores that a change involves receive it in the same turn. A *sweep* then updates all others: promptly after a failover,
//! of which clients learn from arbitrary servers, and otherwise within a heartbeat interval.
//!
//! In a large cluster, a sweep divides the servers into groups. The leader updates one *relay* in each, which updates the rest
//! from its own [`ChangeLog`]. A burst of changes that involves most stores also goes that way. The servers' messages name their
//! revisions, so a server that a relay has missed receives its delta directly.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_types::change_log::{ChangeLog, Recipients};
use rushkv_types::control::ManagerReply;
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::{Address, ClusterMap, Duration, FeatureVersion, Instant, PartitionId, StoreId};

use crate::ManagerSettings;
use crate::leader::{HEARTBEAT_WINDOW, encode_server_frame};
use crate::state::{ClusterState, Effects};

const MAX_SUBSCRIBER_COUNT: usize = 16_384;
/// A server that has been silent for this long receives no pushes; it catches up at its next message.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(1);

/// The interval between prompt sweeps, and between the others.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(2);
const SWEEP_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(25);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_millis(200);
/// The failovers of one fault commit separately, so this many prompt sweeps of a large cluster may follow at a shorter interval.
const EARLY_SWEEP_COUNT: u32 = 4;
const EARLY_SWEEP_INTERVAL: Duration = Duration::from_millis(10);
/// The least interval once the direct bytes are used up. Each sweep wakes every server.
const BURST_SWEEP_INTERVAL: Duration = Duration::from_millis(25);
const MAX_FRAMES_PER_TURN: usize = 64;
/// The assumed speed of the leader's link, 64 MB/s. Large maps are sent no faster, so they do not queue in
/// front of heartbeat replies and Raft messages, and are not mistaken for lost and sent again.
const SEND_TIME_PER_BYTE: Duration = Duration::from_nanos(16);
const MAX_LINK_BACKLOG: Duration = Duration::from_millis(16);
/// The pause after a turn that reached its bound.
const TURN_PAUSE: Duration = Duration::from_micros(500);

/// The bytes per period that stores receive directly although relays exist. They suffice for several failed servers, and bound
/// the repetitions for servers that are merely slow.
const DIRECT_BYTES_PER_PERIOD: usize = 256 << 10;
const DIRECT_PERIOD: Duration = Duration::from_secs(1);

/// A delta is sent again when the server still lacks it after this time per hop, plus the time for its bytes.
const RESEND_TIMEOUT: Duration = Duration::from_millis(20);
const RESEND_TIMEOUT_PER_KIB: Duration = Duration::from_micros(250);

/// A relay sends to one server after the other, but this much faster than [`RESEND_TIMEOUT_PER_KIB`] allows for one.
const RELAY_SPEEDUP: usize = 8;

/// A direct delta starts at the revision that the server has confirmed, if that is at most this old. It
/// then applies even if an earlier delta was lost.
const MAX_REPEATED_REVISION_COUNT: u64 = 64;

/// A store that has lost this many deltas in a row may receive nothing. The time for a delta's bytes doubles as often.
const MAX_LOSS_COUNT: u32 = 2;
const MAX_LATE_COUNT: u32 = 4;

#[derive(Default)]
struct Subscriber {
    address: Address,
    heard_at: Instant,
    confirmed_revision: u64,
    sent_revision: u64,
    /// The oldest unconfirmed delta's revision, and the time at which it counts as lost.
    outstanding: Option<(u64, Instant)>,
    /// The relay of the latest delta.
    relay: Option<StoreId>,
    /// The recent relayed deltas that have timed out. Each doubles that timeout, because most were only late.
    late_count: u32,
    /// The direct deltas that have timed out since the server last confirmed one.
    loss_count: u32,
    is_urgent: bool,
    /// As a relay it has missed a server while it was silent, and it still is.
    is_doubted: bool,
}

impl Subscriber {
    fn is_lagging(&self, revision: u64, now: Instant) -> bool {
        self.sent_revision < revision && now - self.heard_at < SUBSCRIPTION_TIMEOUT
    }

    /// Returns whether a delta from the confirmed revision repeats little. The initial placement is one large revision.
    fn is_repetition_small(&self, now: Instant) -> bool {
        self.outstanding.is_none_or(|(_, lost_at)| lost_at - now <= 3 * RESEND_TIMEOUT)
            && self.sent_revision - self.confirmed_revision <= MAX_REPEATED_REVISION_COUNT
    }

    /// Returns the base of a delta through `relay`. It can overtake those that are on another way, so it repeats them.
    fn choose_base(&self, relay: Option<StoreId>, now: Instant) -> u64 {
        match relay != self.relay || relay.is_none() && self.is_repetition_small(now) {
            true => self.confirmed_revision,
            false => self.sent_revision,
        }
    }

    /// Records that the delta to `revision` is on its way through `relay`, and needs the time of `byte_count` bytes.
    fn record_delta(&mut self, revision: u64, relay: Option<StoreId>, byte_count: usize, now: Instant) {
        let transfer_time = RESEND_TIMEOUT_PER_KIB * (byte_count >> 10) as u32 * (1 << self.loss_count);
        let lost_at = now + RESEND_TIMEOUT * relay.map_or(1, |_| 2 << self.late_count) + transfer_time;
        let (expected, earlier_lost_at) = self.outstanding.unwrap_or((revision, lost_at));
        self.outstanding =
            Some((expected, if transfer_time > RESEND_TIMEOUT { lost_at } else { earlier_lost_at }));
        (self.sent_revision, self.relay) = (revision, relay);
    }
}

/// The published map, the servers' revisions, and the queues of those that lag.
pub struct Publisher {
    /// It follows the state whenever a delta is sent, so that the changes in between share one patch.
    map: ClusterMap,
    changes: ChangeLog,
    changed_stores: BTreeSet<StoreId>,
    changed_partitions: BTreeSet<PartitionId>,
    /// The frames that lead to `map`, by base revision. Emptied when the queues are.
    cached_frames: BTreeMap<u64, Vec<u8>>,

    subscribers: BTreeMap<StoreId, Subscriber>,
    max_direct_server_count: usize,
    urgent_queue: VecDeque<StoreId>,
    /// The groups that the current sweep has not reached.
    sweep_queue: VecDeque<Vec<StoreId>>,
    needs_prompt_sweep: bool,
    /// The revision and the time at the start of the latest sweep.
    last_sweep: (u64, Instant),
    /// The time of the next prompt sweep, if none had been early.
    regular_sweep_at: Instant,
    /// The bytes that remain of [`DIRECT_BYTES_PER_PERIOD`], and the end of the period.
    direct_budget: (usize, Instant),
    /// When the frames sent so far will have left the link.
    link_idle_at: Instant,
}

impl Publisher {
    /// Creates the publisher of a leader whose term starts with `state`.
    pub fn new(settings: &ManagerSettings, state: &ClusterState) -> Self {
        Self {
            map: state.map.clone(),
            changes: state.create_change_log(),
            changed_stores: BTreeSet::new(),
            changed_partitions: BTreeSet::new(),
            cached_frames: BTreeMap::new(),
            subscribers: BTreeMap::new(),
            max_direct_server_count: settings.max_direct_server_count,
            urgent_queue: VecDeque::new(),
            sweep_queue: VecDeque::new(),
            needs_prompt_sweep: false,
            last_sweep: (state.map.revision, Instant::ZERO),
            regular_sweep_at: Instant::ZERO,
            direct_budget: (0, Instant::ZERO),
            link_idle_at: Instant::ZERO,
        }
    }

    /// Records what the commands of this turn have changed.
    pub fn record_effects(&mut self, effects: &Effects) {
        self.changed_stores.extend(&effects.changed_stores);
        self.changed_partitions.extend(&effects.changed_partitions);
        effects.involved_stores.iter().for_each(|store| self.prioritize_store(*store));
        self.needs_prompt_sweep |= effects.has_unannounced_primary || effects.has_awaited_revision;
    }

    /// Records that the server at `address` has the map at `revision`.
    pub fn record_revision(&mut self, store: StoreId, address: &str, revision: u64, now: Instant) {
        if self.subscribers.len() >= MAX_SUBSCRIBER_COUNT && !self.subscribers.contains_key(&store) {
            self.subscribers.retain(|_, subscriber| now - subscriber.heard_at < SUBSCRIPTION_TIMEOUT);
            return;
        }
        let subscriber = self.subscribers.entry(store).or_default();
        address.clone_into(&mut subscriber.address);
        (subscriber.heard_at, subscriber.is_doubted) = (now, false);
        subscriber.confirmed_revision = revision;
        subscriber.sent_revision = subscriber.sent_revision.max(revision);
        let (former_revision, mut failed_relay) = (subscriber.sent_revision, None);
        match subscriber.outstanding {
            Some((expected, lost_at)) if revision < expected && now < lost_at => return,
            // Later deltas may be in flight; the next message shows whether they arrived.
            Some((expected, lost_at)) if revision >= expected => {
                subscriber.loss_count = 0;
                subscriber.outstanding = (revision < subscriber.sent_revision).then(|| {
                    (
                        subscriber.sent_revision,
                        lost_at.max(now + RESEND_TIMEOUT * (2 << subscriber.late_count)),
                    )
                });
                if subscriber.outstanding.is_none() {
                    subscriber.late_count = subscriber.late_count.saturating_sub(1);
                }
            }
            outstanding => {
                failed_relay = subscriber.relay.filter(|_| outstanding.is_some());
                subscriber.late_count =
                    MAX_LATE_COUNT.min(subscriber.late_count + u32::from(failed_relay.is_some()));
                let is_direct_loss = outstanding.is_some() && failed_relay.is_none();
                subscriber.loss_count = MAX_LOSS_COUNT.min(subscriber.loss_count + u32::from(is_direct_loss));
                (subscriber.sent_revision, subscriber.outstanding) = (revision, None);
            }
        }
        if subscriber.sent_revision < self.last_sweep.0.max(former_revision) {
            self.prioritize_store(store);
        }
        if let Some(relay) = failed_relay.and_then(|relay| self.subscribers.get_mut(&relay)) {
            relay.is_doubted = relay.outstanding.is_some() && now - relay.heard_at >= 2 * RESEND_TIMEOUT;
        }
    }

    /// Returns whether several deltas in a row have been sent to `store` without effect.
    pub fn has_lost_deltas(&self, store: StoreId) -> bool {
        self.subscribers.get(&store).is_some_and(|subscriber| subscriber.loss_count >= MAX_LOSS_COUNT)
    }

    /// Sends `store` the latest map ahead of the sweep.
    pub fn prioritize_store(&mut self, store: StoreId) {
        if let Some(subscriber) = self.subscribers.get_mut(&store)
            && !std::mem::replace(&mut subscriber.is_urgent, true)
        {
            self.urgent_queue.push_back(store);
        }
    }

    /// Returns whether a running server has not registered yet.
    pub fn has_unregistered_server(&self, state: &ClusterState, now: Instant) -> bool {
        self.subscribers.iter().any(|(store, subscriber)| {
            now - subscriber.heard_at < SUBSCRIPTION_TIMEOUT && !state.map.stores.contains_key(store)
        })
    }

    /// Sends the deltas that are due, and returns the time of the next required call.
    pub fn send_deltas(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        now: Instant,
    ) -> Instant {
        if self.link_idle_at > now + MAX_LINK_BACKLOG {
            return now + (self.link_idle_at - now - MAX_LINK_BACKLOG);
        }
        if now >= self.direct_budget.1 {
            self.direct_budget = (DIRECT_BYTES_PER_PERIOD, now + DIRECT_PERIOD);
        }
        let mut frame_count = 0;
        while frame_count < MAX_FRAMES_PER_TURN && self.link_idle_at <= now + MAX_LINK_BACKLOG {
            let byte_count = if let Some(store) = self.urgent_queue.pop_front() {
                self.update_urgent_store(host, state, own_address, store, now)
            } else if let Some(group) = self.sweep_queue.pop_front() {
                self.update_group(host, state, own_address, group, now)
            } else if now >= self.get_sweep_time(state) {
                self.start_sweep(state, now);
                0
            } else {
                self.cached_frames.clear();
                return self.get_sweep_time(state);
            };
            if byte_count > 0 {
                frame_count += 1;
                self.link_idle_at = self.link_idle_at.max(now) + SEND_TIME_PER_BYTE * byte_count as u32;
            }
        }
        now + TURN_PAUSE
    }

    fn start_sweep(&mut self, state: &ClusterState, now: Instant) {
        if std::mem::take(&mut self.needs_prompt_sweep) {
            self.regular_sweep_at = self.regular_sweep_at.max(now) + self.get_regular_interval();
        }
        (self.last_sweep, self.sweep_queue) = ((state.map.revision, now), self.list_groups(state));
    }

    fn get_regular_interval(&self) -> Duration {
        SWEEP_INTERVAL_PER_SUBSCRIBER * self.subscribers.len() as u32
    }

    fn get_sweep_time(&self, state: &ClusterState) -> Instant {
        let (revision, time) = self.last_sweep;
        match self.needs_prompt_sweep {
            true => {
                let is_burst = self.direct_budget.0 == 0 && self.has_relays(state);
                let min_interval = if is_burst { BURST_SWEEP_INTERVAL } else { MIN_SWEEP_INTERVAL };
                let interval = self.get_regular_interval();
                let rate_delay = (self.regular_sweep_at - time).saturating_sub(interval * EARLY_SWEEP_COUNT);
                time + min_interval.max(interval.min(EARLY_SWEEP_INTERVAL)).max(rate_delay)
            }
            false if revision < state.map.revision => time + MAX_SWEEP_INTERVAL,
            false => Instant::NEVER,
        }
    }

    fn has_relays(&self, state: &ClusterState) -> bool {
        self.subscribers.len() > self.max_direct_server_count
            && state.get_feature_version() >= FeatureVersion::V1
    }

    /// Divides the stores into groups. Silent ones count too, so that a failure or a start does not change the relays' connections.
    fn list_groups(&self, state: &ClusterState) -> VecDeque<Vec<StoreId>> {
        let other_stores =
            self.subscribers.keys().copied().filter(|&store| state.map.get_current_member(store).is_none());
        let stores: Vec<_> = state.map.iter_current_stores().chain(other_stores).collect();
        let group_size = if self.has_relays(state) { stores.len().isqrt() + 1 } else { 1 };
        stores.chunks(group_size).map(<[_]>::to_vec).collect()
    }

    /// Returns the first working store of `group` that needs only patches, and has not failed as a relay.
    fn choose_relay(&self, group: &[StoreId], now: Instant) -> Option<StoreId> {
        let rank_store = |store: &StoreId| {
            let subscriber = self.subscribers.get(store)?;
            let (silence, base) = (now - subscriber.heard_at, subscriber.sent_revision);
            let needs_records = base < self.map.revision && !self.changes.has_patches_from(base);
            let is_unreliable = silence >= HEARTBEAT_WINDOW || subscriber.loss_count >= MAX_LOSS_COUNT;
            (silence < SUBSCRIPTION_TIMEOUT).then_some((
                is_unreliable,
                subscriber.is_doubted,
                needs_records,
                *store,
            ))
        };
        group.iter().filter_map(rank_store).min().map(|rank| rank.3)
    }

    /// Makes `self.map` equal to that of `state`.
    fn publish_changes(&mut self, state: &ClusterState) {
        if self.map.revision < state.map.revision {
            let mut stores = Vec::from_iter(std::mem::take(&mut self.changed_stores));
            stores.retain(|store| state.map.stores.contains_key(store));
            let partitions = Vec::from_iter(std::mem::take(&mut self.changed_partitions));
            self.changes.copy_changes(&mut self.map, &state.map, &stores, &partitions);
            self.cached_frames.clear();
        }
    }

    /// Updates `store` or leaves it to a prompt sweep, and returns the number of bytes sent.
    fn update_urgent_store(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        store: StoreId,
        now: Instant,
    ) -> usize {
        let has_relays = self.has_relays(state);
        let Some(subscriber) = self.subscribers.get_mut(&store) else { return 0 };
        subscriber.is_urgent = false;
        if !subscriber.is_lagging(state.map.revision, now) {
            return 0;
        }
        let would_repeat_much = subscriber.relay.is_some() && !subscriber.is_repetition_small(now);
        if has_relays && (self.direct_budget.0 == 0 || would_repeat_much) {
            self.needs_prompt_sweep = true;
            return 0;
        }
        let byte_count = self.send_delta(host, state, own_address, store, now);
        self.direct_budget.0 = self.direct_budget.0.saturating_sub(byte_count);
        byte_count
    }

    fn send_delta(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        store: StoreId,
        now: Instant,
    ) -> usize {
        self.publish_changes(state);
        let subscriber = self.subscribers.get_mut(&store).expect("the caller has found the subscriber");
        let frame = self.cached_frames.entry(subscriber.choose_base(None, now)).or_insert_with_key(|&base| {
            encode_server_frame(
                state,
                own_address,
                ManagerReply::Map(self.changes.build_delta(&self.map, base)),
            )
        });
        host.send_frame(&subscriber.address, FrameLane::Control, frame);
        subscriber.record_delta(self.map.revision, None, frame.len(), now);
        frame.len()
    }

    /// Updates the lagging stores of `group`, and returns the number of bytes sent.
    fn update_group(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        group: Vec<StoreId>,
        now: Instant,
    ) -> usize {
        let revision = state.map.revision;
        let is_lagging = |store: &StoreId| {
            self.subscribers.get(store).is_some_and(|subscriber| subscriber.is_lagging(revision, now))
        };
        let lagging_stores: Vec<_> = group.iter().copied().filter(is_lagging).collect();
        match lagging_stores[..] {
            [] => return 0,
            [store] => return self.send_delta(host, state, own_address, store, now),
            _ => self.publish_changes(state),
        }
        let relay = self.choose_relay(&group, now).expect("a lagging store is not silent");
        let mut delta = self
            .changes
            .build_delta(&self.map, self.subscribers[&relay].choose_base(None, now).min(revision));
        let mut recipients = Recipients::default();
        let mut queued_bytes = 0;
        for store in lagging_stores.into_iter().filter(|&store| store != relay) {
            let subscriber = self.subscribers.get_mut(&store).expect("a lagging store has subscribed");
            let base = subscriber.choose_base(Some(relay), now);
            recipients.0.push((subscriber.address.clone(), base));
            queued_bytes += self.changes.estimate_delta_bytes(&self.map, base);
            subscriber.record_delta(revision, Some(relay), queued_bytes / RELAY_SPEEDUP, now);
        }
        delta.extensions.set(&recipients);
        let frame = encode_server_frame(state, own_address, ManagerReply::Map(delta));
        let subscriber = self.subscribers.get_mut(&relay).expect("a relay has subscribed");
        host.send_frame(&subscriber.address, FrameLane::Control, &frame);
        if subscriber.confirmed_revision < revision {
            subscriber.record_delta(revision, None, frame.len(), now);
        }
        frame.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_sweeps_of_a_fault_are_early_and_later_ones_keep_the_rate() {
        let (state, mut now) = (ClusterState::default(), Instant::ZERO + Duration::from_secs(1));
        let mut publisher = Publisher::new(&ManagerSettings::default(), &state);
        (0..3_000).for_each(|store| publisher.record_revision(StoreId(store), "server", 0, now));
        let intervals_ms = [(); 7].map(|()| {
            publisher.needs_prompt_sweep = true;
            publisher.start_sweep(&state, now);
            publisher.needs_prompt_sweep = true;
            let previous = std::mem::replace(&mut now, publisher.get_sweep_time(&state));
            (now - previous).as_millis()
        });
        assert_eq!(intervals_ms, [10, 10, 10, 10, 35, 75, 75]);
    }

    #[test]
    fn store_that_waits_in_the_queue_has_lost_no_delta() {
        let mut state = ClusterState::default();
        state.map.revision = 2;
        let (mut publisher, store) = (Publisher::new(&ManagerSettings::default(), &state), StoreId(1));
        for seconds in 0..10 {
            publisher.record_revision(store, "server", 1, Instant::ZERO + Duration::from_secs(seconds));
        }
        assert!(!publisher.has_lost_deltas(store));
    }
}
