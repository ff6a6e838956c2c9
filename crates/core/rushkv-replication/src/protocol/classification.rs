//! Gives the classifier the measurements of the manager, the disk and the peers in each tick.

use rushkv_types::Duration;

use super::context::Context;
use crate::health::classifier::{
    Baseline, Health, classify_resource, compute_max_floor, compute_median, compute_remaining_timeout,
};
use crate::health::disk::HARMLESS_DISK_LATENCY;
use crate::health::peer::{PeerMonitor, SelfReport};
use crate::health::window::MAX_WORKING_LATENCY;
use crate::settings::{TICK_INTERVAL, Timeouts};

/// A backlog of requests on either side multiplies the timeout of a peer. The timeout still follows the measured latency,
/// because every failover saturates its successors for a moment; see `journal/outage-measurements.md`.
const SATURATED_TIMEOUT_FACTOR: u32 = 2;
/// Fewer late peers than this may all have failed, however few peers there are.
const MIN_LATE_PEER_COUNT: usize = 3;
/// Saturation explains no longer log write than this.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(1);

fn round_up_milliseconds(latency: Duration) -> u8 {
    u8::try_from(latency.as_millis() + 1).unwrap_or(u8::MAX)
}

/// Returns the timeout for a network whose median link has the latencies `floor` and `tail`. Rare stalls are several
/// times as long as the tail, and probes and needless changes cost round trips, so the timeout grows fast as long as that
/// keeps a failover short.
fn compute_common_timeout(floor: Duration, tail: Duration, timeouts: &Timeouts) -> Duration {
    let limit = (timeouts.min_failure_timeout * 5 / 3).min(timeouts.max_failure_timeout);
    (tail * 3 + floor * 10)
        .clamp(timeouts.min_failure_timeout, limit)
        .max((tail * 2).min(MAX_WORKING_LATENCY))
}

impl Context {
    pub fn is_manager_responsive(&self) -> bool {
        self.health.manager.health.is_working()
    }

    /// Returns whether this server has long had no answer from a manager.
    pub fn has_lost_managers(&self) -> bool {
        self.health.manager.get_failure_duration(self.get_run_time())
            >= Some(self.settings.timeouts.takeover_delay)
    }

    /// Returns whether this server needs a reconfiguration, and [`Self::has_lost_managers`].
    pub fn is_isolated(&self) -> bool {
        let (now, delay) = (self.get_run_time(), self.settings.timeouts.takeover_delay);
        self.has_lost_managers() && self.health.needed_manager_at.is_some_and(|time| now - time <= delay)
    }

    /// Returns whether the link to the managers keeps losing frames. The dense frames of a busy pair hide that from both servers.
    fn is_losing_heartbeats(&self) -> bool {
        let (now, period) = (self.get_run_time(), self.settings.timeouts.takeover_delay);
        self.manager.has_recent_loss(now) && self.health.manager.has_failed_within(period, now)
    }

    /// Returns whether the link to the managers has failed recently. A fault of the leader hits only some servers each time, so a
    /// single failure here must outweigh several at a peer.
    pub fn has_recent_manager_failure(&self) -> bool {
        self.health.manager.has_failed_within(self.settings.timeouts.takeover_delay * 4, self.get_run_time())
    }

    pub fn build_self_report(&self) -> SelfReport {
        let (now, disk) = (self.get_run_time(), &self.health.disk.window);
        SelfReport {
            is_unfit: self.health.unfit_since.is_some(),
            is_isolated: self.is_isolated() || self.is_losing_heartbeats(),
            is_saturated: self.health.saturation.is_saturated(now),
            write_limit: self.checkpoint.compute_write_limit(&self.settings),
            is_disk_full: self.checkpoint.is_disk_full(),
            disk_latency_ms: disk
                .get_latest()
                .map_or(0, |latest| round_up_milliseconds(latest.max(disk.get_pending_duration(now)))),
            disk_peak_ms: round_up_milliseconds(disk.get_peak(now)),
        }
    }

    /// Returns the timeout of a disk whose recent latency peaked at `peak`.
    pub fn compute_timeout(&self, peak: Duration, is_peer_saturated: bool) -> Duration {
        let is_saturated = is_peer_saturated || self.health.saturation.is_saturated(self.get_run_time());
        let factor = if is_saturated { SATURATED_TIMEOUT_FACTOR } else { 1 };
        (peak * 3 / 2).min(self.settings.timeouts.max_failure_timeout).max(self.health.common_timeout)
            * factor
    }

