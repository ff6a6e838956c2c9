//! Commands about connections: the handshake, authentication and CLIENT.

use std::fmt::Write;

use rushkv_commands::SYNTAX_ERROR;
use rushkv_resp::limits::MAX_CLIENT_NAME_BYTES;
use rushkv_resp::{Protocol, ReplyWriter, native, parse_integer};
use rushkv_types::driver::ConnectionId;

use super::information::REDIS_VERSION;
use super::{CommandResult, Invocation, format_argument, parse_integer_argument};
use crate::frontend::connection::{Barrier, Connection, Identity};
use crate::frontend::users::authenticate_user;
use crate::{DEFAULT_USER_NAME, Server, UserRole};

pub(super) fn run_quit(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let connection = server.get_caller(call);
    (connection.transaction, connection.barrier) = (None, Barrier::Closing);
    call.writer.write_ok();
    Ok(())
}

pub(super) fn run_reset(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let connection = server.get_caller(call);
    (connection.transaction, connection.protocol) = (None, Protocol::Resp2);
    connection.description.name.clear();
    connection.is_read_only = false;
    server.clients.set_identity(call.connection, server.get_initial_identity(), server.now);
    call.writer.write_simple("RESET");
    Ok(())
}

/// Replies with the cluster id. If an argument names another one, no later command of the connection is executed.
pub(super) fn run_cluster_check(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let cluster = server.replicator.get_cluster().map(|cluster| cluster.to_string());
    let result = match (cluster, &call.arguments[1..]) {
        (None, _) => Err("CLUSTERDOWN this server has not joined a cluster".to_owned()),
        (Some(cluster), []) => Ok(cluster),
        (Some(cluster), [expected]) if expected.eq_ignore_ascii_case(cluster.as_bytes()) => Ok(cluster),
        (Some(cluster), [expected]) => Err(format!(
            "WRONGCLUSTER this server belongs to cluster {cluster}, not {}",
            format_argument(expected)
        )),
        _ => Err("ERR wrong number of arguments for 'rkv.cluster' command".to_owned()),
    };
    if result.is_err() && call.arguments.len() > 1 {
        server.get_caller(call).barrier = Barrier::Closing;
    }
    call.writer.write_simple(&result?);
    Ok(())
}

pub(super) fn run_native_handshake(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    // A client keeps its calls queued until the handshake succeeds. It would otherwise retry each of them.
    server.get_partition_count()?;
    let wall_time = server.replicator.get_wall_time(server.now);
    let is_native = native::write_handshake_reply(call.writer.buffer, call.arguments[1], wall_time);
    server.get_caller(call).is_native = is_native;
    Ok(())
}

pub(super) fn run_auth(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    match *call.arguments {
        [_, password] => authenticate_caller(server, call, DEFAULT_USER_NAME.as_bytes(), password)?,
        [_, name, password] => authenticate_caller(server, call, name, password)?,
        _ => return Err(SYNTAX_ERROR.into()),
    }
    call.writer.write_ok();
    Ok(())
}

fn authenticate_caller(
    server: &mut Server,
    call: &Invocation<'_>,
    name: &[u8],
    password: &[u8],
) -> CommandResult {
    if server.settings.users.is_empty() {
        return Err("ERR AUTH called without any password configured for the default user. \
                    Are you sure your configuration is correct?"
            .into());
    }
    let Some(user_index) = authenticate_user(&server.settings.users, name, password) else {
        server.counters.authentication_failures += 1;
        return Err("WRONGPASS invalid username-password pair or user is disabled.".into());
    };
    server.clients.set_identity(call.connection, Identity::User(user_index), server.now);
    Ok(())
}

pub(super) fn run_hello(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let protocol = match call.arguments.get(1).map(|version| parse_integer(version)) {
        None => call.writer.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err("NOPROTO unsupported protocol version".into()),
        Some(None) => return Err("ERR Protocol version is not an integer or out of range".into()),
    };
    let (mut credentials, mut client_name) = (None, None);
    let mut options = call.arguments.get(2..).unwrap_or_default();
    while let [option, values @ ..] = options {
        options = match values {
            [name, password, rest @ ..] if option.eq_ignore_ascii_case(b"auth") => {
                credentials = Some((name, password));
                rest
            }
            [name, rest @ ..] if option.eq_ignore_ascii_case(b"setname") => {
                client_name = Some(parse_name("Client names", name)?);
                rest
            }
            _ => return Err(format!("ERR Syntax error in HELLO option '{}'", format_argument(option)).into()),
        };
    }
    if let Some((name, password)) = credentials {
        authenticate_caller(server, call, name, password)?;
    }
    let connection = server.get_caller(call);
    if connection.identity == Identity::Unauthenticated {
        return Err(
            "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO \
                    <proto> AUTH <user> <pass> option can be used to authenticate the client and select the \
                    RESP protocol version at the same time"
                .into(),
        );
    }
    if let Some(name) = client_name {
        connection.description.name = name;
    }
    (connection.protocol, call.writer.protocol) = (protocol, protocol);
    write_hello_reply(
        &mut call.writer,
        call.connection,
        "cluster",
        Some(&server.settings.replication.info.zone),
    );
    Ok(())
}

