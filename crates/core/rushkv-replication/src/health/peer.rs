//! Measures one peer, and decides when to probe it.
//!
//! Every frame echoes the latest send time received from the other side, so ordinary traffic measures the round trip. A
//! *probe* is a frame that asks for an immediate answer. Each read or entry makes a primary *active* toward its followers
//! for a short time, so probes stay proportional to the traffic. An active primary probes whenever its latest echo is getting
//! old, and its follower probes when those frames stop. Any other reason for suspicion causes one *check*, which ends with
//! the first answer. An idle pair exchanges nothing.

use rushkv_types::{Duration, Instant, PartitionId, Version};
use serde::{Deserialize, Serialize};

use super::classifier::{Baseline, Health, HealthRecord, classify_resource};
use super::stalls::{StallHistory, StallPeak};
use super::tail::LatencyTail;
use super::window::LatencyWindow;
use crate::clock::{Clock, RunTime};
use crate::settings::{TICK_INTERVAL, Timeouts};
use crate::storage::write_limit::WriteLimit;

/// The activity that a use of a peer adds, if the previous one is at most twice as long ago.
const ACTIVITY_PER_USE: Duration = Duration::from_millis(50);
/// Uses within this time count as one, because a request uses its peers at each of its steps. It is also the activity of an
/// isolated use, which ends before the first periodic probe.
const USE_MERGE_PERIOD: Duration = Duration::from_millis(12);
/// A silence is unusual from this multiple of the mean gap between frames, and from this multiple of the peak latency.
const GAP_FACTOR: u32 = 8;
const PEAK_FACTOR: u32 = 3;
/// Queues grow with the round trip, so a chronic stall must exceed this multiple of the floor too.
const STALL_FLOOR_FACTOR: u32 = 8;
/// The inverse weight of a new gap in the mean.
const GAP_WINDOW: u32 = 16;
const MIN_SPARSE_GAP: Duration = Duration::from_millis(12);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A peer that is not linked counts in the comparison of latencies for this long after a backup has probed it.
const REFERENCE_LIFETIME: Duration = Duration::from_secs(2);

/// The part of a frame's header that measures the link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    /// The latest send time that the sender has received from the receiver.
    pub time: Instant,
    /// The time since its receipt, which is not part of the round trip.
    pub delay_us: u32,
    pub is_probe: bool,
    /// The sender will send another frame within the probe interval.
    pub is_active: bool,
}

/// What a server says about itself in every frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SelfReport {
    /// The server is stopping, or its disk is stalled, slow, full or failed.
    pub is_unfit: bool,
    /// The server needs a reconfiguration and reaches no manager, or keeps losing heartbeats.
    pub is_isolated: bool,
    /// The server is overloaded, so it is late now and then without being faulty.
    pub is_saturated: bool,
    /// The engine is so far behind the log that writes must slow down.
    pub write_limit: Option<WriteLimit>,
    /// The disk has only its reserve left, so writes that add data must be refused.
    pub is_disk_full: bool,
    /// The latest (or pending) and the largest recent latency of log writes, rounded up, or 0 before the first write.
    pub disk_latency_ms: u8,
    pub disk_peak_ms: u8,
}

impl SelfReport {
    /// Returns whether the latest or the pending log write has exceeded the range of `disk_latency_ms`.
    pub fn has_stalled_disk(self) -> bool {
        self.disk_latency_ms == u8::MAX
    }

    #[inline]
    pub fn has_other_fitness(self, other: Self) -> bool {
        (self.is_unfit, self.is_isolated) != (other.is_unfit, other.is_isolated)
    }
}

/// An entry that the peer alone has failed to sync in time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LateEntry {
    pub partition: PartitionId,
    pub version: Version,
    pub observed_at: RunTime,
}

