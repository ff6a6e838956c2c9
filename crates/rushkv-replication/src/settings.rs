//! Timeouts and size limits.

use rushkv_log::LogSettings;
use rushkv_types::{Address, Duration, StoreInfo};

/// How a server limits the rate of snapshot copies. Copies that restore service are never limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyPacing {
    /// Moves between the floor and the ceiling according to the latency of log writes.
    Latency,
    /// Always uses the ceiling, which gives predictable copy times. It is off by default because it does not yield
    /// to the log on a slow disk. Use it when the disk is much faster than the ceiling; see `journal/copy-pacing.md`.
    Fixed,
}

/// The settings of a [`crate::Replicator`]. `lease_period` and `grace_period` must be equal on all servers.
#[derive(Clone, Debug)]
pub struct ReplicationSettings {
    /// This server's addresses and failure domains.
    pub info: StoreInfo,
    /// The addresses of the managers.
    pub managers: Vec<Address>,
    /// The shared log.
    pub log: LogSettings,
    /// The longest interval between two frames to a linked peer.
    pub beacon_interval: Duration,
    /// How long a lease lasts, from the send time of the echoed frame.
    pub lease_period: Duration,
    /// How long a backup waits after its last grant before it proposes itself.
    pub grace_period: Duration,
    /// The shortest time for which a backup may lag behind all other members.
    pub min_eviction_timeout: Duration,
    /// The upper bound of the adaptive eviction timeout. Set it to the lower bound for a fixed timeout.
    pub max_eviction_timeout: Duration,
    /// The interval between heartbeats to the manager.
    pub heartbeat_interval: Duration,
    /// A checkpoint starts when this many bytes have been logged since the previous one.
    pub checkpoint_bytes: u64,
    /// The longest interval between checkpoints of a changing store.
    pub checkpoint_interval: Duration,
    /// Memory for applied entries that are kept for absent replicas.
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
}

impl ReplicationSettings {
    /// Returns the default settings for a server described by `info`.
    pub fn new(info: StoreInfo, managers: Vec<Address>) -> Self {
        Self {
            info,
            managers,
            log: LogSettings::default(),
            beacon_interval: Duration::from_millis(25),
            lease_period: Duration::from_millis(150),
            grace_period: Duration::from_millis(200),
            min_eviction_timeout: Duration::from_millis(30),
            max_eviction_timeout: Duration::from_millis(120),
            heartbeat_interval: Duration::from_millis(200),
            checkpoint_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(20),
            retained_log_bytes: 128 << 20,
            chunk_bytes: 256 << 10,
            copy_pacing: CopyPacing::Latency,
            min_copy_rate: 32 << 20,
            max_copy_rate: 128 << 20,
            digest_interval: Duration::from_secs(600),
        }
    }

    /// Panics unless the lease ends before the grace period on clocks whose rates are within 10% of true.
    pub(crate) fn assert_valid(&self) {
        assert!(
            self.grace_period * 9 >= self.lease_period * 11,
            "grace_period {:?} must be at least 11/9 of lease_period {:?}",
            self.grace_period,
            self.lease_period
        );
        assert!(
            self.lease_period >= self.beacon_interval * 5,
            "lease_period {:?} must be at least five times beacon_interval {:?}",
            self.lease_period,
            self.beacon_interval
        );
        assert!(self.min_eviction_timeout <= self.max_eviction_timeout, "eviction bounds are reversed");
        assert!(self.min_copy_rate <= self.max_copy_rate, "copy rate bounds are reversed");
    }

    /// Returns the timer resolution while any partition has work in progress.
    pub(crate) fn get_tick_interval(&self) -> Duration {
        self.beacon_interval / 5
    }

    /// Returns the silence after which a peer is a suspect. Its lease then still covers the eviction.
    pub(crate) fn get_silence_timeout(&self) -> Duration {
        self.lease_period - self.beacon_interval * 2
    }
}
