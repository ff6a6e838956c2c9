//! Leases and fences: the only rules whose safety depends on time.
//!
//! A lease belongs to a pair of servers. The *holder* requests it in a frame, and counts it from that frame's send
//! time. The *grantor* counts it from the receipt, and 11/9 times as long, which outlasts the holder's count on clocks
//! whose rates are within 10% of true. A lease of length zero therefore needs no clock.
//!
//! When a grantor learns that a partition in which it follows the holder has a new primary, it *revokes* the lease: all
//! later grants count only for a holder whose map is at least as new, and so shows that change. Earlier grants remain
//! valid, and the [`Fence`] waits for them.

use rushkv_types::{Duration, Instant, Member};
use serde::{Deserialize, Serialize};

use crate::ClockStop;

/// The length of the longest lease. A restarted server assumes that its previous run granted this much, so lowering it
/// needs a new wire version.
pub const MAX_LEASE: Duration = Duration::from_millis(600);
/// The error of a clock reading that [`ClockComparison`] tolerates.
const READING_TOLERANCE: Duration = Duration::from_millis(1);

/// Returns the longest time that another correct clock can show for a period in which one clock shows `duration`.
pub(crate) fn add_max_drift(duration: Duration) -> Duration {
    (duration * 11 + Duration::from_nanos(8)) / 9
}

/// The length of the lease that a frame requests, in microseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseRequest(u32);

/// The lease that a frame grants.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grant {
    /// The end of the lease, on the holder's clock.
    deadline: Instant,
    /// The grant is void for a holder whose map has a lower revision.
    min_revision: u64,
}

impl Grant {
    pub fn get_min_revision(self) -> u64 {
        self.min_revision
    }
}

/// The lease that this server holds from one peer.
#[derive(Debug, Default)]
pub(crate) struct LeaseHolder {
    deadline: Instant,
    requested_deadline: Instant,
    /// Grants up to this deadline answer requests from before a stop of the clock.
    void_deadline: Instant,
}

impl LeaseHolder {
    /// Returns the time before which a read must have arrived.
    #[inline]
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Returns whether a request that has been sent would cover a read that arrived at `arrival`.
    pub fn has_requested(&self, arrival: Instant) -> bool {
        arrival < self.requested_deadline && self.void_deadline < self.requested_deadline
    }

    /// Returns the request for a frame that is sent after the clock reading `sent_at`.
    pub fn request_lease(&mut self, sent_at: Instant, length: Duration) -> LeaseRequest {
        let request = LeaseRequest(length.min(MAX_LEASE).as_micros() as u32);
        self.requested_deadline = self.requested_deadline.max(sent_at + request.get_length());
        request
    }

    /// Counts `grant` if this server's map at `revision` permits that. Returns whether it has extended the lease.
    #[inline]
    pub fn accept_grant(&mut self, grant: Grant, revision: u64) -> bool {
        let is_extension = grant.deadline > self.deadline.max(self.void_deadline);
        if is_extension && revision >= grant.min_revision {
            self.deadline = grant.deadline;
            return true;
        }
        false
    }

    /// Ends the lease, and voids the grants in flight.
    pub fn drop_lease(&mut self) {
        (self.deadline, self.void_deadline) = (Instant::ZERO, self.requested_deadline);
    }
}

impl LeaseRequest {
    fn get_length(self) -> Duration {
        Duration::from_micros(self.0.into()).min(MAX_LEASE)
    }
}

/// The lease that this server grants to one peer.
#[derive(Debug, Default)]
pub(crate) struct LeaseGrantor {
    grant: Grant,
    /// Every lease granted so far has ended at this reading of the local clock.
    expires_at: Instant,
}

impl LeaseGrantor {
    /// Returns the grant for the next frame.
    pub fn get_grant(&self) -> Grant {
        self.grant
    }

    /// Grants the request of a frame that was sent at the peer's time `sent_at`, and received before the reading `now`.
    #[inline]
    pub fn grant_lease(&mut self, request: LeaseRequest, sent_at: Instant, now: Instant) {
        let length = request.get_length();
        self.grant.deadline = self.grant.deadline.max(sent_at + length);
        self.expires_at = self.expires_at.max(now + add_max_drift(length));
    }

    /// Revokes the lease of `holder`, which the map at `revision` no longer shows as the primary of some partition.
    pub fn revoke_lease(&mut self, holder: Member, revision: u64) -> Fence {
        self.grant.min_revision = revision;
        Fence { former_primary: holder, revision, expires_at: self.expires_at }
    }
}

/// The time for which a former primary may still answer reads on a lease from this server.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fence {
    pub former_primary: Member,
    revision: u64,
    expires_at: Instant,
}

impl Fence {
    /// Returns the time at which the fence ends at the latest.
    pub fn get_deadline(&self) -> Instant {
        self.expires_at
    }

