//! A copy of a request that can be sent to another thread.

use rushkv_resp::Protocol;
use rushkv_resp::native::{Batch, Envelope};
use rushkv_types::Version;

use crate::command::Command;
use crate::execute::{Request, RequestBody, RequestOptions, Watch};
use crate::handlers::blocking::BlockingMode;
use crate::mutation::{read_bytes, write_bytes};
use crate::scripting::{ScriptAccess, ScriptEngine};
use crate::spec::CommandSpec;

/// A [`Request`] that owns its arguments.
pub struct OwnedRequest {
    /// The arguments of all commands, each preceded by its length.
    argument_bytes: Vec<u8>,
    /// Each command and its number of arguments.
    commands: Vec<(&'static CommandSpec, usize)>,
    /// The key, key version and partition version of each watch, or `None` unless the request is a transaction.
    watches: Option<Vec<(Vec<u8>, Version, Version)>>,
    batch: Option<Batch>,
    envelope: Option<Envelope>,
    protocol: Protocol,
    blocking_mode: BlockingMode,
    /// The scripts that the commands name, and the key prefixes that restrict them.
    scripts: Option<(ScriptEngine, Vec<String>)>,
}

impl OwnedRequest {
    /// Copies `request`.
    pub fn new(request: &Request<'_>) -> Self {
        let (commands, watches, batch) = match &request.body {
            RequestBody::Command(command) => (std::slice::from_ref(command), None, None),
            RequestBody::Transaction { commands, watches } => (*commands, Some(*watches), None),
            RequestBody::Batch(commands, batch) => (*commands, None, Some(*batch)),
        };
        let mut argument_bytes = Vec::new();
        for argument in commands.iter().flat_map(|command| command.arguments) {
            write_bytes(&mut argument_bytes, argument);
        }
        let copy_watch = |watch: &Watch<'_>| (watch.key.to_vec(), watch.key_version, watch.partition_version);
        Self {
            argument_bytes,
            commands: commands.iter().map(|command| (command.spec, command.arguments.len())).collect(),
            watches: watches.map(|watches| watches.iter().map(copy_watch).collect()),
            batch,
            envelope: request.envelope,
            protocol: request.protocol,
            blocking_mode: request.options.blocking_mode,
            scripts: request
                .options
                .scripts
                .map(|access| (access.engine.copy_for_commands(commands), access.key_prefixes.to_vec())),
        }
    }

    /// Returns whether the request runs a script.
    pub fn has_script(&self) -> bool {
        self.scripts.is_some()
    }

    /// Calls `visit` with a request that equals the original one.
    pub fn visit_request<T>(&self, visit: impl FnOnce(&Request<'_>) -> T) -> T {
        let mut input = self.argument_bytes.as_slice();
        let arguments: Vec<_> = std::iter::from_fn(|| read_bytes(&mut input)).collect();
        let mut arguments = arguments.as_slice();
        let build_command = |&(spec, argument_count)| Command {
            spec,
            arguments: arguments.split_off(..argument_count).expect("all arguments were copied"),
        };
        let commands: Vec<_> = self.commands.iter().map(build_command).collect();
        let watches: Vec<_> = (self.watches.iter().flatten())
            .map(|&(ref key, key_version, partition_version)| Watch { key, key_version, partition_version })
            .collect();
        let body = match (&self.watches, self.batch) {
            (Some(_), _) => RequestBody::Transaction { commands: &commands, watches: &watches },
            (None, Some(batch)) => RequestBody::Batch(&commands, batch),
            (None, None) => RequestBody::Command(commands[0]),
        };
        let scripts =
            self.scripts.as_ref().map(|(engine, key_prefixes)| ScriptAccess { engine, key_prefixes });
        let options = RequestOptions { blocking_mode: self.blocking_mode, scripts };
        visit(&Request { body, envelope: self.envelope, protocol: self.protocol, options })
    }
}
