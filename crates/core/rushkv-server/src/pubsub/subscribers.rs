//! The clients that subscribe at this server. Its hub reaches all servers through tunnels, including this one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rushkv_commands::Command;
use rushkv_commands::notifications::EventFlags;
use rushkv_commands::publications::CHANNEL_PERMISSION_ERROR;
use rushkv_pubsub::{Hub, HubCommand, OutputSink, Query, SubscriberId, Topic, TopicKind};
use rushkv_resp::native::Route;
use rushkv_session::matches_library;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, Slot, Version, compute_slot, get_partition};

use crate::Server;
use crate::executor::request::Origin;
use crate::forwarding::tunnel::{Tunnel, is_tunnel};
use crate::frontend::connection::{Barrier, Connection};
use crate::frontend::local::{CommandResult, Invocation};
use crate::frontend::reply_queue::ReplyQueue;
use crate::frontend::topology::split_address;

/// The time after its last subscriber for which the hub keeps its links.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest wait of `CONFIG SET notify-keyspace-events` for a primary that does not answer.
const FLAG_ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The bounds of the output of one turn. Each connection takes a system call.
const CONNECTIONS_PER_TURN: usize = 256;
const OUTPUT_BYTES_PER_TURN: usize = 1 << 20;
/// The output that one connection takes at a time, with and without spare memory. It is a copy, which a stalled client keeps.
const BATCH_BYTES: usize = 512 << 10;
const LOW_MEMORY_BATCH_BYTES: usize = 4 << 10;

/// The hub of a server.
pub(crate) struct LocalHub {
    pub hub: Hub,
    /// The links of `hub`.
    pub tunnels: BTreeMap<ConnectionId, Tunnel>,
    pub next_probe_at: Instant,
    /// The connections that have further output in the hub, and those among them whose sockets are full.
    unfinished: VecDeque<ConnectionId>,
    blocked: BTreeSet<ConnectionId>,
    /// The connections whose output waits for their replies. See [`rushkv_session::Session::must_hold_messages`].
    held: BTreeSet<ConnectionId>,
    /// The deadline and the reply of each change of the event flags that the primaries have not acknowledged.
    flag_changes: VecDeque<(Instant, Origin)>,
    last_used_at: Instant,
    /// Whether a primary may have changed since the last turn.
    pub has_map_change: bool,
}

impl LocalHub {
    pub(super) fn remove_subscriber(&mut self, id: ConnectionId, subscriber: SubscriberId) {
        self.hub.remove_subscriber(subscriber);
        self.blocked.remove(&id);
    }
}

/// A push may pass the replies that are not ready.
impl OutputSink for ReplyQueue {
    #[inline]
    fn copy_bytes(&mut self, bytes: &[u8]) {
        self.get_unordered_buffer().extend_from_slice(bytes);
    }

    fn share_bytes(&mut self, bytes: Arc<Vec<u8>>, charged_bytes: usize) {
        ReplyQueue::share_bytes(self, bytes, charged_bytes);
    }
}

/// Runs a command that subscribes or unsubscribes, or `PUBSUB`.
pub(crate) fn run_hub_command(
    server: &mut Server,
    call: &mut Invocation<'_>,
    command: HubCommand,
) -> CommandResult {
    server.check_pubsub()?;
    match &command {
        HubCommand::Query(query) => {
            write_query_reply(server, call, query);
            return Ok(());
        }
        HubCommand::Subscribe(kind, names) => {
            let key_prefixes = server.get_key_prefixes(call.caller.identity);
            if !names.iter().all(|name| kind.is_permitted(key_prefixes, name)) {
                return Err(CHANNEL_PERMISSION_ERROR.into());
            }
            if *kind == TopicKind::ShardChannel && follows_primary(server.get_caller(call)) {
                server.check_shard_primary(compute_slot(&names[0]))?;
            }
        }
        HubCommand::Unsubscribe(..) | HubCommand::UnsubscribeAll(_) => {}
    }
    let reply_timeout = server.compute_reply_timeout(call.connection);
    let local_hub = server.pubsub.local_hub.get_or_insert_with(|| {
        let own_address = &server.settings.replication.info.client_address;
        Box::new(LocalHub {
            hub: Hub::new([own_address], server.settings.client_buffer_bytes / 2),
            tunnels: BTreeMap::new(),
            next_probe_at: server.now,
            unfinished: VecDeque::new(),
            blocked: BTreeSet::new(),
            held: BTreeSet::new(),
            flag_changes: VecDeque::new(),
            last_used_at: server.now,
            has_map_change: false,
        })
    });
    let connection = server.clients.modify_connection(call.connection).expect("the caller is connected");
    connection.session.push_hub_command(&mut local_hub.hub, command, server.now, reply_timeout);
    // The reservation makes the connection wait for the hub as for any unanswered request.
    connection.hub_reservation.get_or_insert_with(|| connection.output.reserve_reply());
    Ok(())
}

