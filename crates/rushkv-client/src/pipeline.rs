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
//! of a pipeline is thus bounded although reply sizes are unknown. See `journal/proxy-pipelining.md`.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rushkv_resp::ReplyFramer;
use rushkv_resp::native::{Batch, Envelope, Predecessor};
use rushkv_types::Slot;
use smallvec::SmallVec;

use crate::{CallError, Cause, Request};

/// The number of steps, and of expected reply bytes, of a batch with a write. Its replies are logged.
const WRITE_BATCH_LIMITS: (usize, usize) = (128, 128 << 10);
/// The same for a batch of reads.
const READ_BATCH_LIMITS: (usize, usize) = (1024, 2 << 20);
/// A batch of several steps stays below the size at which clients and servers let other calls pass it.
const MAX_BATCH_BYTES: usize = 128 << 10;
const MAX_SENT_BATCHES_PER_SLOT: usize = 32;
/// The bounds of a batch's share of the allowance, which it reserves even if it expects smaller replies.
const MIN_SHARE_BYTES: usize = 256;
const MAX_SHARE_BYTES: usize = 16 << 10;
/// An empty pipeline frees its tables if they have room for more steps.
const RETAINED_STEP_COUNT: usize = 16;

/// The position of a step among all that were ever added.
type StepIndex = u64;
type StepBytes = SmallVec<[u8; 48]>;

/// One encoded RESP reply, or the reason for having none.
pub type StepResult = Result<StepBytes, Box<CallError>>;

/// Pairs a result with its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId {
    slot: Slot,
    number: u64,
}

/// The memory that replies may occupy or reserve.
#[derive(Clone, Copy, Debug)]
pub struct ReplyAllowance {
    /// The limit for all steps together.
    pub total_bytes: usize,
    /// The limit for the batch of the oldest step, which ignores `total_bytes` because all results wait for it.
    pub oldest_bytes: usize,
}

enum StepState {
    Unanswered { commands: StepBytes, is_write: bool, next_index: Option<StepIndex> },
    Finished(StepResult),
}

struct SentBatch {
    number: u64,
    first_index: StepIndex,
    step_count: usize,
    is_write: bool,
    /// Present if the call had its envelope at submission.
    identity: Option<Predecessor>,
    /// The reservation for the replies.
    reserved_bytes: usize,
    /// Present while an earlier batch has none.
    result: Option<Result<Vec<u8>, CallError>>,
}

/// The unanswered steps of one slot, as a linked list: those of `sent_batches`, and then the unsent ones.
struct SlotQueue {
    sent_batches: SmallVec<[SentBatch; 1]>,
    unsent_index: Option<StepIndex>,
    last_index: StepIndex,
    last_write_index: Option<StepIndex>,
    /// Follows the number of steps that the server has recently executed at once.
    max_step_count: usize,
    /// The size that the server has reported for the reply of the first unsent step.
    required_reply_bytes: usize,
}

/// See the module documentation. `Token` is the caller's data for one step.
pub struct Pipeline<Token> {
    steps: VecDeque<(Token, StepState)>,
    oldest_index: StepIndex,
    queues: HashMap<Slot, SlotQueue, FixedState>,
    /// The first unsent step of each slot that may be able to send. It may contain outdated entries.
    sendable_steps: BinaryHeap<Reverse<(StepIndex, Slot)>>,
    batch_count: u64,
    /// The size of the largest recent reply, which decays with each batch.
    expected_reply_bytes: usize,
    request_bytes: usize,
    /// The finished replies and the reservations.
    reply_bytes: usize,
}

impl<Token> Default for Pipeline<Token> {
    fn default() -> Self {
        Self {
            steps: VecDeque::new(),
            oldest_index: 0,
            queues: HashMap::default(),
            sendable_steps: BinaryHeap::new(),
            batch_count: 0,
            expected_reply_bytes: 0,
            request_bytes: 0,
            reply_bytes: 0,
        }
    }
}

impl<Token> Pipeline<Token> {
    /// Returns the number of steps whose results have not been removed.
    pub fn get_step_count(&self) -> usize {
        self.steps.len()
    }

    /// Returns the size of the commands of the unanswered steps.
    pub fn get_request_bytes(&self) -> usize {
        self.request_bytes
    }

    /// Returns the memory of the finished replies, plus the reservations for the others.
    pub fn get_reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    /// Returns the memory that the pipeline holds or has reserved, with the client's copy of each request.
    pub fn get_memory_bytes(&self) -> usize {
        self.steps.capacity() * size_of::<(Token, StepState)>()
            + self.queues.capacity() * size_of::<SlotQueue>()
            + 2 * self.request_bytes
            + self.reply_bytes
    }

