//! The packet processing of the hosts: one queue per host, for both directions and for all of its endpoints.
//!
//! A message is charged to both hosts when it departs, which needs no further event. Messages that wait at the same
//! time for the same destination host form a batch, and share part of their cost. A host with few peers therefore
//! passes more messages than one with many.

use rushkv_types::Random;
use serde::{Deserialize, Serialize};

use super::Endpoint;
use super::clock::{MICROSECOND, Time};

/// The costs of a host of average speed, at each end of a link. The slowest host has half the speed of the fastest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PacketCosts {
    /// The time for each message.
    pub message_cost_ns: u64,
    /// The further time for each batch.
    pub batch_cost_ns: u64,
    /// The mean time between two stalls, in which the host passes nothing.
    pub stall_interval_us: u64,
    /// The mean length of a stall. The lengths have a Pareto distribution of shape 4.
    pub stall_duration_us: u64,
}

struct Host {
    cost_percent: u64,
    /// The time at which the queue is empty.
    idle_time: Time,
    /// The total duration of its work, without stalls.
    busy_time: Time,
    next_stall_time: Time,
    /// For each destination host, the time at which the latest batch leaves the queue.
    batch_times: Vec<Time>,
}

impl Host {
    /// Queues work at `time`, and returns the time at which it is done.
    fn queue_work(&mut self, time: Time, cost_ns: u64, costs: &PacketCosts, random: &mut Random) -> Time {
        while self.next_stall_time <= time {
            // The fourth root of a uniform fraction, in units of 2^-16.
            let root = random.draw_u64().isqrt().isqrt().max(1);
            let scale = 3 * costs.stall_duration_us * MICROSECOND;
            let duration = (scale << 16) / root - scale;
            self.idle_time = self.idle_time.max(self.next_stall_time) + duration;
            self.next_stall_time +=
                duration + random.draw_between(1, 2 * costs.stall_interval_us * MICROSECOND);
        }
        let duration = cost_ns * self.cost_percent / 100;
        self.idle_time = self.idle_time.max(time) + duration;
        self.busy_time += duration;
        self.idle_time
    }
}

/// The queues of all hosts.
pub(super) struct PacketPaths {
    costs: PacketCosts,
    host_indexes: Vec<usize>,
    hosts: Vec<Host>,
    random: Random,
}

impl PacketPaths {
    /// Creates empty queues. `host_indexes` has the host of each endpoint.
    pub fn new(costs: PacketCosts, host_indexes: Vec<usize>, mut random: Random) -> Self {
        let host_count = host_indexes.iter().max().map_or(0, |index| index + 1);
        let create_host = |_| Host {
            cost_percent: random.draw_between(67, 133),
            idle_time: 0,
            busy_time: 0,
            next_stall_time: 0,
            batch_times: vec![0; host_count],
        };
        let hosts = (0..host_count).map(create_host).collect();
        Self { costs, host_indexes, hosts, random }
    }

    /// Returns the time for which the host of `endpoint` has processed packets.
    pub fn get_busy_time(&self, endpoint: Endpoint) -> Time {
        self.hosts[self.host_indexes[endpoint]].busy_time
    }

    /// Queues a message at `time`, and returns its delay at both hosts.
    pub fn queue_message(&mut self, (source, destination): (Endpoint, Endpoint), time: Time) -> Time {
        let (source, destination) = (self.host_indexes[source], self.host_indexes[destination]);
        if source == destination {
            return 0;
        }
        let (costs, sender) = (&self.costs, &mut self.hosts[source]);
        let starts_batch = sender.batch_times[destination] <= time;
        let cost_ns = costs.message_cost_ns + if starts_batch { costs.batch_cost_ns } else { 0 };
        let sent_time = sender.queue_work(time, cost_ns, costs, &mut self.random);
        if starts_batch {
            sender.batch_times[destination] = sent_time;
        }
        let received_time = self.hosts[destination].queue_work(time, cost_ns, costs, &mut self.random);
        (sent_time - time) + (received_time - time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of the last of 100 messages, which two endpoints of one host send at once.
    fn measure_delay(destination_count: usize) -> Time {
        let costs = PacketCosts {
            message_cost_ns: 1_000,
            batch_cost_ns: 9_000,
            stall_interval_us: 1,
            stall_duration_us: 0,
        };
        let mut paths = PacketPaths::new(costs, [0].into_iter().chain(0..=100).collect(), Random::new(1));
        assert_eq!(paths.queue_message((0, 1), 0), 0);
        (0..100)
            .map(|index| paths.queue_message((index % 2, 2 + index % destination_count), 0))
            .max()
            .unwrap()
    }

    #[test]
    fn endpoints_of_a_host_share_a_queue_and_few_destinations_share_batches() {
        assert!(measure_delay(100) >= 670_000);
        assert!(measure_delay(1) <= 290_000);
    }
}
