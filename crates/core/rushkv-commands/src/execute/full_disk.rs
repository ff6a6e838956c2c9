//! The refusal of new data while a disk is full.
//!
//! It says that the request was not applied. That must hold for its earlier attempts too, so it follows the lookup of
//! the exactly-once records.

use super::batch::split_steps;
use super::{Execution, RequestBody};
use crate::command::Command;
use crate::view::Miss;

impl<'a> Execution<'a> {
    /// Refuses `body` if no part of it may run, and returns whether it did. The steps of a batch are independent, so
    /// one that has other steps too gets an error for each refused one.
    #[inline]
    pub(super) fn refuse_new_data(&mut self, body: RequestBody<'_>) -> Result<bool, Miss> {
        let Some(error) = self.options.full_disk_error else { return Ok(false) };
        let mut is_refused = true;
        if let RequestBody::Batch(commands, _) = body {
            for step in split_steps(commands) {
                is_refused &= self.find_full_disk_error(step)?.is_some();
            }
        } else {
            is_refused = self.find_full_disk_error(body.get_commands())?.is_some();
        }
        if is_refused {
            self.reply.write_error(error);
        }
        Ok(is_refused)
    }

    /// Returns the error for `commands`, which run atomically, if they must be refused.
    #[inline]
    pub(super) fn find_full_disk_error(&self, commands: &[Command<'_>]) -> Result<Option<&'a str>, Miss> {
        let Some(error) = self.options.full_disk_error else { return Ok(None) };
        for command in commands.iter().filter(|command| command.may_add_data()) {
            if !command.has_once_record(self.overlay.get_view(), self.environment.now)? {
                return Ok(Some(error));
            }
        }
        Ok(None)
    }
}
