//! The recorded history and its file format.

use std::fmt;
use std::io::{self, BufRead, Write};
use std::ops::Range;

use rushkv_types::{PartitionId, Slot, Version, compute_slot, get_partition};
use serde::{Deserialize, Serialize};

use super::command::{Command, replace_script_digest};
use super::payload::{describe_payload, encode_payload, parse_payload};
use crate::wire::{Token, read_token, write_bulk, write_header};

/// The first line of a history file. Each further line is one [`Operation`] in JSON.
const FILE_HEADER: &str = r#"{"format":"rushkv-history","version":1}"#;
/// The errors with which a server promises that a request was not applied, and never will be.
const REFUSAL_CODES: [&str; 9] =
    ["MOVED", "ASK", "TRYAGAIN", "TIMEDOUT", "CLUSTERDOWN", "LOADING", "NOSCRIPT", "OOM", "OVERLOADED"];
/// The errors that leave open whether a request was applied.
const UNCERTAIN_CODES: [&str; 2] = ["UNCERTAIN", "EXPIRED"];
const MAX_REPLY_DEPTH: usize = 8;

/// Nanoseconds on the reference clock that all recorders of one history share.
pub type Timestamp = u64;

/// What a client sends. A command is its arguments joined by spaces; no argument contains a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Request {
    /// One command.
    Command(String),
    /// The commands between `MULTI` and `EXEC`. A first element `WATCH key version` is not a command: it
    /// makes the transaction conditional (see [`Request::get_watch`] and [`Request::get_connection_watch`]).
    Transaction(Vec<String>),
}

impl Request {
    /// Returns the commands, without `MULTI` and `EXEC`.
    pub fn get_commands(&self) -> &[String] {
        match self {
            Self::Command(command) => std::slice::from_ref(command),
            Self::Transaction(commands) => commands,
        }
    }

    /// Returns whether the commands must be sent as a transaction.
    pub fn is_transaction(&self) -> bool {
        matches!(self, Self::Transaction(_))
    }

    /// Returns the key that the transaction watches, and the version that the key must have.
    pub fn get_watch(&self) -> Option<(&str, Version)> {
        let (key, version) = self.split_watch()?;
        Some((key, version.parse().ok()?))
    }

    /// Returns the arguments of `WATCH key id`, where `id` is unique in the history and is no number. As a command, it
    /// stands for `WATCH key`. A transaction that starts with it must be the next one on the same connection.
    pub fn get_connection_watch(&self) -> Option<(&str, &str)> {
        self.split_watch().filter(|_| self.get_watch().is_none())
    }

    fn split_watch(&self) -> Option<(&str, &str)> {
        self.get_commands().first()?.strip_prefix("WATCH ")?.split_once(' ')
    }

    /// Returns whether any command may modify data.
    pub fn is_write(&self) -> bool {
        self.get_commands().iter().any(|command| Command::parse_text(command).is_write())
    }

    /// Returns the `EVAL` that a client sends when this `EVALSHA` gets `NOSCRIPT`.
    pub fn build_script_fallback(&self) -> Option<Self> {
        let Self::Command(command) = self else { return None };
        replace_script_digest(command).map(Self::Command)
    }

    /// Returns the first key. All keys of a request have the same hash key.
    pub fn get_first_key(&self) -> &str {
        let Some(command) = self.get_commands().first() else { return "" };
        let mut words = command.split(' ');
        let skipped_count = match words.next() {
            Some("EVAL" | "EVALSHA" | "EVAL_RO" | "EVALSHA_RO" | "BLMPOP" | "BZMPOP") => 2,
            Some("LMPOP" | "XGROUP") => 1,
            Some("XREAD" | "XREADGROUP") => return words.nth_back(1).unwrap_or(""),
            _ => 0,
        };
        words.nth(skipped_count).unwrap_or("")
    }

    /// Returns the slot of the request's keys.
    pub fn compute_slot(&self) -> Slot {
        compute_slot(self.get_first_key().as_bytes())
    }

    /// Returns the partition whose primary must receive the request.
    pub fn compute_partition(&self, partition_count: u32) -> PartitionId {
        match (self, self.get_first_key().parse()) {
            (Self::Command(command), Ok(partition)) if command.starts_with("RKV.PARTITION ") => partition,
            _ => get_partition(self.compute_slot(), partition_count),
        }
    }

