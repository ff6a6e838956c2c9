//! Decides when `SCAN`, `KEYS` and `DBSIZE` may cover only the partitions that this server leads, its *share*.
//!
//! A stock client sends these commands to each server of a slot map of any age, at any pace, and possibly on new connections. The
//! shares add up to the cluster only if all of them follow one assignment of primaries, the one in that slot map. A server can know
//! that in two cases: no other assignment has ever existed, or the connection has itself requested the current one, with
//! `CLUSTER NODES`. `CLUSTER SLOTS` proves nothing, because libraries send it on shared connections, also between two servers of a count.
//!
//! Otherwise `SCAN` and `KEYS` cover the whole cluster, so each server returns each key, and `DBSIZE` fails. A flush always covers
//! the whole cluster. See `journal/complete-scans.md`.

use rushkv_types::{ClusterMap, Epoch, PartitionId};

use crate::Server;
use crate::frontend::local::Invocation;

pub(crate) const COUNT_REFUSAL: &str = "ERR a primary has changed since the creation of the cluster, so a sum of DBSIZE over the servers \
    could be wrong; use RKV.DBSIZE for the whole cluster, INFO keyspace for this server, or the proxy";

/// Identifies an assignment of primaries to partitions. It is the sum of their epochs, so each change increases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Assignment(pub u64);

impl Assignment {
    pub(crate) fn from_map(map: &ClusterMap) -> Self {
        Self(map.partitions.iter().map(|configuration| configuration.primary_epoch.0).sum())
    }
}

/// Returns whether no partition of `map` has ever changed its primary.
pub(crate) fn is_first_assignment(map: &ClusterMap) -> bool {
    map.partitions.iter().all(|configuration| configuration.primary_epoch == Epoch::FIRST)
}

/// The partitions that a command covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    /// Those that this server leads. The result is valid only if the assignment is still this one at the end.
    Share(Assignment),
    Cluster,
}

impl Server {
    pub(crate) fn compute_assignment(&self) -> Assignment {
        Assignment::from_map(self.replicator.get_map())
    }

    /// Returns the scope of `KEYS`, or of a page of `SCAN`.
    pub(crate) fn choose_scan_scope(&self, call: &mut Invocation<'_>) -> Scope {
        // A client may take a replica port for a replica of any primary.
        match is_first_assignment(self.replicator.get_map()) && !call.host.is_replica_port(call.connection) {
            true => Scope::Share(self.compute_assignment()),
            false => Scope::Cluster,
        }
    }

    /// Returns the share that `DBSIZE` may cover, or `None` if it could be the wrong one for the caller.
    pub(crate) fn find_proven_share(&mut self, call: &mut Invocation<'_>) -> Option<Scope> {
        let (assignment, scan_scope) = (self.compute_assignment(), self.choose_scan_scope(call));
        let is_listed = self.get_caller(call).listed_assignment == Some(assignment);
        (is_listed || scan_scope != Scope::Cluster).then_some(Scope::Share(assignment))
    }

    /// Yields the partitions of `scope` from `first_partition` on.
    pub(crate) fn iter_scope(
        &self,
        scope: Scope,
        first_partition: PartitionId,
    ) -> impl Iterator<Item = PartitionId> {
        let partitions =
            (first_partition.0..self.replicator.get_map().get_partition_count()).map(PartitionId);
        partitions.filter(move |&partition| scope == Scope::Cluster || self.is_map_primary(partition))
    }

    /// Returns whether a result that has been collected for `scope` is complete.
    pub(crate) fn is_scope_valid(&self, scope: Scope) -> bool {
        scope == Scope::Cluster || scope == Scope::Share(self.compute_assignment())
    }
}
