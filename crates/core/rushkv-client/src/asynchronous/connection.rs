//! Plain RESP connections, for commands that have no key and so need neither routes nor retries.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rushkv_resp::{Reply, ReplyFramer, encode_request, parse_reply};
use rushkv_types::ClusterId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::config::{ClientConfig, Stream};
use super::race::race_attempts;
use crate::CLUSTER_COMMAND;
use crate::settings::MAX_TIMEOUT;

/// The delay before [`Connection::open_any`] also tries the next address.
const CONNECT_STAGGER: Duration = Duration::from_millis(50);
const MAX_REDIRECT_COUNT: usize = 5;
const MAX_IDLE_CONNECTIONS_PER_SERVER: usize = 4;

/// An authenticated RESP2 connection to one server. After an error or a cancelled call it must be dropped.
pub struct Connection {
    address: String,
    stream: Box<dyn Stream>,
    timeout: Duration,
}

impl Connection {
    /// Connects to `address`, and returns once the server has answered. A server of another cluster than the pinned
    /// one is an error. An error of kind `PermissionDenied` holds the server's refusal of the credentials.
    pub async fn open(address: &str, config: &ClientConfig) -> io::Result<Self> {
        config.discover_cluster().await?;
        Self::open_checked(address, config).await
    }

    async fn open_checked(address: &str, config: &ClientConfig) -> io::Result<Self> {
        run_with_timeout(address, config.settings.connection_timeout.min(MAX_TIMEOUT) * 4, async {
            let (mut connection, cluster) = Self::open_unchecked(address, config).await?;
            config.settings.cluster.check_cluster(cluster).map_err(io::Error::other)?;
            let mut request = Vec::new();
            match &config.settings.credentials {
                Some(credentials) => credentials.write_auth_command(&mut request),
                None => encode_request(&mut request, &["PING"]),
            }
            let reply = decode_reply(&connection.exchange_bytes(&request, 1).await?)?;
            let Some(message) = reply.as_error().map(String::from_utf8_lossy) else { return Ok(connection) };
            let is_refusal = ["WRONGPASS", "NOAUTH", "ERR AUTH"].iter().any(|code| message.starts_with(code));
            Err(io::Error::new(
                if is_refusal { ErrorKind::PermissionDenied } else { ErrorKind::Other },
                message,
            ))
        })
        .await
    }

    /// Connects without credentials, and returns the server's cluster. A proxy or a server that has not joined has none.
    pub(super) async fn open_unchecked(
        address: &str,
        config: &ClientConfig,
    ) -> io::Result<(Self, Option<ClusterId>)> {
        let (stream, timeout) = (config.open_stream(address).await?, config.settings.call_timeout);
        let mut connection = Self { address: address.to_owned(), stream, timeout };
        let mut request = Vec::new();
        encode_request(&mut request, &[CLUSTER_COMMAND]);
        let cluster = match decode_reply(&connection.exchange_bytes(&request, 1).await?)? {
            Reply::Simple(text) => String::from_utf8_lossy(&text).parse().ok(),
            // The server has closed the connection, so the next exchange would hide the reason.
            Reply::Error(message) if message.starts_with(b"ERR max number of clients") => {
                return Err(io::Error::other(String::from_utf8_lossy(&message)));
            }
            _ => None,
        };
        Ok((connection, cluster))
    }

    /// Connects to whichever known address answers first, so that a frozen server costs no timeout.
    pub async fn open_any(config: &ClientConfig) -> io::Result<Self> {
        config.discover_cluster().await?;
        let shared_config = Arc::new(config.clone());
        let attempts = config.settings.list_known_addresses().into_iter().map(|address| {
            let config = shared_config.clone();
            async move { Self::open_checked(&address, &config).await }
        });
        race_attempts(attempts, CONNECT_STAGGER, |_, error| error.kind() == ErrorKind::PermissionDenied)
            .await
            .unwrap_or_else(|| {
                Err(io::Error::new(ErrorKind::InvalidInput, "no server address is configured"))
            })
    }

    /// Returns the byte stream, for a protocol that is not one reply per request.
    pub fn into_stream(self) -> impl AsyncRead + AsyncWrite + Unpin + Send {
        self.stream
    }

