//! The watches and the queued commands of a connection.
//!
//! `WATCH` reads the versions of its keys, and `EXEC` carries them as conditions, so no write has to look for connections that watch it.

use std::ops::Range;

use rushkv_commands::{Command, CommandError, resolve_command};
use rushkv_resp::limits::{MAX_REQUEST_BYTES, MAX_TRANSACTION_COMMANDS, check_limit};
use rushkv_resp::native::Watches;
use rushkv_resp::{Arguments, ParsedRequest, RequestParser, append_arguments};
use rushkv_types::{Slot, Version};

use crate::CommandResult;

/// The size that a watched key is charged toward the limit of a request, besides its bytes.
const WATCH_OVERHEAD_BYTES: usize = 40;
/// A batch may hold the longest transaction and a few further commands.
const MAX_CALL_COMMANDS: usize = MAX_TRANSACTION_COMMANDS + 4_096;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// Before `MULTI`.
    #[default]
    Watching,
    Queuing,
    /// A command has been refused after `MULTI`.
    Aborted,
}

/// A transaction before its `EXEC`.
#[derive(Default)]
pub struct Transaction<WatchState> {
    phase: Phase,
    /// The encoding of [`Watches`].
    watches: Vec<u8>,
    /// The size of the watches, as charged toward the limit of a request.
    charged_bytes: usize,
    /// The queued commands.
    frames: Vec<u8>,
    pub(crate) command_count: usize,
    /// The first key of the queued commands other than `PUBLISH`.
    first_data_key: Option<Box<[u8]>>,
    /// The ranges of `frames` that hold a `PUBLISH`, until [`Self::bind_publications`].
    publish_ranges: Vec<Range<usize>>,
    /// Whether a queued command [involves pub/sub](rushkv_commands::CommandSpec::involves_pubsub), and whether one is `PUBLISH`.
    pub(crate) may_publish: bool,
    has_publish: bool,
    /// The committed version of the partition at the first `WATCH`. See [`rushkv_commands::Watch::partition_version`].
    pub partition_version: Option<Version>,
    /// What the endpoint keeps for the watches. It ends with them.
    pub watch_state: WatchState,
}

impl<WatchState: Default> Transaction<WatchState> {
    pub(crate) fn new_aborted() -> Self {
        Self { phase: Phase::Aborted, ..Self::default() }
    }

    #[inline]
    pub(crate) fn is_queuing(&self) -> bool {
        self.phase != Phase::Watching
    }

    /// Returns whether `EXEC` will fail because a command has been refused.
    pub fn is_aborted(&self) -> bool {
        self.phase == Phase::Aborted
    }

    /// Returns whether a key is watched.
    pub fn has_watches(&self) -> bool {
        !self.watches.is_empty()
    }

    /// Returns whether a queued command has keys.
    pub fn has_keys(&self) -> bool {
        self.has_publish || self.first_data_key.is_some()
    }

    /// Returns whether only the channels of `PUBLISH` give the transaction a slot. A watch that it has lost can be in any other.
    pub fn is_bound_by_channels(&self) -> bool {
        self.has_publish && self.first_data_key.is_none() && !self.has_watches()
    }

    /// Returns each watched key with its version.
    pub fn get_watches(&self) -> Watches<'_> {
        Watches::from_valid_bytes(&self.watches)
    }

    /// Returns the queued commands, for [`visit_commands`].
    pub fn get_frames(&self) -> &[u8] {
        &self.frames
    }

    /// Removes and returns the queued commands.
    pub fn take_frames(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.frames)
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.watches.capacity() + self.frames.capacity() + size_of_val(&*self.publish_ranges)
    }

    /// Makes `EXEC` fail unless `key`, which is one of an [`crate::Action::Watch`], is still at `version`.
    pub fn add_watch(&mut self, key: &[u8], version: Version) {
        Watches::append_watch(&mut self.watches, key, version);
    }

    /// Removes the latest watches, whose encoding has `byte_count` bytes, because their `WATCH` has failed.
    pub fn remove_watches(&mut self, byte_count: usize) {
        self.watches.truncate(self.watches.len() - byte_count);
    }

    pub(crate) fn reserve_watches(&mut self, keys: &[&[u8]]) -> CommandResult {
        let previous_bytes = if self.has_watches() { self.charged_bytes } else { 0 };
        let charged_bytes =
            previous_bytes + keys.iter().map(|key| WATCH_OVERHEAD_BYTES + key.len()).sum::<usize>();
        check_limit("watch list", charged_bytes, MAX_REQUEST_BYTES)?;
        self.charged_bytes = charged_bytes;
        Ok(())
    }

    pub(crate) fn begin_queuing(&mut self) {
        self.phase = Phase::Queuing;
    }

    pub(crate) fn queue_command(&mut self, command: Command<'_>, frame: &[u8]) -> CommandResult {
        if !command.spec.is_executable() {
            return Err("ERR Command not allowed inside a transaction".into());
        }
        if !self.is_aborted() {
            check_limit("transaction", self.frames.len() + frame.len(), MAX_REQUEST_BYTES)?;
            check_command_count(self.command_count + 1, MAX_TRANSACTION_COMMANDS)?;
            self.command_count += 1;
            self.frames.extend_from_slice(frame);
            self.may_publish |= command.spec.involves_pubsub;
            if command.spec.name == "publish" {
                self.has_publish = true;
                self.publish_ranges.push(self.frames.len() - frame.len()..self.frames.len());
            } else if self.first_data_key.is_none() {
                self.first_data_key = command.get_keys().first().map(|&key| key.into());
            }
        }
        Ok(())
    }

    /// Moves each `PUBLISH` into the slot of the transaction, whose next command must be `EXEC`. A second call does nothing.
    pub fn bind_publications(&mut self) -> CommandResult {
        if !self.publish_ranges.is_empty() {
            let key = self.get_watches().next().map(|(key, _)| key).or(self.first_data_key.as_deref());
            self.frames = crate::publications::bind_publications(&self.frames, &self.publish_ranges, key)?;
            self.publish_ranges = Vec::new();
        }
        Ok(())
    }
}

