//! Releases the messages of a request once it has taken effect, in the order of its partition.
//!
//! A message for a channel of another partition is *relayed*: the server publishes it there like a client. The reply waits for
//! that, so that the next message of the publisher cannot overtake it. Each slot has at most one relay in progress.
//!
//! Messages are not in the log, so a successor that commits their request cannot release them. A planned change of primary
//! therefore waits for the unreleased ones, and no request that may publish starts meanwhile. If it proceeds without them,
//! their subscribers are disconnected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_commands::Command;
use rushkv_commands::notifications::EventFlags;
use rushkv_commands::publications::{ChannelKind, MAX_CHANNEL_BYTES, Message, Publication, find_routing_key};
use rushkv_pubsub::{Delivery, LinkUpdate};
use rushkv_replication::TransactionToken;
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Epoch, Instant, PartitionId, Slot, Version, compute_slot, get_partition};

use crate::Server;
use crate::executor::commits::Dependency;
use crate::executor::request::{Destination, Operation, Origin, Request, WatchRole};
use crate::executor::waiting::Wait;

/// The longest wait of a reply for its relays. The request has taken effect, and its client must not time out.
const HOLD_TIMEOUT: Duration = Duration::from_millis(500);
/// The memory of the messages that wait for a relay, from which requests that may add to them wait.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The size of a relay from which it takes no further message.
const RELAY_BYTES: usize = 128 << 10;
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// The publications of one request or sweep.
pub(crate) struct PendingPublications {
    /// The epoch of the primary that has executed it.
    epoch: Epoch,
    publications: Vec<Publication>,
    pub memory_bytes: usize,
    /// Delays a planned change of primary until the release.
    _token: Option<TransactionToken>,
}

/// Identifies the relayed messages of one request.
pub(crate) struct ReplyHold {
    reply_id: u64,
    message_count: usize,
}

struct HeldReply {
    origin: Origin,
    version: Version,
    bytes: Vec<u8>,
    /// The number of its messages that have not been relayed.
    message_count: usize,
    deadline: Instant,
}

/// The messages for the channels of one slot, each with the id of its reply.
#[derive(Default)]
struct RelayQueue {
    messages: VecDeque<(Message, u64)>,
    /// The ids of the replies of the messages of the relay in progress.
    sent_ids: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Releases {
    queues: BTreeMap<Slot, RelayQueue>,
    /// The slots that have messages and no relay in progress.
    pub due_slots: Vec<Slot>,
    queued_bytes: usize,
    held_replies: BTreeMap<u64, HeldReply>,
    last_reply_id: u64,
    /// The notifications of the uncommitted entries of the expiry sweep.
    sweeps: BTreeMap<(PartitionId, Version), PendingPublications>,
}

fn compute_channel_slot(channel: &[u8]) -> Slot {
    compute_slot(find_routing_key(channel).unwrap_or(channel))
}

fn compute_memory_bytes(message: &Message) -> usize {
    MESSAGE_OVERHEAD_BYTES + message.channel.len() + message.payload.len()
}

impl Server {
    #[cold]
    fn take_publications(&mut self, partition: PartitionId) -> PendingPublications {
        self.pubsub.is_used = true;
        let publications = self.store.take_publications();
        let memory_bytes = publications.iter().map(Publication::get_memory_bytes).sum();
        let (epoch, _token) =
            (self.get_primary_epoch(partition), self.replicator.begin_publication(partition));
        PendingPublications { epoch, publications, memory_bytes, _token }
    }

    /// Returns whether the write `request` may publish, and must wait for the relays or a planned change of primary. That change waits for
    /// the transactions with watches, so those continue.
    #[inline]
    pub(crate) fn must_pause_publisher(&self, Request { header, commands, .. }: &Request<'_>) -> bool {
        let may_publish = |command: &Command<'_>| {
            command.get_script_command().is_some() || command.iter_channels().next().is_some()
        };
        let is_changing = !self.pubsub.link_revisions.is_empty()
            && self.replicator.begin_publication(header.partition).is_none()
            && header.origin.watch_role == WatchRole::None
            && (self.pubsub.receives_events || commands.iter().any(may_publish));
        let is_relay_full = self.pubsub.releases.queued_bytes >= MAX_QUEUED_BYTES
            && commands.iter().any(|command| self.may_relay(*command, header.partition));
        (is_changing || is_relay_full) && !header.has_long_work()
    }

    /// Returns whether `command` may publish to a channel outside of `partition`. A relay never does, so it never waits for itself.
    #[cold]
    fn may_relay(&self, command: Command<'_>, partition: PartitionId) -> bool {
        let partition_count = self.replicator.get_map().get_partition_count();
        command.get_script_command().is_some_and(|script| self.scripts.may_publish(script))
            || command
                .iter_channels()
                .any(|channel| get_partition(compute_channel_slot(channel), partition_count) != partition)
    }

    /// Adds the publications of the request that has just executed to its reply, which is the last that waits in `partition`.
    #[inline]
    pub(crate) fn defer_publications(&mut self, partition: PartitionId) {
        if self.store.has_publications() {
            let publications = self.take_publications(partition);
            self.attach_publications(partition, publications);
        }
    }