    /// Returns the time for which a peer may leave a probe unanswered. The tail lags behind the start of an overload, so
    /// saturation raises the bounds and counts the peak. Multiplying the tail would count the same delays twice.
    fn compute_peer_timeout(&self, monitor: &PeerMonitor) -> Duration {
        let (now, timeouts) = (self.get_run_time(), &self.settings.timeouts);
        let (latency, factor) = match monitor.report.is_saturated || self.health.saturation.is_saturated(now)
        {
            // An idle pair has not measured the turns of the overloaded server.
            true if !monitor.window.is_current(now) => (MAX_WORKING_LATENCY, SATURATED_TIMEOUT_FACTOR),
            true => (
                monitor.window.get_peak(now).max(monitor.get_recurring_latency(now)),
                SATURATED_TIMEOUT_FACTOR,
            ),
            false => (monitor.get_recurring_latency(now), 1),
        };
        (latency * 3 / 2)
            .clamp(timeouts.min_failure_timeout * factor, timeouts.max_failure_timeout * factor)
            .max(self.health.common_timeout)
    }

    /// Returns the least timeout of a sparse pair, from the stalls that two peers have had. A needless failover costs the same at
    /// any traffic, but a late one delays few requests of such a pair.
    fn compute_sparse_timeout(&self) -> Duration {
        let peaks =
            self.peers.iter_linked().map(|peer| peer.monitor.stall_peak.get_latency(self.get_run_time()));
        let (_, second_peak) = peaks.fold((Duration::ZERO, Duration::ZERO), |(first, second), peak| {
            (first.max(peak), second.max(first.min(peak)))
        });
        (second_peak * 2).min(self.settings.timeouts.max_failure_timeout * 2)
    }

    /// Returns the least timeout of any peer, from the recent latency of most disks. The backlog of such a stall reaches all servers
    /// at once, and lengthens their turns faster than the timeouts follow. Requests have just waited for as long anyway.
    fn compute_backlog_timeout(&self) -> Duration {
        let (now, disk) = (self.get_run_time(), &self.health.disk);
        // The reports of idle peers are outdated, but the local peak decays.
        let common_peak = self.health.median_disk_peak.min(disk.window.get_peak(now));
        common_peak.max(disk.get_common_stall(now)).min(self.settings.timeouts.max_failure_timeout)
    }

    /// Returns the least timeout of a log write of any server. A stall of all disks counts in full only for a disk that
    /// `is_in_common_stall`. Any other one has recovered, and has only the backlog to write.
    pub fn compute_common_disk_timeout(&self, is_in_common_stall: bool) -> Duration {
        let (disk, max_timeout) = (&self.health.disk, self.settings.timeouts.max_failure_timeout);
        let stall_timeout = match is_in_common_stall {
            true => disk.common_stall * 2,
            false => (disk.get_common_stall(self.get_run_time()) * 2).min(max_timeout),
        };
        stall_timeout.max(self.health.median_disk_peak * 2)
    }

    /// Returns the upper bound of the timeouts on a fast network.
    pub fn get_max_timeout(&self) -> Duration {
        self.settings.timeouts.max_failure_timeout
            * self.health.saturation.get_tolerance_factor(self.get_run_time())
    }

    /// Classifies the manager, the disk and the peers. Returns whether anything changed that replicas act on.
    pub fn update_health(&mut self) -> bool {
        let max_floor = self.update_common_timeout();
        self.update_manager_health();
        // An idle peer must know that before it checks this server.
        if self.health.saturation.take_change(self.get_run_time()) {
            self.peers.queue_frames_to_all();
        }
        self.update_common_stall();
        self.update_fitness() | self.update_peer_health(max_floor)
    }

    /// Derives the common timeout and the log's pause from the links, and returns their largest normal floor.
    fn update_common_timeout(&mut self) -> Duration {
        let (now, timeouts) = (self.get_run_time(), &self.settings.timeouts);
        let peers = self.peers.iter_linked().filter(|peer| peer.is_current).map(|peer| &peer.monitor.window);
        let windows = peers.chain([&self.manager.window]).filter(|window| window.is_current(now));
        let tail = compute_median(windows.clone().map(|window| window.get_tail(now)));
        let floors = windows.map(|window| window.get_floor());
        let floor = compute_median(floors.clone());
        self.health.common_timeout = compute_common_timeout(floor, tail, timeouts);
        self.log.pacer.update_pause(floor, self.health.disk.sync_costs.get_floor());
        match compute_max_floor(floors, timeouts.max_failure_timeout) {
            max_floor if max_floor > timeouts.max_failure_timeout => {
                max_floor.min(self.compute_max_server_floor())
            }
            max_floor => max_floor,
        }
    }

    /// Returns the largest normal floor among servers alone, so that a slow manager does not hide a slow peer.
    fn compute_max_server_floor(&self) -> Duration {
        let now = self.get_run_time();
        let peers = self.peers.iter_current().filter(|peer| peer.monitor.window.is_current(now));
        let floors = peers.filter_map(|peer| match peer.is_linked {
            true => Some(peer.monitor.window.get_floor()),
            false => peer.monitor.get_reference_latency(now),
        });
        let harmless_floor = self.settings.timeouts.max_failure_timeout;
        floors.clone().next().map_or(Duration::MAX, |_| compute_max_floor(floors, harmless_floor))
    }

