//! The unfinished single-slot commands of one connection.
//!
//! Replies are in request order. Commands on one slot take effect in order, also across failovers, because
//! each is sent only after the previous one has its reply. Commands on different slots run concurrently, as
//! they do in Redis Cluster, so a deferred command does not delay the start of those behind it.

use std::collections::VecDeque;

use rushkv_client::{Client, PendingCall, Request};
use rushkv_resp::ReplyWriter;
use rushkv_types::Slot;

use super::convert_call_error;

const MAX_COMMAND_COUNT: usize = 128;

enum Stage {
    /// It waits for an earlier command on its slot. The request's `commands` are held beside it.
    Deferred(Box<(Client, Request<'static>, Vec<u8>)>),
    Sent(PendingCall),
}

/// Commands in request order. The first command of each slot has been sent.
#[derive(Default)]
pub struct Pipeline(VecDeque<(Slot, Stage)>);

impl Pipeline {
    /// Returns whether a reply must be collected before the next request is added.
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_COMMAND_COUNT
    }

    /// Sends or defers `request`, which is not a transaction.
    pub fn add_request(&mut self, client: &Client, request: Request<'_>) {
        let Request { slot, is_write, is_resp3, commands, .. } = request;
        let stage = if self.0.iter().any(|(earlier_slot, _)| *earlier_slot == slot) {
            let header = Request { slot, is_write, is_resp3, ..Request::default() };
            Stage::Deferred(Box::new((client.clone(), header, commands.to_vec())))
        } else {
            Stage::Sent(client.submit_request(request))
        };
        self.0.push_back((slot, stage));
    }

    /// Waits for the oldest command and writes its reply. Returns false if there is no command.
    pub async fn collect_reply(&mut self, writer: &mut ReplyWriter<'_>) -> bool {
        let Some((slot, stage)) = self.0.pop_front() else { return false };
        let Stage::Sent(call) = stage else { unreachable!("the oldest command of slot {slot} is deferred") };
        match call.await {
            Ok(response) => writer.write_raw(&response.bytes),
            Err(error) => writer.write_error(convert_call_error(error)),
        }
        if let Some((_, stage)) = self.0.iter_mut().find(|(later_slot, _)| *later_slot == slot)
            && let Stage::Deferred(deferred) = stage
        {
            let (client, header, commands) = &**deferred;
            *stage = Stage::Sent(client.submit_request(Request { commands, ..*header }));
        }
        true
    }
}
