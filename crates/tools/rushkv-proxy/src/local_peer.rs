//! The state of the client's own socket, if that is in the proxy's network namespace. See `sock_diag(7)`.

use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const RESPONSE_BYTES: usize = 72;
/// The offsets of `id.idiag_dport`, `idiag_rqueue` and `idiag_inode` in `inet_diag_msg`.
const REMOTE_PORT_OFFSET: usize = 6;
const RECEIVE_QUEUE_OFFSET: usize = 56;
const INODE_OFFSET: usize = 68;

pub struct LocalPeer {
    /// The bytes that the client's kernel has received, and the client has not read.
    pub unread_bytes: usize,
    /// Whether no process holds the socket, as opposed to a shutdown of its sending side.
    pub is_closed: bool,
}

/// Returns `None` if the socket from `client_address` to `proxy_address` is not local, or the kernel refuses the query.
pub fn find_local_peer(client_address: SocketAddr, proxy_address: SocketAddr) -> Option<LocalPeer> {
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol).ok()?;
    // The kernel queues its response during this call.
    socket.send(&encode_query(client_address, proxy_address)).ok()?;
    let mut message = [0; HEADER_BYTES + RESPONSE_BYTES];
    socket.read_exact(&mut message).ok()?;
    let (header, response) = message.split_at(HEADER_BYTES);
    let read_field =
        |offset: usize| u32::from_ne_bytes(std::array::from_fn(|index| response[offset + index]));
    // Without such a connection, the kernel reports an error, or a listener on the client's port.
    let is_found = header[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()
        && response[REMOTE_PORT_OFFSET..].starts_with(&proxy_address.port().to_be_bytes());
    is_found.then(|| LocalPeer {
        unread_bytes: read_field(RECEIVE_QUEUE_OFFSET) as usize,
        is_closed: read_field(INODE_OFFSET) == 0,
    })
}

fn encode_query(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let encode_ip = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = libc::c_int::from(Domain::for_address(source)) as u8;
    let (sequence_and_port_id, all_states, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port_id,
        &[family, libc::IPPROTO_TCP as u8, 0, 0],
        &all_states,
        &source.port().to_be_bytes(),
        &destination.port().to_be_bytes(),
        &encode_ip(source),
        &encode_ip(destination),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn query_reports_unread_bytes_and_distinguishes_a_close_from_a_half_close() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(proxy_address).unwrap();
        let (mut stream, client_address) = listener.accept().unwrap();
        let get_state =
            || find_local_peer(client_address, proxy_address).map(|peer| (peer.unread_bytes, peer.is_closed));
        stream.write_all(b"+OK\r\n").unwrap();
        client.read_exact(&mut [0; 2]).unwrap();
        assert_eq!(get_state(), Some((3, false)));
        client.read_exact(&mut [0; 3]).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        assert_eq!(get_state(), Some((0, false)));
        drop(client);
        assert_eq!(get_state(), Some((0, true)));
        assert!(find_local_peer(proxy_address, proxy_address).is_none(), "a listener is no peer");
    }
}
