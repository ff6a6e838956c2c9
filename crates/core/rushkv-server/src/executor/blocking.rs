//! Blocking commands whose keys are absent.
//!
//! A blocked request is a parked one, so it has had no effect, and a change of primary just redirects it. Blocking is
//! not an answer, so it waits for no confirmation.
//!
//! A write to a key makes the oldest request that waits for it *ready*. The ready requests of a slot run one at a time,
//! oldest first, against the pending state. The running one has *precedence*: other writes of the slot wait for it.
//! Unless it blocks again, it then makes the next request of each of its keys ready. `RKV.ONCE` also waits for the hidden
//! key of its record, which another attempt may write.
//!
//! Readers of a stream wait for different ids or groups, so a write makes all of them ready. Once a consumer blocks again, so
//! would the others of its group, which therefore do not run. The first attempt of `XREAD` fixes each `$`.
//!
//! Once per [`RECHECK_INTERVAL`], a blocked request asks for a confirmation without losing its position. So no client stays
//! blocked on a server that has been replaced without learning it.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{AwaitedKeys, BlockingMode, Command, RequestBody, View, read_last_stream_id};
use rushkv_replication::{Arrival, Route};
use rushkv_resp::encode_request;
use rushkv_store::{Call, iter_written_keys};
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId, Slot};

use crate::Server;
use crate::executor::request::{Operation, ParkedRequest, Request, RequestHeader};
use crate::executor::waiting::{Wait, WaitingRequests};

const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The memory of one key in the index, without its name: a node of a `BTreeSet`, and its share of a `BTreeMap`.
const INDEX_ENTRY_BYTES: usize = 320;

/// Identifies a blocked request. It is lower for a request that arrived earlier.
pub(crate) type BlockingOrder = (Instant, u64);

struct BlockedRequest {
    request: Box<ParkedRequest>,
    /// The time at which the command replies with null.
    deadline: Instant,
    /// The arrival whose confirmation the next recheck requires. It was requested at `request.held_since`.
    checked_at: Arrival,
    due_at: Instant,
    /// See [`encode_group`].
    group: Option<Vec<u8>>,
    /// The request is an `XREADGROUP`, also inside another command.
    is_group_read: bool,
}

/// What a request waits for in a key.
#[derive(Clone, Copy, PartialEq)]
enum KeyIndex {
    Item,
    OnceRecord,
    StreamEntry,
}

/// The blocked requests of one slot.
#[derive(Debug, Default)]
struct BlockedSlot {
    /// The requests that wait for each key, by [`KeyIndex`] and its name.
    by_key: [BTreeMap<Vec<u8>, BTreeSet<BlockingOrder>>; 3],
    ready: BTreeSet<BlockingOrder>,
    /// Whether a parked request has [`RequestHeader::has_precedence`].
    has_running_request: bool,
}

impl BlockedSlot {
    /// Makes the oldest request ready that may take what another has left in `key`.
    fn mark_successor_ready(&mut self, index: KeyIndex, key: &[u8]) {
        if index != KeyIndex::StreamEntry {
            self.ready.extend(self.by_key[index as usize].get(key).and_then(BTreeSet::first));
        }
    }

    fn mark_key_ready(&mut self, key: &[u8]) {
        self.mark_successor_ready(KeyIndex::Item, key);
        self.ready.extend(self.by_key[KeyIndex::StreamEntry as usize].get(key).into_iter().flatten());
    }

    fn has_blocked_request(&self) -> bool {
        self.by_key.iter().any(|by_name| !by_name.is_empty())
    }
}

impl AwaitedKeys for BlockedSlot {
    fn contains_key(&self, key: &[u8]) -> bool {
        let [items, _, streams] = &self.by_key;
        items.contains_key(key) || streams.contains_key(key)
    }
}

/// The blocked requests of a server.
#[derive(Default)]
pub(crate) struct BlockedRequests {
    requests: BTreeMap<BlockingOrder, BlockedRequest>,
    slots: BTreeMap<Slot, BlockedSlot>,
    by_due_time: BTreeSet<(Instant, BlockingOrder)>,
    insertion_count: u64,
    /// The command that replaces that of the request which has just blocked.
    resolved_frame: Option<Vec<u8>>,
}

/// Returns the time at which a command with `timeout` replies with null.
fn compute_deadline(header: &RequestHeader, timeout: Option<Duration>) -> Instant {
    let nanoseconds = timeout.and_then(|timeout| u64::try_from(timeout.as_nanos()).ok());
    nanoseconds
        .map_or(Instant::NEVER, |nanoseconds| Instant(header.received_at.0.saturating_add(nanoseconds)))
}

