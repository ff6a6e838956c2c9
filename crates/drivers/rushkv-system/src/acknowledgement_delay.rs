//! Lets a client's next request carry the TCP acknowledgement of the previous reply.
//!
//! Linux delays acknowledgements by 40 ms, but stops doing so once such a delay has expired. A client with many servers
//! pauses that long on most connections, and would answer most replies with an empty packet. See `journal/packets-and-syncs.md`.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};

/// No delay of 40 ms can have expired between two writes that are closer than this, even with a coarse kernel timer.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(25);

/// Keeps the delayed acknowledgements of one TCP socket enabled.
#[derive(Default)]
pub struct AcknowledgementDelay {
    written_at: Option<Instant>,
}

impl AcknowledgementDelay {
    /// Records a write to `socket`. After a pause, that takes one system call, whose failure costs only packets.
    pub fn record_write(&mut self, socket: &impl AsFd) {
        let now = Instant::now();
        if self.written_at.replace(now).is_none_or(|time| now - time >= MIN_IDLE_DURATION) {
            disable_quick_acknowledgements(socket);
        }
    }
}

#[cfg(target_os = "linux")]
fn disable_quick_acknowledgements(socket: &impl AsFd) {
    socket2::SockRef::from(socket).set_tcp_quickack(false).ok();
}

#[cfg(not(target_os = "linux"))]
fn disable_quick_acknowledgements(_socket: &impl AsFd) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn first_write_and_write_after_a_pause_enable_the_delay() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, now) = (socket2::SockRef::from(&stream), Instant::now());
        // A future time stands for a recent write, however slowly the test runs.
        for (written_at, expected_quickack) in [
            (None, false),
            (Some(now - MIN_IDLE_DURATION), false),
            (Some(now + Duration::from_secs(3_600)), true),
        ] {
            socket.set_tcp_quickack(true).unwrap();
            AcknowledgementDelay { written_at }.record_write(&stream);
            assert_eq!(socket.tcp_quickack().unwrap(), expected_quickack, "written_at is {written_at:?}");
        }
    }
}
