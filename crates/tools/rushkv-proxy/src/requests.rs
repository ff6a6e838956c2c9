//! The unanswered requests of one connection, on a [`Pipeline`].

use std::mem::take;
use std::rc::Rc;
use std::sync::LazyLock;
use std::task::{Context, Poll};

use rushkv_admission::OVERLOADED_REPLY;
use rushkv_client::{
    BatchId, BatchSender, CallError, Cause, Client, Flow, Pipeline, ReplyAllowance, Request,
};
use rushkv_commands::{Command, CommandSpec};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_session::ReplyMode;
use rushkv_types::Slot;
use tokio::sync::mpsc;

use super::convert_call_error;
use super::failed_slots::FailedSlots;
use super::metrics::{RequestTiming, ThreadMetrics};
use super::multi_key::{MergePlan, PartResults, SplitRequest};
use super::socket::Output;
use super::unfinished_writes::{EARLIER_WRITE_REASON, UnfinishedWrites};

pub const PIPELINE_TIMEOUT_REASON: &str = "its pipeline has lasted too long (see --reply-timeout)";
const MIN_BACKLOG_STEP_COUNT: usize = 256;
const LARGE_REPLY_BYTES: usize = 256 << 10;
/// The most shed commands that one step stands for.
pub const MAX_SHED_RUN_LENGTH: usize = 1024;
/// The replies to such a run.
static SHED_REPLIES: LazyLock<Vec<u8>> = LazyLock::new(|| OVERLOADED_REPLY.repeat(MAX_SHED_RUN_LENGTH));

/// The calls of other connections that may pass those of one with an excess demand, in the queue of a server.
const EXCESS_PASSING_CALL_COUNT: usize = 4096;

/// Its strong count is 0 once a [`Requests`] has been dropped, and its calls have finished.
pub type CallWatcher = mpsc::WeakUnboundedSender<(BatchId, Result<Vec<u8>, CallError>)>;

/// What the result of a step is for.
enum Purpose {
    /// It is the reply to a request.
    Reply,
    /// It is one of several, which the plan of the last one merges.
    Part(Option<Box<MergePlan>>),
    /// It stands for this many consecutive commands that have been shed.
    Shed(usize),
}

/// Requests in the order of their arrival.
pub struct Requests {
    pipeline: Pipeline<(Purpose, Option<RequestTiming>)>,
    pub metrics: Rc<ThreadMetrics>,
    sender: BatchSender,
    receiver: mpsc::UnboundedReceiver<(BatchId, Result<Vec<u8>, CallError>)>,
    /// The finished parts of the oldest request.
    part_results: PartResults,
    /// The memory of the merge plans in `pipeline`.
    plan_bytes: usize,
    pub failed_slots: FailedSlots,
    pub unfinished_writes: UnfinishedWrites,
    /// The number of steps whose results have been collected.
    collected_step_count: u64,
    /// No write among this many first steps is unanswered.
    settled_step_count: u64,
    pub reply_mode: ReplyMode,
    /// Whether `reply_mode` has discarded a reply since the connection last cleared this.
    pub has_discarded_reply: bool,
    /// Whether a write without `RKV.ONCE` has started since the connection last cleared this, and the same for a read.
    pub has_new_write: bool,
    pub has_new_read: bool,
    /// Whether the pipeline has lasted too long, so that no further call may start. See [`super::pipeline_duration`].
    pub has_timed_out: bool,
    /// The number of commands that the cluster has answered.
    pub finished_count: u64,
    /// Whether the last command is an `RKV.ONCE`.
    is_last_repeatable: bool,
    /// The steps that stand for shed commands.
    shed_step_count: usize,
    /// Whether the connection has an excess demand beside others.
    pub is_excess: bool,
    /// Whether further requests have started to arrive that are large enough to continue a bulk load.
    pub has_large_unexecuted_input: bool,
}

impl Requests {
    pub fn new(metrics: Rc<ThreadMetrics>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            pipeline: Pipeline::default(),
            metrics,
            sender,
            receiver,
            part_results: PartResults::default(),
            plan_bytes: 0,
            failed_slots: FailedSlots::default(),
            unfinished_writes: UnfinishedWrites::default(),
            collected_step_count: 0,
            settled_step_count: 0,
            reply_mode: ReplyMode::On,
            has_discarded_reply: false,
            has_new_write: false,
            has_new_read: false,
            has_timed_out: false,
            finished_count: 0,
            is_last_repeatable: false,
            shed_step_count: 0,
            is_excess: false,
            has_large_unexecuted_input: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pipeline.get_step_count() == 0
    }

    pub fn get_step_count(&self) -> usize {
        self.pipeline.get_step_count()
    }

    pub fn count_admitted_steps(&self) -> usize {
        self.get_step_count() - self.shed_step_count
    }

    pub fn get_request_bytes(&self) -> usize {
        self.pipeline.get_request_bytes()
    }

    /// Returns whether the only unanswered command is one that a library may safely send again.
    pub fn has_only_repeatable_write(&self) -> bool {
        self.is_last_repeatable && self.get_step_count() == 1
    }

