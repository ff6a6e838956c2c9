//! The conditions of the target under which a restore would fail, or lose keys, after its first change.

use anyhow::{Context, ensure};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{Client, Request};
use rushkv_manager::admin::ClusterStatus;
use rushkv_resp::{Reply, encode_request};
use rushkv_types::{PartitionId, WallTime, compute_slot};

use super::restore::find_partition_keys;

/// The time of a partition exceeds that of a correct clock by less.
pub(super) const MAX_TIME_LEAD_MS: u64 = 2_000;

fn parse_time_reply(reply: &Reply<'_>) -> Option<WallTime> {
    let parse_field = |field: &Reply<'_>| str::from_utf8(field.as_bytes()?).ok()?.parse::<u64>().ok();
    let [seconds, microseconds] = reply.as_array()? else { return None };
    Some(parse_field(seconds)? * 1_000 + parse_field(microseconds)? / 1_000)
}

/// Returns the time of the cluster's clocks.
pub(super) async fn fetch_cluster_time(client: &AdminClient) -> anyhow::Result<WallTime> {
    let reply = client.get_pool().execute_on_any(&["TIME"]).await?;
    parse_time_reply(&reply).with_context(|| format!("the reply to TIME is {reply:?}"))
}

/// Returns the latest time of any of `partitions`, by which their keys expire, and its partition.
pub(super) async fn fetch_latest_time(
    client: &Client,
    partition_count: u32,
    partitions: impl Iterator<Item = PartitionId>,
) -> anyhow::Result<(WallTime, PartitionId)> {
    let (keys, mut calls) = (find_partition_keys(partition_count), Vec::new());
    for partition in partitions {
        // In a transaction with a key, `TIME` has the time of the partition.
        let (key, mut commands) = (&keys[&partition], Vec::new());
        encode_request(&mut commands, &["TIME"]);
        encode_request(&mut commands, &["EXISTS", key]);
        let slot = compute_slot(key.as_bytes());
        let request = Request { slot, is_transaction: true, commands: &commands, ..Request::default() };
        calls.push((partition, client.submit_request(request)));
    }
    let mut latest = (0, PartitionId::FIRST);
    for (partition, call) in calls {
        let reply = call
            .await
            .with_context(|| format!("the cluster does not serve partition {partition}"))?
            .decode_reply();
        let time = reply.as_ref().and_then(|reply| parse_time_reply(reply.as_array()?.first()?));
        let describe_reply = || match reply.as_ref().and_then(Reply::as_error) {
            Some(message) => format!("partition {partition}: {}", String::from_utf8_lossy(message)),
            None => format!("partition {partition} has a malformed reply to TIME"),
        };
        latest = latest.max((time.with_context(describe_reply)?, partition));
    }
    Ok(latest)
}

/// Fails unless this cluster, and not its standby, serves `partitions`, and they accept new data. Unless `accepts_early_expiry`, it also
/// fails if a wrong clock has moved the time of one into the future.
pub(super) async fn check_partitions(
    client: &AdminClient,
    status: &ClusterStatus,
    partitions: impl Iterator<Item = PartitionId>,
    accepts_early_expiry: bool,
) -> anyhow::Result<()> {
    let partitions: Vec<_> = partitions.collect();
    for &partition in &partitions {
        ensure!(
            !status.partitions[partition].has_full_disk,
            "a member of partition {partition} has a full disk; `rushkv admin status` names it"
        );
    }
    let native_client = Client::new(client.get_config().clone());
    let (time, partition) =
        fetch_latest_time(&native_client, status.partitions.len() as u32, partitions.into_iter()).await?;
    let lead_ms = time.saturating_sub(fetch_cluster_time(client).await?);
    ensure!(
        lead_ms <= MAX_TIME_LEAD_MS || accepts_early_expiry,
        "wrong clocks have left the time of partition {partition} {} s ahead, so restored keys would expire that much early; restore \
         into a new cluster, or pass --accept-early-expiry",
        lead_ms / 1_000
    );
    Ok(())
}
