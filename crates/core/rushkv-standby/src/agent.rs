//! Schedules the [steps](crate::steps) of all partitions, and pursues the goal of one command.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use rushkv_resp::{Reply, encode_request, parse_reply};
use rushkv_types::retention::LogCursor;
use rushkv_types::standby::{
    PayloadRange, ReplicaPosition, Role, TransferData, TransferPayload, TransferReply, TransferRequest,
    TransferStatus, UploadId, decode_extended, encode_extended, encode_message, encode_status_request,
};
use rushkv_types::{Duration, Instant, PartitionId, Slot, Version, get_slot_range};
use xxhash_rust::xxh3::xxh3_64;

use crate::download::Download;
use crate::steps::{Step, Write};
use crate::{PairState, PairStatus, Side};

/// An older status is read again, so that the agent notices the writes of an operator.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
/// A read of the log that has no permit of [`AgentSettings::max_large_read_count`] has this fraction of the size.
const SMALL_READ_DIVISOR: u32 = 8;
/// A call that fails after this time may have been too large for its link. A write that ends sooner permits larger reads.
const SLOW_CALL_DURATION: Duration = Duration::from_secs(1);
/// The factor by which [`ReadLimit::max_bytes`] shrinks and grows.
const READ_LIMIT_FACTOR: u32 = 4;

/// The total size of the large payloads in progress, as a multiple of [`AgentSettings::max_read_bytes`]. A single one may exceed it.
const DOWNLOAD_BUDGET_FACTOR: u64 = 32;
/// A slow link does not reduce the parts of a payload below this size.
const MIN_PART_BYTES: u32 = 4 << 10;
/// A switchover is cancelled if the standby does not have the whole log this long after the seal.
const SEAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The time between two calls while the managers have not recorded a change of activity.
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The copies that an attachment may delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    /// None.
    None,
    /// Those that cannot follow, unless they may have writes that the active side has lost.
    Outdated,
    /// All that cannot follow.
    All,
}

/// What an [`Agent`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// Seeds and follows, finishes switchovers, and supersedes the former side after a promotion. It never ends.
    Replicate,
    /// Only reads both statuses once, and checks that the log of the source continues the copy.
    Inspect,
    /// Makes `side` the standby of the other. It does not seed it.
    Attach {
        /// The standby.
        side: Side,
        /// The partitions of `side` that are deleted.
        replacement: Replacement,
    },
    /// Makes this side active without a loss.
    Switch(Side),
    /// Makes this side active with the data that it has. It calls no server of the other.
    Promote(Side),
    /// The same, and a partition that is being seeded becomes active without any key.
    PromoteIncomplete(Side),
    /// Stops each partition of this side that a promotion of the other outranks. No partition waits for another one.
    Supersede(Side),
}

/// The sizes and the pace of an [`Agent`].
#[derive(Clone, Copy, Debug)]
pub struct AgentSettings {
    /// The time between the starts of two reads of a log that has no backlog. The lag is at most this and a round trip.
    pub poll_interval: Duration,
    /// The size of a page, and of a batch of the log.
    pub max_read_bytes: u32,
    /// The number of batches of that size in progress. With it, the memory of the agent does not grow with a backlog.
    pub max_large_read_count: usize,
    /// The number of partitions that are seeded at once. The source must retain its log for the duration of one.
    pub max_seeding_count: usize,
    /// The number of partitions that are switched at once.
    pub max_switching_count: usize,
}

impl Default for AgentSettings {
    fn default() -> Self {
        Self {
            poll_interval: Duration::from_millis(100),
            max_read_bytes: 1 << 20,
            max_large_read_count: 64,
            max_seeding_count: 32,
            max_switching_count: 64,
        }
    }
}

/// A command for the primary of a partition. It is safe to repeat, and needs no exactly-once envelope.
pub struct TransferCall {
    /// The cluster.
    pub side: Side,
    /// The partition, which identifies the call in [`Agent::handle_reply`].
    pub partition: PartitionId,
    /// A slot of the partition.
    pub slot: Slot,
    /// The encoded command.
    pub command: Vec<u8>,
}

