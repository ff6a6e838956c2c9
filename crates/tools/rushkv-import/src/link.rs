//! The replication link: it receives a primary's snapshot and changes into temporary files.
//!
//! A thread reads the changes as fast as they arrive. They would otherwise pile up in the source's memory while the
//! snapshot is loaded, until the source drops the link.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use rushkv_client::ClientConfig;
use rustix::fs::{FallocateFlags, fallocate};

use super::Import;
use super::replicas::WriteQuorum;
use super::source::{Connection, SILENCE_TIMEOUT, convert_error_reply, retry_connection};

/// A source starts to send changes only after an acknowledgement that follows the end of its snapshot process.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(100);
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The newest Valkey whose snapshots the decoder reads. Valkey refuses to send new types to an older replica.
const ANNOUNCED_VERSION: &str = "9.0.0";

/// The changes of one primary. Offsets are the source's.
pub struct Link {
    /// Holds the stream from `start_offset` on.
    spool: File,
    start_offset: u64,
    received_offset: AtomicU64,
    applied_offset: AtomicU64,
    failure: OnceLock<String>,
}

impl Link {
    /// Returns the snapshot of the primary at `address`, and the changes that follow it.
    pub fn open(address: &str, config: &ClientConfig, import: &Import) -> anyhow::Result<(File, Arc<Self>)> {
        let directory = &import.options.spool_directory;
        let create_file = || {
            tempfile::tempfile_in(directory)
                .with_context(|| format!("cannot write to {}", directory.display()))
        };
        let (mut snapshot, spool) = (create_file()?, create_file()?);
        let mut quorum = WriteQuorum::default();
        quorum.check_source(address, config)?;
        let (mut connection, reply) = request_stream(address, config, "?", "-1")?;
        let ["+FULLRESYNC", id, offset] = reply.split(' ').collect::<Vec<_>>()[..] else {
            bail!("PSYNC failed: {}", reply.escape_debug())
        };
        let (id, start_offset) = (id.to_owned(), offset.parse()?);
        receive_snapshot(&mut connection, &mut snapshot, import).context("cannot receive the snapshot")?;
        let (received_offset, applied_offset) = (AtomicU64::new(start_offset), AtomicU64::new(start_offset));
        let link =
            Arc::new(Self { spool, start_offset, received_offset, applied_offset, failure: OnceLock::new() });
        link.watch_write_quorum(quorum, address.to_owned(), config.clone());
        let (receiver, address, config) = (link.clone(), address.to_owned(), config.clone());
        std::thread::spawn(move || {
            let Err(error) = receiver.receive_changes(connection, &address, &config, &id);
            receiver.failure.set(format!("{error:#}"))
        });
        Ok((snapshot, link))
    }

    /// Ends the link once the source would count it in place of a missing replica.
    fn watch_write_quorum(self: &Arc<Self>, mut quorum: WriteQuorum, address: String, config: ClientConfig) {
        let link = self.clone();
        std::thread::spawn(move || {
            while link.failure.get().is_none() {
                std::thread::sleep(QUORUM_CHECK_INTERVAL);
                if let Err(error) = quorum.check_source(&address, &config) {
                    _ = link.failure.set(format!("{error:#}"));
                }
            }
        });
    }

    fn receive_changes(
        &self,
        mut connection: Connection,
        address: &str,
        config: &ClientConfig,
        id: &str,
    ) -> anyhow::Result<std::convert::Infallible> {
        loop {
            let cause = self.spool_changes(&mut connection)?;
            let next_offset = (self.get_received_offset() + 1).to_string();
            let reply;
            (connection, reply) = retry_connection(|| request_stream(address, config, id, &next_offset))?;
            ensure!(
                reply == "+CONTINUE" || reply.strip_prefix("+CONTINUE ") == Some(id),
                "the replication link broke ({cause}), and the source cannot resume it: it has restarted or failed \
                 over, or its repl-backlog-size is too small"
            );
        }
    }

