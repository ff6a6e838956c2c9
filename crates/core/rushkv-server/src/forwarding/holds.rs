//! Keeps a forwarded write or a flush from taking effect after a command that follows its `UNCERTAIN`, or the close of its client.
//!
//! The primary cannot see for how long the network has delayed such a write. So it executes one only after the sending server has
//! answered a *challenge*, and *holds* the later requests of its slots until then. A sender confirms none once it has reported the
//! write as uncertain, or its client has closed. A confirmation therefore shows that every later command arrives behind the write.
//!
//! A hold that lasts too long drops its write, which the sender may repeat. No clock affects the order.
//!
//! A long native write can outlast its deadline after it has started. It then has a confirmed hold, from that deadline until it is logged.

use std::collections::BTreeMap;

use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Address, Duration, FeatureVersion, Instant, PartitionId, Slot};

use super::barrier::{FLUSH_TIMEOUT, SILENCE_TIMEOUT};
use super::tunnel::{TunnelMessage, is_tunnel};
use super::{Forwarding, TICK_INTERVAL};
use crate::Server;
use crate::executor::request::{Destination, Operation, Request, RequestHeader};
use crate::executor::waiting::Wait;

#[derive(Clone, Copy, PartialEq, Eq)]
enum HoldState {
    Challenged,
    Confirmed,
    /// The write is a flush that will be refused. Any other is dropped with its tunnel.
    Dropped,
}

/// A forwarded or long write that has reached its primary, and has not executed.
struct Hold {
    connection: ConnectionId,
    destination: Destination,
    /// The position among all holds.
    number: u64,
    /// A random number, which no delayed answer to another challenge has.
    challenge: u64,
    started_at: Instant,
    next_challenge_at: Instant,
    state: HoldState,
    /// The peer address of the tunnel, unless the write is a flush.
    forwarder: Option<Address>,
    is_long: bool,
}

impl Hold {
    fn belongs_to(&self, header: &RequestHeader) -> bool {
        (self.connection, self.destination) == (header.origin.connection, header.origin.destination)
    }

    /// Returns for how long the write may delay other requests.
    fn get_timeout(&self) -> Duration {
        match (self.state == HoldState::Confirmed, self.is_long) {
            (false, _) => SILENCE_TIMEOUT,
            (true, false) => FLUSH_TIMEOUT,
            // Each repetition would be dropped too.
            (true, true) => Duration::MAX,
        }
    }
}

/// One slot of a partition, or all of them.
pub(crate) type HoldScope = (PartitionId, Option<Slot>);

#[inline]
pub(crate) fn get_scope(header: &RequestHeader) -> HoldScope {
    let has_slot =
        matches!(header.operation, Operation::Command | Operation::Transaction(_) | Operation::Batch(_));
    (header.partition, has_slot.then_some(header.slot))
}

/// The holds of a primary.
#[derive(Default)]
pub(super) struct Holds {
    by_scope: BTreeMap<HoldScope, Vec<Hold>>,
    started_count: u64,
}

impl Holds {
    fn find_hold(&self, header: &RequestHeader) -> Option<&Hold> {
        self.by_scope.get(&get_scope(header))?.iter().find(|hold| hold.belongs_to(header))
    }
}

/// Returns whether the request of `header` is a flush that a server has sent for its client.
#[inline]
pub(crate) fn is_forwarded_flush(header: &RequestHeader) -> bool {
    header.operation == Operation::Clear && matches!(header.origin.destination, Destination::Peer(_))
}

impl Server {
    /// Records the arrival of the write of `header`, which is no flush, before any wait: it may execute while a forwarded write
    /// that arrives later awaits its confirmation, so the challenge of that one must count it.
    #[inline]
    pub(crate) fn record_write_arrival(&mut self, header: &RequestHeader) {
        let (writes, id) = (&mut self.superseded_writes, header.origin.connection);
        if !is_tunnel(id) {
            return writes.record_attempt(header);
        }
        // A write that this server forwards to itself has arrived before.
        let tunnel = self.clients.get_connection(id).and_then(|connection| connection.tunnel.as_ref());
        let own_address = &self.settings.replication.info.peer_address;
        if let Some(tunnel) = tunnel.filter(|tunnel| tunnel.peer.address != *own_address) {
            writes.record_forwarded_write(header.slot, tunnel.peer.address.clone(), self.now);
        }
    }