    fn update_manager_health(&mut self) {
        let (now, window) = (self.get_run_time(), &self.manager.window);
        let baseline = Baseline {
            timeout: self.get_max_timeout().max(self.health.common_timeout),
            max_floor: Duration::MAX,
        };
        let observed = classify_resource(window, baseline, now);
        self.health.manager.record_health(observed, self.settings.timeouts.takeover_delay, now);
    }

    /// Measures how long all disks have been stalled, and which of them have not finished a normal write since.
    fn update_common_stall(&mut self) {
        let reports = self.peers.iter_linked().filter(|peer| peer.is_current).map(|peer| peer.monitor.report);
        let reports = reports.filter(|report| report.disk_latency_ms > 0);
        // A backup may hear only its primary, which declares itself unfit if it hears a disk that works.
        let is_refuted = reports.clone().map(|report| report.is_unfit).min() == Some(true);
        let is_common = reports.map(SelfReport::has_stalled_disk).min() == Some(true) && !is_refuted;
        let (now, is_stalled) = (self.get_run_time(), self.build_self_report().has_stalled_disk());
        let disk = &mut self.health.disk;
        // A report shows at most 255 ms, so the local disk measures a longer stall of all disks.
        if is_common {
            disk.record_common_stall(now);
        }
        disk.is_in_common_stall = (disk.is_in_common_stall || is_common) && is_stalled && !is_refuted;
        for position in 0..self.peers.linked.len() {
            let index = self.peers.linked[position];
            let monitor = &mut self.peers[index].monitor;
            monitor.is_in_common_stall =
                (monitor.is_in_common_stall || is_common) && monitor.report.has_stalled_disk();
        }
    }

    /// Decides whether this server should be a member of anything, and probes its disk if that is in doubt.
    fn update_fitness(&mut self) -> bool {
        let now = self.get_run_time();
        let reports = self.peers.iter_linked().filter(|peer| peer.is_current).map(|peer| peer.monitor.report);
        // Disks that share a device stall together, and replacing one of them gains nothing.
        let peaks_ms = reports
            .clone()
            .chain([self.build_self_report()])
            .map(|report| report.disk_peak_ms.max(report.disk_latency_ms));
        self.health.median_disk_peak =
            compute_median(peaks_ms.map(|milliseconds| Duration::from_millis(milliseconds.into())));
        let latencies_ms =
            reports.map(|report| report.disk_latency_ms).filter(|&milliseconds| milliseconds > 0);
        let common_disk_timeout = self.compute_common_disk_timeout(self.health.disk.is_in_common_stall);
        let timeout = (self.get_max_timeout().max(common_disk_timeout) * 2)
            .min(MAX_STALL_TIMEOUT)
            .max(common_disk_timeout);
        // Without a comparison, only a disk that counts as stalled is slow.
        let harmless_floor = if latencies_ms.clone().next().is_some() { Duration::ZERO } else { timeout };
        let latencies = latencies_ms.map(|milliseconds| Duration::from_millis(milliseconds.into()));
        // The long turns of a saturated server delay its completions, whatever the disk does.
        let harmless_latency = HARMLESS_DISK_LATENCY * self.health.saturation.get_tolerance_factor(now);
        let max_floor = compute_max_floor(latencies, harmless_floor.max(harmless_latency));
        let oldest_unsynced = self.log.get_oldest_unsynced();
        self.health.disk.window.pending_since = oldest_unsynced.map(|(_, started_at)| started_at);
        let disk_health = self.health.disk.classify_disk(Baseline { timeout, max_floor }, now);
        if self.health.disk.needs_probe(max_floor, now)
            && self.health.failure.is_none()
            && oldest_unsynced.is_none()
        {
            self.count_event("replication_disk_probed");
            self.checkpoint.logged_bytes += self.log.append_probe(now);
        }
        let is_engine_stalled = self.detect_stalled_engine();
        let is_starved = self.health.is_excluded && self.health.starvation.get_deficit().is_some();
        let is_log_late = oldest_unsynced.is_some_and(|(batch, _)| batch <= self.log.late_batch);
        let is_unfit = disk_health != Health::Healthy
            || is_engine_stalled
            || is_starved
            || is_log_late
            || self.health.is_stopping
            || self.health.failure.is_some()
            || self.log.file.is_out_of_space()
            || self.checkpoint.is_out_of_space
            || self.checkpoint.is_overfull(&self.settings);
        if is_unfit == self.health.unfit_since.is_some() {
            return false;
        }
        tracing::info!(is_unfit, ?disk_health, is_log_late, is_engine_stalled, is_starved, "fitness changed");
        if is_engine_stalled {
            self.count_event("replication_engine_stalled");
        }
        if disk_health == Health::Slow {
            self.count_event("replication_disk_slow");
        }
        self.health.unfit_since = is_unfit.then_some(now);
        self.peers.queue_frames_to_all();
        true
    }

