//! `rushkv status-page`: serves `admin status` as one read-only HTML page.
//!
//! The process has no permissions of its own: it passes the password of HTTP Basic authentication to a server,
//! which requires an admin. Each connection carries one request. The page has no script.

mod html;

use std::io::ErrorKind;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use rushkv_client::Credentials;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::admin::AdminClient;
use crate::frontend::{Frontend, FrontendOptions};

const MAX_CONNECTION_COUNT: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 64;
/// The limit on each of the TLS handshake, the request and the response.
const IO_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

const BAD_REQUEST: &str = "400 Bad Request";
const UNAUTHORIZED: &str = "401 Unauthorized";
const COMMON_HEADERS: &str = "Content-Type: text/html; charset=utf-8\r\n\
    Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'\r\n\
    X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\nAllow: GET\r\nConnection: close\r\n";

/// An HTTP status line and a message for the user.
type Refusal = (&'static str, String);

/// Serves the page until the process is stopped.
pub fn run_status_page(options: &FrontendOptions) -> anyhow::Result<()> {
    let frontend = Arc::new(options.load_frontend()?);
    let listener = rushkv_runtime::bind_listener(frontend.address)?;
    let scheme = if frontend.tls.is_some() { "https" } else { "http" };
    println!("status page at {scheme}://{}/", listener.local_addr()?);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (listener, permits) =
            (TcpListener::from_std(listener)?, Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)));
        loop {
            let (permit, frontend) = (permits.clone().acquire_owned().await?, frontend.clone());
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            // An error concerns only this connection, and ends it.
            tokio::spawn(async move {
                let _permit = permit;
                serve_connection(stream, &frontend).await
            });
        }
    })
}

async fn serve_connection(stream: TcpStream, frontend: &Frontend) -> std::io::Result<()> {
    match &frontend.tls {
        Some(tls) => serve_request(timeout(IO_TIMEOUT, tls.accept(stream)).await??, frontend).await,
        None => serve_request(stream, frontend).await,
    }
}

async fn serve_request(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    frontend: &Frontend,
) -> std::io::Result<()> {
    let read_request = async {
        let mut input = Vec::with_capacity(MAX_REQUEST_BYTES);
        loop {
            if stream.read_buf(&mut input).await? == 0 {
                return std::io::Result::Err(ErrorKind::UnexpectedEof.into());
            }
            if let Some(result) = parse_request(&input, frontend.requires_authentication).transpose() {
                return Ok(result);
            }
        }
    };
    let page = match timeout(IO_TIMEOUT, read_request).await?? {
        Ok(request) => fetch_page(frontend, request).await,
        Err(refusal) => Err(refusal),
    };
    let (status, body) = match page {
        Ok(page) => ("200 OK", page),
        Err((status, message)) => (status, html::render_error(&message, status.starts_with('5'))),
    };
    let challenge = if status == UNAUTHORIZED { "WWW-Authenticate: Basic realm=\"RushKV\"\r\n" } else { "" };
    let response = format!(
        "HTTP/1.1 {status}\r\n{COMMON_HEADERS}{challenge}Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    timeout(IO_TIMEOUT, stream.write_all(response.as_bytes())).await??;
    timeout(IO_TIMEOUT, stream.shutdown()).await?
}

/// An acceptable request for the page.
struct PageRequest {
    credentials: Option<Credentials>,
}

/// Returns the request at the start of `input`, or `None` if it is incomplete.
fn parse_request(input: &[u8], requires_authentication: bool) -> Result<Option<PageRequest>, Refusal> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    if request.parse(input).map_err(|error| (BAD_REQUEST, error.to_string()))?.is_partial() {
        let refusal = (BAD_REQUEST, format!("the request exceeds {MAX_REQUEST_BYTES} bytes"));
        return if input.len() < MAX_REQUEST_BYTES { Ok(None) } else { Err(refusal) };
    }
    let find_header = |name: &str| {
        let header = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()
    };
    // A web site can make its own name resolve to loopback, and would then be allowed to read the page.
    if !requires_authentication && !find_header("host").is_some_and(is_loopback_host) {
        return Err(("403 Forbidden", "without --credentials, the Host header must name loopback".into()));
    }
    if request.method != Some("GET") {
        return Err(("405 Method Not Allowed", "the page is read-only".into()));
    }
    if request.path != Some("/") {
        return Err(("404 Not Found", "the only path is /".into()));
    }
    let credentials = find_header("authorization").and_then(decode_credentials);
    if requires_authentication && credentials.is_none() {
        return Err((UNAUTHORIZED, "the name and password of an admin user are required".into()));
    }
    Ok(Some(PageRequest { credentials }))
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

async fn fetch_page(frontend: &Frontend, request: PageRequest) -> Result<String, Refusal> {
    let mut config = frontend.cluster.clone();
    config.settings.credentials = request.credentials.or(config.settings.credentials);
    let status = AdminClient::new(config).fetch_status().await.map_err(|error| {
        let message = format!("{error:#}");
        let is_denied =
            ["WRONGPASS", "NOAUTH", "NOPERM", "ERR AUTH"].iter().any(|code| message.starts_with(code));
        (if is_denied { UNAUTHORIZED } else { "503 Service Unavailable" }, message)
    })?;
    Ok(html::render_status(&status, UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64))
}
