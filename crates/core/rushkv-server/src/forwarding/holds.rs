//! Keeps a forwarded write from taking effect after a command that follows its `UNCERTAIN`.
//!
//! The primary cannot see for how long the network has delayed a write. So it executes one only after the forwarder has answered
//! a *challenge* on its tunnel, and *holds* the later requests of its slot until then. A forwarder closes its tunnels before it
//! reports a write as uncertain. An answer therefore shows that every command which follows that report arrives behind the write.
//!
//! A hold that lasts too long ends with the close of its tunnel, which drops the write. No clock affects the order.

use std::collections::BTreeMap;

use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, Slot, get_partition, get_slot_range};

use super::barrier::{FLUSH_TIMEOUT, SILENCE_TIMEOUT};
use super::tunnel::{TunnelMessage, is_tunnel};
use super::{Forwarding, TICK_INTERVAL};
use crate::Server;
use crate::executor::request::{Destination, Operation, Request, RequestHeader};
use crate::executor::waiting::Wait;

/// A forwarded write that has reached its primary, and has not executed.
struct Hold {
    connection: ConnectionId,
    destination: Destination,
    /// A random number, which no delayed answer to another challenge has.
    challenge: u64,
    started_at: Instant,
    next_challenge_at: Instant,
    is_confirmed: bool,
    is_long: bool,
}

impl Hold {
    fn belongs_to(&self, header: &RequestHeader) -> bool {
        (self.connection, self.destination) == (header.origin.connection, header.origin.destination)
    }

    /// Returns for how long the write may delay other requests.
    fn get_timeout(&self) -> Duration {
        match (self.is_confirmed, self.is_long) {
            (false, _) => SILENCE_TIMEOUT,
            (true, false) => FLUSH_TIMEOUT,
            // Each repetition would be dropped too.
            (true, true) => Duration::MAX,
        }
    }
}

/// The holds of each slot, oldest first.
#[derive(Default)]
pub(super) struct Holds(BTreeMap<Slot, Vec<Hold>>);

impl Server {
    /// Returns the reason to wait if `request` follows a forwarded write that has not executed, or is an unconfirmed one.
    #[inline]
    pub(crate) fn check_holds(&mut self, host: &mut dyn Host, request: &Request<'_>) -> Option<Wait> {
        let header = &request.header;
        let is_forwarded_write = is_tunnel(header.origin.connection) && request.is_write();
        let is_unconfirmed = is_forwarded_write && !self.confirm_forwarded_write(host, header);
        let is_held = !self.forwarding.holds.0.is_empty() && self.follows_hold(host, header);
        (is_unconfirmed || is_held).then(|| self.forwarding.begin_wait(header.partition))
    }

    /// Starts the hold of the write of `header`, repeats its challenge, and returns whether that has been answered.
    fn confirm_forwarded_write(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let Forwarding { holds, random, .. } = &mut self.forwarding;
        let holds = holds.0.entry(header.slot).or_default();
        let index = holds.iter().position(|hold| hold.belongs_to(header)).unwrap_or_else(|| {
            holds.push(Hold {
                connection: header.origin.connection,
                destination: header.origin.destination,
                challenge: random.draw_u64(),
                started_at: self.now,
                next_challenge_at: self.now,
                is_confirmed: false,
                is_long: false,
            });
            holds.len() - 1
        });
        let hold = &mut holds[index];
        hold.is_long = header.has_passed_long_queue;
        if !hold.is_confirmed && self.now >= hold.next_challenge_at {
            hold.next_challenge_at = self.now + TICK_INTERVAL;
            let tunnel = self.clients.get_connection(hold.connection).and_then(|each| each.tunnel.as_ref());
            let message = TunnelMessage::Challenge { slot: header.slot, challenge: hold.challenge };
            tunnel.expect("the connection has the id of a tunnel").send_message(host, message);
        }
        hold.is_confirmed
    }

    /// Returns whether a write of another connection holds the request of `header`. Drops those that are overdue.
    #[cold]
    fn follows_hold(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let slots = match header.operation {
            _ if header.has_long_work() => return false,
            Operation::Command | Operation::Transaction(_) | Operation::Batch(_) => {
                header.slot..header.slot + 1
            }
            _ => get_slot_range(header.partition, self.replicator.get_map().get_partition_count()),
        };
        let holds = self.forwarding.holds.0.range(slots).flat_map(|(_, holds)| holds);
        let mut is_held = false;
        for hold in holds.take_while(|hold| !hold.belongs_to(header)) {
            if hold.started_at > header.received_at
                || hold.connection == header.origin.connection
                || self.clients.get_connection(hold.connection).is_none()
            {
                continue;
            }
            if self.now - hold.started_at < hold.get_timeout() {
                is_held = true;
            } else {
                host.count_event("server_forwarded_write_dropped");
                self.clients.close_connection(host, hold.connection);
            }
        }
        is_held
    }

    /// Records the forwarder's answer to a `challenge` for a write of `slot`.
    pub(super) fn handle_challenge_answer(&mut self, slot: Slot, challenge: u64) {
        let mut holds = self.forwarding.holds.0.get_mut(&slot).into_iter().flatten();
        if let Some(hold) = holds.find(|hold| hold.challenge == challenge) {
            hold.is_confirmed = true;
            let partition = get_partition(slot, self.replicator.get_map().get_partition_count());
            self.waiting.wake_whole_queue(Wait::Forwarding(partition));
        }
    }

    /// Ends the hold of the request of `header`, if it has one. The request has executed, or never will.
    #[inline]
    pub(crate) fn end_hold(&mut self, header: &RequestHeader) {
        if is_tunnel(header.origin.connection)
            && let Some(holds) = self.forwarding.holds.0.get_mut(&header.slot)
        {
            holds.retain(|hold| !hold.belongs_to(header));
            if holds.is_empty() {
                self.forwarding.holds.0.remove(&header.slot);
            }
            self.waiting.wake_whole_queue(Wait::Forwarding(header.partition));
        }
    }
}