/// Calls `visit` with each key that `request` waits for, and returns its deadline.
fn visit_awaited_keys(request: &ParkedRequest, mut visit: impl FnMut(KeyIndex, &[u8])) -> Instant {
    request.visit_request(|request| {
        let condition = request.commands[0].get_blocking_condition().expect("the command has blocked");
        let index = if condition.stream_ids.is_empty() { KeyIndex::Item } else { KeyIndex::StreamEntry };
        condition.keys.into_iter().for_each(|key| visit(index, key));
        if let Some(name) = request.commands[0].build_record_name() {
            visit(KeyIndex::OnceRecord, &name);
        }
        compute_deadline(&request.header, condition.timeout)
    })
}

/// Returns the group and the streams of a plain `XREADGROUP`. All requests with one result block under the same condition.
fn encode_group(command: &Command<'_>) -> Option<Vec<u8>> {
    let is_plain = command.arguments[0].eq_ignore_ascii_case(b"xreadgroup");
    let condition = is_plain.then(|| command.get_blocking_condition())??;
    let mut group = Vec::new();
    encode_request(&mut group, &[&condition.group_member?[..1], &condition.keys].concat());
    Some(group)
}

impl Request<'_> {
    /// Returns the memory that the request takes in the index of blocked requests, or `None` if it cannot block.
    #[inline]
    pub(crate) fn compute_index_bytes(&self) -> Option<usize> {
        let (Operation::Command, [command]) = (self.header.operation, self.commands) else { return None };
        let (keys, record_name) = (command.get_blocking_condition()?.keys, command.build_record_name());
        let keys = keys.iter().copied().chain(record_name.as_deref());
        let key_bytes: usize = keys.map(|key| INDEX_ENTRY_BYTES + key.len()).sum();
        Some(key_bytes + encode_group(command).map_or(0, |group| group.len()))
    }
}

impl BlockedRequests {
    /// Adds a request that has blocked. One that has blocked before keeps its position.
    pub(crate) fn insert_request(&mut self, mut request: Box<ParkedRequest>) {
        self.insertion_count += 1;
        request.resolved_frame =
            self.resolved_frame.take().map(Vec::into_boxed_slice).or(request.resolved_frame);
        let order = *request.blocking_order.get_or_insert((request.header.received_at, self.insertion_count));
        let by_key = &mut self.slots.entry(request.header.slot).or_default().by_key;
        let deadline = visit_awaited_keys(&request, |index, key| {
            by_key[index as usize].entry(key.to_vec()).or_default().insert(order);
        });
        let (checked_at, due_at) =
            (request.header.ready_at, deadline.min(request.held_since + RECHECK_INTERVAL));
        self.by_due_time.insert((due_at, order));
        let group = request.visit_request(|request| encode_group(&request.commands[0]));
        let is_group_read = request.visit_request(|request| {
            request.commands[0].get_blocking_condition().is_some_and(|each| each.group_member.is_some())
        });
        self.requests
            .insert(order, BlockedRequest { request, deadline, checked_at, due_at, group, is_group_read });
    }

