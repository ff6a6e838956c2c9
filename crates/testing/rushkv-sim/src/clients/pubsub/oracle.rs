//! The oracle of pub/sub: each subscription gets a message at most once, in the order of its publisher, and never a refused one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rushkv_resp::Reply;

use crate::driver::Time;
use crate::report::{Violation, ViolationKind};

/// The number of a publisher, and that of the message among all messages.
pub(super) type MessageId = (u64, u64);

pub(super) fn create_violation(kind: ViolationKind, message: String) -> Violation {
    Violation::new(kind, None, format!("pub/sub: {message}"))
}

#[derive(Default)]
pub(super) struct Oracle {
    /// The channel of each message by its number, and the time of its request.
    messages: Vec<(String, Time)>,
    /// The publishers whose messages may be reordered by a failover, because they are relayed.
    pub relayed_publishers: BTreeSet<u64>,
    /// Whether those must be in order too, because there is no failover.
    pub requires_relay_order: bool,
    /// The numbers of the messages that were reported as not applied, and of those that have been received.
    refused_numbers: BTreeSet<u64>,
    received_numbers: BTreeSet<u64>,
    /// The numbers of the messages whose publishers have got a reply without an error.
    pub acknowledged_numbers: BTreeSet<u64>,
}

/// What one subscription has received.
#[derive(Default)]
pub(super) struct Reception {
    numbers: BTreeSet<u64>,
    /// By publisher and channel.
    last_numbers: BTreeMap<(u64, String), u64>,
    /// The time of the request of the latest message of each channel.
    pub published_times: BTreeMap<String, Time>,
}

/// The receptions of one subscriber by the name of the subscription, from its confirmation on.
pub(super) type Receptions = BTreeMap<String, Reception>;

impl Oracle {
    /// Returns the id and the payload of a new message.
    pub(super) fn create_message(&mut self, publisher: u64, channel: &str, now: Time) -> (MessageId, String) {
        let number = self.messages.len() as u64;
        self.messages.push((channel.to_owned(), now));
        ((publisher, number), format!("{publisher}:{number}"))
    }

    pub(super) fn record_refusal(&mut self, (_, number): MessageId) -> Result<(), Violation> {
        self.refused_numbers.insert(number);
        self.check_refusal(number)
    }

    fn check_refusal(&self, number: u64) -> Result<(), Violation> {
        match self.refused_numbers.contains(&number) && self.received_numbers.contains(&number) {
            true => Err(create_violation(
                ViolationKind::History,
                format!("the refused message {number} was delivered"),
            )),
            false => Ok(()),
        }
    }

    /// Checks that `reception` has each acknowledged message of `channels` whose request was sent within `period`.
    pub(super) fn check_completeness(
        &self,
        reception: &Reception,
        channels: &[&str],
        period: &Range<Time>,
    ) -> Result<(), Violation> {
        let lost_messages: Vec<_> = (self.acknowledged_numbers.difference(&reception.numbers))
            .map(|&number| &self.messages[number as usize])
            .filter(|(channel, time)| channels.contains(&channel.as_str()) && period.contains(time))
            .collect();
        match lost_messages[..] {
            [] => Ok(()),
            _ => Err(create_violation(
                ViolationKind::History,
                format!("acknowledged messages are lost: {lost_messages:?}"),
            )),
        }
    }

    /// Checks a `push` to the subscriber with `receptions`.
    pub(super) fn check_push(
        &mut self,
        receptions: &mut Receptions,
        push: &Reply<'_>,
    ) -> Result<(), Violation> {
        let describe =
            |problem: &str| create_violation(ViolationKind::History, format!("{problem}: {push:?}"));
        let elements = push.as_array().ok_or_else(|| describe("a subscriber got no array"))?;
        let texts: Vec<_> = elements
            .iter()
            .map(|each| String::from_utf8_lossy(each.as_bytes().unwrap_or_default()))
            .collect();
        let (name, channel, payload) = match &texts[..] {
            [kind, name, _] if kind.ends_with("subscribe") => {
                receptions.entry(name.to_string()).or_default();
                return Ok(());
            }
            [kind, _] if kind == "pong" => return Ok(()),
            [_, channel, payload] => (channel, channel, payload),
            [_, pattern, channel, payload] => (pattern, channel, payload),
            _ => return Err(describe("a push is malformed")),
        };
        let reception =
            receptions.get_mut(&**name).ok_or_else(|| describe("a message precedes its confirmation"))?;
        let id = payload
            .split_once(':')
            .and_then(|(publisher, number)| publisher.parse().ok().zip(number.parse().ok()));
        let (publisher, number): MessageId = id.ok_or_else(|| describe("a payload is malformed"))?;
        let message =
            self.messages.get(number as usize).filter(|(expected_channel, _)| expected_channel == channel);
        let &(_, published_at) = message.ok_or_else(|| describe("nobody has published this"))?;
        if !reception.numbers.insert(number) {
            return Err(describe("a message was delivered twice"));
        }
        let last_number = reception.last_numbers.insert((publisher, channel.to_string()), number);
        if last_number > Some(number)
            && (self.requires_relay_order || !self.relayed_publishers.contains(&publisher))
        {
            return Err(describe(&format!("a message follows the later message {last_number:?}")));
        }
        reception.published_times.insert(channel.to_string(), published_at);
        self.received_numbers.insert(number);
        self.check_refusal(number)
    }
}
