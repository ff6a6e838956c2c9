//! The times up to which logs are archived. The log of an idle partition cannot show that.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{ClusterId, PartitionId, StoreId, Version, WallTime};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_object, put_value};
use crate::{ArchiveResult, Generation, ObjectStore};

const DIRECTORY: &str = "progress";

/// Statements that all writes of a partition which were acknowledged before a time have at most a version, and that a
/// generation's log was uploaded through that version. Each server stores its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveProgress {
    /// The number of partitions of the cluster.
    pub partition_count: u32,
    marks: BTreeMap<(PartitionId, Generation), (WallTime, Version)>,
}

impl ArchiveProgress {
    /// Adds a statement, unless there is a later one.
    pub fn record_mark(
        &mut self,
        partition: PartitionId,
        generation: Generation,
        time: WallTime,
        version: Version,
    ) {
        let mark = self.marks.entry((partition, generation)).or_default();
        *mark = (time, version).max(*mark);
    }

    /// Iterates over the statements.
    pub fn iter_marks(&self) -> impl Iterator<Item = (PartitionId, WallTime, Version)> {
        self.marks.iter().map(|(&(partition, _), &(time, version))| (partition, time, version))
    }

    /// Returns the latest statement about `generation`.
    pub(crate) fn find_mark(
        &self,
        partition: PartitionId,
        generation: Generation,
    ) -> Option<(WallTime, Version)> {
        self.marks.get(&(partition, generation)).copied()
    }

    /// Adds the statements of `other`, and removes all that are before `min_time`.
    pub fn merge_marks(&mut self, other: Self, min_time: WallTime) {
        self.partition_count = self.partition_count.max(other.partition_count);
        for ((partition, generation), (time, version)) in other.marks {
            self.record_mark(partition, generation, time, version);
        }
        self.marks.retain(|_, (time, _)| *time >= min_time);
    }

    /// Replaces the object of `server`. With `is_first`, it keeps and adds the statements of the server's earlier runs.
    pub fn upload_marks(
        &mut self,
        store: &dyn ObjectStore,
        (cluster, server): (ClusterId, StoreId),
        is_first: bool,
    ) -> ArchiveResult<()> {
        let name = format!("{DIRECTORY}/{cluster}-{server}");
        if is_first && let [Some(bytes)] = &store.get_objects(std::slice::from_ref(&name))?[..] {
            // A damaged object only shortens the restorable range, and must not stop the archive.
            self.merge_marks(decode_object(&name, Some(bytes)).unwrap_or_default(), 0);
        }
        put_value(store, &name, self).map(drop)
    }

    /// Returns the statements of all servers of `cluster`. Read them before any listing that they are compared with.
    pub fn read_cluster(store: &dyn ObjectStore, cluster: ClusterId) -> ArchiveResult<Self> {
        let names = store
            .list_objects(DIRECTORY, "")?
            .into_iter()
            .filter(|(name, _)| parse_cluster(name) == Some(cluster));
        let (names, mut progress): (Vec<_>, _) =
            (names.map(|(name, _)| format!("{DIRECTORY}/{name}")).collect(), Self::default());
        for (name, bytes) in names.iter().zip(store.get_objects(&names)?) {
            progress.merge_marks(decode_object(name, bytes.as_deref())?, 0);
        }
        Ok(progress)
    }
}

fn parse_cluster(name: &str) -> Option<ClusterId> {
    name.rsplit_once('-')?.0.parse().ok()
}

/// Returns the clusters that have written to `store`.
pub fn list_clusters(store: &dyn ObjectStore) -> ArchiveResult<BTreeSet<ClusterId>> {
    Ok(store.list_objects(DIRECTORY, "")?.iter().filter_map(|(name, _)| parse_cluster(name)).collect())
}
