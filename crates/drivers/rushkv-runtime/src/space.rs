//! Watches the free space of a server's disk, and keeps a reserve for deletions, compactions and restarts.
//!
//! Deleting data first writes more of it. So the disk counts as full while it still has that working space, and
//! writes that add data are then refused. A quarter of the working space is an allocated file, because other programs
//! may fill the disk too. The reasons are in `journal/disk-space.md`.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rushkv_metrics::Report;
use rushkv_types::storage::{DiskSpace, SpaceLevel};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::system::spawn_thread;

const RESERVE_FILE_NAME: &str = "RESERVE";
/// The working space of an empty store.
const MIN_WORKING_BYTES: u64 = 32 << 20;
/// The reserve file, and the measured size of the data, change in steps of this size.
const STEP_BYTES: u64 = 4 << 20;
/// The needed part of the log may take this fraction of its files and the free space. The rest is for spare segments, and for the
/// tables of its checkpoint.
const LOG_SPACE_DIVISOR: u64 = 3;
const MIN_LOG_LIMIT_BYTES: u64 = 1 << 20;
/// A separate volume with less space for the log is full. With less than twice as much, it is almost full.
const MIN_LOG_VOLUME_BYTES: u64 = 32 << 20;
const START_DURATION: Duration = Duration::from_secs(10);
/// The next sample is taken before the disk can become full at this rate, in bytes per microsecond.
const MAX_FILL_RATE: u64 = 1_000;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the bytes that an unprivileged process may still write to the file system of `path`.
pub fn read_free_bytes(path: &Path) -> io::Result<u64> {
    let statistics = statvfs(path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Returns the free bytes of the subdirectory `name` of `path` if that is on a separate volume.
fn read_volume_free_bytes(path: &Path, name: &str) -> io::Result<Option<u64>> {
    match fs::metadata(path.join(name)) {
        Ok(metadata) if metadata.dev() != fs::metadata(path)?.dev() => {
            read_free_bytes(&path.join(name)).map(Some)
        }
        _ => Ok(None),
    }
}

/// Returns the level of a separate volume on which the log has `log_bytes` of files.
fn assess_log_volume(free_bytes: u64, log_bytes: u64) -> SpaceLevel {
    if free_bytes + log_bytes < MIN_LOG_VOLUME_BYTES {
        SpaceLevel::Full
    } else if free_bytes + log_bytes < 2 * MIN_LOG_VOLUME_BYTES || free_bytes < STEP_BYTES {
        SpaceLevel::Low
    } else {
        SpaceLevel::Ample
    }
}

fn list_entries(path: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(path).into_iter().flatten().flatten()
}

/// Returns the size of the log in `directory`. Other files can fill its volume, but the log cannot reuse their space.
fn measure_segment_bytes(directory: &Path) -> u64 {
    let is_segment = |file: &fs::DirEntry| file.file_name().to_str().is_some_and(rushkv_log::is_segment_name);
    list_entries(directory)
        .filter(is_segment)
        .flat_map(|file| file.metadata())
        .map(|metadata| metadata.len())
        .sum()
}

/// Returns the size of all files in the subdirectories of `path`, and that of the tables among them. Files may
/// disappear meanwhile.
fn measure_data_bytes(path: &Path) -> (u64, u64) {
    let (mut data_bytes, mut table_bytes) = (0, 0);
    for file in list_entries(path).flat_map(|entry| list_entries(&entry.path())) {
        let byte_count = file.metadata().map_or(0, |metadata| metadata.len());
        data_bytes += byte_count;
        table_bytes += if file.path().extension() == Some("sst".as_ref()) { byte_count } else { 0 };
    }
    (data_bytes, table_bytes)
}

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    free_bytes: u64,
    data_bytes: u64,
    /// The part of `data_bytes` that is not in tables.
    log_bytes: u64,
    /// The size of the reserve file.
    held_bytes: u64,
    /// The last step of the reserve file is kept for opening the store.
    is_starting: bool,
}

#[derive(Debug, PartialEq, Eq)]
struct Decision {
    level: SpaceLevel,
    /// The size that the reserve file should have.
    held_bytes: u64,
    /// The free bytes below which the disk is full.
    threshold_bytes: u64,
}

/// A compaction of a small store rewrites all of it, so the working space grows with the data up to `max_working_bytes`.
pub fn compute_working_bytes(data_bytes: u64, max_working_bytes: u64) -> u64 {
    (data_bytes + MIN_WORKING_BYTES).min(max_working_bytes)
}

/// Returns the size of the data that leaves exactly its working space of `total_bytes`.
fn compute_max_data_bytes(total_bytes: u64, max_working_bytes: u64) -> u64 {
    (total_bytes.saturating_sub(MIN_WORKING_BYTES) / 2).max(total_bytes.saturating_sub(max_working_bytes))
}

fn assess_sample(sample: Sample, previous_level: SpaceLevel, max_working_bytes: u64) -> Decision {
    let working_bytes = compute_working_bytes(sample.data_bytes, max_working_bytes);
    // A start writes the entries of the log as tables.
    let start_bytes = (sample.log_bytes + 2 * STEP_BYTES).min(max_working_bytes / 4);
    let reserve_bytes = (working_bytes / 4).max(start_bytes) / STEP_BYTES * STEP_BYTES;
    let threshold_bytes = working_bytes - reserve_bytes;
    // Releasing or restoring the reserve file does not change this sum.
    let available_bytes = sample.free_bytes + sample.held_bytes;
    let margin_bytes = if previous_level == SpaceLevel::Full { working_bytes / 8 } else { 0 };
    let (level, held_bytes) = if available_bytes < working_bytes + margin_bytes {
        // The file yields only as much as is needed, so that other servers on this disk do not use it for new data.
        let spare_bytes = available_bytes.saturating_sub(threshold_bytes / 2) / STEP_BYTES * STEP_BYTES;
        let min_held_bytes = if sample.is_starting { 0 } else { STEP_BYTES };
        (SpaceLevel::Full, spare_bytes.min(reserve_bytes).max(min_held_bytes))
    } else if available_bytes < working_bytes + sample.data_bytes / 4 + MIN_WORKING_BYTES {
        (SpaceLevel::Low, reserve_bytes)
    } else {
        (SpaceLevel::Ample, reserve_bytes)
    };
    Decision { level, held_bytes, threshold_bytes }
}

struct Watcher {
    path: PathBuf,
    started_at: Instant,
    max_working_bytes: u64,
    data_bytes: u64,
    table_bytes: u64,
    /// The free bytes at which these were measured.
    measured_free_bytes: Option<u64>,
    /// The level without that of a separate volume of the log.
    data_level: SpaceLevel,
    space: DiskSpace,
}

impl Watcher {
    /// Takes a sample, adjusts the reserve file, and returns the time until the next sample.
    fn update_space(&mut self) -> io::Result<Duration> {
        let reserve_path = self.path.join(RESERVE_FILE_NAME);
        let held_bytes =
            fs::metadata(&reserve_path).map_or(0, |metadata| metadata.len().min(metadata.blocks() * 512));
        let directory_free_bytes = read_free_bytes(&self.path)?;
        // The reserve file frees no space on a separate volume of the tables.
        let free_bytes = read_volume_free_bytes(&self.path, "engine")?
            .map_or(directory_free_bytes, |bytes| directory_free_bytes.min(bytes.saturating_sub(held_bytes)));
        if self.measured_free_bytes.is_none_or(|measured| measured.abs_diff(free_bytes) >= STEP_BYTES) {
            (self.data_bytes, self.table_bytes) = measure_data_bytes(&self.path);
            self.measured_free_bytes = Some(free_bytes);
        }
        let is_starting = self.started_at.elapsed() < START_DURATION;
        let log_bytes = self.data_bytes - self.table_bytes;
        let sample = Sample { free_bytes, data_bytes: self.data_bytes, log_bytes, held_bytes, is_starting };
        let decision = assess_sample(sample, self.data_level, self.max_working_bytes);
        self.data_level = decision.level;
        let (log_level, log_free_bytes, max_log_bytes) = self.measure_log_space(directory_free_bytes)?;
        let (level, reported_bytes, directory) = match log_level > decision.level {
            true => (log_level, log_free_bytes, self.path.join("log")),
            false => (decision.level, free_bytes, self.path.clone()),
        };
        if level != self.space.level {
            log_level_change(level, reported_bytes, &directory);
        }
        let max_data_bytes =
            compute_max_data_bytes(self.data_bytes + free_bytes + held_bytes, self.max_working_bytes);
        let capacity_bytes = Some(max_data_bytes.saturating_sub(log_bytes));
        self.space = DiskSpace {
            level,
            free_bytes: Some(reported_bytes),
            capacity_bytes,
            max_log_bytes: Some(max_log_bytes),
        };
        // A size that hovers around a step must not change the file at each sample.
        let min_bytes = if decision.level == SpaceLevel::Full { held_bytes } else { held_bytes / 4 * 3 };
        if !(min_bytes..=held_bytes).contains(&decision.held_bytes) {
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(reserve_path);
            if let Err(error) = file.and_then(|file| resize_file(&file, decision.held_bytes)) {
                tracing::debug!(%error, "cannot resize the reserve file");
            }
        }
        let interval =
            Duration::from_micros(free_bytes.saturating_sub(decision.threshold_bytes) / MAX_FILL_RATE);
        Ok(interval.clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL))
    }

    /// Returns the level that the log's volume has if it is separate, its free bytes, and [`DiskSpace::max_log_bytes`].
    fn measure_log_space(&self, directory_free_bytes: u64) -> io::Result<(SpaceLevel, u64, u64)> {
        let log_bytes = measure_segment_bytes(&self.path.join("log"));
        let (level, free_bytes) = match read_volume_free_bytes(&self.path, "log")? {
            Some(free_bytes) => (assess_log_volume(free_bytes, log_bytes), free_bytes),
            None => (SpaceLevel::Ample, directory_free_bytes),
        };
        Ok((level, free_bytes, ((log_bytes + free_bytes) / LOG_SPACE_DIVISOR).max(MIN_LOG_LIMIT_BYTES)))
    }
}

