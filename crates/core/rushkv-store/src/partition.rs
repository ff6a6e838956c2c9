//! One partition that is promoted or has a backup's cache: its cache, its pending writes and its waiting requests.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rushkv_commands::{Change, Mutation, MutationBuffer};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{PartitionId, ReplicaId, Version, WallTime};
use smallvec::SmallVec;

use crate::cache::{Cache, KeyHash};
use crate::fragments::FragmentJoiner;
use crate::load::{Load, Loaded};
use crate::load_memory::{LoadCharge, PinnedLoads};
use crate::object::Workspace;
use crate::payload::{Mode, PartitionState, Payload};
use crate::pin::Horizon;
use crate::store::{Execution, PREFETCH_KEYS, prefetch_writes};
use crate::sweep::{ExpiredKey, SweepProgress};
use crate::{PayloadSource, Ticket, layout};

/// An estimate of the overlay memory of one mutation, without its keys and values.
const OVERLAY_BYTES_PER_MUTATION: usize = 160;

/// Identifies one promotion of a partition, so that the jobs of an earlier one are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Promotion {
    pub partition: PartitionId,
    pub replica: ReplicaId,
    pub generation: u64,
}

/// A write that is logged but not yet in the cache.
pub(crate) struct PendingWrite {
    pub version: Version,
    pub payload: Vec<u8>,
    /// The first and the last key, for prefetching. A native write ends with its exactly-once record.
    pub key_hashes: [Option<KeyHash>; 2],
    /// The size of the payload and of its share of the overlays.
    byte_count: usize,
    /// The cost of applying it to the cache. See [`crate::StoreSettings::max_inline_work`].
    work_units: u64,
}

impl PendingWrite {
    /// Returns the partition state after this write.
    pub fn decode_state(&self) -> PartitionState {
        Payload::decode_payload(&self.payload).expect("a staged payload is valid").state
    }
}

/// The cost of staging and committing a mutation.
pub(crate) const WORK_UNITS_PER_MUTATION: u64 = 16;
/// The cost of only committing one.
const WORK_UNITS_PER_COMMITTED_MUTATION: u64 = 6;

/// Returns whether `mutations` are too many for the event loop.
#[inline]
pub(crate) fn is_large_write(mutations: &MutationBuffer, max_inline_work: u64) -> bool {
    let max_count = (max_inline_work / WORK_UNITS_PER_MUTATION) as usize;
    mutations.as_bytes().len() > max_count && mutations.iter().nth(max_count).is_some()
}

/// A write that gets no overlays, because later writes wait for its commit.
pub(crate) struct PreparedWrite {
    pub payload: Vec<u8>,
    pub state: PartitionState,
    pub is_large: bool,
}

impl PreparedWrite {
    /// Takes the bytes of `mutations`, which follow the pending writes of `cache`. Those have resulted in `state`.
    pub fn new(cache: &Cache, state: PartitionState, mutations: &mut MutationBuffer) -> Self {
        let state = Self::count_headers(cache, state, mutations);
        let (prefix, mut payload) = (state.encode_value(), mutations.take_bytes());
        payload.reserve_exact(prefix.len());
        payload.splice(..0, prefix);
        Self { payload, state, is_large: true }
    }

    /// Returns `state` after `mutations`.
    fn count_headers(cache: &Cache, mut state: PartitionState, mutations: &MutationBuffer) -> PartitionState {
        let mut written_headers = BTreeMap::new();
        for Mutation { key, change } in mutations.iter() {
            let header = match change {
                Change::PutHeader(header) => Some(header),
                Change::DeleteHeader => None,
                _ => continue,
            };
            let old_header =
                written_headers.insert(key, header).unwrap_or_else(|| cache.find_pending_header(key));
            old_header.inspect(|header| state.count_header(key, header, -1));
            header.inspect(|header| state.count_header(key, header, 1));
        }
        state
    }
}

/// A live ticket. It lives from its first wait until the end of the turn in which it was last reported ready.
pub(crate) struct Waiter {
    /// The persisted version when the ticket was issued.
    pub persisted_version: Version,
    /// The number of loads or other events that the request still waits for.
    pub wait_count: usize,
    /// The number of times that the request has waited.
    pub attempt_count: u32,
    /// The seed of its first attempt. A random command must choose the same elements after they are loaded.
    pub seed: Option<u64>,
    /// The result of the request, if a job has executed it.
    pub execution: Option<Box<Execution>>,
    /// A committed read had no usable result, so later jobs of the request see pending writes.
    pub has_failed_committed_read: bool,
}

