//! An in-memory disk. The harness runs each job atomically, so every write is also synced.

use std::cell::RefCell;
use std::collections::BTreeMap;

use rushkv_types::storage::{Disk, StorageError, StorageResult};

/// The contents of a file whose read fails, as with `EIO`.
pub const UNREADABLE_CONTENTS: &[u8] = b"unreadable";

#[derive(Clone, Default)]
pub struct MemoryDisk(pub RefCell<BTreeMap<String, Vec<u8>>>);

fn build_missing_error(name: &str) -> StorageError {
    StorageError::Io(format!("{name} does not exist"))
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> StorageResult<Vec<(String, u64)>> {
        Ok(self.0.borrow().iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    fn read_file(&self, name: &str) -> StorageResult<Vec<u8>> {
        match self.0.borrow().get(name) {
            Some(bytes) if bytes == UNREADABLE_CONTENTS => {
                Err(StorageError::DamagedTable(format!("cannot read {name}")))
            }
            bytes => bytes.cloned().ok_or_else(|| build_missing_error(name)),
        }
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        let mut files = self.0.borrow_mut();
        let file = files.entry(name.to_owned()).or_default();
        let end = offset as usize + bytes.len();
        file.resize(file.len().max(end), 0);
        file[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync_file(&self, _name: &str) -> StorageResult<()> {
        Ok(())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> StorageResult<()> {
        let bytes = self.0.borrow_mut().remove(old_name).ok_or_else(|| build_missing_error(old_name))?;
        self.0.borrow_mut().insert(new_name.to_owned(), bytes);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.0.borrow_mut().remove(name).map(drop).ok_or_else(|| build_missing_error(name))
    }

    fn sync_directory(&self) -> StorageResult<()> {
        Ok(())
    }
}
