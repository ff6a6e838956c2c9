//! Requests that cannot execute yet, and the order among the requests of one connection.
//!
//! A request that has to wait is *parked*: its bytes are copied, and it joins the queue for its reason.
//! Parked requests have had no effect, so a timeout refuses them with a retryable error, and those of a
//! closed connection are dropped.
//!
//! On a RESP connection, at most one request per partition waits for something outside the connection.
//! Later ones wait for it as their predecessor. Requests for other partitions pass, and their replies are
//! delayed in the connection's reply queue. Native calls have no order.
//!
//! A pipeline is parked as a whole while its first read waits for a confirmation. Like input in the buffer, its requests do not
//! age while their predecessors execute, or while the client does not read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow::Break;

use hashbrown::hash_map::Entry;
use rushkv_replication::{Arrival, ReadGroup, SizeClass};
use rushkv_resp::limits::MAX_VALUE_BYTES;
use rushkv_resp::native::{DeclineReason, ReadMode};
use rushkv_store::{KeyPage, Ticket};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, PartitionId, Slot, Version, prefetch_value};

use crate::admission::long_requests::{NATIVE_QUEUE_TIMEOUT, ScriptRefusals};
use crate::compat::late_writes::MIN_FREEZE_DURATION;
use crate::executor::backup_reads::NATIVE_READ_TIMEOUT;
use crate::executor::blocking::BlockedRequests;
use crate::executor::box_pool::BoxPool;
use crate::executor::request::{Destination, Operation, Origin, ParkedRequest, Request, RequestHeader};
use crate::frontend::clients::LARGE_TRANSFER_BYTES;
use crate::frontend::connection::Barrier;
use crate::{HashMap, Server, ServerSettings, create_hash_map};

/// Reads that wait less than this for a confirmation get backpressure, like the reads of a working primary.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(50);
/// The capacity for followers that a free [`Sequence`] keeps.
const RETAINED_FOLLOWER_COUNT: usize = 8;

/// Why a request cannot execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Wait {
    /// The partition is reconfiguring, or its lease has lapsed.
    Route(PartitionId),
    /// The read needs a lease or a confirmation. It does not wait behind the writes that these would not release.
    Confirmation(PartitionId),
    /// Earlier requests of the client may still be on their way through another server. See [`crate::forwarding`].
    Forwarding(PartitionId),
    /// The partition accepts no more writes for now.
    WriteCapacity(PartitionId),
    /// The writes of this class have used up their share of the rate that lets a learner catch up.
    LearnerPacing(PartitionId, SizeClass),
    /// The request is long. See [`crate::admission::long_requests`].
    LongQueue(PartitionId),
    /// The store is loading data.
    Load(Ticket),
    /// The connection has too many unsent replies.
    Output(ConnectionId),
    /// The connection has unexecuted input, which may abandon this pop. See [`crate::compat::abandoned_pops`].
    Input(ConnectionId),
    /// The client buffers have no room for a reply below this power of two. Each has its own queue, so small replies pass large ones.
    Memory(u32),
    /// An earlier request of the same connection and partition is parked.
    Predecessor,
    /// The keys of a blocking command are absent. See [`crate::executor::blocking`].
    Keys,
    /// A blocked request of the slot has been woken, and runs before this write. See [`crate::executor::blocking`].
    Precedence(Slot),
    /// The result depends on which wall clock is correct.
    Clocks,
    /// The write, or an earlier one of the slot, may be late by other clocks. See [`crate::compat::clock_checks`].
    ClockCheck(Slot),
    /// Another connection has an open watch, or the request yields between two steps. See [`crate::compat::lost_watches`].
    Watches,
    /// The write may start a TTL. See [`super::ttl_writes`]. It is the last variant, so its queues are the last ones.
    RoundTrip(ReadGroup),
}

impl Wait {
    /// Returns the reason to wait for memory of a reply of at least `byte_count`.
    pub(crate) fn from_reply_bytes(byte_count: usize) -> Self {
        Self::Memory(byte_count.max(1).ilog2() + 1)
    }

    /// Returns the reason that a refusal gives, as a predicate of "partition 7".
    pub(crate) fn describe_reason(self) -> &'static str {
        match self {
            Self::Route(_)
            | Self::Confirmation(_)
            | Self::Forwarding(_)
            | Self::ClockCheck(_)
            | Self::RoundTrip(_) => "is reconfiguring",
            Self::WriteCapacity(_) => {
                "is not accepting writes: it is overloaded, short of members or out of space"
            }
            Self::LearnerPacing(..) => "limits writes of this size until a new copy has caught up",
            Self::LongQueue(_) => "has a queue of long requests",
            Self::Load(_) => "is waiting for the disk, for memory or for a long request",
            Self::Memory(_) => "has a large reply, and the server is short of memory for it",
            Self::Clocks => rushkv_resp::native::DOUBTFUL_EXPIRY_REASON,
            Self::Keys => "has too many blocked commands of this connection",
            Self::Output(_) | Self::Input(_) | Self::Watches | Self::Predecessor | Self::Precedence(_) => {
                "was not reached before the timeout"
            }
        }
    }
}

/// The unanswered requests of one RESP connection in one partition.
#[derive(Default)]
struct Sequence {
    uncommitted_count: usize,
    /// The number and the group of the [held reads](super::held_reads). They precede all parked requests.
    held_count: usize,
    held_group: Option<ReadGroup>,
    has_parked_head: bool,
    /// The destination of the parked head, if that is a write.
    head_write: Option<Destination>,
    /// The requests that wait for the parked head or the held reads, in order.
    followers: VecDeque<Box<ParkedRequest>>,
    following_write_count: usize,
    /// The arrival of the latest reply to a request that another server has executed. It precedes all parked requests of its slot.
    remote_reply_at: Arrival,
}

impl Sequence {
    /// Removes the first follower and makes it the head, unless it waits for held reads.
    fn take_successor(&mut self) -> Option<Box<ParkedRequest>> {
        let successor = self.followers.pop_front_if(|_| self.held_count == 0);
        self.set_head(successor.as_deref());
        self.following_write_count -= usize::from(successor.as_ref().is_some_and(|next| next.is_write));
        successor
    }

