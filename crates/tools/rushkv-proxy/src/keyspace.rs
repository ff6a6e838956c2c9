//! `SCAN`, `KEYS`, `RANDOMKEY`, `DBSIZE` and `FLUSHALL` over the whole cluster.
//!
//! They address partitions rather than servers, so a failover or a role swap in the middle neither skips
//! nor repeats a partition. None of them is a snapshot: each partition is visited at its own moment.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use rushkv_client::{Client, Request};
use rushkv_commands::{RANDOM_KEY_PAGE_SIZE, RandomKeySearch};
use rushkv_resp::limits::check_limit;
use rushkv_resp::{Reply, ReplyWriter, encode_request};
use rushkv_session::KeyspaceCommand;
use rushkv_types::{PartitionId, SLOT_COUNT, Slot, Version, compute_slot, get_partition, get_slot_range};

use super::{CommandResult, UNEXPECTED_REPLY, fetch_reply};

/// A cursor is a slot, followed by this many bits of a hash. It fits a double, in which some clients keep it.
const CURSOR_HASH_BITS: u32 = 32;
const CURSOR_COUNT: u64 = (SLOT_COUNT as u64) << CURSOR_HASH_BITS;
/// One `SCAN` returns after this many calls, even if it has found fewer keys than `COUNT`.
const MAX_CALLS_PER_SCAN: usize = 64;
const PARALLEL_PARTITION_COUNT: usize = 64;
const MAX_KEYS_REPLY_BYTES: usize = 64 << 20;
/// A `KEYS` that has collected more continues only with [`LARGE_LISTING`].
const MAX_CONCURRENT_LISTING_BYTES: usize = 64 << 10;

/// The keys of a listing count toward the memory of its connection only once its reply is complete.
static LARGE_LISTING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// All partitions of a cluster.
pub struct Keyspace<'a> {
    client: &'a Client,
    partition_count: u32,
}

impl<'a> Keyspace<'a> {
    /// Waits until `client` knows the partition count.
    pub async fn open(client: &'a Client) -> CommandResult<Self> {
        if client.get_partition_count().is_none() {
            Self { client, partition_count: 1 }.call_partition(PartitionId::FIRST, &[b"DBSIZE"]).await?;
        }
        Ok(Self { client, partition_count: client.get_partition_count().ok_or(UNEXPECTED_REPLY)? })
    }

    pub(crate) fn get_partition_count(&self) -> usize {
        self.partition_count as usize
    }

    /// Executes `command`, which has been parsed from `arguments`.
    pub(crate) async fn execute_command(
        &self,
        command: &KeyspaceCommand<'_>,
        arguments: &[&[u8]],
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult {
        match command {
            KeyspaceCommand::Scan(options) => {
                let (cursor, keys) =
                    self.scan_keys(options.cursor, false, options.count, &arguments[2..]).await?;
                writer.write_array_header(2);
                writer.write_bulk(cursor.to_string());
                write_keys(&keys, writer);
            }
            KeyspaceCommand::ListKeys(pattern) => self.list_keys(pattern, writer).await?,
            KeyspaceCommand::DrawKey => writer.write_optional_bulk(self.draw_key().await?.as_deref()),
            KeyspaceCommand::CountEndpointKeys | KeyspaceCommand::CountClusterKeys => {
                writer.write_integer(self.count_keys().await?)
            }
            KeyspaceCommand::Flush => {
                self.flush_partitions().await?;
                writer.write_ok();
            }
        }
        Ok(())
    }

    /// Returns the fewest backups of any partition. `connection_id` selects the server that is asked.
    pub(crate) async fn fetch_backup_count(&self, connection_id: u64) -> CommandResult<u64> {
        let partition = PartitionId((connection_id % u64::from(self.partition_count)) as u32);
        match self.call_partition(partition, &[b"BACKUPS"]).await {
            // A server of 0.3.0 does not tell, but every configuration has a backup.
            Err(error) if error.as_bytes().starts_with(b"ERR unknown command") => Ok(1),
            result => Ok(result?.as_integer().ok_or(UNEXPECTED_REPLY)? as u64),
        }
    }

    /// Returns the number of keys in all partitions.
    pub async fn count_keys(&self) -> CommandResult<i64> {
        let replies =
            self.call_all_partitions(&[b"DBSIZE"]).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(replies.iter().filter_map(Reply::as_integer).fold(0, i64::saturating_add))
    }

    /// Starts a scan of all keys.
    pub fn create_scan(&self) -> ParallelScan<'_> {
        let cursors = PartitionId::iter_all(self.partition_count).map(|partition| (partition, 0)).collect();
        ParallelScan { keyspace: self, cursors, slots: 0..SLOT_COUNT as Slot }
    }

