//! The two parts that a server has in the receipts of blocking pops, which keep popped items in their partition.
//!
//! As the deliverer of a direct pop, it confirms the receipt once the client's kernel has acknowledged the reply. If the connection
//! ends first, the client may or may not have read it, so the server decides nothing. [`super::undelivered_items`] releases the
//! receipt of a reply that was never sent.
//!
//! As a primary, it abandons each receipt that is still open a timeout after its commit, whoever its deliverer is. It uses no wall
//! clock, and needs no state of a former primary.

use std::collections::{BTreeMap, VecDeque};

use rushkv_commands::{Command, ItemReturn, ReceiptId, list_open_receipts};
use rushkv_store::{Call, Mode, Ticket};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, FeatureVersion, Instant, PartitionId, Version, compute_slot};

use super::undelivered_items::{RETRY_DELAY, is_transient_error};
use crate::Server;
use crate::executor::request::{Destination, Origin, Request};
use crate::frontend::connection::Barrier;
use crate::frontend::reply_queue::ReplyIndex;

/// The interval at which the acknowledgements of silent clients are read.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The most receipts of one partition that are abandoned at a time.
const MAX_ABANDONMENT_COUNT: u64 = 256;
/// The number of regular scans of a partition within the timeout of a receipt.
const SCANS_PER_TIMEOUT: u32 = 16;
/// Separates the ids of [`ReceiptWrite`] from those of returns in [`Destination::Return`].
pub(crate) const FIRST_WRITE_ID: u64 = 1 << 63;

/// A reply with popped items that the client has not acknowledged.
struct Delivery {
    receipt: ReceiptId,
    reply_index: ReplyIndex,
    /// An offset in the connection's output at or after the end of the reply, once that is ready.
    end_offset: Option<u64>,
    /// From this time on, it no longer delays the close of its connection.
    deadline: Instant,
}

/// An unanswered `RKV.CONFIRM` or `RKV.ABANDON`.
struct ReceiptWrite {
    receipt: ReceiptId,
    /// The partition whose scan has found the receipt overdue, or `None` for a confirmation.
    overdue_partition: Option<PartitionId>,
}

/// What a primary knows about the age of the receipts of one partition.
#[derive(Default)]
struct ReceiptAges {
    /// The time of each recent scan, and the commit version at it, with its offset.
    commits: VecDeque<(Instant, Version)>,
    /// The receipts up to this version are overdue.
    overdue_version: Version,
    /// The commit version at which the last scan found no open receipt.
    empty_version: Option<Version>,
    /// Whether a refused abandonment has been logged. Each scan repeats it.
    has_logged_refusal: bool,
}

/// The state of both parts.
#[derive(Default)]
pub(crate) struct PopReceipts {
    /// Whether the feature version has receipts.
    pub is_enabled: bool,
    deliveries: BTreeMap<ConnectionId, VecDeque<Delivery>>,
    next_poll_at: Instant,
    writes: BTreeMap<u64, ReceiptWrite>,
    write_count: u64,
    new_write_ids: Vec<u64>,
    /// The confirmations that have failed, with the time of their next attempt.
    retries: VecDeque<(Instant, u64)>,
    ages: BTreeMap<PartitionId, ReceiptAges>,
    /// The scans that wait for the store, with their start.
    loads: BTreeMap<Ticket, (PartitionId, Instant)>,
    next_scan_at: Instant,
}

impl Request<'_> {
    /// Returns whether the request is a blocking pop of a RESP connection that writes a receipt.
    #[inline]
    pub(crate) fn has_receipt(&self) -> bool {
        let is_enabled = |pop: &Command<'_>| pop.requests_receipt() || self.header.permits_receipt;
        self.header.origin.is_ordered()
            && matches!(self.commands, [pop] if pop.get_pop_source().is_some() && is_enabled(pop))
    }
}

impl PopReceipts {
    /// Returns whether an exit would turn delivered items into dead letters.
    pub(crate) fn has_unconfirmed_delivery(&self) -> bool {
        !self.deliveries.is_empty() || self.writes.values().any(|write| write.overdue_partition.is_none())
    }

    fn add_write(&mut self, receipt: ReceiptId, overdue_partition: Option<PartitionId>) {
        let id = FIRST_WRITE_ID + self.write_count;
        self.write_count += 1;
        self.writes.insert(id, ReceiptWrite { receipt, overdue_partition });
        self.new_write_ids.push(id);
    }
}

impl Server {
    /// Returns the time for which a receipt may stay open. A deliverer's decision can be held for half of it by a failover.
    fn get_receipt_timeout(&self) -> Duration {
        self.settings.hold_timeout * 2
    }

