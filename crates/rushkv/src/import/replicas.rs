//! Finds out whether a replica of the source has become a primary. The old primary may not know, and then only
//! appears idle while the application writes elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{bail, ensure};
use rushkv_client::ClientConfig;

use super::source::{Connection, format_address};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

type ReplicationInfo = BTreeMap<String, String>;

/// Fails if a replica at `addresses`, or a replica of one, has left the history `replication_id`. Otherwise it returns
/// a message for each replica that has not proven the opposite, and adds the replicas that it has found to `addresses`.
pub fn check_replicas(
    addresses: &mut BTreeSet<String>,
    replication_id: &str,
    config: &ClientConfig,
) -> anyhow::Result<Vec<String>> {
    let (mut unchecked_addresses, mut messages) = (Vec::from_iter(addresses.iter().cloned()), Vec::new());
    while let Some(address) = unchecked_addresses.pop() {
        let cause = match fetch_replication_info(&address, config) {
            Ok(info) => {
                let found_addresses = list_replica_addresses(&info);
                unchecked_addresses
                    .extend(found_addresses.filter(|address| addresses.insert(address.clone())));
                if is_following(&address, &info, replication_id)? {
                    continue;
                }
                "it has not synchronized with any primary".to_owned()
            }
            Err(error) => format!("{error:#}"),
        };
        messages.push(format!("cannot exclude a failover to its former replica {address}: {cause}"));
    }
    Ok(messages)
}

fn fetch_replication_info(address: &str, config: &ClientConfig) -> anyhow::Result<ReplicationInfo> {
    Connection::open_with_timeout(address, config, REPLY_TIMEOUT)?.fetch_info("replication")
}

/// `master_replid2` alone is no evidence, because a restart or the release of the backlog clears it.
fn is_following(address: &str, info: &ReplicationInfo, replication_id: &str) -> anyhow::Result<bool> {
    let has_value = |name: &str, expected: &str| info.get(name).is_some_and(|value| value == expected);
    ensure!(has_value("role", "slave"), "it has failed over: its replica {address} has become a primary");
    if has_value("master_replid", replication_id) {
        return Ok(true);
    }
    if has_value("master_link_status", "up") || has_value("master_replid2", replication_id) {
        bail!("it has failed over: its replica {address} has left it for a new primary");
    }
    Ok(false)
}

/// Yields the replicas in `info`, without those that have no port, such as an import.
pub fn list_replica_addresses(info: &ReplicationInfo) -> impl Iterator<Item = String> {
    info.iter().filter(|(name, _)| name.starts_with("slave")).filter_map(|(_, fields)| {
        let find_field = |prefix: &str| fields.split(',').find_map(|field| field.strip_prefix(prefix));
        let (host, port) = (find_field("ip=")?, find_field("port=")?);
        (port != "0").then(|| format_address(host, port))
    })
}
