//! Caches that a backup builds while it expects to become the primary, so that the promotion replays few entries
//! and its first requests do not all miss. See `journal/role-changes.md`.
//!
//! A standby cache knows the entries up to its version. Its loads may see a later checkpoint, but only where a
//! later entry has written, and the promotion replays all of those on top. It is useless once such an entry has
//! left the log.
//!
//! One job runs at a time, at background priority. A primary waits for it, so a busy server takes over more slowly.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use rushkv_commands::Keyspace;
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{Duration, Instant, PartitionId, ReplicaId, Version};

use super::Store;
use super::jobs::{Completion, submit_job};
use crate::cache::Cache;
use crate::load::Load;
use crate::object::Workspace;
use crate::partition::{open_cache, replay_payloads};
use crate::{StoreEvent, StoreSettings, UnappliedEntries};

/// Bounds on the list of keys that a primary sends to its successor.
const MAX_LISTED_KEYS: usize = 4096;
const MAX_LIST_BYTES: usize = 128 << 10;
/// All standby caches together stop loading at this fraction of the budget, which does not include them.
const BUDGET_DIVISOR: usize = 16;
/// A cache that no promotion has taken is freed this long after the request.
const LIFETIME: Duration = Duration::from_secs(3);

/// A key in the list: whether it is hidden, whether it has elements, and its name.
type ListedKey<'a> = (bool, bool, &'a [u8]);

/// Identifies one standby. Its job ends early once the standby is gone.
pub(super) type StandbyToken = Weak<()>;

struct Standby {
    _token: Arc<()>,
    replica: ReplicaId,
    version: Version,
    expires_at: Instant,
    /// Absent until the job has finished.
    cache: Option<Box<Cache>>,
}

struct StandbyJob {
    partition: PartitionId,
    token: StandbyToken,
    entries: UnappliedEntries,
    key_list: Vec<u8>,
}

/// At most one standby per partition, and the jobs that have not started.
#[derive(Default)]
pub(super) struct Standbys {
    by_partition: BTreeMap<PartitionId, Standby>,
    queue: VecDeque<StandbyJob>,
    has_running_job: bool,
}

impl StandbyJob {
    fn build_cache(
        self,
        engine: &dyn Engine,
        settings: &StoreSettings,
        hash_seed: u64,
        max_bytes: usize,
    ) -> StorageResult<Cache> {
        let UnappliedEntries { replica, applied_version, payloads, .. } = self.entries;
        let mut workspace = Workspace::new(settings.chunk_entries);
        let mut cache = open_cache(engine, replica, applied_version, hash_seed)?;
        replay_payloads(&mut cache, applied_version, payloads, &mut workspace)?;
        let mut input = &self.key_list[..];
        while let Ok((is_hidden, expects_elements, name)) = take_value::<ListedKey<'_>>(&mut input)
            && self.token.strong_count() > 0
            && cache.get_byte_count() < max_bytes
        {
            let keyspace = if is_hidden { Keyspace::Hidden } else { Keyspace::User };
            let load = Load { keyspace, name: name.to_vec(), page: None, expects_elements };
            // The replay yields whole strings, but only the changed elements of a collection.
            if expects_elements || !load.is_cached(&cache) {
                let loaded = load.read_engine(engine, replica, settings.whole_load_elements)?;
                loaded.merge_into(&mut cache, load.get_key(), 0, &mut workspace);
            }
        }
        Ok(cache)
    }
}

impl Store {
    /// Returns the encoded keys that requests have recently used in a promoted partition, up to a limit.
    pub fn list_cached_keys(&self, id: PartitionId) -> Vec<u8> {
        let mut key_list = Vec::new();
        let partition = self.partitions.get(id.to_index()).and_then(Option::as_deref);
        let objects = partition.into_iter().flat_map(|partition| partition.cache.iter_objects());
        for (keyspace, object) in
            objects.take(MAX_LISTED_KEYS).filter(|(_, object)| object.is_referenced.get())
        {
            let key: ListedKey<'_> =
                (keyspace == Keyspace::Hidden, object.elements.is_some(), object.get_name());
            append_value(&mut key_list, &key);
            if key_list.len() >= MAX_LIST_BYTES {
                break;
            }
        }
        key_list
    }

