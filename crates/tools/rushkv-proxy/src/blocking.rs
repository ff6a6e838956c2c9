//! Blocking commands, as pops that do not block and reads that do.
//!
//! A pop that waited on a server could still take an item after its client had left. So the proxy waits with
//! `RKV.AWAIT`, which it can abandon and repeat at any time, and pops with an ordinary exactly-once write.

use std::cell::Cell;
use std::future::poll_fn;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use rushkv_client::{CallError, Cause, Client, Delivery, Request};
use rushkv_commands::{Command, resolve_command};
use rushkv_resp::{Protocol, ReplyWriter, split_arguments};
use rushkv_types::Slot;
use tokio::time::Instant;

use super::{CommandResult, convert_call_error};

/// The error of a write that does not start because its client may have left.
pub const INPUT_ENDED_ERROR: &str =
    "ERR the client ended its input while the command waited; it was not applied";
pub const STOPPING_ERROR: &str = "TIMEDOUT the proxy is stopping; the command was not applied";
const UNREADABLE_INPUT_ERROR: &str =
    "TIMEDOUT --memory has no room for the requests behind this blocked command; it was not applied";

/// The number of [`BlockedClient`] values in all threads.
static BLOCKED_CLIENT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns the number of connections whose blocking command has found no data and has not ended.
pub fn count_blocked_clients() -> usize {
    BLOCKED_CLIENT_COUNT.load(Relaxed)
}

/// Counts toward [`count_blocked_clients`] until it is dropped.
struct BlockedClient;

impl BlockedClient {
    fn new() -> Self {
        BLOCKED_CLIENT_COUNT.fetch_add(1, Relaxed);
        Self
    }
}

impl Drop for BlockedClient {
    fn drop(&mut self) {
        BLOCKED_CLIENT_COUNT.fetch_sub(1, Relaxed);
    }
}

/// What the connection knows about its client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum InputState {
    #[default]
    Open,
    /// Backpressure may hide the end of the input. The command may wait, but not pop after a wait.
    Unknown,
    /// The state has stayed unknown after a wait, for lack of memory for the input. The command fails.
    Unreadable,
    /// The proxy is stopping. The current attempt may finish, but the command may not wait.
    Stopping,
    /// The command may neither pop nor wait. The items of an attempt in progress are put back.
    Ended,
}

/// The progress of a blocking command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BlockingPhase {
    Attempt,
    Waiting,
    /// The keys are ready. The next attempt starts once the input is known to be open.
    Woken,
}

/// One blocking command of a connection.
pub struct BlockedCommand<'a> {
    pub client: &'a Client,
    pub protocol: Protocol,
    /// Is updated before each poll.
    pub input_state: &'a Cell<InputState>,
    pub phase: &'a Cell<BlockingPhase>,
    /// Receives the items of the attempt that has replied.
    pub delivery: &'a Cell<Option<Delivery>>,
    /// Whether the command has ended early because of `input_state`.
    pub was_interrupted: bool,
}

impl BlockedCommand<'_> {
    /// Returns the reply to `command`, which is encoded in `frame`.
    pub async fn execute_command(&mut self, command: Command<'_>, frame: &[u8]) -> CommandResult<Vec<u8>> {
        let slot = command.compute_slot()?.ok_or("ERR the command names no key")?;
        if command.get_inner_command().is_some() {
            let name = command.spec.name;
            return Err(format!(
                "ERR the proxy cannot block inside '{name}'; it pops exactly once by itself"
            )
            .into());
        }
        let resolved_frame = self.client.resolve_last_ids(slot, command).await.map_err(convert_call_error)?;
        let frame = resolved_frame.as_deref().unwrap_or(frame);
        let arguments = split_arguments(frame);
        let condition = resolve_command(&arguments)?.get_blocking_condition().expect("the command can block");
        let mut attempted_at = Instant::now();
        let deadline = condition.timeout.and_then(|timeout| attempted_at.checked_add(timeout));
        let mut blocked_client = None;
        loop {
            if let Some(reply) = self.attempt_command(slot, command, frame).await? {
                return Ok(reply);
            }
            self.phase.set(BlockingPhase::Waiting);
            blocked_client.get_or_insert_with(BlockedClient::new);
            let wait = async {
                let is_ready = self
                    .client
                    .wait_for_condition(slot, &condition, attempted_at, deadline)
                    .await
                    .map_err(convert_call_error)?;
                if is_ready && command.is_write() {
                    self.phase.set(BlockingPhase::Woken);
                    self.wait_for_input_state(|state| {
                        matches!(state, InputState::Open | InputState::Unreadable)
                    })
                    .await;
                    if self.input_state.get() == InputState::Unreadable {
                        return Err(UNREADABLE_INPUT_ERROR.into());
                    }
                    self.phase.set(BlockingPhase::Attempt);
                }
                CommandResult::Ok(is_ready)
            };
            let is_ready = tokio::select! {
                biased;
                () = self.wait_for_input_state(|state| matches!(state, InputState::Stopping | InputState::Ended)) => None,
                is_ready = wait => Some(is_ready?),
            };
            self.was_interrupted = is_ready.is_none();
            // Null would state that the timeout has passed.
            let Some(is_ready) = is_ready else {
                let is_stopping = self.input_state.get() == InputState::Stopping;
                return Err(if is_stopping { STOPPING_ERROR } else { INPUT_ENDED_ERROR }.into());
            };
            if !is_ready {
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, self.protocol).write_null_array();
                return Ok(reply);
            }
            attempted_at = Instant::now();
        }
    }

    fn wait_for_input_state(&self, is_expected: fn(InputState) -> bool) -> impl Future<Output = ()> {
        poll_fn(move |_| if is_expected(self.input_state.get()) { Poll::Ready(()) } else { Poll::Pending })
    }

    /// Runs the command in a transaction, where it does not block. Returns its reply unless that is null.
    async fn attempt_command(
        &mut self,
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
        let result = if request.is_write && self.input_state.get() == InputState::Ended {
            Err(CallError::NotApplied(Cause::Abandoned))
        } else {
            let abandonment = self.wait_for_input_state(|state| state == InputState::Ended);
            self.client.execute_deliverable_request(request, abandonment).await
        };
        self.was_interrupted = matches!(
            result,
            Err(CallError::NotApplied(Cause::Abandoned) | CallError::Uncertain(Cause::Abandoned))
        );
        let (response, delivery) = result.map_err(convert_call_error)?;
        self.delivery.set(delivery);
        let reply = response.into_command_reply();
        Ok(Some(reply).filter(|reply| !matches!(&reply[..], b"*-1\r\n" | b"$-1\r\n" | b"_\r\n")))
    }
}
