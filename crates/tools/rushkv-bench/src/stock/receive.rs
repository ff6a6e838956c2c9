//! The stock client's handling of replies.

use std::collections::BTreeSet;

use rushkv_client::{CallError, CallReply, Cause, ServerIndex, is_retryable_error, parse_moved_error};
use rushkv_resp::{Reply, parse_reply};
use rushkv_types::SLOT_COUNT;

use super::connection::{Expectation, StockCall};
use super::topology::parse_topology;
use super::{StockClient, TOPOLOGY_CONNECTION};
use crate::load_client::Completion;

impl StockClient {
    /// Processes every complete reply on the connection at `index`. An error means that it must be closed.
    pub(super) fn consume_replies(
        &mut self,
        index: usize,
        bytes: &[u8],
        complete: &mut impl Completion,
    ) -> Result<(), String> {
        let mut buffer = std::mem::take(&mut self.connections[index].input);
        let has_remainder = !buffer.is_empty();
        if has_remainder {
            buffer.extend_from_slice(bytes);
        }
        let input = if has_remainder { &buffer } else { bytes };
        let mut offset = 0;
        while let Some(length) = self.connections[index]
            .framer
            .find_reply_length(&input[offset..])
            .map_err(|error| error.to_string())?
        {
            self.handle_reply(index, &input[offset..offset + length], complete)?;
            offset += length;
        }
        if has_remainder {
            buffer.drain(..offset);
        } else {
            buffer.extend_from_slice(&bytes[offset..]);
        }
        self.connections[index].input = buffer;
        Ok(())
    }

    fn handle_reply(
        &mut self,
        index: usize,
        reply: &[u8],
        complete: &mut impl Completion,
    ) -> Result<(), String> {
        let pool_index = self.connections[index].pool_index.unwrap_or_default();
        let server = (pool_index / self.get_pools_per_server()) as ServerIndex;
        match self.connections[index].expectations.pop_front().ok_or("a reply answers no request")? {
            Expectation::Handshake if reply.starts_with(b"-") => return Err(describe_reply(reply)),
            Expectation::Handshake => {}
            Expectation::Topology => self.adopt_topology(&decode_reply(reply)?)?,
            Expectation::Call(call) if is_retryable_error(reply) => self.retry_call(call, reply),
            Expectation::Call(call) if self.is_durable_pool(pool_index) => {
                self.connections[index].unconfirmed_writes.push((call, reply.to_vec()));
            }
            Expectation::Call(call) => {
                self.call_count -= 1;
                complete(call.token, Ok(CallReply { bytes: reply, version: 0, server }));
            }
            Expectation::Durability => {
                let required_count = self.options.waitaof.map_or(0, i64::from);
                let is_durable = matches!(
                    decode_reply(reply)?.as_array(),
                    Some([Reply::Integer(1..), Reply::Integer(replica_count)]) if *replica_count >= required_count
                );
                let create_error =
                    || CallError::Uncertain(Cause::Refused(format!("WAITAOF: {}", describe_reply(reply))));
                for (call, bytes) in self.connections[index].unconfirmed_writes.drain(..) {
                    self.call_count -= 1;
                    let reply = CallReply { bytes: &bytes, version: 0, server };
                    complete(call.token, is_durable.then_some(reply).ok_or_else(create_error));
                }
            }
        }
        Ok(())
    }

    /// Follows a `MOVED` that changes the slot map at once. Any other refusal waits for the next tick.
    fn retry_call(&mut self, call: StockCall, reply: &[u8]) {
        self.retry_count += 1;
        self.last_obstacle = describe_reply(reply);
        self.needs_topology = true;
        if let Some((slot, address)) = parse_moved_error(&reply[1..]) {
            let server = self.intern_server(address);
            if std::mem::replace(&mut self.slot_owners[usize::from(slot)], server) != server {
                return self.route_call(call);
            }
        }
        self.delayed_calls.push(call);
    }

    fn adopt_topology(&mut self, reply: &Reply<'_>) -> Result<(), String> {
        let ranges = parse_topology(reply, &self.connections[TOPOLOGY_CONNECTION].address)?;
        if self.slot_owners.is_empty() {
            let slot_count: usize = ranges.iter().map(|(slots, _)| slots.clone().count()).sum();
            if slot_count < SLOT_COUNT as usize {
                return Err(format!("the slot map covers {slot_count} of {SLOT_COUNT} slots"));
            }
            let server_count = ranges.iter().map(|(_, address)| address).collect::<BTreeSet<_>>().len();
            let pool_count = self.thread_count * server_count * self.get_pools_per_server();
            self.connections_per_pool =
                self.options.connections.map_or(1, |count| count.get().div_ceil(pool_count));
            self.slot_owners = vec![0; SLOT_COUNT as usize];
        }
        for (slots, address) in ranges {
            let server = self.intern_server(&address);
            slots.for_each(|slot| self.slot_owners[slot] = server);
        }
        let connection = &mut self.connections[TOPOLOGY_CONNECTION];
        self.connections_to_close.push(connection.get_id(TOPOLOGY_CONNECTION));
        connection.reset();
        Ok(())
    }
}

fn decode_reply(bytes: &[u8]) -> Result<Reply<'_>, String> {
    let (reply, _) =
        parse_reply(bytes).map_err(|error| error.to_string())?.ok_or("the reply is incomplete")?;
    Ok(reply)
}

fn describe_reply(bytes: &[u8]) -> String {
    bytes.strip_prefix(b"-").unwrap_or(bytes).trim_ascii_end().escape_ascii().to_string()
}
