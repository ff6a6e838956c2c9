//! Changes to partition configurations: placement, proposals, planned moves and recovery.

use rushkv_placement::{Move, build_first_configuration};
use rushkv_types::control::{ChangeReason, Proposal};
use rushkv_types::{Configuration, EntryId, Epoch, Member, PartitionId, REPLICA_COUNT, StoreId};

use super::{ClusterState, Effects, ForcedRecovery, Recovery};
use crate::admin::PartitionRecovery;

impl ClusterState {
    /// Returns the configuration of `partition` if its epoch is `epoch`.
    pub fn get_configuration_at(&self, partition: PartitionId, epoch: Epoch) -> Option<&Configuration> {
        self.map.find_configuration(partition).filter(|configuration| configuration.epoch == epoch)
    }

    /// Returns the configuration that `proposal` would replace. Only a member can change it, and only once it has witnesses.
    pub fn get_proposal_base(&self, proposer: Member, proposal: &Proposal) -> Option<&Configuration> {
        let configuration = self.get_configuration_at(proposal.partition, proposal.base_epoch)?;
        let is_member = configuration.iter_members().any(|member| member == proposer);
        (is_member && !self.lacks_witnesses(proposal.partition)).then_some(configuration)
    }

    /// Describes what `plan` keeps and what it may lose.
    pub fn describe_recovery(&self, plan: &ForcedRecovery) -> PartitionRecovery {
        let recovery = &plan.recovery;
        PartitionRecovery {
            partition: recovery.partition,
            primary: self.get_address(recovery.primary.store).to_owned(),
            full_copy: plan.full_copy.map(|store| self.get_address(store).to_owned()),
            last_version: recovery.last_entry.version,
            last_epoch: recovery.last_entry.epoch,
            known_committed_version: self.get_commit_floor(recovery.partition).version,
            lost_slots: Vec::new(),
        }
    }

    pub(super) fn place_partitions(&mut self, placement: Vec<Vec<StoreId>>, effects: &mut Effects) {
        if !self.map.partitions.is_empty() || placement.len() != self.initial_size.partition_count as usize {
            return;
        }
        self.map.revision += 1;
        self.partition_revisions = vec![self.map.revision; placement.len()];
        for targets in placement {
            let mut configuration = build_first_configuration(&self.map, &targets);
            self.assign_succession(&mut configuration);
            self.map.partitions.push(configuration);
        }
        effects.has_placed_partitions = true;
        effects.changed_partitions.extend(self.map.iter_partition_ids());
        let description = format!("placed {} partitions", self.map.partitions.len());
        self.events.record_event(description, None, effects);
    }

    pub(super) fn apply_proposal(&mut self, proposer: Member, proposal: Proposal, effects: &mut Effects) {
        let Some(current) = self.get_proposal_base(proposer, &proposal) else { return };
        let current = current.clone();
        let partition = proposal.partition;
        let mut next =
            Configuration { committed: current.committed.max(proposal.committed), ..current.clone() };
        let description = match self.check_proposal(proposer, &current, &proposal) {
            Ok(()) => {
                next.primary = proposal.primary;
                next.backups = proposal.backups;
                next.log_replicas = proposal.log_replicas;
                if !self.limit_departures(partition, &mut next, effects) {
                    return;
                }
                self.account_change(partition, &current, &next, proposal.reason, effects)
            }
            Err(cause) => {
                effects.event_names.push("manager_proposal_rejected");
                format!("rejected a proposal of {}: {cause}", self.get_address(proposer.store))
            }
        };
        self.put_configuration(partition, next, description, effects);
    }

    pub(super) fn apply_move(&mut self, planned: Move, effects: &mut Effects) {
        let Some(current) = self.get_configuration_at(planned.partition, planned.base_epoch) else { return };
        if !planned.targets.iter().all(|store| self.map.stores.contains_key(store)) {
            return;
        }
        let next = Configuration {
            targets: planned.targets,
            preferred_primary: planned.preferred_primary,
            ..current.clone()
        };
        self.put_configuration(planned.partition, next, format!("planned: {}", planned.reason), effects);
    }

    pub(super) fn is_recovery_applicable(&self, recovery: &Recovery) -> bool {
        self.get_configuration_at(recovery.partition, recovery.base_epoch).is_some()
            && self.map.is_current(recovery.primary)
    }

