//! `rushkv proxy`: one Redis endpoint for all slots, on top of the native client.
//!
//! Any Redis library thereby gets exactly-once retry and fast failover. The proxy holds no permissions of
//! its own: each user's commands travel on connections that are authenticated as that user, and the servers
//! enforce the limits. Each thread runs its own native clients, so a request never crosses threads.

#[macro_use]
extern crate rushkv_cli_support;

mod admission;
mod backends;
mod blocking;
mod budget;
mod connection;
mod failed_slots;
mod fan_out;
mod handshake;
mod input_monitor;
mod key_counts;
mod keyspace;
mod local;
mod local_peer;
mod memory_turns;
mod message_memory;
mod metrics;
mod multi_key;
mod pauses;
mod pipeline_duration;
mod pubsub;
mod requests;
mod scripts;
mod session;
mod socket;
mod stop_signal;
mod superseded_writes;
mod switchover;
mod tcp_state;
mod transactions;
mod unfinished_writes;
mod unwritten_pops;
mod watches;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::address::{parse_address, resolve_address};
use rushkv_cli_support::frontend::{Frontend, FrontendOptions};
use rushkv_cli_support::size::parse_size;
use rushkv_client::{CallError, Client, FenceTable, ReadOptions, Request};
use rushkv_commands::{Command, CommandError, execute_keyless_command};
use rushkv_resp::{Reply, ReplyWriter};
use rushkv_runtime::{
    ACCEPT_RETRY_DELAY, CLIENT_LIMIT_REPLY, DescriptorReserve, LogWriter, SHUTDOWN_TIMEOUT, bind_listener,
    compute_max_clients, has_reserved_descriptor, raise_file_limit, serve_monitoring,
};
use rushkv_server::DEFAULT_REPLY_TIMEOUT;
use rushkv_session::{CommandResult, Endpoint};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use self::backends::Backends;
use self::budget::{MemoryBudget, SharedBudget};
use self::connection::serve_connection;
pub use self::keyspace::Keyspace;
use self::metrics::{SharedMetrics, ThreadMetrics, ThreadState};
use self::session::Session;
use self::stop_signal::StopSignal;
use self::tcp_state::TcpState;

const MESSAGE_QUEUE_LENGTH: usize = 256;
const CREDENTIAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// An idle connection is probed after this time, which frees the connections of vanished clients.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
/// A request and a reply of the maximum sizes must fit, with their copies.
const MIN_MEMORY_BYTES: u64 = 192 << 20;
/// Each thread has its own connections to all servers, so a sidecar on a large host must not have one per core.
const MAX_DEFAULT_THREAD_COUNT: usize = 4;
const UNEXPECTED_REPLY: &str = "ERR a server sent a reply of an unexpected type";

/// The arguments of `rushkv proxy`.
#[derive(clap::Args)]
pub struct ProxyOptions {
    #[command(flatten)]
    frontend: FrontendOptions,
    /// The address that CLUSTER SLOTS, SHARDS and NODES name. Set it behind a port mapping or a load balancer
    /// [default: the address at which the connection arrived, with the server name of its TLS handshake].
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    advertise: Option<String>,
    /// Split MSET and transactions without WATCH by slot instead of refusing them. They are then atomic
    /// only within each slot. Caches need this, such as Django's `set_many`.
    #[arg(long)]
    allow_non_atomic: bool,
    /// The time without a reply after which a write and its pipeline fail. Keep it 500 ms
    /// below the timeout after which the clients' libraries send a request again.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = DEFAULT_REPLY_TIMEOUT.as_millis() as u32, value_parser = clap::value_parser!(u32).range(1..))]
    reply_timeout: u32,
    /// The number of threads [default: one per core, at most 4].
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The largest number of client connections.
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    max_connections: u32,
    /// The limit of the buffers for requests and replies, which all threads share.
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_size)]
    memory: u64,
    /// Sets --memory to this size times the number of threads.
    #[arg(long, value_name = "SIZE", value_parser = parse_size, conflicts_with = "memory")]
    thread_memory: Option<u64>,
    /// The keyspace notifications that subscribers receive, such as `Kx`, unless their user changes that with CONFIG SET.
    #[arg(long, value_name = "FLAGS", default_value = "")]
    notify_keyspace_events: rushkv_commands::notifications::EventFlags,
    /// Serve /metrics, /health and /ready over HTTP at this address, without authentication.
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    reads: ReadOptions,
}

