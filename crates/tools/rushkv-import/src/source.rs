//! Ordinary connections to the source: its topology, its replication offset and its statistics.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rushkv_client::ClientConfig;
use rushkv_resp::{Reply, ReplyFramer, encode_request, parse_reply};
use rushkv_types::{SLOT_COUNT, Slot, compute_slot};
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};

use super::findings::quote_key;
use super::replicas::check_replicas;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A source that is silent for this long has failed. It pings its replicas every 10 s by default.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
const READ_BYTES: usize = 256 << 10;
/// The errors of a source that runs a long script, loads its data or has no free memory.
const TRANSIENT_ERROR_CODES: [&[u8]; 3] = [b"BUSY ", b"LOADING ", b"OOM "];
/// Keeps a firewall from forgetting a connection that is idle while the snapshot is loaded.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// One primary of the source.
#[derive(Clone, Debug)]
pub struct Shard {
    pub address: String,
    /// Empty outside a cluster. Unlike `address`, it is the same in the view of every node.
    node_id: Vec<u8>,
    slot_ranges: Vec<RangeInclusive<Slot>>,
}

impl Shard {
    /// Returns the primaries of the source that has a node at `address`.
    pub fn discover_all(address: &str, config: &ClientConfig) -> anyhow::Result<Vec<Self>> {
        Self::discover_with_timeout(address, config, SILENCE_TIMEOUT)
    }

    /// Like [`Self::discover_all`], but fails if the node is silent for `timeout`.
    pub fn discover_with_timeout(
        address: &str,
        config: &ClientConfig,
        timeout: Duration,
    ) -> anyhow::Result<Vec<Self>> {
        let mut connection = Connection::open_with_timeout(address, config, timeout)?;
        if !connection.is_cluster_enabled()? {
            return Ok(vec![Self {
                address: address.to_owned(),
                node_id: Vec::new(),
                slot_ranges: vec![0..=(SLOT_COUNT - 1) as Slot],
            }]);
        }
        let reply = connection.execute_command(&["CLUSTER", "SLOTS"])?;
        let parse_range = |range: &Reply<'_>| {
            let [first, last, primary, ..] = range.as_array()? else { return None };
            let [host, port, node_id, ..] = primary.as_array()? else { return None };
            let host = str::from_utf8(host.as_bytes().unwrap_or_default()).ok()?;
            let host = if host.is_empty() { get_host(address) } else { host };
            let slots =
                Slot::try_from(first.as_integer()?).ok()?..=Slot::try_from(last.as_integer()?).ok()?;
            Some(((format_address(host, port.as_integer()?), node_id.as_bytes()?.to_vec()), slots))
        };
        let (mut ranges, mut slot_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for range in reply.as_array().unwrap_or_default() {
            let (primary, slots) = parse_range(range).context("the reply of CLUSTER SLOTS is malformed")?;
            slot_count += slots.len();
            ranges.entry(primary).or_default().push(slots);
        }
        ensure!(slot_count == SLOT_COUNT as usize, "the source serves {slot_count} of {SLOT_COUNT} slots");
        let create_shard = |((address, node_id), mut slot_ranges): (_, Vec<RangeInclusive<Slot>>)| {
            slot_ranges.sort_by_key(|slots| *slots.start());
            Self { address, node_id, slot_ranges }
        };
        Ok(ranges.into_iter().map(create_shard).collect())
    }

    /// Fails unless every slot has the same primary in `expected_shards` and in `shards`.
    pub fn require_same_owners(expected_shards: &[Self], shards: &[Self]) -> anyhow::Result<()> {
        let is_unchanged = |expected: &Self| {
            shards
                .iter()
                .any(|shard| shard.node_id == expected.node_id && shard.slot_ranges == expected.slot_ranges)
        };
        ensure!(expected_shards.iter().all(is_unchanged), "the source has been resharded or has failed over");
        Ok(())
    }

    /// Fails if this primary's own view differs from `expected_shards`, or shows that a slot is moving. `MIGRATE` appears
    /// in the stream as a deletion, and `CLUSTER SLOTS` omits a recipient that has no slots yet.
    pub fn require_stable_slots(
        &self,
        expected_shards: &[Self],
        config: &ClientConfig,
    ) -> anyhow::Result<()> {
        let mut connection = Connection::open(&self.address, config)?;
        if !connection.is_cluster_enabled()? {
            return Ok(());
        }
        let reply = connection.execute_command(&["CLUSTER", "NODES"])?;
        let nodes =
            String::from_utf8_lossy(reply.as_bytes().context("the reply of CLUSTER NODES is malformed")?);
        if let Some(field) =
            nodes.split_whitespace().find(|field| field.starts_with('[') && field.ends_with(']'))
        {
            bail!("the source is being resharded: {} has the open slot {field}", self.address);
        }
        Self::require_same_owners(expected_shards, &Self::discover_all(&self.address, config)?)
    }