fn log_level_change(level: SpaceLevel, free_bytes: u64, directory: &Path) {
    match level {
        SpaceLevel::Ample => tracing::info!(free_bytes, "the disk has enough space again"),
        SpaceLevel::Low => tracing::warn!(free_bytes, ?directory, "the disk is almost full"),
        SpaceLevel::Full => {
            tracing::warn!(free_bytes, ?directory, "the disk is full; writes that add data are refused")
        }
    }
}

fn resize_file(file: &File, byte_count: u64) -> io::Result<()> {
    if byte_count < file.metadata()?.len() {
        return file.set_len(byte_count);
    }
    Ok(fallocate(file, FallocateFlags::empty(), 0, byte_count)?)
}

/// The latest measurement of a thread, which ends when this value is dropped.
pub struct SpaceMonitor(Arc<Mutex<DiskSpace>>);

impl SpaceMonitor {
    /// Starts to watch the data directory `path`. On a full disk it releases the reserve before it returns, so call
    /// it before anything else is written.
    pub fn start(path: &Path, max_working_bytes: u64) -> io::Result<Self> {
        let mut watcher = Watcher {
            path: path.to_owned(),
            started_at: Instant::now(),
            max_working_bytes,
            data_bytes: 0,
            table_bytes: 0,
            measured_free_bytes: None,
            data_level: SpaceLevel::Ample,
            space: DiskSpace::default(),
        };
        watcher.update_space()?;
        let space = Arc::new(Mutex::new(watcher.space));
        let shared_space = Arc::downgrade(&space);
        spawn_thread("space", move || {
            while let Some(space) = shared_space.upgrade() {
                let interval = watcher.update_space().unwrap_or(MAX_SAMPLE_INTERVAL);
                *space.lock().unwrap_or_else(PoisonError::into_inner) = watcher.space;
                drop(space);
                sleep(interval);
            }
        })?;
        Ok(Self(space))
    }

