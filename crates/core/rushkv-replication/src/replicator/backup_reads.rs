//! The calls for reads at backups, and the exchange of confirmations with the manager.

use rushkv_types::control::{ConfirmationDetails, ManagerRequest};
use rushkv_types::driver::Host;
use rushkv_types::extension::Extensions;
use rushkv_types::{Duration, Instant, PartitionId};

use crate::protocol::backup_reads::{LONG_CACHE_LIFETIME, SHORT_CACHE_LIFETIME};
use crate::protocol::replica::{Replica, Role};
use crate::{Arrival, BackupRoute, Notification, Replicator};

/// A hedge builds a cache only once the primary has sent nothing for this long. A shorter pause ends before the cache
/// is ready. See `journal/backup-reads.md`.
const MIN_SILENCE: Duration = Duration::from_millis(6);

impl Replicator {
    /// Returns the arrival of a request that was received before the clock reading `time`.
    #[inline]
    pub fn get_arrival(&self, time: Instant) -> Arrival {
        Arrival { time, round: self.context.round }
    }

    /// Returns whether this server is the primary of `partition`, and every member has dropped the entries that it lacks.
    pub fn has_matching_logs(&self, partition: PartitionId) -> bool {
        self.replicas.get(partition).is_some_and(|replica| {
            (replica.as_primary()).is_some_and(|primary| {
                primary.compute_synced_version(&replica.state) >= primary.first_version
            })
        })
    }

    /// Decides what to do with a read that [`Self::get_route`] holds or redirects. `is_hedge` means that the client has
    /// found the primary late. The result holds for the backup's cache once all notifications have been processed.
    pub fn get_backup_route(
        &mut self,
        partition: PartitionId,
        arrival: Arrival,
        is_hedge: bool,
    ) -> BackupRoute {
        let context = &mut self.context;
        let replica = self.replicas.get_mut(partition);
        let is_usable = |replica: &&mut Replica| {
            (replica.state.cache.is_some() || replica.state.is_full_member(context))
                && context.health.failure.is_none()
        };
        let Some(Replica { state, role }) = replica.filter(is_usable) else { return BackupRoute::NotMember };
        assert!(
            !matches!(role, Role::Primary(primary) if primary.is_serving),
            "partition {partition} is served as a primary and as a backup"
        );
        if let Role::Follower(follower) = role
            && is_hedge
        {
            context.watch_peer(follower.primary);
        }
        if let Role::Follower(follower) = role
            && is_hedge
            && state.cache.is_none()
        {
            let heard_at = context.peers[follower.primary].monitor.get_receipt_time();
            // After a pause of this server, the last frames of a frozen primary may be read just after the hedge.
            if heard_at > arrival.time + MIN_SILENCE / 2 {
                return BackupRoute::NeedsPrimary;
            }
            if context.clock.now < heard_at + MIN_SILENCE {
                context.wake_at = context.wake_at.min(heard_at + MIN_SILENCE);
                state.await_confirmation(context, None);
                return BackupRoute::AwaitConfirmation;
            }
        }
        let lifetime = if is_hedge { SHORT_CACHE_LIFETIME } else { LONG_CACHE_LIFETIME };
        if arrival.round <= state.use_cache(context, lifetime).confirmed_round {
            return BackupRoute::Serve;
        }
        let mut needs_manager = true;
        if let Role::Follower(follower) = role {
            follower.request_confirmation(state, context, arrival);
            needs_manager = is_hedge || context.is_answer_late(follower.primary, arrival);
        }
        state.await_confirmation(context, needs_manager.then_some(arrival));
        match context.confirmation.is_confirmed(arrival.round) {
            true => BackupRoute::ServeUntouched,
            false => BackupRoute::AwaitConfirmation,
        }
    }

    /// Iterates over the payloads after the commit point of the local replica of `partition`.
    pub fn iter_uncommitted_payloads(&self, partition: PartitionId) -> impl Iterator<Item = &[u8]> {
        let states = self.replicas.get(partition).into_iter().map(|replica| &replica.state);
        let entries = states
            .flat_map(|state| state.log.iter_payloads(state.commit_version, state.log.get_last().version));
        entries.map(|(_, payload)| payload)
    }

    /// Records that the read of `arrival` has been answered as `route` permits.
    pub fn record_backup_read(&mut self, partition: PartitionId, arrival: Arrival, route: BackupRoute) {
        let state = &mut self.replicas.get_mut(partition).expect("a backup has a replica").state;
        state.backup_read_count += 1;
        let version =
            if route == BackupRoute::Serve { state.commit_version } else { state.log.get_last().version };
        if state.last_backup_read.is_none_or(|(time, _)| time < arrival.time) {
            state.last_backup_read = state.log.get_id(version).map(|entry| (arrival.time, entry));
        }
    }

    /// Returns whether clients send this server more than it can execute.
    pub fn is_saturated(&self) -> bool {
        self.context.health.saturation.is_saturated(self.context.get_run_time())
    }

    /// Returns whether the map includes every change that had committed at `arrival`. If not, asks the manager. Call it again in later turns.
    pub fn confirm_map(&mut self, arrival: Arrival) -> bool {
        self.context.confirmation.request_round(arrival.round);
        self.context.confirmation.is_map_confirmed(arrival.round)
    }

    /// Records the manager's answer that the map was at `revision` after `round`.
    pub(super) fn record_confirmation(
        &mut self,
        round: u64,
        revision: u64,
        details: Option<ConfirmationDetails>,
    ) {
        // The managers from before a rebuild do not know the later changes.
        if revision >= self.promise.min_revision {
            self.context.confirmation.record_answer(round, revision, details);
            self.apply_confirmations();
        }
    }

    /// Counts the manager's answers that the map has reached.
    pub(super) fn apply_confirmations(&mut self) {
        if self.context.confirmation.apply_answers(self.context.map.revision) {
            self.wake_confirmation_waiters();
        }
    }

    pub(super) fn wake_confirmation_waiters(&mut self) {
        for partition in std::mem::take(&mut self.context.confirmation_waiters) {
            if let Some(replica) = self.replicas.get_mut(partition) {
                replica.state.is_awaiting_confirmation = false;
            }
            self.context.notify_server(Notification::RouteChanged(partition));
        }
    }

    /// Ends the round, and asks the manager to confirm its reads if that is due. Returns when it will be otherwise.
    pub(super) fn finish_round(&mut self, host: &mut dyn Host) -> Instant {
        let context = &mut self.context;
        let (round, now) = (context.round, context.get_run_time());
        context.round += 1;
        let round_trip = context.manager.window.get_floor();
        match context.confirmation.get_due_time(round_trip) {
            Some(due_at) if due_at > now => return context.clock.now + (due_at - now),
            Some(_) => {
                let is_retry = context.confirmation.record_request(round, now);
                let extensions = Extensions::default().with(&context.map.get_point());
                self.send_to_manager(host, ManagerRequest::Confirmation { round, extensions }, is_retry);
            }
            None => {}
        }
        Instant::NEVER
    }
}
