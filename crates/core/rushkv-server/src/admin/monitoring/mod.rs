//! Measures the latency of requests, and keeps the history that explains it. Nothing here affects a decision.
//!
//! A request is timed from the arrival of its last byte to the end of the turn that writes its reply. The server cannot
//! see how long input waited in a socket, except that input which follows a pause counts from the start of that pause.

mod reconfigurations;
mod timing;
mod wait_totals;

use rushkv_commands::{find_command, get_commands};
use rushkv_metrics::history::{DelayCause, FINE_STEP_MS, HistoryRecorder, Interval};
use rushkv_metrics::{
    DurationHistogram, LATENCY_TARGET, LatencyCounts, Pause, PauseDetector, Report, RequestHistograms,
    RequestKind,
};
use rushkv_types::{Duration, Instant, PartitionId};

use self::reconfigurations::Reconfigurations;
pub(crate) use self::timing::RequestTiming;
use self::wait_totals::WaitTotals;
use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin};
use crate::frontend::local::{CommandResult, Invocation, parse_integer_argument};

/// The input that waited during a pause has been read this long after the end of the next turn.
const PAUSE_BACKLOG_PERIOD: Duration = Duration::from_millis(5);
/// Limits the time and the size of a reply of `RKV.HISTORY`.
const MAX_HISTORY_STEP_COUNT: u64 = 360;

/// The totals from which the next [`Interval`] is computed.
#[derive(Clone, Copy, Default)]
struct Totals {
    latencies: [LatencyCounts; 2],
    slow_counts: [u64; DelayCause::ALL.len()],
    failure_count: u64,
}

pub(crate) struct Monitor {
    /// The arrival of the input that is being executed.
    pub input_arrived_at: Instant,
    pub commit_latency: DurationHistogram,
    pub reconfigurations: Reconfigurations,
    /// The requests whose replies this turn writes.
    answered_requests: Vec<RequestTiming>,
    latencies: RequestHistograms,
    slow_counts: [u64; DelayCause::ALL.len()],
    wait_totals: WaitTotals,
    pause_detector: PauseDetector,
    latest_pause: Pause,
    /// The start of the last of the consecutive pauses that `latest_pause` combines.
    last_pause_started_at: Instant,
    /// Input that is read earlier may have waited during `latest_pause`.
    backlog_ends_at: Instant,
    turn_started_at: Option<Instant>,
    history: HistoryRecorder,
    /// The totals that `history` includes, and the time in turns since.
    recorded_totals: Totals,
    busy_duration: Duration,
    /// The wall time within the current step of the history, and the end of that step.
    step_time_ms: Option<u64>,
    step_ends_at: Instant,
}

impl Default for Monitor {
    fn default() -> Self {
        let commit_bounds_us: [u64; 19] = std::array::from_fn(|index| 64 << index);
        let commit_help = "The time from the execution of a write to its commit.";
        let request_help = "The time from the arrival of a request to its reply.";
        Self {
            input_arrived_at: Instant::ZERO,
            commit_latency: DurationHistogram::new(
                "commit_latency_seconds",
                commit_help,
                &[],
                &commit_bounds_us,
            ),
            reconfigurations: Reconfigurations::default(),
            answered_requests: Vec::new(),
            latencies: RequestHistograms::new("request_latency_seconds", request_help, |index| {
                get_commands().get(index).map_or("batch", |spec| spec.name)
            }),
            slow_counts: Default::default(),
            wait_totals: WaitTotals::default(),
            pause_detector: PauseDetector::default(),
            latest_pause: Pause::default(),
            last_pause_started_at: Instant::ZERO,
            backlog_ends_at: Instant::ZERO,
            turn_started_at: None,
            history: HistoryRecorder::default(),
            recorded_totals: Totals::default(),
            busy_duration: Duration::ZERO,
            step_time_ms: None,
            step_ends_at: Instant::ZERO,
        }
    }
}

impl Monitor {
    /// Records the start of a turn. Further calls in the same turn have no effect.
    #[inline]
    pub(crate) fn begin_turn(&mut self, now: Instant) {
        if self.turn_started_at.is_none() {
            self.turn_started_at = Some(now);
            if let Some(pause) = self.pause_detector.begin_turn(now) {
                self.record_pause(pause);
            }
        }
    }

    /// A pause that starts before the input of the previous one has been read continues that one.
    fn record_pause(&mut self, Pause { started_at, duration }: Pause) {
        let ended_at = started_at + duration;
        self.last_pause_started_at = started_at;
        let started_at =
            if started_at < self.backlog_ends_at { self.latest_pause.started_at } else { started_at };
        self.latest_pause = Pause { started_at, duration: ended_at - started_at };
        self.backlog_ends_at = Instant::NEVER;
    }

    /// Sets `backlog_ends_at` at the end of the turn after a pause. A late turn may have polled its sockets before the
    /// pause, so the backlog includes the next turn if its `deadline` has passed, as after every freeze.
    fn update_backlog_end(&mut self, started_at: Instant, now: Instant, deadline: Instant) {
        if self.backlog_ends_at == Instant::NEVER
            && (deadline > now || self.pause_detector.begin_turn(started_at).is_none())
        {
            self.backlog_ends_at = now + PAUSE_BACKLOG_PERIOD;
        }
    }

