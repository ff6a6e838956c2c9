//! Reads a superseded log as commands. It lacks the earlier data, so a collection has only the members that it changed.

use rushkv_commands::{
    Change, Keyspace, MEMBER_ELEMENTS, ObjectType, export_header, export_member_deletions, export_members,
};
use rushkv_resp::encode_request;
use rushkv_types::ReplicaId;
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageResult, get_replica_range};

use crate::apply::{KeyWrite, SortedWrites, collect_element_writes, keep_last_writes};
use crate::fragments::join_fragments;
use crate::layout::build_corruption;

/// The largest number of members in one command.
const COMMAND_MEMBERS: usize = 256;

/// Returns the commands that repeat the net effect of the log `replica` on each key, and the number of those keys. A
/// flush only omits the writes before it.
pub fn export_log(
    engine: &dyn Engine,
    replica: ReplicaId,
    snapshot: SnapshotId,
) -> StorageResult<(Vec<u8>, u64)> {
    let (range, mut entries) = (get_replica_range(replica), Vec::new());
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: Some(snapshot) };
    engine.scan_range(scan, &mut |_, payload| {
        entries.push(payload.to_vec());
        true
    })?;
    let payloads = join_fragments(entries.iter().map(Vec::as_slice))?;
    let sorted = SortedWrites::new(&payloads)?;
    let (mut output, mut key_count) = (Vec::new(), 0);
    for writes in sorted.iter_keys().filter(|writes| writes[0].key.keyspace == Keyspace::User) {
        export_key(&mut output, &sorted, writes)?;
        key_count += 1;
    }
    Ok((output, key_count))
}

fn export_key<'a>(
    output: &mut Vec<u8>,
    sorted: &SortedWrites<'a>,
    writes: &[KeyWrite<'a>],
) -> StorageResult<()> {
    let (name, header) = (writes[0].key.name, sorted.find_last_header(writes).flatten());
    let Some(header) = header else {
        encode_request(output, &[b"DEL", name]);
        return Ok(());
    };
    if header.object_type != ObjectType::String {
        let (elements, is_cleared) = collect_element_writes(sorted.iter_changes(writes));
        if is_cleared || sorted.iter_changes(writes).any(|change| *change == Change::DeleteHeader) {
            encode_request(output, &[b"DEL", name]);
        }
        let (mut members, mut deletions) = (Vec::new(), Vec::new());
        for (element, value) in keep_last_writes(elements) {
            match value {
                _ if !MEMBER_ELEMENTS.contains(&element) => {}
                Some(value) => members.push((element.to_vec(), value.to_vec())),
                None => deletions.push(element),
            }
        }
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
