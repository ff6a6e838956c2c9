//! The messages with which a manager rebuilds the managers' state from the servers.

use serde::{Deserialize, Serialize};

use crate::extension::Extensions;
use crate::{Address, ClusterMap, EntryId, Epoch, PartitionId, StoreInfo};

/// Exceeds the number of changes in any lost part of the Raft log. Only a rebuilt map has such a revision.
pub const LOST_HISTORY_INCREMENT: u64 = 1 << 30;

/// Asks a server what it knows. The manager repeats it until it has a [`SurveyReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurveyRequest {
    /// A random id, constant across both rounds of one rebuild.
    pub survey_id: u64,
    /// The server includes its map if that has a higher revision.
    pub map_revision: u64,
    /// In the second round, the revision of the rebuilt map. The server promises, durably, to accept no older map.
    pub min_revision: Option<u64>,
    /// The addresses of the managers that will form the new group.
    pub managers: Vec<Address>,
    /// Tagged additions.
    pub extensions: Extensions,
}

/// What one server knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SurveyReport {
    /// The id of the request.
    pub survey_id: u64,
    /// The random number that identifies the process.
    pub boot_id: u64,
    /// Addresses and failure domains.
    pub info: StoreInfo,
    /// The server has made the promise that this survey has asked for.
    pub has_promised: bool,
    /// The highest revision that the server has promised to any survey, or incarnation that it has stored.
    pub max_counter: u64,
    /// A manager leader answers the server.
    pub has_manager: bool,
    /// The server's map, if the request asks for it. At feature version 0, a restarted server has none.
    pub map: Option<ClusterMap>,
    /// One element per replica, in partition order.
    pub replicas: Vec<ReplicaSummary>,
    /// Only release 0.3.0 sets and reads it.
    pub has_lost_members: bool,
    /// Tagged additions, which include those of `map`.
    pub extensions: Extensions,
}

/// The log of one replica.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The partition.
    pub partition: PartitionId,
    /// The latest recovery with data loss that the log includes.
    pub recovery_epoch: Epoch,
    /// The last synced entry.
    pub last_entry: EntryId,
    /// The last entry that the replica knows to be committed.
    pub committed: EntryId,
    /// The replica has no snapshot.
    pub is_log_replica: bool,
}