    /// Returns whether the lease has expired, or the former primary has acknowledged the change with a frame that
    /// names `acknowledged_revision`.
    pub fn has_ended(&self, now: Instant, acknowledged_revision: u64) -> bool {
        now >= self.expires_at || acknowledged_revision >= self.revision
    }
}

/// Compares the local monotonic clock with a peer's. A hypervisor may stop it, which would prolong every lease.
#[derive(Debug, Default)]
pub(crate) struct ClockComparison {
    /// A reading of the local clock, and a later one of the peer's clock. Of all such pairs, it bounds the peer's clock
    /// most tightly, so frames that repeat an echo during a stop cannot hide that stop.
    readings: Option<(Instant, Instant)>,
    /// The `readings` before the latest stop, and the local time of its detection. Several frames can reveal one stop.
    stop_readings: (Instant, Instant),
    stop_detected_at: Instant,
}

impl ClockComparison {
    /// Records a frame that the peer sent at `sent_at`, after it had received the local reading `echo`. Returns whether
    /// the local clock must have stopped since an earlier such frame.
    #[inline]
    pub fn detect_stop(&mut self, echo: Instant, sent_at: Instant, now: Instant) -> bool {
        let Some((local, remote)) = self.readings else {
            self.readings = (echo > Instant::ZERO).then_some((echo, sent_at));
            return false;
        };
        let has_stopped = sent_at - remote > add_max_drift(now - local) + READING_TOLERANCE;
        if has_stopped && local >= self.stop_detected_at {
            (self.stop_readings, self.stop_detected_at) = ((local, remote), now);
        }
        if has_stopped || sent_at > remote && sent_at - remote <= add_max_drift(echo - local) {
            self.readings = Some((echo, sent_at));
        }
        has_stopped
    }

    /// Describes the stop that [`Self::detect_stop`] has just found with the same `sent_at` and `now`.
    pub fn measure_stop(&self, sent_at: Instant, now: Instant) -> ClockStop {
        let (local, remote) = self.stop_readings;
        ClockStop { earliest_start: local, duration: (sent_at - remote).saturating_sub(now - local) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: Duration = Duration::from_millis(36);

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    fn renew_lease(holder: &mut LeaseHolder, grantor: &mut LeaseGrantor, sent_at_ms: u64) -> Grant {
        let sent_at = create_instant(sent_at_ms);
        grantor.grant_lease(
            holder.request_lease(sent_at, LENGTH),
            sent_at,
            create_instant(sent_at_ms + 1_000),
        );
        grantor.get_grant()
    }

    #[test]
    fn fence_outlasts_earlier_grants_and_later_ones_need_the_new_map() {
        let (mut holder, mut grantor) = (LeaseHolder::default(), LeaseGrantor::default());
        let grant = renew_lease(&mut holder, &mut grantor, 100);
        assert!(holder.accept_grant(grant, 6));
        let fence = grantor.revoke_lease(Member::default(), 7);
        let grant = renew_lease(&mut holder, &mut grantor, 110);
        assert!(!holder.accept_grant(grant, 6));
        assert_eq!(holder.get_deadline(), create_instant(136));
        assert!(!fence.has_ended(create_instant(1_143), 6));
        assert!(fence.has_ended(create_instant(1_144), 6) && fence.has_ended(create_instant(1_100), 7));
        assert!(holder.accept_grant(grant, 7));
    }

    #[test]
    fn dropped_lease_is_not_restored_by_a_grant_in_flight() {
        let (mut holder, mut grantor) = (LeaseHolder::default(), LeaseGrantor::default());
        let grant = renew_lease(&mut holder, &mut grantor, 100);
        holder.drop_lease();
        assert!(!holder.accept_grant(grant, 0) && !holder.has_requested(create_instant(101)));
        let grant = renew_lease(&mut holder, &mut grantor, 101);
        assert!(holder.accept_grant(grant, 0));
    }

    #[test]
    fn frames_that_were_queued_during_a_stop_reveal_it() {
        let mut comparison = ClockComparison::default();
        let mut sent_times = (500..3_000).step_by(20).map(create_instant);
        assert!(sent_times.any(|sent_at| comparison.detect_stop(
            create_instant(10),
            sent_at,
            create_instant(1_000)
        )));
    }

    #[test]
    fn peer_clock_reveals_a_stop_but_not_drift() {
        for (remote_elapsed_ms, has_stopped) in [(110, false), (112, true)] {
            let mut comparison = ClockComparison::default();
            assert!(!comparison.detect_stop(create_instant(10), create_instant(500), create_instant(12)));
            let sent_at = create_instant(500 + remote_elapsed_ms);
            assert_eq!(comparison.detect_stop(create_instant(10), sent_at, create_instant(100)), has_stopped);
        }
    }
}
