//! The calls of `WATCH` and `EXEC`. The state of a transaction is in `rushkv-session`.

use rushkv_client::Client;
use rushkv_commands::{Command, resolve_command};
use rushkv_resp::{Protocol, split_arguments};
use rushkv_session::visit_commands;
use rushkv_types::{Slot, Version, compute_slot};

use super::CommandResult;
use super::keyspace::Keyspace;
use super::multi_key::SplitRequest;
use super::scripts::expand_script;
use super::session::Session;

pub type Transaction = rushkv_session::Transaction<()>;

/// Returns whether `transaction` cannot be part of a batch, because it has watches or no slot, needs a check of all partitions,
/// or publishes across slots.
pub fn is_exclusive_transaction(transaction: &Transaction, has_checked_partitions: bool) -> bool {
    let needs_check = transaction.is_bound_by_channels() && !has_checked_partitions;
    !transaction.is_aborted()
        && (transaction.has_watches()
            || !transaction.has_keys()
            || needs_check
            || transaction.publishes_across_slots())
}

/// Returns the slots of the keys of `transaction`, and whether it writes.
pub fn summarize_transaction(transaction: &Transaction) -> (Vec<Slot>, bool) {
    let summarize = |commands: &[Command<'_>]| {
        let watched_keys = transaction.get_watches().map(|(key, _)| key);
        let keys = commands.iter().flat_map(Command::get_keys).chain(watched_keys);
        let mut slots: Vec<_> = keys.map(compute_slot).collect();
        slots.dedup();
        (slots, commands.iter().any(Command::is_write))
    };
    visit_commands(transaction.get_frames(), summarize).expect("the commands have been validated")
}

/// Adds a queued `command` to `request`. An `EVALSHA` gets its source, unless it repeats the previous script of its slot.
fn add_queued_command(
    request: &mut SplitRequest,
    command: Command<'_>,
    may_span_slots: bool,
    protocol: Protocol,
) -> CommandResult {
    // Inside a wrapper, a script might not run.
    let script = match command.spec.name {
        "evalsha" | "evalsha_ro" => command.compute_slot()?.map(|slot| (slot, command.arguments[1])),
        _ => None,
    };
    let is_loaded = script.is_some_and(|(slot, digest)| request.has_script(slot, digest));
    let Some(frame) = (!is_loaded).then(|| expand_script(command)).flatten() else {
        return request.add_command(command, may_span_slots, protocol);
    };
    request.add_command(resolve_command(&split_arguments(&frame))?, may_span_slots, protocol)?;
    if let Some((slot, digest)) = script {
        request.set_script_digest(slot, Some(digest));
    }
    Ok(())
}

impl Session {
    pub(super) fn split_transaction(&self, transaction: Transaction) -> CommandResult<SplitRequest> {
        let mut request = SplitRequest::default();
        for (key, version) in transaction.get_watches() {
            let partition_version = transaction.partition_version.expect("WATCH has read the version");
            request.add_watch(compute_slot(key), key, version, partition_version)?;
        }
        visit_commands(transaction.get_frames(), |commands| {
            let watched_keys = transaction.get_watches().map(|(key, _)| key);
            request.script_slot =
                commands.iter().flat_map(Command::get_keys).chain(watched_keys).next().map(compute_slot);
            commands.iter().try_for_each(|&command| {
                add_queued_command(&mut request, command, self.allows_non_atomic, self.state.protocol)
            })
        })??;
        request.add_annotation(self.watches.create_annotation());
        Ok(request)
    }

    /// Executes a transaction for which [`is_exclusive_transaction`] holds.
    pub(super) async fn execute_transaction(
        &mut self,
        client: &Client,
        transaction: Box<Transaction>,
    ) -> CommandResult {
        let is_bound_by_channels = transaction.is_bound_by_channels();
        let request = self.split_transaction(*transaction)?;
        if (!request.has_keys() || is_bound_by_channels) && !self.watches.has_checked_partitions {
            let keyspace = Keyspace::open(client).await?;
            let check = self.watches.check_partitions(&keyspace);
            self.backends.fan_out_limiter.run_command(keyspace.get_partition_count(), check).await?;
        }
        self.reply = request.execute_exclusive(client, self.state.protocol).await;
        Ok(())
    }

    /// Records the current versions of `keys` and of their partition. `EXEC` then requires the same versions of the
    /// keys, and that no absent key has been deleted since.
    pub(super) async fn watch_keys(&mut self, client: &Client, keys: &[&[u8]]) -> CommandResult {
        let (slot, transaction) = (compute_slot(keys[0]), self.state.transaction.get_or_insert_default());
        let versions = match transaction.get_watches().next().map(|(key, _)| compute_slot(key)) {
            None => {
                let partition_version = Keyspace::open(client).await?.fetch_commit_version(slot);
                self.watches.begin_watch(client, keys[0]);
                let versions = self.watches.fetch_versions(client, slot, keys).await?;
                transaction.partition_version = Some(partition_version.await?);
                versions
            }
            Some(first_slot) if first_slot == slot => self.watches.fetch_versions(client, slot, keys).await?,
            // `EXEC` will get `CROSSSLOT`.
            Some(_) => vec![Version::MAX; keys.len()],
        };
        keys.iter().zip(versions).for_each(|(key, version)| transaction.add_watch(key, version));
        self.create_writer().write_ok();
        Ok(())
    }
}