    /// Returns whether the `request` that has just executed has published without reading any data, and so needs no confirmation.
    /// Like any write it has had a recent lease. A hub drops the messages of a primary whose successor it has heard.
    #[inline]
    pub(crate) fn is_only_publication(&self, Request { header, commands, .. }: &Request<'_>) -> bool {
        self.store.has_publications()
            && header.operation == Operation::Command
            && matches!(commands[0].spec.name, "publish" | "spublish" | "rkv.publish")
    }

    /// Finishes a `request` that has published and has logged nothing. Its messages follow those of the uncommitted writes.
    #[cold]
    pub(crate) fn finish_publishing_request(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        commit_dependency: Option<Version>,
        reply: &[u8],
    ) -> Option<Wait> {
        let version = self.store.get_reply_version();
        match commit_dependency.max(self.uncommitted.find_last_version(header.partition)) {
            Some(dependency) => {
                self.await_commit(request, Dependency::OtherEntry(dependency), version, reply.into());
                self.defer_publications(header.partition);
            }
            None => {
                let publications = self.take_publications(header.partition);
                match self.release_publications(host, header.partition, Version::NONE, &publications) {
                    Some(hold) => self.hold_reply(hold, header.origin, version, reply),
                    None => self.send_reply(host, header.origin, version, reply),
                }
            }
        }
        None
    }

    /// Keeps the notifications of the sweep that has just been logged at `version`.
    pub(crate) fn defer_sweep_events(&mut self, partition: PartitionId, version: Version) {
        if self.store.has_publications() {
            let publications = self.take_publications(partition);
            self.pubsub.releases.sweeps.insert((partition, version), publications);
        }
    }

    /// Makes the hubs disconnect the subscribers that may miss an unreleased message of `partition`, which this server gives up.
    pub(crate) fn abandon_publications(&mut self, host: &mut dyn Host, partition: PartitionId) {
        let partition_count = self.replicator.get_map().get_partition_count();
        let sweeps =
            self.pubsub.releases.sweeps.range((partition, Version::NONE)..=(partition, Version::MAX));
        let pending = self.uncommitted.iter_publications(partition).chain(sweeps.map(|(_, each)| each));
        let find_partition = |publication: &Publication| match publication {
            Publication::Deadline(..) => None,
            Publication::Message(Message { kind: ChannelKind::Classic, channel, .. }) => {
                Some(get_partition(compute_channel_slot(channel), partition_count))
            }
            Publication::Message(_) | Publication::Event(_) => Some(partition),
        };
        let partitions: BTreeSet<_> =
            pending.flat_map(|each| &each.publications).filter_map(find_partition).collect();
        if partitions.is_empty() {
            return;
        }
        host.count_event("server_pubsub_messages_abandoned");
        let update = LinkUpdate::InactivePartitions(partitions).encode_reply();
        for &id in self.pubsub.link_revisions.keys() {
            if let Some(connection) = self.clients.modify_connection(id) {
                connection.output.get_unordered_buffer().extend_from_slice(&update);
            }
        }
    }

    /// Drops the notifications of the uncommitted sweeps of a demoted partition.
    pub(crate) fn discard_sweep_events(&mut self, partition: PartitionId) {
        self.pubsub.releases.sweeps.retain(|(other_partition, _), _| *other_partition != partition);
    }

    /// Sends the notifications of the sweeps of `partition` up to the committed `version`.
    #[inline]
    pub(crate) fn release_sweep_events(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        version: Version,
    ) {
        if self.pubsub.releases.sweeps.is_empty() {
            return;
        }
        let sweeps = self
            .pubsub
            .releases
            .sweeps
            .extract_if((partition, Version::NONE)..=(partition, version), |_, _| true);
        for (_, publications) in sweeps.collect::<Vec<_>>() {
            self.send_publications(host, partition, &publications, 0);
        }
    }

    /// Sends the `publications` of a request that has taken effect at `version`. If some are relayed, its reply must be passed to
    /// [`Self::hold_reply`] with the result.
    #[cold]
    pub(crate) fn release_publications(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        version: Version,
        publications: &PendingPublications,
    ) -> Option<ReplyHold> {
        self.release_sweep_events(host, partition, version);
        self.pubsub.releases.last_reply_id += 1;
        let reply_id = self.pubsub.releases.last_reply_id;
        let message_count = self.send_publications(host, partition, publications, reply_id);
        (message_count > 0).then_some(ReplyHold { reply_id, message_count })
    }

    /// Sends `reply` once its messages have been relayed.
    pub(crate) fn hold_reply(&mut self, hold: ReplyHold, origin: Origin, version: Version, reply: &[u8]) {
        let ReplyHold { reply_id, message_count } = hold;
        let (origin, deadline) = (self.defer_reply(origin), self.now + HOLD_TIMEOUT);
        if let Some(connection) = self.clients.modify_connection(origin.connection) {
            connection.uncommitted_reply_bytes += size_of::<HeldReply>() + reply.len();
        }
        let held_reply = HeldReply { origin, version, bytes: reply.to_vec(), message_count, deadline };
        self.pubsub.releases.held_replies.insert(reply_id, held_reply);
    }

