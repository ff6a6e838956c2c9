//! Runs a [`ClientCore`] on tokio: one task for turns, and one task per connection.
//!
//! Callers and connection tasks lock the core directly and then wake the turn task, so everything that
//! becomes ready before that task runs is written as one batch.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rushkv_types::Instant;
use rushkv_types::driver::ConnectionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::AbortHandle;

use super::client::{BatchSender, RawResponse};
use super::config::{ClientConfig, create_crypto_provider};
use crate::{BatchId, CallError, CallResult, ClientCore, ClientSettings, Transport};

/// The bounds of the read buffer of a connection, which doubles whenever a read fills it.
const MIN_READ_BUFFER_BYTES: usize = 32 << 10;
const MAX_READ_BUFFER_BYTES: usize = 256 << 10;
const MAX_CHUNK_BYTES: usize = 256 << 10;
const MAX_QUEUED_CHUNKS: usize = 2;
/// The time for which the end of a runtime waits until the decisions about popped items have reached their primaries.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The receiver of one call's result.
pub(super) enum Responder {
    Future(oneshot::Sender<Result<RawResponse, CallError>>),
    Batch(BatchSender, BatchId),
}

/// Aborts a task when dropped.
struct TaskGuard(AbortHandle);

impl TaskGuard {
    fn spawn_task(task: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(task).abort_handle())
    }
}

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Ends the turns of a driver when dropped, but not before the items of its pops have been confirmed or have returned.
pub(super) struct TurnTask(Arc<Driver>);

impl TurnTask {
    pub fn spawn_task(driver: Arc<Driver>) -> Self {
        let exit_guard = ExitGuard(driver.clone());
        tokio::spawn(async move {
            let driver = &exit_guard.0;
            driver.run_turns(|| driver.is_unused.load(Ordering::SeqCst)).await
        });
        Self(driver)
    }
}

impl Drop for TurnTask {
    fn drop(&mut self) {
        self.0.is_unused.store(true, Ordering::SeqCst);
        self.0.turn_request.notify_one();
    }
}

/// Finishes the pops of a driver whose runtime ends, as when `main` returns.
struct ExitGuard(Arc<Driver>);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        self.0
            .exit_deadline
            .get_or_init(|| tokio::time::Instant::from_std(std::time::Instant::now() + EXIT_TIMEOUT));
        self.0.finish_pops_after_exit();
    }
}

/// The state that callers and tasks share.
pub(super) struct Driver {
    pub(super) config: ClientConfig,
    core: Mutex<ClientCore<Responder>>,
    origin: tokio::time::Instant,
    turn_request: Notify,
    /// Whether the last handle and the last future have been dropped.
    is_unused: AtomicBool,
    /// Present once the turn task has ended.
    exit_deadline: OnceLock<tokio::time::Instant>,
    /// Is held by the thread that runs turns after that.
    exit_lock: Mutex<()>,
}

impl Driver {
    pub fn new(config: ClientConfig) -> Self {
        let settings =
            ClientSettings { addresses: config.settings.list_known_addresses(), ..config.settings.clone() };
        let core = Mutex::new(ClientCore::new(settings, draw_client_seed()));
        Self {
            config,
            core,
            origin: tokio::time::Instant::now(),
            turn_request: Notify::new(),
            is_unused: AtomicBool::new(false),
            exit_deadline: OnceLock::new(),
            exit_lock: Mutex::new(()),
        }
    }