    /// Adds a step whose keys are in `slot`: one RESP array, or several between `MULTI` and `EXEC`.
    pub fn push_step(&mut self, slot: Slot, is_write: bool, commands: &[u8], token: Token) {
        let index = self.oldest_index + self.steps.len() as StepIndex;
        self.request_bytes += commands.len();
        let commands = StepBytes::from_slice(commands);
        self.steps.push_back((token, StepState::Unanswered { commands, is_write, next_index: None }));
        let queue = self.queues.entry(slot).or_insert_with(|| SlotQueue {
            sent_batches: SmallVec::new(),
            unsent_index: None,
            last_index: index,
            last_write_index: None,
            max_step_count: READ_BATCH_LIMITS.0,
            required_reply_bytes: 0,
        });
        let previous_index = std::mem::replace(&mut queue.last_index, index);
        if previous_index != index
            && let StepState::Unanswered { next_index, .. } =
                &mut self.steps[(previous_index - self.oldest_index) as usize].1
        {
            *next_index = Some(index);
        }
        if is_write {
            queue.last_write_index = Some(index);
        }
        if queue.unsent_index.is_none() {
            queue.unsent_index = Some(index);
            self.sendable_steps.push(Reverse((index, slot)));
        }
    }

    /// Adds a step that needs no server, and has this `reply`.
    pub fn push_reply(&mut self, reply: &[u8], token: Token) {
        self.reply_bytes += reply.len();
        self.steps.push_back((token, StepState::Finished(Ok(StepBytes::from_slice(reply)))));
    }

    /// Removes the oldest step if it is finished.
    pub fn pop_result(&mut self) -> Option<(Token, StepResult)> {
        let step = self.steps.pop_front_if(|(_, state)| matches!(state, StepState::Finished(_)))?;
        let (token, StepState::Finished(result)) = step else { unreachable!("the step is finished") };
        self.oldest_index += 1;
        self.reply_bytes -= result.as_ref().map_or(0, |reply| reply.len());
        Some((token, result))
    }

