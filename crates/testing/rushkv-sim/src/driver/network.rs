//! The network model: latency, finite egress queues, and the rules that faults install.

use rushkv_types::Random;
use rushkv_types::driver::FrameLane;
use serde::{Deserialize, Serialize};

use super::bandwidth::BandwidthQueue;
use super::clock::{MICROSECOND, MILLISECOND, SECOND, Time};
use super::packet_path::{PacketCosts, PacketPaths};
use super::{Endpoint, Hardware, LatencyTail, draw_latency};

/// A sender drops frames while its egress queue needs longer than this to drain.
const MAX_EGRESS_BACKLOG: Time = SECOND;

/// What a [`LinkRule`] does to matching traffic. Client streams are reliable, so they see a loss as a delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkEffect {
    /// Loses every frame.
    Drop,
    /// Delivers everything when the rule ends, as TCP retransmission does.
    Hold,
    /// Adds this many milliseconds, preserving order.
    DelayMs(u64),
    /// Loses this percentage of the frames.
    LosePercent(u64),
    /// Delivers this percentage of the frames a second time, up to 2 s later.
    DuplicatePercent(u64),
    /// Delays this percentage of the frames by up to 500 ms, so that later frames overtake them.
    ReorderPercent(u64),
}

/// Applies an effect to the traffic between two sets of endpoints.
#[derive(Clone, Debug)]
pub struct LinkRule {
    /// The senders, sorted.
    pub sources: Vec<Endpoint>,
    /// The receivers, sorted.
    pub destinations: Vec<Endpoint>,
    /// Leaves the traffic from `destinations` to `sources` unaffected.
    pub is_one_way: bool,
    /// The effect.
    pub effect: LinkEffect,
    /// The time at which the rule stops applying.
    pub end_time: Time,
}

impl LinkRule {
    fn matches_link(&self, source: Endpoint, destination: Endpoint) -> bool {
        let matches = |from, to| {
            self.sources.binary_search(&from).is_ok() && self.destinations.binary_search(&to).is_ok()
        };
        matches(source, destination) || (!self.is_one_way && matches(destination, source))
    }
}

/// Receives the destination and the bytes of a frame, and may change the bytes.
pub type FrameFilter = Box<dyn Fn(Endpoint, &mut Vec<u8>)>;

/// Computes when traffic arrives.
pub struct Network {
    random: Random,
    latency: Time,
    bytes_per_microsecond: u64,
    tail: LatencyTail,
    egress_queues: Vec<BandwidthQueue>,
    packet_paths: Option<PacketPaths>,
    stall_scale: Time,
    /// The start and the end of each endpoint's current or next stall.
    stalls: Vec<(Time, Time)>,
    /// For each source, the destination, lane and arrival time of the latest frame of each link that has
    /// one in flight. A later frame must not overtake it.
    frames_in_flight: Vec<Vec<(Endpoint, FrameLane, Time)>>,
    /// The active rules. [`Network::remove_ended_rules`] removes the others.
    pub rules: Vec<LinkRule>,
    /// Applies to every frame, if a script has set it. A frame that it empties is lost.
    pub frame_filter: Option<FrameFilter>,
    /// The total time by which outliers have exceeded the highest regular latency.
    pub outlier_delay: Time,
    /// The bytes of the frames that each endpoint has sent, and that were sent to it.
    pub frame_bytes: Vec<(u64, u64)>,
    /// The number of frames and of segments of client streams.
    pub packet_count: u64,
    /// The number of frames among them.
    pub frame_count: u64,
}

impl Network {
    /// Creates a network without faults.
    pub fn new(endpoint_count: usize, hardware: &Hardware, random: Random) -> Self {
        Self {
            random,
            latency: hardware.network_latency_us * MICROSECOND,
            bytes_per_microsecond: hardware.link_bytes_per_us,
            tail: hardware.get_calibration().network_tail,
            egress_queues: vec![BandwidthQueue::default(); endpoint_count],
            packet_paths: None,
            stall_scale: hardware.get_calibration().network_stall_us * MICROSECOND,
            stalls: vec![(0, 0); endpoint_count],
            frames_in_flight: vec![Vec::new(); endpoint_count],
            rules: Vec::new(),
            frame_filter: None,
            outlier_delay: 0,
            packet_count: 0,
            frame_count: 0,
            frame_bytes: vec![(0, 0); endpoint_count],
        }
    }

    /// Makes all traffic pass the queues of its hosts. `host_indexes` has the host of each endpoint.
    pub fn limit_packets(&mut self, costs: PacketCosts, host_indexes: Vec<usize>) {
        self.packet_paths = Some(PacketPaths::new(costs, host_indexes, self.random.fork_stream()));
    }

    /// Returns the time for which the host of `endpoint` has processed packets, which is 0 unless they are limited.
    pub fn get_busy_time(&self, endpoint: Endpoint) -> Time {
        self.packet_paths.as_ref().map_or(0, |paths| paths.get_busy_time(endpoint))
    }

    /// Removes the rules that have ended by `now`.
    pub fn remove_ended_rules(&mut self, now: Time) {
        self.rules.retain(|rule| rule.end_time > now);
    }

