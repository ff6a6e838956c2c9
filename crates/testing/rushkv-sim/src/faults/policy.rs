//! Keeps faults within what the cluster must survive, and decides when service is owed.
//!
//! Crashes, power loss, freezes and network faults are never restricted. The restrictions are:
//!
//! - **An old disk looks valid**, so recovery tolerates it only by comparing two logs of which one is complete. No
//!   other server gets one until no configuration relies on the affected store.
//! - **Flipped bits** may look like an unsynced tail, or make the disk unusable. They coincide with no other loss.
//! - **A damaged table** takes its store out of service, so no other server loses data until that store is emptied.
//! - **An empty disk is recognized**, so several may coincide, also with an old disk. Each partition keeps an intact
//!   member, or else a member with the old disk, whose log the managers must refuse.
//! - **Only one manager** lacks synced data at a time, and never the only manager.
//! - **Only one wall clock** is far from true time, because servers trust the median.
//! - **With leases, no step of a wall clock cancels a suspension**, which would equal a stop of both clocks.

use rushkv_types::{Configuration, PartitionId, StoreId, StoreState};

use super::{Injector, Scope, Suspension};
use crate::driver::{Endpoint, MILLISECOND, Time, World};
use crate::plan::DataLoss;

/// The largest wall clock error that every server may have at once.
pub const MAX_WALL_CLOCK_SKEW_MS: u64 = 50;

/// The largest step that a server may attribute to rounding and drift during the longest lease, of 600 ms.
const MAX_UNDETECTED_STEP_MS: u64 = 70;

/// Synced data that a disk has lost.
#[derive(Clone, Copy)]
pub(super) struct Loss {
    kind: DataLoss,
    /// The store that was on a server's disk.
    store: Option<StoreId>,
}

impl Injector {
    pub(super) fn record_data_loss(&mut self, scope: &mut Scope<'_>, machine: Endpoint, loss: DataLoss) {
        let lineage = &mut scope.cluster.lineages[machine];
        lineage.first_intact_incarnation = u64::MAX;
        let loss = Loss { kind: loss, store: lineage.store };
        self.machines[machine].unrepaired_loss = Some(loss);
    }

    /// Returns whether `machine` has been given an old disk on which the cluster still depends.
    pub(crate) fn has_old_disk(&self, machine: Endpoint) -> bool {
        self.machines[machine].unrepaired_loss.is_some_and(|loss| loss.kind == DataLoss::OldDisk)
    }

    /// Forgets the losses that the cluster no longer depends on.
    fn forget_repaired_losses(&mut self, scope: &Scope<'_>) {
        let (world, cluster) = (&*scope.world, &*scope.cluster);
        for (machine, state) in self.machines.iter_mut().enumerate() {
            let (Some(loss), None) = (state.unrepaired_loss, state.removed_store) else { continue };
            let is_repaired = match cluster.get_replicator(machine) {
                None => cluster.get_manager(machine).is_some_and(|manager| manager.is_voting()),
                // Once the new run has registered, no delayed proposal can add an earlier one.
                Some(replicator) => {
                    let members = cluster.map.partitions.iter().flat_map(Configuration::iter_members);
                    let mut affected_members = members.filter(|member| Some(member.store) == loss.store);
                    cluster.map.is_current(replicator.get_member())
                        && affected_members.all(|member| cluster.find_intact_member(world, member).is_some())
                }
            };
            state.unrepaired_loss.take_if(|_| is_repaired);
        }
    }