    /// Returns the reason to wait if `request` follows a forwarded write that has not executed, or is an unconfirmed one.
    /// A count or a scan cannot observe uncommitted writes, so it also waits for the uncertain ones.
    #[inline]
    pub(crate) fn check_holds(&mut self, host: &mut dyn Host, request: &Request<'_>) -> Option<Wait> {
        let header = &request.header;
        // A server of 0.4.0 answers no challenge for a flush.
        let is_forwarded_write = is_tunnel(header.origin.connection) && request.is_write()
            || is_forwarded_flush(header) && self.replicator.get_feature_version() >= FeatureVersion::V2;
        let is_unconfirmed = is_forwarded_write && !self.confirm_forwarded_write(host, header);
        let is_held = !self.forwarding.holds.by_scope.is_empty() && self.follows_hold(host, header);
        let is_enumeration = matches!(header.operation, Operation::CountKeys | Operation::ScanKeys(_));
        (is_unconfirmed || is_held || is_enumeration && self.must_await_uncertain_write(header))
            .then(|| self.forwarding.begin_wait(header.partition))
    }

    /// Starts the hold of the write of `header`, repeats its challenge, and returns whether that has been answered.
    fn confirm_forwarded_write(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let Forwarding { holds: Holds { by_scope, started_count }, random, .. } = &mut self.forwarding;
        let holds = by_scope.entry(get_scope(header)).or_default();
        let index = holds.iter().position(|hold| hold.belongs_to(header)).unwrap_or_else(|| {
            *started_count += 1;
            holds.push(Hold {
                connection: header.origin.connection,
                destination: header.origin.destination,
                number: *started_count,
                challenge: random.draw_u64(),
                started_at: self.now,
                next_challenge_at: self.now,
                state: HoldState::Challenged,
                forwarder: None,
                is_long: false,
            });
            holds.len() - 1
        });
        let hold = &mut holds[index];
        hold.is_long = header.has_passed_long_queue;
        if hold.state != HoldState::Challenged || self.now < hold.next_challenge_at {
            return hold.state != HoldState::Challenged;
        }
        hold.next_challenge_at = self.now + TICK_INTERVAL;
        let challenge = hold.challenge;
        if let Destination::Peer(request_id) = header.origin.destination {
            // This server answers its own challenge at once.
            self.challenge_flush(host, request_id, header.partition, challenge);
            return self.forwarding.holds.by_scope[&get_scope(header)][index].state != HoldState::Challenged;
        }
        let tunnel = self.clients.get_connection(hold.connection).and_then(|each| each.tunnel.as_ref());
        let (slot, tunnel) = (header.slot, tunnel.expect("the connection has the id of a tunnel"));
        let forwarder = Some(&*tunnel.peer.address);
        let idle_duration = self.now
            - self.superseded_writes.find_latest_arrival(header.partition, slot..slot + 1, forwarder);
        let message = match self.replicator.get_feature_version() >= FeatureVersion::V2 {
            true => TunnelMessage::IdleChallenge { slot, challenge, idle_duration },
            false => TunnelMessage::Challenge { slot, challenge },
        };
        hold.forwarder.get_or_insert_with(|| tunnel.peer.address.clone());
        tunnel.send_message(host, message);
        false
    }

