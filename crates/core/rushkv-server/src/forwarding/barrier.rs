//! Keeps a direct request behind the requests that its client has sent to another server.
//!
//! A library that reloads its slot map sends new requests to the primary while older ones are still being forwarded. The primary
//! cannot tell which connections belong to one client. So it holds a connection's first request for a slot, and its first after
//! each forwarded write of that slot, until all *forwarders* of the partition have *flushed*: they have finished the requests
//! for that partition which they had received by then.
//!
//! The former primary of a planned change is a forwarder for all slots, and another server for those in which it has forwarded a
//! write. The timeouts only bound the cost. Without the barrier, concurrent requests take effect in any order, and still once.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Address, Duration, FeatureVersion, Instant, PartitionId, Slot};

use super::{Message, Peer};
use crate::Server;
use crate::executor::request::RequestHeader;
use crate::executor::waiting::Wait;
use crate::frontend::connection::Barrier as ConnectionBarrier;

/// The time for which a server counts as a forwarder after it has announced a change of primary or forwarded a write.
const FORWARDER_LIFETIME: Duration = Duration::from_secs(10);
/// A forwarder that leaves a flush unanswered for this long is forgotten.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest time for which a flush waits for the backlog of a connection, and for anything.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(500);
pub(super) const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of turns after which a server has read the input that arrived before a frame, without and with backlogs.
const INPUT_TURN_COUNTS: [u32; 2] = [2, 32];
/// The most passed slots of a partition. Beyond it, all of them wait for a flush once more.
const MAX_PASSED_COUNT: usize = 1 << 14;

/// A flush that the primary has requested.
struct FlushRound {
    id: u64,
    started_at: Instant,
    /// The forwarders that have not finished, each with the time of its latest reply or the start.
    pending_forwarders: BTreeMap<Address, Instant>,
}

/// The state of one partition at its primary.
#[derive(Default)]
struct Barrier {
    /// The peer address of each forwarder, with the time at which it stops being one.
    forwarders: BTreeMap<Address, Instant>,
    /// The times until which the barrier applies to all slots, and to single ones.
    partition_deadline: Instant,
    slot_deadlines: BTreeMap<Slot, Instant>,
    /// The forwarder that has announced a planned change, until the promotion.
    predecessor: Option<Address>,
    /// The start of the latest finished round. It covers the requests that had arrived by then.
    flushed_at: Option<Instant>,
    passed_slots: BTreeSet<(Slot, ConnectionId)>,
    round: Option<FlushRound>,
    /// Whether a request has arrived that no round covers.
    needs_round: bool,
}

/// A flush that this server performs as a forwarder.
struct Flush {
    primary: Peer,
    partition: PartitionId,
    started_at: Instant,
    turn_count: u32,
    /// The number of all forwarded requests, once those for which the flush waits are among them.
    request_count: Option<u64>,
}

/// The barriers of a server's partitions, and the flushes for those of other servers.
#[derive(Default)]
pub(super) struct Barriers {
    barriers: BTreeMap<PartitionId, Barrier>,
    /// The barriers that have or need a round. The others are visited only at `next_expiry_at`, because there can be hundreds.
    flushing_partitions: BTreeSet<PartitionId>,
    /// No forwarder expires or has been removed before this time.
    next_expiry_at: Instant,
    flushes: BTreeMap<u64, Flush>,
}

impl Barriers {
    #[inline]
    pub(super) fn has_forwarders(&self) -> bool {
        !self.barriers.is_empty()
    }

    /// Returns whether a flush is in progress, at either end.
    #[inline]
    pub(super) fn is_active(&self) -> bool {
        !self.flushes.is_empty() || !self.flushing_partitions.is_empty()
    }

    fn add_forwarder(&mut self, partition: PartitionId, address: &str, now: Instant) -> &mut Barrier {
        self.next_expiry_at = self.next_expiry_at.min(now + FORWARDER_LIFETIME);
        let barrier = self.barriers.entry(partition).or_default();
        barrier.forwarders.insert(address.to_owned(), now + FORWARDER_LIFETIME);
        barrier
    }

    pub(super) fn remove_forwarder(&mut self, address: &str) {
        self.next_expiry_at = Instant::ZERO;
        for Barrier { forwarders, round, .. } in self.barriers.values_mut() {
            forwarders.remove(address);
            round.iter_mut().for_each(|round| _ = round.pending_forwarders.remove(address));
        }
    }
}

