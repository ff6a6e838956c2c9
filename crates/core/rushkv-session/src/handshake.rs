//! `AUTH` and `HELLO`.

use rushkv_commands::{Command, SYNTAX_ERROR};
use rushkv_resp::{Protocol, ReplyWriter, parse_integer};

use crate::client::parse_name;
use crate::information::REDIS_VERSION;
use crate::{CommandResult, Endpoint, Session, format_argument};

/// The user that `AUTH password` names.
pub const DEFAULT_USER_NAME: &str = "default";
/// The reply to a command that [`needs_authentication`] before it.
pub const NOT_AUTHENTICATED_ERROR: &str = "NOAUTH Authentication required.";

/// Returns whether an unauthenticated connection must not run `command`.
#[inline]
pub fn needs_authentication(command: Command<'_>) -> bool {
    !matches!(command.spec.name, "auth" | "hello" | "quit" | "reset" | "rkv.cluster")
}

/// A valid `AUTH` or `HELLO`.
pub struct Login<'a> {
    /// The user name and the password.
    pub credentials: Option<(&'a [u8], &'a [u8])>,
    /// Present for `HELLO`.
    protocol: Option<Protocol>,
    client_name: Option<String>,
}

impl<'a> Login<'a> {
    pub(crate) fn parse_auth(arguments: &[&'a [u8]]) -> CommandResult<Self> {
        let credentials = match *arguments {
            [_, password] => (DEFAULT_USER_NAME.as_bytes(), password),
            [_, name, password] => (name, password),
            _ => return Err(SYNTAX_ERROR.into()),
        };
        Ok(Self { credentials: Some(credentials), protocol: None, client_name: None })
    }

    pub(crate) fn parse_hello(arguments: &[&'a [u8]], current_protocol: Protocol) -> CommandResult<Self> {
        let protocol = match arguments.get(1).map(|version| parse_integer(version)) {
            None => current_protocol,
            Some(Some(2)) => Protocol::Resp2,
            Some(Some(3)) => Protocol::Resp3,
            Some(Some(_)) => return Err("NOPROTO unsupported protocol version".into()),
            Some(None) => return Err("ERR Protocol version is not an integer or out of range".into()),
        };
        let mut login = Self { credentials: None, protocol: Some(protocol), client_name: None };
        let mut options = arguments.get(2..).unwrap_or_default();
        while let [option, values @ ..] = options {
            options = match values {
                [name, password, rest @ ..] if option.eq_ignore_ascii_case(b"auth") => {
                    login.credentials = Some((name, password));
                    rest
                }
                [name, rest @ ..] if option.eq_ignore_ascii_case(b"setname") => {
                    login.client_name = Some(parse_name("Client names", name)?);
                    rest
                }
                _ => {
                    return Err(
                        format!("ERR Syntax error in HELLO option '{}'", format_argument(option)).into()
                    );
                }
            };
        }
        Ok(login)
    }
}

impl<WatchState> Session<WatchState> {
    /// Applies `login`, whose credentials the `endpoint` has accepted, and writes its reply.
    pub fn complete_login(
        &mut self,
        login: Login<'_>,
        is_authenticated: bool,
        endpoint: &Endpoint<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult {
        if !is_authenticated {
            return Err("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO \
                        <proto> AUTH <user> <pass> option can be used to authenticate the client and select the \
                        RESP protocol version at the same time"
                .into());
        }
        let Some(protocol) = login.protocol else {
            writer.write_ok();
            return Ok(());
        };
        if let Some(name) = login.client_name {
            self.name = name;
        }
        (self.protocol, writer.protocol) = (protocol, protocol);
        writer.write_map_header(7 + usize::from(endpoint.zone.is_some()));
        ["server", "rushkv", "version", REDIS_VERSION, "proto"]
            .iter()
            .for_each(|text| writer.write_bulk(text));
        writer.write_unsigned(self.get_protocol_version());
        writer.write_bulk("id");
        writer.write_unsigned(self.id);
        ["mode", endpoint.get_mode(), "role", "master", "modules"]
            .iter()
            .for_each(|text| writer.write_bulk(text));
        writer.write_array_header(0);
        endpoint
            .zone
            .into_iter()
            .flat_map(|zone| ["availability_zone", zone])
            .for_each(|text| writer.write_bulk(text));
        Ok(())
    }

    pub(crate) fn get_protocol_version(&self) -> u64 {
        if self.protocol == Protocol::Resp3 { 3 } else { 2 }
    }
}
