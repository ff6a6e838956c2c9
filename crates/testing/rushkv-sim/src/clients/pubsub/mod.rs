//! Publishers and subscribers: stock connections to any server, and a native client and a hub as in the proxy.

mod oracle;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rushkv_client::{CallError, CallResult, ClientSettings, Request, Transport};
use rushkv_pubsub::{Hub, HubCommand, OutputSink, SubscriberId, TopicKind};
use rushkv_resp::{Protocol, Reply, encode_request, parse_reply};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Address, Epoch, Random, StoreState, compute_slot};

use self::oracle::{MessageId, Oracle, Receptions, create_violation};
use super::native::NativeClient;
use crate::driver::{Endpoint, MILLISECOND, SECOND, Step, StreamEvent, Time, World};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

const TIMER_INTERVAL: Time = 5 * MILLISECOND;
/// A stock connection that receives nothing for this long is replaced.
const SILENCE_TIMEOUT: Time = 3 * SECOND;
/// The time in which every subscription of a healthy cluster must get a new message.
const RESUMPTION_DEADLINE: Time = 20 * SECOND;
/// The last is sharded. Each has its own native publisher.
const CHANNELS: [&str; 4] = ["news:a", "news:b", "other", "shard"];
const PATTERN: &str = "news:*";
/// Each subscription, with the channels that it receives.
const SUBSCRIPTIONS: [(TopicKind, &str, &[&str]); 4] = [
    (TopicKind::Channel, "news:a", &["news:a"]),
    (TopicKind::Channel, "other", &["other"]),
    (TopicKind::ShardChannel, "shard", &["shard"]),
    (TopicKind::Pattern, PATTERN, &["news:a", "news:b"]),
];
const STOCK_SUBSCRIBER_COUNT: usize = 2;
const STOCK_PUBLISHER_COUNT: usize = 2;
const SCRIPT: &str = "return redis.call('PUBLISH', ARGV[1], ARGV[2])";

enum Role {
    Subscriber(Receptions),
    /// Its number, and the message of each outstanding reply that reports one.
    Publisher(u64, VecDeque<Option<MessageId>>),
}

struct StockConnection {
    role: Role,
    is_open: bool,
    input: Vec<u8>,
    heard_at: Time,
}

/// The connections of the hub: the world's id of each, and whether it is established.
type HubLinks = BTreeMap<ConnectionId, (ConnectionId, bool)>;

struct HubTransport<'a> {
    world: &'a mut World,
    endpoint: Endpoint,
    links: &'a mut HubLinks,
}

impl Transport for HubTransport<'_> {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        if let Some(server) = self.world.resolve_address(address) {
            self.links.insert(connection, (self.world.open_connection(self.endpoint, server), false));
        }
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        let Some(&(id, true)) = self.links.get(&connection) else { return 0 };
        self.world.write_to_server(id, bytes);
        bytes.len()
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.links.remove(&connection).inspect(|&(id, _)| self.world.close_client_end(id));
    }
}

struct HubOutput(Vec<u8>);

