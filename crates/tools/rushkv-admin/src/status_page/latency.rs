//! The latency section of the overview, and the page `/explain`.

use maud::{Markup, html};
use rushkv_metrics::{LATENCY_TARGET, LatencyCounts};
use rushkv_types::Duration;

use super::document::{format_count, render_page};
use super::plot::render_plot;
use super::{DEFAULT_OVERVIEW_SECONDS, Query, Snapshot};
use crate::latency::{
    ClusterLatency, Explanation, Period, TimelineEntry, build_timeline, format_duration, format_p99,
    format_time, is_over_target, list_causes, list_gaps,
};

const PERIOD_CHOICES: [(u32, &str); 4] = [(900, "15 min"), (3600, "1 h"), (21_600, "6 h"), (86_400, "24 h")];
/// The number of incidents, and of events, that the plot marks and that the summary of the worst step lists.
const MAX_MARKER_COUNT: usize = 12;
const MAX_SUMMARY_COUNT: usize = 2;

pub fn format_explanation_url(period: Period) -> String {
    let (time, seconds) =
        (format_time(period.start_ms, "%FT%T%:z"), (period.end_ms - period.start_ms) / 1000);
    Query { time: Some(time), seconds: seconds.try_into().ok(), ..Query::default() }.format_url("/explain")
}

/// Renders a p99, highlighted if it misses the target.
pub fn render_p99(counts: &LatencyCounts) -> Markup {
    html! { @if is_over_target(counts) { span.badge.bad { (format_p99(counts)) } } @else { (format_p99(counts)) } }
}

/// Renders the read and write p99 of `latencies` as elements of a definition list.
pub fn render_p99_totals(latencies: &[LatencyCounts; 2], period: &str) -> Markup {
    html! {
        @for (counts, (id, title)) in latencies.iter().zip([("read-p99", "Read p99"), ("write-p99", "Write p99")]) {
            div.live id=(id) {
                dt { (title) (period) }
                dd { (render_p99(counts)) span.note { " of " (LATENCY_TARGET.as_millis()) " ms" } }
            }
        }
    }
}

pub fn render_latency_section(snapshot: &Snapshot, latency: &ClusterLatency, query: &Query) -> Markup {
    let events = &snapshot.status.events;
    let missed_steps = latency.steps.iter().filter(|step| step.latencies.iter().any(is_over_target));
    html! {
        section #latency .live {
            h2 {
                "Latency " span.note {
                    @for (seconds, label) in PERIOD_CHOICES {
                        @if seconds == query.seconds.unwrap_or(DEFAULT_OVERVIEW_SECONDS) { b { (label) } }
                        @else { a href=(Query { seconds: Some(seconds), ..query.clone() }.format_url("/")) { (label) } }
                        " · "
                    }
                    a href="/explain" { "Explain a time" }
                }
            }
            (render_plot(latency, &build_timeline(latency, events, latency.period, MAX_MARKER_COUNT)))
            @if let Some(step) = missed_steps.max_by_key(|step| step.count_slow_requests()) {
                @let period = latency.period.select_step(step.start_ms);
                div #worst-step {
                    p {
                        "Worst: " a href=(format_explanation_url(period)) { (format_time(step.start_ms, "%T")) }
                        ", with " (format_count(step.count_slow_requests())) " slow requests"
                        @for share in list_causes(step).iter().take(MAX_SUMMARY_COUNT) { "; " (share.percent) "% " (share.description) }
                        "."
                    }
                    (render_timeline(&build_timeline(latency, &[], period, MAX_SUMMARY_COUNT + 1)))
                }
            }
            @for gap in list_gaps(latency) { p.note { "Missing: " (gap) } }
        }
    }
}

fn render_timeline(timeline: &[TimelineEntry]) -> Markup {
    html! {
        table.timeline { tbody { @for entry in timeline { tr {
            td.number { (format_time(entry.time_ms, "%T")) span.wide { (format_time(entry.time_ms, "%.3f")) } }
            td.number { @if let Some(duration_us) = entry.duration_us { (format_duration(Duration::from_micros(duration_us))) } }
            td.text { (entry.description) }
        } } } }
    }
}

pub fn render_period_form(time: &str, seconds: u64) -> Markup {
    html! {
        form action="/explain" {
            label { "Start " input name="time" size="19" value=(time); } " "
            label { "Seconds " input name="seconds" type="number" min="1" max="86400" value=(seconds); }
            " " button { "Explain" }
        }
    }
}

pub fn render_explanation(snapshot: &Snapshot, latency: &ClusterLatency) -> String {
    let Explanation { requests, servers, timeline, gaps, .. } =
        Explanation::new(latency, &snapshot.status.events);
    let period = latency.period;
    let body = html! { div.live {
        h2 { "Latency from " (period) }
        (render_period_form(&format_time(period.start_ms, "%F %T"), (period.end_ms - period.start_ms) / 1000))
        dl #totals {
            (render_p99_totals(&requests.latencies, ""))
            @for (label, count) in [
                ("Requests", requests.read_count.saturating_add(requests.write_count)),
                ("Slow", requests.slow_count),
                ("Failed", requests.failure_count),
            ] { div { dt { (label) } dd { (format_count(count)) } } }
        }
        @for gap in &gaps { p.note { "Missing: " (gap) } }
        @if latency.steps.len() > 2 { (render_plot(latency, &timeline)) }
        @if !requests.causes.is_empty() { section #causes {
            h2 { "What the slow requests waited for" }
            table { tbody { @for share in &requests.causes { tr {
                td.number.load style={ "background-size:" (share.percent) "% 70%" } { (share.percent) "%" }
                td.text { (share.description) }
            } } } }
        } }
        @if !timeline.is_empty() { section #timeline { h2 { "Longest incidents, and the managers' events" } (render_timeline(&timeline)) } }
        @if !servers.is_empty() { section #servers {
            h2 { "Servers with the most slow requests" }
            div.scrolling { table {
                thead { tr {
                    th { "Address" } @for title in ["Slow", "Read p99", "Write p99", "Loop busy"] { th.number { (title) } }
                    th { "Main cause" }
                } }
                tbody { @for server in &servers { tr {
                    td.name title=(server.address) { (server.address) } td.number { (format_count(server.requests.slow_count)) }
                    @for counts in &server.requests.latencies { td.number { (render_p99(counts)) } }
                    td.number { (server.busy_percent) "%" }
                    td.unbroken { (server.requests.causes.first().map_or("-", |share| share.description)) }
                } } }
            } }
        } }
    } };
    render_page(snapshot, false, &body)
}
