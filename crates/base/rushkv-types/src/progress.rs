//! The progress of a storage job, which the event loop observes while the job runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A counter that a job raises at each bounded step, and that is odd during one. The job has ended once the observer
/// holds the only clone.
#[derive(Clone, Debug, Default)]
pub struct JobProgress(Arc<AtomicU64>);

impl JobProgress {
    /// Records that the job begins another step.
    pub fn begin_step(&self) {
        self.0.store((self.0.load(Ordering::Relaxed) + 1) | 1, Ordering::Relaxed);
    }

    /// Runs `step`, after which the job may do work of unbounded duration.
    pub fn run_step<T>(&self, step: impl FnOnce() -> T) -> T {
        self.begin_step();
        let result = step();
        self.0.fetch_add(1, Ordering::Relaxed);
        result
    }

    /// Returns an identifier of the current step. There is none before the first step, and after [`Self::run_step`].
    pub fn get_current_step(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|counter| counter % 2 == 1)
    }

    /// Returns whether the job and its output have dropped their clones.
    pub fn has_ended(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}
