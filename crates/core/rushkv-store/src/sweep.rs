//! One step of the expiry sweep, which runs in a job. It reads headers and elements from one snapshot.

use rushkv_commands::{
    Change, FieldPurge, HashAudit, HashRepair, Header, Key, Keyspace, MutationBuffer, ObjectType,
};
use rushkv_types::storage::{Engine, Scan, SnapshotId, StorageResult};
use rushkv_types::{ReplicaId, Version, WallTime};

use crate::cache::Cache;
use crate::layout;
use crate::object::OwnedHeader;
use crate::payload::PartitionState;
use crate::scan::{HeaderScan, MAX_STEP_BYTES, find_step_end, read_snapshot, scan_headers};

/// A step of the sweep ends once it has read this many bytes per requested header.
const SWEEP_BYTES_PER_HEADER: usize = 512;
/// The event loop deletes the expired keys of a step in one turn, at 1 to 2 µs each.
const MAX_EXPIRED_KEYS_PER_STEP: usize = 128;
/// The same limit for the mutations that delete expired fields. It allows for about 1,000 short ones.
const MAX_PURGE_BYTES_PER_STEP: usize = if cfg!(test) { 4 << 10 } else { 128 << 10 };
/// The first pass after a promotion starts at the first key if it has at most this many steps.
const MAX_ORDERED_STEP_COUNT: u64 = 40;

/// What the sweep does with a key.
pub(crate) enum Cleanup {
    Deletion,
    Purge(FieldPurge),
    Repair(HashRepair),
    /// Release 0.4.0 has deleted the header of a damaged hash, and left some of its elements.
    OrphanDeletion,
}

/// A key that has expired in the engine, has expired fields there, or is a damaged hash.
pub(crate) struct ExpiredKey {
    pub keyspace: Keyspace,
    pub name: Vec<u8>,
    /// The version of the stored header, or [`Version::NONE`] without one.
    pub version: Version,
    pub cleanup: Cleanup,
}

impl ExpiredKey {
    pub fn get_key(&self) -> Key<'_> {
        Key { keyspace: self.keyspace, name: &self.name }
    }

    pub fn is_damaged(&self) -> bool {
        matches!(self.cleanup, Cleanup::Repair(_) | Cleanup::OrphanDeletion)
    }
}

/// The parameters of one step.
#[derive(Clone, Copy)]
pub(crate) struct SweepStep {
    pub replica: ReplicaId,
    pub keyspace: Keyspace,
    pub cursor: u64,
    /// If present, the step ignores `cursor`, and starts after this many 65,536ths of the stored bytes.
    pub start_fraction: Option<u16>,
    /// The step reads about this many headers at most.
    pub header_count: usize,
    /// The latest deadline that has passed.
    pub time: WallTime,
    /// Whether each hash with deadlines is compared with all its elements.
    pub audits_hashes: bool,
    /// Whether the page has the deadlines that have not passed.
    pub lists_deadlines: bool,
}

/// The result of one step.
pub(crate) struct SweepPage {
    pub keyspace: Keyspace,
    /// Each with its stored header. The cache may know of later writes to them.
    pub expired_keys: Vec<(ExpiredKey, Option<OwnedHeader>)>,
    /// The names of other keys, each with its next stored deadline.
    pub deadlines: Vec<(Vec<u8>, WallTime)>,
    /// The number of headers that were read.
    pub header_count: usize,
    /// The position of the next step, which is 0 after the last key.
    pub next_cursor: u64,
}

/// Appends the deletion of the elements of `key` at `version`, if `cache` knows that the key is absent, or a string that has not
/// expired at `time`. Neither has elements, so the write changes no value.
#[cold]
pub(crate) fn push_orphan_deletion(
    cache: &Cache,
    key: Key<'_>,
    (version, time): (Version, WallTime),
    mutations: &mut MutationBuffer,
) {
    let header = match cache.find_object(key) {
        Some(object) => object.get_pending_header().ok(),
        None => cache.is_complete(key.keyspace).then_some(None),
    };
    // The change feed takes a write without a header for a deletion.
    let header_change = match header {
        Some(None) => Change::DeleteHeader,
        Some(Some(header)) if header.object_type == ObjectType::String && !header.is_expired(time) => {
            Change::PutHeader(Header { version, ..header })
        }
        _ => return,
    };
    mutations.push_change(key, Change::ClearElements { element_count: 0 });
    mutations.push_change(key, header_change);
}

