//! Lets identical reads share one request, as long as no byte of it has left the client.
//!
//! The server then executes the request after all of them were submitted, so its reply is current for each. A request
//! that has been sent may have been executed before a write that a later caller has already seen. See
//! `journal/hot-keys.md`.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rushkv_commands::find_command;
use rushkv_resp::native::Tag;
use rushkv_resp::{ParsedRequest, RequestParser, split_arguments};
use rushkv_types::{Duration, Instant};

use super::calls::{CallIndex, CallState, Phase};
use super::{ClientCore, Request};

const TABLE_SIZE: usize = 512;
/// Larger requests rarely repeat, and are not worth hashing.
const MAX_SHARED_BYTES: usize = 512;
/// A shared request has the deadline and the queue position of its first read. This bounds how much earlier the others can
/// time out, and the gaps between the replies for a hot key whose server has a backlog.
const MAX_SHARED_AGE: Duration = Duration::from_millis(5);

/// The latest read for each remainder of the hash of its commands. Entries may be outdated.
pub(super) struct RecentReads(Box<[(u64, Tag); TABLE_SIZE]>);

impl RecentReads {
    pub fn new() -> Self {
        Self(Box::new([(0, 0); TABLE_SIZE]))
    }

    /// Returns the hash of `request`, or `None` if it is never shared.
    #[inline]
    pub fn compute_hash(request: &Request<'_>) -> Option<u64> {
        let is_candidate = !request.is_write
            && request.commands.len() <= MAX_SHARED_BYTES
            && request.watches.as_bytes().is_empty();
        is_candidate.then(|| FixedState::default().hash_one(request.commands))
    }

    #[inline]
    pub fn record_read(&mut self, hash: u64, tag: Tag) {
        self.0[hash as usize % TABLE_SIZE] = (hash, tag);
    }

    #[inline]
    fn find_tag(&self, hash: u64) -> Option<Tag> {
        let (recorded_hash, tag) = self.0[hash as usize % TABLE_SIZE];
        (recorded_hash == hash).then_some(tag)
    }
}

impl<Token> ClientCore<Token> {
    /// Returns an unsent read whose reply also answers `request`, which has `hash`.
    #[inline]
    pub(super) fn find_shareable_read(
        &self,
        now: Instant,
        request: &Request<'_>,
        hash: u64,
    ) -> Option<CallIndex> {
        let index = self.calls.find_call(self.recent_reads.find_tag(hash)?)?;
        let call = self.calls.get_call(index);
        let is_shareable = self.is_unsent(call)
            && now - self.get_submission_time(call) <= MAX_SHARED_AGE
            && call.request == request.commands
            && match (call.reply_timeout, request.reply_timeout) {
                (Some(timeout), Some(other)) => timeout.abs_diff(other) <= MAX_SHARED_AGE,
                (timeout, other) => timeout == other,
            }
            && (call.slot, call.batch, call.is_write) == (request.slot, request.batch, false)
            && (call.is_resp3, call.is_transaction) == (request.is_resp3, request.is_transaction)
            && (self.calls.count_sharing_reads(index) > 0 || are_commands_repeatable(request.commands));
        is_shareable.then_some(index)
    }

    /// Returns whether no server can have received the call under its current tag. Replies to earlier tags are ignored.
    fn is_unsent(&self, call: &CallState) -> bool {
        !call.was_hedged
            && match call.phase {
                Phase::Sent(_) => self.links[call.server as usize].flush_count == call.flush_count,
                Phase::Unrouted | Phase::Queued | Phase::BackingOff => true,
            }
    }
}

/// Returns whether `commands` are well-formed, and equal data gives them equal replies.
fn are_commands_repeatable(mut commands: &[u8]) -> bool {
    let mut parser = RequestParser::new(MAX_SHARED_BYTES);
    while !commands.is_empty() {
        let Ok(ParsedRequest::Request { length, frame }) = parser.parse_request(commands) else {
            return false;
        };
        if !find_command(split_arguments(&frame)[0]).is_some_and(|spec| spec.is_repeatable_read()) {
            return false;
        }
        commands = &commands[length..];
    }
    true
}
