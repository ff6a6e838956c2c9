//! `RKV.EXPORT`: the server's side of a backup.
//!
//! | Request | Reply |
//! |---|---|
//! | `VERSION partition` | The commit version, read under the lease |
//! | `OPEN partition min_version` | `[id, version]` of an engine snapshot, or `TRYAGAIN` until a checkpoint covers `min_version` |
//! | `OPEN-SUPERSEDED store replica` | Like `OPEN`, for a superseded replica of this server |
//! | `OPEN-DETAILS store replica` | Like `OPEN-SUPERSEDED`, for the JSON lines of [`DetailsCursor`] |
//! | `DISCARD-SUPERSEDED store replica` | 1 until a checkpoint has deleted that replica, and then 0 |
//! | `READ id chunk_index` | `[commands, CRC32C, key count so far, is_last]` |
//! | `TOUCH id` | 1 after restarting the export's idle timeout, or 0 if it is not open |
//!
//! A tool reads the versions of all partitions first, so one checkpoint per server serves a whole backup.
//! The engine holds only committed entries, so an open export stays valid if this server is demoted.

use std::collections::BTreeMap;

use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_store::{DetailsCursor, ExportCursor, export_log};
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{Engine, SnapshotId, Storage, StorageError, StorageResult};
use rushkv_types::superseded::SupersededReplica;
use rushkv_types::{Duration, Instant, PartitionId, ReplicaId, Version};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin, RequestHeader};
use crate::executor::waiting::Wait;
use crate::frontend::connection::Barrier;
use crate::frontend::local::{CommandResult, Invocation, parse_integer_argument};

const CHUNK_BYTES: usize = 256 << 10;
const MAX_EXPORT_COUNT: usize = 256;
/// A snapshot keeps overwritten data on disk, so an export that is neither read nor touched for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

type ExportId = u64;

/// The exports of one server.
#[derive(Default)]
pub(crate) struct Exports {
    /// The exports that wait for a `READ`. A running job owns its export.
    idle: BTreeMap<ExportId, (Export, Instant)>,
    running_count: usize,
    opened_count: u32,
}

pub(crate) struct Export {
    id: ExportId,
    snapshot: SnapshotId,
    source: ExportSource,
    next_index: u64,
}

enum ExportSource {
    Data(ExportCursor),
    UnreadLog(SupersededReplica),
    /// The lines that the cursor has returned last, and the length of those that have been sent.
    Details {
        cursor: DetailsCursor,
        lines: Vec<u8>,
        offset: usize,
    },
    /// The commands of a log, and the length of those that have been sent.
    Log {
        commands: Vec<u8>,
        offset: usize,
        key_count: u64,
    },
}

/// Returns the chunk of `bytes` at `offset`, and advances that.
fn take_chunk(bytes: &[u8], offset: &mut usize) -> Vec<u8> {
    let start = std::mem::replace(offset, bytes.len().min(*offset + CHUNK_BYTES));
    bytes[start..*offset].to_vec()
}

impl ExportSource {
    fn read_chunk(&mut self, engine: &dyn Engine, snapshot: SnapshotId) -> StorageResult<Vec<u8>> {
        match self {
            Self::Data(cursor) => cursor.read_chunk(engine, CHUNK_BYTES),
            Self::UnreadLog(replica) => {
                let (commands, key_count) = export_log(engine, *replica, snapshot)?;
                *self = Self::Log { commands, offset: 0, key_count };
                self.read_chunk(engine, snapshot)
            }
            Self::Details { cursor, lines, offset } => {
                if *offset == lines.len() {
                    (*lines, *offset) = (cursor.read_lines(engine, snapshot, CHUNK_BYTES / 2)?, 0);
                }
                Ok(take_chunk(lines, offset))
            }
            Self::Log { commands, offset, .. } => Ok(take_chunk(commands, offset)),
        }
    }

    fn get_key_count(&self) -> u64 {
        match self {
            Self::Data(cursor) => cursor.get_key_count(),
            Self::UnreadLog(_) | Self::Details { .. } => 0,
            Self::Log { key_count, .. } => *key_count,
        }
    }