    /// Appends each command to `output` as a RESP array, without `WATCH`, `MULTI` and `EXEC`.
    pub fn encode_commands(&self, output: &mut Vec<u8>) {
        for command in &self.get_commands()[usize::from(self.split_watch().is_some())..] {
            Self::encode_command(command, output);
        }
    }

    /// Appends `command` to `output` as a RESP array. The text form of a payload becomes binary.
    pub fn encode_command(command: &str, output: &mut Vec<u8>) {
        write_header(output, b'*', command.split(' ').count());
        for argument in command.split(' ') {
            let payload = parse_payload(argument).map(|value| encode_payload(&value));
            write_bulk(output, &[payload.as_deref().unwrap_or(argument.as_bytes())]);
        }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Command(command) => formatter.write_str(command),
            Self::Transaction(commands) => write!(formatter, "MULTI; {}; EXEC", commands.join("; ")),
        }
    }
}

/// A reply in the shape of RESP2: a map is a flat array, and a double is text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Reply {
    /// A null string or array.
    Null,
    /// An integer.
    Integer(i64),
    /// A simple or bulk string, with unprintable bytes escaped. A payload of `DUMP` is in its text form.
    Text(String),
    /// An array, set or map.
    Array(Vec<Reply>),
    /// An error.
    Error {
        /// The error code and message.
        error: String,
    },
}

impl Reply {
    /// Removes one RESP2 or RESP3 reply from the front of `input`. Returns `None` if it is incomplete or
    /// malformed.
    pub fn read_reply(input: &mut &[u8]) -> Option<Self> {
        Self::read_nested_reply(input, MAX_REPLY_DEPTH)
    }

    fn read_nested_reply(input: &mut &[u8], max_depth: usize) -> Option<Self> {
        Some(match read_token(input)? {
            Token::Null => Self::Null,
            Token::Integer(number) => Self::Integer(number),
            Token::Status(bytes) | Token::Bulk(bytes) => {
                Self::Text(describe_payload(bytes).unwrap_or_else(|| bytes.escape_ascii().to_string()))
            }
            Token::Error(bytes) => Self::Error { error: String::from_utf8_lossy(bytes).into_owned() },
            Token::Array(length) => {
                let max_depth = max_depth.checked_sub(1)?;
                let elements = (0..length).map(|_| Self::read_nested_reply(input, max_depth));
                Self::Array(elements.collect::<Option<_>>()?)
            }
        })
    }

    /// Returns the first word of an error.
    pub fn get_error_code(&self) -> Option<&str> {
        match self {
            Self::Error { error } => error.split(' ').next(),
            _ => None,
        }
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

/// What a client learned about a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The request was executed exactly once.
    Completed {
        /// The reply; for a transaction, the reply to `EXEC`.
        reply: Reply,
        /// The version of the write, if the native protocol reported one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        version: Option<Version>,
    },
    /// The request was not applied, and never will be.
    Failed,
    /// The request takes effect at most once, at any time after its invocation.
    Uncertain,
}

impl Outcome {
    /// Classifies the `reply` to a request that was sent once, or by a client that retries exactly once.
    /// `version` is the version of the write, or 0.
    pub fn from_reply(reply: Reply, version: Version) -> Self {
        match reply.get_error_code() {
            Some(code) if REFUSAL_CODES.contains(&code) => Self::Failed,
            Some(code) if UNCERTAIN_CODES.contains(&code) => Self::Uncertain,
            _ => Self::Completed { reply, version: (version != Version::NONE).then_some(version) },
        }
    }

    /// Like [`Outcome::from_reply`] for RESP bytes. Malformed bytes yield a reply that fails the check.
    pub fn from_resp(bytes: &[u8], version: Version) -> Self {
        let mut input = bytes;
        let reply = Reply::read_reply(&mut input).filter(|_| input.is_empty());
        let describe_bytes = || Reply::Error { error: format!("MALFORMED {}", bytes.escape_ascii()) };
        Self::from_reply(reply.unwrap_or_else(describe_bytes), version)
    }
}

/// One request and its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// The client that sent the request. Used only in reports.
    pub client: u64,
    /// A time before the first byte of the request was sent.
    pub invoked_at: Timestamp,
    /// A time after the outcome was known. Equal to `invoked_at` while the operation is in progress.
    pub completed_at: Timestamp,
    /// The position in a pipeline. The operations of one client that have a position and the same `invoked_at`
    /// were sent on one connection, and must take effect in this order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pipeline_index: Option<u32>,
    /// The request.
    pub request: Request,
    /// The outcome. `Uncertain` while the operation is in progress.
    pub outcome: Outcome,
}

