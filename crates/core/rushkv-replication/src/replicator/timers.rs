//! The periodic work of a server: health, probes, heartbeats, and the ticks of watched replicas.

use std::collections::BTreeMap;

use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId};

use crate::protocol::context::Context;
use crate::protocol::peers::Peer;
use crate::protocol::replica::{Replica, Role};
use crate::settings::{IDLE_TICK_INTERVAL, TICK_INTERVAL};
use crate::wall_clock::VOTER_TIMEOUT;
use crate::{Notification, Replicator};

/// The log bytes per tick that all learners of this server may receive together.
const CATCH_UP_BYTES_PER_TICK: u64 = 400 << 10;
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
/// How long a failed store keeps running in order to hand over its partitions.
const FAILURE_EXIT_DELAY: Duration = Duration::from_secs(1);

impl Replicator {
    /// Reads the clock and runs the timers that are due. Call it once per turn, after the events.
    pub fn run_timers(&mut self, host: &mut dyn Host) {
        self.read_clock(host);
        // The frames of this turn must not carry the time from before a stop of the monotonic clock.
        let now = self.context.clock.now;
        if now < self.next_tick_at && !self.has_clock_stepped(host.read_wall_clock(), now) {
            return;
        }
        self.read_wall_clock(host);
        let context = &mut self.context;
        let now = context.get_run_time();
        self.ticked_at = context.clock.now;
        (context.catch_up_budget, context.wake_at) = (CATCH_UP_BYTES_PER_TICK, Instant::NEVER);
        context.swap_pacer.refill_budget(self.replicas.get_count(), now);
        context.copy_pacer.refill_budget(self.replicas.get_count(), now);
        context.checkpoint.pacing_time = now;
        context.copies.refill_balance(now, &context.settings);
        if now >= self.next_housekeeping_at {
            self.next_housekeeping_at = now + HOUSEKEEPING_INTERVAL;
            if let Some(error) = host.get_engine_damage() {
                context.fail_store(error);
            }
            self.run_housekeeping();
        }
        self.update_health();
        self.measure_memory_use();
        self.tick_replicas();
        // The replicas may have found a lagging peer or disk, which all partitions act on at once.
        if std::mem::take(&mut self.context.health.has_new_lag) && self.update_health() {
            self.tick_replicas();
        }
        self.wake_confirmation_waiters();
        self.advance_link_check();
        self.send_heartbeat(host);
        self.query_forwarders(host);
        self.context.peers.queue_due_probes(&self.context.clock);
        self.next_tick_at = self.ticked_at + IDLE_TICK_INTERVAL;
        if let Some((error, failed_at)) = &self.context.health.failure
            && (now - *failed_at > FAILURE_EXIT_DELAY
                || (self.is_shutdown_complete() && !self.context.health.is_marking_damage))
        {
            host.stop_node(Err(error.to_string()));
        }
    }

    /// Brings the next tick forward if anything is in progress, and returns its time.
    pub(crate) fn schedule_tick(&mut self) -> Instant {
        let context = &self.context;
        if context.health.has_watched_peer
            || !context.watched.is_empty()
            || !context.confirmation_waiters.is_empty()
            || self.link_check.is_running()
            || !self.is_registered()
        {
            self.next_tick_at = self.next_tick_at.min(self.ticked_at + TICK_INTERVAL);
        }
        self.next_tick_at = self.next_tick_at.min(context.wake_at);
        self.next_tick_at
    }

    /// Runs the timers in this turn, for the watched replicas or for all of them.
    pub(crate) fn request_immediate_tick(&mut self, includes_all_replicas: bool) {
        self.next_tick_at = self.context.clock.now;
        if includes_all_replicas {
            self.watch_all_replicas();
        }
    }

    fn watch_all_replicas(&mut self) {
        self.replicas.visit_all(|replica| replica.state.request_review(&mut self.context));
    }

    fn tick_replicas(&mut self) {
        let context = &mut self.context;
        let mut watched = std::mem::take(&mut context.watched);
        watched.retain(|&partition| {
            self.replicas.get_mut(partition).is_some_and(|replica| {
                replica.state.is_watched = replica.run_tick(context);
                replica.state.is_watched
            })
        });
        watched.append(&mut context.watched);
        context.watched = watched;
    }

    /// Classifies this server and its peers. On a change, it watches all replicas and returns true.
    fn update_health(&mut self) -> bool {
        let has_changes = self.context.update_health();
        if has_changes {
            self.update_failed_voters();
            self.watch_all_replicas();
        }
        has_changes
    }

