//! `RKV.CHANGES`: the server's side of the change feed. See [`rushkv_types::feed`] for the protocol.
//!
//! A consumer's state ends with its connection, and entries are read only for an outstanding request. So no consumer can
//! delay a write or keep an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rushkv_commands::{BatchVersions, RequestBody, is_key_permitted};
use rushkv_replication::{Arrival, LogProgress, Replicator, RetainedLog};
use rushkv_resp::limits::{MAX_KEY_BYTES, check_limit};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_store::WriteReader;
use rushkv_types::driver::{ConnectionId, Host, JobLane};
use rushkv_types::feed::{
    FEED_DISABLED_ERROR, FEED_HEARTBEAT_INTERVAL, FeedReply, FeedRequest, FeedStart, FeedTopology,
    FeedUpdate, Subscription,
};
use rushkv_types::frame::append_value;
use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{Epoch, Instant, PartitionId, Version};

use super::tuning::feed::{
    MAX_INLINE_BYTES, MAX_JOB_BYTES, MAX_JOB_COUNT, MAX_JOB_PARTITIONS, REPLY_INTERVAL,
};
use crate::Server;
use crate::executor::request::Origin;
use crate::frontend::connection::Identity;
use crate::frontend::local::{CommandResult, Invocation};

/// The consumers of one server.
#[derive(Default)]
pub(crate) struct Feeds {
    consumers: BTreeMap<ConnectionId, Consumer>,
    job_count: usize,
}

/// The keys that a consumer has asked for, and that its user may read.
struct KeyFilter {
    prefix: Vec<u8>,
    permitted_prefixes: Vec<String>,
}

impl KeyFilter {
    fn is_selected(&self, key: &[u8]) -> bool {
        key.starts_with(&self.prefix) && is_key_permitted(&self.permitted_prefixes, key)
    }
}

struct Consumer {
    filter: Arc<KeyFilter>,
    /// The outstanding request, and the time of its heartbeat.
    request: Option<(Origin, Instant)>,
    /// Only promoted partitions have one. Its start advances with each update.
    subscriptions: BTreeMap<PartitionId, Subscription>,
    /// The arrival of the latest subscription.
    subscribed_at: Arrival,
    /// The subscriptions that may have unread writes.
    changed_partitions: BTreeSet<PartitionId>,
    /// Reads continue from here, so that the backlog of one partition does not starve the others.
    next_partition: PartitionId,
    /// What waits for the next reply.
    reply: FeedReply,
    sent_addresses: Vec<String>,
    next_read_at: Instant,
    has_job: bool,
}

/// The writes that were read for one subscription, and the cursor after them.
type ReadResult = Result<(WriteReader, LogCursor), LogGap>;

/// The output of a job that reads for a consumer.
pub(crate) struct FeedCompletion {
    connection: ConnectionId,
    /// The result is absent if the job has ended before the subscription.
    results: StorageResult<Vec<(Subscription, Option<ReadResult>)>>,
}

impl Feeds {
    pub(crate) fn has_consumer(&self, id: ConnectionId) -> bool {
        self.consumers.contains_key(&id)
    }

    /// Records that a promoted partition has committed entries.
    #[inline]
    pub(crate) fn record_commit(&mut self, partition: PartitionId) {
        for consumer in self.consumers.values_mut() {
            if consumer.subscriptions.contains_key(&partition) {
                consumer.changed_partitions.insert(partition);
            }
        }
    }

    /// Ends the subscriptions to `partition`, and announces that it is promoted in `epoch`, or demoted.
    pub(crate) fn announce_role(&mut self, partition: PartitionId, epoch: Option<Epoch>) {
        for consumer in self.consumers.values_mut() {
            consumer.subscriptions.remove(&partition);
            // The updates of a stopped consumer must not accumulate.
            consumer.reply.updates.retain(|(other, _)| *other != partition);
            consumer.reply.updates.push((partition, epoch.map_or(FeedUpdate::Demoted, FeedUpdate::Promoted)));
        }
    }
}

impl Consumer {
    fn has_news(&self) -> bool {
        self.reply.topology.is_some() || !self.reply.updates.is_empty()
    }