/// Reduces the reads of a partition until their data crosses a slow link within the call timeout.
#[derive(Default)]
struct ReadLimit {
    max_bytes: Option<u32>,
    /// The size of the last read, until its data has been stored or dropped.
    requested_bytes: Option<u32>,
    /// Whether a transfer has timed out since the last one that was stored. One timeout is usually a failover.
    has_timed_out: bool,
}

impl ReadLimit {
    /// Returns the size of a read that would have `max_bytes` on a fast link.
    fn start_read(&mut self, max_bytes: u32) -> u32 {
        *self.requested_bytes.insert(max_bytes.min(self.max_bytes.unwrap_or(u32::MAX)))
    }

    /// Returns the size of the parts of a payload, which is twice `max_bytes` on a fast link.
    fn get_part_bytes(&self, max_bytes: u32) -> u32 {
        2 * max_bytes.min(self.max_bytes.unwrap_or(u32::MAX).max(MIN_PART_BYTES))
    }

    fn record_failure(&mut self, duration: Duration) {
        if let Some(bytes) = self.requested_bytes.take().filter(|_| duration >= SLOW_CALL_DURATION)
            && std::mem::replace(&mut self.has_timed_out, true)
        {
            self.max_bytes = Some((bytes / READ_LIMIT_FACTOR).max(1));
        }
    }

    fn record_write(&mut self, duration: Duration) {
        self.has_timed_out = false;
        if duration < SLOW_CALL_DURATION {
            self.max_bytes = self.max_bytes.and_then(|bytes| bytes.checked_mul(READ_LIMIT_FACTOR));
        }
    }
}

#[derive(Default)]
struct Task {
    read_limit: ReadLimit,
    pair: PairStatus,
    /// When the last call of each side has ended.
    status_times: [Instant; 2],
    /// When the statuses were last used. Their age counts only until then, so that slow calls cannot prevent all steps.
    last_step_at: Instant,
    /// The side and the time of the outstanding call.
    call: Option<(Side, Instant)>,
    /// The write that is sent next or is outstanding, and the bytes of its payload that have been uploaded.
    write: Option<(Box<Write>, usize)>,
    download: Option<Download>,
    next_read_at: Instant,
    /// The last read of the log was large, or did not reach its end.
    has_backlog: bool,
    has_read_end: bool,
    /// The start of a read, and the end of the source's log then, until the standby has that version.
    lag_sample: Option<(Instant, Version)>,
    /// The standby has all writes that were acknowledged before this time.
    replicated_at: Option<Instant>,
    /// The cursor that the outstanding call only checks.
    checked_cursor: Option<LogCursor>,
    /// The sequence of the source's seal, and the time at which this agent first saw it.
    seal: Option<(u64, Instant)>,
    /// This agent has stored an active record.
    has_activated: bool,
    has_passed_check: bool,
    is_finished: bool,
    last_error: Option<String>,
}

/// The state machine. Its driver sends the calls of [`Self::poll_call`], and reports the result of each.
pub struct Agent {
    goal: Goal,
    settings: AgentSettings,
    partition_count: u32,
    started_at: Instant,
    tasks: BTreeMap<PartitionId, Task>,
    /// Each task that is unfinished and has no outstanding call.
    timers: BinaryHeap<Reverse<(Instant, PartitionId)>>,
    /// No write is sent until every partition has passed the check of the goal.
    unchecked_count: usize,
    unfinished_count: usize,
    /// The partitions that are being seeded or switched.
    admitted_partitions: BTreeSet<PartitionId>,
    large_reads: BTreeSet<PartitionId>,
    /// The size of each payload that is read in parts, until it has been stored.
    download_sizes: BTreeMap<PartitionId, u64>,
    refusal: Option<String>,
    copied_bytes: u64,
}

