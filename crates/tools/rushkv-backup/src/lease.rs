//! A key that shows other restores that this process may still write, and this process that the cluster has been flushed.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, bail};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{Client, draw_client_seed};

use super::create::RETRY_TIMEOUT;
use super::restore::execute_command;

const KEY_PREFIX: &str = "{rushkv:restore-progress}:lease:";
const TTL_MS: &str = "15000";
/// The holder stops writing this long after it has sent its last successful renewal. That covers a failover.
const VALIDITY: Duration = Duration::from_secs(12);
/// It starts no write this long after a renewal, but waits for the next. So it stops this soon after a `FLUSHALL`.
pub(super) const MAX_RENEWAL_AGE: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A lease lasts this long only if the clocks of the cluster have been set back.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(60);

/// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
type ClockReadings = (Instant, SystemTime);

fn read_clocks() -> ClockReadings {
    (Instant::now(), SystemTime::now())
}

/// Whether the key of a [`Lease`] has a TTL.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Expiry {
    /// Another restore can take over, so the holder fails after [`VALIDITY`] without a renewal.
    AfterTtl,
    /// Only a deletion ends it. A renewal checks that the key exists, and the holder waits for one for [`RETRY_TIMEOUT`].
    Never,
}

/// A thread renews the lease until this is dropped. A lease that has expired, or has been deleted, is never renewed.
pub(super) struct Lease {
    pub id: u64,
    expiry: Expiry,
    /// When the last successful renewal was sent. It is absent once the key is gone.
    renewed_at: Arc<Mutex<Option<ClockReadings>>>,
}

fn format_key(id: u64) -> String {
    format!("{KEY_PREFIX}{id}")
}

impl Lease {
    pub async fn create(client: &AdminClient, expiry: Expiry) -> anyhow::Result<Self> {
        let lease =
            Self { id: draw_client_seed(), expiry, renewed_at: Arc::new(Mutex::new(Some(read_clocks()))) };
        let (key, config, shared_time) =
            (lease.get_key(), client.get_config().clone(), Arc::downgrade(&lease.renewed_at));
        let ttl_arguments: &[&str] = if expiry == Expiry::AfterTtl { &["PX", TTL_MS] } else { &[] };
        execute_command(client, &[&["SET", &key, ""], ttl_arguments].concat())
            .await
            .with_context(|| format!("cannot create {key}"))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || {
            runtime.block_on(async {
                let client = Client::new(config);
                let renewal: &[&str] = match expiry {
                    Expiry::AfterTtl => &["PEXPIRE", &key, TTL_MS],
                    Expiry::Never => &["EXISTS", &key],
                };
                while shared_time.strong_count() > 0 {
                    let (sent_at, result) = (read_clocks(), client.execute_command(renewal).await);
                    if let Ok(response) = result
                        && let Some(renewed_at) = shared_time.upgrade()
                    {
                        *renewed_at.lock().expect("a panic aborts the process") =
                            (response.reply.as_integer() == Some(1)).then_some(sent_at);
                    }
                    tokio::time::sleep(RENEWAL_INTERVAL).await;
                }
            })
        });
        Ok(lease)
    }

    pub fn get_key(&self) -> String {
        format_key(self.id)
    }

    /// Returns whether the lease is valid. It blocks the thread, and so the task of its client, while the last renewal is old.
    fn wait_for_renewal(&self) -> bool {
        let started_at = Instant::now();
        loop {
            let Some((instant, wall_time)) = *self.renewed_at.lock().expect("a panic aborts the process")
            else {
                return false;
            };
            let age = instant.elapsed().max(wall_time.elapsed().unwrap_or_default());
            let is_timed_out = match self.expiry {
                Expiry::AfterTtl => age >= VALIDITY,
                Expiry::Never => started_at.elapsed() >= RETRY_TIMEOUT,
            };
            if age < MAX_RENEWAL_AGE || is_timed_out || instant >= started_at {
                return !is_timed_out;
            }
            std::thread::sleep(POLL_INTERVAL / 10);
        }
    }

    /// Runs `writes` while the lease is valid. After an error, the caller must not run the task of their client again.
    pub async fn guard_writes<T>(
        &self,
        writes: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let (mut writes, mut timer) = (pin!(writes), tokio::time::interval(POLL_INTERVAL));
        std::future::poll_fn(|context| {
            while timer.poll_tick(context).is_ready() {}
            // A poll can block for long before it submits a write, so the lease is also checked after it.
            match self.wait_for_renewal().then(|| writes.as_mut().poll(context)) {
                Some(poll) if self.wait_for_renewal() => poll,
                _ => Poll::Ready(Err(anyhow!(
                    "{} has been deleted, or the cluster has not confirmed it in time, so another restore may have started",
                    self.get_key()
                ))),
            }
        })
        .await
    }

    /// Waits until the lease `id` has expired. Returns false as soon as its holder renews it.
    pub async fn wait_for_expiry(client: &AdminClient, id: u64) -> anyhow::Result<bool> {
        let (client, key, started_at) =
            (Client::new(client.get_config().clone()), format_key(id), Instant::now());
        let mut last_deadline = None;
        while started_at.elapsed() < EXPIRY_TIMEOUT {
            let deadline = client.execute_command(&["PEXPIRETIME", &key]).await?.reply.as_integer();
            match last_deadline.replace(deadline) {
                _ if deadline == Some(-2) => return Ok(true),
                Some(previous_deadline) if previous_deadline != deadline => return Ok(false),
                Some(_) => {}
                None => {
                    eprintln!("waiting up to 15 s to see whether an earlier restore of these keys still runs")
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("the key {key} does not expire; delete it once no other restore runs")
    }
}
