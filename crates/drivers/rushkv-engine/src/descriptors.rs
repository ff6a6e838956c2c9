//! Keeps the open files of the engine within its part of the descriptors that clients may not use.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rushkv_runtime::compute_reserved_descriptors;
use rushkv_runtime::read_file_limit;

/// The number of tables that each user may keep open.
#[derive(Clone, Copy)]
pub(super) struct DescriptorLimits {
    /// RocksDB's table cache, and likewise the table reader.
    pub cached_count: usize,
    /// The tables of one write that await their sync.
    pub unsynced_count: usize,
    /// The inputs of compactions whose space is freed in steps.
    pub reclaimed_count: usize,
}

impl DescriptorLimits {
    /// Divides half of the reserve. The rest is for peers, the log, and the tables that are being written or merged.
    pub fn from_file_limit() -> Self {
        let total_count = compute_reserved_descriptors(read_file_limit()) as usize / 2;
        Self {
            cached_count: (total_count * 3 / 8).min(16_384),
            unsynced_count: (total_count / 8).min(256),
            reclaimed_count: (total_count / 8).min(512),
        }
    }
}

/// A number of descriptors that may still be opened.
#[derive(Clone)]
pub(super) struct DescriptorPool(Arc<AtomicUsize>);

/// The right to keep one descriptor open, until the value is dropped.
pub(super) struct DescriptorPermit(DescriptorPool);

impl DescriptorPool {
    pub fn new(descriptor_count: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(descriptor_count)))
    }

    pub fn acquire_permit(&self) -> Option<DescriptorPermit> {
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1)).ok()?;
        Some(DescriptorPermit(self.clone()))
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        self.0.0.fetch_add(1, Ordering::Relaxed);
    }
}
