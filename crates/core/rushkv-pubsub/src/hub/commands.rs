//! The commands of a subscriber. They run in order, a bounded number of topics at a time.
//!
//! A subscription takes effect in the hub at once. Its confirmation, and the messages behind that, are held until the primary has
//! acknowledged it, so every message that is published after the confirmation finds it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rushkv_client::MIN_REPLY_TIMEOUT;
use rushkv_commands::publications::CHANNEL_PERMISSION_ERROR;
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, PartitionId, Slot, compute_slot};

use super::outboxes::Item;
use super::{Hub, SubscriberId, SubscriberStatus};
use crate::placement::ServerAddress;
use crate::topic::Scope;
use crate::{Answer, Query, Topic, TopicKind};

/// A subscription whose primary is unavailable is confirmed after this time, and registered later. A library would not repeat it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The time after which a query fails, or a command of a hub that has not reached the cluster.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// The held confirmations of one subscriber at which its commands pause.
const MAX_HELD_COUNT: usize = 1024;
/// The subscriptions that one call changes.
const CHANGES_PER_CALL: usize = 1024;
/// The codes of the refusals of a link that no retry can fix.
const PERMANENT_CODES: [&str; 4] = ["ERR ", "NOAUTH ", "NOPERM ", "WRONGPASS "];

/// Returns whether `reason` is an error reply with which a server has refused a link.
pub(super) fn is_link_refusal(reason: &str) -> bool {
    PERMANENT_CODES.iter().any(|code| reason.starts_with(code))
}

/// A command that a hub executes.
pub enum HubCommand {
    /// `SUBSCRIBE`, `SSUBSCRIBE` or `PSUBSCRIBE`.
    Subscribe(TopicKind, VecDeque<Arc<[u8]>>),
    /// The opposite, for the named topics.
    Unsubscribe(TopicKind, VecDeque<Arc<[u8]>>),
    /// The same without names.
    UnsubscribeAll(TopicKind),
    /// `PUBSUB`, for the whole cluster.
    Query(Query),
}

impl HubCommand {
    fn compute_memory_bytes(&self) -> usize {
        let name_bytes = match self {
            Self::Subscribe(_, names) | Self::Unsubscribe(_, names) => {
                names.iter().map(|name| name.len() + 48).sum()
            }
            Self::Query(Query::CountSubscribers(topics)) => topics.iter().map(Topic::get_memory_bytes).sum(),
            Self::UnsubscribeAll(_) | Self::Query(_) => 0,
        };
        size_of::<QueuedCommand>() + name_bytes
    }
}

struct QueuedCommand {
    command: HubCommand,
    protocol: Protocol,
    deadline: Instant,
    memory_bytes: usize,
    is_authorized: bool,
}

/// A confirmation that waits for an acknowledgment.
struct HeldReply {
    scope: Scope,
    sequence: u64,
    deadline: Instant,
}

/// One attempt of a query.
struct PendingQuery {
    id: u64,
    /// The value of `Links::generation` at its start.
    generation: u64,
    server_count: usize,
    answers: Vec<Answer>,
}

#[derive(Default)]
pub(super) struct Subscriber {
    /// Indexed by [`TopicKind`].
    names: [BTreeSet<Arc<[u8]>>; 3],
    commands: VecDeque<QueuedCommand>,
    held_replies: VecDeque<HeldReply>,
    query: Option<PendingQuery>,
    queued_bytes: usize,
    subscription_bytes: usize,
    /// Whether its subscriptions are being ended, after which its id is free.
    is_removed: bool,
}

const TOPIC_KINDS: [TopicKind; 3] = [TopicKind::Channel, TopicKind::ShardChannel, TopicKind::Pattern];

impl Subscriber {
    fn iter_topics(&self) -> impl Iterator<Item = Topic> {
        let iter_kind =
            |kind| self.names[kind as usize].iter().map(move |name| Topic { kind, name: name.clone() });
        TOPIC_KINDS.into_iter().flat_map(iter_kind)
    }

    fn encode_confirmation(
        &self,
        kind: TopicKind,
        name: Option<&[u8]>,
        is_added: bool,
        protocol: Protocol,
    ) -> Item {
        let [channel_count, shard_count, pattern_count] = self.names.each_ref().map(BTreeSet::len);
        let (prefix, count) = match kind {
            TopicKind::Channel => ("", channel_count + pattern_count),
            TopicKind::Pattern => ("p", channel_count + pattern_count),
            TopicKind::ShardChannel => ("s", shard_count),
        };
        Item::from_elements(3, 0, protocol, |writer| {
            writer.write_bulk([prefix, if is_added { "subscribe" } else { "unsubscribe" }].concat());
            writer.write_optional_bulk(name);
            writer.write_unsigned(count as u64);
        })
    }
}

