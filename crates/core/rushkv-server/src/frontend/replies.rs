//! The delivery of replies, redirects and route changes in either protocol.

use rushkv_resp::{Protocol, ReplyWriter, native};
use rushkv_session::ReplyMode;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{PartitionId, Slot, Version};

use crate::Server;
use crate::executor::request::{Destination, Origin, Request, RequestHeader, WatchRole};
use crate::frontend::topology::split_address;

impl Server {
    /// Fixes the position of a reply that will be sent later, and returns the origin to send it to.
    #[inline]
    pub(crate) fn defer_reply(&mut self, mut origin: Origin) -> Origin {
        if origin.destination == Destination::Next
            && let Some(connection) = self.clients.modify_connection(origin.connection)
        {
            origin.destination = Destination::Reserved(connection.output.reserve_reply());
        }
        origin
    }

    /// Sends one RESP reply. `version` is that of the request's log entry, or 0.
    #[inline]
    pub(crate) fn send_reply(&mut self, host: &mut dyn Host, origin: Origin, version: Version, reply: &[u8]) {
        self.monitor.finish_request(origin);
        let Some(connection) = self.clients.modify_connection(origin.connection) else { return };
        match origin.destination {
            Destination::Next => connection.output.push_reply(reply),
            Destination::Reserved(index) => connection.output.fill_reservation(index, reply),
            Destination::Tag(tag) => {
                native::write_reply(connection.output.get_unordered_buffer(), tag, version, reply)
            }
            Destination::Peer(request_id) => self.answer_forwarded_scan(host, request_id, reply),
            Destination::Return(id) => self.finish_item_return(host, id, reply),
            Destination::Relay(slot) => self.finish_relay(host, slot, reply),
            Destination::Expiry => self.pubsub.expiry_timers.pending_count -= 1,
            Destination::Task => self.handle_task_reply(host, origin.connection, reply),
        }
    }

    /// Like [`Self::send_reply`], but takes the buffer instead of copying it, unless an earlier reply is not ready.
    #[cold]
    pub(crate) fn send_large_reply(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        version: Version,
        reply: Vec<u8>,
    ) {
        let Some(connection) = self.clients.modify_connection(origin.connection) else { return };
        let output = &mut connection.output;
        match origin.destination {
            _ if output.reply_mode != ReplyMode::On => return self.send_reply(host, origin, version, &reply),
            Destination::Next if output.get_reservation_count() == 0 => output.adopt_reply(reply),
            Destination::Reserved(index) if output.is_first_reservation(index) => {
                output.adopt_reply(reply);
                output.fill_reservation(index, &[]);
            }
            Destination::Tag(tag) => {
                native::write_reply_header(output.get_unordered_buffer(), tag, version, reply.len());
                output.adopt_reply(reply);
            }
            _ => return self.send_reply(host, origin, version, &reply),
        }
        self.monitor.finish_request(origin);
    }

    /// Sends an error reply. `message` starts with its code.
    #[cold]
    pub(crate) fn send_error(&mut self, host: &mut dyn Host, origin: Origin, message: impl AsRef<[u8]>) {
        let mut reply = Vec::new();
        ReplyWriter::new(&mut reply, Protocol::Resp2).write_error(message);
        self.send_reply(host, origin, Version::NONE, &reply);
    }

    /// Refuses a request that has had no effect and never will. `reason` completes "partition 7 ...".
    #[cold]
    pub(crate) fn refuse_request(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        reason: &str,
    ) {
        if self.decline_read(host, origin, native::DeclineReason::Overloaded) {
            return;
        }
        if self.refuse_watched_request(host, origin, partition, reason) {
            self.counters.refusals += 1;
            return;
        }
        // A library would repeat the request behind a later write of its pipeline, which may still be applied.
        let precedes_write = self.waiting.get_predecessors(origin, partition).has_following_write;
        let is_retryable = !precedes_write && !self.follows_applied_write(origin);
        self.send_refusal(host, origin, partition, reason, is_retryable);
    }

    /// Sends the error of [`Self::refuse_request`]. Libraries repeat the request only if `is_retryable`.
    pub(crate) fn send_refusal(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        reason: &str,
        is_retryable: bool,
    ) {
        self.counters.refusals += 1;
        let code = if is_retryable { self.choose_error_code(host, origin, "TRYAGAIN") } else { "TIMEDOUT" };
        if code == "TRYAGAIN" {
            self.record_rejection(origin, true);
        }
        self.send_error(
            host,
            origin,
            format!("{code} partition {partition} {reason}; the request was not applied"),
        );
    }