impl Agent {
    /// Creates an agent for `partitions`. Both clusters must have `partition_count`.
    pub fn new(
        goal: Goal,
        settings: AgentSettings,
        (partitions, partition_count): (impl Iterator<Item = PartitionId>, u32),
        now: Instant,
    ) -> Self {
        let tasks: BTreeMap<_, _> = partitions.map(|partition| (partition, Task::default())).collect();
        // The reads of all partitions are spread over the interval.
        let get_start = |partition: PartitionId| now + settings.poll_interval * (partition.0 % 16) / 16;
        Self {
            goal,
            settings,
            partition_count,
            started_at: now,
            timers: tasks.keys().map(|&partition| Reverse((get_start(partition), partition))).collect(),
            unchecked_count: if matches!(goal, Goal::Replicate | Goal::Supersede(_)) {
                0
            } else {
                tasks.len()
            },
            unfinished_count: tasks.len(),
            tasks,
            admitted_partitions: BTreeSet::new(),
            large_reads: BTreeSet::new(),
            download_sizes: BTreeMap::new(),
            refusal: None,
            copied_bytes: 0,
        }
    }

    /// Returns the result once the goal is reached, or a partition does not permit it.
    pub fn get_result(&self) -> Option<Result<(), &str>> {
        self.refusal.as_deref().map(Err).or((self.unfinished_count == 0).then_some(Ok(())))
    }

    /// Returns the number of partitions that have not reached the goal.
    pub fn get_unfinished_count(&self) -> usize {
        self.unfinished_count
    }

    /// Returns the size of the pages and batches that this agent has stored.
    pub fn get_copied_bytes(&self) -> u64 {
        self.copied_bytes
    }

    /// Iterates over the partitions, each with the error of its last call if that has failed.
    pub fn iter_partitions(&self) -> impl Iterator<Item = (PartitionId, &PairStatus, Option<&str>)> {
        self.tasks.iter().map(|(&partition, task)| (partition, &task.pair, task.last_error.as_deref()))
    }

    /// Returns the age of the oldest write that the standby may lack, as far as the agent has run that long.
    pub fn compute_lag(&self, now: Instant) -> Duration {
        self.tasks
            .values()
            .map(|task| now - task.replicated_at.unwrap_or(self.started_at))
            .max()
            .unwrap_or_default()
    }

    /// Returns the time at which [`Self::poll_call`] may have a call.
    pub fn get_deadline(&self) -> Instant {
        self.timers.peek().map_or(Instant::NEVER, |timer| timer.0.0)
    }

    /// Returns the next call that is due.
    pub fn poll_call(&mut self, now: Instant) -> Option<TransferCall> {
        while self.get_deadline() <= now && self.refusal.is_none() {
            let Reverse((_, partition)) = self.timers.pop()?;
            let mut task = self.tasks.remove(&partition).expect("a timer has a task");
            let result = self.choose_request(partition, &mut task, now);
            task.call = result.as_ref().ok().map(|&(side, _)| (side, now));
            self.tasks.insert(partition, task);
            match result {
                Ok((side, request)) => {
                    let mut command = Vec::new();
                    let arguments =
                        [b"RKV.PARTITION", &*partition.to_string().into_bytes(), b"TRANSFER", &request];
                    encode_request(&mut command, &arguments);
                    let slot = get_slot_range(partition, self.partition_count).start;
                    return Some(TransferCall { side, partition, slot, command });
                }
                Err(Instant::NEVER) => {
                    self.download_sizes.remove(&partition);
                    self.unfinished_count -= 1
                }
                Err(time) => self.timers.push(Reverse((time, partition))),
            }
        }
        None
    }

