//! The format of a log payload: a format version, a flag that clears the partition, the partition state after
//! the write, and the mutations as `rushkv-commands` encodes them.
//!
//! Every part is absolute. So a payload is applied without reading anything, and applying it twice is harmless.

use rushkv_commands::{
    Header, Key, Keyspace, MUTATION_FORMAT_VERSION, Mutation, VERSION_OFFSET_KEY, decode_mutations,
};
use rushkv_types::WallTime;
use rushkv_types::storage::{StorageError, StorageResult};

use crate::layout::build_corruption;

/// The version of the payload format and of the engine layout. A backup never reads its objects, so a new layout
/// also needs a new version of the replica catalog.
const FORMAT_VERSION: u8 = 2;
/// The format that also holds [`PartitionState::version_offset`]. It is written only if that is not 0.
const OFFSET_FORMAT_VERSION: u8 = 3;
/// The same layout, for [`Mode::Inactive`] and [`Mode::Reset`].
const INACTIVE_FORMAT_VERSION: u8 = 4;
const RESET_FORMAT_VERSION: u8 = 5;
const _: () = assert!(MUTATION_FORMAT_VERSION == 1, "a new mutation format needs a new FORMAT_VERSION");

/// Whether a partition serves clients. Only one of a pair of clusters does; see [`rushkv_types::standby`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// It serves clients, and deletes expired keys.
    #[default]
    Active,
    /// It changes only by the writes of a transfer.
    Inactive,
    /// The same, and a payload that clears the partition also deletes the hidden keys.
    Reset,
    /// The cache is still being opened. No payload has this mode.
    Unknown,
}

/// The replicated values that describe a whole partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PartitionState {
    /// The partition time.
    pub time: WallTime,
    /// The number of user keys, including expired keys that have not been deleted.
    pub key_count: u64,
    /// The number of user keys that have an expiry, or a field with one.
    pub expiring_key_count: u64,
    /// The number of hidden keys.
    pub hidden_key_count: u64,
    /// See [`rushkv_commands::Environment::version_offset`].
    pub version_offset: u64,
    pub mode: Mode,
}

impl PartitionState {
    /// Adds `sign` to the counts that include `key`, whose header is `header`. A new header may also set the version offset.
    pub fn count_header(&mut self, key: Key<'_>, header: &Header<'_>, sign: i64) {
        let add_sign =
            |count: &mut u64| *count = count.checked_add_signed(sign).expect("key counts are exact");
        if key.keyspace == Keyspace::Hidden {
            if sign > 0 && key == VERSION_OFFSET_KEY {
                self.version_offset = header.version.0;
            }
            return add_sign(&mut self.hidden_key_count);
        }
        add_sign(&mut self.key_count);
        if header.get_next_deadline().is_some() {
            add_sign(&mut self.expiring_key_count);
        }
    }

    /// Returns the number of keys in `keyspace` that the sweep may have to delete.
    pub fn get_expiring_count(&self, keyspace: Keyspace) -> u64 {
        if keyspace == Keyspace::User { self.expiring_key_count } else { self.hidden_key_count }
    }

    /// Returns the engine value of the state, which is a payload without mutations.
    pub fn encode_value(self) -> Vec<u8> {
        Payload { state: self, clears_partition: false, mutations: &[] }.encode_payload()
    }
}

/// A decoded payload.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Payload<'a> {
    pub state: PartitionState,
    /// All user keys are deleted before the mutations.
    pub clears_partition: bool,
    pub mutations: &'a [u8],
}

type Prefix = (u8, bool, [u64; 4]);
const MAX_PREFIX_BYTES: usize = 52;

/// Iterates over the mutations of a log `entry`, or returns `None` if it is a fragment.
pub fn iter_entry_mutations(entry: &[u8]) -> Option<impl Iterator<Item = rushkv_commands::Mutation<'_>>> {
    let mutations = Payload::decode_payload(entry).ok()?.iter_mutations();
    Some(mutations.map(|mutation| mutation.expect("the store encoded the mutation")))
}

impl<'a> Payload<'a> {
    /// Returns the keyspaces whose keys are all deleted before the mutations.
    #[inline]
    pub fn get_cleared_keyspaces(&self) -> &'static [Keyspace] {
        match (self.clears_partition, self.state.mode) {
            (false, _) => &[],
            (true, Mode::Reset) => &[Keyspace::User, Keyspace::Hidden],
            (true, _) => &[Keyspace::User],
        }
    }

    #[inline]
    pub fn decode_payload(bytes: &'a [u8]) -> StorageResult<Self> {
        let decode_prefix = || match postcard::take_from_bytes::<Prefix>(bytes).ok()? {
            (prefix @ (FORMAT_VERSION, ..), mutations) => Some((prefix, (0, mutations))),
            (prefix @ (OFFSET_FORMAT_VERSION..=RESET_FORMAT_VERSION, ..), rest) => {
                Some((prefix, postcard::take_from_bytes(rest).ok()?))
            }
            _ => None,
        };
        let ((format_version, clears_partition, fields), (version_offset, mutations)) =
            decode_prefix().ok_or_else(|| describe_invalid_payload(bytes))?;
        let [time, key_count, expiring_key_count, hidden_key_count] = fields;
        let mode = match format_version {
            INACTIVE_FORMAT_VERSION => Mode::Inactive,
            RESET_FORMAT_VERSION => Mode::Reset,
            _ => Mode::Active,
        };
        let state =
            PartitionState { time, key_count, expiring_key_count, hidden_key_count, version_offset, mode };
        Ok(Self { state, clears_partition, mutations })
    }

    pub fn encode_payload(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output);
        output
    }

    #[inline]
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        let PartitionState { time, key_count, expiring_key_count, hidden_key_count, version_offset, mode } =
            self.state;
        let fields = [time, key_count, expiring_key_count, hidden_key_count];
        let mut buffer = [0; MAX_PREFIX_BYTES];
        let format_version = match mode {
            Mode::Active if version_offset == 0 => FORMAT_VERSION,
            Mode::Active => OFFSET_FORMAT_VERSION,
            Mode::Inactive => INACTIVE_FORMAT_VERSION,
            Mode::Reset => RESET_FORMAT_VERSION,
            Mode::Unknown => unreachable!("a partition logs nothing before its cache is open"),
        };
        let prefix = match format_version {
            FORMAT_VERSION => {
                postcard::to_slice::<Prefix>(&(FORMAT_VERSION, self.clears_partition, fields), &mut buffer)
            }
            _ => postcard::to_slice(
                &(format_version, self.clears_partition, fields, version_offset),
                &mut buffer,
            ),
        };
        let prefix = prefix.expect("the buffer holds the longest prefix");
        output.reserve_exact(prefix.len() + self.mutations.len());
        output.extend_from_slice(prefix);
        output.extend_from_slice(self.mutations);
    }

    #[inline]
    pub fn iter_mutations(&self) -> impl Iterator<Item = StorageResult<Mutation<'a>>> + use<'a> {
        decode_mutations(self.mutations).map(|mutation| mutation.map_err(|_| build_corruption("a mutation")))
    }
}

#[cold]
fn describe_invalid_payload(bytes: &[u8]) -> StorageError {
    match bytes.first() {
        Some(&version) if !matches!(version, FORMAT_VERSION..=RESET_FORMAT_VERSION) => {
            StorageError::Corrupt(format!(
                "a payload has format version {version}; this build supports {FORMAT_VERSION} to {RESET_FORMAT_VERSION}"
            ))
        }
        _ => build_corruption("a payload"),
    }
}
