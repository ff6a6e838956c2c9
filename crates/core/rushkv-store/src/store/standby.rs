//! The control record of a partition that belongs to a pair of clusters, and the writes that change it.
//!
//! The record is a hidden key. [`Mode`] repeats in the partition state whether it is active, so that requests need no lookup.
//! Each write of the record is exclusive, so the record that a writable partition shows has committed.

use std::sync::Arc;

use rushkv_commands::recovery::{KnownHistory, compute_time_offset};
use rushkv_commands::{Change, Header, Key, Keyspace, MutationBuffer, ObjectType};
use rushkv_types::retention::LogCursor;
use rushkv_types::standby::{
    Activation, ChangeTimes, ControlHistory, ControlRecord, Location, Role, TakeoverTime, decode_extended,
    encode_extended,
};
use rushkv_types::{PartitionId, Version, WallTime};

use super::fragmenting::FragmentedWrite;
use super::{Execution, Store, get_partition, get_partition_mut};
use crate::job_memory::Reservation;
use crate::partition::{PreparedWrite, WORK_UNITS_PER_MUTATION};
use crate::payload::{Mode, PartitionState, Payload};
use crate::{Call, LogBatch, Outcome, Ticket};

/// The key of the control record.
pub const CONTROL_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"c" };

/// The reason for which [`Store::write_control_record`] has refused a payload.
#[derive(Debug)]
pub struct MalformedPayload;

/// Returns the version offset of the entry of `call`, which replaces `old_record` by `record`, and `own_state` by `state`.
fn compute_record_offset(
    call: &Call,
    (own_state, state): (&PartitionState, &PartitionState),
    (old_record, record): (Option<&ControlRecord>, &ControlRecord),
) -> u64 {
    let version = call.next_version.expect("a control write has a version");
    let position = old_record.and_then(|record| record.role.get_position());
    let last_version = position.map_or(version, |position| position.cursor.entry.version.max(version));
    let history = KnownHistory { version: last_version + state.version_offset, time: state.time };
    if state.mode == Mode::Active && own_state.mode != Mode::Active {
        return match record.role {
            Role::Active(Activation::Promotion(_)) => history.compute_version_offset(call.wall_time, version),
            _ => compute_time_offset(call.wall_time, version).max(history.version.0 + 1),
        };
    }
    // The promotion of an active side outranks one of the other side, whose versions clients may hold.
    let is_promoted = (own_state.mode, state.mode) == (Mode::Active, Mode::Active)
        && old_record
            .is_some_and(|old| old.peer.cluster == record.peer.cluster && old.generation < record.generation);
    if is_promoted { history.compute_version_offset(call.wall_time, version) } else { state.version_offset }
}

impl Store {
    /// Returns the time of a partition after its pending writes, or 0 without an open cache.
    pub fn get_partition_time(&self, id: PartitionId) -> WallTime {
        self.get_pending_state(id).map_or(0, |state| state.time)
    }

    /// Returns the times of a change of the control record by `call`.
    pub fn get_change_times(&self, call: Call, takeover: TakeoverTime) -> ChangeTimes {
        let last_write = self.get_partition_time(call.partition);
        ChangeTimes { last_write, earliest: call.wall_time, latest: call.latest_wall_time, takeover }
    }

    /// Returns the mode of a partition after its pending writes. One without a cache counts as active.
    #[inline]
    pub fn get_mode(&self, id: PartitionId) -> Mode {
        self.get_pending_state(id).map_or(Mode::Active, |state| state.mode)
    }

    /// Returns whether a promoted partition is inactive, unless that is unknown or a write that changes it has not committed.
    pub fn find_committed_inactivity(&self, id: PartitionId) -> Option<bool> {
        let partition = self.partitions.get(id.to_index())?.as_ref()?;
        let mode = partition.pending_state.mode;
        (partition.is_writable() && mode == partition.get_committed_state().mode)
            .then_some(mode != Mode::Active)
    }

    /// Returns the difference between the versions that clients see and those of the log, or 0 without a cache.
    pub fn get_version_offset(&self, id: PartitionId) -> u64 {
        self.get_pending_state(id).map_or(0, |state| state.version_offset)
    }

    #[inline]
    fn get_pending_state(&self, id: PartitionId) -> Option<&PartitionState> {
        Some(&self.partitions.get(id.to_index())?.as_ref()?.pending_state)
    }

