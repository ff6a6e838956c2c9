//! The cluster map: every store and the configuration of every partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::extension::{Extension, Extensions};
use crate::frame::FrameError;
use crate::history::{AwaitedRevision, HistoryPoint, MapHistory};
use crate::patch::Patches;
use crate::superseded::RecoveryPoints;
use crate::{Address, ClusterVersions, EntryId, Epoch, FeatureVersion, Member, PartitionId, StoreId};

/// The number of members of a healthy partition.
pub const REPLICA_COUNT: usize = 3;

/// What a server reports about itself when it registers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreInfo {
    /// The address that clients connect to.
    pub client_address: Address,
    /// The address that servers and managers connect to.
    pub peer_address: Address,
    /// The host failure domain.
    pub host: String,
    /// The zone failure domain.
    pub zone: String,
}

/// The administrative state of a store. Liveness is soft state of the manager and is not in the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreState {
    /// The store may receive replicas.
    Active,
    /// The store's replicas are being moved away.
    Draining,
    /// Another store registered at this store's address, it may delete its damaged data, or its removal was cancelled. The data
    /// counts as gone until the store registers again.
    Replaced,
    /// An operator declared the store's data gone.
    Removed,
}

/// The manager's record of one store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRecord {
    /// The store and its latest incarnation.
    pub member: Member,
    /// A random number that identifies the process that registered that incarnation.
    pub boot_id: u64,
    /// Addresses and failure domains.
    pub info: StoreInfo,
    /// The administrative state.
    pub state: StoreState,
}

/// The configuration of one partition. A change to any field increments `epoch`.
///
/// A member is *verified* while its incarnation is the latest one of its store. After a restart, the
/// configuration keeps naming the old incarnation until a primary has caught the new one up as a learner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The compare-and-swap version.
    pub epoch: Epoch,
    /// The epoch at which `primary` was appointed.
    pub primary_epoch: Epoch,
    /// The epoch of the latest recovery that accepted data loss, or 0. Older replicas need a snapshot.
    pub recovery_epoch: Epoch,
    /// The primary.
    pub primary: Member,
    /// At least one backup, in succession order.
    pub backups: Vec<Member>,
    /// The members that have the log but no snapshot yet, and so are no full copy.
    pub log_replicas: Vec<StoreId>,
    /// The stores that should hold the partition. The primary adds missing ones as learners, and then
    /// removes members that are not listed.
    pub targets: Vec<StoreId>,
    /// Asks the primary for a role swap with this store. Cleared whenever the primary changes.
    pub preferred_primary: Option<StoreId>,
    /// The highest committed entry that a proposal has reported.
    pub committed: EntryId,
    /// Set from feature version 1 on. They follow the frame or the record that contains the configuration.
    #[serde(skip)]
    pub extensions: Extensions,
}

impl Configuration {
    /// Iterates over the primary and the backups.
    pub fn iter_members(&self) -> impl Iterator<Item = Member> + '_ {
        std::iter::once(self.primary).chain(self.backups.iter().copied())
    }

    /// Iterates over the members that are no log replicas.
    pub fn iter_full_members(&self) -> impl Iterator<Item = Member> + '_ {
        self.iter_members().filter(|member| !self.log_replicas.contains(&member.store))
    }

    /// Iterates over the stores of the members, and then over the targets. It repeats those that are both.
    pub fn iter_stores(&self) -> impl Iterator<Item = StoreId> + '_ {
        self.iter_members().map(|member| member.store).chain(self.targets.iter().copied())
    }

    /// Returns whether this configuration can be `earlier` or follow it.
    fn is_successor_of(&self, earlier: &Self) -> bool {
        self.epoch >= earlier.epoch
            && (self.primary_epoch > earlier.epoch
                || (self.primary_epoch, self.primary, self.recovery_epoch)
                    == (earlier.primary_epoch, earlier.primary, earlier.recovery_epoch))
    }

    /// Returns whether any incarnation of `store` is a member.
    pub fn contains_store(&self, store: StoreId) -> bool {
        self.iter_members().any(|member| member.store == store)
    }
}

