//! The order between the long requests of a partition and its other requests.
//!
//! A long request takes the cache or the write capacity from the others, so it first joins a queue. They start one
//! at a time, in the order of their arrival. Before each, the short requests that have arrived meanwhile run. A
//! short request thus waits for one long request, however many are queued. See `journal/long-requests.md`.

use std::collections::BTreeMap;

use rushkv_replication::SizeClass;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, PartitionId};

use crate::Server;
use crate::executor::request::ParkedRequest;
use crate::executor::waiting::Wait;
use crate::frontend::clients::LARGE_TRANSFER_BYTES;

/// The time for which a native request keeps its position. It is below the client's default call timeout, because a
/// longer queue would only execute calls that have already failed.
pub(crate) const NATIVE_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// A long request yields to the loads and pipelines of short requests for at most this part of `hold_timeout`.
const YIELD_TIMEOUT_DIVISOR: u32 = 4;
/// How long a connection refuses large calls behind consecutive scripts. It exceeds the time limit of one script.
const MAX_SCRIPT_REFUSAL_DURATION: Duration = Duration::from_secs(5);

/// Limits the refusals of large calls behind scripts. The next script passes a refused call, so consecutive scripts
/// would starve it. A connection that holds its calls instead may pause, but keeps their order.
#[derive(Default)]
pub(crate) struct ScriptRefusals {
    /// When the hold queue of each connection was first and last full behind a script.
    periods: BTreeMap<ConnectionId, (Instant, Instant)>,
}

impl ScriptRefusals {
    /// Records that the hold queue of `connection` is full behind a script. Returns whether it may refuse the call.
    pub(crate) fn admit_refusal(&mut self, connection: ConnectionId, now: Instant) -> bool {
        self.periods.retain(|_, (_, last_time)| now - *last_time < MAX_SCRIPT_REFUSAL_DURATION);
        let (first_time, last_time) = self.periods.entry(connection).or_insert((now, now));
        *last_time = now;
        now - *first_time < MAX_SCRIPT_REFUSAL_DURATION
    }
}

impl Server {
    pub(crate) fn must_queue_large_write(&self, partition: PartitionId) -> bool {
        self.waiting.has_queue(Wait::LongQueue(partition))
            || self.replicator.compute_long_write_limit(partition).is_some()
    }

    /// Starts the first queued long request of each partition in which no other request precedes it.
    #[inline]
    pub(crate) fn start_long_requests(&mut self) {
        let idle_times = std::mem::take(&mut self.long_queue_idle_times);
        let yield_timeout = self.settings.hold_timeout / YIELD_TIMEOUT_DIVISOR;
        for partition in self.waiting.list_long_queues() {
            if self.store.is_partition_occupied(partition) {
                // Frozen backups would keep an exclusive write pending, so a read yields to it only for a limited time.
                if self.store.is_partition_open(partition) {
                    let is_overdue_read = |request: &ParkedRequest| {
                        !request.is_write && self.now - request.held_since >= yield_timeout
                    };
                    self.waiting.start_long_request(partition, is_overdue_read, self.now);
                }
                continue;
            }
            // Later arrivals do not count, so a stream of short requests cannot starve the queue.
            let idle_since = idle_times.get(&partition).copied().unwrap_or(self.now);
            let is_yielding = self.now - idle_since < yield_timeout;
            let is_blocked = self.waiting.has_held_request(Wait::Confirmation(partition), idle_since)
                || self.waiting.has_held_read(Wait::Route(partition), idle_since)
                || is_yielding && self.waiting.has_active_request(partition, idle_since);
            // A read needs neither write capacity nor working backups, so it passes the writes that wait for those.
            let allows_write = ![
                Wait::Route(partition),
                Wait::WriteCapacity(partition),
                Wait::LearnerPacing(partition, SizeClass::LARGEST),
            ]
            .into_iter()
            .any(|wait| self.waiting.has_held_request(wait, idle_since));
            let max_write_bytes = self.replicator.compute_long_write_limit(partition);
            // The size of a request predicts that of its entries only if it carries the data.
            let fits_log = |request: &ParkedRequest| {
                max_write_bytes.is_none_or(|max_bytes| {
                    (LARGE_TRANSFER_BYTES..=max_bytes as usize).contains(&request.get_memory_bytes())
                })
            };
            let is_allowed = |request: &ParkedRequest| {
                !is_blocked && (!request.is_write || allows_write && fits_log(request))
            };
            match self.waiting.start_long_request(partition, is_allowed, self.now) {
                Some(request) if request.is_write => {
                    self.replicator.pace_long_writes(partition, request.get_memory_bytes())
                }
                Some(_) => {}
                None => _ = self.long_queue_idle_times.insert(partition, idle_since),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_scripts_refuse_large_calls_only_for_a_limited_time() {
        let mut refusals = ScriptRefusals::default();
        let mut admit_refusal =
            |id, seconds| refusals.admit_refusal(id, Instant::ZERO + Duration::from_secs(seconds));
        assert_eq!(
            [0, 4, 5, 9, 13].map(|seconds| admit_refusal(1, seconds)),
            [true, true, false, false, false]
        );
        assert!(admit_refusal(2, 13), "another connection has its own period");
        assert!(admit_refusal(1, 18), "a new period starts after 5 s without a full hold queue");
    }
}
