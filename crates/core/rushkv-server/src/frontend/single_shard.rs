//! The `CLUSTER` command of an endpoint that serves every slot, such as the proxy.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rushkv_resp::ReplyWriter;
use rushkv_session::ClusterCommand;
use rushkv_types::{
    ClusterMap, Configuration, EntryId, Epoch, Member, StoreId, StoreInfo, StoreRecord, StoreState,
};

use crate::frontend::topology::{Topology, TopologyReply, format_node_id};

/// Executes `command` for a cluster whose only node has `address`. The replies depend on nothing else.
pub fn execute_single_shard_command(address: &str, command: ClusterCommand, writer: &mut ReplyWriter<'_>) {
    let store = StoreId(FixedState::default().hash_one(address));
    let kind = match command {
        ClusterCommand::Slots => TopologyReply::Slots,
        ClusterCommand::Shards => TopologyReply::Shards,
        ClusterCommand::Nodes => TopologyReply::Nodes,
        ClusterCommand::Info => TopologyReply::Info,
        ClusterCommand::MyId => return writer.write_bulk(format_node_id(store)),
    };
    let map = build_map(store, address);
    writer.write_raw(&Topology::default().encode_reply(writer.protocol, kind, &map, store));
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
