//! The rules that give the next record of a side. Each must be safe although the statuses may be outdated: only the record that a
//! write replaces is known to be current.

use rushkv_types::WallTime;
use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::standby::{
    Activation, ControlRecord, Location, MIN_PROMOTION_GENERATIONS, ReplicaPosition, Role, TakeoverTime,
    TransferData, TransferStatus,
};

use crate::{PairState, PairStatus, Replacement, Side};

/// A cancellation outranks the next generation, to which the sealed side has referred its clients.
const CANCELLATION_GENERATIONS: u64 = MIN_PROMOTION_GENERATIONS - 1;

/// The replacement of the record of one side.
pub(crate) struct Write {
    pub side: Side,
    pub expected: Option<ControlRecord>,
    pub record: ControlRecord,
    pub payload: Option<Vec<u8>>,
    pub takeover_time: TakeoverTime,
}

/// The next action for a partition.
pub(crate) enum Step {
    Write(Box<Write>),
    /// Reads the page of this side at the key, which needs the cursor applied.
    ReadPage(Side, LogCursor, Vec<u8>),
    ReadLog(Side, LogCursor),
}

impl From<Write> for Step {
    fn from(write: Write) -> Self {
        Self::Write(Box::new(write))
    }
}

impl PairStatus {
    /// Returns the time at which the other side has become active, if that is known and outranks `side`, which still claims the partition.
    fn find_takeover_time(&self, side: Side) -> Option<WallTime> {
        let record = self.find_record(side).filter(|record| record.role.is_source())?;
        let point = self.get_status(side.get_other())?.details.history.activation?;
        (point.generation > record.generation && point.time > 0).then_some(point.time)
    }

    fn build_write(&self, side: Side, generation: u64, role: Role) -> Option<Write> {
        let expected = self.get_status(side)?.record.clone();
        let peer = match self.get_status(side.get_other()) {
            Some(status) => status.location.clone(),
            None => expected.as_ref()?.peer.clone(),
        };
        let sequence = expected.as_ref().map_or(0, |record| record.sequence + 1);
        Some(Write {
            side,
            expected,
            record: ControlRecord { sequence, generation, peer, role },
            payload: None,
            takeover_time: TakeoverTime(self.find_takeover_time(side)),
        })
    }

    /// Returns the step that needs no decision of an operator, if there is one. A copy starts only if `may_seed`. A switchover is
    /// cancelled if it `is_overdue` or cannot end.
    pub(crate) fn choose_step(&self, may_seed: bool, is_overdue: bool) -> Option<Step> {
        let (source_side, side) = self.find_source().map(|side| (side, side.get_other()))?;
        let (source, status) = (self.find_record(source_side)?, self.get_status(side)?);
        let write = |generation, role| self.build_write(side, generation, role).map(Step::from);
        let Some(target) = self.find_record(side) else {
            // The standby is new, or has lost its data in a recovery. Only an operator deletes keys.
            let role = if status.key_count == 0 { Role::Empty } else { Role::Superseded };
            let is_lost =
                |record: &ControlRecord| record.peer == Location::UNKNOWN && record.role == Role::Empty;
            return match &status.record {
                None => write(source.generation, role),
                Some(record) => write(source.generation, Role::Empty).filter(|_| is_lost(record)),
            };
        };
        match (&target.role, &source.role) {
            _ if let Some(cursor) = self.find_switchover_cursor() => {
                let time = self.find_takeover_time(side).unwrap_or(self.get_status(source_side)?.wall_time);
                write(source.generation, Role::Following(ReplicaPosition { cursor, time }))
            }
            (Role::Active(_) | Role::Sealed, _) => write(source.generation, Role::Superseded),
            // A copy that is ahead of the seal's generation never becomes `Drained` by that seal.
            (Role::Following(_) | Role::Stranded(..), Role::Sealed)
                if target.generation == source.generation + CANCELLATION_GENERATIONS =>
            {
                self.build_write(source_side, target.generation, Role::Active(Activation::Attachment))
                    .map(Step::from)
            }
            (role @ (Role::Following(_) | Role::Stranded(..)), Role::Sealed)
                if target.generation <= source.generation
                    && (is_overdue || status.details.has_full_disk || matches!(role, Role::Stranded(..))) =>
            {
                write(source.generation + CANCELLATION_GENERATIONS, role.clone())
            }
            (Role::Superseded | Role::Stranded(..), _) => None,
            (Role::Empty | Role::Copying { .. }, _) if !may_seed => None,
            (Role::Empty, _) => {
                let start = self.get_status(source_side)?.cursor;
                write(target.generation, Role::Copying { start, next_key: Default::default() })
            }
            (Role::Copying { start, next_key }, _) => {
                Some(Step::ReadPage(source_side, *start, next_key.to_vec()))
            }
            (Role::CatchingUp(cursor), _) => Some(Step::ReadLog(source_side, *cursor)),
            (Role::Drained(_), _) if source.generation <= target.generation => {
                write(target.generation + 1, Role::Active(Activation::Switchover(status.cursor)))
            }
            (Role::Following(position) | Role::Drained(position), _) => {
                Some(Step::ReadLog(source_side, position.cursor))
            }
        }
    }

