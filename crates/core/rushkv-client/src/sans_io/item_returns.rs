//! Puts back the items of a pop whose caller has left, or has been told that its outcome is uncertain.
//!
//! The return has no effect when it is repeated. Like a fence, it delays the new calls of its slot, so they find the items.
//! If a primary refuses it, its dead letter is repeated until one accepts that. A dead letter delays no call.

use rushkv_commands::{ItemReturn, PopSource};
use rushkv_types::{FeatureVersion, Instant, Version};

use super::calls::{CallIndex, Owner};
use super::{CallResult, ClientCore, Request, WriteId};
use crate::fence_table::{FenceGuard, Scope};
use crate::{CallError, Cause};

/// A return that needs a call.
pub(super) struct UnsentReturn {
    /// The return or its dead letter.
    item_return: ItemReturn,
    /// It has [`Scope::NONE`] for a dead letter.
    guard: FenceGuard,
    /// Whether the previous attempt may have failed at once, so that the next waits for a tick.
    is_retry: bool,
}

impl<Token> ClientCore<Token> {
    /// States that the write `id` is a pop from `source`. Its items are returned if it is abandoned or ends as uncertain.
    pub fn mark_pop(&mut self, id: WriteId, source: PopSource) {
        if let Some(index) = self.find_write(id) {
            self.calls.get_call_mut(index).pop_source = Some(source);
        }
    }

    /// Executes `item_return` exactly once and before any later call of its slot, or else stores its dead letter. The routes
    /// must be known.
    pub fn return_items(&mut self, item_return: ItemReturn) {
        // A primary of release 0.3.0 records no deletion, so the return could recreate a deleted key.
        if self.get_feature_version() < FeatureVersion::V1 {
            return self.add_dead_letter(&item_return);
        }
        let guard = self.block_slot(item_return.slot, &item_return.command, true);
        self.unsent_returns.push(UnsentReturn { item_return, guard, is_retry: false });
    }

    fn add_dead_letter(&mut self, item_return: &ItemReturn) {
        self.unsent_returns.push(UnsentReturn {
            item_return: ItemReturn { slot: item_return.slot, command: item_return.encode_dead_letter(None) },
            guard: self.settings.fences.add_fence(Scope::NONE, true),
            is_retry: false,
        });
    }

    /// Returns the items in the `result` of a pop from `source`. Returns whether there are any.
    pub(super) fn return_popped_items(&mut self, source: Option<PopSource>, result: &CallResult<'_>) -> bool {
        let reply = source.zip(result.as_ref().ok());
        let item_return =
            reply.and_then(|(source, reply)| source.build_return(reply.bytes, Version(reply.version)));
        item_return.map(|item_return| self.return_items(item_return)).is_some()
    }

    /// Handles the `result` of the return `index`, which ends only with a reply that is no error.
    pub(super) fn finish_return(&mut self, index: CallIndex, result: &CallResult<'_>) {
        let call = self.calls.get_call_mut(index);
        let guard = *call.guard.take().expect("a return has a guard");
        let is_dead_letter = guard.scope == Scope::NONE;
        if result.as_ref().is_ok_and(|reply| !reply.bytes.starts_with(b"-")) {
            self.counters.dead_letter_count += u64::from(is_dead_letter);
            return;
        }
        let item_return = ItemReturn { slot: call.slot, command: call.request.clone() };
        let is_transient = matches!(
            result,
            Err(CallError::NotApplied(Cause::TimedOut(_) | Cause::Overloaded) | CallError::Uncertain(_))
        );
        match is_transient || is_dead_letter {
            true => self.unsent_returns.push(UnsentReturn { item_return, guard, is_retry: !is_transient }),
            false => self.add_dead_letter(&item_return),
        }
    }

    #[inline]
    pub(super) fn send_returns(&mut self, now: Instant, is_tick: bool) {
        if self.unsent_returns.is_empty() {
            return;
        }
        let due_returns: Vec<_> =
            self.unsent_returns.extract_if(.., |each| is_tick || !each.is_retry).collect();
        for UnsentReturn { item_return, guard, .. } in due_returns {
            let ItemReturn { slot, command } = item_return;
            let request = Request { slot, is_write: true, commands: &command, ..Request::default() };
            let index = self.calls.insert_call(&request, now + self.settings.call_timeout, Owner::Return);
            self.calls.get_call_mut(index).guard = Some(Box::new(guard));
            self.route_call(index);
        }
    }
}
