//! Batches: consecutive commands of a client's pipeline, of which a prefix runs as one request.
//!
//! The reply is the array of that prefix's replies, or the size of the first reply as an integer if not even that
//! fits. The other commands have no effect, and the client sends them again.
//!
//! The prefix of a forwarded batch ends before an `EVALSHA` of an unknown script. If that is the first step, the reply is `NOSCRIPT`,
//! and no successor executes. So the forwarding server can send the script's source at the same position of its pipeline.

use rushkv_resp::ReplyWriter;
use rushkv_resp::native::Batch;
use rushkv_types::{Random, Version};

use super::{Abort, Execution};
use crate::command::Command;
use crate::error::CommandError;
use crate::mutation::{Change, MutationMark};
use crate::once::is_batch_complete;
use crate::view::{Key, Keyspace, Miss};
use crate::watch_records::SessionAnnotation;

/// The deletion of this key, which never exists, ends each write of a batch but the last.
pub const WRITE_SEPARATOR_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"n" };

/// How the writes of a batch get their versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BatchVersions {
    /// They share one, and a reader of the log sees only their net effect.
    #[default]
    Shared,
    /// Each has the next version. The caller logs one empty entry for each [`WRITE_SEPARATOR_KEY`], and then the mutations.
    Consecutive,
    /// The batch ends before its second write.
    Single,
}

/// Returns whether `command` delimits a transaction inside a batch.
#[inline]
pub fn is_transaction_delimiter(command: &Command<'_>) -> bool {
    !command.spec.is_executable() && matches!(command.spec.name, "multi" | "exec")
}

/// Yields each command outside a transaction, and each transaction with its `MULTI` and `EXEC`.
pub fn split_steps<'a, 'c>(mut commands: &'a [Command<'c>]) -> impl Iterator<Item = &'a [Command<'c>]> {
    std::iter::from_fn(move || {
        let (first, rest) = commands.split_first()?;
        let end = is_transaction_delimiter(first).then(|| rest.iter().position(is_transaction_delimiter));
        commands.split_off(..end.flatten().map_or(1, |index| index + 2))
    })
}