    /// Appoints the primary. The other members keep their old incarnations, so they stay unverified.
    pub(super) fn apply_recovery(&mut self, recovery: Recovery, effects: &mut Effects) {
        if !self.is_recovery_applicable(&recovery) {
            return;
        }
        // The two logs that a recovery needs are witnesses.
        self.witnesses.pending_partitions.remove(&recovery.partition);
        let mut next = self.appoint_primary(&recovery);
        self.add_recovery_points(&mut next, recovery.last_entry);
        self.counters.failovers += 1;
        effects.has_unannounced_primary = true;
        effects.event_names.push("manager_partition_recovered");
        let description = format!("recovery: {} has the latest log", self.get_address(next.primary.store));
        self.put_configuration(recovery.partition, next, description, effects);
    }

    /// Appoints a primary that may lack committed entries. The other members get incarnation 0, which
    /// marks their logs as part of the abandoned history.
    pub(super) fn apply_data_loss(&mut self, plan: ForcedRecovery, effects: &mut Effects) {
        let recovery = plan.recovery;
        if self.waive_witnesses(&recovery, effects) {
            return;
        }
        let mut next = self.appoint_primary(&recovery);
        next.backups.iter_mut().for_each(|backup| backup.incarnation = 0);
        self.add_recovery_points(&mut next, recovery.last_entry);
        next.recovery_epoch = next.epoch + 1;
        next.committed = EntryId::default();
        next.log_replicas = Vec::from_iter(plan.full_copy.map(|_| next.primary.store));
        if !next.targets.contains(&next.primary.store) {
            next.targets.push(next.primary.store);
        }
        self.former_members.remove(&recovery.partition);
        self.counters.failovers += 1;
        effects.event_names.push("manager_data_loss_accepted");
        let description = format!("operator: accepted data loss on {}", self.get_address(next.primary.store));
        self.put_configuration(recovery.partition, next, description, effects);
        self.invalidate_kept_data();
    }

    fn appoint_primary(&self, recovery: &Recovery) -> Configuration {
        let current = &self.map.partitions[recovery.partition];
        let backups =
            current.iter_members().filter(|member| member.store != recovery.primary.store).collect();
        Configuration { primary: recovery.primary, backups, ..current.clone() }
    }

