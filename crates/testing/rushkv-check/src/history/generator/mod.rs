//! Loosely shaped requests for correctness runs.
//!
//! Clients share a few hash keys, so that their requests conflict. Each hash key has one key per role
//! ([`KEY_NAMES`]), but any command sometimes addresses any key, which yields type errors and type changes.
//!
//! The active hash keys change every `rotation_period`. That bounds the number of uncertain operations per
//! hash key, which the cost of the check is exponential in, and it leaves final states behind that no later
//! write hides. A small share of requests returns to retired hash keys, whose data has left the cache.

mod field_expiry;
mod sequences;
mod streams;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_types::{Duration, Random, Version, get_hash_key};

use super::command::{Command, build_script_command};
use super::model::Value;
use super::payload::format_payload;
use super::record::{History, Operation, Outcome, Reply, Request, Timestamp};

/// The keys of one hash key: two strings, a counter, a hash, a sorted set, a set and a list.
const KEY_NAMES: [&str; 7] = ["a", "b", "n", "h", "z", "s", "l"];
const ELEMENT_COUNT: u64 = 6;
/// An `RKV.ONCE` request is repeated only for this long, which is well within the server's retention.
const MAX_REPEAT_DELAY_NS: u64 = 2_000_000_000;

/// The shape of the requests. All clients of one history use the same settings.
#[derive(Clone, Debug)]
pub struct GeneratorSettings {
    /// Starts every hash key, and must not have been used before. It contains no space or brace.
    pub namespace: String,
    /// The start of the first rotation period.
    pub start_time: Timestamp,
    /// The number of hash keys that are active at one time.
    pub hash_key_count: u64,
    /// How long a hash key stays active.
    pub rotation_period: Duration,
    /// The longest TTL. Zero disables expiry.
    pub max_ttl: Duration,
    /// Whether to send `RKV.VERSION`, `RKV.IFVERSION`, `RKV.ONCE` and `DELIFEQ`, which other servers may lack.
    pub has_extensions: bool,
    /// Whether transactions may watch a key. The clients must then send [`Request::get_watch`].
    pub has_watches: bool,
    /// Whether a third of the commands are for a stream, which is a further key. That needs feature version 1.
    pub has_streams: bool,
    /// The same for a hash whose fields expire. It also needs a `max_ttl`.
    pub has_field_expiry: bool,
    /// One value in 32 has up to this many bytes. Zero keeps all values short.
    pub max_value_bytes: u64,
}

impl Default for GeneratorSettings {
    fn default() -> Self {
        Self {
            namespace: "k".into(),
            start_time: 0,
            hash_key_count: 8,
            rotation_period: Duration::from_secs(2),
            max_ttl: Duration::from_secs(2),
            has_extensions: true,
            has_watches: false,
            has_streams: false,
            has_field_expiry: false,
            max_value_bytes: 0,
        }
    }
}

/// The requests of one client.
#[derive(Clone, Debug)]
pub struct RequestGenerator {
    settings: GeneratorSettings,
    client: u64,
    random: Random,
    value_count: u64,
    /// The hash tag of the request being generated.
    hash_tag: String,
    /// The last key and version that `RKV.VERSION` returned, until `RKV.IFVERSION` uses them.
    observed_version: Option<(String, Version)>,
    /// The last `RKV.ONCE` command and the time of its first use.
    repeatable_command: Option<(String, Timestamp)>,
    /// The requests that [`Self::generate_sequential_request`] returns next.
    sequence: VecDeque<Request>,
}

impl RequestGenerator {
    /// Creates the generator of `client`, which must be unique in the history.
    pub fn new(settings: GeneratorSettings, client: u64, seed: u64) -> Self {
        assert!(settings.hash_key_count > 0 && !settings.rotation_period.is_zero(), "invalid {settings:?}");
        Self {
            settings,
            client,
            random: Random::new(Random::new(seed).draw_u64() ^ client).fork_stream(),
            value_count: 0,
            hash_tag: String::new(),
            observed_version: None,
            repeatable_command: None,
            sequence: VecDeque::new(),
        }
    }

    /// Returns the request to send at `now`.
    pub fn generate_request(&mut self, now: Timestamp) -> Request {
        if let Some(request) = self.generate_dependent_request(now) {
            return request;
        }
        self.draw_hash_tag(now);
        self.generate_independent_request(now)
    }