    /// Updates the hold of the long native write of `header`, whose attempt has ended with `wait`.
    #[cold]
    pub(crate) fn hold_long_write(&mut self, header: &RequestHeader, wait: Option<Wait>) {
        match wait {
            Some(Wait::Load(_)) if self.forwarding.holds.find_hold(header).is_none() => {
                let started_at =
                    self.now + (header.write_deadline - self.arrival_clock.adjust_time(self.now));
                let Holds { by_scope, started_count } = &mut self.forwarding.holds;
                *started_count += 1;
                by_scope.entry(get_scope(header)).or_default().push(Hold {
                    connection: header.origin.connection,
                    destination: header.origin.destination,
                    number: *started_count,
                    challenge: 0,
                    started_at,
                    next_challenge_at: Instant::NEVER,
                    state: HoldState::Confirmed,
                    forwarder: None,
                    is_long: true,
                });
            }
            // It waits for one of the writes that it would hold.
            Some(Wait::Keys) => self.end_hold(header),
            _ => {}
        }
    }

    /// Returns whether a write of another connection holds the request of `header`. Drops those that are overdue.
    #[cold]
    fn follows_hold(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        if header.has_long_work() {
            return false;
        }
        let ((partition, slot), by_scope) = (get_scope(header), &self.forwarding.holds.by_scope);
        let own_hold = self.forwarding.holds.find_hold(header);
        let slot_scopes = (partition, slot.or(Some(0)))..=(partition, slot.or(Some(Slot::MAX)));
        let holds = by_scope.range(slot_scopes).flat_map(|(_, holds)| holds);
        let (mut is_held, mut overdue_challenges) = (false, Vec::new());
        for hold in holds.chain(by_scope.get(&(partition, None)).into_iter().flatten()) {
            if hold.started_at > header.received_at
                || hold.state == HoldState::Dropped
                || own_hold.is_some_and(|own_hold| own_hold.number <= hold.number)
                || hold.connection == header.origin.connection && is_tunnel(hold.connection)
                || self.clients.get_connection(hold.connection).is_none()
            {
                continue;
            }
            if self.now - hold.started_at < hold.get_timeout() {
                is_held = true;
                continue;
            }
            host.count_event("server_forwarded_write_dropped");
            match is_tunnel(hold.connection) {
                true => self.clients.close_connection(host, hold.connection),
                false => overdue_challenges.push(hold.challenge),
            }
        }
        for challenge in overdue_challenges {
            self.handle_challenge_answer((partition, None), challenge, false);
        }
        is_held
    }

    /// Records the sender's answer to a `challenge` for a write of `scope`.
    pub(crate) fn handle_challenge_answer(&mut self, scope: HoldScope, challenge: u64, may_start: bool) {
        let mut holds = self.forwarding.holds.by_scope.get_mut(&scope).into_iter().flatten();
        if let Some(hold) = holds.find(|hold| hold.challenge == challenge && hold.state != HoldState::Dropped)
        {
            hold.state = if may_start { HoldState::Confirmed } else { HoldState::Dropped };
            self.waiting.wake_whole_queue(Wait::Forwarding(scope.0));
        }
    }

    /// Returns whether the request of `header` is a flush that must be refused.
    #[inline]
    pub(crate) fn is_flush_dropped(&self, header: &RequestHeader) -> bool {
        is_forwarded_flush(header)
            && self.forwarding.holds.find_hold(header).is_some_and(|hold| hold.state == HoldState::Dropped)
    }

    /// Ends the hold of the request of `header`, if it has one. The request has executed, or never will.
    #[inline]
    pub(crate) fn end_hold(&mut self, header: &RequestHeader) {
        if (is_tunnel(header.origin.connection) || is_forwarded_flush(header) || header.has_passed_long_queue)
            && let Some(holds) = self.forwarding.holds.by_scope.get_mut(&get_scope(header))
        {
            for hold in holds.extract_if(.., |hold| hold.belongs_to(header)) {
                if let Some(forwarder) = hold.forwarder {
                    self.superseded_writes.record_forwarded_write(header.slot, forwarder, self.now);
                }
            }
            if holds.is_empty() {
                self.forwarding.holds.by_scope.remove(&get_scope(header));
            }
            self.waiting.wake_whole_queue(Wait::Forwarding(header.partition));
        }
    }
}
