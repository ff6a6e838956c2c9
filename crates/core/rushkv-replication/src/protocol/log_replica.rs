//! Log replicas, through which a partition with one working member serves without waiting for a copy.
//!
//! A log replica has the log from some entry on, but not the data that precedes it. It is admitted like any learner, and
//! then counts for commits and leases. A snapshot at or after its first entry turns it into a backup.
//!
//! It applies nothing, serves nothing and supplies no snapshot. If its primary fails, it takes over with an ordinary
//! fence, replicates its log to any store whose own log reaches it, admits that store and hands over to it. Without
//! such a store, the log replicas take turns as the primary, and one whose log starts earlier is preferred.

use rushkv_types::storage::is_continued_payload;
use rushkv_types::{Duration, EntryId, Epoch, ReplicaId, StoreId};

use super::context::Context;
use super::follower::Follower;
use super::messages::Message;
use super::primary::Primary;
use super::progress::{Progress, Stream};
use super::state::ReplicaState;
use crate::clock::RunTime;
use crate::health::classifier::Health;
use crate::settings::TICK_INTERVAL;
use crate::storage::catalog::LogStart;
use crate::storage::copy_origin::{UnverifiedCopy, record_origin};
use crate::storage::shared_log::LogRecord;

/// Writes are admitted at the rate that would use up the free space of a log replica within this time.
const LOG_SPACE_LIFETIME: Duration = Duration::from_secs(20);
const MAX_PACING_DELAY: Duration = Duration::from_secs(1);
/// The same for long writes, which leave most of the space to the short ones.
const LONG_WRITE_SPACE_LIFETIME: Duration = Duration::from_secs(40);
const MAX_LONG_WRITE_DELAY: Duration = Duration::from_secs(7);
/// One long write may take at most this fraction of the free space.
const LONG_WRITE_SPACE_DIVISOR: u64 = 4;
/// A log replica repeats its free space at this interval, because other partitions change it.
const FREE_SPACE_INTERVAL: Duration = Duration::from_millis(100);

impl ReplicaState {
    pub fn is_log_replica(&self) -> bool {
        self.log_start.is_some() || self.is_attaching
    }

    /// Returns [`super::messages::Acknowledgement::free_log_bytes`].
    ///
    /// The log replicas of a server share one bound, and each may reach half of an equal share whatever the others hold. One
    /// that is no member yet ignores the others, because its partition is down until it has caught up.
    #[inline]
    pub fn compute_free_log_bytes(&self, context: &Context, is_member: bool) -> Option<u64> {
        let max_bytes = self.log_start.map(|_| context.settings.get_max_log_replica_bytes())?;
        let (own_bytes, memory_use) = (self.log.get_bytes_after(self.applied_version), &context.memory_use);
        let (used_bytes, replica_count) = match is_member {
            true => (memory_use.log_replica_bytes.max(own_bytes), memory_use.log_replica_count.max(1)),
            false => (own_bytes, 1),
        };
        let reserved_bytes = (max_bytes / 2 / replica_count).saturating_sub(own_bytes);
        (used_bytes > max_bytes / 2)
            .then(|| (max_bytes.saturating_sub(used_bytes) / replica_count).max(reserved_bytes))
    }

    /// Makes this full, obsolete replica part of the history of a log replica that a forced recovery has appointed, if
    /// `entry` of that primary is in this log and follows all committed entries. An entry id identifies the whole prefix.
    pub fn adopt_history(&mut self, context: &mut Context, entry: EntryId) {
        let configuration = self.get_configuration(context);
        if self.is_obsolete(context)
            && self.divergence.is_none()
            && !self.is_log_replica()
            && configuration.log_replicas.contains(&configuration.primary.store)
            && entry.version >= self.commit_version
            && self.log.get_id(entry.version) == Some(entry)
        {
            let (partition, recovery_epoch) = (self.partition, configuration.recovery_epoch);
            self.recovery_epoch = recovery_epoch;
            self.write_record(context, &LogRecord::Adopt { partition, recovery_epoch }, &[]);
        }
    }

