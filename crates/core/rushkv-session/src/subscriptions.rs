//! The commands of a subscriber.

use std::sync::Arc;

use rushkv_commands::publications::check_channel_size;
use rushkv_commands::{Command, CommandError};
use rushkv_pubsub::{Hub, HubCommand, OutputSink, Query, SubscriberId, SubscriberStatus, Topic, TopicKind};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::{Duration, Instant};

use crate::{Action, CommandResult, Session, create_subcommand_error, get_subcommand};

/// The queued commands of a subscriber at which its input gets backpressure.
const MAX_QUEUED_COUNT: usize = 1024;
/// The reply to a login as another user. The subscriptions would keep the permissions of the former one.
pub const USER_CHANGE_ERROR: &str = "ERR a connection with subscriptions cannot change its user";

/// The part of a connection that a [`Hub`] has. It exists while there is a subscription or an unanswered [`HubCommand`].
#[derive(Clone, Copy, Debug)]
pub struct Subscriber {
    /// The id in the hub.
    pub id: SubscriberId,
    /// The state after the latest command or output.
    pub status: SubscriberStatus,
    /// The latest result of [`Session::must_hold_messages`].
    pub has_held_messages: bool,
}

/// Returns whether `command` changes the subscriptions of its connection.
fn is_subscription_command(command: Command<'_>) -> bool {
    command.spec.name.ends_with("subscribe")
}

/// Returns whether a hub may execute `command`.
pub(crate) fn is_hub_command(command: Command<'_>) -> bool {
    is_subscription_command(command) || command.spec.name == "pubsub"
}

/// Parses a command for which [`is_hub_command`] holds.
pub(crate) fn parse_hub_command(Command { spec, arguments }: Command<'_>) -> CommandResult<HubCommand> {
    let kind = match spec.name {
        "pubsub" => return parse_query(arguments).map(HubCommand::Query),
        "psubscribe" | "punsubscribe" => TopicKind::Pattern,
        "ssubscribe" | "sunsubscribe" => TopicKind::ShardChannel,
        _ => TopicKind::Channel,
    };
    let names = arguments[1..].iter().map(|&name| check_channel_size(name).map(|()| Arc::from(name)));
    Ok(match spec.name.ends_with("unsubscribe") {
        true if arguments.len() == 1 => HubCommand::UnsubscribeAll(kind),
        true => HubCommand::Unsubscribe(kind, names.collect::<CommandResult<_>>()?),
        false => HubCommand::Subscribe(kind, names.collect::<CommandResult<_>>()?),
    })
}

fn parse_query(arguments: &[&[u8]]) -> CommandResult<Query> {
    let subcommand = get_subcommand(arguments);
    let kind = if subcommand.starts_with("shard") { TopicKind::ShardChannel } else { TopicKind::Channel };
    let query = match (&*subcommand, &arguments[2..]) {
        ("channels" | "shardchannels", patterns @ ([] | [_])) => {
            Query::ListChannels(kind, patterns.first().map(|&pattern| pattern.into()))
        }
        ("numsub" | "shardnumsub", names) => {
            Query::CountSubscribers(names.iter().map(|&name| Topic { kind, name: name.into() }).collect())
        }
        ("numpat", []) => Query::CountPatterns,
        _ => {
            let known_names = ["channels", "numpat", "numsub", "shardchannels", "shardnumsub"];
            return Err(create_subcommand_error(arguments, &known_names));
        }
    };
    query.check_limits().map(|()| query)
}