    fn draw_hash_tag(&mut self, now: Timestamp) {
        let period = self.settings.rotation_period.as_nanos() as u64;
        let mut rotation = now.saturating_sub(self.settings.start_time) / period;
        if self.random.draw_chance(1, 16) {
            rotation = self.random.draw_below(rotation + 1);
        }
        let index = self.random.draw_below(self.settings.hash_key_count);
        self.hash_tag = format!("{{{}.{rotation}.{index}}}", self.settings.namespace);
    }

    /// Returns a further request for a pipeline that starts with `first`. It has the same hash key.
    pub fn generate_pipelined_request(&mut self, first: &Request, now: Timestamp) -> Request {
        self.select_hash_tag(first.get_first_key());
        self.generate_independent_request(now)
    }

    fn select_hash_tag(&mut self, key: &str) {
        self.hash_tag = key.rsplit_once(':').map_or(key, |parts| parts.0).to_owned();
    }

    fn generate_independent_request(&mut self, now: Timestamp) -> Request {
        match self.random.draw_below(100) {
            0..15 => {
                let command_count = self.random.draw_between(1, 4);
                Request::Transaction((0..command_count).map(|_| self.generate_command()).collect())
            }
            15..20 if self.settings.has_extensions => {
                Request::Command(format!("RKV.VERSION {}", self.draw_any_key()))
            }
            20..25 if self.settings.has_extensions => {
                let key = self.draw_key("n");
                let command = format!("RKV.ONCE {key} {} {}", self.create_id(), self.generate_update(&key));
                self.repeatable_command = Some((command.clone(), now));
                Request::Command(command)
            }
            25..29 => {
                let (first, second) = (self.generate_command(), self.generate_command());
                Request::Command(build_script_command(&first, &second, self.random.draw_chance(1, 3)))
            }
            _ => Request::Command(self.generate_command()),
        }
    }

    /// Tells the generator the outcome of one of its requests, so that later requests can name real versions and cursors.
    pub fn observe_outcome(&mut self, operation: &Operation) {
        self.advance_sequence(operation);
        if let Request::Command(command) = &operation.request
            && let Some(key) = command.strip_prefix("RKV.VERSION ")
            && let Outcome::Completed { reply: Reply::Integer(version), .. } = operation.outcome
        {
            self.observed_version = Some((key.to_owned(), Version(version.unsigned_abs())));
        }
    }

    /// Returns a request that follows from an earlier one: a conditional write or a repetition.
    fn generate_dependent_request(&mut self, now: Timestamp) -> Option<Request> {
        if self.random.draw_chance(1, 2) {
            let (key, version) = self.observed_version.take()?;
            let update = self.generate_update(&key);
            if self.settings.has_watches && self.random.draw_chance(1, 2) {
                self.select_hash_tag(&key);
                return Some(Request::Transaction(vec![
                    format!("WATCH {key} {version}"),
                    update,
                    self.generate_command(),
                ]));
            }
            return Some(Request::Command(format!("RKV.IFVERSION {key} {version} {update}")));
        }
        let (command, first_use) = self.repeatable_command.take()?;
        (now.saturating_sub(first_use) < MAX_REPEAT_DELAY_NS).then_some(Request::Command(command))
    }

    /// Returns a write to `key` alone, most of which are not idempotent.
    fn generate_update(&mut self, key: &str) -> String {
        match key.rsplit(':').next() {
            _ if self.random.draw_chance(1, 10) => format!("DEL {key}"),
            Some("n") => format!("INCRBY {key} {}", self.draw_increment()),
            Some("h") => format!("HINCRBY {key} count {}", self.draw_increment()),
            Some("z") if self.random.draw_chance(1, 4) => format!("BZPOPMIN {key} {}", self.draw_timeout()),
            Some("z") => format!("ZINCRBY {key} {} {}", self.draw_increment(), self.draw_element()),
            Some("s") => format!("SADD {key} {}", self.draw_element()),
            Some("l") if self.random.draw_chance(1, 3) => format!("BLPOP {key} {}", self.draw_timeout()),
            Some("l") => format!("RPUSH {key} {}", self.create_value()),
            _ => format!("APPEND {key} {}", self.create_value()),
        }
    }

    fn generate_command(&mut self) -> String {
        if self.settings.has_streams && self.random.draw_chance(1, 3) {
            return self.generate_stream_command();
        }
        if self.settings.has_field_expiry && !self.settings.max_ttl.is_zero() && self.random.draw_chance(1, 3)
        {
            return self.generate_field_expiry_command();
        }
        match self.random.draw_below(119) {
            115.. => self.generate_payload_command(),
            100..115 => self.generate_list_command(),
            0..28 => self.generate_string_command(),
            28..40 => self.generate_counter_command(),
            40..55 => self.generate_hash_command(),
            55..73 => self.generate_sorted_set_command(),
            73..83 => self.generate_set_command(),
            83..91 if !self.settings.max_ttl.is_zero() => self.generate_expiry_command(),
            _ => self.generate_key_command(),
        }
    }

