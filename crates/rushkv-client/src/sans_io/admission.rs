//! Refuses new calls for a server that cannot keep up with them.
//!
//! Backpressure only moves a queue from the server to its clients. If calls keep arriving faster than they are
//! served, each waits until its timeout, and the backlog delays others long after the overload has ended. So
//! the client limits the backlog to what the server answers within `max_queue_delay`. A refused call was never
//! sent, which makes it certain that it was not applied, and costs the server nothing.
//!
//! The limit applies only after replies have been late for a while, during which the backlog has grown:
//!
//! - An outage has no replies, and the backlog that it leaves only shrinks.
//! - A burst only shrinks too.
//! - A caller with a fixed concurrency may shift its calls to a slow server, but does not add any.
//!
//! See `journal/overload.md`.

use rushkv_types::{Duration, Instant};

/// The number of consecutive periods with late replies from which the limit can apply.
const MIN_LATE_PERIOD_COUNT: u32 = 4;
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

/// The observations of one period, which ends with the first reply after `max_queue_delay`.
#[derive(Default)]
struct Period {
    started_at: Instant,
    reply_count: u64,
    /// The sum of the times from submission to reply.
    total_latency_us: u64,
    peak_backlog: Backlog,
    has_refused: bool,
}

/// The admission control of one server.
#[derive(Default)]
pub(super) struct AdmissionControl {
    period: Period,
    late_period_count: u32,
    /// The peak of the late period in which the server's backlog was smallest.
    initial_backlog: Backlog,
    /// The limit of the server's backlog, while it is overloaded.
    call_limit: Option<u64>,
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
        let is_admitted = self.call_limit.is_none_or(|limit| backlog.server_count < limit);
        self.period.has_refused |= !is_admitted;
        is_admitted
    }

    /// Records the final reply to a call that was submitted `latency` ago. `client_count` is as in [`Backlog`].
    #[inline]
    pub fn record_reply(&mut self, now: Instant, latency: Duration, client_count: u64, max_delay: Duration) {
        // The last submission to this server may have seen a caller's window only partly filled.
        let peak = &mut self.period.peak_backlog;
        if peak.client_count > 0 {
            peak.client_count = peak.client_count.max(client_count);
        }
        self.period.reply_count += 1;
        self.period.total_latency_us += latency.as_micros() as u64;
        if now - self.period.started_at >= max_delay {
            self.finish_period(now, latency, max_delay);
        }
    }

    fn finish_period(&mut self, now: Instant, last_latency: Duration, max_delay: Duration) {
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let is_late = Duration::from_micros(period.total_latency_us / period.reply_count) > max_delay;
        self.late_period_count = if is_late { self.late_period_count.saturating_add(1) } else { 0 };
        let peak = period.peak_backlog;
        // A period without a submission has not observed the backlog.
        if self.late_period_count <= 1
            || self.initial_backlog.client_count == 0
            || peak.server_count < self.initial_backlog.server_count
        {
            self.initial_backlog = peak;
        }
        let limit = period.reply_count + EXTRA_CALL_COUNT;
        // The total of a caller with a fixed concurrency varies by the replies of one turn.
        let min_client_growth = limit.max(self.initial_backlog.client_count / 8);
        let is_growing = peak.server_count >= self.initial_backlog.server_count + limit
            && peak.client_count >= self.initial_backlog.client_count + min_client_growth;
        let is_overloaded = match self.call_limit {
            // The last calls of an outage make the mean late, although the server has no queue any more.
            None => self.late_period_count >= MIN_LATE_PERIOD_COUNT && is_growing && last_latency > max_delay,
            Some(_) => is_late || period.has_refused,
        };
        self.call_limit = is_overloaded.then_some(limit);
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
        now: Instant,
        submission_times: VecDeque<Instant>,
        /// If present, the client always has this number of unfinished calls.
        concurrency: Option<u64>,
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
                    let Some(submitted_at) = self.submission_times.pop_front() else {
                        self.idle_count += 1;
                        continue;
                    };
                    latency = self.now - submitted_at;
                    let client_count = self.concurrency.unwrap_or(self.submission_times.len() as u64);
                    self.control.record_reply(
                        self.now,
                        latency,
                        client_count + self.refused_count,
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
