//! The page `/`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use maud::{Markup, html};
use rushkv_cli_support::size::format_bytes;
use rushkv_manager::admin::{ClusterStatus, PartitionHealth, ServerStatus};

use super::document::{format_age, format_count, render_commands, render_page};
use super::latency::{render_latency_section, render_p99, render_p99_totals};
use super::partitions::render_partition_grid;
use super::{Query, Snapshot};
use crate::latency::{ClusterLatency, TimelineEntry, format_time, is_over_target, read_wall_clock};
use crate::{describe_postponement, format_partitions, group_problems};

/// The rows of each section. The link "all" lifts the limits.
const MAX_PROBLEM_COUNT: usize = 8;
const MAX_SERVER_COUNT: usize = 20;
const MAX_COPY_COUNT: usize = 8;
const MAX_EVENT_COUNT: usize = 12;

pub fn render_overview(snapshot: &Snapshot, latency: &ClusterLatency, query: &Query) -> String {
    let status = &*snapshot.status;
    let body = html! {
        (render_totals(status, latency))
        (render_problems(status, query))
        div.columns {
            div { (render_latency_section(snapshot, latency, query)) (render_servers(status, latency, query)) }
            div {
                (render_partition_grid(&status.partitions)) (render_managers(status))
                (render_copies(status, query)) (render_events(status, query))
            }
        }
    };
    render_page(snapshot, true, &body)
}

impl Query {
    fn get_row_limit(&self, limit: usize) -> usize {
        if self.all == Some(true) { usize::MAX } else { limit }
    }

    /// Renders the link to all rows, if `row_count` exceeds the limit.
    fn render_omission(&self, row_count: usize, limit: usize) -> Markup {
        let url = Self { all: Some(true), ..self.clone() }.format_url("/");
        html! { @if row_count > self.get_row_limit(limit) { p { a href=(url) { "Show all " (row_count) } } } }
    }
}

fn render_totals(status: &ClusterStatus, latency: &ClusterLatency) -> Markup {
    let ClusterStatus { servers, partitions, counters, .. } = status;
    let up_count = servers.iter().filter(|server| server.state == "up").count();
    let serving_count = partitions.len() - status.count_partitions(PartitionHealth::Unavailable);
    let recent_start_ms = latency.get_recent_start();
    let (recent, period) = (
        latency.sum_steps(recent_start_ms),
        format!(", {} min", (latency.period.end_ms - recent_start_ms) / 60_000),
    );
    let failure_label = format!("Failed requests{period}");
    let totals = [
        (&failure_label[..], format_count(recent.failure_count)),
        ("Servers up", format!("{up_count} of {}", servers.len())),
        ("Partitions serving", format!("{serving_count} of {}", partitions.len())),
        ("Operations/s", status.sum_operation_rates().map_or("unknown".to_owned(), format_count)),
        ("Data, one copy", format_bytes(partitions.iter().map(|partition| partition.size_bytes).sum())),
        (
            if status.is_balance_paused { "Pending moves (paused)" } else { "Pending moves" },
            format_count(status.pending_moves.saturating_add(status.postponed_moves)),
        ),
        (
            "Failovers/evictions",
            format!("{} / {}", format_count(counters.failovers), format_count(counters.evictions)),
        ),
    ];
    html! {
        dl #totals {
            (render_p99_totals(&recent.latencies, &period))
            @for (label, value) in totals { div { dt { (label) } dd { (value) } } }
        }
    }
}

fn render_problems(status: &ClusterStatus, query: &Query) -> Markup {
    let groups = group_problems(status);
    html! {
        @if !groups.is_empty() || !status.warnings.is_empty() {
            section #problems {
                h2 { "Problems" }
                ul {
                    @for warning in &status.warnings { li { (render_commands(warning)) } }
                    @for ((is_available, problem), partitions) in groups.iter().take(query.get_row_limit(MAX_PROBLEM_COUNT)) {
                        @let url = Query { like: partitions.first().copied(), ..Query::default() }.format_url("/partitions");
                        li {
                            a.badge.warning[*is_available].bad[!is_available] href=(url) { (format_partitions(partitions, partitions.len())) }
                            " " (render_commands(problem))
                        }
                    }
                }
                (query.render_omission(groups.len(), MAX_PROBLEM_COUNT))
            }
        }
    }
}

