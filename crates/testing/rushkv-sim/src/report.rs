//! The result of a run.

use std::collections::BTreeMap;
use std::fmt;

use rushkv_types::PartitionId;
use serde::{Deserialize, Serialize};

use crate::driver::{SECOND, Time};
use crate::fleet::FleetReport;
use crate::trace::TraceLine;

/// The check that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// The clients' history contradicts the model of the commands.
    History,
    /// A committed entry is missing from the synced bytes of a member.
    Durability,
    /// Two servers are able to serve one partition.
    DualPrimary,
    /// A backup answered a read without an entry that had committed before its arrival.
    StaleBackupRead,
    /// Two replicas committed different entries at one version.
    Order,
    /// A replica's engine differs from the result of applying the committed entries.
    State,
    /// Managers disagree, or a configuration breaks an invariant.
    Configuration,
    /// A node sent or stored a format before its feature version, or can be rolled back after the activation.
    FeatureVersion,
    /// A recoverable partition did not serve within the deadline.
    Availability,
    /// The cluster did not become healthy after the faults ended.
    Convergence,
    /// A node stopped, or failed to start, without an injected cause.
    UnexpectedStop,
    /// A server sent a client something that the protocol does not allow.
    ClientProtocol,
    /// A node counted an event that only a bug can cause in the simulator.
    ForbiddenEvent,
    /// A node keeps requesting turns without letting time pass.
    BusyLoop,
    /// The process panicked, crashed or exceeded its wall time limit.
    Panic,
    /// Two runs of one plan differ.
    Nondeterminism,
    /// A figure of a fleet scenario does not meet its target.
    MissedTarget,
}

/// A broken promise or invariant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The check that failed.
    pub kind: ViolationKind,
    /// The simulated time in nanoseconds, or 0 if it is unknown.
    pub time: Time,
    /// The partition concerned, if there is exactly one.
    pub partition: Option<PartitionId>,
    /// The observed and the expected values.
    pub message: String,
}

impl Violation {
    /// Creates a violation. The run sets its time.
    pub fn new(kind: ViolationKind, partition: Option<PartitionId>, message: String) -> Self {
        Self { kind, time: 0, partition, message }
    }

    /// Returns a key that is equal for violations that probably have the same cause.
    pub fn get_signature(&self) -> (ViolationKind, &str) {
        let location = self.message.split(": ").next().filter(|_| self.kind == ViolationKind::Panic);
        (self.kind, location.unwrap_or_default())
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.kind)?;
        if self.time > 0 {
            write!(formatter, " at {}.{:06} s", self.time / SECOND, self.time % SECOND / 1_000)?;
        }
        self.partition.map_or(Ok(()), |partition| write!(formatter, " in partition {partition}"))?;
        write!(formatter, ": {}", self.message)
    }
}

/// The outcome of one plan. A run ends at its first violation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunReport {
    /// The hash of every event.
    pub trace_hash: u64,
    /// The number of events.
    pub event_count: u64,
    /// The number of client operations that received a reply.
    pub operation_count: u64,
    /// The simulated time at the end, in nanoseconds.
    pub end_time: Time,
    /// The number of hits of each probe.
    pub probe_counts: BTreeMap<String, u64>,
    /// The violation that ended the run.
    pub violation: Option<Violation>,
    /// The figures of a fleet scenario.
    pub benchmark: Option<FleetReport>,
    /// The recorded lines.
    pub lines: Vec<TraceLine>,
}
