//! Logs each event loop turn and foreground job that is slow enough to show in a client's tail latency.
//!
//! It costs a system call per turn, so it is off unless the log level includes `rushkv_runtime::delays=debug`.
//! Turn it on to explain a long request with `benchmarks/explain_delays.py`; see `journal/role-changes.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rushkv_types::Duration;

const LOGGED_DELAY: Duration = Duration::from_millis(3);

/// The scheduler's statistics of the thread that created it.
pub(crate) struct DelayLogger {
    schedstat: File,
    /// The thread's total time on a core, and in a run queue, at the previous call.
    totals: [Duration; 2],
}

impl DelayLogger {
    /// Returns `None` unless the log level enables it.
    pub fn open() -> Option<Self> {
        let schedstat =
            tracing::enabled!(tracing::Level::DEBUG).then(|| File::open("/proc/thread-self/schedstat"))?;
        Some(Self { schedstat: schedstat.ok()?, totals: Default::default() })
    }

    /// Records the end of a turn or a job that took `duration`, after its thread had woken up.
    pub fn record_work(&mut self, name: &str, duration: Duration) {
        let Some(totals) = self.read_totals() else { return };
        let [running, runnable] = [0, 1].map(|index| totals[index] - self.totals[index]);
        self.totals = totals;
        if duration.max(running + runnable) >= LOGGED_DELAY {
            let [duration_us, running_us, runnable_us] =
                [duration, running, runnable].map(|time| time.as_micros() as u64);
            tracing::debug!(name, duration_us, running_us, runnable_us, "delay");
        }
    }

    fn read_totals(&self) -> Option<[Duration; 2]> {
        let mut buffer = [0; 64];
        let length = self.schedstat.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
        let mut parse_field = || fields.next()?.parse().ok().map(Duration::from_nanos);
        Some([parse_field()?, parse_field()?])
    }
}
