//! Commands that are answered from the replies of internal requests: WATCH, scans, and [`crate::executor::broadcasts`].
//!
//! A connection has at most one task, and executes nothing else until it ends. The internal requests are
//! held, timed out and checked against the lease like any other.
//!
//! SCAN and KEYS cover the whole cluster. Their position is a slot and a hash, so it stays valid when primaries change.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use rushkv_commands::{MAX_REPLY_BYTES, RANDOM_KEY_PAGE_SIZE, RandomKeySearch, ScanOptions, resolve_command};
use rushkv_replication::Arrival;
use rushkv_resp::limits::check_limit;
use rushkv_resp::{Protocol, Reply, ReplyWriter, encode_request, parse_integer, parse_reply};
use rushkv_store::KeyPage;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{PartitionId, SLOT_COUNT, Slot, Version, get_partition, get_slot_range};

use crate::Server;
use crate::compat::forwarded_scans::FORWARDED_REQUEST_BYTES;
use crate::compat::keyspace_scope::Scope;
use crate::compat::scan_cursors::{get_slot_start, is_cluster_cursor, needs_token};
use crate::executor::broadcasts::Broadcast;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, Request};
use crate::frontend::connection::Barrier;
use crate::frontend::local::{CommandResult, Invocation, parse_integer_argument};

/// The position of the slot in a SCAN cursor.
pub(crate) const CURSOR_SLOT_SHIFT: u32 = 32;
/// The number of partitions after which SCAN returns although it has found fewer keys than COUNT.
const MAX_PARTITIONS_PER_SCAN: usize = 256;
/// The limit of the pages that one scan has requested and not used.
const MAX_PAGE_REQUEST_COUNT: usize = 64;
/// The same limit per page that a SCAN has used. It bounds the work that is discarded when the SCAN returns.
const PAGE_REQUESTS_PER_USED_PAGE: usize = 4;

/// A command in progress.
pub(crate) struct Task {
    /// The receiver of the final reply.
    origin: Origin,
    kind: TaskKind,
}

pub(crate) enum TaskKind {
    /// WATCH, whose state is in the transaction of its connection.
    Watch,
    Broadcast(Broadcast),
    Scan(Scan),
}

/// SCAN, KEYS or RANDOMKEY. It uses pages in the order of their positions, and requests those of several partitions at once.
pub(crate) struct Scan {
    /// The SCAN command that carries the options.
    frame: Vec<u8>,
    /// SCAN's COUNT, or `None` for KEYS, which continues to the end.
    sufficient_key_count: Option<usize>,
    /// The client's cursor.
    cursor: u64,
    scope: Scope,
    /// The arrival of the command. One confirmation of it by each peer covers all local pages.
    arrival: Arrival,
    /// The requests whose pages are unused, ordered by partition. All but the first are for the start of their partitions.
    page_requests: VecDeque<PageRequest>,
    /// The position of the next page.
    position: u64,
    page_count: usize,
    key_count: usize,
    encoded_keys: Vec<u8>,
    /// For RANDOMKEY, the search that receives the pages.
    random_key_search: Option<RandomKeySearch>,
}

struct PageRequest {
    request_id: u64,
    partition: PartitionId,
    reply: Option<Vec<u8>>,
}

impl Scan {
    /// Returns the number of pages that should be in progress. For SCAN, it is the estimate of those that COUNT still requires.
    fn compute_request_limit(&self) -> usize {
        let Some(sufficient_key_count) = self.sufficient_key_count else {
            return if self.random_key_search.is_some() { 1 } else { MAX_PAGE_REQUEST_COUNT };
        };
        let missing_key_count = sufficient_key_count.saturating_sub(self.key_count);
        (missing_key_count.saturating_mul(self.page_count).div_ceil(self.key_count.max(1)))
            .min(self.page_count * PAGE_REQUESTS_PER_USED_PAGE)
            .min(MAX_PARTITIONS_PER_SCAN.saturating_sub(self.page_count))
            .min(MAX_PAGE_REQUEST_COUNT)
    }
}