    /// Returns whether requests wait for a load or a checkpoint that hangs.
    fn detect_stalled_engine(&mut self) -> bool {
        let (now, engine) = (self.get_run_time(), &mut self.health.engine);
        let is_limited =
            engine.is_write_throttled || self.checkpoint.compute_write_limit(&self.settings).is_some();
        // If the engines of all peers are behind too, the cause is the load or a shared device, and copies would add to it.
        let has_better_peer =
            self.peers.iter_linked().any(|peer| peer.is_current && peer.monitor.report.write_limit.is_none());
        engine.detect_stalled_load(now) | engine.detect_stalled_checkpoint(is_limited && has_better_peer, now)
    }

    fn update_peer_health(&mut self, max_floor: Duration) -> bool {
        let (now, timeouts) = (self.get_run_time(), self.settings.timeouts);
        let (mut has_changes, mut watched_count, mut late_count) = (false, 0, 0);
        (self.health.has_backlogged_peer, self.health.has_full_peer) = (false, false);
        let has_local_stall_cause =
            self.health.saturation.is_saturated(now) || self.has_recent_manager_failure();
        let sparse_timeout = self.compute_sparse_timeout();
        let backlog_timeout = self.compute_backlog_timeout();
        for position in 0..self.peers.linked.len() {
            let index = self.peers.linked[position];
            let monitor = &self.peers[index].monitor;
            let min_timeout = if monitor.is_sparse() { sparse_timeout } else { Duration::ZERO };
            let timeout = self.compute_peer_timeout(monitor).max(min_timeout).max(backlog_timeout);
            let probe_timeout = timeout.min(self.compute_confirmation_timeout(monitor).unwrap_or(timeout));
            // A peer that has not been measured may have to receive its map, and to connect.
            let allowance = match monitor.window.get_latest() {
                // An answer takes two of a saturated peer's turns, and each turn ends with a frame. So its silence counts, unless
                // the probe is twice as old, as on a link that works in one direction.
                Some(_) if monitor.report.is_saturated => monitor.get_activity_since_probe().min(timeout),
                Some(_) => Duration::ZERO,
                None if self.is_awaiting_placement(index) => Duration::MAX / 2,
                None => timeouts.get_first_contact_timeout(),
            };
            let peer = &mut self.peers[index];
            let (monitor, previous) = (&mut peer.monitor, peer.health);
            (monitor.stall_latency, monitor.has_local_stall_cause) =
                (self.health.common_timeout, has_local_stall_cause);
            (monitor.timeout, monitor.outage_latency) =
                (timeout, (timeout * 4).max(timeouts.max_failure_timeout));
            let baseline = Baseline { timeout: probe_timeout + allowance, max_floor };
            let failure_duration = monitor.update_health(baseline, &timeouts, now);
            // The next regular tick could add a sixth to the timeout.
            if let Some(duration) = compute_remaining_timeout(&monitor.window, baseline, now)
                && duration < TICK_INTERVAL
            {
                self.wake_at = self.wake_at.min(self.clock.now + duration + Duration::from_micros(1));
            }
            peer.health = if peer.is_current { monitor.record.health } else { Health::Unreachable };
            if peer.health != previous {
                tracing::debug!(address = peer.address, health = ?peer.health, ?timeout, has_late_entry = peer.monitor.late_entry.is_some(), report = ?peer.monitor.report, "the health of a peer changed");
                has_changes = true;
            }
            let has_become_silent = peer.is_current
                && previous != peer.health
                && (peer.health == Health::Unreachable || previous.is_working() && peer.monitor.is_reset);
            self.health.has_backlogged_peer |= peer.get_write_limit().is_some();
            self.health.has_full_peer |= peer.has_full_disk();
            if peer.is_current && peer.monitor.is_watched(now) {
                watched_count += 1;
                late_count += usize::from(!peer.monitor.is_prompt(now));
            }
            self.probe_reference_of_late_peer(index);
            if has_become_silent {
                self.spread_suspicion(index);
            }
            // No permitted timeout would have outlasted a longer failure.
            if failure_duration.is_some_and(|duration| duration + timeout <= timeouts.max_failure_timeout) {
                self.count_event("replication_peer_failed_briefly");
            }
        }
        self.health.has_watched_peer = watched_count > 0;
        // The loss of one zone in three makes half of the peers late.
        if late_count >= MIN_LATE_PEER_COUNT && late_count * 4 > watched_count * 3 {
            self.health.link_suspected_until = now + self.health.common_timeout * 2;
        }
        has_changes
    }
}