    /// Returns the server's address.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Sends one command and returns its reply, which may be an error reply.
    pub async fn execute_command(&mut self, arguments: &[impl AsRef<[u8]>]) -> io::Result<Reply<'static>> {
        let mut request = Vec::new();
        encode_request(&mut request, arguments);
        decode_reply(&self.exchange_pipeline(&request, 1).await?)
    }

    /// Sends the encoded `requests`, and returns the encoded bytes of the next `reply_count` replies.
    pub async fn exchange_pipeline(&mut self, requests: &[u8], reply_count: usize) -> io::Result<Vec<u8>> {
        run_with_timeout(&self.address.clone(), self.timeout, self.exchange_bytes(requests, reply_count))
            .await
    }

    async fn exchange_bytes(&mut self, requests: &[u8], reply_count: usize) -> io::Result<Vec<u8>> {
        // Reading while writing keeps a server that applies backpressure from blocking a large pipeline.
        let (mut reader, mut writer) = tokio::io::split(&mut self.stream);
        let write_requests = async {
            writer.write_all(requests).await?;
            writer.flush().await
        };
        let read_replies = async {
            let (mut input, mut framer, mut offset) = (Vec::with_capacity(4096), ReplyFramer::default(), 0);
            for _ in 0..reply_count {
                offset += loop {
                    if let Some(length) =
                        framer.find_reply_length(&input[offset..]).map_err(io::Error::other)?
                    {
                        break length;
                    }
                    if reader.read_buf(&mut input).await? == 0 {
                        return Err(io::Error::new(
                            ErrorKind::UnexpectedEof,
                            "the server closed the connection",
                        ));
                    }
                };
            }
            input.truncate(offset);
            Ok(input)
        };
        Ok(tokio::try_join!(write_requests, read_replies)?.1)
    }
}

pub(super) fn decode_reply(bytes: &[u8]) -> io::Result<Reply<'static>> {
    let (reply, _) = parse_reply(bytes).map_err(io::Error::other)?.ok_or(ErrorKind::InvalidData)?;
    Ok(reply.into_owned())
}

/// Limits the duration of `operation`, and names `address` in every error except a refusal of credentials.
async fn run_with_timeout<T>(
    address: &str,
    timeout: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    match tokio::time::timeout(timeout, operation).await {
        Ok(Err(error)) if error.kind() != ErrorKind::PermissionDenied => {
            Err(io::Error::new(error.kind(), format!("{address}: {error}")))
        }
        Ok(result) => result,
        Err(_) => Err(io::Error::new(ErrorKind::TimedOut, format!("{address}: no reply within {timeout:?}"))),
    }
}

/// Reuses plain connections. It never repeats a command, except after `MOVED`. Clones share the connections.
#[derive(Clone)]
pub struct ConnectionPool {
    config: Arc<ClientConfig>,
    idle_connections: Arc<Mutex<BTreeMap<String, Vec<Connection>>>>,
}

impl ConnectionPool {
    /// Creates an empty pool.
    pub fn new(config: ClientConfig) -> Self {
        Self { config: Arc::new(config), idle_connections: Arc::default() }
    }

    /// Executes a command on the server at `address`.
    pub async fn execute_on_server(
        &self,
        address: &str,
        arguments: &[impl AsRef<[u8]>],
    ) -> io::Result<Reply<'static>> {
        let idle_connection = self.lock_idle_connections().get_mut(address).and_then(Vec::pop);
        let connection = match idle_connection {
            Some(connection) => connection,
            None => Connection::open(address, &self.config).await?,
        };
        self.execute_and_keep(connection, arguments).await
    }

    /// Executes a command on a new connection to the first configured server that answers.
    pub async fn execute_on_any(&self, arguments: &[impl AsRef<[u8]>]) -> io::Result<Reply<'static>> {
        self.execute_and_keep(Connection::open_any(&self.config).await?, arguments).await
    }

    /// Executes a command that only a partition's primary accepts. It starts at `address` and follows `MOVED`.
    pub async fn execute_on_primary(
        &self,
        address: &str,
        arguments: &[impl AsRef<[u8]>],
    ) -> io::Result<Reply<'static>> {
        let mut reply = self.execute_on_server(address, arguments).await?;
        for _ in 0..MAX_REDIRECT_COUNT {
            let Some((_, address)) = reply.as_error().and_then(crate::parse_moved_error) else { break };
            reply = self.execute_on_server(address, arguments).await?;
        }
        Ok(reply)
    }

    async fn execute_and_keep(
        &self,
        mut connection: Connection,
        arguments: &[impl AsRef<[u8]>],
    ) -> io::Result<Reply<'static>> {
        let result = connection.execute_command(arguments).await;
        let mut idle_connections = self.lock_idle_connections();
        let connections = idle_connections.entry(connection.address.clone()).or_default();
        if result.is_err() {
            connections.clear();
        } else if connections.len() < MAX_IDLE_CONNECTIONS_PER_SERVER {
            connections.push(connection);
        }
        result
    }

    fn lock_idle_connections(&self) -> MutexGuard<'_, BTreeMap<String, Vec<Connection>>> {
        self.idle_connections.lock().expect("the pool's mutex is poisoned")
    }
}
