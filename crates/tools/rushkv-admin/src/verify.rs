//! `admin verify`: asks each primary for its members' digests at one version, and compares them.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::progress::Progress;
use rushkv_replication::COMPARISON_TIMEOUT;
use rushkv_resp::Reply;
use rushkv_types::{Address, PartitionId, Version};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{AdminClient, write_output};

/// A digest scans a whole replica, so few run on one primary at a time.
const CONCURRENCY_PER_SERVER: usize = 128;
const CONCURRENT_BYTES_PER_SERVER: u64 = 512 << 20;
const MAX_CONCURRENCY: usize = 512;

/// How long a partition that is reconfiguring is retried.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The reply to `RKV.VERIFY`.
#[derive(Debug, Serialize, Deserialize)]
struct Verification {
    partition: PartitionId,
    version: Version,
    digests: Vec<MemberDigest>,
}

#[derive(Debug, Serialize, Deserialize)]
struct MemberDigest {
    store: String,
    digest: String,
}

#[derive(Default, Serialize)]
struct Report {
    /// The number of partitions whose members agree.
    verified: usize,
    differences: Vec<Verification>,
    /// Partitions that could not be compared, with the cause.
    errors: Vec<String>,
}

/// Verifies `partitions`, or all if it is empty. Fails if any differs or cannot be compared.
pub async fn verify_partitions(
    client: &AdminClient,
    partitions: Vec<PartitionId>,
    is_json: bool,
) -> anyhow::Result<()> {
    let status = client.fetch_status().await?;
    let (client, partition_count) = (client.add_serving_servers(&status), status.partitions.len());
    let selected = if partitions.is_empty() {
        PartitionId::iter_all(partition_count as u32).collect()
    } else {
        partitions
    };
    ensure!(!selected.is_empty(), "the cluster has no partitions yet");
    let mut queues: BTreeMap<&Address, Vec<PartitionId>> = BTreeMap::new();
    let mut largest_bytes = 1;
    for &id in &selected {
        let partition = status.partitions.get(id.to_index());
        let partition = partition
            .with_context(|| format!("partition {id} does not exist; there are {partition_count}"))?;
        queues.entry(&partition.primary).or_default().push(id);
        largest_bytes = partition.size_bytes.max(largest_bytes);
    }
    let server_limit =
        ((CONCURRENT_BYTES_PER_SERVER / largest_bytes) as usize).clamp(1, CONCURRENCY_PER_SERVER);
    // Each slot permits one request to its server, and is reused when that request ends.
    let mut free_slots: Vec<Address> =
        (0..server_limit).flat_map(|_| queues.keys().map(|address| (*address).clone())).collect();
    let (mut tasks, mut report, mut progress) = (JoinSet::new(), Report::default(), Progress::default());
    loop {
        while tasks.len() < MAX_CONCURRENCY
            && let Some(address) = free_slots.pop()
        {
            let Some(partition) = queues.get_mut(&address).and_then(Vec::pop) else { continue };
            let client = client.clone();
            tasks.spawn(async move {
                (fetch_digests(&client, &address, partition, RETRY_TIMEOUT).await, partition, address)
            });
        }
        let Some(result) = tasks.join_next().await else { break };
        let (result, partition, address) = result?;
        match result {
            Ok(found) if found.digests.iter().all(|member| member.digest == found.digests[0].digest) => {
                report.verified += 1
            }
            Ok(found) => report.differences.push(found),
            Err(error) => {
                report.errors.push(format!("partition {partition}: {error:#}"));
                // Each further request to a server that is down would wait for the whole retry timeout.
                let skipped = queues.remove(&address).unwrap_or_default();
                report.errors.extend(
                    skipped.iter().map(|id| format!("partition {id}: skipped after an error on {address}")),
                );
            }
        }
        free_slots.push(address);
        progress.report_line(format!("verified {} of {} partitions", report.verified, selected.len()));
    }
    let addresses =
        status.servers.iter().map(|server| (server.store.as_str(), server.address.as_str())).collect();
    write_output(&if is_json {
        serde_json::to_string(&report)?
    } else {
        format_report(&report, &addresses)
    })?;
    ensure!(report.differences.is_empty(), "the members of {} partitions differ", report.differences.len());
    ensure!(report.errors.is_empty(), "{} partitions could not be verified", report.errors.len());
    Ok(())
}

