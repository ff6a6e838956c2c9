//! Fetches the map from a peer that has a later one.
//!
//! The managers may fail after they have sent a configuration to only some members of a partition, which then ignore
//! each other. Every frame therefore names its sender's revision, and a server fetches that map if it has no manager, or
//! if it cannot use the frame without it.

use rushkv_types::control::Proposal;
use rushkv_types::{ClusterMap, Duration, MapDelta, Member, PartitionId};
use serde::{Deserialize, Serialize};

use crate::clock::RunTime;

#[derive(Serialize, Deserialize)]
pub(crate) struct RelayFrame {
    pub sender: Member,
    pub receiver: Member,
    pub message: RelayMessage,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    Request {
        base_revision: u64,
    },
    Delta(MapDelta),
    /// A server that reaches a manager answers as to [`Self::Request`], and adds a [`Self::ForwarderOffer`].
    ForwarderQuery {
        base_revision: u64,
    },
    ForwarderOffer,
    /// See [`super::proposal_relay`].
    Proposals {
        map_revision: u64,
        proposals: Vec<Proposal>,
    },
}

#[derive(Default)]
pub(crate) struct MapRelay {
    /// The revision at which this server received the latest change of each partition, and of any store.
    partition_revisions: Vec<u64>,
    stores_revision: u64,

    pub next_request_at: RunTime,
    /// Postpones `next_request_at` while the latest request is unanswered.
    pub reply_timeout: Duration,
}

impl MapRelay {
    /// Records the changes that have led to the current revision of `map`.
    pub fn record_changes(&mut self, map: &ClusterMap, partitions: &[PartitionId], has_store_changes: bool) {
        self.partition_revisions.resize(map.partitions.len(), 0);
        partitions.iter().for_each(|&partition| self.partition_revisions[partition] = map.revision);
        if has_store_changes {
            self.stores_revision = map.revision;
        }
    }

    pub fn build_delta(&self, map: &ClusterMap, base_revision: u64) -> MapDelta {
        let stores = map.stores.values().filter(|_| self.stores_revision > base_revision);
        let partitions =
            map.iter_partition_ids().filter(|&partition| self.partition_revisions[partition] > base_revision);
        map.build_delta(base_revision, stores.cloned().collect(), partitions)
    }
}