impl Hub {
    /// Adds a subscriber for the client `connection`.
    pub fn add_subscriber(&mut self, connection: ConnectionId) -> SubscriberId {
        let id = self.free_ids.pop().unwrap_or_else(|| {
            self.subscribers.push(Subscriber::default());
            SubscriberId(self.subscribers.len() - 1)
        });
        self.outboxes.open_outbox(id, connection);
        id
    }

    /// Ends the commands and the subscriptions of `id`, without replies.
    pub fn remove_subscriber(&mut self, id: SubscriberId) {
        self.outboxes.close_outbox(id);
        self.end_query(id);
        let subscriber = &mut self.subscribers[id.0];
        (subscriber.commands, subscriber.held_replies, subscriber.is_removed) =
            (VecDeque::new(), VecDeque::new(), true);
        self.busy_ids.insert(id);
        self.command_deadline = Instant::ZERO;
    }

    /// Queues `command`. Its replies are part of the output of `id`. `reply_timeout` is present if its pipeline has a write.
    pub fn push_command(
        &mut self,
        now: Instant,
        id: SubscriberId,
        command: HubCommand,
        protocol: Protocol,
        reply_timeout: Option<Duration>,
    ) {
        let (subscriber, memory_bytes) = (&mut self.subscribers[id.0], command.compute_memory_bytes());
        subscriber.queued_bytes += memory_bytes;
        let deadline = now
            + reply_timeout
                .map_or(COMMAND_TIMEOUT, |timeout| timeout.clamp(MIN_REPLY_TIMEOUT, COMMAND_TIMEOUT));
        subscriber.commands.push_back(QueuedCommand {
            command,
            protocol,
            deadline,
            memory_bytes,
            is_authorized: false,
        });
        self.busy_ids.insert(id);
        self.command_deadline = Instant::ZERO;
    }

    /// Returns the state of `id`. It changes only with new output.
    pub fn get_status(&self, id: SubscriberId) -> SubscriberStatus {
        let subscriber = &self.subscribers[id.0];
        SubscriberStatus {
            topic_counts: subscriber.names.each_ref().map(BTreeSet::len),
            has_pending_reply: !subscriber.commands.is_empty() || self.outboxes.has_unsent_reply(id),
            queued_count: subscriber.commands.len(),
            memory_bytes: subscriber.queued_bytes + subscriber.subscription_bytes,
            subscription_bytes: subscriber.subscription_bytes,
        }
    }

    /// Evicts the subscribers of the topics that `key_prefixes` exclude, which the servers no longer register.
    pub(super) fn replace_permissions(&mut self, key_prefixes: Vec<String>) {
        self.evict_subscribers(|topic| !topic.kind.is_permitted(&key_prefixes, &topic.name));
        self.key_prefixes = Some(key_prefixes);
    }

    /// Evicts the subscribers of the topics whose messages any of `partitions` may release. A library would not repeat a refused command.
    pub(super) fn evict_partition_subscribers(&mut self, partitions: &BTreeSet<PartitionId>) {
        let topics = self.links.list_partition_topics(&Vec::from_iter(partitions.iter().copied()));
        self.list_subscribers(&topics).into_iter().for_each(|id| self.outboxes.evict_subscriber(id));
    }

    fn list_subscribers(&self, topics: &[Topic]) -> BTreeSet<SubscriberId> {
        topics.iter().filter_map(|topic| self.table.get_value(topic)).flatten().copied().collect()
    }

    /// Applies [`Self::refuse_topics`] to the topics whose messages any of `partitions` may release.
    pub(super) fn refuse_partitions(&mut self, partitions: &[PartitionId], error: &str) {
        self.refuse_topics(&self.links.list_partition_topics(partitions), error);
    }

    /// Evicts the subscribers of `topics`, which may miss messages. Those that await a confirmation get `error` first.
    pub(super) fn refuse_topics(&mut self, topics: &[Topic], error: &str) {
        self.list_subscribers(topics).into_iter().for_each(|id| self.outboxes.refuse_subscriber(id, error));
    }

    /// Returns whether `id` has a sharded channel in a slot that `is_selected` accepts.
    pub fn has_shard_channel(&self, id: SubscriberId, is_selected: impl Fn(Slot) -> bool) -> bool {
        self.subscribers[id.0].names[TopicKind::ShardChannel as usize]
            .iter()
            .any(|name| is_selected(compute_slot(name)))
    }

