//! The unexecuted input of one connection: how long it has waited, and which part of it is refused.
//!
//! RESP does not show whether requests are independent or form a pipeline, which must get no errors. So input is shed only if
//! its backlog grows steadily, includes reads, and is not the only such backlog. A bulk load has only writes, a prepared pipeline
//! arrives as a burst, and one connection alone is no surge of a service.

use std::collections::VecDeque;
use std::ops::Range;

use rushkv_types::{Duration, Instant};

use crate::tuning::{
    ARRIVAL_RESOLUTION, BURST_BYTES, EXCESS_BACKLOG_DURATION, FAST_GROWTH, MAX_QUEUE_DELAY,
    MAX_READ_AHEAD_BYTES, PIPELINE_BURST_DURATION,
};
use crate::usual_demand::UsualDemand;
use crate::{Contention, OverloadDetector};

/// Further input joins the last chunk.
const MAX_CHUNK_COUNT: usize = 1024;

/// Bytes that have arrived together.
#[derive(Clone, Copy, Default)]
struct Chunk {
    start_offset: usize,
    arrived_at: Instant,
}

/// One period in which a connection always has unexecuted requests. Offsets count from its start.
#[derive(Default)]
struct Backlog {
    started_at: Instant,
    executed_offset: usize,
    end_offset: usize,
    first_chunk: Chunk,
    later_chunks: VecDeque<Chunk>,
    refused_offsets: Range<usize>,
    has_read: bool,
    is_burst: bool,
    /// The start of the current check for a burst, and the size of the backlog then.
    burst_start: (Instant, usize),
}

impl Backlog {
    fn get_byte_count(&self) -> usize {
        self.end_offset - self.executed_offset
    }
}

/// See the module documentation.
#[derive(Default)]
pub struct InputQueue {
    backlog: Option<Backlog>,
    detector: OverloadDetector,
    demand: UsualDemand,
}

impl InputQueue {
    /// Records that `byte_count` bytes have been read, whether or not they have to wait.
    #[inline]
    pub fn record_read(&mut self, byte_count: usize, now: Instant) {
        self.demand.record_arrival(byte_count as u64, self.is_excess(now), now);
    }

    /// Returns whether the connection sends more than usual. A new one has no usual demand.
    #[inline]
    pub fn is_demand_exceeded(&self, now: Instant) -> bool {
        self.is_shedding(now) || self.demand.is_exceeded()
    }

    /// Returns whether the connection has sent twice the burst that its usual demand permits.
    #[inline]
    pub fn is_demand_far_exceeded(&self) -> bool {
        self.demand.is_far_exceeded()
    }

    /// Returns whether the connection causes its backlog itself, so that it should yield to those with their usual demand.
    #[inline]
    pub fn is_excess(&self, now: Instant) -> bool {
        self.is_shedding(now)
            || (self.get_backlog_duration(now) >= EXCESS_BACKLOG_DURATION && self.demand.is_exceeded())
    }

    /// Records that the client has shed requests of this connection itself.
    pub fn record_refusal(&mut self, now: Instant) {
        self.detector.record_refusal(now);
    }

    /// Records that the connection now has `byte_count` unexecuted bytes, which may include complete requests.
    #[inline]
    pub fn record_input(&mut self, byte_count: usize, now: Instant) {
        let Some(backlog) = &mut self.backlog else {
            self.detector.restart_observation(now);
            let first_chunk = Chunk { start_offset: 0, arrived_at: now };
            let backlog = Backlog {
                started_at: now,
                end_offset: byte_count,
                first_chunk,
                burst_start: (now, 0),
                ..Backlog::default()
            };
            return self.backlog = Some(backlog);
        };
        let (former_bytes, start_offset) = (backlog.get_byte_count(), backlog.end_offset);
        if byte_count <= former_bytes {
            return;
        }
        let last_chunk = backlog.later_chunks.back().unwrap_or(&backlog.first_chunk);
        if now - last_chunk.arrived_at >= ARRIVAL_RESOLUTION && backlog.later_chunks.len() < MAX_CHUNK_COUNT {
            backlog.later_chunks.push_back(Chunk { start_offset, arrived_at: now });
        }
        if now - backlog.burst_start.0 >= PIPELINE_BURST_DURATION {
            backlog.burst_start = (now, former_bytes);
        }
        backlog.is_burst |= byte_count >= backlog.burst_start.1 + BURST_BYTES;
        backlog.end_offset += byte_count - former_bytes;
        self.detector.record_arrival((byte_count - former_bytes) as u64);
    }