/// See the module documentation.
pub(crate) struct Partition {
    pub promotion: Promotion,
    /// Tells the jobs of this promotion that the engine may no longer match the cache.
    pub is_demoted: Arc<AtomicBool>,
    /// The ticket of the last request that was offloaded, and the flag that cancels its job.
    pub cancellation: Option<(Ticket, Arc<AtomicBool>)>,
    /// The job that has the cache ignores pending writes.
    pub has_committed_read: bool,
    /// A placeholder until `is_open`. It has the state with which a job will return the cache, except at a promotion.
    pub cache: Cache,
    pub is_open: bool,
    /// The size of the cache while a job has it.
    offloaded_bytes: usize,
    /// The loads that finished while the partition was closed.
    pub deferred_loads: Vec<(Load, Loaded, LoadCharge)>,
    pub pinned_loads: PinnedLoads,
    pub committed_version: Version,
    pub persisted_version: Version,
    /// The last version that has a payload.
    pub written_version: Version,
    pending_writes: VecDeque<PendingWrite>,
    pending_bytes: usize,
    /// The partition state after all pending writes.
    pub pending_state: PartitionState,
    /// The last pending write has no overlays: it is large, or clears the partition. Later writes wait for it.
    is_exclusive_pending: bool,
    /// The first fragments of a write are being logged. Later writes wait for it.
    pub is_fragmenting: bool,
    /// Writes wait for [`crate::Store::record_forced_recovery`].
    pub has_unchecked_recovery: bool,
    pub waiters: BTreeMap<Ticket, Waiter>,
    /// The requests that wait for [`Self::is_writable`].
    pub blocked_tickets: Vec<Ticket>,
    /// The reads of committed state that wait for `is_open`.
    pub blocked_read_tickets: Vec<Ticket>,
    /// The loads in flight, and the requests that wait for each.
    pub loads: BTreeMap<Load, SmallVec<[Ticket; 2]>>,
    pub sweep: SweepProgress,
    pub record_horizon: crate::record_horizon::RecordHorizon,
    /// The keys that the last step of the sweep found.
    pub expired_keys: Vec<ExpiredKey>,
    /// Present until a backup's cache is promoted.
    pub backup_joiner: Option<FragmentJoiner>,
}

impl Partition {
    /// Returns a partition that is not open yet.
    pub fn new(promotion: Promotion, applied_version: Version, last_version: Version) -> Self {
        Self {
            promotion,
            is_demoted: Arc::default(),
            cancellation: None,
            has_committed_read: false,
            cache: Cache::new(PartitionState::default(), Version::NONE, 0),
            is_open: false,
            offloaded_bytes: 0,
            deferred_loads: Vec::new(),
            pinned_loads: PinnedLoads::default(),
            committed_version: last_version,
            persisted_version: applied_version,
            written_version: last_version,
            pending_writes: VecDeque::new(),
            pending_bytes: 0,
            pending_state: PartitionState { mode: Mode::Unknown, ..PartitionState::default() },
            is_exclusive_pending: false,
            is_fragmenting: false,
            has_unchecked_recovery: false,
            waiters: BTreeMap::new(),
            blocked_tickets: Vec::new(),
            blocked_read_tickets: Vec::new(),
            loads: BTreeMap::new(),
            sweep: SweepProgress::default(),
            record_horizon: Default::default(),
            expired_keys: Vec::new(),
            backup_joiner: None,
        }
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.cache.get_byte_count() + self.offloaded_bytes + self.pending_bytes
    }

    #[inline]
    pub fn has_unpersisted_writes(&self) -> bool {
        self.written_version > self.persisted_version
    }

    #[inline]
    pub fn is_backup(&self) -> bool {
        self.backup_joiner.is_some()
    }

    /// Returns whether a request that sees pending writes can run.
    #[inline]
    pub fn is_writable(&self) -> bool {
        self.is_open && !self.is_exclusive_pending && !self.is_fragmenting && !self.has_unchecked_recovery
    }

    pub fn get_horizon(&self) -> Horizon {
        match self.waiters.first_key_value() {
            Some((&oldest_ticket, waiter)) => {
                Horizon { persisted_version: waiter.persisted_version, oldest_ticket }
            }
            None => Horizon { persisted_version: self.persisted_version, oldest_ticket: Ticket::MAX },
        }
    }

    #[inline]
    pub fn iter_pending_writes(&self) -> impl Iterator<Item = &PendingWrite> {
        self.pending_writes.iter()
    }

    /// Returns [`Version::MAX`] if no write is pending.
    pub fn get_first_pending_version(&self) -> Version {
        self.pending_writes.front().map_or(Version::MAX, |write| write.version)
    }

