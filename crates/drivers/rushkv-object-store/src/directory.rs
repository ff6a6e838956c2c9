//! An archive in a directory, whose file system may be unavailable at any time.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use object_store::local::LocalFileSystem;

/// The root of an archive.
pub(crate) struct Directory {
    path: PathBuf,
    store: OnceLock<Arc<LocalFileSystem>>,
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Directory {
    /// Does not access `path`.
    pub fn new(path: PathBuf) -> Self {
        Self { path, store: OnceLock::new() }
    }

    /// Returns the store for all requests but listings. Its first success creates the directory.
    pub fn get_store(&self) -> io::Result<Arc<dyn object_store::ObjectStore>> {
        if let Some(store) = self.store.get() {
            return Ok(store.clone());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        let store = LocalFileSystem::new_with_prefix(&self.path).map_err(io::Error::other)?.with_fsync(true);
        Ok(self.store.get_or_init(|| Arc::new(store)).clone())
    }

    /// Returns the names above `offset` in the subdirectory `directory`, and their sizes. The listing of [`LocalFileSystem`]
    /// omits a file whose `stat` fails.
    pub fn list_files(&self, directory: &str, offset: &str) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in ignore_absence(fs::read_dir(self.path.join(directory)))?.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            // An unfinished upload has `#` in its name.
            if name.as_str() > offset
                && !name.contains('#')
                && let Some(metadata) = ignore_absence(fs::metadata(entry.path()))?
            {
                files.push((name, metadata.len()));
            }
        }
        Ok(files)
    }
}
