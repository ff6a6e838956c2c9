//! A disk that loses unsynced state at a power failure, and a host that queues jobs.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_log::LogCompletion;
use rushkv_types::driver::{ConnectionId, FrameLane, Host, Job, JobLane};
use rushkv_types::storage::{
    Disk, Engine, PartSource, Scan, SnapshotId, Storage, StorageError, StorageResult,
};
use rushkv_types::{Instant, Random, WallTime};

const SECTOR_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub struct File {
    pub bytes: Vec<u8>,
    synced_bytes: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    is_name_synced: bool,
}

impl File {
    /// Each dirty sector is independently written, not written, or filled with garbage from some byte on.
    fn lose_power(&mut self, random: &mut Random) {
        self.synced_bytes.truncate(self.bytes.len());
        let synced_length = self.synced_bytes.len();
        self.synced_bytes.resize(self.bytes.len(), 0);
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let range = sector * SECTOR_BYTES..self.bytes.len().min((sector + 1) * SECTOR_BYTES);
            let garbage_start = range.start + random.draw_below(range.len() as u64) as usize;
            match random.draw_below(4) {
                0 => self.bytes[range.clone()].copy_from_slice(&self.synced_bytes[range]),
                1 => self.bytes[garbage_start..range.end].fill(random.draw_u64() as u8),
                _ => {}
            }
        }
        if random.draw_chance(1, 3) {
            self.bytes.truncate(random.draw_between(synced_length as u64, self.bytes.len() as u64) as usize);
        }
        self.synced_bytes = self.bytes.clone();
    }
}

#[derive(Clone, Default)]
pub struct ModelDisk {
    pub files: RefCell<BTreeMap<String, File>>,
    unsynced_removals: RefCell<Vec<(String, File)>>,
    /// Operations fail once this many have succeeded, which interrupts a job at any point.
    pub operation_budget: Cell<Option<u64>>,
    /// Writes that extend a file store half of their bytes and fail.
    pub is_full: Cell<bool>,
    pub write_count: Cell<u64>,
    pub sync_count: Cell<u64>,
}

impl ModelDisk {
    pub fn lose_power(&self, random: &mut Random) {
        let mut files = self.files.borrow_mut();
        files.extend(self.unsynced_removals.take().into_iter().filter(|_| random.draw_chance(1, 2)));
        files.retain(|_, file| file.is_name_synced || random.draw_chance(1, 2));
        for file in files.values_mut() {
            file.is_name_synced = true;
            file.lose_power(random);
        }
    }

    fn begin_operation(&self) -> StorageResult<()> {
        let budget = self.operation_budget.get();
        self.operation_budget.set(budget.map(|count| count.saturating_sub(1)));
        if budget == Some(0) { Err(StorageError::Io("injected failure".into())) } else { Ok(()) }
    }
}

impl Disk for ModelDisk {
    fn list_files(&self) -> StorageResult<Vec<(String, u64)>> {
        Ok(self.files.borrow().iter().map(|(name, file)| (name.clone(), file.bytes.len() as u64)).collect())
    }

    fn read_file(&self, name: &str) -> StorageResult<Vec<u8>> {
        Ok(self.files.borrow()[name].bytes.clone())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        self.begin_operation()?;
        self.write_count.set(self.write_count.get() + 1);
        let mut files = self.files.borrow_mut();
        let (file, start) = (files.entry(name.to_owned()).or_default(), offset as usize);
        let is_refused = self.is_full.get() && start + bytes.len() > file.bytes.len();
        let end = start + if is_refused { bytes.len() / 2 } else { bytes.len() };
        file.bytes.resize(file.bytes.len().max(end), 0);
        file.bytes[start..end].copy_from_slice(&bytes[..end - start]);
        file.dirty_sectors.extend(start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
        if is_refused { Err(StorageError::NoSpace) } else { Ok(()) }
    }

    fn sync_file(&self, name: &str) -> StorageResult<()> {
        self.begin_operation()?;
        self.sync_count.set(self.sync_count.get() + 1);
        let mut files = self.files.borrow_mut();
        let file = files.get_mut(name).unwrap();
        file.synced_bytes = file.bytes.clone();
        file.dirty_sectors.clear();
        Ok(())
    }

    fn rename_file(&self, _: &str, _: &str) -> StorageResult<()> {
        unreachable!("the log renames no file")
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.begin_operation()?;
        let entry = self.files.borrow_mut().remove_entry(name).unwrap();
        self.unsynced_removals.borrow_mut().push(entry);
        Ok(())
    }

    fn sync_directory(&self) -> StorageResult<()> {
        self.begin_operation()?;
        self.unsynced_removals.take();
        self.files.borrow_mut().values_mut().for_each(|file| file.is_name_synced = true);
        Ok(())
    }
}

struct UnusedEngine;

impl Engine for UnusedEngine {
    fn get_value(&self, _: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        unreachable!()
    }
    fn scan_range(&self, _: Scan<'_>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()> {
        unreachable!()
    }
    fn write_parts(&self, _: PartSource<'_>) -> StorageResult<()> {
        unreachable!()
    }
    fn open_snapshot(&self) -> SnapshotId {
        unreachable!()
    }
    fn close_snapshot(&self, _: SnapshotId) {
        unreachable!()
    }
    fn estimate_size(&self, _: &[u8], _: &[u8]) -> u64 {
        unreachable!()
    }
}

#[derive(Default)]
pub struct ModelHost {
    pub now: Instant,
    pub jobs: VecDeque<(JobLane, Job)>,
}

impl ModelHost {
    /// Runs the oldest job of `lane`.
    pub fn run_job(&mut self, lane: JobLane, disk: &ModelDisk) -> Option<Box<LogCompletion>> {
        let (_, job) = self.jobs.remove(self.jobs.iter().position(|job| job.0 == lane)?)?;
        Some(job(Storage { disk, engine: &UnusedEngine }).downcast().unwrap())
    }
}

impl Host for ModelHost {
    fn read_clock(&mut self) -> Instant {
        self.now
    }
    fn submit_job(&mut self, lane: JobLane, job: Job) {
        self.jobs.push_back((lane, job));
    }
    fn count_event(&mut self, _: &'static str) {}
    fn read_wall_clock(&mut self) -> WallTime {
        unreachable!()
    }
    fn send_frame(&mut self, _: &str, _: FrameLane, _: &[u8]) {
        unreachable!()
    }
    fn write_client(&mut self, _: ConnectionId, _: &[u8]) -> usize {
        unreachable!()
    }
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {
        unreachable!()
    }
    fn close_client(&mut self, _: ConnectionId) {
        unreachable!()
    }
    fn stop_node(&mut self, _: Result<(), String>) {
        unreachable!()
    }
}
