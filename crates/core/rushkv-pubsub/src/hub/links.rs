//! The links of a hub: which servers it needs, and what each of them has not acknowledged.
//!
//! A link records which topics have changed, not how. Each request states the current counts, so the same code registers a topic,
//! removes it, follows a move and restores a link.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_client::Transport;
use rushkv_commands::notifications::EventFlags;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Epoch, Instant, PartitionId, get_slot_range};

use crate::placement::{Placement, ServerAddress};
use crate::topic::Scope;
use crate::{LinkRequest, PlacementUpdate, Query, Topic};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// The interval at which a hub without an established link tries another seed address.
const SEED_INTERVAL: Duration = Duration::from_millis(50);
/// The time after the loss of all links for which the epochs still exclude former primaries.
const EPOCH_RESET_DELAY: Duration = Duration::from_secs(10);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A connection with an outstanding request that delivers nothing for this long is replaced.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The received bytes of a connection.
#[derive(Default)]
pub(super) struct Input {
    pub bytes: Vec<u8>,
    /// The length of the prefix of `bytes` that has been processed.
    pub offset: usize,
    /// Whether the rest may hold a whole update.
    pub has_backlog: bool,
}

/// A connection to one server.
#[derive(Default)]
struct Link {
    /// `None` until `active_at`, while the link waits to connect.
    connection: Option<ConnectionId>,
    /// The time of the last sign of the server, or of the request that awaits one.
    active_at: Instant,
    heartbeat_at: Instant,
    /// Whether the server has acknowledged a request of this connection.
    is_established: bool,
    output: Vec<u8>,
    changed_topics: BTreeSet<Topic>,
    /// All topics of these count as changed.
    changed_scopes: BTreeSet<Scope>,
    queries: Vec<(u64, Query)>,
    sent_flags: EventFlags,
    /// The topics of the outstanding request.
    sent_topics: Vec<Topic>,
    /// While a request is outstanding, the value that its acknowledgment gives to `acknowledged_sequence`.
    outstanding_sequence: Option<u64>,
    /// The server has all changes up to this value of [`Links::sequence`].
    acknowledged_sequence: u64,
}

impl Link {
    fn has_changes(&self) -> bool {
        !self.changed_topics.is_empty() || !self.changed_scopes.is_empty()
    }
}

/// All links of a hub.
#[derive(Default)]
pub(super) struct Links {
    pub placement: Placement,
    /// The latest epoch of each partition that has delivered a message.
    pub epochs: Vec<Epoch>,
    epoch_reset_at: Option<Instant>,
    pub event_flags: EventFlags,
    /// The number of changes of subscriptions.
    pub sequence: u64,
    /// Increases when a query may have been lost or sent to a former primary.
    pub generation: u64,
    /// The address and the input of each connection.
    pub connections: BTreeMap<ConnectionId, (ServerAddress, Input)>,
    links: BTreeMap<ServerAddress, Link>,
    /// The connections that have no link any more, and must be closed.
    abandoned_connections: Vec<ConnectionId>,
    /// The number of subscribers of each topic that has any.
    counts: BTreeMap<Scope, BTreeMap<Topic, u32>>,
    seed_addresses: Vec<ServerAddress>,
    next_seed_at: Instant,
    last_connection: ConnectionId,
    /// The time at which any link next needs attention.
    deadline: Instant,
}

impl Links {
    pub(super) fn new(seed_addresses: Vec<ServerAddress>) -> Self {
        Self { seed_addresses, ..Self::default() }
    }

    pub(super) fn set_seed_addresses(&mut self, seed_addresses: Vec<ServerAddress>) {
        self.seed_addresses = seed_addresses;
    }

    pub(super) fn set_event_flags(&mut self, event_flags: EventFlags) {
        if std::mem::replace(&mut self.event_flags, event_flags) != event_flags {
            self.sequence += 1;
            self.deadline = Instant::ZERO;
        }
    }

    /// Records that `topic` now has `count` subscribers.
    pub(super) fn set_count(&mut self, topic: &Topic, count: usize) {
        let scope = topic.compute_slot();
        let counts = self.counts.entry(scope).or_default();
        _ = if count == 0 { counts.remove(topic) } else { counts.insert(topic.clone(), count as u32) };
        if counts.is_empty() {
            self.counts.remove(&scope);
        }
        for address in self.placement.iter_servers(scope) {
            let link = self.links.entry(address.clone()).or_default();
            link.changed_topics.extend(link.connection.map(|_| topic.clone()));
        }
        self.sequence += 1;
        self.deadline = Instant::ZERO;
    }

