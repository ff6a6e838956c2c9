//! Tries several servers in a staggered race, so that a frozen one costs no timeout and a healthy first one no extra work.

use std::time::Duration;

use tokio::task::JoinSet;

/// Starts one of `attempts` every `stagger`. Returns the first success, or the first error that `is_final` accepts with
/// the index of its attempt, or else the last error. Returns `None` if there is no attempt.
pub async fn race_attempts<T: Send + 'static, E: Send + 'static>(
    attempts: impl IntoIterator<Item = impl Future<Output = Result<T, E>> + Send + 'static>,
    stagger: Duration,
    is_final: impl Fn(u32, &E) -> bool,
) -> Option<Result<T, E>> {
    let start_attempt = |(attempt, index)| async move {
        if index > 0 {
            tokio::time::sleep(stagger * index).await;
        }
        (index, IntoFuture::into_future(attempt).await)
    };
    let mut tasks: JoinSet<_> = attempts.into_iter().zip(0..).map(start_attempt).collect();
    let mut last_error = None;
    while let Some(outcome) = tasks.join_next().await {
        let (index, result) = outcome.expect("an attempt has panicked");
        match result {
            Err(error) if !is_final(index, &error) => last_error = Some(error),
            result => return Some(result),
        }
    }
    last_error.map(Err)
}