    fn check_proposal(
        &self,
        proposer: Member,
        current: &Configuration,
        proposal: &Proposal,
    ) -> Result<(), &'static str> {
        let is_member = |candidate: Member| current.iter_members().any(|member| member == candidate);
        if proposer != current.primary && proposer != proposal.primary {
            return Err("a backup can propose only itself as the primary");
        }
        if !is_member(proposal.primary) || !self.map.is_current(proposal.primary) {
            return Err("the proposed primary is not a verified member");
        }
        if proposal.backups.is_empty() {
            return Err("a configuration needs at least two members");
        }
        for (index, &backup) in proposal.backups.iter().enumerate() {
            let mut earlier_members = proposal.backups[..index].iter().chain([&proposal.primary]);
            if earlier_members.any(|member| member.store == backup.store) {
                return Err("a store is named twice");
            }
            if is_member(backup) {
                continue;
            }
            if proposer != current.primary {
                return Err("only the primary can add a member");
            }
            if !self.map.is_current(backup) || !current.targets.contains(&backup.store) {
                return Err("an added member has restarted or is not a target");
            }
        }
        Ok(())
    }

    /// Updates the counters and the former members for an accepted proposal, and describes it.
    fn account_change(
        &mut self,
        partition: PartitionId,
        current: &Configuration,
        next: &Configuration,
        reason: ChangeReason,
        effects: &mut Effects,
    ) -> String {
        let stores = current.iter_members().map(|member| member.store);
        let removed_stores: Vec<_> = stores.filter(|store| !next.contains_store(*store)).collect();
        let added_members =
            next.iter_members().filter(|member| current.iter_members().all(|old| old != *member));
        let added_stores: Vec<_> = added_members.map(|member| member.store).collect();

        let mut holders = self.former_members.remove(&partition).unwrap_or_default();
        let is_copy = |store: &&StoreId| !current.contains_store(**store) && !holders.contains(store);
        self.counters.copies += added_stores.iter().filter(is_copy).count() as u64;
        holders.extend(&removed_stores);
        let is_complete =
            next.iter_full_members().filter(|member| self.map.is_current(*member)).count() >= REPLICA_COUNT;
        holders
            .retain(|store| !next.contains_store(*store) && (!is_complete || next.targets.contains(store)));
        if !holders.is_empty() {
            self.former_members.insert(partition, holders);
        }

        let old_primary = [current.primary.store];
        let (prefix, stores): (_, &[StoreId]) = match reason {
            ChangeReason::Eviction => ("eviction of late or restarted backup", &removed_stores),
            ChangeReason::Admission if added_stores.iter().any(|store| next.log_replicas.contains(store)) => {
                ("admission of log replica", &added_stores)
            }
            ChangeReason::Admission => ("admission of", &added_stores),
            ChangeReason::Retirement => ("retirement of", &removed_stores),
            ChangeReason::SnapshotInstalled if next.log_replicas.len() > current.log_replicas.len() => {
                ("no snapshot on primary", &old_primary)
            }
            ChangeReason::SnapshotInstalled => ("snapshot installed on log replica", &current.log_replicas),
            ChangeReason::Failover => ("failover from silent primary", &old_primary),
            ChangeReason::RoleSwap => ("role swap from", &old_primary),
            ChangeReason::Handover => ("handover from stopping or unfit primary", &old_primary),
        };
        match reason {
            ChangeReason::Eviction => self.counters.evictions += stores.len() as u64,
            ChangeReason::Failover => self.counters.failovers += 1,
            ChangeReason::RoleSwap | ChangeReason::Handover => self.counters.role_swaps += 1,
            ChangeReason::Admission | ChangeReason::Retirement | ChangeReason::SnapshotInstalled => {}
        }
        match reason {
            ChangeReason::Eviction => effects.evicted_stores.extend(stores),
            ChangeReason::Failover | ChangeReason::Handover => effects.faulty_stores.extend(stores),
            _ => {}
        }
        effects.has_unannounced_primary |= matches!(reason, ChangeReason::Failover | ChangeReason::Handover);
        let addresses: Vec<_> = stores.iter().map(|store| self.get_address(*store)).collect();
        format!("{prefix} {}", addresses.join(", "))
    }

    /// Installs `next` at the following epoch.
    fn put_configuration(
        &mut self,
        partition: PartitionId,
        mut next: Configuration,
        description: String,
        effects: &mut Effects,
    ) {
        self.record_departures(partition, &next);
        let current = &self.map.partitions[partition];
        next.epoch = current.epoch + 1;
        if next.primary != current.primary || next.recovery_epoch != current.recovery_epoch {
            next.primary_epoch = next.epoch;
            next.preferred_primary = None;
        }
        let members = next.iter_members().chain(current.iter_members());
        effects.involved_stores.extend(members.map(|member| member.store));
        effects.involved_stores.extend(&next.targets);
        if next.primary != current.primary || next.backups != current.backups {
            let pair = (current.primary.store, current.backups[0].store);
            let count = self.succession_counts.get_mut(&pair).expect("every succession is counted");
            *count -= 1;
            if *count == 0 {
                self.succession_counts.remove(&pair);
            }
            self.assign_succession(&mut next);
        }
        Self::remove_recovery_points(&mut next);
        tracing::debug!(partition = partition.0, configuration = ?next, "{description}");
        self.events.record_event(description, Some(partition), effects);
        self.map.revision += 1;
        self.partition_revisions[partition] = self.map.revision;
        self.map.partitions[partition] = next;
        effects.changed_partitions.push(partition);
    }

    /// Orders the backups so that the first is the full, verified target that succeeds this primary in the fewest
    /// partitions. The primaries of a failed server then spread over its peers.
    fn assign_succession(&mut self, configuration: &mut Configuration) {
        let primary = configuration.primary.store;
        configuration.backups.sort_by_key(|backup| {
            let count = self.succession_counts.get(&(primary, backup.store)).copied().unwrap_or(0);
            (
                !self.map.is_current(*backup),
                configuration.log_replicas.contains(&backup.store),
                !configuration.targets.contains(&backup.store),
                count,
            )
        });
        *self.succession_counts.entry((primary, configuration.backups[0].store)).or_default() += 1;
    }
}