    /// Like [`Self::record_input`], if the last `read_bytes` have arrived during the last `unread_duration`, in which the socket was not
    /// read. A connection that sheds assumes a steady arrival, and so refuses the part that has waited too long there.
    pub fn record_delayed_input(
        &mut self,
        byte_count: usize,
        read_bytes: usize,
        unread_duration: Duration,
        now: Instant,
    ) {
        if self.is_shedding(now) && unread_duration > MAX_QUEUE_DELAY {
            let recent_bytes = read_bytes as u128 * MAX_QUEUE_DELAY.as_nanos() / unread_duration.as_nanos();
            let expired_at = Instant(now.0.saturating_sub(2 * MAX_QUEUE_DELAY.as_nanos() as u64));
            self.record_input(byte_count - recent_bytes as usize, expired_at);
        }
        self.record_input(byte_count, now);
    }

    /// Records that the first `byte_count` bytes have been executed or refused. `has_read` states that they include a read of a key.
    #[inline]
    pub fn record_execution(&mut self, byte_count: usize, has_read: bool) {
        let Some(backlog) = &mut self.backlog else { return };
        backlog.executed_offset = backlog.end_offset.min(backlog.executed_offset + byte_count);
        backlog.has_read |= has_read;
        while let Some(chunk) =
            backlog.later_chunks.pop_front_if(|chunk| chunk.start_offset <= backlog.executed_offset)
        {
            backlog.first_chunk = chunk;
        }
        self.detector.record_service(byte_count as u64);
    }

    /// Records that the connection has no complete request left.
    #[inline]
    pub fn end_backlog(&mut self) {
        self.backlog = None;
    }

    /// Returns the time for which the connection has had unexecuted requests without a break.
    #[inline]
    pub fn get_backlog_duration(&self, now: Instant) -> Duration {
        self.backlog.as_ref().map_or(Duration::ZERO, |backlog| now - backlog.started_at)
    }