    fn set_head(&mut self, head: Option<&ParkedRequest>) {
        self.has_parked_head = head.is_some();
        self.head_write = head.filter(|head| head.is_write).map(|head| head.header.origin.destination);
    }

    /// Returns whether a parked write follows the request with `destination`, which is the head or precedes it.
    #[inline]
    fn has_write_after(&self, destination: Destination) -> bool {
        self.following_write_count > 0
            || matches!((destination, self.head_write), (Destination::Reserved(index), Some(Destination::Reserved(head_index))) if index < head_index)
    }

    fn is_any_parked(&self) -> bool {
        self.has_parked_head || !self.followers.is_empty()
    }
}

/// The sequences that are in use. Most last for one request, so a new one takes the latest free entry of `slab`, which is still in the
/// processor's cache.
struct Sequences {
    indexes: HashMap<(ConnectionId, PartitionId), usize>,
    slab: Vec<Sequence>,
    free_indexes: Vec<usize>,
}

impl Sequences {
    #[inline]
    fn find_sequence(&self, connection: ConnectionId, partition: PartitionId) -> Option<&Sequence> {
        self.indexes.get(&(connection, partition)).map(|&index| &self.slab[index])
    }
}

#[derive(Default)]
struct WaitQueue {
    requests: VecDeque<Box<ParkedRequest>>,
    is_woken: bool,
}

/// All parked requests.
pub(crate) struct WaitingRequests {
    /// The non-empty queues for all reasons but [`Wait::Load`], [`Wait::Predecessor`] and [`Wait::Keys`].
    queues: BTreeMap<Wait, WaitQueue>,
    /// The queues whose first request should be tried again.
    woken: VecDeque<Wait>,
    /// The same for [`Wait::WriteCapacity`], by the order of the first request. Partitions compete for the capacity
    /// of the engine, and in any fixed order the last ones would starve.
    woken_writes: BTreeSet<(Instant, Wait)>,
    loading: HashMap<Ticket, Box<ParkedRequest>>,
    /// Requests that wait only for turn budget.
    pub runnable: VecDeque<Box<ParkedRequest>>,
    pub blocked: BlockedRequests,
    sequences: Sequences,
    pool: BoxPool<ParkedRequest>,
    script_refusals: ScriptRefusals,
    request_count: usize,
}

/// The state of the earlier requests of a connection in one partition.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Predecessors {
    pub is_any_parked: bool,
    pub is_any_uncommitted: bool,
    /// Present if any is a held read.
    pub held_group: Option<ReadGroup>,
    /// Whether a parked write follows the request, if that is the first parked one or has executed.
    pub has_following_write: bool,
}