    fn add_result(&mut self, Subscription { partition, id, .. }: Subscription, result: ReadResult) {
        let update = match result {
            Ok((reader, start)) => {
                let cursor = LogCursor { entry: reader.last_entry.unwrap_or(start.entry), ..start };
                self.subscriptions
                    .insert(partition, Subscription { partition, id, start: FeedStart::After(cursor) });
                FeedUpdate::Writes { id, writes: reader.writes, cursor }
            }
            Err(gap) => {
                self.subscriptions.remove(&partition);
                FeedUpdate::Gap(id, gap)
            }
        };
        self.reply.updates.push((partition, update));
    }

    fn take_changed_partition(&mut self) -> Option<PartitionId> {
        let changed = &mut self.changed_partitions;
        let partition = *changed.range(self.next_partition..).next().or(changed.first())?;
        self.next_partition = PartitionId(partition.0 + 1);
        changed.take(&partition)
    }

    /// Adds the writes that are cheap to read to the reply, and returns the logs that a job must read.
    fn read_changes(
        &mut self,
        replicator: &mut Replicator,
        may_start_job: bool,
    ) -> StorageResult<Vec<(Subscription, RetainedLog)>> {
        let (mut free_bytes, mut logs) = (MAX_INLINE_BYTES, Vec::new());
        for _ in 0..self.changed_partitions.len() {
            let Some(partition) = self.take_changed_partition() else { break };
            let Some(&subscription) = self.subscriptions.get(&partition) else { continue };
            let cursor = match subscription.start {
                FeedStart::Latest => {
                    self.add_result(
                        subscription,
                        Ok((WriteReader::default(), replicator.get_commit_cursor(partition))),
                    );
                    continue;
                }
                FeedStart::Earliest => None,
                FeedStart::After(cursor) => Some(cursor),
            };
            match cursor.map(|cursor| (cursor, replicator.locate_cursor(partition, cursor))) {
                Some((_, LogProgress::UpToDate)) => {}
                Some((_, LogProgress::Ahead)) => {
                    match replicator.confirm_primary(partition, self.subscribed_at) {
                        true => self.add_result(subscription, Err(LogGap::Diverged)),
                        false => _ = self.changed_partitions.insert(partition),
                    }
                }
                Some((cursor, LogProgress::Recent(byte_count))) if byte_count <= free_bytes => {
                    let mut reader = WriteReader::with_separate_writes();
                    for (entry, payload) in replicator.iter_recent_entries(partition, cursor) {
                        reader.push_entry(entry, payload, |key| self.filter.is_selected(key))?;
                    }
                    free_bytes -= byte_count;
                    self.add_result(
                        subscription,
                        Ok((reader, LogCursor { point: replicator.get_map().get_point(), ..cursor })),
                    );
                }
                _ if !may_start_job || logs.len() == MAX_JOB_PARTITIONS => {
                    _ = self.changed_partitions.insert(partition)
                }
                _ => match replicator.open_retained_log(partition, cursor) {
                    Some(Ok(log)) => logs.push((subscription, log)),
                    Some(Err(gap)) => self.add_result(subscription, Err(gap)),
                    None => {}
                },
            }
        }
        Ok(logs)
    }
}

fn read_logs(
    engine: &dyn Engine,
    logs: Vec<(Subscription, RetainedLog)>,
    filter: &KeyFilter,
) -> StorageResult<Vec<(Subscription, Option<ReadResult>)>> {
    let (mut results, mut free_bytes) = (Vec::new(), MAX_JOB_BYTES);
    // Each partition gets a share, and what the earlier ones have left.
    for (remaining_count, (subscription, log)) in (1..=logs.len()).rev().zip(logs) {
        if free_bytes == 0 {
            results.push((subscription, None));
            continue;
        }
        let (mut reader, max_bytes) = (WriteReader::with_separate_writes(), free_bytes / remaining_count);
        let start = log.visit_entries(engine, &mut |entry, payload| match subscription.start {
            FeedStart::Earliest => Ok(false),
            _ => reader.push_bounded(entry, payload, max_bytes, |key| filter.is_selected(key)),
        })?;
        free_bytes = free_bytes.saturating_sub(reader.byte_count);
        results.push((subscription, Some(start.map(|start| (reader, start)))));
    }
    Ok(results)
}

