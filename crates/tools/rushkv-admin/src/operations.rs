//! The commands that change the cluster, and their progress and results.

use std::fmt::Write;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use rushkv_cli_support::progress::Progress;
use rushkv_cli_support::size::format_bytes;
use rushkv_manager::admin::{
    AdminReply, AdminRequest, ClusterStatus, CopyTotals, PartitionRecovery, PlannedMove, ServerStatus,
};
use rushkv_resp::Reply;
use rushkv_types::REPLICA_COUNT;

use super::{AdminClient, write_output};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A wait fails when no server or no manager leader has answered for this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// The balancer ignores a server for a few seconds after its start, so a quiet moment proves nothing.
const SETTLING_PERIOD: Duration = Duration::from_secs(3);

/// The time for which a server may be silent, or keep undelivered items, before a drain or a removal ends.
const ITEM_RETURN_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs `operation` for at most `timeout_seconds`, also if a request is unanswered. The error has its latest progress line.
pub async fn run_with_timeout(
    timeout_seconds: u64,
    operation: impl AsyncFnOnce(&mut Progress) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut progress = Progress::default();
    let result = tokio::time::timeout(Duration::from_secs(timeout_seconds), operation(&mut progress)).await;
    let line = progress.get_latest_line().unwrap_or("the server or the manager leader has not replied");
    result.unwrap_or_else(|_| bail!("timed out after {timeout_seconds} s: {line}"))
}

/// Creates the cluster, and waits until every partition serves.
pub async fn initialize_cluster(
    client: &AdminClient,
    partition_count: u32,
    server_count: u32,
    progress: &mut Progress,
    is_json: bool,
) -> anyhow::Result<()> {
    let request = AdminRequest::Init { partition_count, server_count };
    let mut is_new = false;
    let reply = loop {
        let line = match client.send_request(&request).await {
            Ok(AdminReply::Pending { message }) => {
                is_new = true;
                message
            }
            Ok(AdminReply::Error { message }) => bail!(message),
            Ok(reply) => break reply,
            // Scripts start the servers and run this command at the same time.
            Err(error) if has_error_kind(&error, ErrorKind::ConnectionRefused) => format!("{error:#}"),
            // The request may have taken effect.
            Err(error) if has_error_kind(&error, ErrorKind::TimedOut) => {
                is_new = true;
                format!("{error:#}")
            }
            Err(error) => return Err(error),
        };
        progress.report_line(line);
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    if !is_new {
        let message = "the cluster already exists; nothing was changed".to_owned();
        return print_reply(&AdminReply::Done { message }, is_json);
    }
    wait_for_status(client, Duration::MAX, progress, |status| {
        let serving_count = status.partitions.iter().filter(|partition| partition.is_serving).count();
        let line = format!("{serving_count} of {partition_count} partitions serve");
        Ok((serving_count < partition_count as usize).then_some(line))
    })
    .await?;
    print_reply(&reply, is_json)
}

/// Starts a drain, and waits until other servers hold the replicas.
pub async fn drain_server(client: &AdminClient, server: String, is_json: bool) -> anyhow::Result<()> {
    client.execute_request(&AdminRequest::Drain { server: server.clone() }).await?;
    wait_for_status(client, OUTAGE_TIMEOUT, &mut Progress::default(), |status| {
        let Some(record) = find_server(status, &server).filter(|record| record.state != "drained") else {
            // An eviction also empties the server, before its replicas have been copied.
            return Ok(describe_missing_copies(status));
        };
        ensure!(record.state != "up", "the drain of {server} was cancelled");
        let (primary_count, replica_count) = (record.primary_count, record.replica_count);
        let copies = describe_copies(status);
        Ok(Some(format!("{server}: {primary_count} primaries and {replica_count} replicas remain{copies}")))
    })
    .await?;
    check_undelivered_items(client, &server).await?;
    print_reply(
        &AdminReply::Done { message: format!("server {server} is drained and can be removed") },
        is_json,
    )
}

fn find_server<'a>(status: &'a ClusterStatus, server: &str) -> Option<&'a ServerStatus> {
    let mut records = status.servers.iter().filter(|record| record.state != "replaced");
    records.find(|record| [&*record.address, &record.peer_address, &record.store].contains(&server))
}

