//! Commands that are answered from the replies of internal requests: WATCH, and the commands that cover
//! all partitions of which this server is the primary.
//!
//! A connection has at most one task, and executes nothing else until it ends. The internal requests are
//! held, timed out and checked against the lease like any other.
//!
//! A SCAN cursor is a slot and a position within it, so it stays valid when primaries change. As in Redis
//! Cluster, a scan of all servers misses a partition that moves to a server whose scan has passed it.

use std::ops::ControlFlow;

use rushkv_commands::{
    Command, MAX_REPLY_BYTES, RANDOM_KEY_PAGE_SIZE, RandomKeySearch, SYNTAX_ERROR, ScanOptions,
    resolve_command,
};
use rushkv_resp::limits::check_limit;
use rushkv_resp::{Protocol, Reply, ReplyWriter, encode_request, parse_integer, parse_reply};
use rushkv_store::KeyPage;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{PartitionId, SLOT_COUNT, Slot, get_partition, get_slot_range};

use crate::Server;
use crate::connection::Barrier;
use crate::execution::Submission;
use crate::local::{CommandResult, Invocation};
use crate::request::{Destination, Operation, Origin, Request, visit_commands};

/// The position of the slot in a SCAN cursor.
const CURSOR_SLOT_SHIFT: u32 = 32;
/// The number of partitions after which SCAN returns although it has found fewer keys than COUNT.
const MAX_PARTITIONS_PER_SCAN: usize = 32;

/// A command in progress.
pub(crate) struct Task {
    /// The receiver of the final reply.
    origin: Origin,
    kind: TaskKind,
}

pub(crate) enum TaskKind {
    /// The keys whose versions are being read.
    Watch(Vec<Vec<u8>>),
    /// DBSIZE or FLUSHALL: the same operation on all partitions in parallel.
    Broadcast {
        operation: Operation,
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
    partition: PartitionId,
    page_count: usize,
    key_count: usize,
    encoded_keys: Vec<u8>,
    /// For RANDOMKEY, the search that receives the pages.
    random_key_search: Option<RandomKeySearch>,
}

impl Task {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        match &self.kind {
            TaskKind::Watch(keys) => keys.iter().map(|key| size_of_val(key) + key.len()).sum(),
            TaskKind::Broadcast { .. } => 0,
            TaskKind::Scan(scan) => scan.frame.len() + scan.encoded_keys.capacity(),
        }
    }
}

pub(crate) fn run_dbsize(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    broadcast_operation(server, call, Operation::CountKeys)
}

pub(crate) fn run_flush(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    match call.arguments {
        [_] => {}
        [_, mode] if mode.eq_ignore_ascii_case(b"sync") || mode.eq_ignore_ascii_case(b"async") => {}
        _ => return Err(SYNTAX_ERROR.into()),
    }
    broadcast_operation(server, call, Operation::Clear)
}

