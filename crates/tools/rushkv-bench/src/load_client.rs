//! The interface that lets one worker drive the native client or the stock client.

use rushkv_check::workload::Operation;
use rushkv_client::{CallError, CallResult, ClientCore, ClientCounters, Request, ServerIndex, Transport};
use rushkv_types::Instant;
use rushkv_types::driver::ConnectionId;

/// What a worker remembers about an unfinished request.
#[derive(Clone, Copy, Debug)]
pub struct Token {
    /// The generated operation.
    pub operation: Operation,
    /// The time from which its latency counts.
    pub scheduled_at: Instant,
}

/// Receives finished requests.
pub trait Completion: FnMut(Token, CallResult<'_>) {}

impl<F: FnMut(Token, CallResult<'_>)> Completion for F {}

/// A client state machine. The methods mean the same as those of [`ClientCore`].
pub trait LoadClient: Send {
    /// The name of the protocol, for reports.
    const PROTOCOL: &'static str;

    fn submit_call(&mut self, now: Instant, command: &[u8], token: Token) -> Result<(), CallError>;
    fn handle_data(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        bytes: &[u8],
        complete: &mut impl Completion,
    );
    fn handle_writable(&mut self, now: Instant, connection: ConnectionId);
    fn handle_closed(&mut self, now: Instant, connection: ConnectionId, reason: &str);
    fn finish_turn(
        &mut self,
        now: Instant,
        transport: &mut impl Transport,
        complete: &mut impl Completion,
    ) -> Instant;
    fn get_call_count(&self) -> usize;
    fn get_server_address(&self, server: ServerIndex) -> &str;
    fn get_counters(&self) -> ClientCounters;
    fn get_last_obstacle(&self) -> &str;

    /// Returns the number of partitions for which outages are measured, or `None` until the client is ready.
    fn get_partition_count(&self) -> Option<u32>;
}

impl LoadClient for ClientCore<Token> {
    const PROTOCOL: &'static str = "native";

    #[inline]
    fn submit_call(&mut self, now: Instant, commands: &[u8], token: Token) -> Result<(), CallError> {
        let (slot, is_write) = (token.operation.slot, token.operation.is_write());
        let request = Request { slot, is_write, commands, ..Request::default() };
        ClientCore::submit_call(self, now, request, token).map_err(|(_, error)| error)
    }

    fn handle_data(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        bytes: &[u8],
        complete: &mut impl Completion,
    ) {
        ClientCore::handle_data(self, now, connection, bytes, complete);
    }

    fn handle_writable(&mut self, now: Instant, connection: ConnectionId) {
        ClientCore::handle_writable(self, now, connection);
    }

    fn handle_closed(&mut self, now: Instant, connection: ConnectionId, reason: &str) {
        ClientCore::handle_closed(self, now, connection, reason);
    }

    fn finish_turn(
        &mut self,
        now: Instant,
        transport: &mut impl Transport,
        complete: &mut impl Completion,
    ) -> Instant {
        ClientCore::finish_turn(self, now, transport, complete)
    }

    fn get_call_count(&self) -> usize {
        ClientCore::get_call_count(self)
    }

    fn get_server_address(&self, server: ServerIndex) -> &str {
        ClientCore::get_server_address(self, server)
    }

    fn get_counters(&self) -> ClientCounters {
        ClientCore::get_counters(self)
    }

    fn get_last_obstacle(&self) -> &str {
        ClientCore::get_last_obstacle(self)
    }

    fn get_partition_count(&self) -> Option<u32> {
        ClientCore::get_partition_count(self)
    }
}
