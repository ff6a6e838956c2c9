//! The subscribers of one endpoint and one user, and the fan-out of messages to them.

mod commands;
mod handovers;
mod links;
mod outboxes;

use std::collections::{BTreeMap, BTreeSet};

use rushkv_client::Transport;
use rushkv_commands::notifications::EventFlags;
use rushkv_commands::publications::ChannelKind;
use rushkv_resp::{Protocol, Reply, parse_reply};
use rushkv_types::Instant;
use rushkv_types::driver::ConnectionId;
use rushkv_types::frame::take_value;

pub use self::commands::HubCommand;
use self::commands::{Subscriber, is_link_refusal};
use self::handovers::Handovers;
use self::links::{Input, Links};
pub use self::outboxes::OutputSink;
use self::outboxes::{Item, Outboxes};
use crate::placement::ServerAddress;
use crate::protocol::{REGISTRY_FULL_ERROR, parse_refusal};
use crate::topic::TopicTable;
use crate::{Answer, Delivery, LinkUpdate, PlacementUpdate, Query};

/// One call of [`Hub::advance_hub`] queues about this much output, plus the second amount for each subscriber.
const FAN_OUT_BYTES: usize = 256 << 10;
const FAN_OUT_BYTES_PER_SUBSCRIBER: usize = 2 << 10;
/// The part of that budget which an update takes by itself.
const UPDATE_COST_BYTES: usize = 256;
/// The unprocessed input of a link at which its endpoint should stop reading.
const MAX_INPUT_BYTES: usize = 256 << 10;

/// Identifies a subscriber from [`Hub::add_subscriber`] to [`Hub::remove_subscriber`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriberId(usize);

/// The state of a subscriber that its connection needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SubscriberStatus {
    /// The number of subscriptions, indexed by [`crate::TopicKind`].
    pub topic_counts: [usize; 3],
    /// Whether the reply to a command has not been taken. No command other than a [`HubCommand`] may run until then.
    pub has_pending_reply: bool,
    /// The number of commands that have not started or finished.
    pub queued_count: usize,
    /// The memory of the subscriptions and of the queued commands.
    pub memory_bytes: usize,
    /// The part of the subscriptions, which the hub limits.
    pub subscription_bytes: usize,
}

/// The state machine of the subscribers that share their links. See the [crate documentation](crate).
///
/// After any other call, the endpoint calls [`Self::advance_hub`], and then serves the connections from [`Self::pop_ready`] and
/// [`Self::pop_evicted`].
pub struct Hub {
    table: TopicTable<BTreeSet<SubscriberId>>,
    links: Links,
    handovers: Handovers,
    outboxes: Outboxes,
    /// Indexed by [`SubscriberId`].
    subscribers: Vec<Subscriber>,
    free_ids: Vec<SubscriberId>,
    /// The memory of all subscriptions, and the limit beyond which further ones are refused.
    subscription_bytes: usize,
    max_subscription_bytes: usize,
    /// The subscribers with unfinished commands.
    busy_ids: BTreeSet<SubscriberId>,
    /// The time at which one of those may be able to continue.
    command_deadline: Instant,
    /// The subscriber of each query that awaits answers.
    query_owners: BTreeMap<u64, SubscriberId>,
    last_query_id: u64,
    /// The permissions of the user. `None` until a link has been established.
    key_prefixes: Option<Vec<String>>,
    /// Why the latest link has failed.
    last_failure: String,
    /// The inputs are processed from this connection on, so that a busy link starves no other.
    next_connection: ConnectionId,
}

impl Hub {
    /// Creates a hub that learns the cluster from any of `seed_addresses`. Its unsent messages take at most `max_memory_bytes`,
    /// and its subscriptions half as much.
    pub fn new(seed_addresses: impl IntoIterator<Item = impl AsRef<str>>, max_memory_bytes: usize) -> Self {
        Self {
            table: TopicTable::default(),
            links: Links::new(seed_addresses.into_iter().map(|address| address.as_ref().into()).collect()),
            handovers: Handovers::default(),
            outboxes: Outboxes::new(max_memory_bytes),
            subscribers: Vec::new(),
            free_ids: Vec::new(),
            subscription_bytes: 0,
            max_subscription_bytes: max_memory_bytes / 2,
            busy_ids: BTreeSet::new(),
            command_deadline: Instant::NEVER,
            query_owners: BTreeMap::new(),
            last_query_id: 0,
            key_prefixes: None,
            last_failure: "no server has answered".to_owned(),
            next_connection: 0,
        }
    }

    /// Replaces the addresses of [`Self::new`], before the first [`Self::advance_hub`].
    pub fn set_seed_addresses(&mut self, addresses: &[String]) {
        self.links.set_seed_addresses(addresses.iter().map(|address| address.as_str().into()).collect());
    }

    /// Returns the memory of the unsent messages.
    pub fn get_message_bytes(&self) -> usize {
        self.outboxes.memory_bytes
    }