impl ProxyOptions {
    fn get_thread_count(&self, memory_limit_bytes: Option<u64>) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let default_count = compute_thread_count(core_count, self.thread_memory, memory_limit_bytes);
        self.threads.map_or(default_count, NonZeroUsize::get)
    }

    /// Returns the size of the budget of `thread_count` threads.
    fn compute_memory_bytes(&self, thread_count: usize) -> anyhow::Result<usize> {
        let (name, size, factor) = match self.thread_memory {
            Some(size) => ("--thread-memory", size, thread_count),
            None => ("--memory", self.memory, 1),
        };
        ensure!(
            size >= MIN_MEMORY_BYTES,
            "{name} is {size} bytes, expected at least {}MiB",
            MIN_MEMORY_BYTES >> 20
        );
        Ok((size as usize).saturating_mul(factor))
    }
}

/// The parameters that all threads share.
#[derive(Clone)]
struct ProxySettings {
    frontend: Frontend,
    advertised_address: Option<String>,
    allows_non_atomic: bool,
    budget: Arc<SharedBudget>,
    endpoint: Endpoint<'static>,
}

struct AcceptedConnection {
    stream: std::net::TcpStream,
    id: u64,
    permit: OwnedSemaphorePermit,
}

enum Message {
    Connected(AcceptedConnection),
    StateRequested(std::sync::mpsc::Sender<ThreadState>),
    /// The thread drops the sender once its connections have finished, and their items are back in their keys.
    StopRequested(oneshot::Sender<()>),
    /// The thread closes its connections, and drops the sender once they have passed their undelivered items to their clients.
    CloseRequested(oneshot::Sender<()>),
}

/// Returns the frontend of `options`, with the timeouts and limits of its native clients.
fn load_frontend(options: &ProxyOptions, memory_bytes: usize) -> anyhow::Result<Frontend> {
    let mut frontend = options.frontend.load_frontend()?;
    options.reads.apply_options(&mut frontend.cluster.settings);
    // The backpressure of the budget must start before the native client refuses calls.
    let limits = &mut frontend.cluster.settings;
    let reply_timeout = Duration::from_millis(options.reply_timeout.into());
    (limits.reply_timeout, limits.call_timeout) =
        (Some(reply_timeout), limits.call_timeout.max(reply_timeout));
    // A connection sheds its own input, so that its admitted commands keep their order.
    limits.max_queue_delay = Duration::MAX;
    let factor = memory_bytes.div_ceil(limits.max_request_bytes);
    limits.max_call_count = limits.max_call_count.saturating_mul(factor);
    limits.max_request_bytes = limits.max_request_bytes.saturating_mul(factor);
    Ok(frontend)
}

/// Returns the default of `--threads`. Their `thread_memory_bytes` take at most three quarters of `memory_limit_bytes`.
fn compute_thread_count(
    core_count: usize,
    thread_memory_bytes: Option<u64>,
    memory_limit_bytes: Option<u64>,
) -> usize {
    let budget_count =
        memory_limit_bytes.zip(thread_memory_bytes).map_or(usize::MAX, |(limit_bytes, thread_bytes)| {
            (limit_bytes / 4 * 3 / thread_bytes.max(1)) as usize
        });
    core_count.min(budget_count).clamp(1, MAX_DEFAULT_THREAD_COUNT)
}

