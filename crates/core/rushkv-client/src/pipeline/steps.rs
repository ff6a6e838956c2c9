//! The steps of a pipeline in their order. The unanswered steps of each slot also form a linked list.
//!
//! A step is filled, answered and read in its table entry. Moving it right after a write of its bytes would stall on
//! store forwarding.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;

use smallvec::SmallVec;

use crate::CallError;

/// The position of a step among all that were ever added.
pub(super) type StepIndex = u64;
pub(super) type StepBytes = SmallVec<[u8; 48]>;

/// Returns the `EVAL` that is equivalent to an encoded `EVALSHA`, or `None` for an unknown script or any other command.
pub(super) type ScriptExpander<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

/// One encoded RESP reply, which the receiver may take, or the reason for having none.
pub type StepResult<'a> = Result<&'a mut StepBytes, Box<CallError>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum StepState {
    Unanswered { is_write: bool },
    Answered,
    Failed,
}

struct Step<Token> {
    token: Token,
    /// The commands, and later the reply.
    bytes: StepBytes,
    /// The distance to the next step of the same slot.
    next_distance: Option<NonZeroU32>,
    state: StepState,
}

pub(super) struct UnansweredStep<'a> {
    pub commands: &'a [u8],
    pub is_write: bool,
    /// The next step of the same slot.
    pub next_index: Option<StepIndex>,
}

pub(super) struct Steps<Token> {
    entries: VecDeque<Step<Token>>,
    /// The error of each failed step.
    errors: BTreeMap<StepIndex, Box<CallError>>,
    pub oldest_index: StepIndex,
    /// The size of the commands of the unanswered steps.
    pub request_bytes: usize,
    /// The size of the replies of the finished steps.
    pub reply_bytes: usize,
}