impl WaitingRequests {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            queues: BTreeMap::new(),
            woken: VecDeque::new(),
            woken_writes: BTreeSet::new(),
            loading: create_hash_map(seed),
            runnable: VecDeque::new(),
            blocked: BlockedRequests::default(),
            sequences: Sequences {
                indexes: create_hash_map(seed),
                slab: Vec::new(),
                free_indexes: Vec::new(),
            },
            pool: BoxPool::default(),
            script_refusals: ScriptRefusals::default(),
            request_count: 0,
        }
    }

    /// Returns whether any request waits for a load.
    pub(crate) fn has_pending_load(&self) -> bool {
        !self.loading.is_empty()
    }

    /// Returns whether a job runs a script in `partition`, or its result is being logged.
    fn has_running_script(&self, partition: PartitionId) -> bool {
        self.loading.values().any(|request| {
            request.has_script
                && request.header.has_passed_long_queue
                && request.header.partition == partition
        })
    }

    /// Returns the time since the arrival of the request that waits for `ticket`, if there is one.
    pub(crate) fn get_request_age(&self, ticket: Ticket, now: Instant) -> Option<Duration> {
        self.loading.get(&ticket).map(|request| now - request.header.received_at)
    }

    /// Restarts the hold timeout of the request with `ticket`, for this attempt only.
    pub(crate) fn record_progress(&mut self, ticket: Ticket, now: Instant) {
        if let Some(request) = self.loading.get_mut(&ticket) {
            request.progressed_at = now;
        }
    }

    pub(crate) fn get_request_count(&self) -> usize {
        self.request_count
    }

    /// Returns whether any request is ready for another attempt.
    #[inline]
    pub(crate) fn has_woken(&self) -> bool {
        !self.woken.is_empty() || !self.woken_writes.is_empty() || !self.runnable.is_empty()
    }

    #[inline]
    pub(crate) fn get_predecessors(&self, origin: Origin, partition: PartitionId) -> Predecessors {
        let sequence =
            origin.is_ordered().then(|| self.sequences.find_sequence(origin.connection, partition)).flatten();
        sequence.map_or_else(Predecessors::default, |sequence| Predecessors {
            is_any_parked: sequence.is_any_parked(),
            held_group: sequence.held_group.filter(|_| sequence.held_count > 0),
            is_any_uncommitted: sequence.uncommitted_count > 0,
            has_following_write: sequence.has_write_after(origin.destination),
        })
    }

    /// Makes the parked requests of the connection of `origin` in `partition` need a confirmation from after `now`, at which
    /// another server's reply to an earlier request has arrived.
    pub(crate) fn record_remote_reply(&mut self, origin: Origin, partition: PartitionId, now: Arrival) {
        self.update_sequence(origin, partition, |sequence| sequence.remote_reply_at = now);
    }

    /// Applies [`Self::record_remote_reply`] to the parked request of `header`.
    #[inline]
    fn follow_remote_replies(&self, header: &mut RequestHeader) {
        if header.origin.is_ordered()
            && let Some(sequence) = self.sequences.find_sequence(header.origin.connection, header.partition)
            && sequence.remote_reply_at.round >= header.ready_at.round
            && sequence.remote_reply_at.time >= header.ready_at.time
        {
            header.ready_at = sequence.remote_reply_at;
        }
    }

    #[inline]
    pub(crate) fn add_uncommitted_reply(&mut self, origin: Origin, partition: PartitionId) {
        self.update_sequence(origin, partition, |sequence| sequence.uncommitted_count += 1);
    }

    #[inline]
    pub(crate) fn remove_uncommitted_reply(&mut self, origin: Origin, partition: PartitionId) {
        self.update_sequence(origin, partition, |sequence| sequence.uncommitted_count -= 1);
    }

    #[inline]
    pub(crate) fn add_held_read(&mut self, header: &RequestHeader, group: ReadGroup) {
        self.update_sequence(header.origin, header.partition, |sequence| {
            (sequence.held_count, sequence.held_group) = (sequence.held_count + 1, Some(group))
        });
    }

    #[inline]
    pub(crate) fn prefetch_sequence(&self, header: &RequestHeader) {
        self.sequences
            .find_sequence(header.origin.connection, header.partition)
            .into_iter()
            .for_each(prefetch_value);
    }

    /// Forgets a held read at `now`. After the last one, the next request of its sequence runs.
    #[inline]
    pub(crate) fn remove_held_read(&mut self, header: &RequestHeader, now: Instant) {
        let mut successor = None;
        self.update_sequence(header.origin, header.partition, |sequence| {
            sequence.held_count -= 1;
            successor = sequence.take_successor();
        });
        if let Some(mut successor) = successor {
            successor.ready_since = Some(now);
            self.runnable.push_back(successor);
        }
    }

    /// Retries the requests that wait for `partition`.
    #[inline]
    pub(crate) fn wake_partition(&mut self, partition: PartitionId) {
        self.wake_queue(Wait::Confirmation(partition));
        self.wake_queue(Wait::Route(partition));
        self.wake_queue(Wait::WriteCapacity(partition));
        let range = Wait::LearnerPacing(partition, SizeClass::default())
            ..=Wait::LearnerPacing(partition, SizeClass::LARGEST);
        let paced_waits: Vec<_> = self.queues.range(range).map(|(&wait, _)| wait).collect();
        paced_waits.into_iter().for_each(|wait| self.wake_queue(wait));
    }

    /// Retries all requests that wait for `wait`, even if the first has to wait again.
    pub(crate) fn wake_whole_queue(&mut self, wait: Wait) {
        self.runnable.extend(self.queues.remove(&wait).unwrap_or_default().requests);
    }

    /// Retries all requests that wait for the output of `connection`, since any of them may be the oldest. That wait does
    /// not count against their next load.
    pub(crate) fn wake_output_waiters(&mut self, connection: ConnectionId, now: Instant) {
        for mut request in self.queues.remove(&Wait::Output(connection)).unwrap_or_default().requests {
            (request.output_ready_at, request.progressed_at) = (now, now);
            self.runnable.push_back(request);
        }
    }

    /// Returns the partitions in which a long request waits for admission.
    #[inline]
    pub(crate) fn list_long_queues(&self) -> Vec<PartitionId> {
        let get_partition = |(wait, _): (&Wait, _)| match *wait {
            Wait::LongQueue(partition) => Some(partition),
            _ => None,
        };
        self.queues.range(Wait::LongQueue(PartitionId::FIRST)..).map_while(get_partition).collect()
    }

    /// Retries the requests that wait for the clocks of other nodes.
    #[inline]
    pub(crate) fn wake_clock_checks(&mut self) {
        let queues = self.queues.range(Wait::ClockCheck(0)..=Wait::ClockCheck(Slot::MAX));
        queues.map(|(&wait, _)| wait).collect::<Vec<_>>().into_iter().for_each(|wait| self.wake_queue(wait));
    }

    /// Iterates over the groups for whose round trip a write waits, each with the latest arrival of one.
    #[inline]
    pub(crate) fn iter_round_trips(&self) -> impl Iterator<Item = (ReadGroup, Arrival)> {
        self.queues.iter().rev().map_while(|(wait, queue)| match wait {
            Wait::RoundTrip(group) => Some((*group, queue.requests.back()?.header.ready_at)),
            _ => None,
        })
    }

    /// Retries the first writes of each group for which `is_due` is true.
    #[inline]
    pub(crate) fn wake_round_trips(&mut self, is_due: impl Fn(ReadGroup, Arrival) -> bool) {
        let Some((first_group, _)) = self.iter_round_trips().last() else { return };
        let drain_queue = |wait: &Wait, WaitQueue { requests, .. }: &mut WaitQueue| {
            let Wait::RoundTrip(group) = *wait else { return false };
            while let Some(request) = requests.pop_front_if(|first| is_due(group, first.header.ready_at)) {
                self.runnable.push_back(request);
            }
            requests.is_empty()
        };
        self.queues.extract_if(Wait::RoundTrip(first_group).., drain_queue).for_each(drop);
    }

    /// Retries all writes that wait for a round trip, which may never end because their backups have changed or are silent.
    pub(crate) fn wake_all_round_trips(&mut self) {
        self.wake_round_trips(|_, _| true);
    }

    /// Returns whether the first request that waits for `wait` has arrived before `time`.
    pub(crate) fn has_earlier_arrival(&self, wait: Wait, time: Instant) -> bool {
        let first = self.queues.get(&wait).and_then(|queue| queue.requests.front());
        first.is_some_and(|request| request.header.received_at < time)
    }

    /// Returns whether the first request that waits for `wait` has been held since `time` or earlier.
    pub(crate) fn has_held_request(&self, wait: Wait, time: Instant) -> bool {
        let first = self.queues.get(&wait).and_then(|queue| queue.requests.front());
        first.is_some_and(|request| request.held_since <= time)
    }

    /// Returns whether a RESP request for the primary of `partition` waits to be executed, forwarded or redirected.
    pub(crate) fn has_held_pipeline(&self, partition: PartitionId) -> bool {
        let waits = [Wait::Route(partition), Wait::Confirmation(partition), Wait::Forwarding(partition)];
        let queued = waits.iter().filter_map(|wait| self.queues.get(wait)).flat_map(|queue| &queue.requests);
        queued.chain(&self.runnable).map(Box::as_ref).any(|ParkedRequest { header, .. }| {
            header.partition == partition
                && header.origin.pipeline_position.is_some()
                && header.origin.read_mode == ReadMode::Primary
        })
    }

    /// Returns whether a read waits for `wait`, and has been held since `time` or earlier.
    pub(crate) fn has_held_read(&self, wait: Wait, time: Instant) -> bool {
        let requests = self.queues.get(&wait).into_iter().flat_map(|queue| &queue.requests);
        requests.take_while(|request| request.held_since <= time).any(|request| !request.is_write)
    }

    /// Returns whether the first request that waits for `wait` has done so for long, and not just for turn budget.
    pub(crate) fn is_queue_stalled(&self, wait: Wait, now: Instant) -> bool {
        let first =
            self.queues.get(&wait).filter(|queue| !queue.is_woken).and_then(|queue| queue.requests.front());
        first.is_some_and(|request| now - request.held_since >= STALL_TIMEOUT)
    }

    /// Moves the first reads that wait for a confirmation to the queue for the route, while they satisfy `is_released`.
    /// The two queues take turns, so a new read does not wait for the backlog of an outage.
    fn separate_read_backlog(
        &mut self,
        partition: PartitionId,
        is_released: impl Fn(&ParkedRequest) -> bool,
    ) {
        let wait = Wait::Confirmation(partition);
        while let Some(queue) = self.queues.get_mut(&wait)
            && let Some(request) = queue.requests.pop_front_if(|request| is_released(request))
        {
            if queue.requests.is_empty() {
                self.queues.remove(&wait);
            }
            self.enqueue_request(Wait::Route(partition), request);
            self.wake_queue(Wait::Route(partition));
        }
    }

    /// Returns whether a request for the cache of `partition` that arrived by `time` waits for the store or for
    /// turn budget.
    pub(crate) fn has_active_request(&self, partition: PartitionId, time: Instant) -> bool {
        self.runnable.iter().chain(self.loading.values()).map(Box::as_ref).any(
            |ParkedRequest { header, held_since, .. }| {
                header.partition == partition
                    && *held_since <= time
                    && !matches!(header.operation, Operation::ScanKeys(_))
            },
        )
    }

    /// Makes the first long request of `partition` that `is_allowed` accepts runnable, restarts its hold timeout, and returns it.
    pub(crate) fn start_long_request(
        &mut self,
        partition: PartitionId,
        is_allowed: impl Fn(&ParkedRequest) -> bool,
        now: Instant,
    ) -> Option<&ParkedRequest> {
        let wait = Wait::LongQueue(partition);
        let requests = &mut self.queues.get_mut(&wait).expect("the partition has a queue").requests;
        let mut request = requests.remove(requests.iter().position(|request| is_allowed(request))?)?;
        if requests.is_empty() {
            self.queues.remove(&wait);
        }
        (request.header.has_passed_long_queue, request.held_since, request.progressed_at) = (true, now, now);
        self.runnable.push_front(request);
        self.runnable.front().map(Box::as_ref)
    }

    #[inline]
    pub(crate) fn has_queue(&self, wait: Wait) -> bool {
        self.queues.contains_key(&wait)
    }

    /// Returns whether a write waits for `partition`, or has been woken for capacity that all partitions share.
    #[inline]
    pub(crate) fn has_earlier_write(&self, partition: PartitionId) -> bool {
        !self.woken_writes.is_empty() || self.has_queue(Wait::WriteCapacity(partition))
    }

    /// Retries the requests whose replies are below `limit_bytes`, or all without a limit.
    #[inline]
    pub(crate) fn wake_memory_waiters(&mut self, limit_bytes: Option<usize>) {
        let max_exponent = limit_bytes.map_or(u32::MAX, usize::ilog2);
        let queues = self.queues.range(Wait::Memory(0)..=Wait::Memory(max_exponent));
        for wait in queues.map(|(&wait, _)| wait).collect::<Vec<_>>() {
            self.wake_queue(wait);
        }
    }

    #[inline]
    pub(crate) fn has_memory_waiters(&self) -> bool {
        self.queues.range(Wait::Memory(0)..=Wait::Memory(u32::MAX)).next().is_some()
    }

    /// Retries the requests that wait for `wait`, until one of them has to wait for it again.
    pub(crate) fn wake_queue(&mut self, wait: Wait) {
        if let Some(queue) = self.queues.get_mut(&wait)
            && !std::mem::replace(&mut queue.is_woken, true)
        {
            self.schedule_queue(wait);
        }
    }

    fn schedule_queue(&mut self, wait: Wait) {
        match (wait, self.queues[&wait].requests.front()) {
            (Wait::WriteCapacity(_), Some(first)) => {
                _ = self.woken_writes.insert((first.get_write_order(), wait))
            }
            _ => self.woken.push_back(wait),
        }
    }

    /// Applies `update` to the sequence of an ordered origin, and keeps the sequence only while it is in use.
    #[inline]
    fn update_sequence(
        &mut self,
        origin: Origin,
        partition: PartitionId,
        update: impl FnOnce(&mut Sequence),
    ) {
        if origin.is_ordered() {
            let Sequences { indexes, slab, free_indexes } = &mut self.sequences;
            let entry = match indexes.entry((origin.connection, partition)) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => entry.insert_entry(free_indexes.pop().unwrap_or_else(|| {
                    slab.push(Sequence::default());
                    slab.len() - 1
                })),
            };
            let sequence = &mut slab[*entry.get()];
            update(sequence);
            if sequence.uncommitted_count + sequence.held_count == 0 && !sequence.is_any_parked() {
                sequence.remote_reply_at = Arrival::default();
                sequence.followers.shrink_to(RETAINED_FOLLOWER_COUNT);
                free_indexes.push(entry.remove());
            }
        }
    }

    pub(crate) fn enqueue_request(&mut self, wait: Wait, mut request: Box<ParkedRequest>) {
        match wait {
            Wait::Load(ticket) => {
                request.header.ticket = Some(ticket);
                assert!(self.loading.insert(ticket, request).is_none(), "ticket {ticket} has two requests");
            }
            Wait::Predecessor => {
                let (origin, partition) = (request.header.origin, request.header.partition);
                self.update_sequence(origin, partition, |sequence| {
                    sequence.following_write_count += usize::from(request.is_write);
                    sequence.followers.push_back(request);
                });
            }
            Wait::Keys => self.blocked.insert_request(request),
            // A request that has already waited in the store keeps its position among later arrivals.
            Wait::WriteCapacity(_) | Wait::LearnerPacing(..) | Wait::LongQueue(_) | Wait::ClockCheck(_) => {
                let requests = &mut self.queues.entry(wait).or_default().requests;
                let index = requests.partition_point(|other| match wait {
                    Wait::WriteCapacity(_) | Wait::LearnerPacing(..) => {
                        other.get_write_order() <= request.get_write_order()
                    }
                    Wait::ClockCheck(_) => other.header.received_at <= request.header.received_at,
                    _ => other.held_since <= request.held_since,
                });
                requests.insert(index, request);
            }
            // The round trip of a request that has waited for its predecessor or a load has started before that of later arrivals.
            Wait::RoundTrip(_) => {
                let (requests, time) =
                    (&mut self.queues.entry(wait).or_default().requests, request.header.ready_at.time);
                let is_earlier = |other: &ParkedRequest| other.header.ready_at.time <= time;
                match requests.back().is_none_or(|last| is_earlier(last)) {
                    true => requests.push_back(request),
                    false => requests.insert(requests.partition_point(|other| is_earlier(other)), request),
                }
            }
            _ => self.queues.entry(wait).or_default().requests.push_back(request),
        }
    }

    /// Removes the next request to retry, with the reason for which it waited if it came from a queue.
    fn pop_woken_request(&mut self) -> Option<(Box<ParkedRequest>, Option<Wait>)> {
        if let Some(request) = self.runnable.pop_front() {
            return Some((request, None));
        }
        loop {
            let wait = self.woken.pop_front().or_else(|| Some(self.woken_writes.pop_first()?.1))?;
            let Some(queue) = self.queues.get_mut(&wait).filter(|queue| queue.is_woken) else { continue };
            let request = queue.requests.pop_front().expect("a stored queue is not empty");
            match queue.requests.is_empty() {
                true => drop(self.queues.remove(&wait)),
                false => self.schedule_queue(wait),
            }
            return Some((request, Some(wait)));
        }
    }

    /// Puts back the first request of a queue whose reason persists. The rest of the queue stays untried.
    fn restore_first_request(&mut self, wait: Wait, request: Box<ParkedRequest>) {
        let queue = self.queues.entry(wait).or_default();
        queue.requests.push_front(request);
        queue.is_woken = false;
    }
}

