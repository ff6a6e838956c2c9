//! Turns a workload into commands.

use std::ops::Range;

use rushkv_types::{Duration, Random, Slot, WallTime, compute_slot};

use super::file::{DataType, Service, Workload};
use super::value::{Layout, Owner, write_value};
use super::zipf::{Zipf, draw_fraction};
use crate::wire::{write_bulk, write_header, write_number};

/// The start of every generated key. It separates them from the keys of applications.
pub const KEY_PREFIX: &str = "rkv.bench:";
/// A key with a TTL is required to exist only until this long before its earliest possible expiry.
const EXPIRY_MARGIN_MS: u64 = 60_000;
const MAX_PRELOAD_BATCH_SIZE: u32 = 256;

/// A column of the operation table of a workload file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    /// Reads one value or score.
    Read,
    /// Reads several values or members.
    ReadPage,
    /// Writes one value or member.
    Write,
    /// Writes several values or members atomically.
    WriteBatch,
    /// Deletes one key, field or member.
    Delete,
}

impl OperationKind {
    const ALL: [Self; 5] = [Self::Read, Self::ReadPage, Self::Write, Self::WriteBatch, Self::Delete];

    /// Returns whether the operation modifies data.
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Read | Self::ReadPage)
    }
}

/// What must be remembered about a command to route it and to validate its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation {
    /// The index of the service in the workload.
    pub service_index: usize,
    /// The kind of command.
    pub kind: OperationKind,
    /// The index of the key in the service. Index 0 is the most frequent.
    pub key_index: u64,
    /// The slot of the command's keys.
    pub slot: Slot,
    /// The first field, or the first preloaded member.
    pub(super) element_index: u32,
    /// The number of fields or members written.
    pub(super) element_count: u32,
    /// Whether all preloaded data of the key is known to be present.
    pub(super) must_exist: bool,
}

impl Operation {
    /// Returns whether the operation modifies data.
    pub fn is_write(&self) -> bool {
        self.kind.is_write()
    }
}

/// A deterministic stream of operations with Poisson arrivals.
#[derive(Clone, Debug)]
pub struct Generator {
    services: Vec<(Service, Zipf)>,
    /// Every (service, kind) with a positive probability, with the cumulative probability up to it.
    choices: Vec<(f64, usize, OperationKind)>,
    mean_interarrival_ns: f64,
    preload_time: Option<WallTime>,
    last_score: u64,
    random: Random,
}

impl Generator {
    /// Creates the stream `stream_index` of a validated `workload`, with arrivals at `rate_ops_per_s`.
    ///
    /// `preload_time` is the time at which a finished preload began. With it, a missing key, field or member
    /// is a wrong reply unless the workload deletes data or the key may have expired.
    pub fn new(
        workload: &Workload,
        stream_index: u64,
        rate_ops_per_s: f64,
        preload_time: Option<WallTime>,
    ) -> Self {
        assert!(rate_ops_per_s > 0.0, "rate_ops_per_s must be positive, but is {rate_ops_per_s}");
        let total_share: f64 = workload.services.iter().map(|service| service.share).sum();
        let mut choices = Vec::new();
        let mut cumulative_probability = 0.0;
        for (service_index, service) in workload.services.iter().enumerate() {
            let weights = service.operations.to_array();
            let scale = service.share / total_share / weights.iter().sum::<f64>();
            for (kind, weight) in OperationKind::ALL.into_iter().zip(weights) {
                if weight * scale > 0.0 {
                    cumulative_probability += weight * scale;
                    choices.push((cumulative_probability, service_index, kind));
                }
            }
        }
        let create_sampler =
            |service: &Service| (service.clone(), Zipf::new(service.key_count, service.zipf_theta));
        Self {
            services: workload.services.iter().map(create_sampler).collect(),
            choices,
            mean_interarrival_ns: 1e9 / rate_ops_per_s,
            preload_time,
            last_score: 0,
            random: Random::new(Random::new(workload.seed).draw_u64() ^ stream_index).fork_stream(),
        }
    }

    /// Returns the exponentially distributed time between two arrivals.
    #[inline]
    pub fn draw_interarrival(&mut self) -> Duration {
        let scale = -libm::log(1.0 - draw_fraction(&mut self.random));
        Duration::from_nanos((scale * self.mean_interarrival_ns + 0.5) as u64)
    }