    /// Returns the next request of a task. The error is the time of the next attempt, or [`Instant::NEVER`] if the task has ended.
    fn choose_request(
        &mut self,
        partition: PartitionId,
        task: &mut Task,
        now: Instant,
    ) -> Result<(Side, Vec<u8>), Instant> {
        let retry_at = now + self.settings.poll_interval;
        if let Some((write, offset)) = &task.write {
            return Ok((write.side, self.encode_write(write, *offset, &task.read_limit)));
        }
        self.large_reads.remove(&partition);
        task.download.take_if(|download| download.is_idle(now));
        if task.download.is_none() {
            self.download_sizes.remove(&partition);
        }
        task.read_limit.requested_bytes = None;
        if self.goal == Goal::Inspect && task.last_error.is_some() && task.status_times[1] > Instant::ZERO {
            return Err(Instant::NEVER);
        }
        let is_waiting =
            task.has_passed_check && self.unchecked_count > 0 || self.is_switch_postponed(partition, task);
        if let Some(side) = self.find_outdated_side(task).filter(|_| !is_waiting) {
            return Ok((side, encode_status_request(task.find_log_end(side.get_other()))));
        }
        if matches!(self.goal, Goal::Inspect | Goal::Attach { .. })
            && let Some((side, cursor)) = task.pair.find_unchecked_cursor()
        {
            task.checked_cursor = Some(cursor);
            return Ok((side, encode_message(&TransferRequest::ReadLog { cursor, max_bytes: 0 })));
        }
        task.last_step_at = now;
        match if is_waiting { Ok(()) } else { self.check_goal(task) } {
            Ok(()) => {}
            // One status may precede a step of another agent.
            Err(cause) if task.has_passed_check => {
                (task.pair, task.last_error) = (PairStatus::default(), Some(cause))
            }
            Err(cause) => self.refusal = Some(format!("partition {partition} {cause}")),
        }
        if task.is_finished {
            self.admitted_partitions.remove(&partition);
            return Err(Instant::NEVER);
        }
        if is_waiting || self.unchecked_count > 0 || self.refusal.is_some() {
            return Err(retry_at);
        }
        match self.choose_step(partition, task, now).ok_or(retry_at)? {
            Step::Write(write) => {
                let request = (write.side, self.encode_write(&write, 0, &task.read_limit));
                task.write = Some((write, 0));
                Ok(request)
            }
            _ if now < task.next_read_at => Err(task.next_read_at),
            Step::ReadPage(side, start, next_key) => {
                let (max_bytes, range) = self.start_read(partition, task, false).ok_or(retry_at)?;
                Ok((
                    side,
                    encode_extended(
                        &TransferRequest::ReadPage { start, next_key: &next_key, max_bytes },
                        &range,
                    ),
                ))
            }
            Step::ReadLog(side, cursor) => {
                let (max_bytes, range) = self.start_read(partition, task, true).ok_or(retry_at)?;
                Ok((side, encode_extended(&TransferRequest::ReadLog { cursor, max_bytes }, &range)))
            }
        }
    }

    /// Returns the size and the range of the next read, unless its download must wait for memory.
    fn start_read(
        &mut self,
        partition: PartitionId,
        task: &mut Task,
        is_log: bool,
    ) -> Option<(u32, PayloadRange)> {
        let max_bytes = self.settings.max_read_bytes;
        let Some(download) = &task.download else {
            let is_large = !is_log
                || task.has_backlog
                    && self.large_reads.len() < self.settings.max_large_read_count
                    && self.large_reads.insert(partition);
            let max_bytes = if is_large { max_bytes } else { max_bytes / SMALL_READ_DIVISOR };
            // The first part only shows the size of the payload.
            return Some((task.read_limit.start_read(max_bytes), PayloadRange { offset: 0, length: 1 }));
        };
        if !self.download_sizes.contains_key(&partition) {
            let used_bytes: u64 = self.download_sizes.values().sum();
            if used_bytes > 0
                && used_bytes + download.get_total_bytes() > DOWNLOAD_BUDGET_FACTOR * u64::from(max_bytes)
            {
                return None;
            }
            self.download_sizes.insert(partition, download.get_total_bytes());
        }
        let length = task.read_limit.get_part_bytes(max_bytes);
        task.read_limit.start_read(max_bytes);
        Some((download.read_bytes, PayloadRange { offset: download.get_offset(), length }))
    }

    fn is_switch_postponed(&self, partition: PartitionId, task: &Task) -> bool {
        matches!(self.goal, Goal::Switch(_))
            && task.has_passed_check
            && self.admitted_partitions.len() >= self.settings.max_switching_count
            && !self.admitted_partitions.contains(&partition)
    }

