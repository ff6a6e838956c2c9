//! A write waits for the started writes of its hash key by clients that have left.
//!
//! Such a write may still be queued, or be sent again, and would then overwrite the later one. [`super::superseded_writes`] refuses
//! those that have not started. A connection waits only for connections that have left before it, so there is no cycle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::task::Context;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};

use super::requests::CallWatcher;
use super::socket::{SMALL_TRANSFER_BYTES, Socket};

/// The interval at which a waiting connection checks the earlier writes.
pub const WRITE_CHECK_INTERVAL: Duration = Duration::from_millis(1);
pub const EARLIER_WRITE_REASON: &str = "an earlier write of its key by a closed client is unfinished";
/// The end of a write whose request has not joined the pipeline, such as one in an open transaction.
const UNKNOWN_END: u64 = u64::MAX;
/// Stands for all hash keys, as the hash of a flush.
pub const FLUSH_HASH: u64 = u64::MAX;
/// An empty list of writes keeps room for this many.
const RETAINED_WRITE_COUNT: usize = 64;

/// The hash of a hash key, and the id of a connection.
type WriteKey = (u64, u64);

/// The unfinished writes of the clients that have left.
struct WriteTable {
    /// The end of the last write of each key. See [`UnfinishedWrites::writes`].
    writes: BTreeMap<WriteKey, u64>,
    /// The calls and the writes of connections that no longer exist.
    closed_connections: Vec<(CallWatcher, Vec<WriteKey>)>,
}

static TABLE: Mutex<WriteTable> =
    Mutex::new(WriteTable { writes: BTreeMap::new(), closed_connections: Vec::new() });
/// False only if [`TABLE`] is empty, so that a write usually takes no lock.
static MAY_HAVE_WRITES: AtomicBool = AtomicBool::new(false);

/// Returns [`TABLE`] without the closed connections whose calls have finished.
fn lock_table() -> MutexGuard<'static, WriteTable> {
    let mut table = TABLE.lock().expect("a panic ends the process");
    let WriteTable { writes, closed_connections } = &mut *table;
    for (_, keys) in closed_connections.extract_if(.., |(calls, _)| calls.strong_count() == 0) {
        keys.iter().for_each(|key| _ = writes.remove(key));
    }
    table
}

/// The writes of an exclusive request, which is no step of the pipeline. They end when this is dropped.
pub struct ExclusiveWrites {
    id: u64,
    hashes: Vec<u64>,
    is_published: bool,
    socket_error: Option<io::Error>,
}

impl ExclusiveWrites {
    /// Returns the writes of the hash keys with `hashes` by the connection `id`.
    pub fn new(id: u64, hashes: Vec<u64>) -> Self {
        Self { id, hashes, is_published: false, socket_error: None }
    }

    /// Sends the output of `socket`, and publishes the writes once its client has left. An error of the socket waits for
    /// [`Self::finish_request`] if there are any, because later writes must still wait for them.
    pub fn poll_socket(
        &mut self,
        socket: &mut Socket<impl AsyncRead + AsyncWrite + Unpin>,
        context: &mut Context<'_>,
    ) -> io::Result<()> {
        let is_monitored = !self.is_published && !self.hashes.is_empty();
        let mut detect_departure = || {
            _ = socket.poll_output(context)?;
            Ok(is_monitored && socket.detect_input_end(context, SMALL_TRANSFER_BYTES)?)
        };
        match detect_departure() {
            Ok(false) => return Ok(()),
            Ok(true) => {}
            Err(error) if self.hashes.is_empty() => return Err(error),
            Err(error) => self.socket_error = Some(error),
        }
        if !std::mem::replace(&mut self.is_published, true) {
            let mut table = lock_table();
            table.writes.extend(self.hashes.iter().map(|&hash| ((hash, self.id), UNKNOWN_END)));
            MAY_HAVE_WRITES.store(true, Relaxed);
        }
        Ok(())
    }

    /// Ends the writes, and returns the error of the socket.
    pub fn finish_request(mut self) -> io::Result<()> {
        self.socket_error.take().map_or(Ok(()), Err)
    }
}

impl Drop for ExclusiveWrites {
    fn drop(&mut self) {
        if self.is_published {
            let mut table = lock_table();
            self.hashes.iter().for_each(|&hash| _ = table.writes.remove(&(hash, self.id)));
        }
    }
}

/// The writes of one connection, and those that it waits for.
#[derive(Default)]
pub struct UnfinishedWrites {
    /// The hash of each write's hash key, and its *end*: the number of the connection's steps up to its last one.
    writes: VecDeque<(u64, u64)>,
    /// The length of the prefix of `writes` that is in [`TABLE`].
    published_count: usize,
    has_client_left: bool,
    awaited_writes: BTreeSet<WriteKey>,
}

