//! The requests of WATCH and EXEC. The state of a transaction is in `rushkv-session`.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use rushkv_commands::{Command, SharedBuffer, WATCH_CHUNK_KEY_COUNT, encode_version_reads};
use rushkv_replication::TransactionToken;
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
use crate::frontend::input::MIN_SHARED_INPUT_BYTES;
use crate::frontend::local::{CommandResult, Invocation};

/// The time in which all servers learn that this one has become a primary. A library that loads a slot map without this
/// server closes its connection, and continues the transaction on another one.
const MAP_PROPAGATION_DELAY: Duration = Duration::from_millis(100);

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

/// The server's state for the watches of one transaction.
#[derive(Default)]
pub(crate) struct WatchState {
    pending_watch: PendingWatch,
    /// The partition of the first WATCH, until a command for it has been refused.
    guarded_partition: Option<PartitionId>,
    /// Present from the first WATCH on.
    token: Option<TransactionToken>,
}

type Transaction = rushkv_session::Transaction<WatchState>;

impl WatchState {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.pending_watch.keys.capacity()
    }
}

/// Adds a watch for the next pending key of `transaction` at each of `versions`.
fn add_watches(transaction: &mut Transaction, versions: &[Reply<'_>]) {
    let mut pending_watch = std::mem::take(&mut transaction.watch_state.pending_watch);
    let start_bytes = transaction.get_watches().as_bytes().len();
    for ((key, _), version) in pending_watch.get_next_keys().zip(versions) {
        // A reply that is no version makes the watch fail at EXEC.
        transaction
            .add_watch(key, version.as_integer().map_or(Version::MAX, |version| Version(version as u64)));
    }
    pending_watch.offset += transaction.get_watches().as_bytes().len() - start_bytes;
    transaction.watch_state.pending_watch = pending_watch;
}

impl PendingWatch {
    fn get_next_keys(&self) -> impl Iterator<Item = (&[u8], Version)> {
        Watches::from_valid_bytes(&self.keys[self.offset..]).take(WATCH_CHUNK_KEY_COUNT)
    }
}

impl Server {
    /// Handles the reply to the request of a WATCH: the `versions` of its keys, or else the error in `reply_bytes`.
    pub(crate) fn continue_watch(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        versions: Option<&[Reply<'_>]>,
        reply_bytes: &[u8],
    ) {
        let transaction = self.get_transaction(origin.connection);
        add_watches(transaction, versions.unwrap_or_default());
        let pending_watch = &mut transaction.watch_state.pending_watch;
        if versions.is_some() && pending_watch.offset < pending_watch.keys.len() {
            pending_watch.must_yield = true;
            let origin = self.store_task(origin, TaskKind::Watch);
            return self.read_watch_versions(host, origin);
        }
        let added_bytes = std::mem::take(pending_watch).offset;
        if versions.is_none() {
            transaction.remove_watches(added_bytes);
        }
        self.send_reply(host, origin, Version::NONE, versions.map_or(reply_bytes, |_| b"+OK\r\n"));
    }

    /// Submits the request for the next keys of the WATCH whose task is `origin`.
    fn read_watch_versions(&mut self, host: &mut dyn Host, origin: Origin) {
        let (pending_watch, mut frames) =
            (&self.get_transaction(origin.connection).watch_state.pending_watch, Vec::new());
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

    /// Executes the validated commands in `frames`, which have no keys other than channels, as a transaction.
    pub(crate) fn submit_keyless_transaction(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        buffer: &SharedBuffer,
    ) {
        let (frames, shared_input) = (&buffer.0[..], self.shared_input.replace(buffer.clone()));
        let protocol =
            self.clients.get_connection(origin.connection).expect("a task has a connection").session.protocol;
        let mut submit = |commands: &[Command<'_>]| {
            let submission = Submission::new(origin, Operation::Transaction(Version::MAX), frames, commands);
            let slot =
                self.validate_commands(self.get_identity(origin.connection), Watches::default(), commands)?;
            self.submit_commands(host, slot, Submission { protocol, ..submission })
        };
        let result = match buffer.get_commands() {
            Some(commands) => submit(commands),
            None => visit_commands(frames, submit).flatten(),
        };
        self.shared_input = shared_input;
        if let Err(error) = result {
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
        match connection.and_then(|connection| connection.session.transaction.as_ref()) {
            _ if !submission.watches.is_empty() => WatchRole::Exec(submission.protocol),
            Some(transaction)
                if transaction.has_watches()
                    && transaction.watch_state.guarded_partition == Some(partition) =>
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
        if std::mem::take(&mut transaction.watch_state.pending_watch.must_yield) {
            return Break(Some(self.lost_watches.yield_turn()));
        }
        if !transaction.has_watches() {
            transaction.watch_state.token = token;
        }
        if transaction.watch_state.token.is_some() {
            Continue(())
        } else {
            Break(Some(Wait::Route(partition)))
        }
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
                if let Some(transaction) =
                    connection.and_then(|connection| connection.session.transaction.as_mut())
                {
                    transaction.watch_state.guarded_partition = None;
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

    fn get_transaction(&mut self, id: ConnectionId) -> &mut Transaction {
        self.clients
            .modify_connection(id)
            .expect("the caller is connected")
            .session
            .transaction
            .get_or_insert_default()
    }
}

pub(crate) fn run_exec(
    server: &mut Server,
    call: &mut Invocation<'_>,
    transaction: &mut Transaction,
) -> CommandResult {
    // A request that waits, and its job, share large frames instead of copying them.
    let frames = Arc::new(transaction.take_frames());
    let buffer = (frames.len() >= MIN_SHARED_INPUT_BYTES).then(|| SharedBuffer::new(frames.clone()));
    let shared_input = std::mem::replace(&mut server.shared_input, buffer);
    let result = server.visit_parsed_frames(call.caller, &frames, |server, frames, commands| {
        let watches = transaction.get_watches();
        let slot = server.validate_commands(call.caller.identity, watches, commands)?;
        if slot.is_none()
            || transaction.is_bound_by_channels() && !server.get_caller(call).has_checked_watches
        {
            // The buffer of a job has the parsed commands.
            let buffer =
                server.shared_input.clone().unwrap_or_else(|| SharedBuffer::new(frames.to_vec().into()));
            return run_keyless_transaction(server, call, buffer);
        }
        let operation = Operation::Transaction(transaction.partition_version.unwrap_or(Version::MAX));
        let submission = Submission::new(Origin::new_ordered(call.connection), operation, frames, commands);
        let submission =
            Submission { protocol: call.caller.protocol, watches: watches.as_bytes(), ..submission };
        server.submit_commands(call.host, slot, submission)
    });
    server.shared_input = shared_input;
    result?
}

pub(crate) fn run_watch(server: &mut Server, call: &mut Invocation<'_>, keys: &[&[u8]]) -> CommandResult {
    let partition = get_partition(compute_slot(keys[0]), server.get_partition_count()?);
    let commit_version =
        server.replicator.inspect_replica(partition).map_or(Version::NONE, |status| status.commit_version);
    let commit_version = commit_version + server.store.get_version_offset(partition);
    let connection = server.get_caller(call);
    let transaction = connection.session.transaction.get_or_insert_default();
    if !transaction.has_watches() {
        connection.watch_count += 1;
        transaction.partition_version = Some(commit_version);
        transaction.watch_state.guarded_partition = Some(partition);
    }
    let pending_keys = &mut transaction.watch_state.pending_watch.keys;
    keys.iter().for_each(|key| Watches::append_watch(pending_keys, key, Version::NONE));
    let origin = server.begin_task(call.connection, TaskKind::Watch);
    server.read_watch_versions(call.host, origin);
    Ok(())
}
