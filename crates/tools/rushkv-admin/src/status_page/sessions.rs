//! What the page remembers between requests: the servers' addresses, and each user's connections and latest status.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{ClientConfig, ConnectionPool, Credentials};
use rushkv_manager::admin::ClusterStatus;
use rushkv_runtime::http::StatusCode;
use rushkv_types::WallTime;

use super::Refusal;
use crate::latency::read_wall_clock;

/// It exceeds the time after which managers without a leader say so.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// The servers that are tried after the configured ones. Each one that is down delays the next by 50 ms.
const MAX_LEARNED_ADDRESS_COUNT: usize = 32;
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// The latest status that one user has fetched.
#[derive(Clone)]
pub struct Snapshot {
    pub status: Arc<ClusterStatus>,
    pub fetched_at: WallTime,
    /// Why there is no later status.
    pub error: Option<String>,
    /// The user's connections.
    pub pool: ConnectionPool,
}

#[derive(Default)]
struct State {
    learned_addresses: Vec<String>,
    /// By name and password. Only a server's acceptance of both adds an entry, and its refusal removes it.
    snapshots: BTreeMap<Option<(String, String)>, Snapshot>,
}

pub struct Sessions {
    config: ClientConfig,
    state: Mutex<State>,
}

impl Sessions {
    pub fn new(config: ClientConfig) -> Self {
        Self { config, state: Mutex::default() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the state")
    }

    /// Keeps the addresses and the status current while no browser is open. It needs the configured credentials, if any.
    pub fn start_discovery(self: &Arc<Self>) -> std::io::Result<()> {
        let (sessions, runtime) =
            (self.clone(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let discover_servers = move || {
            loop {
                runtime.block_on(sessions.fetch_snapshot(None)).ok();
                std::thread::sleep(DISCOVERY_INTERVAL);
            }
        };
        std::thread::Builder::new().name("discovery".to_owned()).spawn(discover_servers).map(drop)
    }

    /// Fetches the status as the user with `credentials`. After a failure, returns that user's previous one.
    pub async fn fetch_snapshot(&self, credentials: Option<Credentials>) -> Result<Snapshot, Refusal> {
        let key = credentials.clone().map(|Credentials { user, password }| (user, password));
        let mut config = self.config.clone();
        config.settings.credentials = credentials.or(config.settings.credentials);
        config.settings.addresses.extend(self.lock_state().learned_addresses.iter().cloned());
        let client = AdminClient::new(config);
        let result = client.fetch_status_within(STATUS_TIMEOUT).await;
        let mut state = self.lock_state();
        match result {
            Ok(status) => {
                state.learned_addresses = select_addresses(&status);
                let pool =
                    state.snapshots.get(&key).map_or(client.get_pool(), |snapshot| &snapshot.pool).clone();
                let snapshot =
                    Snapshot { status: Arc::new(status), fetched_at: read_wall_clock(), error: None, pool };
                state.snapshots.insert(key, snapshot.clone());
                Ok(snapshot)
            }
            Err(error) if is_denied(&error) => {
                state.snapshots.remove(&key);
                Err((StatusCode::UNAUTHORIZED, format!("{error:#}")))
            }
            Err(error) => match state.snapshots.get(&key) {
                Some(snapshot) => Ok(Snapshot { error: Some(describe_failure(&error)), ..snapshot.clone() }),
                None => Err((StatusCode::SERVICE_UNAVAILABLE, describe_failure(&error))),
            },
        }
    }
}

/// The errors of a server have their own advice.
fn describe_failure(error: &anyhow::Error) -> String {
    match error.chain().any(|cause| cause.is::<std::io::Error>()) {
        true => {
            format!("No server answers ({error:#}). Start the servers, or check the network and `--address`")
        }
        false => format!("{error:#}"),
    }
}

fn is_denied(error: &anyhow::Error) -> bool {
    let message = error.to_string();
    ["WRONGPASS", "NOAUTH", "NOPERM", "ERR AUTH"].iter().any(|code| message.starts_with(code))
}

/// Returns servers from all parts of the list, because neighbours often fail together. Those that are up come first.
fn select_addresses(status: &ClusterStatus) -> Vec<String> {
    let step = status.servers.len().div_ceil(MAX_LEARNED_ADDRESS_COUNT).max(1);
    let mut servers: Vec<_> = status.servers.iter().zip(0..).collect();
    servers.retain(|(server, _)| !matches!(&*server.state, "replaced" | "removed"));
    servers.sort_by_key(|(server, index)| (server.state != "up", index % step));
    servers.into_iter().take(MAX_LEARNED_ADDRESS_COUNT).map(|(server, _)| server.address.clone()).collect()
}