    /// Returns the side whose status must be read before any step.
    fn find_outdated_side(&self, task: &Task) -> Option<Side> {
        let is_outdated = |&side: &Side| {
            // Until the managers know of an attachment or a supersession, a forced recovery would make that side active.
            let needs_report = |status: &TransferStatus| match self.goal {
                Goal::Attach { side: standby, .. } => standby == side,
                Goal::Supersede(_) => {
                    status.record.as_ref().is_some_and(|each| each.role == Role::Superseded)
                }
                _ => false,
            };
            task.pair
                .get_status(side)
                .is_none_or(|status| status.details.is_map_outdated && needs_report(status))
                || self.goal == Goal::Replicate
                    && task.last_step_at - task.status_times[side as usize] >= STATUS_LIFETIME
        };
        let is_used = |&side: &Side| !matches!(self.goal, Goal::Promote(promoted) | Goal::PromoteIncomplete(promoted) if promoted != side);
        Side::ALL
            .into_iter()
            .filter(is_used)
            .filter(is_outdated)
            .min_by_key(|&side| task.status_times[side as usize])
    }

    /// Notes whether a task with current statuses has reached the goal, or returns why it cannot.
    fn check_goal(&mut self, task: &mut Task) -> Result<(), String> {
        let state = task.pair.get_state();
        task.is_finished = match self.goal {
            Goal::Replicate => return Ok(()),
            Goal::Supersede(side) => {
                task.is_finished = task.pair.supersede_side(side).is_none();
                return Ok(());
            }
            Goal::Inspect => true,
            Goal::Attach { side, replacement } => task.pair.attach_side(side, replacement)?.is_none(),
            Goal::Promote(side) | Goal::PromoteIncomplete(side) => {
                task.pair.check_promotion(side, self.goal == Goal::PromoteIncomplete(side))?;
                task.has_activated
            }
            Goal::Switch(side) if state == PairState::Following => {
                let is_active = task.pair.find_source() == Some(side);
                if !is_active && task.pair.get_status(side).is_some_and(|status| status.details.has_full_disk)
                {
                    return Err("has a member with a full disk on the standby".to_owned());
                }
                is_active
            }
            // The next steps cancel the seal for a stranded copy.
            Goal::Switch(_)
                if state == PairState::Switching
                    || task.find_seal().is_some() && task.pair.find_gap().is_some() =>
            {
                false
            }
            Goal::Switch(_) => return Err(format!("is {}, not following", state.get_name())),
        };
        self.unchecked_count -= usize::from(!std::mem::replace(&mut task.has_passed_check, true));
        Ok(())
    }

    fn choose_step(&mut self, partition: PartitionId, task: &mut Task, now: Instant) -> Option<Step> {
        let is_overdue = task.update_seal(now);
        match self.goal {
            Goal::Inspect => None,
            Goal::Supersede(side) => task.pair.supersede_side(side),
            Goal::Attach { side, replacement } => {
                task.pair.attach_side(side, replacement).ok()?.map(Step::from)
            }
            Goal::Promote(side) | Goal::PromoteIncomplete(side) => {
                task.pair.promote_side(side).map(Step::from)
            }
            Goal::Switch(side) => {
                self.admitted_partitions.insert(partition);
                task.next_read_at = Instant::ZERO;
                // The pause lasts until the standby has the backlog, so the seal waits for the end of the log.
                let seal = task.pair.seal_source(side).filter(|_| std::mem::take(&mut task.has_read_end));
                seal.map(Step::from).or_else(|| task.pair.choose_step(false, is_overdue))
            }
            Goal::Replicate => {
                if task.pair.get_state() != PairState::Seeding {
                    self.admitted_partitions.remove(&partition);
                } else if self.admitted_partitions.len() < self.settings.max_seeding_count {
                    self.admitted_partitions.insert(partition);
                }
                task.pair.choose_step(self.admitted_partitions.contains(&partition), is_overdue)
            }
        }
    }