pub(crate) fn find_expired_keys(engine: &dyn Engine, mut step: SweepStep) -> StorageResult<SweepPage> {
    if let Some(fraction) = step.start_fraction {
        let SweepStep { replica, keyspace, .. } = step;
        let range = layout::build_keyspace_range(replica, keyspace, 0);
        let byte_count =
            ((engine.estimate_size(&range.start, &range.end) * u64::from(fraction)) >> u16::BITS) as usize;
        let build_key = |position| layout::build_keyspace_range(replica, keyspace, position).start;
        let scan = HeaderScan { keyspace, cursor: 0, header_count: 0, byte_count };
        step.cursor = find_step_end(engine, &range.start, build_key, scan).unwrap_or(0);
    }
    read_snapshot(engine, |snapshot| {
        let purge_bytes = MAX_PURGE_BYTES_PER_STEP;
        StepReader { engine, snapshot, step, purge_bytes, element_bytes: 0, expired_keys: Vec::new() }
            .read_page()
    })
}

struct StepReader<'a> {
    engine: &'a dyn Engine,
    snapshot: SnapshotId,
    step: SweepStep,
    /// The size of the purges that the step may still add.
    purge_bytes: usize,
    /// The size of the elements that it has read.
    element_bytes: usize,
    expired_keys: Vec<(ExpiredKey, Option<OwnedHeader>)>,
}

