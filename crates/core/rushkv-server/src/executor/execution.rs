//! The execution of a request in its partition: the route, the store, the lease and the log.

use std::ops::ControlFlow::Break;

use rushkv_clock::Doubt;
use rushkv_commands::{
    BatchVersions, BlockingMode, Command, MAX_REPLY_BYTES, RequestBody, RequestOptions,
    execute_keyless_command, is_transaction_delimiter,
};
use rushkv_replication::{Route, SizeClass};
use rushkv_resp::limits::{MAX_KEY_BYTES, check_limit};
use rushkv_resp::native::{Envelope, Watches};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_store::count_write_separators;
use rushkv_store::{Call, KeyScan, Outcome};
use rushkv_types::driver::Host;
use rushkv_types::{
    EntryId, Instant, PartitionId, Slot, Version, compute_slot, get_partition, get_slot_range,
};

use crate::Server;
use crate::compat::late_writes::LateTimes;
use crate::compat::lost_watches::WatchVerdict;
use crate::executor::commits::Dependency;
use crate::executor::request::{Destination, Operation, Origin, Request, RequestHeader, merge_slots};
use crate::executor::waiting::Wait;
use crate::forwarding::tunnel::is_tunnel;
use crate::frontend::clients::LARGE_TRANSFER_BYTES;
use crate::frontend::connection::Identity;
use crate::frontend::local::CommandResult;
use crate::frontend::reply_queue::ReplyBytes;
use crate::frontend::scripts::get_script_access;
use crate::server::{NO_MAP_REASON, create_payload_source};

/// The capacity above which the shared reply buffer is freed after use.
pub(crate) const MAX_RETAINED_REPLY_BYTES: usize = 1 << 20;
/// This prefix of a reply holds its first line, unless that is an error.
const REPLY_HEADER_BYTES: usize = 32;
/// The size of the fragments of large writes after which a turn logs no further one.
const FRAGMENT_BYTES_PER_TURN: usize = 128 << 10;
/// The usual size of the deletions of one step of the expiry sweep.
const SWEEP_WRITE_BYTES: usize = 4 << 10;

/// The reason for which a write that needs a job waits until [`LARGE_TRANSFER_BYTES`] of replies have room.
const JOB_MEMORY_WAIT: Wait = Wait::Memory(LARGE_TRANSFER_BYTES.ilog2());

/// A request whose partition has not been determined. The fields are those of [`Request`].
pub(crate) struct Submission<'a> {
    pub origin: Origin,
    pub operation: Operation,
    pub protocol: Protocol,
    pub envelope: Option<Envelope>,
    pub watches: &'a [u8],
    pub frames: &'a [u8],
    pub commands: &'a [Command<'a>],
}

impl<'a> Submission<'a> {
    /// Returns a RESP2 submission without watches and without an envelope.
    pub(crate) fn new(
        origin: Origin,
        operation: Operation,
        frames: &'a [u8],
        commands: &'a [Command<'a>],
    ) -> Self {
        Self { origin, operation, protocol: Protocol::Resp2, envelope: None, watches: &[], frames, commands }
    }
}

/// Copies a short `reply`, or takes the buffer of a large one. Its first line remains for [`Server::execute_transactions`].
#[inline]
fn take_reply(reply: &mut Vec<u8>) -> ReplyBytes {
    if reply.len() <= MAX_RETAINED_REPLY_BYTES {
        return ReplyBytes::from_slice(reply);
    }
    let header = reply[..REPLY_HEADER_BYTES].to_vec();
    ReplyBytes::from_vec(std::mem::replace(reply, header))
}

/// Logs `payload`, behind an empty entry for each further version that its writes have.
#[inline]
fn append_write(
    replicator: &mut rushkv_replication::Replicator,
    partition: PartitionId,
    payload: &[u8],
    batch_versions: BatchVersions,
) -> rushkv_types::EntryId {
    if batch_versions == BatchVersions::Consecutive {
        (0..count_write_separators(payload)).for_each(|_| _ = replicator.append_entry(partition, &[]));
    }
    replicator.append_entry(partition, payload)
}