/// Fails if `server` has the only copy of popped items. If it does not answer, the count that it has last reported decides.
pub async fn check_undelivered_items(client: &AdminClient, server: &str) -> anyhow::Result<()> {
    let status = client.fetch_status().await?;
    let Some(ServerStatus { address, pending_return_count, .. }) = find_server(&status, server) else {
        return Ok(());
    };
    // A pooled connection may lead to an earlier process.
    let (client, started_at) = (AdminClient::new(client.get_config().clone()), Instant::now());
    loop {
        let query = client.get_pool().execute_on_server(address, &["RKV.RETURNS", "LIST"]);
        // Release 0.3.0 refuses the command, and keeps no items.
        let return_count = match tokio::time::timeout(ITEM_RETURN_TIMEOUT, query).await {
            Ok(Ok(Reply::Array(returns))) => returns.len(),
            _ => *pending_return_count as usize,
        };
        if return_count == 0 {
            return Ok(());
        }
        ensure!(
            started_at.elapsed() < ITEM_RETURN_TIMEOUT,
            "server {address} has the only copy of the undelivered items of {return_count} pops; `RKV.RETURNS LIST` there \
             shows them. Repeat this command once they have returned, or you have discarded them"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns a progress line if a partition has fewer than [`REPLICA_COUNT`] full copies.
fn describe_missing_copies(status: &ClusterStatus) -> Option<String> {
    let partition_count =
        status.partitions.iter().filter(|partition| partition.full_copy_count < REPLICA_COUNT).count();
    (partition_count > 0)
        .then(|| format!("{partition_count} partitions lack a copy{}", describe_copies(status)))
}

/// Waits until no move has been pending or postponed for a few seconds.
pub async fn wait_for_balance(client: &AdminClient, is_json: bool) -> anyhow::Result<()> {
    let (mut busy_at, mut limitation) = (Instant::now(), String::new());
    wait_for_status(client, OUTAGE_TIMEOUT, &mut Progress::default(), |status| {
        if status.pending_moves > 0 || status.postponed_moves > 0 {
            busy_at = Instant::now();
        }
        limitation =
            match status.servers.iter().filter(|server| matches!(&*server.state, "down" | "unfit")).count() {
                _ if status.is_balance_paused => "; the balancer is paused".to_owned(),
                0 => String::new(),
                count => format!("; {count} of {} servers are down or unfit", status.servers.len()),
            };
        let postponement = describe_postponement(status).map(|text| format!("; {text}")).unwrap_or_default();
        let line = format!("{} moves pending{}{postponement}", status.pending_moves, describe_copies(status));
        Ok((busy_at.elapsed() < SETTLING_PERIOD).then_some(line))
    })
    .await?;
    print_reply(&AdminReply::Done { message: format!("no move is pending{limitation}") }, is_json)
}

/// Says what the postponed moves wait for, if there are any.
pub fn describe_postponement(status: &ClusterStatus) -> Option<String> {
    let servers =
        status.servers.iter().filter_map(|server| Some((server.stable_in_seconds?, &server.address)));
    let (seconds, address) = servers.clone().max().filter(|_| status.postponed_moves > 0)?;
    let others = match servers.count() - 1 {
        0 => String::new(),
        count => format!(" (and {count} more, sooner)"),
    };
    Some(format!(
        "{} moves wait until {address}, which started or failed recently, has worked for another {seconds} s{others}",
        status.postponed_moves
    ))
}

/// Prints a reply other than a status.
pub fn print_reply(reply: &AdminReply, is_json: bool) -> anyhow::Result<()> {
    write_output(&match reply {
        _ if is_json => serde_json::to_string(reply)?,
        AdminReply::Done { message } => message.clone(),
        AdminReply::Plan { is_paused, moves } => format_plan(*is_paused, moves)?,
        AdminReply::Recovery { is_applied, partitions, plan, silent_servers } => {
            format_recovery(*is_applied, partitions, plan.as_deref(), silent_servers)?
        }
        reply => bail!("unexpected reply: {reply:?}"),
    })
}

fn has_error_kind(error: &anyhow::Error, kind: ErrorKind) -> bool {
    error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == kind)
}

/// Polls the status until `describe_remaining` returns no progress line. Fails after `outage_timeout` without a status.
async fn wait_for_status(
    client: &AdminClient,
    outage_timeout: Duration,
    progress: &mut Progress,
    mut describe_remaining: impl FnMut(&ClusterStatus) -> anyhow::Result<Option<String>>,
) -> anyhow::Result<()> {
    let mut answered_at = Instant::now();
    loop {
        match client.fetch_status().await {
            Ok(status) => {
                answered_at = Instant::now();
                let Some(line) = describe_remaining(&status)? else { return Ok(()) };
                progress.report_line(line);
            }
            Err(error) if answered_at.elapsed() < outage_timeout => {
                progress.report_line(format!("{error:#}"))
            }
            Err(error) => return Err(error),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns a clause about the snapshots in progress, or nothing if there are none.
pub fn describe_copies(status: &ClusterStatus) -> String {
    match status.sum_copies() {
        CopyTotals { count: 0, .. } => String::new(),
        CopyTotals { count, sent_bytes, size_bytes } => {
            format!("; {count} copies at {} of about {}", format_bytes(sent_bytes), format_bytes(size_bytes))
        }
    }
}

fn format_plan(is_paused: bool, moves: &[PlannedMove]) -> anyhow::Result<String> {
    let mut text = String::new();
    for planned in moves {
        let mut steps: Vec<_> = planned.added.iter().map(|address| format!("copy to {address}")).collect();
        steps.extend(planned.new_primary.iter().map(|address| format!("make {address} the primary")));
        steps.extend(planned.removed.iter().map(|address| format!("drop from {address}")));
        writeln!(text, "partition {}: {} ({})", planned.partition, steps.join(", "), planned.reason)?;
    }
    let copy_count: usize = moves.iter().map(|planned| planned.added.len()).sum();
    let swap_count = moves.iter().filter(|planned| planned.new_primary.is_some()).count();
    let state = if is_paused { "paused" } else { "running" };
    write!(text, "{copy_count} copies and {swap_count} role swaps are planned; the balancer is {state}")?;
    Ok(text)
}

fn format_recovery(
    is_applied: bool,
    partitions: &[PartitionRecovery],
    plan_id: Option<&str>,
    silent_servers: &[String],
) -> anyhow::Result<String> {
    let mut text = String::new();
    for PartitionRecovery {
        partition,
        primary,
        full_copy,
        last_version,
        last_epoch,
        known_committed_version,
        lost_slots,
    } in partitions
    {
        let source = full_copy
            .as_ref()
            .map(|address| format!(", with the full copy on {address},"))
            .unwrap_or_default();
        write!(
            text,
            "partition {partition}: {primary}{source} has versions up to {last_version} in epoch {last_epoch}; \
             writes with later versions, or acknowledged in later epochs, are lost"
        )?;
        match known_committed_version.count_since(*last_version) {
            0 => writeln!(text, ", if there were any")?,
            lost_count => writeln!(text, ", at least {lost_count}")?,
        }
        for slots in lost_slots {
            writeln!(
                text,
                "partition {partition}: slots {} to {} were in a damaged table, and become empty",
                slots.start,
                slots.end - 1
            )?;
        }
    }
    match (partitions.len(), is_applied) {
        (0, _) => write!(text, "no partition needs this recovery")?,
        (count, true) => write!(text, "recovered {count} partitions")?,
        (_, false) if !silent_servers.is_empty() => write!(
            text,
            "nothing was changed; these servers may have later logs, so start each, or `rushkv admin remove` it if \
             its disk is lost: {}",
            silent_servers.join(", ")
        )?,
        (count, false) => {
            // Managers of release 0.3.0 send no plan id.
            let plan_option = plan_id.map(|id| format!(" --plan {id}")).unwrap_or_default();
            write!(
                text,
                "nothing was changed; add --accept-data-loss{plan_option} to recover {count} partitions"
            )?
        }
    }
    Ok(text)
}
