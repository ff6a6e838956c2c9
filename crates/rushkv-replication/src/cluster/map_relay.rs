//! Fetches the map from a peer that has a later one.
//!
//! The managers may fail after they have sent a configuration to only some members of a partition, which then ignore
//! each other. Every frame therefore names its sender's revision, and a server fetches that map if it has no manager, or
//! if it cannot use the frame without it.

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameError, FrameKind, encode_frame, take_value};
use rushkv_types::{ClusterMap, Duration, MapDelta, Member, PartitionId};
use serde::{Deserialize, Serialize};

use crate::Replicator;
use crate::clock::RunTime;
use crate::protocol::messages::FrameHeader;

const REQUEST_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
struct RelayFrame {
    sender: Member,
    receiver: Member,
    message: RelayMessage,
}

#[derive(Serialize, Deserialize)]
enum RelayMessage {
    Request { base_revision: u64 },
    Delta(MapDelta),
}

#[derive(Default)]
pub(crate) struct MapRelay {
    /// The revision at which this server received the latest change of each partition, and of any store.
    partition_revisions: Vec<u64>,
    stores_revision: u64,

    next_request_at: RunTime,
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

    fn build_delta(&self, map: &ClusterMap, base_revision: u64) -> MapDelta {
        let stores = map.stores.values().filter(|_| self.stores_revision > base_revision);
        let changed =
            map.iter_configurations().filter(|(id, _)| self.partition_revisions[*id] > base_revision);
        let partitions = changed.map(|(partition, configuration)| (partition, configuration.clone()));
        MapDelta {
            base_revision,
            revision: map.revision,
            stores: stores.cloned().collect(),
            partitions: partitions.collect(),
        }
    }
}

impl Replicator {
    /// Asks the sender of `header` for its map, if that is later and no request is outstanding.
    pub(crate) fn fetch_map(&mut self, host: &mut dyn Host, header: &FrameHeader) {
        let (now, map) = (self.context.get_run_time(), &self.context.map);
        if header.map_revision > map.revision
            && now >= self.map_relay.next_request_at
            && map.stores.contains_key(&header.sender.store)
        {
            self.map_relay.next_request_at = now + REQUEST_INTERVAL;
            self.send_relay_message(
                host,
                header.sender,
                RelayMessage::Request { base_revision: map.revision },
            );
        }
    }

    pub(crate) fn handle_relay_frame(
        &mut self,
        host: &mut dyn Host,
        mut body: &[u8],
    ) -> Result<(), FrameError> {
        let RelayFrame { sender, receiver, message } = take_value(&mut body)?;
        let map = &self.context.map;
        match message {
            _ if receiver != self.context.member || !map.stores.contains_key(&sender.store) => {}
            RelayMessage::Request { base_revision } if base_revision < map.revision => {
                self.send_relay_message(
                    host,
                    sender,
                    RelayMessage::Delta(self.map_relay.build_delta(map, base_revision)),
                );
            }
            RelayMessage::Delta(delta) if !map.is_delta_valid(&delta) => {
                return Err(FrameError::InvalidValue);
            }
            RelayMessage::Delta(delta) if delta.revision > map.revision => {
                self.context.count_event("replication_map_relayed");
                self.handle_map_delta(host, delta);
            }
            RelayMessage::Request { .. } | RelayMessage::Delta(_) => {}
        }
        Ok(())
    }

    fn send_relay_message(&self, host: &mut dyn Host, receiver: Member, message: RelayMessage) {
        let frame =
            encode_frame(FrameKind::MapRelay, &RelayFrame { sender: self.context.member, receiver, message });
        let address = &self.context.map.stores[&receiver.store].info.peer_address;
        host.send_frame(address, FrameLane::Control, &frame);
    }
}