    /// Returns the error that has ended the connection.
    fn spool_changes(&self, connection: &mut Connection) -> anyhow::Result<std::io::Error> {
        connection.socket.set_read_timeout(Some(ACKNOWLEDGEMENT_INTERVAL))?;
        let (mut acknowledge_at, mut received_at) = (Instant::now(), Instant::now());
        loop {
            let position = self.get_received_offset() - self.start_offset;
            self.spool
                .write_all_at(&connection.input, position)
                .context("cannot write to --spool-directory")?;
            self.received_offset.fetch_add(connection.input.len() as u64, Ordering::Release);
            connection.input.clear();
            if Instant::now() >= acknowledge_at {
                acknowledge_at = Instant::now() + ACKNOWLEDGEMENT_INTERVAL;
                self.failure.get().map_or(Ok(()), |failure| Err(anyhow!("{failure}")))?;
                // The import cannot replace the source, so it acknowledges no write to `WAIT` or `FAILOVER`.
                if let Err(error) = connection.send_command(&["REPLCONF", "ACK", "0"]) {
                    return Ok(error);
                }
            }
            match connection.receive_bytes() {
                Ok(()) => received_at = Instant::now(),
                Err(error)
                    if error.kind() == ErrorKind::TimedOut && received_at.elapsed() < SILENCE_TIMEOUT => {}
                Err(error) => return Ok(error),
            }
        }
    }

    pub fn get_start_offset(&self) -> u64 {
        self.start_offset
    }

    pub fn get_received_offset(&self) -> u64 {
        self.received_offset.load(Ordering::Acquire)
    }

    /// Returns the size of the changes that have arrived but are not applied.
    pub fn get_lag_bytes(&self) -> u64 {
        self.get_received_offset().saturating_sub(self.applied_offset.load(Ordering::Relaxed))
    }

    /// Waits for the bytes of the stream at `offsets`, and appends them to `output`.
    pub fn read_changes(&self, offsets: std::ops::Range<u64>, output: &mut Vec<u8>) -> anyhow::Result<()> {
        loop {
            self.failure.get().map_or(Ok(()), |failure| Err(anyhow!("{failure}")))?;
            if self.get_received_offset() >= offsets.end {
                break;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        let previous_length = output.len();
        output.resize(previous_length + (offsets.end - offsets.start) as usize, 0);
        Ok(self.spool.read_exact_at(&mut output[previous_length..], offsets.start - self.start_offset)?)
    }

    /// Records that the cluster has executed the stream up to `offset`, and frees its disk space.
    pub fn release_changes(&self, offset: u64) {
        if self.applied_offset.swap(offset, Ordering::Relaxed) < offset {
            // A file system without holes keeps the space until the import ends.
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            _ = fallocate(&self.spool, flags, 0, offset - self.start_offset);
        }
    }
}

/// Sends `PSYNC id offset` on a new connection, and returns that with the first line of the reply.
fn request_stream(
    address: &str,
    config: &ClientConfig,
    id: &str,
    offset: &str,
) -> anyhow::Result<(Connection, String)> {
    let mut connection = Connection::open(address, config)?;
    connection.execute_command(&["REPLCONF", "capa", "eof", "capa", "psync2"])?;
    // Redis answers this one with an error.
    connection.send_command(&["REPLCONF", "version", ANNOUNCED_VERSION])?;
    connection.read_replies(1)?;
    connection.send_command(&["PSYNC", id, offset])?;
    let line = read_line(&mut connection)?;
    line.as_bytes().strip_prefix(b"-").map_or(Ok(()), convert_error_reply).context("PSYNC failed")?;
    Ok((connection, line))
}

/// Returns the next line that is not empty. The source sends empty ones while it prepares a snapshot.
fn read_line(connection: &mut Connection) -> anyhow::Result<String> {
    loop {
        let Some(end) = connection.input.iter().position(|&byte| byte == b'\n') else {
            connection.receive_bytes()?;
            continue;
        };
        let line: Vec<u8> = connection.input.drain(..=end).collect();
        if end > 0 {
            return Ok(String::from_utf8_lossy(line.trim_ascii_end()).into_owned());
        }
    }
}

/// A snapshot follows either its size, or a random marker that also ends it.
fn receive_snapshot(connection: &mut Connection, file: &mut File, import: &Import) -> anyhow::Result<()> {
    let header = read_line(connection)?;
    let marker = header.strip_prefix("$EOF:").map(str::as_bytes);
    let size = header.strip_prefix('$').and_then(|size| size.parse().ok()).or(marker.map(|_| usize::MAX));
    let mut remaining_bytes = size.with_context(|| format!("unexpected header {header:?}"))?;
    loop {
        let input = &mut connection.input;
        let length = input.len().saturating_sub(marker.map_or(0, <[u8]>::len)).min(remaining_bytes);
        file.write_all(&input[..length]).context("cannot write to --spool-directory")?;
        input.drain(..length);
        import.add_progress(length);
        remaining_bytes -= length;
        if marker == Some(input) {
            input.clear();
            return Ok(());
        } else if remaining_bytes == 0 {
            return Ok(());
        }
        connection.receive_bytes()?;
    }
}