    /// Replaces the limit of [`Self::get_message_bytes`], and evicts the slowest subscribers if it is exceeded.
    pub fn set_message_limit(&mut self, max_memory_bytes: usize) {
        self.outboxes.set_memory_limit(max_memory_bytes);
    }

    /// Returns the number of subscribers, including those whose removal is unfinished.
    pub fn get_subscriber_count(&self) -> usize {
        self.subscribers.len() - self.free_ids.len()
    }

    /// Selects the keyspace notifications that the subscribers receive.
    pub fn set_event_flags(&mut self, event_flags: EventFlags) {
        self.links.set_event_flags(event_flags);
    }

    /// Returns whether all linked primaries have the event flags and the subscriptions.
    pub fn is_acknowledged(&self) -> bool {
        self.links.is_acknowledged(None, self.links.sequence)
    }

    /// Answers `query` for this hub alone, and for a user with `key_prefixes`.
    pub fn answer_query(&self, query: &Query, key_prefixes: &[String]) -> Answer {
        query.search_table(&self.table, |topic, ids| {
            if topic.kind.is_permitted(key_prefixes, &topic.name) { ids.len() as u64 } else { 0 }
        })
    }

    /// Returns a connection that has new output. It is not returned again until [`Self::take_output`] has returned false.
    pub fn pop_ready(&mut self) -> Option<ConnectionId> {
        self.outboxes.ready.pop_front()
    }

    /// Returns a connection that must be closed, because it reads too slowly, has lost a permission or may miss a message.
    pub fn pop_evicted(&mut self) -> Option<ConnectionId> {
        self.outboxes.evicted.pop()
    }

    /// Moves whole pushes and replies of `id` to `sink` until they have `max_bytes`. Returns whether more can be taken.
    pub fn take_output(
        &mut self,
        id: SubscriberId,
        protocol: Protocol,
        max_bytes: usize,
        sink: &mut impl OutputSink,
    ) -> bool {
        self.outboxes.take_output(id, protocol, max_bytes, sink)
    }

    /// Records `bytes` that have arrived on the link `connection`.
    pub fn handle_data(&mut self, now: Instant, connection: ConnectionId, bytes: &[u8]) {
        let Some((address, input)) = self.links.connections.get_mut(&connection) else { return };
        input.bytes.extend_from_slice(bytes);
        input.has_backlog = true;
        let address = address.clone();
        self.links.record_activity(&address, now);
    }

    /// Records that the link `connection` may accept more output.
    pub fn handle_writable(&mut self, connection: ConnectionId) {
        self.links.record_writable(connection);
    }

    /// Returns whether the endpoint should read from the link `connection`.
    pub fn accepts_data(&self, connection: ConnectionId) -> bool {
        let input = self.links.connections.get(&connection).map(|(_, input)| input);
        input.is_none_or(|input| !input.has_backlog || input.bytes.len() - input.offset < MAX_INPUT_BYTES)
    }

    /// Records the end of the link `connection`. If `reason` is an error reply that no retry can fix, the first commands fail with it,
    /// and so do the subscriptions that need that server.
    pub fn handle_closed(&mut self, now: Instant, connection: ConnectionId, reason: &str) {
        // The error of a handshake starts with the address.
        if let Some((address, _)) = self.links.connections.get(&connection)
            && let message = reason.strip_prefix(&format!("{address}: ")).unwrap_or(reason)
            && is_link_refusal(message)
        {
            let partitions: Vec<_> = self.links.placement.iter_led_partitions(address).collect();
            self.refuse_partitions(&partitions, message);
        }
        self.links.remove_connection(connection, now);
        reason.clone_into(&mut self.last_failure);
        self.command_deadline = Instant::ZERO;
    }

    /// Does a bounded amount of work, and returns the time by which it must be called again.
    pub fn advance_hub(&mut self, now: Instant, transport: &mut dyn Transport) -> Instant {
        // Messages accumulate while the endpoint writes, so that the next write of each connection carries many.
        if self.outboxes.ready.is_empty() {
            self.process_inputs(now, transport);
        }
        let handover_deadline = self.handovers.expire_waits(&self.links, now);
        for message in self.handovers.take_released_messages() {
            self.deliver_message(message.get_delivery());
        }
        self.advance_commands(now);
        let generation = self.links.generation;
        let link_deadline = self.links.advance_links(now, transport);
        if self.links.generation != generation {
            self.command_deadline = Instant::ZERO;
        }
        let has_backlog = self.links.connections.values().any(|(_, input)| input.has_backlog);
        if has_backlog {
            now
        } else {
            link_deadline.min(handover_deadline).min(self.command_deadline).max(now)
        }
    }

