//! What a server knows about the pipelines of a RESP connection, whose ends the protocol does not mark.
//!
//! - A *run* is a series of consecutive requests of one slot. A library that repeats a whole pipeline sends it to one slot, so
//!   such a pipeline never extends beyond a run.
//! - A *burst* is the input up to a point at which the server has read and parsed all that has arrived. Its requests were in flight
//!   together. A pipeline can extend beyond a burst if a TCP segment ends exactly with a request, and the next one is late.
//! - So a burst is *open-ended* if its requests can have filled a segment, unless several such bursts in a row have arrived whole.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::Command;
use rushkv_types::Slot;
use rushkv_types::driver::{ConnectionId, Host};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::Destination;

/// A read of this size may have left input in the socket. It is the size of a TLS record.
const FULL_READ_BYTES: usize = 16 << 10;
/// A lower bound of the payload of a full TCP segment.
const MIN_SEGMENT_BYTES: usize = 512;
/// The number of consecutive long bursts of one read each which show that the network does not split the client's pipelines.
const WHOLE_BURST_COUNT: u8 = 3;
/// The memory of one slot in the tables of [`Pipelines`].
const SLOT_ENTRY_BYTES: usize = 32;

/// The relation of a request with keys to the earlier ones of its RESP connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PipelinePosition {
    /// The number of earlier requests.
    number: u64,
    burst: u32,
    pub(super) slot: Slot,
    pub(super) is_write: bool,
    /// Whether its run has an earlier write that must not be repeated.
    pub follows_write: bool,
    /// Whether such a write is also in its burst.
    follows_write_in_burst: bool,
    follows_open_ended_burst: bool,
}

impl PipelinePosition {
    /// The result is negative if the request has waited since before `burst`.
    fn count_bursts_since(self, burst: u32) -> i32 {
        self.burst.wrapping_sub(burst).cast_signed()
    }

    /// Returns whether there is a sign that the request shares a pipeline with an earlier write of its run.
    pub(super) fn continues_written_pipeline(self) -> bool {
        self.follows_write_in_burst || (self.follows_write && self.follows_open_ended_burst)
    }
}

/// The input of a burst so far.
#[derive(Default)]
struct BurstInput {
    read_count: usize,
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
    is_write: bool,
    /// Whether the rejection ends with its burst even if that is open-ended. The client could otherwise be refused forever.
    is_final: bool,
}

/// The pipelines of one connection.
#[derive(Default)]
pub(crate) struct Pipelines {
    request_count: u64,
    burst: u32,
    has_unread_input: bool,
    burst_input: BurstInput,
    follows_open_ended_burst: bool,
    /// See [`WHOLE_BURST_COUNT`].
    whole_burst_count: u8,
    /// The slot of the latest request.
    run_slot: Option<Slot>,
    /// The burst of the latest write in its run that must not be repeated.
    write_burst: Option<u32>,
    /// Whether two requests have ever been in flight together.
    pub(super) has_overlapped: bool,
    /// The slots whose requests have been rejected since this server last executed one.
    rejections: BTreeMap<Slot, Rejection>,
    /// The slots in which a forwarded write has been in flight together with another request.
    pub(super) concurrent_slots: BTreeSet<Slot>,
    /// The number of requests that have been forwarded since the server's demotion number `demotion_count`.
    forwarded_count: u32,
    demotion_count: u32,
    /// Whether the backlog has outlasted a flush, so that further flushes ignore it until it ends.
    pub(super) has_lasting_backlog: bool,
}

impl Pipelines {
    /// Records that the connection `id` has received `byte_count` bytes, behind buffered ones if `has_buffered_input`.
    #[inline]
    pub(crate) fn record_input(
        &mut self,
        host: &dyn Host,
        id: ConnectionId,
        byte_count: usize,
        has_buffered_input: bool,
    ) {
        if !has_buffered_input && !self.has_unread_input {
            self.start_burst();
        }
        self.burst_input.read_count += 1;
        self.burst_input.byte_count += byte_count;
        self.has_unread_input = byte_count >= FULL_READ_BYTES && host.has_unread_input(id);
    }

    #[inline]
    fn start_burst(&mut self) {
        let BurstInput { read_count, byte_count, request_count } = std::mem::take(&mut self.burst_input);
        // A single request ends with a segment too rarely to justify errors for sequential clients.
        let is_long = request_count > 1 && byte_count >= MIN_SEGMENT_BYTES;
        if is_long {
            self.whole_burst_count =
                if read_count == 1 { self.whole_burst_count.saturating_add(1) } else { 0 };
        }
        self.follows_open_ended_burst = is_long && self.whole_burst_count < WHOLE_BURST_COUNT;
        (self.burst, self.has_lasting_backlog) = (self.burst.wrapping_add(1), false);
    }

