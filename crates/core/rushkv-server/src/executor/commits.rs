//! Replies that wait for a log entry to commit, and their fate when the partition loses its primary.
//!
//! A retryable error promises that the write never applies. After a demotion, a reply is therefore kept
//! as an *orphan* until the local replica knows whether its entry committed or was replaced. If it never
//! learns that, the client gets `UNCERTAIN`, which stock clients do not retry.
//!
//! A library repeats a redirected request behind the rest of its pipeline. So a request that logged nothing shares the
//! outcome of the next logged write of its connection.

use std::collections::{BTreeMap, VecDeque};

use rushkv_commands::{Command, ItemReturn, Pop};
use rushkv_metrics::history::DelayCause;
use rushkv_replication::WriteOutcome;
use rushkv_types::driver::Host;
use rushkv_types::{Duration, EntryId, FeatureVersion, Instant, PartitionId, Slot, Version, prefetch_value};

use crate::admin::slow_log::RequestSummary;
use crate::executor::box_pool::BoxPool;
use crate::executor::execution::MAX_RETAINED_REPLY_BYTES;
use crate::executor::request::{Operation, Origin, Request, RequestHeader};
use crate::executor::uncertain_writes::{UncertainWrites, compute_uncertain_time};
use crate::forwarding::holds::{HoldScope, get_scope};
use crate::frontend::reply_queue::ReplyBytes;
use crate::pubsub::releases::PendingPublications;
use crate::{HashMap, Server, ServerSettings, create_hash_map};

/// A partition whose oldest reply has waited this long for its commit is stalled.
const COMMIT_STALL_TIMEOUT: Duration = Duration::from_millis(100);

/// What a reply waits for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Dependency {
    /// The request's own log entry.
    OwnEntry(EntryId),
    /// The entry of another request. This request logged nothing.
    OtherEntry(Version),
}

impl Dependency {
    fn get_version(self) -> Version {
        match self {
            Self::OwnEntry(entry) => entry.version,
            Self::OtherEntry(version) => version,
        }
    }
}

struct UncommittedReply {
    dependency: Dependency,
    /// The entry of the next write of the same RESP connection in this partition, or else that of the dependency if the request
    /// follows a write of its run. [`link_next_writes`] sets it.
    next_write: Option<EntryId>,
    origin: Origin,
    slot: Slot,
    /// Whether the client can repeat the request without applying it twice.
    is_exactly_once: bool,
    /// Whether the request itself changes nothing, so that its entry only deletes expired keys.
    is_read: bool,
    /// Whether the reply counts toward [`crate::frontend::connection::Connection::stalled_reply_bytes`].
    is_stalled: bool,
    /// The version that a native reply carries.
    reported_version: Version,
    /// Whether the request is a blocking command, whose client expects a long wait.
    can_block: bool,
    pop: Option<Pop>,
    received_at: Instant,
    executed_at: Instant,
    /// The adjusted time from which another process may report the write as uncertain.
    uncertain_at: Instant,
    scope: HoldScope,
    summary: RequestSummary,
    bytes: ReplyBytes,
    publications: Option<Box<PendingPublications>>,
}

impl UncommittedReply {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + if self.bytes.spilled() { self.bytes.len() } else { 0 }
            + self.publications.as_ref().map_or(0, |each| each.memory_bytes)
    }

    /// Returns the write that undoes this pop, if it has taken items.
    fn build_return(&self) -> Option<ItemReturn> {
        self.pop?.build_return(&self.bytes, self.reported_version)
    }

    /// Returns the entry whose outcome this reply shares after a demotion.
    fn get_deciding_entry(&self) -> Option<EntryId> {
        match self.dependency {
            Dependency::OwnEntry(entry) => Some(entry),
            // That entry follows the dependency in this log, so it commits only with it.
            Dependency::OtherEntry(_) => self.next_write,
        }
    }
}

