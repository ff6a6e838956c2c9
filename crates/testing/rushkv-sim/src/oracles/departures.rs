//! Checks that no rollback of the managers could recover a partition from two former members.
//!
//! Restarted managers hear more than half of the servers. Before a second store leaves a partition, half of them must
//! therefore have stored a map in which the first has left. And after a restart of all managers, the members of a partition
//! change only once two of them have followed the restarted managers. A store that was gone counts again only once it has
//! stored that.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rushkv_replication::Replicator;
use rushkv_types::survey::LOST_HISTORY_INCREMENT;
use rushkv_types::{ClusterMap, Configuration, Member, PartitionId, StoreId};

/// The last observed map in which a store was a member.
#[derive(Clone)]
struct LastMembership {
    revision: u64,
    servers: Rc<[StoreId]>,
}

#[derive(Default)]
pub(super) struct Departures {
    /// The highest revision that each store has synced.
    stored_revisions: BTreeMap<StoreId, u64>,
    former_members: BTreeMap<PartitionId, BTreeMap<StoreId, LastMembership>>,
    /// The last observed revision at which each store that is gone was a server.
    gone_stores: BTreeMap<StoreId, u64>,
    /// The highest revision that each store has followed.
    followed_revisions: BTreeMap<StoreId, u64>,
    /// The first revision after the latest restart of all managers.
    restart_revision: u64,
    /// The partitions whose members have not changed since then, unless an operator has recovered them.
    pub unchanged_partitions: BTreeSet<PartitionId>,
}

fn has_member(configuration: &Configuration, store: StoreId) -> bool {
    configuration.iter_members().any(|member| member.store == store && member.incarnation != 0)
}

impl Departures {
    #[inline]
    pub fn record_server(&mut self, replicator: &Replicator) {
        let revision = self.stored_revisions.entry(replicator.get_member().store).or_default();
        *revision = replicator.build_history_report().stored_revision.max(*revision);
        let revision = self.followed_revisions.entry(replicator.get_member().store).or_default();
        *revision = replicator.get_map().revision.max(*revision);
    }

    /// Records the first revision after the latest restart of all managers of `map`.
    pub fn record_restart(&mut self, map: &ClusterMap, restart_revision: u64) {
        if restart_revision > self.restart_revision {
            self.restart_revision = restart_revision;
            self.unchanged_partitions = map.iter_partition_ids().collect();
        }
    }

    fn check_witnesses(
        &mut self,
        old_map: &ClusterMap,
        map: &ClusterMap,
    ) -> Result<(), (PartitionId, String)> {
        let has_changed = |&partition: &PartitionId| {
            !old_map.partitions[partition].iter_members().eq(map.partitions[partition].iter_members())
        };
        for partition in self.unchanged_partitions.extract_if(.., has_changed) {
            let is_witness =
                |member: &Member| self.followed_revisions.get(&member.store) >= Some(&self.restart_revision);
            if old_map.partitions[partition].iter_members().filter(is_witness).count() < 2 {
                let message = "the members changed before two of them had followed the restarted managers";
                return Err((partition, message.to_owned()));
            }
        }
        Ok(())
    }

    fn check_returning_stores(
        &mut self,
        old_map: &ClusterMap,
        map: &ClusterMap,
    ) -> Result<(), (PartitionId, String)> {
        let is_current = |store: &StoreId| map.get_current_member(*store).is_some();
        for (store, revision) in self.gone_stores.extract_if(.., |store, _| is_current(store)) {
            if self.stored_revisions.get(&store) <= Some(&revision) {
                let message = format!("{store:?} counts again, but has stored no revision after {revision}");
                return Err((PartitionId::FIRST, message));
            }
        }
        if !old_map.partitions.is_empty() {
            let gone_stores = old_map.iter_current_stores().filter(|store| !is_current(store));
            self.gone_stores.extend(gone_stores.map(|store| (store, old_map.revision)));
        }
        Ok(())
    }

    /// Checks the change from `old_map` to `map`. The error names the partition.
    pub fn check_change(
        &mut self,
        old_map: &ClusterMap,
        map: &ClusterMap,
    ) -> Result<(), (PartitionId, String)> {
        if old_map.history.is_empty() || map.revision - old_map.revision >= LOST_HISTORY_INCREMENT {
            self.former_members.clear();
            self.unchanged_partitions.clear();
            self.gone_stores.clear();
            return Ok(());
        }
        self.check_witnesses(old_map, map)?;
        self.check_returning_stores(old_map, map)?;
        let membership =
            LastMembership { revision: old_map.revision, servers: old_map.iter_current_stores().collect() };
        for ((partition, old), new) in old_map.iter_configurations().zip(&map.partitions) {
            let is_absent =
                |store: StoreId| !has_member(new, store) && map.get_current_member(store).is_some();
            let has_left = |store: &StoreId| has_member(old, *store) && is_absent(*store);
            let mut leaving_stores =
                old.iter_members().map(|member| member.store).filter(has_left).peekable();
            if old.epoch == new.epoch || leaving_stores.peek().is_none() {
                continue;
            }
            let former_members = self.former_members.entry(partition).or_default();
            former_members.extend(leaving_stores.map(|store| (store, membership.clone())));
            former_members.retain(|&store, LastMembership { revision, servers }| {
                let witness_count =
                    servers.iter().filter(|&store| self.stored_revisions.get(store) > Some(revision)).count();
                let server_count =
                    servers.iter().filter(|&&store| map.get_current_member(store).is_some()).count();
                is_absent(store) && 2 * witness_count < server_count
            });
            if former_members.len() > 1 && new.recovery_epoch == old.recovery_epoch {
                let stores: Vec<_> = former_members.keys().collect();
                return Err((
                    partition,
                    format!("{stores:?} have left, but fewer than half of the servers have stored that"),
                ));
            }
        }
        Ok(())
    }
}