/// Returns the time after which `request` is refused if it waits for `wait`.
fn get_timeout(settings: &ServerSettings, wait: Wait, request: &ParkedRequest) -> Duration {
    match (wait, request.header.origin.destination) {
        // The native client would retry at once, and the request would only lose its position.
        (Wait::LongQueue(_), Destination::Tag(_)) => NATIVE_QUEUE_TIMEOUT,
        (Wait::Confirmation(_) | Wait::Route(_), Destination::Tag(_))
            if request.header.origin.read_mode != ReadMode::Primary =>
        {
            NATIVE_READ_TIMEOUT
        }
        _ => settings.hold_timeout,
    }
}

impl Server {
    /// Parks a request that has just been parsed.
    pub(crate) fn park_request(&mut self, host: &mut dyn Host, wait: Wait, request: &Request<'_>) {
        let (origin, partition, limits) =
            (request.header.origin, request.header.partition, self.clients.limits);
        let Some(connection) = self.clients.modify_connection(origin.connection) else { return };
        let mut parked = self.waiting.pool.create_box(|former| ParkedRequest::new(request, former));
        if let Err(error) = parked.check_index_size() {
            return self.send_error(host, origin, format!("ERR {error}"));
        }
        let is_held = match wait {
            // The command may block after any other wait.
            _ if parked.can_block() => true,
            Wait::Route(_) => !self.replicator.is_serving(partition),
            Wait::Confirmation(_) => {
                self.waiting.is_queue_stalled(wait, self.now) && !self.replicator.is_serving(partition)
            }
            Wait::WriteCapacity(_) | Wait::LearnerPacing(..) | Wait::Clocks => true,
            Wait::LongQueue(_) => {
                self.waiting.has_queue(Wait::WriteCapacity(partition))
                    || self.waiting.has_queue(Wait::LearnerPacing(partition, SizeClass::LARGEST))
            }
            _ => false,
        };
        // Large writes occupy their partition in turn, and are paced best by a pause. Only a script takes seconds.
        let mut waits_for_job = || {
            self.store.is_partition_occupied(partition)
                && (request.frames.len() < LARGE_TRANSFER_BYTES
                    || self.waiting.has_running_script(partition)
                        && self.waiting.script_refusals.admit_refusal(origin.connection, self.now))
        };
        if connection.is_hold_queue_full(limits, request.frames.len()) && (is_held || waits_for_job()) {
            host.count_event("server_hold_queue_full");
            self.end_hold(&request.header);
            return self.refuse_request(host, origin, partition, wait.describe_reason());
        }
        if parked.can_block() && !connection.is_native {
            connection.barrier = Barrier::BlockingCommand;
        }
        // A later `EVALSHA` of another partition must not pass the execution that caches its script.
        if !self.scripts.remember_scripts(request.commands)
            && !connection.is_native
            && connection.barrier == Barrier::None
        {
            connection.barrier = Barrier::EarlierReplies;
        }
        parked.yield_to_lighter_connections(connection.parked_bytes, self.settings.reply_timeout);
        if request.is_unrepeatable() {
            connection.resend_risk.record_write();
        }
        connection.parked_count += 1;
        connection.parked_bytes += parked.get_memory_bytes();
        parked.header.origin = self.defer_reply(origin).begin_delay(wait.into(), self.now);
        self.waiting.request_count += 1;
        if wait != Wait::Predecessor {
            self.waiting.update_sequence(origin, partition, |sequence| sequence.set_head(Some(&parked)));
        }
        if wait == Wait::Confirmation(partition) {
            self.waiting.separate_read_backlog(partition, |request| {
                self.now - request.held_since >= STALL_TIMEOUT
                    && self.replicator.has_lease(partition, request.header.ready_at.time)
            });
        }
        self.waiting.enqueue_request(wait, parked);
        // The write may wait only for its turn among the woken ones, and then no notification would wake it.
        if matches!(wait, Wait::WriteCapacity(_)) && !self.waiting.woken_writes.is_empty() {
            self.waiting.wake_queue(wait);
        }
        // The failed attempt and the copy count against the turn's budget.
        self.now = host.read_clock();
    }

