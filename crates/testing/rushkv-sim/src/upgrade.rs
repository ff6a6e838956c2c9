//! The runs that start at an earlier feature version: their oracle, and the end of their finalization.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_manager::find_newer_command;
use rushkv_replication::{find_newer_message, find_newer_record, read_store};
use rushkv_types::{FeatureVersion, Member};

use crate::cluster::Cluster;
use crate::driver::{Endpoint, MILLISECOND, Time, World};
use crate::phases::CONVERGENCE_DEADLINE;
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// The interval at which the servers' disks are searched for newer formats.
const DISK_CHECK_INTERVAL: Time = 400 * MILLISECOND;
const FINALIZATION_RETRY_INTERVAL: Time = 100 * MILLISECOND;

/// Checks that no newer format is sent or stored before its time, and that a rollback is impossible from then on.
pub(crate) struct VersionOracle {
    /// The version at which the cluster is created.
    source: FeatureVersion,
    /// The first newer message that any node has sent.
    newer_message: Rc<RefCell<Option<String>>>,
    next_disk_check_at: Time,
    checked_revision: u64,
    /// The members whose disks are known to have the active version.
    prepared_members: BTreeSet<Member>,
}

impl VersionOracle {
    /// Creates the oracle, and makes it observe the frames of `world`.
    pub fn new(world: &mut World, source: FeatureVersion) -> Self {
        let newer_message = Rc::new(RefCell::new(None));
        let finding = Rc::clone(&newer_message);
        world.network.frame_filter = Some(Box::new(move |_, frame| {
            let mut finding = finding.borrow_mut();
            if finding.is_none() {
                *finding = find_newer_message(frame, is_newer_payload).or_else(|| find_newer_command(frame));
            }
        }));
        Self {
            source,
            newer_message,
            next_disk_check_at: 0,
            checked_revision: 0,
            prepared_members: BTreeSet::new(),
        }
    }

    /// Checks the cluster after a turn. `cluster.map` already includes what that turn has applied.
    pub fn check_turn(&mut self, world: &World, cluster: &Cluster) -> Result<(), Violation> {
        let versions = cluster.map.get_versions();
        // The map has no versions until the cluster exists.
        let finding = match (versions.prepared.max(self.source), versions.active.max(self.source)) {
            (FeatureVersion::V0, _) => {
                self.find_early_message().or_else(|| self.find_early_record(world, cluster))
            }
            (_, FeatureVersion::V0) => self.find_early_message(),
            (_, active) => self.find_unprepared_store(world, cluster, active),
        };
        finding.map_or(Ok(()), |message| Err(Violation::new(ViolationKind::FeatureVersion, None, message)))
    }

    fn find_early_message(&self) -> Option<String> {
        self.newer_message
            .borrow()
            .as_ref()
            .map(|message| format!("a node sent {message} at feature version 0"))
    }

    fn find_early_record(&mut self, world: &World, cluster: &Cluster) -> Option<String> {
        if world.now < self.next_disk_check_at {
            return None;
        }
        self.next_disk_check_at = world.now + DISK_CHECK_INTERVAL;
        cluster.get_servers().find_map(|machine| {
            // A disk with injected damage proves nothing.
            let record = world.machines[machine].device.read_durable_state(find_newer_record).ok()??;
            Some(format!("{} stores {record} at feature version 0", world.get_name(machine)))
        })
    }

    fn find_unprepared_store(
        &mut self,
        world: &World,
        cluster: &Cluster,
        active: FeatureVersion,
    ) -> Option<String> {
        let map = &cluster.map;
        if std::mem::replace(&mut self.checked_revision, map.revision) == map.revision {
            return None;
        }
        // No process has the incarnation of a record without a boot id.
        let records =
            map.stores.values().filter(|record| record.boot_id != 0 && map.is_current(record.member));
        records.filter(|record| self.prepared_members.insert(record.member)).find_map(|record| {
            let machine = cluster.find_intact_member(world, record.member)?;
            let stored =
                world.machines[machine].device.read_durable_state(read_store).ok()?.versions.prepared;
            let name = world.get_name(machine);
            (stored < active)
                .then(|| format!("feature version {active} is active, but {name} stores version {stored}"))
        })
    }
}

/// Returns whether `payload`, or the write whose first fragment it is, has a later format than that of release 0.3.0.
fn is_newer_payload(payload: &[u8]) -> bool {
    matches!(payload, [0xff, 3..=0xff, ..] | [3..0xfd, ..])
}

impl Simulation {
    /// Repeats `admin upgrade finalize` until every running server uses the latest feature version.
    pub fn finish_upgrade(&mut self) -> Result<(), Violation> {
        let deadline = self.world.now + CONVERGENCE_DEADLINE;
        loop {
            let result = self.execute_admin_request(&AdminRequest::FinalizeUpgrade)?;
            let is_upgraded = |machine: Endpoint| {
                let replicator = self.cluster.get_replicator(machine);
                replicator.is_none_or(|replicator| replicator.get_feature_version() == FeatureVersion::LATEST)
            };
            if matches!(result, Ok(AdminReply::Done { .. })) && self.cluster.get_servers().all(is_upgraded) {
                return Ok(());
            }
            if self.world.now >= deadline {
                let message = format!("the finalization did not finish; the last result is {result:?}");
                return Err(Violation::new(ViolationKind::Convergence, None, message));
            }
            // The cluster can be healthy without such a server, but the finalization needs every one.
            self.discard_quarantined_replicas()?;
            self.run_until(self.world.now + FINALIZATION_RETRY_INTERVAL)?;
        }
    }
}
