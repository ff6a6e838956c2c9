//! The times up to which logs are archived. The log of an idle partition cannot show that.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{ClusterId, PartitionId, StoreId, Version, WallTime};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_object, put_value};
use crate::{ArchiveError, ArchiveResult, Generation, ObjectStore};

/// The directory that every archive has objects in.
pub const DIRECTORY: &str = "progress";

/// Statements that all writes of a partition which were acknowledged before a time have at most a version, and that a
/// generation's log was uploaded through that version. Each server stores its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    /// Removes the statements after `max_time`, which a wrong clock has made. They would hide all later ones.
    pub fn remove_future_marks(&mut self, max_time: WallTime) {
        self.marks.retain(|_, (time, _)| *time <= max_time);
    }

    /// Replaces the object of `server`, and returns whether that was `expected`. Otherwise it is from an earlier run, or the
    /// store has been exchanged, and its statements are kept and added.
    pub fn upload_marks(
        &mut self,
        store: &dyn ObjectStore,
        (cluster, server): (ClusterId, StoreId),
        expected: Option<&Self>,
    ) -> ArchiveResult<bool> {
        let name = format_name(cluster, server);
        let bytes = store.get_objects(std::slice::from_ref(&name))?.pop().flatten();
        // A damaged object only shortens the restorable range, and must not stop the archive.
        let stored: Option<Self> = decode_object(&name, bytes.as_deref()).ok();
        let is_expected = stored.as_ref() == expected;
        if let Some(stored) = stored.filter(|_| !is_expected) {
            self.merge_marks(stored, 0);
        }
        put_value(store, &name, self).map(|_| is_expected)
    }

    /// Returns the statements of all servers of `cluster`, and the errors of the damaged objects, without which fewer times
    /// are restorable. Read them before any listing that they are compared with.
    pub fn read_cluster(
        store: &dyn ObjectStore,
        cluster: ClusterId,
    ) -> ArchiveResult<(Self, Vec<ArchiveError>)> {
        let names: Vec<_> =
            list_servers(store, cluster)?.into_iter().map(|server| format_name(cluster, server)).collect();
        let (mut progress, mut errors) = (Self::default(), Vec::new());
        for (name, bytes) in names.iter().zip(store.get_objects(&names)?) {
            match decode_object(name, bytes.as_deref()) {
                Ok(marks) => progress.merge_marks(marks, 0),
                Err(error @ ArchiveError::Damaged(_)) => errors.push(error),
                Err(error) => return Err(error),
            }
        }
        Ok((progress, errors))
    }
}

fn format_name(cluster: ClusterId, server: StoreId) -> String {
    format!("{DIRECTORY}/{cluster}-{server}")
}

fn parse_cluster(name: &str) -> Option<ClusterId> {
    name.rsplit_once('-')?.0.parse().ok()
}

/// Returns the servers of `cluster` that have written to `store`.
pub fn list_servers(store: &dyn ObjectStore, cluster: ClusterId) -> ArchiveResult<BTreeSet<StoreId>> {
    let (names, prefix) = (store.list_objects(DIRECTORY, "")?, format!("{cluster}-"));
    Ok(names.iter().filter_map(|(name, _)| name.strip_prefix(&prefix)?.parse().ok()).collect())
}

/// Returns a time that the clock of `store` has reached: that of the latest progress of `server`, or else 0.
pub fn read_store_time(
    store: &dyn ObjectStore,
    (cluster, server): (ClusterId, StoreId),
) -> ArchiveResult<WallTime> {
    Ok(store.read_modification_time(&format_name(cluster, server))?.unwrap_or(0))
}

/// Returns the clusters that have written to `store`.
pub fn list_clusters(store: &dyn ObjectStore) -> ArchiveResult<BTreeSet<ClusterId>> {
    Ok(store.list_objects(DIRECTORY, "")?.iter().filter_map(|(name, _)| parse_cluster(name)).collect())
}
