//! One connection of the stock client, on which replies arrive in request order.

use std::collections::VecDeque;

use rushkv_client::{CLUSTER_COMMAND, ClientSettings, Transport};
use rushkv_resp::{ReplyFramer, encode_request};
use rushkv_types::Instant;
use rushkv_types::driver::ConnectionId;

use crate::load_client::Token;

/// An unfinished request.
pub struct StockCall {
    pub command: Vec<u8>,
    pub token: Token,
    pub deadline: Instant,
}

/// What the next reply on a connection answers.
pub enum Expectation {
    /// `RKV.CLUSTER`, `AUTH` or `PING`.
    Handshake,
    /// `CLUSTER SLOTS`.
    Topology,
    /// A request of the workload.
    Call(StockCall),
    /// `WAITAOF`, which releases the replies to the writes before it.
    Durability,
}

#[derive(Default)]
pub struct Connection {
    /// The pool that owns the connection, or `None` for the connection that fetches the topology.
    pub pool_index: Option<usize>,
    pub address: String,
    pub generation: u32,
    pub is_open: bool,
    /// Whether the connection is in its pool's list of connections that accept calls.
    pub is_available: bool,
    pub last_progress_at: Instant,
    pub expectations: VecDeque<Expectation>,
    /// Writes and their replies, held until `WAITAOF` returns.
    pub unconfirmed_writes: Vec<(StockCall, Vec<u8>)>,
    pub framer: ReplyFramer,
    pub input: Vec<u8>,
    pub output: Vec<u8>,
}

impl Connection {
    pub fn get_id(&self, index: usize) -> ConnectionId {
        u64::from(self.generation) << 32 | index as u64
    }

    pub fn open(
        &mut self,
        now: Instant,
        index: usize,
        settings: &ClientSettings,
        transport: &mut impl Transport,
    ) {
        (self.is_open, self.last_progress_at) = (true, now);
        transport.open_connection(self.get_id(index), &self.address);
        // A server of another cluster executes none of the calls that follow.
        if let Some(cluster) = settings.cluster.get_cluster() {
            encode_request(&mut self.output, &[CLUSTER_COMMAND, &cluster.to_string()]);
            self.expectations.push_back(Expectation::Handshake);
        }
        match &settings.credentials {
            Some(credentials) => credentials.write_auth_command(&mut self.output),
            None => encode_request(&mut self.output, &["PING"]),
        }
        self.expectations.push_back(Expectation::Handshake);
    }

    pub fn flush_output(&mut self, index: usize, transport: &mut impl Transport) {
        if !self.output.is_empty() {
            let size = transport.write_connection(self.get_id(index), &self.output);
            self.output.drain(..size);
        }
    }

    /// Returns the oldest unfinished call.
    pub fn get_oldest_call(&self) -> Option<&StockCall> {
        match (self.unconfirmed_writes.first(), self.expectations.front()) {
            (Some((call, _)), _) | (None, Some(Expectation::Call(call))) => Some(call),
            _ => None,
        }
    }

    /// Marks the connection as closed, and returns its unfinished calls.
    pub fn reset(&mut self) -> Vec<StockCall> {
        let (pool_index, address) = (self.pool_index, std::mem::take(&mut self.address));
        let closed = Self { pool_index, address, generation: self.generation + 1, ..Self::default() };
        let previous = std::mem::replace(self, closed);
        let sent_calls = previous.expectations.into_iter().filter_map(|expectation| match expectation {
            Expectation::Call(call) => Some(call),
            _ => None,
        });
        previous.unconfirmed_writes.into_iter().map(|(call, _)| call).chain(sent_calls).collect()
    }
}