    /// Appends the next command to `output` as a RESP array. `now` dates new members of sorted sets.
    pub fn generate_operation(&mut self, now: WallTime, output: &mut Vec<u8>) -> Operation {
        let fraction = draw_fraction(&mut self.random);
        let choice_index = self.choices.iter().filter(|choice| choice.0 <= fraction).count();
        let (_, service_index, kind) = self.choices[choice_index.min(self.choices.len() - 1)];
        let (service, zipf) = &self.services[service_index];
        let element_count = match (kind, service.data_type) {
            (OperationKind::WriteBatch, DataType::Hash) => service.batch_size.min(service.elements_per_key),
            (OperationKind::WriteBatch, _) => service.batch_size,
            _ => 1,
        };
        let is_unexpired = |preload_time: WallTime| {
            service.ttl_s.is_none_or(|ttl| now + EXPIRY_MARGIN_MS < preload_time + ttl * 1000)
        };
        let mut operation = Operation {
            service_index,
            kind,
            key_index: zipf.draw_index(&mut self.random),
            slot: 0,
            element_index: self.random.draw_below(service.elements_per_key.into()) as u32,
            element_count,
            must_exist: service.operations.delete == 0.0 && self.preload_time.is_some_and(is_unexpired),
        };
        let mut first_score = 0;
        if service.data_type == DataType::SortedSet && kind.is_write() {
            // Scores are microseconds. The random part keeps the members of concurrent streams distinct.
            first_score = (now * 1000 + self.random.draw_below(1000))
                .max(self.last_score + 1)
                .max(u64::from(service.elements_per_key) + 1);
            self.last_score = first_score + u64::from(element_count) - 1;
        }
        let mut writer = CommandWriter { service, random: &mut self.random, output, slot: 0 };
        writer.write_command(&operation, first_score);
        operation.slot = writer.slot;
        operation
    }
}

/// Writes every key of a workload once. Several preloaders divide the keys among themselves.
#[derive(Clone, Debug)]
pub struct Preloader {
    services: Vec<Service>,
    stream_index: u64,
    stream_count: u64,
    service_index: usize,
    key_index: u64,
    element_index: u32,
    random: Random,
}

impl Preloader {
    /// Creates the preloader for the keys whose index is `stream_index` modulo `stream_count`.
    pub fn new(workload: &Workload, stream_index: u64, stream_count: u64) -> Self {
        assert!(stream_index < stream_count, "stream_index {stream_index} is not below {stream_count}");
        Self {
            services: workload.services.clone(),
            stream_index,
            stream_count,
            service_index: 0,
            key_index: stream_index,
            element_index: 0,
            random: Random::new(workload.seed ^ stream_index).fork_stream(),
        }
    }

    /// Returns the number of operations that all preloaders of `workload` generate together.
    pub fn count_operations(workload: &Workload) -> u64 {
        let count_service_operations = |service: &Service| {
            let (element_count, batch_size) = get_preload_shape(service);
            service.key_count.saturating_mul(element_count.div_ceil(batch_size).into())
        };
        workload.services.iter().map(count_service_operations).fold(0, u64::saturating_add)
    }

    /// Appends the next command to `output` as a RESP array, or returns `None` when none is left.
    pub fn generate_operation(&mut self, output: &mut Vec<u8>) -> Option<Operation> {
        while self.key_index >= self.services.get(self.service_index)?.key_count {
            self.service_index += 1;
            self.key_index = self.stream_index;
        }
        let service = &self.services[self.service_index];
        let (element_count, batch_size) = get_preload_shape(service);
        let is_string = service.data_type == DataType::String;
        let mut operation = Operation {
            service_index: self.service_index,
            kind: if is_string { OperationKind::Write } else { OperationKind::WriteBatch },
            key_index: self.key_index,
            slot: 0,
            element_index: self.element_index,
            element_count: batch_size.min(element_count - self.element_index),
            must_exist: false,
        };
        let mut writer = CommandWriter { service, random: &mut self.random, output, slot: 0 };
        writer.write_command(&operation, u64::from(self.element_index) + 1);
        operation.slot = writer.slot;
        self.element_index += operation.element_count;
        if self.element_index == element_count {
            self.element_index = 0;
            self.key_index += self.stream_count;
        }
        Some(operation)
    }
}

/// Returns the number of elements to preload per key, and per command.
fn get_preload_shape(service: &Service) -> (u32, u32) {
    match service.data_type {
        DataType::String => (1, 1),
        DataType::Stream => (service.elements_per_key, 1),
        _ => (service.elements_per_key, service.get_max_batch_size().min(MAX_PRELOAD_BATCH_SIZE)),
    }
}

/// Encodes one command.
struct CommandWriter<'a> {
    service: &'a Service,
    random: &'a mut Random,
    output: &'a mut Vec<u8>,
    /// The slot of the first key written.
    slot: Slot,
}

