//! Commands that are answered from the replies of internal requests: WATCH, and the commands that cover
//! many partitions.
//!
//! A connection has at most one task, and executes nothing else until it ends. The internal requests are
//! held, timed out and checked against the lease like any other.
//!
//! The position of a SCAN is a slot and a hash, so it stays valid when primaries change.
//! [`crate::compat::keyspace_scope`] says which partitions a command covers.

use std::ops::ControlFlow;

use rushkv_commands::{
    Command, MAX_REPLY_BYTES, RANDOM_KEY_PAGE_SIZE, RandomKeySearch, SYNTAX_ERROR, ScanOptions,
    resolve_command,
};
use rushkv_replication::Arrival;
use rushkv_resp::limits::check_limit;
use rushkv_resp::{Protocol, Reply, ReplyWriter, encode_request, parse_integer, parse_reply};
use rushkv_store::KeyPage;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{PartitionId, SLOT_COUNT, Slot, Version, get_partition, get_slot_range};

use crate::Server;
use crate::compat::forwarded_scans::{FORWARDED_REQUEST_BYTES, PartitionOperation};
use crate::compat::keyspace_scope::{COUNT_REFUSAL, Scope};
use crate::compat::scan_cursors::{get_slot_start, is_cluster_cursor, is_partition_cursor, needs_token};
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, Request, visit_commands};
use crate::frontend::connection::Barrier;
use crate::frontend::local::{CommandResult, Invocation};

/// The position of the slot in a SCAN cursor.
pub(crate) const CURSOR_SLOT_SHIFT: u32 = 32;
/// The number of partitions after which SCAN returns although it has found fewer keys than COUNT.
const MAX_PARTITIONS_PER_SCAN: usize = 32;

/// A command in progress.
pub(crate) struct Task {
    /// The receiver of the final reply.
    origin: Origin,
    kind: TaskKind,
}

pub(crate) enum TaskKind {
    /// WATCH, whose state is in the transaction of its connection.
    Watch,
    /// DBSIZE or FLUSHALL: the same operation on all partitions in parallel.
    Broadcast {
        operation: PartitionOperation,
        scope: Scope,
        remaining_count: usize,
        sum: u64,
        error: Option<String>,
    },
    Scan(Scan),
}

/// SCAN, KEYS or RANDOMKEY: one page after another.
pub(crate) struct Scan {
    /// The SCAN command that carries the options.
    frame: Vec<u8>,
    /// SCAN's COUNT, or `None` for KEYS, which continues to the end.
    sufficient_key_count: Option<usize>,
    /// The client's cursor.
    cursor: u64,
    scope: Scope,
    /// The arrival of the command. One confirmation of it by each peer covers all pages.
    arrival: Arrival,
    /// The partition and the position of the page in progress.
    partition: PartitionId,
    position: u64,
    page_count: usize,
    key_count: usize,
    encoded_keys: Vec<u8>,
    /// For RANDOMKEY, the search that receives the pages.
    random_key_search: Option<RandomKeySearch>,
}

impl Task {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        match &self.kind {
            TaskKind::Watch => 0,
            TaskKind::Broadcast { remaining_count, .. } => remaining_count * FORWARDED_REQUEST_BYTES,
            TaskKind::Scan(scan) => scan.frame.len() + scan.encoded_keys.capacity(),
        }
    }
}

pub(crate) fn run_dbsize(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    server.get_partition_count()?;
    if call.host.is_replica_port(call.connection) {
        return Err("ERR a replica port stands for several primaries; use RKV.DBSIZE".into());
    }
    let scope = server.find_proven_share(call).ok_or(COUNT_REFUSAL)?;
    broadcast_operation(server, call, PartitionOperation::Count, scope)
}

pub(crate) fn run_cluster_dbsize(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    broadcast_operation(server, call, PartitionOperation::Count, Scope::Cluster)
}

pub(crate) fn run_flush(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    match call.arguments {
        [_] => {}
        [_, mode] if mode.eq_ignore_ascii_case(b"sync") || mode.eq_ignore_ascii_case(b"async") => {}
        _ => return Err(SYNTAX_ERROR.into()),
    }
    // The client may have repeated the flush elsewhere during a freeze of this server, and written again.
    if server.is_command_abandoned(call.connection) {
        return Err("TIMEDOUT the flush waited too long before its start; the request was not applied".into());
    }
    let expires_at =
        server.replicator.get_wall_time(server.now) + server.settings.reply_timeout.as_millis() as u64;
    broadcast_operation(server, call, PartitionOperation::Flush { expires_at }, Scope::Cluster)
}

