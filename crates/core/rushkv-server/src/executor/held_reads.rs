//! Reads that execute on arrival, and whose replies wait for the confirmation.
//!
//! The reads of one turn and one [`ReadGroup`] form a *batch*, which one round trip confirms. Anything else that happens to a
//! batch *recalls* it: its replies are discarded, and its reads are parked as if they had never executed. That is possible because
//! a later request of the same RESP sequence is either held too, or waits. See `journal/held-reads.md`.

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use rushkv_replication::{Arrival, ReadGroup};
use rushkv_store::{Call, Outcome};
use rushkv_types::driver::Host;
use rushkv_types::{Instant, PartitionId, Version, prefetch_start, prefetch_tail};

use crate::executor::backup_reads::is_plain_read;
use crate::executor::request::{Destination, Request, RequestHeader, WatchRole, visit_commands};
use crate::executor::waiting::{Predecessors, STALL_TIMEOUT, Wait};
use crate::frontend::clients::{Clients, LARGE_TRANSFER_BYTES};
use crate::frontend::connection::Connection;
use crate::frontend::reply_queue::MAX_SHARED_REPLY_BYTES;
use crate::{HashMap, Server, create_hash_map};

/// A larger advance of the latest possible wall time may have expired a key whose value a held reply has.
const MAX_CLOCK_ADVANCE_MS: i64 = 3;
/// The bounds of the pool of buffers.
const MAX_POOLED_COUNT: usize = 32;
const MAX_POOLED_BYTES: usize = 128 << 10;
/// Covers a typical reply.
const PREFETCHED_REPLY_BYTES: usize = 512;
/// The limit of the replies of a confirmed batch that are prefetched.
const PREFETCHED_BATCH_BYTES: usize = 8 << 10;

struct HeldRead {
    header: RequestHeader,
    /// The position of the reply in [`Buffers::bytes`]. The commands follow it, up to `end_offset`. It is empty if the reply is in the
    /// queue of its RESP connection.
    reply_range: Range<usize>,
    end_offset: usize,
}

impl HeldRead {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.end_offset - self.reply_range.start
    }

    /// Calls `visit` with the request, whose batch has `bytes`.
    fn visit_request<T>(&self, bytes: &[u8], visit: impl FnOnce(&Request<'_>) -> T) -> T {
        let (header, frames) = (self.header, &bytes[self.reply_range.end..self.end_offset]);
        visit_commands(frames, |commands| {
            visit(&Request { header, watches: &[], frames, commands, buffer: None })
        })
        .expect("a held read has been validated")
    }
}

#[derive(Default)]
struct Buffers {
    reads: Vec<HeldRead>,
    bytes: Vec<u8>,
}

struct Batch {
    group: ReadGroup,
    /// The latest arrival of a read.
    arrival: Arrival,
    buffers: Buffers,
}

/// All held reads of a server.
pub(crate) struct HeldReads {
    /// In the order of their turns.
    batches: Vec<Batch>,
    /// The index of the batch of each group that takes further reads.
    open_indexes: HashMap<ReadGroup, usize>,
    pool: Vec<Buffers>,
    /// The least offset of the latest possible wall time at which a read of `batches` may have executed.
    clock_offset_ms: i64,
}

impl HeldReads {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            batches: Vec::new(),
            open_indexes: create_hash_map(seed),
            pool: Vec::new(),
            clock_offset_ms: 0,
        }
    }

    pub(crate) fn get_read_count(&self) -> usize {
        self.batches.iter().map(|batch| batch.buffers.reads.len()).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    #[inline]
    fn open_batch(&mut self, group: ReadGroup, clock_offset_ms: i64) -> &mut Batch {
        self.clock_offset_ms =
            if self.batches.is_empty() { clock_offset_ms } else { self.clock_offset_ms.min(clock_offset_ms) };
        let index = *self.open_indexes.entry(group).or_insert_with(|| {
            let buffers = self.pool.pop().unwrap_or_default();
            self.batches.push(Batch { group, arrival: Arrival::default(), buffers });
            self.batches.len() - 1
        });
        &mut self.batches[index]
    }

    fn recycle_buffers(&mut self, mut buffers: Buffers) {
        let memory_bytes = buffers.bytes.capacity() + buffers.reads.capacity() * size_of::<HeldRead>();
        if self.pool.len() < MAX_POOLED_COUNT && (1..=MAX_POOLED_BYTES).contains(&memory_bytes) {
            buffers.reads.clear();
            buffers.bytes.clear();
            self.pool.push(buffers);
        }
    }
}