    pub(super) fn permits_data_loss(&mut self, scope: &Scope<'_>, machine: Endpoint, loss: DataLoss) -> bool {
        self.forget_repaired_losses(scope);
        let (world, cluster) = (&*scope.world, &*scope.cluster);
        let managers = cluster.get_managers();
        if managers.contains(&machine) {
            // Until the placement, the group may still consist of its founder alone.
            return managers.len() > 1
                && !cluster.map.partitions.is_empty()
                && self.machines[managers].iter().all(|state| state.unrepaired_loss.is_none());
        }
        if world.machines.iter().any(|other| other.device.table_damage.is_some()) {
            return false;
        }
        let losses = self.machines[cluster.get_servers()].iter().filter_map(|state| state.unrepaired_loss);
        let new_loss = Loss { kind: loss, store: cluster.lineages[machine].store };
        let is_combination_safe = losses.clone().all(|other| {
            use DataLoss::{EmptyDisk, OldDisk};
            matches!((loss, other.kind), (EmptyDisk, EmptyDisk | OldDisk) | (OldDisk, EmptyDisk))
        });
        let old_store =
            losses.chain([new_loss]).find(|loss| loss.kind == DataLoss::OldDisk).and_then(|loss| loss.store);
        let keeps_log = |configuration: &Configuration| {
            let mut intact_machines = configuration
                .iter_full_members()
                .filter_map(|member| cluster.find_intact_member(world, member));
            intact_machines.any(|other| other != machine && self.machines[other].removed_store.is_none())
                || old_store.is_some_and(|store| configuration.contains_store(store))
        };
        self.machines[machine].unrepaired_loss.is_none()
            && is_combination_safe
            && cluster.map.partitions.iter().all(keeps_log)
    }

    pub(super) fn has_unrepaired_loss(&mut self, scope: &Scope<'_>) -> bool {
        self.forget_repaired_losses(scope);
        let has_loss = |machine: Endpoint| {
            self.machines[machine].unrepaired_loss.is_some()
                || scope.world.machines[machine].device.table_damage.is_some()
        };
        scope.cluster.get_servers().any(has_loss)
    }

    /// Returns whether a wall clock may be shifted from `now` to `end_time`, and reserves that period for it
    /// if the shift is a jump.
    pub(super) fn reserve_wall_clock_shift(&mut self, shift_ms: i64, now: Time, end_time: Time) -> bool {
        if shift_ms.unsigned_abs() <= MAX_WALL_CLOCK_SKEW_MS {
            return true;
        }
        let is_permitted = now >= self.wall_clock_jump_end;
        if is_permitted {
            self.wall_clock_jump_end = end_time + 1;
        }
        is_permitted
    }

    /// Extends the suspension of `machine` if a step back has left its wall clock with the same reading at both ends.
    pub(super) fn extend_undetectable_suspension(&mut self, world: &mut World, machine: Endpoint) {
        let Suspension { start_wall_time, start_wall_offset_ms, end_time } =
            self.machines[machine].suspension;
        let clock = &world.clocks[machine];
        let end_wall_time = clock.read_wall(end_time);
        if self.has_leases
            && world.now <= end_time
            && clock.wall_offset_ms + (MAX_WALL_CLOCK_SKEW_MS as i64) < start_wall_offset_ms
            && end_wall_time.abs_diff(start_wall_time) <= MAX_UNDETECTED_STEP_MS
        {
            let extension_ms = start_wall_time + MAX_UNDETECTED_STEP_MS + 1 - end_wall_time;
            let text = format_args!("the suspension is extended by {extension_ms} ms");
            world.trace.add_note(world.now, Some(machine), None, text);
            self.suspend_machine(world, machine, end_time + extension_ms * MILLISECOND);
        }
    }

    /// A restarted manager needs a leader or a majority of the others before it votes, so a manager may be
    /// taken out only if a majority of the rest is voting already.
    pub(super) fn permits_outage(&mut self, scope: &Scope<'_>, machine: Endpoint) -> bool {
        self.forget_repaired_losses(scope);
        let managers = scope.cluster.get_managers();
        let is_stable_voter = |&other: &Endpoint| {
            other != machine
                && !self.unavailable_machines.contains(&other)
                && !self.machines[other].is_stopping
                && scope.world.machines[other].device.error_count.get() == 0
                && scope.cluster.get_manager(other).is_some_and(|manager| manager.is_voting())
        };
        !managers.contains(&machine) || managers.clone().filter(is_stable_voter).count() > managers.len() / 2
    }

