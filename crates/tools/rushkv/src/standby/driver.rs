//! Runs an [`Agent`] with a native client for each cluster.

use std::path::Path;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use rushkv_client::{CallError, Client, ClientConfig, RawResponse, Request};
use rushkv_standby::{Agent, AgentSettings, Goal};
use rushkv_types::{Instant, PartitionId};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

/// A side whose primary does not answer within this time counts as unreachable.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The longest time between two reports of [`Driver::run_agent`].
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the configuration of an agent's client.
pub fn create_config(addresses: &[String], credentials: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let mut config = ClientConfig::new(addresses.to_vec());
    credentials.map(|directory| config.load_credentials(directory)).transpose()?;
    let settings = &mut config.settings;
    // Only a primary answers a transfer, and the agent bounds its own concurrency.
    (settings.hedges_reads, settings.spreads_hot_keys, settings.shares_reads) = (false, false, false);
    (settings.call_timeout, settings.max_queue_delay) = (CALL_TIMEOUT, Duration::MAX);
    settings.max_request_bytes = usize::MAX / 2;
    Ok(config)
}

/// The clients of both sides. A side without one counts as unreachable.
pub struct Driver {
    clients: [Option<Client>; 2],
    partitions: Vec<PartitionId>,
    partition_count: u32,
    origin: tokio::time::Instant,
}

impl Driver {
    /// Waits for the routes of all clusters if `requires_all`, or else of one. `partitions` selects all if it is empty.
    pub async fn connect(
        configs: [Option<ClientConfig>; 2],
        partitions: &[PartitionId],
        requires_all: bool,
    ) -> anyhow::Result<Self> {
        let (origin, clients) =
            (tokio::time::Instant::now(), configs.clone().map(|config| config.map(Client::new)));
        let partition_count = loop {
            let counts: Vec<_> = clients.iter().flatten().map(Client::get_partition_count).collect();
            match counts[..] {
                [Some(first), Some(second)] if first != second => {
                    bail!(
                        "the clusters have {first} and {second} partitions; a standby needs the same number"
                    )
                }
                _ if requires_all && counts.contains(&None) => {}
                _ if let Some(&count) = counts.iter().flatten().next() => break count,
                _ => {}
            }
            for (client, config) in clients.iter().flatten().zip(configs.iter().flatten()) {
                if client.get_partition_count().is_none()
                    && (origin.elapsed() > CALL_TIMEOUT || client.are_credentials_refused())
                {
                    let error = rushkv_client::Connection::open_any(config).await.err();
                    let cause = error
                        .map_or_else(|| "no server has sent routes".to_owned(), |error| error.to_string());
                    bail!("cannot use the cluster at {}: {cause}", config.settings.addresses.join(","));
                }
            }
            sleep(ROUTE_POLL_INTERVAL).await;
        };
        if let Some(partition) = partitions.iter().find(|partition| partition.0 >= partition_count) {
            bail!("there is no partition {partition}; the cluster has {partition_count}");
        }
        let partitions = if partitions.is_empty() {
            PartitionId::iter_all(partition_count).collect()
        } else {
            partitions.to_vec()
        };
        Ok(Self { clients, partitions, partition_count, origin })
    }

    /// Fails if the second side has a lower feature version than the first, whose records and clients it could not serve.
    pub async fn check_feature_versions(&self) -> anyhow::Result<()> {
        let [Some(active), Some(standby)] = &self.clients else { return Ok(()) };
        let started_at = tokio::time::Instant::now();
        // A server that has just started can report an outdated version.
        while standby.get_feature_version() < active.get_feature_version() {
            ensure!(
                started_at.elapsed() < CALL_TIMEOUT,
                "the cluster at --standby has feature version {}, and the one at --address has {}; nothing was changed; \
                 upgrade the standby, and run `rushkv admin upgrade finalize` on it",
                standby.get_feature_version(),
                active.get_feature_version()
            );
            sleep(ROUTE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn read_clock(&self) -> Instant {
        Instant::ZERO + self.origin.elapsed()
    }

    /// Runs an agent until it reaches `goal`, and calls `report` periodically. It fails if no partition does so for `timeout`.
    pub async fn run_agent(
        &self,
        goal: Goal,
        timeout: Duration,
        mut report: impl FnMut(&Agent, Instant),
    ) -> anyhow::Result<Agent> {
        let partitions = (self.partitions.iter().copied(), self.partition_count);
        let mut agent = Agent::new(goal, AgentSettings::default(), partitions, self.read_clock());
        let mut calls = JoinSet::<(PartitionId, Result<RawResponse, CallError>)>::new();
        let (mut next_report_at, mut progress) =
            (self.read_clock(), (agent.get_unfinished_count(), self.read_clock()));
        loop {
            let now = self.read_clock();
            while let Some(call) = agent.poll_call(now) {
                let Some(client) = &self.clients[call.side as usize] else {
                    agent.handle_reply(
                        now,
                        call.partition,
                        Err("the command has no address of this side".to_owned()),
                    );
                    continue;
                };
                let response = client.submit_request(Request {
                    slot: call.slot,
                    commands: &call.command,
                    ..Request::default()
                });
                calls.spawn(async move { (call.partition, response.await) });
            }
            if let Some(result) = agent.get_result() {
                result.map_err(|refusal| anyhow!("{refusal}; nothing was changed"))?;
                return Ok(agent);
            }
            if agent.get_unfinished_count() < progress.0 {
                progress = (agent.get_unfinished_count(), now);
            }
            if now >= next_report_at {
                next_report_at = now + REPORT_INTERVAL;
                report(&agent, now);
                ensure!(now - progress.1 < timeout, "{}", describe_stall(&agent, timeout));
            }
            let mut completion = tokio::select! {
                completion = calls.join_next(), if !calls.is_empty() => completion,
                () = sleep_until(self.origin + (agent.get_deadline().min(next_report_at) - Instant::ZERO)) => None,
            };
            while let Some((partition, result)) = completion.transpose()? {
                let reply = result.as_ref().map(|response| &response.bytes[..]).map_err(describe_call_error);
                agent.handle_reply(self.read_clock(), partition, reply);
                completion = calls.try_join_next();
            }
        }
    }
}

/// Every transfer counts as a read, so the outcome in `error` would be misleading.
fn describe_call_error(error: &CallError) -> String {
    let (CallError::NotApplied(cause) | CallError::Uncertain(cause)) = error;
    cause.to_string()
}

fn describe_stall(agent: &Agent, timeout: Duration) -> String {
    let cause = super::status::find_error(agent)
        .unwrap_or_else(|| "the standby does not reach the end of the log".to_owned());
    format!(
        "{} partitions are unfinished after {timeout:?} without progress: {cause}; repeat the command",
        agent.get_unfinished_count()
    )
}
