//! Tells a pub/sub hub that its cluster has become the standby. A hub sends no calls, so no referral reaches it otherwise.

use std::time::Duration;

use rushkv_client::{ClientConfig, ClusterPin, ConnectionPool};
use rushkv_types::standby::{Location, Referral};
use tokio::time::sleep;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while the hub has no link.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Every user may send it. The first partition stands for its cluster.
const PROBE_COMMAND: [&str; 3] = ["RKV.PARTITION", "0", "VERSION"];

/// Waits until the cluster of the server at `find_address()` refers to an active one, and returns `config` for only that cluster.
pub async fn wait_for_switchover(
    config: ClientConfig,
    find_address: impl Fn() -> Option<String>,
) -> ClientConfig {
    let pool = ConnectionPool::new(config.clone());
    loop {
        let Some(address) = find_address() else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let Some(Location { cluster, addresses }) = fetch_referral(&pool, &address).await else {
            sleep(PROBE_INTERVAL).await;
            continue;
        };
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
                return other_config;
            }
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn fetch_referral(pool: &ConnectionPool, address: &str) -> Option<Location> {
    let reply = pool.execute_on_primary(address, &PROBE_COMMAND).await.ok()?;
    Referral::parse_error(&String::from_utf8_lossy(reply.as_error()?)).map(|referral| referral.location)
}
