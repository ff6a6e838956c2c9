//! `admin status`: a summary that fits one screen at any cluster size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};

use rushkv_cli_support::size::format_bytes;
use rushkv_manager::admin::{ClusterStatus, PartitionHealth, PartitionStatus, ServerStatus};
use rushkv_types::{PartitionId, WallTime};

use super::archive::describe_policy;
use super::operations::{describe_copies, describe_postponement};
use super::upgrade::describe_versions;
use super::{AdminClient, write_output};

/// The rows shown in each section without `--all`.
const MAX_SERVER_COUNT: usize = 16;
const MAX_PROBLEM_COUNT: usize = 10;
const MAX_EVENT_COUNT: usize = 8;
const MAX_LISTED_PARTITION_COUNT: usize = 6;

/// Prints the state of the cluster.
pub async fn print_status(client: &AdminClient, is_complete: bool, is_json: bool) -> anyhow::Result<()> {
    let status = client.fetch_status().await?;
    if is_json {
        return write_output(&serde_json::to_string(&status)?);
    }
    write_output(&format_status(&status, is_complete, crate::latency::read_wall_clock())?)
}

fn format_status(status: &ClusterStatus, is_complete: bool, now: WallTime) -> Result<String, fmt::Error> {
    let get_limit = |limit: usize| if is_complete { usize::MAX } else { limit };
    let mut text = String::new();
    write_summary(&mut text, status)?;
    write_problems(&mut text, status, get_limit(MAX_PROBLEM_COUNT))?;
    write_servers(&mut text, &status.servers, get_limit(MAX_SERVER_COUNT))?;
    writeln!(text, "\nRecent events")?;
    for event in &status.events[status.events.len().saturating_sub(get_limit(MAX_EVENT_COUNT))..] {
        write!(text, "  {:>7} s ago  {}", now.saturating_sub(event.time_ms) / 1000, event.description)?;
        match event.partition_count {
            0 => writeln!(text)?,
            count => writeln!(text, " ({})", format_partitions(&event.partitions, count as usize))?,
        }
    }
    Ok(text)
}

fn write_summary(text: &mut String, status: &ClusterStatus) -> fmt::Result {
    let partitions = &status.partitions;
    let [changing_count, degraded_count, down_count] =
        [PartitionHealth::Changing, PartitionHealth::Degraded, PartitionHealth::Unavailable]
            .map(|health| status.count_partitions(health));
    let count_matches = |is_match: fn(&PartitionStatus) -> bool| {
        partitions.iter().filter(|partition| is_match(partition)).count()
    };
    let unknown_count = count_matches(|partition| partition.is_unavailable && partition.is_service_unknown);
    let (down_count, full_count) =
        (down_count - unknown_count, count_matches(|partition| partition.has_full_disk));
    let health = match (status.healthy, down_count) {
        (true, _) if full_count > 0 => "REFUSING NEW DATA in part or whole",
        (true, _) if status.warnings.is_empty() => "healthy",
        (true, _) => "healthy, with warnings",
        (false, 0) if changing_count > 0 && degraded_count == 0 => "reconfiguring",
        (false, 0) if !partitions.is_empty() => "DEGRADED",
        (false, _) => "UNAVAILABLE in part or whole",
    };
    writeln!(text, "Cluster     {}, {health}", status.cluster)?;
    write!(text, "Partitions  {} ({down_count} not serving, {degraded_count} degraded", partitions.len())?;
    for (count, condition) in [(unknown_count, "unknown"), (full_count, "with a full disk")] {
        if count > 0 {
            write!(text, ", {count} {condition}")?;
        }
    }
    writeln!(text, ")")?;
    let mut state_counts: BTreeMap<&str, usize> = BTreeMap::new();
    status.servers.iter().for_each(|server| *state_counts.entry(&server.state).or_default() += 1);
    let states: Vec<_> = state_counts.iter().rev().map(|(state, count)| format!("{count} {state}")).collect();
    writeln!(text, "Servers     {}", states.join(", "))?;
    let managers: Vec<_> =
        status.managers.iter().map(|manager| format!("{} {}", manager.address, manager.state)).collect();
    writeln!(text, "Managers    {}", managers.join(", "))?;
    writeln!(text, "Formats     {}", describe_versions(status))?;
    if let Some(policy) = status.retention.archive {
        writeln!(text, "Archive     {}", describe_policy(policy))?;
    }
    let rate = status.sum_operation_rates().map_or("unknown".to_owned(), |rate| rate.to_string());
    let size = format_bytes(partitions.iter().map(|partition| partition.size_bytes).sum());
    writeln!(text, "Load        {rate} ops/s, {size} per copy")?;
    let balancer = if status.is_balance_paused { "; the balancer is paused" } else { "" };
    writeln!(text, "Moves       {} pending{}{balancer}", status.pending_moves, describe_copies(status))?;
    describe_postponement(status)
        .iter()
        .try_for_each(|postponement| writeln!(text, "            {postponement}"))?;
    if !status.superseded.is_empty() {
        let partitions = BTreeSet::from_iter(status.superseded.iter().map(|replica| replica.partition));
        let partitions = format_partitions(&Vec::from_iter(partitions.iter().copied()), partitions.len());
        writeln!(text, "Superseded  {} replicas of {partitions}", status.superseded.len())?;
    }
    let counters = status.counters;
    writeln!(
        text,
        "Totals      {} evictions, {} failovers, {} role swaps, {} copies",
        counters.evictions, counters.failovers, counters.role_swaps, counters.copies
    )?;
    status.warnings.iter().try_for_each(|warning| writeln!(text, "Warning     {warning}"))
}