#[derive(Debug, Default)]
pub(crate) struct PeerMonitor {
    pub window: LatencyWindow,
    pub report: SelfReport,
    pub record: HealthRecord,
    /// The time for which this peer may leave a probe unanswered.
    pub timeout: Duration,
    /// An answer that takes longer ends an outage, and says nothing about the timeout that the peer needs.
    pub outage_latency: Duration,
    /// An answer that takes longer shows a stall. It is the timeout of a peer that has none.
    pub stall_latency: Duration,
    /// Stalls are too rare for the window's tail, but each would cost the peer its roles.
    stalls: LatencyTail<2, 500>,
    stall_history: StallHistory,
    pub stall_peak: StallPeak,
    /// This server is saturated or its link to the manager fails, so it may cause the stalls itself.
    pub has_local_stall_cause: bool,
    /// Until then the answers that a stall has held are still arriving, from other peers too if the stall was local.
    settles_at: RunTime,
    pub late_entry: Option<LateEntry>,
    /// The peer has reported no normal log write since the disks of all peers were stalled.
    pub is_in_common_stall: bool,
    /// The connection was refused or reset after the latest frame.
    pub is_reset: bool,
    /// When a local backup last probed the peer in order to compare it with its primary.
    pub reference_probed_at: Option<RunTime>,

    /// The latest send time received, on the peer's clock, and the local time of its receipt.
    peer_sent_at: Instant,
    received_at: Instant,
    latest_echo: Instant,
    /// The mean time between frames with a new echo.
    mean_gap: Duration,
    /// The mean part of that time in which no round trip was in progress.
    mean_idle_gap: Duration,
    echoed_at: Instant,
    /// The end of the peer's latest outage. It answers the frames that were queued during the outage one by one.
    recovered_at: Instant,
    is_probe_queued: bool,
    /// When the oldest unanswered probe, and the latest one, were queued.
    first_probe_at: Instant,
    last_probe_at: Instant,
    /// The send time of the latest probe.
    probe_sent_at: Instant,
    /// The start of the probe that has made the peer unreachable.
    overdue_since: Option<RunTime>,

    active_until: RunTime,
    used_at: Option<RunTime>,
    /// The peer is watched until it has answered a frame from after this time.
    checked_at: Option<Instant>,
    /// The same if another server, whose link works, has found it unreachable.
    accused_at: Option<Instant>,
    is_peer_active: bool,
}

impl PeerMonitor {
    /// Records a frame that the peer sent at `sent_at`. Returns whether it has a new echo.
    #[inline]
    pub fn record_frame(&mut self, sent_at: Instant, echo: Echo, report: SelfReport, clock: &Clock) -> bool {
        self.is_reset = false;
        if sent_at > self.peer_sent_at {
            (self.peer_sent_at, self.received_at) = (sent_at, clock.now);
            (self.report, self.is_peer_active) = (report, echo.is_active);
        }
        if echo.time <= self.latest_echo {
            return false;
        }
        self.latest_echo = echo.time;
        let gap = (clock.now - std::mem::replace(&mut self.echoed_at, clock.now)).min(self.outage_latency);
        self.mean_gap = (self.mean_gap * (GAP_WINDOW - 1) + gap) / GAP_WINDOW;
        let round_trip = (clock.now - echo.time).saturating_sub(Duration::from_micros(echo.delay_us.into()));
        self.mean_idle_gap =
            (self.mean_idle_gap * (GAP_WINDOW - 1) + gap.saturating_sub(round_trip)) / GAP_WINDOW;
        self.checked_at.take_if(|time| echo.time >= *time);
        self.accused_at.take_if(|time| echo.time >= *time);
        let answered_probe = self.window.pending_since.take_if(|_| echo.time >= self.first_probe_at);
        // A pause of this process would distort the sample.
        if echo.time >= clock.resumed_at {
            // The first probe may have waited for a connection, or for the map of the peer.
            let probe_age = answered_probe
                .filter(|_| self.window.get_latest().is_some())
                .map_or(Duration::ZERO, |since| clock.run_time - since);
            let latency = round_trip.max(probe_age);
            if latency > self.outage_latency && self.window.get_latest().is_some() {
                self.recovered_at = clock.now;
            }
            if latency > self.window.get_floor() + self.timeout * 3 / 4 {
                self.settles_at = clock.run_time + self.timeout / 2;
            }
            if latency > self.window.get_floor() * STALL_FLOOR_FACTOR + self.stall_latency * 3 / 2
                && !(self.report.is_saturated || self.has_local_stall_cause)
            {
                self.stall_history.record_stall(clock.run_time);
            }
            if echo.time < self.recovered_at {
                self.window.record_floor_sample(latency, clock.run_time);
            } else {
                let is_stall = latency > self.stall_latency && self.window.get_latest().is_some();
                self.stalls.record_sample(if is_stall { latency } else { Duration::ZERO }, clock.run_time);
                if is_stall && !self.report.is_saturated {
                    self.stall_peak.record_stall(latency, clock.run_time);
                }
                self.window.record_sample(latency, clock.run_time);
            }
        }
        true
    }