/// A consistent view of the manager's replicated state at one revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub revision: u64,
    /// Every store that has registered, except those that have been gone for long. See [`DeletionRevision`].
    pub stores: BTreeMap<StoreId, StoreRecord>,
    /// Configurations indexed by partition. Empty until the initial placement.
    pub partitions: Vec<Configuration>,
    /// Their tags start with `map-`, and every delta has all of them. See [`ClusterMap::collect_extensions`].
    #[serde(skip)]
    pub extensions: Extensions,
    /// The term ids of the revisions. They are encoded as an extension.
    #[serde(skip)]
    pub history: MapHistory,
}

/// Every record that changed after `base_revision`, as of `revision`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapDelta {
    /// The oldest revision to which the delta applies.
    pub base_revision: u64,
    /// The revision of the map after the delta.
    pub revision: u64,
    /// Changed stores.
    pub stores: Vec<StoreRecord>,
    /// Changed configurations, in partition order.
    pub partitions: Vec<(PartitionId, Configuration)>,
    /// Tagged additions, which include those of the map and of `partitions`.
    pub extensions: Extensions,
}

impl MapDelta {
    /// Returns whether the history of the delta includes `point`, which is not before `base_revision`.
    pub fn contains_point(&self, point: HistoryPoint) -> bool {
        let terms = self.extensions.get::<MapHistory>().ok().flatten().unwrap_or_default();
        point.revision <= self.revision && terms.get_point(point.revision) == point
    }
}

/// The latest revision that has deleted store records. A delta from before it has all records that remain.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DeletionRevision(pub u64);

impl Extension for DeletionRevision {
    const TAG: &'static str = "map-deletion";
}

impl DeletionRevision {
    fn read_from(extensions: &Extensions) -> u64 {
        extensions.get::<Self>().ok().flatten().unwrap_or_default().0
    }
}

/// The extensions of the configurations that have any.
#[derive(Default, Serialize, Deserialize)]
struct ConfigurationExtensions(BTreeMap<PartitionId, Extensions>);

impl Extension for ConfigurationExtensions {
    const TAG: &'static str = "configurations";
}

impl ClusterMap {
    /// Returns whether the extension with `tag` is part of the map.
    fn is_map_tag(tag: &str) -> bool {
        tag.starts_with("map-")
    }

    /// Returns the extensions of the map and of its configurations, which its encoding omits.
    pub fn collect_extensions(&self) -> Extensions {
        self.build_extensions(0, self.iter_configurations())
    }

    /// Completes a decoded map with the result of [`Self::collect_extensions`]. Other tags are ignored.
    pub fn restore_extensions(&mut self, extensions: &Extensions) -> Result<(), FrameError> {
        for (partition, extensions) in Self::decode_extensions(extensions)? {
            self.partitions.get_mut(partition.to_index()).ok_or(FrameError::InvalidValue)?.extensions =
                extensions;
        }
        self.extensions.copy_from(extensions, Self::is_map_tag);
        self.history = extensions.get()?.unwrap_or_default();
        Ok(())
    }

    /// Returns the delta from `base_revision` to this map, given the `stores` and the `partitions` that have changed.
    pub fn build_delta(
        &self,
        base_revision: u64,
        stores: impl Iterator<Item = StoreId>,
        partitions: impl Iterator<Item = PartitionId>,
    ) -> MapDelta {
        let stores = match base_revision < self.get_deletion_revision() {
            true => self.stores.values().cloned().collect(),
            false => stores.map(|store| self.stores[&store].clone()).collect(),
        };
        let partitions: Vec<_> =
            partitions.map(|partition| (partition, self.partitions[partition].clone())).collect();
        let extensions = self.build_extensions(
            base_revision,
            partitions.iter().map(|(partition, configuration)| (*partition, configuration)),
        );
        MapDelta { base_revision, revision: self.revision, stores, partitions, extensions }
    }

    /// Returns the delta from the empty map.
    pub fn build_whole_delta(&self) -> MapDelta {
        self.build_delta(0, self.stores.keys().copied(), self.iter_partition_ids())
    }