    /// Returns whether one of `commands` may wake an `XREADGROUP` of `slot`, which stores the time of its delivery.
    #[inline]
    pub(crate) fn may_wake_group_read(&self, slot: Slot, commands: &[Command<'_>]) -> bool {
        self.slots.get(&slot).is_some_and(|BlockedSlot { by_key: [_, _, streams], .. }| {
            let writes = commands.iter().filter(|command| !streams.is_empty() && command.may_unblock());
            let orders = writes.flat_map(|command| command.get_keys()).filter_map(|key| streams.get(key));
            orders.flatten().any(|order| self.requests[order].is_group_read)
        })
    }

    /// Cancels the attempts of the ready requests that would block like `request`, which has just done so.
    fn skip_group(&mut self, request: &ParkedRequest) {
        let group = request.visit_request(|request| encode_group(&request.commands[0]));
        if let Some(slot) = self.slots.get_mut(&request.header.slot).filter(|_| group.is_some()) {
            slot.ready.retain(|order| self.requests[order].group != group);
        }
    }

    pub(crate) fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    /// Returns whether the write of `header` must wait for a request with precedence. A long write does not, because it
    /// may already occupy the partition.
    #[inline]
    pub(crate) fn has_preceding_request(&self, header: &RequestHeader) -> bool {
        self.slots.get(&header.slot).is_some_and(|slot| slot.has_running_request)
            && !header.has_precedence
            && !header.has_passed_long_queue
    }

    /// Returns the keys in `slot` whose requests precede the later steps of `body`, if that is a batch.
    #[inline]
    pub(crate) fn get_awaited_keys(&self, slot: Slot, body: RequestBody<'_>) -> Option<&dyn AwaitedKeys> {
        let RequestBody::Batch(..) = body else { return None };
        Some(self.slots.get(&slot)?)
    }

    /// Removes a request. If it is ready, its successors become ready instead.
    fn remove_request(&mut self, order: BlockingOrder) -> Box<ParkedRequest> {
        let BlockedRequest { request, due_at, .. } = self.requests.remove(&order).expect("it is blocked");
        self.by_due_time.remove(&(due_at, order));
        let slot = self.slots.get_mut(&request.header.slot).expect("a blocked request has keys");
        let is_ready = slot.ready.remove(&order);
        visit_awaited_keys(&request, |index, key| {
            let by_name = &mut slot.by_key[index as usize];
            if by_name.get_mut(key).is_some_and(|orders| orders.remove(&order) && orders.is_empty()) {
                by_name.remove(key);
            } else if is_ready {
                slot.mark_successor_ready(index, key);
            }
        });
        if !slot.has_blocked_request() && !slot.has_running_request {
            self.slots.remove(&request.header.slot);
        }
        request
    }
}

impl WaitingRequests {
    /// Wakes the blocked requests of the keys that `body`, a write in `slot` that has logged `entry`, may have changed.
    #[inline]
    pub(crate) fn wake_blocked_requests(
        &mut self,
        slot: Slot,
        body: RequestBody<'_>,
        entry: &[u8],
        now: Arrival,
    ) {
        let Some(blocked_slot) = self.blocked.slots.get_mut(&slot) else { return };
        let writes = || body.get_commands().iter().filter(|command| command.is_write());
        // A script may change any key of its slot. The writes of the slot wait for every request that is woken in vain.
        if writes().any(|command| command.get_script_command().is_some()) {
            match iter_written_keys(entry) {
                Some(keys) => keys.for_each(|key| blocked_slot.mark_key_ready(key)),
                None => {
                    let [items, _, streams] = &blocked_slot.by_key;
                    blocked_slot
                        .ready
                        .extend(items.values().filter_map(BTreeSet::first).chain(streams.values().flatten()))
                }
            }
        } else {
            writes()
                .filter(|command| command.may_unblock())
                .flat_map(|command| command.get_keys())
                .for_each(|key| blocked_slot.mark_key_ready(key));
        }
        for name in writes().filter_map(Command::build_record_name) {
            blocked_slot.mark_successor_ready(KeyIndex::OnceRecord, &name);
        }
        if !blocked_slot.has_running_request {
            self.start_ready_request(slot, now);
        }
    }

    /// Gives precedence to the oldest ready request of `slot`, or else lets the writes of the slot continue.
    fn start_ready_request(&mut self, slot: Slot, now: Arrival) {
        let blocked_slot =
            self.blocked.slots.get_mut(&slot).expect("the slot has a blocked or running request");
        let order = blocked_slot.ready.pop_first();
        blocked_slot.has_running_request = order.is_some();
        let Some(order) = order else {
            if !blocked_slot.has_blocked_request() {
                self.blocked.slots.remove(&slot);
            }
            return self.wake_queue(Wait::Precedence(slot));
        };
        // The request keeps its `ready_at`, which has been confirmed meanwhile, so it needs no round trip. But the waking write
        // has confirmed the time only for the awaited keys, and not for a destination.
        let mut request = self.blocked.remove_request(order);
        let has_destination = request.visit_request(|request| {
            let command = &request.commands[0];
            command
                .get_blocking_condition()
                .is_some_and(|condition| command.get_keys().into_iter().count() > condition.keys.len())
        });
        if has_destination {
            request.header.ready_at = now;
        }
        (request.held_since, request.progressed_at, request.header.has_precedence) =
            (now.time, now.time, true);
        self.runnable.push_front(request);
    }

    /// Passes the precedence of `request`, which may have left elements in its keys, to the next ready request.
    pub(crate) fn pass_precedence(&mut self, request: &ParkedRequest, now: Arrival) {
        let slot = self.blocked.slots.get_mut(&request.header.slot).expect("the slot has a running request");
        visit_awaited_keys(request, |index, key| slot.mark_successor_ready(index, key));
        self.start_ready_request(request.header.slot, now);
    }

    /// Parks `request` again after an attempt with precedence. It keeps that only while it waits for the partition, so
    /// a client that does not read its replies delays no other one.
    pub(crate) fn enqueue_with_precedence(
        &mut self,
        wait: Wait,
        mut request: Box<ParkedRequest>,
        now: Arrival,
    ) {
        let slot = request.header.slot;
        request.header.has_precedence = !matches!(
            wait,
            Wait::Keys | Wait::Confirmation(_) | Wait::Output(_) | Wait::Memory(_) | Wait::Clocks
        );
        if wait == Wait::Keys {
            self.blocked.skip_group(&request);
        } else if !request.header.has_precedence {
            self.pass_precedence(&request, now);
        }
        self.enqueue_request(wait, request);
        if wait == Wait::Keys {
            self.start_ready_request(slot, now);
        }
    }

