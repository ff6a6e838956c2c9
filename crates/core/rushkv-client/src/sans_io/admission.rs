//! Refuses new calls for a server that cannot keep up with them.
//!
//! Backpressure only moves a queue from the server to its clients. If calls keep arriving faster than they are
//! served, each waits until its timeout, and the backlog delays others long after the overload has ended. So
//! the client limits the backlog to what the server answers within `max_queue_delay`. A refused call is not
//! sent, which makes it certain that it is not applied, and costs the server nothing.
//!
//! The limit applies only after replies have been late for a while, during which the backlog has grown:
//!
//! - An outage has no replies, and the backlog that it leaves only shrinks.
//! - A burst only shrinks too.
//! - A stalled server, or one with a cold cache, answers slowly, but is offered no more than a server has recently
//!   handled. The required duration is therefore measured in calls, relative to that [`PeakCapacity`].
//! - A caller with a fixed concurrency may shift its calls to a slow server, but does not add any.
//! - More callers on a slow path add calls, but each takes as long as before. The latency must therefore grow too, and
//!   a limit ends if it lowers the throughput while the replies stay late.
//!
//! See `journal/overload.md`.

use rushkv_types::{Duration, Instant};

/// The number of consecutive periods with late replies from which the limit can apply.
const MIN_LATE_PERIOD_COUNT: u32 = 4;
/// The backlog must have grown while the server was offered this many periods of work at the peak capacity.
const TOLERATED_WORK_PERIOD_COUNT: u64 = 12;
/// Growth for this many periods suffices whatever the peak capacity is, because a server may be slow for good.
const MAX_GROWTH_PERIOD_COUNT: u32 = 32;
/// For this many periods after a limit has ended, growth means that the overload continues.
const RELAPSE_PERIOD_COUNT: u32 = 20;
/// A limit ends after this many consecutive periods in which it has been futile.
const MAX_FUTILE_PERIOD_COUNT: u32 = 8;
/// The peak capacity decays linearly to zero in this time.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(120);
/// Added to every limit. It lets the limit grow, and makes the shares of a server's clients converge.
const EXTRA_CALL_COUNT: u64 = 8;

/// The calls that have not been served.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    /// The queued and the sent calls for one server.
    pub server_count: u64,
    /// The unfinished calls for all servers, and all calls that were ever refused.
    pub client_count: u64,
}

/// The most calls that any one server has recently answered in one period.
#[derive(Default)]
pub(super) struct PeakCapacity {
    reply_count: u64,
    recorded_at: Instant,
}

impl PeakCapacity {
    /// Records the `reply_count` of a period, and returns the peak.
    fn record_period(&mut self, now: Instant, reply_count: u64) -> u64 {
        let remaining = CAPACITY_LIFETIME.saturating_sub(now - self.recorded_at);
        let decayed_count = self.reply_count * remaining.as_secs() / CAPACITY_LIFETIME.as_secs();
        if reply_count >= decayed_count {
            *self = Self { reply_count, recorded_at: now };
        }
        reply_count.max(decayed_count)
    }
}

/// The observations of one period, which ends with the first reply after `max_queue_delay`.
#[derive(Default)]
struct Period {
    started_at: Instant,
    submission_count: u64,
    reply_count: u64,
    /// The sum of the times from submission to reply.
    total_latency_us: u64,
    peak_backlog: Backlog,
    has_refused: bool,
}

/// The late periods after the one in which the server's backlog was smallest.
#[derive(Default)]
struct Growth {
    initial_backlog: Backlog,
    /// The peak capacity at that time. An overload raises it, because replies then form larger batches.
    peak_reply_count: u64,
    max_server_count: u64,
    /// The lowest mean latency of a period.
    min_latency: Duration,
    period_count: u32,
    /// A period that an outage has lengthened counts only the submissions of a normal length.
    submission_count: u64,
}

/// The admission control of one server.
#[derive(Default)]
pub(super) struct AdmissionControl {
    period: Period,
    previous_reply_count: u64,
    late_period_count: u32,
    growth: Growth,
    remaining_relapse_period_count: u32,
    /// The replies of the last period without a limit.
    unlimited_reply_count: u64,
    futile_period_count: u32,
    /// The limit of the server's backlog, while it is overloaded.
    pub call_limit: Option<u64>,
}

impl AdmissionControl {
    /// Returns whether a new call may be added to `backlog`.
    #[inline]
    pub fn admit_call(&mut self, now: Instant, backlog: Backlog, max_delay: Duration) -> bool {
        if backlog.server_count == 0 && (now - self.period.started_at) / 2 > max_delay {
            // The observations from before an idle time are obsolete.
            *self = Self { period: Period { started_at: now, ..Period::default() }, ..Self::default() };
        }
        let peak = &mut self.period.peak_backlog;
        peak.server_count = peak.server_count.max(backlog.server_count);
        peak.client_count = peak.client_count.max(backlog.client_count);
        self.period.submission_count += 1;
        let is_admitted = self.call_limit.is_none_or(|limit| backlog.server_count < limit);
        self.period.has_refused |= !is_admitted;
        is_admitted
    }