    fn build_extensions<'a>(
        &self,
        base_revision: u64,
        configurations: impl Iterator<Item = (PartitionId, &'a Configuration)>,
    ) -> Extensions {
        let extended = configurations.filter(|(_, configuration)| !configuration.extensions.is_empty());
        let entries: BTreeMap<_, _> = extended
            .map(|(partition, configuration)| (partition, configuration.extensions.clone()))
            .collect();
        let mut extensions = self.extensions.clone();
        if !entries.is_empty() {
            extensions.set(&ConfigurationExtensions(entries));
        }
        if !self.history.is_empty() {
            extensions.set(&self.history.copy_suffix(base_revision));
        }
        extensions
    }

    /// Validates `extensions`, and returns the extensions of the configurations.
    fn decode_extensions(extensions: &Extensions) -> Result<BTreeMap<PartitionId, Extensions>, FrameError> {
        ClusterVersions::read_from(extensions)?;
        extensions.get::<MapHistory>()?;
        extensions.get::<AwaitedRevision>()?;
        extensions.get::<DeletionRevision>()?;
        if extensions.get::<Patches>()?.is_some() {
            return Err(FrameError::InvalidExtension(Patches::TAG));
        }
        let configurations = extensions.get::<ConfigurationExtensions>()?.unwrap_or_default().0;
        configurations.values().try_for_each(|extensions| extensions.get::<RecoveryPoints>().map(drop))?;
        Ok(configurations)
    }

    /// Returns the prepared and the active feature version.
    pub fn get_versions(&self) -> ClusterVersions {
        ClusterVersions::read_from(&self.extensions)
            .expect("extensions are validated before they are applied")
    }

