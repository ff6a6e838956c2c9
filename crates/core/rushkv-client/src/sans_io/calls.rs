//! The table of unfinished calls: a slab whose entries are also linked in submission order.
//!
//! Every call has the same timeout, so the head of the list has the earliest deadline. A tag combines a
//! slab index with a generation that changes at each attempt, which invalidates late replies and leftover
//! queue entries without a search.

use std::collections::BTreeMap;

use rushkv_commands::{Pop, encode_pop_with_receipt};
use rushkv_resp::native::{Batch, Envelope, ReadMode, Tag};
use rushkv_types::{Duration, Epoch, Instant, Slot, Version};

use super::{Request, ServerIndex};
use crate::fence_table::FenceGuard;

/// An index into the slab.
pub(super) type CallIndex = u32;

const NO_CALL: CallIndex = CallIndex::MAX;
/// A finished call's request buffer is reused if it is no larger than this.
const RETAINED_BUFFER_BYTES: usize = 1024;
/// In a server's queue, a call lets this many later ones pass it for each full [`LARGE_CALL_BYTES`] of its size.
const PASSING_CALL_COUNT: u64 = 16 << 10;
pub(super) const LARGE_CALL_BYTES: usize = 256 << 10;
/// A smaller write does not count toward the backlog of its flow, and so needs no update of a map.
const MIN_BACKLOG_CALL_BYTES: usize = 256;

/// What an unfinished call is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Phase {
    /// A route for its partition.
    #[default]
    Unrouted,
    /// A usable connection to `server`.
    Queued,
    /// A reply on the connection to `server` with this generation.
    Sent(u32),
    /// Its retry timer.
    BackingOff,
}

/// The receiver of the result of a call.
pub(super) enum Owner<Token> {
    Caller(Token),
    /// See [`super::fences`].
    Fence,
    /// See [`super::item_returns`].
    Return,
}

/// A read's second attempt, which runs beside the first under the same tag.
#[derive(Clone, Copy)]
pub(super) struct Hedge {
    pub server: ServerIndex,
    /// The generation of the connection to `server`.
    pub generation: u32,
}

/// The state of one call, apart from the caller's token.
#[derive(Default)]
pub(super) struct CallState {
    /// The encoded watches, followed by the commands.
    pub request: Vec<u8>,
    pub watch_bytes: u32,
    pub watch_version: Option<Version>,
    pub batch: Option<Batch>,
    pub slot: Slot,
    pub is_write: bool,
    pub is_transaction: bool,
    pub is_resp3: bool,
    pub reply_timeout: Option<Duration>,
    /// Whether an earlier attempt ended without proof that it was not applied.
    pub is_uncertain: bool,
    /// Whether a server refused the envelope as expired.
    pub was_expired: bool,
    /// Whether the call fails instead of starting another attempt.
    pub is_abandoned: bool,
    /// Whether the call waits for the fence of an earlier write.
    pub is_fenced: bool,
    /// The call is the fence of an uncertain write.
    pub is_fence: bool,
    /// Present for a pop whose items must not be lost.
    pub pop: Option<Pop>,
    /// Delays the new calls of the slot while an abandoned pop or a return is unfinished.
    pub guard: Option<Box<FenceGuard>>,
    pub phase: Phase,
    pub server: ServerIndex,
    /// The epoch of the route that selected `server`.
    pub route_epoch: Epoch,
    pub retry_count: u32,
    pub deadline: Instant,
    /// The number of calls that were submitted before this one, without the unfinished ones of other flows.
    pub submission_index: u64,
    pub flow_id: Option<u64>,
    /// Its part of the backlog of its flow.
    backlog_bytes: usize,
    /// See [`super::Flow::is_continued`].
    is_continued: bool,
    /// Assigned when a write is first routed.
    pub envelope: Option<Envelope>,
    /// Differs from [`ReadMode::Primary`] while `server` is a backup.
    pub read_mode: ReadMode,
    pub hedge: Option<Hedge>,
    pub was_hedged: bool,
    /// Whether the call was sent to `server` because its slot is hot.
    pub is_spread: bool,
    /// Whether no backup can answer the call.
    pub needs_primary: bool,
    /// The `flush_count` of the link to `server` when the call was appended to its output.
    pub flush_count: u64,
}