    /// Returns the request that continues `write`, of whose payload the server has `offset` bytes.
    fn encode_write(
        &self,
        Write { expected, record, payload, takeover_time, .. }: &Write,
        offset: usize,
        limit: &ReadLimit,
    ) -> Vec<u8> {
        let part_bytes = limit.get_part_bytes(self.settings.max_read_bytes) as usize;
        let payload = match payload.as_deref() {
            None => TransferPayload::None,
            Some(bytes) if bytes.len() <= part_bytes => TransferPayload::Inline(bytes),
            Some(bytes) => {
                let id = UploadId(xxh3_64(bytes), bytes.len() as u64);
                match bytes.get(offset..).and_then(|rest| rest.chunks(part_bytes).next()) {
                    Some(bytes) => {
                        return encode_message(&TransferRequest::Upload { id, offset: offset as u64, bytes });
                    }
                    None => TransferPayload::Uploaded(id),
                }
            }
        };
        let request = TransferRequest::Write { expected: expected.clone(), record: record.clone(), payload };
        encode_extended(&request, takeover_time)
    }

    /// Processes the encoded RESP reply to the call of `partition`, or the reason for which there is none.
    pub fn handle_reply(&mut self, now: Instant, partition: PartitionId, reply: Result<&[u8], String>) {
        let (settings, task) = (self.settings, self.tasks.get_mut(&partition).expect("a call has a task"));
        let part_bytes = task.read_limit.get_part_bytes(settings.max_read_bytes) as usize;
        let (side, sent_at) = task.call.take().expect("a reply has a call");
        let (write, checked_cursor) = (task.write.take(), task.checked_cursor.take());
        task.status_times[side as usize] = now;
        let TransferReply { status, data } = match reply.and_then(decode_reply) {
            Ok(reply) => reply,
            Err(error) => {
                if error.starts_with("NOPERM")
                    || error.starts_with("WRONGPASS")
                    || error.starts_with("NOAUTH")
                {
                    self.refusal = Some(error.clone()).filter(|_| self.goal != Goal::Replicate);
                }
                task.read_limit.record_failure(now - sent_at);
                (task.pair.0[side as usize], task.has_read_end, task.last_error) = (None, false, Some(error));
                return self.timers.push(Reverse((now + settings.poll_interval, partition)));
            }
        };
        let delay = if status.details.is_map_outdated { MAP_POLL_INTERVAL } else { Duration::ZERO };
        self.timers.push(Reverse((now + delay, partition)));
        let whole_payload = status.details.whole_payload;
        let record = task.pair.0[side as usize].insert(status).record.as_ref();
        match write {
            Some((write, offset)) => {
                let payload_bytes = write.payload.as_ref().map_or(0, Vec::len);
                if payload_bytes > part_bytes && offset < payload_bytes && record == write.expected.as_ref() {
                    task.write = Some((write, offset + part_bytes));
                } else if record == Some(&write.record) {
                    task.read_limit.record_write(now - sent_at);
                    task.has_activated |= matches!(write.record.role, Role::Active(_));
                    (self.copied_bytes, task.last_error) = (self.copied_bytes + payload_bytes as u64, None);
                } else {
                    task.forget_other_status(side);
                }
            }
            None if let Some(cursor) = checked_cursor => {
                task.pair.1 = Some((cursor, if let TransferData::Gap(gap) = data { Some(gap) } else { None }))
            }
            None if let Some(id) = whole_payload => {
                let read_bytes = task.read_limit.requested_bytes.unwrap_or(settings.max_read_bytes);
                task.read_limit.has_timed_out &= task.download.is_none();
                if let Some(data) = Download::add_part(&mut task.download, (id, read_bytes), data, now) {
                    task.handle_data(side, sent_at, data, settings);
                }
            }
            None => {
                task.download.take_if(|_| !matches!(data, TransferData::None));
                task.handle_data(side, sent_at, data, settings)
            }
        }
        task.update_lag();
    }
}

impl Task {
    /// Returns the sequence of the source's record, if that is a seal.
    fn find_seal(&self) -> Option<u64> {
        let record = self.pair.find_record(self.pair.find_source()?)?;
        (record.role == Role::Sealed).then_some(record.sequence)
    }

    /// Notes the seal of the source, and returns whether it has lasted for [`SEAL_TIMEOUT`].
    fn update_seal(&mut self, now: Instant) -> bool {
        let Some(sequence) = self.find_seal() else { return false };
        let seal = self.seal.filter(|seal| seal.0 == sequence).unwrap_or((sequence, now));
        now - self.seal.insert(seal).1 >= SEAL_TIMEOUT
    }

