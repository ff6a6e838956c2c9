//! The steps of a pipeline in their order. The unanswered steps of each slot also form a linked list.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::CallError;

/// The position of a step among all that were ever added.
pub(super) type StepIndex = u64;
pub(super) type StepBytes = SmallVec<[u8; 48]>;

/// One encoded RESP reply, or the reason for having none.
pub type StepResult = Result<StepBytes, Box<CallError>>;

pub(super) struct UnansweredStep {
    pub commands: StepBytes,
    pub is_write: bool,
    /// The next step of the same slot.
    pub next_index: Option<StepIndex>,
}

enum StepState {
    Unanswered(UnansweredStep),
    Finished(StepResult),
}

pub(super) struct Steps<Token> {
    entries: VecDeque<(Token, StepState)>,
    pub oldest_index: StepIndex,
    /// The size of the commands of the unanswered steps.
    pub request_bytes: usize,
    /// The size of the replies of the finished steps.
    pub reply_bytes: usize,
}

impl<Token> Steps<Token> {
    pub fn new() -> Self {
        Self { entries: VecDeque::new(), oldest_index: 0, request_bytes: 0, reply_bytes: 0 }
    }

    pub fn get_step_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_table_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<(Token, StepState)>()
    }

    pub fn push_unanswered_step(&mut self, is_write: bool, commands: &[u8], token: Token) -> StepIndex {
        self.request_bytes += commands.len();
        let step = UnansweredStep { commands: StepBytes::from_slice(commands), is_write, next_index: None };
        self.entries.push_back((token, StepState::Unanswered(step)));
        self.oldest_index + self.entries.len() as StepIndex - 1
    }

    pub fn push_finished_step(&mut self, reply: &[u8], token: Token) {
        self.reply_bytes += reply.len();
        self.entries.push_back((token, StepState::Finished(Ok(StepBytes::from_slice(reply)))));
    }

    /// Makes the step `next_index` follow the unanswered step `index` in its slot.
    pub fn link_steps(&mut self, index: StepIndex, next_index: StepIndex) {
        match &mut self.entries[(index - self.oldest_index) as usize].1 {
            StepState::Unanswered(step) => step.next_index = Some(next_index),
            StepState::Finished(_) => panic!("step {index} is finished, but is the last of its slot"),
        }
    }

    fn get_unanswered_step(&self, index: StepIndex) -> &UnansweredStep {
        match &self.entries[(index - self.oldest_index) as usize].1 {
            StepState::Unanswered(step) => step,
            StepState::Finished(_) => panic!("step {index} is finished, but is in the list of its slot"),
        }
    }

    /// Yields the unanswered step `first_index` and the later steps of its slot.
    pub fn iter_slot_steps(&self, first_index: StepIndex) -> impl Iterator<Item = &UnansweredStep> {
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
            return &self.get_unanswered_step(first_index).commands;
        }
        buffer.clear();
        self.iter_slot_steps(first_index)
            .take(step_count)
            .for_each(|step| buffer.extend_from_slice(&step.commands));
        buffer
    }

    /// Stores the result that `create_result` gives for the step's `is_write`, and returns the next step of its slot.
    pub fn finish_step(
        &mut self,
        index: StepIndex,
        create_result: impl FnOnce(bool) -> StepResult,
    ) -> Option<StepIndex> {
        let &UnansweredStep { ref commands, is_write, next_index } = self.get_unanswered_step(index);
        self.request_bytes -= commands.len();
        let result = create_result(is_write);
        self.reply_bytes += result.as_ref().map_or(0, |reply| reply.len());
        self.entries[(index - self.oldest_index) as usize].1 = StepState::Finished(result);
        next_index
    }

    /// Removes the oldest step if it is finished.
    pub fn pop_result(&mut self) -> Option<(Token, StepResult)> {
        let entry = self.entries.pop_front_if(|(_, state)| matches!(state, StepState::Finished(_)))?;
        let (token, StepState::Finished(result)) = entry else { unreachable!("the step is finished") };
        self.oldest_index += 1;
        self.reply_bytes -= result.as_ref().map_or(0, |reply| reply.len());
        Some((token, result))
    }
}