async fn fetch_digests(
    client: &AdminClient,
    address: &str,
    partition: PartitionId,
    retry_timeout: Duration,
) -> anyhow::Result<Verification> {
    let arguments = ["RKV.VERIFY".to_owned(), partition.to_string()];
    let started_at = Instant::now();
    let mut deadline = started_at + retry_timeout;
    let mut address = address.to_owned();
    loop {
        let sent_at = Instant::now();
        let error = match client.get_pool().execute_on_primary(&address, &arguments).await {
            Ok(Reply::Bulk(json)) => {
                let found: Verification = serde_json::from_slice(&json)?;
                ensure!(found.digests.len() >= 2, "only {} member answered", found.digests.len());
                return Ok(found);
            }
            Ok(Reply::Error(message)) => String::from_utf8_lossy(&message).into_owned(),
            Ok(reply) => bail!("unexpected reply to RKV.VERIFY: {reply:?}"),
            Err(error) => {
                // Waiting for digests does not count. They can outlast several requests, which join one comparison.
                if error.kind() == ErrorKind::TimedOut && started_at.elapsed() < COMPARISON_TIMEOUT {
                    deadline += sent_at.elapsed();
                }
                error.to_string()
            }
        };
        let is_denied = error.starts_with("NOAUTH") || error.starts_with("NOPERM");
        ensure!(Instant::now() < deadline && !is_denied, error);
        tokio::time::sleep(RETRY_INTERVAL).await;
        // Any other server redirects to the current primary.
        address = client.find_reachable_server().await.unwrap_or(address);
    }
}

fn format_report(report: &Report, addresses: &BTreeMap<&str, &str>) -> String {
    let mut lines = report.errors.clone();
    for Verification { partition, version, digests } in &report.differences {
        lines.push(format!("partition {partition} differs at version {version}:"));
        lines.extend(digests.iter().map(|MemberDigest { store, digest }| {
            format!("  {digest} on {}", addresses.get(store.as_str()).unwrap_or(&store.as_str()))
        }));
    }
    lines.push(format!("{} partitions have identical members", report.verified));
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use rushkv_client::ClientConfig;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// Starts a server that holds each `RKV.VERIFY` until `get_reply_time` has passed, and then sends `reply`.
    async fn start_server(
        reply: String,
        get_reply_time: impl Fn() -> tokio::time::Instant + Copy + Send + 'static,
    ) -> ClientConfig {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let reply = reply.clone();
                tokio::spawn(async move {
                    stream.read_exact(&mut [0; b"*1\r\n$11\r\nRKV.CLUSTER\r\n".len()]).await?;
                    stream.write_all(b"+1\r\n").await?;
                    stream.read_exact(&mut [0; b"*1\r\n$4\r\nPING\r\n".len()]).await?;
                    stream.write_all(b"+PONG\r\n").await?;
                    while stream.read(&mut [0; 1024]).await? > 0 {
                        tokio::time::sleep_until(get_reply_time()).await;
                        stream.write_all(reply.as_bytes()).await?;
                    }
                    std::io::Result::Ok(())
                });
            }
        });
        ClientConfig::new(vec![address])
    }

    async fn verify_first_partition(
        config: ClientConfig,
        retry_timeout: Duration,
    ) -> anyhow::Result<Verification> {
        let address = config.settings.addresses[0].clone();
        fetch_digests(&AdminClient::new(config), &address, PartitionId::FIRST, retry_timeout).await
    }

    #[tokio::test]
    async fn comparison_may_outlast_the_retry_timeout() {
        let retry_timeout = Duration::from_secs(1);
        let finish_time = tokio::time::Instant::now() + 2 * retry_timeout;
        let digest = r#"{"store":"1","digest":"2"}"#;
        let json = format!(r#"{{"partition":0,"version":7,"digests":[{digest},{digest}]}}"#);
        let mut config = start_server(format!("${}\r\n{json}\r\n", json.len()), move || finish_time).await;
        config.settings.call_timeout = rushkv_types::Duration::from_millis(500);
        assert_eq!(verify_first_partition(config, retry_timeout).await.unwrap().version, Version(7));
    }

    #[tokio::test]
    async fn time_until_a_refusal_counts_toward_the_retry_timeout() {
        let get_reply_time = || tokio::time::Instant::now() + Duration::from_secs(2);
        let config =
            start_server("-TRYAGAIN partition 0 is reconfiguring\r\n".to_owned(), get_reply_time).await;
        let verification = verify_first_partition(config, Duration::from_secs(3));
        let result =
            tokio::time::timeout(Duration::from_secs(30), verification).await.expect("it still retries");
        assert!(result.unwrap_err().to_string().starts_with("TRYAGAIN"));
    }
}