impl UnfinishedWrites {
    pub fn has_client_left(&self) -> bool {
        self.has_client_left
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.writes.len() + self.awaited_writes.len()) * size_of::<WriteKey>()
    }

    /// Records that the client has left. Its writes then wait for no others, because such waits would form an unbounded chain.
    pub fn record_input_end(&mut self) {
        self.has_client_left = true;
        self.awaited_writes.clear();
    }

    /// Records that the client of the connection `id` is still there, although its input may have ended.
    pub fn withdraw_writes(&mut self, id: u64) {
        if std::mem::take(&mut self.has_client_left) && self.published_count > 0 {
            let mut table = lock_table();
            let published = self.writes.range(..std::mem::take(&mut self.published_count));
            published.for_each(|&(hash, _)| _ = table.writes.remove(&(hash, id)));
        }
    }

    /// Adds a write of the hash key with `hash`. A flush only waits, because it is one of the [`ExclusiveWrites`].
    #[inline]
    pub fn push_write(&mut self, hash: u64) {
        if hash != FLUSH_HASH && self.writes.back() != Some(&(hash, UNKNOWN_END)) {
            self.writes.push_back((hash, UNKNOWN_END));
        }
        if MAY_HAVE_WRITES.load(Relaxed) && !self.has_client_left {
            self.find_earlier_writes(hash);
        }
    }

    #[cold]
    fn find_earlier_writes(&mut self, hash: u64) {
        let table = lock_table();
        let first_hash = if hash == FLUSH_HASH { 0 } else { hash };
        let writes = table.writes.range((first_hash, 0)..=(hash, u64::MAX));
        self.awaited_writes.extend(writes.chain(table.writes.range((FLUSH_HASH, 0)..)).map(|(&key, _)| key));
        if table.writes.is_empty() {
            MAY_HAVE_WRITES.store(false, Relaxed);
        }
    }

    /// Removes the writes that have not joined the pipeline, and returns their hashes.
    pub fn take_unstarted_writes(&mut self) -> Vec<u64> {
        let first_index = self.writes.partition_point(|&(_, end)| end != UNKNOWN_END);
        self.writes.drain(first_index..).map(|(hash, _)| hash).collect()
    }

    /// Records that the added writes are among the first `step_count` steps.
    #[inline]
    pub fn record_start(&mut self, step_count: u64) {
        let new_writes = self.writes.iter_mut().rev().take_while(|(_, end)| *end == UNKNOWN_END);
        new_writes.for_each(|(_, end)| *end = step_count);
    }

    /// Removes the writes among the first `finished_count` steps of the connection `id`, and publishes the others if its client has left.
    pub fn update_writes(&mut self, id: u64, finished_count: u64) {
        let mut table = (self.has_client_left && !self.writes.is_empty()).then(lock_table);
        while let Some((hash, end)) = self.writes.pop_front_if(|(_, end)| *end <= finished_count) {
            self.published_count = self.published_count.saturating_sub(1);
            if let Some(table) = table.as_mut().filter(|table| table.writes.get(&(hash, id)) == Some(&end)) {
                table.writes.remove(&(hash, id));
            }
        }
        if self.writes.is_empty() {
            self.writes.shrink_to(RETAINED_WRITE_COUNT);
        }
        let Some(table) = &mut table else { return };
        for &(hash, end) in
            self.writes.range(self.published_count..).take_while(|(_, end)| *end != UNKNOWN_END)
        {
            table.writes.insert((hash, id), end);
            self.published_count += 1;
            MAY_HAVE_WRITES.store(true, Relaxed);
        }
    }

    /// Publishes the writes of the connection `id`, which ends, until its `calls` have finished.
    pub fn close_connection(&mut self, id: u64, finished_count: u64, calls: CallWatcher) {
        self.record_input_end();
        self.update_writes(id, finished_count);
        if self.published_count > 0 {
            let keys = self.writes.iter().map(|&(hash, _)| (hash, id)).collect();
            lock_table().closed_connections.push((calls, keys));
        }
    }

    /// Returns whether the last [`Self::must_wait`] was true, or a write has since been added that may have to wait.
    pub fn may_wait(&self) -> bool {
        !self.awaited_writes.is_empty()
    }

    /// Returns whether the connection must not start a call yet.
    #[inline]
    pub fn must_wait(&mut self) -> bool {
        if self.may_wait() {
            let table = lock_table();
            self.awaited_writes.retain(|key| table.writes.contains_key(key));
        }
        self.may_wait()
    }

    /// Ends the wait, because the connection has no unanswered request.
    pub fn cancel_wait(&mut self) {
        self.awaited_writes.clear();
    }
}
