//! Transactions that may have lost their `WATCH`.
//!
//! Many libraries send `MULTI` on another connection than `WATCH` if they reconnect or learn of a new primary in between. That
//! transaction equals one without a watch. So the primary logs a *record* of each watch before it answers `WATCH`, and deletes it
//! after the reply that ends the watch. A transaction is refused, once per connection, if a record of the same user and slot
//! has a changed key, and the transaction's connection may have replaced that of the record. A transaction without keys has no slot, so
//! it is checked against the records of all partitions: see [`keyless`].
//!
//! A *session* is a client's connection to this server or to the proxy, which names it in a [`rushkv_commands::SessionAnnotation`].
//!
//! The primary has all records of its partitions in memory: see [`table`]. Their times are readings of its monotonic clock, and
//! start again at each promotion, so neither an outage nor a wrong wall clock ends a record. [`admission`] applies them to requests,
//! and [`storage`] keeps the stored ones equal to them.

mod admission;
mod keyless;
mod storage;
mod table;

use std::collections::BTreeMap;

use rushkv_commands::WatchRecordId;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, PartitionId, Random};

pub(crate) use self::admission::{WatchVerdict, is_session_request};
use self::table::{Owner, WatchTable};
use crate::Server;
use crate::executor::waiting::Wait;
use crate::frontend::connection::{Barrier, Connection};

/// The period in which records age, and in which those of a new primary are loaded without a request.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// The period in which a transaction that waits for an open watch checks its timeout.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The state of a server for lost watches.
pub(crate) struct LostWatches {
    table: WatchTable,
    /// The records of each RESP connection and watch number.
    direct_records: BTreeMap<(ConnectionId, u64), Vec<(PartitionId, WatchRecordId)>>,
    /// The session id of connection 0.
    first_session_id: u64,
    next_sweep_at: Instant,
    next_recheck_at: Instant,
}

impl LostWatches {
    pub(crate) fn new(mut random: Random) -> Self {
        Self {
            table: WatchTable::default(),
            direct_records: BTreeMap::new(),
            first_session_id: random.draw_u64(),
            next_sweep_at: Instant::ZERO,
            next_recheck_at: Instant::ZERO,
        }
    }

    pub(crate) fn handle_promotion(&mut self, partition: PartitionId, now: Instant) {
        self.table.add_partition(partition, now);
    }

    pub(crate) fn handle_demotion(&mut self, partition: PartitionId) {
        self.table.remove_partition(partition);
    }

    /// Returns the reason to wait for a request that continues in the next turn.
    pub(crate) fn yield_turn(&mut self) -> Wait {
        self.next_recheck_at = Instant::ZERO;
        Wait::Watches
    }

    #[inline]
    pub(crate) fn may_have_records(&self, partition: PartitionId) -> bool {
        self.table.partitions.contains_key(&partition)
    }

    pub(crate) fn get_session_id(&self, connection: ConnectionId) -> u64 {
        self.first_session_id.wrapping_add(connection)
    }
}

/// How a watch has stopped being open.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WatchEnd {
    /// Its client has ended it, and has been sent the reply.
    Finished,
    Lost,
}

/// Returns how the watch `number` of a RESP `connection` has ended, if it has.
fn find_watch_end(connection: Option<&Connection>, number: u64) -> Option<WatchEnd> {
    let Some(connection) = connection else { return Some(WatchEnd::Lost) };
    let (has_watches, is_closing) =
        (connection.session.has_watches(), connection.barrier == Barrier::Closing);
    if connection.watch_count > number || (is_closing && !has_watches && !connection.is_reset) {
        return Some(WatchEnd::Finished);
    }
    // A library that has not received the reply to EXEC repeats the transaction without the watch.
    if connection.has_input_ended || is_closing {
        return Some(WatchEnd::Lost);
    }
    (!has_watches && connection.output.get_reservation_count() == 0).then_some(WatchEnd::Finished)
}

impl Server {
    /// Ends the watches that have ended in this turn, ages the others and logs deletions. It must precede the flush of the
    /// clients. Returns the time by which it must be called again.
    #[inline]
    pub(crate) fn update_lost_watches(&mut self, host: &mut dyn Host) -> Instant {
        if self.lost_watches.table.is_empty()
            && self.lost_watches.direct_records.is_empty()
            && !self.waiting.has_queue(Wait::Watches)
        {
            return Instant::NEVER;
        }
        if !self.lost_watches.direct_records.is_empty() {
            for id in self.clients.get_modified_connections().to_vec() {
                self.end_direct_watches(id);
            }
        }
        if self.now >= self.lost_watches.next_sweep_at {
            self.lost_watches.next_sweep_at = self.now + SWEEP_INTERVAL;
            for (id, _) in self.lost_watches.direct_records.keys().copied().collect::<Vec<_>>() {
                self.end_direct_watches(id);
            }
            let is_connected =
                |id| self.clients.get_connection(id).is_some_and(|connection| !connection.has_input_ended);
            self.lost_watches.table.sweep_records(self.now, is_connected);
        }
        let deadline = self.synchronize_watch_records(host).min(self.lost_watches.next_sweep_at);
        if self.now >= self.lost_watches.next_recheck_at {
            self.lost_watches.next_recheck_at = self.now + RECHECK_INTERVAL;
            self.waiting.wake_whole_queue(Wait::Watches);
        }
        if self.waiting.has_queue(Wait::Watches) {
            deadline.min(self.lost_watches.next_recheck_at)
        } else {
            deadline
        }
    }

    fn end_direct_watches(&mut self, id: ConnectionId) {
        while let Some((&key, _)) = self.lost_watches.direct_records.range((id, 0)..=(id, u64::MAX)).next()
            && let Some(end) = find_watch_end(self.clients.get_connection(id), key.1)
        {
            for (partition, record_id) in self.lost_watches.direct_records.remove(&key).unwrap_or_default() {
                self.end_watch(partition, &record_id, end);
            }
        }
    }

    fn end_watch(&mut self, partition: PartitionId, id: &WatchRecordId, end: WatchEnd) {
        let table = &mut self.lost_watches.table;
        match end {
            WatchEnd::Finished => {
                table.remove_record(partition, id, self.replicator.begin_transaction(partition), self.now)
            }
            WatchEnd::Lost => table.set_owner(partition, id, Owner::None, self.now),
        }
        self.lost_watches.next_recheck_at = self.now;
    }
}
