//! The progress line of a long command.

use std::time::{Duration, Instant};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Prints changes of a progress line on standard error, at a bounded rate.
pub struct Progress {
    line: String,
    printed_at: Instant,
}

impl Default for Progress {
    fn default() -> Self {
        Self { line: String::new(), printed_at: Instant::now() }
    }
}

impl Progress {
    /// Prints `line` if it has changed and the previous line is old enough.
    pub fn report_line(&mut self, line: String) {
        if line != self.line && self.printed_at.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("{line}");
            *self = Self { line, printed_at: Instant::now() };
        }
    }
}