    /// Returns the number of replies in about the last `max_queue_delay`.
    #[inline]
    pub fn get_recent_reply_count(&self) -> u64 {
        self.previous_reply_count.max(self.period.reply_count)
    }

    /// Returns whether the replies of the last period took over `max_queue_delay` on average.
    #[inline]
    pub fn is_late(&self) -> bool {
        self.late_period_count > 0
    }

    /// Records the final reply to a call that was submitted `latency` ago. `client_count` is as in [`Backlog`].
    #[inline]
    pub fn record_reply(
        &mut self,
        now: Instant,
        latency: Duration,
        client_count: u64,
        capacity: &mut PeakCapacity,
        max_delay: Duration,
    ) {
        // The last submission to this server may have seen a caller's window only partly filled.
        let peak = &mut self.period.peak_backlog;
        if peak.client_count > 0 {
            peak.client_count = peak.client_count.max(client_count);
        }
        self.period.reply_count += 1;
        self.period.total_latency_us += latency.as_micros() as u64;
        if now - self.period.started_at >= max_delay {
            self.finish_period(now, latency, capacity, max_delay);
        }
    }

    fn finish_period(
        &mut self,
        now: Instant,
        last_latency: Duration,
        capacity: &mut PeakCapacity,
        max_delay: Duration,
    ) {
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        self.previous_reply_count = period.reply_count;
        let mean_latency = Duration::from_micros(period.total_latency_us / period.reply_count);
        let is_late = mean_latency > max_delay;
        self.late_period_count = if is_late { self.late_period_count.saturating_add(1) } else { 0 };
        let peak_reply_count = capacity.record_period(now, period.reply_count);
        let (peak, growth) = (period.peak_backlog, &mut self.growth);
        // A period without a submission has not observed the backlog.
        if self.late_period_count <= 1
            || growth.initial_backlog.client_count == 0
            || peak.server_count < growth.initial_backlog.server_count
        {
            *growth = Growth {
                initial_backlog: peak,
                peak_reply_count,
                min_latency: mean_latency,
                ..Growth::default()
            };
        } else {
            let length_factor = (now - period.started_at).as_nanos() / max_delay.as_nanos().max(1);
            growth.submission_count += period.submission_count / (length_factor as u64).max(1);
            growth.period_count = growth.period_count.saturating_add(1);
        }
        growth.max_server_count = growth.max_server_count.max(peak.server_count);
        growth.min_latency = growth.min_latency.min(mean_latency);
        let limit = period.reply_count + EXTRA_CALL_COUNT;
        // The total of a caller with a fixed concurrency varies by the replies of one turn.
        let min_client_growth = limit.max(growth.initial_backlog.client_count / 8);
        let is_growing = peak.server_count == growth.max_server_count
            && peak.server_count >= growth.initial_backlog.server_count + limit
            && peak.client_count >= growth.initial_backlog.client_count + min_client_growth
            && period.submission_count > period.reply_count
            && mean_latency - growth.min_latency >= max_delay / 2;
        let is_sustained = self.late_period_count >= MIN_LATE_PERIOD_COUNT
            && (growth.submission_count >= growth.peak_reply_count * TOLERATED_WORK_PERIOD_COUNT
                || growth.period_count >= MAX_GROWTH_PERIOD_COUNT
                || self.remaining_relapse_period_count > 0);
        if self.call_limit.is_none() {
            self.unlimited_reply_count = period.reply_count;
        }
        let is_futile = mean_latency.saturating_sub(max_delay) > max_delay / 8
            && period.reply_count * 4 < self.unlimited_reply_count * 3;
        self.futile_period_count = if is_futile { self.futile_period_count + 1 } else { 0 };
        let is_overloaded = match self.call_limit {
            // The last calls of an outage make the mean late, although the server has no queue any more.
            None => is_sustained && is_growing && last_latency > max_delay,
            Some(_) => (is_late || period.has_refused) && self.futile_period_count < MAX_FUTILE_PERIOD_COUNT,
        };
        self.call_limit = is_overloaded.then_some(limit);
        self.remaining_relapse_period_count = if is_overloaded {
            RELAPSE_PERIOD_COUNT
        } else {
            self.remaining_relapse_period_count.saturating_sub(1)
        };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MAX_DELAY: Duration = Duration::from_millis(250);

    /// A server with a FIFO queue, and a client whose other calls finish at once.
    #[derive(Default)]
    struct Model {
        control: AdmissionControl,
        capacity: PeakCapacity,
        now: Instant,
        submission_times: VecDeque<Instant>,
        /// If present, the client always has this number of unfinished calls.
        concurrency: Option<u64>,
        /// The latency of a call that does not queue.
        path_latency: Duration,
        refused_count: u64,
        idle_count: u64,
    }

    impl Model {
        /// Returns the latency of the last reply. The counts are per millisecond.
        fn run_for(&mut self, duration_ms: u64, arrival_count: u64, service_count: u64) -> Duration {
            let mut latency = Duration::ZERO;
            for _ in 0..duration_ms {
                self.now += Duration::from_millis(1);
                for _ in 0..arrival_count {
                    let server_count = self.submission_times.len() as u64;
                    let client_count = self.concurrency.unwrap_or(server_count) + self.refused_count;
                    match self.control.admit_call(self.now, Backlog { server_count, client_count }, MAX_DELAY)
                    {
                        true => self.submission_times.push_back(self.now),
                        false => self.refused_count += 1,
                    }
                }
                for _ in 0..service_count {
                    let Some(submitted_at) =
                        self.submission_times.pop_front_if(|time| self.now - *time >= self.path_latency)
                    else {
                        self.idle_count += 1;
                        continue;
                    };
                    latency = self.now - submitted_at;
                    let client_count = self.concurrency.unwrap_or(self.submission_times.len() as u64);
                    self.control.record_reply(
                        self.now,
                        latency,
                        client_count + self.refused_count,
                        &mut self.capacity,
                        MAX_DELAY,
                    );
                }
            }
            latency
        }
    }

    #[test]
    fn overload_keeps_the_server_busy_and_the_delay_bounded() {
        for arrival_count in [11, 30, 100] {
            let mut model = Model::default();
            let latency = model.run_for(30_000, arrival_count, 10);
            assert!(latency < MAX_DELAY * 11 / 10, "{latency:?} with {arrival_count} arrivals");
            assert_eq!(model.idle_count, 0);
            assert_eq!(model.run_for(1_000, 5, 10), Duration::ZERO);
            assert_eq!(model.control.call_limit, None);
        }
    }

    #[test]
    fn backlog_of_an_outage_is_served() {
        let mut model = Model::default();
        model.run_for(1_000, 9, 10);
        model.run_for(8_000, 9, 0);
        assert_eq!(model.run_for(80_000, 9, 10), Duration::ZERO);
        assert_eq!(model.refused_count, 0);
    }

    #[test]
    fn backlog_of_a_stall_with_few_replies_is_served() {
        for (outage_ms, stall_ms, service_count) in
            [(0, 700, 1), (0, 2_500, 1), (0, 2_500, 5), (6_000, 2_500, 3)]
        {
            let mut model = Model::default();
            model.run_for(1_000, 9, 10);
            model.run_for(outage_ms, 9, 0);
            model.run_for(stall_ms, 9, service_count);
            assert_eq!(model.run_for(80_000, 9, 10), Duration::ZERO);
            assert_eq!(model.refused_count, 0, "stall of {stall_ms} ms with {service_count} replies per ms");
        }
    }

    #[test]
    fn server_that_stays_far_below_the_peak_capacity_is_limited() {
        let mut model = Model::default();
        model.run_for(1_000, 1_000, 1_000);
        assert!(model.run_for(20_000, 3, 2) < MAX_DELAY * 11 / 10);
    }

    #[test]
    fn overload_that_pauses_is_not_proven_again() {
        let mut model = Model::default();
        model.run_for(10_000, 15, 10);
        model.run_for(2_000, 5, 10);
        assert_eq!(model.control.call_limit, None);
        model.run_for(2_500, 15, 10);
        assert!(model.control.call_limit.is_some());
    }

    #[test]
    fn repeated_bursts_are_served_also_after_an_overload() {
        let mut model = Model::default();
        model.run_for(10_000, 30, 10);
        model.run_for(1_000, 0, 10);
        model.refused_count = 0;
        for _ in 0..3 {
            model.run_for(10, 5_000, 10);
            model.run_for(4_990, 0, 10);
        }
        assert_eq!(model.refused_count, 0);
    }

    #[test]
    fn caller_with_a_fixed_concurrency_is_served() {
        let mut model = Model { concurrency: Some(100_000), ..Model::default() };
        assert!(model.run_for(5_000, 30, 10) > MAX_DELAY);
        assert_eq!(model.refused_count, 0);
    }

    #[test]
    fn callers_that_start_gradually_on_a_slow_path_are_served() {
        let mut model = Model { path_latency: MAX_DELAY * 2, ..Model::default() };
        for arrival_count in 1..=40 {
            model.run_for(250, arrival_count, 100);
        }
        assert_eq!(model.refused_count, 0);
    }

    #[test]
    fn limit_ends_after_an_overload_on_a_slow_path() {
        let mut model = Model { path_latency: MAX_DELAY * 2, ..Model::default() };
        model.run_for(10_000, 30, 10);
        assert!(model.refused_count > 0);
        model.run_for(10_000, 5, 10);
        model.refused_count = 0;
        assert_eq!(model.run_for(10_000, 5, 10), model.path_latency);
        assert_eq!(model.refused_count, 0);
    }

    #[test]
    fn filling_a_fixed_window_is_no_growth() {
        let mut model = Model { concurrency: Some(500), ..Model::default() };
        model.run_for(1, 20, 0);
        model.concurrency = Some(2_048);
        model.run_for(300, 0, 0);
        for _ in 0..50 {
            model.run_for(1, 0, 1);
            model.run_for(1, 10, 0);
            model.run_for(100, 0, 0);
        }
        assert_eq!(model.refused_count, 0);
    }
}
