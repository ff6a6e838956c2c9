//! The `CLUSTER` command of an endpoint that serves every slot, such as the proxy.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rushkv_commands::{CommandError, SYNTAX_ERROR};
use rushkv_resp::ReplyWriter;
use rushkv_types::{
    ClusterMap, Configuration, EntryId, Epoch, Member, StoreId, StoreInfo, StoreRecord, StoreState,
    compute_slot,
};

use crate::frontend::topology::{Topology, TopologyReply, format_node_id};

/// Executes `CLUSTER` with `arguments` for a cluster whose only node has `address`. The replies depend on nothing else.
pub fn execute_single_shard_command(
    address: &str,
    arguments: &[&[u8]],
    writer: &mut ReplyWriter<'_>,
) -> Result<(), CommandError> {
    let store = StoreId(FixedState::default().hash_one(address));
    let kind = match (&arguments[1].to_ascii_lowercase()[..], &arguments[2..]) {
        (b"slots", []) => TopologyReply::Slots,
        (b"shards", []) => TopologyReply::Shards,
        (b"nodes", []) => TopologyReply::Nodes,
        (b"info", []) => TopologyReply::Info,
        (b"myid", []) => {
            writer.write_bulk(format_node_id(store));
            return Ok(());
        }
        (b"keyslot", [key]) => {
            writer.write_unsigned(compute_slot(key).into());
            return Ok(());
        }
        (b"slots" | b"shards" | b"nodes" | b"info" | b"myid" | b"keyslot", _) => {
            return Err(SYNTAX_ERROR.into());
        }
        _ => {
            return Err(
                "ERR unknown subcommand. CLUSTER supports INFO, KEYSLOT, MYID, NODES, SHARDS, SLOTS.".into(),
            );
        }
    };
    let map = build_map(store, address);
    writer.write_raw(&Topology::default().encode_reply(writer.protocol, kind, &map, store));
    Ok(())
}

fn build_map(store: StoreId, address: &str) -> ClusterMap {
    let member = Member { store, incarnation: 1 };
    let info = StoreInfo { client_address: address.to_owned(), ..StoreInfo::default() };
    let mut map = ClusterMap::default();
    map.stores.insert(store, StoreRecord { member, boot_id: 0, info, state: StoreState::Active });
    map.partitions.push(Configuration {
        epoch: Epoch(1),
        primary_epoch: Epoch(1),
        recovery_epoch: Epoch::NONE,
        primary: member,
        backups: Vec::new(),
        log_replicas: Vec::new(),
        targets: Vec::new(),
        preferred_primary: None,
        extensions: Default::default(),
        committed: EntryId::default(),
    });
    map
}
