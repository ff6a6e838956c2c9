//! Blocking commands whose keys are absent.
//!
//! A blocked request is a parked one, so it has had no effect, and a change of primary just redirects it. A write
//! to a key wakes the oldest request that waits for it, which then runs against the pending state. Its pop is a
//! write too, and wakes the next one. Every request also runs again once per [`RECHECK_INTERVAL`]. That needs the
//! lease, so no client stays blocked on a server that has been replaced without learning it.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{BlockingMode, Command, RequestBody};
use rushkv_replication::Arrival;
use rushkv_types::{Duration, Instant, PartitionId, Slot};

use crate::Server;
use crate::clients::Clients;
use crate::connection::{Barrier, Connection};
use crate::request::{Operation, ParkedRequest, Request, RequestHeader};
use crate::waiting::WaitingRequests;

const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Identifies a blocked request. It is lower for a request that blocked earlier.
type BlockingOrder = u64;

struct BlockedRequest {
    request: ParkedRequest,
    keys: Vec<Vec<u8>>,
    due_at: Instant,
}

/// The blocked requests of a server.
#[derive(Default)]
pub(crate) struct BlockedRequests {
    requests: BTreeMap<BlockingOrder, BlockedRequest>,
    by_key: BTreeMap<Slot, BTreeMap<Vec<u8>, BTreeSet<BlockingOrder>>>,
    by_due_time: BTreeSet<(Instant, BlockingOrder)>,
    last_order: BlockingOrder,
}

/// Returns the time at which a command with `timeout` replies with null.
fn compute_deadline(header: &RequestHeader, timeout: Option<Duration>) -> Instant {
    let nanoseconds = timeout.and_then(|timeout| u64::try_from(timeout.as_nanos()).ok());
    nanoseconds
        .map_or(Instant::NEVER, |nanoseconds| Instant(header.received_at.0.saturating_add(nanoseconds)))
}

impl BlockedRequests {
    /// Adds a request that has blocked. One that has blocked before keeps its position.
    pub(crate) fn insert_request(&mut self, mut request: ParkedRequest) {
        let (keys, timeout) = request.visit_request(|request| {
            let condition = request.commands[0].get_blocking_condition().expect("the command has blocked");
            (condition.keys.into_iter().map(<[u8]>::to_vec).collect::<Vec<_>>(), condition.timeout)
        });
        self.last_order += 1;
        let order = *request.blocking_order.get_or_insert(self.last_order);
        let due_at = compute_deadline(&request.header, timeout).min(request.held_since + RECHECK_INTERVAL);
        let slot_keys = self.by_key.entry(request.header.slot).or_default();
        keys.iter().for_each(|key| _ = slot_keys.entry(key.clone()).or_default().insert(order));
        self.by_due_time.insert((due_at, order));
        self.requests.insert(order, BlockedRequest { request, keys, due_at });
    }

    pub(crate) fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    fn remove_request(&mut self, order: BlockingOrder) -> ParkedRequest {
        let BlockedRequest { request, keys, due_at } = self.requests.remove(&order).expect("it is blocked");
        self.by_due_time.remove(&(due_at, order));
        let slot_keys = self.by_key.get_mut(&request.header.slot).expect("a blocked request has keys");
        for key in keys {
            if slot_keys.get_mut(&key).is_some_and(|orders| orders.remove(&order) && orders.is_empty()) {
                slot_keys.remove(&key);
            }
        }
        if slot_keys.is_empty() {
            self.by_key.remove(&request.header.slot);
        }
        request
    }

    fn list_requests(&self, is_selected: impl Fn(&RequestHeader) -> bool) -> Vec<BlockingOrder> {
        let selected = self.requests.iter().filter(|(_, blocked)| is_selected(&blocked.request.header));
        selected.map(|(&order, _)| order).collect()
    }
}

impl WaitingRequests {
    /// Wakes the oldest blocked request of each key that `body`, a write in `slot`, may have changed.
    #[inline]
    pub(crate) fn wake_blocked_requests(
        &mut self,
        clients: &Clients,
        slot: Slot,
        body: RequestBody<'_>,
        now: Arrival,
    ) {
        if self.blocked.by_key.contains_key(&slot) {
            body.get_commands().iter().filter(|command| command.is_write()).for_each(|&command| {
                self.wake_command_keys(clients, slot, command, now);
            });
        }
    }

    /// A script may change any key of its slot.
    #[cold]
    fn wake_command_keys(&mut self, clients: &Clients, slot: Slot, command: Command<'_>, now: Arrival) {
        let script_keys: Vec<_> = match command.get_script_command().and(self.blocked.by_key.get(&slot)) {
            Some(slot_keys) => slot_keys.keys().cloned().collect(),
            None => Vec::new(),
        };
        let keys = if script_keys.is_empty() {
            command.get_keys()
        } else {
            script_keys.iter().map(Vec::as_slice).collect()
        };
        for key in keys {
            while let Some(&order) = self.blocked.by_key.get(&slot).and_then(|keys| keys.get(key)?.first()) {
                let connection = self.blocked.requests[&order].request.header.origin.connection;
                self.wake_blocked_request(order, now);
                if !clients.has_input_ended(connection) {
                    break;
                }
            }
        }
    }

    /// The time spent blocked does not count against the hold timeout.
    fn wake_blocked_request(&mut self, order: BlockingOrder, now: Arrival) {
        let mut request = self.blocked.remove_request(order);
        (request.held_since, request.progressed_at, request.header.ready_at) = (now.time, now.time, now);
        self.runnable.push_back(request);
    }
}

impl Connection {
    /// Stops the execution of a RESP connection while `request` is parked, if it may block.
    pub(crate) fn raise_blocking_barrier(&mut self, request: &Request<'_>) {
        if !self.is_native
            && request.header.operation == Operation::Command
            && request.commands[0].get_blocking_condition().is_some()
        {
            self.barrier = Barrier::EarlierReplies;
        }
    }
}

impl Server {
    #[inline]
    pub(crate) fn get_blocking_mode(&self, header: &RequestHeader, body: RequestBody<'_>) -> BlockingMode {
        let RequestBody::Command(command) = body else { return BlockingMode::Disabled };
        match command.get_blocking_condition() {
            None => BlockingMode::Disabled,
            Some(condition) if self.now < compute_deadline(header, condition.timeout) => {
                BlockingMode::Enabled
            }
            Some(_) => BlockingMode::TimedOut,
        }
    }

    /// Wakes the blocked requests of `partition`, which has been demoted.
    pub(crate) fn wake_blocked_partition(&mut self, partition: PartitionId) {
        for order in self.waiting.blocked.list_requests(|header| header.partition == partition) {
            self.waiting.wake_blocked_request(order, self.replicator.get_arrival(self.now));
        }
    }

    /// Wakes the blocked requests whose timeout or recheck is due. That also drops those of closed connections.
    pub(crate) fn wake_due_blocked_requests(&mut self) {
        while let Some(&(due_at, order)) = self.waiting.blocked.by_due_time.first()
            && due_at <= self.now
        {
            self.waiting.wake_blocked_request(order, self.replicator.get_arrival(self.now));
        }
    }
}