    /// Checks that the user of the hub may subscribe to all `names`, and that they fit into its memory.
    fn check_subscriptions(
        &self,
        kind: TopicKind,
        names: &VecDeque<Arc<[u8]>>,
        key_prefixes: &[String],
    ) -> Result<(), String> {
        if !names.iter().all(|name| kind.is_permitted(key_prefixes, name)) {
            return Err(CHANNEL_PERMISSION_ERROR.to_owned());
        }
        let new_bytes: usize =
            names.iter().map(|name| Topic { kind, name: name.clone() }.get_memory_bytes()).sum();
        match self.subscription_bytes + new_bytes {
            total_bytes if total_bytes > self.max_subscription_bytes => Err(format!(
                "OOM the subscriptions would take {total_bytes} bytes, which exceeds the limit of {} bytes",
                self.max_subscription_bytes
            )),
            _ => Ok(()),
        }
    }

    fn evict_subscribers(&mut self, is_selected: impl Fn(&Topic) -> bool) {
        for (index, subscriber) in self.subscribers.iter().enumerate() {
            if subscriber.iter_topics().any(|topic| is_selected(&topic)) {
                self.outboxes.evict_subscriber(SubscriberId(index));
            }
        }
    }

    pub(super) fn advance_commands(&mut self, now: Instant) {
        if now < self.command_deadline {
            return;
        }
        let (mut remaining_count, mut deadline) = (CHANGES_PER_CALL, Instant::NEVER);
        // No subscriber takes the whole budget while others wait.
        let share_count = (CHANGES_PER_CALL / self.busy_ids.len().max(1)).max(16);
        for id in self.busy_ids.iter().copied().collect::<Vec<_>>() {
            self.release_replies(id, now);
            let (max_count, mut step_count) = (share_count.min(remaining_count), 0);
            while step_count < max_count && self.run_step(id, now) {
                step_count += 1;
            }
            remaining_count -= step_count;
            self.release_replies(id, now);
            let subscriber = &mut self.subscribers[id.0];
            let reply_deadline = subscriber.held_replies.front().map(|reply| reply.deadline);
            match reply_deadline.or(subscriber.commands.front().map(|command| command.deadline)) {
                _ if step_count == max_count => deadline = now,
                Some(subscriber_deadline) => deadline = deadline.min(subscriber_deadline),
                None => {
                    self.busy_ids.remove(&id);
                    if subscriber.is_removed {
                        *subscriber = Subscriber::default();
                        self.free_ids.push(id);
                    }
                }
            }
        }
        self.command_deadline = deadline;
    }

    fn release_replies(&mut self, id: SubscriberId, now: Instant) {
        let is_due = |reply: &mut HeldReply| {
            now >= reply.deadline || self.links.is_acknowledged(reply.scope, reply.sequence)
        };
        while self.subscribers[id.0].held_replies.pop_front_if(is_due).is_some() {
            self.outboxes.release_reply(id);
        }
    }

    /// Changes one subscription of `id`, or finishes one command. Returns false if it has to wait or has no work.
    fn run_step(&mut self, id: SubscriberId, now: Instant) -> bool {
        let subscriber = &mut self.subscribers[id.0];
        if subscriber.is_removed {
            let topic = subscriber.iter_topics().next();
            return topic.map(|topic| self.set_subscription(id, &topic, false)).is_some();
        }
        let has_room = subscriber.held_replies.len() < MAX_HELD_COUNT;
        let Some(mut queued) = subscriber.commands.pop_front_if(|_| has_room) else { return false };
        let (has_progress, is_finished) = match self.run_command(id, &mut queued, now) {
            Ok(Some(is_finished)) => (true, is_finished),
            Ok(None) => (false, false),
            Err(error) => {
                self.outboxes.push_reply(id, Item::from_error(&error), false);
                (true, true)
            }
        };
        if is_finished {
            self.end_query(id);
            self.subscribers[id.0].queued_bytes -= queued.memory_bytes;
        } else {
            self.subscribers[id.0].commands.push_front(queued);
        }
        has_progress
    }

