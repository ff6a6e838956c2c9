//! The write of a client that has ended its input never follows a later write of its hash key.
//!
//! The client may have given up and written the key again, on another connection. The driver reports the end of an input before
//! any bytes that arrive later, or else states since when it may have failed to. So the rule uses only the order of events, and also
//! holds when all clocks have stopped. For a forwarded write, the primary states how long its slots have had no write, and the server
//! that has the connection compares that with the age of the end.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{
    Address, Duration, Instant, PartitionId, SLOT_COUNT, Slot, compute_min_peer_duration, get_hash_key,
    prefetch_value,
};

use crate::executor::request::{Destination, Operation, Request, RequestHeader};
use crate::forwarding::tunnel::is_tunnel;
use crate::frontend::clients::PEER_CONNECTION_ID;

/// From this many recorded hash keys on, all writes of the ended connections count as superseded.
const MAX_KEY_COUNT: usize = 1 << 18;
/// A write with more arguments counts as one of all keys of its slot, so that the event loop does not visit them.
const MAX_LISTED_ARGUMENT_COUNT: usize = 32_768;
pub(crate) const ORDER_STEP: Duration = Duration::from_nanos(1);

/// The end of the input of one connection.
#[derive(Clone, Copy)]
struct InputEnd {
    /// No two ends have the same time.
    reported_at: Instant,
    /// Precedes `reported_at` if the connection has waited in an accept backlog or for memory.
    earliest_at: Instant,
    /// The estimated time from its arrival to `reported_at`, and its upper bound.
    age: Duration,
    max_age: Duration,
}

/// The latest arrivals of executed writes.
#[derive(Clone, Copy, Default)]
struct Arrivals {
    open_at: Instant,
    /// That of a connection whose input has ended. Those count in the order of their reports, so that a backlog of clients
    /// that send and close refuses none.
    ended_at: Instant,
}

impl Arrivals {
    fn merge_from(&mut self, other: Self) {
        (self.open_at, self.ended_at) = (self.open_at.max(other.open_at), self.ended_at.max(other.ended_at));
    }

    fn follows_end(self, end: &InputEnd) -> bool {
        self.open_at >= end.earliest_at || self.ended_at >= end.reported_at
    }
}

/// The latest time in [`SupersededWrites::slot_arrivals`] with its connection, and the latest one of any other connection.
#[derive(Default)]
struct LatestWriter {
    id: ConnectionId,
    own_at: Instant,
    other_at: Instant,
}

impl LatestWriter {
    #[inline]
    fn record_arrival(&mut self, id: ConnectionId, time: Instant) {
        if id == self.id {
            self.own_at = self.own_at.max(time);
        } else if time >= self.own_at {
            *self = Self { id, own_at: time, other_at: self.own_at };
        } else {
            self.other_at = self.other_at.max(time);
        }
    }

    /// Returns the latest arrival from another connection than `id`.
    fn get_other_arrival(&self, id: ConnectionId) -> Instant {
        if id == self.id { self.other_at } else { self.own_at }
    }
}

/// The order between the ends of inputs and the arrivals of writes. Its times are only compared.
#[derive(Default)]
pub(crate) struct SupersededWrites {
    /// The connections whose input has ended and that may have unexecuted writes.
    input_ends: BTreeMap<ConnectionId, InputEnd>,
    latest_end_at: Instant,
    /// See [`crate::frontend::memory::ClientMemory::has_delayed_request`].
    pub has_delayed_input: bool,
    /// By the hash of a hash key, the writes that have executed while [`Self::is_recording`] was true.
    key_arrivals: BTreeMap<u64, Arrivals>,
    /// The same for a write of any key of a slot, and for one that counts as all its keys.
    any_key_arrivals: BTreeMap<Slot, Arrivals>,
    all_key_arrivals: BTreeMap<Slot, Arrivals>,
    /// The same for a write of any key, and for a write of all keys.
    any_arrivals: Arrivals,
    flush_arrivals: Arrivals,
    /// For each slot, the latest arrival of a write that is no flush.
    slot_arrivals: Vec<Instant>,
    latest_writer: LatestWriter,
    /// The forwarder and the time of the latest forwarded write of a slot. `slot_arrivals` lacks it and the preceding ones of that
    /// forwarder, which alone knows which of them belong to one client.
    forwarded_writes: BTreeMap<Slot, (Address, Instant)>,
    /// For each partition, the predecessor at its latest promotion if that was planned, and the time.
    promotions: BTreeMap<PartitionId, (Option<Address>, Instant)>,
}

fn iter_key_hashes<'a>(request: &Request<'a>) -> impl Iterator<Item = u64> + use<'a> {
    let keys = request.commands.iter().flat_map(|command| command.get_keys());
    keys.map(|key| FixedState::default().hash_one(get_hash_key(key)))
}