    /// Starts a scan of the keys in `slots`, which are within one partition.
    pub fn create_slot_scan(&self, slots: Range<Slot>) -> ParallelScan<'_> {
        let cursor =
            (get_partition(slots.start, self.partition_count), u64::from(slots.start) << CURSOR_HASH_BITS);
        ParallelScan { keyspace: self, cursors: vec![cursor], slots }
    }

    /// Returns the number of keys in `partition`.
    pub async fn count_partition(&self, partition: PartitionId) -> CommandResult<u64> {
        Ok(self.call_partition(partition, &[b"DBSIZE"]).await?.as_integer().ok_or(UNEXPECTED_REPLY)? as u64)
    }

    /// Deletes all keys of `partition`.
    pub async fn flush_partition(&self, partition: PartitionId) -> CommandResult {
        self.call_partition(partition, &[b"FLUSHALL"]).await.map(drop)
    }

    /// Starts to read the committed version of the partition of `slot`.
    pub fn fetch_commit_version(&self, slot: Slot) -> impl Future<Output = CommandResult<Version>> + use<> {
        let call = self.call_partition(get_partition(slot, self.partition_count), &[b"VERSION"]);
        async { Ok(Version(call.await?.as_integer().ok_or(UNEXPECTED_REPLY)? as u64)) }
    }

    fn call_partition(
        &self,
        partition: PartitionId,
        arguments: &[&[u8]],
    ) -> impl Future<Output = CommandResult<Reply<'static>>> + use<> {
        let mut commands = Vec::new();
        encode_request(
            &mut commands,
            &[&[b"RKV.PARTITION", partition.to_string().as_bytes()], arguments].concat(),
        );
        let slot = get_slot_range(partition, self.partition_count).start;
        // Without an envelope, a delayed attempt would delete keys that were written after the reply.
        let is_write = arguments[0] == b"FLUSHALL";
        fetch_reply(self.client, Request { slot, is_write, commands: &commands, ..Request::default() })
    }

    /// Returns the result of `RKV.PARTITION N arguments` for each partition.
    pub(crate) async fn call_all_partitions(
        &self,
        arguments: &[&[u8]],
    ) -> Vec<CommandResult<Reply<'static>>> {
        let calls: Vec<_> = PartitionId::iter_all(self.partition_count)
            .map(|partition| self.call_partition(partition, arguments))
            .collect();
        let mut results = Vec::new();
        for call in calls {
            results.push(call.await);
        }
        results
    }

    async fn flush_partitions(&self) -> CommandResult {
        let errors: Vec<_> =
            self.call_all_partitions(&[b"FLUSHALL"]).await.into_iter().filter_map(Result::err).collect();
        let (failed_count, partition_count) = (errors.len(), self.partition_count);
        match errors.into_iter().next() {
            None => Ok(()),
            Some(error)
                if failed_count == partition_count as usize && error.as_bytes().starts_with(b"NOPERM") =>
            {
                Err(error)
            }
            Some(error) => Err(format!(
                "UNCERTAIN {failed_count} of {partition_count} partitions may not be empty: {error}"
            )
            .into()),
        }
    }

    /// Returns the next cursor, which is 0 at the end, and about `count` keys. Each call takes a round trip between servers,
    /// so after partitions with few keys it reads as many following ones in parallel. `is_random` marks a `cursor` that no
    /// server has returned. For a user with key prefixes, the server then draws a position instead of restarting the slot.
    async fn scan_keys(
        &self,
        cursor: u64,
        is_random: bool,
        count: usize,
        options: &[&[u8]],
    ) -> CommandResult<(u64, Vec<Vec<u8>>)> {
        let mut position = cursor % CURSOR_COUNT;
        let mut partition =
            u64::from(get_partition((position >> CURSOR_HASH_BITS) as Slot, self.partition_count).0);
        let mut keys = Vec::new();
        let (first_partition, mut calls) = (partition, VecDeque::new());
        for call_count in 0..MAX_CALLS_PER_SCAN {
            if keys.len() >= count || partition >= u64::from(self.partition_count) {
                break;
            }
            let start_call = |partition: u64, position: u64| {
                let sign = if is_random && call_count == 0 { "+" } else { "" };
                let position_text = format!("{sign}{position}");
                let arguments = [&[b"SCAN", position_text.as_bytes()], options].concat();
                self.call_partition(PartitionId(partition as u32), &arguments)
            };
            // `calls` holds the first pages of the partitions that follow the last one that was begun.
            let call =
                calls.pop_front_if(|_| position == 0).unwrap_or_else(|| start_call(partition, position));
            let prefetch_count =
                (partition - first_partition).min((MAX_CALLS_PER_SCAN - call_count - 1) as u64);
            let prefetched_partitions = partition + 1 + calls.len() as u64
                ..(partition + 1 + prefetch_count).min(self.partition_count.into());
            calls.extend(prefetched_partitions.map(|partition| start_call(partition, 0)));
            let reply = call.await?;
            position = parse_scan_reply(&reply, &mut keys).ok_or(UNEXPECTED_REPLY)?;
            partition += u64::from(position == 0);
        }
        if position == 0 && partition < u64::from(self.partition_count) {
            let first_slot = get_slot_range(PartitionId(partition as u32), self.partition_count).start;
            position = u64::from(first_slot) << CURSOR_HASH_BITS;
        }
        Ok((position, keys))
    }

    async fn draw_key(&self) -> CommandResult<Option<Vec<u8>>> {
        let (mut search, mut cursor) =
            RandomKeySearch::start(u64::from_le_bytes(rushkv_runtime::generate_random_bytes()));
        let mut is_random = true;
        loop {
            let (next_cursor, keys) =
                self.scan_keys(cursor, is_random, 1, &[b"COUNT", RANDOM_KEY_PAGE_SIZE]).await?;
            match search.add_page(&keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), next_cursor) {
                ControlFlow::Continue(position) => (cursor, is_random) = (position, position != next_cursor),
                ControlFlow::Break(key) => return Ok(key),
            }
        }
    }

    async fn list_keys(&self, pattern: &[u8], writer: &mut ReplyWriter<'_>) -> CommandResult {
        let (mut keys, mut size, mut cursor, mut guard) = (Vec::new(), 0, 0, None);
        loop {
            let (next_cursor, page) =
                self.scan_keys(cursor, false, 1000, &[b"MATCH", pattern, b"COUNT", b"1000"]).await?;
            size += page.iter().map(|key| key.len() + size_of::<Vec<u8>>()).sum::<usize>();
            check_limit("KEYS reply", size, MAX_KEYS_REPLY_BYTES)?;
            keys.extend(page);
            if next_cursor == 0 {
                write_keys(&keys, writer);
                return Ok(());
            }
            if size > MAX_CONCURRENT_LISTING_BYTES && guard.is_none() {
                guard = Some(LARGE_LISTING.lock().await);
            }
            cursor = next_cursor;
        }
    }
}

