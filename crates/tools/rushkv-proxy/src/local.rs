//! The commands that the proxy answers itself, as a standalone Redis server would. `CLUSTER` describes one shard, whose
//! slot map never changes, so a cluster library sees no redirect.

use rushkv_commands::Command;
use rushkv_resp::ReplyWriter;
use rushkv_server::execute_single_shard_command;
use rushkv_session::{Action, Information, Login};

use super::CommandResult;
use super::scripts::execute_script_command;
use super::session::Session;

impl Session {
    pub(super) async fn execute_login(&mut self, login: Login<'_>) -> CommandResult {
        if let Some((user, password)) = login.credentials {
            let client = self.backends.authenticate_user(user, password).await?;
            self.backends.record_login(self.state.id, client.clone(), user);
            self.client = Some(client);
        }
        let mut writer = ReplyWriter::new(&mut self.reply, self.state.protocol);
        self.state.complete_login(login, self.client.is_some(), &self.endpoint, &mut writer)
    }

    /// Performs an `action` that needs no call, or else returns it.
    pub(super) fn perform_local_action<'a>(
        &mut self,
        command: Command<'_>,
        action: Action<'a, ()>,
    ) -> CommandResult<Option<Action<'a, ()>>> {
        let writer = &mut ReplyWriter::new(&mut self.reply, self.state.protocol);
        match action {
            Action::None | Action::PermitBackupReads => {}
            Action::Reset => {
                self.backends.remove_login(self.state.id);
                self.client = self.backends.get_default_client();
            }
            Action::Close => {
                self.watches.end_watch();
                self.is_closing = true;
            }
            Action::DescribeClient => {
                let (user_name, age) =
                    (self.backends.get_user_name(self.state.id), self.watches.get_connection_age());
                writer.write_verbatim(
                    self.state.format_client(&self.peer_address, &user_name, age.as_secs()) + "\n",
                );
            }
            Action::DescribeEndpoint(names) => Information::new(&self.endpoint).write_sections(names, writer),
            Action::ListParameters(patterns) => self.endpoint.write_parameters(patterns, Vec::new(), writer),
            Action::Cluster(command) => {
                execute_single_shard_command(&self.advertised_address, command, writer)
            }
            Action::Delegate if command.spec.name == "script" => {
                execute_script_command(command.arguments, writer)?
            }
            Action::Delegate => {
                let name = command.spec.name;
                return Err(format!(
                    "ERR the proxy does not support this '{name}' command; send it to a server"
                )
                .into());
            }
            Action::Execute
            | Action::Commit(_)
            | Action::Watch(_)
            | Action::Login(_)
            | Action::Wait(_)
            | Action::Keyspace(_) => return Ok(Some(action)),
        }
        Ok(None)
    }
}