fn broadcast_operation(
    server: &mut Server,
    call: &mut Invocation<'_>,
    operation: PartitionOperation,
    scope: Scope,
) -> CommandResult {
    server.get_partition_count()?;
    let partitions: Vec<_> = server.iter_scope(scope, PartitionId::FIRST).collect();
    // The extra reply below ends the task also when there is no partition.
    let remaining_count = partitions.len() + 1;
    let kind = TaskKind::Broadcast { operation, scope, remaining_count, sum: 0, error: None };
    let origin = server.begin_task(call.connection, kind);
    for partition in partitions {
        server.request_operation(call.host, call.connection, partition, operation);
    }
    server.send_reply(call.host, origin, Version::NONE, b":0\r\n");
    Ok(())
}

pub(crate) fn run_scan(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let options = ScanOptions::parse_key_scan(call.arguments)?;
    begin_scan(server, call, call.arguments, options.cursor, Some(options.count), None)
}

pub(crate) fn run_keys(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    begin_scan(server, call, &[b"SCAN", b"0", b"COUNT", b"1000", b"MATCH", call.arguments[1]], 0, None, None)
}

pub(crate) fn run_randomkey(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let (search, cursor) = RandomKeySearch::start(server.now.0);
    begin_scan(server, call, &[b"SCAN", b"0", b"COUNT", RANDOM_KEY_PAGE_SIZE], cursor, None, Some(search))
}

fn begin_scan(
    server: &mut Server,
    call: &mut Invocation<'_>,
    arguments: &[&[u8]],
    cursor: u64,
    sufficient_key_count: Option<usize>,
    random_key_search: Option<RandomKeySearch>,
) -> CommandResult {
    server.get_partition_count()?;
    let is_restricted = server.has_key_prefixes(call.connection);
    let position = server.scan_cursors.find_position(cursor, is_restricted).unwrap_or(get_slot_start(cursor));
    let (position, scope) = match server.choose_scan_scope(call) {
        _ if random_key_search.is_some() => (cursor, Scope::Share(server.compute_assignment())),
        _ if is_cluster_cursor(cursor) => (position, Scope::Cluster),
        scope @ Scope::Share(_) if is_partition_cursor(cursor) => (position, scope),
        _ if cursor == 0 => (0, Scope::Cluster),
        // The earlier pages have covered only a share.
        _ => {
            server.write_scan_restart(&mut call.writer);
            return Ok(());
        }
    };
    let mut frame = Vec::new();
    encode_request(&mut frame, arguments);
    let scan = Scan {
        frame,
        sufficient_key_count,
        cursor,
        scope,
        arrival: server.replicator.get_arrival(server.now),
        partition: PartitionId::FIRST,
        position,
        page_count: 0,
        key_count: 0,
        encoded_keys: Vec::new(),
        random_key_search,
    };
    let origin = server.defer_reply(Origin::new_ordered(call.connection));
    server.continue_scan(call.host, origin, scan);
    Ok(())
}

/// Returns the options of a request whose operation is [`Operation::ScanKeys`].
pub(crate) fn get_scan_options<'a>(request: &Request<'a>) -> ScanOptions<'a> {
    ScanOptions::parse_key_scan(request.commands[0].arguments).expect("the options have been validated")
}

impl Server {
    /// Starts a task for the RESP command that is being executed, and returns the origin for its requests.
    pub(crate) fn begin_task(&mut self, id: ConnectionId, kind: TaskKind) -> Origin {
        let origin = self.defer_reply(Origin::new_ordered(id));
        self.store_task(origin, kind)
    }

    pub(crate) fn store_task(&mut self, origin: Origin, kind: TaskKind) -> Origin {
        let connection =
            self.clients.modify_connection(origin.connection).expect("the task has a connection");
        (connection.task, connection.barrier) =
            (Some(Box::new(Task { origin, kind })), Barrier::EarlierReplies);
        Origin { destination: Destination::Task, ..origin }
    }

