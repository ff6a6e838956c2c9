//! A copy of a request that can be sent to another thread.

use std::ops::Range;
use std::sync::Arc;

use rushkv_resp::Protocol;
use rushkv_resp::native::{Batch, Envelope};
use rushkv_types::Version;

use crate::command::Command;
use crate::execute::{AwaitedKeys, BatchVersions, Request, RequestBody, RequestOptions, Watch};
use crate::handlers::blocking::BlockingMode;
use crate::publications::{Audience, ReceiverCounter};
use crate::scripting::{ScriptAccess, ScriptEngine};
use crate::spec::CommandSpec;

/// Received bytes that several threads can refer to.
#[derive(Clone, Debug)]
pub struct SharedBuffer(pub Arc<Vec<u8>>, Option<Arc<CommandIndex>>);

/// The parsed form of a buffer. Each field borrows from the next, and no reference leaves with the static lifetime.
#[derive(Debug)]
struct CommandIndex {
    commands: Vec<Command<'static>>,
    arguments: Vec<&'static [u8]>,
    _bytes: Arc<Vec<u8>>,
}

impl SharedBuffer {
    /// Returns a buffer without commands.
    pub fn new(bytes: Arc<Vec<u8>>) -> Self {
        Self(bytes, None)
    }

    /// Returns a buffer that keeps its parsed `commands`, whose arguments must be in `bytes`.
    pub fn with_commands(bytes: Arc<Vec<u8>>, commands: &[Command<'_>]) -> Self {
        let buffer = Self::new(bytes.clone());
        // SAFETY: the index holds a reference to the bytes, so they neither move nor change while it exists.
        let contents: &'static [u8] = unsafe { &*std::ptr::from_ref(bytes.as_slice()) };
        let mut arguments = Vec::with_capacity(commands.iter().map(|command| command.arguments.len()).sum());
        let ranges =
            commands.iter().flat_map(|command| command.arguments).map(|each| buffer.find_range(each));
        arguments.extend(ranges.map(|range| &contents[range.expect("bytes holds all arguments")]));
        // SAFETY: the index owns the vector and never changes it. Moving a vector does not move its elements.
        let mut remaining: &'static [&'static [u8]] = unsafe { &*std::ptr::from_ref(arguments.as_slice()) };
        let copy_command = |command: &Command<'_>| Command {
            spec: command.spec,
            arguments: remaining.split_off(..command.arguments.len()).expect("all arguments were copied"),
        };
        let commands = commands.iter().map(copy_command).collect();
        Self(buffer.0, Some(Arc::new(CommandIndex { commands, arguments, _bytes: bytes })))
    }

    /// Returns the commands of [`Self::with_commands`].
    #[inline]
    pub fn get_commands(&self) -> Option<&[Command<'_>]> {
        Some(&self.1.as_ref()?.commands)
    }

    /// Returns the memory of those commands, without the bytes.
    pub fn get_index_bytes(&self) -> usize {
        self.1.as_ref().map_or(0, |index| size_of_val(&*index.commands) + size_of_val(&*index.arguments))
    }

    /// Returns the range of the buffer that `part` borrows, if it borrows from it.
    #[inline]
    pub fn find_range(&self, part: &[u8]) -> Option<Range<usize>> {
        let start = part.as_ptr().addr().checked_sub(self.0.as_ptr().addr())?;
        Some(start..start + part.len()).filter(|range| range.end <= self.0.len())
    }
}

/// Replaces [`RequestOptions::awaited_keys`] in a copy, which another thread cannot read.
#[derive(Debug)]
struct AllKeys;

impl AwaitedKeys for AllKeys {
    fn contains_key(&self, _: &[u8]) -> bool {
        true
    }
}