/// Writes the reply to `HELLO`. `mode` is `cluster` or `standalone`.
pub fn write_hello_reply(
    writer: &mut ReplyWriter<'_>,
    connection: ConnectionId,
    mode: &str,
    zone: Option<&str>,
) {
    writer.write_map_header(7 + usize::from(zone.is_some()));
    ["server", "rushkv", "version", REDIS_VERSION, "proto"].iter().for_each(|text| writer.write_bulk(text));
    writer.write_unsigned(if writer.is_resp3() { 3 } else { 2 });
    writer.write_bulk("id");
    writer.write_unsigned(connection);
    ["mode", mode, "role", "master", "modules"].iter().for_each(|text| writer.write_bulk(text));
    writer.write_array_header(0);
    zone.into_iter().flat_map(|zone| ["availability_zone", zone]).for_each(|text| writer.write_bulk(text));
}

fn parse_name(subject: &str, name: &[u8]) -> CommandResult<String> {
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err(format!("ERR {subject} cannot contain spaces, newlines or special characters.").into());
    }
    if name.len() > MAX_CLIENT_NAME_BYTES {
        return Err(format!(
            "ERR name of {} bytes exceeds the limit of {MAX_CLIENT_NAME_BYTES} bytes",
            name.len()
        )
        .into());
    }
    Ok(String::from_utf8_lossy(name).into_owned())
}

pub(super) fn run_client(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let description = &mut server.get_caller(call).description;
    match (&*call.get_subcommand(), &call.arguments[2..]) {
        ("id", []) => call.writer.write_unsigned(call.connection),
        ("getname", []) if description.name.is_empty() => call.writer.write_null(),
        ("getname", []) => call.writer.write_bulk(&description.name),
        ("setname", [name]) => {
            description.name = parse_name("Client names", name)?;
            call.writer.write_ok();
        }
        ("setinfo", [attribute, value]) => {
            let attribute = format_argument(attribute);
            let field = match &*attribute.to_ascii_lowercase() {
                "lib-name" => &mut description.library_name,
                "lib-ver" => &mut description.library_version,
                _ => return Err(format!("ERR Unrecognized option '{attribute}'").into()),
            };
            *field = parse_name(&attribute, value)?;
            call.writer.write_ok();
        }
        ("info", []) => call.writer.write_verbatim(format_clients(server, |id| id == call.connection)),
        ("list", []) => {
            server.check_role(call.caller.identity, UserRole::Admin, "client|list")?;
            call.writer.write_verbatim(format_clients(server, |_| true));
        }
        ("kill", filters @ [_, ..]) => kill_clients(server, call, filters)?,
        _ => {
            return Err(call
                .create_subcommand_error(&["getname", "id", "info", "kill", "list", "setinfo", "setname"]));
        }
    }
    Ok(())
}

/// Returns one line per selected connection, in id order.
fn format_clients(server: &Server, is_selected: impl Fn(ConnectionId) -> bool) -> String {
    let mut connections: Vec<_> =
        server.clients.iter_connections().filter(|(id, _)| is_selected(*id)).collect();
    connections.sort_by_key(|(id, _)| *id);
    let mut text = String::new();
    for (id, connection @ Connection { description, .. }) in connections {
        let _ = writeln!(
            text,
            "id={id} addr={} name={} age={} idle={} flags={} db=0 qbuf={} omem={} tot-mem={} user={} resp={} \
             lib-name={} lib-ver={} native={} parked={}",
            description.address,
            description.name,
            (server.now - description.connected_at).as_secs(),
            (server.now - description.last_input_at).as_secs(),
            if connection.is_read_only { 'r' } else { 'N' },
            connection.input.len(),
            connection.get_reply_bytes(),
            connection.get_memory_bytes(),
            server.get_user_name(connection.identity),
            if connection.protocol == Protocol::Resp3 { 3 } else { 2 },
            description.library_name,
            description.library_version,
            u8::from(connection.is_native),
            connection.parked_count,
        );
    }
    text
}

/// Runs `CLIENT KILL address` or `CLIENT KILL (ID id | ADDR address | USER name)...`. The caller is skipped.
fn kill_clients(server: &mut Server, call: &mut Invocation<'_>, arguments: &[&[u8]]) -> CommandResult {
    server.check_role(call.caller.identity, UserRole::Admin, "client|kill")?;
    let address_filter = [[b"addr".as_slice(), arguments[0]]];
    let filters = match arguments.as_chunks() {
        ([], [_]) => &address_filter,
        (filters, []) => filters,
        _ => return Err(SYNTAX_ERROR.into()),
    };
    let mut selected: Vec<_> =
        server.clients.iter_connections().filter(|(id, _)| *id != call.connection).collect();
    for &[name, value] in filters {
        match &*name.to_ascii_lowercase() {
            b"id" => {
                let expected_id = parse_integer_argument(value)?;
                selected.retain(|(id, _)| *id == expected_id as ConnectionId);
            }
            b"addr" => selected.retain(|(_, connection)| connection.description.address.as_bytes() == value),
            b"user" => selected
                .retain(|(_, connection)| server.get_user_name(connection.identity).as_bytes() == value),
            _ => return Err(SYNTAX_ERROR.into()),
        }
    }
    let ids: Vec<_> = selected.into_iter().map(|(id, _)| id).collect();
    ids.iter().for_each(|&id| server.clients.close_connection(call.host, id));
    match (arguments.len(), ids.len()) {
        (1, 0) => return Err("ERR No such client".into()),
        (1, _) => call.writer.write_ok(),
        (_, killed_count) => call.writer.write_unsigned(killed_count as u64),
    }
    Ok(())
}
