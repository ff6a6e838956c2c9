//! The values that a [`crate::Store`] exchanges with the server around it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rushkv_commands::ObjectType;
use rushkv_types::storage::StorageError;
use rushkv_types::{Duration, FeatureVersion, PartitionId, ReplicaId, Version, WallTime};

/// Identifies a request that waits for the store. Tickets are never reused.
pub type Ticket = u64;

/// Calls its argument with the version and the payload of consecutive log entries. It runs inside a job.
pub type PayloadSource = Box<dyn FnOnce(&mut dyn FnMut(Version, &[u8])) + Send>;

/// The committed entries of a replica that its engine may lack.
pub struct UnappliedEntries {
    /// The replica whose engine keys hold the data.
    pub replica: ReplicaId,
    /// The engine holds at least the entries up to this version.
    pub applied_version: Version,
    /// The version of the last entry.
    pub last_version: Version,
    /// Yields the entries after `applied_version`.
    pub payloads: PayloadSource,
}

/// The limits and rates of a store.
#[derive(Clone, Debug)]
pub struct StoreSettings {
    /// The budget of the object cache.
    pub memory_bytes: usize,
    /// A lower budget that another thread may change at any time. A deterministic driver leaves it out.
    pub memory_limit: Option<Arc<AtomicUsize>>,
    /// The largest number of entries in one chunk, which is the unit of eviction inside a collection. At least 2.
    pub chunk_entries: usize,
    /// A collection with at most this many elements is loaded together with its header.
    pub whole_load_elements: usize,
    /// The number of elements in the first page that a request loads from a larger collection. At least 1.
    pub page_elements: usize,
    /// The time between two steps of the expiry sweep while it finds few expired keys.
    pub sweep_interval: Duration,
    /// While it finds any, it shortens that time until a pass over all keys takes this long, as far as loads leave the disk idle.
    pub sweep_pass_duration: Duration,
    /// The number of headers that one step of the expiry sweep reads. At least 1.
    pub sweep_headers: usize,
    /// The time for which the sweep keeps expired hidden records after a commit. Within it, a process must reach a partition
    /// that commits again.
    pub record_grace_period: Duration,
    /// The number of elements that a request may visit on the event loop. A lookup counts as four, and a mutation
    /// as 16. A request or a commit that needs more runs in a job, and delays only its own partition.
    pub max_inline_work: u64,
    /// A request also runs in a job if the arguments of its write or its mutations exceed this size, or if it reads on
    /// after values of this size.
    pub max_inline_bytes: usize,
    /// The most loads that the event loop runs in one turn. A busier turn leaves its queued loads to other threads.
    pub max_inline_loads: usize,
    /// The number of log entries into which the write of a request that ran in a job is divided. At least 2.
    pub fragment_count: usize,
    /// The initial limit of the uncommitted fragments of a write. Other partitions queue behind them.
    pub fragment_window_bytes: usize,
}

impl StoreSettings {
    /// Returns the current budget of the object cache.
    #[inline]
    pub fn get_budget_bytes(&self) -> usize {
        let limit = self.memory_limit.as_ref().map_or(usize::MAX, |limit| limit.load(Ordering::Relaxed));
        self.memory_bytes.min(limit)
    }

    /// Returns the size of the results after which a job of loads ends.
    pub(crate) fn get_max_load_job_bytes(&self) -> usize {
        self.max_inline_bytes.saturating_mul(2)
    }

    /// Returns the size of the loads after which a request that still misses moves to a job.
    pub(crate) fn get_max_inline_load_bytes(&self) -> usize {
        self.max_inline_bytes.saturating_mul(4)
    }

    /// Returns the budget for the loads of all requests on the event loop. Each [`crate::JobMemory`] has an equal one.
    pub fn get_transient_bytes(&self) -> usize {
        (self.memory_bytes / 8).max(self.max_inline_bytes.saturating_mul(8))
    }
}

impl Default for StoreSettings {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            memory_limit: None,
            chunk_entries: 128,
            whole_load_elements: 256,
            page_elements: 64,
            sweep_interval: Duration::from_millis(100),
            sweep_pass_duration: Duration::from_secs(600),
            sweep_headers: 512,
            record_grace_period: Duration::from_secs(30),
            max_inline_work: 16_384,
            max_inline_bytes: 2 << 20,
            max_inline_loads: 32,
            fragment_count: 192,
            fragment_window_bytes: 1 << 20,
        }
    }
}

