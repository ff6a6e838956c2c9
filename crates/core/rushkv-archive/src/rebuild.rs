//! Rebuilds the keys that a partition had at a time: the pages of a snapshot, and then its log.

use std::collections::BTreeMap;

use rushkv_store::{WriteApplier, find_max_key_version, has_selected_key};
use rushkv_types::feed::FeedWrite;
use rushkv_types::storage::Engine;
use rushkv_types::{ReplicaId, Version, WallTime, compute_slot, get_hash_key};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::encoding::decode_object;
use crate::upload::Manifest;
use crate::{
    ArchiveError, ArchiveProgress, ArchiveResult, Chain, Exclusion, ExclusionCause, Generation, LogName,
    ObjectStore, PartitionDirectory, PartitionListing,
};

/// Objects are read concurrently up to this number or this stored size.
const MAX_CONCURRENT_OBJECTS: usize = 64;
const MAX_CONCURRENT_BYTES: u64 = 8 << 20;

/// The keys of a partition that a restore covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeySelection {
    /// All keys.
    All,
    /// The keys with this hash key.
    HashKey(Vec<u8>),
    /// The keys that start with these bytes.
    Prefix(Vec<u8>),
}

impl KeySelection {
    /// Returns whether it covers `key`.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        match self {
            Self::All => true,
            Self::HashKey(hash_key) => get_hash_key(key) == hash_key,
            Self::Prefix(prefix) => key.starts_with(prefix),
        }
    }

    /// Returns the slot of all its keys, if they have only one.
    pub fn find_slot(&self) -> Option<rushkv_types::Slot> {
        match self {
            Self::HashKey(hash_key) => Some(compute_slot(hash_key)),
            Self::Prefix(prefix) if get_hash_key(prefix) != prefix => Some(compute_slot(prefix)),
            Self::All | Self::Prefix(_) => None,
        }
    }
}

/// The last write that a restore of one partition can apply. It fixes the result while the archive grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreEnd {
    /// The generation.
    pub generation: Generation,
    /// The version.
    pub version: Version,
}

/// The objects that restore one partition.
#[derive(Clone, Debug)]
pub struct RestorePlan {
    /// The highest version of a key that the objects show. Only [`PartitionListing::find_intact_plan`] sets it.
    pub max_key_version: Version,
    /// It is false if [`PartitionListing::find_intact_plan`] has found no selected key in the objects.
    pub has_selected_key: bool,
    directory: PartitionDirectory,
    /// Has only the log objects that may hold a write up to `time` and `max_version`.
    pub chain: Chain,
    time: Option<WallTime>,
    max_version: Version,
}

impl PartitionListing {
    /// Returns the plan for `time`, or for the end of the archive. It is `None` if that is not restorable.
    pub fn plan_restore(
        &self,
        progress: &ArchiveProgress,
        time: Option<WallTime>,
    ) -> ArchiveResult<Option<RestorePlan>> {
        let mut chains = self.select_chains(progress, time).into_values();
        let chain = match time {
            // A cluster that has been started from copies of the disks writes a later generation.
            Some(_) => chains.next(),
            None => chains.max_by_key(|chain| chain.end_time.max(chain.snapshot.time)),
        };
        // Its pages may suffice for one slot. Otherwise their verification names the missing one.
        let chain = chain.or_else(|| {
            let mut chains =
                self.incomplete_snapshots.iter().map(|&name| self.follow_snapshot(name, progress));
            chains.rfind(|chain| time.is_none_or(|time| chain.get_range().contains(&time)))
        });
        let Some(chain) = chain else { return Ok(None) };
        // The end of the archive depends on no clock.
        let is_excluded = |exclusion: &&Exclusion| match time {
            Some(time) => exclusion.contains_time(time),
            None => {
                exclusion.cause == ExclusionCause::Seeding
                    && exclusion.contains_time((chain.end_time + 1).max(chain.snapshot.time))
            }
        };
        if let Some(exclusion) = self.exclusions.iter().find(is_excluded) {
            return Err(ArchiveError::Excluded(exclusion.cause));
        }
        if time.is_none() {
            self.check_end(&chain)?;
        }
        Ok(Some(self.build_plan(chain, time, Version::MAX)))
    }

    /// Returns the plan with the result that an earlier one for `time` and `end` had, unless its objects are gone.
    pub fn plan_resumption(&self, time: Option<WallTime>, end: RestoreEnd) -> Option<RestorePlan> {
        let snapshots = self.incomplete_snapshots.iter().chain(&self.snapshots).filter(|snapshot| {
            snapshot.generation == end.generation
                && snapshot.cursor.entry.version <= end.version
                && time.is_none_or(|time| snapshot.time <= time)
        });
        let mut chains =
            snapshots.map(|&snapshot| self.follow_snapshot(snapshot, &ArchiveProgress::default()));
        let chain = chains.rfind(|chain| chain.get_cursor().entry.version >= end.version)?;
        Some(self.build_plan(chain, time, end.version))
    }