    /// Returns the arrival of the command for which `origin` requests a page, if it does.
    #[inline]
    pub(crate) fn find_scan_arrival(&self, origin: Origin) -> Option<Arrival> {
        let id = (origin.destination == Destination::Task).then_some(origin.connection)?;
        match &self.clients.get_connection(id)?.task.as_ref()?.kind {
            TaskKind::Scan(scan) => Some(scan.arrival),
            _ => None,
        }
    }

    /// Passes the reply of an internal request to the task of the open connection `id`.
    pub(crate) fn handle_task_reply(&mut self, host: &mut dyn Host, id: ConnectionId, reply_bytes: &[u8]) {
        let (reply, _) = parse_reply(reply_bytes).ok().flatten().expect("the server encoded the reply");
        let connection = self.clients.modify_connection(id).expect("the task has a connection");
        let Task { origin, kind } = *connection.task.take().expect("an internal request has a task");
        let is_redirect = reply.as_error().is_some_and(|message| message.starts_with(b"MOVED"));
        let reply_error = reply.as_error().map(|message| String::from_utf8_lossy(message).into_owned());
        match (kind, reply.as_array()) {
            (TaskKind::Watch, versions) => self.continue_watch(host, origin, versions, reply_bytes),
            (TaskKind::Scan(scan), Some([cursor, keys])) => {
                self.add_scan_page(host, origin, scan, cursor, keys)
            }
            (TaskKind::Scan(scan), _) if is_redirect => self.continue_scan(host, origin, scan),
            (TaskKind::Scan(_), _) => {
                self.send_error(host, origin, reply_error.expect("a reply is a page or an error"))
            }
            (TaskKind::Broadcast { operation, scope, remaining_count, sum, error }, _) => {
                let (sum, error) = (sum + reply.as_integer().unwrap_or(0) as u64, error.or(reply_error));
                match (remaining_count - 1, operation, error) {
                    (0, _, _) if !self.is_scope_valid(scope) => self.send_error(host, origin, COUNT_REFUSAL),
                    (0, PartitionOperation::Flush { .. }, None) => {
                        self.send_reply(host, origin, Version::NONE, b"+OK\r\n")
                    }
                    (0, PartitionOperation::Flush { .. }, Some(error)) => {
                        self.send_error(
                            host,
                            origin,
                            format!(
                                "UNCERTAIN only some partitions were flushed: {}",
                                error.trim_start_matches("UNCERTAIN ")
                            ),
                        );
                    }
                    (0, _, None) => {
                        self.send_reply(host, origin, Version::NONE, format!(":{sum}\r\n").as_bytes())
                    }
                    (0, _, Some(error)) => self.send_error(host, origin, error),
                    (remaining_count, _, error) => {
                        self.store_task(
                            origin,
                            TaskKind::Broadcast { operation, scope, remaining_count, sum, error },
                        );
                    }
                }
            }
        }
    }

    fn add_scan_page(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        mut scan: Scan,
        cursor: &Reply<'_>,
        keys: &Reply<'_>,
    ) {
        // The primary that supplied a forwarded page does not know the user.
        let identity = self.get_identity(origin.connection);
        let keys = keys.as_array().expect("a page has an array of keys").iter().filter_map(Reply::as_bytes);
        let keys: Vec<_> = keys.filter(|key| self.check_key(identity, key).is_ok()).collect();
        let mut writer = ReplyWriter::new(&mut scan.encoded_keys, Protocol::Resp2);
        keys.iter().for_each(|key| writer.write_bulk(key));
        (scan.key_count, scan.page_count) = (scan.key_count + keys.len(), scan.page_count + 1);
        let limit_bytes = MAX_REPLY_BYTES.min(self.settings.client_buffer_bytes / 4);
        if let Err(error) = check_limit("reply", scan.encoded_keys.len(), limit_bytes) {
            return self.send_error(host, origin, format!("ERR {error}; use SCAN"));
        }
        let page_cursor = cursor.as_bytes().and_then(parse_integer).expect("a page has a cursor") as u64;
        let slots = get_slot_range(scan.partition, self.replicator.get_map().get_partition_count());
        scan.position =
            if page_cursor == 0 { u64::from(slots.end) << CURSOR_SLOT_SHIFT } else { page_cursor };
        if scan.random_key_search.is_some() {
            let position = scan.position;
            return self.continue_random_key_search(host, origin, scan, &keys, position);
        }
        let is_sufficient = scan.sufficient_key_count.is_some_and(|key_count| {
            page_cursor != 0 || scan.key_count >= key_count || scan.page_count >= MAX_PARTITIONS_PER_SCAN
        });
        if is_sufficient && self.find_scan_partition(&scan).is_some() {
            return self.finish_scan(host, origin, scan, false);
        }
        self.continue_scan(host, origin, scan);
    }

