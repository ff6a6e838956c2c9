//! Checks that a committed entry would survive an immediate power loss on a member.
//!
//! A member whose disk has since lost data through an injected fault is exempt.

use rushkv_replication::read_store;
use rushkv_types::{EntryId, Member, PartitionId, Version};

use crate::cluster::Cluster;
use crate::driver::World;
use crate::report::{Violation, ViolationKind};

/// The cheap test: the member claims to have synced the entry, and its payload is in the durable log bytes.
/// It fails for an entry that only the engine holds, so false proves nothing.
pub(super) fn is_in_synced_log(
    world: &World,
    cluster: &Cluster,
    member: Member,
    partition: PartitionId,
    entry: EntryId,
    payload: &[u8],
) -> bool {
    let Some(machine) = cluster.find_intact_member(world, member) else { return true };
    let status = cluster.get_replicator(machine).and_then(|replicator| replicator.inspect_replica(partition));
    !payload.is_empty()
        && status.is_some_and(|status| status.durable_version >= entry.version && status.last_entry >= entry)
        && world.machines[machine].device.filesystem.borrow().contains_durably(payload)
}

/// The exact test: runs the product's recovery on the member's synced bytes, and looks for `entry`.
pub(super) fn check_by_recovery(
    world: &World,
    cluster: &Cluster,
    member: Member,
    partition: PartitionId,
    entry: EntryId,
) -> Result<(), Violation> {
    let Some(machine) = cluster.find_intact_member(world, member).filter(|_| entry.version > Version::NONE)
    else {
        return Ok(());
    };
    let recovered = world.machines[machine].device.read_durable_state(read_store);
    let finding = match recovered.map(|store| store.get_entries(partition)) {
        Err(error) => format!("the error \"{error}\""),
        Ok(None) => "no replica".to_owned(),
        Ok(Some((applied, entries))) => {
            if applied.version >= entry.version || entries.iter_entries().any(|(other, _)| other == entry) {
                return Ok(());
            }
            format!(
                "a log that ends at {:?}",
                entries.iter_entries().last().map_or(applied, |(last, _)| last)
            )
        }
    };
    let (name, epoch) = (world.get_name(machine), cluster.map.partitions[partition].epoch);
    let message = format!(
        "{entry:?} is committed, but the synced bytes of {name}, a member at epoch {epoch}, yield {finding}"
    );
    Err(Violation::new(ViolationKind::Durability, Some(partition), message))
}
