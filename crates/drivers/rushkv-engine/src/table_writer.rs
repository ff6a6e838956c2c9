//! Divides the sorted operations of one write or compaction among table files. Several threads may do so at once.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use rushkv_types::storage::{PartSource, StorageResult, WriteBatch};

use super::convert_io_error;
use super::descriptors::DescriptorLimits;
use super::pacing::WritePacing;
use super::shards::Boundaries;
use super::table_file::TableFile;
use super::tables::{TableBuilder, TableOrigin, TableSummary};

/// The names of tables before RocksDB takes them. It ignores files whose names it does not recognize. Only
/// earlier versions write the second.
const STAGING_FILE_PREFIXES: [&str; 2] = ["import.", "batch.staging"];
/// A table ends once its index has this size, because the writer keeps that in memory. An index has one key per block,
/// so with keys of tens of kilobytes it is as large as the data.
const MAX_INDEX_BYTES: usize = 16 << 20;
/// The first and the last key of each table are in memory several times, so no table ends because of its size before it
/// is this many times as large as its last key.
const MIN_TABLE_KEY_RATIO: u64 = 256;

/// Gives each table its own file name.
static STAGING_FILE_COUNT: AtomicU64 = AtomicU64::new(0);

/// The paths of new tables. The drop removes the files that RocksDB has not taken.
pub(super) struct StagingFiles {
    directory: PathBuf,
    paths: Vec<PathBuf>,
}

impl StagingFiles {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), paths: Vec::new() }
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_paths(&self) -> &[PathBuf] {
        &self.paths
    }

    fn create_path(&mut self) -> &Path {
        let index = STAGING_FILE_COUNT.fetch_add(1, Ordering::Relaxed);
        self.paths.push_mut(self.directory.join(format!("{}{index}", STAGING_FILE_PREFIXES[0])))
    }
}

impl Drop for StagingFiles {
    fn drop(&mut self) {
        // The next start removes a file that remains.
        self.paths.iter().for_each(|path| _ = fs::remove_file(path));
    }
}

/// Removes the files of writes that a crash interrupted. One may be a hard link to a live table, so it must not
/// be written again.
pub(super) fn remove_staging_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if STAGING_FILE_PREFIXES.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix))
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// How a table reaches the device.
pub(super) struct TableOutput<'a> {
    pub origin: TableOrigin,
    /// The size of each direct write, or `None` to keep the table in the page cache.
    pub direct_write_bytes: Option<u64>,
    /// The limit in bytes per second.
    pub max_rate: Option<u64>,
    pub pacing: Option<WritePacing<'a>>,
    /// Each shard gets its own table.
    pub boundaries: Boundaries,
    /// A shard gets further tables beyond this size.
    pub table_bytes: u64,
}

/// Divides operations among the shards.
pub(super) struct ShardWriter<'a, 'b> {
    output: TableOutput<'a>,
    files: &'b mut StagingFiles,
    shard_index: usize,
    /// The table of that shard, once it has an operation.
    table: Option<TableBuilder>,
    /// The deleted ranges of each shard that no finished table holds, and whether its boundary must be deleted too.
    deletions: Vec<(Vec<Range<Vec<u8>>>, bool)>,
    /// The last key of the latest table that ended because of its size.
    split_key: Option<Vec<u8>>,
    /// The finished tables. Only a compaction needs them.
    summaries: Vec<TableSummary>,
    finished_bytes: u64,
    unsynced_files: Vec<File>,
    max_unsynced_files: usize,
}

/// Writes `parts` as durable tables, none of them empty.
pub(super) fn write_tables(
    files: &mut StagingFiles,
    parts: PartSource<'_>,
    output: TableOutput<'_>,
) -> StorageResult<()> {
    let (max_rate, mut next_part_time) = (output.max_rate, Instant::now());
    let mut writer = ShardWriter::new(files, output);
    parts(&mut |part| {
        if let Some(rate) = max_rate {
            thread::sleep(next_part_time.saturating_duration_since(Instant::now()));
            next_part_time += Duration::from_secs_f64(part.get_byte_count() as f64 / rate.max(1) as f64);
        }
        writer.append_batch(part).map_err(convert_io_error)
    })?;
    writer.finish_tables().map(drop).map_err(convert_io_error)
}

impl<'a, 'b> ShardWriter<'a, 'b> {
    pub fn new(files: &'b mut StagingFiles, output: TableOutput<'a>) -> Self {
        let max_unsynced_files = match output.origin {
            TableOrigin::Compaction => 1,
            _ => DescriptorLimits::from_file_limit().unsynced_count,
        };
        Self {
            deletions: vec![Default::default(); output.boundaries.0.len() + 1],
            output,
            files,
            shard_index: 0,
            table: None,
            split_key: None,
            summaries: Vec::new(),
            finished_bytes: 0,
            unsynced_files: Vec::new(),
            max_unsynced_files,
        }
    }

