//! Reads a superseded log as commands. It lacks the earlier data, so a collection has only the members that it changed.

use std::borrow::Cow;

use rushkv_commands::{
    Change, Keyspace, ObjectType, export_header, export_member_deletions, export_members,
    get_exported_elements,
};
use rushkv_resp::encode_request;
use rushkv_types::Version;
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageResult, get_replica_range, parse_entry_key};
use rushkv_types::superseded::SupersededReplica;

use crate::apply::{ElementWrites, KeyWrite, SortedWrites, find_last_header, iter_changes};
use crate::fragments::FragmentJoiner;
use crate::layout::build_corruption;

/// The largest number of members in one command.
const COMMAND_MEMBERS: usize = 256;

/// A part of a superseded log.
pub(crate) enum LogPart {
    /// The last version and the payload of a write.
    Write(Version, Vec<u8>),
    /// The first and the last version of the entries that are lost, or whose write is.
    Gap(Version, Version),
}

/// Reads the log `replica`, of which a salvage may have lost any entry.
pub(crate) fn read_log(
    engine: &dyn Engine,
    replica: SupersededReplica,
    snapshot: SnapshotId,
) -> StorageResult<Vec<LogPart>> {
    let (range, mut parts, mut joiner) =
        (get_replica_range(replica.id), Vec::new(), FragmentJoiner::default());
    // The entries through `decoded_version` are in `parts`.
    let mut decoded_version = replica.log_start.unwrap_or_default();
    let (mut last_version, mut gap_end) = (decoded_version, None);
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: Some(snapshot) };
    engine.scan_range(scan, &mut |key, entry| {
        let Some(version) = parse_entry_key(key) else { return true };
        if version != std::mem::replace(&mut last_version, version) + 1 {
            (joiner, gap_end) = (FragmentJoiner::default(), Some(version - 1));
        }
        match joiner.push_entry(entry) {
            Ok(Some(payload)) => {
                parts.extend(gap_end.take().map(|gap_end| LogPart::Gap(decoded_version + 1, gap_end)));
                parts.push(LogPart::Write(version, payload.into_owned()));
                decoded_version = version;
            }
            Ok(None) => {}
            Err(_) => gap_end = Some(version),
        }
        true
    })?;
    let gap_end = Some(replica.last_entry.version).filter(|&version| version > last_version).or(gap_end);
    parts.extend(gap_end.map(|gap_end| LogPart::Gap(decoded_version + 1, gap_end)));
    Ok(parts)
}

/// Returns the commands that repeat the net effect of the log `replica` on each key, and the number of those keys. A
/// flush only omits the writes before it. [`crate::DetailsCursor`] has what commands cannot express.
pub fn export_log(
    engine: &dyn Engine,
    replica: SupersededReplica,
    snapshot: SnapshotId,
) -> StorageResult<(Vec<u8>, u64)> {
    let select_payload = |part| match part {
        LogPart::Write(_, payload) => Some(Cow::Owned(payload)),
        LogPart::Gap(..) => None,
    };
    let payloads: Vec<_> =
        read_log(engine, replica, snapshot)?.into_iter().filter_map(select_payload).collect();
    let sorted = SortedWrites::new(&payloads)?;
    let (mut output, mut key_count) = (Vec::new(), 0);
    for writes in sorted.iter_keys().filter(|writes| writes[0].changes.key.keyspace == Keyspace::User) {
        export_key(&mut output, writes)?;
        key_count += 1;
    }
    Ok((output, key_count))
}

fn export_key(output: &mut Vec<u8>, writes: &[KeyWrite<'_>]) -> StorageResult<()> {
    let (name, header) = (writes[0].changes.key.name, find_last_header(writes).flatten());
    let Some(header) = header else {
        encode_request(output, &[b"DEL", name]);
        return Ok(());
    };
    if header.object_type != ObjectType::String {
        let elements = ElementWrites::new(writes);
        if elements.is_cleared() || iter_changes(writes).any(|change| change == Change::DeleteHeader) {
            encode_request(output, &[b"DEL", name]);
        }
        let (mut members, mut deletions) = (Vec::new(), Vec::new());
        elements.visit_last_writes(|element, value| {
            match value {
                _ if !get_exported_elements(header.object_type).contains(&element) => {}
                Some(value) => members.push((element.to_vec(), value.to_vec())),
                None => deletions.push(element),
            }
            Ok(())
        })?;
        let convert_error = |_| build_corruption("an element");
        for members in members.chunks(COMMAND_MEMBERS) {
            export_members(output, name, header.object_type, members).map_err(convert_error)?;
        }
        for elements in deletions.chunks(COMMAND_MEMBERS) {
            export_member_deletions(output, name, header.object_type, elements).map_err(convert_error)?;
        }
    }
    export_header(output, name, &header);
    Ok(())
}

#[cfg(test)]
mod tests {
    use rushkv_types::storage::{WriteBatch, build_entry_key};
    use rushkv_types::superseded::SupersessionReason;
    use rushkv_types::{EntryId, Epoch, PartitionId, ReplicaId};

    use super::*;
    use crate::fragments::encode_fragment;
    use crate::payload::{PartitionState, Payload};
    use crate::{DetailsCursor, MemoryEngine};

    #[test]
    fn details_have_flushes_and_name_the_lost_versions() {
        let flush = Payload { state: PartitionState::default(), clears_partition: true, mutations: &[] }
            .encode_payload();
        let [first, last] = [0, 1].map(|index| encode_fragment(&flush, index, 2));
        let (engine, id, mut batch) = (MemoryEngine::new(), ReplicaId(1), WriteBatch::default());
        for (version, entry) in [(5, &flush), (6, &first), (9, &last), (10, &first), (11, &last)] {
            batch.push_operation(&[&build_entry_key(id, Version(version))], Some(entry));
        }
        engine.apply_batch(&batch);
        let replica = SupersededReplica {
            id,
            partition: PartitionId(3),
            reason: SupersessionReason::DamagedTable,
            log_start: Some(Version(4)),
            last_entry: EntryId { epoch: Epoch::FIRST, version: Version(12) },
            is_unconfirmed: false,
        };
        let details = String::from_utf8(
            DetailsCursor::new(replica).read_lines(&engine, engine.open_snapshot(), 1).unwrap(),
        )
        .unwrap();
        let expected = [
            r#"{"partition":3,"version":5,"time_ms":0,"op":"flush"}"#,
            r#"{"op":"lost_versions","first_version":6,"last_version":9}"#,
            r#"{"partition":3,"version":11,"time_ms":0,"op":"flush"}"#,
            r#"{"op":"lost_versions","first_version":12,"last_version":12}"#,
        ];
        assert_eq!(details.lines().collect::<Vec<_>>(), expected);
    }
}