    /// Returns the error for `request` if it may add data and a member has a full disk. Clients do not retry it.
    #[inline]
    pub(crate) fn describe_full_disk(&mut self, request: &Request<'_>) -> Option<String> {
        let partition = request.header.partition;
        let store = self.replicator.find_full_member(partition)?;
        request.commands.iter().any(|command| command.may_add_data()).then(|| {
            let record = self.replicator.get_map().stores.get(&store);
            let address = record.map_or("a member", |record| &record.info.client_address);
            format!(
                "OOM the disk of {address} is full, so partition {partition} only reads and deletes; the request was not applied"
            )
        })
    }

    /// Refuses `request` because of a full disk if that needs no data, and returns whether it did. The execution
    /// decides for a request that may have a stored reply, and for one with a ticket, which may have logged fragments.
    #[inline]
    pub(crate) fn refuse_new_data(&mut self, host: &mut dyn Host, request: &Request<'_>) -> bool {
        let RequestHeader { origin, ticket, envelope, .. } = request.header;
        let Some(message) = self.describe_full_disk(request) else { return false };
        if ticket.is_some() || envelope.is_some() || request.commands.iter().any(|command| command.is_once())
        {
            return false;
        }
        host.count_event("server_full_disk_refusal");
        self.send_error(host, origin, message);
        true
    }

    /// Sends the client to the primary in the map. The request has had no effect and never will.
    #[cold]
    pub(crate) fn redirect_request(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        slot: Slot,
    ) {
        if self.follows_applied_write(origin) {
            self.record_rejection(origin, false);
            return self.refuse_request(host, origin, partition, "changed its primary");
        }
        let own_address = &self.settings.replication.info.client_address;
        let route = native::Route::from_map(self.replicator.get_map(), partition);
        // Addresses are compared, because the map may name an earlier store of this address as the primary.
        let Some(route) = route.filter(|route| {
            route.address != own_address
                && origin.watch_role == WatchRole::None
                && !self.is_late(host, origin)
        }) else {
            return self.refuse_request(host, origin, partition, "changed its primary");
        };
        self.counters.redirects += 1;
        if let Destination::Tag(tag) = origin.destination {
            self.monitor.finish_request(origin);
            if let Some(connection) = self.clients.modify_connection(origin.connection) {
                native::write_redirect(connection.output.get_unordered_buffer(), tag, route);
            }
        } else {
            let (primary_host, port) = split_address(route.address);
            let message = format!("MOVED {slot} {primary_host}:{port}");
            self.record_rejection(origin, true);
            self.send_error(host, origin, message);
        }
    }

    /// Sends the routes of `partitions` to the native connection `id`.
    pub(crate) fn send_routes(
        &mut self,
        id: ConnectionId,
        partitions: impl IntoIterator<Item = PartitionId>,
    ) {
        if let Some(connection) = self.clients.modify_connection(id) {
            native::write_map_routes(
                connection.output.get_unordered_buffer(),
                self.replicator.get_map(),
                partitions,
            );
        }
    }

    /// Sends the members of `partitions` to those of `connections` that have subscribed to members.
    pub(crate) fn publish_members(
        &mut self,
        connections: impl IntoIterator<Item = ConnectionId>,
        partitions: impl Iterator<Item = PartitionId> + Clone,
    ) {
        let (map, mut frame) = (self.replicator.get_map(), Vec::new());
        for id in connections {
            let connection =
                self.clients.modify_connection(id).filter(|connection| connection.receives_members);
            let Some(connection) = connection else { continue };
            if frame.is_empty() {
                let members =
                    partitions.clone().filter_map(|partition| native::Members::from_map(map, partition));
                native::write_members(&mut frame, members);
            }
            connection.output.get_unordered_buffer().extend_from_slice(&frame);
        }
    }

    /// Updates the topology replies from the map, and pushes the changed routes to the subscribers.
    pub(crate) fn publish_routes(&mut self, change: &rushkv_types::change_log::MapChange) {
        let changed_partitions = self.topology.update_routes(self.replicator.get_map(), change);
        if changed_partitions.is_empty() || self.clients.subscribers.is_empty() {
            return;
        }
        let mut frame = Vec::new();
        native::write_map_routes(&mut frame, self.replicator.get_map(), changed_partitions);
        for id in self.clients.subscribers.clone() {
            let connection = self.clients.modify_connection(id).expect("a subscriber is connected");
            connection.output.get_unordered_buffer().extend_from_slice(&frame);
        }
    }
}
