//! `admin changes`: turns the retention of the log on and off.

use std::time::Duration;

use anyhow::{Context, bail};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_cli_support::duration::{format_duration_ms, parse_duration_ms};
use rushkv_cli_support::output::write_output;
use rushkv_cli_support::size::{format_bytes, parse_size};
use rushkv_cli_support::transfer_status::fetch_transfer_statuses;
use rushkv_client::Reply;
use rushkv_manager::admin::AdminRequest;
use rushkv_types::feed::{FEED_DISABLED_ERROR, FeedRequest};
use rushkv_types::retention::LogRetention;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// A server that is cut off from the managers must not block the command.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The subcommands of `admin changes`.
#[derive(clap::Subcommand)]
pub enum ChangesAction {
    /// Shows the retention. This is the default.
    Status,
    /// Makes every replica retain its committed writes, or changes their bounds.
    Enable {
        /// The age up to which writes are retained. The default is the current value, or 1h.
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
        retention: Option<u64>,
        /// The most that each replica of a partition retains. The default is the current value, or 512MiB.
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        max_size: Option<u64>,
    },
    /// Ends all consumers, and deletes the retained writes.
    Disable {
        /// Proceeds although the cluster has a standby, whose copies then need `standby attach --replace`.
        #[arg(long)]
        strand_standby: bool,
    },
}

/// Runs `admin changes`, and prints the resulting retention.
pub async fn run_changes(client: &AdminClient, action: ChangesAction, is_json: bool) -> anyhow::Result<()> {
    let request = match action {
        ChangesAction::Status => None,
        ChangesAction::Enable { retention, max_size } => {
            let current = client.fetch_status().await?.retention.log.unwrap_or_default();
            Some(Some(LogRetention {
                duration_ms: retention.unwrap_or(current.duration_ms),
                max_bytes: max_size.unwrap_or(current.max_bytes),
            }))
        }
        ChangesAction::Disable { strand_standby } => {
            if !strand_standby {
                require_no_standby(client)
                    .await
                    .context("nothing was changed; --strand-standby skips this check")?;
            }
            Some(None)
        }
    };
    if let Some(retention) = request {
        client.execute_request(&AdminRequest::SetLogRetention { retention }).await?;
    }
    let status = client.fetch_status().await?;
    if matches!(request, Some(Some(_))) {
        let servers = status.servers.iter().filter(|server| server.state == "up");
        let queries: JoinSet<_> =
            servers.map(|server| wait_for_feed(client.clone(), server.address.clone())).collect();
        timeout(PROPAGATION_TIMEOUT, queries.join_all()).await.ok();
    }
    write_output(&match status.retention.log {
        retention if is_json => serde_json::json!({ "retention": retention }).to_string(),
        None => "the change feed is off".to_owned(),
        Some(LogRetention { duration_ms, max_bytes }) => format!(
            "the change feed retains {}, and at most {} per partition",
            format_duration_ms(duration_ms),
            format_bytes(max_bytes)
        ),
    })
}

/// Fails if a partition belongs to a pair of clusters, whose replication reads the retained log.
async fn require_no_standby(client: &AdminClient) -> anyhow::Result<()> {
    let status = client.fetch_status().await?;
    if status.retention.log.is_none() {
        return Ok(());
    }
    let partitions = status.partitions.iter().map(|partition| partition.id);
    for transfer_status in fetch_transfer_statuses(client, &status, partitions).await? {
        if let Some(record) = transfer_status.record {
            bail!(
                "the replication between this cluster and cluster {} needs the retained log",
                record.peer.cluster
            );
        }
    }
    Ok(())
}

/// Waits until the server at `address` has learned that the feed is on, or fails otherwise.
async fn wait_for_feed(client: AdminClient, address: String) {
    let arguments = [b"RKV.CHANGES".to_vec(), FeedRequest::default().encode_argument()];
    let is_disabled = |reply: Reply<'_>| reply.as_error() == Some(FEED_DISABLED_ERROR.as_bytes());
    while client.get_pool().execute_on_server(&address, &arguments).await.is_ok_and(is_disabled) {
        sleep(POLL_INTERVAL).await;
    }
}