impl<WatchState: Default> Session<WatchState> {
    /// Returns whether `command` must wait for all earlier replies. The endpoint asks this before each command of a subscriber, and each
    /// that [involves pub/sub](rushkv_commands::CommandSpec::involves_pubsub). `has_unanswered_requests` omits those in the hub.
    /// `may_script_publish` is [`rushkv_commands::ScriptEngine::may_publish`].
    pub fn must_await_pubsub(
        &mut self,
        command: Command<'_>,
        has_unanswered_requests: bool,
        may_script_publish: impl Fn(Command<'_>) -> bool,
    ) -> bool {
        let may_be_publishing = has_unanswered_requests && self.publication_route.is_some();
        let awaits_hub = self.subscriber.is_some_and(|Subscriber { status, has_held_messages, .. }| {
            // Neither a continuous pipeline nor a blocked command may prolong the hold.
            has_held_messages
                || (may_be_publishing && command.get_blocking_condition().is_some())
                || match is_subscription_command(command) {
                    true => status.queued_count >= MAX_QUEUED_COUNT,
                    false => status.has_pending_reply,
                }
        });
        awaits_hub
            || (is_hub_command(command) && has_unanswered_requests)
            || self.must_await_publishers(command, has_unanswered_requests, may_script_publish)
    }

    /// Returns whether the output of the hub must wait, because a message follows the reply of the request that has published it.
    /// The endpoint asks before it takes that output. After true, no command starts until it has asked again without unanswered requests.
    pub fn must_hold_messages(&mut self, has_unanswered_requests: bool) -> bool {
        let Some(subscriber) = &mut self.subscriber else { return false };
        subscriber.has_held_messages = has_unanswered_requests && self.publication_route.is_some();
        subscriber.has_held_messages
    }

    /// Returns whether the hub has a command of this connection whose reply has not been taken.
    pub fn has_pending_hub_reply(&self) -> bool {
        self.subscriber.is_some_and(|subscriber| subscriber.status.has_pending_reply)
    }

    /// Returns whether only the commands of a subscriber may run, because RESP2 cannot tell a reply from a message.
    #[inline]
    pub fn is_in_subscribed_mode(&self) -> bool {
        self.subscriber.is_some() && self.protocol == Protocol::Resp2
    }

    pub(crate) fn handle_subscribed_command<'a>(
        command: Command<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult<Action<'a, WatchState>> {
        match (command.spec.name, &command.arguments[1..]) {
            _ if is_subscription_command(command) => parse_hub_command(command).map(Action::PubSub),
            ("ping", messages @ ([] | [_])) => {
                writer.write_array_header(2);
                writer.write_bulk("pong");
                writer.write_bulk(messages.first().copied().unwrap_or_default());
                Ok(Action::None)
            }
            ("ping", _) => Err(CommandError::from_arity("ping")),
            (name, _) => Err(format!(
                "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
            )
            .into()),
        }
    }

    /// Passes `command` to `hub`, which must be that of any earlier command while [`Self::subscriber`] is present.
    pub fn push_hub_command(
        &mut self,
        hub: &mut Hub,
        command: HubCommand,
        now: Instant,
        reply_timeout: Option<Duration>,
    ) {
        let id = self.subscriber.map_or_else(|| hub.add_subscriber(self.id), |subscriber| subscriber.id);
        hub.push_command(now, id, command, self.protocol, reply_timeout);
        self.subscriber = Some(Subscriber { id, status: hub.get_status(id), has_held_messages: false });
    }

    /// Calls [`Hub::take_output`], and leaves `hub` once nothing remains in it.
    pub fn take_hub_output(&mut self, hub: &mut Hub, max_bytes: usize, sink: &mut impl OutputSink) -> bool {
        let Some(subscriber) = &mut self.subscriber else { return false };
        let has_more = hub.take_output(subscriber.id, self.protocol, max_bytes, sink);
        subscriber.status = hub.get_status(subscriber.id);
        if subscriber.status == SubscriberStatus::default() {
            self.leave_hub(hub);
        }
        has_more
    }

    /// Ends the subscriptions without replies.
    pub fn leave_hub(&mut self, hub: &mut Hub) {
        if let Some(subscriber) = self.subscriber.take() {
            hub.remove_subscriber(subscriber.id);
        }
    }
}