fn covers_slot(request: &Request<'_>) -> bool {
    request.commands.iter().map(|command| command.arguments.len()).sum::<usize>() > MAX_LISTED_ARGUMENT_COUNT
}

impl SupersededWrites {
    pub(crate) fn new() -> Self {
        Self { slot_arrivals: vec![Instant::ZERO; SLOT_COUNT as usize], ..Self::default() }
    }

    /// `backlog_start` is the time since which an accept backlog or a wait for memory may have hidden the end.
    pub(crate) fn record_input_end(
        &mut self,
        id: ConnectionId,
        backlog_start: Option<Instant>,
        (age, max_age): (Duration, Duration),
        now: Instant,
    ) {
        let reported_at = now.max(self.latest_end_at + ORDER_STEP);
        self.latest_end_at = reported_at;
        let earliest_at = backlog_start.unwrap_or(reported_at);
        self.input_ends.insert(id, InputEnd { reported_at, earliest_at, age, max_age });
    }

    #[inline]
    pub(crate) fn has_ended_input(&self) -> bool {
        !self.input_ends.is_empty()
    }

    #[inline]
    fn is_recording(&self, host: &dyn Host) -> bool {
        self.has_ended_input() || self.has_delayed_input || host.get_accept_backlog_start().is_some()
    }

    pub(crate) fn find_end_time(&self, id: ConnectionId) -> Option<Instant> {
        self.input_ends.get(&id).map(|end| end.reported_at)
    }

    /// Returns for how long the end of the input of the connection `id` had waited at its report, or zero without an end.
    #[inline]
    pub(crate) fn get_end_age(&self, id: ConnectionId) -> Duration {
        self.input_ends.get(&id).map_or(Duration::ZERO, |end| end.age)
    }

    /// Forgets the connections for which `has_requests` is false.
    pub(crate) fn retain_connections(
        &mut self,
        host: &dyn Host,
        has_requests: impl Fn(ConnectionId) -> bool,
    ) {
        self.input_ends.retain(|&id, _| has_requests(id));
        if !self.is_recording(host) {
            self.key_arrivals.clear();
            self.any_key_arrivals.clear();
            self.all_key_arrivals.clear();
        }
    }

    /// Prefetches what [`Self::record_attempt`] needs for `slot`.
    #[inline]
    pub(crate) fn prefetch_slot(&self, slot: Slot) {
        prefetch_value(&self.slot_arrivals[usize::from(slot)]);
    }

    /// Records the arrival of a write that is no flush in its slot. One from a tunnel has [`Self::record_forwarded_write`].
    #[inline]
    pub(crate) fn record_attempt(&mut self, header: &RequestHeader) {
        if header.operation != Operation::Clear && !is_tunnel(header.origin.connection) {
            let arrivals = self.compute_arrivals(header, header.received_at);
            self.record_slot_arrival(header.origin.connection, header.slot, arrivals);
        }
    }

    #[inline]
    fn record_slot_arrival(&mut self, id: ConnectionId, slot: Slot, arrivals: Arrivals) {
        let arrival = arrivals.open_at.max(arrivals.ended_at);
        let time = &mut self.slot_arrivals[usize::from(slot)];
        *time = arrival.max(*time);
        self.latest_writer.record_arrival(id, arrival);
    }

    #[inline]
    fn compute_arrivals(
        &self,
        &RequestHeader { origin, received_at, .. }: &RequestHeader,
        now: Instant,
    ) -> Arrivals {
        // The driver does not order frames and ends. A poll has preceded the answer to the challenge of a forwarded write.
        let is_forwarded = is_tunnel(origin.connection) || matches!(origin.destination, Destination::Peer(_));
        match self.input_ends.get(&origin.connection) {
            Some(end) => {
                Arrivals { ended_at: received_at.min(Instant(end.reported_at.0 - 1)), ..Arrivals::default() }
            }
            None => Arrivals { open_at: if is_forwarded { now } else { received_at }, ..Arrivals::default() },
        }
    }

    /// Records that the write `request` has executed at `now`, even if it has changed nothing.
    #[inline]
    pub(crate) fn record_write(&mut self, host: &dyn Host, request: &Request<'_>, now: Instant) {
        let arrivals = self.compute_arrivals(&request.header, now);
        if request.header.operation == Operation::Clear {
            return self.flush_arrivals.merge_from(arrivals);
        }
        if self.is_recording(host) {
            self.any_arrivals.merge_from(arrivals);
            self.any_key_arrivals.entry(request.header.slot).or_default().merge_from(arrivals);
            if covers_slot(request) {
                return self.all_key_arrivals.entry(request.header.slot).or_default().merge_from(arrivals);
            }
            for hash in iter_key_hashes(request) {
                self.key_arrivals.entry(hash).or_default().merge_from(arrivals);
            }
            if self.key_arrivals.len() >= MAX_KEY_COUNT {
                self.flush_arrivals.merge_from(self.any_arrivals);
                self.key_arrivals.clear();
            }
        }
    }