    /// Cancels the job of a committed read once a write that it ignores has committed.
    #[inline]
    pub fn cancel_outdated_read(&self) {
        if self.has_committed_read && self.get_first_pending_version() <= self.committed_version {
            self.cancellation.iter().for_each(|(_, flag)| flag.store(true, Ordering::SeqCst));
        }
    }

    /// Returns the state after the committed writes, also while a job has the cache.
    pub fn get_committed_state(&self) -> PartitionState {
        let writes = self.pending_writes.iter().take_while(|write| write.version <= self.committed_version);
        writes.last().map_or(self.cache.state, PendingWrite::decode_state)
    }

    pub fn get_last_payload(&self) -> &[u8] {
        &self.pending_writes.back().expect("a write was just staged").payload
    }

    /// Closes the partition, and returns its cache for a job.
    pub fn take_cache(&mut self) -> Box<Cache> {
        assert!(self.is_open, "partition {} is closed twice", self.promotion.partition);
        let placeholder = Cache::new(self.cache.state, Version::NONE, 0);
        (self.is_open, self.offloaded_bytes) = (false, self.cache.get_byte_count());
        Box::new(std::mem::replace(&mut self.cache, placeholder))
    }

    /// Opens the partition with the cache that a job has built or returned.
    pub fn install_cache(&mut self, cache: Cache) {
        if self.pending_writes.is_empty() {
            self.pending_state = cache.state;
        }
        (self.cache, self.is_open, self.offloaded_bytes) = (cache, true, 0);
    }

    /// Adds a pending write. The header of every user key that it changes must be known.
    pub fn stage_mutations(
        &mut self,
        mutations: &MutationBuffer,
        version: Version,
        time: WallTime,
        workspace: &mut Workspace,
    ) {
        let (state, mut mutation_count, mut key_hashes) = (&mut self.pending_state, 0, [None; 2]);
        state.time = state.time.max(time);
        let mut remaining = mutations.iter().peekable();
        while let Some(&Mutation { key, .. }) = remaining.peek() {
            key_hashes[usize::from(mutation_count > 0)] = Some(self.cache.hash_key(key));
            self.cache.update_object(key, |object| {
                let encoding =
                    (mutation_count == 0 && object.overlay.is_none()).then(|| mutations.as_bytes());
                while let Some(Mutation { change, .. }) = remaining.next_if(|next| next.key == key) {
                    mutation_count += 1;
                    if matches!(change, Change::PutHeader(_) | Change::DeleteHeader) {
                        let old_header =
                            object.get_pending_header().expect("a header is read before it is changed");
                        old_header.inspect(|header| state.count_header(key, header, -1));
                    }
                    if let Change::PutHeader(header) = &change {
                        state.count_header(key, header, 1);
                    }
                    object.get_or_create_overlay(workspace).stage_change(change, version, encoding);
                }
            });
        }
        let mut payload = workspace.take_payload_buffer();
        Payload { state: *state, clears_partition: false, mutations: mutations.as_bytes() }
            .encode_into(&mut payload);
        let byte_count = 2 * payload.len() + mutation_count * OVERLAY_BYTES_PER_MUTATION;
        let work_units = mutation_count as u64 * WORK_UNITS_PER_COMMITTED_MUTATION;
        self.push_pending_write(PendingWrite { version, payload, key_hashes, byte_count, work_units });
    }

    /// Adds a pending write that deletes all user keys.
    /// `mutations` may change only hidden keys.
    pub fn stage_clear(&mut self, version: Version, time: WallTime, mutations: &MutationBuffer) {
        let time = self.pending_state.time.max(time);
        let state = PartitionState { time, key_count: 0, expiring_key_count: 0, ..self.pending_state };
        let state = PreparedWrite::count_headers(&self.cache, state, mutations);
        let payload =
            Payload { state, clears_partition: true, mutations: mutations.as_bytes() }.encode_payload();
        self.stage_exclusive_write(version, PreparedWrite { payload, state, is_large: false });
    }

    pub fn stage_exclusive_write(&mut self, version: Version, write: PreparedWrite) {
        let PreparedWrite { payload, state, is_large } = write;
        let (byte_count, work_units) = (payload.len(), if is_large { u64::MAX } else { 0 });
        self.push_pending_write(PendingWrite {
            version,
            payload,
            key_hashes: [None; 2],
            byte_count,
            work_units,
        });
        (self.pending_state, self.is_exclusive_pending) = (state, true);
    }

