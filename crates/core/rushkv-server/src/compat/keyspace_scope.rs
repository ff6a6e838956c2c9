//! Decides when `DBSIZE` may cover only the partitions that this server leads, its *share*.
//!
//! A stock client sends it to each server of a slot map of any age, at any pace, and possibly on new connections. The
//! shares add up to the cluster only if all of them follow one assignment of primaries, and no server knows the one that the client has.
//! So a server counts its share only for a connection to which it has itself listed that share, with `CLUSTER NODES`, as `valkey-cli --cluster`
//! requests. `CLUSTER SLOTS` proves nothing, because libraries send it on shared connections, also between two servers of a count.
//! The manager must confirm the local map, because the client may have a newer one from another server.
//!
//! Otherwise `DBSIZE` fails. `SCAN`, `KEYS` and flushes always cover the whole cluster. See `journal/complete-scans.md`.

use rushkv_replication::Arrival;
use rushkv_types::driver::Host;
use rushkv_types::{ClusterMap, PartitionId, Version};

use crate::Server;
use crate::executor::request::Origin;
use crate::frontend::local::Invocation;

pub(crate) const COUNT_REFUSAL: &str = "ERR a sum of DBSIZE over the servers would be wrong after a change of primary; \
    use RKV.DBSIZE for the whole cluster, INFO keyspace for this server, or the proxy";

/// Identifies an assignment of primaries to partitions. It is the sum of their epochs, so each change increases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Assignment(pub u64);

impl Assignment {
    pub(crate) fn from_map(map: &ClusterMap) -> Self {
        Self(map.partitions.iter().map(|configuration| configuration.primary_epoch.0).sum())
    }
}

/// The partitions that a command covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    /// Those that this server leads. A count is valid only if the assignment is still this one at the end.
    Share(Assignment),
    /// Those that this server leads and that may have records of watches.
    Watched,
    Cluster,
}

/// A task that waits until the local map includes every change that had committed at `arrival`.
pub(crate) struct MapConfirmation {
    origin: Origin,
    arrival: Arrival,
}

impl Server {
    pub(crate) fn compute_assignment(&self) -> Assignment {
        Assignment::from_map(self.replicator.get_map())
    }

    /// Returns the share that `DBSIZE` may cover if the manager confirms the map, or `None` if it could be the wrong one for the caller.
    pub(crate) fn find_countable_share(&mut self, call: &mut Invocation<'_>) -> Option<Scope> {
        let assignment = self.compute_assignment();
        (self.get_caller(call).listed_assignment == Some(assignment)).then_some(Scope::Share(assignment))
    }

    /// Sends `OK` to the task of `origin` once the manager has confirmed the map, or an error after the hold timeout.
    pub(crate) fn request_map_confirmation(&mut self, origin: Origin) {
        let arrival = self.replicator.get_arrival(self.now);
        self.forwarded_scans.map_confirmations.push(MapConfirmation { origin, arrival });
    }

    /// Answers the confirmed and the timed-out calls of [`Self::request_map_confirmation`].
    #[inline]
    pub(crate) fn poll_map_confirmations(&mut self, host: &mut dyn Host) {
        if self.forwarded_scans.map_confirmations.is_empty() {
            return;
        }
        for confirmation @ MapConfirmation { origin, arrival } in
            std::mem::take(&mut self.forwarded_scans.map_confirmations)
        {
            if self.replicator.confirm_map(arrival) {
                self.send_reply(host, origin, Version::NONE, b"+OK\r\n");
            } else if self.now - arrival.time >= self.settings.hold_timeout {
                self.send_error(
                    host,
                    origin,
                    "TRYAGAIN no manager has confirmed the primaries; use RKV.DBSIZE",
                );
            } else {
                self.forwarded_scans.map_confirmations.push(confirmation);
            }
        }
    }

    /// Yields the partitions of `scope` from `first_partition` on.
    pub(crate) fn iter_scope(
        &self,
        scope: Scope,
        first_partition: PartitionId,
    ) -> impl Iterator<Item = PartitionId> {
        let partitions =
            (first_partition.0..self.replicator.get_map().get_partition_count()).map(PartitionId);
        partitions.filter(move |&partition| match scope {
            Scope::Watched => self.lost_watches.may_have_records(partition),
            _ => scope == Scope::Cluster || self.is_map_primary(partition),
        })
    }

    /// Returns whether a result that has been collected for `scope` is complete.
    pub(crate) fn is_scope_valid(&self, scope: Scope) -> bool {
        !matches!(scope, Scope::Share(assignment) if assignment != self.compute_assignment())
    }
}
