//! Ordered commands on top of unordered calls, without I/O.
//!
//! A *step* is a command or a transaction. The steps of one slot take effect in the order in which they were added,
//! each at most once, also across failovers. Steps of different slots are independent. Results are in step order.
//!
//! Consecutive steps of a slot travel as one [`Batch`], of which the server executes a prefix. A batch with a write
//! has an envelope, so a retry repeats all its replies, also those of reads. The next one is sent without waiting, and
//! names it as its predecessor. After a batch that was not executed completely, no successor can execute, so the slot
//! resumes at the first step without a reply. A batch of reads leaves no record, and is therefore alone in its slot.
//!
//! Each batch reserves memory for its replies, and the server executes only the steps whose replies fit. The memory
//! of a pipeline is thus bounded although reply sizes are unknown.
//!
//! A call costs several times as much as a step in it. A batch therefore starts only when its first step is among the
//! oldest, the *send window*, and includes the later steps of its slot. See `journal/proxy-pipelining.md`.

mod slot_queue;
mod steps;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use rushkv_resp::native::{Batch, Envelope, Predecessor};
use rushkv_types::Slot;

pub use self::slot_queue::BatchId;
use self::slot_queue::{BatchPlan, Reservations, SentBatch, SlotQueue};
pub use self::steps::StepResult;
use self::steps::{ScriptExpander, StepIndex, Steps};
use crate::{CallError, Request};

/// The bounds of a batch's share of the allowance, which it reserves even if it expects smaller replies.
const MIN_SHARE_BYTES: usize = 256;
const MAX_SHARE_BYTES: usize = 16 << 10;
/// The shares of a pipeline add up to at most this, unless each would be below [`SMALL_SHARE_BYTES`]. Those of hundreds of short
/// pipelines would otherwise fill a proxy's budget.
const TOTAL_SHARE_BYTES: usize = 64 << 10;
const SMALL_SHARE_BYTES: usize = 2 << 10;
/// The size of the send window, in steps. It bounds the calls in flight, and the steps that finish per round trip.
const SEND_WINDOW_STEP_COUNT: u64 = 8192;
/// The same while the caller has further steps ready, which would join the batches that wait.
const READ_AHEAD_WINDOW_STEP_COUNT: u64 = 128;
/// An empty pipeline frees its tables if that of its steps is larger.
const RETAINED_TABLE_BYTES: usize = 2 << 10;

/// The memory that replies may occupy or reserve.
#[derive(Clone, Copy, Debug)]
pub struct ReplyAllowance {
    /// The limit for all steps together.
    pub total_bytes: usize,
    /// The limit for the batch of the oldest step, which ignores `total_bytes` because all results wait for it.
    pub oldest_bytes: usize,
}

/// See the module documentation. `Token` is the caller's data for one step.
pub struct Pipeline<Token> {
    steps: Steps<Token>,
    queues: HashMap<Slot, SlotQueue, FixedState>,
    /// The first unsent step of each slot that may be able to send. It may contain outdated entries.
    sendable_steps: BinaryHeap<Reverse<(StepIndex, Slot)>>,
    batch_count: u64,
    reservations: Reservations,
    window_step_count: u64,
    separates_writes: bool,
}

impl<Token> Default for Pipeline<Token> {
    fn default() -> Self {
        let (queues, sendable_steps, batch_count, reservations, separates_writes) = Default::default();
        let window_step_count = SEND_WINDOW_STEP_COUNT;
        Self {
            steps: Steps::new(),
            queues,
            sendable_steps,
            batch_count,
            reservations,
            window_step_count,
            separates_writes,
        }
    }
}

impl<Token> Pipeline<Token> {
    /// Returns a pipeline whose batches have at most one write each, so that every write gets a version of its own.
    pub fn with_separate_writes() -> Self {
        Self { separates_writes: true, ..Self::default() }
    }

    /// Returns the number of steps whose results have not been removed.
    pub fn get_step_count(&self) -> usize {
        self.steps.get_step_count()
    }

    /// Returns the number of errors among the results that have not been removed.
    pub fn get_failed_step_count(&self) -> usize {
        self.steps.get_failed_step_count()
    }

