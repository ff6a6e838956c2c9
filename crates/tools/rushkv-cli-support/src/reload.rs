//! Reloads credentials on SIGHUP. Unlike a watch on the files, a signal never sees a half-written one.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use rushkv_metrics::Report;
use rushkv_runtime::security::Security;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

static HAS_RELOAD_FAILED: AtomicBool = AtomicBool::new(false);
static SECURITY: OnceLock<Security> = OnceLock::new();
static SIGNALS: Mutex<Option<Signals>> = Mutex::new(None);

/// Keeps SIGHUP from ending the process. A signal that arrives before [`start_reloader`] causes a reload then.
pub fn catch_reload_signal() -> std::io::Result<()> {
    *SIGNALS.lock().expect("the mutex is not poisoned") = Some(Signals::new([SIGHUP])?);
    Ok(())
}

/// Calls `reload_credentials` at each SIGHUP, and passes a description of the result to `log_result`. A file that
/// is invalid must change nothing. [`describe_reload`] reports the certificate of `security`.
pub fn start_reloader(
    security: Security,
    reload_credentials: impl Fn() -> anyhow::Result<()> + Send + 'static,
    log_result: fn(Result<&str, &str>),
) -> std::io::Result<()> {
    SECURITY.get_or_init(|| security);
    let signals = SIGNALS.lock().expect("the mutex is not poisoned").take();
    let mut signals = signals.expect("catch_reload_signal precedes the only reloader");
    let handle_signals = move || {
        for _ in signals.forever() {
            let result = reload_credentials();
            HAS_RELOAD_FAILED.store(result.is_err(), Relaxed);
            match result {
                Ok(()) => log_result(Ok("reloaded the credentials")),
                Err(error) => {
                    log_result(Err(&format!("kept the previous version of invalid credentials: {error:#}")))
                }
            }
        }
    };
    std::thread::Builder::new().name("reload".to_owned()).spawn(handle_signals).map(drop)
}

/// Adds the result of the latest reload, and the expiry of the loaded certificate, to `report`.
pub fn describe_reload(report: &mut Report) {
    let help = "1 if the latest SIGHUP found invalid credentials, and the previous ones are still in use.";
    report.add_gauge("credentials_reload_failed", help, HAS_RELOAD_FAILED.load(Relaxed));
    let help = "The Unix time from which the loaded certificate permits no new connection; huge without TLS.";
    let expiry = SECURITY.get().and_then(Security::find_certificate_expiry);
    report.add_gauge("certificate_expiry_timestamp_seconds", help, expiry.unwrap_or(i64::MAX as u64));
}
