//! A consumer of the change feed that pauses and restarts, and its oracle.
//!
//! It must receive exactly the writes that the replicas have committed, in order. A gap is permitted only in a partition
//! that has written more than it retains.

use std::collections::BTreeMap;

use rushkv_client::{FeedCore, FeedCursor, FeedError, FeedOptions};
use rushkv_commands::changes::{ChangeEvent, decode_operations};
use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_resp::parse_reply;
use rushkv_store::WriteReader;
use rushkv_types::driver::ConnectionId;
use rushkv_types::retention::{LogGap, LogRetention};
use rushkv_types::{Address, EntryId, PartitionId, Random};

use crate::driver::{Endpoint, MILLISECOND, SECOND, Step, StreamEvent, Time, World};
use crate::oracles::Oracles;
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

const TIMER_INTERVAL: Time = 50 * MILLISECOND;
/// A connection that delivers nothing for this long is replaced.
const SILENCE_TIMEOUT: Time = 3 * SECOND;
/// The time for which a healthy cluster may deliver nothing to a consumer that lags.
const PROGRESS_DEADLINE: Time = 10 * SECOND;

struct Link {
    address: Address,
    input: Vec<u8>,
    heard_at: Time,
}

/// The consumer. It shares the operator's endpoint.
pub struct FeedConsumer {
    core: FeedCore,
    endpoint: Endpoint,
    seed_addresses: Vec<Address>,
    links: BTreeMap<ConnectionId, Link>,
    /// The cursor after the checked events, and the first one.
    cursor: Option<FeedCursor>,
    first_cursor: Option<FeedCursor>,
    max_bytes: u64,
    /// It draws pauses and restarts while this is present.
    random: Option<Random>,
    paused_until: Time,
    received_bytes: usize,
    /// The gaps that the oracle has permitted.
    pub gaps: Vec<(PartitionId, LogGap)>,
}

fn create_violation(partition: Option<PartitionId>, message: String) -> Violation {
    Violation::new(ViolationKind::Order, partition, format!("change feed: {message}"))
}

impl FeedConsumer {
    pub(crate) fn has_connection(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
    }

    fn restart_from(&mut self, world: &mut World, cursor: Option<FeedCursor>) {
        std::mem::take(&mut self.links).into_keys().for_each(|connection| world.close_client_end(connection));
        self.cursor.clone_from(&cursor);
        self.core =
            FeedCore::new(self.seed_addresses.clone(), FeedOptions { cursor, ..FeedOptions::default() });
    }

    fn close_link(&mut self, world: &mut World, connection: ConnectionId) {
        world.close_client_end(connection);
        self.links.remove(&connection).inspect(|link| self.core.handle_disconnection(&link.address));
    }

    pub(crate) fn handle_timer(&mut self, world: &mut World) {
        world.schedule_step(world.now + TIMER_INTERVAL, Step::ClientTimer(self.endpoint));
        let action =
            self.random.as_mut().filter(|_| self.cursor.is_some()).map(|random| random.draw_below(60));
        match action {
            _ if world.now < self.paused_until => return,
            Some(0) => self.restart_from(world, self.cursor.clone()),
            Some(1) => self.restart_from(world, self.first_cursor.clone()),
            Some(2) => self.paused_until = world.now + SECOND,
            _ => {}
        }
        let is_silent = |(&connection, link): (_, &Link)| {
            (world.now - link.heard_at > SILENCE_TIMEOUT).then_some(connection)
        };
        for connection in self.links.iter().filter_map(is_silent).collect::<Vec<_>>() {
            self.close_link(world, connection);
        }
        for address in self.core.get_addresses() {
            if self.links.values().all(|link| link.address != *address)
                && let Some(server) = world.resolve_address(address)
            {
                let link = Link { address: address.clone(), input: Vec::new(), heard_at: world.now };
                self.links.insert(world.open_connection(self.endpoint, server), link);
            }
        }
        self.send_requests(world);
    }

    fn send_requests(&mut self, world: &mut World) {
        while world.now >= self.paused_until
            && let Some((address, request)) = self.core.poll_request()
        {
            let link = self.links.iter().find(|(_, link)| link.address == address);
            world.write_to_server(*link.expect("the consumer is connected").0, &request);
        }
    }