    /// Frees the tables of an empty pipeline that has been long.
    pub fn shrink_tables(&mut self) {
        if self.steps.is_empty() && self.steps.capacity() > RETAINED_STEP_COUNT {
            (self.steps, self.queues, self.sendable_steps) = Default::default();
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
        let share_bytes =
            (allowance.total_bytes / (2 * self.steps.len().max(1))).clamp(MIN_SHARE_BYTES, MAX_SHARE_BYTES);
        let step_reply_bytes = add_headroom(self.expected_reply_bytes);
        let mut buffer = Vec::new();
        while let Some(&Reverse((first_index, slot))) = self.sendable_steps.peek() {
            let Some(plan) = self.plan_batch(slot, first_index, step_reply_bytes) else {
                self.sendable_steps.pop();
                continue;
            };
            let queue = self.queues.get_mut(&slot).expect("the slot has a plan");
            let required_bytes = add_headroom(queue.required_reply_bytes);
            let mut reserved_bytes =
                (plan.step_count * step_reply_bytes).max(share_bytes).max(required_bytes);
            if self.reply_bytes + reserved_bytes > allowance.total_bytes {
                if first_index != self.oldest_index || required_bytes > allowance.oldest_bytes {
                    return first_index != self.oldest_index;
                }
                reserved_bytes = reserved_bytes.min(allowance.oldest_bytes);
            }
            self.sendable_steps.pop();
            self.sendable_steps.extend(plan.next_index.map(|index| Reverse((index, slot))));
            (self.batch_count, self.reply_bytes) = (self.batch_count + 1, self.reply_bytes + reserved_bytes);
            let (number, BatchPlan { step_count, is_write, predecessor, .. }) = (self.batch_count, plan);
            let mut steps = iter_unanswered_steps(&self.steps, self.oldest_index, first_index);
            let commands = match step_count {
                1 => steps.next().expect("the plan has a step").commands,
                _ => {
                    buffer.clear();
                    steps.take(step_count).for_each(|step| buffer.extend_from_slice(step.commands));
                    &buffer
                }
            };
            let batch = Some(Batch { max_reply_bytes: reserved_bytes as u32, predecessor });
            let request = Request { slot, is_write, batch, commands, ..Request::default() };
            let identity = submit(request, BatchId { slot, number }).map(|envelope| Predecessor {
                session_slot: envelope.session_slot,
                sequence: envelope.sequence,
                step_count: step_count as u32,
            });
            (queue.unsent_index, queue.required_reply_bytes) = (plan.next_index, 0);
            let sent_batch = SentBatch {
                number,
                first_index,
                step_count,
                is_write,
                identity,
                reserved_bytes,
                result: None,
            };
            queue.sent_batches.push(sent_batch);
        }
        true
    }

    /// Returns the batch that starts at `first_index`, if that is the first unsent step of `slot` and can be sent now.
    fn plan_batch(&self, slot: Slot, first_index: StepIndex, step_reply_bytes: usize) -> Option<BatchPlan> {
        let queue = self.queues.get(&slot).filter(|queue| queue.unsent_index == Some(first_index))?;
        let predecessor = match queue.sent_batches.last() {
            None => None,
            // Reads that no write follows wait, because logging them would gain only one round trip.
            Some(_) if queue.last_write_index < Some(first_index) => return None,
            Some(_) if queue.sent_batches.len() >= MAX_SENT_BATCHES_PER_SLOT => return None,
            Some(batch) => Some(batch.identity?),
        };
        let mut plan =
            BatchPlan { step_count: 0, is_write: predecessor.is_some(), predecessor, next_index: None };
        let mut request_bytes = 0;
        for step in iter_unanswered_steps(&self.steps, self.oldest_index, first_index) {
            let (step_count, is_write) = (plan.step_count + 1, plan.is_write || step.is_write);
            let (max_step_count, max_reply_bytes) =
                if is_write { WRITE_BATCH_LIMITS } else { READ_BATCH_LIMITS };
            request_bytes += step.commands.len();
            let is_within_limits = step_count <= max_step_count.min(queue.max_step_count)
                && step_count * step_reply_bytes <= max_reply_bytes
                && request_bytes <= MAX_BATCH_BYTES;
            if step_count > 1 && !is_within_limits {
                break;
            }
            plan = BatchPlan { step_count, is_write, predecessor, next_index: step.next_index };
        }
        Some(plan)
    }

    /// Records the result of a call that [`Self::send_batches`] has started.
    pub fn complete_batch(&mut self, id: BatchId, result: Result<Vec<u8>, CallError>) {
        let batches = self.queues.get_mut(&id.slot).map(|queue| &mut queue.sent_batches);
        // The successors of an incomplete batch have been forgotten.
        let Some(batch) =
            batches.and_then(|batches| batches.iter_mut().find(|batch| batch.number == id.number))
        else {
            return;
        };
        batch.result = Some(result);
        let mut queue = self.queues.remove(&id.slot).expect("the slot has a batch");
        while let Some(result) = queue.sent_batches.first_mut().and_then(|batch| batch.result.take()) {
            let batch = queue.sent_batches.remove(0);
            self.reply_bytes -= batch.reserved_bytes;
            match result {
                Ok(reply) => self.accept_reply(&mut queue, &batch, reply),
                Err(error) => self.fail_batch(&mut queue, &batch, &error),
            }
        }
        self.sendable_steps.extend(queue.unsent_index.map(|index| Reverse((index, id.slot))));
        if queue.unsent_index.is_some() || !queue.sent_batches.is_empty() {
            self.queues.insert(id.slot, queue);
        }
    }

    fn accept_reply(&mut self, queue: &mut SlotQueue, batch: &SentBatch, reply: Vec<u8>) {
        let (replies, executed_count) = match parse_batch_reply(&reply, batch.step_count) {
            Some(BatchReply::Executed(count, header_bytes)) => {
                (split_replies(reply, header_bytes, count), count)
            }
            Some(BatchReply::TooLarge(size)) => {
                (queue.required_reply_bytes, self.expected_reply_bytes) = (size, size);
                (Some(SmallVec::new()), 0)
            }
            // The refusal of several steps may concern any of them.
            Some(BatchReply::Refused) if batch.step_count > 1 => (Some(SmallVec::new()), 0),
            // The chain of batches ends here as well, because the step has no record of its execution.
            Some(BatchReply::Refused) => (Some([StepBytes::from_vec(reply)].into()), 0),
            None => (None, 0),
        };
        let Some(replies) = replies else {
            let cause = Cause::Refused("the server's reply is malformed".to_owned());
            return self.fail_batch(queue, batch, &CallError::Uncertain(cause));
        };
        let largest_bytes = replies.iter().map(|reply| reply.len()).max().unwrap_or(0);
        self.expected_reply_bytes =
            largest_bytes.max(self.expected_reply_bytes - self.expected_reply_bytes / 8);
        let mut next_index = Some(batch.first_index);
        for reply in replies {
            next_index = self.finish_step(next_index.expect("each reply has a step"), |_| Ok(reply));
        }
        if executed_count == batch.step_count {
            queue.max_step_count =
                READ_BATCH_LIMITS.0.min(queue.max_step_count + queue.max_step_count / 32 + 1);
            return;
        }
        queue.max_step_count = (executed_count * 3 / 4).max(1);
        for successor in queue.sent_batches.drain(..) {
            self.reply_bytes -= successor.reserved_bytes;
        }
        // A step that was added after the batch was sent is linked to it, so `next_index` reaches all of them.
        queue.unsent_index = next_index;
    }

    /// Fails the steps of `batch`, and the unsent steps once no other batch is left, which would each wait for a
    /// timeout of their own.
    fn fail_batch(&mut self, queue: &mut SlotQueue, batch: &SentBatch, error: &CallError) {
        let (CallError::NotApplied(cause) | CallError::Uncertain(cause)) = error;
        let is_uncertain = batch.is_write && matches!(error, CallError::Uncertain(_));
        let mut next_index = Some(batch.first_index);
        for _ in 0..batch.step_count {
            let create_error = |is_write| match is_write && is_uncertain {
                true => Err(Box::new(CallError::Uncertain(cause.clone()))),
                false => Err(Box::new(CallError::NotApplied(cause.clone()))),
            };
            next_index = self.finish_step(next_index.expect("the batch has this step"), create_error);
        }
        while let Some(index) = queue.unsent_index.filter(|_| queue.sent_batches.is_empty()) {
            queue.unsent_index =
                self.finish_step(index, |_| Err(Box::new(CallError::NotApplied(cause.clone()))));
        }
    }

    /// Stores the result that `create_result` gives for the step's `is_write`, and returns the next step of its slot.
    fn finish_step(
        &mut self,
        index: StepIndex,
        create_result: impl FnOnce(bool) -> StepResult,
    ) -> Option<StepIndex> {
        let state = &mut self.steps[(index - self.oldest_index) as usize].1;
        let StepState::Unanswered { ref commands, is_write, next_index } = *state else {
            panic!("step {index} is finished twice");
        };
        let result = create_result(is_write);
        self.request_bytes -= commands.len();
        self.reply_bytes += result.as_ref().map_or(0, |reply| reply.len());
        *state = StepState::Finished(result);
        next_index
    }
}

#[derive(Clone, Copy)]
struct BatchPlan {
    step_count: usize,
    is_write: bool,
    predecessor: Option<Predecessor>,
    /// The first step of the slot after the batch.
    next_index: Option<StepIndex>,
}

struct UnansweredStep<'a> {
    commands: &'a [u8],
    is_write: bool,
    next_index: Option<StepIndex>,
}

