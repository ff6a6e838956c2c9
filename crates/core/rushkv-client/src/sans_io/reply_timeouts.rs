//! Fails calls at their [`super::Request::reply_timeout`], for callers that would otherwise send them again.

use std::collections::BTreeMap;

use rushkv_resp::native::DOUBTFUL_EXPIRY_REASON;
use rushkv_types::{Duration, Instant};

use super::calls::CallIndex;
use super::{CallError, CallResult, Cause, ClientCore};

/// The time that every request gets for its reply, also after a freeze of the process that waits for it.
pub const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(200);

/// The times of the checks, which run at each tick.
#[derive(Default)]
pub(super) struct ReplyTimeouts {
    checked_at: Instant,
    /// The end of the latest freeze of this client.
    resumed_at: Instant,
    /// The flows that have advanced within the reply timeout, and when.
    progress_times: BTreeMap<u64, Instant>,
}

impl<Token> ClientCore<Token> {
    /// Restarts the reply timeout of the calls of the flow `id`, whose own caller has just got a reply.
    pub fn record_progress(&mut self, now: Instant, id: u64) {
        self.reply_timeouts.progress_times.insert(id, now);
    }

    /// Ends the reply timeout of the calls that have none and whose token satisfies `is_selected`, because they delay the reply
    /// to a later write. They fail at the next check. A read that other callers share continues for those.
    pub fn expire_untimed_calls(
        &mut self,
        is_selected: impl Fn(&Token) -> bool,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let is_untimed = |&index: &CallIndex| self.calls.get_call(index).reply_timeout.is_none();
        for index in self.calls.iter_calls().filter(is_untimed).collect::<Vec<_>>() {
            for token in self.calls.detach_sharing_reads(index, &is_selected) {
                let cause =
                    Cause::TimedOut("a later write awaits its reply (see --reply-timeout)".to_owned());
                complete(token, Err(CallError::NotApplied(cause)));
            }
            if self.calls.get_token(index).is_some_and(&is_selected) {
                self.calls.get_call_mut(index).reply_timeout = Some(Duration::ZERO);
            }
        }
    }

    /// Fails the calls whose reply timeout has elapsed.
    pub(super) fn check_reply_timeouts(
        &mut self,
        now: Instant,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let timeouts = &mut self.reply_timeouts;
        if now - std::mem::replace(&mut timeouts.checked_at, now) >= MIN_REPLY_TIMEOUT {
            timeouts.resumed_at = now;
        }
        let timeout = self.settings.reply_timeout;
        timeouts.progress_times.retain(|_, time| timeout.is_some_and(|timeout| now - *time < timeout));
        if timeout.is_none() || now - timeouts.resumed_at < MIN_REPLY_TIMEOUT {
            return;
        }
        let mut cursor = self.calls.get_oldest_call();
        while let Some(index) = cursor {
            cursor = self.calls.get_next_call(index);
            let call = self.calls.get_call(index);
            let age = now - self.get_submission_time(call);
            if age < MIN_REPLY_TIMEOUT {
                break;
            }
            if call.reply_timeout.is_some_and(|timeout| age >= timeout)
                && !call.flow_id.is_some_and(|id| self.reply_timeouts.progress_times.contains_key(&id))
            {
                self.expire_call(index, complete);
            }
        }
    }

    /// Returns a time before which no timeout fails the call `index`.
    #[inline]
    pub(super) fn compute_failure_time(&self, index: CallIndex) -> Instant {
        let call = self.calls.get_call(index);
        let (Some(timeout), Some(flow_timeout)) = (call.reply_timeout, self.settings.reply_timeout) else {
            return call.deadline;
        };
        let progress_time = call.flow_id.and_then(|id| self.reply_timeouts.progress_times.get(&id));
        let failure_time = self.get_submission_time(call) + timeout.max(MIN_REPLY_TIMEOUT);
        progress_time.map_or(failure_time, |&time| failure_time.max(time + flow_timeout)).min(call.deadline)
    }

    /// Returns whether the call that has just been refused must fail, because its server has already waited for the clocks.
    pub(super) fn has_waited_for_clocks(&self, index: CallIndex) -> bool {
        self.calls.get_call(index).reply_timeout.is_some()
            && self.last_obstacle.contains(DOUBTFUL_EXPIRY_REASON)
    }
}
