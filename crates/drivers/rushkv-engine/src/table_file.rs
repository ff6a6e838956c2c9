//! The file of a new table, which reaches the device piece by piece, so that a sync of the log waits behind at most one.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rushkv_runtime::DIRECT_ALIGNMENT;

/// The usual size of a piece.
pub(super) const WRITEBACK_BYTES: u64 = 256 << 10;
/// Direct writes of this size have twice the throughput of those of [`WRITEBACK_BYTES`].
pub(super) const MAX_DIRECT_WRITE_BYTES: u64 = 1 << 20;

/// See the module documentation.
pub(crate) struct TableFile {
    file: File,
    is_direct: bool,
    /// The current piece follows `padding_bytes`, which align it.
    buffer: Vec<u8>,
    padding_bytes: usize,
    piece_bytes: usize,
    written_bytes: u64,
    byte_count: u64,
}

impl TableFile {
    /// Creates a file that is written directly in pieces of `direct_write_bytes`. With `None`, or if the file system
    /// refuses `O_DIRECT`, it stays in the page cache.
    pub fn create(path: &Path, direct_write_bytes: Option<u64>) -> io::Result<Self> {
        let flags = direct_write_bytes.map_or(0, |_| libc::O_DIRECT);
        let file =
            match OpenOptions::new().write(true).create(true).truncate(true).custom_flags(flags).open(path) {
                Err(error) if flags != 0 && error.raw_os_error() == Some(libc::EINVAL) => {
                    return Self::create(path, None);
                }
                result => result?,
            };
        let piece_bytes = direct_write_bytes.unwrap_or(WRITEBACK_BYTES) as usize;
        let mut buffer = Vec::<u8>::with_capacity(piece_bytes + DIRECT_ALIGNMENT);
        let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        buffer.resize(padding_bytes, 0);
        let is_direct = flags != 0;
        Ok(Self { file, is_direct, buffer, padding_bytes, piece_bytes, written_bytes: 0, byte_count: 0 })
    }

    #[inline]
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.byte_count += bytes.len() as u64;
        while let Some(part) = bytes.split_off(..self.padding_bytes + self.piece_bytes - self.buffer.len()) {
            self.buffer.extend_from_slice(part);
            self.write_piece()?;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Writes the buffer. One piece is in flight at a time.
    fn write_piece(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer[self.padding_bytes..])?;
        let start = self.written_bytes.saturating_sub(WRITEBACK_BYTES);
        self.written_bytes += (self.buffer.len() - self.padding_bytes) as u64;
        self.buffer.truncate(self.padding_bytes);
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes only integers.
        if !self.is_direct
            && unsafe { libc::sync_file_range(self.file.as_raw_fd(), start as i64, 0, flags) } != 0
        {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    /// Writes the last piece, and returns the file, which still needs a sync.
    pub fn finish_file(mut self) -> io::Result<File> {
        if self.is_direct {
            let length = (self.buffer.len() - self.padding_bytes).next_multiple_of(DIRECT_ALIGNMENT);
            self.buffer.resize(self.padding_bytes + length, 0);
        }
        self.write_piece()?;
        if self.written_bytes > self.byte_count {
            self.file.set_len(self.byte_count)?;
        }
        Ok(self.file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_write_falls_back_if_the_file_refuses_direct_io() {
        // Linux refuses to open a pipe with `O_DIRECT`, as it does on a file system without direct I/O.
        let (_reader, writer) = io::pipe().unwrap();
        let path = format!("/proc/self/fd/{}", writer.as_raw_fd());
        assert!(!TableFile::create(path.as_ref(), Some(WRITEBACK_BYTES)).unwrap().is_direct);
    }

    #[test]
    fn direct_write_reports_any_other_error_of_its_open() {
        let directory = tempfile::tempdir().unwrap();
        let error = TableFile::create(directory.path(), Some(WRITEBACK_BYTES)).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::IsADirectory);
    }

    #[test]
    fn file_has_exactly_the_appended_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        for direct_write_bytes in [None, Some(WRITEBACK_BYTES)] {
            for byte_count in [1, 4_096, WRITEBACK_BYTES, 3 * WRITEBACK_BYTES + 1] {
                let expected: Vec<_> = (0..byte_count).map(|index| (index % 251) as u8).collect();
                let mut file = TableFile::create(&path, direct_write_bytes).unwrap();
                expected.chunks(600_000).for_each(|chunk| file.append_bytes(chunk).unwrap());
                file.finish_file().unwrap();
                assert!(
                    std::fs::read(&path).unwrap() == expected,
                    "{byte_count} bytes, {direct_write_bytes:?}"
                );
            }
        }
    }
}
