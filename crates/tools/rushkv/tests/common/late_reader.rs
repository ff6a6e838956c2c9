//! A client that acknowledges a reply only after a stopping server or proxy has closed the connection.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::ensure;
use socket2::{Domain, Socket, Type};

use super::{TIMEOUT, wait_until};

/// Returns whether the server has ended its output to `client`, and awaits the acknowledgment in the TCP state FIN-WAIT-1.
fn has_server_ended_output(client: &TcpStream) -> anyhow::Result<bool> {
    let (server_port, client_port) = (client.peer_addr()?.port(), client.local_addr()?.port());
    let (local_suffix, remote_suffix) = (format!(":{server_port:04X}"), format!(":{client_port:04X}"));
    Ok(std::fs::read_to_string("/proc/net/tcp")?.lines().any(|line| {
        let fields: Vec<_> = line.split_whitespace().collect();
        fields[1].ends_with(&local_suffix) && fields[2].ends_with(&remote_suffix) && fields[3] == "04"
    }))
}

/// Returns once the reply has begun to arrive. The thread waits for the close, sends a further request, and checks the reply.
pub fn spawn_late_reader(address: &str) -> JoinHandle<()> {
    let value = "v".repeat(8 << 10);
    // The reply exceeds the receive buffer, so its end stays unacknowledged until the client reads.
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(1 << 10).unwrap();
    socket.connect(&address.parse::<SocketAddr>().unwrap().into()).unwrap();
    let mut client = TcpStream::from(socket);
    client.write_all(format!("ECHO {value}\r\n").as_bytes()).unwrap();
    client.peek(&mut [0]).unwrap();
    let expected_reply = format!("${}\r\n{value}\r\n", value.len());
    std::thread::spawn(move || {
        wait_until(TIMEOUT, || {
            ensure!(has_server_ended_output(&client)?, "the connection is open");
            Ok(())
        })
        .unwrap();
        // After the `LINGER_TIMEOUT` of a running server, or after an exit, this request would cause a reset.
        std::thread::sleep(Duration::from_millis(2_500));
        client.write_all(b"PING\r\n").unwrap();
        let mut reply = String::new();
        client.read_to_string(&mut reply).unwrap();
        assert_eq!(reply, expected_reply);
    })
}
