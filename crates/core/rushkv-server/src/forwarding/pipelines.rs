//! What a server knows about the pipelines of a RESP connection, whose ends the protocol does not mark.
//!
//! - A *run* is a series of consecutive requests of one slot. A library that repeats a whole pipeline sends it to one slot, so
//!   such a pipeline never extends beyond a run.
//! - A *burst* is the input up to a point at which the server has read and parsed all that has arrived. Its requests were in flight
//!   together. A pipeline can extend beyond a burst if a TCP segment ends exactly with a request, and the next one is late.
//! - So, except with [`RetryStyle::Immediate`], a pipeline continues until there is evidence of its end.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::Command;
use rushkv_session::RetryStyle;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, Slot};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::Destination;

/// A read of this size may have left input in the socket. It is the size of a TLS record.
const FULL_READ_BYTES: usize = 16 << 10;
/// A lower bound of the payload of a full TCP segment.
const MIN_SEGMENT_BYTES: usize = 512;
/// The longest assumed time from the first to the last request of a pipeline. It is the default timeout of redis-py.
const MAX_PIPELINE_DURATION: Duration = Duration::from_secs(5);
/// The number of refused requests that are compared with the next one. Threads that share a pool interleave their retries.
const MAX_CHECKSUM_COUNT: usize = 16;
/// The same for the bursts of one slot of an unknown library.
const MAX_BURST_START_COUNT: usize = 4;
/// The memory of one slot in the tables of [`Pipelines`].
const SLOT_ENTRY_BYTES: usize = size_of::<Rejection>();

/// The relation of a request with keys to the earlier ones of its RESP connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PipelinePosition {
    /// The number of earlier requests.
    number: u64,
    burst: u32,
    run: u32,
    pub(super) slot: Slot,
    pub(super) is_write: bool,
    /// Whether its run has an earlier write that must not be repeated.
    pub follows_write: bool,
    /// Whether such a write is also in its burst.
    follows_write_in_burst: bool,
    /// Whether no other request was in flight at its arrival.
    is_alone: bool,
}

impl PipelinePosition {
    /// The result is negative if the request has waited since before `burst`.
    fn count_bursts_since(self, burst: u32) -> i32 {
        self.burst.wrapping_sub(burst).cast_signed()
    }

    /// Returns whether the request may share a pipeline with an earlier write of its run.
    pub(super) fn continues_written_pipeline(self, style: RetryStyle) -> bool {
        if style.may_repeat_applied_writes() { self.follows_write } else { self.follows_write_in_burst }
    }
}

/// The input of a burst so far.
#[derive(Default)]
struct BurstInput {
    byte_count: usize,
    request_count: usize,
}

/// The latest request of a slot that was neither executed nor forwarded.
#[derive(Clone, Copy)]
struct Rejection {
    /// The latest burst at the time of the reply.
    burst: u32,
    /// Whether the library repeats the request, or an earlier one in the same burst.
    is_repeated: bool,
    /// The lowest number of a repeated request. Logged writes that a new primary has discarded are rejected after later requests.
    first_repeated_number: u64,
    /// Whether any of the rejected requests is a write.
    has_write: bool,
    /// The request and the time of the latest retryable error, apart from those that the rejection itself has caused.
    latest_error: Option<(PipelinePosition, Instant)>,
    /// The time of the first refusal that the rejection has caused since that error.
    refusing_since: Option<Instant>,
    /// For [`RetryStyle::Unknown`], the number and the checksum of the first refused request of the latest bursts since then.
    burst_starts: [Option<(u64, u32)>; MAX_BURST_START_COUNT],
}