/// Cluster libraries add up the replies of all nodes. So a server reports its own clients, and those of proxies for the topics that it leads.
fn write_query_reply(server: &Server, call: &mut Invocation<'_>, query: &Query) {
    let (key_prefixes, mut answers) = (server.get_key_prefixes(call.caller.identity), Vec::new());
    if !call.host.is_replica_port(call.connection) {
        let is_selected =
            |topic: &Topic, id| !is_tunnel(id) && topic.kind.is_permitted(key_prefixes, &topic.name);
        answers.push(server.search_registry(query, true, is_selected));
        answers
            .extend(server.pubsub.local_hub.iter().map(|local| local.hub.answer_query(query, key_prefixes)));
    }
    query.write_reply(answers, &mut call.writer);
}

/// Returns whether the library subscribes to its sharded channels again at each new primary, and leaves it to the former one to end them.
fn follows_primary(connection: &Connection) -> bool {
    matches_library(&connection.session.library_name, &["ioredis"])
}

/// Omits the commands that the hub has.
fn has_unanswered_requests(connection: &Connection) -> bool {
    connection.output.get_reservation_count() > usize::from(connection.hub_reservation.is_some())
}

impl Server {
    /// Returns the redirect for `slot`, unless the map names this server as its primary.
    fn check_shard_primary(&self, slot: Slot) -> CommandResult {
        let map = self.replicator.get_map();
        match Route::from_map(map, get_partition(slot, map.get_partition_count())) {
            Some(route) if route.address != self.settings.replication.info.client_address => {
                let (host, port) = split_address(route.address);
                Err(format!("MOVED {slot} {host}:{port}").into())
            }
            _ => Ok(()),
        }
    }

    /// Returns the connections that would get messages twice, because they [follow](follows_primary) a primary that has moved.
    fn list_moved_subscribers(&self, hub: &Hub) -> BTreeSet<ConnectionId> {
        let is_moved = |(_, connection): &(_, &Connection)| {
            let subscriber = connection.session.subscriber.filter(|_| follows_primary(connection));
            subscriber.is_some_and(|each| {
                hub.has_shard_channel(each.id, |slot| self.check_shard_primary(slot).is_err())
            })
        };
        self.clients.iter_connections().filter(is_moved).map(|(id, _)| id).collect()
    }

    /// Returns whether a connection with held output has got all its replies.
    pub(super) fn has_releasable_output(&self) -> bool {
        let is_answered = |&id| !self.clients.get_connection(id).is_some_and(has_unanswered_requests);
        self.pubsub.local_hub.as_ref().is_some_and(|local_hub| local_hub.held.iter().any(is_answered))
    }

    /// See [`rushkv_session::Session::must_await_pubsub`].
    pub(crate) fn must_await_pubsub(&mut self, id: ConnectionId, command: Command<'_>) -> bool {
        let connection = self.clients.modify_connection(id).expect("the caller is connected");
        // The output of the hub would pass a reply that waits behind its reservation.
        let has_unanswered_requests =
            has_unanswered_requests(connection) || connection.output.get_delayed_bytes() > 0;
        connection
            .session
            .must_await_pubsub(command, has_unanswered_requests, |script| self.scripts.may_publish(script))
    }

    /// Runs `CONFIG SET notify-keyspace-events`. The reply waits until the primaries have `event_flags`, so that later writes have events.
    pub(crate) fn set_event_flags(&mut self, call: &mut Invocation<'_>, event_flags: EventFlags) {
        self.settings.event_flags = event_flags;
        if self.pubsub.local_hub.as_ref().is_none_or(|local_hub| local_hub.hub.get_subscriber_count() == 0) {
            return call.writer.write_ok();
        }
        let origin = self.defer_reply(Origin::new_ordered(call.connection));
        self.get_caller(call).barrier = Barrier::EarlierReplies;
        let local_hub = self.pubsub.local_hub.as_mut().expect("the hub has a subscriber");
        local_hub.flag_changes.push_back((self.now + FLAG_ACKNOWLEDGMENT_TIMEOUT, origin));
    }

