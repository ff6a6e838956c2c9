//! Counts, flushes and checks for lost watches: the same operation on many partitions, one batch after another.
//!
//! Each batch has its own timeout, so the number of partitions does not decide whether a command times out.

use rushkv_commands::{LOST_WATCH_ERROR, SharedBuffer};
use rushkv_resp::Reply;
use rushkv_types::driver::Host;
use rushkv_types::{FeatureVersion, PartitionId, Version, WallTime};

use crate::Server;
use crate::compat::forwarded_scans::{FORWARDED_REQUEST_BYTES, PartitionOperation};
use crate::compat::keyspace_scope::{COUNT_REFUSAL, Scope};
use crate::executor::request::Origin;
use crate::executor::tasks::TaskKind;
use crate::frontend::local::{CommandResult, Invocation};

/// The size of a batch, in units of the requests that one turn may execute. By default it is 2,048 partitions.
const TURNS_PER_BATCH: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum BroadcastKind {
    Count,
    /// A count that precedes a flush at feature version 0. Servers of 0.3.0 execute neither, so the flush fails without any effect.
    FlushProbe,
    Flush,
    /// Precedes a transaction without keys. It counts the partitions in which the connection may have lost a watch.
    WatchCheck,
}

/// A broadcast in progress.
pub(crate) struct Broadcast {
    kind: BroadcastKind,
    scope: Scope,
    /// The first partition after the current batch.
    next_partition: PartitionId,
    /// The number of replies that the current batch awaits.
    remaining_count: usize,
    /// The reply timeout of the command, and that of the current batch.
    late_at: WallTime,
    batch_expires_at: WallTime,
    reply_sum: u64,
    error: Option<String>,
    /// The commands of the transaction that follows a [`BroadcastKind::WatchCheck`].
    frames: Option<SharedBuffer>,
}

impl Broadcast {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.remaining_count * FORWARDED_REQUEST_BYTES
            + self.frames.as_ref().map_or(0, |frames| frames.0.len() + frames.get_index_bytes())
    }
}

pub(crate) fn run_dbsize(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    server.get_partition_count()?;
    if call.host.is_replica_port(call.connection) {
        return Err("ERR a replica port stands for several primaries; use RKV.DBSIZE".into());
    }
    let scope = server.find_countable_share(call).ok_or(COUNT_REFUSAL)?;
    begin_broadcast(server, call, BroadcastKind::Count, scope, None)
}

pub(crate) fn run_cluster_dbsize(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    begin_broadcast(server, call, BroadcastKind::Count, Scope::Cluster, None)
}

pub(crate) fn run_flush(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    // The client may have repeated the flush elsewhere during a freeze of this server, and written again.
    if server.is_command_abandoned(call.connection) {
        return Err("TIMEDOUT the flush waited too long before its start; the request was not applied".into());
    }
    let kind = match server.replicator.get_feature_version() >= FeatureVersion::V1 {
        true => BroadcastKind::Flush,
        false => BroadcastKind::FlushProbe,
    };
    begin_broadcast(server, call, kind, Scope::Cluster, None)
}

/// Executes the transaction in `frames`, which has neither keys nor watches, unless it may have lost a watch. Servers of 0.3.0 would drop the
/// check, so at feature version 0 it covers only this server.
pub(crate) fn run_keyless_transaction(
    server: &mut Server,
    call: &mut Invocation<'_>,
    frames: SharedBuffer,
) -> CommandResult {
    let covers_cluster = !server.get_caller(call).has_checked_watches
        && server.replicator.get_feature_version() >= FeatureVersion::V1;
    let scope = if covers_cluster { Scope::Cluster } else { Scope::Watched };
    begin_broadcast(server, call, BroadcastKind::WatchCheck, scope, Some(frames))
}

fn begin_broadcast(
    server: &mut Server,
    call: &mut Invocation<'_>,
    kind: BroadcastKind,
    scope: Scope,
    frames: Option<SharedBuffer>,
) -> CommandResult {
    server.get_partition_count()?;
    let late_at = server.compute_batch_expiry();
    let broadcast = Broadcast {
        kind,
        scope,
        next_partition: PartitionId::FIRST,
        remaining_count: 0,
        late_at,
        batch_expires_at: late_at,
        reply_sum: 0,
        error: None,
        frames,
    };
    let origin = server.defer_reply(Origin::new_ordered(call.connection));
    server.start_batch(call.host, origin, broadcast);
    Ok(())
}

impl Server {
    fn compute_batch_expiry(&self) -> WallTime {
        self.replicator.get_wall_time(self.now) + self.settings.reply_timeout.as_millis() as u64
    }