    pub fn owns_key(&self, key: &[u8]) -> bool {
        let slot = compute_slot(key);
        let index = self.slot_ranges.partition_point(|slots| *slots.end() < slot);
        self.slot_ranges.get(index).is_some_and(|slots| slots.contains(&slot))
    }

    /// The streams of two primaries have no common order, so a key that moves between them could be lost.
    pub fn require_key(&self, key: &[u8]) -> anyhow::Result<()> {
        ensure!(self.owns_key(key), "the source is being resharded: {} is in a foreign slot", quote_key(key));
        Ok(())
    }
}

fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

pub fn format_address(host: &str, port: impl std::fmt::Display) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// Repeats `attempt` while it fails with an I/O error, for at most [`RECONNECT_TIMEOUT`] after the first failure.
pub fn retry_connection<T>(attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    retry_within(RECONNECT_TIMEOUT, attempt)
}

fn retry_within<T>(timeout: Duration, mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut failed_at = None;
    loop {
        match attempt() {
            Err(error) if error.is::<io::Error>() => {
                if failed_at.get_or_insert_with(Instant::now).elapsed() >= timeout {
                    return Err(error.context(format!("it has been unavailable for {timeout:?}")));
                }
                std::thread::sleep(RECONNECT_INTERVAL)
            }
            result => return result,
        }
    }
}

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// A blocking, authenticated connection.
pub struct Connection {
    pub socket: TcpStream,
    stream: Box<dyn Stream>,
    buffer: Box<[u8]>,
    /// The received bytes that have not been consumed.
    pub input: Vec<u8>,
}

impl Connection {
    pub fn open(address: &str, config: &ClientConfig) -> anyhow::Result<Self> {
        Self::open_with_timeout(address, config, SILENCE_TIMEOUT)
    }

    /// `timeout` limits each read and write.
    pub fn open_with_timeout(
        address: &str,
        config: &ClientConfig,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let socket = rushkv_system::connect_to_address(address, CONNECT_TIMEOUT)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        let stream: Box<dyn Stream> = match config.tls.clone() {
            Some(tls) => {
                let session =
                    rustls::ClientConnection::new(tls, ServerName::try_from(get_host(address).to_owned())?)?;
                Box::new(rustls::StreamOwned::new(session, socket.try_clone()?))
            }
            None => Box::new(socket.try_clone()?),
        };
        let mut connection = Self { socket, stream, buffer: vec![0; READ_BYTES].into(), input: Vec::new() };
        if let Some(credentials) = &config.settings.credentials {
            connection.execute_command(&["AUTH", &credentials.user, &credentials.password])?;
        }
        Ok(connection)
    }

    pub fn send_command(&mut self, arguments: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let mut request = Vec::new();
        encode_request(&mut request, arguments);
        self.stream.write_all(&request).and_then(|()| self.stream.flush())
    }

    /// Appends at least one byte to `input`.
    pub fn receive_bytes(&mut self) -> io::Result<()> {
        match self.stream.read(&mut self.buffer) {
            Ok(0) => {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the source closed the connection"));
            }
            Ok(size) => self.input.extend_from_slice(&self.buffer[..size]),
            Err(error) if error.kind() == ErrorKind::Interrupted => return self.receive_bytes(),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(ErrorKind::TimedOut.into()),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Returns the next `reply_count` replies, which may be errors.
    pub fn read_replies(&mut self, reply_count: usize) -> anyhow::Result<Vec<Reply<'static>>> {
        let (mut replies, mut framer, mut offset) = (Vec::new(), ReplyFramer::default(), 0);
        while replies.len() < reply_count {
            match framer.find_reply_length(&self.input[offset..])? {
                Some(length) => {
                    replies.extend(parse_reply(&self.input[offset..])?.map(|(reply, _)| reply.into_owned()));
                    offset += length;
                }
                None => {
                    self.input.drain(..std::mem::take(&mut offset));
                    self.receive_bytes()?;
                }
            }
        }
        self.input.drain(..offset);
        Ok(replies)
    }

    /// Sends the encoded `requests`, and fails if one of their replies is an error.
    pub fn exchange_requests(
        &mut self,
        requests: &[u8],
        reply_count: usize,
    ) -> anyhow::Result<Vec<Reply<'static>>> {
        self.stream.write_all(requests).and_then(|()| self.stream.flush())?;
        let replies = self.read_replies(reply_count)?;
        replies.iter().filter_map(Reply::as_error).try_for_each(convert_error_reply)?;
        Ok(replies)
    }

