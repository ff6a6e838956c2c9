//! The unexecuted input of one connection: how long it has waited, and which part of it is refused.
//!
//! RESP does not show whether requests are independent or form a pipeline, which must get no errors. So input is shed only if
//! its backlog grows steadily, includes reads, and is not the only such backlog. A bulk load has only writes, a prepared pipeline
//! arrives as a burst or faster than it is read, and one connection alone is no surge of a service.

use std::collections::VecDeque;
use std::ops::Range;

use rushkv_types::{Duration, Instant};

use crate::surges::SurgeShare;
use crate::tuning::{
    ARRIVAL_RESOLUTION, BURST_BYTES, EXCESS_BACKLOG_DURATION, FAST_GROWTH, MAX_QUEUE_DELAY,
    MAX_READ_AHEAD_BYTES, PIPELINE_BURST_DURATION,
};
use crate::usual_demand::UsualDemand;
use crate::{OverloadDetector, Surges};

/// Further input joins the last chunk.
const MAX_CHUNK_COUNT: usize = 1024;
/// The consecutive partial reads that show that a client has sent nothing more. A single one may only have reached the end of the TCP window.
const DRAINING_READ_COUNT: u8 = 2;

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
    /// The latest read that has caught up with the client.
    drained_at: Instant,
    /// The number of partial reads after which the next one has.
    missing_read_count: u8,
    surge_share: SurgeShare,
}

impl InputQueue {
    /// Records that `byte_count` bytes have been read, whether or not they have to wait. `is_full` states that they have filled
    /// the read buffer.
    #[inline]
    pub fn record_read(&mut self, byte_count: usize, is_full: bool, now: Instant) {
        self.surge_share.unreported_bytes += byte_count as u64;
        self.missing_read_count =
            if is_full { DRAINING_READ_COUNT } else { self.missing_read_count.saturating_sub(1) };
        if !self.has_unread_input() {
            self.drained_at = now;
        }
        self.demand.record_arrival(byte_count as u64, self.is_excess(now), now);
    }