    fn is_finished(&self) -> bool {
        match self {
            Self::Data(cursor) => cursor.is_finished(),
            Self::UnreadLog(_) => false,
            Self::Details { cursor, lines, offset } => cursor.is_finished() && *offset == lines.len(),
            Self::Log { commands, offset, .. } => *offset == commands.len(),
        }
    }
}

/// The output of an export's job.
pub(crate) enum ExportCompletion {
    Opened { origin: Origin, partition: PartitionId, replica: ReplicaId, snapshot: SnapshotId },
    SupersededOpened { origin: Origin, replica: SupersededReplica, is_details: bool, snapshot: SnapshotId },
    ChunkRead { origin: Origin, export: Export, reply: StorageResult<Vec<u8>> },
    Closed,
}

impl Exports {
    fn is_full(&self) -> bool {
        self.idle.len() + self.running_count >= MAX_EXPORT_COUNT
    }

    fn submit_job(
        &mut self,
        host: &mut dyn Host,
        lane: JobLane,
        job: impl FnOnce(Storage<'_>) -> ExportCompletion + Send + 'static,
    ) {
        self.running_count += 1;
        host.submit_job(lane, Box::new(move |storage| Box::new(job(storage))));
    }

    fn close_snapshot(&mut self, host: &mut dyn Host, snapshot: SnapshotId) {
        self.submit_job(host, JobLane::Bulk, move |storage| {
            storage.engine.close_snapshot(snapshot);
            ExportCompletion::Closed
        });
    }

    /// Closes the exports that have timed out, and returns the time at which the next one does.
    #[inline]
    pub(crate) fn expire_idle(&mut self, host: &mut dyn Host, now: Instant) -> Instant {
        if self.idle.is_empty() {
            return Instant::NEVER;
        }
        let expired: Vec<_> = self.idle.extract_if(.., |_, (_, deadline)| *deadline <= now).collect();
        for (_, (export, _)) in expired {
            host.count_event("server_export_abandoned");
            self.close_snapshot(host, export.snapshot);
        }
        self.idle.values().map(|(_, deadline)| *deadline).min().unwrap_or(Instant::NEVER)
    }
}

impl Export {
    fn read_reply(&mut self, storage: Storage<'_>) -> StorageResult<Vec<u8>> {
        let commands = self.source.read_chunk(storage.engine, self.snapshot)?;
        self.next_index += 1;
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        writer.write_array_header(4);
        writer.write_bulk(&commands);
        writer.write_unsigned(crc32c::crc32c(&commands).into());
        writer.write_unsigned(self.source.get_key_count());
        writer.write_unsigned(self.source.is_finished().into());
        Ok(reply)
    }
}

fn describe_missing_replica(id: ReplicaId) -> String {
    format!("ERR this server has no superseded replica {}", id.0)
}

pub(crate) fn run_export(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let origin = Origin::new_ordered(call.connection);
    let parse_unsigned = |argument| -> CommandResult<u64> {
        Ok(parse_integer_argument(argument)?.try_into().map_err(|_| "ERR value is negative")?)
    };
    let (partition, operation) = match (&*call.get_subcommand(), &call.arguments[2..]) {
        ("version", [partition]) => (partition, Operation::GetCommitVersion),
        ("key-version", [partition]) => (partition, Operation::GetWatchVersion),
        ("open", [partition, version]) => {
            (partition, Operation::OpenExport(Version(parse_unsigned(version)?)))
        }
        ("read", [id, index]) => {
            server.read_export(call.host, origin, parse_unsigned(id)?, parse_unsigned(index)?)?;
            server.get_caller(call).barrier = Barrier::EarlierReplies;
            return Ok(());
        }
        (subcommand @ ("open-superseded" | "open-details" | "discard-superseded"), [store, replica]) => {
            let (own_store, id) = (server.replicator.get_member().store, ReplicaId(parse_unsigned(replica)?));
            if *store != own_store.to_string().as_bytes() {
                return Err(format!(
                    "ERR this server has the store {own_store}, not {}",
                    store.escape_ascii()
                )
                .into());
            }
            if subcommand == "discard-superseded" {
                call.writer.write_integer(server.replicator.discard_superseded(id).into());
                return Ok(());
            }
            server.open_superseded_export(call.host, origin, id, subcommand == "open-details")?;
            server.get_caller(call).barrier = Barrier::EarlierReplies;
            return Ok(());
        }
        ("touch", [id]) => {
            let export = server.exports.idle.get_mut(&parse_unsigned(id)?);
            let is_open = export.map(|(_, deadline)| *deadline = server.now + IDLE_TIMEOUT).is_some();
            call.writer.write_integer(is_open.into());
            return Ok(());
        }
        _ => {
            return Err(call.create_subcommand_error(&[
                "discard-superseded",
                "key-version",
                "open",
                "open-details",
                "open-superseded",
                "read",
                "touch",
                "version",
            ]));
        }
    };
    let partition = server.parse_partition(partition)?;
    server.submit_operation(call.host, partition, Submission::new(origin, operation, &[], &[]));
    Ok(())
}

impl Server {
    /// Answers `RKV.EXPORT VERSION` for a served partition.
    pub(crate) fn send_commit_version(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
    ) -> Option<Wait> {
        let status = self.replicator.inspect_replica(header.partition).expect("the partition is served");
        if !self.confirm_read(host, header) {
            return Some(Wait::Route(header.partition));
        }
        let is_watch = header.operation == Operation::GetWatchVersion;
        let version = status.commit_version
            + if is_watch { self.store.get_version_offset(header.partition) } else { 0 };
        self.send_reply(host, header.origin, Version::NONE, format!(":{version}\r\n").as_bytes());
        None
    }

