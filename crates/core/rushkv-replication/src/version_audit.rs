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

#[cfg(test)]
#[macro_use]
#[path = "../../../base/rushkv-types/tests/golden/samples.rs"]
mod samples;

#[cfg(test)]
mod tests {
    use rushkv_types::extension::Extensions;
    use rushkv_types::{ClusterVersions, FeatureVersion};

    use super::*;
    use crate::cluster::frame_relay::FrameRelayHeader;
    use crate::cluster::map_relay::RelayFrame;
    use crate::snapshot::messages::SnapshotRecord;
    use crate::storage::catalog::{ReplicaRecord, encode_record};
    use crate::storage::shared_log::LogRecord;

    #[test]
    fn frames_and_records_keep_their_encoding() {
        assert_postcard_samples_match!("FrameHeader", FrameHeader);
        assert_postcard_samples_match!("PeerEnvelope", Envelope<'_>);
        assert_postcard_samples_match!("RelayHeader", FrameRelayHeader);
        assert_postcard_samples_match!("RelayFrame", RelayFrame);
        assert_postcard_samples_match!("SnapshotRecord", SnapshotRecord<'_>);
        assert_postcard_samples_match!("LogRecord", LogRecord);
        assert_postcard_samples_match!("ReplicaRecord", ReplicaRecord);
    }

    #[test]
    fn catalog_record_has_the_new_format_only_with_extensions() {
        samples::assert_samples_match("StoreRecord", |bytes| {
            let (record, mut extensions): (StoreRecord, Extensions) =
                decode_record(&[&[CATALOG_FORMAT_VERSION], bytes].concat()).unwrap();
            let old_value = encode_record(&record, &extensions);
            ClusterVersions { prepared: FeatureVersion::V1, active: FeatureVersion::V0 }
                .write_to(&mut extensions);
            let new_value = encode_record(&record, &extensions);
            assert_eq!((old_value[0], new_value[0]), (4, 5));
            assert_eq!(decode_record::<StoreRecord>(&new_value).unwrap().1, extensions);
            Ok(old_value[1..].to_vec())
        });
    }
}