    /// Returns a ticket that is ready once the mode of a promoted partition is no longer [`Mode::Unknown`].
    pub fn wait_for_mode(&mut self, call: Call) -> Ticket {
        self.block_read(call)
    }

    /// Returns the committed record, its history and the number of user keys of a promoted partition, or the ticket of
    /// [`Outcome::Waiting`].
    pub fn read_control_record(
        &mut self,
        call: Call,
    ) -> Result<(Option<ControlRecord>, ControlHistory, u64), Ticket> {
        let ((record, history), _) = self.execute_internal(call, |view, _| {
            let decode_record =
                |header: Header<'_>| decode_extended(header.value).expect("the store encoded the record");
            Ok(view.get_header(CONTROL_KEY)?.map(decode_record).unzip())
        })?;
        let key_count = get_partition(&self.partitions, call.partition).get_committed_state().key_count;
        Ok((record, history.unwrap_or_default(), key_count))
    }

    /// Returns the payload that deactivates a standby whose forced recovery has left it active, if it needs one, or the ticket of
    /// [`Outcome::Waiting`]. The caller must append it after `cursor`, or else call [`Self::record_forced_recovery`].
    pub fn deactivate_recovered_standby(
        &mut self,
        call: Call,
        cursor: LogCursor,
    ) -> Result<Option<&[u8]>, Ticket> {
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        // The ticket of a write would wait for the end of this check.
        if !partition.is_open {
            return Err(self.block_read(call));
        }
        partition.has_unchecked_recovery = false;
        let result = self.read_control_record(call);
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        partition.has_unchecked_recovery = true;
        let (old_record, mut history, key_count) = result?;
        // An agent or an operator has written a record that follows the recovery.
        if partition.pending_state.mode != Mode::Active || history.recovery_epoch >= cursor.recovery_epoch {
            return Ok(None);
        }
        let record = match old_record.clone() {
            Some(ControlRecord { sequence, generation, peer, .. }) => ControlRecord {
                sequence: sequence + 1,
                generation: generation + 1,
                peer,
                role: Role::Superseded,
            },
            None => {
                let role = if key_count == 0 { Role::Empty } else { Role::Superseded };
                ControlRecord { sequence: 0, generation: 0, peer: Location::UNKNOWN, role }
            }
        };
        let times = self.get_change_times(call, TakeoverTime(None));
        history.record_change((old_record.as_ref(), &record), cursor, times);
        let outcome = self.write_control_record(call, (old_record.as_ref(), &record), &history, None);
        assert!(matches!(outcome, Ok(Outcome::Write(_))), "a record without a payload yielded {outcome:?}");
        get_partition_mut(&mut self.partitions, call.partition).has_unchecked_recovery = false;
        self.unblock_requests(call.partition);
        Ok(Some(get_partition(&self.partitions, call.partition).get_last_payload()))
    }

    /// Returns an empty batch for the committed entries of a promoted partition, from any write to the last.
    pub fn create_log_batch(&self, id: PartitionId, max_bytes: usize) -> LogBatch {
        LogBatch::new(get_partition(&self.partitions, id).get_committed_state(), max_bytes)
    }

    /// Continues the write of `call`, if [`Self::write_control_record`] has returned its ticket and no other entry has abandoned it.
    /// Returns the last fragment, which the caller must append at [`Call::next_version`].
    pub fn finish_control_write(&mut self, call: Call) -> Option<&[u8]> {
        let execution = self.take_execution(call, call.ticket?)?;
        match self.accept_execution(call, execution, &mut Vec::new()) {
            Outcome::Write(fragment) => Some(fragment),
            outcome => unreachable!("the execution of a write yielded {outcome:?}"),
        }
    }