impl Execution<'_> {
    /// Runs the steps of `commands` until a reply does not fit, a step must wait, or the request would become long.
    pub(super) fn run_batch(&mut self, commands: &[Command<'_>], batch: Batch) -> Result<(), Abort> {
        if !self.is_predecessor_complete(batch)? {
            // The predecessor may be waiting for the confirmation of the time. A refusal would leave one batch per round trip.
            if self.environment.is_time_unconfirmed {
                return Err(Abort::DoubtfulTime);
            }
            self.reply.write_array_header(0);
            return Ok(());
        }
        let step_count = split_steps(commands).count();
        self.reply.write_array_header(step_count);
        let (header_end, mut random) = (self.reply.buffer.len(), Random::new(self.environment.seed));
        let (mut executed_count, mut mutation_count, mut is_missing) = (0, 0, false);
        let (mut first_reply_bytes, mut has_write) = (0, false);
        for step in split_steps(commands).take(self.find_step_limit(commands)) {
            match self.check_step_script(step) {
                Ok(()) => {}
                Err(error) if executed_count == 0 => return Err(Abort::Refused(error)),
                Err(_) => break,
            }
            self.overlay.absorb_mutations(self.mutations)?;
            self.environment.seed = random.draw_u64();
            let mark = (self.reply.buffer.len(), self.mutations.mark_offset(), self.environment.next_version);
            if self.options.batch_versions == BatchVersions::Consecutive
                && step.iter().any(Command::is_write)
                && std::mem::replace(&mut has_write, true)
            {
                is_missing |= self.begin_next_write().is_err();
            }
            let result = self.run_step(step);
            let is_refused = matches!(result, Err(Abort::Refused(_)));
            match result {
                // The remaining steps still run, so that the view learns their misses too.
                Err(Abort::Miss) => is_missing = true,
                Err(Abort::Oversized(_)) if is_missing => break,
                Err(Abort::Refused(error)) => {
                    self.undo_step(mark);
                    self.continue_purges(&error, step)?;
                    self.reply.write_error(error);
                }
                // A confirmation takes less time than a second request for the remaining steps.
                Err(Abort::DoubtfulTime) if executed_count > 0 && !self.environment.is_time_unconfirmed => {
                    self.undo_step(mark);
                    break;
                }
                result => result?,
            }
            if self.reply.buffer.len() - header_end > batch.max_reply_bytes as usize {
                first_reply_bytes = self.reply.buffer.len() - header_end;
                self.undo_step(mark);
                break;
            }
            executed_count += 1;
            // The overlay still holds the mutations of a refused transaction, so no later step may run.
            if is_refused {
                break;
            }
            if executed_count < step_count {
                mutation_count += self.mutations.iter_from(mark.1).count() as u64;
                // All writes of a request share its version, so a later one would not change a version that has
                // been reported.
                if self.mutations.is_version_reported
                    || self.may_wake_request(step, mark.1)
                    || !self.overlay.get_base().has_spare_work(mutation_count)
                {
                    break;
                }
            }
        }
        if is_missing {
            return Err(Abort::Miss);
        }
        if executed_count < step_count {
            self.replace_reply_header(header_end, executed_count, first_reply_bytes);
        }
        Ok(())
    }

    /// Returns whether `step`, whose mutations start at `offset`, may wake a blocked request. A script need not declare its keys.
    #[inline]
    fn may_wake_request(&self, step: &[Command<'_>], offset: MutationMark) -> bool {
        let Some(keys) = self.options.awaited_keys else { return false };
        step.iter().filter(|command| command.is_write()).any(|command| match command.get_script_command() {
            Some(_) => self.mutations.iter_from(offset).any(|mutation| keys.contains_key(mutation.key.name)),
            None => command.may_unblock() && command.get_keys().into_iter().any(|key| keys.contains_key(key)),
        })
    }

    /// Returns whether `batch` has no predecessor, or one that was executed completely.
    #[inline]
    fn is_predecessor_complete(&self, batch: Batch) -> Result<bool, Miss> {
        let Some(predecessor) = batch.predecessor else { return Ok(true) };
        self.client_id.map_or(Ok(false), |id| is_batch_complete(self.overlay.get_base(), id, predecessor))
    }

    /// Fails with `NOSCRIPT` if `step` is an `EVALSHA` of a script that is not cached, and that the sender may have.
    #[inline]
    fn check_step_script(&self, step: &[Command<'_>]) -> Result<(), CommandError> {
        match (self.options.scripts, step) {
            (Some(access), &[command]) if command.spec.is_script && self.options.requests_scripts => {
                access.engine.check_script(command)
            }
            _ => Ok(()),
        }
    }

    /// Returns the number of steps of `commands` that the options permit.
    #[inline]
    fn find_step_limit(&self, commands: &[Command<'_>]) -> usize {
        if self.options.batch_versions != BatchVersions::Single {
            return usize::MAX;
        }
        let mut writes =
            split_steps(commands).enumerate().filter(|(_, step)| step.iter().any(Command::is_write));
        writes.nth(1).map_or(usize::MAX, |(index, _)| index)
    }

    /// Gives the following mutations the next version.
    fn begin_next_write(&mut self) -> Result<(), Miss> {
        self.mutations.push_change(WRITE_SEPARATOR_KEY, Change::DeleteHeader);
        self.environment.next_version += 1;
        // The store needs the header of each key that is changed.
        self.overlay.get_base().get_header(WRITE_SEPARATOR_KEY).map(drop)
    }

    fn undo_step(&mut self, (reply_length, mutation_offset, version): (usize, MutationMark, Version)) {
        self.reply.buffer.truncate(reply_length);
        self.mutations.truncate(mutation_offset);
        self.environment.next_version = version;
    }

    fn replace_reply_header(&mut self, header_end: usize, executed_count: usize, first_reply_bytes: usize) {
        let mut header = Vec::new();
        let mut writer = ReplyWriter::new(&mut header, self.reply.protocol);
        match executed_count {
            0 => writer.write_unsigned(first_reply_bytes as u64),
            _ => writer.write_array_header(executed_count),
        }
        self.reply.buffer.splice(self.reply_offset..header_end, header);
    }

    #[inline]
    fn run_step(&mut self, step: &[Command<'_>]) -> Result<(), Abort> {
        match (self.find_full_disk_error(step)?, step) {
            (Some(error), _) => self.reply.write_error(error),
            (None, [_, first, ..])
                if self.options.has_lost_watch && SessionAnnotation::parse_command(first).is_some() =>
            {
                self.refuse_transaction(&[])?
            }
            (None, [_, commands @ .., _]) => self.run_transaction(commands, &[])?,
            (None, _) => self.run_command(step[0], false)?,
        }
        Ok(())
    }
}
