//! An exclusive `flock` that ends when its owner is dropped.

use std::fs::{File, TryLockError};
use std::ops::Deref;

/// An open file or directory that this process has locked.
pub struct LockedFile(File);

impl LockedFile {
    /// Locks `file` without blocking.
    pub fn acquire_lock(file: File) -> Result<Self, TryLockError> {
        file.try_lock()?;
        Ok(Self(file))
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // Closing is not enough: a child process of any thread has a duplicate of the descriptor until its `exec`.
        self.0.unlock().ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicated_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let lock_directory = || LockedFile::acquire_lock(File::open(directory.path()).unwrap());
        let locked_file = lock_directory().unwrap();
        let _duplicate = locked_file.try_clone().unwrap();
        assert!(matches!(lock_directory(), Err(TryLockError::WouldBlock)));
        drop(locked_file);
        lock_directory().unwrap();
    }
}