    /// Turns this log replica into a full one, whose engine keys under `id` hold the entries up to `applied`.
    pub fn attach_snapshot(
        &mut self,
        context: &mut Context,
        id: ReplicaId,
        applied: EntryId,
        origin: UnverifiedCopy,
    ) {
        assert!(
            self.log.get_id(applied.version) == Some(applied) && applied.version <= self.commit_version,
            "the snapshot of partition {} ends at {applied:?}, which is not a committed entry of its log",
            self.partition
        );
        context.count_event("replication_snapshot_attached");
        context.checkpoint.retire_replica(std::mem::replace(&mut self.id, id));
        record_origin(&mut self.extensions, applied, origin);
        (self.log_start, self.is_attaching) = (None, true);
        (self.applied_version, self.applying_version) = (applied.version, applied.version);
        self.log_generation = context.log.start_generation();
        self.write_record(
            context,
            &LogRecord::Attach { partition: self.partition, replica: id, applied },
            &origin.encode_payload(),
        );
    }
}

impl Follower {
    /// Tells the primary the free space of this log replica, if that is due.
    pub fn report_free_space(&mut self, state: &ReplicaState, context: &mut Context) {
        if state.log_start.is_some() && context.get_run_time() >= self.next_space_report_at {
            self.next_space_report_at = context.get_run_time() + FREE_SPACE_INTERVAL;
            self.send_acknowledgement(state, context);
        }
    }

    /// Makes this learner a log replica whose log follows `base`, unless its log already reaches that entry.
    pub fn start_log(&mut self, state: &mut ReplicaState, context: &mut Context, base: EntryId) {
        if !state.contains_entry(context, base) {
            // A checkpoint in flight would change what the engine holds.
            if self.succession_index.is_some() || state.applied_version != state.applying_version {
                return;
            }
            if state.is_obsolete(context) && context.can_supersede_replicas() {
                let (id, recovery_epoch) =
                    (context.allocate_replica_id(), state.get_configuration(context).recovery_epoch);
                state.install_state(context, id, EntryId::default(), recovery_epoch, Default::default());
                self.matched_version = None;
            }
            // The new log replaces the committed entries, so the engine stores them first. A forced recovery may need them.
            if state.log_start.is_none() && state.find_last_complete_version() > state.applied_version {
                (state.is_dirty, context.checkpoint.is_requested) = (true, true);
                return;
            }
            tracing::debug!(partition = state.partition.0, ?base, "starting a log replica");
            context.count_event("replication_log_replica_started");
            let stored_entry =
                state.log.get_id(state.applied_version).expect("the applied entry is in the log");
            state.keep_abandoned_tail(context);
            state.log_start.get_or_insert(LogStart { stored_entry });
            state.restart_log(context, base);
            state.request_tick(context);
            let (partition, recovery_epoch) =
                (state.partition, state.get_configuration(context).recovery_epoch);
            state.recovery_epoch = recovery_epoch;
            state.write_record(context, &LogRecord::StartLog { partition, base, recovery_epoch }, &[]);
        }
        self.record_match(state, context, base.version, base.version);
        self.send_acknowledgement(state, context);
    }
}

impl Progress {
    pub fn is_log_replica(&self, state: &ReplicaState, context: &Context) -> bool {
        match self.acknowledged.epoch {
            Epoch::NONE => {
                state.get_configuration(context).log_replicas.contains(&context.peers[self.peer].member.store)
            }
            _ => self.acknowledged.log_start.is_some(),
        }
    }

