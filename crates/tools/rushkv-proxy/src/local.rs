//! The commands that the proxy answers itself, as a standalone Redis server would. `CLUSTER` describes one shard, whose
//! slot map never changes, so a cluster library sees no redirect.

use rushkv_client::Client;
use rushkv_commands::{Command, SYNTAX_ERROR};
use rushkv_resp::Protocol;
use rushkv_resp::limits::{MAX_CLIENT_NAME_BYTES, check_limit};
use rushkv_server::{DEFAULT_USER_NAME, REDIS_VERSION, execute_single_shard_command, write_hello_reply};

use super::CommandResult;
use super::scripts::execute_script_command;
use super::session::Session;

impl Session {
    pub(super) async fn execute_auth(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let (user, password) = match *arguments {
            [_, password] => (DEFAULT_USER_NAME.as_bytes(), password),
            [_, user, password] => (user, password),
            _ => return Err(SYNTAX_ERROR.into()),
        };
        self.set_client(self.backends.authenticate_user(user, password).await?);
        self.create_writer().write_ok();
        Ok(())
    }

    pub(super) async fn execute_hello(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let protocol = match arguments.get(1).copied() {
            None => self.protocol,
            Some(b"2") => Protocol::Resp2,
            Some(b"3") => Protocol::Resp3,
            Some(_) => return Err("NOPROTO unsupported protocol version".into()),
        };
        let (mut client, mut name) = (None, None);
        let mut options = arguments.get(2..).unwrap_or_default();
        while let [option, values @ ..] = options {
            options = match (&option.to_ascii_lowercase()[..], values) {
                (b"auth", [user, password, rest @ ..]) => {
                    client = Some(self.backends.authenticate_user(user, password).await?);
                    rest
                }
                (b"setname", [value, rest @ ..]) => {
                    name = Some(value);
                    rest
                }
                _ => return Err("ERR Syntax error in HELLO option".into()),
            };
        }
        if client.is_none() && !self.is_authenticated() {
            return Err(
                "NOAUTH HELLO must be called with the client already authenticated, or with AUTH".into()
            );
        }
        name.map(|name| self.set_name(name)).transpose()?;
        if let Some(client) = client {
            self.set_client(client);
        }
        self.protocol = protocol;
        let id = self.id;
        write_hello_reply(&mut self.create_writer(), id, "standalone", None);
        Ok(())
    }

    /// Executes or refuses a command that neither has keys nor spans the cluster.
    pub(super) fn execute_local_command(&mut self, command: Command<'_>) -> CommandResult {
        let subcommand = command.arguments.get(1).map(|name| name.to_ascii_lowercase()).unwrap_or_default();
        let (id, name, address) = (self.id, self.name.clone(), self.advertised_address.clone());
        let mut writer = self.create_writer();
        match (command.spec.name, &subcommand[..], command.arguments) {
            ("client", b"id", [_, _]) => writer.write_unsigned(id),
            ("client", b"getname", [_, _]) => writer.write_optional_bulk((!name.is_empty()).then_some(&name)),
            ("client", b"setinfo", [_, _, _, _]) => writer.write_ok(),
            ("client", b"setname", [_, _, name]) => {
                self.set_name(name)?;
                self.create_writer().write_ok();
            }
            ("script", _, arguments) => execute_script_command(arguments, &mut writer)?,
            ("config", b"get", [_, _, _, ..]) => writer.write_map_header(0),
            ("info", _, _) => writer.write_verbatim(format!(
                "# Server\r\nredis_version:{REDIS_VERSION}\r\nserver_name:rushkv\r\nredis_mode:standalone\r\n\r\n\
                 # Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n\r\n\
                 # Cluster\r\ncluster_enabled:0\r\n"
            )),
            // An acknowledged write is on every member, and a configuration has at least one backup.
            ("wait", _, _) => writer.write_integer(1),
            ("cluster", _, arguments) => execute_single_shard_command(&address, arguments, &mut writer)?,
            ("asking" | "readonly" | "readwrite", _, _) => writer.write_ok(),
            (name, _, _) => {
                return Err(format!("ERR the proxy does not support this '{name}' command; send it to a server").into());
            }
        }
        Ok(())
    }

    fn set_client(&mut self, client: Client) {
        self.backends.record_login(self.id, client.clone());
        self.client = Some(client);
    }

    fn set_name(&mut self, name: &[u8]) -> CommandResult {
        check_limit("client name", name.len(), MAX_CLIENT_NAME_BYTES)?;
        if !name.iter().all(u8::is_ascii_graphic) {
            return Err("ERR Client names cannot contain spaces, newlines or special characters.".into());
        }
        self.name = name.to_vec();
        Ok(())
    }
}
