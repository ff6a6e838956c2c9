//! Sends administrative requests to the managers through any server.

use std::io::{Error, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use rushkv_client::{ClientConfig, Connection, ConnectionPool, race_attempts};
use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus};
use rushkv_resp::Reply;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

/// It covers several elections, and the time after which managers without a leader say so.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_ATTEMPTS: u32 = 10;

/// A client of `RKV.ADMIN`.
#[derive(Clone)]
pub struct AdminClient {
    config: ClientConfig,
    pool: ConnectionPool,
    /// The number of calls of [`Self::find_reachable_server`] by all clones.
    search_count: Arc<AtomicUsize>,
}

impl AdminClient {
    /// Creates a client. It connects on first use.
    pub fn new(config: ClientConfig) -> Self {
        Self { pool: ConnectionPool::new(config.clone()), config, search_count: Arc::default() }
    }

    /// Returns a client that also knows the members in `status`, and so outlives the servers that the user named.
    pub fn add_serving_servers(&self, status: &ClusterStatus) -> Self {
        let mut config = self.config.clone();
        let servers = status
            .servers
            .iter()
            .filter(|server| server.primary_count > 0 || (server.replica_count > 0 && server.state == "up"));
        config.settings.addresses.extend(servers.map(|server| server.address.clone()));
        Self::new(config)
    }

    /// Returns the addresses and credentials.
    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    /// Returns the connections, for commands that servers answer themselves.
    pub fn get_pool(&self) -> &ConnectionPool {
        &self.pool
    }

    /// Returns the address of a server that accepts connections. Each call starts at the next address, because an
    /// isolated server accepts them too, but refuses or misdirects requests.
    pub async fn find_reachable_server(&self) -> std::io::Result<String> {
        let (mut config, search_count) =
            (self.config.clone(), self.search_count.fetch_add(1, Ordering::Relaxed));
        let first_index = search_count.checked_rem(config.settings.addresses.len()).unwrap_or(0);
        config.settings.addresses.rotate_left(first_index);
        Ok(Connection::open_any(&config).await?.get_address().to_owned())
    }

    /// Returns the managers' reply to `request`, which may be a refusal.
    pub async fn send_request(&self, request: &AdminRequest) -> anyhow::Result<AdminReply> {
        let arguments = [&b"RKV.ADMIN"[..], &serde_json::to_vec(request)?];
        decode_reply(self.pool.execute_on_any(&arguments).await?)
    }

    /// Like [`Self::send_request`], but through a server that can forward `request`. A refusal is an error.
    pub async fn execute_request(&self, request: &AdminRequest) -> anyhow::Result<AdminReply> {
        let client = match request {
            AdminRequest::RecoverManagers(_) => self.select_newest_map().await,
            _ => self.select_connected_server().await,
        };
        match client.send_request(request).await? {
            AdminReply::Error { message } => bail!(message),
            reply => Ok(reply),
        }
    }

    /// Returns a client that sends through the configured server with the newest map, if any server has one. New managers
    /// learn the other servers only from that map.
    async fn select_newest_map(&self) -> Self {
        let mut queries = JoinSet::new();
        for address in self.config.settings.addresses.clone() {
            let pool = self.pool.clone();
            queries.spawn(async move { Some((fetch_map_epoch(&pool, &address).await?, address)) });
        }
        let mut config = self.config.clone();
        if let Some((_, address)) =
            queries.join_all().await.into_iter().flatten().filter(|(epoch, _)| *epoch > 0).max()
        {
            config.settings.addresses = vec![address];
        }
        Self::new(config)
    }

    /// Returns a client that prefers a server through which the managers answer, if there is one. A request that changes
    /// the cluster is sent only once, so it cannot try several.
    async fn select_connected_server(&self) -> Self {
        let address_count = self.config.settings.addresses.len();
        if address_count < 2 {
            return self.clone();
        }
        let attempts =
            (0..address_count).map(|index| {
                let client = self.rotate_addresses(index);
                async move {
                    client.forward_status_request(STATUS_TIMEOUT).await.map(|_| Self::new(client.config))
                }
            });
        let result = race_attempts(attempts, STATUS_TIMEOUT / 10, |_, _| false).await;
        result.and_then(Result::ok).unwrap_or_else(|| self.clone())
    }

    fn rotate_addresses(&self, first_index: usize) -> Self {
        let mut client = self.clone();
        client.config.settings.addresses.rotate_left(first_index);
        client
    }

    /// Returns the state of the cluster.
    pub async fn fetch_status(&self) -> anyhow::Result<ClusterStatus> {
        self.fetch_status_within(STATUS_TIMEOUT).await
    }

