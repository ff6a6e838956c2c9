//! `admin archive`: the continuous backup, and the restore to a point in time.

use std::fmt::Write;

use anyhow::ensure;
use rushkv_backup::{
    ArchiveOptions, ArchiveStatus, OpenEngine, RestoreOptions, RestoreSummary, TransferLimits,
};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_cli_support::duration::{format_duration_ms, parse_duration_ms};
use rushkv_cli_support::output::write_output;
use rushkv_cli_support::size::format_bytes;
use rushkv_manager::admin::{AdminRequest, ClusterStatus};
use rushkv_types::retention::ArchivePolicy;
use rushkv_types::{FeatureVersion, WallTime};
use tokio::task::JoinSet;

use crate::latency::period::{format_time, parse_time, read_wall_clock};
use crate::operations::print_reply;

/// The number of partitions whose own ranges the status lists.
const MAX_LISTED_PARTITIONS: usize = 10;
const DEFAULT_POLICY: ArchivePolicy = ArchivePolicy { retention_ms: 7 * 86_400_000, interval_ms: 10_000 };

/// The subcommands of `admin archive`.
#[derive(clap::Subcommand)]
pub enum ArchiveAction {
    /// Makes the servers upload their log and snapshots to the location of their option --archive.
    Enable {
        /// How far back the archive can restore. The default is the current value, or 7d.
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
        retention: Option<u64>,
        /// The time between two uploads of a partition's log. The default is the current value, or 10s.
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
        interval: Option<u64>,
    },
    /// Stops the uploads. The archive stays as it is.
    Disable,
    /// Shows the times that an archive can restore. No cluster is needed.
    Status {
        #[command(flatten)]
        archive: ArchiveOptions,
        #[command(flatten)]
        limits: TransferLimits,
    },
    /// Shows, or performs, the replacement of keys by those that they were at an earlier time.
    Restore {
        /// The time, such as "2027-01-08 14:05:30" or 2027-01-08T12:05:30Z. The default is the end of the archive.
        #[arg(long, value_parser = |text: &str| parse_time(text, read_wall_clock()).map_err(|error| error.to_string()))]
        time: Option<WallTime>,
        #[command(flatten)]
        options: RestoreOptions,
    },
}

/// Runs `admin archive`. `connect` is called only if `action` needs the cluster.
pub async fn run_archive(
    connect: impl FnOnce() -> anyhow::Result<AdminClient>,
    action: ArchiveAction,
    open_engine: OpenEngine,
    is_json: bool,
) -> anyhow::Result<()> {
    match action {
        ArchiveAction::Enable { retention, interval } => {
            let client = connect()?;
            let status = client.fetch_status().await?;
            check_server_options(&client, &status).await?;
            let current = status.retention.archive.or(status.disabled_archive);
            // A disabled archive leaves the retained log on, and the managers record its policy only from feature version 2 on.
            let may_have_lost_policy =
                status.feature_version < FeatureVersion::V2 && status.retention.log.is_some();
            ensure!(
                current.is_some() || retention.is_some() || !may_have_lost_policy,
                "pass --retention: until the upgrade is finalized, the cluster does not record that of a disabled archive, and the \
                 default would delete what is older than 7 days; nothing was changed"
            );
            let current = current.unwrap_or(DEFAULT_POLICY);
            let policy = ArchivePolicy {
                retention_ms: retention.unwrap_or(current.retention_ms),
                interval_ms: interval.unwrap_or(current.interval_ms),
            };
            let reply = client.execute_request(&AdminRequest::SetArchive { policy: Some(policy) }).await?;
            print_reply(&reply, is_json)?;
            if is_json { Ok(()) } else { write_output(&format!("the archive {}", describe_policy(policy))) }
        }
        ArchiveAction::Disable => {
            let client = connect()?;
            let policy = client.fetch_status().await?.retention.archive.filter(|_| !is_json);
            print_reply(&client.execute_request(&AdminRequest::SetArchive { policy: None }).await?, is_json)?;
            policy.map_or(Ok(()), |ArchivePolicy { retention_ms, interval_ms }| {
                let [retention, interval] = [retention_ms, interval_ms].map(format_duration_ms);
                write_output(&format!(
                    "to resume: rushkv admin archive enable --retention {retention} --interval {interval}"
                ))
            })
        }
        ArchiveAction::Status { archive, limits } => {
            let status = rushkv_backup::inspect_archive(&archive, &limits)?;
            write_output(&if is_json { serde_json::to_string(&status)? } else { format_status(&status)? })
        }
        ArchiveAction::Restore { time, options } => {
            let summary = rushkv_backup::restore_archive(&connect()?, &options, time, open_engine).await?;
            write_output(&if is_json { serde_json::to_string(&summary)? } else { format_summary(&summary) })
        }
    }
}

