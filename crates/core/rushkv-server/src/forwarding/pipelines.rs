//! What a server knows about the pipelines of a RESP connection, whose ends the protocol does not mark.
//!
//! - A *run* is a series of consecutive requests of one slot. A library that repeats a whole pipeline sends it to one slot, so
//!   such a pipeline never extends beyond a run.
//! - A *burst* is the input up to a point at which the server has read and parsed all that has arrived. Its requests were in flight
//!   together. A pipeline can extend beyond a burst if a TCP segment ends exactly with a request, and the next one is late.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::Command;
use rushkv_types::Slot;
use rushkv_types::driver::{ConnectionId, Host};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::Destination;

/// A read of this size may have left input in the socket. It is the size of a TLS record.
const FULL_READ_BYTES: usize = 16 << 10;
/// The memory of one slot in the tables of [`Pipelines`].
const SLOT_ENTRY_BYTES: usize = 24;

/// The relation of a request with keys to the earlier ones of its RESP connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PipelinePosition {
    burst: u32,
    pub(super) slot: Slot,
    pub(super) is_write: bool,
    /// Whether its run has an earlier write that must not be repeated.
    pub(super) follows_write: bool,
    /// Whether such a write is also in its burst.
    follows_write_in_burst: bool,
    /// Whether a pipeline with such a write probably continues with it: the write is in its burst, or the previous burst arrived
    /// in parts, and this one has further requests.
    pub(super) continues_pipeline: bool,
}

/// The latest request of a slot that was neither executed nor forwarded.
#[derive(Clone, Copy)]
struct Rejection {
    /// The latest burst at the time of the reply.
    burst: u32,
    /// Whether the library repeats the request, or an earlier one in the same burst.
    is_repeated: bool,
    is_write: bool,
}

/// The pipelines of one connection.
#[derive(Default)]
pub(crate) struct Pipelines {
    burst: u32,
    has_unread_input: bool,
    /// Whether the previous burst, and this one, have taken several reads.
    fragmentation_flags: [bool; 2],
    /// The slot and the burst of the latest request.
    last_request: Option<(Slot, u32)>,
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
            self.burst = self.burst.wrapping_add(1);
            self.fragmentation_flags = [self.fragmentation_flags[1], false];
            self.has_lasting_backlog = false;
        } else {
            self.fragmentation_flags[1] = true;
        }
        self.has_unread_input = byte_count >= FULL_READ_BYTES && host.has_unread_input(id);
    }

    /// Adds a request for `slot`. `is_unrepeatable` states that a second execution would change the data again.
    #[inline]
    fn add_request(
        &mut self,
        slot: Slot,
        (is_write, is_unrepeatable): (bool, bool),
        has_following_input: bool,
    ) -> PipelinePosition {
        let (burst, previous) = (self.burst, self.last_request.replace((slot, self.burst)));
        let write_burst = self.write_burst.filter(|_| previous.is_some_and(|(other, _)| other == slot));
        self.write_burst = if is_unrepeatable { Some(burst) } else { write_burst };
        let is_alone = !has_following_input
            && !self.has_unread_input
            && previous.is_none_or(|(_, other)| other != burst);
        self.has_overlapped |= !is_alone;
        PipelinePosition {
            burst,
            slot,
            is_write,
            follows_write: write_burst.is_some(),
            follows_write_in_burst: write_burst == Some(burst),
            continues_pipeline: write_burst
                .is_some_and(|other| other == burst || (self.fragmentation_flags[0] && !is_alone)),
        }
    }

    /// Records that the request at `position` has got an error, after which its library repeats it if `is_repeated`.
    pub(super) fn record_rejection(&mut self, position: PipelinePosition, is_repeated: bool) {
        let earlier = self.find_repeated_rejection(position);
        let rejection = Rejection {
            burst: self.burst,
            is_repeated: is_repeated || earlier.is_some(),
            is_write: position.is_write || earlier.is_some_and(|earlier| earlier.is_write),
        };
        self.rejections.insert(position.slot, rejection);
    }

    /// Returns the rejection of an earlier request that was in flight together with the one at `position`, and is repeated.
    fn find_repeated_rejection(&self, position: PipelinePosition) -> Option<Rejection> {
        let rejection = self.rejections.get(&position.slot).copied();
        rejection.filter(|rejection| {
            rejection.is_repeated && rejection.burst.wrapping_sub(position.burst).cast_signed() >= 0
        })
    }

    #[inline]
    pub(super) fn has_rejection(&self, slot: Slot) -> bool {
        self.rejections.contains_key(&slot)
    }

    /// Records that this server serves the slot of the request at `position`. A rejection lasts to the end of its burst.
    pub(super) fn end_rejection(&mut self, position: PipelinePosition) {
        if self.find_repeated_rejection(position).is_none() {
            self.rejections.remove(&position.slot);
        }
    }

    /// Returns whether an execution of the request at `position` would pass one that its library repeats, or be repeated with it.
    pub(super) fn follows_repeated_request(&self, position: PipelinePosition) -> bool {
        self.find_repeated_rejection(position).is_some_and(|earlier| earlier.is_write || position.is_write)
    }

    /// Returns whether a retryable error for the request at `position` could make its library repeat an applied write of its burst.
    pub(super) fn follows_applied_write(&self, position: PipelinePosition) -> bool {
        position.follows_write_in_burst
            && !self.rejections.get(&position.slot).is_some_and(|rejection| rejection.is_repeated)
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
