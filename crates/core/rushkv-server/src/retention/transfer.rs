//! `RKV.PARTITION partition TRANSFER`, and the refusal of requests for an inactive partition. See [`rushkv_types::standby`].
//!
//! The server only compares and stores records. `rushkv-standby` decides what they say.

use std::collections::{BTreeMap, VecDeque};

use rushkv_commands::{Command, MAX_MUTATION_BYTES};
use rushkv_replication::LogProgress;
use rushkv_resp::{Protocol, ReplyWriter, encode_request};
use rushkv_store::{Call, JobMemory, LogBatch, Mode, Outcome, Reservation, read_transfer_page};
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::standby::{
    ControlHistory, ControlRecord, Location, PayloadRange, Referral, ReplicaPosition, Role, TransferData,
    TransferDetails, TransferPayload, TransferReply, TransferRequest, TransferStatus, UploadId,
    decode_extended, decode_log_end, decode_message, encode_extended,
};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{Duration, Epoch, FeatureVersion, Instant, PartitionId, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::tuning::transfer::{MAX_INLINE_BYTES, MAX_READ_BYTES};
use crate::executor::commits::Dependency;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin, Request, RequestHeader};
use crate::executor::waiting::Wait;
use crate::frontend::clients::LARGE_TRANSFER_BYTES;
use crate::frontend::local::CommandResult;
use crate::{Server, UserRole};

/// The largest payload: one write, with its exactly-once record.
const MAX_UPLOAD_BYTES: u64 = 3 * MAX_MUTATION_BYTES as u64;
/// An upload that has received no part for this long gives its memory to another one.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A payload of many small writes exceeds twice the size of its read by less than this.
const PAYLOAD_OVERHEAD_BYTES: usize = 4 << 10;

/// The received parts of the payload of each partition's next write, and the time of the last.
#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<PartitionId, (UploadId, Vec<u8>, Instant)>);

impl Uploads {
    pub(crate) fn remove_upload(&mut self, partition: PartitionId) {
        self.0.remove(&partition);
    }

    /// Appends a part, unless it is a repetition. The first one reserves the whole payload within `limit_bytes`, which a single
    /// upload may exceed.
    fn add_part(
        &mut self,
        partition: PartitionId,
        (id, offset, bytes): (UploadId, u64, &[u8]),
        limit_bytes: u64,
        now: Instant,
    ) -> Result<(), &'static str> {
        if offset.saturating_add(bytes.len() as u64) > id.1 || id.1 > MAX_UPLOAD_BYTES {
            return Err("it is too large");
        }
        if offset == 0 && self.0.get(&partition).is_none_or(|upload| upload.0 != id) {
            self.0.retain(|&other, upload| other != partition && now - upload.2 < UPLOAD_IDLE_TIMEOUT);
            if !self.0.is_empty()
                && self.0.values().map(|upload| upload.0.1).sum::<u64>() + id.1 > limit_bytes
            {
                return Err("other uploads have the memory");
            }
            self.0.insert(partition, (id, Vec::with_capacity(id.1 as usize), now));
        }
        let upload =
            self.0.get_mut(&partition).filter(|upload| upload.0 == id && offset <= upload.1.len() as u64);
        let (_, payload, advanced_at) = upload.ok_or("an earlier part is missing")?;
        payload.extend_from_slice(bytes.get(payload.len() - offset as usize..).unwrap_or_default());
        *advanced_at = now;
        Ok(())
    }

    fn find_payload(&self, partition: PartitionId, id: UploadId) -> Option<&[u8]> {
        let (current_id, payload, _) = self.0.get(&partition)?;
        (*current_id == id && payload.len() as u64 == id.1).then_some(payload)
    }
}

/// The output of a job that reads for a transfer.
pub(crate) struct TransferCompletion {
    origin: Origin,
    partition: PartitionId,
    primary_epoch: Epoch,
    reply: StorageResult<Vec<u8>>,
    /// The request and the memory of a job that has read the log. If that is denied, `reply` is incomplete.
    log_read: Option<(LogRead, Reservation)>,
}