    #[inline]
    fn open_table(&mut self) -> io::Result<&mut TableBuilder> {
        if self.table.is_none() {
            let file = TableFile::create(self.files.create_path(), self.output.direct_write_bytes)?;
            self.table = Some(TableBuilder::new(file, self.output.origin));
        }
        Ok(self.table.as_mut().expect("the table has been created"))
    }

    fn append_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        for range in batch.get_deleted_ranges().iter().filter(|range| !range.is_empty()) {
            let boundaries = &self.output.boundaries;
            let (first_index, last_index) =
                (boundaries.find_shard(&range.start), boundaries.find_shard(&range.end));
            assert!(
                first_index >= self.shard_index && self.split_key.as_ref() < Some(&range.start),
                "the deleted range {range:?} precedes an earlier part"
            );
            boundaries.split_range(range).for_each(|(index, part)| self.deletions[index].0.push(part));
            self.deletions[first_index..last_index].iter_mut().for_each(|deletion| deletion.1 = true);
        }
        batch.iter_operations().try_for_each(|(key, value)| self.append_entry(key, 0, value))
    }

    /// See [`TableBuilder::push_entry`].
    #[inline]
    pub fn append_entry(&mut self, key: &[u8], sequence: u64, value: Option<&[u8]>) -> io::Result<()> {
        while self.output.boundaries.is_beyond_shard(self.shard_index, key) {
            self.finish_shard()?;
        }
        if let Some(table) = &self.table {
            let (data_bytes, last_key) = (table.get_data_bytes(), table.get_last_key());
            if let Some(pacing) = &mut self.output.pacing {
                pacing.record_progress(self.finished_bytes + data_bytes);
            }
            let max_data_bytes = self.output.table_bytes.max(MIN_TABLE_KEY_RATIO * last_key.len() as u64);
            // The versions of a key share a table.
            if (data_bytes >= max_data_bytes || table.get_metadata_bytes() >= MAX_INDEX_BYTES)
                && key != last_key
            {
                self.split_table(last_key.to_vec())?;
            }
        }
        // A range deletion does not cover the point operations of its own write.
        let deletes_boundary = &mut self.deletions[self.shard_index].1;
        *deletes_boundary = *deletes_boundary && key != self.output.boundaries.0[self.shard_index];
        self.open_table()?.push_entry(key, sequence, value)
    }

    /// Ends the table with its latest operation, that of `key`. It gets only the deleted ranges before `key`: the tables
    /// of one write must not overlap, or a range deletion would cover the puts of another.
    fn split_table(&mut self, key: Vec<u8>) -> io::Result<()> {
        let mut boundaries = Boundaries(vec![key]);
        for range in std::mem::take(&mut self.deletions[self.shard_index].0) {
            for (index, part) in boundaries.split_range(&range) {
                match index {
                    0 => self.open_table()?.delete_range(&part),
                    _ => self.deletions[self.shard_index].0.push(part),
                }
            }
        }
        self.split_key = boundaries.0.pop();
        self.finish_table()
    }

    fn finish_shard(&mut self) -> io::Result<()> {
        let (ranges, deletes_boundary) = std::mem::take(&mut self.deletions[self.shard_index]);
        for range in ranges {
            self.open_table()?.delete_range(&range);
        }
        if deletes_boundary {
            let key = self.output.boundaries.0[self.shard_index].clone();
            self.open_table()?.push_entry(&key, 0, None)?;
        }
        self.shard_index += 1;
        self.finish_table()
    }

    fn finish_table(&mut self) -> io::Result<()> {
        if let Some(table) = self.table.take() {
            let (file, summary) = table.finish_table()?;
            self.finished_bytes += summary.data_bytes;
            if let Some(pacing) = &mut self.output.pacing {
                pacing.record_progress(self.finished_bytes);
            }
            self.summaries.extend(Some(summary).filter(|_| self.output.origin == TableOrigin::Compaction));
            self.unsynced_files.push(file);
        }
        if self.unsynced_files.len() >= self.max_unsynced_files { self.sync_files() } else { Ok(()) }
    }

    /// A journaling file system commits the metadata of all files with the first sync.
    fn sync_files(&mut self) -> io::Result<()> {
        self.unsynced_files.drain(..).try_for_each(|file| file.sync_data())
    }

    /// Makes all tables durable. For a compaction, it returns their summaries in the order of their paths.
    pub fn finish_tables(mut self) -> io::Result<Vec<TableSummary>> {
        while self.shard_index < self.deletions.len() {
            self.finish_shard()?;
        }
        self.sync_files().map(|()| self.summaries)
    }
}