    fn generate_string_command(&mut self) -> String {
        let name = self.draw_word(&["a", "b"]);
        let (key, value) = (self.draw_key(name), self.create_value());
        let (first_key, second_key) = (self.draw_key("a"), self.draw_key("b"));
        match self.random.draw_below(21) {
            20 => format!("SUBSTR {key} {} -1", self.random.draw_below(8)),
            0..4 => format!("GET {key}"),
            4..8 => format!("MGET {first_key} {second_key} {}", self.draw_key("n")),
            8..10 => format!("SET {key} {value}"),
            10..12 => {
                format!("SET {key} {value} {}", self.draw_word(&["NX", "XX", "GET", "XX GET", "KEEPTTL"]))
            }
            12..15 => format!("APPEND {key} {value}"),
            15..17 => format!("MSET {first_key} {value} {second_key} {value}"),
            17 => format!("MSETNX {first_key} {value} {second_key} {value}"),
            18 => format!("{} {key} {value}", self.draw_word(&["SETNX", "GETSET"])),
            _ => format!("{} {key}", self.draw_word(&["GETDEL", "STRLEN"])),
        }
    }

    fn generate_counter_command(&mut self) -> String {
        let key = self.draw_key("n");
        match self.random.draw_below(8) {
            0..2 => format!("GET {key}"),
            2 => format!("{} {key}", self.draw_word(&["INCR", "DECR"])),
            3 => format!("SET {key} {}", self.draw_increment()),
            _ => format!("INCRBY {key} {}", self.draw_increment()),
        }
    }

    fn generate_hash_command(&mut self) -> String {
        let (key, field, value) = (self.draw_key("h"), self.draw_element(), self.create_value());
        match self.random.draw_below(14) {
            0..3 => format!("HGETALL {key}"),
            3 => format!("HGET {key} {field}"),
            4 => format!("HMGET {key} {field} count"),
            5 => format!("HLEN {key}"),
            6..8 => format!("HSET {key} {field} {value}"),
            8 => format!("HSET {key} {field} {value} {} {value}", self.draw_element()),
            9 => format!("HSETNX {key} {field} {value}"),
            10 => format!("HINCRBY {key} count {}", self.draw_increment()),
            11 => format!("HDEL {key} {field} count"),
            _ => format!("HDEL {key} {field} {}", self.draw_element()),
        }
    }

    fn generate_sorted_set_command(&mut self) -> String {
        let (key, member, score) = (self.draw_key("z"), self.draw_element(), self.draw_score());
        let (start, stop) = (self.random.draw_below(7) as i64 - 3, self.random.draw_below(9) as i64 - 3);
        match self.random.draw_below(20) {
            18 => format!("{} {key} {}", self.draw_word(&["BZPOPMIN", "BZPOPMAX"]), self.draw_timeout()),
            19 => self.generate_multi_pop("BZMPOP", &key, &["MIN", "MAX"]),
            0..2 => format!("ZRANGE {key} 0 -1 WITHSCORES"),
            2..4 => format!("{} {key} {start} {stop}", self.draw_word(&["ZRANGE", "ZREVRANGE"])),
            4 => format!(
                "{} {key} {score} {}",
                self.draw_word(&["ZRANGEBYSCORE", "ZCOUNT"]),
                self.draw_score()
            ),
            5 => format!("{} {key} {member}", self.draw_word(&["ZSCORE", "ZRANK"])),
            6 => format!("ZCARD {key}"),
            7..10 => format!("ZADD {key} {score} {member}"),
            10..12 => format!("ZADD {key} {score} {member} {} {}", self.draw_score(), self.draw_element()),
            12 => format!("ZADD {key} {} {score} {member}", self.draw_word(&["NX", "XX CH", "GT CH", "LT"])),
            13 => format!("ZINCRBY {key} {score} {member}"),
            14..16 => format!("ZREM {key} {member}"),
            16 => format!("{} {key}", self.draw_word(&["ZPOPMIN", "ZPOPMAX"])),
            _ => format!("ZREMRANGEBYRANK {key} {start} {stop}"),
        }
    }