    /// Tells this learner where to start a log, if it cannot get level otherwise: it needs a snapshot, or its log is full.
    fn request_log_start(&mut self, state: &ReplicaState, context: &mut Context) {
        let (now, matched_version) = (context.get_run_time(), self.acknowledged.matched_version);
        let version = if self.stream == Stream::Disconnected {
            if now - self.active_at < context.health.common_timeout / 2 {
                return;
            }
            self.active_at = now;
            // The snapshot must reach the first entry. One that is opened later has at least the applied version.
            // A learner could not get level with a log that exceeds its bound, so the copy of so old a snapshot starts again.
            let max_bytes = context.settings.get_max_log_replica_bytes() * 3 / 4;
            (self.copy.as_ref().and_then(|copy| copy.get_snapshot_version()))
                .filter(|&version| {
                    state.log.get_id(version).is_some() && state.log.get_bytes_after(version) <= max_bytes
                })
                .unwrap_or(state.applied_version)
        } else if self.acknowledged.free_log_bytes != Some(0) {
            return;
        } else if state.applied_version > matched_version {
            context.count_event("replication_full_log_restart_requested");
            state.applied_version
        } else {
            // The unapplied entries alone exceed the bound of the learner, whose server may have less memory.
            context.checkpoint.is_requested |= state.applying_version <= matched_version
                && state.find_last_complete_version() > matched_version;
            return;
        };
        if let Some(base) = state.log.get_id(version) {
            state.send_message(context, self.peer, Message::StartLog { base });
        }
    }
}

impl Primary {
    /// Returns whether the log replicas among the members can take another write now.
    #[inline]
    pub fn has_log_space(&self, now: RunTime) -> bool {
        self.free_log_bytes
            .is_none_or(|free_bytes| free_bytes > 0 && self.paced_until <= now + TICK_INTERVAL * 2)
    }

    /// Delays the next write by the share of a log replica's free space that `payload` takes, so that writes slow down
    /// instead of stopping. A write of several entries holds the others already.
    #[inline]
    pub fn pace_writes(&mut self, payload: &[u8], now: RunTime) {
        if let Some(free_bytes) = self.free_log_bytes.filter(|_| !is_continued_payload(payload)) {
            let delay = LOG_SPACE_LIFETIME.mul_f64(payload.len() as f64 / free_bytes.max(1) as f64);
            self.paced_until = self.paced_until.max(now) + delay.min(MAX_PACING_DELAY);
        }
    }

    /// Returns the size of the largest long write that the log replicas can take now, or `None` if they set no limit.
    pub fn compute_long_write_limit(&self, now: RunTime) -> Option<u64> {
        let is_due = now >= self.next_long_write_at;
        self.free_log_bytes.map(|free_bytes| if is_due { free_bytes / LONG_WRITE_SPACE_DIVISOR } else { 0 })
    }

    /// Delays the next long write by the share of the free space that one of `byte_count` bytes takes.
    pub fn pace_long_writes(&mut self, byte_count: usize, now: RunTime) {
        if let Some(free_bytes) = self.free_log_bytes {
            let delay = LONG_WRITE_SPACE_LIFETIME.mul_f64(byte_count as f64 / free_bytes.max(1) as f64);
            self.next_long_write_at = now + delay.min(MAX_LONG_WRITE_DELAY);
        }
    }

