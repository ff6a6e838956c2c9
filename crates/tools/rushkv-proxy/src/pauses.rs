//! Detects that this thread has not run for so long that its clients may have timed out.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rushkv_client::Request;
use rushkv_resp::{Reply, parse_integer};
use rushkv_types::WallTime;

use super::backends::Backends;
use super::fetch_reply;

/// The shortest pause that makes writes late, and how long input counts as late after it. Equals the servers' default
/// `--late-write-timeout`.
const LATE_WRITE_TIMEOUT: Duration = Duration::from_millis(700);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest time between two runs of a thread that counts as a stall. Each pause is one.
const MIN_STALL_DURATION: Duration = Duration::from_millis(200);

thread_local! {
    /// When this thread was last known to run. `None` without [`run_heartbeat`].
    static LAST_RUN_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    static LAST_PAUSE_ENDED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The start and the end of the latest stall.
    static LAST_STALL: Cell<Option<(Instant, Instant)>> = const { Cell::new(None) };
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
    if now - last_run_at >= MIN_STALL_DURATION {
        LAST_STALL.set(Some((last_run_at, now)));
    }
    if now - last_run_at >= LATE_WRITE_TIMEOUT {
        LAST_PAUSE_ENDED_AT.set(Some(now));
    }
    LAST_PAUSE_ENDED_AT.get().is_some_and(|ended_at| now - ended_at < LATE_WRITE_TIMEOUT)
}

/// Returns the start and the end of the latest stall, if its input may still be in the sockets.
pub fn find_recent_stall() -> Option<(Instant, Instant)> {
    detect_recent_pause();
    let (started_at, ended_at) = LAST_STALL.get()?;
    (LAST_RUN_AT.get()? - ended_at < LATE_WRITE_TIMEOUT).then_some((started_at, ended_at))
}

/// Returns whether the clock of a server shows a recent pause in which the local clocks stood still, or none answers.
pub async fn detect_recent_stop(backends: &Backends) -> bool {
    let started_at = Instant::now();
    let estimates = backends.list_clients().into_iter();
    let estimates =
        estimates.filter_map(|client| Some((client.estimate_time_before_jump(LATE_WRITE_TIMEOUT)?, client)));
    let Some((expected_time, client)) = estimates.min_by_key(|&(time, _)| time) else { return false };
    let request = Request {
        commands: b"*1\r\n$4\r\nTIME\r\n",
        reply_timeout: Some(LATE_WRITE_TIMEOUT),
        ..Request::default()
    };
    let Some(time) = fetch_reply(&client, request).await.ok().as_ref().and_then(parse_time) else {
        return true;
    };
    Duration::from_millis(time.saturating_sub(expected_time)) >= started_at.elapsed() + LATE_WRITE_TIMEOUT
}

fn parse_time(reply: &Reply<'_>) -> Option<WallTime> {
    let Reply::Array(elements) = reply else { return None };
    let [Reply::Bulk(seconds), Reply::Bulk(microseconds)] = &elements[..] else { return None };
    (parse_integer(seconds)?.checked_mul(1_000)? + parse_integer(microseconds)? / 1_000).try_into().ok()
}