    fn generate_set_command(&mut self) -> String {
        let (key, member) = (self.draw_key("s"), self.draw_element());
        match self.random.draw_below(10) {
            0..2 => format!("SMEMBERS {key}"),
            2 => format!("SISMEMBER {key} {member}"),
            3 => format!("SCARD {key}"),
            4..7 => format!("SADD {key} {member} {}", self.draw_element()),
            7..9 => format!("SREM {key} {member}"),
            _ => format!("SMOVE {key} {} {member}", self.draw_any_key()),
        }
    }

    fn generate_list_command(&mut self) -> String {
        let (key, element, value) = (self.draw_key("l"), self.draw_element(), self.create_value());
        let (start, stop) = (self.random.draw_below(5) as i64 - 2, self.random.draw_below(9) as i64 - 3);
        let ends = self.draw_word(&["LEFT RIGHT", "RIGHT LEFT", "LEFT LEFT"]);
        match self.random.draw_below(27) {
            23 => format!("{} {key} {value}", self.draw_word(&["LPUSHX", "RPUSHX"])),
            24 => format!("RPOPLPUSH {key} {}", self.draw_key("l")),
            25 => format!("BRPOPLPUSH {key} {} {}", self.draw_any_key(), self.draw_timeout()),
            26 => format!(
                "LMPOP 2 {} {key} {} COUNT 2",
                self.draw_any_key(),
                self.draw_word(&["LEFT", "RIGHT"])
            ),
            20 => format!("LPOS {key} {element}"),
            21 => {
                let rank = self.draw_word(&["1", "2", "-1", "-2"]);
                format!("LPOS {key} {element} RANK {rank} COUNT {}", self.random.draw_below(3))
            }
            22 => self.generate_multi_pop("BLMPOP", &key, &["LEFT", "RIGHT"]),
            0..3 => format!("LRANGE {key} 0 -1"),
            3 => format!("LRANGE {key} {start} {stop}"),
            4 => format!("LLEN {key}"),
            5 => format!("LINDEX {key} {start}"),
            6..8 => format!("{} {key} {value}", self.draw_word(&["LPUSH", "RPUSH"])),
            8..11 => format!("{} {key} {value} {element}", self.draw_word(&["LPUSH", "RPUSH"])),
            11 => format!("{} {key}{}", self.draw_word(&["LPOP", "RPOP"]), self.draw_word(&["", " 3"])),
            12..14 => format!("{} {key} {}", self.draw_word(&["BLPOP", "BRPOP"]), self.draw_timeout()),
            14 => format!("LMOVE {key} {} {ends}", self.draw_key("l")),
            15 => format!("BLMOVE {key} {} {ends} {}", self.draw_any_key(), self.draw_timeout()),
            16 => format!("LSET {key} {start} {value}"),
            17 => format!("LTRIM {key} {start} {stop}"),
            18 => format!("LINSERT {key} {} {element} {value}", self.draw_word(&["BEFORE", "AFTER"])),
            _ => format!("LREM {key} 0 {element}"),
        }
    }

    /// Returns the command `name` for `key` and a second key, which usually has another type.
    fn generate_multi_pop(&mut self, name: &str, key: &str, ends: &[&'static str]) -> String {
        let (timeout, end, count) =
            (self.draw_timeout(), self.draw_word(ends), self.random.draw_between(1, 3));
        format!("{name} {timeout} 2 {key} {} {end} COUNT {count}", self.draw_any_key())
    }

    /// Returns a `DUMP`, or a `RESTORE` of a new value.
    fn generate_payload_command(&mut self) -> String {
        if self.random.draw_chance(1, 2) {
            return format!("DUMP {}", self.draw_any_key());
        }
        let (value, first, second) = (self.create_value(), self.draw_element(), self.draw_element());
        let (name, value) = match self.random.draw_below(5) {
            0 => ("a", Value::String(value)),
            1 => ("h", Value::Hash([(first, value.clone()), (second, value)].into())),
            2 => ("z", Value::SortedSet([(first, self.draw_score()), (second, self.draw_score())].into())),
            3 => ("s", Value::Set([first, second].into())),
            _ => ("l", Value::List([first, value, second].into())),
        };
        let has_ttl = !self.settings.max_ttl.is_zero() && self.random.draw_chance(1, 4);
        let (key, ttl_ms) = (self.draw_key(name), if has_ttl { self.draw_ttl_ms() } else { 0 });
        format!("RESTORE {key} {ttl_ms} {}{}", format_payload(&value), self.draw_word(&["", " REPLACE"]))
    }

    fn draw_ttl_ms(&mut self) -> u64 {
        let max_ttl_ms = (self.settings.max_ttl.as_millis() as u64).max(1);
        (self.random.draw_between(1, max_ttl_ms) >> self.random.draw_below(6)).max(1)
    }

    /// Returns the timeout of a blocking command, in seconds.
    fn draw_timeout(&mut self) -> &'static str {
        self.draw_word(&["0.001", "0.001", "0.02"])
    }