/// A request to read the log after `cursor`, up to the cursor of `status`.
struct LogRead {
    origin: Origin,
    partition: PartitionId,
    primary_epoch: Epoch,
    received_at: Instant,
    status: TransferStatus,
    cursor: LogCursor,
    size: ReadSize,
    /// It is empty, and has the state at the cursor of `status`.
    batch: LogBatch,
}

/// The memory of the jobs that read the log. Each copies a whole write, even if it returns only a part.
pub(crate) struct LogReads {
    memory: JobMemory,
    /// The reads that wait for the overdraft of `memory`.
    queue: VecDeque<LogRead>,
}

impl LogReads {
    pub(crate) fn new(memory: JobMemory) -> Self {
        Self { memory, queue: VecDeque::new() }
    }
}

/// The limits of a read.
#[derive(Clone, Copy)]
struct ReadSize {
    max_bytes: usize,
    range: PayloadRange,
}

impl ReadSize {
    /// Returns the limits of the encoded `request`, whose size is `max_bytes`.
    fn new(max_bytes: u32, request: &[u8]) -> Self {
        let range = decode_extended::<TransferRequest<'_>, _>(request).unzip().1.unwrap_or_default();
        Self { max_bytes: max_bytes.min(MAX_READ_BYTES) as usize, range }
    }

    /// Returns the reply with `data`, or with the requested part of it.
    fn encode_reply(self, mut status: TransferStatus, mut data: TransferData) -> Vec<u8> {
        let is_large =
            |bytes: usize| self.range.length > 0 && bytes > 2 * self.max_bytes + PAYLOAD_OVERHEAD_BYTES;
        if let Some(payload) = data.get_payload_mut().filter(|payload| is_large(payload.len())) {
            status.details.whole_payload = Some(UploadId(xxh3_64(payload), payload.len() as u64));
            let rest = payload.get(self.range.offset as usize..).unwrap_or_default();
            *payload = rest[..rest.len().min(self.range.length as usize)].to_vec().into();
        }
        encode_reply(status, data)
    }
}

fn encode_reply(mut status: TransferStatus, data: TransferData) -> Vec<u8> {
    let (mut reply, details) = (Vec::new(), std::mem::take(&mut status.details));
    ReplyWriter::new(&mut reply, Protocol::Resp2)
        .write_bulk(encode_extended(&TransferReply { status, data }, &details));
    reply
}

/// Returns the writes of `batch`, which follow `start`.
fn convert_batch(batch: LogBatch, start: LogCursor) -> TransferData {
    let cursor = LogCursor { entry: batch.last_entry.unwrap_or(start.entry), ..start };
    let (payload, time) = batch.into_payload();
    TransferData::Log(payload.into(), ReplicaPosition { cursor, time })
}

fn submit_transfer_job(
    host: &mut dyn Host,
    lane: JobLane,
    job: impl FnOnce(&dyn Engine) -> TransferCompletion + Send + 'static,
) {
    host.submit_job(lane, Box::new(move |storage| Box::new(job(storage.engine))));
}

impl Server {
    /// Executes or parks the command with `arguments`.
    pub(crate) fn submit_transfer(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        arguments: &[&[u8]],
    ) -> CommandResult {
        self.check_role(self.get_identity(origin.connection), UserRole::Admin, "rkv.partition")?;
        if origin.is_ordered() || decode_message::<TransferRequest<'_>>(arguments[3]).is_none() {
            return Err(
                "ERR the argument is no transfer request of this release; use `rushkv standby`".into()
            );
        }
        if self.replicator.get_feature_version() < FeatureVersion::V1 {
            return Err("ERR a standby needs feature version 1; run `rushkv admin upgrade finalize`".into());
        }
        let mut frame = Vec::new();
        encode_request(&mut frame, arguments);
        let commands: &[Command<'_>] = &[rushkv_commands::resolve_command(arguments)?];
        self.submit_operation(
            host,
            partition,
            Submission::new(origin, Operation::Transfer, &frame, commands),
        );
        Ok(())
    }