    fn run_housekeeping(&mut self) {
        self.trim_entries();
        self.limit_replay();
        self.replicas.visit_all(|replica| replica.state.close_idle_cache(&mut self.context));
        self.watch_all_replicas();
        let context = &mut self.context;
        let now = context.get_run_time();
        // Only the manager's list of suspects would otherwise make an idle backup check its primary.
        if context.health.manager.get_failure_duration(now) >= Some(context.settings.timeouts.takeover_delay)
        {
            for replica in self.replicas.iter() {
                if let Role::Follower(follower) = &replica.role
                    && follower.succession_index.is_some()
                    && !context.peers[follower.primary].monitor.is_watched(now)
                {
                    context.peers.queue_probe(follower.primary, &context.clock);
                }
            }
        }
        for request_id in context.manager.take_expired_admin_requests(now) {
            context.notify_server(Notification::AdminReply { request_id, body: None });
        }
        if now - self.compared_at >= context.settings.digest_interval {
            self.compared_at = now;
            let is_serving =
                |replica: &&Replica| replica.as_primary().is_some_and(|primary| primary.is_serving);
            let serving: Vec<PartitionId> =
                self.replicas.iter().filter(is_serving).map(|replica| replica.state.partition).collect();
            let next = serving.iter().find(|&&partition| partition > self.compared_partition);
            if let Some(&partition) = next.or(serving.first()) {
                self.compared_partition = partition;
                self.start_verification(partition);
            }
        }
    }

    /// Compares the wall clocks of the linked hosts. Servers and managers on one host share a clock, which votes once.
    pub(crate) fn update_wall_clock(&mut self) {
        self.update_failed_voters();
        let Context { peers, clock, map, manager, settings, .. } = &mut self.context;
        let mut voters = BTreeMap::new();
        let is_answering = |peer: &&Peer| {
            peer.monitor.window.get_pending_duration(clock.run_time) <= peer.monitor.timeout
                || clock.wall.needs_any_sample()
        };
        for peer in peers.iter_linked().filter(|peer| peer.is_current).filter(is_answering) {
            if let Some(sample) = peer.wall_sample.filter(|sample| sample.is_recent(clock.now)) {
                let info = &map.stores[&peer.member.store].info;
                if clock.wall.is_current(&sample) || !voters.contains_key(&info.host) {
                    voters.insert(&info.host, (&info.peer_address, sample));
                }
            }
        }
        clock.wall.has_pending_voter = peers.iter_linked().any(|peer| {
            peer.is_current
                && peer
                    .monitor
                    .window
                    .pending_since
                    .is_some_and(|since| clock.run_time - since < VOTER_TIMEOUT)
                && !voters.contains_key(&map.stores[&peer.member.store].info.host)
        });
        let linked_stores = peers.iter_linked().filter(|peer| peer.is_current).map(|peer| &peer.member.store);
        clock.wall.has_missing_voter = linked_stores.chain(self.failed_voters.keys()).any(|store| {
            let host = &map.stores[store].info.host;
            *host != settings.info.host && !voters.contains_key(host)
        });
        clock.wall.manager_sample = manager.wall_sample;
        let receipt_times = voters
            .values()
            .filter(|(_, sample)| sample.is_conclusive())
            .map(|(_, sample)| sample.received_at);
        clock.wall.verified_at = receipt_times.fold(clock.wall.verified_at, Instant::max);
        // Peers on the own host renew the leases, but compare no second clock.
        let needs_manager_vote = voters.remove(&settings.info.host).is_some()
            && voters.is_empty()
            && (map.stores.iter()).any(|(&store, record)| {
                record.info.host != settings.info.host && map.get_current_member(store).is_some()
            });
        let (mut addresses, samples): (Vec<_>, Vec<_>) = voters.into_values().unzip();
        addresses.push(&settings.info.peer_address);
        let has_jumped = match manager.find_independent_wall_sample(&addresses) {
            Some(sample) if needs_manager_vote => clock.wall.count_manager_vote(sample, clock.now),
            manager_sample => clock.wall.count_votes(&samples, manager_sample, clock.now),
        };
        if has_jumped {
            self.request_wall_samples();
        } else if clock.wall.needs_all_samples() {
            self.context.watch_linked_peers();
        }
    }

    /// Asks the peers and the manager for their clocks after a step, and makes requests wait for those of the backups.
    #[cold]
    pub(crate) fn request_wall_samples(&mut self) {
        // An idle pair exchanges no frames.
        self.context.watch_linked_peers();
        self.context.manager.request_contact();
        self.drop_leases();
        self.request_immediate_tick(false);
    }
}
