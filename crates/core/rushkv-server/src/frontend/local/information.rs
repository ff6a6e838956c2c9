//! Commands that report on the server: INFO, CONFIG GET, TIME, SLOWLOG and RKV.HOT.

use std::fmt::Write;

use rushkv_commands::match_glob;
use rushkv_resp::limits::{MAX_VALUE_BYTES, check_limit};

use super::{CommandResult, Invocation, parse_integer_argument};
use crate::admin::slow_log::SLOW_LOG_CAPACITY;
use crate::frontend::topology::split_address;
use crate::{Server, ServerStatistics};

/// The Redis version whose commands the server implements. Clients select features by it.
pub const REDIS_VERSION: &str = "7.2.4";

/// The number of entries that SLOWLOG GET and RKV.HOT return by default.
const DEFAULT_ENTRY_COUNT: usize = 10;

macro_rules! list_fields {
    ($($name:literal: $value:expr),* $(,)?) => { vec![$(($name, $value.to_string())),*] };
}

type Fields = Vec<(&'static str, String)>;

pub(super) fn run_info(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let is_named = |name: &str| {
        call.arguments[1..].iter().any(|argument| argument.eq_ignore_ascii_case(name.as_bytes()))
    };
    let includes_all =
        call.arguments.len() == 1 || ["all", "default", "everything"].into_iter().any(is_named);
    let mut text = String::new();
    for (title, fields) in list_sections(server, &server.get_statistics()) {
        if includes_all || is_named(title) {
            let _ = write!(text, "{}# {title}\r\n", if text.is_empty() { "" } else { "\r\n" });
            fields.iter().for_each(|(name, value)| text.extend([name, ":", value, "\r\n"]));
        }
    }
    call.writer.write_verbatim(text);
    Ok(())
}

fn list_sections(server: &Server, statistics: &ServerStatistics) -> [(&'static str, Fields); 9] {
    let ServerStatistics { counters, store, .. } = statistics;
    let (settings, member) = (&server.settings, server.replicator.get_member());
    let server_fields = list_fields! {
        "redis_version": REDIS_VERSION,
        "server_name": "rushkv",
        "rushkv_version": env!("CARGO_PKG_VERSION"),
        "redis_mode": "cluster",
        "process_id": settings.process_id,
        "run_id": format!("{}{:024x}", member.store, member.incarnation),
        "tcp_port": split_address(&settings.replication.info.client_address).1,
        "availability_zone": settings.replication.info.zone,
        "uptime_in_seconds": server.started_at.map_or(0, |start| (server.now - start).as_secs()),
    };
    let client_fields = list_fields! {
        "connected_clients": statistics.connection_count,
        "maxclients": settings.max_connections,
        "blocked_clients": server.waiting.blocked.get_request_count(),
    };
    let memory_fields = list_fields! {
        "used_memory": store.used_bytes + statistics.client_buffer_bytes,
        "maxmemory": 0,
        "maxmemory_policy": "noeviction",
    };
    let statistics_fields = list_fields! {
        "total_connections_received": counters.accepted_connections,
        "total_commands_processed": counters.commands,
        "total_net_input_bytes": counters.input_bytes,
        "total_net_output_bytes": statistics.output_bytes,
        "rejected_connections": counters.rejected_connections,
        "expired_keys": store.swept_key_count,
        "evicted_keys": 0,
    };
    let keyspace = format!("keys={},expires={},avg_ttl=0", statistics.key_count, store.expiring_key_count);
    let mut keyspace_fields = list_fields! { "db0": keyspace };
    keyspace_fields.retain(|_| statistics.key_count > 0);
    let metrics = statistics.list_metrics().into_iter().map(|metric| (metric.name, metric.value.to_string()));
    let is_new = |(name, _): &(&str, String)| !statistics_fields.iter().any(|field| field.0 == *name);
    let own_fields = metrics.filter(is_new).collect();
    [
        ("Server", server_fields),
        ("Clients", client_fields),
        ("Memory", memory_fields),
        ("Persistence", list_fields! { "loading": 0, "aof_enabled": 1 }),
        ("Stats", statistics_fields),
        ("Replication", list_fields! { "role": "master", "connected_slaves": 0, "master_repl_offset": 0 }),
        ("Cluster", list_fields! { "cluster_enabled": 1 }),
        ("RushKV", own_fields),
        ("Keyspace", keyspace_fields),
    ]
}

/// The patterns of `CONFIG GET` are matched on the event loop.
const MAX_CONFIG_PATTERN_BYTES: usize = 16 << 10;

pub(super) fn run_config(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let ("get", patterns @ [_, ..]) = (&*call.get_subcommand(), &call.arguments[2..]) else {
        return Err(call.create_subcommand_error(&["get"]));
    };
    check_limit("pattern", patterns.iter().map(|pattern| pattern.len()).sum(), MAX_CONFIG_PATTERN_BYTES)?;
    let mut parameters = list_fields! {
        "appendfsync": "always",
        "appendonly": "yes",
        "availability-zone": server.settings.replication.info.zone,
        "cluster-enabled": "yes",
        "databases": 1,
        "maxclients": server.settings.max_connections,
        "maxmemory": 0,
        "maxmemory-clients": server.settings.client_buffer_bytes,
        "maxmemory-policy": "noeviction",
        "notify-keyspace-events": "",
        "proto-max-bulk-len": MAX_VALUE_BYTES,
        "save": "",
        "slowlog-log-slower-than": server.settings.slow_log_threshold.as_micros(),
        "slowlog-max-len": SLOW_LOG_CAPACITY,
        "timeout": 0,
    };
    parameters.retain(|(name, _)| {
        patterns.iter().any(|pattern| match_glob(&pattern.to_ascii_lowercase(), name.as_bytes()))
    });
    call.writer.write_map_header(parameters.len());
    for (name, value) in parameters {
        call.writer.write_bulk(name);
        call.writer.write_bulk(value);
    }
    Ok(())
}

pub(super) fn run_slowlog(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    match (&*call.get_subcommand(), &call.arguments[2..]) {
        ("get", count @ ([] | [_])) => {
            server.slow_log.write_entries(&mut call.writer, parse_entry_count(count)?)
        }
        ("len", []) => call.writer.write_unsigned(server.slow_log.get_entry_count() as u64),
        ("reset", []) => {
            server.slow_log.clear_entries();
            call.writer.write_ok();
        }
        _ => return Err(call.create_subcommand_error(&["get", "len", "reset"])),
    }
    Ok(())
}

/// Runs `RKV.HOT (KEYS | PARTITIONS) [count]`. Each entry is an item and its requests per second.
pub(super) fn run_hot(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    fn write_rates<T>(
        call: &mut Invocation<'_>,
        rates: Vec<(T, u64)>,
        write_item: fn(&mut Invocation<'_>, T),
    ) -> CommandResult {
        let entry_count = parse_entry_count(&call.arguments[2..])?.min(rates.len());
        call.writer.write_array_header(entry_count);
        for (item, rate) in rates.into_iter().take(entry_count) {
            call.writer.write_array_header(2);
            write_item(call, item);
            call.writer.write_unsigned(rate);
        }
        Ok(())
    }
    match (&*call.get_subcommand(), call.arguments.len()) {
        ("keys", ..=3) => write_rates(call, server.hot_keys.estimate_key_rates(server.now), |call, key| {
            call.writer.write_bulk(key)
        }),
        ("partitions", ..=3) => {
            let rates = server.hot_keys.estimate_partition_rates(server.now);
            write_rates(call, rates, |call, partition| call.writer.write_unsigned(partition.0.into()))
        }
        _ => Err(call.create_subcommand_error(&["keys", "partitions"])),
    }
}

/// Parses an optional count, where -1 means all.
fn parse_entry_count(arguments: &[&[u8]]) -> CommandResult<usize> {
    match arguments.first().map(|count| parse_integer_argument(count)).transpose()? {
        None => Ok(DEFAULT_ENTRY_COUNT),
        Some(-1) => Ok(usize::MAX),
        Some(count) => count.try_into().map_err(|_| "ERR count should be greater than or equal to -1".into()),
    }
}
