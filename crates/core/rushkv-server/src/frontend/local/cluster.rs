//! Commands about the cluster: topology, durability and administration.

use rushkv_replication::Verification;
use rushkv_resp::limits::check_limit;
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_session::{ClusterCommand, Session, matches_library};
use rushkv_types::driver::Host;
use rushkv_types::{PartitionId, StoreId, Version};

use super::{CommandResult, Invocation};
use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin};
use crate::frontend::connection::Barrier;
use crate::frontend::topology::{TopologyReply, format_node_id};
use crate::frontend::transaction::WatchState;
use rushkv_types::control::MAX_MANAGER_COUNT;

/// The largest request that RKV.ADMIN forwards to the managers.
const MAX_ADMIN_REQUEST_BYTES: usize = 1 << 20;

pub(super) fn run_cluster(
    server: &mut Server,
    call: &mut Invocation<'_>,
    command: ClusterCommand,
) -> CommandResult {
    let own_store = server.replicator.get_member().store;
    if matches!(command, ClusterCommand::Slots | ClusterCommand::Shards | ClusterCommand::Nodes) {
        // After an error, a library asks another server. `NODES` is also for operators, who need it during an outage.
        server.get_partition_count()?;
        if command != ClusterCommand::Nodes && server.detect_isolation() {
            return Err("CLUSTERDOWN this server reaches neither a manager nor its backups, so its slot map may be outdated".into());
        }
        if command == ClusterCommand::Nodes {
            server.get_caller(call).listed_assignment = Some(server.compute_assignment());
        }
    }
    let kind = match command {
        ClusterCommand::Slots => choose_slots_reply(server, call),
        ClusterCommand::Shards => TopologyReply::Shards,
        ClusterCommand::Nodes => TopologyReply::Nodes,
        ClusterCommand::Info => choose_information_reply(server),
        ClusterCommand::MyId => {
            call.writer.write_bulk(format_node_id(own_store));
            return Ok(());
        }
    };
    let reply =
        server.topology.encode_reply(call.writer.protocol, kind, server.replicator.get_map(), own_store);
    match !call.caller.has_unanswered_requests && server.topology.admit_shared_reply(&reply) {
        true => server.get_caller(call).output.share_reply(reply),
        false => call.writer.write_raw(&reply),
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
    let library_name = &server.get_caller(call).session.library_name;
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

/// A library that gets no replicas still sends READONLY to the primaries. That has no effect, because a former primary would answer
/// the reads of a pipeline and redirect its writes.
pub(super) fn restrict_backup_reads(session: &mut Session<WatchState>) {
    session.is_read_only &= !needs_primary_reads(&session.library_name);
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
    /// Returns the fewest backups of any partition. A connection's writes may have been forwarded to any of them.
    pub(crate) fn count_guaranteed_backups(&self) -> u64 {
        let configurations = self.replicator.get_map().partitions.iter();
        configurations.map(|configuration| configuration.backups.len() as u64).min().unwrap_or(0)
    }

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
