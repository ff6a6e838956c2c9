//! Tells the servers which servers are down and which partitions do not serve, for their replies to `CLUSTER`.

use rushkv_types::control::ClusterHealth;
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Duration, Instant, get_slot_range};

use crate::state::ClusterState;
use crate::view::ClusterView;

/// The shortest time between two reports.
const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// Servers hold requests through a shorter outage, such as a failover or the initial placement, so it is not reported.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(1);
/// An unchanged report is repeated at this interval, for servers that have missed it.
const REPETITION_INTERVAL: Duration = Duration::from_secs(2);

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
}

impl HealthReports {
    /// Sends `health` to every server that is not down, if a report is due.
    pub fn publish_health(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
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
        for (store, record) in &state.map.stores {
            if state.map.is_current(record.member) && !health.down_stores.contains(store) {
                host.send_frame(&record.info.peer_address, FrameLane::Control, &frame);
            }
        }
        self.last_report = Some((health, now));
    }
}
