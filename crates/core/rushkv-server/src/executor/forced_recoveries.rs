//! The first write of a partition after a forced recovery, which raises its versions. See [`rushkv_commands::recovery`].
//!
//! A standby can lose the record that makes it inactive. The managers therefore know the [`InactivePartitions`], whose first write
//! replaces that record.

use std::collections::BTreeMap;

use rushkv_store::{Call, Ticket};
use rushkv_types::standby::{ActivityChanges, ControlRecord, InactivePartitions, Role};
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

    /// Returns whether `partition` must serve nothing, because its check may find that it is a standby.
    #[inline]
    pub(crate) fn is_unchecked_standby(&self, partition: PartitionId) -> bool {
        self.unchecked_recoveries.contains_key(&partition)
            && InactivePartitions::read_from(self.replicator.get_map()).0.contains(&partition)
    }

    /// Only a cluster that has retained its log can belong to a pair.
    fn may_report_activity(&self) -> bool {
        self.replicator.get_feature_version() >= FeatureVersion::V2
            && self.replicator.get_retention_policy().is_some()
    }

    /// Returns [`rushkv_types::standby::TransferDetails::is_map_outdated`] for the `record` of `partition`.
    pub(crate) fn is_activity_unrecorded(&self, partition: PartitionId, record: &ControlRecord) -> bool {
        // No step waits in the other roles, whose frequent calls thus need not decode the list.
        let is_inactive = match record.role {
            Role::Active(_) => false,
            Role::Sealed | Role::Empty | Role::Superseded => true,
            _ => return false,
        };
        self.may_report_activity()
            && is_inactive != InactivePartitions::read_from(self.replicator.get_map()).0.contains(&partition)
    }

    /// Tells the managers which primaries of this server have become active or inactive.
    pub(crate) fn report_activity_changes(&mut self) {
        if !self.may_report_activity() {
            return;
        }
        let recorded = InactivePartitions::read_from(self.replicator.get_map()).0;
        let changes = self.promoted_partitions.iter().filter_map(|&partition| {
            let is_inactive = self.store.find_committed_inactivity(partition)?;
            (is_inactive != recorded.contains(&partition)).then_some((partition, is_inactive))
        });
        self.replicator.set_activity_changes(ActivityChanges(changes.collect()));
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
        if self.is_unchecked_standby(partition) {
            match self.store.deactivate_recovered_standby(call, self.replicator.get_commit_cursor(partition))
            {
                Ok(None) => {}
                Ok(Some(payload)) => {
                    self.replicator.append_entry(partition, payload);
                    self.unchecked_recoveries.remove(&partition);
                    return;
                }
                Err(ticket) => {
                    self.unchecked_recoveries.insert(partition, Some(ticket));
                    return;
                }
            }
        }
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