    /// Parks a held read whose reply has been discarded, ahead of all other requests. Call it for the latest read first.
    pub(crate) fn park_recalled_read(&mut self, request @ Request { header, .. }: &Request<'_>) {
        let parked = self.waiting.pool.create_box(|former| ParkedRequest::new(request, former));
        if let Some(connection) = self.clients.modify_connection(header.origin.connection) {
            connection.parked_count += 1;
            connection.parked_bytes += parked.get_memory_bytes();
        }
        self.waiting.request_count += 1;
        if !header.origin.is_ordered() {
            return self.waiting.runnable.push_front(parked);
        }
        self.waiting.update_sequence(header.origin, header.partition, |sequence| {
            sequence.followers.push_front(parked)
        });
        self.waiting.remove_held_read(header, self.now);
    }

    /// Retries the next woken request, if there is one.
    pub(crate) fn resume_woken_request(&mut self, host: &mut dyn Host) {
        if let Some((request, previous_wait)) = self.waiting.pop_woken_request() {
            self.resume_request(host, request, previous_wait);
        }
    }

    /// Retries a request whose data has been loaded. It ignores the turn budget, because the data is
    /// pinned only until the end of the turn. Only a short read yields, after replies of the size of the largest value.
    pub(crate) fn resume_loaded_request(&mut self, host: &mut dyn Host, ticket: Ticket) {
        let Some(mut request) = self.waiting.loading.remove(&ticket) else { return };
        if self.turn.reply_bytes >= MAX_VALUE_BYTES
            && !request.is_write
            && !request.header.has_passed_long_queue
        {
            request.header.ticket = None;
            return self.waiting.runnable.push_back(request);
        }
        self.resume_request(host, request, None);
    }