    /// Returns whether a served partition in its current mode must not execute the request of `header`.
    #[inline]
    pub(crate) fn is_inactive_for(&self, header: &RequestHeader) -> bool {
        match self.store.get_mode(header.partition) {
            Mode::Active if !self.is_unchecked_standby(header.partition) => false,
            _ if matches!(header.operation, Operation::Transfer | Operation::Verify) => false,
            // Any other operation waits for the cache, and is then attempted again.
            Mode::Unknown => {
                matches!(
                    header.operation,
                    Operation::ScanKeys(_)
                        | Operation::GetCommitVersion
                        | Operation::GetWatchVersion
                        | Operation::OpenExport(_)
                )
            }
            Mode::Active | Mode::Inactive | Mode::Reset => true,
        }
    }

    /// Refers the client of `header` to the other cluster, or returns the reason to wait.
    #[cold]
    pub(crate) fn refer_request(&mut self, host: &mut dyn Host, header: &RequestHeader) -> Option<Wait> {
        let call = Call { ticket: header.ticket, ..self.create_call(header.partition) };
        if self.store.get_mode(header.partition) == Mode::Unknown {
            return Some(Wait::Load(self.store.wait_for_mode(call)));
        }
        let record = match self.store.read_control_record(call) {
            Ok((record, ..)) => record.expect("an inactive partition has a record"),
            Err(ticket) => return Some(Wait::Load(ticket)),
        };
        host.count_event("server_request_referred");
        let cause = match record.peer.addresses.is_empty() {
            true if record.role == Role::Empty => "is a standby that has lost its data".to_owned(),
            true => "is a salvaged standby".to_owned(),
            false => Referral::from(record).to_string(),
        };
        self.refuse_request(host, header.origin, header.partition, &cause);
        None
    }

    /// Makes one attempt of a transfer request in a partition whose primary is confirmed.
    #[cold]
    pub(crate) fn execute_transfer(&mut self, host: &mut dyn Host, request: &Request<'_>) -> Option<Wait> {
        let RequestHeader { origin, partition, ticket, .. } = request.header;
        let transfer =
            decode_message(request.commands[0].arguments[3]).expect("the request has been validated");
        let mut call = Call { ticket, ..self.create_call(partition) };
        if let TransferRequest::Write { record, .. } = &transfer {
            // The last fragment ignores a full cache, like the others.
            let is_fragmented =
                ticket.is_some_and(|ticket| self.store.has_fragmented_write(partition, ticket));
            call.next_version = if is_fragmented {
                self.replicator.get_next_version(partition)
            } else {
                self.get_next_version(partition)
            };
            if call.next_version.is_none() {
                return Some(Wait::WriteCapacity(partition));
            }
            if let Some(fragment) = self.store.finish_control_write(call) {
                let entry = self.replicator.append_entry(partition, fragment);
                // Only a copy takes fragments, and no step of an agent needs its history.
                self.finish_transfer_write(request, record.clone(), ControlHistory::default(), entry);
                return None;
            }
        }
        let (record, history, key_count) = match self.store.read_control_record(call) {
            Ok(result) => result,
            Err(ticket) => return Some(Wait::Load(ticket)),
        };
        if !self.replicator.confirm_read(partition, request.header.ready_at) {
            return Some(Wait::Confirmation(partition));
        }
        let status = TransferStatus { key_count, ..self.build_transfer_status(partition, record, history) };
        if matches!(transfer, TransferRequest::ReadStatus)
            && let Some(log_end) = decode_log_end(request.commands[0].arguments[3])
            && let Some(Role::Following(position)) = status.record.as_ref().map(|record| &record.role)
            && position.cursor.entry == log_end.cursor.entry
        {
            self.archiver.record_source_time(partition, log_end.time);
        }
        let create_size = |max_bytes| ReadSize::new(max_bytes, request.commands[0].arguments[3]);
        let upload_limit_bytes = self.settings.client_buffer_bytes as u64 / 2;
        match transfer {
            TransferRequest::ReadPage { max_bytes, .. } | TransferRequest::ReadLog { max_bytes, .. }
                if let Some(wait) = self.check_transfer_memory(max_bytes as usize) =>
            {
                return Some(wait);
            }
            TransferRequest::ReadPage { start, next_key, max_bytes } => self.read_page(
                host,
                &request.header,
                status,
                (start, next_key.to_vec()),
                create_size(max_bytes),
            ),
            TransferRequest::ReadLog { cursor, max_bytes } => {
                self.start_log_read(host, &request.header, status, cursor, create_size(max_bytes))
            }
            TransferRequest::Upload { id, offset, bytes }
                if let Err(cause) =
                    self.uploads.add_part(partition, (id, offset, bytes), upload_limit_bytes, self.now) =>
            {
                let message =
                    format!("ERR partition {partition} has refused the part at offset {offset}: {cause}");
                self.send_error(host, origin, message)
            }
            TransferRequest::Write { expected, record, payload } if expected == status.record => {
                let history = self.advance_history((call, request), status, &record);
                return self.write_transfer(host, request, call, (expected, record, history), payload);
            }
            _ => self.send_reply(host, origin, Version::NONE, &encode_reply(status, TransferData::None)),
        }
        None
    }