    /// Returns the first partition at or after the position of `scan` that it covers and that may have keys.
    fn find_scan_partition(&self, scan: &Scan) -> Option<PartitionId> {
        let slot = Some(scan.position >> CURSOR_SLOT_SHIFT).filter(|&slot| slot < SLOT_COUNT.into())?;
        let first_partition = get_partition(slot as Slot, self.replicator.get_map().get_partition_count());
        self.iter_scope(scan.scope, first_partition).find(|&partition| {
            self.store.get_key_count(partition) != Some(0)
                || !self.replicator.has_lease(partition, scan.arrival.time)
        })
    }

    fn continue_scan(&mut self, host: &mut dyn Host, origin: Origin, mut scan: Scan) {
        let Some(partition) = self.find_scan_partition(&scan) else {
            return match scan.random_key_search {
                Some(_) => self.continue_random_key_search(host, origin, scan, &[], 0),
                None => self.finish_scan(host, origin, scan, true),
            };
        };
        scan.partition = partition;
        let (frame, position) = (scan.frame.clone(), scan.position);
        let origin = self.store_task(origin, TaskKind::Scan(scan));
        if !self.is_map_primary(partition) {
            return self.request_page(host, origin.connection, (partition, position), &frame);
        }
        let submit = |commands: &[Command<'_>]| {
            self.submit_operation(
                host,
                partition,
                Submission::new(origin, Operation::ScanKeys(position), &frame, commands),
            );
        };
        visit_commands(&frame, submit).expect("the SCAN command has been validated");
    }