impl CallState {
    /// Returns whether this is a read that waits for one server, and that another member could answer.
    #[inline]
    pub fn needs_hedge(&self) -> bool {
        !self.needs_primary && self.hedge.is_none() && matches!(self.phase, Phase::Sent(_) | Phase::Queued)
    }

    /// Returns whether this is a pop whose reply has the only copy of its items.
    pub fn has_only_copy(&self) -> bool {
        self.pop.is_some_and(|pop| !pop.has_receipt)
    }

    /// Returns the sort key in a server's queue. Small calls do not wait for a backlog of large ones, and cannot
    /// starve them.
    #[inline]
    pub fn get_queue_position(&self) -> u64 {
        self.submission_index + (self.request.len() / LARGE_CALL_BYTES) as u64 * PASSING_CALL_COUNT
    }
}

struct Entry<Token> {
    call: CallState,
    owner: Option<Owner<Token>>,
    /// The tokens of the identical reads that share the call.
    sharing_tokens: Vec<Token>,
    generation: u32,
    previous: CallIndex,
    next: CallIndex,
}

pub(super) struct CallTable<Token> {
    entries: Vec<Entry<Token>>,
    free_indexes: Vec<CallIndex>,
    oldest: CallIndex,
    newest: CallIndex,
    /// The oldest call that has not been checked for lateness.
    unchecked: CallIndex,
    sharing_count: usize,
    /// The number of calls that the client itself owns.
    internal_count: usize,
    request_bytes: usize,
    /// By flow id. No value is zero.
    backlog_bytes: BTreeMap<u64, usize>,
    submission_count: u64,
}