    /// Returns the state of the cluster. `duration` limits the wait for a server, and then for the managers.
    pub async fn fetch_status_within(&self, duration: Duration) -> anyhow::Result<ClusterStatus> {
        // The first server may be cut off from the leader, so others are asked too if it is late or fails. They are spread
        // over the list, which may start with a whole zone.
        let address_count = self.config.settings.addresses.len();
        let attempt_count = address_count.min(MAX_STATUS_ATTEMPTS as usize);
        let (deadline, other_attempts) = (Instant::now() + duration, watch::Sender::new(()));
        let attempts: Vec<_> = (0..attempt_count)
            .map(|index| {
                let client = self.rotate_addresses(index * address_count / attempt_count);
                // Each other attempt holds a receiver until it has failed.
                let (receiver, other_attempts) =
                    ((index > 0).then(|| other_attempts.subscribe()), other_attempts.clone());
                async move {
                    let result = client.forward_status_request(duration).await;
                    // A failure to connect or to authenticate already covers all addresses.
                    if index == 0 && result.as_ref().is_err_and(|error| !error.is::<Error>()) {
                        timeout_at(deadline, other_attempts.closed()).await.ok();
                    }
                    result.map(|status| (status, receiver))
                }
            })
            .collect();
        let is_final = |index, error: &anyhow::Error| index == 0 && !is_connection_loss(error);
        let result = race_attempts(attempts, duration / MAX_STATUS_ATTEMPTS, is_final).await;
        Ok(result.context("no server address is configured")??.0)
    }

    /// Asks the managers for the status through the first server that answers.
    async fn forward_status_request(&self, duration: Duration) -> anyhow::Result<ClusterStatus> {
        let create_timeout =
            |name: &str| Error::new(ErrorKind::TimedOut, format!("{name}: no reply within {duration:?}"));
        let connection = timeout(duration, Connection::open_any(&self.config)).await;
        let mut connection = connection.map_err(|_| create_timeout("every server"))??;
        let address = connection.get_address().to_owned();
        let arguments = [&b"RKV.ADMIN"[..], &serde_json::to_vec(&AdminRequest::Status)?];
        let Ok(reply) = timeout(duration, connection.execute_command(&arguments)).await else {
            Connection::open(&address, &self.config).await?;
            bail!(
                "no manager has answered within {duration:?}, although server {address} works; start the managers, or \
                 check their network. Without managers nothing fails over, so a partition serves only while all its members work"
            );
        };
        match decode_reply(reply?)? {
            AdminReply::Status(status) => {
                // The server that forwarded the request may not have joined the cluster yet.
                self.config
                    .settings
                    .cluster
                    .check_cluster(status.cluster.parse().ok())
                    .map_err(anyhow::Error::msg)?;
                Ok(*status)
            }
            AdminReply::Error { message } => bail!(message),
            reply => bail!("unexpected reply to a status request: {reply:?}"),
        }
    }
}

/// Returns whether `error` stems from a server that has stopped during a request.
fn is_connection_loss(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(Error::kind);
    matches!(kind, Some(ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe))
}

/// Returns the `cluster_current_epoch` of the server at `address`, which is 0 if it has no map.
async fn fetch_map_epoch(pool: &ConnectionPool, address: &str) -> Option<u64> {
    let reply =
        timeout(STATUS_TIMEOUT, pool.execute_on_server(address, &["CLUSTER", "INFO"])).await.ok()?.ok()?;
    let Reply::Bulk(text) = reply else { return None };
    str::from_utf8(&text)
        .ok()?
        .lines()
        .find_map(|line| line.strip_prefix("cluster_current_epoch:")?.parse().ok())
}

fn decode_reply(reply: Reply<'_>) -> anyhow::Result<AdminReply> {
    match reply {
        Reply::Bulk(json) => serde_json::from_slice(&json).context("the managers' reply is invalid"),
        Reply::Error(message) => bail!("{}", String::from_utf8_lossy(&message)),
        reply => bail!("unexpected reply to RKV.ADMIN: {reply:?}"),
    }
}

#[cfg(test)]
mod tests {
    use rushkv_manager::admin::ServerStatus;

    use super::*;

    #[test]
    fn serving_servers_include_the_backups_that_are_up() {
        let servers = [
            ("primary", "up", 1, 1),
            ("backup", "up", 0, 1),
            ("failed", "down", 0, 1),
            ("empty", "up", 0, 0),
        ];
        let servers = servers.map(|(address, state, primary_count, replica_count)| ServerStatus {
            address: address.into(),
            state: state.into(),
            primary_count,
            replica_count,
            ..ServerStatus::default()
        });
        let status = ClusterStatus { servers: servers.into(), ..ClusterStatus::default() };
        let client = AdminClient::new(ClientConfig::new(vec!["seed".into()])).add_serving_servers(&status);
        assert_eq!(client.get_config().settings.addresses, ["seed", "primary", "backup"]);
    }
}
