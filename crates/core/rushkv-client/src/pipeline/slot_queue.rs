//! The unanswered steps of one slot: how they form batches, and what the result of a batch means for them.

use std::ops::Range;

use rushkv_resp::native::Predecessor;
use rushkv_resp::{ReplyFramer, parse_integer};
use rushkv_types::Slot;
use smallvec::SmallVec;

use super::steps::{ScriptExpander, StepBytes, StepIndex, Steps, overwrite_bytes};
use crate::{CallError, Cause};

/// The number of steps, and of expected reply bytes, of a batch with a write. Its replies are logged.
const WRITE_BATCH_LIMITS: (usize, usize) = (128, 128 << 10);
/// The same for a batch of reads.
const READ_BATCH_LIMITS: (usize, usize) = (1024, 2 << 20);
/// A batch of several steps stays below the size at which clients and servers let other calls pass it.
const MAX_BATCH_BYTES: usize = 128 << 10;
const MAX_SENT_BATCH_COUNT: u8 = 32;
const MAX_CHEAP_REPLY_BYTES: usize = 64 << 10;

/// Pairs a result with its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId {
    /// The slot of the batch's steps.
    pub slot: Slot,
    pub(super) number: u64,
}

/// Consecutive unsent steps.
#[derive(Clone, Copy)]
pub(super) struct BatchPlan {
    pub step_count: usize,
    pub is_write: bool,
    pub predecessor: Option<Predecessor>,
    /// The first step of the slot after the batch.
    pub next_index: Option<StepIndex>,
}

pub(super) struct SentBatch {
    pub number: u64,
    pub first_index: StepIndex,
    pub step_count: u32,
    pub reserved_bytes: u32,
    /// Present if the call had an envelope at its submission.
    pub identity: Option<Predecessor>,
    /// A result that has arrived before that of an earlier batch.
    pub early_result: Option<Box<Result<Vec<u8>, CallError>>>,
}

/// The reply memory of all slots.
#[derive(Default)]
pub(super) struct Reservations {
    /// The sum over all sent batches.
    pub reserved_bytes: usize,
    /// The size of the largest recent reply, which decays with each batch.
    pub expected_reply_bytes: usize,
}

/// The steps of `sent_batches`, and then the unsent ones.
pub(super) struct SlotQueue {
    pub sent_batches: SmallVec<[SentBatch; 1]>,
    pub unsent_index: Option<StepIndex>,
    pub last_index: StepIndex,
    /// The step after the last write, or 0.
    pub write_end_index: StepIndex,
    /// Follows the number of steps that the server has recently executed at once.
    max_step_count: u32,
    /// The limit of `sent_batches`. It drops to 1 when a batch overtakes its predecessor, and grows with each complete one.
    max_sent_count: u8,
    /// The size that the server has reported for the reply of the first unsent step.
    pub required_reply_bytes: u32,
}

impl SlotQueue {
    pub fn new(last_index: StepIndex) -> Self {
        Self {
            sent_batches: SmallVec::new(),
            unsent_index: None,
            last_index,
            write_end_index: 0,
            max_step_count: READ_BATCH_LIMITS.0 as u32,
            max_sent_count: MAX_SENT_BATCH_COUNT,
            required_reply_bytes: 0,
        }
    }