impl OutputSink for HubOutput {
    fn copy_bytes(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn share_bytes(&mut self, bytes: Arc<Vec<u8>>, _: usize) {
        self.copy_bytes(&bytes);
    }
}

/// All publishers and subscribers. They share the operator's endpoint.
pub struct PubSubLoad {
    endpoint: Endpoint,
    servers: Vec<Endpoint>,
    random: Random,
    oracle: Oracle,
    stock_connections: BTreeMap<ConnectionId, StockConnection>,
    native_client: NativeClient<(usize, MessageId)>,
    /// The number of the native publisher of each channel, unless it awaits a reply. One whose call fails is replaced.
    idle_publishers: [Option<u64>; CHANNELS.len()],
    finished_calls: Vec<((usize, MessageId), Result<(), CallError>)>,
    publisher_count: u64,
    is_paused: bool,
    hub: Hub,
    hub_links: HubLinks,
    /// The hub's only subscriber, which subscribes again only after the hub has evicted it.
    hub_subscriber: (SubscriberId, Receptions),
    hub_eviction_count: u64,
    /// The number of evictions that a planned change permits, by the index of the partition and the epoch of its primary.
    permitted_evictions: BTreeMap<(usize, Epoch), u64>,
}

fn add_hub_subscriber(hub: &mut Hub, now: rushkv_types::Instant) -> SubscriberId {
    let id = hub.add_subscriber(0);
    for (kind, name, _) in SUBSCRIPTIONS {
        hub.push_command(
            now,
            id,
            HubCommand::Subscribe(kind, [name.as_bytes().into()].into()),
            Protocol::Resp2,
            None,
        );
    }
    id
}

impl PubSubLoad {
    fn new(
        world: &World,
        endpoint: Endpoint,
        servers: Vec<Endpoint>,
        addresses: Vec<Address>,
        seed: u64,
    ) -> Self {
        let mut hub = Hub::new(&addresses, 64 << 20);
        let id = add_hub_subscriber(&mut hub, world.clocks[endpoint].read_monotonic(world.now));
        let mut random = Random::new(seed ^ 0x0123_7b5b_0123_7b5b);
        Self {
            endpoint,
            servers,
            native_client: NativeClient::new(endpoint, ClientSettings::new(addresses), random.draw_u64()),
            random,
            oracle: Oracle::default(),
            stock_connections: BTreeMap::new(),
            idle_publishers: std::array::from_fn(|index| Some(index as u64)),
            finished_calls: Vec::new(),
            publisher_count: CHANNELS.len() as u64,
            is_paused: false,
            hub,
            hub_links: HubLinks::new(),
            hub_subscriber: (id, Receptions::new()),
            hub_eviction_count: 0,
            permitted_evictions: BTreeMap::new(),
        }
    }

    pub(crate) fn has_connection(&self, connection: ConnectionId) -> bool {
        self.stock_connections.contains_key(&connection)
            || self.native_client.has_connection(connection)
            || self.hub_links.values().any(|&(id, _)| id == connection)
    }

    fn create_publisher(&mut self) -> u64 {
        self.publisher_count += 1;
        self.publisher_count - 1
    }

    pub(crate) fn handle_timer(&mut self, world: &mut World) -> Result<(), Violation> {
        world.schedule_step(world.now + TIMER_INTERVAL, Step::PubSubTimer);
        let is_stale = |_: &_, each: &mut StockConnection| world.now - each.heard_at > SILENCE_TIMEOUT;
        let stale_connections: Vec<_> = self.stock_connections.extract_if(.., is_stale).collect();
        stale_connections.into_iter().for_each(|(id, _)| world.close_client_end(id));
        let subscriber_count = self.iter_receptions().count() - 1;
        let role = match self.stock_connections.len() - subscriber_count {
            _ if subscriber_count < STOCK_SUBSCRIBER_COUNT => Some(Role::Subscriber(Receptions::new())),
            ..STOCK_PUBLISHER_COUNT => Some(Role::Publisher(self.create_publisher(), VecDeque::new())),
            _ => None,
        };
        if let Some(role) = role {
            let server = self.servers[self.random.draw_below(self.servers.len() as u64) as usize];
            let connection = StockConnection { role, is_open: false, input: Vec::new(), heard_at: world.now };
            self.stock_connections.insert(world.open_connection(self.endpoint, server), connection);
        }
        self.send_stock_pipelines(world);
        if !self.is_paused {
            self.send_native_calls(world);
        }
        self.finish_turn(world)
    }