    /// Returns whether the requests have reached `max_step_count` or `max_bytes`, or their replies twice `max_bytes`.
    pub fn is_full(&self, max_step_count: usize, max_bytes: usize) -> bool {
        self.pipeline.get_step_count() >= max_step_count
            || self.pipeline.get_request_bytes() + self.plan_bytes >= max_bytes
            || self.pipeline.get_reply_bytes() >= 2 * max_bytes
    }

    /// Returns whether the pipeline is long, and has steps that may be sendable.
    pub fn has_backlog(&self) -> bool {
        self.pipeline.get_step_count() >= MIN_BACKLOG_STEP_COUNT && self.pipeline.has_sendable_steps()
    }

    /// Returns whether [`Self::send_batches`] may reserve [`LARGE_REPLY_BYTES`] or more for one reply.
    pub fn may_reserve_large_reply(&self) -> bool {
        self.pipeline.get_expected_reply_bytes() >= LARGE_REPLY_BYTES && self.pipeline.has_sendable_steps()
    }

    /// See [`Pipeline::set_reading_ahead`].
    pub fn set_reading_ahead(&mut self, is_reading_ahead: bool) {
        self.pipeline.set_reading_ahead(is_reading_ahead);
    }

    /// Returns whether the error of a failed request waits behind an unanswered request.
    pub fn has_unreported_failure(&self) -> bool {
        self.pipeline.get_failed_step_count() > 0
    }

    /// Returns whether any call is unfinished. Each holds a clone of the sender.
    pub fn has_calls(&self) -> bool {
        self.sender.strong_count() > 1
    }

    /// Returns whether any call is unfinished, or its result has not been polled.
    pub fn has_unfinished_batches(&self) -> bool {
        self.has_calls() || !self.receiver.is_empty()
    }

    /// Returns the memory of the finished parts of the oldest request.
    pub fn get_part_bytes(&self) -> usize {
        self.part_results.get_memory_bytes()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.pipeline.get_memory_bytes()
            + self.part_results.get_memory_bytes()
            + self.plan_bytes
            + self.unfinished_writes.get_memory_bytes()
    }

    /// Records that the writes that have been added to `unfinished_writes` have joined the pipeline, or never will.
    #[inline]
    pub fn record_write_start(&mut self) {
        self.unfinished_writes.record_start(self.collected_step_count + self.get_step_count() as u64);
    }

    /// See [`UnfinishedWrites::update_writes`].
    pub fn update_writes(&mut self, id: u64) {
        // The result of a write can wait for those of earlier reads, which must not delay other connections.
        if self.unfinished_writes.has_client_left() {
            self.settle_steps();
        }
        self.unfinished_writes.update_writes(id, self.settled_step_count.max(self.collected_step_count));
    }

    fn settle_steps(&mut self) {
        let first_offset = self.settled_step_count.saturating_sub(self.collected_step_count) as usize;
        self.settled_step_count =
            self.collected_step_count + self.pipeline.find_unanswered_write(first_offset) as u64;
    }

    /// See [`UnfinishedWrites::close_connection`].
    pub fn close_connection(&mut self, id: u64) {
        self.settle_steps();
        self.unfinished_writes.close_connection(id, self.settled_step_count, self.sender.downgrade());
    }

    /// Adds a command whose keys are in `slot`.
    #[inline(always)]
    pub fn push_command(&mut self, slot: Slot, command: Command<'_>, frame: &[u8]) {
        let timing = self.metrics.begin_request(command.spec, command.is_write());
        self.is_last_repeatable = command.is_once();
        self.has_new_write |= command.is_write() && !self.is_last_repeatable;
        self.has_new_read |= !command.is_write();
        self.pipeline.push_step(slot, command.is_write(), frame, (Purpose::Reply, timing));
    }

    /// Adds `count` commands that get [`OVERLOADED_REPLY`], at most [`MAX_SHED_RUN_LENGTH`].
    pub fn push_shed_commands(&mut self, count: usize) {
        match self.pipeline.get_last_token() {
            Some((Purpose::Shed(length), _)) if *length + count <= MAX_SHED_RUN_LENGTH => *length += count,
            _ => {
                self.shed_step_count += 1;
                self.pipeline.push_reply(&[], (Purpose::Shed(count), None));
            }
        }
    }

    /// Adds a request that the proxy has answered itself.
    pub fn push_reply(&mut self, reply: &[u8]) {
        self.pipeline.push_reply(reply, (Purpose::Reply, None));
    }

    /// Adds the `EXEC` of a transaction without watches, or a command whose keys span slots.
    pub fn push_split_request(&mut self, request: SplitRequest, spec: &CommandSpec, protocol: Protocol) {
        let (parts, plan) = request.into_parts(spec.name == "exec", protocol);
        let Some((last_part, other_parts)) = parts.split_last() else {
            return self.push_reply(&plan.merge_results(PartResults::default()));
        };
        for part in other_parts {
            self.pipeline.push_step(part.slot, part.is_write, &part.commands, (Purpose::Part(None), None));
        }
        self.plan_bytes += plan.get_memory_bytes();
        let is_write = parts.iter().any(|part| part.is_write);
        self.has_new_write |= is_write;
        let timing = self.metrics.begin_request(spec, is_write);
        let token = (Purpose::Part(Some(Box::new(plan))), timing);
        self.pipeline.push_step(last_part.slot, last_part.is_write, &last_part.commands, token);
    }

