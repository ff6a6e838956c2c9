//! The logged writes that may have been reported as uncertain. Each later read at the primary that covers their slot waits for their commit.

use std::collections::BTreeMap;

use rushkv_types::{Duration, Instant, PartitionId, Slot, Version};

use crate::Server;
use crate::executor::request::RequestHeader;
use crate::forwarding::holds::{HoldScope, get_scope, is_forwarded_flush};
use crate::forwarding::tunnel::is_tunnel;

/// A write counts as uncertain this long before its time, which limits the rate of searches for such writes.
const SEARCH_INTERVAL: Duration = Duration::from_millis(10);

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
    /// Each with the adjusted time since which it is uncertain. It may have committed since the latest search.
    writes: BTreeMap<(HoldScope, Version), Instant>,
    /// No other uncommitted write becomes uncertain before this adjusted time.
    next_uncertain_at: Instant,
}

impl UncertainWrites {
    /// Records that the uncommitted entry `version` of `scope` is uncertain from `uncertain_at` on. `ZERO` stands for `now`.
    #[inline]
    pub(crate) fn record_write(
        &mut self,
        scope: HoldScope,
        version: Version,
        uncertain_at: Instant,
        now: Instant,
    ) {
        if now + SEARCH_INTERVAL >= uncertain_at {
            let since = if uncertain_at == Instant::ZERO { now } else { uncertain_at };
            self.writes.entry((scope, version)).or_insert(since);
        } else {
            self.next_uncertain_at = self.next_uncertain_at.min(uncertain_at);
        }
    }

    fn has_write(&self, scope: HoldScope) -> bool {
        self.writes.range((scope, Version::NONE)..=(scope, Version::MAX)).next().is_some()
    }
}

impl Server {
    #[inline]
    fn refresh_uncertain_writes(&mut self) {
        if self.arrival_clock.adjust_time(self.now) >= self.uncommitted.uncertain_writes.next_uncertain_at {
            self.search_uncertain_writes();
        }
    }

    /// Returns whether the request of `header` must observe the uncommitted writes of its slot.
    #[inline]
    pub(crate) fn follows_uncertain_write(&mut self, header: &RequestHeader) -> bool {
        self.refresh_uncertain_writes();
        let writes = &self.uncommitted.uncertain_writes;
        !writes.writes.is_empty()
            && (writes.has_write(get_scope(header)) || writes.has_write((header.partition, None)))
    }

    /// Returns whether a count or a scan of `partition` that has arrived at `received_at` must wait for a commit.
    pub(crate) fn has_uncertain_write(&self, partition: PartitionId, received_at: Instant) -> bool {
        let UncertainWrites { writes, next_uncertain_at } = &self.uncommitted.uncertain_writes;
        let received_at = self.arrival_clock.adjust_time(received_at);
        let commit_version =
            || self.replicator.inspect_replica(partition).map(|status| status.commit_version);
        let range = ((partition, None), Version::NONE)..=((partition, Some(Slot::MAX)), Version::MAX);
        received_at >= *next_uncertain_at
            || writes
                .range(range)
                .any(|(&(_, version), &since)| since <= received_at && Some(version) > commit_version())
    }

    /// Like [`Self::has_uncertain_write`], for the request of `header`.
    pub(crate) fn must_await_uncertain_write(&mut self, header: &RequestHeader) -> bool {
        self.refresh_uncertain_writes();
        header.ticket.is_none() && self.has_uncertain_write(header.partition, header.received_at)
    }

    /// Forgets the committed writes, and the future times. The caller must record each unanswered write again.
    pub(crate) fn reset_uncertain_writes(&mut self) {
        let uncertain_writes = &mut self.uncommitted.uncertain_writes;
        uncertain_writes.next_uncertain_at = Instant::NEVER;
        uncertain_writes.writes.retain(|&((partition, _), version), _| {
            self.promoted_partitions.contains(&partition)
                && (self.replicator.inspect_replica(partition))
                    .is_some_and(|status| status.commit_version < version)
        });
    }
}
