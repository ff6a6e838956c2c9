//! Deletes expired keys on time while subscribers receive keyspace notifications. The sweep could take minutes to find them.
//!
//! A primary remembers the deadlines that it writes and that the sweep reads, as far as they fit. The sweep deletes all other keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, WallTime, compute_slot};

use crate::Server;
use crate::executor::request::Destination;

/// Beyond this memory, the latest deadlines are forgotten.
const MAX_MEMORY_BYTES: usize = 32 << 20;
const TIMER_OVERHEAD_BYTES: usize = 128;
/// The deletions that may be unfinished, and those that one turn starts.
const MAX_PENDING_COUNT: usize = 512;
const DELETIONS_PER_TURN: usize = 64;
/// The longest wait before the wall clock is read again, because it can jump.
const MAX_DELAY: Duration = Duration::from_secs(1);

/// The next deadline of each key, or of one of its fields.
#[derive(Default)]
pub(crate) struct ExpiryTimers {
    deadlines: BTreeMap<Arc<[u8]>, WallTime>,
    queue: BTreeSet<(WallTime, Arc<[u8]>)>,
    memory_bytes: usize,
    /// The number of deletions without a reply.
    pub pending_count: usize,
}

impl ExpiryTimers {
    pub(crate) fn set_deadline(&mut self, key: &[u8], deadline: WallTime) {
        self.remove_timer(key);
        let key = Arc::<[u8]>::from(key);
        self.memory_bytes += TIMER_OVERHEAD_BYTES + key.len();
        self.deadlines.insert(key.clone(), deadline);
        self.queue.insert((deadline, key));
        while let Some((_, key)) = self.queue.last().filter(|_| self.memory_bytes > MAX_MEMORY_BYTES).cloned()
        {
            self.remove_timer(&key);
        }
    }

    fn remove_timer(&mut self, key: &[u8]) {
        if let Some((key, deadline)) = self.deadlines.remove_entry(key) {
            self.memory_bytes -= TIMER_OVERHEAD_BYTES + key.len();
            self.queue.remove(&(deadline, key));
        }
    }
}

impl Server {
    /// Starts the due deletions, and returns the time of the next.
    pub(super) fn advance_expiry_timers(&mut self, host: &mut dyn Host) -> Instant {
        if self.store.update_deadline_listing(self.pubsub.receives_events, self.now) {
            self.replicator.request_checkpoint();
        }
        for started_count in 0..DELETIONS_PER_TURN {
            let timers = &mut self.pubsub.expiry_timers;
            let wall_time = self.replicator.get_wall_clock().get_earliest_time(self.now);
            let key = match timers.queue.first().filter(|_| timers.pending_count < MAX_PENDING_COUNT) {
                Some((deadline, key)) if *deadline <= wall_time => key.clone(),
                // The next turn sends the entries of these deletions.
                _ if started_count > 0 => break,
                Some((deadline, _)) => {
                    return self.now + Duration::from_millis(deadline - wall_time).min(MAX_DELAY);
                }
                None => return Instant::NEVER,
            };
            timers.remove_timer(&key);
            timers.pending_count += 1;
            // This changes no key. Like every write, it first deletes what has expired.
            let arguments = [b"PEXPIREAT", &key[..], b"0", b"GT"];
            self.submit_own_command(host, Destination::Expiry, compute_slot(&key), &arguments);
        }
        self.now
    }
}