    /// Executes one command, and fails on an error reply.
    pub fn execute_command(&mut self, arguments: &[impl AsRef<[u8]>]) -> anyhow::Result<Reply<'static>> {
        self.send_command(arguments)?;
        let reply = self.read_replies(1)?.remove(0);
        let result = reply.as_error().map_or(Ok(()), convert_error_reply);
        result.with_context(|| format!("{} failed", arguments[0].as_ref().escape_ascii()))?;
        Ok(reply)
    }

    fn is_cluster_enabled(&mut self) -> anyhow::Result<bool> {
        Ok(self.fetch_info("cluster")?.get("cluster_enabled").is_some_and(|value| value == "1"))
    }

    pub fn fetch_info(&mut self, section: &str) -> anyhow::Result<BTreeMap<String, String>> {
        let reply = self.execute_command(&["INFO", section])?;
        let text = String::from_utf8_lossy(reply.as_bytes().unwrap_or_default());
        Ok(text
            .lines()
            .filter_map(|line| line.split_once(':'))
            .map(|(name, value)| (name.into(), value.into()))
            .collect())
    }
}

/// Fails with `message`. A transient error becomes an I/O error, which [`retry_connection`] repeats.
pub fn convert_error_reply(message: &[u8]) -> anyhow::Result<()> {
    let text = message.escape_ascii().to_string();
    if TRANSIENT_ERROR_CODES.iter().any(|code| message.starts_with(code)) {
        bail!(io::Error::new(ErrorKind::ResourceBusy, text));
    }
    bail!(text)
}

/// Queries one primary. It reconnects as long as that remains the same process.
pub struct Source {
    address: String,
    config: ClientConfig,
    database: usize,
    run_id: Option<String>,
    /// In a Redis Cluster, a transaction must stay within one slot.
    pub is_cluster: bool,
    connection: Option<Connection>,
    /// Every replica that the primary has listed.
    replica_addresses: BTreeSet<String>,
    /// The first index, last index and step of the keys of commands, or `None` if they depend on the arguments.
    key_positions: HashMap<Vec<u8>, Option<[i64; 3]>>,
}

impl Source {
    /// Fails unless the primary at `address` is recent enough, and permits the commands that the import needs.
    pub fn connect(address: &str, config: &ClientConfig, database: usize) -> anyhow::Result<Self> {
        let (address, config, key_positions) = (address.to_owned(), config.clone(), HashMap::new());
        let mut source = Self {
            address,
            config,
            database,
            run_id: None,
            is_cluster: false,
            connection: None,
            replica_addresses: BTreeSet::new(),
            key_positions,
        };
        source.connection = Some(source.open_connection()?);
        source.is_cluster = source.run_query(Connection::is_cluster_enabled)?;
        source.fetch_offset()?;
        // A key in another primary's slot is redirected, but only after the check of the permission.
        match source.run_query(|connection| connection.execute_command(&["MEMORY", "USAGE", "key"])) {
            Err(error) if !error.root_cause().to_string().starts_with("MOVED ") => return Err(error),
            _ => {}
        }
        Ok(source)
    }

    /// Returns a second client of the same process.
    pub fn duplicate_client(&self) -> Self {
        Self {
            address: self.address.clone(),
            config: self.config.clone(),
            run_id: self.run_id.clone(),
            connection: None,
            replica_addresses: BTreeSet::new(),
            key_positions: HashMap::new(),
            ..*self
        }
    }

    fn open_connection(&mut self) -> anyhow::Result<Connection> {
        let mut connection = Connection::open(&self.address, &self.config)?;
        let mut info = connection.fetch_info("server")?;
        let (version, run_id) = (info.remove("redis_version").unwrap_or_default(), info.remove("run_id"));
        let is_recent = version.split('.').next().and_then(|major| major.parse().ok()) >= Some(7);
        ensure!(
            is_recent,
            "it has version {version}; a live import needs Redis 7 or Valkey, so import its RDB file"
        );
        ensure!(self.run_id.is_none() || self.run_id == run_id, "it has restarted");
        self.run_id = run_id;
        if self.database != 0 {
            connection.execute_command(&["SELECT", &self.database.to_string()])?;
        }
        Ok(connection)
    }

    /// Runs `query`, and repeats it on a new connection after a transient failure.
    pub fn run_query<T>(
        &mut self,
        query: impl Fn(&mut Connection) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        retry_connection(|| {
            let mut connection = self.connection.take().map_or_else(|| self.open_connection(), Ok)?;
            query(&mut connection).inspect(|_| self.connection = Some(connection))
        })
    }

    /// Returns the offset that follows every finished write.
    pub fn fetch_offset(&mut self) -> anyhow::Result<u64> {
        let role = self.run_query(|connection| connection.execute_command(&["ROLE"]))?;
        self.replica_addresses.extend(parse_replica_addresses(&role));
        parse_offset(&role)
    }