/// Yields the step `first_index` and the later steps of its slot.
fn iter_unanswered_steps<Token>(
    steps: &VecDeque<(Token, StepState)>,
    oldest_index: StepIndex,
    first_index: StepIndex,
) -> impl Iterator<Item = UnansweredStep<'_>> {
    let get_step = move |index: StepIndex| match steps[(index - oldest_index) as usize].1 {
        StepState::Unanswered { ref commands, is_write, next_index } => {
            UnansweredStep { commands, is_write, next_index }
        }
        StepState::Finished(_) => {
            panic!("step {index} is finished, but follows an unanswered step of its slot")
        }
    };
    std::iter::successors(Some(get_step(first_index)), move |step| step.next_index.map(get_step))
}

/// Returns the reservation for a reply that is expected to have `reply_bytes`.
fn add_headroom(reply_bytes: usize) -> usize {
    reply_bytes + reply_bytes / 8 + 32
}

enum BatchReply {
    /// The number of executed steps, and the size of the array's header.
    Executed(usize, usize),
    /// Nothing was executed, because the first reply has this size.
    TooLarge(usize),
    /// Nothing was executed, and the reply is an error.
    Refused,
}

fn parse_batch_reply(reply: &[u8], step_count: usize) -> Option<BatchReply> {
    if reply.starts_with(b"-") {
        return Some(BatchReply::Refused);
    }
    let line_end = reply.iter().position(|&byte| byte == b'\r')?;
    let number = u32::try_from(rushkv_resp::parse_integer(reply.get(1..line_end)?)?).ok()? as usize;
    match reply[0] {
        b'*' if number <= step_count && line_end + 2 <= reply.len() => {
            Some(BatchReply::Executed(number, line_end + 2))
        }
        b':' => Some(BatchReply::TooLarge(number)),
        _ => None,
    }
}

/// Returns the `count` encoded elements of `array`, whose header has `header_bytes`.
fn split_replies(mut array: Vec<u8>, header_bytes: usize, count: usize) -> Option<SmallVec<[StepBytes; 1]>> {
    if count == 1 {
        array.drain(..header_bytes);
        return Some([StepBytes::from_vec(array)].into());
    }
    let mut rest = &array[header_bytes..];
    let take_reply = |_| {
        let length = ReplyFramer::default().find_reply_length(rest).ok()??;
        rest.split_off(..length).map(StepBytes::from_slice)
    };
    (0..count).map(take_reply).collect()
}