    pub(crate) fn handle_stream(
        &mut self,
        world: &mut World,
        oracles: &Oracles,
        connection: ConnectionId,
        event: StreamEvent,
    ) -> Result<(), Violation> {
        let link = self.links.get_mut(&connection).expect("the connection is the consumer's");
        link.heard_at = world.now;
        let mut is_open = true;
        match event {
            StreamEvent::Opened => self.core.handle_connection(&link.address),
            StreamEvent::Closed => is_open = false,
            StreamEvent::Data(bytes) => {
                link.input.extend_from_slice(&bytes);
                self.received_bytes += bytes.len();
            }
        }
        let convert_error = |error: &dyn std::fmt::Display| create_violation(None, error.to_string());
        while is_open
            && let Some((reply, length)) = parse_reply(&link.input).map_err(|error| convert_error(&error))?
        {
            is_open = self.core.handle_reply(&link.address, &reply).map_err(|error| convert_error(&error))?;
            link.input.drain(..length);
        }
        if !is_open {
            self.close_link(world, connection);
        }
        self.check_output(world, oracles)?;
        self.send_requests(world);
        Ok(())
    }

    fn check_output(&mut self, world: &mut World, oracles: &Oracles) -> Result<(), Violation> {
        // The events wait until the start of every partition is known.
        while let Some(previous) = self.core.get_cursor() {
            self.first_cursor.get_or_insert_with(|| previous.clone());
            let result = self.core.take_events();
            let cursor = self.core.get_cursor().expect("the starts stay known");
            if !oracles.ignores_replicas {
                check_events(oracles, &previous, &cursor, result.as_deref().unwrap_or_default())?;
            }
            self.cursor = Some(cursor);
            match result {
                Ok(_) if !self.core.has_output() => break,
                Ok(_) => {}
                Err(FeedError::Gap { partition, gap }) => {
                    let payloads = oracles.get_reference_payloads(partition);
                    let recovery_epoch = previous.partitions[&partition].map(|cursor| cursor.recovery_epoch);
                    let is_permitted = match gap {
                        LogGap::Trimmed => {
                            payloads.iter().map(|payload| payload.len() as u64).sum::<u64>() > self.max_bytes
                        }
                        LogGap::Diverged => recovery_epoch < Some(oracles.get_recovery_epoch(partition)),
                    };
                    if !is_permitted && !oracles.ignores_replicas {
                        return Err(create_violation(
                            Some(partition),
                            format!("{gap}: {:?}", previous.partitions[&partition]),
                        ));
                    }
                    world.count_probe("sim_feed_gap", 0, world.now);
                    self.gaps.push((partition, gap));
                    self.core.skip_gap(partition);
                    if self.core.get_cursor().is_none_or(|cursor| cursor.partitions[&partition].is_none()) {
                        let message = "the feed continues after a gap without a cursor".to_owned();
                        return Err(create_violation(Some(partition), message));
                    }
                }
                Err(error) => return Err(create_violation(None, error.to_string())),
            }
        }
        Ok(())
    }

    /// Returns a partition of which the consumer lacks a committed write.
    fn find_lagging_partition(&self, oracles: &Oracles, partition_count: u32) -> Option<PartitionId> {
        PartitionId::iter_all(partition_count).find(|partition| {
            let cursor = self.cursor.as_ref().and_then(|cursor| cursor.partitions[partition]);
            let entries = oracles.get_reference_entries(*partition);
            cursor.is_none_or(|cursor| {
                cursor.recovery_epoch != oracles.get_recovery_epoch(*partition)
                    || entries.iter().skip(cursor.entry.version.0 as usize).any(|entry| entry.completes_write)
            })
        })
    }
}

/// Checks that `events` are the committed writes between two cursors.
fn check_events(
    oracles: &Oracles,
    start: &FeedCursor,
    end: &FeedCursor,
    events: &[ChangeEvent],
) -> Result<(), Violation> {
    for (&partition, &end) in &end.partitions {
        let events: Vec<_> = events.iter().filter(|event| event.partition == partition).cloned().collect();
        let Some(end) = end.filter(|end| end.recovery_epoch == oracles.get_recovery_epoch(partition)) else {
            continue;
        };
        let (entries, payloads) =
            (oracles.get_reference_entries(partition), oracles.get_reference_payloads(partition));
        let end_index = end.entry.version.0 as usize;
        if end_index.checked_sub(1).map_or(Some(EntryId::default()), |index| Some(entries.get(index)?.id))
            != Some(end.entry)
        {
            return Err(create_violation(
                Some(partition),
                format!("the cursor {end:?} is no committed entry"),
            ));
        }
        // The earliest retained write is unknown, so the first event stands for it.
        let start_index = start.partitions[&partition].map_or_else(
            || {
                let first_version = events.first().map_or(end_index, |event| event.version.0 as usize - 1);
                entries[..first_version]
                    .iter()
                    .rposition(|entry| entry.completes_write)
                    .map_or(0, |index| index + 1)
            },
            |start| start.entry.version.0 as usize,
        );
        let mut reader = WriteReader::with_separate_writes();
        for (entry, payload) in entries.iter().zip(payloads).take(end_index).skip(start_index) {
            reader
                .push_entry(entry.id, payload, |_| true)
                .map_err(|error| create_violation(Some(partition), error.to_string()))?;
        }
        let mut expected = Vec::new();
        for write in reader.writes {
            let operations = decode_operations(write.clears_partition, &write.mutations);
            for operation in
                operations.map_err(|error| create_violation(Some(partition), error.to_string()))?
            {
                expected.push(ChangeEvent {
                    partition,
                    version: write.version,
                    time_ms: write.time,
                    operation,
                });
            }
        }
        if events != expected || start_index > end_index {
            let list_versions =
                |events: &[ChangeEvent]| events.iter().map(|event| event.version.0).collect::<Vec<_>>();
            let (received, expected) = (list_versions(&events), list_versions(&expected));
            let message = format!(
                "from {start_index} to {end_index}, the events have the versions {received:?}, expected {expected:?}"
            );
            return Err(create_violation(Some(partition), message));
        }
    }
    Ok(())
}