/// Sets [`UncommittedReply::next_write`] for all replies in `queue`.
fn link_next_writes(queue: &mut VecDeque<Box<UncommittedReply>>) {
    let mut next_writes = BTreeMap::new();
    for reply in queue.iter_mut().rev().filter(|reply| reply.origin.is_ordered()) {
        reply.next_write = next_writes.get(&reply.origin.connection).copied();
        if let (Dependency::OwnEntry(entry), false) = (reply.dependency, reply.is_read) {
            next_writes.insert(reply.origin.connection, entry);
        }
    }
    // A redirect would make a library repeat the earlier write, so such a reply waits for the outcome of the entry that it has read.
    let mut last_entry = None;
    for reply in queue {
        match reply.dependency {
            Dependency::OwnEntry(entry) => last_entry = Some(entry),
            Dependency::OtherEntry(version)
                if reply.origin.pipeline_position.is_some_and(|each| each.follows_write) =>
            {
                reply.next_write = reply.next_write.or(last_entry.filter(|entry| entry.version == version));
            }
            Dependency::OtherEntry(_) => {}
        }
    }
}

/// All replies that wait for a commit.
pub(crate) struct UncommittedReplies {
    /// The replies of each promoted partition, in version order.
    queues: HashMap<PartitionId, VecDeque<Box<UncommittedReply>>>,
    /// The replies that were uncommitted at a demotion, in the order of their deciding entries.
    orphans: BTreeMap<PartitionId, VecDeque<Box<UncommittedReply>>>,
    reply_count: usize,
    pool: BoxPool<UncommittedReply>,
    pub uncertain_writes: UncertainWrites,
}

impl UncommittedReplies {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            queues: create_hash_map(seed),
            orphans: BTreeMap::new(),
            reply_count: 0,
            pool: BoxPool::default(),
            uncertain_writes: UncertainWrites::default(),
        }
    }

    pub(crate) fn get_reply_count(&self) -> usize {
        self.reply_count
    }

    /// Prefetches the reply that the next commit of `partition` releases.
    #[inline]
    pub(crate) fn prefetch_first_reply(&self, partition: PartitionId) {
        self.queues
            .get(&partition)
            .and_then(VecDeque::front)
            .into_iter()
            .for_each(|reply| prefetch_value(&**reply));
    }

    /// Yields the unreleased publications of the promoted `partition`.
    pub(crate) fn iter_publications(
        &self,
        partition: PartitionId,
    ) -> impl Iterator<Item = &PendingPublications> {
        self.queues.get(&partition).into_iter().flatten().filter_map(|reply| reply.publications.as_deref())
    }

    /// Returns the latest version that a reply of the promoted `partition` waits for.
    pub(crate) fn find_last_version(&self, partition: PartitionId) -> Option<Version> {
        Some(self.queues.get(&partition)?.back()?.dependency.get_version())
    }
}

impl Server {
    /// Keeps `reply` until `dependency` commits.
    #[inline]
    pub(crate) fn await_commit(
        &mut self,
        request @ Request { header, .. }: &Request<'_>,
        dependency: Dependency,
        reported_version: Version,
        bytes: ReplyBytes,
    ) {
        let can_block = request.can_block();
        let reply = UncommittedReply {
            dependency,
            next_write: None,
            origin: self.defer_reply(header.origin).begin_delay(DelayCause::Commit, self.now),
            slot: header.slot,
            is_exactly_once: header.envelope.is_some(),
            is_read: header.envelope.is_none() && header.operation != Operation::Clear && !request.is_write(),
            is_stalled: false,
            reported_version,
            can_block,
            pop: request
                .commands
                .first()
                .filter(|_| can_block && header.origin.is_ordered())
                .and_then(Command::get_pop_source)
                .map(|source| Pop { source, has_receipt: request.has_receipt() }),
            received_at: header.received_at,
            executed_at: self.now,
            uncertain_at: compute_uncertain_time(header),
            scope: get_scope(header),
            summary: self.summarize_request(request),
            bytes,
            publications: None,
        };
        if let Some(connection) = self.clients.modify_connection(reply.origin.connection) {
            connection.uncommitted_reply_bytes += reply.get_memory_bytes();
            if request.is_unrepeatable() {
                connection.resend_risk.record_write();
            }
        }
        let now = self.arrival_clock.adjust_time(self.now);
        let uncertain_writes = &mut self.uncommitted.uncertain_writes;
        uncertain_writes.record_write(reply.scope, dependency.get_version(), reply.uncertain_at, now);
        self.waiting.add_uncommitted_reply(reply.origin, header.partition);
        self.uncommitted.reply_count += 1;
        let reply = self.uncommitted.pool.create_box(|_| reply);
        let queue = self.uncommitted.queues.entry(header.partition).or_default();
        match dependency {
            Dependency::OwnEntry(_) => queue.push_back(reply),
            Dependency::OtherEntry(version) => {
                queue.insert(queue.partition_point(|other| other.dependency.get_version() <= version), reply);
            }
        }
    }

