//! Blocking pops of stock clients take no item that nobody receives.
//!
//! TCP does not show whether a client that has ended its input still reads. So no pop starts after that end, and if it
//! arrives before the commit, the reply is withheld and a second write puts the items back. The same follows `UNCERTAIN`. A
//! pop starts only after the earlier replies of its connection have been written, so its own is written at the commit.
//!
//! A return is repeated until a primary answers it, also after this server has lost its role or its log, or has restarted. The
//! [receipt](super::pop_receipts) of the pop keeps the items meanwhile. A pop before feature version 2 has none, so a refused return
//! is followed by its [dead letter](ItemReturn::encode_dead_letter), which only an operator can discard, with `RKV.RETURNS`.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_commands::ItemReturn;
use rushkv_replication::WriteOutcome;
use rushkv_resp::split_arguments;
use rushkv_types::driver::{ConnectionId, Host, JobLane, JobOutput};
use rushkv_types::storage::{Disk, StorageResult};
use rushkv_types::{Duration, EntryId, FeatureVersion, Instant, PartitionId, Slot};

use super::pop_receipts::FIRST_WRITE_ID;
pub use super::saved_returns::SAVED_RETURNS_FILE_NAME;
use super::saved_returns::{SavedReturn, read_returns, write_returns};
use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, RequestHeader, visit_commands};
use crate::executor::waiting::Wait;
use crate::frontend::clients::PEER_CONNECTION_ID;
use crate::frontend::local::{CommandResult, Invocation, parse_integer_argument};

/// The pause after an attempt that has failed.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A change of the unfinished returns is saved after this time. Most returns end sooner, and so need no file.
const SAVE_DELAY: Duration = Duration::from_millis(100);
/// The codes of the errors after which another attempt can succeed.
const TRANSIENT_CODES: [&str; 5] = ["-TRYAGAIN ", "-MOVED ", "-TIMEDOUT ", "-UNCERTAIN ", "-CLUSTERDOWN "];

pub(super) fn is_transient_error(reply: &[u8]) -> bool {
    TRANSIENT_CODES.iter().any(|code| reply.starts_with(code.as_bytes()))
}

struct PendingReturn {
    partition: PartitionId,
    /// The return is needed if this entry of the pop commits.
    entry: EntryId,
    item_return: ItemReturn,
    /// Whether a later primary may have run release 0.3.0, which records no deletion of the key.
    precedes_finalization: bool,
    /// Whether the next attempt is the dead letter.
    is_dead_letter: bool,
    /// [`Instant::NEVER`] while an attempt is in progress.
    next_attempt_at: Instant,
}

impl PendingReturn {
    fn encode_attempt(&self, outcome: WriteOutcome) -> Vec<u8> {
        match outcome {
            _ if self.is_dead_letter => self.item_return.encode_dead_letter(Some(self.entry.epoch)),
            WriteOutcome::Committed => self.item_return.command.clone(),
            _ => self.item_return.encode_conditional_command(self.entry.epoch),
        }
    }
}

/// The output of the job that saves the returns.
struct SaveCompletion(StorageResult<()>);

/// The unfinished returns of a server, by id.
#[derive(Default)]
pub(crate) struct UndeliveredItems {
    returns: BTreeMap<u64, PendingReturn>,
    last_id: u64,
    /// The ids in the file, once the current job has ended.
    saved_ids: Vec<u64>,
    is_saving: bool,
    /// Whether the latest job has failed. It is repeated, but delays no exit.
    has_save_failed: bool,
    /// Since when `returns` and `saved_ids` differ.
    changed_at: Option<Instant>,
    /// When a stopping server leaves the returns to its next start.
    exit_deadline: Option<Instant>,
}

impl UndeliveredItems {
    /// Continues the returns that an earlier process has saved.
    pub(crate) fn open(disk: &dyn Disk) -> StorageResult<Self> {
        let mut items = Self::default();
        for SavedReturn { id, partition, entry, precedes_finalization, slot, command } in read_returns(disk)?
        {
            items.last_id = id - 1;
            items.add_return(partition, entry, ItemReturn { slot, command }, precedes_finalization);
            items.saved_ids.push(id);
        }
        Ok(items)
    }

    /// Returns whether there is nothing to send or to save.
    pub(crate) fn is_empty(&self) -> bool {
        self.returns.is_empty() && self.saved_ids.is_empty() && !self.has_save_failed
    }

    pub(crate) fn get_return_count(&self) -> usize {
        self.returns.len()
    }

