//! Detects that this thread has not run for so long that its clients may have timed out.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The shortest pause that makes writes late, and how long input counts as late after it. Equals the servers' default
/// `--late-write-timeout`.
const LATE_WRITE_TIMEOUT: Duration = Duration::from_millis(700);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    /// When this thread was last known to run. `None` without [`run_heartbeat`].
    static LAST_RUN_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    static LAST_PAUSE_ENDED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Distinguishes an idle thread from a paused one.
pub async fn run_heartbeat() {
    LAST_RUN_AT.set(Some(Instant::now()));
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        detect_recent_pause();
    }
}

/// Returns whether the input that is executed now may have waited in the kernel during a pause.
pub fn detect_recent_pause() -> bool {
    let Some(last_run_at) = LAST_RUN_AT.get() else { return false };
    let now = Instant::now();
    LAST_RUN_AT.set(Some(now));
    if now - last_run_at >= LATE_WRITE_TIMEOUT {
        LAST_PAUSE_ENDED_AT.set(Some(now));
    }
    LAST_PAUSE_ENDED_AT.get().is_some_and(|ended_at| now - ended_at < LATE_WRITE_TIMEOUT)
}