    /// Adds a request for `slot`. `is_unrepeatable` states that a second execution would change the data again.
    #[inline]
    fn add_request(
        &mut self,
        slot: Slot,
        (is_write, is_unrepeatable): (bool, bool),
        has_following_input: bool,
    ) -> PipelinePosition {
        let (burst, continues_run) = (self.burst, self.run_slot.replace(slot) == Some(slot));
        let write_burst = self.write_burst.filter(|_| continues_run);
        self.write_burst = if is_unrepeatable { Some(burst) } else { write_burst };
        self.burst_input.request_count += 1;
        self.has_overlapped |=
            has_following_input || self.has_unread_input || self.burst_input.request_count > 1;
        self.request_count += 1;
        PipelinePosition {
            number: self.request_count - 1,
            burst,
            slot,
            is_write,
            follows_write: write_burst.is_some(),
            follows_write_in_burst: write_burst == Some(burst),
            follows_open_ended_burst: self.follows_open_ended_burst,
        }
    }

    /// Records that the request at `position` has got an error, after which its library repeats it if `is_repeated`.
    pub(super) fn record_rejection(&mut self, position: PipelinePosition, is_repeated: bool) {
        let earlier = self.find_repeated_rejection(position);
        let former_number =
            self.rejections.get(&position.slot).map_or(u64::MAX, |each| each.first_repeated_number);
        let rejection = Rejection {
            first_repeated_number: if is_repeated {
                former_number.min(position.number)
            } else {
                former_number
            },
            burst: self.burst,
            is_repeated: is_repeated || earlier.is_some(),
            is_write: position.is_write || earlier.is_some_and(|earlier| earlier.is_write),
            is_final: false,
        };
        self.rejections.insert(position.slot, rejection);
    }

    /// Returns the rejection of an earlier request that is repeated, and may share a pipeline with the one at `position`.
    fn find_repeated_rejection(&self, position: PipelinePosition) -> Option<Rejection> {
        let rejection = self.rejections.get(&position.slot).copied();
        rejection.filter(|rejection| {
            let max_distance = i32::from(position.follows_open_ended_burst && !rejection.is_final);
            rejection.is_repeated && position.count_bursts_since(rejection.burst) <= max_distance
        })
    }

    #[inline]
    pub(super) fn has_rejection(&self, slot: Slot) -> bool {
        self.rejections.contains_key(&slot)
    }

    /// Records that the primary has refused a request for `slot` only because of the rejection of an earlier one.
    pub(super) fn extend_rejection(&mut self, slot: Slot) {
        self.rejections.entry(slot).and_modify(|each| (each.burst, each.is_final) = (self.burst, true));
    }

    /// Records that this server serves the slot of the request at `position`. A rejection outlasts the reads of its pipeline.
    pub(super) fn end_rejection(&mut self, position: PipelinePosition) {
        if self.find_repeated_rejection(position).is_none() {
            self.rejections.remove(&position.slot);
        }
    }

    /// Returns whether an execution of the request at `position` would pass one that its library repeats, or be repeated with it.
    pub(super) fn follows_repeated_request(&self, position: PipelinePosition) -> bool {
        self.find_repeated_rejection(position).is_some_and(|earlier| earlier.is_write || position.is_write)
    }

    /// Returns whether a retryable error for the request at `position` would probably make its library repeat an applied write.
    pub(super) fn follows_applied_write(&self, position: PipelinePosition) -> bool {
        match self.rejections.get(&position.slot) {
            Some(rejection) if rejection.first_repeated_number < position.number => false,
            // Only one burst fails, because the client must get its redirect.
            Some(rejection) if position.count_bursts_since(rejection.burst) > 0 => {
                position.follows_write_in_burst
            }
            _ => position.continues_written_pipeline(),
        }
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
        connection.pipelines.has_overlapped |=
            origin.destination == Destination::Next && connection.output.get_reservation_count() > 0;
        let is_write = commands.iter().any(Command::is_write);
        let is_unrepeatable = is_write && commands.iter().any(|each| each.is_write() && !each.is_once());
        let has_following_input = self.forwarding.has_following_input;
        Some(connection.pipelines.add_request(slot, (is_write, is_unrepeatable), has_following_input))
    }
}