    /// See [`Pipeline::send_batches`].
    pub fn send_batches(
        &mut self,
        client: &Client,
        id: u64,
        protocol: Protocol,
        allowance: ReplyAllowance,
    ) -> bool {
        self.pipeline.shrink_tables();
        if self.has_timed_out {
            self.fail_oldest_batch(PIPELINE_TIMEOUT_REASON);
            return true;
        }
        if self.unfinished_writes.must_wait() {
            if client.reply_timeout.is_some_and(|timeout| timeout.is_zero()) {
                self.fail_oldest_batch(EARLIER_WRITE_REASON);
            }
            return true;
        }
        let is_resp3 = protocol == Protocol::Resp3;
        let has_memory = self.pipeline.send_batches(allowance, |request, batch| {
            let passing_count = if self.is_excess { EXCESS_PASSING_CALL_COUNT } else { 0 };
            let call_count = self.sender.strong_count() - 1 + passing_count;
            let flow = Some(Flow { id, call_count, is_continued: self.has_large_unexecuted_input });
            client.submit_batch(Request { is_resp3, flow, ..request }, batch, &self.sender)
        });
        if !has_memory && client.reply_timeout.is_some_and(|timeout| timeout.is_zero()) {
            self.fail_oldest_batch("the proxy has no memory for the reply");
        }
        has_memory
    }

    /// Lets the unfinished calls time out that were sent without a reply timeout.
    pub fn expire_calls(&self, client: &Client) {
        client.expire_batches(&self.sender);
    }

    /// Lets the batch of the oldest request time out for `reason`, unless it has been sent.
    #[cold]
    fn fail_oldest_batch(&mut self, reason: &str) {
        self.pipeline.send_batches(ReplyAllowance { total_bytes: 0, oldest_bytes: usize::MAX }, |_, id| {
            _ = self.sender.send((id, Err(CallError::NotApplied(Cause::TimedOut(reason.to_owned())))));
            None
        });
    }

    /// Records the results of all finished calls. It is ready if there was one.
    pub fn poll_results(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Poll::Ready(first_result) = self.receiver.poll_recv(context) else { return Poll::Pending };
        for (id, result) in
            first_result.into_iter().chain(std::iter::from_fn(|| self.receiver.try_recv().ok()))
        {
            // The error of a batch takes effect only with the result of its predecessor.
            let failed_count = self.pipeline.get_failed_step_count();
            self.pipeline.complete_batch(id, result);
            if self.pipeline.get_failed_step_count() > failed_count {
                self.failed_slots.add_slots([id.slot]);
            }
        }
        Poll::Ready(())
    }

    /// Moves the replies of the oldest requests to `output`, as far as they are finished.
    pub fn collect_replies(&mut self, output: &mut Output) {
        self.pipeline.drain_results(|(purpose, timing), result| {
            self.metrics.finish_request(*timing);
            self.collected_step_count += 1;
            self.finished_count += u64::from(!matches!(purpose, Purpose::Shed(_)));
            let result = result.inspect_err(|error| self.metrics.count_failure(error));
            match &result {
                _ if self.reply_mode != ReplyMode::On => self.has_discarded_reply = true,
                Ok(reply) => self.failed_slots.record_reply(output.get_end_offset(), reply),
                Err(_) => self.failed_slots.record_failure(output.get_end_offset()),
            }
            match (purpose, result) {
                (Purpose::Reply, _) if !self.reply_mode.admit_reply() => {}
                (Purpose::Reply, Ok(reply)) if reply.spilled() => output.adopt_reply(take(reply).into_vec()),
                (Purpose::Reply, Ok(reply)) => output.copy_reply(reply),
                (Purpose::Reply, Err(error)) => {
                    let mut reply = Vec::new();
                    ReplyWriter::new(&mut reply, Protocol::Resp2).write_error(convert_call_error(*error));
                    output.adopt_reply(reply);
                }
                (&mut Purpose::Shed(count), _) => {
                    self.shed_step_count -= 1;
                    self.metrics.count_shed_commands(count as u64);
                    let sent_count = (0..count).filter(|_| self.reply_mode.admit_reply()).count();
                    if sent_count > 0 {
                        output.push_constant_reply(&SHED_REPLIES[..sent_count * OVERLOADED_REPLY.len()]);
                    }
                }
                (Purpose::Part(plan), result) => {
                    self.part_results
                        .push_result(result.map(|reply| take(reply).into_vec()).map_err(|error| *error));
                    if let Some(plan) = plan {
                        self.plan_bytes -= plan.get_memory_bytes();
                        let results = take(&mut self.part_results);
                        if self.reply_mode.admit_reply() {
                            output.adopt_reply(plan.merge_results(results));
                        }
                    }
                }
            }
        });
    }
}