    /// Returns the latency that the peer has reached repeatedly.
    pub fn get_recurring_latency(&self, now: RunTime) -> Duration {
        self.window.get_tail(now).max(self.stalls.get_latency(now))
    }

    /// Returns whether the pair exchanges so few frames that its tail misses most stalls. Long round trips do not make a busy pair sparse.
    pub fn is_sparse(&self) -> bool {
        self.mean_gap >= MIN_SPARSE_GAP && self.mean_idle_gap * 3 >= self.mean_gap
    }

    /// Returns the latest round trip if a local backup has recently probed the peer. The floor of so few samples is zero or outdated.
    pub fn get_reference_latency(&self, now: RunTime) -> Option<Duration> {
        self.reference_probed_at
            .filter(|&time| now - time <= REFERENCE_LIFETIME)
            .and(self.window.get_latest())
    }

    /// Returns the echo for a frame that is sent now.
    #[inline]
    pub fn take_echo(&mut self, clock: &Clock) -> Echo {
        if self.is_probe_queued {
            self.probe_sent_at = clock.now;
        }
        Echo {
            time: self.peer_sent_at,
            delay_us: u32::try_from((clock.now - self.received_at).as_micros()).unwrap_or(u32::MAX),
            is_probe: std::mem::take(&mut self.is_probe_queued),
            is_active: self.is_active(clock.run_time + self.get_probe_interval()),
        }
    }

    /// Makes the next frame a probe.
    pub fn start_probe(&mut self, clock: &Clock) {
        if self.window.pending_since.is_none() {
            (self.window.pending_since, self.first_probe_at) = (Some(clock.run_time), clock.now);
        }
        (self.is_probe_queued, self.last_probe_at) = (true, clock.now);
    }

    /// Makes the next frame ask for an answer, without starting the failure timeout.
    pub fn request_answer(&mut self) {
        self.is_probe_queued = true;
    }

    /// Records that this server, as a primary, needs the peer. The pair stays active for at most `idle_timeout`.
    #[inline]
    pub fn record_use(&mut self, idle_timeout: Duration, now: RunTime) {
        let activity = match self.used_at.map(|time| now - time) {
            Some(gap) if gap < USE_MERGE_PERIOD && self.is_active(now) => return,
            Some(gap) if gap <= ACTIVITY_PER_USE * 2 => ACTIVITY_PER_USE,
            _ => USE_MERGE_PERIOD,
        };
        self.used_at = Some(now);
        self.active_until = (self.active_until.max(now) + activity).min(now + idle_timeout);
    }

    /// Keeps the pair active until `time`, so that the peer notices a failure of this server.
    pub fn extend_activity(&mut self, time: RunTime) {
        self.active_until = self.active_until.max(time);
    }

    #[inline]
    pub fn is_active(&self, now: RunTime) -> bool {
        now <= self.active_until && self.active_until != RunTime::default()
    }

    /// Checks once that the peer answers, although the pair may be idle.
    pub fn start_check(&mut self, clock: &Clock) {
        self.checked_at = Some(clock.now);
    }

    /// Records that another server has found the peer unreachable, and returns whether that is new.
    pub fn record_accusation(&mut self, clock: &Clock) -> bool {
        let is_new = !self.is_accused();
        self.accused_at.get_or_insert(clock.now);
        is_new
    }

    /// Returns whether another server has found the peer unreachable, and it has not answered since.
    pub fn is_accused(&self) -> bool {
        self.accused_at.is_some()
    }

    /// Returns whether a failure of the peer would be detected.
    pub fn is_watched(&self, now: RunTime) -> bool {
        self.is_peer_active
            || self.is_active(now)
            || self.checked_at.is_some()
            || self.window.pending_since.is_some()
            || !self.record.health.is_working()
            || self.report.is_isolated
    }

    fn get_probe_interval(&self) -> Duration {
        self.timeout * 2 / 3
    }

