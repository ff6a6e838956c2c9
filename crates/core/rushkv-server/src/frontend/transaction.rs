//! MULTI, EXEC, DISCARD, WATCH and UNWATCH.
//!
//! Commands are validated and stored until EXEC submits them as one request. WATCH reads the versions of
//! its keys, and EXEC carries them as conditions, so no write has to look for connections that watch it.

use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_commands::{Command, WATCH_CHUNK_KEY_COUNT, encode_version_reads};
use rushkv_replication::TransactionToken;
use rushkv_resp::limits::{MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::native::Watches;
use rushkv_resp::{Reply, ReplyWriter};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, PartitionId, Version, compute_slot, get_partition};

use crate::Server;
use crate::executor::broadcasts::run_keyless_transaction;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, RequestHeader, WatchRole, visit_commands};
use crate::executor::tasks::TaskKind;
use crate::executor::waiting::Wait;
use crate::frontend::local::{CommandResult, Invocation};

/// The time in which all servers learn that this one has become a primary. A library that loads a slot map without this
/// server closes its connection, and continues the transaction on another one.
const MAP_PROPAGATION_DELAY: Duration = Duration::from_millis(100);

/// The size that a watched key is charged toward the limit of a request, besides its bytes.
const WATCH_OVERHEAD_BYTES: usize = 40;

/// A WATCH in progress. It reads the versions of [`WATCH_CHUNK_KEY_COUNT`] keys per turn, so that no turn is long.
#[derive(Default)]
struct PendingWatch {
    /// The keys, in the encoding of [`Watches`].
    keys: Vec<u8>,
    /// The length of the prefix of `keys` whose versions have been read.
    offset: usize,
    /// Whether the request for the next keys must wait for another turn.
    must_yield: bool,
}

/// The watches and the queued commands of one connection.
#[derive(Default)]
pub(crate) struct Transaction {
    /// The encoding of [`Watches`].
    watches: Vec<u8>,
    /// The size of the watches, as charged toward the limit of a request.
    charged_bytes: usize,
    pending_watch: PendingWatch,
    /// The partition's committed version at the first WATCH.
    partition_version: Option<Version>,
    /// The partition of the first WATCH, until a command for it has been refused.
    guarded_partition: Option<PartitionId>,
    /// Present from the first WATCH on.
    token: Option<TransactionToken>,
    /// The queued commands, present after MULTI.
    frames: Option<Vec<u8>>,
    /// Whether a command was refused after MULTI.
    is_aborted: bool,
}

impl Transaction {
    #[inline]
    pub(crate) fn is_queuing(&self) -> bool {
        self.frames.is_some()
    }

    pub(crate) fn has_watches(&self) -> bool {
        !self.watches.is_empty()
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.watches.capacity()
            + self.pending_watch.keys.capacity()
            + self.frames.as_ref().map_or(0, Vec::capacity)
    }

    /// Adds a watch for the next pending key at each of `versions`.
    fn add_watches(&mut self, versions: &[Reply<'_>]) {
        let start_bytes = self.watches.len();
        for ((key, _), version) in self.pending_watch.get_next_keys().zip(versions) {
            // A reply that is no version makes the watch fail at EXEC.
            let version = version.as_integer().map_or(Version::MAX, |version| Version(version as u64));
            Watches::append_watch(&mut self.watches, key, version);
        }
        self.pending_watch.offset += self.watches.len() - start_bytes;
    }
}

impl PendingWatch {
    fn get_next_keys(&self) -> impl Iterator<Item = (&[u8], Version)> {
        Watches::from_valid_bytes(&self.keys[self.offset..]).take(WATCH_CHUNK_KEY_COUNT)
    }
}

impl Server {
    /// Appends a command to the transaction of the connection `id`, which is after MULTI.
    pub(crate) fn queue_command(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        command: Command<'_>,
        frame: &[u8],
    ) -> CommandResult {
        if !command.spec.is_executable() {
            return Err("ERR Command not allowed inside a transaction".into());
        }
        let transaction = self.get_transaction(id);
        let frames = transaction.frames.as_mut().expect("the connection is after MULTI");
        if !transaction.is_aborted {
            check_limit("transaction", frames.len() + frame.len(), MAX_REQUEST_BYTES)?;
            frames.extend_from_slice(frame);
        }
        self.send_reply(host, Origin::new_ordered(id), Version::NONE, b"+QUEUED\r\n");
        self.now = host.read_clock();
        Ok(())
    }

