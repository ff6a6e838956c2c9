//! Reads the user keys of a replica from an engine snapshot as commands, for backups. It runs in jobs.
//!
//! The items of open receipts follow as dead letters, because no deliverer can return them to a restored cluster.

use rushkv_commands::{
    Key, Keyspace, MEMBER_ELEMENTS, ObjectType, RECEIPT_INDEX_KEY, ReceiptId, export_header, export_members,
    get_exported_elements,
};
use rushkv_resp::split_arguments;
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageError, StorageResult};
use rushkv_types::{ReplicaId, compute_slot};

use crate::layout;
use crate::object::OwnedHeader;
use crate::scan::MAX_SKIPPED_BYTES;

/// One command ends after this many elements or bytes.
const PAGE_ENTRIES: usize = 256;
const PAGE_BYTES: usize = 64 << 10;
const MAX_QUOTED_NAME_BYTES: usize = 1024;

/// A collection whose export has begun.
struct OpenCollection {
    header_key: Vec<u8>,
    header: OwnedHeader,
    /// The elements that have been read and not yet exported.
    page: Vec<(Vec<u8>, Vec<u8>)>,
    page_bytes: usize,
    member_count: u64,
    /// The sweep of release 0.4.0 may have left the header of such a hash with a wrong count.
    has_field_deadlines: bool,
    /// The size of the elements that no command needs.
    skipped_bytes: usize,
}

/// The position of an export. One scan yields many keys, because the start of a scan costs as much as a hundred entries.
/// Its memory does not depend on the size of a collection.
pub struct ExportCursor {
    replica: ReplicaId,
    snapshot: SnapshotId,
    /// The engine key at which the next scan starts, or `None` after the last one.
    next_key: Option<Vec<u8>>,
    collection: Option<Box<OpenCollection>>,
    /// The open receipts that have not been exported. They are listed after the last key.
    receipts: Option<Vec<ReceiptId>>,
    /// The key of the last exported dead letter.
    dead_letter_key: Vec<u8>,
    key_count: u64,
    /// Exports the valid members of an inconsistent collection, instead of failing.
    pub tolerates_damage: bool,
}

impl OpenCollection {
    fn get_name(&self) -> &[u8] {
        &self.header_key[layout::NAME_OFFSET..]
    }

    fn export_page(&mut self, tolerates_damage: bool, output: &mut Vec<u8>) -> StorageResult<()> {
        if !self.page.is_empty()
            && export_members(output, self.get_name(), self.header.as_header().object_type, &self.page)
                .is_err()
            && !tolerates_damage
        {
            return Err(build_key_error(self.get_name(), "has a malformed element"));
        }
        self.page.clear();
        self.page_bytes = 0;
        Ok(())
    }
}

impl ExportCursor {
    /// Returns a cursor at the first key of `replica`. The caller keeps `snapshot` open, and closes it.
    pub fn new(replica: ReplicaId, snapshot: SnapshotId) -> Self {
        let next_key = Some(layout::build_keyspace_range(replica, Keyspace::User, 0).start);
        Self {
            replica,
            snapshot,
            next_key,
            collection: None,
            receipts: None,
            dead_letter_key: Vec::new(),
            key_count: 0,
            tolerates_damage: false,
        }
    }

    /// Returns whether every key has been exported.
    pub fn is_finished(&self) -> bool {
        self.receipts.as_ref().is_some_and(Vec::is_empty)
    }

    /// Returns the number of keys that have been exported completely.
    pub fn get_key_count(&self) -> u64 {
        self.key_count
    }

