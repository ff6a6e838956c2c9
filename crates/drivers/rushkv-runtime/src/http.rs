//! The HTTP server of the monitoring endpoints and the status page.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
pub use hyper::{Method, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;

use crate::listener::compute_max_http_connections;

const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The limit on each of the TLS handshake and the head of the request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a whole connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The age from which a new connection replaces one without a request, at the limit of connections.
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_millis(100);
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The head of a request. Bodies are ignored.
pub type Request = hyper::http::request::Parts;
/// A response with its whole body.
pub type Response = hyper::Response<String>;

struct Connection {
    task: JoinHandle<Result<io::Result<()>, Elapsed>>,
    accepted_at: Instant,
    has_request: Arc<AtomicBool>,
}

/// Returns a response with `headers`, whose values must be ASCII.
pub fn build_response(
    status: StatusCode,
    headers: &[(header::HeaderName, &'static str)],
    body: String,
) -> Response {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let headers = headers.iter().map(|(name, value)| (name.clone(), header::HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}

/// Answers requests on the calling thread. Returns only if it cannot start.
pub fn serve_http<F: Future<Output = Response> + Send + 'static>(
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    answer_request: impl Fn(Request) -> F + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (listener, max_count) = (TcpListener::from_std(listener)?, compute_max_http_connections());
        let mut connections = Vec::new();
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            wait_for_capacity(&mut connections, max_count).await;
            let has_request = Arc::new(AtomicBool::new(false));
            let (tls, answer_request, request_flag) =
                (tls.clone(), answer_request.clone(), has_request.clone());
            let answer_request = move |request| {
                request_flag.store(true, Ordering::Relaxed);
                answer_request(request)
            };
            // An error concerns only this connection, and ends it.
            let task = tokio::spawn(timeout(CONNECTION_TIMEOUT, async move {
                match tls {
                    Some(tls) => {
                        serve_connection(timeout(REQUEST_TIMEOUT, tls.accept(stream)).await??, answer_request)
                            .await
                    }
                    None => serve_connection(stream, answer_request).await,
                }
            }));
            connections.push(Connection { task, accepted_at: Instant::now(), has_request });
        }
    })
}

/// Waits until `connections`, which are in the order of their arrival, are fewer than `max_count`. Closes the oldest one
/// without a request if that is necessary.
async fn wait_for_capacity(connections: &mut Vec<Connection>, max_count: usize) {
    loop {
        connections.retain(|connection| !connection.task.is_finished());
        if connections.len() < max_count {
            return;
        }
        let is_idle = |connection: &Connection| {
            !connection.has_request.load(Ordering::Relaxed)
                && connection.accepted_at.elapsed() >= MIN_CONNECTION_LIFETIME
        };
        if let Some(index) = connections.iter().position(is_idle) {
            let task = connections.remove(index).task;
            task.abort();
            // The descriptor is closed when the task has ended.
            task.await.ok();
        } else {
            tokio::time::sleep(CAPACITY_POLL_INTERVAL).await;
        }
    }
}

async fn serve_connection<F: Future<Output = Response>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    answer_request: impl Fn(Request) -> F,
) -> io::Result<()> {
    let service = service_fn(|request: hyper::Request<_>| {
        let response = answer_request(request.into_parts().0);
        async { Ok::<_, Infallible>(response.await) }
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(REQUEST_TIMEOUT).max_buf_size(MAX_REQUEST_BYTES);
    // `nc` closes its side after the request.
    builder.keep_alive(false).half_close(true);
    builder.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