    /// Returns when input that is read at `now` arrived, given the connection's previous read.
    #[inline]
    pub(crate) fn estimate_arrival(&self, previous_read_at: Instant, now: Instant) -> Instant {
        if now >= self.backlog_ends_at {
            return now;
        }
        let start_times = [self.latest_pause.started_at, self.last_pause_started_at];
        start_times.into_iter().find(|&started_at| previous_read_at < started_at).unwrap_or(now)
    }

    /// Starts to time a request of the current input, unless it is part of a task or may block on purpose.
    #[inline]
    pub(crate) fn begin_request(
        &self,
        submission: &Submission<'_>,
        partition: PartitionId,
    ) -> Option<RequestTiming> {
        let command_index = match (submission.operation, submission.commands) {
            _ if matches!(submission.origin.destination, Destination::Task | Destination::Peer(_)) => {
                return None;
            }
            (Operation::Command, [command]) if command.get_blocking_condition().is_some() => return None,
            (Operation::Command | Operation::Batch(_), [command]) => command.spec.index,
            (Operation::Batch(_), _) => get_commands().len(),
            _ => find_command(b"exec")?.index,
        };
        let kind = RequestKind::new(submission.commands.iter().any(|command| command.is_write()));
        Some(RequestTiming::new(self.input_arrived_at, partition, command_index.try_into().ok()?, kind))
    }

    /// Records that the request of `origin` has its reply.
    #[inline]
    pub(crate) fn finish_request(&mut self, origin: Origin) {
        self.answered_requests.extend(origin.timing);
    }

    /// Returns the number of slow ones.
    fn record_answered_requests(&mut self, now: Instant) -> u64 {
        let mut slow_count = 0;
        for timing in self.answered_requests.drain(..) {
            let latency = now - timing.arrived_at;
            self.latencies.record_request(timing.command_index.into(), timing.kind, latency);
            self.wait_totals.record_request(&timing, now);
            if latency > LATENCY_TARGET {
                let cause = timing.find_cause(self.latest_pause, now);
                self.slow_counts[cause as usize] += 1;
                slow_count += 1;
                if matches!(cause, DelayCause::Commit | DelayCause::Reconfiguration) {
                    self.reconfigurations.record_wait(timing.partition, timing.arrived_at, now);
                }
            }
        }
        slow_count
    }
}

impl Server {
    /// Records a turn that has written its replies at `now`. The next one is due at `deadline`.
    pub(crate) fn record_turn(&mut self, now: Instant, deadline: Instant) {
        if now >= self.monitor.step_ends_at {
            self.record_interval();
            let time_ms = self.replicator.get_wall_time(now);
            self.monitor.step_time_ms = Some(time_ms);
            self.monitor.step_ends_at = now + Duration::from_millis(FINE_STEP_MS - time_ms % FINE_STEP_MS);
        }
        let started_at = self.monitor.turn_started_at.take().unwrap_or(now);
        self.monitor.busy_duration += now - started_at;
        self.monitor.update_backlog_end(started_at, now, deadline);
        if let Some(pause) = self.monitor.pause_detector.begin_turn(started_at) {
            self.record_incident(
                "was paused: frozen, swapped out or without a core",
                pause.started_at,
                pause.duration,
            );
        }
        if let Some(pause) = self.monitor.pause_detector.finish_turn(started_at, now, deadline) {
            self.monitor.record_pause(pause);
            self.record_incident(
                "had a slow event loop turn, or was paused in it",
                started_at,
                pause.duration,
            );
        }
        let request_count = self.monitor.answered_requests.len() as u64;
        self.replicator.record_requests(request_count, self.monitor.record_answered_requests(now));
        for change in self.monitor.reconfigurations.take_settled_changes(now) {
            if change.outage > LATENCY_TARGET {
                self.record_incident(&change.description, change.started_at, change.outage);
            }
        }
    }

    /// Adds a log write that ended shortly before `now` to the history.
    pub fn record_slow_log_write(&mut self, duration: Duration, now: Instant) {
        let started_at = Instant(now.0.saturating_sub(duration.as_nanos() as u64));
        self.record_incident("had a slow log write", started_at, duration);
    }

    #[cold]
    fn record_incident(&mut self, description: &str, started_at: Instant, duration: Duration) {
        let age_ms = (self.now - started_at).as_millis() as u64;
        let time_ms = self.replicator.get_wall_time(self.now).saturating_sub(age_ms);
        self.monitor.history.record_incident(time_ms, description, duration.as_micros() as u64);
    }