fn render_servers(status: &ClusterStatus, latency: &ClusterLatency, query: &Query) -> Markup {
    let latencies: BTreeMap<_, _> =
        latency.servers.iter().map(|server| (&server.address, server.recent.latencies)).collect();
    let get_latencies = |server: &ServerStatus| latencies.get(&server.address).copied().unwrap_or_default();
    let mut servers: Vec<_> = status.servers.iter().collect();
    servers.sort_by_cached_key(|server| {
        let missed_p99 = get_latencies(server)
            .iter()
            .filter(|counts| is_over_target(counts))
            .filter_map(|counts| counts.estimate_p99())
            .max();
        (server.state == "up", Reverse((missed_p99, server.operation_rate)))
    });
    let max_rate = servers.iter().map(|server| server.operation_rate).max().unwrap_or(0).max(1);
    let get_load_percent = |rate: u64| rate.saturating_mul(100) / max_rate;
    html! {
        section #servers {
            h2 { "Servers " span.note { "not up first, then over the target, then by load" } }
            div.scrolling { table {
                thead { tr {
                    th { "Address" } th { "State" } th.number { "Read p99" } th.number { "Write p99" }
                    @for title in ["Ops/s", "Primaries", "Replicas", "Size"] { th.number { (title) } }
                    th { "Host, zone" }
                } }
                tbody { @for server in servers.iter().take(query.get_row_limit(MAX_SERVER_COUNT)) { tr {
                    @let url = Query { server: Some(server.address.clone()), ..Query::default() }.format_url("/partitions");
                    td.name title=(server.address) { a href=(url) { (server.address) } }
                    td.name { (render_state(&server.state)) }
                    @for counts in &get_latencies(server) { td.number.live { (render_p99(counts)) } }
                    td.number.load style={ "background-size:" (get_load_percent(server.operation_rate)) "% 70%" } {
                        (format_count(server.operation_rate))
                    }
                    td.number { (server.primary_count) } td.number { (server.replica_count) }
                    td.number { (format_bytes(server.size_bytes)) }
                    @let domains = format!("{}, {}", server.host, server.zone);
                    td.name.short title=(domains) { (domains) }
                } } }
            } }
            (query.render_omission(servers.len(), MAX_SERVER_COUNT))
            @if let Some(postponement) = describe_postponement(status) { p.note { (postponement) "." } }
        }
    }
}

fn render_copies(status: &ClusterStatus, query: &Query) -> Markup {
    let copies = status
        .partitions
        .iter()
        .flat_map(|partition| partition.copies.iter().map(move |copy| (partition, copy)));
    let copies: Vec<_> = copies.collect();
    html! {
        section #copies {
            h2 { "Copies in progress (" (copies.len()) ")" }
            @if !copies.is_empty() {
                div.scrolling { table {
                    thead { tr { th.number { "Partition" } th.number { "Sent" } th { "Receiver" } } }
                    tbody { @for (partition, copy) in copies.iter().take(query.get_row_limit(MAX_COPY_COUNT)) { tr {
                        td.number { (partition.id) }
                        td.number { (format_bytes(copy.sent_bytes)) " / ~" (format_bytes(partition.size_bytes.max(copy.sent_bytes))) }
                        td.name title={ "From " (partition.primary) " to " (copy.receiver) } { (copy.receiver) }
                    } } }
                } }
                (query.render_omission(copies.len(), MAX_COPY_COUNT))
            }
        }
    }
}

fn render_events(status: &ClusterStatus, query: &Query) -> Markup {
    let (now, events) =
        (read_wall_clock(), status.events.iter().rev().take(query.get_row_limit(MAX_EVENT_COUNT)));
    html! {
        section #events {
            h2 { "Recent events" }
            table { tbody { @for event in events.map(TimelineEntry::from) { tr {
                td.number title=(format_time(event.time_ms, "%F %T %Z")) { (format_age(now.saturating_sub(event.time_ms) / 1000)) }
                td.text { (event.description) }
            } } } }
            (query.render_omission(status.events.len(), MAX_EVENT_COUNT))
        }
    }
}

fn render_managers(status: &ClusterStatus) -> Markup {
    html! {
        section #managers {
            h2 { "Managers" }
            @for manager in &status.managers { span.manager { (manager.address) " " (render_state(&manager.state)) } " " }
        }
    }
}

fn render_state(state: &str) -> Markup {
    let class = match state {
        "up" | "leader" | "follower" => "good",
        "down" | "unfit" | "stalled" => "bad",
        _ => "warning",
    };
    html! { span class={ "badge " (class) } { (state) } }
}