fn broadcast_operation(
    server: &mut Server,
    call: &mut Invocation<'_>,
    operation: Operation,
) -> CommandResult {
    server.get_partition_count()?;
    let partitions: Vec<_> = server.iter_led_partitions(0).collect();
    // The extra reply below ends the task also when there is no partition.
    let kind = TaskKind::Broadcast { operation, remaining_count: partitions.len() + 1, sum: 0, error: None };
    let origin = server.begin_task(call.connection, kind);
    for partition in partitions {
        server.submit_operation(call.host, partition, Submission::new(origin, operation, &[], &[]));
    }
    server.send_reply(call.host, origin, 0, b":0\r\n");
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
    let mut frame = Vec::new();
    encode_request(&mut frame, arguments);
    let scan = Scan {
        frame,
        sufficient_key_count,
        partition: 0,
        page_count: 0,
        key_count: 0,
        encoded_keys: Vec::new(),
        random_key_search,
    };
    let origin = server.defer_reply(Origin::new_ordered(call.connection));
    server.continue_scan(call.host, origin, scan, cursor);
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

    fn store_task(&mut self, origin: Origin, kind: TaskKind) -> Origin {
        let connection =
            self.clients.modify_connection(origin.connection).expect("the task has a connection");
        (connection.task, connection.barrier) =
            (Some(Box::new(Task { origin, kind })), Barrier::EarlierReplies);
        Origin { destination: Destination::Task, ..origin }
    }

    /// Passes the reply of an internal request to the task of the open connection `id`.
    pub(crate) fn handle_task_reply(&mut self, host: &mut dyn Host, id: ConnectionId, reply_bytes: &[u8]) {
        let (reply, _) = parse_reply(reply_bytes).ok().flatten().expect("the server encoded the reply");
        let connection = self.clients.modify_connection(id).expect("the task has a connection");
        let Task { origin, kind } = *connection.task.take().expect("an internal request has a task");
        // A redirect is meaningless for a command without keys.
        let reply_error = reply.as_error().map(|message| match message.starts_with(b"MOVED") {
            true => "TRYAGAIN a partition moved to another server during the command".to_owned(),
            false => String::from_utf8_lossy(message).into_owned(),
        });
        match (kind, reply.as_array()) {
            (TaskKind::Watch(keys), Some(versions)) => {
                connection.transaction.get_or_insert_default().add_watches(&keys, versions);
                self.send_reply(host, origin, 0, b"+OK\r\n");
            }
            (TaskKind::Watch(_), None) => self.send_reply(host, origin, 0, reply_bytes),
            (TaskKind::Scan(scan), Some([cursor, keys])) => {
                self.add_scan_page(host, origin, scan, cursor, keys)
            }
            (TaskKind::Scan(_), _) => {
                self.send_error(host, origin, reply_error.expect("a reply is a page or an error"))
            }
            (TaskKind::Broadcast { operation, remaining_count, sum, error }, _) => {
                let (sum, error) = (sum + reply.as_integer().unwrap_or(0) as u64, error.or(reply_error));
                match (remaining_count - 1, operation, error) {
                    (0, Operation::Clear, None) => self.send_reply(host, origin, 0, b"+OK\r\n"),
                    (0, Operation::Clear, Some(error)) => {
                        self.send_error(
                            host,
                            origin,
                            format!("UNCERTAIN only some partitions were flushed: {error}"),
                        );
                    }
                    (0, _, None) => self.send_reply(host, origin, 0, format!(":{sum}\r\n").as_bytes()),
                    (0, _, Some(error)) => self.send_error(host, origin, error),
                    (remaining_count, _, error) => {
                        self.store_task(
                            origin,
                            TaskKind::Broadcast { operation, remaining_count, sum, error },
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
        let keys = keys.as_array().expect("a page has an array of keys");
        let mut writer = ReplyWriter::new(&mut scan.encoded_keys, Protocol::Resp2);
        keys.iter().filter_map(Reply::as_bytes).for_each(|key| writer.write_bulk(key));
        (scan.key_count, scan.page_count) = (scan.key_count + keys.len(), scan.page_count + 1);
        let limit_bytes = MAX_REPLY_BYTES.min(self.settings.client_buffer_bytes / 4);
        if let Err(error) = check_limit("reply", scan.encoded_keys.len(), limit_bytes) {
            return self.send_error(host, origin, format!("ERR {error}; use SCAN"));
        }
        let page_cursor = cursor.as_bytes().and_then(parse_integer).expect("a page has a cursor") as u64;
        let slots = get_slot_range(scan.partition, self.replicator.get_map().partitions.len() as u32);
        let cursor = if page_cursor == 0 { u64::from(slots.end) << CURSOR_SLOT_SHIFT } else { page_cursor };
        if scan.random_key_search.is_some() {
            let keys: Vec<_> = keys.iter().filter_map(Reply::as_bytes).collect();
            return self.continue_random_key_search(host, origin, scan, &keys, cursor);
        }
        let is_sufficient = scan.sufficient_key_count.is_some_and(|key_count| {
            page_cursor != 0 || scan.key_count >= key_count || scan.page_count >= MAX_PARTITIONS_PER_SCAN
        });
        if is_sufficient {
            let cursor = if self.find_scan_partition(cursor).is_some() { cursor } else { 0 };
            return self.finish_scan(host, origin, &scan, cursor);
        }
        self.continue_scan(host, origin, scan, cursor);
    }

    /// Returns the first partition at or after `cursor` that this server leads and that may have keys.
    fn find_scan_partition(&self, cursor: u64) -> Option<PartitionId> {
        let slot = Some(cursor >> CURSOR_SLOT_SHIFT).filter(|&slot| slot < SLOT_COUNT.into())?;
        let first_partition = get_partition(slot as Slot, self.replicator.get_map().partitions.len() as u32);
        self.iter_led_partitions(first_partition).find(|&partition| {
            self.store.get_key_count(partition) != Some(0) || !self.replicator.has_lease(partition, self.now)
        })
    }

    fn continue_scan(&mut self, host: &mut dyn Host, origin: Origin, mut scan: Scan, cursor: u64) {
        let Some(partition) = self.find_scan_partition(cursor) else {
            return match scan.random_key_search {
                Some(_) => self.continue_random_key_search(host, origin, scan, &[], 0),
                None => self.finish_scan(host, origin, &scan, 0),
            };
        };
        scan.partition = partition;
        let frame = scan.frame.clone();
        let origin = self.store_task(origin, TaskKind::Scan(scan));
        let submit = |commands: &[Command<'_>]| {
            self.submit_operation(
                host,
                partition,
                Submission::new(origin, Operation::ScanKeys(cursor), &frame, commands),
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
            ControlFlow::Continue(cursor) => self.continue_scan(host, origin, scan, cursor),
            ControlFlow::Break(key) => {
                let connection =
                    self.clients.get_connection(origin.connection).expect("the task has a connection");
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, connection.protocol).write_optional_bulk(key.as_deref());
                self.send_reply(host, origin, 0, &reply);
            }
        }
    }

    fn finish_scan(&mut self, host: &mut dyn Host, origin: Origin, scan: &Scan, cursor: u64) {
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        if scan.sufficient_key_count.is_some() {
            writer.write_array_header(2);
            writer.write_bulk(cursor.to_string());
        }
        writer.write_array_header(scan.key_count);
        writer.write_raw(&scan.encoded_keys);
        self.send_reply(host, origin, 0, &reply);
    }

    /// Returns the SCAN reply for one page, without the keys that the options or the user's prefixes exclude.
    pub(crate) fn encode_key_page(&self, request: &Request<'_>, mut page: KeyPage) -> Vec<u8> {
        let (options, identity) =
            (get_scan_options(request), self.get_identity(request.header.origin.connection));
        page.keys.retain(|(key, object_type)| {
            options.matches_type(*object_type) && self.check_key(identity, key).is_ok()
        });
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        writer.write_array_header(2);
        writer.write_bulk(page.next_cursor.unwrap_or(0).to_string());
        writer.write_array_header(page.keys.len());
        page.keys.iter().for_each(|(key, _)| writer.write_bulk(key));
        reply
    }

    /// Runs `RKV.PARTITION partition (DBSIZE | FLUSHALL | VERSION | SCAN cursor [options])`.
    pub(crate) fn submit_partition_command(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let partition = self.parse_partition(arguments[1])?;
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
            "scan" => Operation::ScanKeys(ScanOptions::parse_key_scan(command.arguments)?.cursor),
            name => return Err(format!("ERR '{name}' cannot run inside 'rkv.partition'").into()),
        };
        let mut frame = Vec::new();
        encode_request(&mut frame, command.arguments);
        self.submit_operation(host, partition, Submission::new(origin, operation, &frame, &[command]));
        Ok(())
    }

    /// Parses the id of a partition that is in the map.
    pub(crate) fn parse_partition(&self, argument: &[u8]) -> CommandResult<PartitionId> {
        let (partition, partition_count) =
            (crate::local::parse_integer_argument(argument)?, self.get_partition_count()?);
        PartitionId::try_from(partition).ok().filter(|&partition| partition < partition_count).ok_or_else(
            || format!("ERR partition {partition} is outside the range 0 to {}", partition_count - 1).into(),
        )
    }
}