    /// Adds the write that takes effect with a backup's committed `entry`. A job applies one that exceeds either limit.
    pub fn stage_backup_entry(
        &mut self,
        version: Version,
        entry: Vec<u8>,
        max_work_units: u64,
        max_bytes: usize,
    ) -> StorageResult<()> {
        assert_eq!(version, self.committed_version + 1, "a backup's cache skips an entry");
        let payload =
            match self.backup_joiner.as_mut().expect("the partition is a backup").push_entry(&entry)? {
                None => return Ok(()),
                Some(Cow::Borrowed(_)) => entry,
                Some(Cow::Owned(joined)) => joined,
            };
        let decoded = Payload::decode_payload(&payload)?;
        let mut work_units = if payload.len() > max_bytes { u64::MAX } else { 0 };
        let mut mutations = decoded.iter_mutations();
        while work_units <= max_work_units && mutations.next().transpose()?.is_some() {
            work_units += WORK_UNITS_PER_COMMITTED_MUTATION;
        }
        drop(mutations);
        let byte_count = payload.len();
        self.pending_state = decoded.state;
        self.push_pending_write(PendingWrite {
            version,
            payload,
            key_hashes: [None; 2],
            byte_count,
            work_units,
        });
        Ok(())
    }

    /// Applies the committed pending writes to the cache, if the partition is open, until they would exceed
    /// `max_work_units`. Returns the remaining ones, which a job must apply before anything else uses the cache.
    #[inline]
    pub fn apply_committed_writes(
        &mut self,
        workspace: &mut Workspace,
        max_work_units: u64,
    ) -> Vec<PendingWrite> {
        let (mut remaining_writes, mut work_units, mut applied_count) = (Vec::new(), 0_u64, 0_usize);
        while self.is_open
            && let Some(write) =
                self.pending_writes.pop_front_if(|write| write.version <= self.committed_version)
        {
            self.pending_bytes -= write.byte_count;
            self.is_exclusive_pending &= !self.pending_writes.is_empty();
            work_units = work_units.saturating_add(write.work_units);
            if work_units > max_work_units {
                remaining_writes.push(write);
                continue;
            }
            self.cache
                .commit_payload(&write.payload, write.version, workspace)
                .expect("the store encoded the payload");
            workspace.recycle_payload(write.payload);
            applied_count += 1;
            // `Store::prefetch_commits` covers only the first writes.
            if applied_count.is_multiple_of(PREFETCH_KEYS) {
                prefetch_writes(self.pending_writes.iter().map(|write| (&*self, write)));
            }
        }
        remaining_writes
    }

    #[inline]
    fn push_pending_write(&mut self, write: PendingWrite) {
        let (version, last_version) = (write.version, self.written_version.max(self.committed_version));
        assert!(version > last_version, "version {version} does not follow version {last_version}");
        assert!(!self.is_exclusive_pending, "version {version} follows a pending exclusive write");
        self.written_version = version;
        self.pending_bytes += write.byte_count;
        if self.pending_writes.is_empty() {
            // The ring buffer restarts at its first slot, which is more likely to be in the processor's cache.
            self.pending_writes.clear();
        }
        self.pending_writes.push_back(write);
    }
}

/// Returns an empty cache for `replica`. The engine may be ahead of `applied_version`; a replay from that version
/// then repeats writes, which is harmless.
pub(crate) fn open_cache(
    engine: &dyn Engine,
    replica: ReplicaId,
    applied_version: Version,
    hash_seed: u64,
) -> StorageResult<Cache> {
    Ok(Cache::new(read_stored_state(engine, replica)?, applied_version, hash_seed))
}

pub(crate) fn read_stored_state(engine: &dyn Engine, replica: ReplicaId) -> StorageResult<PartitionState> {
    let stored_state = engine.get_value(&layout::build_state_key(replica))?;
    let stored_state = stored_state.as_deref().map(Payload::decode_payload).transpose()?;
    Ok(stored_state.map(|payload| payload.state).unwrap_or_default())
}

/// Applies the committed `payloads`. They become partial knowledge, without a read.
pub(crate) fn replay_payloads(
    cache: &mut Cache,
    payloads: PayloadSource,
    workspace: &mut Workspace,
) -> StorageResult<()> {
    let (mut joiner, mut result) = (FragmentJoiner::default(), Ok(()));
    let mut replay_entry = |version, entry: &[u8]| match joiner.push_entry(entry)? {
        Some(payload) => cache.commit_payload(&payload, version, workspace),
        None => Ok(()),
    };
    payloads(&mut |version, entry| {
        if result.is_ok() {
            result = replay_entry(version, entry);
        }
    });
    result
}