    /// Builds a cache for the next promotion of a partition, and loads the keys of `key_list`, which is empty or
    /// comes from [`Self::list_cached_keys`] on the primary. [`StoreEvent::StandbyReady`] follows, unless the
    /// promotion or another call comes first.
    pub fn prepare_standby(
        &mut self,
        host: &mut dyn Host,
        id: PartitionId,
        entries: UnappliedEntries,
        key_list: Vec<u8>,
    ) {
        self.discard_standby(id);
        let (token, expires_at) = (Arc::new(()), host.read_clock() + LIFETIME);
        let (replica, version) = (entries.replica, entries.last_version);
        let job = StandbyJob { partition: id, token: Arc::downgrade(&token), entries, key_list };
        self.standbys.queue.push_back(job);
        self.standbys
            .by_partition
            .insert(id, Standby { _token: token, replica, version, expires_at, cache: None });
    }

    /// Removes the standby of a partition. Returns its cache and its version, if `entries` continue it.
    pub(super) fn take_standby(
        &mut self,
        host: &mut dyn Host,
        id: PartitionId,
        entries: &UnappliedEntries,
    ) -> Option<(Box<Cache>, Version)> {
        let standby = self.standbys.by_partition.get_mut(&id)?;
        let is_continued = standby.replica == entries.replica
            && (entries.applied_version..=entries.last_version).contains(&standby.version);
        let result = standby.cache.take_if(|_| is_continued).map(|cache| (cache, standby.version));
        host.count_event(if result.is_some() { "store_standby_used" } else { "store_standby_unusable" });
        self.discard_standby(id);
        result
    }

    fn discard_standby(&mut self, id: PartitionId) {
        if let Some(standby) = self.standbys.by_partition.remove(&id) {
            self.standbys.queue.retain(|job| job.partition != id);
            standby.cache.into_iter().for_each(|cache| cache.discard_into(&mut self.workspace.garbage));
        }
    }

    pub(super) fn finish_standby(&mut self, id: PartitionId, token: &StandbyToken, cache: Box<Cache>) {
        self.standbys.has_running_job = false;
        match self.standbys.by_partition.get_mut(&id).filter(|_| token.strong_count() > 0) {
            Some(standby) => {
                standby.cache = Some(cache);
                self.events.push_back((id, StoreEvent::StandbyReady(id)));
            }
            None => cache.discard_into(&mut self.workspace.garbage),
        }
    }

    /// Frees expired standbys and starts the next job. Returns the time of the next expiry.
    #[inline]
    pub(super) fn advance_standbys(&mut self, host: &mut dyn Host, now: Instant) -> Instant {
        loop {
            let standbys = self.standbys.by_partition.iter();
            match standbys.map(|(&id, standby)| (standby.expires_at, id)).min() {
                None => return Instant::NEVER,
                Some((expires_at, id)) if expires_at <= now => self.discard_standby(id),
                Some((expires_at, _)) => {
                    self.submit_standby_job(host);
                    return expires_at;
                }
            }
        }
    }

    fn submit_standby_job(&mut self, host: &mut dyn Host) {
        let Standbys { by_partition, queue, has_running_job } = &mut self.standbys;
        let Some(job) = queue.pop_front_if(|_| !*has_running_job) else { return };
        *has_running_job = true;
        let caches = by_partition.values().filter_map(|standby| standby.cache.as_ref());
        let used_bytes = caches.map(|cache| cache.get_byte_count()).sum();
        let max_bytes = (self.settings.get_budget_bytes() / BUDGET_DIVISOR).saturating_sub(used_bytes);
        let (settings, hash_seed) = (self.settings.clone(), self.random.draw_u64());
        submit_job(host, JobLane::Bulk, move |engine| {
            let (partition, token) = (job.partition, job.token.clone());
            let cache = job.build_cache(engine, &settings, hash_seed, max_bytes)?;
            Ok(Completion::StandbyBuilt(partition, token, Box::new(cache)))
        });
    }
}
