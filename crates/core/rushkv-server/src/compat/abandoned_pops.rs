//! Pops of the proxy, which it can abandon until they start.
//!
//! The proxy sends [`rushkv_resp::native::write_abandonment`] when the client of a pop has left. That notice is behind the
//! pop in the input, so each attempt of a pop waits until the connection's input is *drained*: executed to the end of the socket.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_resp::native::Tag;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant};

use crate::Server;
use crate::executor::request::{Destination, RequestHeader};
use crate::executor::waiting::Wait;

/// For this long after the input was drained, new input delays no pop. Otherwise a busy connection would starve them.
const DRAIN_VALIDITY: Duration = Duration::from_millis(5);
/// The limit of the recorded tags. From it on, all waiting pops of the connection are refused.
const MAX_ABANDONED_COUNT: usize = 1024;

/// What one native connection knows about its pops.
#[derive(Default)]
pub(crate) struct PopState {
    /// Whether the current request comes directly from the input, where more frames may follow it.
    pub is_executing_input: bool,
    /// Is cleared when the connection has no parked request.
    abandoned_tags: BTreeSet<Tag>,
    /// The adjusted time until which the input counts as drained.
    drained_until: Instant,
    /// The adjusted arrival time of the latest frame. The proxy sends pings while a pop waits, and none passes a notice.
    frame_arrived_at: Instant,
}

impl Server {
    /// Records that the pop `tag` of the connection `id` must not start.
    #[cold]
    pub(crate) fn abandon_pop(&mut self, id: ConnectionId, tag: Tag) {
        let tags =
            &mut self.clients.modify_connection(id).expect("the caller is connected").pops.abandoned_tags;
        if tags.len() < MAX_ABANDONED_COUNT {
            tags.insert(tag);
        }
    }

    /// Records that the native connection `id` has executed `byte_count` bytes, and wakes its pops if that drains the input.
    pub(crate) fn record_native_input(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        byte_count: usize,
        has_backlog: bool,
    ) {
        let Some(connection) = self.clients.modify_connection(id) else { return };
        let pops = &mut connection.pops;
        pops.is_executing_input = false;
        if byte_count > 0 {
            pops.frame_arrived_at = self.input_arrived_at;
        }
        if connection.parked_count == 0 {
            pops.abandoned_tags.clear();
        } else if self.waiting.has_queue(Wait::Input(id)) && !(has_backlog || host.has_unread_input(id)) {
            pops.drained_until = self.arrival_clock.adjust_time(self.now) + DRAIN_VALIDITY;
            self.waiting.wake_whole_queue(Wait::Input(id));
        }
    }

    /// Decides whether a pop may start. If not, returns the reason to wait, or `None` after a refusal.
    pub(crate) fn check_proxy_pop(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
    ) -> ControlFlow<Option<Wait>> {
        let (id, now) = (header.origin.connection, self.arrival_clock.adjust_time(self.now));
        let connection = self.clients.get_connection(id).expect("a request has a connection");
        let pops = &connection.pops;
        let is_abandoned = pops.abandoned_tags.len() == MAX_ABANDONED_COUNT
            || matches!(header.origin.destination, Destination::Tag(tag) if pops.abandoned_tags.contains(&tag));
        // The deadline covers a notice that the network delays. A long request starts with its first attempt after the queue.
        let deadline = header.start_deadline.max(pops.frame_arrived_at + self.settings.late_write_timeout);
        if is_abandoned || (now >= deadline && !header.has_long_work()) {
            self.refuse_request(host, header.origin, header.partition, "has held the pop for too long");
            Break(None)
        } else if now >= pops.drained_until
            && !header.has_long_work()
            && (pops.is_executing_input || connection.has_backlog || host.has_unread_input(id))
        {
            Break(Some(Wait::Input(id)))
        } else {
            Continue(())
        }
    }
}
