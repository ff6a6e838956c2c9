//! Drives the product's native client on simulated connections.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rushkv_check::history::{Outcome, Request};
use rushkv_client::{CallError, CallResult, Cause, ClientCore, ClientSettings, Transport};
use rushkv_commands::{Pop, PopSource, resolve_command};
use rushkv_resp::native::{Envelope, Watches};
use rushkv_resp::split_arguments;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{FeatureVersion, Instant, Slot, Version};

use super::{Completion, Session};
use crate::driver::{Endpoint, StreamEvent, Time, World};
use crate::report::{Violation, ViolationKind};

/// Translates between the connection ids that the core chooses and those of the [`World`].
#[derive(Default)]
struct Links {
    /// The world's id of each connection of the core, and whether it is established.
    world_ids: HashMap<ConnectionId, (ConnectionId, bool), FixedState>,
    core_ids: HashMap<ConnectionId, ConnectionId, FixedState>,
    /// The time of the latest write to each connection of the world.
    write_times: HashMap<ConnectionId, Time, FixedState>,
}

#[derive(Clone, Copy)]
struct Submission {
    time: Time,
    slot: Slot,
    envelope: Option<Envelope>,
    /// Present for a blocking pop that writes a receipt, as the proxy sends it.
    pop_source: Option<PopSource>,
}

pub(super) struct NativeClient<Token> {
    endpoint: Endpoint,
    core: ClientCore<Token>,
    links: Links,
    /// The calls of a [`Session`] that the core refused in this turn.
    refused_calls: Vec<(Token, CallError)>,
    /// Each unfinished operation of a [`Session`].
    submissions: HashMap<usize, Submission, FixedState>,
    /// The writes that have ended as uncertain, with the time of that, until a later operation of their slot completes.
    uncertain_writes: Vec<(Submission, Time)>,
}

impl<Token> NativeClient<Token> {
    pub fn new(endpoint: Endpoint, settings: ClientSettings, seed: u64) -> Self {
        Self {
            endpoint,
            core: ClientCore::new(settings, seed),
            links: Links::default(),
            refused_calls: Vec::new(),
            submissions: HashMap::default(),
            uncertain_writes: Vec::new(),
        }
    }

    fn read_clock(&self, world: &World) -> Instant {
        world.clocks[self.endpoint].read_monotonic(world.now)
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.links.core_ids.contains_key(&connection)
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.links.core_ids.keys().copied().collect()
    }

    pub fn submit_call(
        &mut self,
        world: &World,
        request: rushkv_client::Request<'_>,
        token: Token,
    ) -> Result<(), (Token, CallError)> {
        self.core.submit_call(self.read_clock(world), request, token)
    }

    pub fn handle_event(
        &mut self,
        world: &World,
        connection: ConnectionId,
        event: StreamEvent,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let (now, core_id) = (self.read_clock(world), self.links.core_ids[&connection]);
        match event {
            StreamEvent::Opened => {
                self.links.world_ids.insert(core_id, (connection, true));
                self.core.handle_writable(now, core_id);
            }
            StreamEvent::Data(bytes) => self.core.handle_data(now, core_id, &bytes, complete),
            StreamEvent::Closed => {
                self.core.handle_closed(now, core_id, "connection reset");
                self.links.core_ids.remove(&connection);
                self.links.write_times.remove(&connection);
                self.links.world_ids.remove(&core_id);
            }
        }
    }

    /// Finishes the core's turn, and returns the time of the next one.
    pub fn flush_output(
        &mut self,
        world: &mut World,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) -> Time {
        let now = self.read_clock(world);
        let mut transport = SimulatedTransport { world, endpoint: self.endpoint, links: &mut self.links };
        let deadline = self.core.finish_turn(now, &mut transport, complete);
        world.clocks[self.endpoint].convert_to_time(deadline)
    }
}

/// The bytes of a request of the history.
pub(crate) struct EncodedRequest {
    commands: Vec<u8>,
    watches: Vec<u8>,
}

impl EncodedRequest {
    pub fn new(request: &Request) -> Self {
        let (mut commands, mut watches) = (Vec::new(), Vec::new());
        request.encode_commands(&mut commands);
        if let Some((key, version)) = request.get_watch() {
            Watches::append_watch(&mut watches, key.as_bytes(), version);
        }
        Self { commands, watches }
    }

    /// Returns the call for the `request` that has been encoded.
    pub fn get_call(&self, request: &Request) -> rushkv_client::Request<'_> {
        rushkv_client::Request {
            slot: request.compute_slot(),
            is_write: request.is_write(),
            is_transaction: request.is_transaction(),
            watches: Watches::parse_watches(&self.watches).expect("the watches were just encoded"),
            commands: &self.commands,
            ..Default::default()
        }
    }
}

pub(crate) fn convert_result(result: CallResult<'_>) -> Outcome {
    match result {
        Ok(reply) => Outcome::from_resp(reply.bytes, Version(reply.version)),
        Err(CallError::NotApplied(_)) => Outcome::Failed,
        Err(CallError::Uncertain(_)) => Outcome::Uncertain,
    }
}

