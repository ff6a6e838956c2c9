//! Checks that no rollback of the managers could recover a partition from two former members.
//!
//! Restarted managers hear more than half of the servers. Before a second store leaves a partition, half of them must
//! therefore have stored a map in which the first has left.

use std::collections::BTreeMap;
use std::rc::Rc;

use rushkv_replication::Replicator;
use rushkv_types::survey::LOST_HISTORY_INCREMENT;
use rushkv_types::{ClusterMap, Configuration, PartitionId, StoreId};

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
}

fn has_member(configuration: &Configuration, store: StoreId) -> bool {
    configuration.iter_members().any(|member| member.store == store && member.incarnation != 0)
}

impl Departures {
    #[inline]
    pub fn record_server(&mut self, replicator: &Replicator) {
        let revision = self.stored_revisions.entry(replicator.get_member().store).or_default();
        *revision = replicator.build_history_report().stored_revision.max(*revision);
    }

    /// Checks the change from `old_map` to `map`. The error names the partition.
    pub fn check_change(
        &mut self,
        old_map: &ClusterMap,
        map: &ClusterMap,
    ) -> Result<(), (PartitionId, String)> {
        if old_map.history.is_empty() || map.revision - old_map.revision >= LOST_HISTORY_INCREMENT {
            self.former_members.clear();
            return Ok(());
        }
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