    /// Returns whether input may wait in the socket, or in the client's kernel.
    #[inline]
    pub fn has_unread_input(&self) -> bool {
        self.missing_read_count > 0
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
        surges: &mut Surges,
        is_taking_over: bool,
        now: Instant,
    ) -> Range<usize> {
        let was_shedding = self.is_shedding(now);
        let backlog_bytes = self.backlog.as_ref().map_or(0, Backlog::get_byte_count);
        let is_probing = was_shedding && surges.report_backlog(&mut self.surge_share, backlog_bytes, now);
        let Some(backlog) = &mut self.backlog else { return 0..0 };
        // Input that has waited in the socket adds to the backlog at the rate of the reads, whenever it was sent.
        let is_reading_backlog = self.missing_read_count > 0 && now - self.drained_at >= MAX_QUEUE_DELAY;
        let is_eligible = backlog.has_read && !backlog.is_burst && !is_reading_backlog && !is_probing;
        // The first period of growth needs no contention, because it is what shows it.
        let is_alone =
            (was_shedding || self.detector.is_growing()) && !surges.contention.record_activity(source, now);
        // With the usual demand, the backlog is due to a fault or to other connections.
        let fast_rule = (self.demand.is_exceeded() && !is_taking_over).then_some(&FAST_GROWTH);
        self.detector.update_state(is_eligible && !is_alone, fast_rule, now);
        let Backlog { executed_offset, end_offset, first_chunk, .. } = *backlog;
        if !was_shedding && self.detector.is_shedding(now) {
            self.surge_share = SurgeShare::new(end_offset, now - backlog.started_at, now);
        }
        let is_expired = |chunk: &Chunk| now - chunk.arrived_at >= MAX_QUEUE_DELAY;
        if self.detector.is_shedding(now) && !is_probing && is_expired(&first_chunk) {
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
        let (mut surges, mut refused_bytes, mut max_delay) = (Surges::default(), 0, Duration::ZERO);
        for time_ms in 0..2_000 {
            for (source, queue, byte_count) in &mut queues {
                let now = get_time(time_ms);
                *byte_count += get_arrival(time_ms);
                queue.record_read(get_arrival(time_ms), false, now);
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

    /// Serves 1,000 bytes per millisecond of each of four connections for 4 s. `get_read` returns the bytes that one reads, from the
    /// millisecond and the total of the unanswered bytes, and whether they fill the buffer. Returns the times of the refusals.
    fn list_refusal_times(get_read: impl Fn(u64, usize) -> (usize, bool)) -> Vec<u64> {
        let mut queues = [(); 4].map(|()| (InputQueue::default(), 0));
        let (mut surges, mut refusal_times) = (Surges::default(), Vec::new());
        for time_ms in 0..4_000 {
            let now = get_time(time_ms);
            let (read_bytes, is_full) = get_read(time_ms, queues.iter().map(|(_, count)| count).sum());
            for (source, (queue, byte_count)) in (0..).zip(&mut queues) {
                *byte_count += read_bytes;
                queue.record_read(read_bytes, is_full, now);
                queue.record_input(*byte_count, now);
                let refused = queue.find_refused_input(source, &mut surges, false, now);
                let skipped_bytes = if refused.start < 1_000 { refused.len() } else { 0 };
                let consumed_bytes = (1_000 + skipped_bytes).min(*byte_count);
                queue.record_execution(consumed_bytes, true);
                *byte_count -= consumed_bytes;
                refusal_times.extend((skipped_bytes > 0).then_some(time_ms));
            }
        }
        refusal_times
    }

    #[test]
    fn pipelines_that_are_read_from_full_sockets_are_not_shed() {
        let read_pipeline = |time_ms, _| if time_ms < 400 { (8_000, time_ms % 3 > 0) } else { (0, false) };
        assert_eq!(list_refusal_times(read_pipeline), [0; 0]);
    }

    #[test]
    fn shedding_ends_once_a_caller_has_reached_its_bound() {
        let fill_window = |time_ms: u64, unanswered_bytes: usize| {
            ((4_000 * time_ms.min(200) as usize * 3).saturating_sub(unanswered_bytes) / 4, false)
        };
        let refusal_times = list_refusal_times(fill_window);
        assert!(refusal_times.last().is_some_and(|&time_ms| time_ms < 500), "{:?}", refusal_times.last());
    }

    #[test]
    fn shedding_of_an_unbounded_caller_pauses_only_briefly() {
        let refusal_times =
            list_refusal_times(|time_ms, _| (if time_ms < 150 { 2_000 } else { 4_000 }, false));
        let longest_pause_ms = refusal_times.windows(2).map(|times| times[1] - times[0]).max();
        assert!(longest_pause_ms < Some(100) && refusal_times.last() > Some(&3_900), "{longest_pause_ms:?}");
    }

    #[test]
    fn input_that_has_waited_in_the_socket_is_refused_only_while_shedding() {
        for (is_shedding, expected_offsets) in [(false, 0..0), (true, 0..3_000)] {
            let (mut queue, now) = (InputQueue::default(), get_time(1_000));
            if is_shedding {
                queue.record_refusal(now);
            }
            queue.record_delayed_input(4_000, 4_000, 4 * MAX_QUEUE_DELAY, now);
            assert_eq!(queue.find_refused_input(1, &mut Surges::default(), false, now), expected_offsets);
        }
    }

    #[test]
    fn bulk_load_prepared_pipeline_and_single_connection_are_not_shed() {
        assert_eq!(run_connections(2, false, |_| 3_000).0, 0);
        assert_eq!(run_connections(2, true, |time_ms| if time_ms < 5 { 1 << 20 } else { 3_000 }).0, 0);
        assert_eq!(run_connections(1, true, |_| 3_000).0, 0);
    }
}
