//! The end of one connection's input, and bytes that arrive later on another.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;

use rushkv_runtime::security::Security;
use rushkv_runtime::{AbsentEngine, Driver, DriverSettings, FileDisk, SharedStorage, bind_listener};
use rushkv_types::Instant;
use rushkv_types::driver::{ConnectionId, Event, Host, Node};

use crate::harness::wait_until;

/// The id of the connection that the node closes from its client end, on the event loop.
const FIRST_CLOSED_ID: ConnectionId = 3;

/// Owns its clients, so that it decides at which point of a turn their bytes arrive.
struct OrderNode {
    address: String,
    /// In the order of their connection ids, from 1.
    sockets: Vec<TcpStream>,
    /// The number of clients that connect between the poll and the delivery of the later bytes.
    queued_count: usize,
    has_sent_first_bytes: bool,
    /// The time at which the later bytes were delivered.
    delivered_at: Option<Instant>,
    /// The earliest time of the end of the input, according to the driver.
    ended_at: Option<Instant>,
}

impl Node for OrderNode {
    fn handle_event(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            // The poll has shown both connections as readable, and the second has not been delivered.
            Event::ClientData(id, b"first") if self.sockets.len() == FIRST_CLOSED_ID as usize => {
                let connect_client = |_| TcpStream::connect(&self.address).unwrap();
                self.sockets.extend((0..=self.queued_count).map(connect_client));
                let closed_index = if self.queued_count == 0 { 2 } else { self.sockets.len() - 1 };
                self.sockets[closed_index].shutdown(std::net::Shutdown::Write).unwrap();
                self.sockets[2 - id as usize].write_all(b"later").unwrap();
            }
            Event::ClientData(_, bytes) if bytes.ends_with(b"later") => {
                self.delivered_at = Some(host.read_clock())
            }
            Event::ClientInputEnding(id) => {
                let backlog_start = host.get_accept_backlog_start().filter(|_| id > FIRST_CLOSED_ID);
                self.ended_at = Some(backlog_start.unwrap_or_else(|| host.read_clock()));
            }
            _ => {}
        }
    }

    fn finish_turn(&mut self, host: &mut dyn Host) -> Instant {
        if !std::mem::replace(&mut self.has_sent_first_bytes, true) {
            self.sockets[..2].iter_mut().for_each(|socket| socket.write_all(b"first").unwrap());
            wait_until(|| host.has_unread_input(1) && host.has_unread_input(2));
        }
        if self.delivered_at.is_some() && self.ended_at.is_some() {
            host.stop_node(Ok(()));
        }
        Instant::NEVER
    }
}

#[test]
fn input_end_is_dated_before_bytes_that_arrive_later() {
    // With queued clients, the connection that ends is the last one in the accept queue.
    for queued_count in [0, 1, 100] {
        let directory = tempfile::tempdir().unwrap();
        let [peer_listener, listener] = [(); 2].map(|()| bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let settings = DriverSettings {
            peer_address: peer_listener.local_addr().unwrap().to_string(),
            peer_listener,
            client_listeners: vec![listener],
            max_clients: 200,
            io_thread_count: 0,
            security: Security::default(),
            fault_file: None,
            loop_cpu: None,
            reserves_busy_cpu: false,
            space_monitor: None,
            uses_io_uring: false,
        };
        let storage =
            SharedStorage { disk: Arc::new(FileDisk::new(directory.path())), engine: Arc::new(AbsentEngine) };
        let sockets = (0..FIRST_CLOSED_ID).map(|_| TcpStream::connect(&address).unwrap()).collect();
        let (has_sent_first_bytes, delivered_at, ended_at) = Default::default();
        let mut node =
            OrderNode { address, sockets, queued_count, has_sent_first_bytes, delivered_at, ended_at };
        Driver::new(settings, &storage).unwrap().run_node(&mut node, |_, _| {}).unwrap();
        assert!(node.ended_at <= node.delivered_at, "{queued_count} queued clients");
    }
}
