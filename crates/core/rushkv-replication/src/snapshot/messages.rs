//! The messages of a copy, and the records in its chunks.

use rushkv_types::EntryId;
use serde::{Deserialize, Serialize};

/// Announces a snapshot that holds all entries up to `last_entry`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    /// Increases with each snapshot that the primary opens.
    pub attempt: u64,
    pub last_entry: EntryId,
    pub size_bytes: u64,
    /// The partition has no other working copy.
    pub is_urgent: bool,
}

/// Confirms the chunks before `next_index`, and allows those before `limit_index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotRequest {
    pub attempt: u64,
    pub next_index: u64,
    pub limit_index: u64,
    /// The chunks from `next_index` to `limit_index` must be sent again.
    pub is_retry: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk<'a> {
    pub attempt: u64,
    pub index: u64,
    pub is_last: bool,
    pub checksum: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// One key, without its replica prefix, and its value. A snapshot chunk is a sequence of these.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotRecord<'a> {
    #[serde(with = "serde_bytes")]
    pub key_suffix: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
}
