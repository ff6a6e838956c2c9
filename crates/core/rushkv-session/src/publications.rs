//! `PUBLISH` in transactions, and the order of the requests that publish.
//!
//! A script or a transaction may publish to a channel of another slot, and its server then relays the message. Requests of
//! different slots run concurrently, so two with different routes to a channel must not be unanswered at the same time.

use std::ops::Range;

use rushkv_commands::Command;
use rushkv_resp::limits::{MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::{encode_request, split_arguments};
use rushkv_types::{Slot, compute_slot};

use crate::{CommandResult, Session, Transaction, visit_commands};

/// A larger transaction is not parsed for its route, because that would hold the event loop.
const MAX_INSPECTED_BYTES: usize = 256 << 10;

/// How the messages of a request reach the primaries of their channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PublicationRoute {
    /// The request runs in the slot of its channels.
    Direct,
    /// The primary of this slot may relay them.
    Relayed(Slot),
    /// The request has no slot yet, or several.
    Unknown,
}

fn is_publish(command: &Command<'_>) -> bool {
    command.spec.name == "publish"
}

/// Yields the keys that decide the slot of a transaction. Its channels count only if it has no other key.
fn iter_binding_keys<'a>(
    commands: &[Command<'a>],
    watched_key: Option<&'a [u8]>,
) -> impl Iterator<Item = &'a [u8]> {
    let keys = commands.iter().filter(|command| !is_publish(command)).flat_map(Command::get_keys);
    let mut keys = watched_key.into_iter().chain(keys).peekable();
    let first_channel = commands.iter().find(|command| is_publish(command)).filter(|_| keys.peek().is_none());
    keys.chain(first_channel.map(|command| command.arguments[1]))
}

/// Returns the transaction in `frames` with the `PUBLISH` at each of `publish_ranges` in the slot of `key`, or else of the first
/// channel. One slot keeps the messages in order. The other commands are not parsed, because they can have millions of arguments.
pub(crate) fn bind_publications<'a>(
    frames: &'a [u8],
    publish_ranges: &[Range<usize>],
    mut key: Option<&'a [u8]>,
) -> CommandResult<Vec<u8>> {
    let (mut bound_frames, mut offset) = (Vec::with_capacity(frames.len()), 0);
    for range in publish_ranges {
        bound_frames.extend_from_slice(&frames[offset..range.start]);
        let arguments = split_arguments(&frames[range.clone()]);
        let key = *key.get_or_insert(arguments[1]);
        encode_request(&mut bound_frames, &[b"RKV.PUBLISH", key, arguments[1], arguments[2]]);
        offset = range.end;
        check_limit("transaction", bound_frames.len() + frames.len() - offset, MAX_REQUEST_BYTES)?;
    }
    bound_frames.extend_from_slice(&frames[offset..]);
    Ok(bound_frames)
}

/// Returns the route of the request that consists of `commands`, or `None` if it cannot publish to a classic channel.
fn find_route(
    commands: &[Command<'_>],
    watched_key: Option<&[u8]>,
    may_script_publish: impl Fn(Command<'_>) -> bool,
) -> Option<PublicationRoute> {
    let has_script = commands.iter().filter_map(Command::get_script_command).any(may_script_publish);
    let mut channels = commands.iter().flat_map(|command| command.iter_channels()).peekable();
    (has_script || channels.peek().is_some()).then(|| {
        let mut slots = iter_binding_keys(commands, watched_key).map(compute_slot);
        match slots.next().filter(|&slot| slots.all(|other_slot| other_slot == slot)) {
            Some(slot) if !has_script && channels.all(|channel| compute_slot(channel) == slot) => {
                PublicationRoute::Direct
            }
            Some(slot) => PublicationRoute::Relayed(slot),
            None => PublicationRoute::Unknown,
        }
    })
}

impl<WatchState: Default> Transaction<WatchState> {
    /// Returns whether the transaction has a `PUBLISH` and keys in several slots, so that its messages must wait for all of those.
    pub fn publishes_across_slots(&self) -> bool {
        let spans_slots = |commands: &[Command<'_>]| {
            find_route(commands, None, |_| false) == Some(PublicationRoute::Unknown)
        };
        self.may_publish && visit_commands(self.get_frames(), spans_slots).unwrap_or(false)
    }
}

impl<WatchState: Default> Session<WatchState> {
    /// Returns whether `command` must wait for the earlier requests that may publish. Otherwise it counts as started.
    pub(crate) fn must_await_publishers(
        &mut self,
        command: Command<'_>,
        has_unanswered_requests: bool,
        may_script_publish: impl Fn(Command<'_>) -> bool,
    ) -> bool {
        self.publication_route.take_if(|_| !has_unanswered_requests);
        let route = match self.transaction.as_deref().filter(|transaction| transaction.is_queuing()) {
            Some(transaction)
                if command.spec.name == "exec"
                    && transaction.may_publish
                    && transaction.get_frames().len() > MAX_INSPECTED_BYTES =>
            {
                Some(PublicationRoute::Unknown)
            }
            Some(transaction) if command.spec.name == "exec" && transaction.may_publish => {
                let watched_key = transaction.get_watches().next().map(|(key, _)| key);
                let find_route =
                    |commands: &[Command<'_>]| find_route(commands, watched_key, may_script_publish);
                visit_commands(transaction.get_frames(), find_route).unwrap_or_default()
            }
            Some(_) => None,
            None => find_route(&[command], None, may_script_publish),
        };
        match (self.publication_route, route) {
            (Some(former_route), Some(route)) => former_route != route || route == PublicationRoute::Unknown,
            (former_route, route) => {
                self.publication_route = former_route.or(route);
                false
            }
        }
    }
}