    /// Records that a write of `slot` from the peer address `forwarder` has arrived, executed or ended at `now`.
    pub(crate) fn record_forwarded_write(&mut self, slot: Slot, forwarder: Address, now: Instant) {
        if let Some((address, open_at)) = self.forwarded_writes.insert(slot, (forwarder, now))
            && address != self.forwarded_writes[&slot].0
        {
            self.record_slot_arrival(PEER_CONNECTION_ID, slot, Arrivals { open_at, ..Arrivals::default() });
        }
    }

    /// Records that earlier primaries may have written `partition` until `now`. `predecessor` is the last of them, if known.
    pub(crate) fn record_promotion(
        &mut self,
        partition: PartitionId,
        predecessor: Option<Address>,
        now: Instant,
    ) {
        self.promotions.insert(partition, (predecessor, now));
    }

    /// Returns the latest time at which a write of `slots` of `partition` may have arrived, apart from those that `forwarder` knows.
    pub(crate) fn find_latest_arrival(
        &self,
        partition: PartitionId,
        slots: Range<Slot>,
        forwarder: Option<&str>,
    ) -> Instant {
        self.find_slot_arrival(slots.clone()).max(self.find_remote_arrival(partition, slots, forwarder))
    }

    /// Like [`Self::find_latest_arrival`], but without the writes of the connection `id` of this server, which has `own_address`.
    pub(crate) fn find_other_arrival(
        &self,
        id: ConnectionId,
        partition: PartitionId,
        slots: Range<Slot>,
        own_address: &str,
    ) -> Instant {
        let slot_arrival =
            self.find_slot_arrival(slots.clone()).min(self.latest_writer.get_other_arrival(id));
        slot_arrival.max(self.find_remote_arrival(partition, slots, Some(own_address)))
    }

    fn find_slot_arrival(&self, slots: Range<Slot>) -> Instant {
        slots.map(|slot| self.slot_arrivals[usize::from(slot)]).fold(Instant::ZERO, Instant::max)
    }

    /// Returns the latest time of the forwarded writes of `slots` and the promotion of `partition` that `forwarder` does not know.
    fn find_remote_arrival(
        &self,
        partition: PartitionId,
        slots: Range<Slot>,
        forwarder: Option<&str>,
    ) -> Instant {
        let forwarded_writes =
            self.forwarded_writes.range(slots).map(|(_, (address, time))| (Some(&**address), time));
        let promotion = self.promotions.get(&partition).map(|(address, time)| (address.as_deref(), time));
        let is_unknown = |(address, _): &(Option<&str>, _)| forwarder.is_none() || *address != forwarder;
        let times = forwarded_writes.chain(promotion).filter(is_unknown).map(|(_, &time)| time);
        times.fold(Instant::ZERO, Instant::max)
    }

    /// Returns whether this server knows of a write of `slot` that may have arrived after the end of the input of the connection `id`.
    pub(crate) fn has_later_arrival(&self, id: ConnectionId, partition: PartitionId, slot: Slot) -> bool {
        let arrival = self.find_latest_arrival(partition, slot..slot + 1, None);
        self.input_ends.get(&id).is_some_and(|end| arrival >= end.earliest_at)
    }

    /// Returns whether a forwarded write of the connection `id` could undo a later one, if its primary has stated `idle_duration`
    /// before `now`.
    pub(crate) fn is_forwarded_write_superseded(
        &self,
        id: ConnectionId,
        idle_duration: Duration,
        now: Instant,
    ) -> bool {
        let idle_duration = compute_min_peer_duration(idle_duration);
        self.input_ends.get(&id).is_some_and(|end| now - end.reported_at + end.max_age >= idle_duration)
    }

    /// Returns whether the write `request` could undo one that has arrived after the end of its input.
    #[inline]
    pub(crate) fn is_superseded(&self, request: &Request<'_>) -> bool {
        let Some(end) = self.input_ends.get(&request.header.origin.connection) else { return false };
        let is_flush = request.header.operation == Operation::Clear;
        let covers_slot = covers_slot(request);
        let slot_arrivals = if covers_slot { &self.any_key_arrivals } else { &self.all_key_arrivals };
        // This server has not seen the writes of an earlier primary.
        self.promotions.get(&request.header.partition).is_some_and(|&(_, time)| time >= end.earliest_at)
            || (if is_flush { self.any_arrivals } else { self.flush_arrivals }).follows_end(end)
            || slot_arrivals.get(&request.header.slot).is_some_and(|arrivals| arrivals.follows_end(end))
            || !covers_slot
                && iter_key_hashes(request).any(|hash| {
                    self.key_arrivals.get(&hash).is_some_and(|arrivals| arrivals.follows_end(end))
                })
    }
}