    /// Returns whether the primaries of `scope` have the changes up to `sequence`.
    pub(super) fn is_acknowledged(&self, scope: Scope, sequence: u64) -> bool {
        self.placement.iter_primaries(scope).filter_map(|address| self.links.get(address)).all(|link| {
            link.acknowledged_sequence >= sequence
                || (link.is_established
                    && link.outstanding_sequence.is_none()
                    && !link.has_changes()
                    && link.sent_flags == self.event_flags)
        })
    }

    pub(super) fn send_query(&mut self, address: ServerAddress, id: u64, query: Query) {
        self.links.entry(address).or_default().queries.push((id, query));
        self.deadline = Instant::ZERO;
    }

    pub(super) fn apply_placement(&mut self, update: PlacementUpdate) {
        let former_revision = self.placement.revision;
        let former_servers: BTreeSet<_> = self.placement.iter_servers(None).cloned().collect();
        for (address, partition) in self.placement.apply_update(update) {
            let slots = get_slot_range(partition, self.placement.get_partition_count());
            let has_changed_patterns =
                former_servers.contains(&address) != self.placement.has_server(None, &address);
            let scopes = (self.counts.range(Some(slots.start)..Some(slots.end)))
                .chain(self.counts.get_key_value(&None).filter(|_| has_changed_patterns));
            for (&scope, _) in scopes {
                let link = self.links.entry(address.clone()).or_default();
                link.changed_scopes.insert(scope);
                link.acknowledged_sequence = 0;
                link.outstanding_sequence = link.outstanding_sequence.map(|_| 0);
            }
        }
        self.epochs.resize(self.placement.get_partition_count() as usize, Epoch::NONE);
        self.generation += u64::from(self.placement.revision != former_revision);
        self.deadline = Instant::ZERO;
    }

    pub(super) fn record_activity(&mut self, address: &ServerAddress, now: Instant) {
        self.links.get_mut(address).expect("a connection has a link").active_at = now;
    }

    /// Returns when the link to `address` was last active, unless it is not established. Unprocessed input counts as activity.
    pub(super) fn find_activity_time(&self, address: &ServerAddress, now: Instant) -> Option<Instant> {
        let link = self.links.get(address).filter(|link| link.is_established)?;
        Some(if self.connections.get(&link.connection?)?.1.has_backlog { now } else { link.active_at })
    }

    /// Returns whether this is the first acknowledgment of its connection.
    pub(super) fn record_acknowledgment(&mut self, address: &ServerAddress) -> bool {
        let link = self.links.get_mut(address).expect("a connection has a link");
        link.acknowledged_sequence = link.outstanding_sequence.take().unwrap_or(0);
        link.sent_topics = Vec::new();
        self.deadline = Instant::ZERO;
        !std::mem::replace(&mut link.is_established, true)
    }

    /// Returns the topics at `indexes` of the outstanding request to `address`.
    pub(super) fn list_sent_topics(&self, address: &ServerAddress, indexes: &[usize]) -> Vec<Topic> {
        indexes.iter().filter_map(|&index| self.links[address].sent_topics.get(index)).cloned().collect()
    }

    /// Returns the topics whose messages any of `partitions` may release.
    pub(super) fn list_partition_topics(&self, partitions: &[PartitionId]) -> Vec<Topic> {
        let partition_count = self.placement.get_partition_count();
        let known_partitions = partitions.iter().filter(|partition| partition.0 < partition_count);
        let slot_ranges = known_partitions.map(|&partition| get_slot_range(partition, partition_count));
        let scopes = slot_ranges.flat_map(|slots| self.counts.range(Some(slots.start)..Some(slots.end)));
        let scopes = scopes.chain(self.counts.get_key_value(&None).filter(|_| !partitions.is_empty()));
        scopes.flat_map(|(_, counts)| counts.keys()).cloned().collect()
    }

    pub(super) fn record_writable(&mut self, connection: ConnectionId) {
        if self
            .connections
            .get(&connection)
            .is_some_and(|(address, _)| !self.links[address].output.is_empty())
        {
            self.deadline = Instant::ZERO;
        }
    }

    /// Records the end of `connection`. Its link connects again if it is still needed.
    pub(super) fn remove_connection(&mut self, connection: ConnectionId, now: Instant) {
        let Some((address, _)) = self.connections.remove(&connection) else { return };
        let former_link =
            self.links.insert(address, Link { active_at: now + RECONNECT_DELAY, ..Link::default() });
        self.generation += 1;
        self.deadline = Instant::ZERO;
        // Revisions and epochs can decrease while all servers are down, if their disks are rolled back.
        if former_link.is_some_and(|link| link.is_established) && !self.has_established_link() {
            self.placement.revision = 0;
            // Their servers would send only the changes after the former revision.
            for (connection, (address, _)) in std::mem::take(&mut self.connections) {
                self.links.insert(address, Link::default());
                self.abandoned_connections.push(connection);
            }
            self.epoch_reset_at = self.epoch_reset_at.or(Some(now + EPOCH_RESET_DELAY));
        }
    }

