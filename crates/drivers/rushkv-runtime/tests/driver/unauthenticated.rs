//! The descriptors and the memory that connections without credentials can hold.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use rushkv_runtime::security::Security;
use rushkv_runtime::{bind_listener, serve_monitoring};
use rushkv_types::driver::FrameLane;

use crate::harness::{Observation, RunningNode, TIMEOUT, create_credentials, wait_until};

/// It permits 256 peer handshakes, and suffices for all tests of this process.
const FILE_LIMIT: u64 = 2048;

fn set_file_limit() {
    // SAFETY: the call receives a pointer to a valid `rlimit`.
    let status = unsafe {
        libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: FILE_LIMIT, rlim_max: FILE_LIMIT })
    };
    assert_eq!(status, 0);
}

fn open_sockets(address: &str, socket_count: usize) -> Vec<TcpStream> {
    (0..socket_count).map(|_| TcpStream::connect(address).unwrap()).collect()
}

fn is_open(socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn idle_peer_connections_stay_within_the_file_limit_and_yield_to_a_peer() {
    set_file_limit();
    let [sender, receiver] = [(); 2].map(|()| RunningNode::start(Security::default()));
    let sockets = open_sockets(&receiver.peer_address, 400);
    wait_until(|| {
        sender.send_frame(&receiver.peer_address, FrameLane::Control, b"probe");
        matches!(receiver.observations.try_recv(), Ok(Observation::Frame(_)))
    });
    let open_count = sockets.iter().filter(|socket| is_open(socket)).count();
    assert!(open_count <= 256, "{open_count} idle connections are open");
}

#[test]
fn idle_http_connections_yield_to_a_request() {
    set_file_limit();
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    serve_monitoring(listener, || None).unwrap();
    let sockets = open_sockets(&address, 260);
    let mut socket = TcpStream::connect(&address).unwrap();
    socket.write_all(b"GET /unknown HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(socket).unwrap().starts_with("HTTP/1.1 404"));
    let open_count = sockets.iter().filter(|socket| is_open(socket)).count();
    assert!(open_count <= 64, "{open_count} idle connections are open");
}

#[test]
fn oversized_tls_handshake_closes_its_connection() {
    let credentials = create_credentials(b'a');
    let node = RunningNode::start(Security::load(credentials.path(), true).unwrap());
    // A record of 16,000 bytes, which starts a ClientHello of 65,000.
    let record = [&[0x16, 3, 1, 0x3e, 0x80, 1, 0, 0xfd, 0xe8][..], &[0; 15_996]].concat();
    for (address, metric) in
        [(&node.client_address, None), (&node.peer_address, Some("rushkv_peer_rejections_total 1"))]
    {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(&record).unwrap();
        let result = socket.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(result, Ok(0) | Err(ErrorKind::ConnectionReset)), "{result:?}");
        assert!(metric.is_none_or(|metric| node.has_metric(metric)));
    }
}