    /// Adds `publications` to the last reply that waits in `partition`.
    pub(crate) fn attach_publications(&mut self, partition: PartitionId, publications: PendingPublications) {
        let reply =
            self.uncommitted.queues.get_mut(&partition).and_then(VecDeque::back_mut).expect("a reply waits");
        if let Some(connection) = self.clients.modify_connection(reply.origin.connection) {
            connection.uncommitted_reply_bytes += publications.memory_bytes;
        }
        reply.publications = Some(Box::new(publications));
    }

    /// Sends the replies that wait for versions up to `version`.
    pub(crate) fn release_committed_replies(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        version: Version,
    ) {
        while let Some(queue) = self.uncommitted.queues.get_mut(&partition)
            && let Some(mut reply) = queue.pop_front_if(|reply| reply.dependency.get_version() <= version)
        {
            if matches!(reply.dependency, Dependency::OwnEntry(_)) {
                self.monitor.commit_latency.record_duration(self.now - reply.executed_at);
            }
            self.finish_reply(host, partition, &mut reply, WriteOutcome::Committed);
            if !reply.bytes.spilled() && reply.publications.is_none() {
                self.uncommitted.pool.recycle_box(reply);
            }
        }
    }

    /// Handles the uncommitted replies of a partition that was just demoted.
    pub(crate) fn orphan_uncommitted_replies(&mut self, host: &mut dyn Host, partition: PartitionId) {
        let mut queue = self.uncommitted.queues.remove(&partition).unwrap_or_default();
        link_next_writes(&mut queue);
        queue.make_contiguous().sort_by_key(|reply| reply.get_deciding_entry().map(|entry| entry.version));
        for mut reply in queue {
            match self.get_reply_outcome(partition, &reply) {
                // The new primary answers a retry from its exactly-once record sooner than this replica
                // could learn the outcome.
                WriteOutcome::Pending | WriteOutcome::Unknown if reply.is_exactly_once => {
                    host.count_event("server_exactly_once_write_rerouted");
                    self.send_routes(reply.origin.connection, [partition]);
                    self.finish_reply(host, partition, &mut reply, WriteOutcome::Unknown);
                }
                WriteOutcome::Pending => {
                    self.uncommitted.orphans.entry(partition).or_default().push_back(reply)
                }
                outcome => self.finish_reply(host, partition, &mut reply, outcome),
            }
        }
    }

    /// Answers the orphans whose outcome has become known.
    pub(crate) fn resolve_orphaned_replies(&mut self, host: &mut dyn Host) {
        if self.uncommitted.orphans.is_empty() {
            return;
        }
        for (partition, mut queue) in std::mem::take(&mut self.uncommitted.orphans) {
            while let Some(mut reply) = queue.pop_front() {
                let outcome = self.get_reply_outcome(partition, &reply);
                host.count_event(match outcome {
                    WriteOutcome::Pending => {
                        queue.push_front(reply);
                        self.uncommitted.orphans.insert(partition, queue);
                        break;
                    }
                    WriteOutcome::Committed => "server_orphan_committed",
                    WriteOutcome::Discarded => "server_orphan_discarded",
                    WriteOutcome::Unknown => "server_orphan_unknown",
                });
                self.finish_reply(host, partition, &mut reply, outcome);
            }
        }
    }

