//! `DEL`, `UNLINK`, `EXISTS` and `TOUCH` with so many keys that they would delay other connections.
//!
//! Such a command runs alone on its connection. It yields while it groups its keys, and sends one command per slot,
//! with a bounded number of keys in flight. See `journal/client-isolation.md`.

use std::collections::VecDeque;

use rushkv_client::{CallError, Client, Request};
use rushkv_commands::{Command, CommandError};
use rushkv_resp::{encode_request, parse_integer};
use rushkv_types::{SLOT_COUNT, Slot, compute_slot};

use super::multi_key::build_partial_write_error;
use super::{CommandResult, UNEXPECTED_REPLY, convert_call_error};

/// The number of keys that are grouped between two yields, and the number from which no further call is sent.
pub const WINDOW_KEY_COUNT: usize = 4096;

/// Returns whether `command` must be passed to [`execute_long_count`].
#[inline]
pub fn is_long_count(command: Command<'_>) -> bool {
    command.arguments.len() > WINDOW_KEY_COUNT
        && matches!(command.spec.name, "del" | "unlink" | "exists" | "touch")
}

/// Returns the sum of the replies of all slots. After a failure, it sends no further call.
pub async fn execute_long_count(client: &Client, command: Command<'_>) -> CommandResult<i64> {
    let (name, keys) = command.arguments.split_at(1);
    let mut groups = vec![name.to_vec(); SLOT_COUNT as usize];
    for chunk in keys.chunks(WINDOW_KEY_COUNT) {
        chunk.iter().for_each(|key| groups[usize::from(compute_slot(key))].push(key));
        tokio::task::yield_now().await;
    }
    let mut groups = groups.into_iter().enumerate().filter(|(_, arguments)| arguments.len() > 1);
    let (mut calls, mut pending_key_count, is_write) = (VecDeque::new(), 0, command.is_write());
    let (mut sum, mut first_error, mut may_have_written) = (0, None, false);
    loop {
        while first_error.is_none()
            && pending_key_count < WINDOW_KEY_COUNT
            && let Some((slot, arguments)) = groups.next()
        {
            let mut commands = Vec::new();
            encode_request(&mut commands, &arguments);
            let request = Request { slot: slot as Slot, is_write, commands: &commands, ..Request::default() };
            calls.push_back((client.submit_request(request), arguments.len() - 1));
            pending_key_count += arguments.len() - 1;
        }
        let Some((call, key_count)) = calls.pop_front() else { break };
        pending_key_count -= key_count;
        let result = call.await;
        may_have_written |= matches!(result, Err(CallError::Uncertain(_)));
        match result.map_err(convert_call_error).and_then(|response| parse_count(&response.bytes)) {
            Ok(count) => (sum, may_have_written) = (sum + count, may_have_written || is_write),
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    match first_error {
        None => Ok(sum),
        Some(error) if may_have_written => Err(build_partial_write_error(error)),
        Some(error) => Err(error),
    }
}

fn parse_count(reply: &[u8]) -> CommandResult<i64> {
    match reply.trim_ascii_end() {
        [b':', digits @ ..] => Ok(parse_integer(digits).ok_or(UNEXPECTED_REPLY)?),
        [b'-', message @ ..] => Err(CommandError::from(String::from_utf8_lossy(message).into_owned())),
        _ => Err(UNEXPECTED_REPLY.into()),
    }
}
