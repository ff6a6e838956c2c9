//! The sum of the time that requests spent in each kind of wait, which shows where their latency comes from.

use rushkv_metrics::history::DelayCause;
use rushkv_metrics::{LATENCY_TARGET, Report, RequestKind};
use rushkv_types::{Duration, Instant};

use super::RequestTiming;

/// The values of the label `latency`, with their upper bounds.
const LATENCY_CLASSES: [(&str, Duration); 3] =
    [("to_5ms", LATENCY_TARGET), ("to_50ms", Duration::from_millis(50)), ("longer", Duration::MAX)];

#[derive(Clone, Copy, Default)]
struct ClassTotals {
    request_count: u64,
    waits_us: [u64; DelayCause::ALL.len()],
}

/// Indexed by [`RequestKind`] and [`LATENCY_CLASSES`].
#[derive(Clone, Copy, Default)]
pub(super) struct WaitTotals([[ClassTotals; LATENCY_CLASSES.len()]; 2]);

impl WaitTotals {
    /// Adds a request that is answered at `now`.
    #[inline]
    pub(super) fn record_request(&mut self, timing: &RequestTiming, now: Instant) {
        let latency = now - timing.arrived_at;
        let class_index = LATENCY_CLASSES.iter().filter(|(_, bound)| latency > *bound).count();
        let totals = &mut self.0[timing.kind as usize][class_index];
        totals.request_count += 1;
        for (cause, duration_us) in timing.divide_latency(now) {
            totals.waits_us[cause as usize] += duration_us;
        }
    }

    /// Adds the series that are not zero to `report`.
    pub(super) fn describe_waits(&self, report: &mut Report) {
        for (kind, classes) in RequestKind::ALL.into_iter().zip(&self.0) {
            for ((class, _), totals) in LATENCY_CLASSES.into_iter().zip(classes) {
                let labels = [("kind", kind.get_name()), ("latency", class)];
                report.add_labeled_counter(
                    "timed_requests",
                    "Requests, by latency.",
                    &labels,
                    totals.request_count,
                );
                for (cause, wait_us) in
                    DelayCause::ALL.into_iter().zip(totals.waits_us).filter(|wait| wait.1 > 0)
                {
                    let help = "The latency of the timed requests, divided by what they waited for.";
                    let labels = [labels[0], labels[1], ("cause", cause.get_names().0)];
                    report.add_labeled_duration(
                        "request_wait",
                        help,
                        &labels,
                        Duration::from_micros(wait_us),
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::PartitionId;

    use super::*;

    #[test]
    fn waits_of_a_request_add_up_to_its_latency() {
        let get_time = |milliseconds| Instant::ZERO + Duration::from_millis(milliseconds);
        let mut timing = RequestTiming::new(get_time(100), PartitionId::FIRST, 0, RequestKind::Write);
        timing.change_cause(DelayCause::DiskRead, get_time(101));
        timing.change_cause(DelayCause::Commit, get_time(111));
        let mut totals = WaitTotals::default();
        totals.record_request(&timing, get_time(114));

        let ClassTotals { request_count, waits_us } = totals.0[RequestKind::Write as usize][1];
        let causes = [DelayCause::EventLoop, DelayCause::DiskRead, DelayCause::Commit];
        assert_eq!(causes.map(|cause| waits_us[cause as usize]), [1_000, 10_000, 3_000]);
        assert_eq!((request_count, waits_us.iter().sum()), (1, 14_000));
    }
}
