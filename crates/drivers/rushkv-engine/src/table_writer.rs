//! Writes the table files of one atomic write. Several threads may do so at once.
//!
//! RocksDB's writer evicts its file from the page cache, and the C API cannot turn that off. Every load after a
//! failover, and every compaction, would then read the newest data from the device. So it writes into a file in
//! memory, whose contents move to the real file piece by piece. A table that need not be cached is written with
//! direct I/O instead, which saves two copies of each byte. See `journal/copy-pipeline.md`.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rushkv_types::storage::{PartSource, StorageResult, WriteBatch};
use rust_rocksdb::{EnvOptions, Options, SstFileWriter};
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

use super::descriptors::DescriptorLimits;
use super::pacing::WritePacing;
use super::shards::Boundaries;
use super::{convert_error, convert_io_error};

/// The size of one write to the device. A sync of the log may have to wait behind it.
pub(super) const WRITEBACK_BYTES: u64 = 256 << 10;
/// The default limit of the buffer of RocksDB's writer. Direct writes of this size have twice the throughput of those
/// of [`WRITEBACK_BYTES`].
pub(super) const MAX_BUFFERED_BYTES: u64 = 1 << 20;
/// A table ends once its index has this size, because the writer keeps that in memory. An index has one key per block,
/// so with keys of tens of kilobytes it is as large as the data.
const MAX_INDEX_BYTES: usize = 16 << 20;
/// The first and the last key of each table are in memory several times, so no table ends because of its size before it
/// is this many times as large as its last key.
const MIN_TABLE_KEY_RATIO: u64 = 256;

/// How a table reaches the device.
pub(super) struct TableOutput<'a> {
    /// The format of the table.
    pub options: &'a Options,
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

/// Divides a write among the shards.
struct ShardWriter<'a, 'b> {
    output: TableOutput<'a>,
    direct_options: Option<&'a EnvOptions>,
    create_path: &'b mut dyn FnMut() -> PathBuf,
    shard_index: usize,
    /// The table of that shard, once it has an operation.
    table: Option<TableWriter<'a>>,
    /// The deleted ranges of each shard that no finished table holds, and whether its boundary must be deleted too.
    deletions: Vec<(Vec<Range<Vec<u8>>>, bool)>,
    /// The last key of the latest table that ended because of its size.
    split_key: Option<Vec<u8>>,
    finished_bytes: u64,
    unsynced_files: Vec<File>,
    max_unsynced_files: usize,
}

struct TableWriter<'a> {
    writer: SstFileWriter<'a>,
    /// `None` if `writer` has opened the real file.
    mover: Option<PieceMover>,
    data_bytes: u64,
    index_bytes: usize,
}

struct PieceMover {
    memory_file: File,
    file: File,
    moved_bytes: u64,
}

/// Writes `parts` as durable tables, none of them empty, at the paths that `create_path` returns.
pub(super) fn write_tables(
    create_path: &mut dyn FnMut() -> PathBuf,
    parts: PartSource<'_>,
    output: TableOutput<'_>,
) -> StorageResult<()> {
    let direct_options = output.direct_write_bytes.map(|byte_count| {
        let mut direct_options = EnvOptions::default();
        direct_options.set_use_direct_writes(true);
        direct_options.set_writable_file_max_buffer_size(byte_count as usize);
        direct_options
    });
    let (max_rate, shard_count) = (output.max_rate, output.boundaries.0.len() + 1);
    let mut writer = ShardWriter {
        output,
        direct_options: direct_options.as_ref(),
        create_path,
        shard_index: 0,
        table: None,
        deletions: vec![Default::default(); shard_count],
        split_key: None,
        finished_bytes: 0,
        unsynced_files: Vec::new(),
        max_unsynced_files: DescriptorLimits::from_file_limit().unsynced_count,
    };
    let mut next_part_time = Instant::now();
    parts(&mut |part| {
        if let Some(rate) = max_rate {
            thread::sleep(next_part_time.saturating_duration_since(Instant::now()));
            next_part_time += Duration::from_secs_f64(part.get_byte_count() as f64 / rate.max(1) as f64);
        }
        writer.append_batch(part)
    })?;
    while writer.shard_index < shard_count {
        writer.finish_shard()?;
    }
    writer.sync_files()
}