impl Simulation {
    /// Makes each partition retain `max_bytes` of its log, and waits until all running servers know that.
    pub fn enable_retention(&mut self, max_bytes: u64) -> Result<(), Violation> {
        let retention = Some(LogRetention { duration_ms: u64::MAX / 2, max_bytes });
        self.change_retention(&AdminRequest::SetLogRetention { retention })
    }

    pub(crate) fn change_retention(&mut self, request: &AdminRequest) -> Result<(), Violation> {
        let deadline = self.world.now + PROGRESS_DEADLINE;
        while !matches!(self.execute_admin_request(request)?, Ok(AdminReply::Done { .. }))
            && self.world.now < deadline
        {
            self.run_until(self.world.now + TIMER_INTERVAL)?;
        }
        let is_known = self.wait_until(deadline + PROGRESS_DEADLINE, |Self { cluster, .. }| {
            let mut replicators = cluster.get_servers().filter_map(|machine| cluster.get_replicator(machine));
            let policy = rushkv_types::retention::RetentionPolicy::read_from(&cluster.map);
            policy.is_some() && replicators.all(|replicator| replicator.get_retention_policy() == policy)
        })?;
        is_known
            .then_some(())
            .ok_or_else(|| create_violation(None, format!("{request:?} has not reached all servers")))
    }

    /// Starts the consumer at the latest writes. With a `seed`, it pauses and restarts at random.
    pub fn start_feed(&mut self, max_bytes: u64, seed: Option<u64>) -> Result<(), Violation> {
        self.enable_retention(max_bytes)?;
        let addresses: Vec<_> =
            self.cluster.map.stores.values().map(|record| record.info.client_address.clone()).collect();
        let consumer = self.feed.insert(FeedConsumer {
            core: FeedCore::new(addresses.clone(), FeedOptions::default()),
            endpoint: self.operator.endpoint,
            seed_addresses: addresses,
            links: BTreeMap::new(),
            cursor: None,
            first_cursor: None,
            max_bytes,
            random: seed.map(Random::new),
            paused_until: 0,
            received_bytes: 0,
            gaps: Vec::new(),
        });
        consumer.handle_timer(&mut self.world);
        Ok(())
    }

    /// Requires the consumer to receive all committed writes of a healthy cluster.
    pub fn wait_for_feed(&mut self) -> Result<(), Violation> {
        let partition_count = self.cluster.map.get_partition_count();
        let find_lag = |simulation: &Self| {
            let consumer = simulation.feed.as_ref().filter(|_| !simulation.oracles.ignores_replicas)?;
            consumer.find_lagging_partition(&simulation.oracles, partition_count)
        };
        let get_progress =
            |simulation: &Self| simulation.feed.as_ref().map_or(0, |consumer| consumer.received_bytes);
        while let Some(partition) = find_lag(self) {
            let received_bytes = get_progress(self);
            // Heartbeats are far smaller than this.
            if !self.wait_until(self.world.now + PROGRESS_DEADLINE, |simulation| {
                find_lag(simulation).is_none() || get_progress(simulation) > received_bytes + (16 << 10)
            })? {
                return Err(create_violation(
                    Some(partition),
                    "the consumer lacks committed writes".to_owned(),
                ));
            }
        }
        Ok(())
    }

    /// Checks that the consumer catches up, and that the current primaries can repeat the whole feed.
    pub(crate) fn finish_feed(&mut self) -> Result<(), Violation> {
        self.feed.iter_mut().for_each(|consumer| consumer.random = None);
        self.wait_for_feed()?;
        if let Some(consumer) = &mut self.feed {
            consumer.restart_from(&mut self.world, consumer.first_cursor.clone());
        }
        self.wait_for_feed()
    }
}