    /// Returns `plan`, or else one with the same result from an earlier snapshot, if its objects for `selection` are intact. It also
    /// returns their size. The error is that of `plan`.
    pub fn find_intact_plan(
        mut self,
        store: &dyn ObjectStore,
        selection: &KeySelection,
        mut plan: RestorePlan,
    ) -> ArchiveResult<(RestorePlan, usize)> {
        let mut first_error = None;
        loop {
            let error = match plan.verify_objects(store, selection) {
                Err(error @ ArchiveError::Damaged(_)) => first_error.get_or_insert(error).clone(),
                result => return result.map(|byte_count| (plan, byte_count)),
            };
            self.snapshots.retain(|name| *name != plan.chain.snapshot);
            self.incomplete_snapshots.retain(|name| *name != plan.chain.snapshot);
            plan = self.plan_resumption(plan.time, plan.get_end()).ok_or(error)?;
        }
    }

    /// Returns a pair of plans for each other generation that covers a time together with that of `plan`. Their results are equal
    /// unless two clusters with one id have written the archive. The first plan has the generation of `plan`.
    pub fn list_overlaps(&self, progress: &ArchiveProgress, plan: &RestorePlan) -> Vec<[RestorePlan; 2]> {
        let generation = plan.chain.snapshot.generation;
        let plan_pair = |other_chain: Chain| {
            let time = Some(plan.time.unwrap_or(other_chain.end_time));
            let mut chains = self.select_chains(progress, time);
            let pair = [chains.remove(&generation)?, chains.remove(&other_chain.snapshot.generation)?];
            // Only one may have a write that was executed before the time, and acknowledged after it.
            let max_version = pair.iter().map(|chain| chain.get_cursor().entry.version).min()?;
            Some(pair.map(|chain| self.build_plan(chain, time, max_version)))
        };
        let chains = self.select_chains(progress, plan.time).into_values();
        chains.filter(|chain| chain.snapshot.generation != generation).filter_map(plan_pair).collect()
    }

    /// Forgets the objects of `generation`.
    pub fn remove_generation(&mut self, generation: Generation) {
        self.snapshots.retain(|name| name.generation != generation);
        self.incomplete_snapshots.retain(|name| name.generation != generation);
        self.logs.retain(|name| name.generation != generation);
    }

    /// Returns the chain of each generation that covers `time`, if given, and whose snapshot has the highest version.
    /// A successor's later snapshot can have an earlier version, from which no log was uploaded or kept.
    fn select_chains(
        &self,
        progress: &ArchiveProgress,
        time: Option<WallTime>,
    ) -> BTreeMap<Generation, Chain> {
        let chains = self.iter_chains(progress);
        let chains = chains.filter(|chain| time.is_none_or(|time| chain.get_range().contains(&time)));
        chains.map(|chain| (chain.snapshot.generation, chain)).collect()
    }

    /// Fails if the archive shows a write after the end of `chain` that it cannot restore.
    fn check_end(&self, chain: &Chain) -> ArchiveResult<()> {
        let (directory, cursor) = (self.directory.format_directory("log"), chain.get_cursor());
        let is_later = |log: &&LogName| {
            log.last_time > (chain.end_time + 1).max(chain.snapshot.time)
                && (log.cursor.recovery_epoch, log.cursor.entry.version)
                    > (cursor.recovery_epoch, cursor.entry.version)
        };
        let message = match (chain.missing_version, self.logs.iter().find(is_later)) {
            (Some(version), _) => format!("{directory} lacks the object with version {version}"),
            (None, Some(log)) => format!("no snapshot precedes {}", self.directory.format_log(log)),
            (None, None) => return Ok(()),
        };
        Err(ArchiveError::Damaged(format!("{message}; only earlier times are restorable")))
    }

    fn build_plan(&self, mut chain: Chain, time: Option<WallTime>, max_version: Version) -> RestorePlan {
        let is_last = |log: &LogName| {
            time.is_some_and(|time| log.last_time > time) || log.cursor.entry.version >= max_version
        };
        chain.logs.truncate(chain.logs.iter().position(is_last).map_or(usize::MAX, |index| index + 1));
        let max_version = max_version.min(chain.get_cursor().entry.version);
        RestorePlan {
            max_key_version: Version::NONE,
            has_selected_key: true,
            directory: self.directory,
            chain,
            time,
            max_version,
        }
    }
}

