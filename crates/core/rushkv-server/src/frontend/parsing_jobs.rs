//! Parses and authorizes a request with very many arguments in a job, once for all its attempts.
//!
//! The request stays in the input of its connection meanwhile, so it ages like one that waits for turn budget, and no later
//! request passes it. The job reads a copy. The reasons are in `journal/long-requests.md`.

use std::sync::Arc;

use rushkv_commands::{Command, SharedBuffer};
use rushkv_resp::exceeds_argument_count;
use rushkv_types::Slot;
use rushkv_types::driver::{ConnectionId, Host, JobLane, JobOutput};

use crate::executor::request::{merge_slots, visit_commands};
use crate::frontend::connection::Barrier;
use crate::frontend::input::Caller;
use crate::frontend::local::CommandResult;
use crate::{Server, User};

/// The event loop parses this many arguments in about a millisecond.
const MAX_INLINE_ARGUMENTS: usize = 32_768;

/// The slot of the commands of a request, or the reason why they must not run.
pub(crate) type Authorization = CommandResult<Option<Slot>>;

/// The output of a job.
pub(crate) struct ParsedFrames {
    connection: ConnectionId,
    frames: Arc<Vec<u8>>,
    /// The user whose permissions were checked, or `None` without restrictions.
    user: Option<User>,
    result: CommandResult<(SharedBuffer, Authorization)>,
}

/// Returns whether the concatenated RESP arrays in `frames` are too many arguments for the event loop.
#[inline]
pub(crate) fn needs_parsing_job(frames: &[u8]) -> bool {
    exceeds_argument_count(frames, MAX_INLINE_ARGUMENTS)
}

fn authorize_commands(user: Option<&User>, commands: &[Command<'_>]) -> Authorization {
    commands.iter().try_fold(None, |slot, &command| {
        user.map_or(Ok(()), |user| user.check_command(command))?;
        merge_slots(slot, command.compute_slot()?)
    })
}

impl Server {
    /// Blocks the connection of `caller` until a job has parsed `frames`, unless one has. Returns whether it did.
    #[cold]
    pub(crate) fn await_parsing(&mut self, host: &mut dyn Host, caller: Caller, frames: &[u8]) -> bool {
        !caller.has_parsed_frames && self.start_parsing(host, caller, frames.to_vec())
    }

    /// Like [`Self::await_parsing`], for the queued commands if `command` is an `EXEC` and they need a job.
    #[inline]
    pub(crate) fn await_transaction_parsing(
        &mut self,
        host: &mut dyn Host,
        caller: Caller,
        command: Command<'_>,
    ) -> bool {
        if !caller.is_queuing || command.spec.name != "exec" || caller.has_parsed_frames {
            return false;
        }
        let connection = self.clients.modify_connection(caller.id).expect("the caller is connected");
        let transaction = (connection.session.transaction.as_mut())
            .filter(|each| !each.is_aborted() && needs_parsing_job(each.get_frames()));
        // The job must parse the frames that execute. `EXEC` reports an error of the binding.
        let frames =
            transaction.and_then(|each| each.bind_publications().ok().map(|()| each.get_frames().to_vec()));
        frames.is_some_and(|frames| self.start_parsing(host, caller, frames))
    }

    #[cold]
    fn start_parsing(&mut self, host: &mut dyn Host, caller: Caller, frames: Vec<u8>) -> bool {
        let Ok(user) = self.get_user(caller.identity).map(Option::<&User>::cloned) else { return false };
        let (connection, frames) = (caller.id, Arc::new(frames));
        self.clients.modify_connection(connection).expect("the caller is connected").barrier =
            Barrier::Parsing;
        host.count_event("server_request_parsed_in_job");
        // The lane of long requests can be occupied for seconds, and this delays all calls of a native connection.
        host.submit_job(
            JobLane::Read,
            Box::new(move |_| {
                let result = visit_commands(&frames, |commands| {
                    let buffer = SharedBuffer::with_commands(frames.clone(), commands);
                    (buffer, authorize_commands(user.as_ref(), commands))
                });
                Box::new(ParsedFrames { connection, frames, user, result })
            }),
        );
        self.now = host.read_clock();
        true
    }

    /// Lets the connection of a finished job continue. Returns any other `output`.
    pub(crate) fn handle_parsing_job(&mut self, output: JobOutput) -> Option<JobOutput> {
        let parsed = match output.downcast::<ParsedFrames>() {
            Ok(parsed) => parsed,
            Err(output) => return Some(output),
        };
        let connection = self.clients.modify_connection(parsed.connection)?;
        if connection.barrier == Barrier::Parsing {
            (connection.barrier, connection.parsed_frames) = (Barrier::None, Some(parsed));
        }
        None
    }

    /// Like [`visit_commands`], but uses the result of a job if the connection of `caller` has one for `frames`. `visit` must
    /// submit the frames that it receives.
    #[inline]
    pub(crate) fn visit_parsed_frames<T>(
        &mut self,
        caller: Caller,
        frames: &[u8],
        visit: impl FnOnce(&mut Self, &[u8], &[Command<'_>]) -> T,
    ) -> CommandResult<T> {
        let parsed = caller.has_parsed_frames.then(|| self.take_parsed_frames(caller, frames)).flatten();
        let Some(result) = parsed else {
            return visit_commands(frames, |commands| visit(self, frames, commands));
        };
        let (buffer, authorization) = result?;
        let shared_input = self.shared_input.replace(buffer.clone());
        self.parsed_request = Some((buffer.clone(), authorization));
        let output = visit(self, &buffer.0, buffer.get_commands().expect("the job has stored the commands"));
        (self.shared_input, self.parsed_request) = (shared_input, None);
        Ok(output)
    }

    /// Removes the result of the job of `caller`, and returns it unless the frames or the permissions have changed since.
    #[cold]
    fn take_parsed_frames(
        &mut self,
        caller: Caller,
        frames: &[u8],
    ) -> Option<CommandResult<(SharedBuffer, Authorization)>> {
        let parsed = self.clients.modify_connection(caller.id)?.parsed_frames.take()?;
        let is_current =
            self.get_user(caller.identity) == Ok(parsed.user.as_ref()) && **parsed.frames == *frames;
        is_current.then_some(parsed.result)
    }

    /// Returns the result of the job for all commands of the executing request, if `command` is one of them.
    #[inline]
    pub(crate) fn find_authorization(&self, command: Command<'_>) -> Option<Authorization> {
        let (buffer, authorization) = self.parsed_request.as_ref()?;
        buffer.find_range(command.arguments[0]).map(|_| authorization.clone())
    }
}
