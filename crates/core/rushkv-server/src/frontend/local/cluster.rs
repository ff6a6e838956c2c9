//! Commands about the cluster: topology, durability and administration.

use rushkv_replication::Verification;
use rushkv_resp::limits::check_limit;
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::driver::Host;
use rushkv_types::{PartitionId, StoreId, Version, compute_slot};

use super::{CommandResult, Invocation, parse_integer_argument};
use crate::Server;
use crate::compat::stock_redirects::matches_library;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin};
use crate::frontend::connection::Barrier;
use crate::frontend::topology::{TopologyReply, format_node_id};
use rushkv_types::control::MAX_MANAGER_COUNT;

/// The largest request that RKV.ADMIN forwards to the managers.
const MAX_ADMIN_REQUEST_BYTES: usize = 1 << 20;

pub(super) fn run_cluster(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let own_store = server.replicator.get_member().store;
    let subcommand = call.get_subcommand();
    if matches!(&*subcommand, "slots" | "shards" | "nodes") {
        // After an error, a library asks another server. `NODES` is also for operators, who need it during an outage.
        server.get_partition_count()?;
        if &*subcommand != "nodes" && server.detect_isolation() {
            return Err("CLUSTERDOWN this server reaches neither a manager nor its backups, so its slot map may be outdated".into());
        }
        if &*subcommand == "nodes" {
            server.get_caller(call).listed_assignment = Some(server.compute_assignment());
        }
    }
    let information_kind = choose_information_reply(server);
    let slots_kind = choose_slots_reply(server, call);
    let mut write_topology = |call: &mut Invocation<'_>, kind| {
        let reply =
            server.topology.encode_reply(call.writer.protocol, kind, server.replicator.get_map(), own_store);
        match !call.caller.has_unanswered_requests && server.topology.admit_shared_reply(&reply) {
            true => server.get_caller(call).output.share_reply(reply),
            false => call.writer.write_raw(&reply),
        }
    };
    match (&*call.get_subcommand(), &call.arguments[2..]) {
        ("slots", []) => write_topology(call, slots_kind),
        ("shards", []) => write_topology(call, TopologyReply::Shards),
        ("nodes", []) => write_topology(call, TopologyReply::Nodes),
        ("info", []) => write_topology(call, information_kind),
        ("myid", []) => call.writer.write_bulk(format_node_id(own_store)),
        ("keyslot", [key]) => call.writer.write_unsigned(compute_slot(key).into()),
        _ => {
            return Err(
                call.create_subcommand_error(&["info", "keyslot", "myid", "nodes", "shards", "slots"])
            );
        }
    }
    Ok(())
}

/// node-redis destroys the connection to a server that has left the slot map, and with it the requests in flight. It
/// reloads the map from the server that has redirected it, so that server stays in its own map. Other libraries index
/// the ranges by their bounds, and might misread the empty one.
///
/// redis-py and GLIDE choose a member for each command of a pipeline, and no server can order the commands of different connections.
/// So they get replicas only if their library name declares that the application needs no order.
fn choose_slots_reply(server: &mut Server, call: &Invocation<'_>) -> TopologyReply {
    let library_name = &server.get_caller(call).description.library_name;
    if needs_primary_reads(library_name) {
        return TopologyReply::SlotsWithoutReplicas;
    }
    let lists_own_server = library_name.starts_with("node-redis")
        && server.iter_led_partitions(PartitionId::FIRST).next().is_none()
        && server.replicator.get_map().is_current(server.replicator.get_member());
    if lists_own_server { TopologyReply::SlotsWithEmptyRange } else { TopologyReply::Slots }
}

fn needs_primary_reads(library_name: &str) -> bool {
    matches_library(library_name, &["redis-py", "valkey-py", "Glide"]) && !library_name.contains("unordered")
}

/// Without reports of a manager, the partitions that this server leads stand for all.
fn choose_information_reply(server: &Server) -> TopologyReply {
    let has_failed = server.topology.is_health_outdated(server.now)
        && server
            .iter_led_partitions(PartitionId::FIRST)
            .map(|partition| server.replicator.is_serving(partition))
            .max()
            == Some(false);
    if has_failed { TopologyReply::FailedInfo } else { TopologyReply::Info }
}

/// Runs READONLY and READWRITE, and accepts ASKING.
///
/// A library that gets no replicas still sends READONLY to the primaries. That has no effect, because a former primary would answer
/// the reads of a pipeline and redirect its writes.
pub(super) fn run_routing_hint(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    if !call.arguments[0].eq_ignore_ascii_case(b"asking") {
        let caller = server.get_caller(call);
        caller.is_read_only = call.arguments[0].eq_ignore_ascii_case(b"readonly")
            && !needs_primary_reads(&caller.description.library_name);
    }
    call.writer.write_ok();
    Ok(())
}