    /// Answers the request that started the key scan `ticket`, or repeats it if the lease has lapsed or the page
    /// depends on an uncommitted time.
    pub(crate) fn finish_key_scan(&mut self, host: &mut dyn Host, ticket: Ticket, page: KeyPage) {
        let Some(mut request) = self.waiting.loading.remove(&ticket) else { return };
        if !self.confirm_read(host, &request.header) {
            return self.waiting.runnable.push_back(request);
        }
        if page.is_time_doubtful {
            request.header.ticket = None;
            return match self.hold_doubtful_request(host, &request.header) {
                Some(wait) => self.waiting.enqueue_request(wait, request),
                None => self.release_request(&request),
            };
        }
        if page.needs_time_commit {
            host.count_event("server_key_scan_repeated");
            let wait = self.commit_time(request.header.partition);
            request.header.ticket = None;
            return self.waiting.enqueue_request(wait, request);
        }
        let reply = request.visit_request(|request| self.encode_key_page(host, request, page));
        self.release_request(&request);
        self.send_reply(host, request.header.origin, Version::NONE, &reply);
    }

    fn resume_request(
        &mut self,
        host: &mut dyn Host,
        mut request: Box<ParkedRequest>,
        previous_wait: Option<Wait>,
    ) {
        self.exclude_ready_time(&mut request);
        self.waiting.follow_remote_replies(&mut request.header);
        // The result of a job was computed with the former value.
        if !request.header.has_long_work() {
            request.header.permits_receipt = self.pop_receipts.is_enabled;
        }
        let (start, origin, limits) = (self.now, request.header.origin, self.clients.limits);
        let Some(connection) = self.clients.modify_connection(origin.connection) else {
            return self.release_request(&request);
        };
        // An element that is popped for a closed socket is lost.
        if connection.has_input_ended && request.blocking_order.is_some() {
            connection.refuses_writes = true;
            self.send_error(host, origin, "TIMEDOUT the input ended while the command was blocked");
            return self.release_request(&request);
        }
        if connection.is_input_end_hidden && request.blocking_order.is_some() && request.is_write {
            let reason = "cannot serve a blocked command with this much input behind it";
            self.refuse_request(host, origin, request.header.partition, reason);
            return self.release_request(&request);
        }
        let is_unlimited =
            request.is_write && origin.is_ordered() && connection.check_unlimited_pipeline(limits);
        // The request with the first reservation delays all other output, so only sendable bytes count for it.
        let reply_bytes = match origin.destination {
            Destination::Reserved(index) if !connection.output.is_first_reservation(index) => {
                connection.get_reply_bytes()
            }
            Destination::Tag(_) => connection.get_reply_bytes(),
            _ => connection.output.get_sendable_bytes(),
        };
        // The reply of a finished job is already in memory.
        let wait = if reply_bytes >= limits.output_bytes && !request.header.has_long_work() {
            connection.has_output_waiters = true;
            Some(Wait::Output(origin.connection))
        } else {
            let predecessors = self.waiting.get_predecessors(origin, request.header.partition);
            request.visit_request(|request| match self.attempt_held_read(host, request, predecessors) {
                Break(wait) => wait,
                _ => self.attempt_request(host, request, predecessors.is_any_uncommitted),
            })
        };
        if wait.is_some() {
            self.now = host.read_clock();
        }
        self.charge_turn(start);
        request.header.ticket = None;
        request.header.origin = wait.map_or(origin, |wait| origin.begin_delay(wait.into(), self.now));
        match wait {
            None => self.exclude_ready_time(&mut request),
            Some(Wait::Output(_)) if origin.is_ordered() => request.ready_since = Some(self.now),
            Some(_) => request.ready_since = None,
        }
        let ready_at = matches!(wait, Some(Wait::Load(_))).then_some(request.output_ready_at);
        let waiting_since = ready_at.map_or(request.held_since, |time| time.max(request.held_since));
        match wait {
            None => {
                request.restarts_successor = is_unlimited;
                self.recycle_request(request)
            }
            Some(wait)
                if !matches!(wait, Wait::Output(_) | Wait::Keys)
                    && (self.now - waiting_since >= get_timeout(&self.settings, wait, &request)
                        || request.is_overdue(&self.reply_timeouts, &self.clients)) =>
            {
                self.expire_request(host, wait, &request)
            }
            Some(wait) if previous_wait == Some(wait) => self.waiting.restore_first_request(wait, request),
            Some(wait) if request.header.has_precedence => {
                self.waiting.enqueue_with_precedence(wait, request, self.replicator.get_arrival(self.now))
            }
            Some(wait) => self.waiting.enqueue_request(wait, request),
        }
    }

