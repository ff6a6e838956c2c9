//! Keeps the messages of a new primary behind those of its predecessor, which arrive on another link.
//!
//! A server reports the end of its role on each link behind its last message. Until that report arrives, the hub holds the
//! messages of later epochs. A predecessor that has failed sends none, so the wait also ends with its link or a silence.

use std::collections::BTreeMap;

use rushkv_commands::publications::ChannelKind;
use rushkv_types::{Duration, Epoch, Instant};

use super::links::{Links, SILENCE_TIMEOUT};
use crate::placement::{PrimaryTerm, ServerAddress};
use crate::{Delivery, MAX_BACKLOG_BYTES};

/// A predecessor whose link delivers nothing for this long counts as failed.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(100);
/// The size of the held messages at which all waits end. Their release must not overflow a subscriber's outbox.
const MAX_HELD_BYTES: usize = MAX_BACKLOG_BYTES / 2;

/// The owned form of a [`Delivery`].
pub(super) struct HeldMessage {
    term: PrimaryTerm,
    kind: ChannelKind,
    channel: Vec<u8>,
    payload: Vec<u8>,
}

impl HeldMessage {
    pub(super) fn get_delivery(&self) -> Delivery<'_> {
        let &Self { term: (partition, epoch), kind, ref channel, ref payload } = self;
        Delivery { partition, epoch, kind, channel, payload }
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.channel.len() + self.payload.len()
    }
}

#[derive(Default)]
pub(super) struct Handovers {
    /// The former primaries that may still have messages on their links, each with the start of its wait.
    predecessors: BTreeMap<PrimaryTerm, (ServerAddress, Instant)>,
    held_messages: BTreeMap<PrimaryTerm, Vec<HeldMessage>>,
    held_bytes: usize,
}

impl Handovers {
    /// Starts to wait for the server at `address`, which was the primary of `term`.
    pub(super) fn add_predecessor(&mut self, term: PrimaryTerm, address: ServerAddress, now: Instant) {
        self.predecessors.insert(term, (address, now));
    }

    /// Records that the server at `address` has reported `term`, and so has ended its own earlier terms of that partition.
    pub(super) fn record_report(&mut self, term: PrimaryTerm, address: &ServerAddress) {
        let earlier_terms = (term.0, Epoch::NONE)..term;
        self.predecessors.extract_if(earlier_terms, |_, wait| wait.0 == *address).for_each(drop);
    }

    /// Keeps `delivery` if an earlier message may be missing or is held, and returns whether it did.
    #[inline]
    pub(super) fn hold_message(&mut self, delivery: Delivery<'_>) -> bool {
        let Delivery { partition, epoch, kind, channel, payload } = delivery;
        let (first_term, term) = ((partition, Epoch::NONE), (partition, epoch));
        let is_held = self.predecessors.range(first_term..term).next().is_some()
            || self.held_messages.range(first_term..=term).next().is_some();
        if is_held {
            let message = HeldMessage { term, kind, channel: channel.to_vec(), payload: payload.to_vec() };
            self.held_bytes += message.get_memory_bytes();
            self.held_messages.entry(term).or_default().push(message);
        }
        is_held
    }

    /// Ends the waits for failed predecessors, and returns the time at which the next may end.
    pub(super) fn expire_waits(&mut self, links: &Links, now: Instant) -> Instant {
        let mut next_deadline = Instant::NEVER;
        self.predecessors.retain(|_, (address, started_at)| {
            let deadline = links.find_activity_time(address, now).map(|active_at| {
                (active_at.max(*started_at) + PREDECESSOR_TIMEOUT).min(*started_at + SILENCE_TIMEOUT)
            });
            let deadline = deadline.filter(|&deadline| now < deadline && self.held_bytes < MAX_HELD_BYTES);
            deadline.inspect(|&deadline| next_deadline = next_deadline.min(deadline)).is_some()
        });
        next_deadline
    }

    /// Returns the held messages that have no awaited predecessor any more, in their order.
    pub(super) fn take_released_messages(&mut self) -> Vec<HeldMessage> {
        let is_released = |&term: &PrimaryTerm, _: &mut _| {
            self.predecessors.range((term.0, Epoch::NONE)..term).next().is_none()
        };
        let messages: Vec<_> =
            self.held_messages.extract_if(.., is_released).flat_map(|entry| entry.1).collect();
        self.held_bytes -= messages.iter().map(HeldMessage::get_memory_bytes).sum::<usize>();
        messages
    }
}