    /// Returns the end of the log of `side` and the time of that status, if `side` is the active one.
    fn find_log_end(&self, side: Side) -> Option<ReplicaPosition> {
        let status = self.pair.get_status(side).filter(|_| self.pair.get_state() == PairState::Following)?;
        let log_end = ReplicaPosition { cursor: status.cursor, time: status.wall_time };
        (self.pair.find_source() == Some(side)).then_some(log_end)
    }

    /// Handles a status of `side` that shows a step of another agent, which may have changed the other side too.
    fn forget_other_status(&mut self, side: Side) {
        if self.pair.get_state() != PairState::Following {
            self.pair.0[side.get_other() as usize] = None;
        }
    }

    fn update_lag(&mut self) {
        let position = self
            .pair
            .find_source()
            .and_then(|side| self.pair.find_record(side.get_other())?.role.get_position());
        match (self.lag_sample, position.filter(|_| self.pair.get_state() == PairState::Following)) {
            (Some((_, version)), Some(position)) if position.cursor.entry.version < version => {}
            (Some((read_at, _)), Some(_)) => (self.replicated_at, self.lag_sample) = (Some(read_at), None),
            _ => self.lag_sample = None,
        }
    }

    fn handle_data(&mut self, side: Side, sent_at: Instant, data: TransferData, settings: AgentSettings) {
        let status = self.pair.get_status(side).expect("the reply has a status");
        let is_sealed = status.record.as_ref().is_some_and(|record| record.role == Role::Sealed);
        let is_at_end = match &data {
            TransferData::Log(payload, position) => {
                let is_at_end = position.cursor.entry == status.cursor.entry;
                let is_large = payload.len() >= (settings.max_read_bytes / SMALL_READ_DIVISOR / 2) as usize;
                self.has_backlog = !is_at_end || is_large;
                is_at_end
            }
            _ => false,
        };
        let is_checkpoint_awaited =
            matches!(data, TransferData::None) && self.pair.get_state() == PairState::Seeding;
        if is_at_end && !is_sealed || is_checkpoint_awaited {
            self.next_read_at = sent_at + settings.poll_interval;
        }
        if matches!(data, TransferData::None) {
            return;
        }
        (self.has_read_end, self.lag_sample) =
            (is_at_end, self.lag_sample.or(Some((sent_at, status.cursor.entry.version))));
        self.write = self.pair.store_data(side, data).map(|write| (Box::new(write), 0));
        if self.write.is_none() {
            self.last_error = None;
            // A call to a distant standby would lengthen the pause of the switchover.
            if !self.pair.has_unrecorded_seal(side) {
                self.forget_other_status(side);
            }
        }
    }
}

fn decode_reply(bytes: &[u8]) -> Result<TransferReply, String> {
    match parse_reply(bytes).ok().flatten().map(|(reply, _)| reply) {
        Some(Reply::Error(message)) => Err(String::from_utf8_lossy(&message).into_owned()),
        reply => (reply.as_ref().and_then(Reply::as_bytes).and_then(decode_extended))
            .map(|(mut reply, details): (TransferReply, _)| {
                reply.status.details = details;
                reply
            })
            .ok_or_else(|| "the reply is no transfer reply of this release".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_shrink_after_repeated_timeouts_and_grow_after_fast_writes() {
        let (mut limit, timeout) = (ReadLimit::default(), Duration::from_secs(5));
        let sizes = [Duration::ZERO, timeout, timeout, timeout].map(|duration| {
            let size = limit.start_read(4096);
            limit.record_failure(duration);
            size
        });
        assert_eq!(sizes, [4096, 4096, 4096, 1024]);
        let sizes = [timeout, Duration::ZERO, Duration::ZERO, Duration::ZERO].map(|duration| {
            limit.record_write(duration);
            limit.start_read(4096)
        });
        assert_eq!(sizes, [256, 1024, 4096, 4096]);
    }
}
