//! The state of the client's own socket, if that is in the proxy's network namespace. See `sock_diag(7)`.

use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const RESPONSE_BYTES: usize = 72;
/// The offsets of `id.idiag_dport` and `idiag_rqueue` in `inet_diag_msg`.
const REMOTE_PORT_OFFSET: usize = 6;
const RECEIVE_QUEUE_OFFSET: usize = 56;

/// Returns the bytes that the client's kernel has received, and the client has not read. Returns `None` if the socket from
/// `client_address` to `proxy_address` is not local, or the kernel refuses the query.
pub fn count_unread_bytes(client_address: SocketAddr, proxy_address: SocketAddr) -> Option<usize> {
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol).ok()?;
    // The kernel queues its response during this call.
    socket.send(&encode_query(client_address, proxy_address)).ok()?;
    let mut message = [0; HEADER_BYTES + RESPONSE_BYTES];
    socket.read_exact(&mut message).ok()?;
    let (header, response) = message.split_at(HEADER_BYTES);
    // Without such a connection, the kernel reports an error, or a listener on the client's port.
    let is_found = header[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()
        && response[REMOTE_PORT_OFFSET..].starts_with(&proxy_address.port().to_be_bytes());
    is_found.then(|| {
        u32::from_ne_bytes(std::array::from_fn(|index| response[RECEIVE_QUEUE_OFFSET + index])) as usize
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
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn query_reports_unread_bytes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(proxy_address).unwrap();
        let (mut stream, client_address) = listener.accept().unwrap();
        stream.write_all(b"+OK\r\n").unwrap();
        for (read_bytes, expected) in [(2, 3), (3, 0)] {
            client.read_exact(&mut vec![0; read_bytes]).unwrap();
            assert_eq!(count_unread_bytes(client_address, proxy_address), Some(expected));
        }
        assert_eq!(count_unread_bytes(proxy_address, proxy_address), None, "a listener is no peer");
    }
}
