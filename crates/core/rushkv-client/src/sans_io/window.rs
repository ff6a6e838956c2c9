//! Keeps a backlog in the client, where its order can still change.
//!
//! Socket buffers hold seconds of work for a slow server, and deliver it in the order in which it was sent. A call
//! that is refused, or whose partition moves, would wait for all of that again. So a connection carries only a window
//! of calls that the server may not have read. Calls that the server holds must not close the window, because they
//! would block other partitions. A pong proves that they have been read. See `journal/restarts-under-load.md`.

use std::collections::VecDeque;

use rushkv_types::{Duration, Instant};

/// The replies of about this time count as recent.
const REPLY_PERIOD: Duration = Duration::from_millis(250);
/// Added to the number of recent replies, which gives the size of the window.
const MIN_CALL_COUNT: u64 = 256;

/// The flow control of one connection.
#[derive(Default)]
pub(super) struct SendWindow {
    /// All calls that were written, and those among them that precede an answered ping.
    written_count: u64,
    read_count: u64,
    /// The `written_count` at each unanswered ping.
    ping_positions: VecDeque<u64>,
    /// The replies of the previous period, which ends with the first reply after [`REPLY_PERIOD`], and of the current one.
    reply_counts: [u64; 2],
    period_started_at: Instant,
    /// The limit that follows from the load of the server.
    pub max_size: Option<u64>,
}

impl SendWindow {
    #[inline]
    pub fn get_size(&self) -> u64 {
        (MIN_CALL_COUNT + self.reply_counts[0].max(self.reply_counts[1]))
            .min(self.max_size.unwrap_or(u64::MAX))
    }

    /// Returns the number of calls that no answered ping follows.
    #[inline]
    pub fn count_unread_calls(&self) -> u64 {
        self.written_count - self.read_count
    }

    #[inline]
    pub fn record_reply(&mut self, now: Instant) {
        self.reply_counts[1] += 1;
        if now - self.period_started_at >= REPLY_PERIOD {
            (self.reply_counts, self.period_started_at) = ([self.reply_counts[1], 0], now);
        }
    }

    pub fn has_unanswered_ping(&self) -> bool {
        !self.ping_positions.is_empty()
    }

    #[inline]
    pub fn record_call(&mut self) {
        self.written_count += 1;
    }

    pub fn record_ping(&mut self) {
        self.ping_positions.push_back(self.written_count);
    }

    pub fn record_pong(&mut self) {
        self.read_count = self.ping_positions.pop_front().unwrap_or(self.read_count);
    }
}
