//! `PUBLISH` and `SPUBLISH`. An execution only lists its messages, which the server releases together with the reply.

use std::fmt::Debug;
use std::sync::Arc;

use rushkv_resp::limits::check_limit;
use rushkv_types::WallTime;
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::context::Context;
use crate::error::{CommandError, Result, fail_with};
use crate::notifications::{Event, KEYEVENT_PREFIX, KEYSPACE_PREFIX};
use crate::scripting::is_key_permitted;

/// The maximum size of a channel name or a pattern. The time to match them is at most the product of their sizes.
pub const MAX_CHANNEL_BYTES: usize = 2 << 10;
/// The reply to a command that names a channel outside the key prefixes of its user.
pub const CHANNEL_PERMISSION_ERROR: &str = "NOPERM No permissions to access a channel";
/// The size that a publication counts toward the limit of a write, besides its bytes.
const PUBLICATION_OVERHEAD_BYTES: usize = 128;
/// The work of releasing a message, so that a request with many leaves the event loop.
const WORK_UNITS_PER_MESSAGE: u64 = 4;

/// The two namespaces of channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelKind {
    /// That of `PUBLISH`.
    Classic,
    /// That of `SPUBLISH`.
    Sharded,
}

/// A published message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The namespace of `channel`.
    pub kind: ChannelKind,
    /// The name of the channel.
    pub channel: Box<[u8]>,
    /// The message.
    pub payload: Box<[u8]>,
}

/// Something that concerns subscribers if its request takes effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Publication {
    /// The message of a command.
    Message(Message),
    /// A keyspace notification.
    Event(Event),
    /// The time at which a key or one of its fields expires, so that the server can notify its subscribers on time.
    Deadline(Box<[u8]>, WallTime),
}

impl Publication {
    /// Returns the memory that the publication takes.
    pub fn get_memory_bytes(&self) -> usize {
        PUBLICATION_OVERHEAD_BYTES
            + match self {
                Self::Message(message) => message.channel.len() + message.payload.len(),
                Self::Event(event) => event.key.len(),
                Self::Deadline(key, _) => key.len(),
            }
    }
}

/// The subscriptions that a server knows. A job may use them too.
pub trait ReceiverCounter: Debug + Send + Sync {
    /// Returns the number of subscriptions that match `channel`.
    fn count_receivers(&self, kind: ChannelKind, channel: &[u8]) -> u64;
}

/// What a request needs to know about subscribers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Audience<'a> {
    /// Gives the reply of `PUBLISH`, which is 0 without it.
    pub counter: Option<&'a Arc<dyn ReceiverCounter>>,
    /// Whether writes list their keyspace notifications.
    pub receives_events: bool,
}

/// Returns the key whose slot has the subscriptions of a classic `channel`, or `None` if every server has them.
pub fn find_routing_key(channel: &[u8]) -> Option<&[u8]> {
    (!channel.starts_with(KEYEVENT_PREFIX)).then(|| channel.strip_prefix(KEYSPACE_PREFIX).unwrap_or(channel))
}

/// Returns whether a user with `key_prefixes` may use `channel`. That of the notifications of a key counts as the key, and
/// that of an event as all keys.
pub fn is_channel_permitted(key_prefixes: &[String], channel: &[u8]) -> bool {
    is_key_permitted(key_prefixes, find_routing_key(channel).unwrap_or_default())
}

/// Returns whether that user may use every channel that starts with `prefix`.
pub fn is_channel_prefix_permitted(key_prefixes: &[String], prefix: &[u8]) -> bool {
    let covers_all_keys = [KEYSPACE_PREFIX, KEYEVENT_PREFIX].iter().any(|other| other.starts_with(prefix));
    is_channel_permitted(key_prefixes, if covers_all_keys { &[] } else { prefix })
}

/// Fails if the channel name or pattern `name` is too long.
pub fn check_channel_size(name: &[u8]) -> std::result::Result<(), CommandError> {
    Ok(check_limit("channel or pattern", name.len(), MAX_CHANNEL_BYTES)?)
}

impl<'a> Command<'a> {
    /// Yields the channels to which the command, or the one that it wraps, publishes without a script.
    pub fn iter_channels(mut self) -> impl Iterator<Item = &'a [u8]> {
        while let Some(inner_command) = self.get_inner_command() {
            self = inner_command;
        }
        let pairs = match self.spec.name {
            "publish" | "spublish" => &self.arguments[1..],
            "rkv.publish" => &self.arguments[2..],
            _ => &[],
        };
        pairs.iter().step_by(2).copied()
    }
}

/// Publishes each channel and message in `pairs`, and replies with the number of receivers.
fn publish_pairs(context: &mut Context<'_>, kind: ChannelKind, pairs: &[&[u8]]) -> Result {
    context.require_feature_version("pub/sub")?;
    let (pairs, []) = pairs.as_chunks() else { return fail_with(CommandError::from_arity("rkv.publish")) };
    let mut receiver_count = 0;
    for &[channel, payload] in pairs {
        check_channel_size(channel).map_err(CommandError::into_refusal)?;
        context.view.charge_work(WORK_UNITS_PER_MESSAGE)?;
        receiver_count +=
            context.options.audience.counter.map_or(0, |each| each.count_receivers(kind, channel));
        let message = Message { kind, channel: channel.into(), payload: payload.into() };
        context.mutations.push_publication(Publication::Message(message));
    }
    context.reply.write_unsigned(receiver_count);
    Ok(())
}

pub(crate) fn execute_publish(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    publish_pairs(context, ChannelKind::Classic, &arguments[1..])
}

pub(crate) fn execute_spublish(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    publish_pairs(context, ChannelKind::Sharded, &arguments[1..])
}

/// `RKV.PUBLISH key channel message [channel message ...]` publishes to classic channels of any slot, in the slot of `key`.
pub(crate) fn execute_publish_in_slot(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    publish_pairs(context, ChannelKind::Classic, &arguments[2..])
}
