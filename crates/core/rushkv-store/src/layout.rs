//! The engine keys and values of one replica.
//!
//! ```text
//! state    replica 0                                                -> format version, partition state
//! header   replica 1 keyspace position(6) length(4) name            -> header
//! element  replica 1 keyspace position(6) length(4) name 0 element  -> value
//! ```
//!
//! Elements follow their header, so one disk read loads a small collection. The *position* is the slot followed
//! by a 32-bit hash of the name. It is the cursor of a key scan, and an integer sort key.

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
pub(crate) const NAME_OFFSET: usize = POSITION_OFFSET + POSITION_BYTES + 4;
const _: () = assert!(POSITION_OFFSET + POSITION_BYTES == OBJECT_PREFIX_BYTES);

const STATE_TAG: u8 = 0;
const OBJECT_TAG: u8 = 1;
/// Follows the engine key of a header in the engine keys of its elements.
pub(crate) const ELEMENT_TAG: u8 = 0;

#[inline]
pub(crate) fn compute_position(name: &[u8]) -> u64 {
    u64::from(compute_slot(name)) << 32 | xxhash_rust::xxh3::xxh3_64(name) >> 32
}

pub(crate) fn build_state_key(replica: ReplicaId) -> Vec<u8> {
    [&get_replica_prefix(replica)[..], &[STATE_TAG]].concat()
}

/// Returns the start of the engine keys of all objects. The keyspace follows it.
pub(crate) fn build_object_prefix(replica: ReplicaId) -> Vec<u8> {
    [&get_replica_prefix(replica)[..], &[OBJECT_TAG]].concat()
}

/// Returns the engine keys of the objects of `keyspace` from `position` on.
pub(crate) fn build_keyspace_range(replica: ReplicaId, keyspace: Keyspace, position: u64) -> Range<Vec<u8>> {
    let prefix = [&get_replica_prefix(replica)[..], &[OBJECT_TAG, keyspace as u8]].concat();
    let position = position.min(1 << POSITION_BITS).to_be_bytes();
    [&prefix[..], &position[8 - POSITION_BYTES..]].concat()..build_prefix_end(&prefix)
}

/// Replaces `output` with the engine key of a header.
#[inline]
pub(crate) fn write_header_key(output: &mut Vec<u8>, replica: ReplicaId, key: Key<'_>, position: u64) {
    output.clear();
    output.extend_from_slice(&get_replica_prefix(replica));
    output.extend_from_slice(&[OBJECT_TAG, key.keyspace as u8]);
    output.extend_from_slice(&position.to_be_bytes()[8 - POSITION_BYTES..]);
    output.extend_from_slice(&(key.name.len() as u32).to_be_bytes());
    output.extend_from_slice(key.name);
}

pub(crate) fn build_element_key(header_key: &[u8], element: &[u8]) -> Vec<u8> {
    [header_key, &[ELEMENT_TAG], element].concat()
}

/// Returns the smallest key above all keys that start with `prefix`, which starts with a replica prefix.
pub(crate) fn build_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let index = prefix.iter().rposition(|&byte| byte < 0xff).expect("a replica prefix has a byte below 0xff");
    [&prefix[..index], &[prefix[index] + 1]].concat()
}

/// Returns the position and the name in the engine key of a header, or `None` for that of an element.
pub(crate) fn decode_header_key(engine_key: &[u8]) -> StorageResult<Option<(u64, &[u8])>> {
    let (prefix, name) =
        engine_key.split_first_chunk::<NAME_OFFSET>().ok_or_else(|| build_corruption("an object key"))?;
    let name_length = u32::from_be_bytes(*prefix.last_chunk().expect("the prefix ends with the name length"));
    let position =
        prefix[POSITION_OFFSET..][..POSITION_BYTES].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    Ok((name.len() == name_length as usize).then_some((position, name)))
}

/// Returns the name in the engine key of an object, and the element unless the key is that of a header.
pub(crate) fn split_object_key(engine_key: &[u8]) -> StorageResult<(&[u8], Option<&[u8]>)> {
    let split_key = || {
        let (prefix, rest) = engine_key.split_first_chunk::<NAME_OFFSET>()?;
        let (name, rest) = rest.split_at_checked(u32::from_be_bytes(*prefix.last_chunk()?) as usize)?;
        Some((name, rest.get(1..)))
    };
    split_key().ok_or_else(|| build_corruption("an object key"))
}

pub(crate) fn decode_header(value: &[u8]) -> StorageResult<Header<'_>> {
    Header::decode_from(value).map_err(|_| build_corruption("a header"))
}

pub(crate) fn build_corruption(subject: &str) -> StorageError {
    StorageError::Corrupt(format!("{subject} is malformed"))
}