    pub fn lock_core(&self) -> MutexGuard<'_, ClientCore<Responder>> {
        self.core.lock().expect("the client's mutex is poisoned")
    }

    /// Applies `update` to the core and requests a turn.
    pub fn update_core<T>(&self, update: impl FnOnce(&mut ClientCore<Responder>, Instant) -> T) -> T {
        let output = update(&mut self.lock_core(), self.read_clock());
        self.turn_request.notify_one();
        output
    }

    pub fn read_clock(&self) -> Instant {
        Instant::ZERO + self.origin.elapsed()
    }

    /// Applies `decide`, which may start a write about popped items. The end of a runtime drops its tasks in any order.
    pub fn decide_pop(self: &Arc<Self>, decide: impl FnOnce(&mut ClientCore<Responder>)) {
        self.update_core(|core, _| decide(core));
        self.finish_pops_after_exit();
    }

    /// If the turn task has ended, abandons the unfinished pops, and runs turns on a temporary runtime until nothing depends on them.
    fn finish_pops_after_exit(self: &Arc<Self>) {
        let Some(&deadline) = self.exit_deadline.get() else { return };
        let Ok(_guard) = self.exit_lock.lock() else { return };
        if !self.core.lock().is_ok_and(|core| core.has_undecided_pop()) {
            return;
        }
        let run_turns = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            self.update_core(|core, now| core.abandon_pops_and_connections(now));
            runtime.block_on(async { _ = tokio::time::timeout_at(deadline, self.run_turns(|| true)).await });
            runtime.shutdown_background();
            io::Result::Ok(())
        };
        // The thread of a runtime cannot run another one. After a failure, the receipts keep the items.
        std::thread::scope(|scope| {
            _ = std::thread::Builder::new().spawn_scoped(scope, run_turns).map(|thread| thread.join())
        });
    }

    async fn run_turns(self: &Arc<Self>, is_unused: impl Fn() -> bool) {
        let mut transport = TaskTransport { driver: self.clone(), connections: BTreeMap::new() };
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.origin));
        while !is_unused() || self.lock_core().has_undecided_pop() {
            let deadline =
                self.lock_core().finish_turn(self.read_clock(), &mut transport, &mut send_response);
            let deadline = self.origin + (deadline - Instant::ZERO);
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = self.turn_request.notified() => {}
                () = &mut timer => {}
            }
        }
    }

    async fn run_connection(
        &self,
        connection: ConnectionId,
        address: &str,
        chunks: &mut mpsc::Receiver<Vec<u8>>,
    ) -> io::Result<()> {
        self.config.discover_cluster().await?;
        let (mut reader, mut writer) = tokio::io::split(self.config.open_stream(address).await?);
        let read_replies = async {
            let mut buffer = vec![0; MIN_READ_BUFFER_BYTES];
            while let size @ 1.. = reader.read(&mut buffer).await? {
                self.update_core(|core, now| {
                    core.handle_data(now, connection, &buffer[..size], &mut send_response)
                });
                if size == buffer.len() {
                    buffer.resize(MAX_READ_BUFFER_BYTES.min(2 * size), 0);
                }
            }
            Ok(())
        };
        let write_calls = async {
            while let Some(chunk) = chunks.recv().await {
                if chunk.len() == MAX_CHUNK_BYTES || chunks.len() + 1 >= MAX_QUEUED_CHUNKS {
                    self.update_core(|core, now| core.handle_writable(now, connection));
                }
                writer.write_all(&chunk).await?;
                writer.flush().await?;
            }
            Ok(())
        };
        tokio::select! {
            result = read_replies => result,
            result = write_calls => result,
        }
    }
}

/// Returns a seed for [`ClientCore::new`] from the operating system's random source.
pub fn draw_client_seed() -> u64 {
    let mut seed = [0; 8];
    let source = create_crypto_provider().secure_random;
    source.fill(&mut seed).expect("the operating system provides no random bytes");
    u64::from_le_bytes(seed)
}

/// The result is discarded if the caller has dropped its receiver.
pub(super) fn send_response(responder: Responder, result: CallResult<'_>) {
    match responder {
        Responder::Future(sender) => {
            _ = sender
                .send(result.map(|reply| RawResponse { bytes: reply.bytes.to_vec(), version: reply.version }))
        }
        Responder::Batch(sender, id) => _ = sender.send((id, result.map(|reply| reply.bytes.to_vec()))),
    }
}

struct TaskTransport {
    driver: Arc<Driver>,
    connections: BTreeMap<ConnectionId, (mpsc::Sender<Vec<u8>>, TaskGuard)>,
}

impl Transport for TaskTransport {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        self.connections.retain(|_, (sender, _)| !sender.is_closed());
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let (driver, address) = (self.driver.clone(), address.to_owned());
        let task = TaskGuard::spawn_task(async move {
            let result = driver.run_connection(connection, &address, &mut receiver).await;
            let reason =
                result.map_or_else(|error| error.to_string(), |()| "closed by the server".to_owned());
            driver.update_core(|core, now| core.handle_closed(now, connection, &reason));
        });
        self.connections.insert(connection, (sender, task));
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        let sender = self.connections.get(&connection).map(|(sender, _)| sender);
        let Some(Ok(permit)) = sender.map(mpsc::Sender::try_reserve) else { return 0 };
        let size = bytes.len().min(MAX_CHUNK_BYTES);
        permit.send(bytes[..size].to_vec());
        size
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }
}
