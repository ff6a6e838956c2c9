//! The pool of segment files: which hold live batches, which are spare, and when to add or remove one.

use std::collections::VecDeque;

use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{Duration, Instant, Random};

use crate::format::{SECTOR_BYTES, SegmentContents, SegmentId, format_segment_name, parse_segment_name};
use crate::writer::{LogCompletion, Outcome};
use crate::{BatchNumber, LogPosition, LogSettings};

/// Preparation syncs after this many bytes, so that a batch's sync never queues behind a large write.
const PREPARATION_CHUNK_BYTES: u64 = 1 << 20;
const PREPARATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A log that has not been trimmed for this long is idle, and keeps only [`IDLE_SPARE_COUNT`] spares.
const IDLE_TIMEOUT: Duration = Duration::from_secs(25);
const IDLE_SPARE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub id: SegmentId,
    pub byte_count: u64,
}

pub(crate) fn list_segments(disk: &dyn Disk) -> StorageResult<Vec<Segment>> {
    let files = disk.list_files()?.into_iter();
    Ok(files
        .filter_map(|(name, byte_count)| Some(Segment { id: parse_segment_name(&name)?, byte_count }))
        .collect())
}

pub(crate) fn read_segment(disk: &dyn Disk, segment: SegmentId) -> StorageResult<SegmentContents> {
    Ok(SegmentContents { segment, bytes: disk.read_file(&format_segment_name(segment))? })
}

/// Durably creates a segment full of zeros. After `NoSpace`, the partial file is removed.
fn prepare_segment(disk: &dyn Disk, segment: Segment) -> StorageResult<Segment> {
    let name = format_segment_name(segment.id);
    let zeros = vec![0; segment.byte_count.min(PREPARATION_CHUNK_BYTES) as usize];
    let result = (0..segment.byte_count).step_by(zeros.len()).try_for_each(|offset| {
        disk.write_at(&name, offset, &zeros[..zeros.len().min((segment.byte_count - offset) as usize)])?;
        disk.sync_file(&name)
    });
    let result = result.and_then(|()| disk.sync_directory());
    if result == Err(StorageError::NoSpace) {
        // The file may not exist. If it remains, the next run reuses it.
        disk.remove_file(&name).ok();
    }
    result.map(|()| segment)
}

pub(crate) struct SegmentPool {
    settings: LogSettings,
    random: Random,
    /// The segments of this run, oldest first, each with the number of its first batch. Never empty.
    live: VecDeque<(BatchNumber, Segment)>,
    /// Segments that may be overwritten.
    spares: Vec<Segment>,
    /// The segments that the previous run needs. `None` after the first trim.
    previous_run: Option<Vec<Segment>>,
    next_segment_bytes: u64,
    /// When the next preparation may start. `Instant::NEVER` while one is running.
    preparation_time: Instant,
    /// A moving estimate of the number of segments that are filled between two trims.
    demand_estimate: usize,
    /// When the spares of a burst are removed, unless another trim comes first.
    shrink_time: Instant,
}

impl SegmentPool {
    /// Sorts the existing segments into those that `keep` needs and spares, and selects the first segment.
    pub fn open(
        disk: &dyn Disk,
        settings: LogSettings,
        run_id: u64,
        keep: Option<LogPosition>,
    ) -> StorageResult<Self> {
        let (mut previous_run, mut spares) = (Vec::new(), Vec::new());
        for segment in list_segments(disk)? {
            let is_needed = match keep {
                Some(LogPosition { location, .. }) => {
                    segment.id == location.segment
                        || read_segment(disk, segment.id)?.has_batch_from(location.run_id, location.number)?
                }
                None => false,
            };
            if is_needed { previous_run.push(segment) } else { spares.push(segment) }
        }
        let mut pool = Self {
            settings,
            random: Random::new(run_id),
            live: VecDeque::new(),
            spares,
            previous_run: Some(previous_run),
            next_segment_bytes: settings.initial_segment_bytes.min(settings.segment_bytes),
            preparation_time: Instant::ZERO,
            demand_estimate: 0,
            shrink_time: Instant::NEVER,
        };
        let first_segment = match pool.spares.pop() {
            // An interrupted preparation may have left files whose names are not durable.
            Some(segment) => disk.sync_directory().map(|()| segment)?,
            None => prepare_segment(disk, pool.plan_segment())?,
        };
        pool.live.push_back((1, first_segment));
        Ok(pool)
    }