/// The pipelines of one connection.
#[derive(Default)]
pub(crate) struct Pipelines {
    request_count: u64,
    burst: u32,
    has_unread_input: bool,
    burst_input: BurstInput,
    run: u32,
    /// The latest run whose requests are refused because it has not paused, and since when. See [`super::run_ends`].
    refused_run: Option<(u32, Instant)>,
    /// The number of requests before the latest silence, which has ended the pipeline of any library.
    silent_request_count: u64,
    /// The slot of the latest request.
    run_slot: Option<Slot>,
    /// The burst of the latest write in its run that must not be repeated.
    write_burst: Option<u32>,
    /// Whether two requests have ever been in flight together.
    pub(super) has_overlapped: bool,
    /// The slots whose requests have been rejected since this server last executed one.
    rejections: BTreeMap<Slot, Rejection>,
    /// The checksums of the latest requests that were refused because of a rejection, if each was alone.
    refused_checksums: Vec<u32>,
    /// The slots in which a forwarded write has been in flight together with another request.
    pub(super) concurrent_slots: BTreeSet<Slot>,
    /// The number of requests that have been forwarded since the server's demotion number `demotion_count`.
    forwarded_count: u32,
    demotion_count: u32,
    /// Whether the backlog has outlasted a flush, so that further flushes ignore it until it ends.
    pub(super) has_lasting_backlog: bool,
    /// Whether a wait for a silence has timed out during the current burst.
    pub(super) has_silence_timeout: bool,
}

impl Pipelines {
    /// Records that the connection `id` has received `byte_count` bytes, behind buffered ones if `has_buffered_input`.
    /// `follows_silence` states that the previous read is [`crate::ServerSettings::pipeline_silence`] ago.
    #[inline]
    pub(crate) fn record_input(
        &mut self,
        host: &dyn Host,
        id: ConnectionId,
        byte_count: usize,
        has_buffered_input: bool,
        follows_silence: bool,
        now: Instant,
    ) {
        if !has_buffered_input && !self.has_unread_input {
            let former_burst = std::mem::take(&mut self.burst_input);
            self.burst = self.burst.wrapping_add(1);
            (self.has_lasting_backlog, self.has_silence_timeout) = (false, false);
            // A long pipeline on a slow link fills its segments.
            if self.refused_run.is_some_and(|(run, time)| {
                run == self.run
                    && (follows_silence
                        || former_burst.byte_count < MIN_SEGMENT_BYTES
                        || now - time >= MAX_PIPELINE_DURATION)
            }) {
                self.end_run();
            }
        }
        self.burst_input.byte_count += byte_count;
        self.has_unread_input = byte_count >= FULL_READ_BYTES && host.has_unread_input(id);
    }

    /// Makes the next request start a run.
    #[inline]
    pub(super) fn end_run(&mut self) {
        (self.run, self.run_slot, self.write_burst) = (self.run.wrapping_add(1), None, None);
    }

    /// Records that the client is waiting for replies, and so has sent its whole pipeline.
    pub(super) fn record_silence(&mut self) {
        self.silent_request_count = self.request_count;
        self.end_run();
    }

    pub(super) fn precedes_silence(&self, position: PipelinePosition) -> bool {
        position.number < self.silent_request_count
    }

    /// Marks the current run as refused. It then ends behind a short burst or a silence.
    pub(super) fn refuse_run(&mut self, now: Instant) {
        self.refused_run = Some((self.run, now));
    }

    pub(super) fn is_run_refused(&self, position: PipelinePosition) -> bool {
        self.refused_run.is_some_and(|(run, _)| run == position.run)
    }

    pub(super) fn has_run_ended(&self, position: PipelinePosition) -> bool {
        position.run != self.run
    }

