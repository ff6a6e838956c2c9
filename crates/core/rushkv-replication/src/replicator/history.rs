//! Keeps a server within one history of the map.
//!
//! The server stores its map, reports its point to the managers, and accepts only maps that continue it. If the managers'
//! history lacks that point, the logs may hold other entries under the same epochs and versions. The server then takes no
//! part in replication until its replicas are superseded, after which it joins like a store with a damaged log.

use rushkv_types::driver::Host;
use rushkv_types::history::{HistoryPoint, HistoryReport};
use rushkv_types::{ClusterMap, MapDelta};

use super::Replicator;
use crate::storage::catalog::UNKNOWN_INCARNATION;
use crate::storage::checkpoint_schedule::Stage;

impl Replicator {
    /// Returns the latest map of this store. After a restart it is the stored one, on which no replica acts.
    pub fn get_latest_map(&self) -> &ClusterMap {
        self.context.log.map.select_latest(&self.context.map)
    }

    /// Returns the map to which the next delta must apply.
    pub(super) fn get_base_map(&self) -> &ClusterMap {
        self.context.log.map.select_base(&self.context.map)
    }

    /// Returns what this server tells the managers about its map.
    pub fn build_history_report(&self) -> HistoryReport {
        HistoryReport {
            point: self.get_latest_map().get_point(),
            stored_revision: self.context.log.map.get_synced_revision(),
            is_damaged: self.log_markers.has_lost_records,
        }
    }

    /// Returns whether `delta` would give this process a map that lacks changes of the stored one.
    pub(super) fn contradicts_stored_map(&self, delta: &MapDelta) -> bool {
        self.context.map.revision == 0 && !delta.contains_point(self.get_latest_map().get_point())
    }

    /// Stores the changes of the map. Call it before any replica acts on them.
    pub(super) fn store_map(&mut self) {
        let context = &mut self.context;
        if !context.checkpoint.versions.has_extensible_storage() {
            return;
        }
        context.log.map.record_changes(&context.map);
        if context.map.get_awaited_revision() > context.log.map.get_synced_revision() {
            self.log_deferred_map();
        }
    }

    /// Logs the changes of the map that no other record has taken along.
    pub(super) fn log_deferred_map(&mut self) {
        let context = &mut self.context;
        if context.log.map.has_deferred_deltas() {
            context.log.append_map_records(context.clock.run_time);
            context.checkpoint.has_changes = true;
        }
    }

    /// Reports a revision at once if the managers wait for it.
    #[inline]
    pub(super) fn record_map_sync(&mut self) {
        let log = &mut self.context.log;
        let revisions = log.map.record_sync(log.file.get_synced_batch());
        if !revisions.is_empty() && revisions.contains(&self.context.map.get_awaited_revision()) {
            self.context.manager.request_contact();
            self.request_immediate_tick(false);
        }
    }

    /// Processes the managers' finding that their history lacks `point`.
    pub(super) fn handle_fork(&mut self, host: &mut dyn Host, point: HistoryPoint, may_rejoin: bool) {
        if point.revision == 0 || !self.get_latest_map().contains_point(point) {
            return;
        }
        host.count_event("replication_fork_detected");
        if self.context.map.revision > 0 {
            return host.stop_node(Err(format!(
                "the managers' history lacks revision {} of this server's map, as after a rollback; start the server again",
                point.revision
            )));
        }
        if !may_rejoin || !self.context.can_supersede_replicas() {
            return;
        }
        // The managers repeat the message, and the stored map keeps the store out until a checkpoint has marked it.
        let checkpoint = &self.context.checkpoint;
        if self.has_history() || checkpoint.first_intact_incarnation != UNKNOWN_INCARNATION {
            tracing::error!(?point, "the managers' history lacks the stored map; superseding all replicas");
            self.supersede_all_replicas();
        } else if !checkpoint.is_requested && matches!(checkpoint.stage, Stage::Idle) {
            host.count_event("replication_history_abandoned");
            self.context.log.map.abandon_history();
        }
    }
}
