//! Timeouts and size limits.

use rushkv_log::LogSettings;
use rushkv_types::{Address, Duration, FeatureVersion, StoreInfo};

/// The timer resolution while any peer is watched or any partition has work in progress, and otherwise.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(4);
pub(crate) const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A lower bound would limit the throughput of a healthy link.
const MIN_UNACKNOWLEDGED_BYTES: u64 = 1 << 20;

/// The timeouts of failure detection. They decide how long an outage lasts, and any values are safe.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// The shortest time for which a peer may leave a probe unanswered. Probes are two thirds of the timeout apart.
    pub min_failure_timeout: Duration,
    /// The bound up to which that timeout follows the latency of one peer. Only a slow network or overload exceeds it.
    pub max_failure_timeout: Duration,
    /// How long a primary that answers, but does not work, may keep its role.
    pub takeover_delay: Duration,
    /// The longest time for which a pair of servers exchanges probes after its last read or entry.
    pub idle_timeout: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            min_failure_timeout: Duration::from_millis(24),
            max_failure_timeout: Duration::from_millis(120),
            takeover_delay: Duration::from_secs(1),
            idle_timeout: Duration::from_secs(2),
        }
    }
}

impl Timeouts {
    /// Returns the additional timeout of a peer that may have to receive its map and to connect.
    pub(crate) fn get_first_contact_timeout(&self) -> Duration {
        self.max_failure_timeout * 2
    }

    /// Returns how long a partition waits for any of its backups before it asks for a log replica.
    pub(crate) fn get_replacement_delay(&self) -> Duration {
        self.takeover_delay / 4
    }
}

/// How a server limits the rate of snapshot copies. Copies that restore service are never limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyPacing {
    /// Moves between the floor and the ceiling according to the latency of log writes and of client requests.
    Latency,
    /// Always uses the ceiling, which gives predictable copy times. It is off by default because it does not yield
    /// to the log on a slow disk. Use it when the disk is much faster than the ceiling; see `journal/copy-pacing.md`.
    Fixed,
}

/// When a frame waits for the answer to the previous probe, on links whose round trips take 0.5 ms or more and vary widely. That saves a third
/// of the packets, and adds up to one round trip to each exchange. See `journal/frame-pacing.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FramePacing {
    /// While the link is congested, or the event loop is busy.
    Auto,
    /// Always. It is not the default because it makes requests a fifth slower without congestion. Use it if the packets are limited
    /// by losses or by cost instead of by a queue.
    All,
    /// Never. It is not the default because a saturated link then queues without bound. Use it if long round trips do not
    /// depend on the number of packets.
    Off,
}

/// The settings of a [`crate::Replicator`]. They may differ between servers.
#[derive(Clone, Debug)]
pub struct ReplicationSettings {
    /// This server's addresses and failure domains.
    pub info: StoreInfo,
    /// The Unix time in seconds at which the node certificate expires, for the status.
    pub certificate_expiry_s: Option<u64>,
    /// The addresses of the managers.
    pub managers: Vec<Address>,
    /// The shared log.
    pub log: LogSettings,
    /// The length of a lease on a fast network, at most [`crate::MAX_LEASE`]. Zero, the default, confirms every batch
    /// of reads with all backups, and needs no clock. A lease saves that round trip. It is off by default because a primary
    /// whose monotonic and wall clocks both stop can then answer a stale read. Use it only where no hypervisor pauses a server.
    pub lease_period: Duration,
    /// When frames wait for the previous probe.
    pub frame_pacing: FramePacing,
    /// The timeouts of failure detection.
    pub timeouts: Timeouts,
    /// The interval between heartbeats to the manager.
    pub heartbeat_interval: Duration,
    /// A checkpoint starts when this many bytes have been logged since the previous one.
    pub checkpoint_bytes: u64,
    /// The longest interval between checkpoints of a changing store.
    pub checkpoint_interval: Duration,
    /// Memory for applied entries that are kept for absent replicas. Learners that make progress get four times as much.
    pub retained_log_bytes: u64,
    /// The size of one snapshot chunk.
    pub chunk_bytes: usize,
    /// The pacing policy for snapshot copies.
    pub copy_pacing: CopyPacing,
    /// The floor of the copy rate, in bytes per second.
    pub min_copy_rate: u64,
    /// The ceiling of the copy rate, in bytes per second.
    pub max_copy_rate: u64,
    /// The interval at which the server compares the digests of one of its partitions.
    pub digest_interval: Duration,
    /// The highest feature version that the server supports. The simulator lowers it to emulate an earlier release.
    pub max_feature_version: FeatureVersion,
}

impl ReplicationSettings {
    /// Returns the default settings for a server described by `info`.
    pub fn new(info: StoreInfo, managers: Vec<Address>) -> Self {
        Self {
            info,
            certificate_expiry_s: None,
            managers,
            log: LogSettings::default(),
            lease_period: Duration::ZERO,
            frame_pacing: FramePacing::Auto,
            timeouts: Timeouts::default(),
            heartbeat_interval: Duration::from_millis(200),
            checkpoint_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(20),
            retained_log_bytes: 128 << 20,
            chunk_bytes: 256 << 10,
            copy_pacing: CopyPacing::Latency,
            min_copy_rate: 32 << 20,
            max_copy_rate: 128 << 20,
            digest_interval: Duration::from_secs(600),
            max_feature_version: FeatureVersion::LATEST,
        }
    }

    pub(crate) fn assert_valid(&self) {
        assert!(
            self.timeouts.min_failure_timeout <= self.timeouts.max_failure_timeout,
            "min_failure_timeout exceeds max_failure_timeout in {:?}",
            self.timeouts
        );
        assert!(self.min_copy_rate <= self.max_copy_rate, "copy rate bounds are reversed");
    }

    /// Returns the lease to request from a peer that has `timeout`. It grows with the time that the eviction of that peer
    /// would take, so that reads continue meanwhile.
    #[inline]
    pub(crate) fn compute_lease_length(&self, timeout: Duration) -> Duration {
        let extension = timeout.saturating_sub(self.timeouts.min_failure_timeout) * 5 / 3;
        if self.lease_period.is_zero() { Duration::ZERO } else { self.lease_period + extension }
    }

    /// Returns the size of the entries that all members together may lack before the partitions of the slowest hold new writes.
    #[inline]
    pub(crate) fn get_max_unacknowledged_bytes(&self) -> u64 {
        (self.checkpoint_bytes / 2).max(MIN_UNACKNOWLEDGED_BYTES)
    }

    /// Returns the size of the entries that all primaries together keep for learners that make progress.
    #[inline]
    pub(crate) fn get_max_learner_log_bytes(&self) -> u64 {
        self.retained_log_bytes * 4
    }

    /// Returns the size of the entries at which the log replicas of a server make their partitions hold new writes.
    pub(crate) fn get_max_log_replica_bytes(&self) -> u64 {
        self.checkpoint_bytes * 2
    }
}