    /// Draws the one-way latency of a small message.
    pub fn draw_latency(&mut self) -> Time {
        let latency = draw_latency(&mut self.random, self.latency, self.tail);
        self.outlier_delay = self.outlier_delay.saturating_add(latency.saturating_sub(self.latency * 3 / 2));
        latency
    }

    /// Queues `byte_count` bytes at the egress of `source`, and returns when the last one arrives.
    fn transmit_bytes(
        &mut self,
        (source, destination): (Endpoint, Endpoint),
        departure_time: Time,
        byte_count: usize,
        is_bulk: bool,
    ) -> Time {
        self.packet_count += 1;
        let stall_end =
            self.wait_for_stall(source, departure_time).max(self.wait_for_stall(destination, departure_time));
        let packet_delay = self
            .packet_paths
            .as_mut()
            .map_or(0, |paths| paths.queue_message((source, destination), departure_time));
        let queue = &mut self.egress_queues[source];
        queue
            .queue_transfer(departure_time, byte_count as u64, self.bytes_per_microsecond, is_bulk)
            .max(stall_end)
            + packet_delay
            + self.draw_latency()
    }

    /// Returns the first moment from `time` on at which the packet path of `endpoint` is not stalled. It is stalled
    /// for 30% of the time, for durations with a Pareto distribution of shape 4.
    fn wait_for_stall(&mut self, endpoint: Endpoint, time: Time) -> Time {
        let (scale, stall) = (self.stall_scale, &mut self.stalls[endpoint]);
        while scale > 0 && stall.1 < time {
            let start_time = stall.1 + self.random.draw_below(scale * 14 / 9);
            // The fourth root of a uniform fraction, in units of 2^-16.
            let root = self.random.draw_u64().isqrt().isqrt().max(1);
            *stall = (start_time, start_time + (scale << 16) / root - scale);
        }
        if time >= stall.0 { time.max(stall.1) } else { time }
    }

    /// Returns the arrival times of a frame and of its duplicate.
    #[inline]
    pub fn route_frame(
        &mut self,
        (source, destination): (Endpoint, Endpoint),
        lane: FrameLane,
        departure_time: Time,
        byte_count: usize,
    ) -> [Option<Time>; 2] {
        let is_bulk = lane == FrameLane::Bulk;
        self.frame_bytes[source].0 += byte_count as u64;
        self.frame_bytes[destination].1 += byte_count as u64;
        if self.egress_queues[source].get_idle_time(is_bulk) > departure_time + MAX_EGRESS_BACKLOG {
            return [None, None];
        }
        self.frame_count += 1;
        let mut arrival_time =
            self.transmit_bytes((source, destination), departure_time, byte_count, is_bulk);
        let (mut reorder_delay, mut duplicate_delay) = (0, None);
        let random = &mut self.random;
        for rule in self.rules.iter().filter(|rule| rule.matches_link(source, destination)) {
            match rule.effect {
                LinkEffect::DelayMs(delay_ms) => arrival_time += delay_ms * MILLISECOND,
                LinkEffect::LosePercent(percent) if random.draw_chance(percent, 100) => return [None, None],
                LinkEffect::DuplicatePercent(percent) if random.draw_chance(percent, 100) => {
                    duplicate_delay = Some(draw_spread_delay(random, 2 * SECOND));
                }
                LinkEffect::ReorderPercent(percent) if random.draw_chance(percent, 100) => {
                    reorder_delay = draw_spread_delay(random, 500 * MILLISECOND);
                }
                _ => {}
            }
        }
        self.frames_in_flight[source].retain(|&(other_destination, other_lane, other_time)| {
            let is_same_link = (other_destination, other_lane) == (destination, lane);
            arrival_time = arrival_time.max(if is_same_link { other_time } else { 0 });
            !is_same_link && other_time > departure_time
        });
        self.frames_in_flight[source].push((destination, lane, arrival_time));
        [Some(arrival_time + reorder_delay), duplicate_delay.map(|delay| arrival_time + delay)]
    }

    /// Returns the arrival time of a segment of a client stream.
    pub fn route_segment(
        &mut self,
        (source, destination): (Endpoint, Endpoint),
        departure_time: Time,
        byte_count: usize,
    ) -> Time {
        let mut arrival_time = self.transmit_bytes((source, destination), departure_time, byte_count, false);
        for rule in self.rules.iter().filter(|rule| rule.matches_link(source, destination)) {
            match rule.effect {
                LinkEffect::DelayMs(delay_ms) => arrival_time += delay_ms * MILLISECOND,
                LinkEffect::LosePercent(percent) if self.random.draw_chance(percent, 100) => {
                    arrival_time += draw_spread_delay(&mut self.random, 200 * MILLISECOND);
                }
                _ => {}
            }
        }
        arrival_time
    }

    /// Returns a rule that cuts the link from `source` to `destination`.
    #[inline]
    pub fn find_split(&self, source: Endpoint, destination: Endpoint) -> Option<&LinkRule> {
        self.rules.iter().find(|rule| {
            matches!(rule.effect, LinkEffect::Drop | LinkEffect::Hold)
                && rule.matches_link(source, destination)
        })
    }
}

/// Draws a delay below `limit` whose order of magnitude is roughly uniform.
fn draw_spread_delay(random: &mut Random, limit: Time) -> Time {
    let bound = limit >> random.draw_below(12);
    random.draw_below(bound)
}