/// A scan that reads many partitions at a time.
pub struct ParallelScan<'a> {
    keyspace: &'a Keyspace<'a>,
    /// The unfinished partitions, each with its cursor.
    cursors: Vec<(PartitionId, u64)>,
    slots: Range<Slot>,
}

impl ParallelScan<'_> {
    /// Returns the next keys, or `None` at the end.
    pub async fn read_keys(&mut self) -> CommandResult<Option<Vec<Vec<u8>>>> {
        let start_call = |(partition, cursor): (PartitionId, u64)| {
            let cursor = cursor.to_string();
            (
                partition,
                self.keyspace.call_partition(partition, &[b"SCAN", cursor.as_bytes(), b"COUNT", b"2000"]),
            )
        };
        let first_index = self.cursors.len().saturating_sub(PARALLEL_PARTITION_COUNT);
        let calls: Vec<_> = self.cursors.drain(first_index..).map(start_call).collect();
        let (is_finished, mut keys) = (calls.is_empty(), Vec::new());
        for (partition, call) in calls {
            let cursor = parse_scan_reply(&call.await?, &mut keys).ok_or(UNEXPECTED_REPLY)?;
            let is_finished = cursor == 0 || cursor >> CURSOR_HASH_BITS >= self.slots.end.into();
            self.cursors.extend((!is_finished).then_some((partition, cursor)));
        }
        keys.retain(|key| self.slots.contains(&compute_slot(key)));
        Ok((!is_finished).then_some(keys))
    }
}

/// Appends the keys of `reply` to `keys`, and returns its cursor.
fn parse_scan_reply(reply: &Reply<'_>, keys: &mut Vec<Vec<u8>>) -> Option<u64> {
    let [cursor, page] = reply.as_array()? else { return None };
    keys.extend(page.as_array()?.iter().filter_map(Reply::as_bytes).map(<[u8]>::to_vec));
    str::from_utf8(cursor.as_bytes()?).ok()?.parse().ok().filter(|&cursor| cursor < CURSOR_COUNT)
}

fn write_keys(keys: &[Vec<u8>], writer: &mut ReplyWriter<'_>) {
    writer.write_array_header(keys.len());
    keys.iter().for_each(|key| writer.write_bulk(key));
}
