//! Writes one table file.
//!
//! RocksDB's writer evicts its file from the page cache, and the C API cannot turn that off. Every load after a
//! failover, and every compaction, would then read the newest data from the device. So it writes into a file in
//! memory, whose contents move to the real file piece by piece.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::Path;

use rushkv_types::storage::{StorageResult, WriteBatch};
use rust_rocksdb::{Options, SstFileWriter};
use rustix::fs::{Advice, FallocateFlags, MemfdFlags, fadvise, fallocate, memfd_create};

use super::{convert_error, convert_io_error};

/// The size of one write to the device. A sync of the log may have to wait behind it.
pub(super) const WRITEBACK_BYTES: u64 = 256 << 10;
/// The default limit of the buffer of RocksDB's writer.
const MAX_BUFFERED_BYTES: u64 = 1 << 20;

pub(super) struct TableWriter<'a> {
    writer: SstFileWriter<'a>,
    mover: PieceMover,
    is_empty: bool,
    should_evict: bool,
}

struct PieceMover {
    memory_file: File,
    file: File,
    moved_bytes: u64,
}

/// Adds the operations of `batch` to `writer`, and calls `observe_writer` after each.
pub(super) fn append_operations(
    writer: &mut SstFileWriter<'_>,
    batch: &WriteBatch,
    mut observe_writer: impl FnMut(&SstFileWriter<'_>) -> io::Result<()>,
) -> StorageResult<()> {
    // A range deletion does not cover the point operations of its own file.
    for range in batch.get_deleted_ranges().iter().filter(|range| !range.is_empty()) {
        writer.delete_range(&range.start, &range.end).map_err(convert_error)?;
        observe_writer(writer).map_err(convert_io_error)?;
    }
    for (key, value) in batch.iter_operations() {
        let result = match value {
            Some(value) => writer.put(key, value),
            None => writer.delete(key),
        };
        result.map_err(convert_error)?;
        observe_writer(writer).map_err(convert_io_error)?;
    }
    Ok(())
}

impl<'a> TableWriter<'a> {
    /// Creates the file at `path`. With `should_evict`, the finished table leaves the page cache.
    pub fn create(options: &'a Options, path: &Path, should_evict: bool) -> StorageResult<Self> {
        let memory_file = memfd_create("table", MemfdFlags::CLOEXEC).map_err(io::Error::from);
        let memory_file = File::from(memory_file.map_err(convert_io_error)?);
        let mut writer = SstFileWriter::create(options);
        writer.open(format!("/proc/self/fd/{}", memory_file.as_raw_fd())).map_err(convert_error)?;
        let file = File::create_new(path).map_err(convert_io_error)?;
        let mover = PieceMover { memory_file, file, moved_bytes: 0 };
        Ok(Self { writer, mover, is_empty: true, should_evict })
    }

    pub fn append_batch(&mut self, batch: &WriteBatch) -> StorageResult<()> {
        append_operations(&mut self.writer, batch, |writer| {
            self.is_empty = false;
            if writer.file_size() >= self.mover.moved_bytes + MAX_BUFFERED_BYTES + WRITEBACK_BYTES {
                self.mover.move_piece()?;
            }
            Ok(())
        })
    }

    /// Makes the file complete and durable. Returns false if it has no operation, and so is no valid table.
    pub fn finish_table(mut self) -> StorageResult<bool> {
        if self.is_empty {
            return Ok(false);
        }
        self.writer.finish().map_err(convert_error)?;
        while self.mover.move_piece().map_err(convert_io_error)? {}
        self.mover.file.sync_data().map_err(convert_io_error)?;
        if self.should_evict {
            fadvise(&self.mover.file, 0, None, Advice::DontNeed)
                .map_err(|errno| convert_io_error(errno.into()))?;
        }
        Ok(true)
    }
}

impl PieceMover {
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
