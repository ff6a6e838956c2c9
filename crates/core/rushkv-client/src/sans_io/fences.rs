//! Keeps an uncertain write from taking effect after the calls that follow its failure.
//!
//! Its *fence* is an empty write with the same envelope. The partition executes only the first of the two, so once the
//! fence has a reply, the write has committed or never will. Until then, new calls of its slot wait. So that this covers a
//! whole pipeline, they also wait for the batches that were sent behind the write.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::Pop;
use rushkv_resp::encode_request;
use rushkv_resp::native::Envelope;
use rushkv_types::{Instant, PartitionId, Slot, get_slot_range};

use super::calls::{CallIndex, Owner};
use super::{CallResult, ClientCore, Request};
use crate::fence_table::{FenceGuard, Scope};
use crate::{CallError, Cause};

/// The second element of a request for a whole partition starts at most this far into it.
const PARTITION_COMMAND_BYTES: usize = 32;

/// The fences of one client.
#[derive(Default)]
pub(super) struct Fences {
    /// The fences without a reply, by the sequence of their envelope, each with its write if that is a pop.
    unanswered: BTreeMap<u64, (FenceGuard, Option<Pop>)>,
    /// Those of them that need a call.
    unsent: Vec<Envelope>,
    /// The fences with a reply. They last while a batch that names a predecessor is unfinished in their slot.
    answered: Vec<FenceGuard>,
    /// Whether a call may wait for a fence, which can belong to another client.
    has_waiting_call: bool,
    /// Whether `answered` has grown in this turn.
    has_new_answer: bool,
}

impl Fences {
    pub fn has_unanswered_pop(&self) -> bool {
        self.unanswered.values().any(|(_, pop)| pop.is_some())
    }

    pub fn has_unreleased_fence(&self) -> bool {
        !self.answered.is_empty()
    }
}

/// Returns whether `commands` are an `RKV.PARTITION`.
fn is_partition_command(commands: &[u8]) -> bool {
    const NAME: &[u8] = b"\r\nRKV.PARTITION\r\n";
    let prefix = &commands[..commands.len().min(PARTITION_COMMAND_BYTES)];
    prefix.windows(NAME.len()).any(|window| window == NAME)
}

impl<Token> ClientCore<Token> {
    fn get_scope(&self, slot: Slot, commands: &[u8]) -> Scope {
        let partition_index = self.get_partition_index(slot);
        Scope { partition_index, slot: (!is_partition_command(commands)).then_some(slot) }
    }

    /// Returns whether a new call for `slot` with `commands` must wait for a fence.
    #[inline]
    pub(super) fn is_fenced(&self, slot: Slot, commands: &[u8]) -> bool {
        self.settings.fences.has_fences()
            && (self.partitions.is_empty() || self.settings.fences.is_blocked(self.get_scope(slot, commands)))
    }

    /// Delays the new calls that overlap one for `slot` with `commands`, until the guard is dropped.
    pub(super) fn block_slot(&self, slot: Slot, commands: &[u8], has_items: bool) -> FenceGuard {
        self.settings.fences.add_fence(self.get_scope(slot, commands), has_items)
    }

    /// Makes the new call `index` wait for the fences of its slot.
    #[cold]
    pub(super) fn hold_fenced_call(&mut self, index: CallIndex) {
        let call = self.calls.get_call_mut(index);
        match call.batch.as_mut().and_then(|batch| batch.predecessor.as_mut()) {
            // Its pipeline may be about to report it as uncertain. No record has sequence 0, so it executes nothing.
            Some(predecessor) => predecessor.sequence = 0,
            None => call.is_fenced = true,
        }
    }

    /// Returns whether the call `index`, which has waited for a fence, may be sent.
    #[cold]
    pub(super) fn release_fenced_call(&mut self, index: CallIndex) -> bool {
        let call = self.calls.get_call(index);
        let is_fenced = self.is_fenced(call.slot, &call.request);
        self.calls.get_call_mut(index).is_fenced = is_fenced;
        self.fences.has_waiting_call |= is_fenced;
        !is_fenced
    }

    /// Starts the fence of the uncertain write `index`, which takes over its session slot.
    pub(super) fn add_fence(&mut self, index: CallIndex) {
        let call = self.calls.get_call(index);
        let fence = (self.block_slot(call.slot, &call.request, call.has_only_copy()), call.pop);
        let envelope = self.calls.get_call_mut(index).envelope.take().expect("a sent write has an envelope");
        self.fences.unanswered.insert(envelope.sequence, fence);
        self.fences.unsent.push(envelope);
    }

    /// Handles the `result` of the call of a fence. Returns whether the fence still needs its session slot.
    pub(super) fn finish_fence(&mut self, envelope: Envelope, result: &CallResult<'_>) -> bool {
        // Any refusal that is not retried, such as that of an expired envelope, also applies to the write.
        let has_timed_out = matches!(result, Err(CallError::Uncertain(Cause::TimedOut(_))));
        if has_timed_out {
            self.fences.unsent.push(envelope);
        } else if let Some((guard, pop)) = self.fences.unanswered.remove(&envelope.sequence) {
            // If the write was executed, this is its reply.
            self.return_popped_items(pop, result);
            self.fences.answered.push(guard);
        }
        self.fences.has_new_answer |= !has_timed_out;
        has_timed_out
    }

    /// Sends the new fences, removes the finished ones, and lets the calls that wait for those continue.
    #[inline]
    pub(super) fn advance_fences(&mut self, now: Instant, is_tick: bool) {
        self.send_returns(now, is_tick);
        while let Some(envelope) = self.fences.unsent.pop() {
            let partition_index = self.fences.unanswered[&envelope.sequence].0.scope.partition_index;
            self.submit_fence(now, partition_index, envelope);
        }
        if self.fences.has_new_answer || (is_tick && !self.fences.answered.is_empty()) {
            let calls = self.calls.iter_calls().map(|index| self.calls.get_call(index));
            let chained_calls =
                calls.filter(|call| call.batch.is_some_and(|batch| batch.predecessor.is_some()));
            let busy_slots: BTreeSet<_> = chained_calls.map(|call| Some(call.slot)).collect();
            self.fences.answered.retain(|guard| busy_slots.contains(&guard.scope.slot));
        }
        if std::mem::take(&mut self.fences.has_new_answer) || is_tick {
            self.needs_reroute |= std::mem::take(&mut self.fences.has_waiting_call);
        }
    }

    /// Starts the call of a fence with its `envelope`.
    fn submit_fence(&mut self, now: Instant, partition_index: usize, envelope: Envelope) {
        let mut commands = Vec::new();
        encode_request(&mut commands, &["RKV.PARTITION", &partition_index.to_string(), "FENCE"]);
        let slot = get_slot_range(PartitionId(partition_index as u32), self.partitions.len() as u32).start;
        let request = Request { slot, is_write: true, commands: &commands, ..Request::default() };
        let index = self.calls.insert_call(&request, now + self.settings.call_timeout, Owner::Fence);
        let call = self.calls.get_call_mut(index);
        (call.envelope, call.is_uncertain, call.is_fence) = (Some(envelope), true, true);
        self.route_call(index);
    }
}