impl<'a> ShardWriter<'a, '_> {
    fn open_table(&mut self) -> StorageResult<&mut TableWriter<'a>> {
        if self.table.is_none() {
            self.table =
                Some(TableWriter::create(self.output.options, self.direct_options, &(self.create_path)())?);
        }
        Ok(self.table.as_mut().expect("the table has been created"))
    }

    fn append_batch(&mut self, batch: &WriteBatch) -> StorageResult<()> {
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
        for (key, value) in batch.iter_operations() {
            while self.output.boundaries.is_beyond_shard(self.shard_index, key) {
                self.finish_shard()?;
            }
            // A range deletion does not cover the point operations of its own write.
            let deletes_boundary = &mut self.deletions[self.shard_index].1;
            *deletes_boundary = *deletes_boundary && key != self.output.boundaries.0[self.shard_index];
            let table = self.open_table()?;
            table.append_operation(key, value)?;
            let TableWriter { data_bytes, index_bytes, .. } = *table;
            if let Some(pacing) = &mut self.output.pacing {
                pacing.record_progress(self.finished_bytes + data_bytes);
            }
            let max_data_bytes = self.output.table_bytes.max(MIN_TABLE_KEY_RATIO * key.len() as u64);
            if data_bytes >= max_data_bytes || index_bytes >= MAX_INDEX_BYTES {
                self.split_table(key)?;
            }
        }
        Ok(())
    }

    /// Ends the table with its latest operation, that of `key`. It gets only the deleted ranges before `key`: the tables
    /// of one write must not overlap, or a range deletion would cover the puts of another.
    fn split_table(&mut self, key: &[u8]) -> StorageResult<()> {
        let boundaries = Boundaries(vec![key.to_vec()]);
        for range in std::mem::take(&mut self.deletions[self.shard_index].0) {
            for (index, part) in boundaries.split_range(&range) {
                match index {
                    0 => self.delete_range(part)?,
                    _ => self.deletions[self.shard_index].0.push(part),
                }
            }
        }
        self.split_key = Some(key.to_vec());
        self.finish_table()
    }

    fn delete_range(&mut self, range: Range<Vec<u8>>) -> StorageResult<()> {
        self.open_table()?.writer.delete_range(&range.start, &range.end).map_err(convert_error)
    }

    fn finish_shard(&mut self) -> StorageResult<()> {
        let (ranges, deletes_boundary) = std::mem::take(&mut self.deletions[self.shard_index]);
        ranges.into_iter().try_for_each(|range| self.delete_range(range))?;
        if deletes_boundary {
            let key = self.output.boundaries.0[self.shard_index].clone();
            self.open_table()?.append_operation(&key, None)?;
        }
        self.shard_index += 1;
        self.finish_table()
    }

    fn finish_table(&mut self) -> StorageResult<()> {
        if let Some(table) = self.table.take() {
            self.finished_bytes += table.writer.file_size();
            self.unsynced_files.extend(table.finish_table()?);
        }
        if self.unsynced_files.len() >= self.max_unsynced_files { self.sync_files() } else { Ok(()) }
    }

    /// A journaling file system commits the metadata of all files with the first sync.
    fn sync_files(&mut self) -> StorageResult<()> {
        self.unsynced_files.drain(..).try_for_each(|file| file.sync_data()).map_err(convert_io_error)
    }
}

/// Returns whether `message` reports `EINVAL`, with which a file system refuses `O_DIRECT`. RocksDB exposes no `errno`.
fn is_direct_io_unsupported(message: &str) -> bool {
    message.ends_with(": Invalid argument")
}