    /// Returns the batch that starts at `first_index`, if that is the first unsent step and can be sent now. Its other
    /// steps precede `end_index`.
    pub fn plan_batch<Token>(
        &self,
        steps: &Steps<Token>,
        Range { start: first_index, end: end_index }: Range<StepIndex>,
        step_reply_bytes: usize,
        separates_writes: bool,
    ) -> Option<BatchPlan> {
        let predecessor = match self.sent_batches.last() {
            _ if self.unsent_index != Some(first_index) => return None,
            None => None,
            // Reads that no write follows wait, because logging them would gain only one round trip.
            Some(_) if self.write_end_index <= first_index => return None,
            Some(_) if self.sent_batches.len() >= usize::from(self.max_sent_count) => return None,
            Some(batch) => Some(batch.identity?),
        };
        let mut plan =
            BatchPlan { step_count: 0, is_write: predecessor.is_some(), predecessor, next_index: None };
        let (mut request_bytes, mut write_count) = (0, 0);
        for step in steps.iter_slot_steps(first_index) {
            let (step_count, is_write) = (plan.step_count + 1, plan.is_write || step.is_write);
            let (max_step_count, max_reply_bytes) =
                if is_write { WRITE_BATCH_LIMITS } else { READ_BATCH_LIMITS };
            request_bytes += step.commands.len();
            write_count += usize::from(step.is_write);
            let is_within_limits = step_count <= max_step_count.min(self.max_step_count as usize)
                && step_count * step_reply_bytes <= max_reply_bytes
                && request_bytes <= MAX_BATCH_BYTES
                && (write_count <= 1 || !separates_writes);
            if step_count > 1 && !is_within_limits {
                break;
            }
            plan = BatchPlan { step_count, is_write, predecessor, next_index: step.next_index };
            if step.next_index.is_some_and(|index| index >= end_index) {
                break;
            }
        }
        Some(plan)
    }

    /// Records the result of the batch `number`, and finishes steps in their order.
    pub fn complete_batch<Token>(
        &mut self,
        steps: &mut Steps<Token>,
        reservations: &mut Reservations,
        number: u64,
        result: Result<Vec<u8>, CallError>,
        expand_script: ScriptExpander<'_>,
    ) {
        let mut next_result = match self.sent_batches.iter().position(|batch| batch.number == number) {
            Some(0) => Some(result),
            Some(position) => return self.sent_batches[position].early_result = Some(Box::new(result)),
            // The successors of an incomplete batch have been forgotten.
            None => return,
        };
        while let Some(result) = next_result {
            let batch = self.sent_batches.remove(0);
            reservations.reserved_bytes -= batch.reserved_bytes as usize;
            match result {
                Ok(reply) => self.accept_reply(steps, reservations, &batch, reply, expand_script),
                Err(error) => self.fail_batch(steps, reservations, &batch, &error),
            }
            next_result = self.sent_batches.first_mut().and_then(|batch| Some(*batch.early_result.take()?));
        }
    }

    fn accept_reply<Token>(
        &mut self,
        steps: &mut Steps<Token>,
        reservations: &mut Reservations,
        batch: &SentBatch,
        reply: Vec<u8>,
        expand_script: ScriptExpander<'_>,
    ) {
        let (mut next_index, mut largest_bytes) = (Some(batch.first_index), 0);
        // The batch ran while its predecessor waited, for example for a load. That says nothing about its size.
        let has_overtaken = reply == b"*0\r\n";
        let executed_count = match parse_batch_reply(&reply, batch.step_count) {
            Some(BatchReply::Executed(lengths)) => {
                largest_bytes = lengths.iter().copied().max().unwrap_or(0);
                next_index = answer_steps(steps, batch.first_index, reply, &lengths);
                lengths.len() as u32
            }
            Some(BatchReply::TooLarge(size)) => {
                (self.required_reply_bytes, largest_bytes) = (size, size as usize);
                0
            }
            Some(BatchReply::Refused)
                if reply.starts_with(b"-NOSCRIPT ")
                    && steps.replace_commands(batch.first_index, expand_script) =>
            {
                0
            }
            // The refusal of several steps may concern any of them.
            Some(BatchReply::Refused) if batch.step_count > 1 => 0,
            // No successor can execute after this step either, because its record is absent or holds an error.
            Some(BatchReply::Refused) => {
                largest_bytes = reply.len();
                next_index =
                    steps.answer_step(batch.first_index, |bytes| *bytes = StepBytes::from_vec(reply));
                0
            }
            None => {
                let cause = Cause::Refused("the server's reply is malformed".to_owned());
                return self.fail_batch(steps, reservations, batch, &CallError::Uncertain(cause));
            }
        };
        let expected_bytes = &mut reservations.expected_reply_bytes;
        // A reservation that is too small costs a round trip, so a size that is cheap to reserve decays slowly.
        let divisor = if *expected_bytes > MAX_CHEAP_REPLY_BYTES { 8 } else { 128 };
        *expected_bytes = largest_bytes.max(*expected_bytes - expected_bytes.div_ceil(divisor));
        if executed_count == batch.step_count {
            self.max_step_count =
                (self.max_step_count + self.max_step_count / 32 + 1).min(READ_BATCH_LIMITS.0 as u32);
            self.max_sent_count = (self.max_sent_count + 1).min(MAX_SENT_BATCH_COUNT);
            return;
        }
        self.unsent_index = next_index;
        if has_overtaken {
            self.max_sent_count = 1;
        } else {
            self.max_step_count = (executed_count * 3 / 4).max(1);
        }
        for successor in self.sent_batches.drain(..) {
            reservations.reserved_bytes -= successor.reserved_bytes as usize;
        }
    }

