//! The workload file and its validation.

use serde::{Deserialize, Serialize};

use super::value::STAMP_BYTES;

const MAX_VALUE_BYTES: u32 = 8 << 20;
const MAX_MEMBER_BYTES: u32 = 64 << 10;
const MAX_COMMAND_BYTES: u64 = 32 << 20;
/// An upper bound on the key, field, score and framing that accompany one value in a command.
const ELEMENT_OVERHEAD_BYTES: u64 = 160;
const MAX_NAME_BYTES: usize = 64;
const MAX_KEY_COUNT: u64 = 1 << 40;
const MAX_TTL_SECONDS: u64 = 1 << 32;

/// A traffic mix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// A label for reports.
    pub name: String,
    /// Determines every operation and arrival time.
    pub seed: u64,
    /// The default arrival rate.
    pub rate_ops_per_s: u64,
    /// The default duration.
    pub duration_s: u64,
    /// The key spaces.
    pub services: Vec<Service>,
    /// Must be empty: faults are injected by `rushkv chaos`, the simulator or the operator.
    #[serde(default)]
    pub faults: Vec<serde_json::Value>,
}

/// One key space and the operations on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    /// The prefix of the service's keys.
    pub name: String,
    /// The type of every key.
    #[serde(rename = "type")]
    pub data_type: DataType,
    /// The fraction of all operations. The shares of a workload sum to 1.
    pub share: f64,
    /// The number of keys.
    pub key_count: u64,
    /// The exponent of the Zipf distribution over keys; 0 is uniform.
    pub zipf_theta: f64,
    /// The fields of a hash, or the preloaded members of a sorted set.
    pub elements_per_key: u32,
    /// The inclusive range of the length of a value or member.
    pub value_bytes: [u32; 2],
    /// The expiry that `SET` attaches. Only for strings.
    pub ttl_s: Option<u64>,
    /// The keys, fields or members in a batch.
    pub batch_size: u32,
    /// The members in a page of a sorted set.
    pub page_size: u32,
    /// The relative frequency of each operation.
    pub operations: OperationWeights,
}

/// The Redis type of a service's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DataType {
    /// A string.
    String,
    /// A hash.
    Hash,
    /// A sorted set.
    SortedSet,
    /// A stream. It has only the operation `write`.
    Stream,
}

/// The weight of each [`OperationKind`](super::OperationKind). An omitted weight is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OperationWeights {
    /// `GET`, `HGET` or `ZSCORE`.
    pub read: f64,
    /// `MGET`, `HGETALL` or `ZREVRANGE`.
    pub read_page: f64,
    /// `SET`, `HSET`, `ZADD` or `XADD`.
    pub write: f64,
    /// `MSET`, or `HSET` or `ZADD` of several elements.
    pub write_batch: f64,
    /// `DEL`, `HDEL` or `ZREMRANGEBYRANK` of the oldest member.
    pub delete: f64,
}

impl OperationWeights {
    pub(super) fn to_array(self) -> [f64; 5] {
        [self.read, self.read_page, self.write, self.write_batch, self.delete]
    }
}

/// Why a workload file was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid workload: `{key}`: {reason}")]
pub struct WorkloadError {
    /// The path of the offending key, such as `services[0].share`.
    pub key: String,
    /// The violated rule and the value found.
    pub reason: String,
}

/// Returns an error for `$owner.$key` unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $owner:ident.$key:ident, $($rule:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            let reason = format!("must {}, but is {:?}", format_args!($($rule)+), $owner.$key);
            return Err(WorkloadError { key: stringify!($key).to_owned(), reason });
        }
    };
}

