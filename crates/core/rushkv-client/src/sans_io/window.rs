//! Keeps a backlog in the client, where its order can still change.
//!
//! Socket buffers hold seconds of work for a slow server, and deliver it in the order in which it was sent. A call
//! that is refused, or whose partition moves, would wait for all of that again. So a connection carries only a window
//! of calls that the server may not have read. Calls that the server holds must not close the window, because they
//! would block other partitions. A pong proves that they have been read. See `journal/restarts-under-load.md`.

use std::collections::VecDeque;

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
}

impl SendWindow {
    /// Returns whether another call may be written while `sent_count` are unanswered.
    #[inline]
    pub fn is_open(&self, sent_count: u32, recent_reply_count: u64) -> bool {
        (self.written_count - self.read_count).min(sent_count.into()) < MIN_CALL_COUNT + recent_reply_count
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
