//! The work that a [`Store`] does outside the event loop: promotion, loads and scans.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rushkv_commands::{Key, match_glob_until};
use rushkv_types::driver::{Host, JobLane, JobOutput};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{Duration, Instant, JobProgress, PartitionId, Version};

use super::fragmenting::FragmentedWrite;
use super::offload::RequestResult;
use super::{Store, get_partition, get_partition_mut};
use crate::cache::Cache;
use crate::load::{Load, Loaded};
use crate::object::Workspace;
use crate::partition::{Partition, Promotion, open_cache, replay_payloads};
use crate::scan::{self, SweepPage};
use crate::{KeyPage, KeyScan, PayloadSource, StoreEvent, Ticket, UnappliedEntries};

/// The loads of one turn are spread over this many jobs, so that a slow read delays few others.
const LOAD_JOBS_PER_TURN: usize = 8;
const MAX_LOADS_PER_JOB: usize = 32;
/// A turn with more loads than this leaves all of them to jobs. The event loop is then busy.
const MAX_INLINE_LOADS: usize = 32;
/// While loads need no device read, waking a thread for fewer than this many costs more than it saves.
const MIN_CACHED_LOADS_PER_JOB: usize = 16;
/// Enough to occupy every thread of the read lane. Further loads wait in the store, which can still reorder them.
const MAX_SUBMITTED_LOADS: usize = 512;
/// A key scan with a longer pattern may take seconds, so it must not occupy a thread that background work needs.
const MAX_BULK_PATTERN_BYTES: usize = 128;
/// The pause after a step of the sweep in which at least a tenth of the keys had expired.
const URGENT_SWEEP_INTERVAL: Duration = Duration::from_millis(1);

/// The output of a successful job.
pub(super) enum Completion {
    /// A cache, and the request that was executed on it, if any.
    Opened(Promotion, Box<Cache>, Option<Box<RequestResult>>),
    Loaded(Vec<(Promotion, Load, Loaded)>, JobProgress),
    KeysScanned(Promotion, Ticket, KeyPage),
    Swept(Promotion, Ticket, SweepPage),
    KeysLoaded(Promotion, Vec<(Load, Loaded)>),
}

pub(super) fn submit_job(
    host: &mut dyn Host,
    lane: JobLane,
    job: impl FnOnce(&dyn Engine) -> StorageResult<Completion> + Send + 'static,
) {
    host.submit_job(lane, Box::new(move |storage| Box::new(job(storage.engine))));
}

impl Store {
    /// Starts to serve a partition. Requests wait for the replay of `entries`, unless a backup's cache has them.
    pub fn promote_partition(&mut self, host: &mut dyn Host, id: PartitionId, entries: UnappliedEntries) {
        if !self.has_backup(id) {
            return self.insert_partition(host, id, entries);
        }
        host.count_event("store_backup_cache_promoted");
        let partition = get_partition_mut(&mut self.partitions, id);
        assert_eq!(partition.committed_version, entries.last_version, "the cache of partition {id} lags");
        partition.backup_joiner = None;
    }

    pub(super) fn insert_partition(
        &mut self,
        host: &mut dyn Host,
        id: PartitionId,
        entries: UnappliedEntries,
    ) {
        let UnappliedEntries { replica, applied_version, last_version, payloads } = entries;
        assert!(self.promoted_partitions.insert(id), "partition {id} is already promoted");
        self.last_generation += 1;
        let promotion = Promotion { partition: id, replica, generation: self.last_generation };
        let partition = Partition::new(promotion, applied_version, last_version);
        self.statistics.used_bytes += partition.get_byte_count();
        self.dirty_partition_count += usize::from(partition.has_unpersisted_writes());
        self.partitions.resize_with(self.partitions.len().max(id.to_index() + 1), || None);
        self.partitions[id] = Some(Box::new(partition));
        let (hash_seed, chunk_entries) = (self.random.draw_u64(), self.settings.chunk_entries);
        let progress = JobProgress::default();
        self.submitted_reads.push(progress.clone());
        submit_job(host, JobLane::Read, move |engine| {
            progress.begin_step();
            let mut cache = Box::new(open_cache(engine, replica, applied_version, hash_seed)?);
            // The replay has no bound on its duration.
            drop(progress);
            let mut workspace = Workspace::new(chunk_entries);
            replay_payloads(&mut cache, payloads, &mut workspace)?;
            Ok(Completion::Opened(promotion, cache, None))
        });
    }

