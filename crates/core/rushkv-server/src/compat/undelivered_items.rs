//! Blocking pops of stock clients take no item that nobody receives.
//!
//! TCP does not show whether a client that has ended its input still reads. So no pop starts after that end, and if it
//! arrives before the commit, the reply is withheld and a second write puts the items back. The same follows `UNCERTAIN`. A
//! pop starts only after the earlier replies of its connection have been written, so its own is written at the commit.
//!
//! A return is repeated until a primary has answered it, also after this server has lost its role or its log.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_commands::{ItemReturn, ONCE_RETENTION_MS};
use rushkv_replication::WriteOutcome;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, EntryId, FeatureVersion, Instant, PartitionId};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, RequestHeader, visit_commands};
use crate::executor::waiting::Wait;
use crate::frontend::clients::PEER_CONNECTION_ID;

/// The pause after an attempt that has failed.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// No attempt starts this long after the first, whose exactly-once record could then end before it.
const RETRY_PERIOD: Duration = Duration::from_millis(ONCE_RETENTION_MS - 60_000);
/// The codes of the errors after which another attempt can succeed.
const TRANSIENT_CODES: [&str; 5] = ["-TRYAGAIN ", "-MOVED ", "-TIMEDOUT ", "-UNCERTAIN ", "-CLUSTERDOWN "];

/// The attempts of one return.
struct Attempts {
    command: Vec<u8>,
    /// [`Instant::NEVER`] while one is in progress.
    next_at: Instant,
    deadline: Instant,
}

struct PendingReturn {
    partition: PartitionId,
    /// The return is needed if this entry of the pop commits.
    entry: EntryId,
    item_return: ItemReturn,
    /// `None` while this server may still learn the outcome of `entry`.
    attempts: Option<Attempts>,
}

/// The unfinished returns of a server, by id.
#[derive(Default)]
pub(crate) struct UndeliveredItems {
    returns: BTreeMap<u64, PendingReturn>,
    last_id: u64,
}

impl UndeliveredItems {
    pub(crate) fn is_empty(&self) -> bool {
        self.returns.is_empty()
    }

    /// Schedules `item_return` for the commit of the pop with `entry`.
    pub(crate) fn add_return(&mut self, partition: PartitionId, entry: EntryId, item_return: ItemReturn) {
        self.last_id += 1;
        self.returns.insert(self.last_id, PendingReturn { partition, entry, item_return, attempts: None });
    }
}

impl Server {
    /// Yields the unfinished returns of popped items with their ids, for invariant checks.
    pub fn iter_item_returns(&self) -> impl Iterator<Item = (u64, &ItemReturn)> {
        self.undelivered_items.returns.iter().map(|(&id, pending)| (id, &pending.item_return))
    }

    /// Returns whether the connection `id` is closed, or the end of its input has arrived, even behind unread bytes.
    pub(crate) fn has_client_left(&self, host: &dyn Host, id: ConnectionId) -> bool {
        self.clients.has_input_ended(id) || host.has_received_input_end(id)
    }

    /// Decides whether a blocking write may start. If not, returns the reason to wait, or `None` after a refusal.
    pub(crate) fn check_blocking_write(
        &mut self,
        host: &mut dyn Host,
        RequestHeader { origin, .. }: &RequestHeader,
    ) -> ControlFlow<Option<Wait>> {
        let has_left = self.has_client_left(host, origin.connection);
        let connection =
            self.clients.modify_connection(origin.connection).expect("a request has a connection");
        if has_left {
            connection.refuses_writes = true;
            self.send_error(
                host,
                *origin,
                "TIMEDOUT the input has ended; the blocking command was not applied",
            );
            return Break(None);
        }
        if connection.output.get_sendable_bytes() > 0 {
            connection.has_output_waiters = true;
            return Break(Some(Wait::Output(origin.connection)));
        }
        Continue(())
    }

    /// Returns whether a return for `partition` can still reach a primary.
    pub(crate) fn can_return_items(&self, partition: PartitionId) -> bool {
        !self.is_draining()
            && (self.is_map_primary(partition) || self.replicator.get_feature_version() >= FeatureVersion::V1)
    }

    /// Starts the due returns whose pops may have committed, the latest first, so that a list regains its order.
    #[inline]
    pub(crate) fn start_item_returns(&mut self, host: &mut dyn Host) {
        for id in self.undelivered_items.returns.keys().rev().copied().collect::<Vec<_>>() {
            let Some(pending) = self.undelivered_items.returns.get_mut(&id) else { continue };
            if pending.attempts.is_none() {
                let is_committed = match self.replicator.get_write_outcome(pending.partition, pending.entry) {
                    WriteOutcome::Pending => continue,
                    WriteOutcome::Discarded => {
                        self.undelivered_items.returns.remove(&id);
                        continue;
                    }
                    outcome => outcome == WriteOutcome::Committed,
                };
                let command =
                    pending.item_return.encode_repeatable_command(pending.entry.epoch, is_committed);
                pending.attempts =
                    Some(Attempts { command, next_at: self.now, deadline: self.now + RETRY_PERIOD });
            }
            let Some(attempts) = pending.attempts.as_mut().filter(|attempts| attempts.next_at <= self.now)
            else {
                continue;
            };
            attempts.next_at = Instant::NEVER;
            let (slot, command) = (pending.item_return.slot, attempts.command.clone());
            let origin =
                Origin { destination: Destination::Return(id), ..Origin::new_ordered(PEER_CONNECTION_ID) };
            let result = visit_commands(&command, |commands| {
                let submission = Submission::new(origin, Operation::Command, &command, commands);
                self.submit_commands(host, Some(slot), submission)
            });
            if let Err(error) = result.flatten() {
                self.send_error(host, origin, error);
            }
        }
    }

    /// Handles the `reply` to an attempt of the return `id`.
    pub(crate) fn finish_item_return(&mut self, host: &mut dyn Host, id: u64, reply: &[u8]) {
        let mut pending = self.undelivered_items.returns.remove(&id).expect("an attempt ends once");
        let attempts = pending.attempts.as_mut().expect("the return was sent");
        let is_transient = TRANSIENT_CODES.iter().any(|code| reply.starts_with(code.as_bytes()));
        if is_transient && self.now < attempts.deadline && self.can_return_items(pending.partition) {
            attempts.next_at = self.now + RETRY_DELAY;
            self.undelivered_items.returns.insert(id, pending);
        } else if let Some(error) = reply.strip_prefix(b"-") {
            let error = String::from_utf8_lossy(error.trim_ascii_end());
            tracing::warn!(slot = pending.item_return.slot, %error, "cannot put back the items of a pop without a reply");
            host.count_event("server_item_return_failed");
        } else {
            host.count_event("server_items_returned");
        }
    }
}