    /// Stops counting the replies of stalled partitions toward the output limit of native connections, which many
    /// partitions share.
    pub(crate) fn mark_stalled_replies(&mut self) {
        if !self.clients.has_spare_memory() {
            return;
        }
        let UncommittedReplies { queues, orphans, .. } = &mut self.uncommitted;
        for queue in queues.values_mut().chain(orphans.values_mut()) {
            let replies =
                queue.iter_mut().take_while(|reply| self.now - reply.executed_at >= COMMIT_STALL_TIMEOUT);
            for reply in replies.filter(|reply| !reply.is_stalled && !reply.origin.is_ordered()) {
                reply.is_stalled = true;
                if let Some(connection) = self.clients.modify_connection(reply.origin.connection) {
                    connection.stalled_reply_bytes += reply.get_memory_bytes();
                    if std::mem::take(&mut connection.has_output_waiters) {
                        self.waiting.wake_output_waiters(reply.origin.connection, self.now);
                    }
                }
            }
        }
    }

    /// Returns whether the write of `header` must wait, because its partition is stalled and its connection has many
    /// stalled replies.
    #[inline]
    pub(crate) fn must_hold_write(&self, header: &RequestHeader) -> bool {
        let oldest = self.uncommitted.queues.get(&header.partition).and_then(VecDeque::front);
        oldest.is_some_and(|reply| self.now - reply.executed_at >= COMMIT_STALL_TIMEOUT)
            && !header.has_long_work()
            && (self.clients.get_connection(header.origin.connection))
                .is_some_and(|connection| connection.stalled_reply_bytes >= self.clients.limits.output_bytes)
    }

    /// Brings [`UncertainWrites`] up to date.
    #[cold]
    pub(crate) fn search_uncertain_writes(&mut self) {
        self.reset_uncertain_writes();
        let now = self.arrival_clock.adjust_time(self.now);
        let UncommittedReplies { queues, uncertain_writes, .. } = &mut self.uncommitted;
        for reply in queues.values().flatten() {
            uncertain_writes.record_write(
                reply.scope,
                reply.dependency.get_version(),
                reply.uncertain_at,
                now,
            );
        }
    }

    /// Gives up on the replies that have waited at the time `now` for `write_timeout`, or are overdue.
    pub(crate) fn expire_uncommitted_replies(&mut self, host: &mut dyn Host, now: Instant) {
        let (mut expired_replies, is_draining) = (Vec::new(), self.is_draining());
        self.search_uncertain_writes();
        let UncommittedReplies { queues, orphans, .. } = &mut self.uncommitted;
        for (&partition, queue) in queues.iter_mut().chain(orphans.iter_mut()) {
            let ServerSettings { reply_timeout, write_timeout, .. } = self.settings;
            let is_expired = |reply: &UncommittedReply| {
                now - reply.executed_at >= if is_draining { reply_timeout } else { write_timeout }
                    || (!reply.can_block
                        && self.reply_timeouts.is_overdue(&self.clients, reply.origin, reply.received_at))
            };
            if queue.iter().any(|reply| is_expired(reply)) {
                link_next_writes(queue);
                let expired: VecDeque<_>;
                (expired, *queue) = std::mem::take(queue).into_iter().partition(|reply| is_expired(reply));
                expired_replies.extend(expired.into_iter().map(|reply| (partition, reply)));
            }
            // A queue that grew during a stall returns its memory.
            if queue.is_empty() {
                queue.shrink_to(16);
            }
        }
        for (partition, mut reply) in expired_replies {
            host.count_event("server_write_timeout");
            self.finish_reply(host, partition, &mut reply, WriteOutcome::Unknown);
        }
    }

