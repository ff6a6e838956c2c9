//! The policy values of the readers of the retained log.

pub(super) mod feed {
    use rushkv_types::Duration;

    /// The least time between two replies with writes on one connection, so that each covers many commits.
    pub const REPLY_INTERVAL: Duration = Duration::from_millis(2);
    /// The event loop reads at most about this many bytes of entries for one reply. A job reads a larger backlog.
    pub const MAX_INLINE_BYTES: u64 = 256 << 10;
    /// A job ends with the write that reaches this size.
    pub const MAX_JOB_BYTES: usize = 2 << 20;
    /// The most partitions of one job.
    pub const MAX_JOB_PARTITIONS: usize = 64;
    /// The most jobs of all consumers. It bounds their share of the memory, the disk and the workers.
    pub const MAX_JOB_COUNT: usize = 2;
}

pub(super) mod transfer {
    /// The event loop reads at most this many bytes of entries for one request. A job reads a larger backlog.
    pub const MAX_INLINE_BYTES: u64 = 64 << 10;
    /// The largest size at which a page or a batch of the log may end.
    pub const MAX_READ_BYTES: u32 = 4 << 20;
}

pub(super) mod archive {
    use rushkv_types::Duration;

    /// The uncompressed size of a page, and the largest of a log object.
    pub const OBJECT_BYTES: usize = 4 << 20;
    /// The most concurrent listings and uploads of logs.
    pub const MAX_JOB_COUNT: usize = 8;
    /// The most concurrent snapshots. Each keeps overwritten data on disk, and their pages take cores from requests.
    pub const MAX_SNAPSHOT_COUNT: usize = 1;
    /// The uncompressed bytes per second of all snapshots of a server while one of its partitions has none, which takes five minutes
    /// for 10 GB. A later snapshot only shortens restores, so it is slower.
    pub const FIRST_SNAPSHOT_RATE: f64 = 32e6;
    pub const SNAPSHOT_RATE: f64 = 8e6;
    /// A partition gets a new snapshot when the log since the last one exceeds both that and this size, or has this many
    /// objects. That bounds the time of a restore, and of the listing by a new primary.
    pub const MIN_SNAPSHOT_LOG_BYTES: u64 = 16 << 20;
    pub const MAX_SNAPSHOT_LOG_COUNT: usize = 10_000;
    pub const PRUNES_PER_RETENTION: u64 = 16;
    /// A primary compares its chain with a listing of the store after this many intervals, but at most this often.
    pub const ROUNDS_PER_CHECK: u32 = 30;
    pub const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(10);
    /// The status reports a lag that exceeds two intervals by this much, and a gap for this long.
    pub const REPORTED_LAG_MARGIN: Duration = Duration::from_secs(10);
    pub const GAP_REPORT_DURATION: Duration = Duration::from_secs(3_600);
    /// A period is not restorable if the times of its writes differ from the primary's clock by more.
    pub const MAX_TIME_ERROR_MS: u64 = 1_000;
    /// A round starts early after half of the size that the log is sure to retain, but at least after this.
    pub const MIN_EARLY_ROUND_BYTES: u64 = 64 << 10;
    pub const MAX_ERROR_BYTES: usize = 400;
    pub const PROGRESS_UPLOADS_PER_ROUND: u64 = 5;
    pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
    /// The completions of this much time share one pass over the partitions.
    pub const COMPLETION_DELAY: Duration = Duration::from_millis(2);
    pub const RETRY_DELAY: Duration = Duration::from_millis(500);
    pub const WARNING_INTERVAL: Duration = Duration::from_secs(30);
}