    /// Returns whether input is refused once it has waited too long.
    #[inline]
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.detector.is_shedding(now)
    }

    /// Returns how much input the caller should read, memory permitting. Backpressure would hide the growth of the backlog.
    #[inline]
    pub fn get_read_ahead_bytes(&self, now: Instant) -> usize {
        let is_observed = self.backlog.as_ref().is_some_and(|backlog| backlog.has_read && !backlog.is_burst);
        if is_observed || self.is_shedding(now) { MAX_READ_AHEAD_BYTES } else { 0 }
    }

    /// Returns the offsets in the unexecuted input at which a request with keys must be refused. `surges` is shared by the
    /// connections, among which `source` identifies this one. While the server `is_taking_over`, a higher demand is no surge.
    #[inline]
    pub fn find_refused_input(
        &mut self,
        source: u64,
        surges: &mut Contention,
        is_taking_over: bool,
        now: Instant,
    ) -> Range<usize> {
        let was_shedding = self.is_shedding(now);
        let Some(backlog) = &mut self.backlog else { return 0..0 };
        let is_eligible = backlog.has_read && !backlog.is_burst;
        // The first period of growth needs no contention, because it is what shows it.
        let is_alone = (was_shedding || self.detector.is_growing()) && !surges.record_activity(source, now);
        // With the usual demand, the backlog is due to a fault or to other connections.
        let fast_rule = (self.demand.is_exceeded() && !is_taking_over).then_some(&FAST_GROWTH);
        self.detector.update_state(is_eligible && !is_alone, fast_rule, now);
        let Backlog { executed_offset, end_offset, first_chunk, .. } = *backlog;
        let is_expired = |chunk: &Chunk| now - chunk.arrived_at >= MAX_QUEUE_DELAY;
        if self.detector.is_shedding(now) && is_expired(&first_chunk) {
            let get_start = |chunk: Option<&Chunk>| chunk.map_or(end_offset, |chunk| chunk.start_offset);
            // A chunk whose execution has begun gets further time, so that a short pipeline is rarely applied in part.
            let is_begun = executed_offset > first_chunk.start_offset
                && !backlog.refused_offsets.contains(&executed_offset);
            let may_finish = is_begun && now - first_chunk.arrived_at < MAX_QUEUE_DELAY * 3 / 2;
            let start = if may_finish { get_start(backlog.later_chunks.front()) } else { executed_offset };
            let end = get_start(backlog.later_chunks.iter().find(|chunk| !is_expired(chunk)));
            backlog.refused_offsets = start..end;
            self.detector.record_refusal(now);
        }
        let Range { start, end } = backlog.refused_offsets;
        start.saturating_sub(executed_offset)..end.saturating_sub(executed_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_time;

    /// Serves 1,000 bytes per millisecond of each connection for 2 s. Returns the refused bytes and the longest delay of the last 1 s.
    fn run_connections(
        connection_count: u64,
        has_read: bool,
        get_arrival: impl Fn(u64) -> usize,
    ) -> (usize, Duration) {
        let mut queues: Vec<_> =
            (0..connection_count).map(|source| (source, InputQueue::default(), 0)).collect();
        let (mut surges, mut refused_bytes, mut max_delay) = (Contention::default(), 0, Duration::ZERO);
        for time_ms in 0..2_000 {
            for (source, queue, byte_count) in &mut queues {
                let now = get_time(time_ms);
                *byte_count += get_arrival(time_ms);
                queue.record_read(get_arrival(time_ms), now);
                queue.record_input(*byte_count, now);
                let refused = queue.find_refused_input(*source, &mut surges, false, now);
                let skipped_bytes = if refused.start < 1_000 { refused.len() } else { 0 };
                let consumed_bytes = (1_000 + skipped_bytes).min(*byte_count);
                queue.record_execution(consumed_bytes, has_read);
                (*byte_count, refused_bytes) = (*byte_count - consumed_bytes, refused_bytes + skipped_bytes);
                max_delay = if time_ms < 1_000 {
                    Duration::ZERO
                } else {
                    max_delay.max(now - queue.backlog.as_ref().unwrap().first_chunk.arrived_at)
                };
            }
        }
        (refused_bytes, max_delay)
    }

    #[test]
    fn surge_is_shed_down_to_the_maximum_delay() {
        let (refused_bytes, max_delay) = run_connections(2, true, |_| 3_000);
        assert!((7_000_000..8_000_000).contains(&refused_bytes), "{refused_bytes}");
        assert!(max_delay < 2 * MAX_QUEUE_DELAY, "{max_delay:?}");
    }

    #[test]
    fn input_that_has_waited_in_the_socket_is_refused_only_while_shedding() {
        for (is_shedding, expected_offsets) in [(false, 0..0), (true, 0..3_000)] {
            let (mut queue, now) = (InputQueue::default(), get_time(1_000));
            if is_shedding {
                queue.record_refusal(now);
            }
            queue.record_delayed_input(4_000, 4_000, 4 * MAX_QUEUE_DELAY, now);
            assert_eq!(queue.find_refused_input(1, &mut Contention::default(), false, now), expected_offsets);
        }
    }

    #[test]
    fn bulk_load_prepared_pipeline_and_single_connection_are_not_shed() {
        assert_eq!(run_connections(2, false, |_| 3_000).0, 0);
        assert_eq!(run_connections(2, true, |time_ms| if time_ms < 5 { 1 << 20 } else { 3_000 }).0, 0);
        assert_eq!(run_connections(1, true, |_| 3_000).0, 0);
    }
}
