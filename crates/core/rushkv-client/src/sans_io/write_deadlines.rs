//! Tells the primary from when a write may have been reported as uncertain, so that it passes no command of any other client.
//!
//! The deadline is in the *connection time* of the server: its monotonic time since the handshake. A report of that time is already
//! old when it arrives, so the deadline is never late. See `journal/write-fence.md`.

use rushkv_resp::native;
use rushkv_types::{Duration, FeatureVersion, Instant, compute_min_peer_duration};

use super::calls::CallIndex;
use super::{ClientCore, ServerIndex};

/// For this long after a write, the client requests a report once per timeout of that write, or per minimum interval.
const REFRESH_DURATION: Duration = Duration::from_secs(60);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A write keeps the previous deadline of its connection if that takes at most one part in this many of its time.
const REUSE_DIVISOR: u32 = 16;
/// A write has no deadline if the other writes of its flow have this size. It could wait for longer than its timeout while the flow
/// advances, and a deadline that has been sent cannot be extended.
const BULK_LOAD_BYTES: usize = 256 << 10;

/// What the client knows about the connection time of one connection.
#[derive(Default)]
pub(super) struct ConnectionClock {
    /// The latest report, and the time of its receipt.
    reported_time: Duration,
    received_at: Instant,
    /// The local time that the latest `Deadline` frame since that report stands for.
    sent_deadline: Option<Instant>,
    /// The deadline and the timeout of the latest write that has had its own frame.
    latest_write: Option<(Instant, Duration)>,
    requested_at: Instant,
}

impl ConnectionClock {
    pub fn record_report(&mut self, reported_time: Duration, now: Instant) {
        (self.reported_time, self.received_at, self.sent_deadline) = (reported_time, now, None);
    }

    /// Requests a report in `output` before the margin for drift leaves the next write too little time. Returns whether it did.
    pub fn write_due_request(&mut self, output: &mut Vec<u8>, now: Instant) -> bool {
        let is_due = self.latest_write.is_some_and(|(deadline, timeout)| {
            now - deadline < REFRESH_DURATION
                && now - self.received_at.max(self.requested_at) >= timeout.max(MIN_REFRESH_INTERVAL)
        });
        if is_due {
            (self.requested_at, self.sent_deadline) = (now, None);
            native::write_deadline(output, Duration::ZERO);
        }
        is_due
    }

    /// Appends a `Deadline` frame for the local time `deadline` to `output`, unless the previous one serves for a call of `duration`.
    #[inline]
    fn write_deadline(&mut self, output: &mut Vec<u8>, deadline: Instant, duration: Duration) {
        if self
            .sent_deadline
            .is_none_or(|sent| sent > deadline || (deadline - sent) > duration / REUSE_DIVISOR)
        {
            (self.sent_deadline, self.latest_write) = (Some(deadline), Some((deadline, duration)));
            let elapsed = compute_min_peer_duration(deadline - self.received_at);
            native::write_deadline(output, self.reported_time.saturating_add(elapsed));
        }
    }
}

impl<Token> ClientCore<Token> {
    /// Appends the deadline of the write `index` to the output for `server`.
    #[inline]
    pub(super) fn write_deadline(&mut self, index: CallIndex, server: ServerIndex) {
        // The previous deadline of a connection would apply to a write without one.
        if self.feature_version < FeatureVersion::V2
            && self.links[server as usize].clock.latest_write.is_none()
        {
            return;
        }
        // A pipeline reports a batch as uncertain together with any of its predecessors.
        let chain = std::iter::successors(Some(index), |&index| self.find_predecessor(index));
        let deadline = match self.calls.get_backlog_bytes(index) {
            BULK_LOAD_BYTES.. => Instant::NEVER,
            _ => chain.map(|index| self.compute_failure_time(index)).fold(Instant::NEVER, Instant::min),
        };
        let duration = deadline - self.get_submission_time(self.calls.get_call(index));
        let link = &mut self.links[server as usize];
        link.clock.write_deadline(&mut link.output, deadline, duration);
    }

    /// Returns the unfinished batch that the call `index` names as its predecessor.
    fn find_predecessor(&self, index: CallIndex) -> Option<CallIndex> {
        let call = self.calls.get_call(index);
        let predecessor = call.batch?.predecessor?;
        let session_slots = &self.partitions[self.get_partition_index(call.slot)].session_slots;
        session_slots.find_call(predecessor.session_slot).filter(|&other| {
            let sequence = self.calls.get_call(other).envelope.map(|envelope| envelope.sequence);
            sequence == Some(predecessor.sequence)
                && sequence < call.envelope.map(|envelope| envelope.sequence)
        })
    }
}