    /// Sends what belongs to `partition` on the links. Queues the other messages for `reply_id`, and returns their number.
    fn send_publications(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        PendingPublications { epoch, publications, .. }: &PendingPublications,
        reply_id: u64,
    ) -> usize {
        let (partition_count, mut relayed_count) = (self.replicator.get_map().get_partition_count(), 0);
        let template =
            Delivery { partition, epoch: *epoch, kind: ChannelKind::Classic, channel: &[], payload: &[] };
        for publication in publications {
            match publication {
                Publication::Deadline(key, deadline) => {
                    self.pubsub.expiry_timers.set_deadline(key, *deadline)
                }
                Publication::Event(event) => {
                    for (flags, channel, payload) in event.list_messages() {
                        if channel.len() <= MAX_CHANNEL_BYTES {
                            self.send_delivery(
                                host,
                                Delivery { channel: &channel, payload, ..template },
                                flags,
                            );
                        }
                    }
                }
                Publication::Message(message @ Message { kind: ChannelKind::Classic, channel, .. })
                    if let slot = compute_channel_slot(channel)
                        && get_partition(slot, partition_count) != partition =>
                {
                    self.queue_relay(slot, message, reply_id);
                    relayed_count += 1;
                }
                Publication::Message(Message { kind, channel, payload }) => self.send_delivery(
                    host,
                    Delivery { kind: *kind, channel, payload, ..template },
                    EventFlags::default(),
                ),
            }
        }
        relayed_count
    }

    fn queue_relay(&mut self, slot: Slot, message: &Message, reply_id: u64) {
        let Releases { queues, due_slots, queued_bytes, .. } = &mut self.pubsub.releases;
        *queued_bytes += compute_memory_bytes(message);
        let queue = queues.entry(slot).or_insert_with(|| {
            due_slots.push(slot);
            RelayQueue::default()
        });
        queue.messages.push_back((message.clone(), reply_id));
    }

    /// Starts the due relays, sends the replies that have waited too long, and returns the time of the next work.
    pub(super) fn advance_relays(&mut self, host: &mut dyn Host) -> Instant {
        let due_slots = std::mem::take(&mut self.pubsub.releases.due_slots);
        due_slots.iter().for_each(|&slot| self.start_relay(host, slot));
        while let Some((&id, reply)) = self.pubsub.releases.held_replies.first_key_value() {
            if self.now < reply.deadline {
                // The next turn sends the entries and probes of these relays.
                return if due_slots.is_empty() { reply.deadline } else { self.now };
            }
            host.count_event("server_pubsub_relay_late");
            self.send_held_reply(host, id);
        }
        if due_slots.is_empty() { Instant::NEVER } else { self.now }
    }

    fn start_relay(&mut self, host: &mut dyn Host, slot: Slot) {
        let releases = &mut self.pubsub.releases;
        let queue = releases.queues.get_mut(&slot).expect("a due slot has messages");
        let (mut messages, mut byte_count) = (Vec::new(), 0);
        while let Some((message, reply_id)) = queue.messages.pop_front_if(|_| byte_count < RELAY_BYTES) {
            byte_count += compute_memory_bytes(&message);
            queue.sent_ids.push(reply_id);
            messages.push(message);
        }
        releases.queued_bytes -= byte_count;
        let first_channel = &messages[0].channel;
        let mut arguments = vec![b"RKV.PUBLISH", find_routing_key(first_channel).unwrap_or(first_channel)];
        arguments.extend(messages.iter().flat_map(|message| [&*message.channel, &*message.payload]));
        host.count_event("server_pubsub_relayed");
        self.submit_own_command(host, Destination::Relay(slot), slot, &arguments);
    }

    /// Handles the `reply` to the relay for `slot`. A failed relay is not repeated, because it may have been delivered.
    pub(crate) fn finish_relay(&mut self, host: &mut dyn Host, slot: Slot, reply: &[u8]) {
        if reply.starts_with(b"-") {
            host.count_event("server_pubsub_relay_failed");
        }
        let Releases { queues, due_slots, .. } = &mut self.pubsub.releases;
        let queue = queues.get_mut(&slot).expect("a relay has a queue");
        let reply_ids = std::mem::take(&mut queue.sent_ids);
        match queue.messages.is_empty() {
            true => _ = queues.remove(&slot),
            false => due_slots.push(slot),
        }
        for id in reply_ids {
            let Some(held_reply) = self.pubsub.releases.held_replies.get_mut(&id) else { continue };
            held_reply.message_count -= 1;
            if held_reply.message_count == 0 {
                self.send_held_reply(host, id);
            }
        }
    }

    fn send_held_reply(&mut self, host: &mut dyn Host, id: u64) {
        let reply = self.pubsub.releases.held_replies.remove(&id).expect("the reply is held");
        if let Some(connection) = self.clients.modify_connection(reply.origin.connection) {
            connection.uncommitted_reply_bytes -= size_of::<HeldReply>() + reply.bytes.len();
        }
        self.send_reply(host, reply.origin, reply.version, &reply.bytes);
    }
}