    fn plan_segment(&mut self) -> Segment {
        let byte_count = self.next_segment_bytes.max(1).next_multiple_of(SECTOR_BYTES as u64);
        self.next_segment_bytes = (byte_count * 2).min(self.settings.segment_bytes);
        Segment { id: self.random.draw_u64(), byte_count }
    }

    pub fn get_current_segment(&self) -> SegmentId {
        self.live.back().expect("the pool has a live segment").1.id
    }

    /// Accounts for batch `number`, which occupies `start_offset..end_offset` of the current segment, and
    /// returns the segment for its successor.
    pub fn select_next_segment(
        &mut self,
        number: BatchNumber,
        start_offset: u64,
        end_offset: u64,
    ) -> SegmentId {
        let (_, current) = self.live.back_mut().expect("the pool has a live segment");
        current.byte_count = current.byte_count.max(end_offset);
        // The size of the next batch is unknown, and a batch that extends the file has a slower sync.
        let required_bytes = (2 * (end_offset - start_offset)).max(current.byte_count / 32);
        if current.byte_count - end_offset < required_bytes
            && let Some(spare) = self.spares.pop()
        {
            self.live.push_back((number + 1, spare));
        }
        self.get_current_segment()
    }

    /// Returns the time at which [`Self::prepare_spare`] has work to do.
    pub fn get_deadline(&self) -> Instant {
        self.get_preparation_deadline().min(self.shrink_time)
    }

    fn get_preparation_deadline(&self) -> Instant {
        let required_count = if self.live.len() > 2 { 2 } else { 1 };
        if self.spares.len() < required_count { self.preparation_time } else { Instant::NEVER }
    }

    /// Starts the preparation of a spare segment if one is due, or removes those of an idle log.
    pub fn prepare_spare(&mut self, host: &mut dyn Host) {
        if self.shrink_time != Instant::NEVER && host.read_clock() >= self.shrink_time {
            (self.demand_estimate, self.shrink_time) = (0, Instant::NEVER);
            self.remove_spares(host, IDLE_SPARE_COUNT);
        }
        let deadline = self.get_preparation_deadline();
        if deadline == Instant::NEVER || host.read_clock() < deadline {
            return;
        }
        self.preparation_time = Instant::NEVER;
        let segment = self.plan_segment();
        LogCompletion::submit_job(host, JobLane::Bulk, move |disk| {
            Outcome::Prepared(prepare_segment(disk, segment))
        });
    }

    pub fn finish_preparation(
        &mut self,
        host: &mut dyn Host,
        result: StorageResult<Segment>,
    ) -> StorageResult<()> {
        match result {
            Ok(segment) => {
                self.spares.push(segment);
                self.preparation_time = Instant::ZERO;
            }
            Err(StorageError::NoSpace) => {
                host.count_event("log_preparation_no_space");
                self.preparation_time = host.read_clock() + PREPARATION_RETRY_INTERVAL;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Recycles the previous run and every segment that holds only batches before `number`.
    pub fn trim_before(&mut self, host: &mut dyn Host, number: BatchNumber) {
        self.spares.extend(self.previous_run.take().unwrap_or_default());
        let trimmed_count = self.live.partition_point(|&(first_number, _)| first_number <= number).max(1) - 1;
        self.spares.extend(self.live.drain(..trimmed_count).map(|(_, segment)| segment));
        self.demand_estimate = trimmed_count.max(self.demand_estimate.saturating_sub(1));
        self.remove_spares(host, (self.demand_estimate + 3).min(self.settings.max_spare_segments));
        if self.spares.len() > IDLE_SPARE_COUNT {
            self.shrink_time = host.read_clock() + IDLE_TIMEOUT;
        }
    }

    /// Removes the smallest spares until `retained_count` remain.
    pub fn remove_spares(&mut self, host: &mut dyn Host, retained_count: usize) {
        // The last batch of the previous run may name a spare as its successor.
        if self.spares.len() <= retained_count || self.previous_run.is_some() {
            return;
        }
        self.spares.sort_by_key(|segment| segment.byte_count);
        let removed: Vec<Segment> = self.spares.drain(..self.spares.len() - retained_count).collect();
        // A removal that a crash undoes is harmless, so the directory is not synced.
        LogCompletion::submit_job(host, JobLane::Bulk, move |disk| {
            Outcome::Removed(
                removed.iter().try_for_each(|segment| disk.remove_file(&format_segment_name(segment.id))),
            )
        });
    }
}