    /// Excludes the time since [`ParkedRequest::ready_since`] from the age of `request`, unless it is a stall that the client
    /// has not caused.
    #[inline]
    fn exclude_ready_time(&self, request: &mut ParkedRequest) {
        let Some(ready_since) = request.ready_since else { return };
        let has_blocked_output = || {
            self.clients.get_connection(request.header.origin.connection).is_some_and(|connection| {
                connection.is_write_blocked
                    || connection.unblocked_at >= Some(self.arrival_clock.adjust_time(ready_since))
            })
        };
        if self.now - ready_since < MIN_FREEZE_DURATION || has_blocked_output() {
            request.reduce_age(self.now - ready_since);
        }
        request.ready_since = Some(self.now);
    }

    /// Like [`Self::release_request`], and keeps the memory of `request` for a later one.
    #[inline]
    fn recycle_request(&mut self, request: Box<ParkedRequest>) {
        self.release_request(&request);
        if request.is_reusable() {
            self.waiting.pool.recycle_box(request);
        }
    }

    /// Forgets a parked request that has executed or been answered, and lets its successor run.
    fn release_request(&mut self, request: &ParkedRequest) {
        let origin = request.header.origin;
        if let Some(connection) = self.clients.modify_connection(origin.connection) {
            connection.parked_count -= 1;
            connection.is_bulk_load &= connection.parked_count > 0;
            connection.parked_bytes -= request.get_memory_bytes();
        }
        self.waiting.request_count -= 1;
        self.end_hold(&request.header);
        let mut successor = None;
        self.waiting.update_sequence(origin, request.header.partition, |sequence| {
            successor = sequence.take_successor()
        });
        if let Some(mut successor) = successor {
            successor.succeed_request(request, self.now);
            self.waiting.runnable.push_back(successor);
        }
        if request.header.has_precedence {
            self.waiting.pass_precedence(request, self.replicator.get_arrival(self.now));
        }
    }

    pub(crate) fn expire_request(&mut self, host: &mut dyn Host, wait: Wait, request: &ParkedRequest) {
        if let Wait::Load(ticket) = wait {
            self.store.cancel_request(request.header.partition, ticket);
        }
        if self.clients.get_connection(request.header.origin.connection).is_some()
            && !self.decline_read(host, request.header.origin, DeclineReason::Overloaded)
        {
            host.count_event("server_hold_timeout");
            let is_overdue = request.is_overdue(&self.reply_timeouts, &self.clients);
            let reason =
                [wait.describe_reason(), if is_overdue { ", and --reply-timeout has elapsed" } else { "" }];
            self.refuse_request(host, request.header.origin, request.header.partition, &reason.concat());
        }
        self.release_request(request);
    }

