//! `admin explain`: why requests were slow in a period.

use std::fmt::{self, Write};
use std::time::Duration;

use anyhow::{Context, bail};
use rushkv_metrics::{LATENCY_TARGET, RequestKind};
use rushkv_resp::Reply;

use super::{AdminClient, write_output};
use crate::latency::{
    ClusterLatency, Explanation, Period, format_duration, format_p99, format_time, is_over_target,
    parse_time, read_wall_clock,
};

const DEFAULT_RECENT_SECONDS: u32 = 900;
const DEFAULT_SECONDS: u32 = 60;
const TIMEOUT: Duration = Duration::from_secs(3);

/// The options of `rushkv admin explain`.
#[derive(clap::Args)]
pub struct ExplainOptions {
    /// The start, in the last 24 hours: 14:02 or "2027-01-08 14:02" in local time, or 2027-01-08T14:02:00Z. Without it,
    /// the period ends now.
    time: Option<String>,
    /// The length of the period [default: 60 with a time, else 900].
    #[arg(long, value_name = "SECONDS")]
    duration: Option<u32>,
}

/// Prints the latency of a period, and its causes.
pub async fn explain_latency(
    client: &AdminClient,
    options: &ExplainOptions,
    is_json: bool,
) -> anyhow::Result<()> {
    let now = read_wall_clock();
    let get_duration_ms = |default_seconds| u64::from(options.duration.unwrap_or(default_seconds)) * 1000;
    let period = match &options.time {
        Some(text) => Period::new(parse_time(text, now)?, get_duration_ms(DEFAULT_SECONDS), now)?,
        None => Period::new_recent(get_duration_ms(DEFAULT_RECENT_SECONDS), now)?,
    };
    rushkv_runtime::raise_file_limit();
    let (addresses, events, manager_gap) = match client.fetch_status_within(TIMEOUT).await {
        Ok(status) => (status.list_current_servers(), status.events, None),
        Err(error) => {
            (list_primaries(client).await?, Vec::new(), Some(format!("the managers' events ({error:#})")))
        }
    };
    let latency = ClusterLatency::fetch(client.get_pool(), addresses, period, TIMEOUT).await;
    if let ([], [(address, error), ..]) = (&latency.servers[..], &latency.failures[..]) {
        bail!("no server sent its history; {address}: {error}");
    }
    let mut explanation = Explanation::new(&latency, &events);
    explanation.gaps.extend(manager_gap);
    write_output(&if is_json {
        serde_json::to_string(&explanation)?
    } else {
        format_explanation(period, &explanation)?
    })
}

/// Returns the addresses of the servers that clients use. It needs no manager.
async fn list_primaries(client: &AdminClient) -> anyhow::Result<Vec<String>> {
    let nodes = match client.get_pool().execute_on_any(&["CLUSTER", "NODES"]).await? {
        Reply::Bulk(nodes) => nodes,
        reply => bail!(
            "{}",
            String::from_utf8_lossy(reply.as_error().context("unexpected reply to CLUSTER NODES")?)
        ),
    };
    let parse_address = |line: &str| Some(line.split(' ').nth(1)?.split('@').next()?.to_owned());
    Ok(String::from_utf8_lossy(&nodes).lines().filter_map(parse_address).collect())
}

fn format_explanation(period: Period, explanation: &Explanation) -> Result<String, fmt::Error> {
    let Explanation { requests, servers, timeline, gaps, .. } = explanation;
    let mut text = format!("Period   {period}\n");
    for (title, kind) in [("Reads ", RequestKind::Read), ("Writes", RequestKind::Write)] {
        let counts = &requests.latencies[kind as usize];
        let verdict = if is_over_target(counts) { "OVER" } else { "within" };
        match counts.get_request_count() {
            0 => writeln!(text, "{title}   none")?,
            count => writeln!(text, "{title}   {count}, p99 {}, {verdict} the target", format_p99(counts))?,
        }
    }
    writeln!(text, "Failed   {}", requests.failure_count)?;
    gaps.iter().try_for_each(|gap| writeln!(text, "Missing  {gap}"))?;
    writeln!(text, "\n{} requests took longer than {LATENCY_TARGET:?}", requests.slow_count)?;
    requests
        .causes
        .iter()
        .try_for_each(|share| writeln!(text, "  {:3}%  {}", share.percent, share.description))?;
    if let Some(width) = servers.iter().map(|server| server.address.len().max("Server".len())).max() {
        writeln!(text, "\n  {:width$}       Slow   Read p99  Write p99  Busy  Main cause", "Server")?;
        for server in servers {
            let (address, busy_percent, requests) = (&server.address, server.busy_percent, &server.requests);
            let ([reads, writes], slow_count) =
                (requests.latencies.each_ref().map(format_p99), requests.slow_count);
            let cause = requests.causes.first().map_or("-", |share| share.description);
            writeln!(
                text,
                "  {address:width$}  {slow_count:9}  {reads:>9}  {writes:>9}  {busy_percent:3}%  {cause}"
            )?;
        }
    }
    if !timeline.is_empty() {
        writeln!(text, "\nLongest incidents, and the managers' events")?;
    }
    for entry in timeline {
        let duration = entry.duration_us.map(Duration::from_micros).map(format_duration).unwrap_or_default();
        writeln!(text, "  {}  {duration:>8}  {}", format_time(entry.time_ms, "%T%.3f"), entry.description)?;
    }
    Ok(text)
}
