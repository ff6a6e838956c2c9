//! Resolves the [`Target`] of a fault to endpoints.

use rushkv_types::{Configuration, PartitionId};

use super::{Injector, Scope};
use crate::driver::Endpoint;
use crate::plan::Target;

impl Injector {
    /// Returns the endpoints that `target` denotes now, sorted. A role that nobody holds yields none.
    pub(super) fn resolve_target(
        &self,
        scope: &Scope<'_>,
        target: &Target,
        trigger_source: Option<Endpoint>,
    ) -> Vec<Endpoint> {
        self.resolve_roles(scope, &scope.cluster.map.partitions, target, trigger_source)
    }

    fn resolve_roles(
        &self,
        scope: &Scope<'_>,
        partitions: &[Configuration],
        target: &Target,
        trigger_source: Option<Endpoint>,
    ) -> Vec<Endpoint> {
        let (world, cluster) = (&*scope.world, &*scope.cluster);
        let (servers, managers) = (cluster.get_servers(), cluster.get_managers());
        let find_role = |partition: PartitionId, select_store: &dyn Fn(&Configuration) -> _| {
            let configuration = partitions.get(partition.to_index().checked_rem(partitions.len())?)?;
            cluster.find_store(world, select_store(configuration)?)
        };
        let mut endpoints = match *target {
            Target::Server(index) => vec![servers.start + index % servers.len()],
            Target::Manager(index) => vec![index % managers.len()],
            Target::Client(index) => {
                Vec::from_iter(index.checked_rem(self.load_client_count).map(|i| servers.end + i))
            }
            Target::Primary(partition) => {
                Vec::from_iter(find_role(partition, &|configuration| Some(configuration.primary.store)))
            }
            Target::Backup(partition, index) => Vec::from_iter(find_role(partition, &|configuration| {
                Some(configuration.backups[index % configuration.backups.len()].store)
            })),
            Target::Learner(partition) => Vec::from_iter(find_role(partition, &|configuration| {
                let is_verified_member = |store| {
                    configuration
                        .iter_members()
                        .any(|member| member.store == store && cluster.map.is_current(member))
                };
                configuration.targets.iter().copied().find(|&store| !is_verified_member(store))
            })),
            Target::ManagerLeader => managers
                .filter(|&machine| cluster.get_manager(machine).is_some_and(|manager| manager.is_leader()))
                .collect(),
            Target::TriggerSource => Vec::from_iter(trigger_source),
            Target::Servers => servers.collect(),
            Target::Managers => managers.collect(),
            Target::Machines => (0..servers.end).collect(),
            Target::Saved(ref target) => {
                self.resolve_roles(scope, &self.saved_configurations, target, trigger_source)
            }
            Target::Union(ref targets) => targets
                .iter()
                .flat_map(|target| self.resolve_roles(scope, partitions, target, trigger_source))
                .collect(),
        };
        endpoints.sort_unstable();
        endpoints.dedup();
        endpoints
    }
}
