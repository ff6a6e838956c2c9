//! The stream of entries from a primary to one follower.

use rushkv_types::{Duration, Instant, Version};

use super::context::Context;
use super::messages::{Acknowledgement, Message, Position};
use super::peers::PeerIndex;
use super::state::ReplicaState;
use crate::clock::RunTime;
use crate::health::classifier::Health;
use crate::snapshot::outgoing::OutgoingCopy;

/// The unacknowledged bytes that may be in flight to a follower that is catching up.
const CATCH_UP_WINDOW_BYTES: u64 = 2 << 20;
const POSITION_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const COMMIT_PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// After this many probes in a row without progress, the link to a healthy member counts as lossy for [`LOSSY_LINK_PERIOD`].
const LOSSY_LINK_PROBE_COUNT: u32 = 16;
const LOSSY_LINK_PERIOD: Duration = Duration::from_secs(10);
/// A larger entry is repeated only on request, because its copies could fill a slow link.
const MAX_REPEATED_ENTRY_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stream {
    /// Waiting to learn whether the follower has the entry before `next_version`.
    Probing,
    /// Sending entries from `next_version` on.
    Replicating,
    /// The follower lacks entries that are no longer in memory.
    Disconnected,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitRole {
    /// In the configuration, or in any proposal at its epoch. Commits and leases need it.
    Required,
    /// A learner that delays no commit.
    Learning,
    /// A nearly level learner that commits wait for until the given time.
    Joining(RunTime),
}

/// What the primary knows about one follower.
pub(crate) struct Progress {
    pub peer: PeerIndex,
    pub role: CommitRole,
    pub stream: Stream,
    pub next_version: Version,
    /// The epoch is 0 until the first acknowledgement.
    pub acknowledged: Acknowledgement,
    pub copy: Option<Box<OutgoingCopy>>,
    /// When the follower last made progress or was probed.
    pub active_at: RunTime,
    /// The number of probes for missing entries since the follower's latest progress.
    pub probe_count: u32,
    /// Until this time, missing entries are probed and repeated at short intervals.
    pub lossy_until: RunTime,
    /// When the follower, as a learner, last confirmed a new entry or chunk.
    pub progressed_at: Option<RunTime>,
    /// A commit point and its time. The time until the learner has synced it is its lag.
    pub lag_sample: Option<(Version, RunTime)>,
    /// The learner may not delay commits again before this time.
    pub next_join_at: RunTime,
    /// The follower's requests for a confirmation that the lease does not cover yet, each with its arrival.
    pub held_rounds: Vec<(u64, Instant)>,
    /// The follower answers reads, and learns of each commit at once, until this time.
    pub reading_until: RunTime,
}

impl Progress {
    pub fn new(peer: PeerIndex, role: CommitRole, next_version: Version, now: RunTime) -> Self {
        Self {
            peer,
            role,
            stream: if role == CommitRole::Required { Stream::Replicating } else { Stream::Probing },
            next_version,
            acknowledged: Acknowledgement::default(),
            copy: None,
            active_at: now,
            probe_count: 0,
            lossy_until: now,
            progressed_at: None,
            lag_sample: None,
            next_join_at: now,
            held_rounds: Vec::new(),
            reading_until: now,
        }
    }

    #[inline]
    pub fn is_required(&self) -> bool {
        self.role == CommitRole::Required
    }

    pub fn get_health(&self, context: &Context) -> Health {
        context.peers[self.peer].health
    }

    pub fn needs_snapshot(&self) -> bool {
        self.stream == Stream::Disconnected || self.acknowledged.log_start.is_some()
    }

    /// Sends as many entries as flow control allows.
    #[inline]
    pub fn send_entries(&mut self, state: &ReplicaState, context: &mut Context) {
        let log = &state.log;
        while self.stream == Stream::Replicating && self.next_version <= log.get_last().version {
            let version = self.next_version;
            let (Some(previous), Some((epoch, payload))) = (log.get_id(version - 1), log.get_entry(version))
            else {
                // The entry was trimmed. A probe at the base shows whether a snapshot is needed.
                (self.next_version, self.stream) = (log.get_base().version + 1, Stream::Probing);
                return;
            };
            if context.peers[self.peer].is_output_full()
                || (!self.is_required() && !self.acquire_catch_up_budget(state, context, payload.len()))
            {
                return;
            }
            if self.acknowledged.durable_version + 1 == version {
                self.active_at = context.get_run_time();
            }
            let message = Message::Prepare { previous, commit_version: state.commit_version, epoch, payload };
            context.record_activity(self.peer);
            state.send_message(context, self.peer, message);
            self.next_version += 1;
        }
    }

    /// Returns whether a learner may receive the next entry, of `byte_count` bytes, now.
    fn acquire_catch_up_budget(
        &self,
        state: &ReplicaState,
        context: &mut Context,
        byte_count: usize,
    ) -> bool {
        let (log, known) = (&state.log, self.acknowledged);
        let in_flight_bytes = log
            .get_bytes_through(self.next_version - 1)
            .saturating_sub(log.get_bytes_through(known.durable_version));
        // A log replica exists only to end an outage.
        let is_exempt = self.next_version == log.get_last().version || known.log_start.is_some();
        if in_flight_bytes >= CATCH_UP_WINDOW_BYTES
            || known.free_log_bytes == Some(0)
            || (!is_exempt && context.catch_up_budget == 0)
        {
            return false;
        }
        let cost = if is_exempt { 0 } else { byte_count as u64 + 32 };
        context.catch_up_budget = context.catch_up_budget.saturating_sub(cost);
        true
    }

    pub fn send_probe(&mut self, state: &ReplicaState, context: &mut Context) {
        self.next_version = self.next_version.max(state.log.get_base().version + 1);
        self.active_at = context.get_run_time();
        let previous = state.log.get_id(self.next_version - 1).expect("next_version is within the log");
        context.record_activity(self.peer);
        state.send_message(
            context,
            self.peer,
            Message::Probe { previous, commit_version: state.commit_version },
        );
    }

    /// Merges `received`, which may be delayed or duplicated, into what is known.
    #[inline]
    pub fn handle_acknowledgement(
        &mut self,
        state: &ReplicaState,
        context: &mut Context,
        received: Acknowledgement,
    ) {
        let known = &mut self.acknowledged;
        if received.epoch < known.epoch {
            return;
        }
        if received.durable_version > known.durable_version {
            self.active_at = context.get_run_time();
            self.progressed_at = (self.role != CommitRole::Required).then_some(self.active_at);
            self.probe_count = 0;
        }
        if received.epoch > known.epoch {
            // A learner may have dropped and recreated its replica between two epochs.
            *known = received;
        } else {
            // A follower becomes a log replica only by skipping entries, so at one version it can only gain a snapshot.
            // Its free space also depends on the other log replicas of its server, and it repeats that value.
            if (received.matched_version, received.log_start.is_none())
                >= (known.matched_version, known.log_start.is_none())
            {
                (known.log_start, known.free_log_bytes) = (received.log_start, received.free_log_bytes);
            }
            known.matched_version = known.matched_version.max(received.matched_version);
            known.durable_version = known.durable_version.max(received.durable_version);
            known.commit_version = known.commit_version.max(received.commit_version);
        }
        context.peers[self.peer].monitor.record_progress(state.partition, known.durable_version);
        if self.stream != Stream::Replicating && received.matched_version >= state.log.get_base().version {
            (self.stream, self.next_version) = (Stream::Replicating, known.matched_version + 1);
        }
        // A log that has started again needs none of the skipped entries.
        if self.stream == Stream::Replicating && known.log_start >= Some(self.next_version) {
            self.next_version = self.next_version.max(known.matched_version + 1);
        }
        if self.copy.is_some() && !self.needs_snapshot() {
            self.release_copy(context);
        }
        self.send_entries(state, context);
    }

    pub fn handle_position(&mut self, state: &ReplicaState, context: &mut Context, position: Position) {
        if self.stream == Stream::Disconnected {
            return;
        }
        let (log, last_entry) = (&state.log, position.last_entry);
        let base_version = log.get_base().version;
        let common_version = if position.is_obsolete {
            // A log replica has no snapshot to send, so it probes the one entry at which the follower can adopt its history.
            Some(position.commit_version.max(base_version)).filter(|&version| {
                state.log_start.is_some()
                    && version <= last_entry.version.min(log.get_last().version)
                    && position.rejected_version != Some(version)
            })
        } else if log.get_id(last_entry.version) == Some(last_entry) {
            Some(last_entry.version)
        } else if last_entry.version < base_version || position.rejected_version == Some(base_version) {
            None
        } else {
            Some(position.commit_version.clamp(base_version, log.get_last().version))
        };
        match common_version {
            // On a lossy link, the two further messages of a probe would make each repair four times rarer.
            Some(version)
                if self.is_required()
                    && log.get_id(version) == Some(last_entry)
                    && position.rejected_version.is_some() =>
            {
                self.stream = Stream::Replicating;
                self.next_version = version.max(self.acknowledged.matched_version) + 1;
                self.send_entries(state, context);
            }
            Some(version) => {
                (self.stream, self.next_version) = (Stream::Probing, version + 1);
                self.send_probe(state, context);
            }
            None if self.is_required() => context.count_event("replication_stale_position_ignored"),
            None => (self.role, self.stream) = (CommitRole::Learning, Stream::Disconnected),
        }
    }

    /// Retransmits, and returns whether anything is outstanding.
    pub fn drive_stream(&mut self, state: &ReplicaState, context: &mut Context) -> bool {
        let Some(interval) = self.get_probe_interval(state, context) else { return false };
        // An unreachable follower is probed as a server, and its return starts a review.
        if self.get_health(context) == Health::Unreachable {
            return false;
        }
        if context.get_run_time() - self.active_at >= interval {
            self.repeat_missing_entry(state, context);
            self.send_probe(state, context);
        }
        self.send_entries(state, context);
        true
    }

    /// Counts a probe of a healthy member that lacks entries. On a lossy link it also sends the first of them again,
    /// because a repair by a probe needs three messages in a row.
    fn repeat_missing_entry(&mut self, state: &ReplicaState, context: &mut Context) {
        let (log, known, now) = (&state.log, self.acknowledged, context.get_run_time());
        if !self.is_required()
            || known.durable_version >= log.get_last().version
            || self.get_health(context) != Health::Healthy
        {
            return;
        }
        self.probe_count = self.probe_count.saturating_add(1);
        if self.probe_count >= LOSSY_LINK_PROBE_COUNT {
            self.lossy_until = now + LOSSY_LINK_PERIOD;
        }
        if now < self.lossy_until
            && self.stream == Stream::Replicating
            && let Some(previous) = log.get_id(known.matched_version)
            && let Some((epoch, payload)) = log.get_entry(known.matched_version + 1)
            && payload.len() <= MAX_REPEATED_ENTRY_BYTES
            && !context.peers[self.peer].is_output_full()
        {
            let message = Message::Prepare { previous, commit_version: state.commit_version, epoch, payload };
            state.send_message(context, self.peer, message);
        }
    }

    /// Returns how long the follower may be inactive before it is probed, or `None` if it needs no probe.
    fn get_probe_interval(&self, state: &ReplicaState, context: &Context) -> Option<Duration> {
        let known = self.acknowledged;
        if self.stream == Stream::Disconnected {
            None
        } else if self.stream == Stream::Probing || (!self.is_required() && known.epoch != state.epoch) {
            Some(POSITION_PROBE_INTERVAL)
        } else if known.durable_version < state.log.get_last().version {
            if context.get_run_time() < self.lossy_until {
                return Some(POSITION_PROBE_INTERVAL);
            }
            // An acknowledgement is far more often slow than lost, and probes add to the congestion.
            Some((context.health.common_timeout / 2).max(POSITION_PROBE_INTERVAL))
        } else {
            (known.commit_version < state.commit_version).then_some(COMMIT_PROBE_INTERVAL)
        }
    }
}
