//! Changes to store records.

use rushkv_types::{Configuration, Member, StoreId, StoreInfo, StoreRecord, StoreState};

use super::{ClusterState, Effects, Release};

impl ClusterState {
    /// Returns whether an operator may change a store's state. A store whose address another one has taken stays gone.
    pub(super) fn is_transition_permitted(&self, store: StoreId, next: StoreState) -> bool {
        let Some(record) = self.map.stores.get(&store) else { return false };
        match (record.state, next) {
            (StoreState::Active | StoreState::Draining, _) | (_, StoreState::Removed) => true,
            (StoreState::Removed, StoreState::Active) => {
                self.iter_replaced_stores(store, &record.info.peer_address).next().is_none()
            }
            _ => false,
        }
    }

    /// Returns whether a registration with these parameters would take effect.
    pub fn is_registration_applicable(
        &self,
        store: StoreId,
        boot_id: u64,
        previous_incarnation: u64,
    ) -> bool {
        match self.map.stores.get(&store) {
            Some(record) => {
                record.member.incarnation == previous_incarnation
                    && (record.boot_id != boot_id || record.state == StoreState::Replaced)
            }
            // The stored map of a store whose record was deleted still has that record.
            None => previous_incarnation == 0 || self.map.get_deletion_revision() == 0,
        }
    }

    /// Iterates over the stores other than `store` that a registration at `peer_address` would replace.
    pub fn iter_replaced_stores(&self, store: StoreId, peer_address: &str) -> impl Iterator<Item = StoreId> {
        // A restart at the same address needs no search.
        let is_owner = self.map.stores.get(&store).is_some_and(|record| {
            record.info.peer_address == peer_address && self.map.is_current(record.member)
        });
        let records = self.map.stores.values().take_while(move |_| !is_owner);
        let records = records.filter(move |record| record.info.peer_address == peer_address);
        records.map(|record| record.member).filter_map(move |member| {
            (member.store != store && self.map.is_current(member)).then_some(member.store)
        })
    }

    pub(super) fn register_store(
        &mut self,
        store: StoreId,
        info: StoreInfo,
        boot_id: u64,
        previous_incarnation: u64,
        effects: &mut Effects,
    ) {
        if !self.is_registration_applicable(store, boot_id, previous_incarnation) {
            return;
        }
        let replaced_stores: Vec<_> = self.iter_replaced_stores(store, &info.peer_address).collect();
        for replaced_store in replaced_stores {
            effects.event_names.push("manager_store_replaced");
            let description = self.set_store_state(replaced_store, StoreState::Replaced, effects);
            self.events.record_event(description, None, effects);
        }
        let previous = self.map.stores.get(&store);
        let state = match previous.map(|record| record.state) {
            None | Some(StoreState::Replaced) => StoreState::Active,
            Some(state) => state,
        };
        let incarnation =
            self.choose_incarnation(previous.map_or(0, |record| record.member.incarnation), boot_id);
        let description =
            format!("server {} started (store {store}, incarnation {incarnation})", info.client_address);
        self.events.record_event(description, None, effects);
        let member = Member { store, incarnation };
        self.put_store(StoreRecord { member, boot_id, info, state }, effects);
    }

    /// Returns whether the data of a store may be deleted: it belongs to this cluster, it neither works nor is a member,
    /// no recovery has lacked it, and every partition has two full, verified members that work. A store may hold a replica of
    /// a partition that no longer targets it.
    pub fn permits_release(&self, release: &Release) -> bool {
        let is_working =
            |member: &Member| self.map.is_current(*member) && release.working_members.contains(member);
        let is_needed = |configuration: &Configuration| {
            configuration.contains_store(release.store)
                || configuration.iter_full_members().filter(is_working).count() < 2
        };
        self.map.stores.get(&release.store).is_some_and(|record| !is_working(&record.member))
            && !self.map.partitions.iter().any(is_needed)
            && !self.has_recovery_point(release.store)
    }

    /// The store counts as gone from here on, so that no delayed proposal can make it a member again.
    pub(super) fn release_store(&mut self, release: Release, effects: &mut Effects) {
        if !self.permits_release(&release) {
            return;
        }
        let store = release.store;
        if self.map.get_current_member(store).is_some() {
            self.put_store(
                StoreRecord { state: StoreState::Replaced, ..self.map.stores[&store].clone() },
                effects,
            );
            let description =
                format!("server {} (store {store}) may delete its damaged data", self.get_address(store));
            self.events.record_event(description, None, effects);
        }
        effects.releases.push(release);
    }

    /// Changes the state of a registered store, and returns a description of the change.
    pub(super) fn set_store_state(
        &mut self,
        store: StoreId,
        state: StoreState,
        effects: &mut Effects,
    ) -> String {
        let mut record = self.map.stores[&store].clone();
        // Recoveries have ignored the store while it was removed, so its old run must stay unverified.
        if record.state == StoreState::Removed && state != StoreState::Removed {
            record.member.incarnation += 1;
            record.boot_id = 0;
        }
        // Only a registration shows that the store has stored the map.
        let awaits_registration =
            record.state == StoreState::Removed && state == StoreState::Active && self.needs_server_quorum();
        record.state = if awaits_registration { StoreState::Replaced } else { state };
        let outcome = match state {
            StoreState::Active if awaits_registration => {
                "becomes active once it has started and stored the map; restore no manager's disk until then"
            }
            StoreState::Active => "is active",
            StoreState::Draining => "is draining",
            StoreState::Replaced => "was replaced by another store at its address",
            StoreState::Removed => "is removed",
        };
        let description = format!("server {} (store {store}) {outcome}", record.info.client_address);
        self.put_store(record, effects);
        self.delete_dead_records(effects);
        description
    }

    fn put_store(&mut self, record: StoreRecord, effects: &mut Effects) {
        let store = record.member.store;
        if matches!(record.state, StoreState::Active | StoreState::Draining) {
            self.record_arrival(store);
        }
        self.map.revision += 1;
        self.store_revisions.insert(store, self.map.revision);
        self.map.stores.insert(store, record);
        effects.involved_stores.push(store);
        effects.changed_stores.push(store);
    }
}
