//! Spreads the map among servers that no manager answers.
//!
//! The managers may fail after they have sent a configuration to only some members of a partition, which then ignore
//! each other. Each server without a manager therefore announces its revision to its peers, and fetches a later one
//! from one peer at a time. A server that has a manager takes no part, because the manager detects a server that cannot
//! receive its frames by that server's stale revision.

use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameError, FrameKind, encode_frame, take_value};
use rushkv_types::{ClusterMap, MapDelta, Member, PartitionId};
use serde::{Deserialize, Serialize};

use crate::Replicator;
use crate::clock::RunTime;

#[derive(Serialize, Deserialize)]
struct RelayFrame {
    sender: Member,
    receiver: Member,
    message: RelayMessage,
}

#[derive(Serialize, Deserialize)]
enum RelayMessage {
    Announcement { revision: u64 },
    Request { base_revision: u64 },
    Delta(MapDelta),
}

#[derive(Default)]
pub(crate) struct MapRelay {
    /// The revision at which this server received the latest change of each partition, and of any store.
    partition_revisions: Vec<u64>,
    stores_revision: u64,
    next_announcement_at: RunTime,
    next_request_at: RunTime,
}

impl MapRelay {
    /// Records the changes that have led to the current revision of `map`.
    pub fn record_changes(&mut self, map: &ClusterMap, partitions: &[PartitionId], has_store_changes: bool) {
        self.partition_revisions.resize(map.partitions.len(), 0);
        partitions.iter().for_each(|&partition| self.partition_revisions[partition as usize] = map.revision);
        if has_store_changes {
            self.stores_revision = map.revision;
        }
        (self.next_announcement_at, self.next_request_at) = Default::default();
    }

    fn build_delta(&self, map: &ClusterMap, base_revision: u64) -> MapDelta {
        let stores = map.stores.values().filter(|_| self.stores_revision > base_revision);
        let changed = (0..).zip(&self.partition_revisions).filter(|(_, revision)| **revision > base_revision);
        let partitions =
            changed.map(|(partition, _)| (partition, map.partitions[partition as usize].clone()));
        MapDelta {
            base_revision,
            revision: map.revision,
            stores: stores.cloned().collect(),
            partitions: partitions.collect(),
        }
    }
}

impl Replicator {
    fn is_relaying_map(&self) -> bool {
        let context = &self.context;
        self.is_registered() && !context.manager.is_responsive(context.get_run_time(), &context.settings)
    }

    /// Sends the map's revision to all linked peers, if that is due.
    pub(crate) fn announce_map_revision(&mut self, host: &mut dyn Host) {
        let now = self.context.get_run_time();
        if !self.is_relaying_map() || now < self.map_relay.next_announcement_at {
            return;
        }
        let context = &self.context;
        self.map_relay.next_announcement_at =
            now + context.settings.heartbeat_interval + context.health.link.slack;
        for peer in
            context.peers.linked.iter().map(|&index| &context.peers[index]).filter(|peer| peer.is_current)
        {
            self.send_relay_message(
                host,
                peer.member,
                RelayMessage::Announcement { revision: context.map.revision },
            );
        }
    }

    pub(crate) fn handle_relay_frame(
        &mut self,
        host: &mut dyn Host,
        mut body: &[u8],
    ) -> Result<(), FrameError> {
        let RelayFrame { sender, receiver, message } = take_value(&mut body)?;
        let (now, map) = (self.context.get_run_time(), &self.context.map);
        if receiver != self.context.member || !map.is_current(sender) || !self.is_relaying_map() {
            return Ok(());
        }
        let reply = match message {
            RelayMessage::Announcement { revision } if revision < map.revision => {
                RelayMessage::Announcement { revision: map.revision }
            }
            RelayMessage::Announcement { revision }
                if revision > map.revision && now >= self.map_relay.next_request_at =>
            {
                self.map_relay.next_request_at = now + self.context.settings.heartbeat_interval / 2;
                RelayMessage::Request { base_revision: map.revision }
            }
            RelayMessage::Request { base_revision } if base_revision < map.revision => {
                RelayMessage::Delta(self.map_relay.build_delta(map, base_revision))
            }
            RelayMessage::Delta(delta) if !map.is_delta_valid(&delta) => {
                return Err(FrameError::InvalidValue);
            }
            RelayMessage::Delta(delta) => {
                self.context.count_event("replication_map_relayed");
                self.handle_map_delta(host, delta);
                return Ok(());
            }
            RelayMessage::Announcement { .. } | RelayMessage::Request { .. } => return Ok(()),
        };
        self.send_relay_message(host, sender, reply);
        Ok(())
    }

    fn send_relay_message(&self, host: &mut dyn Host, receiver: Member, message: RelayMessage) {
        let frame =
            encode_frame(FrameKind::MapRelay, &RelayFrame { sender: self.context.member, receiver, message });
        let address = &self.context.map.stores[&receiver.store].info.peer_address;
        host.send_frame(address, FrameLane::Control, &frame);
    }
}
