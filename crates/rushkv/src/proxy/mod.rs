//! `rushkv proxy`: a plain, non-cluster Redis endpoint on top of the native client.
//!
//! Any Redis library thereby gets exactly-once retry and fast failover. The proxy holds no permissions of
//! its own: each user's commands travel on connections that are authenticated as that user, and the servers
//! enforce the limits. Each thread runs its own native clients, so a request never crosses threads.

mod backends;
mod budget;
mod connection;
mod keyspace;
mod local;
mod multi_key;
mod requests;
mod session;
mod socket;

use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rushkv_client::{CallError, Client, Request};
use rushkv_commands::CommandError;
use rushkv_resp::Reply;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use self::backends::Backends;
use self::budget::MemoryBudget;
use self::connection::serve_connection;
pub use self::keyspace::Keyspace;
use self::session::Session;
use crate::frontend::{Frontend, FrontendOptions};
use crate::size::parse_size;

const ACCEPT_QUEUE_LENGTH: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// An idle connection is probed after this time, which frees the connections of vanished clients.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
/// A request and a reply of the maximum sizes must fit, with their copies.
const MIN_THREAD_MEMORY_BYTES: u64 = 192 << 20;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const UNEXPECTED_REPLY: &str = "ERR a server sent a reply of an unexpected type";

type CommandResult<T = ()> = Result<T, CommandError>;

/// The arguments of `rushkv proxy`.
#[derive(clap::Args)]
pub struct ProxyOptions {
    #[command(flatten)]
    frontend: FrontendOptions,
    /// Split MSET and transactions without WATCH by slot instead of refusing them. They are then atomic
    /// only within each slot. Caches need this, such as Django's `set_many`.
    #[arg(long)]
    allow_non_atomic: bool,
    /// The number of threads.
    #[arg(long, value_name = "N", default_value = "2")]
    threads: NonZeroUsize,
    /// The largest number of client connections.
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    max_connections: u32,
    /// The limit of each thread's buffers for requests and replies.
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_size)]
    thread_memory: u64,
}

/// The parameters that all threads share.
#[derive(Clone)]
struct ProxySettings {
    frontend: Frontend,
    allows_non_atomic: bool,
    thread_memory_bytes: usize,
}

struct AcceptedConnection {
    stream: std::net::TcpStream,
    id: u64,
    permit: OwnedSemaphorePermit,
}

/// Runs the proxy until the process is stopped.
pub fn run_proxy(options: &ProxyOptions) -> anyhow::Result<()> {
    ensure!(
        options.thread_memory >= MIN_THREAD_MEMORY_BYTES,
        "--thread-memory is {} bytes, expected at least {}MiB",
        options.thread_memory,
        MIN_THREAD_MEMORY_BYTES >> 20
    );
    let settings = ProxySettings {
        frontend: options.frontend.load_frontend()?,
        allows_non_atomic: options.allow_non_atomic,
        thread_memory_bytes: options.thread_memory as usize,
    };
    rushkv_runtime::raise_file_limit();
    let listener = rushkv_runtime::bind_listener(settings.frontend.address)?;
    let mut senders = Vec::new();
    for thread_index in 0..options.threads.get() {
        let (sender, receiver) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
        let (runtime, settings) = (Builder::new_current_thread().enable_all().build()?, settings.clone());
        std::thread::Builder::new().name(format!("proxy-{thread_index}")).spawn(move || {
            tokio::task::LocalSet::new().block_on(&runtime, serve_connections(settings, receiver))
        })?;
        senders.push(sender);
    }
    println!("proxy listening on {}", listener.local_addr()?);
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { accept_connections(TcpListener::from_std(listener)?, &senders, options).await })
}

/// Hands accepted connections to the threads in turn.
async fn accept_connections(
    listener: TcpListener,
    senders: &[mpsc::Sender<AcceptedConnection>],
    options: &ProxyOptions,
) -> anyhow::Result<()> {
    let permits = Arc::new(Semaphore::new(options.max_connections as usize));
    for (sender, id) in senders.iter().cycle().zip(1..) {
        let accept_stream = async { listener.accept().await?.0.into_std() };
        let mut stream = match accept_stream.await {
            Ok(stream) => stream,
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        match permits.clone().try_acquire_owned() {
            Ok(permit) => {
                sender.send(AcceptedConnection { stream, id, permit }).await.ok().context("a thread ended")?
            }
            // The connection is closed whether or not the message fits.
            Err(_) => drop(std::io::Write::write(&mut stream, b"-ERR max number of clients reached\r\n")),
        }
    }
    Ok(())
}

async fn serve_connections(settings: ProxySettings, mut receiver: mpsc::Receiver<AcceptedConnection>) {
    let backends = Rc::new(Backends::new(&settings.frontend));
    let budget = MemoryBudget::new(settings.thread_memory_bytes);
    while let Some(AcceptedConnection { stream, id, permit }) = receiver.recv().await {
        let (session, tls) =
            (Session::new(id, backends.clone(), settings.allows_non_atomic), settings.frontend.tls.clone());
        // An error concerns only this connection, and ends it.
        budget.spawn_connection(id, |account| async move {
            let _permit = permit;
            stream.set_nodelay(true)?;
            SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
            let stream = TcpStream::from_std(stream)?;
            let Some(tls) = tls else { return serve_connection(stream, session, account).await };
            // Boxing keeps the future of a plaintext connection small.
            Box::pin(async {
                let stream = tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??;
                serve_connection(stream, session, account).await
            })
            .await
        });
    }
}

/// Returns the error reply for a failed call. Only a call that was not applied gets a retryable code.
fn convert_call_error(error: CallError) -> CommandError {
    use rushkv_client::Cause::{Refused, TooLarge};
    match error {
        CallError::NotApplied(Refused(message)) => message.into(),
        CallError::NotApplied(cause @ TooLarge { .. }) => format!("ERR {cause}").into(),
        CallError::NotApplied(cause) => format!("TRYAGAIN {cause}").into(),
        CallError::Uncertain(cause) => format!("UNCERTAIN {cause}").into(),
    }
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
