//! Drives the product's native client on simulated connections.

use std::collections::BTreeMap;

use rushkv_check::history::{Outcome, Request};
use rushkv_client::{CallError, CallResult, ClientCore, ClientSettings, Transport};
use rushkv_resp::native::Watches;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Address, Duration, Instant};

use super::{Completion, Session};
use crate::driver::{Endpoint, StreamEvent, Time, World};
use crate::report::Violation;

/// One connection of the core.
struct Link {
    /// The id that the core chose.
    core_id: ConnectionId,
    is_established: bool,
}

pub(super) struct NativeClient {
    endpoint: Endpoint,
    core: ClientCore<usize>,
    /// Keyed by the id in the [`World`].
    links: BTreeMap<ConnectionId, Link>,
    buffer: Vec<u8>,
}

impl NativeClient {
    pub fn new(endpoint: Endpoint, addresses: Vec<Address>, timeout_ms: u64, seed: u64) -> Self {
        let settings = ClientSettings {
            call_timeout: Duration::from_millis(timeout_ms),
            ..ClientSettings::new(addresses)
        };
        Self { endpoint, core: ClientCore::new(settings, seed), links: BTreeMap::new(), buffer: Vec::new() }
    }

    fn read_clock(&self, world: &World) -> Instant {
        world.clocks[self.endpoint].read_monotonic(world.now)
    }
}

fn convert_result(result: CallResult<'_>) -> Outcome {
    match result {
        Ok(reply) => Outcome::from_resp(reply.bytes, reply.version),
        Err(CallError::NotApplied(_)) => Outcome::Failed,
        Err(CallError::Uncertain(_)) => Outcome::Uncertain,
    }
}

impl Session for NativeClient {
    fn submit_request(&mut self, world: &mut World, operation: usize, request: &Request) {
        self.buffer.clear();
        request.encode_commands(&mut self.buffer);
        let mut watches = Vec::new();
        if let Some((key, version)) = request.get_watch() {
            Watches::append_watch(&mut watches, key.as_bytes(), version);
        }
        let call = rushkv_client::Request {
            watches: Watches::parse_watches(&watches).expect("the watches were just encoded"),
            slot: request.compute_slot(),
            is_write: request.is_write(),
            is_transaction: request.is_transaction(),
            commands: &self.buffer,
            ..rushkv_client::Request::default()
        };
        let now = self.read_clock(world);
        self.core.submit_call(now, call, operation).expect("the load stays within the client's limits");
    }

    fn handle_stream(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        event: StreamEvent,
        completions: &mut Vec<Completion>,
    ) -> Result<(), Violation> {
        let now = self.read_clock(world);
        let link = self.links.get_mut(&connection).expect("a closed connection has no events");
        match event {
            StreamEvent::Opened => {
                link.is_established = true;
                self.core.handle_writable(now, link.core_id);
            }
            StreamEvent::Data(bytes) => {
                self.core.handle_data(now, link.core_id, &bytes, &mut |operation, result| {
                    completions.push((operation, convert_result(result)));
                })
            }
            StreamEvent::Closed => {
                self.core.handle_closed(now, link.core_id, "connection reset");
                self.links.remove(&connection);
            }
        }
        Ok(())
    }

    fn finish_turn(&mut self, world: &mut World, completions: &mut Vec<Completion>) -> Time {
        let now = self.read_clock(world);
        let mut transport = SimulatedTransport { world, endpoint: self.endpoint, links: &mut self.links };
        let deadline = self.core.finish_turn(now, &mut transport, &mut |operation, result| {
            completions.push((operation, convert_result(result)));
        });
        world.clocks[self.endpoint].convert_to_time(deadline)
    }
}

struct SimulatedTransport<'a> {
    world: &'a mut World,
    endpoint: Endpoint,
    links: &'a mut BTreeMap<ConnectionId, Link>,
}

impl SimulatedTransport<'_> {
    fn find_link(&self, core_id: ConnectionId) -> (ConnectionId, bool) {
        let found = self.links.iter().find(|(_, link)| link.core_id == core_id);
        let (&id, link) = found.unwrap_or_else(|| panic!("the client uses the closed connection {core_id}"));
        (id, link.is_established)
    }
}

impl Transport for SimulatedTransport<'_> {
    fn open_connection(&mut self, core_id: ConnectionId, address: &str) {
        let server = self.world.resolve_address(address);
        let server =
            server.unwrap_or_else(|| panic!("the client connects to the unknown address {address:?}"));
        self.links.insert(
            self.world.open_connection(self.endpoint, server),
            Link { core_id, is_established: false },
        );
    }

    fn write_connection(&mut self, core_id: ConnectionId, bytes: &[u8]) -> usize {
        let (id, true) = self.find_link(core_id) else { return 0 };
        self.world.write_to_server(id, bytes);
        bytes.len()
    }

    fn close_connection(&mut self, core_id: ConnectionId) {
        let (id, _) = self.find_link(core_id);
        self.links.remove(&id);
        self.world.close_client_end(id);
    }
}