    /// Returns the write that stores `data`, unless it would change nothing. The status of `source_side` has come with `data`, and the
    /// other one is that for which it was requested.
    pub(crate) fn store_data(&self, source_side: Side, data: TransferData) -> Option<Write> {
        let side = source_side.get_other();
        let (source, target) = (self.find_record(source_side)?, self.find_record(side)?);
        if !source.role.is_source() {
            return None;
        }
        let generation = target.generation.max(source.generation);
        let (role, payload) = match (data, &target.role) {
            (TransferData::Gap(gap), role) => {
                (role.get_position().map_or(Role::Empty, |position| Role::Stranded(position, gap)), None)
            }
            (TransferData::Page(payload, next_key), &Role::Copying { start, .. }) => (
                next_key.map_or(Role::CatchingUp(start), |next_key| Role::Copying { start, next_key }),
                Some(payload),
            ),
            (TransferData::Log(payload, position), role) => {
                let is_at_end = position.cursor.entry == self.get_status(source_side)?.cursor.entry;
                if is_at_end && self.has_unrecorded_seal(source_side) {
                    return None;
                }
                let new_role = match source.role {
                    Role::Sealed if is_at_end && source.generation == generation => Role::Drained(position),
                    // The end of the log, as read after the last page, follows every write in a page.
                    _ if role.is_seeding() && !is_at_end => Role::CatchingUp(position.cursor),
                    _ => Role::Following(position),
                };
                let is_unchanged = matches!((role, &new_role), (Role::Following(old), Role::Following(new)) if old.cursor.entry == new.cursor.entry);
                if is_unchanged && generation == target.generation {
                    return None;
                }
                (new_role, Some(payload))
            }
            _ => return None,
        };
        Some(Write {
            payload: payload.map(|payload| payload.into_vec()),
            ..self.build_write(side, generation, role)?
        })
    }

    /// Returns whether `side` is sealed, but a forced recovery could still make it active, because its managers do not know that.
    pub(crate) fn has_unrecorded_seal(&self, side: Side) -> bool {
        self.find_record(side).is_some_and(|record| record.role == Role::Sealed)
            && self.get_status(side).is_some_and(|status| status.details.is_map_outdated)
    }

    /// Returns the seal of the side other than `side`, if that follows it.
    pub(crate) fn seal_source(&self, side: Side) -> Option<Write> {
        let source_side = self.find_source().filter(|&source_side| source_side != side)?;
        let generation = self.find_record(source_side)?.generation;
        let is_followed =
            self.get_state() == PairState::Following && self.find_record(side)?.generation == generation;
        // Otherwise a late report of the activation could replace an entry of the map that seems to record this seal.
        let is_recorded = !self.get_status(source_side)?.details.is_map_outdated;
        self.build_write(source_side, generation, Role::Sealed).filter(|_| is_followed && is_recorded)
    }

    /// Returns the next write of the forced activation of `side`. It first deletes an incomplete copy.
    pub(crate) fn promote_side(&self, side: Side) -> Option<Write> {
        let TransferStatus { record, wall_time, .. } = self.get_status(side)?;
        let record = record.as_ref()?;
        let activation = match record.role {
            Role::Copying { .. } | Role::CatchingUp(_) => {
                return self.build_write(side, record.generation, Role::Empty);
            }
            // The other side may have been promoted since this one has become active.
            Role::Active(activation) => activation,
            _ => Activation::Promotion(record.role.get_position()),
        };
        // It outranks a switchover that the other side may finish or cancel, and by its time an earlier promotion of that side.
        let generation = (record.generation + MIN_PROMOTION_GENERATIONS).max(*wall_time);
        self.build_write(side, generation, Role::Active(activation))
    }

