//! Tells the servers which servers are down and which partitions do not serve, for their replies to `CLUSTER`.

use rushkv_types::control::{ClusterHealth, ManagerReply};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Duration, FeatureVersion, Instant, StoreId, get_slot_range};

use crate::leader::encode_server_frame;
use crate::state::ClusterState;
use crate::view::ClusterView;

/// The shortest time between two reports.
const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// Servers hold requests through a shorter outage, such as a failover or the initial placement, so it is not reported.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(1);
/// An unchanged report is repeated at this interval, for servers that have missed it.
const REPETITION_INTERVAL: Duration = Duration::from_secs(2);
/// A larger report, which lists a mass failure, goes to groups of servers through one of their first few.
const MAX_DIRECT_BYTES: usize = 512;
const RELAY_COUNT: usize = 3;

/// Returns the health that `view` shows, unless the leader has not listened for long enough.
pub fn assess_health(view: &ClusterView) -> Option<ClusterHealth> {
    let (map, cluster) = (&view.state.map, view.state.group.filter(|_| view.is_complete)?.cluster);
    let current_stores = map.stores.keys().copied().filter(|&store| map.get_current_member(store).is_some());
    let failed_partitions = view.iter_partitions().filter(|&partition| !view.is_serving(partition));
    let slot_counts =
        failed_partitions.map(|partition| get_slot_range(partition, map.partitions.len() as u32).len());
    Some(ClusterHealth {
        cluster,
        down_stores: current_stores.filter(|&store| view.is_down(store)).collect(),
        failed_slot_count: slot_counts.sum::<usize>() as u32,
    })
}

/// The reports of one leader.
#[derive(Default)]
pub struct HealthReports {
    last_report: Option<(ClusterHealth, Instant)>,
    /// The time since which some partition has not served.
    failing_since: Option<Instant>,
    report_count: usize,
}

impl HealthReports {
    /// Sends `health` to every server that is not down, if a report is due.
    pub fn publish_health(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        mut health: ClusterHealth,
        now: Instant,
    ) {
        self.failing_since = (health.failed_slot_count > 0).then(|| self.failing_since.unwrap_or(now));
        if self.failing_since.is_some_and(|since| now - since < MIN_FAILURE_DURATION) {
            health.failed_slot_count = 0;
        }
        let is_due = self.last_report.as_ref().is_none_or(|(previous, sent_at)| {
            now - *sent_at >= if *previous == health { REPETITION_INTERVAL } else { MIN_INTERVAL }
        });
        if !is_due {
            return;
        }
        let frame = encode_frame(FrameKind::Health, &health);
        let is_up = |store: &StoreId| health.down_stores.binary_search(store).is_err();
        let stores = state.map.iter_current_stores().filter(is_up);
        let addresses: Vec<_> = stores.map(|store| &state.map.stores[&store].info.peer_address).collect();
        let has_relays = frame.len() > MAX_DIRECT_BYTES && state.get_feature_version() >= FeatureVersion::V1;
        self.report_count += 1;
        for group in addresses.chunks(if has_relays { addresses.len().isqrt() + 1 } else { 1 }) {
            // The relay changes, so that one broken link cannot keep all reports from a server.
            let relay = group[self.report_count % RELAY_COUNT % group.len()];
            host.send_frame(relay, FrameLane::Control, &frame);
            if group.len() > 1 {
                let addresses = group
                    .iter()
                    .filter(|&&address| address != relay)
                    .map(|&address| address.clone())
                    .collect();
                let reply = ManagerReply::RelayHealth { addresses, health: health.clone() };
                host.send_frame(relay, FrameLane::Control, &encode_server_frame(state, own_address, reply));
            }
        }
        self.last_report = Some((health, now));
    }
}