/// A [`Request`] that owns its arguments.
pub struct OwnedRequest {
    buffer: SharedBuffer,
    /// The arguments of all commands, in `buffer`. This and `commands` are empty if that has the commands.
    argument_ranges: Vec<Range<u32>>,
    /// Each command and its number of arguments.
    commands: Vec<(&'static CommandSpec, usize)>,
    /// The key, key version and partition version of each watch, or `None` unless the request is a transaction.
    watches: Option<Vec<(Range<u32>, Version, Version)>>,
    /// The keys of `watches`.
    watched_keys: Vec<u8>,
    batch: Option<Batch>,
    envelope: Option<Envelope>,
    protocol: Protocol,
    blocking_mode: BlockingMode,
    pop_epoch: Option<rushkv_types::Epoch>,
    writes_receipt: bool,
    full_disk_error: Option<String>,
    has_lost_watch: bool,
    batch_versions: BatchVersions,
    has_awaited_keys: bool,
    requests_scripts: bool,
    receiver_counter: Option<Arc<dyn ReceiverCounter>>,
    receives_events: bool,
    /// The scripts that the commands name, and the key prefixes that restrict them.
    scripts: Option<(ScriptEngine, Vec<String>)>,
}

impl OwnedRequest {
    /// Copies `request`, except for arguments that are in [`RequestOptions::buffer`].
    pub fn new(request: &Request<'_>) -> Self {
        let (commands, watches, batch) = match &request.body {
            RequestBody::Command(command) => (std::slice::from_ref(command), None, None),
            RequestBody::Transaction { commands, watches } => (*commands, Some(*watches), None),
            RequestBody::Batch(commands, batch) => (*commands, None, Some(*batch)),
        };
        let is_parsed = request.options.buffer.is_some_and(|buffer| buffer.get_commands().is_some());
        let copied_commands = if is_parsed { &[] } else { commands };
        let mut argument_ranges =
            Vec::with_capacity(copied_commands.iter().map(|command| command.arguments.len()).sum());
        let mut copied_bytes = Vec::new();
        for argument in copied_commands.iter().flat_map(|command| command.arguments) {
            let range = match request.options.buffer {
                Some(buffer) => buffer.find_range(argument).expect("options.buffer holds all arguments"),
                None => {
                    copied_bytes.extend_from_slice(argument);
                    copied_bytes.len() - argument.len()..copied_bytes.len()
                }
            };
            argument_ranges.push(range.start as u32..range.end as u32);
        }
        let mut watched_keys = Vec::new();
        let copy_watch = |watch: &Watch<'_>| {
            let start = watched_keys.len() as u32;
            watched_keys.extend_from_slice(watch.key);
            (start..watched_keys.len() as u32, watch.key_version, watch.partition_version)
        };
        Self {
            buffer: request.options.buffer.cloned().unwrap_or_else(|| SharedBuffer::new(copied_bytes.into())),
            argument_ranges,
            commands: copied_commands.iter().map(|command| (command.spec, command.arguments.len())).collect(),
            watches: watches.map(|watches| watches.iter().map(copy_watch).collect()),
            watched_keys,
            batch,
            envelope: request.envelope,
            protocol: request.protocol,
            blocking_mode: request.options.blocking_mode,
            pop_epoch: request.options.pop_epoch,
            writes_receipt: request.options.writes_receipt,
            full_disk_error: request.options.full_disk_error.map(str::to_owned),
            has_lost_watch: request.options.has_lost_watch,
            has_awaited_keys: request.options.awaited_keys.is_some(),
            requests_scripts: request.options.requests_scripts,
            // The version of a job's write is fixed before it runs.
            batch_versions: match request.options.batch_versions {
                BatchVersions::Shared => BatchVersions::Shared,
                BatchVersions::Consecutive | BatchVersions::Single => BatchVersions::Single,
            },
            receiver_counter: request.options.audience.counter.cloned(),
            receives_events: request.options.audience.receives_events,
            scripts: request
                .options
                .scripts
                .map(|access| (access.engine.copy_for_commands(commands), access.key_prefixes.to_vec())),
        }
    }

    /// Calls `visit` with a request that equals the original one.
    pub fn visit_request<T>(&self, visit: impl FnOnce(&Request<'_>) -> T) -> T {
        let get_argument = |range: &Range<u32>| &self.buffer.0[range.start as usize..range.end as usize];
        let arguments: Vec<_> = self.argument_ranges.iter().map(get_argument).collect();
        let mut arguments = arguments.as_slice();
        let build_command = |&(spec, argument_count)| Command {
            spec,
            arguments: arguments.split_off(..argument_count).expect("all arguments were copied"),
        };
        let copied_commands: Vec<_> = self.commands.iter().map(build_command).collect();
        let commands = self.buffer.get_commands().unwrap_or(&copied_commands);
        let watches: Vec<_> = (self.watches.iter().flatten())
            .map(|&(ref range, key_version, partition_version)| Watch {
                key: &self.watched_keys[range.start as usize..range.end as usize],
                key_version,
                partition_version,
            })
            .collect();
        let body = match (&self.watches, self.batch) {
            (Some(_), _) => RequestBody::Transaction { commands, watches: &watches },
            (None, Some(batch)) => RequestBody::Batch(commands, batch),
            (None, None) => RequestBody::Command(commands[0]),
        };
        let scripts =
            self.scripts.as_ref().map(|(engine, key_prefixes)| ScriptAccess { engine, key_prefixes });
        let options = RequestOptions {
            blocking_mode: self.blocking_mode,
            pop_epoch: self.pop_epoch,
            writes_receipt: self.writes_receipt,
            scripts,
            buffer: None,
            full_disk_error: self.full_disk_error.as_deref(),
            has_lost_watch: self.has_lost_watch,
            batch_versions: self.batch_versions,
            awaited_keys: self.has_awaited_keys.then_some(&AllKeys),
            requests_scripts: self.requests_scripts,
            audience: Audience {
                counter: self.receiver_counter.as_ref(),
                receives_events: self.receives_events,
            },
        };
        visit(&Request { body, envelope: self.envelope, protocol: self.protocol, options })
    }
}