    /// Starts or refuses `RKV.EXPORT OPEN` for a served partition.
    pub(crate) fn open_export(&mut self, host: &mut dyn Host, header: &RequestHeader, min_version: Version) {
        let &RequestHeader { origin, partition, .. } = header;
        let status = self.replicator.inspect_replica(partition).expect("the partition is served");
        if status.commit_version < min_version {
            let message = format!("ERR partition {partition} has not committed version {min_version}");
            return self.send_error(host, origin, message);
        }
        if status.applied_version < min_version {
            self.replicator.request_checkpoint();
            return self.send_error(
                host,
                origin,
                format!("TRYAGAIN partition {partition} awaits a checkpoint"),
            );
        }
        if self.exports.is_full() {
            return self.send_error(host, origin, format!("TRYAGAIN {MAX_EXPORT_COUNT} exports are open"));
        }
        let origin = self.defer_reply(origin);
        // This lane orders the job among checkpoints, so at its completion the snapshot holds exactly the
        // replica's applied version.
        self.exports.submit_job(host, JobLane::EngineWrite, move |storage| {
            let snapshot = storage.engine.open_snapshot();
            ExportCompletion::Opened { origin, partition, replica: status.replica, snapshot }
        });
    }

    fn open_superseded_export(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        id: ReplicaId,
        is_details: bool,
    ) -> CommandResult {
        let replica = self.replicator.find_superseded(id).ok_or_else(|| describe_missing_replica(id))?;
        if self.exports.is_full() {
            return Err(format!("TRYAGAIN {MAX_EXPORT_COUNT} exports are open").into());
        }
        let origin = self.defer_reply(origin);
        self.exports.submit_job(host, JobLane::EngineWrite, move |storage| {
            ExportCompletion::SupersededOpened {
                origin,
                replica,
                is_details,
                snapshot: storage.engine.open_snapshot(),
            }
        });
        Ok(())
    }

