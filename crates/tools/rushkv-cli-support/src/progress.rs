//! The progress line of a long command.

use std::time::{Duration, Instant};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Prints changes of a progress line on standard error, at a bounded rate.
pub struct Progress {
    latest_line: Option<String>,
    printed_line: String,
    printed_at: Instant,
}

impl Default for Progress {
    fn default() -> Self {
        Self { latest_line: None, printed_line: String::new(), printed_at: Instant::now() }
    }
}

impl Progress {
    /// Prints `line` if it has changed and the previous line is old enough.
    pub fn report_line(&mut self, line: String) {
        if line != self.printed_line && self.printed_at.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("{line}");
            (self.printed_line, self.printed_at) = (line.clone(), Instant::now());
        }
        self.latest_line = Some(line);
    }

    /// Returns the latest reported line, printed or not.
    pub fn get_latest_line(&self) -> Option<&str> {
        self.latest_line.as_deref()
    }
}