/// Runs the proxy until SIGTERM or SIGINT, and then until its clients have their replies. `memory_limit_bytes` is that of its container.
pub fn run_proxy(options: &ProxyOptions, memory_limit_bytes: Option<u64>) -> anyhow::Result<()> {
    let thread_count = options.get_thread_count(memory_limit_bytes);
    let client_buffer_bytes = options.compute_memory_bytes(thread_count)?;
    // A thread must not block on a full standard error.
    LogWriter::install("warn", false)?;
    let frontend = load_frontend(options, client_buffer_bytes)?;
    pubsub::set_event_flags(None, options.notify_keyspace_events);
    let file_limit = raise_file_limit();
    let max_connection_count = compute_max_clients(file_limit).min(options.max_connections as usize);
    if max_connection_count < options.max_connections as usize {
        eprintln!("the limit of {file_limit} open files allows only {max_connection_count} connections");
    }
    let settings = ProxySettings {
        endpoint: Endpoint {
            max_connections: max_connection_count,
            client_buffer_bytes,
            ..Endpoint::default()
        },
        frontend,
        advertised_address: options.advertise.clone(),
        allows_non_atomic: options.allow_non_atomic,
        budget: SharedBudget::new(client_buffer_bytes),
    };
    message_memory::set_message_limit(client_buffer_bytes / 2);
    let (listener, metrics) = (bind_listener(settings.frontend.address)?, SharedMetrics::new());
    let mut senders = Vec::new();
    for thread_index in 0..thread_count {
        let (sender, receiver) = mpsc::channel(MESSAGE_QUEUE_LENGTH);
        let (runtime, settings) = (Builder::new_current_thread().enable_all().build()?, settings.clone());
        let metrics = ThreadMetrics::new(options.metrics_listen.is_some().then(|| metrics.clone()));
        std::thread::Builder::new().name(format!("proxy-{thread_index}")).spawn(move || {
            tokio::task::LocalSet::new().block_on(&runtime, serve_connections(settings, metrics, receiver))
        })?;
        senders.push(sender);
    }
    if let Some(address) = &options.metrics_listen {
        let (senders, metrics) = (senders.clone(), metrics.clone());
        serve_monitoring(bind_listener(resolve_address(address)?)?, move || {
            let threads = senders.iter().map(fetch_thread_state).collect::<Option<Vec<_>>>()?;
            Some(metrics.build_report(&threads, max_connection_count, client_buffer_bytes))
        })?;
    }
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let [mut terminations, mut interrupts] = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        let mut wait_for_signal = async || {
            tokio::select! {
                _ = terminations.recv() => {}
                _ = interrupts.recv() => {}
            }
        };
        let listener = TcpListener::from_std(listener)?;
        tokio::select! {
            result = accept_connections(listener, &senders, max_connection_count, &metrics) => result?,
            () = wait_for_signal() => {}
        }
        tokio::select! {
            () = notify_threads(&senders, Message::StopRequested) => return Ok(()),
            () = wait_for_signal() => bail!("a second signal has ended the proxy before its clients had all replies"),
            () = tokio::time::sleep(SHUTDOWN_TIMEOUT) => {}
        }
        tokio::select! {
            () = return_undelivered_items(&senders, &settings.frontend.cluster.settings.fences) => {}
            () = wait_for_signal() => bail!("a second signal has ended the proxy before its popped items had returned"),
        }
        bail!("clients still lacked replies, or writes were still uncertain, {SHUTDOWN_TIMEOUT:?} after the signal")
    })
}

/// Closes all connections, and waits until no popped item depends on this process. It has no disk, so that has no deadline.
async fn return_undelivered_items(threads: &[mpsc::Sender<Message>], fences: &FenceTable) {
    notify_threads(threads, Message::CloseRequested).await;
    if fences.has_undelivered_items() {
        tracing::warn!("waiting for a primary to take back popped items; a second signal loses them");
    }
    while fences.has_undelivered_items() {
        tokio::time::sleep(STOP_CHECK_INTERVAL).await;
    }
}

