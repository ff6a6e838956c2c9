//! The frame of every page. `maud` escapes every interpolated value, in attributes too.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use rushkv_manager::admin::{ClusterStatus, PartitionHealth};

use super::Snapshot;
use crate::latency::{format_time, read_wall_clock};

const REFRESH_SECONDS: u32 = 5;

/// Returns the headline and its class.
fn summarize_health(status: &ClusterStatus) -> (&'static str, &'static str) {
    let needs_attention =
        !status.warnings.is_empty() || status.servers.iter().any(|server| server.state == "unfit");
    let partitions = || status.partitions.iter();
    match partitions().map(|partition| partition.get_health()).max() {
        None => ("Not initialized", "bad"),
        _ if partitions().any(|partition| partition.is_unavailable && !partition.is_service_unknown) => {
            ("Some partitions are not serving", "bad")
        }
        _ if partitions().any(|partition| partition.has_full_disk) => {
            ("Some partitions refuse new data", "bad")
        }
        Some(PartitionHealth::Unavailable) => ("Some partitions do not report", "bad"),
        Some(PartitionHealth::Degraded) => ("Degraded", "warning"),
        Some(_) if needs_attention => ("Needs attention", "warning"),
        Some(PartitionHealth::Changing) => ("Reconfiguring", "moving"),
        Some(PartitionHealth::Healthy) => ("Healthy", "good"),
    }
}

/// Returns a page with the health of the cluster above `body`.
pub fn render_page(snapshot: &Snapshot, is_reloading: bool, body: &Markup) -> String {
    let Snapshot { status, fetched_at, error, .. } = snapshot;
    let (health, class) = if error.is_some() { ("No status", "bad") } else { summarize_health(status) };
    let body = html! {
        header {
            h1 { a href="/" { "RushKV" } " " span #health class={ "badge " (class) } { (health) } }
            span.note {
                "As of " time #as-of { (format_time(*fetched_at, "%F %T %Z")) } ". "
                @if is_reloading { "Reloads every " (REFRESH_SECONDS) " s. " }
                "Cluster " (status.cluster) ", map revision " (status.revision) "."
            }
        }
        @if let Some(error) = error {
            p #error .banner.bad {
                (render_commands(error)) ". Everything except latency is from "
                (format_age(read_wall_clock().saturating_sub(*fetched_at) / 1000)) "."
            }
        }
        main.stale[error.is_some()] { (body) }
    };
    render_document(health, is_reloading, &body)
}

/// Returns a page with `message`. A transient error is the cluster's, and reloads itself. Any other is the request's.
/// `form` lets the user correct the request.
pub fn render_error(message: &str, is_transient: bool, form: Option<Markup>) -> String {
    let (headline, class) = if is_transient { ("No status", "bad") } else { ("Request refused", "warning") };
    let body = html! {
        header {
            h1 { a href="/" { "RushKV" } " " span #health class={ "badge " (class) } { (headline) } }
            span.note { "As of " time #as-of { (format_time(read_wall_clock(), "%F %T %Z")) } "." }
        }
        p #error { (render_commands(message)) }
        @if let Some(form) = form { (form) }
    };
    render_document(headline, is_transient, &body)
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

/// Renders `text`, with the parts between backticks as code.
pub fn render_commands(text: &str) -> Markup {
    html! { @for (index, part) in text.split('`').enumerate() { @if index % 2 == 0 { (part) } @else { code { (part) } } } }
}

/// Formats `count` with thousands separators.
pub fn format_count(count: u64) -> String {
    if count < 1000 {
        count.to_string()
    } else {
        format!("{},{:03}", format_count(count / 1000), count % 1000)
    }
}

pub fn format_age(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s ago"),
        120..7200 => format!("{} min ago", seconds / 60),
        7200..172_800 => format!("{} h ago", seconds / 3600),
        _ => format!("{} d ago", seconds / 86_400),
    }
}