/// Parses and resolves the concatenated RESP arrays in `frames`, and calls `visit` with the commands.
/// One command needs no allocation.
#[inline]
pub fn visit_commands<T>(mut frames: &[u8], visit: impl FnOnce(&[Command<'_>]) -> T) -> CommandResult<T> {
    if frames.is_empty() {
        return Ok(visit(&[]));
    }
    // One flat list keeps the memory of a transaction of many short commands proportional to its size.
    let mut arguments = Arguments::new();
    append_arguments(&mut arguments, take_frame(&mut frames)?);
    if frames.is_empty() {
        return Ok(visit(&[resolve_command(&arguments)?]));
    }
    let mut boundaries = vec![0, arguments.len()];
    while !frames.is_empty() {
        check_command_count(boundaries.len(), MAX_CALL_COMMANDS)?;
        append_arguments(&mut arguments, take_frame(&mut frames)?);
        boundaries.push(arguments.len());
    }
    let commands = boundaries.windows(2).map(|bounds| resolve_command(&arguments[bounds[0]..bounds[1]]));
    Ok(visit(&commands.collect::<CommandResult<Vec<_>>>()?))
}

#[inline]
fn check_command_count(command_count: usize, max_count: usize) -> CommandResult {
    match command_count <= max_count {
        true => Ok(()),
        false => {
            Err(format!("ERR the transaction exceeds the limit of {MAX_TRANSACTION_COMMANDS} commands")
                .into())
        }
    }
}

#[inline]
fn take_frame<'a>(frames: &mut &'a [u8]) -> CommandResult<&'a [u8]> {
    match RequestParser::default().parse_request(frames) {
        Ok(ParsedRequest::Request { length, .. }) if frames[0] == b'*' => {
            Ok(frames.split_off(..length).expect("the parser consumed this many bytes"))
        }
        Ok(ParsedRequest::Oversized { error, .. }) => Err(error.into()),
        Ok(_) => Err("ERR Protocol error: a call must consist of complete, non-empty RESP arrays".into()),
        Err(error) => Err(format!("ERR {error}").into()),
    }
}

/// Returns the one slot that `slot` and `other_slot` name, if any.
#[inline]
pub fn merge_slots(slot: Option<Slot>, other_slot: Option<Slot>) -> CommandResult<Option<Slot>> {
    match (slot, other_slot) {
        (Some(slot), Some(other_slot)) if slot != other_slot => Err(CommandError::CROSS_SLOT),
        _ => Ok(slot.or(other_slot)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME: &[u8] = b"*2\r\n$3\r\nGET\r\n$1\r\na\r\n";

    #[test]
    fn a_transaction_beyond_the_command_limit_is_refused() {
        let (mut transaction, arguments) = (Transaction::<()>::default(), [&b"GET"[..], b"a"]);
        let command = resolve_command(&arguments).unwrap();
        (0..MAX_TRANSACTION_COMMANDS).for_each(|_| transaction.queue_command(command, FRAME).unwrap());
        assert_eq!(visit_commands(transaction.get_frames(), |commands| commands.len()).unwrap(), 100_000);
        let queue_error = transaction.queue_command(command, FRAME).unwrap_err();
        let call_error = visit_commands(&FRAME.repeat(400_000), |_| ()).unwrap_err();
        for error in [queue_error, call_error] {
            assert!(format!("{error:?}").contains("exceeds the limit of 100000 commands"), "{error:?}");
        }
    }
}
