//! Redis's serialization: RDB files, and the payloads of `DUMP` and `RESTORE`.
//!
//! All input is untrusted. No declared length or count sizes an allocation, except that of a compressed string,
//! which is first checked against the compressed size and the caller's limit. See `journal/import.md`.

mod file;
mod packed;
mod payload;
mod reader;
mod stream;
mod stream_encoding;
mod template;
mod value;

use std::borrow::Cow;

use crc::{CRC_64_REDIS, Crc, Table};

pub use file::{Entry, FileReader, Record};
pub use payload::{PayloadWriter, decode_payload};
pub use stream::{
    ConsumerTimes, Delivery, GroupPosition, StreamConsumer, StreamCounters, StreamGroup, StreamId,
    StreamValue,
};

static CHECKSUM: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);

/// A string, which borrows from the input if that holds it verbatim.
pub type Bytes<'a> = Cow<'a, [u8]>;

/// The value of one key. A collection may be empty or repeat a member; no score is NaN.
#[derive(Clone, Debug, PartialEq)]
pub enum Value<'a> {
    /// A string.
    String(Bytes<'a>),
    /// The items from left to right.
    List(Vec<Bytes<'a>>),
    /// The members.
    Set(Vec<Bytes<'a>>),
    /// The fields with their values.
    Hash(Vec<(Bytes<'a>, Bytes<'a>)>),
    /// The fields with their values and their deadlines in Unix milliseconds. At least one has a deadline.
    ExpiringHash(Vec<(Bytes<'a>, Bytes<'a>, Option<u64>)>),
    /// The members with their scores.
    SortedSet(Vec<(Bytes<'a>, f64)>),
    /// The entries, counters and groups.
    Stream(StreamValue<'a>),
    /// A well-formed value of the named type, which RushKV cannot store.
    Unsupported(&'static str),
}

/// Why input cannot be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The input is truncated.
    #[error("the data ends too early")]
    Truncated,
    /// The input violates the format in the named way.
    #[error("{0}")]
    Malformed(&'static str),
    /// The checksum does not match.
    #[error("the checksum is wrong")]
    WrongChecksum,
    /// A type or an opcode is unknown, so its size is too.
    #[error("the type or opcode {0} is unknown")]
    UnknownType(u8),
    /// The decoded value would exceed the limit, in bytes, that the caller has set.
    #[error("the decoded value exceeds the limit of {0} bytes")]
    TooLarge(usize),
    /// A stream has a string of this length, which no payload can hold safely.
    #[error(
        "a field or value has exactly {0} bytes, and each encoding of that length aborts some versions of Redis and Valkey"
    )]
    UnportableString(usize),
}

type Result<T> = std::result::Result<T, Error>;