impl<Token> Steps<Token> {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            errors: BTreeMap::new(),
            oldest_index: 0,
            request_bytes: 0,
            reply_bytes: 0,
        }
    }

    pub fn get_step_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_last_token(&mut self) -> Option<&mut Token> {
        self.entries.back_mut().map(|step| &mut step.token)
    }

    pub fn get_failed_step_count(&self) -> usize {
        self.errors.len()
    }

    pub fn find_unanswered_write(&self, first_offset: usize) -> usize {
        let is_write = |step: &Step<Token>| step.state == StepState::Unanswered { is_write: true };
        first_offset + self.entries.range(first_offset..).take_while(|step| !is_write(step)).count()
    }

    pub fn get_table_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Step<Token>>()
    }

    #[inline(always)]
    fn push_step(&mut self, state: StepState, bytes: &[u8], token: Token) {
        self.entries.push_back(Step { token, bytes: StepBytes::new(), next_distance: None, state });
        overwrite_bytes(&mut self.entries.back_mut().expect("a step has been added").bytes, bytes);
    }

    #[inline(always)]
    pub fn push_unanswered_step(&mut self, is_write: bool, commands: &[u8], token: Token) -> StepIndex {
        self.request_bytes += commands.len();
        self.push_step(StepState::Unanswered { is_write }, commands, token);
        self.oldest_index + self.entries.len() as StepIndex - 1
    }

    pub fn push_finished_step(&mut self, reply: &[u8], token: Token) {
        self.reply_bytes += reply.len();
        self.push_step(StepState::Answered, reply, token);
    }

    #[inline(always)]
    fn get_entry_mut(&mut self, index: StepIndex) -> &mut Step<Token> {
        &mut self.entries[(index - self.oldest_index) as usize]
    }

    /// Makes the step `next_index` follow the unanswered step `index` in its slot.
    #[inline(always)]
    pub fn link_steps(&mut self, index: StepIndex, next_index: StepIndex) {
        let distance = u32::try_from(next_index - index).expect("a pipeline has fewer than 2^32 steps");
        self.get_entry_mut(index).next_distance = NonZeroU32::new(distance);
    }

    #[inline(always)]
    fn get_unanswered_step(&self, index: StepIndex) -> UnansweredStep<'_> {
        let step = &self.entries[(index - self.oldest_index) as usize];
        let StepState::Unanswered { is_write } = step.state else {
            panic!("step {index} is finished, but is in the list of its slot")
        };
        let next_index = step.next_distance.map(|distance| index + StepIndex::from(distance.get()));
        UnansweredStep { commands: &step.bytes, is_write, next_index }
    }

    /// Yields the unanswered step `first_index` and the later steps of its slot.
    pub fn iter_slot_steps(&self, first_index: StepIndex) -> impl Iterator<Item = UnansweredStep<'_>> {
        let mut next_index = Some(first_index);
        std::iter::from_fn(move || {
            let step = self.get_unanswered_step(next_index?);
            next_index = step.next_index;
            Some(step)
        })
    }

    /// Returns the commands of `step_count` steps of one slot from `first_index` on. Several are copied to `buffer`.
    pub fn join_commands<'a>(
        &'a self,
        first_index: StepIndex,
        step_count: usize,
        buffer: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        if step_count == 1 {
            return self.get_unanswered_step(first_index).commands;
        }
        buffer.clear();
        self.iter_slot_steps(first_index)
            .take(step_count)
            .for_each(|step| buffer.extend_from_slice(step.commands));
        buffer
    }

    /// Replaces the commands of the unanswered step `index` by the result of `convert_commands`. Returns false if that has none.
    pub fn replace_commands(&mut self, index: StepIndex, convert_commands: ScriptExpander<'_>) -> bool {
        let former_commands = self.get_unanswered_step(index).commands;
        let Some(commands) = convert_commands(former_commands) else { return false };
        self.request_bytes = self.request_bytes - former_commands.len() + commands.len();
        self.get_entry_mut(index).bytes = StepBytes::from_vec(commands);
        true
    }

    /// Lets `write_reply` replace the commands of the step, and returns the next step of its slot.
    #[inline(always)]
    pub fn answer_step(
        &mut self,
        index: StepIndex,
        write_reply: impl FnOnce(&mut StepBytes),
    ) -> Option<StepIndex> {
        let UnansweredStep { commands, next_index, .. } = self.get_unanswered_step(index);
        self.request_bytes -= commands.len();
        let step = self.get_entry_mut(index);
        step.state = StepState::Answered;
        write_reply(&mut step.bytes);
        self.reply_bytes += step.bytes.len();
        next_index
    }

    /// Stores the error that `create_error` gives for the step's `is_write`, and returns the next step of its slot.
    pub fn fail_step(
        &mut self,
        index: StepIndex,
        create_error: impl FnOnce(bool) -> CallError,
    ) -> Option<StepIndex> {
        self.errors.insert(index, Box::new(create_error(self.get_unanswered_step(index).is_write)));
        let next_index = self.answer_step(index, |bytes| *bytes = StepBytes::new());
        self.get_entry_mut(index).state = StepState::Failed;
        next_index
    }

    /// Passes the oldest steps to `receive` and removes them, as far as they are finished.
    #[inline(always)]
    pub fn drain_results(&mut self, mut receive: impl FnMut(&mut Token, StepResult<'_>)) {
        while let Some(Step { token, bytes, state, .. }) = self.entries.front_mut() {
            let result = match state {
                StepState::Unanswered { .. } => return,
                StepState::Answered => {
                    self.reply_bytes -= bytes.len();
                    Ok(bytes)
                }
                StepState::Failed => {
                    Err(self.errors.remove(&self.oldest_index).expect("a failed step has an error"))
                }
            };
            receive(token, result);
            self.entries.pop_front();
            self.oldest_index += 1;
        }
    }
}

/// Replaces the contents of `target`, and frees its previous allocation.
#[inline(always)]
pub(super) fn overwrite_bytes(target: &mut StepBytes, bytes: &[u8]) {
    if bytes.len() > target.inline_size() {
        *target = StepBytes::from_vec(bytes.to_vec());
    } else {
        *target = StepBytes::from_buf([0; _]);
        target[..bytes.len()].copy_from_slice(bytes);
        target.truncate(bytes.len());
    }
}