impl Workload {
    /// Parses and validates a workload file.
    pub fn parse_json(text: &str) -> Result<Self, WorkloadError> {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let workload: Self = serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
            WorkloadError { key: error.path().to_string(), reason: error.inner().to_string() }
        })?;
        deserializer.end().map_err(|error| WorkloadError { key: ".".into(), reason: error.to_string() })?;
        workload.validate_fields()?;
        Ok(workload)
    }

    /// Checks every rule that the types do not express.
    pub fn validate_fields(&self) -> Result<(), WorkloadError> {
        require!(self.rate_ops_per_s > 0, self.rate_ops_per_s, "be positive");
        require!(self.duration_s > 0, self.duration_s, "be positive");
        require!(self.faults.is_empty(), self.faults, "be empty (use `rushkv chaos` to inject faults)");
        for (index, service) in self.services.iter().enumerate() {
            service.validate_fields(&self.services[..index]).map_err(|error| WorkloadError {
                key: format!("services[{index}].{}", error.key),
                reason: error.reason,
            })?;
        }
        let total_share: f64 = self.services.iter().map(|service| service.share).sum();
        if (total_share - 1.0).abs() > 0.011 {
            let reason = format!("must sum to 1, but sums to {total_share}");
            return Err(WorkloadError { key: "services[].share".into(), reason });
        }
        Ok(())
    }
}

impl Service {
    fn validate_fields(&self, earlier_services: &[Service]) -> Result<(), WorkloadError> {
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
        require!(
            (1..=MAX_NAME_BYTES).contains(&self.name.len()) && self.name.bytes().all(is_name_byte),
            self.name,
            "have 1 to {MAX_NAME_BYTES} letters, digits, `_`, `-` or `.`"
        );
        require!(earlier_services.iter().all(|other| other.name != self.name), self.name, "be unique");
        require!((0.0..=1.0).contains(&self.share), self.share, "be between 0 and 1");
        require!((1..=MAX_KEY_COUNT).contains(&self.key_count), self.key_count, "be 1 to {MAX_KEY_COUNT}");
        require!((0.0..=100.0).contains(&self.zipf_theta), self.zipf_theta, "be between 0 and 100");
        require!(self.elements_per_key > 0, self.elements_per_key, "be positive");
        require!(self.page_size > 0, self.page_size, "be positive");

        let (low, high) = match self.data_type {
            DataType::SortedSet => (STAMP_BYTES as u32 + 1, MAX_MEMBER_BYTES),
            DataType::String | DataType::Hash | DataType::Stream => (1, MAX_VALUE_BYTES),
        };
        let [min_bytes, max_bytes] = self.value_bytes;
        require!(
            low <= min_bytes && min_bytes <= max_bytes && max_bytes <= high,
            self.value_bytes,
            "be [min, max] with {low} <= min <= max <= {high}"
        );
        let max_batch_size = self.get_max_batch_size();
        require!(
            (1..=max_batch_size).contains(&self.batch_size),
            self.batch_size,
            "be 1 to {max_batch_size}"
        );
        if self.data_type == DataType::String {
            let is_valid_ttl = self.ttl_s.is_none_or(|ttl| (1..=MAX_TTL_SECONDS).contains(&ttl));
            require!(is_valid_ttl, self.ttl_s, "be null or 1 to {MAX_TTL_SECONDS}");
        } else {
            require!(self.ttl_s.is_none(), self.ttl_s, "be null unless `type` is \"string\"");
        }
        let weights = self.operations.to_array();
        let total_weight: f64 = weights.iter().sum();
        require!(
            weights.iter().all(|&weight| weight >= 0.0) && total_weight > 0.0 && total_weight.is_finite(),
            self.operations,
            "have non-negative weights with a positive sum"
        );
        let is_supported = self.data_type != DataType::Stream || self.operations.write == total_weight;
        require!(is_supported, self.operations, "have only `write` if `type` is \"stream\"");
        Ok(())
    }

    /// Returns how many of the largest values fit in one command.
    pub(super) fn get_max_batch_size(&self) -> u32 {
        (MAX_COMMAND_BYTES / (u64::from(self.value_bytes[1]) + ELEMENT_OVERHEAD_BYTES)) as u32
    }

    /// Returns the indexes of the string keys that share a hash key with `key_index`.
    pub(super) fn get_batch_range(&self, key_index: u64) -> std::ops::Range<u64> {
        let first_index = key_index - key_index % u64::from(self.batch_size);
        first_index..self.key_count.min(first_index + u64::from(self.batch_size))
    }
}
