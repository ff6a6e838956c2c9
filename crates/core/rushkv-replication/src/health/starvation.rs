//! Measures the time for which the event loop has work but no core.
//!
//! That is the time in turns and past deadlines, minus the CPU time of the thread. The managers set the tolerated share
//! from the waits of all servers. See `journal/slow-servers.md`.

use rushkv_types::starvation::{CpuDeficit, WaitTolerance};
use rushkv_types::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A sleeping loop may wake this late.
const WAKE_TOLERANCE: Duration = Duration::from_millis(2);
/// A longer pause is an outage, which failure detection handles.
const MAX_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct StarvationMeter {
    /// The next turn is late from this time on.
    due_at: Option<Instant>,
    /// The time and the CPU time of the previous sample.
    sampled_at: Instant,
    cpu_time: Option<Duration>,
    /// The time for which the loop has needed a core since that sample.
    demand: Duration,
    deficit: CpuDeficit,
    pub tolerance: WaitTolerance,
    /// The demand and the wait since the previous report.
    pub unreported_demand: Duration,
    pub unreported_wait: Duration,
}

impl StarvationMeter {
    /// Records a turn from `started_at` until `now`, which has asked for the next one by `deadline`.
    #[inline]
    pub fn record_turn(&mut self, started_at: Instant, now: Instant, deadline: Instant) {
        let due_at = if deadline <= now { now } else { deadline.min(now + MAX_PAUSE) + WAKE_TOLERANCE };
        let lateness = self.due_at.replace(due_at).map_or(Duration::ZERO, |due_at| started_at - due_at);
        self.demand += (lateness + (now - started_at)).min(MAX_PAUSE);
    }

    #[inline]
    pub fn is_sample_due(&self, now: Instant) -> bool {
        now - self.sampled_at >= SAMPLE_INTERVAL
    }

    /// Updates the deficit from the `cpu_time` of the thread. Returns whether it has passed a threshold of the managers.
    pub fn record_sample(&mut self, cpu_time: Duration, now: Instant) -> bool {
        let (elapsed, demand) =
            (now - std::mem::replace(&mut self.sampled_at, now), std::mem::take(&mut self.demand));
        let Some(previous_cpu_time) = self.cpu_time.replace(cpu_time) else { return false };
        let wait = demand.saturating_sub(cpu_time.saturating_sub(previous_cpu_time));
        self.unreported_demand += demand;
        self.unreported_wait += wait;
        let tolerated_wait = elapsed * u32::from(self.tolerance.0) / 100;
        let deficit = CpuDeficit((self.deficit.0 + wait).saturating_sub(tolerated_wait));
        let previous = std::mem::replace(&mut self.deficit, deficit.min(CpuDeficit::MAX));
        [CpuDeficit::STARVED, CpuDeficit::LASTING]
            .iter()
            .any(|&threshold| previous < threshold && threshold <= deficit)
    }

    /// Returns the deficit unless it is negligible.
    pub fn get_deficit(&self) -> Option<CpuDeficit> {
        Some(self.deficit).filter(|&deficit| deficit >= CpuDeficit::NEGLIGIBLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats a sleep of 4 ms that ends `lateness_ms` late, and a turn of `turn_ms` that uses `cpu_ms`. Returns the deficit
    /// after `duration_ms`.
    fn measure_deficit_ms(lateness_ms: u64, turn_ms: u64, cpu_ms: u64, duration_ms: u64) -> u128 {
        let (mut meter, mut now, mut cpu_time) = (StarvationMeter::default(), Instant::ZERO, Duration::ZERO);
        meter.record_turn(now, now, now + Duration::from_millis(4));
        meter.record_sample(cpu_time, now);
        while now - Instant::ZERO < Duration::from_millis(duration_ms) {
            let started_at = now + Duration::from_millis(4 + lateness_ms);
            now = started_at + Duration::from_millis(turn_ms);
            cpu_time += Duration::from_millis(cpu_ms);
            meter.record_turn(started_at, now, now + Duration::from_millis(4));
            if meter.is_sample_due(now) {
                meter.record_sample(cpu_time, now);
            }
        }
        meter.deficit.0.as_millis()
    }

    #[test]
    fn lost_core_causes_a_deficit_and_load_or_one_freeze_does_not() {
        assert_eq!(measure_deficit_ms(0, 96, 24, 500), 210);
        assert_eq!(measure_deficit_ms(50, 46, 46, 1_000), 180);
        assert_eq!(measure_deficit_ms(50, 46, 46, 9_000), 1_000);
        assert_eq!(measure_deficit_ms(0, 96, 96, 9_000), 0);
        assert_eq!(measure_deficit_ms(27, 69, 69, 9_000), 0);
        assert_eq!(measure_deficit_ms(2, 0, 0, 9_000), 0);
        assert_eq!(measure_deficit_ms(3_000, 0, 0, 1_000), 0);
    }
}