    /// Returns the next whole commands. Unless the export is finished, they have at least `chunk_bytes`.
    pub fn read_chunk(&mut self, engine: &dyn Engine, chunk_bytes: usize) -> StorageResult<Vec<u8>> {
        let (mut output, end) =
            (Vec::new(), layout::build_keyspace_range(self.replica, Keyspace::User, 0).end);
        while let Some(start) = self.next_key.clone().filter(|_| output.len() < chunk_bytes) {
            let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: Some(self.snapshot) };
            let mut next_key = Ok(None);
            engine.scan_range(scan, &mut |key, value| {
                next_key = self.export_entry((key, value), &mut output, chunk_bytes);
                matches!(next_key, Ok(None))
            })?;
            if matches!(next_key, Ok(None)) {
                self.finish_collection(&mut output)?;
            }
            self.next_key = next_key?;
        }
        if self.next_key.is_none() {
            self.export_receipts(engine, &mut output, chunk_bytes)?;
        }
        Ok(output)
    }

    /// Calls `visit` with the element, if it is one, and the value of each engine entry of `key`, until it returns false.
    fn scan_key(
        &self,
        engine: &dyn Engine,
        key: Key<'_>,
        mut visit: impl FnMut(Option<&[u8]>, &[u8]) -> bool,
    ) -> StorageResult<()> {
        let mut start = Vec::new();
        layout::write_header_key(&mut start, self.replica, key, layout::compute_position(key.name));
        let end = layout::build_prefix_end(&start);
        let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: Some(self.snapshot) };
        engine.scan_range(scan, &mut |engine_key, value| visit(engine_key.get(start.len() + 1..), value))
    }

    fn read_header_value(&self, engine: &dyn Engine, key: Key<'_>) -> StorageResult<Option<Vec<u8>>> {
        let mut header_value = None;
        self.scan_key(engine, key, |element, value| {
            header_value =
                element.is_none().then(|| layout::decode_header(value).map(|header| header.value.to_vec()));
            false
        })?;
        header_value.transpose()
    }

    fn export_receipts(
        &mut self,
        engine: &dyn Engine,
        output: &mut Vec<u8>,
        chunk_bytes: usize,
    ) -> StorageResult<()> {
        if self.receipts.is_none() {
            let mut ids = Vec::new();
            self.scan_key(engine, RECEIPT_INDEX_KEY, |element, value| {
                ids.extend(element.and_then(|element| ReceiptId::decode_element(element, value)));
                true
            })?;
            // The commands of one key must be consecutive.
            ids.sort_by_cached_key(|id| (compute_slot(&id.key), id.key.clone()));
            self.receipts = Some(ids);
        }
        while output.len() < chunk_bytes
            && let Some(id) = self.receipts.as_mut().and_then(Vec::pop)
        {
            let Some(command) = id.export_dead_letter(|key| self.read_header_value(engine, key))? else {
                continue;
            };
            let key = split_arguments(&command)[1];
            self.key_count += u64::from(key != self.dead_letter_key);
            key.clone_into(&mut self.dead_letter_key);
            output.extend_from_slice(&command);
        }
        Ok(())
    }

    /// Returns the key at which a new scan must start, if the current one ends here.
    fn export_entry(
        &mut self,
        (key, value): (&[u8], &[u8]),
        output: &mut Vec<u8>,
        chunk_bytes: usize,
    ) -> StorageResult<Option<Vec<u8>>> {
        let (name, element) = layout::split_object_key(key)?;
        let Some(element) = element else {
            self.finish_collection(output)?;
            if output.len() >= chunk_bytes {
                return Ok(Some(key.to_vec()));
            }
            self.start_key(key, value, output)?;
            return Ok(None);
        };
        let Some(collection) = self.collection.as_mut().filter(|collection| collection.get_name() == name)
        else {
            return Ok(None);
        };
        let header = collection.header.as_header();
        collection.has_field_deadlines |=
            header.object_type == ObjectType::Hash && element >= MEMBER_ELEMENTS.end;
        let elements = match header.ignores_field_deadlines() {
            true => MEMBER_ELEMENTS,
            false => get_exported_elements(header.object_type),
        };
        if !elements.contains(&element) {
            collection.skipped_bytes += key.len() + value.len();
            let is_seek_due = element >= elements.end && collection.skipped_bytes > MAX_SKIPPED_BYTES;
            return Ok(is_seek_due.then(|| layout::build_prefix_end(&collection.header_key)));
        }
        if collection.page.len() >= PAGE_ENTRIES || collection.page_bytes >= PAGE_BYTES {
            collection.export_page(self.tolerates_damage, output)?;
            if output.len() >= chunk_bytes {
                return Ok(Some(key.to_vec()));
            }
        }
        collection.member_count += u64::from(MEMBER_ELEMENTS.contains(&element));
        collection.page_bytes += element.len() + value.len();
        collection.page.push((element.to_vec(), value.to_vec()));
        Ok(None)
    }

    fn start_key(&mut self, header_key: &[u8], value: &[u8], output: &mut Vec<u8>) -> StorageResult<()> {
        let header = layout::decode_header(value)?;
        if header.object_type == ObjectType::String {
            export_header(output, &header_key[layout::NAME_OFFSET..], &header);
            self.key_count += 1;
        } else {
            self.collection = Some(Box::new(OpenCollection {
                header_key: header_key.to_vec(),
                header: OwnedHeader::new(header),
                page: Vec::new(),
                page_bytes: 0,
                member_count: 0,
                has_field_deadlines: false,
                skipped_bytes: 0,
            }));
        }
        Ok(())
    }

    fn finish_collection(&mut self, output: &mut Vec<u8>) -> StorageResult<()> {
        let Some(collection) = &mut self.collection else { return Ok(()) };
        collection.export_page(self.tolerates_damage, output)?;
        let (name, header) = (collection.get_name(), collection.header.as_header());
        if collection.member_count != header.member_count
            && !self.tolerates_damage
            && !collection.has_field_deadlines
        {
            let problem =
                format!("has {} members, expected {}", collection.member_count, header.member_count);
            return Err(build_key_error(name, &problem));
        }
        export_header(output, name, &header);
        (self.collection, self.key_count) = (None, self.key_count + 1);
        Ok(())
    }
}

fn build_key_error(name: &[u8], problem: &str) -> StorageError {
    StorageError::Corrupt(format!(
        "the key \"{}\" {problem}",
        name[..name.len().min(MAX_QUOTED_NAME_BYTES)].escape_ascii()
    ))
}