    fn send_stock_pipelines(&mut self, world: &mut World) {
        for (&id, connection) in
            self.stock_connections.iter_mut().filter(|(_, connection)| connection.is_open)
        {
            let Role::Publisher(publisher, outstanding) = &mut connection.role else {
                // A subscriber stays while its server answers, so that server has to restore the subscriptions.
                if self.random.draw_chance(1, 50) {
                    world.write_to_server(id, b"PING\r\n");
                }
                continue;
            };
            if self.is_paused || !outstanding.is_empty() || !self.random.draw_chance(1, 4) {
                continue;
            }
            let (channel, mut pipeline) = (CHANNELS[self.random.draw_below(3) as usize], Vec::new());
            for _ in 0..self.random.draw_between(1, 4) {
                let (message_id, payload) = self.oracle.create_message(*publisher, channel, world.now);
                // Every second publisher also uses scripts and transactions, in the slot of another key.
                let commands: &[&[&str]] = match self.random.draw_below(3) * (*publisher % 2) {
                    0 => &[&["PUBLISH", channel, &payload]],
                    1 => &[&["EVAL", SCRIPT, "1", "publisher", channel, &payload]],
                    _ => &[&["MULTI"], &["EXISTS", "publisher"], &["PUBLISH", channel, &payload], &["EXEC"]],
                };
                commands.iter().for_each(|arguments| encode_request(&mut pipeline, arguments));
                outstanding.extend(std::iter::repeat_n(None, commands.len() - 1).chain([Some(message_id)]));
            }
            if *publisher % 2 == 1 {
                self.oracle.relayed_publishers.insert(*publisher);
            }
            world.write_to_server(id, &pipeline);
            connection.heard_at = world.now;
        }
    }

    fn send_native_calls(&mut self, world: &World) {
        for (index, channel) in CHANNELS.into_iter().enumerate() {
            let Some(publisher) = self.idle_publishers[index].take_if(|_| self.random.draw_chance(1, 3))
            else {
                continue;
            };
            let ((message_id, payload), mut commands) =
                (self.oracle.create_message(publisher, channel, world.now), Vec::new());
            encode_request(
                &mut commands,
                &[if channel == "shard" { "SPUBLISH" } else { "PUBLISH" }, channel, &payload],
            );
            let slot = compute_slot(channel.as_bytes());
            let request = Request { slot, is_write: true, commands: &commands, ..Request::default() };
            if let Err((token, error)) = self.native_client.submit_call(world, request, (index, message_id)) {
                self.finished_calls.push((token, Err(error)));
            }
        }
    }

    pub(crate) fn handle_stream(
        &mut self,
        world: &mut World,
        id: ConnectionId,
        event: StreamEvent,
    ) -> Result<(), Violation> {
        let now = world.clocks[self.endpoint].read_monotonic(world.now);
        if let Some((&connection, (_, is_open))) = self.hub_links.iter_mut().find(|(_, link)| link.0 == id) {
            match event {
                StreamEvent::Opened => {
                    *is_open = true;
                    self.hub.handle_writable(connection);
                }
                StreamEvent::Data(bytes) => self.hub.handle_data(now, connection, &bytes),
                StreamEvent::Closed => {
                    self.hub_links.remove(&connection);
                    self.hub.handle_closed(now, connection, "connection reset");
                }
            }
        } else if self.native_client.has_connection(id) {
            let complete =
                &mut |token, result: CallResult<'_>| self.finished_calls.push((token, result.map(drop)));
            self.native_client.handle_event(world, id, event, complete);
        } else if !self.handle_stock_event(world, id, event)? {
            self.stock_connections.remove(&id);
            world.close_client_end(id);
        }
        self.finish_turn(world)
    }