/// Ends the charge for `read`, and returns its connection unless that is closed.
#[inline]
fn release_reply_memory<'a>(clients: &'a mut Clients, read: &HeldRead) -> Option<&'a mut Connection> {
    let connection = clients.modify_connection(read.header.origin.connection)?;
    connection.held_reply_bytes -= read.get_memory_bytes();
    Some(connection)
}

impl Server {
    /// Executes `request` and holds its reply, if it is a plain read that lacks only a confirmation. Continues if it has had no
    /// effect and needs an ordinary attempt. Otherwise returns the reason to wait, or `None` once it is held or answered.
    #[inline]
    pub(crate) fn attempt_held_read(
        &mut self,
        host: &mut dyn Host,
        original @ Request { header, .. }: &Request<'_>,
        predecessors: Predecessors,
    ) -> ControlFlow<Option<Wait>> {
        let RequestHeader { origin, partition, ready_at, .. } = *header;
        let is_eligible = is_plain_read(original)
            && matches!(origin.destination, Destination::Next | Destination::Tag(_))
            && origin.watch_role == WatchRole::None
            && !header.has_passed_long_queue
            && !self.is_draining();
        let group = is_eligible.then(|| self.replicator.find_read_group(partition, ready_at)).flatten();
        let Some(group) = group.filter(|&group| predecessors.held_group.is_none_or(|held| held == group))
        else {
            return Continue(());
        };
        self.check_pipeline_order(host, original)?;
        if let Some(wait) = self.check_holds(host, original) {
            return Break(Some(wait));
        }
        let sees_pending = predecessors.is_any_uncommitted || self.follows_uncertain_write(header);
        let call = Call { ticket: header.ticket, sees_pending, ..self.create_call(partition) };
        let request = rushkv_commands::Request::new(original.get_body(&[]), None, header.protocol);
        let batch = self.held_reads.open_batch(group, self.replicator.get_wall_clock().get_latest_offset());
        // An empty batch still requests the confirmation, which then overlaps a load.
        batch.arrival = Arrival {
            time: batch.arrival.time.max(ready_at.time),
            round: batch.arrival.round.max(ready_at.round),
        };
        let bytes = &mut batch.buffers.bytes;
        let start_offset = bytes.len();
        let limit_bytes = self
            .clients
            .memory
            .find_reply_limit(self.turn.reply_bytes)
            .unwrap_or(usize::MAX)
            .min(LARGE_TRANSFER_BYTES);
        match self.store.execute_with_loads(host, call, &request, bytes) {
            Outcome::Read if bytes.len() - start_offset + original.frames.len() < limit_bytes => {}
            outcome => {
                bytes.truncate(start_offset);
                return if let Outcome::Waiting(ticket) = outcome {
                    Break(Some(Wait::Load(ticket)))
                } else {
                    Continue(())
                };
            }
        }
        self.now = host.read_clock();
        self.turn.reply_bytes += bytes.len() - start_offset;
        let connection =
            self.clients.modify_connection(origin.connection).expect("a request has a connection");
        let mut origin = origin.begin_delay(Wait::Confirmation(partition).into(), self.now);
        if origin.destination == Destination::Next {
            origin.destination = Destination::Reserved(match &bytes[start_offset..] {
                reply if reply.len() <= MAX_SHARED_REPLY_BYTES => {
                    let index = connection.output.reserve_unconfirmed_reply(reply);
                    bytes.truncate(start_offset);
                    index
                }
                _ => connection.output.reserve_reply(),
            });
            self.waiting.add_held_read(header, group);
        }
        let reply_range = start_offset..bytes.len();
        bytes.extend_from_slice(original.frames);
        let read =
            HeldRead { header: RequestHeader { origin, ..*header }, reply_range, end_offset: bytes.len() };
        connection.held_reply_bytes += read.get_memory_bytes();
        batch.buffers.reads.push(read);
        // The reads of a turn alternate among ten or more batches, which is too many for the processor's own prefetcher.
        prefetch_tail(&batch.buffers.reads, size_of::<HeldRead>());
        prefetch_tail(bytes, PREFETCHED_REPLY_BYTES);
        Break(None)
    }

    /// Sends the replies that are confirmed, requests the confirmation of the others, and returns the time by which it must be
    /// called again. No notification may be pending.
    #[inline]
    pub(crate) fn release_held_reads(&mut self, host: &mut dyn Host) -> Instant {
        self.recall_outdated_reads(host);
        self.held_reads.open_indexes.clear();
        let (mut batches, mut deadline) = (std::mem::take(&mut self.held_reads.batches), Instant::NEVER);
        batches.retain_mut(|batch| {
            if let Err(check_at) = self.replicator.confirm_read_group(batch.group, batch.arrival) {
                deadline = deadline.min(check_at);
                return true;
            }
            self.send_held_replies(host, &batch.buffers);
            self.held_reads.recycle_buffers(std::mem::take(&mut batch.buffers));
            false
        });
        self.held_reads.batches = batches;
        deadline
    }

