//! The HTTP endpoints `/metrics`, `/health` and `/ready`. They run on their own threads and expose no keys
//! or values.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use rushkv_metrics::Report;

use crate::http::{Method, Request, Response, StatusCode, build_response, header, serve_http};
use crate::system::spawn_thread;

/// Serves the endpoints on `listener` until the process ends. `fetch_report` may block, and returns `None` if the
/// process is unhealthy.
pub fn serve_monitoring(
    listener: TcpListener,
    fetch_report: impl Fn() -> Option<Report> + Send + Sync + 'static,
) -> io::Result<()> {
    let fetch_report = Arc::new(fetch_report);
    let handle_request = move |request: Request| {
        let fetch_report = fetch_report.clone();
        let response = tokio::task::spawn_blocking(move || answer_request(&request, &*fetch_report));
        async { response.await.expect("a panic ends the process") }
    };
    spawn_thread("monitoring", move || {
        if let Err(error) = serve_http(listener, None, handle_request) {
            tracing::error!(%error, "cannot serve the monitoring endpoints");
        }
    })
}

fn answer_request(request: &Request, fetch_report: &dyn Fn() -> Option<Report>) -> Response {
    let (status, body) = match (&request.method, request.uri.path()) {
        (&Method::GET | &Method::HEAD, path @ ("/metrics" | "/health" | "/ready")) => match fetch_report() {
            None => (StatusCode::SERVICE_UNAVAILABLE, "the event loop does not answer\n".to_owned()),
            Some(report) if path == "/metrics" => (StatusCode::OK, report.encode_metrics()),
            Some(report) if path == "/ready" && !report.is_ready => {
                (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".to_owned())
            }
            Some(_) => (StatusCode::OK, "ok\n".to_owned()),
        },
        _ => (StatusCode::NOT_FOUND, "expected GET /metrics, /health or /ready\n".to_owned()),
    };
    build_response(status, &[(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], body)
}