    /// Forgets a partition and its pending writes, if it is promoted or has a backup's cache. Its waiting requests become ready.
    pub fn demote_partition(&mut self, id: PartitionId) {
        let Some(partition) = self.partitions.get_mut(id.to_index()).and_then(Option::take) else { return };
        partition.is_demoted.store(true, Ordering::SeqCst);
        partition.cancellation.iter().for_each(|(_, flag)| flag.store(true, Ordering::Relaxed));
        self.promoted_partitions.remove(&id);
        self.fragmented_writes.remove(&id);
        self.statistics.used_bytes -= partition.get_byte_count();
        self.dirty_partition_count -= usize::from(partition.has_unpersisted_writes());
        self.release_memory_waiters(id);
        let waiting = partition.waiters.iter().filter(|(_, waiter)| waiter.wait_count > 0);
        let tickets = waiting
            .map(|(&ticket, _)| ticket)
            .filter(|&ticket| ![self.sweep.ticket, self.warm_up.ticket].contains(&Some(ticket)));
        self.events.extend(tickets.map(|ticket| (id, StoreEvent::Ready(ticket))));
        partition.cache.discard_into(&mut self.workspace.garbage);
    }

    /// Starts one step of a key scan, which [`StoreEvent::KeysScanned`] answers. `payloads` yields the entries
    /// after the applied version. After a demotion, [`StoreEvent::Ready`] asks for another attempt instead.
    pub fn start_key_scan(&mut self, host: &mut dyn Host, scan: KeyScan, payloads: PayloadSource) -> Ticket {
        let partition = get_partition(&self.partitions, scan.partition);
        let promotion = partition.promotion;
        let recent_writes = scan::RecentWrites::from_cache(partition)
            .unwrap_or(scan::RecentWrites::Payloads(payloads, partition.committed_version));
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        let cancellation = Arc::<AtomicBool>::default();
        self.scan_cancellations.insert(ticket, cancellation.clone());
        let is_long = scan.pattern.as_ref().is_some_and(|pattern| pattern.len() > MAX_BULK_PATTERN_BYTES);
        submit_job(host, if is_long { JobLane::Script } else { JobLane::Bulk }, move |engine| {
            let mut page = scan::scan_keys(engine, promotion.replica, &scan, recent_writes)?;
            if let Some(pattern) = &scan.pattern {
                page.keys.retain(|(name, _)| {
                    match_glob_until(pattern, name, || cancellation.load(Ordering::Relaxed))
                });
            }
            Ok(Completion::KeysScanned(promotion, ticket, page))
        });
        ticket
    }

