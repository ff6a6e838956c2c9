//! What a handler reads and writes.
//!
//! A handler does not see its own mutations. One that may name a key or member twice tracks that itself.

use rushkv_resp::ReplyWriter;
use rushkv_resp::limits::check_limit;
use rushkv_types::{FeatureVersion, Version, WallTime};

use crate::command::Command;
use crate::error::{Failure, Result, WRONG_TYPE, fail_with, refuse_with};
use crate::execute::RequestOptions;
use crate::mutation::{Change, MutationBuffer};
use crate::scripting::{KeyScope, ScriptSlot};
use crate::view::{Header, Key, ObjectType, View};

/// The maximum size of the reply to one request.
pub const MAX_REPLY_BYTES: usize = 64 << 20;

/// The maximum encoded size of the mutations of one request.
pub const MAX_MUTATION_BYTES: usize = 48 << 20;

/// Smaller mutations are reserved only after their request has executed.
const MIN_RESERVED_WRITE_BYTES: usize = 1 << 20;

/// The bytes of a reply or of mutations that are copied in the time of one work unit.
pub(crate) const OUTPUT_BYTES_PER_WORK_UNIT: usize = 128;

/// The inputs of an execution, other than the request and the data.
#[derive(Clone, Copy, Debug, Default)]
pub struct Environment {
    /// The current time, at least `partition_time`. If the request yields mutations, their log entry must
    /// advance partition time to it.
    pub now: WallTime,
    /// The latest time that may be the true one while clocks disagree. A value below `now` has no effect.
    pub latest_wall_time: WallTime,
    /// Further clocks may be about to narrow the interval between those two times, so even a long TTL waits for them.
    pub is_doubt_new: bool,
    /// Only the correction of a clock may narrow that interval, so a timestamp does not wait.
    pub is_doubt_indefinite: bool,
    /// The local clocks may have stopped before the request arrived, so any later deadline may have passed.
    pub is_time_unconfirmed: bool,
    /// The partition time of the view.
    pub partition_time: WallTime,
    /// The version of the request's log entry, if it yields mutations.
    pub next_version: Version,
    /// The amount by which the versions of new writes exceed those of their log entries. Only `RKV.ADVANCE` changes it.
    pub version_offset: u64,
    /// The feature version of the cluster.
    pub feature_version: FeatureVersion,
    /// The seed for commands that choose at random.
    pub seed: u64,
}

impl Environment {
    /// Returns the version that clients see for the request, and that its keys get.
    #[inline]
    pub fn get_write_version(&self) -> Version {
        self.next_version + self.version_offset
    }
}

pub(crate) struct Context<'a> {
    pub(crate) view: &'a dyn View,
    pub(crate) environment: Environment,
    pub(crate) options: &'a RequestOptions<'a>,
    pub(crate) reply: ReplyWriter<'a>,
    /// The offset in the reply buffer at which the reply of the request starts.
    pub(crate) reply_offset: usize,
    pub(crate) mutations: &'a mut MutationBuffer,
    pub(crate) is_write: bool,
    /// The command is a part of a transaction or script.
    pub(crate) is_nested: bool,
    /// Receives the keys that a script uses.
    pub(crate) key_scope: Option<&'a KeyScope>,
    pub(crate) script_slot: ScriptSlot,
}

impl<'a> Context<'a> {
    /// Runs the handler of `command`.
    #[inline]
    pub(crate) fn run_handler(&mut self, command: Command<'_>) -> Result {
        match command.spec.handler {
            Some(handler) => handler(self, command.arguments),
            None => fail_with("ERR Command not allowed inside a transaction"),
        }
    }

