//! Blocking commands, as pops that do not block and reads that do.
//!
//! A pop that waited on a server could still take an item after its client had left. So the proxy waits with
//! `RKV.AWAIT`, which it can abandon and repeat at any time, and pops with an ordinary exactly-once write.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use rushkv_client::{CallError, Cause, Client, Request};
use rushkv_commands::{BlockingCondition, Command};
use rushkv_resp::{Protocol, Reply, ReplyWriter, encode_request};
use rushkv_types::Slot;

use super::{CommandResult, convert_call_error};

/// The longest `RKV.AWAIT`. With a failover, it still ends within the call timeout.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(4);
/// The pause after a wait that has failed, for example because a server has too many.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// One blocking command of a connection.
pub struct BlockedCommand<'a> {
    pub client: &'a Client,
    pub protocol: Protocol,
    /// Is set before each poll once the connection's input has ended.
    pub is_input_closed: &'a Cell<bool>,
}

impl BlockedCommand<'_> {
    /// Returns the reply to `command`, which is encoded in `frame`.
    pub async fn execute_command(&self, command: Command<'_>, frame: &[u8]) -> CommandResult<Vec<u8>> {
        let BlockingCondition { keys, timeout } =
            command.get_blocking_condition().expect("the command can block");
        let slot = command.compute_slot()?.ok_or("ERR the command names no key")?;
        if command.get_inner_command().is_some() {
            let name = command.spec.name;
            return Err(format!(
                "ERR the proxy cannot block inside '{name}'; it pops exactly once by itself"
            )
            .into());
        }
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            if let Some(reply) = self.attempt_command(slot, command, frame).await? {
                return Ok(reply);
            }
            if !self.wait_for_keys(slot, &keys, deadline).await {
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, self.protocol).write_null_array();
                return Ok(reply);
            }
        }
    }

    /// Runs the command in a transaction, where it does not block. Returns its reply unless that is null.
    async fn attempt_command(
        &self,
        slot: Slot,
        command: Command<'_>,
        frame: &[u8],
    ) -> CommandResult<Option<Vec<u8>>> {
        let request = Request {
            slot,
            is_write: command.is_write(),
            is_transaction: true,
            is_resp3: self.protocol == Protocol::Resp3,
            commands: frame,
            ..Request::default()
        };
        let bytes = self.client.submit_request(request).await.map_err(convert_call_error)?.bytes;
        Ok(match bytes.strip_prefix(b"*1\r\n") {
            Some(b"*-1\r\n" | b"$-1\r\n" | b"_\r\n") => None,
            Some(reply) => Some(reply.to_vec()),
            None => Some(bytes),
        })
    }

    /// Returns true when the command should run again, and false at `deadline` or when the client has left.
    async fn wait_for_keys(&self, slot: Slot, keys: &[&[u8]], deadline: Option<Instant>) -> bool {
        let mut wait = pin!(async {
            loop {
                let duration = deadline.map_or(MAX_WAIT_DURATION, |deadline| {
                    deadline.saturating_duration_since(Instant::now()).min(MAX_WAIT_DURATION)
                });
                if duration.is_zero() {
                    return false;
                }
                let (mut commands, seconds) = (Vec::new(), duration.as_secs_f64().to_string());
                encode_request(&mut commands, &[&[&b"RKV.AWAIT"[..]], keys, &[seconds.as_bytes()]].concat());
                let request = Request { slot, commands: &commands, ..Request::default() };
                match self
                    .client
                    .get_waiting_client()
                    .submit_request(request)
                    .await
                    .map(|response| response.decode_reply())
                {
                    Ok(Some(Reply::Null)) => {}
                    Ok(Some(Reply::Bulk(_))) => return true,
                    // The next attempt reports a refusal that lasts.
                    Ok(_) | Err(CallError::NotApplied(Cause::Refused(_))) => {
                        tokio::time::sleep(RETRY_DELAY).await;
                        return true;
                    }
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        });
        poll_fn(
            |context| {
                if self.is_input_closed.get() { Poll::Ready(false) } else { wait.as_mut().poll(context) }
            },
        )
        .await
    }
}
