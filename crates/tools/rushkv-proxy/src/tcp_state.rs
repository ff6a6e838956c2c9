//! What the kernel knows about a client's connection, without a read.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use socket2::SockRef;

use super::local_peer::count_unread_bytes;

/// The kernel's age of the last bytes can exceed the true one by a tick of its timer.
pub const MAX_TICK_DURATION: std::time::Duration = std::time::Duration::from_millis(10);

/// Queries a socket that it does not own. The default value has no socket, and reports an open and empty one.
#[derive(Clone, Copy, Default)]
pub struct TcpState(Option<RawFd>);

impl TcpState {
    /// The answers are meaningful only while `socket` is open.
    pub fn new(socket: &impl AsRawFd) -> Self {
        Self(Some(socket.as_raw_fd()))
    }

    /// Returns whether the end of the input has arrived, even behind unread bytes. Fails after a reset.
    pub fn has_input_ended(self) -> io::Result<bool> {
        let Some(fd) = self.0 else { return Ok(false) };
        let mut entry = libc::pollfd { fd, events: libc::POLLRDHUP, revents: 0 };
        // SAFETY: The call writes only to `entry`.
        match unsafe { libc::poll(&mut entry, 1, 0) } {
            ..0 => Err(io::Error::last_os_error()),
            _ if entry.revents & libc::POLLERR != 0 => Err(io::ErrorKind::ConnectionReset.into()),
            event_count => Ok(event_count > 0),
        }
    }

    /// Ends the output below any TLS.
    pub fn shut_down_output(self) -> io::Result<()> {
        let Some(fd) = self.0 else { return Ok(()) };
        // SAFETY: The connection that holds this value also owns the socket.
        SockRef::from(&unsafe { BorrowedFd::borrow_raw(fd) }).shutdown(std::net::Shutdown::Write)
    }

    /// Returns the time since the latest bytes arrived, or zero if that is unknown.
    pub fn measure_input_age(self) -> std::time::Duration {
        // SAFETY: Zero is valid for every field, and the call writes at most `size` bytes.
        let info = unsafe {
            let (mut info, mut size) =
                (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
            let (fd, pointer) = (self.0.unwrap_or(-1), (&raw mut info).cast());
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut size);
            info
        };
        std::time::Duration::from_millis(info.tcpi_last_data_recv.into())
    }

    pub fn count_unread_bytes(self) -> io::Result<usize> {
        self.query_byte_count(libc::FIONREAD)
    }

    /// A client that has closed its socket acknowledges no further bytes, and resets the connection instead.
    pub fn count_unacknowledged_bytes(self) -> io::Result<usize> {
        self.query_byte_count(libc::TIOCOUTQ)
    }

    /// Returns a lower bound of the sent bytes that the client has not read. It is exact for a local client.
    pub fn count_unread_output_bytes(self) -> io::Result<usize> {
        let unacknowledged_bytes = self.count_unacknowledged_bytes()?;
        // A delayed acknowledgement makes the two counts overlap.
        let unsent_bytes = self.query_byte_count(libc::SIOCOUTQNSD as libc::Ioctl)?;
        Ok(self
            .count_peer_unread_bytes()
            .map_or(0, |unread_bytes| unread_bytes + unsent_bytes)
            .max(unacknowledged_bytes))
    }

    /// Returns the bytes that a local client has received and not read, or `None` for any other client.
    fn count_peer_unread_bytes(self) -> Option<usize> {
        // SAFETY: The connection that holds this value also owns the socket.
        let fd = unsafe { BorrowedFd::borrow_raw(self.0?) };
        let socket = SockRef::from(&fd);
        count_unread_bytes(socket.peer_addr().ok()?.as_socket()?, socket.local_addr().ok()?.as_socket()?)
    }

    fn query_byte_count(self, request: libc::Ioctl) -> io::Result<usize> {
        let mut byte_count: libc::c_int = 0;
        // SAFETY: Both requests write one `c_int`.
        if self.0.is_some_and(|fd| unsafe { libc::ioctl(fd, request, &mut byte_count) } < 0) {
            return Err(io::Error::last_os_error());
        }
        Ok(byte_count as usize)
    }
}
