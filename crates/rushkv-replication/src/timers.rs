//! The periodic work of a server: health, beacons, suspicion, and the ticks of watched replicas.

use std::collections::BTreeMap;

use rushkv_types::driver::Host;
use rushkv_types::{Duration, PartitionId};

use crate::context::Context;
use crate::{Notification, Replicator};

/// The log bytes per tick that all learners of this server may receive together.
const CATCH_UP_BYTES_PER_TICK: u64 = 512 << 10;
/// Fewer silent peers than this may all have failed, however few peers there are.
const MIN_SILENT_PEER_COUNT: usize = 4;
/// Saturation explains no longer log write than this.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(1);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
/// How long a failed store keeps running in order to hand over its partitions.
const FAILURE_EXIT_DELAY: Duration = Duration::from_secs(1);

impl Replicator {
    /// Reads the clock and runs the timers that are due. Call it once per turn, after the events.
    pub fn run_timers(&mut self, host: &mut dyn Host) {
        self.read_clock(host);
        if self.context.clock.now < self.next_tick_at {
            return;
        }
        self.read_wall_clock(host);
        let context = &mut self.context;
        let now = context.get_run_time();
        self.ticked_at = context.clock.now;
        context.catch_up_budget = CATCH_UP_BYTES_PER_TICK;
        context.swap_pacer.refill_budget(self.replicas.get_count(), now);
        context.copy_pacer.refill_budget(self.replicas.get_count(), now);
        context.copies.refill_balance(now, &context.settings);
        self.check_links();
        self.probe_disk();
        if now >= self.next_housekeeping_at {
            self.next_housekeeping_at = now + HOUSEKEEPING_INTERVAL;
            self.run_housekeeping();
        }
        self.update_health();
        self.tick_replicas();
        // The replicas may have found a lagging peer or disk, which all partitions act on at once.
        if self.update_health() {
            self.tick_replicas();
        }
        self.send_heartbeat(host);
        self.announce_map_revision(host);
        self.schedule_beacons();
        if let Some((error, failed_at)) = &self.context.health.failure
            && (now - *failed_at > FAILURE_EXIT_DELAY
                || (self.is_shutdown_complete() && !self.context.health.is_marking_damage))
        {
            host.stop_node(Err(error.to_string()));
        }
    }

    /// Runs the timers in this turn, for the watched replicas or for all of them.
    pub(crate) fn request_immediate_tick(&mut self, includes_all_replicas: bool) {
        self.next_tick_at = self.context.clock.now;
        if includes_all_replicas {
            self.watch_all_replicas();
        }
    }

    fn watch_all_replicas(&mut self) {
        self.replicas.visit_all(|replica| replica.request_review(&mut self.context));
    }

    fn tick_replicas(&mut self) {
        let context = &mut self.context;
        let mut watched = std::mem::take(&mut context.watched);
        watched.retain(|&partition| {
            self.replicas.get_mut(partition).is_some_and(|replica| {
                replica.is_watched = replica.run_tick(context);
                replica.is_watched
            })
        });
        watched.append(&mut context.watched);
        context.watched = watched;
    }

    /// Adds the time since the previous tick to the links whose answers are overdue.
    fn check_links(&mut self) {
        let context = &mut self.context;
        let (now, settings) = (context.clock.run_time, &context.settings);
        let elapsed = now - std::mem::replace(&mut self.links_checked_at, now);
        for position in 0..context.peers.linked.len() {
            let index = context.peers.linked[position];
            context.peers[index].check_link(now, elapsed, settings);
        }
        context.manager.check_link(now, elapsed, settings.beacon_interval + context.health.link.slack);
    }

    /// Writes to an idle log if the disk is in doubt. A late sync then makes this server unfit.
    fn probe_disk(&mut self) {
        let (now, context) = (self.context.clock.run_time, &mut self.context);
        if context.health.disk.needs_probe(now)
            && context.health.failure.is_none()
            && context.log.get_oldest_unsynced().is_none()
        {
            context.count_event("replication_disk_probed");
            context.checkpoint.logged_bytes += context.log.append_probe(now);
        }
    }

    /// Ends the period over which the disk and the links are measured.
    fn assess_disk_and_link(&mut self) {
        let (now, context) = (self.context.clock.run_time, &mut self.context);
        let Context { peers, health, manager, settings, .. } = context;
        let answering = peers.linked.iter().map(|&index| &peers[index]).filter(|peer| peer.is_answering(now));
        health.disk.finish_period(answering.map(|peer| peer.disk_latency_ms));
        let linked = peers.linked.clone().into_iter();
        let samples: Vec<_> = linked.filter_map(|index| peers[index].take_link_sample(now)).collect();
        health.link.finish_period(&samples, manager.take_link_sample(), settings);
        let events = [
            (health.disk.is_slow, "replication_disk_slow"),
            (health.link.is_degraded, "replication_link_degraded"),
            (!health.link.slack.is_zero(), "replication_timeouts_extended"),
        ];
        events.into_iter().filter(|event| event.0).for_each(|(_, name)| context.count_event(name));
    }

