//! What scripts need from the server: `SCRIPT`, the caller's key prefixes, and a partition.

use rushkv_commands::{Command, RequestBody, ScriptAccess, ScriptEngine};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{PartitionId, Slot, get_slot_range};

use crate::executor::execution::Submission;
use crate::executor::request::{Operation, visit_commands};
use crate::frontend::clients::Clients;
use crate::frontend::connection::Identity;
use crate::frontend::local::{CommandResult, Invocation};
use crate::{Server, User, UserRole};

pub(crate) fn run_script(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    // The cache is shared by all users.
    if matches!(&*call.get_subcommand(), "flush" | "show") {
        server.check_role(
            call.caller.identity,
            UserRole::Admin,
            &format!("script|{}", call.get_subcommand()),
        )?;
    }
    server.scripts.execute_script_command(call.arguments, &mut call.writer)
}

#[inline]
fn has_script(commands: &[Command<'_>]) -> bool {
    commands.iter().any(|command| command.get_script_command().is_some())
}

/// Returns what the scripts in `body`, a request of `connection`, may use. Returns `None` if it has none.
#[inline]
pub(crate) fn get_script_access<'a>(
    engine: &'a ScriptEngine,
    (users, clients): (&'a [User], &Clients),
    connection: ConnectionId,
    body: RequestBody<'_>,
) -> Option<ScriptAccess<'a>> {
    if !has_script(body.get_commands()) {
        return None;
    }
    let key_prefixes = match clients.get_connection(connection)?.identity {
        Identity::Unauthenticated => return None,
        Identity::Unrestricted => &[][..],
        Identity::User(index) => &users[index].key_prefixes,
    };
    Some(ScriptAccess { engine, key_prefixes })
}

impl Server {
    /// Submits the script of a stock client that declares no key in the slot that it uses. Returns `None` if there is no such
    /// slot. A native client has routed its call already.
    #[cold]
    pub(crate) fn submit_keyless_script(
        &mut self,
        host: &mut dyn Host,
        submission: &Submission<'_>,
    ) -> Option<CommandResult> {
        let (Operation::Command, true) = (submission.operation, submission.origin.is_ordered()) else {
            return None;
        };
        let frames = &self
            .scripts
            .declare_first_key(submission.commands[0], self.replicator.get_wall_time(self.now))?;
        let result = visit_commands(frames, |commands| {
            let slot = self.validate_commands(
                self.get_identity(submission.origin.connection),
                Default::default(),
                commands,
            )?;
            self.submit_commands(host, slot, Submission { frames, commands, ..*submission })
        });
        Some(result.flatten())
    }

    /// Returns a slot of this server if `commands`, which have no keys, run a script. Such a script uses no data,
    /// but only a partition can move it from the event loop to a job.
    pub(crate) fn choose_script_slot(&self, commands: &[Command<'_>]) -> Option<Slot> {
        has_script(commands).then(|| {
            let partition_count = self.replicator.get_map().get_partition_count();
            self.iter_led_partitions(PartitionId::FIRST)
                .next()
                .map_or(0, |partition| get_slot_range(partition, partition_count).start)
        })
    }
}