impl<'a> TableWriter<'a> {
    fn create(
        options: &'a Options,
        direct_options: Option<&'a EnvOptions>,
        path: &Path,
    ) -> StorageResult<Self> {
        if let Some(direct_options) = direct_options {
            let mut writer = SstFileWriter::create_with_env_options(options, direct_options);
            match writer.open(path) {
                Ok(()) => return Ok(Self { writer, mover: None, data_bytes: 0, index_bytes: 0 }),
                Err(error) if is_direct_io_unsupported(error.as_ref()) => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        let mover = PieceMover::create(path).map_err(convert_io_error)?;
        let mut writer = SstFileWriter::create(options);
        writer.open(format!("/proc/self/fd/{}", mover.memory_file.as_raw_fd())).map_err(convert_error)?;
        Ok(Self { writer, mover: Some(mover), data_bytes: 0, index_bytes: 0 })
    }

    #[inline]
    fn append_operation(&mut self, key: &[u8], value: Option<&[u8]>) -> StorageResult<()> {
        let result = match value {
            Some(value) => self.writer.put(key, value),
            None => self.writer.delete(key),
        };
        result.map_err(convert_error)?;
        let byte_count = self.writer.file_size();
        // The file grows by whole blocks.
        if std::mem::replace(&mut self.data_bytes, byte_count) < byte_count {
            self.index_bytes += key.len();
        }
        if let Some(mover) = &mut self.mover
            && byte_count >= mover.moved_bytes + MAX_BUFFERED_BYTES + WRITEBACK_BYTES
        {
            mover.move_piece().map_err(convert_io_error)?;
        }
        Ok(())
    }

    /// Returns the file if it still needs a sync.
    fn finish_table(mut self) -> StorageResult<Option<File>> {
        self.writer.finish().map_err(convert_error)?;
        let Some(mut mover) = self.mover else { return Ok(None) };
        while mover.move_piece().map_err(convert_io_error)? {}
        Ok(Some(mover.file))
    }
}

impl PieceMover {
    fn create(path: &Path) -> io::Result<Self> {
        let memory_file = File::from(memfd_create("table", MemfdFlags::CLOEXEC)?);
        // A refused `O_DIRECT` may have left an empty file at `path`.
        Ok(Self { memory_file, file: File::create(path)?, moved_bytes: 0 })
    }

    /// Moves one piece to the real file, and returns whether there was one. One piece is in flight at a time.
    fn move_piece(&mut self) -> io::Result<bool> {
        let byte_count = io::copy(&mut (&self.memory_file).take(WRITEBACK_BYTES), &mut self.file)?;
        if byte_count == 0 {
            return Ok(false);
        }
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.memory_file, flags, self.moved_bytes, byte_count)?;
        let start = self.moved_bytes.saturating_sub(WRITEBACK_BYTES);
        self.moved_bytes += byte_count;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes only integers.
        match unsafe { libc::sync_file_range(self.file.as_raw_fd(), start as i64, 0, flags) } {
            0 => Ok(true),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::storage::StorageError;

    use super::*;

    /// Returns whether the table uses direct I/O.
    fn create_direct_table(path: &Path) -> StorageResult<bool> {
        let mut direct_options = EnvOptions::default();
        direct_options.set_use_direct_writes(true);
        TableWriter::create(&Options::default(), Some(&direct_options), path)
            .map(|table| table.mover.is_none())
    }

    #[test]
    fn direct_write_falls_back_if_the_file_refuses_direct_io() {
        // Linux refuses to open a pipe with `O_DIRECT`, as it does on a file system without direct I/O.
        let (_reader, writer) = io::pipe().unwrap();
        let path = format!("/proc/self/fd/{}", writer.as_raw_fd());
        assert_eq!(create_direct_table(path.as_ref()), Ok(false));
    }

    #[test]
    fn direct_write_reports_any_other_error_of_its_open() {
        let directory = tempfile::tempdir().unwrap();
        let result = create_direct_table(directory.path());
        // Only RocksDB's errors have this prefix, so the fallback did not run.
        assert!(
            matches!(&result, Err(StorageError::Io(message)) if message.starts_with("IO error")),
            "{result:?}"
        );
    }
}
