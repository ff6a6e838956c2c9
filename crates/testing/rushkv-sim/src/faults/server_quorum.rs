//! Decides whether the managers lack the servers that they need as witnesses of their history.

use rushkv_types::{Configuration, Member, PartitionId, StoreId};

use super::{Injector, Scope};
use crate::plan::{DataLoss, StopKind};

impl Injector {
    /// Returns whether `store` is on its disk, and its machine is not part of an outage.
    pub(crate) fn is_store_available(&self, scope: &Scope<'_>, store: StoreId) -> bool {
        scope.cluster.find_store(scope.world, store).is_some_and(|machine| {
            scope.cluster.lineages[machine].store == Some(store)
                && !self.unavailable_machines.contains(&machine)
                && scope.world.machines[machine].device.table_damage.is_none()
        })
    }

    /// Returns whether `store` is available and knows its cluster. An injected disk from before it joined counts as an empty one.
    fn can_answer_managers(&self, scope: &Scope<'_>, store: StoreId) -> bool {
        let machine = scope.cluster.find_store(scope.world, store);
        let replicator = machine
            .filter(|&machine| self.has_old_disk(machine))
            .and_then(|machine| scope.cluster.get_replicator(machine));
        self.is_store_available(scope, store) && replicator.is_none_or(|run| run.get_cluster().is_some())
    }

    /// Empties the disks from before their servers joined, because a rebuild declares those stores gone.
    pub(crate) fn empty_unjoined_servers(&mut self, scope: &mut Scope<'_>) {
        for store in scope.cluster.map.iter_current_stores().collect::<Vec<_>>() {
            if self.is_store_available(scope, store)
                && !self.can_answer_managers(scope, store)
                && let Some(machine) = scope.cluster.find_store(scope.world, store)
            {
                self.record_data_loss(scope, machine, DataLoss::EmptyDisk);
                self.stop_node(scope, machine, StopKind::PowerLoss, scope.world.now);
                self.replace_disk(scope, machine);
            }
        }
    }

    /// Returns whether all managers have restarted, and at most half of the servers can report an intact stored map.
    pub(crate) fn lacks_reporting_servers(&self, scope: &Scope<'_>) -> bool {
        let cluster = &*scope.cluster;
        let can_report = |store: &StoreId| {
            let replicator =
                cluster.find_store(scope.world, *store).and_then(|machine| cluster.get_replicator(machine));
            self.can_answer_managers(scope, *store)
                && replicator.is_none_or(|run| !run.build_history_report().is_damaged)
        };
        let (reporting_stores, other_stores): (Vec<_>, Vec<_>) =
            cluster.map.iter_current_stores().partition(can_report);
        let mut managers =
            cluster.get_managers().filter_map(|machine| cluster.get_manager(machine)).peekable();
        !cluster.map.history.is_empty()
            && !cluster.map.partitions.is_empty()
            && reporting_stores.len() <= other_stores.len()
            && managers.peek().is_some()
            && managers.all(|manager| !manager.is_history_verified())
    }

    /// Returns whether `partition` needs a change of its members that the managers must not make yet.
    pub(super) fn lacks_server_quorum(&self, scope: &Scope<'_>, partition: PartitionId) -> bool {
        let cluster = &*scope.cluster;
        let lacks_half = |stores: Vec<StoreId>| {
            2 * stores.iter().filter(|&&store| self.is_store_available(scope, store)).count() < stores.len()
        };
        let mut managers = cluster.get_managers().filter_map(|machine| cluster.get_manager(machine));
        let is_change_held = managers.any(|manager| {
            manager.is_leader()
                && manager.has_unstable_departure(partition)
                && (lacks_half(manager.list_established_stores())
                    || lacks_half(cluster.map.iter_current_stores().collect()))
        });
        (is_change_held || self.lacks_reporting_servers(scope) || self.lacks_witnesses(scope, partition))
            && cluster
                .map
                .find_configuration(partition)
                .is_some_and(|configuration| !self.works_without_managers(scope, configuration))
    }

    /// Returns whether all managers have restarted, and fewer than two members of `partition` can follow them with an intact log.
    fn lacks_witnesses(&self, scope: &Scope<'_>, partition: PartitionId) -> bool {
        let cluster = &*scope.cluster;
        let can_witness = |member: &Member| {
            let machine = cluster.find_store(scope.world, member.store);
            member.incarnation != 0
                && self.can_answer_managers(scope, member.store)
                && (machine.and_then(|machine| cluster.get_replicator(machine)))
                    .is_none_or(|run| run.get_member() == *member || !run.build_history_report().is_damaged)
        };
        let mut managers = cluster.get_managers().filter_map(|machine| cluster.get_manager(machine));
        !cluster.map.history.is_empty()
            && (cluster.map.find_configuration(partition))
                .is_some_and(|configuration| configuration.iter_members().filter(can_witness).count() < 2)
            && (managers.clone().all(|manager| !manager.is_history_verified())
                || managers.any(|manager| manager.is_leader() && manager.lacks_witnesses(partition)))
    }

    /// Returns whether all members run, know `configuration` and reach each other.
    fn works_without_managers(&self, scope: &Scope<'_>, configuration: &Configuration) -> bool {
        self.cut_links.is_empty()
            && configuration.log_replicas.is_empty()
            && configuration.iter_members().all(|member| {
                let machine = scope.cluster.find_store(scope.world, member.store);
                let replicator = machine.and_then(|machine| scope.cluster.get_replicator(machine));
                self.is_store_available(scope, member.store)
                    && replicator.is_some_and(|run| {
                        run.get_member() == member && run.get_map().partitions.contains(configuration)
                    })
            })
            && configuration.targets.iter().all(|&store| configuration.contains_store(store))
    }
}