    /// Handles the reply to the request of a WATCH: the `versions` of its keys, or else the error in `reply_bytes`.
    pub(crate) fn continue_watch(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        versions: Option<&[Reply<'_>]>,
        reply_bytes: &[u8],
    ) {
        let transaction = self.get_transaction(origin.connection);
        transaction.add_watches(versions.unwrap_or_default());
        let pending_watch = &mut transaction.pending_watch;
        if versions.is_some() && pending_watch.offset < pending_watch.keys.len() {
            pending_watch.must_yield = true;
            let origin = self.store_task(origin, TaskKind::Watch);
            return self.read_watch_versions(host, origin);
        }
        let added_bytes = std::mem::take(pending_watch).offset;
        if versions.is_none() {
            transaction.watches.truncate(transaction.watches.len() - added_bytes);
        }
        self.send_reply(host, origin, Version::NONE, versions.map_or(reply_bytes, |_| b"+OK\r\n"));
    }

    /// Submits the request for the next keys of the WATCH whose task is `origin`.
    fn read_watch_versions(&mut self, host: &mut dyn Host, origin: Origin) {
        let (pending_watch, mut frames) =
            (&self.get_transaction(origin.connection).pending_watch, Vec::new());
        let slot = pending_watch.get_next_keys().next().map(|(key, _)| compute_slot(key));
        encode_version_reads(&mut frames, pending_watch.get_next_keys().map(|(key, _)| key));
        let submit = |commands: &[Command<'_>]| {
            let submission = Submission::new(origin, Operation::Transaction(Version::MAX), &frames, commands);
            self.submit_commands(host, slot, submission)
        };
        if let Err(error) = visit_commands(&frames, submit).flatten() {
            self.send_error(host, origin, error);
        }
    }

    /// Executes the validated commands in `frames`, which have no keys, as a transaction.
    pub(crate) fn submit_keyless_transaction(&mut self, host: &mut dyn Host, origin: Origin, frames: &[u8]) {
        let protocol =
            self.clients.get_connection(origin.connection).expect("a task has a connection").protocol;
        let submit = |commands: &[Command<'_>]| {
            let submission = Submission::new(origin, Operation::Transaction(Version::MAX), frames, commands);
            self.submit_commands(host, None, Submission { protocol, ..submission })
        };
        if let Err(error) = visit_commands(frames, submit).flatten() {
            self.send_error(host, origin, error);
        }
    }

    /// Returns the value of [`Origin::watch_role`] for a new request in `partition`.
    #[inline]
    pub(crate) fn choose_watch_role(&self, submission: &Submission<'_>, partition: PartitionId) -> WatchRole {
        let Submission { origin, operation, .. } = *submission;
        if matches!(origin.destination, Destination::Tag(_))
            || !matches!(operation, Operation::Command | Operation::Transaction(_))
        {
            return WatchRole::None;
        }
        let connection = self.clients.get_connection(origin.connection);
        match connection.and_then(|connection| connection.transaction.as_ref()) {
            _ if !submission.watches.is_empty() => WatchRole::Exec(submission.protocol),
            Some(transaction)
                if !transaction.watches.is_empty() && transaction.guarded_partition == Some(partition) =>
            {
                WatchRole::Command
            }
            _ => WatchRole::None,
        }
    }

    /// Decides whether the request of `header` may run, if it is the first WATCH of a transaction. That waits while the
    /// client's library may be about to leave the connection. Returns the reason to wait, or `None` after a refusal.
    #[inline]
    pub(crate) fn admit_watch(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
    ) -> ControlFlow<Option<Wait>> {
        let RequestHeader { origin, operation, partition, received_at, .. } = *header;
        if origin.destination != Destination::Task || !matches!(operation, Operation::Transaction(_)) {
            return Continue(());
        }
        let listed_at = self.first_promoted_at + MAP_PROPAGATION_DELAY;
        let connection = self.clients.get_connection(origin.connection).expect("a task has a connection");
        if received_at < listed_at && connection.has_input_ended && !connection.has_backlog {
            self.refuse_request(host, origin, partition, "was not ready before the input ended");
            return Break(None);
        }
        let token = self.replicator.begin_transaction(partition).filter(|_| self.now >= listed_at);
        let transaction = self.get_transaction(origin.connection);
        if std::mem::take(&mut transaction.pending_watch.must_yield) {
            return Break(Some(self.lost_watches.yield_turn()));
        }
        if transaction.watches.is_empty() {
            transaction.token = token;
        }
        if transaction.token.is_some() { Continue(()) } else { Break(Some(Wait::Route(partition))) }
    }

    /// Refuses a request that has had no effect, if it has a [`WatchRole`]. Returns whether it has. `reason` completes
    /// "partition 7 ...".
    pub(crate) fn refuse_watched_request(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        reason: &str,
    ) -> bool {
        match origin.watch_role {
            WatchRole::Exec(protocol) if !self.is_late(host, origin) => {
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, protocol).write_null_array();
                self.send_reply(host, origin, Version::NONE, &reply);
            }
            WatchRole::Command => {
                // The next command gets the redirect, so a connection whose watches never end still follows the primary.
                let connection = self.clients.modify_connection(origin.connection);
                if let Some(transaction) = connection.and_then(|connection| connection.transaction.as_mut()) {
                    transaction.guarded_partition = None;
                }
                let message = format!(
                    "TIMEDOUT partition {partition} {reason}; the request was not applied. Repeat the transaction from WATCH"
                );
                self.send_error(host, origin, message);
            }
            _ => return false,
        }
        true
    }

