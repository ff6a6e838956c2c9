//! Many clients at once, whose reads, writes and handshakes leave the event loop.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{Sender, channel};
use std::thread;

use rushkv_runtime::security::{NODE_CERTIFICATE_NAME, Security};
use rushkv_types::Random;
use rustls::{ClientConnection, StreamOwned};

use crate::harness::{Observation, RunningNode, create_credentials};

const CLIENT_COUNT: usize = 80;

trait Socket: Read + Write + Send {}
impl<T: Read + Write + Send> Socket for T {}

fn start_node(uses_tls: bool) -> (RunningNode, Security) {
    let security = Security::load(create_credentials(1).path(), uses_tls).unwrap();
    (RunningNode::start_with_clients(security.clone(), 2 * CLIENT_COUNT), security)
}

fn create_tls_client(security: &Security) -> Option<ClientConnection> {
    let config = security.get_client_tls()?;
    Some(ClientConnection::new(config, NODE_CERTIFICATE_NAME.try_into().unwrap()).unwrap())
}

/// Returns a connection that has got a reply, and its socket.
fn establish_connection(node: &RunningNode, security: &Security) -> (Box<dyn Socket>, TcpStream) {
    let socket = node.connect_client();
    socket.set_nodelay(true).unwrap();
    let mut stream: Box<dyn Socket> = match create_tls_client(security) {
        Some(client) => Box::new(StreamOwned::new(client, socket.try_clone().unwrap())),
        None => Box::new(socket.try_clone().unwrap()),
    };
    stream.write_all(b"a").unwrap();
    stream.read_exact(&mut [0]).unwrap();
    (stream, socket)
}

/// Stops the event loop at the end of a turn, until the result is dropped. All input since then is in its next poll.
fn block_loop(node: &RunningNode) -> Sender<()> {
    let ((release_sender, release_receiver), (blocked_sender, blocked_receiver)) = (channel(), channel());
    node.queue_action(move |_| {
        blocked_sender.send(()).unwrap();
        release_receiver.recv().ok();
    });
    blocked_receiver.recv().unwrap();
    release_sender
}

#[test]
fn bytes_of_many_clients_return_intact_through_full_sockets() {
    for uses_tls in [false, true] {
        let (node, security) = start_node(uses_tls);
        let mut streams = [(); CLIENT_COUNT].map(|()| establish_connection(&node, &security).0);
        let blocker = block_loop(&node);
        streams.iter_mut().for_each(|stream| stream.write_all(b"a").unwrap());
        drop(blocker);
        thread::scope(|scope| {
            for (index, stream) in streams.iter_mut().enumerate() {
                scope.spawn(move || {
                    stream.read_exact(&mut [0]).unwrap();
                    let mut random = Random::new(index as u64);
                    for _ in 0..30 {
                        let max_bytes = 200_000 >> random.draw_below(16);
                        let byte_count = 1 + random.draw_below(max_bytes);
                        let bytes: Vec<_> = (0..byte_count).map(|offset| (offset % 97) as u8).collect();
                        stream.write_all(&bytes).unwrap();
                        let mut reply = vec![0; bytes.len()];
                        stream.read_exact(&mut reply).unwrap();
                        assert!(reply == bytes, "client {index} got other bytes");
                    }
                });
            }
        });
        assert!(!node.has_metric("rushkv_io_thread_transfers_total 0"));
    }
}

#[test]
fn many_closed_clients_receive_their_last_reply() {
    for uses_tls in [false, true] {
        let (node, security) = start_node(uses_tls);
        let mut streams = [(); CLIENT_COUNT].map(|()| establish_connection(&node, &security).0);
        let blocker = block_loop(&node);
        streams.iter_mut().for_each(|stream| stream.write_all(b"q").unwrap());
        drop(blocker);
        for stream in streams {
            assert_eq!(std::io::read_to_string(stream).unwrap(), "closing");
        }
        assert!(!node.has_metric("rushkv_io_thread_transfers_total 0"));
    }
}

#[test]
fn many_clients_that_end_their_input_are_answered_first() {
    let (node, security) = start_node(false);
    let mut sockets = [(); CLIENT_COUNT].map(|()| establish_connection(&node, &security).1);
    let blocker = block_loop(&node);
    for socket in &mut sockets {
        socket.write_all(b"abc").unwrap();
        socket.shutdown(std::net::Shutdown::Write).unwrap();
    }
    drop(blocker);
    for mut socket in sockets {
        let mut reply = [0; 15];
        socket.read_exact(&mut reply).unwrap();
        assert_eq!(&reply, b"abc and the end");
        assert_eq!(node.receive_observation(), Observation::ClientInputEnded);
    }
}

#[test]
fn established_client_is_read_in_the_first_turn_behind_many_handshakes() {
    let (node, security) = start_node(true);
    let mut sockets = [(); CLIENT_COUNT].map(|()| node.connect_client());
    // The listener has accepted all earlier connections by then.
    let (mut stream, _) = establish_connection(&node, &security);
    let blocker = block_loop(&node);
    let turn_count = node.get_turn_count();
    for socket in &mut sockets {
        create_tls_client(&security).unwrap().write_tls(socket).unwrap();
    }
    stream.write_all(b"t").unwrap();
    drop(blocker);
    let mut reply = [0; 8];
    stream.read_exact(&mut reply).unwrap();
    assert_eq!(u64::from_le_bytes(reply), turn_count);
    for mut socket in sockets {
        assert_ne!(socket.read(&mut [0]).unwrap(), 0, "a handshake got no reply");
    }
}