    fn continue_random_key_search(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        mut scan: Scan,
        keys: &[&[u8]],
        cursor: u64,
    ) {
        match scan.random_key_search.as_mut().expect("the command is RANDOMKEY").add_page(keys, cursor) {
            ControlFlow::Continue(position) => self.continue_scan(host, origin, Scan { position, ..scan }),
            ControlFlow::Break(key) => {
                let connection =
                    self.clients.get_connection(origin.connection).expect("the task has a connection");
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, connection.protocol).write_optional_bulk(key.as_deref());
                self.send_reply(host, origin, Version::NONE, &reply);
            }
        }
    }

    /// Writes a page without keys, whose cursor starts a scan of the whole cluster.
    fn write_scan_restart(&mut self, writer: &mut ReplyWriter<'_>) {
        writer.write_array_header(2);
        writer.write_bulk(self.scan_cursors.create_cluster_cursor(0, false).to_string());
        writer.write_array_header(0);
    }

    fn finish_scan(&mut self, host: &mut dyn Host, origin: Origin, scan: Scan, is_complete: bool) {
        self.scan_cursors.release_cursor(scan.cursor);
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        if !self.is_scope_valid(scan.scope) {
            if scan.sufficient_key_count.is_none() {
                let (scope, encoded_keys) = (Scope::Cluster, Vec::new());
                return self.continue_scan(
                    host,
                    origin,
                    Scan { scope, position: 0, key_count: 0, encoded_keys, ..scan },
                );
            }
            self.write_scan_restart(&mut writer);
            return self.send_reply(host, origin, Version::NONE, &reply);
        }
        let is_restricted = self.has_key_prefixes(origin.connection);
        let cursor = match scan.scope {
            _ if is_complete => 0,
            Scope::Share(_) => self.scan_cursors.create_partition_cursor(scan.position, is_restricted),
            Scope::Cluster => self.scan_cursors.create_cluster_cursor(scan.position, is_restricted),
        };
        if is_cluster_cursor(cursor) && needs_token(scan.position, is_restricted) {
            self.announce_token(host, cursor, scan.position, scan.cursor);
        }
        if scan.sufficient_key_count.is_some() {
            writer.write_array_header(2);
            writer.write_bulk(cursor.to_string());
        }
        writer.write_array_header(scan.key_count);
        writer.write_raw(&scan.encoded_keys);
        self.send_reply(host, origin, Version::NONE, &reply);
    }

    /// Returns the SCAN reply for one page, without the keys that the options or the user's prefixes exclude.
    pub(crate) fn encode_key_page(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
        mut page: KeyPage,
    ) -> Vec<u8> {
        let (options, identity) =
            (get_scan_options(request), self.get_identity(request.header.origin.connection));
        page.keys.retain(|(key, object_type)| {
            options.matches_type(*object_type) && self.check_key(identity, key).is_ok()
        });
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        writer.write_array_header(2);
        let (origin, position) = (request.header.origin, page.next_cursor.unwrap_or(0));
        let is_restricted =
            origin.destination != Destination::Task && self.has_key_prefixes(origin.connection);
        if is_restricted {
            self.scan_cursors.release_cursor(options.cursor);
        }
        let cursor = self.scan_cursors.create_partition_cursor(position, is_restricted);
        if needs_token(position, is_restricted) {
            self.announce_token(host, cursor, position, options.cursor);
        }
        writer.write_bulk(cursor.to_string());
        writer.write_array_header(page.keys.len());
        page.keys.iter().for_each(|(key, _)| writer.write_bulk(key));
        reply
    }

    /// Runs `RKV.PARTITION partition (DBSIZE | FLUSHALL | VERSION | SCAN cursor [options])`. Only `FLUSHALL` uses `envelope`.
    /// [`crate::compat::outages`] has `STALL` and `FENCE`.
    pub(crate) fn submit_partition_command(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        envelope: Option<rushkv_resp::native::Envelope>,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let partition = self.parse_partition(arguments[1])?;
        match arguments {
            [_, _, name] if name.eq_ignore_ascii_case(b"stall") => {
                return self.send_stall_duration(host, origin, partition);
            }
            [_, _, name] if name.eq_ignore_ascii_case(b"fence") => {
                return self.submit_fence(host, origin, partition, envelope);
            }
            _ => {}
        }
        if matches!(arguments, [_, _, name] if name.eq_ignore_ascii_case(b"version")) {
            self.check_role(
                self.get_identity(origin.connection),
                crate::UserRole::ReadOnly,
                "rkv.partition",
            )?;
            self.submit_operation(
                host,
                partition,
                Submission::new(origin, Operation::GetCommitVersion, &[], &[]),
            );
            return Ok(());
        }
        let command = resolve_command(&arguments[2..])?;
        self.check_command(self.get_identity(origin.connection), command)?;
        let operation = match command.spec.name {
            "dbsize" => Operation::CountKeys,
            "flushall" | "flushdb" => Operation::Clear,
            "scan" => {
                let cursor = ScanOptions::parse_key_scan(command.arguments)?.cursor;
                // The proxy's `RANDOMKEY` marks a cursor with a plus sign if any position in its slot will do.
                let is_random = command.arguments[1].starts_with(b"+");
                Operation::ScanKeys(
                    match self.scan_cursors.find_position(cursor, self.has_key_prefixes(origin.connection)) {
                        Some(position) => position,
                        None if is_random => self.scan_cursors.draw_position(cursor),
                        None => get_slot_start(cursor),
                    },
                )
            }
            name => return Err(format!("ERR '{name}' cannot run inside 'rkv.partition'").into()),
        };
        let mut frame = Vec::new();
        encode_request(&mut frame, command.arguments);
        let (commands, envelope) = (&[command], envelope.filter(|_| operation == Operation::Clear));
        let submission = Submission { envelope, ..Submission::new(origin, operation, &frame, commands) };
        self.submit_operation(host, partition, submission);
        Ok(())
    }

    /// Parses the id of a partition that is in the map.
    pub(crate) fn parse_partition(&self, argument: &[u8]) -> CommandResult<PartitionId> {
        let (partition, partition_count) =
            (crate::frontend::local::parse_integer_argument(argument)?, self.get_partition_count()?);
        u32::try_from(partition).ok().filter(|&index| index < partition_count).map(PartitionId).ok_or_else(
            || format!("ERR partition {partition} is outside the range 0 to {}", partition_count - 1).into(),
        )
    }
}
