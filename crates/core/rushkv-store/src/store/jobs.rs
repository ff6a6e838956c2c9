//! The work that a [`Store`] does outside the event loop: promotion, loads and scans.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rushkv_commands::match_glob_until;
use rushkv_types::driver::{Host, JobLane, JobOutput};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{Instant, JobProgress, PartitionId, Version};

use super::fragmenting::FragmentedWrite;
use super::loads::LoadJob;
use super::memory_queue::Demand;
use super::offload::RequestResult;
use super::{Store, get_partition, get_partition_mut};
use crate::cache::Cache;
use crate::load::{Load, Loaded};
use crate::object::Workspace;
use crate::partition::{Partition, Promotion, open_cache, replay_payloads};
use crate::scan;
use crate::sweep::SweepPage;
use crate::{KeyPage, KeyScan, PayloadSource, StoreEvent, Ticket, UnappliedEntries};

/// A key scan with a longer pattern may take seconds, so it must not occupy a thread that background work needs.
const MAX_BULK_PATTERN_BYTES: usize = 128;

/// The output of a successful job.
pub(super) enum Completion {
    /// A cache, and the request that was executed on it, if any.
    Opened(Promotion, Box<Cache>, Option<Box<RequestResult>>),
    Loaded(Box<LoadJob>),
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
        self.queue_deadline_listing(id, entries.last_version);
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
            Ok(Ok(Completion::Loaded(result))) => self.finish_load_job(*result),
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
        let is_committed_read =
            std::mem::take(&mut get_partition_mut(&mut self.partitions, id).has_committed_read);
        match execution {
            Some(result) if is_committed_read => self.finish_committed_read(host, id, *result),
            Some(result) => self.finish_request_job(host, id, *result),
            None => {}
        }
        self.commit_version(id, Version::NONE);
        deferred_loads
            .into_iter()
            .for_each(|(load, loaded, _charge)| self.finish_load(promotion, load, loaded));
    }

    fn finish_committed_read(&mut self, host: &mut dyn Host, id: PartitionId, mut result: RequestResult) {
        result.execution.take_if(|_| result.reservation.is_cancelled());
        let waiter = get_partition_mut(&mut self.partitions, id).waiters.get_mut(&result.ticket);
        waiter.expect("a ticket is live while it waits").has_failed_committed_read =
            result.execution.is_none();
        self.finish_request_job(host, id, result);
    }

    fn finish_request_job(&mut self, host: &mut dyn Host, id: PartitionId, result: RequestResult) {
        let RequestResult { ticket, execution, reservation, allows_committed_read } = result;
        // Eviction may have found nothing while the job had the cache.
        self.eviction.paused_until = Instant::ZERO;
        let partition = get_partition_mut(&mut self.partitions, id);
        let Some(mut execution) = execution else {
            // A committed read that lacks memory falls back to the earlier execution, unless that needs a commit.
            let has_fallback = (partition.waiters[&ticket].execution.as_ref())
                .is_some_and(|execution| !execution.is_uncommitted_read(partition.committed_version));
            if !reservation.is_denied() || has_fallback {
                return self.finish_wait(id, ticket);
            }
            host.count_event("store_request_waits_for_memory");
            partition.waiters.remove(&ticket);
            let demand = match (reservation.is_write, allows_committed_read) {
                (true, _) => Demand::Write(None),
                (false, true) => Demand::CommittedRead,
                (false, false) => Demand::Read,
            };
            return self.memory_queue.push_ticket(id, ticket, demand);
        };
        if execution.get_first_version(self.settings.fragment_count).is_some() {
            execution.keep_reservation(reservation.clone());
        }
        // Without the overdraft, the committed read that follows could be denied memory in every round.
        if allows_committed_read
            && execution.is_uncommitted_read(partition.committed_version)
            && reservation.has_overdraft()
        {
            self.memory_queue.grant = Some((ticket, reservation));
        }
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

    /// Merges the expired headers like loads, so that the deletions see whether the keys have been written since.
    fn finish_sweep_step(
        &mut self,
        host: &mut dyn Host,
        promotion: Promotion,
        ticket: Ticket,
        mut page: SweepPage,
    ) {
        let (id, mut interval) = (promotion.partition, self.settings.sweep_interval);
        if self.is_current(promotion) {
            let expired_count = self.update_partition(id, |partition, workspace| {
                partition.expired_keys.clear();
                if !partition.is_open {
                    page.deadlines.clear();
                    return 0;
                }
                partition.sweep.record_page(&page);
                for (expired_key, header) in page.expired_keys.drain(..) {
                    let (key, cache) = (expired_key.get_key(), &mut partition.cache);
                    Loaded::Header(header, None).merge_into(cache, key, ticket, workspace);
                    if expired_key.is_damaged()
                        || cache
                            .find_pending_header(key)
                            .is_some_and(|header| header.version == expired_key.version)
                    {
                        partition.expired_keys.push(expired_key);
                    }
                }
                partition.expired_keys.len()
            });
            let waiter = get_partition_mut(&mut self.partitions, id).waiters.get_mut(&ticket);
            waiter.expect("a ticket is live while it waits").wait_count = 0;
            self.ready_tickets.push((id, ticket));
            if expired_count > 0 {
                self.events.push_back((id, StoreEvent::KeysExpired(id)));
            }
            interval = self.choose_sweep_pause(host, id, &page, expired_count);
            self.report_deadlines(id, page.deadlines);
        }
        (self.sweep.ticket, self.sweep.deadline) = (None, host.read_clock() + interval);
    }
}
