//! Reads the user keys of a replica from an engine snapshot as commands, for backups. It runs in jobs.

use std::collections::VecDeque;

use rushkv_commands::{
    Header, Key, Keyspace, MEMBER_ELEMENTS, export_header, export_members, get_exported_elements,
};
use rushkv_types::ReplicaId;
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageError, StorageResult};

use crate::layout::{self, ELEMENT_TAG};
use crate::object::OwnedHeader;
use crate::scan::{HeaderScan, scan_headers};

/// One engine scan ends after this many entries or bytes. They also bound the size of one command.
const PAGE_ENTRIES: usize = 256;
const PAGE_BYTES: usize = 64 << 10;
const MAX_QUOTED_NAME_BYTES: usize = 1024;

type Entry = (Vec<u8>, Vec<u8>);

/// The position of an export. Its memory does not depend on the size of a collection.
pub struct ExportCursor {
    replica: ReplicaId,
    snapshot: SnapshotId,
    /// The names and headers that have been read and not yet exported.
    headers: VecDeque<(Vec<u8>, OwnedHeader)>,
    /// The position at which the next page of headers starts, or `None` after the last page.
    next_position: Option<u64>,
    /// The next element of the first of `headers`, and the number of its members that have been exported.
    next_element: Vec<u8>,
    member_count: u64,
    key_count: u64,
    /// Exports the valid members of an inconsistent collection, instead of failing.
    pub tolerates_damage: bool,
}

impl ExportCursor {
    /// Returns a cursor at the first key of `replica`. The caller keeps `snapshot` open, and closes it.
    pub fn new(replica: ReplicaId, snapshot: SnapshotId) -> Self {
        Self {
            replica,
            snapshot,
            headers: VecDeque::new(),
            next_position: Some(0),
            next_element: MEMBER_ELEMENTS.start.to_vec(),
            member_count: 0,
            key_count: 0,
            tolerates_damage: false,
        }
    }

    /// Returns whether every key has been exported.
    pub fn is_finished(&self) -> bool {
        self.headers.is_empty() && self.next_position.is_none()
    }

    /// Returns the number of keys that have been exported completely.
    pub fn get_key_count(&self) -> u64 {
        self.key_count
    }

    /// Returns the next whole commands. Unless the export is finished, they have at least `chunk_bytes`.
    pub fn read_chunk(&mut self, engine: &dyn Engine, chunk_bytes: usize) -> StorageResult<Vec<u8>> {
        let mut output = Vec::new();
        while output.len() < chunk_bytes {
            if let Some((name, header)) = self.headers.pop_front() {
                match self.advance_key(engine, &name, header.as_header(), &mut output)? {
                    true => self.key_count += 1,
                    false => self.headers.push_front((name, header)),
                }
            } else if let Some(cursor) = self.next_position {
                let step = HeaderScan {
                    keyspace: Keyspace::User,
                    cursor,
                    header_count: PAGE_ENTRIES,
                    byte_count: PAGE_BYTES,
                };
                self.next_position =
                    scan_headers(engine, (self.replica, self.snapshot), step, |_, name, header| {
                        self.headers.push_back((name.to_vec(), OwnedHeader::new(header)));
                        true
                    })?;
            } else {
                break;
            }
        }
        Ok(output)
    }

    /// Exports the next part of the key `name`, and returns whether it was the last part.
    fn advance_key(
        &mut self,
        engine: &dyn Engine,
        name: &[u8],
        header: Header<'_>,
        output: &mut Vec<u8>,
    ) -> StorageResult<bool> {
        if header.member_count > 0 {
            let mut prefix = Vec::new();
            layout::write_header_key(
                &mut prefix,
                self.replica,
                Key::from_user(name),
                layout::compute_position(name),
            );
            prefix.push(ELEMENT_TAG);
            let [start, end] = [&self.next_element, get_exported_elements(header.object_type).end]
                .map(|bound| [&prefix, bound].concat());
            let (elements, next_element) = self.read_page(engine, &start, &end, prefix.len())?;
            if !elements.is_empty()
                && export_members(output, name, header.object_type, &elements).is_err()
                && !self.tolerates_damage
            {
                return Err(build_key_error(name, "has a malformed element"));
            }
            self.member_count +=
                elements.iter().filter(|(name, _)| MEMBER_ELEMENTS.contains(&&name[..])).count() as u64;
            if let Some(next_element) = next_element {
                self.next_element = next_element;
                return Ok(false);
            }
            self.next_element = MEMBER_ELEMENTS.start.to_vec();
            let member_count = std::mem::take(&mut self.member_count);
            if member_count != header.member_count && !self.tolerates_damage {
                return Err(build_key_error(
                    name,
                    &format!("has {member_count} members, expected {}", header.member_count),
                ));
            }
        }
        export_header(output, name, &header);
        Ok(true)
    }

    /// Returns the first entries of `start..end` and the key after them, without `prefix_bytes` of each key.
    fn read_page(
        &self,
        engine: &dyn Engine,
        start: &[u8],
        end: &[u8],
        prefix_bytes: usize,
    ) -> StorageResult<(Vec<Entry>, Option<Vec<u8>>)> {
        let (mut entries, mut byte_count, mut next_key) = (Vec::new(), 0, None);
        let scan = Scan { start, end, is_reverse: false, snapshot: Some(self.snapshot) };
        engine.scan_range(scan, &mut |key, value| {
            let key = key[prefix_bytes..].to_vec();
            if entries.len() >= PAGE_ENTRIES || byte_count >= PAGE_BYTES {
                next_key = Some(key);
                return false;
            }
            byte_count += key.len() + value.len();
            entries.push((key, value.to_vec()));
            true
        })?;
        Ok((entries, next_key))
    }
}

fn build_key_error(name: &[u8], problem: &str) -> StorageError {
    StorageError::Corrupt(format!(
        "the key \"{}\" {problem}",
        name[..name.len().min(MAX_QUOTED_NAME_BYTES)].escape_ascii()
    ))
}
