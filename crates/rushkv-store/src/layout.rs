//! The engine keys and values of one replica.
//!
//! ```text
//! state    replica 0                                              -> format version, partition state
//! header   replica 1 keyspace position(6) length(4) name          -> header
//! element  replica 2 keyspace position(6) length(4) name element  -> value
//! ```
//!
//! Headers are apart from elements, so key scans and the expiry sweep do not read collections. The *position*
//! is the slot followed by a 32-bit hash of the name. It is the cursor of a key scan, and an integer sort key.

use std::ops::Range;

use rushkv_commands::{Header, Key, Keyspace};
use rushkv_types::storage::{
    OBJECT_PREFIX_BYTES, REPLICA_PREFIX_BYTES, StorageError, StorageResult, get_replica_prefix,
};
use rushkv_types::{ReplicaId, compute_slot};

/// The number of significant bits in a position.
pub(crate) const POSITION_BITS: u32 = 46;
const POSITION_BYTES: usize = 6;
const POSITION_OFFSET: usize = REPLICA_PREFIX_BYTES + 2;
const NAME_OFFSET: usize = POSITION_OFFSET + POSITION_BYTES + 4;
const _: () = assert!(POSITION_OFFSET + POSITION_BYTES == OBJECT_PREFIX_BYTES);

/// A part of a replica's key range.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Area {
    State = 0,
    Headers = 1,
    Elements = 2,
}

#[inline]
pub(crate) fn compute_position(name: &[u8]) -> u64 {
    u64::from(compute_slot(name)) << 32 | xxhash_rust::xxh3::xxh3_64(name) >> 32
}

pub(crate) fn build_state_key(replica: ReplicaId) -> Vec<u8> {
    [&get_replica_prefix(replica)[..], &[Area::State as u8]].concat()
}

/// Returns the engine keys of `area` and `keyspace` from `position` on.
pub(crate) fn build_area_range(
    replica: ReplicaId,
    area: Area,
    keyspace: Keyspace,
    position: u64,
) -> Range<Vec<u8>> {
    let prefix = [&get_replica_prefix(replica)[..], &[area as u8, keyspace as u8]].concat();
    let position = position.min(1 << POSITION_BITS).to_be_bytes();
    [&prefix[..], &position[8 - POSITION_BYTES..]].concat()..build_prefix_end(&prefix)
}

/// Replaces `output` with the engine key of a header, or with the prefix of the engine keys of elements.
#[inline]
pub(crate) fn write_object_key(
    output: &mut Vec<u8>,
    replica: ReplicaId,
    area: Area,
    key: Key<'_>,
    position: u64,
) {
    output.clear();
    output.extend_from_slice(&get_replica_prefix(replica));
    output.extend_from_slice(&[area as u8, key.keyspace as u8]);
    output.extend_from_slice(&position.to_be_bytes()[8 - POSITION_BYTES..]);
    output.extend_from_slice(&(key.name.len() as u32).to_be_bytes());
    output.extend_from_slice(key.name);
}

/// Returns the smallest key above all keys that start with `prefix`, which starts with a replica prefix.
pub(crate) fn build_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let index = prefix.iter().rposition(|&byte| byte < 0xff).expect("a replica prefix has a byte below 0xff");
    [&prefix[..index], &[prefix[index] + 1]].concat()
}

/// Returns the position and the name in the engine key of a header.
pub(crate) fn decode_header_key(engine_key: &[u8]) -> StorageResult<(u64, &[u8])> {
    let (prefix, name) =
        engine_key.split_at_checked(NAME_OFFSET).ok_or_else(|| build_corruption("a header key"))?;
    let position =
        prefix[POSITION_OFFSET..][..POSITION_BYTES].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    Ok((position, name))
}

pub(crate) fn decode_header(value: &[u8]) -> StorageResult<Header<'_>> {
    Header::decode_from(value).map_err(|_| build_corruption("a header"))
}

pub(crate) fn build_corruption(subject: &str) -> StorageError {
    StorageError::Corrupt(format!("{subject} is malformed or has an unknown format version"))
}
