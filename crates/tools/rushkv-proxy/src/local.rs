//! The commands that the proxy answers itself, as a standalone Redis server would. `CLUSTER` describes one shard, whose
//! slot map never changes, so a cluster library sees no redirect.

use rushkv_commands::Command;
use rushkv_pubsub::HubCommand;
use rushkv_resp::ReplyWriter;
use rushkv_server::execute_single_shard_command;
use rushkv_session::{Action, Endpoint, Information, Login, ReplyMode, USER_CHANGE_ERROR, list_fields};

use super::CommandResult;
use super::blocking::count_blocked_clients;
use super::pubsub::{get_event_flags, set_event_flags};
use super::scripts::execute_script_command;
use super::session::Session;
use super::socket::{CHUNK_BYTES, Output};

impl Session {
    pub(super) async fn execute_login(&mut self, login: Login<'_>) -> CommandResult {
        if let Some((user, password)) = login.credentials {
            let client = self.backends.authenticate_user(user, password).await?;
            if self.state.subscriber.is_some()
                && self.backends.get_user_name(self.state.id).as_bytes() != user
            {
                return Err(USER_CHANGE_ERROR.into());
            }
            self.backends.record_login(self.state.id, client.clone(), user);
            self.client = Some(client);
        }
        let mut writer = ReplyWriter::new(&mut self.reply, self.state.protocol);
        self.state.complete_login(login, self.client.is_some(), &self.endpoint, &mut writer)
    }

    /// Ends the subscriptions without replies.
    pub(super) fn end_subscriptions(&mut self) {
        if let Some(attachment) = self.attachment.take() {
            attachment.end_subscriptions(&mut self.state);
        }
    }

    /// Moves the output of the hub to `output`, until that has about `max_bytes`.
    #[inline]
    pub fn take_hub_output(&mut self, max_bytes: usize, output: &mut Output) {
        if let Some(attachment) = &self.attachment {
            attachment.take_output(
                &mut self.state,
                !self.requests.is_empty(),
                max_bytes.saturating_sub(output.get_byte_count()),
                output,
            );
            self.attachment.take_if(|_| self.state.subscriber.is_none());
        }
    }

    /// Moves the finished replies to `output`. A refusal waits for the reply of an earlier command in the hub.
    #[inline]
    pub fn collect_replies(&mut self, output: &mut Output) {
        if !self.state.has_pending_hub_reply() {
            self.requests.collect_replies(output);
        }
        if self.state.subscriber.is_some_and(|subscriber| subscriber.has_held_messages) {
            self.take_hub_output(CHUNK_BYTES, output);
        }
    }

    fn push_hub_command(&mut self, command: HubCommand) {
        // The hub's output is always sent, but the command ends a skip.
        self.requests.reply_mode.admit_reply();
        let (id, client) = (self.state.id, self.client.as_ref().expect("the connection is authenticated"));
        let attach =
            || self.backends.hubs.attach_connection(id, client.get_config(), self.backends.get_user_name(id));
        self.attachment.get_or_insert_with(attach).push_command(
            &mut self.state,
            command,
            client.reply_timeout,
        );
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
            Action::PubSub(command) => self.push_hub_command(command),
            Action::SetEventFlags(event_flags) => {
                set_event_flags(Some(self.backends.get_user_name(self.state.id)), event_flags);
                writer.write_ok();
            }
            Action::SetReplyMode(mode) => self.requests.reply_mode.set_mode(mode),
            Action::Reset => {
                self.requests.reply_mode = ReplyMode::On;
                self.end_subscriptions();
                self.backends.remove_login(self.state.id);
                self.client = self.backends.get_default_client();
            }
            Action::Close => {
                self.end_subscriptions();
                self.watches.end_watch();
                self.is_closing = true;
            }
            Action::DescribeClient => {
                let (user_name, age) =
                    (self.backends.get_user_name(self.state.id), self.watches.get_connection_age());
                writer.write_verbatim(
                    self.state.format_client(&self.peer_address, &user_name, age.as_secs())
                        + " idle=0 qbuf=0 omem=0 tot-mem=0\n",
                );
            }
            Action::DescribeEndpoint(names) => {
                let mut information = Information::new(&self.endpoint);
                information
                    .add_fields("Clients", list_fields! { "blocked_clients": count_blocked_clients() });
                information.write_sections(names, writer)
            }
            Action::ListParameters(patterns) => {
                let event_flags = get_event_flags(&self.backends.get_user_name(self.state.id));
                Endpoint { event_flags, ..self.endpoint }.write_parameters(patterns, Vec::new(), writer)
            }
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