    /// Answers the changes of the event flags that are acknowledged or overdue, and returns the deadline of the next one.
    fn finish_flag_changes(
        &mut self,
        host: &mut dyn Host,
        LocalHub { hub, flag_changes, .. }: &mut LocalHub,
    ) -> Instant {
        while let Some((_, origin)) =
            flag_changes.pop_front_if(|(deadline, _)| *deadline <= self.now || hub.is_acknowledged())
        {
            self.send_reply(host, origin, Version::NONE, b"+OK\r\n");
        }
        flag_changes.front().map_or(Instant::NEVER, |&(deadline, _)| deadline)
    }

    /// Ends the subscriptions of the connection `id`, which has no unanswered command.
    pub(crate) fn end_subscriptions(&mut self, id: ConnectionId) {
        if let Some((local_hub, connection)) =
            self.pubsub.local_hub.as_mut().zip(self.clients.modify_connection(id))
        {
            connection.session.leave_hub(&mut local_hub.hub);
        }
    }

    /// Runs the hub, moves its output to the connections, and returns the time by which it must be called again.
    pub(super) fn advance_local_hub(&mut self, host: &mut dyn Host) -> Instant {
        let Some(mut local_hub) = self.pubsub.local_hub.take() else { return Instant::NEVER };
        if local_hub.hub.get_subscriber_count() > 0 || !local_hub.flag_changes.is_empty() {
            local_hub.last_used_at = self.now;
        } else if self.now - local_hub.last_used_at >= IDLE_TIMEOUT {
            local_hub.tunnels.values().for_each(|tunnel| tunnel.close_tunnel(host));
            return Instant::NEVER;
        }
        local_hub.hub.set_event_flags(self.settings.event_flags);
        let deadline = self.advance_hub_tunnels(host, &mut local_hub);
        let deadline = deadline.min(self.finish_flag_changes(host, &mut local_hub));
        while let Some(id) = local_hub.hub.pop_evicted() {
            host.count_event("server_subscriber_evicted");
            self.clients.close_connection(host, id);
        }
        if std::mem::take(&mut local_hub.has_map_change) {
            self.list_moved_subscribers(&local_hub.hub)
                .into_iter()
                .for_each(|id| self.clients.close_connection(host, id));
        }
        let has_more_output = self.move_hub_output(&mut local_hub);
        self.pubsub.local_hub = Some(local_hub);
        if has_more_output { self.now } else { deadline }
    }

    /// Returns whether more output could be moved at once.
    fn move_hub_output(&mut self, LocalHub { hub, unfinished, blocked, held, .. }: &mut LocalHub) -> bool {
        unfinished.extend(
            held.extract_if(.., |&id| !self.clients.get_connection(id).is_some_and(has_unanswered_requests)),
        );
        if !blocked.is_empty() {
            unfinished.extend(self.clients.get_modified_connections().iter().filter(|id| blocked.remove(id)));
        }
        let (mut unfinished_count, mut moved_bytes) = (unfinished.len(), 0);
        for index in 0..CONNECTIONS_PER_TURN {
            // New output and backlogs alternate, so that neither delays the other.
            let new_id = if index % 2 == 0 || unfinished_count == 0 { hub.pop_ready() } else { None };
            let Some(id) = new_id.or_else(|| {
                unfinished_count = unfinished_count.checked_sub(1)?;
                unfinished.pop_front()
            }) else {
                return !unfinished.is_empty();
            };
            let has_memory = self.clients.has_spare_memory_after(moved_bytes);
            let Some(connection) = self.clients.modify_connection(id) else { continue };
            if connection.session.must_hold_messages(has_unanswered_requests(connection)) {
                held.insert(id);
                continue;
            } else if connection.is_write_blocked {
                blocked.insert(id);
                continue;
            }
            let former_bytes = connection.output.get_sendable_bytes();
            let max_bytes =
                if has_memory { BATCH_BYTES } else { LOW_MEMORY_BATCH_BYTES }.saturating_sub(former_bytes);
            if connection.session.take_hub_output(hub, max_bytes, &mut connection.output) {
                unfinished.push_back(id);
            }
            connection.unsent_message_bytes += connection.output.get_sendable_bytes() - former_bytes;
            let has_pending_reply = connection.session.has_pending_hub_reply();
            if let Some(index) = connection.hub_reservation.take_if(|_| !has_pending_reply) {
                connection.output.fill_reservation(index, &[]);
            }
            moved_bytes += connection.output.get_sendable_bytes() - former_bytes;
            if moved_bytes >= OUTPUT_BYTES_PER_TURN {
                break;
            }
        }
        true
    }
}