/// Calls `visit` with the name and the bytes of each of `objects`, which are names with their approximate sizes.
fn visit_objects(
    store: &dyn ObjectStore,
    objects: impl IntoIterator<Item = (String, u64)>,
    mut visit: impl FnMut(&str, Option<&[u8]>) -> ArchiveResult<()>,
) -> ArchiveResult<()> {
    let (mut objects, mut names, mut byte_count) = (objects.into_iter().peekable(), Vec::new(), 0);
    while let Some((name, object_bytes)) = objects.next() {
        names.push(name);
        byte_count += object_bytes;
        if names.len() == MAX_CONCURRENT_OBJECTS
            || byte_count >= MAX_CONCURRENT_BYTES
            || objects.peek().is_none()
        {
            names
                .iter()
                .zip(store.get_objects(&names)?)
                .try_for_each(|(name, bytes)| visit(name, bytes.as_deref()))?;
            (names, byte_count) = (Vec::new(), 0);
        }
    }
    Ok(())
}

impl RestorePlan {
    /// Returns what [`PartitionListing::plan_resumption`] needs.
    pub fn get_end(&self) -> RestoreEnd {
        RestoreEnd { generation: self.chain.snapshot.generation, version: self.max_version }
    }

    /// Returns the pages for `selection`, and the highest version of a key before the snapshot, if that is recorded.
    fn list_pages(
        &self,
        store: &dyn ObjectStore,
        selection: &KeySelection,
    ) -> ArchiveResult<(Vec<(String, u64)>, Version)> {
        let (snapshot, slot) = (&self.chain.snapshot, selection.find_slot());
        let name = self.directory.format_snapshot(snapshot);
        let bytes = store.get_objects(std::slice::from_ref(&name))?.pop().flatten();
        let (manifest, max_key_version): (Manifest, _) = decode_object(&name, bytes.as_deref())
            .or_else(|_| decode_object(&name, bytes.as_deref()).map(|manifest| (manifest, Version::NONE)))?;
        let page_bytes = snapshot.byte_count / manifest.len().max(1) as u64;
        let pages = (0..).zip(manifest).filter(|(_, slots)| slot.is_none_or(|slot| slots.contains(&slot)));
        let pages =
            pages.map(|(index, _)| (self.directory.format_page(snapshot.get_page_name(index)), page_bytes));
        Ok((pages.collect(), max_key_version))
    }

    fn iter_logs(&self) -> impl Iterator<Item = (String, u64)> {
        self.chain.logs.iter().map(|log| (self.directory.format_log(log), log.byte_count))
    }

    /// Checks that every object for `selection` is intact, records what they show, and returns their size.
    pub fn verify_objects(
        &mut self,
        store: &dyn ObjectStore,
        selection: &KeySelection,
    ) -> ArchiveResult<usize> {
        let (pages, mut max_key_version) = self.list_pages(store, selection)?;
        let (mut byte_count, mut is_selected) = (0, false);
        let mut record_keys = |mutations: &[u8]| -> ArchiveResult<()> {
            max_key_version = max_key_version.max(find_max_key_version(mutations)?);
            is_selected = is_selected || has_selected_key(mutations, |key| selection.contains_key(key));
            Ok(())
        };
        visit_objects(store, pages, |name, bytes| {
            byte_count += bytes.map_or(0, <[u8]>::len);
            record_keys(&decode_object::<ByteBuf>(name, bytes)?)
        })?;
        visit_objects(store, self.iter_logs(), |name, bytes| {
            byte_count += bytes.map_or(0, <[u8]>::len);
            let writes = decode_object::<Vec<FeedWrite>>(name, bytes)?;
            writes.iter().try_for_each(|write| record_keys(&write.mutations))
        })?;
        (self.max_key_version, self.has_selected_key) = (max_key_version, is_selected);
        Ok(byte_count)
    }

    /// Writes the keys of `selection` to the empty `replica` of `engine`, and returns the version of their last write.
    pub fn rebuild_keys(
        &self,
        store: &dyn ObjectStore,
        selection: &KeySelection,
        (engine, replica): (&dyn Engine, ReplicaId),
    ) -> ArchiveResult<Version> {
        let is_selected = |key: &[u8]| selection.contains_key(key);
        let mut applier =
            WriteApplier::new(engine, replica, (*selection != KeySelection::All).then_some(&is_selected));
        visit_objects(store, self.list_pages(store, selection)?.0, |name, bytes| {
            Ok(applier.push_write(false, &decode_object::<ByteBuf>(name, bytes)?)?)
        })?;
        let (mut version, mut is_included) = (self.chain.snapshot.cursor.entry.version, true);
        visit_objects(store, self.iter_logs(), |name, bytes| {
            // The writes that a standby has copied together have one version, and are in one object.
            let previous_version = version;
            let writes = decode_object::<Vec<FeedWrite>>(name, bytes)?;
            for write in writes.into_iter().filter(|write| write.version > previous_version) {
                // The writes that follow a seeding have the earlier times of their source.
                is_included &=
                    write.version <= self.max_version && self.time.is_none_or(|time| write.time <= time);
                if is_included {
                    applier.push_write(write.clears_partition, &write.mutations)?;
                    version = write.version;
                }
            }
            Ok(())
        })?;
        applier.flush_writes()?;
        Ok(version)
    }
}
