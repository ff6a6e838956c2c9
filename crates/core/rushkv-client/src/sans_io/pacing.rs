//! Batches the calls to a server whose network path is congested.
//!
//! With many clients, each call travels in its own packet, and a server with a hot key runs out of packets
//! per second long before it runs out of CPU. TCP does not react: every sender is far below its window. The
//! queue then delays the server's answers to probes until it loses its roles. So a client that sees its reads queue
//! up spaces its packets by a part of the queueing delay, and each packet carries more calls. See
//! `journal/fleet.md`.

use rushkv_resp::native::Tag;
use rushkv_types::{Duration, Instant};

/// Queueing up to this delay is ordinary jitter, and causes no batching.
const TOLERATED_DELAY: Duration = Duration::from_millis(2);
/// Limits the effect of one slow read, such as one that waited for a disk or a failover.
const MAX_SAMPLE_DELAY: Duration = Duration::from_millis(40);

/// The send schedule of one connection.
#[derive(Default)]
pub(super) struct SendPacer {
    /// The read that is being timed, and when it was passed to the transport.
    sample: Option<(Tag, Option<Instant>)>,
    min_round_trip: Option<Duration>,
    /// The moving average of the round trip time in excess of `min_round_trip`.
    queueing_delay: Duration,
    flushed_at: Instant,
    unflushed_count: u32,
}

impl SendPacer {
    /// Records a call that was appended to the output. Only a read at its primary `is_timed`, since other calls
    /// wait for further servers.
    #[inline]
    pub fn record_call(&mut self, tag: Tag, is_timed: bool) {
        self.unflushed_count += 1;
        if is_timed && self.sample.is_none() {
            self.sample = Some((tag, None));
        }
    }

    /// Records that the output was passed to the transport.
    #[inline]
    pub fn record_flush(&mut self, now: Instant) {
        (self.flushed_at, self.unflushed_count) = (now, 0);
        if let Some((_, sent_at)) = &mut self.sample {
            sent_at.get_or_insert(now);
        }
    }

    /// Records the reply or the redirect for `tag`.
    #[inline]
    pub fn record_answer(&mut self, tag: Tag, now: Instant) {
        let Some((_, Some(sent_at))) = self.sample.take_if(|sample| sample.0 == tag) else { return };
        let round_trip = now - sent_at;
        let minimum = *self.min_round_trip.insert(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        self.queueing_delay = (self.queueing_delay * 7 + (round_trip - minimum).min(MAX_SAMPLE_DELAY)) / 8;
    }

    /// Returns the earliest time of the next flush. `sent_count` includes the unflushed calls. With no other
    /// call in flight there is no delay, so a client that waits for each reply is never slowed.
    #[inline]
    pub fn get_flush_time(&self, sent_count: u32) -> Instant {
        if sent_count <= self.unflushed_count {
            return Instant::ZERO;
        }
        self.flushed_at + self.queueing_delay.saturating_sub(TOLERATED_DELAY) * 2 / 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times `count` reads, then sends one more and queues another. Returns how long that one must wait.
    fn measure_spacing(pacer: &mut SendPacer, round_trip_ms: u64, count: u32) -> Duration {
        let now = Instant::ZERO + Duration::from_secs(1);
        for _ in 0..count {
            pacer.record_call(Tag::default(), true);
            pacer.record_flush(now);
            pacer.record_answer(Tag::default(), now + Duration::from_millis(round_trip_ms));
        }
        pacer.record_call(Tag::default(), false);
        pacer.record_flush(now);
        pacer.record_call(Tag::default(), false);
        assert_eq!(pacer.get_flush_time(1), Instant::ZERO, "a call with none in flight must not wait");
        pacer.get_flush_time(2) - now
    }

    #[test]
    fn spacing_follows_the_queueing_delay_and_not_the_distance() {
        let mut pacer = SendPacer::default();
        assert_eq!(measure_spacing(&mut pacer, 50, 100), Duration::ZERO);
        assert_eq!(measure_spacing(&mut pacer, 65, 100).as_millis(), 8);
        assert_eq!(measure_spacing(&mut pacer, 3000, 100).as_millis(), 25);
        assert_eq!(measure_spacing(&mut pacer, 51, 100), Duration::ZERO);
    }
}
