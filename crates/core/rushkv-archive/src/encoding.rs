//! The bytes of an object: a format version, a zstd frame with the value, and a checksum that also covers the name.

use rushkv_types::frame::{append_value, take_value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{ArchiveError, ArchiveResult, ObjectStore};

/// A new encoding of mutations also needs a new version.
const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;

fn compute_checksum(name: &str, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}

/// Stores `value` as the object `name`, and returns the stored size.
pub(crate) fn put_value(store: &dyn ObjectStore, name: &str, value: impl Serialize) -> ArchiveResult<u64> {
    let mut body = Vec::new();
    append_value(&mut body, &value);
    drop(value);
    let mut bytes =
        zstd::bulk::compress(&body, COMPRESSION_LEVEL).expect("the buffer has the bound of the output");
    drop(body);
    bytes.insert(0, FORMAT_VERSION);
    bytes.extend_from_slice(&compute_checksum(name, &bytes));
    let byte_count = bytes.len() as u64;
    store.put_object(name, bytes).map(|()| byte_count)
}

/// Returns the compressed value in the `bytes` of the object `name`, which must exist and be intact.
fn verify_object<'a>(name: &str, bytes: Option<&'a [u8]>) -> ArchiveResult<&'a [u8]> {
    let bytes = bytes.ok_or_else(|| ArchiveError::Damaged(format!("{name} is missing")))?;
    match bytes.split_last_chunk().filter(|(body, checksum)| compute_checksum(name, body) == **checksum) {
        Some(([FORMAT_VERSION, frame @ ..], _)) => Ok(frame),
        Some(([version, ..], _)) => Err(ArchiveError::Store(format!(
            "{name} has format version {version}; this build supports version {FORMAT_VERSION}"
        ))),
        _ => Err(ArchiveError::Damaged(format!("{name} has a wrong checksum"))),
    }
}

pub(crate) fn decode_object<T: DeserializeOwned>(name: &str, bytes: Option<&[u8]>) -> ArchiveResult<T> {
    let describe_error = |error: &dyn std::fmt::Display| ArchiveError::Damaged(format!("{name}: {error}"));
    let body = zstd::decode_all(verify_object(name, bytes)?).map_err(|error| describe_error(&error))?;
    take_value(&mut &body[..]).map_err(|error| describe_error(&error))
}
