//! Writes one table file. Several threads may do so at once.
//!
//! RocksDB's writer evicts its file from the page cache, and the C API cannot turn that off. Every load after a
//! failover, and every compaction, would then read the newest data from the device. So it writes into a file in
//! memory, whose contents move to the real file piece by piece. A table that need not be cached is written with
//! direct I/O instead, which saves two copies of each byte. See `journal/copy-pipeline.md`.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rushkv_types::storage::{PartSource, StorageResult, WriteBatch};
use rust_rocksdb::{EnvOptions, Options, SstFileWriter};
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

use super::pacing::WritePacing;
use super::{convert_error, convert_io_error};

/// The size of one write to the device. A sync of the log may have to wait behind it.
pub(super) const WRITEBACK_BYTES: u64 = 256 << 10;
/// The default limit of the buffer of RocksDB's writer. Direct writes of this size have twice the throughput of those
/// of [`WRITEBACK_BYTES`].
pub(super) const MAX_BUFFERED_BYTES: u64 = 1 << 20;

/// How a table reaches the device.
pub(super) struct TableOutput<'a> {
    /// The format of the table.
    pub options: &'a Options,
    /// The size of each direct write, or `None` to keep the table in the page cache.
    pub direct_write_bytes: Option<u64>,
    /// The limit in bytes per second.
    pub max_rate: Option<u64>,
    pub pacing: Option<WritePacing<'a>>,
}

struct TableWriter<'a> {
    writer: SstFileWriter<'a>,
    /// `None` if `writer` has opened the real file.
    mover: Option<PieceMover>,
    pacing: Option<WritePacing<'a>>,
    is_empty: bool,
}

struct PieceMover {
    memory_file: File,
    file: File,
    moved_bytes: u64,
}

/// Writes `parts` as a durable table at `path`. Returns false if it has no operation, and so is no valid table.
pub(super) fn write_table(
    path: &Path,
    parts: PartSource<'_>,
    output: TableOutput<'_>,
) -> StorageResult<bool> {
    let direct_options = output.direct_write_bytes.map(|byte_count| {
        let mut direct_options = EnvOptions::default();
        direct_options.set_use_direct_writes(true);
        direct_options.set_writable_file_max_buffer_size(byte_count as usize);
        direct_options
    });
    let mut table = TableWriter::create(output.options, direct_options.as_ref(), path)?;
    table.pacing = output.pacing;
    let mut next_part_time = Instant::now();
    parts(&mut |part| {
        if let Some(rate) = output.max_rate {
            thread::sleep(next_part_time.saturating_duration_since(Instant::now()));
            next_part_time += Duration::from_secs_f64(part.get_byte_count() as f64 / rate.max(1) as f64);
        }
        table.append_batch(part)
    })?;
    table.finish_table()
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
                Ok(()) => return Ok(Self { writer, mover: None, pacing: None, is_empty: true }),
                Err(error) if is_direct_io_unsupported(error.as_ref()) => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        let mover = PieceMover::create(path).map_err(convert_io_error)?;
        let mut writer = SstFileWriter::create(options);
        writer.open(format!("/proc/self/fd/{}", mover.memory_file.as_raw_fd())).map_err(convert_error)?;
        Ok(Self { writer, mover: Some(mover), pacing: None, is_empty: true })
    }

    fn append_batch(&mut self, batch: &WriteBatch) -> StorageResult<()> {
        // A range deletion does not cover the point operations of its own file.
        for range in batch.get_deleted_ranges().iter().filter(|range| !range.is_empty()) {
            self.writer.delete_range(&range.start, &range.end).map_err(convert_error)?;
            self.finish_operation()?;
        }
        for (key, value) in batch.iter_operations() {
            let result = match value {
                Some(value) => self.writer.put(key, value),
                None => self.writer.delete(key),
            };
            result.map_err(convert_error)?;
            self.finish_operation()?;
        }
        Ok(())
    }

    fn finish_operation(&mut self) -> StorageResult<()> {
        self.is_empty = false;
        let byte_count = self.writer.file_size();
        if let Some(pacing) = &mut self.pacing {
            pacing.record_progress(byte_count);
        }
        if let Some(mover) = &mut self.mover
            && byte_count >= mover.moved_bytes + MAX_BUFFERED_BYTES + WRITEBACK_BYTES
        {
            mover.move_piece().map_err(convert_io_error)?;
        }
        Ok(())
    }

    fn finish_table(mut self) -> StorageResult<bool> {
        if self.is_empty {
            return Ok(false);
        }
        self.writer.finish().map_err(convert_error)?;
        if let Some(mut mover) = self.mover {
            while mover.move_piece().map_err(convert_io_error)? {}
            mover.file.sync_data().map_err(convert_io_error)?;
        }
        Ok(true)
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

    fn write_empty_direct_table(path: &Path) -> StorageResult<bool> {
        let (options, direct_write_bytes) = (&Options::default(), Some(WRITEBACK_BYTES));
        write_table(
            path,
            &mut |_| Ok(()),
            TableOutput { options, direct_write_bytes, max_rate: None, pacing: None },
        )
    }

    #[test]
    fn direct_write_falls_back_if_the_file_refuses_direct_io() {
        // Linux refuses to open a pipe with `O_DIRECT`, as it does on a file system without direct I/O.
        let (_reader, writer) = io::pipe().unwrap();
        let path = format!("/proc/self/fd/{}", writer.as_raw_fd());
        assert_eq!(write_empty_direct_table(path.as_ref()), Ok(false));
    }

    #[test]
    fn direct_write_reports_any_other_error_of_its_open() {
        let directory = tempfile::tempdir().unwrap();
        let result = write_empty_direct_table(directory.path());
        // Only RocksDB's errors have this prefix, so the fallback did not run.
        assert!(
            matches!(&result, Err(StorageError::Io(message)) if message.starts_with("IO error")),
            "{result:?}"
        );
    }
}
