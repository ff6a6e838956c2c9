//! Fails the calls of a partition that has made no progress for [`crate::ClientSettings::stall_timeout`].
//!
//! A missing reply does not show a stall: the request may be long, or under backpressure. So the client *probes* the primary
//! with `RKV.PARTITION N STALL`, which that answers at once. Every other time counts as a stall.

use std::collections::BTreeMap;

use rushkv_resp::native::{DOUBTFUL_EXPIRY_REASON, Tag};
use rushkv_resp::{Reply, parse_reply};
use rushkv_types::{Duration, Instant};

use super::calls::{CallIndex, Owner, Phase};
use super::link::LinkState;
use super::{CallResult, ClientCore};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The most that one check adds to a stall. After a freeze of this client, the replies get time to be read.
const MAX_CHECK_DURATION: Duration = Duration::from_millis(150);
/// A partition is probed once it may have been stalled for this part of the timeout.
const PROBE_DIVISOR: u32 = 4;

/// The progress of the partitions that have old calls.
#[derive(Default)]
pub(super) struct Stalls {
    /// By partition index, the time without a sign of progress.
    durations: BTreeMap<usize, Duration>,
    /// The unfinished probe of each partition, with its tag at the previous check.
    probes: BTreeMap<usize, (CallIndex, Tag)>,
    checked_at: Instant,
}

impl<Token> ClientCore<Token> {
    /// Probes the partitions of old calls, and fails the calls that have waited through a stall.
    pub(super) fn check_stalls(&mut self, now: Instant, complete: &mut impl FnMut(Token, CallResult<'_>)) {
        let Some(timeout) = self.settings.stall_timeout else { return };
        if now - self.stalls.checked_at < CHECK_INTERVAL {
            return;
        }
        let previous_check_at = std::mem::replace(&mut self.stalls.checked_at, now);
        let check_duration = (now - previous_check_at).min(MAX_CHECK_DURATION);
        let probe_delay = timeout / PROBE_DIVISOR;
        self.detect_backlogs(previous_check_at);
        let previous_durations = std::mem::take(&mut self.stalls.durations);
        let mut cursor = self.calls.get_oldest_call();
        while let Some(index) = cursor {
            cursor = self.calls.get_next_call(index);
            let call = self.calls.get_call(index);
            let (age, partition_index) =
                (now - self.get_submission_time(call), self.get_partition_index(call.slot));
            if age < probe_delay {
                break;
            }
            if !call.fails_in_stall || !self.calls.has_caller(index) {
                continue;
            }
            let duration = *self.stalls.durations.entry(partition_index).or_insert_with(|| {
                previous_durations.get(&partition_index).copied().unwrap_or(probe_delay) + check_duration
            });
            if age.min(duration) >= timeout {
                self.expire_call(index, complete);
            } else if duration >= probe_delay
                && !self.partitions.is_empty()
                && !self.stalls.probes.contains_key(&partition_index)
            {
                let probe = self.submit_partition_call(now, partition_index, Owner::Probe, None);
                self.stalls.probes.insert(partition_index, (probe, self.calls.get_tag(probe)));
            }
        }
    }

    /// Returns whether the call that has just been refused must fail, because its server has already waited for the clocks.
    pub(super) fn is_stalled_by_clocks(&self, index: CallIndex) -> bool {
        self.settings.stall_timeout.is_some()
            && self.calls.get_call(index).fails_in_stall
            && self.calls.has_caller(index)
            && self.last_obstacle.contains(DOUBTFUL_EXPIRY_REASON)
    }

    /// Counts it as progress if a probe waits behind the backlog of a connection that has been active since `time`.
    fn detect_backlogs(&mut self, time: Instant) {
        for (partition_index, (index, tag)) in &mut self.stalls.probes {
            let call = self.calls.get_call(*index);
            let is_same_attempt = std::mem::replace(tag, self.calls.get_tag(*index)) == *tag;
            let link = self.links.get(call.server as usize);
            if is_same_attempt
                && matches!(call.phase, Phase::Queued | Phase::Sent(_))
                && link.is_some_and(|link| link.state == LinkState::Ready && link.last_progress_at > time)
                && let Some(duration) = self.stalls.durations.get_mut(partition_index)
            {
                *duration = Duration::ZERO;
            }
        }
    }

    /// Handles the `result` of the probe of a partition.
    pub(super) fn finish_probe(&mut self, partition_index: usize, result: &CallResult<'_>) {
        self.stalls.probes.remove(&partition_index);
        let reported_duration = match result.as_ref().map(|reply| parse_reply(reply.bytes)) {
            Ok(Ok(Some((Reply::Integer(milliseconds), _)))) => Duration::from_millis(milliseconds as u64),
            // A server that refuses the probe gives no evidence of a stall.
            Ok(Ok(Some((Reply::Error(_), _)))) => Duration::ZERO,
            _ => return,
        };
        if let Some(duration) = self.stalls.durations.get_mut(&partition_index) {
            *duration = reported_duration.min(*duration);
        }
    }
}
