//! Turns the history of a period into an answer: what slow requests waited for, on which servers, and what happened.

use std::cmp::Reverse;
use std::time::Duration;

use rushkv_manager::admin::ClusterEvent;
use rushkv_metrics::history::{DelayCause, Incident, Interval};
use rushkv_metrics::{LATENCY_TARGET, LatencyCounts};
use rushkv_types::WallTime;
use serde::Serialize;

use super::{ClusterLatency, Period, ServerLatency, format_time};
use crate::format_partitions;

const MAX_SERVER_COUNT: usize = 10;
const MAX_TIMELINE_LENGTH: usize = 12;
/// An event of a whole node ranks like a change of this many partitions, about the primaries of one server in a large cluster.
const NODE_EVENT_WEIGHT: u32 = 6;
/// The same incident on several servers within this time is one entry of the timeline.
const MERGE_WINDOW_MS: u64 = 2_000;

/// The requests of a server or of the cluster.
#[derive(Serialize)]
pub struct RequestSummary {
    pub read_count: u64,
    pub write_count: u64,
    pub read_p99_us: Option<u64>,
    pub write_p99_us: Option<u64>,
    /// The requests over the latency target.
    pub slow_count: u64,
    pub failure_count: u64,
    /// The causes of the slow requests, most frequent first.
    pub causes: Vec<CauseShare>,
    #[serde(skip)]
    pub latencies: [LatencyCounts; 2],
}

#[derive(Serialize)]
pub struct CauseShare {
    pub cause: &'static str,
    pub description: &'static str,
    pub count: u64,
    pub percent: u64,
}

#[derive(Serialize)]
pub struct SlowServer {
    pub address: String,
    /// The share of the period that the event loop spent in turns.
    pub busy_percent: u64,
    #[serde(flatten)]
    pub requests: RequestSummary,
}

/// An incident on some servers, or an event of the managers.
#[derive(Serialize)]
pub struct TimelineEntry {
    pub time_ms: WallTime,
    /// Absent for an event of the managers.
    pub duration_us: Option<u64>,
    pub description: String,
}

/// The answer to "why was p99 bad in this period?".
#[derive(Serialize)]
pub struct Explanation {
    pub start_ms: WallTime,
    pub end_ms: WallTime,
    #[serde(flatten)]
    pub requests: RequestSummary,
    /// The servers with the most slow requests.
    pub servers: Vec<SlowServer>,
    pub timeline: Vec<TimelineEntry>,
    /// What the answer leaves out.
    pub gaps: Vec<String>,
}

/// Returns the causes of the slow requests in `interval`, most frequent first.
pub fn list_causes(interval: &Interval) -> Vec<CauseShare> {
    let slow_count = interval.count_slow_requests();
    let counts = DelayCause::ALL.into_iter().zip(interval.slow_counts).filter(|(_, count)| *count > 0);
    let build_share = |(cause, count): (DelayCause, u64)| {
        let (cause, description) = cause.get_names();
        CauseShare {
            cause,
            description,
            count,
            percent: (count as f64 * 100.0 / slow_count as f64).round() as u64,
        }
    };
    let mut causes: Vec<_> = counts.map(build_share).collect();
    causes.sort_by_key(|share| Reverse(share.count));
    causes
}

fn summarize_requests(interval: &Interval) -> RequestSummary {
    let [read_count, write_count] = interval.latencies.map(|counts| counts.get_request_count());
    let [read_p99_us, write_p99_us] =
        interval.latencies.map(|counts| counts.estimate_p99().map(|p99| p99.as_micros() as u64));
    RequestSummary {
        read_count,
        write_count,
        read_p99_us,
        write_p99_us,
        slow_count: interval.count_slow_requests(),
        failure_count: interval.failure_count,
        causes: list_causes(interval),
        latencies: interval.latencies,
    }
}

impl Explanation {
    /// Explains the period of `latency`. `events` are those of the managers.
    pub fn new(latency: &ClusterLatency, events: &[ClusterEvent]) -> Self {
        let Period { start_ms, end_ms, .. } = latency.period;
        let last_ms = super::read_wall_clock().min(end_ms);
        let get_elapsed_ms =
            |server: &ServerLatency| last_ms.saturating_sub(start_ms.max(server.recorded_since_ms)).max(1);
        let describe_server = |server: &ServerLatency| SlowServer {
            address: server.address.clone(),
            busy_percent: (server.total.busy_us / 10 / get_elapsed_ms(server)).min(100),
            requests: summarize_requests(&server.total),
        };
        let mut servers: Vec<_> = latency.servers.iter().map(describe_server).collect();
        servers.retain(|server| server.requests.slow_count > 0 || server.requests.failure_count > 0);
        servers.sort_by_key(|server| Reverse(server.requests.slow_count));
        servers.truncate(MAX_SERVER_COUNT);
        Self {
            start_ms,
            end_ms,
            requests: summarize_requests(&latency.sum_steps(start_ms)),
            servers,
            timeline: build_timeline(latency, events, latency.period, MAX_TIMELINE_LENGTH),
            gaps: list_gaps(latency),
        }
    }
}

