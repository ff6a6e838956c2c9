//! A [`Host`] that only queues jobs. The microbenchmark includes this file too.

use rushkv_types::driver::{ConnectionId, FrameLane, Host, Job, JobLane, JobOutput, ScanJob, ScanOutcome};
use rushkv_types::storage::{Disk, Engine, Storage, StorageResult};
use rushkv_types::{Instant, WallTime};

#[derive(Default)]
pub struct TestHost {
    pub now: Instant,
    pub jobs: Vec<Job>,
    pub job_count: usize,
    pub last_lane: Option<JobLane>,
    /// The engine for scans on the event loop, and the number of entries after which such a scan fails.
    pub cached_engine: Option<(Box<dyn Engine>, u64)>,
}

impl TestHost {
    pub fn run_job(&mut self, index: usize, engine: &dyn Engine) -> JobOutput {
        self.jobs.remove(index)(Storage { disk: &UnusedDisk, engine })
    }
}

impl Host for TestHost {
    fn read_clock(&mut self) -> Instant {
        self.now
    }
    fn submit_job(&mut self, lane: JobLane, job: Job) {
        self.last_lane = Some(lane);
        self.jobs.push(job);
        self.job_count += 1;
    }
    fn run_scan_job(&mut self, mut job: Box<dyn ScanJob>, may_run_inline: bool) -> Option<JobOutput> {
        if let Some((engine, max_entry_count)) = &self.cached_engine {
            let is_complete = job.attempt_all_scans(&mut |scan, visit| {
                let mut entry_count = 0;
                let result = engine.scan_range(scan, &mut |key, value| {
                    entry_count += 1;
                    entry_count <= *max_entry_count && visit(key, value)
                });
                let is_cached = result.is_ok() && entry_count <= *max_entry_count;
                if is_cached { ScanOutcome::Complete } else { ScanOutcome::Declined }
            });
            if is_complete && may_run_inline {
                return Some(job.finish_job(None));
            }
        }
        self.submit_job(JobLane::Read, job.into_job());
        None
    }
    fn count_event(&mut self, _: &'static str) {}
    fn read_wall_clock(&mut self) -> WallTime {
        unreachable!("the caller supplies the wall time")
    }
    fn send_frame(&mut self, _: &str, _: FrameLane, _: &[u8]) {
        unreachable!("the store has no peers")
    }
    fn write_client(&mut self, _: ConnectionId, _: &[u8]) -> usize {
        unreachable!("the store has no clients")
    }
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {
        unreachable!("the store has no clients")
    }
    fn close_client(&mut self, _: ConnectionId) {
        unreachable!("the store has no clients")
    }
    fn stop_node(&mut self, _: Result<(), String>) {
        unreachable!("the store reports failures as events")
    }
}

/// The store uses only the engine.
struct UnusedDisk;

impl Disk for UnusedDisk {
    fn list_files(&self) -> StorageResult<Vec<(String, u64)>> {
        unreachable!()
    }
    fn read_file(&self, _: &str) -> StorageResult<Vec<u8>> {
        unreachable!()
    }
    fn write_at(&self, _: &str, _: u64, _: &[u8]) -> StorageResult<()> {
        unreachable!()
    }
    fn sync_file(&self, _: &str) -> StorageResult<()> {
        unreachable!()
    }
    fn rename_file(&self, _: &str, _: &str) -> StorageResult<()> {
        unreachable!()
    }
    fn remove_file(&self, _: &str) -> StorageResult<()> {
        unreachable!()
    }
    fn sync_directory(&self) -> StorageResult<()> {
        unreachable!()
    }
}