    /// Sends the replies that the followers have confirmed, so that the requests behind them can run in this turn. No notification may
    /// be pending.
    #[inline]
    pub(crate) fn release_granted_reads(&mut self, host: &mut dyn Host) {
        self.recall_outdated_reads(host);
        for index in 0..self.held_reads.batches.len() {
            let Batch { group, arrival, buffers } = &mut self.held_reads.batches[index];
            if self.replicator.has_group_granted(*group, *arrival) {
                let buffers = std::mem::take(buffers);
                self.send_held_replies(host, &buffers);
                self.held_reads.recycle_buffers(buffers);
            }
        }
    }

    /// Recalls all reads if the clock has advanced by more than [`MAX_CLOCK_ADVANCE_MS`] since the execution of one.
    #[inline]
    fn recall_outdated_reads(&mut self, host: &mut dyn Host) {
        let clock_offset_ms = self.replicator.get_wall_clock().get_latest_offset();
        if clock_offset_ms.saturating_sub(self.held_reads.clock_offset_ms) > MAX_CLOCK_ADVANCE_MS {
            self.recall_held_reads(host, |_| true);
        }
    }

    #[inline]
    fn send_held_replies(&mut self, host: &mut dyn Host, Buffers { reads, bytes }: &Buffers) {
        self.counters.reads += reads.len() as u64;
        prefetch_start(&reads[..], PREFETCHED_BATCH_BYTES);
        prefetch_start(&bytes[..], PREFETCHED_BATCH_BYTES);
        for HeldRead { header, .. } in reads {
            self.replicator.prefetch_replica(header.partition, false);
            if let Destination::Reserved(index) = header.origin.destination {
                self.waiting.prefetch_sequence(header);
                self.clients
                    .get_connection(header.origin.connection)
                    .inspect(|connection| connection.output.prefetch_reservation(index));
            }
        }
        for read @ HeldRead { header, .. } in reads {
            self.replicator.record_read(header.partition, header.ready_at);
            self.waiting.remove_held_read(header, self.now);
            let connection = release_reply_memory(&mut self.clients, read);
            match (header.origin.destination, connection) {
                (Destination::Reserved(index), Some(connection)) if read.reply_range.is_empty() => {
                    connection.output.confirm_reservation(index);
                    self.monitor.finish_request(header.origin);
                }
                _ => self.send_reply(host, header.origin, Version::NONE, &bytes[read.reply_range.clone()]),
            }
            if self.is_slow_request(header) {
                read.visit_request(bytes, |request| self.log_answered_request(request));
            }
        }
    }

    /// Recalls the reads of `partition`, which has been demoted.
    pub(crate) fn recall_demoted_reads(&mut self, host: &mut dyn Host, partition: PartitionId) {
        self.recall_held_reads(host, |batch| {
            batch.buffers.reads.iter().any(|read| read.header.partition == partition)
        });
    }

    /// Recalls the reads that have waited for long. As parked requests they follow changes of the members, and time out.
    pub(crate) fn recall_stalled_reads(&mut self, host: &mut dyn Host) {
        let now = self.now;
        self.recall_held_reads(host, |batch| now - batch.arrival.time >= STALL_TIMEOUT);
    }

    /// Recalls all batches of each group that has one for which `is_selected` is true. So no sequence is recalled in part.
    fn recall_held_reads(&mut self, host: &mut dyn Host, is_selected: impl Fn(&Batch) -> bool) {
        let HeldReads { batches, open_indexes, .. } = &mut self.held_reads;
        let groups: Vec<_> =
            batches.iter().filter(|batch| is_selected(batch)).map(|batch| batch.group).collect();
        if groups.is_empty() {
            return;
        }
        open_indexes.clear();
        let recalled: Vec<_> = batches.extract_if(.., |batch| groups.contains(&batch.group)).collect();
        for Batch { buffers: Buffers { reads, bytes }, .. } in recalled.iter().rev() {
            for read in reads.iter().rev() {
                host.count_event("server_held_read_recalled");
                release_reply_memory(&mut self.clients, read);
                read.visit_request(bytes, |request| self.park_recalled_read(request));
            }
        }
    }
}
