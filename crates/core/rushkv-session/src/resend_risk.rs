//! Whether a library would apply a write twice if its connection timed out or closed now.
//!
//! Libraries send a whole pipeline again, and RESP does not mark its end. So a pipeline counts as ended when its connection
//! has neither input nor unanswered requests, unless the latest read can have filled a TCP segment.

use rushkv_types::{Duration, Instant};

/// A lower bound of the payload of a full TCP segment.
const MIN_SEGMENT_BYTES: usize = 512;
/// The longest assumed time between two TCP segments of a pipeline.
const MAX_SEGMENT_GAP: Duration = Duration::from_millis(500);

/// The current pipeline of one RESP connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResendRisk {
    has_write: bool,
    /// The time until which the next segment of the pipeline may arrive.
    segment_deadline: Instant,
}

impl ResendRisk {
    /// Records a read of `byte_count` bytes. `is_idle` states that all earlier input had been answered.
    #[inline]
    pub fn record_input(&mut self, byte_count: usize, is_idle: bool, now: Instant) {
        self.has_write &= !is_idle || now < self.segment_deadline;
        self.segment_deadline =
            if byte_count >= MIN_SEGMENT_BYTES { now + MAX_SEGMENT_GAP } else { Instant::ZERO };
    }

    /// Records that the pipeline has a write that may be applied.
    #[inline]
    pub fn record_write(&mut self) {
        self.has_write = true;
    }

    /// Returns whether the pipeline has a write that may be applied.
    pub fn has_write(&self) -> bool {
        self.has_write
    }

    /// Returns whether the next segment of the pipeline may be in flight.
    #[inline]
    pub fn may_continue(&self, now: Instant) -> bool {
        now < self.segment_deadline
    }

    /// Returns whether the pipeline has a write, or one may still arrive. Otherwise a late reply to a read does no harm.
    #[inline]
    pub fn may_include_write(&self, now: Instant) -> bool {
        self.has_write || self.may_continue(now)
    }

    /// Returns whether a stopping server or proxy may close the connection: the client has every reply, and no request
    /// without one shares a pipeline with a write.
    pub fn permits_close(&self, work: UnfinishedWork, now: Instant) -> bool {
        let is_pipeline_open = !work.has_input_ended && (work.has_input || self.may_continue(now));
        !(work.has_replies || (self.has_write && is_pipeline_open))
    }
}

/// The state of a connection for [`ResendRisk::permits_close`].
#[derive(Clone, Copy, Debug)]
pub struct UnfinishedWork {
    /// Whether a request has started, and the close would lose its reply.
    pub has_replies: bool,
    /// Whether bytes have arrived that are not executed, even a part of a request.
    pub has_input: bool,
    /// Whether no further request can start.
    pub has_input_ended: bool,
}