impl CommandWriter<'_> {
    fn write_command(&mut self, operation: &Operation, first_score: u64) {
        match self.service.data_type {
            DataType::String => self.write_string_command(operation),
            DataType::Hash => self.write_hash_command(operation),
            DataType::SortedSet => self.write_sorted_set_command(operation, first_score),
            DataType::Stream => {
                self.begin_command(b"XADD", operation.key_index, 3);
                write_bulk(self.output, &[b"*"]);
                self.write_field(0);
                self.write_random_value(operation.key_index, 0);
            }
        }
    }

    fn write_string_command(&mut self, operation: &Operation) {
        let key_index = operation.key_index;
        match operation.kind {
            OperationKind::Read => self.begin_command(b"GET", key_index, 0),
            OperationKind::Delete => self.begin_command(b"DEL", key_index, 0),
            OperationKind::Write => {
                self.begin_command(b"SET", key_index, if self.service.ttl_s.is_some() { 3 } else { 1 });
                self.write_random_value(key_index, 0);
                if let Some(ttl) = self.service.ttl_s {
                    write_bulk(self.output, &[b"EX"]);
                    write_number(self.output, ttl);
                }
            }
            OperationKind::ReadPage => {
                let Range { start, end } = self.service.get_batch_range(key_index);
                self.begin_command(b"MGET", start, (end - start - 1) as usize);
                (start + 1..end).for_each(|index| self.write_key(index));
            }
            OperationKind::WriteBatch => {
                let Range { start, end } = self.service.get_batch_range(key_index);
                self.begin_command(b"MSET", start, (end - start) as usize * 2 - 1);
                self.write_random_value(start, 0);
                for index in start + 1..end {
                    self.write_key(index);
                    self.write_random_value(index, 0);
                }
            }
        }
    }

    fn write_hash_command(&mut self, operation: &Operation) {
        let key_index = operation.key_index;
        match operation.kind {
            OperationKind::ReadPage => self.begin_command(b"HGETALL", key_index, 0),
            OperationKind::Read | OperationKind::Delete => {
                self.begin_command(if operation.is_write() { b"HDEL" } else { b"HGET" }, key_index, 1);
                self.write_field(operation.element_index);
            }
            OperationKind::Write | OperationKind::WriteBatch => {
                self.begin_command(b"HSET", key_index, operation.element_count as usize * 2);
                for offset in 0..u64::from(operation.element_count) {
                    let field_count = u64::from(self.service.elements_per_key);
                    let field_index = ((u64::from(operation.element_index) + offset) % field_count) as u32;
                    self.write_field(field_index);
                    self.write_random_value(key_index, field_index);
                }
            }
        }
    }

    fn write_sorted_set_command(&mut self, operation: &Operation, first_score: u64) {
        let key_index = operation.key_index;
        match operation.kind {
            OperationKind::Read => {
                self.begin_command(b"ZSCORE", key_index, 1);
                self.write_member(key_index, u64::from(operation.element_index) + 1);
            }
            OperationKind::ReadPage => {
                self.begin_command(b"ZREVRANGE", key_index, 2);
                write_number(self.output, 0);
                write_number(self.output, u64::from(self.service.page_size) - 1);
            }
            // The removal is by rank, because no generator knows which members the others have removed.
            OperationKind::Delete => {
                self.begin_command(b"ZREMRANGEBYRANK", key_index, 2);
                write_number(self.output, 0);
                write_number(self.output, 0);
            }
            OperationKind::Write | OperationKind::WriteBatch => {
                self.begin_command(b"ZADD", key_index, operation.element_count as usize * 2);
                for score in first_score..first_score + u64::from(operation.element_count) {
                    write_number(self.output, score);
                    self.write_member(key_index, score);
                }
            }
        }
    }

    /// Writes the name and the first key of a command with `remaining_count` further arguments.
    #[inline]
    fn begin_command(&mut self, name: &[u8], key_index: u64, remaining_count: usize) {
        write_header(self.output, b'*', 2 + remaining_count);
        write_bulk(self.output, &[name]);
        self.write_key(key_index);
        let line = &self.output[..self.output.len() - 2];
        let key = line.rsplit(|&byte| byte == b'\n').next().unwrap_or(line);
        self.slot = compute_slot(key);
    }

    /// Writes [`KEY_PREFIX`], and `name:index`, or `{name:batch}:index` for strings that are accessed in batches.
    #[inline]
    fn write_key(&mut self, key_index: u64) {
        let (mut index_buffer, mut batch_buffer) = (itoa::Buffer::new(), itoa::Buffer::new());
        let (name, index) = (self.service.name.as_bytes(), index_buffer.format(key_index).as_bytes());
        if self.service.data_type == DataType::String && self.service.batch_size > 1 {
            let batch = batch_buffer.format(key_index / u64::from(self.service.batch_size)).as_bytes();
            write_bulk(self.output, &[KEY_PREFIX.as_bytes(), b"{", name, b":", batch, b"}:", index]);
        } else {
            write_bulk(self.output, &[KEY_PREFIX.as_bytes(), name, b":", index]);
        }
    }

    fn write_field(&mut self, field_index: u32) {
        write_bulk(self.output, &[b"f", itoa::Buffer::new().format(field_index).as_bytes()]);
    }

    fn write_random_value(&mut self, key_index: u64, field_index: u32) {
        let [min_bytes, max_bytes] = self.service.value_bytes;
        let length = self.random.draw_between(min_bytes.into(), max_bytes.into()) as usize;
        let owner = Owner::new(&self.service.name, key_index, field_index);
        write_value(self.output, Layout::Value, owner, length, self.random.draw_u64());
    }

    /// Writes the member with `score`. It is a function of the key and the score, so `ZSCORE` can name it.
    fn write_member(&mut self, key_index: u64, score: u64) {
        let [min_bytes, max_bytes] = self.service.value_bytes;
        let owner = Owner::new(&self.service.name, key_index, 0);
        let length = Random::new(!owner.0 ^ score).draw_between(min_bytes.into(), max_bytes.into()) as usize;
        write_value(self.output, Layout::Member, owner, length, score);
    }
}