/// Groups the unhealthy partitions by problem, those that do not serve first.
pub fn group_problems(status: &ClusterStatus) -> BTreeMap<(bool, &str), Vec<PartitionId>> {
    let mut groups: BTreeMap<(bool, &str), Vec<PartitionId>> = BTreeMap::new();
    for partition in &status.partitions {
        if let Some(problem) = &partition.problem
            && partition.get_health() != PartitionHealth::Changing
        {
            groups.entry((!partition.is_unavailable, problem)).or_default().push(partition.id);
        }
    }
    groups
}

fn write_problems(text: &mut String, status: &ClusterStatus, limit: usize) -> fmt::Result {
    let groups = group_problems(status);
    if !groups.is_empty() {
        writeln!(text, "\nProblems")?;
    }
    for ((_, problem), partitions) in groups.iter().take(limit) {
        writeln!(text, "  {}\n    {problem}", format_partitions(partitions, partitions.len()))?;
    }
    write_omission(text, groups.len(), limit)
}

/// Lists all servers of a small cluster; otherwise those that are not up, and then the busiest.
fn write_servers(text: &mut String, servers: &[ServerStatus], limit: usize) -> fmt::Result {
    let mut rows: Vec<_> = servers.iter().collect();
    if rows.len() > limit {
        rows.sort_by_key(|server| {
            (server.state == "up", Reverse((server.operation_rate, server.primary_count)))
        });
        rows.truncate(limit);
    }
    let width = rows.iter().map(|server| server.address.len()).max().unwrap_or(0).max("Server".len());
    writeln!(
        text,
        "\n  {:width$}  State     Primaries  Replicas     Ops/s        Size  Host, zone",
        "Server"
    )?;
    for ServerStatus {
        address,
        state,
        primary_count,
        replica_count,
        operation_rate,
        size_bytes,
        host,
        zone,
        ..
    } in rows
    {
        let size = format_bytes(*size_bytes);
        let domains = if zone.is_empty() { host.clone() } else { format!("{host}, {zone}") };
        writeln!(
            text,
            "  {address:width$}  {state:8}  {primary_count:9}  {replica_count:8}  {operation_rate:8}  {size:>10}  {domains}"
        )?;
    }
    write_omission(text, servers.len(), limit)
}

fn write_omission(text: &mut String, count: usize, limit: usize) -> fmt::Result {
    if count > limit { writeln!(text, "  and {} more; --all lists them", count - limit) } else { Ok(()) }
}

/// Names the first few of `count` partitions.
pub fn format_partitions(partitions: &[PartitionId], count: usize) -> String {
    let ids: Vec<_> =
        partitions.iter().take(MAX_LISTED_PARTITION_COUNT).map(PartitionId::to_string).collect();
    match count {
        1 => format!("partition {}", ids.join("")),
        _ => {
            format!("{count} partitions: {}{}", ids.join(", "), if count > ids.len() { ", ..." } else { "" })
        }
    }
}

#[cfg(test)]
mod tests {
    use rushkv_manager::admin::PartitionStatus;

    use super::*;

    #[test]
    fn postponed_moves_name_the_server_that_is_stable_last() {
        let build_server = |(address, stable_in_seconds): (&str, _)| ServerStatus {
            address: address.to_owned(),
            stable_in_seconds,
            ..ServerStatus::default()
        };
        let servers = [("a:1", Some(3)), ("b:1", Some(87)), ("c:1", None)].map(build_server).into();
        let status = ClusterStatus { postponed_moves: 995, servers, ..ClusterStatus::default() };
        let expected = "995 moves wait until b:1, which started or failed recently, has worked for another 87 s (and 1 more";
        assert!(format_status(&status, false, 0).unwrap().contains(expected));
    }

    #[test]
    fn large_cluster_fits_one_screen_and_shows_what_is_wrong() {
        let build_server = |index: u32| ServerStatus {
            address: format!("server-{index}:7000"),
            state: if index == 250 { "down" } else { "up" }.to_owned(),
            ..ServerStatus::default()
        };
        let build_partition = |id: PartitionId| PartitionStatus {
            id,
            is_serving: true,
            problem: (id.0 % 100 == 7).then(|| "degraded: start server-250:7000".to_owned()),
            ..PartitionStatus::default()
        };
        let status = ClusterStatus {
            servers: (0..300).map(build_server).collect(),
            partitions: PartitionId::iter_all(2048).map(build_partition).collect(),
            ..ClusterStatus::default()
        };
        let text = format_status(&status, false, 0).unwrap();
        assert!(text.lines().count() < 40, "{text}");
        assert!(text.contains("299 up, 1 down") && text.contains("server-250:7000  down"), "{text}");
        assert!(
            text.contains("21 partitions: 7, 107, 207, 307, 407, 507, ...\n    degraded: start"),
            "{text}"
        );
        assert!(format_status(&status, true, 0).unwrap().lines().count() > 300);
    }
}