    /// Reassesses this server and its peers. On a change, it watches all replicas and returns true.
    fn update_health(&mut self) -> bool {
        let context = &mut self.context;
        let (now, settings) = (context.clock.run_time, &context.settings);
        let stall_timeout =
            (context.get_max_lag_timeout() * 2).min(MAX_STALL_TIMEOUT.max(settings.max_eviction_timeout * 2));
        let is_stalled = context.log.get_oldest_unsynced().is_some_and(|(batch, started_at)| {
            batch <= context.log.late_batch || now - started_at > stall_timeout
        });
        let is_unfit = is_stalled
            || context.health.disk.is_slow
            || context.health.link.is_degraded
            || context.health.is_stopping
            || context.health.failure.is_some()
            || context.log.file.is_out_of_space()
            || context.checkpoint.is_out_of_space
            || context.checkpoint.is_overfull(settings);
        let mut has_changes = is_unfit != context.health.unfit_since.is_some();
        if has_changes {
            let (is_disk_slow, is_link_degraded) =
                (context.health.disk.is_slow, context.health.link.is_degraded);
            tracing::info!(is_unfit, is_stalled, is_disk_slow, is_link_degraded, "fitness changed");
            context.health.unfit_since = is_unfit.then_some(now);
        }
        // A few lost heartbeats must not restart the period before a refusal.
        let has_manager = context.manager.has_answered_within(settings.heartbeat_interval * 4, now);
        let manager_round_trip = has_manager.then_some(context.manager.round_trip);
        let mut lapsing_count = 0;
        context.health.has_backlogged_peer = false;
        for position in 0..context.peers.linked.len() {
            let index = context.peers.linked[position];
            let peer = &mut context.peers[index];
            peer.update_refusal(now, manager_round_trip, settings);
            if peer.is_refusal_pending(now, settings) {
                context.manager.request_contact();
            }

            has_changes |= peer.update_suspicion(now, settings);
            context.health.has_backlogged_peer |= peer.needs_backpressure();
            lapsing_count += usize::from(peer.is_lapsing && peer.is_current);
        }
        // The loss of one zone in three silences half of the peers.
        if lapsing_count >= MIN_SILENT_PEER_COUNT && lapsing_count * 4 > context.peers.linked.len() * 3 {
            context.health.link_suspected_until = now + settings.grace_period * 3;
        }
        if has_changes {
            self.watch_all_replicas();
        }
        has_changes
    }

    /// Queues the beacons that are due, and sets the time of the next tick.
    fn schedule_beacons(&mut self) {
        let context = &mut self.context;
        let (now, settings) = (context.clock.now, &context.settings);
        let (tick, is_unfit) = (settings.get_tick_interval(), context.health.unfit_since.is_some());
        let has_news = std::mem::replace(&mut self.announced_unfit, is_unfit) != is_unfit;
        self.next_tick_at = now + settings.beacon_interval;
        for position in 0..context.peers.linked.len() {
            let index = context.peers.linked[position];
            let peer = &context.peers[index];
            let due_at = peer.last_sent_at + peer.get_beacon_interval(settings);
            if !peer.is_suspect && !peer.is_prompt(context.clock.run_time, settings) {
                self.next_tick_at = now + tick;
            }
            if has_news || due_at <= now + tick {
                context.peers.queue_beacon(index);
            } else {
                self.next_tick_at = self.next_tick_at.min(due_at);
            }
        }
    }

    fn run_housekeeping(&mut self) {
        self.assess_disk_and_link();
        self.trim_entries();
        self.limit_replay();
        self.watch_all_replicas();
        let context = &mut self.context;
        let now = context.get_run_time();
        context.timeout_floor.decay_timeout();
        for request_id in context.manager.take_expired_admin_requests(now) {
            context.notify_server(Notification::AdminReply { request_id, body: None });
        }
        if now - self.compared_at >= context.settings.digest_interval {
            self.compared_at = now;
            let is_serving = |&partition: &PartitionId| self.has_lease(partition, self.context.clock.now);
            let serving: Vec<PartitionId> = self.iter_partitions().filter(is_serving).collect();
            let next = serving.iter().find(|&&partition| partition > self.compared_partition);
            if let Some(&partition) = next.or(serving.first()) {
                self.compared_partition = partition;
                self.start_verification(partition);
            }
        }
    }

    /// Compares the wall clocks of the linked hosts. Servers and managers on one host share a clock, which votes once.
    pub(crate) fn update_wall_clock(&mut self) {
        let Context { peers, clock, map, manager, settings, .. } = &mut self.context;
        let mut voters = BTreeMap::new();
        for peer in peers.linked.iter().map(|&index| &peers[index]) {
            if let Some(sample) = peer.wall_sample.filter(|sample| sample.is_recent(clock.now))
                && peer.is_current
                && !peer.is_silent(clock.run_time, settings)
            {
                let info = &map.stores[&peer.member.store].info;
                voters.insert(&info.host, (&info.peer_address, sample));
            }
        }
        voters.remove(&settings.info.host);
        let (mut addresses, samples): (Vec<_>, Vec<_>) = voters.into_values().unzip();
        addresses.push(&settings.info.peer_address);
        clock.wall.count_votes(&samples, manager.find_independent_wall_sample(&addresses), clock.now);
    }
}