    /// Returns the number of returns, or 0 while none has lasted long enough to be saved.
    #[inline]
    fn count_lasting_returns(&self) -> u32 {
        if self.saved_ids.is_empty() { 0 } else { self.returns.len() as u32 }
    }

    /// Schedules `item_return` for the pop with `entry`.
    pub(crate) fn add_return(
        &mut self,
        partition: PartitionId,
        entry: EntryId,
        item_return: ItemReturn,
        precedes_finalization: bool,
    ) {
        self.last_id += 1;
        let pending = PendingReturn {
            partition,
            entry,
            item_return,
            precedes_finalization,
            is_dead_letter: false,
            next_attempt_at: Instant::ZERO,
        };
        self.returns.insert(self.last_id, pending);
    }

    fn is_saved(&self) -> bool {
        self.returns.keys().eq(&self.saved_ids) && !self.has_save_failed
    }

    fn save_returns(&mut self, host: &mut dyn Host, now: Instant) {
        self.changed_at = (!self.is_saved()).then(|| self.changed_at.unwrap_or(now));
        if self.is_saving || self.changed_at.take_if(|time| now - *time >= SAVE_DELAY).is_none() {
            return;
        }
        (self.saved_ids, self.is_saving) = (self.returns.keys().copied().collect(), true);
        let returns: Vec<_> = (self.returns.iter())
            .map(|(&id, &PendingReturn { partition, entry, precedes_finalization, ref item_return, .. })| {
                let ItemReturn { slot, command } = item_return.clone();
                SavedReturn { id, partition, entry, precedes_finalization, slot, command }
            })
            .collect();
        if !returns.is_empty() && !self.has_save_failed {
            tracing::warn!(
                return_count = returns.len(),
                "popped items wait for a primary; RKV.RETURNS LIST shows them"
            );
        }
        // The bulk lane could keep a stopping server waiting behind its copies.
        host.submit_job(
            JobLane::Read,
            Box::new(move |storage| Box::new(SaveCompletion(write_returns(storage.disk, &returns)))),
        );
    }

    /// Processes the `output` of a job, or returns it if it has another owner.
    pub(crate) fn handle_job(&mut self, output: JobOutput) -> Option<JobOutput> {
        let SaveCompletion(result) = match output.downcast() {
            Ok(completion) => *completion,
            Err(output) => return Some(output),
        };
        self.is_saving = false;
        let had_failed = std::mem::replace(&mut self.has_save_failed, result.is_err());
        if let Err(error) = result
            && !had_failed
        {
            tracing::warn!(%error, "cannot save the items of pops without a reply; a restart would lose them");
        }
        None
    }
}

impl Server {
    /// Yields the unfinished returns of popped items with their ids, for invariant checks.
    pub fn iter_item_returns(&self) -> impl Iterator<Item = (u64, &ItemReturn)> {
        self.undelivered_items.returns.iter().map(|(&id, pending)| (id, &pending.item_return))
    }

