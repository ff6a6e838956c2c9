//! Keeps the estimates of garbage across a restart, because no table shows which of its values are overwritten.
//!
//! They only choose compactions. So the file is never synced, a torn one is ignored, and an outdated one is harmless.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rushkv_types::frame::{append_value, take_value};

use super::shards::Boundaries;

/// The number is the format version. RocksDB ignores files whose names it does not recognize.
const FILE_NAME: &str = "garbage-1";

/// Stores the garbage of each shard in the engine directory `directory`.
pub(super) fn write_estimates(directory: &Path, boundaries: &Boundaries, shard_bytes: &[u64]) {
    let mut contents = Vec::new();
    append_value(&mut contents, &(&boundaries.0, shard_bytes));
    contents.extend(crc32c::crc32c(&contents).to_le_bytes());
    // A write in place needs no new block on a full disk, and causes no flush as a truncation or a rename does.
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(directory.join(FILE_NAME));
    if let Err(error) = file.and_then(|file| file.write_all_at(&contents, 0)) {
        tracing::debug!(%error, "cannot write {FILE_NAME}");
    }
}

/// Returns the arguments of the last [`write_estimates`], unless its file is missing or invalid.
pub(super) fn read_estimates(directory: &Path) -> Option<(Boundaries, Vec<u64>)> {
    let contents = fs::read(directory.join(FILE_NAME)).ok()?;
    let mut rest = &contents[..];
    let (keys, shard_bytes): (Vec<Vec<u8>>, Vec<u64>) = take_value(&mut rest).ok()?;
    let checksum = crc32c::crc32c(&contents[..contents.len() - rest.len()]);
    rest.starts_with(&checksum.to_le_bytes()).then_some((Boundaries(keys), shard_bytes))
}
