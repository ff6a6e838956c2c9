//! What an agent knows about both sides of one partition.

use rushkv_types::standby::{Activation, ControlRecord, Role, TransferStatus};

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

/// The latest statuses of both sides. They were read at different times.
#[derive(Clone, Debug, Default)]
pub struct PairStatus(pub(crate) [Option<TransferStatus>; 2]);

impl PairStatus {
    /// Returns the status of `side`, unless its last call has failed.
    pub fn get_status(&self, side: Side) -> Option<&TransferStatus> {
        self.0[side as usize].as_ref()
    }

    /// Returns the record of `side`, if it names the other side.
    pub(crate) fn find_record(&self, side: Side) -> Option<&ControlRecord> {
        let other_cluster = self.get_status(side.get_other())?.location.cluster;
        self.get_status(side)?.record.as_ref().filter(|record| record.peer.cluster == other_cluster)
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
            (_, Role::Stranded(..)) => PairState::Stranded,
            (_, Role::Superseded) => PairState::Superseded,
            (_, role) if role.is_seeding() => PairState::Seeding,
            (Role::Active(_), Role::Following(_)) => PairState::Following,
            (_, Role::Following(_) | Role::Drained(_)) => PairState::Switching,
            (Role::Active(Activation::Switchover(_)), Role::Sealed)
                if source.generation == target.generation + 1 =>
            {
                PairState::Switching
            }
            _ => PairState::Conflicting,
        }
    }
}