/// The circumstances in which a request runs.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// A promoted partition that owns all keys of the request.
    pub partition: PartitionId,
    /// The version that a write gets. `None` turns a write into [`Outcome::WriteRefused`].
    pub next_version: Option<Version>,
    /// The feature version of the cluster.
    pub feature_version: FeatureVersion,
    /// The earliest time that may be the true one.
    pub wall_time: WallTime,
    /// See [`rushkv_commands::Environment::latest_wall_time`].
    pub latest_wall_time: WallTime,
    /// See [`rushkv_commands::Environment::is_doubt_new`].
    pub is_doubt_new: bool,
    /// See [`rushkv_commands::Environment::is_doubt_indefinite`].
    pub is_doubt_indefinite: bool,
    /// See [`rushkv_commands::Environment::is_time_unconfirmed`].
    pub is_time_unconfirmed: bool,
    /// The ticket of the previous [`Outcome::Waiting`] of this request. It keeps the loaded data pinned.
    pub ticket: Option<Ticket>,
    /// Run a read against committed plus pending state, like a write.
    pub sees_pending: bool,
    /// Whether the request may exclude others from its partition, as a job or as a write of many mutations.
    pub allows_long_request: bool,
    /// The size of the reply from which a write that runs without a job becomes [`Outcome::WriteRefused`].
    pub write_reply_limit_bytes: Option<usize>,
}

/// The result of one attempt to run a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome<'a> {
    /// The reply depends on committed state only. It needs the lease.
    Read,
    /// The caller must append this payload at [`Call::next_version`], or after the empty entries of
    /// [`rushkv_commands::BatchVersions::Consecutive`], and reply when it commits.
    Write(&'a [u8]),
    /// The reply logs nothing but depends on a pending write. It needs that commit, and the lease.
    WaitForCommit(Version),
    /// Nothing happened and there is no reply. Run the request again after [`StoreEvent::Ready`], before the
    /// next [`crate::Store::finish_turn`]. A ticket that is not used again needs no cleanup.
    Waiting(Ticket),
    /// Nothing happened and there is no reply, because the request must be logged and there is no version, the
    /// partition is inactive, or the reply has reached [`Call::write_reply_limit_bytes`].
    WriteRefused,
    /// Nothing happened and there is no reply, because the request needs [`Call::allows_long_request`].
    LongRequestRefused,
    /// Nothing happened and there is no reply, because the result depends on which clock is correct.
    DoubtfulTime,
}

/// The parameters of [`crate::Store::start_key_scan`].
#[derive(Clone, Debug)]
pub struct KeyScan {
    /// A promoted partition.
    pub partition: PartitionId,
    /// The position at which to start: the slot times 2^32, plus a hash of the key. 0 is the beginning.
    pub cursor: u64,
    /// The approximate number of keys to visit.
    pub key_count: usize,
    /// Keys that do not match this glob are omitted. Matching can be slow, so it belongs in the job.
    pub pattern: Option<Vec<u8>>,
    /// Keys that have expired at this time are omitted.
    pub wall_time: WallTime,
    /// A deadline after `wall_time`, but not after this time, is doubtful.
    pub doubt_end: WallTime,
}

/// One step of a key scan. A scan yields every key that exists from its first to its last step exactly once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyPage {
    /// The keys and their types. There may be none although the scan continues.
    pub keys: Vec<(Vec<u8>, ObjectType)>,
    /// The cursor of the next step, which is below 2^46, or `None` at the end of the partition.
    pub next_cursor: Option<u64>,
    /// The page omits a key that has not expired at the committed time, and that a pending write or another primary
    /// may still keep alive. The caller must discard the page, and repeat the step after [`crate::Store::commit_time`].
    pub needs_time_commit: bool,
    /// The page has a key whose deadline is doubtful. The caller must discard the page, and repeat the step later.
    pub is_time_doubtful: bool,
}

/// A notification for the server. See [`crate::Store::poll_event`].
#[derive(Debug, PartialEq, Eq)]
pub enum StoreEvent {
    /// The request that holds this ticket can run again. It is also sent when its partition is demoted.
    Ready(Ticket),
    /// A step of a key scan finished. It is also sent when the partition has been demoted meanwhile.
    KeysScanned(Ticket, KeyPage),
    /// The sweep found expired keys. Call [`crate::Store::delete_expired_keys`] now if the partition can write.
    KeysExpired(PartitionId),
    /// The sweep found the next deadline of each of these keys. See [`crate::Store::update_deadline_listing`].
    DeadlinesFound(Vec<(Vec<u8>, WallTime)>),
    /// [`crate::Store::load_keys`] has finished.
    KeysLoaded(PartitionId),
    /// An engine read failed. The store must be taken out of service.
    Failed(StorageError),
}

/// The size and the counters of the cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    /// The bytes that the cache and the pending writes occupy.
    pub used_bytes: usize,
    /// The current budget for `used_bytes`.
    pub budget_bytes: usize,
    /// The number of cached objects, including records of absent keys.
    pub object_count: usize,
    /// The committed number of user keys in the partitions that are not backups, and how many of them have an expiry.
    pub key_count: u64,
    /// See `key_count`.
    pub expiring_key_count: u64,
    /// The number of partitions that have a backup's cache.
    pub backup_count: usize,
    /// The number of request attempts that needed no load.
    pub hit_count: u64,
    /// The number of request attempts that started or joined a load.
    pub miss_count: u64,
    /// The number of loads that ran on the event loop.
    pub inline_load_count: u64,
    /// The number of objects and chunks that were evicted.
    pub eviction_count: u64,
    /// The number of keys that the sweep deleted.
    pub swept_key_count: u64,
}
