//! The HTTP server of the monitoring endpoints and the status page.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
pub use hyper::{Method, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTION_COUNT: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The limit on each of the TLS handshake and the head of the request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a whole connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The head of a request. Bodies are ignored.
pub type Request = hyper::http::request::Parts;
/// A response with its whole body.
pub type Response = hyper::Response<String>;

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
        let (listener, permits) =
            (TcpListener::from_std(listener)?, Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (tls, answer_request) = (tls.clone(), answer_request.clone());
            // An error concerns only this connection, and ends it.
            tokio::spawn(timeout(CONNECTION_TIMEOUT, async move {
                let _permit = permit;
                match tls {
                    Some(tls) => {
                        serve_connection(timeout(REQUEST_TIMEOUT, tls.accept(stream)).await??, answer_request)
                            .await
                    }
                    None => serve_connection(stream, answer_request).await,
                }
            }));
        }
        Ok(())
    })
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
