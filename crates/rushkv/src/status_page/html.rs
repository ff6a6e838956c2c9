//! Renders the status page. `maud` escapes every interpolated value, in attributes too.

use std::cmp::Reverse;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use rushkv_manager::admin::{ClusterStatus, PartitionStatus};
use rushkv_types::WallTime;

use crate::admin::{format_bytes, format_partitions, group_problems};

const REFRESH_SECONDS: u32 = 5;
const MAX_EVENT_COUNT: usize = 50;
const MAX_PROBLEM_COUNT: usize = 50;

/// Returns the page for `status`, which was fetched at `now`.
pub fn render_status(status: &ClusterStatus, now: WallTime) -> String {
    let (health, class) = match status.partitions.iter().all(|partition| partition.is_serving) {
        _ if status.healthy => ("Healthy", "good"),
        _ if status.partitions.is_empty() => ("Not initialized", "bad"),
        true => ("Degraded", "warning"),
        false => ("Some partitions are not serving", "bad"),
    };
    let body = html! {
        header {
            h1 { "RushKV " span #health class={ "badge " (class) } { (health) } }
            span.note { "Cluster " (status.cluster) ", map revision " (status.revision) ". Reloads every " (REFRESH_SECONDS) " s." }
        }
        (render_totals(status))
        (render_problems(status))
        div.columns {
            div { (render_partitions(&status.partitions)) (render_copies(status)) (render_events(status, now)) }
            div { (render_managers(status)) (render_servers(status)) }
        }
    };
    render_document(health, true, &body)
}

/// Returns a page with `message`. A transient error reloads itself.
pub fn render_error(message: &str, is_transient: bool) -> String {
    let body = html! { h1 { "RushKV " span #health .badge.bad { "No status" } } p #error { (message) } };
    render_document("No status", is_transient, &body)
}

fn render_document(title: &str, is_reloading: bool, body: &Markup) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if is_reloading { meta http-equiv="refresh" content=(REFRESH_SECONDS); }
                title { "RushKV: " (title) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body { (body) }
        }
    };
    document.into_string()
}

fn render_totals(status: &ClusterStatus) -> Markup {
    let ClusterStatus { servers, partitions, counters, .. } = status;
    let up_count = servers.iter().filter(|server| server.state == "up").count();
    let serving_count = partitions.iter().filter(|partition| partition.is_serving).count();
    let totals = [
        ("Servers up", format!("{up_count} of {}", servers.len())),
        ("Partitions serving", format!("{serving_count} of {}", partitions.len())),
        ("Operations/s", format_count(partitions.iter().map(|partition| partition.operation_rate).sum())),
        ("Data, one copy", format_bytes(partitions.iter().map(|partition| partition.size_bytes).sum())),
        (
            if status.is_balance_paused { "Pending moves (paused)" } else { "Pending moves" },
            format_count(status.pending_moves),
        ),
        ("Failovers", format_count(counters.failovers)),
        ("Evictions", format_count(counters.evictions)),
    ];
    html! { dl #totals { @for (label, value) in totals { div { dt { (label) } dd { (value) } } } } }
}

fn render_problems(status: &ClusterStatus) -> Markup {
    let groups = group_problems(status);
    html! {
        @if !groups.is_empty() || !status.warnings.is_empty() {
            section #problems {
                h2 { "Problems" }
                ul {
                    @for warning in &status.warnings { li { (warning) } }
                    @for ((is_serving, problem), partitions) in groups.iter().take(MAX_PROBLEM_COUNT) {
                        li {
                            span.badge.warning[*is_serving].bad[!is_serving] { (format_partitions(partitions, partitions.len())) }
                            " " (problem)
                        }
                    }
                    @if groups.len() > MAX_PROBLEM_COUNT {
                        li { (groups.len() - MAX_PROBLEM_COUNT) " more; " code { "rushkv admin status --all" } " lists them" }
                    }
                }
            }
        }
    }
}

fn render_partitions(partitions: &[PartitionStatus]) -> Markup {
    const STATES: [(&str, &str); 4] = [
        ("good", "healthy"),
        ("moving", "healthy and moving"),
        ("warning", "degraded"),
        ("bad", "not serving"),
    ];
    let get_state = |partition: &PartitionStatus| match partition {
        PartitionStatus { is_serving: false, .. } => STATES[3],
        PartitionStatus { problem: Some(_), .. } => STATES[2],
        _ => STATES[usize::from(!partition.copies.is_empty())],
    };
    html! {
        section #partitions {
            h2 { "Partitions" }
            p {
                @for state in STATES {
                    span class={ "badge " (state.0) } {
                        (partitions.iter().filter(|partition| get_state(partition) == state).count()) " " (state.1)
                    } " "
                }
            }
            div.grid.dense[partitions.len() > 4096] {
                @for partition in partitions {
                    @let (class, state) = get_state(partition);
                    i class=(class) title={ "Partition " (partition.id) ": " (state) ", primary " (partition.primary) } {}
                }
            }
        }
    }
}

