//! Fails calls at their [`super::Request::reply_timeout`], for callers that would otherwise send them again.

use rushkv_resp::native::DOUBTFUL_EXPIRY_REASON;
use rushkv_types::{Duration, Instant};

use super::calls::CallIndex;
use super::{CallResult, ClientCore};

/// The time that every request gets for its reply, also after a freeze of the process that waits for it.
pub const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(200);

/// The times of the checks, which run at each tick.
#[derive(Default)]
pub(super) struct ReplyTimeouts {
    checked_at: Instant,
    /// The end of the latest freeze of this client.
    resumed_at: Instant,
}

impl<Token> ClientCore<Token> {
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
        if self.settings.reply_timeout.is_none() || now - timeouts.resumed_at < MIN_REPLY_TIMEOUT {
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
            if call.reply_timeout.is_some_and(|timeout| age >= timeout) {
                self.expire_call(index, complete);
            }
        }
    }

    /// Returns whether the call that has just been refused must fail, because its server has already waited for the clocks.
    pub(super) fn has_waited_for_clocks(&self, index: CallIndex) -> bool {
        self.calls.get_call(index).reply_timeout.is_some()
            && self.last_obstacle.contains(DOUBTFUL_EXPIRY_REASON)
    }
}
