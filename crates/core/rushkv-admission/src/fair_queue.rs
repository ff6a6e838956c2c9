//! Start-time fair queueing: groups, such as users, get equal shares of the service, and so do the connections of each group.
//!
//! A connection that has used less than its share is served next, however many others have a backlog. Among equal shares,
//! the shorter input goes first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The number of requests that all queued connections together execute before each has had a round.
const REQUESTS_PER_CYCLE: usize = 1024;
const MIN_REQUESTS_PER_ROUND: usize = 12;
const MAX_REQUESTS_PER_ROUND: usize = 128;

/// The service that a connection has received, relative to its share. Each connection stores its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct VirtualTime(u128);

/// A queued connection. The order of the fields is that of the queue.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    start_time: VirtualTime,
    /// The logarithm of the size of the input.
    size_class: Option<u32>,
    insertion_number: u64,
    connection: u64,
    group_index: usize,
}

/// The connections that have executable input.
#[derive(Default)]
pub struct FairQueue {
    entries: BinaryHeap<Reverse<Entry>>,
    insertion_count: u64,
    /// The start of the latest round.
    current_time: VirtualTime,
    /// The number of entries of each group.
    connection_counts: Vec<u32>,
}

impl FairQueue {
    /// Returns whether no connection is queued.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Adds `connection`, whose last round has ended at `finish_time`, with `input_bytes` of input.
    pub fn push_connection(
        &mut self,
        connection: u64,
        group_index: usize,
        finish_time: VirtualTime,
        input_bytes: usize,
    ) {
        self.connection_counts.resize(self.connection_counts.len().max(group_index + 1), 0);
        self.connection_counts[group_index] += 1;
        self.insertion_count += 1;
        self.entries.push(Reverse(Entry {
            start_time: finish_time.max(self.current_time),
            size_class: input_bytes.checked_ilog2(),
            insertion_number: self.insertion_count,
            connection,
            group_index,
        }));
    }

    /// Removes the connection that gets the next round.
    pub fn pop_connection(&mut self) -> Option<u64> {
        let Reverse(Entry { start_time, connection, group_index, .. }) = self.entries.pop()?;
        self.connection_counts[group_index] -= 1;
        self.current_time = start_time;
        Some(connection)
    }

    /// Returns the number of requests of the current round.
    #[inline]
    pub fn get_round_size(&self) -> usize {
        (REQUESTS_PER_CYCLE / self.entries.len().max(1)).clamp(MIN_REQUESTS_PER_ROUND, MAX_REQUESTS_PER_ROUND)
    }

    /// Returns the end of the current round, which has had `cost`, in any unit.
    pub fn finish_round(&self, group_index: usize, cost: u64) -> VirtualTime {
        let connection_count = 1 + self.connection_counts.get(group_index).copied().unwrap_or(0);
        VirtualTime(self.current_time.0 + u128::from(cost) * u128::from(connection_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_get_equal_service_and_an_idle_connection_is_served_at_once() {
        let (mut queue, mut user_costs) = (FairQueue::default(), [0_u64; 2]);
        (0..=50).for_each(|connection| {
            queue.push_connection(connection, usize::from(connection > 0), VirtualTime(0), 1)
        });
        for _ in 0..10_000 {
            let connection = queue.pop_connection().unwrap();
            let (group_index, cost) = (usize::from(connection > 0), 10 + connection);
            user_costs[group_index] += cost;
            queue.push_connection(connection, group_index, queue.finish_round(group_index, cost), 1);
        }
        assert!(user_costs[0].abs_diff(user_costs[1]) < user_costs[0] / 20, "{user_costs:?}");
        queue.push_connection(99, 1, VirtualTime(0), 1);
        assert!((0..3).any(|_| queue.pop_connection() == Some(99)));
    }
}