impl Operation {
    /// Returns the version of the log entry that this operation created. A repeated `RKV.ONCE` reports the
    /// version of another operation, so that command is left out.
    pub fn get_write_version(&self) -> Option<Version> {
        match (&self.outcome, &self.request) {
            (_, Request::Command(command)) if command.starts_with("RKV.ONCE ") => None,
            (Outcome::Completed { version, .. }, _) => *version,
            _ => None,
        }
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_time =
            |time: Timestamp| format!("{}.{:06}", time / 1_000_000_000, time / 1000 % 1_000_000);
        let (start, end) = (format_time(self.invoked_at), format_time(self.completed_at));
        write!(formatter, "[{start}, {end}] client {}: {} -> ", self.client, self.request)?;
        match &self.outcome {
            Outcome::Completed { reply, version: None } => write!(formatter, "{reply}"),
            Outcome::Completed { reply, version: Some(version) } => {
                write!(formatter, "{reply} (version {version})")
            }
            Outcome::Failed => formatter.write_str("failed"),
            Outcome::Uncertain => formatter.write_str("uncertain"),
        }
    }
}

/// Every request that any client sent to a set of keys that were absent before. The order is irrelevant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The operations.
    pub operations: Vec<Operation>,
}

impl History {
    /// Records that `client` is about to send `request`, and returns the index of the operation.
    pub fn begin_operation(&mut self, client: u64, request: Request, now: Timestamp) -> usize {
        let (invoked_at, completed_at, outcome) = (now, now, Outcome::Uncertain);
        self.operations.push(Operation {
            client,
            invoked_at,
            completed_at,
            pipeline_index: None,
            request,
            outcome,
        });
        self.operations.len() - 1
    }

    /// Records that `client` is about to send `requests` on one connection, and returns their indexes.
    pub fn begin_pipeline(&mut self, client: u64, requests: &[Request], now: Timestamp) -> Range<usize> {
        for (request, pipeline_index) in requests.iter().zip(0..) {
            let index = self.begin_operation(client, request.clone(), now);
            self.operations[index].pipeline_index = (requests.len() > 1).then_some(pipeline_index);
        }
        self.operations.len() - requests.len()..self.operations.len()
    }

    /// Records the `outcome` of the operation at `index`, and returns the operation.
    pub fn complete_operation(&mut self, index: usize, outcome: Outcome, now: Timestamp) -> &Operation {
        let operation = &mut self.operations[index];
        assert!(now >= operation.invoked_at, "operation {index} completes before its invocation");
        operation.outcome = outcome;
        operation.completed_at = now;
        operation
    }

    /// Adds the operations of another recorder.
    pub fn merge_history(&mut self, mut other: History) {
        self.operations.append(&mut other.operations);
    }

    /// Writes the history as JSON lines.
    pub fn write_lines(&self, mut writer: impl Write) -> io::Result<()> {
        writeln!(writer, "{FILE_HEADER}")?;
        for operation in &self.operations {
            serde_json::to_writer(&mut writer, operation)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    }

    /// Reads the output of [`History::write_lines`], or the concatenation of several such outputs.
    pub fn read_lines(reader: impl BufRead) -> io::Result<Self> {
        let mut history = Self::default();
        for (index, line) in reader.lines().enumerate() {
            let line = line?;
            let create_error = |reason: String| {
                io::Error::new(io::ErrorKind::InvalidData, format!("line {}: {reason}", index + 1))
            };
            if line == FILE_HEADER {
                continue;
            } else if index == 0 {
                return Err(create_error(format!("expected the header {FILE_HEADER}")));
            }
            let operation: Operation =
                serde_json::from_str(&line).map_err(|error| create_error(error.to_string()))?;
            if operation.completed_at < operation.invoked_at {
                return Err(create_error("`completed_at` is before `invoked_at`".into()));
            }
            history.operations.push(operation);
        }
        Ok(history)
    }
}