    /// Registers the export of `source`, and answers the request that has opened it.
    fn start_export(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        snapshot: SnapshotId,
        source: ExportSource,
        version: Version,
    ) {
        // An id of an earlier run, or of another store, must not name an export of this run.
        self.exports.opened_count = self.exports.opened_count.wrapping_add(1);
        let member = self.replicator.get_member();
        let seed = rushkv_types::Random::new(member.store.0).draw_u64() ^ member.incarnation;
        // A rebuild of the managers raises incarnations by 2^31, and a RESP integer has 63 bits.
        let run_id = rushkv_types::Random::new(seed).draw_u64() >> 33;
        let id = run_id << 32 | u64::from(self.exports.opened_count);
        let export = Export { id, snapshot, source, next_index: 0 };
        self.exports.idle.insert(id, (export, self.now + IDLE_TIMEOUT));
        let reply = format!("*2\r\n:{id}\r\n:{version}\r\n");
        self.send_reply(host, origin, Version::NONE, reply.as_bytes());
    }

    fn read_export(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        id: ExportId,
        index: u64,
    ) -> CommandResult {
        if self.exports.idle.get(&id).is_none_or(|(export, _)| export.next_index != index) {
            return Err(format!("TRYAGAIN export {id} is not open at chunk {index}; open a new one").into());
        }
        let (mut export, _) = self.exports.idle.remove(&id).expect("the export is idle");
        let origin = self.defer_reply(origin);
        self.exports.submit_job(host, JobLane::Bulk, move |storage| {
            let reply = export.read_reply(storage);
            ExportCompletion::ChunkRead { origin, export, reply }
        });
        Ok(())
    }

    pub(crate) fn handle_export_completion(&mut self, host: &mut dyn Host, completion: ExportCompletion) {
        self.exports.running_count -= 1;
        let deadline = self.now + IDLE_TIMEOUT;
        match completion {
            ExportCompletion::Opened { origin, partition, replica, snapshot } => {
                let Some(version) = self.replicator.get_snapshot_version(partition, replica) else {
                    self.exports.close_snapshot(host, snapshot);
                    return self.refuse_request(host, origin, partition, "is leaving this server");
                };
                self.start_export(
                    host,
                    origin,
                    snapshot,
                    ExportSource::Data(ExportCursor::new(replica, snapshot)),
                    version,
                );
            }
            ExportCompletion::SupersededOpened { origin, replica, is_details, snapshot } => {
                // This lane completes in order, so the snapshot has the replica if no checkpoint has deleted it yet.
                if self.replicator.find_superseded(replica.id).is_none() {
                    self.exports.close_snapshot(host, snapshot);
                    return self.send_error(host, origin, describe_missing_replica(replica.id));
                }
                let source = match replica.log_start {
                    _ if is_details => ExportSource::Details {
                        cursor: DetailsCursor::new(replica),
                        lines: Vec::new(),
                        offset: 0,
                    },
                    Some(_) => ExportSource::UnreadLog(replica),
                    None => {
                        let mut cursor = ExportCursor::new(replica.id, snapshot);
                        // A replica whose digest differs may be as inconsistent as one that has lost a table.
                        cursor.tolerates_damage = true;
                        ExportSource::Data(cursor)
                    }
                };
                self.start_export(host, origin, snapshot, source, replica.last_entry.version);
            }
            ExportCompletion::ChunkRead { origin, export, reply: Ok(reply) } => {
                self.send_reply(host, origin, Version::NONE, &reply);
                if export.source.is_finished() {
                    self.exports.close_snapshot(host, export.snapshot);
                } else {
                    self.exports.idle.insert(export.id, (export, deadline));
                }
            }
            ExportCompletion::ChunkRead { origin, export, reply: Err(error) } => {
                self.exports.close_snapshot(host, export.snapshot);
                // The tables are intact, so the other members may have the same key, and a restart would not change it.
                if matches!(error, StorageError::Corrupt(_)) {
                    tracing::error!(%error, "an export failed");
                    return self.send_error(host, origin, format!("ERR {error}"));
                }
                self.send_error(host, origin, format!("TRYAGAIN the server is stopping: {error}"));
                self.replicator.fail_store(error);
            }
            ExportCompletion::Closed => {}
        }
    }
}
