//! Loads a primary's recently used keys into its successor's cache, so that the first requests after a planned change do
//! not all miss. See `journal/role-changes.md`.
//!
//! One job runs at a time, at background priority. The primary waits for it, so a busy server takes over more slowly.

use std::collections::VecDeque;

use rushkv_commands::Keyspace;
use rushkv_types::PartitionId;
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::frame::{append_value, take_value};

use super::jobs::{Completion, submit_job};
use super::{Store, get_partition, get_partition_mut};
use crate::load::{Load, Loaded};
use crate::partition::Promotion;
use crate::{StoreEvent, Ticket};

/// Bounds on the list of keys that a primary sends to its successor.
const MAX_LISTED_KEYS: usize = 4096;
const MAX_LIST_BYTES: usize = 128 << 10;
/// The loading stops once the partition's cache has this fraction of the budget.
const BUDGET_DIVISOR: usize = 16;
const LOADS_PER_JOB: usize = 64;

/// A key in the list: whether it is hidden, whether it has elements, and its name.
type ListedKey<'a> = (bool, bool, &'a [u8]);

#[derive(Default)]
pub(super) struct WarmUp {
    /// The part of each list that has not been submitted.
    key_lists: VecDeque<(Promotion, Vec<u8>)>,
    /// The ticket of the job in flight.
    pub ticket: Option<Ticket>,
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

    /// Loads the keys of `key_list`, which comes from [`Self::list_cached_keys`] on the primary, into a backup's cache.
    /// [`StoreEvent::KeysLoaded`] follows, unless the cache is dropped first.
    pub fn load_keys(&mut self, id: PartitionId, key_list: Vec<u8>) {
        self.warm_up.key_lists.retain(|(promotion, _)| promotion.partition != id);
        self.warm_up.key_lists.push_back((get_partition(&self.partitions, id).promotion, key_list));
    }

    /// Submits the next job, if none is in flight.
    #[inline]
    pub(super) fn advance_warm_up(&mut self, host: &mut dyn Host) {
        while self.warm_up.ticket.is_none()
            && let Some((promotion, mut key_list)) = self.warm_up.key_lists.pop_front()
        {
            if !self.is_current(promotion) {
                continue;
            }
            let (id, mut input) = (promotion.partition, &key_list[..]);
            let partition = get_partition(&self.partitions, id);
            if !partition.is_open {
                return self.warm_up.key_lists.push_back((promotion, key_list));
            }
            let has_room = partition.get_byte_count() < self.settings.get_budget_bytes() / BUDGET_DIVISOR;
            let keys =
                std::iter::from_fn(|| take_value::<ListedKey<'_>>(&mut input).ok().filter(|_| has_room));
            let loads = keys.filter_map(|(is_hidden, is_collection, name)| {
                let keyspace = if is_hidden { Keyspace::Hidden } else { Keyspace::User };
                let load = Load { keyspace, name: name.to_vec(), page: None };
                // The replay yields whole strings, but only the changed elements of a collection.
                (is_collection || !load.is_cached(&partition.cache)).then_some(load)
            });
            let loads: Vec<_> = loads.take(LOADS_PER_JOB).collect();
            if loads.is_empty() {
                self.events.push_back((id, StoreEvent::KeysLoaded(id)));
                continue;
            }
            key_list.drain(..key_list.len() - input.len());
            self.warm_up.key_lists.push_front((promotion, key_list));
            let (ticket, whole_load_elements) =
                (self.begin_wait(id, None, 1), self.settings.whole_load_elements);
            self.warm_up.ticket = Some(ticket);
            let max_bytes = self.settings.get_max_load_job_bytes();
            submit_job(host, JobLane::Bulk, move |engine| {
                let (mut results, mut loaded_bytes) = (Vec::new(), 0);
                for load in loads {
                    let loaded = load.read_engine(engine, promotion.replica, whole_load_elements)?;
                    loaded_bytes += loaded.get_byte_count();
                    results.push((load, loaded));
                    // The remaining keys are left to their first requests.
                    if loaded_bytes > max_bytes {
                        break;
                    }
                }
                Ok(Completion::KeysLoaded(promotion, results))
            });
        }
    }

    pub(super) fn finish_warm_up_job(&mut self, promotion: Promotion, results: Vec<(Load, Loaded)>) {
        let ticket = self.warm_up.ticket.take().expect("the job in flight has a ticket");
        if !self.is_current(promotion) {
            return;
        }
        self.update_partition(promotion.partition, |partition, workspace| {
            for (load, loaded) in results.iter().filter(|_| partition.is_open) {
                loaded.merge_into(&mut partition.cache, load.get_key(), ticket, workspace);
            }
        });
        get_partition_mut(&mut self.partitions, promotion.partition).waiters.remove(&ticket);
    }
}
