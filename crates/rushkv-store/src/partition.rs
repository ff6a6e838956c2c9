//! One promoted partition: its cache, its pending writes and its waiting requests.

use std::collections::{BTreeMap, VecDeque};

use rushkv_commands::{Change, Keyspace, Mutation, MutationBuffer};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{PartitionId, ReplicaId, Version, WallTime};
use smallvec::SmallVec;

use crate::cache::Cache;
use crate::load::Load;
use crate::object::Workspace;
use crate::payload::{PartitionState, Payload};
use crate::pin::Horizon;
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

struct PendingWrite {
    version: Version,
    payload: Vec<u8>,
    /// The size of the payload and of its share of the overlays.
    byte_count: usize,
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
}

/// See the module documentation.
pub(crate) struct Partition {
    pub promotion: Promotion,
    /// A placeholder until `is_open`.
    pub cache: Cache,
    pub is_open: bool,
    pub committed_version: Version,
    pub persisted_version: Version,
    /// The last version that has a payload.
    written_version: Version,
    pending_writes: VecDeque<PendingWrite>,
    pending_bytes: usize,
    /// The partition state after all pending writes.
    pub pending_state: PartitionState,
    /// The last pending write clears the partition. Later writes wait for its commit.
    pub is_clear_pending: bool,
    pub waiters: BTreeMap<Ticket, Waiter>,
    /// The requests that wait for the partition to open, or for a pending clear to commit.
    pub blocked_tickets: Vec<Ticket>,
    /// The loads in flight, and the requests that wait for each.
    pub loads: BTreeMap<Load, SmallVec<[Ticket; 2]>>,
    /// The position at which the sweep continues, by keyspace.
    pub sweep_cursors: [u64; 2],
    /// The number of steps of the sweep. They alternate between the keyspaces, so neither delays the other.
    pub sweep_step_count: usize,
    /// The keys that the last step of the sweep found.
    pub expired_keys: Vec<(Keyspace, Vec<u8>)>,
}

impl Partition {
    /// Returns a partition that is not open yet.
    pub fn new(promotion: Promotion, applied_version: Version, last_version: Version) -> Self {
        Self {
            promotion,
            cache: Cache::new(PartitionState::default(), 0, 0),
            is_open: false,
            committed_version: last_version,
            persisted_version: applied_version,
            written_version: last_version,
            pending_writes: VecDeque::new(),
            pending_bytes: 0,
            pending_state: PartitionState::default(),
            is_clear_pending: false,
            waiters: BTreeMap::new(),
            blocked_tickets: Vec::new(),
            loads: BTreeMap::new(),
            sweep_cursors: [0; 2],
            sweep_step_count: 0,
            expired_keys: Vec::new(),
        }
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.cache.get_byte_count() + self.pending_bytes
    }

    #[inline]
    pub fn has_unpersisted_writes(&self) -> bool {
        self.written_version > self.persisted_version
    }

    pub fn get_horizon(&self) -> Horizon {
        match self.waiters.first_key_value() {
            Some((&oldest_ticket, waiter)) => {
                Horizon { persisted_version: waiter.persisted_version, oldest_ticket }
            }
            None => Horizon { persisted_version: self.persisted_version, oldest_ticket: Ticket::MAX },
        }
    }

    pub fn get_last_payload(&self) -> &[u8] {
        &self.pending_writes.back().expect("a write was just staged").payload
    }

    /// Adds a pending write. The header of every user key that it changes must be known.
    pub fn stage_mutations(&mut self, mutations: &MutationBuffer, version: Version, time: WallTime) {
        let (state, mut mutation_count) = (&mut self.pending_state, 0);
        state.time = state.time.max(time);
        for Mutation { key, change } in mutations.iter() {
            mutation_count += 1;
            self.cache.update_object(key, |object| {
                if matches!(change, Change::PutHeader(_) | Change::DeleteHeader) {
                    let old_header =
                        object.get_pending_header().expect("a header is read before it is changed");
                    old_header.inspect(|header| state.count_header(key, header, -1));
                }
                if let Change::PutHeader(header) = &change {
                    state.count_header(key, header, 1);
                }
                object.stage_change(change, version);
            });
        }
        let payload = Payload { state: *state, clears_partition: false, mutations: mutations.as_bytes() };
        self.push_pending_write(version, payload, mutation_count);
    }

    /// Adds a pending write that deletes all user keys.
    pub fn stage_clear(&mut self, version: Version, time: WallTime) {
        let time = self.pending_state.time.max(time);
        self.pending_state =
            PartitionState { time, key_count: 0, expiring_key_count: 0, ..self.pending_state };
        let payload = Payload { state: self.pending_state, clears_partition: true, mutations: &[] };
        self.push_pending_write(version, payload, 0);
        self.is_clear_pending = true;
    }

    /// Applies the pending writes up to `version` to the committed state.
    pub fn commit_version(&mut self, version: Version, workspace: &mut Workspace) {
        self.committed_version = self.committed_version.max(version);
        while let Some(write) = self.pending_writes.pop_front_if(|write| write.version <= version) {
            self.pending_bytes -= write.byte_count;
            self.cache
                .commit_payload(&write.payload, write.version, workspace)
                .expect("the store encoded the payload");
        }
        self.is_clear_pending &= !self.pending_writes.is_empty();
    }

    fn push_pending_write(&mut self, version: Version, payload: Payload<'_>, mutation_count: usize) {
        let last_version = self.written_version.max(self.committed_version);
        assert!(version > last_version, "version {version} does not follow version {last_version}");
        assert!(!self.is_clear_pending, "version {version} follows a pending clear");
        let payload = payload.encode_payload();
        let byte_count = 2 * payload.len() + mutation_count * OVERLAY_BYTES_PER_MUTATION;
        self.written_version = version;
        self.pending_bytes += byte_count;
        self.pending_writes.push_back(PendingWrite { version, payload, byte_count });
    }
}

/// Builds the cache of a new primary in a job. The unapplied `payloads` become partial knowledge, without a read.
pub(crate) fn build_cache(
    engine: &dyn Engine,
    (replica, applied_version): (ReplicaId, Version),
    payloads: PayloadSource,
    hash_seed: u64,
    chunk_entries: usize,
) -> StorageResult<Cache> {
    // The engine may be ahead of `applied_version`. The replay then repeats writes, which is harmless.
    let stored_state = engine.get_value(&layout::build_state_key(replica))?;
    let stored_state = stored_state.as_deref().map(Payload::decode_payload).transpose()?;
    let mut cache =
        Cache::new(stored_state.map(|payload| payload.state).unwrap_or_default(), applied_version, hash_seed);
    let mut workspace = Workspace { chunk_entries, ..Workspace::default() };
    let mut result = Ok(());
    payloads(&mut |version, payload| {
        if result.is_ok() && !payload.is_empty() {
            result = cache.commit_payload(payload, version, &mut workspace);
        }
    });
    result.map(|()| cache)
}
