//! Reads the values of a source's keys, in requests whose replies fit its free memory.
//!
//! Buffered replies count toward `maxmemory`, so large ones would make the source evict keys or refuse writes.

use std::collections::VecDeque;
use std::sync::LazyLock;

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::size::format_bytes;
use rushkv_resp::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use rushkv_resp::{Reply, encode_request};
use rushkv_types::compute_slot;

use super::findings::quote_key;
use super::source::{Source, collect_strings, parse_offset};

const MAX_SAMPLE_COUNT: usize = 2000;
/// The size of one round of samples, for up to [`FULL_SIZE_SHARD_COUNT`] primaries. More primaries share that total.
const MAX_SAMPLE_BYTES: usize = 8 << 20;
const FULL_SIZE_SHARD_COUNT: usize = 4;
/// A request of this size is sent even to a source at its limit, because it is that of any other client's reply.
const MIN_REQUEST_BYTES: usize = 64 << 10;
/// One key of this size is read even from a source at its limit.
const ALWAYS_READ_KEY_BYTES: usize = 1 << 20;
/// The size of the replies for one key, without its value.
const REPLY_OVERHEAD_BYTES: usize = 64;
/// The source reads about this many pipelined samples at once anyway, so a transaction blocks it no longer.
const KEYS_PER_TRANSACTION: usize = 64;
/// Examines a string, or one page of a hash. Returns an index of [`LIMIT_CAUSES`], or the next cursor.
const LIMIT_SCRIPT: &[u8] = b"
    local key, value_limit, field_limit = KEYS[1], tonumber(ARGV[2]), tonumber(ARGV[3])
    if redis.call('TYPE', key).ok == 'string' then return redis.call('STRLEN', key) > value_limit and 0 end
    local page = redis.call('HSCAN', key, ARGV[1], 'COUNT', 100, 'NOVALUES')
    for _, field in ipairs(page[2]) do
        if redis.call('HSTRLEN', key, field) > value_limit then return 0 end
        if #field > field_limit then return 1 end
    end
    return page[1]";
static LIMIT_CAUSES: LazyLock<[String; 2]> = LazyLock::new(|| {
    [
        format!("value of over {MAX_VALUE_BYTES} bytes"),
        format!("field or member of over {MAX_KEY_BYTES} bytes"),
    ]
});

/// The state of a key at one offset of the replication stream.
pub struct Sample {
    pub offset: u64,
    pub key: Vec<u8>,
    /// The reply of `DUMP`, unless the key is absent or has an `unsupported_type`.
    pub payload: Option<Vec<u8>>,
    /// The type of an unsupported key that was too large to read.
    pub unsupported_type: Option<&'static str>,
    pub expires_at: Option<i64>,
}

/// Samples keys through its own connection. Each primary has two: one for copies, and one for the verification.
pub struct Sampler {
    source: Source,
    max_bytes: usize,
    /// The keys to sample, each with its size in the source's memory, which is about that of its `DUMP` or more.
    queued_keys: VecDeque<(Vec<u8>, usize)>,
    /// How many keys to queue at once. It follows the size of recent keys, so that their sizes are fresh.
    queue_length: usize,
    /// The size of one request that the source's free memory permitted last.
    limit_bytes: usize,
    /// The cursor of the verification's scan, until its last page is queued.
    scan_cursor: Option<Vec<u8>>,
}

impl Sampler {
    /// `source` is one of `shard_count` primaries.
    pub fn new(source: &Source, shard_count: usize) -> Self {
        let max_bytes = MAX_SAMPLE_BYTES * FULL_SIZE_SHARD_COUNT / shard_count.max(FULL_SIZE_SHARD_COUNT);
        let source = source.duplicate_client();
        Self {
            source,
            max_bytes,
            queued_keys: VecDeque::new(),
            queue_length: 1,
            limit_bytes: MIN_REQUEST_BYTES,
            scan_cursor: None,
        }
    }

    /// Returns whether all queued keys and all keys of the scan have been sampled.
    pub fn is_finished(&self) -> bool {
        self.queued_keys.is_empty() && self.scan_cursor.is_none()
    }

    /// Returns the next samples, in ascending order of their offsets. If no key is queued, it first queues those that
    /// `take_keys` returns for a maximum count.
    pub fn fetch_samples(
        &mut self,
        take_keys: impl FnOnce(usize) -> Vec<Vec<u8>>,
    ) -> anyhow::Result<Vec<Sample>> {
        if self.queued_keys.is_empty() {
            self.queue_keys(take_keys(self.queue_length))?;
        }
        Ok(self.dump_queued_keys()?.0)
    }