fn render_copies(status: &ClusterStatus) -> Markup {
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
                    tbody { @for (partition, copy) in copies { tr {
                        td.number { (partition.id) }
                        td.number { (format_bytes(copy.sent_bytes)) " / ~" (format_bytes(partition.size_bytes)) }
                        td.name title={ "From " (partition.primary) " to " (copy.receiver) } { (copy.receiver) }
                    } } }
                } }
            }
        }
    }
}

fn render_events(status: &ClusterStatus, now: WallTime) -> Markup {
    html! {
        section #events {
            h2 { "Recent events" }
            div.scrolling { table { tbody {
                @for event in status.events.iter().rev().take(MAX_EVENT_COUNT) { tr {
                    td.number { (format_age(now.saturating_sub(event.time_ms) / 1000)) }
                    td {
                        (event.description)
                        @if event.partition_count > 0 {
                            span.note { " (" (format_partitions(&event.partitions, event.partition_count as usize)) ")" }
                        }
                    }
                } }
            } } }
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

fn render_servers(status: &ClusterStatus) -> Markup {
    let mut servers: Vec<_> = status.servers.iter().collect();
    servers.sort_by_key(|server| (server.state == "up", Reverse(server.operation_rate)));
    let max_rate = servers.iter().map(|server| server.operation_rate).max().unwrap_or(0).max(1);
    let get_load_percent = |rate: u64| rate.saturating_mul(100) / max_rate;
    html! {
        section #servers {
            h2 { "Servers " span.note { "not up first, then by load" } }
            div.scrolling { table {
                thead { tr {
                    th { "Address" } th { "State" }
                    @for title in ["Ops/s", "Primaries", "Replicas", "Size"] { th.number { (title) } }
                    th { "Host, zone" }
                } }
                tbody { @for server in servers { tr {
                    td.name title=(server.address) { (server.address) } td.name.short { (render_state(&server.state)) }
                    td.number.load style={ "background-size:" (get_load_percent(server.operation_rate)) "% 70%" } {
                        (format_count(server.operation_rate))
                    }
                    td.number { (server.primary_count) } td.number { (server.replica_count) }
                    td.number { (format_bytes(server.size_bytes)) }
                    @let domains = format!("{}, {}", server.host, server.zone);
                    td.name.short title=(domains) { (domains) }
                } } }
            } }
        }
    }
}

fn render_state(state: &str) -> Markup {
    let class = match state {
        "up" | "leader" | "follower" => "good",
        "down" | "unfit" => "bad",
        _ => "warning",
    };
    html! { span class={ "badge " (class) } { (state) } }
}

/// Formats `count` with thousands separators.
fn format_count(count: u64) -> String {
    if count < 1000 {
        count.to_string()
    } else {
        format!("{},{:03}", format_count(count / 1000), count % 1000)
    }
}

fn format_age(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s ago"),
        120..7200 => format!("{} min ago", seconds / 60),
        7200..172_800 => format!("{} h ago", seconds / 3600),
        _ => format!("{} d ago", seconds / 86_400),
    }
}