    /// Yields the id and the `HSET` of each unfinished return that has become a dead letter, for invariant checks.
    pub fn iter_dead_letters(&self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        let returns = self.undelivered_items.returns.iter().filter(|(_, pending)| pending.is_dead_letter);
        returns.map(|(&id, pending)| (id, pending.encode_attempt(WriteOutcome::Unknown)))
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

    /// Returns whether a return for `partition` can reach a primary. A server forwards nothing before the finalization.
    pub(crate) fn can_return_items(&self, partition: PartitionId) -> bool {
        self.is_map_primary(partition) || self.replicator.get_feature_version() >= FeatureVersion::V1
    }

    /// Returns whether a stopping server has finished its returns and confirmations, or has tried for `hold_timeout` and saved the returns.
    pub(crate) fn conclude_item_returns(&mut self, host: &mut dyn Host) -> bool {
        // These may be pops of closed connections.
        self.expire_uncommitted_replies(host, Instant::NEVER);
        let items = &mut self.undelivered_items;
        let deadline = *items.exit_deadline.get_or_insert(self.now + self.settings.hold_timeout);
        let is_saved = items.is_saved() || items.has_save_failed;
        (self.now >= deadline || !self.pop_receipts.has_unconfirmed_delivery())
            && (items.returns.is_empty() || self.now >= deadline && is_saved && !items.is_saving)
    }

    /// Starts the due returns, the latest first, so that a list regains its order.
    #[inline]
    pub(crate) fn start_item_returns(&mut self, host: &mut dyn Host) {
        self.replicator.set_pending_return_count(self.undelivered_items.count_lasting_returns());
        if self.undelivered_items.is_empty() || self.get_partition_count().is_err() {
            return;
        }
        for id in self.undelivered_items.returns.keys().rev().copied().collect::<Vec<_>>() {
            let pending = self.undelivered_items.returns.get(&id);
            let Some(&PendingReturn { partition, entry, .. }) =
                pending.filter(|pending| pending.next_attempt_at <= self.now)
            else {
                continue;
            };
            let outcome = self.replicator.get_write_outcome(partition, entry);
            if outcome == WriteOutcome::Discarded {
                self.undelivered_items.returns.remove(&id);
                continue;
            }
            if !self.can_return_items(partition) {
                continue;
            }
            let pending = self.undelivered_items.returns.get_mut(&id).expect("the return is due");
            pending.is_dead_letter |= pending.precedes_finalization
                && self.replicator.get_map().partitions[partition].primary_epoch != entry.epoch;
            pending.next_attempt_at = Instant::NEVER;
            let command = pending.encode_attempt(outcome);
            let slot = pending.item_return.slot;
            self.submit_item_write(host, id, slot, &command);
        }
        self.undelivered_items.save_returns(host, self.now);
    }

    /// Executes or forwards the encoded `command`. Its reply goes to [`Self::finish_item_return`] with `id`.
    pub(super) fn submit_item_write(&mut self, host: &mut dyn Host, id: u64, slot: Slot, command: &[u8]) {
        let origin =
            Origin { destination: Destination::Return(id), ..Origin::new_ordered(PEER_CONNECTION_ID) };
        let result = visit_commands(command, |commands| {
            self.submit_commands(
                host,
                Some(slot),
                Submission::new(origin, Operation::Command, command, commands),
            )
        });
        if let Err(error) = result.flatten() {
            self.send_error(host, origin, error);
        }
    }

    /// Handles the `reply` to an attempt of the return `id`.
    pub(crate) fn finish_item_return(&mut self, host: &mut dyn Host, id: u64, reply: &[u8]) {
        if id >= FIRST_WRITE_ID {
            return self.finish_receipt_write(host, id, reply);
        }
        // An operator may have discarded it.
        let Some(mut pending) = self.undelivered_items.returns.remove(&id) else { return };
        if let Some(error) = reply.strip_prefix(b"-") {
            if !is_transient_error(reply) && !std::mem::replace(&mut pending.is_dead_letter, true) {
                let error = String::from_utf8_lossy(error.trim_ascii_end());
                tracing::warn!(slot = pending.item_return.slot, %error, "cannot put back the items of a pop without a reply");
                // The primary stores the dead letter if the pop has committed, also that of a standby after a switchover.
                if pending.item_return.get_receipt_id().is_some() {
                    return;
                }
            }
            pending.next_attempt_at = self.now + RETRY_DELAY;
            self.undelivered_items.returns.insert(id, pending);
        } else if pending.is_dead_letter || reply == ItemReturn::DEAD_LETTER_REPLY {
            let key = pending.item_return.build_dead_letter_key().escape_ascii().to_string();
            tracing::warn!(key, "stored the items of a pop without a reply in a hash of dead letters");
            host.count_event("server_dead_letter_stored");
        } else {
            host.count_event("server_items_returned");
        }
    }
}

/// Runs `RKV.RETURNS (LIST | DISCARD id)`. Each entry of the list is an id, and the arguments of the write that finishes it.
pub(crate) fn run_returns(server: &mut Server, call: &mut Invocation<'_>) -> CommandResult {
    let returns = &mut server.undelivered_items.returns;
    match (&*call.get_subcommand(), call.arguments.len()) {
        ("list", 2) => {
            call.writer.write_array_header(returns.len());
            for (&id, pending) in returns.iter().rev() {
                let command = pending.encode_attempt(WriteOutcome::Unknown);
                let arguments = split_arguments(&command);
                call.writer.write_array_header(2);
                call.writer.write_unsigned(id);
                call.writer.write_array_header(arguments.len());
                arguments.iter().for_each(|argument| call.writer.write_bulk(argument));
            }
        }
        ("discard", 3) => {
            let id = u64::try_from(parse_integer_argument(call.arguments[2])?).ok();
            call.writer.write_unsigned(id.and_then(|id| returns.remove(&id)).is_some().into());
        }
        _ => return Err(call.create_subcommand_error(&["list", "discard"])),
    }
    Ok(())
}