    /// Lets a blocked request run without precedence. The time spent blocked does not count against the hold timeout.
    fn wake_blocked_request(&mut self, order: BlockingOrder, now: Arrival) {
        let mut request = self.blocked.remove_request(order);
        (request.held_since, request.progressed_at, request.header.ready_at) = (now.time, now.time, now);
        self.runnable.push_back(request);
    }
}

impl Server {
    #[inline]
    pub(crate) fn get_blocking_mode(&self, header: &RequestHeader, body: RequestBody<'_>) -> BlockingMode {
        let RequestBody::Command(command) = body else { return BlockingMode::Disabled };
        match command.get_blocking_condition() {
            None => BlockingMode::Disabled,
            Some(condition) if self.now < compute_deadline(header, condition.timeout) => {
                if header.has_precedence { BlockingMode::Resumed } else { BlockingMode::Enabled }
            }
            Some(_) => BlockingMode::TimedOut,
        }
    }

    /// Returns the wait of `request`, which has blocked.
    pub(crate) fn block_request(&mut self, host: &mut dyn Host, request: &Request<'_>) -> Wait {
        let (command, header) = (request.commands[0], &request.header);
        if header.has_precedence {
            host.count_event("server_woken_request_blocked");
        }
        let keys = command.list_unresolved_streams();
        self.waiting.blocked.resolved_frame = None;
        if !keys.is_empty() {
            let call = Call { ticket: header.ticket, ..self.create_call(header.partition) };
            let read_ids = |view: &dyn View, _: &mut _| {
                keys.iter().map(|key| read_last_stream_id(view, key, call.wall_time)).collect()
            };
            match self.store.execute_internal::<Vec<_>>(call, read_ids) {
                Ok((ids, _)) => {
                    self.waiting.blocked.resolved_frame = Some(command.encode_with_last_ids(&ids))
                }
                Err(ticket) => return Wait::Load(ticket),
            }
        }
        Wait::Keys
    }

    /// Wakes the blocked requests of `partition`, which has been demoted or flushed.
    pub(crate) fn wake_blocked_partition(&mut self, partition: PartitionId) {
        let requests = self.waiting.blocked.requests.iter();
        let selected = requests.filter(|(_, blocked)| blocked.request.header.partition == partition);
        for order in selected.map(|(&order, _)| order).collect::<Vec<_>>() {
            self.waiting.wake_blocked_request(order, self.replicator.get_arrival(self.now));
        }
    }

    /// Returns whether a blocked request reads for a group whose stream may have expired. No write announces that.
    fn may_have_lost_stream(&self, order: BlockingOrder) -> bool {
        self.waiting.blocked.requests[&order].request.visit_request(|request| {
            let condition = request.commands[0].get_blocking_condition().expect("the command has blocked");
            let (partition, time) =
                (request.header.partition, self.replicator.get_wall_clock().get_earliest_time(self.now));
            condition.group_member.is_some()
                && condition.keys.iter().any(|key| self.store.may_be_absent(partition, key, time))
        })
    }

    /// Wakes the blocked requests whose timeout has passed or whose input has ended, and runs the due rechecks.
    pub(crate) fn check_blocked_requests(&mut self, host: &mut dyn Host) {
        let (now, hold_timeout) = (self.replicator.get_arrival(self.now), self.settings.hold_timeout);
        while let Some(&(due_at, order)) = self.waiting.blocked.by_due_time.first()
            && due_at <= now.time
        {
            let has_lost_stream = self.may_have_lost_stream(order);
            let blocked = self.waiting.blocked.requests.get_mut(&order).expect("it is blocked");
            let RequestHeader { origin, partition, .. } = blocked.request.header;
            if now.time >= blocked.deadline
                || has_lost_stream
                || self.clients.has_input_ended(origin.connection)
            {
                self.waiting.wake_blocked_request(order, now);
                continue;
            }
            if self.replicator.get_route(partition, blocked.checked_at, false) == Route::Serve {
                (blocked.checked_at, blocked.request.held_since) = (now, now.time);
                // This requests the confirmation that the next recheck requires.
                self.replicator.get_route(partition, now, false);
            } else if now.time - blocked.request.held_since >= hold_timeout {
                let request = self.waiting.blocked.remove_request(order);
                self.expire_request(host, Wait::Confirmation(partition), &request);
                continue;
            }
            let next_due_at = blocked
                .deadline
                .min(now.time + RECHECK_INTERVAL)
                .min(blocked.request.held_since + hold_timeout);
            blocked.due_at = next_due_at;
            self.waiting.blocked.by_due_time.pop_first();
            self.waiting.blocked.by_due_time.insert((next_due_at, order));
        }
    }
}
