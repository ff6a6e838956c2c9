//! Finds what release 0.3.0 cannot decode in a peer frame or in a store. The simulator runs it at feature version 0.

use rushkv_log::replay_log;
use rushkv_types::frame::{FrameKind, split_frame, take_value};
use rushkv_types::storage::{Scan, Storage, StorageResult};

use crate::protocol::messages::{Envelope, FrameHeader, Message};
use crate::storage::catalog::{REPLICA_KEY_PREFIX, STORE_KEY, StoreRecord, decode_record};

/// The format version and the numbers of enum variants in release 0.3.0.
const CATALOG_FORMAT_VERSION: u8 = 4;
const REPLICA_RECORD_COUNT: u8 = 4;
const LOG_RECORD_COUNT: u8 = 6;
const MESSAGE_COUNT: u32 = 15;

/// Describes the first message of the peer frame `frame` that is newer than feature version 0, or whose payload satisfies
/// `is_newer_payload`.
pub fn find_newer_message(frame: &[u8], is_newer_payload: fn(&[u8]) -> bool) -> Option<String> {
    let Ok((FrameKind::Peer, mut body)) = split_frame(frame) else { return None };
    take_value::<FrameHeader>(&mut body).ok()?;
    while !body.is_empty() {
        // An envelope starts with its partition, its epoch and the index of its message's variant.
        let (_, _, variant_index): (u32, u64, u32) = take_value(&mut { body }).ok()?;
        let Envelope { message, .. } = take_value(&mut body).ok()?;
        match message {
            _ if variant_index >= MESSAGE_COUNT => return Some(format!("the peer message {message:?}")),
            Message::Prepare { payload, .. } if is_newer_payload(payload) => {
                return Some(format!("a payload that starts with {:?}", &payload[..payload.len().min(2)]));
            }
            _ => {}
        }
    }
    None
}

/// Describes a catalog record or a log record in `storage` that is newer than feature version 0.
pub fn find_newer_record(storage: Storage<'_>) -> StorageResult<Option<String>> {
    let Some(value) = storage.engine.get_value(STORE_KEY)? else { return Ok(None) };
    let (record, _): (StoreRecord, _) = decode_record(&value)?;
    let mut finding =
        (value[0] > CATALOG_FORMAT_VERSION).then(|| format!("a store record of format {}", value[0]));
    let scan = Scan { start: REPLICA_KEY_PREFIX, end: STORE_KEY, is_reverse: false, snapshot: None };
    storage.engine.scan_range(scan, &mut |_, value| {
        if value[0] > CATALOG_FORMAT_VERSION || value[1] >= REPLICA_RECORD_COUNT {
            finding = Some(format!("a replica record of format {} and variant {}", value[0], value[1]));
        }
        true
    })?;
    replay_log(storage.disk, Some(record.log_position), &mut |bytes| {
        if bytes[0] >= LOG_RECORD_COUNT {
            finding = Some(format!("a log record of variant {}", bytes[0]));
        }
    })?;
    Ok(finding)
}
