//! [`Disk`] on a directory of the local file system.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rushkv_types::storage::{Disk, StorageError, StorageResult};

/// The alignment that direct I/O needs of addresses, offsets and lengths.
pub const DIRECT_ALIGNMENT: usize = 4096;
/// The errors of a read whose data is lost: a bad sector, or a bad checksum of the file system.
pub const DAMAGE_ERRNOS: [i32; 3] = [libc::EIO, libc::EBADMSG, libc::EUCLEAN];
const DIRECT_CHUNK_BYTES: usize = 1 << 20;

thread_local! {
    static DIRECT_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; DIRECT_CHUNK_BYTES + DIRECT_ALIGNMENT]);
}

struct OpenFile {
    buffered: File,
    /// `None` if the file system does not support direct I/O.
    direct: Option<Arc<File>>,
}

impl OpenFile {
    fn open(path: &Path, should_create: bool) -> io::Result<Self> {
        let buffered = OpenOptions::new().write(true).create(should_create).truncate(false).open(path)?;
        Ok(Self {
            buffered,
            direct: OpenOptions::new().write(true).custom_flags(libc::O_DIRECT).open(path).ok().map(Arc::new),
        })
    }

    /// Aligned writes, which are all writes of the log, bypass the page cache. They cost less CPU time, and
    /// data that is read only at a restart does not displace the engine's.
    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if let Some(direct) = &self.direct
            && (offset as usize | bytes.len()).is_multiple_of(DIRECT_ALIGNMENT)
        {
            match write_direct(direct, bytes, offset) {
                // The device needs a larger alignment.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                result => return result,
            }
        }
        self.buffered.write_all_at(bytes, offset)
    }
}

fn write_direct(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    DIRECT_BUFFER.with_borrow_mut(|buffer| {
        let start = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        for (chunk, offset) in bytes.chunks(DIRECT_CHUNK_BYTES).zip((offset..).step_by(DIRECT_CHUNK_BYTES)) {
            let aligned = &mut buffer[start..start + chunk.len()];
            aligned.copy_from_slice(chunk);
            file.write_all_at(aligned, offset)?;
        }
        Ok(())
    })
}

/// A flat directory. A file that was written stays open until it is renamed or removed, so that a log write
/// needs no path lookup and a write-back error is reported to the descriptor that syncs.
pub struct FileDisk {
    path: PathBuf,
    open_files: Mutex<HashMap<String, Arc<OpenFile>>>,
}

impl FileDisk {
    /// Uses the existing directory at `path`.
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), open_files: Mutex::default() }
    }

    fn lock_open_files(&self) -> MutexGuard<'_, HashMap<String, Arc<OpenFile>>> {
        self.open_files.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<OpenFile>> {
        if let Some(file) = self.lock_open_files().get(name) {
            return Ok(file.clone());
        }
        // The lock is not held here, so one lane's slow file creation does not delay another lane.
        let file = OpenFile::open(&self.path.join(name), should_create)?;
        Ok(self.lock_open_files().entry(name.to_owned()).or_insert(Arc::new(file)).clone())
    }

    /// Returns a descriptor for direct writes to the file `name`, if one is open.
    pub(crate) fn find_direct_file(&self, name: &str) -> Option<Arc<File>> {
        self.lock_open_files().get(name)?.direct.clone()
    }

    fn close_file(&self, name: &str) {
        let file = self.lock_open_files().remove(name);
        // Closing may block, so it happens after the lock is released.
        drop(file);
    }

    fn convert_error(&self, operation: &str, name: &str, error: io::Error) -> StorageError {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StorageError::NoSpace,
            _ => self.convert_fatal_error(operation, name, error),
        }
    }

    pub(crate) fn convert_fatal_error(&self, operation: &str, name: &str, error: io::Error) -> StorageError {
        StorageError::Io(format!("cannot {operation} {}: {error}", self.path.join(name).display()))
    }

    fn read_directory(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            match (entry.file_name().into_string(), entry.metadata()) {
                (Ok(name), Ok(metadata)) if metadata.is_file() => files.push((name, metadata.len())),
                (_, Err(error)) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        files.sort();
        Ok(files)
    }
}

/// Returns whether `error`, the result of a read, means that the data is lost.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|errno| DAMAGE_ERRNOS.contains(&errno))
}

/// Makes the entries of the directory at `path` durable.
pub(crate) fn sync_directory_entries(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

impl Disk for FileDisk {
    fn read_free_bytes(&self) -> Option<u64> {
        crate::space::read_free_bytes(&self.path).ok()
    }

    fn list_files(&self) -> StorageResult<Vec<(String, u64)>> {
        self.read_directory().map_err(|error| self.convert_error("list", "", error))
    }

    fn read_file(&self, name: &str) -> StorageResult<Vec<u8>> {
        let path = self.path.join(name);
        fs::read(&path).map_err(|error| match is_unreadable(&error) {
            true => StorageError::DamagedTable(format!("cannot read {}: {error}", path.display())),
            false => self.convert_error("read", name, error),
        })
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        let result = self.open_file(name, true).and_then(|file| file.write_bytes(bytes, offset));
        result.map_err(|error| self.convert_error("write", name, error))
    }

    fn sync_file(&self, name: &str) -> StorageResult<()> {
        // Even ENOSPC is fatal here: the kernel has marked the pages clean, so a retry would succeed falsely.
        let result = self.open_file(name, false).and_then(|file| file.buffered.sync_data());
        result.map_err(|error| self.convert_fatal_error("sync", name, error))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> StorageResult<()> {
        self.close_file(old_name);
        self.close_file(new_name);
        fs::rename(self.path.join(old_name), self.path.join(new_name))
            .map_err(|error| self.convert_error("rename", old_name, error))
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.close_file(name);
        fs::remove_file(self.path.join(name)).map_err(|error| self.convert_error("remove", name, error))
    }

    fn sync_directory(&self) -> StorageResult<()> {
        sync_directory_entries(&self.path).map_err(|error| self.convert_fatal_error("sync", "", error))
    }
}