    /// Fails the steps of `batch`, and all later ones. A sent successor can execute only if `batch` does, so it shares
    /// its outcome.
    #[cold]
    fn fail_batch<Token>(
        &mut self,
        steps: &mut Steps<Token>,
        reservations: &mut Reservations,
        batch: &SentBatch,
        error: &CallError,
    ) {
        let cause = match error {
            CallError::Uncertain(Cause::Refused(text)) => &Cause::BatchRefused(text.clone()),
            CallError::NotApplied(cause) | CallError::Uncertain(cause) => cause,
        };
        let create_error = |is_sent_write| match is_sent_write {
            true => error.clone(),
            false => CallError::NotApplied(cause.clone()),
        };
        let mut next_index = Some(batch.first_index);
        let mut sent_step_count = batch.step_count;
        for successor in self.sent_batches.drain(..) {
            reservations.reserved_bytes -= successor.reserved_bytes as usize;
            sent_step_count += successor.step_count;
        }
        for _ in 0..sent_step_count {
            next_index = steps.fail_step(next_index.expect("the batch has this step"), create_error);
        }
        while let Some(index) = self.unsent_index {
            self.unsent_index = steps.fail_step(index, |_| create_error(false));
        }
    }
}

enum BatchReply {
    /// The size of the reply of each executed step.
    Executed(SmallVec<[usize; 8]>),
    /// Nothing was executed, because the first reply has this size.
    TooLarge(u32),
    /// Nothing was executed, and the reply is an error.
    Refused,
}

fn parse_batch_reply(reply: &[u8], step_count: u32) -> Option<BatchReply> {
    if let Some(element) = reply.strip_prefix(b"*1\r\n") {
        return Some(BatchReply::Executed(SmallVec::from_slice(&[element.len()])));
    }
    let (line, mut elements) = reply.split_at(reply.iter().position(|&byte| byte == b'\n')? + 1);
    let parse_number = || u32::try_from(parse_integer(line[1..].trim_ascii_end())?).ok();
    match line[0] {
        b'-' => Some(BatchReply::Refused),
        b':' => parse_number().map(BatchReply::TooLarge),
        b'*' => {
            let count = parse_number().filter(|&count| count <= step_count)?;
            let mut lengths = SmallVec::with_capacity(count as usize);
            for _ in 0..count {
                let length = ReplyFramer::default().find_reply_length(elements).ok()??;
                elements = &elements[length..];
                lengths.push(length);
            }
            Some(BatchReply::Executed(lengths))
        }
        _ => None,
    }
}

/// Answers the steps from `first_index` on with the elements at the end of the encoded `array`, which have `lengths`.
/// Returns the next step of their slot.
fn answer_steps<Token>(
    steps: &mut Steps<Token>,
    first_index: StepIndex,
    mut array: Vec<u8>,
    lengths: &[usize],
) -> Option<StepIndex> {
    let mut offset = array.len() - lengths.iter().sum::<usize>();
    if lengths.len() == 1 {
        array.drain(..offset);
        return steps.answer_step(first_index, |bytes| *bytes = StepBytes::from_vec(array));
    }
    let mut next_index = Some(first_index);
    for &length in lengths {
        offset += length;
        let reply = &array[offset - length..offset];
        next_index = steps
            .answer_step(next_index.expect("each reply has a step"), |bytes| overwrite_bytes(bytes, reply));
    }
    next_index
}