    /// Returns the history after `record` has replaced the one of `status`.
    fn advance_history(
        &self,
        (call, request): (Call, &Request<'_>),
        status: TransferStatus,
        record: &ControlRecord,
    ) -> ControlHistory {
        let extension = decode_extended::<TransferRequest<'_>, _>(request.commands[0].arguments[3]).unzip().1;
        let times = self.store.get_change_times(call, extension.unwrap_or_default());
        let mut history = status.details.history;
        history.record_change((status.record.as_ref(), record), status.cursor, times);
        history
    }

    /// Returns the reason to wait if a reply of about `max_bytes` has no room. A read of 0 bytes returns no data.
    fn check_transfer_memory(&self, max_bytes: usize) -> Option<Wait> {
        let limit_bytes = self.clients.memory.find_reply_limit(self.turn.reply_bytes)?;
        (max_bytes > 0 && limit_bytes <= max_bytes.max(LARGE_TRANSFER_BYTES))
            .then(|| Wait::from_reply_bytes(limit_bytes))
    }

    fn build_transfer_status(
        &mut self,
        partition: PartitionId,
        record: Option<ControlRecord>,
        history: ControlHistory,
    ) -> TransferStatus {
        let is_map_outdated =
            record.as_ref().is_some_and(|each| self.is_activity_unrecorded(partition, each));
        // A switchover waits for the report, and the next sweep is up to 50 ms away.
        if is_map_outdated {
            self.report_activity_changes();
        }
        let map = self.replicator.get_map();
        let stores =
            map.partitions[partition].iter_members().filter_map(|member| map.stores.get(&member.store));
        TransferStatus {
            location: Location {
                cluster: self.replicator.get_cluster().expect("a primary has a cluster"),
                addresses: stores.map(|store| store.info.client_address.clone()).collect(),
            },
            record,
            cursor: self.replicator.get_commit_cursor(partition),
            key_count: 0,
            wall_time: self.replicator.get_wall_time(self.now),
            has_retention: self.replicator.get_retention_policy().is_some_and(|policy| policy.log.is_some()),
            details: TransferDetails {
                whole_payload: None,
                is_map_outdated: is_map_outdated && !self.replicator.has_lost_managers(),
                history,
                has_full_disk: self.replicator.find_full_member(partition).is_some(),
            },
        }
    }

    fn write_transfer(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
        call: Call,
        (old_record, record, history): (Option<ControlRecord>, ControlRecord, ControlHistory),
        payload: TransferPayload<'_>,
    ) -> Option<Wait> {
        let RequestHeader { origin, partition, .. } = request.header;
        let has_payload = !matches!(payload, TransferPayload::None);
        if has_payload && !self.replicator.admit_paced_write(partition, request.get_size_class()) {
            return Some(Wait::LearnerPacing(partition, request.get_size_class()));
        }
        let payload = match payload {
            TransferPayload::None => None,
            TransferPayload::Inline(payload) => Some(payload),
            TransferPayload::Uploaded(id) => self.uploads.find_payload(partition, id),
        };
        let cause = if has_payload && self.replicator.find_full_member(partition).is_some() {
            "the disk of a member is full"
        } else if has_payload && (payload.is_none() || self.store.get_mode(partition) == Mode::Active) {
            "its payload is incomplete, or the partition is active"
        } else {
            match self.store.write_control_record(call, (old_record.as_ref(), &record), &history, payload) {
                Ok(Outcome::Write(payload)) => {
                    let entry = self.replicator.append_entry(partition, payload);
                    self.finish_transfer_write(request, record, history, entry);
                    return None;
                }
                Ok(Outcome::Waiting(ticket)) => {
                    host.count_event("server_transfer_fragmented");
                    return Some(Wait::Load(ticket));
                }
                Ok(outcome) => unreachable!("a control write yielded {outcome:?}"),
                Err(_) => "its payload is malformed",
            }
        };
        self.send_error(host, origin, format!("ERR partition {partition} has refused a transfer: {cause}"));
        None
    }

    /// Replies once `entry`, which stores `record`, has committed.
    fn finish_transfer_write(
        &mut self,
        request: &Request<'_>,
        record: ControlRecord,
        history: ControlHistory,
        entry: rushkv_types::EntryId,
    ) {
        let partition = request.header.partition;
        self.uploads.remove_upload(partition);
        // The watch records of an inactive partition belong to the other side.
        match record.role {
            Role::Active(_) if self.lost_watches.may_have_records(partition) => {}
            Role::Active(_) => self.lost_watches.handle_promotion(partition, self.now),
            _ => self.lost_watches.handle_demotion(partition),
        }
        self.wake_blocked_partition(partition);
        let mut status = self.build_transfer_status(partition, Some(record), history);
        status.cursor.entry = entry;
        self.await_commit(
            request,
            Dependency::OwnEntry(entry),
            Version::NONE,
            encode_reply(status, TransferData::None).into(),
        );
    }

    fn read_page(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
        status: TransferStatus,
        (start, next_key): (LogCursor, Vec<u8>),
        size: ReadSize,
    ) {
        let partition = header.partition;
        let replica = self.replicator.inspect_replica(partition).expect("a primary has a replica");
        let data = match self.replicator.locate_cursor(partition, start) {
            LogProgress::Ahead | LogProgress::Diverged => TransferData::Gap(LogGap::Diverged),
            _ if replica.applied_version < start.entry.version => {
                self.replicator.request_checkpoint();
                TransferData::None
            }
            _ => {
                let (origin, primary_epoch) = (header.origin, self.get_primary_epoch(partition));
                // The few workers of this lane bound the memory of pages.
                return submit_transfer_job(host, JobLane::Bulk, move |engine| {
                    let page = read_transfer_page(engine, replica.replica, &next_key, size.max_bytes);
                    let reply = page.map(|(payload, next_key)| {
                        size.encode_reply(
                            status,
                            TransferData::Page(payload.into(), next_key.map(Into::into)),
                        )
                    });
                    TransferCompletion { origin, partition, primary_epoch, reply, log_read: None }
                });
            }
        };
        self.send_reply(host, header.origin, Version::NONE, &encode_reply(status, data));
    }

    fn start_log_read(
        &mut self,
        host: &mut dyn Host,
        &RequestHeader { origin, partition, .. }: &RequestHeader,
        status: TransferStatus,
        cursor: LogCursor,
        size: ReadSize,
    ) {
        let (primary_epoch, batch) =
            (self.get_primary_epoch(partition), self.store.create_log_batch(partition, size.max_bytes));
        let received_at = self.now;
        let read = LogRead { origin, partition, primary_epoch, received_at, status, cursor, size, batch };
        self.read_log(host, read, None);
    }

    fn read_log(&mut self, host: &mut dyn Host, read: LogRead, overdraft: Option<Reservation>) {
        let LogRead { origin, partition, primary_epoch, cursor, size, .. } = read;
        let mut batch = read.batch.clone();
        let start = LogCursor { point: read.status.cursor.point, ..cursor };
        let data = match self.replicator.locate_cursor(partition, cursor) {
            // The primary was confirmed after the request, so no successor has produced the cursor.
            LogProgress::Ahead | LogProgress::Diverged => TransferData::Gap(LogGap::Diverged),
            LogProgress::UpToDate | LogProgress::Recent(_) if size.max_bytes == 0 => {
                convert_batch(batch, start)
            }
            LogProgress::UpToDate | LogProgress::Recent(..=MAX_INLINE_BYTES) => {
                let entries = self.replicator.iter_recent_entries(partition, cursor);
                let end = entries
                    .take_while(|(entry, _)| entry.version <= read.status.cursor.entry.version)
                    .map(|(entry, payload)| batch.push_entry(entry, payload))
                    .find(|result| *result != Ok(true));
                if let Some(Err(error)) = end {
                    return self.replicator.fail_store(error);
                }
                convert_batch(batch, start)
            }
            LogProgress::Recent(_) | LogProgress::Stored => {
                let log = self.replicator.open_retained_log(partition, Some(cursor));
                let log = log.and_then(Result::ok).expect("the cursor belongs to this log");
                let reservation =
                    overdraft.unwrap_or_else(|| self.log_reads.memory.create_reservation(false));
                return submit_transfer_job(host, JobLane::Script, move |engine| {
                    let mut byte_count = 0;
                    let result = log.visit_entries(engine, &mut |entry, payload| {
                        byte_count += payload.len();
                        Ok(size.max_bytes > 0
                            && entry.version <= read.status.cursor.entry.version
                            && reservation.reserve_writes(byte_count)
                            && batch.push_entry(entry, payload)?)
                    });
                    let reply = result.map(|result| {
                        let data = result.map_or_else(TransferData::Gap, |start| convert_batch(batch, start));
                        size.encode_reply(read.status.clone(), data)
                    });
                    TransferCompletion {
                        origin,
                        partition,
                        primary_epoch,
                        reply,
                        log_read: Some((read, reservation)),
                    }
                });
            }
        };
        self.send_reply(host, origin, Version::NONE, &size.encode_reply(read.status, data));
    }

    /// Returns whether `partition` has been promoted since `primary_epoch`. Otherwise a job may have read a replica that was
    /// being deleted.
    fn has_same_promotion(&self, partition: PartitionId, primary_epoch: Epoch) -> bool {
        self.promoted_partitions.contains(&partition) && self.get_primary_epoch(partition) == primary_epoch
    }

    pub(crate) fn handle_transfer_completion(&mut self, host: &mut dyn Host, completion: TransferCompletion) {
        let TransferCompletion { origin, partition, primary_epoch, reply, log_read } = completion;
        let denied_read = log_read.and_then(|(read, reservation)| reservation.is_denied().then_some(read));
        match (reply, denied_read) {
            (Err(error), _) => self.replicator.fail_store(error),
            _ if !self.has_same_promotion(partition, primary_epoch) => {
                self.refuse_request(host, origin, partition, "changed its primary")
            }
            (Ok(_), Some(read)) => {
                host.count_event("server_transfer_waits_for_memory");
                self.log_reads.queue.push_back(read)
            }
            (Ok(reply), None) => self.send_large_reply(host, origin, Version::NONE, reply),
        }
        self.resume_log_reads(host);
    }

    /// Repeats the first read of the log that has lacked memory, if the overdraft is free.
    fn resume_log_reads(&mut self, host: &mut dyn Host) {
        while !self.log_reads.queue.is_empty()
            && let Some(reservation) = self.log_reads.memory.reserve_overdraft(false)
            && let Some(read) = self.log_reads.queue.pop_front()
        {
            if !self.has_same_promotion(read.partition, read.primary_epoch) {
                self.refuse_request(host, read.origin, read.partition, "changed its primary");
            } else if self.now - read.received_at >= self.settings.hold_timeout {
                self.refuse_request(host, read.origin, read.partition, "is waiting for memory");
            } else {
                self.read_log(host, read, Some(reservation));
            }
        }
        self.log_reads.memory.set_overdraft_offered(self.log_reads.queue.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uploads_share_one_limit_and_an_idle_one_is_dropped() {
        let (mut uploads, id) = (Uploads::default(), UploadId(7, 6));
        let mut add_part =
            |partition, offset, now| uploads.add_part(PartitionId(partition), (id, offset, b"abc"), 10, now);
        assert!(add_part(0, 0, Instant::ZERO).is_ok() && add_part(1, 0, Instant::ZERO).is_err());
        let now = Instant::ZERO + UPLOAD_IDLE_TIMEOUT;
        assert!(add_part(1, 0, now).is_ok() && add_part(0, 3, now).is_err() && add_part(1, 3, now).is_ok());
        assert_eq!(uploads.find_payload(PartitionId(1), id), Some(&b"abcabc"[..]));
    }
}