impl Server {
    /// Makes the primary of `partition`, which is about to pass it to this server, a forwarder.
    pub(crate) fn expect_forwarded_requests(&mut self, partition: PartitionId) {
        let map = self.replicator.get_map();
        if self.replicator.get_feature_version() >= FeatureVersion::V1
            && let Some(record) = map.stores.get(&map.partitions[partition].primary.store)
        {
            let barrier =
                self.forwarding.barriers.add_forwarder(partition, &record.info.peer_address, self.now);
            barrier.partition_deadline = self.now + FORWARDER_LIFETIME;
            barrier.passed_slots.clear();
            barrier.predecessor = Some(record.info.peer_address.clone());
        }
    }

    /// Returns the peer address of the former primary of `partition` at a promotion, if the change was planned.
    pub(crate) fn take_predecessor(&mut self, partition: PartitionId) -> Option<Address> {
        self.forwarding.barriers.barriers.get_mut(&partition)?.predecessor.take()
    }

    /// Records the write of `header`, which has arrived through a tunnel.
    pub(super) fn record_forwarded_write(&mut self, header: &RequestHeader) {
        let connection = self.clients.get_connection(header.origin.connection);
        let tunnel = connection.and_then(|connection| connection.tunnel.as_ref());
        // A client has no other connection to this server whose order matters, and a flush would wait for its own barrier.
        let own_address = &self.settings.replication.info.peer_address;
        let Some(tunnel) = tunnel.filter(|tunnel| tunnel.peer.address != *own_address) else { return };
        let barrier =
            self.forwarding.barriers.add_forwarder(header.partition, &tunnel.peer.address, self.now);
        barrier.slot_deadlines.insert(header.slot, self.now + FORWARDER_LIFETIME);
        let slot_entries = (header.slot, 0)..=(header.slot, ConnectionId::MAX);
        barrier.passed_slots.extract_if(slot_entries, |_| true).for_each(drop);
    }

    /// Returns whether the RESP request of `header` may execute. If not, a flush will wake it.
    pub(super) fn pass_barrier(&mut self, header: &RequestHeader) -> bool {
        let Some(barrier) = self.forwarding.barriers.barriers.get(&header.partition) else { return true };
        let entry = (header.slot, header.origin.connection);
        let slot_deadline = barrier.slot_deadlines.get(&header.slot).copied().unwrap_or_default();
        if self.now >= slot_deadline.max(barrier.partition_deadline)
            || barrier.passed_slots.contains(&entry)
            || !self.is_map_primary(header.partition)
        {
            return true;
        }
        let barrier =
            self.forwarding.barriers.barriers.get_mut(&header.partition).expect("it was just found");
        if barrier.flushed_at.is_some_and(|time| time >= header.received_at) {
            if barrier.passed_slots.len() == MAX_PASSED_COUNT {
                barrier.passed_slots.clear();
            }
            barrier.passed_slots.insert(entry);
            return true;
        }
        barrier.needs_round |=
            barrier.round.as_ref().is_none_or(|round| round.started_at < header.received_at);
        self.forwarding.barriers.flushing_partitions.insert(header.partition);
        false
    }

    pub(super) fn handle_flush_reply(
        &mut self,
        sender: &str,
        id: u64,
        partition: PartitionId,
        is_complete: bool,
    ) {
        let barrier = self.forwarding.barriers.barriers.get_mut(&partition);
        let round = barrier.and_then(|barrier| barrier.round.as_mut()).filter(|round| round.id == id);
        let Some(FlushRound { pending_forwarders, .. }) = round else { return };
        if is_complete {
            pending_forwarders.remove(sender);
        } else if let Some(replied_at) = pending_forwarders.get_mut(sender) {
            *replied_at = self.now;
        }
    }

    /// Starts, repeats and ends the rounds, and removes the barriers without forwarders. Returns the time of the next removal.
    #[inline]
    pub(super) fn advance_barriers(&mut self, host: &mut dyn Host, is_tick: bool) -> Instant {
        let Barriers { barriers, flushing_partitions, next_expiry_at, .. } = &mut self.forwarding.barriers;
        let (mut partitions, mut deadline) = (std::mem::take(flushing_partitions), *next_expiry_at);
        if self.now >= deadline {
            partitions.extend(barriers.keys());
            deadline = Instant::NEVER;
        }
        for partition in partitions {
            let Some(mut barrier) = self.forwarding.barriers.barriers.remove(&partition) else { continue };
            self.finish_round(host, partition, &mut barrier);
            barrier.forwarders.retain(|_, expires_at| *expires_at > self.now);
            let starts_round = barrier.round.is_none() && std::mem::take(&mut barrier.needs_round);
            if barrier.forwarders.is_empty() {
                self.waiting.wake_whole_queue(Wait::Forwarding(partition));
                continue;
            }
            if starts_round {
                host.count_event("server_barrier_flush");
                let (id, started_at) = (self.forwarding.random.draw_u64(), self.now);
                let pending_forwarders =
                    barrier.forwarders.keys().map(|each| (each.clone(), self.now)).collect();
                barrier.round = Some(FlushRound { id, started_at, pending_forwarders });
            }
            if let Some(round) = barrier.round.as_ref().filter(|_| starts_round || is_tick) {
                for address in round.pending_forwarders.keys() {
                    self.create_peer(address).send_message(host, &Message::Flush { id: round.id, partition });
                }
            }
            deadline = barrier.forwarders.values().copied().fold(deadline, Instant::min);
            if barrier.round.is_some() {
                self.forwarding.barriers.flushing_partitions.insert(partition);
            }
            self.forwarding.barriers.barriers.insert(partition, barrier);
        }
        self.forwarding.barriers.next_expiry_at = deadline;
        deadline
    }