impl Task {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        match &self.kind {
            TaskKind::Watch => 0,
            TaskKind::Broadcast(broadcast) => broadcast.get_memory_bytes(),
            TaskKind::Scan(scan) => {
                let request_bytes = FORWARDED_REQUEST_BYTES + scan.frame.len();
                let page_bytes = scan
                    .page_requests
                    .iter()
                    .map(|request| request.reply.as_ref().map_or(request_bytes, Vec::len));
                scan.frame.len() + scan.encoded_keys.capacity() + page_bytes.sum::<usize>()
            }
        }
    }
}

pub(crate) fn run_scan(
    server: &mut Server,
    call: &mut Invocation<'_>,
    options: &ScanOptions<'_>,
) -> CommandResult {
    begin_scan(server, call, call.arguments, options.cursor, Some(options.count), None)
}

pub(crate) fn run_keys(server: &mut Server, call: &mut Invocation<'_>, pattern: &[u8]) -> CommandResult {
    begin_scan(server, call, &[b"SCAN", b"0", b"COUNT", b"1000", b"MATCH", pattern], 0, None, None)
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
    let (position, scope) = if random_key_search.is_some() {
        (cursor, Scope::Share(server.compute_assignment()))
    } else if is_cluster_cursor(cursor) {
        let position = server.scan_cursors.find_position(cursor, is_restricted);
        (position.unwrap_or(get_slot_start(cursor)), Scope::Cluster)
    } else {
        // The pages before any other cursor, such as one of 0.3.0, may have skipped partitions.
        (0, Scope::Cluster)
    };
    let mut frame = Vec::new();
    encode_request(&mut frame, arguments);
    let scan = Scan {
        frame,
        sufficient_key_count,
        cursor,
        scope,
        arrival: server.replicator.get_arrival(server.now),
        page_requests: VecDeque::new(),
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

    /// Returns the arrival of the local command for which `origin` requests a page, if it does.
    #[inline]
    pub(crate) fn find_scan_arrival(&self, origin: Origin) -> Option<Arrival> {
        let Destination::Peer(request_id) = origin.destination else { return None };
        let id = self.forwarded_scans.find_requester(request_id)?;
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
        match kind {
            TaskKind::Watch => self.continue_watch(host, origin, reply.as_array(), reply_bytes),
            TaskKind::Broadcast(broadcast) => self.add_broadcast_reply(host, origin, broadcast, &reply),
            TaskKind::Scan(_) => unreachable!("a page has a request id"),
        }
    }

    /// Passes a page or an error to the scan of connection `id`, unless that scan has ended.
    pub(crate) fn handle_page_reply(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        request_id: u64,
        reply: &[u8],
    ) {
        let Some(connection) = self.clients.modify_connection(id) else { return };
        let Some(task) = connection.task.take_if(|task| matches!(task.kind, TaskKind::Scan(_))) else {
            return;
        };
        let Task { origin, kind: TaskKind::Scan(mut scan) } = *task else {
            unreachable!("the task is a scan")
        };
        if let Some(request) = scan.page_requests.iter_mut().find(|request| request.request_id == request_id)
        {
            request.reply = Some(reply.to_vec());
        }
        self.continue_scan(host, origin, scan);
    }

    /// Uses the pages that have arrived, and then either replies or requests further ones.
    fn continue_scan(&mut self, host: &mut dyn Host, origin: Origin, mut scan: Scan) {
        loop {
            let Some(partition) = self.find_scan_partition(&scan) else {
                if scan.random_key_search.is_none() {
                    return self.finish_scan(host, origin, &scan, true);
                }
                scan.position = 0;
                match self.add_random_key_page(host, origin, &mut scan, &[]) {
                    ControlFlow::Continue(()) => continue,
                    ControlFlow::Break(()) => return,
                }
            };
            while scan.page_requests.pop_front_if(|request| request.partition < partition).is_some() {}
            let is_ready =
                |request: &mut PageRequest| request.partition == partition && request.reply.is_some();
            let Some(page) = scan.page_requests.pop_front_if(is_ready).and_then(|request| request.reply)
            else {
                return self.request_pages(host, origin, scan, partition);
            };
            if self.add_scan_page(host, origin, &mut scan, partition, &page).is_break() {
                return;
            }
        }
    }

    /// Requests the next page of `scan`, which is in `partition`, and the first pages of the following partitions.
    fn request_pages(&mut self, host: &mut dyn Host, origin: Origin, mut scan: Scan, partition: PartitionId) {
        let mut new_requests = Vec::new();
        if scan.page_requests.front().is_none_or(|request| request.partition != partition) {
            let request_id = self.forwarded_scans.draw_request_id();
            scan.page_requests.push_front(PageRequest { request_id, partition, reply: None });
            new_requests.push((request_id, partition));
        }
        while scan.page_requests.len() < scan.compute_request_limit()
            && let Some(last) = scan.page_requests.back()
            && let Some(partition) = self.find_nonempty_partition(&scan, PartitionId(last.partition.0 + 1))
        {
            let request_id = self.forwarded_scans.draw_request_id();
            scan.page_requests.push_back(PageRequest { request_id, partition, reply: None });
            new_requests.push((request_id, partition));
        }
        let (frame, position) = (scan.frame.clone(), scan.position);
        // A local error is delivered before `request_page` returns.
        self.store_task(origin, TaskKind::Scan(scan));
        for (request_id, partition) in new_requests {
            self.request_page(host, origin.connection, request_id, (partition, position), &frame);
        }
    }

    /// Adds the `page` of `partition` to `scan`. Returns `Break` if that has answered the command.
    fn add_scan_page(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        scan: &mut Scan,
        partition: PartitionId,
        page: &[u8],
    ) -> ControlFlow<()> {
        let (reply, _) = parse_reply(page).ok().flatten().expect("the page has been validated");
        let Some([cursor, keys]) = reply.as_array() else {
            self.send_error(host, origin, reply.as_error().expect("a reply is a page or an error"));
            return ControlFlow::Break(());
        };
        // The primary that supplied the page does not know the user.
        let identity = self.get_identity(origin.connection);
        let keys = keys.as_array().expect("a page has an array of keys").iter().filter_map(Reply::as_bytes);
        let keys: Vec<_> = keys.filter(|key| self.check_key(identity, key).is_ok()).collect();
        let mut writer = ReplyWriter::new(&mut scan.encoded_keys, Protocol::Resp2);
        keys.iter().for_each(|key| writer.write_bulk(key));
        (scan.key_count, scan.page_count) = (scan.key_count + keys.len(), scan.page_count + 1);
        let limit_bytes = MAX_REPLY_BYTES.min(self.settings.client_buffer_bytes / 4);
        if let Err(error) = check_limit("reply", scan.encoded_keys.len(), limit_bytes) {
            self.send_error(host, origin, format!("ERR {error}; use SCAN"));
            return ControlFlow::Break(());
        }
        let page_cursor = cursor.as_bytes().and_then(parse_integer).expect("a page has a cursor") as u64;
        let slots = get_slot_range(partition, self.replicator.get_map().get_partition_count());
        scan.position =
            if page_cursor == 0 { u64::from(slots.end) << CURSOR_SLOT_SHIFT } else { page_cursor };
        if scan.random_key_search.is_some() {
            return self.add_random_key_page(host, origin, scan, &keys);
        }
        let is_sufficient = scan.sufficient_key_count.is_some_and(|key_count| {
            page_cursor != 0 || scan.key_count >= key_count || scan.page_count >= MAX_PARTITIONS_PER_SCAN
        });
        if is_sufficient && self.find_scan_partition(scan).is_some() {
            self.finish_scan(host, origin, scan, false);
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    /// Returns the partition of the next page of `scan`, if there is one.
    fn find_scan_partition(&self, scan: &Scan) -> Option<PartitionId> {
        let slot = Some(scan.position >> CURSOR_SLOT_SHIFT).filter(|&slot| slot < SLOT_COUNT.into())?;
        let first_partition = get_partition(slot as Slot, self.replicator.get_map().get_partition_count());
        self.find_nonempty_partition(scan, first_partition)
    }

    /// Returns the first partition from `first_partition` on that `scan` covers and that may have keys.
    fn find_nonempty_partition(&self, scan: &Scan, first_partition: PartitionId) -> Option<PartitionId> {
        self.iter_scope(scan.scope, first_partition).find(|&partition| {
            self.store.get_key_count(partition) != Some(0)
                || self.store.get_mode(partition) != rushkv_store::Mode::Active
                || !self.replicator.has_lease(partition, scan.arrival.time)
                || self.has_uncertain_write(partition, scan.arrival.time)
        })
    }

    /// Passes the `keys` before the position of `scan` to its search. Returns `Break` if that has answered the command.
    fn add_random_key_page(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        scan: &mut Scan,
        keys: &[&[u8]],
    ) -> ControlFlow<()> {
        let search = scan.random_key_search.as_mut().expect("the command is RANDOMKEY");
        // A request for a partition that was skipped as empty belongs to the former position.
        scan.page_requests.clear();
        search.add_page(keys, scan.position).map_continue(|position| scan.position = position).map_break(
            |key| {
                let connection =
                    self.clients.get_connection(origin.connection).expect("the task has a connection");
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, connection.session.protocol).write_optional_bulk(key.as_deref());
                self.send_reply(host, origin, Version::NONE, &reply);
            },
        )
    }

    fn finish_scan(&mut self, host: &mut dyn Host, origin: Origin, scan: &Scan, is_complete: bool) {
        self.scan_cursors.release_cursor(scan.cursor);
        let is_restricted = self.has_key_prefixes(origin.connection);
        let cursor = if is_complete {
            0
        } else {
            self.scan_cursors.create_cluster_cursor(scan.position, is_restricted)
        };
        if !is_complete && needs_token(scan.position, is_restricted) {
            self.announce_token(host, cursor, scan.position, scan.cursor);
        }
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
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
        let is_restricted = self.has_key_prefixes(origin.connection);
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
    /// [`crate::compat::reply_timeouts`] has `FENCE`. `LOSTWATCHES session_id age_us` is [`Self::submit_proxy_watch_check`],
    /// and `BACKUPS` is the proxy's `WAIT`.
    pub(crate) fn submit_partition_command(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        envelope: Option<rushkv_resp::native::Envelope>,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let partition = self.parse_partition(arguments[1])?;
        match arguments {
            [_, _, name] if name.eq_ignore_ascii_case(b"fence") => {
                return self.submit_fence(host, origin, partition, envelope);
            }
            [_, _, name, _] if name.eq_ignore_ascii_case(b"transfer") => {
                return self.submit_transfer(host, origin, partition, arguments);
            }
            [_, _, name] if name.eq_ignore_ascii_case(b"backups") => {
                self.check_role(
                    self.get_identity(origin.connection),
                    crate::UserRole::ReadOnly,
                    "rkv.partition",
                )?;
                let reply = format!(":{}\r\n", self.count_guaranteed_backups());
                self.send_reply(host, origin, Version::NONE, reply.as_bytes());
                return Ok(());
            }
            [_, _, name, session_id, age_us]
                if name.eq_ignore_ascii_case(b"lostwatches") && !origin.is_ordered() =>
            {
                return self.submit_proxy_watch_check(host, origin, partition, session_id, age_us);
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
                Submission::new(origin, Operation::GetWatchVersion, &[], &[]),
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
        let (partition, partition_count) = (parse_integer_argument(argument)?, self.get_partition_count()?);
        u32::try_from(partition).ok().filter(|&index| index < partition_count).map(PartitionId).ok_or_else(
            || format!("ERR partition {partition} is outside the range 0 to {}", partition_count - 1).into(),
        )
    }
}
