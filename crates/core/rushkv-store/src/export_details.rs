//! What the commands of a superseded replica's export cannot express, as JSON lines.

use rushkv_commands::changes::{ByteString, ChangeEvent, decode_operations};
use rushkv_commands::{Keyspace, MEMBER_ELEMENTS};
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageResult};
use rushkv_types::superseded::{SupersededReplica, SupersessionReason};
use rushkv_types::{ReplicaId, Version};
use serde::Serialize;

use crate::layout::{self, build_corruption};
use crate::log_export::{LogPart, read_log};
use crate::payload::Payload;

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Omission {
    /// The writes at these versions are lost.
    LostVersions { first_version: Version, last_version: Version },
    /// Any key may be absent, outdated or one that was deleted.
    LostBlocks,
    /// The collection has another number of members than its header.
    WrongLength { key: ByteString, length: u64, expected_length: u64 },
    /// A member of a collection whose header, and so whose type, is lost. `element` is its stored name.
    UntypedMember { key: ByteString, element: ByteString, value: ByteString },
}

fn append_line(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *output, value).expect("the value has only string keys");
    output.push(b'\n');
}

/// Returns every write of the log `replica` as events, or the defects of its data. Both name what is lost.
pub fn export_details(
    engine: &dyn Engine,
    replica: SupersededReplica,
    snapshot: SnapshotId,
) -> StorageResult<Vec<u8>> {
    let mut output = Vec::new();
    if replica.log_start.is_none() {
        if matches!(replica.reason, SupersessionReason::DamagedTable | SupersessionReason::LostCatalog) {
            append_line(&mut output, &Omission::LostBlocks);
        }
        return check_collections(engine, replica.id, snapshot, &mut output).map(|()| output);
    }
    for part in read_log(engine, replica, snapshot)? {
        match part {
            LogPart::Gap(first_version, last_version) => {
                append_line(&mut output, &Omission::LostVersions { first_version, last_version })
            }
            LogPart::Write(version, payload) => {
                let Payload { state, clears_partition, mutations } = Payload::decode_payload(&payload)?;
                let operations = decode_operations(clears_partition, mutations);
                for operation in operations.map_err(|_| build_corruption("a mutation"))? {
                    let partition = replica.partition;
                    append_line(
                        &mut output,
                        &ChangeEvent { partition, version, time_ms: state.time, operation },
                    );
                }
            }
        }
    }
    Ok(output)
}

/// The last header of a scan.
#[derive(Default)]
struct CountedCollection {
    name: Vec<u8>,
    length: u64,
    expected_length: u64,
}

impl CountedCollection {
    fn append_defect(self, output: &mut Vec<u8>) {
        let Self { name, length, expected_length } = self;
        if length != expected_length {
            append_line(output, &Omission::WrongLength { key: ByteString(name), length, expected_length });
        }
    }
}

fn check_collections(
    engine: &dyn Engine,
    replica: ReplicaId,
    snapshot: SnapshotId,
    output: &mut Vec<u8>,
) -> StorageResult<()> {
    let (mut collection, mut result) = (CountedCollection::default(), Ok(()));
    let mut check_entry = |engine_key: &[u8], value: &[u8]| {
        match layout::split_object_key(engine_key)? {
            (name, None) => {
                let expected_length = layout::decode_header(value)?.member_count;
                let next = CountedCollection { name: name.to_vec(), length: 0, expected_length };
                std::mem::replace(&mut collection, next).append_defect(output);
            }
            (_, Some(element)) if !MEMBER_ELEMENTS.contains(&element) => {}
            (name, Some(_)) if name == collection.name && collection.expected_length > 0 => {
                collection.length += 1
            }
            (name, Some(element)) => {
                let (key, element, value) = (name.into(), element.into(), value.into());
                append_line(output, &Omission::UntypedMember { key, element, value });
            }
        }
        Ok(())
    };
    let range = layout::build_keyspace_range(replica, Keyspace::User, 0);
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: Some(snapshot) };
    engine.scan_range(scan, &mut |engine_key, value| {
        result = check_entry(engine_key, value);
        result.is_ok()
    })?;
    collection.append_defect(output);
    result
}