    /// Ends the round of `barrier` if no forwarder is left to wait for.
    fn finish_round(&mut self, host: &mut dyn Host, partition: PartitionId, barrier: &mut Barrier) {
        let Some(FlushRound { started_at, pending_forwarders, .. }) = &mut barrier.round else { return };
        let is_skipped = |_: &Address, replied_at: &mut Instant| {
            self.now - *replied_at >= SILENCE_TIMEOUT || self.now - *started_at >= FLUSH_TIMEOUT
        };
        for (address, _) in pending_forwarders.extract_if(.., is_skipped) {
            host.count_event("server_barrier_skipped");
            barrier.forwarders.remove(&address);
        }
        if pending_forwarders.is_empty() {
            (barrier.flushed_at, barrier.round) = (Some(*started_at), None);
            self.waiting.wake_whole_queue(Wait::Forwarding(partition));
        }
    }

    /// Starts the flush `id` for the primary at the peer address `sender`, or reports that it is still in progress.
    pub(super) fn handle_flush(
        &mut self,
        host: &mut dyn Host,
        sender: &str,
        id: u64,
        partition: PartitionId,
    ) {
        if let Some(flush) = self.forwarding.barriers.flushes.get(&id) {
            flush.primary.send_message(host, &Message::FlushReply { id, partition, is_complete: false });
        } else if partition.to_index() < self.replicator.get_map().partitions.len() {
            let (primary, started_at) = (self.create_peer(sender), self.now);
            let flush = Flush { primary, partition, started_at, turn_count: 0, request_count: None };
            self.forwarding.barriers.flushes.insert(id, flush);
        }
    }

    /// Reports the finished flushes, and returns the time by which it must be called again.
    #[inline]
    pub(super) fn advance_flushes(&mut self, host: &mut dyn Host) -> Instant {
        let mut deadline = Instant::NEVER;
        for (id, mut flush) in std::mem::take(&mut self.forwarding.barriers.flushes) {
            let partition = flush.partition;
            flush.turn_count += 1;
            if flush.turn_count < INPUT_TURN_COUNTS[usize::from(self.clients.has_scheduled())] {
                deadline = self.now;
            } else if flush.request_count.is_none() && self.has_forwarded_input(host, &flush) {
                flush.request_count = Some(self.forwarding.sessions.request_count);
            }
            let partition_count = self.replicator.get_map().get_partition_count();
            let is_complete = flush.request_count.is_some_and(|count| {
                self.forwarding
                    .sessions
                    .iter_connections(partition, partition_count)
                    .all(|(_, oldest)| oldest >= count)
            });
            if is_complete {
                flush.primary.send_message(host, &Message::FlushReply { id, partition, is_complete });
            } else if self.now - flush.started_at < FLUSH_TIMEOUT {
                self.forwarding.barriers.flushes.insert(id, flush);
            }
        }
        deadline
    }

    /// Returns whether the requests that had arrived at the start of `flush` have been forwarded or answered.
    fn has_forwarded_input(&mut self, host: &dyn Host, &Flush { partition, started_at, .. }: &Flush) -> bool {
        let partition_count = self.replicator.get_map().get_partition_count();
        let has_backlog = |&id: &ConnectionId| {
            self.clients.get_connection(id).is_some_and(|connection| {
                (connection.has_backlog || host.has_unread_input(id))
                    && connection.barrier != ConnectionBarrier::BlockingCommand
                    && !connection.pipelines.has_lasting_backlog
            })
        };
        let connections = self.forwarding.sessions.iter_connections(partition, partition_count);
        let backlog_ids: Vec<_> = connections.map(|(id, _)| id).filter(has_backlog).collect();
        if self.now - started_at < BACKLOG_TIMEOUT {
            return backlog_ids.is_empty() && !self.waiting.has_held_pipeline(partition);
        }
        for id in backlog_ids {
            self.clients.modify_connection(id).expect("it has a backlog").pipelines.has_lasting_backlog =
                true;
        }
        true
    }
}