/// Runs after the replies of all earlier writes, each of which is then synced on every member.
pub(super) fn run_wait(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    call.writer.write_unsigned(count_guaranteed_backups(server, call.arguments)?);
    Ok(())
}

pub(super) fn run_waitaof(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let backup_count = count_guaranteed_backups(server, call.arguments)?;
    call.writer.write_array_header(2);
    call.writer.write_unsigned(1);
    call.writer.write_unsigned(backup_count);
    Ok(())
}

/// Validates the arguments of WAIT or WAITAOF, and returns the fewest backups of any partition led here.
fn count_guaranteed_backups(server: &Server, arguments: &[&[u8]]) -> CommandResult<u64> {
    let values = arguments[1..].iter().map(|argument| parse_integer_argument(argument));
    if values.collect::<CommandResult<Vec<_>>>()?.last().is_some_and(|&timeout| timeout < 0) {
        return Err("ERR timeout is negative".into());
    }
    let map = server.replicator.get_map();
    let backup_counts = server
        .iter_led_partitions(PartitionId::FIRST)
        .map(|partition| map.partitions[partition].backups.len());
    Ok(backup_counts.min().unwrap_or(0) as u64)
}

pub(super) fn run_admin(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let body = call.arguments[1];
    check_limit("administrative request", body.len(), MAX_ADMIN_REQUEST_BYTES)?;
    let body = str::from_utf8(body).map_err(|_| "ERR the administrative request is not UTF-8")?;
    // A rebuild names its managers if they have moved.
    if let Ok(request) = serde_json::from_str::<serde_json::Value>(body)
        && let Ok(addresses @ [_, ..]) =
            serde_json::from_value::<Vec<String>>(request["manager_addresses"].clone()).as_deref()
    {
        check_limit("list of managers", addresses.len(), MAX_MANAGER_COUNT)?;
        server.replicator.set_manager_addresses(addresses.to_vec());
    }
    let request_id = server.replicator.send_admin_request(body.to_owned());
    let origin = server.defer_reply(Origin::new_ordered(call.connection));
    server.admin_requests.insert(request_id, origin);
    server.get_caller(call).barrier = Barrier::EarlierReplies;
    Ok(())
}

pub(super) fn run_verify(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let submission = Submission::new(Origin::new_ordered(call.connection), Operation::Verify, &[], &[]);
    server.submit_operation(call.host, server.parse_partition(call.arguments[1])?, submission);
    Ok(())
}

pub(super) fn run_partition_command(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    server.submit_partition_command(call.host, Origin::new_ordered(call.connection), None, call.arguments)
}

impl Server {
    /// Answers the RKV.ADMIN command with `request_id`.
    pub(crate) fn finish_admin_request(
        &mut self,
        host: &mut dyn Host,
        request_id: u64,
        body: Option<String>,
    ) {
        let Some(origin) = self.admin_requests.remove(&request_id) else { return };
        match body {
            Some(body) => self.send_reply(host, origin, Version::NONE, &encode_bulk(&body)),
            None => self.send_error(
                host,
                origin,
                "UNCERTAIN no manager answered the administrative request in time",
            ),
        }
    }

    /// Stops forwarding the RKV.ADMIN commands of connections whose input has ended. An interrupted `drain` would otherwise take effect
    /// once a manager leads, possibly after its cancellation.
    pub(crate) fn cancel_abandoned_admin_requests(&mut self, host: &mut dyn Host) {
        let is_abandoned = |_: &u64, origin: &mut Origin| self.clients.has_input_ended(origin.connection);
        for (request_id, origin) in self.admin_requests.extract_if(is_abandoned).collect::<Vec<_>>() {
            self.replicator.cancel_admin_request(request_id);
            self.send_error(host, origin, "UNCERTAIN the input ended before a manager answered");
        }
    }

    /// Answers the RKV.VERIFY commands for `partition`.
    pub(crate) fn finish_verification(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        verification: Option<Verification>,
    ) {
        let reply = verification.map(|Verification { version, digests }| {
            let describe_digest = |(store, digest): (StoreId, u64)| {
                serde_json::json!({"store": store.to_string(), "digest": format!("{digest:016x}")})
            };
            let digests: Vec<_> = digests.into_iter().map(describe_digest).collect();
            encode_bulk(&serde_json::json!({"partition": partition, "version": version, "digests": digests}).to_string())
        });
        for origin in self.verifications.remove(&partition).unwrap_or_default() {
            match &reply {
                Some(reply) => self.send_reply(host, origin, Version::NONE, reply),
                None => self.refuse_request(host, origin, partition, "changed during the comparison"),
            }
        }
    }
}

fn encode_bulk(text: &str) -> Vec<u8> {
    let mut reply = Vec::new();
    ReplyWriter::new(&mut reply, Protocol::Resp2).write_bulk(text);
    reply
}