    /// Adds the requests since the previous call to the current step of the history.
    fn record_interval(&mut self) {
        let monitor = &mut self.monitor;
        let Some(start_ms) = monitor.step_time_ms else { return };
        let totals = Totals {
            latencies: RequestKind::ALL.map(|kind| monitor.latencies.count_latencies(kind)),
            slow_counts: monitor.slow_counts,
            failure_count: self.counters.refusals
                + self.counters.shed_requests
                + self.counters.uncertain_writes,
        };
        let earlier = std::mem::replace(&mut monitor.recorded_totals, totals);
        monitor.history.record_interval(&Interval {
            start_ms,
            latencies: [0, 1].map(|index| totals.latencies[index].subtract_counts(&earlier.latencies[index])),
            slow_counts: std::array::from_fn(|index| totals.slow_counts[index] - earlier.slow_counts[index]),
            failure_count: totals.failure_count - earlier.failure_count,
            busy_us: std::mem::take(&mut monitor.busy_duration).as_micros() as u64,
        });
    }

    /// Adds the readiness and all metrics of the server to `report`. A server is not ready if it is the primary of
    /// some partitions and serves none of them.
    pub fn describe_server(&self, report: &mut Report) {
        let (map, own_member) = (self.replicator.get_map(), self.replicator.get_member());
        let led_partitions = self
            .iter_led_partitions(PartitionId::FIRST)
            .filter(|&partition| map.partitions[partition].primary == own_member);
        let (serving, unavailable): (Vec<_>, Vec<_>) =
            led_partitions.partition(|&partition| self.replicator.is_serving(partition));
        report.is_ready = self.is_ready() && (unavailable.is_empty() || !serving.is_empty());
        let help = "Partitions that do not serve, and of which this server is the primary.";
        report.add_gauge("unavailable_primaries", help, unavailable.len());
        self.monitor.latencies.describe_histograms(report);
        self.monitor.commit_latency.describe_histogram(report);
        self.clients.scheduler.accounts.describe_users(report);
        self.monitor.reconfigurations.describe_outages(report);
        let (statistics, slow_counts) = (self.get_statistics(), self.monitor.slow_counts);
        let wait_totals = self.monitor.wait_totals;
        report.defer_metrics(move |report| {
            wait_totals.describe_waits(report);
            for metric in statistics.list_metrics() {
                match metric.is_counter {
                    true => report.add_counter(metric.name, metric.help, metric.value),
                    false => report.add_gauge(metric.name, metric.help, metric.value),
                }
            }
            for (cause, count) in DelayCause::ALL.into_iter().zip(slow_counts) {
                let help = "Requests that took longer than 5 ms, by their longest wait.";
                report.add_labeled_counter("slow_requests", help, &[("cause", cause.get_names().0)], count);
            }
        });
    }
}

/// Runs `RKV.HISTORY start_ms end_ms step_ms`. The reply is a [`rushkv_metrics::history::History`] in JSON.
pub(crate) fn run_history(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let parse_time = |index: usize| -> CommandResult<u64> {
        Ok(parse_integer_argument(call.arguments[index])?.try_into().map_err(|_| "ERR a time is negative")?)
    };
    let (start_ms, end_ms, step_ms) = (parse_time(1)?, parse_time(2)?, parse_time(3)?);
    if step_ms == 0 || !step_ms.is_multiple_of(FINE_STEP_MS) {
        return Err(
            format!("ERR step_ms is {step_ms}, expected a positive multiple of {FINE_STEP_MS}").into()
        );
    }
    let step_count = end_ms.saturating_sub(start_ms).div_ceil(step_ms);
    if step_count > MAX_HISTORY_STEP_COUNT {
        return Err(
            format!("ERR the period has {step_count} steps, the limit is {MAX_HISTORY_STEP_COUNT}").into()
        );
    }
    server.record_interval();
    let history = server.monitor.history.query_history(start_ms, end_ms, step_ms);
    call.writer.write_bulk(serde_json::to_string(&history).expect("a history has only string keys"));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    #[test]
    fn connection_that_was_read_between_two_consecutive_pauses_counts_the_second() {
        let mut monitor = Monitor::default();
        monitor.record_pause(Pause { started_at: get_time(10), duration: Duration::from_millis(30) });
        monitor.record_pause(Pause { started_at: get_time(42), duration: Duration::from_millis(958) });
        let arrivals = [5, 41, 43].map(|read_ms| monitor.estimate_arrival(get_time(read_ms), get_time(1001)));
        assert_eq!(arrivals, [10, 42, 1001].map(get_time));
    }

    #[test]
    fn input_of_the_second_turn_after_a_freeze_counts_from_its_start() {
        for (deadline_ms, expected_arrival_ms) in [(1001, 10), (1005, 1011)] {
            let mut monitor = Monitor::default();
            monitor.pause_detector.finish_turn(get_time(1), get_time(2), get_time(10));
            monitor.begin_turn(get_time(1000));
            monitor.update_backlog_end(get_time(1000), get_time(1001), get_time(deadline_ms));
            monitor.pause_detector.finish_turn(get_time(1000), get_time(1001), get_time(deadline_ms));
            assert_eq!(monitor.estimate_arrival(get_time(1), get_time(1011)), get_time(expected_arrival_ms));
            monitor.update_backlog_end(get_time(1002), get_time(1012), get_time(1012));
            assert_eq!(monitor.estimate_arrival(get_time(1), get_time(1020)), get_time(1020));
        }
    }
}
