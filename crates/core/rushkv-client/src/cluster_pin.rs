//! The cluster that a client belongs to. An address is no identity: a server of another cluster can start at it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rushkv_types::{Address, ClusterId};

/// The command that returns a server's cluster id. It needs no authentication.
pub const CLUSTER_COMMAND: &str = "RKV.CLUSTER";

/// A cluster id that is set once, and recent addresses of that cluster's servers. Clones share both, so all threads and
/// users of a program agree, and find the cluster after the configured servers have left it. They also share
/// the standby clusters to which its servers have referred a client.
#[derive(Clone, Debug, Default)]
pub struct ClusterPin(Arc<OnceLock<ClusterId>>, Arc<Mutex<Vec<Address>>>, Arc<Mutex<BTreeSet<ClusterId>>>);

impl ClusterPin {
    /// Pins `cluster`, or else the first cluster that is checked.
    pub fn new(cluster: Option<ClusterId>) -> Self {
        Self(Arc::new(cluster.map(OnceLock::from).unwrap_or_default()), Arc::default(), Arc::default())
    }

    /// Returns the addresses that a client has last passed to [`Self::record_addresses`].
    pub fn list_addresses(&self) -> Vec<Address> {
        self.lock_addresses().clone()
    }

    /// Replaces the recent addresses of the cluster's servers.
    pub fn record_addresses(&self, addresses: Vec<Address>) {
        *self.lock_addresses() = addresses;
    }

    fn lock_addresses(&self) -> MutexGuard<'_, Vec<Address>> {
        self.1.lock().expect("the mutex of the cluster's addresses is poisoned")
    }

    /// Also permits the servers of `cluster`, to which a permitted server has referred a client.
    pub(crate) fn accept_cluster(&self, cluster: ClusterId) {
        self.lock_standbys().insert(cluster);
    }

    fn lock_standbys(&self) -> MutexGuard<'_, BTreeSet<ClusterId>> {
        self.2.lock().expect("the mutex of the standby clusters is poisoned")
    }

    /// Returns the pinned cluster.
    pub fn get_cluster(&self) -> Option<ClusterId> {
        self.0.get().copied()
    }

    /// Pins the `cluster` of a server if none is pinned yet, and fails if another one is.
    pub fn check_cluster(&self, cluster: Option<ClusterId>) -> Result<(), String> {
        match (cluster, self.get_cluster()) {
            (None, None) => Ok(()),
            (None, Some(expected)) => Err(format!("the server has not joined cluster {expected}")),
            (Some(cluster), _) => match *self.0.get_or_init(|| cluster) {
                expected if expected == cluster || self.lock_standbys().contains(&cluster) => Ok(()),
                expected => Err(format!("the server belongs to cluster {cluster}, not {expected}")),
            },
        }
    }
}
