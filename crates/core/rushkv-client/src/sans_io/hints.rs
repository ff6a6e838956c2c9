//! Tells a backup that its primary is silent. A pair of servers with little traffic would not notice that by itself.
//!
//! A hint is a read of the partition's version, whose answer is ignored. A backup checks its primary whenever it receives
//! a request that only the primary can answer.

use std::collections::VecDeque;

use rushkv_resp::encode_request;
use rushkv_resp::native::{self, Call, Tag};
use rushkv_types::{Duration, Instant};

use super::{ClientCore, ServerIndex};

/// The silence after a call that causes a hint, unless the hedge delay is longer.
const MIN_SILENCE: Duration = Duration::from_millis(10);
/// The interval of the attempts to send a hint while the backup is not connected.
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
const MAX_RETRY_COUNT: u32 = 16;
/// No call has this tag.
const HINT_TAG: Tag = Tag::MAX - 1;

struct SilenceCheck {
    server: ServerIndex,
    partition_index: usize,
    sent_at: Instant,
    retry_count: u32,
}

/// At most one check per server.
#[derive(Default)]
pub(super) struct HintSchedule {
    /// The servers of `new_calls` and `checks`.
    checked_servers: Vec<bool>,
    /// The server and the partition of calls that were sent in this turn.
    new_calls: Vec<(ServerIndex, usize)>,
    /// Oldest first.
    checks: VecDeque<SilenceCheck>,
}

impl HintSchedule {
    /// Records that a call for `partition_index` is sent to its primary `server`.
    #[inline]
    pub fn record_call(&mut self, server: ServerIndex, partition_index: usize) {
        if self.checked_servers.len() <= server as usize {
            self.checked_servers.resize(server as usize + 1, false);
        }
        if !std::mem::replace(&mut self.checked_servers[server as usize], true) {
            self.new_calls.push((server, partition_index));
        }
    }
}

impl<Token> ClientCore<Token> {
    /// Starts the checks for the calls of this turn, and returns the time at which the first check is due.
    pub(super) fn schedule_hints(&mut self, now: Instant) -> Instant {
        let HintSchedule { new_calls, checks, .. } = &mut self.hint_schedule;
        checks.extend(new_calls.drain(..).map(|(server, partition_index)| SilenceCheck {
            server,
            partition_index,
            sent_at: now,
            retry_count: 0,
        }));
        self.get_hint_time()
    }

    fn get_hint_time(&self) -> Instant {
        let silence = MIN_SILENCE.max(self.get_hedge_delay());
        let get_due_time =
            |check: &SilenceCheck| check.sent_at + silence + RETRY_INTERVAL * check.retry_count;
        self.hint_schedule.checks.front().map_or(Instant::NEVER, get_due_time)
    }

    /// Sends a hint for each server that has sent nothing since the call of a due check.
    pub(super) fn send_due_hints(&mut self, now: Instant) {
        while self.get_hint_time() <= now
            && let Some(mut check) = self.hint_schedule.checks.pop_front()
        {
            let link = &self.links[check.server as usize];
            // A hedge is a hint too.
            let needs_hint = link.last_progress_at <= check.sent_at && !(link.is_silent && self.can_hedge());
            if needs_hint && !self.try_hint(&check) && check.retry_count < MAX_RETRY_COUNT {
                check.retry_count += 1;
                self.hint_schedule.checks.push_front(check);
            } else {
                self.hint_schedule.checked_servers[check.server as usize] = false;
            }
        }
    }

    /// Returns false if the successor of the primary has no usable connection, which it then requests.
    fn try_hint(&mut self, check: &SilenceCheck) -> bool {
        let backups = self.backups.get(check.partition_index).map_or(&[][..], |known| &known.servers);
        let Some(&backup) = backups.iter().find(|&&backup| backup != check.server) else { return true };
        let link = &mut self.links[backup as usize];
        let is_usable = link.can_send();
        if is_usable {
            let mut commands = Vec::new();
            encode_request(&mut commands, &["RKV.PARTITION", &check.partition_index.to_string(), "VERSION"]);
            native::write_call(
                &mut link.output,
                &Call { tag: HINT_TAG, commands: &commands, ..Call::default() },
            );
        }
        if is_usable || link.request_connection() {
            self.mark_dirty(backup);
        }
        is_usable
    }
}
