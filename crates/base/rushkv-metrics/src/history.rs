//! What a server remembers of its latency, and the JSON reply of `RKV.HISTORY`.

use std::collections::VecDeque;

use rushkv_types::WallTime;
use serde::{Deserialize, Serialize};

use crate::LatencyCounts;

/// The version of [`History`]. It changes with the buckets and the causes.
pub const HISTORY_VERSION: u32 = 1;
/// The resolution of the last hour.
pub const FINE_STEP_MS: u64 = 10_000;
/// The resolution of the last day.
pub const COARSE_STEP_MS: u64 = 60_000;
/// How long intervals of [`FINE_STEP_MS`] are kept.
pub const FINE_RETENTION_MS: u64 = 3_600_000;
/// How long intervals of [`COARSE_STEP_MS`] are kept.
pub const COARSE_RETENTION_MS: u64 = 86_400_000;

const MAX_INCIDENT_COUNT: usize = 1024;
/// A reply lists the longest incidents of its period, up to this number.
const MAX_LISTED_INCIDENT_COUNT: usize = 32;
/// Incidents with one description share an entry for this long.
const MERGE_WINDOW_MS: u64 = 2_000;

/// Where a request spent the longest part of its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DelayCause {
    /// It waited for its turn, or for the rest of its turn.
    #[default]
    EventLoop,
    /// The server handled no input.
    Pause,
    /// Its partition had no primary, or the backups had not yet confirmed that primary or its clock.
    Reconfiguration,
    /// Its log entry, or one that it depends on, was not yet synced on every member.
    Commit,
    /// Its data was not in the cache.
    DiskRead,
    /// The partition accepted no more writes.
    Backpressure,
    /// It was long, and yielded to short requests.
    LongRequest,
    /// Its client had not read earlier replies, or the client buffers were full.
    Output,
    /// An earlier request of its connection and partition waited.
    Predecessor,
}

impl DelayCause {
    /// Every cause, in the order of their indexes.
    pub const ALL: [Self; 9] = [
        Self::EventLoop,
        Self::Pause,
        Self::Reconfiguration,
        Self::Commit,
        Self::DiskRead,
        Self::Backpressure,
        Self::LongRequest,
        Self::Output,
        Self::Predecessor,
    ];

    /// Returns the value of the label `cause`, and a phrase for operators.
    pub fn get_names(self) -> (&'static str, &'static str) {
        match self {
            Self::EventLoop => ("event_loop", "busy event loop"),
            Self::Pause => ("pause", "server paused"),
            Self::Reconfiguration => {
                ("reconfiguration", "waiting for a primary, or for its backups to confirm it")
            }
            Self::Commit => ("commit", "waiting for every member to sync the write"),
            Self::DiskRead => ("disk_read", "reading from disk after a cache miss"),
            Self::Backpressure => ("backpressure", "write backpressure"),
            Self::LongRequest => ("long_request", "long request"),
            Self::Output => ("output", "client not reading its replies"),
            Self::Predecessor => ("predecessor", "behind an earlier request of the connection"),
        }
    }
}

/// The requests of one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    /// The start, which is a multiple of the length.
    pub start_ms: WallTime,
    /// Indexed by [`crate::RequestKind`].
    pub latencies: [LatencyCounts; 2],
    /// The requests that exceeded [`crate::LATENCY_TARGET`], indexed by [`DelayCause`].
    pub slow_counts: [u64; DelayCause::ALL.len()],
    /// The requests that were answered with `TRYAGAIN` or `UNCERTAIN`.
    pub failure_count: u64,
    /// The time that the event loop spent in turns.
    pub busy_us: u64,
}

impl Interval {
    /// Returns the number of requests that exceeded [`crate::LATENCY_TARGET`].
    pub fn count_slow_requests(&self) -> u64 {
        self.slow_counts.into_iter().fold(0, u64::saturating_add)
    }

    /// Adds the requests of `other`.
    pub fn add_interval(&mut self, other: &Self) {
        self.latencies.iter_mut().zip(&other.latencies).for_each(|(counts, other)| counts.add_counts(other));
        let counts = self.slow_counts.iter_mut().chain([&mut self.failure_count, &mut self.busy_us]);
        let other_counts = other.slow_counts.into_iter().chain([other.failure_count, other.busy_us]);
        counts.zip(other_counts).for_each(|(count, other)| *count = count.saturating_add(other));
    }
}

/// Something on one server that delays requests: a pause, a slow log write or a reconfiguration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// The start of the first occurrence.
    pub time_ms: WallTime,
    /// What happened.
    pub description: String,
    /// The duration of the longest occurrence.
    pub duration_us: u64,
    /// The number of occurrences.
    pub count: u32,
}

impl Incident {
    /// Returns whether the incident, or a repetition that it includes, may fall between `start_ms` and `end_ms`.
    pub fn overlaps(&self, start_ms: WallTime, end_ms: WallTime) -> bool {
        let repetition_ms = if self.count > 1 { MERGE_WINDOW_MS } else { 0 };
        self.time_ms < end_ms
            && self.time_ms.saturating_add(self.duration_us / 1000 + repetition_ms) >= start_ms
    }
}

/// The part of a server's history that falls in one period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// [`HISTORY_VERSION`].
    pub version: u32,
    /// The time before which the server remembers nothing.
    pub recorded_since_ms: WallTime,
    /// The intervals in which the server ran, oldest first.
    pub intervals: Vec<Interval>,
    /// The longest incidents, longest first.
    pub incidents: Vec<Incident>,
}