    /// Returns the outcome of a reply whose partition has been demoted.
    fn get_reply_outcome(&self, partition: PartitionId, reply: &UncommittedReply) -> WriteOutcome {
        reply
            .get_deciding_entry()
            .map_or(WriteOutcome::Discarded, |entry| self.replicator.get_write_outcome(partition, entry))
    }

    /// Schedules the return of the items in the `reply` of a pop if its client will not get them. Returns whether it did.
    fn withhold_items(
        &mut self,
        host: &dyn Host,
        partition: PartitionId,
        reply: &UncommittedReply,
        outcome: WriteOutcome,
    ) -> bool {
        let Dependency::OwnEntry(entry) = reply.dependency else { return false };
        let is_received =
            outcome == WriteOutcome::Committed && !self.has_client_left(host, reply.origin.connection);
        let precedes_finalization = self.replicator.get_feature_version() < FeatureVersion::V1;
        let item_return = if is_received { None } else { reply.build_return() };
        item_return
            .map(|item_return| {
                self.undelivered_items.add_return(partition, entry, item_return, precedes_finalization)
            })
            .is_some()
    }

    #[inline]
    fn finish_reply(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        reply: &mut UncommittedReply,
        outcome: WriteOutcome,
    ) {
        self.uncommitted.reply_count -= 1;
        self.waiting.remove_uncommitted_reply(reply.origin, partition);
        self.log_committed_request(reply.origin.connection, &reply.summary);
        let is_withheld = reply.pop.is_some() && self.withhold_items(host, partition, reply, outcome);
        let hold =
            (reply.publications.as_ref().filter(|_| outcome == WriteOutcome::Committed)).and_then(|each| {
                self.release_publications(host, partition, reply.dependency.get_version(), each)
            });
        let Some(connection) = self.clients.modify_connection(reply.origin.connection) else { return };
        connection.uncommitted_reply_bytes -= reply.get_memory_bytes();
        connection.stalled_reply_bytes -= if reply.is_stalled { reply.get_memory_bytes() } else { 0 };
        let may_be_applied = matches!(reply.dependency, Dependency::OwnEntry(_)) && !reply.is_read;
        match outcome {
            WriteOutcome::Committed if is_withheld => {
                connection.refuses_writes = true;
                self.send_error(
                    host,
                    reply.origin,
                    "UNCERTAIN the input ended during the pop, so its items are being put back",
                )
            }
            WriteOutcome::Committed if let Some(hold) = hold => {
                self.hold_reply(hold, reply.origin, reply.reported_version, &reply.bytes)
            }
            WriteOutcome::Committed
                if reply.bytes.len() > MAX_RETAINED_REPLY_BYTES && reply.pop.is_none() =>
            {
                let bytes = std::mem::take(&mut reply.bytes).into_vec();
                self.send_large_reply(host, reply.origin, reply.reported_version, bytes)
            }
            WriteOutcome::Committed => {
                self.send_reply(host, reply.origin, reply.reported_version, &reply.bytes)
            }
            WriteOutcome::Discarded => self.redirect_request(host, reply.origin, partition, reply.slot),
            _ if !may_be_applied && reply.next_write.is_some() => {
                self.counters.refusals += 1;
                let message =
                    format!("TIMEDOUT partition {partition} is not committing; the request was not applied");
                self.send_error(host, reply.origin, message);
            }
            _ if !may_be_applied => self.refuse_request(host, reply.origin, partition, "is not committing"),
            _ => {
                self.counters.uncertain_writes += u64::from(!reply.is_exactly_once);
                let version = reply.dependency.get_version();
                let now = self.arrival_clock.adjust_time(self.now);
                self.uncommitted.uncertain_writes.record_write(reply.scope, version, Instant::ZERO, now);
                let message = format!(
                    "UNCERTAIN partition {partition} did not confirm the write; it may or may not be applied"
                );
                self.send_error(host, reply.origin, message);
            }
        }
        if !is_withheld && let Some(receipt) = reply.build_return().and_then(|each| each.get_receipt_id()) {
            self.begin_delivery(reply.origin, receipt);
        }
    }
}
