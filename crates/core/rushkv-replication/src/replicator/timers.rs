//! The periodic work of a server: health, probes, heartbeats, and the ticks of watched replicas.

use std::ops::Range;

use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId};

use crate::protocol::replica::{Replica, Role};
use crate::settings::{IDLE_TICK_INTERVAL, TICK_INTERVAL};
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
        if self.context.clock.wall.is_vote_due(now) {
            self.count_clock_votes();
        }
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
        self.keep_backup_watching();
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

    /// Records a request of a stock client. Such a client tells no backup when this server stops answering.
    #[inline]
    pub fn record_stock_request(&mut self) {
        self.context.health.stock_request_at = Some(self.context.get_run_time());
    }

    /// Keeps one backup active while stock clients use this server. It spreads its suspicion to the idle ones.
    fn keep_backup_watching(&mut self) {
        let context = &mut self.context;
        let (now, idle_timeout) = (context.get_run_time(), context.settings.timeouts.idle_timeout);
        context.health.stock_request_at.take_if(|time| now - *time >= idle_timeout);
        let Some(request_time) = context.health.stock_request_at else { return };
        let primaries = self.replicas.iter().filter_map(Replica::as_primary);
        let mut backups = primaries.flat_map(|primary| primary.iter_required());
        if let Some(backup) = backups.find(|backup| backup.get_health(context).is_working()) {
            context.peers[backup.peer].monitor.extend_activity(request_time + idle_timeout);
        }
    }

    /// Records a `turn` that has asked for the next one by `deadline`, and tells the managers if the loop lacks CPU time.
    #[inline]
    pub fn measure_starvation(&mut self, host: &mut dyn Host, turn: Range<Instant>, deadline: Instant) {
        self.context.peers.loop_load.record_turn(&turn);
        let meter = &mut self.context.health.starvation;
        meter.record_turn(turn.start, turn.end, deadline);
        if meter.is_sample_due(turn.end)
            && let Some(cpu_time) = host.read_cpu_time()
            && meter.record_sample(cpu_time, turn.end)
        {
            self.context.manager.request_contact();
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
        for partition in context.watched.take_partitions() {
            let has_work = self.replicas.get_mut(partition).is_some_and(|replica| replica.run_tick(context));
            context.watched.finish_tick(partition, has_work);
        }
    }

    /// Classifies this server and its peers. On a change, it watches all replicas and returns true.
    fn update_health(&mut self) -> bool {
        let has_changes = self.context.update_health();
        if has_changes {
            self.watch_all_replicas();
        }
        has_changes
    }

    fn run_housekeeping(&mut self) {
        self.trim_entries();
        self.limit_replay();
        self.trim_retained_logs();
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
}
