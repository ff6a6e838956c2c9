//! What an agent knows about both sides of one partition.

use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::standby::{
    Activation, ControlHistory, ControlRecord, ReplicaPosition, Role, TransferStatus,
};

/// One of the two clusters of an agent. They are symmetric.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The first.
    First,
    /// The second.
    Second,
}

impl Side {
    /// Both sides.
    pub const ALL: [Self; 2] = [Self::First, Self::Second];

    /// Returns the other side.
    pub fn get_other(self) -> Self {
        Self::ALL[1 - self as usize]
    }
}

/// The summary of a [`PairStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PairState {
    /// One side is active, and the other has a complete copy.
    Following,
    /// One side is active, and the other is being filled.
    Seeding,
    /// A switchover is in progress.
    Switching,
    /// The log of the active side does not continue the copy.
    Stranded,
    /// The other side has been promoted, and this one may have writes that it lacks.
    Superseded,
    /// Both sides are active after a promotion.
    Conflicting,
    /// The records do not name each other, or neither side can be copied.
    Unpaired,
    /// A side has not answered.
    Unreachable,
}

impl PairState {
    /// All states, with their names.
    pub const NAMES: [(Self, &'static str); 8] = [
        (Self::Following, "following"),
        (Self::Seeding, "seeding"),
        (Self::Switching, "switching"),
        (Self::Stranded, "stranded"),
        (Self::Superseded, "superseded"),
        (Self::Conflicting, "conflicting"),
        (Self::Unpaired, "unpaired"),
        (Self::Unreachable, "unreachable"),
    ];

    /// Returns the name in status output and metrics.
    pub fn get_name(self) -> &'static str {
        Self::NAMES[self as usize].1
    }
}

/// The latest statuses of both sides, which were read at different times, and the latest check of a cursor in the source's log.
#[derive(Clone, Debug, Default)]
pub struct PairStatus(pub(crate) [Option<TransferStatus>; 2], pub(crate) Option<(LogCursor, Option<LogGap>)>);

impl PairStatus {
    /// Returns the status of `side`, unless its last call has failed.
    pub fn get_status(&self, side: Side) -> Option<&TransferStatus> {
        self.0[side as usize].as_ref()
    }

    /// Returns the record of `side` that names the other side.
    ///
    /// If `side` has another peer now, its former record still counts against an earlier activation of the other side. That record
    /// is always the source, so no step replaces it.
    pub(crate) fn find_record(&self, side: Side) -> Option<&ControlRecord> {
        let (status, other) = (self.get_status(side)?, self.get_status(side.get_other())?);
        let names_other = |record: &&ControlRecord| record.peer.cluster == other.location.cluster;
        status.record.as_ref().filter(names_other).or_else(|| {
            let former = status.details.history.former_records.iter().find(names_other)?;
            let other =
                other.record.as_ref().filter(|other| other.peer.cluster == status.location.cluster)?;
            let is_outranked = other.role.is_source() && other.generation < former.generation;
            (is_outranked || other.role == Role::Superseded).then_some(former)
        })
    }

    /// Returns the source, and the position of the other side if that has a complete copy.
    fn find_copy(&self) -> Option<(Side, &Role, ReplicaPosition)> {
        let source = self.find_source()?;
        let role = &self.find_record(source.get_other())?.role;
        Some((source, role, role.get_position()?))
    }

    /// Returns the source and the cursor of the copy, unless it is known whether the source's log continues that cursor.
    pub(crate) fn find_unchecked_cursor(&self) -> Option<(Side, LogCursor)> {
        let (source, role, ReplicaPosition { cursor, .. }) = self.find_copy()?;
        let is_checked = self.1.is_some_and(|(checked_cursor, _)| checked_cursor == cursor);
        (matches!(role, Role::Following(_)) && !is_checked).then_some((source, cursor))
    }

    /// Returns why the copy is [`PairState::Stranded`].
    pub fn find_gap(&self) -> Option<LogGap> {
        match self.find_copy()? {
            (_, &Role::Stranded(_, gap), _) => Some(gap),
            (_, _, position) => self.1.filter(|&(cursor, _)| cursor == position.cursor)?.1,
        }
    }

