//! Detects engine jobs that hang while the log still works.
//!
//! The duration of such a job says nothing, so each is measured by the time since it began its latest step.

use rushkv_types::{Duration, JobProgress};

use crate::clock::RunTime;

/// The longest time for one load. It is below the default hold timeout, so the first request can still be redirected.
const LOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest time for which writes wait for one part of a checkpoint, which has about 1 MiB.
const CHECKPOINT_PART_TIMEOUT: Duration = Duration::from_secs(5);

struct ObservedJob {
    progress: JobProgress,
    step: Option<u64>,
    /// The start of the latest step, or of the wait for it.
    waiting_since: RunTime,
}

impl ObservedJob {
    fn new(progress: JobProgress, now: RunTime) -> Self {
        Self { progress, step: None, waiting_since: now }
    }

    /// Returns for how long the job has begun no step.
    fn measure_stall(&mut self, now: RunTime) -> Duration {
        let step = self.progress.get_current_step();
        if std::mem::replace(&mut self.step, step) != step {
            self.waiting_since = now;
        }
        now - self.waiting_since
    }
}

#[derive(Default)]
pub(crate) struct EngineMonitor {
    loads: Vec<ObservedJob>,
    checkpoint: Option<ObservedJob>,
    is_checkpoint_stalled: bool,
    /// The store's cache is full of writes that wait for a checkpoint.
    pub is_write_throttled: bool,
}

impl EngineMonitor {
    pub fn observe_load(&mut self, progress: JobProgress, now: RunTime) {
        self.loads.push(ObservedJob::new(progress, now));
    }

    pub fn observe_checkpoint(&mut self, progress: JobProgress, now: RunTime) {
        self.checkpoint = Some(ObservedJob::new(progress, now));
    }

    /// Returns whether a load hangs. A load that waits for a thread does not, because long requests share its lane.
    pub fn detect_stalled_load(&mut self, now: RunTime) -> bool {
        self.loads.retain(|load| !load.progress.has_ended());
        self.loads.iter_mut().any(|load| load.measure_stall(now) >= LOAD_TIMEOUT && load.step.is_some())
    }

    /// Returns whether writes have long waited for a checkpoint that makes no progress. It then stays stalled until it
    /// makes progress. Other time does not count, because a checkpoint has a low priority unless `is_blocking_writes`.
    pub fn detect_stalled_checkpoint(&mut self, is_blocking_writes: bool, now: RunTime) -> bool {
        self.checkpoint.take_if(|checkpoint| checkpoint.progress.has_ended());
        self.is_checkpoint_stalled = self.checkpoint.as_mut().is_some_and(|checkpoint| {
            if !is_blocking_writes && !self.is_checkpoint_stalled {
                checkpoint.waiting_since = now;
            }
            checkpoint.measure_stall(now) >= CHECKPOINT_PART_TIMEOUT
        });
        self.is_checkpoint_stalled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(seconds: u64) -> RunTime {
        RunTime::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn load_is_stalled_only_within_one_step() {
        let (mut monitor, progress) = (EngineMonitor::default(), JobProgress::default());
        monitor.observe_load(progress.clone(), create_time(0));
        assert!(!monitor.detect_stalled_load(create_time(10)), "a queued load counts as stalled");
        for seconds in [10, 12, 14] {
            progress.begin_step();
            assert!(!monitor.detect_stalled_load(create_time(seconds)));
        }
        assert!(monitor.detect_stalled_load(create_time(17)));
        drop(progress);
        assert!(!monitor.detect_stalled_load(create_time(18)));
    }

    #[test]
    fn long_request_is_stalled_only_within_a_read() {
        let (mut monitor, progress) = (EngineMonitor::default(), JobProgress::default());
        monitor.observe_load(progress.clone(), create_time(0));
        for seconds in [0, 10] {
            progress.run_step(|| assert!(!monitor.detect_stalled_load(create_time(seconds))));
        }
        for seconds in [20, 30] {
            assert!(!monitor.detect_stalled_load(create_time(seconds)), "execution counts as a stalled read");
        }
        progress.run_step(|| {
            assert!(!monitor.detect_stalled_load(create_time(31)));
            assert!(monitor.detect_stalled_load(create_time(34)));
        });
    }

    #[test]
    fn checkpoint_is_stalled_from_a_long_wait_of_writes_until_its_next_part() {
        let (mut monitor, progress) = (EngineMonitor::default(), JobProgress::default());
        monitor.observe_checkpoint(progress.clone(), create_time(0));
        for (seconds, is_blocking_writes, expected) in
            [(20, false, false), (24, true, false), (25, true, true), (30, false, true)]
        {
            let is_stalled = monitor.detect_stalled_checkpoint(is_blocking_writes, create_time(seconds));
            assert_eq!(is_stalled, expected, "after {seconds} s");
        }
        progress.begin_step();
        assert!(!monitor.detect_stalled_checkpoint(true, create_time(31)));
    }
}