    /// Runs one step of `queued`. Returns whether it was the last, `None` if the command has to wait, or an error reply.
    fn run_command(
        &mut self,
        id: SubscriberId,
        queued: &mut QueuedCommand,
        now: Instant,
    ) -> Result<Option<bool>, String> {
        let is_late = now >= queued.deadline;
        let subscriber = &self.subscribers[id.0];
        let (kind, name, is_added, is_last) = match (&mut queued.command, &self.key_prefixes) {
            (HubCommand::Subscribe(..) | HubCommand::Query(_), None) => {
                return match is_link_refusal(&self.last_failure) {
                    true => Err(self.last_failure.clone()),
                    false if is_late => {
                        Err(format!("TIMEDOUT cannot reach the cluster: {}", self.last_failure))
                    }
                    false => Ok(None),
                };
            }
            (HubCommand::Query(query), Some(_)) => {
                return match self.run_query(id, query, queued.protocol) {
                    false if is_late => Err("TIMEDOUT a primary has not answered the query".to_owned()),
                    is_finished => Ok(is_finished.then_some(true)),
                };
            }
            (HubCommand::Subscribe(kind, names), Some(key_prefixes)) => {
                if !std::mem::replace(&mut queued.is_authorized, true) {
                    self.check_subscriptions(*kind, names, key_prefixes)?;
                }
                (*kind, names.pop_front(), true, names.is_empty())
            }
            (HubCommand::Unsubscribe(kind, names), _) => (*kind, names.pop_front(), false, names.is_empty()),
            (HubCommand::UnsubscribeAll(kind), _) => {
                let names = &subscriber.names[*kind as usize];
                (*kind, names.first().cloned(), false, names.len() <= 1)
            }
        };
        let topic = name.clone().map(|name| Topic { kind, name });
        let changed_topic = topic.filter(|topic| self.set_subscription(id, topic, is_added));
        let subscriber = &mut self.subscribers[id.0];
        let reply = subscriber.encode_confirmation(kind, name.as_deref(), is_added, queued.protocol);
        self.outboxes.push_reply(id, reply, changed_topic.is_some());
        subscriber.held_replies.extend(changed_topic.map(|topic| HeldReply {
            scope: topic.compute_slot(),
            sequence: self.links.sequence,
            deadline: now + CONFIRMATION_TIMEOUT,
        }));
        Ok(Some(is_last))
    }

    /// Adds or removes a subscription, and returns whether that was a change.
    fn set_subscription(&mut self, id: SubscriberId, topic: &Topic, is_added: bool) -> bool {
        let Subscriber { names, subscription_bytes, .. } = &mut self.subscribers[id.0];
        let added_bytes = match is_added {
            true if names[topic.kind as usize].insert(topic.name.clone()) => {
                topic.get_memory_bytes() as isize
            }
            false if names[topic.kind as usize].remove(&topic.name) => -(topic.get_memory_bytes() as isize),
            _ => return false,
        };
        *subscription_bytes = subscription_bytes.strict_add_signed(added_bytes);
        self.subscription_bytes = self.subscription_bytes.strict_add_signed(added_bytes);
        self.table.update_value(topic, |ids| {
            _ = if is_added { ids.insert(id) } else { ids.remove(&id) };
            self.links.set_count(topic, ids.len());
            !ids.is_empty()
        });
        true
    }

    /// Starts or repeats `query` as needed. Returns true once its reply has been queued.
    fn run_query(&mut self, id: SubscriberId, query: &Query, protocol: Protocol) -> bool {
        let is_valid = |pending: &PendingQuery| {
            pending.generation == self.links.generation || pending.answers.len() == pending.server_count
        };
        if !self.subscribers[id.0].query.as_ref().is_some_and(is_valid) {
            self.end_query(id);
            let parts = self.split_query(query);
            self.last_query_id += 1;
            self.query_owners.insert(self.last_query_id, id);
            self.subscribers[id.0].query = Some(PendingQuery {
                id: self.last_query_id,
                generation: self.links.generation,
                server_count: parts.len(),
                answers: Vec::new(),
            });
            parts
                .into_iter()
                .for_each(|(address, part)| self.links.send_query(address, self.last_query_id, part));
        }
        let pending = self.subscribers[id.0].query.as_mut().expect("the query has started");
        let is_answered = pending.answers.len() == pending.server_count;
        if is_answered {
            let mut reply = Vec::new();
            query.write_reply(
                std::mem::take(&mut pending.answers),
                &mut ReplyWriter::new(&mut reply, protocol),
            );
            self.outboxes.push_reply(id, Item::from_reply(reply), false);
        }
        is_answered
    }

    /// Returns the query for each server. The first primary stands for all servers where each has the same registrations.
    fn split_query(&self, query: &Query) -> Vec<(ServerAddress, Query)> {
        let primaries = |scope| self.links.placement.iter_primaries(scope).cloned();
        match query {
            Query::CountSubscribers(topics) => {
                let mut parts = BTreeMap::<_, Vec<_>>::new();
                for topic in topics {
                    for address in primaries(topic.compute_slot().or(Some(0))) {
                        parts.entry(address).or_default().push(topic.clone());
                    }
                }
                parts
                    .into_iter()
                    .map(|(address, topics)| (address, Query::CountSubscribers(topics)))
                    .collect()
            }
            Query::ListChannels(..) => primaries(None).map(|address| (address, query.clone())).collect(),
            Query::CountPatterns => primaries(Some(0)).map(|address| (address, query.clone())).collect(),
        }
    }

    pub(super) fn record_answer(&mut self, query_id: u64, answer: Answer) {
        if let Some(id) = self.query_owners.get(&query_id) {
            self.subscribers[id.0].query.as_mut().expect("the owner has the query").answers.push(answer);
        }
    }

    fn end_query(&mut self, id: SubscriberId) {
        if let Some(pending) = self.subscribers[id.0].query.take() {
            self.query_owners.remove(&pending.id);
        }
    }
}