    /// Returns the cursor from which a sealed side follows, if the source has become active by that seal.
    pub(crate) fn find_switchover_cursor(&self) -> Option<LogCursor> {
        let side = self.find_source()?;
        let (source, target) = (self.find_record(side)?, self.find_record(side.get_other())?);
        let activation = self.get_status(side)?.details.history.activation;
        let generation = activation.map_or(source.generation, |point| point.generation);
        match (&source.role, &target.role) {
            (&Role::Active(Activation::Switchover(cursor)), Role::Sealed)
                if generation == target.generation + 1 =>
            {
                Some(cursor)
            }
            _ => None,
        }
    }

    /// Returns whether a full disk keeps the complete copy from storing any write, including the deletions that would free it.
    pub fn is_copy_full(&self) -> bool {
        let status = self.find_source().and_then(|source| self.get_status(source.get_other()));
        self.get_state() == PairState::Following && status.is_some_and(|status| status.details.has_full_disk)
    }

    /// Returns whether the other side may have been promoted without any key, after `side` became active.
    pub(crate) fn has_empty_successor(&self, side: Side) -> bool {
        let Some((status, other)) = self.get_status(side).zip(self.get_status(side.get_other())) else {
            return false;
        };
        let generation = status.details.history.activation.map_or(0, |point| point.generation);
        let ControlHistory { activation, uncopied_period, .. } = &other.details.history;
        // The promotion of a sealed or superseded side has no position either, but ends a period that it has not copied.
        other.record.as_ref().is_some_and(|record| record.role == Role::Active(Activation::Promotion(None)))
            && uncopied_period.is_none()
            && activation.is_some_and(|point| point.was_standby && point.generation > generation)
    }

    /// Returns the point in the log of the superseded `side` after which the other side lacks its writes, if it is known.
    pub fn find_lost_position(&self, side: Side) -> Option<ReplicaPosition> {
        let activation = self.get_status(side)?.details.history.activation;
        // The other side keeps the position of its promotion when `side` is attached again.
        let is_outdated = |position: ReplicaPosition| {
            let get_rank = |cursor: LogCursor| (cursor.recovery_epoch, cursor.entry.version);
            activation
                .is_some_and(|point| point.was_standby && get_rank(point.cursor) > get_rank(position.cursor))
        };
        match self.find_record(side.get_other())?.role {
            Role::Active(Activation::Promotion(Some(position))) if !is_outdated(position) => Some(position),
            _ if self.has_empty_successor(side) => None,
            _ => Some(ReplicaPosition { cursor: activation?.cursor, time: 0 }),
        }
    }

    /// Returns the side whose data counts: of those that are active or sealed, the one with the higher generation.
    pub fn find_source(&self) -> Option<Side> {
        let find_rank = |side| {
            let record = self.find_record(side).filter(|record| record.role.is_source())?;
            // The cluster decides a tie in the same way for all agents.
            Some(((record.generation, record.peer.cluster), side))
        };
        Side::ALL.into_iter().filter_map(find_rank).max_by_key(|(rank, _)| *rank).map(|(_, side)| side)
    }

    /// Returns the number of log entries of the source that a following side lacks.
    pub fn count_missing_entries(&self) -> Option<u64> {
        let source = self.find_source()?;
        let position = self.find_record(source.get_other())?.role.get_position()?;
        Some(self.get_status(source)?.cursor.entry.version.0.saturating_sub(position.cursor.entry.version.0))
    }

    /// Returns the summary.
    pub fn get_state(&self) -> PairState {
        if self.0.iter().any(Option::is_none) {
            return PairState::Unreachable;
        }
        let find_records = |source: Side| self.find_record(source).zip(self.find_record(source.get_other()));
        let Some((source, target)) = self.find_source().and_then(find_records) else {
            return PairState::Unpaired;
        };
        match (&source.role, &target.role) {
            _ if self.find_gap().is_some() => PairState::Stranded,
            (_, Role::Superseded) => PairState::Superseded,
            (_, role) if role.is_seeding() => PairState::Seeding,
            (Role::Active(_), Role::Following(_)) => PairState::Following,
            (_, Role::Following(_) | Role::Drained(_)) => PairState::Switching,
            _ if self.find_switchover_cursor().is_some() => PairState::Switching,
            _ => PairState::Conflicting,
        }
    }
}