    /// Refuses the requests that have waited for `hold_timeout` at the time `now`, drops those of closed
    /// connections, and retries the first request of every partition's queues.
    pub(crate) fn expire_waiting_requests(&mut self, host: &mut dyn Host, now: Instant) {
        let has_abandoned_requests = std::mem::take(&mut self.clients.has_abandoned_requests);
        self.check_blocked_requests(host);
        self.waiting.wake_whole_queue(Wait::Clocks);
        self.waiting.wake_all_round_trips();
        // A long request that found no recent comparison after its job would wait for one, and discard its work.
        let loading_headers = self.waiting.loading.values().map(|request| &request.header);
        let long_headers = loading_headers.filter(|header| header.has_long_work());
        for partition in long_headers.map(|header| header.partition).collect::<BTreeSet<_>>() {
            self.replicator.renew_clock_comparison(partition);
        }
        let is_abandoned = |request: &ParkedRequest| {
            has_abandoned_requests && self.clients.get_connection(request.header.origin.connection).is_none()
        };
        let is_overdue = |request: &ParkedRequest| request.is_overdue(&self.reply_timeouts, &self.clients);
        let is_expired = |wait, request: &ParkedRequest| {
            now - request.progressed_at >= get_timeout(&self.settings, wait, request) || is_overdue(request)
        };
        let loads = self
            .waiting
            .loading
            .extract_if(|&ticket, request| is_expired(Wait::Load(ticket), request) || is_abandoned(request));
        let mut removed: Vec<_> = loads.map(|(ticket, request)| (Wait::Load(ticket), request)).collect();
        let mut held_partitions = Vec::new();
        self.waiting.queues.retain(|&wait, WaitQueue { requests, .. }| {
            // These queues are not in the order of their timeouts, so any request may expire first.
            let is_unordered = matches!(
                wait,
                Wait::LongQueue(_)
                    | Wait::WriteCapacity(_)
                    | Wait::LearnerPacing(..)
                    | Wait::Precedence(_)
                    | Wait::Clocks
                    | Wait::ClockCheck(_)
            );
            let has_reply_timeout = !matches!(wait, Wait::Output(_));
            let is_ended = |request: &ParkedRequest| {
                is_abandoned(request)
                    || is_unordered && is_expired(wait, request)
                    || has_reply_timeout && is_overdue(request)
            };
            if requests.iter().any(|request| is_ended(request)) {
                let ended: VecDeque<_>;
                (ended, *requests) =
                    std::mem::take(requests).into_iter().partition(|request| is_ended(request));
                removed.extend(ended.into_iter().map(|request| (wait, request)));
            }
            // A client that reads slowly gets its replies late, not errors.
            if let Wait::Route(partition)
            | Wait::Confirmation(partition)
            | Wait::WriteCapacity(partition)
            | Wait::LearnerPacing(partition, _) = wait
            {
                while let Some(request) = requests.pop_front_if(|request| is_expired(wait, request)) {
                    removed.push((wait, request));
                }
                held_partitions.push(partition);
            }
            !requests.is_empty()
        });
        held_partitions.into_iter().for_each(|partition| self.waiting.wake_partition(partition));
        for (wait, request) in removed {
            self.expire_request(host, wait, &request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::executor::request::RequestHeader;

    fn create_request(arrival: u64) -> Box<ParkedRequest> {
        let header = RequestHeader {
            origin: Origin::new_ordered(Default::default()),
            operation: Operation::Clear,
            partition: PartitionId::FIRST,
            slot: 0,
            protocol: rushkv_resp::Protocol::Resp2,
            envelope: None,
            received_at: Instant(arrival),
            start_deadline: Instant::NEVER,
            reset_deadline: Instant::NEVER,
            write_deadline: Instant::NEVER,
            ready_at: Default::default(),
            ticket: None,
            has_passed_long_queue: false,
            has_precedence: false,
            permits_receipt: false,
        };
        let request = Request { header, watches: &[], frames: &[], commands: &[], buffer: None };
        Box::new(ParkedRequest::new(&request, None))
    }

    #[test]
    fn wait_for_output_restarts_the_timeout_of_loads_only() {
        let (mut waiting, connection) = (WaitingRequests::new(1), Default::default());
        waiting.enqueue_request(Wait::Output(connection), create_request(1));
        waiting.wake_output_waiters(connection, Instant(9));
        let request = waiting.runnable.pop_front().unwrap();
        assert_eq!((request.held_since, request.output_ready_at), (Instant(1), Instant(9)));
    }

    #[test]
    fn parked_write_follows_an_executed_read_but_not_itself() {
        let (mut head, mut sequence) = (create_request(1), Sequence::default());
        (head.is_write, head.header.origin.destination) = (true, Destination::Reserved(5));
        sequence.set_head(Some(&head));
        assert_eq!([4, 5].map(|index| sequence.has_write_after(Destination::Reserved(index))), [true, false]);
    }

    #[test]
    fn reused_sequence_has_no_state_of_its_former_connection() {
        let (mut waiting, partition) = (WaitingRequests::new(1), PartitionId::FIRST);
        let [first, second] = [1, 2].map(Origin::new_ordered);
        waiting.add_uncommitted_reply(first, partition);
        waiting.record_remote_reply(first, partition, Arrival { time: Instant(9), round: 9 });
        waiting.remove_uncommitted_reply(first, partition);
        waiting.add_uncommitted_reply(second, partition);
        assert_eq!(waiting.sequences.slab.len(), 1);
        assert!(!waiting.get_predecessors(first, partition).is_any_uncommitted);
        let mut header = RequestHeader { origin: second, ..create_request(1).header };
        waiting.follow_remote_replies(&mut header);
        assert_eq!(header.ready_at.time, Instant::ZERO);
    }

    #[test]
    fn partitions_get_write_capacity_in_the_order_of_their_writes() {
        let mut waiting = WaitingRequests::new(1);
        for (partition, arrival) in [(0, 3), (0, 5), (1, 1), (1, 2), (1, 4)] {
            waiting.enqueue_request(Wait::WriteCapacity(PartitionId(partition)), create_request(arrival));
        }
        (0..2).for_each(|index| waiting.wake_partition(PartitionId(index)));
        let woken = std::iter::from_fn(|| waiting.pop_woken_request());
        assert!(woken.map(|(request, _)| request.header.received_at.0).eq(1..=5));
    }

    #[test]
    fn a_new_write_does_not_pass_the_woken_write_of_another_partition() {
        let mut waiting = WaitingRequests::new(1);
        waiting.enqueue_request(Wait::WriteCapacity(PartitionId(0)), create_request(1));
        assert!(!waiting.has_earlier_write(PartitionId(1)));
        waiting.wake_partition(PartitionId(0));
        assert!(waiting.has_earlier_write(PartitionId(1)));
        waiting.pop_woken_request();
        assert!(!waiting.has_earlier_write(PartitionId(1)));
    }

    #[test]
    fn a_write_of_a_light_connection_passes_a_backlog_until_that_nears_its_timeout() {
        let mut waiting = WaitingRequests::new(1);
        for (arrival_ms, parked_bytes) in [(0, 8 << 20), (1_000, 1 << 20), (2_000, 1 << 10), (3_500, 0)] {
            let mut request = create_request(arrival_ms * 1_000_000);
            request.yield_to_lighter_connections(parked_bytes, Duration::from_secs(6));
            waiting.enqueue_request(Wait::WriteCapacity(PartitionId::FIRST), request);
        }
        waiting.wake_partition(PartitionId::FIRST);
        let woken = std::iter::from_fn(|| waiting.pop_woken_request());
        let arrivals_ms: Vec<_> = woken.map(|(request, _)| request.held_since.0 / 1_000_000).collect();
        assert_eq!(arrivals_ms, [2_000, 0, 3_500, 1_000]);
    }

    #[test]
    fn writes_wait_for_capacity_in_the_order_of_their_arrival() {
        let mut waiting = WaitingRequests::new(1);
        for arrival in [2, 3, 1] {
            waiting.enqueue_request(Wait::WriteCapacity(PartitionId::FIRST), create_request(arrival));
        }
        waiting.wake_partition(PartitionId::FIRST);
        let woken = std::iter::from_fn(|| waiting.pop_woken_request());
        assert_eq!(woken.map(|(request, _)| request.header.received_at.0).collect::<Vec<_>>(), [1, 2, 3]);
    }
}