    /// Confirms `receipt` once the client has acknowledged the reply to `origin`, which has just been sent or held.
    pub(crate) fn begin_delivery(&mut self, origin: Origin, receipt: ReceiptId) {
        let deadline = self.now + self.get_receipt_timeout();
        let (Destination::Reserved(reply_index), Some(connection)) =
            (origin.destination, self.clients.modify_connection(origin.connection))
        else {
            return;
        };
        connection.output.has_unacknowledged_pop = true;
        let end_offset = connection.output.find_end_offset(reply_index);
        let deliveries = self.pop_receipts.deliveries.entry(origin.connection).or_default();
        deliveries.push_back(Delivery { receipt, reply_index, end_offset, deadline });
    }

    /// Confirms the receipts whose replies the connection `id` has acknowledged. Its next request usually carries that.
    #[inline]
    pub(crate) fn check_deliveries(&mut self, host: &mut dyn Host, id: ConnectionId) {
        if let Some(deliveries) = self.pop_receipts.deliveries.remove(&id) {
            self.advance_deliveries(host, id, deliveries);
        }
    }

    fn advance_deliveries(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        mut deliveries: VecDeque<Delivery>,
    ) {
        let Some(connection) = self.clients.get_connection(id).filter(|connection| !connection.is_reset)
        else {
            return self.end_deliveries(host, id, deliveries);
        };
        let output = &connection.output;
        for delivery in &mut deliveries {
            delivery.end_offset =
                delivery.end_offset.or_else(|| output.find_end_offset(delivery.reply_index));
        }
        // With TLS, the count is too high, which only delays a confirmation.
        let acknowledged_offset = (host.count_unacknowledged_bytes(id))
            .map_or(0, |byte_count| output.get_sent_offset().saturating_sub(byte_count as u64));
        let is_acknowledged =
            |delivery: &mut Delivery| delivery.end_offset.is_some_and(|end| end <= acknowledged_offset);
        while let Some(delivery) = deliveries.pop_front_if(is_acknowledged) {
            self.pop_receipts.add_write(delivery.receipt, None);
        }
        let is_closing =
            connection.has_input_ended || connection.barrier == Barrier::Closing || self.is_draining();
        match deliveries.back() {
            Some(last) if !is_closing || self.now < last.deadline => {
                _ = self.pop_receipts.deliveries.insert(id, deliveries)
            }
            _ => self.end_deliveries(host, id, deliveries),
        }
    }

    /// Lets the connection `id` close, and leaves the receipts of its unacknowledged `deliveries` to their timeout.
    fn end_deliveries(&mut self, host: &mut dyn Host, id: ConnectionId, deliveries: VecDeque<Delivery>) {
        deliveries.iter().for_each(|_| host.count_event("server_pop_reply_unacknowledged"));
        if let Some(connection) = self.clients.modify_connection(id) {
            connection.output.has_unacknowledged_pop = false;
        }
    }

    /// Reads acknowledgements, scans for overdue receipts and starts the due writes.
    #[inline]
    pub(crate) fn advance_pop_receipts(&mut self, host: &mut dyn Host) {
        self.pop_receipts.is_enabled |= self.replicator.get_feature_version() >= FeatureVersion::V2;
        if !self.pop_receipts.deliveries.is_empty() && self.now >= self.pop_receipts.next_poll_at {
            self.pop_receipts.next_poll_at = self.now + POLL_INTERVAL;
            for (id, deliveries) in std::mem::take(&mut self.pop_receipts.deliveries) {
                self.advance_deliveries(host, id, deliveries);
            }
        }
        if self.is_scanning_receipts() && self.now >= self.pop_receipts.next_scan_at {
            self.scan_partitions();
        }
        while let Some((_, id)) = self.pop_receipts.retries.pop_front_if(|(due_at, _)| *due_at <= self.now) {
            self.pop_receipts.new_write_ids.push(id);
        }
        for id in std::mem::take(&mut self.pop_receipts.new_write_ids) {
            let ReceiptWrite { receipt, overdue_partition } = &self.pop_receipts.writes[&id];
            let command = match overdue_partition {
                Some(_) => receipt.encode_abandonment(),
                None => receipt.encode_confirmation(),
            };
            self.submit_item_write(host, id, compute_slot(&receipt.key), &command);
        }
    }