    /// Returns the active feature version.
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.get_versions().active
    }

    /// Returns the point of the latest revision.
    pub fn get_point(&self) -> HistoryPoint {
        self.history.get_point(self.revision)
    }

    /// Returns whether this map is the one at `point`, or has followed from it.
    pub fn contains_point(&self, point: HistoryPoint) -> bool {
        point.revision <= self.revision && self.history.get_point(point.revision) == point
    }

    /// Returns the latest [`AwaitedRevision`], or 0.
    pub fn get_awaited_revision(&self) -> u64 {
        self.extensions.get::<AwaitedRevision>().ok().flatten().unwrap_or_default().0
    }

    /// Returns the [`DeletionRevision`], or 0.
    pub fn get_deletion_revision(&self) -> u64 {
        DeletionRevision::read_from(&self.extensions)
    }

    /// Iterates over the stores whose data is not gone.
    pub fn iter_current_stores(&self) -> impl Iterator<Item = StoreId> {
        self.stores.keys().copied().filter(|&store| self.get_current_member(store).is_some())
    }

    /// Returns the number of partitions, which is 0 until the initial placement.
    #[inline]
    pub fn get_partition_count(&self) -> u32 {
        self.partitions.len() as u32
    }

    /// Returns the configuration of `partition`, or `None` if the map has no such partition.
    #[inline]
    pub fn find_configuration(&self, partition: PartitionId) -> Option<&Configuration> {
        self.partitions.get(partition.to_index())
    }

    /// Returns the ids of all partitions in ascending order. The iterator does not borrow the map.
    pub fn iter_partition_ids(&self) -> impl Iterator<Item = PartitionId> + Clone + use<> {
        PartitionId::iter_all(self.get_partition_count())
    }

    /// Returns each partition with its configuration, in ascending order.
    pub fn iter_configurations(&self) -> impl Iterator<Item = (PartitionId, &Configuration)> {
        self.iter_partition_ids().zip(&self.partitions)
    }

    /// Returns a generous estimate of the time that a manager needs to send this whole map to every store.
    pub fn estimate_distribution_time(&self) -> crate::Duration {
        // With relays, the leader and a relay each send about √N copies, which is at most 128.
        let max_copy_count = if self.get_feature_version() >= FeatureVersion::V1 { 256 } else { usize::MAX };
        crate::Duration::from_micros(
            2 * (self.partitions.len() * self.stores.len().min(max_copy_count)) as u64,
        )
    }

    /// Returns whether `member` is the latest incarnation of a store whose data is not gone.
    pub fn is_current(&self, member: Member) -> bool {
        self.get_current_member(member.store) == Some(member)
    }

    /// Returns the latest incarnation of `store`, unless its data is gone.
    pub fn get_current_member(&self, store: StoreId) -> Option<Member> {
        let record = self.stores.get(&store)?;
        matches!(record.state, StoreState::Active | StoreState::Draining).then_some(record.member)
    }

    /// Returns whether `delta` leads from this map to a later one of the same history.
    pub(crate) fn is_delta_applicable(&self, delta: &MapDelta) -> bool {
        (delta.base_revision..delta.revision).contains(&self.revision)
            && delta.contains_point(self.get_point())
    }

    /// Returns false if `delta` applies to the map but is not something that a manager can have sent.
    pub fn is_delta_valid(&self, delta: &MapDelta) -> bool {
        if !self.is_delta_applicable(delta) {
            return true;
        }
        let new_stores: BTreeSet<_> = delta.stores.iter().map(|record| record.member.store).collect();
        let has_deletion = self.revision < DeletionRevision::read_from(&delta.extensions);
        let is_known =
            |store: StoreId| !has_deletion && self.stores.contains_key(&store) || new_stores.contains(&store);
        let is_changed =
            |partition| delta.partitions.binary_search_by_key(&partition, |change| change.0).is_ok();
        let lacks_store = |(partition, configuration): (PartitionId, &Configuration)| {
            !is_changed(partition) && !configuration.iter_stores().all(is_known)
        };
        let is_valid = |(position, (partition, next)): (usize, &(PartitionId, Configuration))| {
            let is_successor = match self.partitions.get(partition.to_index()) {
                Some(current) => next.is_successor_of(current),
                None => self.partitions.is_empty() && partition.to_index() == position,
            };
            let stores = || next.iter_members().map(|member| member.store);
            is_successor
                && !next.backups.is_empty()
                && (next.recovery_epoch.max(Epoch::FIRST)..=next.epoch).contains(&next.primary_epoch)
                && stores().enumerate().all(|(index, store)| stores().take(index).all(|other| other != store))
                && next.iter_stores().all(is_known)
        };
        Self::decode_extensions(&delta.extensions).is_ok()
            && delta.partitions.is_sorted_by(|first, second| first.0 < second.0)
            && delta.partitions.iter().enumerate().all(is_valid)
            && !(has_deletion && self.iter_configurations().any(lacks_store))
    }

    /// Applies `delta` and returns the partitions whose epoch changed. Returns `None`, and changes
    /// nothing, if the delta is not newer than the map, starts after the map's revision or belongs to another history.
    pub fn apply_delta(&mut self, delta: MapDelta) -> Option<Vec<PartitionId>> {
        if !self.is_delta_applicable(&delta) {
            return None;
        }
        let mut configuration_extensions = Self::decode_extensions(&delta.extensions).ok()?;
        if self.revision < DeletionRevision::read_from(&delta.extensions) {
            self.stores.clear();
        }
        self.extensions.copy_from(&delta.extensions, Self::is_map_tag);
        self.history.append_suffix(delta.extensions.get().ok().flatten().unwrap_or_default());
        self.revision = delta.revision;
        self.stores.extend(delta.stores.into_iter().map(|record| (record.member.store, record)));
        let (mut changed_partitions, partition_count) = (Vec::new(), delta.partitions.len());
        for (partition, mut configuration) in delta.partitions {
            if let Some(extensions) = configuration_extensions.remove(&partition) {
                configuration.extensions = extensions;
            }
            match self.partitions.get_mut(partition.to_index()) {
                Some(current) if current.epoch == configuration.epoch => continue,
                Some(current) => *current = configuration,
                None => {
                    self.partitions.reserve_exact(partition_count - self.partitions.len());
                    assert_eq!(partition.to_index(), self.partitions.len(), "map delta skips a partition");
                    self.partitions.push(configuration);
                }
            }
            changed_partitions.push(partition);
        }
        Some(changed_partitions)
    }
}