/// Describes `policy` as a predicate.
pub fn describe_policy(ArchivePolicy { retention_ms, interval_ms }: ArchivePolicy) -> String {
    format!(
        "retains {}, with an upload every {}",
        format_duration_ms(retention_ms),
        format_duration_ms(interval_ms)
    )
}

/// Fails if a server that answers has no store for the archive.
async fn check_server_options(client: &AdminClient, status: &ClusterStatus) -> anyhow::Result<()> {
    let mut queries = JoinSet::new();
    for server in status.servers.iter().filter(|server| server.state == "up") {
        let (pool, address) = (client.get_pool().clone(), server.address.clone());
        queries.spawn(async move {
            let reply = pool.execute_on_server(&address, &["INFO", "rushkv"]).await.ok()?;
            str::from_utf8(reply.as_bytes()?).ok()?.contains("archive_stores:0").then_some(address)
        });
    }
    let addresses: Vec<_> = queries.join_all().await.into_iter().flatten().collect();
    ensure!(
        addresses.is_empty(),
        "these servers lack the option --archive: {}; nothing was changed",
        addresses.join(", ")
    );
    Ok(())
}

fn format_instant(time: WallTime) -> String {
    format_time(time, "%FT%T%.3f%:z")
}

fn format_ranges(ranges: &[(WallTime, WallTime)]) -> String {
    let ranges: Vec<_> = ranges
        .iter()
        .map(|&(start, end)| format!("{} to {}", format_instant(start), format_instant(end)))
        .collect();
    if ranges.is_empty() { "nothing".to_owned() } else { ranges.join(", then a gap, then ") }
}

fn format_status(
    ArchiveStatus { cluster, size_bytes, ranges, partitions }: &ArchiveStatus,
) -> anyhow::Result<String> {
    let mut text =
        format!("cluster {cluster}: {} partitions, {}\n", partitions.len(), format_bytes(*size_bytes));
    writeln!(text, "restorable: {}", format_ranges(ranges))?;
    let find_end = |ranges: &[(WallTime, WallTime)]| ranges.last().map(|range| range.1);
    if let Some(last) = partitions.iter().min_by_key(|partition| find_end(&partition.ranges))
        && let Some(end) = find_end(&last.ranges)
    {
        writeln!(text, "lag: {} s, in partition {}", read_wall_clock().saturating_sub(end) / 1_000, last.id)?;
    }
    let incomplete: Vec<_> = partitions.iter().filter(|partition| partition.ranges.len() != 1).collect();
    for partition in incomplete.iter().take(MAX_LISTED_PARTITIONS) {
        writeln!(text, "partition {}: {}", partition.id, format_ranges(&partition.ranges))?;
    }
    if incomplete.len() > MAX_LISTED_PARTITIONS {
        writeln!(
            text,
            "{} more partitions have a gap or no snapshot; --json lists all",
            incomplete.len() - MAX_LISTED_PARTITIONS
        )?;
    }
    Ok(text)
}

fn format_summary(summary: &RestoreSummary) -> String {
    let RestoreSummary {
        cluster,
        selection,
        key_names,
        source_cluster,
        partition_count,
        resumed_count,
        replaced_key_count,
        restored_key_count,
        ..
    } = summary;
    let verb = if summary.is_applied { "replaced" } else { "would replace" };
    let mut lines = vec![
        format!(
            "{verb} {replaced_key_count} keys by the {restored_key_count} keys that {partition_count} partitions of cluster \
             {source_cluster} had at {}",
            format_instant(summary.time_ms)
        ),
        format!("target: {selection} in cluster {cluster}"),
    ];
    lines.extend((!key_names.is_empty()).then(|| format!("first keys: {}", key_names.join(" "))));
    lines.extend(summary.is_resumed.then(|| {
        format!(
            "an interrupted run had fixed this time, and had completed {resumed_count} of these partitions, whose keys are not counted"
        )
    }));
    if replaced_key_count + restored_key_count == 0 && !summary.is_resumed {
        lines.push(
            "no key matches, now or at that time; the selection is case-sensitive, and is no pattern"
                .to_owned(),
        );
    } else if !summary.is_applied {
        lines.push("nothing was changed; add --apply".to_owned());
    }
    lines.join("\n")
}
