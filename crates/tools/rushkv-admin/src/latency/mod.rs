//! The latency of a whole cluster, merged from the history of each server, for `admin explain` and the status page.
//!
//! The servers keep the history, so it needs neither the managers nor a database. A restart erases a server's part.

mod explanation;
pub(crate) mod period;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rushkv_client::ConnectionPool;
use rushkv_metrics::history::{HISTORY_VERSION, History, Incident, Interval};
use rushkv_resp::Reply;
use rushkv_types::WallTime;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub use self::explanation::{
    Explanation, TimelineEntry, build_timeline, format_duration, format_p99, is_over_target, list_causes,
    list_gaps,
};
pub use self::period::{Period, format_time, parse_time, read_wall_clock};

/// On a busy machine, hundreds of simultaneous TLS handshakes would all time out together.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 48;
/// The figures for "now" cover about this much of the end of a period.
const RECENT_PERIOD_MS: u64 = 60_000;

/// The requests of one server.
pub struct ServerLatency {
    pub address: String,
    /// The whole period.
    pub total: Interval,
    /// The steps from [`ClusterLatency::get_recent_start`] on.
    pub recent: Interval,
    pub recorded_since_ms: WallTime,
    pub incidents: Vec<Incident>,
}

/// The requests of all servers in one period.
pub struct ClusterLatency {
    pub period: Period,
    /// One element per step of the period.
    pub steps: Vec<Interval>,
    /// The servers that answered, by address.
    pub servers: Vec<ServerLatency>,
    /// The other servers, each with its error.
    pub failures: Vec<(String, String)>,
}

impl ClusterLatency {
    /// Asks the servers at `addresses`, and waits at most `timeout` for each.
    pub async fn fetch(
        pool: &ConnectionPool,
        addresses: Vec<String>,
        period: Period,
        timeout: Duration,
    ) -> Self {
        let steps =
            period.iter_steps().map(|start_ms| Interval { start_ms, ..Interval::default() }).collect();
        let mut latency = Self { period, steps, servers: Vec::new(), failures: Vec::new() };
        let (mut requests, permits) =
            (JoinSet::new(), Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)));
        for address in addresses {
            let (pool, permits) = (pool.clone(), permits.clone());
            requests.spawn(async move {
                let _permit = permits.acquire().await;
                let result = tokio::time::timeout(timeout, fetch_history(&pool, &address, period)).await;
                (address, result.with_context(|| format!("no reply within {timeout:?}")).flatten())
            });
        }
        while let Some(Ok((address, result))) = requests.join_next().await {
            match result {
                Ok(history) => latency.add_history(address, history),
                Err(error) => latency.failures.push((address, error.to_string())),
            }
        }
        latency.servers.sort_by(|left, right| left.address.cmp(&right.address));
        latency.failures.sort();
        latency
    }

    fn add_history(&mut self, address: String, history: History) {
        let History { recorded_since_ms, intervals, incidents, .. } = history;
        let (mut total, mut recent) = (Interval::default(), Interval::default());
        let recent_start_ms = self.get_recent_start();
        for interval in &intervals {
            let index = self.period.find_step(interval.start_ms);
            let Some(step) = index.and_then(|index| self.steps.get_mut(index)) else { continue };
            step.add_interval(interval);
            total.add_interval(interval);
            if interval.start_ms >= recent_start_ms {
                recent.add_interval(interval);
            }
        }
        self.servers.push(ServerLatency { address, total, recent, recorded_since_ms, incidents });
    }

    /// Returns the start of the last minute, or of the last two steps if they are longer. The last step is incomplete.
    pub fn get_recent_start(&self) -> WallTime {
        self.period.end_ms.saturating_sub(RECENT_PERIOD_MS.max(2 * self.period.step_ms))
    }

    /// Returns the requests of the steps that start at `start_ms` or later.
    pub fn sum_steps(&self, start_ms: WallTime) -> Interval {
        let mut total = Interval::default();
        self.steps.iter().filter(|step| step.start_ms >= start_ms).for_each(|step| total.add_interval(step));
        total
    }
}

async fn fetch_history(pool: &ConnectionPool, address: &str, period: Period) -> anyhow::Result<History> {
    let times = [period.start_ms, period.end_ms, period.step_ms].map(|time| time.to_string());
    let arguments = ["RKV.HISTORY", &times[0], &times[1], &times[2]];
    let reply = match pool.execute_on_server(address, &arguments).await {
        // The pooled connection may have been to an earlier process.
        Err(_) => pool.execute_on_server(address, &arguments).await?,
        Ok(reply) => reply,
    };
    let history: History = match reply {
        Reply::Bulk(json) => serde_json::from_slice(&json).context("the reply to RKV.HISTORY is invalid")?,
        Reply::Error(message) => bail!("{}", String::from_utf8_lossy(&message)),
        reply => bail!("unexpected reply to RKV.HISTORY: {reply:?}"),
    };
    ensure!(
        history.version == HISTORY_VERSION,
        "history version {}, expected {HISTORY_VERSION}",
        history.version
    );
    Ok(history)
}