pub(crate) fn run_changes(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let request = FeedRequest::decode_argument(call.arguments[1]).ok_or(
        "ERR the argument is no request of the change feed; use `rushkv changes` or the Rust client",
    )?;
    // The reply to the outstanding request must precede any error.
    server.answer_consumer(call.host, call.connection);
    check_limit("key prefix", request.key_prefix.len(), MAX_KEY_BYTES)?;
    if server.is_draining() || server.get_partition_count().is_err() {
        return Err("TRYAGAIN this server is starting or stopping".into());
    }
    if !server.feeds.has_consumer(call.connection) {
        if server.replicator.get_retention_policy().and_then(|policy| policy.log).is_none() {
            return Err(FEED_DISABLED_ERROR.into());
        }
        let consumer =
            server.create_consumer(server.get_identity(call.connection), request.key_prefix.into_vec());
        server.feeds.consumers.insert(call.connection, consumer);
    }
    let origin = server.defer_reply(Origin::new_ordered(call.connection));
    let consumer = server.feeds.consumers.get_mut(&call.connection).expect("the consumer exists");
    consumer.request = Some((origin, server.now + FEED_HEARTBEAT_INTERVAL));
    for subscription in request.subscriptions {
        if server.promoted_partitions.contains(&subscription.partition) {
            consumer.subscribed_at = server.replicator.get_arrival(server.now);
            consumer.subscriptions.insert(subscription.partition, subscription);
            consumer.changed_partitions.insert(subscription.partition);
        }
    }
    Ok(())
}

impl Server {
    /// Gives each write of a batch its own version while a consumer can read the log.
    #[inline]
    pub(crate) fn choose_batch_versions(&self, body: RequestBody<'_>) -> BatchVersions {
        match body {
            RequestBody::Batch([_, _, ..], _)
                if self.replicator.get_retention_policy().is_some_and(|policy| policy.log.is_some()) =>
            {
                BatchVersions::Consecutive
            }
            _ => BatchVersions::Shared,
        }
    }

    fn create_consumer(&self, identity: Identity, prefix: Vec<u8>) -> Consumer {
        let permitted_prefixes = match identity {
            Identity::User(index) => self.settings.users[index].key_prefixes.clone(),
            Identity::Unrestricted | Identity::Unauthenticated => Vec::new(),
        };
        let announce =
            |&partition: &PartitionId| (partition, FeedUpdate::Promoted(self.get_primary_epoch(partition)));
        let topology = self.describe_topology();
        Consumer {
            filter: Arc::new(KeyFilter { prefix, permitted_prefixes }),
            request: None,
            subscriptions: BTreeMap::new(),
            subscribed_at: Arrival::default(),
            changed_partitions: BTreeSet::new(),
            next_partition: PartitionId::FIRST,
            sent_addresses: topology.addresses.clone(),
            reply: FeedReply {
                topology: Some(topology),
                updates: self.promoted_partitions.iter().map(announce).collect(),
            },
            next_read_at: Instant::ZERO,
            has_job: false,
        }
    }

    /// Returns the epoch in which this server was appointed for a promoted partition.
    pub(crate) fn get_primary_epoch(&self, partition: PartitionId) -> Epoch {
        self.replicator.inspect_replica(partition).map_or(Epoch::NONE, |status| status.last_entry.epoch)
    }

    fn describe_topology(&self) -> FeedTopology {
        let map = self.replicator.get_map();
        let addresses = map.iter_current_stores().map(|store| map.stores[&store].info.client_address.clone());
        FeedTopology {
            cluster: self.replicator.get_cluster().expect("a server with a map has a cluster"),
            revision: map.revision,
            partition_count: map.get_partition_count(),
            addresses: addresses.collect(),
        }
    }

