//! What the commands of a superseded replica's export cannot express, as JSON lines.

use rushkv_commands::changes::{ByteString, ChangeEvent, decode_operations};
use rushkv_commands::{Keyspace, MEMBER_ELEMENTS};
use rushkv_types::Version;
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageResult};
use rushkv_types::superseded::{SupersededReplica, SupersessionReason};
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

/// Reads every write of a superseded log as events, or the defects of superseded data. Both name what is lost.
pub struct DetailsCursor {
    replica: SupersededReplica,
    /// The engine key at which the scan continues. It is empty at the start, and `None` at the end.
    next_key: Option<Vec<u8>>,
    collection: CountedCollection,
}

impl DetailsCursor {
    /// Returns a cursor at the start of `replica`.
    pub fn new(replica: SupersededReplica) -> Self {
        Self { replica, next_key: Some(Vec::new()), collection: CountedCollection::default() }
    }

    /// Returns whether all lines have been read.
    pub fn is_finished(&self) -> bool {
        self.next_key.is_none()
    }

    /// Returns the next lines, which end with the one that reaches `max_bytes`. A log has fitted in memory, and is read at once.
    pub fn read_lines(
        &mut self,
        engine: &dyn Engine,
        snapshot: SnapshotId,
        max_bytes: usize,
    ) -> StorageResult<Vec<u8>> {
        let (replica, mut output) = (self.replica, Vec::new());
        let Some(start) = self.next_key.take() else { return Ok(output) };
        if replica.log_start.is_some() {
            return export_log_events(engine, replica, snapshot);
        }
        if start.is_empty()
            && matches!(replica.reason, SupersessionReason::DamagedTable | SupersessionReason::LostCatalog)
        {
            append_line(&mut output, &Omission::LostBlocks);
        }
        let (range, mut result) = (layout::build_keyspace_range(replica.id, Keyspace::User, 0), Ok(()));
        let scan = Scan {
            start: &start.max(range.start),
            end: &range.end,
            is_reverse: false,
            snapshot: Some(snapshot),
        };
        engine.scan_range(scan, &mut |engine_key, value| {
            if output.len() >= max_bytes {
                self.next_key = Some(engine_key.to_vec());
                return false;
            }
            result = self.collection.check_entry(engine_key, value, &mut output);
            result.is_ok()
        })?;
        if self.is_finished() {
            std::mem::take(&mut self.collection).append_defect(&mut output);
        }
        result.map(|()| output)
    }
}

fn export_log_events(
    engine: &dyn Engine,
    replica: SupersededReplica,
    snapshot: SnapshotId,
) -> StorageResult<Vec<u8>> {
    let mut output = Vec::new();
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

    /// Counts the next entry of a scan, and appends the defects that it shows to `output`.
    fn check_entry(&mut self, engine_key: &[u8], value: &[u8], output: &mut Vec<u8>) -> StorageResult<()> {
        match layout::split_object_key(engine_key)? {
            (name, None) => {
                let expected_length = layout::decode_header(value)?.member_count;
                let next = Self { name: name.to_vec(), length: 0, expected_length };
                std::mem::replace(self, next).append_defect(output);
            }
            (_, Some(element)) if !MEMBER_ELEMENTS.contains(&element) => {}
            (name, Some(_)) if name == self.name && self.expected_length > 0 => self.length += 1,
            (name, Some(element)) => {
                let (key, element, value) = (name.into(), element.into(), value.into());
                append_line(output, &Omission::UntypedMember { key, element, value });
            }
        }
        Ok(())
    }
}