    /// Adds a request for `slot`. `is_unrepeatable` states that a second execution would change the data again.
    #[inline]
    fn add_request(
        &mut self,
        slot: Slot,
        (is_write, is_unrepeatable): (bool, bool),
        has_other_requests: bool,
    ) -> PipelinePosition {
        let continues_run = self.run_slot == Some(slot);
        if !continues_run {
            self.end_run();
            self.run_slot = Some(slot);
        }
        let (burst, write_burst) = (self.burst, self.write_burst);
        self.write_burst = if is_unrepeatable { Some(burst) } else { write_burst };
        self.burst_input.request_count += 1;
        let is_alone = !has_other_requests && !self.has_unread_input && self.burst_input.request_count == 1;
        self.has_overlapped |= !is_alone;
        self.request_count += 1;
        PipelinePosition {
            number: self.request_count - 1,
            burst,
            run: self.run,
            slot,
            is_write,
            follows_write: write_burst.is_some(),
            follows_write_in_burst: write_burst == Some(burst),
            is_alone,
        }
    }

    /// Records that the request at `position` has got an error, after which its library repeats it if `is_repeated`.
    pub(super) fn record_rejection(&mut self, position: PipelinePosition, is_repeated: bool, now: Instant) {
        let follows_repeated_request = self.follows_rejection_in_burst(position);
        let rejection = self.rejections.entry(position.slot).or_insert(Rejection {
            burst: self.burst,
            is_repeated,
            first_repeated_number: u64::MAX,
            has_write: false,
            latest_error: None,
            refusing_since: None,
            burst_starts: Default::default(),
        });
        (rejection.burst, rejection.is_repeated) = (self.burst, is_repeated || follows_repeated_request);
        rejection.has_write |= position.is_write;
        if is_repeated {
            rejection.first_repeated_number = rejection.first_repeated_number.min(position.number);
            if !follows_repeated_request {
                (rejection.latest_error, rejection.refusing_since, rejection.burst_starts) =
                    (Some((position, now)), None, Default::default());
            }
        }
    }

    /// Returns whether an earlier request of the burst of the one at `position`, and of its slot, is repeated.
    fn follows_rejection_in_burst(&self, position: PipelinePosition) -> bool {
        let rejection = self.rejections.get(&position.slot);
        rejection.is_some_and(|each| each.is_repeated && position.count_bursts_since(each.burst) <= 0)
    }

    /// Returns whether the request at `position` may share a pipeline with an earlier one of its slot that is repeated.
    pub(super) fn follows_rejection(
        &self,
        position: PipelinePosition,
        style: RetryStyle,
        now: Instant,
    ) -> bool {
        let Some(rejection) = self.rejections.get(&position.slot) else { return false };
        // The burst of a client that keeps the socket full never ends, unless its library waits for the replies of each pipeline.
        if style != RetryStyle::FailedRequests
            && rejection.refusing_since.is_some_and(|time| now - time >= MAX_PIPELINE_DURATION)
        {
            return false;
        }
        let may_continue = |(rejected, time): (PipelinePosition, Instant)| {
            now - time < MAX_PIPELINE_DURATION
                && match style {
                    RetryStyle::WholePipeline => rejected.run == position.run,
                    RetryStyle::FailedRequests | RetryStyle::Unknown => true,
                    RetryStyle::Immediate => false,
                }
        };
        self.follows_rejection_in_burst(position) || rejection.latest_error.is_some_and(may_continue)
    }

    /// Returns whether the request at `position` is a write, or follows a rejected one of its slot.
    pub(super) fn conflicts_with_rejection(&self, position: PipelinePosition) -> bool {
        position.is_write || self.rejections.get(&position.slot).is_some_and(|each| each.has_write)
    }

    /// Returns whether the request `frames` repeats one that was refused, which shows that its pipeline has ended.
    /// Otherwise the caller refuses it.
    pub(super) fn detect_retry(&mut self, position: PipelinePosition, frames: &[u8]) -> bool {
        let checksum = position.is_alone.then(|| crc32c::crc32c(frames));
        let is_retry = checksum.is_some_and(|checksum| self.refused_checksums.contains(&checksum));
        match checksum {
            Some(checksum) if !is_retry => {
                self.refused_checksums.truncate(MAX_CHECKSUM_COUNT - 1);
                self.refused_checksums.insert(0, checksum);
            }
            _ => self.refused_checksums = Vec::new(),
        }
        is_retry
    }

