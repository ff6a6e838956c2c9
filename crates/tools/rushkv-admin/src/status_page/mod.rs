//! `rushkv status-page`: serves the status and the latency of a cluster as read-only HTML pages.
//!
//! The process has no permissions of its own: it passes the password of HTTP Basic authentication to a server,
//! which requires an admin. The pages have no script.

mod document;
mod latency;
mod overview;
mod partitions;
mod plot;
mod sessions;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use rushkv_cli_support::frontend::FrontendOptions;
use rushkv_client::Credentials;
use rushkv_runtime::http::{Method, Request, Response, StatusCode, build_response, header, serve_http};
use rushkv_types::PartitionId;
use serde::{Deserialize, Serialize};

use self::sessions::{Sessions, Snapshot};
use crate::latency::{ClusterLatency, Period, parse_time, read_wall_clock};

/// A frozen server delays a page by this much, and a frozen zone by a few times as much.
const HISTORY_TIMEOUT: Duration = Duration::from_millis(1500);
const DEFAULT_OVERVIEW_SECONDS: u32 = 900;
const DEFAULT_EXPLANATION_SECONDS: u32 = 60;

const HEADERS: [(header::HeaderName, &str); 5] = [
    (header::CONTENT_TYPE, "text/html; charset=utf-8"),
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
    (header::ALLOW, "GET, HEAD"),
];

/// An HTTP status and a message for the user.
type Refusal = (StatusCode, String);

/// The parameters of all pages. Unknown ones are ignored.
#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(default)]
struct Query {
    /// The start of the period that `/explain` covers.
    time: Option<String>,
    /// The length of the period.
    seconds: Option<u32>,
    /// Lists every server in the overview.
    all: Option<bool>,
    /// Selects the partitions in a state, of a server, or with the problem of one partition.
    state: Option<String>,
    server: Option<String>,
    like: Option<PartitionId>,
}

impl Query {
    fn format_url(&self, path: &str) -> String {
        format!("{path}?{}", serde_urlencoded::to_string(self).expect("a query has only scalar fields"))
    }
}

/// Serves the pages until the process is stopped.
pub fn run_status_page(options: &FrontendOptions) -> anyhow::Result<()> {
    let frontend = options.load_frontend()?;
    rushkv_runtime::raise_file_limit();
    let listener = rushkv_runtime::bind_listener(frontend.address)?;
    let scheme = if frontend.tls.is_some() { "https" } else { "http" };
    println!("status page at {scheme}://{}/", listener.local_addr()?);
    let (sessions, requires_authentication) =
        (Arc::new(Sessions::new(frontend.cluster)), frontend.requires_authentication);
    if !requires_authentication {
        sessions.start_discovery()?;
    }
    let handle_request = move |request: Request| {
        let sessions = sessions.clone();
        async move { convert_page(render_page(&sessions, &request, requires_authentication).await) }
    };
    Ok(serve_http(listener, frontend.tls, handle_request)?)
}

fn convert_page(page: Result<(StatusCode, String), Refusal>) -> Response {
    let (status, body) = page.unwrap_or_else(|(status, message)| {
        (status, document::render_error(&message, status.is_server_error(), None))
    });
    let challenge =
        (status == StatusCode::UNAUTHORIZED).then_some((header::WWW_AUTHENTICATE, "Basic realm=\"RushKV\""));
    build_response(status, &HEADERS.into_iter().chain(challenge).collect::<Vec<_>>(), body)
}

/// Returns the credentials of an acceptable request.
fn check_request(request: &Request, requires_authentication: bool) -> Result<Option<Credentials>, Refusal> {
    let find_header = |name| request.headers.get(name)?.to_str().ok();
    // A web site can make its own name resolve to loopback, and would then be allowed to read the page.
    if !requires_authentication && !find_header(header::HOST).is_some_and(is_loopback_host) {
        return Err((
            StatusCode::FORBIDDEN,
            "without --credentials, the Host header must name loopback".into(),
        ));
    }
    if !matches!(request.method, Method::GET | Method::HEAD) {
        return Err((StatusCode::METHOD_NOT_ALLOWED, "the page is read-only".into()));
    }
    let credentials = find_header(header::AUTHORIZATION).and_then(decode_credentials);
    if requires_authentication && credentials.is_none() {
        return Err((StatusCode::UNAUTHORIZED, "the name and password of an admin user are required".into()));
    }
    Ok(credentials)
}

fn is_loopback_host(host: &str) -> bool {
    let name =
        host.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(host, |parts| parts.0);
    name == "localhost"
        || name.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn decode_credentials(header: &str) -> Option<Credentials> {
    let (_, encoded) = header.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("basic"))?;
    let text = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    let (user, password) = text.split_once(':')?;
    Some(Credentials { user: user.to_owned(), password: password.to_owned() })
}

fn select_period(query: &Query) -> Result<Period, Refusal> {
    let get_duration_ms = |default_seconds| u64::from(query.seconds.unwrap_or(default_seconds)) * 1000;
    let now = read_wall_clock();
    let period = match query.time.as_deref().map(str::trim) {
        None | Some("") => Period::new_recent(get_duration_ms(DEFAULT_OVERVIEW_SECONDS), now),
        Some(text) => parse_time(text, now)
            .and_then(|start_ms| Period::new(start_ms, get_duration_ms(DEFAULT_EXPLANATION_SECONDS), now)),
    };
    period.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

async fn render_page(
    sessions: &Sessions,
    request: &Request,
    requires_authentication: bool,
) -> Result<(StatusCode, String), Refusal> {
    let credentials = check_request(request, requires_authentication)?;
    let path = request.uri.path();
    if !matches!(path, "/" | "/explain" | "/partitions") {
        return Err((StatusCode::NOT_FOUND, "the paths are /, /explain and /partitions".into()));
    }
    let mut query: Query = serde_urlencoded::from_str(request.uri.query().unwrap_or_default())
        .map_err(|error| (StatusCode::BAD_REQUEST, format!("invalid query: {error}")))?;
    query.time.take_if(|_| path == "/");
    let period = match select_period(&query) {
        Err((status, message)) if path == "/explain" => {
            let seconds = query.seconds.unwrap_or(DEFAULT_EXPLANATION_SECONDS);
            let form = latency::render_period_form(&query.time.unwrap_or_default(), seconds.into());
            return Ok((status, document::render_error(&message, false, Some(form))));
        }
        result => result?,
    };
    let snapshot = sessions.fetch_snapshot(credentials).await?;
    let Snapshot { status, pool, error, .. } = &snapshot;
    let fetch_latency =
        || ClusterLatency::fetch(pool, status.list_current_servers(), period, HISTORY_TIMEOUT);
    let page = match path {
        "/" => overview::render_overview(&snapshot, &fetch_latency().await, &query),
        "/explain" => latency::render_explanation(&snapshot, &fetch_latency().await),
        _ => partitions::render_partition_list(&snapshot, &query),
    };
    Ok((if error.is_some() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK }, page))
}