    fn process_inputs(&mut self, now: Instant, transport: &mut dyn Transport) {
        let mut budget_bytes = FAN_OUT_BYTES + FAN_OUT_BYTES_PER_SUBSCRIBER * self.get_subscriber_count();
        let connections = &self.links.connections;
        let rotation =
            connections.range(self.next_connection..).chain(connections.range(..self.next_connection));
        let due_connections: Vec<_> =
            rotation.filter(|(_, (_, input))| input.has_backlog).map(|(&id, _)| id).collect();
        for connection in due_connections {
            if budget_bytes == 0 {
                self.next_connection = connection;
                break;
            }
            // The failure of an earlier connection can end this one.
            let Some((address, input)) = self.links.connections.get_mut(&connection) else { continue };
            let (address, mut input) = (address.clone(), std::mem::take(input));
            match self.process_input(now, &address, &mut input, &mut budget_bytes) {
                Ok(()) => _ = self.links.connections.insert(connection, (address, input)),
                Err(reason) => {
                    transport.close_connection(connection);
                    self.handle_closed(now, connection, &reason);
                }
            }
        }
    }

    fn process_input(
        &mut self,
        now: Instant,
        address: &ServerAddress,
        input: &mut Input,
        budget_bytes: &mut usize,
    ) -> Result<(), String> {
        while *budget_bytes > 0 {
            let parsed = parse_reply(&input.bytes[input.offset..]).map_err(|error| error.to_string())?;
            let (body, length) = match parsed {
                Some((Reply::Bulk(body), length)) => (body, length),
                Some((reply, length)) => {
                    let message = String::from_utf8_lossy(reply.as_error().unwrap_or(b"malformed update"));
                    let indexes = parse_refusal(&message).ok_or(message)?;
                    let topics = self.links.list_sent_topics(address, &indexes);
                    self.refuse_topics(&topics, &format!("{REGISTRY_FULL_ERROR} raise its --memory"));
                    input.offset += length;
                    continue;
                }
                None => {
                    input.has_backlog = false;
                    break;
                }
            };
            let update = take_value(&mut &body[..]).map_err(|error| error.to_string())?;
            *budget_bytes =
                budget_bytes.saturating_sub(UPDATE_COST_BYTES + self.handle_update(now, address, update));
            input.offset += length;
        }
        // Copying the rest only after half is consumed keeps the work linear, and frees a large buffer.
        if input.offset * 2 >= input.bytes.len() {
            input.bytes = input.bytes[std::mem::take(&mut input.offset)..].to_vec();
        }
        Ok(())
    }

    /// Returns the size of the messages that `update` adds to the outboxes, or to the held ones.
    fn handle_update(&mut self, now: Instant, address: &ServerAddress, update: LinkUpdate<'_>) -> usize {
        match update {
            LinkUpdate::Message(delivery) if self.handovers.hold_message(delivery) => {
                return delivery.payload.len();
            }
            LinkUpdate::Message(delivery) => return self.deliver_message(delivery),
            LinkUpdate::Placement(update) => self.apply_placement(now, address, update),
            LinkUpdate::InactivePartitions(partitions) => self.evict_partition_subscribers(&partitions),
            LinkUpdate::Acknowledgment { key_prefixes, answers } => {
                let is_first = self.links.record_acknowledgment(address);
                if is_first && self.key_prefixes.as_ref() != Some(&key_prefixes) {
                    self.replace_permissions(key_prefixes);
                }
                answers.into_iter().for_each(|(id, answer)| self.record_answer(id, answer));
            }
        }
        self.command_deadline = Instant::ZERO;
        0
    }

    /// Applies the `update` that the server at `address` has sent.
    fn apply_placement(&mut self, now: Instant, address: &ServerAddress, update: PlacementUpdate) {
        for term in update.iter_terms() {
            if let Some((former_term, predecessor)) = self.links.placement.find_predecessor(term) {
                self.handovers.add_predecessor(former_term, predecessor, now);
            }
            self.handovers.record_report(term, address);
        }
        self.links.apply_placement(update);
    }

    fn deliver_message(
        &mut self,
        Delivery { partition, epoch, kind, channel, payload }: Delivery<'_>,
    ) -> usize {
        // A message of a former primary could follow a later one of the same publisher.
        match self.links.epochs.get_mut(partition.to_index()) {
            Some(latest_epoch) if epoch >= *latest_epoch => *latest_epoch = epoch,
            _ => return 0,
        }
        let (mut byte_count, mut tail) = (0, None);
        self.table.visit_matches(kind, channel, |pattern, ids| {
            let names: &[&[u8]] = match (pattern, kind) {
                (Some(pattern), _) => &[b"pmessage", pattern, channel],
                (None, ChannelKind::Classic) => &[b"message", channel],
                (None, ChannelKind::Sharded) => &[b"smessage", channel],
            };
            let item = Item::from_message(names, payload, ids.len(), &mut tail);
            byte_count += item.get_byte_count() * ids.len();
            self.outboxes.push_item(item, ids.iter().copied());
        });
        byte_count
    }
}
