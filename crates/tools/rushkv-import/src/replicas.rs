//! Checks the replicas of the source: whether it has enough of them, and whether one has become a primary. The old primary
//! may not know that, and then only appears idle while the application writes elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rushkv_client::ClientConfig;

use super::source::{Connection, format_address};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

type ReplicationInfo = BTreeMap<String, String>;

/// Fails if a replica at `addresses`, in `primary_info`, or of another replica has left the primary's history. Otherwise
/// it returns a message for each that has not proven the opposite, and adds the replicas that it has found to `addresses`.
pub fn check_replicas(
    addresses: &mut BTreeSet<String>,
    primary_info: &ReplicationInfo,
    config: &ClientConfig,
) -> anyhow::Result<Vec<String>> {
    let replication_id = primary_info.get("master_replid").context("INFO lacks master_replid")?;
    let mut connected_addresses: BTreeSet<_> = list_replica_addresses(primary_info).collect();
    addresses.extend(connected_addresses.iter().cloned());
    let (mut unchecked_addresses, mut replies) = (Vec::from_iter(addresses.iter().cloned()), Vec::new());
    while let Some(address) = unchecked_addresses.pop() {
        let reply = fetch_replication_info(&address, config);
        let follower_info = reply.iter().filter(|info| is_following(info, replication_id));
        for found_address in follower_info.flat_map(list_replica_addresses) {
            connected_addresses.insert(found_address.clone());
            if addresses.insert(found_address.clone()) {
                unchecked_addresses.push(found_address);
            }
        }
        replies.push((address, reply));
    }
    let mut messages = Vec::new();
    for (address, reply) in replies {
        let cause = match reply {
            Ok(info) if is_following(&info, replication_id) => continue,
            Ok(info) => {
                let is_connected = connected_addresses.contains(&address);
                describe_missing_proof(&address, &info, replication_id, is_connected)?.to_owned()
            }
            Err(error) => format!("{error:#}"),
        };
        messages.push(format!("cannot exclude a failover to its former replica {address}: {cause}"));
    }
    Ok(messages)
}

/// The source's `min-replicas-to-write`, toward which it counts an import too.
#[derive(Default)]
pub struct WriteQuorum {
    /// The number of good replicas at the first check. It stands in for the setting if the source refuses `CONFIG`.
    initial_count: Option<u64>,
}

impl WriteQuorum {
    /// Fails if the primary at `address` has too few good replicas without imports. An unreachable one passes, because
    /// the replication link reports that.
    pub fn check_source(&mut self, address: &str, config: &ClientConfig) -> anyhow::Result<()> {
        let Ok(mut connection) = Connection::open_with_timeout(address, config, REPLY_TIMEOUT) else {
            return Ok(());
        };
        let info = connection.fetch_info("replication").unwrap_or_default();
        // The field is absent unless the setting is active.
        let Some(good_count) = info.get("min_slaves_good_slaves").and_then(|count| count.parse::<u64>().ok())
        else {
            return Ok(());
        };
        let import_count = info.values().filter(|fields| fields.contains(",port=0,state=online,")).count();
        let replica_count = good_count.saturating_sub(import_count as u64);
        let initial_count = *self.initial_count.get_or_insert(replica_count);
        let required_count = fetch_min_replicas(&mut connection).unwrap_or(initial_count.max(1));
        ensure!(
            replica_count >= required_count,
            "it has {replica_count} good replicas, but min-replicas-to-write needs {required_count}, and would count \
             the import as one; repair its replicas"
        );
        Ok(())
    }
}

fn fetch_min_replicas(connection: &mut Connection) -> Option<u64> {
    let reply = connection.execute_command(&["CONFIG", "GET", "min-replicas-to-write"]).ok()?;
    str::from_utf8(reply.as_array()?.get(1)?.as_bytes()?).ok()?.parse().ok()
}

fn fetch_replication_info(address: &str, config: &ClientConfig) -> anyhow::Result<ReplicationInfo> {
    Connection::open_with_timeout(address, config, REPLY_TIMEOUT)?.fetch_info("replication")
}

fn has_value(info: &ReplicationInfo, name: &str, expected: &str) -> bool {
    info.get(name).is_some_and(|value| value == expected)
}

/// `master_replid2` alone proves nothing, because a restart or the release of the backlog clears it.
fn is_following(info: &ReplicationInfo, replication_id: &str) -> bool {
    has_value(info, "role", "slave") && has_value(info, "master_replid", replication_id)
}

/// Fails if `info`, of a server that does not follow `replication_id`, shows a failover. `is_connected` says whether a
/// primary or replica of that history still lists `address`.
fn describe_missing_proof(
    address: &str,
    info: &ReplicationInfo,
    replication_id: &str,
    is_connected: bool,
) -> anyhow::Result<&'static str> {
    let has_left_history = has_value(info, "master_replid2", replication_id);
    // Behind a tunnel or NAT, the listed address can be that of the primary itself, or of an unrelated server.
    if has_value(info, "master_replid", replication_id) || (is_connected && !has_left_history) {
        return Ok("it has not synchronized, or another server has that address");
    }
    ensure!(
        has_value(info, "role", "slave"),
        "it has failed over: its replica {address} has become a primary"
    );
    if has_left_history || has_value(info, "master_link_status", "up") {
        bail!("it has failed over: its replica {address} has left it for a new primary");
    }
    Ok("it has not synchronized with any primary")
}

/// Yields the replicas in `info`, without those that have no port, such as an import.
fn list_replica_addresses(info: &ReplicationInfo) -> impl Iterator<Item = String> {
    info.iter().filter(|(name, _)| name.starts_with("slave")).filter_map(|(_, fields)| {
        let find_field = |prefix: &str| fields.split(',').find_map(|field| field.strip_prefix(prefix));
        let (host, port) = (find_field("ip=")?, find_field("port=")?);
        (port != "0").then(|| format_address(host, port))
    })
}