    /// Returns the header of `key` unless it is absent or expired.
    ///
    /// An expired key is only treated as absent by a read, and only if partition time has passed its deadline.
    /// Otherwise it has to be deleted first: that logs the time, and removes elements that a write would revive.
    /// Expired fields are always deleted first.
    #[inline]
    pub(crate) fn get_header(&self, key: &[u8]) -> Result<Option<Header<'a>>> {
        match self.view.get_header(Key::from_user(key))? {
            Some(header) if self.environment.has_passed(header.get_next_deadline())? => {
                let is_absent = !self.is_write && header.is_expired(self.environment.partition_time);
                if is_absent { Ok(None) } else { Err(Failure::ExpiredKey) }
            }
            Some(header) if header.is_hash_without_members() => Err(Failure::DamagedHash),
            header => Ok(header),
        }
    }

    /// Like `get_header`, for a write that replaces `key` whether it exists or not. Its deadline may be doubtful.
    #[inline]
    pub(crate) fn get_replaced_header(&self, key: &[u8]) -> Result<Option<Header<'a>>> {
        match self.view.get_header(Key::from_user(key))? {
            Some(header) if header.is_expired(self.environment.now) => Err(Failure::ExpiredKey),
            Some(header) if header.is_hash_without_members() => Err(Failure::DamagedHash),
            header => Ok(header),
        }
    }

    /// Like `get_header`, but fails unless the key has the type `expected_type`.
    #[inline]
    pub(crate) fn get_typed_header(
        &self,
        key: &[u8],
        expected_type: ObjectType,
    ) -> Result<Option<Header<'a>>> {
        match self.get_header(key)? {
            Some(header) if header.object_type != expected_type => fail_with(WRONG_TYPE),
            header => Ok(header),
        }
    }

    /// Stores `header` with the version of this request.
    #[inline]
    pub(crate) fn put_header(&mut self, key: Key<'_>, header: Header<'_>) {
        self.mutations.push_change(
            key,
            Change::PutHeader(Header { version: self.environment.get_write_version(), ..header }),
        );
    }

    /// Stores a string in `key`, which must have no elements.
    #[inline]
    pub(crate) fn put_string(&mut self, key: Key<'_>, value: &[u8], expires_at: Option<WallTime>) {
        self.put_header(
            key,
            Header {
                object_type: ObjectType::String,
                expires_at,
                version: Version::NONE,
                member_count: 0,
                value,
            },
        );
    }

    /// Discards the value of `key`, including the items that blocking pops may return. `header` is `None` if it is absent.
    pub(crate) fn delete_key(&mut self, key: &[u8], header: Option<Header<'_>>) -> Result {
        header.inspect(|header| self.mutations.push_key_deletion(Key::from_user(key), header));
        self.cancel_item_returns(key)
    }

    /// Refuses the command before the upgrade is finalized, because release 0.3.0 cannot store `subject`.
    pub(crate) fn require_feature_version(&self, subject: &str) -> Result {
        match self.environment.feature_version >= FeatureVersion::V1 {
            true => Ok(()),
            false => refuse_with(format!(
                "ERR {subject} needs feature version 1; run `rushkv admin upgrade finalize`"
            )),
        }
    }

    /// Fails if the output of the request is over a limit, or must wait for memory. Every loop whose output is not bounded by the size
    /// of the request calls it.
    #[inline]
    pub(crate) fn check_output_size(&self) -> Result {
        check_output_size(&self.reply.buffer[self.reply_offset..], self.mutations)?;
        self.reserve_mutations(0)
    }

    /// Fails if the mutations so far and `byte_count` further bytes must wait for memory.
    #[inline]
    pub(crate) fn reserve_mutations(&self, byte_count: usize) -> Result {
        match self.mutations.as_bytes().len() + byte_count {
            ..MIN_RESERVED_WRITE_BYTES => Ok(()),
            byte_count => Ok(self.view.reserve_write(byte_count)?),
        }
    }
}

#[inline]
pub(crate) fn check_output_size(reply: &[u8], mutations: &MutationBuffer) -> Result {
    check_limit("reply", reply.len(), MAX_REPLY_BYTES).map_err(Failure::Oversized)?;
    check_limit("write", mutations.count_limited_bytes() + mutations.publication_bytes, MAX_MUTATION_BYTES)
        .map_err(Failure::Oversized)
}
