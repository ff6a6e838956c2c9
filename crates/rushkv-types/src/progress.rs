//! The progress of a storage job, which the event loop observes while the job runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Counts the bounded steps that a job has begun. The job has ended once the observer holds the only clone.
#[derive(Clone, Debug, Default)]
pub struct JobProgress(Arc<AtomicU64>);

impl JobProgress {
    /// Records that the job begins another step.
    pub fn begin_step(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the number of steps that have begun. It is 0 while the job waits for a thread.
    pub fn get_step_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns whether the job and its output have dropped their clones.
    pub fn has_ended(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}
