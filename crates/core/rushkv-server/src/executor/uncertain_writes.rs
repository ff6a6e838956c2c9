//! The logged writes that may have been reported as uncertain. Each later read at the primary observes them, and waits for their commit.

use std::collections::BTreeMap;

use rushkv_types::{Instant, PartitionId, Version};

use crate::Server;
use crate::executor::request::RequestHeader;
use crate::forwarding::holds::is_forwarded_flush;
use crate::forwarding::tunnel::is_tunnel;

/// Returns the adjusted time from which another process may report the request of `header` as uncertain.
#[inline]
pub(crate) fn compute_uncertain_time(header: &RequestHeader) -> Instant {
    let is_forwarded =
        is_tunnel(header.origin.connection) && header.envelope.is_some() || is_forwarded_flush(header);
    if is_forwarded { Instant::ZERO } else { header.write_deadline }
}

/// The uncertain writes of a server's partitions.
#[derive(Default)]
pub(crate) struct UncertainWrites {
    /// The version of the latest one of each partition. It may have committed since the latest sweep.
    versions: BTreeMap<PartitionId, Version>,
    /// No other uncommitted write becomes uncertain before this adjusted time.
    next_uncertain_at: Instant,
}

impl UncertainWrites {
    /// Records that the uncommitted entry `version` of `partition` is uncertain from `uncertain_at` on.
    #[inline]
    pub(crate) fn record_write(
        &mut self,
        partition: PartitionId,
        version: Version,
        uncertain_at: Instant,
        now: Instant,
    ) {
        if now >= uncertain_at {
            let latest_version = self.versions.entry(partition).or_default();
            *latest_version = version.max(*latest_version);
        } else {
            self.next_uncertain_at = self.next_uncertain_at.min(uncertain_at);
        }
    }
}

impl Server {
    /// Returns whether a request must observe the uncommitted writes of `partition`.
    #[inline]
    pub(crate) fn follows_uncertain_write(&self, partition: PartitionId) -> bool {
        let UncertainWrites { versions, next_uncertain_at } = &self.uncommitted.uncertain_writes;
        self.arrival_clock.adjust_time(self.now) >= *next_uncertain_at || versions.contains_key(&partition)
    }

    /// Forgets the committed writes, and the future times. The caller must record each unanswered write again.
    pub(crate) fn reset_uncertain_writes(&mut self) {
        let uncertain_writes = &mut self.uncommitted.uncertain_writes;
        uncertain_writes.next_uncertain_at = Instant::NEVER;
        uncertain_writes.versions.retain(|&partition, version| {
            self.promoted_partitions.contains(&partition)
                && (self.replicator.inspect_replica(partition))
                    .is_some_and(|status| status.commit_version < *version)
        });
    }
}
