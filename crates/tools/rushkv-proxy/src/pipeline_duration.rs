//! Bounds the total duration of a pipeline with a write. go-redis has one timeout of 5 s for all replies, and then repeats it.
//!
//! Replies restart the reply timeout only during the first [`MAX_PROGRESS_DURATION`]. A *bulk load* is exempt, because it may take
//! any time, unless its library is named go-redis. The limits between the two are those of the requests that a server accepts at once.

use rushkv_session::repeats_slow_bulk_load;
use rushkv_types::{Duration, Instant};

/// With the default reply timeout and [`READ_AHEAD_DELAY`], a pipeline takes about 4 s.
const MAX_PROGRESS_DURATION: Duration = Duration::from_millis(2_250);
/// The age from which the connection reads the rest of its pipeline, to learn the size.
const READ_AHEAD_DELAY: Duration = Duration::from_millis(250);
const MAX_REQUEST_COUNT: usize = 4096;
const MAX_BYTES: usize = 8 << 20;

/// The input of one connection since it was idle.
#[derive(Default)]
pub struct PipelineDuration {
    started_at: Instant,
    received_bytes: usize,
    executed_bytes: usize,
    executed_count: usize,
}

impl PipelineDuration {
    /// Excludes the time before `now`, in which the client has not only waited for the cluster.
    #[inline]
    pub fn restart_timer(&mut self, now: Instant) {
        self.started_at = now;
    }

    #[inline]
    pub fn record_input(&mut self, byte_count: usize) {
        self.received_bytes += byte_count;
    }

    #[inline]
    pub fn record_execution(&mut self, request_count: usize, byte_count: usize) {
        self.executed_count += request_count;
        self.executed_bytes += byte_count;
    }

    /// Estimates the number of unexecuted requests from the size of the executed ones.
    fn is_bulk_load(&self) -> bool {
        self.received_bytes > MAX_BYTES
            || self.executed_count.saturating_mul(self.received_bytes) / self.executed_bytes.max(1)
                > MAX_REQUEST_COUNT
    }

    /// Returns whether the connection should read more input than it can execute.
    #[inline]
    pub fn needs_read_ahead(&self, now: Instant) -> bool {
        now - self.started_at >= READ_AHEAD_DELAY && !self.is_bulk_load()
    }

    /// Returns whether further replies must not restart the reply timeout, provided that the socket has no unread input.
    #[inline]
    pub fn is_exhausted(&self, now: Instant, library_name: &str) -> bool {
        now - self.started_at >= MAX_PROGRESS_DURATION
            && (!self.is_bulk_load() || repeats_slow_bulk_load(library_name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_load_is_recognized_before_its_requests_are_executed() {
        for (request_count, request_bytes, expected) in
            [(4096, 50, true), (4097, 50, false), (80, 100_000, true), (90, 100_000, false)]
        {
            let mut duration = PipelineDuration::default();
            duration.record_input(request_count * request_bytes);
            duration.record_execution(2, 2 * request_bytes);
            assert!(!duration.is_exhausted(Instant::ZERO + READ_AHEAD_DELAY, "go-redis"));
            assert!(duration.is_exhausted(Instant::ZERO + MAX_PROGRESS_DURATION, "go-redis"));
            let is_exhausted = duration.is_exhausted(Instant::ZERO + MAX_PROGRESS_DURATION, "");
            assert_eq!(is_exhausted, expected, "{request_count} requests of {request_bytes} bytes");
        }
    }
}