/// The history of one server. It takes at most 1 MiB.
#[derive(Default)]
pub struct HistoryRecorder {
    fine_intervals: VecDeque<Interval>,
    coarse_intervals: VecDeque<Interval>,
    incidents: VecDeque<Incident>,
}

/// Adds `interval` to the last element of `intervals` if both fall in one step, and appends it otherwise.
fn merge_interval(intervals: &mut VecDeque<Interval>, interval: &Interval, step_ms: u64) {
    let start_ms = interval.start_ms - interval.start_ms % step_ms;
    match intervals.back_mut() {
        Some(last) if last.start_ms == start_ms => last.add_interval(interval),
        _ => intervals.push_back(Interval { start_ms, ..*interval }),
    }
}

impl HistoryRecorder {
    /// Adds requests that ended within one step of [`FINE_STEP_MS`].
    pub fn record_interval(&mut self, interval: &Interval) {
        for (intervals, step_ms, retention_ms) in [
            (&mut self.fine_intervals, FINE_STEP_MS, FINE_RETENTION_MS),
            (&mut self.coarse_intervals, COARSE_STEP_MS, COARSE_RETENTION_MS),
        ] {
            merge_interval(intervals, interval, step_ms);
            // One further step lets a period of the whole retention start at a multiple of the step.
            if intervals.len() as u64 > retention_ms / step_ms + 1 {
                intervals.pop_front();
            }
        }
    }

    /// Adds one occurrence of an incident.
    pub fn record_incident(&mut self, time_ms: WallTime, description: &str, duration_us: u64) {
        let mut recent = self.incidents.iter_mut().rev().take(MAX_LISTED_INCIDENT_COUNT);
        let is_same = |incident: &&mut Incident| {
            incident.time_ms.abs_diff(time_ms) < MERGE_WINDOW_MS && incident.description == description
        };
        if let Some(incident) = recent.find(is_same) {
            (incident.count, incident.duration_us) =
                (incident.count + 1, incident.duration_us.max(duration_us));
            return;
        }
        // The shortest of the older half makes room, so that frequent small incidents do not erase a large one.
        if self.incidents.len() == MAX_INCIDENT_COUNT {
            let get_rank = |&index: &usize| {
                let incident = &self.incidents[index];
                (incident.time_ms.abs_diff(time_ms) < COARSE_RETENTION_MS, incident.duration_us)
            };
            self.incidents.remove((0..MAX_INCIDENT_COUNT / 2).min_by_key(get_rank).unwrap_or(0));
        }
        self.incidents.push_back(Incident {
            time_ms,
            description: description.to_owned(),
            duration_us,
            count: 1,
        });
    }

    /// Returns the history from `start_ms` up to `end_ms`, in intervals of `step_ms`, which must not be 0. A step that is
    /// no multiple of [`COARSE_STEP_MS`] reaches back only [`FINE_RETENTION_MS`].
    pub fn query_history(&self, start_ms: WallTime, end_ms: WallTime, step_ms: u64) -> History {
        let is_coarse = step_ms.is_multiple_of(COARSE_STEP_MS);
        let source = if is_coarse { &self.coarse_intervals } else { &self.fine_intervals };
        let mut intervals = VecDeque::new();
        for interval in source.iter().filter(|interval| (start_ms..end_ms).contains(&interval.start_ms)) {
            merge_interval(&mut intervals, interval, step_ms);
        }
        let mut incidents: Vec<_> =
            self.incidents.iter().filter(|each| each.overlaps(start_ms, end_ms)).collect();
        incidents.sort_by_key(|incident| std::cmp::Reverse(incident.duration_us));
        History {
            version: HISTORY_VERSION,
            recorded_since_ms: source.front().map_or(end_ms, |interval| interval.start_ms),
            intervals: intervals.into(),
            incidents: incidents.into_iter().take(MAX_LISTED_INCIDENT_COUNT).cloned().collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_keeps_an_hour_in_fine_steps_and_a_day_in_coarse_ones() {
        let (mut recorder, end_ms) = (HistoryRecorder::default(), 2 * COARSE_RETENTION_MS);
        for start_ms in (0..end_ms).step_by(5_000) {
            recorder.record_interval(&Interval { start_ms, failure_count: 1, ..Interval::default() });
        }
        for (step_ms, expected_count) in [(FINE_STEP_MS, 361), (COARSE_STEP_MS, 1441), (1_200_000, 73)] {
            let history = recorder.query_history(0, end_ms, step_ms);
            assert_eq!(history.intervals.len(), expected_count, "step {step_ms}");
            assert_eq!(history.intervals.last().unwrap().failure_count, step_ms / 5_000, "step {step_ms}");
        }
    }

    #[test]
    fn short_incidents_do_not_erase_a_long_one() {
        let mut recorder = HistoryRecorder::default();
        recorder.record_incident(1_000, "long", 900_000);
        recorder.record_incident(1_500, "long", 5);
        (1..3 * MAX_INCIDENT_COUNT as u64)
            .for_each(|index| recorder.record_incident(index * 5_000, "short", 20));
        assert_eq!(recorder.incidents.len(), MAX_INCIDENT_COUNT);
        let expected =
            Incident { time_ms: 1_000, description: "long".into(), duration_us: 900_000, count: 2 };
        assert_eq!(recorder.query_history(1_800, 2_000, FINE_STEP_MS).incidents, [expected]);
    }
}
