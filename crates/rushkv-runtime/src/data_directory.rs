//! A node's data directory: an exclusive lock, a role marker, `log/` and `engine/`.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use crate::disk::sync_directory_entries;

const LAYOUT_VERSION: u32 = 1;
const LOCK_NAME: &str = "LOCK";
const MARKER_NAME: &str = "ROLE";
const TEMPORARY_MARKER_NAME: &str = "ROLE.tmp";

/// A data directory that this process holds exclusively until the value is dropped or the process ends.
pub struct DataDirectory {
    path: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Creates or reopens the directory for `role`. Fails if another process uses it, or if it belongs to
    /// another role.
    pub fn open(path: &Path, role: &str) -> anyhow::Result<Self> {
        Self::lock_and_mark(path, role)
            .with_context(|| format!("cannot use data directory {}", path.display()))
    }

    fn lock_and_mark(path: &Path, role: &str) -> anyhow::Result<Self> {
        fs::create_dir_all(path)?;
        let lock = OpenOptions::new().write(true).create(true).truncate(false).open(path.join(LOCK_NAME))?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => bail!("it is in use by another process"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        let expected = format!("rushkv {role}, layout version {LAYOUT_VERSION}");
        match fs::read_to_string(path.join(MARKER_NAME)) {
            Ok(marker) => {
                ensure!(marker.trim() == expected, "it is marked {:?}, expected {expected:?}", marker.trim());
            }
            Err(error) if error.kind() == ErrorKind::NotFound => write_marker(path, &expected)?,
            Err(error) => return Err(error.into()),
        }
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    /// Durably creates the subdirectory `name` if necessary, and returns its path.
    pub fn create_subdirectory(&self, name: &str) -> anyhow::Result<PathBuf> {
        let path = self.path.join(name);
        fs::create_dir_all(&path)
            .and_then(|()| sync_directory_entries(&self.path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(path)
    }
}

fn write_marker(path: &Path, marker: &str) -> anyhow::Result<()> {
    let mut file = File::create(path.join(TEMPORARY_MARKER_NAME))?;
    writeln!(file, "{marker}")?;
    file.sync_all()?;
    fs::rename(path.join(TEMPORARY_MARKER_NAME), path.join(MARKER_NAME))?;
    sync_directory_entries(path)?;
    // Any ancestor may have just been created. One that this user cannot read existed before.
    for ancestor in path.canonicalize()?.ancestors().skip(1) {
        match sync_directory_entries(ancestor) {
            Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => {
                break;
            }
            result => result?,
        }
    }
    Ok(())
}