    /// Processes the output of a job of the store. Gives back any other output.
    pub fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) -> Option<JobOutput> {
        match output.downcast::<StorageResult<Completion>>().map(|result| *result) {
            Err(output) => return Some(output),
            Ok(Err(error)) => {
                host.count_event("store_read_failed");
                self.events.push_back((PartitionId::FIRST, StoreEvent::Failed(error)));
            }
            Ok(Ok(Completion::Opened(promotion, cache, execution))) => {
                self.open_partition(host, promotion, cache, execution)
            }
            Ok(Ok(Completion::Loaded(results, _progress))) => {
                self.submitted_load_count -= results.len();
                results
                    .into_iter()
                    .for_each(|(promotion, load, loaded)| self.finish_load(promotion, load, loaded));
            }
            Ok(Ok(Completion::KeysScanned(promotion, ticket, page))) => {
                // The page of a cancelled scan is incomplete.
                let is_cancelled =
                    self.scan_cancellations.remove(&ticket).is_some_and(|flag| flag.load(Ordering::Relaxed));
                let event = if self.is_current(promotion) && !is_cancelled {
                    StoreEvent::KeysScanned(ticket, page)
                } else {
                    StoreEvent::Ready(ticket)
                };
                self.events.push_back((promotion.partition, event));
            }
            Ok(Ok(Completion::Swept(promotion, ticket, page))) => {
                self.finish_sweep_step(host, promotion, ticket, page)
            }
            Ok(Ok(Completion::KeysLoaded(promotion, results))) => self.finish_warm_up_job(promotion, results),
        }
        None
    }

    /// Performs the queued loads that need no device read, which saves each of them two wake-ups of a thread. Returns
    /// whether there were any.
    pub(super) fn run_inline_loads(&mut self, host: &mut dyn Host) -> bool {
        let queued_count = self.queued_loads.len();
        if !(1..=MAX_INLINE_LOADS).contains(&queued_count) {
            return false;
        }
        for _ in 0..queued_count {
            let (promotion, load) = self.queued_loads.pop_front().expect("each queued load is visited once");
            match load.read_inline(host, promotion.replica, self.settings.whole_load_elements) {
                Some(loaded) => self.finish_load(promotion, load, loaded),
                None => self.queued_loads.push_back((promotion, load)),
            }
        }
        let loaded_count = queued_count - self.queued_loads.len();
        self.statistics.inline_load_count += loaded_count as u64;
        self.are_loads_cached = loaded_count == queued_count;
        loaded_count > 0
    }

    pub(super) fn submit_loads(&mut self, host: &mut dyn Host) {
        let load_count = self.queued_loads.len().min(MAX_SUBMITTED_LOADS - self.submitted_load_count);
        self.submitted_load_count += load_count;
        let min_job_size = if self.are_loads_cached { MIN_CACHED_LOADS_PER_JOB } else { 1 };
        let job_size = load_count.div_ceil(LOAD_JOBS_PER_TURN).clamp(min_job_size, MAX_LOADS_PER_JOB);
        let whole_load_elements = self.settings.whole_load_elements;
        let mut queued_loads = self.queued_loads.drain(..load_count);
        while queued_loads.len() > 0 {
            let loads: Vec<_> = queued_loads.by_ref().take(job_size).collect();
            let progress = JobProgress::default();
            self.submitted_reads.push(progress.clone());
            submit_job(host, JobLane::Read, move |engine| {
                let results = loads.into_iter().map(|(promotion, load): (Promotion, Load)| {
                    progress.begin_step();
                    let loaded = load.read_engine(engine, promotion.replica, whole_load_elements)?;
                    Ok((promotion, load, loaded))
                });
                Ok(Completion::Loaded(results.collect::<StorageResult<_>>()?, progress))
            });
        }
    }

    /// Takes the progress of the read jobs that were submitted since the previous call. Each step is one bounded read.
    pub fn take_submitted_reads(&mut self) -> impl Iterator<Item = JobProgress> {
        self.submitted_reads.drain(..)
    }

    pub(super) fn is_current(&self, promotion: Promotion) -> bool {
        self.partitions[promotion.partition]
            .as_ref()
            .is_some_and(|partition| partition.promotion == promotion)
    }

    fn open_partition(
        &mut self,
        host: &mut dyn Host,
        promotion: Promotion,
        cache: Box<Cache>,
        execution: Option<Box<RequestResult>>,
    ) {
        if !self.is_current(promotion) {
            host.count_event("store_demoted_while_opening");
            return cache.discard_into(&mut self.workspace.garbage);
        }
        let id = promotion.partition;
        let deferred_loads = self.update_partition(id, |partition, _| {
            partition.install_cache(*cache);
            std::mem::take(&mut partition.deferred_loads)
        });
        if let Some(result) = execution {
            self.finish_request_job(host, id, *result);
        }
        self.commit_version(id, Version::NONE);
        deferred_loads.into_iter().for_each(|(load, loaded)| self.finish_load(promotion, load, loaded));
    }

    fn finish_request_job(&mut self, host: &mut dyn Host, id: PartitionId, result: RequestResult) {
        let RequestResult { ticket, execution, reservation } = result;
        // Eviction may have found nothing while the job had the cache.
        self.eviction.paused_until = Instant::ZERO;
        let partition = get_partition_mut(&mut self.partitions, id);
        let Some(execution) = execution else {
            if !reservation.is_denied() {
                return self.finish_wait(id, ticket);
            }
            host.count_event("store_request_waits_for_memory");
            partition.waiters.remove(&ticket);
            return self.memory_queue.push_ticket(id, ticket);
        };
        let first_version = execution.get_first_version(self.settings.fragment_count);
        let waiter = partition.waiters.get_mut(&ticket).expect("a ticket is live while it waits");
        waiter.execution = Some(Box::new(execution));
        if let Some(first_version) = first_version {
            host.count_event("store_write_fragmented");
            partition.is_fragmenting = true;
            self.fragmented_writes.insert(id, FragmentedWrite::new(ticket, first_version));
        } else {
            self.finish_wait(id, ticket);
        }
    }

    fn finish_load(&mut self, promotion: Promotion, load: Load, loaded: Loaded) {
        if !self.is_current(promotion) {
            return;
        }
        let partition = get_partition_mut(&mut self.partitions, promotion.partition);
        if !partition.is_open {
            return partition.deferred_loads.push((load, loaded));
        }
        let last_ticket = self.last_ticket;
        let tickets = self.update_partition(promotion.partition, |partition, workspace| {
            loaded.merge_into(&mut partition.cache, load.get_key(), last_ticket, workspace);
            partition.loads.remove(&load).expect("a load in flight is registered")
        });
        tickets.into_iter().for_each(|ticket| self.finish_wait(promotion.partition, ticket));
    }

    /// Merges the expired headers like loads, so that the deletions see whether the keys have been written since.
    fn finish_sweep_step(
        &mut self,
        host: &mut dyn Host,
        promotion: Promotion,
        ticket: Ticket,
        page: SweepPage,
    ) {
        let (id, mut interval) = (promotion.partition, self.settings.sweep_interval);
        if self.is_current(promotion) {
            let expired_count = self.update_partition(id, |partition, workspace| {
                partition.expired_keys.clear();
                if !partition.is_open {
                    return 0;
                }
                for (name, header) in page.expired_keys {
                    let (key, stored_version) =
                        (Key { keyspace: page.keyspace, name: &name }, header.as_header().version);
                    Loaded::Header(Some(header), None).merge_into(
                        &mut partition.cache,
                        key,
                        ticket,
                        workspace,
                    );
                    if partition
                        .cache
                        .find_pending_header(key)
                        .is_some_and(|header| header.version == stored_version)
                    {
                        partition.expired_keys.push((page.keyspace, name));
                    }
                }
                partition.sweep_cursors[page.keyspace as usize] = page.next_cursor;
                partition.expired_keys.len()
            });
            let waiter = get_partition_mut(&mut self.partitions, id).waiters.get_mut(&ticket);
            waiter.expect("a ticket is live while it waits").wait_count = 0;
            self.ready_tickets.push((id, ticket));
            if expired_count > 0 {
                self.events.push_back((id, StoreEvent::KeysExpired(id)));
            }
            if page.next_cursor == 0 {
                interval =
                    self.compute_pause_after_pass(page.header_count).max(URGENT_SWEEP_INTERVAL.min(interval));
            }
            if expired_count > 0 && expired_count * 10 >= page.header_count {
                host.count_event("store_sweep_accelerated");
                interval = interval.min(URGENT_SWEEP_INTERVAL);
            }
        }
        (self.sweep.ticket, self.sweep.deadline) = (None, host.read_clock() + interval);
    }
}