    /// Replaces `old_record`, which [`Self::read_control_record`] has just returned, together with the writes of a `payload` from
    /// the other side. The outcome is [`Outcome::Write`], or [`Outcome::Waiting`] for memory and while fragments are logged.
    pub fn write_control_record(
        &mut self,
        call: Call,
        (old_record, record): (Option<&ControlRecord>, &ControlRecord),
        history: &ControlHistory,
        payload: Option<&[u8]>,
    ) -> Result<Outcome<'_>, MalformedPayload> {
        let version = call.next_version.expect("a control write has a version");
        let own_state = get_partition(&self.partitions, call.partition).pending_state;
        let hidden_key_count = own_state.hidden_key_count + u64::from(old_record.is_none());
        let copied = match payload {
            Some(payload) => Payload::decode_payload(payload).map_err(|_| MalformedPayload)?,
            None => Payload {
                state: PartitionState { hidden_key_count, ..own_state },
                clears_partition: false,
                mutations: &[],
            },
        };
        let is_fragmented = copied.mutations.len() > self.settings.max_inline_bytes;
        let reservation = match is_fragmented
            .then(|| self.reserve_memory(call, Some(copied.mutations.len())))
            .transpose()
        {
            Ok(reservation) => reservation,
            Err(ticket) => return Ok(Outcome::Waiting(ticket)),
        };
        // A backup acknowledges an entry without parsing it, and would fail at its checkpoint.
        let mutation_count =
            copied.iter_mutations().try_fold(0, |count, mutation| mutation.map(|_| count + 1));
        let is_large = mutation_count.map_err(|_| MalformedPayload)? * WORK_UNITS_PER_MUTATION
            > self.settings.max_inline_work;

        // All entries of a seeding have the time of its start, so that the archive excludes one period and keeps its past.
        let time = match record.role {
            // A time from wrong clocks would expire the keys of the new copy. No key that depends on it remains.
            Role::Empty => own_state.time.min(call.latest_wall_time).max(call.wall_time),
            _ if record.role.is_seeding() => own_state.time,
            _ => own_state.time.max(copied.state.time),
        };
        let mut state = PartitionState { time, ..copied.state };
        state.mode = match record.role {
            Role::Active(_) => Mode::Active,
            Role::Empty => Mode::Reset,
            _ => Mode::Inactive,
        };
        if record.role.is_seeding() {
            // The counts are unknown, and a new cache would take 0 as proof that every key is absent.
            (state.key_count, state.hidden_key_count, state.expiring_key_count) = (1, 1, 0);
        }
        if state.mode == Mode::Reset {
            get_partition_mut(&mut self.partitions, call.partition).record_horizon = Default::default();
        }
        if state.mode == Mode::Active && own_state.mode == Mode::Reset {
            (state.key_count, state.hidden_key_count) = (0, 1);
        }
        state.version_offset = compute_record_offset(&call, (&own_state, &state), (old_record, record));
        let (mut record_mutation, value) = (MutationBuffer::default(), encode_extended(record, history));
        let header = Header {
            object_type: ObjectType::String,
            expires_at: None,
            version,
            member_count: 0,
            value: &value,
        };
        record_mutation.push_change(CONTROL_KEY, Change::PutHeader(header));
        let clears_partition = copied.clears_partition || state.mode == Mode::Reset;
        // The record follows the copied mutations, so it replaces that of the other side.
        let mutations = &[copied.mutations, record_mutation.as_bytes()].concat();
        let payload = Payload { state, clears_partition, mutations }.encode_payload();
        if let Some(reservation) = reservation {
            let write = PreparedWrite { payload, state, is_large: true };
            return Ok(Outcome::Waiting(self.start_fragmented_write(call, version, write, reservation)));
        }
        self.update_partition(call.partition, |partition, _| {
            partition.stage_exclusive_write(version, PreparedWrite { payload, state, is_large })
        });
        Ok(Outcome::Write(get_partition(&self.partitions, call.partition).get_last_payload()))
    }

    fn start_fragmented_write(
        &mut self,
        call: Call,
        first_version: Version,
        write: PreparedWrite,
        reservation: Arc<Reservation>,
    ) -> Ticket {
        let (id, last_version) = (call.partition, first_version + (self.settings.fragment_count as u64 - 1));
        let ticket = self.begin_wait(id, call.ticket, 1);
        let partition = get_partition_mut(&mut self.partitions, id);
        let mut execution = Execution::from_write(partition.written_version, last_version, write);
        execution.keep_reservation(reservation);
        partition.waiters.get_mut(&ticket).expect("the ticket is live").execution = Some(Box::new(execution));
        partition.is_fragmenting = true;
        self.fragmented_writes.insert(id, FragmentedWrite::new(ticket, first_version));
        ticket
    }
}