    /// Returns whether a node has been asked to shut down and has not exited yet.
    pub fn has_pending_shutdown(&self) -> bool {
        self.machines.iter().any(|state| state.is_stopping)
    }

    /// Returns whether `partition` must serve while the current outages last.
    pub fn is_recoverable(&self, scope: &Scope<'_>, partition: PartitionId) -> bool {
        self.has_enough_members(scope, partition) && !self.lacks_server_quorum(scope, partition)
    }

    fn has_enough_members(&self, scope: &Scope<'_>, partition: PartitionId) -> bool {
        let (world, cluster) = (&*scope.world, &*scope.cluster);
        let is_available = |machine: &Endpoint| {
            !self.unavailable_machines.contains(machine)
                && world.machines[*machine].device.table_damage.is_none()
        };
        let are_all_available = (0..world.machines.len()).all(|machine| is_available(&machine));
        let Some(configuration) = cluster.map.find_configuration(partition) else {
            // The initial placement waits for every server.
            return are_all_available;
        };
        let (mut intact_machines, mut has_verified_member) = (Vec::new(), false);
        for member in configuration.iter_members() {
            if let Some(machine) = cluster.find_intact_member(world, member).filter(is_available) {
                intact_machines.push(machine);
                has_verified_member |=
                    cluster.get_replicator(machine).is_some_and(|run| run.get_member() == member);
            }
        }
        let are_connected = |first: Endpoint, second: Endpoint| !self.cut_links.contains(&(first, second));
        let has_route = |first: Endpoint, second: Endpoint| {
            let mut hops = cluster.get_servers().filter(is_available).chain([second]);
            hops.any(|hop| are_connected(first, hop) && are_connected(hop, second))
        };
        let log_machines: Vec<_> = (configuration.log_replicas.iter())
            .filter_map(|&store| cluster.find_store(world, store))
            .filter(|machine| intact_machines.contains(machine))
            .collect();
        // A restarted member may have an old disk, so it needs the entries of one log replica.
        let has_full_member = configuration.iter_full_members().any(|member| {
            cluster.find_intact_member(world, member).filter(is_available).is_some_and(|machine| {
                cluster.map.is_current(member)
                    || log_machines.is_empty()
                    || log_machines.iter().any(|&log| has_route(log, machine))
            })
        });
        let is_completed = |&machine: &Endpoint| {
            cluster.get_servers().filter(is_available).any(|other| {
                has_route(machine, other) && cluster.completes_log_replica(partition, machine, other)
            })
        };
        // A log replica serves only through a store that has the earlier data.
        if !has_full_member && !log_machines.iter().any(is_completed) {
            return false;
        }
        let active_stores = cluster.map.stores.values().filter(|record| record.state == StoreState::Active);
        let active_machines: Vec<_> = active_stores
            .filter_map(|record| cluster.find_store(world, record.member.store))
            .filter(is_available)
            .collect();
        // Separated servers serve only together with a server that they can reach.
        let is_separated = |&machine: &Endpoint| {
            self.cut_links.iter().any(|link| link.0 == machine)
                && active_machines.iter().all(|&other| other == machine || !are_connected(machine, other))
        };
        if !self.cut_links.is_empty() && active_machines.iter().all(is_separated) {
            return false;
        }
        let has_second_store = active_machines.iter().any(|machine| !intact_machines.contains(machine));
        match intact_machines.len() {
            0 => false,
            // The log of a single restarted member needs an operator.
            1 => has_verified_member && (are_all_available || has_second_store),
            // So do logs that have all dropped their last batch, while the remaining member is unavailable.
            _ => {
                let has_dropped_tail = |&machine: &Endpoint| {
                    cluster.get_replicator(machine).is_some_and(|run| run.has_dropped_tail())
                };
                let stores = configuration
                    .iter_members()
                    .filter_map(|member| cluster.map.get_current_member(member.store));
                let mut machines = stores.filter_map(|member| cluster.find_store(world, member.store));
                has_verified_member
                    || !intact_machines.iter().all(has_dropped_tail)
                    || machines.all(|machine| is_available(&machine))
            }
        }
    }
}
