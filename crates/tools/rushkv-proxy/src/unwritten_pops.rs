//! The popped items whose replies the client of a connection has not acknowledged.
//!
//! If the connection fails first, those of an unwritten reply return to their keys. The client may have read a written one, so
//! its items become a dead letter.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use rushkv_client::Delivery;
use tokio::time::{Sleep, sleep};

use super::tcp_state::TcpState;

/// The interval at which the acknowledgments of a silent client are read.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct UnwrittenPops {
    /// Each pop with the offset at which its reply ends, oldest first.
    pops: VecDeque<(u64, Delivery)>,
    written_offset: u64,
    poll_timer: Option<Pin<Box<Sleep>>>,
}

impl UnwrittenPops {
    pub fn add_pop(&mut self, end_offset: u64, delivery: Delivery) {
        self.pops.push_back((end_offset, delivery));
    }

    /// Records that the stream has accepted the output up to `written_offset`.
    #[inline]
    pub fn record_output(&mut self, written_offset: u64) {
        self.written_offset = written_offset;
    }

    /// Returns whether a reply with items has been written, but not acknowledged.
    #[inline]
    pub fn has_written_pop(&self) -> bool {
        self.pops.front().is_some_and(|&(end_offset, _)| end_offset <= self.written_offset)
    }

    /// Confirms the pops whose replies the client's kernel has acknowledged. All written output must be in the socket. Fails after a reset.
    pub fn confirm_pops(&mut self, tcp_state: TcpState) -> io::Result<()> {
        // With TLS, the count is too high, which only delays a confirmation.
        let offset = self.written_offset.saturating_sub(tcp_state.count_unacknowledged_bytes()? as u64);
        tcp_state.has_input_ended()?;
        while let Some((_, delivery)) = self.pops.pop_front_if(|(end_offset, _)| *end_offset <= offset) {
            delivery.confirm_items();
        }
        Ok(())
    }

    /// Wakes the connection for the next [`Self::confirm_pops`].
    pub fn schedule_poll(&mut self, context: &mut Context<'_>) {
        self.poll_timer = self.has_written_pop().then(|| Box::pin(sleep(POLL_INTERVAL)));
        if self.poll_timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_ready()) {
            context.waker().wake_by_ref();
        }
    }
}

impl Drop for UnwrittenPops {
    fn drop(&mut self) {
        // The latest returns first, so that a list regains its order.
        for (end_offset, delivery) in self.pops.drain(..).rev() {
            if end_offset <= self.written_offset {
                delivery.abandon_items();
            }
        }
    }
}
