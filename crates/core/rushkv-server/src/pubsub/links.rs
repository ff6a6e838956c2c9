//! The server's end of a link: it registers topics, and sends messages and the changes of the map.

use std::collections::BTreeSet;
use std::sync::Arc;

use rushkv_commands::notifications::EventFlags;
use rushkv_pubsub::{
    Answer, Delivery, LinkRequest, LinkUpdate, MAX_BACKLOG_BYTES, PlacementUpdate, Query,
    SHARED_PAYLOAD_BYTES, Topic, encode_refusal,
};
use rushkv_store::Mode;
use rushkv_types::change_log::MapChange;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Instant, PartitionId, get_partition};

use super::PubSub;
use crate::Server;
use crate::forwarding::tunnel::is_tunnel;
use crate::frontend::local::{CommandResult, Invocation};

/// Runs `RKV.LINK`.
pub(crate) fn run_link(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let LinkRequest { known_revision, event_flags, counts, queries } =
        LinkRequest::decode_argument(call.arguments[1])
            .ok_or("ERR the argument is no request of a pub/sub link; use SUBSCRIBE")?;
    server.check_pubsub()?;
    let (id, map) = (call.connection, server.replicator.get_map());
    server.pubsub.link_revisions.entry(id).or_insert_with(|| {
        if known_revision < map.revision {
            let placement = PlacementUpdate::from_map(map, PartitionId::iter_all(map.get_partition_count()));
            call.writer.write_raw(&LinkUpdate::Placement(placement).encode_reply());
        }
        known_revision.max(map.revision)
    });
    let key_prefixes = server.get_key_prefixes(call.caller.identity).to_vec();
    let is_permitted = |topic: &Topic| topic.kind.is_permitted(&key_prefixes, &topic.name);
    let mut registry = server.pubsub.registry.lock_registry();
    let counts = counts.into_iter().map(|(topic, count)| {
        let permitted_count = if is_permitted(&topic) { count } else { 0 };
        (topic, permitted_count)
    });
    let refused_indexes =
        registry.update_link(id, event_flags, counts, server.settings.client_buffer_bytes / 2);
    server.pubsub.receives_events = registry.has_notified_link();
    drop(registry);
    server.get_caller(call).is_pubsub_link = true;
    if !refused_indexes.is_empty() {
        call.host.count_event("server_subscription_refused");
        call.writer.write_raw(encode_refusal(&refused_indexes).as_bytes());
    }
    // A proxy finds the active cluster first, so that its subscribers can subscribe again at once.
    if is_tunnel(id) {
        let is_inactive =
            |id: &PartitionId| matches!(server.store.get_mode(*id), Mode::Inactive | Mode::Reset);
        let partitions: BTreeSet<_> =
            server.promoted_partitions.iter().copied().filter(is_inactive).collect();
        if !partitions.is_empty() {
            call.writer.write_raw(&LinkUpdate::InactivePartitions(partitions).encode_reply());
        }
    }
    let answer_query = |(query_id, query)| {
        // A backup may not have seen the end of a subscription yet.
        let needs_primary = matches!(query, Query::ListChannels(..));
        (query_id, server.search_registry(&query, needs_primary, |topic, _| is_permitted(topic)))
    };
    let answers = queries.into_iter().map(answer_query).collect();
    call.writer.write_raw(&LinkUpdate::Acknowledgment { key_prefixes, answers }.encode_reply());
    Ok(())
}

impl PubSub {
    pub(super) fn close_link(&mut self, id: ConnectionId) {
        if self.link_revisions.remove(&id).is_some() {
            let mut registry = self.registry.lock_registry();
            registry.close_link(id);
            self.receives_events = registry.has_notified_link();
        }
    }

    /// Records a `change` of a map with `partition_count` partitions.
    #[inline]
    pub(crate) fn record_map_change(&mut self, change: &MapChange, partition_count: u32) {
        if let Some(local_hub) = &mut self.local_hub {
            local_hub.has_map_change |= !change.partitions.is_empty();
        }
        if self.link_revisions.is_empty() {
            return;
        }
        match change.readdressed_stores.is_empty() {
            true => self.changed_partitions.extend(&change.partitions),
            false => self.changed_partitions.extend(PartitionId::iter_all(partition_count)),
        }
    }
}

impl Server {
    /// Answers `query` from the registrations that `is_selected` accepts. With `needs_primary`, only one server counts each topic.
    pub(super) fn search_registry(
        &self,
        query: &Query,
        needs_primary: bool,
        is_selected: impl Fn(&Topic, ConnectionId) -> bool,
    ) -> Answer {
        let partition_count = self.replicator.get_map().get_partition_count();
        let is_led = |topic: &Topic| {
            self.is_map_primary(get_partition(topic.compute_slot().unwrap_or(0), partition_count))
        };
        let registry = self.pubsub.registry.lock_registry();
        registry.answer_query(query, |topic, id| is_selected(topic, id) && (!needs_primary || is_led(topic)))
    }

    /// Sends the changes of the map, removes the registrations of closed links, and returns the time of the next work.
    pub(super) fn advance_links(&mut self) -> Instant {
        if !self.pubsub.changed_partitions.is_empty() {
            let (map, partitions) =
                (self.replicator.get_map(), std::mem::take(&mut self.pubsub.changed_partitions));
            let update =
                LinkUpdate::Placement(PlacementUpdate::from_map(map, partitions.into_iter())).encode_reply();
            for (&id, _) in
                self.pubsub.link_revisions.iter().filter(|(_, revision)| **revision < map.revision)
            {
                if let Some(connection) = self.clients.modify_connection(id) {
                    connection.output.push_reply(&update);
                }
            }
        }
        if self.pubsub.registry.lock_registry().remove_closed_registrations() {
            self.now
        } else {
            Instant::NEVER
        }
    }

    /// Sends `delivery` on each link that has a matching topic and all `event_flags`.
    pub(super) fn send_delivery(
        &mut self,
        host: &mut dyn Host,
        delivery: Delivery<'_>,
        event_flags: EventFlags,
    ) {
        let ids =
            self.pubsub.registry.lock_registry().find_links(delivery.kind, delivery.channel, event_flags);
        if ids.is_empty() {
            return;
        }
        let update = Arc::new(LinkUpdate::Message(delivery).encode_reply());
        self.turn.reply_bytes += update.len() * ids.len();
        let is_memory_exceeded = self.clients.memory.total.is_exceeded();
        for &id in &ids {
            let Some(connection) = self.clients.modify_connection(id) else { continue };
            if connection.output.get_sendable_bytes() + update.len() > MAX_BACKLOG_BYTES
                || is_memory_exceeded && connection.is_write_blocked
            {
                let link = &connection.description.address;
                tracing::warn!(
                    link,
                    "a pub/sub link is too slow; ending it, which disconnects its subscribers"
                );
                host.count_event("server_pubsub_link_overflow");
                // The hub closes the link after this error. A close without it would look like a failure, which subscribers outlast.
                connection.output.push_reply(b"-ERR the pub/sub link has exceeded its backlog\r\n");
                self.pubsub.close_link(id);
                continue;
            }
            connection.unsent_message_bytes += update.len();
            if update.len() < SHARED_PAYLOAD_BYTES {
                connection.output.get_unordered_buffer().extend_from_slice(&update);
            } else {
                connection.output.share_bytes(update.clone(), update.len() / ids.len());
            }
        }
    }
}