    fn start_batch(&mut self, host: &mut dyn Host, origin: Origin, mut broadcast: Broadcast) {
        let Broadcast { kind, scope, next_partition, .. } = broadcast;
        let batch_size = TURNS_PER_BATCH * self.settings.max_requests_per_turn;
        let partitions: Vec<_> = self.iter_scope(scope, next_partition).take(batch_size).collect();
        let expires_at = self.compute_batch_expiry();
        broadcast.batch_expires_at = expires_at;
        broadcast.next_partition = partitions.last().map_or(next_partition, |last| PartitionId(last.0 + 1));
        // The extra reply below ends the batch also when there is no partition.
        broadcast.remaining_count = partitions.len() + 1;
        let task_origin = self.store_task(origin, TaskKind::Broadcast(broadcast));
        let connection = self.clients.get_connection(origin.connection).expect("the task has a connection");
        let (user, age) = (
            self.get_user_name(connection.identity).to_owned(),
            self.now - connection.description.connected_at,
        );
        // A flush must end before its library repeats it, because the application then writes again.
        let (operation, timeout) = match kind {
            BroadcastKind::Count => (PartitionOperation::Count, self.settings.hold_timeout),
            BroadcastKind::WatchCheck => {
                let session_id = self.lost_watches.get_session_id(origin.connection);
                (
                    PartitionOperation::CheckWatches { user: &user, session_id, age },
                    self.settings.reply_timeout,
                )
            }
            BroadcastKind::FlushProbe => (PartitionOperation::Count, self.settings.reply_timeout),
            BroadcastKind::Flush => (PartitionOperation::Flush { expires_at }, self.settings.reply_timeout),
        };
        for partition in partitions {
            self.request_operation(host, origin.connection, partition, operation, timeout);
        }
        match scope {
            Scope::Share(_) => self.request_map_confirmation(task_origin),
            Scope::Watched | Scope::Cluster => self.send_reply(host, task_origin, Version::NONE, b"+OK\r\n"),
        }
    }

    /// Records one `reply` of the current batch.
    pub(crate) fn add_broadcast_reply(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        mut broadcast: Broadcast,
        reply: &Reply<'_>,
    ) {
        broadcast.remaining_count -= 1;
        broadcast.reply_sum += reply.as_integer().unwrap_or(0) as u64;
        if let Some(message) = reply.as_error() {
            broadcast.error.get_or_insert_with(|| String::from_utf8_lossy(message).into_owned());
        }
        match broadcast.remaining_count {
            0 => self.finish_batch(host, origin, broadcast),
            _ => _ = self.store_task(origin, TaskKind::Broadcast(broadcast)),
        }
    }

    /// Returns whether the client may have repeated `flush` elsewhere and written again, so that no further batch may start.
    fn is_flush_abandoned(&self, origin: Origin, flush: &Broadcast) -> bool {
        let now = self.replicator.get_wall_time(self.now);
        now >= flush.batch_expires_at
            || now >= flush.late_at && self.clients.has_input_ended(origin.connection)
    }

    fn finish_batch(&mut self, host: &mut dyn Host, origin: Origin, mut broadcast: Broadcast) {
        if !self.is_scope_valid(broadcast.scope) {
            return self.send_error(host, origin, COUNT_REFUSAL);
        }
        let mut is_complete = self.iter_scope(broadcast.scope, broadcast.next_partition).next().is_none();
        let kind = broadcast.kind;
        if is_complete && kind == BroadcastKind::FlushProbe {
            (broadcast.kind, broadcast.next_partition) = (BroadcastKind::Flush, PartitionId::FIRST);
            is_complete = false;
        }
        let is_flush = matches!(kind, BroadcastKind::FlushProbe | BroadcastKind::Flush);
        if !is_complete && is_flush && self.is_flush_abandoned(origin, &broadcast) {
            broadcast.error.get_or_insert_with(|| "the flush has exceeded --reply-timeout".to_owned());
        }
        let error = match (kind, broadcast.error.take()) {
            (_, None) if !is_complete => return self.start_batch(host, origin, broadcast),
            (BroadcastKind::Count, None) => {
                let reply = format!(":{}\r\n", broadcast.reply_sum);
                return self.send_reply(host, origin, Version::NONE, reply.as_bytes());
            }
            // A library would repeat the transaction after `TRYAGAIN`, and some partitions now count it as checked.
            (BroadcastKind::WatchCheck, Some(error)) => {
                format!("TIMEDOUT the transaction could not be checked for a lost WATCH: {error}")
            }
            (BroadcastKind::WatchCheck, None) => {
                let connection = self.clients.modify_connection(origin.connection);
                connection.expect("the task has a connection").has_checked_watches = true;
                if broadcast.reply_sum == 0 {
                    let frames = broadcast.frames.expect("a check has its transaction");
                    return self.submit_keyless_transaction(host, origin, &frames);
                }
                LOST_WATCH_ERROR.to_owned()
            }
            (_, None) => return self.send_reply(host, origin, Version::NONE, b"+OK\r\n"),
            (BroadcastKind::Count, Some(error)) => error,
            (BroadcastKind::FlushProbe, Some(error)) => format!(
                "TIMEDOUT no partition was flushed; while a server of 0.3.0 runs, flush through the proxy: {error}"
            ),
            (BroadcastKind::Flush, Some(error)) => {
                format!(
                    "UNCERTAIN only some partitions were flushed: {}",
                    error.trim_start_matches("UNCERTAIN ")
                )
            }
        };
        self.send_error(host, origin, error);
    }
}