    /// Returns the offset from the oldest step of the first unanswered write at or after `first_offset`, or the number of steps.
    pub fn find_unanswered_write(&self, first_offset: usize) -> usize {
        self.steps.find_unanswered_write(first_offset)
    }

    /// Returns the size of the commands of the unanswered steps.
    pub fn get_request_bytes(&self) -> usize {
        self.steps.request_bytes
    }

    /// Returns the memory of the finished replies, plus the reservations for the others.
    pub fn get_reply_bytes(&self) -> usize {
        self.steps.reply_bytes + self.reservations.reserved_bytes
    }

    /// Returns the size of the largest recent reply, including one that has not fit its reservation.
    pub fn get_expected_reply_bytes(&self) -> usize {
        self.reservations.expected_reply_bytes
    }

    /// Returns the memory that the pipeline holds or has reserved, with the client's copy of each request.
    pub fn get_memory_bytes(&self) -> usize {
        let table_bytes = self.steps.get_table_bytes() + self.queues.capacity() * size_of::<SlotQueue>();
        table_bytes + 2 * self.get_request_bytes() + self.get_reply_bytes()
    }

    /// Returns false if [`Self::send_batches`] would send nothing, whatever the allowance.
    pub fn has_sendable_steps(&self) -> bool {
        self.peek_sendable_step().is_some()
    }

    /// Returns the oldest entry of `sendable_steps`, if it is within the send window.
    fn peek_sendable_step(&self) -> Option<(StepIndex, Slot)> {
        let &Reverse((index, slot)) = self.sendable_steps.peek()?;
        (index < self.steps.oldest_index + self.window_step_count).then_some((index, slot))
    }

    /// States whether the caller is about to add more steps. Only the oldest steps are sent meanwhile.
    pub fn set_reading_ahead(&mut self, is_reading_ahead: bool) {
        self.window_step_count =
            if is_reading_ahead { READ_AHEAD_WINDOW_STEP_COUNT } else { SEND_WINDOW_STEP_COUNT };
    }

    /// Adds a step whose keys are in `slot`: one RESP array, or several between `MULTI` and `EXEC`.
    #[inline(always)]
    pub fn push_step(&mut self, slot: Slot, is_write: bool, commands: &[u8], token: Token) {
        let index = self.steps.push_unanswered_step(is_write, commands, token);
        let queue = self.queues.entry(slot).or_insert_with(|| SlotQueue::new(index));
        if queue.last_index != index {
            self.steps.link_steps(std::mem::replace(&mut queue.last_index, index), index);
        }
        if is_write {
            queue.write_end_index = index + 1;
        }
        if queue.unsent_index.is_none() {
            queue.unsent_index = Some(index);
            self.sendable_steps.push(Reverse((index, slot)));
        }
    }

    /// Adds a step that needs no server, and has this `reply`.
    pub fn push_reply(&mut self, reply: &[u8], token: Token) {
        self.steps.push_finished_step(reply, token);
    }

    /// Returns the token of the step that was added last, unless its result has been removed.
    pub fn get_last_token(&mut self) -> Option<&mut Token> {
        self.steps.get_last_token()
    }