    /// Makes the next EXEC of the connection `id` fail, and frees the queued commands.
    pub(crate) fn abort_transaction(&mut self, id: ConnectionId) {
        *self.get_transaction(id) =
            Transaction { frames: Some(Vec::new()), is_aborted: true, ..Transaction::default() };
    }

    fn get_transaction(&mut self, id: ConnectionId) -> &mut Transaction {
        self.clients
            .modify_connection(id)
            .expect("the caller is connected")
            .transaction
            .get_or_insert_default()
    }
}

pub(crate) fn run_multi(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    server.get_transaction(call.connection).frames = Some(Vec::new());
    call.writer.write_ok();
    Ok(())
}

pub(crate) fn run_discard(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    if !call.caller.is_queuing {
        return Err("ERR DISCARD without MULTI".into());
    }
    run_unwatch(server, call)
}

pub(crate) fn run_unwatch(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    server.get_caller(call).transaction = None;
    call.writer.write_ok();
    Ok(())
}

pub(crate) fn run_exec(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let transaction = server.get_caller(call).transaction.take_if(|transaction| transaction.is_queuing());
    let transaction = *transaction.ok_or("ERR EXEC without MULTI")?;
    if transaction.is_aborted {
        return Err("EXECABORT Transaction discarded because of previous errors.".into());
    }
    let frames = transaction.frames.as_deref().unwrap_or_default();
    let watches = Watches::from_valid_bytes(&transaction.watches);
    visit_commands(frames, |commands| {
        let slot = server.validate_commands(call.caller.identity, watches, commands)?;
        if slot.is_none() {
            return run_keyless_transaction(server, call, frames.to_vec());
        }
        let operation = Operation::Transaction(transaction.partition_version.unwrap_or(Version::MAX));
        let submission = Submission::new(Origin::new_ordered(call.connection), operation, frames, commands);
        let submission =
            Submission { protocol: call.caller.protocol, watches: watches.as_bytes(), ..submission };
        server.submit_commands(call.host, slot, submission)
    })?
}

pub(crate) fn run_watch(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let keys = &call.arguments[1..];
    let partition = get_partition(compute_slot(keys[0]), server.get_partition_count()?);
    let commit_version =
        server.replicator.inspect_replica(partition).map_or(Version::NONE, |status| status.commit_version);
    let connection = server.get_caller(call);
    let transaction = connection.transaction.get_or_insert_default();
    if transaction.watches.is_empty() {
        connection.watch_count += 1;
        transaction.charged_bytes = 0;
        transaction.partition_version = Some(commit_version);
        transaction.guarded_partition = Some(partition);
    }
    let charged_bytes =
        transaction.charged_bytes + keys.iter().map(|key| WATCH_OVERHEAD_BYTES + key.len()).sum::<usize>();
    check_limit("watch list", charged_bytes, MAX_REQUEST_BYTES)?;
    transaction.charged_bytes = charged_bytes;
    keys.iter()
        .for_each(|key| Watches::append_watch(&mut transaction.pending_watch.keys, key, Version::NONE));
    let origin = server.begin_task(call.connection, TaskKind::Watch);
    server.read_watch_versions(call.host, origin);
    Ok(())
}
