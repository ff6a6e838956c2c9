//! Finds the member, or the local disk, that alone delays the commits of a partition.

use rushkv_types::{Duration, REPLICA_COUNT, Version};
use smallvec::SmallVec;

use super::context::Context;
use super::primary::{Lag, Primary};
use super::state::ReplicaState;
use crate::health::peer::LateEntry;

impl Primary {
    pub fn detect_lag(&mut self, state: &ReplicaState, context: &mut Context) {
        let now = context.get_run_time();
        let versions =
            self.iter_required().map(|follower| (follower.acknowledged.durable_version, Some(follower.peer)));
        let mut versions: SmallVec<[_; 4]> = versions.chain([(state.durable_version, None)]).collect();
        versions.sort();
        let ((lowest_version, slowest), next_version) = (versions[0], versions[1].0);
        if lowest_version == next_version {
            self.lag = None;
            return;
        }
        let lag = self.lag.filter(|lag| lag.peer == slowest && lowest_version < lag.version);
        let lag = *self.lag.insert(lag.unwrap_or(Lag { peer: slowest, version: next_version, since: now }));
        match slowest {
            // With a single backup, the slow part could be this server's own link.
            Some(_) if versions.len() < REPLICA_COUNT => {}
            Some(index) => {
                let monitor = &context.peers[index].monitor;
                let disk_peak = Duration::from_millis(monitor.report.disk_peak_ms.into());
                let disk_timeout = context.compute_timeout(disk_peak, monitor.report.is_saturated);
                let disk_timeout =
                    disk_timeout.max(context.compute_common_disk_timeout(monitor.is_in_common_stall));
                // A saturated server's turns and log writes are slow at the same time, and an entry waits for both.
                let mut timeout = match monitor.report.is_saturated {
                    true => monitor.timeout + disk_timeout,
                    false => monitor.timeout.max(disk_timeout),
                } * 5
                    / 4;
                // A follower that has not answered this primary yet may be waiting for its map.
                if lowest_version == Version::NONE {
                    timeout += context.settings.timeouts.get_first_contact_timeout();
                }
                if now - lag.since >= timeout && !context.is_awaiting_placement(index) {
                    let entry =
                        LateEntry { partition: state.partition, version: lag.version, observed_at: now };
                    context.health.has_new_lag |=
                        context.peers[index].monitor.late_entry.replace(entry).is_none();
                }
            }
            None => {
                let timeout = context
                    .compute_timeout(context.health.disk.window.get_peak(now), false)
                    .max(context.compute_common_disk_timeout(context.health.disk.is_in_common_stall))
                    * 3
                    / 2;
                if now - lag.since >= timeout
                    && let Some((batch, _)) = context.log.get_oldest_unsynced()
                {
                    (context.log.late_batch, context.health.has_new_lag) = (batch, true);
                }
            }
        }
    }
}
