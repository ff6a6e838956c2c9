//! The write of a client that has ended its input never follows a later write of its hash key.
//!
//! The client may have given up and written the key again, on another connection. The driver reports the end of an input before
//! any bytes that arrive later. So the rule uses only the order of events, and also holds when all clocks have stopped.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, get_hash_key};

use crate::executor::request::{Operation, Request};

/// From this many recorded hash keys on, all writes of the ended connections count as superseded.
const MAX_KEY_COUNT: usize = 1 << 18;
const ORDER_STEP: Duration = Duration::from_nanos(1);

/// The order between the ends of inputs and the arrivals of writes. Its times are only compared.
#[derive(Default)]
pub(crate) struct SupersededWrites {
    /// The connections whose input has ended and that may have unexecuted writes. No two have the same time.
    end_times: BTreeMap<ConnectionId, Instant>,
    latest_end_at: Instant,
    /// By the hash of a hash key, the latest arrival of a write that has executed while `end_times` had entries.
    key_arrivals: BTreeMap<u64, Instant>,
    /// The same for a write of any key, and for a write of all keys.
    any_arrival: Instant,
    flush_arrival: Instant,
}

fn iter_key_hashes<'a>(request: &Request<'a>) -> impl Iterator<Item = u64> + use<'a> {
    let keys = request.commands.iter().flat_map(|command| command.get_keys());
    keys.map(|key| FixedState::default().hash_one(get_hash_key(key)))
}

impl SupersededWrites {
    pub(crate) fn record_input_end(&mut self, id: ConnectionId, now: Instant) {
        self.latest_end_at = now.max(self.latest_end_at + ORDER_STEP);
        self.end_times.insert(id, self.latest_end_at);
    }

    #[inline]
    pub(crate) fn has_ended_input(&self) -> bool {
        !self.end_times.is_empty()
    }

    pub(crate) fn find_end_time(&self, id: ConnectionId) -> Option<Instant> {
        self.end_times.get(&id).copied()
    }

    /// Forgets the connections for which `has_requests` is false.
    pub(crate) fn retain_connections(&mut self, has_requests: impl Fn(ConnectionId) -> bool) {
        self.end_times.retain(|&id, _| has_requests(id));
        if self.end_times.is_empty() {
            self.key_arrivals.clear();
        }
    }

    /// Records that the write `request` has executed, even if it has changed nothing.
    #[inline]
    pub(crate) fn record_write(&mut self, request: &Request<'_>) {
        if self.end_times.is_empty() {
            return;
        }
        let mut arrival = request.header.received_at;
        if let Some(end_time) = self.end_times.get(&request.header.origin.connection) {
            arrival = arrival.min(Instant(end_time.0 - 1));
        }
        self.any_arrival = self.any_arrival.max(arrival);
        for hash in iter_key_hashes(request) {
            let latest_arrival = self.key_arrivals.entry(hash).or_default();
            *latest_arrival = arrival.max(*latest_arrival);
        }
        if request.header.operation == Operation::Clear {
            self.flush_arrival = self.flush_arrival.max(arrival);
        } else if self.key_arrivals.len() >= MAX_KEY_COUNT {
            self.flush_arrival = self.any_arrival;
            self.key_arrivals.clear();
        }
    }

    /// Returns whether the write `request` could undo one that has arrived after the end of its input.
    #[inline]
    pub(crate) fn is_superseded(&self, request: &Request<'_>) -> bool {
        let Some(end_time) = self.end_times.get(&request.header.origin.connection) else { return false };
        let arrival =
            if request.header.operation == Operation::Clear { self.any_arrival } else { self.flush_arrival };
        arrival >= *end_time
            || iter_key_hashes(request).any(|hash| self.key_arrivals.get(&hash) >= Some(end_time))
    }
}
