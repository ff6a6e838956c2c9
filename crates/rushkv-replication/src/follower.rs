//! A backup or a learner: accepting entries, acknowledging them, and taking over from a silent primary.

use rushkv_types::control::ChangeReason;
use rushkv_types::{Duration, EntryId, Epoch, Member, Version};

use crate::clock::RunTime;
use crate::context::Context;
use crate::copy_receiver::IncomingCopy;
use crate::messages::{Acknowledgement, Message, Position};
use crate::peers::PeerIndex;
use crate::replica::{Replica, Role};

pub(crate) struct Follower {
    pub primary: PeerIndex,
    /// The rank among the backups, or `None` for a learner.
    pub succession_index: Option<usize>,
    /// The log equals the primary's up to this version. While it is `None`, nothing has been
    /// acknowledged to this primary, and so no lease has been granted for this partition.
    pub matched_version: Option<Version>,
    /// The time of the primary's appointment, plus the slack for its first frame.
    pub following_since: RunTime,
    /// No further prepare is rejected before this time, so a gap causes one retransmission.
    pub next_rejection_at: RunTime,
    pub copy: Option<Box<IncomingCopy>>,
    pub last_copy_attempt: u64,
    /// When the server last prepared for a promotion.
    pub prepared_at: Option<RunTime>,
}

impl Follower {
    pub fn new(primary: PeerIndex, now: RunTime) -> Self {
        Self {
            primary,
            succession_index: None,
            matched_version: None,
            following_since: now,
            next_rejection_at: now,
            copy: None,
            last_copy_attempt: 0,
            prepared_at: None,
        }
    }
}

/// The failovers that one partition has had in quick succession. On a congested network each failover adds
/// traffic and so causes the next one, unless the delay grows. See `journal/fleet.md`.
#[derive(Default)]
pub(crate) struct FailoverBackoff {
    failover_count: u32,
    failed_over_at: RunTime,
}

impl FailoverBackoff {
    const RESET_PERIOD: Duration = Duration::from_secs(4);
    const MAX_DELAY: Duration = Duration::from_millis(1500);
    /// A primary that has worked for this long has a fault of its own.
    const CASCADE_PERIOD: Duration = Duration::from_millis(1500);

    pub fn record_failover(&mut self, now: RunTime) {
        *self =
            Self { failover_count: self.count_recent_failovers(now).saturating_add(1), failed_over_at: now };
    }

    /// Returns whether the last failover may have silenced a primary that was last heard at `heard_at`.
    fn is_cascading(&self, heard_at: RunTime) -> bool {
        heard_at - self.failed_over_at < Self::CASCADE_PERIOD
    }

    fn count_recent_failovers(&self, now: RunTime) -> u32 {
        if now - self.failed_over_at < Self::RESET_PERIOD { self.failover_count } else { 0 }
    }

    /// Returns the addition to `grace_period`, which is zero for the first two failovers.
    fn compute_delay(&self, now: RunTime, grace_period: Duration) -> Duration {
        let exponent = self.count_recent_failovers(now).saturating_sub(1).min(4);
        (grace_period * ((1 << exponent) - 1)).min(Self::MAX_DELAY)
    }
}

impl Role {
    #[inline]
    pub fn expect_follower(&mut self) -> &mut Follower {
        let Role::Follower(follower) = self else { panic!("the replica is not a follower") };
        follower
    }
}

impl Replica {
    pub fn handle_follower_message(&mut self, context: &mut Context, peer: PeerIndex, message: Message<'_>) {
        if self.role.expect_follower().primary != peer {
            return;
        }
        if self.proposal.is_some() {
            return self.handle_message_as_proposer(context, &message);
        }
        match message {
            Message::Prepare { previous, commit_version, epoch, payload } => {
                self.handle_prepare(context, previous, commit_version, epoch, payload);
            }
            Message::Probe { previous, commit_version } if self.contains_entry(context, previous) => {
                self.record_match(context, previous.version, commit_version);
                self.send_acknowledgement(context);
            }
            Message::Probe { previous, .. } => self.send_position(context, Some(previous.version)),
            Message::SnapshotOffer(offer) => self.handle_snapshot_offer(context, offer),
            Message::SnapshotChunk(chunk) => self.handle_snapshot_chunk(context, &chunk),
            Message::SuccessionHint(hint) => self.prepare_promotion(context, hint),
            Message::Withdrawal { epoch } => self.confirm_withdrawal(context, epoch),
            Message::DigestRequest { version } => self.handle_digest_request(context, version),
            _ => {}
        }
    }

    #[inline]
    fn handle_prepare(
        &mut self,
        context: &mut Context,
        previous: EntryId,
        commit_version: Version,
        epoch: Epoch,
        payload: &[u8],
    ) {
        if context.checkpoint.is_overfull(&context.settings) || context.health.failure.is_some() {
            return;
        }
        if !self.contains_entry(context, previous) {
            let (now, follower) = (context.get_run_time(), self.role.expect_follower());
            if now >= follower.next_rejection_at {
                follower.next_rejection_at = now + context.settings.get_tick_interval();
                context.count_event("replication_prepare_rejected");
                self.send_position(context, Some(previous.version));
            }
            return;
        }
        let entry = EntryId { epoch, version: previous.version + 1 };
        let is_duplicate =
            previous.version < self.log.get_last().version && self.contains_entry(context, entry);
        if !is_duplicate {
            if previous.version < self.log.get_last().version {
                self.truncate_log(context, previous.version);
            }
            self.record_match(context, previous.version, commit_version);
            self.append_entry(context, epoch, payload);
        }
        self.record_match(context, entry.version, commit_version);
        if is_duplicate && entry.version <= self.durable_version {
            self.send_acknowledgement(context);
        }
    }