impl StepReader<'_> {
    fn read_page(mut self) -> StorageResult<SweepPage> {
        let SweepStep { replica, keyspace, cursor, header_count, .. } = self.step;
        let scan =
            HeaderScan { keyspace, cursor, header_count, byte_count: header_count * SWEEP_BYTES_PER_HEADER };
        let (engine, snapshot) = (self.engine, self.snapshot);
        let (mut header_count, mut result, mut damaged_keys) = (0, Ok(()), Vec::new());
        let mut deadlines = Vec::new();
        let visit_header = |_, name: &[u8], header: Header<'_>| {
            header_count += 1;
            if self.step.lists_deadlines && !header.is_expired(self.step.time) {
                deadlines.extend(header.get_next_deadline().map(|deadline| (name.to_vec(), deadline)));
            }
            if result.is_ok() {
                result = self.visit_header(Key { keyspace, name }, header);
            }
            self.expired_keys.len() < MAX_EXPIRED_KEYS_PER_STEP
                && self.purge_bytes > 0
                && self.element_bytes < MAX_STEP_BYTES
        };
        // The audit repeats its pass for the keys beyond this limit.
        let visit_damaged_hash = |header_key: &[u8]| {
            if damaged_keys.len() < MAX_EXPIRED_KEYS_PER_STEP
                && damaged_keys.last().is_none_or(|last_key| last_key != header_key)
            {
                damaged_keys.push(header_key.to_vec());
            }
        };
        let next_cursor = scan_headers(engine, (replica, snapshot), scan, visit_header, visit_damaged_hash)?;
        result?;
        for header_key in damaged_keys.iter().filter(|_| keyspace == Keyspace::User) {
            self.visit_damaged_hash(header_key)?;
        }
        let Self { expired_keys, .. } = self;
        Ok(SweepPage {
            keyspace,
            expired_keys,
            deadlines,
            header_count,
            next_cursor: next_cursor.unwrap_or(0),
        })
    }

    fn visit_header(&mut self, key: Key<'_>, header: Header<'_>) -> StorageResult<()> {
        if header.is_expired(self.step.time) {
            self.push_key(key.name, Some(header), Cleanup::Deletion);
            return Ok(());
        }
        if header.object_type != ObjectType::Hash || header.value.is_empty() || key.keyspace != Keyspace::User
        {
            return Ok(());
        }
        let mut header_key = Vec::new();
        layout::write_header_key(&mut header_key, self.step.replica, key, layout::compute_position(key.name));
        if self.step.audits_hashes {
            let mut audit = HashAudit::default();
            self.visit_all_elements(&header_key, |element, _| audit.visit_element(element))?;
            if !audit.matches_header(&header) {
                return self.push_repair(&header_key, header);
            }
        }
        let Some(mut purge) = FieldPurge::new(key, header, self.step.time, self.purge_bytes) else {
            return Ok(());
        };
        let range = purge.get_element_range();
        let [start, end] =
            [range.start, range.end].map(|bound| layout::build_element_key(&header_key, &bound));
        self.scan_range(&start, &end, |key, _| purge.visit_element(&key[header_key.len() + 1..]))?;
        if !purge.is_consistent() {
            return self.push_repair(&header_key, header);
        }
        self.purge_bytes = purge.get_remaining_bytes();
        self.push_key(key.name, Some(header), Cleanup::Purge(purge));
        Ok(())
    }

    fn visit_damaged_hash(&mut self, header_key: &[u8]) -> StorageResult<()> {
        let mut stored_header = None;
        self.scan_range(header_key, &layout::build_element_key(header_key, &[]), |_, value| {
            stored_header = Some(value.to_vec());
            false
        })?;
        match stored_header.as_deref().map(layout::decode_header).transpose()? {
            Some(header) if header.object_type == ObjectType::Hash => {
                if !header.is_expired(self.step.time) {
                    self.push_repair(header_key, header)?;
                }
            }
            header => self.push_key(&header_key[layout::NAME_OFFSET..], header, Cleanup::OrphanDeletion),
        }
        Ok(())
    }

    fn push_repair(&mut self, header_key: &[u8], header: Header<'_>) -> StorageResult<()> {
        let mut repair = HashRepair::new(&header);
        self.visit_all_elements(header_key, |element, value| repair.visit_element(element, value))?;
        self.push_key(&header_key[layout::NAME_OFFSET..], Some(header), Cleanup::Repair(repair));
        Ok(())
    }

    fn push_key(&mut self, name: &[u8], header: Option<Header<'_>>, cleanup: Cleanup) {
        let (keyspace, name) = (self.step.keyspace, name.to_vec());
        let version = header.map_or(Version::NONE, |header| header.version);
        self.expired_keys
            .push((ExpiredKey { keyspace, name, version, cleanup }, header.map(OwnedHeader::new)));
    }

    fn visit_all_elements(
        &mut self,
        header_key: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> StorageResult<()> {
        let start = layout::build_element_key(header_key, &[]);
        self.scan_range(&start, &layout::build_prefix_end(header_key), |key, value| {
            visit(&key[start.len()..], value);
            true
        })
    }

    /// Every read of a step besides that of its headers goes through here.
    fn scan_range(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> StorageResult<()> {
        let scan = Scan { start, end, is_reverse: false, snapshot: Some(self.snapshot) };
        self.engine.scan_range(scan, &mut |key, value| {
            self.element_bytes += key.len() + value.len();
            visit(key, value)
        })
    }
}

/// The progress of the sweep in one partition since its promotion.
#[derive(Default)]
pub(crate) struct SweepProgress {
    /// The position at which it continues, by keyspace.
    pub cursors: [u64; 2],
    /// A whole pass has found no damaged hash. Only another primary can damage one.
    pub is_audited: bool,
    /// The current pass has found a damaged hash, or has omitted the first keys.
    is_audit_incomplete: bool,
    /// The last version that another primary may have written.
    inherited_version: Option<Version>,
    /// The engine has that version, so a step sees all damage.
    can_audit: bool,
    has_started: bool,
}

impl SweepProgress {
    /// Returns whether `keyspace` may have keys to clean up. A damaged hash may not count as an expiring key in `state`.
    pub fn needs_pass(&self, keyspace: Keyspace, state: &PartitionState) -> bool {
        state.get_expiring_count(keyspace) > 0
            || (keyspace == Keyspace::User && !self.is_audited && self.can_audit)
    }

    /// Call this before each step, with the committed `state`.
    pub fn update_audit(
        &mut self,
        state: &PartitionState,
        committed_version: Version,
        persisted_version: Version,
    ) {
        self.can_audit = persisted_version >= *self.inherited_version.get_or_insert(committed_version);
        self.is_audited |= state.key_count == 0;
    }

    /// Returns whether the next step of the user keys starts at a random position. Otherwise changes of primary that are more
    /// frequent than passes would keep the sweep from the last keys. `step_count` is the length of a pass.
    pub fn take_random_start(&mut self, step_count: u64) -> bool {
        let is_random =
            !std::mem::replace(&mut self.has_started, true) && step_count > MAX_ORDERED_STEP_COUNT;
        self.is_audit_incomplete |= is_random;
        is_random
    }

    pub fn record_page(&mut self, page: &SweepPage) {
        self.cursors[page.keyspace as usize] = page.next_cursor;
        self.is_audit_incomplete |=
            !self.can_audit || page.expired_keys.iter().any(|(key, _)| key.is_damaged());
        if page.keyspace == Keyspace::User && page.next_cursor == 0 {
            self.is_audited = !std::mem::take(&mut self.is_audit_incomplete);
        }
    }
}
