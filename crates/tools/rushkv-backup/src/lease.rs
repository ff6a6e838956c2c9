//! A key with a TTL, which shows other restores that this process may still write.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, bail};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{Client, draw_client_seed};

use super::restore::execute_command;

const KEY_PREFIX: &str = "{rushkv:restore-progress}:lease:";
const TTL_MS: &str = "15000";
/// The holder stops writing this long after it has sent its last successful renewal. That covers a failover.
const VALIDITY: Duration = Duration::from_secs(12);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A lease lasts this long only if the clocks of the cluster have been set back.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(60);

/// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
type ClockReadings = (Instant, SystemTime);

fn read_clocks() -> ClockReadings {
    (Instant::now(), SystemTime::now())
}

/// A thread renews the lease until this is dropped. A lease that has expired is never renewed.
pub(super) struct Lease {
    pub id: u64,
    renewed_at: Arc<Mutex<ClockReadings>>,
}

fn format_key(id: u64) -> String {
    format!("{KEY_PREFIX}{id}")
}

impl Lease {
    pub async fn create(client: &AdminClient) -> anyhow::Result<Self> {
        let lease = Self { id: draw_client_seed(), renewed_at: Arc::new(Mutex::new(read_clocks())) };
        let (key, config, shared_time) =
            (lease.get_key(), client.get_config().clone(), Arc::downgrade(&lease.renewed_at));
        execute_command(client, &["SET", &key, "", "PX", TTL_MS])
            .await
            .with_context(|| format!("cannot create {key}"))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || {
            runtime.block_on(async {
                let client = Client::new(config);
                while shared_time.strong_count() > 0 {
                    let (sent_at, result) =
                        (read_clocks(), client.execute_command(&["PEXPIRE", &key, TTL_MS]).await);
                    if result.is_ok_and(|response| response.reply.as_integer() == Some(1))
                        && let Some(renewed_at) = shared_time.upgrade()
                    {
                        *renewed_at.lock().expect("a panic aborts the process") = sent_at;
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

    fn is_valid(&self) -> bool {
        let (instant, wall_time) = *self.renewed_at.lock().expect("a panic aborts the process");
        instant.elapsed().max(wall_time.elapsed().unwrap_or_default()) < VALIDITY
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
            match self.is_valid().then(|| writes.as_mut().poll(context)) {
                Some(poll) if self.is_valid() => poll,
                _ => Poll::Ready(Err(anyhow!(
                    "{} has not been renewed for {VALIDITY:?}, so another restore may have started",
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