    /// Fails if a replica of this primary has become a primary. Returns a message for each of which that is unknown.
    pub fn check_promotions(&mut self) -> anyhow::Result<Vec<String>> {
        let info = self.run_query(|connection| connection.fetch_info("replication"))?;
        check_replicas(&mut self.replica_addresses, &info, &self.config)
    }

    /// Returns the bytes that remain below `maxmemory`, or `usize::MAX` without a limit.
    pub fn fetch_free_memory(&mut self) -> anyhow::Result<usize> {
        let info = self.run_query(|connection| connection.fetch_info("memory"))?;
        let get_bytes =
            |name: &str| info.get(name).and_then(|value| value.parse::<usize>().ok()).unwrap_or(0);
        Ok(match get_bytes("maxmemory") {
            0 => usize::MAX,
            limit => {
                (limit + get_bytes("mem_not_counted_for_evict")).saturating_sub(get_bytes("used_memory"))
            }
        })
    }

    /// Returns the number of keys that the primary has evicted since its start.
    pub fn count_evictions(&mut self) -> anyhow::Result<u64> {
        let info = self.run_query(|connection| connection.fetch_info("stats"))?;
        Ok(info.get("evicted_keys").and_then(|count| count.parse().ok()).unwrap_or(0))
    }

    /// Returns the number of keys in each database that has any.
    pub fn count_keys(&mut self) -> anyhow::Result<BTreeMap<usize, u64>> {
        let parse_line = |(name, counts): (String, String)| {
            let key_count = counts.strip_prefix("keys=")?.split(',').next()?.parse().ok()?;
            Some((name.strip_prefix("db")?.parse().ok()?, key_count))
        };
        Ok(self
            .run_query(|connection| connection.fetch_info("keyspace"))?
            .into_iter()
            .filter_map(parse_line)
            .collect())
    }

    /// Returns the keys of the command `arguments`, or fails if it has none.
    pub fn find_keys(&mut self, arguments: &[&[u8]]) -> anyhow::Result<Vec<Vec<u8>>> {
        let name = arguments[0];
        if !self.key_positions.contains_key(name) {
            let reply =
                self.run_query(|connection| connection.execute_command(&[b"COMMAND", &b"INFO"[..], name]))?;
            self.key_positions.insert(name.to_vec(), parse_key_positions(&reply));
        }
        let Some([first, last, step]) = self.key_positions[name] else {
            let request = [&[&b"COMMAND"[..], b"GETKEYS"], arguments].concat();
            return Ok(collect_strings(&self.run_query(|connection| connection.execute_command(&request))?));
        };
        let end = if last < 0 { arguments.len() as i64 + last } else { last } + 1;
        let keys = arguments.iter().take(end as usize).skip(first as usize).step_by(step as usize);
        Ok(keys.map(|key| key.to_vec()).collect())
    }
}

pub fn collect_strings(reply: &Reply<'_>) -> Vec<Vec<u8>> {
    reply.as_array().unwrap_or_default().iter().filter_map(Reply::as_bytes).map(<[u8]>::to_vec).collect()
}

fn parse_key_positions(reply: &Reply<'_>) -> Option<[i64; 3]> {
    let [_, _, flags, first, last, step, ..] = reply.as_array()?.first()?.as_array()? else { return None };
    let positions @ [(1..), _, (1..)] = [first.as_integer()?, last.as_integer()?, step.as_integer()?] else {
        return None;
    };
    collect_strings(flags).iter().all(|flag| flag != b"movablekeys").then_some(positions)
}

pub fn parse_offset(role: &Reply<'_>) -> anyhow::Result<u64> {
    match role.as_array() {
        Some([name, Reply::Integer(offset), ..]) if name.as_bytes() == Some(b"master") => Ok(*offset as u64),
        _ => bail!("it is not a primary: it is a replica, or has failed over"),
    }
}

/// Returns the replicas in a primary's reply to `ROLE`, without those that have no port, such as an import.
fn parse_replica_addresses(role: &Reply<'_>) -> Vec<String> {
    let Some([_, _, replicas]) = role.as_array() else { return Vec::new() };
    let parse_address = |replica: &Reply<'_>| {
        let [host, port, ..] = replica.as_array()? else { return None };
        let [host, port] = [host.as_bytes()?, port.as_bytes()?].map(String::from_utf8_lossy);
        (port != "0").then(|| format_address(&host, port))
    };
    replicas.as_array().unwrap_or_default().iter().filter_map(parse_address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_after_a_silence_that_exceeds_the_retry_timeout() {
        let (timeout, mut attempt_count) = (Duration::from_secs(1), 0);
        let result = retry_within(timeout, || {
            attempt_count += 1;
            if attempt_count == 1 {
                std::thread::sleep(2 * timeout);
                bail!(io::Error::from(ErrorKind::TimedOut));
            }
            Ok(attempt_count)
        });
        assert_eq!(result.unwrap(), 2);
    }
}
