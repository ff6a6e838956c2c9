//! Ends the shedding of callers that bound their unanswered requests.
//!
//! Such a caller replaces each refused request at once, so its refusals would never end. A *probe* therefore suspends all refusals.
//! The backlog of a bounded caller then stops growing, and its shedding times out. Any other backlog ends the probe. A caller's
//! backlog moves among its connections, so the probe observes their total.
//!
//! A probe delays the admitted requests of a surge. So probes are rare, unless the refusals have accelerated the arrivals, as they do
//! for a bounded caller. See `journal/bounded-loads.md`.

use rushkv_types::{Duration, Instant};

use crate::Contention;
use crate::tuning::{
    ACCELERATION_PERCENT, MAX_PROBE_INTERVAL, MIN_PROBE_INTERVAL, PROBE_GROWTH_PERCENT, REFILL_DURATION,
    SHEDDING_TIMEOUT,
};

#[derive(Clone, Copy)]
struct Probe {
    started_at: Instant,
    /// The total backlog of the connections that shed.
    backlog_bytes: usize,
    /// The peak of `backlog_bytes` within [`REFILL_DURATION`], plus the first reports after that.
    baseline_bytes: usize,
}

/// The time in which requests are refused before a probe.
#[derive(Default)]
struct RefusalPeriod {
    started_at: Instant,
    min_duration: Duration,
    /// The input of the connections that shed, and what they would have sent at their rates from before that.
    arrived_bytes: u64,
    expected_bytes: u64,
}

/// The state in [`Surges`] of one connection that sheds.
#[derive(Default)]
pub(crate) struct SurgeShare {
    /// The arrival rate that has started its shedding.
    initial_bytes_per_second: u64,
    reported_at: Instant,
    pub(crate) unreported_bytes: u64,
    /// The start of a probe, and the connection's part in its [`Probe::backlog_bytes`].
    probe_backlog: Option<(Instant, usize)>,
}

impl SurgeShare {
    /// Returns the state of a connection that starts to shed at `now`, after `byte_count` bytes have arrived within `duration`.
    pub(crate) fn new(byte_count: usize, duration: Duration, now: Instant) -> Self {
        let initial_bytes_per_second = byte_count as u64 * 1000 / (duration.as_millis() as u64).max(1);
        Self { initial_bytes_per_second, reported_at: now, ..Self::default() }
    }
}

/// What the connections of one server or proxy thread share about their growing backlogs.
#[derive(Default)]
pub struct Surges {
    pub(crate) contention: Contention,
    probe: Option<Probe>,
    period: RefusalPeriod,
    /// The latest report of a connection that sheds.
    reported_at: Option<Instant>,
}

impl Surges {
    /// Ends the current probe as one that has found growth. Call it if a connection that sheds is not read, which hides that.
    pub fn cancel_probe(&mut self, now: Instant) {
        if self.probe.is_some() {
            self.begin_period((self.period.min_duration * 2).min(MAX_PROBE_INTERVAL), now);
        }
    }

    fn begin_period(&mut self, min_duration: Duration, now: Instant) {
        (self.probe, self.period) =
            (None, RefusalPeriod { started_at: now, min_duration, ..Default::default() });
    }

    /// Adds the unreported input of `share` to the current period. Returns whether a probe should follow that.
    fn is_probe_due(&mut self, share: &mut SurgeShare, now: Instant) -> bool {
        let (period, elapsed) = (&mut self.period, now - std::mem::replace(&mut share.reported_at, now));
        period.arrived_bytes += std::mem::take(&mut share.unreported_bytes);
        period.expected_bytes +=
            (u128::from(share.initial_bytes_per_second) * elapsed.as_nanos() / 1_000_000_000) as u64;
        let has_accelerated = period.arrived_bytes * 100 > period.expected_bytes * ACCELERATION_PERCENT;
        now - period.started_at >= if has_accelerated { period.min_duration } else { MAX_PROBE_INTERVAL }
    }

    /// Records that a connection that sheds has `backlog_bytes`. Returns whether a probe suspends its refusals.
    pub(crate) fn report_backlog(
        &mut self,
        share: &mut SurgeShare,
        backlog_bytes: usize,
        now: Instant,
    ) -> bool {
        let is_new_surge = self.reported_at.replace(now).is_none_or(|time| now - time >= SHEDDING_TIMEOUT);
        if is_new_surge || self.probe.is_some_and(|probe| now - probe.started_at >= SHEDDING_TIMEOUT) {
            self.begin_period(MIN_PROBE_INTERVAL, now);
        }
        if !self.is_probe_due(share, now) && self.probe.is_none() {
            return false;
        }
        let probe = self.probe.get_or_insert(Probe { started_at: now, backlog_bytes: 0, baseline_bytes: 0 });
        match share.probe_backlog.replace((probe.started_at, backlog_bytes)) {
            Some((time, former_bytes)) if time == probe.started_at => probe.backlog_bytes -= former_bytes,
            _ => probe.baseline_bytes += backlog_bytes,
        }
        probe.backlog_bytes += backlog_bytes;
        if now - probe.started_at < REFILL_DURATION {
            probe.baseline_bytes = probe.baseline_bytes.max(probe.backlog_bytes);
        } else if probe.backlog_bytes * 100 > probe.baseline_bytes * PROBE_GROWTH_PERCENT {
            self.cancel_probe(now);
        }
        self.probe.is_some()
    }
}
