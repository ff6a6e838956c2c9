//! Runs one step of a backup or restore for every partition, with progress and a shared rate limit.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rushkv_cli_support::progress::Progress;
use rushkv_cli_support::size::format_bytes;
use rushkv_types::PartitionId;
use tokio::runtime::Builder;

use super::TransferLimits;

/// The threads of one step.
pub struct Workers {
    /// The present participle that starts each progress line.
    label: &'static str,
    partitions: Vec<PartitionId>,
    thread_count: u8,
    max_rate: Option<u64>,
    has_failed: AtomicBool,
    totals: Mutex<Totals>,
}

struct Totals {
    partition_count: u32,
    byte_count: u64,
    /// The time at which the rate limit permits all bytes so far.
    permitted_at: Instant,
    progress: Progress,
}

impl Workers {
    pub fn new(label: &'static str, partition_count: u32, limits: &TransferLimits) -> Self {
        Self::for_partitions(label, PartitionId::iter_all(partition_count).collect(), limits)
    }

    pub fn for_partitions(
        label: &'static str,
        partitions: Vec<PartitionId>,
        limits: &TransferLimits,
    ) -> Self {
        let totals = Totals {
            partition_count: 0,
            byte_count: 0,
            permitted_at: Instant::now(),
            progress: Progress::default(),
        };
        Self {
            label,
            partitions,
            thread_count: limits.parallelism.get(),
            max_rate: limits.max_rate,
            has_failed: AtomicBool::new(false),
            totals: Mutex::new(totals),
        }
    }

    /// Removes the rate limit, for a step that does not load the cluster.
    pub fn remove_rate_limit(self) -> Self {
        Self { max_rate: None, ..self }
    }

    /// Returns the results of `process` in partition order, or the first error. Each thread has one value of
    /// `create_state`, and one runtime that `process` blocks on.
    pub fn map_partitions<State, T: Send>(
        &self,
        create_state: impl Fn() -> State + Sync,
        process: impl AsyncFn(&mut State, PartitionId) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let next_index = AtomicUsize::new(0);
        let run_thread = || -> anyhow::Result<Vec<(PartitionId, T)>> {
            Builder::new_current_thread().enable_all().build()?.block_on(async {
                let (mut state, mut results) = (create_state(), Vec::new());
                loop {
                    let partition = self.partitions.get(next_index.fetch_add(1, Ordering::Relaxed));
                    let Some(&partition) = partition.filter(|_| !self.has_failed.load(Ordering::Relaxed))
                    else {
                        return Ok(results);
                    };
                    match process(&mut state, partition).await {
                        Ok(result) => results.push((partition, result)),
                        Err(_) if self.has_failed.swap(true, Ordering::Relaxed) => return Ok(results),
                        Err(error) => return Err(error).with_context(|| format!("partition {partition}")),
                    }
                    self.report_progress(1, 0);
                }
            })
        };
        let results = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.thread_count).map(|_| scope.spawn(run_thread)).collect();
            let results =
                threads.into_iter().map(|thread| thread.join().expect("a panic aborts the process"));
            results.collect::<anyhow::Result<Vec<_>>>()
        });
        let mut results: Vec<_> = results?.into_iter().flatten().collect();
        results.sort_by_key(|result| result.0);
        Ok(results.into_iter().map(|result| result.1).collect())
    }

    /// Counts `byte_count` transferred bytes, and sleeps as the rate limit requires. Fails if another thread has.
    pub async fn record_bytes(&self, byte_count: usize) -> anyhow::Result<()> {
        self.report_progress(0, byte_count as u64);
        if let Some(max_rate) = self.max_rate {
            let duration = Duration::from_secs_f64(byte_count as f64 / max_rate as f64);
            let permitted_at = {
                let mut totals = self.lock_totals();
                totals.permitted_at = totals.permitted_at.max(Instant::now()) + duration;
                totals.permitted_at
            };
            tokio::time::sleep_until(permitted_at.into()).await;
        }
        ensure!(!self.has_failed.load(Ordering::Relaxed), "another partition has failed");
        Ok(())
    }

    fn report_progress(&self, partition_count: u32, byte_count: u64) {
        let mut totals = self.lock_totals();
        totals.partition_count += partition_count;
        totals.byte_count += byte_count;
        let (finished_count, size) = (totals.partition_count, format_bytes(totals.byte_count));
        let line =
            format!("{}: {finished_count} of {} partitions, {size}", self.label, self.partitions.len());
        totals.progress.report_line(line);
    }

    fn lock_totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().expect("a panic aborts the process")
    }
}