    /// Passes the oldest steps to `receive` and removes them, as far as they are finished.
    #[inline(always)]
    pub fn drain_results(&mut self, receive: impl FnMut(&mut Token, StepResult<'_>)) {
        self.steps.drain_results(receive);
    }

    /// Frees the tables of an empty pipeline that has been long.
    pub fn shrink_tables(&mut self) {
        if self.get_step_count() == 0 && self.steps.get_table_bytes() > RETAINED_TABLE_BYTES {
            (self.steps, self.queues, self.sendable_steps) =
                (Steps::new(), HashMap::default(), BinaryHeap::new());
        }
    }

    /// Passes batches to `submit`, oldest step first, while their replies fit in `allowance`. `submit` starts a call
    /// with [`crate::ClientCore::submit_identified_call`], and its result must reach [`Self::complete_batch`].
    ///
    /// Returns false if the oldest step waits for a larger [`ReplyAllowance::oldest_bytes`].
    pub fn send_batches(
        &mut self,
        allowance: ReplyAllowance,
        mut submit: impl FnMut(Request<'_>, BatchId) -> Option<Envelope>,
    ) -> bool {
        let step_count = self.get_step_count().max(1);
        let share_bytes = (allowance.total_bytes / (2 * step_count))
            .min(SMALL_SHARE_BYTES.max(TOTAL_SHARE_BYTES / step_count))
            .clamp(MIN_SHARE_BYTES, MAX_SHARE_BYTES);
        let step_reply_bytes = add_headroom(self.reservations.expected_reply_bytes);
        // The replies of later steps would use up the allowance, and the older ones could then only run one by one.
        let end_index =
            self.steps.oldest_index + (allowance.total_bytes / 4 * 3 / step_reply_bytes) as StepIndex;
        let mut buffer = Vec::new();
        while let Some((first_index, slot)) = self.peek_sendable_step() {
            let free_bytes = allowance.total_bytes.saturating_sub(self.get_reply_bytes());
            let queue = self.queues.get_mut(&slot);
            let plan = queue.as_ref().and_then(|queue| {
                queue.plan_batch(&self.steps, first_index..end_index, step_reply_bytes, self.separates_writes)
            });
            let Some((queue, BatchPlan { step_count, is_write, predecessor, next_index })) = queue.zip(plan)
            else {
                self.sendable_steps.pop();
                continue;
            };
            let required_bytes = add_headroom(queue.required_reply_bytes as usize);
            let mut reserved_bytes = (step_count * step_reply_bytes).max(share_bytes).max(required_bytes);
            if reserved_bytes > free_bytes {
                let is_oldest = first_index == self.steps.oldest_index;
                if !is_oldest || required_bytes > allowance.oldest_bytes {
                    return !is_oldest;
                }
                // A mere expectation must not exceed the allowance by much.
                let max_bytes = required_bytes.max(2 * allowance.total_bytes);
                reserved_bytes = reserved_bytes.min(max_bytes).min(allowance.oldest_bytes);
            }
            self.sendable_steps.pop();
            self.sendable_steps.extend(next_index.map(|index| Reverse((index, slot))));
            let reserved_bytes = u32::try_from(reserved_bytes).unwrap_or(u32::MAX);
            self.reservations.reserved_bytes += reserved_bytes as usize;
            self.batch_count += 1;
            let commands = self.steps.join_commands(first_index, step_count, &mut buffer);
            let batch = Some(Batch { max_reply_bytes: reserved_bytes, predecessor });
            let request = Request { slot, is_write, batch, commands, ..Request::default() };
            let (number, step_count) = (self.batch_count, step_count as u32);
            let identity = submit(request, BatchId { slot, number }).map(
                |Envelope { session_slot, sequence, .. }| Predecessor { session_slot, sequence, step_count },
            );
            (queue.unsent_index, queue.required_reply_bytes) = (next_index, 0);
            queue.sent_batches.push(SentBatch {
                number,
                first_index,
                step_count,
                reserved_bytes,
                identity,
                early_result: None,
            });
        }
        true
    }

    /// Records the result of a call that [`Self::send_batches`] has started.
    pub fn complete_batch(&mut self, id: BatchId, result: Result<Vec<u8>, CallError>) {
        self.complete_batch_with_scripts(id, result, &|_| None);
    }

    /// Like [`Self::complete_batch`], but an `EVALSHA` that gets `NOSCRIPT` is sent again as the result of `expand_script`, if any.
    pub fn complete_batch_with_scripts(
        &mut self,
        id: BatchId,
        result: Result<Vec<u8>, CallError>,
        expand_script: ScriptExpander<'_>,
    ) {
        let Entry::Occupied(mut entry) = self.queues.entry(id.slot) else { return };
        let queue = entry.get_mut();
        queue.complete_batch(&mut self.steps, &mut self.reservations, id.number, result, expand_script);
        match queue.unsent_index {
            Some(index) => self.sendable_steps.push(Reverse((index, id.slot))),
            None if queue.sent_batches.is_empty() => _ = entry.remove(),
            None => {}
        }
    }
}

/// Returns the reservation for a reply that is expected to have `reply_bytes`.
fn add_headroom(reply_bytes: usize) -> usize {
    reply_bytes + reply_bytes / 8 + 32
}