/// Sends each thread a message from `create_message`, and waits until all have dropped its sender.
async fn notify_threads(
    threads: &[mpsc::Sender<Message>],
    create_message: fn(oneshot::Sender<()>) -> Message,
) {
    let mut receivers = Vec::new();
    for thread in threads {
        let (sender, receiver) = oneshot::channel();
        _ = thread.send(create_message(sender)).await;
        receivers.push(receiver);
    }
    for receiver in receivers {
        _ = receiver.await;
    }
}

/// Returns `None` if the thread does not answer within [`REPORT_TIMEOUT`].
fn fetch_thread_state(thread: &mpsc::Sender<Message>) -> Option<ThreadState> {
    let (sender, receiver) = std::sync::mpsc::channel();
    thread.try_send(Message::StateRequested(sender)).ok()?;
    receiver.recv_timeout(REPORT_TIMEOUT).ok()
}

/// Hands accepted connections to the threads in turn.
async fn accept_connections(
    listener: TcpListener,
    senders: &[mpsc::Sender<Message>],
    max_connection_count: usize,
    metrics: &SharedMetrics,
) -> anyhow::Result<()> {
    let (permits, mut reserve) =
        (Arc::new(Semaphore::new(max_connection_count)), DescriptorReserve::new(&listener));
    println!("proxy listening on {}", listener.local_addr()?);
    for (sender, id) in senders.iter().cycle().zip(1..) {
        let accept_stream = async { listener.accept().await?.0.into_std() };
        match accept_stream.await.map(|stream| (stream, permits.clone().try_acquire_owned())) {
            Ok((stream, Ok(permit))) if !has_reserved_descriptor(&stream) => {
                let message = Message::Connected(AcceptedConnection { stream, id, permit });
                sender.send(message).await.ok().context("a thread ended")?;
                continue;
            }
            // The connection is closed whether or not the message fits.
            Ok((mut stream, _)) => _ = std::io::Write::write(&mut stream, CLIENT_LIMIT_REPLY),
            Err(error) => {
                if reserve.refuse_connection(&listener, error, CLIENT_LIMIT_REPLY).is_err() {
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            }
        }
        metrics.refused_connection_count.fetch_add(1, Ordering::Relaxed);
    }
    Ok(())
}

async fn serve_connections(
    settings: ProxySettings,
    metrics: ThreadMetrics,
    mut receiver: mpsc::Receiver<Message>,
) {
    let (backends, metrics) = (Rc::new(Backends::new(&settings.frontend)), Rc::new(metrics));
    let budget = MemoryBudget::new(settings.budget.clone());
    tokio::task::spawn_local(close_revoked_connections(backends.clone(), budget.clone()));
    tokio::task::spawn_local(pauses::run_heartbeat());
    let stop_signal = Rc::new(StopSignal::default());
    while let Some(message) = receiver.recv().await {
        let AcceptedConnection { stream, id, permit } = match message {
            Message::Connected(connection) => connection,
            Message::StateRequested(sender) => {
                _ = sender.send(budget.describe_thread(&backends));
                continue;
            }
            Message::CloseRequested(sender) => {
                let budget = budget.clone();
                tokio::task::spawn_local(async move {
                    budget.close_all_connections().await;
                    drop(sender);
                });
                continue;
            }
            Message::StopRequested(sender) => {
                stop_signal.raise_signal();
                let (stop_signal, fences) =
                    (stop_signal.clone(), settings.frontend.cluster.settings.fences.clone());
                tokio::task::spawn_local(async move {
                    while stop_signal.has_listeners() || fences.has_unfinished_writes() {
                        tokio::time::sleep(STOP_CHECK_INTERVAL).await;
                    }
                    drop(sender);
                });
                continue;
            }
        };
        let mut session = Session::new(id, backends.clone(), metrics.clone(), settings.allows_non_atomic);
        session.endpoint = settings.endpoint;
        let (tls, advertised_address) = (settings.frontend.tls.clone(), settings.advertised_address.clone());
        let stop_signal = stop_signal.clone();
        // An error concerns only this connection, and ends it.
        budget.spawn_connection(id, |account| async move {
            let _permit = permit;
            stream.set_nodelay(true)?;
            SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
            let (tcp_state, stream) = (TcpState::new(&stream), TcpStream::from_std(stream)?);
            let local_address = stream.local_addr()?;
            session.peer_address = stream.peer_addr()?.to_string();
            let Some(tls) = tls else {
                session.advertised_address = choose_address(advertised_address, local_address, None);
                return serve_connection(stream, tcp_state, session, account, stop_signal).await;
            };
            // Boxing keeps the future of a plaintext connection small.
            Box::pin(async {
                let (stream, server_name) = handshake::accept_tls(&tls, stream).await?;
                session.advertised_address = choose_address(advertised_address, local_address, server_name);
                serve_connection(stream, tcp_state, session, account, stop_signal).await
            })
            .await
        });
    }
}

/// Returns the address at which the client of a connection can open further ones. It verifies the certificate for `server_name`.
fn choose_address(
    advertised_address: Option<String>,
    local_address: SocketAddr,
    server_name: Option<String>,
) -> String {
    advertised_address.unwrap_or_else(|| {
        let host = server_name.unwrap_or_else(|| local_address.ip().to_canonical().to_string());
        format!("{host}:{}", local_address.port())
    })
}

/// Closes the connections of users whom the servers no longer accept, as the servers do with their own.
async fn close_revoked_connections(backends: Rc<Backends>, budget: Rc<MemoryBudget>) {
    loop {
        tokio::time::sleep(CREDENTIAL_CHECK_INTERVAL).await;
        backends.check_credentials().into_iter().for_each(|id| budget.close_connection(id));
    }
}

/// Returns the error reply for a failed call. No library retries its code: go-redis would send a whole pipeline again
/// after `TRYAGAIN`, and cluster libraries would reorder it.
fn convert_call_error(error: CallError) -> CommandError {
    use rushkv_client::Cause::{Abandoned, Refused, TooLarge};
    match error {
        CallError::NotApplied(Refused(message)) => message.into(),
        CallError::NotApplied(Abandoned) => blocking::INPUT_ENDED_ERROR.into(),
        CallError::NotApplied(cause @ TooLarge { .. }) => format!("ERR {cause}").into(),
        CallError::NotApplied(cause) => format!("TIMEDOUT {cause}").into(),
        CallError::Uncertain(cause) => format!("UNCERTAIN {cause}").into(),
    }
}

/// Executes a command without keys other than `TIME`, which only a server answers: its clock decides when keys expire.
fn write_constant_reply(command: Command<'_>, writer: &mut ReplyWriter<'_>) {
    execute_keyless_command(command, 0, writer);
}

/// Starts `request` at once. The future decodes its reply, and turns an error reply into an error.
fn fetch_reply(
    client: &Client,
    request: Request<'_>,
) -> impl Future<Output = CommandResult<Reply<'static>>> + use<> {
    let call = client.submit_request(request);
    async move {
        let response = call.await.map_err(convert_call_error)?;
        match response.decode_reply().ok_or(UNEXPECTED_REPLY)? {
            Reply::Error(message) => Err(String::from_utf8_lossy(&message).into_owned().into()),
            reply => Ok(reply),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_thread_count_follows_the_cores_and_the_memory_limit() {
        let thread_counts = [(1, None), (3, None), (64, None), (64, Some(1 << 30)), (64, Some(256 << 20))]
            .map(|(core_count, limit_bytes)| compute_thread_count(core_count, Some(256 << 20), limit_bytes));
        assert_eq!(thread_counts, [1, 3, 4, 3, 1]);
    }
}
