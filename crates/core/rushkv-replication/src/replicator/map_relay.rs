//! Asks peers for their maps, answers their requests, and relays the map for the manager leader.

use std::collections::BTreeMap;

use rushkv_types::change_log::Recipients;
use rushkv_types::control::{FromManager, ManagerReply};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameError, FrameKind, encode_frame, take_value};
use rushkv_types::{Address, Duration, MapDelta, Member};

use super::Replicator;
use crate::cluster::map_relay::{RelayFrame, RelayMessage};
use crate::protocol::messages::FrameHeader;

const REQUEST_INTERVAL: Duration = Duration::from_millis(25);
/// An unanswered request is repeated this much later, since each may make a peer encode and send the whole map.
const TIMEOUT_PER_PARTITION: Duration = Duration::from_micros(20);

impl Replicator {
    /// Asks the sender of `header` for its map, if that is later and no request is outstanding.
    pub(crate) fn fetch_map(&mut self, host: &mut dyn Host, header: &FrameHeader) {
        let (now, map) = (self.context.get_run_time(), &self.context.map);
        if header.map_revision > map.revision
            && now >= self.map_relay.next_request_at + self.map_relay.reply_timeout
            && map.stores.contains_key(&header.sender.store)
        {
            self.map_relay.next_request_at = now + REQUEST_INTERVAL;
            self.map_relay.reply_timeout = TIMEOUT_PER_PARTITION * map.get_partition_count();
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
        if matches!(message, RelayMessage::Delta(_)) {
            self.map_relay.reply_timeout = Duration::ZERO;
        }
        match message {
            _ if receiver != self.context.member || !map.stores.contains_key(&sender.store) => {}
            RelayMessage::Request { base_revision } => self.send_map_delta(host, sender, base_revision),
            RelayMessage::ForwarderQuery { base_revision }
                if self.context.manager.relay.can_offer(self.context.clock.now) =>
            {
                self.send_map_delta(host, sender, base_revision);
                self.send_relay_message(host, sender, RelayMessage::ForwarderOffer);
            }
            RelayMessage::ForwarderOffer => {
                self.context.manager.relay.record_offer(sender, self.context.clock.run_time)
            }
            RelayMessage::Proposals { map_revision, proposals } => {
                self.relay_proposals(host, sender, map_revision, proposals)
            }
            RelayMessage::Delta(delta) if delta.revision > map.revision => {
                self.context.count_event("replication_map_relayed");
                self.handle_map_delta(host, delta)?;
            }
            RelayMessage::ForwarderQuery { .. } | RelayMessage::Delta(_) => {}
        }
        Ok(())
    }

    /// Applies the `delta` of the manager `leader`, and then updates the recipients that it names.
    pub(crate) fn handle_manager_delta(
        &mut self,
        host: &mut dyn Host,
        leader: Address,
        delta: MapDelta,
    ) -> Result<(), FrameError> {
        let Recipients(recipients) = delta.extensions.get()?.unwrap_or_default();
        self.handle_map_delta(host, delta)?;
        let (map, mut frames) = (self.get_base_map(), BTreeMap::new());
        for (address, base_revision) in recipients.into_iter().filter(|recipient| recipient.1 < map.revision)
        {
            let frame = frames.entry(base_revision).or_insert_with(|| {
                host.count_event("replication_map_forwarded");
                let reply = ManagerReply::Map(self.context.log.map.changes.build_delta(map, base_revision));
                let message = FromManager { cluster: self.get_cluster(), sender: leader.clone(), reply };
                encode_frame(FrameKind::FromManager, &message)
            });
            host.send_frame(&address, FrameLane::Control, frame);
        }
        Ok(())
    }

    /// Sends `receiver` the changes after `base_revision`, if there are any.
    fn send_map_delta(&self, host: &mut dyn Host, receiver: Member, base_revision: u64) {
        if base_revision < self.context.map.revision {
            let delta = self.context.log.map.changes.build_delta(&self.context.map, base_revision);
            self.send_relay_message(host, receiver, RelayMessage::Delta(delta));
        }
    }

    pub(crate) fn send_relay_message(&self, host: &mut dyn Host, receiver: Member, message: RelayMessage) {
        let frame =
            encode_frame(FrameKind::MapRelay, &RelayFrame { sender: self.context.member, receiver, message });
        if let Some(record) = self.context.map.stores.get(&receiver.store) {
            host.send_frame(&record.info.peer_address, FrameLane::Control, &frame);
        }
    }
}