impl<Token> CallTable<Token> {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            free_indexes: Vec::new(),
            oldest: NO_CALL,
            newest: NO_CALL,
            unchecked: NO_CALL,
            sharing_count: 0,
            internal_count: 0,
            request_bytes: 0,
            backlog_bytes: BTreeMap::new(),
            submission_count: 0,
        }
    }

    pub fn get_call_count(&self) -> usize {
        self.entries.len() - self.free_indexes.len() + self.sharing_count
    }

    /// Returns the number of calls of the caller.
    pub fn get_caller_count(&self) -> usize {
        self.get_call_count() - self.internal_count
    }

    pub fn has_caller(&self, index: CallIndex) -> bool {
        self.get_token(index).is_some()
    }

    /// Returns the caller's data for a call, unless the client itself owns it.
    pub fn get_token(&self, index: CallIndex) -> Option<&Token> {
        match &self.entries[index as usize].owner {
            Some(Owner::Caller(token)) => Some(token),
            _ => None,
        }
    }

    pub fn is_return(&self, index: CallIndex) -> bool {
        matches!(self.entries[index as usize].owner, Some(Owner::Return))
    }

    /// Yields the unfinished calls, oldest first.
    pub fn iter_calls(&self) -> impl Iterator<Item = CallIndex> {
        std::iter::successors(self.get_oldest_call(), |&index| self.get_next_call(index))
    }

    pub fn get_request_bytes(&self) -> usize {
        self.request_bytes
    }

    /// Returns the total size of the other unfinished writes in the flow of the call `index` that have at least [`MIN_BACKLOG_CALL_BYTES`].
    /// Its own size stands for the calls that are about to follow it.
    #[inline]
    pub fn get_backlog_bytes(&self, index: CallIndex) -> usize {
        let call = self.get_call(index);
        let own_bytes = if call.is_continued { 0 } else { call.backlog_bytes };
        call.flow_id.and_then(|id| self.backlog_bytes.get(&id)).map_or(0, |bytes| bytes - own_bytes)
    }

    pub fn insert_call(
        &mut self,
        request: &Request<'_>,
        deadline: Instant,
        owner: Owner<Token>,
    ) -> CallIndex {
        // A batch must not pass its predecessor.
        let flow = request.flow.filter(|_| request.batch.is_none_or(|batch| batch.predecessor.is_none()));
        let passed_count = flow
            .map_or(0, |flow| (self.entries.len() - self.free_indexes.len()).saturating_sub(flow.call_count));
        self.internal_count += usize::from(!matches!(owner, Owner::Caller(_)));
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            let (call, sharing_tokens) = Default::default();
            self.entries.push(Entry {
                call,
                owner: None,
                sharing_tokens,
                generation: 0,
                previous: NO_CALL,
                next: NO_CALL,
            });
            (self.entries.len() - 1) as CallIndex
        });
        let entry = &mut self.entries[index as usize];
        let mut buffer = std::mem::take(&mut entry.call.request);
        buffer.extend_from_slice(request.watches.as_bytes());
        buffer.extend_from_slice(request.commands);
        self.request_bytes += buffer.len();
        let backlog_bytes = match request.flow {
            Some(flow) if request.is_write && buffer.len() >= MIN_BACKLOG_CALL_BYTES => {
                *self.backlog_bytes.entry(flow.id).or_default() += buffer.len();
                buffer.len()
            }
            _ => 0,
        };
        entry.call = CallState {
            backlog_bytes,
            is_continued: request.flow.is_some_and(|flow| flow.is_continued),
            request: buffer,
            watch_bytes: request.watches.as_bytes().len() as u32,
            watch_version: request.watch_version.map(Version),
            batch: request.batch,
            slot: request.slot,
            is_write: request.is_write,
            is_transaction: request.is_transaction,
            is_resp3: request.is_resp3,
            reply_timeout: request.reply_timeout,
            needs_primary: request.is_write
                || !request.watches.as_bytes().is_empty()
                || request.watch_version.is_some(),
            deadline,
            submission_index: self.submission_count - passed_count as u64,
            flow_id: request.flow.map(|flow| flow.id),
            pop: request.pop_source.map(|source| Pop { source, has_receipt: false }),
            ..CallState::default()
        };
        self.submission_count += 1;
        (entry.owner, entry.previous, entry.next) = (Some(owner), self.newest, NO_CALL);
        match self.newest {
            NO_CALL => self.oldest = index,
            newest => self.entries[newest as usize].next = index,
        }
        self.newest = index;
        if self.unchecked == NO_CALL {
            self.unchecked = index;
        }
        index
    }

    /// Makes the unsent pop `index` write a receipt.
    pub fn request_receipt(&mut self, index: CallIndex) {
        let call = &mut self.entries[index as usize].call;
        let request = encode_pop_with_receipt(&call.request);
        self.request_bytes = self.request_bytes - call.request.len() + request.len();
        (call.request, call.pop) = (request, call.pop.map(|pop| Pop { has_receipt: true, ..pop }));
    }

    /// Adds a read that finishes with the one at `index`.
    pub fn share_call(&mut self, index: CallIndex, token: Token) {
        self.entries[index as usize].sharing_tokens.push(token);
        self.entries[index as usize].call.flow_id = None;
        self.sharing_count += 1;
    }

    /// Removes the tokens that `is_selected` accepts from a shared read, except the last that it has.
    pub fn detach_sharing_reads(
        &mut self,
        index: CallIndex,
        is_selected: impl Fn(&Token) -> bool,
    ) -> Vec<Token> {
        let Entry { owner: Some(Owner::Caller(owner)), sharing_tokens, .. } =
            &mut self.entries[index as usize]
        else {
            return Vec::new();
        };
        if is_selected(owner)
            && let Some(other) = sharing_tokens.iter_mut().find(|token| !is_selected(token))
        {
            std::mem::swap(owner, other);
        }
        let tokens: Vec<_> = sharing_tokens.extract_if(.., |token| is_selected(token)).collect();
        self.sharing_count -= tokens.len();
        tokens
    }

    pub fn count_sharing_reads(&self, index: CallIndex) -> usize {
        self.entries[index as usize].sharing_tokens.len()
    }

    /// Returns the oldest read that backups can answer, and that [`Self::mark_checked`] has not been given.
    #[inline]
    pub fn find_unchecked_read(&mut self) -> Option<CallIndex> {
        while self.entries.get(self.unchecked as usize)?.call.needs_primary {
            self.unchecked = self.entries[self.unchecked as usize].next;
        }
        Some(self.unchecked)
    }

    /// Returns false, and does nothing, unless `index` is the result of [`Self::find_unchecked_read`].
    #[inline]
    pub fn mark_checked(&mut self, index: CallIndex) -> bool {
        let is_unchecked = self.unchecked == index;
        if is_unchecked {
            self.unchecked = self.entries[index as usize].next;
        }
        is_unchecked
    }

    /// Returns the call's owner, and the tokens of the reads that share it.
    pub fn remove_call(&mut self, index: CallIndex) -> (Owner<Token>, Vec<Token>) {
        self.mark_checked(index);
        self.renew_tag(index);
        let entry = &mut self.entries[index as usize];
        let owner = entry.owner.take().expect("call is removed twice");
        self.internal_count -= usize::from(!matches!(owner, Owner::Caller(_)));
        let sharing_tokens = std::mem::take(&mut entry.sharing_tokens);
        self.sharing_count -= sharing_tokens.len();
        self.request_bytes -= entry.call.request.len();
        if entry.call.backlog_bytes > 0 {
            let id = entry.call.flow_id.expect("a write keeps its flow");
            let backlog_bytes = self.backlog_bytes.get_mut(&id).expect("the flow has a backlog");
            *backlog_bytes -= entry.call.backlog_bytes;
            if *backlog_bytes == 0 {
                self.backlog_bytes.remove(&id);
            }
        }
        entry.call.request.clear();
        entry.call.guard = None;
        if entry.call.request.capacity() > RETAINED_BUFFER_BYTES {
            entry.call.request = Vec::new();
        }
        let (previous, next) = (entry.previous, entry.next);
        match previous {
            NO_CALL => self.oldest = next,
            _ => self.entries[previous as usize].next = next,
        }
        match next {
            NO_CALL => self.newest = previous,
            _ => self.entries[next as usize].previous = previous,
        }
        self.free_indexes.push(index);
        (owner, sharing_tokens)
    }

    pub fn get_call(&self, index: CallIndex) -> &CallState {
        &self.entries[index as usize].call
    }

    pub fn get_call_mut(&mut self, index: CallIndex) -> &mut CallState {
        &mut self.entries[index as usize].call
    }

    pub fn get_tag(&self, index: CallIndex) -> Tag {
        u64::from(self.entries[index as usize].generation) << 32 | u64::from(index)
    }

    /// Invalidates the current tag of the call at `index`.
    pub fn renew_tag(&mut self, index: CallIndex) {
        let entry = &mut self.entries[index as usize];
        entry.generation = entry.generation.wrapping_add(1);
    }

    /// Returns the unfinished call whose current tag is `tag`.
    pub fn find_call(&self, tag: Tag) -> Option<CallIndex> {
        let index = tag as CallIndex;
        let entry = self.entries.get(index as usize)?;
        (entry.owner.is_some() && entry.generation == (tag >> 32) as u32).then_some(index)
    }

    pub fn get_oldest_call(&self) -> Option<CallIndex> {
        (self.oldest != NO_CALL).then_some(self.oldest)
    }

    pub fn get_newest_call(&self) -> Option<CallIndex> {
        (self.newest != NO_CALL).then_some(self.newest)
    }

    /// Returns the unfinished call that was submitted after the one at `index`.
    pub fn get_next_call(&self, index: CallIndex) -> Option<CallIndex> {
        let next = self.entries[index as usize].next;
        (next != NO_CALL).then_some(next)
    }
}
