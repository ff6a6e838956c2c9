//! Blocking pops of stock clients take no item that nobody receives.
//!
//! TCP does not show whether a client that has ended its input still reads. So no pop starts after that end, and if it
//! arrives before the commit, the reply is withheld and a second write puts the items back. The same follows `UNCERTAIN`. A
//! pop starts only after the earlier replies of its connection have been written, so its own is written at the commit.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_commands::ItemReturn;
use rushkv_replication::WriteOutcome;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{EntryId, PartitionId};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, RequestHeader, visit_commands};
use crate::executor::waiting::Wait;
use crate::frontend::clients::PEER_CONNECTION_ID;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReturnState {
    /// The return is needed if this entry of the pop commits.
    Undecided(EntryId),
    Unsent,
    Sent,
}

/// The unfinished returns of a server, by id.
#[derive(Default)]
pub(crate) struct UndeliveredItems {
    returns: BTreeMap<u64, (PartitionId, ItemReturn, ReturnState)>,
    last_id: u64,
}

impl UndeliveredItems {
    pub(crate) fn is_empty(&self) -> bool {
        self.returns.is_empty()
    }

    /// Schedules `item_return` for the commit of the pop with `entry`.
    pub(crate) fn add_return(&mut self, partition: PartitionId, entry: EntryId, item_return: ItemReturn) {
        self.last_id += 1;
        self.returns.insert(self.last_id, (partition, item_return, ReturnState::Undecided(entry)));
    }
}

impl Server {
    /// Yields the unfinished returns of popped items with their ids, for invariant checks.
    pub fn iter_item_returns(&self) -> impl Iterator<Item = (u64, &ItemReturn)> {
        self.undelivered_items.returns.iter().map(|(&id, (_, item_return, _))| (id, item_return))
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

    /// Starts the returns whose pops have committed, the latest first, so that a list regains its order.
    #[inline]
    pub(crate) fn start_item_returns(&mut self, host: &mut dyn Host) {
        for id in self.undelivered_items.returns.keys().rev().copied().collect::<Vec<_>>() {
            let (partition, item_return, state) =
                self.undelivered_items.returns.get_mut(&id).expect("the id was just listed");
            let outcome = match *state {
                ReturnState::Undecided(entry) => self.replicator.get_write_outcome(*partition, entry),
                ReturnState::Unsent => WriteOutcome::Committed,
                ReturnState::Sent => WriteOutcome::Pending,
            };
            match outcome {
                WriteOutcome::Pending => {}
                WriteOutcome::Discarded => _ = self.undelivered_items.returns.remove(&id),
                WriteOutcome::Unknown => {
                    self.finish_item_return(host, id, b"-the outcome of the pop is unknown")
                }
                WriteOutcome::Committed => {
                    *state = ReturnState::Sent;
                    let ItemReturn { slot, command } = item_return.clone();
                    let origin = Origin {
                        destination: Destination::Return(id),
                        ..Origin::new_ordered(PEER_CONNECTION_ID)
                    };
                    let result = visit_commands(&command, |commands| {
                        let submission = Submission::new(origin, Operation::Command, &command, commands);
                        self.submit_commands(host, Some(slot), submission)
                    });
                    if let Err(error) = result.flatten() {
                        self.send_error(host, origin, error);
                    }
                }
            }
        }
    }

    /// Handles the `reply` to the return `id`.
    pub(crate) fn finish_item_return(&mut self, host: &mut dyn Host, id: u64, reply: &[u8]) {
        let (partition, item_return, _) =
            self.undelivered_items.returns.remove(&id).expect("a return ends once");
        if reply.starts_with(b"-TRYAGAIN ") && self.is_map_primary(partition) && !self.is_draining() {
            self.undelivered_items.returns.insert(id, (partition, item_return, ReturnState::Unsent));
        } else if let Some(error) = reply.strip_prefix(b"-") {
            let error = String::from_utf8_lossy(error.trim_ascii_end());
            tracing::warn!(slot = item_return.slot, %error, "cannot put back the items of a pop without a reply");
            host.count_event("server_item_return_failed");
        } else {
            host.count_event("server_items_returned");
        }
    }
}