    /// Starts a scan of all keys, instead of the current one.
    pub fn start_scan(&mut self) {
        self.queued_keys.clear();
        self.scan_cursor = Some(b"0".into());
    }

    /// Samples the next keys of the scan: one request, and more until there are `min_key_count` or they are large.
    pub fn scan_samples(&mut self, min_key_count: usize) -> anyhow::Result<Vec<Sample>> {
        let (mut samples, mut total_bytes) = (Vec::new(), 0);
        loop {
            if self.queued_keys.is_empty() {
                self.queue_scanned_keys()?;
            }
            let (page, page_bytes) = self.dump_queued_keys()?;
            samples.extend(page);
            total_bytes += page_bytes;
            if self.is_finished() || samples.len() >= min_key_count || total_bytes >= self.max_bytes {
                return Ok(samples);
            }
        }
    }

    fn queue_scanned_keys(&mut self) -> anyhow::Result<()> {
        let Some(cursor) = self.scan_cursor.take() else { return Ok(()) };
        let count = self.queue_length.to_string();
        let arguments = [b"SCAN", &cursor[..], b"COUNT", count.as_bytes()];
        let reply = self.source.run_query(|connection| connection.execute_command(&arguments))?;
        let Some([Reply::Bulk(cursor), keys]) = reply.as_array() else {
            bail!("the reply of SCAN is malformed")
        };
        self.scan_cursor = (**cursor != *b"0").then(|| cursor.to_vec());
        self.queue_keys(collect_strings(keys))
    }

