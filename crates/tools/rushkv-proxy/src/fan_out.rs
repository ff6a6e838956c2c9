//! The limit on the calls of commands that reach many slots or partitions at once.
//!
//! Such a command is small, but each of its calls takes several hundred bytes. It therefore waits for its turn before it
//! creates any.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::CommandResult;

/// The calls that all such commands of one thread may have in flight.
const MAX_CALL_COUNT: usize = 16 << 10;
/// A waiting command fails once no other has succeeded for this long, instead of waiting for one timeout after another.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);

pub struct FanOutLimiter {
    permits: Semaphore,
    last_success_at: Cell<Instant>,
}

impl Default for FanOutLimiter {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CALL_COUNT), last_success_at: Cell::new(Instant::now()) }
    }
}

impl FanOutLimiter {
    /// Runs `command`, which has at most `call_count` calls in flight, once the earlier commands leave room for them.
    pub async fn run_command<T>(
        &self,
        call_count: usize,
        command: impl Future<Output = CommandResult<T>>,
    ) -> CommandResult<T> {
        let mut acquisition = pin!(self.permits.acquire_many(call_count.min(MAX_CALL_COUNT) as u32));
        let mut progressed_at = Instant::now();
        let _permits = loop {
            match timeout_at(progressed_at + PROGRESS_TIMEOUT, &mut acquisition).await {
                Ok(permits) => break permits.expect("the semaphore is never closed"),
                Err(_) if self.last_success_at.get() > progressed_at => {
                    progressed_at = self.last_success_at.get()
                }
                Err(_) => {
                    return Err("TIMEDOUT the command waited behind others with many keys or partitions, none of which succeeded".into());
                }
            }
        };
        command.await.inspect(|_| self.last_success_at.set(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waiting_command_fails_only_while_no_other_succeeds() {
        let limiter = FanOutLimiter::default();
        let run_command = |seconds| {
            limiter.run_command(MAX_CALL_COUNT, async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                Ok(())
            })
        };
        let results = tokio::join!(biased; run_command(10), run_command(10), run_command(20), run_command(1));
        assert!(matches!(results, (Ok(()), Ok(()), Ok(()), Err(_))), "{results:?}");
    }
}