impl NativeClient<usize> {
    /// Decides the items in the `reply` to the transaction of a pop. Some of their consumers have left, or have crashed with the client.
    fn deliver_items(
        &mut self,
        world: &mut World,
        operation: usize,
        reply: &[u8],
        version: Version,
    ) -> Outcome {
        let Submission { slot, pop_source, .. } = self.submissions[&operation];
        let pop = Pop {
            source: pop_source.expect("it is a pop"),
            has_receipt: self.core.take_receipt(slot, version),
        };
        let outcome = Outcome::from_resp(reply.strip_prefix(b"*1\r\n").unwrap_or(reply), version);
        let Some(release) = pop.build_return(reply, version) else { return outcome };
        let probe = match operation % 16 {
            0 => "sim_pop_deliverer_crashed",
            2 | 4 => {
                self.core.return_items(release);
                "sim_pop_consumer_left"
            }
            _ => {
                self.core.confirm_delivery(&release.get_receipt_id().expect("the pop has a receipt"));
                return outcome;
            }
        };
        *world.probe_counts.entry(probe).or_default() += 1;
        Outcome::Uncertain
    }
}

impl Session for NativeClient<usize> {
    fn submit_request(&mut self, world: &mut World, operation: usize, request: &Request) {
        let encoded = EncodedRequest::new(request);
        let has_receipts = !request.is_transaction() && self.core.get_feature_version() >= FeatureVersion::V2;
        // The other pops wait at their primary.
        let pop_source = (has_receipts && operation.is_multiple_of(2))
            .then(|| resolve_command(&split_arguments(&encoded.commands)).ok()?.get_pop_source())
            .flatten();
        let mut call = rushkv_client::Request { pop_source, ..encoded.get_call(request) };
        call.is_transaction |= pop_source.is_some();
        let result = self.core.submit_identified_call(self.read_clock(world), call, operation);
        let envelope = result.as_ref().ok().copied().flatten();
        self.submissions
            .insert(operation, Submission { time: world.now, slot: call.slot, envelope, pop_source });
        if let Err((operation, error)) = result {
            assert_eq!(
                error,
                CallError::NotApplied(Cause::Overloaded),
                "the load exceeds the client's limits"
            );
            self.refused_calls.push((operation, error));
        }
    }

    fn handle_stream(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        event: StreamEvent,
        completions: &mut Vec<Completion>,
    ) -> Result<(), Violation> {
        let (first_index, write_time) = (completions.len(), self.links.write_times.get(&connection).copied());
        let (submissions, mut finished_pops) = (std::mem::take(&mut self.submissions), Vec::new());
        self.handle_event(world, connection, event, &mut |operation, result| match result {
            Ok(reply) if submissions[&operation].pop_source.is_some() => {
                finished_pops.push((operation, reply.bytes.to_vec(), Version(reply.version)))
            }
            result => completions.push((operation, convert_result(result))),
        });
        self.submissions = submissions;
        for (operation, reply, version) in finished_pops {
            completions.push((operation, self.deliver_items(world, operation, &reply, version)));
        }
        // The history check notices such a reply only if the key has changed during its last round trip.
        let precedes_submission = |(operation, outcome): &&Completion| {
            matches!(outcome, Outcome::Completed { .. })
                && write_time < Some(self.submissions[operation].time)
        };
        completions[first_index..].iter().find(precedes_submission).map_or(Ok(()), |(operation, _)| {
            let message = format!("operation {operation} got the reply to a request that was sent before it");
            Err(Violation::new(ViolationKind::History, None, message))
        })
    }

    fn finish_turn(&mut self, world: &mut World, completions: &mut Vec<Completion>) -> Time {
        let refusals = self.refused_calls.drain(..);
        completions.extend(refusals.map(|(operation, error)| (operation, convert_result(Err(error)))));
        let deadline = self.flush_output(world, &mut |operation, result| {
            completions.push((operation, convert_result(result)))
        });
        for (operation, outcome) in completions.iter() {
            let submission = self.submissions.remove(operation).expect("the operation was submitted");
            match outcome {
                Outcome::Uncertain => self.uncertain_writes.push((submission, world.now)),
                Outcome::Failed => {}
                Outcome::Completed { .. } => {
                    let earlier_writes = self.uncertain_writes.extract_if(.., |(write, failure_time)| {
                        write.slot == submission.slot && *failure_time < submission.time
                    });
                    for envelope in earlier_writes.filter_map(|(write, _)| write.envelope) {
                        world.fenced_writes.add_write(envelope);
                        *world.probe_counts.entry("sim_uncertain_write_fenced").or_default() += 1;
                    }
                }
            }
        }
        deadline
    }
}

struct SimulatedTransport<'a> {
    world: &'a mut World,
    endpoint: Endpoint,
    links: &'a mut Links,
}

impl Transport for SimulatedTransport<'_> {
    fn open_connection(&mut self, core_id: ConnectionId, address: &str) {
        let server = self.world.resolve_address(address);
        let server =
            server.unwrap_or_else(|| panic!("the client connects to the unknown address {address:?}"));
        let id = self.world.open_connection(self.endpoint, server);
        self.links.core_ids.insert(id, core_id);
        self.links.world_ids.insert(core_id, (id, false));
    }

    fn write_connection(&mut self, core_id: ConnectionId, bytes: &[u8]) -> usize {
        let (id, true) = self.links.world_ids[&core_id] else { return 0 };
        self.world.write_to_server(id, bytes);
        self.links.write_times.insert(id, self.world.now);
        bytes.len()
    }

    fn close_connection(&mut self, core_id: ConnectionId) {
        let (id, _) = self.links.world_ids.remove(&core_id).expect("the client closes a connection once");
        self.links.core_ids.remove(&id);
        self.links.write_times.remove(&id);
        self.world.close_client_end(id);
    }
}
