//! Commands about connections: the handshake, authentication and CLIENT.

use std::fmt::Write;

use rushkv_commands::SYNTAX_ERROR;
use rushkv_resp::native;
use rushkv_session::{Login, format_argument};
use rushkv_types::driver::ConnectionId;

use super::information::describe_endpoint;
use super::{CommandResult, Invocation, parse_integer_argument};
use crate::frontend::connection::{Barrier, Connection, Identity};
use crate::frontend::users::authenticate_user;
use crate::{Server, UserRole};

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
    let clock =
        crate::compat::write_deadlines::ConnectionClock::new(server.arrival_clock.adjust_time(server.now));
    let connection = server.get_caller(call);
    (connection.is_native, connection.clock) = (is_native, clock);
    Ok(())
}

pub(super) fn run_login(server: &mut Server, call: &mut Invocation<'_>, login: Login<'_>) -> CommandResult {
    if let Some((name, password)) = login.credentials {
        authenticate_caller(server, call, name, password)?;
    }
    let connection = server.clients.modify_connection(call.connection).expect("the caller is connected");
    let is_authenticated = connection.identity != Identity::Unauthenticated;
    connection.session.complete_login(
        login,
        is_authenticated,
        &describe_endpoint(&server.settings),
        &mut call.writer,
    )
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
    let has_fixed_user = server.has_fixed_user(call.connection);
    let connection = server.get_caller(call);
    if (connection.session.subscriber.is_some() || has_fixed_user)
        && connection.identity != Identity::User(user_index)
    {
        return Err(rushkv_session::USER_CHANGE_ERROR.into());
    }
    server.clients.set_identity(call.connection, Identity::User(user_index), server.now);
    Ok(())
}

/// Runs `CLIENT LIST` or `CLIENT KILL`.
pub(super) fn run_client(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    if call.get_subcommand() == "kill" {
        return kill_clients(server, call, &call.arguments[2..]);
    }
    server.check_role(call.caller.identity, UserRole::Admin, "client|list")?;
    call.writer.write_verbatim(format_clients(server, |_| true));
    Ok(())
}

/// Returns one line per selected connection, in id order.
pub(super) fn format_clients(server: &Server, is_selected: impl Fn(ConnectionId) -> bool) -> String {
    let mut connections: Vec<_> =
        server.clients.iter_connections().filter(|(id, _)| is_selected(*id)).collect();
    connections.sort_by_key(|(id, _)| *id);
    let mut text = String::new();
    for (_, connection @ Connection { description, session, .. }) in connections {
        let (user_name, age) =
            (server.get_user_name(connection.identity), server.now - description.connected_at);
        let _ = writeln!(
            text,
            "{} idle={} qbuf={} omem={} tot-mem={} native={} parked={}",
            session.format_client(&description.address, user_name, age.as_secs()),
            (server.now - description.last_input_at).as_secs(),
            connection.input.len(),
            connection.get_reply_bytes(),
            connection.compute_charge().total_bytes,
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