    /// Tells the consumers about new servers, or that the feed is off.
    pub(crate) fn update_consumers(&mut self, host: &mut dyn Host, has_store_changes: bool) {
        if self.feeds.consumers.is_empty() {
            return;
        }
        if self.replicator.get_retention_policy().and_then(|policy| policy.log).is_none() {
            for (origin, _) in
                std::mem::take(&mut self.feeds.consumers).into_values().filter_map(|each| each.request)
            {
                self.send_error(host, origin, FEED_DISABLED_ERROR);
            }
        } else if has_store_changes {
            let topology = self.describe_topology();
            for consumer in
                self.feeds.consumers.values_mut().filter(|each| each.sent_addresses != topology.addresses)
            {
                consumer.sent_addresses.clone_from(&topology.addresses);
                consumer.reply.topology = Some(topology.clone());
            }
        }
    }

    /// Answers the outstanding request of the connection `id`, if it has one.
    fn answer_consumer(&mut self, host: &mut dyn Host, id: ConnectionId) {
        let Some(consumer) = self.feeds.consumers.get_mut(&id) else { return };
        let Some((origin, _)) = consumer.request.take() else { return };
        let (mut body, mut reply) = (Vec::new(), Vec::new());
        append_value(&mut body, &std::mem::take(&mut consumer.reply));
        ReplyWriter::new(&mut reply, Protocol::Resp2).write_bulk(&body);
        self.send_reply(host, origin, Version::NONE, &reply);
    }

    /// Reads for the consumers that wait, answers them, and returns the time of the next work.
    #[inline]
    pub(crate) fn advance_feeds(&mut self, host: &mut dyn Host) -> Instant {
        if self.feeds.consumers.is_empty() {
            return Instant::NEVER;
        }
        self.feeds.consumers.retain(|&id, _| self.clients.get_connection(id).is_some());
        let ids: Vec<_> = self.feeds.consumers.keys().copied().collect();
        ids.into_iter().map(|id| self.advance_consumer(host, id)).min().unwrap_or(Instant::NEVER)
    }

    fn advance_consumer(&mut self, host: &mut dyn Host, id: ConnectionId) -> Instant {
        let (is_draining, Feeds { consumers, job_count }) = (self.is_draining(), &mut self.feeds);
        let consumer = consumers.get_mut(&id).expect("the consumer exists");
        let Some((_, heartbeat_at)) = consumer.request else { return Instant::NEVER };
        if !consumer.has_job
            && !consumer.has_news()
            && !consumer.changed_partitions.is_empty()
            && self.now >= consumer.next_read_at
        {
            consumer.next_read_at = self.now + REPLY_INTERVAL;
            match consumer.read_changes(&mut self.replicator, *job_count < MAX_JOB_COUNT) {
                Ok(logs) if logs.is_empty() => {}
                Ok(logs) => {
                    (consumer.has_job, *job_count) = (true, *job_count + 1);
                    let filter = consumer.filter.clone();
                    host.count_event("server_feed_backlog_read");
                    let read = move |engine: &dyn Engine| FeedCompletion {
                        connection: id,
                        results: read_logs(engine, logs, &filter),
                    };
                    host.submit_job(JobLane::Script, Box::new(move |storage| Box::new(read(storage.engine))));
                }
                Err(error) => self.replicator.fail_store(error),
            }
        }
        if consumer.has_news() || self.now >= heartbeat_at || is_draining {
            self.answer_consumer(host, id);
            return Instant::NEVER;
        }
        match consumer.has_job || consumer.changed_partitions.is_empty() {
            true => heartbeat_at,
            false => consumer.next_read_at,
        }
    }

    pub(crate) fn handle_feed_completion(&mut self, FeedCompletion { connection, results }: FeedCompletion) {
        self.feeds.job_count -= 1;
        let results = results.unwrap_or_else(|error| {
            self.replicator.fail_store(error);
            Vec::new()
        });
        let Some(consumer) = self.feeds.consumers.get_mut(&connection).filter(|consumer| consumer.has_job)
        else {
            return;
        };
        (consumer.has_job, consumer.next_read_at) = (false, Instant::ZERO);
        for (subscription, result) in results {
            // After a demotion, the job may have read a replica that was being deleted.
            if consumer
                .subscriptions
                .get(&subscription.partition)
                .is_some_and(|current| current.id == subscription.id)
            {
                consumer.changed_partitions.insert(subscription.partition);
                result.into_iter().for_each(|result| consumer.add_result(subscription, result));
            }
        }
    }
}
