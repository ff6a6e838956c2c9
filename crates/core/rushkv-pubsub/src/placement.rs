//! The part of the cluster map that a hub needs: the servers of each partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use rushkv_types::{ClusterMap, Epoch, PartitionId, SLOT_COUNT, get_partition};
use serde::{Deserialize, Serialize};

use crate::topic::Scope;

/// The client address of a server.
pub(crate) type ServerAddress = Arc<str>;
/// A partition, and the epoch in which one of its primaries was appointed.
pub(crate) type PrimaryTerm = (PartitionId, Epoch);

/// The servers of some partitions. Together with the earlier updates of its link, it describes the map at `revision`.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlacementUpdate {
    revision: u64,
    partition_count: u32,
    addresses: Vec<ServerAddress>,
    /// The term of the primary, and the indexes in `addresses` of the primary, the backups and the targets.
    partitions: Vec<(PrimaryTerm, Vec<usize>)>,
}

impl PlacementUpdate {
    /// Describes `partitions` of `map`.
    pub fn from_map(map: &ClusterMap, partitions: impl Iterator<Item = PartitionId>) -> Self {
        let (mut addresses, mut indexes_by_store) = (Vec::new(), BTreeMap::new());
        let describe_partition = |partition: PartitionId| {
            let mut indexes = Vec::new();
            for record in map.partitions[partition].iter_stores().filter_map(|store| map.stores.get(&store)) {
                let index = *indexes_by_store.entry(record.member.store).or_insert_with(|| {
                    addresses.push(record.info.client_address.as_str().into());
                    addresses.len() - 1
                });
                indexes.extend((!indexes.contains(&index)).then_some(index));
            }
            ((partition, map.partitions[partition].primary_epoch), indexes)
        };
        let partitions = partitions.map(describe_partition).collect();
        Self { revision: map.revision, partition_count: map.get_partition_count(), addresses, partitions }
    }

    pub(crate) fn iter_terms(&self) -> impl Iterator<Item = PrimaryTerm> {
        self.partitions.iter().map(|(term, _)| *term)
    }

    fn is_valid(&self) -> bool {
        (1..=SLOT_COUNT).contains(&self.partition_count)
            && self.partitions.iter().all(|((partition, _), indexes)| {
                partition.0 < self.partition_count
                    && indexes.iter().all(|&index| index < self.addresses.len())
            })
    }
}

/// The roles of one server.
#[derive(Default)]
struct RoleCounts {
    partition_count: usize,
    primary_count: usize,
}

/// The latest placement that any link has reported.
#[derive(Default)]
pub(crate) struct Placement {
    pub revision: u64,
    /// The servers of each partition. The first is the primary.
    partitions: Vec<Vec<ServerAddress>>,
    primary_epochs: Vec<Epoch>,
    servers: BTreeMap<ServerAddress, RoleCounts>,
}

impl Placement {
    /// Applies `update` if it is newer. Returns each server that has joined or left a partition, with that partition.
    pub(crate) fn apply_update(&mut self, update: PlacementUpdate) -> Vec<(ServerAddress, PartitionId)> {
        let mut changes = Vec::new();
        if update.revision <= self.revision || !update.is_valid() {
            return changes;
        }
        self.revision = update.revision;
        self.partitions.resize(update.partition_count as usize, Vec::new());
        self.primary_epochs.resize(self.partitions.len(), Epoch::NONE);
        for ((partition, primary_epoch), indexes) in update.partitions {
            self.primary_epochs[partition.to_index()] = primary_epoch;
            let servers: Vec<_> = indexes.into_iter().map(|index| update.addresses[index].clone()).collect();
            let former_servers =
                std::mem::replace(&mut self.partitions[partition.to_index()], servers.clone());
            for (list, other_list, sign) in [(&servers, &former_servers, 1), (&former_servers, &servers, -1)]
            {
                for (index, address) in list.iter().enumerate() {
                    let counts = self.servers.entry(address.clone()).or_default();
                    counts.partition_count = counts.partition_count.strict_add_signed(sign);
                    counts.primary_count =
                        counts.primary_count.strict_add_signed(sign * isize::from(index == 0));
                    changes.extend((!other_list.contains(address)).then(|| (address.clone(), partition)));
                }
            }
        }
        self.servers.retain(|_, counts| counts.partition_count > 0);
        changes
    }

    /// Returns the term and the address of the primary of the partition of `term`, if `term` is a later one.
    pub(crate) fn find_predecessor(
        &self,
        (partition, epoch): PrimaryTerm,
    ) -> Option<(PrimaryTerm, ServerAddress)> {
        let &former_epoch = self.primary_epochs.get(partition.to_index()).filter(|&&known| known < epoch)?;
        Some(((partition, former_epoch), self.partitions[partition.to_index()].first()?.clone()))
    }

    /// Yields the partitions whose primary is at `address`.
    pub(crate) fn iter_led_partitions(&self, address: &ServerAddress) -> impl Iterator<Item = PartitionId> {
        PartitionId::iter_all(self.get_partition_count())
            .filter(move |partition| self.partitions[partition.to_index()].first() == Some(address))
    }

    pub(crate) fn get_partition_count(&self) -> u32 {
        self.partitions.len() as u32
    }

    fn get_partition_servers(&self, scope: Scope) -> &[ServerAddress] {
        scope.map_or(&[], |slot| &self.partitions[get_partition(slot, self.get_partition_count()).to_index()])
    }

    /// Returns whether the topics of `scope` are registered at `address`.
    pub(crate) fn has_server(&self, scope: Scope, address: &ServerAddress) -> bool {
        match scope {
            None => self.servers.contains_key(address),
            Some(_) => self.get_partition_servers(scope).contains(address),
        }
    }

    /// Yields the servers at which the topics of `scope` are registered.
    pub(crate) fn iter_servers(&self, scope: Scope) -> impl Iterator<Item = &ServerAddress> {
        let all_servers = scope.is_none().then(|| self.servers.keys()).into_iter().flatten();
        self.get_partition_servers(scope).iter().chain(all_servers)
    }

    /// Yields the servers that now release the messages of `scope`.
    pub(crate) fn iter_primaries(&self, scope: Scope) -> impl Iterator<Item = &ServerAddress> {
        let all_servers = scope.is_none().then_some(&self.servers).into_iter().flatten();
        let all_primaries =
            all_servers.filter(|(_, counts)| counts.primary_count > 0).map(|(address, _)| address);
        self.get_partition_servers(scope).first().into_iter().chain(all_primaries)
    }
}