    pub(crate) fn get_space(&self) -> DiskSpace {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn describe_space(&self, report: &mut Report) {
        let help =
            "0 with enough disk space, 1 if the disk is almost full, 2 if writes that add data are refused.";
        report.add_gauge("disk_space_level", help, self.get_space().level as u8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use SpaceLevel::{Ample, Full, Low};

    /// Returns the level and the size of the reserve file for 30,000 MiB of data and 1,024 MiB of working space.
    fn assess_mib(free_mib: u64, held_mib: u64, previous_level: SpaceLevel) -> (SpaceLevel, u64) {
        let sample = Sample {
            free_bytes: free_mib << 20,
            data_bytes: 30_000 << 20,
            held_bytes: held_mib << 20,
            ..Sample::default()
        };
        let decision = assess_sample(sample, previous_level, 1 << 30);
        (decision.level, decision.held_bytes >> 20)
    }

    #[test]
    fn warns_early_and_refuses_growth_before_it_releases_the_reserve() {
        assert_eq!(assess_mib(9_000, 0, Ample), (Ample, 256));
        assert_eq!(assess_mib(8_000, 256, Ample), (Low, 256));
        assert_eq!(assess_mib(767, 256, Low), (Full, 256));
        assert_eq!(assess_mib(284, 256, Full), (Full, 156));
        assert_eq!(assess_mib(0, 256, Full), (Full, 4));
        let sample = Sample { held_bytes: STEP_BYTES, is_starting: true, ..Sample::default() };
        assert_eq!(assess_sample(sample, Ample, 1 << 30).held_bytes, 0);
    }

    #[test]
    fn a_released_reserve_does_not_count_as_new_space() {
        assert_eq!(assess_mib(384, 156, Full), (Full, 156));
        assert_eq!(assess_mib(1_100, 0, Full), (Full, 256));
        assert_eq!(assess_mib(1_152, 0, Full), (Low, 256));
        assert_eq!(assess_mib(1_152 - 256, 256, Low), (Low, 256));
    }

    #[test]
    fn the_reserve_of_a_small_store_holds_its_log() {
        let sample =
            Sample { free_bytes: 200 << 20, data_bytes: 60 << 20, log_bytes: 40 << 20, ..Sample::default() };
        assert_eq!(assess_sample(sample, Ample, 1 << 30).held_bytes, 48 << 20);
    }

    /// Returns the level of a data directory whose subdirectory `name` is on a file system without free blocks.
    fn measure_level_with_full_volume(name: &str) -> SpaceLevel {
        let directory = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/proc/self", directory.path().join(name)).unwrap();
        SpaceMonitor::start(directory.path(), 1 << 30).unwrap().get_space().level
    }

    #[test]
    fn full_volume_of_the_tables_makes_the_disk_full() {
        assert_eq!(measure_level_with_full_volume("engine"), Full);
    }

    #[test]
    fn full_volume_of_the_log_makes_the_disk_full() {
        assert_eq!(measure_level_with_full_volume("log"), Full);
    }

    #[test]
    fn the_segments_of_the_log_count_as_its_space() {
        let levels = [(100, 0), (10, 60), (0, 80), (40, 0), (10, 20)]
            .map(|(free_mib, log_mib)| assess_log_volume(free_mib << 20, log_mib << 20));
        assert_eq!(levels, [Ample, Ample, Low, Low, Full]);
    }

    #[test]
    fn other_files_do_not_count_as_space_of_the_log() {
        let directory = tempfile::tempdir().unwrap();
        for (name, byte_count) in [("log-00000000000000ab", 10), ("core", 100), ("log-copy.tar", 1_000)] {
            fs::write(directory.path().join(name), vec![0; byte_count]).unwrap();
        }
        assert_eq!(measure_segment_bytes(directory.path()), 10);
    }

    #[test]
    fn allocates_the_reserve_file_before_it_returns() {
        let directory = tempfile::tempdir().unwrap();
        let monitor = SpaceMonitor::start(directory.path(), 1 << 30).unwrap();
        assert!(monitor.get_space().free_bytes.is_some());
        let metadata = fs::metadata(directory.path().join(RESERVE_FILE_NAME)).unwrap();
        assert!(metadata.blocks() * 512 >= MIN_WORKING_BYTES / 4);
    }
}
