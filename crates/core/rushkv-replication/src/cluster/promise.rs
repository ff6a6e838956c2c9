//! The promise to accept no map of managers that a rebuild has replaced.

use rushkv_types::Address;
use rushkv_types::storage::{Disk, StorageResult};

/// Precedes the promised revision in a file name.
pub(crate) const MARKER_PREFIX: &str = "min-revision-";

/// The latest promise of this store.
#[derive(Default)]
pub(crate) struct Promise {
    /// The server ignores maps with a lower revision. A map that is older than the logs raises it too, in memory only.
    pub min_revision: u64,
    /// The survey that has received the promise from this process, and the manager that runs it.
    pub recipient: Option<(u64, Address)>,
    pub stored_revision: u64,
}

impl Promise {
    pub fn read_from(disk: &dyn Disk) -> StorageResult<Self> {
        let files = disk.list_files()?;
        let revisions = files.iter().filter_map(|(name, _)| name.strip_prefix(MARKER_PREFIX)?.parse().ok());
        let min_revision = revisions.max().unwrap_or(0);
        Ok(Self { min_revision, recipient: None, stored_revision: min_revision })
    }
}
