//! Passes the results of storage jobs to the replicas that wait for them.

use rushkv_log::LogCompletion;
use rushkv_types::driver::{Host, JobLane, JobOutput};
use rushkv_types::storage::{StorageError, StorageResult};
use rushkv_types::{Duration, PartitionId, ReplicaId};
use smallvec::SmallVec;

use super::{PREFETCHED_MESSAGES, Replicator};
use crate::jobs::Completion;
use crate::snapshot::incoming::write_first_pieces;

/// Small pieces wait this long after the previous write. Each write adds a table to the engine, and many tables
/// start a compaction.
const SMALL_WRITE_INTERVAL: Duration = Duration::from_millis(500);

impl Replicator {
    /// Processes the output of a job, or returns it if the replicator did not submit that job.
    pub fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) -> Option<JobOutput> {
        match output.downcast::<LogCompletion>() {
            Ok(completion) => self.handle_log_completion(host, completion),
            Err(output) => match output.downcast::<Completion>() {
                Ok(completion) => self.handle_completion(host, *completion),
                Err(output) => return Some(output),
            },
        }
        None
    }

    fn handle_log_completion(&mut self, host: &mut dyn Host, completion: Box<LogCompletion>) {
        self.read_clock(host);
        let context = &mut self.context;
        if let Err(error) = context.log.file.handle_completion(host, completion) {
            context.fail_store(error);
            return self.request_immediate_tick(false);
        }
        let now = context.get_run_time();
        while let Some(latency) = context.log.pop_synced_latency(now) {
            context.log.pacer.record_sync(context.clock.now);
            context.health.disk.record_latency(latency, now);
            let sync_cost = latency / context.health.saturation.get_tolerance_factor(now);
            context.health.disk.sync_costs.record_floor_sample(sync_cost, now);
            if latency <= context.settings.timeouts.max_failure_timeout {
                context.copies.record_log_latency(latency);
            }
        }
        let mut marks = SmallVec::<[_; PREFETCHED_MESSAGES]>::new();
        loop {
            marks.extend(std::iter::from_fn(|| self.context.log.pop_synced_mark()).take(PREFETCHED_MESSAGES));
            if marks.is_empty() {
                break;
            }
            marks.iter().for_each(|mark| self.prefetch_follower(mark.partition));
            for mark in marks.drain(..) {
                if let Some(replica) = self.replicas.get_mut(mark.partition) {
                    replica.handle_sync(&mut self.context, mark);
                }
            }
        }
        self.record_map_sync();
    }

    fn handle_completion(&mut self, host: &mut dyn Host, completion: Completion) {
        self.read_clock(host);
        let context = &mut self.context;
        context.pending_job_count -= 1;
        match completion {
            Completion::Checkpoint(checkpoint, result, _progress) => {
                self.handle_checkpoint_result(checkpoint, result)
            }
            Completion::PieceImported { partition, replica, result } => {
                self.handle_piece_imported(partition, replica, result)
            }
            Completion::PiecesWritten(pieces, result) => self.handle_pieces_written(pieces, result),
            Completion::SnapshotOpened { partition, attempt, snapshot, size_bytes, segments } => {
                if !self.replicas.find_primary(partition).is_some_and(|(primary, state)| {
                    primary.handle_snapshot_opened(state, context, attempt, snapshot, size_bytes, segments)
                }) {
                    context.close_snapshot(snapshot);
                }
            }
            Completion::SegmentRead { partition, attempt, result } => {
                if let Some((primary, state)) = self.replicas.find_primary(partition) {
                    primary.handle_segment_read(state, context, attempt, result);
                }
            }
            Completion::DigestComputed { result: Err(error), .. } => {
                context.finish_digest_job();
                context.fail_store(error)
            }
            Completion::DigestComputed { partition, replica: id, version, result: Ok(digest) } => {
                context.finish_digest_job();
                if let Some(replica) =
                    self.replicas.get_mut(partition).filter(|replica| replica.state.id == id)
                {
                    replica.handle_local_digest(context, version, digest);
                }
            }
            Completion::SizesEstimated(sizes) => {
                for (partition, size_bytes) in sizes {
                    if let Some(replica) = self.replicas.get_mut(partition) {
                        replica.state.size_bytes = size_bytes;
                    }
                }
            }
            Completion::DamageMarked => context.health.is_marking_damage = false,
            Completion::PromiseStored(revision, result) => self.handle_promise_stored(revision, result),
            Completion::Released => {}
        }
    }

    pub(crate) fn submit_pieces(&mut self) {
        let (queue, now) = (&mut self.context.pieces, self.context.clock.run_time);
        if !queue.is_writing && !queue.pieces.is_empty() && now >= queue.next_write_at {
            (queue.is_writing, queue.next_write_at) = (true, now + SMALL_WRITE_INTERVAL);
            let pieces = std::mem::take(&mut queue.pieces);
            self.context.submit_job(JobLane::EngineWrite, |storage| {
                let (outcomes, result) = write_first_pieces(storage.engine, pieces);
                Completion::PiecesWritten(outcomes, result)
            });
        }
    }

    fn handle_piece_imported(&mut self, partition: PartitionId, id: ReplicaId, result: StorageResult<bool>) {
        let context = &mut self.context;
        let imports = &mut context.pieces.importing_replicas;
        imports.swap_remove(imports.iter().position(|replica| *replica == id).expect("the import is listed"));
        match self.replicas.find_follower(partition).filter(|(follower, _)| follower.is_receiving(id)) {
            Some((follower, state)) => follower.handle_piece_written(state, context, id, result == Ok(true)),
            None => {
                context.count_event("replication_import_outlasted_copy");
                context.retire_aborted_replica(id);
            }
        }
        if let Some(error) = result.err().filter(|error| *error != StorageError::NoSpace) {
            context.fail_store(error);
        }
    }

    fn handle_pieces_written(
        &mut self,
        pieces: Vec<(PartitionId, ReplicaId, bool)>,
        result: StorageResult<()>,
    ) {
        self.context.pieces.is_writing = false;
        for (partition, id, is_intact) in pieces {
            if let Some((follower, state)) = self.replicas.find_follower(partition) {
                follower.handle_piece_written(state, &mut self.context, id, is_intact && result.is_ok());
            }
        }
        if let Some(error) = result.err().filter(|error| *error != StorageError::NoSpace) {
            self.context.fail_store(error);
        }
    }
}