    /// Returns the time by which [`Self::advance_pop_receipts`] must be called again.
    #[inline]
    pub(crate) fn get_receipt_deadline(&self) -> Instant {
        let receipts = &self.pop_receipts;
        let deadlines = [
            (!receipts.new_write_ids.is_empty()).then_some(self.now),
            (!receipts.deliveries.is_empty()).then_some(receipts.next_poll_at),
            receipts.retries.front().map(|&(due_at, _)| due_at),
            self.is_scanning_receipts().then_some(receipts.next_scan_at),
        ];
        deadlines.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    fn is_scanning_receipts(&self) -> bool {
        self.pop_receipts.is_enabled && !self.promoted_partitions.is_empty()
    }

    fn scan_partitions(&mut self) {
        self.pop_receipts.next_scan_at = self.now + self.get_receipt_timeout() / SCANS_PER_TIMEOUT;
        self.pop_receipts.ages.retain(|partition, _| self.promoted_partitions.contains(partition));
        // A demotion can discard a load.
        let timeout = self.get_receipt_timeout();
        self.pop_receipts.loads.retain(|_, (_, started_at)| self.now - *started_at < timeout);
        let PopReceipts { loads, writes, .. } = &self.pop_receipts;
        let mut partitions = self.promoted_partitions.clone();
        let loading_partitions = loads.values().map(|&(partition, _)| partition);
        for partition in loading_partitions.chain(writes.values().filter_map(|write| write.overdue_partition))
        {
            partitions.remove(&partition);
        }
        partitions.into_iter().for_each(|partition| self.scan_receipts(partition, None));
    }

    /// Continues the scan that waits for `ticket`, if there is one.
    #[inline]
    pub(crate) fn resume_receipt_scan(&mut self, ticket: Ticket) {
        if let Some((partition, _)) = self.pop_receipts.loads.remove(&ticket) {
            self.scan_receipts(partition, Some(ticket));
        }
    }

    /// Abandons the oldest overdue receipts of `partition`.
    fn scan_receipts(&mut self, partition: PartitionId, ticket: Option<Ticket>) {
        let is_active = self.promoted_partitions.contains(&partition)
            && self.replicator.is_serving(partition)
            && self.store.get_mode(partition) == Mode::Active;
        let Some(status) = self.replicator.inspect_replica(partition).filter(|_| is_active) else {
            // No deliverer can decide meanwhile, so the timeouts start again.
            self.pop_receipts.ages.remove(&partition);
            return;
        };
        let commit_version = status.commit_version + self.store.get_version_offset(partition);
        let (call, timeout) = (Call { ticket, ..self.create_call(partition) }, self.get_receipt_timeout());
        let ages = self.pop_receipts.ages.entry(partition).or_default();
        if ages.empty_version == Some(commit_version) {
            return;
        }
        let receipts = match self
            .store
            .execute_internal(call, |view, _| list_open_receipts(view, MAX_ABANDONMENT_COUNT))
        {
            Ok((receipts, _)) => receipts,
            Err(ticket) => {
                self.pop_receipts.loads.insert(ticket, (partition, self.now));
                return;
            }
        };
        if receipts.is_empty() {
            *ages = ReceiptAges { empty_version: Some(commit_version), ..ReceiptAges::default() };
            return;
        }
        ages.commits.push_back((self.now, commit_version));
        while let Some((_, version)) = ages.commits.pop_front_if(|(time, _)| self.now - *time >= timeout) {
            ages.overdue_version = version;
        }
        let overdue_version = ages.overdue_version;
        for receipt in receipts.into_iter().take_while(|receipt| receipt.version <= overdue_version) {
            self.pop_receipts.add_write(receipt, Some(partition));
        }
    }

    /// Handles the `reply` to the [`ReceiptWrite`] `id`. The next scan repeats an abandonment that has failed.
    pub(crate) fn finish_receipt_write(&mut self, host: &mut dyn Host, id: u64, reply: &[u8]) {
        let receipts = &mut self.pop_receipts;
        if receipts.writes[&id].overdue_partition.is_none() && is_transient_error(reply) {
            return receipts.retries.push_back((self.now + RETRY_DELAY, id));
        }
        let ReceiptWrite { receipt, overdue_partition } =
            receipts.writes.remove(&id).expect("the write is unanswered");
        if reply == ItemReturn::DEAD_LETTER_REPLY {
            let key = receipt.key.escape_ascii().to_string();
            tracing::warn!(
                key,
                "nobody has confirmed the delivery of popped items; they are in the key's hash of dead letters"
            );
            host.count_event("server_dead_letter_stored");
        } else if let Some(error) = reply.strip_prefix(b"-").filter(|_| !is_transient_error(reply))
            && let Some(ages) = overdue_partition.and_then(|partition| receipts.ages.get_mut(&partition))
            && !std::mem::replace(&mut ages.has_logged_refusal, true)
        {
            let key = receipt.key.escape_ascii().to_string();
            let error = String::from_utf8_lossy(error.trim_ascii_end());
            tracing::error!(key, %error, "cannot store popped items as a dead letter; their receipt stays open");
        }
    }
}