impl Server {
    /// Checks that `identity` may run `commands` with `watches` as one request, and returns their slot.
    #[inline]
    pub(crate) fn validate_commands(
        &self,
        identity: Identity,
        watches: Watches<'_>,
        commands: &[Command<'_>],
    ) -> CommandResult<Option<Slot>> {
        let mut slot = None;
        for (key, _) in watches {
            check_limit("key", key.len(), MAX_KEY_BYTES)?;
            self.check_key(identity, key)?;
            slot = merge_slots(slot, Some(compute_slot(key)))?;
        }
        for &command in commands {
            if !command.spec.is_executable() {
                return Err(format!("ERR '{}' is not allowed in a native call", command.spec.name).into());
            }
            slot = merge_slots(slot, self.authorize_command(identity, command)?)?;
        }
        Ok(slot)
    }

    /// Checks that `identity` may run `command`, and returns its slot. If a job has parsed its request, the result is that of all commands.
    #[inline]
    pub(crate) fn authorize_command(
        &self,
        identity: Identity,
        command: Command<'_>,
    ) -> CommandResult<Option<Slot>> {
        self.find_authorization(command).unwrap_or_else(|| {
            self.check_command(identity, command)?;
            command.compute_slot()
        })
    }

    /// Checks that `identity` may run the `commands` of a batch, and returns their slot.
    #[inline]
    pub(crate) fn validate_batch(&self, identity: Identity, commands: &[Command<'_>]) -> CommandResult<Slot> {
        let mut slot = None;
        for commands in commands.split(is_transaction_delimiter) {
            slot = merge_slots(slot, self.validate_commands(identity, Watches::default(), commands)?)?;
        }
        Ok(slot.ok_or("ERR a batch names no key")?)
    }

    /// Executes or parks validated commands whose keys are in `slot`.
    #[inline]
    pub(crate) fn submit_commands(
        &mut self,
        host: &mut dyn Host,
        slot: Option<Slot>,
        mut submission: Submission<'_>,
    ) -> CommandResult {
        if slot.is_none()
            && let Some(result) = self.submit_keyless_script(host, &submission)
        {
            return result;
        }
        let slot = slot.or_else(|| self.choose_script_slot(submission.commands));
        let Some(slot) = slot else { return self.execute_keyless_commands(host, &submission) };
        submission.origin.pipeline_position = self.assign_pipeline_position(&submission, slot);
        let Ok(partition_count) = self.get_partition_count() else {
            self.record_rejection(submission.origin, true);
            let origin =
                Origin { late_at: self.compute_late_times(&submission).late_at, ..submission.origin };
            return Err(
                format!("{} {NO_MAP_REASON}", self.choose_error_code(host, origin, "CLUSTERDOWN")).into()
            );
        };
        let partition = get_partition(slot, partition_count);
        if self.hot_keys.should_sample()
            && self.parsed_request.is_none()
            && let Some(key) = submission.commands.iter().flat_map(Command::get_keys).next()
        {
            self.hot_keys.record_sample(self.now, partition, key);
        }
        submission.origin.timing = self.monitor.begin_request(&submission, partition);
        self.submit_request(host, partition, slot, submission);
        Ok(())
    }

    /// Executes or parks an operation on all of `partition`, which must be in the map.
    pub(crate) fn submit_operation(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        submission: Submission<'_>,
    ) {
        let slots = get_slot_range(partition, self.replicator.get_map().get_partition_count());
        self.submit_request(host, partition, slots.start, submission);
    }

    #[inline]
    fn submit_request(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        slot: Slot,
        submission: Submission<'_>,
    ) {
        let (LateTimes { start_deadline, reset_deadline, late_at }, read_mode) =
            (self.compute_late_times(&submission), self.choose_read_mode(&submission, partition));
        let watch_role = self.choose_watch_role(&submission, partition);
        let origin = Origin { late_at, read_mode, watch_role, ..submission.origin };
        let Submission { operation, protocol, envelope, watches, frames, commands, .. } = submission;
        let header = RequestHeader {
            origin,
            operation,
            partition,
            slot,
            protocol,
            envelope,
            received_at: self.now,
            start_deadline,
            reset_deadline,
            write_deadline: envelope.map_or(Instant::NEVER, |_| self.get_write_deadline(origin)),
            ready_at: self.find_scan_arrival(origin).unwrap_or_else(|| self.replicator.get_arrival(self.now)),
            ticket: None,
            has_passed_long_queue: false,
            has_precedence: false,
            permits_receipt: self.pop_receipts.is_enabled,
        };
        // A request that fills most of a large input buffer takes it over.
        let buffer = (self.shared_input.as_ref())
            .filter(|buffer| frames.len() * 2 >= buffer.0.len() && buffer.find_range(frames).is_some())
            .cloned();
        let request = Request { header, watches, frames, commands, buffer: buffer.as_ref() };
        if request.is_write() {
            self.record_write_arrival(&request.header);
        }
        let predecessors = self.waiting.get_predecessors(origin, partition);
        let wait = match predecessors.is_any_parked {
            true => Some(Wait::Predecessor),
            false if predecessors.held_group.is_some() => {
                match self.attempt_held_read(host, &request, predecessors) {
                    Break(None) => None,
                    _ => Some(Wait::Predecessor),
                }
            }
            false if let Break(wait) = self.attempt_held_read(host, &request, predecessors) => wait,
            // Otherwise new writes would take the capacity for which others have waited.
            false
                if self.waiting.has_earlier_write(partition)
                    && frames.len() < LARGE_TRANSFER_BYTES
                    && request.is_write() =>
            {
                Some(Wait::WriteCapacity(partition))
            }
            false
                if let wait = Wait::LearnerPacing(partition, request.get_size_class())
                    && self.waiting.has_queue(wait)
                    && frames.len() < LARGE_TRANSFER_BYTES
                    && request.is_write() =>
            {
                Some(wait)
            }
            false => self.attempt_request(host, &request, predecessors.is_any_uncommitted),
        };
        if matches!(wait, Some(Wait::Route(_) | Wait::Confirmation(_)))
            && !predecessors.is_any_uncommitted
            && self.redirect_if_isolated(host, &request.header)
        {
            return;
        }
        if let Some(wait) = wait {
            self.park_request(host, wait, &request);
        }
    }

    fn execute_keyless_commands(
        &mut self,
        host: &mut dyn Host,
        submission: &Submission<'_>,
    ) -> CommandResult {
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, submission.protocol);
        if submission.operation != Operation::Command {
            writer.write_array_header(submission.commands.len());
        }
        for &command in submission.commands {
            execute_keyless_command(
                command,
                self.replicator.get_wall_clock().get_timestamp(self.now),
                &mut writer,
            );
            check_limit("reply", writer.buffer.len(), MAX_REPLY_BYTES)?;
        }
        self.send_reply(host, submission.origin, Version::NONE, &reply);
        Ok(())
    }

    /// Makes one attempt, and returns the reason to wait if the request had no effect and got no reply.
    /// `sees_pending` makes a read observe uncommitted writes, and delays its reply until they commit.
    #[inline]
    pub(crate) fn attempt_request(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
        sees_pending: bool,
    ) -> Option<Wait> {
        let header @ RequestHeader { partition, .. } = &request.header;
        if self.arrival_clock.adjust_time(self.now) >= header.reset_deadline
            && let Break(wait) = self.check_late_write(host, request)
        {
            return wait;
        }
        if let Break(wait) = self.check_pipeline_order(host, request) {
            return wait;
        }
        let is_write = request.is_write() || header.operation == Operation::Clear;
        let route = self.replicator.get_route(*partition, header.ready_at, is_write);
        if self.is_draining()
            && !header.has_long_work()
            && !matches!(header.origin.destination, Destination::Return(_))
        {
            return self.refuse_during_drain(host, header, route);
        }
        if matches!(route, Route::Hold | Route::Redirect(_))
            && let Break(wait) = self.attempt_backup_read(host, request, sees_pending)
        {
            return wait;
        }
        match route {
            Route::Serve if self.is_inactive_for(header) => return self.refer_request(host, header),
            Route::Serve if let Some(wait) = self.check_holds(host, request) => return Some(wait),
            Route::Serve if is_write && self.must_pause_publisher(request) => {
                return Some(Wait::Route(*partition));
            }
            Route::Serve if self.refuse_new_data(host, request) => return None,
            Route::Serve if let Some(wait) = self.check_ttl_origin(request) => return Some(wait),

            Route::Serve if let Break(wait) = self.admit_watch(host, header) => return wait,
            Route::Serve if is_write && self.refuse_abandoned_write(host, request) => return None,
            Route::Serve if is_write && let Some(wait) = self.check_write_age(header) => return Some(wait),

            Route::Serve => {}
            Route::Hold => return Some(Wait::Route(*partition)),
            Route::AwaitConfirmation => return Some(Wait::Confirmation(*partition)),
            Route::Redirect(_) => return self.handle_misrouted_request(host, request),
        }
        if is_write && self.waiting.blocked.has_preceding_request(header) {
            return Some(Wait::Precedence(header.slot));
        }
        // Under backpressure, a write with many bytes uses the write capacity for which others wait.
        let is_large = request.frames.len() >= LARGE_TRANSFER_BYTES
            && !header.has_passed_long_queue
            && request.is_write();
        if is_large && self.must_queue_large_write(*partition) {
            return Some(Wait::LongQueue(*partition));
        }
        let sees_pending = sees_pending || self.follows_uncertain_write(header);
        let wait = self.execute_operation(host, request, sees_pending);
        if is_write
            && wait.is_none()
            && !matches!(request.commands, [command] if command.changes_only_receipt())
        {
            self.superseded_writes.record_write(host, request, self.now);
        }
        if header.has_passed_long_queue && is_write && header.write_deadline != Instant::NEVER {
            self.hold_long_write(header, wait);
        }
        let is_held = matches!(wait, Some(Wait::WriteCapacity(_) | Wait::LearnerPacing(..)));
        if is_held && is_large { Some(Wait::LongQueue(*partition)) } else { wait }
    }

    /// The part of [`Self::attempt_request`] that follows the admission of `request` to a served partition.
    #[inline]
    fn execute_operation(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
        sees_pending: bool,
    ) -> Option<Wait> {
        let header @ RequestHeader { partition, .. } = &request.header;
        let mut reply = std::mem::take(&mut self.reply_buffer);
        let uncommitted_count = self.uncommitted.get_reply_count();
        let wait = match header.operation {
            Operation::Command => self.execute_body(
                host,
                request,
                request.get_body(&[]),
                sees_pending,
                WatchVerdict::default(),
                &mut reply,
            ),
            Operation::Transaction(_) | Operation::Batch(_) => {
                self.execute_transactions(host, request, sees_pending, &mut reply)
            }
            Operation::CountKeys => self.count_keys(host, header, &mut reply),
            Operation::Clear => self.clear_partition(host, request, &mut reply),
            Operation::ScanKeys(cursor) => Some(self.start_key_scan(host, request, cursor)),
            Operation::CheckWatches => self.check_partition_watches(host, request),
            Operation::GetCommitVersion | Operation::GetWatchVersion => {
                self.send_commit_version(host, header)
            }
            Operation::Transfer => self.execute_transfer(host, request),
            Operation::OpenExport(min_version) => {
                self.open_export(host, header, min_version);
                None
            }
            Operation::Verify => {
                let origin = self.defer_reply(header.origin);
                self.verifications.entry(*partition).or_default().push(origin);
                self.replicator.start_verification(*partition);
                None
            }
        };
        self.recycle_reply_buffer(reply);
        // A request that waits for a commit enters the slow log with its reply.
        if wait.is_none() && self.uncommitted.get_reply_count() == uncommitted_count {
            self.log_answered_request(request);
        }
        wait
    }

    #[inline]
    pub(crate) fn recycle_reply_buffer(&mut self, mut reply: Vec<u8>) {
        if reply.capacity() <= MAX_RETAINED_REPLY_BYTES {
            reply.clear();
            self.reply_buffer = reply;
        }
    }

    #[inline]
    pub(crate) fn execute_body(
        &mut self,
        host: &mut dyn Host,
        original @ Request { header, .. }: &Request<'_>,
        body: RequestBody<'_>,
        sees_pending: bool,
        verdict: WatchVerdict,
        reply: &mut Vec<u8>,
    ) -> Option<Wait> {
        let (partition, blocking_mode) = (header.partition, self.get_blocking_mode(header, body));
        let request = rushkv_commands::Request::new(body, header.envelope, header.protocol);
        // A write cannot be repeated like a read, so its reply needs memory before it takes effect. That of a job is not
        // known in advance, so a job starts while the smallest large reply has room.
        let reply_limit = self.clients.memory.find_reply_limit(self.turn.reply_bytes);
        let has_job_memory = reply_limit.is_none_or(|bytes| bytes >= LARGE_TRANSFER_BYTES);
        let mut call = Call {
            write_reply_limit_bytes: reply_limit,
            // The write that wakes a blocked request is still pending.
            sees_pending: sees_pending || blocking_mode != BlockingMode::Disabled,
            allows_long_request: header.has_passed_long_queue && (has_job_memory || !request.is_write()),
            ..self.create_request_call(header, request.is_write())
        };
        let mut needs_version = request.is_write();
        let full_disk_error = self.describe_full_disk(original);
        let batch_versions = self.choose_batch_versions(body);
        let commit_dependency = loop {
            if needs_version {
                match self.admit_write(original) {
                    Ok(version) => call.next_version = Some(version),
                    Err(wait) => return Some(wait),
                }
            }
            let callers = (&self.settings.users[..], &self.clients);
            let scripts = get_script_access(&self.scripts, callers, header.origin.connection, body);
            let request = rushkv_commands::Request {
                options: RequestOptions {
                    blocking_mode,
                    pop_epoch: (blocking_mode != BlockingMode::Disabled)
                        .then(|| self.replicator.get_map().partitions[partition].primary_epoch),
                    writes_receipt: blocking_mode != BlockingMode::Disabled && original.has_receipt(),
                    scripts,
                    buffer: original.buffer,
                    full_disk_error: full_disk_error.as_deref(),
                    has_lost_watch: verdict.has_lost_watch,
                    batch_versions,
                    awaited_keys: self.waiting.blocked.get_awaited_keys(header.slot, body),
                    requests_scripts: is_tunnel(header.origin.connection),
                    audience: self.pubsub.get_audience(),
                },
                ..request
            };
            match self.store.execute_with_loads(host, call, &request, reply) {
                Outcome::Read => break None,
                Outcome::WaitForCommit(version) => break Some(version),
                Outcome::Waiting(ticket) => return Some(Wait::Load(ticket)),
                Outcome::LongRequestRefused if header.has_passed_long_queue => return Some(JOB_MEMORY_WAIT),
                Outcome::LongRequestRefused => return Some(Wait::LongQueue(partition)),
                Outcome::DoubtfulTime if call.is_time_unconfirmed => return self.confirm_time(host, header),
                Outcome::DoubtfulTime => return self.hold_doubtful_request(host, header),
                Outcome::Write(payload) => {
                    let entry = append_write(&mut self.replicator, partition, payload, batch_versions);
                    self.now = host.read_clock();
                    self.counters.writes += 1;
                    self.turn.reply_bytes += reply.len();
                    let now = self.replicator.get_arrival(self.now);
                    self.waiting.wake_blocked_requests(header.slot, body, payload, now);
                    self.await_own_entry(original, entry, reply);
                    self.defer_publications(partition);
                    return None;
                }
                Outcome::WriteRefused if needs_version && let Some(limit_bytes) = reply_limit => {
                    host.count_event("server_large_reply_deferred");
                    return Some(Wait::from_reply_bytes(limit_bytes));
                }
                // The read met a key that has expired, and must log its deletion.
                Outcome::WriteRefused => {
                    assert!(!needs_version, "the store refused a write that has a version");
                    needs_version = true;
                }
            }
        };
        self.finish_unlogged_request(host, original, commit_dependency.max(verdict.record_version), reply)
    }

    /// Returns the version at which `request` may be logged now, or the reason to wait.
    #[inline]
    fn admit_write(&mut self, request @ Request { header, .. }: &Request<'_>) -> Result<Version, Wait> {
        let partition = header.partition;
        // The last fragment ignores a full cache, like those of `append_fragments`.
        let next_version = match header.ticket {
            Some(ticket) if self.store.has_fragmented_write(partition, ticket) => {
                self.replicator.get_next_version(partition)
            }
            _ if !self.replicator.admit_paced_write(partition, request.get_size_class()) => {
                return Err(Wait::LearnerPacing(partition, request.get_size_class()));
            }
            _ => self.get_next_version(partition),
        };
        next_version.filter(|_| !self.must_hold_write(header)).ok_or(Wait::WriteCapacity(partition))
    }

    /// Answers a `request` that has executed and logged nothing, or returns the reason to wait.
    #[inline]
    fn finish_unlogged_request(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
        commit_dependency: Option<Version>,
        reply: &mut Vec<u8>,
    ) -> Option<Wait> {
        match self.is_only_publication(request) || self.confirm_read(host, &request.header) {
            _ if reply.is_empty() => Some(self.block_request(host, request)),
            false => Some(Wait::Confirmation(request.header.partition)),
            true if self.store.has_publications() => {
                self.finish_publishing_request(host, request, commit_dependency, reply)
            }
            true => self.deliver_read(host, request, commit_dependency, reply),
        }
    }

    /// Sends the `reply` of a confirmed read, once `commit_dependency` has committed, unless it must wait for memory.
    #[inline]
    pub(crate) fn deliver_read(
        &mut self,
        host: &mut dyn Host,
        original @ Request { header, .. }: &Request<'_>,
        commit_dependency: Option<Version>,
        reply: &mut Vec<u8>,
    ) -> Option<Wait> {
        let reply_limit = self.clients.memory.find_reply_limit(self.turn.reply_bytes);
        self.turn.reply_bytes += reply.len();
        if reply_limit.is_some_and(|limit_bytes| reply.len() >= limit_bytes) {
            host.count_event("server_large_reply_deferred");
            return Some(Wait::from_reply_bytes(reply.len()));
        }
        let reported_version = self.store.get_reply_version();
        match commit_dependency {
            None if reply.len() > MAX_RETAINED_REPLY_BYTES => {
                self.send_large_reply(host, header.origin, reported_version, take_reply(reply).into_vec())
            }
            None => self.send_reply(host, header.origin, reported_version, reply),
            // The lease just confirmed shows that no other primary had written when the request arrived, so the reply is correct as
            // soon as the entries that it depends on commit.
            Some(version) => self.await_commit(
                original,
                Dependency::OtherEntry(version),
                reported_version,
                take_reply(reply),
            ),
        }
        None
    }

    /// Returns whether a value that has just been obtained for the request of `header` may be sent to its client.
    #[inline]
    pub(crate) fn confirm_read(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        self.now = host.read_clock();
        if !self.replicator.confirm_read(header.partition, header.ready_at) {
            host.count_event("server_read_outlived_lease");
            return false;
        }
        self.counters.reads += 1;
        true
    }

    /// Returns the call for an attempt of the request of `header`. The time of a read is confirmed after its execution.
    #[inline]
    fn create_request_call(&self, header: &RequestHeader, is_write: bool) -> Call {
        let is_time_unconfirmed =
            is_write && !self.replicator.is_time_confirmed(header.partition, header.ready_at);
        Call { ticket: header.ticket, is_time_unconfirmed, ..self.create_call(header.partition) }
    }

    #[inline]
    pub(crate) fn create_call(&self, partition: PartitionId) -> Call {
        let clock = self.replicator.get_wall_clock();
        Call {
            partition,
            next_version: None,
            feature_version: self.replicator.get_feature_version(),
            wall_time: clock.get_earliest_time(self.now),
            latest_wall_time: clock.get_latest_time(self.now),
            is_doubt_new: clock.get_doubt() == Doubt::New,
            is_doubt_indefinite: clock.is_doubt_indefinite(),
            is_time_unconfirmed: false,
            ticket: None,
            sees_pending: false,
            allows_long_request: false,
            write_reply_limit_bytes: None,
        }
    }

    /// Returns the version of the next write to a served partition, or `None` under backpressure.
    #[inline]
    pub(crate) fn get_next_version(&mut self, partition: PartitionId) -> Option<Version> {
        if self.store.is_write_throttled() {
            self.replicator.request_checkpoint();
            return None;
        }
        self.replicator.get_next_version(partition)
    }

    #[inline]
    fn await_own_entry(&mut self, request: &Request<'_>, entry: EntryId, reply: &mut Vec<u8>) {
        self.await_commit(
            request,
            Dependency::OwnEntry(entry),
            self.store.get_reply_version(),
            take_reply(reply),
        );
    }

    fn count_keys(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
        reply: &mut Vec<u8>,
    ) -> Option<Wait> {
        let key_count =
            self.store.get_key_count(header.partition).filter(|_| self.confirm_read(host, header));
        let Some(key_count) = key_count else { return Some(Wait::Route(header.partition)) };
        ReplyWriter::new(reply, header.protocol).write_unsigned(key_count);
        self.send_reply(host, header.origin, Version::NONE, reply);
        None
    }

    fn clear_partition(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        reply: &mut Vec<u8>,
    ) -> Option<Wait> {
        let partition = header.partition;
        let call = Call {
            next_version: self.get_next_version(partition),
            ticket: header.ticket,
            ..self.create_call(partition)
        };
        let commit_dependency = match self.store.clear_partition(call, header.envelope, reply) {
            Outcome::Write(payload) => {
                let entry = self.replicator.append_entry(partition, payload);
                self.await_own_entry(request, entry, reply);
                self.wake_blocked_partition(partition);
                return None;
            }
            Outcome::Read => None,
            Outcome::WaitForCommit(version) => Some(version),
            Outcome::Waiting(ticket) => return Some(Wait::Load(ticket)),
            Outcome::WriteRefused => return Some(Wait::WriteCapacity(partition)),
            Outcome::LongRequestRefused | Outcome::DoubtfulTime => {
                unreachable!("clearing a partition is no long request, and reads no deadline")
            }
        };
        if !self.confirm_read(host, header) {
            return Some(Wait::Confirmation(partition));
        }
        self.deliver_read(host, request, commit_dependency, reply)
    }

    fn start_key_scan(&mut self, host: &mut dyn Host, request: &Request<'_>, cursor: u64) -> Wait {
        let partition = request.header.partition;
        let options = crate::executor::tasks::get_scan_options(request);
        let (key_count, pattern) = (options.count, options.pattern.map(<[u8]>::to_vec));
        let (wall_time, doubt_end) = self.compute_scan_times(request.header.received_at);
        let scan = KeyScan { partition, cursor, key_count, pattern, wall_time, doubt_end };
        let status = self.replicator.inspect_replica(partition).expect("a served partition has a replica");
        let payloads =
            create_payload_source(self.replicator.inspect_entries(partition, status.applied_version));
        Wait::Load(self.store.start_key_scan(host, scan, payloads))
    }

    /// Logs the time of a served partition if that is possible now, and returns what a key scan must then wait for.
    pub(crate) fn commit_time(&mut self, partition: PartitionId) -> Wait {
        let Some(version) = self.get_next_version(partition) else { return Wait::WriteCapacity(partition) };
        let (ticket, payload) = self.store.commit_time(self.create_call(partition), version);
        if let Some(payload) = payload {
            self.replicator.append_entry(partition, payload);
        }
        Wait::Load(ticket)
    }

    /// Logs the next fragments of large writes. Returns whether more are due at once.
    ///
    /// They ignore a full cache, because the objects that their request has pinned can be evicted only after its end.
    #[inline]
    pub(crate) fn append_fragments(&mut self) -> bool {
        let mut byte_count = 0;
        for (partition, ticket) in self.store.list_fragmented_writes() {
            let age = self.waiting.get_request_age(ticket, self.now);
            if age.is_none() {
                self.store.cancel_fragmented_write(partition, ticket);
            }
            while byte_count < FRAGMENT_BYTES_PER_TURN
                && self.replicator.is_serving(partition)
                && let Some(version) = self.replicator.get_next_version(partition)
                && let Some(fragment) = self.store.take_fragment(partition, version, age.unwrap_or_default())
            {
                self.replicator.append_entry(partition, &fragment);
                self.waiting.record_progress(ticket, self.now);
                byte_count += fragment.len();
            }
        }
        byte_count >= FRAGMENT_BYTES_PER_TURN
    }

    /// Logs the deletions that the expiry sweep has found. If that is not possible now, a change of the route or a later sweep does.
    pub(crate) fn delete_expired_keys(&mut self, partition: PartitionId) {
        if !self.store.has_expired_keys(partition)
            || !self.replicator.is_serving(partition)
            || !self.replicator.admit_paced_write(partition, SizeClass::from_request_bytes(SWEEP_WRITE_BYTES))
        {
            return;
        }
        let Some(next_version) = self.get_next_version(partition) else { return };
        let call = Call { next_version: Some(next_version), ..self.create_call(partition) };
        if let Some(payload) =
            self.store.delete_expired_keys(call, self.pubsub.get_audience().receives_events)
        {
            self.replicator.append_entry(partition, payload);
            self.defer_sweep_events(partition, next_version);
        }
    }
}