    fn has_established_link(&self) -> bool {
        self.links.values().any(|link| link.is_established)
    }

    /// Opens and replaces connections, sends the due requests, and returns the time of the next work.
    pub(super) fn advance_links(&mut self, now: Instant, transport: &mut dyn Transport) -> Instant {
        if now < self.deadline {
            return self.deadline;
        }
        self.deadline = Instant::NEVER;
        self.abandoned_connections.drain(..).for_each(|connection| transport.close_connection(connection));
        if self.epoch_reset_at.take_if(|time| now >= *time).is_some() {
            self.epochs.fill(Epoch::NONE);
        }
        let needs_seed = !self.has_established_link() && !self.seed_addresses.is_empty();
        if needs_seed {
            if now >= self.next_seed_at {
                self.next_seed_at = now + SEED_INTERVAL;
                self.links.entry(self.seed_addresses[0].clone()).or_default();
                self.seed_addresses.rotate_left(1);
            }
            self.deadline = self.next_seed_at;
        }
        for address in self.links.keys().cloned().collect::<Vec<_>>() {
            let link = &self.links[&address];
            match link.connection {
                None if now >= link.active_at => self.open_link(&address, needs_seed, transport),
                Some(connection)
                    if link.outstanding_sequence.is_some() && now - link.active_at >= SILENCE_TIMEOUT =>
                {
                    transport.close_connection(connection);
                    self.remove_connection(connection, now);
                }
                _ => {}
            }
            let link_deadline = self.send_request(&address, now, transport);
            self.deadline = self.deadline.min(link_deadline);
        }
        self.deadline
    }

    /// Connects to `address`, or removes its link if that is no seed and has nothing to send.
    fn open_link(&mut self, address: &ServerAddress, is_seed: bool, transport: &mut dyn Transport) {
        let link = self.links.get_mut(address).expect("the link exists");
        link.changed_scopes =
            self.counts.keys().copied().filter(|&scope| self.placement.has_server(scope, address)).collect();
        if !is_seed && link.changed_scopes.is_empty() && link.queries.is_empty() {
            self.links.remove(address);
            return;
        }
        self.last_connection += 1;
        link.connection = Some(self.last_connection);
        self.connections.insert(self.last_connection, (address.clone(), Input::default()));
        transport.open_connection(self.last_connection, address);
    }

    /// Sends a request to `address` if one is due, and returns the time at which its link next needs attention.
    fn send_request(
        &mut self,
        address: &ServerAddress,
        now: Instant,
        transport: &mut dyn Transport,
    ) -> Instant {
        let Some(link) = self.links.get_mut(address) else { return Instant::NEVER };
        let Some(connection) = link.connection else { return link.active_at };
        let has_news = link.has_changes() || !link.queries.is_empty() || link.sent_flags != self.event_flags;
        if link.outstanding_sequence.is_none()
            && (has_news || !link.is_established || now >= link.heartbeat_at)
        {
            while link.changed_topics.len() < LinkRequest::MAX_TOPIC_COUNT
                && let Some(scope) = link.changed_scopes.pop_first()
            {
                link.changed_topics
                    .extend(self.counts.get(&scope).into_iter().flat_map(BTreeMap::keys).cloned());
            }
            let count_topic = |topic: Topic| {
                let scope = topic.compute_slot();
                let counts = self.counts.get(&scope).filter(|_| self.placement.has_server(scope, address));
                let count = counts.and_then(|counts| counts.get(&topic).copied());
                (topic, count.unwrap_or(0))
            };
            let topics =
                std::iter::from_fn(|| link.changed_topics.pop_first()).take(LinkRequest::MAX_TOPIC_COUNT);
            let request = LinkRequest {
                known_revision: self.placement.revision,
                event_flags: self.event_flags,
                counts: topics.map(count_topic).collect(),
                queries: link.queries.drain(..link.queries.len().min(LinkRequest::MAX_QUERY_COUNT)).collect(),
            };
            request.append_command(&mut link.output);
            link.sent_topics = request.counts.into_iter().map(|(topic, _)| topic).collect();
            link.outstanding_sequence =
                Some(if link.has_changes() { link.acknowledged_sequence } else { self.sequence });
            (link.sent_flags, link.active_at, link.heartbeat_at) =
                (self.event_flags, now, now + HEARTBEAT_INTERVAL);
        }
        if !link.output.is_empty() {
            let written_bytes = transport.write_connection(connection, &link.output);
            link.output = link.output.split_off(written_bytes);
        }
        if link.outstanding_sequence.is_some() { link.active_at + SILENCE_TIMEOUT } else { link.heartbeat_at }
    }
}
