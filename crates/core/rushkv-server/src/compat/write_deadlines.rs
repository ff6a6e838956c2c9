//! The write of a native client does not start after its *deadline*, from which that client may have reported it as uncertain.
//!
//! The deadline is in *connection time*, this server's adjusted monotonic time since the handshake. A write that has started
//! before it is observed by the reads that arrive after it. See `journal/write-fence.md`.

use rushkv_resp::native;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant};

use crate::Server;
use crate::executor::request::{Destination, Origin};
use crate::forwarding::tunnel::is_tunnel;

/// A client that writes learns the connection time this often, which bounds its margin for drift.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A later deadline counts as this one, so that it overflows no time.
const MAX_DEADLINE: Duration = Duration::from_secs(1 << 30);

/// The adjusted times of one native connection.
#[derive(Default)]
pub(crate) struct ConnectionClock {
    started_at: Instant,
    reported_at: Instant,
    /// That of the following writes. Clients of 0.4.0 send none.
    deadline: Option<Instant>,
}

impl ConnectionClock {
    pub(crate) fn new(started_at: Instant) -> Self {
        Self { started_at, reported_at: started_at, deadline: None }
    }
}

impl Server {
    /// Processes a `Deadline` frame of the connection `id`.
    pub(crate) fn record_write_deadline(&mut self, id: ConnectionId, deadline: Duration) {
        // A forwarded write has a challenge instead.
        if is_tunnel(id) {
            return;
        }
        let now = self.arrival_clock.adjust_time(self.now);
        let clock = &mut self.clients.modify_connection(id).expect("the caller is connected").clock;
        clock.deadline = Some(clock.started_at + deadline.min(MAX_DEADLINE));
        if now - clock.reported_at >= REPORT_INTERVAL {
            self.report_connection_time(id);
        }
    }

    /// Returns the value of [`crate::executor::request::RequestHeader::write_deadline`] for a write of `origin`.
    #[inline]
    pub(crate) fn get_write_deadline(&self, origin: Origin) -> Instant {
        let is_call = matches!(origin.destination, Destination::Tag(_));
        let connection = is_call.then(|| self.clients.get_connection(origin.connection)).flatten();
        connection.and_then(|connection| connection.clock.deadline).unwrap_or(Instant::NEVER)
    }

    /// Sends the connection time to the native connection `id`.
    pub(crate) fn report_connection_time(&mut self, id: ConnectionId) {
        let now = self.arrival_clock.adjust_time(self.now);
        let connection = self.clients.modify_connection(id).expect("the caller is connected");
        connection.clock.reported_at = now;
        native::write_connection_time(
            connection.output.get_unordered_buffer(),
            now - connection.clock.started_at,
        );
    }
}