    /// Returns the silence that a pair with much traffic and without recent stalls does not have, so its probe need not wait.
    fn compute_unusual_silence(&self, now: RunTime) -> Duration {
        (self.mean_gap * GAP_FACTOR).max(self.window.get_peak(now) * PEAK_FACTOR).max(TICK_INTERVAL)
    }

    /// Returns whether a watched peer should be probed now.
    pub fn is_probe_due(&self, clock: &Clock) -> bool {
        let mut interval = self.get_probe_interval();
        if let Some(duration) = self.record.get_failure_duration(clock.run_time) {
            interval = interval.max((duration / 8).min(MAX_PROBE_INTERVAL));
        }
        // A probe that is due before the middle of the next tick interval goes out in this tick.
        let now = clock.now + TICK_INTERVAL / 2;
        if self.window.pending_since.is_some() {
            now - self.last_probe_at >= (interval / 2).max(self.window.get_floor().min(MAX_PROBE_INTERVAL))
        } else if now - self.echoed_at >= self.compute_unusual_silence(clock.run_time) {
            true
        } else if self.is_active(clock.run_time) {
            now - self.latest_echo >= interval
        } else {
            // The frames of an active peer echo this server's answer to the previous one.
            clock.now - self.received_at >= interval * 5 / 4 || clock.now - self.latest_echo >= interval * 3
        }
    }

    /// Returns whether no recent probe has been unanswered for long. A failure of the local link makes all peers late together.
    pub fn is_prompt(&self, now: RunTime) -> bool {
        self.window.get_pending_duration(now) <= self.window.get_floor() + self.timeout / 4
            && now >= self.settles_at
    }

    /// Returns the local time at which the peer's latest frame arrived.
    pub fn get_receipt_time(&self) -> Instant {
        self.received_at
    }

    /// Returns for how long after the start of the failure timeout the peer has still sent frames.
    pub fn get_activity_since_probe(&self) -> Duration {
        self.received_at - self.first_probe_at
    }

    /// Returns the local time of the probe that started the latest failure timeout.
    pub fn get_first_probe_time(&self) -> Instant {
        self.first_probe_at
    }

    /// Returns whether the peer has answered a frame that was sent after `time`.
    #[inline]
    pub fn has_answered_since(&self, time: Instant) -> bool {
        self.latest_echo > time
    }

    /// Returns whether to send a probe for an answer to a frame from after `time`. A saturated peer gets one at a time,
    /// because each lengthens its turn. [`Self::is_probe_due`] repeats a lost one.
    #[inline]
    pub fn needs_probe_since(&self, time: Instant) -> bool {
        self.probe_sent_at <= time && !(self.report.is_saturated && self.window.pending_since.is_some())
    }

    /// Returns whether any frame of this incarnation has arrived.
    pub fn has_sent_frame(&self) -> bool {
        self.peer_sent_at > Instant::ZERO
    }

    /// Notes that the peer has synced `partition` up to `version`.
    #[inline]
    pub fn record_progress(&mut self, partition: PartitionId, version: Version) {
        self.late_entry.take_if(|entry| entry.partition == partition && entry.version <= version);
    }

    /// Forgets what was pending when the peer was last linked.
    pub fn restart_watch(&mut self) {
        (self.window.pending_since, self.late_entry, self.is_reset, self.accused_at) = Default::default();
        (self.report, self.is_peer_active, self.checked_at, self.record.health) = Default::default();
    }

