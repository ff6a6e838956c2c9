//! Tells a pub/sub hub that its cluster has become the standby. A hub sends no calls, so no referral reaches it otherwise.

use std::io;
use std::time::Duration;

use rushkv_client::{ClientConfig, ClusterPin, Connection, ConnectionPool};
use rushkv_types::standby::{Location, Referral};
use tokio::time::{sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while the hub has no link.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The longest delay of the first command of a hub per probe, for example while the first partition has no primary.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Every user may send it. The first partition stands for its cluster.
const PROBE_COMMAND: [&str; 3] = ["RKV.PARTITION", "0", "VERSION"];

/// Waits until the cluster of the server at `find_address()` refers to an active one, and returns `config` for only that cluster.
/// Calls `release_links` after each probe without that result, or that exceeds [`FIRST_PROBE_TIMEOUT`].
pub async fn wait_for_switchover(
    config: ClientConfig,
    find_address: impl Fn() -> Option<String>,
    release_links: impl Fn(),
) -> ClientConfig {
    let pool = ConnectionPool::new(config.clone());
    loop {
        let Some(address) = find_address() else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let mut probe = std::pin::pin!(follow_referral(&config, &pool, &address));
        let result = match timeout(FIRST_PROBE_TIMEOUT, &mut probe).await {
            Ok(result) => result,
            Err(_) => {
                release_links();
                probe.await
            }
        };
        if let Some(other_config) = result {
            return other_config;
        }
        release_links();
        sleep(PROBE_INTERVAL).await;
    }
}

/// Returns `config` for only the active cluster, if its own one is already the standby. Fails if no server answers in time.
pub async fn detect_earlier_switchover(config: &ClientConfig) -> io::Result<Option<ClientConfig>> {
    let probe = async {
        let connection = Connection::open_any(config).await?;
        Ok(follow_referral(config, &ConnectionPool::new(config.clone()), connection.get_address()).await)
    };
    timeout(FIRST_PROBE_TIMEOUT, probe).await?
}

/// Returns `config` for only the cluster to which that of the server at `address` refers, if that one is active.
async fn follow_referral(
    config: &ClientConfig,
    pool: &ConnectionPool,
    address: &str,
) -> Option<ClientConfig> {
    let Location { cluster, addresses } = fetch_referral(pool, address).await?;
    let mut other_config = config.clone();
    (other_config.settings.cluster, other_config.settings.addresses) =
        (ClusterPin::new(Some(cluster)), addresses);
    // During a switchover, each side refers to the other.
    let other_pool = ConnectionPool::new(other_config.clone());
    for address in other_config.settings.addresses.clone() {
        if other_pool
            .execute_on_primary(&address, &PROBE_COMMAND)
            .await
            .is_ok_and(|reply| reply.as_error().is_none())
        {
            return Some(other_config);
        }
    }
    None
}

async fn fetch_referral(pool: &ConnectionPool, address: &str) -> Option<Location> {
    let reply = pool.execute_on_primary(address, &PROBE_COMMAND).await.ok()?;
    Referral::parse_error(&String::from_utf8_lossy(reply.as_error()?)).map(|referral| referral.location)
}
