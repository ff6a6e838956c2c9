//! A node's data directory: an exclusive lock, a role marker, `log/` and `engine/`.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use crate::disk::{is_unreadable, sync_directory_entries};
use crate::locked_file::LockedFile;

const LAYOUT_VERSION: u32 = 1;
const LOCK_NAME: &str = "LOCK";
const MARKER_NAME: &str = "ROLE";
const TEMPORARY_MARKER_NAME: &str = "ROLE.tmp";
/// Each role, with an entry that only its directories have.
const ROLE_ENTRIES: [(&str, &str); 3] =
    [("server", "engine"), ("manager", "log/manager-state"), ("dev", "layout.json")];

/// A data directory that this process holds exclusively until the value is dropped or the process ends.
pub struct DataDirectory {
    path: PathBuf,
    _lock: LockedFile,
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
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(path.join(LOCK_NAME))?;
        let lock = match LockedFile::acquire_lock(file) {
            Ok(lock) => lock,
            Err(TryLockError::WouldBlock) => bail!("it is in use by another process"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        };
        let expected = format!("rushkv {role}, layout version {LAYOUT_VERSION}");
        let marker = match fs::read(path.join(MARKER_NAME)) {
            Ok(bytes) => Some(String::from_utf8_lossy(bytes.trim_ascii()).into_owned()),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) if is_unreadable(&error) => Some(String::new()),
            Err(error) => return Err(error.into()),
        };
        // Every other file has its own format version, so the marker can be restored from the directory's contents.
        match (marker, infer_role(path)) {
            (Some(marker), inferred_role) if is_marker_valid(&marker) || inferred_role.is_none() => {
                ensure!(marker == expected, "it is marked {marker:.80?}, expected {expected:?}");
            }
            (_, Some(inferred_role)) => {
                ensure!(
                    inferred_role == role,
                    "it holds the files of `rushkv {inferred_role}`, expected {role}"
                );
                tracing::warn!(directory = %path.display(), "restoring the missing or damaged {MARKER_NAME} file");
                write_marker(path, &expected)?;
            }
            (_, None) => write_marker(path, &expected)?,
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

/// Returns whether `marker` names a role and any layout version.
fn is_marker_valid(marker: &str) -> bool {
    let fields = marker.strip_prefix("rushkv ").and_then(|rest| rest.split_once(", layout version "));
    fields.is_some_and(|(role, version)| {
        ROLE_ENTRIES.iter().any(|entry| entry.0 == role) && version.parse::<u32>().is_ok()
    })
}

fn infer_role(path: &Path) -> Option<&'static str> {
    ROLE_ENTRIES.iter().find(|(_, entry)| path.join(entry).exists()).map(|&(role, _)| role)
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
