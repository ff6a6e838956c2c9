//! The time of one request, and what it waited for.

use rushkv_metrics::history::DelayCause;
use rushkv_metrics::{Pause, RequestKind};
use rushkv_types::{Duration, Instant, PartitionId};

use crate::executor::request::Origin;
use crate::executor::waiting::Wait;

/// Travels with a request from its arrival to its reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RequestTiming {
    pub arrived_at: Instant,
    pub(super) partition: PartitionId,
    pub(super) command_index: u8,
    pub(super) kind: RequestKind,
    /// What the request waits for now, and since how long after its arrival.
    cause: DelayCause,
    cause_offset_us: u32,
    /// The longest of its earlier waits.
    longest_cause: DelayCause,
    longest_duration_us: u32,
}

impl RequestTiming {
    #[inline]
    pub(super) fn new(
        arrived_at: Instant,
        partition: PartitionId,
        command_index: u8,
        kind: RequestKind,
    ) -> Self {
        let cause = DelayCause::EventLoop;
        Self {
            arrived_at,
            partition,
            command_index,
            kind,
            cause,
            cause_offset_us: 0,
            longest_cause: cause,
            longest_duration_us: 0,
        }
    }

    #[inline]
    pub(super) fn change_cause(&mut self, cause: DelayCause, now: Instant) {
        let offset_us = u32::try_from(now.0.saturating_sub(self.arrived_at.0) / 1000).unwrap_or(u32::MAX);
        let duration_us = offset_us.saturating_sub(self.cause_offset_us);
        if duration_us > self.longest_duration_us {
            (self.longest_cause, self.longest_duration_us) = (self.cause, duration_us);
        }
        (self.cause, self.cause_offset_us) = (cause, offset_us);
    }

    /// Divides the time until the reply at `now` into the last wait, the longest earlier one, and the remainder.
    #[inline]
    pub(super) fn divide_latency(&self, now: Instant) -> [(DelayCause, u64); 3] {
        let latency_us = now.0.saturating_sub(self.arrived_at.0) / 1000;
        let (offset_us, longest_us) = (u64::from(self.cause_offset_us), u64::from(self.longest_duration_us));
        [
            (self.cause, latency_us.saturating_sub(offset_us)),
            (self.longest_cause, longest_us),
            (DelayCause::EventLoop, offset_us.saturating_sub(longest_us)),
        ]
    }

    /// Returns the cause of the longest wait of a request that is answered at `now`. `pause` is the server's latest.
    pub(super) fn find_cause(mut self, pause: Pause, now: Instant) -> DelayCause {
        let paused_duration: Duration =
            (pause.started_at + pause.duration) - pause.started_at.max(self.arrived_at);
        self.change_cause(DelayCause::EventLoop, now);
        if paused_duration * 2 > now - self.arrived_at { DelayCause::Pause } else { self.longest_cause }
    }
}

impl Origin {
    /// Returns the origin of a request that waits for `cause` from `now` on.
    #[inline]
    pub(crate) fn begin_delay(mut self, cause: DelayCause, now: Instant) -> Self {
        if let Some(timing) = self.timing.as_mut().filter(|timing| timing.cause != cause) {
            timing.change_cause(cause, now);
        }
        self
    }
}

impl From<Wait> for DelayCause {
    fn from(wait: Wait) -> Self {
        match wait {
            Wait::Route(_)
            | Wait::Forwarding(_)
            | Wait::Confirmation(_)
            | Wait::RoundTrip(_)
            | Wait::Clocks
            | Wait::ClockCheck(_) => Self::Reconfiguration,
            Wait::WriteCapacity(_) | Wait::LearnerPacing(..) => Self::Backpressure,
            Wait::LongQueue(_) => Self::LongRequest,
            Wait::Load(_) => Self::DiskRead,
            Wait::Output(_) | Wait::Memory(_) => Self::Output,
            // A command that can wait for keys is not timed.
            Wait::Predecessor | Wait::Watches | Wait::Input(_) | Wait::Keys | Wait::Precedence(_) => {
                Self::Predecessor
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cause_is_the_longest_wait_unless_a_pause_covers_most_of_the_request() {
        let get_time = |milliseconds| Instant::ZERO + Duration::from_millis(milliseconds);
        let mut timing = RequestTiming::new(get_time(100), PartitionId::FIRST, 0, RequestKind::Write);
        timing.change_cause(DelayCause::DiskRead, get_time(101));
        timing.change_cause(DelayCause::Commit, get_time(111));
        for (pause_end_ms, reply_ms, expected) in [
            (90, 113, DelayCause::DiskRead),
            (90, 130, DelayCause::Commit),
            (110, 130, DelayCause::Commit),
            (120, 130, DelayCause::Pause),
        ] {
            let pause =
                Pause { started_at: get_time(50), duration: Duration::from_millis(pause_end_ms - 50) };
            assert_eq!(timing.find_cause(pause, get_time(reply_ms)), expected, "{pause_end_ms}, {reply_ms}");
        }
    }
}