    /// Returns whether this replica's history predates a recovery that accepted data loss.
    pub fn is_obsolete(&self, context: &Context) -> bool {
        context.map.partitions[self.partition as usize].recovery_epoch > self.recovery_epoch
    }

    /// Returns whether the log includes `entry`, which is an entry of the current primary.
    #[inline]
    pub fn contains_entry(&self, context: &Context, entry: EntryId) -> bool {
        if self.is_obsolete(context) {
            return false;
        }
        // `check_message` has compared the committed entries that are still in memory.
        entry.version <= self.commit_version || self.log.get_id(entry.version) == Some(entry)
    }

    #[inline]
    pub fn record_match(&mut self, context: &mut Context, version: Version, primary_commit_version: Version) {
        let follower = self.role.expect_follower();
        let matched_version = follower.matched_version.map_or(version, |matched| matched.max(version));
        follower.matched_version = Some(matched_version);
        let commit_version = primary_commit_version.min(matched_version);
        if commit_version > self.commit_version {
            self.set_commit_version(context, commit_version);
        }
    }

    #[inline]
    pub fn send_acknowledgement(&mut self, context: &mut Context) {
        let follower = self.role.expect_follower();
        let (Some(matched_version), None) = (follower.matched_version, &self.proposal) else { return };
        if context.checkpoint.has_unbounded_damage {
            return;
        }
        let peer = follower.primary;
        let acknowledgement = Acknowledgement {
            epoch: self.epoch,
            matched_version,
            durable_version: matched_version.min(self.durable_version),
            commit_version: self.commit_version,
        };
        self.send_message(context, peer, Message::Acknowledge(acknowledgement));
    }

    pub fn send_position(&mut self, context: &mut Context, rejected_version: Option<Version>) {
        let position = Position {
            last_entry: self.log.get_last(),
            commit_version: self.commit_version,
            rejected_version,
            is_obsolete: self.is_obsolete(context),
        };
        let peer = self.role.expect_follower().primary;
        self.send_message(context, peer, Message::Position(position));
    }

    /// Returns whether this replica is a backup that is likely to take over soon.
    pub fn is_primary_silent(&self, context: &Context) -> bool {
        let Role::Follower(follower) = &self.role else { return false };
        let granted_at = context.peers[follower.primary].granted_at.max(follower.following_since);
        follower.succession_index.is_some()
            && context.get_run_time() - granted_at > context.settings.grace_period / 2
    }

    /// Runs the follower's timers, and returns whether it needs another tick.
    pub fn run_follower_tick(&mut self, context: &mut Context) -> bool {
        let is_copying = self.drive_incoming_copy(context);
        let is_silent = self.is_primary_silent(context);
        if is_silent {
            self.prepare_failover(context);
        }
        let follower = self.role.expect_follower();
        let (Some(succession_index), None) = (follower.succession_index, &self.proposal) else {
            return is_copying;
        };
        if !is_silent && follower.matched_version.is_some() {
            return false;
        }
        let (now, grace_period) = (context.get_run_time(), context.settings.grace_period);
        if context.is_awaiting_placement(follower.primary) {
            return true;
        }
        let mut delay = grace_period + context.settings.beacon_interval * 2 * succession_index as u32;
        if context.health.unfit_since.is_some() {
            delay += grace_period * 5;
        }
        let silence = now - context.peers[follower.primary].granted_at.max(follower.following_since);
        // A primary that beacons but never addresses this partition does not know of its appointment.
        let is_ignored = follower.matched_version.is_none() && now - follower.following_since > delay * 5;
        if self.failover_backoff.is_cascading(context.peers[follower.primary].granted_at) {
            delay += self.failover_backoff.compute_delay(now, grace_period);
        }
        // After this server's own link has stalled, the manager may be heard before the primary is.
        if now < context.health.link_suspected_until {
            delay += grace_period * 3;
        }
        if silence + grace_period / 2 > delay || is_ignored {
            context.manager.request_contact();
        }
        let can_take_over = context.manager.has_answered_within(grace_period / 2, now)
            && context.health.failure.is_none()
            && !context.health.is_stopping;
        if can_take_over && (silence >= delay || is_ignored) {
            if silence >= delay {
                context.peers.start_generation(follower.primary);
            } else {
                context.count_event("replication_unaware_primary_replaced");
            }
            self.propose_failover(context);
        }
        true
    }

    fn propose_failover(&mut self, context: &mut Context) {
        let configuration = &context.map.partitions[self.partition as usize];
        let is_other = |member: &Member| *member != context.member;
        let others = configuration.backups.iter().copied().filter(is_other);
        let mut backups: Vec<Member> = others.filter(|&member| context.map.is_current(member)).collect();
        if backups.is_empty() {
            // The second member is only ever replaced, so the partition waits for a learner.
            backups = configuration.iter_members().filter(is_other).collect();
            context.count_event("replication_failover_without_backup");
        }
        self.open_proposal(context, context.member, backups, ChangeReason::Failover);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failover_delay_grows_from_the_third_failover_and_resets() {
        let (mut backoff, mut now) = (FailoverBackoff::default(), RunTime::default());
        let grace_period = Duration::from_millis(200);
        for expected_ms in [0, 200, 600, 1400, 1500, 1500] {
            backoff.record_failover(now);
            now = now + Duration::from_secs(2);
            assert_eq!(backoff.compute_delay(now, grace_period).as_millis(), expected_ms);
        }
        assert_eq!(backoff.compute_delay(now + Duration::from_secs(2), grace_period), Duration::ZERO);
    }
}