    /// Like [`Self::detect_retry`], for an unknown library. A silence ends a pipeline of redis-rs, and a repeated request one of
    /// redis-py, so it needs both. redis-py sends a transaction by itself, so that needs only the silence.
    pub(super) fn detect_retry_after_silence(
        &mut self,
        position: PipelinePosition,
        frames: &[u8],
        is_transaction: bool,
    ) -> bool {
        let continues_burst = self.follows_rejection_in_burst(position);
        let rejection = self.rejections.get_mut(&position.slot);
        let Some(rejection) = rejection.filter(|each| !continues_burst || each.burst_starts[0].is_none())
        else {
            return false;
        };
        let is_before_silence =
            |number: u64| number < self.silent_request_count && self.silent_request_count <= position.number;
        let checksum = crc32c::crc32c(frames);
        let is_retry = (rejection.burst_starts.iter().flatten())
            .any(|start| (is_transaction || start.1 == checksum) && is_before_silence(start.0));
        rejection.burst_starts.rotate_right(1);
        rejection.burst_starts[0] = Some((position.number, checksum));
        is_retry
    }

    #[inline]
    pub(super) fn has_rejection(&self, slot: Slot) -> bool {
        self.rejections.contains_key(&slot)
    }

    /// Records that the primary refuses the request at `position` only because of the rejection of an earlier one.
    pub(super) fn extend_rejection(&mut self, position: PipelinePosition, now: Instant) {
        let Some(rejection) = self.rejections.get_mut(&position.slot) else { return };
        // The bursts that arrive while the request is held are not part of its own.
        if position.count_bursts_since(rejection.burst) > 0 {
            rejection.burst = position.burst;
        }
        rejection.is_repeated = true;
        rejection.refusing_since.get_or_insert(now);
    }

    /// Records that this server serves `slot` again.
    pub(super) fn end_rejection(&mut self, slot: Slot) {
        self.rejections.remove(&slot);
    }

    /// Returns whether a retryable error for the request at `position` could make its library repeat an applied write.
    pub(super) fn follows_applied_write(&self, position: PipelinePosition, style: RetryStyle) -> bool {
        let rejection = self.rejections.get(&position.slot);
        rejection.is_none_or(|each| each.first_repeated_number >= position.number)
            && position.continues_written_pipeline(style)
    }

    /// Returns the number of forwarded requests since the server's demotion number `demotion_count`.
    pub(super) fn get_forwarded_count(&self, demotion_count: u32) -> u32 {
        if self.demotion_count == demotion_count { self.forwarded_count } else { 0 }
    }

    pub(super) fn count_forwarded_request(&mut self, demotion_count: u32) {
        self.forwarded_count = self.get_forwarded_count(demotion_count).saturating_add(1);
        self.demotion_count = demotion_count;
    }

    #[inline]
    pub(crate) fn get_memory_bytes(&self) -> usize {
        (self.rejections.len() + self.concurrent_slots.len()) * SLOT_ENTRY_BYTES
    }
}

impl Server {
    /// Adds `submission`, whose keys are in `slot`, to the pipelines of its connection. A native call has no position.
    #[inline]
    pub(crate) fn assign_pipeline_position(
        &mut self,
        Submission { origin, commands, .. }: &Submission<'_>,
        slot: Slot,
    ) -> Option<PipelinePosition> {
        if !origin.is_ordered() {
            return None;
        }
        let connection = self.clients.modify_connection(origin.connection)?;
        // A task has reserved its own reply.
        let has_other_requests = self.forwarding.has_following_input
            || (origin.destination == Destination::Next && connection.output.get_reservation_count() > 0);
        let is_write = commands.iter().any(Command::is_write);
        let is_unrepeatable = is_write && commands.iter().any(|each| each.is_write() && !each.is_once());
        Some(connection.pipelines.add_request(slot, (is_write, is_unrepeatable), has_other_requests))
    }
}
