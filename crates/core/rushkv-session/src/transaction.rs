//! The watches and the queued commands of a connection.
//!
//! `WATCH` reads the versions of its keys, and `EXEC` carries them as conditions, so no write has to look for connections that watch it.

use rushkv_commands::{Command, CommandError, resolve_command};
use rushkv_resp::limits::{MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::native::Watches;
use rushkv_resp::{Arguments, ParsedRequest, RequestParser, split_arguments};
use rushkv_types::{Slot, Version};

use crate::CommandResult;

/// The size that a watched key is charged toward the limit of a request, besides its bytes.
const WATCH_OVERHEAD_BYTES: usize = 40;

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
    has_keys: bool,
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
        self.has_keys
    }

    /// Returns each watched key with its version.
    pub fn get_watches(&self) -> Watches<'_> {
        Watches::from_valid_bytes(&self.watches)
    }

    /// Returns the queued commands, for [`visit_commands`].
    pub fn get_frames(&self) -> &[u8] {
        &self.frames
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.watches.capacity() + self.frames.capacity()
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
            self.frames.extend_from_slice(frame);
            self.has_keys = self.has_keys || !command.get_keys().is_empty();
            self.may_publish |= command.spec.involves_pubsub;
            self.has_publish |= command.spec.name == "publish";
        }
        Ok(())
    }

    /// Moves each `PUBLISH` into the slot of the transaction.
    pub(crate) fn bind_publications(&mut self) -> CommandResult {
        if self.has_publish {
            let watched_key = self.get_watches().next().map(|(key, _)| key);
            self.frames = crate::publications::bind_publications(&self.frames, watched_key)?;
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
    let first_arguments = take_arguments(&mut frames)?;
    if frames.is_empty() {
        return Ok(visit(&[resolve_command(&first_arguments)?]));
    }
    // One flat list keeps the memory of a transaction of many short commands proportional to its size.
    let (mut boundaries, mut arguments) = (vec![0, first_arguments.len()], first_arguments);
    while !frames.is_empty() {
        arguments.extend_from_slice(&take_arguments(&mut frames)?);
        boundaries.push(arguments.len());
    }
    let commands = boundaries.windows(2).map(|bounds| resolve_command(&arguments[bounds[0]..bounds[1]]));
    Ok(visit(&commands.collect::<CommandResult<Vec<_>>>()?))
}

#[inline]
fn take_arguments<'a>(frames: &mut &'a [u8]) -> CommandResult<Arguments<'a>> {
    match RequestParser::default().parse_request(frames) {
        Ok(ParsedRequest::Request { length, .. }) if frames[0] == b'*' => {
            Ok(split_arguments(frames.split_off(..length).expect("the parser consumed this many bytes")))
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