    fn generate_expiry_command(&mut self) -> String {
        let ttl_ms = self.draw_ttl_ms();
        match self.random.draw_below(8) {
            0..2 => format!("SET {} {} PX {ttl_ms}", self.draw_key("a"), self.create_value()),
            2..5 => format!("PEXPIRE {} {ttl_ms}", self.draw_any_key()),
            5 => format!("PERSIST {}", self.draw_any_key()),
            _ => format!("PTTL {}", self.draw_any_key()),
        }
    }

    fn generate_key_command(&mut self) -> String {
        let (key, other_key) = (self.draw_any_key(), self.draw_any_key());
        match self.random.draw_below(12) {
            10 => format!("COPY {key} {other_key}{}", self.draw_word(&["", " REPLACE"])),
            11 if self.settings.has_extensions => {
                let value_index = self.value_count.saturating_sub(self.random.draw_below(4));
                format!("DELIFEQ {} v{}.{value_index}", self.draw_key("a"), self.client)
            }
            0..4 => format!("DEL {key}"),
            4 => format!("DEL {key} {other_key}"),
            5 => format!("{} {key} {other_key}", self.draw_word(&["RENAME", "RENAMENX"])),
            6..8 => format!("EXISTS {key} {other_key}"),
            _ => format!("TYPE {key}"),
        }
    }

    /// Returns the key called `name`, or rarely another key of the hash key.
    fn draw_key(&mut self, name: &str) -> String {
        if self.random.draw_chance(1, 25) { self.draw_any_key() } else { format!("{}:{name}", self.hash_tag) }
    }

    fn draw_any_key(&mut self) -> String {
        let name = self.draw_word(&KEY_NAMES);
        format!("{}:{name}", self.hash_tag)
    }

    fn draw_word(&mut self, words: &[&'static str]) -> &'static str {
        words[self.random.draw_below(words.len() as u64) as usize]
    }

    fn draw_element(&mut self) -> String {
        format!("e{}", self.random.draw_below(ELEMENT_COUNT))
    }

    fn draw_score(&mut self) -> i64 {
        self.random.draw_below(12) as i64 - 4
    }

    fn draw_increment(&mut self) -> u64 {
        self.random.draw_between(1, 9999)
    }

    /// Returns a value that is unique in the history, so that a read identifies the write it saw.
    fn create_value(&mut self) -> String {
        let id = self.create_id();
        if self.settings.max_value_bytes == 0 || !self.random.draw_chance(1, 32) {
            return id;
        }
        let byte_count = self.random.draw_below(self.settings.max_value_bytes) >> self.random.draw_below(6);
        id.repeat((byte_count as usize / id.len()).max(1))
    }

    fn create_id(&mut self) -> String {
        self.value_count += 1;
        format!("v{}.{}", self.client, self.value_count)
    }
}

/// Returns one read-only transaction per hash key that reads every key that `history` may have written.
///
/// Sending these after the last fault, and adding them to the history, makes the check prove that no
/// acknowledged write was lost.
pub fn build_audit_requests(history: &History) -> Vec<Request> {
    let mut keys_by_hash_key: BTreeMap<&[u8], BTreeSet<&str>> = BTreeMap::new();
    let commands = history.operations.iter().flat_map(|operation| operation.request.get_commands());
    let mut has_streams = false;
    for command in commands.map(|text| Command::parse_text(text)).filter(Command::is_write) {
        has_streams |= command.words.contains(&"XADD");
        for key in command.list_keys() {
            keys_by_hash_key.entry(get_hash_key(key.as_bytes())).or_default().insert(key);
        }
    }
    // The type of a key is unknown here. All reads but the one for its type yield an error or nothing.
    let build_reads = |key: &str| {
        let range_read = format!("ZRANGE {key} 0 -1 WITHSCORES");
        ["GET", "HGETALL", "SMEMBERS", "PTTL"]
            .map(|name| format!("{name} {key}"))
            .into_iter()
            .chain([range_read, format!("LRANGE {key} 0 -1")])
            .chain(
                has_streams
                    .then(|| [format!("XRANGE {key} - +"), format!("XPENDING {key} g")])
                    .into_iter()
                    .flatten(),
            )
    };
    let build_transaction =
        |keys: BTreeSet<_>| Request::Transaction(keys.into_iter().flat_map(build_reads).collect());
    keys_by_hash_key.into_values().map(build_transaction).collect()
}