    /// Returns the step that stops `side`, if both sides claim the partition and the other one outranks it.
    pub(crate) fn supersede_side(&self, side: Side) -> Option<Step> {
        let is_outranked =
            self.get_state() == PairState::Conflicting && self.find_source() == Some(side.get_other());
        self.choose_step(false, false).filter(|_| is_outranked)
    }

    /// Returns why `side` cannot be promoted. An incomplete copy can only if `discards_seeding`.
    pub(crate) fn check_promotion(&self, side: Side, discards_seeding: bool) -> Result<(), &'static str> {
        match self.get_status(side).map(|status| &status.record) {
            Some(None) => Err("has never been attached"),
            Some(Some(record)) if record.role.is_seeding() && !discards_seeding => Err(
                "is still being seeded, so its data is incomplete; --discard-seeding activates it without any key",
            ),
            _ => Ok(()),
        }
    }

    /// Returns whether the other side has had a forced recovery since `side` last copied from it, is not the cluster that it copied,
    /// or was promoted without its keys.
    fn may_have_lost_writes(&self, side: Side) -> bool {
        let Some((source, record)) = self.get_status(side.get_other()).zip(self.find_record(side)) else {
            let record = self.get_status(side).and_then(|status| status.record.as_ref());
            return record
                .is_some_and(|record| record.peer != Location::UNKNOWN && !record.role.is_seeding());
        };
        let is_recovered =
            |position: ReplicaPosition| position.cursor.recovery_epoch < source.cursor.recovery_epoch;
        self.find_gap() == Some(LogGap::Diverged)
            || record.role.get_position().is_some_and(is_recovered)
            || record.role == Role::Superseded && self.has_empty_successor(side)
            // A partition loses its record only together with its data.
            || source.record.is_none() && !record.role.is_seeding()
    }

    /// Returns the next write that makes `side` the standby. It deletes only what `replacement` permits.
    pub(crate) fn attach_side(
        &self,
        side: Side,
        replacement: Replacement,
    ) -> Result<Option<Write>, &'static str> {
        let source_side = side.get_other();
        let (Some(source), Some(target)) = (self.get_status(source_side), self.get_status(side)) else {
            return Ok(None);
        };
        if source.location.cluster == target.location.cluster {
            return Err("is in the same cluster on both sides");
        }
        if !source.has_retention || !target.has_retention {
            return Err(
                "needs its log retained on both sides; run `rushkv admin changes enable` for each cluster",
            );
        }
        if source.record.as_ref().is_some_and(|record| !matches!(record.role, Role::Active(_)))
            || self.find_source() == Some(side)
        {
            return Err("is not served by the first cluster");
        }
        let is_attached =
            matches!(self.get_state(), PairState::Following | PairState::Seeding | PairState::Switching);
        let is_emptied = self.find_record(side).is_some_and(|record| record.role == Role::Empty);
        match &target.record {
            _ if is_attached && (replacement == Replacement::None || !self.is_copy_full()) => {
                return Ok(None);
            }
            _ if is_emptied => {}
            None if target.key_count > 0 => {
                return Err("has keys on the standby, which must be an empty cluster");
            }
            Some(record) if matches!(record.role, Role::Active(_)) && self.find_record(side).is_none() => {
                return Err("is active on the standby, with another peer");
            }
            Some(_) if replacement != Replacement::All && self.may_have_lost_writes(side) => {
                return Err(
                    "has a copy that may be the only one with writes that the active side lacks; promote it, \
                     or pass --replace --accept-data-loss",
                );
            }
            Some(_) if replacement == Replacement::None => {
                return Err("has data on the standby that only --replace deletes");
            }
            _ => {}
        }
        let get_generation =
            |status: &TransferStatus| status.record.as_ref().map_or(0, |record| record.generation);
        let generation = get_generation(source).max(get_generation(target));
        // The standby is emptied first, so that no agent takes it for one that has lost its record.
        Ok(match is_emptied {
            false => self.build_write(side, generation.max(1), Role::Empty),
            true => self.build_write(source_side, generation, Role::Active(Activation::Attachment)),
        })
    }
}