    /// Classifies the peer. If it has resumed working, returns how long it had failed.
    pub fn update_health(
        &mut self,
        baseline: Baseline,
        timeouts: &Timeouts,
        now: RunTime,
    ) -> Option<Duration> {
        self.late_entry.take_if(|entry| now - entry.observed_at > timeouts.takeover_delay);
        let has_chronic_stalls = self.stall_history.detect_chronic_stalls(now);
        let is_impaired =
            self.report.is_unfit || self.is_reset || self.late_entry.is_some() || has_chronic_stalls;
        let mut observed = classify_resource(&self.window, baseline, now);
        // Only an answer ends a failure. A timeout that has grown meanwhile would interrupt the failover.
        if self.overdue_since.is_some() && self.overdue_since == self.window.pending_since {
            observed = Health::Unreachable;
        }
        self.overdue_since = self.window.pending_since.filter(|_| observed == Health::Unreachable);
        if is_impaired {
            observed = observed.max(Health::Slow);
        } else if self.report.is_isolated && !self.has_local_stall_cause {
            observed = observed.max(Health::Flapping);
        }
        self.record.record_health(observed, timeouts.takeover_delay, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(24);

    fn advance_clock(clock: &mut Clock, milliseconds: u64) {
        clock.advance_to(clock.now + Duration::from_millis(milliseconds), Instant::NEVER, Duration::ZERO);
    }

    fn answer_frame(monitor: &mut PeerMonitor, sent_at: Instant, clock: &Clock) {
        let echo = Echo { time: sent_at, delay_us: 0, is_probe: false, is_active: false };
        monitor.record_frame(clock.now, echo, SelfReport::default(), clock);
    }

    /// Returns a monitor with one round trip of 1 ms, which has just sent a probe.
    fn create_probing_monitor() -> (PeerMonitor, Clock) {
        let mut monitor = PeerMonitor { outage_latency: TIMEOUT * 5, ..Default::default() };
        let mut clock = Clock::default();
        advance_clock(&mut clock, 2);
        answer_frame(&mut monitor, Instant::ZERO + Duration::from_millis(1), &clock);
        monitor.start_probe(&clock);
        (monitor, clock)
    }

    #[test]
    fn answers_to_the_frames_of_an_outage_do_not_raise_the_peak() {
        for (freeze_ms, expected_peak_ms) in [(110, 110), (400, 1)] {
            let (mut monitor, mut clock) = create_probing_monitor();
            let first_sent_at = clock.now;
            advance_clock(&mut clock, freeze_ms - 100);
            let second_sent_at = clock.now;
            advance_clock(&mut clock, 100);
            answer_frame(&mut monitor, first_sent_at, &clock);
            answer_frame(&mut monitor, second_sent_at, &clock);
            assert_eq!(monitor.window.get_peak(clock.run_time).as_millis(), expected_peak_ms);
        }
    }

    #[test]
    fn pair_is_sparse_if_it_pauses_between_frames_and_not_if_its_round_trips_are_long() {
        for (pause_ms, round_trip_ms, is_sparse) in
            [(0, 1, false), (20, 1, true), (1, 20, false), (20, 20, true)]
        {
            let (mut monitor, mut clock) = create_probing_monitor();
            for _ in 0..100 {
                advance_clock(&mut clock, pause_ms);
                let sent_at = clock.now;
                advance_clock(&mut clock, round_trip_ms);
                answer_frame(&mut monitor, sent_at, &clock);
            }
            assert_eq!(monitor.is_sparse(), is_sparse, "pause {pause_ms} ms, round trip {round_trip_ms} ms");
        }
    }

    #[test]
    fn probe_covers_earlier_arrivals_and_a_saturated_peer_gets_one_at_a_time() {
        let (mut monitor, mut clock) = create_probing_monitor();
        monitor.take_echo(&clock);
        let sent_at = clock.now;
        advance_clock(&mut clock, 1);
        assert!(!monitor.needs_probe_since(Instant::ZERO));
        assert!(monitor.needs_probe_since(clock.now));
        monitor.report.is_saturated = true;
        assert!(!monitor.needs_probe_since(clock.now));
        answer_frame(&mut monitor, sent_at, &clock);
        monitor.report.is_saturated = true;
        assert!(monitor.needs_probe_since(clock.now));
    }

    #[test]
    fn unreachable_peer_recovers_by_an_answer_and_not_by_a_longer_timeout() {
        let (mut monitor, mut clock) = create_probing_monitor();
        let sent_at = clock.now;
        advance_clock(&mut clock, 30);
        let classify_peer = |monitor: &mut PeerMonitor, timeout| {
            let baseline = Baseline { timeout, max_floor: Duration::MAX };
            monitor.update_health(baseline, &Timeouts::default(), clock.run_time);
            monitor.record.health
        };
        assert_eq!(classify_peer(&mut monitor, TIMEOUT), Health::Unreachable);
        assert_eq!(classify_peer(&mut monitor, TIMEOUT * 2), Health::Unreachable);
        answer_frame(&mut monitor, sent_at, &clock);
        assert_eq!(classify_peer(&mut monitor, TIMEOUT), Health::Healthy);
    }
}