    /// Returns whether the connection stays open.
    fn handle_stock_event(
        &mut self,
        world: &mut World,
        id: ConnectionId,
        event: StreamEvent,
    ) -> Result<bool, Violation> {
        let connection = self.stock_connections.get_mut(&id).expect("the connection is a stock one");
        connection.heard_at = world.now;
        match event {
            StreamEvent::Closed => return Ok(false),
            StreamEvent::Data(bytes) => connection.input.extend_from_slice(&bytes),
            StreamEvent::Opened => {
                connection.is_open = true;
                for (kind, name, _) in
                    SUBSCRIPTIONS.into_iter().filter(|_| matches!(connection.role, Role::Subscriber(_)))
                {
                    let command_name = ["SUBSCRIBE", "SSUBSCRIBE", "PSUBSCRIBE"][kind as usize];
                    world.write_to_server(id, format!("{command_name} {name}\r\n").as_bytes());
                }
            }
        }
        while let Some(reply) = take_reply(&mut connection.input)? {
            match (&mut connection.role, reply.as_error()) {
                (Role::Subscriber(_), Some(_)) => return Ok(false),
                (Role::Subscriber(receptions), None) => self.oracle.check_push(receptions, &reply)?,
                (Role::Publisher(_, outstanding), None) => {
                    self.oracle.acknowledged_numbers.extend(outstanding.pop_front().flatten().map(|id| id.1))
                }
                (Role::Publisher(_, outstanding), Some(error)) => {
                    let message_id =
                        outstanding.pop_front().flatten().filter(|_| !error.starts_with(b"UNCERTAIN"));
                    message_id.map_or(Ok(()), |message_id| self.oracle.record_refusal(message_id))?;
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn finish_turn(&mut self, world: &mut World) -> Result<(), Violation> {
        let complete =
            &mut |token, result: CallResult<'_>| self.finished_calls.push((token, result.map(drop)));
        self.native_client.flush_output(world, complete);
        for ((index, message_id), result) in std::mem::take(&mut self.finished_calls) {
            self.idle_publishers[index] =
                Some(if result.is_ok() { message_id.0 } else { self.create_publisher() });
            self.oracle.acknowledged_numbers.extend(result.is_ok().then_some(message_id.1));
            if matches!(result, Err(CallError::NotApplied(_))) {
                self.oracle.record_refusal(message_id)?;
            }
        }
        let now = world.clocks[self.endpoint].read_monotonic(world.now);
        self.hub.advance_hub(
            now,
            &mut HubTransport { world, endpoint: self.endpoint, links: &mut self.hub_links },
        );
        let mut output = HubOutput(Vec::new());
        while self.hub.pop_ready().is_some() {
            self.hub.take_output(self.hub_subscriber.0, Protocol::Resp2, usize::MAX, &mut output);
        }
        while let Some(push) = take_reply(&mut output.0)? {
            self.oracle.check_push(&mut self.hub_subscriber.1, &push)?;
        }
        if self.hub.pop_evicted().is_some() {
            self.hub_eviction_count += 1;
            self.hub.remove_subscriber(self.hub_subscriber.0);
            self.hub_subscriber = (add_hub_subscriber(&mut self.hub, now), Receptions::new());
        }
        Ok(())
    }

    fn iter_receptions(&self) -> impl Iterator<Item = &Receptions> {
        let stock_receptions =
            self.stock_connections.values().filter_map(|connection| match &connection.role {
                Role::Subscriber(receptions) => Some(receptions),
                Role::Publisher(..) => None,
            });
        std::iter::once(&self.hub_subscriber.1).chain(stock_receptions)
    }

    /// Returns a subscription of the first `subscriber_count` subscribers that lacks a message of one of its channels that was published after `time`.
    fn find_silent_subscription(&self, time: Time, subscriber_count: usize) -> Option<(usize, &'static str)> {
        self.iter_receptions().take(subscriber_count).enumerate().find_map(|(index, receptions)| {
            let is_silent = |(_, name, channels): &(_, &str, &[&str])| {
                let find_time =
                    |&channel: &&str| receptions.get(*name)?.published_times.get(channel).copied();
                channels.iter().any(|channel| find_time(channel) <= Some(time))
            };
            SUBSCRIPTIONS.into_iter().find(is_silent).map(|(_, name, _)| (index, name))
        })
    }
}

fn take_reply(input: &mut Vec<u8>) -> Result<Option<Reply<'static>>, Violation> {
    let parsed = parse_reply(input)
        .map_err(|error| create_violation(ViolationKind::ClientProtocol, error.to_string()))?;
    let Some((reply, length)) = parsed.map(|(reply, length)| (reply.into_owned(), length)) else {
        return Ok(None);
    };
    input.drain(..length);
    Ok(Some(reply))
}

impl Simulation {
    /// Starts the publishers and subscribers, and waits for the first messages.
    pub fn start_pubsub(&mut self, seed: u64) -> Result<(), Violation> {
        let addresses =
            self.cluster.map.stores.values().map(|record| record.info.client_address.clone()).collect();
        let load = PubSubLoad::new(
            &self.world,
            self.operator.endpoint,
            self.cluster.get_servers().collect(),
            addresses,
            seed,
        );
        self.pubsub.insert(load).handle_timer(&mut self.world)?;
        self.wait_for_hub_messages()
    }

    /// Stops or resumes the publishers. Like any load, they can write faster than the slowest plans copy.
    pub(crate) fn set_publishers_paused(&mut self, is_paused: bool) {
        self.pubsub.iter_mut().for_each(|load| load.is_paused = is_paused);
    }

    /// Makes the oracle check the order of relayed messages, which only a failover may change.
    pub fn require_relay_order(&mut self) {
        self.pubsub.iter_mut().for_each(|load| load.oracle.requires_relay_order = true);
    }

    /// Requires each subscription of the hub to receive a message of each of its channels that is published from now on.
    pub fn wait_for_hub_messages(&mut self) -> Result<(), Violation> {
        self.wait_for_messages(1)
    }

    fn wait_for_messages(&mut self, subscriber_count: usize) -> Result<(), Violation> {
        let start_time = self.world.now;
        let find_silence = |simulation: &Self| {
            simulation.pubsub.as_ref()?.find_silent_subscription(start_time, subscriber_count)
        };
        self.wait_until(start_time + RESUMPTION_DEADLINE, |simulation| find_silence(simulation).is_none())?;
        find_silence(self).map_or(Ok(()), |(index, name)| {
            Err(create_violation(
                ViolationKind::Availability,
                format!("subscriber {index} gets no messages for {name}"),
            ))
        })
    }

    /// Returns how often the hub has evicted its subscriber.
    pub fn get_hub_eviction_count(&self) -> u64 {
        self.pubsub.as_ref().map_or(0, |load| load.hub_eviction_count)
    }

    /// Requires the hub to have received each acknowledged message whose request was sent within `period`.
    pub fn check_hub_completeness(&self, period: Range<Time>) -> Result<(), Violation> {
        let load = self.pubsub.as_ref().expect("pub/sub has started");
        SUBSCRIPTIONS.into_iter().try_for_each(|(_, name, channels)| {
            load.oracle.check_completeness(&load.hub_subscriber.1[name], channels, &period)
        })
    }

    /// Requires each eviction of the hub's subscriber to follow the request of a planned change. A failure alone permits none.
    pub(crate) fn check_hub_evictions(&mut self) -> Result<(), Violation> {
        let Some(load) = &mut self.pubsub else { return Ok(()) };
        let map = &self.cluster.map;
        let has_drain = map.stores.values().any(|record| record.state == StoreState::Draining);
        for (index, configuration) in map.partitions.iter().enumerate() {
            let has_swap = configuration.preferred_primary.is_some()
                || !configuration.targets.contains(&configuration.primary.store);
            // A stopping primary can announce its unreleased messages when it closes its connections, and at its demotion.
            let count =
                if self.injector.has_pending_shutdown() { 2 } else { u64::from(has_drain || has_swap) };
            let permitted_count =
                load.permitted_evictions.entry((index, configuration.primary_epoch)).or_default();
            *permitted_count = count.max(*permitted_count);
        }
        let (eviction_count, max_count) = (load.hub_eviction_count, load.permitted_evictions.values().sum());
        if eviction_count > max_count {
            let message = format!(
                "the hub has evicted its subscriber {eviction_count} times, expected at most {max_count}"
            );
            return Err(create_violation(ViolationKind::Availability, message));
        }
        Ok(())
    }

    /// Checks that delivery has resumed and that no eviction was unexpected, and closes all connections.
    pub fn finish_pubsub(&mut self) -> Result<(), Violation> {
        self.set_publishers_paused(false);
        self.wait_for_messages(usize::MAX)?;
        self.check_hub_evictions()?;
        if let Some(load) = self.pubsub.take() {
            let hub_connections = load.hub_links.values().map(|link| link.0);
            let connections = load.stock_connections.into_keys().chain(hub_connections);
            connections
                .chain(load.native_client.list_connections())
                .for_each(|id| self.world.close_client_end(id));
        }
        Ok(())
    }
}