    /// Starts a log replica, or asks the manager for a store that can be one, if no member has worked for a while.
    pub fn review_log_replicas(&mut self, state: &ReplicaState, context: &mut Context, best_health: Health) {
        let now = context.get_run_time();
        self.free_log_bytes =
            self.iter_required().filter_map(|member| member.acknowledged.free_log_bytes).min();
        let is_progressing = state.commit_version > self.recent_commit_version
            || (state.commit_version == state.log.get_last().version && !self.has_held_write);
        let is_working = best_health == Health::Healthy
            || (best_health < Health::Unreachable && is_progressing && self.is_serving);
        self.blocked_since = (!is_working).then(|| self.blocked_since.unwrap_or(now));
        let is_blocked = !best_health.is_working()
            && self
                .blocked_since
                .is_some_and(|since| now - since >= context.settings.timeouts.get_replacement_delay());
        if is_blocked {
            // A learner that has never answered gets no entries, so nothing else would probe it.
            self.followers.iter().for_each(|follower| context.watch_peer(follower.peer));
        }
        let best_learner = (self.followers.iter_mut())
            .filter(|learner| is_blocked && learner.get_health(context) < best_health)
            .min_by_key(|learner| {
                (learner.get_health(context).max(Health::Flapping), learner.stream == Stream::Disconnected)
            });
        let needs_target = is_blocked
            && best_learner.as_ref().is_none_or(|learner| !learner.get_health(context).is_working());
        if let Some(learner) = best_learner.filter(|_| !state.is_log_replica()) {
            learner.request_log_start(state, context);
        }
        if needs_target {
            context.health.needed_manager_at = Some(now);
        }
        if needs_target && !self.needs_target {
            context.count_event("replication_target_requested");
            context.manager.request_report();
            context.manager.request_contact();
        }
        (self.needs_target, self.is_blocked) = (needs_target, is_blocked);
        if self.is_available(context) != self.is_reported_available {
            context.manager.request_report();
        }
    }

    /// Requests a route through a third server to each silent follower that may have the earlier data, while this primary is
    /// a log replica that reaches no full copy. Each tick draws another relay until the follower answers.
    pub fn request_routes(&self, state: &ReplicaState, context: &mut Context) {
        let (now, delay) = (context.get_run_time(), context.settings.timeouts.get_replacement_delay());
        let needs_route = self.searching_since.is_some_and(|since| now - since >= delay);
        for follower in self.followers.iter().filter(|_| state.log_start.is_some()) {
            if follower.needs_snapshot()
                || follower.is_log_replica(state, context)
                || !context.peers[follower.peer].is_current
            {
                continue;
            }
            let route = match needs_route && follower.get_health(context) == Health::Unreachable {
                true => (context.draw_third_servers(follower.peer, 1).pop())
                    .map(|relay| context.peers[follower.peer].set_relay(relay, &context.map)),
                false => {
                    context.peers[follower.peer].route.as_deref_mut().filter(|route| route.is_active(now))
                }
            };
            if let Some(route) = route {
                route.local_request_at = Some(now);
            }
        }
    }

    /// Returns whether this primary is a log replica that has long replicated to no store with the earlier data.
    pub fn review_search(&mut self, state: &ReplicaState, context: &Context) -> bool {
        let is_full_copy = |follower: &Progress| {
            follower.stream == Stream::Replicating
                && follower.get_health(context) < Health::Unreachable
                && !follower.is_log_replica(state, context)
        };
        let (now, is_searching) =
            (context.get_run_time(), state.log_start.is_some() && !self.followers.iter().any(is_full_copy));
        self.searching_since = is_searching.then(|| self.searching_since.unwrap_or(now));
        // The data of more stores reaches a log that starts earlier.
        let has_earlier_log = |backup: &Progress| {
            backup.acknowledged.log_start.is_some_and(|start| start < state.applied_version)
        };
        let timeouts = &context.settings.timeouts;
        let duration = match self.iter_required().any(has_earlier_log) {
            true => timeouts.get_replacement_delay(),
            false => timeouts.takeover_delay * 2,
        };
        self.searching_since.is_some_and(|since| now - since >= duration)
    }

    /// Returns the followers that do not work, if the partition needs another target.
    /// The silence of a former incarnation says nothing about its store.
    pub fn list_failed_stores(&self, context: &Context) -> Vec<StoreId> {
        let failed = self
            .followers
            .iter()
            .filter(|follower| self.needs_target && !follower.get_health(context).is_working());
        let members = failed.map(|follower| context.peers[follower.peer].member);
        members.filter(|&member| context.map.is_current(member)).map(|member| member.store).collect()
    }
}
