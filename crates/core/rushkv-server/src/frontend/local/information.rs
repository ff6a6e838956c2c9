//! Commands that report on the server: INFO, CONFIG GET, SLOWLOG and RKV.HOT.

use rushkv_resp::ReplyWriter;
use rushkv_session::{COMMAND_STATISTICS_TITLE, Endpoint, Information, list_fields};

use super::{CommandResult, Invocation, parse_integer_argument};
use crate::admin::slow_log::SLOW_LOG_CAPACITY;
use crate::frontend::topology::split_address;
use crate::{Server, ServerSettings, ServerStatistics};

/// The number of entries that SLOWLOG GET and RKV.HOT return by default.
const DEFAULT_ENTRY_COUNT: usize = 10;

pub(super) fn describe_endpoint(settings: &ServerSettings) -> Endpoint<'_> {
    Endpoint {
        is_cluster_node: true,
        zone: Some(&settings.replication.info.zone),
        max_connections: settings.max_connections,
        client_buffer_bytes: settings.client_buffer_bytes,
        event_flags: settings.event_flags,
    }
}

pub(super) fn build_information(server: &Server) -> Information {
    let statistics @ ServerStatistics { counters, store, .. } = &server.get_statistics();
    let (settings, member) = (&server.settings, server.replicator.get_member());
    let server_fields = list_fields! {
        "process_id": settings.process_id,
        "run_id": format!("{}{:024x}", member.store, member.incarnation),
        "tcp_port": split_address(&settings.replication.info.client_address).1,
        "availability_zone": settings.replication.info.zone,
        "uptime_in_seconds": server.started_at.map_or(0, |start| (server.now - start).as_secs()),
    };
    let client_fields = list_fields! {
        "connected_clients": statistics.connection_count,
        "blocked_clients": server.waiting.blocked.get_request_count(),
    };
    let memory_fields = list_fields! {
        "used_memory": store.used_bytes + statistics.client_buffer_bytes,
    };
    let statistics_fields = list_fields! {
        "total_connections_received": counters.accepted_connections,
        "total_commands_processed": counters.commands,
        "total_net_input_bytes": counters.input_bytes,
        "total_net_output_bytes": statistics.output_bytes,
        "rejected_connections": counters.rejected_connections,
        "expired_keys": store.swept_key_count,
    };
    let keyspace = format!("keys={},expires={},avg_ttl=0", statistics.key_count, store.expiring_key_count);
    let mut keyspace_fields = list_fields! { "db0": keyspace };
    keyspace_fields.retain(|_| statistics.key_count > 0);
    let metrics = statistics.list_metrics().into_iter().map(|metric| (metric.name, metric.value.to_string()));
    let is_new = |(name, _): &(&str, String)| !statistics_fields.iter().any(|field| field.0 == *name);
    let own_fields = metrics.filter(is_new).collect();
    let mut information = Information::new(&describe_endpoint(settings));
    information.add_fields("Server", server_fields);
    information.add_fields("Clients", client_fields);
    information.add_fields("Memory", memory_fields);
    information.add_fields("Stats", statistics_fields);
    information.add_fields("RushKV", own_fields);
    information
        .add_fields(COMMAND_STATISTICS_TITLE, server.clients.scheduler.accounts.list_command_statistics());
    information.add_fields("Keyspace", keyspace_fields);
    information
}

pub(super) fn write_parameters(server: &Server, patterns: &[&[u8]], writer: &mut ReplyWriter<'_>) {
    let own_parameters = list_fields! {
        "slowlog-log-slower-than": server.settings.slow_log_threshold.as_micros(),
        "slowlog-max-len": SLOW_LOG_CAPACITY,
    };
    describe_endpoint(&server.settings).write_parameters(patterns, own_parameters, writer);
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