    fn queue_keys(&mut self, keys: Vec<Vec<u8>>) -> anyhow::Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let mut requests = Vec::new();
        for key in &keys {
            encode_request(&mut requests, &[b"MEMORY", &b"USAGE"[..], key, b"SAMPLES", b"0"]);
        }
        let replies = self.source.run_query(|connection| connection.exchange_requests(&requests, keys.len()));
        let get_size = |reply: Reply<'_>| reply.as_integer().unwrap_or(0) as usize + REPLY_OVERHEAD_BYTES;
        let sizes: Vec<_> =
            replies.context("cannot read the size of a key")?.into_iter().map(get_size).collect();
        let fitting_count = self.max_bytes * keys.len() / sizes.iter().sum::<usize>();
        // The names arrive in one reply of `SCAN`, so they must fit one request.
        let name_bytes: usize = keys.iter().map(|key| key.len() + REPLY_OVERHEAD_BYTES).sum();
        let fitting_count = fitting_count.min(self.limit_bytes * keys.len() / name_bytes);
        self.queue_length = fitting_count.clamp(1, MAX_SAMPLE_COUNT.min(2 * self.queue_length));
        self.queued_keys.extend(keys.into_iter().zip(sizes));
        Ok(())
    }

    /// Samples the first queued keys that fit one request, and at least one. Also returns their size.
    fn dump_queued_keys(&mut self) -> anyhow::Result<(Vec<Sample>, usize)> {
        let Some((first_key, first_bytes)) = self.queued_keys.pop_front() else { return Ok((Vec::new(), 0)) };
        // The two samplers of this primary take at most half of the free memory, except for single keys.
        let free_bytes = self.source.fetch_free_memory()?;
        if first_bytes > ALWAYS_READ_KEY_BYTES.max(free_bytes / 2) {
            let sample = self.sample_type(&first_key)?.with_context(|| {
                format!(
                    "reading the key {} of {} could make it evict keys or refuse writes, because only {} of its \
                     maxmemory are free; raise maxmemory until twice the size of the key is free",
                    quote_key(&first_key),
                    format_bytes(first_bytes as u64),
                    format_bytes(free_bytes as u64)
                )
            })?;
            return Ok((vec![sample], REPLY_OVERHEAD_BYTES));
        }
        self.limit_bytes = (free_bytes / 4).min(self.max_bytes).max(MIN_REQUEST_BYTES);
        let (mut keys, mut total_bytes) = (vec![first_key], first_bytes);
        while let Some((key, size)) =
            self.queued_keys.pop_front_if(|(_, size)| total_bytes + *size <= self.limit_bytes)
        {
            keys.push(key);
            total_bytes += size;
        }
        Ok((self.dump_keys(keys)?, total_bytes))
    }

    /// Samples `key` without its value. Returns `None` if it has a supported type, and so needs that value.
    fn sample_type(&mut self, key: &[u8]) -> anyhow::Result<Option<Sample>> {
        let (commands, mut requests): ([&[&[u8]]; 4], _) =
            ([&[b"MULTI"], &[b"ROLE"], &[b"TYPE", key], &[b"EXEC"]], Vec::new());
        commands.iter().for_each(|arguments| encode_request(&mut requests, arguments));
        let replies =
            self.source.run_query(|connection| connection.exchange_requests(&requests, commands.len()));
        let replies = replies.context("cannot read the type of a key")?;
        let Some([role, type_name]) = replies.last().and_then(Reply::as_array) else {
            bail!("the reply of EXEC for {} is malformed", quote_key(key))
        };
        let unsupported_type = match type_name.as_bytes().context("the reply of TYPE is malformed")? {
            b"string" | b"hash" => return self.sample_limits(key),
            b"list" | b"set" | b"zset" | b"stream" => return Ok(None),
            b"none" => None,
            b"array" => Some("array"),
            _ => Some("module value"),
        };
        let (offset, key) = (parse_offset(role)?, key.to_vec());
        Ok(Some(Sample { offset, key, payload: None, unsupported_type, expires_at: None }))
    }

    /// Samples a string or hash without its values, if it is unsupported and the source permits [`LIMIT_SCRIPT`].
    fn sample_limits(&mut self, key: &[u8]) -> anyhow::Result<Option<Sample>> {
        let [value_limit, field_limit] =
            [MAX_VALUE_BYTES, MAX_KEY_BYTES].map(|limit| limit.to_string().into_bytes());
        let mut cursor = b"0".to_vec();
        loop {
            let mut requests = Vec::new();
            encode_request(&mut requests, &["MULTI"]);
            encode_request(&mut requests, &["ROLE"]);
            encode_request(
                &mut requests,
                &[b"EVAL_RO", LIMIT_SCRIPT, b"1", key, &cursor, &value_limit, &field_limit],
            );
            encode_request(&mut requests, &["EXEC"]);
            let replies = self.source.run_query(|connection| connection.exchange_requests(&requests, 4));
            let replies = replies.unwrap_or_default();
            let Some([role, result]) = replies.last().and_then(Reply::as_array) else { return Ok(None) };
            match result {
                Reply::Bulk(next_cursor) if **next_cursor != *b"0" => cursor = next_cursor.to_vec(),
                Reply::Integer(index @ 0..2) => {
                    let (offset, key) = (parse_offset(role)?, key.to_vec());
                    let unsupported_type = Some(LIMIT_CAUSES[*index as usize].as_str());
                    return Ok(Some(Sample {
                        offset,
                        key,
                        payload: None,
                        unsupported_type,
                        expires_at: None,
                    }));
                }
                _ => return Ok(None),
            }
        }
    }

    /// Reads each of `keys` atomically with the offset. The offsets ascend.
    fn dump_keys(&mut self, mut keys: Vec<Vec<u8>>) -> anyhow::Result<Vec<Sample>> {
        let (mut requests, mut reply_count) = (Vec::new(), 0);
        let mut push_request = |arguments: &[&[u8]]| {
            encode_request(&mut requests, arguments);
            reply_count += 1;
        };
        let find_slot = |key: &Vec<u8>| self.source.is_cluster.then(|| compute_slot(key));
        keys.sort_by_cached_key(find_slot);
        let slot_groups = keys.chunk_by(|first, second| find_slot(first) == find_slot(second));
        for group in slot_groups.flat_map(|keys| keys.chunks(KEYS_PER_TRANSACTION)) {
            push_request(&[b"MULTI"]);
            push_request(&[b"ROLE"]);
            for key in group {
                push_request(&[b"DUMP", key]);
                push_request(&[b"PEXPIRETIME", key]);
            }
            push_request(&[b"EXEC"]);
        }
        let replies =
            self.source.run_query(|connection| connection.exchange_requests(&requests, reply_count));
        let replies = replies.context("cannot read a key")?;
        let (key_count, mut keys) = (keys.len(), keys.into_iter());
        let mut samples = Vec::with_capacity(key_count);
        for (role, results) in replies.iter().filter_map(|reply| reply.as_array()?.split_first()) {
            let offset = parse_offset(role)?;
            for (result, key) in results.chunks(2).zip(&mut keys) {
                let [payload @ (Reply::Bulk(_) | Reply::Null), Reply::Integer(deadline)] = result else {
                    bail!("the reply of DUMP for {} is malformed", quote_key(&key))
                };
                let (payload, expires_at) =
                    (payload.as_bytes().map(<[u8]>::to_vec), (*deadline >= 0).then_some(*deadline));
                samples.push(Sample { offset, key, payload, unsupported_type: None, expires_at });
            }
        }
        ensure!(samples.len() == key_count, "it has returned {} of {key_count} keys", samples.len());
        Ok(samples)
    }
}