fn name_servers(first_address: &str, server_count: usize) -> String {
    match server_count {
        ..=1 => first_address.to_owned(),
        2 => format!("{first_address} and 1 more server"),
        _ => format!("{first_address} and {} more servers", server_count - 1),
    }
}

/// Describes the requests that `latency` lacks.
pub fn list_gaps(latency: &ClusterLatency) -> Vec<String> {
    let mut gaps = Vec::new();
    if let Some((address, error)) = latency.failures.first() {
        gaps.push(format!("{} did not answer ({error})", name_servers(address, latency.failures.len())));
    }
    let late_servers =
        latency.servers.iter().filter(|server| server.recorded_since_ms > latency.period.start_ms);
    if let Some(server) = late_servers.clone().max_by_key(|server| server.recorded_since_ms) {
        let (address, time) = (&server.address, format_time(server.recorded_since_ms, "%T"));
        gaps.push(match late_servers.count() {
            1 => format!("{address} started later, at about {time}"),
            count => format!("{count} servers started later, the last ({address}) at about {time}"),
        });
    }
    gaps
}

/// Returns, in order of time, up to `max_count` of the longest incidents in `period`, and as many of the largest `events`.
pub fn build_timeline(
    latency: &ClusterLatency,
    events: &[ClusterEvent],
    period: Period,
    max_count: usize,
) -> Vec<TimelineEntry> {
    let incidents =
        latency.servers.iter().flat_map(|server| server.incidents.iter().map(move |each| (server, each)));
    let mut incidents: Vec<_> =
        incidents.filter(|(_, each)| each.overlaps(period.start_ms, period.end_ms)).collect();
    incidents.sort_by_key(|(_, incident)| Reverse(incident.duration_us));
    let mut groups: Vec<(&str, &Incident, Vec<&str>)> = Vec::new();
    for (server, incident) in incidents {
        // Only incidents of a similar length merge, so that a server with a long one is always named.
        let is_similar = |first: &Incident| {
            first.description == incident.description
                && first.time_ms.abs_diff(incident.time_ms) < MERGE_WINDOW_MS
                && first.duration_us / 3 <= incident.duration_us
        };
        match groups.iter().position(|(_, first, _)| is_similar(first)) {
            Some(index) if groups[index].2.contains(&server.address.as_str()) => {}
            Some(index) => groups[index].2.push(&server.address),
            None if groups.len() < max_count => {
                groups.push((&server.address, incident, vec![&server.address]))
            }
            None => {}
        }
    }
    let incidents = groups.into_iter().map(|(address, incident, addresses)| TimelineEntry {
        time_ms: incident.time_ms,
        duration_us: Some(incident.duration_us),
        description: format!("{}: {}", name_servers(address, addresses.len()), incident.description),
    });
    let mut events: Vec<_> =
        events.iter().rev().filter(|event| period.find_step(event.time_ms).is_some()).collect();
    events.sort_by_key(|event| {
        Reverse(if event.partition_count == 0 { NODE_EVENT_WEIGHT } else { event.partition_count })
    });
    let events = events.into_iter().take(max_count).map(TimelineEntry::from);
    let mut timeline: Vec<_> = incidents.chain(events).collect();
    timeline.sort_by_key(|entry| entry.time_ms);
    timeline
}

impl From<&ClusterEvent> for TimelineEntry {
    fn from(event: &ClusterEvent) -> Self {
        let description = match event.partition_count as usize {
            0 => event.description.clone(),
            count => format!("{} ({})", event.description, format_partitions(&event.partitions, count)),
        };
        Self { time_ms: event.time_ms, duration_us: None, description }
    }
}

/// Returns whether the p99 of `counts` misses the target.
pub fn is_over_target(counts: &LatencyCounts) -> bool {
    counts.estimate_p99().is_some_and(|p99| p99 > LATENCY_TARGET)
}

/// Formats a duration with two or three significant digits. It rounds up, so a miss never shows as the target.
pub fn format_duration(duration: Duration) -> String {
    match duration.as_micros() as u64 {
        microseconds @ ..=9_990 => format!("{:.2} ms", microseconds.div_ceil(10) as f64 / 100.0),
        microseconds @ ..=999_000 => format!("{} ms", microseconds.div_ceil(1000)),
        _ => format!("{:.1} s", duration.as_secs_f64()),
    }
}

/// Formats the p99 of `counts`, or a dash if there are no requests.
pub fn format_p99(counts: &LatencyCounts) -> String {
    counts.estimate_p99().map_or("-".to_owned(), format_duration)
}
