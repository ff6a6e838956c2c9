//! The first write of a partition after a forced recovery, which raises its versions. See [`rushkv_commands::recovery`].

use std::collections::BTreeMap;

use rushkv_store::{Call, Ticket};
use rushkv_types::{Epoch, FeatureVersion, PartitionId};

use crate::Server;

/// The promoted partitions whose last forced recovery may lack that write, each with the ticket that its check waits for.
/// They log nothing else.
pub(crate) type UncheckedRecoveries = BTreeMap<PartitionId, Option<Ticket>>;

impl Server {
    /// Holds the writes of the newly promoted `partition` if it has ever had a forced recovery.
    pub(crate) fn begin_recovery_check(&mut self, partition: PartitionId) {
        // The payloads of feature version 0 have no version offset.
        if self.replicator.get_map().partitions[partition].recovery_epoch != Epoch::NONE
            && self.replicator.get_feature_version() >= FeatureVersion::V1
        {
            self.unchecked_recoveries.insert(partition, None);
            self.store.await_recovery_check(partition);
        }
    }

    /// Attempts the checks that wait for `ticket`, or for none.
    #[inline]
    pub(crate) fn advance_recovery_checks(&mut self, ticket: Option<Ticket>) {
        if !self.unchecked_recoveries.is_empty() {
            let checks = self.unchecked_recoveries.iter().filter(|(_, awaited)| **awaited == ticket);
            let partitions: Vec<_> = checks.map(|(&partition, _)| partition).collect();
            partitions.into_iter().for_each(|partition| self.check_recovery(partition, ticket));
        }
    }

    fn check_recovery(&mut self, partition: PartitionId, ticket: Option<Ticket>) {
        self.unchecked_recoveries.insert(partition, None);
        if !self.replicator.is_serving(partition) {
            return;
        }
        let Some(version) = self.replicator.get_next_version(partition) else { return };
        let cluster = self.replicator.get_cluster().expect("a primary has a cluster");
        let epoch = self.replicator.get_map().partitions[partition].recovery_epoch;
        let call = Call { ticket, next_version: Some(version), ..self.create_call(partition) };
        match self.store.record_forced_recovery(call, (cluster, epoch)) {
            Ok(payload) => {
                if let Some(payload) = payload {
                    self.replicator.append_entry(partition, payload);
                }
                self.unchecked_recoveries.remove(&partition);
            }
            Err(ticket) => _ = self.unchecked_recoveries.insert(partition, Some(ticket)),
        }
    }
}
